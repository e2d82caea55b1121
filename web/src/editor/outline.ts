// A document's headings and numbered clauses, read from the text on screen so that they follow typing.

import type { ChangeDesc, Text } from "@codemirror/state";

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

/** The sections that start in these lines, both included. */
export function outlineOf(doc: Text, first = 1, last = doc.lines): Section[] {
  const sections: Section[] = [];
  let at = doc.line(first).from;
  for (const line of doc.iterLines(first, last + 1)) {
    const section = sectionOf(line, at);
    if (section) sections.push(section);
    at += line.length + 1;
  }
  return sections;
}

/** The outline of `doc`, from that of the text before `changes`. It reads only the lines that they touch. */
export function outlineAfter(before: readonly Section[], changes: ChangeDesc, doc: Text): Section[] {
  const sections: Section[] = [];
  let [next, shift, unread] = [0, 0, 1];
  const keepUpTo = (end: number) => {
    for (; next < before.length && before[next]!.at < end; next++) {
      sections.push({ ...before[next]!, at: before[next]!.at + shift });
    }
  };
  changes.iterChangedRanges((fromA, toA, fromB, toB) => {
    const [first, last] = [doc.lineAt(fromB), doc.lineAt(toB)];
    keepUpTo(fromA - (fromB - first.from));
    next = sectionIndex(before, toA) + 1;
    shift = toB - toA;
    if (unread > last.number) return;
    for (const section of outlineOf(doc, Math.max(unread, first.number), last.number)) sections.push(section);
    unread = last.number + 1;
  });
  keepUpTo(Infinity);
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
