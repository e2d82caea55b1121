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
