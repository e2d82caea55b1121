import { deleteCharBackward, deleteCharForward, deleteGroupBackward, deleteGroupForward } from "@codemirror/commands";
import { EditorState, type StateCommand, type Transaction } from "@codemirror/state";
import { expect, test } from "vitest";
import { generator, pick, SEED } from "../../../tests/seeded";
import { lineEnds } from "../lineEnds";
import { bordersAndPairing } from "./borders";
import { toggleBold, toggleItalic } from "./format";
import { places } from "./places";
import { readLine } from "./read";
import { cellsOf } from "./tables";
import { joined } from "./write";

const HEAD = "| A | B | C |\n| --- | --- | --- |\n";
const ROWS = ["| Setup | **100** | 500 |", "|a|b|c|", "|  | | _x_ y |", "| a \\| b | [t](/a) | `c` |"];
const COMMANDS = {
  deleteCharBackward,
  deleteCharForward,
  deleteGroupBackward,
  deleteGroupForward,
  toggleBold,
  toggleItalic,
};
const TEXTS = ["x", " ", "|", "\\", "*", "a | b", "a\nb"];

test(`seeded edits within a row leave it its cells, and each its own marks (seed ${SEED})`, () => {
  const random = generator(SEED);
  for (let round = 0; round < 1500; round++) {
    const story = [pick(random, ROWS)];
    let state = EditorState.create({
      doc: `${HEAD}${story[0]}\nEnd.`,
      extensions: [bordersAndPairing, places, lineEnds],
    });
    const dispatch = (tr: Transaction) => void (state = tr.state);
    for (let step = 0; step < 6; step++) {
      const place = () => HEAD.length + random(state.doc.line(3).length + 1);
      const anchor = place();
      if (!step || random(2))
        dispatch(
          state.update({ selection: { anchor, head: random(3) ? anchor : place() }, userEvent: "select.pointer" }),
        );
      const { from, to } = state.selection.main;
      const beside = state.sliceDoc(HEAD.length + 1, from) + state.sliceDoc(to, state.doc.line(3).to - 1);
      if (/^[ *_`\\]*$/.test(beside)) break;
      const deed = pick(random, [...Object.keys(COMMANDS), ...TEXTS]);
      const command = COMMANDS[deed as keyof typeof COMMANDS] as StateCommand | undefined;
      if (command) command({ state, dispatch });
      else
        dispatch(
          state.update(state.replaceSelection(deed), { userEvent: deed.length > 1 ? "input.paste" : "input.type" }),
        );
      const line = state.doc.line(3);
      story.push(`${deed} at ${from - HEAD.length}-${to - HEAD.length}: ${line.text}`);
      const cells = cellsOf(line).map(({ from, to }) => state.sliceDoc(from, to));
      const seen = (text: string) => joined(readLine(text).glyphs());
      expect([state.doc.lines, cells.length, cells.map(seen).join("")], story.join("\n")).toEqual([
        4,
        3,
        seen(line.text),
      ]);
    }
  }
});
