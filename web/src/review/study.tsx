// One run under review: what it changed, what a revert would keep, and the buttons that take it back.

import { type Signal, signal } from "@preact/signals";
import { useLayoutEffect, useMemo, useRef } from "preact/hooks";
import type { Run } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { href } from "../route";
import { count, list, when } from "../ui/format";
import { Act, Icon, Switch } from "../ui/parts";
import { creditOf } from "../word/authors";
import { AcceptedOnly, acceptorOf, Change, Notes, RunSummary, SpotCard } from "./cards";
import { type Choices, whoseWords } from "./choices";
import { byClause, type Group, type Row, rowsOf } from "./clauses";
import { ContestedList } from "./contested";
import { MODES, type Review, type Study } from "./review";
import { isImport } from "./runs";
import { tally } from "./spots";
import { subjectOf } from "./wording";

const FIRST_ROWS = 100;

function Changes({
  review,
  run,
  group,
  rows,
  editable,
  unread,
}: {
  review: Review;
  run: Run;
  group: Group;
  rows: number;
  editable: boolean;
  unread: Set<string>;
}) {
  const lapsed = (passages: Row[]) => passages.filter(({ id }) => review.choices.lapsed.value.has(id)).length;
  // What an agent streams on there is no other thing to take back. A change that comes in above is.
  const aboutOne = (row: Row) => [
    run.open ? [row.key, row.original.slice(0, 20), row.before] : row.id,
    row.contested,
    lapsed([row]),
  ];
  const standing = group.passages.filter((passage) => !passage.reverted);
  const accepted = standing.filter(acceptorOf).length;
  const withAccepted = accepted ? `, with ${accepted} accepted` : "";
  const toggle = (row: Row) => {
    const { aimedAt } = review.reading;
    const seen = run.open && rowsOf(aimedAt.passages).find(({ key }) => key === row.key);
    if (seen && !row.accepted_by) review.accept(aimedAt, true, [seen.id]);
    else review.accept(review.study.value!, !row.accepted_by, [row.id]);
  };
  return (
    <section class="changes">
      <div class="row">
        <h4 class="grow">{group.name}</h4>
        {editable && standing.length > 0 && (
          <Act
            class="link"
            about={[
              group.passages[0]!.key,
              group.passages.length - standing.length,
              standing.filter(({ contested }) => contested).length,
              lapsed(standing),
              accepted,
            ]}
            aria-label={`Take back clause${withAccepted && `${withAccepted}:`} ${group.name}`}
            onClick={() => review.takeBackPart(group)}
          >
            Take back clause{withAccepted}
          </Act>
        )}
      </div>
      <ul>
        {group.passages.slice(0, rows).map((passage) => (
          <li key={passage.key} class={passage.reverted ? "row reverted" : "row"}>
            <button class="plain grow" title="Show on the page" onClick={() => review.goTo(passage.at)}>
              {unread.has(passage.id) && <span class="badge blue">New</span>} <Change passage={passage} />
              <Notes passage={passage} />
              {passage.accepted_part && <AcceptedOnly {...passage.accepted_part} />}
            </button>
            {!passage.reverted &&
              (editable ? (
                <Act
                  class="quiet square"
                  about={[aboutOne(passage), passage.review]}
                  aria-label={
                    passage.accepted_by ? `Lift the acceptance by ${passage.accepted_by}` : "Accept this change"
                  }
                  aria-pressed={passage.review === "accepted"}
                  title={
                    passage.accepted_by
                      ? `Accepted by ${passage.accepted_by}. Press to lift that.`
                      : "Accept this change"
                  }
                  onClick={() => toggle(passage)}
                >
                  <Icon name="check" />
                </Act>
              ) : (
                passage.accepted_by && <span class="badge good">Accepted</span>
              ))}
            {passage.reverted
              ? !run.reverted && <span class="badge">Taken back</span>
              : editable && (
                  <Act
                    class="quiet square"
                    about={aboutOne(passage)}
                    aria-label="Take back this change"
                    title="Take back this change"
                    onClick={() => review.takeBackPart(group, passage)}
                  >
                    <Icon name="undo" />
                  </Act>
                )}
          </li>
        ))}
      </ul>
    </section>
  );
}

/** What the button would do, with the choices as they are. */
function effectOf({ passages, contested, cards }: Study, choices: Choices) {
  const unchanged = contested.filter((passage) =>
    typeof passage.moved_from !== "number"
      ? passage.readings[choices.of(passage)] === passage.present
      : choices.of(passage) === "keep",
  );
  const marked = new Set(cards.filter((card) => card.kept.length).map((card) => card.passage));
  const { kept, check } = tally(cards);
  const places = kept + unchanged.filter(({ id }) => !marked.has(id)).length;
  return {
    changes: passages.filter((passage) => !passage.reverted).length - unchanged.length,
    // A bare number counts changes, as on the receipt. A place can also be within a change that is taken back.
    kept: places === unchanged.length ? places : count(places, "place"),
    check,
    removes: contested.flatMap((passage) => (choices.of(passage) === "original" ? passage.readings.removes : [])),
  };
}

function Confirm({ review, study, limit }: { review: Review; study: Study; limit: Signal<number> }) {
  const { run, holder } = study;
  if (holder) {
    const others = new Set(holder.runs).size - 1;
    const subject = others || !holder.whole ? subjectOf(holder) : `the run by ${creditOf(run)}`;
    return (
      <div class="confirm">
        <p>
          {holder.author} took {holder.whole ? "this run" : "the last part of this run"} back
          {others > 0 && `, in one revert with ${count(others, "other run")}`}. {when(holder.time_ms)}
          {holder.reason && `: “${holder.reason}”`}
        </p>
        <Act about={holder.revert} onClick={() => review.actions.undo(holder.revert, subject, false)}>
          <Icon name="undo" /> Undo the revert{others > 0 && ` of all ${others + 1} runs`}
        </Act>
      </div>
    );
  }
  const lapsed = review.choices.lapsed.value.size;
  const { changes: taken, kept, check, removes } = effectOf(study, review.choices);
  const [read, unread] = [review.reading.read.value!, review.reading.unread(study)];
  const decided = new Set(study.passages.filter(({ review }) => review !== "open").map(({ id }) => id));
  const open = read.passages.filter(({ id, review }) => review === "open" && !decided.has(id));
  const below = new Set(study.passages.slice(limit.value).map(({ id }) => id));
  const listed = open.filter(({ id }) => !below.has(id)).map(({ id }) => id);
  const isAll = listed.length === open.length;
  const readOn = () => {
    const first = study.passages.find(({ id }) => unread.has(id));
    if (first) review.goTo(first.at);
    review.reading.readOn(study);
  };
  const acceptors = study.passages.flatMap((passage) => acceptorOf(passage) ?? []);
  const submit = (event: Event) => {
    event.preventDefault();
    review.takeBack();
  };
  return (
    <form class="confirm" onSubmit={submit}>
      {run.open && !run.automatic && (
        <p>{run.author} has not ended this run. Taking the run back stops it, and tells it why.</p>
      )}
      {removes.length > 0 && (
        <p class="deletes" tabIndex={0}>
          This also deletes {whoseWords(removes)}.
        </p>
      )}
      {acceptors.length > 0 && (
        <p>
          Taking the run back also takes {count(acceptors.length, "change")} that {list([...new Set(acceptors)])}{" "}
          accepted.{" "}
          <Act class="link" type="button" about={acceptors} onClick={() => review.accept(study, false)}>
            Lift {count(acceptors.length, "acceptance")}
          </Act>
        </p>
      )}
      {review.reading.hasGrown(study) && (
        <p>
          {run.author} has written more since you opened this run. Accept leaves that open.{" "}
          <button class="link" type="button" onClick={readOn}>
            Read what is new
          </button>
        </p>
      )}
      {lapsed > 0 && <p class="deletes">{count(lapsed, "choice")} of yours lapsed, because the text there changed.</p>}
      {check > 0 && <p>{count(check, "place")} will be marked for someone to read.</p>}
      {isImport(run) && (
        <label class="choice caution">
          <input type="checkbox" required />
          Remove all the text that this document began with. Only what was written later stays.
        </label>
      )}
      <input
        aria-label="Reason (optional)"
        placeholder="Reason (optional)"
        maxLength={1000}
        value={review.reason}
        onInput={(event) => (review.reason.value = event.currentTarget.value)}
      />
      <div class="row">
        <Act
          class="primary"
          about={[run.run, run.reverted_by.map(({ revert }) => revert), study.contested.length, lapsed]}
          busy={review.actions.busy.value}
        >
          {review.actions.doing.value === run.run
            ? "Taking back…"
            : `Take back ${taken ? count(taken, "change") : "1 run but no words"}${kept ? `, keep ${kept}` : ""}`}
        </Act>
        {!listed.length && !isAll && (
          <button type="button" onClick={() => (limit.value *= 3)}>
            Show more to accept
          </button>
        )}
        {listed.length > 0 && !isImport(run) && (
          <Act
            class="accept"
            type="button"
            busy={review.actions.doing.value === `accept ${isAll ? run.run : listed.join()}`}
            about={listed}
            onClick={() => review.accept(read, true, isAll ? undefined : listed)}
          >
            <Icon name="check" /> Accept {isAll ? open.length : `the ${listed.length} listed`}
          </Act>
        )}
      </div>
    </form>
  );
}

function Details({ space, run }: { space: Workspace; run: Run }) {
  const { last } = run;
  return (
    <details>
      <summary>More about this run</summary>
      <div class="stack">
        {last && (
          <button class="link" onClick={() => space.showPast(last, `as ${creditOf(run)} left it`)}>
            Show the document as this run left it
          </button>
        )}
        {!run.outside && (
          <a href={href({ page: "sweep", author: run.author, since: String(run.started_ms) })}>
            Take back {run.author} in all documents…
          </a>
        )}
        <p class="muted">
          Run <code>{run.run}</code>
        </p>
      </div>
    </details>
  );
}

function Preview({ space, study, limit }: { space: Workspace; study: Study; limit: Signal<number> }) {
  const { review, doc } = space;
  const { run, passages, contested } = study;
  const asked = new Set<string | null>(contested.map(({ id }) => id));
  const others = study.cards.filter((card) => !asked.has(card.passage));
  const unread = review.reading.news(study);
  let rows = limit.value;
  return (
    <>
      <ContestedList review={review} study={study} rows={limit.value} more={() => (limit.value *= 3)} />
      {others.length > 0 && <h3 class="label">{count(others.length, "place")} to read afterwards</h3>}
      <ul class="stack">
        {others.slice(0, limit.value).map((card) => (
          <SpotCard key={card.ids[0]} review={review} card={card} present="Afterwards" />
        ))}
      </ul>
      <h3 class="label">{count(passages.length, "change")}</h3>
      {byClause(passages, space.sections.value).map((group) => {
        const left = rows;
        rows -= group.passages.length;
        return (
          left > 0 && (
            <Changes
              key={group.passages[0]!.key}
              review={review}
              run={run}
              group={group}
              rows={left}
              unread={unread}
              editable={!doc.readOnly.value && !isImport(run)}
            />
          )
        );
      })}
      {Math.max(passages.length, others.length) > limit.value && (
        <button onClick={() => (limit.value *= 3)}>Show more</button>
      )}
      <Details space={space} run={run} />
    </>
  );
}

export function StudyPanel({ space }: { space: Workspace }) {
  const { review, runs } = space;
  const [id, study] = [review.selected.value!, review.study.value];
  const run = study?.run ?? runs.find(id);
  /** How many changes are listed. No other is accepted. */
  const limit = useMemo(() => signal(FIRST_ROWS), [id]);
  const back = useRef<HTMLButtonElement>(null);
  useLayoutEffect(() => back.current!.focus(), []);
  return (
    <>
      <div class="panel-head stack">
        <button class="link" ref={back} onClick={() => space.closeRun()}>
          <Icon name="back" /> All runs
        </button>
        {run && (
          <div class="run">
            <RunSummary run={run} runs={runs} />
          </div>
        )}
        <Switch label="View" options={MODES} value={review.mode.value} onChange={(mode) => review.show(mode)} />
      </div>
      <div class="panel-body">
        {study ? (
          <Preview space={space} study={study} limit={limit} />
        ) : (
          !review.actions.refusal.value && <p class="empty">Loading the preview…</p>
        )}
      </div>
      {study && !space.doc.readOnly.value && <Confirm review={review} study={study} limit={limit} />}
    </>
  );
}
