// The headings and numbered clauses of a text. The twin of retract-prose's outline/mod.rs, which gives the reasons for
// the rules. The cases in that crate's tests/outlines.txt hold both to one answer.

import { withoutFooters } from "./footers";
import { withFirstItems } from "./inline";
import { type Line, linesOf } from "./line";
import { hasWord, isBracketed, isCaption, isDivision, type Marker } from "./marker";
import { Candidate, gathers, type Open } from "./nesting";
import { type Reading, readingsOf } from "./sequence";

const LONGEST_TITLE = 100;
const OPENING_WORDS = 8;

export interface Clause {
  at: number;
  number?: string;
  title: string;
  /** How many clauses enclose it. */
  depth: number;
  /** A heading without a number, a part or a schedule: something that gathers clauses. */
  gathers: boolean;
}

function titleOf(rest: string, caption: boolean): string {
  const start = rest.replace(/^[\s\\.):*_\-–—）．、：]+/, "").slice(0, 4 * LONGEST_TITLE);
  const plain = start.replaceAll("*", "").slice(0, 2 * LONGEST_TITLE);
  const bracketed = /^[（【]([^）】]*)[）】]/.exec(plain);
  if (bracketed) return bracketed[1]!;
  const phrase = caption ? plain : plain.split(/[.:。](?!\d)/, 1)[0]!;
  const words = phrase.replace(/[.:_]+$/, "").match(/\S+/g) ?? [];
  if (caption || phrase.length <= LONGEST_TITLE) return words.join(" ");
  return `${words.slice(0, OPENING_WORDS).join(" ").slice(0, LONGEST_TITLE)}…`;
}

function isItem(line: Line, marker: Marker, reading: Reading, parent?: Open): boolean {
  if (hasWord(marker) || reading.stem) return false;
  const digits = reading.counting === "digits";
  const listed = parent ? !digits || parent.item || parent.reading?.counting === "digits" : !digits && !line.isCaption;
  return listed || (reading.form === ")" && (parent !== undefined || isBracketed(marker)));
}

class Builder {
  readonly clauses: Clause[] = [];
  readonly open: Open[] = [];

  closeWithin(stays: (open: Open) => boolean): void {
    this.open.length = this.open.findLastIndex(stays) + 1;
  }

  begin(line: Line, below?: Line, reading?: Reading): void {
    const inner = this.open.at(-1);
    const parent = inner?.reading && !gathers(inner) ? inner : undefined;
    const marker = reading && line.marker;
    const item = marker !== undefined && isItem(line, marker, reading!, parent);
    const cited = marker && isDivision(marker) ? marker.cited.replace(/\s+/g, " ") : undefined;
    const number = item ? `${parent?.number ?? ""}(${marker.label})` : (cited ?? marker?.label);
    let title = titleOf(marker?.rest ?? line.text, line.isCaption);
    if (!title && marker) {
      const caption = below && !below.marker && !below.heading && isCaption(below.text) ? below.text : undefined;
      title = titleOf(caption ?? cited ?? "", true);
    }
    this.clauses.push({ at: line.at, number, title, depth: this.open.length, gathers: !marker || Boolean(cited) });
    this.open.push({ line, marker, reading, number, item });
  }

  /** Takes a line that begins no clause, but may end some. */
  goOn(line: Line, above: Line, headingsFollow: boolean): void {
    const inner = this.open.at(-1);
    if (!inner) return;
    const underHeading = above === inner.line && above.isCaption;
    const moreTerms = inner.reading
      ? this.open.some((open) => open.reading?.goesOn && !gathers(open))
      : headingsFollow && !/^in witness/i.test(line.text);
    if (!underHeading && !moreTerms && (line.apart || !above.runsOn) && line.isClosing) {
      const first = this.clauses[0]!.at;
      this.closeWithin((open) => gathers(open) || (open.line.at === first && !open.reading && open.line.heading === 1));
    } else if (line.apart || above.isLong || (line.indent < inner.line.indent && above.isStopped)) {
      const holds = (open: Open) => !open.item || open.reading!.goesOn || line.indent > open.line.indent;
      this.closeWithin((open) => holds(open) || Boolean(open.line.heading) || (underHeading && open === inner));
    }
  }
}

export function clausesOf(text: string): Clause[] {
  const lines = withFirstItems(text, withoutFooters(linesOf(text)));
  const readings = readingsOf(lines);
  const lastHeading = lines.findLastIndex((line) => line.heading && !line.marker);
  const builder = new Builder();
  for (const [index, line] of lines.entries()) {
    const [above, below, level] = [lines[index - 1], lines[index + 1], line.heading];
    const placed = line.marker && new Candidate(line, line.marker, readings[index]!, above, builder.open).place();
    if (placed) {
      builder.open.length = placed[1];
      builder.begin(line, below, placed[0]);
    } else if (level) {
      builder.closeWithin((open) => (open.line.heading ? open.line.heading < level : gathers(open) && level > 1));
      builder.begin(line, below);
    } else if (above) builder.goOn(line, above, index < lastHeading);
  }
  return builder.clauses;
}
