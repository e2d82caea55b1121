// A long contract on paper and in the outline, and small things that a screen must not get wrong.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();
const LONG = Array.from(
  { length: 300 },
  (_, index) => `**${index + 1}. Term**. The Hirer pays sum ${index + 1} in full.\n\n`,
).join("");
const create = (text: string) => world.cluster.author("Ines").create("Hire", text);

test("printing gives every clause", async () => {
  const ana = await world.open("Ana", 0, { doc: await create(LONG) });
  const pages = (await ana.page.pdf()).toString("latin1").match(/\/Type \/Page\b/g)!;
  expect(pages.length).toBeGreaterThan(8);
});

test("the outline follows the page", async () => {
  const ana = await world.open("Ana", 0, { doc: await create(LONG) });
  await ana.place("sum 250");
  const current = ana.page.locator(".outline [aria-current]");
  await expect.poll(() => current.allInnerTexts()).toEqual([expect.stringMatching(/^2[2-5]\d/)]);
  const { y } = (await current.boundingBox())!;
  expect(y > 0 && y < 900).toBe(true);
});

test("the focus returns to the menu that opened a dialog, or in a document to its text", async () => {
  const doc = await create("One.");
  for (const [route, menu, focused] of [
    [{}, "Actions for Hire", "Actions for Hire"],
    [{ doc }, "More", "Document text"],
  ] as const) {
    const ana = await world.open("Ana", 0, route);
    await ana.button(menu).click();
    await ana.page.locator(".menu").getByRole("button", { name: "Rename" }).click();
    await ana.button("Cancel").click();
    await expect.poll(() => ana.page.evaluate(() => document.activeElement?.ariaLabel)).toBe(focused);
  }
});

test("an agent that has gone quiet is not shown as working", async () => {
  const doc = await create("Pay within 30 days.");
  const run = await world.cluster.author("drafter", "agent").open(doc, "Terms");
  await run.replace("30", "60");
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.clock.setSystemTime(Date.now() + 300_000);
  await ana.button(/^drafter Agent Still open/).waitFor();
  await run.replace("60", "90");
  await ana.button(/^drafter Agent Working/).waitFor();
});
