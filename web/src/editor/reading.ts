// Patterns that find words as a reader sees them, and replacements that keep the emphasis around them whole.

const ADDRESS = String.raw`\([^\s()]+\)`;
const LINK_OPENS = String.raw`\[(?=[^\][]+\]${ADDRESS})`;
const LINK_CLOSES = String.raw`\]${ADDRESS}`;
/** This many underscores or more are seen: they are a line to fill in. */
const LINE = "____";
const EMPHASIS = String.raw`[*\x60]|_(?!_{0,3}(?<=${LINE}))`;
/** One of Markdown's marks or an invisible character. Those may stand between any two that are seen. */
const UNSEEN = String.raw`[*_\x60\xAD\u200B-\u200F\u202A-\u202E\u2060-\u2069\uFEFF]|${LINK_OPENS}|${LINK_CLOSES}`;
/** A whole link with its words, or half of one, or a mark of emphasis. */
const MARKS = new RegExp(String.raw`\[([^\][]+)${LINK_CLOSES}|\[|${LINK_CLOSES}|(?:${EMPHASIS})+`, "g");
const OPEN_AT_END = new RegExp(String.raw`(?<=^|[\s("“‘])(?:${EMPHASIS}|\[)+$`);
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

/** The length of what closes `mark` at the start of `text`, or 0. */
function closerLength(mark: string, text: string): number {
  if (mark === "[") return new RegExp(`^${LINK_CLOSES}`).exec(text)?.[0].length ?? 0;
  return text.startsWith([...mark].reverse().join("")) ? mark.length : 0;
}

/**
 * What takes the place of `found`: `words`, with the marks whose other halves are outside it. A whole link stays if
 * its words do. Marks that would be left around nothing go, so it also takes `left` and `right` of the text beside it.
 */
export function replacementFor([before, found, after]: [string, string, string], typed: string, words: string) {
  const [opening, closing]: [string[], string[]] = [[], []];
  const typedMarks = typed.replace(new RegExp(`${LINE}+`, "g"), "");
  for (const { 0: mark, 1: linked, index } of found.matchAll(MARKS)) {
    // The user has seen a mark that they typed, and the replacement says what becomes of it.
    if (typedMarks.includes(mark[0]!)) continue;
    if (linked) words = words.replace(linked, () => mark);
    else if (mark === "[") opening.push(mark);
    else if (mark[0] === "]") closing.push(mark);
    else if (opening.at(-1) === mark) opening.pop();
    else if (/[\s(["“‘]/.test(found[index - 1] ?? " ")) opening.push(mark);
    else closing.push(mark);
  }
  const apostrophe = found.includes("’") ? "’" : "'";
  const styled = /[“”]/.test(found) ? words.replace(/(?<=^|[\s([])"/g, "“").replaceAll('"', "”") : words;
  const kept = styled.replace(/(?<=\p{L})'/gu, apostrophe);
  if (kept && !closing.length) return { insert: opening.join("") + kept, left: 0, right: 0 };
  let [left, right] = [0, 0];
  const takesCloser = (mark?: string) => {
    const length = mark ? closerLength(mark, after.slice(right)) : 0;
    right += length;
    return length > 0;
  };
  // Two stretches with like marks become one.
  while (opening[0] && opening[0] !== "[" && opening[0] === closing.at(-1)) {
    opening.shift();
    closing.pop();
  }
  while (takesCloser(opening.at(-1))) opening.pop();
  const open = kept ? [] : [...(OPEN_AT_END.exec(before)?.[0] ?? "")];
  for (let rest = closing.join(""); open.length; left++) {
    const mark = open.pop()!;
    const length = closerLength(mark, rest);
    if (!length && (rest || opening.length || !takesCloser(mark))) break;
    closing.splice(0, Infinity, (rest = rest.slice(length)));
  }
  // A mark opens nothing before a space.
  const spaces = opening.length ? /^ */.exec(after.slice(right))![0] : "";
  return { insert: kept + closing.join("") + spaces + opening.join(""), left, right: right + spaces.length };
}
