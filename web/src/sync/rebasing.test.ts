// Typing that meets a peer without its base, against a scripted peer.

import { expect, test, vi } from "vitest";
import { Script } from "../../tests/script";
import type { Splice } from "../api/types";
import { Outbox } from "./outbox";

vi.useFakeTimers();

test("a paste stays a request of its own, also offline and when it is sent afresh", async () => {
  const script = new Script().welcome("[]", "v0");
  await script.type(1, "a");
  await script.type(2, "PASTE", true);
  await script.type(7, "b");
  const replay = () =>
    ["a", "PASTE", "b"].forEach((insert, index) => {
      expect(script.edit.splices).toMatchObject([{ insert }]);
      script.answer(`c${index}`, `v${index + 1}`, ...(script.edit.splices as Splice[]));
    });
  replay();
  script.session.lost();
  script.welcome("[]", "w0", "second").hear({ error: { n: 4, code: "missing_changes", message: "" } });
  script.session.sendAfresh();
  script.welcome("[]", "w0", "second").openRun("r2");
  replay();
  expect(script.screen.toString()).toBe("[aPASTEb]");
});

test("typing that no peer has seen is rebased when its base turns out to be lost", async () => {
  const script = new Script().welcome("lost kept", "v0");
  script.session.lost();
  await script.type(9, "!");
  script.welcome("kept", "w0", "second").refuse("missing_changes").welcome("kept", "w0").openRun("r2");
  expect(script.screen.toString()).toBe("kept!");
  expect(script.edit).toMatchObject({ run: "r2", base: "w0", splices: [{ at: 4, insert: "!" }] });
});

test.for([
  ["in words that one absent machine may have", 2, ["one"]],
  ["at their edge", 0, ["one"]],
  ["anywhere, while the peer may lack saved work", 9, ["one", "two"]],
] as const)("typing %s waits for its own base", async ([, at, away]) => {
  const script = new Script().welcome("lost kept", "v0");
  script.session.lost();
  await script.type(at, "!");
  const screen = script.screen.toString();
  script.welcome("kept", "w0", "second", [...away]).refuse("missing_changes");
  expect([script.screen.toString(), script.session.obstacle?.lacking]).toEqual([screen, true]);
  script.welcome("lost kept", "v0", "third");
  expect(script.edit).toMatchObject({ run: "r", base: "v0", splices: [{ at, insert: "!" }] });
});

test("typing that is rebased goes on from the text in which it had a place, whatever the next peer has", async () => {
  const script = new Script().welcome("lost kept", "v0");
  script.session.lost();
  await script.type(9, "!");
  script.welcome("kept", "w0", "second", ["one"]).refuse("missing_changes");
  script.welcome("", "x0", "third", ["one", "two"]).openRun("r2");
  expect(script.edit).toMatchObject({ base: "w0", splices: [{ at: 4, insert: "!" }] });
});

test("a Ctrl-Z waits for saved work that the peer lacks", async () => {
  const script = new Script().welcome("one", "v0");
  await script.type(3, "!");
  script.answer("c1", "v1", { at: 3, insert: "!" }).hear({ saved: { n: 1 } });
  script.session.undo(false);
  await Promise.resolve();
  script.session.lost();
  script.welcome("one", "v0", "second", ["one", "two"]).hear({ error: { n: 3, code: "missing_changes", message: "" } });
  expect(script.welcome("one!", "v1", "third").sent.at(-1)).toMatchObject({ undo: { first: "c1", base: "v1" } });
});

test("typing that a dead peer may hold is never rebased unasked", async () => {
  const script = new Script().welcome("one", "v0");
  await script.type(3, " two");
  script.answer("c1", "v1", { at: 3, insert: " two" }).other("v2", { at: 0, insert: "lost " });
  script.pause().session.lost();
  script.welcome("one", "w0", "second").refuse("missing_changes");
  expect(script.session.obstacle?.lacking).toBe(true);
  expect(script.screen.toString()).toBe("lost one two");
  script.session.sendAfresh();
  script.welcome("one", "w0", "third").openRun("r2");
  expect(script.screen.toString()).toBe("one two");
  expect(script.edit).toMatchObject({ run: "r2", base: "w0", splices: [{ at: 3, insert: " two" }] });
});

test("typing that was replayed without its text is offered as a version when it cannot be sent afresh", async () => {
  const before = new Script().welcome("pay 30 days", "v0");
  await before.change({ from: 4, to: 6, insert: "45" }, false);
  const stored = JSON.stringify(before.outbox.toStore());
  expect(stored).not.toContain('"30"');
  const script = new Script(Outbox.fromJSON(JSON.parse(stored)));
  script.welcome("pay 30 days", "v0").answer("c1", "v1", { at: 4, delete: 2, insert: "45" });
  await script.type(11, "!");
  script.session.lost();
  script.welcome("pay 30 days", "w0", "second").hear({ error: { n: 3, code: "missing_changes", message: "" } });
  script.session.sendAfresh();
  script.welcome("pay 30 days", "w0", "second").openRun("r2");
  expect([script.screen.toString(), script.kept]).toEqual(["pay 30 days!", [["pay 45 days!", "c1"]]]);
});

test("an unanswered keystroke moves to a new run only once the peer that may hold it has refused it too", async () => {
  const script = new Script().welcome("one", "v0");
  await script.type(3, "!");
  const sent = script.edit;
  script.session.lost();
  script.welcome("one", "v0", "second").refuse("run_closed");
  expect(script.session.obstacle?.lacking).toBe(true);
  script.welcome("one", "v0", "first");
  expect(script.edit).toMatchObject({ run: sent.run, base: "v0" });
  script.refuse("run_closed").openRun("r2");
  expect(script.edit).toMatchObject({ run: "r2", base: "v0", splices: [{ at: 3, insert: "!" }] });
  expect(script.answer("c1", "v1", { at: 3, insert: "!" }).screen.toString()).toBe("one!");
  expect(script.session.obstacle).toBeUndefined();
});

test("typing that its peer lost in a crash is sent afresh, once that peer has asked every replica", async () => {
  const script = new Script().welcome("lost one", "v0");
  await script.type(8, " two");
  script.answer("c1", "v1", { at: 8, insert: " two" }).session.lost();
  script.welcome("one", "w0", "second").refuse("missing_changes");
  script.welcome("one", "w0", "first").refuse("missing_changes");
  script.welcome("one", "w0", "second").openRun("r2");
  expect(script.session.obstacle).toBeUndefined();
  expect(script.screen.toString()).toBe("one two");
  expect(script.edit).toMatchObject({ run: "r2", base: "w0", splices: [{ at: 3, insert: " two" }] });
});
