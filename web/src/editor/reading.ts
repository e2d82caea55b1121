// Patterns that find words as a reader sees them, and replacements that keep the emphasis around them whole.

/** Markdown's marks and the invisible characters, which may stand between any two that are seen. */
const UNSEEN = String.raw`[*_\x60\xAD\u200B-\u200F\u202A-\u202E\u2060-\u2069\uFEFF]{0,6}`;
const LOOK_ALIKES = ["'‘’‚‛′ʼ", '"“”„‟″', "-‐‑‒–—―−"];
const BLANK = String.raw`[^\S\r\n]`;
const WRAP = String.raw`${BLANK}*\r?\n(?:>|${BLANK})*`;
const UNSPACED = /[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}-]/u;
const LIGATURES: Record<string, string> = { ffi: "ﬃ", ffl: "ﬄ", ff: "ﬀ", fi: "ﬁ", fl: "ﬂ", "...": "…" };

const escaped = (text: string) => text.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&");

function patternOf(piece: string): string {
  if (/^\s/.test(piece)) return `(?:${WRAP}|${BLANK}+)`;
  const alike = LOOK_ALIKES.find((marks) => marks.includes(piece));
  if (alike) return `[${alike}]`;
  const forms = new Set([piece.normalize("NFC"), piece.normalize("NFD"), LIGATURES[piece.toLowerCase()] ?? piece]);
  return `(?:${[...forms].map(escaped).join("|")})`;
}

/** A regular expression for `words` in any style of quotation mark, emphasis, wrapping or Unicode form. */
export function readerPattern(words: string): string {
  const plain = words.normalize("NFC").replace(/[ﬀ-ﬄ…]/g, (ligature) => ligature.normalize("NFKC"));
  const pieces = plain.match(/\s+|f(?:f[il]?|[il])(?!\p{M})|\.\.\.|\P{M}\p{M}*/giu) ?? [];
  const joint = (before: string, after: string) =>
    UNSPACED.test(before) && /\S/.test(after) ? `${UNSEEN}(?:${WRAP})?` : UNSEEN;
  const parts = pieces.map((piece, at) => (at ? joint(pieces[at - 1]!, piece) : "") + patternOf(piece));
  return parts.length ? `${parts.join("")}(?!\\p{M})` : "";
}

/** What takes the place of `found`: `words`, with the marks whose other halves are outside it. */
export function replacementFor(found: string, typed: string, words: string): string {
  if (/[*_`]/.test(typed)) return words;
  const opening: string[] = [];
  let closing = "";
  for (const { 0: mark, index } of found.matchAll(/[*_`]+/g)) {
    if (opening.at(-1) === mark) opening.pop();
    else if (/[\s(["“‘]/.test(found[index - 1] ?? " ")) opening.push(mark);
    else closing += mark;
  }
  const apostrophe = found.includes("’") ? "’" : "'";
  const styled = /[“”]/.test(found) ? words.replace(/(?<=^|[\s([])"/g, "“").replaceAll('"', "”") : words;
  const kept = styled.replace(/(?<=\p{L})'/gu, apostrophe);
  return kept ? opening.join("") + kept + closing : closing + opening.join("");
}
