// Keeps the peer's outline of an open document in step with the screen.

import type { ChangeDesc } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";
import type { Outline } from "../api/types";
import { Refresher } from "../ui/refresher";
import type { LiveDocument } from "../sync/document";
import { mayChangeOutline, type Section, sectionsAfter, sectionsOf } from "./outline";

/** Finding and drawing the outline take time in proportion to its length, so both wait for a pause, but not for ever. */
const PAUSE_MS = 400;
const LONGEST_WAIT_MS = 5000;

export class Outliner {
  readonly sections = signal<Section[]>([]);
  readonly extension = EditorView.updateListener.of((update) => {
    if (!update.docChanged) return;
    this.moved = this.moved?.composeDesc(update.changes.desc) ?? update.changes.desc;
    this.changedAt = Date.now();
    this.behindSince ??= this.changedAt;
    this.isStale ||= mayChangeOutline(update);
  });
  /** The way from the text that `sections` are in to the screen. */
  private moved?: ChangeDesc;
  private changedAt = 0;
  private behindSince?: number;
  private isStale = false;
  private readonly refresher = new Refresher(
    1000,
    () => this.load(),
    () => !this.doc.session.online,
  );
  private readonly watching = setInterval(() => this.catchUpIfDue(), PAUSE_MS / 2);

  constructor(private readonly doc: LiveDocument) {}

  start(): void {
    this.refresher.poke(true);
  }

  stop(): void {
    clearInterval(this.watching);
    this.refresher.stop();
  }

  /** The sections, at their places in the text as it is at this instant. */
  now(): Section[] {
    if (this.moved) this.sections.value = sectionsAfter(this.sections.peek(), this.moved);
    this.moved = undefined;
    return this.sections.peek();
  }

  private catchUpIfDue(): void {
    const time = Date.now();
    if (!this.behindSince || (time - this.changedAt < PAUSE_MS && time - this.behindSince < LONGEST_WAIT_MS)) return;
    this.now();
    if (this.isStale) this.refresher.poke();
    [this.behindSince, this.isStale] = [undefined, false];
  }

  private async load(): Promise<boolean> {
    const { client, route } = this.doc;
    const { version, clauses } = await client.get<Outline>(`${route}/outline`, { unit: "utf16" });
    return this.doc.at([version], ([way]) => {
      this.moved = undefined;
      this.sections.value = sectionsAfter(sectionsOf(clauses), way!);
      // The peer had not seen all of the typing.
      if (this.doc.waiting.peek()) [this.isStale, this.behindSince] = [true, this.behindSince ?? Date.now()];
    });
  }
}
