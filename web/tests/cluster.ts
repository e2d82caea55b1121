// A real cluster of `retract` processes, and scripted authors on its HTTP API.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect } from "vitest";
import { Client, line } from "../src/api/client";
import type { AuthorKind, Doc, DocCreated, EditReply, RunOpened, Splice } from "../src/api/types";
import { freeAddress } from "../../clients/typescript/test/ports";
import { sendSignal } from "../../clients/typescript/test/signals";

interface Peer {
  name: string;
  machine: string;
  url: string;
  listen: string;
  dir: string;
  pid: number;
  key: string;
  /** Where the others dial it, if not at `listen`. */
  advertise?: string;
  /** Where clients are told to go, if not to `url`. */
  front?: string;
  /** The format level of the release that it plays. */
  level?: string;
}

// Scripted authors are as patient as on a long line. Or they would leave a peer that a busy machine holds up for a
// moment, and write on another than the one that their test chose.
Object.defineProperty(line, "roundTripMs", { get: () => 500, set() {} });

const QUIET = { stdio: "pipe" } as const;
const BUILDS = ["release", "debug"].map((profile) => join(import.meta.dirname, "../../target", profile, "retract"));

export function binary(): string {
  const path = process.env.RETRACT_BIN ?? BUILDS.find(existsSync);
  if (!path) throw new Error("Build the retract binary first, or name it in RETRACT_BIN.");
  return path;
}

async function listening(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

export class Cluster {
  readonly peers: Peer[] = [];
  private readonly children: ChildProcess[] = [];
  readonly dir = mkdtempSync(join(tmpdir(), "retract-editor-"));
  private readonly key = join(this.dir, "key");
  private settings: Record<string, string> = {};

  private constructor(private readonly grace: string) {}

  /**
   * With three machines every one is a replica of every document, so a tab is served by the peer that it opened.
   * `grace` is how long a machine may be down before its documents are copied elsewhere.
   */
  static async start(machines: number, grace: string): Promise<Cluster> {
    const cluster = new Cluster(grace);
    execFileSync(binary(), ["init", cluster.key]);
    execFileSync(binary(), ["found", "--dir", join(cluster.dir, "machine0")], QUIET);
    for (let added = 0; added < machines; added++) await cluster.addMachine();
    await cluster.ready(cluster.peers);
    return cluster;
  }

  private async ready(peers: Peer[]): Promise<void> {
    for (const { url } of peers) {
      const health = () => fetch(`${url}/v1/health`).then((reply) => reply.json());
      await expect.poll(health).toMatchObject({ ready: true, peers: peers.length });
    }
  }

  token(author: string, kind: AuthorKind = "person", ...flags: string[]): string {
    return execFileSync(binary(), ["token", "--key", this.key, "--author", author, "--kind", kind, ...flags])
      .toString()
      .trim();
  }

  author(name: string, kind: AuthorKind = "person", peer = 0): Author {
    const urls = this.peers.map(({ url }) => url);
    return new Author(new Client(this.token(name, kind), [urls[peer]!, ...urls]));
  }

  /** Its owner, on the laptop that was added last. */
  onLaptop(token: string): Author {
    return new Author(new Client(token, [this.peers.at(-1)!.url]));
  }

  /** The text on each of these peers, asked one by one. */
  texts(doc: string, peers = this.peers.map((_, index) => index)): Promise<string[]> {
    const token = this.token("Checker");
    const read = (index: number) => new Client(token, [this.peers[index]!.url]).get<Doc>(`/docs/${doc}`);
    return Promise.all(peers.map((index) => read(index).then(({ text }) => text, String)));
  }

  signal(index: number, signal: "SIGKILL" | "SIGSTOP" | "SIGCONT" | "SIGHUP"): void {
    sendSignal(this.peers[index]!.pid, signal);
  }

  /** Resolves once the process is gone. */
  async kill(index: number, signal: "SIGKILL" | "SIGTERM" = "SIGKILL"): Promise<void> {
    const child = this.children.find(({ pid }) => pid === this.peers[index]!.pid)!;
    child.kill(signal);
    await once(child, "exit");
  }

  /** Starts a killed peer again, on its old disk and addresses. */
  async restart(index: number): Promise<void> {
    // It holds its folder and its ports until it is gone, which can be long after the signal.
    const old = this.children.find(({ pid }) => pid === this.peers[index]!.pid)!;
    if (old.exitCode === null && old.signalCode === null) await once(old, "exit");
    await this.run(this.peers[index]!);
  }

  /** Restarts every machine with these settings too. */
  async reconfigure(settings: Record<string, string>): Promise<void> {
    this.settings = settings;
    await this.end("SIGTERM");
    for (const peer of this.peers) await this.run(peer);
    await this.ready(this.peers);
  }

  backUp(): void {
    for (const { dir } of this.peers) execFileSync(binary(), ["backup", "--dir", dir, `${dir}.backup`], QUIET);
  }

  async loseDisks(): Promise<void> {
    await this.end("SIGKILL");
    for (const { dir } of this.peers) rmSync(dir, { recursive: true });
  }

  /** Kills every machine, spoils a word wherever it is stored, and starts them again. */
  async damage(word: string): Promise<void> {
    await this.end("SIGKILL");
    for (const { dir } of this.peers)
      for (const file of readdirSync(dir, { withFileTypes: true }).filter((entry) => entry.isFile())) {
        const path = join(dir, file.name);
        const bytes = readFileSync(path, "latin1");
        if (bytes.includes(word)) writeFileSync(path, bytes.replaceAll(word, "x".repeat(word.length)), "latin1");
      }
    for (const peer of this.peers) await this.run(peer);
  }

  /** Starts every machine from its backup, with the same key and addresses. */
  async restore(): Promise<void> {
    for (const { dir } of this.peers) execFileSync(binary(), ["restore", "--dir", dir, `${dir}.backup`], QUIET);
    execFileSync(binary(), ["found", "--dir", this.peers[0]!.dir], QUIET);
    for (const [index, peer] of this.peers.entries()) await this.run(peer, this.peers.slice(0, index));
  }

  async addMachine(name = `machine${this.peers.length}`, key = this.key): Promise<void> {
    const peer = { name, machine: name, url: "", listen: await freeAddress(), dir: join(this.dir, name), pid: 0, key };
    await this.run(peer);
    this.peers.push(peer);
  }

  /**
   * Adds a server, and returns what cuts it off from the other servers but not from clients: the relay through which
   * they dial it closes, and they move to addresses that it does not know.
   */
  async addSeverable(): Promise<() => Promise<void>> {
    const [others, sockets, listen] = [[...this.peers], new Set<Socket>(), await freeAddress()];
    const relay = createServer((near) => {
      const far = connect(Number(listen.split(":")[1]), "127.0.0.1");
      for (const socket of [near, far]) sockets.add(socket.setNoDelay().on("error", String).unref());
      near.pipe(far).pipe(near);
    }).unref();
    const [name, advertise] = ["severable", `127.0.0.1:${await listening(relay)}`];
    const peer = { name, machine: name, url: "", listen, advertise, dir: join(this.dir, name), pid: 0, key: this.key };
    await this.run(peer);
    this.peers.push(peer);
    await this.ready(this.peers);
    return async () => {
      relay.close();
      for (const socket of sockets) socket.destroy();
      await Promise.all(others.map((_, index) => this.kill(index)));
      for (const [index, other] of others.entries())
        await this.run(Object.assign(other, { listen: await freeAddress() }), others.slice(0, index));
    };
  }

  /** Adds an author's laptop, with a document pinned. Returns its token. */
  async addLaptop(author: string, doc: string): Promise<string> {
    const credential = join(this.dir, "credential");
    const printed = execFileSync(binary(), ["laptop", "--key", this.key, "--author", author, credential], QUIET);
    const token = /rt\d\.\S+/.exec(printed.toString())![0];
    await this.addMachine("laptop", credential);
    const { url } = this.peers.at(-1)!;
    await expect.poll(() => fetch(`${url}/v1/health`).then((reply) => reply.json())).toMatchObject({ ready: true });
    execFileSync(binary(), ["pin", doc, "--url", url, "--token", token], QUIET);
    return token;
  }

  private async run(peer: Peer, known = this.peers): Promise<void> {
    const { dir, name, machine, listen, url, key, advertise } = peer;
    const http = url ? new URL(url).host : await freeAddress();
    const servers = known.filter((other) => other.key === this.key);
    const others: Record<string, string> = servers.length ? { join: servers.map((other) => other.listen).join() } : {};
    const flags = {
      dir,
      name,
      machine,
      listen,
      http,
      key,
      grace: this.grace,
      ...others,
      ...this.settings,
      ...(advertise && { advertise }),
      ...(peer.level && { "pretend-level": peer.level }),
      ...(peer.front && { url: peer.front }),
    };
    const list = Object.entries(flags).flatMap(([flag, value]) => [`--${flag}`, value]);
    const child = spawn(binary(), ["peer", "--supervised", ...list], { stdio: "pipe" });
    this.children.push(child);
    let logged = "";
    child.stderr.on("data", (bytes: Buffer) => (logged = (logged + bytes.toString()).slice(-1000)));
    const printed = await new Promise<Buffer>((resolve, reject) => {
      child.stdout.once("data", resolve);
      child.once("close", (code) => reject(new Error(`${name} did not start: exit code ${code}\n${logged}`)));
    });
    const profile = JSON.parse(printed.toString()) as { address: string };
    Object.assign(peer, { url: `http://${http}`, listen: profile.address || listen, pid: child.pid });
  }

  private async end(signal: "SIGTERM" | "SIGKILL"): Promise<void> {
    const running = this.children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => (child.kill(signal), once(child, "exit"))));
  }

  async stop(): Promise<void> {
    await this.end("SIGTERM");
    rmSync(this.dir, { recursive: true, force: true });
  }
}

export class Author {
  constructor(readonly client: Client) {}

  async create(title: string, text: string): Promise<string> {
    return (await this.client.write<DocCreated>("/docs", { title, text })).id;
  }

  async open(doc: string, label: string): Promise<ScriptedRun> {
    const { run, version } = await this.client.write<RunOpened>(`/docs/${doc}/runs`, { label });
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
    this.base = (await this.client.write<EditReply>(`${this.route}/edits`, body)).version;
  }

  close(): Promise<unknown> {
    return this.client.write(`${this.route}/runs/${this.id}/close`, {});
  }
}
