// Windows line ends. The editor splits lines at "\n" alone, so that its offsets equal the peer's and no byte of an
// imported file changes. A "\r" before a break is thus a character of its line: hidden, and moved with the break.
// A byte order mark likewise stays where it is, before all that is typed.

import { EditorSelection, EditorState, type Extension, StateField, type Text, Transaction } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";

/** The first line decides which break new lines get. */
function breakOf(doc: Text): string {
  return doc.lines > 1 && doc.line(1).text.endsWith("\r") ? "\r\n" : "\n";
}

/** What was last copied or dragged in this text, with its own breaks, which the clipboard does not keep. */
const copied = StateField.define<{ text: string }>({ create: () => ({ text: "" }), update: (value) => value });

export function isLastCopy(state: EditorState, text: string): boolean {
  return text.replaceAll("\r\n", "\n") === state.field(copied).text.replaceAll("\r\n", "\n");
}

/** A paste of this document's own text gets back the breaks that it had, or it would be no move. */
function withBreaks(tr: Transaction, text: string): string {
  const { startState: state } = tr;
  const isOwn = ["input.paste", "move.drop", "input.drop"].some((it) => tr.isUserEvent(it)) && isLastCopy(state, text);
  return isOwn ? state.field(copied).text : text.replace(/\r?\n/g, breakOf(state.doc));
}

function insideBreak(doc: Text, at: number): boolean {
  return at > 0 && doc.sliceString(at - 1, at + 1) === "\r\n";
}

/** Where the text begins, after any byte order mark. */
function startOf(doc: Text): number {
  return doc.sliceString(0, 1) === "\uFEFF" ? 1 : 0;
}

/** Rewrites a user's edit so that it never splits a break, and so that the breaks it inserts are the document's. */
function wholeBreaks(tr: Transaction) {
  const doc = tr.startState.doc;
  const edits: { from: number; to: number; insert: string }[] = [];
  let rewritten = false;
  tr.changes.iterChanges((from, to, _from, _to, inserted) => {
    const text = inserted.toString();
    const start = Math.max(startOf(doc), insideBreak(doc, from) ? from - 1 : from);
    const end = Math.max(start, !insideBreak(doc, to) ? to : !text && from === to - 1 ? to + 1 : to - 1);
    // Half a surrogate pair, which a paste can bring, is no character, and every peer would refuse it.
    const insert = withBreaks(tr, text).replace(/\p{Surrogate}/gu, "\uFFFD");
    rewritten ||= start !== from || end !== to || insert !== text;
    edits.push({ from: start, to: end, insert });
  });
  if (!rewritten) return tr;
  const changes = tr.startState.changes(edits);
  const selection = { anchor: changes.mapPos(edits.at(-1)!.to, 1) };
  return { changes, selection, scrollIntoView: true, userEvent: tr.annotation(Transaction.userEvent) };
}

/** A caret that lands between "\r" and "\n", as End puts it, belongs before both. */
function outsideBreaks(tr: Transaction) {
  const { anchor, head } = tr.newSelection.main;
  const move = (at: number) => Math.max(startOf(tr.newDoc), insideBreak(tr.newDoc, at) ? at - 1 : at);
  if (move(anchor) === anchor && move(head) === head) return tr;
  return [tr, { selection: EditorSelection.single(move(anchor), move(head)), sequential: true }];
}

/** Lets the arrow keys step over the break after the caret. */
function nextBreak({ state }: EditorView): DecorationSet {
  const { head } = state.selection.main;
  return insideBreak(state.doc, head + 1) ? Decoration.set(Decoration.mark({}).range(head, head + 2)) : Decoration.none;
}

export const lineEnds: Extension = [
  EditorState.lineSeparator.of("\n"),
  EditorView.clipboardInputFilter.of((text) => text.replace(/\r\n?/g, "\n")),
  // A line that was copied with no selection is pasted as a line only if it comes back just as it went.
  EditorView.clipboardOutputFilter.of((text, state) => {
    const { empty, head } = state.selection.main;
    const end = empty && state.doc.lineAt(head).to < state.doc.length ? "\n" : "";
    state.field(copied).text = text.replace(/^\uFEFF/, "") + end;
    return text.replace(/^\uFEFF|\r$/g, "");
  }),
  copied,
  EditorView.atomicRanges.of(nextBreak),
  // Filters run from the last to the first.
  EditorState.transactionFilter.of(outsideBreaks),
  EditorState.transactionFilter.of((tr) => (tr.docChanged ? wholeBreaks(tr) : tr)),
];
