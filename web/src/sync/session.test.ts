// The session against a scripted peer, for the orders of messages that a real cluster cannot be made to produce at will.

import { expect, test, vi } from "vitest";
import { Script, typeBehindUndo } from "../../tests/script";
import type { Revert, Splice } from "../api/types";
import { fromSplices, textOf } from "./changes";
import { Outbox } from "./outbox";

vi.useFakeTimers();

const stored = (outbox: Outbox) => Outbox.fromJSON(JSON.parse(JSON.stringify(outbox.toStore())));

test.for([
  ["after", 1, "[aX]"],
  ["before", 2, "[Xa]"],
] as const)("a word goes on where the peer put it, with a colleague's letter %s it", async ([, landed, screen]) => {
  const script = new Script().welcome("[]", "v0");
  await script.type(1, "a");
  script.other("v1", { at: 1, insert: "X" });
  expect(script.screen.toString()).toBe("[a]");
  script.answer("c1", "v2", { at: landed, insert: "a" });
  expect([script.screen.toString(), script.caret]).toEqual([screen, landed + 1]);
});

test.for([
  ["in her word", 7, "c1", 8, "one\nto ab"],
  ["on her line", 4, "c1", 8, "one\nto ab"],
  ["on another", 0, "v2", 9, "Xone\nto ab"],
] as const)("a waiting key keeps its base only for an unseen change %s", async ([where, theirs, base, at, screen]) => {
  const script = new Script().welcome("one\nto ", "v0");
  await script.type(7, "a");
  await script.type(8, "b");
  script.other("v1", { at: theirs, insert: "X" }).answer("c1", "v2", { at: 8, insert: "a" });
  expect(script.screen.toString(), where).toBe(screen);
  expect(script.edit).toMatchObject({ base, splices: [{ at, insert: "b" }] });
  expect(script.answer("c2", "v3", { at: 9, insert: "b" }).screen.toString()).toContain("X");
});

test("while one types, others' edits show after the next key or at a pause, and a revert shows at once", async () => {
  const script = new Script().welcome("[]", "v0");
  await script.type(1, "a");
  script.answer("c1", "v1", { at: 1, insert: "a" }).other("v2", { at: 0, insert: "X" });
  await script.type(2, "b");
  expect(script.screen.toString()).toBe("[ab]");
  expect(script.edit).toMatchObject({ base: "v1", splices: [{ at: 2, insert: "b" }] });
  expect(script.answer("c2", "v3", { at: 3, insert: "b" }).screen.toString()).toBe("X[ab]");

  script.other("v4", { at: 0, delete: 1 }).hear({ revert: {} as Revert });
  script.other("v5", { at: 0, insert: "Y" });
  expect(script.screen.toString()).toBe("[ab]");
  vi.advanceTimersByTime(250);
  expect(script.screen.toString()).toBe("Y[ab]");
  expect(script.pause().other("v6", { at: 0, insert: "Z" }).screen.toString()).toBe("ZY[ab]");
});

test("in a very busy document a key goes at the newest version", async () => {
  const script = new Script().welcome("\n", "v0");
  await script.type(1, "a");
  script.answer("c1", "v1", { at: 1, insert: "a" });
  for (let edit = 1; edit <= 60; edit++) script.other(`w${edit}`, { at: 0, insert: "X" });
  await script.type(2, "b");
  vi.advanceTimersByTime(1);
  expect(script.edit).toMatchObject({ base: "w60", splices: [{ at: 62, insert: "b" }] });
});

test("a peer's result that no prediction matches replaces the prediction, and unsent typing stays", async () => {
  const script = new Script().welcome("pay 60 days net", "v0");
  await script.type(5, "0");
  await script.type(16, "!");
  script.other("v1", { at: 4, delete: 2, insert: "thirty" }).answer("c1", "v2", { at: 7, insert: "0" });
  script.answer("c2", "v3", { at: 20, insert: "!" });
  expect(script.screen.toString()).toBe("pay thi0rty days net!");
});

test("after a failover the unsaved requests go again unchanged, and offline typing follows at its own base", async () => {
  const script = new Script().welcome("", "v0");
  await script.type(0, "a");
  const first = script.edit;
  script.answer("c1", "v1", { at: 0, insert: "a" });
  script.session.lost();
  await script.type(1, "b");
  script.welcome("Z", "w0");
  expect(script.edit).toEqual({ ...first, n: 2, more: true });
  script.answer("c1", "w1", { at: 1, insert: "a" });
  expect(script.edit).toMatchObject({ base: "v1", splices: [{ at: 1, insert: "b" }] });
  expect(script.screen.toString()).toBe("ab");
  expect(script.answer("c2", "w2", { at: 2, insert: "b" }).screen.toString()).toBe("Zab");
  expect(script.hear({ saved: { n: 3 } }).outbox.isEmpty).toBe(true);
});

test("after a failover the key in flight is not mistaken for an equal one that goes again before it", async () => {
  const script = new Script().welcome("[]", "v0");
  const keys = [..."that"].map((insert, index) => ({ at: index + 1, insert }));
  for (const { at, insert } of keys) {
    await script.type(at, insert);
    if (at < keys.length) script.answer(`c${at}`, `v${at}`, { at, insert });
  }
  script.session.lost();
  script.sent.length = 0;
  script.welcome("[]", "v0", "second");
  for (const [index, key] of keys.entries()) {
    const { n } = script.sent.filter((message) => "edit" in message)[index]!.edit;
    script.answerWith({ n }, `c${key.at}`, `v${key.at}`, key);
  }
  expect([script.screen.toString(), script.caret]).toEqual(["[that]", 5]);
});

test("a stored outbox is replayed without the document's text", async () => {
  const before = new Script().welcome("x", "v0");
  await before.type(1, "a");
  await before.type(2, "b");
  const after = new Script(stored(before.outbox)).welcome("xa", "v1");
  expect(after.edit).toEqual({ ...before.edit, more: true });
  expect(after.answer("c1", "v1").edit).toMatchObject({ base: "c1", splices: [{ at: 2, insert: "b" }] });
  expect(after.answer("c2", "v2", { at: 2, insert: "b" }).screen.toString()).toBe("xab");
});

test("a key goes out at once, but a draft that the disk has waits until the disk has its request", async () => {
  const script = new Script().welcome("", "v0");
  script.slowDisk = [];
  await script.type(0, "a");
  await script.type(1, "b");
  script.outbox.toStore();
  script.answer("c1", "v1", { at: 0, insert: "a" }).hear({ saved: { n: 1 } });
  script.session.lost();
  script.welcome("a", "v1");
  expect(script.sent.filter((message) => "edit" in message)).toHaveLength(1);
  script.slowDisk.pop()!();
  expect(script.edit).toMatchObject({ base: "v1", splices: [{ at: 1, insert: "b" }] });
});

test("a colleague's word that starts with the same letter is not mistaken for one's own", async () => {
  const script = new Script().welcome("[]", "v0");
  await script.type(1, "a");
  await script.type(2, "nd");
  script.other("v1", { at: 1, insert: "as " }).answer("c1", "v2", { at: 4, insert: "a" });
  script.answer("c2", "v3", { at: 5, insert: "nd" });
  expect([script.screen.toString(), script.caret]).toEqual(["[as and]", 7]);
});

test.for([
  ["with no key waiting", ["a"], "as "],
  ["with keys waiting", ["T", "he "], "The Buyer pays. "],
] as const)(
  "a colleague's text that starts with all of one's own is not mistaken for it, %s",
  async ([, keys, his]) => {
    const script = new Script().welcome("[]", "v0");
    script.caret = 1;
    for (const key of keys) await script.type(script.caret, key);
    script.other("v1", { at: 1, insert: his });
    for (const [index, insert] of keys.entries())
      script.answer(`c${index}`, `w${index}`, { at: 1 + his.length + index, insert });
    await script.type(script.caret, "nd");
    expect(script.screen.toString()).toBe(`[${his}${keys.join("")}nd]`);
  },
);

test.for([
  ["before", 4, "c1"],
  ["after", 10, "c1"],
  ["two words before", 0, "c1"],
  ["on the next line", 13, "v2"],
] as const)("keys that wait behind a space, and an unseen change to a word %s", async ([, at, base]) => {
  const script = new Script().welcome("cap $2 net\nof tax", "v0");
  await script.type(6, " ");
  await script.type(7, "million");
  script.other("v1", { at, insert: "X" }).answer("c1", "v2", { at: at < 6 ? 7 : 6, insert: " " });
  expect(script.edit).toMatchObject({ base, splices: [{ insert: "million" }] });
});

test.for([
  ["elsewhere", 19],
  ["in the same word", 7],
] as const)("keys behind a Ctrl-Z %s see that, and not a colleague's change to their word", async ([, at]) => {
  const [edit, undo] = [
    { at, delete: 0, insert: "s" },
    { at: at + 1, delete: 1 },
  ];
  const script = await typeBehindUndo(edit, { at: 7, insert: ",000" }, { at: 5, delete: 2, insert: "250" }, undo);
  expect(script.edit).toMatchObject({ base: "c2", splices: [{ at: 7, insert: ",000" }] });
});

test.for([
  ["on the next line", 16, "v3", 4],
  ["in the next word", 0, "c2", 5],
] as const)("keys go after what a Ctrl-Z restores, with a colleague's change %s", async ([, theirs, base, at]) => {
  const [edit, keys] = [
    { at: 4, delete: 3, insert: "" },
    { at: 4, insert: "k" },
  ];
  const script = await typeBehindUndo(edit, keys, { at: theirs, insert: "X" }, { at, insert: "$10" });
  expect(script.edit).toMatchObject({ base, splices: [{ at: 7, insert: "k" }] });
});

test("keys just where a Ctrl-Z restores text are not moved past a colleague's change to their word", async () => {
  const [edit, theirs] = [
    { at: 6, delete: 1, insert: "" },
    { at: 5, delete: 1, insert: "25" },
  ];
  const script = await typeBehindUndo(edit, { at: 6, insert: ",000" }, theirs, { at: 7, insert: "0" });
  expect(script.edit).toMatchObject({ base: "c2", splices: [{ at: 7, insert: ",000" }] });
});

test("keys in text that a waiting Ctrl-Z moves go at the base before it, so that the peer takes them along", async () => {
  const script = new Script().welcome("One.\nTwo.\n", "v0");
  await script.change(
    [
      { from: 0, to: 5 },
      { from: 10, insert: "One.\n" },
    ],
    true,
  );
  script.answer("c1", "v1", { at: 0, len: 5, to: 10 }).session.undo(false);
  await Promise.resolve();
  await script.type(8, "s");
  const back = [{ at: 5, len: 5, to: 0 }];
  script.answerWith({ own: back }, "c2", "v2", ...back);
  expect(script.edit).toMatchObject({ base: "v1", splices: [{ at: 8, insert: "s" }] });
  script.answerWith({ rest: [{ at: 5, len: 6, to: 0 }] }, "c3", "v3", { at: 3, insert: "s" });
  expect([script.screen.toString(), script.follow!({ at: 9, side: -1 }).at]).toEqual(["Ones.\nTwo.\n", 4]);
});

const CLAUSES = "Pay in 30 days.\nGive notice.\n";

test("typing in text that a colleague drags goes at its own base, and the caret follows it", async () => {
  const script = new Script().welcome(CLAUSES, "v0");
  await script.type(15, " A");
  await script.type(17, "b ");
  script.other("v1", { at: 0, len: 16, to: 29 });
  script.answerWith({ rest: [{ at: 0, len: 18, to: 31 }] }, "c1", "v2", { at: 28, insert: " A" });
  expect(script.edit).toMatchObject({ base: "c1", splices: [{ at: 17, insert: "b " }] });
  script.answerWith({ rest: [{ at: 0, len: 20, to: 33 }] }, "c2", "v3", { at: 30, insert: "b " });
  expect(script.screen.toString()).toBe("Give notice.\nPay in 30 days. Ab \n");
  expect([19, 4].map((at) => script.follow!({ at, side: -1 }).at)).toEqual([32, 17]);
});

test.for([
  ["after", [{ at: 0, delete: 17 }], ""],
  [
    "racing",
    [
      { at: 0, delete: 10 },
      { at: 1, delete: 6 },
    ],
    "c",
  ],
] as const)("a cut %s a key waits for the typist to pause, and a revert does not", async ([, cut, left]) => {
  for (const revert of [false, true]) {
    const script = new Script().welcome(CLAUSES, "v0");
    await script.type(10, "c");
    script.answer("c1", "v1", { at: 10, insert: "c" }).other("v2", ...cut);
    if (revert) script.hear({ revert: {} as Revert });
    vi.advanceTimersByTime(900);
    expect(script.screen.toString().includes("Pay")).toBe(!revert);
    expect(script.pause().screen.toString()).toBe(`${left}Give notice.\n`);
  }
});

test("a cut and a drag that have to wait are not split by a colleague's typing", async () => {
  const script = new Script().welcome(CLAUSES, "v0");
  await script.type(29, "!");
  await script.change(
    [
      { from: 0, to: 16 },
      { from: 29, insert: CLAUSES.slice(0, 16) },
    ],
    true,
  );
  await script.change({ from: 0, to: 13 }, true);
  script.other("v1", { at: 20, insert: "X" }, { at: 4, insert: "Y" }).answer("c1", "v2", { at: 31, insert: "!" });
  expect(script.edit).toMatchObject({ base: "c1", splices: [{ move: { at: 0, len: 16, to: 29 } }] });
  expect(script.answer("c2", "v3").edit).toMatchObject({ base: "c2", splices: [{ at: 0, delete: 13 }] });
});

test.for([false, true])("typing after an adjusted paste is placed in what arrived (reloaded: %s)", async (reloaded) => {
  let script = new Script().welcome("End.", "v0");
  await script.type(0, "Pay in 6 days. ", true);
  await script.type(19, "!");
  if (reloaded) script = new Script(stored(script.outbox)).welcome("End.", "v0");
  const own = [{ at: 0, insert: "Pay in 300 days. " }];
  script.answerWith({ own }, "c1", "v1", ...own);
  expect(script.edit).toMatchObject({ base: reloaded ? "c1" : "v1", splices: [{ at: 21, insert: "!" }] });
  expect(script.answer("c2", "v2", { at: 21, insert: "!" }).screen.toString()).toBe("Pay in 300 days. End.!");
});

test("an earlier editor's outbox, left while its drafts did not fit an adjusted paste, is sent in place", () => {
  const misfit = { base: "v0", edits: [{ at: 0, insert: "Pay in 6 days. " }], id: "c1" };
  const drafts = [{ count: 1, changes: [19, [0, "!"]] }];
  const script = new Script(Outbox.fromJSON({ base: "c1", run: "r", epoch: 1, misfit, requests: [], drafts }));
  expect(script.welcome("Pay in 300 days. End.", "v1").edit).toMatchObject({ base: "v0", splices: misfit.edits });
  script.answerWith({ own: [{ at: 0, insert: "Pay in 300 days. " }] }, "c1", "v1");
  expect(script.edit).toMatchObject({ base: "c1", splices: [{ at: 21, insert: "!" }] });
});

test("a drag that follows an adjusted paste leaves behind the words that the paste took along", async () => {
  const script = new Script().welcome("late Give notice.\nEnd.\n", "v0");
  await script.type(23, "Pay now.\n", true);
  await script.change(
    [
      { from: 0, to: 18 },
      { from: 32, insert: "late Give notice.\n" },
    ],
    true,
  );
  const own = [
    { at: 0, delete: 5 },
    { at: 18, insert: "Pay late now.\n" },
  ];
  script.answerWith({ own }, "c1", "v1", ...own);
  expect(script.edit).toMatchObject({ base: "c1", splices: [{ move: { at: 0, len: 13, to: 32 } }] });
  expect(script.screen.toString()).toBe("End.\nPay late now.\nGive notice.\n");
});

/** A paste of "abc" is in flight, and will take X along. Then a stretch of the screen is removed. */
async function removeDuringPaste(from: number, to: number, cut: boolean) {
  const script = new Script().welcome("[Xdefghi]", "v0");
  await script.type(8, "abc", true);
  const clipboard = script.screen.sliceString(from, to);
  await script.change({ from, to }, true, cut);
  let text = "[defghiaXbc]";
  /** Where the cut's first deletion and its last end were, with the text that it was made in. */
  let hole = { text, from: 0, to: 0, left: 0 };
  /** Answers every request as a peer does, and gives its text. */
  const settle = () => {
    const own = [
      { at: 1, delete: 1 },
      { at: 7, insert: "aXbc" },
    ];
    if (script.edit.n === 1) script.answerWith({ own }, "c1", "v1", ...own);
    while (script.outbox.flight) {
      const { n, cut } = script.edit;
      let splices = script.edit.splices as Splice[];
      const [first, last] = [splices[0]!.at, splices.at(-1)!.at];
      const taken = splices.reduce((sum, splice) => sum + (splice.delete ?? 0), 0);
      if (n === 2) hole = { text, from: first, to: last + taken, left: last - first };
      if (cut === "c2")
        splices = [
          { at: hole.from, delete: hole.left },
          { at: 0, insert: hole.text.slice(hole.from, hole.to) },
        ];
      text = fromSplices(splices, text.length).apply(textOf(text)).toString();
      script.answerWith({ own: cut ? splices : undefined }, `c${n}`, `v${n}`, ...splices);
    }
    expect(script.screen.toString()).toBe(text);
    return text;
  };
  return { script, clipboard, settle };
}

test.for([true, false])("any cut during an adjusted paste is pasted as it was taken (at once: %s)", async (early) => {
  for (let from = 1; from < 10; from++)
    for (let to = from + 2; to <= 11; to++) {
      const { script, clipboard, settle } = await removeDuringPaste(from, to, true);
      if (!early) settle();
      await script.type(0, clipboard, true);
      await script.type(script.caret, "!");
      const covered = clipboard.replace("X", "").replace("ab", "aXb");
      const text = settle();
      expect(text).toBe(`${covered}!${"[defghiaXbc]".replace(covered, "")}`);
      await script.type(0, clipboard, true);
      expect(settle(), "a second paste is the clipboard's").toBe(clipboard + text);
    }
});

test("a paste names its cut also after a reload, and the outbox holds none of the cut's words", async () => {
  const { script, clipboard, settle } = await removeDuringPaste(1, 5, true);
  const text = settle();
  script.hear({ saved: { n: script.edit.n } });
  expect(JSON.stringify(script.outbox.toStore())).not.toContain("def");
  const reloaded = new Script(stored(script.outbox)).welcome(text, "v2");
  await reloaded.type(0, "other words", true);
  expect(reloaded.edit.cut).toBeUndefined();
  await reloaded.answer("c3", "v3", { at: 0, insert: "other words" }).type(0, clipboard, true);
  expect(reloaded.edit).toMatchObject({ cut: "c2", splices: [{ at: 0 }] });
});

test.for([false, true])("a deletion, or a cut (%s), spares the words that a paste brought along", async (cut) => {
  expect((await removeDuringPaste(8, 11, cut)).settle()).toBe("[defghiX]");
});

test.for([1, 2])("a word goes on after one's own space, when that and a colleague's land at %i", async (landed) => {
  const script = new Script().welcome("[]", "v0");
  await script.type(1, " ");
  script.other("v1", { at: 1, insert: " " }).answer("c1", "v2", { at: landed, insert: " " });
  await script.type(script.caret, "a");
  expect(script.edit.splices).toMatchObject([{ at: landed + 1, insert: "a" }]);
});

test("a move to another peer in mid-word leaves the word one step for Ctrl-Z", async () => {
  const script = new Script().welcome("[]", "v0");
  await script.type(1, "a");
  script.answer("c1", "v1", { at: 1, insert: "a" }).hear({ saved: { n: script.edit.n } });
  script.session.lost();
  await script.welcome("[a]", "v1", "second").type(2, "b");
  script.answer("c2", "v2", { at: 2, insert: "b" }).session.undo(false);
  await Promise.resolve();
  expect(script.sent.at(-1)).toMatchObject({ undo: { first: "c1", last: "c2" } });
});

test("typing that goes on once no peer is in reach is one step that Ctrl-Z takes back offline", async () => {
  const script = new Script().welcome("[]", "v0");
  await script.type(1, "a");
  script.answer("c1", "v1", { at: 1, insert: "a" }).session.lost();
  script.wire.exhausted = true;
  for (const [at, key] of [..."bc"].entries()) {
    script.session.lost();
    await script.type(at + 2, key);
  }
  expect(script.session.undo(false)).toBe("done");
  expect(script.screen.toString()).toBe("[a]");
});

test("keys that wait for a new run do not build on its opening until that is saved", async () => {
  const script = new Script(new Outbox()).welcome("One.", "v0");
  await script.type(4, "!");
  script.other("v1").hear({ opened: { n: 1, run: "unsaved" } });
  script.session.lost();
  script.welcome("One.", "w0", "second").openRun("r");
  expect(script.edit).toMatchObject({ run: "r", base: "v0", splices: [{ at: 4, insert: "!" }] });
});

test("a slow page draws a stream of others' edits or reverts in few steps, and the first revert at once", () => {
  const script = new Script().welcome("[]", "v0");
  let now = 0;
  // So each drawing takes 10 ms.
  const clock = vi.spyOn(performance, "now").mockImplementation(() => (now += 10));
  for (let word = 1; word <= 3; word++) script.other(`v${word}`, { at: word, insert: `${word}` });
  expect(script.screen.toString()).toBe("[1]");
  vi.advanceTimersByTime(80);
  expect(script.screen.toString()).toBe("[123]");
  for (const version of ["v4", "v5", "v6"]) script.other(version, { at: 1, delete: 1 }).hear({ revert: {} as Revert });
  expect(script.screen.toString()).toBe("[23]");
  vi.advanceTimersByTime(80);
  expect(script.screen.toString()).toBe("[]");
  clock.mockRestore();
});
