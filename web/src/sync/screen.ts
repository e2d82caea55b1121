// The text of an open document as the page has it. It is kept with or without a page, so that races of marks are also
// mended for typing that goes out after its document was left.
//
// CodeMirror splits lines at one separator. So in a file whose lines end in a lone "\r", the screen has "\n" for each,
// which leaves all offsets the same, and the session gets "\r" for each new line.

import type { ChangeSet, ChangeSpec, Text } from "@codemirror/state";
import { Races, restyledBy } from "../editor/markup/racing";
import type { Stretch } from "../editor/markup/read";
import { changeSet, textOf } from "./changes";
import type { Session } from "./session";
import type { Manner } from "./undo";
import { written } from "./words";

function withReplaced(changes: ChangeSet, old: string, fresh: string): ChangeSet {
  const edits: ChangeSpec[] = [];
  changes.iterChanges(
    (from, to, _from, _to, text) => edits.push({ from, to, insert: text.toString().replaceAll(old, fresh) }),
    true,
  );
  return changeSet(edits, changes.length);
}

/** Where unsaved typing has written marks of emphasis, and where unsent typing has deleted some. */
function unsavedStyles({ outbox, sent, text }: Session): Stretch[] {
  const rows = [
    ...written(outbox)
      .sliceString(0, text!.length)
      .matchAll(/\P{Surrogate}+/gu),
  ];
  return [
    ...rows.flatMap(({ 0: words, index: from }) => (/[*_~]/.test(words) ? { from, to: from + words.length } : [])),
    ...restyledBy(outbox.unsent(sent!.length), sent!).filter(({ from, to }) => from === to),
  ];
}

export class Screen {
  text: Text;
  readonly races?: Races;
  /** Set by a page, which makes the change and then types it. */
  mendOnPage?: (changes: ChangeSet) => void;
  private readonly hasReturns: boolean;

  /** The session must have its text. */
  constructor(
    private readonly session: Session,
    isMarkdown: boolean,
  ) {
    const whole = session.text!.toString();
    const returns = whole.match(/\r(?!\n)/g)?.length ?? 0;
    this.hasReturns = returns >= session.text!.lines;
    this.text = this.shown(session.text!);
    if (isMarkdown) this.races = new Races(unsavedStyles(session), (changes) => this.mend(changes));
  }

  /** Any version of the document, as the screen would have it. */
  shown(text: Text): Text {
    return this.hasReturns ? textOf(text.toString().replaceAll("\r", "\n")) : text;
  }

  type(changes: ChangeSet, manner: Manner): void {
    this.apply(changes, false);
    this.session.type(this.hasReturns ? withReplaced(changes, "\n", "\r") : changes, manner);
  }

  /** Takes a change from the session, and returns it as a page is to make it. */
  take(changes: ChangeSet, own: boolean): ChangeSet {
    if (this.hasReturns) changes = withReplaced(changes, "\r", "\n");
    this.apply(changes, !own);
    return changes;
  }

  private apply(changes: ChangeSet, isColleagues: boolean): void {
    this.races?.note(changes, this.text, isColleagues);
    this.text = changes.apply(this.text);
  }

  private mend(changes: ChangeSet): void {
    if (this.mendOnPage) this.mendOnPage(changes);
    else this.type(changes, { alone: true, isMend: true });
  }
}
