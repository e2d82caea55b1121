// The pieces of the review panel: a run, a change, a kept place, a receipt.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import type { Run } from "../api/types";
import { withoutMarkers } from "../editor/outline";
import { count, shorten, when } from "../ui/format";
import { Avatar, Icon, IconButton } from "../ui/parts";
import type { Receipt, Review } from "./review";
import { explanation, quoted, type Spot, spotLabel, spotsOf } from "./spots";

export function labelOf(run: Run): string {
  return run.label || (run.kind === "agent" ? "Edits" : "Typing");
}

function clausesOf(names: string[]): string {
  if (names.length > 4) return count(names.length, "clause");
  const numbered = names.every((name) => /^\d/.test(name));
  return numbered ? `${names.length > 1 ? "Clauses" : "Clause"} ${names.join(", ")}` : shorten(names.join(", "), 50);
}

export function RunSummary({ run, clauses = [] }: { run: Run; clauses?: string[] }) {
  const state = run.reverted ? "Taken back" : run.reverted_by.length ? "Partly taken back" : "";
  return (
    <>
      <Avatar {...run} />
      <span class="summary">
        <span class="who">
          <strong>{run.author}</strong> {run.kind === "agent" && <span class="badge">Agent</span>}{" "}
          {state ? (
            <span class="badge bad">{state}</span>
          ) : (
            run.open && !run.automatic && <span class="badge good">Working</span>
          )}
        </span>{" "}
        <span class="what">{labelOf(run)}</span>{" "}
        <span class="muted">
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

/** One difference with a few words on each side. */
export function Difference(props: { before: string; removed: string; inserted: string; after: string }) {
  const before = withoutMarkers(props.before).split("\n").at(-1)!;
  const after = withoutMarkers(props.after).split("\n")[0]!;
  return (
    <span class="difference">
      {before.length > 24 ? before.slice(-24).replace(/^\S*\s/, "… ") : before}
      {props.removed && (
        <del>
          <span class="unseen"> removed: </span>
          {quoted(props.removed)}
        </del>
      )}
      {props.inserted && (
        <ins>
          <span class="unseen"> added: </span>
          {quoted(props.inserted)}
        </ins>
      )}
      {after.length > 24 ? after.slice(0, 24).replace(/\s\S*$/, " …") : after}
    </span>
  );
}

export function SpotCard(props: { review: Review; spot: Spot; children?: ComponentChildren }) {
  const { review, spot } = props;
  const { passage } = spot;
  const versions = passage && { Original: passage.original, "The run wrote": passage.written, Now: passage.present };
  return (
    <li class="kept-card">
      <button class="plain" onClick={() => review.goTo(spot.at)} title="Show on the page">
        <span class="badge amber">{spotLabel(spot)}</span>{" "}
        {passage?.clause && <span class="muted">{clausesOf([passage.clause])}</span>}{" "}
        <span class="what">{explanation(spot)}</span>
      </button>
      {versions && (
        <dl>
          {Object.entries(versions).map(([name, text]) => (
            <div key={name}>
              <dt>{name}</dt>
              <dd>{text ? quoted(text) : <i>nothing</i>}</dd>
            </div>
          ))}
        </dl>
      )}
      {props.children}
    </li>
  );
}

function headline({ reply, subject, reverting }: Receipt): string {
  if (reply.undone_by)
    return `${reply.undone_by.author} undid this. The changes ${reply.state === "reverted" ? "are taken back" : "are in the text"}.`;
  if (reverting && !reply.changed) return `Already taken back: ${subject}.`;
  return `${reverting ? "Took back" : "Restored"} ${subject}.`;
}

export function ReceiptCard({ review, receipt }: { review: Review; receipt: Receipt }) {
  const { reply, subject, reverting, keptAny } = receipt;
  const { revert } = reply;
  const kept = spotsOf(reply.kept.filter((entry) => !entry.settled_by));
  const card = useRef<HTMLElement>(null);
  useLayoutEffect(() => card.current!.focus(), [revert]);
  const standing = reply.state === "reverted";
  return (
    <section class="receipt" aria-label="Receipt" tabIndex={-1} ref={card}>
      <div class="row">
        <Icon name="check" />
        <strong class="grow" role="status">
          {headline(receipt)}
        </strong>
        <IconButton icon="close" label="Close the receipt" onClick={() => (review.receipt.value = undefined)} />
      </div>
      {reply.moved && (
        <p>
          {receipt.outrun
            ? "The run went on after your preview, and what it wrote then was taken back too."
            : "The text changed between your preview and your click, so the result differs from the preview."}
        </p>
      )}
      {standing && (
        <p>
          {kept.length
            ? `Kept ${count(kept.length, "place")} that others had changed:`
            : keptAny
              ? "No kept places are left to settle."
              : "Nobody else had changed them, so nothing was kept."}
        </p>
      )}
      {standing && kept.length > 0 && (
        <ul class="kept-list">
          {kept.slice(0, 5).map((place) => (
            <li key={place.kept.id}>{explanation(place)}</li>
          ))}
          {kept.length > 5 && <li>And {kept.length - 5} more.</li>}
        </ul>
      )}
      <div class="row">
        <span class="grow muted">{reply.saved ? "Saved on two machines" : "On one machine only when it was made"}</span>
        {revert && !reply.undone_by && (
          <button onClick={() => review.undo(revert, subject, !reverting)}>
            <Icon name="undo" /> {reverting ? "Undo" : "Take back again"}
          </button>
        )}
      </div>
    </section>
  );
}
