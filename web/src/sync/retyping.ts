// Keeps a word that a colleague is retyping at the caret off the screen until it is whole. Keys that were typed behind its
// first letters would race with the rest for that place, but those behind the old word follow all of the new one.

import type { ChangeSet } from "@codemirror/state";

const PAUSE_MS = 1000;
const LONGEST_MS = 5000;
/** More at once is no typing. */
const MOST_FIRST_KEYS = 4;

export class Retyping {
  /** Where the caret is on the screen, if nothing is selected. */
  caret: () => number | undefined = () => undefined;
  private word?: { text: string; begun: number; grown: number };

  private timer?: ReturnType<typeof setTimeout>;

  constructor(private readonly askAgain: () => void) {}

  /** `way` is what the screen has yet to show, and `at` the caret in the text that it applies to. */
  goesOn(way: ChangeSet, at: number): boolean {
    const now = performance.now();
    let text: string | undefined;
    way.iterChanges((from, to, _start, _end, typed) => from < at && to === at && (text = typed.toString()));
    if (!text || (!this.word && text.length > MOST_FIRST_KEYS)) return false;
    if (text !== this.word?.text) this.word = { text, begun: this.word?.begun ?? now, grown: now };
    const left = Math.min(this.word.grown + PAUSE_MS, this.word.begun + LONGEST_MS) - now;
    clearTimeout(this.timer);
    if (left > 0) this.timer = setTimeout(this.askAgain, left);
    return left > 0;
  }

  shown(): void {
    this.word = undefined;
  }
}
