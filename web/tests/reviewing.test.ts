// Comments, accepting and versions, in two tabs of which one is on a slow line.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";
import { CONTRACT, replaced, REWRITE } from "./contract";
import { inspect } from "./inspect";

const world = World.forEachTest();

async function rewritten() {
  const doc = await world.cluster.author("Ines").create("Hire", CONTRACT);
  const run = await world.cluster.author("drafter", "agent", 2).rewrite(doc, "Favour the Owner", REWRITE);
  const [ana] = await world.openAfar("Ana", { roundTripMs: 200 }, { doc });
  return { doc, run, ana, ben: await world.open("Ben", 1, { doc }) };
}

const field = (tab: Tab, name: string) => tab.page.getByRole("textbox", { name, exact: true });
const threads = (tab: Tab) => expect.poll(() => tab.page.locator(".thread").count());

test("a thread on words that were just typed stands beside them, is answered and resolved, and outlasts a revert", async () => {
  const { ana, ben } = await rewritten();
  await ana.place("eight percent");
  await ana.type(" flat");
  await ana.place("flat", "select");
  await ana.press("Control+Alt+m");
  await field(ana, "Comment").fill("Is <b>this</b> lawful?");
  await ana.press("Control+Enter");
  await ben.shows("Is <b>this</b> lawful?", ".thread");
  await expect.poll(() => ben.page.locator(".commented").allInnerTexts()).toEqual(["flat"]);
  await ben.page.locator(".commented").click();
  await field(ben, "Reply").fill("Yes, in England.");
  await ben.page.getByRole("checkbox", { name: "Shared" }).check();
  await ben.button("Reply").click();
  await ana.shows("Yes, in England.", ".said.shared");

  await ben.place("eight", "select");
  await ben.button("Add a comment").click();
  await field(ben, "Comment").fill("Too high.");
  await ben.button("Comment").click();
  await threads(ana).toBe(2);
  await ben.shows("Too high.", ".thread.active .said");
  const [card, words] = await Promise.all(
    [".thread.active", ".commented.active"].map((it) => ben.page.locator(it).boundingBox()),
  );
  expect(Math.abs(card!.y - words!.y)).toBeLessThan(20);
  await inspect(ben, "comments");

  await ana.button("Resolve").last().click();
  await threads(ben).toBe(1);
  await ben
    .button(/Favour the Owner/)
    .last()
    .click();
  await ben.button(/^Take back \d changes/).click();
  await ana.shows("Its words are no longer in the text", ".thread");
  await ben.button("Undo").click();
  await expect.poll(() => ana.page.locator(".commented").allInnerTexts()).toEqual(["eight"]);
});

test("one change is accepted and one taken back, and then the rest of the run is accepted", async () => {
  const { ana, ben } = await rewritten();
  await ana.button(/Favour the Owner/).click();
  await ana.button("Accept this change").first().click();
  await ana.shows("Accept 4", ".confirm");
  await ana.shows("1 change that Ana accepted", ".confirm");
  await ana.button("Take back this change").last().click();
  await ana.shows("Accept 3", ".confirm");
  await inspect(ana, "accepting");
  await ana.button("Accept 3").click();
  await ben.shows("Partly accepted", "button.run");
});

test("a version is named, compared by author and restored, and typing since the comparison stays", async () => {
  const { doc, ana, ben } = await rewritten();
  await ana.page.getByRole("radio", { name: "Versions" }).check();
  await field(ana, "Name for the present version").fill("To the client");
  await ana.button("Name it").click();
  await ana.shows("Named by Ana", ".review");
  await ben.place("eight", "select");
  await ben.type("nine");
  const written = replaced(CONTRACT, REWRITE);
  await world.agreeOn(written.replace("eight", "nine"), doc, [ana, ben]);
  await ana.button("Compare").last().click();
  await ana.page.getByRole("combobox", { name: "Whose changes" }).selectOption("Ben");
  await ana.shows(/\b1 difference/i, ".review");
  await ana.button("All versions").click();
  await ana.button("Compare").first().click();
  await ana.shows("Ben", ".changes");
  await inspect(ana, "comparing");
  await ben.press("Control+End");
  await ben.type("Signed.");
  await ana.button("Restore it, reversing 1 difference").click();
  await world.agreeOn(written + "Signed.", doc, [ana, ben]);
});
