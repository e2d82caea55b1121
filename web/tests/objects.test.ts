// Notes and references move with their words, and an edit that the peers refuse costs no other.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";
import { downloaded, openWord } from "./docx";
import { inspect } from "./inspect";

const world = World.forEachTest();
const opened = () => openWord(world, { network: true });
const LATE = "Late sums bear interest.\uFFFC";

async function move(tab: Tab, words: string, after: string): Promise<void> {
  await tab.place(words, "select");
  await tab.press("Control+x");
  await tab.place(after);
  await tab.press("Control+v");
}

async function typeAfter(tab: Tab, quote: string, words: string): Promise<void> {
  await tab.place(quote);
  await tab.type(words);
}

async function goOffline(tab: Tab): Promise<void> {
  await Promise.all([tab.saved(), tab.cached()]);
  await tab.network.setDown(true);
  await tab.shows("Offline", ".save-state");
}

const WAYS_BACK = ["at once", "after a reload", "from the home page"];

async function reconnect(tab: Tab, how: string): Promise<void> {
  if (how === "after a reload") await tab.page.reload();
  if (how === "from the home page") await tab.goHome();
  else await tab.content.waitFor();
  await tab.network.setDown(false);
}

test.for([LATE, "Clause \uFFFC outlasts", " interest.\uFFFC", "\uFFFC"])(
  "wordui-1: a cut and a paste move %j",
  async (words) => {
    const { doc, ana, ben, text } = await opened();
    await move(ana, words, "Signed by both.");
    await ana.type(" Today.");
    await world.agreeOn(text.replace(words, "").replace("both.", `both.${words} Today.`), doc, [ana, ben]);
    await ana.button("Send").click();
    const body = (await downloaded(ana))["word/document.xml"];
    expect(body).toMatch(words.startsWith("Clause") ? /Signed by both[^]*REF _Ref1/ : /Signed by both[^]*footnoteRef/);
  },
);

test.for(WAYS_BACK)("wordui-2, 3: a move that was made offline is saved %s, with all typing", async (how) => {
  const { doc, ana, ben, text } = await opened();
  await typeAfter(ana, "Late sums", " due");
  await goOffline(ana);
  await move(ana, "Late sums due bear interest.\uFFFC", "Signed by both.");
  await typeAfter(ana, "due bear", " firm");
  await typeAfter(ana, "The Owner", " now");
  await reconnect(ana, how);
  const moved = text.replace(LATE, "").replace("both.", "both.Late sums due bear firm interest.\uFFFC");
  await world.agreeOn(moved.replace("Owner", "Owner now"), doc, [ben]);
});

test.for(WAYS_BACK)("wordui-2, 3: a refused paste is withdrawn %s with its cut, and holds up nothing", async (how) => {
  const { doc, ana, ben, text } = await opened();
  await goOffline(ana);
  await move(ana, LATE, "At the base rate.");
  await typeAfter(ana, "sums bear", " firm");
  await typeAfter(ana, "The Owner", " now");
  await reconnect(ana, how);
  await world.agreeOn(text.replace("Owner", "Owner now"), doc, [ben]);
  if (how === "from the home page") await ana.page.goBack();
  await ana.saved();
  await ana.page.reload();
  await ana.shows(/cannot leave the body[^]*Late sums bear firm interest/, ".banner");
  await inspect(ana, "withdrawn");
  await world.agreeOn(text.replace("Owner", "Owner now"), doc, [ana]);
  await ana.signOut();
  await expect.poll(() => ana.storage()).not.toContain("Late sums");
});

test("wordui-3: keys and a cut in locked text, on a page that was loaded offline, hold up nothing", async () => {
  const { doc, ana, ben, text } = await opened();
  await goOffline(ana);
  await typeAfter(ana, "The Owner", " now");
  await ana.page.reload();
  await move(ana, "of England", "Signed by both.");
  await typeAfter(ana, "30 days", " net");
  await ana.network.setDown(false);
  const typed = text.replace("Owner", "Owner now").replace("days", "days net");
  await world.agreeOn(typed, doc, [ana, ben]);
  await ana.button("Dismiss").click();
  await goOffline(ana);
  await typeAfter(ana, "Signed", " here");
  await ana.page.reload();
  await typeAfter(ana, "Eng", "lish ");
  await typeAfter(ana, "by both", " parties");
  await ana.network.setDown(false);
  await world.agreeOn(typed.replace("Signed by both", "Signed here by both parties"), doc, [ana, ben]);
  expect(await ana.download("Download those words")).toBe("lish ");
});

test.for(["Ctrl-Z", "Ctrl-Z offline", "a reload"])("wordui-7: a paste after %s brings the footnote", async (how) => {
  const { doc, ana, ben, text } = await opened();
  if (how === "Ctrl-Z offline") await goOffline(ana);
  await move(ana, LATE, "crane.");
  if (how !== "Ctrl-Z offline") await ben.shows("crane.Late", ".cm-content");
  await ana.press("Control+z");
  await expect.poll(() => ana.text()).toBe(text.replace(LATE, ""));
  if (how === "a reload") await ana.page.reload();
  await ana.place("Signed by both.");
  await ana.press("Control+v");
  await ana.network.setDown(false);
  await world.agreeOn(text.replace(LATE, "").replace("both.", `both.${LATE}`), doc, [ana, ben]);
  await ana.press("Control+v");
  await ana.shows("That copy has only the words", ".notices");
  await world.agreeOn(text.replace(LATE, "").replace("both.", `both.${LATE}Late sums bear interest.`), doc, [ana, ben]);
});

test("wordui-8: a note whose reference is deleted says so, and so does Send", async () => {
  const { ana, ben } = await opened();
  await typeAfter(ana, "base rate.", " Plus four.");
  await ben.place(LATE);
  await ben.press("Backspace");
  await ana.shows("This note is not sent", ".cm-content");
  await inspect(ana, "deleted-note");
  await ana.button("Send").click();
  await ana.shows("“At the base rate. Plus four.” is left out", "dialog");
  await ana.press("Escape");
  await ben.press("Control+z");
  await expect.poll(() => ana.page.locator(".word-deleted").count()).toBe(0);
});

test("wordui-14: Find sees what a reference shows, and Replace leaves the reference", async () => {
  const { doc, ana, ben, text } = await opened();
  await ana.press("Control+f");
  await ana.type("Clause 3");
  await ana.shows("0 matches", ".cm-count");
  await ana.press("Backspace");
  await ana.type("2 out");
  await ana.shows("1 match", ".cm-count");
  for (const [words, outcome] of [
    ["Clause 5 out", "left 1 in references"],
    ["Section 2 out", "Replaced 1 match"],
  ]) {
    await ana.page.getByRole("textbox", { name: "Replace" }).fill(words!);
    await ana.button(/^replace all$/i).click();
    await ana.shows(outcome!, ".cm-count");
  }
  await world.agreeOn(text.replace("Clause", "Section"), doc, [ana, ben]);
});

test("an object that shows no words is cut and pasted alone", async () => {
  const { doc, ana, ben, text } = await opened();
  await goOffline(ana);
  await typeAfter(ana, "The Owner", " now");
  // A page that is loaded offline does not know what any object shows.
  await ana.page.reload();
  await move(ana, "\uFFFC", "Signed by both.");
  await ana.network.setDown(false);
  await world.agreeOn(text.replace("Owner", "Owner now").replace("\uFFFC", "").replace("both.", "both.\uFFFC"), doc, [
    ana,
    ben,
  ]);
});

test("word3-1: Replace all writes nothing beside an object that it did not match", async () => {
  const { doc, ana, ben, text } = await opened();
  await ana.press("Control+f");
  for (const [find, words, outcome] of [
    ["pays", "owes", /^Replaced 1 match$/],
    ["absent", "stray", /^Replaced 0 matches$/],
    ["It outlasts", "It ends", /^Replaced 0 matches$/],
    ["Clause 2", "Clause 12", /^Replaced 0 matches, and left 1/],
    ["Clause 2", "Clause 2.1", /^Replaced 0 matches, and left 1/],
    ["1", "7", /^Replaced 0 matches, and left 2/],
    ["Clause", "Section", /^Replaced 1 match$/],
  ] as const) {
    await ana.page.getByRole("textbox", { name: "Find" }).fill(find);
    await ana.page.getByRole("textbox", { name: "Replace" }).fill(words);
    await ana.button(/^replace all$/i).click();
    await ana.shows(outcome, ".cm-count");
  }
  await world.agreeOn(text.replace("pays", "owes").replace("Clause", "Section"), doc, [ana, ben]);
});

test("a pattern's replacement deletes no note, but can keep it", async () => {
  const { doc, ana, ben, text } = await opened();
  await ana.press("Control+f");
  await ana.page.getByLabel("pattern").check();
  await ana.page.getByRole("textbox", { name: "Find" }).fill("interest(.+)");
  for (const [words, outcome] of [
    ["a fee.", /^Replaced 0 matches, and left 1/],
    ["a fee$1", /^Replaced 1 match$/],
  ] as const) {
    await ana.page.getByRole("textbox", { name: "Replace" }).fill(words);
    await ana.button(/^replace all$/i).click();
    await ana.shows(outcome, ".cm-count");
  }
  await world.agreeOn(text.replace("interest", "a fee"), doc, [ana, ben]);
});
