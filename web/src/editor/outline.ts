// A document's headings and numbered clauses, read from the text on screen so that they follow typing.

import type { Text } from "@codemirror/state";

export const HEADING = /^\uFEFF?(#{1,6}) +/;
/** `14.`, `**14.2**.` or `14.2 `, but not a line that merely starts with a figure. */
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

function sectionOf(line: string, at: number): Section | undefined {
  const heading = HEADING.exec(line);
  const rest = line.slice(heading?.[0].length ?? 0, 200);
  const clause = CLAUSE_NUMBER.exec(rest);
  if (!heading && !clause) return undefined;
  const number = clause?.[1] ?? "";
  const words = withoutMarkers(rest.slice(clause?.[0].length ?? 0)).trim();
  const caption = heading ? words.replace(/\.$/, "") : words.split(/\.(?:\s|$)/)[0]!;
  const title = caption.length > TITLE_LENGTH ? `${[...caption].slice(0, TITLE_LENGTH).join("").trim()}…` : caption;
  return number || title ? { at, depth: !number ? 0 : number.includes(".") ? 2 : 1, number, title } : undefined;
}

export function outlineOf(doc: Text): Section[] {
  const sections: Section[] = [];
  let at = 0;
  for (const line of doc.iterLines()) {
    const section = sectionOf(line, at);
    if (section) sections.push(section);
    at += line.length + 1;
  }
  return sections;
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
