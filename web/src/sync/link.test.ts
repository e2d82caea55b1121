import { afterEach, beforeEach, expect, test, vi } from "vitest";
import type { Client } from "../api/client";
import { Link } from "./link";

class FakeSocket {
  static readonly OPEN = 1;
  static all: FakeSocket[] = [];
  readonly readyState = FakeSocket.OPEN;
  onopen?: () => void;
  onmessage?: (event: { data: string }) => void;

  constructor(readonly url: string) {
    FakeSocket.all.push(this);
  }

  send(): void {}
  close(): void {}
}

let link: Link;
const socket = () => FakeSocket.all.at(-1)!;

/** Lets the newest connection come up, and sends an edit on it. */
function edit(): void {
  socket().onopen!();
  link.settle();
  link.send({ edit: { n: 1, run: "r", base: "v", splices: [] } });
}

beforeEach(() => {
  vi.useFakeTimers();
  vi.stubGlobal("WebSocket", FakeSocket);
  FakeSocket.all = [];
  const client = { peers: ["http://a", "http://b", "http://c"] } as unknown as Client;
  link = new Link(client, "/live", { opened() {}, received() {}, lost() {} });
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
  edit();
  vi.advanceTimersByTime(350);
  expect(socket().url).toBe("ws://b/v1/live");
  vi.advanceTimersByTime(200);
  expect(socket().url).toBe("ws://c/v1/live");
});

test("a busy peer is kept for as long as it says anything", () => {
  edit();
  for (let pulse = 0; pulse < 100; pulse++) {
    vi.advanceTimersByTime(50);
    socket().onmessage!({ data: '{"pong":{}}' });
  }
  socket().onmessage!({ data: '{"change":{"n":1,"run":"r","author":"ada","patches":[]}}' });
  vi.advanceTimersByTime(2000);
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
