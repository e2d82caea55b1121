// Keeps an outbox in the browser's storage, so that it outlives a reload, a closed tab or a crash.
//
// Each open document has a shelf and holds a lock on it. Every tab sees all the shelves, and may take one that nobody
// holds. A page that is going away cannot wait for IndexedDB, so it leaves its last state in localStorage too. Writes
// are numbered, and the higher number wins. Editors that knew only localStorage left their outboxes in the same form.

import type { Text } from "@codemirror/state";
import { signal } from "@preact/signals";
import { randomId } from "../api/client";
import { local } from "../storage";
import { partsOf, prefixOf, startingWith, transact } from "./database";
import { lock } from "./lock";
import { type Keys, Outbox } from "./outbox";
import { SHARED_CUT } from "./sharedCut";
import { WITHDRAWN } from "./withdrawals";

const OUTBOX = "retract.outbox.v1:";
const COPY = "retract.copy.v1:";
/** Typing that is saved this soon never touches the browser's disk. */
const WRITE_AFTER_MS = 40;
/** A crash can bring back a removed localStorage entry, so the number that outranks it is kept this long. */
const OUTRANK_MS = 86_400_000;
const FRESH_LOCK_MS = 5000;

/** What other tabs need to know of a shelf. */
export interface Head {
  name: string;
  doc: string;
  serial: number;
  written: number;
  unsaved?: Keys;
  unanswered?: Keys;
  /** Only its number is left. */
  spent: boolean;
}

/** The text that an outbox's drafts apply to. It is only for showing offline: typing is replayed without it. */
export interface Copy<Content = string> {
  epoch: number;
  title: string;
  isWord?: boolean;
  isPlain?: boolean;
  text: Content;
  /** What the requests deleted. It is part of the document, so the stored outbox has none of it. */
  inverses?: unknown[];
}

function copyOf(outbox: Outbox, { text, ...about }: Omit<Copy<Text>, "epoch">): Copy {
  return { epoch: outbox.epoch, ...about, text: text.toString(), inverses: outbox.inverses };
}

interface Parting {
  serial?: number;
  written?: number;
  outbox: unknown;
}

function removeParting(name: string): void {
  for (const prefix of [OUTBOX, COPY]) local.remove(prefix + name);
}

function headOf(name: string, outbox: Outbox, serial: number, written: number, spent = false): Head {
  const { unsaved, unanswered } = outbox;
  return { name, doc: partsOf(name)[1]!, serial, written, unsaved, unanswered, spent };
}

export class Shelf {
  /** Closed shelves whose typing the browser would not store. This tab keeps them, and their locks, until it is sent. */
  static readonly unstored = signal<Shelf[]>([]);
  /** The browser refused the last write. */
  failed = false;
  /** Gives the text to store with the outbox, if one is wanted now. */
  source: () => Omit<Copy<Text>, "epoch"> | undefined = () => undefined;
  onFailure = (): void => {};
  private copyEpoch?: number;
  private timer?: ReturnType<typeof setTimeout>;
  private writing: Promise<void> = Promise.resolve();
  private queued?: Promise<void>;
  private closed = false;

  private constructor(
    readonly name: string,
    public outbox: Outbox,
    private readonly unlock: () => void,
    private serial = 0,
    /** Storage may hold something for it. */
    private stored = false,
    /** It has had an entry in localStorage. */
    private readonly parted = false,
    public copy?: Copy,
  ) {}

  get author(): string {
    return partsOf(this.name)[0]!;
  }

  static async fresh(author: string, doc: string): Promise<Shelf> {
    const name = prefixOf(author, doc) + randomId();
    const unlock = await lock(name, FRESH_LOCK_MS).catch(() => undefined);
    return new Shelf(name, new Outbox(), unlock ?? (() => {}));
  }

  /** An author's shelves, held or not, the latest written first. */
  static async list(author: string): Promise<Head[]> {
    const prefix = prefixOf(author);
    const reading = transact<[Head[]]>("readonly", ({ heads }) => [heads.getAll(startingWith(prefix))]);
    const [stored] = await reading.catch(() => [[]]);
    const heads = new Map(stored.map((head) => [head.name, head]));
    for (const key of local.keys(OUTBOX + prefix)) {
      const [name, { serial = 1, written = 0, outbox }] = [key.slice(OUTBOX.length), local.read<Parting>(key)!];
      if (serial > (heads.get(name)?.serial ?? 0))
        heads.set(name, headOf(name, Outbox.fromJSON(outbox), serial, written));
      else heads.get(name)!.spent = false;
    }
    for (const { name, outbox, serial } of Shelf.unstored.peek())
      if (name.startsWith(prefix)) heads.set(name, headOf(name, outbox, serial, 0));
    const old = [...heads.values()].filter((head) => head.spent && Date.now() - head.written > OUTRANK_MS);
    if (old.length) await transact("readwrite", ({ heads }) => old.map(({ name }) => heads.delete(name))).catch(String);
    return [...heads.values()].filter((head) => !head.spent).sort((a, b) => b.written - a.written);
  }

  /** Nothing if another tab holds it, or it cannot be read now. */
  static async take(name: string, patienceMs?: number): Promise<Shelf | undefined> {
    const kept = Shelf.unstored.peek().find((shelf) => shelf.name === name);
    if (kept) {
      Shelf.unstored.value = Shelf.unstored.peek().filter((shelf) => shelf !== kept);
      return Object.assign(kept, { closed: false });
    }
    const unlock = await lock(name, patienceMs);
    return unlock && Shelf.read(name, unlock).catch(() => void unlock());
  }

  /** What is stored, whichever tab holds it. */
  static async peek(name: string): Promise<Pick<Shelf, "outbox" | "copy"> | undefined> {
    return Shelf.read(name).catch(() => undefined);
  }

  private static async read(name: string, unlock?: () => void): Promise<Shelf> {
    const [parting, partingCopy] = [local.read<Parting>(OUTBOX + name), local.read<Copy>(COPY + name)];
    const [head, stored, storedCopy] = await transact<[Head?, unknown?, Copy?]>("readonly", (tables) =>
      [tables.heads, tables.outboxes, tables.copies].map((table) => table.get(name)),
    ).catch((error: unknown) => {
      if (!parting) throw error;
      // Where IndexedDB is switched off, typing still outlives a reload. Nothing could outrank this entry later.
      if (unlock) removeParting(name);
      return [];
    });
    const serial = Math.max(head?.serial ?? 0, parting ? (parting.serial ?? 1) : 0);
    const json = serial === head?.serial ? stored : parting?.outbox;
    const outbox = json ? Outbox.fromJSON(json) : new Outbox();
    const copy = json ? [storedCopy, partingCopy].find((copy) => copy?.epoch === outbox.epoch) : undefined;
    if (copy?.inverses) outbox.inverses = copy.inverses;
    const shelf = new Shelf(name, outbox, unlock ?? (() => {}), serial, true, parting !== undefined, copy);
    if (copy === storedCopy) shelf.copyEpoch = copy?.epoch;
    return shelf;
  }

  /** Forgets an author's texts, or those of one document. Unsaved keys stay. */
  static async dropCopies(...whose: [author: string, doc: string] | [author: string]): Promise<void> {
    const prefix = prefixOf(...whose);
    for (const key of [COPY, WITHDRAWN, SHARED_CUT].flatMap((kind) => local.keys(kind + prefix))) local.remove(key);
    await transact("readwrite", ({ copies, versions }) =>
      [copies, versions].map((table) => table.delete(startingWith(prefix))),
    ).catch(String);
  }

  /** The authors of whom any text is stored. */
  static async readers(): Promise<Set<string>> {
    const reading = transact<string[][]>("readonly", ({ copies, versions }) => [
      copies.getAllKeys(),
      versions.getAllKeys(),
    ]);
    const parted = [COPY, WITHDRAWN].flatMap((kind) => local.keys(kind).map((key) => key.slice(kind.length)));
    return new Set([...(await reading.catch(() => [])).flat(), ...parted].map((name) => partsOf(name)[0]!));
  }

  /** The outbox has changed. */
  touch(): void {
    if (this.stored || !this.outbox.isEmpty || this.source())
      this.timer ??= setTimeout(() => void this.flush(), WRITE_AFTER_MS);
  }

  /** Resolves once the disk holds nothing older than the outbox as it is now. */
  flush(): Promise<void> {
    clearTimeout(this.timer);
    this.timer = undefined;
    return (this.queued ??= this.writing.then(() => {
      this.queued = undefined;
      return (this.writing = this.closed ? Promise.resolve() : this.store());
    }));
  }

  private async store(): Promise<void> {
    const succeeds = (work: Promise<void>) => work.then(() => true).catch(() => false);
    const failed =
      !(await succeeds(this.write(this.outbox, this.source()))) && !(await succeeds(this.write(this.outbox)));
    // An older record may hold as a draft what is about to be sent, and replaying that would double it.
    const outranked = !failed || (await succeeds(this.write(new Outbox())));
    if (!outranked && !this.closed && local.text(OUTBOX + this.name)) this.leaveParting(new Outbox());
    if (failed === this.failed) return;
    this.failed = failed;
    this.onFailure();
  }

  private async write(outbox: Outbox, source?: Omit<Copy<Text>, "epoch">): Promise<void> {
    const { name, parted } = this;
    const spent = outbox.isEmpty && !source;
    if (spent && !this.stored) return;
    const [head, json] = [headOf(name, outbox, ++this.serial, Date.now(), spent), outbox.toStore()];
    const { epoch } = outbox;
    const copy = source && this.copyEpoch !== epoch && copyOf(outbox, source);
    this.stored = true;
    await transact("readwrite", ({ heads, outboxes, copies }) => [
      spent && !parted ? heads.delete(name) : heads.put(head, name),
      spent ? outboxes.delete(name) : outboxes.put(json, name),
      ...(copy ? [copies.put(copy, name)] : source ? [] : [copies.delete(name)]),
    ]);
    [this.stored, this.copyEpoch] = [!spent, source && epoch];
    if (parted && !this.closed) removeParting(name);
  }

  /** For a page that is going away. Nothing may be sent from this outbox afterwards. */
  part(): void {
    const { name, outbox } = this;
    const source = this.source();
    this.closed = true;
    // If it is too large for localStorage, IndexedDB's last write has to do.
    const left = (this.stored || !outbox.isEmpty || source) && this.leaveParting(outbox);
    if (left && source && this.copyEpoch !== outbox.epoch)
      local.write(COPY + name, JSON.stringify(copyOf(outbox, source)));
    this.unlock();
  }

  private leaveParting(outbox: Outbox): boolean {
    const parting: Parting = { serial: ++this.serial, written: Date.now(), outbox: outbox.toStore() };
    return local.write(OUTBOX + this.name, JSON.stringify(parting));
  }

  /** Lets another tab have a shelf that has not changed, with its text. */
  putBack(): void {
    this.closed = true;
    this.unlock();
  }

  /** Stores the outbox, or with `forget` drops it, and lets another tab have the shelf. */
  async close(forget: boolean): Promise<void> {
    if (forget) [this.outbox, this.source] = [new Outbox(), () => undefined];
    await this.flush();
    const isOnlyCopy = !this.closed && this.failed && !this.outbox.isEmpty;
    this.closed = true;
    if (!isOnlyCopy) return this.unlock();
    // As storage would have it, with none of the document's text.
    [this.outbox, this.copy, this.source] = [Outbox.fromJSON(this.outbox.toStore()), undefined, () => undefined];
    Shelf.unstored.value = [...Shelf.unstored.peek(), this];
  }
}
