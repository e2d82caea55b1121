// Small things that a lawyer meets in a day's work.

import { expect, test } from "vitest";
import type { EditReply, Redline, RevertReply } from "../src/api/types";
import { type Tab, World } from "./browser";
import { openWord } from "./docx";
import { inspect } from "./inspect";

const world = World.forEachTest();
const TEXT = "Fees\n\nPay in 30 days.\n\nThe term is one year.";
const create = (text = TEXT) => world.cluster.author("Ines").create("Crane hire agreement", text);

test("a long deletion can be read in full in a comparison", async () => {
  const long = `${"The Hirer keeps the crane dry. ".repeat(30)}Last words.`;
  const doc = await create(`Start. ${long} End.`);
  await world.cluster.author("bot", "agent").rewrite(doc, "Cut", [[` ${long}`, ""]]);
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.getByRole("radio", { name: "Versions" }).check();
  await ana.button("Compare").click();
  await ana.shows(long, ".changes");
});

test("a comment stands in the margin at 1280 pixels, and keeps a mark when its value is retyped", async () => {
  const doc = await create();
  await world.cluster.author("Ines").client.write(`/docs/${doc}/comments`, { find: "30", text: "Too short?" });
  const [[ana], ben] = await Promise.all([
    world.openAfar("Ana", { roundTripMs: 200 }, { doc }),
    world.open("Ben", 1, { doc }),
  ]);
  await ana.page.setViewportSize({ width: 1280, height: 800 });
  await ana.page.getByText("Too short?").waitFor();
  await ben.place("30", "select");
  await ben.type("45");
  await ana.shows("no longer in the text", ".thread");
  await ana.page.locator(".comment-pin").waitFor();
  await inspect(ana, "comment-pin");
});

test("sparing shows on the sweep's button, and outlasts a new preview", async () => {
  const doc = await create();
  const run = await world.cluster.author("bot", "agent").rewrite(doc, "Lengthen", [
    ["30", "60"],
    ["one", "two"],
  ]);
  const { client } = world.cluster.author("Ben");
  const { version: previewed, passages } = await client.get<Redline>(`/docs/${doc}/runs/${run}/passages`);
  await client.write(`/docs/${doc}/runs/${run}/accept`, { previewed, passages: [passages[0]!.id] });
  const ana = await world.open("Ana", 0, { page: "sweep", author: "bot" });
  await ana.button("Preview").click();
  await ana.page.getByRole("checkbox", { name: /^Spare the 1/, checked: true }).click();
  await ana.button(/^Take back 1 run in 1 document$/).waitFor();
  await ana.page.locator(".choice input:not(:checked):enabled").waitFor();
  await ana.button("Preview").click();
  await ana.page.getByRole("checkbox", { name: /^Spare the 1/, checked: false }).click();
  await ana.button(/spare 1 accepted change$/).waitFor();
  await ana.page.getByLabel("Since").fill("2020-01-01T00:00");
  await ana.button("Preview").click();
  await ana.button(/spare 1 accepted change$/).click();
  await world.agreeOn(TEXT.replace("30", "60"), doc, []);
});

test("a phone shows the title, and has headings, bold and undo", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.setViewportSize({ width: 360, height: 700 });
  const choose = (name: string) =>
    ana
      .button("More")
      .click()
      .then(() => ana.button(name).click());
  await ana.button("Outline").click();
  await ana.place("Fees");
  await choose("Heading");
  await ana.place("30 days", "select");
  await choose("Bold");
  await world.agreeOn(`## ${TEXT.replace("30 days", "**$&**")}`, doc, [ana]);
  await choose("Undo my typing");
  await world.agreeOn(`## ${TEXT}`, doc, [ana]);
  await ana.button("More").click();
  await inspect(ana, "phone-menu");
  const isCut = (it: Element) => it.scrollWidth > it.clientWidth || it.scrollHeight > it.clientHeight;
  expect(await ana.page.locator(".bar h1 button").evaluate(isCut)).toBe(false);
});

test("Tab in a Word table's last cell stays on the page", async () => {
  const { ana } = await openWord(world);
  await ana.place("Item");
  for (let cell = 0; cell < 4; cell++) await ana.press("Tab");
  expect(await ana.content.evaluate((content) => content === document.activeElement)).toBe(true);
});

test("a typist sees no cursor of her own as a colleague's", async () => {
  const doc = await create();
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc })]);
  const other = await ana.sibling();
  await other.place("days");
  await other.type(" net");
  await ben.place("year");
  await ben.type(" only");
  await world.agreeOn(TEXT.replace("days", "days net").replace("year", "year only"), doc, [ana]);
  await expect.poll(() => ana.page.locator(".guest-caret").allTextContents()).toEqual(["Ben"]);
});

test("a link that is pasted at sign-in opens its document", async () => {
  const doc = await create();
  const [tab, { url }] = [await world.open("Ana", 0), world.cluster.peers[0]!];
  await tab.signOut();
  await tab.signIn(`${url}/#token=${world.cluster.token("Ana")}&doc=${doc}`);
  await tab.shows("Pay in 30 days", ".cm-content");
});

test("a pattern that is not valid says so", async () => {
  const ana = await world.open("Ana", 0, { doc: await create() });
  await ana.content.click();
  await ana.press("Control+f");
  await ana.page.getByLabel("pattern").check();
  await ana.page.getByRole("textbox", { name: "Find", exact: true }).fill("(30");
  await ana.button("replace all").click();
  await ana.shows("not a valid pattern", ".cm-count");
});

test("a reader's page holds still while someone types at the start of a long paragraph above the window", async () => {
  const words = Array.from({ length: 3000 }, (_, index) => `w${index}x`).join(" ");
  const doc = await world.cluster.author("Ines").create("Hire", words);
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.locator(".cm-scroller").evaluate((scroller) => (scroller.scrollTop = 1500));
  await ana.place("w1000x");
  await ana.page.evaluate(() => new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn))));
  const before = await ana.point("w1000x");
  await world.cluster.author("Ben").rewrite(doc, "Preface", [["w0x", `${"First of all. ".repeat(60)}w0x`]]);
  await expect.poll(() => ana.text()).toContain("First of all");
  // The words may wrap otherwise, by a line.
  expect(Math.abs((await ana.point("w1000x")).y - before.y)).toBeLessThan(45);
});

test("a comment follows a few words through cuts and pastes, and quotes them once they are deleted", async () => {
  const doc = await create();
  await world.cluster.author("Ines").client.write(`/docs/${doc}/comments`, { find: "30 days", text: "Too short?" });
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc })]);
  const marked = (tab: Tab) => tab.page.locator(".cm-line:has(.commented)").allTextContents();
  // A list from between the cut and the paste reaches Ana only after the paste.
  let [isRead, release] = [false, () => {}];
  const pasted = new Promise<void>((resolve) => (release = resolve));
  await expect.poll(() => marked(ana)).toEqual(["Pay in 30 days."]);
  await ana.route(/\/comments\?/, async (route) => {
    const response = await route.fetch();
    if ((await response.text()).includes('"detached":true')) await ((isRead = true), pasted);
    await route.fulfill({ response });
  });
  for (const after of ["one year", "Fees"]) {
    await ben.place(" in 30 days", "select");
    await ben.press("Control+x");
    await expect.poll(() => isRead).toBe(true);
    await ben.place(after);
    await ben.press("Control+v");
    await ana.shows(`${after} in 30 days`, ".cm-content");
    release();
    for (const tab of [ana, ben]) {
      await expect.poll(async () => (await marked(tab)).join()).toContain(`${after} in 30 days`);
      expect(await tab.page.locator(".commented").allTextContents()).toEqual(["30 days"]);
    }
  }
  await ben.place(" in 30 days", "select");
  await ben.press("Delete");
  await ana.shows(/no longer in the text\s+It was on “30 days”/, ".thread");
  await ana.page.unrouteAll({ behavior: "ignoreErrors" });
});

test("Accept takes only the changes that are listed", async () => {
  const items = Array.from({ length: 130 }, (_, item) => `Pay item${item} in 30 days.`);
  const doc = await create(items.join("\n\n"));
  const edits = [{ find: "30 days", replace: "60 days", all: true }];
  const { client } = world.cluster.author("bot", "agent");
  const { run } = await client.write<EditReply>(`/docs/${doc}/edits`, { label: "Lengthen", edits });
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Accept the 100 listed").click();
  await ana.button("Show more to accept").click();
  await ana.button("Accept 30").click();
  await ana.shows("Accepted", "button.run");
});

test("Send does not list a comment that it leaves out", async () => {
  const doc = await create();
  const { client } = world.cluster.author("Ines");
  await world.cluster.author("Ines").rewrite(doc, "Add", [["one year.", "one year. It renews."]]);
  for (const find of ["Fees", "renews"])
    await client.write(`/docs/${doc}/comments`, { find, text: `On ${find}`, shared: true });
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.getByRole("radio", { name: "Versions" }).check();
  await ana.button("Show").last().click();
  await ana.page.locator(".past").waitFor();
  await ana.button("Send").click();
  await ana.shows(/“On renews” is left out[^]*Include 1 shared comment\s+Ines: On Fees\s+Internal/, "dialog");
});

test("History says who undid each of two equal reverts, also once the run is taken back again", async () => {
  const doc = await create();
  const run = await world.cluster.author("bot", "agent").rewrite(doc, "Lengthen", [["30", "60"]]);
  const step = (name: string, route: string, body: object) =>
    world.cluster.author(name).client.write<RevertReply>(`/docs/${doc}/reverts${route}`, body);
  const { revert } = await step("Ben", "", { run });
  await step("Cleo", "", { run });
  await step("Dev", `/${revert}/undo`, {});
  await step("Ben", "", { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.getByRole("radio", { name: "History" }).check();
  const badges = (who: string) => ana.page.locator("li.card", { hasText: who }).locator(".badge").allInnerTexts();
  await expect.poll(() => badges("Cleo")).toEqual(["Undone by Dev"]);
  expect(await badges("Ben took back")).toEqual(["Undone by Dev"]);
});
