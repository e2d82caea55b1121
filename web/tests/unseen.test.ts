// Keys that wait behind the request in flight, while a change that their author has not seen is on its way.

import { expect, test } from "vitest";
import type { RevertReply } from "../src/api/types";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const TEXT = "Pay within 30 days.\nThe cap is $250,000 in all.\nSeller is liable for loss.\n";

/** Ana types on a slow line, just after an agent's edit has been taken back, or a colleague has made theirs. */
async function race(agent: [string, string], keys: (ana: Tab) => Promise<void>, colleague?: [string, string]) {
  const rae = world.cluster.author("Rae");
  const doc = await rae.create("Terms", TEXT);
  const run = await world.cluster.author("bot", "agent").rewrite(doc, "Rewrite", [agent]);
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.place("loss.");
  await ana.type(" Yes.");
  await ana.saved();
  const seen = await ana.text();
  ana.network.hold(true);
  const { revert } = colleague
    ? { revert: await rae.rewrite(doc, "Correct", [colleague]) }
    : await rae.client.write<RevertReply>(`/docs/${doc}/reverts`, { run });
  expect(await ana.text()).toBe(seen);
  await keys(ana);
  ana.network.hold(false);
  await ana.saved();
  const text = async () => (await world.cluster.texts(doc, [0]))[0];
  await expect.poll(async () => (await ana.text()) === (await text())).toBe(true);
  return { doc, rae, revert, text };
}

test("digits that are added to a number do not join the one that a revert brings back", async () => {
  const { text } = await race(["$250,000", "$1,000"], (ana) => ana.place("$1,000").then(() => ana.type(",000")));
  expect(await text()).toContain("The cap is $1,000,000 in all.");
});

test("a scale word after a space does not join the number that a revert brings back", async () => {
  const { text } = await race(["$250,000", "$2"], (ana) => ana.place("$2").then(() => ana.type(" million")));
  expect(await text()).toContain("The cap is $2 million in all.");
});

test("a scale word after a space is marked if it joins a colleague's number", async () => {
  const keys = (ana: Tab) => ana.place("$2").then(() => ana.type(" million"));
  const { doc, rae } = await race(["$250,000", "$2"], keys, ["$2", "$900,000"]);
  const { check } = await rae.client.get<{ check: { why: string }[] }>(`/docs/${doc}/places`);
  expect(check.map(({ why }) => why)).toContain("merged");
});

test("digits that wait behind a Ctrl-Z do not join the number that a revert brings back", async () => {
  const { text } = await race(["$250,000", "$1,000"], async (ana) => {
    await ana.press("Control+z");
    await ana.place("$1,000");
    await ana.type(",000");
  });
  expect(await text()).toContain("The cap is $1,000,000 in all.");
  expect(await text()).not.toContain("Yes.");
});

// The peer's order of two racing sentences depends on their runs, so each of the two gets to be the one on the slow line.
test("the caret stays out of a colleague's sentence that begins with the same word", async () => {
  const doc = await world.cluster.author("Ines").create("Terms", "First.\nSecond.\n");
  const tabs = [await world.open("Ana", 0, { doc }, true), await world.open("Ben", 0, { doc }, true)];
  for (const [index, line] of ["First.\n", "Second.\n"].entries()) {
    const [slow, quick] = [tabs[index]!, tabs[1 - index]!];
    for (const tab of tabs) await tab.place(line);
    slow.network.delayMs = 300;
    slow.network.hold(true);
    await quick.paste("The Buyer pays. ");
    const saved = async () => (await world.cluster.texts(doc, [0]))[0]!.split(line)[1]!.split("Second")[0];
    await expect.poll(saved).toBe("The Buyer pays. ");
    await slow.type("The ");
    slow.network.hold(false);
    await expect.poll(async () => (await slow.text()).split(line)[1]).toContain("Buyer");
    await slow.type("Seller ships. ");
    await expect.poll(saved).toHaveLength("The Buyer pays. The Seller ships. ".length);
    expect(await saved()).toMatch(/^(The Buyer pays\. The Seller ships\. |The Seller ships\. The Buyer pays\. )$/);
    slow.network.delayMs = 0;
    await world.agreeOn((await world.cluster.texts(doc, [0]))[0]!, doc, tabs);
  }
});

test("a word that is erased as it is taken back stays away after an undo", async () => {
  const { doc, rae, revert, text } = await race(["is liable", "is never liable"], async (ana) => {
    await ana.place("loss");
    await ana.type("es");
    await ana.place("never ", "select");
    await ana.press("Backspace");
  });
  await rae.client.write(`/docs/${doc}/reverts/${revert}/undo`, {});
  expect(await text()).toContain("Seller is liable for losses.");
});

test("a number that two people retype at once is marked", async () => {
  const retype = async (ana: Tab) => {
    await ana.place("30");
    await ana.press("Backspace");
    await ana.press("Backspace");
    await ana.type("45");
  };
  const { doc, rae } = await race(["Seller", "Vendor"], retype, ["30", "90"]);
  const { check } = await rae.client.get<{ check: { text: string }[] }>(`/docs/${doc}/places`);
  // Which comes first, and whether a space parts them, goes by the runs' random names.
  expect(check.map(({ text }) => text).join()).toMatch(/90 ?45|45 ?90/);
});

test("a Ctrl-Z that waits behind another outlives a reload", async () => {
  const doc = await world.cluster.author("Ines").create("Terms", TEXT);
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.cached();
  for (const words of ["The cap is $250,000 in all.", "Seller is liable for loss."]) {
    await ana.place(words, "select");
    await ana.press("Backspace");
    await ana.saved();
  }
  ana.network.hold(true);
  await ana.press("Control+z");
  await ana.press("Control+z");
  await ana.network.setDown(true);
  await ana.shows("Offline, 2 edits waiting", ".save-state");
  await ana.page.reload();
  ana.network.hold(false);
  await ana.network.setDown(false);
  await ana.saved();
  await expect.poll(() => world.cluster.texts(doc, [1])).toEqual([TEXT]);
});
