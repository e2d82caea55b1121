// A report's entries, gathered into the spots that a reader sees. One overwritten word is two entries in a report, the
// original that does not come back and the run's word that is already gone, but it is one thing to look at and settle.

import type { ChangeDesc } from "@codemirror/state";
import type { Hunk, Kept, Passage } from "../api/types";
import { withoutMarkers } from "../editor/outline";
import { changeSet } from "../sync/changes";
import { list, shorten } from "../ui/format";

/** A place with no text of its own is marked by its whole passage, up to this length. */
const SHORT_PASSAGE = 80;

export interface Stretch {
  at: number;
  len: number;
}

export interface Spot extends Stretch {
  /** The entry that it is about, and that settling acts on. */
  kept: Kept;
  /** The run's words, if the same edit overwrote them. */
  overwritten?: Kept;
  passage?: Passage | null;
}

export function onScreen<Item extends Stretch>(items: readonly Item[], way: ChangeDesc): Item[] {
  return items.map((item) => {
    const at = way.mapPos(item.at, item.len ? 1 : -1);
    return { ...item, at, len: Math.max(0, way.mapPos(item.at + item.len, -1) - at) };
  });
}

export function spotsOf<Entry extends Kept>(
  entries: readonly Entry[],
  passageOf?: (entry: Entry) => Passage | null | undefined,
): Spot[] {
  const near = (a: Kept, b: Kept) => a.at === b.at && a.by[0]?.author === b.by[0]?.author;
  const pairs = (a?: Kept, b?: Kept) => a?.kind === "not_restored" && b?.kind === "already_removed" && near(a, b);
  return entries.flatMap((kept, index) => {
    const neighbours = [entries[index + 1], entries[index - 1]];
    if (neighbours.some((other) => pairs(other, kept))) return [];
    const passage = passageOf?.(kept);
    const { at, len } = !kept.len && passage && passage.len <= SHORT_PASSAGE ? passage : kept;
    return { kept, overwritten: neighbours.find((other) => pairs(kept, other)), passage, at, len };
  });
}

/** A preview gives its entries in the text as it would be. This gives them in the text as it is. */
export function beforeHunks(entries: readonly Kept[], hunks: readonly Hunk[], length: number): Kept[] {
  const edits = hunks.map(({ at, removed, inserted: insert }) => ({ from: at, to: at + removed.length, insert }));
  return onScreen(entries, changeSet(edits, length).invertedDesc);
}

export function touch(a: Stretch, b: Stretch): boolean {
  return a.at <= b.at + b.len && b.at <= a.at + a.len;
}

export function quoted(text: string, most = 240): string {
  return shorten(withoutMarkers(text), most).replace(/\s*\n\s*/g, " ¶ ");
}

export function spotLabel({ kept, overwritten }: Spot): string {
  const labels = {
    not_restored: "Not restored",
    already_removed: "Already removed",
    not_removed: "Not removed",
    stranded: "Stranded",
  };
  return overwritten ? "Overwritten" : labels[kept.kind];
}

export function explanation({ kept: { kind, text, by }, overwritten }: Spot): string {
  const who = list(by.map(({ author }) => author)) || "Someone";
  const words = (text: string) => (text.trim() ? `“${quoted(text.trim(), 80)}”` : "a space");
  if (overwritten) return `${who} wrote over ${words(overwritten.text)}, so ${words(text)} does not come back.`;
  return {
    not_restored: `${who} changed this place, so ${words(text)} does not come back.`,
    already_removed: `${who} had already removed ${words(text)}.`,
    not_removed: `${who} changed part of a word, so ${words(text)} stays.`,
    stranded: `${who} wrote ${words(text)} inside the run's text. It stays.`,
  }[kind];
}
