// Works out where a document's latest work is, from this tab's outbox, the other tabs' shelves and the peers' word.

import { signal } from "@preact/signals";
import { type Client, path } from "../api/client";
import type { PeerMessage } from "../api/live";
import { Refresher } from "../ui/refresher";
import type { Ahead } from "./ahead";
import type { Keys } from "./outbox";
import type { Session } from "./session";
import type { Head } from "./shelf";
import { noteStray, type Stray, straysOf } from "./strays";

/** Saving takes milliseconds. A wait longer than this gets a label that says where the work is. */
export const SAVING_MS = 1500;
const ASK_AGAIN_MS = 1000;

export type SaveState =
  | "connecting"
  | "saved"
  | "saving"
  | "one-machine"
  | "unanswered"
  | "offline"
  | "stuck"
  | "ahead"
  | "outdated"
  | "damaged";

export function isLate(keys?: Keys): keys is Keys {
  return keys !== undefined && Date.now() - keys.time >= SAVING_MS;
}

export class Safety {
  /** The machine that this tab is connected to. */
  readonly machine = signal("");
  /** The one that has work which is saved nowhere else. */
  readonly holder = signal("");
  /** Work on other peers that the text on screen lacks. */
  readonly missing = signal<Stray[]>([]);
  private peer = "";
  /** The peer has had unsaved work for long. */
  private alone = false;
  /** Its version after the last change that anyone would miss. The mere opening of a run is none. */
  private work?: string;
  /** The peer may not have saved what it had at this time. */
  private doubt?: number;
  private readonly asking = new Refresher(ASK_AGAIN_MS, () => this.askAfterStrays());

  constructor(
    private readonly client: Client,
    private readonly doc: string,
    private readonly author: string,
    private readonly changed: () => void,
  ) {}

  hear({ welcome, change, pong, revert, attributes }: PeerMessage, version?: string): void {
    // Within a frame the version may be unknown, and the next that is known stands for it.
    if (!this.work || (welcome ?? revert ?? attributes ?? change?.patches.length)) this.work = version;
    if (welcome) {
      this.peer = welcome.peer;
      this.machine.value = welcome.replicas.find(({ peer }) => peer === welcome.peer)?.machine ?? welcome.peer;
      this.doubt = performance.now();
      this.told(welcome.unsaved_ms ?? 0);
      this.missing.value = straysOf(this.doc).filter(({ peer }) => peer !== this.peer);
      this.asking.poke(true);
    } else if (pong?.unsaved_ms !== undefined) this.told(pong.unsaved_ms);
    else if (change?.n !== undefined) this.holder.value = this.machine.peek();
    // A revert, a new title or another tab's typing, none of which this tab's outbox knows of.
    else if (change?.author === this.author) this.doubt = performance.now();
  }

  /** The peer should be asked soon whether it has saved everything. */
  get isInDoubt(): boolean {
    return this.doubt !== undefined && !this.alone;
  }

  private told(unsavedMs: number): void {
    // A busy document always has something unsaved, so it is enough that all of that is clearly newer.
    const doubted = performance.now() - (this.doubt ?? 0);
    if (!unsavedMs || unsavedMs < doubted - SAVING_MS / 3) this.doubt = undefined;
    this.alone = unsavedMs >= SAVING_MS;
    if (this.alone) this.note();
    else if (this.doubt === undefined) noteStray(this.doc, this.peer);
  }

  /** The connection is gone. */
  lost(): void {
    if (this.alone) this.note();
    [this.alone, this.doubt] = [false, undefined];
  }

  private note(): void {
    const version = this.work;
    const machine = (this.holder.value = this.machine.peek());
    if (version) noteStray(this.doc, this.peer, { peer: this.peer, machine, version });
  }

  private async askAfterStrays(): Promise<void> {
    for (const { peer, version } of this.missing.peek()) {
      const query = { brief: true, after: version, wait_ms: ASK_AGAIN_MS };
      if (straysOf(this.doc).some((stray) => stray.peer === peer))
        await this.client.get(path`/docs/${this.doc}`, query);
      this.forget(peer);
    }
  }

  /** One peer's work has arrived, or without a peer, all that is missing is given up. */
  forget(only?: string): void {
    const gone = this.missing.peek().filter(({ peer }) => peer === (only ?? peer));
    for (const { peer } of gone) noteStray(this.doc, peer);
    this.missing.value = this.missing.peek().filter((stray) => !gone.includes(stray));
    this.changed();
  }

  stop(): void {
    this.asking.stop();
  }

  /** `others` are this document's other shelves that have typing on them. */
  state({ outbox, obstacle, online, unreachable }: Session, others: Head[], ahead: Ahead): SaveState {
    if (obstacle) return "stuck";
    if (!online) return unreachable ? "offline" : "connecting";
    if (outbox.requests[0]?.answered !== true && isLate(outbox.unsaved)) return "unanswered";
    if (others.some(({ unanswered }) => isLate(unanswered))) return "unanswered";
    if (ahead.versions.peek().length) return "ahead";
    const late = [outbox, ...others].some(({ unsaved }) => isLate(unsaved));
    if (late || this.alone || this.missing.peek().length) return "one-machine";
    return outbox.isEmpty && !others.length && this.doubt === undefined && !ahead.isInDoubt ? "saved" : "saving";
  }
}
