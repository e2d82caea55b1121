// Every revert, settlement and undo: who made it and why, what it did, and the document as it was.

import { useSignal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import { path } from "../api/client";
import type { Effect, Hunk, Report, Revert } from "../api/types";
import { type KnownSweep, sweepsOf } from "../pages/sweeps";
import type { Workspace } from "../pages/workspace";
import { href } from "../route";
import { when } from "../ui/format";
import { attempt } from "../ui/notices";
import { Act, Avatar, Awaited } from "../ui/parts";
import { clausesOf, Difference } from "./cards";
import { clausesChangedBy } from "./changedClauses";
import { Lines } from "./receipt";
import { deedOf, lostChoice, subjectOf } from "./wording";

const MOST_HUNKS = 200;

function Effect({ space: { doc }, revert }: { space: Workspace; revert: Revert }) {
  const hunks = useSignal<Hunk[] | undefined>(undefined);
  const load = async () => {
    hunks.value ??= (await doc.client.get<Effect>(doc.route + path`/reverts/${revert.revert}/effect`)).hunks;
  };
  return (
    <details onToggle={() => attempt(load())}>
      <summary>What it removed and restored</summary>
      {hunks.value?.length === 0 && <p class="muted">It changed no text.</p>}
      <ul class="stack">
        {hunks.value?.slice(0, MOST_HUNKS).map((hunk) => (
          <li key={hunk.at}>
            <Difference {...hunk} />
          </li>
        ))}
      </ul>
      {hunks.value && hunks.value.length > MOST_HUNKS && (
        <p class="muted">And {hunks.value.length - MOST_HUNKS} more.</p>
      )}
      <p class="muted">
        Revert <code>{revert.revert}</code>
      </p>
    </details>
  );
}

/** The clauses that a step changed. That reads an old version, so it waits until it is in view. */
function Clauses({ space: { doc }, revert }: { space: Workspace; revert: Revert }) {
  const [names, line] = [useSignal<string[]>([]), useRef<HTMLElement>(null)];
  const load = async () => (names.value = await clausesChangedBy(doc, revert));
  useEffect(() => {
    const observer = new IntersectionObserver((entries) => {
      if (entries.some(({ isIntersecting }) => isIntersecting)) void (observer.disconnect(), load().catch(String));
    });
    observer.observe(line.current!);
    return () => observer.disconnect();
  }, []);
  const words = names.value.length ? clausesOf(names.value) : "";
  // The line is there from the start, so that no button moves.
  return (
    <span class="muted one-line" ref={line} title={words}>
      {words || "\u00A0"}
    </span>
  );
}

/** For a reviewer who has closed the tab before the race was known. `rivals` counts the reverts that could have won it. */
function LostChoices({ space: { doc }, revert, rivals }: { space: Workspace; revert: Revert; rivals: number }) {
  const lost = useSignal<string[] | undefined>(undefined);
  useEffect(() => {
    let isWanted = true;
    const report = doc.client.get<Report>(doc.route + path`/reverts/${revert.revert}`);
    const lines = ({ outvoted, overruled_by: winner }: Report) =>
      winner
        ? [`This did not stand: ${winner.author} ${deedOf(winner)}.`]
        : outvoted.map((each) => lostChoice(each, revert.author));
    attempt(report.then((now) => isWanted && (lost.value = lines(now))).finally(() => isWanted && (lost.value ??= [])));
    return () => void (isWanted = false);
  }, [rivals]);
  if (!lost.value) return <Awaited />;
  if (!lost.value.length) return null;
  return (
    <div class="outvoted">
      <Lines lines={lost.value} />
    </div>
  );
}

/** The first undo of a step that has not been undone in turn. */
function undoOf({ revert }: Pick<Revert, "revert">, all: Revert[]): Revert | undefined {
  return all.findLast((other) => other.undoes === revert && !other.redundant && !undoOf(other, all));
}

/** An undo of an equal revert lifts this one too. */
function sharedUndoOf({ once_undone_by: undo }: Revert, all: Revert[]) {
  return undo && !undoOf(undo, all) ? undo : undefined;
}

/** A later step has turned the same edits the other way, so undoing this one would change nothing. */
function isOvertaken(revert: Revert, all: Revert[]): boolean {
  const covers = (later: Revert) =>
    later.undoes === revert.revert ||
    (later.whole && revert.whole && revert.runs.length > 0 && revert.runs.every((run) => later.runs.includes(run)));
  return all
    .slice(
      0,
      all.findIndex((it) => it.revert === revert.revert),
    )
    .some((it) => !it.redundant && it.takes_back !== revert.takes_back && covers(it));
}

/** An undo does not say that what it undoes was a restore. */
function isOfRestore({ restores, undoes }: Revert, all: Revert[]): boolean {
  const undone = undoes ? all.find(({ revert }) => revert === undoes) : undefined;
  return Boolean(restores) || (undone !== undefined && isOfRestore(undone, all));
}

function Entry({
  space,
  revert,
  all,
  sweeps,
}: {
  space: Workspace;
  revert: Revert;
  all: Revert[];
  sweeps: KnownSweep[];
}) {
  // Leaving a place names no run, so any settlement may be its rival.
  const mayMeet = (other: Revert) =>
    revert.settlement === "leave"
      ? other.settlement && other.settlement !== "leave"
      : other.runs.some((run) => revert.runs.includes(run));
  const rivals = all.filter((other) => other.author !== revert.author && other.takes_back && mayMeet(other)).length;
  const [subject, reverting] = [subjectOf(revert), revert.takes_back];
  const deed = revert.undoes ? "undo" : revert.settlement ? "settlement" : "revert";
  const moment = `just after ${revert.author}'s ${deed} (${when(revert.time_ms)})`;
  // `undone_by` names whoever last set the state, which may be a later reviewer than the one who undid this.
  const undoer = revert.undone_by
    ? (all.findLast(({ undoes }) => undoes === revert.revert) ?? revert.undone_by)
    : (undoOf(revert, all) ?? sharedUndoOf(revert, all));
  const standing =
    !revert.redundant && !undoer && reverting === (revert.state === "reverted") && !isOvertaken(revert, all);
  const { actions } = space.review;
  const sweep = sweeps.find(({ reverts }) => reverts.includes(revert.revert));
  const undo = () =>
    revert.settlement
      ? actions.undoSettlement(revert.revert, { action: revert.settlement })
      : actions.undo(revert.revert, subject, !reverting);
  return (
    <li class="card stack">
      <div class="run">
        <Avatar {...revert} />
        <span class="summary">
          <span>
            <strong>{revert.author}</strong> {deedOf(revert)}
          </span>
          {!revert.whole && <Clauses space={space} revert={revert} />}
          {revert.reason && <span class="what">“{revert.reason}”</span>}
          <span class="muted">
            {when(revert.time_ms)} {undoer && <span class="badge">Undone by {undoer.author}</span>}
          </span>
        </span>
      </div>
      {rivals > 0 && reverting && revert.state === "reverted" && <LostChoices {...{ space, revert, rivals }} />}
      <Effect space={space} revert={revert} />
      <div class="row">
        <button onClick={() => space.showPast(revert.change, moment)}>Show as it was</button>
        {standing && !space.doc.readOnly.value && (
          <Act about={revert.revert} onClick={undo}>
            Undo
          </Act>
        )}
        {sweep && <a href={href({ page: "sweep", sweep: sweep.id })}>Its sweep</a>}
      </div>
    </li>
  );
}

export function History({ space }: { space: Workspace }) {
  const feed = space.runs.reverts;
  const [all, sweeps] = [feed.entries.value, sweepsOf(space.doc.author)];
  return (
    <>
      {all?.length === 0 && <p class="empty">Nothing has been taken back in this document.</p>}
      <ul class="stack">
        {all?.map((revert) => (
          <Entry
            key={revert.revert}
            space={space}
            revert={{ ...revert, restores: isOfRestore(revert, all) }}
            all={all}
            sweeps={sweeps}
          />
        ))}
      </ul>
      {feed.hasMore.value && <button onClick={() => feed.showMore()}>Show older</button>}
    </>
  );
}
