// Styles Markdown in place. Only the lines on screen are read, each alone, so the cost of a keystroke does not depend
// on the document's size. The text is never parsed as HTML: a tag is shown as the characters that it is.

import type { EditorState, Line, Range } from "@codemirror/state";
import { Decoration, type DecorationSet, type EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import { CLAUSE_NUMBER, HEADING } from "./outline";

/** Squeezed, not replaced: a browser may break a line at a replaced stretch, and would part a quote from its word. */
const hidden = Decoration.mark({ class: "md-hidden" });
const carriageReturn = Decoration.replace({});
const marker = Decoration.mark({ class: "md-marker" });
const htmlTag = Decoration.mark({ class: "md-tag" });
const number = Decoration.mark({ class: "md-number" });
const lineClass = (name: string) => Decoration.line({ class: name });

const RULE = /^\s{0,3}([-*_])\1{2,}\s*$/;
const BULLET = /^\s*[-*+] /;
const LETTERED = /^\s*\**\((?:[a-z]{1,4}|\d{1,2})\)/;

/** Each pattern's groups are the opening marker, the content and the closing marker. */
const SPANS = [
  { pattern: /(\*\*)(?=\S)((?:[^*]|\*(?!\*)){1,500}?)(?<=\S)(\*\*)/g, name: "md-strong" },
  { pattern: /(?<![*\w\\])(\*)(?=[^\s*])([^*]{1,500})(?<=\S)(\*)(?![*\w])/g, name: "md-emphasis" },
  { pattern: /(?<![\w\\])(_)(?=[^\s_])([^_]{1,500})(?<=\S)(_)(?!\w)/g, name: "md-emphasis" },
  { pattern: /(~~)(?=\S)([^~]{1,500})(?<=\S)(~~)/g, name: "md-struck" },
  { pattern: /(`)([^`]{1,500})(`)/g, name: "md-code" },
  { pattern: /(\[)([^\][]{1,300})(\]\([^\s()]{1,500}\))/g, name: "md-link" },
].map(({ pattern, name }) => ({ pattern, style: Decoration.mark({ class: name }) }));
const TAG = /<\/?[a-z][^<>]{0,200}>/gi;

class Styler {
  readonly ranges: Range<Decoration>[] = [];

  constructor(
    private readonly state: EditorState,
    private readonly editing: boolean,
  ) {}

  /** Markers show only while the caret touches what they mark. */
  private markers(from: number, to: number): Decoration {
    const { head } = this.state.selection.main;
    return this.editing && head >= from && head <= to ? marker : hidden;
  }

  block(line: Line): void {
    const add = (decoration: Decoration, length = 0) =>
      this.ranges.push(decoration.range(line.from, line.from + length));
    const start = line.text.slice(0, 200);
    const heading = HEADING.exec(start);
    const clause = CLAUSE_NUMBER.exec(start);
    if (heading) {
      add(lineClass(`md-heading md-h${Math.min(heading[1]!.length, 3)}`));
      add(this.markers(line.from, line.to), heading[0].length);
    } else if (RULE.test(start)) add(lineClass("md-rule"));
    else if (clause) {
      add(lineClass(clause[1]!.includes(".") ? "md-subclause" : "md-clause"));
      add(number, clause[0].trimEnd().length);
    } else if (LETTERED.test(start) || BULLET.test(start)) add(lineClass("md-item"));
    else if (start.startsWith(">")) add(lineClass("md-quote"));
    else if (!start.trim()) add(lineClass("md-blank"));
    if (line.text.endsWith("\r")) this.ranges.push(carriageReturn.range(line.to - 1, line.to));
  }

  inline(text: string, offset: number): void {
    for (const { pattern, style } of SPANS) {
      for (const match of text.matchAll(pattern)) {
        const from = offset + match.index;
        const to = from + match[0].length;
        const [start, end] = [from + match[1]!.length, to - match[3]!.length];
        const markers = this.markers(from, to);
        this.ranges.push(markers.range(from, start), style.range(start, end), markers.range(end, to));
      }
    }
    for (const { index, 0: tag } of text.matchAll(TAG)) {
      this.ranges.push(htmlTag.range(offset + index, offset + index + tag.length));
    }
  }
}

function style(view: EditorView, editing: boolean): DecorationSet {
  const { doc } = view.state;
  const styler = new Styler(view.state, editing);
  let last = 0;
  for (const { from, to } of view.visibleRanges) {
    for (let at = from; at <= to;) {
      const line = doc.lineAt(at);
      if (line.number > last) styler.block(line);
      last = line.number;
      // A very long line is only partly drawn, so only that part and a margin are read.
      const start = Math.max(line.from, from - 2000);
      styler.inline(doc.sliceString(start, Math.min(line.to, to + 2000)), start);
      at = line.to + 1;
    }
  }
  return Decoration.set(styler.ranges, true);
}

export const markdown = ViewPlugin.fromClass(
  class {
    decorations: DecorationSet;
    /** A page that has just opened has its caret at the title, but nobody is editing that yet. */
    private touched = false;

    constructor(view: EditorView) {
      this.decorations = style(view, false);
    }

    update(update: ViewUpdate): void {
      this.touched ||= update.selectionSet;
      // Redrawing the line under an input method would end its composition.
      if (update.view.composing) this.decorations = this.decorations.map(update.changes);
      else if (update.docChanged || update.viewportChanged || update.selectionSet || update.focusChanged) {
        this.decorations = style(update.view, this.touched && update.view.hasFocus);
      }
    }
  },
  { decorations: (plugin) => plugin.decorations },
);
