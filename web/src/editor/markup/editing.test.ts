import { deleteCharBackward, deleteCharForward } from "@codemirror/commands";
import { type ChangeSet, EditorSelection, EditorState, type StateCommand, type Transaction } from "@codemirror/state";
import { expect, test } from "vitest";
import { contract, edited, misreading, rendered, type Seen } from "../../../tests/rendered";
import { generator, pick, type Random, SEED } from "../../../tests/seeded";
import { toSplices } from "../../sync/changes";
import { lineEnds } from "../lineEnds";
import { toggleBold, toggleItalic } from "./format";
import { pairing } from "./pairing";
import { places, sourceOf, stepFrom } from "./places";
import { mapped, mending, restyledBy } from "./racing";
import { readLine } from "./read";

/** An editor without a screen. */
class Desk {
  state: EditorState;
  last!: Transaction;
  clipboard = "";

  constructor(doc: string) {
    this.state = EditorState.create({ doc, extensions: [pairing, places, lineEnds] });
  }

  get text(): string {
    return this.state.doc.toString();
  }

  readonly dispatch = (tr: Transaction) => void (this.state = (this.last = tr).state);

  select(anchor: number, head = anchor): void {
    this.dispatch(this.state.update({ selection: EditorSelection.single(anchor, head), userEvent: "select" }));
  }

  put(text: string, userEvent: string): void {
    this.dispatch(this.state.update(this.state.replaceSelection(text), { userEvent }));
  }

  /** A key by its name, or else text to type. */
  press(key: string): void {
    const commands = { B: toggleBold, I: toggleItalic, Back: deleteCharBackward, Del: deleteCharForward };
    const command = commands[key as keyof typeof commands] as StateCommand | undefined;
    if (key === "Cut" || key === "Copy") this.clipboard = sourceOf(this.state.doc, this.state.selection.main);
    if (command) command(this);
    else if (key === "Enter") this.put("\n", "input");
    else if (key === "Cut") this.put("", "delete.cut");
    else if (key.startsWith("Paste")) this.put(key.slice(6) || this.clipboard, "input.paste");
    else if (key === "End") this.select(this.state.doc.length);
    else if (key !== "Copy") for (const character of key) this.put(character, "input.type");
  }
}

/** Guillemets mark the selection, and a bar the caret. */
function after(marked: string, keys: string[]): string {
  const desk = new Desk(marked.replace(/[‹›|]/g, ""));
  const anchor = marked.search(/[‹|]/);
  desk.select(anchor, marked.includes("›") ? marked.indexOf("›") - 1 : anchor);
  for (const key of keys) desk.press(key);
  return desk.text;
}

const LONG = "word ".repeat(2000).trim();

test.for<[string, string[], string]>([
  ["|", ["B", "1. Definitions", "Enter", "B", "Body text."], "**1. Definitions**\nBody text."],
  ["|", ["B", "One", "Enter", "Two"], "**One**\n**Two**"],
  ["a |", ["B", "B", "b"], "a b"],
  ["a |", ["B", "I", "b c", "I", " d", "B", " e"], "a **_b c_ d** e"],
  ["|", ["B", "a b", "Back", "c"], "**a c**"],
  ["|", ["B", "a", "B", " *b* c **d** e"], "**a** *b* c **d** e"],
  ["**bold**|", ["er text"], "**bolder text**"],
  ["**on|e**", ["B", "x"], "**on**x**e**"],
  ["**one| two**", ["B", ","], "**one**, **two**"],
  ["|**Fees**", ["All "], "**All Fees**"],
  ["[a](b)|", ["c"], "[a](b)c"],
  ["|", ["a **b c** d _e_ `f` [g](h) ***i*** j"], "a **b c** d _e_ `f` [g](h) ***i*** j"],
  ["|", ["## Fees", "Enter", "Pay ______ and “______”"], "## Fees\nPay ______ and “______”"],
  ["Name: ___|___", ["Jo"], "Name: \\_\\_\\_Jo\\_\\_\\_"],
  ["|\na", ["Paste [ wit](https://example.com/terms)"], "[ wit](https://example.com/terms)\na"],
  ["## |", ["Paste Fees"], "## Fees"],
  ["**bold |**", ["Back"], "**bold**"],
  ["**wrapped |\nbold**", ["Del"], "**wrapped bold**"],
  ["|## Fees", ["Enter"], "\n## Fees"],
  ["## Fe|es", ["Enter"], "## Fe\n## es"],
  ["**Schedule 1**|", ["Enter", "Body"], "**Schedule 1**\nBody"],
  ["**one |two**", ["Enter"], "**one** \n**two**"],
  ["a|\n## Fees", ["Del"], "aFees"],
  ["|\n## Fees", ["Del"], "## Fees"],
  ["## |Fees", ["Back"], "Fees"],
  ["## F|", ["Back"], ""],
  ["## ‹Fees›", ["Costs"], "## Costs"],
  ["the **‹Buyer›** pays", ["Back"], "the  pays"],
  ["the **‹Buyer›** pays", ["New Owner"], "the **New Owner** pays"],
  ["the [‹terms›](u) say", ["rules"], "the [rules](u) say"],
  ["**5.1.** |Use", ["Back"], "**5.1**.Use"],
  ["a*b‹\n›c*d", ["Del"], "a\\*bc\\*d"],
  ["12*30|", ["*2 days"], "12*30*2 days"],
  ["‹Text.\n## ›Fees\n", ["Cut"], "## Fees\n"],
  ["**‹2. B**. Two.\n**›3. C**. Three.\n", ["Cut", "End", "Paste"], "**3. C**. Three.\n**2. B**. Two.\n"],
  ["**a ‹b** c› d ", ["Cut", "End", "Paste"], "**a**  d **b** c"],
  ["## ‹Fees›\n", ["Cut", "End", "Paste"], "\n## Fees"],
  ["See | below.", ["Paste ## Liability"], "See Liability below."],
  ["**a | c**", ["Paste **b**"], "**a b c**"],
  ["**a | c**", ["Paste b"], "**a b c**"],
  ["|**2. B**.", ["Paste One.\n"], "One.\n**2. B**."],
  ["**a|**\r\nb", ["Enter", "c"], "**a**\r\nc\r\nb"],
  ["\uFEFF|## Fees", ["Enter"], "\uFEFF\n## Fees"],
  ["‹Buyer ›pays", ["B"], "**Buyer** pays"],
  ["the‹ Buyer› pays", ["B"], "the **Buyer** pays"],
  ["**‹Buyer›** pays", ["B"], "Buyer pays"],
  ["‹**Buyer** ›pays", ["B"], "Buyer pays"],
  ["**a ‹b› c**", ["B"], "**a** b **c**"],
  ["‹a **b** c›", ["B"], "**a b c**"],
  ["**a ‹b** c›", ["B"], "**a b c**"],
  ["**a** ‹b› **c**", ["B"], "**a** **b** **c**"],
  ["‹# One\n\n- two›", ["B"], "# **One**\n\n- **two**"],
  ["‹**one**\n**two**›", ["B"], "one\ntwo"],
  ["a‹ ›b", ["B"], "a b"],
  ["‹a› b", ["B", "I", "B", "I"], "a b"],
  ["*‹Supplier›*", ["I"], "Supplier"],
  ["Sup‹pli›er", ["I"], "Sup*pli*er"],
  ["____ ‹name ›____", ["I"], "____ _name_ ____"],
  [`‹${LONG}›`, ["B", "End", "s"], `**${LONG}s**`],
])("case %#", ([before, keys, wanted]) => expect(after(before, keys)).toBe(wanted));

/** Any of the offsets that are before the character with that index on the screen, or inside the marks there. */
function offsetOf({ doc }: EditorState, index: number, random: Random): number {
  for (let number = 1; ; number++) {
    const line = doc.line(number);
    const reading = readLine(line.text);
    const glyphs = reading.glyphs();
    if (index <= glyphs.length) {
      const { from, to } = reading.gapAt(glyphs[index]?.at ?? reading.to);
      return line.from + from + random(to - from + 1);
    }
    index -= glyphs.length + 1;
  }
}

const ROUNDS = Number(process.env.STEPS ?? 400);

test("any edit does to the rendered text just what it would do in a word processor", () => {
  for (let seed = SEED; seed < SEED + ROUNDS; seed++) {
    const random = generator(seed);
    const desk = new Desk(contract(random, 4).replaceAll("\n", pick(random, ["\n", "\n", "\r\n"])));
    let copied: Seen[] = [];
    for (let step = 0; step < 20; step++) {
      const [source, before] = [desk.text, rendered(desk.text)];
      const from = random(before.length + 1);
      const to = Math.min(before.length, from + pick(random, [0, 0, 1, random(10), random(60)]));
      desk.select(offsetOf(desk.state, from, random), offsetOf(desk.state, to, random));
      const { main } = desk.state.selection;
      const key = pick(random, [
        "Enter",
        "x",
        " ",
        ".",
        "Paste",
        ...(from < to ? ["Cut", "Copy", "Del", "B", "I"] : []),
      ]);
      if (key === "Paste" && !copied.length) continue;
      desk.press(key);
      const now = rendered(desk.text);
      const story = `seed ${seed}: ${key} at ${main.from}-${main.to} of ${JSON.stringify([source, desk.clipboard, desk.text])}`;
      if (key === "Cut" || key === "Copy")
        expect(misreading((copied = before.slice(from, to)), rendered(desk.clipboard)), story).toBeUndefined();
      expect(misreading(edited(before, from, to, key, copied), now), story).toBeUndefined();
      const lineEnd = before.findIndex(({ text }, index) => index >= to && text === "\n");
      const rest = lineEnd < 0 ? 0 : before.length - lineEnd;
      const headings = (seen: Seen[]) => seen.slice(seen.length - rest).map(({ heading }) => heading);
      expect(headings(now), story).toEqual(headings(before));
    }
  }
});

test("whole lines are cut in one splice and pasted in one, as the same text, wherever among their marks the caret is", () => {
  for (let seed = SEED; seed < SEED + ROUNDS; seed++) {
    const random = generator(seed);
    const desk = new Desk(contract(random, 6));
    const start = (number: number) => {
      const line = desk.state.doc.line(number);
      return line.from + random(readLine(line.text).gapAt(0).to + 1);
    };
    const first = 1 + random(desk.state.doc.lines - 2);
    const last = first + 1 + random(2);
    const [from, to] = [first, last].map((number) => desk.state.doc.line(number).from) as [number, number];
    const lines = desk.state.sliceDoc(from, to);
    desk.select(start(first), start(last));
    desk.press("Cut");
    expect(toSplices(desk.last.changes), `seed ${seed}`).toEqual([{ at: from, delete: lines.length, insert: "" }]);
    const target = desk.state.doc.line(1 + random(desk.state.doc.lines));
    desk.select(start(target.number));
    desk.press("Paste");
    expect(toSplices(desk.last.changes), `seed ${seed}`).toEqual([{ at: target.from, delete: 0, insert: lines }]);
  }
});

const SCRAPS = [..."*_~`[]\\#<> \n.a1", "**", "## ", "](u)", "**b**", "[ c](u)", "\\*", "____", "[***]", "word"];

test("no key or paste is dropped, and no letter, among any scraps of Markdown", () => {
  const letters = (text: string) => text.replace(/[^a-tv-z\d]/g, "");
  for (let seed = SEED; seed < SEED + ROUNDS; seed++) {
    const random = generator(seed);
    const scraps = (most: number) => Array.from({ length: 1 + random(most) }, () => pick(random, SCRAPS)).join("");
    const desk = new Desk(scraps(12));
    for (let step = 0; step < 20; step++) {
      desk.select(random(desk.text.length + 1));
      if (!random(5)) desk.press(pick(random, ["B", "I"]));
      const [source, { head }] = [desk.text, desk.state.selection.main];
      const put = pick(random, [scraps(4), pick(random, SCRAPS)[0]!]);
      const key = pick(random, [put.length > 1 ? `Paste ${put}` : put, "Back", "Del"]);
      const line = desk.state.doc.lineAt(head);
      const reading = readLine(line.text);
      const gap = reading.gapAt(head - line.from);
      if (key === "Back" ? line.from + gap.from === 0 : key === "Del" && line.from + gap.to === source.length) continue;
      // On a screen these two pass the marks beside the caret together with a character.
      const end = key === "Back" || key === "Del" ? stepFrom(desk.state.doc, head, key === "Del") : undefined;
      if (end === undefined) desk.press(key);
      else {
        const [from, to] = [Math.min(head, end), Math.max(head, end)];
        const userEvent = key === "Del" ? "delete.forward" : "delete.backward";
        desk.dispatch(desk.state.update({ changes: { from, to }, selection: { anchor: from }, userEvent }));
      }
      const story = `seed ${seed}: ${JSON.stringify([key, head, source, desk.text])}`;
      expect(desk.text, story).not.toBe(source);
      if (key !== "Back" && key !== "Del") expect(letters(desk.text).length, story).toBe(letters(source + put).length);
    }
  }
});

test("two who type on at the end of the same bold words leave one pair of marks", () => {
  const changeOf = (words: string) => {
    const desk = new Desk("**5. Data** stays.");
    desk.select(9);
    let all = desk.state.changes();
    for (const key of words) {
      desk.press(key);
      all = all.compose(desk.last.changes);
    }
    return all;
  };
  const [one, other] = [changeOf(" or less"), changeOf(" and more")];
  const merged = one.compose(other.map(one)).apply(new Desk("**5. Data** stays.").state.doc);
  expect(merged.toString()).toBe("**5. Data or less and more** stays.");
});

/** Both press a key before either has the other's change, and then each mends what arrives until nothing does. */
function raced(text: string, presses: [from: number, to: number, key: string][]): string {
  const desks = presses.map(() => new Desk(text));
  let sent = desks.map((desk, index) => {
    const [from, to, key] = presses[index]!;
    desk.select(from, to);
    desk.press(key);
    return desk.last.changes;
  });
  const own = sent.map((changes) => restyledBy(changes, new Desk(text).state.doc));
  while (sent.some(({ empty }) => !empty)) {
    sent = desks.map((desk, index): ChangeSet => {
      const { doc } = desk.state;
      const changes = sent[1 - index]!.map(sent[index]!, index === 1);
      const mended = mending(own[index]!, doc, changes);
      own[index] = own[index]!.map((it) => mapped(it, changes.compose(mended)));
      desk.dispatch(desk.state.update({ changes: changes.compose(mended), filter: false }));
      return mended;
    });
  }
  expect(desks[0]!.text).toBe(desks[1]!.text);
  return desks[0]!.text;
}

test("two who restyle the same words at once leave no mark to be seen, and get the style if they ask for the same", () => {
  const letters = (seen: Seen[]) => seen.map(({ text }) => text.trim()).join("");
  for (let seed = SEED; seed < SEED + ROUNDS; seed++) {
    const random = generator(seed);
    const phrase = () => {
      const mark = pick(random, ["", "", "**", "_", "*"]);
      return mark + pick(random, ["Buyer", "shall pay", "all the fees"]) + mark;
    };
    const text = [phrase(), phrase(), phrase()].join(" ");
    const words = [...text.matchAll(/[a-z]+/gi)];
    const press = (keys: string[]): [number, number, string] => {
      const [first, last] = [random(words.length), random(words.length)].sort().map((index) => words[index]!);
      const key = pick(random, keys);
      return [first!.index, key === "Enter" ? first!.index : last!.index + last![0].length, key];
    };
    const [one, other] = [press(["B", "I"]), press(["B", "I", "Enter"])];
    const story = `seed ${seed}: ${JSON.stringify([text, one, other])}`;
    expect(letters(rendered(raced(text, [one, other]))), story).toBe(letters(rendered(text)));
    const alone = rendered(raced(text, [one, [0, 0, "Copy"]]));
    expect(misreading(alone, rendered(raced(text, [one, one]))), story + raced(text, [one, one])).toBeUndefined();
  }
});
