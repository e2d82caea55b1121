// A comment that is being typed is never lost, moved or posted twice.

import { expect, test } from "vitest";
import type { CommentList } from "../src/api/types";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const [PAY, LAW] = ["The Hirer pays within 30 days. ", "English law governs. "];
const field = (tab: Tab, name: string) =>
  tab.page.locator(".thread.active").getByRole("textbox", { name, exact: true });

async function opened() {
  const { client } = world.cluster.author("Ben");
  const doc = await world.cluster.author("Ines").create("Hire", PAY + LAW);
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  ana.network.delayMs = 100;
  const threads = async () =>
    (await client.get<CommentList>(`/docs/${doc}/comments`)).comments.map(({ quote, text }) => `${quote}: ${text}`);
  return { doc, ana, ben, client, threads };
}

async function begin(tab: Tab, words: string, text: string, how: "select" | "after" = "select"): Promise<void> {
  await tab.place(words, how);
  await tab.press("Control+Alt+m");
  await tab.page.locator("textarea:focus").waitFor();
  await tab.type(text);
}

test.for(["at once", "after a reload"])(
  "wordui-6: a comment whose answer was lost is sent again %s, once",
  async (how) => {
    const { ana, threads } = await opened();
    await begin(ana, "30 days", "Too short.");
    await ana.route(/\/comments(\?|$)/, async (route) => {
      if (route.request().method() !== "POST") return route.continue();
      await route.fetch();
      await route.abort();
    });
    await ana.press("Control+Enter");
    await ana.shows("It is not known whether this was done", ".margin");
    await ana.page.unrouteAll({ behavior: "wait" });
    if (how !== "at once") await ana.page.reload();
    await ana.button("Comment").click();
    await ana.button("Comment").waitFor({ state: "detached" });
    expect(await threads()).toEqual(["30 days: Too short."]);
  },
);

test("wordui-10: a reply outlasts its thread, and can be sent as a comment", async () => {
  const { doc, ana, client, threads } = await opened();
  const { comment } = await client.write<{ comment: string }>(`/docs/${doc}/comments`, {
    find: "30 days",
    text: "Long?",
  });
  await ana.shows("Long?", ".margin");
  await begin(ana, "30 d", "No, it is", "after");
  await client.write(`/docs/${doc}/comments/${comment}/delete`, {});
  await ana.shows("This thread was deleted", ".margin");
  await ana.type(" usual.");
  await ana.press("Control+Enter");
  await expect.poll(threads).toEqual(["30 days: No, it is usual."]);
});

test("wordui-10: a draft outlasts the home page and a reload", async () => {
  const { ana, ben, threads } = await opened();
  await begin(ana, "30 days", "Too short.");
  await ana.goHomeAndBack();
  await ben.place("governs.");
  await ben.type(" Signed.");
  await ana.page.reload();
  await ana.button("Comment").click();
  await expect.poll(threads).toEqual(["30 days: Too short."]);
});

test("wordui-13: each draft stays with its words, also when a colleague moves those", async () => {
  const { doc, ana, ben, threads } = await opened();
  await begin(ana, "English law", "Which courts?");
  await begin(ana, "30 days", "Too");
  await ben.place(PAY, "select");
  await ben.press("Control+x");
  await world.agreeOn(LAW, doc, [ana]);
  await ben.press("Control+End");
  await ben.press("Control+v");
  await world.agreeOn(LAW + PAY, doc, [ana]);
  await ana.type(" short.");
  expect(await field(ana, "Comment").inputValue()).toBe("Too short.");
  await ana.press("Control+Enter");
  await ana.shows("Too short.", ".said");
  // The thread can show before the answer that ends its draft.
  await expect.poll(() => ana.button("Comment").count()).toBe(1);
  // As slowly as a hand, so that a card which moved at the press would lose the click.
  await ana.button("Comment").click({ delay: 200 });
  await expect
    .poll(async () => (await threads()).sort())
    .toEqual(["30 days: Too short.", "English law: Which courts?"]);
});

test("a draft that two tabs show goes from both when one sends it", async () => {
  const { ana, threads } = await opened();
  await begin(ana, "30 days", "Too short.");
  const other = await ana.sibling();
  await other.button("Comment").click();
  await ana.button("Comment").waitFor({ state: "detached" });
  expect(await threads()).toEqual(["30 days: Too short."]);
});
