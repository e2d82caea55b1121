// Named versions: naming one, and the list from which one is shown or compared.

import { useSignal } from "@preact/signals";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { InDoubt } from "../api/client";
import type { PeerMessage } from "../api/live";
import type { NamedVersion } from "../api/types";
import type { Workspace } from "../pages/workspace";
import { when } from "../ui/format";
import { Comparison, type Entry } from "./comparison";
import { Feed } from "./runs";

const ORIGINAL: Entry = { name: "The original", version: "original" };

/** A version that went out or came in is called by its party, since all of them have one name. */
function titled(entry: NamedVersion): NamedVersion {
  const { to, from } = entry;
  return to || from ? { ...entry, name: to ? `Sent to ${to}` : `Received from ${from}` } : entry;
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
  const entries: Entry[] = [...(feed.entries.value ?? []).map(titled), ORIGINAL];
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
                  {(entry.to ?? entry.from) ? "By" : "Named by"} {entry.author} · {when(entry.created_ms!)}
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
