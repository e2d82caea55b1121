// Whoever is signed out or shut out keeps none of the text, and sharing does only what the dialog showed.

import { expect, test } from "vitest";
import { Client } from "../src/api/client";
import type { Doc, Me } from "../src/api/types";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const TEXT = "The secret price.";
const create = () => world.cluster.author("Ines").create("Secret deal", TEXT);
const restrict = (doc: string, authors: string[] | null) =>
  world.cluster.author("Ines").client.write(`/docs/${doc}/share`, { authors });
const authorsOf = async (doc: string) => (await world.cluster.author("Ines").client.get<Doc>(`/docs/${doc}`)).authors;

async function keepsNothing(tab: Tab): Promise<void> {
  await expect.poll(async () => (await tab.page.content()) + (await tab.storage())).not.toMatch(/secret/i);
}

test("signing out signs out every tab, for good", async () => {
  const doc = await create();
  const first = await world.open("Ana", 0, { doc });
  const [second, away] = [await first.sibling(), await first.sibling()];
  await Promise.all([second.saved(), away.saved()]);
  await away.page.goto("about:blank");
  await first.signOut();
  await second.shows("Sign in to Retract");
  await keepsNothing(second);
  await away.page.goBack();
  await second.page.reload();
  for (const tab of [second, away, await first.sibling()]) await tab.shows("Sign in to Retract");
});

test("signing out keeps only the unsaved keys, which go out at the next sign-in", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.cached();
  await ana.network.setDown(true);
  await ana.place(TEXT);
  await ana.type(" Mine.");
  await expect.poll(() => ana.storage()).toContain(TEXT);
  await ana.signOut();
  await ana.page.reload();
  await keepsNothing(ana);
  await ana.network.setDown(false);
  await ana.signIn(world.cluster.token("Ana"));
  await world.agreeOn(`${TEXT} Mine.`, doc, [ana]);
});

test("signing out while a peer is alone leaves no text behind", async () => {
  const ana = await world.open("Ana", 0, { doc: await create() });
  for (const peer of [1, 2]) world.cluster.signal(peer, "SIGKILL");
  const other = await ana.sibling();
  // What an unsaved edit deleted is the document's text too.
  await other.place("secret", "select");
  await other.type("agreed");
  await other.shows("Only on one machine", ".save-state");
  await other.page.close();
  await ana.place("price.");
  await ana.type(" Mine.");
  await ana.shows("Only on one machine", ".save-state");
  await ana.signOut();
  await ana.page.reload();
  await keepsNothing(ana);
});

test("signing out works in every tab when localStorage is full", async () => {
  const first = await world.open("Ana", 0, { doc: await create() });
  const [second, away] = [await first.sibling(), await first.sibling()];
  await Promise.all([second.saved(), away.saved()]);
  await away.page.goto("about:blank");
  await first.page.evaluate(() => {
    for (let size = 1 << 22, key = 0; size; key++) {
      try {
        localStorage.setItem(String(key), "x".repeat(size));
      } catch {
        size >>= 1;
      }
    }
  });
  await first.signOut();
  await away.page.goBack();
  for (const tab of [first, second, away]) await tab.shows("Sign in to Retract");
});

test("a restriction clears the text, and typing from before it goes out if access returns", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.network.setDown(true);
  await ana.place(TEXT);
  await ana.type(" Mine.");
  await restrict(doc, []);
  await ana.network.setDown(false);
  await ana.shows(/restricted[^]*Download what I typed/, ".banner");
  await keepsNothing(ana);
  await ana.page.reload();
  await ana.shows("keeping 6 edits");
  await keepsNothing(ana);
  await restrict(doc, null);
  await world.agreeOn(`${TEXT} Mine.`, doc, [ana]);
});

test.for(["revoked", "expired", "expired offline"])("a token that is %s clears the text in every tab", async (how) => {
  const doc = await create();
  const token = world.cluster.token("Ana", "person", "--expires", how === "revoked" ? "1h" : "15s");
  const ana = await world.open("Ana", 0, { doc, token }, true);
  const home = await ana.sibling(world.cluster.peers[0]!.url);
  await home.shows("Secret deal");
  if (how === "revoked") await world.cluster.author("Olga", "admin").client.post("/tokens/revoke", { token });
  if (how === "expired offline") await ana.network.setDown(true);
  for (const tab of [ana, home]) {
    await tab.shows("Sign in to Retract");
    await keepsNothing(tab);
  }
});

test("a Share dialog that was left open does not undo a newer restriction", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc });
  await ana.button("Share").click();
  await ana.page.getByLabel("Everyone in the firm").waitFor();
  await restrict(doc, ["Ana"]);
  await ana.button("Save").click();
  await ana.shows(/Ines restricted it to[^]*Nothing was saved/, "dialog");
  expect(await ana.page.getByLabel("People and agents").inputValue()).toBe("Ana\nInes");
  expect(await authorsOf(doc)).toEqual(["Ana", "Ines"]);
});

test("Share refuses a garbled name, and warns of an unknown one", async () => {
  const doc = await create();
  await world.cluster.author("Ben").client.get<Me>("/me");
  const ines = await world.open("Ines", 0, { doc });
  await ines.button("Share").click();
  await ines.page.getByLabel("Only you and named authors").check();
  const save = async (names: string) => {
    await ines.page.getByLabel("People and agents").fill(names);
    await ines.button("Save").click();
  };
  for (const names of ["ben", "Ben, Ines"]) {
    await save(names);
    await ines.shows(new RegExp(`\\W${names}\\W`), "dialog .problem");
    expect(await authorsOf(doc)).toBeNull();
  }
  await save("Ben\nZed");
  await ines.shows("nobody is known by the name “Zed”", "dialog .problem");
});

test("editor-28: “Download what I typed” has the words as they read, in the document's order", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.network.setDown(true);
  await ana.place(TEXT);
  await ana.type(" Pay in thirty days.");
  await ana.place("The");
  await ana.type(" agreed");
  await ana.place("thirty", "select");
  await ana.type("sixty");
  await restrict(doc, []);
  await ana.network.setDown(false);
  expect(await ana.download("Download what I typed")).toBe(" agreed\n\n Pay in sixty days.");
});

test("what a revoked token wrote on a server that was alone is marked in every tab, until someone settles it", async () => {
  const [doc, token] = [await create(), world.cluster.token("Eve")];
  await world.agreeOn(TEXT, doc, []);
  await world.cluster.kill(2);
  await world.cluster.author("Olga", "admin").client.post("/tokens/revoke", { token });
  for (const peer of [0, 1]) await world.cluster.kill(peer);
  await world.cluster.restart(2);
  const eve = new Client(token, [world.cluster.peers[2]!.url]);
  const edit = { edits: [{ find: "secret", replace: "lowest" }], key: "late", wait_ms: 100 };
  await expect
    .poll(() => eve.post(`/docs/${doc}/edits`, edit).then(() => "written", String), { timeout: 60_000 })
    .toBe("written");
  for (const peer of [0, 1]) await world.cluster.restart(peer);
  const [[ana], ben] = [
    await world.openAfar("Ana", { roundTripMs: 300 }, { doc }),
    await world.open("Ben", 2, { doc }),
  ];
  for (const tab of [ana, ben]) await tab.shows(/Access had ended[^]*Eve changed the text here/i);
  await ana.button("Leave it").click();
  for (const tab of [ana, ben])
    await expect.poll(() => tab.page.locator("body").innerText()).not.toContain("Eve changed");
  await world.agreeOn("The lowest price.", doc, [ana, ben]);
});

test("what a revoked token names, shares and makes on a peer that has not heard is marked until it is left", async () => {
  const { cluster } = world;
  const [doc, eve] = [await create(), cluster.author("Eve", "person", 2).client];
  await world.agreeOn(TEXT, doc, []);
  await cluster.kill(2);
  await cluster.author("Olga", "admin").client.post("/tokens/revoke", { author: "Eve" });
  for (const peer of [0, 1]) await cluster.kill(peer);
  await cluster.restart(2);
  await expect.poll(() => cluster.texts(doc, [2]), { timeout: 60_000 }).toEqual([TEXT]);
  await eve.write(`/docs/${doc}/rename`, { title: "Void", wait_ms: 0 });
  await eve.write(`/docs/${doc}/share`, { authors: ["Ana", "Eve", "Ines"], wait_ms: 0 });
  const made = await eve.write<{ id: string }>("/docs", { title: "Deed", text: "Void.", wait_ms: 0 });
  for (const peer of [0, 1]) await cluster.restart(peer);
  for (const [id, deeds] of [
    [doc, ["set the title", "changed who can open this document"]],
    [made.id, ["made this document"]],
  ] as const) {
    const ana = await world.open("Ana", 2, { doc: id });
    for (const deed of deeds) await ana.shows(`Eve ${deed} on a peer that had not yet heard`, ".review");
    expect((await ana.page.locator(".kept-card").allInnerTexts()).join()).not.toContain("nothing");
    for (const deed of deeds)
      await ana.page.locator(".kept-card", { hasText: deed }).getByRole("button", { name: "Leave it" }).click();
    await expect.poll(() => ana.page.locator(".kept-label, .kept-card").count()).toBe(0);
  }
});

test("writing-6: a laptop that has not heard of its owner's removal does not let her in again", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 3, { doc, token: await world.cluster.addLaptop("Ana", doc) }, true);
  await restrict(doc, []);
  // A server that has yet to hear of it would rightly save her paste.
  for (const { url } of world.cluster.peers.slice(0, 3)) {
    const ines = new Client(world.cluster.token("Ines"), [url]);
    await expect.poll(async () => (await ines.get<Doc>(`/docs/${doc}`)).authors).not.toBeNull();
  }
  await ana.place(TEXT);
  await ana.paste(" Mine.");
  await ana.shows("restricted", ".banner");
  await ana.page.evaluate(() => {
    const note = () => document.querySelector(".cm-content") && document.body.classList.add("returned");
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
  });
  await expect.poll(() => ana.network.connections).toBeGreaterThan(ana.network.connections + 5);
  expect(await ana.page.locator(".returned, .cm-content").count()).toBe(0);
  await restrict(doc, null);
  await world.agreeOn(`${TEXT} Mine.`, doc, [ana]);
  await ana.type(" More.");
  await world.agreeOn(`${TEXT} Mine. More.`, doc, [ana]);
});
