// Hidden Markdown marks take no room, and do not mislead a click or a key.

import { expect, test } from "vitest";
import { type Content, World } from "./browser";

const world = World.forEachTest();

async function opened(text: string) {
  const ana = await world.open("Ana", 0, { doc: await world.cluster.author("Ines").create("Terms", text) });
  await ana.place("Next");
  return { ana, caret: () => ana.content.evaluate(({ cmTile }: Content) => cmTile.view.state.selection.main.head) };
}

test("End goes to the end of a line that begins in bold", async () => {
  const line = "**1. Fees**. Pay in 30 days.";
  const { ana, caret } = await opened(`${line}\n\nNext.\n`);
  for (let steps = 0; steps < line.length - 4; steps += 2) {
    await ana.press("Control+Home");
    for (let step = 0; step < steps; step++) await ana.press("ArrowRight");
    await expect.poll(caret).toBe(steps + (steps > "1. Fees".length ? 4 : 2));
    await ana.press("End");
    await expect.poll(caret).toBe(line.length);
  }
});

test.for(["**2. Cloud Service**.", "## _Cloud_", "[Cloud](https://example.com/WWW/terms-of-the-cloud)"])(
  "a click lands in the word under the pointer, after %s",
  async (heading) => {
    const text = `${heading} Subject to this, Customer may use it.\n\nNext.\n`;
    const { ana, caret } = await opened(text);
    const widths = await ana.page
      .locator(".md-hidden")
      .evaluateAll((all) => all.map((it) => it.getBoundingClientRect().width));
    expect(new Set(widths)).toEqual(new Set([0]));
    // Clicks at one place in a row would be a double click.
    for (const down of [-5, 0, 5]) {
      for (const word of ["Subject", "Customer", "this"]) {
        await ana.place("Next");
        const { x, y } = await ana.point(word);
        await ana.page.mouse.click(x, y + down);
        await expect.poll(caret).toBe(text.indexOf(word) + 2);
      }
    }
  },
);

test("a click lands in the word under the pointer, in a table whose cells are long", async () => {
  const text = `| Plan | Seats | Fee |\n| --- | --- | --- |\n| ${"Gold and so on, ".repeat(9)}twice | | 900 |\n\nNext.\n`;
  const { ana, caret } = await opened(text);
  for (const word of ["Seats", "twice", "900"]) {
    const { x, y } = await ana.point(word);
    await ana.page.mouse.click(x, y);
    await expect.poll(caret).toBe(text.indexOf(word) + 2);
  }
});
