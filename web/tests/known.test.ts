// Known issues. Each test asks for the right result, and is expected to fail.

import { expect, test } from "vitest";
import type { Redline } from "../src/api/types";
import { World } from "./browser";
import { CONTRACT, REWRITE } from "./contract";

const world = World.forEachTest();

test.fails("K50: two italics of one word that meet late are italics", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "The Fees apply.");
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  await ana.cached();
  await ana.network.setDown(true);
  for (const tab of [ana, ben]) {
    await tab.place("Fees", "select");
    await tab.press("Control+i");
    await tab.page.reload();
  }
  await ana.network.setDown(false);
  await Promise.all([ana.saved(), ben.saved()]);
  await expect.poll(async () => (await ana.text()) === (await ben.text())).toBe(true);
  await expect.poll(() => ana.text(), { timeout: 2000 }).toBe("The _Fees_ apply.");
});

test.fails("reviewing-10: History names the clause of a partial revert", async () => {
  const { client } = world.cluster.author("Ben");
  const doc = await world.cluster.author("Ines").create("Hire", CONTRACT);
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Favour the Owner", REWRITE);
  const { id, clause } = (await client.get<Redline>(`/docs/${doc}/runs/${run}/passages`)).passages[0]!;
  await client.write(`/docs/${doc}/reverts`, { run, passages: [id] });
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.getByRole("radio", { name: "History" }).check();
  expect(await ana.page.locator(".review li.card").innerText()).toContain(clause);
});
