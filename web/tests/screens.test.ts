// Visits every screen by keyboard or mouse, in light and dark, and has axe-core check each.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";
import { CONTRACT, REWRITE } from "./contract";
import { inspect } from "./inspect";

const world = World.forEachTest();

async function tabTo(tab: Tab, words: RegExp): Promise<void> {
  for (let presses = 0; presses < 60; presses++) {
    if (words.test(await tab.page.evaluate(() => document.activeElement!.closest("button, label")?.textContent ?? "")))
      return;
    await tab.press("Tab");
  }
  throw new Error(`Tab never reaches ${words}`);
}

test("a review can be done by keyboard alone, and each of its screens is accessible", async () => {
  const doc = await world.cluster.author("Ines Duarte").create("Equipment Hire Agreement", CONTRACT);
  await world.cluster
    .author("proofreader", "agent")
    .rewrite(doc, "Tighten the notice clause", [["sent to", "delivered to"]]);
  await world.cluster.author("drafter", "agent").rewrite(doc, "Make the terms favour the Owner", REWRITE);
  const [ana, ben] = await Promise.all([world.open("Ana Ruiz", 0, { doc }), world.open("Ben Okri", 1, { doc })]);
  await ben.place("60", "select");
  await ben.type("45");
  await ben.place("full replacement value");
  await ben.type(", with a reputable insurer");
  await ana.shows("reputable insurer", ".cm-content");
  await ana.shows(/Clauses 3, 4[^]*Ben Okri/, ".review");
  await inspect(ana, "document");

  await tabTo(ana, /favour the Owner/);
  await ana.press("Enter");
  await ana.shows("Take back 4 changes, keep");
  await inspect(ana, "review");
  await tabTo(ana, /Redline/);
  await ana.press("ArrowRight");
  await ana.shows("at two percent", ".cm-content");
  await inspect(ana, "after-revert");
  await tabTo(ana, /Take back 4 changes/);
  await ana.press("Enter");
  await ana.shows(/Took back 4 changes[^]*to settle/i, ".review");
  await inspect(ana, "receipt");
  await tabTo(ana, /Undo/);
  await ana.press("Enter");
  await expect.poll(() => ben.text()).toContain("eight percent");

  await ana.page.getByRole("switch").check();
  await ana.shows("drafter", ".legend");
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.page.getByText("What it removed and restored").last().click();
  await ana.press("Control+f");
  await ana.type("hirer");
  await ana.page.locator(".cm-searchMatch").first().waitFor();
  await inspect(ana, "history");
  await ana.button("Show as it was").last().click();
  await ana.shows("It cannot be edited");
  await inspect(ana, "past");
  await ben.page.setViewportSize({ width: 390, height: 740 });
  await ben.page.reload();
  await ben.button("Review panel").click();
  await ben.button(/^drafter Agent/).click();
  await ben.shows("Take back 4 changes, keep");
  await inspect(ben, "phone-review");
  await ben.button("More").click();
  await ben.button("Share").click();
  await inspect(ben, "phone-share");
});

test("the offer of a version that the cluster has lost is accessible", async () => {
  const doc = await world.cluster.author("Ines Duarte").create("Equipment Hire Agreement", CONTRACT);
  const ana = await world.open("Ana Ruiz", 0, { doc });
  await world.agreeOn(CONTRACT, doc, [ana]);
  world.cluster.backUp();
  await world.cluster.author("drafter", "agent").rewrite(doc, "Rewrite", REWRITE);
  await ana.place("by noon");
  await ana.type(" sharp");
  await world.agreeOn(await ana.text(), doc, [ana]);
  await ana.saved();
  await world.cluster.loseDisks();
  await world.cluster.restore();
  await ana.button("Put my version back…").click();
  await inspect(ana, "put-back");
});

test("the other pages are accessible", async () => {
  const ines = world.cluster.author("Ines Duarte");
  for (const title of ["Warehouse Lease", "Mutual NDA, Pellam Freight", "Equipment Hire Agreement"]) {
    await world.cluster.author("drafter", "agent").rewrite(await ines.create(title, CONTRACT), "Rewrite", REWRITE);
  }
  const ana = await world.open("Ana Ruiz", 0);
  await ana.button("Actions for Warehouse Lease").click();
  await inspect(ana, "home");
  await ana.button("Share").click();
  await ana.page.getByLabel("Only you and named authors").check();
  await inspect(ana, "share");
  await ana.press("Escape");

  await ana.page.getByRole("link", { name: "Take back an author" }).click();
  await ana.page.getByLabel("Author").fill("drafter");
  await ana.press("Enter");
  await ana.shows("Take back 3 runs");
  await inspect(ana, "sweep");
  world.cluster.signal(2, "SIGKILL");
  await ana.page.getByRole("link", { name: "Cluster" }).click();
  await ana.shows(/Documents at risk/i);
  await inspect(ana, "cluster");
  await ana.button("Account: Ana Ruiz").click();
  await ana.button("Sign out here").click();
  await ana.shows("Sign in to Retract");
  await inspect(ana, "sign-in");
});
