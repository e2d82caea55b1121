// A reply that a page keeps up to date.

import { useSignal } from "@preact/signals";
import { useEffect, useMemo } from "preact/hooks";
import { type Client, codeOf, messageOf } from "../api/client";
import type { Query } from "../../../clients/typescript/src/transport";
import { Refresher } from "./refresher";

/** No peer tells a page when access ends, so it asks again this often while it is in view. */
const RELOAD_MS = 15_000;

/** Loads again when the query changes. `asked` is the query that `reply` answers, which may not be the latest. */
export function useLoaded<Reply>(client: Client, route: string, query: Query = {}) {
  const [found, problem] = [useSignal<{ reply: Reply; asked: Query } | undefined>(undefined), useSignal("")];
  const latest = useMemo(() => ({ query }), []);
  latest.query = query;
  const refresher = useMemo(() => {
    const load = async () => {
      const asked = latest.query;
      try {
        found.value = { reply: await client.get<Reply>(route, asked), asked };
        problem.value = "";
        return true;
      } catch (error) {
        const isRefused = ["forbidden", "not_found", "conflict"].includes(codeOf(error) ?? "");
        if (isRefused) found.value = undefined;
        problem.value = messageOf(error);
        return isRefused;
      }
    };
    return new Refresher(250, load);
  }, [client, route]);
  useEffect(() => refresher.poke(), [refresher, JSON.stringify(query)]);
  useEffect(() => {
    const reload = () => refresher.poke();
    addEventListener("focus", reload);
    const timer = setInterval(reload, RELOAD_MS);
    return () => (refresher.stop(), clearInterval(timer), removeEventListener("focus", reload));
  }, [refresher]);
  // While no peer answers, what an earlier search found would pass for the result of this one.
  const shown = problem.value && found.value?.asked.q !== query.q ? undefined : found.value;
  return { ...shown, problem: problem.value, reload: (urgent = true) => refresher.poke(urgent) };
}
