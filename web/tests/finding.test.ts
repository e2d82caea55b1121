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

test("find and replace reads across a link's markup, and leaves the link whole", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "See the [Terms of Use](https://example.com/a_b).");
  const ana = await world.open("Ana", 0, { doc });
  await ana.press("Control+f");
  await ana.page.getByRole("textbox", { name: "Find", exact: true }).fill("the Terms");
  await ana.page.getByRole("textbox", { name: "Replace", exact: true }).fill("our Rules");
  await ana.button(/^replace all$/i).click();
  await world.agreeOn("See [our Rules of Use](https://example.com/a_b).", doc, [ana]);
});

test.for([false, true])("whole words are those that a reader sees, in a pattern: %s", async (pattern) => {
  const text = "The % pays. The **%** signs. The _%_ is liable. _Notice to the %_ is due. Buyers, **Buyer**s.\n";
  const doc = await world.cluster.author("Ines").create("Sale", text.replaceAll("%", "Buyer"));
  const ana = await world.open("Ana", 0, { doc });
  const field = (name: string) => ana.page.getByRole("textbox", { name, exact: true });
  await ana.press("Control+f");
  await ana.page.getByLabel("whole words").check();
  await ana.press("Escape");
  await ana.place("Buyer", "select");
  await ana.press("Control+f");
  await ana.page.getByLabel("pattern").setChecked(pattern);
  await ana.shows("4 matches", ".cm-count");
  await field("Replace").fill("Purchaser");
  await ana.button(/^replace all$/i).click();
  await world.agreeOn(text.replaceAll("%", "Purchaser"), doc, [ana]);
});

test("a blank to fill in is found, and the tab goes on", async () => {
  const [date, share] = ["_".repeat(44), "_".repeat(12)];
  const text = `“Date” means *${date}.*\n\n“Share” means *${share}*%.\n`;
  const doc = await world.cluster.author("Ines").create("Seed", text);
  const ana = await world.open("Ana", 0, { doc });
  const field = (name: string) => ana.page.getByRole("textbox", { name, exact: true });
  await ana.place(date, "select");
  await ana.press("Control+f");
  await ana.shows("1 match", ".cm-count");
  await field("Find").fill(`means ${share}%`);
  await field("Replace").fill("means 10%");
  await ana.button(/^replace all$/i).click();
  await world.agreeOn(`“Date” means *${date}.*\n\n“Share” means 10%.\n`, doc, [ana]);
});

test("a title is found without its accents and curly quotes", async () => {
  for (const title of ["Société Hirer’s Terms", "Lease"]) await world.cluster.author("Ines").create(title, "");
  const ana = await world.open("Ana", 0);
  for (const words of ["societe", "Hirer's"]) {
    await ana.page.getByRole("searchbox").fill("");
    await ana.shows("Lease");
    await ana.page.getByRole("searchbox").fill(words);
    await ana.shows(/1 match[^]*Société/i);
  }
});

test("the outline lists the clauses that the peer finds", async () => {
  const text = "Section 1. Fees\n\n(a) Pay in 30 days.\n\n1.5 times the fee is due.\n\nSection 2. Term\n";
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const ana = await world.open("Ana", 0, { doc });
  const rows = () => ana.page.locator(".outline button.depth-1").allTextContents();
  await expect.poll(async () => (await rows()).map((row) => row.replace(/\s/g, ""))).toEqual(["1Fees", "2Term"]);
});

test("replace all changes no part of a number, no address and no tag", async () => {
  const text = (sum: string, name: string, purpose: string) =>
    `Pay ${sum} or $${sum}, not 1,500,000 or 500.50.\n\n${name} has [terms](https://acme.example/500) ` +
    `${purpose}</span>.\n`;
  const opening = '<span class="acme">';
  const doc = await world.cluster.author("Ines").create("Sale", text("500", "Acme", `for the ${opening}Purpose`));
  const ana = await world.open("Ana", 0, { doc });
  await ana.press("Control+f");
  for (const [find, words, whole, count] of [
    ["500", "600", true, "2 matches"],
    ["acme", "Birch", false, "1 match"],
    ["for the Purpose", "to the End", true, "1 match"],
  ] as const) {
    await ana.page.getByLabel("whole words").setChecked(whole);
    await ana.page.getByRole("textbox", { name: "Find", exact: true }).fill(find);
    await ana.page.getByRole("textbox", { name: "Replace", exact: true }).fill(words);
    await ana.button(/^replace all$/i).click();
    await ana.shows(`Replaced ${count}`, ".cm-count");
  }
  await world.agreeOn(text("600", "Birch", `${opening}to the End`), doc, [ana]);
});

test("Replace leaves a name its own capitals, except in a passage that is all capitals", async () => {
  const lines = [
    [
      "Supplier",
      "John Smith",
      "The Supplier or a supplier. NO SUPPLIER PAYS.",
      "The John Smith or a John Smith. NO JOHN SMITH PAYS.",
    ],
    ["Hirer", "Acme", "Any hirer, at www.acme.com.", "Any Acme, at www.acme.com."],
    ["market", "eBay", "Market sells. The market buys.", "eBay sells. The eBay buys."],
    ["ibm", "Oracle", "So IBM pays.", "So Oracle pays."],
    ["mailbox", "legal@tern.com", "Mailbox gets notices.", "legal@tern.com gets notices."],
    ["Crane", "Hoist", "The Crane is a crane, or a hoist.", "The Hoist is a hoist, or a hoist."],
    ["Costs", "Service Fees", "Costs and other costs.", "Service Fees and other service fees."],
    ["Tenant", "Party A", "The Tenant, and each tenant.", "The Party A, and each party A."],
    ["driver", "crew", "Driver and driver, or a DRIVER too.", "Crew and crew, or a CREW too."],
  ] as const;
  const doc = await world.cluster.author("Ines").create("Names", lines.map((line) => line[2]).join("\n"));
  const [[ana], ben] = await Promise.all([
    world.openAfar("Ana", { roundTripMs: 100 }, { doc }),
    world.open("Ben", 1, { doc }),
  ]);
  await ana.place("The");
  await ana.press("Control+f");
  for (const [find, words] of lines) {
    await ana.page.getByRole("textbox", { name: "Find" }).fill(find);
    await ana.page.getByRole("textbox", { name: "Replace" }).fill(words);
    await ana.button(/^replace all$/i).click();
  }
  await world.agreeOn(lines.map((line) => line[3]).join("\n"), doc, [ana, ben]);
});

test("Replace all leaves addresses, and joins no heading or item to the line beside it", async () => {
  const addresses = "<https://acme.com/terms>, https://x.org/acme, www.acme.com or <law@acme.com>.";
  const blocks = "## Customer\nData is safe.\n\nFor the Customer\n> Data is kept.\n\n1. Pay by day\n2. Insure.\n\n";
  const text = `Acme's terms: ${addresses}\n\n${blocks}> Customer\n> Data goes by day\n2 under clause\n4.1 below.\n`;
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const ana = await world.open("Ana", 0, { doc });
  await ana.press("Control+f");
  await ana.page.getByLabel("whole words").check();
  for (const [find, replace, said] of [
    ["Acme", "Zenith", "Replaced 1 match, and left 4 in addresses"],
    ["x.org", "y.org", "Replaced 1 match"],
    ["Customer Data", "Mail", "Replaced 1 match"],
    ["day 2", "day 3", "Replaced 1 match"],
    ["clause 4.1", "clause 5", "Replaced 1 match"],
  ] as const) {
    await ana.page.getByRole("textbox", { name: "Find", exact: true }).fill(find);
    await ana.page.getByRole("textbox", { name: "Replace", exact: true }).fill(replace);
    await ana.button(/^replace all$/i).click();
    await ana.shows(said, ".cm-count");
  }
  const end = "> Mail goes by day 3 under clause 5 below.\n";
  await world.agreeOn(`Zenith's terms: ${addresses.replace("x.org", "y.org")}\n\n${blocks}${end}`, doc, [ana]);
});

test.each([
  ["Pay within thirty\n(30) days.", "thirty (30) days", "a week", "Pay within a week."],
  ["A cap of EUR\n1.5 million applies.", "EUR 1.5 million", "EUR 2", "A cap of EUR 2 applies."],
  ["It ends on 1 May\n2027. So it is.", "1 May 2027", "notice", "It ends on notice. So it is."],
  ["Clause 2.1 of <https://x.org/2.1/>", "2.1", "2.2", "Clause 2.2 of <https://x.org/2.1/>"],
])(
  "Replace all finds a number that begins a wrapped line, and none in an address: %j",
  async (text, find, by, right) => {
    const doc = await world.cluster.author("Ines").create("Hire", text);
    const ana = await world.open("Ana", 0, { doc });
    await ana.press("Control+f");
    await ana.page.getByLabel("whole words").check();
    await ana.page.getByRole("textbox", { name: "Find", exact: true }).fill(find);
    await ana.page.getByRole("textbox", { name: "Replace", exact: true }).fill(by);
    await ana.button(/^replace all$/i).click();
    await world.agreeOn(right, doc, [ana]);
  },
);
