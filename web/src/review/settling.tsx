// The list of places to settle, and the receipt for settling one.

import { useSignal } from "@preact/signals";
import { useId } from "preact/hooks";
import type { Settlement } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { count } from "../ui/format";
import { Act, Icon, IconButton } from "../ui/parts";
import { isInField, onceDrawn } from "../ui/timing";
import { isWholePassage, SpotCard } from "./cards";
import { whoseWords } from "./choices";
import type { Receipt, Settling } from "./receipts";
import type { Review } from "./review";
import { type Card, quoted } from "./spots";
import { lossOf, settlementLine } from "./wording";

const FIRST_CARDS = 50;
const BUTTONS: Record<Settlement, string> = {
  leave: "Leave it",
  remove: "Remove it",
  keep: "As before the revert",
  restore: "Put the original back",
};
const IN_LONG_PASSAGE: Partial<Record<Settlement, string>> = {
  keep: "For this whole long passage.",
  restore: "For this whole long passage.",
};

/** All that a card says of one of its buttons. */
function aboutOf({ ids, present, outcomes }: Card, action: Settlement): unknown {
  return [action, ids, present, outcomes.find((outcome) => outcome.action === action)];
}

/** A button, with how the place would then read. In a long passage that is not all that changes. */
function Offer({ card, action, onClick }: { card: Card; action: Settlement; onClick: (event: Event) => void }) {
  const id = useId();
  const outcome = card.outcomes.find((each) => each.action === action);
  const removes = outcome?.removes ?? [];
  return (
    <>
      <Act about={aboutOf(card, action)} onClick={onClick} aria-describedby={id}>
        {BUTTONS[action]}
      </Act>
      <span id={id}>
        {!isWholePassage(card) && IN_LONG_PASSAGE[action] && <span class="note">{IN_LONG_PASSAGE[action]} </span>}
        {outcome && (
          <>
            <span class="note">Then: </span>
            {outcome.text.trim() ? (
              <span class="reading">{quoted(outcome.text, Infinity)}</span>
            ) : (
              <i>nothing is left of it.</i>
            )}
          </>
        )}
        {removes.length > 0 && <span class="deletes"> Deletes {whoseWords(removes)}.</span>}
        {Boolean(outcome?.spaces_before || outcome?.spaces_after) && (
          <span class="note"> A space beside it goes too.</span>
        )}
      </span>
    </>
  );
}

function Buttons({ review, card }: { review: Review; card: Card }) {
  const settle = (action: Settlement) => (event: Event) => {
    const item = (event.currentTarget as HTMLElement).closest("li")!;
    const panel = item.closest(".review")!;
    review.actions.settle(card, action, review.places.version, () => {
      // To the next card's words and not to its button, so that a held key settles nothing unread.
      const next = (item.nextElementSibling ?? item.previousElementSibling)?.querySelector("button");
      review.places.drop(card);
      if (!isInField())
        onceDrawn(() => (next?.isConnected ? next : panel.querySelector<HTMLElement>(".settled"))?.focus());
    });
  };
  const offered = (Object.keys(BUTTONS) as Settlement[]).filter((action) => card.actions.includes(action));
  return (
    <div class="outcomes">
      <Act about={aboutOf(card, "leave")} onClick={settle("leave")}>
        {BUTTONS.leave}
      </Act>
      {offered.map((action) => (
        <Offer key={action} card={card} action={action} onClick={settle(action)} />
      ))}
    </div>
  );
}

export function PlaceList({ space: { review, doc } }: { space: Workspace }) {
  const cards = review.places.cards.value;
  const limit = useSignal(FIRST_CARDS);
  if (!cards.length) return null;
  return (
    <section class="stack" aria-label="Places to settle">
      <h3 class="label">{count(cards.length, "place")} to settle</h3>
      <ul class="stack">
        {cards.slice(0, limit.value).map((card) => (
          <SpotCard key={card.ids[0]} review={review} card={card} present="Now">
            {!doc.readOnly.value && <Buttons review={review} card={card} />}
          </SpotCard>
        ))}
      </ul>
      {cards.length > limit.value && <button onClick={() => (limit.value *= 3)}>Show more places</button>}
    </section>
  );
}

/** At the foot of the panel, so that the list does not move under the pointer. */
export function SettlementCard({ review, receipt }: { review: Review; receipt: Receipt<Settling> }) {
  const { actions, places } = review;
  const { revert, state, saved } = receipt.facts;
  const isMarked = places.cards.value.some(({ ids }) => ids.some((id) => receipt.card?.ids.includes(id)));
  return (
    <section class={lossOf(receipt) ? "settled lost" : "settled"} aria-label="Settlement" tabIndex={-1}>
      <div class="row">
        <span class="grow" role="status">
          {settlementLine(receipt, isMarked)}
          {!saved && " That is on one machine only so far."}
        </span>
        {state === "reverted" && (
          <Act
            key={revert}
            about={revert}
            aria-label="Undo the settlement"
            onClick={() => actions.undoSettlement(revert, receipt)}
          >
            <Icon name="undo" /> Undo
          </Act>
        )}
        <IconButton
          icon="close"
          label="Close this receipt"
          onClick={() => (actions.receipts.settling.value = undefined)}
        />
      </div>
    </section>
  );
}
