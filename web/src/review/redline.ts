// How a run, a preview and spots are marked on the page.

import type { Range } from "@codemirror/state";
import { Decoration, type DecorationSet } from "@codemirror/view";
import type { Hunk, Passage } from "../api/types";
import { markSet, Words } from "../editor/marks";
import { withoutMarkers } from "../editor/outline";
import { type Card, cited, reasonsOf } from "./spots";

const inserted = Decoration.mark({ tagName: "ins", class: "run-inserted" });
const touched = Decoration.mark({ class: "run-touched" });
const moved = Decoration.mark({ class: "run-moved" });
const restored = Decoration.mark({ class: "run-restored" });
const kept = Decoration.mark({ class: "kept" });
const toCheck = Decoration.mark({ class: "to-check" });

function plain(text: string): string {
  return withoutMarkers(text.replaceAll("\r", ""));
}

/** A move is labelled at both ends. Its words are struck nowhere, since none was removed. */
function moveMarks({ at, len, present, reverted }: Passage, otherEnd: number, redline: boolean): Range<Decoration>[] {
  const label = (text: string, side: number) =>
    Decoration.widget({ widget: new Words("span", "moved-label", text), side });
  const ranges = len ? [(reverted ? restored : moved).range(at, at + len)] : [];
  if (!redline) return ranges;
  ranges.push(label(reverted ? "Moved back" : "Moved here", 1).range(at));
  if (!reverted) ranges.push(label(`Moved from here: ${cited([present])}`, -1).range(otherEnd));
  return ranges;
}

/** A run as it stands now, or as a redline, with what it replaced struck out. */
export function runMarks(passages: readonly Passage[], redline: boolean): DecorationSet {
  const ranges: Range<Decoration>[] = [];
  for (const passage of passages) {
    const { at, len, original, reverted } = passage;
    if (typeof passage.moved_from === "number") {
      ranges.push(...moveMarks(passage, passage.moved_from, redline));
      continue;
    }
    if (reverted) {
      if (len) ranges.push(restored.range(at, at + len));
      const widget = new Words("del", "run-withdrawn", plain(passage.written));
      if (redline && passage.written) ranges.push(Decoration.widget({ widget, side: 2 }).range(at + len));
      continue;
    }
    if (redline && original) {
      ranges.push(Decoration.widget({ widget: new Words("del", "run-deleted", plain(original)), side: -1 }).range(at));
    }
    for (const own of passage.own)
      if (own.len) ranges.push((redline ? inserted : touched).range(own.at, own.at + own.len));
  }
  return markSet(ranges);
}

/** The page as a revert would leave it. */
export function previewMarks(hunks: readonly Hunk[]): DecorationSet {
  return markSet(
    hunks.map(({ at, removed, inserted: text }) => {
      const widget = text ? new Words("span", "run-restored", plain(text)) : undefined;
      if (!removed) return Decoration.widget({ widget: widget!, side: -1 }).range(at);
      return Decoration.replace({ widget, inclusive: false }).range(at, at + removed.length);
    }),
  );
}

/** Amber, and labelled in words, so that colour is never the only sign. */
export function cardMarks(cards: readonly Card[]): DecorationSet {
  return markSet(
    cards.flatMap((card) => {
      const widget = new Words("span", "kept-label", reasonsOf(card)[0]!.label);
      const label = Decoration.widget({ widget, side: 1 }).range(card.at + card.len);
      return card.len ? [label, (card.kept.length ? kept : toCheck).range(card.at, card.at + card.len)] : [label];
    }),
  );
}
