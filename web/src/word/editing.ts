// Keeps the user's edits to what a Word file can say: no cell, note or header is joined to another, locked text stays,
// and an object can move but not be copied.

import { type ChangeSpec, EditorState, type Extension, type StateCommand, Transaction } from "@codemirror/state";
import { keymap } from "@codemirror/view";
import { notify } from "../ui/notices";
import { isLocked } from "./inline";
import { paragraphOf } from "./paragraphs";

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

/** From a table's last cell Tab goes to the line below. Outside a table it leaves the page as ever. */
function toCell(step: 1 | -1): StateCommand {
  return ({ state, dispatch }) => {
    const { doc } = state;
    const about = (number: number) =>
      number < 1 || number > doc.lines ? undefined : paragraphOf(state, doc.line(number));
    let { number } = doc.lineAt(state.selection.main.head);
    const own = about(number);
    while (own?.cell && about(number)?.flow === own.flow) number += step;
    if (!own?.cell || !about(number)) return false;
    const anchor = about(number)!.cell || step < 0 ? doc.line(number).to : doc.line(number).from;
    dispatch(state.update({ selection: { anchor }, scrollIntoView: true, userEvent: "select" }));
    return true;
  };
}

const lineBreak: StateCommand = ({ state, dispatch }) => {
  if (!state.readOnly)
    dispatch(state.update(state.replaceSelection("\u2028"), { scrollIntoView: true, userEvent: "input" }));
  return true;
};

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
  keymap.of([
    { key: "Tab", run: toCell(1), shift: toCell(-1) },
    { key: "Shift-Enter", run: lineBreak },
  ]),
  // Filters run from the last to the first.
  EditorState.transactionFilter.of((tr) => (tr.docChanged ? sayable(tr) : tr)),
  EditorState.transactionFilter.of((tr) => (tr.isUserEvent("move.drop") ? withObjects(tr) : tr)),
];
