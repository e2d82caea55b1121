// The document's unsettled spots, which everyone sees in the panel and on the page.

import type { EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";
import type { PeerMessage } from "../api/live";
import type { Places as Reply } from "../api/types";
import { Marks } from "../editor/marks";
import type { LiveDocument } from "../sync/document";
import { Refresher } from "../ui/refresher";
import { cardMarks } from "./redline";
import { type Card, cardsOf, cardsOnScreen } from "./spots";

const layer = new Marks();

export class Places {
  /** Ranked. The offsets are those of the screen when they were loaded. */
  readonly cards = signal<Card[]>([]);
  /** The version at which they were read. */
  version?: string;
  readonly extension = layer.field;
  private view!: EditorView;
  readonly loading = new Refresher(1500, () => this.load());
  /** Without a revert only a race makes a spot. That is rare, so it is looked for seldom, and not while typing. */
  private readonly watching = new Refresher(
    5000,
    () => Promise.resolve(this.loading.poke()),
    () => this.doc.session.isTyping,
  );

  constructor(
    private readonly doc: LiveDocument,
    private readonly anyReverts: () => boolean,
  ) {}

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add((message) => this.hear(message));
    this.loading.poke();
  }

  stop(): void {
    this.loading.stop();
    this.watching.stop();
  }

  /** Takes a card that has just been settled out of the list, ahead of the peer's new one. */
  drop(card: Card): void {
    this.cards.value = this.cards.value.filter(({ ids }) => ids[0] !== card.ids[0]);
    this.loading.poke(true);
  }

  private hear({ welcome, change, revert, attributes }: PeerMessage): void {
    if (welcome ?? revert ?? attributes) this.loading.poke(true);
    else if (change) (this.anyReverts() || this.cards.value.length ? this.loading : this.watching).poke();
  }

  private async load(): Promise<boolean> {
    const reply = await this.doc.client.get<Reply>(`${this.doc.route}/places`, { unit: "utf16" });
    const show = (cards: Card[]) => {
      [this.cards.value, this.version] = [cards, reply.version];
      layer.set(this.view, cardMarks(cards));
    };
    if (!reply.spots.length) return (show([]), true);
    return this.doc.at([reply.version], ([way]) =>
      show(cardsOnScreen(cardsOf({ ...reply, kept: reply.places }), way!, this.view.state.doc)),
    );
  }
}
