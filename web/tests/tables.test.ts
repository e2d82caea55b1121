// Keys in a Markdown table leave each value under its heading.

import { expect, test } from "vitest";
import { World } from "./browser";

const world = World.forEachTest();

const [HEAD, SETUP, HELP] = [
  "| Item | Fee | Cap |\n| --- | --- | --- |",
  "| Setup | **100** | 500 |",
  "| Help | 200 | 900 |",
];
const around = (rows: string) => `Intro.\n\n${HEAD}\n${rows}\n\nEnd.\n`;
const times = (count: number, key: string) => `${key} `.repeat(count).trim();

/** The words that the caret is behind, the keys, and the rows after those. */
const CASES = [
  ["| 5", "End 0", `| Setup | **100** | 5000 |\n${HELP}`],
  ["| 5", "End End 0", `| Setup | **100** | 5000 |\n${HELP}`],
  ["Setup", "Home Home A", `| ASetup | **100** | 500 |\n${HELP}`],
  ["** | ", `${times(3, "Backspace")} 1`, `| Setup | **100** | 1500 |\n${HELP}`],
  ["| **", "Backspace Control+Backspace 2", `| Setup | **2100** | 500 |\n${HELP}`],
  ["500", `${times(4, "Delete")} Control+Delete 1`, `| Setup | **100** | 5001 |\n${HELP}`],
  ["100", "ArrowRight 1 End ArrowRight A Home ArrowLeft 2", "| Setup | **100** | 15002 |\n| AHelp | 200 | 900 |"],
  ["Setup", "| b", `| Setup\\|b | **100** | 500 |\n${HELP}`],
  ["Setup", "| Backspace", `${SETUP}\n${HELP}`],
  ["Set", "Enter | a | | Backspace b | c |", `${SETUP}\n|a|b|c|\n${HELP}`],
  ["Set", "Enter Backspace 1", `| Setup | **100** | 5001 |\n${HELP}`],
  ["| 20", `${times(5, "Shift+ArrowRight")} 7`, `${SETUP}\n| Help | 207 | 00 |`],
  ["| 5", "Shift+ArrowDown Delete", "| Setup | **100** | 5 |\n|  |  | 00 |"],
  ["Set", "Home Shift+ArrowDown Control+x End Control+v", `${HELP}\n${SETUP}`],
  ["Help", "Control+x ArrowUp Control+v", `${HELP}\n${SETUP}`],
] as const;

test.for(["\n", "\r\n"])("no key moves a value to another column, with %j for line ends", async (lineEnd) => {
  const start = around(`${SETUP}\n${HELP}`);
  const doc = await world.cluster.author("Ines").create("Fees", start.replaceAll("\n", lineEnd));
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  ana.network.delayMs = 100;
  for (const [quote, keys, rows] of CASES) {
    await ana.place("Intro");
    await ana.press("Control+a");
    await ana.paste(start);
    await ana.place(quote);
    for (const key of keys.split(" ")) await ana.press(key);
    expect.soft(await ana.text(), keys).toBe(around(rows).replaceAll("\n", lineEnd));
  }
  await ana.place("200");
  await ana.paste(" net\nof | tax\n");
  await ana.place("End");
  for (const key of ["Home", "Backspace", "Backspace"]) await ana.press(key);
  const last = `Intro.\n\n${HEAD}\n| Help | 200 net of \\| tax | 900 |\n${SETUP}\nEnd.\n`;
  await world.agreeOn(last.replaceAll("\n", lineEnd), doc, [ana, ben]);
});
