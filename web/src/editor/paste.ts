// A paste from a web page or a word processor. Its plain text lacks list numbers, headings and emphasis, which a
// contract needs, so those are read from its HTML and written as Markdown. Nothing of the HTML ever reaches the page.

import { EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";

const BLOCKS =
  /^(address|article|aside|blockquote|d[dlt]|div|figcaption|figure|footer|h[1-6r]|header|li|main|nav|[ou]l|p|pre|section|table|tr)$/;
const UNSEEN = /^(head|script|style|template|title|noscript)$/;
const ROMAN = { m: 1000, cm: 900, d: 500, cd: 400, c: 100, xc: 90, l: 50, xl: 40, x: 10, ix: 9, v: 5, iv: 4, i: 1 };
const LIST_TYPES: Record<string, string> = { a: "lower-alpha", A: "upper-alpha", i: "lower-roman", I: "upper-roman" };
const DIGITS = { super: "⁰¹²³⁴⁵⁶⁷⁸⁹", sub: "₀₁₂₃₄₅₆₇₈₉" };

interface Look {
  bold: boolean;
  italic: boolean;
  struck: boolean;
  script?: keyof typeof DIGITS;
  /** Spaces and line ends are meant. */
  verbatim: boolean;
  heading: boolean;
  /** The lists that it is inside. */
  indent: string;
}

function styleOf(element: Element, property: string): string | undefined {
  return (element instanceof HTMLElement && element.style.getPropertyValue(property)) || undefined;
}

function numeral(n: number, type: string): string {
  let text = "";
  if (n < 1 || n > 3999 || !/roman|alpha|latin/.test(type)) return String(n);
  if (type.includes("roman")) {
    for (const [letters, value] of Object.entries(ROMAN)) for (; n >= value; n -= value) text += letters;
  } else for (; n > 0; n = Math.floor((n - 1) / 26)) text = String.fromCharCode(97 + ((n - 1) % 26)) + text;
  return type.includes("upper") ? text.toUpperCase() : text;
}

/** A raised or lowered word, such as a footnote's mark, in a form that does not join the one before it. */
function scripted(word: string, script: keyof typeof DIGITS): string {
  if (/^\d[\d,]*$/.test(word)) return word.replace(/\d/g, (digit) => DIGITS[script][Number(digit)]!);
  const joins = /^[-+−–±]?[\p{L}\p{N}]|^[-+−]$/u.test(word) && !/^(st|nd|rd|th)$/.test(word);
  return joins ? (script === "super" ? `^${word}^` : `~${word}~`) : word;
}

function scriptOf(element: Element): Look["script"] {
  const align = styleOf(element, "vertical-align");
  if (element.localName === "sup" || align === "super") return "super";
  return element.localName === "sub" || align === "sub" ? "sub" : undefined;
}

function lookOf(element: Element, outer: Look): Look {
  const tag = element.localName;
  const [weight, slant, space] = ["font-weight", "font-style", "white-space-collapse"].map((name) =>
    styleOf(element, name),
  );
  return {
    indent: outer.indent,
    bold: weight ? /^(bold|[6-9]00)/.test(weight) : outer.bold || tag === "b" || tag === "strong",
    italic: slant ? slant !== "normal" : outer.italic || tag === "i" || tag === "em",
    struck:
      outer.struck ||
      /^(del|s|strike)$/.test(tag) ||
      /line-through/.test(styleOf(element, "text-decoration-line") ?? ""),
    script: scriptOf(element) ?? outer.script,
    verbatim: space ? space.startsWith("preserve") : outer.verbatim || tag === "pre",
    heading: outer.heading || /^h[1-6]$/.test(tag),
  };
}

class Writer {
  text = "";
  /** It has written something that plain text would lack. */
  marked = false;
  /** Without some of that, the plain text would say something else. */
  essential = false;
  /** The numbered lists inside which it begins, the outermost first, each with the number that it got. */
  readonly starts: number[] = [];
  /** Owed before the next word: line ends, then what begins the line, or else spaces. */
  private breaks = 0;
  private lead = "";
  private spaces = "";
  private markers = "";

  /** `given` are the numbers at which those lists are known to start. */
  constructor(private readonly given: number[]) {}

  /** Markers close before spaces and line ends, and open after them. */
  private word(word: string, { bold, italic, struck, script, heading, indent }: Look): void {
    const shown = script ? scripted(word, script) : word;
    const markers = (struck ? "~~" : "") + (bold && !heading ? "**" : "") + (italic ? "_" : "");
    const fresh = this.breaks > 0 || !this.text;
    const switching = fresh || markers !== this.markers;
    if (switching) this.close();
    if (fresh) this.text += "\n".repeat(this.text ? this.breaks : 0) + (this.lead || indent);
    this.text += this.spaces + (switching ? markers : "") + shown;
    this.essential ||= struck || shown !== word;
    this.marked ||= Boolean(markers || this.lead);
    [this.breaks, this.lead, this.spaces, this.markers] = [0, "", "", markers];
  }

  close(): void {
    this.text += [...this.markers].reverse().join("");
    this.markers = "";
  }

  private endLine(breaks: number): void {
    // An item's first paragraph starts on the line of its number.
    if (!this.lead) this.breaks = Math.max(this.breaks, breaks);
    this.spaces = "";
  }

  private words(text: string, look: Look): void {
    for (const [piece] of text.matchAll(/\n|[^\S\n]+|\S+/g)) {
      if (piece.trim()) this.word(piece, look);
      else if (piece === "\n" && look.verbatim) this.endLine(this.breaks + 1);
      else if (look.verbatim || piece.includes("\u00a0")) this.spaces += piece;
      else if (this.text && !this.breaks) this.spaces ||= " ";
    }
  }

  private list(list: Element, look: Look): void {
    const items = [...list.children].filter((child) => child.localName === "li");
    const step = list.hasAttribute("reversed") ? -1 : 1;
    let n = parseInt(list.getAttribute("start") ?? "") || (step < 0 ? items.length : 1);
    const style = (element: Element) =>
      styleOf(element, "list-style-type") ?? LIST_TYPES[element.getAttribute("type") ?? ""];
    const typeOf = (item: Element) => style(item) ?? style(list) ?? "";
    const isNumbered = (item: Element) => list.localName === "ol" && !typeOf(item).includes("none");
    if (!this.text && items[0] && isNumbered(items[0]) && !items[0].hasAttribute("value"))
      this.starts.push((n = this.given[this.starts.length] ?? n));
    let indent = look.indent;
    for (const child of list.children) {
      if (child.localName !== "li") {
        // Some word processors put a nested list after its item, not inside it.
        this.node(child, { ...look, indent });
        continue;
      }
      n = parseInt(child.getAttribute("value") ?? "") || n;
      const type = typeOf(child);
      const marker = isNumbered(child) ? `${numeral(n, type)}. ` : type.includes("none") ? "" : "- ";
      n += step;
      this.endLine(1);
      this.lead = (this.lead || look.indent) + marker;
      indent = look.indent + " ".repeat(marker.length);
      this.node(child, { ...look, indent });
      this.lead = "";
    }
  }

  node(node: Node, outer: Look): void {
    if (node instanceof Text) return this.words(node.data, outer);
    if (!(node instanceof Element) || UNSEEN.test(node.localName) || styleOf(node, "display") === "none") return;
    const [tag, look] = [node.localName, lookOf(node, outer)];
    if (tag === "br") return this.endLine(this.breaks + 1);
    if (/^t[dh]$/.test(tag) && node.previousElementSibling)
      [this.spaces, this.marked] = [`${this.spaces.replaceAll(" ", "")}\t`, true];
    const tight = outer.indent || /^(div|li|tr|d[dt])$/.test(tag);
    const breaks = !BLOCKS.test(tag) || node.parentElement?.closest("td, th") ? 0 : tight ? 1 : 2;
    if (breaks) this.endLine(breaks);
    else if (BLOCKS.test(tag) && !this.breaks) this.spaces ||= " ";
    if (look.heading && !outer.heading && !this.lead) this.lead = `${"#".repeat(Number(tag[1]))} `;
    if (tag === "ol" || tag === "ul") this.list(node, look);
    else for (const child of node.childNodes) this.node(child, look);
    if (look.heading && !outer.heading) this.lead = "";
    if (breaks) this.endLine(breaks);
  }
}

/** Whether every letter and digit of `plain` is in `rich`, in order. */
function holdsAll(rich: string, plain: string): boolean {
  let at = 0;
  rich = rich.normalize("NFKD");
  for (const [character] of plain.normalize("NFKD").matchAll(/[\p{L}\p{N}]/gu))
    if (!(at = rich.indexOf(character, at) + 1)) return false;
  return true;
}

/** Nothing if the plain text is as good, or has words that the HTML lacks. */
function markdownOf(html: string, plain: string, given: number[] = []): { text: string; starts: number[] } | undefined {
  const writer = new Writer(given);
  const look = { bold: false, italic: false, struck: false, verbatim: false, heading: false, indent: "" };
  writer.node(new DOMParser().parseFromString(html, "text/html").body, look);
  writer.close();
  // Text that has Markdown's markers already comes from a source editor, which only coloured it.
  const wanted = writer.essential || (writer.marked && !/\*\*\S|^#{1,6} /m.test(plain));
  if (!wanted || !holdsAll(writer.text, plain)) return undefined;
  const lead = /^[^\S\n]*/.exec(plain.includes("\n") ? "" : plain)![0];
  return { text: lead + writer.text + plain.slice(plain.trimEnd().length), starts: writer.starts };
}

/** A paste that begins inside a numbered list. Browsers do not say how many items came before, so it waits to be told. */
export interface ListPaste {
  view: EditorView;
  starts: number[];
  textFrom: (starts: number[]) => string;
}

export const listPaste = signal<ListPaste | undefined>(undefined);

export function insertPaste(view: EditorView, text: string): void {
  view.dispatch(view.state.replaceSelection(text), { userEvent: "input.paste", scrollIntoView: true });
}

export const richPaste = EditorView.domEventHandlers({
  paste({ clipboardData }, view) {
    const [html, plain] = ["text/html", "text/plain"].map((type) => clipboardData?.getData(type) ?? "");
    const rich = html && !view.state.readOnly ? markdownOf(html, plain!) : undefined;
    if (!rich) return false;
    const textFrom = (starts: number[]) => markdownOf(html!, plain!, starts)?.text ?? plain!;
    if (rich.starts.length) listPaste.value = { view, starts: rich.starts, textFrom };
    else insertPaste(view, rich.text);
    return true;
  },
});
