import { EditorState } from "@codemirror/state";
import { expect, test } from "vitest";
import { lineEnds } from "./lineEnds";

/** The text after an edit, with `|` at the caret. */
function edit(doc: string, from: number, to: number, insert: string): string {
  const start = EditorState.create({ doc, extensions: lineEnds });
  const { state } = start.update({ changes: { from, to, insert }, selection: { anchor: from + insert.length } });
  const { head } = state.selection.main;
  return `${state.sliceDoc(0, head)}|${state.sliceDoc(head)}`;
}

test.for([
  ["a break in a Windows file is a Windows break", "ab\r\n", 1, 1, "\n", "a\r\n|b\r\n"],
  ["so are pasted ones", "a\r\n", 1, 1, "x\ny\r\nz", "ax\r\ny\r\nz|\r\n"],
  ["a Unix file gets Unix breaks", "a\n", 1, 1, "x\r\ny", "ax\ny|\n"],
  ["backspace takes the whole break", "a\r\nb", 2, 3, "", "a|b"],
  ["so does delete", "a\r\nb", 1, 2, "", "a|b"],
  ["typing cannot split a break", "a\r\nb", 2, 2, "x", "ax|\r\nb"],
  ["deleting to the end of a line leaves its break", "abc\r\nd", 1, 4, "", "a|\r\nd"],
  ["half a surrogate pair is replaced", "", 0, 0, "😀\uD83D", "😀\uFFFD|"],
] as const)("%s", ([, doc, from, to, insert, expected]) => {
  expect(edit(doc, from, to, insert)).toBe(expected);
});
