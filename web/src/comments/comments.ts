// The document's threads, their marks on the page, and the one that the user is reading or beginning.

import type { Extension } from "@codemirror/state";
import { Decoration, EditorView, keymap, type ViewUpdate } from "@codemirror/view";
import { batch, signal } from "@preact/signals";
import { path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Commented, CommentList, Thread } from "../api/types";
import { Marks, markSet } from "../editor/marks";
import type { LiveDocument } from "../sync/document";
import { notify, warnIfUnsaved } from "../ui/notices";
import { Refresher } from "../ui/refresher";

/** Stands for the thread that is being begun. */
export const NEW = "new";

const layer = new Marks();

/** Where a thread's words are on the screen. */
interface Place {
  from: number;
  to: number;
}

export class Comments {
  readonly threads = signal<Thread[]>([]);
  readonly active = signal<string | undefined>(undefined);
  readonly showsResolved = signal(false);
  /** The threads whose words are on or near the screen, and the active one, in the text's order. */
  readonly near = signal<string[]>([]);
  /** What the user has typed and not sent, by thread. It outlasts the card, which goes when it is scrolled away. */
  readonly drafts = new Map<string, string>();
  readonly extension: Extension;
  /** Called when lines have moved. */
  onLayout?: () => void;
  view!: EditorView;
  private places = new Map<string, Place>();
  private readonly loading = new Refresher(
    1500,
    () => this.load(),
    () => this.doc.session.isTyping,
  );

  constructor(readonly doc: LiveDocument) {
    const keys = keymap.of([{ key: "Mod-Alt-m", run: () => (this.begin(), true) }]);
    this.extension = [layer.field, keys, EditorView.updateListener.of((update) => this.follow(update))];
  }

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add((message) => this.hear(message));
    this.loading.poke(true);
  }

  stop(): void {
    this.loading.stop();
  }

  placeOf(id: string): Place | undefined {
    return this.places.get(id);
  }

  /** Begins a thread on the selection, or else goes to the one at the caret, or else begins one on the word there. */
  begin(): void {
    const { state } = this.view;
    const { main } = state.selection;
    if (!main.empty || !this.threadAt(main.head)) {
      const words = main.empty ? state.wordAt(main.head) : main;
      if (this.doc.readOnly.peek()) return;
      if (!words) return notify("Select the words that you want to comment on.");
      this.places.set(NEW, { from: words.from, to: words.to });
    }
    this.activate((main.empty && this.threadAt(main.head)) || NEW);
    requestAnimationFrame(() => this.view.scrollDOM.querySelector<HTMLElement>(".thread.active textarea")?.focus());
  }

  activate(id: string | undefined): void {
    if (id !== NEW && !this.drafts.get(NEW)) this.places.delete(NEW);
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

  async send(id: string, text: string, shared: boolean): Promise<void> {
    const { client, route } = this.doc;
    const made = await (id === NEW
      ? client.write<Commented>(`${route}/comments`, { text, shared, ...(await this.newWords()) })
      : client.write<Commented>(route + path`/comments/${id}/replies`, { text, shared }));
    this.drafts.delete(id);
    if (id === NEW) this.activate(this.active.peek() === NEW ? made.comment : this.active.peek());
    this.note(made);
  }

  async change(comment: string, call: "resolve" | "share" | "delete", body: object): Promise<void> {
    this.note(await this.doc.client.write(this.doc.route + path`/comments/${comment}/${call}`, body));
  }

  private note(reply: { saved: boolean }): void {
    warnIfUnsaved(reply);
    this.loading.poke(true);
  }

  private newWords() {
    return this.doc.onceSent((base) => {
      const { from, to } = this.places.get(NEW)!;
      if (from === to) throw new Error("Those words have been deleted. Select others, and add the comment again.");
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
    const marked = this.shown().filter(([, { from, to }]) => from < to);
    const look = (id: string) =>
      Decoration.mark({ class: id === this.active.peek() ? "commented active" : "commented" });
    layer.set(this.view, markSet(marked.map(([id, { from, to }]) => look(id).range(from, to))));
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

  private follow({ changes, docChanged, heightChanged, viewportMoved, transactions, state }: ViewUpdate): void {
    if (!this.places.size) return;
    for (const place of docChanged ? this.places.values() : []) {
      // Only the peer knows whether deleted words were moved.
      if (changes.touchesRange(place.from, place.to)) this.loading.poke();
      place.to = changes.mapPos(place.to, -1);
      place.from = Math.min(changes.mapPos(place.from, 1), place.to);
    }
    if (heightChanged || viewportMoved) this.findNear();
    if (!transactions.some((tr) => tr.isUserEvent("select"))) return;
    const id = this.threadAt(state.selection.main.head);
    if (id !== this.active.peek()) this.activate(id);
  }

  private hear({ welcome, revert, attributes, change }: PeerMessage): void {
    if (welcome ?? attributes ?? (this.places.size && revert)) this.loading.poke(true);
    else if (change && this.threads.peek().some(({ detached }) => detached)) this.loading.poke();
  }

  private async load(): Promise<boolean> {
    const pages: CommentList[] = [];
    do {
      const query = { unit: "utf16", limit: 1000, cursor: pages.at(-1)?.next ?? undefined };
      pages.push(await this.doc.client.get<CommentList>(`${this.doc.route}/comments`, query));
    } while (pages.at(-1)!.next);
    if (!pages[0]!.comments.length && !this.threads.peek().length) return true;
    const versions = pages.map(({ version }) => version);
    return this.doc.at(versions, (ways) => {
      this.places = new Map([...this.places].filter(([id]) => id === NEW));
      for (const [index, way] of ways.entries())
        for (const { comment, at, len } of pages[index]!.comments) {
          const to = way.mapPos(at + len, -1);
          this.places.set(comment, { from: Math.min(way.mapPos(at, 1), to), to });
        }
      batch(() => {
        this.threads.value = pages.flatMap(({ comments }) => comments);
        this.mark();
      });
    });
  }
}
