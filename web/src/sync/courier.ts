// Watches all of one author's shelves in this browser, and sends what closed tabs left on them.

import { signal } from "@preact/signals";
import type { Client } from "../api/client";
import { perTab } from "../storage";
import { Ahead, type OwnVersion } from "./ahead";
import { LiveDocument } from "./document";
import { type Leftover, leftoversOf } from "./leftovers";
import { type Head, Shelf } from "./shelf";
import type { UndoStack } from "./undo";

/** The shelf that this tab last showed, for each document. */
const OWN = "retract.shelf.v1:";
/** The page that a reload replaces can be slow to let go of it. */
const OWN_PATIENCE_MS = 1500;
const LOOK_MS = 1000;
/** A shelf that was written this lately is in use, or its page is being reloaded and will want it back. */
const SETTLED_MS = 2000;
/** Peers that refused typing will mostly do so again. */
const REFUSED_MS = 30_000;

/** The author is only changing tokens, has been displaced by someone else's act or another site's word, or has left. */
export type Ending = "renewing" | "displaced" | "left";

export class Courier {
  readonly heads = signal<Head[]>([]);
  private readonly documents = new Set<LiveDocument>();
  private readonly refused = new Map<string, number>();
  /** What Ctrl-Z can take back in each document that this page has shown. */
  private readonly histories = new Map<string, UndoStack>();
  private readonly watch = setInterval(() => void this.round(), LOOK_MS);
  /** Shelves are taken by one task at a time, so that a page gets the one that was being sent in the background. */
  private turn: Promise<unknown> = Promise.resolve();
  private sending = false;
  private stopped?: Ending;

  constructor(
    readonly client: Client,
    readonly author: string,
  ) {}

  /** Carries on from this tab's unsaved typing, or else from the latest that no other tab is showing. */
  open(id: string): Promise<LiveDocument> {
    return this.inTurn(async () => {
      await Promise.all([...this.documents].filter((doc) => doc.id === id).map((doc) => doc.close()));
      const shelf = (await this.takeBest(id)) ?? (await Shelf.fresh(this.author, id));
      perTab.write(OWN + id, shelf.name);
      const [doc, earlier] = [this.start(id, shelf), this.histories.get(id)];
      if (earlier) doc.session.history.takeOver(earlier);
      this.histories.set(id, doc.session.history);
      return doc;
    });
  }

  private async takeBest(id: string): Promise<Shelf | undefined> {
    const own = perTab.text(OWN + id);
    const rank = ({ name, unsaved }: Head) => (unsaved ? 2 : 0) + Number(name === own);
    const heads = (await this.look()).filter((head) => head.doc === id);
    for (const { name } of heads.toSorted((a, b) => rank(b) - rank(a))) {
      const shelf = await Shelf.take(name, name === own ? OWN_PATIENCE_MS : undefined);
      if (shelf) return shelf;
    }
  }

  /** Leaving the page now would cost nothing. */
  get isIdle(): boolean {
    const isSaved = (doc: LiveDocument) => doc.state.peek() === "saved";
    return [...this.documents].every(isSaved) && !this.heads.peek().some(({ unsaved }) => unsaved);
  }

  /** The texts of which this browser may have the last copy. */
  async lastCopies(): Promise<OwnVersion[]> {
    const shown = [...this.documents].flatMap((doc) => doc.lastCopies);
    const stored = (await leftoversOf(this.author)).filter((left): left is Leftover & OwnVersion => !!left.version);
    return [...new Map([...shown, ...stored].map((own) => [own.text, own])).values()];
  }

  /** Closes every document, and forgets the texts of an author who has left. Unsaved keys stay for the next sign-in. */
  async stop(ending: Ending): Promise<void> {
    this.stopped = ending;
    clearInterval(this.watch);
    await Promise.all([...this.documents].map((doc) => (ending === "left" && doc.conceal(), doc.close())));
    if (ending === "left") await Shelf.dropCopies(this.author);
  }

  closed(doc: LiveDocument): void {
    this.documents.delete(doc);
    if (doc.obstacle.peek()) this.refused.set(doc.shelfName, Date.now() + REFUSED_MS);
  }

  private start(id: string, shelf: Shelf): LiveDocument {
    const doc = new LiveDocument(this, id, shelf);
    this.documents.add(doc);
    if (this.stopped) void this.stop(this.stopped);
    return doc;
  }

  private inTurn<Result>(work: () => Promise<Result>): Promise<Result> {
    const result = this.turn.then(work);
    this.turn = result.catch(String);
    return result;
  }

  private async look(): Promise<Head[]> {
    const heads = await Shelf.list(this.author);
    if (JSON.stringify(heads) !== JSON.stringify(this.heads.peek())) this.heads.value = heads;
    return heads;
  }

  private async round(): Promise<void> {
    const own = new Set([...this.documents].map((doc) => doc.shelfName));
    const isDue = ({ name, written }: Head) =>
      !own.has(name) && Math.abs(Date.now() - written) > SETTLED_MS && Date.now() > (this.refused.get(name) ?? 0);
    const due = (await this.look()).filter(isDue);
    if (!due.length || this.sending) return;
    this.sending = true;
    try {
      // While no peer answers, a shelf stays free for a page that opens its document to show.
      await this.client.get("/me");
      for (const head of due) await this.inTurn(() => this.send(head));
    } catch {
      // The next round tries again.
    } finally {
      this.sending = false;
    }
  }

  private async send({ name, doc }: Head): Promise<void> {
    const shelf = await Shelf.take(name);
    if (!shelf) return;
    if (!shelf.outbox.isEmpty) return this.start(doc, shelf).leave();
    // The text was stored because the cluster had gone, and it may have come back with less.
    const [{ copy, outbox }, ahead] = [shelf, new Ahead(this.client, doc, this.author)];
    const own = copy && outbox.confirmed && { title: copy.title, text: copy.text, version: outbox.confirmed };
    if (own && (this.stopped || !(await ahead.keep(own)))) return shelf.putBack();
    await shelf.close(true);
    void ahead.check().then(() => ahead.stop());
  }
}
