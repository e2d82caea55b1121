// A document's headings and numbered clauses, read from the text on screen so that they follow typing.

import type { Text } from "@codemirror/state";
import { clausesOf } from "./outline/clauses";

/** For styling a line alone: `14.`, `**14.2**.` or `14.2 `. */
export const CLAUSE_NUMBER = /^\s{0,12}\**(\d{1,4}(?:\.\d{1,3})+|\d{1,4}(?=\**\.))[.*]*\s/;

export interface Section {
  at: number;
  /** 0 for a heading, 1 for a clause, 2 for a part of one. */
  depth: number;
  number: string;
  title: string;
}

const TITLE_LENGTH = 60;

export function withoutMarkers(text: string): string {
  return text.replace(/\*\*|(?<!\S)\*(?=\S)|(?<=\S)\*(?!\S)/g, "");
}

/** The whole text is read each time, since whether a number begins a clause depends on those around it. */
export function outlineOf(doc: Text): Section[] {
  const enclosing: Section[] = [];
  return clausesOf(doc.toString()).map(({ at, number = "", title, depth, gathers }) => {
    const letters = [...title];
    if (letters.length > TITLE_LENGTH) title = `${letters.slice(0, TITLE_LENGTH).join("").trim()}…`;
    const level = gathers ? 0 : enclosing[depth - 1]?.depth ? 2 : 1;
    return (enclosing[depth] = { at, depth: level, number, title: title === number ? "" : title });
  });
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
