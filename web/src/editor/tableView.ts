// CodeMirror takes a line's text to run down the screen in order. In a table's row it runs down each cell in turn, so
// there the browser says where a point or a step leads.

import { EditorSelection, type SelectionRange } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { dialect } from "./dialect";
import { cellsOf } from "./markup/tables";

interface Point {
  x: number;
  y: number;
}

const EDGE_PX = 8;
const [ROW, CELL] = [".word-row, .md-row", ".word-cell, .md-cell"];

export class TableView extends EditorView {
  /** The offset at a point, if that is level with a row. */
  private inRow({ x, y }: Point): number | undefined {
    const holds = (box: DOMRect) => box.top <= y && y < box.bottom;
    const row = [...this.contentDOM.querySelectorAll(ROW)].find((row) => holds(row.getBoundingClientRect()));
    if (!row) return undefined;
    const cells = [...row.querySelectorAll(CELL)];
    const cell = cells.find((cell) => x < cell.getBoundingClientRect().right) ?? cells.at(-1)!;
    const paragraphs = [...cell.querySelectorAll(".word-paragraph")];
    const paragraph = paragraphs.find((it) => y < it.getBoundingClientRect().bottom) ?? paragraphs.at(-1) ?? cell;
    const [box, line] = [paragraph.getBoundingClientRect(), this.state.doc.lineAt(this.posAtDOM(paragraph))];
    const { from, to } = (paragraph === cell && cellsOf(line)[cells.indexOf(cell)]?.words) || line;
    const within = (value: number, least: number, most: number) => Math.max(least, Math.min(value, most));
    const caret = document.caretPositionFromPoint(
      within(x, box.left + 1, box.right - 1),
      within(y, box.top + 1, box.bottom - 1),
    );
    const isInside = caret && paragraph.contains(caret.offsetNode);
    return isInside ? within(this.posAtDOM(caret.offsetNode, caret.offset), from, to) : from;
  }

  override posAtCoords(point: Point, precise: false): number;
  override posAtCoords(point: Point): number | null;
  override posAtCoords(point: Point, precise?: false): number | null {
    return this.inRow(point) ?? super.posAtCoords(point, precise!);
  }

  override posAndSideAtCoords(point: Point, precise: false): { pos: number; assoc: -1 | 1 };
  override posAndSideAtCoords(point: Point): { pos: number; assoc: -1 | 1 } | null;
  override posAndSideAtCoords(point: Point, precise?: false): { pos: number; assoc: -1 | 1 } | null {
    const pos = this.inRow(point);
    return pos === undefined ? super.posAndSideAtCoords(point, precise!) : { pos, assoc: this.sideAt(pos) };
  }

  /** The start of a cell's line is also the end of the cell before. */
  private sideAt(at: number): -1 | 1 {
    return at === this.state.doc.lineAt(at).from ? 1 : -1;
  }

  private cursorAt(at: number): SelectionRange {
    return EditorSelection.cursor(at, this.sideAt(at));
  }

  /** The caret's box and its cell's, if it is in one. */
  private boxesAt({ head }: SelectionRange) {
    const caret = this.coordsAtPos(head, this.sideAt(head));
    if (!caret) return undefined;
    const { node } = this.domAtPos(head, this.sideAt(head));
    const element = node instanceof Element ? node : node.parentElement!;
    if (!element.closest(ROW)) return undefined;
    const cell = element.closest(CELL);
    const content = new Range();
    content.selectNodeContents(cell ?? element);
    const { left, right, top } = cell?.getBoundingClientRect() ?? caret;
    return {
      caret,
      cell: {
        left,
        right,
        top: top + EDGE_PX / 2,
        bottom: cell ? content.getBoundingClientRect().bottom : caret.bottom,
      },
    };
  }

  override moveVertically(start: SelectionRange, forward: boolean, distance?: number): SelectionRange {
    const boxes = distance ? undefined : this.boxesAt(start);
    const caret = boxes?.caret ?? this.coordsAtPos(start.head);
    let to = boxes ? this.lineBlockAt(start.head) : undefined;
    if (boxes) {
      const y = forward ? boxes.caret.bottom + 2 * EDGE_PX : boxes.caret.top - 2 * EDGE_PX;
      const at = boxes.cell.top < y && y < boxes.cell.bottom ? this.inRow({ x: boxes.caret.left, y }) : undefined;
      if (at !== undefined) return this.cursorAt(at);
    }
    const plain = to
      ? this.cursorAt(forward ? Math.min(to.to + 1, this.state.doc.length) : Math.max(to.from - 1, 0))
      : super.moveVertically(start, forward, distance);
    if (!caret || !(boxes ?? this.boxesAt(plain))) return plain;
    to = this.lineBlockAt(plain.head);
    // The line under a Markdown table's headings is folded away.
    if (to.height < EDGE_PX && to.to < this.state.doc.length) to = this.lineBlockAt(forward ? to.to + 1 : to.from - 1);
    const y = this.documentTop + (forward ? to.top + EDGE_PX : to.bottom - 2 * EDGE_PX);
    return this.cursorAt(this.posAtCoords({ x: caret.left, y }) ?? plain.head);
  }

  override moveToLineBoundary(start: SelectionRange, forward: boolean, includeWrap = true): SelectionRange {
    const boxes = this.boxesAt(start);
    if (!boxes) return super.moveToLineBoundary(start, forward, includeWrap);
    const line = this.state.doc.lineAt(start.head);
    const point = {
      x: forward ? boxes.cell.right - 1 : boxes.cell.left,
      y: (boxes.caret.top + boxes.caret.bottom) / 2,
    };
    const cell = dialect.isMarkdown && cellsOf(line).findLast(({ from }) => from < start.head);
    const { from, to } = cell ? cell.words : line;
    return this.cursorAt((includeWrap ? this.inRow(point) : undefined) ?? (forward ? to : from));
  }
}
