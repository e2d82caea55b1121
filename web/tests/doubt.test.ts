// No screen passes an old answer for a present one, and a tab leaves a peer that cannot save.

import { describe, expect, test } from "vitest";
import { type Tab, World } from "./browser";

describe("a server that can be cut off", () => {
  const world = World.forEachTest({ machines: 2 });

  /** Until then calls to the other servers fail. A tab would keep to one of those once its own had stalled for a moment. */
  async function keepToSeverable(tab: Tab, isOver = () => false): Promise<void> {
    const isOther = ({ origin }: URL) => origin !== world.cluster.peers[2]!.url;
    await tab.route(isOther, (route) => (isOver() ? route.fallback() : route.abort()));
  }

  test("a reviewer who reaches no other server still takes a run back, once", async () => {
    const { cluster } = world;
    const sever = await cluster.addSeverable();
    const doc = await cluster.author("Ines", "person", 2).create("t", "Pay within 30 days.\n");
    const run = await cluster.author("bot", "agent", 2).open(doc, "x");
    await run.replace("30", "60");
    const rae = await world.open("Rae", 2, { doc, run: run.id });
    await keepToSeverable(rae);
    await rae.button("Take back 1 change").waitFor();
    await sever();
    await Promise.all([cluster.kill(0), cluster.kill(1)]);
    const answered = rae.page.waitForResponse((reply) => reply.request().postData()?.includes('"key"') ?? false);
    await rae.button("Take back 1 change").click();
    expect((await answered).status()).toBe(202);
    await world.agreeOn("Pay within 30 days.\n", doc, [], [2]);
  });

  test("a revert whose reply was lost is not said to have changed nothing", async () => {
    const { cluster } = world;
    const sever = await cluster.addSeverable();
    const doc = await cluster.author("Ines", "person", 2).create("t", "Pay within 30 days.\n");
    const run = await cluster.author("bot", "agent", 2).open(doc, "x");
    await run.replace("30", "60");
    const rae = await world.open("Rae", 2, { doc, run: run.id }, true);
    await rae.button("Take back 1 change").waitFor();
    // Or the tab could leave that server before the click, and no try would be in doubt.
    rae.network.only = cluster.peers[2]!.url;
    let lost: Promise<unknown> | undefined;
    await keepToSeverable(rae, () => lost !== undefined);
    await sever();
    const isRevert = (url: URL) => url.href.startsWith(cluster.peers[2]!.url) && url.pathname.endsWith("/reverts");
    await rae.route(isRevert, async (route) => {
      if ((route.request().postDataJSON() as { key?: string } | null)?.key === undefined) return route.fallback();
      const url = new URL("?alone=true", route.request().url()).href;
      await (lost ??= route.fetch({ url }).then(() => cluster.kill(2)));
      await route.abort("connectionreset").catch(String);
    });
    await rae.button("Take back 1 change").click();
    await rae.shows(/Nothing was changed|not known/, ".review");
    const said = await rae.page.locator(".review").innerText();
    expect(said).toContain("It is not known whether this was done.");
    expect(said).not.toContain("Nothing was changed");
    await lost;
    await cluster.restart(2);
    await world.agreeOn("Pay within 30 days.\n", doc, [], [0]);
  });
});

describe("three servers", () => {
  const world = World.forEachTest();

  test("editor-29: a copy that may lack a saved edit says so, in the editor and in an export", async () => {
    const { cluster } = world;
    const doc = await cluster.author("Ines").create("Hire", "Pay in 30 days.");
    await world.agreeOn("Pay in 30 days.", doc, []);
    await cluster.kill(0);
    await cluster.author("Ben", "person", 1).rewrite(doc, "Terms", [["30", "45"]]);
    await Promise.all([cluster.kill(1), cluster.kill(2)]);
    await cluster.restart(0);
    const ana = await world.open("Ana", 0);
    await ana.button("Actions for Hire").click();
    expect(await ana.download("Export")).toBe("Pay in 30 days.");
    await ana.shows(/may be out of date[^]*machine1 and machine2/, ".notices");
    await ana.button("Dismiss").click();
    await ana.page.getByRole("link", { name: /Hire/ }).click();
    await ana.shows("This text may be out of date", ".banner");
    await ana.button("More").click();
    await ana.download("Export");
    await ana.shows("may be out of date", ".notices");
    await cluster.restart(1);
    await world.agreeOn("Pay in 45 days.", doc, [ana], [0, 1]);
    await ana.saved();
  });

  test("editor-29: an open tab says so when its peer loses the others", async () => {
    const ana = await world.open("Ana", 0, { doc: await world.cluster.author("Ines").create("Hire", "One.") });
    await Promise.all([world.cluster.kill(1), world.cluster.kill(2)]);
    await ana.shows("This text may be out of date", ".banner");
    await ana.shows(/May be out of date|Only on one machine/, ".save-state");
  });

  test("a text that has lost edits to damage says so, in the editor, in exports and on the cluster page", async () => {
    const { cluster } = world;
    const doc = await cluster.author("Ines").create("Hire", "Pay in 30 days.");
    await cluster.author("Ben").rewrite(doc, "Terms", [["30", "ninety"]]);
    const { client } = cluster.author("Olga", "admin");
    await expect.poll(() => client.get("/cluster")).toMatchObject({ safe: true });
    await cluster.damage("ninety");
    await expect.poll(() => client.get(`/docs/${doc}`).catch(String)).toMatchObject({ lost_changes: true });
    const ana = await world.open("Ana", 0);
    await ana.button("Actions for Hire").click();
    expect(await ana.download("Export")).toBe("Pay in 30 days.");
    await ana.shows("is not whole", ".notices");
    await ana.button("Dismiss").click();
    await ana.page.getByRole("link", { name: /Hire/ }).click();
    await ana.shows("This text is not whole", ".banner");
    await ana.shows("Some edits are lost", ".save-state");
    await ana.button("More").click();
    await ana.download("Export");
    await ana.shows("is not whole", ".notices");
    const olga = await world.open("Olga", 1, { page: "cluster" });
    await olga.shows(/Hire[^]*Some are lost/);
    await client.post("/cluster/losses/accept", { doc });
    await ana.saved();
    expect(await ana.page.locator(".banner").count()).toBe(0);
  });

  test("editor-30: the cluster page stops saying that all is safe before its call gives up", async () => {
    const olga = await world.open("Olga", 0, { page: "cluster" });
    await olga.shows("Everything is safe");
    // The call is held and health calls are answered, so it never gives up.
    const release = await olga.hold("/v1/cluster", () => Promise.resolve());
    await olga.shows("Asking every peer");
    release();
    await olga.shows("Everything is safe");
  });
});

describe("known-15: a server that is cut off from the others", () => {
  const world = World.forEachTest({ machines: 2 });

  test.for(["was typing", "begins to type", "only reads"])("is left by a tab that %s", async (does) => {
    const cutOff = await world.cluster.addSeverable();
    const doc = await world.cluster.author("Ines").create("Hire", "One.");
    const ana = await world.open("Ana", 2, { doc });
    await ana.place("One.");
    if (does === "was typing") await ana.type(" Two.");
    await world.agreeOn(await ana.text(), doc, [ana]);
    await cutOff();
    const expected = `${await ana.text()} More.`;
    if (does === "only reads") await world.cluster.author("Ben").rewrite(doc, "Add", [["One.", "One. More."]]);
    else await ana.type(" More.");
    await world.agreeOn(expected, doc, [ana], [0, 1]);
    await ana.saved();
  });
});
