// Hidden Markdown marks are passed whole and stay paired, under a real browser's keys, clicks, drags and clipboard.

import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { type Content, type Tab, World } from "./browser";
import { contract, edited, misreading, rendered, type Seen, wordsOf } from "./rendered";
import { generator, pick, SEED } from "./seeded";

const world = World.forEachTest();
const STEPS = Number(process.env.STEPS ?? 150);
const TERMS =
  "# Terms\n\n**1. Hire**. The Owner hires it.\n\n**2. Fees**. The Hirer pays in 30 days.\n\n**3. Law**. English law.\n\n## End\n";

async function opened(text: string) {
  const doc = await world.cluster.author("Ines").create("Terms", text);
  const [ana] = await world.openAfar("Ana", { roundTripMs: 100 }, { doc });
  return { doc, ana, ben: await world.open("Ben", 1, { doc }) };
}

async function pressAll(tab: Tab, ...keys: string[]): Promise<void> {
  for (const key of keys) await tab.press(key);
}

/** What the lines on screen show, and the selection as indices into all that the document shows. */
function screen(tab: Tab): Promise<{ from: number; to: number; shown: string }> {
  return tab.content.evaluate(({ cmTile: { view } }: Content) => {
    const shownBefore = (at?: number) => {
      const range = document.createRange();
      range.selectNodeContents(view.contentDOM);
      if (at !== undefined) range.setEnd(view.domAtPos(at).node, view.domAtPos(at).offset);
      const copy = range.cloneContents();
      for (const mark of copy.querySelectorAll(".md-hidden, .cm-placeholder")) mark.remove();
      return [...copy.querySelectorAll(".cm-line")].map(({ textContent }) => textContent).join("\n");
    };
    const { from, to } = view.state.selection.main;
    return { from: [...shownBefore(from)].length, to: [...shownBefore(to)].length, shown: shownBefore() };
  });
}

const MOVES = ["Home", "End", "ArrowUp", "ArrowDown", "Control+ArrowLeft", "Control+ArrowRight"];
const KEYS: Record<string, string> = {
  Cut: "Control+x",
  Copy: "Control+c",
  Paste: "Control+v",
  B: "Control+b",
  I: "Control+i",
  Del: "Delete",
};

/** Two places on the page, each often at a mark or in the margin. */
async function points(tab: Tab, dice: number[]): Promise<{ x: number; y: number }[]> {
  return tab.content.evaluate(({ cmTile: { view } }: Content, dice) => {
    const marks = [...view.contentDOM.querySelectorAll(".md-hidden, .cm-line")].map((it) => view.posAtDOM(it));
    const first = marks[dice[0]! % marks.length]!;
    return [first, Math.min(view.state.doc.length, first + (dice[1]! % 90))].map((at, index) => {
      const { left, top, bottom } = view.coordsAtPos(at)!;
      // An offset inside a long hidden address lies left of the page, or even of the window, where nobody can click.
      return { x: Math.max(1, left + [-30, -2, 0, 2, 20][dice[2 + index]! % 5]!), y: (top + bottom) / 2 };
    });
  }, dice);
}

test("seeded clicks, keys, cuts and pastes do to the rendered text what they would in a word processor", async () => {
  const random = generator(SEED);
  // A file of one's own must fit in the window.
  const { doc, ana, ben } = await opened(
    process.env.CONTRACT ? readFileSync(process.env.CONTRACT, "utf8") : contract(random, 12),
  );
  await ana.page.setViewportSize({ width: 1440, height: 3000 });
  await ana.page.addStyleTag({ content: ".guest-caret, .cm-tooltip { display: none }" });
  const { mouse } = ana.page;
  let copied: Seen[] = [];
  for (let step = 0; step < STEPS; step++) {
    const [start, end] = await points(ana, [random(999), random(999), random(5), random(5)]);
    const drags = random(2) === 1;
    await mouse.click(start!.x, start!.y, { clickCount: drags || random(4) ? 1 : 2 });
    if (drags) {
      await ana.page.keyboard.down("Shift");
      await mouse.click(end!.x, end!.y);
      await ana.page.keyboard.up("Shift");
    }
    for (let moves = random(3); moves; moves--) await ana.press(pick(random, ["", "Shift+"]) + pick(random, MOVES));
    const [source, { from, to, shown }] = [await ana.text(), await screen(ana)];
    const before = rendered(source);
    expect(shown).toBe(wordsOf(before));
    const atCaret = ["Backspace", "Del", "ArrowLeft", "ArrowRight"];
    const key = pick(random, [
      "Enter",
      "x",
      " ",
      ...(copied.length ? ["Paste"] : []),
      ...(from < to ? ["Cut", "Copy", "Del", "B", "I"] : atCaret),
    ]);
    await ana.press(KEYS[key] ?? key);
    const story = `step ${step}: ${key} at ${from}-${to} of ${JSON.stringify([source, await ana.text()])}`;
    const reach = { Backspace: -1, ArrowLeft: -1, Del: Number(from === to), ArrowRight: 1 }[key] ?? 0;
    const [first, last] = [Math.max(0, from + Math.min(0, reach)), Math.min(before.length, to + Math.max(0, reach))];
    if (key.startsWith("Arrow")) expect((await screen(ana)).from, story).toBe(reach < 0 ? first : last);
    else {
      const wanted = edited(before, first, last, key === "Backspace" ? "Del" : key, copied);
      expect(misreading(wanted, rendered(await ana.text())), story).toBeUndefined();
    }
    if (key === "Cut" || key === "Copy") copied = before.slice(from, to);
  }
  await world.agreeOn(await ana.text(), doc, [ana, ben]);
});

test.for(["keys", "a drag from the margin", "drag and drop"])(
  "a clause moves whole by %s, and keeps its author's run",
  async (how) => {
    const { doc, ana, ben } = await opened(TERMS);
    const agent = world.cluster.author("drafter", "agent", 1);
    const run = await agent.rewrite(doc, "Later", [["30", "60"]]);
    await ana.place("60");
    const { mouse } = ana.page;
    if (how === "keys") await pressAll(ana, "Home", "Shift+ArrowDown", "Shift+ArrowDown");
    else {
      const [from, to] = [await ana.point("**2. Fees"), await ana.point("**3. Law")];
      await mouse.move(from.x - 30, from.y);
      await mouse.down();
      await mouse.move(to.x - 30, to.y, { steps: 4 });
      await mouse.up();
    }
    if (how === "drag and drop") {
      const [from, to] = [await ana.point("Hirer pays"), await ana.point("# End")];
      await mouse.move(from.x, from.y);
      await mouse.down();
      // A press that moves at once selects, and does not drag.
      await ana.page.waitForTimeout(200);
      await mouse.move(from.x + 8, from.y, { steps: 2 });
      await mouse.move(to.x - 20, to.y, { steps: 8 });
      await mouse.up();
    } else await pressAll(ana, "Control+x", "ArrowDown", "ArrowDown", "Home", "Control+v");
    const clause = "**2. Fees**. The Hirer pays in 60 days.\n\n";
    const moved = TERMS.replace("30", "60").replace(clause, "").replace("## End", `${clause}$&`);
    await world.agreeOn(moved, doc, [ana, ben]);
    await world.cluster.author("Ines").client.write(`/docs/${doc}/reverts`, { run });
    await world.agreeOn(moved.replace("60", "30"), doc, [ana, ben]);
  },
);

test("one Ctrl-Z takes back words that were typed in bold, or a key that moved marks", async () => {
  const { doc, ana, ben } = await opened(TERMS);
  await ana.place("English law.");
  await ana.press("Control+b");
  await ana.typeOneStep(" No other law", 30);
  await world.agreeOn(TERMS.replace("law.", "law. **No other law**"), doc, [ana, ben]);
  await ana.press("Control+z");
  await world.agreeOn(TERMS, doc, [ana, ben]);
  await ana.place("**2. Fe");
  await ana.press("Enter");
  await world.agreeOn(TERMS.replace("Fees", "Fe**\n**es"), doc, [ana, ben]);
  await ana.press("Control+z");
  await world.agreeOn(TERMS, doc, [ana, ben]);
});

test("a colleague's patch passes as it is, also if it parts a pair, and Ctrl-B outlasts it", async () => {
  const { doc, ana, ben } = await opened(TERMS);
  await ana.place("English ");
  await ana.press("Control+b");
  await world.cluster.author("Ines").rewrite(doc, "Break", [["Hire**", "Hire"]]);
  await ana.shows("**1. Hire.", ".cm-content");
  await ana.type("case ");
  await world.agreeOn(TERMS.replace("Hire**", "Hire").replace("law.", "**case** law."), doc, [ana, ben]);
});

test("an input method composes in bold", async () => {
  const { doc, ana, ben } = await opened(TERMS);
  await ana.place("English ");
  await ana.press("Control+b");
  const tools = await ana.page.context().newCDPSession(ana.page);
  for (const text of ["k", "け", "けい"])
    await tools.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
  await tools.send("Input.insertText", { text: "契" });
  await ana.type("x");
  await world.agreeOn(TERMS.replace("law.", "**契x**law."), doc, [ana, ben]);
  expect((await screen(ana)).shown).not.toContain("*");
});

test("Ctrl-K sets, changes and removes a link, and Ctrl-Alt with a digit a heading", async () => {
  const { doc, ana, ben } = await opened(TERMS);
  await ana.place("English law", "select");
  for (const address of ["https://example.com/a", "https://example.com/b", ""]) {
    await ana.press("Control+k");
    await ana.page.getByLabel("Address").fill(address);
    await ana.press("Enter");
    await world.agreeOn(address ? TERMS.replace("English law", `[$&](${address})`) : TERMS, doc, [ana, ben]);
    await ana.place("English");
  }
  await ana.press("Control+Alt+3");
  await ana.place("End");
  await ana.press("Control+Alt+0");
  await world.agreeOn(TERMS.replace("## End", "End").replace("**3", "### **3"), doc, [ana, ben]);
});

test.for([".outline", ".cm-scroller"])(
  "a paste after a click beside the page, on %s, goes to the caret",
  async (side) => {
    const link = "[ law](https://example.com/terms)";
    let text = `\nEnglish${link}.\n`;
    const { doc, ana, ben } = await opened(text);
    await ana.place(" law", "select");
    await ana.press("Control+c");
    for (const modifiers of [[], ["Shift" as const]]) {
      await ana.press("Control+Home");
      await ana.page.locator(side).click({ position: { x: 5, y: 500 }, modifiers });
      await pressAll(ana, "Control+v", "Enter");
      await world.agreeOn((text = `${link}\n${text}`), doc, [ana, ben]);
    }
  },
);

test("a paste in which nothing shows says so", async () => {
  const { ana } = await opened(TERMS);
  await ana.paste("", "<p><img alt='' src='seal.png'></p>");
  await ana.shows("Nothing was pasted");
  expect(await ana.text()).toBe(TERMS);
});

test("a colleague's caret among hidden marks is drawn where they see it", async () => {
  const { ana, ben } = await opened(`${TERMS}See [this](https://example.com/terms) too.`);
  const caret = async () => (await ana.page.locator(".guest-caret", { hasText: "Ben" }).boundingBox())?.x ?? 0;
  for (const [place, seen] of [
    ["it.\n\n**", "2. Fees"],
    ["(https://example", " too"],
  ] as const) {
    await ben.place(place);
    const x = await ana.content.evaluate(
      ({ cmTile: { view } }: Content, seen) => view.coordsForChar(view.state.doc.toString().indexOf(seen))!.left,
      seen,
    );
    await expect.poll(async () => Math.abs((await caret()) - x)).toBeLessThan(3);
  }
});

test.for([
  ["Control+i", "Control+i", "The **_Hirer pays_** now."],
  ["Control+b", "Enter", "The Hirer pays now."],
])("%s and %s at once on the same words leave no stray mark", async ([first, second, wanted]) => {
  const doc = await world.cluster.author("Ines").create("Terms", "The **Hirer pays** now.");
  const [[ana], [ben]] = (await Promise.all(
    ["Ana", "Ben"].map((it) => world.openAfar(it, { roundTripMs: 1000 }, { doc })),
  )) as [[Tab, unknown], [Tab, unknown]];
  const select = (tab: Tab, ends: number[]) =>
    tab.content.evaluate(
      ({ cmTile: { view } }: Content, [anchor, head]) => view.dispatch({ selection: { anchor: anchor!, head } }),
      ends,
    );
  await Promise.all([select(ana, [6, 16]), select(ben, second === "Enter" ? [12] : [6, 16])]);
  await Promise.all([ana.press(first!), ben.press(second!)]);
  for (const tab of [ana, ben]) await expect.poll(async () => (await tab.text()).replace("\n", "")).toBe(wanted);
});
