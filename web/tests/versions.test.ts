// Comparing, restoring and sending an earlier version while a colleague works on. Ana is on a slow line.

import { expect, test } from "vitest";
import type { Doc, EditReply, RunList } from "../src/api/types";
import { type Tab, World } from "./browser";
import { downloaded, openWord } from "./docx";
import { inspect } from "./inspect";

const world = World.forEachTest();
const TEXT = "1. Fees. Pay in 30 days.\n\n2. Assignment. It needs consent.";
const LONGER = TEXT.replace("30", "60");
const BEGUN = " The Customer may not";

/** An agent has changed a number, and Ben's caret is at the end. */
async function lengthened() {
  const doc = await world.cluster.author("Ines").create("Hire", TEXT);
  await world.cluster.author("drafter", "agent", 2).rewrite(doc, "Lengthen", [["30", "60"]]);
  const [[ana], ben] = await Promise.all([
    world.openAfar("Ana", { roundTripMs: 200 }, { doc }),
    world.open("Ben", 1, { doc }),
  ]);
  await ben.place("consent.");
  await ana.page.getByRole("radio", { name: "Versions" }).check();
  return { doc, ana, ben };
}

async function compare(tab: Tab, words: string): Promise<void> {
  await tab.button("Compare").click();
  await tab.shows(words, ".changes");
}

test("a comparison stays as it was opened, and its restore leaves what was typed since", async () => {
  const { doc, ana, ben } = await lengthened();
  await compare(ana, "60");
  await ben.type(BEGUN);
  await ana.shows("The text has changed since this comparison", ".review");
  expect(await ana.page.locator(".changes").innerText()).not.toContain("Customer");
  await ana.button("Restore it, reversing 1 difference").click();
  await world.agreeOn(TEXT + BEGUN, doc, [ana, ben]);
  await ana.shows("Took back the changes since", ".receipt");
  await ana.button("Undo").click();
  await world.agreeOn(LONGER + BEGUN, doc, [ana, ben]);
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.shows("Ana took back the changes since a version, by drafter", ".review");
});

test.for(["pauses", "types on"])("a restore leaves the sentence of a colleague who %s", async (how) => {
  const { doc, ana, ben } = await lengthened();
  await compare(ana, "60");
  await ben.type(BEGUN);
  await world.agreeOn(LONGER + BEGUN, doc, [ana]);
  await ana.button("Compare again").click();
  await ana.shows(/Customer may not[^]*Stays/, ".changes");
  const rest = " assign or transfer any of its rights.";
  const typing = how === "types on" && ben.type(rest, 80);
  await inspect(ana, "under-way");
  await ana.button("Restore it, reversing 1 difference").click();
  await ana.shows("but for what Ben had under way", ".notices");
  await (typing || ben.type(rest));
  await world.agreeOn(TEXT + BEGUN + rest, doc, [ana, ben]);
});

test("a run that is ticked is taken back although its writer goes on", async () => {
  const { doc, ana, ben } = await lengthened();
  await ben.type(" Or not.");
  await world.agreeOn(`${LONGER} Or not.`, doc, [ana]);
  await compare(ana, "Or not.");
  await ana.page.getByRole("checkbox", { name: /what Ben is writing: “ ?Or not/ }).check();
  await ben.type(" Signed.");
  await world.agreeOn(`${LONGER} Or not. Signed.`, doc, [ana]);
  await ana.button("Restore it, reversing 2 differences").click();
  await world.agreeOn(`${TEXT} Signed.`, doc, [ana, ben]);
});

test("a restore is refused if a colleague goes on from a run that had ended, and then leaves his sentence", async () => {
  const { doc, ana, ben } = await lengthened();
  await ben.type(BEGUN);
  await world.agreeOn(LONGER + BEGUN, doc, [ana]);
  const { client } = world.cluster.author("Ben", "person", 1);
  const [typing] = (await client.get<RunList>(`/docs/${doc}/runs`, { author: "Ben" })).runs;
  await client.write(`/docs/${doc}/runs/${typing!.run}/close`, {});
  await compare(ana, "Customer may not");
  const written = `${LONGER}${BEGUN} assign.`;
  await ana.overtake("/edits", () => ben.type(" assign.").then(() => world.agreeOn(written, doc, [])));
  await ana.button("Restore it, reversing 2 differences").click();
  await ana.shows("Ben", ".refusal");
  await ana.shows("assign.", ".changes");
  await world.agreeOn(written, doc, [ana, ben]);
  await ana.button("Restore it, reversing 1 difference").click();
  await world.agreeOn(`${TEXT}${BEGUN} assign.`, doc, [ana, ben]);
});

test("a restore over the API leaves a typist's run by default, and says so", async () => {
  const { doc, ana, ben } = await lengthened();
  await ben.type(BEGUN, 40);
  await world.agreeOn(LONGER + BEGUN, doc, []);
  const { client } = world.cluster.author("Ines");
  const restore = async (edit: object) => {
    const { version: base } = await client.get<Doc>(`/docs/${doc}`);
    return client.write<EditReply>(`/docs/${doc}/edits`, { base, edits: [{ restore: "original", ...edit }] });
  };
  expect(await restore({})).toMatchObject({ adjusted: true, left: [{ author: "Ben" }] });
  await world.agreeOn(TEXT + BEGUN, doc, [ana, ben]);
  await expect(restore({ leave: ["0123456789abcdef"] })).rejects.toThrow("`leave` takes only runs");
  await restore({ leave: [] });
  await world.agreeOn(TEXT, doc, [ana, ben]);
});

test("Send gives the earlier version that is on screen, and says so", async () => {
  const { doc, ana } = await openWord(world);
  await world.cluster.author("drafter", "agent").rewrite(doc, "Lengthen", [["30", "60"]]);
  await ana.shows("60 days", ".cm-content");
  await ana.page.getByRole("radio", { name: "Versions" }).check();
  await ana.button("Show").last().click();
  await ana.page.locator(".past").waitFor();
  await ana.button("Send").click();
  await ana.shows("not its present text", "dialog");
  await inspect(ana, "sending-earlier");
  const words = async () => (await downloaded(ana))["word/document.xml"]!.replace(/<[^>]*>/g, "");
  expect(await words()).toContain("30 days");
  await ana.button("Back to the present").click();
  await ana.button("Send").click();
  expect(await words()).toContain("60 days");
});

test("History calls the undo of a restore by that", async () => {
  const { ana } = await lengthened();
  await compare(ana, "60");
  await ana.button("Restore it, reversing 1 difference").click();
  await ana.button("Undo").click();
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.shows("Ana undid the revert of the changes since a version", ".panel-body");
});

test("the box for a run under way does not quote another's words as its writer's", async () => {
  const { doc, ana, ben } = await lengthened();
  await world.cluster.author("drafter", "agent").rewrite(doc, "Add", [["consent.", "consent. It is written."]]);
  await ben.place("is written.");
  await ben.type(BEGUN);
  await world.agreeOn(`${LONGER} It is written.${BEGUN}`, doc, [ana]);
  await compare(ana, "Customer");
  await ana.shows("what Ben is writing: their part of “It is written. The Customer may not”", ".under-way");
});
