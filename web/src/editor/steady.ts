// Keeps the page still while others change the text above what the user is looking at.

import type { ChangeSet, EditorSelection, TransactionSpec } from "@codemirror/state";
import { EditorView } from "@codemirror/view";

/** Where the line at the top of the window begins. */
export function topOfWindow(view: EditorView): number {
  return view.lineBlockAtHeight(view.scrollDOM.getBoundingClientRect().top - view.documentTop).from;
}

/** The first character in the window. Its line may begin far above. */
function firstInWindow(view: EditorView): number {
  const { top } = view.scrollDOM.getBoundingClientRect();
  const line = view.lineBlockAtHeight(top - view.documentTop);
  const isLong = top - view.documentTop - line.top > view.defaultLineHeight;
  const point = { x: view.contentDOM.getBoundingClientRect().left, y: top + view.defaultLineHeight / 2 };
  return isLong ? view.posAtCoords(point, false) : line.from;
}

/** Lines have fractional heights and browsers scroll by whole pixels, so padding makes up the difference. */
function scrollExactly({ scrollDOM }: EditorView, by: number): void {
  const wanted = scrollDOM.scrollTop - (parseFloat(scrollDOM.style.paddingTop) || 0) + by;
  scrollDOM.scrollTop = Math.ceil(wanted);
  const slack = scrollDOM.scrollTop - wanted;
  scrollDOM.style.paddingTop = slack > 0 && slack < 1 ? `${slack}px` : "";
}

/** Applies changes, and holds still the caret if it is `watched` and in the window, or else the top line. */
export function dispatchSteadily(
  view: EditorView,
  spec: TransactionSpec & { changes: ChangeSet; selection?: EditorSelection },
  watched: boolean,
): void {
  const { changes } = spec;
  const { head } = view.state.selection.main;
  if (!changes.touchesRange(0, view.viewport.to)) return view.dispatch(spec);
  const { top, bottom } = view.scrollDOM.getBoundingClientRect();
  const caret = watched ? view.coordsAtPos(head) : null;
  const onCaret = caret !== null && caret.bottom > top && caret.top < bottom;
  const at = onCaret ? head : firstInWindow(view);
  const before = (spec.selection ?? changes.touchesRange(0, at)) && view.coordsAtPos(at);
  if (!before) return view.dispatch(spec);
  const moved = (onCaret ? spec.selection?.main.head : undefined) ?? changes.mapPos(at);
  const effects = onCaret ? EditorView.scrollIntoView(moved, { y: "start", yMargin: before.top - top }) : undefined;
  view.dispatch(spec, { effects, sequential: true, filter: spec.filter });
  // Reading the layout makes the scroll happen now. CodeMirror forgets its anchor if another transaction comes first.
  const after = view.coordsAtPos(moved);
  if (after && after.top !== before.top) scrollExactly(view, after.top - before.top);
}
