// "Take back clause" takes all of a run's work in the clause that it lists, or nothing, and stops the agent there.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const TEXT =
  "1. Law\n\nEnglish law applies.\n\n2. Fees\n\nAll sums are net.\n\n2.1 Pay in 30 days.\n\n2.2 Interest is 4 percent.\n\n" +
  "2.3 Audit every 6 months.\n";

/** An open run has changed these words, and Ana has its preview. */
async function drafting(pairs: [string, string][]) {
  const doc = await world.cluster.author("Ines").create("Hire", TEXT);
  const run = await world.cluster.author("drafter", "agent").open(doc, "Terms");
  let seen = TEXT;
  /** By offsets into what it has written, as an agent does that reads nothing meanwhile. */
  const write = async (find: string, insert: string) => {
    await run.splice([{ at: seen.indexOf(find), delete: find.length, insert }]);
    seen = seen.replace(find, insert);
  };
  for (const pair of pairs) await write(...pair);
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  await ana.button(new RegExp(`^Take back ${pairs.length} change`)).waitFor();
  return { doc, write, ana };
}

/** The list stays as it is from now on, as it does for a moment after each edit. */
const freezeList = (tab: Tab) => tab.route(/\/passages(\?|$)/, () => undefined);

test("an agent that goes on to the clause's next part is stopped there, and can write elsewhere", async () => {
  const { doc, write, ana } = await drafting([
    ["English", "French"],
    ["30 days", "60 days"],
    ["4 percent", "9 percent"],
  ]);
  await ana.button("Take back clause 2 Fees").click();
  await ana.shows("Took back 2 changes by drafter in “2 Fees”", ".receipt");
  await expect(write("6 months", "3 months")).rejects.toMatchObject({ code: "run_reverted" });
  await write("applies", "governs");
  await world.agreeOn(TEXT.replace("English", "French").replace("applies", "governs"), doc, [ana]);
});

test("work in the clause that the list does not show yet goes too", async () => {
  const { doc, write, ana } = await drafting([
    ["English", "French"],
    ["30 days", "60 days"],
  ]);
  await freezeList(ana);
  await write("4 percent", "9 percent");
  await ana.button("Take back clause 2 Fees").click();
  await world.agreeOn(TEXT.replace("English", "French"), doc, [ana]);
});

test("nothing goes while a laptop that is out of reach may hold more of the clause", async () => {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", TEXT);
  const run = await cluster.onLaptop(await cluster.addLaptop("Ben", doc)).open(doc, "Terms");
  await run.replace("30 days", "60 days");
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  await ana.shows("60", ".changes");
  await cluster.kill(3);
  await ana.button(/^Take back clause/).click();
  await ana.shows(/Nothing was changed.*laptop/is, ".refusal");
  await world.agreeOn(TEXT.replace("30", "60"), doc, [ana], [0, 1, 2]);
});

test("a part that is listed apart stays", async () => {
  const { doc, ana } = await drafting([
    ["are net", "are gross"],
    ["30 days", "60 days"],
  ]);
  await ana.button("Take back clause 2 Fees").click();
  await world.agreeOn(TEXT.replace("30", "60"), doc, [ana]);
});

test("the clause that was listed goes, although its number has just passed to another", async () => {
  const { doc, ana } = await drafting([
    ["30 days", "60 days"],
    ["4 percent", "9 percent"],
  ]);
  await freezeList(ana);
  await world.cluster.author("Ben").rewrite(doc, "Renumber", [
    ["2.3 Audit", "2.4 Audit"],
    ["2.2 Interest", "2.3 Interest"],
    ["2.1 Pay", "2.1 Bill monthly.\n\n2.2 Pay"],
  ]);
  await ana.page
    .getByRole("button", { name: /^Take back clause/ })
    .last()
    .click();
  await expect.poll(() => ana.text()).toMatch(/2\.2 Pay in 60 days[^]*2\.3 Interest is 4 percent/);
});
