// What a line of Markdown shows and what it hides. Each line is read alone, so that the cost of a keystroke does not
// depend on the document's size. HTML is never interpreted: a tag is shown as the characters that it is.

import { type Element, type InlineContext, parser as commonMark, Strikethrough } from "@lezer/markdown";

export interface Stretch {
  from: number;
  to: number;
}

export type Kind = "bold" | "italic" | "struck" | "code" | "link";

/** A pair of marks. One that is in a text has the offsets at which its first mark begins and its second ends. */
export interface Span extends Partial<Stretch> {
  kind: Kind;
  open: string;
  close: string;
}

/** The spans around a character, the outermost first. */
export type Look = readonly Span[];

/** A character that is seen. */
export interface Glyph {
  text: string;
  look: Look;
  /** Where it is, if it is in a text. */
  at?: number;
  /** A hidden backslash is before it. */
  escaped?: boolean;
}

export interface Mark extends Stretch {
  role: "heading" | "open" | "close" | "escape";
}

/** A longer line is shown and edited as its source, since reading it anew for each key would take too long. */
export const LONGEST_LINE = 50_000;

const HEADING = /^#{1,6} (?=\s*\S)/;
const CELLS = /\|+(?:\\.?|[^|\\])*/gs;
const KINDS: Record<string, Kind> = {
  StrongEmphasis: "bold",
  Emphasis: "italic",
  Strikethrough: "struck",
  InlineCode: "code",
  Link: "link",
};
const FACTOR = String.raw`\p{Lu}\p{L}{0,40}`;
/** At least so many factors, with no lone star at their far end, as italics would have. */
const before = (least: number) => String.raw`(?<!\p{L}|(?<![*\d])\*)(?:${FACTOR}\*){${least - 1},8}${FACTOR}`;
const after = (least: number) => String.raw`${FACTOR}(?:\*${FACTOR}){${least - 1},8}(?!\p{L}|\*(?![*\d]))`;
/** In a contract these are text. The export to Word reads them alike. */
const LITERALS = [
  // Blanks to fill in: ___, the __th day, [__], $__ and __/__/2027
  /_{4,}|(?<=[\d$£€([])___|(?<=[.:#"'])___(?=[\])%,.:;"'])|_+(?=(?:st|nd|rd|th)\b|\/)/,
  /(?<=^|[\s([{“$£€/-]|_[.:,])_+(?=[\])}”%,.:;-])/,
  // Products: 12*30, L*W*H and Rate*Hours*Uplift
  /(?<=[a-zA-Z\d)])\*(?=\d)|(?<=\d)\*(?=[a-zA-Z(])/,
  new RegExp(String.raw`(?<=${before(2)})\*(?=${after(1)})|(?<=${before(1)})\*(?=${after(2)})`, "u"),
  // A redaction, and brackets that no parenthesis follows
  /\[\*+\](?!\()|\[(?!(?:\\.|[^[\]\\]|\[[^[\]]*\])*\]\()|\](?!\()/,
];
const LITERAL = new RegExp(LITERALS.map(({ source }) => source).join("|"), "uy");
const LITERAL_STARTS = new Set([..."_*[]"].map((character) => character.charCodeAt(0)));

function skipLiteral({ text, offset }: InlineContext, next: number, at: number): number {
  LITERAL.lastIndex = at - offset;
  return LITERAL_STARTS.has(next) && LITERAL.test(text) ? offset + LITERAL.lastIndex : -1;
}

/** Other words in parentheses, as in `[4](b)`, make no link. */
export function isAddress(text: string): boolean {
  return /^<?(?:#|\.{0,2}\/|[a-z]{2,}:\S|\S*\w\.[a-z]{2})/i.test(text.trim());
}

const parser = commonMark.configure([
  Strikethrough,
  { remove: ["Image", "Entity"], parseInline: [{ name: "Literal", before: "Emphasis", parse: skipLiteral }] },
]);

/** The parser's declarations leave out the children of its elements. */
type Branch = Element & { children: Branch[] };

/** Offsets are from the start of the text that was read. */
export class Reading {
  /** As in `## `, or empty. */
  readonly heading: string;
  /** In order. */
  readonly hidden: Mark[] = [];
  readonly spans: Required<Span>[] = [];
  readonly tags: Stretch[] = [];
  /** Where the line is without a byte order mark or a carriage return. */
  readonly from: number;
  readonly to: number;

  constructor(readonly text: string) {
    this.from = text.startsWith("\uFEFF") ? 1 : 0;
    this.to = text.length - (text.endsWith("\r") ? 1 : 0);
    const source = text.length > LONGEST_LINE ? "" : text.slice(0, this.to);
    this.heading = HEADING.exec(source.slice(this.from))?.[0] ?? "";
    const start = this.from + this.heading.length;
    if (this.heading) this.hidden.push({ from: this.from, to: start, role: "heading" });
    // Blanked, so that the parser's offsets are those of the text. No pair of marks spans two cells.
    if (/[*_~`[<\\]/.test(source))
      for (const { 0: part, index } of (" ".repeat(start) + source.slice(start)).matchAll(
        source[0] === "|" ? CELLS : /.+/gs,
      ))
        this.take(parser.parseInline(part, index) as Branch[]);
  }

  private take(elements: Branch[]): void {
    for (const { type, from, to, children } of elements) {
      const { name } = parser.nodeSet.types[type]!;
      const kind = KINDS[name];
      const closer = kind === "link" ? this.addressOf(children) : children.at(-1);
      if (name === "Escape") this.hidden.push({ from, to: from + 1, role: "escape" });
      else if (name === "HTMLTag") this.tags.push({ from, to });
      else if (kind && closer) {
        const start = children[0]!.to;
        this.spans.push({
          kind,
          from,
          to,
          open: this.text.slice(from, start),
          close: this.text.slice(closer.from, to),
        });
        this.hidden.push({ from, to: start, role: "open" });
        this.take(children.slice(1, children.indexOf(closer)));
        this.hidden.push({ from: closer.from, to, role: "close" });
      } else this.take(children);
    }
  }

  /** The bracket that ends a link's words, if it has both words and an address. */
  private addressOf(children: Branch[]): Branch | undefined {
    const marks = children.filter(({ type }) => parser.nodeSet.types[type]!.name === "LinkMark");
    const hasWords = marks.length === 4 && marks[0]!.to < marks[1]!.from;
    return hasWords && isAddress(this.text.slice(marks[2]!.to, marks[3]!.from)) ? marks[1] : undefined;
  }

  /** Italics that begin within a word or a number. Whoever types or pastes such stars means a product. */
  get products(): Span[] {
    return this.spans.filter(({ open, from }) => open === "*" && /[\p{L}\p{N})\]%]/u.test(this.text[from - 1] ?? ""));
  }

  /** Those that begin in a stretch of the text. All their offsets are moved by `offset`. */
  glyphs(from = 0, to = Infinity, offset = 0): Glyph[] {
    const glyphs: Glyph[] = [];
    let [at, look, opened, escaped] = [this.from, [] as Look, 0, false];
    const takeUpTo = (end: number) => {
      at = Math.max(at, from);
      for (const text of this.text.slice(at, Math.min(end, to))) {
        glyphs.push({ text, look, at: at + offset, escaped });
        [at, escaped] = [at + text.length, false];
      }
    };
    for (const mark of this.hidden) {
      takeUpTo(mark.from);
      [at, escaped] = [mark.to, mark.role === "escape" && mark.to >= from];
      if (mark.role === "close") look = look.slice(0, -1);
      if (mark.role !== "open") continue;
      const span = this.spans[opened++]!;
      look = [...look, { ...span, from: span.from + offset, to: span.to + offset }];
    }
    takeUpTo(this.to);
    return glyphs;
  }

  /** The marks between the two characters that are seen on each side of an offset, and the stretch that they fill. */
  gapAt(at: number): Stretch & { marks: Mark[] } {
    const { hidden } = this;
    at = Math.max(this.from, Math.min(at, this.to));
    let first = hidden.findIndex(({ from, to }) => from <= at && at <= to);
    if (first < 0) return { from: at, to: at, marks: [] };
    let last = first;
    while (hidden[first - 1]?.to === hidden[first]!.from) first--;
    while (hidden[last + 1]?.from === hidden[last]!.to) last++;
    return { from: hidden[first]!.from, to: hidden[last]!.to, marks: hidden.slice(first, last + 1) };
  }
}

/** The lines on screen are read again after each key, and so is the one that was edited. */
const recent = new Map<string, Reading>();
const RECENT_CHARS = 500_000;
let recentChars = 0;

export function readLine(text: string): Reading {
  if (text.length > LONGEST_LINE) return new Reading(text);
  let reading = recent.get(text);
  if (reading) return reading;
  if ((recentChars += text.length) > RECENT_CHARS) {
    recent.clear();
    recentChars = text.length;
  }
  recent.set(text, (reading = new Reading(text)));
  return reading;
}

/** Equal for spans that style alike, and so become one where they meet. */
export function styleOf({ kind, close }: Span): string {
  return kind === "link" ? close : kind;
}

export function has(look: Look, style: string): boolean {
  return look.some((span) => styleOf(span) === style);
}

const isWithin = (one: Look, other: Look) => !one.length || one.every((span) => has(other, styleOf(span)));

export function isSameLook(one: Look, other: Look): boolean {
  return isWithin(one, other) && isWithin(other, one);
}

/** A look that can be used elsewhere than where it was read. */
export function unplaced(look: Look): Look {
  return look.map(({ kind, open, close }) => ({ kind, open, close }));
}

export function isSpace({ text }: Glyph): boolean {
  return !text.trim();
}

/** The index of the first glyph that is seen otherwise in the two, or -1. A space looks the same in any style. */
export function firstDifference(one: Glyph[], other: Glyph[]): number {
  const index = one.findIndex((glyph, index) => {
    const { text, look } = other[index] ?? {};
    return glyph.text !== text || !(isSpace(glyph) || isSameLook(glyph.look, look!));
  });
  return index < 0 && other.length > one.length ? one.length : index;
}
