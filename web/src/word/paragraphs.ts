// What the peer has said of each line of a Word document. As in Word, that belongs to the line's end.

import { type EditorState, type Line, MapMode, RangeSet, RangeValue, StateEffect, StateField } from "@codemirror/state";
import type { ChangeDesc } from "@codemirror/state";
import type { Paragraph } from "../api/types";

class Known extends RangeValue {
  override startSide = 1;
  override endSide = 1;
  override point = true;
  override mapMode = MapMode.TrackAfter;

  constructor(readonly paragraph: Paragraph) {
    super();
  }
}

/** Consecutive paragraphs, and the way from the text that their offsets refer to. */
export interface Told {
  paragraphs: Paragraph[];
  way: ChangeDesc;
}

export const told = StateEffect.define<Told>();

/** The part of the screen that they speak for. */
export function extentOf({ paragraphs, way }: Told): { filterFrom: number; filterTo: number; filter: () => boolean } {
  const [first, last] = [paragraphs[0]!, paragraphs.at(-1)!];
  return { filterFrom: way.mapPos(first.at, -1), filterTo: way.mapPos(last.at + last.len, 1), filter: () => false };
}

export const known = StateField.define<RangeSet<Known>>({
  create: () => RangeSet.of<Known>([]),
  update(set, { changes, effects }) {
    set = set.map(changes);
    for (const { value } of effects.filter((effect) => effect.is(told))) {
      const add = value.paragraphs.flatMap((paragraph) => {
        const end = value.way.mapPos(paragraph.at + paragraph.len, 1, MapMode.TrackAfter);
        return end === null ? [] : new Known(paragraph).range(end);
      });
      set = set.update({ ...extentOf(value), add });
    }
    return set;
  },
});

/** A note without a reference has no number, and is in no file. */
export function beginsDeletedNote({ objects }: Paragraph): boolean {
  return objects.some(({ kind, shown }) => kind === "note_number" && !shown);
}

/** A line that the peer has not described yet is like the one that it was split from. Its offsets are out of date. */
export function paragraphOf(state: EditorState, { to }: Line): Paragraph | undefined {
  return state.field(known).iter(to).value?.paragraph;
}
