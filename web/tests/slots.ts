// Text as a peer holds it: each character is an object of its own, so equal letters can be told apart.

import type { Patch } from "../src/api/live";

export interface Slot {
  key: string;
}

export function slotsOf(text: string): Slot[] {
  return text.split("").map((key) => ({ key }));
}

export function spelt(slots: readonly Slot[]): string {
  return slots.map(({ key }) => key).join("");
}

/** `supply` gives the slots of inserted text. */
export function patched(slots: readonly Slot[], patches: readonly Patch[], supply = slotsOf): Slot[] {
  const result = [...slots];
  for (const { at, delete: deleted = 0, insert = "", len = 0, to } of patches) {
    if (to === undefined) result.splice(at, deleted, ...supply(insert));
    else result.splice(to > at ? to - len : to, 0, ...result.splice(at, len));
  }
  return result;
}

/** A slot that is out of its order is deleted and inserted. */
export function between(before: readonly Slot[], after: readonly Slot[]): Patch[] {
  const patches: Patch[] = [];
  let [from, at] = [0, 0];
  for (const [index, slot] of [...after, undefined].entries()) {
    const found = slot ? before.indexOf(slot, from) : before.length;
    if (found < 0) continue;
    if (found > from || index > at) patches.push({ at, delete: found - from, insert: spelt(after.slice(at, index)) });
    [from, at] = [found + 1, index + 1];
  }
  return patches;
}
