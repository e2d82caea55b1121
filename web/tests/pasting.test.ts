// What is pasted reads as it did in its source.

import { expect, test } from "vitest";
import { type Content, type Tab, World } from "./browser";
import { ADDRESS, clipboardOf, DIALECTS, type Part, passage, type Run } from "./clipboards";
import { misreading, rendered, type Seen } from "./rendered";
import { generator, SEED } from "./seeded";

const world = World.forEachTest();
const ROUNDS = Number(process.env.STEPS ?? 60);

async function opened(text = ""): Promise<Tab> {
  return world.open("Ana", 0, { doc: await world.cluster.author("Ines").create("Terms", text) });
}

/** Leaves this text on the page, with the caret at its `‸`. */
async function prepare(tab: Tab, text = "‸"): Promise<void> {
  await tab.content.evaluate(({ cmTile: { view } }: Content, text) => {
    const changes = { from: 0, to: view.state.doc.length, insert: text.replace("‸", "") };
    view.focus();
    view.dispatch({ changes, selection: { anchor: text.indexOf("‸") }, filter: false });
  }, text);
}

async function pasted(tab: Tab, html: string, plain: string, into?: string): Promise<string> {
  await prepare(tab, into);
  await tab.paste(plain, html);
  return tab.text();
}

/** By the browser's own clipboard, from a page or from the words in its element `#part`. */
async function copied(tab: Tab, html: string, into?: string): Promise<string> {
  const source = await tab.page.context().newPage();
  await source.setContent(html);
  await source.evaluate(() => getSelection()!.selectAllChildren(document.querySelector("#part") ?? document.body));
  await source.keyboard.press("Control+c");
  await source.close();
  await prepare(tab, into);
  const before = await tab.text();
  await tab.press("Control+v");
  await expect.poll(() => tab.text()).not.toBe(before);
  return (await tab.text()).trimEnd();
}

/** How a passage should read, without its blank lines. */
function readingOf(parts: Part[]): Seen[] {
  const seen = (text: string, styles: string[] = []) => [...text].map((text) => ({ text, styles, heading: 0 }));
  const named = ({ styles }: Run) => styles.map((style) => (style === "a" ? `a ${ADDRESS}` : style)).sort();
  const words = (runs: Run[]) => runs.flatMap((run) => [...seen(" "), ...seen(run.text, named(run))]).slice(1);
  const row = (cells: Seen[][]) => [...cells.flatMap((cell) => [...seen("| "), ...cell, ...seen(" ")]), ...seen("|")];
  const lines = parts.flatMap((part) => {
    if (part.kind === "list") return part.items.map((item, n) => [...seen(`${part.start + n}. `), ...words(item)]);
    if (part.kind !== "table") return [words(part.runs)];
    const rows = part.rows.map((cells) => row(cells.map((cell) => words(cell?.runs ?? []))));
    return rows.toSpliced(1, 0, row(part.rows[0]!.map(() => seen("---"))));
  });
  return lines.flatMap((line) => [...seen("\n"), ...line]).slice(1);
}

test.for(Object.entries(DIALECTS))(
  "a seeded passage from %s keeps its words, styles and cells",
  async ([name, dialect]) => {
    const ana = await opened();
    for (let seed = SEED; seed < SEED + ROUNDS / (name === "web" ? 4 : 1); seed++) {
      const parts = passage(generator(seed));
      const { html, plain } = clipboardOf(parts, dialect);
      const text = name === "web" ? await copied(ana, html) : await pasted(ana, html, plain);
      const story = `seed ${seed}: ${text}`;
      expect(misreading(readingOf(parts), rendered(text.replace(/\n+/g, "\n"))), story).toBeUndefined();
      expect(text.match(/^## /gm)?.length ?? 0, story).toBe(parts.filter(({ kind }) => kind === "heading").length);
    }
  },
);

test("where the HTML says something else than the plain text, that is taken", async () => {
  const ana = await opened();
  const table = "<table><tr><td>A<td>B<td>C<tr><td>1<td>2</table>";
  const cases = [
    ["<p><b>One</b></p><p>Pay 9000.</p><p><b>End</b></p>", "One\nPay 900.\nEnd", "**One**\n\nPay 900.\n\n**End**"],
    ["<p><b>Pay</b> 90</p>", "Pay 900 now", "**Pay** 900 now"],
    ["<p><b>One</b></p><p>Aside</p><p>End</p>", "One\nEnd", "**One**\n\nEnd"],
    ["<p><b>One</b></p><p>End</p>", "One\nMore\nEnd", "**One**\n\nMore\nEnd"],
    ["<p><span>4.1</span><b>30</b></p>", "4.1 30", "4.1 **30**"],
    ['<p style="text-transform:uppercase"><b>No</b> warranty</p>', "NO WARRANTY", "**NO** WARRANTY"],
    ["<p>In <del>30</del><ins>45</ins> <b>days</b></p>", "In 45 days", "In 45 **days**"],
    ["<p>Pay <span hidden>up to 1,200</span>9</p>", "Now pay up to 1,2008", "Now pay 8"],
    ["<ol><li>Fees<ol><li><b>Pay</b> now</ol></ol>", "    4. Fees\n        4.1 Pay now", "4. Fees\n   4.1 **Pay** now"],
    [table, "A\tB\tC\n\t1\t2", "| A | B | C |\n| --- | --- | --- |\n|  | 1 | 2 |"],
    [table, "A\tB\tC\n1\t3\t", "| A | B | C |\n| --- | --- | --- |\n| 1 | 3 |  |"],
    ["<p>Fees</p><p>Title</p><p><b>Fees</b> due</p>", "Title\nFees due", "Title\n\n**Fees** due"],
    ["<table><tr><td>A<td>x or<ol><li>y</ol></table>", "A\tx or\ny", "| A | x or 1. y |\n| --- | --- |"],
    ["<p><img src=x></p>", "A picture", "A picture"],
  ] as const;
  for (const [html, plain, wanted] of cases) expect.soft(await pasted(ana, html, plain)).toBe(wanted);
});

test("what a page's styles set apart stays apart, and a few words join the line that they are put in", async () => {
  const ana = await opened();
  const grid = '<div style="display:grid; grid-template-columns:repeat(3, 1fr)">';
  const spans = (...words: string[]) => words.map((word) => `<span>${word}</span>`).join("");
  const cases = [
    [
      `<p>Terms</p><p style="display:flex">${spans("4.1", "30 days")}</p><p>End</p>`,
      "‸",
      "Terms\n\n4.1 30 days\n\nEnd",
    ],
    [`<p>Terms</p>${grid}${spans("Seats", "5", "200")}</div><p>End</p>`, "‸", "Terms\n\nSeats 5 200\n\nEnd"],
    [
      `<p>Terms</p>${grid}${spans("A", "B", "C", "", "5", "200")}</div><p>End</p>`,
      "‸",
      "Terms\n\n| A | B | C |\n| --- | --- | --- |\n|  | 5 | 200 |\n\nEnd",
    ],
    [
      `<p>Terms</p>${grid}${spans("A", "B", "C")}<span style="grid-column:span 2">All</span>${spans("9")}</div><p>End</p>`,
      "‸",
      "Terms\n\n| A | B | C |\n| --- | --- | --- |\n| All |  | 9 |\n\nEnd",
    ],
    [
      `<style>.t {display:table} .t div {display:table-row} .t span {display:table-cell}</style><p>Terms</p><div class=t><div>${spans("A", "B")}</div><div>${spans("", "2")}</div></div><p>End</p>`,
      "‸",
      "Terms\n\n| A | B |\n| --- | --- |\n|  | 2 |\n\nEnd",
    ],
    [
      "<table><tr><td>A<td>B<tr><td>x<td><table><tr><td>1<td>2</table></table>",
      "‸",
      "| A | B |\n| --- | --- |\n| x | 1 2 |",
    ],
    ['<p><span style="display:inline-block; width:40px">4.1</span>30 days</p>', "‸", "4.1 30 days"],
    ['<p><span style="margin-right:1em">4.1</span>30 days</p>', "‸", "4.1 30 days"],
    ["<h2>12. <span id=part>Liability</span></h2>", "See ‸ below.", /^See (\*\*)?Liability\1 below\.$/],
    ["<p id=part>a <b>bold</b> word</p>", "**One ‸ more**", "**One a bold word more**"],
    [`<p id=part>the <a href="${ADDRESS}(1)">terms</a></p>`, "See ‸.", `See the [terms](${ADDRESS}%281%29).`],
    [
      "<table><tr><td>A<td>B<tr><td>1<td>2</table>",
      "See ‸ below.",
      "See \n\n| A | B |\n| --- | --- |\n| 1 | 2 |\n\n below.",
    ],
  ] as const;
  for (const [html, into, wanted] of cases) {
    const text = await copied(ana, html, into);
    if (typeof wanted === "string") expect.soft(text).toBe(wanted);
    else expect.soft(text).toMatch(wanted);
  }
});

test("plain text keeps its backslashes, also when it is cut and pasted again", async () => {
  const tab = await opened();
  const plain = String.raw`Keep C:\*.doc on \\server\share\_old.`;
  const stored = await pasted(tab, "", plain);
  expect(rendered(stored).reduce((all, { text }) => all + text, "")).toBe(plain);
  for (const keys of ["Control+a", "Control+x"]) await tab.press(keys);
  await expect.poll(() => tab.text()).toBe("");
  await tab.press("Control+v");
  await expect.poll(() => tab.text()).toBe(stored);
  const markdown = String.raw`**Fee** is \*net\*.`;
  expect(await pasted(tab, "", markdown)).toBe(markdown);
});

const CLAUSES = "<ol><li>Fees<ol><li>Pay on time.</li><li>Subject to clause 1.1, add tax.</li></ol></li></ol>";
const COUNTED = "ol{counter-reset:c} li:before{counter-increment:c;content:counters(c,'.') ' '}";

test.for([
  [`ol{list-style:none} ${COUNTED}`, CLAUSES, /1 Fees\s+1\.1 Pay on time\.\s+1\.2 Subject/],
  [`li{display:block} ${COUNTED}`, CLAUSES, /1 Fees\s+1\.1 Pay on time\.\s+1\.2 Subject/],
  [
    "li li::marker{content:'(' counter(list-item,lower-alpha) ') '}",
    CLAUSES.replace("1.1", "1(a)"),
    /1\. Fees\s+\(a\) Pay on time\.\s+\(b\) Subject/,
  ],
] as const)("writing-11: numbers that %j draws are pasted, or missed aloud", async ([sheet, list, numbered]) => {
  const [ana, html] = [await opened(), `<style>${sheet}</style><p>Terms</p>${list}<p>End</p>`];
  expect(await pasted(ana, html, `Terms${list.replace(/(<[^>]*>)+/g, "\n")}End`)).toMatch(numbered);
  expect(await ana.page.locator(".notices").innerText()).toBe("");
  await copied(ana, html);
  await ana.shows("draws its own clause numbers", ".notices");
});

test("writing-14: a footnote is pasted although the plain text lacks it, and no mark joins an amount", async () => {
  const ana = await opened();
  const mark = "<a style='mso-footnote-id:ftn1' href='#_ftn1'><span class=MsoFootnoteReference>[1]</span></a>";
  const notes = `<div style='mso-element:footnote-list'><br><hr><div style='mso-element:footnote'><p>${mark} Net of tax.</p></div></div>`;
  expect(await pasted(ana, `<p>Pay $100${mark} now.</p>${notes}`, "Pay $100 now.")).toBe(
    "Pay $100[1] now.\n\n[1] Net of tax.",
  );
  expect(await copied(ana, "<p>Pay $100<a href='#3' style='position:relative;top:-0.5em'>3</a> now.</p>")).toBe(
    "Pay $100³ now.",
  );
});
