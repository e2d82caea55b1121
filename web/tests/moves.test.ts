// Cut and paste, and dragging, with a colleague at work in the text that moves.

import { expect, test } from "vitest";
import type { Doc } from "../src/api/types";
import { type Content, type Tab, World } from "./browser";

const world = World.forEachTest();
const PAY = "The Hirer will pay each invoice within 30 days.\n";
const NOTICE = "A notice must be in writing.\n";
const LAW = "English law governs this Agreement.\n";
const END = "Signed by both parties.";
const TEXT = PAY + NOTICE + LAW + END;
const moved = (clause = PAY) => NOTICE + LAW + clause + END;

async function opened(delayMs = 0) {
  const doc = await world.cluster.author("Ines").create("Hire", TEXT);
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc }, true)]);
  ana.network.delayMs = ben.network.delayMs = delayMs;
  return { doc, ana, ben };
}

/** Returns a point in it. Its first words would not do: a colleague's stray keys there may go elsewhere at any moment. */
function selectFirstLine(tab: Tab): Promise<{ x: number; y: number }> {
  return tab.content.evaluate(({ cmTile: { view } }: Content) => {
    view.focus();
    // Stray keys have a line of their own above it, which is taken along.
    const { to } = view.state.doc.lineAt(view.state.sliceDoc().search(/[A-Z]/));
    view.dispatch({ selection: { anchor: 0, head: to + 1 } });
    const { left, top, bottom } = view.coordsAtPos(2)!;
    return { x: Math.round(left), y: Math.round((top + bottom) / 2) };
  });
}

async function cutFirstLine(tab: Tab): Promise<void> {
  await selectFirstLine(tab);
  await tab.press("Control+x");
}

async function pasteAtEnd(tab: Tab): Promise<void> {
  for (const keys of ["Control+End", "Home"]) await tab.press(keys);
  await tab.press("Control+v");
}

async function dragFirstLine(tab: Tab, meanwhile?: () => Promise<void>): Promise<void> {
  const from = await selectFirstLine(tab);
  await tab.page.mouse.move(from.x, from.y);
  await tab.page.mouse.down();
  // A press that moves at once selects, and does not drag.
  await tab.page.waitForTimeout(200);
  await tab.page.mouse.move(from.x + 8, from.y, { steps: 2 });
  await meanwhile?.();
  const { x, y, height } = (await tab.page.locator(".cm-line").last().boundingBox())!;
  await tab.page.mouse.move(x + 1, y + height / 2, { steps: 4 });
  await tab.page.mouse.up();
}

const WAYS = {
  "a drag": dragFirstLine,
  "a cut and a paste": async (tab: Tab) => {
    await cutFirstLine(tab);
    await tab.page.waitForTimeout(400);
    await pasteAtEnd(tab);
  },
};
const ways = Object.keys(WAYS) as (keyof typeof WAYS)[];

test.for(ways)("%s is a move: a revert finds the agent's words in it, and Ctrl-Z is exact", async (way) => {
  const { doc, ana, ben } = await opened();
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Longer", [["30", "60"]]);
  await expect.poll(() => ana.text()).toContain("60");
  await WAYS[way](ana);
  await world.agreeOn(moved(PAY.replace("30", "60")), doc, [ana, ben]);
  await world.cluster.author("Ines").client.write(`/docs/${doc}/reverts`, { run });
  await world.agreeOn(moved(), doc, [ana, ben]);
  const steps = way === "a drag" ? [moved(), TEXT] : [moved(), NOTICE + LAW + END, TEXT];
  for (const [keys, texts] of [
    ["Control+z", steps],
    ["Control+Shift+Z", steps.toReversed()],
  ] as const) {
    for (const text of texts.slice(1)) {
      await ana.press(keys);
      await world.agreeOn(text, doc, [ana, ben]);
    }
  }
});

test.for(ways)("a resting caret goes along with %s", async (way) => {
  const { doc, ana, ben } = await opened();
  await ben.place("pay each");
  await WAYS[way](ana);
  await world.agreeOn(moved(), doc, [ana, ben]);
  await ben.type(" valid");
  await world.agreeOn(moved(PAY.replace("each", "each valid")), doc, [ana, ben]);
});

const lines = ways.flatMap((way) => [0, 150].map((delayMs) => [way, delayMs] as const));

test.for(lines)("a colleague types on through %s, with %i ms each way", async ([way, delayMs]) => {
  const { doc, ana, ben } = await opened(delayMs);
  const words = " valid and undisputed monthly or quarterly value added tax";
  await ben.place("pay each");
  const typing = ben.type(words, 60);
  await expect.poll(() => ana.text()).toContain("each va");
  await WAYS[way](ana);
  await typing;
  await world.agreeOn(moved(PAY.replace("each", `each${words}`)), doc, [ana, ben]);
  await ben.type("!");
  await world.agreeOn(moved(PAY.replace("each", `each${words}!`)), doc, [ana, ben]);
});

test("typing that was offline during a move arrives in the moved text, with its caret", async () => {
  const { doc, ana, ben } = await opened();
  await ben.place("pay each");
  await ben.network.setDown(true);
  await ben.type(" valid");
  await dragFirstLine(ana);
  await world.agreeOn(moved(), doc, [ana]);
  await ben.network.setDown(false);
  await world.agreeOn(moved(PAY.replace("each", "each valid")), doc, [ana, ben]);
  await ben.type(" tax");
  await world.agreeOn(moved(PAY.replace("each", "each valid tax")), doc, [ana, ben]);
});

test("a selection that a move parts does not grow to cover what lies between", async () => {
  const { doc, ana, ben } = await opened();
  await ben.place("30 days.\nA notice", "select");
  await dragFirstLine(ana);
  await world.agreeOn(moved(), doc, [ana, ben]);
  expect(await ben.content.evaluate(({ cmTile }: Content) => cmTile.view.state.selection.main.empty)).toBe(true);
});

test.for(["a slow line", "a reload"])("typing after a paste that arrives changed is in place, over %s", async (how) => {
  const { doc, ana, ben } = await opened();
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Longer", [["30", "ninety"]]);
  await expect.poll(() => ana.text()).toContain("ninety");
  await ana.cached();
  await cutFirstLine(ana);
  await world.agreeOn(NOTICE + LAW + END, doc, [ana, ben]);
  await world.cluster.author("Ines").client.write(`/docs/${doc}/reverts`, { run });
  await ana.shows("Taken back", ".review");
  if (how === "a reload") await ana.network.setDown(true);
  else ana.network.delayMs = 200;
  await pasteAtEnd(ana);
  await ana.type("Duly ", 20);
  await ana.place(END);
  await ana.type(" Ana", 20);
  if (how === "a reload") {
    await ana.page.reload();
    await ana.network.setDown(false);
  }
  await world.agreeOn(`${NOTICE}${LAW}${PAY}Duly ${END} Ana`, doc, [ana, ben]);
  await ana.saved();
});

test.for([0, 40, 150])(
  "a line is typed whole while it and its neighbours move about, with %i ms each way",
  async (delayMs) => {
    const { doc, ana, ben } = await opened(delayMs);
    const words = Array.from({ length: 30 }, (_, index) => ` w${index}`).join("");
    await ben.place("within 30 days");
    const typing = ben.type(words, 50);
    let lines = [PAY, NOTICE, LAW].map((line) => line.slice(0, 8));
    for (let step = 0; step < 8; step++) {
      // The first line goes last, in turn by a drag and by a cut and a paste.
      await WAYS[ways[step % 2]!](ana);
      lines = [...lines.slice(1), lines[0]!];
      await ana.page.waitForTimeout(100 * (step % 3));
    }
    await typing;
    const whole = [PAY.replace("days", `days${words}`), NOTICE, LAW];
    await world.agreeOn(lines.map((start) => whole.find((line) => line.startsWith(start))).join("") + END, doc, [
      ana,
      ben,
    ]);
  },
);

test("words that the answer to a paste takes out of a dragged line are not dropped with it", async () => {
  const { doc, ana, ben } = await opened();
  ben.network.hold(true);
  await cutFirstLine(ana);
  await ana.saved();
  await ben.place("within 30 days");
  await ben.type(" net");
  ben.network.hold(false);
  await expect.poll(() => ana.text()).toBe(` net\n${NOTICE}${LAW}${END}`);
  ana.network.hold(true);
  await pasteAtEnd(ana);
  await dragFirstLine(ana, async () => {
    await ana.page.mouse.move(600, 140, { steps: 2 });
    ana.network.hold(false);
    await expect.poll(() => ana.text()).toMatch(/^A notice/);
  });
  await world.agreeOn(LAW + PAY.replace("days", "days net") + NOTICE + END, doc, [ana, ben]);
});

test("a move reads as a move in the redline, and taking it back returns the text with a colleague's work", async () => {
  const { doc, ana, ben } = await opened();
  await dragFirstLine(ana);
  await world.agreeOn(moved(), doc, [ana, ben]);
  await ben.place("pay each");
  await ben.type(" valid");
  await ben.button(/^Ana Typing/).click();
  await ben.shows(/Moved from here: “The Hirer will pay[^]*Moved here\s*The Hirer will pay each valid/, ".cm-content");
  await ben.shows(/Moved\s+The Hirer will pay/, ".changes");
  expect(await ben.page.locator(".cm-content :is(ins, del)").count()).toBe(0);
  await ben.button(/^Take back 1 change/).click();
  await world.agreeOn(TEXT.replace("each", "each valid"), doc, [ana, ben]);
});

test("text that two people move at once shows once, and is marked", async () => {
  const { doc, ana, ben } = await opened();
  await ben.network.setDown(true);
  await dragFirstLine(ben);
  const move = { at: 0, len: PAY.length, to: (PAY + NOTICE).length };
  const { client } = world.cluster.author("Ines");
  const { version: base } = await client.get<Doc>(`/docs/${doc}`);
  await client.write(`/docs/${doc}/edits`, { base, edits: [{ move }] });
  await ben.network.setDown(false);
  for (const tab of [ana, ben]) await tab.shows("not where a move meant it to be", ".review");
  expect([moved(), NOTICE + PAY + LAW + END]).toContain(await ana.text());
  await world.agreeOn(await ana.text(), doc, [ben]);
});

const AGAIN = { "the next line": [0, LAW + PAY + NOTICE], "the same line": [2, PAY + NOTICE + LAW] } as const;
const agains = [
  ["the next line", true],
  ["the next line", false],
  ["the same line", true],
  ["the same line", false],
  ["the next line", "no, and after a reload"],
] as const;

test.for(agains)("%s is cut before a raced paste is answered, and pasted before that: %s", async ([line, early]) => {
  const { doc, ana, ben } = await opened();
  const edits: [string, string][] = [
    ["30", "60"],
    ["writing", "writing and signed"],
  ];
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Longer", edits);
  const drafted = (text: string) => edits.reduce((text, edit) => text.replace(...edit), text);
  await world.agreeOn(drafted(TEXT), doc, [ana, ben]);
  await ben.place("will ");
  ben.network.hold(true);
  await cutFirstLine(ana);
  await ana.saved();
  await ben.pressAndType([], "not ");
  ben.network.hold(false);
  await world.agreeOn(drafted("not \n" + NOTICE + LAW + END), doc, [ana, ben]);

  ana.network.hold(true);
  await pasteAtEnd(ana);
  const [index, result] = AGAIN[line];
  // His word is still a line of its own.
  await ana.place((await ana.text()).split("\n")[index + 1] + "\n", "select");
  await ana.press("Control+x");
  const paste = async () => {
    await ana.press("Control+Home");
    await (index ? ana.press("Control+v") : pasteAtEnd(ana));
  };
  if (early === true) await paste();
  ana.network.hold(false);
  await ana.saved();
  if (typeof early === "string") await ana.page.reload().then(() => ana.saved());
  if (early !== true) await paste();
  const final = result.replace("will", "will not") + END;
  await world.agreeOn(drafted(final), doc, [ana, ben]);
  await world.cluster.author("Ines").client.write(`/docs/${doc}/reverts`, { run });
  await world.agreeOn(final, doc, [ana, ben]);
});
