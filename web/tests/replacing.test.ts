// Replace all with spaces, dashes and words that stay the same.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();

async function replaced(text: string, find: string, by: string, isPattern = false): Promise<string> {
  return replacedIn(await world.cluster.author("Ines").create("Hire", text), find, by, isPattern);
}

async function replacedIn(doc: string, find: string, by: string, isPattern = false): Promise<string> {
  const ana = await world.open("Ana", 0, { doc });
  await ana.content.click();
  await ana.press("Control+f");
  await ana.page.getByLabel("pattern").setChecked(isPattern);
  await ana.page.getByRole("textbox", { name: "Find", exact: true }).fill(find);
  await ana.page.getByRole("textbox", { name: "Replace", exact: true }).fill(by);
  await ana.button("replace all").click();
  await ana.shows("Replaced", ".cm-count");
  const shown = await ana.text();
  await world.agreeOn(shown, doc, [ana]);
  return shown;
}

const TERMS = "# Terms\n\n1. Fees.  The Buyer pays the Supplier\n\nThe Supplier delivers.\n\nSigned by both.\n";

test("a word without a space leaves the paragraphs apart", async () => {
  expect(await replaced(TERMS, "Supplier", "Vendor")).toBe(TERMS.replaceAll("Supplier", "Vendor"));
});

test("replacing two spaces by one leaves the paragraphs apart", async () => {
  expect(await replaced(TERMS, "  ", " ")).toBe(TERMS.replace("  ", " "));
});

test("a word with a space behind it leaves the paragraphs apart", async () => {
  expect(await replaced(TERMS, "Supplier ", "Vendor ")).toContain("\n\nThe Vendor delivers.");
});

test("replacing a long dash changes no range, minus sign or hyphen", async () => {
  const text = "A fee—see below—is non-refundable for 3-5 days at -5 degrees.\n";
  expect(await replaced(text, "—", ", ")).toBe(text.replaceAll("—", ", "));
});

/** An agent adds `not`, a lawyer replaces all, and a reviewer takes the agent back. */
async function afterRevert(find: string, by: string, isPattern = false): Promise<string | undefined> {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", "The Buyer shall pay the fees.");
  const run = await cluster.author("Bot", "agent").rewrite(doc, "Fees", [["shall pay", "shall not pay"]]);
  expect(await replacedIn(doc, find, by, isPattern)).toContain(" not ");
  await cluster.author("Rae").client.write(`/docs/${doc}/reverts`, { run });
  return (await cluster.texts(doc, [0]))[0];
}

test("a revert finds an agent's word beside a replaced one", async () => {
  expect(await afterRevert("shall", "must")).toBe("The Buyer must pay the fees.");
});

test("a revert finds an agent's word that a replacement left as it was", async () => {
  expect(await afterRevert("shall not", "must not")).toBe("The Buyer must pay the fees.");
});

test.for([
  ["shall not pay", "is to not remit", false, "The Buyer is to remit the fees."],
  ["sh(a)ll (not)", "must $2", true, "The Buyer must pay the fees."],
] as const)("so it does after %j became %j", async ([find, by, isPattern, right]) => {
  expect(await afterRevert(find, by, isPattern)).toBe(right);
});

test.for([
  ["One.  Two.\r\nThree.\r\n\r\n\tFour.", "  ", " ", "One. Two.\r\nThree.\r\n\r\n\tFour."],
  ["> The Hirer\n> pays the\nHirer too.", " Hirer ", " Owner ", "> The Owner\n> pays the\nOwner too."],
  ["“One” and “two”", "“", '"', '"One” and "two”'],
  ["| a-b |\n| --- |\n| c—d |", "-", "/", "| a/b |\n| --- |\n| c—d |"],
  ["The **Fees** and _Fees_.", "Fees", "Net Fees due", "The **Net Fees due** and _Net Fees due_."],
  ["It shall **not** pay.", "shall not", "shall", "It shall pay."],
  [
    'Our terms.\n\n[b]: /legal/terms\n<img src="/terms/a.png">',
    "terms",
    "rules",
    'Our rules.\n\n[b]: /legal/terms\n<img src="/terms/a.png">',
  ],
])("in %j, %j becomes %j", async ([text, find, by, right]) => expect(await replaced(text!, find!, by!)).toBe(right));

test("a pattern has its groups and line ends, and leaves an address", async () => {
  const text = "Pay 30 days; see www.x.org/30.";
  expect(await replaced(text, "(3)0|; ", "$$$10$&\\n", true)).toBe("Pay $3030\n days$0; \nsee www.x.org/30.");
});

test("an acronym is not the word that is spelt like it", async () => {
  const text = "Pay us in the US, UK or EU.\n\nTELL US NOW.\n\n| US |";
  expect(await replaced(text, "us", "the Company")).toBe(
    "Pay the Company in the US, UK or EU.\n\nTELL THE COMPANY NOW.\n\n| US |",
  );
  expect(await replaced("Ship to the US.\n\nSEND IT TO US IN THE US.", "us", "the Company")).toBe(
    "Ship to the US.\n\nSEND IT TO THE COMPANY IN THE US.",
  );
  expect(await replaced("Ask the CEO.", "ceo", "director")).toBe("Ask the director.");
});
