import { expect, test } from "vitest";
import type { RunList } from "../src/api/types";
import { type Content, World } from "./browser";
import { CONTRACT, replaced } from "./contract";

const world = World.forEachTest();

async function twoTabs(text = CONTRACT, network = false) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const [ana, ben] = await Promise.all([
    world.open("Ana", 0, { doc }, network),
    world.open("Ben", 1, { doc }, network),
  ]);
  return { doc, ana, ben, tabs: [ana, ben] };
}

test("two tabs on different peers type, revert and undo", async () => {
  const { doc, ana, ben, tabs } = await twoTabs();
  await Promise.all([ana.place("by noon"), ben.place("written notice")]);
  await Promise.all([ana.type(" at the latest", 10), ben.type(" to the other", 10)]);
  const bens = CONTRACT.replace("written notice", "written notice to the other");
  const both = bens.replace("by noon", "by noon at the latest");
  await world.agreeOn(both, doc, tabs);
  await ana.shows("Ben", ".guest-caret");

  await ben.button(/^Ana Typing/).click();
  await ben.button("Take back 1 change").click();
  await world.agreeOn(bens, doc, tabs);
  await ana.shows("Ben took back some of your typing");
  await ben.button("Undo").click();
  await world.agreeOn(both, doc, tabs);
});

test("two people typing at one spot over a slow network do not mix their words", async () => {
  const { doc, ana, ben, tabs } = await twoTabs("start:", true);
  ana.network.delayMs = ben.network.delayMs = 40;
  await Promise.all(tabs.map((tab) => tab.place("start:")));
  await Promise.all([ana.type("abababababababab", 25), ben.type("1212121212121212", 25)]);
  await expect.poll(() => ana.text()).toMatch(/^start:((ab){8} ?(12){8}|(12){8} ?(ab){8})$/);
  await world.agreeOn(await ana.text(), doc, tabs);
});

test("the line that one is typing holds still when paragraphs appear above it", async () => {
  const { doc, ana } = await twoTabs();
  const run = await world.cluster.author("drafter", "agent").open(doc, "Expand");
  await ana.place("until it is paid");
  const { y } = await ana.point();
  await ana.type(" in full");
  await run.replace("hire period.", "hire period.\n\nA new paragraph.\n\nAnd another.");
  await ana.shows("And another", ".cm-content");
  await expect.poll(async () => Math.abs((await ana.point()).y - y)).toBeLessThanOrEqual(1);
});

test.for(["types", "reads"])("nothing moves by even part of a pixel for one who %s far below", async (does) => {
  const { doc, ana } = await twoTabs(CONTRACT + "\nA line.\n".repeat(90) + "\nSigned:\n" + "\nBlank.\n".repeat(40));
  const run = await world.cluster.author("drafter", "agent").open(doc, "Expand");
  await ana.place("Signed:");
  await ana.shows("Signed:", ".cm-content");
  const height = () =>
    ana.content.evaluate(({ cmTile: { view } }: Content) => view.coordsAtPos(view.state.selection.main.head)!.top);
  const before = await height();
  for (let added = 0; added < 5; added++) {
    if (does === "types") await ana.type("x");
    await run.replace("Wales.", `Wales.\n\nParagraph ${added}.`);
    await expect.poll(() => ana.text()).toContain(`Paragraph ${added}.`);
    expect(await height()).toBeCloseTo(before, 1);
  }
});

test("Ctrl-Z takes back only one's own typing, and redo brings it back", async () => {
  const { doc, ana, ben, tabs } = await twoTabs();
  await ana.place("noon", "select");
  await ana.page.keyboard.insertText("dusk");
  await ana.place("14 days");
  await ana.press("Backspace");
  await ben.place("dusk on the first");
  await ben.type(" working");
  const bens = CONTRACT.replace("first day", "first working day");
  const first = bens.replace("noon", "dusk");
  await world.agreeOn(first.replace("14 days", "14 day"), doc, tabs);
  for (const [keys, text] of [
    ["Control+z", first],
    ["Control+z", bens],
    ["Control+z", bens],
    ["Control+Shift+Z", first],
  ] as const) {
    await ana.press(keys);
    await world.agreeOn(text, doc, tabs);
  }
  await ben.page.getByRole("radio", { name: "History" }).check();
  await ben.shows("Nothing has been taken back");
});

test("typing carries on in a new run when its own is closed or taken back", async () => {
  const { doc, ana, tabs } = await twoTabs("One.\n");
  const { client } = world.cluster.author("Ana");
  const newest = async () => (await client.get<RunList>(`/docs/${doc}/runs`)).runs[0]!.run;
  await ana.place("One.");
  await ana.type(" Two.");
  await world.agreeOn("One. Two.\n", doc, tabs);
  await client.write(`/docs/${doc}/runs/${await newest()}/close`, {});
  await ana.type(" Three.");
  await world.agreeOn("One. Two. Three.\n", doc, tabs);
  await client.write(`/docs/${doc}/reverts`, { run: await newest() });
  await world.agreeOn("One. Two.\n", doc, tabs);
  await ana.type(" Four.");
  await world.agreeOn("One. Two. Four.\n", doc, tabs);
});

test("emoji, CJK and an input method work while a colleague types on the same line", async () => {
  const { doc, ana, ben, tabs } = await twoTabs("👩‍⚖️ 契約 𠮷 end\n");
  await ana.place("𠮷");
  const ime = await ana.page.context().newCDPSession(ana.page);
  const compose = (text: string) =>
    ime.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
  await compose("か");
  await ben.place("👩‍⚖️");
  await ben.type("🎉好");
  await world.agreeOn("👩‍⚖️🎉好 契約 𠮷か end\n", doc, [ben]);
  await compose("かい");
  await compose("かいしゃ");
  await ime.send("Input.insertText", { text: "会社" });
  await ana.type("😀😁");
  await ana.press("Backspace");
  await world.agreeOn("👩‍⚖️🎉好 契約 𠮷会社😀 end\n", doc, tabs);
});

test("HTML and script stay text in the page, the outline, the cards and the receipt", async () => {
  const hostile = `<img src=x onerror="document.title='hit'"><script>document.title='hit'</script>`;
  const text = `# ${hostile}\n\n1. ${hostile} [link](javascript:alert) old words\n`;
  const doc = await world.cluster.author(hostile.slice(0, 40)).create(hostile, text);
  const pairs: [string, string][] = [["old", `<iframe src="/"></iframe>`]];
  await world.cluster.author("<b>agent</b>", "agent").rewrite(doc, hostile, pairs);
  const ana = await world.open("<i>Ana</i>", 1, { doc });
  const planted = ana.page.locator("body :is(img[src=x], script, iframe, b, a[href^=javascript])");
  await ana.shows(hostile, ".cm-content");
  await world.agreeOn(replaced(text, pairs), doc, [ana]);
  await ana.button(/^<b>agent<\/b> Agent/).click();
  await ana.shows(pairs[0]![1], ".changes");
  expect(await planted.count()).toBe(0);
  await ana.page.getByLabel("Reason").fill(hostile);
  await ana.press("Enter");
  await ana.shows("Took back 1 change by <b>agent</b>");
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.shows(hostile, ".panel-body");
  expect(await planted.count()).toBe(0);
  expect(await ana.page.title()).toBe(`${hostile} · Retract`);
});
