// Every revert and undo: who made it and why, what it did, and the document as it was.

import { useSignal } from "@preact/signals";
import { path } from "../api/client";
import type { Effect, Hunk, Revert } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { count, list, when } from "../ui/format";
import { attempt } from "../ui/notices";
import { Avatar } from "../ui/parts";
import { Difference } from "./cards";

const MOST_HUNKS = 200;

function subjectOf(revert: Revert): string {
  const authors = list(revert.run_authors);
  const what = !revert.whole ? "part of a run" : revert.runs.length === 1 ? "a run" : count(revert.runs.length, "run");
  return authors ? `${what} by ${authors}` : what;
}

function deedOf(revert: Revert): string {
  const subject = subjectOf(revert);
  if (!revert.redundant) return `${revert.takes_back ? "took back" : "restored"} ${subject}`;
  return `changed nothing: ${subject} was already ${revert.takes_back ? "taken back" : "restored"}`;
}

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

function Entry({ space, revert }: { space: Workspace; revert: Revert }) {
  const [subject, reverting] = [subjectOf(revert), revert.takes_back];
  const standing = !revert.redundant && !revert.undone_by && reverting === (revert.state === "reverted");
  const moment = `just after ${revert.author}'s ${revert.undoes ? "undo" : "revert"} (${when(revert.time_ms)})`;
  return (
    <li class="card stack">
      <div class="run">
        <Avatar {...revert} />
        <span class="summary">
          <span>
            <strong>{revert.author}</strong> {deedOf(revert)}
          </span>
          {revert.reason && <span class="what">“{revert.reason}”</span>}
          <span class="muted">
            {when(revert.time_ms)} {revert.undone_by && <span class="badge">Undone by {revert.undone_by.author}</span>}
          </span>
        </span>
      </div>
      <Effect space={space} revert={revert} />
      <div class="row">
        <button onClick={() => space.showPast(revert.change, moment)}>Show as it was</button>
        {standing && !space.doc.readOnly.value && (
          <button onClick={() => space.review.undo(revert.revert, subject, !reverting)}>Undo</button>
        )}
      </div>
    </li>
  );
}

export function History({ space }: { space: Workspace }) {
  const feed = space.runs.reverts;
  const all = feed.entries.value;
  return (
    <>
      {all?.length === 0 && <p class="empty">Nothing has been taken back in this document.</p>}
      <ul class="stack">
        {all?.map((revert) => (
          <Entry key={revert.revert} space={space} revert={revert} />
        ))}
      </ul>
      {feed.hasMore.value && <button onClick={() => feed.showMore()}>Show older</button>}
    </>
  );
}
