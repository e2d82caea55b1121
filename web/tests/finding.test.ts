import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();

test("find and replace matches what a reader sees, and counts", async () => {
  const text = "The Hirer’s fee and the Hirer's van.\n\nCustomer Data, **Customer** Data and Customer\nData.\n";
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const ana = await world.open("Ana", 0, { doc });
  const field = (name: string) => ana.page.getByRole("textbox", { name, exact: true });
  await ana.place("van.");
  await ana.press("Control+f");
  for (const typed of ["Hirer's", "hirer’s"]) {
    await field("Find").fill(typed);
    await ana.shows("2 matches", ".cm-count");
  }
  await field("Replace").fill("Owner's");
  await ana.press("Enter");
  await ana.press("Enter");
  await ana.shows("1 match", ".cm-count");

  await field("Find").fill("Customer Data");
  await ana.shows("3 matches", ".cm-count");
  await field("Replace").fill("Records");
  await ana.button(/^replace all$/i).click();
  await ana.shows("Replaced 3 matches", ".cm-count");
  await world.agreeOn("The Owner’s fee and the Hirer's van.\n\nRecords, **Records** and Records.\n", doc, [ana]);

  await ana.press("Escape");
  await ana.press("Control+f");
  expect(await field("Find").inputValue()).not.toContain("(?:");
});

test("the outline lists the clauses that the peer finds", async () => {
  const text = "Section 1. Fees\n\n(a) Pay in 30 days.\n\n1.5 times the fee is due.\n\nSection 2. Term\n";
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const ana = await world.open("Ana", 0, { doc });
  const rows = () => ana.page.locator(".outline button.depth-1").allTextContents();
  await expect.poll(async () => (await rows()).map((row) => row.replace(/\s/g, ""))).toEqual(["1Fees", "2Term"]);
});
