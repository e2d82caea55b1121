import { afterEach, beforeEach, expect, test, vi } from "vitest";
import type { Client } from "../api/client";
import { DIALECT } from "../api/live";
import { Link } from "./link";

class FakeSocket {
  static readonly OPEN = 1;
  static all: FakeSocket[] = [];
  readonly readyState = FakeSocket.OPEN;
  closed = false;
  onopen?: () => void;
  onmessage?: (event: { data: string }) => void;

  constructor(readonly url: string) {
    FakeSocket.all.push(this);
  }

  readonly sent: unknown[] = [];
  send(frame: string): void {
    this.sent.push(JSON.parse(frame));
  }
  close(): void {
    this.closed = true;
  }
}

let link: Link;
let received: unknown[];
const socket = () => FakeSocket.all.at(-1)!;
const say = (from: FakeSocket, message: object) => from.onmessage!({ data: JSON.stringify(message) });
const openUrls = () => FakeSocket.all.filter(({ closed }) => !closed).map(({ url }) => new URL(url).host);
const replicasAt = (...peers: string[]) => peers.map((peer) => ({ peer, machine: peer, url: `http://${peer}` }));

/** Lets the newest connection come up, and sends an edit on it. */
function edit(): void {
  socket().onopen!();
  link.settle();
  link.send({ edit: { n: 1, run: "r", base: "v", splices: [] } });
}

beforeEach(() => {
  vi.useFakeTimers();
  vi.stubGlobal("WebSocket", FakeSocket);
  vi.stubGlobal("location", { protocol: "http:" });
  [FakeSocket.all, received] = [[], []];
  const client = { peers: ["http://a", "http://b", "http://c"], prefer() {} } as unknown as Client;
  link = new Link(client, "/live", { opened() {}, received: (messages) => received.push(messages), lost() {} });
});

afterEach(() => {
  link.close();
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

test("a peer that owes an answer and says nothing is left within a quarter of a second, and the next less soon", () => {
  edit();
  vi.advanceTimersByTime(250);
  expect(socket().url).toBe("ws://b/v1/live");
  socket().onopen!();
  say(socket(), { welcome: { peer: "b", replicas: [] } });
  expect(openUrls()).toEqual(["b"]);
  link.settle();
  link.send({ edit: { n: 1, run: "r", base: "v", splices: [] } });
  vi.advanceTimersByTime(350);
  expect(socket().url).toBe("ws://b/v1/live");
  vi.advanceTimersByTime(200);
  expect(socket().url).toBe("ws://c/v1/live");
});

test.each([0, 150])("a timer that was not cleared after %i ms does nothing once its answer has come", (ms) => {
  edit();
  vi.advanceTimersByTime(ms);
  // As under a clock that is put into a running page, and does not know the page's earlier timers.
  vi.stubGlobal("clearTimeout", () => undefined);
  socket().onmessage!({ data: JSON.stringify({ change: { n: 1 } }) });
  vi.advanceTimersByTime(400);
  vi.unstubAllGlobals();
  expect(FakeSocket.all.map(({ closed }) => closed)).toEqual([false]);
});

test("a peer that is overloaded is dialled again at the time that it names, and no other is", () => {
  socket().onopen!();
  link.comeBack(4000);
  vi.advanceTimersByTime(3999);
  expect(FakeSocket.all.map(({ closed }) => closed)).toEqual([true]);
  vi.advanceTimersByTime(1);
  expect([FakeSocket.all.length, socket().url, link.exhausted]).toEqual([2, "ws://a/v1/live", false]);
});

test("every replica gets its turn while each welcomes the editor and then has to be left", () => {
  const replicas = ["a", "b", "c"].map((peer) => ({ peer, url: `http://${peer}` }));
  for (let turn = 0; turn < 5; turn++) {
    socket().onopen!();
    socket().onmessage!({ data: JSON.stringify({ welcome: { replicas } }) });
    link.drop();
    vi.advanceTimersByTime(500);
  }
  expect(FakeSocket.all.map(({ url }) => new URL(url).host).join("")).toBe("abcabc");
});

test("a handshake that outlasts the patience for it is kept if no other ends sooner", () => {
  const first = socket();
  vi.advanceTimersByTime(7000);
  expect(FakeSocket.all).toHaveLength(3);
  first.onopen!();
  expect(FakeSocket.all.map(({ closed }) => closed)).toEqual([false, true, true]);
  expect(link.exhausted).toBe(false);
});

test("a frame that comes in pieces keeps its peer for as long as they arrive", () => {
  edit();
  for (const piece of ['{"pong":', ...Array<string>(100).fill(" ")]) {
    vi.advanceTimersByTime(100);
    socket().onmessage!({ data: `+${piece}` });
  }
  socket().onmessage!({ data: "{}}" });
  expect([FakeSocket.all.length, received]).toEqual([1, [[{ pong: {} }]]]);
});

test("a busy peer is kept for as long as it says anything", () => {
  edit();
  for (let pulse = 0; pulse < 100; pulse++) {
    vi.advanceTimersByTime(50);
    socket().onmessage!({ data: '{"pong":{}}' });
  }
  socket().onmessage!({ data: '{"change":{"n":1,"run":"r","author":"ada","patches":[]}}' });
  for (let pings = 0; pings < 20; pings++) {
    vi.advanceTimersByTime(100);
    say(socket(), { pong: {} });
  }
  expect(FakeSocket.all).toHaveLength(1);
});

test("a peer that holds many unsaved edits is given longer, until they are saved", () => {
  edit();
  const answer = (n: number) => JSON.stringify({ change: { n, run: "r", author: "ada", patches: [] } });
  socket().onmessage!({ data: Array.from({ length: 51 }, (_, index) => answer(index + 1)).join("\n") });
  link.send({ edit: { n: 52, run: "r", base: "v", splices: [] } });
  vi.advanceTimersByTime(1100);
  expect(FakeSocket.all).toHaveLength(1);
  socket().onmessage!({ data: '{"saved":{"n":51}}' });
  vi.advanceTimersByTime(3400);
  expect(FakeSocket.all).toHaveLength(2);
});

test("a leaving peer is kept until another has welcomed the editor, and what it says meanwhile is never shown twice", () => {
  const [old, replicas] = [socket(), ["c", "b"].map((peer) => ({ peer, url: `http://${peer}` }))];
  edit();
  say(old, { leaving: { replicas } });
  socket().onopen!();
  say(old, { change: { n: 1 } });
  say(socket(), { error: { code: "unavailable" } });
  socket().onopen!();
  link.send({ edit: { n: 2, run: "r", base: "v", splices: [] } });
  say(old, { change: { n: 2 } });
  expect([old.closed, old.sent.length]).toEqual([false, 2]);
  say(socket(), { welcome: { replicas } });
  expect(received.flat()).toEqual([{ leaving: { replicas } }, { change: { n: 1 } }, { welcome: { replicas } }]);
  expect(FakeSocket.all.filter(({ closed }) => !closed).map(({ url }) => url)).toEqual(["ws://b/v1/live"]);
});

test("the editor lets itself be sent on once, and then waits for the peer that it reaches", () => {
  for (let turn = 0; turn < 2; turn++) {
    vi.advanceTimersByTime(100);
    socket().onopen!();
    link.send({ hello: { token: "t", stale: false, ...DIALECT } });
    socket().onmessage!({ data: JSON.stringify({ elsewhere: { replicas: [{ url: "http://c" }] } }) });
  }
  expect(FakeSocket.all).toMatchObject([
    { url: "ws://a/v1/live", sent: [{ hello: { movable: true } }] },
    { url: "ws://c/v1/live", sent: [{ hello: { movable: false } }] },
  ]);
});

/** Lets the first connection come up, for a tab that only reads. */
function follow(welcome: object = {}): FakeSocket {
  socket().onopen!();
  say(socket(), { welcome: { peer: "a", replicas: replicasAt("a", "b", "c"), ...welcome } });
  link.settle();
  return socket();
}

test.each([0, 1, 130, 249])("a tab that only reads tries another machine within a second of the last frame", (ms) => {
  const replicas = [...replicasAt("a", "c"), { peer: "b", machine: "a", url: "http://b" }];
  const old = follow({ replicas });
  vi.advanceTimersByTime(ms);
  say(old, { pong: {} });
  vi.advanceTimersByTime(850);
  expect(openUrls()).toEqual(["a", "c"]);
});

test("a silent peer that speaks before another has welcomed the tab keeps it", () => {
  const old = follow();
  link.send({ edit: { n: 1, run: "r", base: "v", splices: [] } });
  vi.advanceTimersByTime(250);
  socket().onopen!();
  say(old, { change: { n: 1 } });
  expect([FakeSocket.all.length, openUrls(), received.at(-1)]).toEqual([2, ["a"], [{ change: { n: 1 } }]]);
});

test("a peer that has said how late it runs is given that much longer", () => {
  follow({ late_ms: 200 });
  link.send({ edit: { n: 1, run: "r", base: "v", splices: [] } });
  vi.advanceTimersByTime(1100);
  expect(openUrls()).toEqual(["a"]);
});

test("a sick peer is left only for one that is well, and not once it has recovered", () => {
  const old = follow();
  say(old, { sick: { replicas: replicasAt("b", "c") } });
  socket().onopen!();
  link.send({ hello: { token: "t", stale: false, ...DIALECT } });
  expect(socket().sent).toMatchObject([{ hello: { only_if_well: true, movable: false } }]);
  say(socket(), { error: { code: "unavailable" } });
  expect(openUrls()).toEqual(["a", "c"]);
  say(old, { sick: { replicas: [] } });
  expect(openUrls()).toEqual(["a"]);
  say(old, { sick: { replicas: replicasAt("c") } });
  socket().onopen!();
  say(socket(), { welcome: { peer: "c", replicas: [] } });
  expect(openUrls()).toEqual(["c"]);
});
