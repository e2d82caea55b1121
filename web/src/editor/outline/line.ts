// The lines of a text that have words, each with what its looks say. The twin of retract-prose's outline/line.rs.

import { isBracketed, isCaption, type Marker, markerOf } from "./marker";

export const WRAP_WIDTH = 120;
const DEEPEST_RULE = 3;
const CENTRED = 24;
const LONGEST_FRONT_MATTER = 200;
const CLOSINGS = new RegExp(
  "^(in witness|as witness|witness the|signed (by|for|as|on|and|at)|signed,|signature page|executed (as|by|on|and)|" +
    "agreed (and|to|by)|accepted (and|by)|acknowledged and|for and on behalf|/s/|end of terms|remainder of page|" +
    "(the )?remainder of this page|this agreement (has been entered into|is entered as of|is executed)|" +
    "the parties have (executed|signed)|" +
    "yours (sincerely|faithfully)|very truly|fait à|ort, datum|本契約の成立|本契約締結の証|" +
    "(signed|signatures?|agreed|accepted|by|dated?|the end|sincerely|unterschrift(en)?|appendix|annex|schedule|" +
    "exhibit|anhang|以上)[,. ]*(:|$))",
);
const CITING = /(^|\s)((sub)?section|sections|clauses?|articles?|paragraphs?|§|version|no\.)[*_]*$/i;
const PLAIN_CAPTION = /^[\s\\.):*_\-–—）．、：]*\p{Upper}(?:[^.;:]{0,48}\p{Alpha})?[*_]*$/u;
const JOINING = /(^|\s)(an?|the|of|to|and|or|by|for|is|that|with)[*_]*$/;
const STOPPED = /[.;:?!。；：][\s*_"”’)\]]*(\s(and|or|and\/or))?$/;

export class Line {
  readonly marker?: Marker;

  constructor(
    readonly at: number,
    readonly indent: number,
    readonly text: string,
    readonly apart: boolean,
    readonly heading: number | undefined,
    readonly fenced: boolean,
    readonly continued: boolean,
  ) {
    const marker = fenced ? undefined : markerOf(text, heading !== undefined);
    const isPageNumber = marker && indent >= CENTRED && isBracketed(marker) && !marker.rest;
    if (!isPageNumber) this.marker = marker;
  }

  get isLong(): boolean {
    return this.text.length > WRAP_WIDTH;
  }

  get isCaption(): boolean {
    const phrase = this.marker && !this.continued && PLAIN_CAPTION.test(this.marker.rest);
    const cutOff = this.marker && JOINING.test(this.text.slice(-40));
    return this.heading !== undefined || (!cutOff && (phrase || isCaption(this.marker?.rest ?? this.text)));
  }

  get isStopped(): boolean {
    return STOPPED.test(this.text.slice(-40));
  }

  get runsOn(): boolean {
    return !(this.isLong || this.isStopped || this.isCaption);
  }

  get cites(): boolean {
    return CITING.test(this.text.slice(-40)) && !this.isCaption;
  }

  get isClosing(): boolean {
    const words = this.text.replace(/^[*_[(]+/, "").slice(0, 40);
    const blank = !this.isLong && /_{5}\**$/.test(this.text);
    const goesOn = /^\p{Lower}/u.test(words) && !this.text.startsWith("[");
    return !this.fenced && !goesOn && (blank || CLOSINGS.test(words.replaceAll("*", "").toLowerCase()));
  }
}

/** Code fences, by CommonMark's rules. */
class Fences {
  private open?: { marks: string; margin: number };
  private itemMargin = 0;

  holds(text: string, indent: number): boolean {
    const { open } = this;
    if (open && indent >= open.margin) {
      if (indent <= open.margin + 3 && text.startsWith(open.marks) && /^(`+|~+)$/.test(text)) this.open = undefined;
      return true;
    }
    if (indent < this.itemMargin) this.itemMargin = 0;
    const listed = /^(?:(?:\d+[.)]|[-*+])[ \t]\s*)*/.exec(text)![0].length;
    const column = indent + listed;
    if (listed) this.itemMargin = column;
    const marks = /^(?:`{3,}(?=[^`]*$)|~{3,})/.exec(text.slice(listed))?.[0];
    this.open = marks ? { marks, margin: column > this.itemMargin + 3 ? column : this.itemMargin } : undefined;
    return Boolean(marks);
  }
}

/** Without its indent, and without a frame of asterisks. */
function unframed(line: string): string {
  const text = line.trim();
  return text.length > 3 && text.startsWith("* ") && text.endsWith(" *") ? text.slice(2, -2).trim() : text;
}

const indentOf = (line: string): number => /^[\uFEFF\f]*(\s*)/.exec(line)![1]!.replaceAll("\t", "    ").length;

const isPageBreak = (text: string, standsAlone: boolean): boolean =>
  (standsAlone && /^[- ]*\d{1,3}[- ]*$/.test(text)) ||
  /^(<PAGE>.{0,9}|page \d{1,3}( of \d{1,3})?|\\newpage|\\pagebreak|<!-- pagebreak -->)$/i.test(text);

/** How many of a text's lines and line ends are the YAML or TOML that it begins with. */
function frontMatter(raws: string[]): number {
  const fence = /^\uFEFF?(---|\+\+\+)\s*$/.exec(raws[0]!)?.[1];
  if (!fence || !/^[\w-]+\s*[:=]/.test(raws[2] ?? "")) return 0;
  const end = raws.slice(4, 4 + 2 * LONGEST_FRONT_MATTER).findIndex((raw) => [fence, "..."].includes(raw.trimEnd()));
  return end < 0 ? 0 : end + 6;
}

export function linesOf(whole: string): Line[] {
  const lines: Line[] = [];
  const fences = new Fences();
  const raws = whole.split(/(\r\n?|[\n\f])/);
  const first = frontMatter(raws);
  let [next, afterBreak, afterPage, underline] = [0, true, false, false];
  for (let index = 0; index < raws.length; index += 2) {
    const [at, raw] = [next, raws[index]!];
    next += raw.length + (raws[index + 1]?.length ?? 0);
    if (index < first) continue;
    if (!raw && raws[index + 1] === "\f") {
      afterPage = true;
      continue;
    }
    let text = underline ? "" : unframed(raw);
    underline = false;
    const indent = text ? indentOf(raw) : 0;
    const fenced = Boolean(text) && fences.holds(text, indent);
    if (!afterBreak && !fenced && indent > DEEPEST_RULE && /^[- ]{3,}$/.test(text)) continue;
    if (!text || (!fenced && /^[-*= ]{3,}$/.test(text)) || text === "___") {
      afterBreak = true;
      continue;
    }
    if (!fenced && isPageBreak(text, afterBreak && !raws[index + 2]?.trim())) {
      afterPage = true;
      continue;
    }
    if (afterPage && /^\p{Lower}/u.test(text) && !markerOf(text, false)) afterBreak = false;
    afterPage = false;
    let heading = fenced ? undefined : /^#{1,6}(?=[ \t])/.exec(text)?.[0].length;
    if (heading) text = text.slice(heading).replace(/ #+$/, "").trim();
    else if (afterBreak && !fenced && !/[.;]$/.test(text)) {
      const below = unframed(raws[index + 2] ?? "");
      const covers = indentOf(raws[index + 2] ?? "") <= DEEPEST_RULE || text.length <= below.length + 1;
      underline = covers && /^(={3,}|-{3,})$/.test(below);
      if (underline) heading = below.startsWith("=") ? 1 : 2;
    }
    const bullet = /^[-*+•][ \t]\s*/.exec(text)?.[0].length;
    const apart = afterBreak || Boolean(heading ?? bullet);
    const continued = /^(?!\s*\()\P{Alpha}*\p{Lower}/u.test(raws[index + 2] ?? "");
    lines.push(new Line(at, indent, text.slice(bullet), apart, heading, fenced, continued));
    afterBreak = heading !== undefined;
  }
  return lines;
}
