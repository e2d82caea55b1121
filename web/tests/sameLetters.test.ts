// Three people type the same letters at one spot, on slow lines that drop. Only the peer knows whose letter is whose.

import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import type { Authorship } from "../src/api/types";
import { type Content, World } from "./browser";
import { generator, SEED } from "./seeded";

const world = World.forEachTest();
const NAMES = ["Ana", "Ben", "Cleo"];

test.for([SEED, SEED + 1])(
  "each typist's letters stay together, with the caret after the last (seed %i)",
  async (seed) => {
    const ines = world.cluster.author("Ines");
    const doc = await ines.create("Race", "[]");
    const tabs = await Promise.all(NAMES.map((name, peer) => world.open(name, peer, { doc }, true)));
    for (const tab of tabs) await tab.place("[");
    const typing = tabs.map(async (tab, index) => {
      const below = generator(10 * seed + index);
      let typed = "";
      tab.network.delayMs = 40 + 60 * index;
      for (let keys = 0; keys < 60; keys++) {
        await tab.type((typed += "aab"[below(3)]).at(-1)!);
        if (below(8) === 0) await tab.network.cut();
        await sleep(below(8) ? below(60) : 700);
      }
      await tab.saved();
      return typed;
    });
    const typed = await Promise.all(typing);
    await expect.poll(async () => (await world.cluster.texts(doc))[0]!.replaceAll(" ", "")).toHaveLength(182);
    const text = (await world.cluster.texts(doc))[0]!;
    await world.agreeOn(text, doc, tabs);
    const { stretches, writers } = await ines.client.get<Authorship>(`/docs/${doc}/authorship`);
    const authors = stretches.flatMap(({ len, writer }) => Array<string>(len).fill(writers[writer]!.author));
    for (const [index, tab] of tabs.entries()) {
      const letters = authors.flatMap((author, at) => (author === NAMES[index] ? at : []));
      // The peer may set two racing words apart.
      const keys = letters.filter((at) => text[at] !== " ");
      const caret = await tab.content.evaluate(({ cmTile }: Content) => cmTile.view.state.selection.main.head);
      expect([keys.map((at) => text[at]).join(""), caret]).toEqual([typed[index], keys.at(-1)! + 1]);
      expect(text.slice(keys[0], caret).replaceAll(" ", ""), "nobody's caret strayed into them").toBe(typed[index]);
    }
  },
);
