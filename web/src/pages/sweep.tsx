// Takes back all that one author did in a stretch of time, in every document.

import { type Signal, useSignal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import type { Account } from "../account";
import { type Client, messageOf, path } from "../api/client";
import type { RevertReply, Sweep, SweptDoc } from "../api/types";
import { cardsOf, tally } from "../review/spots";
import { href, replace, route } from "../route";
import { count, when } from "../ui/format";
import { attempt, notifyBusy } from "../ui/notices";
import { Act, Awaited, Problem, Table } from "../ui/parts";
import { Frame } from "./frame";
import { MatterField, matterIn } from "../firm/filing";
import { noteSweep, sweepsOf } from "./sweeps";

/** The peer answers after this long with its progress, and the work goes on. */
const PROGRESS_MS = 500;
/** Only an undo's own reply says why it left a document alone, so that is waited for. */
const UNDO_MS = 60_000;
/** A sweep that has ended is still asked after, since a colleague can undo it, or a part of it. */
const ENDED_MS = 2000;
/** So many documents are asked for their accepted changes. */
const MOST_COUNTED = 100;

interface Scope {
  author: string;
  since: number;
  until?: number;
  task?: string;
  matter?: string;
  spare_accepted?: boolean;
}

type Action = "resume" | "undo";

const STATES = {
  pending: ["", "Not yet"],
  reverted: ["good", "Taken back"],
  restored: ["", "Restored"],
  failed: ["bad", "Failed"],
};

/** Counted as in the document's own review. */
function placesIn(doc: SweptDoc): { kept: number; check: number } {
  return tally(cardsOf({ ...doc, check: [] }));
}

function Places({ doc }: { doc: SweptDoc }) {
  const { kept, check } = placesIn(doc);
  const words = [kept && `${kept} kept`, check && `${check} to read`].filter(Boolean).join(", ");
  return <td>{words ? <span class="badge amber">{words}</span> : "None"}</td>;
}

function localTime(ms: number): string {
  return new Date(ms - new Date(ms).getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
}

function ScopeForm({
  client,
  preview,
  changed,
}: {
  client: Client;
  preview: (scope: Scope) => void;
  changed: () => void;
}) {
  const { author, since, task } = route.value;
  const submit = (event: Event) => {
    event.preventDefault();
    const form = new FormData(event.target as HTMLFormElement);
    const time = (name: string) => (form.get(name) ? new Date(form.get(name) as string).getTime() : undefined);
    const text = (name: string) => (form.get(name) as string).trim();
    preview({
      author: text("author"),
      since: time("since")!,
      until: time("until"),
      task: text("task") || undefined,
      matter: matterIn(form),
    });
  };
  return (
    <form class="card row" onSubmit={submit} onInput={changed}>
      <label class="grow">
        Author
        <input name="author" defaultValue={author} required maxLength={1000} />
      </label>
      <label>
        Since
        <input
          name="since"
          type="datetime-local"
          defaultValue={localTime(Number(since) || Date.now() - 3_600_000)}
          required
        />
      </label>
      <label>
        Until (optional)
        <input name="until" type="datetime-local" />
      </label>
      <label>
        Task (optional)
        <input name="task" defaultValue={task} maxLength={1000} />
      </label>
      <MatterField client={client} none="All documents" />
      <button>Preview</button>
    </form>
  );
}

function Documents({ docs }: { docs: SweptDoc[] }) {
  return (
    <Table label="Documents" columns={["Document", "Runs", "Edits", "Places", "State"]}>
      {docs.map((doc) => (
        <tr key={doc.doc}>
          <th scope="row">
            <a href={href({ doc: doc.doc, run: doc.runs[0] })}>{doc.title || "Untitled"}</a>
          </th>
          <td>{doc.runs.length}</td>
          <td>{doc.edits.toLocaleString("en")}</td>
          <Places doc={doc} />
          <td>
            <span class={`badge ${STATES[doc.state][0]}`}>{STATES[doc.state][1]}</span>{" "}
            {doc.error && messageOf(doc.error)}
            {doc.state === "reverted" && !doc.saved && <span class="badge amber">On one machine only</span>}
          </td>
        </tr>
      ))}
    </Table>
  );
}

function Confirm(props: { sweep: Sweep; spared: number; busy: boolean; start?: (reason: string) => void }) {
  const { sweep, spared, busy, start } = props;
  const { docs, unreachable, preview } = sweep;
  const reason = useSignal("");
  const where = unreachable.length ? ", on the peers that answered" : "";
  if (!docs.length) return <p class="empty">That author has nothing to take back in that time{where}.</p>;
  if (!start) return <p class="muted">You may only read, so someone else has to take this back.</p>;
  const total = (figure: (doc: SweptDoc) => number) => docs.reduce((sum, doc) => sum + figure(doc), 0);
  const lifts = total((doc) => doc.lifts.length);
  const kept = total((doc) => placesIn(doc).kept);
  return (
    <form class="row" onSubmit={(event) => (event.preventDefault(), start(reason.value))}>
      <label class="grow">
        Reason (optional)
        <input maxLength={1000} onInput={(event) => (reason.value = event.currentTarget.value)} />
      </label>
      <Act class="primary" about={preview} busy={busy}>
        Take back{" "}
        {count(
          total((doc) => doc.runs.length),
          "run",
        )}{" "}
        in {count(docs.length, "document")}
        {lifts > 0 && `, undo ${count(lifts, "revert")} of theirs`}
        {spared > 0 && `, spare ${count(spared, "accepted change")}`}
        {kept > 0 && `, keep ${count(kept, "place")}`}
      </Act>
    </form>
  );
}

/** Only a document's own dry run says which of the changes someone has accepted. */
function Sparing(props: {
  client: Client;
  docs: SweptDoc[];
  scope: Scope;
  accepted: Signal<number>;
  busy: boolean;
  preview: (scope: Scope) => void;
}) {
  const { client, docs, scope, accepted, busy, preview } = props;
  const [where, isCounting] = [useSignal<SweptDoc[]>([]), useSignal(true)];
  useEffect(() => {
    let isWanted = true;
    const body = { ...scope, spare_accepted: false, dry_run: true };
    const add = async () => {
      isCounting.value = true;
      const found: SweptDoc[] = [];
      let total = 0;
      // A preview that spares lacks the documents in which all is accepted.
      const all = scope.spare_accepted ? (await client.post<Sweep>("/sweeps", body)).docs : docs;
      for (const swept of all.slice(0, MOST_COUNTED)) {
        const reply = await client.post<RevertReply>(path`/docs/${swept.doc}/reverts`, body);
        if (!isWanted) return;
        total += reply.accepted?.length ?? 0;
        if (reply.accepted?.length) found.push(swept);
      }
      if (isWanted) [accepted.value, where.value] = [total, found];
    };
    attempt(add().finally(() => isWanted && (isCounting.value = false)));
    return () => void (isWanted = false);
  }, [docs]);
  const some = `${count(accepted.value, "change")}${docs.length > MOST_COUNTED ? " or more" : ""}`;
  return (
    <>
      <label class={accepted.value ? "choice caution" : "choice"}>
        <input
          type="checkbox"
          checked={scope.spare_accepted ?? false}
          disabled={busy}
          onChange={({ currentTarget }) => preview({ ...scope, spare_accepted: currentTarget.checked })}
        />
        Spare {accepted.value ? `the ${some}` : "any changes"} that someone has accepted
      </label>
      {isCounting.value && <Awaited />}
      {where.value.length > 0 && (
        <p class="muted">
          Accepted work is in:{" "}
          {where.value.map(({ doc, title, runs }, index) => (
            <span key={doc}>
              {index > 0 && ", "}
              <a href={href({ doc, run: runs[0] })}>{title || "Untitled"}</a>
            </span>
          ))}
        </p>
      )}
    </>
  );
}

function Earlier({ me }: { me: string }) {
  return (
    <ul class="stack" aria-label="Earlier sweeps">
      {sweepsOf(me).map(({ id, author, time }) => (
        <li key={id}>
          <a href={href({ page: "sweep", sweep: id })}>
            An earlier sweep{author && ` of ${author}`}: {when(time)}
          </a>
        </li>
      ))}
    </ul>
  );
}

function Progress(props: { sweep: Sweep; undoing: boolean; act: (action: Action) => void }) {
  const { sweep, undoing, act } = props;
  const { docs, complete } = sweep;
  const having = (state: SweptDoc["state"]) => docs.filter((doc) => doc.state === state).length;
  const [reverted, restored] = [having("reverted"), having("restored")];
  const all = count(docs.length, "document");
  return (
    <div class="card row">
      <div class="grow stack">
        <strong role="status">
          {undoing || (restored && !reverted)
            ? `Restored in ${restored} of ${all}`
            : `Taken back in ${reverted} of ${all}${restored ? `, and restored in ${restored}` : ""}`}
        </strong>
        {complete && !docs.length && <p>Nothing was left to take back. Someone else has done so since your preview.</p>}
        {!complete && !undoing && <progress aria-label="Progress" value={reverted + restored} max={docs.length} />}
      </div>
      {!complete && !undoing && (
        <Act about={sweep.sweep} onClick={() => act("resume")}>
          Resume
        </Act>
      )}
      {(reverted > 0 || (undoing && !complete)) && (
        <Act about={sweep.sweep} onClick={() => act("undo")}>
          Undo in all documents
        </Act>
      )}
      <a href={href({ page: "sweep" })}>Start another</a>
    </div>
  );
}

/** Only an undo's own reply says why it left a document alone. That holds until the document is restored. */
function withReasons(now: Sweep, before: Sweep): Sweep {
  const failed = new Map(before.docs.filter(({ error }) => error).map((doc) => [doc.doc, doc]));
  const docs = now.docs.map((doc) => (doc.state === "restored" ? doc : (failed.get(doc.doc) ?? doc)));
  return { ...now, docs, complete: before.complete };
}

/** Work that may have been on peers which the sweep could not reach. Only a person can tell whether it came first. */
function Unsure({ docs, answer }: { docs: SweptDoc[]; answer: (unsure: "take" | "leave") => void }) {
  const all = docs.flatMap((doc) => doc.unsure.map((work) => ({ doc, work })));
  if (!all.length) return null;
  const about = all.map(({ work }) => work.id).join();
  return (
    <section class="card stack">
      <p class="caution">
        The sweep could not reach every peer, so it cannot tell whether this work came before it. It is still in the
        text.
      </p>
      <Table label="Unsure work" columns={["Document", "Work", "Began"]}>
        {all.map(({ doc, work }) => (
          <tr key={doc.doc + work.id}>
            <th scope="row">
              <a href={href({ doc: doc.doc, run: work.is_revert ? undefined : work.id })}>{doc.title || "Untitled"}</a>
            </th>
            <td>
              {work.is_revert ? "A review step" : count(work.edits, "edit")}
              {work.label && ` “${work.label}”`}
            </td>
            <td>{when(work.started_ms)}</td>
          </tr>
        ))}
      </Table>
      <div class="row">
        <Act class="primary" about={about} onClick={() => answer("take")}>
          Take it all back
        </Act>
        <Act about={about} onClick={() => answer("leave")}>
          Leave it all
        </Act>
      </div>
    </section>
  );
}

export function SweepPage({ account }: { account: Account }) {
  const { client } = account;
  const id = route.value.sweep;
  const [problem, busy] = [useSignal(""), useSignal(false)];
  /** Why the page may be out of date. */
  const silence = useSignal("");
  const sweep = useSignal<Sweep | undefined>(undefined);
  const scope = useSignal<Scope | undefined>(undefined);
  const [isSparing, accepted] = [useSignal(true), useSignal(0)];
  const last = useSignal<Action>("resume");
  useEffect(() => void (last.value = "resume"), [id]);
  const latest = useRef<Promise<Sweep>>(undefined);
  const [isPolling, isPreviewing] = [useRef(false), useRef(false)];
  /** Shows the reply, unless another call has begun since. */
  const follow = (call: Promise<Sweep>, trouble = problem) => {
    latest.current = call;
    const whose = id ? undefined : scope.value?.author;
    call
      .then((reply) => {
        noteSweep(account.me.author, reply, whose);
        if (call !== latest.current) return;
        silence.value = "";
        // A preview of a form that has changed since must not be confirmed.
        if (reply.sweep ?? scope.value) sweep.value = reply;
        if (reply.sweep && route.value.page === "sweep") replace({ page: "sweep", sweep: reply.sweep });
      })
      .catch((error: unknown) => call === latest.current && (trouble.value = messageOf(error)))
      .finally(() => call === latest.current && (busy.value = false));
  };
  /** A preview gives way to a later one, since it writes nothing. */
  const ask = (call: () => Promise<Sweep>, isPreview = false) => {
    if (busy.value && !(isPreview && isPreviewing.current)) return notifyBusy();
    isPreviewing.current = isPreview;
    [busy.value, problem.value] = [true, ""];
    follow(call());
  };
  const shown = (sweep.value?.sweep ?? undefined) === id ? sweep.value : undefined;
  useEffect(() => {
    if (!id) return undefined;
    const poll = () => {
      if (busy.value || isPolling.current || document.hidden) return;
      isPolling.current = true;
      const asking = client.get<Sweep>(path`/sweeps/${id}`).finally(() => (isPolling.current = false));
      follow(
        asking.then((now) => (shown && last.value === "undo" ? withReasons(now, shown) : now)),
        silence,
      );
    };
    if (!shown) poll();
    const timer = setInterval(poll, shown?.complete || last.value === "undo" ? ENDED_MS : PROGRESS_MS);
    return () => clearInterval(timer);
  }, [id, shown]);
  const preview = (chosen: Scope) =>
    ask(async () => {
      if (chosen.since > (chosen.until ?? Infinity)) throw new Error("“Until” must be later than “Since”.");
      isSparing.value = chosen.spare_accepted ?? isSparing.value;
      scope.value = { ...chosen, spare_accepted: isSparing.value };
      return client.post("/sweeps", { ...scope.value, dry_run: true });
    }, true);
  const changed = () => ([scope.value, sweep.value, accepted.value] = [undefined, undefined, 0]);
  const start = (reason: string) =>
    ask(() => client.write("/sweeps", { ...scope.value, previewed: shown!.preview, reason, wait_ms: PROGRESS_MS }));
  const act = (action: Action, unsure?: "take" | "leave") => {
    // An undo does not wait for a resume.
    if (action === "undo" && last.value !== "undo") busy.value = false;
    if (!busy.value) last.value = action;
    const route = path`/sweeps/${id!}/${action}`;
    const answer = unsure ? { unsure, previewed: shown?.preview } : {};
    ask(() => (action === "undo" ? client.write(route, { wait_ms: UNDO_MS }) : client.post(route, answer)));
  };
  return (
    <Frame account={account} title="Take back an author">
      <h1 class="heading">Take back an author</h1>
      <p class="muted">
        Takes back every run that a person or an agent began in a stretch of time, in all the documents that you can
        open. Everyone else's text stays. You see a preview first, and can undo it afterwards.
      </p>
      {!id && <ScopeForm client={client} preview={preview} changed={changed} />}
      <Problem text={problem.value || silence.value} />
      {busy.value && last.value === "undo" && <progress aria-label="Undoing" />}
      {shown && !id && scope.value && (shown.docs.length > 0 || scope.value.spare_accepted) && (
        <Sparing
          client={client}
          docs={shown.docs}
          scope={scope.value}
          accepted={accepted}
          busy={busy.value}
          preview={preview}
        />
      )}
      {!shown && !id && <Earlier me={account.me.author} />}
      {shown &&
        (id ? (
          <Progress sweep={shown} undoing={last.value === "undo"} act={act} />
        ) : (
          <Confirm
            sweep={shown}
            spared={isSparing.value ? accepted.value : 0}
            busy={busy.value}
            start={account.me.read_only ? undefined : start}
          />
        ))}
      {!!shown?.unreachable.length && (
        <p class="caution">
          {count(shown.unreachable.length, "peer")} did not answer. A document held only there is not covered.
        </p>
      )}
      {id && shown && <Unsure docs={shown.docs} answer={(unsure) => act("resume", unsure)} />}
      {!!shown?.docs.length && <Documents docs={shown.docs} />}
    </Frame>
  );
}
