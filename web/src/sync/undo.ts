// Ctrl-Z and redo. The peer takes back typing that it has; typing that never left the tab is taken back here.

import { ChangeSet, type Text } from "@codemirror/state";
import { narrowed } from "./changes";
import { isPasteOf, styledPasteOf } from "./cuts";
import type { Follow } from "./moves";
import type { Outbox, UndoStep } from "./outbox";

/** A pause this long, or typing somewhere else, begins a new step. */
const PAUSE_MS = 1000;
const MOST_STEPS = 1000;

/** What to do to the screen at once; or where the peer will do it; or why nothing happens. */
export type Outcome = ChangeSet | number | "nothing" | "offline";

/** Typing that was undone before it was sent, and so is nowhere else. */
interface Unsent {
  changes: ChangeSet;
  /** What they apply to, and the way from that to the screen. */
  text: Text;
  since: ChangeSet;
}

/** How a change was made. */
export interface Manner {
  /** A paste or the like, which is a step of its own. */
  alone?: boolean;
  /** What it deletes is on the clipboard. */
  isCut?: boolean;
  /** The editor's own doing, which leaves the user all that there is to redo. */
  isMend?: boolean;
  /** It mends what a Ctrl-Z or a redo has left, and so is no step. */
  isPartOfUndo?: boolean;
  /** Where the caret was and is, for typing that moves marks. */
  caret?: { from: number; to: number };
}

export class UndoStack {
  private done: UndoStep[] = [];
  private undone: { step: UndoStep; unsent?: Unsent }[] = [];
  private open?: { step: UndoStep; time: number };

  private clip?: { mark: string; cut?: UndoStep; paste?: UndoStep };

  /** `unpasted` is that of the page before this one. */
  constructor(
    private readonly outbox: Outbox,
    unpasted?: string,
  ) {
    if (unpasted) this.adopt(unpasted);
  }

  /** The next paste of this cut, which is none of these steps, moves it. */
  adopt(mark: string): void {
    this.clip = { mark };
  }

  /** Goes on with the steps of an earlier visit to the document, if a peer has answered them all. */
  takeOver({ outbox, done, undone, clip }: UndoStack): void {
    if (outbox.unanswered) return;
    [this.done, this.undone, this.clip] = [done, undone.some(({ unsent }) => unsent) ? [] : undone, clip];
  }

  /** Marks the last cut, while its text is out of the document. Any other paste is a copy. */
  get unpasted(): string | undefined {
    const { mark, cut, paste } = this.clip ?? {};
    return cut?.isUndone || (paste && !paste.isUndone) ? undefined : mark;
  }

  /** A peer has refused some of a step. One that is a whole goes, and a paste takes its cut along. */
  withdraw(step: UndoStep | undefined, isPaste: boolean): void {
    this.open = undefined;
    if (!step?.alone) return;
    const cut = isPaste ? this.done.slice(0, this.done.indexOf(step) + 1).findLast(({ cut }) => cut) : undefined;
    for (const gone of cut ? [cut, step] : [step]) gone.isUndone = true;
    this.done = this.done.filter(({ isUndone }) => !isUndone);
  }

  /** The step that this typing belongs to. `cut` marks what it cut. */
  stepFor(changes: ChangeSet, time: number, { alone, isMend, isPartOfUndo, caret }: Manner, cut?: string): UndoStep {
    const { open } = this;
    const isThere = open && (open.step.at === caret?.from || changes.touchesRange(open.step.at));
    const continues = isThere && !alone && time - open.time < PAUSE_MS;
    this.follow(changes);
    const step: UndoStep = continues ? open.step : { spans: [], sent: false, at: 0, alone, cut };
    if (cut) this.clip = { mark: cut, cut: step };
    else if (this.clip)
      step.pastes = Boolean(
        alone && this.unpasted && (isPasteOf(this.clip.mark, changes) || styledPasteOf(this.clip.mark, changes)),
      );
    if (step.pastes) this.clip!.paste = step;
    if (!continues && !isPartOfUndo && this.done.push(step) > MOST_STEPS) this.done.shift();
    if (!isMend) this.undone = [];
    this.open = alone ? undefined : { step, time };
    changes.iterChangedRanges((_from, _to, _start, end) => (step.at = caret?.to ?? end));
    return step;
  }

  /** Where on the screen the typing that is still going on has got to. */
  get typingAt(): number | undefined {
    return this.open?.step.at;
  }

  sealIfSent(): void {
    if (this.open?.step.sent) this.open = undefined;
  }

  /** The peer changed the screen. */
  map(changes: ChangeSet, moved?: Follow): void {
    this.follow(changes, moved);
  }

  private follow(changes: ChangeSet, moved?: Follow): ChangeSet {
    const map = (at: number) => moved?.({ at, side: -1 }).at ?? changes.mapPos(Math.min(at, changes.length));
    for (const step of this.done) step.at = map(step.at);
    for (const { step, unsent } of this.undone) {
      step.at = map(step.at);
      if (unsent) unsent.since = unsent.since.compose(changes);
    }
    return changes;
  }

  /** `sent` is the text that the drafts apply to. */
  undo(sent: Text, online: boolean): Outcome {
    this.open = undefined;
    const step = this.done.at(-1);
    if (!step) return "nothing";
    const last = this.outbox.drafts.at(-1);
    if (!step.sent && last && "changes" in last && last.step === step) {
      this.outbox.drafts.pop();
      step.isUndone = true;
      const text = this.outbox.unsent(sent.length).apply(sent);
      const inverse = this.follow(last.changes.invert(text));
      const unsent = { changes: last.changes, text, since: ChangeSet.empty(text.length) };
      this.undone.push({ step: this.done.pop()!, unsent });
      return inverse;
    }
    if (!online) return "offline";
    this.undone.push({ step: this.done.pop()! });
    return this.ask(step, false);
  }

  redo(online: boolean): Outcome {
    const entry = this.undone.at(-1);
    if (!entry) return "nothing";
    if (!entry.unsent && !online) return "offline";
    this.done.push(this.undone.pop()!.step);
    if (!entry.unsent) return this.ask(entry.step, true);
    // Earlier steps that were undone and redone since have changed nothing, which narrowing finds.
    const { changes, text, since } = entry.unsent;
    const fitted = changes.map(narrowed(since, text), true);
    this.outbox.add(fitted, entry.step, true);
    entry.step.isUndone = false;
    return this.follow(fitted);
  }

  private ask(step: UndoStep, redo: boolean): Outcome {
    step.isUndone = !redo;
    this.outbox.drafts.push({ undo: step, redo, done: 0, count: 1, time: Date.now() });
    return step.at;
  }
}
