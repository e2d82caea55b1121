// Between the peer's splices and CodeMirror's change sets.

import { diff, presentableDiff } from "@codemirror/merge";
import { ChangeSet, type ChangeSpec, Text } from "@codemirror/state";
import type { Splice } from "../api/types";

/** Past it a diff gives coarser stretches, never wrong ones. */
const BUDGET = { timeout: 300 };

/** Stands for a unit of text that is not known. Nobody can type half a surrogate pair. */
export const BLANK = "\uD800";

/** Stands for a reference, an image or another object of a Word file. */
export const OBJECT = "\uFFFC";

export function textOf(text: string): Text {
  return Text.of(text.split("\n"));
}

/** Unlike CodeMirror's default, this leaves "\r" alone. */
export function changeSet(spec: ChangeSpec, length: number): ChangeSet {
  return ChangeSet.of(spec, length, "\n");
}

/** Pairwise, so that thousands of sets cost n log n. */
export function composeAll(sets: readonly ChangeSet[], length: number): ChangeSet {
  if (sets.length <= 1) return sets[0] ?? ChangeSet.empty(length);
  const half = sets.length >> 1;
  return composeAll(sets.slice(0, half), length).compose(composeAll(sets.slice(half), length));
}

export function fromSplices(splices: readonly Splice[], length: number): ChangeSet {
  let present = length;
  const sets = splices.map(({ at, delete: count = 0, insert }) => {
    const set = changeSet({ from: at, to: at + count, insert }, present);
    present = set.newLength;
    return set;
  });
  return composeAll(sets, length);
}

export function toSplices(changes: ChangeSet): Splice[] {
  const splices: Splice[] = [];
  changes.iterChanges((from, to, at, _end, text) => splices.push({ at, delete: to - from, insert: text.toString() }));
  return splices;
}

/** The same result as `changes`, without rewriting characters that it deletes and inserts again. */
export function narrowed(changes: ChangeSet, text: Text): ChangeSet {
  const edits: ChangeSpec[] = [];
  changes.iterChanges((from, to, _from, _to, inserted) => {
    const fresh = inserted.toString();
    for (const { fromA, toA, fromB, toB } of diff(text.sliceString(from, to), fresh, BUDGET)) {
      edits.push({ from: from + fromA, to: from + toA, insert: fresh.slice(fromB, toB) });
    }
  });
  return changeSet(edits, text.length);
}

/** Deletes again what `changes` write strictly inside the stretches that `others`, made in the same text, delete. */
export function unwrittenWithin(changes: ChangeSet, others: ChangeSet): ChangeSet {
  const inside: ChangeSpec[] = [];
  others.iterChangedRanges((start, end) =>
    changes.iterChangedRanges((first, last, from, to) => start < first && last < end && inside.push({ from, to })),
  );
  return changeSet(inside, changes.newLength);
}

const WORD = /[\p{L}\p{N}]/u;
/** Longer rows of letters are in scripts without spaces. */
const LONGEST_WORD = 24;

/** The stretches that differ, in whole words and numbers. */
export function wordDiff(a: string, b: string): { fromA: number; toA: number; fromB: number; toB: number }[] {
  const inWord = (text: string, at: number) => WORD.test(text[at - 1] ?? "") && WORD.test(text[at] ?? "");
  const stretches: ReturnType<typeof wordDiff> = [];
  const changes = presentableDiff(a, b, BUDGET);
  for (const [index, change] of changes.entries()) {
    let { fromA, toA, fromB, toB } = change;
    const last = stretches.at(-1);
    const least = Math.max(last?.toA ?? 0, fromA - LONGEST_WORD);
    const most = Math.min(changes[index + 1]?.fromA ?? a.length, toA + LONGEST_WORD);
    while (fromA > least && (inWord(a, fromA) || inWord(b, fromB))) [fromA, fromB] = [fromA - 1, fromB - 1];
    while (toA < most && (inWord(a, toA) || inWord(b, toB))) [toA, toB] = [toA + 1, toB + 1];
    if (last?.toA === fromA) Object.assign(last, { toA, toB });
    else stretches.push({ fromA, toA, fromB, toB });
  }
  return stretches;
}

export function replacement(old: Text, fresh: Text): ChangeSet {
  return changeSet({ from: 0, to: old.length, insert: fresh }, old.length);
}
