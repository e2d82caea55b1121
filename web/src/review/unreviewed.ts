// Marks the changes of agents and outsiders that nobody has accepted or taken back.

import type { Range } from "@codemirror/state";
import { Decoration, type EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";
import { path } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { Redline, Run, RunList } from "../api/types";
import { Marks, markSet } from "../editor/marks";
import { local } from "../storage";
import type { LiveDocument } from "../sync/document";
import { Refresher } from "../ui/refresher";
import { creditOf } from "../word/authors";
import { labelOf } from "./cards";
import { isImport } from "./runs";

const KEY = "retract.unreviewed.v1";
/** Of the runs that wait, so many of the newest are marked. */
const MOST_RUNS = 200;

/** A deletion leaves no words to mark, so the character before it shows the gap. */
function marksOf({ run, passages }: Redline): Range<Decoration>[] {
  const [title, ranges] = [`Not yet reviewed: ${labelOf(run)}, by ${creditOf(run)}`, [] as Range<Decoration>[]];
  const mark = (name: string) => Decoration.mark({ class: name, attributes: { title }, run: run.run });
  for (const { at, len, own, review, moved_from } of passages) {
    if (review !== "open") continue;
    const stretches = (typeof moved_from === "number" ? [{ at, len }] : own).filter(({ len }) => len);
    ranges.push(...stretches.map(({ at, len }) => mark("unreviewed").range(at, at + len)));
    if (!stretches.length && at) ranges.push(mark("unreviewed-gap").range(at - 1, at));
  }
  return ranges;
}

export class Unreviewed {
  readonly isShown = signal(local.text(KEY) !== "off");
  private readonly marks = new Marks();
  readonly extension = this.marks.field;
  private view!: EditorView;
  /** The marked runs, each as it was listed then. Their marks follow the text until that differs. */
  private readonly marked = new Map<string, string>();
  private readonly refresher = new Refresher(
    2000,
    () => this.load(),
    () => this.doc.session.isTyping,
  );

  /** `isTyping` says whether a run is known to be a person's. */
  constructor(
    private readonly doc: LiveDocument,
    private readonly isTyping: (run: string) => boolean,
  ) {}

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add((message) => this.hear(message));
    this.refresher.poke();
  }

  stop(): void {
    this.refresher.stop();
  }

  toggle(): void {
    this.isShown.value = !this.isShown.value;
    local.write(KEY, this.isShown.value ? "on" : "off");
    this.keepOnly(() => false);
    this.refresher.poke(true);
  }

  private hear({ welcome, change, revert, attributes }: PeerMessage): void {
    // An acceptance of some passages leaves the run's entry as it was.
    if (welcome ?? revert ?? attributes) for (const run of this.marked.keys()) this.marked.set(run, "");
    if (welcome ?? revert ?? attributes ?? (change && !this.isTyping(change.run))) this.refresher.poke();
  }

  private keepOnly(stays: (run: string) => boolean, add = Decoration.none): void {
    const fresh: Range<Decoration>[] = [];
    add.between(0, Infinity, (from, to, mark) => void fresh.push(mark.range(from, to)));
    const filter = (_from: number, _to: number, { spec }: Decoration) => stays((spec as { run: string }).run);
    this.marks.set(this.view, this.view.state.field(this.marks.field).update({ filter, add: fresh, sort: true }));
    for (const run of this.marked.keys()) if (!stays(run)) this.marked.delete(run);
  }

  private async load(): Promise<boolean> {
    if (!this.isShown.value) return true;
    const { client, route } = this.doc;
    const { runs } = await client.get<RunList>(`${route}/runs`, { waiting: true, limit: MOST_RUNS });
    // Where an agent wrote the whole document, marking it all would hide its later changes.
    const waiting = new Map(runs.filter((run) => !isImport(run)).map((run): [string, Run] => [run.run, run]));
    this.keepOnly((run) => waiting.has(run));
    let isWhole = true;
    for (const [run, { last }] of waiting) {
      if (this.marked.get(run) === last) continue;
      const redline = await client.get<Redline>(route + path`/runs/${run}/passages`, { unit: "utf16" });
      const show = (marks = Decoration.none) => {
        this.keepOnly((other) => other !== run, marks);
        this.marked.set(run, last ?? "");
      };
      const isShown = await this.doc.at(
        [redline.version],
        ([way]) => this.isShown.value && show(markSet(marksOf(redline)).map(way!)),
      );
      isWhole &&= isShown;
    }
    return isWhole;
  }
}
