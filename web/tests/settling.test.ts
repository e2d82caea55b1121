// What a revert leaves marked, and settling it.

import { expect, test } from "vitest";
import type { RevertReply } from "../src/api/types";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
type Pairs = [string, string][];

/** An agent has rewritten the text, and Ana has it open. */
async function rewritten(text = "Pay within 30 days", pairs: Pairs = [["30", "60"]]) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Rewrite", pairs);
  const ana = await world.open("Ana", 0, { doc });
  const { client } = world.cluster.author("Ben");
  const takeBack = async () => {
    await world.agreeOn(await ana.text(), doc, []);
    return client.write<RevertReply>(`/docs/${doc}/reverts`, { run });
  };
  return { doc, run, ana, client, takeBack };
}

async function overwrite(tab: Tab, quote: string, words: string): Promise<void> {
  await tab.place(quote, "select");
  await (words ? tab.type(words) : tab.press("Backspace"));
}

function cards(tab: Tab, hasText?: string | RegExp) {
  return tab.page.locator("[aria-label='Places to settle'] .kept-card", { hasText });
}

function press(tab: Tab, name: string, hasText?: string | RegExp): Promise<void> {
  return cards(tab, hasText).getByRole("button", { name, exact: true }).click();
}

async function hasNoMarks(tab: Tab): Promise<void> {
  await expect.poll(() => tab.page.locator(".kept-label, .kept-card").count()).toBe(0);
}

test("the place of a deleted sentence holds no word of the next", async () => {
  const { doc, ana, takeBack } = await rewritten("One. Pay within 30 days of the invoice. Three.");
  await overwrite(ana, "Pay within 60 days of the invoice. ", "");
  await takeBack();
  await ana.shows(/1 place to settle/i);
  expect(await cards(ana).innerText()).not.toMatch(/Three|Remove it/);
  await press(ana, "Put the original back");
  await world.agreeOn("One. Pay within 30 days of the invoice. Three.", doc, [ana]);
});

test("“Remove it” deletes no original word", async () => {
  const original = "The Hirer may withhold a disputed sum if it gives notice.";
  const { doc, ana, takeBack } = await rewritten(original, [
    ["may withhold a disputed sum", "shall never retain any amount"],
  ]);
  await overwrite(ana, "never", "not");
  await takeBack();
  await ana.shows(/1 place to settle/i);
  expect(await ana.text()).toMatch(/\bnot\b/);
  await press(ana, "Remove it");
  await world.agreeOn(original, doc, [ana]);
  await hasNoMarks(ana);
});

test("putting the original back spares a lawyer's whole sentence in the passage", async () => {
  const passage = "Interest runs daily on late sums. Costs are extra on every claim.";
  const { doc, ana, takeBack } = await rewritten("One. Three.", [["One.", `One. ${passage}`]]);
  await ana.place("late sums.");
  await ana.type(" Ana wants this.");
  await overwrite(ana, "every", "each");
  await takeBack();
  await press(ana, "Put the original back");
  await world.agreeOn("One. Ana wants this. Three.", doc, [ana]);
});

test("both sides of a redline are text that once stood", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay within 30 days");
  const run = await world.cluster.author("drafter", "agent").open(doc, "Rewrite");
  await run.replace("30", "60");
  const correction = await world.cluster.author("Ben").rewrite(doc, "Correct", [["60", "45"]]);
  await run.replace("45", "90");
  await run.close();
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  const sides = () => ana.page.locator(".changes :is(del, ins)").allTextContents();
  await expect.poll(sides).toEqual([" removed: 30", " added: 90"]);
  await ana
    .button("Original")
    .or(ana.page.getByRole("radio", { name: /^Put the original/ }))
    .click();
  await ana.button("Take back 1 change").click();
  await world.agreeOn("Pay within 30 days", doc, [ana]);
  await ana.page.locator(`[data-run="${correction}"]`).click();
  await expect.poll(sides).toEqual([" removed: 60", " added: 45"]);
});

test("settling doubles no word, and has a receipt, an undo and an entry in History", async () => {
  const { doc, ana, takeBack } = await rewritten("Interest is two percent a year.", [["two percent", "eight points"]]);
  const cleo = await world.open("Cleo", 1, { doc });
  await overwrite(cleo, "eight points", "five percent");
  await world.agreeOn("Interest is five percent a year.", doc, [ana]);
  await takeBack();
  await expect
    .poll(() => cards(ana).innerText())
    .toMatch(/Now\s+five percent[^]*two percent[^]*Deletes Cleo's “five percent”/);
  const fromHistory = async () => {
    await cleo.page.getByRole("radio", { name: "History" }).check();
    const entry = cleo.page.locator(".panel-body li.card").first();
    await expect.poll(() => entry.innerText()).toContain("Ana put the original back at a place");
    await entry.getByRole("button", { name: "Undo" }).click();
  };
  for (const undo of [() => ana.button("Undo the settlement").click(), () => ana.press("Control+z"), fromHistory]) {
    await press(ana, "Put the original back");
    await world.agreeOn("Interest is two percent a year.", doc, [ana, cleo]);
    await ana.shows("You put the original back at “five percent”", ".settled");
    await hasNoMarks(cleo);
    await undo();
    await world.agreeOn("Interest is five percent a year.", doc, [ana, cleo]);
    await ana.shows("Undone", ".settled");
    await ana.shows(/1 place to settle/i);
  }
  await cleo.shows("Cleo undid a settlement that put the original back");
});

test("settling deletes no word that was typed after its card was drawn", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay within 30 days of the invoice.");
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Terms", [["30 days", "60 weeks"]]);
  const ben = world.cluster.author("Ben");
  await ben.rewrite(doc, "Correction", [["60", "45"]]);
  await ben.client.write(`/docs/${doc}/reverts`, { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.button("Put the original back").waitFor();
  await ana.overtake("/settle", () => ben.rewrite(doc, "More", [["45", "45 working"]]));
  await ana.button("Put the original back").click();
  await ana.shows("Nothing was settled", ".review");
  await ana.shows(/Deletes[^]*working/, ".outcomes");
  await world.agreeOn("Pay within 45 working weeks of the invoice.", doc, [ana]);
  await ana.button("Put the original back").click();
  await world.agreeOn("Pay within 30 days of the invoice.", doc, [ana]);
});

test("a place can be made to read as it did before the revert", async () => {
  const { doc, ana, takeBack } = await rewritten("Pay from the invoice date.", [
    ["the invoice date", "receipt of a correct invoice"],
  ]);
  await overwrite(ana, "correct", "valid");
  await takeBack();
  await press(ana, "As before the revert");
  await world.agreeOn("Pay from receipt of a valid invoice.", doc, [ana]);
  await hasNoMarks(ana);
});

test("undoing a revert of one change under a revert of the run says that it is still taken back", async () => {
  const { doc, ana, takeBack } = await rewritten();
  await ana.button(/^drafter Agent/).click();
  await ana.button("Take back this change").click();
  await world.agreeOn("Pay within 30 days", doc, [ana]);
  await takeBack();
  await ana.button("Undo").click();
  await ana.shows(/still taken back/i, ".receipt");
  await ana.press("Escape");
  await world.agreeOn("Pay within 30 days", doc, [ana]);
  await hasNoMarks(ana);
});

test("editing restored text with the revert in view marks nothing", async () => {
  const { doc, ana, client } = await rewritten("Pay within 30 days at 5 percent.", [
    ["30", "60"],
    ["at 5", "at 8"],
  ]);
  await ana.button(/^drafter Agent/).click();
  await ana.button(/^Take back \d/).click();
  await ana.place("at 5");
  await ana.type("0");
  await overwrite(ana, "30", "45");
  await world.agreeOn("Pay within 45 days at 50 percent.", doc, [ana]);
  expect(await client.get(`/docs/${doc}/places`)).toMatchObject({ spots: [] });
  await hasNoMarks(ana);
  await ana.shows("Nothing is left to settle", ".receipt");
});

test("what nobody has read is marked in the preview, the receipt, the list and the page, until it is left", async () => {
  const text = "1. Fees. Pay within 30 days.\n\n2. Law. English law applies.\n";
  const pairs: Pairs = [
    ["30", "60"],
    ["applies.", "applies. The Hirer indemnifies the Owner."],
  ];
  const { doc, ana } = await rewritten(text, pairs);
  const cleo = await world.open("Cleo", 1, { doc });
  await cleo.place("60");
  await cleo.type(" business");
  await cleo.place("the Owner.");
  await cleo.type(" That duty is uncapped.");
  await ana.button(/^drafter Agent/).click();
  const reasons = /Nobody has read this sentence[^]*Cleo wrote “That duty is uncapped.” beside text/;
  await ana.shows(reasons, ".panel-body");
  await ana.button(/^Take back 2 changes/).click();
  await ana.shows(reasons, ".receipt");
  await cleo.shows(reasons, "[aria-label='Places to settle']");
  await cleo.shows(/30 business days.\s*New wording[^]*uncapped.\s*May depend on it/, ".cm-content");
  for (const label of ["New wording", "May depend on it"]) await press(cleo, "Leave it", label);
  await hasNoMarks(ana);
  await ana.shows("No places are left to settle", ".receipt");
  await world.agreeOn(text.replace("30", "30 business").replace("applies.", "applies. That duty is uncapped."), doc, [
    ana,
  ]);
});

test("a number that two racing edits formed is marked without any revert", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay within 30 days");
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc }, true)]);
  await ben.network.setDown(true);
  for (const tab of [ben, ana]) await overwrite(tab, "30", "45");
  await ben.network.setDown(false);
  await ana.shows("formed “45 45”, which nobody wrote", ".review");
  await press(ana, "Leave it");
  await hasNoMarks(ana);
});

test("106 places in one long passage count as 106, and their marks leave the agent's text alone", async () => {
  const lines = Array.from({ length: 106 }, (_, line) => `Item ${line + 1} is hired by the week.`);
  const { doc, ana, run } = await rewritten("Schedule\n", [["Schedule\n", `Schedule\n${lines.join("\n")}\n`]]);
  const edits = lines.map((line) => ({ find: line, replace: line.replace("the week", "the whole week") }));
  await world.cluster.author("Ben").client.write(`/docs/${doc}/edits`, { edits });
  await ana.page.locator(`[data-run="${run}"]`).click();
  await ana.button("Take back 1 change, keep 106 places").waitFor();
  const marked = await ana.page.locator(".cm-content .kept").allInnerTexts();
  expect(new Set(marked.map((words) => words.trim()))).toEqual(new Set(["whole"]));
  await ana.button("Take back 1 change, keep 106 places").click();
  await ana.shows(/106 places kept[^]*106 places to settle/i, ".review");
});
