// A peer that has missed saved work comes back first. Waiting edits go only against the text that they were typed in.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";

const world = World.forEachTest({ machines: 5 });
const OTHERS = [1, 2, 3, 4];
const FIRST = "1. Term. One year.\n";
const SAVED = `${FIRST}2. The Customer may not assign.\n3. Fees are due.`;
const TYPED = `${FIRST}2. The Customer may assign its rights.\n3. Fees are due monthly.`;

/** Ana saves two clauses without her own peer, and goes on in them without any. Then only her own comes back. */
async function typeAndStartStalePeer(reloads: boolean): Promise<{ doc: string; ana: Tab }> {
  const { cluster } = world;
  const body = { title: "Terms", text: FIRST, replicas: 5 };
  const doc = (await cluster.author("Ines").client.write<{ id: string }>("/docs", body)).id;
  const ana = await world.open("Ana", 0, { doc });
  await world.agreeOn(FIRST, doc, [ana]);
  await ana.cached();
  await cluster.kill(0);
  await ana.place(FIRST);
  await ana.type(SAVED.slice(FIRST.length));
  await world.agreeOn(SAVED, doc, [ana], OTHERS);
  await ana.saved();
  await Promise.all(OTHERS.map((peer) => cluster.kill(peer)));
  await ana.shows("Offline", ".save-state");
  await ana.place("due");
  await ana.type(" monthly");
  await ana.place("assign");
  await ana.type(" its rights");
  await ana.place("not ", "select");
  await ana.press("Backspace");
  if (reloads) await ana.page.reload();
  await cluster.restart(0);
  await ana.shows("only an unreachable machine has", "main");
  expect(await ana.text()).toBe(TYPED);
  return { doc, ana };
}

test.for([false, true])("offline typing waits for the peers that have its text (reload: %s)", async (reloads) => {
  const { doc, ana } = await typeAndStartStalePeer(reloads);
  await ana.shows("Not saved", ".save-state");
  expect(await ana.page.locator("main").innerText()).not.toContain("Put my version back");
  for (const peer of OTHERS) await world.cluster.restart(peer);
  await world.agreeOn(TYPED, doc, [ana]);
  await ana.saved();
  expect(await ana.page.locator(".banner").count()).toBe(0);
});

test("typing in text that is given up for lost is set aside, and lands in no other clause", async () => {
  const { doc, ana } = await typeAndStartStalePeer(false);
  await ana.button("Send as new edits").click();
  await world.agreeOn(FIRST, doc, [ana], [0]);
  for (const peer of OTHERS) await world.cluster.restart(peer);
  await world.agreeOn(SAVED, doc, [ana]);
  await ana.page.reload();
  await ana.shows("typed in text that it lacked", "main");
  await ana.button("Put my version back…").click();
  await ana.page.getByLabel("All", { exact: true }).check();
  await ana.button("Put back 3 changes").click();
  await world.agreeOn(TYPED, doc, [ana]);
  await ana.saved();
});
