// Two people can each change the emphasis of the same words, and their marks then pair otherwise than either meant.
// Each tab mends what it knew to be a mark. It only deletes, so two tabs that both do so come to the same text.

import { type ChangeDesc, ChangeSet, type Extension, type Line, type Text, type Transaction } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";
import type { ReadonlySignal } from "@preact/signals";
import { readLine, type Stretch } from "./read";

/** A colleague's edit that arrives this long after the user's could reach them has seen it. */
const RACE_MS = 10_000;
export const MEND = "format.mend";

/** The offsets of the characters in its marks of emphasis. */
function marksOf(line: Line): number[] {
  const spans = readLine(line.text).spans.filter(({ kind }) => kind !== "link" && kind !== "code");
  const offsets = spans.flatMap(({ from, to, open }) =>
    [...open].flatMap((_, index) => [from + index, to - 1 - index]),
  );
  return offsets.map((at) => line.from + at);
}

function linesAt(offsets: number[], doc: Text): Line[] {
  return [...new Set(offsets.map((at) => doc.lineAt(at).number))].map((number) => doc.line(number));
}

/** Where those of some characters are that a change has left. */
function carried(characters: number[], changes: ChangeDesc): number[] {
  const left: number[] = [];
  changes.iterGaps((from, start, length) => {
    for (const at of characters) if (from <= at && at < from + length) left.push(at - from + start);
  });
  return left;
}

export function mapped({ from, to }: Stretch, changes: ChangeDesc): Stretch {
  const end = changes.mapPos(to, -1);
  return { from: Math.min(changes.mapPos(from, 1), end), to: end };
}

/** What an edit wrote, wherever it wrote or deleted something that may be a mark of emphasis. */
export function restyledBy(changes: ChangeSet, before: Text): Stretch[] {
  const places: Stretch[] = [];
  changes.iterChanges((start, end, from, to, text) => {
    if (/[*_~]/.test(text.toString() + before.sliceString(start, end))) places.push({ from, to });
  });
  return places;
}

/** If the colleague wrote just the same beside all that the user did, the first of each two. */
function twins(own: Stretch[], theirs: Stretch[], doc: Text): Stretch[] {
  const pairs = own
    .filter(({ from, to }) => from < to)
    .map(({ from, to }) => {
      const [text, twin] = [doc.sliceString(from, to), theirs.find((it) => it.to === from || it.from === to)];
      const isSame = twin && /^[*_~]+$/.test(text) && doc.sliceString(twin.from, twin.to) === text;
      return isSame ? (twin.from < from ? twin : { from, to }) : undefined;
    });
  return pairs.every((first) => first !== undefined) ? pairs : [];
}

/** Deletes the marks that a colleague's `changes` have doubled or brought to light, in the lines of the user's `own`. */
export function mending(own: Stretch[], before: Text, changes: ChangeSet): ChangeSet {
  const ends = own.flatMap(({ from, to }) => [from, to]);
  const lines = linesAt(ends, before).filter(({ from, to }) => changes.touchesRange(from, to));
  if (!lines.length) return ChangeSet.empty(changes.newLength);
  const after = changes.apply(before);
  const written = own.map((it) => mapped(it, changes));
  let cuts = ChangeSet.of(twins(written, restyledBy(changes, before), after), after.length);
  for (;;) {
    const [doc, marks] = [cuts.apply(after), carried(lines.flatMap(marksOf), changes.compose(cuts))];
    const hidden = new Set(linesAt(marks, doc).flatMap(marksOf));
    const seen = marks.filter((at) => !hidden.has(at)).map((from) => ({ from, to: from + 1 }));
    if (!seen.length) return cuts;
    cuts = cuts.compose(ChangeSet.of(seen, doc.length));
  }
}

/** While `isApart`, the user's edits may not reach her colleagues. `unsaved` is what she restyled before this page was loaded. */
export function mendRaces(
  isColleagues: (tr: Transaction) => boolean,
  isApart: ReadonlySignal<boolean>,
  unsaved: Stretch[],
): Extension {
  let edits = [{ places: unsaved, until: Infinity }];
  let due: ChangeSet | undefined;
  const deadline = () => (isApart.peek() ? Infinity : Date.now() + RACE_MS);
  const extend = () => {
    for (const edit of edits) if (edit.until > Date.now()) edit.until = deadline();
  };
  const listener = EditorView.updateListener.of(({ view, transactions }) => {
    for (const tr of transactions.filter(({ docChanged }) => docChanged)) {
      const [now, { doc }] = [Date.now(), tr.startState];
      edits = edits.filter(({ until }) => until > now);
      const own = edits.flatMap(({ places }) => places);
      for (const edit of edits) edit.places = edit.places.map((it) => mapped(it, tr.changes));
      const places = isColleagues(tr) ? [] : restyledBy(tr.changes, doc);
      if (places.length) edits.push({ places, until: deadline() });
      due = due?.map(tr.changes);
      const cuts = mending(isColleagues(tr) ? own : [], doc, tr.changes);
      if (cuts.empty) continue;
      due = due ? due.compose(cuts.map(due)) : cuts;
      // The session is in the middle of showing the colleague's change.
      queueMicrotask(() => {
        const changes = due;
        due = undefined;
        if (changes && !view.state.readOnly) view.dispatch({ changes, userEvent: MEND });
      });
    }
  });
  return [listener, ViewPlugin.define(() => ({ destroy: isApart.subscribe(extend) }))];
}
