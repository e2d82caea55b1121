// A paste from a web page or a word processor. Its plain text lacks list numbers, headings, emphasis, links and the
// places of merged cells, which a contract needs, so those are read from its HTML and written as Markdown. Nothing of
// the HTML ever reaches the page. See journal/editor-paste.md.

import { EditorView, ViewPlugin } from "@codemirror/view";
import { signal } from "@preact/signals";
import { notify, warn } from "../../ui/notices";
import { borderAt } from "../markup/places";
import { type Glyph, has, isSpace, readLine, styleOf } from "../markup/read";
import { rowAt } from "../markup/tables";
import { joined, writeLine } from "../markup/write";
import { checked } from "./check";
import { type Block, convert, type Passage, type Piece } from "./convert";
import { tableLines } from "./tables";

const DIGITS = { super: "⁰¹²³⁴⁵⁶⁷⁸⁹", sub: "₀₁₂₃₄₅₆₇₈₉" };

/** A raised or lowered word, such as a footnote's mark, in a form that does not join the one before it. */
function scripted(word: string, script: keyof typeof DIGITS): string {
  if (/^\d[\d,]*$/.test(word)) return word.replace(/\d/g, (digit) => DIGITS[script][Number(digit)]!);
  const joins = /^[-+−–±]?[\p{L}\p{N}]|^[-+−]$/u.test(word) && !/^(st|nd|rd|th)$/.test(word);
  return joins ? (script === "super" ? `^${word}^` : `~${word}~`) : word;
}

function shown({ text, script }: Piece): string {
  return script ? text.replace(/\S+/g, (word) => scripted(word, script)) : text;
}

function lineOf({ lead, pieces }: Passage): string {
  const glyphs: Glyph[] = [];
  for (const piece of pieces) {
    // The space before a piece has only the styles that are on both its sides.
    let look = piece.look.filter((span) => has(glyphs.at(-1)?.look ?? [], styleOf(span)));
    for (const text of shown(piece)) {
      if (text.trim()) look = [...piece.look];
      glyphs.push({ text, look });
    }
  }
  while (glyphs.length && isSpace(glyphs.at(-1)!)) glyphs.pop();
  // Behind any other lead, a first `#` is no mark either way.
  return lead + joined(writeLine(glyphs, /^#+ $/.test(lead) ? lead : ""));
}

function linesOf(block: Block): string[] {
  if (!Array.isArray(block)) return [lineOf(block)];
  const rows = block.map((row) => row.map(({ pieces }) => lineOf({ lead: "", pieces }).replaceAll("\t", " ").trim()));
  return tableLines(rows);
}

/** A browser's copy does not tell that a list was numbered as `1.1` or `(a)`, but the list's own words may. */
function citesOtherNumbers(text: string): boolean {
  const has = (pattern: string) => new RegExp(pattern, "im").test(text);
  return [String.raw`\d+\.\d`, String.raw`[\d.]*\([a-z]+\)`].some(
    (form) => has(String.raw`(?:clause|section|paragraph|item)s?\s${form}`) && !has(String.raw`^[ #*]*${form}`),
  );
}

/** Nothing if the plain text is better. */
export function markdownOf(html: string, plain: string, given: number[] = []) {
  plain = plain.replace(/\r\n?/g, "\n");
  const converted = convert(html, given);
  // Text that has Markdown's marks and no paragraphs of its own comes from a source editor, which only coloured it.
  const isSource = !/<(?:p|h\d|li|table)[\s>]/i.test(html) && /\*\*[^\s*\]].*\*\*|^#{1,6} |\]\(http/m.test(plain);
  const isEssential = (piece: Piece) => piece.hidden.length || has(piece.look, "struck") || shown(piece) !== piece.text;
  const pieces = converted.blocks.flat(2).flatMap(({ pieces }) => pieces);
  if (isSource && !converted.hidden.length && !pieces.some(isEssential)) return undefined;
  const { blocks, numbered } = plain.trim() ? checked(converted, plain) : { blocks: converted.blocks, numbered: false };
  const text = blocks
    .flatMap(linesOf)
    .join("\n")
    .replace(/\n{3,}/g, "\n\n")
    .replace(converted.starts.length ? /^\s+/ : /^\n+/, "")
    .trimEnd();
  const isTable = Array.isArray(blocks.at(-1));
  const end = plain.slice(plain.trimEnd().length);
  const isGuess = !numbered && pieces.some(({ isMarker, text }) => isMarker && /\w/.test(text));
  const lacksNumbers = converted.lacksNumbers || (isGuess && citesOtherNumbers(text));
  return {
    text: text + (isTable ? end.replace(/[^\n]/g, "") : end),
    starts: numbered ? [] : converted.starts,
    lacksNumbers,
  };
}

/** A paste that begins inside a numbered list. Browsers do not say how many items came before, so it waits to be told. */
export interface ListPaste {
  view: EditorView;
  starts: number[];
  textFrom: (starts: number[]) => string;
}

export const listPaste = signal<ListPaste | undefined>(undefined);

/** A table's first and last rows get lines of their own. In another table, its rows join those. */
export function insertPaste(view: EditorView, text: string): void {
  const { doc, selection } = view.state;
  const [from, to] = [borderAt(doc, selection.main.from), borderAt(doc, selection.main.to)];
  if (!rowAt(doc, from)) {
    if (/^\|.*\|\n/.test(text) && doc.sliceString(doc.lineAt(from).from, from).trim()) text = `\n\n${text}`;
    if (/\n\|.*\|\n?$/.test(text) && doc.sliceString(to, doc.lineAt(to).to).trim()) text = `${text.trimEnd()}\n\n`;
  }
  view.dispatch(view.state.replaceSelection(text), { userEvent: "input.paste", scrollIntoView: true });
}

/** Text with no emphasis, link or heading is not Markdown, so its backslashes and stars must show. Nothing if they all do. */
function withBackslashes(plain: string): string | undefined {
  if (!/[\\*]/.test(plain)) return undefined;
  const lines = plain.split(/\r\n?|\n/).map(readLine);
  const isMarkdown = lines.some(({ heading, spans, products }) => heading || spans.length > products.length);
  if (isMarkdown || lines.every(({ hidden }) => !hidden.length)) return undefined;
  return lines.map(({ text }) => joined(writeLine([...text].map((text) => ({ text, look: [] }))))).join("\n");
}

const MARKDOWN = "text/markdown";

/** The editor's own copies say that they are Markdown. This hears of them after the editor has filled the clipboard. */
const ownCopies = ViewPlugin.define(({ dom }) => {
  for (const name of ["copy", "cut"] as const)
    dom.addEventListener(name, ({ clipboardData: data }) => data?.setData(MARKDOWN, data.getData("text/plain")));
  return {};
});

const pastes = EditorView.domEventHandlers({
  paste({ clipboardData }, view) {
    if (!clipboardData || clipboardData.types.includes(MARKDOWN) || view.state.readOnly) return false;
    const [html, plain] = [clipboardData.getData("text/html"), clipboardData.getData("text/plain")];
    const rich = html ? markdownOf(html, plain) : undefined;
    const text = rich?.text ?? withBackslashes(plain);
    if (text === undefined) return false;
    if (rich?.lacksNumbers)
      warn(
        "That page draws its own clause numbers, and a copy does not have them. Check the numbers of what you pasted.",
      );
    const textFrom = (starts: number[]) => markdownOf(html, plain, starts)!.text;
    if (rich?.starts.length) listPaste.value = { view, starts: rich.starts, textFrom };
    else if (text) insertPaste(view, text);
    else notify("Nothing was pasted: the copy has no text that shows. Ctrl-Shift-V pastes any bare text.");
    return true;
  },
});

export const richPaste = [ownCopies, pastes];
