import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { isBound } from "./values";

test("a match may start and end just where the peer's quotes may", () => {
  const table = readFileSync(new URL("../../../crates/retract-prose/tests/bounds.txt", import.meta.url), "utf8");
  const lines = table.trimEnd().split("\n");
  const marked = (line: string) =>
    [...line].map((character, at, all) => {
      const may = (start: boolean) => at > 0 && isBound(all.slice(0, at).join(""), all.slice(at).join(""), start);
      return (may(false) ? "›" : "") + (may(true) ? "‹" : "") + character;
    });
  expect(lines.map((line) => marked(line.replace(/[‹›]/g, "")).join(""))).toEqual(lines);
});
