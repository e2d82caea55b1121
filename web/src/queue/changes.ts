// What waits for a reviewer in all documents, read once and sorted into equal changes.

import { type Client, codeOf, messageOf, path } from "../api/client";
import type { Passage, Queue, QueuedRun, Redline } from "../api/types";
import { labelOf } from "../review/cards";

/** So many runs are read for one sitting. The rest come when those are decided. */
const MOST_RUNS = 1000;
const AT_ONCE = 6;

export type Narrowing = Partial<Record<"author" | "task" | "matter" | "since", string>>;

/** One change in one document, as it was shown. A run that has no passages is one too. */
export interface Place {
  run: QueuedRun;
  version: string;
  passage?: Passage;
}

/** Equal changes. */
export interface Group {
  id: number;
  places: Place[];
}

export interface Task {
  name: string;
  groups: Group[];
}

export interface Sitting {
  tasks: Task[];
  /** The runs that wait beyond these. */
  more: number;
  unreachable: string[];
  whole: boolean;
  unread: { run: QueuedRun; why: string }[];
}

/** Works through the items, a few at a time. */
export async function eachAtOnce<Item>(items: Item[], work: (item: Item) => Promise<void>): Promise<void> {
  const rest = items.values();
  const lane = async () => {
    for (const item of rest) await work(item);
  };
  await Promise.all(Array.from({ length: AT_ONCE }, lane));
}

/** Equal for changes that one reading covers. A bare number counts with its unit, and what others have edited is alone. */
export function likeness({ run, passage }: Place): string {
  if (!passage || passage.contested || passage.accepted_part) return `${run.doc} ${run.run} ${passage?.id}`;
  const { original, written, present, before, after, notes, moved_from } = passage;
  const unit = /\d$/.test(original) || /\d$/.test(written) ? /^\s?(\p{L}+|%)/u.exec(after)?.[1] : undefined;
  const sign = /^\d/.test(original) || /^\d/.test(written) ? /\p{Sc}$/u.exec(before)?.[0] : undefined;
  const moved = typeof moved_from === "number" && present;
  return JSON.stringify([original, written, unit, sign, moved, notes, run.outside ?? run.author, run.untracked]);
}

/** By task, and in each the commonest change first. */
export function tasksOf(places: Place[]): Task[] {
  const tasks = new Map<string, Map<string, Group>>();
  places.forEach((place, id) => {
    const name = place.run.task ?? labelOf(place.run);
    const groups = tasks.get(name) ?? tasks.set(name, new Map()).get(name)!;
    const key = likeness(place);
    (groups.get(key) ?? groups.set(key, { id, places: [] }).get(key)!).places.push(place);
  });
  return [...tasks].map(([name, groups]) => ({
    name,
    groups: [...groups.values()].sort((one, other) => other.places.length - one.places.length),
  }));
}

async function readQueue(client: Client, only: Narrowing): Promise<Queue> {
  const all = await client.get<Queue>("/review", { ...only, limit: MOST_RUNS });
  while (all.next && all.runs.length < MOST_RUNS / 2) {
    const page = await client.get<Queue>("/review", { ...only, limit: MOST_RUNS / 2, cursor: all.next });
    all.runs.push(...page.runs);
    [all.next, all.whole] = [page.next, all.whole && page.whole];
    all.unreachable = [...new Set([...all.unreachable, ...page.unreachable])];
  }
  return all;
}

/** `goesOn` hears how many runs are read, of how many, and says whether the rest are still wanted. */
export async function readSitting(
  client: Client,
  only: Narrowing,
  goesOn: (read: number, of: number) => boolean,
): Promise<Sitting> {
  const { runs, total, next, unreachable, whole } = await readQueue(client, only);
  const [places, unread] = [new Map<QueuedRun, Place[]>(), [] as Sitting["unread"]];
  await eachAtOnce(runs, async (run) => {
    if (!goesOn(places.size + unread.length, runs.length)) return;
    try {
      // This replica may lag behind the one that listed the run.
      const query = { unit: "utf16", after: run.last ?? undefined };
      const redline = await client.get<Redline>(path`/docs/${run.doc}/runs/${run.run}/passages`, query);
      const { version, passages } = redline;
      const open = passages.filter(({ review }) => review === "open").map((passage) => ({ run, version, passage }));
      places.set(run, passages.length || redline.run.review !== "open" ? open : [{ run, version }]);
    } catch (error) {
      if (codeOf(error) === "forbidden") places.set(run, []);
      else unread.push({ run, why: messageOf(error) });
    }
  });
  const tasks = tasksOf(runs.flatMap((run) => places.get(run) ?? []));
  return { tasks, more: next ? Math.max(1, total - runs.length) : 0, unreachable, whole, unread };
}
