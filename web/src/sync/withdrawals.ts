// Edits that the peers refused. Their words are kept until the user lets them go, since she may not have been looking.

import { computed, signal } from "@preact/signals";
import { randomId } from "../api/client";
import { local } from "../storage";
import { prefixOf, startingWith, transact } from "./database";
import type { Withdrawal } from "./events";

export const WITHDRAWN = "retract.withdrawn.v1:";
const SMALL_CHARS = 100_000;

export class Withdrawals {
  private readonly small = signal<Withdrawal[]>([]);
  /** Those for which localStorage has no room. They lie among the document's copies, and so go with its text. */
  private readonly large = signal<Withdrawal[]>([]);
  readonly all = computed(() => [...this.small.value, ...this.large.value]);
  private readonly key: string;
  private readonly prefix: string;

  constructor(author: string, doc: string) {
    [this.key, this.prefix] = [WITHDRAWN + prefixOf(author, doc), prefixOf(author, doc, "withdrawn")];
    this.load();
    transact<[Withdrawal[]]>("readonly", ({ copies }) => [copies.getAll(startingWith(this.prefix))]).then(
      ([stored]) => (this.large.value = [...stored, ...this.large.peek()]),
      String,
    );
  }

  /** Another tab, or this one in the background, may have added some. */
  load(): void {
    const stored = local.read<Withdrawal[]>(this.key) ?? [];
    if (stored.length > this.small.peek().length) this.small.value = stored;
  }

  add(withdrawal: Withdrawal): void {
    this.load();
    const small = [...this.small.peek(), withdrawal];
    if (withdrawal.words.length <= SMALL_CHARS && local.write(this.key, JSON.stringify(small)))
      return void (this.small.value = small);
    this.large.value = [...this.large.peek(), withdrawal];
    transact("readwrite", ({ copies }) => [copies.add(withdrawal, this.prefix + randomId())]).catch(String);
  }

  dismiss(): void {
    [this.small.value, this.large.value] = [[], []];
    local.remove(this.key);
    transact("readwrite", ({ copies }) => [copies.delete(startingWith(this.prefix))]).catch(String);
  }
}
