// Asks the peer how a Word document's lines look: all of them once, and then those near the screen when that may have changed.

import { ChangeSet } from "@codemirror/state";
import { EditorView, type ViewUpdate } from "@codemirror/view";
import type { Paragraphs } from "../api/types";
import type { LiveDocument } from "../sync/document";
import { Refresher } from "../ui/refresher";
import { told } from "./paragraphs";

const GAP_MS = 250;
/** In characters, on each side of the lines that are drawn. */
const MARGIN = 10_000;

export async function drawPast({ client, route }: LiveDocument, view: EditorView, at: string): Promise<void> {
  const { paragraphs } = await client.get<Paragraphs>(`${route}/paragraphs`, { at, unit: "utf16" });
  if (paragraphs.length)
    view.dispatch({ effects: told.of({ paragraphs, way: ChangeSet.empty(view.state.doc.length) }) });
}

export class Layout {
  readonly extension = EditorView.updateListener.of((update) => this.follow(update));
  private view!: EditorView;
  /** The stretch that was asked for last, unless the text has not changed since all of it was. */
  private fresh?: { start: number; end: number };
  private needsAll = true;
  private readonly loading = new Refresher(
    GAP_MS,
    () => this.load(),
    () => !this.doc.session.online,
  );
  /** Typing takes the look beside it, which is nearly always what the peer will say. */
  private readonly checking = new Refresher(
    4 * GAP_MS,
    () => Promise.resolve(this.loading.poke()),
    () => this.doc.session.isTyping,
  );

  constructor(private readonly doc: LiveDocument) {}

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add(({ welcome, revert }) => {
      this.needsAll ||= Boolean(welcome ?? revert);
      if (welcome ?? revert) this.loading.poke();
    });
    this.loading.poke();
  }

  stop(): void {
    this.loading.stop();
    this.checking.stop();
  }

  private follow({ changes, docChanged, startState, view: { viewport } }: ViewUpdate): void {
    let isReshaped = false;
    changes.iterChanges((from, to, start, end, inserted) => {
      if (!/[\n\uFFFC]/.test(inserted.toString() + startState.sliceDoc(from, to))) return;
      isReshaped = true;
      this.needsAll ||= inserted.lines > 2 && (start < viewport.from - MARGIN || end > viewport.to + MARGIN);
    });
    if (docChanged) this.checking.poke();
    if (isReshaped || (this.fresh && (viewport.from < this.fresh.start || viewport.to > this.fresh.end)))
      this.loading.poke();
  }

  private async load(): Promise<boolean> {
    const [{ client, route }, { from, to }, { needsAll }] = [this.doc, this.view.viewport, this];
    this.fresh = needsAll ? undefined : { start: Math.max(0, from - MARGIN), end: to + MARGIN };
    const { version, paragraphs } = await client.get<Paragraphs>(`${route}/paragraphs`, {
      ...this.fresh,
      unit: "utf16",
    });
    return this.doc.at([version], ([way]) => {
      if (needsAll) this.needsAll = false;
      if (paragraphs.length) this.view.dispatch({ effects: told.of({ paragraphs, way: way! }) });
    });
  }
}
