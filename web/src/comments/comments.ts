// The document's threads, their marks on the page, and the one that the user is reading or beginning.

import type { ChangeSet, Extension, Text } from "@codemirror/state";
import { Decoration, EditorView, keymap, type ViewUpdate } from "@codemirror/view";
import { batch, signal } from "@preact/signals";
import { InDoubt, path, randomId } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Commented, CommentList, Thread } from "../api/types";
import { foundIn, type Lost, lostIn } from "../editor/carry";
import { mapped } from "../editor/markup/racing";
import type { Stretch } from "../editor/markup/read";
import { Marks, markSet, Words } from "../editor/marks";
import type { LiveDocument } from "../sync/document";
import { notify, warnIfUnsaved } from "../ui/notices";
import { Refresher } from "../ui/refresher";
import { onceDrawn } from "../ui/timing";
import { type Draft, Drafts } from "./drafts";

/** Begins the name of a thread that no peer has yet. */
const NEW = "new-";

const layer = new Marks();

/** Where a thread's words are on the screen. */
interface Place extends Stretch {
  /** They were cut from under a draft, and may yet be pasted. */
  lost?: Lost & { length: number };
}

/** A new thread has no anchors at the peer, so it follows its words as a caret does. */
function carried(place: Place, changes: ChangeSet, before: Text, after: Text): Place {
  const [next, length] = [mapped(place, changes), place.to - place.from];
  if (next.from < next.to) return next;
  const cut = length ? lostIn(before, changes, place) : undefined;
  const lost = cut ? { ...cut, length } : place.lost;
  const to = lost && foundIn(after, changes, lost);
  return to === undefined ? { ...next, lost } : { from: to - lost!.length, to };
}

export class Comments {
  readonly threads = signal<Thread[]>([]);
  readonly active = signal<string | undefined>(undefined);
  readonly showsResolved = signal(false);
  /** The threads whose words are on or near the screen, and the active one, in the text's order. */
  readonly near = signal<string[]>([]);
  /** What the user has typed and not sent, by thread. It outlasts the card, which goes when it is scrolled away. */
  readonly drafts: Drafts;
  readonly extension: Extension;
  /** Called when lines have moved. */
  onLayout?: () => void;
  view!: EditorView;
  private places = new Map<string, Place>();
  private readonly isLoaded = signal(false);
  private readonly loading = new Refresher(
    1500,
    () => this.load(),
    () => this.doc.session.isTyping,
  );

  constructor(readonly doc: LiveDocument) {
    this.drafts = new Drafts(doc.author, doc.id);
    const keys = keymap.of([{ key: "Mod-Alt-m", run: () => (this.begin(), true) }]);
    this.extension = [layer.field, keys, EditorView.updateListener.of((update) => this.follow(update))];
  }

  start(view: EditorView): void {
    this.view = view;
    this.places = this.drafts.load(view.state.doc);
    if (this.places.size) this.mark();
    addEventListener("pagehide", this.storePlaces);
    addEventListener("storage", this.dropSent);
    this.doc.onMessage.add((message) => this.hear(message));
    this.loading.poke(true);
  }

  stop(): void {
    this.loading.stop();
    this.storePlaces();
    removeEventListener("pagehide", this.storePlaces);
    removeEventListener("storage", this.dropSent);
  }

  /** Every tab that opens the document shows its drafts, so one that another tab has sent must go. */
  private readonly dropSent = (event: StorageEvent): void => {
    const id = this.drafts.endedBy(event);
    if (!id || !this.drafts.delete(id)) return;
    if (this.isNew(id)) this.places.delete(id);
    this.threads.value = [...this.threads.peek()];
    this.activate(this.active.peek() === id ? undefined : this.active.peek());
  };

  private readonly storePlaces = (): void => {
    for (const id of this.drafts.keys()) if (this.drafts.isStored(id)) this.write(id, {});
  };

  /** Changes a draft. */
  write(id: string, change: Partial<Draft>): void {
    const draft = { text: "", shared: false, ...this.drafts.get(id), ...change };
    if (draft.text) this.drafts.set(id, draft).store(id, this.view.state.doc, this.places.get(id)!);
    else this.drafts.delete(id);
  }

  /** Someone has deleted the thread that this card answers. */
  isOrphan(id: string): boolean {
    return this.isLoaded.value && !id.startsWith(NEW) && !this.threads.value.some(({ comment }) => comment === id);
  }

  /** What is typed in this card begins a thread. */
  isNew(id: string): boolean {
    return id.startsWith(NEW) || this.isOrphan(id);
  }

  placeOf(id: string): Place | undefined {
    return this.places.get(id);
  }

  /** Begins a thread on the selection, or else goes to the one at the caret, or else begins one on the word there. */
  begin(): void {
    const { state } = this.view;
    const { main } = state.selection;
    let id = main.empty ? this.threadAt(main.head) : undefined;
    if (!id) {
      const words = main.empty ? state.wordAt(main.head) : main;
      if (this.doc.readOnly.peek()) return;
      if (!words) return notify("Select the words that you want to comment on.");
      const fits = ({ from, to }: Place) => from === to || (from === words.from && to === words.to);
      id = [...this.places].find(([id, place]) => this.isNew(id) && fits(place))?.[0] ?? NEW + randomId();
      this.places.set(id, { from: words.from, to: words.to });
    }
    this.activate(id);
    onceDrawn(() => this.view.scrollDOM.querySelector<HTMLElement>(".thread.active textarea")?.focus());
  }

  activate(id: string | undefined): void {
    const left = this.active.peek();
    if (left && left !== id && this.isNew(left) && !this.drafts.has(left)) this.places.delete(left);
    this.active.value = id;
    this.mark();
  }

  toggleResolved(): void {
    this.showsResolved.value = !this.showsResolved.value;
    this.mark();
  }

  /** Goes to the next thread after the active one, and from the last to the first. */
  goToNext(): void {
    const all = this.shown().map(([id]) => id);
    const next = all[all.indexOf(this.active.peek()!) + 1] ?? all[0];
    if (!next) return;
    const anchor = this.places.get(next)!.from;
    this.view.dispatch({ selection: { anchor }, effects: EditorView.scrollIntoView(anchor, { y: "center" }) });
    this.activate(next);
  }

  async send(id: string): Promise<void> {
    const { text, shared, sent: earlier } = this.drafts.get(id)!;
    const wasSent = earlier?.body.text === text && earlier.body.shared === shared;
    const sent = wasSent ? earlier : await this.requestFor(id, { text, shared });
    this.write(id, { sent });
    const made = await this.doc.client
      .write<Commented>(sent.route, sent.body, { key: sent.key, wasSent })
      .catch((error: unknown) => {
        if (!(error instanceof InDoubt)) this.write(id, { sent: undefined });
        throw error;
      });
    this.drafts.delete(id);
    if (this.isNew(id)) {
      this.places.delete(id);
      this.active.value = this.active.peek() === id ? made.comment : this.active.peek();
      this.mark();
    }
    this.note(made);
  }

  private async requestFor(id: string, said: Pick<Draft, "text" | "shared">): Promise<NonNullable<Draft["sent"]>> {
    const [{ route }, key] = [this.doc, randomId()];
    if (!this.isNew(id)) return { route: route + path`/comments/${id}/replies`, body: said, key };
    return { route: `${route}/comments`, body: { ...said, ...(await this.newWords(id)) }, key };
  }

  async change(comment: string, call: "resolve" | "share" | "delete", body: object): Promise<void> {
    this.note(await this.doc.client.write(this.doc.route + path`/comments/${comment}/${call}`, body));
  }

  private note(reply: { saved: boolean }): void {
    warnIfUnsaved(reply);
    this.loading.poke(true);
  }

  private newWords(id: string) {
    return this.doc.onceSent((base) => {
      const { from, to } = this.places.get(id)!;
      if (from === to)
        throw new Error(
          "Those words have been deleted. Select others and choose “Add a comment”: this one then goes there.",
        );
      return { base, at: from, len: to - from, unit: "utf16" };
    });
  }

  private shown(): [string, Place][] {
    const hidden = new Set(
      this.threads
        .peek()
        .flatMap((it) => (it.resolved && !this.showsResolved.peek() && !this.drafts.get(it.comment) ? it.comment : [])),
    );
    return [...this.places].filter(([id]) => !hidden.has(id)).sort(([, a], [, b]) => a.from - b.from);
  }

  private threadAt(at: number): string | undefined {
    return this.shown().findLast(([, { from, to }]) => from <= at && at <= to)?.[0];
  }

  private mark(): void {
    const look = ([id, { from, to }]: [string, Place]) => {
      const state = id === this.active.peek() ? " active" : "";
      // A thread whose words are gone keeps a pin where they were.
      return from < to
        ? Decoration.mark({ class: `commented${state}` }).range(from, to)
        : Decoration.widget({ widget: new Words("span", `comment-pin${state}`, ""), side: 1 }).range(from);
    };
    layer.set(this.view, markSet(this.shown().map(look)));
    this.findNear();
  }

  private findNear(): void {
    const { from, to } = this.view.viewport;
    const near = this.shown().flatMap(([id, it]) =>
      id === this.active.peek() || (it.from >= from && it.from <= to) ? id : [],
    );
    if (near.join() !== this.near.peek().join()) this.near.value = near;
    this.onLayout?.();
  }

  private follow({
    changes,
    docChanged,
    heightChanged,
    viewportMoved,
    transactions,
    state,
    startState,
  }: ViewUpdate): void {
    if (!this.places.size) return;
    let hasMoved = false;
    for (const [id, place] of docChanged ? this.places : []) {
      // Only the peer knows whether deleted words were moved.
      if (changes.touchesRange(place.from, place.to)) this.loading.poke();
      const next = id.startsWith(NEW) ? carried(place, changes, startState.doc, state.doc) : mapped(place, changes);
      this.places.set(id, next);
      hasMoved ||= next.to !== changes.mapPos(place.to, -1);
    }
    if (hasMoved) this.mark();
    if (heightChanged || viewportMoved) this.findNear();
    if (!transactions.some((tr) => tr.isUserEvent("select"))) return;
    const id = this.threadAt(state.selection.main.head);
    if (id !== this.active.peek()) this.activate(id);
  }

  private hear({ welcome, revert, attributes, change }: PeerMessage): void {
    if (welcome ?? attributes ?? (this.places.size && revert)) this.loading.poke(true);
    else if (change && this.threads.peek().some((thread) => this.isDetached(thread))) this.loading.poke();
  }

  /** The screen knows of a cut before the list does, which may be on its way when the paste comes. */
  private isDetached({ comment, detached }: Thread): boolean {
    const place = this.places.get(comment);
    return detached || (place !== undefined && place.from >= place.to);
  }

  private async load(): Promise<boolean> {
    const pages: CommentList[] = [];
    do {
      const query = { unit: "utf16", limit: 1000, cursor: pages.at(-1)?.next ?? undefined };
      pages.push(await this.doc.client.get<CommentList>(`${this.doc.route}/comments`, query));
    } while (pages.at(-1)!.next);
    if (!pages[0]!.comments.length && !this.threads.peek().length) return (this.isLoaded.value = true);
    const versions = pages.map(({ version }) => version);
    return this.doc.at(versions, (ways) => {
      this.places = new Map([...this.places].filter(([id]) => id.startsWith(NEW) || this.drafts.has(id)));
      for (const [index, way] of ways.entries())
        for (const { comment, at, len } of pages[index]!.comments) {
          const to = way.mapPos(at + len, -1);
          this.places.set(comment, { from: Math.min(way.mapPos(at, 1), to), to });
        }
      batch(() => {
        this.isLoaded.value = true;
        this.threads.value = pages.flatMap(({ comments }) => comments);
        this.mark();
      });
    });
  }
}
