// A document's runs and reverts, kept current.

import { type Signal, signal } from "@preact/signals";
import { path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { AuthorKind, Redline, Revert, Run } from "../api/types";
import type { LiveDocument } from "../sync/document";
import { notify } from "../ui/notices";
import { Refresher } from "../ui/refresher";

const PAGE = 30;
/** Reading the passages of a larger run only to name its clauses is not worth the transfer. */
const MOST_CHARACTERS = 100_000;
/** An open run that has written nothing for this long may have lost its writer. */
const WORKING_MS = 60_000;

/** The run that holds the text which the document was created with. Any run can have its label, but it took no time. */
export function isImport({ label, started_ms, closed_ms }: Run): boolean {
  return label === "Import" && started_ms === closed_ms;
}

/** The newest entries of a list, as many as the user has asked for. */
export class Feed<Entry> {
  readonly entries = signal<Entry[] | undefined>(undefined);
  readonly hasMore = signal(false);
  readonly refresher = new Refresher(
    1500,
    () => this.load(),
    () => this.doc.session.isTyping,
  );
  private wanted = PAGE;

  constructor(
    private readonly doc: LiveDocument,
    private readonly name: "runs" | "reverts" | "versions",
    private readonly only: { kind?: AuthorKind; keep?: (entry: Entry) => boolean } = {},
  ) {}

  showMore(): void {
    this.wanted *= 2;
    this.refresher.poke(true);
  }

  private async load(): Promise<void> {
    const entries: Entry[] = [];
    let cursor: string | undefined;
    do {
      const query = { limit: Math.min(this.wanted, 1000), cursor, kind: this.only.kind };
      const page = await this.doc.client.get<Record<typeof this.name, Entry[]> & { next: string | null }>(
        `${this.doc.route}/${this.name}`,
        query,
      );
      entries.push(...page[this.name].filter(this.only.keep ?? Boolean));
      cursor = page.next ?? undefined;
    } while (cursor && entries.length < this.wanted);
    [this.entries.value, this.hasMore.value] = [entries, cursor !== undefined];
  }
}

export class Runs {
  /** Apart, because people's typing makes a run a minute, and would soon bury those that a reviewer comes for. */
  readonly agents: Feed<Run>;
  readonly outsiders: Feed<Run>;
  readonly people: Feed<Run>;
  readonly reverts: Feed<Revert>;
  private readonly clauses = new Map<string, Signal<{ edits: number; names: string[] } | undefined>>();
  /** The runs that have lately begun or written. */
  readonly working = signal(new Set<string>());
  private readonly active = new Map<string, number>();
  private readonly watch = setInterval(() => this.noteWorking(), WORKING_MS / 10);
  private readonly kinds = new Map<string, AuthorKind>();
  private readonly naming = new Refresher(
    2000,
    () => this.nameClauses(),
    () => this.doc.session.isTyping,
  );

  constructor(
    private readonly doc: LiveDocument,
    private readonly me: string,
  ) {
    this.agents = new Feed<Run>(doc, "runs", { kind: "agent", keep: (run) => run.edits > 0 });
    this.outsiders = new Feed<Run>(doc, "runs", { kind: "outside" });
    this.people = new Feed<Run>(doc, "runs", { keep: (run) => run.edits > 0 && run.kind !== "agent" && !run.outside });
    this.reverts = new Feed(doc, "reverts");
    for (const feed of [this.agents, this.outsiders, this.people])
      feed.entries.subscribe((runs) => runs && (this.naming.poke(), this.noteWorking()));
    doc.onMessage.add((message) => this.hear(message));
    this.reload();
  }

  private get feeds() {
    return [this.agents, this.outsiders, this.people, this.reverts];
  }

  private get all(): Run[] {
    return [this.agents, this.outsiders, this.people].flatMap(({ entries }) => entries.value ?? []);
  }

  private reload(): void {
    for (const { refresher } of this.feeds) refresher.poke(true);
  }

  stop(): void {
    for (const { refresher } of this.feeds) refresher.stop();
    this.naming.stop();
    clearInterval(this.watch);
  }

  private noteWorking(): void {
    const isLately = (time = 0) => Date.now() - time < WORKING_MS;
    for (const [run, time] of this.active) if (!isLately(time)) this.active.delete(run);
    const now = this.all.filter(({ run, open, started_ms }) => open && (isLately(started_ms) || this.active.has(run)));
    if (now.map(({ run }) => run).join() !== [...this.working.peek()].join())
      this.working.value = new Set(now.map(({ run }) => run));
  }

  find(id: string): Run | undefined {
    return this.all.find(({ run }) => run === id);
  }

  /** The clauses that a run touches. Each run has a signal of its own, so that naming them draws only its card. */
  clausesOf(run: string) {
    if (!this.clauses.has(run)) this.clauses.set(run, signal());
    return this.clauses.get(run)!;
  }

  kindOf(run: string): AuthorKind | undefined {
    return this.kinds.get(run) ?? this.find(run)?.kind;
  }

  private hear({ welcome, change, run, revert, attributes }: PeerMessage): void {
    if (welcome ?? revert ?? attributes) this.reload();
    if (change?.patches.length) this.active.set(change.run, Date.now());
    const kind = change && this.kindOf(change.run);
    if (change && kind !== "agent") this.people.refresher.poke();
    if (change && (!kind || kind === "agent")) this.agents.refresher.poke();
    if (!run) return;
    if (run.open) this.kinds.set(run.run, run.kind);
    else this.kinds.delete(run.run);
    const reviewer = run.reverted_by.at(-1)?.author;
    if (
      run.author === this.me &&
      !run.outside &&
      run.reverted &&
      reviewer !== this.me &&
      !this.find(run.run)?.reverted
    ) {
      notify(`${reviewer} took back some of your typing. History has the details, and Undo.`);
    }
  }

  private async nameClauses(): Promise<void> {
    for (const info of this.all) {
      const { run, edits, inserted, deleted, open, automatic } = info;
      // Every viewer would otherwise read the passages of every typist, all the time.
      if ((open && automatic) || isImport(info)) continue;
      if (this.clausesOf(run).value?.edits === edits || inserted + deleted > MOST_CHARACTERS) continue;
      const { passages } = await this.doc.client.get<Redline>(this.doc.route + path`/runs/${run}/passages`);
      const names = [
        ...new Set(passages.flatMap(({ clause }) => (clause ? [clause.replace(/^(\d+)\.[\d.]+$/, "$1")] : []))),
      ];
      this.clausesOf(run).value = { edits, names };
    }
  }
}
