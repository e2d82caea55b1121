// The sweeps that an author has seen in this browser. No peer lists them, and only its own page can undo one whole.

import type { Sweep } from "../api/types";
import { local } from "../storage";

const KEY = "retract.sweeps.v1:";
const [MOST_SWEEPS, MOST_REVERTS] = [20, 1000];

export interface KnownSweep {
  id: string;
  time: number;
  /** Whose work it took back, if it was begun here. */
  author?: string;
  reverts: string[];
}

/** The latest first. */
export function sweepsOf(me: string): KnownSweep[] {
  return local.read<KnownSweep[]>(KEY + me) ?? [];
}

export function noteSweep(me: string, { sweep: id, docs }: Sweep, author?: string): void {
  if (!id) return;
  const all = sweepsOf(me);
  if (!all.some((known) => known.id === id)) all.unshift({ id, time: Date.now(), author, reverts: [] });
  all.find((known) => known.id === id)!.reverts = docs.flatMap(({ revert }) => revert ?? []).slice(0, MOST_REVERTS);
  local.write(KEY + me, JSON.stringify(all.slice(0, MOST_SWEEPS)));
}
