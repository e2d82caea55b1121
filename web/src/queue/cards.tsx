// The pieces of the queue's page: equal changes, and what has been decided about them.

import { useSignal } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import type { QueuedRun } from "../api/types";
import { AcceptedOnly, clausesOf, Difference, Notes } from "../review/cards";
import { quoted } from "../review/spots";
import { href } from "../route";
import { count } from "../ui/format";
import { Act } from "../ui/parts";
import { creditOf } from "../word/authors";
import type { Group, Place } from "./changes";
import type { Decision, Part, Verdict } from "./decision";

/** So many places of a group show at first. */
const SHOWN = 3;

/** What the cards need of their page. */
export interface Desk {
  decisionOf(place: Place): Decision | undefined;
  /** Absent for someone who may only read. */
  decide?: (verdict: Verdict, places: Place[]) => void;
}

export function RunLink({ run }: { run: QueuedRun }) {
  return (
    <a href={href({ doc: run.doc, run: run.run })} target="_blank">
      {run.title || "Untitled"}
    </a>
  );
}

export function extentOf(places: Place[]): string {
  return `${count(places.length, "change")} in ${count(new Set(places.map(({ run }) => run.doc)).size, "document")}`;
}

/** Both decisions about the places that are still open. */
export function Verdicts({ desk, places, all = "" }: { desk: Desk; places: Place[]; all?: string }) {
  const open = places.filter((place) => !desk.decisionOf(place));
  const { decide } = desk;
  if (!decide || !open.length) return null;
  const many = open.length > 1 ? ` ${all}${open.length.toLocaleString("en")}` : "";
  const about = [open.length, open[0]!.run.run, open[0]!.passage?.id];
  return (
    <span class="row verdicts">
      <Act about={about} onClick={() => decide("accept", open)}>
        Accept{many}
      </Act>
      <Act about={about} onClick={() => decide("revert", open)}>
        Take back{many}
      </Act>
    </span>
  );
}

function Redline({ passage }: Place) {
  if (!passage) return <span class="muted">This run has left the text as it was.</span>;
  const { before, after, original, written, present, moved_from } = passage;
  if (typeof moved_from === "number")
    return (
      <span class="difference">
        <span class="badge good">Moved</span> <span class="run-moved">{quoted(present, Infinity)}</span>
      </span>
    );
  return (
    <>
      <Difference {...{ before, after }} removed={original} inserted={written} most={Infinity} reach={48} />
      {passage.contested && (
        <span class="what">
          <span class="badge amber">Edited since</span> It now reads “{quoted(present, Infinity)}”. Taking it back keeps
          the others' words.
        </span>
      )}
      {passage.accepted_part && <AcceptedOnly {...passage.accepted_part} />}
    </>
  );
}

function Parts({ parts, words }: { parts: Part[]; words: string }) {
  if (!parts.length) return null;
  return (
    <div class="caution stack">
      {words}
      <ul>
        {parts.map(({ run, problem }) => (
          <li key={run.doc + run.run}>
            <RunLink run={run} /> {problem}
          </li>
        ))}
      </ul>
    </div>
  );
}

export function Receipt({ decision }: { decision: Decision }) {
  const { parts, places, verdict, progress, isLifting } = decision;
  const deed = verdict === "accept" ? "Accepted" : "Taken back";
  if (progress.value !== undefined)
    return <progress aria-label={isLifting.value ? "Undoing" : "Deciding"} value={progress.value} max={parts.length} />;
  const { failed, unsaved } = decision;
  const standing = parts.filter((part) => part.made.reply && !part.lifted.reply && !(isLifting.value && !part.problem));
  return (
    <div class="stack" role="status">
      <div class="row">
        <strong class="grow">
          {deed}: {extentOf(standing.flatMap((part) => part.places))}
          {failed.length > 0 && `, of ${count(places.length, "change")}`}
        </strong>
        {failed.length > 0 && (
          <Act about={["again", failed.length]} onClick={() => void decision.carryOut()}>
            Try again
          </Act>
        )}
        {!isLifting.value && (
          <Act about={["undo", places.length]} onClick={() => void decision.undo()}>
            Undo
          </Act>
        )}
      </div>
      <Parts parts={failed} words={isLifting.value ? "It was not undone in:" : "It failed in:"} />
      <Parts parts={unsaved} words="It is on one machine only so far in:" />
      <Parts parts={standing.filter((part) => part.needsReading)} words="Others had edited there, so read:" />
    </div>
  );
}

export function GroupCard(props: { desk: Desk; group: Group; isCurrent: boolean; choose: () => void }) {
  const { desk, group, isCurrent } = props;
  const [card, showsAll] = [useRef<HTMLLIElement>(null), useSignal(false)];
  useLayoutEffect(() => {
    if (isCurrent && !card.current!.contains(document.activeElement)) card.current!.focus();
  }, [isCurrent]);
  const { places } = group;
  const { run, passage } = places[0]!;
  const decisions = new Set(places.flatMap((place) => desk.decisionOf(place) ?? []));
  // A decision about a whole task has its receipt at the task's first change.
  const own = [...decisions].filter((decision) => places.includes(decision.places[0]!));
  return (
    <li
      ref={card}
      class={places.every((place) => desk.decisionOf(place)) ? "card stack decided" : "card stack"}
      tabIndex={-1}
      aria-current={isCurrent || undefined}
      onFocusIn={props.choose}
    >
      <div class="row">
        <span class="grow">
          <strong>{extentOf(places)}</strong> <span class="muted">by {creditOf(run)}</span>{" "}
          {run.untracked && <span class="badge amber">Their file did not show this as a tracked change</span>}
        </span>
        <Verdicts desk={desk} places={places} />
      </div>
      {passage && <Notes passage={passage} />}
      <ul class="places">
        {(showsAll.value ? places : places.slice(0, SHOWN)).map((place, index) => (
          <li key={index} class={desk.decisionOf(place)?.verdict}>
            <span class="where">
              <RunLink run={place.run} />{" "}
              {place.passage?.clause && <span class="muted">{clausesOf([place.passage.clause])}</span>}
            </span>
            <span class="grow">
              <Redline {...place} />
            </span>
            {places.length > 1 && (showsAll.value || places.length <= SHOWN) && (
              <Verdicts desk={desk} places={[place]} />
            )}
          </li>
        ))}
      </ul>
      {places.length > SHOWN && (
        <button class="quiet" aria-expanded={showsAll.value} onClick={() => (showsAll.value = !showsAll.value)}>
          {showsAll.value ? "Show fewer" : `Show all ${places.length.toLocaleString("en")}`}
        </button>
      )}
      {own.map((decision) => (
        <Receipt key={places.indexOf(decision.places[0]!)} decision={decision} />
      ))}
    </li>
  );
}
