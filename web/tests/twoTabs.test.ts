// One person cuts a clause in one tab, and pastes it in another. That is a move, so a revert finds an agent's words in it.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();
const TEXT =
  "1. Fees. The buyer pays.\n2. Term. It lasts for one year.\n3. Law. English law applies.\n4. End. That is all";
const CLAUSE = "2. Term. It lasts for ten decades.\n";

async function afterRevert(typed: string): Promise<string | undefined> {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", TEXT);
  const run = await cluster.author("Bot", "agent").rewrite(doc, "Term", [["one year", "ten decades"]]);
  const first = await world.open("Ana", 0, { doc });
  const second = await first.sibling();
  await second.place("is all");
  await second.type(typed);
  const text = TEXT.replace("one year", "ten decades") + typed;
  await world.agreeOn(text, doc, [first, second]);
  await first.page.bringToFront();
  await first.place(CLAUSE, "select");
  await first.press("Control+x");
  await world.agreeOn(text.replace(CLAUSE, ""), doc, [first, second]);
  await second.page.bringToFront();
  await second.place("applies.\n");
  await second.press("Control+v");
  await world.agreeOn(text.replace(CLAUSE, "").replace("4.", `${CLAUSE}4.`), doc, [first, second]);
  await cluster.author("Rae").client.write(`/docs/${doc}/reverts`, { run });
  return (await cluster.texts(doc, [0]))[0];
}

test.for([0, 1, 60])("the second tab has typed %i keys before", async (keys) => {
  expect(await afterRevert(".".repeat(keys))).toContain("one year");
});

test("clients3-14: the second tab pastes before it has the cut", async () => {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", TEXT);
  const run = await cluster.author("Bot", "agent").rewrite(doc, "Term", [["one year", "ten decades"]]);
  const first = await world.open("Ana", 0, { doc }, true);
  const second = await first.sibling();
  await second.place(CLAUSE);
  await first.place(CLAUSE, "select");
  first.network.hold(true);
  await first.page.bringToFront();
  await first.press("Control+x");
  await second.page.bringToFront();
  await second.place("applies.\n");
  await second.press("Control+v");
  first.network.hold(false);
  const moved = TEXT.replace(/2\. .*\n/, "").replace("4.", `${CLAUSE}4.`);
  await world.agreeOn(moved, doc, [first, second]);
  await cluster.author("Rae").client.write(`/docs/${doc}/reverts`, { run });
  expect((await cluster.texts(doc, [0]))[0]).toContain("one year");
});
