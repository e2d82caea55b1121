// How a run, a preview and kept places are marked on the page.

import { presentableDiff } from "@codemirror/merge";
import type { Range } from "@codemirror/state";
import { Decoration, type DecorationSet } from "@codemirror/view";
import type { Hunk, Kept, Passage } from "../api/types";
import { markSet, Words } from "../editor/marks";
import { withoutMarkers } from "../editor/outline";
import { changeSet } from "../sync/changes";

export const KEPT_LABELS: Record<Kept["kind"], string> = {
  not_restored: "Not restored",
  already_removed: "Already removed",
  not_removed: "Not removed",
  stranded: "Stranded",
};

const inserted = Decoration.mark({ tagName: "ins", class: "run-inserted" });
const touched = Decoration.mark({ class: "run-touched" });
const restored = Decoration.mark({ class: "run-restored" });
const kept = Decoration.mark({ class: "kept" });

function plain(text: string): string {
  return withoutMarkers(text.replaceAll("\r", ""));
}

/** The stretches of a passage that still read as the run wrote them. What others typed inside stays unmarked. */
function ownStretches({ at, len, written, present }: Passage): [number, number][] {
  const stretches: [number, number][] = [];
  let from = 0;
  for (const { fromB, toB } of presentableDiff(written, present, { timeout: 50 })) {
    stretches.push([at + from, at + fromB]);
    from = toB;
  }
  stretches.push([at + from, at + len]);
  return stretches.filter(([start, end]) => start < end);
}

/** A run as it stands now, or as a redline, with what it replaced struck out. */
export function runMarks(passages: readonly Passage[], redline: boolean): DecorationSet {
  const ranges: Range<Decoration>[] = [];
  for (const passage of passages) {
    const { at, len, original, reverted } = passage;
    if (reverted) {
      if (len) ranges.push(restored.range(at, at + len));
      continue;
    }
    if (redline && original) {
      ranges.push(Decoration.widget({ widget: new Words("del", "run-deleted", plain(original)), side: -1 }).range(at));
    }
    for (const [from, to] of ownStretches(passage)) ranges.push((redline ? inserted : touched).range(from, to));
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

/** A preview gives its places in the text as it would be. This gives them in the text as it is. */
export function placesNow(places: readonly Kept[], hunks: readonly Hunk[], length: number): Kept[] {
  const edits = hunks.map(({ at, removed, inserted: insert }) => ({ from: at, to: at + removed.length, insert }));
  const back = changeSet(edits, length).invertedDesc;
  return places.map((place) => {
    const at = back.mapPos(place.at, 1);
    return { ...place, at, len: Math.max(0, back.mapPos(place.at + place.len, -1) - at) };
  });
}

/** Amber, and labelled in words, so that colour is never the only sign. */
export function keptMarks(places: readonly Kept[]): DecorationSet {
  return markSet(
    places.flatMap(({ kind, at, len }) => [
      Decoration.widget({ widget: new Words("span", "kept-label", KEPT_LABELS[kind]), side: 1 }).range(at + len),
      ...(len ? [kept.range(at, at + len)] : []),
    ]),
  );
}
