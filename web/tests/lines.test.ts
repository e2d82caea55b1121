// Slow lines, lost replies and proxies.

import { expect, test } from "vitest";
import type { DocList } from "../src/api/types";
import { World } from "./browser";

const world = World.forEachTest();
const titles = async () =>
  (await world.cluster.author("Ines").client.get<DocList>("/docs")).docs.map(({ title }) => title).sort();

test("at a long round trip the editor stays with its peer, and Ctrl-Z takes back the whole word", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay within");
  const ana = await world.open("Ana", 0, { doc }, true);
  ana.network.delayMs = 150;
  await ana.page.reload();
  await ana.saved();
  const connections = ana.network.connections;
  await ana.place("within");
  await ana.typeOneStep(" thirty", 80);
  await world.agreeOn("Pay within thirty", doc, [ana]);
  await ana.saved();
  expect(ana.network.connections).toBe(connections);
  await ana.press("Control+z");
  await world.agreeOn("Pay within", doc, [ana]);
});

test("a document opens that takes longer to arrive than a peer may be silent", async () => {
  const doc = await world.cluster.author("Ines").create("Long", "A line of a long contract.\n".repeat(37_000));
  const ana = await world.open("Ana", 0);
  await ana.throttle(500);
  await ana.page.goto(`${world.cluster.peers[0]!.url}/#doc=${doc}`);
  await ana.content.waitFor({ timeout: 60_000 });
  await ana.saved();
});

const FAR = { kbitPerS: 1000, roundTripMs: 2000 };
const LONG = "契約書の一行です。\n".repeat(25_000);

test("at 1 Mbit/s and round trips of 2 s, one socket carries a long document, typing and large pastes both ways", async () => {
  const doc = await world.cluster.author("Ines").create("Long", `Start.\n${LONG}`);
  const [ana, line] = await world.openAfar("Ana", {});
  await ana.shows("Long");
  let welcomes = 0;
  ana.page.on("websocket", (socket) =>
    socket.on("framereceived", ({ payload }) => (welcomes += Number(payload.includes('{"welcome"')))),
  );
  Object.assign(line, FAR);
  await ana.page.getByRole("link", { name: /^Long/ }).click();
  await ana.place("Start.");
  await ana.type(" Mine.\n");
  await ana.paste(LONG);
  await world.agreeOn(`Start. Mine.\n${LONG}\n${LONG}`, doc, []);
  await world.cluster.author("Ben").rewrite(doc, "Schedule", [["Start.", `${LONG}End.`]]);
  await world.agreeOn(`${LONG}End. Mine.\n${LONG}\n${LONG}`, doc, [ana]);
  await ana.saved();
  expect(welcomes).toBe(1);
});

test("at round trips of 2 s one can sign in, and preview and take back a run", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "Pay within 30 days");
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Longer terms", [["30", "60"]]);
  const [ana, line] = await world.openAfar("Ana", {}, { token: "" });
  await ana.page.getByLabel("Token or sign-in link").fill(world.cluster.token("Ana"));
  Object.assign(line, FAR);
  await ana.press("Enter");
  await ana.shows("Hire");
  await ana.page.evaluate((link) => (location.hash = link), `doc=${doc}&run=${run}`);
  await ana.button("Take back 1 change").click();
  await ana.shows("Took back", ".receipt");
  await world.agreeOn("Pay within 30 days", doc, [ana]);
});

test("a large file is imported on a slow line", async () => {
  const ana = await world.open("Ana", 0);
  await ana.throttle(1000);
  await ana.upload(["long.md", "契約書の一行です。\n".repeat(90_000)]);
  await ana.shows("Importing “long.md”");
  await expect.poll(titles, { timeout: 60_000 }).toEqual(["long"]);
});

test("an import goes on past a file that fails, and names it", async () => {
  const ana = await world.open("Ana", 0);
  await ana.upload(["first.md", "One."], ["huge.md", "word ".repeat(2_100_000)], ["third.md", "Three."]);
  await ana.shows(/“huge.md” was not imported[^]*third[^]*first[^]*Imported 2 of 3 files/);
  expect(await titles()).toEqual(["first", "third"]);
});

test("a proxy's limit on a body is reported as that", async () => {
  const ana = await world.open("Ana", 0);
  await ana.shows("No documents yet");
  await ana.route("**/v1/docs", (route) =>
    route.fulfill({ status: 413, contentType: "text/html", body: "<h1>413 Request Entity Too Large</h1>" }),
  );
  await ana.upload(["long.md", "word ".repeat(100_000)]);
  await ana.shows(/“long.md” was not imported\. The request is too large/);
});

test("the home page moves to another peer, and counts no matches while none answers", async () => {
  for (const title of ["Lease", "Loan"]) await world.cluster.author("Ines").create(title, "");
  const ana = await world.open("Ana", 0);
  await ana.cached();
  await expect.poll(() => ana.storage()).toContain(world.cluster.peers[1]!.url);
  world.cluster.signal(0, "SIGKILL");
  await ana.page.getByRole("searchbox").fill("lease");
  await ana.shows(/1 match/i);
  await ana.page.reload();
  await ana.shows("Loan");
  for (const peer of [1, 2]) world.cluster.signal(peer, "SIGKILL");
  await ana.page.getByRole("searchbox").fill("nothing");
  await ana.shows("No peer can be reached");
  expect(await ana.page.locator("main").innerText()).not.toMatch(/match|Loan/i);
});

test("pressing Create again after a lost reply makes one document", async () => {
  const ana = await world.open("Ana", 0);
  await ana.button("New document").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Draft");
  await ana.route("**/v1/docs", (route) => route.fetch().then(() => route.abort()));
  await ana.button("Create").click();
  await ana.shows("No peer can be reached", "dialog");
  await ana.page.unrouteAll();
  await ana.button("Create").click();
  await ana.saved();
  expect(await titles()).toEqual(["Draft"]);
});
