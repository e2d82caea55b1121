import { expect, test } from "vitest";
import type { Findings, Queue } from "../src/api/types";
import { type Tab, World } from "./browser";
import { inspect } from "./inspect";

const world = World.forEachTest();

const terms = (party: string, days = 30, law = "Ohio") =>
  `## 1. Fees\n\nThe ${party} shall pay each invoice within ${days} days.\n\n## 2. Law\n\nThe law of ${law} governs this agreement.\n`;
const PARTIES = ["Buyer", "Tenant", "Licensee", "Client", "Reseller"];

async function playbook(): Promise<string[]> {
  const [ines, { client }] = [world.cluster.author("Ines"), world.cluster.author("drafter", "agent")];
  const docs = await Promise.all(PARTIES.map((party) => ines.create(`${party} terms`, terms(party))));
  for (const [task, find, replace, note] of [
    ["Governing law", "Ohio", "Delaware", "<b>House</b> law"],
    ["Payment", "30 days", "45 days", "Net 45 since January"],
  ])
    for (const doc of docs) await client.write(`/docs/${doc}/edits`, { task, note, edits: [{ find, replace }] });
  return docs;
}

const waiting = async () => (await world.cluster.author("Ines").client.get<Queue>("/review")).total;
const texts = (docs: string[]) => Promise.all(docs.map(async (doc) => (await world.cluster.texts(doc, [0]))[0]));
const marked = (tab: Tab) => tab.page.locator(".unreviewed").allInnerTexts();

test("equal changes are decided together by key, on a slow line, and one undo lifts that", async () => {
  const docs = await playbook();
  const ben = await world.open("Ben", 1, { doc: docs[0]! });
  await expect.poll(() => marked(ben)).toEqual(["45", "Delaware"]);
  await inspect(ben, "unreviewed");
  const [ana] = await world.openAfar("Ana", { roundTripMs: 200 });
  await ana.page.getByRole("link", { name: "10 runs wait for review" }).click();
  await ana.shows(/Payment\s*5 changes in 5 documents[^]*Net 45 since January[^]*Governing law[^]*<b>House<\/b> law/);
  await inspect(ana, "queue");
  for (const key of ["j", "k", "a"]) await ana.press(key);
  await ana.shows("Accepted: 5 changes in 5 documents");
  await expect.poll(() => marked(ben)).toEqual(["Delaware"]);
  await ana.press("r");
  await ana.shows("Taken back: 5 changes in 5 documents");
  await expect.poll(() => texts(docs)).toEqual(PARTIES.map((party) => terms(party, 45)));
  await expect.poll(waiting).toBe(0);
  await inspect(ana, "queue-decided");
  await ana.press("u");
  await expect.poll(() => texts(docs)).toEqual(PARTIES.map((party) => terms(party, 45, "Delaware")));
  await ana.button("Take back 5").waitFor();
  await ana.button("Undo").click();
  await expect.poll(waiting).toBe(10);
  await expect.poll(() => marked(ben)).toEqual(["45", "Delaware"]);
  await ben.button("More").click();
  await ben.button("Hide marks on unreviewed changes").click();
  await expect.poll(() => marked(ben)).toEqual([]);
});

test("a decision covers only what was shown, names where it failed, and can be repeated", async () => {
  const docs = await playbook();
  const [ines, drafter] = [world.cluster.author("Ines"), world.cluster.author("drafter", "agent")];
  const run = await drafter.open(docs[0]!, "Polish");
  await run.replace("agreement", "contract");
  const ana = await world.open("Ana", 0, { page: "review" });
  await ana.shows("Polish");
  await run.replace("shall", "must");
  await ines.client.write(`/docs/${docs[1]}/share`, { authors: ["Ines"] });
  await ana.press("a");
  await ana.shows("Accepted: 1 change in 1 document");
  await ana.press("r");
  await ana.shows(/Taken back: 4 changes in 4 documents, of 5 changes[^]*It failed in:\s*Tenant terms/);
  await inspect(ana, "queue-failed");
  await ines.client.write(`/docs/${docs[1]}/share`, { add: ["Ana"] });
  await ana.button("Try again").click();
  await ana.shows("Taken back: 5 changes in 5 documents");
  await ana.button("Look for new changes").click();
  await ana.shows(/Polish\s*1 change in 1 document[^]*must/);
  expect(await ines.client.get(`/docs/${docs[1]}`)).toMatchObject({ text: terms("Tenant", 30, "Delaware") });
});

test("the home page finds a phrase in the text", async () => {
  await playbook();
  const [ana] = await world.openAfar("Ana", { roundTripMs: 200 });
  await expect
    .poll(async () => (await world.cluster.author("Ines").client.get<Findings>("/search", { q: "Delaware" })).docs)
    .toHaveLength(5);
  await ana.page.getByRole("searchbox").fill("law of delaware");
  await ana.shows(/In the text of 5 documents[^]*Tenant terms 1 place\s*Clause 2: The law of Delaware governs/i);
  await inspect(ana, "text-search");
  await ana.page.getByRole("searchbox").fill("the TENANT shall");
  await ana.shows(/In the text of 1 document/i);
  await ana.page.getByRole("link", { name: "Tenant terms" }).click();
  await expect.poll(() => ana.text()).toBe(terms("Tenant", 45, "Delaware"));
});

test("the home page and the queue narrow to one matter, and a key in the filter decides nothing", async () => {
  const [docs, { client }] = [await playbook(), world.cluster.author("Ines")];
  const { matter } = await client.write<{ matter: string }>("/matters", { name: "Lease", client: "Acme" });
  await client.write(`/docs/${docs[1]}/file`, { matter });
  const [ines] = await world.openAfar("Ines", { roundTripMs: 200 });
  const filter = ines.page.getByRole("combobox", { name: "Show only" });
  await ines.page.getByRole("searchbox").fill("terms");
  await ines.shows(/10 runs wait for review[^]*5 matches/i);
  await filter.selectOption("Acme: Lease");
  await ines.shows(/2 runs wait for review[^]*1 match\s*Tenant terms/i);
  await ines.page.getByRole("searchbox").fill("shall pay");
  await ines.shows(/In the text of 1 document/i);
  await inspect(ines, "home-filter");
  await ines.page.getByRole("link", { name: "2 runs wait for review" }).click();
  await ines.shows(/Payment\s*1 change in 1 document/);
  await inspect(ines, "queue-filter");
  await filter.press("r");
  await filter.selectOption("All matters");
  await ines.shows(/Payment\s*5 changes in 5 documents/);
  expect(await waiting()).toBe(10);
});
