// A cut of several cells leaves the borders between them, which its text has too. So if that is pasted straight back,
// each part goes where it was.

import { type ChangeSet, type Extension, Prec, StateField, type Transaction } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { OBJECT } from "../sync/changes";
import { isLastCopy } from "./lineEnds";

interface Parted {
  /** What puts it back. */
  changes: ChangeSet;
  /** Where the cut left the caret, and where its last part was. */
  from: number;
  to: number;
}

/** A cut that has a Word file's objects is pasted as a move, piece by piece. */
function partedBy({ changes, startState: { doc, selection }, newSelection }: Transaction): Parted | undefined {
  const ranges: { taken: string; end: number }[] = [];
  changes.iterChangedRanges((from, to, _start, end) => ranges.push({ taken: doc.sliceString(from, to), end }));
  // All the words of a row take its bars along.
  const isJustTheSelection = ranges.length === 1 && ranges[0]!.taken.length <= selection.main.to - selection.main.from;
  if (selection.main.empty || isJustTheSelection || ranges.some(({ taken }) => taken.includes(OBJECT)))
    return undefined;
  return {
    changes: changes.invert(doc),
    from: newSelection.main.head,
    to: Math.max(newSelection.main.head, ranges.at(-1)!.end),
  };
}

const parted = StateField.define<Parted | undefined>({
  create: () => undefined,
  update(cut, tr) {
    if (!tr.docChanged) return cut;
    if (tr.isUserEvent("delete.cut")) return partedBy(tr);
    if (!cut || tr.changes.touchesRange(cut.from, cut.to)) return undefined;
    return { changes: cut.changes.map(tr.changes), from: tr.changes.mapPos(cut.from), to: tr.changes.mapPos(cut.to) };
  },
});

/** The pages on which a later copy has replaced the cut on the clipboard. */
const replaced = new WeakSet<EditorView>();

export const pasteBack: Extension = [
  parted,
  EditorView.domEventObservers({
    cut: (_event, view) => void replaced.delete(view),
    copy: (_event, view) => void replaced.add(view),
    dragstart: (_event, view) => void replaced.add(view),
  }),
  Prec.high(
    EditorView.domEventHandlers({
      paste({ clipboardData }, view) {
        const { state } = view;
        const [cut, { main }] = [state.field(parted), state.selection];
        if (!cut || state.readOnly || replaced.has(view) || main.from !== cut.from || !main.empty) return false;
        if (!isLastCopy(state, clipboardData?.getData("text/plain") ?? "")) return false;
        const selection = { anchor: cut.changes.mapPos(cut.to, 1) };
        view.dispatch({ changes: cut.changes, selection, userEvent: "input.paste", filter: false });
        return true;
      },
    }),
  ),
];
