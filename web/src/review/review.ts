// The state of a review: the chosen run with its preview, and the choices made in it.

import { type ChangeDesc, Compartment, EditorState, type Extension } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";
import { batch, signal } from "@preact/signals";
import { messageOf, path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Choice, Kept, Passage, Redline, Revert, RevertList, RevertReply, Run, RunAccepted } from "../api/types";
import { Marks } from "../editor/marks";
import { reveal } from "../editor/view";
import type { LiveDocument } from "../sync/document";
import { count, list } from "../ui/format";
import { notify, warnIfUnsaved } from "../ui/notices";
import { Refresher } from "../ui/refresher";
import { nameOf } from "../word/authors";
import { Actions } from "./actions";
import { acceptorOf } from "./cards";
import { Choices, type Contested } from "./choices";
import { type Group, partInClause, partOf } from "./clauses";
import { Places } from "./places";
import { Reading } from "./reading";
import type { Facts } from "./receipts";
import { cardMarks, previewMarks, runMarks } from "./redline";
import { type Card, cardsOf, cardsOnScreen, onScreen } from "./spots";

export const MODES = { now: "Now", redline: "Redline", after: "After revert" };
export type Mode = keyof typeof MODES;

/** A run under review. Its offsets are those of the screen when it was loaded. */
export interface Study {
  run: Run;
  passages: Passage[];
  /** The passages that need a choice, the weightiest first. */
  contested: Contested[];
  /** What a revert with the present choices would mark. */
  cards: Card[];
  /** The version that the preview saw. */
  version: string;
  /** The one at which the passages were read. */
  passagesVersion: string;
  /** Names what the preview would keep. */
  keptIds: string;
  /** If the run is taken back, the revert that holds it. That may hold other runs too. */
  holder?: Revert;
}

function idsOf(kept: Kept[]): string {
  return kept.map(({ id }) => id).join();
}

/** In the order of their cards. A choice changes the cards, so passages that were listed before hold their places. */
function ranked(contested: Contested[], cards: Card[], listed: Contested[]): Contested[] {
  const order = new Set([...listed.map(({ id }) => id), ...cards.map(({ passage }) => passage)]);
  const ranks = new Map([...order].map((id, rank) => [id, rank]));
  return contested.toSorted((a, b) => (ranks.get(a.id) ?? ranks.size) - (ranks.get(b.id) ?? ranks.size));
}

const runLayer = new Marks();
const previewLayer = new Marks();
const access = new Compartment();

export class Review {
  readonly selected = signal<string | undefined>(undefined);
  readonly mode = signal<Mode>("redline");
  readonly study = signal<Study | undefined>(undefined);
  /** For the next revert, of the whole run or a part. */
  readonly reason = signal("");
  readonly choices = new Choices();
  readonly reading = new Reading();
  readonly places: Places;
  readonly actions: Actions;
  readonly extension: Extension;
  private view!: EditorView;
  /** The way from the screen that the study was loaded on to the present one. */
  private sinceStudy?: ChangeDesc;
  readonly studying = new Refresher(600, () => this.loadStudy());

  constructor(
    private readonly doc: LiveDocument,
    anyReverts: () => boolean,
  ) {
    this.places = new Places(doc, anyReverts);
    this.actions = new Actions(doc);
    const following = EditorView.updateListener.of(({ changes, docChanged }) => {
      if (docChanged && this.study.peek()) this.sinceStudy = this.sinceStudy?.composeDesc(changes);
    });
    this.extension = [runLayer.field, previewLayer.field, this.places.extension, access.of([]), following];
  }

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add((message) => this.hear(message));
    this.doc.readOnly.subscribe(() => this.setAccess());
    this.places.start(view);
    this.places.cards.subscribe((cards) => this.actions.receipts.listed(cards));
  }

  stop(): void {
    for (const part of [this.studying, this.places, this.actions.receipts]) part.stop();
  }

  private hear({ welcome, change, revert, attributes, run }: PeerMessage): void {
    const urgent = Boolean(welcome ?? revert ?? attributes);
    if (urgent || change || run) this.studying.poke(urgent);
  }

  select(run: string | undefined): void {
    if (run === this.selected.value) return;
    const { receipts, refusal } = this.actions;
    batch(() => {
      this.selected.value = run;
      this.reason.value = "";
      this.choices.clear();
      this.reading.clear();
      this.study.value = refusal.value = undefined;
      if (run) receipts.close();
    });
    for (const layer of [runLayer, previewLayer]) layer.set(this.view, Decoration.none);
    this.show("redline");
  }

  show(mode: Mode): void {
    this.mode.value = mode;
    this.setAccess();
    if (mode !== "after") this.doc.session.stopAt(undefined);
    this.studying.poke(true);
  }

  choose(passages: Contested[], choice: Choice): void {
    this.choices.set(passages, choice);
    this.studying.poke(true);
  }

  /** Typing into a preview would land in text that it hides. */
  private setAccess(): void {
    const readOnly = this.doc.readOnly.peek() || this.mode.peek() === "after";
    if (readOnly !== this.view.state.readOnly)
      this.view.dispatch({ effects: access.reconfigure(EditorState.readOnly.of(readOnly)) });
  }

  private async loadStudy(): Promise<boolean> {
    const { client, route, session } = this.doc;
    const run = this.selected.value;
    if (!run) return true;
    try {
      const passages = client.get<Redline>(route + path`/runs/${run}/passages`, { unit: "utf16" });
      // A preview is true of one version, so the page stops there, and must have passed the redline's by then.
      const stopping = this.mode.value === "after";
      if (stopping) session.stopAt(null);
      // With `include_unseen` the preview shows what this peer holds, and never waits for the writer's.
      const body = { run, include_unseen: true, dry_run: true, unit: "utf16" };
      const ask = (choices: object) => client.post<RevertReply>(`${route}/reverts`, { ...body, choices });
      const [redline, plain] = await Promise.all([passages, stopping || this.choices.any ? undefined : ask({})]);
      const choices = this.choices.all(redline.passages);
      const preview = plain && !Object.keys(choices).length ? plain : await ask(choices);
      if (stopping && this.mode.value === "after") session.stopAt(preview.version);
      const holder = await this.holderOf(redline.run);
      const versions = [redline.version, preview.version];
      return await this.doc.at(versions, ([way, previewWay]) =>
        this.setStudy(redline, way!, preview, previewWay!, holder),
      );
    } catch (error) {
      if (!this.study.value && run === this.selected.value) this.actions.refusal.value = { message: messageOf(error) };
      return false;
    }
  }

  /** The latest revert of the whole run, or else of a part. */
  private async holderOf({ reverted, reverted_by }: Run): Promise<Revert | undefined> {
    const { client, route } = this.doc;
    let latest: Revert | undefined;
    for (const { revert: prefix } of reverted ? reverted_by.toReversed() : []) {
      const [revert] = (await client.get<RevertList>(`${route}/reverts`, { prefix })).reverts;
      if (revert?.whole) return revert;
      latest ??= revert;
    }
    return latest;
  }

  private setStudy(
    redline: Redline,
    way: ChangeDesc,
    preview: RevertReply,
    previewWay: ChangeDesc,
    holder?: Revert,
  ): void {
    const { run } = redline;
    if (run.run !== this.selected.value) return;
    const { hunks = [], version } = preview;
    const [mode, old] = [this.mode.value, this.study.value];
    const passages = onScreen(redline.passages, way);
    const cards = run.reverted ? [] : cardsOnScreen(cardsOf(preview), previewWay, this.view.state.doc);
    const open = (preview.contested ?? []).filter((passage): passage is Contested => passage.readings !== undefined);
    const contested = ranked(onScreen(open, previewWay), cards, old?.contested ?? []);
    const marks =
      mode === "after" ? previewMarks(hunks).map(previewWay) : runMarks(redline.passages, mode === "redline").map(way);
    runLayer.set(this.view, marks);
    const marked = new Set(this.places.cards.value.flatMap(({ ids }) => ids));
    previewLayer.set(this.view, cardMarks(cards.filter(({ ids }) => mode !== "now" && !marked.has(ids[0]!))));
    batch(() => {
      this.study.value = {
        run,
        version,
        passagesVersion: redline.version,
        passages,
        contested,
        cards,
        keptIds: idsOf(preview.kept),
        holder,
      };
      this.reading.show(this.study.value);
      if (old && this.choices.carry(onScreen(old.contested, this.sinceStudy!), contested, passages))
        this.studying.poke(true);
      this.sinceStudy = this.view.state.changes().desc;
      if (!old) this.actions.refusal.value = undefined;
    });
    if (old) this.noteLifted(old.passages, passages);
    else this.bringIntoView(passages);
  }

  private noteLifted(before: Passage[], now: Passage[]): void {
    const open = new Set(now.filter(({ review }) => review === "open").map(({ id }) => id));
    const acceptors = before.flatMap(({ id, accepted_by }) => (open.has(id) && accepted_by) || []);
    if (acceptors.length)
      notify(`The acceptance of ${count(acceptors.length, "change")} by ${list(acceptors)} was lifted.`);
  }

  /** Scrolls only if none of the run is on screen, so that clicking its text leaves the page still. */
  private bringIntoView(passages: Passage[]): void {
    const { view } = this;
    const { top, bottom } = view.scrollDOM.getBoundingClientRect();
    const [from, to] = [
      view.lineBlockAtHeight(top - view.documentTop).from,
      view.lineBlockAtHeight(bottom - view.documentTop).from,
    ];
    if (passages[0] && !passages.some(({ at, len }) => at + len >= from && at < to))
      reveal(view, passages[0].at, "start");
  }

  goTo(at: number): void {
    reveal(this.view, at, "center");
  }

  /** Accepts some passages, or else all, as a study had them. Or lifts that. */
  accept(study: Study, accepted: boolean, passages?: string[]): void {
    const [{ run, passagesVersion: previewed }, { client, route }] = [study, this.doc];
    this.actions.act(`accept ${passages?.join() ?? run.run}`, async () => {
      const reply = await client.write<RunAccepted>(route + path`/runs/${run.run}/accept`, {
        previewed,
        passages,
        accepted,
      });
      if (accepted && reply.review === "open" && this.study.value?.run.last !== run.last)
        notify(`What ${nameOf(run)} has written since stays open, with any word that was unfinished when you read it.`);
      warnIfUnsaved(reply);
      if (!passages && reply.review === "accepted" && this.selected.value === run.run) this.select(undefined);
      else this.studying.poke(true);
    });
  }

  takeBack(): void {
    const study = this.study.value!;
    const [choices, reason] = [this.choices.for(study.contested), this.reason.value];
    const body = { run: study.run.run, choices, reason, previewed: study.version };
    const send = (more: object) => this.actions.step("/reverts", { ...body, ...more }, this.naming(study, reason));
    const act = (more = {}) => this.actions.act(body.run, () => send(more), insist);
    const insist = () => act({ include_unseen: true });
    act();
  }

  /** Takes back a clause, or only one of its passages. */
  takeBackPart(group: Group, only?: Passage): void {
    const [study, reason] = [this.study.value!, this.reason.value];
    const passages = only ? [only] : group.passages.filter(({ reverted }) => !reverted);
    const ids = new Set(passages.map(({ id }) => id));
    const choices = this.choices.for(study.contested.filter(({ id }) => ids.has(id)));
    this.actions.act([...ids].join(), async () => {
      const part = only ? partOf(study, passages) : await partInClause(this.doc, study, group, choices);
      const naming = this.naming(study, reason, { name: group.name, passages });
      await this.actions.step("/reverts", { run: study.run.run, ...part, choices, reason }, naming);
    });
  }

  /** What names a revert on its receipt, once it is saved. */
  private naming({ run, passages, keptIds }: Study, reason: string, part?: { name: string; passages: Passage[] }) {
    return () => {
      // The reviewer may have gone on to another run, or to another reason, meanwhile.
      if (this.selected.value === run.run && this.reason.value === reason) this.reason.value = "";
      if (this.selected.value === run.run && !part) this.select(undefined);
      const whose = `by ${nameOf(run)}${part?.name ? ` in “${part.name}”` : ""}`;
      const subject = `the ${part ? (part.passages.length > 1 ? "changes" : "change") : "run"} ${whose}`;
      // More of an open run may yet arrive and go, so no count of it is final.
      const counted = run.open && !part ? {} : { whose };
      const acceptors = (part?.passages ?? passages).flatMap((passage) => acceptorOf(passage) ?? []);
      return ({ kept }: Facts) => {
        const outrun = run.open && keptIds === idsOf(kept);
        return { subject, ...counted, reverting: true, passages, outrun, acceptors };
      };
    };
  }
}
