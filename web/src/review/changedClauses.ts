// The clauses in which a revert, an undo or a settlement changed the text, by their present names.

import { path } from "../api/client";
import type { Changes, Effect, Hunk, Outline, Revert } from "../api/types";
import { changeSet } from "../sync/changes";
import type { LiveDocument } from "../sync/document";

const unit = "utf16";
/** Only places are mapped, so any length that is great enough will do. */
const LENGTH = 2 ** 30;

function wayOf(hunks: Hunk[]) {
  const edits = hunks.map(({ at, removed, inserted }) => ({ from: at, to: at + removed.length, insert: inserted }));
  return changeSet(edits, LENGTH);
}

export async function clausesChangedBy({ client, route }: LiveDocument, revert: Revert): Promise<string[]> {
  const [{ hunks }, { clauses, version: until }] = await Promise.all([
    client.get<Effect>(route + path`/reverts/${revert.revert}/effect`, { unit }),
    client.get<Outline>(`${route}/outline`, { unit }),
  ]);
  if (!hunks.length || !clauses.length) return [];
  const later = await client.get<Changes>(`${route}/changes`, { since: revert.change, until, unit });
  if (later.total > later.hunks.length) return [];
  const [own, since] = [wayOf(hunks), wayOf(later.hunks)];
  // A place whose paragraph has gone or moved would take a neighbour's name.
  const gone = later.hunks.filter(({ removed }) => removed.includes("\n"));
  const names = hunks
    .filter(({ removed, inserted }) => inserted.trim() || !removed.includes("\n"))
    .map(({ at, inserted }) => own.mapPos(at, -1) + inserted.length - inserted.trimStart().length)
    .filter((place) => !gone.some(({ at, removed }) => at <= place && place < at + removed.length))
    .map((place) => since.mapPos(place, 1))
    .flatMap((place) => clauses.findLast(({ at, len }) => at <= place && place <= at + len)?.name ?? []);
  return [...new Set(names)];
}
