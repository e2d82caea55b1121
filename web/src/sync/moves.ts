// Moved text. A change set can hold a move only as a deletion and an insertion, which leaves behind whatever was in the
// text. So unsent typing is never rebased past a move: it goes at its own base, and the peer carries it along. Places on
// the screen are carried by `carry`. See journal/editor-moves.md.

import type { ChangeSet, Text } from "@codemirror/state";
import type { Edit, Move, Patch } from "../api/live";
import { changeSet, composeAll, fromSplices, OBJECT, toSplices } from "./changes";

/** A deletion of fewer characters is someone's correction, and not a sentence on its way elsewhere. */
export const LEAST_CUT = 12;

/** A gap in the text. It stays with the character before it if `side` is -1, or else with the one after. */
export interface Place {
  at: number;
  side: -1 | 1;
  /** Names the moves that took it along. Two places with the same trip have not been parted. */
  trip?: string;
}

/** Gives where a place in the old text is in the new. */
export type Follow = (place: Place) => Place;

function moveIn({ at, len, to }: Patch): Move | undefined {
  return to === undefined ? undefined : { at, len: len!, to };
}

export function hasMoves(patches: readonly Patch[]): boolean {
  return patches.some(moveIn);
}

/** Where a patch's text ends once it is applied. */
export function endOf(patch: Patch): number {
  const move = moveIn(patch);
  return move ? move.to + (move.to > move.at ? 0 : move.len) : patch.at + (patch.insert?.length ?? 0);
}

export function fromPatches(patches: readonly Patch[], text: Text): ChangeSet {
  if (!hasMoves(patches)) return fromSplices(patches, text.length);
  const { length } = text;
  const sets = patches.map((patch) => {
    const { at, len = 0, to } = patch;
    const parts = [
      { from: at, to: at + len },
      { from: to ?? at, insert: text.slice(at, at + len) },
    ];
    const set = to === undefined ? fromSplices([patch], text.length) : changeSet(parts, text.length);
    text = set.apply(text);
    return set;
  });
  return composeAll(sets, length);
}

export function carry(place: Place, patches: readonly Patch[]): Place {
  let { at, trip = "" } = place;
  /** Whether the place's own character is before an offset. */
  const isBefore = (offset: number) => at < offset || (at === offset && place.side < 0);
  for (const patch of patches) {
    const { at: from, delete: deleted = 0, len = 0, to } = patch;
    if (to === undefined) {
      const end = endOf(patch);
      if (isBefore(from)) continue;
      at = !isBefore(from + deleted) ? at - from - deleted + end : at === from + deleted ? end : from;
    } else if (!isBefore(from) && isBefore(from + len)) {
      at += endOf(patch) - len - from;
      trip += `${from}>${to} `;
    } else at += (isBefore(to) ? 0 : len) - (isBefore(from) ? 0 : len);
  }
  return { at, side: place.side, trip };
}

/** A change as a request. One that deletes text and inserts the same elsewhere, as a drag does, is a move. */
export function toEdits(changes: ChangeSet, text?: Text): Edit[] {
  const parts: { from: number; to: number; insert: string }[] = [];
  changes.iterChanges((from, to, _from, _to, insert) => parts.push({ from, to, insert: insert.toString() }));
  const [taken, put] = [parts.find(({ insert }) => !insert), parts.find(({ from, to }) => from === to)];
  if (parts.length !== 2 || !taken || !put) return toSplices(changes);
  // Nobody can type an object, so one tells a drag even where the text is not known.
  const isSame = text
    ? text.sliceString(taken.from, taken.to) === put.insert
    : put.insert.includes(OBJECT) && put.insert.length === taken.to - taken.from;
  if (!isSame) return toSplices(changes);
  return [{ move: { at: taken.from, len: taken.to - taken.from, to: put.from } }];
}

/**
 * A drag in `text` as it is after `changes`, if those alter what it takes. Mapping it as any other change would put
 * down the old words, and so double those that have gone elsewhere.
 */
export function redragged(drag: ChangeSet, text: Text, changes: ChangeSet): ChangeSet | undefined {
  const [edit] = toEdits(drag, text);
  if (!edit || !("move" in edit)) return undefined;
  const { at, len, to } = edit.move;
  const [after, from, end] = [changes.apply(text), changes.mapPos(at, 1), changes.mapPos(at + len, -1)];
  if (after.sliceString(from, end) === text.sliceString(at, at + len)) return undefined;
  return fromPatches([{ at: from, len: Math.max(0, end - from), to: changes.mapPos(to, to > at ? 1 : -1) }], after);
}

export function toPatches(edits: readonly Edit[]): Patch[] {
  return edits.map((edit) => ("move" in edit ? edit.move : edit));
}
