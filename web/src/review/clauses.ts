// A run's passages by clause, and what the button on one clause asks of the peer.

import type { Choice, Passage, RevertReply } from "../api/types";
import { codeOf } from "../api/client";
import { clauseAt, nameOf, type Section, sectionIndex } from "../editor/outline";
import type { LiveDocument } from "../sync/document";
import type { Study } from "./review";

/** A passage with a key that, unlike its ID, stays while the run writes on in it. */
export type Row = Passage & { key: string };

export interface Group {
  /** As it is shown, such as "4 Liability". */
  name: string;
  /** As the peer knows it. Text that lies in no clause has none. */
  clause: string | null;
  passages: Row[];
}

/** What a revert of a part of a run names, and the version at which that was read. */
export type Part = ({ clause: string } | { passages: string[] }) & { previewed: string };

export function rowsOf(passages: Passage[]): Row[] {
  const counts = new Map<string | null, number>();
  return passages.map((passage) => {
    const index = counts.get(passage.clause) ?? 0;
    counts.set(passage.clause, index + 1);
    return { ...passage, key: `${passage.clause} ${index}` };
  });
}

/** The peer names each passage's clauses. They are listed by the outermost, or by its parts if there is only one. */
export function byClause(passages: Passage[], sections: Section[]): Group[] {
  const level = new Set(passages.map(({ section }) => section)).size > 1 ? "section" : "clause";
  const groups: Group[] = [];
  for (const passage of rowsOf(passages)) {
    const [clause, last] = [passage[level], groups.at(-1)];
    if (last?.clause === clause) last.passages.push(passage);
    else groups.push({ name: titled(clause, passage.at, sections), clause, passages: [passage] });
  }
  return groups;
}

/** "4 Liability" for "4". */
function titled(name: string | null, at: number, sections: Section[]): string {
  const own = sectionIndex(sections, at);
  const section = [sections[own], clauseAt(sections, at)].find((each) => each?.number === name);
  return name && !section ? name : nameOf(section);
}

/** Just these passages of a study. The peer adds what an agent has streamed on since, so that counts from where they end. */
export function partOf({ run, version, passagesVersion }: Study, passages: Passage[]): Part {
  return { passages: passages.map(({ id }) => id), previewed: run.open ? passagesVersion : version };
}

const standing = (passages: Passage[]) => passages.filter(({ reverted }) => !reverted);
const removals = (passages: Passage[]) => JSON.stringify(passages.flatMap(({ readings }) => readings?.removes ?? []));

/** Whether a passage is one that was shown, or that with more of its run's work. */
function isGrownFrom(now: Passage, shown: Passage): boolean {
  return now.id === shown.id || (now.clause === shown.clause && now.original.includes(shown.original));
}

/**
 * All the run's work in a clause, also what has come since the study or lies on other machines. Only a revert by `clause`
 * stops an agent in all of it. A dry run waits for that work, and shows whether the name still means what the list shows:
 * a clause can have been renumbered, or hold others that are listed apart. Then the passages are named instead.
 */
export async function partInClause(
  { client, route }: LiveDocument,
  study: Study,
  { clause, passages }: Group,
  choices: Record<string, Choice>,
): Promise<Part> {
  const shown = standing(passages);
  const asShown = partOf(study, shown);
  if (clause === null) return asShown;
  const body = { run: study.run.run, clause, dry_run: true };
  const preview = await client.post<RevertReply>(`${route}/reverts`, body).catch((error: unknown) => {
    if (!["not_found", "no_match", "ambiguous"].includes(codeOf(error) ?? "")) throw error;
  });
  if (!preview) return asShown;
  const ids = new Set(shown.map(({ id }) => id));
  const apart = standing(study.passages).filter(({ id }) => !ids.has(id));
  const [apartIds, apartNames] = [new Set(apart.map(({ id }) => id)), new Set(apart.map((it) => it.clause))];
  const all = standing(preview.selected ?? []);
  const own = all.filter((it) => ids.has(it.id) || !(apartIds.has(it.id) || apartNames.has(it.clause)));
  const ownIds = new Set(own.map(({ id }) => id));
  const fresh = own.filter(({ id }) => !ids.has(id));
  if (!shown.every((it) => ownIds.has(it.id) || fresh.some((now) => isGrownFrom(now, it)))) return asShown;
  const previewed = fresh.length ? preview.version : asShown.previewed;
  // A later version would let a choice delete words that its reviewer was not shown.
  const contested = (preview.contested ?? []).filter(({ id }) => ownIds.has(id));
  const hasNewWords = removals(contested) !== removals(study.contested.filter(({ id }) => ids.has(id)));
  if (fresh.length && hasNewWords && Object.values(choices).includes("original"))
    throw new Error("Nothing was changed, because someone has just edited that clause. Look again.");
  return own.length < all.length ? { passages: [...ownIds], previewed } : { clause, previewed };
}
