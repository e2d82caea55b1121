// Named versions: naming one, comparing two by author, and restoring one after reading what would change.

import { useSignal } from "@preact/signals";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { InDoubt, messageOf, path } from "../api/client";
import { digestOf, type PeerMessage } from "../api/live";
import type { Changes, EditReply, NamedVersion, Report, RunOpened } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { count, list, shorten, when } from "../ui/format";
import { notify } from "../ui/notices";
import { Act, Icon, Problem } from "../ui/parts";
import { Refresher } from "../ui/refresher";
import { Difference } from "./cards";
import { Feed } from "./runs";

const FIRST_ROWS = 100;
const REFRESH_MS = 1500;

type Entry = Pick<NamedVersion, "name" | "version">;

const ORIGINAL: Entry = { name: "The original", version: "original" };

/** Colleagues' edits since the comparison stay, since that is the base. The run only lends the revert its reason. */
function restore({ doc, review }: Workspace, name: string, { since, version: base }: Changes, done: () => void): void {
  const { client, route } = doc;
  review.actions.act(since, async () => {
    const { run } = await client.write<RunOpened>(`${route}/runs`, { label: `Restore “${shorten(name, 200)}”` });
    const close = () => client.post(route + path`/runs/${run}/close`, {}).catch(() => undefined);
    const { saved, changed, revert } = await client
      .write<EditReply>(`${route}/edits`, { run, base, edits: [{ restore: since }] })
      .finally(() => void close());
    done();
    notify(`Restored “${name}”${saved ? "" : ", on one machine only so far"}.`);
    const report = revert && (await client.get<Report>(route + path`/reverts/${revert}`).catch(() => undefined));
    if (report)
      review.actions.receipts.issue(
        { subject: `the changes since “${name}”`, reverting: true },
        { ...report, saved, changed },
      );
  });
}

function Comparison({
  space,
  from,
  others,
  onClose,
}: {
  space: Workspace;
  from: Entry;
  others: Entry[];
  onClose: () => void;
}) {
  const { doc, review } = space;
  const [until, author, rows] = [useSignal(""), useSignal(""), useSignal(FIRST_ROWS)];
  const [compared, problem] = [useSignal<Changes | undefined>(undefined), useSignal("")];
  useEffect(() => {
    const asked = until.value;
    [compared.value, author.value, problem.value] = [undefined, "", ""];
    const load = async () => {
      const query = { since: from.version, until: asked || undefined, unit: "utf16" };
      const changes = await doc.client.get<Changes>(`${doc.route}/changes`, query);
      if (asked === until.value) [compared.value, problem.value] = [changes, ""];
    };
    const loading = new Refresher(REFRESH_MS, () =>
      load().catch((error: unknown) => !(problem.value = messageOf(error))),
    );
    const hear = ({ welcome, change }: PeerMessage) => !asked && (welcome ?? change?.patches.length) && loading.poke();
    doc.onMessage.add(hear);
    loading.poke(true);
    return () => (doc.onMessage.delete(hear), loading.stop());
  }, [until.value]);
  const changes = compared.value;
  let growth = 0;
  const all = (changes?.hunks ?? []).map((hunk) => {
    const now = hunk.at + growth;
    growth += hunk.inserted.length - hunk.removed.length;
    return { ...hunk, now, authors: [...new Set(hunk.by?.map((by) => by.author))] };
  });
  const shown = all.filter(({ authors }) => !author.value || authors.includes(author.value));
  const goTo = (at: number) => review.goTo(doc.session.since(digestOf(changes!.version))?.mapPos(at) ?? at);
  return (
    <>
      <button class="link" onClick={onClose}>
        <Icon name="back" /> All versions
      </button>
      <label>
        From “{from.name}” to
        <select onChange={({ currentTarget }) => (until.value = currentTarget.value)}>
          <option value="">The present</option>
          {others.map(({ name, version }) => (
            <option key={name + version} value={version}>
              {name}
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
      <Problem text={problem.value} />
      {changes ? (
        <h3 class="label">{count(shown.length, "difference")}</h3>
      ) : (
        !problem.value && <p class="empty">Comparing…</p>
      )}
      <ul class="changes">
        {shown.slice(0, rows.value).map((hunk) => (
          <li key={hunk.at}>
            <button class="plain" title="Show on the page" onClick={() => goTo(hunk.now)}>
              <Difference {...hunk} /> <span class="what muted">{list(hunk.authors)}</span>
            </button>
          </li>
        ))}
      </ul>
      {shown.length > rows.value && <button onClick={() => (rows.value *= 3)}>Show more</button>}
      {changes && all.length > 0 && !until.value && !author.value && !doc.readOnly.value && (
        <Act
          about={changes.version}
          busy={review.actions.busy.value}
          onClick={() => restore(space, from.name, changes, onClose)}
        >
          Restore it, reversing {count(all.length, "difference")}
        </Act>
      )}
    </>
  );
}

export function Versions({ space }: { space: Workspace }) {
  const { doc, review } = space;
  const feed = useMemo(() => new Feed<NamedVersion>(doc, "versions"), [doc]);
  const [name, chosen] = [useSignal(""), useSignal<Entry | undefined>(undefined)];
  const asked = useRef<{ name: string; at: string }>(undefined);
  useEffect(() => {
    const hear = ({ welcome, attributes }: PeerMessage) => (welcome ?? attributes) && feed.refresher.poke(true);
    doc.onMessage.add(hear);
    feed.refresher.poke(true);
    return () => (doc.onMessage.delete(hear), feed.refresher.stop());
  }, [feed]);
  const entries: (Entry & Partial<NamedVersion>)[] = [...(feed.entries.value ?? []), ORIGINAL];
  if (chosen.value) {
    const others = entries.filter(({ version }) => version !== chosen.value!.version);
    return <Comparison space={space} from={chosen.value} others={others} onClose={() => (chosen.value = undefined)} />;
  }
  const submit = (event: Event) => {
    event.preventDefault();
    const body = { name: name.value.trim() };
    review.actions.act(body.name, async () => {
      if (body.name.toLowerCase() === ORIGINAL.name.toLowerCase()) throw new Error("The first version has that name.");
      // Naming moves the version, so a second try after a lost answer must be the same request.
      if (asked.current?.name !== body.name) asked.current = { ...body, at: await doc.onceSent((version) => version) };
      await doc.client.write(`${doc.route}/versions`, asked.current).catch((error: unknown) => {
        if (!(error instanceof InDoubt)) asked.current = undefined;
        throw error;
      });
      [name.value, asked.current] = ["", undefined];
    });
  };
  return (
    <>
      {!doc.readOnly.value && (
        <form class="row" onSubmit={submit}>
          <input
            aria-label="Name for the present version"
            placeholder="Name the present version"
            required
            maxLength={1000}
            value={name}
            onInput={({ currentTarget }) => (name.value = currentTarget.value)}
          />
          <button class="primary">Name it</button>
        </form>
      )}
      <ul class="stack">
        {entries.map((entry) => (
          <li class="card stack" key={entry.name + entry.version}>
            <span class="summary">
              <strong>{entry.name}</strong>{" "}
              {entry.author && (
                <span class="muted">
                  Named by {entry.author} · {when(entry.created_ms!)}
                </span>
              )}
            </span>
            <div class="row">
              <button onClick={() => (chosen.value = entry)}>Compare</button>
              <button onClick={() => space.showPast(entry.version, `in the version “${entry.name}”`)}>Show</button>
            </div>
          </li>
        ))}
      </ul>
      {feed.hasMore.value && <button onClick={() => feed.showMore()}>Show older</button>}
    </>
  );
}
