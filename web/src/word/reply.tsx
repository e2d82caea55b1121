// Brings the other side's file back, after showing what it changes.

import { useSignal } from "@preact/signals";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { ApiError, messageOf } from "../api/client";
import type { Hunk, Imported, NamedVersion } from "../api/types";
import { packed } from "../pages/imports";
import type { Workspace } from "../pages/workspace";
import { Difference } from "../review/cards";
import { OBJECT } from "../sync/changes";
import { markOf } from "../sync/cuts";
import { count, list, shorten } from "../ui/format";
import { notify, warnIfUnsaved } from "../ui/notices";
import { Awaited, Dialog, Problem } from "../ui/parts";
import { nameOf } from "./authors";
import { versionName, Warnings } from "./sending";

const FIRST_ROWS = 1000;
/** The file is compared again once its sender's name has stood for this long. */
const NAME_PAUSE_MS = 500;
const UNNAMED = "The other side";

const named = (text: string) => text.replaceAll(OBJECT, "⟨note, reference or image⟩");

/** All that a preview says. Its runs are new at each try. */
function gistOf({ hunks, comments, not_applied, repeated, warnings }: Imported): string {
  const changes = hunks?.map(({ at, removed, inserted }) => [at, removed, inserted]);
  return markOf(JSON.stringify([changes, comments, not_applied, repeated, warnings.map(({ kind }) => kind)]));
}

function Hand({ hunk: { by = [] }, silent }: { hunk: Hunk; silent: Set<string> }) {
  const tracked = by.filter(({ run }) => !silent.has(run));
  return (
    <span>
      {tracked.length < by.length && <span class="badge amber">{tracked.length ? "Partly not" : "Not"} tracked</span>}{" "}
      {tracked.length > 0 && <span class="muted">Tracked by {list([...new Set(tracked.map(nameOf))])}</span>}
    </span>
  );
}

function Trial({ trial: { hunks = [], runs, comments, not_applied, repeated, warnings } }: { trial: Imported }) {
  const rows = useSignal(FIRST_ROWS);
  const silent = new Set(runs.filter(({ untracked }) => untracked).map(({ run }) => run));
  if (repeated) return <p class="caution">This file has been brought back already.</p>;
  return (
    <div class="offers stack" tabIndex={0}>
      <Warnings warnings={warnings} />
      {not_applied.length > 0 && (
        <ul class="warnings" aria-label="Not applied">
          {not_applied.map(({ kind, text }, index) => (
            <li key={index}>
              Not applied, and marked by a comment: {kind.replace("_", " ")} {text && `“${shorten(text, 200)}”`}
            </li>
          ))}
        </ul>
      )}
      <h3 class="label">
        {count(hunks.length, "change")}, {count(comments, "new comment")}
      </h3>
      <ul class="changes">
        {hunks.slice(0, rows.value).map((hunk) => (
          <li key={hunk.at}>
            <Difference {...hunk} removed={named(hunk.removed)} inserted={named(hunk.inserted)} most={Infinity} />
            <Hand hunk={hunk} silent={silent} />
          </li>
        ))}
      </ul>
      {hunks.length > rows.value && (
        <button type="button" onClick={() => (rows.value *= 3)}>
          Show more of the other {hunks.length - rows.value}
        </button>
      )}
    </div>
  );
}

export function ReplyDialog({ space: { doc }, file, onClose }: { space: Workspace; file: File; onClose: () => void }) {
  const [{ client, route }, bytes] = [doc, useMemo(() => packed(file), [file])];
  const [base, candidates] = [useSignal<string | undefined>(undefined), useSignal<NamedVersion[]>([])];
  const [trial, problem] = [useSignal<Imported | undefined>(undefined), useSignal("")];
  /** Why the peer cannot tell which version the file was made from. */
  const doubt = useSignal("");
  // What a file changes depends on what its sender has sent before.
  const [typed, sender] = [useSignal(""), useSignal("")];
  const isComparing = useSignal(true);
  const [tries, triedAs] = [useRef(0), useRef("")];
  const gist = useMemo(() => trial.value && gistOf(trial.value), [trial.value]);
  const fail = (error: unknown) => {
    trial.value = undefined;
    if (error instanceof ApiError && error.code === "unknown_base" && error.candidates.length)
      [candidates.value, doubt.value] = [error.candidates, messageOf(error.message.split(";")[0])];
    else problem.value = messageOf(error);
  };
  const compare = async (from: string) => {
    const [own, asked] = [++tries.current, { base: base.value, from: from || UNNAMED, dry_run: true }];
    isComparing.value = true;
    try {
      const reply = await client.post<Imported>(`${route}/imports`, { docx: (await bytes).data, ...asked });
      if (own === tries.current) [trial.value, triedAs.current, problem.value] = [reply, from, ""];
      return reply;
    } catch (error) {
      if (own === tries.current) fail(error);
    } finally {
      if (own === tries.current) isComparing.value = false;
    }
  };
  useEffect(() => {
    const timer = setTimeout(() => (sender.value = typed.value), NAME_PAUSE_MS);
    return () => clearTimeout(timer);
  }, [typed.value]);
  useEffect(() => void compare(typed.value), [base.value, sender.value]);
  const choose = (version?: string) => ([base.value, trial.value, problem.value] = [version, undefined, ""]);
  const bring = async () => {
    if (!trial.value) throw new Error("The file has not been compared yet.");
    const from = typed.value;
    const theirs = triedAs.current === from ? trial.value : await compare(from);
    if (!theirs) throw new Error("Nothing was brought back.");
    if (gistOf(theirs) !== gist)
      throw new Error(`Nothing was brought back yet: as a file from ${from} it changes other things. Read them first.`);
    const body = { docx: (await bytes).data, base: theirs.base, from };
    const imported = await client.write<Imported>(`${route}/imports`, body);
    warnIfUnsaved(imported);
    notify(
      imported.repeated
        ? "That file was here already."
        : `Brought back ${count(imported.runs.length, "run")} to review.`,
    );
  };
  return (
    <Dialog
      title={`Bring back “${shorten(file.name, 40)}”`}
      action="Bring it back"
      about={gist}
      submit={bring}
      onClose={onClose}
    >
      <label>
        From
        <input
          name="from"
          required
          pattern=".*\S.*"
          maxLength={1000}
          autocomplete="off"
          onInput={({ currentTarget }) => (typed.value = currentTarget.value.trim())}
        />
      </label>
      {doubt.value && <p class="caution">{doubt.value}</p>}
      {candidates.value.length > 0 && (
        <label>
          Which version did they start from?
          <select required onChange={({ currentTarget }) => choose(currentTarget.value || undefined)}>
            <option value="">Choose one.</option>
            {candidates.value.map((it) => (
              <option key={it.name + it.created_ms} value={it.version}>
                From {versionName(it)}
              </option>
            ))}
          </select>
        </label>
      )}
      {(isComparing.value || typed.value !== sender.value) && <Awaited />}
      <Problem text={problem.value} />
      {trial.value ? (
        <Trial trial={trial.value} />
      ) : (
        !problem.value && (base.value ?? !candidates.value.length) && <p class="muted">Comparing…</p>
      )}
    </Dialog>
  );
}
