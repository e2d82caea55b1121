// What a revert or an undo did, kept true as others act.

import { useLayoutEffect, useRef } from "preact/hooks";
import type { Choice, Outvoted, Passage } from "../api/types";
import { count, list } from "../ui/format";
import { Icon, IconButton } from "../ui/parts";
import type { Actions, Receipt } from "./actions";
import { type Card, cardsOf, cited, reasonsOf, tally } from "./spots";

const MOST_LINES = 3;
const CHOSE: Record<Choice, string> = {
  exact: "to take back only the run's words",
  keep: "to keep it as it read",
  original: "to put the original back",
};

function headline({ reply, subject, reverting, keeping, partlyHeld }: Receipt): string {
  if (reply.undone_by)
    return `${reply.undone_by.author} undid this. The changes ${reply.state === "reverted" ? "are taken back" : "are in the text"}.`;
  if (reply.outvoted.length && !reply.changed) return "Another choice stands, so this changed nothing.";
  if (keeping && !reply.changed) return "The text stays as it reads.";
  if (reverting && !reply.changed && !reply.spots.length) return `Already taken back: ${subject}.`;
  if (!reverting && reply.state === "reverted")
    return `Undone, but another revert holds ${subject}, so it is still taken back.`;
  if (partlyHeld) return `Undone, but other reverts still hold parts of ${subject}.`;
  return `${reverting ? "Took back" : "Restored"} ${subject}.`;
}

/** `loser` is who made the choice, and `passages` are the run's, if they are at hand. */
export function lostChoice({ passage: id, chosen, stands, by }: Outvoted, loser: string, passages?: Passage[]): string {
  const passage = passages?.find((each) => each.id === id);
  const where = passage ? cited([passage.present || passage.written || passage.original]) : "one passage";
  return `For ${where} ${loser} chose ${CHOSE[chosen]}. At the same time ${by.author} chose ${CHOSE[stands]}, and that stands.`;
}

function summary(cards: Card[], { markedAny }: Receipt): string {
  const { kept, check } = tally(cards);
  const parts = [kept && `${count(kept, "place")} kept`, check && `${count(check, "place")} to read`];
  if (cards.length) return `${list(parts.filter((part) => part !== 0))}:`;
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

export function ReceiptCard({ actions, receipt }: { actions: Actions; receipt: Receipt }) {
  const { reply, subject, reverting } = receipt;
  const { revert } = reply;
  const cards = cardsOf(reply);
  const card = useRef<HTMLElement>(null);
  // A receipt that opens again by itself must not take the keys from someone who is typing.
  useLayoutEffect(() => void (document.activeElement?.closest(".cm-editor") ?? card.current!.focus()), [revert]);
  const standing = reply.state === "reverted";
  return (
    <section class="receipt" aria-label="Receipt" tabIndex={-1} ref={card}>
      <div class="row">
        <Icon name="check" />
        <strong class="grow" role="status">
          {headline(receipt)}
        </strong>
        <IconButton icon="close" label="Close the receipt" onClick={() => (actions.receipt.value = undefined)} />
      </div>
      {standing && reply.outvoted.length > 0 && (
        <div class="outvoted" role="alert">
          <strong>{count(reply.outvoted.length, "choice")} of yours did not stand.</strong>
          <Lines lines={reply.outvoted.map((lost) => lostChoice(lost, "you", receipt.passages))} />
        </div>
      )}
      {reply.moved && (
        <p>
          {receipt.outrun
            ? "The run went on after your preview, and what it wrote then was taken back too."
            : "The text changed between your preview and your click, so the result differs from the preview."}
        </p>
      )}
      {standing && <p>{summary(cards, receipt)}</p>}
      {standing && cards.length > 0 && <Lines lines={cards.map((each) => reasonsOf(each)[0]!.words)} />}
      <div class="row">
        <span class="grow muted">{reply.saved ? "Saved on two machines" : "On one machine only when it was made"}</span>
        {revert && !reply.undone_by && (
          <button onClick={() => actions.undo(revert, subject, !reverting)}>
            <Icon name="undo" /> {reverting ? "Undo" : "Take back again"}
          </button>
        )}
      </div>
    </section>
  );
}
