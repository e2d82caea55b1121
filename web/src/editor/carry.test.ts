import { EditorState } from "@codemirror/state";
import { expect, test } from "vitest";
import { carriedCaret, carrySelection } from "./carry";

function caretAfter(insert: string): number {
  const state = EditorState.create({ doc: "One.\nTwo.\n", selection: { anchor: 5 }, extensions: carriedCaret });
  const changes = state.changes({ from: 5, insert });
  return state.update({ changes, ...carrySelection(state, changes) }).state.selection.main.head;
}

test("a caret at the start of a line stays with that line when a colleague adds one above", () => {
  expect(["\n", "New.\n", "New. "].map(caretAfter)).toEqual([6, 10, 5]);
});
