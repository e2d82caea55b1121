// A button that writes rightly refuses a click if it has just changed or moved (src/ui/aim.ts), as when a list above
// it arrives. Playwright looks at a button and presses it some frames later, so on a busy machine a list can come between.

import type { Locator } from "playwright-core";
import { expect } from "vitest";

/** Looks and presses in one task of the page. The press is judged as a pointer's. */
function pressIfSteady(control: HTMLElement): boolean {
  // Any mouse button makes the editor take in the changes since the last frame.
  document.body.dispatchEvent(new MouseEvent("mouseup", { button: 2 }));
  if (!control.isConnected || control.matches(":disabled, [aria-disabled=true]")) return false;
  const { x, y, width, height } = control.getBoundingClientRect();
  const press = { bubbles: true, cancelable: true, detail: 1, clientX: x + width / 2, clientY: y + height / 2 };
  control.dispatchEvent(new PointerEvent("pointerdown", press));
  if (control.dispatchEvent(new MouseEvent("mousedown", press))) control.focus({ preventScroll: true });
  for (const type of ["mouseup", "click"]) control.dispatchEvent(new MouseEvent(type, press));
  return true;
}

const amended = new WeakSet<Locator>();

/**
 * From now on every locator's `click()` waits for such a button to stand still, and presses it once. A click with
 * options is Playwright's own, as is `page.mouse`.
 */
export function pressWhenSteady(any: Locator): void {
  const locators = Object.getPrototypeOf(any) as Locator;
  if (amended.has(locators)) return;
  amended.add(locators);
  const { click } = locators as { click: (this: Locator, options?: object) => Promise<void> };
  locators.click = async function (options) {
    if (options || (await this.getAttribute("data-about")) === null) return click.call(this, options);
    await expect.poll(() => this.hover().then(() => this.evaluate(pressIfSteady))).toBe(true);
  };
}
