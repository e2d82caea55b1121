// An answer or a frame that comes late undoes nothing that its user has done meanwhile.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";

const world = World.forEachTest();
const choose = (tab: Tab, name: string) => tab.page.getByRole("radio", { name }).check();

/** An agent has changed two numbers, and Ben one of them again. */
async function corrected() {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", "Pay within 30 days.\n\nGive 7 days of notice.");
  const run = await cluster.author("drafter", "agent").rewrite(doc, "Terms", [
    ["30", "60"],
    ["7", "9"],
  ]);
  await cluster.author("Ben").rewrite(doc, "Correct", [["60", "45"]]);
  return { doc, run };
}

test("an author who is chosen as soon as a comparison shows stays chosen", async () => {
  const ana = await world.open("Ana", 0, { doc: (await corrected()).doc });
  await choose(ana, "Versions");
  await ana.page.evaluate(() => {
    const observer = new MutationObserver(() => {
      const select = document.querySelector<HTMLSelectElement>("select:has([value=Ben])");
      if (!select) return;
      observer.disconnect();
      setTimeout(() => Object.assign(select, { value: "Ben" }).dispatchEvent(new Event("change")));
    });
    observer.observe(document.body, { childList: true, subtree: true });
  });
  await ana.button("Compare").click();
  await ana.shows(/\b1 difference/i, ".review h3");
});

test("what is typed at once after the key for a comment does not replace the words that it is about", async () => {
  const ana = await world.open("Ana", 0, { doc: (await corrected()).doc });
  await ana.place("45 days", "select");
  await ana.page.evaluate(() => void (window.requestAnimationFrame = () => 0));
  await ana.press("Control+Alt+m");
  await ana.type("Too long.");
  expect(await ana.text()).toContain("45 days");
  expect(await ana.page.getByRole("textbox", { name: "Comment", exact: true }).inputValue()).toBe("Too long.");
});

test("a late receipt leaves the keys in a field", async () => {
  const ana = await world.open("Ana", 0, await corrected());
  const release = await ana.hold("/reverts", () => ana.button(/^Take back \d/).click());
  await ana.button("All runs").click();
  await choose(ana, "Versions");
  const name = ana.page.getByLabel("Name for the present version");
  await name.fill("To the");
  release();
  await ana.shows("Took back", ".receipt");
  await ana.type(" client");
  expect(await name.inputValue()).toBe("To the client");
});

test("a late settlement leaves the keys in the text", async () => {
  const { doc, run } = await corrected();
  await world.cluster.author("Ben").client.write(`/docs/${doc}/reverts`, { run });
  const ana = await world.open("Ana", 0, { doc });
  const release = await ana.hold("/settle", () => ana.button("Leave it").click());
  await ana.place("notice.");
  release();
  await ana.shows("You left", ".settled");
  await ana.page.evaluate(() => new Promise(requestAnimationFrame));
  await ana.type(" Signed.");
  await world.agreeOn("Pay within 45 days.\n\nGive 7 days of notice. Signed.", doc, [ana]);
});

test("of two versions that were asked for, the last one stays on screen", async () => {
  const { doc } = await corrected();
  await world.cluster.author("Ben").client.write(`/docs/${doc}/versions`, { name: "Corrected" });
  const ana = await world.open("Ana", 0, { doc });
  await choose(ana, "Versions");
  await ana.shows("Named by Ben", ".review");
  const release = await ana.hold("?at=original", () => ana.button("Show").last().click());
  await ana.button("Show").first().click();
  await ana.shows("“Corrected”", ".past");
  const answered = ana.page.waitForResponse(/\?at=original$/);
  release();
  await answered;
  await ana.button("Send").click();
  await ana.shows("This sends the document in the version “Corrected”", "dialog");
});

test("a sweep's preview that is on its way holds up no later one", async () => {
  await corrected();
  const ana = await world.open("Ana", 0, { page: "sweep", author: "nobody" });
  await ana.route(/\/sweeps(\?|$)/, (route) =>
    route.request().postData()!.includes("nobody") ? undefined : route.continue(),
  );
  await ana.button("Preview").click();
  await ana.page.getByLabel("Author").fill("drafter");
  await ana.button("Preview").click();
  await ana.shows("Take back 1 run in 1 document");
  expect(await ana.page.locator(".notices").innerText()).toBe("");
});

test("while no peer answers, a new search does not show the list from before it", async () => {
  await corrected();
  const ana = await world.open("Ana", 0);
  await ana.shows("Hire");
  await ana.page.context().setOffline(true);
  await ana.page.evaluate(() => dispatchEvent(new Event("focus")));
  await ana.shows(/No peer can be reached[^]*Hire/);
  await ana.page.getByRole("searchbox").fill("nothing");
  expect(await ana.page.locator("main").innerText()).not.toContain("Hire");
});
