// The retry loop, on the table of scripted replies that every client plays.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setImmediate } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import { Client, Overloaded, Refused, type RetractError, Unreachable } from "../src/index.js";
import { Run } from "../src/run.js";
import { type Fetch, Transport } from "../src/transport.js";

interface Table {
  replies: Record<string, { status: number; body: string } | null>;
  cases: {
    peers: string[][];
    outcome: string;
    code?: string;
    uncertain?: boolean;
    queries?: string[][];
    sent?: number[];
  }[];
}

const table = JSON.parse(readFileSync(join(import.meta.dirname, "../../retries.json"), "utf8")) as Table;

async function listen(listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  onTestFinished(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function scripted(script: string[]): Promise<{ url: string; bodies: string[]; queries: string[] }> {
  const queries: string[] = [];
  const bodies: string[] = [];
  const url = await listen((request, response) => {
    if (request.method === "GET" && script[0] === "is out of reach") return;
    if (request.method === "GET") return void response.end(JSON.stringify({ ready: script[0] !== "cut off" }));
    queries.push(request.url!.split("?")[1] ?? "");
    void text(request).then((body) => {
      const reply = table.replies[script[Math.min(bodies.push(body), script.length) - 1]!];
      if (reply?.status === 0) return;
      if (reply) response.writeHead(reply.status).end(reply.body);
      else response.destroy();
    });
  });
  return { url, bodies, queries };
}

function outcomeOf(error: Error): { outcome: string; code?: string } {
  if (error instanceof Refused) return { outcome: "refused", code: error.code };
  if (error instanceof Overloaded && error.retryAfterMs === 1) return { outcome: "overloaded" };
  if (error instanceof Unreachable) return { outcome: "gave up" };
  return { outcome: error.message.includes("is not a Retract peer") ? "not a peer" : error.message };
}

test.for(table.cases)("$peers: $outcome", async ({ peers: scripts, sent, queries, ...expected }) => {
  const peers = await Promise.all(scripts.map(scripted));
  const urls = peers.map(({ url }) => url);
  // Node loads its HTTP client at the first call, which on a busy machine takes long enough to pass for a silent peer.
  await fetch(urls[1]!);
  const client = new Client(urls, "token", { patienceMs: sent ? 15_000 : 100 });
  const renamed = client.document("d").rename("Terms");
  expect(
    await renamed.then(
      () => ({ outcome: "saved" }),
      (error: RetractError) => ({ ...outcomeOf(error), uncertain: error.uncertain }),
    ),
  ).toMatchObject(expected);
  expect(new Set(peers.flatMap(({ bodies }) => bodies)).size).toBe(1);
  if (sent) expect(peers.map(({ bodies }) => bodies.length)).toEqual(sent);
  if (queries) expect(peers.map((peer) => peer.queries)).toEqual(queries);
});

test.for([
  ["saved", [true]],
  ["catching up", [false, true]],
] as const)("calls go to the peer that a reply names (%s), and each moves once", async ([reply, expected]) => {
  const naming = async (name: string, fitter: string) => {
    const [{ status, body }, movable] = [table.replies[name]!, [] as boolean[]];
    const url = await listen((request, response) => {
      if (request.method === "POST") movable.push("retract-movable" in request.headers);
      response.writeHead(status, { "retract-elsewhere": fitter }).end(body);
    });
    return { url, movable };
  };
  const fit = await naming("saved", "");
  const unfit = await naming(reply, fit.url);
  const document = new Client(unfit.url, "token").document("d");
  for (const title of ["Terms", "Rules"]) await document.rename(title);
  expect([unfit.movable, fit.movable]).toEqual([[true], expected]);
});

test("a key that one peer has written alone goes to no other in a later call", async () => {
  const [near, far] = await Promise.all([scripted(["cut off", "unsaved", "catching up"]), scripted(["cut off"])]);
  const transport = new Transport([near.url, far.url], "token", { patienceMs: 100, acceptUnsaved: true });
  const write = () => transport.write(["docs", "d", "rename"], { key: "k" });
  expect(await write()).toMatchObject({ saved: false });
  await expect(write()).rejects.toMatchObject({ uncertain: true });
  expect([new Set(near.queries.slice(1)), far.queries]).toEqual([new Set(["alone=true"]), []]);
});

test("a run drops the base of a caller's key only if no holder is unreachable", async () => {
  for (const unreachable of [[], ["m0"]]) {
    const bases: unknown[] = [];
    const write = <T>(_: string[], { base }: Record<string, unknown>) =>
      bases.push(base) > 1
        ? Promise.resolve({ version: "c" } as T)
        : Promise.reject(new Refused({ code: "no_match", message: "m", version: "b", unreachable }, false));
    const run = new Run(write, () => Promise.reject(new Error("it reads nothing")), "r", "a");
    await run.replace("30", "60", { key: "k" }).catch(String);
    expect(bases).toEqual(unreachable.length ? ["a"] : ["a", undefined]);
  }
});

test("a page is told of each change to the order of peers, and can set it", async () => {
  const [a, b] = [(await scripted(["hangs up"])).url, (await scripted(["saved"])).url];
  const orders: (readonly string[])[] = [];
  const transport = new Transport([a, b], "token", { onPeers: (urls) => orders.push(urls) });
  await transport.write(["docs"], {});
  await transport.write(["docs"], {});
  transport.prefer([a]);
  expect(orders).toEqual([
    [b, a],
    [a, b],
  ]);
  expect(transport.peers).toEqual([a, b]);
});

test("on a long line a call outlasts its patience, and the next is sent once", { timeout: 60_000 }, async () => {
  const asked: string[] = [];
  const far: RequestListener = (request, response) => {
    if (request.url !== "/v1/health") asked.push(request.url!);
    setTimeout(() => response.end('{"docs":[]}'), 2000);
  };
  const line = { roundTripMs: 0, lateMs: 60_000 };
  const transport = new Transport([await listen(far), await listen(far)], "token", { patienceMs: 100 }, line);
  await transport.get(["first"]);
  await transport.get(["next"]);
  expect(asked.filter((url) => url === "/v1/next")).toHaveLength(1);
});

test("a large upload crosses a long line once", async () => {
  let uploads = 0;
  const far: RequestListener = (request, response) => {
    if (request.method === "POST") uploads++;
    void text(request).then(() => setTimeout(() => response.end(table.replies["saved"]!.body), 2000));
  };
  const transport = new Transport([await listen(far), await listen(far), await listen(far)], "token", {});
  await transport.write(["docs"], { text: "Pay. ".repeat(100_000) });
  expect(uploads).toBe(1);
});

test("a reply that is still arriving outranks a failed health call", async () => {
  let probed = () => {};
  const slow = await listen((request, response) => {
    if (request.url === "/v1/health") return probed();
    response.write('{"id":"d","title":"t","text":"');
    const drip = setInterval(() => response.write("é"), 10);
    let probes = 0;
    // The first of the unanswered health calls has timed out by the third.
    probed = () => void (++probes === 3 && (clearInterval(drip), response.end('"}')));
    response.on("close", () => clearInterval(drip));
  });
  const transport = new Transport([slow, (await scripted([])).url], "token", {});
  expect((await transport.get<{ text: string }>(["docs", "d"])).text).toMatch(/^é+$/);
});

test("a list that may be short says so after its last entry", async () => {
  const url = await listen((request, response) => {
    const last = request.url!.includes("cursor");
    response.end(
      JSON.stringify({ docs: [{ id: `${last}` }], next: last ? null : "1", unreachable: last ? [] : ["p2"] }),
    );
  });
  const listed: string[] = [];
  const list = async () => {
    for await (const { id } of new Client(url, "token").documents()) listed.push(id);
  };
  await expect(list()).rejects.toMatchObject({ name: "Incomplete", unreachable: ["p2"] });
  expect(listed).toEqual(["false", "true"]);
});

test.for([
  ["is cut off", false],
  ["is ready", true],
] as const)("a call leaves a machine that %s and lacks changes, however many peers it has", async ([, ready]) => {
  const asked: string[] = [];
  const peer = (machine: string) =>
    listen((request, response) => {
      const isWell = machine === "well";
      response.setHeader("retract-machine", machine);
      if (request.url === "/v1/health") return void response.end(JSON.stringify({ ready: ready || isWell }));
      asked.push(machine);
      const { status, body } = table.replies[isWell ? "saved" : "lacks changes"]!;
      response.writeHead(status).end(body);
    });
  const urls = await Promise.all([...Array<string>(10).fill("behind"), "well"].map(peer));
  await new Client(urls, "token").document("d").rename("Terms");
  expect(asked).toEqual(["behind", "well"]);
});

/** A handle on a peer in memory, which saves each rename as the version that its title names. */
function renamed(note: (version: string, after: string[] | undefined) => void) {
  const fetch: Fetch = async (url, init) => {
    if (init?.method !== "POST") return new Response();
    const { title: version } = JSON.parse(init.body as string) as { title: string };
    note(version, new URL(url).searchParams.get("after")?.split(","));
    await setImmediate();
    return new Response(table.replies["saved"]!.body, { headers: { "retract-after": version } });
  };
  return new Client("http://127.0.0.1", "token", { fetch }).document("d");
}

test("many writes side by side keep a handle's URLs short, and its next call still comes after all", async () => {
  const [holds, afters] = [new Map<string, string[]>(), [] as string[][]];
  const doc = renamed((version, after = []) => (afters.push(after), holds.set(version, after)));
  await Promise.all(Array.from({ length: 600 }, (_, n) => doc.rename(`v${n}`)));
  await doc.rename("Last");
  const held = new Set(holds.get("Last"));
  for (const version of held) holds.get(version)!.forEach((earlier) => held.add(earlier));
  expect(held.size).toBe(600);
  expect(Math.max(...afters.map(({ length }) => length))).toBeLessThanOrEqual(256);
});

test("a handle's calls come after all its saved writes, also those that ran side by side", async () => {
  const afters: (string[] | undefined)[] = [];
  const doc = renamed((_, after) => afters.push(after?.sort()));
  await doc.rename("v1");
  await Promise.all([doc.rename("v2"), doc.rename("v3")]);
  await doc.rename("v4");
  await doc.rename("v5");
  expect(afters).toEqual([undefined, ["v1"], ["v1"], ["v2", "v3"], ["v4"]]);
});
