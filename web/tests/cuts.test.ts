// Cuts with notes that span cells or are pasted in another tab, and edits for which a document has no room.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";
import { downloaded, HIRE, openWord, withBody } from "./docx";

const world = World.forEachTest();
const LATE = "Late sums bear interest.\uFFFC";
const NOTE = `<w:r><w:footnoteReference w:id="1"/></w:r>`;
const NOTE_IN_CELL = withBody(HIRE, (xml) => xml.replace(NOTE, "").replace(">900</w:t></w:r>", `$&${NOTE}`));

async function cut(tab: Tab, words: string): Promise<void> {
  await tab.place(words, "select");
  await tab.press("Control+x");
}

async function pasteAfter(tab: Tab, quote: string): Promise<void> {
  await tab.place(quote);
  await tab.press("Control+v");
}

async function expectNoteAtEnd(tab: Tab): Promise<void> {
  await tab.button("Send").click();
  const parts = await downloaded(tab);
  expect(parts["word/document.xml"]!.match(/Signed by both|footnoteReference /g)).toEqual([
    "Signed by both",
    "footnoteReference ",
  ]);
  expect(parts["word/footnotes.xml"]).toContain("At the base rate.");
}

test.for([
  ["extra\n900\uFFFC", "\n", "extra\n900\uFFFC"],
  ["works\nSlings are extra\n900\uFFFC\n", "\n\n", "works\nSlings are extra\n900\uFFFC"],
  ["\n900\uFFFC", "\n", "900\uFFFC"],
  ["a\n900\uFFFC", "\n", "a\n900\uFFFC"],
] as const)("a cut of several cells moves its note, and is undone and redone: %j", async ([words, left, arrives]) => {
  const { doc, ana, ben, text } = await openWord(world, { file: NOTE_IN_CELL });
  const without = text.replace(words, left);
  const moved = without.replace("both.", `both.${arrives}`);
  await cut(ana, words);
  await pasteAfter(ana, "Signed by both.");
  await world.agreeOn(moved, doc, [ana, ben]);
  for (const [key, expected] of [
    ["z", without],
    ["z", text],
    ["y", without],
    ["y", moved],
  ] as const) {
    await ana.press(`Control+${key}`);
    await world.agreeOn(expected, doc, [ana, ben]);
  }
  await expectNoteAtEnd(ana);
});

test.for(["Signed by both.", "At the base rate."])(
  "all cells that are cut offline and pasted after %j move with their note, or go back",
  async (place) => {
    const { doc, ana, ben, text } = await openWord(world, { file: NOTE_IN_CELL, network: true });
    const words = /Item[^]*900\uFFFC/.exec(text)![0];
    await ana.saved();
    await ana.network.setDown(true);
    await cut(ana, words);
    await pasteAfter(ana, place);
    await ana.type("!");
    await ana.goHome();
    await ana.network.setDown(false);
    const moved = text.replace(words, "\n".repeat(4)).replace(place, `${place}${words}!`);
    await world.agreeOn(place.startsWith("Signed") ? moved : text.replace(place, `${place}!`), doc, [ben]);
  },
);

const REFERENCE = /<w:fldSimple.*?<\/w:fldSimple>/;
const TWO_IN_CELLS = withBody(NOTE_IN_CELL, (xml) => xml.replace(">Rate</w:t></w:r>", `$&${REFERENCE.exec(xml)![0]}`));

test("cells with a reference and a note move together, or go back together if the second is refused", async () => {
  const { doc, ana, ben, text } = await openWord(world, { file: TWO_IN_CELLS });
  const words = /Rate[^]*900\uFFFC/.exec(text)![0];
  await cut(ana, words);
  await pasteAfter(ana, "At the base rate.");
  await ana.shows("What you cut goes back", ".banner");
  await world.agreeOn(text, doc, [ana, ben]);
  await cut(ana, words);
  await ana.place("both.", "select");
  await ana.press("Control+v");
  await world.agreeOn(text.replace(words, "\n\n\n").replace("both.", words), doc, [ana, ben]);
});

test("a cut of several paragraphs, on a page that was loaded offline, goes back whole if a later part is locked", async () => {
  const file = withBody(HIRE, (xml) => xml.replace("</w:sdt>", `$&${REFERENCE.exec(xml)![0]}`));
  const { doc, ana, ben, text } = await openWord(world, { file, network: true });
  await Promise.all([ana.saved(), ana.cached()]);
  await ana.network.setDown(true);
  await ana.place("Signed");
  await ana.type(" here");
  await ana.page.reload();
  await cut(ana, /The Hirer[^]*governs/.exec(text)![0]);
  await pasteAfter(ana, "by both.");
  await ana.network.setDown(false);
  await ana.shows("refused", ".banner");
  await ana.saved();
  await world.agreeOn(text.replace("Signed", "Signed here"), doc, [ana, ben]);
});

test("a cut of cells with whole sentences leaves their table whole", async () => {
  const file = withBody(HIRE, (xml) => xml.replace(/>(Item|Rate|Note)</g, ">The $1 is set out here.<"));
  const { doc, ana, ben, text } = await openWord(world, { file });
  const words = /The Item[^]*The Note.*/.exec(text)![0];
  await cut(ana, words);
  await pasteAfter(ana, "Signed by both.");
  await world.agreeOn(text.replace(words, "\n\n").replace("both.", `both.${words}`), doc, [ana, ben]);
});

async function twoTabs() {
  const opened = await openWord(world, { network: true });
  const other = await opened.ana.sibling();
  await other.saved();
  return { ...opened, other, moved: opened.text.replace(LATE, "").replace("both.", `both.${LATE}`) };
}

test("wordui-7: a note is pasted in another tab before its cut is answered, and only once", async () => {
  const { doc, ana, ben, other, moved } = await twoTabs();
  ana.network.hold(true);
  await cut(ana, LATE);
  await pasteAfter(other, "Signed by both.");
  await other.type(" Today.");
  ana.network.hold(false);
  const typed = moved.replace(LATE, `${LATE} Today.`);
  await world.agreeOn(typed, doc, [ana, other, ben]);
  await pasteAfter(ana, "Today.");
  await ana.shows("That copy has only the words", ".notices");
  await world.agreeOn(typed.replace("Today.", "Today.Late sums bear interest."), doc, [ana, other, ben]);
  await expectNoteAtEnd(other);
});

test("wordui-7: a note outlasts the tab that cut it, and a paste that another tab took back", async () => {
  const { doc, ana, ben, other, text, moved } = await twoTabs();
  await cut(other, LATE);
  await other.goHome();
  await pasteAfter(ana, "crane.");
  await ben.shows("crane.Late", ".cm-content");
  await other.page.close();
  await ana.press("Control+z");
  await world.agreeOn(text.replace(LATE, ""), doc, [ana, ben]);
  const third = await ana.sibling();
  await pasteAfter(third, "Signed by both.");
  await world.agreeOn(moved, doc, [ana, third, ben]);
});

test("wordui-7: a paste of another tab's cut says so while that cannot arrive, and works later", async () => {
  const { doc, ana, ben, other, text, moved } = await twoTabs();
  await ana.network.setDown(true);
  await cut(ana, LATE);
  await pasteAfter(other, "Signed by both.");
  await other.shows("Nothing was pasted", ".notices");
  expect(await other.text()).toBe(text);
  await ana.network.setDown(false);
  await world.agreeOn(text.replace(LATE, ""), doc, [ana, other]);
  await pasteAfter(other, "Signed by both.");
  await world.agreeOn(moved, doc, [ana, other, ben]);
  await ana.press("Control+z");
  await ana.type("!");
  await ana.saved();
  await ben.shows("!", ".cm-content");
  expect((await ben.text()).split(LATE)).toHaveLength(2);
});

test("an edit that is too large is withdrawn, holds up no later one, and keeps its words through a reload", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay in 30 days.\nEnd.");
  const [[ana], ben] = await Promise.all([
    world.openAfar("Ana", { roundTripMs: 200 }, { doc }),
    world.open("Ben", 1, { doc }),
  ]);
  const words = `${"😀 and so on, at such length that no browser's small storage has room\n".repeat(100_001)}!`;
  await ana.place("30", "select");
  await ana.paste(words);
  await ana.press("Control+End");
  await ana.type(" Signed.");
  await world.agreeOn("Pay in 30 days.\nEnd. Signed.", doc, [ben]);
  await ana.saved();
  await ana.page.reload();
  await ana.shows("was refused, and is undone", ".banner");
  expect((await ana.download("Download those words")) === words).toBe(true);
  await world.agreeOn("Pay in 30 days.\nEnd. Signed.", doc, [ana]);
  await ana.signOut();
  await expect.poll(async () => (await ana.storage()).includes("and so on")).toBe(false);
});
