// An input method gives up its word if the text beside it changes. So what it composes goes in as it is, and is typed
// again through the pairing once it is whole.

import { type Extension, StateEffect, StateField, Transaction } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { narrowed } from "../../sync/changes";
import { besideCaret, isComposed, pen, takePen } from "./pairing";
import type { Stretch } from "./read";

const done = StateEffect.define();
const composed = StateField.define<Stretch | undefined>({
  create: () => undefined,
  update(value, tr) {
    const isOwn = tr.docChanged && isComposed(tr);
    const isOver = tr.effects.some((it) => it.is(done)) || (tr.docChanged && tr.annotation(Transaction.userEvent));
    if (isOver && !isOwn) return undefined;
    let stretch = value && { from: tr.changes.mapPos(value.from, -1), to: tr.changes.mapPos(value.to, isOwn ? 1 : -1) };
    if (isOwn)
      tr.changes.iterChangedRanges((_from, _to, from, to) => {
        const joins = stretch && from <= stretch.to && stretch.from <= to;
        stretch = joins ? { from: Math.min(from, stretch!.from), to: Math.max(to, stretch!.to) } : { from, to };
      });
    return stretch;
  },
});

function typeAgain(view: EditorView): void {
  const { state } = view;
  const stretch = state.field(composed);
  if (!stretch || view.compositionStarted) return;
  const { from, to } = stretch;
  const held = state.field(pen);
  const effects = held ? [takePen.of(held)] : [];
  const taken = state.update({ changes: stretch, selection: { anchor: from }, effects, filter: false });
  const typed = taken.state.update(taken.state.replaceSelection(state.sliceDoc(from, to)), { userEvent: "input.type" });
  const changes = narrowed(taken.changes.compose(typed.changes), state.doc);
  if (changes.empty) return view.dispatch({ effects: done.of(null) });
  view.dispatch({
    changes,
    selection: state.selection.main.head === to ? typed.newSelection : undefined,
    effects: typed.effects,
    annotations: besideCaret.of(true),
    userEvent: "input.type",
    filter: false,
  });
}

export const composing: Extension = [
  composed,
  EditorView.domEventObservers({
    // Later, since the word's last change may still be on its way, but before the next key.
    compositionend: (_event, view) => void setTimeout(() => typeAgain(view)),
    keydown: (_event, view) => typeAgain(view),
  }),
];
