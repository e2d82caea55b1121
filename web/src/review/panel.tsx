// The right of the review screen. Places to settle come first, then the runs.

import { useSignal } from "@preact/signals";
import type { Run, Settlement } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { count } from "../ui/format";
import { Switch } from "../ui/parts";
import { ReceiptCard, RunSummary, SpotCard } from "./cards";
import { History } from "./history";
import type { Feed } from "./runs";
import type { Spot } from "./spots";
import { StudyPanel } from "./study";

const MOST_PLACES = 50;
const TABS = { runs: "Runs", history: "History" };

function Places({ space: { review, doc } }: { space: Workspace }) {
  const places = review.places.value;
  if (!places.length) return null;
  const settle = (place: Spot, action: Settlement) => () => review.settle(place, action);
  return (
    <section class="stack" aria-label="Places to settle">
      <h3 class="label">{count(places.length, "place")} to settle</h3>
      <ul class="stack">
        {places.slice(0, MOST_PLACES).map((place) => (
          <SpotCard key={place.kept.id} review={review} spot={place}>
            {!doc.readOnly.value && (
              <div class="row">
                <button onClick={settle(place, "leave")}>Leave it</button>
                {place.len > 0 && <button onClick={settle(place, "remove")}>Remove it</button>}
                {place.passage && <button onClick={settle(place, "restore")}>Put the original back</button>}
              </div>
            )}
          </SpotCard>
        ))}
      </ul>
    </section>
  );
}

function RunCards({ space, feed, name }: { space: Workspace; feed: Feed<Run>; name: string }) {
  if (!feed.entries.value?.length) return null;
  return (
    <section class="stack">
      <h3 class="label">{name}</h3>
      <ul class="stack">
        {feed.entries.value.map((run) => (
          <li key={run.run}>
            <button class="card run" data-run={run.run} onClick={() => space.review.select(run.run)}>
              <RunSummary run={run} clauses={space.runs.clauses.value.get(run.run)?.names} />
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
      <Places space={space} />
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
  const [selected, receipt, refusal] = [review.selected.value, review.receipt.value, review.refusal.value];
  return (
    <aside class="review" aria-label="Review" onKeyDown={({ key }) => key === "Escape" && space.closeRun()}>
      <h2 class="unseen">Review</h2>
      {receipt && <ReceiptCard review={review} receipt={receipt} />}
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
      {refusal && (
        <div class="refusal stack" role="alert">
          <p>{refusal.message}</p>
          {refusal.insist && <button onClick={refusal.insist}>Take it back now, with any edits not seen here</button>}
        </div>
      )}
    </aside>
  );
}
