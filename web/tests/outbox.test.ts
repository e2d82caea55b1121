// Typing is kept until it is saved and shows once, and the label says no more than is true.

import { expect, test } from "vitest";
import { type Content, type Tab, World } from "./browser";

const world = World.forEachTest();
const LAPTOP = 3;
const SERVERS = [0, 1, 2];
const create = (text = "One.") => world.cluster.author("Ines").create("Hire", text);
const label = (tab: Tab) => tab.page.locator(".save-state");

test("typing done offline survives a crash of the browser", async () => {
  const doc = await create();
  const before = await world.openOnDisk("Ana", doc);
  await before.network.setDown(true);
  await before.place("One.");
  await before.type(" Two.".repeat(8), 20);
  await before.page.waitForTimeout(500);
  await world.crash();
  const ana = await world.openOnDisk("Ana", doc, true);
  await ana.shows("Offline, 40 edits waiting", ".save-state");
  await ana.network.setDown(false);
  await world.agreeOn(`One.${" Two.".repeat(8)}`, doc, [ana]);
});

test("typing that was stored as a draft, and then sent, shows once after a crash", async () => {
  const doc = await create();
  const before = await world.openOnDisk("Ana", doc);
  await before.network.setDown(true);
  await before.place("One.");
  await before.page.keyboard.insertText(" Two.");
  // Long enough for the browser's first lazy write of any storage.
  await before.page.waitForTimeout(7000);
  const { client } = world.cluster.author("Ben");
  await before.network.setDown(false);
  await expect.poll(() => client.get(`/docs/${doc}`), { interval: 1 }).toMatchObject({ text: "One. Two." });
  await world.crash();
  const ana = await world.openOnDisk("Ana", doc);
  await ana.type("!");
  await ana.saved();
  expect((await ana.text()).replace("!", "")).toBe("One. Two.");
});

test("without locks, as over plain HTTP, a crashed tab's typing goes out from another", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.page.context().addInitScript(() => Object.defineProperty(navigator, "locks", { value: undefined }));
  await ana.page.reload();
  const other = await ana.sibling();
  await ana.place("One.");
  await ana.network.setDown(true);
  await ana.type(" Two.");
  await other.shows("lacks 5 edits made in another tab");
  await ana.page.goto("chrome://crash").catch(String);
  await ana.page.close();
  await ana.network.setDown(false);
  await world.agreeOn("One. Two.", doc, [other]);
});

test("what two closed tabs typed offline is shown or counted, and all of it goes out", async () => {
  const doc = await create("One. Two.");
  const first = await world.open("Ana", 0, { doc }, true);
  await first.cached();
  const [second, idle] = [await first.sibling(), await first.sibling()];
  await Promise.all([second.saved(), idle.saved()]);
  await first.network.setDown(true);
  await second.place("Two.");
  await second.type(" B");
  await first.place("One.");
  await first.type(" AA");
  for (const { page } of [second, idle]) await page.close();
  await first.page.reload();
  await first.shows("Offline, 5 edits waiting", ".save-state");
  await first.shows("lacks 2 edits made in another tab", ".banner");
  expect(await first.text()).toBe("One. AA Two.");
  await first.network.setDown(false);
  await first.saved();
  expect(await first.text()).toBe("One. AA Two. B");
  await world.agreeOn("One. AA Two. B", doc, [first]);
});

test("with IndexedDB switched off the editor says so, and typing still outlives a reload", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.cached();
  await ana.page.context().addInitScript(() => Object.defineProperty(window, "indexedDB", { value: undefined }));
  await ana.page.reload();
  await ana.place("One.");
  await ana.network.setDown(true);
  await ana.type(" Two.");
  await ana.shows("cannot store your unsaved edits", ".banner");
  ana.page.on("dialog", (dialog) => void dialog.accept());
  await ana.page.reload();
  await ana.network.setDown(false);
  await world.agreeOn("One. Two.", doc, [ana]);
  await ana.saved();
  await ana.page.reload();
  await ana.saved();
  await world.agreeOn("One. Two.", doc, [ana]);
});

test("with all storage blocked the editor works, and says when typing is only in the tab", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, {}, true);
  await ana.page.context().addInitScript(() => {
    const deny = () => {
      throw new DOMException("Access is denied.", "SecurityError");
    };
    for (const name of ["localStorage", "sessionStorage", "indexedDB"])
      Object.defineProperty(window, name, { get: deny });
    Object.defineProperty(navigator, "locks", { value: { request: () => Promise.resolve().then(deny) } });
  });
  const tab = await ana.sibling(`${world.cluster.peers[0]!.url}/#doc=${doc}&token=${world.cluster.token("Ana")}`);
  await tab.place("One.");
  await ana.page.evaluate(() => localStorage.setItem("written", "by another tab"));
  await ana.network.setDown(true);
  await tab.type(" Two.");
  await tab.shows("cannot store your unsaved edits", ".banner");
  await ana.network.setDown(false);
  await world.agreeOn("One. Two.", doc, [tab]);
  await tab.signOut();
  await tab.shows("Sign in to Retract");
});

test("with IndexedDB full, typing that outlived a reload is sent once, also if the tab then crashes", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc }, true);
  const other = await ana.sibling();
  await Promise.all([ana.cached(), other.saved()]);
  await other.fillStorage();
  await ana.network.setDown(true);
  await ana.place("One.");
  await ana.type(" Two.");
  await ana.shows("cannot store your unsaved edits", ".banner");
  ana.page.on("dialog", (dialog) => void dialog.accept());
  await ana.page.reload();
  await ana.network.setDown(false);
  await world.agreeOn("One. Two.", doc, [ana, other]);
  await other.saved();
  await ana.page.goto("chrome://crash").catch(String);
  await ana.page.close();
  await other.page.reload();
  await other.saved();
  await world.agreeOn("One. Two.", doc, [other]);
});

test("a paste that no peer would take is refused at once, and typing goes on", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0, { doc });
  await ana.place("One.");
  await ana.paste("Ten chars\n".repeat(1_000_000));
  await ana.shows("Nothing was changed. A document may hold 10 million characters.");
  await ana.type(" Two.");
  await world.agreeOn("One. Two.", doc, [ana]);
});

test("an outbox that the first release left in localStorage is sent", async () => {
  const doc = await create();
  const { version: base } = await world.cluster.author("Ana").client.get<{ version: string }>(`/docs/${doc}`);
  const ana = await world.open("Ana", 0);
  const outbox = { base, epoch: 0, requests: [], drafts: [{ changes: [4, [0, " Two."]], count: 5 }] };
  const entry = [`retract.outbox.v1:Ana:${doc}:old`, JSON.stringify({ held: false, outbox })] as const;
  const leave = () => ana.page.evaluate(([key, value]) => localStorage.setItem(key, value), entry);
  await leave();
  await world.agreeOn("One. Two.", doc, []);
  // As a crash would bring it back.
  await expect.poll(() => ana.storage()).not.toContain("Two.");
  await leave();
  await expect.poll(() => ana.storage()).not.toContain("Two.");
  await world.agreeOn("One. Two.", doc, []);
});

/** Ana's laptop, with the servers stopped and an agent's run to review. */
async function offlineLaptop(): Promise<{ doc: string; ana: Tab }> {
  const doc = await create("Pay within 30 days");
  await world.cluster.author("drafter", "agent").rewrite(doc, "Longer terms", [["30", "60"]]);
  const token = await world.cluster.addLaptop("Ana", doc);
  const ana = await world.open("Ana", LAPTOP, { doc, token });
  await world.agreeOn("Pay within 60 days", doc, [ana]);
  for (const server of SERVERS) world.cluster.signal(server, "SIGKILL");
  return { doc, ana };
}

async function takeBack(tab: Tab): Promise<void> {
  await tab.button(/^drafter Agent/).click();
  await tab.button("Take back 1 change").click();
  await expect.poll(() => tab.text()).toContain("30");
}

test("work that only a laptop holds is labelled so in every tab, until it is saved", async () => {
  const { ana } = await offlineLaptop();
  await takeBack(ana);
  const tabs = [ana, await ana.sibling()];
  for (const tab of tabs) await tab.shows("Only on one machine", ".save-state");
  await ana.page.reload();
  await ana.place("days");
  expect(await label(ana).innerText()).not.toContain("Saved");
  expect(await label(ana).getAttribute("title")).toContain("only on laptop");
  // One home alone cannot know that Ana still has access, and takes nothing from her laptop.
  for (const server of [0, 1]) await world.cluster.restart(server);
  for (const tab of tabs) await tab.saved();
});

test("a new document on an offline laptop, and more typing than the browser keeps, are labelled so", async () => {
  const { ana } = await offlineLaptop();
  await ana.page.getByRole("link", { name: "All documents" }).click();
  await ana.button("New document").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Draft");
  await ana.press("Enter");
  await ana.shows("Only on one machine", ".save-state");
  // Each paste is a request of its own. They are sent in a row when the connection is back.
  await ana.content.evaluate(({ cmTile: { view } }: Content) => {
    for (let at = 0; at < 520; at++) view.dispatch({ changes: { from: at, insert: "x" }, userEvent: "input.paste" });
  });
  world.cluster.signal(LAPTOP, "SIGKILL");
  await world.cluster.restart(LAPTOP);
  const doc = /doc=(\w+)/.exec(ana.page.url())![1]!;
  const laptop = world.cluster.author("Ana", "person", LAPTOP).client;
  await expect
    .poll(() => laptop.get(`/docs/${doc}`, { stale: true }).catch(String))
    .toMatchObject({ text: "x".repeat(520) });
  await ana.shows("Only on one machine", ".save-state");
});

test("a laptop that starts offline can review, take back and rename", async () => {
  const { ana } = await offlineLaptop();
  world.cluster.signal(LAPTOP, "SIGKILL");
  await world.cluster.restart(LAPTOP);
  await ana.page.reload();
  await takeBack(ana);
  await ana.button("Hire").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Terms");
  await ana.press("Enter");
  await ana.shows("Terms", "h1");
});

test("a server's text is not shown as whole while a stopped laptop has more", async () => {
  const { doc, ana } = await offlineLaptop();
  await takeBack(ana);
  await ana.page.reload();
  await ana.shows("Only on one machine", ".save-state");
  world.cluster.signal(LAPTOP, "SIGKILL");
  await Promise.all(SERVERS.map((server) => world.cluster.restart(server)));
  await ana.shows("lacks changes that are only on laptop", ".banner");
  await ana.page.reload();
  await ana.shows("lacks changes that are only on laptop", ".banner");
  expect(await label(ana).innerText()).toContain("Only on one machine");
  await world.cluster.restart(LAPTOP);
  await ana.saved();
  await world.agreeOn("Pay within 30 days", doc, [ana]);
  expect(await ana.page.locator(".banner").count()).toBe(0);
});

test("typing on a laptop stays on screen when the document is reopened and the laptop stops", async () => {
  const { doc, ana } = await offlineLaptop();
  await ana.place("days");
  await ana.type(" net");
  await ana.shows("Only on one machine", ".save-state");
  await ana.page.getByRole("link", { name: "All documents" }).click();
  await ana.page.goBack();
  await ana.shows("Only on one machine", ".save-state");
  world.cluster.signal(LAPTOP, "SIGKILL");
  await Promise.all(SERVERS.map((server) => world.cluster.restart(server)));
  await ana.shows("only an unreachable machine has", ".banner");
  expect(await ana.text()).toBe("Pay within 60 days net");
  await world.cluster.restart(LAPTOP);
  await ana.saved();
  await world.agreeOn("Pay within 60 days net", doc, [ana]);
});

test("editor-10: two offline tabs that reload together each keep their own typing", async () => {
  const doc = await create();
  const first = await world.open("Ana", 0, { doc }, true);
  const second = await first.sibling();
  await Promise.all([first.cached(), second.saved()]);
  await first.network.setDown(true);
  const tabs = Object.entries({ " First.": first, " Second.": second });
  for (const [words, tab] of tabs) {
    await tab.place("One.");
    await tab.type(words);
    await tab.shows("Offline", ".save-state");
  }
  for (const [, tab] of tabs) await tab.page.goto("about:blank");
  for (const [words, tab] of tabs) {
    await tab.page.goBack();
    expect(await tab.text()).toBe(`One.${words}`);
  }
});

test("editor-7: what only a laptop holds is not called saved after its peer is killed and started again", async () => {
  const { doc, ana } = await offlineLaptop();
  await ana.place("days");
  await ana.type(" net");
  await world.agreeOn("Pay within 60 days net", doc, [ana], [LAPTOP]);
  await ana.shows("Only on one machine", ".save-state");
  // The storage also has a stub of it, with 22 characters of the signature.
  const token = /rt\d\.[\w-]+\.[\w-]{23,}/.exec(await ana.storage())![0];
  await ana.page.context().close();
  await world.cluster.kill(LAPTOP);
  await world.cluster.restart(LAPTOP);
  const fresh = await world.open("Ana", LAPTOP, { token });
  await fresh.page.goto(`${world.cluster.peers[LAPTOP]!.url}/#doc=${doc}`);
  await fresh.place("days net");
  await fresh.shows("Only on one machine", ".save-state");
});
