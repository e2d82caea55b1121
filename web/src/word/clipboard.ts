// The clipboard has each object as the words that it shows. The paste of a cut gets the objects back, and so moves them.

import type { EditorState, Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { type Awaited, awaitedPaste, awaitedWords } from "../editor/awaitedPaste";
import { local } from "../storage";
import { OBJECT } from "../sync/changes";
import { isMarkOf, markOf } from "../sync/cuts";
import type { LiveDocument } from "../sync/document";
import { notify } from "../ui/notices";
import { isNoteMark, shownIn } from "./inline";

/** XML has no way to write these. Word's own copies have a line break as U+000B. */
const UNWRITABLE = /[\0-\x08\x0B-\x1F\uFFFC\uFFFE\uFFFF]/g;
const KEY = "retract.clipboard.v1";

/** The last copy or cut that had objects. It outlasts a reload, and so holds no words. */
interface Clip {
  /** Marks the text on the clipboard. */
  mark: string;
  /** Where in that each object's words begin and end. */
  objects: [from: number, to: number, isNoteMark?: boolean][];
}

let clip: Clip | undefined;

function copied(state: EditorState, from: number, text: string): string {
  const objects: Clip["objects"] = [];
  // An image alone would leave the clipboard empty.
  const isWordless = !shownIn(state, from, from + text.length);
  let growth = 0;
  const shown = text.replaceAll(OBJECT, (_object, at: number) => {
    const words = isWordless ? OBJECT : shownIn(state, from + at, from + at + 1);
    objects.push([at + growth, at + growth + words.length, isNoteMark(state, from + at)]);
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

/** The text of the cut that `mark` marks, if that is what the clipboard holds. */
function cutText(shown: string, { objects }: Clip, mark: string): string | undefined {
  const text = objects.reduceRight((text, [from, to]) => text.slice(0, from) + OBJECT + text.slice(to), shown);
  const [, lead, core, tail] = /^(\n*)([^]*[^\n])(\n*)$/.exec(text)!;
  // The line ends around it may be those of cells, which stayed. With nothing selected, a cut takes its line's end too.
  const upTo = (most: number) => Array.from({ length: most + 1 }, (_, count) => "\n".repeat(most - count));
  const forms = upTo(lead!.length).flatMap((before) => upTo(tail!.length + 1).map((after) => before + core! + after));
  return forms.find((it) => isMarkOf(mark, it));
}

function withoutNoteMarks(shown: string, { objects }: Clip): string {
  return objects.reduceRight(
    (text, [from, to, isMark]) => (isMark ? text.slice(0, from) + text.slice(to) : text),
    shown,
  );
}

export function pasting(doc: LiveDocument): Extension {
  const { sharedCut } = doc;
  let lacksObjects = false;
  const read = (text: string) => {
    const [own, { unpasted }] = [[local.read<Clip>(KEY), clip].find((it) => it?.mark === markOf(text)), sharedCut];
    const cut = own && unpasted && cutText(text, own, unpasted.mark);
    return { own, cut, awaits: cut && unpasted.isAnothers ? unpasted.mark : undefined };
  };
  const pasted = (text: string) => {
    const { own, cut, awaits } = read(text);
    lacksObjects = own !== undefined && (!cut || awaits !== undefined);
    if (cut && !awaits) return cut;
    return (own ? withoutNoteMarks(text, own) : text).replaceAll("\v", "\u2028").replace(UNWRITABLE, "");
  };
  const awaited = (text: string, view: EditorView): Awaited | undefined => {
    const mark = read(text).awaits;
    if (mark) return async () => ((await sharedCut.take(mark)) ? pasted(text) : undefined);
    const wait = awaitedWords(doc, text, view);
    return wait && (() => wait().then(() => pasted(text)));
  };
  return [
    awaitedPaste(doc, awaited),
    EditorView.clipboardInputFilter.of((text) => pasted(text.replace(/\r\n?/g, "\n"))),
    EditorView.updateListener.of(({ transactions }) => {
      if (lacksObjects && transactions.some((tr) => tr.isUserEvent("input.paste")))
        notify("That copy has only the words. Its notes, references and images were not copied.");
    }),
  ];
}
