// One decision about many changes. It is a write in each document, and any of those can fail, be repeated or be undone.

import { signal } from "@preact/signals";
import { type Client, InDoubt, messageOf, path, randomId } from "../api/client";
import type { QueuedRun, RevertReply, RunAccepted } from "../api/types";
import { eachAtOnce, type Place } from "./changes";

export type Verdict = "accept" | "revert";

/** A write that keeps its key, so that it takes effect once however often it is tried. */
class Step<Reply> {
  reply?: Reply;
  private readonly kept = { key: randomId(), wasSent: false };

  get mayStand(): boolean {
    return this.reply !== undefined || this.kept.wasSent;
  }

  async take(client: Client, route: string, body: object): Promise<Reply> {
    try {
      return (this.reply ??= await client.write<Reply>(route, body, { ...this.kept }));
    } catch (error) {
      this.kept.wasSent ||= error instanceof InDoubt;
      throw error;
    }
  }
}

/** The decision's share of one run. */
export class Part {
  readonly made = new Step<RevertReply | RunAccepted>();
  readonly lifted = new Step<{ saved: boolean }>();
  problem = "";

  constructor(
    readonly run: QueuedRun,
    readonly places: Place[],
  ) {}

  /** The version that was shown and the passages in it, so that nothing unread is covered. */
  get shown() {
    const passages = this.places.flatMap(({ passage }) => passage?.id ?? []);
    return { previewed: this.places[0]!.version, passages: passages.length ? passages : undefined };
  }

  /** The revert has left something for a person to read. */
  get needsReading(): boolean {
    const { spots, moved } = (this.made.reply ?? {}) as Partial<RevertReply>;
    return Boolean(spots?.length) || Boolean(moved);
  }
}

export class Decision {
  readonly parts: Part[];
  /** With how many parts it has dealt, while it is at work. */
  readonly progress = signal<number | undefined>(undefined);
  readonly isLifting = signal(false);

  constructor(
    private readonly client: Client,
    readonly verdict: Verdict,
    readonly places: Place[],
    private readonly reason: string,
  ) {
    const byRun = new Map<QueuedRun, Place[]>();
    for (const place of places) (byRun.get(place.run) ?? byRun.set(place.run, []).get(place.run)!).push(place);
    this.parts = [...byRun].map(([run, own]) => new Part(run, own));
  }

  get failed(): Part[] {
    return this.parts.filter(({ problem }) => problem);
  }

  get unsaved(): Part[] {
    return this.parts.filter((part) => (this.isLifting.value ? part.lifted : part.made).reply?.saved === false);
  }

  get isLifted(): boolean {
    return this.isLifting.value && this.progress.value === undefined && !this.failed.length;
  }

  /** Does what is left, of the decision or of its undo. */
  async carryOut(): Promise<void> {
    if (this.progress.value !== undefined) return;
    this.progress.value = 0;
    await eachAtOnce(this.parts, async (part) => {
      const work: Promise<unknown> = this.isLifting.value ? this.lift(part) : this.make(part);
      part.problem = await work.then(() => "", messageOf);
      this.progress.value!++;
    });
    this.progress.value = undefined;
  }

  undo(): Promise<void> {
    if (this.progress.value === undefined) this.isLifting.value = true;
    return this.carryOut();
  }

  private make({ run: { doc, run }, made, shown }: Part): Promise<RevertReply | RunAccepted> {
    return this.verdict === "accept"
      ? made.take(this.client, path`/docs/${doc}/runs/${run}/accept`, shown)
      : made.take(this.client, path`/docs/${doc}/reverts`, { run, ...shown, reason: this.reason });
  }

  /** A write that got no answer is sent again first, or it could take effect after its undo. */
  private async lift(part: Part): Promise<void> {
    if (!part.made.mayStand) return;
    const [{ doc, run }, made] = [part.run, await this.make(part)];
    if (this.verdict === "accept") {
      await this.client.get(path`/docs/${doc}`, { brief: true, after: made.version });
      await part.lifted.take(this.client, path`/docs/${doc}/runs/${run}/accept`, { ...part.shown, accepted: false });
    } else if ("revert" in made && made.revert && made.changed) {
      await part.lifted.take(this.client, path`/docs/${doc}/reverts/${made.revert}/undo`, {});
    }
  }
}
