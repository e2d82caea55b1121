// What a reviewer has chosen for the passages that others have changed, and those choices in words.

import { signal } from "@preact/signals";
import type { Choice, Extent, Passage, Readings, Removal } from "../api/types";
import { list } from "../ui/format";
import { citedInFull } from "./spots";

export type Contested = Passage & { readings: Readings };

interface Made {
  choice: Choice;
  /** The passage as it was shown. */
  seen: Contested;
}

export const CHOICES: Record<Choice, string> = {
  exact: "Take back only the run's words",
  keep: "Keep as it reads now",
  original: "Put the original back",
};

/** "Ben's “45” and Cleo's “single”", with every word, since it says what a choice deletes. */
export function whoseWords(removals: readonly Removal[]): string {
  const authors = [...new Set(removals.map(({ author }) => author))];
  const of = (author: string) => removals.filter((removal) => removal.author === author).map(({ text }) => text);
  return list(authors.map((author) => `${author}'s ${citedInFull(of(author))}`));
}

function overlap(a: Extent, b: Extent): boolean {
  return a.at <= b.at + b.len && b.at <= a.at + a.len;
}

/** What stands until the reviewer chooses: an earlier revert's `keep`, or the default. */
function standing({ readings }: Passage): Choice {
  return readings?.kept ? "keep" : "exact";
}

/**
 * Each choice names its passage, also when one is made for all. So a passage that someone edits after the preview gets
 * the default, and no words are deleted that the reviewer was not shown.
 */
export class Choices {
  private readonly made = signal(new Map<string, Made>());
  /** The passages whose choice was dropped, because it would now do something else. */
  readonly lapsed = signal(new Map<string, Choice>());

  of(passage: Passage): Choice {
    return this.made.value.get(passage.id)?.choice ?? standing(passage);
  }

  get any(): boolean {
    return this.made.value.size > 0;
  }

  /** For a preview of the whole run. A passage's ID names its edits also once the run has written more there. */
  all(passages: readonly Passage[]): Record<string, Choice> {
    const gone = new Set(passages.filter(({ reverted }) => reverted).map(({ id }) => id));
    const made = [...this.made.value].flatMap(([id, { choice }]) => (gone.has(id) ? [] : [[id, choice] as const]));
    return { ...this.for(passages.filter(({ readings }) => readings?.kept)), ...Object.fromEntries(made) };
  }

  /** For a request about these passages. One that was kept is always named, since a wider revert would end that. */
  for(passages: readonly Passage[]): Record<string, Choice> {
    const isNamed = (passage: Passage) => [this.of(passage), standing(passage)].some((choice) => choice !== "exact");
    const chosen = passages.filter((passage) => passage.contested && !passage.reverted && isNamed(passage));
    return Object.fromEntries(chosen.map((passage) => [passage.id, this.of(passage)]));
  }

  set(passages: readonly Contested[], choice: Choice): void {
    const [made, lapsed] = [new Map(this.made.value), new Map(this.lapsed.value)];
    for (const seen of passages) {
      lapsed.delete(seen.id);
      if (choice === "exact" && standing(seen) === "exact") made.delete(seen.id);
      else made.set(seen.id, { choice, seen });
    }
    [this.made.value, this.lapsed.value] = [made, lapsed];
  }

  /**
   * Carries the choices from one preview's contested passages to the next's, whose offsets are into the same text. A
   * passage gets a new ID when its run writes more in it. True if any choice was dropped.
   */
  carry(before: readonly Contested[], now: readonly Contested[], all: readonly Passage[]): boolean {
    const [old, made, lapsed] = [this.made.value, new Map<string, Made>(), new Map<string, Choice>()];
    if (!old.size && !this.lapsed.value.size) return false;
    const ids = new Set(now.map(({ id }) => id));
    const [known, renamed] = [new Set(before.map(({ id }) => id)), before.filter(({ id }) => !ids.has(id))];
    const placed = new Set(all.filter(({ reverted }) => reverted).map(({ id }) => id));
    let dropped = false;
    for (const passage of now) {
      const { id, readings } = passage;
      const sources = known.has(id) ? [id] : renamed.filter((each) => overlap(each, passage)).map((each) => each.id);
      for (const source of sources) placed.add(source);
      const earlier = sources.map((source) => old.get(source));
      const first = earlier.find(Boolean);
      const removed = JSON.stringify(earlier.flatMap((each) => each?.seen.readings.removes ?? []));
      const holds =
        earlier.every((each) => each?.choice === first?.choice) &&
        (first?.choice !== "original" || removed === JSON.stringify(readings.removes));
      const lost = first?.choice ?? sources.map((source) => this.lapsed.value.get(source)).find(Boolean);
      if (first && holds) made.set(id, { choice: first.choice, seen: passage });
      else if (lost) lapsed.set(id, lost);
      dropped ||= !holds;
    }
    // Those that need no choice any more have no card, but the button's note counts them.
    for (const [id, choice] of this.lapsed.value) if (!placed.has(id)) lapsed.set(id, choice);
    const cardless = [...old].filter(([id]) => !placed.has(id));
    for (const [id, { choice }] of cardless) lapsed.set(id, choice);
    [this.made.value, this.lapsed.value] = [made, lapsed];
    return dropped || cardless.length > 0;
  }

  clear(): void {
    this.made.value = new Map();
    this.lapsed.value = new Map();
  }
}
