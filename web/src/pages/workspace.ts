// Joins the parts of an open document: the page, the company, the runs and the review.

import type { Text } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { type Signal, signal } from "@preact/signals";
import type { Doc, Writer } from "../api/types";
import { Comments } from "../comments/comments";
import { Authors } from "../editor/authors";
import { Company } from "../editor/company";
import { dialect } from "../editor/dialect";
import { type Section, sectionIndex } from "../editor/outline";
import { Outliner } from "../editor/outliner";
import { liveView } from "../editor/view";
import { labelOf } from "../review/cards";
import { Review } from "../review/review";
import { Runs } from "../review/runs";
import { cited } from "../review/spots";
import { Unreviewed } from "../review/unreviewed";
import { textOf } from "../sync/changes";
import type { LiveDocument } from "../sync/document";
import { shorten } from "../ui/format";
import { attempt, notify } from "../ui/notices";
import { onceDrawn } from "../ui/timing";
import { Layout } from "../word/layout";

export class Workspace {
  readonly view: EditorView;
  readonly runs: Runs;
  readonly review: Review;
  readonly comments: Comments;
  readonly company: Company;
  readonly authors: Authors;
  readonly unreviewed: Unreviewed;
  readonly sections: Signal<Section[]>;
  /** The index of the section at the top of the window. */
  readonly reading = signal(-1);
  readonly past = signal<{ text: Text; moment: string; version: string } | undefined>(undefined);
  /** A file from the other side that the user is looking at. */
  readonly reply = signal<File | undefined>(undefined);
  private askedPast?: Promise<Doc>;
  private readonly parts: { stop(): void }[];
  private readonly outliner: Outliner;

  constructor(
    readonly doc: LiveDocument,
    me: string,
  ) {
    this.runs = new Runs(doc, me);
    this.review = new Review(doc, () => Boolean(this.runs.reverts.entries.value?.length));
    this.comments = new Comments(doc);
    this.company = new Company(doc, (run) => this.runs.kindOf(run));
    this.authors = new Authors(doc, {
      offer: (writer) => this.offer(writer),
      select: (run) => this.review.select(run),
    });
    this.unreviewed = new Unreviewed(doc, (run) => ["person", "admin"].includes(this.runs.kindOf(run) ?? ""));
    this.outliner = new Outliner(doc);
    this.sections = this.outliner.sections;
    const layout = doc.isWord ? [new Layout(doc)] : [];
    dialect.isMarkdown = doc.isMarkdown;
    const parts = [this.review, this.comments, this.company, this.authors, this.unreviewed, this.outliner, ...layout];
    this.parts = parts;
    const scrolling = EditorView.domEventObservers({ scroll: () => this.noteReading() });

    this.view = liveView(doc, [parts.map((part) => part.extension), scrolling]);
    for (const part of parts) part.start(this.view);
    this.review.study.subscribe(() => this.outline());
    doc.onMessage.add(({ change }) => {
      if (change?.kept) notify(`Undo left ${cited(change.kept)}, because someone else has changed the words there.`);
    });
  }

  stop(): void {
    for (const part of [this.runs, ...this.parts]) part.stop();
    dialect.isMarkdown = true;
    this.doc.session.retyping.caret = () => undefined;
    this.doc.onChange.clear();
    this.doc.onMessage.clear();
    this.view.destroy();
  }

  /** The sections of the text as it is at this instant. */
  outline(): Section[] {
    return this.outliner.now();
  }

  private noteReading(): void {
    const { view } = this;
    const top = view.lineBlockAtHeight(view.scrollDOM.getBoundingClientRect().top - view.documentTop + 60);
    this.reading.value = sectionIndex(this.sections.peek(), top.to);
  }

  /** A button over every click would be in a typist's way, so people's text gets one only while it is coloured. */
  private offer({ run, author, outside, kind }: Writer): string | undefined {
    if (run === this.review.selected.value || (kind !== "agent" && !outside && !this.authors.coloured.value))
      return undefined;
    const known = this.runs.find(run);
    return `Review ${known ? `“${shorten(labelOf(known), 50)}”` : "the run"} by ${outside ?? author}`;
  }

  /** Goes back to the list, with the focus on the card that was open. */
  closeRun(): void {
    const run = this.review.selected.value;
    if (!run) return;
    this.review.select(undefined);
    onceDrawn(() => document.querySelector<HTMLElement>(`[data-run="${CSS.escape(run)}"]`)?.focus());
  }

  showPast(at: string, moment: string): void {
    const { client, route } = this.doc;
    const asking = (this.askedPast = client.get<Doc>(route, { at }));
    const show = ({ text, version }: Doc) => {
      if (asking === this.askedPast) this.past.value = { text: textOf(text), moment, version };
    };
    attempt(asking.then(show));
  }
}
