// Everything that this tab has typed and that is not yet on two machines.
//
// Requests are frozen: a change is a function of its run, base and splices, so one that is sent again, to any peer,
// shows once. Drafts have never left the tab and may be merged and rebased at will. The whole is one chain, each link
// relative to the text that the one before it left, so it can be replayed without the document's text.

import { ChangeDesc, ChangeSet, type Text } from "@codemirror/state";
import type { Edit, Patch, Span } from "../api/live";
import { BLANK, composeAll, narrowed, replacement, textOf, unwrittenWithin } from "./changes";
import { type Cut, isPasteOf, partsOfCut, partsOfPaste, spanOf, styledCutOf, styledPasteOf } from "./cuts";
import { fromPatches, redragged, toEdits, toPatches } from "./moves";

/** A peer that is alone never saves. Past this many, the oldest requests are left to that peer's disk. */
const MOST_REQUESTS = 500;

/** What one Ctrl-Z takes back. It has a span for each run that it was sent in. */
export interface UndoStep {
  spans: (Span & { run: string })[];
  /** Some of it has left the tab. */
  sent: boolean;
  /** Where on the screen its last change ended. */
  at: number;
  /** A cut, a paste, a drag or the like. */
  alone?: boolean;
  /** Marks what it cut. */
  cut?: string;
  /** It puts down what was last cut, and is no copy of that. Where the page has seen no cut, the peer decides. */
  pastes?: boolean;
  /** By Ctrl-Z, or because a peer refused it. */
  isUndone?: boolean;
}

export interface Keys {
  /** How many keystrokes it stands for, and when the first was made. */
  count: number;
  time: number;
}

/**
 * `stored` says that the disk may hold it, in a form that would go out as a new edit. `cut` and `pastes` are its step's, and outlast that.
 * `part` numbers the drafts and requests of a cut or a paste that has pieces.
 */
export type Draft = Keys & { stored?: boolean } & (
    | { changes: ChangeSet; step?: UndoStep; cut?: string; pastes?: boolean; part?: number }
    | { undo: UndoStep; redo: boolean; done: number }
  );

export interface Request extends Keys {
  run: string;
  base: string;
  body: { splices: Edit[]; cut?: string } | (Span & { redo: boolean });
  /** Marks what it cut. */
  cut?: string;
  part?: number;
  /** It must not leave until the disk has it, since the disk has the same typing in another form. */
  withheld?: boolean;
  /** A peer has applied it. */
  answered: boolean;
  /** The change that it became. */
  id?: string;
  /** The peer that it last went to, unless that one refused it. */
  sentTo?: string;
  /** The peers of earlier connections that may hold it. While there are any, changing it could double it. */
  holders: string[];
  /** The peer that last answered could not take it. */
  refused?: boolean;
  /** Its number on the present connection, and when it left on that. */
  n?: number;
  sentAt?: number;
  step?: UndoStep;
  /** What it undoes or redoes. */
  about?: UndoStep;
  /**
   * With `later`, what others did before the next request, this is enough to lift the request out of the text. Requests
   * that were replayed without their text have none, and are always the oldest.
   */
  inverse?: ChangeSet;
  later?: ChangeDesc;
}

interface Stored {
  base?: string;
  run?: string;
  confirmed?: string;
  cut?: Cut;
  /** Earlier editors left this for a paste that arrived changed, while the drafts did not fit it yet. */
  misfit?: { base: string; edits: Edit[]; id: string };
  epoch: number;
  undone?: string;
  /** Those that a waiting Ctrl-Z or redo is about. The entries name them by their index. */
  steps?: UndoStep[];
  requests: (Omit<Request, "inverse" | "later" | "time" | "step"> &
    StoredEntry & { inverse?: unknown; later?: unknown })[];
  drafts: (StoredEntry &
    ({ changes: unknown; cut?: string; pastes?: boolean; part?: number } | { redo: boolean; done: number }))[];
}

interface StoredEntry {
  count: number;
  time?: number;
  step?: number;
}

export function isEdit({ body }: Request): boolean {
  return "splices" in body;
}

export function patchesOf({ body }: Request): Patch[] {
  return "splices" in body ? toPatches(body.splices) : [];
}

function total(entries: Keys[]): Keys | undefined {
  return entries[0] && { count: entries.reduce((sum, { count }) => sum + count, 0), time: entries[0].time };
}

export class Outbox {
  /** Sent and not saved, oldest first. Only the last can be unanswered. */
  requests: Request[] = [];
  drafts: Draft[] = [];
  /** Names the text that the last answered request left, or that the screen last caught up with. */
  base?: string;
  run?: string;
  /** The latest version that this tab knows to have been saved. */
  confirmed?: string;
  /** Its paste names it. */
  cut?: Cut;
  /** Counts changes of the text that the drafts apply to, so that a stored copy of it can be told from a stale one. */
  epoch = 0;
  /** The last Ctrl-Z or redo, while `base` lacks it. The next one builds on it, or a redo would find nothing undone. */
  private undone?: string;

  get isEmpty(): boolean {
    return !this.requests.length && !this.drafts.length;
  }

  get flight(): Request | undefined {
    const last = this.requests.at(-1);
    return last?.answered ? undefined : last;
  }

  /** Keystrokes that are not known to be saved. */
  get unsaved(): Keys | undefined {
    return total([...this.requests, ...this.drafts]);
  }

  /** Those of them that no peer has answered. */
  get unanswered(): Keys | undefined {
    return total(this.flight ? [this.flight, ...this.drafts] : this.drafts);
  }

  get typing() {
    return this.drafts.filter((draft) => "changes" in draft);
  }

  /** Nothing while any of it, or a later one, waits for its answer. */
  get lastCut(): Cut | undefined {
    return this.flight?.cut || this.typing.some(({ cut }) => cut) ? undefined : this.cut;
  }

  /** Rebasing a cut could split it, and a paste or a drag would carry an old copy of the text. */
  get mustKeepBase(): boolean {
    return this.typing.some(({ step }) => step?.alone);
  }

  add(changes: ChangeSet, step: UndoStep, stored = false): void {
    const { cut, pastes } = step;
    const last = this.drafts.at(-1);
    if (last && "changes" in last && last.step === step) {
      last.changes = last.changes.compose(changes);
      last.count++;
    } else this.drafts.push({ changes, count: 1, time: Date.now(), step, stored, cut, pastes });
  }

  /** All the drafts as one change to a text of this length. */
  unsent(length: number): ChangeSet {
    const sets = this.typing.map((draft) => draft.changes);
    return composeAll(sets, length);
  }

  /** Turns the first draft into a request, unless it adds up to nothing. `text` is what it applies to, if known. */
  freeze(run: string, text?: Text): { request: Request; changes?: ChangeSet; refusal?: string } | undefined {
    const draft = this.drafts[0]!;
    const common = { run, base: this.base!, count: draft.count, time: draft.time, answered: false, holders: [] };
    if ("undo" in draft) {
      const { undo, redo } = draft;
      const span = undo.spans.at(redo ? draft.done : -1 - draft.done);
      const [base, withheld] = [this.undone ?? common.base, draft.stored];
      if (++draft.done >= undo.spans.length) this.drafts.shift();
      return (
        span && {
          request: this.push({
            ...common,
            base,
            withheld,
            about: undo,
            body: { first: span.first, last: span.last, redo },
          }),
        }
      );
    }
    this.drafts.shift();
    const { changes, step, cut, pastes = true, part, stored: withheld } = draft;
    if (cut && part === undefined) this.cut = undefined;
    if (changes.empty) return undefined;
    const [marks, taking] = (cut && part === undefined && styledCutOf(changes)) || [];
    if (marks) {
      this.drafts.unshift({ ...draft, changes: marks, cut: undefined, count: 0 }, { ...draft, changes: taking! });
      return this.freeze(run, text);
    }
    const styled = part === undefined && draft.pastes && this.cut && styledPasteOf(this.cut.mark, changes);
    if (styled) {
      this.drafts.unshift(...styled.map((changes, index) => ({ ...draft, changes, pastes: !index })));
      return this.freeze(run, text);
    }
    const source = part === undefined && pastes && this.cut && isPasteOf(this.cut.mark, changes) ? this.cut : undefined;
    const parts = source
      ? partsOfPaste(source.mark, changes)
      : cut && part === undefined
        ? partsOfCut(cut, changes)
        : [];
    if (parts.length) {
      this.drafts.unshift(...parts.map((changes, part) => ({ ...draft, changes, part })));
      return this.freeze(run, text);
    }
    if (step) step.sent = true;
    this.epoch++;
    const isPiece = part !== undefined && !cut;
    const [id, refusal] = isPiece ? [this.cut?.parts?.[part + 1], this.cut?.refusal] : [source?.id, source?.refusal];
    const body = { splices: toEdits(changes, text), ...(id && { cut: id }) };
    const inverse = text && changes.invert(text);
    return { request: this.push({ ...common, body, step, withheld, inverse, cut, part }), changes, refusal };
  }

  private push(request: Request): Request {
    if (this.requests.push(request) > MOST_REQUESTS) this.requests.shift();
    return request;
  }

  /** Without `isShown`, the drafts do not know what a Ctrl-Z did, and go on from the base that it had. */
  answer(request: Request, id: string, isShown: boolean): void {
    request.refused = undefined;
    request.id = id;
    if (request.answered) return;
    request.answered = true;
    [this.base, this.undone] = isShown ? [id, undefined] : [this.base, id];
    const { cut: mark, part } = request;
    const parts = part === undefined ? undefined : Object.assign([], this.cut?.parts, { [part]: id });
    if (mark) this.cut = { mark, id, parts };
    else if (parts && this.cut) this.cut.pasted = { first: (part ? this.cut.pasted?.first : id) ?? id, last: id };
    const span = request.step?.spans.at(-1);
    if (span?.run === request.run) span.last = id;
    else request.step?.spans.push({ run: request.run, first: id, last: id });
  }

  saved(n: number): void {
    while (this.requests[0]?.answered && (this.requests[0].n ?? Infinity) <= n)
      this.confirmed = this.requests.shift()!.id ?? this.confirmed;
  }

  /**
   * The way from the text that a request spelt out to the one that `own` makes of its base. `sent` is the first of
   * those.
   */
  surprise(request: Request, own: readonly Patch[], sent?: Text): ChangeSet | undefined {
    const [asked, base] = [patchesOf(request), this.textBefore(request, sent)];
    if (!base || !asked.length) return base && fromPatches(own, base);
    // No version holds a paste as it was spelt, so only its words can say where a key within it belongs.
    const spelt = fromPatches(asked, base);
    return narrowed(spelt.invert(base).compose(fromPatches(own, base)), spelt.apply(base));
  }

  /** What the last request applies to. Where `sent` is not known, blanks do for moving the drafts, if there are any. */
  private textBefore(request: Request, sent?: Text): Text | undefined {
    const [asked, length] = [patchesOf(request), sent?.length ?? this.typing[0]?.changes.length];
    if (length === undefined || (sent && !asked.length)) return sent;
    const growth = asked.reduce((sum, { delete: deleted = 0, insert = "" }) => sum + insert.length - deleted, 0);
    const blanks = () => textOf(BLANK.repeat(length - growth));
    return sent ? (request.inverse ?? fromPatches(asked, blanks()).invert(blanks())).apply(sent) : blanks();
  }

  /**
   * Takes the last request out of the chain, with all that the drafts write inside its words. The undo of its cut stands in
   * for it, or else an empty edit. The other parts of its step go too. Returns what that does to `sent` and to the screen.
   */
  withdraw(sent?: Text): { lift: ChangeSet; shown: ChangeSet } | undefined {
    const request = this.requests.at(-1)!;
    const before = this.textBefore(request, sent);
    const lift = before && fromPatches(patchesOf(request), before).invert(before);
    const [{ part, run }, later] = [request, [] as ChangeSet[]];
    while (part !== undefined && this.typing[0]?.part === part + later.length + 1) {
      later.push(this.typing[0].changes);
      this.drafts.shift();
    }
    if (part && !request.cut && this.cut?.pasted) {
      const undo = { spans: [{ ...this.cut.pasted, run }], sent: true, at: 0 };
      this.drafts.unshift({ undo, redo: false, done: 0, count: 1, time: request.time });
    }
    const cut = ("cut" in request.body || part !== undefined) && this.cut && spanOf(this.cut);
    request.body = cut ? { ...cut, redo: false } : { splices: [{ at: 0 }] };
    request.inverse = cut || !sent ? undefined : ChangeSet.empty(before!.length);
    request.step = request.cut = request.part = request.later = undefined;
    this.epoch++;
    if (!lift) return undefined;
    const rest = composeAll(later, lift.length);
    let shown = rest.empty ? lift : rest.invert(sent ?? textOf(BLANK.repeat(lift.length))).compose(lift);
    for (const draft of this.typing) {
      const unwritten = unwrittenWithin(draft.changes, shown);
      const rest = draft.changes.compose(unwritten);
      [draft.changes, shown] = [rest.map(shown, true), unwritten.compose(shown.map(rest))];
    }
    return { lift, shown };
  }

  /**
   * Moves the drafts past a change to the text under them. Returns that change as it applies on top of them. Given that
   * `text`, a drag takes whatever it now covers. `earlier` says that the user asked for the change before typing the
   * drafts, so they go on after it.
   */
  rebase(changes: ChangeSet, base: string, text?: Text, earlier = false): ChangeSet {
    [this.base, this.undone] = [base, undefined];
    if (changes.empty) return changes;
    this.epoch++;
    const last = this.requests.at(-1);
    if (last) last.later = last.later?.composeDesc(changes) ?? changes.desc;
    for (const draft of this.typing) {
      const [drag, shown] = text ? [redragged(draft.changes, text, changes), draft.changes.apply(text)] : [];
      if (drag)
        [draft.changes, changes] = [drag, narrowed(replacement(shown!, drag.apply(changes.apply(text!))), shown!)];
      // Otherwise own typing goes first at a tie, so that it continues the word that it belongs to.
      else [draft.changes, changes] = [draft.changes.map(changes, !earlier), changes.map(draft.changes, earlier)];
      text = shown;
    }
    return changes;
  }

  /**
   * Makes the requests from `index` on into drafts again. Returns the change that lifts them out of `text`. Each stays
   * a draft of its own, so that the peer can still tell a cut and a paste from the typing around them.
   */
  thaw(index: number, text: Text): ChangeSet {
    const [lifts, whole] = [this.lifts(index), this.lift(index, text.length)];
    if (this.requests.splice(index).some(({ cut, part }) => cut && !part)) this.cut = undefined;
    this.run = this.undone = undefined;
    this.epoch++;
    for (const { lift, ...draft } of lifts) {
      this.drafts.unshift({ ...draft, changes: lift.invert(text), stored: true });
      text = lift.apply(text);
    }
    return whole;
  }

  /** What takes the requests from `index` on out of a text of this length, which the drafts apply to. */
  lift(index: number, length: number): ChangeSet {
    const sets = this.lifts(index).map(({ lift }) => lift);
    return composeAll(sets, length);
  }

  /** The newest first. */
  private lifts(index: number) {
    const lifts: (Keys & { lift: ChangeSet; cut?: string; pastes: boolean; part?: number })[] = [];
    for (const { inverse, later, count, time, cut, part, body } of this.requests.slice(index)) {
      if (inverse) lifts.unshift({ lift: inverse, count, time, cut, part, pastes: "cut" in body });
      let others = later;
      for (const entry of others ? lifts : [])
        [entry.lift, others] = [entry.lift.map(others!), others!.mapDesc(entry.lift, true)];
    }
    return lifts;
  }

  /** As plain data, the newest first, so that they still fit when the oldest requests have been saved. */
  get inverses(): unknown[] {
    return this.requests.flatMap(({ inverse }) => (inverse ? [inverse.toJSON() as unknown] : [])).reverse();
  }

  set inverses(stored: unknown[]) {
    for (const [index, request] of this.requests.filter(isEdit).reverse().entries())
      request.inverse = stored[index] ? ChangeSet.fromJSON(stored[index]) : undefined;
  }

  /** As plain data, without the words that it deleted. From now on the drafts count as stored. */
  toStore(): Stored {
    const { base, run, confirmed, cut, epoch, undone } = this;
    const steps = [...new Set(this.drafts.flatMap((draft) => ("undo" in draft ? [draft.undo] : [])))];
    const indexOf = (step?: UndoStep) => (step && steps.includes(step) ? steps.indexOf(step) : undefined);
    const requests = this.requests.map(({ later, step, ...request }) => ({
      ...request,
      ...{
        n: undefined,
        about: undefined,
        sentAt: undefined,
        step: indexOf(step),
        withheld: undefined,
        inverse: undefined,
      },
      later: later?.toJSON(),
    }));
    for (const draft of this.drafts) draft.stored = true;
    const drafts = this.drafts.map(({ count, time, ...draft }) =>
      "undo" in draft
        ? { count, time, step: indexOf(draft.undo), redo: draft.redo, done: draft.done }
        : {
            count,
            time,
            step: indexOf(draft.step),
            cut: draft.cut,
            pastes: draft.pastes,
            part: draft.part,
            changes: draft.changes.toJSON() as unknown,
          },
    );
    return { base, run, confirmed, cut, epoch, undone, steps: structuredClone(steps), requests, drafts };
  }

  static fromJSON(json: unknown): Outbox {
    const { steps = [], misfit, ...stored } = json as Stored;
    if (misfit) {
      // Sent again, the paste is answered with the way that the drafts have to go.
      const [{ base, edits: splices, id }, run] = [misfit, stored.run!];
      const again = { run, base, body: { splices }, count: 1, answered: false, holders: [] };
      Object.assign(stored, { base, requests: [...stored.requests.filter((each) => each.id !== id), again] });
    }
    return Object.assign(new Outbox(), stored, {
      requests: stored.requests.map(({ inverse, later, time = 0, step = -1, ...request }) => ({
        ...request,
        time,
        step: steps[step],
        inverse: inverse ? ChangeSet.fromJSON(inverse) : undefined,
        later: later ? ChangeDesc.fromJSON(later) : undefined,
      })),
      drafts: stored.drafts.map(({ count, time = 0, step = -1, ...draft }) => ({
        ...("changes" in draft
          ? { ...draft, changes: ChangeSet.fromJSON(draft.changes), step: steps[step] }
          : { ...draft, undo: steps[step] }),
        count,
        time,
        stored: true,
      })),
    });
  }
}
