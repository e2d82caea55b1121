// Widens races, so that one which fails a run in a hundred fails most. docs/testing.md lists the settings.

import type { Page } from "playwright-core";

const setting = (name: string) => Number(process.env[name] ?? 0);

/** Holds up what a page leaves for "just after this", as a busy machine does. */
function postpone(lateMs: number): void {
  const wait = window.setTimeout.bind(window);
  Object.assign(window, { setTimeout: (run: () => void, ms = lateMs, ...rest: unknown[]) => wait(run, ms, ...rest) });
}

/** Holds up the answer to each call but the one by which a page tells whether its peer lives. */
function delayAnswers(mostMs: number): void {
  const [send, wait] = [fetch.bind(window), window.setTimeout.bind(window)];
  window.fetch = async (...request) => {
    const reply = await send(...request);
    if (reply.url.endsWith("/health")) return reply;
    await new Promise((resolve) => wait(resolve, Math.random() * mostMs));
    return reply;
  };
}

export async function provoke(page: Page): Promise<Page> {
  if (setting("LATE_MS")) await page.addInitScript(postpone, setting("LATE_MS"));
  if (setting("ANSWERS_MS")) await page.addInitScript(delayAnswers, setting("ANSWERS_MS"));
  if (setting("SLOWER")) {
    const tools = await page.context().newCDPSession(page);
    await tools.send("Emulation.setCPUThrottlingRate", { rate: setting("SLOWER") });
  }
  return page;
}
