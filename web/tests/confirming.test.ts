// A button does what was previewed, once, and the screen says truly what it did.

import { expect, test } from "vitest";
import type { RevertList, RevertReply } from "../src/api/types";
import { World } from "./browser";
import { CONTRACT, REWRITE } from "./contract";

const world = World.forEachTest();
const PAY = "Pay within 30 days";

async function rewritten(text = PAY, pairs: [string, string][] = [["30", "60"]]) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const run = await world.cluster.author("drafter", "agent", 2).rewrite(doc, "Longer terms", pairs);
  const { client } = world.cluster.author("Ben");
  const history = async () => (await client.get<RevertList>(`/docs/${doc}/reverts`)).reverts;
  return { doc, run, client, history };
}

test("a double click on Undo does not press the button that takes its place", async () => {
  const { doc, run, client, history } = await rewritten();
  await client.write(`/docs/${doc}/reverts`, { run });
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Undo the revert").click();
  const { x, y } = (await ana.button("Take back 1 change").boundingBox())!;
  await ana.page.mouse.move(x + 50, y + 15);
  await ana.page.mouse.down({ clickCount: 2 });
  await ana.page.mouse.up({ clickCount: 2 });
  expect(await ana.button("Take back 1 change").count()).toBe(1);
  await world.agreeOn("Pay within 60 days", doc, [ana]);
  expect(await history()).toHaveLength(2);
});

test("the import is taken back only after a warning has been ticked", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", PAY);
  const ana = await world.open("Ana", 0, { doc });
  await ana.button(/^Ines Import/).click();
  await ana.button("Take back 1 change").click();
  await ana.shows("Remove all the text that this document began with", ".confirm");
  expect(await ana.button(/^Take back (clause|this change)/).count()).toBe(0);
  await world.agreeOn(PAY, doc, [ana]);
  await ana.page.getByRole("checkbox", { name: /^Remove all/ }).check();
  await ana.button("Take back 1 change").click();
  await world.agreeOn("", doc, [ana]);
});

test.for(["Take back clause 4 Liability", "Take back this change"])("“%s” keeps the reason", async (name) => {
  const { doc, run, history } = await rewritten(CONTRACT, REWRITE);
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.page.getByLabel("Reason").fill("Not agreed");
  await ana.button(name).first().click();
  await expect.poll(history).toMatchObject([{ reason: "Not agreed" }]);
});

test("history says what each entry did, whatever else is on its page", async () => {
  const { doc, run, client } = await rewritten();
  const write = async (route: string, body = {}) =>
    (await client.write<RevertReply>(`/docs/${doc}/reverts${route}`, body)).revert!;
  const undo = await write(`/${await write("", { run })}/undo`);
  const other = world.cluster.author("other", "agent");
  for (let more = 0; more < 31; more++) await write("", { run: await other.rewrite(doc, "Note", [["Pay", "Owe"]]) });
  await write(`/${undo}/undo`);
  await write("", { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.getByRole("radio", { name: "History" }).check();
  const entries = ana.page.locator(".panel-body li.card");
  await expect.poll(() => entries.nth(1).innerText()).toMatch(/Ben took back a run by drafter[^]*Undo/);
  expect(await entries.first().innerText()).toContain("Ben changed nothing: a run by drafter was already taken back");
});

async function previewSweep() {
  const ana = await world.open("Ana", 1, { page: "sweep" });
  await ana.page.getByLabel("Author").fill("drafter");
  await ana.button("Preview").click();
  return ana;
}

test("a sweep takes back no more than its preview listed", async () => {
  const [{ doc }] = [await rewritten(), await rewritten()];
  const ana = await previewSweep();
  const confirm = ana.button("Take back 2 runs in 2 documents");
  await confirm.waitFor();
  await world.cluster.author("drafter", "agent").rewrite(doc, "Later", [["Pay", "Settle"]]);
  const later = await rewritten();
  await confirm.click();
  await ana.shows("Taken back in 2 of 2 documents");
  await world.agreeOn("Settle within 30 days", doc, []);
  await world.agreeOn("Pay within 60 days", later.doc, []);
});

test("a sweep counts the places that it keeps as the document does", async () => {
  const { doc, run } = await rewritten("Pay within 30 days, by post.", [["30 days, by post", "60 weeks, by fax"]]);
  await world.cluster.author("Ben").rewrite(doc, "Correct", [
    ["60", "45"],
    ["fax", "courier"],
  ]);
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button(/^Take back \d.*, keep 1$/).waitFor();
  await (await previewSweep()).button("Take back 1 run in 1 document, keep 1 place").waitFor();
});

test("undoing a sweep restores a document that was toggled, and says why another stays taken back", async () => {
  const [toggled, anew] = [await rewritten(), await rewritten()];
  const ana = await previewSweep();
  await ana.button("Take back 2 runs in 2 documents").click();
  await ana.shows("Taken back in 2 of 2 documents");
  const undoLatest = async ({ client, doc, history }: typeof anew) =>
    client.write(`/docs/${doc}/reverts/${(await history())[0]!.revert}/undo`, {});
  for (const each of [toggled, anew]) await world.agreeOn(PAY, each.doc, []);
  for (const each of [toggled, toggled, anew]) await undoLatest(each);
  await anew.client.write(`/docs/${anew.doc}/reverts`, { run: anew.run });
  await ana.button("Undo in all documents").click();
  await ana.shows(/Restored in 1 of 2 documents[^]*Failed[^]*Ben/);
  await world.agreeOn("Pay within 60 days", toggled.doc, []);
  await ana.page.waitForTimeout(1000);
  await ana.shows("Failed");
  await ana.page.reload();
  await ana.shows("Restored in 1 of 2 documents");
});

test("the preview of a run that is still being written never shows its words as staying", async () => {
  const text = "One two three four five six seven eight nine ten. ".repeat(8);
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const run = await world.cluster.author("drafter", "agent").open(doc, "Stream");
  await run.splice([{ at: 0, insert: "new " }]);
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  await ana.page.getByRole("radio", { name: "After revert" }).check();
  const page = async () => (await ana.content.innerText()).replace(/\s+/g, " ").trim();
  await expect.poll(page).toBe(text.trim());
  for (let words = 1; words <= 40; words++) {
    await run.splice([{ at: 4 * words, delete: 4, insert: "new " }]);
    await ana.page.waitForTimeout(40);
    expect(await page()).toBe(text.trim());
  }
  await run.splice([{ at: 0, insert: "last " }]);
  await ana.button(/^Take back \d/).click();
  await ana.shows("Took back", ".receipt");
  expect(await ana.page.locator(".receipt").innerText()).not.toContain("differs");
  await world.agreeOn(text, doc, [ana]);
});

async function drafted(): Promise<{ doc: string; run: string }> {
  const doc = await world.cluster.author("Ines").create("Hire", PAY);
  return { doc, run: await world.cluster.author("bot", "agent").rewrite(doc, "Terms", [["30", "60"]]) };
}

test("a sweep's undo is sent while the page waits for its progress", async () => {
  const { doc } = await drafted();
  await world.agreeOn("Pay within 60 days", doc, []);
  await world.cluster.kill(2);
  const rae = await world.open("Rae", 0, { page: "sweep", author: "bot" });
  const isPoll = (url: URL) => /\/sweeps\/[^/]+$/.test(url.pathname);
  let poll = () => {};
  const polled = new Promise<void>((resolve) => (poll = resolve));
  await rae.route(isPoll, () => poll());
  await rae.button("Preview").click();
  await rae.button(/^Take back 1 run/).click();
  await world.agreeOn(PAY, doc, [], [0]);
  await rae.button("Undo in all documents").waitFor();
  await polled;
  await rae.button("Undo in all documents").click();
  await world.agreeOn("Pay within 60 days", doc, [], [0]);
});

test("Replace changes nothing under Preview only", async () => {
  const route = await drafted();
  const rae = await world.open("Rae", 0, route);
  await rae.place("60", "select");
  await rae.press("Control+f");
  await rae.page.getByPlaceholder("Replace").fill("99");
  await rae.page.getByRole("radio", { name: "After revert" }).click();
  await rae.shows("Preview only");
  await rae.button("replace").click();
  await rae.page.getByRole("radio", { name: "Now" }).click();
  await rae.place("days", "after");
  await rae.type("!");
  await world.agreeOn("Pay within 60 days!", route.doc, [rae]);
});

test("Export gives the earlier text that is on screen", async () => {
  const route = await drafted();
  await world.cluster.author("Lee").rewrite(route.doc, "Less", [["60", "45"]]);
  const rae = await world.open("Rae", 0, route);
  await rae.page.getByText("More about this run").click();
  await rae.button("Show the document as this run left it").click();
  await rae.shows("60 days", ".past");
  await rae.button("More").click();
  expect(await rae.download("Export")).toBe("Pay within 60 days");
});
