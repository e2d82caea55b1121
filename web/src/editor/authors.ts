// Who wrote which text: colour by author, and the way from an agent's words to its run.

import { type Extension, StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, keymap, showTooltip, type Tooltip } from "@codemirror/view";
import { signal } from "@preact/signals";
import type { Authorship, Writer } from "../api/types";
import type { LiveDocument } from "../sync/document";
import { hueOf } from "../ui/format";
import { Refresher } from "../ui/refresher";
import { creditOf } from "../word/authors";
import { Marks, markSet } from "./marks";

const colours = new Marks();
const setChip = StateEffect.define<Tooltip>();
const chip = StateField.define<Tooltip | null>({
  create: () => null,
  update(shown, tr) {
    const fresh = tr.effects.find((effect) => effect.is(setChip))?.value;
    if (fresh || tr.selection) return fresh ?? null;
    return shown && tr.docChanged ? { ...shown, pos: tr.changes.mapPos(shown.pos) } : shown;
  },
  provide: (field) => showTooltip.from(field),
});

function stretchesOf({ stretches, writers }: Authorship): DecorationSet {
  const marks = writers.map((writer) =>
    Decoration.mark({ class: `by-author ${hueOf(creditOf(writer))}`, attributes: { title: creditOf(writer) }, writer }),
  );
  let at = 0;
  return markSet(stretches.filter(({ len }) => len).map(({ len, writer }) => marks[writer]!.range(at, (at += len))));
}

export class Authors {
  readonly coloured = signal(false);
  /** The authors of the present text, while it is coloured. */
  readonly legend = signal<string[]>([]);
  readonly extension: Extension = [
    colours.field,
    chip,
    EditorView.domEventHandlers({ click: () => void this.offerRun().catch(() => undefined) }),
    keymap.of([{ key: "Mod-Alt-r", run: () => (void this.reviewAtCaret().catch(() => undefined), true) }]),
  ];
  private view!: EditorView;
  private readonly colouring = new Refresher(700, () => this.colour());

  /** `offer` gives the words on the button over a run's text, or nothing if no button should show. */
  constructor(
    private readonly doc: LiveDocument,
    private readonly runs: { offer(writer: Writer): string | undefined; select(run: string): void },
  ) {}

  start(view: EditorView): void {
    this.view = view;
    this.doc.onMessage.add(
      ({ change, welcome }) => (change ?? welcome) && this.coloured.value && this.colouring.poke(),
    );
  }

  stop(): void {
    this.colouring.stop();
  }

  toggle(): void {
    this.coloured.value = !this.coloured.value;
    if (this.coloured.value) this.colouring.poke(true);
    else colours.set(this.view, Decoration.none);
  }

  private async read(use: (stretches: DecorationSet, writers: Writer[]) => void): Promise<boolean> {
    const reply = await this.doc.client.get<Authorship>(`${this.doc.route}/authorship`, { unit: "utf16" });
    return this.doc.at([reply.version], ([way]) => use(stretchesOf(reply).map(way!), reply.writers));
  }

  private colour(): Promise<boolean> {
    return this.read((stretches, writers) => {
      if (this.coloured.value) colours.set(this.view, stretches);
      this.legend.value = [...new Set(writers.map(creditOf))];
    });
  }

  /** At the edge between two writers, an agent is the one that a reviewer means. */
  private async writerAtCaret(): Promise<Writer | undefined> {
    let found: Writer | undefined;
    await this.read((stretches) => {
      const { head } = this.view.state.selection.main;
      stretches.between(head, head, (_from, _to, { spec }) => {
        if (found?.kind !== "agent") found = (spec as { writer: Writer }).writer;
      });
    });
    return found;
  }

  private async reviewAtCaret(): Promise<void> {
    const writer = await this.writerAtCaret();
    if (writer) this.runs.select(writer.run);
  }

  private async offerRun(): Promise<void> {
    let moved = !this.view.state.selection.main.empty;
    const typed = () => (moved = true);
    this.view.contentDOM.addEventListener("keydown", typed, { once: true });
    const writer = moved ? undefined : await this.writerAtCaret();
    this.view.contentDOM.removeEventListener("keydown", typed);
    const label = writer && this.runs.offer(writer);
    if (!writer || !label || moved) return;
    const create = () => {
      const dom = Object.assign(document.createElement("button"), { className: "run-chip", textContent: label });
      dom.onclick = () => {
        this.view.dispatch({ selection: this.view.state.selection });
        this.runs.select(writer.run);
      };
      return { dom, offset: { x: 0, y: 4 } };
    };
    this.view.dispatch({ effects: setChip.of({ pos: this.view.state.selection.main.head, above: true, create }) });
  }
}
