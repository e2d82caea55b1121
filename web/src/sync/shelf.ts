// Keeps an outbox in the browser's storage, so that it outlives a reload, a closed tab or a crash.
//
// localStorage, because its writes are synchronous: a request is stored before it is sent, and nothing is pending when
// the page goes. Each tab has its own entry and holds a lock on it. An entry that nobody holds is taken over.

import { randomId } from "../api/client";
import { Outbox } from "./outbox";

const OUTBOX = "retract.outbox.v1:";
const COPY = "retract.copy.v1:";

export interface Copy {
  epoch: number;
  title: string;
  text: string;
}

function keys(prefix: string): string[] {
  return Object.keys(localStorage).filter((key) => key.startsWith(prefix));
}

function prefixOf(...parts: string[]): string {
  return parts.map((part) => `${encodeURIComponent(part)}:`).join("");
}

function read(key: string): { held: boolean; outbox: Outbox } | undefined {
  const entry = JSON.parse(localStorage.getItem(key) ?? "null") as { held: boolean; outbox: unknown } | null;
  return entry ? { held: entry.held, outbox: Outbox.fromJSON(entry.outbox) } : undefined;
}

function put(key: string, value: object): boolean {
  try {
    localStorage.setItem(key, JSON.stringify(value));
    return true;
  } catch {
    return false;
  }
}

/** Resolves to a function that lets go, or to nothing if another tab holds the name. */
function lock(name: string): Promise<(() => void) | undefined> {
  // Pages served over plain HTTP have no locks. There an entry counts as held until its tab says otherwise.
  if (!navigator.locks) return Promise.resolve(read(OUTBOX + name)?.held ? undefined : () => {});
  return new Promise((resolve) => {
    void navigator.locks.request(name, { ifAvailable: true }, (held) =>
      held ? new Promise<void>((release) => resolve(release)) : resolve(undefined),
    );
  });
}

export class Shelf {
  /** The browser refused the last write. */
  full = false;
  private stored = true;
  private copyEpoch?: number;

  private constructor(
    private readonly name: string,
    readonly outbox: Outbox,
    readonly release: () => void,
  ) {}

  static async fresh(author: string, doc: string): Promise<Shelf> {
    const name = prefixOf(author, doc) + randomId();
    return new Shelf(name, new Outbox(), (await lock(name))!);
  }

  /** Takes over the entries that closed tabs left for this document. */
  static async abandoned(author: string, doc: string): Promise<Shelf[]> {
    const shelves: Shelf[] = [];
    for (const key of keys(OUTBOX + prefixOf(author, doc))) {
      const name = key.slice(OUTBOX.length);
      const release = await lock(name);
      const entry = release && read(key);
      if (entry) {
        shelves.push(new Shelf(name, entry.outbox, release));
        shelves.at(-1)!.write(true);
      } else release?.();
    }
    return shelves;
  }

  /** The documents that have unsaved typing in this browser. */
  static unsavedDocs(author: string): string[] {
    const entries = keys(OUTBOX + prefixOf(author)).filter((key) => read(key)?.outbox.isEmpty === false);
    return [...new Set(entries.map((key) => decodeURIComponent(key.split(":")[2]!)))];
  }

  /** Copies are only for showing a document offline. Typing is replayed without them. */
  static dropCopies(): void {
    for (const key of keys(COPY)) localStorage.removeItem(key);
  }

  readCopy(): Copy | undefined {
    const copy = JSON.parse(localStorage.getItem(COPY + this.name) ?? "null") as Copy | null;
    this.copyEpoch = copy?.epoch;
    return copy?.epoch === this.outbox.epoch ? copy : undefined;
  }

  /** Stores the text that the drafts apply to. It can be large, so this is for when the connection or the page goes. */
  writeCopy(title: string, text: { toString(): string }): void {
    const { epoch } = this.outbox;
    if (this.copyEpoch === epoch) return;
    this.copyEpoch = epoch;
    put(COPY + this.name, { epoch, title, text: text.toString() } satisfies Copy);
  }

  write(held: boolean): void {
    const write = () => put(OUTBOX + this.name, { held, outbox: this.outbox });
    this.stored = true;
    this.full = !write();
    if (!this.full) return;
    Shelf.dropCopies();
    this.full = !write();
    // An older entry may hold as a draft what has been sent since, and replaying that would double it.
    if (this.full) localStorage.removeItem(OUTBOX + this.name);
  }

  clear(): void {
    if (!this.stored) return;
    localStorage.removeItem(OUTBOX + this.name);
    localStorage.removeItem(COPY + this.name);
    this.copyEpoch = undefined;
    this.full = this.stored = false;
  }
}
