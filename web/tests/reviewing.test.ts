// Comments, accepting and versions, in two tabs of which one is on a slow line.

import { expect, test } from "vitest";
import type { Redline } from "../src/api/types";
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
  await ana.page.getByRole("checkbox", { name: /what Ben is writing/ }).check();
  await ana.button("Restore it, reversing 1 difference").click();
  await world.agreeOn(written + "Signed.", doc, [ana, ben]);
});

const reviews = async (doc: string, run: string) =>
  (await world.cluster.author("Ines").client.get<Redline>(`/docs/${doc}/runs/${run}/passages`)).passages.map(
    (it) => it.review,
  );

test("reviewing-3, 8: a sweep tells of accepted edits and can spare them, and is found again", async () => {
  const { doc, run, ana, ben } = await rewritten();
  await ben.button(/Favour the Owner/).click();
  await ben.button("Accept this change").first().click();
  await ben.shows("1 change that Ben accepted", ".confirm");
  await ana.page.goto(ana.page.url().replace(/#.*/, "#page=sweep&author=drafter"));
  await ana.button("Preview").click();
  await ana.page.getByRole("checkbox", { name: "Spare the 1 change that someone has accepted" }).waitFor();
  await ana.shows("Accepted work is in:");
  await ana.page.locator(".choice input:checked:enabled").waitFor();
  await inspect(ana, "sparing");
  await ana.button(/^Take back 1 run/).click({ trial: true });
  await field(ana, "Reason (optional)").press("Enter");
  await ana.shows("Taken back in 1 of 1");
  await expect.poll(() => reviews(doc, run)).toEqual(["accepted", ...Array<string>(4).fill("taken_back")]);
  await ana.page.getByRole("link", { name: "Start another" }).click();
  await ana.page.getByRole("link", { name: /An earlier sweep of drafter/ }).click();
  await ana.button("Undo in all documents").click();
  await world.agreeOn(replaced(CONTRACT, REWRITE), doc, [ben]);
});

test("reviewing-4, 5: Accept works during a stream, and covers only what was read", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay in 30 days.\n\nThe term is one year.\n\nEnd.");
  const run = await world.cluster.author("drafter", "agent", 2).open(doc, "Lengthen");
  await run.replace("30", "60");
  await run.replace("End.", "End. More");
  const [ana] = await world.openAfar("Ana", { roundTripMs: 100 }, { doc, run: run.id });
  await ana.button("Accept 2").waitFor();
  await run.replace("one year", "ten years");
  let isStreaming = true;
  const stream = (async () => {
    for (let n = 0; isStreaming; n++) await run.replace("More", `w${n} More`).then(() => ana.page.waitForTimeout(60));
  })();
  await ana.shows("Take back 3 changes", ".confirm");
  await inspect(ana, "unread");
  await ana.button(/^Accept \d/).click();
  await ana.shows("stays open", ".notices").finally(() => (isStreaming = false));
  await stream;
  expect(await reviews(doc, run.id)).toEqual(["accepted", "open", "open"]);
  await run.replace("More", "Done.");
  await ana.shows("Done.", ".panel-body");
  await ana.button("Read what is new").click();
  await ana.button("Accept 2").click();
  await expect.poll(() => reviews(doc, run.id)).toEqual(Array(3).fill("accepted"));
});

test("an acceptance that was read in mid-word shows as partial, and spares no half of a number", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay in 30 days.");
  const run = await world.cluster.author("drafter", "agent", 2).open(doc, "Fees");
  await run.splice([{ at: 15, insert: " Late fees apply." }]);
  await run.splice([{ at: 32, insert: " They are $5" }]);
  const [ana] = await world.openAfar("Ana", { roundTripMs: 200 }, { doc, run: run.id });
  const ben = await world.open("Ben", 1, { doc, run: run.id });
  await ana.button("Accept 1").waitFor();
  await run.splice([{ at: 44, insert: "00,000 per day" }]);
  await ana.shows("has written more", ".confirm");
  await ana.button("Accept 1").click();
  await ben.shows(/Partly accepted\s+Ana accepted only[^]*Late fees apply\.\s*$/, ".changes li");
  await inspect(ben, "partly-accepted");
  await ana.page.goto(ana.page.url().replace(/#.*/, "#page=sweep&author=drafter"));
  await ana.button("Preview").click();
  await ana.page.getByRole("checkbox", { name: /^Spare the 1 change/ }).waitFor();
  await ana.page.locator(".choice input:checked:enabled").waitFor();
  await ana.button(/^Take back 1 run/).click();
  await world.agreeOn("Pay in 30 days. Late fees apply.", doc, [ben]);
  const rows = () => ben.page.locator(".changes li ins").allInnerTexts();
  await expect.poll(rows).toEqual([expect.stringMatching(/apply\.$/), expect.stringMatching(/500,000 per day$/)]);
  expect(await reviews(doc, run.id)).toEqual(["accepted", "taken_back"]);
  await inspect(ben, "partly-spared");
});

test("reviewing-6: History offers only the undo that would change something, and names who undid each step", async () => {
  const { doc, run, ana } = await rewritten();
  await ana.page.getByRole("radio", { name: "History" }).check();
  const step = async (author: string, route: string, body = {}) =>
    (await world.cluster.author(author).client.write<{ revert: string }>(`/docs/${doc}/reverts${route}`, body)).revert;
  const entries = () =>
    expect.poll(async () =>
      (await ana.page.locator(".review li.card").allInnerTexts()).map((it) => /Undo(ne by \w+)?/.exec(it)?.[0]),
    );
  await step("Ana", `/${await step("Ana", "", { run })}/undo`);
  const second = await step("Ben", "", { run });
  await entries().toEqual(["Undo", "Undone by Ben", "Undone by Ana"]);
  await step("Ben", `/${second}/undo`);
  await entries().toEqual(["Undo", "Undone by Ben", undefined, "Undone by Ana"]);
});

test("reviewing-7: no acceptance is lifted or overridden in silence, and all are lifted at once", async () => {
  const { doc, run, ana, ben } = await rewritten();
  const { client } = world.cluster.author("Ben");
  const { version: previewed } = await client.get<Redline>(`/docs/${doc}/runs/${run}/passages`);
  await client.write(`/docs/${doc}/runs/${run}/accept`, { previewed });
  for (const tab of [ana, ben]) await tab.button(/Favour the Owner/).click();
  await ana.button("Lift the acceptance by Ben").first().click();
  await ben.shows("The acceptance of 1 change by Ben was lifted", ".notices");
  await ana
    .button(/^Take back clause.*, with \d accepted/)
    .last()
    .click();
  await ana.shows("that Ben had accepted", ".receipt");
  await ana.page.locator("li.reverted").first().waitFor();
  await ana.button(/^Lift \d acceptances?/).click();
  await expect.poll(() => reviews(doc, run)).not.toContain("accepted");
});

test("reviewing-10: a run opens on the present text, and closing the panel ends its preview", async () => {
  const { doc, ana, ben } = await rewritten();
  await ana.page.getByRole("radio", { name: "Versions" }).check();
  await field(ana, "Name for the present version").fill("The original");
  await ana.button("Name it").click();
  await ana.shows("The first version has that name");
  await ana.button("Show").click();
  await ana.page.locator(".past").waitFor();
  await ana.page.getByRole("radio", { name: "Runs" }).check();
  await ana.button(/Favour the Owner/).click();
  await ana.page.locator(".past").waitFor({ state: "detached" });
  await ana.page.getByRole("radio", { name: "After revert" }).check();
  await ana.button("Review panel").click();
  await ana.page.getByText("Preview only").waitFor({ state: "detached" });
  await ana.press("Control+End");
  await ana.type("Signed.");
  await world.agreeOn(`${replaced(CONTRACT, REWRITE)}Signed.`, doc, [ana, ben]);
});

test("reviewing-10: History names the clauses of a partial revert", async () => {
  const { client } = world.cluster.author("Ben");
  const text =
    "1. Hire. A crane is let.\n\n2. Fees. Pay in 30 days.\n\n3. Term. It lasts 2 years.\n\n4. Law. It is English.\n";
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Favour the Owner", [
    ["crane", "crane with its driver, its fuel and all its tackle"],
    ["30", "60"],
    ["2 years", "5 years"],
  ]);
  const { passages } = await client.get<Redline>(`/docs/${doc}/runs/${run}/passages`);
  await client.write(`/docs/${doc}/reverts`, { run, passages: [passages[0]!.id, passages[2]!.id] });
  await world.cluster.author("Ines").rewrite(doc, "Later", [["days", "days of the date of each of the invoices"]]);
  const [ana] = await world.openAfar("Ana", { roundTripMs: 100 }, { doc });
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.shows("Clauses 1, 3\n", ".review li.card");
});

test("a sweep's second preview counts the accepted changes anew, and a reader is offered no sweep", async () => {
  const { ana, ben } = await rewritten();
  const sweeps = ana.page.url().replace(/#.*/, "#page=sweep&author=drafter");
  await ana.page.goto(sweeps);
  await ana.button("Preview").click();
  await ana.button(/^Take back 1 run/).click({ trial: true });
  await ben.button(/Favour the Owner/).click();
  await ben.button("Accept this change").first().click();
  await ben.shows("1 change that Ben accepted", ".confirm");
  await ana.button("Preview").click();
  await ana.shows("Spare the 1 change that someone has accepted");
  const token = world.cluster.token("Rae", "person", "--read-only");
  const rae = await world.open("Rae", 0, { page: "sweep", author: "drafter", token });
  await rae.button("Preview").click();
  await rae.shows("someone else has to take this back");
});
