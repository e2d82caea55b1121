// Markdown's tables, drawn with cells that wrap side by side. A cell holds the bar before it, and the last also the one after.

import type { EditorState, Line, Range, StateCommand, Text } from "@codemirror/state";
import { Decoration, type KeyBinding } from "@codemirror/view";
import { LONGEST_LINE, type Stretch } from "./read";

export const UNDER_HEADINGS = /^\|[\s|:-]*-[\s|:-]*$/;
/** So many rows above those on screen have a say in the number of columns. */
const REACH = 200;

const bar = Decoration.mark({ class: "md-bar" });

interface Cell extends Stretch {
  /** Without its bars, and the space that sets it off from each. */
  words: Stretch;
}

/** None unless the line is a row. */
export function cellsOf({ text, from: start }: Line): Cell[] {
  if (text.length > LONGEST_LINE || !/^\|(?:\\.|[^|\\])*\|/.test(text)) return [];
  return Array.from(
    text.matchAll(/(\| ?)((?:\\.?|[^|\\\r])*)(\| *(?=\r?$))?/g),
    ({ index, 0: all, 1: lead, 2: words }) => {
      const from = start + index + lead!.length;
      const isSetOff = words!.endsWith(" ") && text[from - start + words!.length] === "|";
      return {
        from: start + index,
        to: start + index + all.length,
        words: { from, to: from + words!.length - +isSetOff },
      };
    },
  );
}

/** The rows from a line on, upwards or downwards. */
function rowsFrom(doc: Text, number: number, step: 1 | -1, most: number): { line: Line; cells: Cell[] }[] {
  const rows = [];
  for (; number >= 1 && number <= doc.lines && rows.length < most; number += step) {
    const row = { line: doc.line(number), cells: cellsOf(doc.line(number)) };
    if (!row.cells.length) break;
    rows.push(row);
  }
  return rows;
}

/** Without a line under its headings it may be no table, as in `|a| + |b|`, and its bars must show. */
function isTable(doc: Text, upwards: { line: Line }[]): boolean {
  const second = (upwards.at(-1)?.line.number ?? Infinity) + 1;
  return upwards.length === REACH || (second <= doc.lines && UNDER_HEADINGS.test(doc.line(second).text));
}

export interface TableRow {
  line: Line;
  cells: Cell[];
  /** How many cells the line under the headings has, and whether this is that line. */
  columns: number;
  isRule: boolean;
}

/** The row that holds an offset, if it is drawn as one. */
export function rowAt(doc: Text, at: number): TableRow | undefined {
  const upwards = rowsFrom(doc, doc.lineAt(at).number, -1, REACH);
  if (!isTable(doc, upwards)) return undefined;
  const columns = cellsOf(doc.line(upwards.at(-1)!.line.number + 1)).length;
  return { ...upwards[0]!, columns, isRule: upwards.length === 2 };
}

/** Draws the rows among some lines. */
export function styleTables(
  { doc, selection }: EditorState,
  { from, to }: Stretch,
  ranges: Range<Decoration>[],
): Range<Decoration>[] {
  const [boxes, last] = [[] as Range<Decoration>[], doc.lineAt(to).number];
  for (let { number } = doc.lineAt(from); number <= last; number++) {
    const rows = rowsFrom(doc, number, 1, last + 1 - number);
    if (!rows.length) continue;
    const above = rowsFrom(doc, number, -1, REACH);
    const columns = Math.max(...[...above, ...rows].map(({ cells }) => cells.length));
    number += rows.length;
    if (!isTable(doc, above)) continue;
    for (const [index, { line, cells }] of rows.entries()) {
      const isRule = UNDER_HEADINGS.test(line.text) && rowsFrom(doc, line.number, -1, 3).length === 2;
      const isHead =
        UNDER_HEADINGS.test(rows[index + 1]?.line.text ?? "") && rowsFrom(doc, line.number, -1, 2).length === 1;
      const isFolded = isRule && doc.lineAt(selection.main.head).number !== line.number;
      ranges.push(
        Decoration.line({ class: `md-row${isHead ? " md-head" : isFolded ? " md-folded" : ""}` }).range(line.from),
      );
      for (const [column, { from, to, words }] of cells.entries()) {
        // Marks with equal attributes would become one element.
        const attributes = { style: `width: ${99.9 / columns}%`, "data-column": `${column}` };
        boxes.push(Decoration.mark({ class: "md-cell", attributes }).range(from, to));
        ranges.push(bar.range(from, from + 1));
        if (doc.sliceString(words.to, to).includes("|")) ranges.push(bar.range(words.to, to));
      }
    }
  }
  return boxes;
}

/** Outside a table, and at its ends, Tab leaves the page as ever. */
function toCell(step: 1 | -1): StateCommand {
  return ({ state, dispatch }) => {
    const { head } = state.selection.main;
    if (!isTable(state.doc, rowsFrom(state.doc, state.doc.lineAt(head).number, -1, REACH))) return false;
    const rows = rowsFrom(state.doc, state.doc.lineAt(head).number, step, 3);
    const cells = rows.flatMap(({ line, cells }) =>
      UNDER_HEADINGS.test(line.text) ? [] : step > 0 ? cells : cells.toReversed(),
    );
    const next = cells.find(({ from, to }) => (step > 0 ? from >= head : to < head));
    if (next)
      dispatch(state.update({ selection: { anchor: next.words.to }, scrollIntoView: true, userEvent: "select" }));
    return next !== undefined;
  };
}

export const tableKeys: KeyBinding[] = [{ key: "Tab", run: toCell(1), shift: toCell(-1) }];
