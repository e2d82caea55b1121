// Whether a number begins a clause, and inside which. The twin of retract-prose's outline/nesting.rs.

import { type Line, WRAP_WIDTH } from "./line";
import { BARE, hasWord, isBracketed, isDivision, isInserted, isUnmarked, type Marker, places } from "./marker";
import type { Reading } from "./sequence";

const DEEPEST = 24;
const LONGEST_GAP = 3;
const FIRST_LABELS = { digits: "1", letters: "a", capitals: "A", roman: "i", "capital roman": "I" };

/** A clause that encloses the present line. A heading without a number has no marker or reading. */
export interface Open {
  line: Line;
  marker?: Marker;
  reading?: Reading;
  number?: string;
  item: boolean;
}

export const gathers = (open: Open): boolean => open.marker !== undefined && isDivision(open.marker);

type Placed = [reading: Reading, depth: number];

/** A line that starts with a number. */
export class Candidate {
  /** The line above, if this one may be the same paragraph. */
  private readonly joined?: Line;
  private readonly midSentence: boolean;

  constructor(
    private readonly line: Line,
    private readonly marker: Marker,
    private readonly readings: Reading[],
    private readonly above: Line | undefined,
    private readonly open: Open[],
  ) {
    this.joined = line.apart ? undefined : above;
    this.midSentence = this.joined?.runsOn ?? false;
  }

  place(): Placed | undefined {
    const found = this.asNext() ?? this.asOther();
    return found && [found[0], Math.min(found[1], DEEPEST)];
  }

  private get mayBeQuantity(): boolean {
    const { marker } = this;
    const rest = marker.rest.replace(/^[*_\\]+/, "");
    return !this.line.heading && isUnmarked(marker) && (/^\s*[\p{Lower}%]/u.test(rest) || !marker.label.includes("."));
  }

  private asNext(): Placed | undefined {
    const { line, readings } = this;
    if (readings.length > 1 && readings[0]!.place === 1 && readings[0]!.goesOn) return undefined;
    const step = isInserted(this.marker) ? 0 : 1;
    let best: { reading: Reading; depth: number; likeness: number } | undefined;
    for (const [depth, { reading: before, line: other }] of this.open.entries()) {
      const reading = readings.find((own) => before?.style === own.style && before.place + step === own.place);
      if (!reading) continue;
      const inner = reading.rivalled || reading.counting !== "digits";
      const alike = 2 * Number(!other.heading === !line.heading) + Number(other.indent === line.indent);
      const likeness = 100 * alike + (inner ? depth : DEEPEST - depth);
      if (likeness >= (best?.likeness ?? 0)) best = { reading, depth, likeness };
    }
    if (!best) return undefined;
    const { reading, depth } = best;
    const sibling = this.open[depth]!.line;
    const quantity = this.mayBeQuantity && sibling.isCaption && !line.isCaption;
    if (!isUnmarked(sibling.marker!) && this.mayBeQuantity && !reading.stem && !reading.goesOn) return undefined;
    const wrapped = this.midSentence && this.above !== sibling;
    return (wrapped && (reading.rivalled || quantity)) || (reading.rivalled && quantity) ? undefined : [reading, depth];
  }

  private asOther(): Placed | undefined {
    const siblingOf = (own: Reading) => this.open.findLastIndex((open) => open.reading?.style === own.style);
    const [lowest] = this.readings;
    if (!lowest) return undefined;
    const first = lowest.place <= 1;
    const reading = first ? lowest : (this.readings.find((own) => own.place <= 26 && siblingOf(own) >= 0) ?? lowest);
    const depth = siblingOf(reading);
    const sibling = this.open[depth];
    const parent = sibling ? -1 : this.listBegunInline(reading);
    if (parent >= 0) return [reading, parent + 1];
    const believed = first ? this.believesFirst(reading) : this.believesStray(reading, sibling?.reading);
    if (!believed && !this.line.heading) return undefined;
    return [reading, sibling && !this.nestsIn(sibling, reading) ? depth : this.depthOfList(reading)];
  }

  private listBegunInline({ place, counting }: Reading): number {
    if (place !== 2 || !isBracketed(this.marker) || this.joined) return -1;
    const first = ` (${FIRST_LABELS[counting]}) `;
    return this.open.findLastIndex((open) => open.marker?.rest.slice(0, WRAP_WIDTH).includes(first));
  }

  private get introduced(): boolean {
    return this.above?.text.endsWith(":") ?? false;
  }

  /** Whether a list of the same style begins inside `outer`. */
  private nestsIn(outer: Open, reading: Reading): boolean {
    const { line } = this;
    if (hasWord(this.marker) || reading.stem) return false;
    if (outer.line.heading) return outer.line.heading < (line.heading ?? Infinity);
    const resumes = (!outer.item && this.introduced) || (outer.reading!.goesOn && reading.goesOn);
    return line.indent > outer.line.indent + 1 || (reading.place <= 1 && resumes);
  }

  private believesFirst(reading: Reading): boolean {
    const { line, joined, midSentence } = this;
    const parent = this.parentByNumber(reading) >= 0;
    if (this.mayBeQuantity) {
      return (parent && this.introduced) || (!reading.rivalled && (reading.goesOn || (parent && !midSentence)));
    }
    if (reading.goesOn || parent || (line.isCaption && !midSentence) || !joined) return true;
    return (
      joined.isLong || joined.isCaption || Boolean(joined.marker && joined.isStopped) || line.indent > joined.indent
    );
  }

  private believesStray(reading: Reading, before?: Reading): boolean {
    const { line, marker, joined } = this;
    if (this.midSentence || (marker.label.length === 4 && reading.place > 1000 && !reading.goesOn)) return false;
    const gap = before ? reading.place - before.place : -1;
    const near = gap >= 0 && gap <= 1 + LONGEST_GAP;
    if (this.mayBeQuantity) return reading.goesOn && (near || this.parentByNumber(reading) >= 0);
    const inOrder = !(before?.goesOn && gap !== 0) && !reading.rivalled;
    const numbersClause = hasWord(marker) || (reading.counting === "digits" && reading.form !== ")");
    const standsOut = !joined || joined.isLong || joined.marker !== undefined || line.isCaption;
    return (inOrder && (reading.goesOn || near)) || (standsOut && numbersClause && (inOrder || line.isCaption));
  }

  private parentByNumber({ stem }: Reading): number {
    if (!stem) return -1;
    const [counting, place] = places(stem.split(".")[0]!)[0] ?? [];
    return this.open.findLastIndex(({ marker, reading: own, item }) => {
      if (!marker || !own) return false;
      const byLabel = `${stem}.`.startsWith(`${marker.label}.`) && (!item || own.form === ".");
      return byLabel || (hasWord(marker) && !own.stem && !item && counting === "digits" && place === own.place);
    });
  }

  private depthOfList(reading: Reading): number {
    const parent = this.parentByNumber(reading);
    return 1 + (parent >= 0 ? parent : this.open.findLastIndex((open) => this.isInside(reading, open)));
  }

  private isInside(reading: Reading, open: Open): boolean {
    const { line, marker } = this;
    const { marker: outer, reading: own } = open;
    const byLevel = open.line.heading && line.heading ? open.line.heading < line.heading : undefined;
    if (!outer || !own) return byLevel ?? (!isDivision(marker) || open.line.heading === 1);
    if ((hasWord(marker) && !reading.stem) || isDivision(marker)) {
      const otherList = outer.rank === marker.rank && own.form === reading.form;
      const resumes = own.goesOn && outer.rank > marker.rank && !reading.goesOn && isDivision(outer);
      return hasWord(outer) && (outer.rank < marker.rank || otherList || resumes);
    }
    if (isDivision(outer)) return true;
    if (reading.stem) return (!open.item && own.counting !== "digits") || (own.goesOn && !own.stem && !reading.goesOn);
    const numbersClause = reading.form === "." && reading.counting === "digits";
    const preamble = numbersClause && outer.rank === BARE && !this.open.some((each) => each.marker && !each.item);
    const ended = preamble && !own.goesOn && line.indent <= open.line.indent;
    return byLevel ?? (!ended && (!line.heading || hasWord(outer)));
  }
}
