// The list of places to settle, and the receipt for settling one.

import { useSignal } from "@preact/signals";
import { useId } from "preact/hooks";
import type { Settlement } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { count } from "../ui/format";
import { Icon, IconButton } from "../ui/parts";
import type { SettlementReceipt } from "./actions";
import { isWholePassage, SpotCard } from "./cards";
import { whoseWords } from "./choices";
import type { Review } from "./review";
import { type Card, cited, quoted } from "./spots";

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

const LOST = "Your settlement did not stand. Someone else settled this place otherwise at the same time.";

export const SETTLED: Record<Settlement, string> = {
  leave: "left a place as it reads",
  remove: "removed the words that were kept at a place",
  keep: "kept a place as it read before the revert",
  restore: "put the original back at a place",
};

/** A button, with how the place would then read. In a long passage that is not all that changes. */
function Offer({ card, action, onClick }: { card: Card; action: Settlement; onClick: (event: Event) => void }) {
  const id = useId();
  const outcome = card.outcomes.find((each) => each.action === action);
  const removes = outcome?.removes ?? [];
  return (
    <>
      <button onClick={onClick} aria-describedby={id}>
        {BUTTONS[action]}
      </button>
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
      requestAnimationFrame(() => (next?.isConnected ? next : panel.querySelector<HTMLElement>(".settled"))?.focus());
    });
  };
  const offered = (Object.keys(BUTTONS) as Settlement[]).filter((action) => card.actions.includes(action));
  return (
    <div class="outcomes">
      <button onClick={settle("leave")}>{BUTTONS.leave}</button>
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
export function SettlementCard({ review, settled }: { review: Review; settled: SettlementReceipt }) {
  const { actions, places } = review;
  const { card, action, undone, lost, revert, saved } = settled;
  const marked = places.cards.value.some(({ ids }) => ids.some((id) => card.ids.includes(id)));
  const deed = card.present ? SETTLED[action].replace("a place", () => cited([card.present])) : SETTLED[action];
  return (
    <section class="settled" aria-label="Settlement" tabIndex={-1}>
      <div class="row">
        <span class="grow" role="status">
          {lost ? LOST : undone ? `Undone.${marked ? " The place is marked again." : ""}` : `You ${deed}.`}
          {!saved && " That is on one machine only so far."}
        </span>
        {!undone && (
          <button aria-label="Undo the settlement" onClick={() => actions.undoSettlement(revert)}>
            <Icon name="undo" /> Undo
          </button>
        )}
        <IconButton icon="close" label="Close this receipt" onClick={() => (actions.settled.value = undefined)} />
      </div>
    </section>
  );
}
