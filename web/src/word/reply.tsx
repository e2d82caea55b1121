// Brings the other side's file back, after showing what it changes.

import { useSignal } from "@preact/signals";
import { useEffect, useMemo } from "preact/hooks";
import { ApiError, messageOf } from "../api/client";
import type { Imported, NamedVersion } from "../api/types";
import { packed } from "../pages/imports";
import type { Workspace } from "../pages/workspace";
import { Difference } from "../review/cards";
import { OBJECT } from "../sync/changes";
import { count, shorten } from "../ui/format";
import { notify, warnIfUnsaved } from "../ui/notices";
import { Dialog, Problem } from "../ui/parts";
import { versionName, Warnings } from "./sending";

const FIRST_ROWS = 1000;

const named = (text: string) => text.replaceAll(OBJECT, "⟨note, reference or image⟩");

function Trial({ trial: { hunks = [], comments, not_applied, repeated, warnings } }: { trial: Imported }) {
  const rows = useSignal(FIRST_ROWS);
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
  useEffect(() => {
    const asked = base.value;
    [trial.value, problem.value] = [undefined, ""];
    const fail = (error: unknown) => {
      if (error instanceof ApiError && error.code === "unknown_base" && error.candidates.length)
        [candidates.value, doubt.value] = [error.candidates, messageOf(error.message.split(";")[0])];
      else problem.value = messageOf(error);
    };
    bytes
      .then(({ data: docx }) =>
        client.post<Imported>(`${route}/imports`, { docx, base: asked, from: "The other side", dry_run: true }),
      )
      .then((reply) => asked === base.value && (trial.value = reply), fail);
  }, [base.value]);
  const bring = async (form: FormData) => {
    if (!trial.value) throw new Error("The file has not been compared yet.");
    const body = { docx: (await bytes).data, base: trial.value.base, from: (form.get("from") as string).trim() };
    const imported = await client.write<Imported>(`${route}/imports`, body);
    warnIfUnsaved(imported);
    notify(
      imported.repeated
        ? "That file was here already."
        : `Brought back ${count(imported.runs.length, "run")} to review.`,
    );
  };
  return (
    <Dialog title={`Bring back “${shorten(file.name, 40)}”`} action="Bring it back" submit={bring} onClose={onClose}>
      <label>
        From
        <input name="from" required pattern=".*\S.*" maxLength={1000} autocomplete="off" />
      </label>
      {doubt.value && <p class="caution">{doubt.value}</p>}
      {candidates.value.length > 0 && (
        <label>
          Which version did they start from?
          <select required onChange={({ currentTarget }) => (base.value = currentTarget.value || undefined)}>
            <option value="">Choose one.</option>
            {candidates.value.map((it) => (
              <option key={it.name + it.created_ms} value={it.version}>
                From {versionName(it)}
              </option>
            ))}
          </select>
        </label>
      )}
      <Problem text={problem.value} />
      {trial.value ? (
        <Trial trial={trial.value} />
      ) : (
        !problem.value && (base.value ?? !candidates.value.length) && <p class="muted">Comparing…</p>
      )}
    </Dialog>
  );
}
