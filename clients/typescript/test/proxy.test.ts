import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { expect, onTestFinished, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { spares } from "../src/proxy.js";

test("NO_PROXY is read as in the other clients", () => {
  const table = readFileSync(new URL("../../no_proxy.json", import.meta.url), "utf8");
  for (const each of (JSON.parse(table) as { cases: { url: string; spares: string[]; misses: string[] }[] }).cases) {
    expect([...each.spares, ...each.misses].filter((list) => spares(list, new URL(each.url)))).toEqual(each.spares);
  }
});

test("HTTPS_PROXY is asked for a tunnel, but not to this machine or for plain HTTP", async () => {
  const tunnels = new Set<string>();
  // It plays the peer too, so every URL below leads to it.
  const proxy = createServer((_, response) => response.end("{}")).listen(0, "127.0.0.1");
  proxy.on("connect", ({ url, headers }, socket) => {
    tunnels.add(`${url} ${atob(headers["proxy-authorization"]!.split(" ")[1]!)}`);
    socket.end("HTTP/1.1 502 Bad Gateway\r\n\r\n");
  });
  onTestFinished(() => (vi.unstubAllEnvs(), proxy.close().closeAllConnections()));
  await once(proxy, "listening");
  const { port } = proxy.address() as AddressInfo;
  vi.stubEnv("https_proxy", `http://ann:p%40ss@127.0.0.1:${port}`).stubEnv("no_proxy", "");
  for (const peer of ["https://127.0.0.1", "http://0.0.0.0", "https://0.0.0.0"]) {
    expect([...tunnels]).toEqual([]);
    await new Client(`${peer}:${port}`, "token", { patienceMs: 0 }).document("d").read().catch(String);
  }
  await expect.poll(() => [...tunnels]).toEqual([`0.0.0.0:${port} ann:p@ss`]);
});
