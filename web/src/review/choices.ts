// What a reviewer has chosen for the passages that others have changed, and those choices in words.

import { signal } from "@preact/signals";
import type { Choice, Passage, Readings, Removal } from "../api/types";
import { list } from "../ui/format";
import { cited } from "./spots";

export type Contested = Passage & { readings: Readings };

export const CHOICES: Record<Choice, string> = {
  exact: "Take back only the run's words",
  keep: "Keep as it reads now",
  original: "Put the original back",
};

/** "Ben's “45” and Cleo's “single”" */
export function whoseWords(removals: readonly Removal[]): string {
  const authors = [...new Set(removals.map(({ author }) => author))];
  const of = (author: string) => removals.filter((removal) => removal.author === author).map(({ text }) => text);
  return list(authors.map((author) => `${author}'s ${cited(of(author))}`));
}

/**
 * Each choice names its passage, also when one is made for all. So a passage that someone edits after the preview gets
 * the default, and no words are deleted that the reviewer was not shown.
 */
export class Choices {
  /** With the passage as it was shown. */
  private readonly made = signal(new Map<string, { choice: Choice; seen: Contested }>());
  /** The passages whose `original` was dropped, because it would now delete other words. */
  readonly lapsed = signal(new Set<string>());

  of({ id }: Passage): Choice {
    return this.made.value.get(id)?.choice ?? "exact";
  }

  get any(): boolean {
    return this.made.value.size > 0;
  }

  /** For a request about these passages. */
  for(passages: readonly Passage[]): Record<string, Choice> {
    const chosen = passages.filter((passage) => passage.contested && !passage.reverted && this.of(passage) !== "exact");
    return Object.fromEntries(chosen.map((passage) => [passage.id, this.of(passage)]));
  }

  set(passages: readonly Contested[], choice: Choice): void {
    const [made, lapsed] = [new Map(this.made.value), new Set(this.lapsed.value)];
    for (const seen of passages) {
      lapsed.delete(seen.id);
      if (choice === "exact") made.delete(seen.id);
      else made.set(seen.id, { choice, seen });
    }
    [this.made.value, this.lapsed.value] = [made, lapsed];
  }

  /** Drops the choices that a newer preview has outdated. True if there were any. */
  recheck(passages: readonly Contested[]): boolean {
    const outdated = passages.filter(({ id, readings }) => {
      const made = this.made.value.get(id);
      return (
        made?.choice === "original" && JSON.stringify(made.seen.readings.removes) !== JSON.stringify(readings.removes)
      );
    });
    if (!outdated.length) return false;
    this.set(outdated, "exact");
    this.lapsed.value = new Set([...this.lapsed.value, ...outdated.map(({ id }) => id)]);
    return true;
  }

  clear(): void {
    this.made.value = new Map();
    this.lapsed.value = new Set();
  }
}
