import { toBase64 } from "./base64.js";
import { Document } from "./document.js";
import { Firm } from "./firm.js";
import type { DocCreated, DocSummary, FoundDoc, QueuedRun, Sweep } from "./replies.js";
import { type Fetch, type Options, Transport } from "./transport.js";

function usualFetch(): Fetch | undefined {
  const { env } = (globalThis as { process?: { env?: Record<string, string | undefined> } }).process ?? {};
  if (!(env?.["https_proxy"] ?? env?.["HTTPS_PROXY"])) return undefined;
  return async (url, init) => (await import("./proxy.js")).fetchThroughProxy(url, init);
}

/** One author's way into a cluster. A write resolves once it is on two machines. */
export class Client {
  readonly #transport: Transport;
  /** Matters, walls, users, and tokens for one's own agents. */
  readonly firm: Firm;

  /** `urls` is one peer or several, as a list or with commas. */
  constructor(urls: string | readonly string[], token: string, options: Options = {}) {
    if (!urls || !token) throw new TypeError("a client needs a peer's URL and a token");
    this.#transport = new Transport(typeof urls === "string" ? urls.split(",") : urls, token, {
      fetch: usualFetch(),
      ...options,
    });
    this.firm = new Firm(this.#transport);
  }

  /** Makes a document, restricted to `authors` if they are given. The same `key` gives the same document. */
  async create(
    title: string,
    text = "",
    options: { replicas?: number; authors?: string[]; matter?: string; key?: string } = {},
  ): Promise<Document> {
    const reply = await this.#transport.write<DocCreated>(["docs"], { title, text, ...options });
    return new Document(this.#transport, reply.id, reply.saved ? reply.version : undefined);
  }

  /** Makes a document of another's present text, with its matter and list, and without history or comments. */
  async copy(original: string, options: { title?: string; matter?: string; key?: string } = {}): Promise<Document> {
    const reply = await this.#transport.write<DocCreated>(["docs"], { copy: original, ...options });
    return new Document(this.#transport, reply.id, reply.saved ? reply.version : undefined);
  }

  /** Makes a document of a Word file. The reply has the runs of its tracked changes, and any warnings. */
  async importWord(
    title: string,
    docx: Uint8Array,
    options: { from?: string; replicas?: number; authors?: string[]; matter?: string; key?: string } = {},
  ): Promise<[Document, DocCreated]> {
    const reply = await this.#transport.write<DocCreated>(["docs"], { title, docx: toBase64(docx), ...options });
    return [new Document(this.#transport, reply.id, reply.saved ? reply.version : undefined), reply];
  }

  document(id: string): Document {
    return new Document(this.#transport, id);
  }

  /**
   * The documents whose title holds these words, the latest changed first. If a peer did not answer, it throws
   * `Incomplete` after the last of them.
   */
  async *documents(title?: string, options: { matter?: string; trashed?: boolean } = {}): AsyncGenerator<DocSummary> {
    // A document that is edited meanwhile can be on two pages.
    const seen = new Set<string>();
    for await (const doc of this.#transport.pages<DocSummary>(["docs"], "docs", { q: title, ...options })) {
      if (!seen.has(doc.id)) yield doc;
      seen.add(doc.id);
    }
  }

  /** The documents with a change of any kind after that time. If there is none, it waits so long for one. */
  active(since_ms: number, { wait_ms }: { wait_ms?: number } = {}): AsyncGenerator<DocSummary> {
    return this.#transport.pages(["docs"], "docs", { active_since: since_ms, wait_ms });
  }

  /** The documents that have a phrase, the latest changed first. It may throw `Incomplete` too. */
  search(phrase: string, { matter }: { matter?: string } = {}): AsyncGenerator<FoundDoc> {
    return this.#transport.pages(["search"], "docs", { q: phrase, matter, unit: "utf16" });
  }

  /** The runs of agents and outsiders that wait for a reviewer, newest first. It may throw `Incomplete` too. */
  review(
    only: { author?: string; kind?: "agent" | "outside"; task?: string; matter?: string; since?: Date } = {},
  ): AsyncGenerator<QueuedRun> {
    return this.#transport.pages(["review"], "runs", { ...only, since: only.since?.getTime() });
  }

  /**
   * Takes back the runs that an author began in that time, in every document. With a dry run's `preview` as
   * `previewed`, it takes back nothing that the dry run did not list.
   */
  async sweep(
    author: string,
    options: {
      since?: Date;
      until?: Date;
      task?: string;
      matter?: string;
      spare_accepted?: boolean;
      reason?: string;
      dry_run?: boolean;
      previewed?: string;
    } = {},
  ): Promise<Sweep> {
    await this.#transport.leaveCutOffPeer();
    return this.#transport.write(["sweeps"], { author, ...options, unit: "utf16" });
  }

  /**
   * Does what is left. With `unsure`, it also takes or leaves the work that the sweep lists as that. With the `preview`
   * of the reply that listed it as `previewed`, work that has turned up since stays unsure.
   */
  async resumeSweep(sweep: string, options: { unsure?: "take" | "leave"; previewed?: string } = {}): Promise<Sweep> {
    await this.#transport.leaveCutOffPeer();
    return this.#transport.post(["sweeps", sweep, "resume"], { ...options, unit: "utf16" });
  }

  async undoSweep(sweep: string): Promise<Sweep> {
    await this.#transport.leaveCutOffPeer();
    return this.#transport.write(["sweeps", sweep, "undo"], { unit: "utf16" });
  }
}
