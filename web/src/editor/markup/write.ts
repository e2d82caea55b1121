// Writes styled characters as a line of Markdown that reads back as just those. Whatever came from a text says where
// it stood there, so that the edit which makes the line can leave it alone.

import {
  firstDifference,
  type Glyph,
  has,
  isSpace,
  type Kind,
  LONGEST_LINE,
  type Look,
  Reading,
  type Span,
  styleOf,
} from "./read";

/** A mark or a glyph. */
export interface Token<Source extends Glyph = Glyph> {
  text: string;
  at?: number;
  glyph?: Source;
}

export const BOLD: Span = { kind: "bold", open: "**", close: "**" };
export const ITALIC: Span = { kind: "italic", open: "_", close: "_" };
export const STRUCK: Span = { kind: "struck", open: "~~", close: "~~" };

export function linkTo(address: string): Span {
  const escaped = address.replace(/[\s()<>\\|]/g, (it) =>
    /[()]/.test(it) ? `%2${it === "(" ? 8 : 9}` : encodeURI(it),
  );
  return { kind: "link", open: "[", close: `](${escaped})` };
}

const PUNCTUATION = /[\p{P}\p{S}]/u;
/** What is escaped when characters that are meant to be seen would pair up, from the least that may do to all. */
const ESCAPES = ["", "#", "*", "_", "`", "~", "[]", "\\", "#*_`~[]\\"];
/** Each try reads all that was written. */
const MOST_TRIES = 20;

/**
 * Stars that meet can pair otherwise than meant. So a pair keeps the marks that it had, or else has stars, or
 * underscores where they may stand. Of two that cross, the longer is whole, unless the other is `outside`.
 */
interface Manner {
  marks?: "*" | "_";
  outside?: Kind;
}

const MANNERS: Manner[] = ([undefined, "bold", "italic", "struck"] as const).flatMap((outside) =>
  ([undefined, "*", "_"] as const).map((marks) => ({ marks, outside })),
);

const isLetter = (glyph?: Glyph) => glyph !== undefined && !isSpace(glyph) && !PUNCTUATION.test(glyph.text);
const isEmphasis = ({ kind }: Span) => kind !== "link" && kind !== "code";
const linkOf = (glyph?: Glyph) => glyph?.look.find(({ kind }) => kind === "link")?.close;

class Writer<Source extends Glyph> {
  readonly tokens: Token<Source>[] = [];
  /** The glyphs with the styles that could be written. */
  readonly written: Glyph[] = [];

  constructor(
    private readonly glyphs: Source[],
    private readonly escapes: string,
    private readonly manner: Manner,
  ) {
    this.stretch(0, glyphs.length, []);
  }

  escaping(more: string): Writer<Source> {
    return new Writer(this.glyphs, this.escapes + more, this.manner);
  }

  private stretch(from: number, to: number, outer: Look): void {
    for (let at = from; at < to;) {
      let best: { span: Span; end: number } | undefined;
      for (const span of this.glyphs[at]!.look) {
        if (has(outer, styleOf(span))) continue;
        const end = this.reach(span, at, from, to, outer);
        const rank = (span: Span, end: number) =>
          end + (span.kind === this.manner.outside ? to : span.kind === "link" && span.from === undefined ? 0.5 : 0);
        if (end > at && (!best || rank(span, end) > rank(best.span, best.end))) best = { span, end };
      }
      if (best) this.wrap(styleOf(best.span), at, best.end, outer);
      else this.glyph(at, outer);
      at = best?.end ?? at + 1;
    }
  }

  /** Where a span that opens at `at` would close, within a stretch. That is `at` if it cannot open there. */
  private reach(span: Span, at: number, from: number, to: number, outer: Look): number {
    const { glyphs } = this;
    const style = styleOf(span);
    if (has(outer, "code")) return at;
    // Emphasis has no space just inside a mark, nor punctuation if a letter, or to some parsers an emoji, is outside.
    const refuses = (inside: Glyph, outside?: Glyph) =>
      isEmphasis(span) &&
      (isSpace(inside) ||
        ((isLetter(outside) || outside?.text.length === 2) &&
          (!isLetter(inside) || inside.look.some((it) => !isEmphasis(it) && !has(outer, styleOf(it))))));
    if (refuses(glyphs[at]!, at > from ? glyphs[at - 1] : undefined)) return at;
    // Nothing can be styled inside code, so it ends where another style begins.
    const fits = ({ look }: Glyph) =>
      has(look, style) &&
      (span.kind !== "code" || look.every((it) => it.kind === "code" || has(glyphs[at]!.look, styleOf(it))));
    let end = at;
    while (end < to && fits(glyphs[end]!)) end++;
    const { outside } = this.manner;
    if (outside && outside !== span.kind && !has(outer, outside) && end < to && has(glyphs[end]!.look, outside))
      while (end > at && has(glyphs[end - 1]!.look, outside)) end--;
    const splitsLink = () => isEmphasis(span) && linkOf(glyphs[end]) && linkOf(glyphs[end]) === linkOf(glyphs[end - 1]);
    const inLink = outer.some(({ kind }) => kind === "link");
    while (end > at && (refuses(glyphs[end - 1]!, end < to ? glyphs[end] : undefined) || (!inLink && splitsLink())))
      end--;
    const hidesOthers = span.kind === "code" && glyphs[at]!.look.some((it) => this.goesAround(it, at, from, to, outer));
    return hidesOthers ? at : end;
  }

  private goesAround(span: Span, at: number, from: number, to: number, outer: Look): boolean {
    return span.kind !== "code" && !has(outer, styleOf(span)) && this.reach(span, at, from, to, outer) > at;
  }

  private wrap(style: string, from: number, to: number, outer: Look): void {
    const { glyphs } = this;
    const spans = glyphs.slice(from, to).map(({ look }) => look.find((span) => styleOf(span) === style)!);
    const placed = spans.filter((span) => span.from !== undefined);
    const [first, last] = [placed[0] ?? spans[0]!, placed.at(-1)];
    let { open, close } = first;
    // An underscore is no mark within a word, nor beside a line to fill in.
    const joins = [from - 1, to].some((at) => isLetter(glyphs[at]));
    const meets = [from - 1, from, to - 1, to].some((at) => glyphs[at]?.text === "_");
    const touches = this.tokens.at(-1)?.text.startsWith("_");
    const mark = joins || meets || touches ? "*" : (this.manner.marks ?? open[0]!);
    if (/^[*_]/.test(open)) open = close = mark.repeat(open.length);
    this.tokens.push({ text: open, at: first.from });
    this.stretch(from, to, [...outer, first]);
    this.tokens.push({ text: close, at: last && last.to! - last.close.length });
  }

  private glyph(index: number, look: Look): void {
    const glyph = this.glyphs[index]!;
    const { text, at } = glyph;
    if (!has(look, "code") && (glyph.escaped || this.needsEscape(index)))
      this.tokens.push({ text: "\\", at: glyph.escaped && at !== undefined ? at - 1 : undefined });
    this.tokens.push({ text, at, glyph });
    this.written.push({ text, look });
  }

  private needsEscape(index: number): boolean {
    const { text } = this.glyphs[index]!;
    if (!this.escapes.includes(text)) return false;
    const [before, after] = [this.glyphs[index - 1], this.glyphs[index + 1]];
    if (text === "#") return !before;
    const isBlank = () => joined(this.glyphs.slice(Math.max(0, index - 3), index + 4)).includes("____");
    if (text === "_" && ((isLetter(before) && isLetter(after)) || isBlank())) return false;
    return !"*_~".includes(text) || [before, after].some((it) => it && !isSpace(it));
  }
}

export function joined(tokens: readonly Token[]): string {
  let line = "";
  for (const { text } of tokens) line += text;
  return line;
}

/** The index of the first glyph that would not read as it was written, or -1. */
function misread(parts: Writer<Glyph>[], heading: string): number {
  const reading = new Reading(heading + parts.map(({ tokens }) => joined(tokens)).join(""));
  const written = parts.length > 1 ? parts.flatMap(({ written }) => written) : parts[0]!.written;
  return reading.heading === heading ? firstDifference(written, reading.glyphs()) : 0;
}

/** The first way that reads right. Where there is none, styles are given up, from the place that none gets past. */
function firstRight<Source extends Glyph>(
  glyphs: Source[],
  heading: string,
  ways: (glyphs: Source[]) => Iterable<Writer<Source>[]>,
): Writer<Source>[] {
  for (let tries = 0; ; tries++) {
    let [furthest, first] = [0, undefined as Writer<Source>[] | undefined];
    for (const way of ways(glyphs)) {
      const wrong = misread(way, heading);
      if (wrong < 0) return way;
      [furthest, first] = [Math.max(furthest, wrong), first ?? way];
    }
    if (!glyphs.some(isMarked)) return first!;
    glyphs = tries < MOST_TRIES ? withoutStyleAt(glyphs, furthest) : glyphs.map(plain);
  }
}

function* escapesFor(glyphs: Glyph[]): Iterable<string> {
  for (const escapes of ESCAPES) if (!escapes || glyphs.some(({ text }) => escapes.includes(text))) yield escapes;
}

/** Plain spaces part a line into phrases, whose marks do not meet. Each gets a manner of its own. */
function phrasesOf<Source extends Glyph>(glyphs: Source[]): Writer<Source>[] {
  const phrases: Source[][] = [[]];
  for (const [index, glyph] of glyphs.entries()) {
    phrases.at(-1)!.push(glyph);
    if (isSpace(glyph) && !glyph.look.length && glyphs[index + 1]) phrases.push([]);
  }
  function* ways(phrase: Source[]) {
    for (const escapes of escapesFor(phrase)) for (const manner of MANNERS) yield [new Writer(phrase, escapes, manner)];
  }
  return phrases.flatMap((phrase) => {
    if (!phrase.some(({ look }) => look.length)) return new Writer(phrase, "", {});
    for (const way of ways(phrase)) if (misread(way, "") < 0) return way;
    // Closing all emphasis at each space keeps the trouble to one word.
    const bare = (glyph: Source) => ({ ...glyph, look: glyph.look.filter((span) => !isEmphasis(span)) });
    const isTangled = phrase.some((glyph) => isSpace(glyph) && glyph.look.some(isEmphasis));
    return isTangled ? phrasesOf(phrase.map((it) => (isSpace(it) ? bare(it) : it))) : firstRight(phrase, "", ways);
  });
}

/**
 * What follows `heading` on the line. The characters read back the same. Where Markdown has no way to give some of
 * them their style, as for a bold full stop between two letters, those go without.
 */
export function writeLine<Source extends Glyph>(glyphs: Source[], heading = ""): Token<Source>[] {
  if (glyphs.length > LONGEST_LINE) return glyphs.map((glyph) => ({ text: glyph.text, at: glyph.at, glyph }));
  function* ways(line: Source[]) {
    yield [new Writer(line, "", {})];
    const phrases = phrasesOf(line);
    for (const escapes of escapesFor(line)) yield escapes ? phrases.map((it) => it.escaping(escapes)) : phrases;
  }
  const parts = firstRight(glyphs, heading, ways);
  return parts.length > 1 ? parts.flatMap(({ tokens }) => tokens) : parts[0]!.tokens;
}

const isMarked = (glyph?: Glyph) => glyph !== undefined && (glyph.look.length > 0 || glyph.escaped === true);
const plain = <Source extends Glyph>(glyph: Source): Source => ({ ...glyph, look: [], escaped: false });

/** Takes the innermost style, or else the escape, off the nearest word that has one. */
function withoutStyleAt<Source extends Glyph>(glyphs: Source[], at: number): Source[] {
  let distance = 0;
  while (!isMarked(glyphs[at + distance]) && !isMarked(glyphs[at - distance])) distance++;
  const index = isMarked(glyphs[at + distance]) ? at + distance : at - distance;
  const { look } = glyphs[index]!;
  const span = look.findLast(isEmphasis) ?? look.at(-1);
  if (!span) return glyphs.with(index, plain(glyphs[index]!));
  const style = styleOf(span);
  let [from, to] = [index, index];
  const goesOn = (glyph?: Glyph) => glyph && has(glyph.look, style) && !(isEmphasis(span) && isSpace(glyph));
  for (to++; goesOn(glyphs[to]);) to++;
  while (goesOn(glyphs[from - 1])) from--;
  return glyphs.map((glyph, index) =>
    index < from || index >= to ? glyph : { ...glyph, look: glyph.look.filter((it) => styleOf(it) !== style) },
  );
}
