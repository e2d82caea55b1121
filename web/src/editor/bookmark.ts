// Brings the caret and the scroll position back after a reload, also if others have edited meanwhile.

import { EditorSelection, type Text } from "@codemirror/state";
import { EditorView, type EditorViewConfig } from "@codemirror/view";
import { perTab } from "../storage";
import { topOfWindow } from "./steady";

const KEY = "retract.bookmark.v1:";
const CONTEXT = 64;
const FACTOR = 31;

/** An offset, and a hash of the characters before it. The words themselves must not outlast the access to them. */
export type Place = [at: number, hash: number];

interface Bookmark {
  anchor: Place;
  head: Place;
  top: Place;
  /** From the top of the window to that line. */
  margin: number;
}

export function placeOf(doc: Text, at: number): Place {
  const before = doc.sliceString(Math.max(0, at - CONTEXT), at).split("");
  return [at, before.reduce((hash, unit) => (Math.imul(hash, FACTOR) + unit.charCodeAt(0)) | 0, 0)];
}

/** The nearest offset with the same characters before it, or else the end of the line that is there now. */
export function find(doc: Text, [at, wanted]: Place): number {
  if (at <= doc.length && placeOf(doc, at)[1] === wanted) return at;
  const text = doc.toString();
  let [hash, weight, best] = [0, 1, Infinity];
  for (let step = 0; step < CONTEXT; step++) weight = Math.imul(weight, FACTOR);
  for (let end = 1; end <= text.length; end++) {
    hash =
      (Math.imul(hash, FACTOR) + text.charCodeAt(end - 1) - Math.imul(weight, text.charCodeAt(end - 1 - CONTEXT))) | 0;
    if (hash === wanted && Math.abs(end - at) < Math.abs(best - at)) best = end;
  }
  if (best <= text.length) return best;
  const { from, text: line } = doc.lineAt(Math.min(at, doc.length));
  return from + line.trimEnd().length;
}

/** How a view of this document starts. */
export function bookmarked(id: string, doc: Text): Pick<EditorViewConfig, "selection" | "scrollTo"> {
  const mark = perTab.read<Bookmark>(KEY + id);
  if (!mark) return {};
  return {
    selection: EditorSelection.single(find(doc, mark.anchor), find(doc, mark.head)),
    scrollTo: EditorView.scrollIntoView(find(doc, mark.top), { y: "start", yMargin: mark.margin }),
  };
}

function store(id: string, view: EditorView): void {
  const { doc, selection } = view.state;
  const line = topOfWindow(view);
  const margin = (view.coordsAtPos(line)?.top ?? 0) - view.scrollDOM.getBoundingClientRect().top;
  const [anchor, head, top] = [selection.main.anchor, selection.main.head, line].map((at) => placeOf(doc, at));
  perTab.write(KEY + id, JSON.stringify({ anchor, head, top, margin }));
}

/** Stores it when the page goes. Returns what to call before the view leaves the page, and so loses its layout. */
export function keepBookmark(id: string, view: EditorView): () => void {
  const keep = () => store(id, view);
  addEventListener("pagehide", keep);
  return () => {
    keep();
    removeEventListener("pagehide", keep);
  };
}
