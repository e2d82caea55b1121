// A Word file comes in, is drawn and edited as a contract, goes out as a redline, and comes back.

import { readFile } from "node:fs/promises";
import { expect, test } from "vitest";
import { type Content, type Tab, World } from "./browser";
import { downloaded, drop, HIRE, nameSender, openWord, partsOf, sentTo, withBody, zipped } from "./docx";
import { inspect } from "./inspect";
import { generator, pick, SEED } from "./seeded";

const world = World.forEachTest();

const opened = () => openWord(world);

const numbers = ({ page }: Tab) =>
  expect.poll(() =>
    page.locator("[data-number]").evaluateAll((all) => all.map(({ dataset }) => dataset.number).join(" ")),
  );

test("numbers and references follow a new clause and a moved one, and stars are text", async () => {
  const { doc, ana, ben, text } = await opened();
  await numbers(ben).toBe("1. 2. 2.1 3. 4.");
  await inspect(ben, "word");
  await ana.place("crane.");
  await ana.type("\nDelivery. By noon.");
  await numbers(ben).toBe("1. 2. 3. 3.1 4. 5.");
  await ben.shows(/a \*\*large\*\* crane[^]*Clause 3 outlasts/, ".cm-content");
  await ana.shows("Clause 3 outlasts", ".cm-content");
  const term = "Term. Clause \uFFFC outlasts the hire.\n";
  await ana.place(term, "select");
  await ana.press("Control+x");
  await ana.press("Control+Home");
  await ana.press("Control+v");
  await ben.shows(/^Term. Clause 4 outlasts/, ".cm-content");
  await ana.press("Control+v");
  const rest = text.replace(term, "").replace("crane.", "crane.\nDelivery. By noon.");
  await world.agreeOn(term + term.replace("\uFFFC", "3") + rest, doc, [ana, ben]);
});

test("an edit that no Word file can say is left out, and typing goes on", async () => {
  const { doc, ana, ben, text } = await opened();
  await ana.place("Eng");
  await ana.type("x");
  await ana.shows("locked in the Word file", ".notices");
  await ana.place("Signed by both.");
  await ana.type(" Today.");
  await world.agreeOn(text.replace("both.", "both. Today."), doc, [ana, ben]);
  await ana.saved();
});

test("a click, an arrow and Tab find their place in a table, and no key joins two cells", async () => {
  const { doc, ana, ben, text } = await opened();
  const click = async (after: string) => {
    const box = await ana.content.evaluate(
      ({ cmTile: { view } }: Content, at) => ({ ...view.coordsAtPos(at, -1)! }),
      (await ana.text()).indexOf(after) + after.length,
    );
    await ana.page.mouse.click(box.left, (box.top + box.bottom) / 2);
  };
  const keys = async (...all: string[]) => {
    for (const key of all) await ana.press(key);
  };
  await click("the works");
  await keys(
    "1",
    "ArrowDown",
    "End",
    "2",
    "Tab",
    "Home",
    "Backspace",
    "$",
    "End",
    "Delete",
    "Tab",
    "n",
    "o",
    "ArrowUp",
    "End",
    "s",
    "Shift+Tab",
    "3",
  );
  await click("$900");
  await keys("Enter", "4", "ArrowDown", "Home", "Backspace", "5");
  const typed = text
    .replace("works\nSlings are extra\n900\n\n", "works1\nSlings are extra2\n$900\n4\nno\n5")
    .replace("Rate\nNote", "Rate3\nNotes");
  await world.agreeOn(typed, doc, [ana, ben]);
  await ana.place("em\nRate3\nNo", "select");
  await keys("6");
  await world.agreeOn(typed.replace("em\nRate3\nNo", "6\n\n"), doc, [ana, ben]);
  expect(await ben.page.locator(".word-cell").count()).toBe(6);
});

test("a row that starts late has its cells under their headings", async () => {
  const parts = partsOf(HIRE);
  const late =
    '<w:tr><w:trPr><w:gridBefore w:val="1"/></w:trPr><w:tc><w:p><w:r><w:t>950</w:t></w:r></w:p></w:tc></w:tr>';
  parts["word/document.xml"] = parts["word/document.xml"]!.replace("</w:tbl>", `${late}</w:tbl>`);
  const { ana } = await openWord(world, { file: zipped(parts) });
  const box = async (hasText: string) => (await ana.page.locator(".word-cell", { hasText }).boundingBox())!;
  const [heading, value] = [await box("Rate"), await box("950")];
  expect(Math.abs(value.x - heading.x) + Math.abs(value.width - heading.width)).toBeLessThan(3);
});

test("any clicks and keys leave the table its cells, and each letter lands at the caret", async () => {
  const [{ doc, ana, ben }, random] = [await opened(), generator(SEED)];
  const keys = [
    "x",
    "x",
    "Enter",
    "Shift+Enter",
    "Backspace",
    "Backspace",
    "Delete",
    "Control+Backspace",
    "Home",
    "End",
    "ArrowUp",
    "ArrowDown",
    "ArrowLeft",
    "ArrowRight",
    "Shift+ArrowRight",
  ];
  const selection = () =>
    ben.content.evaluate(({ cmTile: { view } }: Content) => [
      view.state.selection.main.from,
      view.state.selection.main.to,
    ]);
  for (let step = 0; step < Number(process.env.STEPS ?? 150); step++) {
    const box = (await ben.page.locator(".word-cell").nth(random(6)).boundingBox())!;
    if (step % 5 === 0)
      await ben.page.mouse.click(box.x + random(box.width), Math.min(box.y + random(box.height), 880));
    const [key, before, [from, to]] = [pick(random, keys), await ben.text(), await selection()];
    await ben.press(key);
    const isLocked = before.indexOf("England") < to! && from! < before.indexOf("England") + 7;
    if (key === "x" && from === to && !isLocked)
      expect(await ben.text(), `step ${step}`).toBe(before.slice(0, from) + key + before.slice(to));
    expect(await ben.page.locator(".word-cell").count(), `step ${step}`).toBe(6);
  }
  await ben.saved();
  await world.agreeOn(await ben.text(), doc, [ana, ben]);
  await expect
    .poll(() => ana.page.locator(".word-cell").allInnerTexts())
    .toEqual(await ben.page.locator(".word-cell").allInnerTexts());
});

test("a redline goes out without an internal comment, and their silent edit comes back as a run that can be taken back", async () => {
  const { doc, ana, ben, text } = await opened();
  await world.cluster.author("drafter", "agent").rewrite(doc, "Lengthen", [["30", "60"]]);
  await ana.shows("60 days", ".cm-content");
  await ana.place("60", "select");
  await ana.press("Control+Alt+m");
  await ana.page.getByRole("textbox", { name: "Comment", exact: true }).fill("We would settle for less.");
  await ana.press("Control+Enter");
  await ben.shows("settle for less", ".thread");
  await ana.button("Send").click();
  await ana.page.getByLabel("Form").selectOption("original");
  await ana.page.getByRole("textbox", { name: /^To/ }).fill("Tern Ltd");
  await ana.page.locator(".warnings li").first().waitFor();
  await inspect(ana, "sending");
  const [download] = await Promise.all([ana.page.waitForEvent("download"), ana.button("Download").click()]);
  const parts = partsOf(await readFile(await download.path()));
  expect(parts["word/document.xml"]).toMatch(/<w:ins [^]*60/);
  expect(JSON.stringify(parts)).not.toMatch(/settle for less|drafter/);

  await ben.place("Signed by both");
  await ben.type(" parties");
  await drop(
    ana,
    "Reply.docx",
    zipped({ ...parts, "word/document.xml": parts["word/document.xml"]!.replace(">900<", ">700<") }),
  );
  await ana.shows(/1 change, 0 new/i, "dialog");
  await ana.page.getByLabel("From").fill("Tern Ltd");
  await inspect(ana, "reply");
  await ana.button("Bring it back").click();
  const ours = text.replace("30", "60").replace("both", "both parties");
  await world.agreeOn(ours.replace("900", "700"), doc, [ana, ben]);
  await ana.page.getByRole("radio", { name: "Versions" }).check();
  await ana.page.locator(".card", { hasText: "Sent to Tern Ltd" }).getByText("Compare").click();
  await ana.shows(/700[^]*Tern Ltd \(outside\)/, ".changes");
  expect(await ana.page.locator(".changes").innerText()).not.toContain("Ana");
  await ben.button(/^Tern Ltd Outside.*did not show these/).click();
  await ben.button("Take back 1 change").waitFor();
  await inspect(ben, "their-run");
  await ben.button("Take back 1 change").click();
  await world.agreeOn(ours, doc, [ana, ben]);
  await ana.page.getByRole("radio", { name: "History" }).check();
  await ana.shows("Ben took back a run by Tern Ltd (outside)", ".review");
});

test("wordui-4: the preview of a reply has every change, whole", async () => {
  const lines = Array.from(
    { length: 210 },
    (_, n) => `<w:p><w:r><w:t>Item ${n} is for the Supplier to deliver.</w:t></w:r></w:p>`,
  );
  const { ana } = await openWord(world, {
    file: withBody(HIRE, (xml) => xml.replace("<w:sectPr", `${lines.join("")}$&`)),
  });
  const long = `${"It is so agreed. ".repeat(15)}The price doubles. ${"That is all. ".repeat(15)}`;
  const change = (xml: string) => xml.replaceAll("Supplier", "Vendor").replace("Signed by", `${long}$&`);
  await drop(ana, "Reply.docx", withBody(await sentTo(ana, "Tern"), change));
  await ana.shows(/211 changes[^]*The price doubles/i, "dialog");
  expect(await ana.page.locator("dialog .changes li").count()).toBe(211);
});

test("wordui-5: the reply to another contract is named as that", async () => {
  const { ana } = await opened();
  const reply = await sentTo(ana, "Tern");
  await ana.goHome();
  await drop(
    ana,
    "Other.docx",
    withBody(HIRE, (xml) => xml.replace("crane", "barge")),
  );
  await nameSender(ana);
  await ana.saved();
  await drop(ana, "Reply.docx", reply);
  await ana.shows("another document", "dialog");
});

test("wordui-9: a shared answer to a comment in an imported file goes out", async () => {
  const { doc, ana } = await opened();
  await world.cluster
    .author("Tess")
    .client.write(`/docs/${doc}/comments`, { find: "30 days", text: "Too long.", shared: true });
  await ana.shows("Too long.", ".margin");
  const theirs = await sentTo(ana, "Tern");
  await ana.goHome();
  await drop(ana, "Theirs.docx", theirs);
  await nameSender(ana);
  await ana.page.locator(".commented").click();
  await ana.page.getByRole("textbox", { name: "Reply" }).click();
  await ana.type("It is usual.");
  await ana.page.getByRole("checkbox", { name: "Shared" }).check();
  await ana.shows("This also shares the comment by", ".thread");
  await ana.button("Reply").click();
  await expect.poll(() => ana.page.locator(".said.shared").count()).toBe(2);
  await ana.button("Send").click();
  await ana.page.getByLabel("Form").selectOption("original");
  expect((await downloaded(ana))["word/comments.xml"]).toMatch(/Too long[^]*It is usual/);
});

test.runIf(process.env.DOCX)("a file of your own is drawn", async () => {
  for (const [index, path] of process.env.DOCX!.split(",").entries()) {
    const ana = await world.open("Ana", 0);
    await ana.upload([`${index}.docx`, await readFile(path)]);
    await nameSender(ana);
    await ana.page.locator(".word-line, .word-row").first().waitFor();
    await inspect(ana, `own-${index}`);
  }
});
