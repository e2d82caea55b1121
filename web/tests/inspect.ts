import { join } from "node:path";
import axe from "axe-core";
import { expect } from "vitest";
import type { Tab } from "./browser";

/** Has axe-core check a screen, in light and dark. With SHOTS=FOLDER it also saves a picture of each. */
export async function inspect({ page }: Tab, screen: string): Promise<void> {
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    if (process.env.SHOTS) await page.screenshot({ path: join(process.env.SHOTS, `${screen}-${colorScheme}.png`) });
    const { violations } = await page.evaluate(() => (window as unknown as { axe: typeof axe }).axe.run());
    const found = violations.flatMap(({ id, nodes }) => nodes.map((node) => `${id}: ${node.html.slice(0, 150)}`));
    expect.soft(found, `${screen}, ${colorScheme}`).toEqual([]);
  }
}
