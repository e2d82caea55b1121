// Who else is in the document: named cursors for people, and for agents while they write.

import { type ChangeDesc, type Extension, StateEffect, StateField } from "@codemirror/state";
import { Decoration, EditorView, layer, type LayerMarker } from "@codemirror/view";
import { signal } from "@preact/signals";
import type { Change, Cursor, PeerMessage, Presence } from "../api/live";
import type { AuthorKind } from "../api/types";
import type { LiveDocument } from "../sync/document";
import { endOf } from "../sync/moves";
import { hueOf } from "../ui/format";
import { Rest } from "../ui/rest";
import { markSet } from "./marks";
import { seenAt } from "./markup/places";

const REPEAT_MS = 10_000;
const FORGET_MS = 30_000;
/** A writer with no cursor of its own shows for this long after its last change. */
const WRITER_MS = 6000;
/** Typing moves a cursor through its changes, so the cursor itself is sent only once it rests. */
const REST_MS = 120;

export interface Guest extends Cursor {
  client: string;
  author: string;
  kind: AuthorKind;
  until: number;
}

const setGuests = StateEffect.define<Guest[]>();

function moved<Place extends Cursor>(cursor: Place, way: ChangeDesc): Place {
  const map = (at: number) => way.mapPos(Math.min(at, way.length));
  return { ...cursor, anchor: map(cursor.anchor), head: map(cursor.head) };
}

function selections(all: Guest[]) {
  const selecting = all.filter(({ anchor, head }) => anchor !== head);
  return markSet(
    selecting.map(({ anchor, head, author }) =>
      Decoration.mark({ class: `guest-selection ${hueOf(author)}` }).range(
        Math.min(anchor, head),
        Math.max(anchor, head),
      ),
    ),
  );
}

const guests = StateField.define<Guest[]>({
  create: () => [],
  update: (all, tr) =>
    tr.effects.find((effect) => effect.is(setGuests))?.value ??
    (tr.docChanged ? all.map((guest) => moved(guest, tr.changes)) : all),
  provide: (field) => EditorView.decorations.from(field, selections),
});

/** Drawn over the text, not in it, so that it disturbs neither line breaks, input methods nor screen readers. */
class Caret implements LayerMarker {
  constructor(
    private readonly guest: Guest,
    private readonly box: string,
  ) {}

  eq(other: Caret): boolean {
    return other.guest.client === this.guest.client && other.box === this.box;
  }

  update(caret: HTMLElement, old: Caret): boolean {
    if (old.guest.client !== this.guest.client) return false;
    caret.style.cssText = this.box;
    return true;
  }

  draw(): HTMLElement {
    const { author, kind } = this.guest;
    const caret = Object.assign(document.createElement("div"), { className: `guest-caret ${hueOf(author)}` });
    caret.style.cssText = this.box;
    caret.append(
      Object.assign(document.createElement("span"), { textContent: kind === "agent" ? `${author} · agent` : author }),
    );
    return caret;
  }
}

function carets(view: EditorView): Caret[] {
  const { scrollDOM, viewport } = view;
  const origin = scrollDOM.getBoundingClientRect();
  return view.state.field(guests).flatMap((guest) => {
    const box = guest.head >= viewport.from && guest.head <= viewport.to && seenAt(view, guest.head);
    if (!box) return [];
    const [left, top] = [box.left - origin.left + scrollDOM.scrollLeft, box.top - origin.top + scrollDOM.scrollTop];
    return new Caret(guest, `left:${left}px;top:${top}px;height:${box.bottom - box.top}px`);
  });
}

export class Company {
  /** One entry for each author. */
  readonly present = signal<Pick<Guest, "author" | "kind">[]>([]);
  readonly extension: Extension = [
    guests,
    layer({
      above: true,
      markers: carets,
      update: (update) => update.viewportChanged || update.transactions.length > 0,
    }),
    EditorView.updateListener.of((update) => (update.selectionSet || update.focusChanged) && this.pointSoon()),
  ];
  private view!: EditorView;
  /** The latest news of each guest, with the digest of the version that its offsets refer to. */
  private readonly news = new Map<string, { guest: Guest; digest: number }>();
  private readonly drawing = new Rest(() => this.doc.session.whenCaughtUp(() => this.show()));
  private resting?: ReturnType<typeof setTimeout>;
  private timers: ReturnType<typeof setInterval>[] = [];

  constructor(
    private readonly doc: LiveDocument,
    private readonly kindOf: (run: string) => AuthorKind | undefined,
  ) {}

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add((message) => this.hear(message));
    this.timers = [setInterval(() => this.pointSoon(), REPEAT_MS), setInterval(() => this.drawing.poke(), 1000)];
    this.pointSoon();
  }

  stop(): void {
    this.timers.forEach(clearInterval);
    this.drawing.stop();
    clearTimeout(this.resting);
  }

  whereIs(author: string): number | undefined {
    return this.view.state.field(guests).find((guest) => guest.author === author)?.head;
  }

  private pointSoon(): void {
    clearTimeout(this.resting);
    this.resting = setTimeout(() => this.doc.session.whenCaughtUp(() => this.point()), REST_MS);
  }

  private point(): void {
    const { anchor, head } = this.view.state.selection.main;
    this.doc.session.point({ anchor, head });
  }

  private hear({ welcome, presence, change }: PeerMessage): void {
    if (welcome) this.pointSoon();
    // Her own last connection, or keys that it has sent, would show as someone else.
    else if ((presence ?? change)?.author === this.doc.author) return;
    else if (presence) this.arrived(presence);
    else if (change && change.n === undefined) this.wrote(change);
  }

  private arrived({ cursor, ...who }: Presence): void {
    const known = this.view.state.field(guests).some((guest) => guest.client === who.client);
    // A newcomer would otherwise not see this tab until its next repeat.
    if (cursor && !known) this.pointSoon();
    this.note({ ...who, ...(cursor ?? { anchor: 0, head: 0 }), until: cursor ? Date.now() + FORGET_MS : 0 });
  }

  private wrote({ author, run, patches }: Change): void {
    const [last, kind] = [patches.at(-1), this.kindOf(run)];
    if (!last || !kind) return;
    const head = endOf(last);
    const tabs = this.view.state.field(guests).filter((guest) => guest.author === author);
    if (tabs.length > 1) return;
    const until = Math.max(tabs[0]?.until ?? 0, Date.now() + WRITER_MS);
    this.note({ client: tabs[0]?.client ?? author, author, kind, anchor: head, head, until });
  }

  private note(guest: Guest): void {
    const first = !this.news.size;
    this.news.set(guest.client, { guest, digest: this.doc.session.digest! });
    if (first) queueMicrotask(() => this.drawing.poke());
  }

  private show(): void {
    const before = this.view.state.field(guests);
    const all = new Map(before.map((guest) => [guest.client, guest]));
    for (const { guest, digest } of this.news.values()) {
      const way = this.doc.session.since(digest);
      if (guest.client !== guest.author) all.delete(guest.author);
      if (way) all.set(guest.client, moved(guest, way));
    }
    const after = [...all.values()].filter((guest) => guest.until > Date.now());
    if (this.news.size || after.length !== before.length) this.view.dispatch({ effects: setGuests.of(after) });
    this.news.clear();
    const present = [...new Map(after.map(({ author, kind }) => [author, { author, kind }])).values()];
    if (JSON.stringify(present) !== JSON.stringify(this.present.value)) this.present.value = present;
  }
}
