// Keeps a text that the screen has shown and that the cluster now lacks, as after a restore from a backup.
// It may be the last copy, so it is stored before anyone is asked, and goes only on evidence or on the user's word.

import { signal } from "@preact/signals";
import { ApiError, type Client, path } from "../api/client";
import { digestOf } from "../api/live";
import { prefixOf, startingWith, transact } from "./database";

/** A replica that only trails catches up within this time. */
const WAIT_MS = 1000;
const ASK_AGAIN_MS = 3000;

export interface OwnVersion {
  title: string;
  text: string;
  /** A version that the text builds on. A peer that has this one has lost nothing. */
  version: string;
  /** It has typing that went to no peer, so only its author can say that it is spare. */
  hasTyping?: true;
}

interface Entry extends OwnVersion {
  stored: boolean;
  /** Missing until a peer has said so. */
  lacking?: true;
}

/** Whether the cluster has a version of a document, or else the code of its refusal, if a peer answered. */
export function askFor(client: Client, doc: string, version: string): Promise<string | undefined> {
  return client.get(path`/docs/${doc}`, { brief: true, after: version, wait_ms: WAIT_MS }).then(
    () => "held",
    (error: unknown) => (error instanceof ApiError ? error.code : undefined),
  );
}

export async function dropVersion(key: string): Promise<void> {
  await transact("readwrite", ({ versions }) => [versions.delete(key)]).catch(String);
}

export class Ahead {
  /** The versions that the cluster is behind, by their keys in storage. */
  readonly versions = signal<[string, OwnVersion][]>([]);
  private readonly entries = new Map<string, Entry>();
  private readonly prefix: string;
  private asking: Promise<void> = Promise.resolve();
  private timer?: ReturnType<typeof setTimeout>;
  /** Counts the times that it was told to forget all, so that a late read brings nothing back. */
  private era = 0;

  constructor(
    private readonly client: Client,
    private readonly doc: string,
    author: string,
    private readonly changed: () => void = () => {},
  ) {
    this.prefix = prefixOf(author, doc);
  }

  /** There is a version about which no peer has answered yet. */
  get isInDoubt(): boolean {
    return this.entries.size > this.versions.peek().length;
  }

  /** There is one that a reload would lose. */
  get isUnstored(): boolean {
    return [...this.entries.values()].some(({ lacking, stored }) => lacking && !stored);
  }

  /**
   * Resolves to whether the browser has stored it. A text that is kept already keeps its first version, since a later
   * one may be the restored cluster's own.
   */
  async keep(own: OwnVersion): Promise<boolean> {
    const [key, entry] = [this.prefix + digestOf(own.text), { ...own, stored: false }];
    if (this.entries.has(key) && !own.hasTyping) return this.entries.get(key)!.stored;
    this.entries.set(key, entry);
    const storing = transact("readwrite", ({ versions }) => [versions[own.hasTyping ? "put" : "add"](own, key)]).then(
      () => (entry.stored = true),
      (error: Error) => error.name === "ConstraintError" && this.entries.delete(key),
    );
    this.asking = this.asking.then(async () => void (await storing));
    return storing;
  }

  /** Asks whether the cluster has each version, those of other tabs too, and goes on asking while it lacks any. */
  check(): Promise<void> {
    const { era } = this;
    return (this.asking = this.asking.then(async () => {
      await this.load(era).catch(String);
      for (const [key, entry] of this.entries) await this.ask(key, entry).catch(String);
      if (era !== this.era) return;
      clearTimeout(this.timer);
      if (this.entries.size) this.timer = setTimeout(() => void this.check(), ASK_AGAIN_MS);
      this.publish();
    }));
  }

  private async load(era: number): Promise<void> {
    const stored = [...this.entries].filter(([, entry]) => entry.stored);
    const range = startingWith(this.prefix);
    const [keys] = await transact<[string[]]>("readonly", ({ versions }) => [versions.getAllKeys(range)]);
    for (const [key] of stored) if (!keys.includes(key)) this.entries.delete(key);
    for (const key of keys.filter((key) => !this.entries.has(key))) {
      const [own] = await transact<[OwnVersion?]>("readonly", ({ versions }) => [versions.get(key)]);
      if (own && era === this.era) this.entries.set(key, { ...own, stored: true });
    }
  }

  private async ask(key: string, entry: Entry): Promise<void> {
    const answer = await askFor(this.client, this.doc, entry.version);
    if (this.entries.get(key) !== entry) return;
    if (answer === "missing_changes" || answer === "not_found" || entry.hasTyping) entry.lacking = true;
    if ((answer === "held" && !entry.hasTyping) || answer === "forbidden") await this.discard(key);
  }

  async discard(key: string): Promise<void> {
    await dropVersion(key);
    this.entries.delete(key);
    this.publish();
  }

  /** Forgets what is in memory, and stops asking. */
  stop(): void {
    this.era++;
    clearTimeout(this.timer);
    this.entries.clear();
    this.versions.value = [];
  }

  private publish(): void {
    const [lacking, shown] = [[...this.entries].filter(([, { lacking }]) => lacking), this.versions.peek()];
    if (lacking.length !== shown.length || lacking.some(([, entry], index) => entry !== shown[index]![1]))
      this.versions.value = lacking;
    this.changed();
  }
}
