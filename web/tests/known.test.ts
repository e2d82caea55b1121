// Known issues. Each test asks for the right result, and is expected to fail.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();

test.fails("writing-11: a browser's copy keeps the clause numbers that a style sheet draws", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "");
  const ana = await world.open("Ana", 0, { doc });
  const site = await ana.sibling("about:blank");
  const style = `<style>li::marker { content: "(" counter(list-item, lower-alpha) ") " }</style>`;
  await site.page.setContent(`${style}<p>The Hirer must:</p><ol><li>pay;</li><li>insure.</li></ol><p>End.</p>`);
  for (const key of ["a", "c"]) await site.press(`Control+${key}`);
  await ana.content.click();
  await ana.press("Control+v");
  await ana.shows("insure", ".cm-content");
  expect(await ana.text()).toContain("(b) insure.");
});

test.fails("K36: signing out reaches a tab at an unrelated address", async () => {
  const token = world.cluster.token("Ana");
  const first = await world.open("Ana", 0, { token });
  const second = await first.sibling(
    `${world.cluster.peers[1]!.url.replace("127.0.0.1", "localhost")}/#token=${token}`,
  );
  await second.shows("No documents yet");
  await first.signOut();
  await second.page.reload();
  await second.shows(/No documents yet|Sign in to Retract/);
  expect(await second.page.locator("body").innerText()).toContain("Sign in to Retract");
});

test.fails(
  "two who press Enter at once, on the last line with words and the empty one below it, get a line each",
  async () => {
    const [ana, ben] = await Promise.all([world.open("Ana", 0, {}, true), world.open("Ben", 1, {}, true)]);
    // It depends on the order of their runs' random names.
    for (let round = 0; round < 30; round++) {
      const doc = await world.cluster.author("Ines").create("Hire", `Round ${round}.\n`);
      for (const tab of [ana, ben]) await tab.page.goto(`${new URL(tab.page.url()).origin}/#doc=${doc}`);
      await Promise.all([ben.place(`${round}.`), ana.place(`${round}.\n`)]);
      for (const tab of [ana, ben]) tab.network.hold(true);
      await Promise.all([ana.press("Enter"), ben.press("Enter")]);
      for (const tab of [ana, ben]) tab.network.hold(false);
      await world.agreeOn(`Round ${round}.\n\n\n`, doc, [ana, ben]);
      const [hers, his] = await Promise.all([ana.point(), ben.point()]);
      expect(hers.y, "their carets' lines").not.toBe(his.y);
    }
  },
);
