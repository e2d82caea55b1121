// Generated contracts in Markdown, and how they read by another parser than the editor's.

import MarkdownIt from "markdown-it";
import { pick, type Random } from "./seeded";

const judge = new MarkdownIt({ html: true }).disable(["image", "entity"]);

/** A character that is seen, or a line end, with its styles in alphabetical order. */
export interface Seen {
  text: string;
  styles: string[];
  heading: number;
  /** It is new, and may also take the styles of where it was put. */
  isNew?: boolean;
}

function renderedLine(line: string): Seen[] {
  const heading = /^(#{1,6}) (?=\s*\S)/.exec(line)?.[1]!.length ?? 0;
  // Lines to fill in, redactions and sums are text, whatever CommonMark makes of them.
  const source = line
    .slice(heading && heading + 1)
    .replace(/\\.|_{4,}|(?<=[a-zA-Z\d)])\*(?=\d)|(?<=\d)\*(?=[a-zA-Z(])|\[\*+\](?!\()/g, (it) =>
      it[0] === "\\" ? it : it.replaceAll("_", "¤").replaceAll("*", "¢"),
    );
  const seen: Seen[] = [];
  const open: string[] = [];
  const add = (text: string, isCode: boolean) => {
    const styles = [...new Set([...open, ...(isCode ? ["code"] : [])])].sort();
    for (const it of text.replaceAll("¤", "_").replaceAll("¢", "*")) seen.push({ text: it, styles, heading });
  };
  // The parser would trim spaces, of the line and of code.
  for (const token of judge.parseInline(source.replaceAll(" ", "\u2008"), {})[0]!.children ?? []) {
    if (token.nesting > 0) open.push(token.tag === "a" ? `a ${token.attrGet("href")}` : token.tag);
    else if (token.nesting < 0) open.pop();
    else add(token.content.replaceAll("\u2008", " "), token.tag === "code");
  }
  return seen;
}

export function rendered(text: string): Seen[] {
  return text
    .replace(/^\uFEFF/, "")
    .split(/\r?\n/)
    .flatMap((line) => [{ text: "\n", styles: [], heading: 0 }, ...renderedLine(line)])
    .slice(1);
}

export const wordsOf = (seen: Seen[]) => seen.map(({ text }) => text).join("");

const isLetter = ({ text }: Seen) => /[\p{L}\p{N}]/u.test(text);
const STYLE_KEYS: Record<string, string> = { B: "strong", I: "em" };

/** What a word processor makes of a key, or of a character that is typed, at a selection. */
export function edited(before: Seen[], from: number, to: number, key: string, copied: Seen[]): Seen[] {
  const part = before.slice(from, to);
  const style = STYLE_KEYS[key];
  const isOn = part.filter(isLetter).every(({ styles }) => styles.includes(style!));
  const toggled = (styles: string[]) => [...styles.filter((it) => it !== style), ...(isOn ? [] : [style!])].sort();
  const typed = [{ text: key === "Enter" ? "\n" : key, styles: [], heading: 0 }];
  const put = style
    ? part.map((seen) => ({ ...seen, styles: toggled(seen.styles) }))
    : key === "Copy"
      ? part
      : ({ Paste: copied, Cut: [], Del: [] }[key] ?? typed).map((seen) => ({ ...seen, isNew: true }));
  return [...before.slice(0, from), ...put, ...before.slice(to)];
}

/**
 * The first word that reads otherwise than wanted. Only the styles of letters and digits count, and none in a word that
 * has two styles and is not alike throughout or is code: Markdown cannot write all of those, nor italics for a part of a number.
 */
export function misreading(wanted: Seen[], got: Seen[]): string | undefined {
  if (wordsOf(wanted) !== wordsOf(got)) return JSON.stringify([wordsOf(wanted), wordsOf(got)]);
  for (let [from, to] = [0, 0]; from < wanted.length; from = ++to) {
    while (wanted[to]?.text.trim()) to++;
    const [word, found] = [wanted.slice(from, to), got.slice(from, to)];
    // Only what is new may have gained a style. Otherwise a wrong one would excuse itself.
    const kinds = new Set([...word, ...found.filter((_, index) => word[index]!.isNew)].flatMap(({ styles }) => styles));
    if (kinds.size > 1 && (kinds.has("code") || word.some(({ styles }) => styles.length < kinds.size))) continue;
    if (kinds.has("em") && /\d/.test(wordsOf(word)) && word.some(({ styles }) => !styles.includes("em"))) continue;
    const isWrong = ({ styles, isNew }: Seen, index: number) =>
      isNew ? styles.some((it) => !found[index]!.styles.includes(it)) : styles.join() !== found[index]!.styles.join();
    if (word.some((seen, index) => isLetter(seen) && isWrong(seen, index))) return JSON.stringify([word, found]);
  }
  return undefined;
}

const WORDS = ["the", "Buyer", "pays", "900", "within", "days", "of", "notice", "Supplier", "may", "fees", "契約", "é"];
const ODDITIES = ["______", "[Name]", "2*3", "a_b", "(a)", "$5.", "\\*", "[***]", "😀", "-", "4.1"];

export function contract(random: Random, clauses: number): string {
  const words = () => Array.from({ length: 1 + random(3) }, () => pick(random, WORDS)).join(" ");
  const phrases = [
    words,
    words,
    () => `**${words()}**`,
    () => `(“**${words()}**”)`,
    () => `**${words()}.**`,
    () => `_${words()}_`,
    () => `*${words()}*,`,
    () => `***${words()}***`,
    () => `**${words()} _${words()}_ ${words()}**`,
    () => `~~${words()}~~`,
    () => `\`${words()}\``,
    () => `[${words()}](https://example.com/${random(3)})`,
    () => `[**${words()}** ${words()}](https://example.com/terms)`,
    () => pick(random, ODDITIES),
  ];
  const sentence = () => Array.from({ length: 1 + random(5) }, () => pick(random, phrases)()).join(" ");
  const lines = [
    (n: number) => `**${n}. ${words()}**. ${sentence()}.`,
    (n: number) => `**${n}.1.** ${sentence()}`,
    (n: number) => `**Schedule ${n}**`,
    () => `${"#".repeat(1 + random(3))} ${random(2) ? words() : sentence()}`,
    () => sentence(),
  ];
  return Array.from({ length: clauses }, (_, n) => pick(random, lines)(n + 1) + "\n".repeat(1 + random(2))).join("");
}
