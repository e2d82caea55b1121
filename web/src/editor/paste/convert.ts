// Pasted HTML as lines. Turndown lays out blocks and white space. It knows neither styles nor whether a mark can stand
// where it puts it, so each piece of text goes through it wrapped in its number, and gets its marks afterwards.

import TurndownService from "turndown";
import type { Look, Span } from "../markup/read";
import { BOLD, ITALIC, linkTo, STRUCK } from "../markup/write";
import { Counters } from "./counters";
import { markersOf } from "./lists";
import { Styles } from "./styles";
import { gridOf, MOST_COLUMNS, widthOf } from "./tables";

/** How a piece of text looked. */
export interface Dress {
  look: Look;
  script?: "super" | "sub";
  /** It is an item's number or bullet. */
  isMarker?: boolean;
  /** It is a note, or the mark of one. */
  isNote?: boolean;
  /** The hidden texts that were just before it. */
  hidden: string[];
}

export interface Piece extends Dress {
  text: string;
}

/** A line, or a table's cell. `lead` is its indentation, and what makes it a heading, a quotation or a rule. */
export interface Passage {
  lead: string;
  pieces: Piece[];
}

export type Block = Passage | Passage[][];

export interface Converted {
  blocks: Block[];
  /** The hidden texts after the last piece. */
  hidden: string[];
  /** The numbered lists inside which it begins, the outermost first, each with the number that it got. */
  starts: number[];
  /** Its source drew numbers that the copy does not have. */
  lacksNumbers: boolean;
}

/** Unicode keeps these for a program's own use. */
const [OPEN, NUMBERED, CLOSE, CELL, ROW] = ["\uFDD0", "\uFDD1", "\uFDD2", "\uFDD3", "\uFDD4"];
const OWN = /[\uFDD0-\uFDD4]/g;
const PIECE = /(\s*)\uFDD0(\d+)\uFDD1([^\uFDD2]*)\uFDD2/g;
const CODE: Span = { kind: "code", open: "`", close: "`" };
/** Longer words that a style shifts, and any that it shifts by less, are only being laid out. */
const [LONGEST_MARK, LEAST_LIFT_EM] = [5, 0.18];
const HEADING = "h1, h2, h3, h4, h5, h6";
const BLOCK = `p, div, ul, ol, li, table, blockquote, pre, section, article, br, ${HEADING}`;

/** As Word, LibreOffice and Google Docs write them. */
const NOTE_MARK =
  "[style*=mso-footnote-id], [style*=mso-endnote-id], .MsoFootnoteReference, .MsoEndnoteReference, .sdfootnoteanc, .sdendnoteanc, .sdfootnotesym, .sdendnotesym, a[href^='#ftnt'], a[href^='#_ftn'], a[href^='#_edn']";
const NOTE = "div[id^=sdfootnote], div[id^=sdendnote], div:has(> p > a[href^='#ftnt_ref'])";
const OFFICE_NOTE = /mso-element:\s*(?:foot|end)note/i;

interface Context extends Omit<Dress, "hidden"> {
  inHeading: boolean;
  /** Line ends are meant. */
  verbatim: boolean;
}

/** Rewrites a page into the few elements that the rules below know. */
class Tidier {
  readonly dresses: Dress[] = [];
  readonly starts: number[] = [];
  hidden: string[] = [];
  lacksNumbers = false;
  private readonly styles: Styles;
  private readonly counters: Counters;
  private readonly markers = new Map<Element, string>();
  private hasWords = false;

  constructor(
    private readonly page: Document,
    private readonly given: number[],
  ) {
    this.styles = new Styles(page);
    this.counters = new Counters(this.styles);
    this.children(page.body, { look: [], inHeading: false, verbatim: false });
  }

  private piece(text: string, { look, script, isMarker, isNote }: Omit<Dress, "hidden">): Element {
    const piece = Object.assign(this.page.createElement("x-piece"), { textContent: text.replace(OWN, "") });
    piece.setAttribute("n", String(this.dresses.push({ look, script, isMarker, isNote, hidden: this.hidden }) - 1));
    this.hidden = [];
    return piece;
  }

  private text(node: Text, context: Context): void {
    const parts = (context.verbatim ? node.data.split(/\r?\n/) : [node.data]).flatMap((line) => [
      this.page.createElement("br"),
      line.trim() ? this.piece(line, context) : line,
    ]);
    this.hasWords ||= node.data.trim() !== "";
    node.replaceWith(...parts.slice(1));
  }

  private children(parent: Element, context: Context): void {
    for (const node of [...parent.childNodes]) {
      if (node instanceof Text) this.text(node, context);
      else if (!(node instanceof Element)) node.remove();
      else if (!this.styles.hides(node)) this.element(node, context);
      else {
        if (node.textContent.trim()) this.hidden.push(node.textContent);
        // A hidden cell of a row that shows is in a hidden column, and so takes no place.
        node.remove();
      }
    }
  }

  private contextOf(element: Element, outer: Context): Context {
    const of = (property: string) => this.styles.of(element, property);
    const tag = element.localName;
    const inHeading = outer.inHeading || element.matches(HEADING);
    const [weight, slant, space] = ["font-weight", "font-style", "white-space-collapse"].map(of);
    const address = tag === "a" ? (element.getAttribute("href") ?? "") : "";
    const isShown = [address, address.replace(/^mailto:|^https?:\/\/|\/$/g, "")].includes(element.textContent.trim());
    const spans: [Span, boolean | undefined][] = [
      [linkTo(address), (/^(https?|mailto):/i.test(address) && !isShown) || undefined],
      [STRUCK, /^(del|s|strike)$/.test(tag) || of("text-decoration-line").includes("line-through") || undefined],
      [BOLD, inHeading ? false : weight ? /^(bold|[6-9]00)/.test(weight) : /^(b|strong)$/.test(tag) || undefined],
      [ITALIC, slant ? /italic|oblique/.test(slant) : /^(i|em)$/.test(tag) || undefined],
      [CODE, (tag === "code" && !outer.verbatim) || undefined],
    ];
    let { look } = outer;
    for (const [span, isOn] of spans)
      if (isOn !== undefined) look = look.filter(({ kind }) => kind !== span.kind).concat(isOn ? span : []);
    return {
      look,
      inHeading,
      script: this.scriptOf(element) ?? outer.script,
      isNote:
        outer.isNote ||
        element.matches(`${NOTE}, ${NOTE_MARK}`) ||
        OFFICE_NOTE.test(element.getAttribute("style") ?? ""),
      isMarker: outer.isMarker || /mso-list:\s*ignore/i.test(element.getAttribute("style") ?? ""),
      verbatim: space ? space.startsWith("preserve") : outer.verbatim || tag === "pre",
    };
  }

  private scriptOf(element: Element): Dress["script"] {
    const of = (property: string) => this.styles.of(element, property);
    const align = of("vertical-align");
    if (element.matches(`sup, ${NOTE_MARK}`) || align === "super") return "super";
    if (element.matches("sub") || align === "sub") return "sub";
    const isInline = element.matches("a, span, small, b, i, em, strong, font") && /^$|^inline/.test(of("display"));
    if (!isInline || element.textContent.trim().length > LONGEST_MARK) return undefined;
    const ems = (length: string) =>
      parseFloat(length) / (length.endsWith("%") ? 100 : /p[xt]$/.test(length) ? 16 : 1) || 0;
    const lift = ems(align) + (of("position") === "relative" ? -ems(of("top")) || ems(of("bottom")) : 0);
    return lift >= LEAST_LIFT_EM || (/top$/.test(align) && !of("display").includes("-"))
      ? "super"
      : lift <= -LEAST_LIFT_EM
        ? "sub"
        : undefined;
  }

  private element(element: Element, outer: Context): void {
    const context = this.contextOf(element, outer);
    if (element.matches("ol, ul")) {
      const start = (guess: number) => {
        if (this.hasWords) return guess;
        this.starts.push(this.given[this.starts.length] ?? guess);
        return this.starts.at(-1)!;
      };
      for (const [item, marker] of markersOf(element, this.styles, start)) this.markers.set(item, marker);
    }
    const drawn = this.counters.enter(element);
    const marker = drawn ?? this.markers.get(element);
    const isUnnumbered = drawn === null || (!marker && element.matches("ol > li"));
    this.lacksNumbers ||= isUnnumbered && !/^\s*(?:\d|\(?\w{1,4}[.)]\s)/.test(element.textContent);
    if (marker) {
      element.setAttribute("piece", this.piece(marker, { look: [], isMarker: true }).getAttribute("n")!);
      element.setAttribute("marker", marker);
    }
    if (element.localName === "table" && !this.hasWords) element.setAttribute("first", "");
    this.children(element, context);
    this.counters.leave(element);
    if (context.isNote && element.matches("hr")) element.remove();
    else this.lay(element);
  }

  /** Says with elements what the styles say about lines and cells. */
  private lay(element: Element): void {
    if (element.matches("table, tr, td, th, tbody, thead, tfoot")) return;
    const of = (property: string) => this.styles.of(element, property);
    const display = of("display");
    const items = [...element.children];
    const isRow = display === "table-row" || (display.includes("flex") && !of("flex-direction").includes("column"));
    const columns = display.includes("grid") ? columnsOf(of("grid-template-columns")) || items.length : 0;
    const isSimple = () => items.every((item) => item.querySelectorAll(BLOCK).length < 2);
    const rows =
      display === "table" ? this.rowsOf(element) : columns > 1 && isSimple() ? this.wrapped(items, columns) : [];
    if (rows.length > 1) element.replaceChildren(this.tableOf(rows));
    else if ((isRow || columns > 1) && isSimple()) {
      element.setAttribute("row", "");
      for (const item of items) item.after(" ");
    } else if (/flex|grid/.test(display)) for (const item of items) this.asLine(item);
    if (/^(block|flex|grid|list-item|table|table-row)$/.test(display)) this.asLine(element);
    this.setApart(element, display);
    if (display.startsWith("inline") && element.matches("div, p") && !element.querySelector(BLOCK))
      element.replaceWith(...element.childNodes);
  }

  /** A gap that a margin or a box leaves between two words is a space. */
  private setApart(element: Element, display: string): void {
    if (element.matches("code, kbd, mark")) return;
    const of = (property: string) => this.styles.of(element, property);
    const isWide = (length: string) => parseFloat(length) >= (length.endsWith("em") ? 0.2 : 3);
    const hasGap = (side: string) => isWide(of(`margin-${side}`)) || isWide(of(`padding-${side}`));
    const isSized = display.startsWith("inline-") && (isWide(of("width")) || isWide(of("min-width")));
    const isBox = isSized || display === "table-cell" || /left|right/.test(of("float"));
    if (isBox || hasGap("left")) element.before(" ");
    if (isBox || hasGap("right")) element.after(" ");
  }

  /** The cells of a table that is one only by its styles. */
  private rowsOf(table: Element): Element[][] {
    const rows = [...table.querySelectorAll("*")].filter((it) => this.styles.of(it, "display") === "table-row");
    return rows.map((row) => [...row.children]);
  }

  private spanOf(item: Element, columns: number): number {
    const place = this.styles.of(item, "grid-column");
    const [from, to] = place.split("/").map(Number) as [number, number];
    return Number(/span (\d+)/.exec(place)?.[1]) || (to < 0 ? columns + 2 + to : to) - from || 1;
  }

  /** A grid's items, row by row. A place that an item spans is empty. */
  private wrapped(items: Element[], columns: number): (Element | undefined)[][] {
    const rows: (Element | undefined)[][] = [[]];
    for (const item of items) {
      const span = Math.max(1, Math.min(this.spanOf(item, columns), columns, MOST_COLUMNS));
      if (rows.at(-1)!.length + span > columns) rows.push([]);
      rows.at(-1)!.push(item, ...Array<undefined>(span - 1));
    }
    return rows;
  }

  private tableOf(rows: (Element | undefined)[][]): Element {
    const table = this.page.createElement("table");
    for (const cells of rows) {
      const row = table.appendChild(this.page.createElement("tr"));
      for (const cell of cells) row.appendChild(this.page.createElement("td")).append(cell ?? "");
    }
    return table;
  }

  private asLine(element: Element): void {
    if (element.matches(BLOCK)) return;
    const line = this.page.createElement("div");
    element.replaceWith(line);
    line.append(element);
  }
}

/** How many tracks a grid's template has, or 0 if that depends on its width. */
function columnsOf(template: string): number {
  if (/auto-fi|^none$|^subgrid/.test(template)) return 0;
  const count = (tracks: string) => tracks.trim().split(/\s+/).filter(Boolean).length;
  const simple = template.replace(/\[[^\]]*\]/g, " ").replace(/(?:minmax|fit-content|calc)\([^()]*\)/g, "x");
  const repeats = [...simple.matchAll(/repeat\((\d+),([^()]*)\)/g)];
  return repeats.reduce(
    (sum, [, times, tracks]) => sum + Number(times) * count(tracks!),
    count(simple.replace(/repeat\([^()]*\)/g, "")),
  );
}

const wrapped = (n: string | null, text: string) => OPEN + n + NUMBERED + text + CLOSE;
const trimmed = (text: string) => text.replace(/^\n+/, "").trimEnd();
/** Headings and the like mean nothing within a line. */
const inOneLine = (text: string) =>
  [...text.matchAll(PIECE)]
    .map(([piece]) => piece.replace(/^\s+/, " "))
    .join("")
    .trim();
const flattened = (text: string) => inOneLine(text.replace(/\uFDD2[^\uFDD0]+/g, `${CLOSE} `));

function converter(): TurndownService {
  const turndown = new TurndownService({ headingStyle: "atx", hr: "---", br: "" });
  const cells = new Map<Element | undefined, string>();
  const rule = (filter: string, replacement: (content: string, node: HTMLElement) => string) =>
    turndown.addRule(filter, { filter: (node) => node.matches(filter), replacement });
  const block = (content: string, node: HTMLElement) => {
    const gap = node.matches("div, dt, dd") || node.closest("li") ? "\n" : "\n\n";
    return gap + content + gap;
  };
  turndown.escape = (text) => text;
  // Of two rules that fit, the later is taken.
  rule("a, b, strong, i, em, code, img, thead, tbody, tfoot", (content) => content);
  rule("x-piece", (content, node) => wrapped(node.getAttribute("n"), content));
  rule("p, div, dt, dd, pre", block);
  rule(HEADING, (content, node) => {
    const mark = node.closest("li") ? "" : `${"#".repeat(Number(node.localName[1]))} `;
    return block(mark + flattened(content), node);
  });
  rule("[row]", (content, node) => (node.matches(BLOCK) ? block(flattened(content), node) : flattened(content)));
  rule("ol, ul", (content, node) => {
    // Some word processors put a nested list after its item, not inside it.
    if (node.parentElement?.matches("ol, ul")) return `\n${trimmed(content).replace(/^/gm, "   ")}\n`;
    return block(trimmed(content), node);
  });
  rule("li", (content, node) => {
    const marker = node.getAttribute("marker");
    const text = node.hasAttribute("row") ? flattened(content) : trimmed(content);
    if (!marker) return `\n${text}\n`;
    const indented = text.replaceAll("\n", `\n${" ".repeat(marker.length + 1)}`);
    return `\n${wrapped(node.getAttribute("piece"), marker)} ${indented}\n`;
  });
  rule("td, th, caption", (content, node) => (cells.set(node, content), `\n\n${content}\n\n`));
  rule("table", (content, node) => {
    const table = node as HTMLTableElement;
    const grid = gridOf(table);
    const width = widthOf(grid);
    const isLayout = width < 2 || table.matches("[role=presentation]") || (content.includes(ROW) && grid.length < 2);
    if (isLayout) return `\n\n${content}\n\n`;
    // A copy that begins within a row lacks the cells before.
    const lacking = table.hasAttribute("first") && !table.rows[0]!.querySelector("th") ? width - grid[0]!.length : 0;
    grid[0]!.unshift(...Array<undefined>(lacking));
    const rows = grid.map((row) => ROW + row.map((cell) => flattened(cells.get(cell) ?? "")).join(CELL));
    return `\n\n${cells.get(table.caption ?? undefined) ?? ""}\n\n${rows.join("\n")}\n\n`.replace(/^\n+/, "\n\n");
  });
  return turndown;
}

/** `given` are the numbers at which the lists that it begins in are known to start. */
export function convert(html: string, given: number[]): Converted {
  const page = new DOMParser().parseFromString(html, "text/html");
  const { dresses, hidden, starts, lacksNumbers } = new Tidier(page, given);
  const passageOf = (text: string): Passage => {
    const lead = text.split(OPEN, 1)[0]!;
    const pieces = [...text.slice(lead.length).matchAll(PIECE)];
    return {
      lead: lead === " " ? "" : lead,
      pieces: pieces.map(([, space, n, words]) => ({ ...dresses[Number(n)]!, text: space! + words! })),
    };
  };
  const blocks: Block[] = [];
  for (const line of converter().turndown(page.body).split("\n")) {
    const last = blocks.at(-1);
    if (!line.includes(ROW)) blocks.push(passageOf(line.trimEnd()));
    else {
      const row = line
        .slice(line.indexOf(ROW) + 1)
        .split(CELL)
        .map(passageOf);
      if (Array.isArray(last)) last.push(row);
      else blocks.push([row]);
    }
  }
  return { blocks, hidden, starts, lacksNumbers };
}
