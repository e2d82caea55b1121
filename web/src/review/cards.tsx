// The pieces of the review panel: a run, a change, a spot.

import type { ComponentChildren } from "preact";
import type { AcceptedPart, Passage, Run } from "../api/types";
import { withoutMarkers } from "../editor/outline";
import { count, shorten, when } from "../ui/format";
import { Avatar } from "../ui/parts";
import { nameOf } from "../word/authors";
import type { Review } from "./review";
import type { Runs } from "./runs";
import { type Card, isAboutText, quoted, reasonsOf } from "./spots";

export function labelOf(run: Run): string {
  return run.label || (run.kind === "agent" ? "Edits" : "Typing");
}

export function clausesOf(names: string[]): string {
  if (names.length > 4) return count(names.length, "clause");
  const numbered = names.every((name) => /^\d/.test(name));
  return numbered ? `${names.length > 1 ? "Clauses" : "Clause"} ${names.join(", ")}` : shorten(names.join(", "), 50);
}

export function RunSummary({ run, runs }: { run: Run; runs: Runs }) {
  const clauses = runs.clausesOf(run.run).value?.names ?? [];
  const working = runs.working.value.has(run.run);
  const state = {
    taken_back: "Taken back",
    accepted: run.reverted_by.length ? "Partly accepted" : "Accepted",
    open: run.reverted ? "Taken back" : run.reverted_by.length ? "Partly taken back" : "",
  }[run.review];
  return (
    <>
      <Avatar author={nameOf(run)} kind={run.kind} />
      <span class="summary">
        <span class="who">
          <strong>{nameOf(run)}</strong> {run.outside && <span class="badge blue">Outside</span>}{" "}
          {run.kind === "agent" && <span class="badge">Agent</span>}{" "}
          {state ? (
            <span class={run.review === "accepted" ? "badge good" : "badge bad"}>{state}</span>
          ) : (
            run.open &&
            !run.automatic && <span class={working ? "badge good" : "badge"}>{working ? "Working" : "Still open"}</span>
          )}
        </span>{" "}
        <span class="what">{labelOf(run)}</span>{" "}
        {run.untracked && <span class="caution untracked">Their file did not show these as tracked changes.</span>}
        {run.outside && <span class="muted">From a file that {run.author} brought in</span>}
        {/* The clauses come later, and must not move what is below. */}
        <span class="muted one-line" title={clauses.length ? clausesOf(clauses) : undefined}>
          {when(run.started_ms)}
          {clauses.length > 0 && ` · ${clausesOf(clauses)}`}
        </span>{" "}
        <span class="muted">
          {count(run.edits, "edit")} · <span class="plus">+{run.inserted.toLocaleString("en")}</span>{" "}
          <span class="minus">−{run.deleted.toLocaleString("en")}</span> characters
        </span>
      </span>
    </>
  );
}

/** Something between a few words of the text on each side. */
export function InContext(props: { before: string; after: string; reach?: number; children: ComponentChildren }) {
  const { reach = 24 } = props;
  const before = withoutMarkers(props.before).split("\n").at(-1)!;
  const after = withoutMarkers(props.after).split("\n")[0]!;
  return (
    <span class="difference">
      {before.length > reach ? before.slice(-reach).replace(/^\S*\s/, "… ") : before}
      {props.children}
      {after.length > reach ? after.slice(0, reach).replace(/\s\S*$/, " …") : after}
    </span>
  );
}

export function Difference(props: {
  before: string;
  removed: string;
  inserted: string;
  after: string;
  most?: number;
  reach?: number;
}) {
  return (
    <InContext {...props}>
      {props.removed && (
        <del>
          <span class="unseen"> removed: </span>
          {quoted(props.removed, props.most)}
        </del>
      )}
      {props.inserted && (
        <ins>
          <span class="unseen"> added: </span>
          {quoted(props.inserted, props.most)}
        </ins>
      )}
    </InContext>
  );
}

/** What a run did in one passage. */
export function Change({ passage, bare }: { passage: Passage; bare?: boolean }) {
  const { before, after } = bare ? { before: "", after: "" } : passage;
  if (typeof passage.moved_from !== "number")
    return <Difference {...{ before, after }} removed={passage.original} inserted={passage.written} />;
  return (
    <span class="difference">
      <span class="badge good">Moved</span> <span class="run-moved">{quoted(passage.present, 120)}</span>
    </span>
  );
}

/** What its author said about it. */
export function Notes({ passage }: { passage: Passage }) {
  // A peer that has yet to be upgraded sends none.
  return (
    <>
      {passage.notes?.map((note) => (
        <span class="why" key={note}>
          {note}
        </span>
      ))}
    </>
  );
}

/** Who has accepted all or some of it. */
export function acceptorOf({ accepted_by, accepted_part }: Passage): string | undefined {
  return accepted_by ?? accepted_part?.by;
}

export function AcceptedOnly({ by, original, written }: AcceptedPart) {
  return (
    <span class="what">
      <span class="badge amber">Partly accepted</span> {by} accepted only{" "}
      <Difference before="" after="" removed={original} inserted={written} most={Infinity} />
    </span>
  );
}

export function Reasons({ card }: { card: Card }) {
  return (
    <>
      {reasonsOf(card).map(({ label, words }) => (
        <span class="what" key={label}>
          <span class="badge amber">{label}</span> {words}
        </span>
      ))}
    </>
  );
}

/** If not, it may be one place of a long passage, whose other text it does not have. */
export function isWholePassage({ actions, outcomes }: Card): boolean {
  return outcomes.length >= Math.max(actions.length, 1);
}

/** `present` names the text as it reads with the revert. */
export function SpotCard(props: { review: Review; card: Card; present: string; children?: ComponentChildren }) {
  const { review, card } = props;
  const sides = card.passage ? Object.entries({ Original: card.original, "The run wrote": card.written }) : [];
  const earlier = Object.fromEntries(sides.filter(([, text]) => text || isWholePassage(card)));
  return (
    <li class="kept-card">
      <button class="plain" onClick={() => review.goTo(card.at)} title="Show on the page">
        {card.clause && <strong class="what">{clausesOf([card.clause])}</strong>}
        <Reasons card={card} />
      </button>
      {isAboutText(card) && (
        <dl>
          {Object.entries({ ...earlier, [props.present]: card.present }).map(([name, text]) => (
            <div key={name}>
              <dt>{name}</dt>
              <dd>{text ? quoted(text, name === props.present ? Infinity : undefined) : <i>nothing</i>}</dd>
            </div>
          ))}
        </dl>
      )}
      {props.children}
    </li>
  );
}
