// A key or a click can come between any two tasks. So all that belongs to a drawing is done in the task that draws.

import { options } from "preact";

/** Preact would run effects a frame later, when they could undo what the user has done on the new screen. */
export function runEffectsAtOnce(): void {
  options.requestAnimationFrame = (effects) => queueMicrotask(effects);
}

/** For after a change of signals, which Preact draws in a microtask. */
export function onceDrawn(step: () => void): void {
  queueMicrotask(() => queueMicrotask(step));
}

/** Then an answer that comes must not take the focus. */
export function isInField(): boolean {
  return Boolean(document.activeElement?.closest(".cm-editor, textarea, select, input:not([type])"));
}
