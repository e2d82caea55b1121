// Patterns that find words as a reader sees them, and their replacements.

const ADDRESS = String.raw`\([^\s()]+\)`;
const LINK_OPENS = String.raw`\[(?=[^\][]+\]${ADDRESS})`;
const LINK_CLOSES = String.raw`\]${ADDRESS}`;
/** This many underscores or more are seen: they are a line to fill in. */
const LINE = "____";
const EMPHASIS = String.raw`[*\x60]|_(?!_{0,3}(?<=${LINE}))`;
/** One of Markdown's marks or an invisible character. Those may stand between any two that are seen. */
const UNSEEN = String.raw`[*_\x60\xAD\u200B-\u200F\u202A-\u202E\u2060-\u2069\uFEFF]|${LINK_OPENS}|${LINK_CLOSES}`;
const LINKS = new RegExp(String.raw`\[([^\][]+)${LINK_CLOSES}`, "g");
const PIECES = new RegExp(String.raw`\s+|${LINE}+|f(?:f[il]?|[il])(?!\p{M})|\.\.\.|\P{M}\p{M}*`, "giu");
const LOOK_ALIKES = ["'‘’‚‛′ʼ", '"“”„‟″', "-‐‑‒–—―−"];
const BLANK = String.raw`[^\S\r\n]`;
const WRAP = String.raw`${BLANK}*\r?\n(?:>|${BLANK})*`;
const UNSPACED = /[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}-]/u;
const LIGATURES: Record<string, string> = { ffi: "ﬃ", ffl: "ﬄ", ff: "ﬀ", fi: "ﬁ", fl: "ﬂ", "...": "…" };
const LETTER = String.raw`[\p{Alphabetic}\p{N}\p{M}]`;
const IN_WORD = String.raw`(?:${EMPHASIS}|\xAD|${LINK_OPENS}|${LINK_CLOSES})*`;
const INSIDE_WORD = new RegExp(`(?<=${LETTER}(${IN_WORD}))(${IN_WORD})${LETTER}`, "uy");

const escaped = (text: string) => text.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&");

function patternOf(piece: string): string {
  if (/^\s/.test(piece)) return `(?:${WRAP}|${BLANK}+)`;
  // A line finds the whole of any that is at least as long.
  if (piece.startsWith(LINE)) return `(?<!_)${piece}+(?!_)`;
  const alike = LOOK_ALIKES.find((marks) => marks.includes(piece));
  if (alike) return `[${alike}]`;
  const forms = new Set([piece.normalize("NFC"), piece.normalize("NFD"), LIGATURES[piece.toLowerCase()] ?? piece]);
  return `(?:${[...forms].map(escaped).join("|")})`;
}

/** A regular expression for `words` in any style of quotation mark, emphasis, wrapping or Unicode form. */
export function readerPattern(words: string): string {
  const plain = words.normalize("NFC").replace(/[ﬀ-ﬄ…]/g, (ligature) => ligature.normalize("NFKC"));
  const pieces = plain.match(PIECES) ?? [];
  const joint = (before: string, after: string) => {
    // A typed mark takes the first that fits. With a choice, the tries would double with each one.
    const isMark = new RegExp(`^(?:${UNSEEN}|[[\\]])`).test(after);
    const unseen = `(?:(?!${LINE}${isMark ? `|${patternOf(after)}` : ""})(?:${UNSEEN}))*`;
    return UNSPACED.test(before) && /\S/.test(after) ? `${unseen}(?:${WRAP})?` : unseen;
  };
  const parts = pieces.map((piece, at) => (at ? joint(pieces[at - 1]!, piece) : "") + patternOf(piece));
  return parts.length ? `${parts.join("")}(?!\\p{M})` : "";
}

/** Whether a reader sees a letter or a digit on both sides of an offset in a line. */
export function isInsideWord(line: string, at: number): boolean {
  INSIDE_WORD.lastIndex = at;
  const marks = INSIDE_WORD.exec(line)?.slice(1).join("");
  // A star without a partner is seen, as in 12*30.
  return marks !== undefined && (marks !== "*" || line.replaceAll("**", "").split("*").length % 2 === 1);
}

/**
 * What takes the place of `found`: `words`, in its style of quotation mark. A whole link stays if its words do, unless
 * its marks were typed. The editor keeps all other marks paired, as in any edit.
 */
export function replacementFor(found: string, typed: string, words: string): string {
  if (!typed.includes("["))
    for (const [link, linked] of found.matchAll(LINKS)) words = words.replace(linked!, () => link);
  const apostrophe = found.includes("’") ? "’" : "'";
  const styled = /[“”]/.test(found) ? words.replace(/(?<=^|[\s([])"/g, "“").replaceAll('"', "”") : words;
  return styled.replace(/(?<=\p{L})'/gu, apostrophe);
}
