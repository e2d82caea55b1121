// Keeps the caret in text that a colleague moves, by a drag or by a cut and a later paste, and keeps one's own drag whole.

import {
  type ChangeSet,
  EditorSelection,
  type EditorState,
  type Extension,
  type SelectionRange,
  StateEffect,
  StateField,
  type Text,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { type Follow, LEAST_CUT } from "../sync/moves";
import type { Session } from "../sync/session";
import { sourceOf } from "./markup/places";
import type { Stretch } from "./markup/read";

const CONTEXT = 60;

/** The words on each side of the caret in a text that was cut from under it. */
export interface Lost {
  before: string;
  after: string;
}

interface Caret {
  /** It stands where the user's last key left it. */
  typed: boolean;
  lost?: Lost;
  /** A colleague is retyping the words that it stood behind, or had selected. */
  trails?: "behind" | "around";
  /** The user began the text's last line, and a colleague has begun one after it at the same moment. */
  isOvertaken?: boolean;
}

/** On every change from the peer. Anything else that changes the text or moves the caret is the user's doing. */
const carried = StateEffect.define<Omit<Caret, "typed">>();
export const carriedCaret = StateField.define<Caret>({
  create: () => ({ typed: false }),
  update(value, tr) {
    const effect = tr.effects.find((each) => each.is(carried));
    if (effect) {
      const atEnd = ({ head }: SelectionRange, doc: Text) => head === doc.length;
      const wasLast = value.typed && atEnd(tr.startState.selection.main, tr.startState.doc);
      const isOvertaken = value.isOvertaken || (wasLast && !atEnd(tr.newSelection.main, tr.newDoc));
      return { ...effect.value, typed: value.typed, isOvertaken };
    }
    return tr.docChanged || tr.selection ? { typed: tr.docChanged } : value;
  },
});

/**
 * An Enter at a line's end is stored after that end. On an empty line that was overtaken, it would race the colleague's
 * next Enter for the same place, and both carets could end up on one line. So the new line goes above instead.
 */
export function lineAbove(state: EditorState): TransactionSpec | undefined {
  const [{ doc }, { head, empty }] = [state, state.selection.main];
  const line = doc.lineAt(head);
  if (!state.field(carriedCaret).isOvertaken || !empty || line.number === 1 || /[^\r]/.test(line.text))
    return undefined;
  const insert = doc.line(line.number - 1).text.endsWith("\r") ? "\r\n" : "\n";
  return {
    changes: { from: line.from - insert.length, insert },
    selection: { anchor: head + insert.length },
    effects: carried.of({}),
    filter: false,
  };
}

/** A selection that a move has parted would span all that lies between, so it shrinks to its head. */
function followed(state: EditorState, follow: Follow): EditorSelection {
  const { from, to, anchor, head, empty } = state.selection.main;
  if (empty) {
    const joinsLeft = state.field(carriedCaret).typed || /\S/.test(state.sliceDoc(Math.max(0, head - 1), head));
    return EditorSelection.single(follow({ at: head, side: joinsLeft ? -1 : 1 }).at);
  }
  const ends = [follow({ at: from, side: 1 }), follow({ at: to, side: -1 })];
  const [start, end] = anchor < head ? ends : ends.toReversed();
  return EditorSelection.single(start!.trip === end!.trip && ends[0]!.at < ends[1]!.at ? start!.at : end!.at, end!.at);
}

/** The words around the end of a stretch, with all of its own, if a change cuts them. */
export function lostIn(doc: Text, changes: ChangeSet, { from: start, to: head }: Stretch): Lost | undefined {
  let lost: Lost | undefined;
  changes.iterChangedRanges((from, to) => {
    if (from >= head || from > start || to < head || to - from < LEAST_CUT) return;
    const before = doc.sliceString(Math.max(from, start - CONTEXT), head);
    if (head < to || !before.endsWith("\n"))
      lost = { before, after: doc.sliceString(head, Math.min(to, head + CONTEXT)) };
  });
  return lost;
}

/** Where a change has put those words, in `text`, its result. Nothing if it put them in several places. */
export function foundIn(text: Text, changes: ChangeSet, { before, after }: Lost): number | undefined {
  const words = before + after;
  const found = new Set<number>();
  changes.iterChangedRanges((_from, _to, from, to) => {
    if (to - from < LEAST_CUT) return;
    // A comparison may have left the edges of the words out of the change.
    const start = Math.max(0, from - (words.length >> 1));
    const stretch = text.sliceString(start, to + (words.length >> 1));
    for (let at = stretch.indexOf(words); at >= 0; at = stretch.indexOf(words, at + 1))
      found.add(start + at + before.length);
  });
  return found.size === 1 ? [...found][0] : undefined;
}

/** A selection of whole paragraphs takes in what a colleague adds at its end. A cut would otherwise tear their sentence. */
function grown({ doc, selection }: EditorState, changes: ChangeSet): EditorSelection | undefined {
  const { from, to, anchor, empty } = selection.main;
  const isEnd = isLineEnd(doc, to) && to > doc.lineAt(to).from;
  if (empty || !isEnd || !/^\uFEFF?$/.test(doc.sliceString(doc.lineAt(from).from, from))) return undefined;
  const [start, end] = [changes.mapPos(from, 1), changes.mapPos(to, -1)];
  const added = /^[^\r\n]*/.exec(changes.apply(doc).sliceString(end, changes.mapPos(to, 1)))![0].length;
  if (!added || start >= end) return undefined;
  return anchor === from ? EditorSelection.single(start, end + added) : EditorSelection.single(end + added, start);
}

const isLineEnd = (doc: Text, at: number) => /^\r?$/.test(doc.sliceString(at, doc.lineAt(at).to));

/**
 * A colleague's word arrives key by key. Left behind the first of those, the caret would end up inside that word, and one that
 * was put at the end of a line inside their sentence.
 */
function trailing(state: EditorState, changes: ChangeSet): { selection?: EditorSelection; trails?: Caret["trails"] } {
  const { from, to, empty } = state.selection.main;
  const caret = state.field(carriedCaret);
  let [{ trails }, end] = [caret, undefined as number | undefined];
  changes.iterChanges((first, last, start, _end, inserted) => {
    if (first > to || last < to) return;
    const [taken, words] = [state.sliceDoc(first, last), inserted.line(1).text];
    if (first < to && first <= from && !(last === to ? /\n/ : /\s/).test(taken))
      trails ??= !empty && first === from && last === to ? "around" : "behind";
    const endsWord = empty && !caret.typed && !taken && /[\p{L}\p{N}]/u.test(state.sliceDoc(Math.max(0, to - 1), to));
    const waitsAtEnd = empty && !caret.typed && !taken && isLineEnd(state.doc, to);
    if (trails) end = start + words.length;
    else if (waitsAtEnd) end = start + words.replace(/\r$/, "").length;
    else if (endsWord) end = start + /^[\p{L}\p{N}]*/u.exec(words)![0].length;
    // A selection takes in one word, or the user's next key could delete all that the colleague goes on to write.
    if (trails && /\s/.test(words)) trails = "behind";
    if (inserted.lines > 1) trails = undefined;
  });
  if (end === undefined) return { trails };
  return { trails, selection: EditorSelection.single(trails === "around" ? changes.mapPos(from, -1) : end, end) };
}

/** A colleague's Enter at the end of the line above arrives at the start of this one. A caret there stays with its line. */
function pushedDown(state: EditorState, changes: ChangeSet): EditorSelection | undefined {
  const [{ doc }, { head, empty }] = [state, state.selection.main];
  // A last line that the user has just begun has no end yet. That Enter was pressed on it, and the next line is the colleague's.
  if (state.field(carriedCaret).typed && head === doc.length) return undefined;
  let pushed: EditorSelection | undefined;
  if (!empty || head === 0 || doc.lineAt(head).from < head) return undefined;
  changes.iterChanges((from, to, _start, end, inserted) => {
    if (from === head && to === head && !inserted.line(inserted.lines).length) pushed = EditorSelection.single(end);
  });
  return pushed;
}

/** What a change from the peer does to the selection, beyond CodeMirror's own mapping. */
export function carrySelection(
  state: EditorState,
  changes: ChangeSet,
  follow?: Follow,
): Pick<TransactionSpec, "effects"> & { selection?: EditorSelection } {
  const { head } = state.selection.main;
  const lost =
    state.field(carriedCaret).lost ?? (follow ? undefined : lostIn(state.doc, changes, { from: head, to: head }));
  const found = lost && foundIn(changes.apply(state.doc), changes, lost);
  if (found !== undefined) return { selection: EditorSelection.single(found), effects: carried.of({}) };
  if (follow) return { selection: followed(state, follow), effects: carried.of({ lost }) };
  const { selection, trails } = trailing(state, changes);
  return {
    selection: grown(state, changes) ?? pushedDown(state, changes) ?? selection,
    effects: carried.of({ lost, trails }),
  };
}

/**
 * CodeMirror's drop inserts the text as it was picked up and deletes it as it is now, which would lose or double what
 * changed in it meanwhile. So others' changes wait until the drag is over. The answer to the user's own last edit does
 * not wait, and may take words out of the text or put some in, so the drop is given that as it is now.
 */
export function shieldDrag(session: Session): Extension {
  let [dragged, dropped]: (SelectionRange | undefined)[] = [];
  const release = () => {
    // Later, so that the drop comes first.
    if (dragged) setTimeout(() => dragged || session.hold(false));
    dragged = undefined;
  };
  const dragstart = (_event: Event, { state }: EditorView) => {
    dragged = state.selection.main;
    session.hold(true);
  };
  const drop = () => {
    dropped = dragged;
    queueMicrotask(() => (dropped = undefined));
    release();
  };
  return [
    // A drop that redraws the dragged line has no `dragend`. Neither mouse nor keys are reported during a drag.
    EditorView.domEventObservers({ dragstart, drop, dragend: release, mouseup: release, keydown: release }),
    EditorView.updateListener.of(({ changes }) => void (dragged = dragged?.map(changes))),
    EditorView.clipboardInputFilter.of((text, { doc }) => (dropped ? sourceOf(doc, dropped) : text)),
  ];
}
