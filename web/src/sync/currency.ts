// Whether the peer's copy of a document may lack edits: those that were saved elsewhere, or that damage has taken.

import { signal } from "@preact/signals";
import { type Client, healthOf, path } from "../api/client";
import type { Doc, Replica } from "../api/types";
import { Refresher } from "../ui/refresher";

const ASK_AGAIN_MS = 3000;

/** The machines that may have saved what a reply lacks. It takes two to save an edit, so one alone cannot have. */
export function unheard(replicas: Replica[]): string[] {
  const machines = [...new Set(replicas.filter(({ in_touch }) => !in_touch).map(({ machine }) => machine))];
  return machines.length > 1 ? machines.sort() : [];
}

export class Currency {
  readonly unheard = signal<string[]>([]);
  /** Edits are damaged in every copy, and the text lacks them. */
  readonly lostChanges = signal(false);
  /** The peer syncs nothing until it is upgraded. */
  readonly needsUpgrade = signal(false);
  private readonly asking = new Refresher(ASK_AGAIN_MS, () => this.ask());
  /** Counts connections, so that an answer from an earlier one is not taken for this one's. */
  private connection = 0;

  constructor(
    private readonly client: Client,
    private readonly doc: string,
    private readonly isOnline: () => boolean,
    private readonly changed: () => void,
  ) {}

  /** What to say in place of "saved". */
  get doubt(): "damaged" | "outdated" | undefined {
    if (this.lostChanges.peek()) return "damaged";
    return this.unheard.peek().length ? "outdated" : undefined;
  }

  welcomed(replicas: Replica[]): void {
    this.connection++;
    // A welcome does not say whether edits are lost.
    this.asking.poke(true);
    this.told(replicas);
  }

  private async ask(): Promise<void> {
    const { connection } = this;
    if (!this.isOnline()) return;
    const { replicas, lost_changes } = await this.client.get<Doc>(path`/docs/${this.doc}`, { brief: true });
    const health = unheard(replicas).length ? await healthOf(this.client.peers[0]!).catch(() => undefined) : undefined;
    if (connection !== this.connection) return;
    this.needsUpgrade.value = health?.reason === "outdated";
    this.lostChanges.value = lost_changes;
    this.told(replicas);
  }

  private told(replicas: Replica[]): void {
    const machines = unheard(replicas);
    if (machines.join() !== this.unheard.peek().join()) this.unheard.value = machines;
    this.asking.poke();
    this.changed();
  }

  stop(): void {
    this.asking.stop();
  }
}
