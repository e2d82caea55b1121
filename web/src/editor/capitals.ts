// The capitals that Replace gives its new words. Those of a name are part of it, so in doubt they stay as typed.

/** Words that contracts write with a capital as a defined term, and otherwise without. */
const TERMS = new Set(
  `account addendum adviser advisor affiliate agency agent agreement amendment amount annex appendix applicant application
  article asset assignee assignor attachment authority bank beneficiary board borrower broker business buyer carrier charge
  claim claimant clause client closing company completion confidential consultant content contract contractor controller cost
  counterparty creditor customer data date day dealer debtor deed defendant deliverable deposit developer director discloser
  distributor document documentation effective employee employer equipment event exhibit expense facility fee firm form
  franchisee franchisor goods grantee grantor group guarantee guarantor hardware hirer holder information insured insurer
  investor invoice issuer landlord law lease lender lessee lessor licence license licensee licensor loan loss manager
  manufacturer material member merchant month notice offer officer operator order owner paragraph part participant partner
  party payment period personal personnel plan platform policy premises price principal processor product project property
  provider purchase purchaser rate recipient rent report representative reseller right schedule section seller service share
  shareholder site software solution specification sponsor staff statement subcontractor subscriber subscription subsidiary
  supplier support system tenant term territory trustee user vendor warranty week work worker working year
  a an and any each of or the this`.split(/\s+/),
);

/** Everyday words that are also abbreviations, and that no article comes before. */
const PLAIN = new Set("am as at be he in is it me no on or our so to us we who".split(" "));

export const isPlainWord = (word: string) => PLAIN.has(word);

const WORD = /\p{L}+/gu;
/** As in running text, and not in an address or a file's name. */
const SMALL_WORD = /(?<=^|[\s("“])\p{Ll}+(?=[.,;:)"”]*(?:\s|$))/gu;

const isUpper = (text: string) => /\p{Lu}.*\p{Lu}/su.test(text) && !/\p{Ll}/u.test(text);
const startsUpper = (text: string) => /^\P{L}*\p{Lu}/u.test(text);

function isTerm(word: string): boolean {
  const forms = [word, word.replace(/s$/, ""), word.replace(/(?<=[sx])es$/, ""), word.replace(/ies$/, "y")];
  return forms.some((it) => TERMS.has(it));
}

/** Whether each word is one that has a form in small letters, as a known term or in this text. */
function isCommon(words: string, text: () => string): boolean {
  if (/\p{L}\p{Lu}|\p{L}[.@/]\p{L}/u.test(words)) return false;
  const unknown = (words.match(WORD) ?? []).filter((word) => startsUpper(word) && !isTerm(word.toLowerCase()));
  const small = new Set(unknown.length ? text().match(SMALL_WORD) : []);
  return unknown.every((word) => small.has(word.toLowerCase()));
}

/** A match as it shows, with the words on each side of it in its line. */
export interface Match {
  before: string;
  found: string;
  after: string;
}

function wordsBeside({ before, after }: Match): string[] {
  return [before.match(WORD)?.at(-1), after.match(WORD)?.[0]].filter((word) => word !== undefined);
}

/** A passage in capitals, such as a disclaimer or a title, and not an acronym in a sentence. */
function isConspicuous(match: Match): boolean {
  const beside = wordsBeside(match);
  return beside.some(isUpper) || !/\p{Ll}/u.test(beside.join());
}

/** A short word in capitals that is no known term, outside a passage in capitals. `US` is then not `us`. */
export function isAcronym(match: Match): boolean {
  const beside = wordsBeside(match);
  const isAmidCapitals = beside.length > 0 && !/\p{Ll}/u.test(beside.join());
  const word = match.found.toLowerCase();
  const isNoun = isPlainWord(word) && /(?<!\p{L})(?:the|an?)\s+$/iu.test(match.before);
  return /^\p{Lu}{2,4}$/u.test(match.found) && !isTerm(word) && (isNoun || !isAmidCapitals);
}

/** Gives `words` capitals that differ from their own as those of a match do from `typed`. `text` is the document's. */
export function casing(typed: string, words: string, text: () => string): (match: Match) => string {
  // In the first case the capitals are what is being replaced.
  if (typed.toLowerCase() === words.toLowerCase() || isUpper(typed)) return () => words;
  const isName = !isCommon(words, text);
  return (match) => {
    const { found } = match;
    if (isAcronym(match)) return words;
    if (isUpper(found)) return !isName || isConspicuous(match) ? words.toUpperCase() : words;
    if (startsUpper(found) === startsUpper(typed)) return words;
    if (startsUpper(found))
      return words.replace(/(?<=^[^\p{L}\d]*)\p{Ll}(?!\S*(?:\p{Lu}|[.@/]\p{L}))/u, (first) => first.toUpperCase());
    if (isName) return words;
    // A later letter that stands alone is a label, as in Party A.
    return words.replace(/\p{Lu}/u.test(found) ? /\p{L}/u : /^\P{L}*\p{L}+|\p{L}{2,}/gu, (it) => it.toLowerCase());
  };
}
