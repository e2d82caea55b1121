// The keys for bold, italics, links and headings. They work as in a word processor, on what is seen.

import {
  type ChangeSet,
  EditorSelection,
  type EditorState,
  type Line,
  type StateCommand,
  type TransactionSpec,
} from "@codemirror/state";
import { type Command, type KeyBinding, showDialog } from "@codemirror/view";
import { pen, takePen } from "./pairing";
import { caretAt, lookAt } from "./places";
import {
  has,
  isAddress,
  isSpace,
  type Kind,
  LONGEST_LINE,
  type Look,
  readLine,
  type Span,
  type Stretch,
  unplaced,
} from "./read";
import { placed, rewrite } from "./rows";
import { rowAt } from "./tables";
import { BOLD, ITALIC, linkTo } from "./write";

/** What makes a line a quotation, a list item, a rule or the line under a table's headings, and would not inside marks. */
const LINE_START = /^(?:[\s|:*_-]*-[\s|:*_-]*$|\s*(?:[-*+>]\s+)*)/;

function linesOf({ doc }: EditorState, { from, to }: Stretch): Line[] {
  const [first, last] = [doc.lineAt(from).number, doc.lineAt(to).number];
  const lines = Array.from({ length: last - first + 1 }, (_, index) => doc.line(first + index));
  return lines.filter((line) => line.length <= LONGEST_LINE && (line.from < to || from === to));
}

/** A line's glyphs, and those of them in a stretch that can be styled. */
function partOf(line: Line, { from, to }: Stretch) {
  const reading = readLine(line.text);
  const glyphs = placed(reading.glyphs(0, Infinity, line.from));
  const start = Math.max(from, line.from + LINE_START.exec(line.text)![0].length);
  const isRow = line.text.startsWith("|");
  const chosen = glyphs.filter(
    ({ at, text, escaped }) => at! >= start && at! < to && !(isRow && text === "|" && !escaped),
  );
  return { line, reading, glyphs, chosen };
}

const without = (look: Look, kind: Kind) => look.filter((span) => span.kind !== kind);

/** Gives a stretch `span` in place of any of its kind, or only takes those off. */
function restyled(state: EditorState, parts: ReturnType<typeof partOf>[], kind: Kind, span?: Span): TransactionSpec {
  const { anchor, head } = state.selection.main;
  const ends = [anchor, head];
  let drift = 0;
  const changes = parts.map(({ line, reading, glyphs, chosen }) => {
    for (const glyph of chosen)
      if (!span || kind === "link" || !has(glyph.look, kind)) glyph.look = without(glyph.look, kind).concat(span ?? []);
    const [from, to] = [line.from + reading.from, line.from + reading.to];
    const heading = reading.heading ? { text: reading.heading, at: from } : undefined;
    const { changes, length, follow } = rewrite(state.doc, { from, to, rows: [{ heading, glyphs }] });
    for (const [index, at] of [anchor, head].entries())
      if (at >= from) ends[index] = from + drift + (at <= to ? follow(at) : length + at - to);
    drift += length - (to - from);
    return changes;
  });
  return { changes, selection: EditorSelection.single(ends[0]!, ends[1]), userEvent: "format" };
}

function partsOf(state: EditorState, stretch: Stretch) {
  return linesOf(state, stretch)
    .map((line) => partOf(line, stretch))
    .filter(({ chosen }) => !chosen.every(isSpace));
}

export function styled(state: EditorState, stretch: Stretch, span: Span): ChangeSet {
  return state.changes(restyled(state, partsOf(state, stretch), span.kind, span).changes);
}

function toggle(span: Span): StateCommand {
  const { kind } = span;
  return ({ state, dispatch }) => {
    if (state.readOnly) return true;
    const { main } = state.selection;
    if (main.empty) {
      const look = unplaced(state.field(pen)?.look ?? lookAt(state.doc, main.head));
      const effects = takePen.of({ look: has(look, kind) ? without(look, kind) : [...look, span], chosen: true });
      dispatch(state.update({ effects }));
      return true;
    }
    const parts = partsOf(state, main);
    // Punctuation does not count, since Markdown cannot always style it.
    const glyphs = parts.flatMap(({ chosen }) => chosen).filter((glyph) => !isSpace(glyph));
    const letters = glyphs.filter(({ text }) => /[\p{L}\p{N}]/u.test(text));
    const isOn = (letters.length ? letters : glyphs).every(({ look }) => has(look, kind));
    dispatch(state.update(restyled(state, parts, kind, isOn ? undefined : span)));
    return true;
  };
}

export const toggleBold = toggle(BOLD);
export const toggleItalic = toggle(ITALIC);

/** The selection, or else the link that the caret touches, with the address that it has. */
function linkedBy({ doc, selection: { main } }: EditorState): Stretch & { address: string } {
  const line = doc.lineAt(main.from);
  const reading = readLine(line.text);
  const gap = reading.gapAt(main.from - line.from);
  const link = reading.spans.find(({ kind, from, to }) => kind === "link" && from <= gap.to && gap.from <= to);
  const { from, to } = link && main.empty ? { from: line.from + link.from, to: line.from + link.to } : main;
  return { from, to, address: link ? addressOf(link) : "" };
}

export function addressOf({ close }: Span): string {
  return close
    .slice(2, -1)
    .trim()
    .split(/\s+["'(]/)[0]!;
}

const editLink: Command = (view) => {
  const { from, to, address } = linkedBy(view.state);
  if (view.state.readOnly || from === to) return true;
  const input = { type: "text", name: "address", value: address, placeholder: "Empty for no link" };
  void showDialog(view, { label: "Address", input, focus: true, top: true, submitLabel: "Set" }).result.then((form) => {
    const typed = form && (new FormData(form).get("address") as string).trim();
    const { state } = view;
    if (typed === null || typed === address || state.readOnly) return;
    // The selection has followed colleagues' changes meanwhile.
    view.dispatch(
      restyled(
        state,
        partsOf(state, linkedBy(state)),
        "link",
        typed ? linkTo(isAddress(typed) ? typed : `./${typed}`) : undefined,
      ),
    );
  });
  return true;
};

/** Level 0 is plain text. A table's row can be no heading. */
function setHeading(level: number): StateCommand {
  return ({ state, dispatch }) => {
    if (state.readOnly) return true;
    const changes = state.changes(
      linesOf(state, state.selection.main).map(({ from: start, text }) => {
        if (rowAt(state.doc, start)) return [];
        const { from, heading } = readLine(text);
        const wanted = level && (text.trim() || state.selection.main.empty) ? `${"#".repeat(level)} ` : "";
        return wanted === heading ? [] : { from: start + from, to: start + from + heading.length, insert: wanted };
      }),
    );
    const { main } = state.selection;
    const anchor = caretAt(changes.apply(state.doc), changes.mapPos(main.head, 1));
    dispatch(state.update({ changes, selection: main.empty ? { anchor } : undefined, userEvent: "format" }));
    return true;
  };
}

export const formatKeys: KeyBinding[] = [
  { key: "Mod-b", run: toggleBold },
  { key: "Mod-i", run: toggleItalic },
  { key: "Mod-k", run: editLink },
  ...[0, 1, 2, 3, 4, 5, 6].map((level) => ({ key: `Mod-Alt-${level}`, run: setHeading(level) })),
];
