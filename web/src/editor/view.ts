// The page: CodeMirror set up for contracts, and bound to a live document.

import { standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import {
  Annotation,
  type ChangeSet,
  EditorSelection,
  EditorState,
  type Extension,
  StateField,
  type Text,
  Transaction,
} from "@codemirror/state";
import { type Command, EditorView, keymap, placeholder, type ViewUpdate } from "@codemirror/view";
import type { LiveDocument } from "../sync/document";
import { notify } from "../ui/notices";
import { FindPanel } from "./find";
import { lineEnds } from "./lineEnds";
import { markdown } from "./markdown";
import { dispatchSteadily } from "./steady";

const fromPeer = Annotation.define<boolean>();
const lastTyped = StateField.define<number>({
  create: () => 0,
  update: (time, tr) => (tr.docChanged && !tr.annotation(fromPeer) ? tr.annotation(Transaction.time)! : time),
});
/** For this long after a key, the user is taken to be looking at the caret. */
const STEADY_MS = 3000;

/** What the live page and a past version have in common. */
function page(label: string): Extension {
  return [
    lineEnds,
    markdown,
    search({
      createPanel: (view) => new FindPanel(view),
      scrollToMatch: (range) => EditorView.scrollIntoView(range, { y: "center" }),
    }),
    keymap.of([...searchKeymap.filter(({ key }) => key !== "Mod-d" && key !== "Mod-Shift-l"), ...standardKeymap]),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": label, spellcheck: "true", tabindex: "0" }),
  ];
}

/** Puts a marker on both sides of the selection, or takes it off. */
function wrap(marker: string): Command {
  return (view) => {
    const { state } = view;
    if (state.readOnly) return true;
    const { from, to } = state.selection.main;
    const size = marker.length;
    const wrapped =
      from >= size && state.sliceDoc(from - size, from) + state.sliceDoc(to, to + size) === marker + marker;
    const changes = wrapped
      ? [
          { from: from - size, to: from },
          { from: to, to: to + size },
        ]
      : [
          { from, insert: marker },
          { from: to, insert: marker },
        ];
    const shift = wrapped ? -size : size;
    view.dispatch({ changes, selection: EditorSelection.range(from + shift, to + shift), userEvent: "format" });
    return true;
  };
}

/** Plain breaks only: the stock command also trims spaces and indents, which would be edits that nobody made. */
const newLine: Command = (view) => {
  if (!view.state.readOnly)
    view.dispatch(view.state.replaceSelection("\n"), { scrollIntoView: true, userEvent: "input" });
  return true;
};

function ownUndo(doc: LiveDocument): Extension {
  const undo = (redo: boolean) => (view: EditorView) => {
    if (!view.state.readOnly && doc.session.undo(redo) === "offline") {
      notify(`That typing is already with the peers, so ${redo ? "redoing" : "undoing"} it needs a connection.`);
    }
    return true;
  };
  return [
    keymap.of([
      { key: "Mod-z", run: undo(false) },
      { key: "Mod-Shift-z", run: undo(true) },
      { key: "Mod-y", run: undo(true) },
    ]),
    EditorView.domEventHandlers({
      beforeinput: ({ inputType }, view) => inputType.startsWith("history") && undo(inputType === "historyRedo")(view),
    }),
  ];
}

/** Rewriting the line under an input method makes the browser commit a half-composed word, so others wait for it. */
function shieldComposition({ session }: LiveDocument): Extension {
  const release = (_event: Event, view: EditorView) =>
    void setTimeout(() => session.hold(view.hasFocus && view.compositionStarted), 50);
  return EditorView.domEventObservers({
    compositionstart: () => session.hold(true),
    compositionend: release,
    blur: release,
  });
}

function sendTyping(doc: LiveDocument, update: ViewUpdate): void {
  for (const tr of update.transactions) {
    if (!tr.docChanged || tr.annotation(fromPeer)) continue;
    const alone = ["input.paste", "input.drop", "input.replace", "delete.cut", "move", "format"].some((kind) =>
      tr.isUserEvent(kind),
    );
    doc.session.type(tr.changes, alone);
  }
}

/** Others' changes leave still the line that is being typed, or else the top one. Ctrl-Z goes to its place. */
function showChanges(view: EditorView, changes: ChangeSet, own: boolean): void {
  const spec = { changes, annotations: fromPeer.of(true), filter: false };
  if (!own) return dispatchSteadily(view, spec, Date.now() - view.state.field(lastTyped) < STEADY_MS);
  let selection: { anchor: number } | undefined;
  changes.iterChangedRanges((_from, _to, _start, anchor) => (selection = { anchor }));
  view.dispatch({ ...spec, selection, scrollIntoView: true });
}

export function liveView(doc: LiveDocument, extensions: Extension): EditorView {
  const view = new EditorView({
    doc: doc.session.text,
    extensions: [
      keymap.of([
        { key: "Enter", run: newLine, shift: newLine },
        { key: "Mod-b", run: wrap("**") },
        { key: "Mod-i", run: wrap("_") },
      ]),
      lastTyped,
      ownUndo(doc),
      shieldComposition(doc),
      page("Document text"),
      placeholder("Start typing, or paste a contract. Markdown is styled as you go."),
      EditorView.updateListener.of((update) => sendTyping(doc, update)),
      extensions,
    ],
  });
  doc.onChange.add((changes, own) => showChanges(view, changes, own));
  return view;
}

export function pastView(text: Text, parent: Element): EditorView {
  return new EditorView({ doc: text, parent, extensions: [page("Earlier text"), EditorState.readOnly.of(true)] });
}

export function reveal(view: EditorView, at: number, y: "start" | "center"): void {
  const anchor = Math.min(at, view.state.doc.length);
  view.dispatch({ selection: { anchor }, effects: EditorView.scrollIntoView(anchor, { y, yMargin: 40 }) });
}
