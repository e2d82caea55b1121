// Lines as they are meant to read, and the least change of the document that makes them read so.

import type { ChangeSpec, Text } from "@codemirror/state";
import { firstDifference, type Glyph, isSpace, readLine, type Stretch, styleOf } from "./read";
import { type Token, writeLine } from "./write";

export interface Placed extends Glyph {
  /** Where it would end if the edit were made as it was asked for. That carries the selection over. */
  asked: number;
}

/** `shift` is how far the edit as it was asked for moves these glyphs of the document. */
export function placed(glyphs: Glyph[], shift = 0): Placed[] {
  return glyphs.map(({ text, look, at, escaped }) => ({ text, look, at, escaped, asked: at! + text.length + shift }));
}

export interface Row {
  heading?: Token;
  glyphs: Placed[];
  /** Written as this, and not from the glyphs. It has `asked` as a glyph does. */
  source?: Token & { asked: number };
  /** The line end after it, which is new. */
  end?: Placed;
}

/** Whole lines of the document, less the last line end, and what becomes of them. */
export interface Region extends Stretch {
  rows: Row[];
}

/** A heading without words would be an empty line that hides something. */
function headingOf({ heading, glyphs }: Row): Token | undefined {
  return glyphs.every(isSpace) ? undefined : heading;
}

export function readsAs(text: string, row: Row): boolean {
  const reading = readLine(text);
  if (row.source) return text.slice(reading.from, reading.to) === row.source.text;
  const glyphs = reading.glyphs();
  // Bold within bold reads right, until an edit of either pair.
  if (glyphs.some(({ look }) => look.length > 1 && new Set(look.map(styleOf)).size < look.length)) return false;
  return reading.heading === (headingOf(row)?.text ?? "") && firstDifference(row.glyphs, glyphs) < 0;
}

function tokensOf(row: Row): Token<Placed>[] {
  const { source, end } = row;
  const heading = headingOf(row) as Token<Placed> | undefined;
  const line = source
    ? [{ text: source.text, at: source.at, glyph: { ...source, look: [] } }]
    : [...(heading ? [heading] : []), ...writeLine(row.glyphs, heading?.text)];
  return end ? [...line, { text: end.text, glyph: end }] : line;
}

export interface Rewrite {
  changes: ChangeSpec[];
  length: number;
  /** From an offset after the edit as it was asked for, to one from the region's start: behind the same character. */
  follow: (asked: number) => number;
}

/** Characters stay where they are, and so do the marks that are still between the same two. */
export function rewrite(doc: Text, { from, to, rows }: Region): Rewrite {
  const tokens = rows.length > 1 ? rows.flatMap(tokensOf) : tokensOf(rows[0]!);
  const limits = new Int32Array(tokens.length);
  for (let [index, limit] = [tokens.length - 1, to]; index >= 0; index--) {
    limits[index] = limit;
    if (tokens[index]!.glyph) limit = tokens[index]!.at ?? limit;
  }
  const changes: ChangeSpec[] = [];
  const ends = new Int32Array(tokens.length);
  let [done, insert, length] = [from, "", 0];
  for (const [index, { text, at, glyph }] of tokens.entries()) {
    ends[index] = length += text.length;
    const stays = at !== undefined && at >= done && at + text.length <= limits[index]!;
    if (stays && (glyph || doc.sliceString(at, at + text.length) === text)) {
      if (insert || done < at) changes.push({ from: done, to: at, insert });
      [done, insert] = [at + text.length, ""];
    } else insert += text;
  }
  if (insert || done < to) changes.push({ from: done, to, insert });
  const follow = (asked: number) => ends[tokens.findLastIndex(({ glyph }) => glyph && glyph.asked <= asked)] ?? 0;
  return { changes, length, follow };
}
