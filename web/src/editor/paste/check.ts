// Holds converted HTML against the clipboard's plain text, which its source wrote itself and so has the last word.
// Only notes are kept without it.
// A line or a table that agrees keeps its styles. For one that does not, the plain text is taken, less what is hidden.

import type { Block, Converted, Passage, Piece } from "./convert";

/** What a word processor's plain text puts before an item: `4.1`, `(a)`, `Article 4` or a bullet, and then space. */
const MARKER = /^(?:\p{L}+[^\S\n])?\S{1,20}[^\S\n]+$/u;
const BULLET = /^[-•·◦▪§o–\uE000-\uF8FF]$/;
const BLANK = /[\s\u00AD\u200B\uFEFF]/;
const BLANKS = /[\s\u00AD\u200B\uFEFF]+/g;

const squeezed = (text: string) => text.replace(BLANKS, "").toLowerCase();
const passagesOf = (block: Block) => (Array.isArray(block) ? block.flat() : [block]);
const hasWords = (block: Block) => passagesOf(block).some(({ pieces }) => pieces.length);
const textOf = (pieces: Piece[]) => pieces.map(({ text }) => text).join("");
/** A plain text may well lack an item's number, a footnote's mark or struck words. */
const isOptional = ({ isMarker, script, look }: Piece) =>
  isMarker || script || look.some(({ kind }) => kind === "struck");

/** A place in the plain text. */
class Reader {
  /** It has supplied the number of the first item. */
  numbered?: boolean;

  constructor(
    private readonly plain: string,
    public at: number,
  ) {}

  /** Where `text` ends if it comes next, whatever its spaces and capitals. */
  private endOf(text: string, at = this.at): number | undefined {
    for (const character of text) {
      if (BLANK.test(character)) continue;
      while (BLANK.test(this.plain[at] ?? "")) at++;
      if (this.plain.slice(at, at + character.length).toLowerCase() !== character.toLowerCase()) return undefined;
      at += character.length;
    }
    return at;
  }

  /** Passes hidden texts, unless what is to be seen next is there already. */
  skip(hidden: string[], next = ""): void {
    for (const text of hidden) {
      const end = this.endOf(text);
      if (end !== undefined && (this.endOf(next, end) !== undefined || this.endOf(next) === undefined)) this.at = end;
    }
  }

  /** A piece with the plain text's letters and spaces. Where only the HTML parts two words, they stay apart. */
  private take(piece: Piece, end: number, isFirst: boolean): Piece {
    let text = "";
    const plain = this.plain.slice(this.at, end).matchAll(/([\s\u00AD\u200B\uFEFF]*)(\S)/gu);
    for (const [, own] of piece.text.matchAll(/([\s\u00AD\u200B\uFEFF]*)[^\s\u00AD\u200B\uFEFF]/gu)) {
      const [, space, character] = plain.next().value!;
      text += (isFirst && !text ? "" : space!.includes("\n") ? " " : space || own!) + character;
    }
    this.at = end;
    return { ...piece, text };
  }

  /** The plain text's own number for an item, which may have more levels than the HTML can say. */
  private marker(markers: Piece[], next: string): string {
    const own = textOf(markers).replace(/\s+/g, " ").trim();
    while (BLANK.test(this.plain[this.at] ?? "")) this.at++;
    const ahead = this.plain.slice(this.at, this.at + 60);
    const lengths = [...ahead.matchAll(/\s+/g)].map(({ index, 0: space }) => index + space.length);
    const fits = (length: number) => MARKER.test(ahead.slice(0, length)) && this.endOf(next, this.at + length);
    const length =
      this.endOf(next) && next ? undefined : next ? lengths.find(fits) : (this.endOf(own) ?? this.at) - this.at;
    const text = length ? ahead.slice(0, length).trim() : own;
    this.numbered ??= Boolean(length);
    this.at += length ?? 0;
    return BULLET.test(text) ? "-" : text;
  }

  passage({ lead, pieces }: Passage): Passage | undefined {
    const read: Piece[] = [];
    const start = this.at;
    for (let index = 0; index < pieces.length; index++) {
      const piece = pieces[index]!;
      if (piece.isMarker) {
        const from = index;
        while (pieces[index + 1]?.isMarker) index++;
        this.skip(piece.hidden);
        const marker = this.marker(pieces.slice(from, index + 1), pieces[index + 1]?.text ?? "");
        read.push({ ...piece, look: [], text: `${read.length && !read.at(-1)!.isMarker ? " " : ""}${marker} ` });
        continue;
      }
      this.skip(piece.hidden, piece.text);
      const end = this.endOf(piece.text);
      const next = pieces[index + 1]?.text ?? "";
      const isLacking = end === undefined || (this.endOf(next, end) === undefined && this.endOf(next) !== undefined);
      if (isLacking && piece.isNote) read.push(piece);
      if (isLacking && (piece.isNote || isOptional(piece))) continue;
      if (end === undefined) return undefined;
      read.push(this.take(piece, end, !read.length || read.at(-1)!.isMarker === true));
    }
    const indent = /(?:^|\n)([^\S\n]*)\S/.exec(this.plain.slice(start, this.at))?.[1] ?? "";
    const isIndented = !lead && !read[0]?.isMarker && (!start || /^[^\S\n]*\n/.test(this.plain.slice(start, this.at)));
    return { lead: isIndented ? indent : lead, pieces: read };
  }

  block(block: Block): Block | undefined {
    if (!Array.isArray(block)) return this.passage(block);
    const start = this.at;
    const rows = block.map((row) => row.map((cell) => this.passage(cell)));
    if (rows.some((row) => row.includes(undefined))) return undefined;
    const from = this.plain.lastIndexOf("\n", start + this.plain.slice(start).search(/\S/)) + 1;
    const to = this.at + /[^\S\n]*/y.exec(this.plain.slice(this.at))![0].length;
    const cells = from >= start ? cellsOf(this.plain.slice(from, to)) : undefined;
    const words = (row: (Passage | undefined)[]) =>
      row
        .map((cell) => squeezed(textOf(cell!.pieces)))
        .join("\t")
        .trimEnd();
    const isHiding = block.flat().some(({ pieces }) => pieces.some(({ hidden }) => hidden.length));
    // Browsers leave out the places of merged cells, so only rows that are as wide as the table say where a cell is.
    const isFull = cells?.length === rows.length && rows.every(({ length }) => length <= cells[0]!.length);
    const differs = isFull && !isHiding && cells.some((row, index) => words(row) !== words(rows[index]!));
    return differs ? cells : (rows as Passage[][]);
  }
}

const bare = (text: string): Passage => ({ lead: "", pieces: text ? [{ text, look: [], hidden: [] }] : [] });

/** Lines with tabs as a table, if they are one. */
function cellsOf(text: string): Passage[][] | undefined {
  const rows = text.split("\n").map((line) => line.split("\t").map((cell) => bare(cell.trim())));
  return rows[0]!.length > 1 && rows.every(({ length }) => length === rows[0]!.length) ? rows : undefined;
}

/** A stretch of the plain text in place of blocks that say something else. */
function instead(text: string, blocks: Block[], hidden: string[]): Block[] {
  const pieces = blocks.flatMap(passagesOf).flatMap(({ pieces }) => pieces);
  const seen = squeezed(textOf(pieces));
  for (const secret of [...pieces.flatMap((piece) => piece.hidden), ...hidden]) {
    const words = secret
      .trim()
      .split(/\s+/)
      .map((word) => word.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"));
    if (words.length < MOST_HIDDEN_WORDS && !seen.includes(squeezed(secret)))
      text = text.replace(new RegExp(words.join("\\s*")), "");
  }
  text = text.replace(/^\s*\n/, "");
  text = text.slice(0, text.trimEnd().length) + /\t*/.exec(text.slice(text.trimEnd().length))![0];
  const table = blocks.some((block) => Array.isArray(block)) && cellsOf(text);
  return table ? [table] : text.trim() ? text.split("\n").map(bare) : [];
}

/** A longer pattern is refused. */
const MOST_HIDDEN_WORDS = 3000;
/** Enough of a line's start to find it by. */
const KEY_LENGTH = 12;

/** Where lines begin, by how they go on, with and without their first word, which may be an item's number. */
function lineStarts(plain: string): Map<string, number[]> {
  const starts = new Map<string, number[]>();
  for (const { index, 0: line } of plain.matchAll(/^.*\S.*$/gm)) {
    for (const key of new Set(
      [line, line.replace(/^\s*\S+/, "")].map((it) => squeezed(it.slice(0, 200)).slice(0, KEY_LENGTH)),
    )) {
      if (starts.has(key)) starts.get(key)!.push(index);
      else starts.set(key, [index]);
    }
  }
  return starts;
}

/** `numbered` says that the plain text has the number of the first item, so that nobody need be asked. */
export function checked({ blocks, hidden }: Converted, plain: string): { blocks: Block[]; numbered: boolean } {
  const reader = new Reader(plain, 0);
  const result: Block[] = [];
  let starts: Map<string, number[]> | undefined;
  /** The blocks since the last that agreed, and where that ended. */
  let [doubtful, agreed] = [[] as Block[], 0];
  const readAt = (block: Block, at?: number) => {
    if (at === undefined) return undefined;
    reader.at = at;
    const read = reader.block(block);
    return read && { read, at };
  };
  for (const [index, block] of blocks.entries()) {
    const pieces = (Array.isArray(block) ? block[0]! : [block]).flatMap(({ pieces }) => pieces);
    if (!hasWords(block)) {
      (doubtful.length ? doubtful : result).push(block);
      continue;
    }
    const key = squeezed(textOf(pieces.filter(({ isMarker }) => !isMarker))).slice(0, KEY_LENGTH);
    const ahead = () => (starts ??= lineStarts(plain)).get(key)?.find((at) => at >= agreed);
    // A page's header, which the plain text lacks, may well be found again further on.
    const isLacking = () => blocks.slice(index + 1, index + 3).some((next) => hasWords(next) && readAt(next, agreed));
    const found = readAt(block, agreed) ?? (isLacking() ? undefined : readAt(block, ahead()));
    if (!found) {
      doubtful.push(block);
      continue;
    }
    put(result, plain.slice(agreed, found.at), doubtful, pieces[0]?.hidden ?? []);
    result.push(found.read);
    [doubtful, agreed] = [[], reader.at];
  }
  reader.at = agreed;
  if (!doubtful.length) reader.skip(hidden);
  put(result, plain.slice(reader.at), doubtful, hidden);
  return { blocks: result, numbered: reader.numbered ?? false };
}

/** Adds what the plain text has between two blocks that agree. What is still on the last one's line joins that. */
function put(result: Block[], text: string, doubtful: Block[], hidden: string[]): void {
  const last = result.findLast((block) => Array.isArray(block) || block.pieces.length);
  const rest = last && !Array.isArray(last) ? /^.*/.exec(text)![0] : "";
  const [more] = instead(
    rest,
    doubtful.filter((block) => !Array.isArray(block)),
    hidden,
  ) as Passage[];
  if (more) (last as Passage).pieces.push(...more.pieces);
  const blocks = instead(text.slice(rest.length), doubtful, hidden);
  for (const block of blocks) result.push(block);
  const end = doubtful.at(-1);
  if (blocks.length && end && !Array.isArray(end) && !end.pieces.length) result.push(end);
}
