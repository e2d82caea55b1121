// A card names every word that goes, a choice covers what was shown, and a receipt says what happened.

import { expect, test } from "vitest";
import type { RevertReply } from "../src/api/types";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
type Pairs = [string, string][];

/** An agent has rewritten the text, and Ben has corrected that. */
async function rewritten(text: string, pairs: Pairs, corrections: Pairs = []) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const [drafter, ben] = [world.cluster.author("drafter", "agent"), world.cluster.author("Ben")];
  const run = await drafter.rewrite(doc, "Rewrite", pairs);
  if (corrections.length) await ben.rewrite(doc, "Correct", corrections);
  const write = async (route: string, body = {}) =>
    (await ben.client.write<RevertReply>(`/docs/${doc}/reverts${route}`, body)).revert!;
  return { doc, run, drafter, ben, write };
}

const choose = (tab: Tab, name: RegExp) => tab.page.getByRole("radio", { name }).check();

test("editor-12: “Remove it” says that nothing is left", async () => {
  const { doc, run, write } = await rewritten(
    "The cap is $250,000 per year.",
    [["$250,000", "$1,000"]],
    [["$1,000", "$1,000,000"]],
  );
  await write("", { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.shows(/Now\s+\$1,000,000[^]*Remove it\s+Then: nothing is left of it/, ".kept-card");
});

test("editor-12: a choice names every word that it deletes, however many", async () => {
  const words = Array.from({ length: 40 }, (_, index) => `word${index}`).join(" ");
  const pairs: Pairs = [["the invoice date", "receipt of a correct invoice"]];
  const { doc, run } = await rewritten("Pay from the invoice date.", pairs, [["correct", words]]);
  const ana = await world.open("Ana", 0, { doc, run });
  await choose(ana, /^Put the original/);
  for (const place of [".options .deletes", ".confirm"]) await ana.shows(words, place);
});

test("editor-12: a card in a long passage names the corrections that the original deletes elsewhere in it", async () => {
  const terms = Array.from({ length: 60 }, (_, index) => ` Invoice ${index} is payable on receipt.`).join("");
  const corrections: Pairs = [
    ["Invoice 7 is", "Invoice 7 is promptly"],
    ["Invoice 50 is", "Invoice 50 is never"],
  ];
  const { doc, run, write } = await rewritten("Fees are due.\n", [["due.", `due.${terms}`]], corrections);
  await write("", { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.shows(/original back\s+For this whole long passage[^]*?Deletes [^.]*promptly[^.]*never/, ".review");
});

test("load-4: Ctrl-Z says that it left a word which someone else has changed", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Interest runs at four percent.");
  const ana = await world.open("Ana", 0, { doc });
  await ana.place("four percent", "select");
  await ana.paste("ninety points");
  await world.agreeOn("Interest runs at ninety points.", doc, [ana]);
  await world.cluster.author("Ben").rewrite(doc, "Correct", [["points", "cents"]]);
  await world.agreeOn("Interest runs at ninety cents.", doc, [ana]);
  await ana.press("Control+z");
  await ana.shows("Undo left “ninety”", ".notices");
});

test("editor-19: a choice for all covers only the passages that are drawn", async () => {
  const lines = (days: number) =>
    Array.from({ length: 150 }, (_, line) => `${line + 1}. Pay item${line} in ${days} days.\n\n`);
  const edits = (from: number, to: number) =>
    lines(from).map((_, line) => ({ find: `item${line} in ${from}`, replace: `item${line} in ${to}` }));
  const doc = await world.cluster.author("Ines").create("Hire", lines(30).join(""));
  const edit = (name: string, from: number, to: number) =>
    world.cluster.author(name).client.write<{ run: string }>(`/docs/${doc}/edits`, { edits: edits(from, to) });
  const { run } = await edit("drafter", 30, 60);
  await edit("Ben", 60, 45);
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Original").click();
  await ana.button("Take back 100 changes, keep 50").click();
  await world.agreeOn([...lines(30).slice(0, 100), ...lines(45).slice(100)].join(""), doc, [ana]);
});

test("editor-14: the undo of a revert of several runs says so, on the button and in the receipt", async () => {
  const { doc, run, drafter, write } = await rewritten("Pay within 30 days.", [["30", "60"]]);
  await drafter.rewrite(doc, "More", [["Pay", "Settle"]]);
  await write("", { author: "drafter" });
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Undo the revert of all 2 runs").click();
  await ana.shows("Restored 2 runs by drafter", ".receipt");
  await world.agreeOn("Settle within 60 days.", doc, [ana]);
});

test("editor-18: a choice stays while the agent writes on in its passage", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay from the invoice date.");
  const run = await world.cluster.author("drafter", "agent").open(doc, "Stream");
  await run.replace("the invoice date", "receipt of a correct bill");
  await world.cluster.author("Ben").rewrite(doc, "Correct", [["correct", "valid"]]);
  const ana = await world.open("Ana", 1, { doc, run: run.id });
  await choose(ana, /^Keep as it reads/);
  let end = "bill";
  for (const word of ["sent", "by", "recorded", "post"]) {
    await run.replace(end, (end = `${end} ${word}`));
    await ana.shows(end, ".options");
  }
  await ana.button(/^Take back \d/).click();
  await ana.shows(/./, ".receipt");
  await world.agreeOn("Pay from receipt of a valid bill sent by recorded post.", doc, [ana]);
});

test("editor-20: an undo under other reverts is not called a restoring", async () => {
  const { doc, run, write } = await rewritten("Pay within 30 days.\n\nGive 7 days of notice.", [
    ["30", "60"],
    ["7", "9"],
  ]);
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Take back this change").first().click();
  await ana.shows("Took back 1 change", ".receipt");
  await write("", { run });
  await ana.button("Undo the revert").click();
  await ana.shows("other reverts still hold parts of the run", ".receipt");
  await ana.button("All runs").click();
  await choose(ana, /History/);
  await ana.shows("Ana undid the revert of a run by drafter", ".panel-body");
});

test("editor-20: undoing the revert under a settlement does not say that the place is marked again", async () => {
  const { doc, run, write } = await rewritten("Pay within 30 days.", [["30", "60"]], [["60", "45"]]);
  const revert = await write("", { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.button("Put the original back").click();
  await world.agreeOn("Pay within 30 days.", doc, [ana]);
  await write(`/${revert}/undo`);
  await ana.shows("Undone.", ".settled");
  expect(await ana.page.locator(".settled").innerText()).not.toContain("marked again");
});

test("editor-20: a run that went on after its preview is not given the preview's count", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay within 30 days.\n\nGive 7 days of notice.");
  const run = await world.cluster.author("drafter", "agent").open(doc, "Import");
  await run.replace("30", "60");
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  await ana.button("Take back 1 change").waitFor();
  // Nor is it the document's import, whatever its label.
  expect(await ana.page.locator(".confirm").innerText()).not.toContain("began with");
  await ana.overtake("/reverts", () => run.replace("7", "9").catch(String));
  await ana.button("Take back 1 change").dispatchEvent("click");
  await ana.shows("Took back the run by drafter", ".receipt");
  await ana.button("Undo").click();
  await ana.shows("Restored the run by drafter", ".receipt");
});

test("editor-20: a sweep shows the places to read", async () => {
  await rewritten("Pay within 30 days.", [["30", "60"]], [["60", "60 business"]]);
  const ana = await world.open("Ana", 0, { page: "sweep" });
  await ana.page.getByLabel("Author").fill("drafter");
  await ana.button("Preview").click();
  await ana.shows("1 to read", "table");
});

test("editor-20: a card in a long passage does not say that the original was nothing", async () => {
  const lines = Array.from({ length: 60 }, (_, line) => `Item ${line + 1} is hired by the week.`).join(" ");
  const { doc, run, write } = await rewritten(
    "One.\n\nNobody owes anything.\n",
    [["Nobody owes anything.", lines]],
    [["Item 30 is", "Item 30 really is"]],
  );
  await write("", { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.shows("really", ".kept-card");
  expect(await ana.page.locator(".kept-card").first().innerText()).not.toMatch(/Original\s+nothing/);
});

test("editor-20: an undo is undone by whoever undid it, whatever follows", async () => {
  const { doc, run, write } = await rewritten("Pay within 30 days.", [["30", "60"]]);
  const again = await write(`/${await write(`/${await write("", { run })}/undo`)}/undo`);
  await write(`/${again}/undo`);
  await world.cluster.author("Cleo").client.write(`/docs/${doc}/reverts`, { run });
  const ana = await world.open("Ana", 0, { doc });
  await choose(ana, /History/);
  const entries = ana.page.locator(".panel-body li.card");
  await expect.poll(() => entries.count()).toBe(5);
  const firstUndo = await entries.nth(3).innerText();
  expect(firstUndo).toContain("Undone by Ben");
});

/** Ana has a corrected run before her. `asked` gets her calls about reverts from now on, other than previews and lists. */
async function aboutToTakeBack() {
  const { doc, run } = await rewritten("Pay within 30 days.", [["30", "60"]], [["60", "60 business"]]);
  const [ana, asked] = [await world.open("Ana", 0, { doc, run }), [] as string[]];
  await ana.button(/^Take back 1 change/).waitFor();
  ana.page.on("request", (request) => {
    const body = request.postDataJSON() as { key?: string; skip_report?: boolean } | null;
    if (body?.key) asked.push(body.skip_report ? "save" : "report");
    else if (/\/reverts\/\w+(\?|$)/.test(request.url())) asked.push("report again");
  });
  return { ana, asked };
}

test("a receipt shows once its revert is saved, and its report is read once", async () => {
  const { ana, asked } = await aboutToTakeBack();
  const release = await ana.hold("/reverts?resent=true", () => ana.button(/^Take back 1 change/).click());
  await ana.shows(/Took back the run by drafter[^]*Looking for places[^]*Saved on two machines/, ".receipt");
  release();
  await ana.shows(/Took back 1 change by drafter[^]*1 place to read/, ".receipt");
  await ana.button("Undo").click();
  await ana.shows("Restored 1 change by drafter", ".receipt");
  expect(asked.slice(0, 3)).toEqual(["save", "report", "save"]);
});

test("a revert is made on a peer that refuses to skip its report", async () => {
  const { ana } = await aboutToTakeBack();
  const json = { error: { code: "bad_request", message: "unknown field `skip_report`" } };
  await ana.route("**/reverts", (route) =>
    route.request().postData()?.includes("skip_report") ? route.fulfill({ status: 400, json }) : route.continue(),
  );
  await ana.button(/^Take back 1 change/).click();
  await ana.shows(/Took back 1 change by drafter[^]*1 place to read/, ".receipt");
  await expect.poll(() => ana.text()).toBe("Pay within 30 business days.");
});

test("a receipt counts a place that later typing makes", async () => {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", "Pay in 30 days.\n\nGive notice.\n");
  const run = await cluster.author("drafter", "agent").rewrite(doc, "Terms", [["30", "60"]]);
  const ben = await world.open("Ben", 1, { doc }, true);
  await ben.place("60");
  await ben.network.setDown(true);
  await ben.type(" working");
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button(/^Take back \d/).click();
  await ana.shows("Nothing is left to settle", ".receipt");
  await ben.network.setDown(false);
  await ana.shows(/1 place to settle/i);
  await ana.shows("1 place to read", ".receipt");
});
