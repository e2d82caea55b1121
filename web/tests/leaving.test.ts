// Signing in and out, and leaving a page or a dialog, lose nothing, misplace nothing and hide no outcome.

import { expect, test } from "vitest";
import type { Doc, DocList } from "../src/api/types";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const TEXT = "The secret price.";
const ines = () => world.cluster.author("Ines");
const create = () => ines().create("Secret deal", TEXT);
const share = (doc: string, authors: string[] | null) => ines().client.write(`/docs/${doc}/share`, { authors });
const authorsOf = async (doc: string) => (await ines().client.get<Doc>(`/docs/${doc}`)).authors;
const titles = async () => (await ines().client.get<DocList>("/docs")).docs.map(({ title }) => title).sort();
const revoke = (token: string) => world.cluster.author("Olga", "admin").client.post("/tokens/revoke", { token });

test("editor-22: an import that ends late leaves its user typing where they are", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0);
  const release = await ana.hold("/v1/docs", () => ana.upload(["Large.md", "Open to all."]));
  await ana.page.getByRole("link", { name: /Secret deal/ }).click();
  await ana.place(TEXT);
  await ana.type(" It is");
  release();
  await ana.shows(/Imported 1 of 1|Open to all/);
  await ana.type(" nine.");
  await world.agreeOn(`${TEXT} It is nine.`, doc, [ana]);
});

test("editor-22: a new document that is made late does not open over another", async () => {
  const doc = await create();
  const ana = await world.open("Ana", 0);
  await ana.button("New document").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Draft");
  const release = await ana.hold("/v1/docs", () => ana.press("Enter"));
  await ana.page.goto(`${world.cluster.peers[0]!.url}/#doc=${doc}`);
  await ana.place(TEXT);
  release();
  await ana.shows("Created “Draft”");
  expect(ana.page.url()).toContain(doc);
});

test("editor-30: a file that fails after its user has left the home page is named", async () => {
  const ana = await world.open("Ana", 0);
  const files: [string, string | Buffer][] = [
    ["One.md", "1"],
    ["Two.md", Buffer.from([0xff, 0xff])],
  ];
  const release = await ana.hold("/v1/docs", () => ana.upload(...files));
  await ana.page.getByRole("link", { name: "Cluster" }).click();
  await ana.shows("Machines up");
  release();
  await ana.shows("“Two.md” was not imported", ".notices");
});

test("editor-30: an import ends at Sign out", async () => {
  const ana = await world.open("Ana", 0);
  const release = await ana.hold("/v1/docs", () => ana.upload(["One.md", "1"], ["Two.md", "2"]));
  await ana.signOut();
  release();
  await ana.signIn(world.cluster.token("Ana"));
  await ana.upload(["Three.md", "3"]);
  await ana.saved();
  expect(await titles()).toEqual(["Three"]);
});

async function restricting(doc: string): Promise<Tab> {
  const tab = await world.open("Ines", 0, { doc });
  await tab.button("Share").click();
  await tab.page.getByLabel("Only you and named authors").check();
  return tab;
}

test("editor-23: Share cannot be cancelled once it is sent, and a failure shows however it is closed", async () => {
  const tab = await restricting(await create());
  const release = await tab.hold("/share", () => tab.button("Save").click());
  await tab.button("Cancel").click({ force: true });
  await tab.shows("Waiting for the answer", "dialog");
  for (let times = 0; times < 3; times++) await tab.press("Escape");
  await tab.page.context().setOffline(true);
  release();
  await tab.shows(/No peer can be reached[^]*not known whether this was done/);
});

test("editor-23: a Save that is repeated after someone reopened the document says that it is open", async () => {
  const doc = await create();
  const tab = await restricting(doc);
  await tab.route("**/share*", async (route) => (await route.fetch(), route.abort()));
  await tab.button("Save").click();
  await tab.shows("No peer can be reached", "dialog");
  expect(await authorsOf(doc)).toEqual(["Ines"]);
  await share(doc, null);
  await tab.page.unrouteAll({ behavior: "wait" });
  await tab.button("Save").click();
  await tab.shows("the document is open to everyone", "dialog");
  await tab.page.getByLabel("Only you and named authors").check();
  await tab.button("Save").click();
  await expect.poll(() => authorsOf(doc)).toEqual(["Ines"]);
});

test.for([
  ["127.0.0.1", "127.0.0.1"],
  ["one.firm.localhost", "two.firm.localhost"],
])("editor-24: Sign out at %s reaches tabs at another peer on %s, open or closed", async ([here, there]) => {
  const doc = await create();
  const address = (peer: number, host = there!) =>
    `${world.cluster.peers[peer]!.url.replace("127.0.0.1", host)}/#doc=${doc}`;
  const start = await world.open("Ana", 0);
  const signedIn = async (url: string) => {
    const tab = await start.sibling(`${url}&token=${world.cluster.token("Ana")}`);
    await tab.saved();
    return tab;
  };
  const [first, open, closed] = [
    await signedIn(address(0, here)),
    await signedIn(address(1)),
    await signedIn(address(2)),
  ];
  await closed.page.close();
  await first.signOut();
  await open.shows("Sign in to Retract");
  await open.page.reload();
  for (const tab of [open, await first.sibling(address(2))]) await tab.shows("Sign in to Retract");
  await open.signIn(world.cluster.token("Ana"));
  await open.saved();
  await open.page.reload();
  await open.saved();
});

test.for(["expired", "revoked"])(
  "editor-25: the text of a user whose token is %s goes at the next user's link",
  async (how) => {
    const doc = await create();
    const token = world.cluster.token("Ana", "person", "--expires", "1h");
    const ana = await world.open("Ana", 0, { doc, token }, true);
    await ana.network.setDown(true);
    await expect.poll(() => ana.storage()).toContain(TEXT);
    await ana.page.goto("about:blank");
    await ana.network.setDown(false);
    await share(doc, ["Ana"]);
    if (how === "revoked") await revoke(token);
    else await ana.page.clock.setSystemTime(Date.now() + 7_200_000);
    const bens = world.cluster.token("Ben", "person", "--expires", "10h");
    const ben = await ana.sibling(`${world.cluster.peers[0]!.url}/#token=${bens}`);
    await ben.shows("No documents yet");
    await expect.poll(() => ben.storage()).not.toMatch(/secret/i);
  },
);

test.for(["restricted", "revoked"])(
  "editor-25: a home page that is left open drops a title when access is %s",
  async (how) => {
    const [doc, token] = [await create(), world.cluster.token("Ana")];
    const ana = await world.open("Ana", 0, { token });
    await ana.shows("Secret deal");
    await (how === "revoked" ? revoke(token) : share(doc, []));
    await expect.poll(() => ana.page.content(), { timeout: 60_000 }).not.toContain("Secret deal");
  },
);

test.for(["signs out", "is refused", "goes home"])(
  "editor-26: with storage full, typing is kept when its author %s",
  async (how) => {
    const [doc, token] = [await create(), world.cluster.token("Ana")];
    const ana = await world.open("Ana", 0, { doc, token }, true);
    await ana.fillStorage();
    await ana.network.setDown(true);
    await ana.place(TEXT);
    await ana.type(" Mine.");
    await ana.shows("cannot store your unsaved edits", ".banner");
    if (how === "is refused") await revoke(token).then(() => ana.network.setDown(false));
    else await (how === "signs out" ? ana.signOut() : ana.page.getByRole("link", { name: "All documents" }).click());
    await ana.shows("Only this tab has 6 unsaved edits", ".notices");
    expect(await ana.download("Download what I typed")).toBe(" Mine.");
    await ana.network.setDown(false);
    if (how !== "goes home") await ana.signIn(world.cluster.token("Ana"));
    await world.agreeOn(`${TEXT} Mine.`, doc, []);
    await expect.poll(() => ana.page.locator(".notices").innerText()).toBe("");
  },
);

/** Ana's tab at a peer under another name, in the same browser. */
async function signedInAt(start: Tab, peer: number, host: string): Promise<Tab> {
  const url = world.cluster.peers[peer]!.url.replace("127.0.0.1", host);
  const tab = await start.sibling(`${url}/#token=${world.cluster.token("Ana")}`);
  await tab.shows("No documents yet");
  return tab;
}

test("editor-24: Sign out reaches a host at which someone has signed out before", async () => {
  const start = await world.open("Ana", 0);
  for (const [here, there] of [
    ["one", "two"],
    ["two", "one"],
    ["one", "two"],
  ]) {
    const first = await signedInAt(start, 0, `${here}.firm.localhost`);
    const second = await signedInAt(start, 0, `${there}.firm.localhost`);
    await first.signOut();
    await second.shows("Sign in to Retract");
  }
});

test("editor-24: a tab at an unrelated address stays signed in until the token is revoked", async () => {
  const [doc, token] = [await create(), world.cluster.token("Ana")];
  const first = await world.open("Ana", 0, { doc, token });
  const second = await first.sibling(
    `${world.cluster.peers[1]!.url.replace("127.0.0.1", "localhost")}/#token=${token}`,
  );
  await second.shows("Secret deal");
  await first.signOut();
  await first.shows("Sign in to Retract");
  await second.page.reload();
  await second.page.getByRole("link", { name: /Secret deal/ }).click();
  await second.shows(TEXT);
  await revoke(token);
  await second.shows("Sign in to Retract");
});

test("editor-25: the text of a user goes when her token is revoked after the next user's link", async () => {
  const [doc, token] = [await create(), world.cluster.token("Ana")];
  const ana = await world.open("Ana", 0, { doc, token }, true);
  await ana.network.setDown(true);
  await expect.poll(() => ana.storage()).toContain(TEXT);
  await ana.page.goto("about:blank");
  await ana.network.setDown(false);
  await share(doc, ["Ana"]);
  const ben = await ana.sibling(`${world.cluster.peers[0]!.url}/#token=${world.cluster.token("Ben")}`);
  await ben.shows("No documents yet");
  await revoke(token);
  await ben.page.reload();
  await ben.shows("No documents yet");
  await expect.poll(() => ben.storage()).not.toMatch(/secret/i);
});
