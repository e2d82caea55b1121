// Ctrl-Z and redo switch the user's own characters, whatever colleagues have written or styled around them since. That can
// leave a pair of marks that no longer reads as one. It is mended at once, and the way back gives its words their style again.

import { type ChangeSet, type Line, type Text } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { styled } from "./format";
import { mapped, MEND } from "./racing";
import { has, isSpace, readLine, type Span, type Stretch } from "./read";
import { joined } from "./write";

const LEAD = 40;

/** A pair of marks of emphasis, with the words between them. */
interface Pair {
  span: Span;
  marks: [Stretch, Stretch];
  words: string;
  /** What its line showed before those. */
  lead: string;
}

/** The pairs that a step `broke` when it was last undone or redone, and its `own`, which it took away whole. */
const taken = new WeakMap<object, Record<"broke" | "own", Pair[]>>();

function linesOf(changes: ChangeSet, doc: Text): Line[] {
  const numbers = new Set<number>();
  changes.iterChangedRanges((_from, _to, start, end) =>
    [start, end].forEach((at) => numbers.add(doc.lineAt(at).number)),
  );
  return [...numbers].map((number) => doc.line(number));
}

function pairsOf(line: Line): Pair[] {
  const reading = readLine(line.text);
  const spans = reading.spans.filter(({ kind }) => kind !== "link" && kind !== "code");
  return spans.map(({ from, to, ...span }) => {
    const mark = (at: number) => ({ from: line.from + at, to: line.from + at + span.open.length });
    const [lead, words] = [joined(reading.glyphs(Math.max(0, from - LEAD), from)), joined(reading.glyphs(from, to))];
    return { span, marks: [mark(from), mark(to - span.close.length)], lead, words };
  });
}

function shows(doc: Text, { from, to }: Stretch): boolean {
  const line = doc.lineAt(from);
  return readLine(line.text).glyphs(from - line.from, to - line.from).length > 0;
}

/** The marks that a change writes, if that is all that it does. */
function marksIn(changes: ChangeSet): Stretch[] {
  const all: (Stretch & { text: string })[] = [];
  changes.iterChanges((_from, _to, from, to, text) => all.push({ from, to, text: text.toString() }));
  return all.every(({ text }) => /^[*_~]+$/.test(text)) ? all : [];
}

/** Where a change has brought back a pair's words without their style. */
function unstyled({ span, lead, words }: Pair, changes: ChangeSet, doc: Text): Stretch[] {
  return linesOf(changes, doc).flatMap((line) => {
    const units = readLine(line.text)
      .glyphs(0, Infinity, line.from)
      .flatMap((glyph) => glyph.text.split("").map(() => glyph));
    const text = joined(readLine(line.text).glyphs());
    const isAlone = text.indexOf(words) === text.lastIndexOf(words);
    const known = isAlone ? words : lead + words;
    if (!text.includes(known)) return [];
    const end = text.indexOf(known) + known.length;
    const own = units.slice(end - words.length, end);
    if (own.every((glyph) => isSpace(glyph) || has(glyph.look, span.kind))) return [];
    return { from: own[0]!.at!, to: own.at(-1)!.at! + own.at(-1)!.text.length };
  });
}

/** `changes` are the undo or redo of `step`, made in `before`. `since` leads on from them to the view's text. */
export function mendStep(view: EditorView, step: object, changes: ChangeSet, before: Text, since: ChangeSet): void {
  const [doc, last] = [changes.apply(before), taken.get(step) ?? { broke: [], own: [] }];
  const isBroken = (marks: Stretch[]) => marks.length > 0 && marks.every((mark) => shows(doc, mark));
  const pairs = linesOf(changes.invert(before), before)
    .flatMap(pairsOf)
    .map((pair) => ({ ...pair, marks: pair.marks.map((mark) => mapped(mark, changes)) as Pair["marks"] }));
  const broke = pairs.filter(({ marks }) => isBroken(marks));
  taken.set(step, { broke, own: pairs.filter(({ marks }) => marks.every(({ from, to }) => from === to)) });
  const own = last.own.length && isBroken(marksIn(changes)) ? marksIn(changes) : [];
  const mend = (changes: ChangeSet, userEvent = `${MEND}.step`) => {
    if (!changes.empty) view.dispatch({ changes, userEvent });
    since = since.compose(changes);
  };
  const style = (places: Stretch[], span: Span, userEvent?: string) =>
    places.forEach((place) => mend(styled(view.state, mapped(place, since), span), userEvent));
  mend(view.state.changes([...own, ...broke.flatMap(({ marks }) => marks)].map((mark) => mapped(mark, since))));
  for (const { marks, span } of broke) style([{ from: marks[0].to, to: marks[1].from }], span);
  for (const pair of last.broke) style(unstyled(pair, changes, doc), pair.span);
  // Marks that stand in for the step's own are a step themselves, so that Ctrl-Z takes them off again.
  for (const pair of own.length ? last.own : []) style(unstyled(pair, changes, doc), pair.span, MEND);
}
