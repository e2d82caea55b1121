// A cut and paste of whole sentences or lines is a move, so a revert finds an agent's words in it.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();
const TEXT =
  "1. Fees. The buyer pays. It pays soon.\n\n2. Term. It lasts for one year. It then renews.\n\n3. Law. It is English.\n";
const BOLD = TEXT.replace("It lasts for one year. It then renews.", "**$&**");
const SENTENCE = "It lasts for ten whole decades. ";

/** Without `to`, all is cut and pasted back. */
async function afterRevert(text: string, cut?: string, to?: string): Promise<string> {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Hire", text);
  const run = await cluster.author("Bot", "agent").rewrite(doc, "Term", [["one year", "ten whole decades"]]);
  const ana = await world.open("Ana", 0, { doc });
  await ana.place(cut ?? "decades", "select");
  if (!cut) await ana.press("Control+a");
  await ana.press("Control+x");
  if (to) await ana.place(to);
  await ana.press("Control+v");
  await world.agreeOn(await ana.text(), doc, [ana]);
  await cluster.author("Rae").client.write(`/docs/${doc}/reverts`, { run });
  const [now] = await cluster.texts(doc, [0]);
  return now!;
}

test("a plain sentence", async () => {
  expect(await afterRevert(TEXT, SENTENCE, "The buyer pays. ")).toContain("one year");
});

test("the first sentence of a bold passage", async () => {
  expect(await afterRevert(BOLD, SENTENCE, "The buyer pays. ")).toContain("pays. **It lasts for one year.** It pays");
});

test("the last sentence of an italic passage, with its space", async () => {
  const text = TEXT.replace("Term. It lasts for one year.", "_$&_");
  expect(await afterRevert(text, ` ${SENTENCE.trim()}`, "The buyer pays.")).toContain("pays. _It lasts for one year._");
});

test("clients3-3: the last sentence of an italic passage, without its space", async () => {
  const text = TEXT.replace("Term. It lasts for one year.", "_$&_");
  expect(await afterRevert(text, SENTENCE.trim(), "It pays soon.\n")).toContain("one year");
});

test.for(["_", "**", "~~"])("each sentence between marks %s, with or without its space", async (mark) => {
  const own = SENTENCE.trim();
  for (const passage of ["Term. It lasts for one year.", "It lasts for one year. It then renews."])
    for (const cut of [own, passage.startsWith("Term") ? ` ${own}` : `${own} `]) {
      const text = await afterRevert(TEXT.replace(passage, `${mark}$&${mark}`), cut, "It pays soon.\n");
      expect.soft(text, `${cut} of ${passage}`).toContain(`${mark}It lasts for one year.${mark}`);
      expect.soft(text).not.toContain("decades");
    }
});

test("such a paste is one step of Ctrl-Z and of redo", async () => {
  const doc = await world.cluster.author("Ines").create("Hire", BOLD);
  const [[ana], ben] = await Promise.all([
    world.openAfar("Ana", { roundTripMs: 200 }, { doc }),
    world.open("Ben", 1, { doc }),
  ]);
  await ana.place("It lasts for one year. ", "select");
  await ana.press("Control+x");
  const cut = await ana.text();
  await ana.place("The buyer pays. ");
  await ana.press("Control+v");
  const pasted = cut.replace("pays. ", "pays. **It lasts for one year.** ");
  for (const [key, text] of [
    ["z", cut],
    ["y", pasted],
    ["z", cut],
    ["z", BOLD],
  ] as const) {
    await ana.press(`Control+${key}`);
    await world.agreeOn(text, doc, [ana, ben]);
  }
});

test("the whole text", async () => {
  expect(await afterRevert(TEXT)).toBe(TEXT);
});

test("the whole text, with Windows line ends", async () => {
  const text = TEXT.replaceAll("\n", "\r\n");
  expect(await afterRevert(text)).toBe(text);
});

test("a clause whose line ends differ from the first line's", async () => {
  const text = `Terms\n\n${TEXT.replaceAll("\n", "\r\n")}`;
  expect(await afterRevert(text, `2. Term. ${SENTENCE}It then renews.\r\n\r\n`, "English.\r\n")).toContain("one year");
});
