import { EditorState } from "@codemirror/state";
import { expect, test } from "vitest";
import { pairing } from "./markup/pairing";
import { isWholeAt, readerPattern, replacementFor } from "./reading";

const isInsideWord = (line: string, at: number, start = false) => !isWholeAt(line, at, start);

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
  ["see the [Terms of Use](https://example.com/a_b), too", "the Terms of Use, too"],
  ["**[One](/a)** and [_two_](/b).", "One and two."],
  ["see [Terms](https://example.com)", "example.com"],
  ["means *____________*%.", "means ____________%"],
  ["the **Customer**", "the *Customer"],
  ['for the <span class="a">Purpose</span>;', "for the Purpose;"],
  ["Fee is \\*net\\* of tax", "Fee is *net* of tax"],
  ["Fee is \\*net\\* of tax", "is \\*net\\* of"],
  ["Name: \\_\\_\\_Jo\\_\\_\\_", "Name: ___Jo___"],
  ["See \\[Annex\\](A) below", "See [Annex](A) below"],
  ["Rate \\~\\~old\\~\\~", "Rate ~~old~~"],
  ["Path C:\\\\*.doc", "Path C:\\*.doc"],
  ["clause 4\\. Fees", "clause 4. Fees"],
  ["costs $5 (a.k.a. [fees])", "$5 (a.k.a. [fees])"],
])("%j is found by %j", ([text, words]) => expect(finds(text!, words!)).toBe(true));

test.for([
  ["within\n\nthirty", "within thirty"],
  ["cafe\u0301", "cafe"],
  ["1x5", "1.5"],
  ["pay [30] days", "pay 30"],
  ["a share of ______% each", "of % each"],
  ["Date: ____", "Date: _____"],
])("%j is not found by %j", ([text, words]) => expect(finds(text!, words!)).toBe(false));

test("emphasis and links neither make nor hide the end of a word", () => {
  const styles = ["%", "_%_", "*%*", "**%**", "__%__", "**_%_**", "___%___", "`%`", "[%](/a_b)", "_[%](/a)_"];
  const pairs = styles.flatMap((style) => ["%", "**%**", "[%](/a)"].map((other) => [style, other] as const));
  for (const [style, other] of pairs)
    for (const beside of ["s", "é", "7", "𝐚", " s", "’s", "."]) {
      const isLetter = /^[\p{L}\p{N}]/u.test(beside);
      const suffixed = style.replace("%", "Buyer") + other.replace("%", beside);
      expect(isInsideWord(suffixed, suffixed.indexOf("Buyer") + 5), suffixed).toBe(isLetter);
      const prefixed = other.replace("%", [...beside].reverse().join("")) + style.replace("%", "Buyer");
      expect(isInsideWord(prefixed, prefixed.indexOf("Buyer"), true), prefixed).toBe(isLetter);
    }
});

test.for([
  ["buyer|_name", true],
  ["**Buyer|**-side", true],
  ["[1|](/a),500", true],
  ["<u>500|</u>.50", true],
  ["Buy|\xADer", true],
  ["Buyer|____Date", false],
  ["Date____|Buyer", false],
  ["**Fee:** 12*|30", false],
  ["Buyer|[1]", false],
] as const)("in %j the bar is inside a word: %s", ([text, inside]) =>
  expect(isInsideWord(text.replace("|", ""), text.indexOf("|"))).toBe(inside),
);

test("a whole page is found by itself", () => {
  const page = "The Hirer shall pay the fee. ".repeat(70);
  expect(finds(page, page)).toBe(true);
});

test("a blank finds each whole blank that is at least as long", () => {
  const text = "a ____ b *______* c __________ d";
  expect(text.match(new RegExp(readerPattern("______"), "giu"))).toEqual(["______", "__________"]);
});

// With a choice of which marks are the typed ones, these would not end in years.
test.for(["_", "*", "`", "_*", "\\", "\\*", "\u200b"])("many of %j that lead nowhere are given up", (marks) =>
  expect(finds(marks.repeat(120), `${marks.repeat(60)}%`)).toBe(false),
);

/** Angle brackets mark the match. */
function replaced(text: string, typed: string, words: string): string {
  const [, before = "", found = "", after = ""] = /^(.*?)<(.*?)>(.*)$/.exec(text)!;
  const state = EditorState.create({ doc: before + found + after, extensions: pairing });
  const changes = {
    from: before.length,
    to: before.length + found.length,
    insert: replacementFor(found, typed, words),
  };
  return state.update({ changes, userEvent: "input.replace" }).newDoc.toString();
}

test.for([
  ["<of *a ____>*", "of a ____", "of 5", "*of 5*"],
  ["<the [Terms> of Use](/a)", "the Terms", "our Rules", "[our Rules of Use](/a)"],
  ["[Terms of <Use](/a_b) too>", "Use too", "Sale also", "[Terms of Sale also](/a_b)"],
  ["<the [Terms](/a_b) now>", "the Terms now", "our Terms soon", "our [Terms](/a_b) soon"],
  ["<the **[Terms>](/a)**", "the Terms", "Rules", "**[Rules](/a)**"],
  ["<pay [30]>", "pay [30]", "owe 45", "owe 45"],
  ["a \\<*net\\*> fee", "*net*", "gross", "a gross fee"],
  ["<**Fee**>", "**Fee**", "Sum", "Sum"],
])("%j, found by %j and replaced by %j, becomes %j", ([text, typed, words, result]) =>
  expect(replaced(text!, typed!, words!)).toBe(result),
);

test.for([
  ["The **<Fees** and **Taxes>** are due", "Charges", "The **Charges** are due"],
  ["The **<Fees** and _Taxes>_ are due", "Charges", "The **Charges** are due"],
  ["The **<Fees** and **Taxes> and Dues** are due", "Charges", "The **Charges and Dues** are due"],
  ["The ***<Fees** and Taxes>* are due", "Charges", "The ***Charges*** are due"],
  ["The _<Fees_ and **Taxes> and Dues** are due", "Charges", "The _Charges_ **and Dues** are due"],
  ["See [<Terms](/a) and [Policy>](/b).", "Rules", "See [Rules](/a)."],
  ["It is **<not>** due", "", "It is  due"],
  ["It is **_<not>_ yet** due", "", "It is  **yet** due"],
  ["It is **<not** yet> due", "", "It is  due"],
  ["It is <not **yet>** due", "", "It is  due"],
  ["See [<Terms>](/a), 2*<3>*4", "", "See , 2*<3>*4"],
  ["On ____</>____ now", "", "On ________ now"],
  ["It is 2*<3>*4", "", "It is 2**4"],
])("in %j, %j leaves %j", ([text, words, result]) => expect(replaced(text!, "", words!)).toBe(result));
