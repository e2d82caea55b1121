// Two people can each change the emphasis of the same words, and their marks then pair otherwise than either meant.
// Each tab mends what it knew to be a mark. It only deletes, so two tabs that both do so come to the same text.

import { type ChangeDesc, ChangeSet, type Line, type Text } from "@codemirror/state";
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

/** The user's restylings that a colleague may not have seen yet. */
export class Races {
  private edits: { places: Stretch[]; until: number }[];
  private due?: ChangeSet;
  private isApart = true;

  /** `unsaved` is what she restyled before this page was loaded. */
  constructor(
    unsaved: Stretch[],
    private readonly mend: (changes: ChangeSet) => void,
  ) {
    this.edits = unsaved.length ? [{ places: unsaved, until: Infinity }] : [];
  }

  get areOver(): boolean {
    return !this.due && this.edits.every(({ until }) => until <= Date.now());
  }

  private get deadline(): number {
    return this.isApart ? Infinity : Date.now() + RACE_MS;
  }

  /** While she is apart, her edits may not reach her colleagues. */
  setApart(isApart: boolean): void {
    if (isApart === this.isApart) return;
    this.isApart = isApart;
    for (const edit of this.edits) if (edit.until > Date.now()) edit.until = this.deadline;
  }

  note(changes: ChangeSet, before: Text, isColleagues: boolean): void {
    const now = Date.now();
    this.edits = this.edits.filter(({ until }) => until > now);
    const own = this.edits.flatMap(({ places }) => places);
    for (const edit of this.edits) edit.places = edit.places.map((it) => mapped(it, changes));
    const places = isColleagues ? [] : restyledBy(changes, before);
    if (places.length) this.edits.push({ places, until: this.deadline });
    this.due = this.due?.map(changes);
    const cuts = mending(isColleagues ? own : [], before, changes);
    if (cuts.empty) return;
    this.due = this.due ? this.due.compose(cuts.map(this.due)) : cuts;
    // The session is in the middle of showing the colleague's change.
    queueMicrotask(() => {
      const { due } = this;
      this.due = undefined;
      if (due) this.mend(due);
    });
  }

  stop(): void {
    [this.edits, this.due] = [[], undefined];
  }
}
