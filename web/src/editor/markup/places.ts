// Hidden marks make several offsets one place on the screen. This says which of them a caret or a selection takes, and
// makes a step of the caret pass the marks together with a character.

import {
  EditorSelection,
  EditorState,
  type Extension,
  findClusterBreak,
  type SelectionRange,
  type Text,
  type Transaction,
} from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, type Rect, ViewPlugin } from "@codemirror/view";
import { type Look, readLine, type Stretch } from "./read";
import { joined, writeLine } from "./write";

function gapAt(doc: Text, at: number) {
  const line = doc.lineAt(at);
  const reading = readLine(line.text);
  const gap = reading.gapAt(at - line.from);
  return { line, reading, gap, isFirst: gap.from === reading.from, isLast: gap.to === reading.to };
}

/**
 * As in a word processor, typing goes on in the style of the character before it, or at the start of a line or cell in
 * that of the first. A link or a piece of code does not grow that way.
 */
export function caretAt(doc: Text, at: number): number {
  const { line, reading, gap, isFirst } = gapAt(doc, at);
  const closed = reading.spans.filter(({ kind }) => kind === "link" || kind === "code");
  const stop = gap.marks.find(({ role, from }) => role === "escape" || closed.some((span) => span.from === from));
  const end = closed.find(({ to }) => gap.from < to && to <= gap.to)?.to;
  const beginsCell = line.text[0] === "|" && /(?<!\\)\| ?$/.test(line.text.slice(Math.max(0, gap.from - 3), gap.from));
  return line.from + (isFirst || beginsCell ? (stop?.from ?? gap.to) : (end ?? gap.from));
}

/** Where a caret shows. Hidden characters lie to the left of their place, so one that is seen is measured. */
export function seenAt(view: EditorView, at: number): Rect | null {
  const { line, gap, isFirst } = gapAt(view.state.doc, at);
  return isFirst ? view.coordsAtPos(line.from + gap.to, 1) : view.coordsAtPos(line.from + gap.from, -1);
}

/** Behind the marks that close there, and before those that open. */
export function borderAt(doc: Text, at: number): number {
  const { line, gap } = gapAt(doc, at);
  return line.from + (gap.marks.findLast(({ role }) => role === "close")?.to ?? gap.from);
}

/** What a selection holds: the marks of its first and last characters, and a heading's if it has all of that. */
export function tight(doc: Text, { from, to }: Stretch): Stretch {
  const { line, reading, isFirst } = gapAt(doc, from);
  const [start, end] = [borderAt(doc, from), borderAt(doc, to)];
  const isPart = isFirst && start < end && end < line.from + reading.to;
  return { from: start + (isPart ? reading.heading.length : 0), to: end };
}

/** The spans that hold an offset between their marks. */
export function lookAt(doc: Text, at: number): Look {
  const line = doc.lineAt(at);
  const { spans } = readLine(line.text);
  const around = spans.filter(({ from, to }) => from < at - line.from && at - line.from < to);
  return around.map((span) => ({ ...span, from: span.from + line.from, to: span.to + line.from }));
}

/** A stretch as Markdown that reads alone as it does in its place. */
export function sourceOf(doc: Text, stretch: Stretch): string {
  const { from, to } = tight(doc, stretch);
  const part = (start: number, end: number) => {
    const line = doc.lineAt(start);
    const reading = readLine(line.text);
    const isWhole = start <= line.from + reading.from && end >= line.from + reading.to;
    if (isWhole || !reading.hidden.length) return doc.sliceString(start, end);
    const glyphs = reading.glyphs(start - line.from, end - line.from);
    return joined(writeLine(glyphs)) + doc.sliceString(Math.min(end, line.from + reading.to), end);
  };
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  if (first.number === last.number) return part(from, to);
  return part(from, first.to) + doc.sliceString(first.to, last.from) + part(last.from, to);
}

/** Where the caret is after passing the marks beside it and one character or line end, if there are such marks. */
export function stepFrom(doc: Text, at: number, forward: boolean): number | undefined {
  const { line, gap, isFirst, isLast } = gapAt(doc, at);
  const edge = forward ? gap.to : gap.from;
  if (line.from + edge === at) return undefined;
  if (forward && isLast) return line.number < doc.lines ? line.to + 1 : undefined;
  if (!forward && isFirst) return line.number > 1 ? line.from - 1 : undefined;
  return line.from + findClusterBreak(line.text, edge, forward);
}

/** A click lands among the marks as often as beside them, and must not be pushed past a character as a key is. */
const steps = ViewPlugin.define(() => ({ byPointer: false }), {
  eventObservers: {
    keydown() {
      this.byPointer = false;
    },
    pointerdown() {
      this.byPointer = true;
    },
  },
});

function atoms(view: EditorView): DecorationSet {
  const { doc, selection } = view.state;
  const { head } = selection.main;
  const ends = view.plugin(steps)?.byPointer ? [] : [stepFrom(doc, head, false), stepFrom(doc, head, true)];
  const atom = (end: number) => Decoration.mark({}).range(Math.min(head, end), Math.max(head, end));
  return Decoration.set(ends.filter((end) => end !== undefined).map(atom));
}

/** A selection within a line is left as it was made, since Find starts with its text. */
function settled(doc: Text, range: SelectionRange): SelectionRange {
  const { from, to } = tight(doc, range);
  const { assoc, bidiLevel, goalColumn } = range;
  if (from >= to) return EditorSelection.cursor(caretAt(doc, range.head), assoc, bidiLevel ?? undefined, goalColumn);
  const { line, reading } = gapAt(doc, from);
  if (to < line.from + reading.to) return range;
  return range.anchor < range.head
    ? EditorSelection.range(from, to, goalColumn)
    : EditorSelection.range(to, from, goalColumn);
}

function settleSelection(tr: Transaction) {
  if (tr.docChanged || !tr.selection || !tr.isUserEvent("select") || tr.isUserEvent("select.search")) return tr;
  const { main } = tr.selection;
  const range = settled(tr.newDoc, main);
  const isSame = range.anchor === main.anchor && range.head === main.head;
  return isSame ? tr : [tr, { selection: EditorSelection.create([range]) }];
}

export const places: Extension = [
  steps,
  EditorView.atomicRanges.of(atoms),
  EditorState.transactionFilter.of(settleSelection),
  EditorView.clipboardOutputFilter.of((text, { doc, selection: { main } }) =>
    main.empty ? text : sourceOf(doc, main),
  ),
];
