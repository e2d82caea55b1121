// The state of a review: the chosen run with its preview, the places that reverts kept, and the last receipt.

import { type ChangeDesc, Compartment, EditorState, type Extension } from "@codemirror/state";
import { Decoration, type EditorView } from "@codemirror/view";
import { batch, signal } from "@preact/signals";
import { ApiError, messageOf, path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type {
  Kept,
  Passage,
  Places,
  Receipt as Written,
  Redline,
  Report,
  RevertReply,
  Run,
  Selection,
  Settlement,
} from "../api/types";
import { Marks } from "../editor/marks";
import { reveal } from "../editor/view";
import { warnIfUnsaved } from "../pages/files";
import type { LiveDocument } from "../sync/document";
import { Refresher } from "../ui/refresher";
import { previewMarks, runMarks, spotMarks } from "./redline";
import { beforeHunks, onScreen, type Spot, spotsOf, touch } from "./spots";

export const MODES = { now: "Now", redline: "Redline", after: "After revert" };
export type Mode = keyof typeof MODES;

/** A run under review. The offsets in `passages` and `spots` are those of the screen when it was loaded. */
export interface Study {
  run: Run;
  passages: Passage[];
  spots: Spot[];
  /** How many passages a revert would change. Others have written over the rest. */
  changes: number;
  /** The version that the preview saw. */
  version: string;
  /** Names what the preview would keep. */
  keptIds: string;
}

export interface Receipt {
  reply: RevertReply;
  /** What was taken back, in words. */
  subject: string;
  /** Whether it was meant to leave the edits taken back. */
  reverting: boolean;
  /** It kept places at the time. `reply` has those of now. */
  keptAny: boolean;
  /** The run was still being written, and the revert kept just what its preview did. */
  outrun?: boolean;
}

/** Why the last request changed nothing, and how to insist if that is possible. */
export interface Refusal {
  message: string;
  insist?: () => void;
}

function idsOf(kept: Kept[]): string {
  return kept.map(({ id }) => id).join();
}

const runLayer = new Marks();
const previewLayer = new Marks();
const placeLayer = new Marks();
const access = new Compartment();

export class Review {
  readonly selected = signal<string | undefined>(undefined);
  readonly mode = signal<Mode>("redline");
  readonly study = signal<Study | undefined>(undefined);
  readonly places = signal<Spot[]>([]);
  readonly receipt = signal<Receipt | undefined>(undefined);
  readonly refusal = signal<Refusal | undefined>(undefined);
  /** For the next revert, of the whole run or a part. */
  readonly reason = signal("");
  readonly busy = signal(false);
  readonly extension: Extension = [runLayer.field, previewLayer.field, placeLayer.field, access.of([])];
  private view!: EditorView;
  private readonly studying = new Refresher(600, () => this.loadStudy());
  private readonly placing = new Refresher(1500, () => this.loadPlaces());
  private readonly reporting = new Refresher(600, () => this.loadReport());

  constructor(
    private readonly doc: LiveDocument,
    private readonly anyReverts: () => boolean,
  ) {}

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add((message) => this.hear(message));
    this.doc.readOnly.subscribe(() => this.setAccess());
    this.placing.poke();
  }

  stop(): void {
    for (const refresher of [this.studying, this.placing, this.reporting]) refresher.stop();
  }

  private hear({ welcome, change, revert, attributes, run }: PeerMessage): void {
    const urgent = Boolean(welcome ?? revert ?? attributes);
    if (!urgent && !change && !run) return;
    this.studying.poke(urgent);
    // An edit can make a new place: one that was on its way when the revert was made.
    if (urgent || this.anyReverts()) this.placing.poke(urgent);
    if (urgent) this.reporting.poke();
  }

  select(run: string | undefined): void {
    if (run === this.selected.value) return;
    batch(() => {
      this.selected.value = run;
      this.reason.value = "";
      this.study.value = this.refusal.value = undefined;
      if (run) this.receipt.value = undefined;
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
      // With `include_unseen` the preview shows what this peer holds, and never waits for the writer's.
      const passages = client.get<Redline>(route + path`/runs/${run}/passages`, { unit: "utf16" });
      // A preview is true of one version, so the page stops there, and must have passed the redline's by then.
      const stopping = this.mode.value === "after";
      if (stopping) {
        session.stopAt(null);
        await passages;
      }
      const [redline, preview] = await Promise.all([
        passages,
        client.post<RevertReply>(`${route}/reverts`, { run, include_unseen: true, dry_run: true, unit: "utf16" }),
      ]);
      if (stopping && this.mode.value === "after") session.stopAt(preview.version);
      const versions = [redline.version, preview.version];
      return await this.doc.at(versions, ([way, previewWay]) => this.setStudy(redline, way!, preview, previewWay!));
    } catch (error) {
      if (!this.study.value && run === this.selected.value) this.refusal.value = { message: messageOf(error) };
      return false;
    }
  }

  private setStudy(redline: Redline, way: ChangeDesc, preview: RevertReply, previewWay: ChangeDesc): void {
    const { run } = redline;
    if (run.run !== this.selected.value) return;
    const { hunks = [], version } = preview;
    const [mode, first] = [this.mode.value, !this.study.value];
    const passages = onScreen(redline.passages, way);
    const kept = onScreen(run.reverted ? [] : beforeHunks(preview.kept, hunks, previewWay.length), previewWay);
    const spots = spotsOf(kept, (entry) => passages.find((passage) => touch(passage, entry)));
    const affected = onScreen(
      hunks.map(({ at, removed }) => ({ at, len: removed.length })),
      previewWay,
    );
    const stays = (passage: Passage) =>
      passage.present !== passage.written && !affected.some((hunk) => touch(hunk, passage));
    const changes = passages.filter((passage) => !passage.reverted && !stays(passage)).length;
    const marks =
      mode === "after" ? previewMarks(hunks).map(previewWay) : runMarks(redline.passages, mode === "redline").map(way);
    runLayer.set(this.view, marks);
    const marked = new Set(this.places.value.map((spot) => spot.kept.id));
    previewLayer.set(this.view, spotMarks(spots.filter((spot) => mode !== "now" && !marked.has(spot.kept.id))));
    batch(() => {
      this.study.value = { run, version, passages, spots, changes, keptIds: idsOf(preview.kept) };
      if (first) this.refusal.value = undefined;
    });
    if (first) this.bringIntoView(passages);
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

  private async loadPlaces(): Promise<boolean> {
    const { version, places } = await this.doc.client.get<Places>(`${this.doc.route}/places`, { unit: "utf16" });
    if (!places.length && !this.places.value.length) return true;
    return this.doc.at([version], ([way]) => {
      this.places.value = onScreen(
        spotsOf(places, (place) => place.passage),
        way!,
      );
      placeLayer.set(this.view, spotMarks(this.places.value));
    });
  }

  /** Keeps the receipt true when someone else undoes the revert, or a place is settled. */
  private async loadReport(): Promise<void> {
    const receipt = this.receipt.value;
    if (!receipt?.reply.revert) return;
    const { state, kept, undone_by } = await this.doc.client.get<Report>(
      this.doc.route + path`/reverts/${receipt.reply.revert}`,
    );
    if (receipt === this.receipt.value)
      this.receipt.value = { ...receipt, reply: { ...receipt.reply, state, kept, undone_by: undone_by ?? undefined } };
  }

  goTo(at: number): void {
    reveal(this.view, at, "center");
  }

  takeBack(selection: Selection, subject: string): void {
    const study = this.study.value;
    const body = { ...selection, reason: this.reason.value, previewed: study?.version };
    const insist = selection.passages
      ? undefined
      : () => this.takeBack({ ...selection, include_unseen: true }, subject);
    this.act(async () => {
      const reply = await this.doc.client.write<RevertReply>(`${this.doc.route}/reverts`, body);
      if (!selection.passages) this.select(undefined);
      const outrun = study?.run.open && !selection.passages && study.keptIds === idsOf(reply.kept);
      this.receipt.value = { reply, subject, reverting: true, keptAny: reply.kept.length > 0, outrun };
    }, insist);
  }

  /** `reverting` says whether this undo takes the edits back again, as undoing an undo does. */
  undo(revert: string, subject: string, reverting: boolean): void {
    this.act(async () => {
      const reply = await this.doc.client.write<RevertReply>(this.doc.route + path`/reverts/${revert}/undo`, {});
      this.receipt.value = { reply, subject, reverting, keptAny: reply.kept.length > 0 };
    });
  }

  settle({ kept, overwritten }: Spot, action: Settlement): void {
    const { client, route } = this.doc;
    const settle = (id: string, action: Settlement) =>
      client.write<Written>(route + path`/places/${id}/settle`, { action });
    this.act(async () => {
      if (overwritten) await settle(overwritten.id, "leave");
      warnIfUnsaved(await settle(kept.id, action));
      this.placing.poke(true);
      this.reporting.poke(true);
    });
  }

  private act(work: () => Promise<void>, insist?: () => void): void {
    if (this.busy.value) return;
    [this.busy.value, this.refusal.value] = [true, undefined];
    work()
      .catch((error: unknown) => {
        const waiting = error instanceof ApiError && error.code === "missing_changes";
        const message = waiting ? `Nothing was changed. ${messageOf(error)}` : messageOf(error);
        this.refusal.value = { message, insist: waiting ? insist : undefined };
      })
      .finally(() => (this.busy.value = false));
  }
}
