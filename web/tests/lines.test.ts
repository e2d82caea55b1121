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
  await ana.page
    .context()
    .route("**/v1/docs", (route) =>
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
  const context = ana.page.context();
  await context.route("**/v1/docs", (route) => route.fetch().then(() => route.abort()));
  await ana.button("Create").click();
  await ana.shows("No peer can be reached", "dialog");
  await context.unrouteAll();
  await ana.button("Create").click();
  await ana.saved();
  expect(await titles()).toEqual(["Draft"]);
});
