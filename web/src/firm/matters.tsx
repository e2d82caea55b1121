// The matters on the home page.

import { useSignal } from "@preact/signals";
import type { Account } from "../account";
import type { Client } from "../api/client";
import type { MatterList, MatterSaved } from "../api/types";
import { go, href } from "../route";
import { useLoaded } from "../ui/loaded";
import { Dialog } from "../ui/parts";
import { report } from "./names";

const FIRST = 6;
const MOST = 1000;

function NewMatter({ client, onClose }: { client: Client; onClose: () => void }) {
  const create = async (form: FormData) => {
    const made = await client.write<MatterSaved>("/matters", Object.fromEntries(form));
    report(made);
    if (!client.isClosed) go({ matter: made.matter });
  };
  return (
    <Dialog title="New matter" action="Create" submit={create} onClose={onClose}>
      <label>
        Name
        <input name="name" required pattern=".*\S.*" maxLength={1000} autocomplete="off" />
      </label>
      <label>
        Client (optional)
        <input name="client" maxLength={1000} autocomplete="off" />
      </label>
      <p class="muted">You will own it. Only the members that you add, and admins, can open its documents.</p>
    </Dialog>
  );
}

/** Nothing shows where they cannot be listed, as on a laptop that is offline. */
export function Matters({ account: { client, me }, words }: { account: Account; words: string }) {
  const [limit, isMaking] = [useSignal(FIRST), useSignal(false)];
  const { reply } = useLoaded<MatterList>(client, "/matters", { q: words, limit: limit.value });
  const mayMake = me.kind !== "agent" && !me.read_only && !me.docs && !words;
  if (!reply || (!reply.matters.length && !mayMake)) return null;
  return (
    <section class="stack" aria-label="Matters">
      <div class="row">
        <h2 class="label grow">Matters</h2>
        {reply.next && limit.value < MOST && (
          <button class="link" onClick={() => (limit.value = Math.min(MOST, limit.value * 8))}>
            More matters
          </button>
        )}
        {mayMake && (
          <button class="link" onClick={() => (isMaking.value = true)}>
            New matter
          </button>
        )}
      </div>
      <ul class="matters">
        {reply.matters.map(({ matter, name, client }) => (
          <li key={matter}>
            <a class="card" href={href({ matter })}>
              <strong>{name}</strong>
              <span class="muted">{client}</span>
            </a>
          </li>
        ))}
      </ul>
      {isMaking.value && <NewMatter client={client} onClose={() => (isMaking.value = false)} />}
    </section>
  );
}
