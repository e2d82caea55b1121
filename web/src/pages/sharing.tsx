// Who can open a document. The dialog changes only the list that it showed.

import { useSignal } from "@preact/signals";
import type { RefObject } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { account } from "../account";
import { type Client, codeOf, InDoubt, messageOf, path } from "../api/client";
import type { Access, AccessChange, Shared } from "../api/types";
import { NameInput, useUsers } from "../firm/names";
import { homeUrl } from "../home";
import { href } from "../route";
import { list, when } from "../ui/format";
import { Copyable, Dialog, Problem } from "../ui/parts";
import { warnIfUnsaved } from "../ui/notices";
import type { DocDialog } from "./files";

const LATEST_CHANGES = 5;

function deedOf({ author, action, added, removed }: AccessChange): string {
  if (action === "open") return `${author} opened it to everyone`;
  if (action === "restrict") return `${author} restricted it to ${list(added)}`;
  const deeds = [added.length && `added ${list(added)}`, removed.length && `removed ${list(removed)}`];
  return `${author} ${deeds.filter(Boolean).join(", and ") || "left it as it was"}`;
}

/** Adds a name to the list once it has been picked, or typed in full. */
function AddName({ client, list }: { client: Client; list: RefObject<HTMLTextAreaElement | null> }) {
  const typed = useSignal("");
  const names = useUsers(client, typed.value);
  const add = ({ currentTarget: field }: { currentTarget: HTMLInputElement }) => {
    const all = [...list.current!.value.split("\n"), field.value].map((name) => name.trim());
    [list.current!.value, field.value] = [[...new Set(all.filter(Boolean))].join("\n"), ""];
  };
  if (!names.length) return null;
  return (
    <label>
      Add someone who has signed in
      <NameInput names={names} onChange={add} onInput={(event) => (typed.value = event.currentTarget.value)} />
    </label>
  );
}

function Choices({ client, access: { authors, changes, matters = [] } }: { client: Client; access: Access }) {
  const [restricted, list] = [useSignal(authors !== null), useRef<HTMLTextAreaElement>(null)];
  const choice = (value: boolean, words: string) => (
    <label class="choice">
      <input
        type="radio"
        name="access"
        checked={restricted.value === value}
        onChange={() => (restricted.value = value)}
      />
      {words}
    </label>
  );
  return (
    <>
      <fieldset>
        <legend>Who can open it</legend>
        {choice(false, matters.length ? "Every member of its matter" : "Everyone in the firm")}
        {choice(true, "Only you and named authors")}
      </fieldset>
      {restricted.value && (
        <label>
          People and agents, one on each line, spelt as they sign in
          <textarea ref={list} name="authors" rows={4} defaultValue={authors?.join("\n")} />
        </label>
      )}
      {restricted.value && <AddName client={client} list={list} />}
      {matters.map((matter) => (
        <p key={matter} class="muted">
          Only members of <a href={href({ matter })}>its matter</a> can open it, whoever is named here.
        </p>
      ))}
      {changes.length > 0 && (
        <ul class="muted" aria-label="Latest changes of access">
          {changes.map((change) => (
            <li>
              {when(change.time_ms)}: {deedOf(change)}.
            </li>
          ))}
        </ul>
      )}
    </>
  );
}

/** Whether a list is the one that was asked for. The peer adds those in `implied`. */
function isAsAsked(authors: string[] | null, asked: string[] | null, implied: string[]): boolean {
  if (!authors || !asked) return authors === asked;
  return (
    asked.every((name) => authors.includes(name)) && authors.every((name) => [...asked, ...implied].includes(name))
  );
}

export function ShareDialog({ client, id, title, onClose }: DocDialog) {
  const [access, problem] = [useSignal<Access | undefined>(undefined), useSignal("")];
  const load = async () => {
    access.value = await client.get<Access>(path`/docs/${id}/access`, { limit: LATEST_CHANGES });
  };
  useEffect(() => void load().catch((error) => (problem.value = messageOf(error))), []);
  const share = async (form: FormData) => {
    const names = (form.get("authors") as string | null)?.split("\n").map((name) => name.trim());
    const body = { authors: names?.filter(Boolean) ?? null, seen: access.value!.revision };
    const implied = [account.peek()!.me.author, access.value!.creator];
    const shared = await client.write<Shared>(path`/docs/${id}/share`, body).catch(async (error: unknown) => {
      if (codeOf(error) !== "conflict") throw error;
      await load();
      if (error instanceof InDoubt)
        throw new Error("The list has changed, by your Save or by someone else. It is shown as it now is.");
      throw new Error(
        "Nothing was saved, because someone changed this while you had it open. It now shows their list.",
      );
    });
    if (!isAsAsked(shared.authors, body.authors, implied)) {
      await load();
      const now = shared.authors ? `restricted to ${list(shared.authors)}` : "open to everyone in the firm";
      throw new Error(`Someone has changed this since your Save, and the document is ${now}.`);
    }
    warnIfUnsaved(shared);
    if (!shared.unknown.length) return;
    await load();
    const unknown = list(shared.unknown.map((name) => `“${name}”`));
    throw new Error(`Saved, but nobody is known by the name ${unknown}. Check the spelling, or they are shut out.`);
  };
  return (
    <Dialog title={`Share “${title}”`} action={access.value && "Save"} submit={access.value && share} onClose={onClose}>
      <Copyable label="Link (it holds no token)" text={`${homeUrl()}/${href({ doc: id })}`} />
      {access.value && <Choices key={access.value.revision} client={client} access={access.value} />}
      <Problem text={problem.value} />
    </Dialog>
  );
}
