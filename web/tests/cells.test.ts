// Several cells of a Markdown table at once.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();
const TEXT = "| Item | Fee | Cap |\n| --- | --- | --- |\n| Setup | 100 | 500 |\n| Help | 200 | 900 |\n\nEnd.\n";

test.each([
  ["100 | 500", "c", "200 | 900"],
  ["100 | 500", "x", undefined],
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

test.fails("fixes2-7: Enter in a heading's cell leaves the table whole", async () => {
  const ana = await world.open("Ana", 0, { doc: await world.cluster.author("Ines").create("Hire", TEXT) });
  await ana.place("Fee");
  await ana.press("Enter");
  expect(await ana.text()).toContain("| Cap |\n| --- |");
});
