// Ctrl-Z of a new row takes its bars, and leaves what a colleague has written in it. Those words get bars of their own at
// once, or they would end the table. A redo brings the first bars back, and so takes these away.

import { type ChangeSet, type ChangeSpec, StateEffect, StateField, type Text } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { changeSet } from "../../sync/changes";
import { mapped, MEND } from "./racing";
import type { Stretch } from "./read";
import { lineEndOf } from "./tableRows";
import { rowAt, type TableRow } from "./tables";

type Bars = Stretch & { step: object };

const lend = StateEffect.define<Bars[]>();
/** The bars that stand in for those of a step that is undone. */
export const lentBars = StateField.define<Bars[]>({
  create: () => [],
  update: (all, tr) =>
    tr.effects.find((effect) => effect.is(lend))?.value ??
    (tr.docChanged ? all.map((bars) => ({ ...bars, ...mapped(bars, tr.changes) })) : all),
});

/** The rows whose outer bars a change deletes, and not all their words. */
function rowsLeftBare(changes: ChangeSet, before: Text): TableRow[] {
  const [rows, after] = [[] as TableRow[], changes.apply(before)];
  changes.iterChangedRanges((from, to) => {
    const row = from <= before.lineAt(to).from && before.lineAt(to).from < to ? rowAt(before, to) : undefined;
    if (!row) return;
    const end = row.cells.at(-1)!.to;
    const [left, lastBar] = [mapped(row.line, changes), mapped({ from: end - 1, to: end }, changes)];
    if (lastBar.from === lastBar.to && after.sliceString(left.from, left.to).trim()) rows.push(row);
  });
  return rows;
}

/** What a change has deleted of a row but for its words, as insertions after that change. */
function barsOf({ line, cells }: TableRow, changes: ChangeSet, before: Text): ChangeSpec[] {
  const [after, end, pieces] = [changes.apply(before), cells.at(-1)!.to, [] as { from: number; insert: string }[]];
  const isBar = (at: number) => !cells.some(({ words }) => words.from <= at && at < words.to);
  changes.iterChangedRanges((from, to, _start, place) => {
    let insert = "";
    for (let at = Math.max(from, line.from); at < Math.min(to, end); at++)
      if (isBar(at)) insert += line.text[at - line.from]!;
    if (from < line.from && line.from < to && after.lineAt(place).from < place) insert = lineEndOf(before) + insert;
    if (from < end && line.to < to && after.sliceString(place, after.lineAt(place).to).trim())
      insert += lineEndOf(before);
    if (insert) pieces.push({ from: place, insert });
  });
  // Without the table above it, the words are better left as text.
  const first = pieces[0]!.from;
  return rowAt(after, Math.max(0, first - 1)) ? pieces : [];
}

/** As `mendStep`. Returns what it has changed in the view. */
export function mendRows(
  view: EditorView,
  step: object,
  changes: ChangeSet,
  before: Text,
  since: ChangeSet,
): ChangeSet {
  const all = view.state.field(lentBars);
  const [spare, others] = [all.filter((bars) => bars.step === step), all.filter((bars) => bars.step !== step)];
  const missing = spare.length ? [] : rowsLeftBare(changes, before).flatMap((row) => barsOf(row, changes, before));
  const mend = spare.length ? view.state.changes(spare) : changeSet(missing, changes.newLength).map(since);
  if (mend.empty && !spare.length) return mend;
  const lent = others.map((bars) => ({ ...bars, ...mapped(bars, mend) }));
  mend.iterChangedRanges((_from, _to, from, to) => from < to && lent.push({ from, to, step }));
  view.dispatch({ changes: mend, effects: lend.of(lent), userEvent: `${MEND}.step`, filter: false });
  return mend;
}
