// Seeded races in which everyone types the same letters, against a model of a peer. The caret is judged by slot.

import { expect, test, vi } from "vitest";
import { Script } from "../../tests/script";
import { generator } from "../../tests/seeded";
import { between, patched, type Slot, slotsOf, spelt } from "../../tests/slots";
import type { ClientMessage, PeerMessage } from "../api/live";
import type { Splice } from "../api/types";

vi.useFakeTimers();

interface Deed {
  writes: Slot[];
  deletes: Slot[];
  undoes?: string[];
}

/** One order of all slots. A key goes anywhere among those that its author has not seen. */
class Peer {
  readonly order = slotsOf("a a\na aa\na");
  readonly deeds = new Map<string, Deed>([["import", { writes: [...this.order], deletes: [] }]]);
  /** Her edits, in the order in which she made them. */
  readonly hers: string[] = [];
  said: PeerMessage[] = [];
  version = "v0";
  private readonly versions = new Map([["v0", ["import"]]]);
  private readonly firstCopies = new Map<string, string>();

  constructor(private readonly below: (bound: number) => number) {}

  page(version = this.version): Slot[] {
    const names = this.versions.get(version)!;
    const undone = names.flatMap((name) => this.deeds.get(name)!.undoes ?? []);
    const deeds = names.filter((name) => !undone.includes(name)).map((name) => this.deeds.get(name)!);
    const [written, deleted] = [deeds.flatMap((it) => it.writes), deeds.flatMap((it) => it.deletes)];
    return this.order.filter((slot) => written.includes(slot) && !deleted.includes(slot));
  }

  private place(base: string, splices: Splice[]): Deed {
    const deed: Deed = { writes: [], deletes: [] };
    const page = this.page(base);
    for (const { at, delete: deleted = 0, insert = "" } of splices) {
      const first = at ? this.order.indexOf(page[at - 1]!) + 1 : 0;
      const last = page[at] ? this.order.indexOf(page[at]) : this.order.length;
      const slots = slotsOf(insert);
      this.order.splice(first + this.below(last - first + 1), 0, ...slots);
      deed.writes.push(...slots);
      deed.deletes.push(...page.splice(at, deleted, ...slots));
    }
    return deed;
  }

  private apply(base: string, deed: Deed): string {
    const id = `c${this.deeds.size}`;
    this.versions.set(id, [...this.versions.get(base)!, id]);
    this.version = `v${this.deeds.size}`;
    this.versions.set(this.version, [...this.deeds.set(id, deed).keys()]);
    return id;
  }

  other(splice: Splice): void {
    const before = this.page();
    this.apply(this.version, this.place(this.version, [splice]));
    this.said.push({ change: { version: this.version, patches: between(before, this.page()), run: "", author: "" } });
  }

  take(message: ClientMessage): void {
    if ("hello" in message) {
      const [patches, { version }] = [between(this.page(message.hello.since), this.page()), this];
      const rest = { title: "", authors: null, replicas: [], peer: "first", read_only: false };
      this.said.push({ welcome: { text: null, version, patches, ...rest } });
    }
    if (!("edit" in message || "undo" in message)) return;
    const { n, more, ...request } = "edit" in message ? message.edit : message.undo;
    const [before, name] = [this.page(), JSON.stringify(request)];
    if (!this.firstCopies.has(name)) {
      const span = (first: string, last: string) =>
        this.hers.slice(this.hers.indexOf(first), this.hers.indexOf(last) + 1);
      const deed =
        "splices" in request
          ? this.place(request.base, request.splices as Splice[])
          : { writes: [], deletes: [], undoes: span(request.first, request.last) };
      this.firstCopies.set(name, this.apply(request.base, deed));
      if ("splices" in request) this.hers.push(this.firstCopies.get(name)!);
    }
    const id = this.firstCopies.get(name)!;
    const own = "undo" in message ? between(this.page(request.base), this.page(id)) : undefined;
    const rest = more ? { rest_omitted: true } : { rest: between(this.page(id), this.page()) };
    const patches = between(before, this.page());
    this.said.push({ change: { n, id, version: this.version, patches, own, ...rest, run: "r", author: "Ana" } });
    if (this.below(2)) this.said.push({ saved: { n } });
  }
}

async function race(seed: number, withUndo: boolean) {
  const below = generator(seed);
  const [peer, script] = [new Peer(below), new Script()];
  script.welcome(spelt(peer.page()), "v0").caret = below(script.screen.length + 1);
  const keys = () => Array.from({ length: 1 + below(2) }, () => "aa "[below(3)]).join("");
  const start = peer.page()[script.caret - 1];
  /** The words that she has typed and not taken back, one for each step of Ctrl-Z. */
  const typed = [""];
  const [up, down] = [() => peer.take(script.sent.shift()!), () => script.session.received(peer.said.splice(0, 1))];
  for (let step = 0; step < 40; step++) {
    const roll = below(20);
    if (roll < 5) {
      const letters = keys();
      typed.push(typed.pop()! + letters);
      await script.type(script.caret, letters);
    } else if (roll < 9) peer.other({ at: below(peer.page().length + 1), insert: keys() });
    else if (roll < 13 && script.sent.length) up();
    else if (roll < 18 && peer.said.length) down();
    else if (roll === 18) {
      [script.sent.length, peer.said] = [0, []];
      script.session.lost();
      script.session.opened();
    } else if (roll === 19 && withUndo && script.session.online && typed.at(-1)) {
      script.session.undo(false);
      typed.splice(-1, 1, "");
      await Promise.resolve();
    }
  }
  while (script.sent.length || peer.said.length) (script.sent.length ? up : down)();
  script.pause();
  const hers = peer.hers.flatMap((id) => peer.deeds.get(id)!.writes).filter((slot) => peer.page().includes(slot));
  return { script, page: peer.page(), hers, typed: typed.join(""), start };
}

test.for([false, true])("her keys stay in their order, and her caret after the last (Ctrl-Z: %s)", async (undo) => {
  for (let seed = 1; seed <= 1500; seed++) {
    const { script, page, hers, typed, start } = await race(seed, undo);
    const shown = spelt(page.filter((slot) => hers.includes(slot)));
    expect([script.screen.toString(), shown], `seed ${seed}`).toEqual([spelt(page), typed]);
    const places = hers.map((slot) => page.indexOf(slot));
    expect(places, `seed ${seed}`).toEqual(places.toSorted((a, b) => a - b));
    // A Ctrl-Z leaves the caret among what others have typed there.
    if (hers.length || !undo) expect(script.caret, `seed ${seed}`).toBe(page.indexOf(hers.at(-1) ?? start!) + 1);
    script.session.close();
  }
});

test("the model's patches lead from any slots to any others", () => {
  const [below, all] = [generator(1), slotsOf("abcdefgh")];
  for (let round = 0; round < 200; round++) {
    const [before, after] = [all.filter(() => below(2)), all.filter(() => below(2))];
    expect(spelt(patched(before, between(before, after)))).toBe(spelt(after));
  }
});
