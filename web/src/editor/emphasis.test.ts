import { EditorState } from "@codemirror/state";
import { expect, test } from "vitest";
import { toggleBold, toggleItalic } from "./emphasis";

/** Brackets mark the selection. */
function toggled(marked: string, command = toggleBold): string {
  const selection = { anchor: marked.indexOf("["), head: marked.indexOf("]") - 1 };
  let state = EditorState.create({ doc: marked.replace(/[[\]]/g, ""), selection });
  command({ state, dispatch: (tr) => (state = tr.state) });
  const { from, to } = state.selection.main;
  return `${state.sliceDoc(0, from)}[${state.sliceDoc(from, to)}]${state.sliceDoc(to)}`;
}

test.for([
  ["a []", "a **[]**"],
  ["a **[]**", "a []"],
  ["**bold[]**", "**bold**[]"],
  ["**bold []**", "**bold** []"],
  ["**bold**[]", "**bold[]**"],
  ["**[]bold**", "[]**bold**"],
  ["**one[] two**", "**one**[] **two**"],
  ["**on[]e**", "**on**[]**e**"],
  ["[Buyer ]pays", "**[Buyer]** pays"],
  ["the[ Buyer] pays", "the **[Buyer]** pays"],
  ["**[Buyer]** pays", "[Buyer] pays"],
  ["[**Buyer** ]pays", "[Buyer] pays"],
  ["**a [b] c**", "**a** [b] **c**"],
  ["[a **b** c]", "**[a b c]**"],
  ["**a [b** c]", "**a [b c]**"],
  ["**a** [b] **c**", "**a** **[b]** **c**"],
  ["[# One\n\n- two]", "# **[One**\n\n- **two]**"],
  ["[**one**\n**two**]", "[one\ntwo]"],
  ["a[ ]b", "a[ ]b"],
])("Ctrl-B makes %j into %j", ([before, after]) => expect(toggled(before!)).toBe(after));

test("Ctrl-I does the same, and leaves blanks to fill in alone", () => {
  expect(toggled("_slant[]_", toggleItalic)).toBe("_slant_[]");
  expect(toggled("____ [name ]____", toggleItalic)).toBe("____ _[name]_ ____");
});
