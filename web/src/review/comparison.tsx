// Two versions compared by author, and the restore of the earlier one.
//
// A comparison stays as it was opened, and a restore reverses just that. Runs that others still have open stay whole
// unless they are ticked, since their writers may be in the middle of a sentence.

import { useComputed, useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { codeOf, messageOf, path } from "../api/client";
import { digestOf, type PeerMessage } from "../api/live";
import type { Changes, EditReply, Hunk, NamedVersion, Report, RunOpened, Writer } from "../api/types";
import type { Workspace } from "../pages/workspace";
import type { LiveDocument } from "../sync/document";
import { count, list, shorten, when } from "../ui/format";
import { notify } from "../ui/notices";
import { Act, Icon, Problem } from "../ui/parts";
import { Refresher } from "../ui/refresher";
import { creditOf } from "../word/authors";
import { Difference } from "./cards";
import { cited } from "./spots";

const FIRST_ROWS = 100;
const RETRY_MS = 1500;

export type Entry = Pick<NamedVersion, "name" | "version"> & Partial<NamedVersion>;

/** Colleagues' edits since the comparison stay, since that is the base. The run only lends the revert its reason. */
async function restore({ doc, review }: Workspace, name: string, changes: Changes, leave: string[]): Promise<void> {
  const { client, route } = doc;
  const edit = { restore: changes.since, leave: changes.under_way && leave };
  const { run } = await client.write<RunOpened>(`${route}/runs`, { label: `Restore “${shorten(name, 200)}”` });
  const close = () => client.post(route + path`/runs/${run}/close`, {}).catch(() => undefined);
  const { saved, changed, revert, left } = await client
    .write<EditReply>(`${route}/edits`, { run, base: changes.version, edits: [edit] })
    .finally(() => void close());
  const but = left ? `, but for what ${list([...new Set(left.map(creditOf))])} had under way` : "";
  notify(`Restored “${name}”${but}${saved ? "" : ", on one machine only so far"}.`);
  const report = revert && (await client.get<Report>(route + path`/reverts/${revert}`).catch(() => undefined));
  if (report)
    review.actions.receipts.issue(
      { subject: `the changes since “${name}”`, reverting: true },
      { ...report, saved, changed },
    );
}

/** The differences as they were when they were last asked for, and whether the present text has changed since. */
function useChanges(doc: LiveDocument, since: string, until: string) {
  const [compared, problem] = [useSignal<Changes | undefined>(undefined), useSignal("")];
  const [round, latest] = [useSignal(0), useSignal<number | undefined>(undefined)];
  useEffect(() => {
    let isWanted = true;
    [compared.value, problem.value, latest.value] = [undefined, "", undefined];
    const load = async () => {
      const query = { since, until: until || undefined, unit: "utf16" };
      const changes = await doc.client.get<Changes>(`${doc.route}/changes`, query);
      if (isWanted) [compared.value, problem.value] = [changes, ""];
    };
    const loading = new Refresher(RETRY_MS, () =>
      load().catch((error: unknown) => !(problem.value = messageOf(error))),
    );
    const hear = ({ welcome, change }: PeerMessage) => {
      if (welcome?.text || (welcome ?? change)?.patches.length) latest.value = doc.session.digest;
    };
    if (!until) doc.onMessage.add(hear);
    loading.poke(true);
    return () => void ((isWanted = false), doc.onMessage.delete(hear), loading.stop());
  }, [until, round.value]);
  // Computed, or each word of a stream would draw the whole comparison.
  const isOutdated = useComputed(
    () => compared.value && latest.value !== undefined && latest.value !== digestOf(compared.value.version),
  ).value;
  return { changes: compared.value, problem: problem.value, isOutdated, again: () => round.value++ };
}

/** The runs under way, for each writer. */
function UnderWay(props: { changes: Changes; taken: string[]; take: (runs: string[]) => void }) {
  const { changes, taken, take } = props;
  const { under_way: runs = [], hunks } = changes;
  const names = [...new Set(runs.map(creditOf))];
  if (!names.length) return null;
  return (
    <fieldset class="under-way stack">
      <legend>Still being written. This stays unless you tick it.</legend>
      {names.map((name) => {
        const own = runs.filter((by) => creditOf(by) === name).map(({ run }) => run);
        const isOwn = ({ run }: Writer) => own.includes(run);
        const touched = hunks.filter(({ by }) => by?.some(isOwn));
        // A difference that several have made does not say which words are whose.
        const isShared = ({ by = [] }: Hunk) => !by.every(isOwn);
        const quote = (lead: string, some: Hunk[]) =>
          some.length ? [lead + cited(some.map(({ inserted, removed }) => inserted || removed))] : [];
        const alone = touched.filter((hunk) => !isShared(hunk));
        const words = [...quote("", alone), ...quote("their part of ", touched.filter(isShared))];
        const isTaken = taken.includes(own[0]!);
        const toggle = () => take(isTaken ? taken.filter((run) => !own.includes(run)) : [...taken, ...own]);
        return (
          <label class="choice" key={name}>
            <input type="checkbox" checked={isTaken} onChange={toggle} />
            <span>
              Also take back what <strong>{name}</strong> is writing{words.length > 0 && `: ${words.join(", and ")}`}
            </span>
          </label>
        );
      })}
    </fieldset>
  );
}

export function Comparison(props: { space: Workspace; from: Entry; others: Entry[]; onClose: () => void }) {
  const { space, from, others, onClose } = props;
  const { doc, review } = space;
  const [until, author, rows] = [useSignal(""), useSignal(""), useSignal(FIRST_ROWS)];
  const taken = useSignal<string[]>([]);
  const { changes, problem, isOutdated, again } = useChanges(doc, from.version, until.value);
  useEffect(() => void ([author.value, taken.value] = ["", []]), [changes]);
  const mayRestore = !until.value && !author.value && !doc.readOnly.value;
  const leave = (changes?.under_way ?? []).map(({ run }) => run).filter((run) => !taken.value.includes(run));
  const isLeft = ({ run }: Writer) => mayRestore && leave.includes(run);
  let growth = 0;
  const all = (changes?.hunks ?? []).map(({ by = [], ...hunk }) => {
    const now = hunk.at + growth;
    growth += hunk.inserted.length - hunk.removed.length;
    const fate = by.some(isLeft) && (by.every(isLeft) ? "Stays" : "Partly stays");
    return { ...hunk, now, fate, authors: [...new Set(by.map(creditOf))] };
  });
  const shown = all.filter(({ authors }) => !author.value || authors.includes(author.value));
  const reversed = all.filter(({ fate }) => fate !== "Stays").length;
  const goTo = (at: number) => review.goTo(doc.session.since(digestOf(changes!.version))?.mapPos(at) ?? at);
  const submit = () =>
    review.actions.act(changes!.since, () =>
      restore(space, from.name, changes!, leave).then(onClose, (error: unknown) => {
        // Someone has gone on from words that it would take, so their run is under way now.
        if (codeOf(error) === "conflict") again();
        throw error;
      }),
    );
  return (
    <>
      <button class="link" onClick={onClose}>
        <Icon name="back" /> All versions
      </button>
      <label>
        From “{from.name}” to
        <select onChange={({ currentTarget }) => (until.value = currentTarget.value)}>
          <option value="">The present</option>
          {others.map(({ name, version, created_ms }) => (
            <option key={name + version} value={version}>
              {name}
              {created_ms && `, ${when(created_ms)}`}
            </option>
          ))}
        </select>
      </label>
      <select
        aria-label="Whose changes"
        value={author.value}
        onChange={({ currentTarget }) => (author.value = currentTarget.value)}
      >
        <option value="">By everyone</option>
        {[...new Set(all.flatMap(({ authors }) => authors))].map((name) => (
          <option key={name} value={name}>
            By {name}
          </option>
        ))}
      </select>
      <Problem text={problem} />
      {changes ? (
        <h3 class="label">{count(shown.length, "difference")}</h3>
      ) : (
        !problem && <p class="empty">Comparing…</p>
      )}
      <ul class="changes">
        {shown.slice(0, rows.value).map((hunk) => (
          <li key={hunk.at}>
            <button class="plain" title="Show on the page" onClick={() => goTo(hunk.now)}>
              <Difference {...hunk} most={Infinity} />{" "}
              <span class="what muted">
                {list(hunk.authors)} {hunk.fate && <span class="badge amber">{hunk.fate}</span>}
              </span>
            </button>
          </li>
        ))}
      </ul>
      {shown.length > rows.value && <button onClick={() => (rows.value *= 3)}>Show more</button>}
      {changes && mayRestore && all.length > 0 && (
        <UnderWay changes={changes} taken={taken.value} take={(runs) => (taken.value = runs)} />
      )}
      {changes && mayRestore && reversed > 0 && (
        <Act about={[changes.version, leave]} busy={review.actions.busy.value} onClick={submit}>
          Restore it, reversing {count(reversed, "difference")}
        </Act>
      )}
      {isOutdated && (
        <p class="muted" role="status">
          The text has changed since this comparison.{mayRestore && " A restore leaves those changes."}{" "}
          <button class="link" onClick={again}>
            Compare again
          </button>
        </p>
      )}
    </>
  );
}
