// What Replace does to one match: the new words take its capitals, and each takes the style of the word that it replaces.

import type { EditorState } from "@codemirror/state";
import { OBJECT } from "../sync/changes";
import { shownIn } from "../word/inline";
import type { Match } from "./capitals";
import { dialect } from "./dialect";
import { readLine, type Stretch } from "./markup/read";
import { isWholeAt, readerPattern, replacementFor } from "./reading";

type Edit = Stretch & { insert: string };

const TOKENS = /[\p{L}\p{N}\p{M}]+|\s+|./gsu;
/** The word beside a match lies within so many characters. */
const REACH = 40;

/** The words, spaces and signs that a stretch of one line shows. */
function tokensIn({ doc }: EditorState, { from, to }: Stretch): Edit[] {
  const line = doc.lineAt(from);
  const glyphs = dialect.isMarkdown
    ? readLine(line.text).glyphs(from - line.from, to - line.from, line.from)
    : [{ text: doc.sliceString(from, to), at: from }];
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

/** What is the same at each end stays. The rest is replaced one for one, if it can be. */
function wordByWord(old: Edit[], { from, to, insert }: Edit): Edit[] {
  const fresh: string[] = insert.match(TOKENS) ?? [];
  if (fresh.length === old.length)
    return old.flatMap((token, index) => (token.insert === fresh[index] ? [] : { ...token, insert: fresh[index]! }));
  const isSame = (end: 0 | -1) => old.length > 1 && fresh.length > 1 && old.at(end)!.insert === fresh.at(end);
  if (isSame(0)) return wordByWord(old.slice(1), { from: old[1]!.from, to, insert: fresh.slice(1).join("") });
  if (isSame(-1))
    return wordByWord(old.slice(0, -1), { from, to: old.at(-2)!.to, insert: fresh.slice(0, -1).join("") });
  return [{ from, to, insert }];
}

/** Replace changes no note or reference, so there is nothing to do unless the new words have just what each shows. */
function aroundObjects(state: EditorState, { from, to, insert }: Edit): Edit[] | undefined {
  const at = from + state.sliceDoc(from, to).indexOf(OBJECT);
  if (at < from) return wordByWord(tokensIn(state, { from, to }), { from, to, insert });
  const shown = shownIn(state, at, at + 1);
  const index = insert.indexOf(shown);
  if (!shown || index < 0 || !isWholeAt(insert, index, true) || !isWholeAt(insert, index + shown.length, false))
    return undefined;
  const rest = aroundObjects(state, { from: at + 1, to, insert: insert.slice(index + shown.length) });
  return rest && [...aroundObjects(state, { from, to: at, insert: insert.slice(0, index) })!, ...rest];
}

/** Nothing if the match has to stay. `typed` is what found it, and `cased` gives its new words. */
export function editsFor(
  state: EditorState,
  { from, to }: Stretch,
  typed: string,
  cased: (match: Match) => string,
): Edit[] | undefined {
  const [found, old] = [state.sliceDoc(from, to), tokensIn(state, { from, to })];
  const words = cased({
    before: state.sliceDoc(Math.max(state.doc.lineAt(from).from, from - REACH), from),
    found: old.map(({ insert }) => insert).join(""),
    after: state.sliceDoc(to, Math.min(state.doc.lineAt(to).to, to + REACH)),
  });
  const whole = { from, to, insert: replacementFor(found, typed, words) };
  const isExact = () => new RegExp(`^${readerPattern(typed)}$`, "iu").test(shownIn(state, from, to));
  if (!dialect.isMarkdown) return isExact() ? aroundObjects(state, whole) : undefined;
  const crossesStyles = /[*_`]/.test(found) && !/[\n<]|\]\(/.test(found) && !/[*_`~[]/.test(typed + words);
  return crossesStyles ? wordByWord(old, whole) : [whole];
}
