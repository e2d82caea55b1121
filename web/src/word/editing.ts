// Keeps the user's edits to what a Word file can say: no cell, note or header is joined to another, locked text stays,
// and an object can move but not be copied.

import {
  type ChangeSpec,
  EditorState,
  type Extension,
  type StateCommand,
  StateField,
  Transaction,
} from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { notify } from "../ui/notices";
import { isLocked, shownIn } from "./inline";
import { paragraphOf } from "./paragraphs";

/** XML has no way to write these. Word's own copies have a line break as U+000B. */
const UNWRITABLE = /[\0-\x08\x0B-\x1F\uFFFC\uFFFE\uFFFF]/g;

/** The text of the last cut, and how the clipboard has it, until it is pasted. */
const lastCut = StateField.define<{ text: string; shown: string } | undefined>({
  create: () => undefined,
  update(cut, tr) {
    const { from, to } = tr.startState.selection.main;
    if (tr.isUserEvent("delete.cut"))
      return { text: tr.startState.sliceDoc(from, to), shown: shownIn(tr.startState, from, to) };
    return tr.isUserEvent("input.paste") ? undefined : cut;
  },
});

/** The line ends in a stretch that part one cell, note or header from the next. Offline, that may be any. */
function edgesIn(state: EditorState, from: number, to: number): number[] {
  const { doc } = state;
  const edges: number[] = [];
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  const flowOf = (number: number) => paragraphOf(state, doc.line(number))?.flow ?? NaN;
  // All that lies between two places of one flow goes whole, as a table does between two paragraphs.
  if (flowOf(first.number) === flowOf(last.number)) return edges;
  // So do whole paragraphs just above a table.
  const isAboveTable =
    !paragraphOf(state, first)?.cell &&
    paragraphOf(state, last)?.cell &&
    flowOf(first.number) === flowOf(last.number - 1);
  if (from === first.from && to === last.from && isAboveTable) return edges;
  for (let number = first.number; number < last.number; number++)
    if (flowOf(number) !== flowOf(number + 1)) edges.push(doc.line(number).to);
  return edges;
}

function sayable(tr: Transaction) {
  const { startState: state } = tr;
  const changes: ChangeSpec[] = [];
  let [isParted, isRefused, caret] = [false, false, 0];
  tr.changes.iterChanges((from, to, _start, end, insert) => {
    const edges = edgesIn(state, from, to);
    [isParted, isRefused, caret] = [isParted || edges.length > 0, isRefused || isLocked(state, from, to), caret || end];
    for (const [index, edge] of [...edges, to].entries())
      changes.push(index ? { from: edges[index - 1]! + 1, to: edge } : { from, to: edge, insert });
  });
  if (isRefused) notify("Nothing was changed, because that text is locked in the Word file.");
  if (isRefused || !isParted) return isRefused ? [] : tr;
  const parted = state.changes(changes);
  return parted.empty
    ? []
    : { changes: parted, selection: { anchor: caret }, userEvent: tr.annotation(Transaction.userEvent) };
}

/** Outside a table, and at its ends, Tab leaves the page as ever. */
function toCell(step: 1 | -1): StateCommand {
  return ({ state, dispatch }) => {
    const { doc } = state;
    const about = (number: number) =>
      number < 1 || number > doc.lines ? undefined : paragraphOf(state, doc.line(number));
    let { number } = doc.lineAt(state.selection.main.head);
    const own = about(number);
    while (own?.cell && about(number)?.flow === own.flow) number += step;
    if (!own?.cell || !about(number)?.cell) return false;
    dispatch(state.update({ selection: { anchor: doc.line(number).to }, scrollIntoView: true, userEvent: "select" }));
    return true;
  };
}

const lineBreak: StateCommand = ({ state, dispatch }) => {
  if (!state.readOnly)
    dispatch(state.update(state.replaceSelection("\u2028"), { scrollIntoView: true, userEvent: "input" }));
  return true;
};

export const copying: Extension = EditorView.clipboardOutputFilter.of((text, state) => {
  const { main } = state.selection;
  const { from, to } = main.empty ? state.doc.lineAt(main.head) : main;
  return text === state.sliceDoc(from, to) ? shownIn(state, from, to) : text;
});

/** A drag's text passes the clipboard's filters too, and must arrive with its objects. */
function withObjects(tr: Transaction) {
  const { from, to } = tr.startState.selection.main;
  let at = from;
  tr.changes.iterChanges((start, _end, _from, _to, text) => void (text.length && (at = start)), true);
  const [insert, start] = [tr.startState.sliceDoc(from, to), at > from ? Math.max(from, at - (to - from)) : at];
  const selection = { anchor: start, head: start + insert.length };
  return {
    changes: [
      { from, to },
      { from: at, insert },
    ],
    selection,
    userEvent: "move.drop",
  };
}

export const editing: Extension = [
  lastCut,
  keymap.of([
    { key: "Tab", run: toCell(1), shift: toCell(-1) },
    { key: "Shift-Enter", run: lineBreak },
  ]),
  EditorView.clipboardInputFilter.of((text, state) => {
    const cut = state.field(lastCut);
    return cut?.shown === text ? cut.text : text.replaceAll("\v", "\u2028").replace(UNWRITABLE, "");
  }),
  // Filters run from the last to the first.
  EditorState.transactionFilter.of((tr) => (tr.docChanged ? sayable(tr) : tr)),
  EditorState.transactionFilter.of((tr) => (tr.isUserEvent("move.drop") ? withObjects(tr) : tr)),
];
