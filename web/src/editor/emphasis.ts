// Ctrl-B and Ctrl-I. They switch a style on or off as in a word processor, and leave Markdown that reads that way.

import {
  type ChangeSpec,
  EditorSelection,
  type EditorState,
  type Line,
  type StateCommand,
  type TransactionSpec,
} from "@codemirror/state";

interface Style {
  marker: string;
  /** Also matches a pair that is still being typed into, and so is empty or ends in a space. */
  pair: RegExp;
}

interface Stretch {
  from: number;
  to: number;
}

const BOLD = { marker: "**", pair: /\*\*(?:[^*]|\*(?!\*))*\*\*/g };
const ITALIC = { marker: "_", pair: /(?<![\w\\])_[^_]*_(?!\w)/g };
/** What makes a line a heading, a quotation or a list item, and would not inside markers. */
const LINE_START = /^\s*(?:(?:#{1,6}|[-*+>])\s+)*/;

/** What stands between each pair of markers. */
function spansOf(line: Line, { marker, pair }: Style): Stretch[] {
  return [...line.text.matchAll(pair)].map(({ index, 0: { length } }) => ({
    from: line.from + index + marker.length,
    to: line.from + index + length - marker.length,
  }));
}

/** Without the spaces at its ends, which a marker must not touch from inside. */
function trimmed(state: EditorState, from: number, to: number): Stretch | undefined {
  const text = state.sliceDoc(from, Math.max(from, to));
  const start = from + text.length - text.trimStart().length;
  return text.trim() ? { from: start, to: start + text.trim().length } : undefined;
}

/** Ends the style before a part of a span and starts it again after, or drops a marker that would be left with nothing. */
function takeOff(state: EditorState, part: Stretch, span: Stretch, insert: string): ChangeSpec {
  const [before, after] = [trimmed(state, span.from, part.from), trimmed(state, part.to, span.to)];
  return [
    before ? { from: before.to, insert } : { from: span.from - insert.length, to: span.from },
    after ? { from: after.from, insert } : { from: span.to, to: span.to + insert.length },
  ];
}

/** Makes one span of a stretch and the spans that it touches. */
function putOn(part: Stretch, spans: Stretch[], insert: string): ChangeSpec {
  const size = insert.length;
  const touched = spans.filter(({ from, to }) => from - size <= part.to && part.from <= to + size);
  const [opened, closed] = [
    (touched[0]?.from ?? Infinity) <= part.from + size,
    (touched.at(-1)?.to ?? -size) >= part.to - size,
  ];
  return [
    opened ? [] : { from: part.from, insert },
    touched.slice(opened ? 1 : 0).map(({ from }) => ({ from: from - size, to: from })),
    touched.slice(0, closed ? -1 : undefined).map(({ to }) => ({ from: to, to: to + size })),
    closed ? [] : { from: part.to, insert },
  ];
}

function atCaret(state: EditorState, at: number, style: Style): TransactionSpec {
  const { marker } = style;
  const size = marker.length;
  const spans = spansOf(state.doc.lineAt(at), style);
  const span = spans.find(({ from, to }) => from <= at && at <= to);
  if (!span && spans.some(({ to }) => to + size === at)) return { selection: { anchor: at - size } };
  if (!span) return { changes: { from: at, insert: marker + marker }, selection: { anchor: at + size } };
  const [before, after] = [trimmed(state, span.from, at), trimmed(state, at, span.to)];
  if (before?.to === span.to) return { selection: { anchor: at + size } };
  if (after?.from === span.from) return { selection: { anchor: at - size } };
  const changes = state.changes(takeOff(state, { from: at, to: at }, span, marker));
  return { changes, selection: { anchor: changes.mapPos(at, -1) + (before?.to === at ? size : 0) } };
}

/** Markers cannot span lines, so each line's part is styled alone. */
function overSelection(state: EditorState, { from, to }: Stretch, style: Style): TransactionSpec {
  const size = style.marker.length;
  const parts = [];
  for (let number = state.doc.lineAt(from).number; number <= state.doc.lineAt(to).number; number++) {
    const line = state.doc.line(number);
    const part = trimmed(
      state,
      Math.max(from, line.from + LINE_START.exec(line.text)![0].length),
      Math.min(to, line.to),
    );
    if (!part) continue;
    const spans = spansOf(line, style);
    parts.push({
      part,
      spans,
      within: spans.find((span) => span.from - size <= part.from && part.to <= span.to + size),
    });
  }
  if (!parts.length) return {};
  const off = parts.every(({ within }) => within);
  const changes = state.changes(
    parts.map(({ part, spans, within }) =>
      off ? takeOff(state, part, within!, style.marker) : putOn(part, spans, style.marker),
    ),
  );
  const [first, last] = [parts[0]!.part.from, parts.at(-1)!.part.to];
  return { changes, selection: EditorSelection.range(changes.mapPos(first, 1), changes.mapPos(last, -1)) };
}

function toggle(style: Style): StateCommand {
  return ({ state, dispatch }) => {
    if (state.readOnly) return true;
    const { main } = state.selection;
    const spec = main.empty ? atCaret(state, main.head, style) : overSelection(state, main, style);
    dispatch(state.update(spec, { userEvent: "format" }));
    return true;
  };
}

export const toggleBold = toggle(BOLD);
export const toggleItalic = toggle(ITALIC);
