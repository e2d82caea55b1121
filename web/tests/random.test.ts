import { expect, test } from "vitest";
import { type Content, type Tab, World } from "./browser";
import { generator, SEED } from "./seeded";

const world = World.forEachTest();
const STEPS = Number(process.env.STEPS ?? 400);

/** Types characters that nobody else ever types, and deletes only its own, so the right final text is known. */
class Typist {
  readonly standing = new Set<string>();
  /** Each character with the one typed just before it at the same caret. */
  readonly pairs: [string, string][] = [];
  private readonly random: (below: number) => number;
  private typed = 0;

  constructor(
    private readonly tab: Tab,
    private readonly alphabet: number,
  ) {
    this.random = generator(SEED + alphabet);
  }

  async work(): Promise<void> {
    for (let step = 0; step < STEPS; step++) {
      const roll = this.random(100);
      if (roll < 65) await this.write();
      else if (roll < 92) await this.erase();
      else if (roll < 99) await this.tab.network.cut();
      else await this.tab.page.reload();
    }
  }

  private async write(): Promise<void> {
    await this.tab.content.evaluate(
      ({ cmTile: { view } }: Content, share) => {
        const characters = [...view.state.doc.toString()];
        const anchor = characters.slice(0, Math.round(characters.length * share)).join("").length;
        view.focus();
        // Few places, so that typists meet.
        view.dispatch({ selection: { anchor } });
      },
      this.random(5) / 4,
    );
    let previous: string | undefined;
    for (let left = 1 + this.random(4); left > 0; left--) {
      const character = String.fromCodePoint(this.alphabet + this.typed++);
      await this.tab.page.keyboard.insertText(character);
      this.standing.add(character);
      if (previous) this.pairs.push([previous, character]);
      previous = character;
    }
    if (this.random(8) === 0) await this.tab.press("Enter");
  }

  private async erase(): Promise<void> {
    const character = [...this.standing][this.random(this.standing.size + 1)];
    if (!character) return;
    await this.tab.place(character, "select");
    await this.tab.press("Backspace");
    this.standing.delete(character);
  }
}

/** Kills one peer after another, and starts each again, until the typing is over. */
async function killPeers(typing: Promise<unknown>): Promise<void> {
  const random = generator(SEED);
  const over = typing.then(
    () => true,
    () => true,
  );
  const pause = (ms: number) => new Promise<false>((resolve) => setTimeout(resolve, ms, false));
  while (!(await Promise.race([over, pause(500 + random(1500))]))) {
    const peer = random(3);
    world.cluster.signal(peer, "SIGKILL");
    await pause(100 + random(500));
    await world.cluster.restart(peer);
  }
}

test(
  `three browsers type through cut sockets, reloads and killed peers (seed ${SEED})`,
  { timeout: 600_000 },
  async () => {
    const doc = await world.cluster.author("Ines").create("Random", "\n\n\n");
    const tabs = await Promise.all(["Ana", "Ben", "Cleo"].map((name, peer) => world.open(name, peer, { doc }, true)));
    tabs.forEach((tab, index) => (tab.network.delayMs = index * 8));
    // Two blocks of CJK, and one beyond the basic plane, whose characters take two UTF-16 units.
    const typists = [0x4e00, 0x7000, 0x20000].map((alphabet, index) => new Typist(tabs[index]!, alphabet));
    for (const tab of tabs) await tab.cached();
    const typing = Promise.all(typists.map((typist) => typist.work()));
    await Promise.all([typing, killPeers(typing)]);
    // With its banners, so that a tab that is stuck says why.
    const said = (tab: Tab) => tab.page.locator(".save-state, .banner").allInnerTexts();
    for (const tab of tabs) await expect.poll(() => said(tab)).toEqual(["Saved on two machines"]);

    const expected = typists.flatMap((typist) => [...typist.standing]).sort();
    await expect.poll(async () => [...(await tabs[0]!.text()).replaceAll("\n", "")].sort()).toEqual(expected);
    await expect.poll(async () => new Set(await world.cluster.texts(doc)).size).toBe(1);
    const text = (await world.cluster.texts(doc))[0]!;
    await world.agreeOn(text, doc, tabs);
    const swapped = ([first, second]: [string, string]) =>
      text.includes(second) && text.indexOf(first) > text.indexOf(second);
    expect(typists.flatMap((typist) => typist.pairs.filter(swapped))).toEqual([]);
  },
);

// Seed 8 once lost a letter: a step ended in the middle of a burst that the next step cancelled.
test.for([SEED, 8])("Ctrl-Z and redo retrace random corrections step by step (seed %i)", async (seed) => {
  const random = generator(seed);
  const doc = await world.cluster.author("Ines").create("Undo", "pay 30 days at a rate of 60 a day, or at 300 in all");
  const ana = await world.open("Ana", 0, { doc });
  const texts = [await ana.text()];
  for (let step = 1; step <= 25; step++) {
    // A jump of the clock is a pause, which begins a new step.
    await ana.setDate(step * 10_000);
    const [anchor, size] = [1 + random(texts.at(-1)!.length - 4), random(2) * random(4)];
    const select = ({ cmTile }: Content, selection: { anchor: number; head: number }) =>
      cmTile.view.dispatch({ selection });
    await ana.content.evaluate(select, { anchor, head: anchor + size });
    for (let keys = 1 + random(6); keys > 0; keys--) {
      await ana.press(["Backspace", "Backspace", "a", "0", "3", "y", "Space"][random(7)]!);
      await ana.page.waitForTimeout(10);
    }
    texts.push(await ana.text());
  }
  for (const [keys, expected] of [
    ["Control+z", texts.toReversed()],
    ["Control+Shift+Z", texts],
  ] as const) {
    for (const text of expected.slice(1)) {
      await ana.press(keys);
      await expect.poll(() => ana.text()).toBe(text);
    }
  }
  await world.agreeOn(texts.at(-1)!, doc, [ana]);
});
