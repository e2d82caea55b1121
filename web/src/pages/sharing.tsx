// Who can open a document. The dialog changes only the list that it showed.

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { account } from "../account";
import { codeOf, InDoubt, messageOf, path } from "../api/client";
import type { Access, AccessChange, Shared } from "../api/types";
import { homeUrl } from "../home";
import { href } from "../route";
import { list, when } from "../ui/format";
import { attempt } from "../ui/notices";
import { Dialog, Problem } from "../ui/parts";
import { warnIfUnsaved } from "../ui/notices";
import type { DocDialog } from "./files";

const LATEST_CHANGES = 5;

function LinkField({ id }: { id: string }) {
  const link = `${homeUrl()}/${href({ doc: id })}`;
  const copied = useSignal(false);
  const copy = () => attempt(navigator.clipboard.writeText(link).then(() => (copied.value = true)));
  return (
    <div class="row">
      <label class="grow">
        Link (it holds no token)
        <input readOnly value={link} onFocus={(event) => event.currentTarget.select()} />
      </label>
      {navigator.clipboard && (
        <button type="button" onClick={copy}>
          {copied.value ? "Copied" : "Copy"}
        </button>
      )}
    </div>
  );
}

function deedOf({ author, action, added, removed }: AccessChange): string {
  if (action === "open") return `${author} opened it to everyone`;
  if (action === "restrict") return `${author} restricted it to ${list(added)}`;
  const deeds = [added.length && `added ${list(added)}`, removed.length && `removed ${list(removed)}`];
  return `${author} ${deeds.filter(Boolean).join(", and ") || "left it as it was"}`;
}

function Choices({ access: { authors, changes } }: { access: Access }) {
  const restricted = useSignal(authors !== null);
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
        {choice(false, "Everyone in the firm")}
        {choice(true, "Only you and named authors")}
      </fieldset>
      {restricted.value && (
        <label>
          People and agents, one on each line, spelt as they sign in
          <textarea name="authors" rows={4} defaultValue={authors?.join("\n")} />
        </label>
      )}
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
      <LinkField id={id} />
      {access.value && <Choices key={access.value.revision} access={access.value} />}
      <Problem text={problem.value} />
    </Dialog>
  );
}
