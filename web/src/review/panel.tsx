// The right of the review screen. Places to settle come first, then the runs.

import { useSignal } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import type { Run } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { Act, Awaited, Switch } from "../ui/parts";
import { keepStill } from "../ui/still";
import { RunSummary } from "./cards";
import { History } from "./history";
import { ReceiptCard } from "./receipt";
import type { Feed } from "./runs";
import { PlaceList, SettlementCard } from "./settling";
import { StudyPanel } from "./study";
import { Versions } from "./versions";

const TABS = { runs: "Runs", history: "History", versions: "Versions" };

function RunCards({ space, feed, name }: { space: Workspace; feed: Feed<Run>; name: string }) {
  if (!feed.entries.value?.length) return null;
  return (
    <section class="stack">
      <h3 class="label">{name}</h3>
      <ul class="stack">
        {feed.entries.value.map((run) => (
          <li key={run.run}>
            <button class="card run" data-run={run.run} onClick={() => space.review.select(run.run)}>
              <RunSummary run={run} runs={space.runs} />
            </button>
          </li>
        ))}
      </ul>
      {feed.hasMore.value && <button onClick={() => feed.showMore()}>Show older</button>}
    </section>
  );
}

function RunsTab({ space }: { space: Workspace }) {
  const { agents, outsiders, people } = space.runs;
  const loads = [space.review.places.loading, agents.refresher, outsiders.refresher, people.refresher];
  // Together, or each list would push those below it from under a pointer.
  if (!loads.every(({ hasTried }) => hasTried.value)) return null;
  return (
    <>
      <PlaceList space={space} />
      {[agents, people].every((feed) => feed.entries.value?.length === 0) && (
        <p class="empty">Each stretch of someone's work appears here, to review or take back.</p>
      )}
      <RunCards space={space} feed={outsiders} name="From the other side" />
      <RunCards space={space} feed={agents} name="Agents' runs" />
      <RunCards space={space} feed={people} name="People's runs" />
    </>
  );
}

/** Apart, so that a load's start and end do not draw the whole panel. */
function Loads({ space: { review, runs } }: { space: Workspace }) {
  const { taking, reading } = review.actions.receipts;
  const loads = [review.studying, review.places.loading, runs.reverts.refresher, reading];
  const awaited = [...loads.map(({ isAwaited }) => isAwaited.value), taking.value?.awaitsReport];
  return <>{awaited.map((isAwaited, index) => isAwaited && <Awaited key={index} />)}</>;
}

export function ReviewPanel({ space }: { space: Workspace }) {
  const { review } = space;
  const tab = useSignal<keyof typeof TABS>("runs");
  const Listed = { runs: RunsTab, history: History, versions: Versions }[tab.value];
  const { actions } = review;
  const selected = review.selected.value;
  const { taking, settling } = actions.receipts;
  const [receipt, settled, refusal] = [taking.value, settling.value, actions.refusal.value];
  const panel = useRef<HTMLElement>(null);
  useLayoutEffect(() => keepStill(panel.current!), []);
  const press = ({ key, ctrlKey, metaKey, shiftKey, target }: KeyboardEvent) => {
    // In a field these keys are about its text. Escape leaves the field, and keeps the choices.
    const isInField = (target as Element).matches("input:not([type])");
    if (key === "Escape" && isInField) panel.current!.querySelector<HTMLElement>(".confirm .primary")?.focus();
    else if (key === "Escape") space.closeRun();
    if (key === "z" && (ctrlKey || metaKey) && !shiftKey && !isInField)
      panel.current!.querySelector<HTMLElement>(".settled [data-about]")?.click();
  };
  return (
    <aside class="review" aria-label="Review" ref={panel} onKeyDown={press}>
      <h2 class="unseen">Review</h2>
      <Loads space={space} />
      {receipt && <ReceiptCard review={review} receipt={receipt} />}
      {selected ? (
        <StudyPanel key={selected} space={space} />
      ) : (
        <>
          <div class="panel-head">
            <Switch label="List" options={TABS} value={tab.value} onChange={(value) => (tab.value = value)} />
          </div>
          <div class="panel-body">
            <Listed space={space} />
          </div>
        </>
      )}
      {settled && <SettlementCard review={review} receipt={settled} />}
      {refusal && (
        <div class="refusal stack" role="alert">
          <p>{refusal.message}</p>
          {refusal.insist && (
            <Act about={refusal.message} onClick={refusal.insist}>
              Take it back now, with any edits not seen here
            </Act>
          )}
        </div>
      )}
    </aside>
  );
}
