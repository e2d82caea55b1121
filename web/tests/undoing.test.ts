// Ctrl-Z and redo lose no typing, and the next keys land where they would on a fast line.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();
const UNDO = { key: "z", keyCode: 90, ctrlKey: true };
const REDO = { key: "y", keyCode: 89, ctrlKey: true };

async function opened(text: string) {
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  ana.network.delayMs = 150;
  return { doc, ana, ben, tabs: [ana, ben] };
}

test("editor-4: typing that was undone before it was sent can be redone after a colleague's edit", async () => {
  const { doc, ana, ben, tabs } = await opened("Start. End.");
  await ana.network.setDown(true);
  await ana.shows("Offline", ".save-state");
  await ana.place("End.");
  for (const sentence of [" One.", " Two."]) await ana.paste(sentence);
  for (let times = 0; times < 2; times++) await ana.press("Control+z");
  await ana.network.setDown(false);
  await ana.saved();
  await ana.press("Control+y");
  await ben.place("Start");
  await ben.type("s");
  await world.agreeOn("Starts. End. One.", doc, tabs);
  await ana.press("Control+y");
  await world.agreeOn("Starts. End. One. Two.", doc, tabs);
});

test("editor-4: an unsent correction of sent typing outlasts the undo and redo of both", async () => {
  const { doc, ana, tabs } = await opened("Pay.");
  await ana.place("Pay");
  await ana.paste(" in thirty days");
  await world.agreeOn("Pay in thirty days.", doc, tabs);
  await ana.saved();
  await ana.network.setDown(true);
  await ana.shows("Offline", ".save-state");
  await ana.place("thirty", "select");
  await ana.paste("sixty");
  await ana.press("Control+z");
  await ana.network.setDown(false);
  await ana.saved();
  for (const [keys, text] of [
    ["z", "Pay."],
    ["y", "Pay in thirty days."],
    ["y", "Pay in sixty days."],
  ]) {
    await ana.press(`Control+${keys}`);
    await world.agreeOn(text!, doc, tabs);
  }
});

test.for(["input.type", "input.paste"])("editor-8: %s right after an undo goes after what it restores", async (how) => {
  const { doc, ana, tabs } = await opened("Pay within 30 days.");
  await ana.place("30 days", "select");
  await ana.press("Backspace");
  await world.agreeOn("Pay within .", doc, tabs);
  await ana.saved();
  await ana.pressAndType([UNDO], " of the", how);
  await ana.type(" invoice date", 30);
  await world.agreeOn("Pay within 30 days of the invoice date.", doc, tabs);
});

test.for(["input.type", "input.paste"])("editor-8: %s right after a redo goes after what it restores", async (how) => {
  const { doc, ana, tabs } = await opened("Pay.");
  await ana.place("Pay");
  await ana.paste(" within 30 days");
  await world.agreeOn("Pay within 30 days.", doc, tabs);
  await ana.press("Control+z");
  await world.agreeOn("Pay.", doc, tabs);
  await ana.pressAndType([REDO], " net", how);
  await world.agreeOn("Pay within 30 days net.", doc, tabs);
});

test.for(["replace all", "Enter"])("editor-10: Ctrl-Z straight after %s in the find panel undoes it", async (how) => {
  const { doc, ana, tabs } = await opened("The Hirer pays.");
  await ana.press("Control+f");
  await ana.page.getByRole("textbox", { name: "Find" }).fill("Hirer");
  await ana.button("next").click();
  await ana.page.getByRole("textbox", { name: "Replace" }).fill("Buyer");
  await (how === "Enter" ? ana.press(how) : ana.button(how).click());
  await expect.poll(() => ana.text()).toBe("The Buyer pays.");
  await ana.press("Control+z");
  await world.agreeOn("The Hirer pays.", doc, tabs);
});

test("editor-8: a word composed right after an undo goes after what it restores", async () => {
  const { doc, ana, tabs } = await opened("Pay within 30 days.");
  await ana.place("30 days", "select");
  await ana.press("Backspace");
  await world.agreeOn("Pay within .", doc, tabs);
  await ana.saved();
  const ime = await ana.page.context().newCDPSession(ana.page);
  const compose = (text: string) =>
    ime.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
  ana.network.delayMs = 400;
  await ana.press("Control+z");
  await compose("い");
  await expect.poll(async () => (await world.cluster.texts(doc, [0]))[0]).toContain("30 days");
  await ana.page.waitForTimeout(1500);
  await compose("いない");
  await ime.send("Input.insertText", { text: "以内" });
  await ana.type("!");
  await world.agreeOn("Pay within 30 days以内!.", doc, tabs);
});

test.for([1, 2])(
  "a redo that is pressed before Ctrl-Z of a paste is answered brings it back (%i of each)",
  async (times) => {
    const [fees, term, law] = ["1. Fees. Pay within 30 days.\n", "2. Term. The term is one year.\n", "3. Law. Ohio.\n"];
    const { doc, ana, tabs } = await opened(fees + term + law);
    await ana.place(term, "select");
    await ana.press("Control+x");
    await ana.place(law);
    await ana.press("Control+v");
    await world.agreeOn(fees + law + term, doc, tabs);
    await ana.saved();
    for (const key of ["Control+z", "Control+y"]) for (let time = 0; time < times; time++) await ana.press(key);
    await ana.place("Fees");
    await ana.type("!");
    await world.agreeOn(fees.replace("Fees", "Fees!") + law + term, doc, tabs);
  },
);

test("writing-13: Ctrl-Z and redo within bold that was typed give back the sentence", async () => {
  const { doc, ana, tabs } = await opened("Fees. ");
  await ana.place("Fees. ");
  await ana.typeOneStep("The **Service");
  await ana.page.waitForTimeout(1500);
  await ana.typeOneStep(" Fees** are due.");
  await world.agreeOn("Fees. The **Service Fees** are due.", doc, tabs);
  await ana.press("Control+z");
  await world.agreeOn("Fees. The **Service", doc, tabs);
  await ana.press("Control+Shift+Z");
  await world.agreeOn("Fees. The **Service Fees** are due.", doc, tabs);
});

test.for([
  ["Fees", "Start.", "Start. The **Fees** apply."],
  ["Start. The Fees", "**Start.**", "**Start. The Fees** apply."],
])("writing-5: Ctrl-Z and redo keep a colleague's bold on %j, and show no star", async ([bold, undone, redone]) => {
  const { doc, ana, ben, tabs } = await opened("Start.");
  await ana.place("Start.");
  await ana.typeOneStep(" The Fees apply.");
  await world.agreeOn("Start. The Fees apply.", doc, tabs);
  await ben.place(bold!, "select");
  await ben.press("Control+b");
  for (let times = 0; times < 2; times++) {
    await world.agreeOn(redone!, doc, tabs);
    await ana.press("Control+z");
    await world.agreeOn(undone!, doc, tabs);
    await ana.press("Control+y");
  }
  await world.agreeOn(redone!, doc, tabs);
});

test("writing-5: a redo of bold shows no star after a colleague has typed behind its word", async () => {
  const { doc, ana, ben, tabs } = await opened("The Fees");
  await ana.place("Fees", "select");
  await ana.press("Control+b");
  await world.agreeOn("The **Fees**", doc, tabs);
  await ana.press("Control+z");
  await world.agreeOn("The Fees", doc, tabs);
  await ben.place("Fees");
  await ben.type(" due ");
  await world.agreeOn("The Fees due ", doc, tabs);
  for (let times = 0; times < 2; times++) {
    await ana.press("Control+y");
    await world.agreeOn("The **Fees** due ", doc, tabs);
    await ana.press("Control+z");
    await world.agreeOn("The Fees due ", doc, tabs);
  }
});
