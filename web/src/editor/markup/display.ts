// Styles Markdown in place, and hides its marks. Only the lines on screen are read.

import type { EditorState, Line, Range } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import { CLAUSE_NUMBER, ITEM } from "../outline";
import { addressOf } from "./format";
import { besideCaret } from "./pairing";
import { type Kind, type Reading, readLine } from "./read";
import { styleTables, UNDER_HEADINGS } from "./tables";

const markClass = (name: string) => Decoration.mark({ class: name });
const lineClass = (name: string) => Decoration.line({ class: name });
/** Squeezed, not replaced: a browser may break a line at a replaced stretch, and would part a quote from its word. */
const hidden = markClass("md-hidden");
const carriageReturn = Decoration.replace({});
const htmlTag = markClass("md-tag");
const number = markClass("md-number");
const STYLES: Record<Exclude<Kind, "link">, Decoration> = {
  bold: markClass("md-strong"),
  italic: markClass("md-emphasis"),
  struck: markClass("md-struck"),
  code: markClass("md-code"),
};

const RULE = /^\s{0,3}([-*_])\1{2,}\s*$/;

function styleBlock(line: Line, { heading }: Reading, ranges: Range<Decoration>[]): void {
  const add = (decoration: Decoration, length = 0) => ranges.push(decoration.range(line.from, line.from + length));
  const start = line.text.slice(0, 200);
  const clause = CLAUSE_NUMBER.exec(start);
  if (heading) add(lineClass(`md-heading md-h${Math.min(heading.length - 1, 3)}`));
  else if (RULE.test(start) || UNDER_HEADINGS.test(start)) add(lineClass("md-rule"));
  else if (clause) {
    add(lineClass(clause[1]!.includes(".") ? "md-subclause" : "md-clause"));
    add(number, clause[0].trimEnd().length);
  } else if (ITEM.test(start)) add(lineClass("md-item"));
  else if (start.startsWith(">")) add(lineClass("md-quote"));
  else if (!start.trim()) add(lineClass("md-blank"));
  if (line.text.endsWith("\r")) ranges.push(carriageReturn.range(line.to - 1, line.to));
}

function styleInline(line: Line, reading: Reading, ranges: Range<Decoration>[]): void {
  const add = (decoration: Decoration, from: number, to: number) =>
    ranges.push(decoration.range(line.from + from, line.from + to));
  for (const { from, to } of reading.hidden) add(hidden, from, to);
  for (const { from, to } of reading.tags) add(htmlTag, from, to);
  for (const span of reading.spans) {
    const link = () => Decoration.mark({ class: "md-link", attributes: { title: addressOf(span) } });
    add(span.kind === "link" ? link() : STYLES[span.kind], span.from + span.open.length, span.to - span.close.length);
  }
}

function style({ state, viewport }: EditorView) {
  const ranges: Range<Decoration>[] = [];
  for (let at = viewport.from; at <= viewport.to;) {
    const line = state.doc.lineAt(at);
    const reading = readLine(line.text);
    styleBlock(line, reading, ranges);
    styleInline(line, reading, ranges);
    at = line.to + 1;
  }
  const cells = styleTables(state, viewport, ranges);
  return { inline: Decoration.set(ranges, true), cells: Decoration.set(cells) };
}

export const display = ViewPlugin.fromClass(
  class {
    sets: { inline: DecorationSet; cells: DecorationSet };
    private isStale = false;

    constructor(view: EditorView) {
      this.sets = style(view);
    }

    update({
      view,
      changes,
      docChanged,
      viewportChanged,
      transactions,
      state,
      startState,
      selectionSet,
    }: ViewUpdate): void {
      const isOnRule = ({ doc, selection }: EditorState) => UNDER_HEADINGS.test(doc.lineAt(selection.main.head).text);
      this.isStale ||= docChanged || viewportChanged || (selectionSet && [state, startState].some(isOnRule));
      // Redrawing the line under an input method would end its composition.
      if (view.composing && !transactions.some((tr) => tr.annotation(besideCaret))) {
        this.sets = { inline: this.sets.inline.map(changes), cells: this.sets.cells.map(changes) };
      } else if (this.isStale) [this.sets, this.isStale] = [style(view), false];
    }
  },
  {
    decorations: ({ sets }) => sets.inline,
    // Outermost, so that nothing else that is drawn in a cell splits it.
    provide: (plugin) => EditorView.outerDecorations.of((view) => view.plugin(plugin)?.sets.cells ?? Decoration.none),
  },
);
