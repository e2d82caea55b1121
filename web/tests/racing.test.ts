// Edits, moves and decisions that cross each other, as the people who make them see the result.

import { expect, test } from "vitest";
import type { RevertReply } from "../src/api/types";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const PAY = "The Hirer will pay each invoice within 30 days.";
const REST = "A notice must be in writing.\nEnglish law governs this Agreement.\n";
type Pairs = [string, string][];

async function opened(text: string, pairs: Pairs = [], corrections: Pairs = []) {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", text);
  const run = pairs.length ? await cluster.author("drafter", "agent").rewrite(doc, "Rewrite", pairs) : undefined;
  if (corrections.length) await cluster.author("Cleo").rewrite(doc, "Correct", corrections);
  const route: Record<string, string> = run ? { doc, run } : { doc };
  const [ana, ben] = await Promise.all([world.open("Ana", 0, route, true), world.open("Ben", 1, route, true)]);
  ana.network.delayMs = ben.network.delayMs = 150;
  /** The text, once all is saved and everyone has the same. */
  const settled = async () => {
    const texts = async () => new Set([await ana.text(), await ben.text(), ...(await cluster.texts(doc))]);
    await Promise.all([ana.saved(), ben.saved()]);
    await expect.poll(async () => (await texts()).size).toBe(1);
    return ana.text();
  };
  await settled();
  return { doc, run: run!, ana, ben, settled };
}

async function cut(tab: Tab, quote: string): Promise<void> {
  await tab.place(quote, "select");
  await tab.press("Control+x");
}

async function pasteAfter(tab: Tab, quote: string): Promise<void> {
  await tab.place(quote);
  await tab.press("Control+v");
}

const choose = (tab: Tab, name: RegExp) => tab.page.getByRole("radio", { name }).check();

test("editor-1: a sentence that was added offline at a paragraph's end goes along with its move", async () => {
  const { ana, ben, settled } = await opened(`${PAY}\n${REST}`);
  await ben.network.setDown(true);
  await ben.place(PAY);
  await ben.type(" Interest runs.");
  await cut(ana, PAY);
  await pasteAfter(ana, REST);
  await ana.saved();
  await ben.network.setDown(false);
  const text = await settled();
  expect(text).toBe(`\n${REST}${PAY} Interest runs.`);
});

test("editor-1: a paragraph stays selected to its end while a colleague types there", async () => {
  const { ana, ben, settled } = await opened(`${PAY}\n${REST}`);
  await ben.place(PAY);
  await ben.type(" Intere");
  await ana.place(`${PAY} Intere`, "select");
  await ben.type("st runs.");
  await settled();
  await ana.press("Control+x");
  await pasteAfter(ana, REST);
  const text = await settled();
  expect(text).toBe(`\n${REST}${PAY} Interest runs.`);
});

test("editor-2: a slow paste brings along words that were typed before the cut was seen", async () => {
  const { doc, ana, ben, settled } = await opened(`${PAY}\n${REST}`);
  const typeSingly = async (keys: string) => {
    for (const key of keys) {
      const [before] = await world.cluster.texts(doc, [1]);
      await ben.type(key);
      await expect.poll(() => world.cluster.texts(doc, [1])).not.toEqual([before]);
    }
  };
  await ben.place("each");
  await ben.type(" valid");
  await settled();
  // His timers stand still, so he does not pause, and the cut is kept off his screen.
  await ben.page.clock.install();
  await ben.page.clock.pauseAt(Date.now() + 60_000);
  await ben.type(" ");
  await cut(ana, `${PAY.replace("each", "each valid ")}\n`);
  await expect.poll(() => world.cluster.texts(doc)).toEqual([REST, REST, REST]);
  await typeSingly("and undisputed");
  await ben.page.clock.resume();
  await settled();
  await typeSingly(" monthly");
  await settled();
  await pasteAfter(ana, REST);
  const text = await settled();
  expect(text).toContain("each valid and undisputed");
});

test("editor-3: Ctrl-Z puts no colleague's words inside the word that it restores", async () => {
  const { ana, ben, settled } = await opened("The Supplier shall pay");
  await ana.place("Supplier");
  // The date stands still, so that all this is one step.
  await ana.setDate(Date.now());
  for (let letters = 0; letters < 6; letters++) await ana.press("Backspace").then(settled);
  await ana.place("Su", "select");
  await ana.type("V").then(settled);
  await ana.type("endor");
  await ana.setDate(undefined);
  await ana.paste(" promptly");
  await ben.place("Vendor");
  await ben.type(" or its agent");
  await settled();
  // Twice would do, unless a lost connection has ended a step.
  for (let times = 0; times < 12; times++) await ana.press("Control+z");
  await expect.poll(() => ana.text()).not.toContain("Vendor");
  const text = await settled();
  expect(text).toBe("The Supplier or its agent shall pay");
});

test("editor-5: a line that two people cut at once, and then paste, is not doubled", async () => {
  const { ana, ben, settled } = await opened(`${PAY}\n${REST}`);
  await ben.network.setDown(true);
  for (const tab of [ana, ben]) await cut(tab, `${PAY}\n`);
  await ben.network.setDown(false);
  await settled();
  await pasteAfter(ana, REST);
  await pasteAfter(ben, "writing.\n");
  const text = await settled();
  expect(text.split(PAY)).toHaveLength(2);
});

test("editor-6: two people who type at one place get no space that neither typed", async () => {
  const { ana, ben, settled } = await opened("One in 30 days.\nTwo in 40 days.");
  // In both orders, since the order of the two authors' words depends on their runs' random names.
  for (const [quote, first, second] of [
    ["30 days", ana, ben],
    ["40 days", ben, ana],
  ] as const) {
    for (const tab of [first, second]) await tab.place(quote);
    for (const words of [
      [" ", " "],
      ["of", "net"],
      [" invoice", " of tax"],
    ]) {
      await second.network.setDown(true);
      await Promise.all([first.type(words[0]!), second.type(words[1]!)]);
      await first.saved();
      await second.network.setDown(false);
      await settled();
    }
  }
  const text = await settled();
  expect(text).toMatch(/^(.{3} in \d0 days( of invoice net of tax| net of tax of invoice)\.\n?){2}$/);
});

test("editor-11: the original is not put back from the middle of a word", async () => {
  const { ana, ben, settled } = await opened("The laws of England apply. The courts of London have jurisdiction.", [
    ["London", "Paris"],
  ]);
  await ben.place(" The courts of Paris have jurisdiction.", "select");
  await ben.press("Backspace");
  await ben.place("apply", "select");
  await ben.type("govern");
  await settled();
  await choose(ana, /^Put the original/);
  await ana.button(/^Take back \d/).click();
  await ana.shows(/./, ".receipt");
  const text = await settled();
  expect(text).toBe("The laws of England govern. The courts of London have jurisdiction.");
});

test.for([
  [/^Put the original/, /^Keep as/],
  [/^Keep as/, /^Put the original/],
])("editor-13: of two reviewers who choose %s and %s at once, the one who loses is told", async ([first, second]) => {
  const { ana, ben, settled } = await opened("Pay within 30 days.", [["30 days", "60 weeks"]], [["60", "45"]]);
  await Promise.all([choose(ana, first!), choose(ben, second!)]);
  const release = await ben.hold("/reverts", () => ben.button(/^Take back \d/).click());
  await ana.button(/^Take back \d/).click();
  await ana.shows(/./, ".receipt");
  await settled();
  release();
  await ben.shows(/./, ".receipt");
  const kept = (await settled()) === "Pay within 45 weeks.";
  const loser = kept === first!.test("Keep as") ? ben : ana;
  await loser.shows("1 choice of yours did not stand", ".receipt");
});

test("a second choice stands although the preview has yet to catch up with the reviewer's own first one", async () => {
  const { ana, settled } = await opened("Pay within 30 days.", [["30 days", "60 weeks"]], [["60", "45"]]);
  await ana.route(/\/passages/, () => {});
  await choose(ana, /^Keep as/);
  await ana.button("Take back this change").click();
  await ana.button("Close the receipt").click();
  await choose(ana, /^Put the original/);
  await ana.button("Take back this change").click();
  await ana.shows(/./, ".receipt");
  const text = await settled();
  expect(text).toBe("Pay within 30 days.");
});

test("but it deletes no correction that no preview has shown", async () => {
  const { doc, ana, settled } = await opened("Pay within 30 days.", [["30 days", "60 weeks"]], [["60", "45"]]);
  await ana.route(/\/passages/, () => {});
  await choose(ana, /^Keep as/);
  await world.cluster.author("Dana").rewrite(doc, "Correct again", [["45", "50"]]);
  await ana.button("Take back this change").click();
  await ana.button("Close the receipt").click();
  await choose(ana, /^Put the original/);
  await ana.button("Take back this change").click();
  await ana.shows(/./, ".receipt");
  expect(await settled()).toContain("50");
});

test("editor-16: a second choice for one change does what its preview shows", async () => {
  const { ana, settled } = await opened("Pay within 30 days.", [["30 days", "60 weeks"]], [["60", "45"]]);
  await choose(ana, /^Keep as/);
  await ana.button("Take back this change").click();
  await ana.button("Close the receipt").click();
  // Previews load one at a time, so the first is on screen once the second is asked for.
  for (const [name, choice] of [
    [/^Put the original/, ':"original"'],
    [/^Keep as/, ':"keep"'],
    [/^Put the original/, ':"original"'],
  ] as const)
    await Promise.all([ana.page.waitForRequest((sent) => !!sent.postData()?.includes(choice)), choose(ana, name)]);
  await ana.button("Take back this change").click();
  await ana.shows(/./, ".receipt");
  const text = await settled();
  expect(text).toBe("Pay within 30 days.");
});

test("editor-21: a revert does not join a clause to the line before", async () => {
  const clause = "5. Notices. A notice must be in writing.";
  const { ana, settled } = await opened(
    `4. Fees. Pay each quarter.\n${clause}\n`,
    [["quarter.\n", "quarter.\n4A. Audit. The Owner may audit the books every quarter.\n"]],
    [["every quarter", "every month"]],
  );
  await ana.button(/^Take back \d/).click();
  await ana.shows(/./, ".receipt");
  const text = await settled();
  expect(text.split("\n")).toContain(clause);
});

test.for(["Remove it", "Put the original back"])(
  "editor-17: “%s” that races a keep has a true receipt",
  async (button) => {
    const { cluster } = world;
    const pairs: Pairs = [["the invoice date", "receipt of a correct invoice"]];
    const { doc, run, ana, settled } = await opened("Pay from the invoice date.", pairs, [["correct", "valid"]]);
    const cleo = cluster.author("Cleo", "person", 2).client;
    const { spots } = await cleo.write<RevertReply>(`/docs/${doc}/reverts`, { run });
    await ana.button("All runs").click();
    await ana.button(button).waitFor();
    await settled();
    // Cleo's settlement is on her peer alone, and that is down while Ana makes hers.
    await Promise.all([cluster.kill(0), cluster.kill(1)]);
    await cleo.write(`/docs/${doc}/places/${spots[0]!.ids[0]!}/settle`, {
      action: "keep",
      whole_spot: true,
      wait_ms: 1000,
    });
    await cluster.kill(2);
    await Promise.all([cluster.restart(0), cluster.restart(1)]);
    await ana.page.reload();
    await ana.button(button).click();
    await ana.shows(/^You /, ".settled");
    await cluster.restart(2);
    await expect.poll(() => ana.text()).toContain("receipt");
    const text = await settled();
    expect(text).toBe("Pay from receipt of a valid invoice.");
    await ana.shows("did not stand", ".settled");
  },
);

test("editor-15: a choice's card leaves out a sentence that the revert moves back", async () => {
  const { cluster } = world;
  const [first, added] = ["Fees are due. ", " We pay in 60 days. We audit yearly."];
  const doc = await cluster.author("Ines").create("Hire", `${first}Tax is extra.\nNotices go by post.\n`);
  const run = await cluster.author("drafter", "agent").open(doc, "Rewrite");
  await run.splice([{ at: 47, insert: added }]);
  await run.splice([{ at: 0, delete: first.length }]);
  await run.splice([{ at: 47 - first.length + added.indexOf("We audit"), insert: first }]);
  await run.close();
  await cluster.author("Cleo").rewrite(doc, "Correct", [["60", "60 full"]]);
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  await choose(ana, /^Keep as/);
  const reading = await ana.page.locator(".options label").nth(1).locator("b").innerText();
  await ana.button(/^Take back \d/).click();
  await expect.poll(() => ana.text()).toMatch(/^Fees/);
  expect(await ana.text()).toContain(reading.trim());
});

test.for([
  ["i", "_Fees_"],
  ["b", "**Fees**"],
])("K50: Ctrl-%s on one word, offline and before a reload, meets a colleague's as one", async ([key, styled]) => {
  const doc = await world.cluster.author("Ines").create("Hire", "The Fees apply.");
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  await ana.cached();
  await ana.network.setDown(true);
  for (const tab of [ana, ben]) {
    await tab.place("Fees", "select");
    await tab.press(`Control+${key}`);
    if (tab === ben) await world.agreeOn(`The ${styled} apply.`, doc, [ben]);
    await tab.page.reload();
    await tab.content.waitFor();
  }
  await ana.setDate(Date.now() + 3_600_000);
  ana.network.delayMs = 100;
  await ana.network.setDown(false);
  await ana.saved();
  await ana.place("apply.");
  await ana.type("!");
  await world.agreeOn(`The ${styled} apply.!`, doc, [ana, ben]);
});

test.for(["has gone home", "is closed"])(
  "K50: two italics of one word are italics, if the tab %s when they meet",
  async (how) => {
    const doc = await world.cluster.author("Ines").create("Hire", "The Fees apply.");
    const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
    await (await ana.sibling(world.cluster.peers[0]!.url)).shows("Hire");
    await ana.network.setDown(true);
    for (const tab of [ana, ben]) {
      await tab.place("Fees", "select");
      await tab.press("Control+i");
      await tab.place("apply.");
      await tab.type("!");
    }
    await world.agreeOn("The _Fees_ apply.!", doc, [ben]);
    await ben.page.close();
    await ana.goHome();
    if (how === "is closed") await ana.page.close();
    await ana.network.setDown(false);
    await world.agreeOn("The _Fees_ apply.!!", doc, []);
  },
);

test("K50: a tab that has gone home mends a restyling that arrives after its own was saved", async () => {
  const ines = world.cluster.author("Ines");
  const doc = await ines.create("Hire", "The Fees apply.");
  const { version: base } = await ines.client.get<{ version: string }>(`/docs/${doc}`);
  const ana = await world.open("Ana", 0, { doc });
  await ana.setDate(Date.now());
  await ana.place("Fees", "select");
  await ana.press("Control+i");
  await world.agreeOn("The _Fees_ apply.", doc, [ana]);
  await ana.saved();
  await ana.goHome();
  const edits = [
    { at: 15, insert: "!" },
    { at: 8, insert: "_" },
    { at: 4, insert: "_" },
  ];
  await ines.client.write(`/docs/${doc}/edits`, { base, edits });
  await world.agreeOn("The _Fees_ apply.!", doc, []);
});

test("K50: two italics of one word are italics, if both browsers are closed before their peers meet", async () => {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", "The Fees apply.");
  await world.agreeOn("The Fees apply.", doc, []);
  const tabs = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc }, true)]);
  await tabs[1].network.setDown(true);
  await Promise.all([cluster.kill(1), cluster.kill(2)]);
  for (const [peer, tab] of tabs.entries()) {
    await tab.place("Fees", "select");
    await tab.press("Control+i");
    await tab.place("apply.");
    await tab.type("!");
    await world.agreeOn("The _Fees_ apply.!", doc, [tab], [peer]);
    await tab.page.context().close();
    if (peer) break;
    await cluster.kill(0, "SIGTERM");
    await cluster.restart(1);
    await tabs[1].network.setDown(false);
  }
  await cluster.restart(0);
  await expect.poll(async () => (await cluster.texts(doc, [0]))[0]).toContain("!!");
  await world.agreeOn("The _Fees_ apply.!!", doc, [], [0, 1]);
});
