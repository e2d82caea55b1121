// The review queue: all that agents and outsiders have changed and nobody has decided about, by task.
//
// The list is read once, and nothing joins it unasked. So what a key or a click decides is what was on the screen.

import { useSignal } from "@preact/signals";
import { useEffect, useLayoutEffect } from "preact/hooks";
import type { Account } from "../account";
import { type Client, messageOf } from "../api/client";
import type { Queue } from "../api/types";
import { MatterFilter, useMatters } from "../firm/filing";
import { Frame } from "../pages/frame";
import { href, route } from "../route";
import { count, list } from "../ui/format";
import { notifyBusy } from "../ui/notices";
import { Problem } from "../ui/parts";
import { Refresher } from "../ui/refresher";
import { type Desk, extentOf, GroupCard, RunLink, Verdicts } from "./cards";
import { type Group, type Narrowing, type Place, readSitting, type Sitting } from "./changes";
import { Decision, type Verdict } from "./decision";

const RECOUNT_MS = 30_000;

/** For the home page, and a matter's. */
export function WaitingLink({ client, matter }: { client: Client; matter?: string }) {
  const total = useSignal(0);
  useEffect(() => {
    const load = async () => void (total.value = (await client.get<Queue>("/review", { matter, limit: 1 })).total);
    const refresher = new Refresher(1000, load);
    const [reload, timer] = [() => refresher.poke(), setInterval(() => refresher.poke(), RECOUNT_MS)];
    addEventListener("focus", reload);
    reload();
    return () => (refresher.stop(), clearInterval(timer), removeEventListener("focus", reload));
  }, [client, matter]);
  if (!total.value) return null;
  return (
    <a class="waiting" href={href({ page: "review", matter })}>
      {count(total.value, "run waits", "runs wait")} for review
    </a>
  );
}

function Gaps({ sitting: { whole, unreachable, unread } }: { sitting: Sitting }) {
  return (
    <>
      {!whole && <p class="caution">No full answer came from {list(unreachable)}, so more may be waiting.</p>}
      {unread.map(({ run, why }) => (
        <p class="caution" key={run.doc + run.run}>
          A run in <RunLink run={run} /> is not shown. {why}
        </p>
      ))}
    </>
  );
}

function Changes({ account, sitting, reload }: { account: Account; sitting: Sitting; reload: () => void }) {
  const groups = sitting.tasks.flatMap((task) => task.groups);
  const [current, reason] = [useSignal<Group | undefined>(groups[0]), useSignal("")];
  const decisions = useSignal<Decision[]>([]);
  const standing = decisions.value.filter((decision) => !decision.isLifted);
  const decided = new Map(standing.flatMap((decision) => decision.places.map((place) => [place, decision] as const)));
  const isBusy = standing.some(({ progress }) => progress.value !== undefined);
  const openIn = (group?: Group) => group?.places.filter((place) => !decided.has(place)) ?? [];
  const decide = (verdict: Verdict, places: Place[]) => {
    if (!places.length) return;
    const decision = new Decision(account.client, verdict, places, reason.value);
    decisions.value = [...decisions.value, decision];
    void decision.carryOut();
  };
  const desk: Desk = { decisionOf: (place) => decided.get(place), decide: account.me.read_only ? undefined : decide };
  useLayoutEffect(() => {
    const at = groups.indexOf(current.value!);
    const settle = (verdict: Verdict) => {
      if (!desk.decide || !openIn(current.value).length) return;
      decide(verdict, openIn(current.value));
      current.value = groups.slice(at + 1).find((group) => openIn(group).length) ?? current.value;
    };
    const undo = (last?: Decision) => (last?.progress.value === undefined ? void last?.undo() : notifyBusy());
    const press = ({ key, target, repeat, ctrlKey, metaKey, altKey }: KeyboardEvent) => {
      if (ctrlKey || metaKey || altKey || (target as Element).closest("input, select, dialog, [popover]")) return;
      const letter = key.toLowerCase();
      if (letter === "j" || letter === "k") current.value = groups[at + (letter === "j" ? 1 : -1)] ?? current.value;
      // A key that is held down would decide what nobody has seen.
      else if (!repeat && (letter === "a" || letter === "r")) settle(letter === "a" ? "accept" : "revert");
      else if (!repeat && letter === "u") undo(standing.at(-1));
    };
    const stay = (event: Event) => isBusy && event.preventDefault();
    addEventListener("keydown", press);
    addEventListener("beforeunload", stay);
    return () => (removeEventListener("keydown", press), removeEventListener("beforeunload", stay));
  });
  const left = groups.flatMap(openIn);
  return (
    <>
      {groups.length > 0 && desk.decide && (
        <div class="row">
          <label class="grow">
            Reason for taking back (optional; the agent is told)
            <input maxLength={1000} onInput={(event) => (reason.value = event.currentTarget.value)} />
          </label>
          <p class="muted keys">
            <kbd>A</kbd> accepts, <kbd>R</kbd> takes back, <kbd>U</kbd> undoes, <kbd>J</kbd> and <kbd>K</kbd> move
          </p>
        </div>
      )}
      {sitting.tasks.map(({ name, groups }) => {
        const places = groups.flatMap((group) => group.places);
        return (
          <section key={name} class="stack queue" aria-label={name}>
            <div class="row">
              <h2 class="grow">
                {name} <span class="muted">{extentOf(places)}</span>
              </h2>
              {groups.length > 1 && <Verdicts desk={desk} places={places} all="all " />}
            </div>
            <ul class="stack">
              {groups.map((group) => (
                <GroupCard
                  key={group.id}
                  {...{ desk, group }}
                  isCurrent={group === current.value}
                  choose={() => (current.value = group)}
                />
              ))}
            </ul>
          </section>
        );
      })}
      {!groups.length && sitting.whole && !sitting.more && !sitting.unread.length && (
        <p class="empty">Nothing waits for review.</p>
      )}
      {groups.length > 0 && (
        <p class="muted">{left.length ? `Still open: ${extentOf(left)}.` : "All of these are decided."}</p>
      )}
      <button onClick={isBusy ? notifyBusy : reload}>
        {sitting.more ? `Read again, with more of the ${count(sitting.more, "other run")}` : "Look for new changes"}
      </button>
    </>
  );
}

export function QueuePage({ account }: { account: Account }) {
  const { author, task, matter, since } = route.value;
  const only: Narrowing = { author, task, matter, since };
  const matters = useMatters(account.client);
  const [round, problem] = [useSignal(0), useSignal("")];
  const [sitting, progress] = [useSignal<Sitting | undefined>(undefined), useSignal<[number, number] | []>([])];
  useEffect(() => {
    let isWanted = true;
    [sitting.value, problem.value, progress.value] = [undefined, "", []];
    readSitting(account.client, only, (read, of) => (isWanted && (progress.value = [read, of]), isWanted)).then(
      (read) => isWanted && (sitting.value = read),
      (error: unknown) => isWanted && (problem.value = messageOf(error)),
    );
    return () => void (isWanted = false);
  }, [account.client, round.value, JSON.stringify(only)]);
  const reload = () => round.value++;
  return (
    <Frame account={account} title="Review">
      <div class="row heading">
        <h1 class="grow">Review</h1>
        <MatterFilter matters={matters} page="review" />
      </div>
      {(author ?? task ?? since) && (
        <p class="muted">
          This is a part of the queue. <a href={href({ page: "review" })}>Show all of it</a>
        </p>
      )}
      <Problem text={problem.value} />
      {problem.value && <button onClick={reload}>Try again</button>}
      {!sitting.value && !problem.value && (
        <progress aria-label="Reading the changes" value={progress.value[0]} max={progress.value[1]} />
      )}
      {sitting.value && <Gaps sitting={sitting.value} />}
      {sitting.value && <Changes {...{ account, reload }} sitting={sitting.value} />}
    </Frame>
  );
}
