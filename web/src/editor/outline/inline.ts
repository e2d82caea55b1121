// A list that begins on its clause's own line. The twin of retract-prose's outline/inline.rs.

import { Line, WRAP_WIDTH } from "./line";
import { isBracketed, type Marker, markerOf } from "./marker";

const STOPS = /^[\s\\.):*_\-–—）．、：]*$|[.:][*_]*\s*$/;

function cutFirstItem(whole: string, line: Line, goesOn: (outer: Marker, inner: Marker) => boolean): Line[] {
  const outer = line.heading ? undefined : line.marker;
  for (const { index } of outer?.rest.slice(0, WRAP_WIDTH).matchAll(/\s/g) ?? []) {
    const rest = outer!.rest.slice(index + 1);
    const inner = STOPS.test(outer!.rest.slice(0, index)) ? markerOf(rest, false) : undefined;
    if (!inner || !(isBracketed(inner) || inner.label.startsWith(`${outer!.label}.`))) continue;
    const isSibling = inner.readings.some(({ style }) => outer!.readings.some((own) => own.style === style));
    const cut = line.text.length - rest.length;
    const head = new Line(line.at, line.indent, line.text.slice(0, cut).trimEnd(), line.apart, undefined, false, false);
    if (isSibling || !head.marker || !goesOn(outer!, inner)) continue;
    const item = new Line(
      whole.indexOf(line.text, line.at) + cut,
      line.indent,
      rest,
      true,
      undefined,
      false,
      line.continued,
    );
    return [head, ...cutFirstItem(whole, item, goesOn)];
  }
  return [line];
}

/** The lines, each cut before the first item of a list whose second begins a later line of its clause. */
export function withFirstItems(whole: string, lines: Line[]): Line[] {
  const next = new Map<string, number>();
  const at = (style: string, place: number) => next.get(`${style} ${place}`) ?? Infinity;
  const goesOn = (outer: Marker, inner: Marker) => {
    const end = Math.min(...outer.readings.map(({ style, place }) => at(style, place + 1)));
    return inner.readings.some(({ style, place }) => place === 1 && at(style, 2) < Math.min(end, at(style, 1)));
  };
  const all: Line[] = [];
  for (let index = lines.length - 1; index >= 0; index--) {
    for (const part of cutFirstItem(whole, lines[index]!, goesOn).reverse()) {
      for (const { style, place } of part.marker?.readings ?? []) next.set(`${style} ${place}`, index);
      all.push(part);
    }
  }
  return all.reverse();
}
