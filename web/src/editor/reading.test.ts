import { expect, test } from "vitest";
import { readerPattern } from "./reading";

const finds = (text: string, words: string) => new RegExp(readerPattern(words), "iu").test(text);

test.for([
  ["the “Price” – net", '"price" - net'],
  ["un**lawful** _use_", "unlawful use"],
  ["within\r\n   thirty\u00a0days", "within thirty days"],
  ["a non-\nexclusive right", "non-exclusive"],
  ["Socie\u0301te\u0301", "Société"],
  ["Société", "Socie\u0301te\u0301"],
  ["the ﬁnal oﬀer", "final offer"],
  ["甲は乙に\n支払う", "乙に支払う"],
  ["costs $5 (a.k.a. [fees])", "$5 (a.k.a. [fees])"],
])("%j is found by %j", ([text, words]) => expect(finds(text!, words!)).toBe(true));

test.for([
  ["within\n\nthirty", "within thirty"],
  ["cafe\u0301", "cafe"],
  ["1x5", "1.5"],
])("%j is not found by %j", ([text, words]) => expect(finds(text!, words!)).toBe(false));
