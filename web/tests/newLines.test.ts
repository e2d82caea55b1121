// Enter gives its user a line of their own.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();
const HERS = "\n2. Anna.";

const TEXT = "1. First.";

test.for([0, 1, 2].flatMap((seen) => ["", "\n4. Last.", "\n\n4. Last."].map((rest) => [seen, rest] as const)))(
  "Ben goes to the end of the line that Ana types when %i of her keys show, before %j, and each gets a line",
  async ([seen, rest]) => {
    for (const more of [0, 1, 3]) {
      const doc = await world.cluster.author("Ines").create("Hire", TEXT + rest);
      const [[ana], ben] = await Promise.all([
        world.openAfar("Ana", { roundTripMs: 100 }, { doc }),
        world.open("Ben", 1, { doc }),
      ]);
      const typeHers = async (from: number, to: number) => {
        await ana.type(HERS.slice(from, to));
        await world.agreeOn(TEXT + HERS.slice(0, to) + rest, doc, [ana, ben]);
      };
      await ana.place(TEXT);
      await typeHers(0, seen);
      await ben.place(TEXT + HERS.slice(0, seen));
      await typeHers(seen, seen + more);
      await ben.press("Enter");
      await world.agreeOn(await ben.text(), doc, [ana]);
      await Promise.all([ana.type(HERS.slice(seen + more), 20), ben.type("3. Ben.", 20)]);
      const lines = async () => (await ana.text()).split("\n").sort();
      await expect
        .poll(lines, { message: `${more} more` })
        .toEqual(`${TEXT}${HERS}\n3. Ben.${rest}`.split("\n").sort());
      await world.agreeOn(await ana.text(), doc, [ben]);
    }
  },
);

test.for([
  ["4. It is **due** now.", "4. It is **due** now.\n## Term"],
  ["3. One.\n4. Two.", "3. One.\n4. Two.\n## Term"],
  ["### Notices", "### Notices\n## Term"],
])("%j is pasted at a heading's start, and Enter gives it its own look back", async ([pasted, right]) => {
  const doc = await world.cluster.author("Ines").create("Hire", "Intro.\n\n## Term\n\nEnd.");
  const [[ana], ben] = await Promise.all([
    world.openAfar("Ana", { roundTripMs: 200 }, { doc }),
    world.open("Ben", 1, { doc }),
  ]);
  await Promise.all([ana.place("Term"), ben.place("Intro")]);
  await ana.press("Home");
  await ana.paste(pasted!);
  await ben.type("duction");
  await ana.shows("Introduction", ".cm-content");
  await ana.press("Enter");
  await world.agreeOn(`Introduction.\n\n${right}\n\nEnd.`, doc, [ana, ben]);
});

test.for([2, 3])("two who each press Enter %i times at the text's end at once get a line each", async (times) => {
  const tabs = await Promise.all([world.open("Ana", 0, {}, true), world.open("Ben", 1, {}, true)]);
  // It depends on the order of their runs' random names.
  for (let round = 0; round < 6; round++) {
    const text = `Round ${round}.`;
    const doc = await world.cluster.author("Ines").create("Hire", text);
    for (const tab of tabs) await tab.page.goto(`${new URL(tab.page.url()).origin}/#doc=${doc}`);
    for (const [index, tab] of tabs.entries()) {
      await tab.place(text + "\n".repeat(index));
      await tab.press("Enter");
    }
    for (let pressed = 1; pressed < times; pressed++) {
      await world.agreeOn(text + "\n\n".repeat(pressed), doc, tabs);
      for (const tab of tabs) await tab.saved().then(() => tab.network.hold(true));
      await Promise.all(tabs.map((tab) => tab.press("Enter")));
      await world.agreeOn(text + "\n\n".repeat(pressed + 1), doc, []);
      for (const tab of tabs) tab.network.hold(false);
    }
    await world.agreeOn(text + "\n\n".repeat(times), doc, tabs);
    await Promise.all([tabs[0].type("Hers."), tabs[1].type("His.")]);
    const lines = async () => (await tabs[0].text()).split("\n").filter(Boolean).sort();
    await expect.poll(lines).toEqual(["Hers.", "His.", text]);
  }
});
