// How a run, a preview and kept places are marked on the page.

import { presentableDiff } from "@codemirror/merge";
import type { Range } from "@codemirror/state";
import { Decoration, type DecorationSet } from "@codemirror/view";
import type { Hunk, Passage } from "../api/types";
import { markSet, Words } from "../editor/marks";
import { withoutMarkers } from "../editor/outline";
import { type Spot, spotLabel } from "./spots";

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
      const widget = new Words("del", "run-withdrawn", plain(passage.written));
      if (redline && passage.written) ranges.push(Decoration.widget({ widget, side: 2 }).range(at + len));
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

/** Amber, and labelled in words, so that colour is never the only sign. */
export function spotMarks(spots: readonly Spot[]): DecorationSet {
  return markSet(
    spots.flatMap((spot) => [
      Decoration.widget({ widget: new Words("span", "kept-label", spotLabel(spot)), side: 1 }).range(
        spot.at + spot.len,
      ),
      ...(spot.len ? [kept.range(spot.at, spot.at + spot.len)] : []),
    ]),
  );
}
