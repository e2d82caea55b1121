// A document's headings and numbered clauses. The peer finds them, and their places follow the typing in between.

import { type ChangeDesc, MapMode } from "@codemirror/state";
import type { ViewUpdate } from "@codemirror/view";
import type { Clause } from "../api/types";
import { dialect } from "./dialect";

/** For styling a line alone: `14.`, `**14.2**.` or `14.2 `. */
export const CLAUSE_NUMBER = /^\s{0,12}\**(\d{1,4}(?:\.\d{1,3})+|\d{1,4}(?=\**\.))[.*]*\s/;
/** A bullet, or `(a)`. */
export const ITEM = /^\s*(?:[-*+] |\**\((?:[a-z]{1,4}|\d{1,2})\))/;

export interface Section {
  at: number;
  /** 0 for a heading, 1 for a clause, 2 for a part of one. */
  depth: number;
  number: string;
  title: string;
}

const TITLE_LENGTH = 60;
/** A number and the part of a title that shows lie within so many characters of their line's start. */
const HEADING_REACH = 100;

export function withoutMarkers(text: string): string {
  if (!dialect.isMarkdown) return text.replaceAll("\uFFFC", "▫").replaceAll("\u2028", " ");
  return text.replace(/\*\*|(?<!\S)\*(?=\S)|(?<=\S)\*(?!\S)/g, "");
}

export function sectionsOf(clauses: Clause[]): Section[] {
  const enclosing: Section[] = [];
  return clauses.map(({ at, number, title, level, gathers }) => {
    const letters = [...title];
    if (letters.length > TITLE_LENGTH) title = `${letters.slice(0, TITLE_LENGTH).join("").trim()}…`;
    const depth = gathers ? 0 : enclosing[level - 1]?.depth ? 2 : 1;
    return (enclosing[level] = { at, depth, number: number ?? "", title: title === number ? "" : title });
  });
}

/** Without those whose first character has gone. */
export function sectionsAfter(sections: Section[], way: ChangeDesc): Section[] {
  return sections.flatMap((section) => {
    const at = way.mapPos(section.at, 1, MapMode.TrackAfter);
    return at === null ? [] : { ...section, at };
  });
}

/** Most typing is deep inside a paragraph, where it changes no number and no title. */
export function mayChangeOutline({ changes, startState }: ViewUpdate): boolean {
  let may = false;
  changes.iterChanges((from, to, _from, _to, inserted) => {
    const line = startState.doc.lineAt(from);
    may ||= from - line.from < HEADING_REACH || to > line.to || inserted.lines > 1;
  });
  return may;
}

/** The index of the section that holds an offset, or -1 before the first. */
export function sectionIndex(sections: readonly Section[], at: number): number {
  let [low, high] = [0, sections.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (sections[middle]!.at <= at) low = middle + 1;
    else high = middle;
  }
  return low - 1;
}

/** The whole clause or heading around an offset: for a place in 14.2, that is 14. */
export function clauseAt(sections: readonly Section[], at: number): Section | undefined {
  const own = sectionIndex(sections, at);
  let index = own;
  while (sections[index]?.depth === 2) index--;
  return sections[index] ?? sections[own];
}

export function nameOf(section: Section | undefined): string {
  return section ? `${section.number} ${section.title}`.trim() : "Opening text";
}
