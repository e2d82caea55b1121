// The reviewer's choices for passages that others have changed.

import { expect, test } from "vitest";
import type { Redline } from "../src/api/types";
import { type Tab, World } from "./browser";
import { CONTRACT, replaced, REWRITE } from "./contract";

const world = World.forEachTest();
const CORRECTIONS: [string, string][] = [
  ["within 60", "within 45"],
  ["never retain", "never unreasonably retain"],
];

async function contested() {
  const doc = await world.cluster.author("Ines").create("Hire", CONTRACT);
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Favour the Owner", REWRITE);
  const ben = world.cluster.author("Ben");
  await ben.rewrite(doc, "Correct", CORRECTIONS);
  return { doc, run, ben };
}

function card(tab: Tab, clause: string) {
  return tab.page.getByRole("radiogroup", { name: new RegExp(`^Clause ${clause}: changed by`) });
}

test("each contested passage shows as it would read under each choice, and one undo lifts the choices", async () => {
  const { doc, run } = await contested();
  const [ana, cleo] = await Promise.all([world.open("Ana", 0, { doc, run }), world.open("Cleo", 1, { doc })]);
  await ana.button("Take back 4 changes, keep 2 places").waitFor();
  const options = await card(ana, "3.3").locator("label").allInnerTexts();
  expect(options[0]).toMatch(
    /only the run's words[^]*Hirer (may withhold unreasonably|unreasonably may withhold) a sum/,
  );
  expect(options[1]).toMatch(/Keep as it reads now[^]*Hirer shall never unreasonably retain a sum/);
  expect(options[2]).toMatch(/original back[^]*Hirer may withhold a sum[^]*Deletes Ben's “unreasonably”/);

  await card(ana, "3.3").getByRole("radio", { name: /^Keep/ }).check();
  await card(ana, "3.1")
    .getByRole("radio", { name: /^Put the original/ })
    .check();
  await ana.shows("This also deletes Ben's “45”", ".confirm");
  await ana.page.getByRole("radio", { name: "After revert" }).check();
  await ana.shows(/within 30 days[^]*shall never unreasonably retain/, ".cm-content");
  await ana.button("Take back 4 changes, keep 1").click();
  await world.agreeOn(CONTRACT.replace("may withhold", "shall never unreasonably retain"), doc, [ana, cleo]);
  await ana.button("Undo").click();
  await world.agreeOn(replaced(CONTRACT, [...REWRITE, ...CORRECTIONS]), doc, [ana, cleo]);
});

test("a key chooses and goes on to the next passage, with numbers first", async () => {
  const { doc, run } = await contested();
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.page.locator(".options :checked").first().focus();
  for (const key of ["2", "3", "Enter"]) await ana.press(key);
  await world.agreeOn(CONTRACT.replace("30 days", "45 days"), doc, [ana]);
});

test("a choice goes with one change that is taken back alone", async () => {
  const { doc, run } = await contested();
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Original").click();
  await ana.button("Take back this change").first().click();
  await world.agreeOn(replaced(CONTRACT, [...REWRITE.slice(1), CORRECTIONS[1]!]), doc, [ana]);
});

test("the original for all deletes no words that the preview did not show", async () => {
  const { doc, run, ben } = await contested();
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Original").click();
  await ana.button("Take back 5 changes").waitFor();
  await ana.route("**/reverts", async (route) => {
    if (!(route.request().postDataJSON() as { dry_run?: boolean }).dry_run)
      await ben.rewrite(doc, "Later", [
        ["eight percent", "five percent"],
        ["unreasonably", "unreasonably or"],
      ]);
    await route.continue();
  });
  await ana.button("Take back 5 changes").click();
  await ana.shows(/the result differs from the preview|Nothing was changed/, ".review");
  expect((await world.cluster.texts(doc))[0]).toMatch(/five percent[^]*The Hirer[^.]* or [^.]*a sum/);
});

test("a choice of the original lapses when it would delete other words", async () => {
  const { doc, run, ben } = await contested();
  const ana = await world.open("Ana", 0, { doc, run });
  await card(ana, "3.1")
    .getByRole("radio", { name: /^Put the original/ })
    .check();
  await ben.rewrite(doc, "Again", [["45", "40"]]);
  await ana.shows("changed again after you chose the original", ".review");
  await ana.button("Take back 4 changes, keep 2 places").click();
  await expect.poll(() => ana.text()).toMatch(/within 40 days[^]*two percent/);
});

test("keeping a run's only passage is not reported as a revert that had been made already", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay within 30 days.");
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Terms", [["30 days", "60 weeks"]]);
  await world.cluster.author("Ben").rewrite(doc, "Correct", [["60", "45"]]);
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.page.getByRole("radio", { name: /^Keep as it reads now/ }).check();
  await ana.button("Take back 1 run but no words, keep 1").click();
  await ana.shows("The text stays as it reads.", ".receipt");
  await world.agreeOn("Pay within 45 weeks.", doc, [ana]);
});

test("a reviewer whose choice lost a race is told, also after closing the receipt", async () => {
  const { doc, run } = await contested();
  const { cluster } = world;
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.button("Original").click();
  await ana.button("Take back 5 changes").waitFor();
  // Cleo's revert is on her peer alone, and that is down while Ana makes hers.
  const cleo = cluster.author("Cleo", "person", 2).client;
  await world.agreeOn(await ana.text(), doc, []);
  // Otherwise her tab may move to that peer, and then rightly says that work is on one machine.
  await ana.page.context().setOffline(true);
  for (const peer of [0, 1]) cluster.signal(peer, "SIGKILL");
  await cleo.write(`/docs/${doc}/reverts`, { run, contested: "keep", wait_ms: 0 });
  await ana.page.waitForTimeout(300);
  cluster.signal(2, "SIGKILL");
  await Promise.all([cluster.restart(0), cluster.restart(1)]);
  await ana.page.context().setOffline(false);
  await ana.saved();
  await ana.button("Take back 5 changes").click();
  await expect.poll(() => ana.text()).toBe(CONTRACT);
  await ana.button("Close the receipt").click();
  await cluster.restart(2);
  await ana.shows(
    /2 choices of yours did not stand[^]*“45” you chose to put the original back[^]*Cleo chose to keep/,
    ".review",
  );
  expect(await ana.text()).toMatch(/45 days[^]*two percent[^]*shall never unreasonably retain/);
  await ana.page.reload();
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.shows("Ana chose to put the original back. At the same time Cleo chose to keep", ".panel-body");
});

test("a reopened run shows that Keep was chosen, and a later revert goes by what it shows", async () => {
  const { doc, run } = await contested();
  const { client } = world.cluster.author("Cleo");
  const { passages } = await client.get<Redline>(`/docs/${doc}/runs/${run}/passages`);
  const kept = passages.filter((passage) => passage.contested).map(({ id }) => id);
  await client.write(`/docs/${doc}/reverts`, { run, passages: kept, contested: "keep" });
  const ana = await world.open("Ana", 0, { doc, run });
  const chosen = (clause: string) => card(ana, clause).locator("label:has(:checked)").innerText();
  for (const clause of ["3.1", "3.3"]) await expect.poll(() => chosen(clause)).toMatch(/^Keep as it reads now/);
  await ana.button("Take back 3 changes, keep 2").click();
  const left = CONTRACT.replace("30 days", "45 days");
  await world.agreeOn(left.replace("may withhold", "shall never unreasonably retain"), doc, [ana]);

  await ana.button("Close the receipt").click();
  await ana.button(/Favour the Owner/).click();
  await expect.poll(() => chosen("3.3")).toMatch(/^Keep as it reads now/);
  await card(ana, "3.3")
    .getByRole("radio", { name: /^Take back only/ })
    .check();
  await ana.page
    .locator("li", { hasText: "shall never retain" })
    .getByRole("button", { name: "Take back this change" })
    .click();
  await expect.poll(() => ana.text()).toMatch(/45 days[^]*Hirer (may withhold unreasonably|unreasonably may withhold)/);
});
