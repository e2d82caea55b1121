// Patterns that find words as a reader sees them, and their replacements.

import { OBJECT } from "../sync/changes";
import { dialect } from "./dialect";
import { readLine, type Stretch } from "./markup/read";
import { CLAUSE_NUMBER, ITEM } from "./outline";
import { isBound, VALUE_CONTEXT } from "./values";

const ADDRESS = String.raw`\([^\s()]+\)`;
const LINK_OPENS = String.raw`\[(?=[^\][]+\]${ADDRESS})`;
const LINK_CLOSES = String.raw`\]${ADDRESS}`;
/** One that only styles its words, as in retract-prose's links.rs. */
const TAG = String.raw`<\/?(?:a|abbr|b|em|font|i|ins|mark|span|strong|u)(?: [^<>=\n]*=[^<>\n]*)?>`;
const TAGS = new RegExp(TAG, "gi");
/** This many underscores or more are seen: they are a line to fill in. */
const LINE = "____";
/** One of Markdown's marks, a tag or an invisible character. Those may stand between any two that are seen. */
const UNSEEN = String.raw`[*_\x60\xAD\u200B-\u200F\u202A-\u202E\u2060-\u2069\uFEFF]|${LINK_OPENS}|${LINK_CLOSES}|${TAG}`;
const LONE_MARKS = /(\d\n?\*+(?=\n?\d)|_{4,})|[*_]/g;
const LINKS = new RegExp(String.raw`\[([^\][]+)${LINK_CLOSES}`, "g");
const PIECES = new RegExp(String.raw`\s+|${LINE}+|f(?:f[il]?|[il])(?!\p{M})|\.\.\.|\P{M}\p{M}*`, "giu");
const LOOK_ALIKES = ["'‘’‚‛′ʼ", '"“”„‟″', "-‐‑‒–—―−"];
const BLANK = String.raw`[^\S\r\n]`;
const WRAP = String.raw`${BLANK}*\r?\n(?:>|${BLANK})*`;
const QUOTED = /^[\s>]*/;
/** A heading, a table's row or a rule. */
const STANDS_ALONE = /^(?:#{1,6} |\|.*\||([-*=])\1{2,}\s*$)/;
const CITES = /(?:\b(?:clause|section|paragraph|article|item)s?|§)\s*$/i;
const RUNS_ON = /[^\s.:;!?*_](?<![;,] (?:and|or))[\s*_]{0,8}$/;
const SHOWN_ADDRESS = /\b(?:[a-z]{2,9}:\/\/|mailto:|www\.)[^\s<>|[\]]+|(?<![\w.+-])[\w.+-]+@[\w-]+(?:\.[\w-]+)+/gi;
/** What a link's definition or a tag points to, also without a host. */
const TARGET = /(?<=^ {0,3}\[[^\]^]{1,200}\]: {0,4})(?=#|\S*(?:\/|\w\.[a-z]{2}))\S+|(?<=\b(?:src|href)=["'])[^\s"']+/gi;
const LONGEST_ADDRESS = 500;
const UNSPACED = /[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}-]/u;
const LIGATURES: Record<string, string> = { ffi: "ﬃ", ffl: "ﬄ", ff: "ﬀ", fi: "ﬁ", fl: "ﬂ", "...": "…" };

const escaped = (text: string) => text.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&");

/** Signs that are typed without a word mean just those, but a keyboard's quotation marks stand for all styles. */
const isLiteral = (typed: string) => !/[\p{L}\p{N}'"]/u.test(typed);

/** Spaces at either end of the typed words. Several find no fewer, and only one that is beside a word finds a wrap. */
function edgeOf(spaces: string, isAlone: boolean): string {
  return spaces.length > 1 || isAlone || !dialect.isMarkdown ? `${BLANK}{${spaces.length},}` : `(?:${BLANK}+|${WRAP})`;
}

function patternOf(piece: string, literally = false): string {
  if (/^\s/.test(piece)) return `(?:${WRAP}|${BLANK}+)`;
  // A line finds the whole of any that is at least as long.
  if (piece.startsWith(LINE)) return `(?<!_)${piece}+(?!_)`;
  const alike = LOOK_ALIKES.find((marks) => marks.includes(piece));
  if (alike && !literally) return `[${alike}]`;
  const forms = new Set([piece.normalize("NFC"), piece.normalize("NFD"), LIGATURES[piece.toLowerCase()] ?? piece]);
  return `(?:${[...forms].map(escaped).join("|")})`;
}

/** A sign may have a hidden backslash before it. Of two backslashes the first always is one, which leaves no choice. */
function escapeOf(piece: string): string {
  if (piece === "\\") return String.raw`(?:\\(?=\\)|(?!\\\\))`;
  return /^[!-/:-@[-`{-~]/.test(piece) ? String.raw`\\?` : "";
}

/**
 * A regular expression for `words` in any style of quotation mark, emphasis, wrapping or Unicode form. With `mayBeObjects`,
 * a Word file's object stands for any of them, and the caller must check what it shows.
 */
export function readerPattern(words: string, mayBeObjects = false): string {
  const plain = words.normalize("NFC").replace(/[ﬀ-ﬄ…]/g, (ligature) => ligature.normalize("NFKC"));
  const pieces = plain.match(PIECES) ?? [];
  const joint = (before: string, after: string) => {
    // A typed mark takes the first that fits. With a choice, the tries would double with each one.
    const isMark = new RegExp(`^(?:${UNSEEN}|[[\\]<])`).test(after);
    const unseen = `(?:(?!${LINE}${isMark ? `|${patternOf(after)}` : ""})(?:${UNSEEN}))*`;
    return UNSPACED.test(before) && /\S/.test(after) ? `${unseen}(?:${WRAP})?` : unseen;
  };
  const bare = (piece: string, at: number) => {
    if (piece.trim()) return patternOf(piece, isLiteral(plain));
    if (at === 0 || at === pieces.length - 1) return edgeOf(piece, pieces.length === 1);
    return dialect.isMarkdown ? patternOf(piece) : `${BLANK}+`;
  };
  // An object goes on standing for later pieces only if it is within the match.
  const orObject = (piece: string, at: number) => `(?:${bare(piece, at)}|${OBJECT}${at ? `|(?<=${OBJECT})` : ""})`;
  if (!dialect.isMarkdown) return pieces.map(mayBeObjects ? orObject : bare).join("\xAD?");
  const parts = pieces.map(
    (piece, at) => (at ? joint(pieces[at - 1]!, piece) + escapeOf(piece) : "") + bare(piece, at),
  );
  return parts.length ? `${parts.join("")}(?!\\p{M})` : "";
}

/** What a line has that is not its words, in order. */
function marksOf(line: string): Stretch[] {
  if (!dialect.isMarkdown) return [];
  if (line !== marked.line) {
    const tags = [...line.matchAll(TAGS)].map(({ 0: tag, index }) => ({ from: index, to: index + tag.length }));
    marked = { line, marks: [...readLine(line).hidden, ...tags].sort((one, other) => one.from - other.from) };
  }
  return marked.marks;
}
/** The last line that was asked about, since a line can have many matches. */
let marked = { line: "", marks: [] as Stretch[] };

/** The mark that an offset in a line is inside of, and not just beside. */
export function markAround(line: string, at: number): Stretch | undefined {
  return marksOf(line).find(({ from, to }) => from < at && at < to);
}

/** Whether a whole word or number may `start`, or else end, at an offset in a line, as a reader sees that. */
export function isWholeAt(line: string, at: number, start: boolean): boolean {
  const [marks, reach] = [marksOf(line), 4 * VALUE_CONTEXT];
  let [before, after, from, to] = ["", "", at, at];
  for (let index = marks.findLastIndex((mark) => mark.from < at); before.length < reach && from > 0; index--) {
    before = line.slice(Math.max(marks[index]?.to ?? 0, from - reach), from) + before;
    from = marks[index]?.from ?? 0;
  }
  for (let index = marks.findIndex((mark) => mark.to > at); after.length < reach && to < line.length; index++) {
    const mark = index < 0 ? undefined : marks[index];
    after += line.slice(to, Math.min(mark?.from ?? line.length, to + reach));
    to = mark?.to ?? line.length;
  }
  // As at the peer, marks without a partner part no word either. A blank does, and so does the star of 12*30.
  const bare = `${before}\n${after}`.replace(LONE_MARKS, (_marks, product?: string) => product ?? "").split("\n");
  return isBound(before, after, start) && isBound(bare[0]!, bare[1]!, start);
}

/** Whether the end of one line only wraps a paragraph that goes on in the next. */
export function isWrapped(upper: string, lower: string): boolean {
  const depth = (line: string) => QUOTED.exec(line)![0].split(">").length;
  const [above, below] = [upper.replace(QUOTED, ""), lower.replace(QUOTED, "")];
  if (!above || !below) return false;
  if (depth(lower) > depth(upper) || STANDS_ALONE.test(above) || STANDS_ALONE.test(below)) return false;
  const marker = [CLAUSE_NUMBER, ITEM].find((kind) => kind.test(below));
  // A number in mid-sentence is no marker, unless the line above has one of its kind.
  return !marker || CITES.test(above) || (!marker.test(above) && RUNS_ON.test(above) && !/^\s*[-*+] /.test(below));
}

/** Whether a stretch of a line is a word or less of an address that shows. */
export function isInAddress(line: string, { from, to }: Stretch): boolean {
  if (/\s|\w\.[a-z]{2}|\w@\w|\/\//i.test(line.slice(from, to))) return false;
  const start = Math.max(0, from - LONGEST_ADDRESS);
  const near = line.slice(start, to + LONGEST_ADDRESS);
  return [...near.matchAll(SHOWN_ADDRESS), ...near.matchAll(TARGET)].some(
    ({ 0: address, index }) => start + index <= from && to <= start + index + address.length,
  );
}

/** The tags in a text whose partners are outside it: those that close, and those that open. */
function loneTags(text: string): [string, string] {
  const [closing, opening]: [string[], string[]] = [[], []];
  for (const [tag] of text.matchAll(TAGS)) {
    if (tag[1] !== "/") opening.push(tag);
    else if (!opening.pop()) closing.push(tag);
  }
  return [closing.join(""), opening.join("")];
}

/**
 * What takes the place of `found`: `words`, in its style of quotation mark. A whole link stays if its words do, unless
 * its marks were typed, and so does a tag whose partner is outside. The editor keeps all other marks paired, as in any edit.
 */
export function replacementFor(found: string, typed: string, words: string): string {
  if (!typed.includes("["))
    for (const [link, linked] of found.matchAll(LINKS)) words = words.replace(linked!, () => link);
  const seen = found.replace(TAGS, "");
  const apostrophe = seen.includes("’") ? "’" : "'";
  const styled =
    /[“”]/.test(seen) && !isLiteral(typed) ? words.replace(/(?<=^|[\s([])"/g, "“").replaceAll('"', "”") : words;
  const kept = styled.replace(/(?<=\p{L})'/gu, apostrophe);
  const [closing, opening] = typed.includes("<") ? ["", ""] : loneTags(found);
  return closing ? kept + closing + opening : opening + kept;
}
