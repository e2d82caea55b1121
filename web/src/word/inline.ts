// Draws the format of words, objects and line breaks, and knows what an object shows and which text is locked.

import { type EditorState, type Range, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, MatchDecorator, ViewPlugin } from "@codemirror/view";
import type { Embedded, Format, Paragraph } from "../api/types";
import { Words } from "../editor/marks";
import { OBJECT } from "../sync/changes";
import { extentOf, told } from "./paragraphs";

const STYLES = ["bold", "italic", "underline", "hidden", "struck", "raised", "lowered", "highlighted"] as const;
const NAMES: Partial<Record<Embedded["kind"], string>> = {
  contents: "Contents",
  image: "Image",
  text_box: "Text box",
  equation: "Equation",
  page_break: "Page break",
  other: "Object",
};

const locked = Decoration.mark({ class: "word-locked", attributes: { title: "Locked in the Word file" } });

function styled(format: Format): Decoration {
  const styles = STYLES.filter((style) => format[style]).map((style) => `word-${style}`);
  return Decoration.mark({
    class: styles.join(" "),
    inclusiveEnd: true,
    attributes: format.hidden ? { title: "Hidden text" } : {},
  });
}

function drawn({ kind, shown }: Embedded): Decoration {
  const name = NAMES[kind];
  const text = name && shown ? `${name}: ${shown}` : (name ?? shown);
  const object = Decoration.replace({
    widget: new Words("span", `word-object ${name ? "word-named " : ""}word-${kind}`, text || "…"),
    shown,
    isMark: kind === "footnote" || kind === "endnote" || kind === "note_number",
  });
  // So a mark that ends with the object, as a match of Find may, takes it in.
  return Object.assign(object, { endSide: locked.endSide });
}

function rangesOf(paragraph: Paragraph): Range<Decoration>[] {
  return [
    ...paragraph.formats.flatMap((format) =>
      format.len ? styled(format).range(format.at, format.at + format.len) : [],
    ),
    ...paragraph.locked.flatMap(({ at, len }) => (len ? locked.range(at, at + len) : [])),
    ...paragraph.objects.map((object) => drawn(object).range(object.at, object.at + 1)),
  ];
}

const marks = StateField.define<DecorationSet>({
  create: () => Decoration.none,
  update(set, { changes, effects }) {
    set = set.map(changes);
    for (const { value } of effects.filter((effect) => effect.is(told))) {
      const add: Range<Decoration>[] = [];
      const fresh = Decoration.set(value.paragraphs.flatMap(rangesOf), true).map(value.way);
      fresh.between(0, value.way.newLength, (from, to, decoration) => void add.push(decoration.range(from, to)));
      set = set.update({ ...extentOf(value), add, sort: true });
    }
    return set;
  },
  provide: (field) => EditorView.decorations.from(field),
});

const breaks = new MatchDecorator({
  regexp: /\u2028/g,
  decoration: Decoration.replace({ widget: new Words("span", "word-break", "\n") }),
});
const lineBreaks = ViewPlugin.define(
  (view) => ({
    set: breaks.createDeco(view),
    update(update) {
      this.set = breaks.updateDeco(update, this.set);
    },
  }),
  { decorations: ({ set }) => set },
);

export const inline = [marks, lineBreaks];

/** A stretch with each object as the words that it shows. */
export function shownIn(state: EditorState, from: number, to: number): string {
  const shown = new Map<number, string>();
  state
    .field(marks, false)
    ?.between(
      from,
      to,
      (at, _to, { spec }: { spec: { shown?: string } }) => void (spec.shown && shown.set(at, spec.shown)),
    );
  return state.sliceDoc(from, to).replaceAll(OBJECT, (_object, index: number) => shown.get(from + index) ?? "");
}

/** Whether an object is the mark of a note, whose number means nothing without that. */
export function isNoteMark(state: EditorState, at: number): boolean {
  let found = false;
  state.field(marks, false)?.between(at, at + 1, (from, _to, { spec }: { spec: { isMark?: boolean } }) => {
    found ||= from === at && spec.isMark === true;
  });
  return found;
}

/** Whether a change would delete locked text, or write inside it. */
export function isLocked(state: EditorState, from: number, to: number): boolean {
  let found = false;
  state.field(marks).between(from, to, (start, end, decoration) => {
    const isLine = start === from && state.sliceDoc(end - 1, end) === "\n";
    found ||= decoration === locked && from < end && (start < to || isLine);
  });
  return found;
}
