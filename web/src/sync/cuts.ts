// Tells the paste of a cut from any other, without keeping the words.
//
// A cut of several cells leaves the line ends between them, and a peer moves only one unbroken stretch. So each *piece* of
// such a cut that has an object is cut and pasted by a request of its own. The rest is deleted, and typed anew.

import type { ChangeSet, Text } from "@codemirror/state";
import { digestOf, type Span } from "../api/live";
import { changeSet, fromSplices, OBJECT, toSplices } from "./changes";

/** What this tab last cut, and the last change that this became, or else why it was refused. */
export interface Cut {
  mark: string;
  id?: string;
  refusal?: string;
  /** If it has pieces: the change that cut the rest, and then that of each piece. */
  parts?: (string | undefined)[];
  /** The changes that have pasted some of its pieces. */
  pasted?: Span;
}

/** As in `~~**_`. */
const MOST_MARKS = 5;

interface Range {
  from: number;
  to: number;
}

export function markOf(text: string): string {
  return `${text.length}:${digestOf(text)}`;
}

function rangesOf(changes: ChangeSet): Range[] {
  const ranges: Range[] = [];
  changes.iterChangedRanges((from, to) => ranges.push({ from, to }));
  return ranges;
}

/**
 * A cut at the edge of an emphasis may write a mark again, on the other side of a space. A peer moves only what an edit does
 * nothing but delete. So this gives such a cut as two changes: that mark, and then the deletion.
 */
export function styledCutOf(changes: ChangeSet): [ChangeSet, ChangeSet] | undefined {
  const [marks, taken]: [{ from: number; insert: string }[], Range[]] = [[], []];
  changes.iterChanges((from, to, _start, _end, text) => {
    if (text.length) marks.push({ from, insert: text.toString() });
    if (from < to) taken.push({ from, to });
  }, true);
  if (!marks.length || !marks.every(({ insert }) => /^[*_~]+$/.test(insert))) return undefined;
  const first = changeSet(marks, changes.length);
  return [first, changeSet(taken, changes.length).map(first)];
}

/** Marks what a change takes out of `text`, if it does nothing but delete. The places of any pieces in that follow. */
export function markOfCut(changes: ChangeSet, text: Text): string | undefined {
  const [ranges, read] = [rangesOf(changes), ({ from, to }: Range) => text.sliceString(from, to)];
  const taken = ranges.map(read).join("");
  if (!taken || changes.length - changes.newLength !== taken.length) return undefined;
  if (ranges.length === 1 || !taken.includes(OBJECT)) return markOf(taken);
  const [start, pieces] = [ranges[0]!.from, ranges.filter((range) => read(range).includes(OBJECT))];
  const places = pieces.map(({ from, to }) => `/${from - start}-${to - start}`);
  return markOf(text.sliceString(start, ranges.at(-1)!.to)) + places.join("");
}

function piecesOf(mark: string): Range[] {
  return Array.from(mark.matchAll(/\/(\d+)-(\d+)/g), ([, from, to]) => ({ from: Number(from), to: Number(to) }));
}

export function isMarkOf(mark: string, text: string): boolean {
  return mark.split("/")[0] === markOf(text);
}

export function isPasteOf(mark: string, changes: ChangeSet): boolean {
  const [only, ...others] = toSplices(changes);
  return only !== undefined && !others.length && isMarkOf(mark, only.insert!);
}

/**
 * A cut from amid emphasis leaves the marks behind, and its copy has new ones. Gives such a paste as two changes: the
 * paste of the cut, and then those marks.
 */
export function styledPasteOf(mark: string, changes: ChangeSet): ChangeSet[] | undefined {
  const [only, ...others] = toSplices(changes);
  const text = (!others.length && only?.insert) || "";
  const [start, end] = [text.length - text.trimStart().length, text.trimEnd().length];
  const marksIn = (stretch: string, pattern: RegExp) => pattern.exec(stretch)![0].length;
  const opening = marksIn(text.slice(start, start + MOST_MARKS), /^[*_~]*/);
  const closing = marksIn(text.slice(Math.max(start + opening, end - MOST_MARKS), end), /[*_~]*$/);
  const added = text.length - parseInt(mark);
  for (let lead = Math.max(0, added - closing); added > 0 && lead <= Math.min(opening, added); lead++) {
    const last = end - (added - lead);
    const insert = text.slice(0, start) + text.slice(start + lead, last) + text.slice(end);
    if (!isMarkOf(mark, insert)) continue;
    const bare = fromSplices([{ ...only!, insert }], changes.length);
    const marks = [
      { from: only!.at + start, insert: text.slice(start, start + lead) },
      { from: only!.at + last - lead, insert: text.slice(last, end) },
    ];
    return [bare, changeSet(marks, bare.newLength)];
  }
  return undefined;
}

/** A cut that has pieces, as a row of changes in the order of `Cut.parts`. */
export function partsOfCut(mark: string, changes: ChangeSet): ChangeSet[] {
  const [ranges, pieces] = [rangesOf(changes), piecesOf(mark)];
  if (!pieces.length) return [];
  const parts = new Map(pieces.map(({ from }, index) => [ranges[0]!.from + from, index + 1]));
  let done = changeSet([], changes.length);
  return Array.from({ length: pieces.length + 1 }, (_, part) => {
    const own = ranges.filter(({ from }) => (parts.get(from) ?? 0) === part);
    const step = changeSet(own, changes.length).map(done);
    done = done.compose(step);
    return step;
  });
}

/** Likewise its paste: each piece, and then the rest. */
export function partsOfPaste(mark: string, changes: ChangeSet): ChangeSet[] {
  const [{ at, delete: replaced, insert = "" }, pieces] = [toSplices(changes)[0]!, piecesOf(mark)];
  if (!pieces.length) return [];
  let [end, length] = [at, changes.length];
  const moves = pieces.map(({ from, to }, index) => {
    const step = fromSplices([{ at: end, delete: index ? 0 : replaced, insert: insert.slice(from, to) }], length);
    [end, length] = [end + to - from, step.newLength];
    return step;
  });
  const starts = [0, ...pieces.map(({ to }) => to)];
  const rest = starts.map((from, index) => ({ at: at + from, insert: insert.slice(from, pieces[index]?.from) }));
  return [...moves, fromSplices(rest, length)];
}

/** All the changes of a cut so far. */
export function spanOf({ id, parts }: Cut): Span | undefined {
  return id ? { first: parts?.find(Boolean) ?? id, last: id } : undefined;
}
