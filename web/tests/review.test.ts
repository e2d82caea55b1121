import { expect, test } from "vitest";
import { type Content, World } from "./browser";
import { CONTRACT, replaced, REWRITE } from "./contract";

const world = World.forEachTest();
const REWRITTEN = replaced(CONTRACT, REWRITE);

async function rewritten(text = CONTRACT, pairs = REWRITE) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const run = await world.cluster.author("drafter", "agent", 2).rewrite(doc, "Favour the Owner", pairs);
  return { doc, run };
}

test("three clicks take back an agent, and a colleague's caret and scroll position hold still", async () => {
  const text = CONTRACT + "\nA line of the schedule.\n".repeat(60) + "\nSigned:\n" + "\nA blank page.\n".repeat(40);
  const pairs: [string, string][] = [...REWRITE, ["hire period.", "hire period.\n\nA new paragraph.\n\nAnd another."]];
  const { doc } = await rewritten(text, pairs);
  const [reviewer, ben] = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc })]);
  await ben.place("Signed:");
  await ben.type(" Ben", 30);
  const caret = await ben.point();

  const { x, y } = await reviewer.point("eight percent");
  await reviewer.page.mouse.click(x, y);
  await reviewer.button(/^Review “Favour the Owner”/).click();
  await reviewer.shows("twoeight percent", ".cm-content");
  await reviewer.page.getByRole("radio", { name: "After revert" }).check();
  await reviewer.shows("interest at two percent", ".cm-content");
  await reviewer.button("Take back 6 changes").click();

  await world.agreeOn(text.replace("Signed:", "Signed: Ben"), doc, [reviewer, ben]);
  await expect.poll(() => ben.point()).toEqual(caret);
  await reviewer.shows("Took back 6 changes by drafter", ".receipt");
  expect(await reviewer.page.locator("body").innerText()).not.toMatch(/[0-9a-f]{16}/);
  await ben.type(" Okri");
  await reviewer.button("Undo").click();
  await world.agreeOn(replaced(text, pairs).replace("Signed:", "Signed: Ben Okri"), doc, [reviewer, ben]);
});

test("a tangled revert has one effect and one report, tells the agent, and marks places until settled", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", CONTRACT);
  const run = await world.cluster.author("drafter", "agent", 2).open(doc, "Favour the Owner");
  for (const [find, replace] of REWRITE) await run.replace(find, replace);
  const tabs = await Promise.all([
    world.open("Ana", 0, { doc }),
    world.open("Ben", 1, { doc }),
    world.open("Cleo", 2, { doc }),
  ]);
  const [ana, ben, cleo] = tabs;
  await cleo.place("60", "select");
  await cleo.type("45");
  await cleo.place("waives every");
  await cleo.type(" single");
  await expect.poll(() => ana.text()).toContain("every single other");

  for (const tab of [ana, ben]) await tab.button(/^drafter Agent Working/).click();
  const buttons = [ana, ben].map((tab) => tab.button("Take back 4 changes, keep 2 places"));
  for (const button of buttons) await button.waitFor();
  // Both are pressed before either page can hear of the other's revert.
  const handles = await Promise.all(buttons.map((button) => button.elementHandle()));
  await Promise.all(handles.map((handle) => handle.evaluate((button: HTMLElement) => button.click())));

  const reverted = replaced(CONTRACT, [
    ["30 days", "45 days"],
    ["or fraud.", "or fraud. single"],
  ]);
  await world.agreeOn(reverted, doc, tabs);
  await expect(run.replace("noon", "dusk")).rejects.toMatchObject({ code: "run_reverted" });
  for (const tab of tabs) {
    await tab.shows(
      /Cleo wrote over “60”, so “30” does not come back[^]*Cleo wrote “ ?single ?”/,
      "[aria-label='Places to settle']",
    );
    await tab.shows(/single\s*Stranded/, ".cm-content");
  }

  await cleo.page.locator(".kept-card", { hasText: "Stranded" }).getByRole("button", { name: "Remove it" }).click();
  await world.agreeOn(CONTRACT.replace("30 days", "45 days"), doc, tabs);
  await ana.page
    .locator(".kept-card", { hasText: "Overwritten" })
    .getByRole("button", { name: "Put the original back" })
    .click();
  await world.agreeOn(CONTRACT, doc, tabs);
  for (const tab of tabs) await expect.poll(() => tab.page.locator(".kept-label, .kept-card").count()).toBe(0);
});

test("on a phone the kept places can be read before a revert, and a double tap settles only one", async () => {
  const { doc } = await rewritten();
  await world.cluster.author("Ben").rewrite(doc, "Correct", [
    ["60", "45"],
    ["eight", "five"],
  ]);
  const ana = await world.open("Ana", 0, { doc });
  await ana.page.setViewportSize({ width: 390, height: 700 });
  await ana.page.reload();
  await ana.button("Review panel").click();
  await ana.button(/^drafter Agent/).click();
  const card = ana.page.locator(".kept-card").first();
  await card.evaluate((card) => card.scrollIntoView());
  const [place, button] = await Promise.all([card.boundingBox(), ana.page.locator(".confirm").boundingBox()]);
  expect(place!.y + place!.height).toBeLessThanOrEqual(button!.y);

  await ana.button("Take back 3 changes, keep 2").click();
  // Each of these moves the button when it comes, and a tap at that moment is rightly refused.
  await ana.shows("2 places kept", ".receipt");
  await ana.shows(/2 places to settle[^]*Taken back/i);
  // The tap follows a scroll, and something in the panel that moves nothing changes meanwhile.
  await ana.page.locator(".receipt").evaluate((card) => void setInterval(() => card.appendChild(new Text()).remove()));
  // With options it is the real pointer, which does not wait after its scroll.
  await ana.button("Put the original back").first().click({ button: "left" });
  await ana.shows(/1 place kept[^]*“two” does not come back/, ".receipt");
  await ana.shows(/1 place to settle/i);
  await ana.button("Put the original back").dispatchEvent("click", { detail: 2 });
  await ana.button("Leave it").click();
  await ana.shows("No places are left to settle", ".receipt");
  await world.agreeOn(CONTRACT.replace("two percent", "five percent"), doc, [ana]);
});

test("a peer that cannot reach a running agent's peer says so, and changes nothing until told to", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", CONTRACT);
  const run = await world.cluster.author("drafter", "agent", 2).open(doc, "Favour the Owner");
  await run.replace("two percent", "eight percent");
  const ana = await world.open("Ana", 0, { doc, run: run.id });
  await expect.poll(() => ana.text()).toContain("eight percent");
  world.cluster.signal(2, "SIGKILL");
  await ana.button("Take back 1 change").click();
  await ana.shows("Nothing was changed", ".refusal");
  await world.agreeOn(CONTRACT.replace("two percent", "eight percent"), doc, [ana], [0, 1]);
  await ana.button(/^Take it back now/).click();
  await world.agreeOn(CONTRACT, doc, [ana], [0, 1]);
});

test("one change or one clause can be taken back alone, and history shows the document as it was", async () => {
  const { doc, run } = await rewritten();
  const ana = await world.open("Ana", 0, { doc, run });
  await ana.shows(/3\s+Charges\s+3[^]*4\s+Liability\s+2/, ".outline");
  await ana.page
    .locator(".changes li", { hasText: "eight" })
    .getByRole("button", { name: "Take back this change" })
    .click();
  const first = REWRITTEN.replace("eight", "two");
  await world.agreeOn(first, doc, [ana]);
  await ana.button("Take back clause 4 Liability").click();
  await world.agreeOn(replaced(CONTRACT, [REWRITE[0]!, REWRITE[2]!]), doc, [ana]);
  await ana.button("Take back 2 changes").waitFor();

  await ana.press("Escape");
  await ana.page.getByRole("radio", { name: "History" }).check();
  const oldest = ana.page.locator(".panel-body li.card").nth(1);
  await oldest.getByText("What it removed and restored").click();
  await expect.poll(() => oldest.innerText()).toMatch(/Ana took back part of a run by drafter[^]*eight[^]*two/);
  await oldest.getByRole("button", { name: "Show as it was" }).click();
  const past = ana.page.getByRole("textbox", { name: "Earlier text" });
  expect(await past.evaluate((content: Content) => content.cmTile.view.state.doc.toString())).toBe(first);
});

test("an author is taken back across documents, and that can be undone", async () => {
  const docs = [(await rewritten()).doc, (await rewritten()).doc];
  const ana = await world.open("Ana", 1, { page: "sweep" });
  await ana.page.getByLabel("Author").fill("drafter");
  await ana.button("Preview").click();
  await ana.button("Take back 2 runs in 2 documents").click();
  await ana.shows("Taken back in 2 of 2 documents");
  for (const doc of docs) await world.agreeOn(CONTRACT, doc, []);
  await ana.page.reload();
  await ana.button("Undo in all documents").click();
  await ana.shows("Restored in 2 of 2 documents");
  for (const doc of docs) await world.agreeOn(REWRITTEN, doc, []);
});

test("a sweep asks about the work that it is unsure of", async () => {
  const { doc } = await rewritten();
  // An earlier release's name for a sweep of the drafter, which has no record of what it saw.
  const ana = await world.open("Ana", 1, {
    page: "sweep",
    sweep: "s1AAECAwQFBgcICQoLDA0ODwdkcmFmdGVyAP___________wEBAA",
  });
  await ana.shows("Favour the Owner");
  await ana.button("Take it all back").click();
  await ana.shows("Taken back in 1 of 1 document");
  await world.agreeOn(CONTRACT, doc, []);
  expect(await ana.button("Leave it all").count()).toBe(0);
});

test("an agent's card is not buried by later typing, and a reader can preview it but change nothing", async () => {
  const { doc } = await rewritten();
  const ben = world.cluster.author("Ben");
  for (let later = 0; later < 40; later++) await ben.rewrite(doc, "Note", [["Wales", "Wales!"]]);
  const reader = await world.open("Rita", 1, { token: world.cluster.token("Rita", "person", "--read-only") });
  await reader.page.getByRole("link", { name: /^Hire/ }).click();
  await reader.button(/^drafter Agent/).click();
  await reader.shows("twoeight percent", ".cm-content");
  expect(await reader.button(/^Take back/).count()).toBe(0);
  await reader.place("Wales");
  await reader.type("no");
  await world.agreeOn(REWRITTEN.replace("Wales", `Wales${"!".repeat(40)}`), doc, [reader]);
});
