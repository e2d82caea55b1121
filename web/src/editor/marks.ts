// Sets of decorations that are replaced from outside and follow the text in between.

import { type Range, StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, WidgetType } from "@codemirror/view";

export class Marks {
  private readonly replace = StateEffect.define<DecorationSet>();
  readonly field = StateField.define<DecorationSet>({
    create: () => Decoration.none,
    update: (marks, tr) => tr.effects.find((effect) => effect.is(this.replace))?.value ?? marks.map(tr.changes),
    provide: (field) => EditorView.decorations.from(field),
  });

  set(view: EditorView, marks: DecorationSet): void {
    if (marks.size || view.state.field(this.field).size) view.dispatch({ effects: this.replace.of(marks) });
  }
}

export function markSet(ranges: Range<Decoration>[]): DecorationSet {
  return Decoration.set(ranges, true);
}

/** Words on the page that are not in the text: struck ones, restored ones, or a label. */
export class Words extends WidgetType {
  constructor(
    private readonly tag: "del" | "ins" | "span",
    private readonly className: string,
    private readonly text: string,
  ) {
    super();
  }

  override eq(other: Words): boolean {
    return other.text === this.text && other.className === this.className;
  }

  override get lineBreaks(): number {
    return this.text.split("\n").length - 1;
  }

  override ignoreEvent(): boolean {
    return false;
  }

  toDOM(): HTMLElement {
    return Object.assign(document.createElement(this.tag), { className: this.className, textContent: this.text });
  }
}
