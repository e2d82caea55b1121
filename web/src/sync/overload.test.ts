import { expect, test, vi } from "vitest";
import { Script } from "../../tests/script";

vi.useFakeTimers();

test("typing outlasts a hello that is refused for the load", async () => {
  const script = new Script().welcome("", "v0");
  await script.type(0, "a");
  const { n, ...first } = script.edit;
  script.session.lost();
  script.hear({ error: { n: null, code: "rate_limited", message: "m", retry_after_ms: 700 } });
  expect([script.waitsMs, script.screen.toString()]).toEqual([[700], "a"]);
  expect(script.welcome("", "v0").edit).toMatchObject({ run: first.run, base: first.base, splices: first.splices });
  expect(script.edit.n).not.toBe(n);
});
