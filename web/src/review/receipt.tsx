// What a revert or an undo did, kept true as others act.

import { useLayoutEffect, useRef } from "preact/hooks";
import { count, list } from "../ui/format";
import { Act, Icon, IconButton } from "../ui/parts";
import { isInField } from "../ui/timing";
import type { Receipt, Taking } from "./receipts";
import type { Review } from "./review";
import { type Card, cardsOf, reasonsOf, tally } from "./spots";
import { headline, lostChoice, takenBy } from "./wording";

const MOST_LINES = 3;

function summary(cards: Card[], { markedAny, awaitsReport }: Receipt, areOthers: boolean): string {
  if (awaitsReport) return "Looking for places to settle…";
  const { kept, check } = tally(cards);
  const parts = [kept && `${count(kept, "place")} kept`, check && `${count(check, "place")} to read`];
  if (cards.length) return `${list(parts.filter((part) => part !== 0))}:`;
  if (areOthers) return "None of the places to settle is from this step.";
  return markedAny ? "No places are left to settle." : "Nothing is left to settle.";
}

export function Lines({ lines }: { lines: string[] }) {
  return (
    <ul class="kept-list">
      {lines.slice(0, MOST_LINES).map((line, index) => (
        <li key={index}>{line}</li>
      ))}
      {lines.length > MOST_LINES && <li>And {lines.length - MOST_LINES} more.</li>}
    </ul>
  );
}

export function ReceiptCard({ review: { actions, places }, receipt }: { review: Review; receipt: Receipt<Taking> }) {
  const { facts, reverting, acceptors = [] } = receipt;
  const { revert } = facts;
  // Those of the list have read the text around them.
  const listed = new Map(places.cards.value.map((card) => [card.ids[0], card]));
  const cards = cardsOf(facts).map((card) => ({ ...card, isTypedBack: listed.get(card.ids[0])?.isTypedBack }));
  const card = useRef<HTMLElement>(null);
  useLayoutEffect(() => void (isInField() || card.current!.focus()), [revert]);
  const standing = facts.state === "reverted";
  return (
    <section class="receipt" aria-label="Receipt" tabIndex={-1} ref={card}>
      <div class="row">
        <Icon name="check" />
        <strong class="grow" role="status">
          {headline(receipt)}
        </strong>
        <IconButton
          icon="close"
          label="Close the receipt"
          onClick={() => (actions.receipts.taking.value = undefined)}
        />
      </div>
      {standing && facts.outvoted.length > 0 && (
        <div class="outvoted" role="alert">
          <strong>{count(facts.outvoted.length, "choice")} of yours did not stand.</strong>
          <Lines lines={facts.outvoted.map((lost) => lostChoice(lost, "you", receipt.passages))} />
        </div>
      )}
      {facts.moved && !facts.redundant && (
        <p>
          {receipt.outrun
            ? "The run went on after your preview, and what it wrote then was taken back too."
            : "The text changed between your preview and your click, so the result differs from the preview."}
        </p>
      )}
      {standing && acceptors.length > 0 && (
        <p>
          That includes {count(acceptors.length, "change")} that {list(acceptors)} had accepted.
        </p>
      )}
      {standing && <p>{summary(cards, receipt, listed.size > 0)}</p>}
      {standing && cards.length > 0 && <Lines lines={cards.map((each) => reasonsOf(each)[0]!.words)} />}
      <div class="row">
        <span class="grow muted">{facts.saved ? "Saved on two machines" : "On one machine only when it was made"}</span>
        {!facts.undone_by && (
          <Act key={revert} about={revert} onClick={() => actions.undo(revert, takenBy(receipt), !reverting)}>
            <Icon name="undo" /> {reverting ? "Undo" : "Take back again"}
          </Act>
        )}
      </div>
    </section>
  );
}
