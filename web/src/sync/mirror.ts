// The peer's text, and how the screen differs from it.
//
//            behind                    `shown` is the peer's text when the screen last caught up.
//   shown ------------> latest         `behind` is what the peer has applied since, this tab's edits included.
//     | ahead             ^            `ahead` is what this tab has sent since.
//   sent -----------------'            `rest` is the peer's own account of what crossed that, and all that came after.
//             rest                     The screen is `sent` with the unsent drafts on top.

import { type ChangeDesc, ChangeSet, type Text } from "@codemirror/state";
import { digestOf, type Patch } from "../api/live";
import { composeAll, narrowed, replacement, textOf, wordDiff } from "./changes";
import { carry, type Follow, fromPatches, hasMoves, LEAST_CUT } from "./moves";

/** How many versions back an offset from an HTTP reply can be mapped: a few seconds of the busiest document. */
const TRAIL = 4000;

interface Step {
  /** Of the version that it led to. */
  digest: number;
  changes: ChangeSet;
}

interface Leg {
  changes: ChangeSet;
  patches: readonly Patch[];
}

export class Mirror {
  private shown: Text;
  private latest: Text;
  private ahead: ChangeSet;
  private behind: Step[] = [];
  private trail: Step[] = [];
  /** Not known while a request is unanswered, nor after a peer has given a whole text in its place. */
  private rest?: Leg[] = [];
  sent: Text;

  /** `version` is that of `latest`. A copy from storage has none. */
  constructor(
    text: Text,
    public version?: string,
  ) {
    this.shown = this.latest = this.sent = text;
    this.ahead = ChangeSet.empty(text.length);
    if (version) this.trail.push({ digest: digestOf(version), changes: this.ahead });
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
  patch(patches: readonly Patch[], name: { version?: string; digest?: number }): void {
    this.version = name.version;
    const changes = fromPatches(patches, this.latest);
    this.rest?.push({ changes, patches });
    this.advance({ digest: name.digest ?? digestOf(name.version!), changes });
  }

  /** For a peer that cannot say how its text came from the mirror's. */
  replace(text: string, version: string): void {
    [this.version, this.rest, this.trail] = [version, undefined, []];
    this.advance({ digest: digestOf(version), changes: replacement(this.latest, textOf(text)) });
  }

  private advance(step: Step): void {
    this.latest = step.changes.apply(this.latest);
    if (this.behind.push(step) < TRAIL) return;
    this.behind = [{ digest: step.digest, changes: compose(this.behind, this.shown) }];
    this.rest &&= [{ changes: compose(this.rest, this.sent), patches: this.rest.flatMap(({ patches }) => patches) }];
  }

  /** Records a change to `sent`. The way from there is unknown until `crossed` gives it. */
  predict(changes: ChangeSet): void {
    [this.ahead, this.sent, this.rest] = [this.ahead.compose(changes), changes.apply(this.sent), undefined];
  }

  /** Takes the peer's word on the way from `sent` to `latest`, or its lack. */
  crossed(patches?: readonly Patch[]): void {
    this.rest = patches && [{ changes: fromPatches(patches, this.sent), patches }];
  }

  private get hasMoves(): boolean {
    return this.rest?.some(({ patches }) => hasMoves(patches)) ?? false;
  }

  /** The way to the peer's text is known, and a change set can hold it. */
  get canCarryDrafts(): boolean {
    return this.rest !== undefined && !this.hasMoves;
  }

  /** What the screen has yet to show touches a line that these changes to `sent` touch. */
  touchesLinesOf(unsent: ChangeSet): boolean {
    if (unsent.empty) return false;
    const [way, { sent }] = [this.way(), this];
    let touches = false;
    unsent.iterChangedRanges((from, to) => {
      touches ||= way.touchesRange(sent.lineAt(from).from, sent.lineAt(to).to) !== false;
    });
    return touches;
  }

  /** The peer's text lacks words that some typing lies in or beside. `lift` takes the typing that was sent out of `sent`. */
  lacksPlaceOf(lift: ChangeSet, unsent: ChangeSet): boolean {
    const typing = lift.invert(this.sent).compose(unsent);
    const differences = wordDiff(lift.apply(this.sent).toString(), this.latest.toString());
    return differences.some(({ fromA, toA }) => fromA < toA && typing.touchesRange(fromA, toA) !== false);
  }

  /** It takes a sentence's worth of text from the line at this place in `sent`, and moves nothing. */
  cutsLineAt(at: number): boolean {
    if (!this.canCarryDrafts) return false;
    const line = this.sent.lineAt(at);
    let taken = 0;
    this.way().iterChangedRanges((from, to, start, end) => {
      if (start === end && from <= line.to && to > line.from) taken += to - from;
    });
    return taken >= LEAST_CUT;
  }

  /** The way for places in `sent` to the peer's text, if text has moved. Ask just before catching up. */
  follow(): Follow | undefined {
    const patches = this.hasMoves && this.rest!.flatMap(({ patches }) => patches);
    return patches ? (place) => carry(place, patches) : undefined;
  }

  /** Makes `sent` the peer's text. Returns the way from the old one. */
  catchUp(): ChangeSet {
    const way = this.way();
    this.show(this.behind.splice(0), this.latest, []);
    return way;
  }

  /** The screen differs from the peer's text by nothing but the changes that have come since it caught up. */
  get isPlain(): boolean {
    return this.ahead.empty && this.rest?.length === this.behind.length;
  }

  /** Shows others' changes only as far as a version. Nothing if that has not arrived. Needs `isPlain`. */
  stepTo(digest: number): ChangeSet | undefined {
    const steps = this.behind.splice(0, this.behind.findIndex((step) => step.digest === digest) + 1);
    if (!steps.length) return undefined;
    const changes = compose(steps, this.shown);
    this.show(steps, changes.apply(this.shown), this.rest!.slice(steps.length));
    return changes;
  }

  private show(steps: Step[], text: Text, rest: Leg[]): void {
    this.trail.push(...steps);
    if (this.trail.length > 2 * TRAIL) this.trail = this.trail.slice(-TRAIL);
    [this.shown, this.sent, this.ahead, this.rest] = [text, text, ChangeSet.empty(text.length), rest];
  }

  /** Texts are compared only where no peer has the version on screen, or can reach it in reasonable time. */
  way(): ChangeSet {
    if (this.rest) return compose(this.rest, this.sent);
    return narrowed(this.ahead.invert(this.shown).compose(compose(this.behind, this.shown)), this.sent);
  }

  /** The way from the text at a version to `sent`, if the screen has passed through that version lately. */
  since(digest: number): ChangeDesc | undefined {
    const index = this.trail.findLastIndex((step) => step.digest === digest);
    return index < 0 ? undefined : compose(this.trail.slice(index + 1), this.shown).composeDesc(this.ahead);
  }
}

/** `text` is what no steps at all apply to. */
function compose(steps: readonly { changes: ChangeSet }[], text: Text): ChangeSet {
  const sets = steps.map((step) => step.changes);
  return composeAll(sets, text.length);
}
