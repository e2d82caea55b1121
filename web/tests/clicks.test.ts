// A real pointer clicks, at a seeded moment, just after a colleague's. It does what its user saw, or they are told.

import { setTimeout as sleep } from "node:timers/promises";
import type { Locator } from "playwright-core";
import { expect, test } from "vitest";
import type { RevertList, RevertReply } from "../src/api/types";
import { type Tab, World } from "./browser";
import { generator, SEED } from "./seeded";

const world = World.forEachTest();
const TRIES = Number(process.env.TRIES ?? 4);
const TOLD = /a moment before your click|Already|has already|did not stand|Nothing was settled/;

const lines = (days: number, from = 0, to = 4) =>
  Array.from(
    { length: to - from },
    (_, line) => `${from + line + 1}. Pay item${from + line} in ${days} days.\n\n`,
  ).join("");

/** An agent has changed every clause, and with `corrected` a lawyer has changed each again. */
async function drafted(corrected = false) {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", lines(30));
  const pairs = (from: number, to: number) =>
    [0, 1, 2, 3].map((line): [string, string] => [`item${line} in ${from}`, `item${line} in ${to}`]);
  const run = await cluster.author("drafter", "agent").rewrite(doc, "Rewrite", pairs(30, 60));
  if (corrected) await cluster.author("Cleo").rewrite(doc, "Correct", pairs(60, 45));
  const { client } = cluster.author("Dana");
  const write = (route: string, body = {}) => client.write<RevertReply>(`/docs/${doc}/reverts${route}`, body);
  const steps = async () =>
    (await client.get<RevertList>(`/docs/${doc}/reverts`)).reverts.filter((it) => !it.redundant);
  return { doc, run, write, steps };
}

/** Ana and Ben, on different peers. */
function reviewers(): Promise<[Tab, Tab]> {
  return Promise.all([world.open("Ana", 0), world.open("Ben", 1)]);
}

async function visit(tabs: Tab[], route: Record<string, string>): Promise<void> {
  for (const { page } of tabs) {
    // A reload before the peer has taken the link's token would lose that.
    await page.getByRole("button", { name: /^Account/ }).waitFor();
    await page.mouse.move(0, 0);
    await page.goto(`${new URL(page.url()).origin}/#${new URLSearchParams(route).toString()}`);
    await page.reload();
  }
}

/** Puts the pointer on a control once that has stood still. Returns a press there, whatever is there by then. */
async function aim({ page }: Tab, control: Locator, holdMs = 0): Promise<() => Promise<void>> {
  // The lists load one after another.
  await control.hover();
  await sleep(200);
  await expect.poll(() => control.isEnabled()).toBe(true);
  await control.hover();
  return async () => {
    await page.mouse.down();
    await sleep(holdMs);
    await page.mouse.up();
  };
}

/** Ben presses 50 to 300 ms after Ana, and holds the button down for up to 120. */
async function race(below: (bound: number) => number, [ana, ben]: Tab[], control: (tab: Tab) => Locator) {
  const [first, second] = await Promise.all([aim(ana!, control(ana!)), aim(ben!, control(ben!), below(120))]);
  await Promise.all([first(), sleep(50 + below(251)).then(second)]);
}

test(`two press Take back, or Undo: it is done once, and the second is told (seed ${SEED})`, async () => {
  const [below, tabs] = [generator(SEED), await reviewers()];
  for (let round = 0; round < TRIES; round++) {
    const { doc, run, steps } = await drafted();
    for (const [name, days, count] of [
      ["Take back 4 changes", 30, 1],
      ["Undo the revert", 60, 2],
    ] as const) {
      await visit(tabs, { doc, run });
      await race(below, tabs, (tab) => tab.button(name));
      await tabs[0].shows(/./, ".receipt");
      await expect
        .poll(async () => (await Promise.all(tabs.map(wasTold))).includes(true) || (await steps()).length > count)
        .toBe(true);
      await world.agreeOn(lines(days), doc, tabs);
      // Two steps that crossed on the way are the same step.
      expect((await steps()).filter(({ undoes }) => undoes).length > 0).toBe(days === 60);
    }
  }
});

async function wasTold(tab: Tab): Promise<boolean> {
  return TOLD.test(await tab.page.locator("body").innerText());
}

test.for(["Put the original back", "Remove it", "Leave it"])(
  `two press “%s” on the top place: no other card moves or is settled (seed ${SEED})`,
  async (name) => {
    const [below, tabs] = [generator(SEED + name.length), await reviewers()];
    for (let round = 0; round < TRIES; round++) {
      const { doc, run, write } = await drafted(true);
      await write("", { run });
      await visit(tabs, { doc });
      const ben = tabs[1];
      const second = ben.page.locator(".kept-card", { hasText: "Clause 2" });
      await aim(ben, ben.button(name).first());
      const before = await second.boundingBox();
      await race(below, tabs, (tab) => tab.button(name).first());
      if (process.env.SHOTS) await ben.page.screenshot({ path: `${process.env.SHOTS}/too-late.png` });
      for (const tab of tabs) await tab.shows(/3 places to settle/i);
      await expect
        .poll(async () => (await wasTold(ben)) || (await ben.page.locator(".settled").count()) > 0)
        .toBe(true);
      expect(await second.boundingBox()).toEqual(before);
      expect(await ben.text()).toContain(lines(45, 1));
      await ben.page.mouse.move(10, 400);
      await expect.poll(async () => (await second.boundingBox())!.y).toBeLessThan(before!.y);
    }
  },
);

test("a place that a colleague's revert adds does not push a run's card from under the pointer", async () => {
  const { doc, run, write } = await drafted(true);
  const ana = await world.open("Ana", 0, { doc });
  const card = ana.page.locator(`[data-run="${run}"]`);
  await card.hover();
  await sleep(600);
  const { y } = (await card.boundingBox())!;
  await write("", { run });
  await expect.poll(() => ana.page.locator(".kept-card").count()).toBe(4);
  expect((await card.boundingBox())!.y).toBeCloseTo(y, 0);
  await ana.page.mouse.move(10, 400);
  await expect.poll(async () => (await ana.page.locator(".kept-card").first().boundingBox())!.y).toBeGreaterThan(50);
});

test("a list that changes just as its user scrolls it gets no gap", async () => {
  const { doc, run } = await drafted(true);
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.page.locator(".kept-card").first().hover();
  const scrollTop = await ana.page.locator(".panel-body").evaluate(async (list) => {
    list.scrollTop = 90;
    list.querySelector("h3")!.append("!");
    await new Promise(requestAnimationFrame);
    return list.scrollTop;
  });
  expect([scrollTop, await ana.page.locator("[data-gap]").count()]).toEqual([90, 0]);
});

test("a click that comes with the pointer, or a key whose button has gone, is told too", async () => {
  const { doc, run, write, steps } = await drafted();
  const ana = await world.open("Ana", 0, { doc, run });
  const confirm = ana.button("Take back 4 changes");
  await aim(ana, confirm);
  const { x, y } = (await confirm.boundingBox())!;
  await confirm.focus();
  await ana.page.mouse.move(10, 400);
  await write("", { run });
  await ana.button("Undo the revert").waitFor();
  await ana.press("Enter");
  await ana.shows("a moment before your click, Dana took back a run by drafter", ".notices");
  // Time stands still from before the button is back, so this click is too early however slow the machine is.
  await ana.page.evaluate("{ const now = performance.now(); performance.now = () => now; }");
  await write(`/${(await steps())[0]!.revert}/undo`);
  await confirm.waitFor();
  await ana.page.mouse.click(x + 20, y + 10);
  await ana.shows("a moment before your click, Dana undid the revert of a run by drafter", ".notices");
  expect(await steps()).toHaveLength(2);
});

test(`a receipt counts what was taken back and what was kept (seed ${SEED})`, async () => {
  const [below, ana] = [generator(SEED), await world.open("Ana", 0)];
  const terms = ["Pay", "Ship", "Bill", "Audit", "Renew"];
  const clause = (days: (index: number) => string) =>
    `1. Terms. ${terms.map((term, index) => `${term} in ${days(index)} days.`).join(" ")}\n\n2. Law. English law applies.\n`;
  for (let round = 0; round < TRIES; round++) {
    const doc = await world.cluster.author("Ines").create(
      "Hire",
      clause(() => "30"),
    );
    const pairs = (from: string, to: string) =>
      terms.map((term): [string, string] => [`${term} in ${from}`, `${term} in ${to}`]);
    const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Rewrite", pairs("30", "60"));
    await world.cluster.author("Cleo").rewrite(doc, "Correct", pairs("60", "60 full"));
    await visit([ana], { doc, run });
    const kept = new Set([below(5), below(5), below(5)]);
    await ana.button("Take back 5 changes").waitFor();
    const cards = [...kept].map((index) => ana.page.locator(".kept-card", { hasText: terms[index] }).last());
    for (const card of cards) await card.getByRole("radio", { name: /^Keep/ }).check();
    // The next preview takes the reasons off those cards. That moves the button, and a click just then is rightly refused.
    for (const card of cards) await expect.poll(() => card.locator(".badge").count()).toBe(0);
    await ana.button(/^Take back clause/).click();
    await ana.shows(
      new RegExp(`Took back ${5 - kept.size} changes by drafter in “1 Terms”, kept ${kept.size}\\.`),
      ".receipt",
    );
    expect((await ana.text()).match(/60 full/g)).toHaveLength(kept.size);
  }
});

test("the second to take back a run with a kept place is told that it was taken back already", async () => {
  const { doc, run, write } = await drafted(true);
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.overtake("/reverts", () => write("", { run }).then(() => world.agreeOn(lines(45), doc, [])));
  await ana.button(/^Take back \d/).click();
  await ana.shows("Already taken back: the run by drafter", ".receipt");
  expect(await ana.page.locator(".receipt").innerText()).not.toContain("differs");
});

test.for(["remove", "restore"])("“Leave it” that meets a colleague's %s, then or later, says so", async (action) => {
  const { cluster } = world;
  const { doc, run, write } = await drafted(true);
  const { spots, version: previewed } = await write("", { run });
  await world.agreeOn(lines(45), doc, []);
  const cleo = cluster.author("Cleo", "person", 2).client;
  const settle = (index: number, wait_ms?: number) =>
    cleo.write(`/docs/${doc}/places/${spots[index]!.ids[0]!}/settle`, { action, whole_spot: true, previewed, wait_ms });
  await settle(3);
  // Her other settlement is on her peer alone, and that is down while Ana makes hers.
  await Promise.all([cluster.kill(0), cluster.kill(1)]);
  await settle(0, 500);
  await cluster.kill(2);
  await Promise.all([cluster.restart(0), cluster.restart(1)]);
  const ana = await world.open("Ana", 0);
  await visit([ana], { doc });
  for (const left of [2, 1]) {
    await ana.button("Leave it").first().click();
    await ana.shows(new RegExp(`${left} places? to settle`, "i"));
  }
  await cluster.restart(2);
  await ana.shows(/Your settlement of “45” did not stand. Cleo (removed|put the original)/, ".notices");
  await ana.shows(/^You left/, ".settled");
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.shows("This did not stand: Cleo", ".panel-body");
});

test.for([0, 1, 2])(
  "a clause that an agent on peer %i is streaming goes back whole, and it is stopped there",
  async (peer) => {
    const text = "1. Fees. Pay in 30 days.\n\n2. Law. English law applies.\n";
    const doc = await world.cluster.author("Ines").create("Hire", text);
    const run = await world.cluster.author("drafter", "agent", peer).open(doc, "Stream");
    const ana = await world.open("Ana", 0, { doc, run: run.id });
    await run.splice([{ at: 9, delete: 15, insert: "The " }]);
    let at = 13;
    const stream = async () => {
      for (let token = 0; token < 5000; token++, at += 6) await run.splice([{ at, insert: `t${1000 + token} ` }]);
    };
    const refusal = stream().catch((error: unknown) => error);
    await ana.shows(/t1001/, ".changes");
    await ana.button(/^Take back clause/).click();
    expect(await refusal).toMatchObject({ code: "run_reverted" });
    await world.agreeOn(text, doc, [ana]);
    await run.splice([{ at: at + 10, delete: 7, insert: "French" }]);
    await world.agreeOn(text.replace("English", "French"), doc, [ana]);
  },
);

test("a sweep's page follows a colleague's undo", async () => {
  await Promise.all([drafted(), drafted()]);
  const ana = await world.open("Ana", 0, { page: "sweep", author: "drafter" });
  await ana.button("Preview").click();
  await ana.button(/^Take back 2 runs/).click();
  await ana.shows("Taken back in 2 of 2 documents");
  const sweep = new URLSearchParams(new URL(ana.page.url()).hash.slice(1)).get("sweep")!;
  await world.cluster.author("Ben").client.write(`/sweeps/${sweep}/undo`, {});
  await ana.shows("Restored in 2 of 2 documents");
});

test("a printed redline leaves out a change that was taken back", async () => {
  const { doc, run } = await drafted();
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Take back this change").first().click();
  await ana.shows("Taken back", ".changes");
  await ana.page.emulateMedia({ media: "print" });
  await ana.shows(/item0 in 30 days[^]*item1 in 3060 days/, ".cm-content");
});

test("a reason is for one revert, Escape in its field keeps the choices, and a late reply closes no other run", async () => {
  const { doc, run } = await drafted(true);
  const ana = await world.open("Ana", 0, { doc, run });
  const [reason, keep] = [ana.page.getByLabel("Reason"), ana.page.getByRole("radio", { name: /^Keep/ }).last()];
  await keep.check();
  await reason.fill("Not agreed");
  await reason.press("Escape");
  expect([await keep.isChecked(), await reason.inputValue()]).toEqual([true, "Not agreed"]);
  await ana.button("Take back this change").first().click();
  await expect.poll(() => reason.inputValue()).toBe("");
  await ana.button("Close the receipt").click();
  const release = await ana.hold("/reverts", () => ana.button(/^Take back \d/).click());
  await ana.button("All runs").click();
  await ana.button(/^Cleo Correct/).click();
  // A click on something else waits its turn, and a second one on the same thing is answered.
  for (let clicks = 0; clicks < 2; clicks++) await ana.button("Take back this change").first().click();
  await ana.shows("has not been answered yet", ".notices");
  release();
  await ana.shows("Took back 1 change by Cleo", ".receipt");
  await ana.shows("Cleo", ".panel-head");
});

test("a card knows words that were typed back, a refusal goes with an undo, and a keep quotes what it kept", async () => {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", "Seller is not liable.\n\nPay from the invoice date.\n");
  const run = await cluster.author("drafter", "agent").rewrite(doc, "Rewrite", [
    ["is not", "is"],
    ["the invoice date", "receipt of a correct bill"],
  ]);
  const ben = cluster.author("Ben");
  await ben.rewrite(doc, "Correct", [
    ["is liable", "is not liable"],
    ["correct", "valid"],
  ]);
  const { spots, version: previewed } = await ben.client.write<RevertReply>(`/docs/${doc}/reverts`, { run });
  const ana = await world.open("Ana", 0, { doc });
  await ana.shows("Ben has already typed “not” back", ".review");
  const place = spots.find(({ present }) => present.includes("valid"))!.ids[0]!;
  let settlement = "";
  await ana.overtake("/settle", async () => {
    const body = { action: "remove", whole_spot: true, previewed };
    settlement = (await ben.client.write<RevertReply>(`/docs/${doc}/places/${place}/settle`, body)).revert!;
  });
  const keep = ana.page
    .locator(".kept-card", { hasText: "valid" })
    .getByRole("button", { name: "As before the revert" });
  await keep.click();
  await ana.shows("Ben has already settled", ".refusal");
  await ben.client.write(`/docs/${doc}/reverts/${settlement}/undo`, {});
  await expect.poll(() => ana.page.locator(".refusal").count()).toBe(0);
  await keep.click();
  await ana.shows(/You kept “receipt of a valid bill[^”]*” as it read/, ".settled");
});

test("a refusal says that nothing was changed, whichever peer is down", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", lines(30));
  const run = await world.cluster.author("drafter", "agent", 1).open(doc, "Stream");
  await run.replace("item0 in 30", "item0 in 60");
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  await ana.button("Take back 1 change").waitFor();
  await world.cluster.kill(1);
  await ana.button("Take back 1 change").click();
  await ana.shows("Nothing was changed", ".refusal");
});

test("the editor asks for persistent storage once it has the only copy of some typing, and not before", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay.");
  const ana = await world.open("Ana", 0, { doc }, true);
  let asked = 0;
  await ana.page.exposeFunction("asked", () => Boolean(++asked));
  await ana.page.evaluate("StorageManager.prototype.persist = window.asked; 0");
  await ana.place("Pay");
  expect(asked).toBe(0);
  await ana.network.setDown(true);
  await ana.type(" now");
  await expect.poll(() => asked).toBe(1);
});
