// A real cluster of three peers, and a relay that loses answers. Both end with the test.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { onTestFinished } from "vitest";

import { freePorts } from "./ports.js";
import { sendSignal } from "./signals.js";

const binary = process.env.RETRACT_BIN ?? join(import.meta.dirname, "../../../target/debug/retract");

interface ClusterFile {
  key_file: string;
  peers: { url: string; pid: number }[];
}

/** With `backedUp`, a running cluster's folder, the new one has that key and starts from a backup made now. */
export async function startCluster(backedUp?: string) {
  const dir = mkdtempSync(join(tmpdir(), "retract-"));
  if (backedUp) {
    copyFileSync(join(backedUp, "key"), join(dir, "key"));
    execFileSync(binary, ["backup", "--dir", join(backedUp, "peer0"), join(dir, "backup")]);
    execFileSync(binary, ["restore", "--dir", join(dir, "peer0"), join(dir, "backup")]);
  }
  const port = String(await freePorts(3));
  const up = spawn(binary, ["up", "--dir", dir, "--peers", "3", "--port", port], { stdio: "ignore" });
  const ended = once(up, "exit");
  const paused: number[] = [];
  onTestFinished(async () => {
    paused.forEach((pid) => process.kill(pid, "SIGCONT"));
    up.kill();
    await ended;
    rmSync(dir, { recursive: true });
  });
  while (!existsSync(join(dir, "cluster.json"))) {
    if (up.exitCode !== null) throw new Error("the cluster did not start");
    await setTimeout(10);
  }
  const { key_file, peers } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")) as ClusterFile;
  return {
    dir,
    url: (peer: number) => peers[peer]!.url,
    token: (author: string, kind: string) =>
      execFileSync(binary, ["token", "--key", key_file, "--author", author, "--kind", kind], { encoding: "utf8" }),
    fail(peer: number, signal: "SIGKILL" | "SIGSTOP" | "SIGCONT") {
      sendSignal(peers[peer]!.pid, signal);
      if (signal === "SIGSTOP") paused.push(peers[peer]!.pid);
    },
  };
}

/** Passes writes on to a peer. Once that has saved an edit, it hangs up instead of answering. */
export async function startRelay(peer: string) {
  const relay = { url: "", lost: 0 };
  const server = createServer((request, response) => {
    void text(request).then(async (body) => {
      const headers = { authorization: request.headers.authorization!, "content-type": "application/json" };
      const reply = await fetch(peer + request.url!, { method: "POST", headers, body });
      if (!request.url!.endsWith("/edits")) return response.writeHead(reply.status).end(await reply.text());
      relay.lost += Number(reply.status === 200);
      response.destroy();
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  relay.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return relay;
}
