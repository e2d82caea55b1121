// Typing beside changes that the screen has yet to show, against a scripted peer.

import { expect, test, vi } from "vitest";
import { Script, typeBehindUndo } from "../../tests/script";
import type { Splice } from "../api/types";

vi.useFakeTimers();

test("a Ctrl-Z shows while one types on before a word that a colleague has changed", async () => {
  const typeOn = async (theirs: number) => {
    const [edit, undo] = [
      { at: 7, delete: 0, insert: "9" },
      { at: 7, delete: 1 },
    ];
    const script = await typeBehindUndo(edit, { at: 8, insert: " " }, { at: theirs, insert: "X" }, undo);
    for (const [index, key] of [..."or any other agreed sum"].entries()) {
      await script.type(script.caret, key);
      const { insert } = script.edit.splices[0] as Splice;
      script.answer(`d${index}`, `w${index}`, { at: 7 + index, insert });
    }
    return script.screen.toString();
  };
  expect(await typeOn(20)).toBe("cap $10 or any other agreed sum in all,\nnetX");
  expect(await typeOn(10)).toContain("cap $10 or any other agreed sum i");
});

test("keys behind a Ctrl-Z in their word do not race it for a colleague's change to the next word", async () => {
  const [edit, undo] = [
    { at: 7, delete: 0, insert: "9" },
    { at: 7, delete: 1 },
  ];
  const sent = async (at: number) =>
    (await typeBehindUndo(edit, { at: 8, insert: ",000" }, { at, insert: "X" }, undo)).edit;
  expect(await sent(20)).toMatchObject({ base: "v3", splices: [{ at: 7, insert: ",000" }] });
  // The peer marks a number as merged if two changes to it have not seen each other.
  expect(await sent(10)).toMatchObject({ base: "c2", splices: [{ at: 7, insert: ",000" }] });
});

test("the caret stays out of a colleague's sentence if the socket drops with a key in flight", async () => {
  const his = "The Buyer pays. ";
  const script = new Script().welcome("[]", "v0");
  await script.type(1, "T");
  await script.type(2, "he ");
  script.session.lost();
  const patches = [{ at: 1, insert: his + "T" }];
  const rest = { title: "", authors: null, replicas: [], peer: "first", read_only: false };
  script.hear({ welcome: { text: null, version: "v2", patches, ...rest } });
  const crossed = { rest: [{ at: 1, insert: his }] };
  script.answerWith(crossed, "c1", "v2").answerWith(crossed, "c2", "v3", { at: 2 + his.length, insert: "he " });
  expect(script.screen.toString()).toBe(`[${his}The ]`);
  await script.type(script.caret, "Seller ships. ");
  expect(script.screen.toString()).toBe(`[${his}The Seller ships. ]`);
});
