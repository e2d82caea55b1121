// Clause numbers that a style sheet counts and draws.

import { numeral } from "./lists";
import type { Styles } from "./styles";

const STRING = String.raw`"(?:\\.|[^"\\])*"`;
const PART = new RegExp(
  String.raw`(${STRING})|counters?\(([\w-]+)(?:, (${STRING}))?(?:, ([\w-]+))?\)|attr\(([\w-]+)\)`,
  "g",
);

const unquoted = (text: string) => text.slice(1, -1).replace(/\\(.)/g, "$1");

/** It must be shown a page's elements in order. */
export class Counters {
  /** The outermost first. Each lasts to the end of the element that it is `within`. */
  private open: { name: string; value: number; within: Element }[] = [];

  constructor(private readonly styles: Styles) {}

  private declared(element: Element, property: string): [name: string, value: number][] {
    const text = `${this.styles.of(element, property)} ${this.styles.ofLead(element, property)}`;
    return Array.from(text.matchAll(/([\w-]+) (-?\d+)/g), ([, name, value]) => [name!, Number(value)]);
  }

  private reset(name: string, value: number, { parentElement }: Element) {
    this.open = this.open.filter((it) => it.name !== name || it.within !== parentElement);
    this.open.push({ name, value, within: parentElement! });
    return this.open.at(-1)!;
  }

  /** The number that is drawn before an element. It is null if the element counts, but the copy lacks how it shows that. */
  enter(element: Element): string | null | undefined {
    const innermost = (name: string) => this.open.findLast((it) => it.name === name) ?? this.reset(name, 0, element);
    const given = (attribute: string) => parseInt(element.getAttribute(attribute) ?? "");
    if (element.matches("ol, ul")) this.reset("list-item", (given("start") || 1) - 1, element);
    if (element.matches("li")) innermost("list-item").value = given("value") || innermost("list-item").value + 1;
    const steps = this.declared(element, "counter-increment").filter(([name]) => name !== "list-item");
    for (const [name, value] of this.declared(element, "counter-reset")) this.reset(name, value, element);
    for (const [name, step] of steps) innermost(name).value += step;
    for (const [name, value] of this.declared(element, "counter-set")) innermost(name).value = value;
    const content = this.styles.ofLead(element, "content");
    if (!/counters?\(/.test(content) && !(content.includes("attr(") && element.matches("li")))
      return steps.length ? null : undefined;
    const parts = Array.from(content.matchAll(PART), ([, text, name, joint, type = "", attribute]) => {
      if (!name) return text ? unquoted(text) : element.getAttribute(attribute!);
      const levels = joint ? this.open.filter((it) => it.name === name) : [innermost(name)];
      return levels.map(({ value }) => numeral(value, type)).join(joint && unquoted(joint));
    });
    return parts.join("").trim();
  }

  leave(element: Element): void {
    this.open = this.open.filter(({ within }) => within !== element);
  }
}
