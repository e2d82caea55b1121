// A cluster that comes back from a backup is behind the editors that stayed open. They say so, and lose nothing.

import { expect, test } from "vitest";
import { Client } from "../src/api/client";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const BEHIND = "The cluster is behind this browser";
const create = () => world.cluster.author("Ines").create("Hire", "Pay in 30 days.\n\nGive notice.\n");

/** Ana types a sentence and corrects a number after the backup, and then every disk is lost. */
async function typeAndLose(): Promise<{ doc: string; ana: Tab; typed: string }> {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc });
  await world.agreeOn(await ana.text(), doc, []);
  world.cluster.backUp();
  await ana.place("notice.");
  await ana.type(" Do so in writing.");
  await ana.place("30", "select");
  await ana.type("45");
  const typed = "Pay in 45 days.\n\nGive notice. Do so in writing.\n";
  await world.agreeOn(typed, doc, [ana]);
  await ana.saved();
  await ana.cached();
  await world.cluster.loseDisks();
  await ana.shows("Offline", ".save-state");
  return { doc, ana, typed };
}

test("an open editor says that the cluster is behind it, also after a reload, and puts its version back", async () => {
  const { doc, ana, typed } = await typeAndLose();
  await ana.type(" clear");
  await world.cluster.restore();
  await ana.shows(BEHIND, "main");
  await ana.page.reload();
  await ana.page.goto(`${ana.page.url()}&token=${world.cluster.token("Ana")}`);
  await ana.shows(BEHIND, "main");
  const tabs = [ana, await ana.sibling()];
  for (const tab of tabs) await tab.shows("only in this browser", ".save-state");
  const whole = typed.replace("45", "45 clear");
  expect(await ana.download("Download my version")).toBe(whole);
  await ana.button("Put my version back…").click();
  await ana.page.getByLabel("All", { exact: true }).check();
  await ana.button("Put back 2 changes").click();
  await world.agreeOn(whole, doc, tabs);
  for (const tab of tabs) await tab.saved();
  await expect.poll(() => ana.records()).toEqual([]);
});

test("putting a version back deletes no colleague's newer words, and does no more than it listed", async () => {
  const { doc, ana } = await typeAndLose();
  await world.cluster.restore();
  const ben = world.cluster.author("Ben");
  await ben.rewrite(doc, "Since", [["Give", "Always give"]]);
  await ana.place("Always");
  await ana.button("Put my version back…").click();
  await ana.page.getByLabel(/45/).check();
  await ben.rewrite(doc, "Meanwhile", [["30", "60"]]);
  await expect.poll(() => ana.text()).toContain("60");
  await ana.button("Put back 2 changes").click();
  await ana.shows("Nothing was put back", "dialog");
  await ana.button("Put back 1 change").click();
  await world.agreeOn("Pay in 60 days.\n\nAlways give notice. Do so in writing.\n", doc, [ana]);
  await ana.shows(BEHIND, ".banner");
  await ana.button("Discard…").click();
  await ana.button("Discard").click();
  await ana.saved();
});

test("a tab that was closed while the cluster was down keeps its version until its author signs out", async () => {
  const { ana, typed } = await typeAndLose();
  const link = ana.page.url();
  const home = await ana.sibling(world.cluster.peers[0]!.url);
  await ana.page.close();
  await world.cluster.restore();
  await expect.poll(() => home.records()).toEqual([expect.stringMatching(/^versions/)]);
  await home.page.goto(link);
  await home.shows(BEHIND, ".banner");
  expect(await home.download("Download my version")).toBe(typed);
  await home.signOut();
  await expect.poll(() => home.storage()).not.toContain("writing");
});

test("a document that was made after the backup can still be downloaded, also after a reload", async () => {
  world.cluster.backUp();
  const ana = await world.open("Ana", 0, { doc: await create() });
  await world.cluster.loseDisks();
  await world.cluster.restore();
  await ana.shows(BEHIND, "main");
  await ana.page.reload();
  expect(await ana.download("Download my version")).toContain("Pay in 30 days.");
});

test("editor-27: a link that does not work leaves the kept version, and its user signed in", async () => {
  const { ana, typed } = await typeAndLose();
  await world.cluster.restore();
  await ana.shows(BEHIND, "main");
  const [link, expired] = [ana.page.url(), world.cluster.token("Ana", "person", "--expires", "1s")];
  await expect.poll(() => new Client(expired, [new URL(link).origin]).get("/me").catch(String)).toMatch(/expired/);
  await ana.page.goto(`${link}&token=${expired}`);
  for (const tab of [ana, await ana.sibling(`${link}&token=${expired}`)]) {
    await tab.shows(/did not work[^]*still signed in as Ana/, ".notices");
    await tab.page.reload();
    expect(await tab.download("Download my version")).toBe(typed);
  }
});

test.for(["open", "closed"])(
  "editor-27: another site's sign-out cookie leaves the version of a tab that is %s",
  async (tab) => {
    const { ana, typed } = await typeAndLose();
    await world.cluster.restore();
    await ana.shows(BEHIND, "main");
    const link = ana.page.url();
    const other = await ana.sibling(`${world.cluster.peers[1]!.url}/#token=${world.cluster.token("Ben")}`);
    if (tab === "closed") await ana.page.goto("about:blank");
    await other.signOut();
    if (tab === "closed") await ana.page.goto(link);
    await ana.shows("Sign in to Retract");
    await ana.page.context().clearCookies();
    await ana.page.reload();
    await ana.signIn(world.cluster.token("Ana"));
    await ana.shows(BEHIND, "main");
    expect(await ana.download("Download my version")).toBe(typed);
    await ana.signOut();
    await expect.poll(() => ana.storage()).not.toContain("writing");
  },
);

test("editor-27: someone else's link in the same tab leaves the kept version for its author", async () => {
  const { ana, typed } = await typeAndLose();
  await world.cluster.restore();
  await ana.shows(BEHIND, "main");
  const link = ana.page.url();
  await ana.page.goto(`${link}&token=${world.cluster.token("Olga", "admin")}`);
  await ana.saved();
  expect(await ana.page.content()).not.toContain("in writing");
  await ana.page.goto(`${link}&token=${world.cluster.token("Ana")}`);
  await ana.shows(BEHIND, "main");
  expect(await ana.download("Download my version")).toBe(typed);
});

const address = (peer: number, author?: string) =>
  `${world.cluster.peers[peer]!.url}/${author ? `#token=${world.cluster.token(author)}` : ""}`;

/** Ana comes back to her document, which the cluster has only as it was at the backup. */
async function findsHerVersion(tab: Tab, doc: string, typed: string): Promise<void> {
  await tab.page.goto(`${address(0, "Ana")}&doc=${doc}`);
  await tab.shows(BEHIND, "main");
  expect(await tab.download("Download my version")).toBe(typed);
}

test.for(["goes home", "opens a link that fails", "is signed out at another address"])(
  "the text that is stored during an outage stays if its author %s",
  async (how) => {
    const { doc, ana, typed } = await typeAndLose();
    if (how === "goes home") await ana.page.getByRole("link", { name: "All documents" }).click();
    else if (how === "opens a link that fails") {
      await ana.page.goto(address(0, "Ben"));
      await ana.shows("did not work", ".notices");
    } else {
      await ana.page.evaluate(() => (document.cookie = "retract.era.v1=elsewhere"));
      await ana.shows("Sign in to Retract");
    }
    await ana.page.reload();
    await ana.shows(/Documents|Sign in to Retract/);
    await world.cluster.restore();
    await findsHerVersion(ana, doc, typed);
  },
);

test.for(["signs out", "is replaced by a third", "is revoked"])(
  "the text of a tab that was closed during an outage stays if the next user %s",
  async (how) => {
    const { doc, ana, typed } = await typeAndLose();
    const ben = await ana.sibling("about:blank");
    await ana.page.close();
    await world.cluster.restore();
    const token = world.cluster.token("Ben");
    await ben.page.goto(`${address(0)}#token=${token}`);
    await ben.shows("Hire");
    if (how === "signs out") await ben.signOut();
    else if (how === "is revoked") await world.cluster.author("Olga", "admin").client.post("/tokens/revoke", { token });
    else await ben.page.goto(address(0, "Cyd"));
    await (how === "is replaced by a third" ? ben.button("Account: Cyd").waitFor() : ben.shows("Sign in to Retract"));
    await ben.page.reload();
    await ben.shows(/Hire|Sign in to Retract/);
    expect(await ben.page.content()).not.toContain("in writing");
    await findsHerVersion(ben, doc, typed);
  },
);

test("Sign out during an outage offers the text that may be the last copy, and then stores nothing", async () => {
  const { ana, typed } = await typeAndLose();
  await ana.askToSignOut();
  await ana.shows("may have the last copy", "dialog");
  expect(await ana.download("Download “Hire”")).toBe(typed);
  await ana.button("Delete and sign out").click();
  await ana.shows("Sign in to Retract");
  await expect.poll(() => ana.storage()).not.toMatch(/writing|Hire/);
});

test("on a slow line, a sign-out at another peer leaves only the text that the cluster has lost", async () => {
  const [doc, spare] = [await create(), await world.cluster.author("Ines").create("Other", "Nothing new here.")];
  const [ana] = await world.openAfar("Ana", { roundTripMs: 300 }, { doc });
  const other = await ana.sibling(`${address(0)}#doc=${spare}`);
  const elsewhere = await ana.sibling(address(1, "Ana"));
  await Promise.all([other.saved(), elsewhere.shows("Hire")]);
  await world.agreeOn("Nothing new here.", spare, [other]);
  await world.agreeOn(await ana.text(), doc, []);
  world.cluster.backUp();
  await ana.place("notice.");
  await ana.type(" Do so in writing.");
  const typed = await ana.text();
  await world.agreeOn(typed, doc, []);
  await ana.saved();
  await world.cluster.loseDisks();
  for (const tab of [ana, other]) await tab.shows("Offline", ".save-state");
  await elsewhere.signOut();
  for (const tab of [ana, other]) await tab.shows("Sign in to Retract");
  await world.cluster.restore();
  await other.signIn(world.cluster.token("Ben"));
  await expect.poll(() => other.records()).not.toContainEqual(expect.stringMatching(`^copies .*${spare}`));
  await findsHerVersion(ana, doc, typed);
});

test("editor-25: a text that the cluster has lost goes when its author is revoked after the next user's link", async () => {
  const { ana } = await typeAndLose();
  await world.cluster.restore();
  await ana.shows(BEHIND, "main");
  await ana.page.goto(address(0, "Ben"));
  await ana.shows("Hire");
  await ana.page.reload();
  await ana.shows("Hire");
  expect(await ana.storage()).toContain("in writing");
  await world.cluster.author("Olga", "admin").client.post("/tokens/revoke", { author: "Ana" });
  await expect.poll(() => ana.storage(), { timeout: 60_000 }).not.toContain("in writing");
});

test("the end of an author's earlier token leaves the version that they keep under a later one", async () => {
  const earlier = world.cluster.token("Ana");
  const { doc, ana, typed } = await typeAndLose();
  await world.cluster.restore();
  await ana.shows(BEHIND, "main");
  const old = await ana.sibling(`${address(0)}#token=${earlier}&doc=${doc}`);
  await old.shows(BEHIND, "main");
  await world.cluster.author("Olga", "admin").client.post("/tokens/revoke", { token: earlier });
  await old.shows("Sign in to Retract");
  await old.signIn(world.cluster.token("Ben"));
  await old.page.getByRole("link", { name: "All documents" }).click();
  await old.askToSignOut();
  for (const tab of [old, ana]) await tab.shows("Sign in to Retract");
  await findsHerVersion(old, doc, typed);
});

test("Sign out asks nothing while the cluster has the open text", async () => {
  const ana = await world.open("Ana", 0, { doc: await create() });
  await ana.place("notice.");
  await ana.type(" Do so in writing.");
  await ana.saved();
  await ana.askToSignOut();
  await ana.shows("Sign in to Retract");
  await expect.poll(() => ana.storage()).not.toContain("writing");
});

test("a version is not offered to be put back while the machines that saved it are only out of reach", async () => {
  const [{ cluster }, doc] = [world, await create()];
  const ana = await world.open("Ana", 0, { doc });
  await world.agreeOn(await ana.text(), doc, []);
  await cluster.kill(0);
  await ana.place("notice.");
  await ana.type(" Do so in writing.");
  const typed = "Pay in 30 days.\n\nGive notice. Do so in writing.\n";
  await world.agreeOn(typed, doc, [ana], [1, 2]);
  await ana.saved();
  await expect.poll(() => ana.records()).toEqual([]);
  await Promise.all([cluster.kill(1), cluster.kill(2)]);
  await cluster.restart(0);
  await ana.button("Download my version").waitFor();
  await ana.shows("They may be on machine1 and machine2", ".banner");
  expect(await ana.button("Put my version back…").count()).toBe(0);
  await Promise.all([cluster.restart(1), cluster.restart(2)]);
  await world.agreeOn(typed, doc, [ana]);
  await ana.saved();
});
