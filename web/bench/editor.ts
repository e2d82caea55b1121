// Times the editor in a real browser, on a real cluster: `npm run bench`.

import { test } from "vitest";
import { type Tab, World } from "../tests/browser";
import type { ScriptedRun } from "../tests/cluster";
import { CONTRACT } from "../tests/contract";

const world = World.forEachTest();
const SENTENCE = "The Hirer will keep the equipment safe, dry and in good repair at its own cost. ";

/** A contract of about this many characters, with a clause every thousand or so. */
function contractOf(length: number): string {
  const parts = CONTRACT.split("\n")
    .filter((line) => /^\*\*\d\.\d/.test(line))
    .map((line) => line.replace(/^\S+ /, ""));
  let text = "# Master Agreement\n\n";
  for (let clause = 1; text.length < length; clause++) {
    text += `**${clause}. Clause**.\n\n${parts.map((part, index) => `**${clause}.${index + 1}** ${part} ${SENTENCE}\n\n`).join("")}`;
  }
  return text;
}

function report(name: string, times: number[]): void {
  const sorted = times.toSorted((a, b) => a - b);
  const at = (share: number) => sorted[Math.ceil(sorted.length * share) - 1]!.toFixed(1);
  console.log(`${name}: p50 ${at(0.5)} ms, p95 ${at(0.95)} ms, worst ${at(1)} ms, of ${times.length}`);
}

interface Timings {
  times: number[];
}

/** Records the time from each such event until the end of the first frame in which `selector` matches. */
async function timeFrom(tab: Tab, type: "keydown" | "click", selector: string): Promise<() => Promise<number[]>> {
  await tab.page.evaluate(
    ([type, selector]) => {
      const { times } = Object.assign(window, { times: [] } as Timings);
      const watch = (start: number) =>
        requestAnimationFrame(() => {
          if (!document.querySelector(selector)) return watch(start);
          // This runs once the frame has been laid out and painted, ahead of whatever else the page has queued.
          void scheduler.postTask(() => times.push(performance.now() - start), { priority: "user-blocking" });
        });
      addEventListener(type, (event) => watch(event.timeStamp), true);
    },
    [type, selector] as const,
  );
  return () => tab.page.evaluate(() => (window as unknown as Timings).times.splice(0));
}

/** The gap after each key, in milliseconds. They are uneven, so that keys do not fall in step with the frames. */
const PACES = {
  racing: (index: number) => 50 + ((index * 7) % 41),
  ordinary: (index: number) => 60 + ((index * 97) % 241),
};
type Pace = keyof typeof PACES;

async function typeAndTime(tab: Tab, name: string, take: () => Promise<number[]>, pace: Pace): Promise<void> {
  await take();
  for (const [index, key] of [...SENTENCE.repeat(5)].entries()) await tab.type(key, PACES[pace](index));
  report(`${name}, ${pace}`, await take());
}

test("a keystroke in a bare text area, as the floor", async () => {
  const ana = await world.open("Ana", 0);
  await ana.page.goto("data:text/html,<textarea rows=20 cols=80></textarea>");
  await ana.page.focus("textarea");
  await typeAndTime(ana, "Keystroke, in a bare text area", await timeFrom(ana, "keydown", "textarea"), "racing");
});

async function inAMillion() {
  const text = contractOf(1_000_000);
  const doc = await world.cluster.author("Ines").create("Master", text);
  const ana = await world.open("Ana", 0, { doc });
  await ana.place("**450.2** ");
  return { text, doc, ana, take: await timeFrom(ana, "keydown", ".cm-content") };
}

test.for(["plain", "bold"])("a keystroke in a million characters, %s", async (style) => {
  const { ana, take } = await inAMillion();
  if (style === "bold") await ana.press("Control+b");
  await typeAndTime(ana, `Keystroke, alone, ${style}`, take, "racing");
});

test.for(["racing", "ordinary"] as const)("a keystroke beside an agent, %s", async (pace) => {
  const { text, doc, ana, take } = await inAMillion();
  const run = await world.cluster.author("drafter", "agent", 1).open(doc, "Stream");
  let streaming = true;
  const stream = (async () => {
    for (let at = text.indexOf("**450.1** ") + 10; streaming; at += 5) {
      await run.splice([{ at, insert: "word " }]);
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
  })();
  await typeAndTime(ana, "Keystroke, while an agent writes on the same screen", take, pace);
  streaming = false;
  await stream;
});

/** Makes 2,000 edits, each a change of its own, by writing `words` words over each of 2,000 / `words` places. */
async function rewrite(run: ScriptedRun, text: string, words: number): Promise<void> {
  const places = [...text.matchAll(/good repair/g)].slice(0, 2000 / words).reverse();
  for (const { index } of places) {
    for (let word = 0; word < words; word++) {
      await run.splice([
        { at: index + 6 * word, delete: word ? 0 : 11, insert: word + 1 < words ? "sound " : "order" },
      ]);
    }
  }
  await run.close();
}

test.for([
  [50_000, 50],
  [1_000_000, 50],
  [1_000_000, 1],
] as const)("a preview in %i characters, %i edits to a passage", async ([length, words]) => {
  const text = contractOf(length);
  const doc = await world.cluster.author("Ines").create("Master", text);
  await rewrite(await world.cluster.author("drafter", "agent", 1).open(doc, "Rewrite"), text, words);
  const ana = await world.open("Ana", 0, { doc });
  const take = await timeFrom(ana, "click", "body:has(.confirm .primary):has(.run-inserted)");
  for (let round = 0; round < 40; round++) {
    await ana.button(/^drafter Agent/).click();
    await ana.page.locator(".run-inserted").first().waitFor();
    await ana.page.waitForTimeout(100);
    await ana.press("Escape");
  }
  report(`Preview of ${2000 / words} passages in ${length} characters`, await take());
});
