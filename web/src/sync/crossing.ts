// An edit and the changes that crossed it on the line. Only the answer's offsets say whose text is whose: a diff would
// take a colleague's "The " for one's own.

import type { ChangeSet, ChangeSpec, Text } from "@codemirror/state";
import { changeSet } from "./changes";

/** The way from a text with this tab's edits to the peer's. If `rough`, it may delete text and insert it again. */
export interface Way {
  changes: ChangeSet;
  rough: boolean;
}

/** A stretch that is at `a` in one text and at `b` in another. */
interface Shared {
  a: number;
  b: number;
  length: number;
}

/** `edit` and `others` apply to `text`, and `answer` is what the peer made of `edit` after `others`. */
export function crossed(text: Text, edit: ChangeSet, others: ChangeSet, answer: ChangeSet, theirs: Text): Way {
  const [ours, own] = [edit.apply(text), written(edit, answer)];
  // Usually the peer's result is one of the two ways to break ties. Both can give one text, as when two type a space.
  for (const othersFirst of [false, true]) {
    const changes = others.map(edit, othersFirst);
    if (own.every(({ a, b }) => changes.mapPos(a, 1) === b) && changes.apply(ours).eq(theirs))
      return { changes, rough: false };
  }
  const changes = edit.invert(text).compose(others).compose(answer);
  return { changes: sparing(changes, own, theirs), rough: true };
}

/** Where the texts that an edit inserts are after it, and after its answer. */
function written(edit: ChangeSet, answer: ChangeSet): Shared[] {
  const [asked, made] = [edit, answer].map((changes) => {
    const parts: { at: number; text: Text }[] = [];
    changes.iterChanges((_from, _to, at, _end, text) => text.length && parts.push({ at, text }));
    return parts;
  });
  if (asked!.length !== made!.length) return [];
  return asked!.flatMap(({ at, text }, index) =>
    text.eq(made![index]!.text) ? [{ a: at, b: made![index]!.at, length: text.length }] : [],
  );
}

/** The same `result` as `changes`, but leaves in place each stretch that one of them deletes and inserts again. */
function sparing(changes: ChangeSet, stretches: Shared[], result: Text): ChangeSet {
  const edits: ChangeSpec[] = [];
  changes.iterChangedRanges((from, to, start, end) => {
    for (const { a, b, length } of stretches) {
      if (a < from || a + length > to || b < start || b + length > end) continue;
      edits.push({ from, to: a, insert: result.slice(start, b) });
      [from, start] = [a + length, b + length];
    }
    edits.push({ from, to, insert: result.slice(start, end) });
  });
  return changeSet(edits, changes.length);
}
