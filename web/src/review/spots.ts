// The spots that the peer marks, in a lawyer's words. A spot is one card, and names its entries of `kept` and `check`.

import type { ChangeDesc, Text } from "@codemirror/state";
import type { Check, Extent, Kept, Spot, Why } from "../api/types";
import { withoutMarkers } from "../editor/outline";
import { list, shorten } from "../ui/format";

/** A spot with its entries. */
export interface Card extends Spot {
  kept: Kept[];
  check: Check[];
  /** Words that a revert would restore stand there already, or right beside it. */
  isTypedBack?: boolean;
}

export interface Reason {
  label: string;
  words: string;
}

export function onScreen<Item extends Extent>(items: readonly Item[], way: ChangeDesc): Item[] {
  return items.map((item) => {
    const at = way.mapPos(item.at, item.len ? 1 : -1);
    return { ...item, at, len: Math.max(0, way.mapPos(item.at + item.len, -1) - at) };
  });
}

export function cardsOf(reply: { spots: Spot[]; kept: Kept[]; check: Check[] }): Card[] {
  const byId = <Entry extends { id: string }>(entries: Entry[]) => new Map(entries.map((entry) => [entry.id, entry]));
  const [kept, check] = [byId(reply.kept), byId(reply.check)];
  return reply.spots.map((spot) => ({
    ...spot,
    kept: spot.ids.flatMap((id) => kept.get(id) ?? []),
    check: spot.ids.flatMap((id) => check.get(id) ?? []),
  }));
}

/** Puts cards where they are in the screen's text, and reads it there. */
export function cardsOnScreen(cards: readonly Card[], way: ChangeDesc, text: Text): Card[] {
  const wordsOf = (words: string) => ` ${(words.match(/[\p{L}\p{N}]+/gu) ?? []).join(" ")} `;
  return onScreen(cards, way).map((card) => {
    const isBack = ({ text: words }: Kept) => {
      const reach = words.length + 2;
      const [before, after] = [
        text.sliceString(Math.max(0, card.at - reach), card.at),
        text.sliceString(card.at + card.len, card.at + card.len + reach),
      ];
      const wanted = wordsOf(words);
      return (
        wanted.trim() !== "" &&
        (wordsOf(card.present) === wanted || wordsOf(before).endsWith(wanted) || wordsOf(after).startsWith(wanted))
      );
    };
    const away = card.kept.filter(({ kind }) => kind === "not_restored");
    return { ...card, isTypedBack: away.length > 0 && away.every(isBack) };
  });
}

/** How many cards keep something, and how many others are only to be read. */
export function tally(cards: readonly Card[]): { kept: number; check: number } {
  const kept = cards.filter((card) => card.kept.length).length;
  return { kept, check: cards.length - kept };
}

export function quoted(text: string, most = 240): string {
  return shorten(withoutMarkers(text), most).replace(/\s*\n\s*/g, " ¶ ");
}

function citation(text: string, most: number): string {
  return text.trim() ? `“${quoted(text.trim(), most)}”` : "a space";
}

export function citedInFull(texts: readonly string[]): string {
  return list(texts.map((text) => citation(text, Infinity)));
}

/** Pieces of text in quotation marks. Only the first few are spelt out. */
export function cited(texts: readonly string[]): string {
  const all = texts.map((text) => citation(text, 80));
  return list(all.length > 4 ? [...all.slice(0, 3), `${all.length - 3} more`] : all);
}

function who(entries: readonly (Kept | Check)[]): string {
  return list(entries.flatMap(({ by }) => by.map(({ author }) => author))) || "Someone";
}

function what(entries: readonly (Kept | Check)[]): string {
  return cited(entries.map(({ text }) => text));
}

function keptReasons({ kept, present, isTypedBack }: Card): Reason[] {
  const of = (kind: Kept["kind"]) => kept.filter((entry) => entry.kind === kind);
  const [away, gone, held, stranded] = [of("not_restored"), of("already_removed"), of("not_removed"), of("stranded")];
  const reasons: Reason[] = [];
  const add = (entries: Kept[], label: string, words: string) =>
    entries.length && reasons.push({ label, words: `${who(entries)} ${words}` });
  add(held, "Value kept", `changed this value, so ${what(held)} stays.`);
  if (isTypedBack) add(away, "Typed back", `has already typed ${what(away)} back, so it is not put in twice.`);
  else if (!gone.length) add(away, "Not restored", `changed this place, so ${what(away)} does not come back.`);
  else if (present.trim()) add(away, "Overwritten", `wrote over ${what(gone)}, so ${what(away)} does not come back.`);
  else add(away, "Not restored", `deleted ${what(gone)}, so ${what(away)} does not come back.`);
  add(stranded, "Stranded", `wrote ${what(stranded)} in text that is taken back. That stays.`);
  if (!away.length) add(gone, "Already removed", `had already removed ${what(gone)}.`);
  return reasons;
}

type Wording = [label: string, words: (entries: Check[]) => string];

function afterAccess(did: string): Wording {
  return [
    "Access had ended",
    (entries) => `${who(entries)} ${did} on a peer that had not yet heard that their access had ended.`,
  ];
}

const CHECKS: Record<Why | "repeated", Wording> = {
  unauthorized: afterAccess("changed the text here"),
  renamed: afterAccess("set the title"),
  shared: afterAccess("changed who can open this document"),
  created: afterAccess("made this document"),
  repeated: ["Made twice", (entries) => `${who(entries)} sent one edit to two peers, and each has made it.`],
  merged: ["Merged edits", (entries) => `Two edits made at the same time formed ${what(entries)}, which nobody wrote.`],
  numbering: ["Numbering", (entries) => `The number ${what(entries)} is doubled or out of sequence.`],
  reference: ["Cross-reference", (entries) => `${what(entries)} cites a clause whose number has changed or gone.`],
  term: ["Defined term", (entries) => `${what(entries)} is no longer defined, or has been replaced everywhere else.`],
  beside: ["May depend on it", (entries) => `${who(entries)} wrote ${what(entries)} beside text that is taken back.`],
  copied: [
    "Same words",
    (entries) =>
      entries.some(({ len }) => len)
        ? `${who(entries)} wrote words here that match some that are taken back. They stay.`
        : `${who(entries)} deleted a sentence here that the run had repeated, so neither is left.`,
  ],
  markup: ["Formatting", () => "Bold or italic marks are left unpaired."],
  unread: ["New wording", () => "Nobody has read this sentence in this form."],
};

/** A mark on the title, the sharing or the whole document has no text to show. */
export function isAboutText({ kept, check }: Card): boolean {
  return kept.length > 0 || !check.length || check.some(({ why }) => !["renamed", "shared", "created"].includes(why));
}

/** Why a card is marked, the gravest first. A newer peer may give reasons that this editor has no words for. */
export function reasonsOf(card: Card): Reason[] {
  const named = (start: string) => card.kept.filter(({ id }) => id.startsWith(start));
  const [moved, left] = [named("moved-"), named("left-")];
  const reasons = keptReasons({ ...card, kept: card.kept.filter((one) => ![...moved, ...left].includes(one)) });
  if (left.length)
    reasons.push({ label: "Stranded", words: `${who(left)} wrote ${what(left)} while someone deleted its paragraph.` });
  if (moved.length)
    reasons.push({ label: "Not moved", words: "This is not where a move meant it to be, because of another move." });
  for (const [why, [label, words]] of Object.entries(CHECKS)) {
    const entries = card.check.filter((entry) => (entry.repeated ? "repeated" : entry.why) === why);
    if (entries.length) reasons.push({ label, words: words(entries) });
  }
  return reasons.length ? reasons : [{ label: "To check", words: "Someone should read this." }];
}
