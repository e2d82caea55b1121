// Keys go where the user last put the caret, and every character that she typed shows.

import { expect, test } from "vitest";
import { type Tab, World } from "./browser";
import { inspect } from "./inspect";

const world = World.forEachTest();

async function opened(text: string, title = "Hire") {
  const doc = await world.cluster.author("Ines").create(title, text);
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc }, true)]);
  ana.network.delayMs = 100;
  return { ana, ben, agreeOn: (text: string) => world.agreeOn(text, doc, [ana, ben]) };
}

test("writing-1: a caret or a selection goes with the word that a colleague retypes", async () => {
  let text = "Pay in 30 now.\nThe Supplier acts.\nUp to 20 hours.\nFee 90 net.";
  const { ana, ben, agreeOn } = await opened(text);
  for (const [word, how, theirs, hers, result] of [
    ["30", "after", "45", " days", "45 days"],
    ["Supplier", "after", "Our Firm", " then", "Our Firm then"],
    ["20", "select", "15", "60", "60"],
    ["90", "after", "905", " euros", "905 euros"],
  ] as const) {
    await ana.place(word, how);
    const kept = theirs.startsWith(word) ? word.length : 0;
    await ben.place(word, kept ? "after" : "select");
    for (let typed = kept + 1; typed <= theirs.length; typed++) {
      await ben.type(theirs[typed - 1]!);
      await agreeOn(text.replace(word, theirs.slice(0, typed)));
    }
    await ana.type(hers);
    await agreeOn((text = text.replace(word, result)));
  }
});

test("writing-1: keys that begin while a colleague is retyping the word follow all of it", async () => {
  let text = "The Supplier acts.\nThe Supplier pays.";
  const { ana, ben, agreeOn } = await opened(text);
  // Both ways round, since the names of the two runs decide a tie.
  for (const [typist, colleague] of [
    [ana, ben],
    [ben, ana],
  ] as const) {
    // The clock stands still, or a busy machine's pause would end the colleague's word.
    await typist.page.evaluate(() => {
      const now = performance.now();
      performance.now = () => now;
    });
    await typist.place("Supplier");
    await colleague.place("Supplier", "select");
    await colleague.type("V");
    await colleague.saved();
    await typist.page.waitForTimeout(300);
    await typist.network.setDown(true);
    await Promise.all([colleague.type("endor"), typist.type(" promptly")]);
    await typist.network.setDown(false);
    await agreeOn((text = text.replace("Supplier", "Vendor promptly")));
  }
});

test("writing-7: after a dialog or a switch in the bar, keys go on in the text", async () => {
  const { ana, agreeOn } = await opened("Pay now.");
  const closed = () => ana.page.locator("dialog[open]").waitFor({ state: "detached" });
  await ana.place("Pay");
  await ana.button("Hire").click();
  await ana.type("Acme MSA\n");
  await closed();
  await ana.type(" us");
  await ana.button("Share").click();
  await ana.press("Escape");
  await ana.type(" all");
  await ana.button("More").click();
  await ana.button("Rename").click();
  await ana.button("Cancel").click();
  await ana.type(" of");
  await ana.page.getByText("Colour by author").first().click();
  await ana.type(" it");
  await agreeOn("Pay us all of it now.");
});

test("writing-8: the home page and Back keep the caret, the scroll and Ctrl-Z", async () => {
  const text = Array.from({ length: 300 }, (_, n) => `Clause ${n} ends.`).join("\n\n");
  const { ana, agreeOn } = await opened(text);
  await ana.place("Clause 200");
  await ana.typeOneStep(" now");
  await agreeOn(text.replace("200", "200 now"));
  const { y } = await ana.point();
  await ana.goHomeAndBack();
  await expect.poll(async () => Math.abs((await ana.point()).y - y)).toBeLessThan(30);
  await ana.typeOneStep(" truly");
  await agreeOn(text.replace("200", "200 now truly"));
  for (let times = 0; times < 2; times++) await ana.press("Control+z");
  await agreeOn(text);
});

test("writing-2, 3: citations, formulas and blanks show as they were typed or pasted", async () => {
  const lines = [
    'at [4](b) and [Name](the "Buyer") or [Party](ies)',
    "L*W*H, Rate*Hours*Uplift, rate*hours*days, a*b and (c)*d",
    "Dated __/__/2027, the __th day of 20__, at __:__ on __.__.2027",
    "[___] days and [___] months, [__] or [_], ($___) per month and (___%)",
  ].join("\n");
  const { ana, ben, agreeOn } = await opened("");
  await ana.type(`${lines}\n`);
  await ana.paste(lines);
  await ana.place("[___");
  await ana.type("30");
  await agreeOn(await ana.text());
  for (const tab of [ana, ben]) expect(await tab.seen()).toBe(`${lines.replace("[___", "[___30")}\n${lines}`);
});

test.fails("word3-5: italics before a digit and a link to a path show without their signs", async () => {
  const typed = "On [date](dd/mm/yyyy) [Buyer](and/or) pays rate*12*uplift.";
  const { ana } = await opened(`*Note*1, *at rate*12 a year*, [terms](docs/terms), [License](LICENSE)\n${typed}`);
  await expect.poll(() => ana.seen()).toBe(`Note1, at rate*12 a year, terms, License\n${typed}`);
});

test("writing-4: a long cell wraps under its heading, and clicks, arrows and Tab find their cells", async () => {
  const table =
    "| Service | Unit | Fee |\n| --- | --- | ---: |\n| Support and maintenance outside business hours | per month | $250 |";
  const { ana, agreeOn } = await opened("");
  await ana.type(`${table}\nEnd.`);
  const [fee, sum, hours] = [await ana.point("Fee"), await ana.point("$250"), await ana.point("hours")];
  expect(Math.abs(fee.x - sum.x)).toBeLessThan(10);
  await inspect(ana, "table");
  await ana.page.mouse.click(hours.x, hours.y);
  for (const key of ["1", "Tab", "2", "Tab", "3", "ArrowUp", "4", "Shift+Tab", "5"]) await ana.press(key);
  await ana.page.mouse.click(sum.x + 120, hours.y);
  await ana.type("6");
  await ana.press("End");
  await ana.type("\nNet.");
  const typed = table.replace("hours", "ho1urs").replace("month", "month2").replace("250", "25036");
  await agreeOn(`${typed.replace("Fee", "Fee4").replace("Unit", "Unit5")}\nNet.\nEnd.`);
});

test("writing-10: Replace all keeps capitals and styles", async () => {
  const text =
    'THE SUPPLIER IS NOT LIABLE, nor any other supplier (the "**Supplier**"). So the **Supplier** shall pay.';
  const { ana, agreeOn } = await opened(text);
  await ana.press("Control+f");
  for (const [find, replace] of [
    ['"Supplier"', '"Vendor"'],
    ["the Supplier shall", "the Vendor must"],
    ["Supplier", "Vendor"],
  ]) {
    await ana.page.getByRole("textbox", { name: "Find" }).fill(find!);
    await ana.page.getByRole("textbox", { name: "Replace" }).fill(replace!);
    await ana.button(/^replace all$/i).click();
  }
  await agreeOn('THE VENDOR IS NOT LIABLE, nor any other vendor (the "**Vendor**"). So the **Vendor** must pay.');
});

test("writing-9, 15: a long title covers no button, and Back keeps a search", async () => {
  const { ana } = await opened("Pay.", "Master Services Agreement - Acme Ltd and its Affiliates");
  await ana.page.setViewportSize({ width: 1024, height: 800 });
  const [share, more] = await Promise.all(["Share", "More"].map((name) => ana.button(name).boundingBox()));
  expect(share!.x + share!.width).toBeLessThanOrEqual(more!.x);
  await ana.goHome();
  await ana.page.getByRole("searchbox").click();
  await ana.type("Acme Ltd");
  await ana.shows(/1 match/i);
  await ana.page.getByRole("link", { name: /Acme/ }).click();
  await ana.saved();
  await ana.page.goBack();
  await ana.shows(/1 match/i);
});

test("a text file's stars and underscores are characters like any other", async () => {
  const ana = await world.open("Ana", 0);
  await ana.upload(["Terms.txt", "# 1 **Fees** and _rates_"]);
  await ana.place("_rates_");
  await ana.type(" *apply*");
  expect(await ana.seen()).toBe("# 1 **Fees** and _rates_ *apply*");
});

test("writing-1: keys that cross with a colleague's last letters follow that word", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", "The .\nOur .");
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  const type = (tab: Tab, after: string, keys: string) => tab.place(after).then(() => tab.type(keys));
  // Both ways round, since the names of the two runs decide a tie.
  await Promise.all([type(ben, "The ", "Ven"), type(ana, "Our ", "Buy")]);
  await world.agreeOn("The Ven.\nOur Buy.", doc, [ana, ben]);
  await ana.network.setDown(true);
  await Promise.all([type(ben, "Ven", "dor"), type(ana, "Buy", "er")]);
  await Promise.all([type(ana, "Ven", " acts"), type(ben, "Buy", " pays")]);
  await ana.network.setDown(false);
  const wanted = "The Vendor acts.\nOur Buyer pays.";
  await expect.poll(async () => (await ana.text()).length).toBeGreaterThanOrEqual(wanted.length);
  expect(await ana.text()).toBe(wanted);
});
