import { expect, test } from "vitest";
import { changeSet, textOf } from "../sync/changes";
import { clauseAt, nameOf, outlineAfter, outlineOf } from "./outline";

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

test("reading only the changed lines gives the whole text's outline, for any pair of edits", () => {
  const doc = textOf("# A\n1. B\n\nc\n2. D\n# E");
  const places = [...Array(doc.length + 1).keys()];
  const edits = places.flatMap((from) =>
    [0, 1, 6].flatMap((len) => ["", "\n", "# ", "x\n3. F"].map((insert) => ({ from, to: from + len, insert }))),
  );
  for (const first of edits) {
    for (const second of edits.filter(({ from, to }) => from >= first.to && to <= doc.length)) {
      const changes = changeSet([first, second], doc.length);
      const after = changes.apply(doc);
      expect(outlineAfter(outlineOf(doc), changes, after), JSON.stringify([first, second])).toEqual(outlineOf(after));
    }
  }
});
