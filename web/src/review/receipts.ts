// Each step that a reviewer takes has a receipt. Its facts are the peer's, first from the reply and then from the step's
// report, which is read again whenever another step may bear on it. See journal/receipts.md.

import { signal } from "@preact/signals";
import { path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Outvoted, Passage, Report, Revert, RevertReply, Settlement, Tally } from "../api/types";
import type { LiveDocument } from "../sync/document";
import { warn } from "../ui/notices";
import { Refresher } from "../ui/refresher";
import { type Card, cardsOf, reasonsOf } from "./spots";
import { lossOf } from "./wording";

/** So many of this tab's steps are followed, since a lost race can be known much later. */
const FOLLOWED = 20;

export interface Facts extends Pick<RevertReply, "state" | "saved" | "kept" | "check" | "spots" | "runs"> {
  revert: string;
  outvoted: Outvoted[];
  changed?: boolean;
  moved?: boolean;
  redundant?: boolean;
  tally?: Tally;
  undone_by?: Report["undone_by"];
  overruled_by?: Revert;
}

/** Names for what a revert or an undo was about. They say nothing of what it did. */
export interface Taking {
  /** Such as "the run by drafter". */
  subject: string;
  /** What follows a count of changes, such as "by drafter in 4 Liability". Without it they are not counted. */
  whose?: string;
  /** Whether it was meant to leave the edits taken back. */
  reverting: boolean;
  /** The run's passages as they were previewed. */
  passages?: Passage[];
  /** The run was still being written, and the revert kept just what its preview did. */
  outrun?: boolean;
  /** Who had accepted each of its changes that was accepted. */
  acceptors?: string[];
  /** After an undo, other reverts still hold parts of what it names. */
  partlyHeld?: boolean;
}

/** The same for a settlement. One that is undone from History has no card. */
export interface Settling {
  action: Settlement;
  card?: Card;
}

export type Receipt<About extends Taking | Settling = Taking | Settling> = About & {
  facts: Facts;
  /** It marked spots at the time. `facts` has those of now. */
  markedAny: boolean;
  /** Its report has yet to come, so `facts` has no marks. */
  awaitsReport?: boolean;
};

/** What a receipt would say of each place. Only the list knows of words that were typed back. */
function gistsOf(cards: Card[]): Set<string> {
  return new Set(cards.map((card) => card.ids.join() + reasonsOf({ ...card, isTypedBack: false })[0]!.words));
}

export class Receipts {
  /** The two that are on screen. */
  readonly taking = signal<Receipt<Taking> | undefined>(undefined);
  readonly settling = signal<Receipt<Settling> | undefined>(undefined);
  private followed: Receipt[] = [];
  private places = new Set<string>();
  private readonly doubted = new Set<Receipt>();
  /** A report that is on its way may be older than one that is asked for now. */
  private completing: Promise<unknown> = Promise.resolve();
  readonly reading = new Refresher(600, () => this.read());

  constructor(private readonly doc: LiveDocument) {
    doc.onMessage.add((message) => this.hear(message));
  }

  stop(): void {
    this.reading.stop();
  }

  close(): void {
    this.taking.value = this.settling.value = undefined;
  }

  issue(about: Taking | Settling, facts: Facts): void {
    // The news of a rival may have come before this reply did.
    this.doubt([this.follow({ ...about, facts, markedAny: facts.spots.length > 0 })]);
  }

  /** Shows a receipt at once, and then asks for its `report`. That knows of all the news so far. */
  async issueAhead(about: Taking, facts: Facts, report: () => Promise<[Taking, Facts]>): Promise<void> {
    const receipt = this.follow({ ...about, facts, markedAny: false, awaitsReport: true });
    const complete = ([about, facts]: [Taking, Facts]) => {
      Object.assign(receipt, about, { facts, markedAny: facts.spots.length > 0, awaitsReport: false });
      this.update(receipt);
    };
    await (this.completing = report().then(complete, () => this.doubt([receipt])));
  }

  private follow(receipt: Receipt): Receipt {
    const others = this.followed.filter((each) => each.facts.revert !== receipt.facts.revert);
    this.followed = [...others, receipt].slice(-FOLLOWED);
    this.settling.value = undefined;
    this.show(receipt);
    return receipt;
  }

  private slotOf(receipt: Receipt) {
    return "action" in receipt ? this.settling : this.taking;
  }

  private isShown(receipt: Receipt): boolean {
    return this.slotOf(receipt).value?.facts.revert === receipt.facts.revert;
  }

  private show(receipt: Receipt): void {
    if ("action" in receipt) this.settling.value = { ...receipt };
    else this.taking.value = { ...receipt };
  }

  private hear({ welcome, revert, attributes }: PeerMessage): void {
    if (!(welcome ?? revert ?? attributes)) return;
    const mayRace = ({ facts: { runs } }: Receipt) =>
      revert ? !runs.length || revert.runs.some((run) => runs.includes(run)) : welcome !== undefined;
    // One's own later steps beat none of one's earlier ones unseen.
    const isOwn = revert?.author === this.doc.author;
    const others = this.followed.filter(({ facts }) => facts.revert !== revert?.revert);
    this.doubt(others.filter((receipt) => this.isShown(receipt) || (!isOwn && mayRace(receipt))));
  }

  /** Typing can make, change or end a place to settle. The receipt on screen is read again if it does not know of that. */
  listed(cards: Card[]): void {
    const [before, now] = [this.places, (this.places = gistsOf(cards))];
    const receipt = this.followed.find((it) => !("action" in it) && this.isShown(it));
    if (!receipt || receipt.awaitsReport) return;
    const own = gistsOf(cardsOf(receipt.facts));
    const isNews = (gist: string) => now.has(gist) !== before.has(gist) && now.has(gist) !== own.has(gist);
    if ([...before, ...now].some(isNews)) this.doubt([receipt]);
  }

  private doubt(receipts: Receipt[]): void {
    for (const receipt of receipts) this.doubted.add(receipt);
    this.reading.poke(receipts.some((receipt) => this.isShown(receipt)));
  }

  private async read(): Promise<void> {
    await this.completing;
    for (const receipt of [...this.doubted].reverse()) {
      const [{ client, route }, old] = [this.doc, receipt.facts];
      this.doubted.delete(receipt);
      const asking = client.get<Report>(route + path`/reverts/${old.revert}`, { tally: old.tally && true });
      const report = await asking.catch((error: Error) => (this.doubted.add(receipt), Promise.reject(error)));
      // A choice that came too late is stored nowhere, so only the first reply knows of it.
      const outvoted = old.changed === false && !report.outvoted.length ? old.outvoted : report.outvoted;
      const before = lossOf(receipt);
      const { state, kept, check, spots, runs, tally, undone_by, overruled_by } = report;
      receipt.facts = { ...old, state, kept, check, spots, runs, tally, undone_by, overruled_by, outvoted };
      if (receipt.awaitsReport) [receipt.markedAny, receipt.awaitsReport] = [spots.length > 0, false];
      if (this.followed.includes(receipt)) this.update(receipt, before);
    }
  }

  /** One that has lost a race opens again, unless that would hide another. */
  private update(receipt: Receipt, before?: string): void {
    const loss = lossOf(receipt);
    const hasLost = loss !== undefined && loss !== before;
    if (this.isShown(receipt) || (hasLost && !this.slotOf(receipt).value)) this.show(receipt);
    else if (hasLost) warn(loss);
  }
}
