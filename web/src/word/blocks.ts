// Draws paragraphs and tables. The lines of a table's row are joined into one on the screen, and marks make its cells,
// so that every other decoration works in a cell as it does outside. See journal/editor-word.md.

import { type EditorState, type Line, Prec, type Range, StateField, type Transaction } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";
import type { Paragraph } from "../api/types";
import { Words } from "../editor/marks";
import { beginsDeletedNote, known, told } from "./paragraphs";

const CAPTIONS = { body: "", footnote: "Footnotes", endnote: "Endnotes", header: "Headers", footer: "Footers" };
/** Twentieths of a point in the width of a letter M. */
const EM = 280;
const DEEPEST_EM = 14;

const lineEnd = new Words("span", "word-end", "");
const joined = Decoration.replace({ widget: lineEnd });
const deletedNote = Decoration.widget({
  widget: new Words("span", "word-warning", "Deleted with its reference. This note is not sent."),
  block: true,
  side: -1,
});
const [BEFORE_WIDGETS, AFTER_WIDGETS] = [-1000, 1000].map(
  (side) => Decoration.widget({ widget: lineEnd, side }).startSide,
) as [number, number];

interface Described {
  line: Line;
  paragraph: Paragraph;
  /** Of the lines that one paragraph has just been split into, only the first has its number. */
  number: string | null;
}

function attributesOf({ paragraph: { indent, first_line, align, heading, style }, number }: Described, name: string) {
  const left = Math.min(Math.max(indent / EM, 0), DEEPEST_EM);
  const first = Math.min(Math.max(first_line / EM, -left), DEEPEST_EM);
  const look = style === "Title" ? " word-title" : heading === 1 ? " word-heading" : "";
  const css = `--left:${left}em;--first:${first}em;text-align:${align === "center" || align === "right" ? align : "start"}`;
  return { class: name + look, style: css, ...(number && { "data-number": number }) };
}

function* described(state: EditorState): Iterable<Described> {
  const [{ doc }, cursor] = [state, state.field(known).iter()];
  let from = 0;
  for (; cursor.value; cursor.next()) {
    const { paragraph } = cursor.value;
    for (let { number } = paragraph; from <= cursor.from; number = null) {
      const line = doc.lineAt(from);
      yield { line, paragraph, number };
      from = line.to + 1;
    }
  }
}

/** Consecutive items for which `key` gives the same. */
function* runsOf<Item>(items: Iterable<Item>, key: (item: Item) => unknown): Iterable<Item[]> {
  const run: Item[] = [];
  for (const item of items) {
    if (run.length && key(run[0]!) !== key(item)) yield run.splice(0);
    run.push(item);
  }
  if (run.length) yield run;
}

type Ranges = Record<"lines" | "cells" | "inCells", Range<Decoration>[]>;

/** A mark around some lines of a row, with their ends and the widgets at their edges. It may hold nothing but a widget. */
function around(attributes: Record<string, string>, from: number, to: number, rowEnd: number): Range<Decoration> {
  const sides = { startSide: BEFORE_WIDGETS, endSide: to < rowEnd ? joined.endSide + 1 : AFTER_WIDGETS };
  return { from, to: Math.min(to + 1, rowEnd), value: Object.assign(Decoration.mark({ attributes }), sides) };
}

/** The column of its table's grid at which a row ends. */
function endOf(row: Described[]): number {
  const cells = [...runsOf(row, ({ paragraph }) => paragraph.flow)].map((cell) => cell[0]!.paragraph.cell!);
  return cells.reduce((end, { span }) => end + span, cells[0]!.skipped ?? 0);
}

/** `columns` are those of its table. A row that starts late or ends early leaves the others free. */
function drawRow(row: Described[], columns: number, ranges: Ranges): void {
  const { to: end, length } = row.at(-1)!.line;
  const free = [row[0]!.paragraph.cell!.skipped ?? 0, columns - endOf(row)];
  const attributes = { style: `padding-inline:${free.map((it) => `${(100 * it) / columns}%`).join(" ")}` };
  ranges.lines.push(Decoration.line({ class: "word-row", attributes }).range(row[0]!.line.from));
  if (!length) ranges.lines.push(Decoration.widget({ widget: lineEnd, side: -1 }).range(end));
  for (const cell of runsOf(row, ({ paragraph }) => paragraph.flow)) {
    const [{ from }, { to }, { span, column }] = [cell[0]!.line, cell.at(-1)!.line, cell[0]!.paragraph.cell!];
    // Marks with equal attributes would become one element.
    ranges.cells.push(
      around({ class: "word-cell", style: `flex-grow:${span}`, "data-column": `${column}` }, from, to, end),
    );
    for (const [index, each] of cell.entries()) {
      const { from, to } = each.line;
      ranges.inCells.push(around({ ...attributesOf(each, "word-paragraph"), "data-index": `${index}` }, from, to, end));
      if (to < end) ranges.lines.push(joined.range(to, to + 1));
    }
  }
}

function draw(state: EditorState): Record<keyof Ranges, DecorationSet> {
  const ranges: Ranges = { lines: [], cells: [], inCells: [] };
  const rowOf = ({ line, paragraph: { cell } }: Described) => (cell ? `${cell.table} ${cell.row}` : line.from);
  let [part, deleted] = ["body", NaN];
  const [rows, columns] = [[...runsOf(described(state), rowOf)], new Map<number, number>()];
  for (const row of rows) {
    const table = row[0]!.paragraph.cell?.table;
    if (table !== undefined) columns.set(table, Math.max(columns.get(table) ?? 1, endOf(row)));
  }
  for (const row of rows) {
    const first = row[0]!;
    const add = (attributes: Record<string, string>) =>
      ranges.lines.push(Decoration.line({ attributes }).range(first.line.from));
    if (first.paragraph.part !== part) {
      const widget = new Words("span", "word-caption label", CAPTIONS[first.paragraph.part]);
      ranges.lines.push(Decoration.widget({ widget, block: true, side: -2 }).range(first.line.from));
    }
    if ((part = first.paragraph.part) !== "body") add({ class: "word-aside" });
    if (first.paragraph.flow !== deleted && beginsDeletedNote(first.paragraph)) {
      ranges.lines.push(deletedNote.range(first.line.from));
      deleted = first.paragraph.flow;
    }
    if (first.paragraph.flow === deleted) add({ class: "word-deleted" });
    if (first.paragraph.cell) drawRow(row, columns.get(first.paragraph.cell.table)!, ranges);
    else add(attributesOf(first, first.line.length || first.number ? "word-line" : "word-line md-blank"));
  }
  const { lines, cells, inCells } = ranges;
  return { lines: Decoration.set(lines, true), cells: Decoration.set(cells), inCells: Decoration.set(inCells) };
}

/** Whether lines have come or gone, or one has ceased or begun to be empty. */
function reshapes({ changes, startState, newDoc }: Transaction): boolean {
  let found = false;
  changes.iterChanges((from, to, start, _end, inserted) => {
    const line = startState.doc.lineAt(from);
    found ||= inserted.lines > 1 || to > line.to || !line.length || !newDoc.lineAt(start).length;
  });
  return found;
}

export const blocks = StateField.define({
  create: draw,
  update(sets, tr) {
    if (tr.effects.some((effect) => effect.is(told)) || reshapes(tr)) return draw(tr.state);
    const { lines, cells, inCells } = sets;
    return tr.docChanged
      ? { lines: lines.map(tr.changes), cells: cells.map(tr.changes), inCells: inCells.map(tr.changes) }
      : sets;
  },
  provide: (field) => [
    EditorView.decorations.from(field, ({ lines }) => lines),
    Prec.lowest(EditorView.decorations.from(field, ({ inCells }) => inCells)),
    EditorView.outerDecorations.from(field, ({ cells }) => cells),
  ],
});
