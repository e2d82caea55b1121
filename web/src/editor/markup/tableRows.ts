// A table is one unbroken row of lines. So whatever an edit puts among its rows becomes rows, and Enter adds one.

import type { ChangeSpec, EditorState, Line, StateCommand, Text, Transaction } from "@codemirror/state";
import type { Command, KeyBinding } from "@codemirror/view";
import { borderAt } from "./places";
import { cellsOf, rowAt, type TableRow } from "./tables";

/** The line under the headings, and not a row with a dash for each value. */
const RULE = /^(?=.*\|)(?=.*(?:--|\|-|-\|))[\s|:-]*$/;

export const lineEndOf = (doc: Text) => (doc.line(1).text.endsWith("\r") ? "\r\n" : "\n");
export const isEmpty = (text: string) => /^[\s|]*$/.test(text);

function rowOf(cells: string[], columns: number): string {
  const last = cells.slice(columns - 1).join(" \\| ");
  return `| ${Array.from({ length: columns }, (_, at) => (at < columns - 1 ? (cells[at] ?? "") : last)).join(" | ")} |`;
}

/** The row on a line, if there is such a line. */
function rowOn(doc: Text, number: number): TableRow | undefined {
  return number >= 1 && number <= doc.lines ? rowAt(doc, doc.line(number).from) : undefined;
}

const isBody = (doc: Text, row: TableRow) => !row.isRule && rowOn(doc, row.line.number - 1) !== undefined;

/** Makes a row of a line of words. Bars or tabs part its cells. */
function asRow({ from, text }: Line, columns: number): ChangeSpec {
  const words = text.replace(/\r$/, "");
  const cells = words.replace(/^\s*\||(?<!\\)\|\s*$/g, "").split(/(?<!\\)\||\t/);
  const to = from + words.length;
  if (cells[0] !== words)
    return {
      from,
      to,
      insert: rowOf(
        cells.map((cell) => cell.trim()),
        columns,
      ),
    };
  // The words stay, and so does a caret among them.
  return [
    { from, insert: "| " },
    { from: to, insert: rowOf([], columns).slice(2) },
  ];
}

/** The changes that make rows of some new lines under a row. Unless they are amid rows, the first other line ends the table. */
function asRows(lines: Line[], columns: number, isAmid: boolean): ChangeSpec[] {
  const changes: ChangeSpec[] = [];
  const isRule = (at: number) => at > 0 && RULE.test(lines[at]?.text ?? "");
  const lastRow = cellsOf(lines[0]!).length ? lines.findLastIndex((line) => cellsOf(line).length) : -1;
  for (const [index, line] of lines.entries()) {
    const isGap = !line.text.trim() && (isAmid || index < lastRow);
    if (isGap || isRule(index) || (isEmpty(line.text) && isRule(index + 1)))
      changes.push({ from: line.from - 1, to: line.to });
    else if (cellsOf(line).length) continue;
    else if (isAmid) changes.push(asRow(line, columns));
    else break;
  }
  return changes;
}

/** Mends what an edit has put under a table's row, or directly above its headings. */
export function unparted(tr: Transaction) {
  if (!tr.docChanged || tr.isUserEvent("format")) return tr;
  const [old, doc, changes] = [tr.startState.doc, tr.newDoc, [] as ChangeSpec[]];
  let done = 0;
  tr.changes.iterChangedRanges((from, to, start, end) => {
    if (start === end || start < done) return;
    const [top, bottom] = [old.lineAt(from), old.lineAt(to)];
    const keepsTop = from > top.from;
    const keepsBottom =
      old.sliceString(to, bottom.to).trim() !== "" || (to === bottom.from && end === doc.lineAt(end).from);
    // The lines that the edit has written, and not only written in, and the rows that were on each side of those.
    const [first, last] = [doc.lineAt(start).number + Number(keepsTop), doc.lineAt(end).number - Number(keepsBottom)];
    const [above, below] = [
      rowOn(old, top.number - Number(!keepsTop)),
      rowOn(old, bottom.number + Number(!keepsBottom)),
    ];
    // A row can be typed as Markdown, and is none until its second bar.
    if (first > last || (tr.isUserEvent("input.type") && doc.line(first).text.startsWith("|"))) return;
    const isHeadBelow = below !== undefined && !below.isRule && !isBody(old, below);
    if (above && (above.isRule || isBody(old, above))) {
      const lines = Array.from({ length: last + 1 - first }, (_, index) => doc.line(first + index));
      changes.push(...asRows(lines, above.columns, below !== undefined && !isHeadBelow));
    }
    if (isHeadBelow && cellsOf(doc.line(last)).length)
      changes.push({ from: doc.line(last).to + 1, insert: lineEndOf(doc) });
    done = doc.line(last).to;
  });
  return changes.length ? [tr, { changes, sequential: true }] : tr;
}

function rowAtCaret({ doc, selection: { main }, readOnly }: EditorState): TableRow | undefined {
  return main.empty && !readOnly ? rowAt(doc, main.head) : undefined;
}

const endOf = ({ cells }: TableRow) => cells.at(-1)!.to;

/** Adds an empty row under another, and goes to its first cell. */
const addRow =
  (above: TableRow): StateCommand =>
  ({ state, dispatch }) => {
    const [from, lineEnd] = [endOf(above), lineEndOf(state.doc)];
    const [changes, anchor] = [{ from, insert: lineEnd + rowOf([], above.columns) }, from + lineEnd.length + 2];
    dispatch(state.update({ changes, selection: { anchor }, userEvent: "input", scrollIntoView: true, filter: false }));
    return true;
  };

/** Takes an empty row out, with the line end before it, and leaves `insert`. */
const replaceRow =
  (row: TableRow, insert: string, userEvent: string): StateCommand =>
  ({ state, dispatch }) => {
    const above = rowOn(state.doc, row.line.number - 1)!;
    const last = above.isRule ? rowOn(state.doc, above.line.number - 1)! : above;
    const anchor = insert ? endOf(above) + insert.length : last.cells.at(-1)!.words.to;
    const changes = { from: endOf(above), to: endOf(row), insert };
    dispatch(state.update({ changes, selection: { anchor }, userEvent, scrollIntoView: true, filter: false }));
    return true;
  };

const emptyRowAtCaret = (state: EditorState) => {
  const row = rowAtCaret(state);
  return row && isEmpty(row.line.text) && isBody(state.doc, row) && row.cells.length === row.columns ? row : undefined;
};

/** Enter before the headings, at the table's very end, or in an empty last row gives a line outside the table. */
const enter: Command = (target) => {
  const { state } = target;
  const { from, to } = state.selection.main;
  if (from < to && !state.readOnly && rowAt(state.doc, from))
    target.dispatch(state.replaceSelection(""), { userEvent: "input" });
  const { doc, selection } = target.state;
  const [row, { head }] = [rowAtCaret(target.state), selection.main];
  if (!row) return false;
  const [above, below] = [rowOn(doc, row.line.number - 1), rowOn(doc, row.line.number + 1)];
  const isAtStart = head <= row.cells[0]!.words.from && !isEmpty(row.line.text);
  if (!above) return !isAtStart && addRow(below!)(target);
  if (!below && emptyRowAtCaret(target.state)) return replaceRow(row, lineEndOf(doc).repeat(2), "input")(target);
  if (!below && (row.isRule || borderAt(doc, head) >= row.cells.at(-1)!.words.to)) return false;
  return addRow(isAtStart && !row.isRule ? above : row)(target);
};

/** In the first cell of an empty row. */
const inEmptyRow =
  (insert: (lineEnd: string) => string, userEvent: string): StateCommand =>
  (target) => {
    const row = emptyRowAtCaret(target.state);
    const isFirst = row !== undefined && target.state.selection.main.head <= row.cells[0]!.to;
    return isFirst && replaceRow(row, insert(lineEndOf(target.state.doc)), userEvent)(target);
  };

/** Tab in the last cell adds a row. From an empty one it leaves the page, so that the keyboard can. */
const tabPastEnd: StateCommand = (target) => {
  const row = rowAtCaret(target.state);
  return row !== undefined && isBody(target.state.doc, row) && !isEmpty(row.line.text) && addRow(row)(target);
};

/** They come before the stock keys, and after `tableKeys`. */
export const rowKeys: KeyBinding[] = [
  { key: "Enter", run: enter, shift: enter },
  { key: "Backspace", run: inEmptyRow(() => "", "delete.backward") },
  { key: "|", run: inEmptyRow((lineEnd) => `${lineEnd}|`, "input.type") },
  { key: "Tab", run: tabPastEnd },
];
