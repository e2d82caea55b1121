import { expect, test } from "vitest";
import type { Patch } from "../api/live";
import { textOf } from "./changes";
import { carry, fromPatches } from "./moves";

const TEXT = "abcde";

function* everyPatch(length: number, insert: string): Generator<Patch> {
  for (let at = 0; at <= length; at++) {
    for (let len = 0; at + len <= length; len++) {
      yield* [
        { at, delete: len },
        { at, delete: len, insert },
      ];
      for (let to = 0; len && to <= length; to++) if (to <= at || to >= at + len) yield { at, len, to };
    }
  }
}

function applied(text: string, { at, delete: deleted = 0, insert = "", len = 0, to }: Patch): string {
  if (to === undefined) return text.slice(0, at) + insert + text.slice(at + deleted);
  const rest = text.slice(0, at) + "_".repeat(len) + text.slice(at + len);
  return (rest.slice(0, to) + text.slice(at, at + len) + rest.slice(to)).replaceAll("_", "");
}

test("through any two patches the text is the plain result, and a place stays with its character", () => {
  for (const first of everyPatch(TEXT.length, "XY")) {
    const between = applied(TEXT, first);
    for (const second of everyPatch(between.length, "Z")) {
      const [patches, result] = [[first, second], applied(between, second)];
      const kept = [...TEXT].flatMap((letter, at) =>
        result.includes(letter) ? { at, now: result.indexOf(letter) } : [],
      );
      const found = [
        fromPatches(patches, textOf(TEXT)).apply(textOf(TEXT)).toString(),
        kept.map(({ at }) => [carry({ at, side: 1 }, patches).at, carry({ at: at + 1, side: -1 }, patches).at]),
      ];
      expect(JSON.stringify(found), JSON.stringify(patches)).toBe(
        JSON.stringify([result, kept.map(({ now }) => [now, now + 1])]),
      );
    }
  }
});
