// A whole line that is selected with Home and Shift-End, cut, and pasted on a line of its own is a move.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";
import { HIRE, openWord, withBody } from "./docx";

const world = World.forEachTest();
const listWith = (item: string) => `1. The Buyer shall:\n\n(a) pay all fees;\n\n${item}\n\n(c) report all losses.\n`;

async function moveItem(tab: Tab, after: string): Promise<void> {
  await tab.place("nsure");
  for (const key of ["Home", "Shift+End", "Control+x"]) await tab.press(key);
  await tab.place(after);
  for (const key of ["Enter", "Enter", "Control+v"]) await tab.press(key);
}

/** Ana moves the item. Ben acts before he has seen that. */
async function story(item: string, ben?: (tab: Tab) => Promise<void>): Promise<string> {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", listWith(item));
  const run = await cluster.author("Bot", "agent").rewrite(doc, "Cover", [["one year", "ten decades"]]);
  const tabs = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc }, true)]);
  for (const tab of tabs) await tab.place("decades");
  tabs[1].network.hold(true);
  await moveItem(tabs[0], "shall:");
  await world.agreeOn(await tabs[0].text(), doc, []);
  await (ben?.(tabs[1]) ?? cluster.author("Rae").client.write(`/docs/${doc}/reverts`, { run }));
  tabs[1].network.hold(false);
  await tabs[1].saved();
  await expect.poll(async () => new Set([await tabs[1].text(), ...(await cluster.texts(doc))]).size).toBe(1);
  return tabs[1].text();
}

const cases = {
  "a revert finds its words": async (item: string) => expect(await story(item)).toContain("for one year"),
  "typing goes along": async (item: string) =>
    expect(await story(item, (ben) => ben.place("nsure the").then(() => ben.type(" new")))).toContain("the new goods"),
  "it shows once if two move it": async (item: string) =>
    expect((await story(item, (ben) => moveItem(ben, "losses."))).match(/nsure/g)).toHaveLength(1),
};

for (const [name, check] of Object.entries(cases)) {
  for (const item of ["(b) insure the goods for one year; and", "## Insure the goods for one year"])
    test(`${item} ${name}`, () => check(item));
}

test.for(["Control+x", "Delete"])("a Word item that %s takes moves", async (key) => {
  const { cluster } = world;
  const file = withBody(HIRE, (xml) => xml.replace("Signed by both.", "signed by both; and"));
  const { doc, ana, ben } = await openWord(world, { file });
  const run = await cluster.author("Bot", "agent").rewrite(doc, "Signing", [["by both", "by nobody"]]);
  await ana.place("signed by nobody; and", "select");
  await ana.press(key);
  await ana.place("30 days.");
  await ana.press("Enter");
  await (key === "Delete" ? ana.paste("signed by nobody; and") : ana.press("Control+v"));
  const moved = await ana.text();
  await world.agreeOn(moved, doc, [ana, ben]);
  await cluster.author("Rae").client.write(`/docs/${doc}/reverts`, { run });
  await world.agreeOn(moved.replace("nobody", "both"), doc, [ana, ben]);
});

test("an item whose old line is erased before the paste moves", async () => {
  const { cluster } = world;
  const item = "(b) insure the goods for one year; and";
  const doc = await cluster.author("Ines").create("Hire", listWith(item));
  const run = await cluster.author("Bot", "agent").rewrite(doc, "Cover", [["one year", "ten decades"]]);
  const ana = await world.open("Ana", 0, { doc });
  await ana.place("decades");
  for (const key of ["Home", "Shift+End", "Control+x", "Backspace", "Backspace"]) await ana.press(key);
  await ana.place("shall:");
  for (const key of ["Enter", "Enter", "Control+v"]) await ana.press(key);
  await world.agreeOn(await ana.text(), doc, [ana]);
  await cluster.author("Rae").client.write(`/docs/${doc}/reverts`, { run });
  await world.agreeOn(`1. The Buyer shall:\n\n${item}\n\n(a) pay all fees;\n\n(c) report all losses.\n`, doc, [ana]);
});
