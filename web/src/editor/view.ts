// The page: CodeMirror set up for contracts, and bound to a live document.

import { deleteCharBackwardStrict, standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import {
  Annotation,
  ChangeSet,
  EditorState,
  type Extension,
  StateEffect,
  StateField,
  type Text,
  Transaction,
} from "@codemirror/state";
import { type Command, EditorView, keymap, placeholder, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import type { LiveDocument } from "../sync/document";
import { type Follow, LEAST_CUT } from "../sync/moves";
import type { Screen } from "../sync/screen";
import { notify } from "../ui/notices";
import { blocks } from "../word/blocks";
import { copying, pasting } from "../word/clipboard";
import { editing } from "../word/editing";
import { inline } from "../word/inline";
import { known } from "../word/paragraphs";
import { awaitedPaste, awaitedWords } from "./awaitedPaste";
import { bookmarked } from "./bookmark";
import { carriedCaret, carrySelection, lineAbove, shieldDrag } from "./carry";
import { FindPanel, UNDO_SCOPE } from "./find";
import { withinLimits } from "./limit";
import { lineEnds } from "./lineEnds";
import { bordersAndPairing } from "./markup/borders";
import { composing } from "./markup/composing";
import { display } from "./markup/display";
import { formatKeys } from "./markup/format";
import { besideCaret } from "./markup/pairing";
import { places } from "./markup/places";
import { MEND } from "./markup/racing";
import { rowKeys } from "./markup/tableRows";
import { tableKeys } from "./markup/tables";
import { mendStep } from "./markup/undoing";
import { lentBars, mendRows } from "./markup/undoneRows";
import { paragraphs } from "./paragraphs";
import { richPaste } from "./paste";
import { pasteBack } from "./pasteBack";
import { dispatchSteadily } from "./steady";
import { TableView } from "./tableView";

const fromPeer = Annotation.define<boolean>();
/** On a change from the peer: it is the user's own Ctrl-Z or redo. */
const ownStep = Annotation.define<boolean>();
const lastTyped = StateField.define<number>({
  create: () => 0,
  update: (time, tr) => (tr.docChanged && !tr.annotation(fromPeer) ? tr.annotation(Transaction.time)! : time),
});
const undoAsked = StateEffect.define();
/** The user has neither typed nor moved the caret since Ctrl-Z, so its answer may move the caret. */
const awaitingUndo = StateField.define<boolean>({
  create: () => false,
  update: (awaiting, tr) =>
    tr.effects.some((effect) => effect.is(undoAsked)) ||
    (awaiting && (tr.annotation(fromPeer) ?? !(tr.docChanged || tr.selection))),
});
/** For this long after a key, the user is taken to be looking at the caret. */
const STEADY_MS = 3000;
/** Each of these is a request and an undo step of its own, so that the peer can see two of them as a move. */
const ALONE = ["input.paste", "input.drop", "input.replace", "delete.cut", "move", "format"];

/** What the live page and a past version have in common. */
function page(label: string, { isWord, isMarkdown }: LiveDocument): Extension {
  return [
    // Filters of transactions run from the last to the first, and those of the clipboard from the first.
    isWord ? [known, blocks, inline, copying, lineEnds] : isMarkdown ? [places, lineEnds, display] : lineEnds,
    search({
      createPanel: (view) => new FindPanel(view),
      scrollToMatch: (range) => EditorView.scrollIntoView(range, { y: "center" }),
    }),
    keymap.of([...searchKeymap.filter(({ key }) => key !== "Mod-d" && key !== "Mod-Shift-l"), ...standardKeymap]),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": label, spellcheck: "true", tabindex: "0" }),
  ];
}

/** Plain breaks only: the stock command also trims spaces and indents, which would be edits that nobody made. */
const newLine: Command = (view) => {
  const { state } = view;
  if (!state.readOnly)
    view.dispatch(lineAbove(state) ?? state.replaceSelection("\n"), { scrollIntoView: true, userEvent: "input" });
  return true;
};

function ownUndo(doc: LiveDocument): Extension {
  const undo = (redo: boolean) => (view: EditorView) => {
    if (view.state.readOnly) return true;
    view.dispatch({ effects: undoAsked.of(null) });
    const outcome = doc.session.undo(redo);
    if (outcome === "offline") {
      notify(`That typing is already with the peers, so ${redo ? "redoing" : "undoing"} it needs a connection.`);
    } else if (typeof outcome === "number") {
      // At once, so that the next keys land in the same place however long the answer takes.
      view.dispatch({
        selection: { anchor: Math.min(outcome, view.state.doc.length) },
        scrollIntoView: true,
        effects: undoAsked.of(null),
      });
    }
    return true;
  };
  const scope = `editor ${UNDO_SCOPE}`;
  return [
    keymap.of([
      { key: "Mod-z", run: undo(false), scope },
      { key: "Mod-Shift-z", run: undo(true), scope },
      { key: "Mod-y", run: undo(true), scope },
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

function sendTyping(screen: Screen, update: ViewUpdate): void {
  for (const tr of update.transactions) {
    if (!tr.docChanged || tr.annotation(fromPeer)) continue;
    const isCut = tr.isUserEvent("delete.selection") && tr.changes.length - tr.changes.newLength >= LEAST_CUT;
    const alone = isCut || ALONE.some((kind) => tr.isUserEvent(kind));
    const { head: from } = tr.startState.selection.main;
    const caret = tr.annotation(besideCaret) ? { from, to: tr.newSelection.main.head } : undefined;
    screen.type(tr.changes, {
      alone,
      isCut: tr.isUserEvent("delete.cut"),
      isMend: tr.isUserEvent(MEND),
      isPartOfUndo: tr.isUserEvent(`${MEND}.step`),
      caret,
    });
  }
}

/** Others' changes leave still the line that is being typed, or else the top one. Ctrl-Z goes to its place. */
function showChanges(view: EditorView, changes: ChangeSet, own: boolean, follow?: Follow): void {
  const { state } = view;
  const spec = {
    changes,
    annotations: [fromPeer.of(true), ownStep.of(own)],
    filter: false,
    ...carrySelection(state, changes, follow),
  };
  if (!own || !state.field(awaitingUndo))
    return dispatchSteadily(view, spec, Date.now() - state.field(lastTyped) < STEADY_MS);
  // Others' changes may have come with the answer, so the nearest is taken.
  const { head } = state.selection.main;
  let nearest = { anchor: changes.mapPos(head), distance: Infinity };
  changes.iterChangedRanges((from, to, _start, anchor) => {
    const distance = Math.max(0, from - head, head - to);
    if (distance <= nearest.distance) nearest = { anchor, distance };
  });
  view.dispatch({ ...spec, selection: { anchor: nearest.anchor }, scrollIntoView: true });
}

/** The session is in the middle of an answer, and may bring others' changes with it. */
function mendSoon(view: EditorView, { onChange }: LiveDocument, step: object, changes: ChangeSet, before: Text): void {
  let since = ChangeSet.empty(changes.newLength);
  const follow = (more: ChangeSet) => void (more !== changes && (since = since.compose(more)));
  onChange.add(follow);
  queueMicrotask(() => {
    if (!onChange.delete(follow)) return;
    mendStep(view, step, changes, before, since.compose(mendRows(view, step, changes, before, since)));
  });
}

export function liveView(doc: LiveDocument, extensions: Extension): EditorView {
  const screen = doc.screen!;
  const { text } = screen;
  const view = new TableView({
    doc: text,
    ...bookmarked(doc.id, text),
    extensions: [
      keymap.of([
        ...(doc.isMarkdown ? [...formatKeys, ...tableKeys, ...rowKeys] : []),
        { key: "Enter", run: newLine, shift: doc.isWord ? undefined : newLine },
        // The stock command takes two spaces at once from the start of a line.
        { key: "Backspace", run: deleteCharBackwardStrict, shift: deleteCharBackwardStrict },
      ]),
      lastTyped,
      awaitingUndo,
      carriedCaret,
      pasteBack,
      doc.isWord ? [] : awaitedPaste(doc, (text, view) => awaitedWords(doc, text, view)),
      doc.isWord
        ? [withinLimits, editing, pasting(doc)]
        : doc.isMarkdown
          ? [richPaste, withinLimits, bordersAndPairing, composing, lentBars]
          : withinLimits,
      ownUndo(doc),
      shieldComposition(doc),
      shieldDrag(doc.session),
      page("Document text", doc),
      paragraphs(doc),
      placeholder("Start typing, or paste a contract. Markdown is styled as you go."),
      EditorView.updateListener.of((update) => sendTyping(screen, update)),
      ViewPlugin.define(() => ({ destroy: () => (screen.mendOnPage = undefined) })),
      extensions,
    ],
  });
  doc.session.retyping.caret = ({ empty, head } = view.state.selection.main) => (empty ? head : undefined);
  screen.mendOnPage = (changes) => view.state.readOnly || view.dispatch({ changes, userEvent: MEND });
  doc.onChange.add((changes, own, follow, step) => {
    const before = view.state.doc;
    showChanges(view, changes, own, follow);
    if (step && doc.isMarkdown) mendSoon(view, doc, step, changes, before);
  });
  return view;
}

export function pastView(text: Text, parent: Element, doc: LiveDocument): EditorView {
  return new TableView({
    doc: doc.screen?.shown(text),
    parent,
    extensions: [page("Earlier text", doc), EditorState.readOnly.of(true)],
  });
}

export function reveal(view: EditorView, at: number, y: "start" | "center"): void {
  const anchor = Math.min(at, view.state.doc.length);
  view.dispatch({ selection: { anchor }, effects: EditorView.scrollIntoView(anchor, { y, yMargin: 40 }) });
}
