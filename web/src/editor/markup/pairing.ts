// The one place through which every edit of the user's passes. An edit means what it does to the characters that are
// seen. If the Markdown that it leaves would read otherwise, it is replaced by the least edit that reads right.
// Colleagues' changes and Ctrl-Z skip all filters. See journal/editor-marks.md.

import {
  Annotation,
  type ChangeSpec,
  EditorSelection,
  EditorState,
  type Extension,
  type Line,
  StateEffect,
  StateField,
  type Text,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { borderAt, caretAt, lookAt, tight } from "./places";
import {
  type Glyph,
  has,
  isSameLook,
  isSpace,
  LONGEST_LINE,
  type Look,
  type Mark,
  readLine,
  styleOf,
  unplaced,
} from "./read";
import { type Placed, placed, readsAs, type Region, rewrite, type Row } from "./rows";
import { joined } from "./write";

/** The look of what is typed next, where the text cannot hold it: after Ctrl-B, or after a space in bold. */
export interface Pen {
  look: Look;
  /** By a key. Then it outlasts the end of a line. */
  chosen: boolean;
}

export const takePen = StateEffect.define<Pen>();
export const pen = StateField.define<Pen | undefined>({
  create: () => undefined,
  update(value, tr) {
    const taken = tr.effects.find((effect) => effect.is(takePen));
    const moved = tr.docChanged ? tr.annotation(Transaction.userEvent) : !tr.newSelection.eq(tr.startState.selection);
    return taken?.value ?? (moved && !tr.isUserEvent("input.type.compose") ? undefined : value);
  },
});

/** Where words that were pasted at a heading's start end, and their own heading marks. Enter there makes them a paragraph. */
const beforeHeading = StateField.define<{ at: number; heading: string } | undefined>({
  create: () => undefined,
  update(value, tr) {
    const taken = tr.effects.find((effect) => effect.is(pastedBeforeHeading))?.value;
    if (taken !== undefined) return { at: tr.newSelection.main.head, heading: taken };
    const isUsers = tr.annotation(Transaction.userEvent) !== undefined && !tr.isUserEvent("input.type");
    return value && !isUsers
      ? { ...value, at: tr.changes.mapPos(value.at, tr.isUserEvent("input.type") ? 1 : -1) }
      : undefined;
  },
});
const pastedBeforeHeading = StateEffect.define<string>();

const notePaste = EditorState.transactionFilter.of((tr) => {
  const [{ doc }, { from, empty }] = [tr.startState, tr.startState.selection.main];
  if (!tr.docChanged || !empty || !tr.isUserEvent("input.paste")) return tr;
  const [line, reading] = [doc.lineAt(from), readLine(doc.lineAt(from).text)];
  const last = groupsOf(tr)
    .flat()
    .map(({ insert }) => insert)
    .join("")
    .split("\n")
    .at(-1)!;
  const isAtStart = reading.heading && reading.gapAt(from - line.from).from === reading.from;
  return isAtStart && last.trim() ? [tr, { effects: pastedBeforeHeading.of(readLine(last).heading) }] : tr;
});

/** The edit may be away from the caret, on the other side of a mark. */
export const besideCaret = Annotation.define<boolean>();

const MARK_CHARACTERS = /[*_~`[\]\\#<>\n]/;

/** One change. `start` is where its text begins once the edit is made as it was asked for. */
interface Splice {
  from: number;
  to: number;
  start: number;
  insert: string;
}

/** Splices that share a line are read together. */
function groupsOf({ changes, startState: { doc } }: Transaction): Splice[][] {
  const groups: Splice[][] = [];
  let lineEnd = -1;
  changes.iterChanges((from, to, start, _end, text) => {
    if (from > lineEnd) groups.push([]);
    groups.at(-1)!.push({ from, to, start, insert: text.toString() });
    lineEnd = doc.lineAt(to).to;
  });
  return groups;
}

function glyphsOf(line: Line, from: number, to: number): Glyph[] {
  return readLine(line.text).glyphs(from - line.from, to - line.from, line.from);
}

/** The styles that all these have. */
function commonLook(glyphs: Glyph[]): Look {
  const seen = glyphs.every(isSpace) ? glyphs : glyphs.filter((glyph) => !isSpace(glyph));
  return seen[0]?.look.filter((span) => seen.every(({ look }) => has(look, styleOf(span)))) ?? [];
}

/** Text that is put into a span keeps its own styles too, and its own address. */
function blended(around: Look, own: Look): Look {
  const kept = around.filter((span) => has(own, styleOf(span)) || !own.some(({ kind }) => kind === span.kind));
  return [...kept, ...own.filter((span) => !has(kept, styleOf(span)))];
}

const isErasing = (tr: Transaction) => tr.isUserEvent("delete.backward") || tr.isUserEvent("delete.forward");
const isTyping = (tr: Transaction) => tr.isUserEvent("input.type");

/**
 * Typing takes the pen's look or the caret's, and a replacement that of the spans which its match begins or else ends
 * in. Other text takes the look of all that it replaces, or of both its neighbours.
 */
function inherited(tr: Transaction, { from, to, insert }: Splice): Look {
  const { doc } = tr.startState;
  const [line, held] = [doc.lineAt(from), tr.startState.field(pen)];
  if (!insert || insert.includes("\n")) return [];
  if (tr.isUserEvent("input.replace")) return lookAt(doc, lookAt(doc, from).length ? from : to);
  if (to > line.to) return [];
  if (held && (isTyping(tr) || held.chosen)) return held.look;
  const replaced = glyphsOf(line, from, to);
  return replaced.length ? commonLook(replaced) : lookAt(doc, isTyping(tr) ? from : borderAt(doc, from));
}

/** Builds the lines that a group of splices is meant to leave. */
class Meaning {
  readonly rows: Row[] = [{ glyphs: [] }];
  private row = this.rows[0]!;
  /** The row has characters from the document, and so has the heading of their line. */
  private isOld = false;

  constructor(
    private readonly tr: Transaction,
    splices: Splice[],
  ) {
    const { doc } = tr.startState;
    let at = doc.lineAt(splices[0]!.from).from;
    for (const splice of splices) {
      this.keep(at, splice.from, splice.start - splice.from);
      this.insert(splice);
      at = splice.to;
    }
    const last = splices.at(-1)!;
    this.keep(at, doc.lineAt(at).to, last.start + last.insert.length - at);
    const pasted = tr.startState.field(beforeHeading);
    if (pasted && /^\r?\n$/.test(last.insert) && borderAt(doc, pasted.at) === borderAt(doc, last.from))
      this.rows[0]!.heading = pasted.heading ? { text: pasted.heading } : undefined;
  }

  /** A row that is one whole line, old or pasted, stays letter for letter. So a cut and its paste are the same text. */
  private add(glyphs: Placed[], whole?: Row["source"]): void {
    const { row } = this;
    if (!glyphs.length) return;
    row.source = row.glyphs.length ? undefined : whole;
    row.glyphs = row.glyphs.concat(glyphs);
  }

  private headingOf(line: Line): Row["heading"] {
    const { heading, from } = readLine(line.text);
    return heading ? { text: heading, at: line.from + from } : undefined;
  }

  private keep(from: number, to: number, shift: number): void {
    const line = this.tr.startState.doc.lineAt(from);
    const reading = readLine(line.text);
    const glyphs = placed(glyphsOf(line, from, to), shift);
    if (!this.isOld && !glyphs.every(isSpace)) [this.row.heading, this.isOld] = [this.headingOf(line), true];
    const isWhole =
      reading.gapAt(from - line.from).from === reading.from && reading.gapAt(to - line.from).to === reading.to;
    const text = line.text.slice(reading.from, reading.to);
    this.add(glyphs, isWhole ? { text, at: line.from + reading.from, asked: line.to + shift } : undefined);
  }

  private insert(splice: Splice): void {
    const { tr } = this;
    const look = inherited(tr, splice);
    const parts = splice.insert.split(/(\r?\n)/);
    const line = tr.startState.doc.lineAt(splice.from);
    const heading = parts.length === 1 && splice.to <= line.to ? this.headingOf(line) : undefined;
    let at = splice.start;
    for (const [index, text] of parts.entries()) {
      const asked = at + text.length;
      if (index % 2) {
        this.row.end = { text, look: [], asked };
        this.rows.push((this.row = { glyphs: [] }));
        this.isOld = false;
      } else if (index && index < parts.length - 1) this.row.source = { text, asked };
      else if (text) this.insertLine(text, at, look, heading);
      at = asked;
    }
  }

  private insertLine(text: string, at: number, look: Look, heading: Row["heading"]): void {
    const reading = readLine(text);
    const glyphs = reading.glyphs().map((glyph) => ({
      text: glyph.text,
      escaped: glyph.escaped,
      look: blended(look, unplaced(glyph.look)),
      asked: at + glyph.at! + glyph.text.length,
    }));
    if (!this.isOld) this.row.heading = reading.heading ? { text: reading.heading } : heading;
    if (this.tr.startState.field(pen)) this.bridge(look);
    const isAlone = !look.length && (!heading || reading.heading);
    this.add(glyphs, isAlone ? { text, asked: at + text.length } : undefined);
  }

  /** A mark could not stand behind the spaces that were typed last. Now that a word follows, they are styled too. */
  private bridge(look: Look): void {
    const { glyphs } = this.row;
    const last = glyphs.findLastIndex((glyph) => !isSpace(glyph));
    const shared = glyphs[last]?.look.filter((span) => has(look, styleOf(span))) ?? [];
    const spaces = glyphs.slice(last + 1).filter(({ look }) => !look.length);
    for (const space of spaces) space.look = shared;
    // The space is written again before the mark, which stays: if two typists each moved that, it would be there twice.
    // Of several spaces one may hold a colleague's caret, so those stay.
    if (shared.length && spaces.length === 1) spaces[0]!.at = undefined;
  }
}

/**
 * Markdown can be typed, and mended by a key: characters that were seen may become marks. Such an edit stands if all
 * that was hidden still is. So does plain typing, which spares most keys the rest.
 */
function standsAsTyped(tr: Transaction, splices: Splice[]): boolean {
  const { doc } = tr.startState;
  const { from, to, start, insert } = splices[0]!;
  const line = doc.lineAt(from);
  const writes = isTyping(tr) ? !insert.includes("\n") : insert && !MARK_CHARACTERS.test(insert);
  if (splices.length > 1 || to > line.to || !(isErasing(tr) || writes)) return false;
  const [before, after] = [readLine(line.text).hidden, readLine(tr.newDoc.lineAt(start).text).hidden];
  const [first, last, growth] = [from - line.from, to - line.from, insert.length - (to - from)];
  if (before.some((mark) => mark.from < last && first < mark.to)) return false;
  const moved = (at: number) => (at < first ? at : at + growth);
  const isKept = ({ from, role }: Mark, index: number) =>
    after[index]!.from === moved(from) && after[index]!.role === role;
  const size = (marks: Mark[]) => marks.reduce((sum, { from, to }) => sum + to - from, 0);
  if (size(after) <= size(before)) {
    const isAlike = size(after) === size(before) && after.length === before.length && before.every(isKept);
    return isAlike && from === to && isTyping(tr) && !penDiffers(tr.startState, from);
  }
  if (readLine(tr.newDoc.lineAt(start).text).products.length > readLine(line.text).products.length) return false;
  // What is typed into a line to fill in, or into a redaction, must not turn its two halves into marks.
  const isBlank = /(?:_|\[\*)\**$/.test(line.text.slice(Math.max(0, first - 20), first));
  if (writes && isBlank && !MARK_CHARACTERS.test(insert)) return false;
  const offsets = (marks: Mark[]) =>
    marks.flatMap(({ from, to }) => Array.from({ length: to - from }, (_, n) => from + n));
  const hidden = new Set(offsets(after));
  return offsets(before).every((at) => hidden.has(moved(at)));
}

function penDiffers(state: EditorState, at: number): boolean {
  const held = state.field(pen);
  return held !== undefined && !isSameLook(held.look, lookAt(state.doc, at));
}

/** Nothing if the splices can be made as they are. */
function regionOf(tr: Transaction, splices: Splice[]): Region | undefined {
  const { doc } = tr.startState;
  const [first, last] = [splices[0]!, splices.at(-1)!];
  const [top, bottom] = [doc.lineAt(first.from), doc.lineAt(last.to)];
  const { number } = tr.newDoc.lineAt(first.start);
  const lines = splices.flatMap(({ from, to, start, insert }) => [
    doc.lineAt(from),
    doc.lineAt(to),
    tr.newDoc.lineAt(start),
    tr.newDoc.lineAt(start + insert.length),
  ]);
  if (lines.some(({ length }) => length > LONGEST_LINE) || standsAsTyped(tr, splices)) return undefined;
  const { rows } = new Meaning(tr, splices);
  if (isErasing(tr) && rows.length === 1 && joinsBold(rows[0]!, tr.newDoc.line(number).text)) return undefined;
  // Otherwise it could take the first mark of the next clause in place of its own, and a cut would match no paste.
  const takesOwnMarks = ({ from, to }: Splice) => {
    const held = tight(doc, { from, to });
    return from === to || (held.from === from && held.to === to) || !isMarked(doc, from, to);
  };
  const isRight = (row: Row, index: number) =>
    (row.source && !row.glyphs.length) || readsAs(tr.newDoc.line(number + index).text, row);
  if (splices.every(takesOwnMarks) && rows.every(isRight)) return undefined;
  return { from: top.from + readLine(top.text).from, to: bottom.from + readLine(bottom.text).to, rows };
}

/** Bold that was wrapped over two lines shows its marks, and is one pair again when a key joins those. */
function joinsBold({ glyphs }: Row, line: string): boolean {
  const meant = joined(glyphs);
  return meant.includes("**") && joined(readLine(line).glyphs()) === meant.replaceAll("**", "");
}

/** Whether a stretch begins or ends with a hidden character. */
function isMarked(doc: Text, from: number, to: number): boolean {
  return [from, to - 1].some((at) => {
    const line = doc.lineAt(at);
    return readLine(line.text).hidden.some((mark) => mark.from <= at - line.from && at - line.from < mark.to);
  });
}

/** The pen after an edit. Backspace leaves it the look of what it took, so that a word can be typed again. */
function penAfter(tr: Transaction, splice: Splice): Pen | undefined {
  const held = tr.startState.field(pen);
  const chosen = held?.chosen ?? false;
  if (isTyping(tr) && !splice.insert.includes("\n")) return { look: unplaced(inherited(tr, splice)), chosen };
  if (!tr.isUserEvent("delete.backward")) return chosen && tr.isUserEvent("input") ? held : undefined;
  const [taken] = glyphsOf(tr.startState.doc.lineAt(splice.from), splice.from, splice.to);
  return taken && !isSpace(taken) ? { look: unplaced(taken.look), chosen } : chosen ? held : undefined;
}

/** Backspace at the start of the first line has nothing to join, so it takes only hidden marks. */
function unheaded(tr: Transaction, { to }: Splice): TransactionSpec | undefined {
  const line = tr.startState.doc.line(1);
  const reading = readLine(line.text);
  if (!tr.isUserEvent("delete.backward") || to > reading.gapAt(0).to) return undefined;
  return { changes: { from: reading.from, to: reading.from + reading.heading.length }, userEvent: "format" };
}

/** An input method's change that takes no mark and no line end. See composing.ts. */
export function isComposed(tr: Transaction): boolean {
  if (!tr.isUserEvent("input.type.compose")) return false;
  const isWithin = ({ from, to }: Splice) => {
    const line = tr.startState.doc.lineAt(from);
    return (
      to <= line.to && !readLine(line.text).hidden.some((it) => it.from < to - line.from && from - line.from < it.to)
    );
  };
  return groupsOf(tr).flat().every(isWithin);
}

function paired(tr: Transaction): TransactionSpec | readonly TransactionSpec[] {
  if (!tr.docChanged || tr.isUserEvent("format") || isComposed(tr)) return tr;
  const { doc } = tr.startState;
  const groups = groupsOf(tr);
  const instead = unheaded(tr, groups[0]![0]!);
  if (instead) return instead;
  const asked = [tr.newSelection.main.anchor, tr.newSelection.main.head];
  const ends = [...asked];
  const specs: ChangeSpec[] = [];
  let [isRewritten, drift] = [false, 0];
  for (const splices of groups) {
    const region = regionOf(tr, splices);
    if (!region) {
      specs.push(splices);
      continue;
    }
    const { changes, length, follow } = rewrite(doc, region);
    const [start, end] = [tr.changes.mapPos(region.from, -1), tr.changes.mapPos(region.to, 1)];
    for (const [index, at] of asked.entries())
      if (at >= start) ends[index] = start + drift + (at <= end ? follow(at) : length + at - end);
    specs.push(changes);
    [isRewritten, drift] = [true, drift + length - (end - start)];
  }
  // Marks that were typed by hand have their say, and the caret stays behind them.
  const splice = groups[0]![0]!;
  const countOf = (doc: Text) => readLine(doc.lineAt(splice.from).text).hidden.length;
  if (!isRewritten && isTyping(tr) && (!tr.startState.field(pen) || countOf(tr.newDoc) > countOf(doc))) return tr;
  const changes = isRewritten ? tr.startState.changes(specs) : tr.changes;
  const after = isRewritten ? changes.apply(doc) : tr.newDoc;
  const next = penAfter(tr, splice);
  const rest = { selection: selectionIn(after, ends[0]!, ends[1]!, tr), effects: next ? takePen.of(next) : [] };
  if (!isRewritten) return [tr, { ...rest, sequential: true }];
  const userEvent = tr.annotation(Transaction.userEvent);
  const effects = [tr.effects.filter((effect) => effect.is(pastedBeforeHeading)), rest.effects].flat();
  return { ...rest, effects, changes, userEvent, scrollIntoView: tr.scrollIntoView, annotations: besideCaret.of(true) };
}

function selectionIn(doc: Text, anchor: number, head: number, tr: Transaction): EditorSelection {
  if (anchor !== head) return EditorSelection.single(borderAt(doc, anchor), borderAt(doc, head));
  const line = doc.lineAt(head);
  const behindPaste = tr.isUserEvent("input.paste") && borderAt(doc, head) > line.from;
  return EditorSelection.single(behindPaste ? borderAt(doc, head) : caretAt(doc, head));
}

export const pairing: Extension = [pen, beforeHeading, EditorState.transactionFilter.of(paired), notePaste];
