// The right of the review screen. Places to settle come first, then the runs.

import { useSignal } from "@preact/signals";
import type { Run } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { Switch } from "../ui/parts";
import { RunSummary } from "./cards";
import { History } from "./history";
import { ReceiptCard } from "./receipt";
import type { Feed } from "./runs";
import { PlaceList, SettlementCard } from "./settling";
import { StudyPanel } from "./study";

const TABS = { runs: "Runs", history: "History" };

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
  const { agents, people } = space.runs;
  return (
    <>
      <PlaceList space={space} />
      {[agents, people].every((feed) => feed.entries.value?.length === 0) && (
        <p class="empty">Each stretch of someone's work appears here, to review or take back.</p>
      )}
      <RunCards space={space} feed={agents} name="Agents' runs" />
      <RunCards space={space} feed={people} name="People's runs" />
    </>
  );
}

export function ReviewPanel({ space }: { space: Workspace }) {
  const { review } = space;
  const tab = useSignal<keyof typeof TABS>("runs");
  const { actions } = review;
  const selected = review.selected.value;
  const [receipt, settled, refusal] = [actions.receipt.value, actions.settled.value, actions.refusal.value];
  const press = ({ key, ctrlKey, metaKey, shiftKey }: KeyboardEvent) => {
    if (key === "Escape") space.closeRun();
    if (key === "z" && (ctrlKey || metaKey) && !shiftKey && settled && !settled.undone)
      actions.undoSettlement(settled.revert);
  };
  return (
    <aside class="review" aria-label="Review" onKeyDown={press}>
      <h2 class="unseen">Review</h2>
      {receipt && <ReceiptCard actions={actions} receipt={receipt} />}
      {selected ? (
        <StudyPanel key={selected} space={space} />
      ) : (
        <>
          <div class="panel-head">
            <Switch label="List" options={TABS} value={tab.value} onChange={(value) => (tab.value = value)} />
          </div>
          <div class="panel-body">
            {tab.value === "history" ? <History space={space} /> : <RunsTab space={space} />}
          </div>
        </>
      )}
      {settled && <SettlementCard review={review} settled={settled} />}
      {refusal && (
        <div class="refusal stack" role="alert">
          <p>{refusal.message}</p>
          {refusal.insist && <button onClick={refusal.insist}>Take it back now, with any edits not seen here</button>}
        </div>
      )}
    </aside>
  );
}
