// The preview of the other side's file.

import { expect, test } from "vitest";
import { World } from "./browser";
import { drop, openWord, sentTo, withBody } from "./docx";

const world = World.forEachTest();

test("wordui-4: the preview of a reply says which changes were not tracked", async () => {
  const { ana } = await openWord(world);
  const added = `</w:t></w:r><w:ins w:id="90" w:author="Tom Tern"><w:r><w:t>!</w:t></w:r></w:ins><w:r><w:t>`;
  const reply = (xml: string) => xml.replace(">900<", ">700<").replace("Slings are extra", `$&${added}`);
  await drop(ana, "Reply.docx", withBody(await sentTo(ana, "Tern"), reply));
  await expect
    .poll(() => ana.page.locator("dialog .changes li").allTextContents())
    .toEqual([expect.stringMatching(/![^]*Tracked by Tom Tern$/), expect.stringMatching(/700[^]*Not tracked $/)]);
});

test("clients-r6: a second reply is brought back only as it was shown for its sender", async () => {
  const { ana, ben, doc, text } = await openWord(world);
  const sent = await sentTo(ana, "Tern");
  const reply = (days: string, old: string, words: string) =>
    withBody(sent, (xml) => xml.replace("30 days", days).replace(old, words));
  const docx = reply("60 days", "extra", "free").toString("base64");
  await world.cluster.author("Ana").client.write(`/docs/${doc}/imports`, { docx, from: "Tern" });
  await drop(ana, "Second.docx", reply("90 days", ">900<", ">700<"));
  const base = await ana.page.locator("dialog option", { hasText: /sent/i }).getAttribute("value");
  await ana.page.locator("dialog select").selectOption(base);
  await ana.shows(/2 changes/i, "dialog");
  // The name and the Enter come together, before the preview can follow.
  await ana.page.getByRole("textbox", { name: "From" }).evaluate((from: HTMLInputElement) => {
    Object.assign(from, { value: "Tern" }).dispatchEvent(new Event("input"));
    from.form!.requestSubmit();
  });
  await ana.shows("Nothing was brought back yet", "dialog");
  await ana.shows("free", "dialog .offers");
  await world.agreeOn(text.replace("30", "60").replace("extra", "free"), doc, [ana, ben]);
  await ana.button("Bring it back").click();
  await world.agreeOn(text.replace("900", "700").replace("30", "90"), doc, [ana, ben]);
});

test("a passage that the other side has changed says so, and does not name whoever brought their file in", async () => {
  const { ana, ben, doc } = await openWord(world);
  const run = await world.cluster.author("drafter", "agent").rewrite(doc, "Lengthen", [["30", "60"]]);
  await ana.shows("60 days", ".cm-content");
  const docx = withBody(await sentTo(ana, "Tern"), (xml) => xml.replace(/(?<=>[^<]*)60/, "90")).toString("base64");
  await world.cluster.author("Ana").client.write(`/docs/${doc}/imports`, { docx, from: "Tern" });
  await ben.page.goto(`${ben.page.url()}&run=${run}`);
  await ben.shows("the other side's “90”", ".panel-body");
  expect(await ben.page.locator(".panel-body").innerText()).not.toContain("Ana");
});
