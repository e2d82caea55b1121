// What a lawyer expects of any word processor.

import { expect, test } from "vitest";
import { type Content, type Tab, World } from "./browser";

const world = World.forEachTest();

async function opened(text: string, network = false) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  return { doc, ana: await world.open("Ana", 0, { doc }, network) };
}

test.for(["stays", "was moved"])("typing right after Ctrl-Z stays whole when the caret %s", async (caret) => {
  const { doc, ana } = await opened("Start. Pay within. End.", true);
  ana.network.delayMs = 80;
  await ana.place("Pay within");
  await ana.typeOneStep(" thirty");
  await ana.saved();
  await world.agreeOn("Start. Pay within thirty. End.", doc, [ana]);
  if (caret === "was moved") await ana.place("Start.");
  await ana.press("Control+z");
  await ana.type(" sixty days", 40);
  await world.agreeOn("Start. Pay within sixty days. End.", doc, [ana]);
});

test("Ctrl-B ends bold, and leaves a selected space outside it", async () => {
  const { doc, ana } = await opened("Buyer pays.\n");
  await ana.place("Buyer ", "select");
  await ana.press("Control+b");
  await ana.press("Control+End");
  for (const words of ["bold", " plain"]) {
    await ana.press("Control+b");
    await ana.type(words);
  }
  await world.agreeOn("**Buyer** pays.\n**bold** plain", doc, [ana]);
});

test("a reload keeps the caret and the scroll position, although a colleague wrote above meanwhile", async () => {
  const text = `# Title\n${Array.from({ length: 200 }, (_, n) => `\n${n + 1}. Clause number ${n + 1} ends here\n`).join("")}`;
  const { doc, ana } = await opened(text);
  await ana.place("100 ends here");
  await ana.type(", and");
  await ana.saved();
  const { y } = await ana.point();
  await ana.page.goto("about:blank");
  await world.cluster.author("Ben").rewrite(doc, "Add", [["Title", "Title\n\nA new paragraph."]]);
  await ana.page.goBack();
  await ana.saved();
  await expect.poll(async () => Math.abs((await ana.point()).y - y)).toBeLessThanOrEqual(1);
  await ana.type(" more");
  await world.agreeOn(text.replace("100 ends here", "$&, and more").replace("Title", "$&\n\nA new paragraph."), doc, [
    ana,
  ]);
});

test("a cut and a paste each go out as one splice of their own, also offline in a Windows file", async () => {
  const { doc, ana } = await opened("First.\r\nSecond.\r\nEnd", true);
  await ana.network.setDown(true);
  await ana.place("First.\r\n", "select");
  await ana.press("Control+x");
  await ana.type("a");
  await ana.place("End");
  await ana.type("b");
  await ana.press("Control+v");
  await ana.type("c");
  await ana.network.setDown(false);
  await world.agreeOn("aSecond.\r\nEndbFirst.\r\nc", doc, [ana]);
  const inserts = ana.network.edits.map(({ splices }) => splices.map((edit) => "at" in edit && edit.insert));
  expect(inserts).toEqual([[""], ["a"], ["b"], ["First.\r\n"], ["c"]]);
});

/** Copies a web page with the keyboard, or with `from` only that element and what follows it. */
async function copyFrom(html: string, tab: Tab, from?: string): Promise<void> {
  const source = await tab.page.context().newPage();
  await source.setContent(html);
  await source.keyboard.press("Control+a");
  if (from) await source.locator(from).evaluate((first) => getSelection()!.getRangeAt(0).setStart(first, 0));
  await source.keyboard.press("Control+c");
  await source.close();
}

/** Pastes a whole page over the whole document. */
async function pasteFrom(html: string, tab: Tab): Promise<string> {
  await copyFrom(html, tab);
  const before = await tab.text();
  await tab.content.evaluate(({ cmTile }: Content) => cmTile.view.focus());
  for (const keys of ["Control+a", "Control+v"]) await tab.press(keys);
  if (html.startsWith("<ol")) await tab.button("Paste").click();
  await expect.poll(() => tab.text()).not.toBe(before);
  return (await tab.text()).trimEnd();
}

test("a paste from a web page keeps its numbers, nesting, headings and emphasis", async () => {
  const { ana } = await opened("");
  const pages = {
    "<ol><li>Pay promptly.</li><li>Keep records.</li></ol>": "1. Pay promptly.\n2. Keep records.",
    '<h2>Fees</h2><p>The <b>Buyer </b>pays <i>net</i>.</p><ol start="9"><li><p>Nine</p><ol type="a"><li>a<li>b</ol><li value="14">Next<ul><li>dot</ul></ol><p>End</p>':
      "## Fees\n\nThe **Buyer** pays _net_.\n\n9. Nine\n   a. a\n   b. b\n14. Next\n    - dot\n\nEnd",
    '<ol style="list-style-type: upper-roman" start="4"><li>Four<li>Five</ol>': "IV. Four\nV. Five",
    '<b style="font-weight:normal"><p>Plain <span style="font-weight:700">Term</span></p><p>Next</p></b>':
      "Plain **Term**\n\nNext",
    "<table><tr><th>Fee<th>Sum<tr><td><p>Hire</p><td>£5</table>": "| Fee | Sum |\n| --- | --- |\n| Hire | £5 |",
    "<p><b>Tag</b> &lt;img src=x style=y&gt;</p>": "**Tag** <img src=x style=y>",
    "<pre>a  b\n  <b>**c**</b></pre>": "a  b\n  **c**",
  };
  for (const [html, markdown] of Object.entries(pages)) expect.soft(await pasteFrom(html, ana)).toBe(markdown);
});

test("editor-9: struck words and footnote marks in a paste do not join the numbers beside them", async () => {
  const { ana } = await opened("");
  const pages = {
    "<p>In <del>30</del><ins>45</ins> days</p>": "In ~~30~~45 days",
    '<p>In <span style="text-decoration: line-through">30 long</span> 45 **days**</p>':
      "In ~~30 long~~ 45 \\*\\*days\\*\\*",
    "<p>At most 10<sup>-3</sup> faults</p>": "At most 10^-3^ faults",
    "<p>Pay 500<sup><a href=#n>1</a></sup> by the 3<sup>rd</sup></p>": "Pay 500¹ by the 3rd",
    '<p>Pay 500<span style="vertical-align: super">a</span> for CO<sub>2</sub></p>': "Pay 500^a^ for CO₂",
  };
  for (const [html, markdown] of Object.entries(pages)) expect.soft(await pasteFrom(html, ana)).toBe(markdown);
});

test("editor-9: the last items of a numbered list get the numbers that they had, and none is guessed", async () => {
  const doc = await world.cluster.author("Ines").create("Terms", "Start.\nEnd.");
  const [[ana], ben] = [
    await world.openAfar("Ana", { roundTripMs: 300 }, { doc }),
    await world.open("Ben", 1, { doc }),
  ];
  await copyFrom("<ol><li>Hire<li>Use<li id=third>Pay<li>Keep</ol>", ana, "#third");
  await ana.place("Start.\n");
  await ana.press("Control+v");
  await ana.shows("1. Pay", "dialog");
  await ben.place("Start");
  await ben.type(" here");
  await world.agreeOn("Start here.\nEnd.", doc, [ana, ben]);
  await ana.type("3");
  await ana.shows("3. Pay", "dialog");
  await ana.press("Enter");
  await expect.poll(() => ana.page.locator("dialog").count()).toBe(0);
  await ana.type(" it. ");
  await world.agreeOn("Start here.\n3. Pay\n4. Keep it. End.", doc, [ana, ben]);
});

test("typing goes on behind a list that was asked about, also if the tab stalls as the dialog closes", async () => {
  const { doc, ana } = await opened("Start.\nEnd.");
  await copyFrom("<ol><li>Hire<li id=from>Use<li>Pay</ol>", ana, "#from");
  await ana.place("Start.\n");
  await ana.press("Control+v");
  await ana.shows("1. Use", "dialog");
  await ana.content.evaluate((content) =>
    content.addEventListener("focusin", () => {
      for (const end = Date.now() + 300; Date.now() < end;);
    }),
  );
  // The keys wait behind Enter, and come before all else that the tab has to do.
  await Promise.all([ana.press("Enter"), ana.page.waitForTimeout(100).then(() => ana.type(" it. "))]);
  await world.agreeOn("Start.\n1. Use\n2. Pay it. End.", doc, [ana]);
});

test("editor-9: a paste that begins inside an inner list asks about each, and can be cancelled", async () => {
  const { ana } = await opened("End.");
  await copyFrom("<ol><li>Hire<li>Use<ol type=a><li>Here<li id=from>There</ol><li>Pay</ol>", ana, "#from");
  await ana.place("End.", "select");
  await ana.press("Control+v");
  await ana.button("Cancel").click();
  await expect.poll(() => ana.page.locator("dialog").count()).toBe(0);
  expect(await ana.text()).toBe("End.");
  await ana.press("Control+v");
  await ana.shows("inside it", "dialog");
  for (const field of await ana.page.getByLabel("First number").all()) await field.fill("2");
  await ana.button("Paste").click();
  await expect.poll(async () => (await ana.text()).trimEnd()).toBe("2. b. There\n3. Pay");
});

test("editor-9: a paste that begins in an inner list which follows its item asks about the outer one too", async () => {
  const { ana } = await opened("End.");
  await copyFrom("<ol><li>Hire</li><ol type=a><li>Here<li id=from>There</ol><li>Pay</ol>", ana, "#from");
  await ana.place("End.", "select");
  await ana.press("Control+v");
  await ana.shows("inside it", "dialog");
  for (const field of await ana.page.getByLabel("First number").all()) await field.fill("2");
  await ana.button("Paste").click();
  await expect.poll(() => ana.text()).toMatch(/^b\. There\s+2\. Pay/);
});

test("editor-10: a line that is cut with no selection is pasted as a line, in a Windows file", async () => {
  const { doc, ana } = await opened("First.\r\nSecond.\r\nThird line.\r\n");
  await ana.place("Fir");
  await ana.press("Control+x");
  await ana.place("Third");
  await ana.press("Control+v");
  await world.agreeOn("Second.\r\nFirst.\r\nThird line.\r\n", doc, [ana]);
});

test("editor-10: a byte order mark stays first", async () => {
  const { doc, ana } = await opened("\uFEFFOne.\nTwo.\n");
  await ana.type("A ");
  await ana.press("Control+Home");
  await ana.press("Backspace");
  await ana.type("B ");
  await world.agreeOn("\uFEFFB A One.\nTwo.\n", doc, [ana]);
  await ana.press("Control+x");
  await ana.press("Control+End");
  await ana.press("Control+v");
  await world.agreeOn("\uFEFFTwo.\nB A One.\n", doc, [ana]);
});
