// What a reviewer does: taking back, settling and undoing, in the order of the clicks, each with its receipt or its refusal.

import { signal } from "@preact/signals";
import { codeOf, InDoubt, messageOf, path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Report, RevertReply, Run, Settled, Settlement } from "../api/types";
import type { LiveDocument } from "../sync/document";
import { noteNews } from "../ui/aim";
import { notifyBusy } from "../ui/notices";
import { type Facts, Receipts, type Settling, type Taking } from "./receipts";
import type { Card } from "./spots";
import { deedOf } from "./wording";

/** Of the runs that an undo names, so many are asked whether other reverts hold them. */
const MOST_RUNS = 100;
const UNMARKED = { kept: [], check: [], spots: [], runs: [], outvoted: [] };

type Naming = (facts: Facts) => Taking;

/** Why the last request failed, and how to insist if that is possible. */
export interface Refusal {
  message: string;
  insist?: () => void;
}

/** Only a dry run, and a take-back of an author, can have no name. */
function factsOf(reply: RevertReply): Facts {
  return { ...reply, revert: reply.revert! };
}

export class Actions {
  readonly receipts: Receipts;
  readonly refusal = signal<Refusal | undefined>(undefined);
  readonly busy = signal(false);
  /** What the step that is under way is about. */
  readonly doing = signal<string | undefined>(undefined);
  /** What the steps that wait or are under way are about. */
  private readonly pending = new Set<string>();
  private turn = Promise.resolve();

  constructor(private readonly doc: LiveDocument) {
    this.receipts = new Receipts(doc);
    doc.onMessage.add((message) => this.hear(message));
  }

  private hear({ revert }: PeerMessage): void {
    if (!revert) return;
    if (revert.author !== this.doc.author && !revert.redundant) noteNews(`${revert.author} ${deedOf(revert)}`);
    // It may have said that something was done already.
    if (revert.undoes && !this.refusal.value?.insist) this.refusal.value = undefined;
  }

  /** Writes a revert or an undo, and gives it a receipt. What it was `about` may depend on its report. */
  async step(route: string, body: object, about: (saved: RevertReply) => Naming | Promise<Naming>): Promise<void> {
    const { reply, report } = await this.doc.client.writeStep(this.doc.route + route, body);
    const naming = await about(reply);
    const named = (reply: RevertReply): [Taking, Facts] => [naming(factsOf(reply)), factsOf(reply)];
    // Only its report can say why a step has changed nothing.
    if (report && reply.changed) await this.receipts.issueAhead(...named(reply), () => report().then(named));
    else this.receipts.issue(...named((await report?.().catch(() => undefined)) ?? reply));
  }

  /** `reverting` says whether this undo takes the edits back again, as undoing an undo does. */
  undo(revert: string, subject: string, reverting: boolean): void {
    this.act(revert, () =>
      this.step(path`/reverts/${revert}/undo`, {}, async (reply) => {
        const partlyHeld = !reverting && (await this.isPartlyHeld(reply).catch(() => false));
        return () => ({ subject, reverting, partlyHeld });
      }),
    );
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
    this.act(card.ids[0]!, async () => {
      const body = { action, whole_spot: true, previewed };
      const reply = await client.write<Settled>(route + path`/places/${card.ids[0]!}/settle`, body);
      this.receipts.issue({ action, card }, { ...UNMARKED, state: "reverted", ...reply });
      done();
    });
  }

  /** For a settlement, or for the undo of one. Its receipt goes on being about that. */
  undoSettlement(revert: string, { action, card }: Settling): void {
    const { client, route } = this.doc;
    this.act(revert, async () => {
      const { saved, state } = (await client.writeStep(route + path`/reverts/${revert}/undo`, {})).reply;
      this.receipts.issue({ action, card }, { ...UNMARKED, revert, saved, state });
    });
  }

  /** A second step about the same thing was chosen without the first one's result, so it is not taken. */
  act(about: string, work: () => Promise<void>, insist?: () => void): void {
    if (this.pending.has(about)) return notifyBusy();
    this.pending.add(about);
    [this.busy.value, this.refusal.value] = [true, undefined];
    this.turn = this.turn
      .then(() => ((this.doing.value = about), work()))
      .catch((error: unknown) => {
        const waiting = codeOf(error) === "missing_changes";
        // The button below says what the peer's hint to programs does.
        const why = messageOf(error).replace(/; include_unseen [^.]*/, "");
        const message = waiting && !(error instanceof InDoubt) ? `Nothing was changed. ${why}` : why;
        this.refusal.value = { message, insist: waiting ? insist : undefined };
      })
      .finally(() => {
        this.pending.delete(about);
        [this.busy.value, this.doing.value] = [this.pending.size > 0, undefined];
      });
  }
}
