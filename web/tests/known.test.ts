// Known issues. Each test asks for the right result, and is expected to fail.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();

test.fails(
  "K50: two italics of one word are italics, if neither tab has the document open when they meet",
  async () => {
    const doc = await world.cluster.author("Ines").create("Hire", "The Fees apply.");
    const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
    await ana.network.setDown(true);
    for (const tab of [ana, ben]) {
      await tab.place("Fees", "select");
      await tab.press("Control+i");
      await tab.place("apply.");
      await tab.type("!");
      await tab.goHome();
    }
    await ana.network.setDown(false);
    await expect.poll(async () => (await world.cluster.texts(doc, [0]))[0]).toContain("!!");
    await expect.poll(() => world.cluster.texts(doc, [0]), { timeout: 2000 }).toEqual(["The _Fees_ apply.!!"]);
  },
);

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

test.fails("K53: a file with only CR for line ends shows its lines", async () => {
  const ana = await world.open("Ana", 0);
  await ana.upload(["hire.txt", "1. Pay.\r2. Insure.\r3. Return."]);
  await ana.shows("Return.", ".cm-content");
  expect(await ana.page.locator(".cm-line").count()).toBe(3);
});
