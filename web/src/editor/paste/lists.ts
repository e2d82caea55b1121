// The numbers of a list's items, which a browser draws and HTML does not hold.

import type { Styles } from "./styles";

const ROMAN = { m: 1000, cm: 900, d: 500, cd: 400, c: 100, xc: 90, l: 50, xl: 40, x: 10, ix: 9, v: 5, iv: 4, i: 1 };
const TYPES: Record<string, string> = { a: "lower-alpha", A: "upper-alpha", i: "lower-roman", I: "upper-roman" };

export function numeral(n: number, type: string): string {
  let text = "";
  if (n < 1 || n > 3999 || !/roman|alpha|latin/.test(type)) return String(n);
  if (type.includes("roman")) {
    for (const [letters, value] of Object.entries(ROMAN)) for (; n >= value; n -= value) text += letters;
  } else for (; n > 0; n = Math.floor((n - 1) / 26)) text = String.fromCharCode(97 + ((n - 1) % 26)) + text;
  return type.includes("upper") ? text.toUpperCase() : text;
}

/** Each item's number, bullet or nothing. `start` may overrule the first number, unless the item has its own. */
export function markersOf(list: Element, styles: Styles, start: (guess: number) => number): Map<Element, string> {
  const items = [...list.children].filter((child) => child.localName === "li");
  const step = list.hasAttribute("reversed") ? -1 : 1;
  const style = (element: Element) =>
    styles.of(element, "list-style-type") || TYPES[element.getAttribute("type") ?? ""];
  const isItem = (item: Element) => /^$|list-item/.test(styles.of(item, "display"));
  const typeOf = (item: Element) => (isItem(item) ? (style(item) ?? style(list) ?? "") : "none");
  const isNumbered = (item: Element) => list.localName === "ol" && !/none|disc|circle|square/.test(typeOf(item));
  let n = parseInt(list.getAttribute("start") ?? "") || (step < 0 ? items.length : 1);
  if (items[0] && isNumbered(items[0]) && !items[0].hasAttribute("value")) n = start(n);
  n -= step;
  return new Map(
    items.map((item) => {
      n = parseInt(item.getAttribute("value") ?? "") || n + step;
      return [item, isNumbered(item) ? `${numeral(n, typeOf(item))}.` : typeOf(item).includes("none") ? "" : "-"];
    }),
  );
}
