// The documents whose text has the phrase that was typed on the home page.

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { ApiError, type Client, messageOf } from "../api/client";
import type { Findings } from "../api/types";
import { clausesOf, InContext } from "../review/cards";
import { quoted } from "../review/spots";
import { href } from "../route";
import { count, list } from "../ui/format";
import { Problem } from "../ui/parts";

const PAGE = 20;
/** Each search asks every server, so it waits for a pause in the typing. */
const PAUSE_MS = 300;

interface Props {
  client: Client;
  phrase: string;
  matter?: string;
}

function Results({ client, phrase, matter }: Props) {
  const [found, problem] = [useSignal<Findings | undefined>(undefined), useSignal("")];
  const cursor = useSignal<string | undefined>(undefined);
  useEffect(() => {
    const load = async () => {
      const page = await client.get<Findings>("/search", { q: phrase, matter, limit: PAGE, cursor: cursor.value });
      const { docs = [], whole = true, unreachable = [] } = found.value ?? {};
      const silent = [...unreachable, ...page.unreachable];
      found.value = { ...page, docs: [...docs, ...page.docs], whole: whole && page.whole, unreachable: silent };
    };
    // The list of titles says it if no peer answers.
    const why = (error: unknown) => (error instanceof ApiError ? messageOf(error) : "The text cannot be searched now.");
    const start = () => void load().catch((error: unknown) => (problem.value = why(error)));
    const timer = setTimeout(start, cursor.value ? 0 : PAUSE_MS);
    return () => clearTimeout(timer);
  }, [cursor.value]);
  const { docs, next, whole = true, unreachable = [] } = found.value ?? {};
  return (
    <section class="stack" aria-label="In the text">
      <h2 class="label" aria-live="polite">
        {docs ? `In the text of ${count(docs.length, "document")}${next ? " so far" : ""}` : "In the text"}
      </h2>
      <Problem text={problem.value} />
      {!whole && <p class="caution">No full answer came from {list(unreachable)}, so there may be more.</p>}
      <ul class="stack">
        {docs?.map(({ id, title, total, matches }) => (
          <li key={id} class="card stack found">
            <span>
              <a href={href({ doc: id })}>{title || "Untitled"}</a> <span class="muted">{count(total, "place")}</span>
            </span>
            {matches.map(({ at, text, before, after, clause }) => (
              <span key={at}>
                {clause && <span class="muted">{clausesOf([clause])}: </span>}
                <InContext {...{ before, after }} reach={60}>
                  <b>{quoted(text)}</b>
                </InContext>
              </span>
            ))}
          </li>
        ))}
      </ul>
      {next && <button onClick={() => (cursor.value = next)}>Find more</button>}
    </section>
  );
}

export function TextSearch(props: Props) {
  return /[\p{L}\p{N}]/u.test(props.phrase) ? <Results key={`${props.matter} ${props.phrase}`} {...props} /> : null;
}
