import { readFile } from "node:fs/promises";
import { expect, test } from "vitest";
import { type Tab, World } from "./browser";
import { CONTRACT } from "./contract";

// Five peers, so that some tabs reach a document through a peer that does not hold it.
const world = World.forEachTest({ machines: 5 });

async function exported(tab: Tab, menu: string): Promise<Buffer> {
  await tab.button(menu).click();
  const [download] = await Promise.all([tab.page.waitForEvent("download"), tab.button("Export").click()]);
  return readFile(await download.path());
}

test("files come back byte for byte, and typing keeps Windows line ends", async () => {
  const ana = await world.open("Ana", 0);
  const windows = `\uFEFF${CONTRACT.replaceAll("\n", "\r\n")}`;
  const files = { unix: CONTRACT, mixed: "a\r\nb\nc\rd\t \u00a0\u2028\n\n", windows };
  for (const [name, text] of Object.entries(files)) {
    await ana.upload([`${name}.md`, text]);
    await ana.saved();
    expect(await exported(ana, "More")).toEqual(Buffer.from(text));
    await ana.page.getByRole("link", { name: "All documents" }).click();
    expect(await exported(ana, `Actions for ${name}`)).toEqual(Buffer.from(text));
  }

  await ana.page.getByRole("link", { name: /^windows/ }).click();
  await ana.place("England");
  for (const key of [
    "End",
    "End",
    "Enter",
    "A",
    "Enter",
    "Backspace",
    "B",
    "ArrowLeft",
    "ArrowLeft",
    "ArrowLeft",
    "!",
    "ArrowRight",
    "C",
  ])
    await ana.press(key);
  await ana.saved();
  expect((await exported(ana, "More")).toString()).toBe(windows.replace("Wales.", "Wales.!\r\nCAB"));
});

test("the peer says which files are text, and those that are not are refused by name", async () => {
  const ana = await world.open("Ana", 0);
  const refused: [string, string | Buffer, string][] = [
    ["old.txt", Buffer.from("café", "latin1"), "Line 1 is not UTF-8"],
    ["wide.txt", Buffer.from("Pay.", "utf16le"), "It holds NUL bytes"],
    ["rich.txt", "{\\rtf1 Pay.}", "It is a .rtf file"],
    ["page.html", "<p>Pay.</p>", "It is a .html file"],
  ];
  for (const [name, content, why] of refused) {
    await ana.upload([name, content]);
    await ana.shows(`“${name}” was not imported. ${why}`);
  }
  await ana.shows("No documents yet");
  await ana.upload(["notepad.txt", Buffer.from("\uFEFFPay €9.\r\n", "utf16le")]);
  await ana.saved();
  expect(await ana.text()).toBe("Pay €9.\r\n");
});

test("a document is made, renamed, found from every peer, and restricted", async () => {
  await world.cluster.author("Ines").create("Lease", CONTRACT);
  const ana = await world.open("Ana", 0);
  await ana.button("New document").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Draft");
  await ana.press("Enter");
  await ana.saved();
  await ana.type("Terms.");
  await ana.button("Draft").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Merger terms");
  await ana.press("Enter");
  await ana.shows("Merger terms", "h1");
  expect(ana.page.url()).not.toContain("token");

  const readers = await Promise.all([1, 2, 3, 4].map((peer) => world.open(`Reader ${peer}`, peer)));
  for (const reader of readers) {
    await reader.page.getByRole("searchbox").fill("merger");
    await reader.shows(/1 match/i);
    await reader.page.getByRole("link", { name: /^Merger terms/ }).click();
    await expect.poll(() => reader.text()).toBe("Terms.");
  }
  await ana.button("Share").click();
  await ana.page.getByLabel("Only you and named authors").check();
  await ana.page.getByLabel("People and agents").fill("Reader 1");
  await ana.button("Save").click();
  await readers[1]!.page.locator(".banner").waitFor();
  await ana.place("Terms.");
  await ana.type(" Secret.");
  await expect.poll(() => readers[0]!.text()).toBe("Terms. Secret.");
  expect(await readers[1]!.page.content()).not.toMatch(/Terms\.|Secret/);
});

test("a bad token or link gets a message", async () => {
  const ana = await world.open("Ana", 0, { token: "nonsense" });
  await ana.page.getByRole("alert").waitFor();
  await ana.page.getByLabel("Token or sign-in link").fill(`http://elsewhere/#token=${world.cluster.token("Ana")}`);
  await ana.press("Enter");
  await ana.shows("No documents yet");
  await ana.page.goto(`${world.cluster.peers[0]!.url}/#doc=${"0".repeat(32)}`);
  await ana.shows("This document cannot be opened");
});

test("K53: a file with only CR for line ends shows its lines, and keeps those ends", async () => {
  const text = "# Hire\r1. Pay the fee in full.\r2. **Insure**.\r3. Return.";
  const doc = await world.cluster.author("Ines").create("Hire", text);
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  expect(await ana.seen()).toBe("Hire\n1. Pay the fee in full.\n2. Insure.\n3. Return.");
  expect(await exported(ana, "More")).toEqual(Buffer.from(text));
  await ana.cached();
  await ana.network.setDown(true);
  await ana.place("Return.");
  await ana.type("\n4. Sign.\n");
  await ana.page.reload();
  await ben.place("Pay");
  await ben.type(" all");
  await ana.place("Pay");
  for (const key of ["Home", "Shift+ArrowDown", "Control+x", "Control+End", "Control+v"]) await ana.press(key);
  await ben.saved();
  await ana.network.setDown(false);
  const moved = "# Hire\r2. **Insure**.\r3. Return.\r4. Sign.\r1. Pay all the fee in full.\r";
  await world.agreeOn(moved, doc, []);
  for (const tab of [ana, ben]) {
    await expect.poll(() => tab.text()).toBe(moved.replaceAll("\r", "\n"));
    expect(await exported(tab, "More")).toEqual(Buffer.from(moved));
  }
});
