// A paste of what another tab has just cut. It waits until this tab shows the cut, since it would otherwise be a copy.

import type { Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { LEAST_CUT } from "../sync/moves";
import type { LiveDocument } from "../sync/document";
import { warn } from "../ui/notices";

/** Words, unlike a Word file's objects, can be copied instead. */
const PATIENCE_MS = 5000;

/** What to wait for, and then the text to paste, if any. */
export type Awaited = () => Promise<string | undefined>;

/** `awaited` is asked about each paste. What is typed at its place meanwhile comes after it. */
export function awaitedPaste(
  { sharedCut }: LiveDocument,
  awaited: (text: string, view: EditorView) => Awaited | undefined,
): Extension {
  const waiting = new Set<{ from: number; to: number }>();
  const pasteLater = async (view: EditorView, wait: Awaited) => {
    const place = { from: view.state.selection.main.from, to: view.state.selection.main.to };
    waiting.add(place);
    const insert = await wait();
    waiting.delete(place);
    if (insert === undefined || !view.dom.isConnected || view.state.readOnly)
      return warn(
        "Nothing was pasted, because the cut in your other tab had not arrived. Paste again once both are saved.",
      );
    const { main } = view.state.selection;
    const selection =
      main.from === place.from && main.to === place.to ? { anchor: main.from + insert.length } : undefined;
    view.dispatch({ changes: { ...place, insert }, selection, userEvent: "input.paste", scrollIntoView: true });
    sharedCut.tell();
  };
  return [
    EditorView.domEventHandlers({
      paste({ clipboardData }, view) {
        const text = (clipboardData?.getData("text/plain") ?? "").replace(/\r\n?/g, "\n");
        const wait = view.state.readOnly ? undefined : awaited(text, view);
        if (wait) void pasteLater(view, wait);
        return wait !== undefined;
      },
    }),
    EditorView.updateListener.of(({ changes }) => {
      for (const place of waiting) {
        // A selection that has been edited is no longer what its user meant to replace.
        let isEdited = false;
        changes.iterChangedRanges((from, to) => (isEdited ||= from < place.to && to >= place.from));
        const from = changes.mapPos(place.from, -1);
        Object.assign(place, { from, to: isEdited ? from : changes.mapPos(place.to, -1) });
      }
    }),
  ];
}

/** For words that another tab has cut and this one still shows. */
export function awaitedWords({ sharedCut }: LiveDocument, text: string, { state }: EditorView): Awaited | undefined {
  const { mark, isAnothers } = sharedCut.unpasted ?? {};
  const bare = (words: string) => words.replace(/[\r*_~]/g, "");
  const words = isAnothers ? bare(text).trim() : "";
  // A copy has at most a few marks and line ends more or less than its cut.
  const fits = words.length >= LEAST_CUT && Math.abs(parseInt(mark!) - text.length) <= 10 + text.split("\n").length;
  if (!fits || !bare(state.sliceDoc()).includes(words)) return undefined;
  return async () => {
    if (await sharedCut.take(mark!, PATIENCE_MS)) return text;
    warn(
      "The cut in your other tab had not arrived, so this is a copy. A revert of its words' writer will not remove them.",
    );
    return text;
  };
}
