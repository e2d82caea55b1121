// Keeps one screen and one document in step, through any replica.
//
// One request is in flight at a time, and others' changes are held back from the screen until it is answered. So all
// that is unsaved forms one chain from one version, which any replica can replay exactly. The screen is always
// a named version with the drafts on top. See journal/editor-sync.md and journal/exact-patches.md.

import { type ChangeDesc, ChangeSet, type Text } from "@codemirror/state";
import { type Change, type Cursor, DIALECT, digestOf, type Patch, type PeerMessage, type Welcome } from "../api/live";
import type { Failure } from "../api/types";
import { Rest } from "../ui/rest";
import { textOf } from "./changes";
import { unheard } from "./currency";
import { markOfCut, styledCutOf } from "./cuts";
import type { Obstacle, SessionEvents } from "./events";
import type { LinkEvents, Wire } from "./link";
import { Mirror } from "./mirror";
import { carry, type Follow, hasMoves } from "./moves";
import { isEdit, type Outbox, patchesOf, type Request, type UndoStep } from "./outbox";
import { isPlaceless, rebaseRefused } from "./rebasing";
import { Retyping } from "./retyping";
import { type Manner, UndoStack } from "./undo";
import { wordsTaken, written } from "./words";

/** How long to wait for a new run to be saved. Typing in an unsaved run can carry on only at that peer. */
const RUN_PATIENCE_MS = 1000;
/** A peer that has not saved an edit for this long is left, if another replica is ready. */
const SAVE_PATIENCE_MS = 1500;
/** With this many requests unsaved the peer is alone, and typing goes to it in fewer, larger ones. */
const ALONE_REQUESTS = 50;
const ALONE_GAP_MS = 1000;
/** Until typing has paused for this many lulls, others' edits are drawn only just after a key or a lull. */
const LULLS = 4;
const LULL_MS = 250;
/** A key goes at the version on screen, which costs the peer a step back over each edit since. This bounds that. */
const MOST_UNSEEN = 50;
/** Only the peer knows whether a Word file can say an edit, and whether the document has room for it. */
const UNSAYABLE = new Set(["read_only", "bad_request", "too_large"]);
const PASSING = new Set(["catching_up", "unavailable", "internal", "rate_limited"]);

const isAnswer = (it: PeerMessage) => (it.change?.n ?? it.welcome ?? it.opened ?? it.saved ?? it.error) !== undefined;

export class Session implements LinkEvents {
  online = false;
  obstacle?: Obstacle;
  /** The present connection settles for a peer that cannot catch up. */
  acceptsStale = false;
  history: UndoStack;
  readonly retyping = new Retyping(() => this.advance());
  private readonly wire: Wire;
  /** A browser draws a key at once only if it has been at rest. Otherwise the key waits for the next 60 Hz frame. */
  private readonly edits = new Rest(() => this.isTyping || this.advance());
  private readonly reviews = new Rest(() => this.advance());
  private mirror?: Mirror;
  /** The screen shows the mirror. Not so while an outbox from storage is replayed without its text. */
  private showing = false;
  private n = 0;
  private peer = { name: "", reachesAll: false, mayLackSaved: false };
  private unanswered: Request[] = [];
  private opening?: { n: number; run?: string };
  /** After a reconnection drafts go at their own old base, so that the peer merges them and nothing is guessed. */
  private recovering = false;
  private holding = false;
  private stop?: string | null;
  /** A revert is among the changes that the screen has yet to show. */
  private reverted = false;
  private timer?: ReturnType<typeof setTimeout>;
  private typing?: ReturnType<typeof setTimeout>;
  private waiters: (() => void)[] = [];

  /** `copy` is the text that the outbox's drafts apply to, if it was stored. `unpasted` is that of the page before. */
  constructor(
    private readonly token: string,
    readonly outbox: Outbox,
    copy: string | undefined,
    connect: (events: LinkEvents) => Wire,
    private readonly events: SessionEvents,
    unpasted?: string,
  ) {
    this.history = new UndoStack(outbox, unpasted);
    if (copy !== undefined) {
      this.mirror = new Mirror(textOf(copy));
      this.show();
    }
    this.wire = connect(this);
  }

  /** The text that the drafts apply to. */
  get sent(): Text | undefined {
    return this.showing ? this.mirror?.sent : undefined;
  }

  /** What the screen shows. */
  get text(): Text | undefined {
    return this.sent && this.outbox.unsent(this.sent.length).apply(this.sent);
  }

  /** Of the newest version that the peer has sent, which the screen may not show yet. */
  get digest(): number | undefined {
    return this.mirror?.digest;
  }

  /** That version. It is known at the end of each frame, and before any message that is not a change. */
  get version(): string | undefined {
    return this.mirror?.version;
  }

  /** A key was pressed a moment ago. Whatever is drawn now may hold up the next. */
  get isTyping(): boolean {
    return this.typing !== undefined;
  }

  get unreachable(): boolean {
    return !this.online && this.wire.exhausted;
  }

  private show(): void {
    this.showing = true;
    this.events.ready(this.text!);
  }

  /** Forgets the text. The outbox can be replayed without it. */
  conceal(): void {
    [this.mirror, this.showing, this.history] = [undefined, false, new UndoStack(this.outbox)];
    [this.holding, this.stop] = [false, undefined];
    this.wire.drop();
  }

  type(changes: ChangeSet, manner: Manner = {}): void {
    const [marks, taking = changes] = (manner.isCut && styledCutOf(changes)) || [];
    const cut = manner.isCut ? markOfCut(taking, marks?.apply(this.text!) ?? this.text!) : undefined;
    this.outbox.add(changes, this.history.stepFor(changes, Date.now(), manner, cut));
    this.awaitLulls(LULLS);
    // Later, since the editor is in the middle of an update. Catching up takes a timer, so that the key shows first.
    if (this.mirror && this.mirror.lag > MOST_UNSEEN) setTimeout(() => this.advance());
    else queueMicrotask(() => this.sendDrafts());
  }

  private awaitLulls(left: number): void {
    const lull = () => {
      this.awaitLulls(left - 1);
      if (this.mirror?.lag) this.advance();
    };
    clearTimeout(this.typing);
    this.typing = left ? setTimeout(lull, LULL_MS) : undefined;
  }

  /** A number is where the peer has been asked to do it. */
  undo(redo: boolean): "done" | number | "nothing" | "offline" {
    const outcome = redo ? this.history.redo(this.online) : this.history.undo(this.mirror!.sent, this.online);
    if (outcome === "nothing" || outcome === "offline") return outcome;
    if (typeof outcome === "number") {
      // Later, since catching up would move that place.
      queueMicrotask(() => this.advance());
      return outcome;
    }
    this.events.changed(outcome, true);
    this.advance();
    return "done";
  }

  /** Keeps others' changes off the screen for now. Typing still goes out, each edit based on the one before. */
  hold(holding: boolean): void {
    this.holding = holding;
    if (!holding) this.advance();
  }

  /** Lets the screen go no further than a version, or with null than it is. For a screen that takes no typing. */
  stopAt(version: string | null | undefined): void {
    this.stop = version;
    this.advance();
  }

  /** Asks the peer what it has not saved, ahead of the regular ping. */
  askSoon(): void {
    this.wire.pingSoon();
  }

  /** Goes to another replica that is ready, if there is one and the reason still holds by then. */
  leaveIf(reason: () => boolean): void {
    void this.wire.leaveIf(reason);
  }

  point(cursor: Cursor | null): void {
    if (this.online) this.wire.send({ cursor });
  }

  /** The way from the text at a version to the screen, if the screen has passed through that version lately. */
  since(digest: number): ChangeDesc | undefined {
    const way = this.sent && this.mirror!.since(digest);
    return way?.composeDesc(this.outbox.unsent(way.newLength));
  }

  /** Calls back when the screen next shows all that the peer has sent. */
  whenCaughtUp(callback: () => void): void {
    if (this.mirror?.lag) this.waiters.push(callback);
    else callback();
  }

  /** Sends the refused typing as new edits. If a peer that is out of reach holds it too, it will show twice. */
  sendAfresh(): void {
    if (!this.showing || !this.outbox.requests.some(({ refused }) => refused)) return;
    for (const changes of rebaseRefused(this.outbox, this.mirror!, (own) => this.events.losing(own)))
      this.showChanges(changes, false);
    this.obstacle = undefined;
    this.wire.comeBack(0);
  }

  /** Whether a request that the peer lacks the base of is better not waited for. A machine that is away may bring that. */
  private isPastWaiting({ holders }: Request): boolean {
    if (holders.length || this.peer.mayLackSaved || !this.showing) return false;
    return this.peer.reachesAll || !isPlaceless(this.outbox, this.mirror!);
  }

  close(): void {
    this.online = false;
    this.wire.close();
    for (const rest of [this.edits, this.reviews]) rest.stop();
    clearTimeout(this.typing);
    clearTimeout(this.timer);
  }

  opened(): void {
    const stale = (this.acceptsStale = this.wire.exhausted);
    const since = this.mirror?.version;
    this.wire.send({ hello: { token: this.token, since, stale, ...DIALECT } });
  }

  lost(): void {
    // Offline, Ctrl-Z can take back only a step of which nothing was sent. A mere move to another peer parts no word.
    if (this.wire.exhausted) this.history.sealIfSent();
    this.online = false;
    this.opening = undefined;
    this.unanswered = [];
    this.waiters = [];
    this.events.moved();
  }

  received(messages: PeerMessage[]): void {
    for (const message of messages) {
      if (message.welcome) this.welcome(message.welcome);
      else if (message.error) this.refused(message.error);
      if (!this.online) break;
      if (message.change) this.change(message.change);
      else if (message.opened) this.runOpened(message.opened.run);
      else if (message.saved) this.saved(message.saved.n);
      else if (message.revert) this.reverted = true;
      else if ((message.welcome ?? message.pong)?.unsaved_ms === 0) this.outbox.confirmed = this.version;
      if (message.pong) this.leaveIfNotSaving();
      this.events.heard(message);
    }
    if (messages.some(isAnswer)) this.advance();
    else (messages.some((it) => it.revert ?? it.attributes) ? this.reviews : this.edits).poke();
  }

  private leaveIfNotSaving(): void {
    const [oldest] = this.outbox.requests;
    const isStuck = () => oldest?.answered === true && this.outbox.requests[0] === oldest;
    if (isStuck() && performance.now() - oldest!.sentAt! >= SAVE_PATIENCE_MS) this.leaveIf(isStuck);
  }

  private welcome({ text, patches, version, peer, replicas }: Welcome): void {
    const reachesAll = replicas.every((replica) => replica.in_touch);
    this.peer = { name: peer, reachesAll, mayLackSaved: unheard(replicas).length > 0 };
    if (text !== null) this.doubtCluster(text);
    if (text === null) this.mirror!.patch(patches, { version });
    else if (this.showing) this.mirror!.replace(text, version);
    else [this.mirror, this.outbox.inverses] = [new Mirror(textOf(text), version), []];
    this.online = true;
    this.recovering = true;
    for (const request of this.outbox.requests.filter(({ withheld }) => !withheld)) {
      if (request.sentTo) request.holders = [...new Set([...request.holders, request.sentTo])];
      this.send(request);
    }
    if (!this.showing && this.outbox.base === undefined && this.outbox.drafts.length) {
      const message = "your unsaved edits cannot be placed, since the text that they were made in is gone";
      this.obstacle = { code: "conflict", message, lacking: false };
      this.wire.drop();
    }
  }

  /** The peer has given no way from the screen to its own text, or has no text at all. */
  private doubtCluster(theirs?: string): void {
    const [confirmed, text] = [this.outbox.confirmed, this.text?.toString()];
    this.outbox.confirmed = undefined;
    if (confirmed && text !== undefined && text !== theirs) this.events.losing({ text, version: confirmed });
  }

  private answered(n: number | null | undefined): Request | undefined {
    return n === this.unanswered[0]?.n ? this.unanswered.shift() : undefined;
  }

  private change({ n, id, patches, own, rest = [], rest_omitted, ...name }: Change): void {
    const [request, { outbox }, mirror] = [this.answered(n), this, this.mirror!];
    mirror.patch(patches, name);
    if (!request) return;
    // Keys in text that a Ctrl-Z moves can go along only at the peer, and a word that is being composed must be left alone.
    const carries = hasMoves(own ?? []) && outbox.typing.length > 0;
    const mustRace = carries || this.holding || request.base !== outbox.base;
    const [isNews, isShown] = [!request.answered, isEdit(request) || !mustRace];
    outbox.answer(request, id!, isShown);
    if (own && isNews && isShown) this.showOwn(request, own);
    if (this.showing && outbox.base === id && !outbox.flight) mirror.crossed(rest_omitted ? undefined : rest);
    this.catchUp();
  }

  /** Takes the screen to the version that a request led to, where that is not what it showed. */
  private showOwn(request: Request, own: Patch[]): void {
    const [{ outbox, sent }, isUndo] = [this, !isEdit(request)];
    const step = outbox.surprise(request, own, sent);
    if (!step || step.empty) return;
    const changes = outbox.rebase(step, request.id!, sent, isUndo);
    if (!this.showing) return;
    this.mirror!.predict(step);
    this.showChanges(
      changes,
      isUndo,
      isUndo && hasMoves(own) ? (place) => carry(place, own) : undefined,
      request.about,
    );
  }

  private showChanges(changes: ChangeSet, own: boolean, follow?: Follow, step?: UndoStep): void {
    if (changes.empty) return;
    this.history.map(changes, follow);
    this.events.changed(changes, own, follow, step);
  }

  private runOpened(run: string): void {
    const opening = this.opening!;
    opening.run = run;
    const isUnsaved = () => this.opening === opening;
    this.after(RUN_PATIENCE_MS, () => {
      if (isUnsaved()) void this.wire.leaveIf(isUnsaved).then(() => isUnsaved() && (this.useRun(run), this.advance()));
    });
  }

  private useRun(run: string): void {
    this.opening = undefined;
    this.outbox.run = run;
    const request = this.outbox.flight;
    if (request) this.sendFirst(Object.assign(request, { run, holders: [], withheld: true }));
  }

  private saved(n: number): void {
    this.outbox.saved(n);
    if (this.opening?.run && this.opening.n <= n) this.useRun(this.opening.run);
  }

  private refused({ n, code, message, retry_after_ms }: Failure & { n: number | null }): void {
    const request = this.answered(n);
    const missing = code === "missing_changes" || code === "not_found";
    const ended = code === "run_closed" || code === "run_reverted";
    if (retry_after_ms) return this.wire.comeBack(retry_after_ms);
    if (PASSING.has(code)) return this.wire.drop();
    if (code === "not_found" && n === null) {
      this.doubtCluster();
      this.events.unknown();
    }
    if (request && !request.answered) {
      // Another peer may have taken it before the run was closed, and in a new run it would then show twice.
      const inDoubt = code === "run_closed" && request.holders.some((peer) => peer !== this.peer.name);
      if (ended && !inDoubt) return this.openRun();
      const mayCome = missing && this.peer.mayLackSaved;
      if (!ended && !mayCome && "redo" in request.body) return void this.outbox.requests.pop();
      // What stands in for a withdrawn edit does nothing, and would be refused for ever.
      const doesAnything = patchesOf(request).some((patch) => patch.delete || patch.insert || patch.len);
      if (UNSAYABLE.has(code) && doesAnything) return this.withdraw(request, message);
    }
    if (request) {
      Object.assign(request, { refused: true, sentTo: undefined });
      // A peer that had it, and now finds it on no replica, lost it in a crash before it spread.
      if (this.peer.reachesAll) request.holders = request.holders.filter((peer) => peer !== this.peer.name);
      if (missing && this.isPastWaiting(request)) return this.sendAfresh();
    }
    this.obstacle = { code, message, lacking: request !== undefined && (missing || ended) };
    if (code === "unauthorized" || (code === "forbidden" && n === null)) this.events.shutOut(this.obstacle);
    this.wire.drop();
  }

  /** Takes a refused edit off the screen again, so that later typing can go on. A cut and its paste go together. */
  private withdraw(request: Request, why: string): void {
    const { outbox, sent, text = written(outbox) } = this;
    const [withCut, spelt] = ["cut" in request.body, patchesOf(request).flatMap(({ insert }) => insert || [])];
    const mark = request.cut;
    this.history.withdraw(request.step, withCut);
    const changes = outbox.withdraw(sent);
    if (mark) outbox.cut = { mark, refusal: why };
    if (changes && this.showing) {
      this.mirror!.predict(changes.lift);
      this.showChanges(changes.shown, true);
    }
    this.events.withdrawn?.({ why, withCut, words: changes ? wordsTaken(changes.shown, text) : spelt.join("\n\n") });
    this.sendFirst(request);
  }

  private openRun(): void {
    this.outbox.run = undefined;
    this.opening = { n: ++this.n };
    this.wire.send({ open: { n: this.n, automatic: true } });
  }

  /** After a crash, typing that the disk has in an older form would go as a new edit. So such typing is stored first. */
  private sendFirst(request: Request): void {
    request.sentTo = this.peer.name;
    if (!request.withheld) return this.send(request);
    this.events.store(() => {
      request.withheld = false;
      if (this.online && this.outbox.flight === request) this.send(request);
    });
  }

  private send(request: Request): void {
    const { run, base, body } = request;
    const n = (request.n = ++this.n);
    this.unanswered.push(request);
    request.sentAt = performance.now();
    request.sentTo = this.peer.name;
    // Each answer of a long replay would otherwise bring all that the tab has missed.
    const { requests, drafts } = this.outbox;
    const more = request !== requests.at(-1) || (this.recovering && drafts.length > 0);
    const head = { n, run, base, ...(more && { more }) };
    this.wire.send("splices" in body ? { edit: { ...head, ...body } } : { undo: { ...head, ...body } });
  }

  private after(wait: number, action?: () => void): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => {
      this.timer = undefined;
      action?.();
      this.advance(true);
    }, wait);
  }

  private get idle(): boolean {
    return this.online && !this.unanswered.length && !this.outbox.flight;
  }

  private advance(due = false): void {
    this.catchUp();
    this.sendDrafts(due);
  }

  private sendDrafts(due = false): void {
    while (this.idle && !this.opening && this.outbox.drafts.length) {
      if (!this.outbox.run) this.openRun();
      else if (due || this.recovering || this.outbox.requests.length < ALONE_REQUESTS) this.sendDraft(this.outbox.run);
      else {
        if (!this.timer) this.after(ALONE_GAP_MS);
        break;
      }
      this.catchUp();
    }
    this.events.moved();
  }

  private sendDraft(run: string): void {
    const frozen = this.outbox.freeze(run, this.sent);
    if (frozen?.changes && this.showing) this.mirror!.predict(frozen.changes);
    if (frozen?.refusal) this.withdraw(frozen.request, frozen.refusal);
    else if (frozen) this.sendFirst(frozen.request);
  }

  /** Whether the next edit must build on the last, which keeps others' changes off the screen. */
  private get chaining(): boolean {
    const [{ outbox }, mirror] = [this, this.mirror!];
    if (this.holding) return true;
    // The next version has the run's opening, which no other peer may ever get.
    if (outbox.drafts.length && this.opening) return true;
    if (outbox.drafts.length && (this.recovering || outbox.mustKeepBase || !mirror.canCarryDrafts)) return true;
    if (!this.showing || !mirror.lag) return false;
    const unsent = outbox.unsent(mirror.sent.length);
    // Rebased, they would pass for a correction of words that their author has not seen.
    if (mirror.touchesLinesOf(unsent)) return true;
    const caret = this.reverted || this.recovering || this.stop !== undefined ? undefined : this.retyping.caret();
    if (caret !== undefined && this.retyping.goesOn(mirror.way(), unsent.invertedDesc.mapPos(caret))) return true;
    // Keys that are typed on into text that a colleague has just cut arrive with their paste.
    const at = this.isTyping && !this.reverted ? this.history.typingAt : undefined;
    return at !== undefined && mirror.cutsLineAt(unsent.invertedDesc.mapPos(at));
  }

  private catchUp(): void {
    if (!this.idle || (this.outbox.base !== undefined && this.chaining)) return;
    const mirror = this.mirror!;
    this.recovering = this.reverted = false;
    this.obstacle = undefined;
    this.retyping.shown();
    this.wire.settle();
    const stop = mirror.isPlain ? this.stop : undefined;
    const follow = stop === undefined && !this.outbox.drafts.length ? mirror.follow() : undefined;
    const step = stop === undefined ? mirror.catchUp() : stop && mirror.stepTo(digestOf(stop));
    if (!step) return;
    // An outbox that was replayed without its text has no drafts left, and never lay on what this leads from.
    const changes = this.outbox.rebase(this.showing ? step : ChangeSet.empty(0), stop ?? mirror.version!);
    if (this.showing) this.showChanges(changes, false, follow);
    else this.show();
    for (const waiter of this.waiters.splice(0)) waiter();
  }
}
