// The clipboard has each object as the words that it shows. The paste of a cut gets the objects back, and so moves them.

import type { EditorState, Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { local } from "../storage";
import { OBJECT } from "../sync/changes";
import type { LiveDocument } from "../sync/document";
import { markOf } from "../sync/outbox";
import { notify } from "../ui/notices";
import { shownIn } from "./inline";

/** XML has no way to write these. Word's own copies have a line break as U+000B. */
const UNWRITABLE = /[\0-\x08\x0B-\x1F\uFFFC\uFFFE\uFFFF]/g;
const KEY = "retract.clipboard.v1";

/** The last copy or cut that had objects. It outlasts a reload, and so holds no words. */
interface Clip {
  /** Marks the text on the clipboard. */
  mark: string;
  /** Where in that each object's words begin and end. */
  objects: [from: number, to: number][];
}

let clip: Clip | undefined;

function copied(state: EditorState, from: number, text: string): string {
  const objects: Clip["objects"] = [];
  // An image alone would leave the clipboard empty.
  const isWordless = !shownIn(state, from, from + text.length);
  let growth = 0;
  const shown = text.replaceAll(OBJECT, (_object, at: number) => {
    const words = isWordless ? OBJECT : shownIn(state, from + at, from + at + 1);
    objects.push([at + growth, at + growth + words.length]);
    growth += words.length - 1;
    return words;
  });
  if (objects.length) local.write(KEY, JSON.stringify((clip = { mark: markOf(shown), objects })));
  return shown;
}

export const copying: Extension = EditorView.clipboardOutputFilter.of((text, state) => {
  const { main } = state.selection;
  const { from, to } = main.empty ? state.doc.lineAt(main.head) : main;
  return text === state.sliceDoc(from, to) ? copied(state, from, text) : text;
});

/** The text of the cut that `unpasted` marks, if that is what the clipboard holds. */
function cutText(shown: string, { objects }: Clip, unpasted?: string): string | undefined {
  const text = objects.reduceRight((text, [from, to]) => text.slice(0, from) + OBJECT + text.slice(to), shown);
  // With nothing selected, a cut takes its line's end too.
  return [text, `${text}\n`].find((it) => markOf(it) === unpasted);
}

export function pasting({ session }: LiveDocument): Extension {
  let lacksObjects = false;
  return [
    EditorView.clipboardInputFilter.of((text) => {
      const own = [clip, local.read<Clip>(KEY)].find((it) => it?.mark === markOf(text));
      const cut = own && cutText(text, own, session.history.unpasted);
      lacksObjects = own !== undefined && !cut;
      return cut ?? text.replaceAll("\v", "\u2028").replace(UNWRITABLE, "");
    }),
    EditorView.updateListener.of(({ transactions }) => {
      if (lacksObjects && transactions.some((tr) => tr.isUserEvent("input.paste")))
        notify("That copy has only the words. Its notes, references and images were not copied.");
    }),
  ];
}
