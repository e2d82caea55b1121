// The peer's text, and how the screen differs from it.
//
//            behind                    `shown` is the peer's text when the screen last caught up.
//   shown ------------> latest         `behind` is what the peer has applied since, this tab's edits included.
//     | ahead                          `ahead` is what this tab has sent since.
//   sent                               The screen is `sent` with the unsent drafts on top.

import { type ChangeDesc, ChangeSet, type Text } from "@codemirror/state";
import { digestOf, type Patch } from "../api/live";
import { composeAll, insertsIn, narrowed, replacement, textOf } from "./changes";
import { crossed, type Way } from "./crossing";
import { carry, cuts, endOf, type Follow, fromPatches, hasMoves, type Place } from "./moves";

/** How many versions back an offset from an HTTP reply can be mapped: a few seconds of the busiest document. */
const TRAIL = 4000;
/** The word at a place and the next on its line. The peer's rules reach over a space, as in "$2 million". */
const [WORDS_BEFORE, WORDS_AFTER] = [/\S*[^\S\n]*\S*$/, /^\S*[^\S\n]*\S*/];
const LONGEST_WORDS = 64;

type Answers = "edit" | "resent edit" | "undo";

interface Step {
  /** Of the version that it led to. */
  digest: number;
  changes: ChangeSet;
  own: boolean;
  /** Missing where the step stands for a whole text or for very many changes. */
  patches?: readonly Patch[];
  /** It answers an edit that the screen has shown. */
  predicted?: boolean;
  /** That edit had been answered before, so this says nothing of the one in flight. */
  resent?: boolean;
}

function isSurprisingMove({ patches = [], predicted }: Step): boolean {
  return !predicted && hasMoves(patches);
}

function isUndo({ own, predicted, patches }: Step): boolean {
  return own && !predicted && patches !== undefined;
}

function through(steps: readonly Step[], place: Place): Place {
  for (const { patches, changes } of steps)
    place = patches ? carry(place, patches) : { ...place, at: changes.mapPos(place.at, place.side) };
  return place;
}

export class Mirror {
  private shown: Text;
  private latest: Text;
  private ahead: ChangeSet;
  private behind: Step[] = [];
  private trail: Step[] = [];
  /** What `sent` was at the last answer, the way from that past the first `steps` of `behind`, and what was sent `since`. */
  private answered!: Way & { text: Text; steps: number; since: ChangeSet };
  /** The stretch of `sent` that the last edit wrote, if it was a single splice. */
  private typed?: { from: number; to: number };
  sent: Text;

  /** `version` is that of `latest`. A copy from storage has none. */
  constructor(
    text: Text,
    public version?: string,
  ) {
    this.shown = this.latest = this.sent = text;
    this.ahead = ChangeSet.empty(text.length);
    this.forgetAnswers();
    if (version) this.trail.push({ digest: digestOf(version), changes: this.ahead, own: false });
  }

  /** Of the version of `latest`. */
  get digest(): number | undefined {
    return (this.behind.at(-1) ?? this.trail.at(-1))?.digest;
  }

  /** How many changes the screen has yet to show. */
  get lag(): number {
    return this.behind.length;
  }

  /** The peer may give a digest alone, but never for the last change before another message or a frame's end. */
  patch(patches: readonly Patch[], name: { version?: string; digest?: number }, answers?: Answers): void {
    this.version = name.version;
    const [digest, changes] = [name.digest ?? digestOf(name.version!), fromPatches(patches, this.latest)];
    const [own, resent] = [answers !== undefined, answers === "resent edit"];
    this.advance({ digest, changes, patches, own, predicted: resent || answers === "edit", resent });
  }

  /** For a peer that cannot say how its text came from the mirror's. Catching up will compare the two. */
  replace(text: string, version: string): void {
    this.version = version;
    this.advance({ digest: digestOf(version), changes: replacement(this.latest, textOf(text)), own: true });
    this.trail = [];
  }

  private advance(step: Step): void {
    this.latest = step.changes.apply(this.latest);
    // An edit that the peer had already is answered with no change.
    if (step.predicted && !step.resent && !step.changes.empty) this.match(step.changes);
    if (this.behind.push(step) < TRAIL) return;
    this.behind = [{ digest: step.digest, changes: this.compose(this.behind), own: true }];
    this.forgetAnswers();
  }

  /** Each answer is matched with its own edit, however many the screen is behind. */
  private match(answer: ChangeSet): void {
    const [{ text, since }, unseen] = [this.answered, this.unseen()];
    const { changes, rough } = crossed(text, since, unseen.changes, answer, this.latest);
    const rest = { text: this.sent, steps: this.behind.length + 1, since: ChangeSet.empty(this.sent.length) };
    this.answered = { changes, rough: rough || unseen.rough, ...rest };
  }

  private forgetAnswers(): void {
    const text = this.shown;
    this.answered = { changes: ChangeSet.empty(text.length), rough: false, text, steps: 0, since: this.ahead };
  }

  /** The way from what `sent` was at the last answer to `latest`. */
  private unseen(): Way {
    const { changes, rough, steps } = this.answered;
    const later = this.behind.slice(steps);
    return {
      changes: changes.compose(this.compose(later, changes.newLength)),
      rough: rough || later.some((step) => step.own),
    };
  }

  /** Records a change to `sent` that the peer has not answered. */
  predict(changes: ChangeSet): void {
    this.ahead = this.ahead.compose(changes);
    this.answered.since = this.answered.since.compose(changes);
    this.sent = changes.apply(this.sent);
    let parts = 0;
    changes.iterChangedRanges((_from, _to, from, to) => (this.typed = parts++ ? undefined : { from, to }));
  }

  /** Text has moved, and the screen does not know. */
  get hasMoves(): boolean {
    return this.behind.some(isSurprisingMove);
  }

  /** Someone has cut the text around this place in `sent`, and nothing has been moved since. */
  isCut(at: number): boolean {
    let place: Place = { at: this.ahead.invertedDesc.mapPos(at), side: -1 };
    let cut = false;
    for (const step of this.behind) {
      cut = !isSurprisingMove(step) && (cut || (!step.own && cuts(step.patches ?? [], place.at)));
      place = through([step], place);
    }
    return cut;
  }

  /** Others' changes that the screen has yet to show touch a word that these changes to `sent` touch, or the next. */
  meets(unsent: ChangeSet): boolean {
    if (unsent.empty || this.behind.every((step) => step.predicted || isUndo(step))) return false;
    const [unseen, { sent }, undoing] = [this.correction(), this, this.behind.some(isUndo)];
    const isOthers = (step: Step, from: number, to: number) =>
      !step.predicted && !isUndo(step) && step.changes.touchesRange(from, to) !== false;
    let meets = false;
    unsent.iterChangedRanges((from, to) => {
      from -= WORDS_BEFORE.exec(sent.sliceString(Math.max(0, from - LONGEST_WORDS), from))![0].length;
      to += WORDS_AFTER.exec(sent.sliceString(to, to + LONGEST_WORDS))![0].length;
      meets ||= unseen.touchesRange(from, to) !== false && (!undoing || this.someStep(from, to, isOthers));
    });
    return meets;
  }

  /** An own Ctrl-Z or redo that the screen has yet to show restores text just where this change to `sent` is. */
  restoresAt(unsent: ChangeSet): boolean {
    const restores = (step: Step, from: number, to: number) => isUndo(step) && insertsIn(step.changes, from, to);
    let found = false;
    unsent.iterChangedRanges((from, to) => (found ||= this.someStep(from, to, restores)));
    return found;
  }

  /** Tests each step of `behind`, with where a stretch of `sent` was just before it. */
  private someStep(from: number, to: number, test: (step: Step, from: number, to: number) => boolean): boolean {
    let way = this.ahead.invertedDesc;
    return this.behind.some((step) => {
      [from, to, way] = [way.mapPos(from, -1), way.mapPos(to, 1), step.changes];
      return test(step, from, to);
    });
  }

  /** The way for places in `sent` to the peer's text, if text has moved. Ask just before catching up. */
  follow(): Follow | undefined {
    if (!this.hasMoves) return undefined;
    const [steps, back, { typed }] = [[...this.behind], this.ahead.invertedDesc, this];
    const last = steps.findLastIndex((step) => step.predicted);
    const [answer, ...others] = steps[last]?.patches ?? [];
    return ({ at, side }) => {
      // The answer says exactly where the last keys went, also at the very edge of what moved.
      if (typed && answer && !others.length && at >= typed.from && at <= typed.to)
        return through(steps.slice(last + 1), { at: Math.max(0, endOf(answer) - (typed.to - at)), side });
      return through(steps, { at: back.mapPos(at, side), side });
    };
  }

  /** Replaces every prediction with what the peer did. Returns the way from the old `sent` to the new. */
  catchUp(): ChangeSet {
    const correction = this.correction();
    this.show(this.behind.splice(0), this.latest);
    return correction;
  }

  /** Shows others' changes only as far as a version. Nothing if that has not arrived. Needs all predictions replaced. */
  stepTo(digest: number): ChangeSet | undefined {
    const steps = this.behind.splice(0, this.behind.findIndex((step) => step.digest === digest) + 1);
    if (!steps.length) return undefined;
    const changes = this.compose(steps);
    this.show(steps, changes.apply(this.shown));
    return changes;
  }

  /** The screen differs from the peer's text only by others' changes. */
  get isPlain(): boolean {
    return this.ahead.empty && !this.behind.some((step) => step.own);
  }

  private show(steps: Step[], text: Text): void {
    this.trail.push(...steps.map(({ digest, changes, own }) => ({ digest, changes, own })));
    this.typed = undefined;
    if (this.trail.length > 2 * TRAIL) this.trail = this.trail.slice(-TRAIL);
    this.shown = this.sent = text;
    this.ahead = ChangeSet.empty(text.length);
    this.forgetAnswers();
  }

  private correction(): ChangeSet {
    const [{ text, since }, { changes, rough }] = [this.answered, this.unseen()];
    return since.empty && !rough ? changes : narrowed(since.invert(text).compose(changes), this.sent);
  }

  private compose(steps: readonly Step[], length = this.shown.length): ChangeSet {
    const sets = steps.map((step) => step.changes);
    return composeAll(sets, length);
  }

  /** The way from the text at a version to `sent`, if the screen has passed through that version lately. */
  since(digest: number): ChangeDesc | undefined {
    const index = this.trail.findLastIndex((step) => step.digest === digest);
    return index < 0 ? undefined : this.compose(this.trail.slice(index + 1)).composeDesc(this.ahead);
  }
}
