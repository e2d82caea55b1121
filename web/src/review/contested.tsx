// The passages that others have changed since the run, each as it would read under each choice.

import { useId } from "preact/hooks";
import type { Choice } from "../api/types";
import { count, list } from "../ui/format";
import { Change, clausesOf, InContext, Reasons } from "./cards";
import { CHOICES, type Contested, whoseWords } from "./choices";
import type { Review, Study } from "./review";
import { type Card, quoted } from "./spots";

const ORDER = Object.keys(CHOICES) as Choice[];
const FOR_ALL: Record<Choice, string> = { exact: "Run's words only", keep: "Keep", original: "Original" };
const CHOSEN: Record<Choice, string> = { exact: "to take it back", keep: "to keep it", original: "the original" };
/** A reading is cut short only when it is very long. What a choice deletes is always named in full. */
const MOST_READ = 1200;
const MOST_CARDS = 3;

function Option(props: { group: string; passage: Contested; choice: Choice; chosen: boolean; pick: () => void }) {
  const { passage, choice } = props;
  const { readings } = passage;
  const same = ORDER.slice(0, ORDER.indexOf(choice)).find((other) => readings[other] === readings[choice]);
  return (
    <label>
      <input type="radio" name={props.group} checked={props.chosen} onChange={props.pick} />
      <span>
        {CHOICES[choice]} {same && <span class="note">(reads as the {same === "exact" ? "first" : "second"})</span>}
      </span>
      <kbd aria-hidden="true">{ORDER.indexOf(choice) + 1}</kbd>
      {!same && (
        <InContext {...passage}>
          <b>{quoted(readings[choice], MOST_READ)}</b>
        </InContext>
      )}
      {choice === "original" && readings.removes.length > 0 && (
        <span class="deletes">Deletes {whoseWords(readings.removes)}.</span>
      )}
    </label>
  );
}

function ContestedCard({ review, passage, cards }: { review: Review; passage: Contested; cards: Card[] }) {
  const { choices } = review;
  const group = useId();
  const lapsed = choices.lapsed.value.get(passage.id);
  const clause = passage.clause ? `${clausesOf([passage.clause])}: changed` : "Changed";
  const heading = `${clause} by ${list(passage.readings.by) || "someone else"}`;
  // 1, 2 or 3 chooses and goes on to the next passage, or from the last to the button.
  const press = (event: KeyboardEvent) => {
    const choice = ORDER[Number(event.key) - 1];
    if (!choice || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    review.choose([passage], choice);
    const card = event.currentTarget as HTMLElement;
    const next = card.nextElementSibling?.querySelector<HTMLElement>(":checked");
    (next ?? card.closest(".review")!.querySelector<HTMLElement>(".confirm .primary"))?.focus();
    card.nextElementSibling?.scrollIntoView({ block: "nearest" });
  };
  return (
    <li class="kept-card" onKeyDown={press} onFocusIn={() => review.goTo(passage.at)}>
      <button class="plain" tabIndex={-1} onClick={() => review.goTo(passage.at)} title="Show on the page">
        <strong class="what">{heading}</strong>
        <span class="what">
          <span class="note">The run: </span>
          <Change passage={passage} bare />
        </span>
      </button>
      {passage.readings.kept && <p class="note">An earlier revert kept this.</p>}
      {lapsed && (
        <p class="deletes" role="alert">
          This was changed again after you chose {CHOSEN[lapsed]}. Read it, and choose again.
        </p>
      )}
      <div class="options" role="radiogroup" aria-label={heading}>
        {ORDER.map((choice) => (
          <Option
            key={choice}
            {...{ group, passage, choice }}
            chosen={choices.of(passage) === choice}
            pick={() => review.choose([passage], choice)}
          />
        ))}
      </div>
      {cards.slice(0, MOST_CARDS).map((card) => (
        <p key={card.ids[0]}>
          <Reasons card={card} />
        </p>
      ))}
      {cards.length > MOST_CARDS && <p class="note">And {count(cards.length - MOST_CARDS, "more place")} in it.</p>}
    </li>
  );
}

export function ContestedList(props: { review: Review; study: Study; rows: number; more: () => void }) {
  const { review, study } = props;
  const { contested } = study;
  const shown = contested.slice(0, props.rows);
  const hidden = contested.length - shown.length;
  const scope = hidden ? `For the ${shown.length} shown` : "For all";
  if (!contested.length) return null;
  const cards = new Map<string | null, Card[]>(contested.map(({ id }) => [id, []]));
  for (const card of study.cards) cards.get(card.passage)?.push(card);
  return (
    <section class="stack" aria-label="Choices">
      <h3 class="label">{count(contested.length, "passage")} that others have changed</h3>
      {contested.length > 1 && (
        <div class="row for-all" role="group" aria-label={scope}>
          <span class="note">{scope}:</span>
          {ORDER.map((choice) => (
            <button key={choice} class="link" title={CHOICES[choice]} onClick={() => review.choose(shown, choice)}>
              {FOR_ALL[choice]}
            </button>
          ))}
        </div>
      )}
      <ul class="stack">
        {shown.map((passage) => (
          <ContestedCard key={passage.id} review={review} passage={passage} cards={cards.get(passage.id)!} />
        ))}
      </ul>
      {hidden > 0 && <button onClick={props.more}>Show more of the other {count(hidden, "passage")}</button>}
    </section>
  );
}
