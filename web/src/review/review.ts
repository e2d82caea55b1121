// The state of a review: the chosen run with its preview, the places that reverts kept, and the last receipt.

import { type ChangeDesc, Compartment, EditorState, type Extension } from "@codemirror/state";
import { Decoration, type EditorView } from "@codemirror/view";
import { batch, signal } from "@preact/signals";
import { ApiError, messageOf, path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Kept, Passage, Place, Redline, RevertReply, Run, Selection, Settlement } from "../api/types";
import { Marks } from "../editor/marks";
import { reveal } from "../editor/view";
import { warnIfUnsaved } from "../pages/files";
import type { LiveDocument } from "../sync/document";
import { Refresher } from "../ui/refresher";
import { keptMarks, placesNow, previewMarks, runMarks } from "./redline";

export const MODES = { now: "Now", redline: "Redline", after: "After revert" };
export type Mode = keyof typeof MODES;

/** A run under review. The offsets in `passages` and `kept` are those of the screen when it was loaded. */
export interface Study {
  run: Run;
  passages: Passage[];
  kept: Kept[];
  /** The version that the preview saw. */
  version: string;
}

export interface Receipt {
  reply: RevertReply;
  /** What was taken back, in words. */
  subject: string;
  /** It is the receipt of an undo. */
  undo: boolean;
  /** Whether it was meant to leave the edits taken back. */
  reverting: boolean;
}

/** Why the last request changed nothing, and how to insist if that is possible. */
export interface Refusal {
  message: string;
  insist?: () => void;
}

const runLayer = new Marks();
const previewLayer = new Marks();
const placeLayer = new Marks();
const access = new Compartment();

function onScreen<Item extends { at: number }>(items: readonly Item[], way: ChangeDesc): Item[] {
  return items.map((item) => ({ ...item, at: way.mapPos(item.at) }));
}

export class Review {
  readonly selected = signal<string | undefined>(undefined);
  readonly mode = signal<Mode>("redline");
  readonly study = signal<Study | undefined>(undefined);
  readonly places = signal<Place[]>([]);
  readonly receipt = signal<Receipt | undefined>(undefined);
  readonly refusal = signal<Refusal | undefined>(undefined);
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
      this.study.value = this.refusal.value = undefined;
      if (run) this.receipt.value = undefined;
    });
    for (const layer of [runLayer, previewLayer]) layer.set(this.view, Decoration.none);
    this.show("redline");
  }

  show(mode: Mode): void {
    this.mode.value = mode;
    this.setAccess();
    this.studying.poke(true);
  }

  /** Typing into a preview would land in text that it hides. */
  private setAccess(): void {
    const readOnly = this.doc.readOnly.peek() || this.mode.peek() === "after";
    if (readOnly !== this.view.state.readOnly)
      this.view.dispatch({ effects: access.reconfigure(EditorState.readOnly.of(readOnly)) });
  }

  private async loadStudy(): Promise<boolean> {
    const { client, route } = this.doc;
    const run = this.selected.value;
    if (!run) return true;
    try {
      // With `include_unseen` the preview shows what this peer holds, and never waits for the writer's.
      const [redline, preview] = await Promise.all([
        client.get<Redline>(route + path`/runs/${run}/passages`, { unit: "utf16" }),
        client.post<RevertReply>(`${route}/reverts`, { run, include_unseen: true, dry_run: true, unit: "utf16" }),
      ]);
      const versions = [redline.version, preview.version];
      return await this.doc.at(versions, ([way, previewWay]) => this.setStudy(redline, way!, preview, previewWay!));
    } catch (error) {
      if (!this.study.value && run === this.selected.value) this.refusal.value = { message: messageOf(error) };
      return false;
    }
  }

  private setStudy({ run, passages }: Redline, way: ChangeDesc, preview: RevertReply, previewWay: ChangeDesc): void {
    if (run.run !== this.selected.value) return;
    const { hunks = [], version } = preview;
    const [mode, first] = [this.mode.value, !this.study.value];
    const kept = run.reverted ? [] : placesNow(preview.kept, hunks, previewWay.length);
    const marks =
      mode === "after" ? previewMarks(hunks).map(previewWay) : runMarks(passages, mode === "redline").map(way);
    runLayer.set(this.view, marks);
    const marked = new Set(this.places.value.map((place) => place.id));
    previewLayer.set(
      this.view,
      keptMarks(kept.filter((place) => mode !== "now" && !marked.has(place.id))).map(previewWay),
    );
    batch(() => {
      this.study.value = { run, version, passages: onScreen(passages, way), kept: onScreen(kept, previewWay) };
      if (first) this.refusal.value = undefined;
    });
    if (first) this.bringIntoView(this.study.value!.passages);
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
    const { version, places } = await this.doc.client.get<{ version: string; places: Place[] }>(
      `${this.doc.route}/places`,
      { unit: "utf16" },
    );
    if (!places.length && !this.places.value.length) return true;
    return this.doc.at([version], ([way]) => {
      placeLayer.set(this.view, keptMarks(places).map(way!));
      this.places.value = onScreen(places, way!);
    });
  }

  /** Keeps the receipt true when someone else undoes the revert. */
  private async loadReport(): Promise<void> {
    const receipt = this.receipt.value;
    if (!receipt?.reply.revert) return;
    const { state, kept, undone_by } = await this.doc.client.get<RevertReply>(
      this.doc.route + path`/reverts/${receipt.reply.revert}`,
    );
    if (receipt === this.receipt.value)
      this.receipt.value = { ...receipt, reply: { ...receipt.reply, state, kept, undone_by } };
  }

  goTo(at: number): void {
    reveal(this.view, at, "center");
  }

  takeBack(selection: Selection, subject: string, reason = ""): void {
    const body = { ...selection, reason, previewed: this.study.value?.version };
    const insist = selection.passages
      ? undefined
      : () => this.takeBack({ ...selection, include_unseen: true }, subject, reason);
    this.act(async () => {
      const reply = await this.doc.client.write<RevertReply>(`${this.doc.route}/reverts`, body);
      if (!selection.passages) this.select(undefined);
      this.receipt.value = { reply, subject, undo: false, reverting: true };
    }, insist);
  }

  /** `reverting` says whether this undo takes the edits back again, as undoing an undo does. */
  undo(revert: string, subject: string, reverting: boolean): void {
    this.act(async () => {
      const reply = await this.doc.client.write<RevertReply>(this.doc.route + path`/reverts/${revert}/undo`, {});
      this.receipt.value = { reply, subject, undo: true, reverting };
    });
  }

  settle(place: Place, action: Settlement): void {
    this.act(async () => {
      warnIfUnsaved(await this.doc.client.write(this.doc.route + path`/places/${place.id}/settle`, { action }));
      this.placing.poke(true);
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
