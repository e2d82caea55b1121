// Edits that the peers refused. Their words are kept until the user lets them go, since she may not have been looking.

import { signal } from "@preact/signals";
import { local } from "../storage";
import { prefixOf } from "./database";
import type { Withdrawal } from "./events";

export const WITHDRAWN = "retract.withdrawn.v1:";

export class Withdrawals {
  readonly all = signal<Withdrawal[]>([]);
  private readonly key: string;

  constructor(author: string, doc: string) {
    this.key = WITHDRAWN + prefixOf(author, doc);
    this.load();
  }

  /** Another tab, or this one in the background, may have added some. */
  load(): void {
    const stored = local.read<Withdrawal[]>(this.key) ?? [];
    if (stored.length > this.all.peek().length) this.all.value = stored;
  }

  add(withdrawal: Withdrawal): void {
    this.load();
    local.write(this.key, JSON.stringify((this.all.value = [...this.all.peek(), withdrawal])));
  }

  dismiss(): void {
    this.all.value = [];
    local.remove(this.key);
  }
}
