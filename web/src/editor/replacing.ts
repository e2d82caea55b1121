// What Replace does to one match: the new words take its capitals, and each takes the style of the word that it replaces.

import type { EditorState, Text } from "@codemirror/state";
import { OBJECT } from "../sync/changes";
import { shownIn } from "../word/inline";
import type { Match } from "./capitals";
import { dialect } from "./dialect";
import { readLine, type Stretch } from "./markup/read";
import { isWholeAt, readerPattern, replacementFor } from "./reading";

type Edit = Stretch & { insert: string };

const TOKENS = /[\p{L}\p{N}\p{M}]+|\s+|./gsu;
const WORD = /[\p{L}\p{N}]/u;
/** Text that has one of these is read as a whole, since it may have marks. */
const MARKS = /[*_`~[\]<|#\\]/;
/** The word beside a match lies within so many characters. */
const REACH = 40;

/** The characters that a stretch of Markdown shows, and its line ends. */
function glyphsIn(doc: Text, { from, to }: Stretch): { text: string; at?: number }[] {
  const lines = [doc.lineAt(from)];
  while (lines.at(-1)!.to < to) lines.push(doc.lineAt(lines.at(-1)!.to + 1));
  return lines.flatMap((line) => {
    const reading = readLine(line.text);
    const at = Math.max(from, line.from + reading.to);
    const end = { text: doc.sliceString(at, Math.min(to, line.to + 1)), at };
    return [...reading.glyphs(from - line.from, to - line.from, line.from), end];
  });
}

/** The words, spaces and signs that a stretch shows. */
function tokensIn({ doc }: EditorState, { from, to }: Stretch): Edit[] {
  const glyphs = dialect.isMarkdown ? glyphsIn(doc, { from, to }) : [{ text: doc.sliceString(from, to), at: from }];
  const offsets = glyphs.flatMap(({ text, at }) => text.split("").map((_, index) => at! + index));
  return Array.from(
    glyphs
      .map(({ text }) => text)
      .join("")
      .matchAll(TOKENS),
    ({ 0: insert, index }) => ({
      from: offsets[index]!,
      to: offsets[index + insert.length - 1]! + 1,
      insert,
    }),
  );
}

/** The longest row of tokens that both have, if it has a word or is at the same end of both. */
function commonRow(old: Edit[], fresh: string[]): { at: number; freshAt: number; length: number } | undefined {
  let [best, most] = [undefined as ReturnType<typeof commonRow>, 0];
  const isSame = (at: number, freshAt: number) => old[at] !== undefined && old[at].insert === fresh[freshAt];
  for (const at of old.keys())
    for (const freshAt of fresh.keys()) {
      if (!isSame(at, freshAt) || isSame(at - 1, freshAt - 1)) continue;
      let [length, words] = [0, 0];
      for (; isSame(at + length, freshAt + length); length++) words += +WORD.test(fresh[freshAt + length]!);
      const isAtEnd = at + freshAt === 0 || (at + length === old.length && freshAt + length === fresh.length);
      const worth = words + (isAtEnd ? 0.5 : 0);
      if (worth > most) [best, most] = [{ at, freshAt, length }, worth];
    }
  return best;
}

/** What is the same stays, and so keeps its author. The rest is replaced one for one, if it can be. */
function wordByWord(old: Edit[], { from, to, insert }: Edit): Edit[] {
  const fresh: string[] = insert.match(TOKENS) ?? [];
  const row = commonRow(old, fresh);
  if (!row && fresh.length === old.length)
    return old.flatMap((token, index) => (token.insert === fresh[index] ? [] : { ...token, insert: fresh[index]! }));
  if (!row) return [{ from, to, insert }];
  const [end, freshEnd] = [row.at + row.length, row.freshAt + row.length];
  const side = (tokens: Edit[], at: number, words: string[]) =>
    wordByWord(tokens, { from: tokens[0]?.from ?? at, to: tokens.at(-1)?.to ?? at, insert: words.join("") });
  return [
    ...side(old.slice(0, row.at), old[row.at]!.from, fresh.slice(0, row.freshAt)),
    ...side(old.slice(end), old[end - 1]!.to, fresh.slice(freshEnd)),
  ];
}

/** Without the plain words and spaces at each end that are the same in `found`, which is what it replaces. */
function withoutSameEnds(found: string, { from, to, insert }: Edit): Edit {
  const [old, fresh] = [found, insert].map((text): string[] => text.match(TOKENS) ?? []) as [string[], string[]];
  const isSame = (end: 0 | -1) => old.at(end) === fresh.at(end) && /^[\p{L}\p{N} ]/u.test(old.at(end) ?? "");
  for (; isSame(0); fresh.shift()) from += old.shift()!.length;
  for (; isSame(-1); fresh.pop()) to -= old.pop()!.length;
  return { from, to, insert: fresh.join("") };
}

/** In a Word file new words take the format of what they replace, or else of what is before them, which is no part of the match. */
function inMatchsFormat(state: EditorState, whole: Edit): Edit[] {
  const old = tokensIn(state, whole);
  const edits = wordByWord(old, whole);
  if (old[0] && edits[0]?.to === whole.from) edits[0] = { ...old[0], insert: edits[0].insert + old[0].insert };
  return edits;
}

/** Replace changes no note or reference, so there is nothing to do unless the new words have just what each shows. */
function aroundObjects(state: EditorState, { from, to, insert }: Edit): Edit[] | undefined {
  const at = from + state.sliceDoc(from, to).indexOf(OBJECT);
  if (at < from) return insert.includes(OBJECT) ? undefined : inMatchsFormat(state, { from, to, insert });
  // A pattern's groups bring the object itself.
  const shown = insert.includes(OBJECT) ? OBJECT : shownIn(state, at, at + 1);
  const index = insert.indexOf(shown);
  if (!shown || index < 0 || !isWholeAt(insert, index, true) || !isWholeAt(insert, index + shown.length, false))
    return undefined;
  const rest = aroundObjects(state, { from: at + 1, to, insert: insert.slice(index + shown.length) });
  return rest && [...aroundObjects(state, { from, to: at, insert: insert.slice(0, index) })!, ...rest];
}

/** As `editsFor`, for a pattern's match. `words` may have its groups, as `$1` and `$&`, and `\n` and `\t`. */
export function editsForPattern(
  state: EditorState,
  { from, to, match }: Stretch & { match: RegExpExecArray },
  words: string,
): Edit[] | undefined {
  const insert = words.replace(/\\([nrt\\])|\$([$&]|\d+)/g, (all, escaped?: string, name: string = "") => {
    if (escaped) return { n: "\n", r: "\r", t: "\t" }[escaped] ?? escaped;
    if (name === "$" || name === "&") return name === "$" ? name : match[0];
    let digits = name.length;
    while (digits && Number(name.slice(0, digits)) >= match.length) digits--;
    const group = Number(name.slice(0, digits));
    return group ? (match[group] ?? "") + name.slice(digits) : all;
  });
  const whole = { from, to, insert };
  if (!dialect.isMarkdown) return aroundObjects(state, whole);
  return MARKS.test(match[0] + insert) ? [withoutSameEnds(match[0], whole)] : wordByWord(tokensIn(state, whole), whole);
}

export function matchAt(state: EditorState, { from, to }: Stretch): Match {
  return {
    before: state.sliceDoc(Math.max(state.doc.lineAt(from).from, from - REACH), from),
    found: state.sliceDoc(from, to),
    after: state.sliceDoc(to, Math.min(state.doc.lineAt(to).to, to + REACH)),
  };
}

/** Nothing if the match has to stay. `typed` is what found it, and `cased` gives its new words. */
export function editsFor(
  state: EditorState,
  match: Stretch,
  typed: string,
  cased: (match: Match) => string,
): Edit[] | undefined {
  // A line end that stands for a space at either end of the typed words stays, in place of the new words' space.
  const [lead = "", tail = ""] = [/^\s*\n[\s>]*/, /\s*\n[\s>]*$/].map(
    (wrap) => wrap.exec(state.sliceDoc(match.from, match.to))?.[0],
  );
  const [from, to] = [match.from + lead.length, match.to - tail.length];
  const [found, old] = [state.sliceDoc(from, to), tokensIn(state, { from, to })];
  let words = cased({ ...matchAt(state, { from, to }), found: old.map(({ insert }) => insert).join("") });
  if (lead) words = words.trimStart();
  if (tail) words = words.trimEnd();
  const whole = { from, to, insert: replacementFor(found, typed, words) };
  const isExact = () => new RegExp(`^${readerPattern(typed)}$`, "iu").test(shownIn(state, from, to));
  if (!dialect.isMarkdown) return isExact() ? aroundObjects(state, whole) : undefined;
  const isPlain = !/[<[\]]/.test(found) && !MARKS.test(typed + words);
  return isPlain ? wordByWord(old, whole) : [withoutSameEnds(found, whole)];
}
