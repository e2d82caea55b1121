// A dropped Word file goes back whole to the party that sent it, and its placeholders show as they go out.

import { expect, test } from "vitest";
import { World } from "./browser";
import { downloaded, drop, HIRE, openWord, partsOf, sentTo, withBody } from "./docx";
import { inspect } from "./inspect";

const world = World.forEachTest();

const TEMPLATE = withBody(HIRE, (xml) =>
  xml.replace(
    "<w:sectPr/>",
    `<w:p><w:bookmarkStart w:id="77" w:name="TheirTerms"/><w:r><w:rPr><w:highlight w:val="yellow"/></w:rPr><w:t>{terms}</w:t></w:r><w:bookmarkEnd w:id="77"/></w:p><w:sectPr/>`,
  ),
);
const bodyOf = (file: Buffer) => partsOf(file)["word/document.xml"]!;

test("only its sender gets a file back whole, and Send says so", async () => {
  const { ana } = await openWord(world, { file: TEMPLATE, from: "Tern" });
  expect(bodyOf(await sentTo(ana, "Tern"))).toContain("TheirTerms");
  await ana.page.getByRole("dialog").waitFor({ state: "detached" });
  await ana.button("Send").click();
  await ana.shows("Unless the first file came from them", "dialog");
  await ana.shows("sent to Tern", "dialog select");
  await ana.page.getByRole("combobox", { name: "Form" }).selectOption("");
  await ana.page.getByRole("textbox", { name: /^To/ }).fill("Gull");
  expect((await downloaded(ana))["word/document.xml"]).not.toContain("TheirTerms");
  await ana.shows("did not come from them", ".notices");
});

test("nothing is imported until the question is answered", async () => {
  const ana = await world.open("Ana", 0, {});
  await ana.shows("No documents yet");
  await drop(ana, "Hire.docx", HIRE);
  await ana.shows("Who sent this?", "dialog");
  await inspect(ana, "sender");
  await ana.button("Cancel").click();
  await ana.page.reload();
  await ana.shows("No documents yet");
});

test("a placeholder is highlighted until it is filled, here and in the file", async () => {
  const { ana } = await openWord(world, { file: TEMPLATE });
  await ana.shows("{terms}", ".word-highlighted");
  await ana.place("{terms}", "select");
  await ana.type("Net 30");
  await ana.saved();
  await expect.poll(() => ana.page.locator(".word-highlighted").count()).toBe(0);
  expect(bodyOf(await sentTo(ana, "Tern"))).not.toContain("w:highlight");
});

test("a sender who was not named at the import can be named in Send", async () => {
  const { ana } = await openWord(world, { file: TEMPLATE });
  await ana.button("Send").click();
  await ana.page.getByRole("textbox", { name: /^To/ }).fill("Tern");
  await ana.button("Record that the first file came from Tern").click();
  await ana.shows("The first file came from Tern.", "dialog");
  await inspect(ana, "late-sender");
  expect((await downloaded(ana))["word/document.xml"]).toContain("TheirTerms");
});

test("a second try at sending a redline still tracks the changes of the first", async () => {
  const { doc, ana } = await openWord(world, { from: "Tern" });
  const ben = world.cluster.author("Ben");
  await ben.rewrite(doc, "Lengthen", [["30", "60"]]);
  await ana.shows("60 days", ".cm-content");
  await sentTo(ana, "Tern");
  await ana.page.getByRole("dialog").waitFor({ state: "detached" });
  await ben.rewrite(doc, "Mend", [["Signed by", "Sealed by"]]);
  await ana.shows("Sealed by", ".cm-content");
  expect(bodyOf(await sentTo(ana, "Tern"))).toMatch(/<w:ins [^]*?>60<[^]*<w:ins [^]*?>Sealed</);
});
