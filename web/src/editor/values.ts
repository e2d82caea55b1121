// Where a whole word or number may begin and end. The twin of `joins` in retract-prose's words.rs and `is_bound` in its
// matching.rs, which give the reasons. crates/retract-prose/tests/bounds.txt holds both to one answer.

/** How many characters on each side of a place can decide. */
export const VALUE_CONTEXT = 10;

const among = (pattern: RegExp) => (character?: string) => character !== undefined && pattern.test(character);
const isMark = among(/\p{M}/u);
const isLetter = among(/[\p{Alphabetic}\p{N}\p{M}]/u);
const isNumeric = among(/\p{N}/u);
const isCurrency = among(/\p{Sc}/u);
const isIdeographicNumeral = among(/[〇零一二三四五六七八九两兩壹贰貳叁參肆伍陆陸柒捌玖十百千万萬億亿兆拾佰仟]/);
const isJamo = among(/[\u1100-\u11ff]/);
const isUnspaced = among(
  /(?!\p{M})[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u2e80-\u312f\u3190-\u9fff\uf900-\ufaff\uff66-\uff9f\u{20000}-\u{3ffff}]/u,
);
const isSpaced = (character?: string) => isLetter(character) && !isUnspaced(character);
const SCALE = /^(?:hundred|thousand|million|billion|trillion)/i;

/** The characters of a text as they are compared: without what is invisible, with plain signs, and decomposed. */
function compared(text: string): string[] {
  const plain = text
    .replace(/[\xAD\u061c\u0640\u200b-\u200f\u202a-\u202e\u2060-\u2069\ufeff]/g, "")
    .replace(/[‘’‚‛′ʼ]/g, "'")
    .replace(/[‐‑−]/g, "-")
    .replace(/[\uff01-\uff5e]/g, (wide) => wide.normalize("NFKC"))
    .replace(/\s+/g, " ");
  return [...plain.normalize("NFD")];
}

/** Whether the sign or space at `at` is tied into a value on its left, and on its right. */
function ties(characters: string[], at: number): [boolean, boolean] {
  const near = (by: number) => characters[at + by] ?? "\n";
  const digit = (by: number) => isNumeric(near(by)) && isSpaced(near(by));
  const both = (tied: boolean): [boolean, boolean] => [tied, tied];
  const inWord = isSpaced(near(-1)) && isSpaced(near(1));
  const leads = (by: number) => digit(by + 1) || ("-.".includes(near(by + 1)) && digit(by + 2) && !digit(by - 1));
  const sign = near(0);
  if (sign === "'" || (sign === "-" && inWord)) return both(inWord);
  if ("-+".includes(sign)) {
    const follows = isSpaced(near(-1)) || "-%)".includes(near(-1));
    return [false, !follows && (digit(1) || (isCurrency(near(1)) && digit(2)))];
  }
  if (sign === "." && digit(1) && (near(-1) === " " || isCurrency(near(-1)))) return [false, true];
  if (".,٫٬".includes(sign)) return both(digit(-1) && digit(1));
  if ("%‰".includes(sign)) return [digit(-1), false];
  if (isCurrency(sign)) return [leads(0) ? /[A-Z]/.test(near(-1)) : digit(-1), leads(0)];
  if (sign !== " " || digit(-1) === digit(1)) return both(false);
  if (digit(1)) return both(isCurrency(near(-1)) && !digit(-2) && !(near(-2) === " " && digit(-3)));
  const scale = SCALE.exec(characters.slice(at + 1).join(""))?.[0];
  const isScaled = scale !== undefined && !isSpaced(near(scale.length + 1));
  return both(near(1) === "%" || (isCurrency(near(1)) && !leads(1)) || isScaled);
}

/** Whether one value spans the place between two rows of characters. */
function joins(before: string[], after: string[]): boolean {
  const [left, right, all] = [before.at(-1)!, after[0]!, [...before, ...after]];
  if (isSpaced(left) && isSpaced(right)) return true;
  if (/[a-z]/i.test(left) && " ,.".includes(right)) return false;
  return (!isSpaced(left) && ties(all, before.length - 1)[1]) || (!isSpaced(right) && ties(all, before.length)[0]);
}

/** Whether a match may `start`, or else end, between two texts that a reader sees. */
export function isBound(earlier: string, later: string, start: boolean): boolean {
  const [before, after] = [compared(earlier).slice(-VALUE_CONTEXT), compared(later).slice(0, VALUE_CONTEXT)];
  const [left, right] = [before.at(-1), after[0]];
  if (left === undefined || right === undefined) return true;
  const [outside, around] = [start ? left : right, `${before.join("")}\0${after.join("")}`];
  if (isMark(right) || (isIdeographicNumeral(left) && isIdeographicNumeral(right))) return false;
  // A time, a date or a fraction is one number, and so are digits in groups.
  if (/\p{N}(?:\0[:/']|[:/']\0)\p{N}|(?<![\d.])\d{1,3}(?: \0|\0 )\d{3}(?!\d)/u.test(around)) return false;
  if (/[\p{L}\p{N}\p{M}](?:\0_|_\0)[\p{L}\p{N}]/u.test(around)) return false;
  if (isJamo(right) && (!start || !isJamo(left))) return right < "\u1160";
  if (!start && right === "'" && after.length > 1) return after[1] !== "t" || left !== "n";
  if (start && left === "'" && isLetter(after[1])) return true;
  if ((!isLetter(outside) && !".,-+ ٫٬".includes(outside)) || (start && left === " ")) return true;
  return !joins(before, after);
}
