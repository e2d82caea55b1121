// What a reviewer does: taking back, settling and undoing, one at a time, each with its receipt or its refusal.

import { signal } from "@preact/signals";
import { codeOf, InDoubt, messageOf, path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Passage, Report, RevertReply, Run, Settled, Settlement } from "../api/types";
import type { LiveDocument } from "../sync/document";
import { Refresher } from "../ui/refresher";
import type { Card } from "./spots";

/** How many of this tab's reverts are watched for a choice that loses a race, which can be known much later. */
const WATCHED = 5;
/** Of the runs that an undo names, so many are asked whether other reverts hold them. */
const MOST_RUNS = 100;

export interface Receipt {
  reply: RevertReply;
  /** What was taken back, in words. */
  subject: string;
  /** Whether it was meant to leave the edits taken back. */
  reverting: boolean;
  /** It marked spots at the time. `reply` has those of now. */
  markedAny: boolean;
  /** The run's passages as they were previewed. */
  passages?: Passage[];
  /** The run was still being written, and the revert kept just what its preview did. */
  outrun?: boolean;
  /** The reviewer chose to keep something as it read, so a revert that changes no text was not redundant. */
  keeping?: boolean;
  /** After an undo, other reverts still hold parts of what it names. */
  partlyHeld?: boolean;
}

export interface SettlementReceipt extends Settled {
  card: Card;
  action: Settlement;
  undone: boolean;
  /** Another reviewer's settlement, made at the same time, stands in its place. */
  lost?: boolean;
}

/** Why the last request failed, and how to insist if that is possible. */
export interface Refusal {
  message: string;
  insist?: () => void;
}

export class Actions {
  readonly receipt = signal<Receipt | undefined>(undefined);
  readonly settled = signal<SettlementReceipt | undefined>(undefined);
  readonly refusal = signal<Refusal | undefined>(undefined);
  readonly busy = signal(false);
  private watched: Receipt[] = [];
  private readonly reporting = new Refresher(600, () => this.loadReports());

  constructor(private readonly doc: LiveDocument) {
    doc.onMessage.add((message) => this.hear(message));
  }

  stop(): void {
    this.reporting.stop();
  }

  private hear({ welcome, revert, attributes }: PeerMessage): void {
    if (welcome ?? revert ?? attributes) this.reporting.poke();
  }

  /** Keeps receipts true as others undo and settle. One whose choice has lost a race opens again. */
  private async loadReports(): Promise<void> {
    const { client, route } = this.doc;
    const report = (revert: string) => client.get<Report>(route + path`/reverts/${revert}`);
    const settled = this.settled.value;
    const now = settled && (await report(settled.revert));
    if (now && settled === this.settled.value)
      this.settled.value = { ...settled, undone: now.state === "restored", lost: now.outvoted.length > 0 };
    for (const receipt of this.watched) {
      const { reply } = receipt;
      const { state, kept, check, spots, undone_by, ...now } = await report(reply.revert!);
      // A choice that came too late is stored nowhere, so only the first reply knows of it.
      const outvoted = reply.changed || now.outvoted.length ? now.outvoted : reply.outvoted;
      receipt.reply = { ...reply, state, kept, check, spots, outvoted, undone_by: undone_by ?? undefined };
      if (this.receipt.value?.reply.revert === reply.revert || outvoted.length > reply.outvoted.length)
        this.receipt.value = { ...receipt };
    }
  }

  show(receipt: Omit<Receipt, "markedAny">): void {
    const shown = { ...receipt, markedAny: receipt.reply.spots.length > 0 };
    [this.receipt.value, this.settled.value] = [shown, undefined];
    const racing = this.watched.filter(({ passages }) => passages?.some(({ contested }) => contested));
    this.watched = (shown.reply.revert ? [...racing, { ...shown }] : racing).slice(-WATCHED);
    // The news of a rival may have come before this reply did.
    this.reporting.poke();
  }

  private sendUndo(revert: string): Promise<RevertReply> {
    return this.doc.client.write<RevertReply>(this.doc.route + path`/reverts/${revert}/undo`, {});
  }

  /** `reverting` says whether this undo takes the edits back again, as undoing an undo does. */
  undo(revert: string, subject: string, reverting: boolean): void {
    this.act(async () => {
      const reply = await this.sendUndo(revert);
      const partlyHeld = !reverting && (await this.isPartlyHeld(reply).catch(() => false));
      this.show({ reply, subject, reverting, partlyHeld });
    });
  }

  private async isPartlyHeld({ revert, runs }: RevertReply): Promise<boolean> {
    const { client, route } = this.doc;
    const held = async (run: string) => (await client.get<Run>(route + path`/runs/${run}`)).reverted_by.length > 0;
    if (!(await Promise.all(runs.slice(0, MOST_RUNS).map(held))).includes(true)) return false;
    // The undo of one part leaves other parts alone, as it says.
    return (await client.get<Report>(route + path`/reverts/${revert!}`)).whole;
  }

  settle(card: Card, action: Settlement, previewed: string | undefined, done: () => void): void {
    const { client, route } = this.doc;
    this.act(async () => {
      const reply = await client.write<Settled>(route + path`/places/${card.ids[0]!}/settle`, {
        action,
        whole_spot: true,
        previewed,
      });
      this.settled.value = { ...reply, card, action, undone: false, lost: Boolean(reply.outvoted?.length) };
      done();
      this.reporting.poke(true);
    });
  }

  /** For a settlement, or for the undo of one. */
  undoSettlement(revert: string): void {
    this.act(async () => {
      const { saved } = await this.sendUndo(revert);
      const shown = this.settled.value;
      this.settled.value = shown?.revert === revert ? { ...shown, saved, undone: true } : undefined;
    });
  }

  act(work: () => Promise<void>, insist?: () => void): void {
    if (this.busy.value) return;
    [this.busy.value, this.refusal.value] = [true, undefined];
    work()
      .catch((error: unknown) => {
        const waiting = codeOf(error) === "missing_changes";
        // The button below says what the peer's hint to programs does.
        const why = messageOf(error).replace(/; include_unseen [^.]*/, "");
        const message = waiting && !(error instanceof InDoubt) ? `Nothing was changed. ${why}` : why;
        this.refusal.value = { message, insist: waiting ? insist : undefined };
      })
      .finally(() => (this.busy.value = false));
  }
}
