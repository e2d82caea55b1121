// Find and replace. CodeMirror highlights and steps through the matches; this panel gives it a pattern for the words
// as a reader sees them, and counts.

import {
  closeSearchPanel,
  findNext,
  findPrevious,
  getSearchQuery,
  SearchQuery,
  setSearchQuery,
} from "@codemirror/search";
import type { EditorState } from "@codemirror/state";
import { type EditorView, type Panel, runScopeHandlers, type ViewUpdate } from "@codemirror/view";
import { OBJECT } from "../sync/changes";
import { count } from "../ui/format";
import { shownIn } from "../word/inline";
import { dialect } from "./dialect";
import { isInAddress, isWholeAt, isWrapped, markAround, readerPattern } from "./reading";
import { casing, isAcronym, isPlainWord } from "./capitals";
import { UNDER_HEADINGS } from "./markup/tables";
import { editsFor, editsForPattern, matchAt } from "./replacing";

/** Counting reads the whole text, so after others' edits it waits. */
const RECOUNT_MS = 1000;

/** The keys of this scope undo in the document, unless the user was last typing in one of the panel's fields. */
export const UNDO_SCOPE = "undo";

type Found = { from: number; to: number; match: RegExpExecArray };

/** What was typed for each query that this panel made. Any other query came from the selection. */
const typedFor = new WeakMap<SearchQuery, { words: string; pattern: boolean }>();
/** The pages on which "whole words" is ticked. A query that came from the selection does not say. */
const findsWholeWords = new WeakMap<EditorView, boolean>();

/**
 * A match begins and ends among the words that are seen: not in a link's address, nor in a tag unless it spells that.
 * CodeMirror's own test of whole words would take the `500` of `1,500` for one.
 */
function isMatch(wholeWords: boolean, found: string, { doc }: EditorState, from: number, to: number): boolean {
  const fits = (at: number, start: boolean) => {
    const line = doc.lineAt(at);
    const mark = markAround(line.text, at - line.from);
    if (mark)
      return line.text[mark.from] === "<"
        ? /[<>="]/.test(found)
        : !/[\p{L}\p{N}]/u.test(line.text.slice(mark.from, mark.to));
    return !wholeWords || isWholeAt(line.text, at - line.from, start);
  };
  return !found || (fits(from, true) && fits(to, false));
}

/** Only a pattern finds the end of a paragraph, or the line under a table's headings. */
function isInOneParagraph({ doc }: EditorState, from: number, to: number): boolean {
  if (dialect.isMarkdown && UNDER_HEADINGS.test(doc.lineAt(from).text)) return false;
  for (let line = doc.lineAt(from); line.to < to; line = doc.line(line.number + 1))
    if (!isWrapped(line.text, doc.line(line.number + 1).text)) return false;
  return true;
}

/** As `isMatch`, for a match that has objects, by the words that those show. */
function isShownMatch(wholeWords: boolean, words: RegExp, state: EditorState, from: number, to: number): boolean {
  const line = state.doc.lineAt(from);
  const isWhole = ({ 0: found, index }: RegExpExecArray) => {
    const [shown, at] = [shownIn(state, line.from, line.to), shownIn(state, line.from, from).length + index];
    return isWholeAt(shown, at, true) && isWholeAt(shown, at + found.length, false);
  };
  return [...shownIn(state, from, to).matchAll(words)].some((match) => !wholeWords || isWhole(match));
}

function element<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  properties: Partial<HTMLElementTagNameMap[K]>,
): HTMLElementTagNameMap[K] {
  return Object.assign(document.createElement(tag), properties);
}

export class FindPanel implements Panel {
  readonly top = true;
  readonly dom = element("div", { className: "cm-search", onkeydown: (event) => this.press(event) });
  private readonly words = this.field("Find");
  private readonly replacement = this.field("Replace");
  private readonly matchCase = this.box();
  private readonly pattern = this.box();
  private readonly wholeWords = this.box();
  private readonly status = element("span", { className: "cm-count", role: "status" });
  private isTyping = true;
  private recounting?: ReturnType<typeof setTimeout>;

  constructor(private readonly view: EditorView) {
    const button = (name: string, textContent: string, onclick: () => void) =>
      element("button", { className: "cm-button", type: "button", name, textContent, onclick });
    const label = (box: HTMLElement, text: string) => {
      const label = element("label", {});
      label.append(box, text);
      return label;
    };
    this.words.setAttribute("main-field", "true");
    this.dom.append(
      this.words,
      button("next", "next", () => findNext(view)),
      button("prev", "previous", () => findPrevious(view)),
      label(this.matchCase, "match case"),
      label(this.pattern, "pattern"),
      label(this.wholeWords, "whole words"),
      this.status,
    );
    if (!view.state.readOnly) {
      const one = button("replace", "replace", () => this.replaceOne());
      this.dom.append(
        element("br", {}),
        this.replacement,
        one,
        button("all", "replace all", () => this.replaceAll()),
      );
    }
    const close = button("close", "×", () => closeSearchPanel(view));
    this.dom.append(Object.assign(close, { className: "", ariaLabel: "close" }));
    this.show(getSearchQuery(view.state));
  }

  mount(): void {
    this.words.select();
  }

  update({ state, startState, docChanged }: ViewUpdate): void {
    const query = getSearchQuery(state);
    if (query !== getSearchQuery(startState) && !typedFor.has(query)) this.show(query);
    if (docChanged) this.recounting ??= setTimeout(() => this.recount(), RECOUNT_MS);
  }

  destroy(): void {
    clearTimeout(this.recounting);
  }

  private field(name: string): HTMLInputElement {
    const field = element("input", { className: "cm-textfield", placeholder: name, ariaLabel: name });
    field.oninput = () => ((this.isTyping = true), this.commit());
    return field;
  }

  private box(): HTMLInputElement {
    return element("input", { type: "checkbox", onchange: () => this.commit() });
  }

  private show(query: SearchQuery): void {
    const [typed, { state }] = [typedFor.get(query), this.view];
    const { from, to } = state.selection.main;
    const selected = !typed && query.search.includes(OBJECT) ? shownIn(state, from, to) : query.search;
    this.words.value = typed?.words ?? selected.replaceAll("\\n", " ");
    this.pattern.checked = typed?.pattern ?? false;
    this.replacement.value ||= query.replace;
    [this.matchCase.checked, this.wholeWords.checked] = [query.caseSensitive, findsWholeWords.get(this.view) ?? false];
    // A view cannot be changed while it updates.
    queueMicrotask(() => this.commit());
  }

  private commit(): void {
    const typed = { words: this.words.value, pattern: this.pattern.checked };
    const [isWhole, words] = [
      this.wholeWords.checked,
      new RegExp(readerPattern(typed.words), this.matchCase.checked ? "gu" : "giu"),
    ];
    const query = new SearchQuery({
      search: typed.pattern ? typed.words : readerPattern(typed.words, true),
      regexp: true,
      caseSensitive: this.matchCase.checked,
      test: (found, ...place) =>
        found.includes(OBJECT) && !typed.pattern && !dialect.isMarkdown
          ? isShownMatch(isWhole, words, ...place)
          : isMatch(isWhole, found, ...place) && (typed.pattern || isInOneParagraph(...place)),
      replace: this.replacement.value,
    });
    typedFor.set(query, typed);
    findsWholeWords.set(this.view, this.wholeWords.checked);
    this.view.dispatch({ effects: setSearchQuery.of(query) });
    this.recount();
  }

  private matches(): Found[] {
    const { state } = this.view;
    const query = getSearchQuery(state);
    return query.valid ? Array.from({ [Symbol.iterator]: () => query.getCursor(state) as Iterator<Found> }) : [];
  }

  private say(text: string): void {
    clearTimeout(this.recounting);
    this.recounting = undefined;
    this.status.textContent = text;
  }

  private recount(): void {
    if (this.words.value && !getSearchQuery(this.view.state).valid) return this.say("That is not a valid pattern");
    this.say(this.words.value && count(this.matches().length, "match", "matches"));
  }

  /** Returns how many had to stay. */
  private replace(places: Found[]): number {
    const cased = casing(this.words.value, this.replacement.value, () => this.view.state.sliceDoc());
    const edits = places.map((place) =>
      this.pattern.checked
        ? editsForPattern(this.view.state, place, this.replacement.value)
        : editsFor(this.view.state, place, this.words.value, cased),
    );
    this.view.dispatch({ changes: edits.flatMap((each) => each ?? []), userEvent: "input.replace" });
    return edits.filter((each) => !each).length;
  }

  private replaceOne(): void {
    if (this.view.state.readOnly) return;
    this.isTyping = false;
    const { from, to } = this.view.state.selection.main;
    const before = this.view.state.doc;
    this.replace(this.matches().filter((match) => match.from === from && match.to === to));
    // The next match is looked for behind all the new words, and not among them.
    const anchor = to + this.view.state.doc.length - before.length;
    if (this.view.state.doc !== before) this.view.dispatch({ selection: { anchor: Math.max(0, anchor) } });
    findNext(this.view);
    this.recount();
  }

  private replaceAll(): void {
    if (this.view.state.readOnly) return;
    this.isTyping = false;
    if (!getSearchQuery(this.view.state).valid) return this.recount();
    const matches = this.matches();
    const before = this.view.state.doc;
    const free = matches.filter(({ from, to }) => {
      const line = before.lineAt(from);
      return from === to || !isInAddress(line.text, { from: from - line.from, to: to - line.from });
    });
    const meant = this.withoutAcronyms(free);
    const left = this.replace(meant);
    const replaced = count(this.view.state.doc === before ? 0 : meant.length - left, "match", "matches");
    const leftIn = (where: string, many: number) => (many ? `, and left ${many} in ${where}` : "");
    const rest = [
      leftIn("references", left),
      leftIn("addresses", matches.length - free.length),
      leftIn("capitals, which may be abbreviations", free.length - meant.length),
    ];
    this.say(`Replaced ${replaced}${rest.join("")}`);
  }

  /** Whoever types a word in small letters, which the text has too or is an everyday one, does not mean the acronym that is spelt like it. */
  private withoutAcronyms(places: Found[]): Found[] {
    const { state } = this.view;
    const words = places.filter((place) => !isAcronym(matchAt(state, place)));
    const isInText = words.some(({ from, to }) => /\p{Ll}/u.test(state.sliceDoc(from, to)));
    const isWord = /\p{Ll}/u.test(this.words.value) && (isInText || isPlainWord(this.words.value.toLowerCase()));
    const isRecasing = this.words.value.toLowerCase() === this.replacement.value.toLowerCase();
    return isWord && !isRecasing && !this.pattern.checked ? words : places;
  }

  private press(event: KeyboardEvent): void {
    const inField = this.isTyping && [this.words, this.replacement].some((field) => field === event.target);
    const scopes = inField ? ["search-panel"] : ["search-panel", UNDO_SCOPE];
    if (scopes.some((scope) => runScopeHandlers(this.view, event, scope))) event.preventDefault();
    else if (event.key !== "Enter" || event.isComposing) return;
    else if (event.target === this.words) (event.shiftKey ? findPrevious : findNext)(this.view);
    else if (event.target === this.replacement) this.replaceOne();
  }
}
