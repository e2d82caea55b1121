// What reviewers did, in words. A receipt's words are a function of its facts.

import type { Choice, Outvoted, Passage, Revert, Settlement } from "../api/types";
import { count, list } from "../ui/format";
import { creditOf } from "../word/authors";
import type { Receipt, Settling, Taking } from "./receipts";
import { cited } from "./spots";

const CHOSE: Record<Choice, string> = {
  exact: "to take back only the run's words",
  keep: "to keep it as it read",
  original: "to put the original back",
};

const SETTLED: Record<Settlement, string> = {
  leave: "left a place as it reads",
  remove: "removed the words that were kept at a place",
  keep: "kept a place as it read before the revert",
  restore: "put the original back at a place",
};

export function subjectOf(revert: Revert): string {
  const authors = list(revert.run_writers?.map(creditOf) ?? revert.run_authors);
  if (revert.restores) return `the changes since a version${authors && `, by ${authors}`}`;
  const what = !revert.whole ? "part of a run" : revert.runs.length === 1 ? "a run" : count(revert.runs.length, "run");
  const runs = authors ? `${what} by ${authors}` : what;
  if (!revert.lifts?.length) return runs;
  const steps = count(revert.lifts.length, "review step");
  return revert.runs.length ? `${runs}, with ${steps}` : steps;
}

export function deedOf(revert: Revert): string {
  if (revert.redundant && revert.undoes && !revert.takes_back)
    return `undid a step on ${subjectOf(revert)}, which changed no text`;
  if (revert.settlement) return `${revert.takes_back ? "" : "undid a settlement that "}${SETTLED[revert.settlement]}`;
  const subject = subjectOf(revert);
  // Other reverts may hold the same edits, so an undo need not have restored them.
  if (!revert.redundant) return `${revert.takes_back ? "took back" : "undid the revert of"} ${subject}`;
  return revert.takes_back ? `changed nothing: ${subject} was already taken back` : "found nothing to take back";
}

/** `loser` is who made the choice, and `passages` are the run's, if they are at hand. */
export function lostChoice({ passage: id, chosen, stands, by }: Outvoted, loser: string, passages?: Passage[]): string {
  const passage = passages?.find((each) => each.id === id);
  const where = passage ? cited([passage.present || passage.written || passage.original]) : "one passage";
  return `For ${where} ${loser} chose ${CHOSE[chosen]}. At the same time ${by.author} chose ${CHOSE[stands]}, and that stands.`;
}

/** What a revert took back. */
export function takenBy({ facts: { tally }, subject, whose }: Receipt<Taking>): string {
  return whose && tally?.taken_back ? `${count(tally.taken_back, "change")} ${whose}` : subject;
}

export function headline(receipt: Receipt<Taking>): string {
  const { facts, subject, reverting, partlyHeld } = receipt;
  const { undone_by, state, outvoted, changed, redundant, tally, spots } = facts;
  if (undone_by)
    return `${undone_by.author} undid this. The changes ${state === "reverted" ? "are taken back" : "are in the text"}.`;
  if (outvoted.length && !changed) return "Another choice stands, so this changed nothing.";
  if (!reverting && state === "reverted")
    return `Undone, but another revert holds ${subject}, so it is still taken back.`;
  if (partlyHeld) return `Undone, but other reverts still hold parts of ${subject}.`;
  if (!reverting) return redundant ? `Already restored: ${subject}.` : `Restored ${subject}.`;
  if (redundant || (!changed && !spots.length && !tally?.kept)) return `Already taken back: ${subject}.`;
  if (tally?.kept && !tally.taken_back) return `The text stays as it reads. Kept ${count(tally.kept, "change")}.`;
  return `Took back ${takenBy(receipt)}${tally?.kept ? `, kept ${tally.kept.toLocaleString("en")}` : ""}.`;
}

/** How the step has lost a race, if it has. */
export function lossOf(receipt: Receipt): string | undefined {
  const { state, outvoted, overruled_by: winner } = receipt.facts;
  if (state !== "reverted" || !(winner ?? outvoted.length)) return undefined;
  if (!("action" in receipt)) return outvoted.map((lost) => lostChoice(lost, "you", receipt.passages)).join(" ");
  const where = receipt.card?.present.trim() ? ` of ${cited([receipt.card.present])}` : "";
  const deed = winner
    ? SETTLED[winner.settlement!].replace("a place", "this place")
    : `chose ${CHOSE[outvoted[0]!.stands]}`;
  return `Your settlement${where} did not stand. ${(winner ?? outvoted[0]!.by).author} ${deed}, and that stands.`;
}

/** `isMarked` says whether the place is among those to settle. */
export function settlementLine(receipt: Receipt<Settling>, isMarked: boolean): string {
  const { facts, card, action } = receipt;
  if (facts.state === "restored") return `Undone.${isMarked ? " The place is marked again." : ""}`;
  // What is kept is not what the card read.
  const words = action === "keep" ? card?.outcomes.find((outcome) => outcome.action === action)?.text : card?.present;
  return (
    lossOf(receipt) ?? `You ${words ? SETTLED[action].replace("a place", () => cited([words])) : SETTLED[action]}.`
  );
}
