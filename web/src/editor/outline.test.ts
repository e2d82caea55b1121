import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { textOf } from "../sync/changes";
import { clauseAt, nameOf, outlineOf } from "./outline";
import { clausesOf } from "./outline/clauses";

const TEXT = [
  "\uFEFF# Terms\r",
  "**1. Fees**. Text.",
  "**1.1.** Late fees. Text.",
  "**1.2**. Tax. Text.",
  "30 days is not a clause.",
  "2.  DEFINITIONS. Text.",
  "3. **Notices**. Text.",
  "### 4. Law",
].join("\n");

test("headings and clauses are found in the styles that contracts use", () => {
  expect(outlineOf(textOf(TEXT)).map((section) => `${section.depth} ${nameOf(section)}`)).toEqual([
    "0 Terms",
    "1 1 Fees",
    "2 1.1 Late fees",
    "2 1.2 Tax",
    "1 2 DEFINITIONS",
    "1 3 Notices",
    "1 4 Law",
  ]);
});

test("a place in a part of a clause belongs to the whole clause", () => {
  expect(nameOf(clauseAt(outlineOf(textOf(TEXT)), TEXT.indexOf("30 days")))).toBe("1 Fees");
});

const CASES = readFileSync(new URL("../../../crates/retract-prose/tests/outlines.txt", import.meta.url), "utf8")
  .split("\n>>> ")
  .slice(1)
  .map((each) => /^(.*)\n([^]*)<<<\n([^]*)$/.exec(each)!.slice(1) as [string, string, string]);

test.for(CASES)("the peer's outline is the editor's: %s", ([, text, wanted]) => {
  for (const end of ["\n", "\r\n", "\r"]) {
    const lines = clausesOf(text.replaceAll("\n", end)).map(
      ({ depth, number, title }) => `${" ".repeat(depth)}${number ? `${number} ` : ""}${title}\n`,
    );
    expect(lines.join("")).toBe(wanted);
  }
});
