// A triple click selects a cell or a paragraph, and what replaces that leaves its neighbours alone.

import { test } from "vitest";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const TEXT =
  "## Duties\n\nThe Hirer shall:\n\n(a) be covered; and\n(b) keep records.\n\n" +
  "| Item | Unit | Price |\n| --- | --- | --- |\n| Support | hour | $500 |\n| Training | day | $2,000 |\n\nSigned.\n";

async function open(text: string) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  return { doc, ana: await world.open("Ana", 0, { doc }) };
}

async function tripleClick(tab: Tab, quote: string): Promise<void> {
  const { x, y } = await tab.point(quote);
  await tab.page.mouse.click(x, y, { clickCount: 3 });
}

test.for(["\n", "\r\n"])("typing replaces just the words, with lines that end in %j", async (lineEnd) => {
  let text = TEXT.replaceAll("\n", lineEnd);
  const { doc, ana } = await open(text);
  for (const [old, fresh] of [
    ["$500", "$650"],
    ["Unit", "Per"],
    ["Training", "Courses"],
    ["(a) be covered; and", "(a) be insured; and"],
    ["The Hirer shall:", "The Hirer must:"],
    ["Duties", "Obligations"],
    ["Signed.", "Sealed."],
  ] as const) {
    await tripleClick(ana, old);
    await ana.type(fresh);
    await world.agreeOn((text = text.replace(old, () => fresh)), doc, [ana]);
  }
});

test("so do a paste and an input method", async () => {
  const { doc, ana } = await open(TEXT);
  await tripleClick(ana, "Duties");
  await ana.paste("Terms");
  await world.agreeOn(TEXT.replace("Duties", "Terms"), doc, [ana]);
  await tripleClick(ana, "The Hirer");
  const tools = await ana.page.context().newCDPSession(ana.page);
  await tools.send("Input.imeSetComposition", { text: "に", selectionStart: 1, selectionEnd: 1 });
  await tools.send("Input.insertText", { text: "日本" });
  const text = TEXT.replace("Duties", "Terms").replace("The Hirer shall:", "日本");
  await world.agreeOn(text, doc, [ana]);
});

test("a key replaces a selection of several lines also on a slow computer", async () => {
  const { doc, ana } = await open("(a) be covered; and\r\n(b) keep records.\r\n");
  await ana.page.evaluate(() =>
    addEventListener("beforeinput", () => {
      for (const end = Date.now() + 100; Date.now() < end;);
    }),
  );
  await ana.place("covered; and\r\n(b) ", "select");
  await ana.type("seen to ");
  await world.agreeOn("(a) be seen to keep records.\r\n", doc, [ana]);
});

test("a paragraph that is cut and pasted takes its blank line along", async () => {
  const { doc, ana } = await open("One is first.\n\nTwo is second.\n\nThree is third.\n");
  await tripleClick(ana, "Two is");
  for (const keys of ["Control+x", "Control+Home", "Control+v"]) await ana.press(keys);
  await world.agreeOn("Two is second.\n\nOne is first.\n\nThree is third.\n", doc, [ana]);
});
