// Whole paragraphs, as in a word processor. A triple click selects one with its end, so that a cut or a drag moves it whole.
// Words that replace it stay a paragraph, of its style.

import { EditorSelection, EditorState, type Extension, StateField, type Text, Transaction } from "@codemirror/state";
import { EditorView, type MouseSelectionStyle } from "@codemirror/view";
import type { LiveDocument } from "../sync/document";
import type { Stretch } from "./markup/read";
import { rowAt } from "./markup/tables";

type Dialect = Pick<LiveDocument, "isWord" | "isMarkdown">;

/** A cell's words, or else a line with its end. Where blank lines part paragraphs, the one below belongs to it. */
function unitAt(doc: Text, at: number, { isWord, isMarkdown }: Dialect): Stretch {
  const cells = isMarkdown ? rowAt(doc, at)?.cells : undefined;
  if (cells) return (cells.findLast(({ from }) => from < at) ?? cells[0]!).words;
  const { from, number } = doc.lineAt(at);
  const isBlank = (number: number) => number < 1 || (number <= doc.lines && !doc.line(number).text.trim());
  const next = number + (!isWord && isBlank(number - 1) && !isBlank(number) && isBlank(number + 1) ? 2 : 1);
  return { from, to: next > doc.lines ? doc.length : doc.line(next).from };
}

let isTriplePress = false;
/** A triple click made the selection. One that was made by keys or a drag is replaced just as it shows. */
const tripleClicked = StateField.define<boolean>({
  create: () => false,
  update(value, tr) {
    if (tr.isUserEvent("select.pointer")) return isTriplePress;
    return value && !tr.annotation(Transaction.userEvent) && (tr.docChanged || !tr.selection);
  },
});

function tripleClick(view: EditorView, press: MouseEvent, dialect: Dialect): MouseSelectionStyle | null {
  isTriplePress = press.detail >= 3 && press.button === 0;
  if (!isTriplePress) return null;
  const under = ({ clientX: x, clientY: y }: MouseEvent) => view.posAtCoords({ x, y }, false);
  let start = press.shiftKey ? view.state.selection.main.anchor : under(press);
  return {
    update: ({ changes }) => void (start = changes.mapPos(start)),
    get(event) {
      const [first, last] = [start, under(event)].map((at) => unitAt(view.state.doc, at, dialect));
      return last!.from < first!.from
        ? EditorSelection.single(first!.to, last!.from)
        : EditorSelection.single(first!.from, last!.to);
    },
  };
}

/** The selection without its last line ends, if a triple click made it of whole lines. */
function wordsOfLines(state: EditorState): Stretch | undefined {
  const [{ doc }, { main }] = [state, state.selection];
  const isStart = (at: number) => /^\uFEFF?$/.test(doc.sliceString(doc.lineAt(at).from, at).slice(0, 2));
  if (!state.field(tripleClicked) || main.empty || !isStart(main.from) || !isStart(main.to)) return undefined;
  let last = doc.lineAt(main.to - 1);
  while (last.from > main.from && !last.text.trim()) last = doc.lineAt(last.from - 1);
  const to = last.from + last.text.replace(/\r$/, "").length;
  return last.text.trim() ? { from: main.from, to } : undefined;
}

function keepingLineEnds(tr: Transaction) {
  const isInput = tr.isUserEvent("input.type") || tr.isUserEvent("input.paste");
  const words = isInput && tr.docChanged && !tr.isUserEvent("input.type.compose") && wordsOfLines(tr.startState);
  if (!words) return tr;
  const { doc, selection } = tr.startState;
  const { from, to } = selection.main;
  let isWithin = true;
  tr.changes.iterChangedRanges((start, end) => (isWithin &&= from <= start && end <= to));
  const insert = tr.newDoc.sliceString(from, tr.newDoc.length - (doc.length - to));
  if (!isWithin || !insert || insert.endsWith("\n")) return tr;
  return {
    changes: { ...words, insert },
    selection: { anchor: from + insert.length },
    effects: tr.effects,
    userEvent: tr.annotation(Transaction.userEvent),
    scrollIntoView: true,
  };
}

/**
 * Left to itself, the browser joins the lines and mangles what is hidden in the last. CodeMirror sees through that only if
 * it reads the result within 50 ms.
 */
function typeOverLines({ inputType, data, cancelable }: InputEvent, view: EditorView): boolean {
  const { state } = view;
  const { from, to } = state.selection.main;
  if (inputType !== "insertText" || !data || !cancelable || state.readOnly || to <= state.doc.lineAt(from).to)
    return false;
  view.dispatch(state.replaceSelection(data), { userEvent: "input.type", scrollIntoView: true });
  return true;
}

/** Its filter must be the first to run. */
export function paragraphs(dialect: Dialect): Extension {
  return [
    tripleClicked,
    EditorView.mouseSelectionStyle.of((view, press) => tripleClick(view, press, dialect)),
    EditorState.transactionFilter.of(keepingLineEnds),
    EditorView.domEventHandlers({ beforeinput: typeOverLines }),
    // An input method's change cannot be rewritten, so it is given the words alone.
    EditorView.domEventObservers({
      compositionstart(_event, view) {
        const words = wordsOfLines(view.state);
        if (words) view.dispatch({ selection: { anchor: words.from, head: words.to } });
      },
    }),
  ];
}
