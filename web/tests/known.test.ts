// Known issues. Each test asks for the right result, and is expected to fail.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();

test.fails(
  "K50: two italics of one word are italics, if both browsers are closed before their peers meet",
  async () => {
    const { cluster } = world;
    const doc = await cluster.author("Ines").create("Hire", "The Fees apply.");
    await world.agreeOn("The Fees apply.", doc, []);
    const tabs = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc }, true)]);
    await tabs[1].network.setDown(true);
    await Promise.all([cluster.kill(1), cluster.kill(2)]);
    for (const [peer, tab] of tabs.entries()) {
      await tab.place("Fees", "select");
      await tab.press("Control+i");
      await tab.place("apply.");
      await tab.type("!");
      await world.agreeOn("The _Fees_ apply.!", doc, [tab], [peer]);
      await tab.page.context().close();
      if (peer) break;
      await cluster.kill(0, "SIGTERM");
      await cluster.restart(1);
      await tabs[1].network.setDown(false);
    }
    await cluster.restart(0);
    await expect.poll(async () => (await cluster.texts(doc, [0]))[0]).toContain("!!");
    expect(await cluster.texts(doc, [0])).toEqual(["The _Fees_ apply.!!"]);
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
