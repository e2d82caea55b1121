// A table's bars are drawn as borders, so the caret passes them, and no edit takes a row further from the number of
// columns that the line under the headings has. Rows can still be typed as Markdown, and go or come whole.

import { EditorSelection, EditorState, type Extension, MapMode, type Text, Transaction } from "@codemirror/state";
import { besideCaret, isComposed, pairing } from "./pairing";
import { caretAt } from "./places";
import { readLine, type Stretch } from "./read";
import { isEmpty, unparted } from "./tableRows";
import { cellsOf, rowAt, type TableRow } from "./tables";

type Edit = Stretch & { insert?: string };

const ROWS = /^(?:\|.*\| *(?:\r?\n|$))+$/;

/** Rows, or one among other lines. */
const hasRows = (text: string) => ROWS.test(text) || /\n\|.*\||^\|.*\|\s*\n/.test(text);

const isHeadings = (doc: Text, { line }: TableRow) => line.number === 1 || !rowAt(doc, line.from - 1);

function barsIn(text: string): number[] {
  return [...text.matchAll(/\\.|\|/g)].flatMap(({ 0: sign, index }) => (sign === "|" ? index : []));
}

/** Whether nothing shows between an offset and the row's start, or its end. */
function isAtStart({ line, cells }: TableRow, at: number): boolean {
  return line.from + readLine(line.text).gapAt(at - line.from).from <= cells[0]!.words.from;
}

function isAtEnd({ line, cells }: TableRow, at: number): boolean {
  return line.from + readLine(line.text).gapAt(at - line.from).to >= cells.at(-1)!.words.to;
}

const endOf = ({ cells }: TableRow) => cells.at(-1)!.to;

const hasRowBelow = (doc: Text, { line }: TableRow) => line.to < doc.length && rowAt(doc, line.to + 1) !== undefined;

/** Whole rows that are deleted from amid others take their line end, since an empty line would end the table. */
function withLineEnd(doc: Text, { from, to }: Stretch): Stretch {
  const last = from > 0 && doc.lineAt(from).from === from && rowAt(doc, from - 1) && rowAt(doc, to);
  return { from, to: last && to >= endOf(last) && hasRowBelow(doc, last) ? last.line.to + 1 : to };
}

/** With the outer bars of the rows that it has all of, and without those of a row that it only touches. */
function withWholeRows(doc: Text, { from, to }: Stretch): Stretch {
  const [first, last] = [rowAt(doc, from), rowAt(doc, to)];
  const starts = first && isAtStart(first, from);
  const ends = last && isAtEnd(last, to);
  if (to <= doc.lineAt(from).to && !(starts && ends && first.cells.length > 1)) return { from, to };
  return {
    from: starts ? first.line.from : from,
    to: last && isAtStart(last, to) ? last.line.from : ends ? endOf(last) : to,
  };
}

/** What an edit must leave of a row, in order. */
function frameOf(tr: Transaction, row: TableRow, { from, to, insert = "" }: Edit): Stretch[] {
  const [{ doc }, { line, cells }, end] = [tr.startState, row, endOf(row)];
  if (from <= line.from && to >= end) return [];
  const frame: Stretch[] = [];
  const joinsAbove = insert ? !insert.endsWith("\n") : from > doc.lineAt(from).from;
  if (from < line.from && joinsAbove)
    frame.push({ from: line.from - (doc.lineAt(line.from - 1).text.endsWith("\r") ? 2 : 1), to: line.from });
  // Only typing leaves the caret behind a bar or its space, and Backspace takes that back.
  const isTyped = tr.isUserEvent("delete.backward") && (to === end || isInLastSpace(row, to));
  if (!row.isRule && !isTyped) {
    const edges = [line.from, ...cells.flatMap(({ words }) => [words.from, words.to]), end];
    for (let index = 0; index <= cells.length; index++)
      if (cells.length <= row.columns || index % cells.length === 0)
        frame.push({ from: edges[2 * index]!, to: edges[2 * index + 1]! });
  }
  if (to > line.to && doc.sliceString(to, doc.lineAt(to).to).trim()) frame.push({ from: end, to: line.to + 1 });
  return frame;
}

function isInLastSpace({ line, cells }: TableRow, at: number): boolean {
  return line.text.startsWith(" |", at - 1 - line.from) && cells.some(({ words }) => words.to === at - 1);
}

/** Words go into a cell, and a line end or whole rows beside the row. */
function placed(doc: Text, row: TableRow, at: number, text: string): Edit & { caret: number } {
  const [{ line, cells }, end] = [row, endOf(row)];
  // Nothing comes between the headings and the line under them.
  const isHead = isHeadings(doc, row);
  const above = isHead ? rowAt(doc, line.to + 1)! : row;
  const put = (from: number, insert: string, caret = insert.length) => ({ from, to: from, insert, caret });
  const [lineEnd, isRows] = [doc.line(1).text.endsWith("\r") ? "\r\n" : "\n", hasRows(text)];
  const isOwnLines = text.endsWith("\n") && (at === line.from || !text.trim());
  if (isAtStart(row, at) && !row.isRule && (isHead ? isOwnLines && !ROWS.test(text) : isRows || isOwnLines))
    return put(line.from, text.endsWith("\n") ? text : text + lineEnd);
  if (isRows) return put(endOf(above), lineEnd + text.trim());
  if (/^\r?\n/.test(text)) return put(endOf(above), text);
  const last = cells.at(-1)!.words.to;
  const bar = line.text.indexOf("|", last - line.from);
  const hasRoom = row.isRule || cells.length < row.columns;
  if (at === end && (hasRoom || !text.trim() || (bar < 0 && text === "|"))) return put(at, text);
  const words = text.replace(/\s*\n$/, "").replace(/\s*\n\s*/g, " ");
  at = at === line.from ? cells[0]!.words.from : bar >= 0 && at > line.from + bar ? last : at;
  const backslash = /(?<!\\)(?:\\\\)*\\$/.test(line.text.slice(0, at - line.from)) ? "\\" : "";
  const escaped = (backslash + words).replace(/\\.|\|/g, (sign) => (sign === "|" ? "\\|" : sign));
  return put(at, hasRoom ? words : escaped.slice(backslash.length));
}

/** Where pasted cells end, if they replace as many, or go on into empty ones. */
function endOfCells(doc: Text, { from, to, insert = "" }: Edit): number | undefined {
  const borders = (text: string) => text.replace(/\\.|[^|\n]/g, "");
  const isInCell = (at: number) => inCell(doc, at, 0) === at && rowAt(doc, at);
  const [wanted, replaced] = [borders(insert), borders(doc.sliceString(from, to))];
  if (!wanted.startsWith("|") || !wanted.startsWith(replaced) || ![from, to].every(isInCell)) return undefined;
  if (wanted === replaced) return to;
  const empty = /^[\s|]*/.exec(doc.sliceString(to, to + 8 * insert.length))![0];
  const last = [...empty.matchAll(/[|\n]/g)][wanted.length - replaced.length - 1]?.index;
  if (last === undefined || /^\s*\|/.test(insert) || !/^\| *\|/.test(empty.slice(last))) return undefined;
  const end = last + (empty[last + 1] === " " ? 2 : 1);
  return replaced + borders(empty.slice(0, end)) === wanted ? to + end : undefined;
}

function withinBorders(tr: Transaction) {
  if (!tr.docChanged || tr.isUserEvent("format") || isComposed(tr)) return tr;
  const { doc } = tr.startState;
  const edits: Edit[] = [];
  let typed: { from: number; caret: number } | undefined;
  tr.changes.iterChanges((from, to, _from, _to, text) => {
    const isKey = tr.isUserEvent("delete.backward") || tr.isUserEvent("delete.forward");
    const edit = { ...(isKey ? { from, to } : withWholeRows(doc, { from, to })), insert: text.toString() };
    if (!isKey && !edit.insert) Object.assign(edit, withLineEnd(doc, edit));
    // Whoever searches for a bar means it.
    if (tr.isUserEvent("input.replace") && barsIn(doc.sliceString(from, to)).length)
      return void edits.push({ from, to, insert: edit.insert });
    const end = tr.isUserEvent("input.type") ? undefined : endOfCells(doc, { from, to, insert: edit.insert });
    if (end !== undefined) {
      typed = { from, caret: edit.insert.length };
      return void edits.push({ from, to: end, insert: edit.insert });
    }
    const [first, last] = [rowAt(doc, edit.from), rowAt(doc, edit.to)];
    // Rows take the place of an empty one, as Enter has just made it.
    if (first && from === to && isEmpty(first.line.text) && !isHeadings(doc, first) && hasRows(edit.insert)) {
      const insert = edit.insert.trim();
      typed = { from: first.line.from, caret: insert.length };
      return void edits.push({ from: first.line.from, to: endOf(first), insert });
    }
    const isInRow = first && edit.insert && (edit.from > first.line.from || edit.to < endOf(first));
    const put = isInRow
      ? placed(doc, first, edit.from, edit.insert)
      : { ...edit, to: edit.from, caret: edit.insert.length };
    if (put.insert) edits.push((typed = put));
    let at = edit.from;
    const rows = first?.line.from === last?.line.from ? [first] : [first, last];
    const frame = rows.flatMap((row) => (row ? frameOf(tr, row, edit) : []));
    // One line end is enough to part two rows.
    const [, spare] = frame.filter(({ to }) => doc.lineAt(to).from === to);
    for (const kept of [...frame.filter((it) => it !== spare), { from: edit.to, to: edit.to }]) {
      if (at < Math.min(kept.from, edit.to)) edits.push({ from: at, to: Math.min(kept.from, edit.to) });
      at = Math.max(at, kept.to);
    }
  });
  const changes = tr.startState.changes(edits);
  if (changes.newLength === tr.newDoc.length && changes.apply(doc).eq(tr.newDoc)) return tr;
  if (changes.empty) return [];
  const selection = { anchor: changes.mapPos((typed ?? edits[0]!).from, -1) + (typed?.caret ?? 0) };
  const userEvent = tr.annotation(Transaction.userEvent);
  return { changes, selection, userEvent, scrollIntoView: true, annotations: besideCaret.of(true) };
}

/** An edit of backslashes or of code must not make a border of a cell's own bar, nor the reverse. */
function withSameBars(tr: Transaction) {
  const row = tr.docChanged && !isComposed(tr) && rowAt(tr.startState.doc, tr.startState.selection.main.from);
  if (!row || row.isRule || row.cells.length !== row.columns) return tr;
  const old = barsIn(row.line.text).map((at) => tr.changes.mapPos(row.line.from + at, 1, MapMode.TrackAfter) ?? -1);
  const line = tr.newDoc.lineAt(Math.max(0, old[0]!));
  if (old.some((at) => at < line.from || at >= line.to)) return tr;
  const now = barsIn(line.text).map((at) => line.from + at);
  const strays = cellsOf(line).length > row.columns ? now.filter((at) => !old.includes(at)) : [];
  const changes = [
    ...strays.map((from) => ({ from, insert: "\\" })),
    ...old.filter((at) => !now.includes(at)).map((from) => ({ from, insert: " " })),
  ];
  return changes.length ? [tr, { changes, sequential: true }] : tr;
}

/** A caret that a key has moved into a border goes on to the other side. `step` is 0 for one that came from elsewhere. */
function inCell(doc: Text, at: number, step: number): number {
  const row = rowAt(doc, at);
  if (!row || row.isRule) return at;
  const all = row.cells.map(({ words }) => words);
  const [before, after] = [all.findLast(({ from }) => from <= at), all.find(({ to }) => to >= at)];
  if (before === after) return at;
  if (!after && step > 0 && row.line.to < doc.length) return inCell(doc, row.line.to + 1, 0);
  if (!before && step < 0 && row.line.from > 0) return inCell(doc, row.line.from - 1, 0);
  return after && (step >= 0 || !before) ? after.from : before!.to;
}

function pastBorders(tr: Transaction) {
  if (tr.docChanged || !tr.selection || !tr.isUserEvent("select") || tr.isUserEvent("select.search")) return tr;
  const [{ doc, selection }, { main }] = [tr.startState, tr.selection];
  if (!main.empty) {
    const { from, to } = withWholeRows(doc, main);
    // Shift and an arrow must get into the next row, and back out of a whole one.
    const isStep = Math.abs(main.head - selection.main.head) === 1;
    const [anchor, head] = main.anchor < main.head ? [from, to] : [to, from];
    const range = EditorSelection.range(anchor, isStep ? main.head : head, main.goalColumn);
    return range.eq(main) ? tr : [tr, { selection: EditorSelection.create([range]) }];
  }
  const isStep =
    !tr.isUserEvent("select.pointer") && doc.lineAt(main.head).from === doc.lineAt(selection.main.head).from;
  const at = inCell(doc, main.head, isStep ? main.head - selection.main.head : 0);
  return at === main.head ? tr : [tr, { selection: { anchor: caretAt(doc, at) } }];
}

/** Backspace from the line below comes into the last cell, or the next one would take the row's bars. */
function intoLastCell(tr: Transaction) {
  const { head } = tr.newSelection.main;
  if (!tr.isUserEvent("delete.backward") || tr.newDoc.lines === tr.startState.doc.lines) return tr;
  const at = inCell(tr.newDoc, head, 0);
  return at >= head ? tr : [tr, { selection: { anchor: caretAt(tr.newDoc, at) }, sequential: true }];
}

/** With the pairing of marks, which must come between its filters. Those run from the last to the first. */
export const bordersAndPairing: Extension = [
  EditorState.transactionFilter.of(unparted),
  EditorState.transactionFilter.of(intoLastCell),
  EditorState.transactionFilter.of(withSameBars),
  pairing,
  EditorState.transactionFilter.of(pastBorders),
  EditorState.transactionFilter.of(withinBorders),
];
