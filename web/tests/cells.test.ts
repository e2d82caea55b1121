// Several cells of a Markdown table at once.

import { expect, test } from "vitest";
import type { Doc } from "../src/api/types";
import { World } from "./browser";
import { openWord } from "./docx";

const world = World.forEachTest();
const TEXT = "| Item | Fee | Cap |\n| --- | --- | --- |\n| Setup | 100 | 500 |\n| Help | 200 | 900 |\n\nEnd.\n";

test.each([
  ["100 | 500", "c", "200 | 900"],
  ["100 | 500", "x", undefined],
  ["Help | 200 | 9", "x", undefined],
  ["100 | 500 |\n| Help | 200", "x", undefined],
])("pasted cells keep their columns: %j after Ctrl-%s", async (cells, key, over) => {
  const doc = await world.cluster.author("Ines").create("Hire", TEXT);
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  await ana.place(cells, "select");
  await ana.press(`Control+${key}`);
  if (over) await ana.place(over, "select");
  await ana.press("Control+v");
  await ana.type("0");
  await world.agreeOn(TEXT.replace(over ?? cells, `${cells}0`), doc, [ana, ben]);
});

test("cells of a Word table that are cut and pasted back are where they were", async () => {
  const { doc, ana, ben, text } = await openWord(world);
  await ana.place("Item\nRate", "select");
  for (const key of ["Control+x", "Control+v", "s"]) await ana.press(key);
  await world.agreeOn(text.replace("Rate", "Rates"), doc, [ana, ben]);
});

const SHEET = "<table><tr><td>Oil</td><td>1</td><td>2</td></tr><tr><td>Gas</td><td>3</td><td>4</td></tr></table>";
const SETUP = "| Setup | 100 | 500 |";

test.for(["\n", "\r\n"])("no key or paste parts a table, with %j for line ends", async (lineEnd) => {
  const ended = (text: string) => text.replaceAll("\n", lineEnd);
  const doc = await world.cluster.author("Ines").create("Hire", ended(TEXT));
  const ana = await world.open("Ana", 0, { doc });
  for (const [quote, how, keys, old, fresh] of [
    ["Fee", "after", "Enter A", SETUP, `| A |  |  |\n${SETUP}`],
    ["Setup", "after", "Control+Alt+2 s", "Setup", "Setups"],
    ["Setup | 100 | 500", "select", "Delete", `${SETUP}\n`, ""],
    ["Setup | 100 | 500", "select", "Control+x Control+v", "", ""],
    ["900 |\n", "after", "Backspace Backspace Backspace", "900 |\n", "9 |"],
    ["100", "after", "Enter A Tab B", SETUP, `${SETUP}\n| A | B |  |`],
    ["100", "after", "Shift+Enter Enter A", SETUP, `${SETUP}\n|  |  |  |\n| A |  |  |`],
    ["Help", "after", "Home Enter A", SETUP, `${SETUP}\n| A |  |  |`],
    ["200", "after", "Enter A", "900 |", "900 |\n| A |  |  |"],
    ["900", "after", "Enter A", "900 |", "900 |\nA"],
    ["900", "after", "Tab A", "900 |", "900 |\n| A |  |  |"],
    ["200", "after", "Enter Enter A", "900 |", "900 |\n\nA"],
    ["Item", "after", "Home Enter", "| Item", "\n| Item"],
    ["100", "select", "Enter A", SETUP, "| Setup |  | 500 |\n| A |  |  |"],
    ["Setup | 100 | 500", "select", "A B", SETUP, "| AB |  |  |"],
    ["100", "after", "", SETUP, `${SETUP}\n| Oil | 1 | 2 |\n| Gas | 3 | 4 |`],
  ] as const) {
    await ana.place("End");
    await ana.press("Control+a");
    await ana.paste(TEXT);
    await ana.place(ended(quote), how);
    if (keys) for (const key of keys.split(" ")) await ana.press(key);
    else await ana.paste("Oil\t1\t2\nGas\t3\t4\n", SHEET);
    expect.soft(await ana.text(), keys).toBe(ended(TEXT.replace(old, fresh)));
  }
  await world.agreeOn(await ana.text(), doc, [ana]);
});

const [OIL, GAS, RULE] = ["| Oil | 1 | 2 |", "| Gas | 3 | 4 |", "| --- | --- | --- |"];
const PASTES = [
  [`${OIL}\n${GAS}`, ""],
  [`${OIL}\n${RULE}\n${GAS}\n`, ""],
  [`\n${OIL}\n\n${GAS}\n\n`, ""],
  [`|  |  |  |\n|-|-|-|\n${OIL}\n${GAS}`, ""],
  ["Oil\t1\t2\nGas\t3\t4\n", SHEET],
] as const;

test.for(["\n", "\r\n"])(
  "pasted rows join a table wherever in it they are put, with %j for line ends",
  async (lineEnd) => {
    const ended = (text: string) => text.replaceAll("\n", lineEnd);
    const doc = await world.cluster.author("Ines").create("Hire", ended(TEXT));
    const [[ana], ben] = await Promise.all([
      world.openAfar("Ana", { roundTripMs: 200 }, { doc }),
      world.open("Ben", 1, { doc }),
    ]);
    const rows = `${OIL}\n${GAS}`;
    for (const [quote, how, key, old, fresh] of [
      ["100", "after", "", SETUP, `${SETUP}\n${rows}`],
      ["Setup", "after", "Home", SETUP, `${rows}\n${SETUP}`],
      ["Fee", "after", "", SETUP, `${rows}\n${SETUP}`],
      ["Item", "after", "Home", SETUP, `${rows}\n${SETUP}`],
      ["100", "after", "Enter", SETUP, `${SETUP}\n${rows}`],
      ["Setup | 100 | 500", "select", "", SETUP, rows],
      ["900", "after", "", "900 |", `900 |\n${rows}`],
    ] as const)
      for (const [plain, html] of PASTES) {
        await ana.place("End");
        await ana.press("Control+a");
        await ana.paste(TEXT);
        await ana.place(quote, how);
        if (key) await ana.press(key);
        await ana.paste(plain, html);
        expect.soft(await ana.text(), `${plain} at ${quote} ${key}`).toBe(ended(TEXT.replace(old, fresh)));
      }
    await world.agreeOn(await ana.text(), doc, [ana, ben]);
  },
);

test("words that are pasted with a table stay in the one that they are put in, and one above it stays apart", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", `Top.\n\n${TEXT}`);
  const ana = await world.open("Ana", 0, { doc });
  await ana.place("100");
  await ana.paste(`Fuels:\n\n${OIL}\n${RULE}\n${GAS}\n\nAll net.`);
  await ana.place("Top.\n");
  await ana.paste(`${OIL}\n${RULE}\n${GAS}`);
  const joined = TEXT.replace(SETUP, `$&\n| Fuels: |  |  |\n${OIL}\n${GAS}\n| All net. |  |  |`);
  await world.agreeOn(`Top.\n${OIL}\n${RULE}\n${GAS}\n\n${joined}`, doc, [ana]);
});

test("Ctrl-Z of a new row leaves a colleague's words in a row, and redo gives all of it back", async () => {
  const table = (row: string) =>
    `| Item | Unit | Price |\n| --- | --- | --- |\n| Support | hour | $500 |\n${row}\n| Training | day | $900 |\n`;
  const doc = await world.cluster.author("Ines").create("Hire", table("").replace("\n\n", "\n"));
  const [ada, ben] = await Promise.all([world.open("Ada", 0, { doc }), world.open("Ben", 1, { doc })]);
  await ada.place("$500");
  await ada.press("Enter");
  await ada.paste("Travel");
  await ben.place("Travel");
  await ben.press("Tab");
  await ben.type("mile");
  await world.agreeOn(table("| Travel | mile |  |"), doc, [ada, ben]);
  const { client } = world.cluster.author("Ines");
  const version = async () => (await client.get<Doc>(`/docs/${doc}`)).version;
  for (const [keys, row] of [
    ["Control+z", "|  | mile |  |"],
    ["Control+z", "|  | mile |  |"],
    ["Control+y", "|  | mile |  |"],
    ["Control+y", "| Travel | mile |  |"],
  ] as const) {
    const before = await version();
    await ada.press(keys);
    await expect.poll(version).not.toBe(before);
    await world.agreeOn(table(row), doc, [ada, ben]);
  }
});
