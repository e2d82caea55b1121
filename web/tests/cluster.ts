// A real cluster of `retract` processes, and scripted authors on its HTTP API.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { vi } from "vitest";
import { Client } from "../src/api/client";
import type { AuthorKind, Doc, Splice } from "../src/api/types";

interface Peer {
  name: string;
  machine: string;
  url: string;
  listen: string;
  dir: string;
  pid: number;
}

const BUILDS = ["release", "debug"].map((profile) => join(import.meta.dirname, "../../target", profile, "retract"));
const PATIENCE = { timeout: 60_000, interval: 50 };

function binary(): string {
  const path = process.env.RETRACT_BIN ?? BUILDS.find(existsSync);
  if (!path) throw new Error("Build the retract binary first, or name it in RETRACT_BIN.");
  return path;
}

export class Cluster {
  private constructor(
    private readonly dir: string,
    private readonly key: string,
    readonly peers: Peer[],
    private readonly children: ChildProcess[],
  ) {}

  /** With three peers every one is a replica of every document, so a tab is served by the peer that it opened. */
  static async start(peers = 3): Promise<Cluster> {
    const dir = mkdtempSync(join(tmpdir(), "retract-editor-"));
    const up = spawn(binary(), ["up", "--dir", dir, "--peers", String(peers), "--port", "0"], { stdio: "ignore" });
    const text = await vi.waitFor(() => readFileSync(join(dir, "cluster.json"), "utf8"), PATIENCE);
    const file = JSON.parse(text) as { key_file: string; peers: Peer[] };
    return new Cluster(dir, file.key_file, file.peers, [up]);
  }

  token(author: string, kind: AuthorKind = "person"): string {
    return execFileSync(binary(), ["token", "--key", this.key, "--author", author, "--kind", kind]).toString().trim();
  }

  author(name: string, kind: AuthorKind = "person", peer = 0): Author {
    const urls = this.peers.map(({ url }) => url);
    return new Author(new Client(this.token(name, kind), [urls[peer]!, ...urls]));
  }

  /** The text on each of these peers, asked one by one. */
  texts(doc: string, peers = this.peers.map((_, index) => index)): Promise<string[]> {
    const token = this.token("Checker");
    const read = (index: number) => new Client(token, [this.peers[index]!.url]).get<Doc>(`/docs/${doc}`);
    return Promise.all(peers.map((index) => read(index).then(({ text }) => text, String)));
  }

  signal(index: number, signal: "SIGKILL" | "SIGSTOP" | "SIGCONT"): void {
    process.kill(this.peers[index]!.pid, signal);
  }

  /** Starts a killed peer again, on its old disk and addresses. */
  restart(index: number): Promise<void> {
    return this.run(this.peers[index]!);
  }

  async addMachine(): Promise<void> {
    const name = `added${this.peers.length}`;
    const peer = { name, machine: name, url: "", listen: "127.0.0.1:0", dir: join(this.dir, name), pid: 0 };
    await this.run(peer);
    this.peers.push(peer);
  }

  private async run(peer: Peer): Promise<void> {
    const { dir, name, machine, listen, url } = peer;
    const http = url ? new URL(url).host : "127.0.0.1:0";
    const flags = { dir, name, machine, listen, http, key: this.key, join: this.peers.map((p) => p.listen).join() };
    const list = Object.entries(flags).flatMap(([flag, value]) => [`--${flag}`, value]);
    const child = spawn(binary(), ["peer", "--supervised", ...list], { stdio: ["pipe", "pipe", "ignore"] });
    this.children.push(child);
    const [line] = (await once(child.stdout, "data")) as [Buffer];
    const profile = JSON.parse(line.toString()) as { url: string; address: string };
    Object.assign(peer, { url: profile.url, listen: profile.address, pid: child.pid });
  }

  async stop(): Promise<void> {
    const running = this.children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => (child.kill(), once(child, "exit"))));
    rmSync(this.dir, { recursive: true, force: true });
  }
}

export class Author {
  constructor(readonly client: Client) {}

  async create(title: string, text: string): Promise<string> {
    return (await this.client.write<Doc>("/docs", { title, text })).id;
  }

  async open(doc: string, label: string): Promise<ScriptedRun> {
    const { run, version } = await this.client.write<{ run: string; version: string }>(`/docs/${doc}/runs`, { label });
    return new ScriptedRun(this.client, `/docs/${doc}`, run, version);
  }

  /** A whole run of quoted replacements. */
  async rewrite(doc: string, label: string, pairs: [string, string][]): Promise<string> {
    const run = await this.open(doc, label);
    for (const [find, replace] of pairs) await run.replace(find, replace);
    await run.close();
    return run.id;
  }
}

export class ScriptedRun {
  constructor(
    private readonly client: Client,
    private readonly route: string,
    readonly id: string,
    private base: string,
  ) {}

  replace(find: string, replace: string): Promise<unknown> {
    return this.client.write(`${this.route}/edits`, { run: this.id, edits: [{ find, replace }] });
  }

  /** The offsets are into the text as this run last left it. */
  async splice(edits: Splice[]): Promise<void> {
    const body = { run: this.id, base: this.base, unit: "utf16", edits };
    this.base = (await this.client.write<{ version: string }>(`${this.route}/edits`, body)).version;
  }

  close(): Promise<unknown> {
    return this.client.write(`${this.route}/runs/${this.id}/close`, {});
  }
}
