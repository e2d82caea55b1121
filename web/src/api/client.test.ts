import { afterEach, expect, test, vi } from "vitest";
import { Client } from "./client";

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

/** Takes a run back while the first peer answers its health call or not, and the revert never. Returns who was asked. */
async function revertWith(healthy: boolean): Promise<string[]> {
  vi.useFakeTimers();
  const asked: string[] = [];
  vi.stubGlobal("fetch", (url: string, { signal }: { signal: AbortSignal }) => {
    if (url.includes("/reverts")) asked.push(url);
    if (url === "http://a/v1/health" && !healthy) return Promise.reject(new Error("timed out"));
    if (url !== "http://a/v1/docs/d/reverts") return Promise.resolve(new Response('{"docs":[]}'));
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(new Error("aborted"))));
  });
  const client = new Client("token", ["http://a", "http://b"]);
  await client.get("/me");
  void client.write("/docs/d/reverts", {});
  await vi.advanceTimersByTimeAsync(healthy ? 5000 : 200);
  return asked.map((url) => new URL(url).host);
}

test("a revert leaves a silent peer at once, and waits for one that is only slow", async () => {
  expect(await revertWith(false)).toEqual(["a", "b"]);
  expect(await revertWith(true)).toEqual(["a"]);
});

test.for([
  ["catching_up", true],
  ["unavailable", false],
] as const)("after %s from every peer, asking for a peer's own copy is %s", async ([code, asksAgain]) => {
  vi.useFakeTimers();
  const asked: string[] = [];
  vi.stubGlobal("fetch", (url: string) => {
    asked.push(url);
    return Promise.resolve(new Response(JSON.stringify({ error: { code, message: "wait" } }), { status: 503 }));
  });
  const failed = expect(new Client("token", ["http://a", "http://b"]).get("/docs/d")).rejects.toThrow("wait");
  await vi.advanceTimersByTimeAsync(20_000);
  await failed;
  expect(asked.some((url) => url.includes("stale=true"))).toBe(asksAgain);
});

/** The servers refuse connections, and the laptop has only its own copy. Returns the writes that reached any peer. */
function offlineLaptop(stall: () => Promise<unknown> = () => Promise.resolve()): string[] {
  vi.useFakeTimers();
  const writes: string[] = [];
  vi.stubGlobal("fetch", async (url: string, { body, signal }: RequestInit) => {
    if (body) writes.push(url);
    if (!url.startsWith("http://laptop")) throw new TypeError("Failed to fetch");
    await stall();
    signal!.throwIfAborted();
    if (url.endsWith("/health")) return new Response('{"ready":false}');
    if (url.endsWith("?stale=true")) return new Response('{"docs":[]}');
    return new Response('{"error":{"code":"catching_up","message":"wait"}}', { status: 503 });
  });
  return writes;
}

async function rename(client: Client): Promise<void> {
  const renamed = client.write("/docs/d/rename", { title: "Terms" }).catch(String);
  await vi.advanceTimersByTimeAsync(20_000);
  expect(await renamed).toEqual({ docs: [] });
}

const PEERS = ["http://laptop", "http://a", "http://b"];
const ON_ITS_COPY = "http://laptop/v1/docs/d/rename?stale=true";

test("an offline laptop's copy is still accepted after another call has put a dead server first", async () => {
  const [writes, client] = [offlineLaptop(), new Client("token", PEERS)];
  client.acceptStale("d", true);
  client.prefer(["http://a"]);
  await rename(client);
  expect(writes).toEqual([ON_ITS_COPY]);
});

test("a write stays with an offline laptop that stalls for a moment", async () => {
  let stalled = Promise.resolve();
  const [writes, client] = [offlineLaptop(() => stalled), new Client("token", PEERS)];
  client.acceptStale("d", true);
  await client.get("/docs/d");
  stalled = new Promise((resolve) => setTimeout(resolve, 600));
  await rename(client);
  expect(writes).toEqual([ON_ITS_COPY]);
});

test("dead servers put no write in doubt while it waits for an offline laptop", async () => {
  const writes = offlineLaptop();
  await rename(new Client("token", PEERS));
  expect(new Set(writes)).toEqual(new Set(["http://laptop/v1/docs/d/rename", ON_ITS_COPY]));
});

test.for([
  [50, ["a", "b"]],
  [1050, ["a"]],
] as const)("a peer stalls for 600 ms, %i ms into a write that it holds up", async ([from, expected]) => {
  vi.useFakeTimers();
  const asked: string[] = [];
  let stalled = Promise.resolve();
  vi.stubGlobal("fetch", async (url: string, { signal }: { signal: AbortSignal }) => {
    if (url.includes("/reverts")) asked.push(new URL(url).host);
    if (url === "http://a/v1/health") await stalled;
    if (url !== "http://a/v1/docs/d/reverts") return new Response('{"docs":[],"ready":true}');
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(new Error("aborted"))));
  });
  const client = new Client("token", ["http://a", "http://b"]);
  await client.get("/me");
  void client.write("/docs/d/reverts", {});
  await vi.advanceTimersByTimeAsync(from);
  stalled = new Promise((resolve) => setTimeout(resolve, 600));
  await vi.advanceTimersByTimeAsync(3000);
  expect(asked).toEqual(expected);
});
