import { ChangeSet } from "@codemirror/state";
import { expect, test } from "vitest";
import { clauseAt, nameOf, sectionsAfter, sectionsOf } from "./outline";

const entry = (at: number, level: number, number: string | null, title: string) => ({
  ...{ at, len: 10, level, number, title },
  ...{ name: number ?? title, gathers: !number },
});
const SECTIONS = sectionsOf([
  entry(0, 1, null, "Terms"),
  entry(10, 2, "1", "Fees"),
  entry(20, 3, "1.1", "Late fees"),
  entry(30, 2, "2", "Law"),
]);

test("a place in a part of a clause belongs to the whole clause", () => {
  expect(SECTIONS.map(({ depth }) => depth)).toEqual([0, 1, 2, 1]);
  expect(nameOf(clauseAt(SECTIONS, 25))).toBe("1 Fees");
});

test("sections follow the typing, and go with their lines", () => {
  const way = ChangeSet.of(
    [
      { from: 10, insert: "New\n" },
      { from: 20, to: 30 },
    ],
    40,
  );
  expect(sectionsAfter(SECTIONS, way).map(({ at, number }) => [at, number])).toEqual([
    [0, ""],
    [14, "1"],
    [24, "2"],
  ]);
});
