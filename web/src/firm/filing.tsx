// Choosing a document's matter, and the trash.

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { account } from "../account";
import { type Client, codeOf, messageOf, path } from "../api/client";
import type { Doc, MatterList, MatterSummary } from "../api/types";
import type { DocDialog } from "../pages/files";
import { go, route } from "../route";
import { notify, warnIfUnsaved } from "../ui/notices";
import { Awaited, Dialog, Problem } from "../ui/parts";

const PAGE = 1000;

export function nameOf({ name, client }: Pick<MatterSummary, "name" | "client">): string {
  return client ? `${client}: ${name}` : name;
}

/** The matters that the user may open. A peer of the release before has none, and an offline laptop knows none. */
async function allMatters(client: Client): Promise<MatterSummary[]> {
  const all: MatterSummary[] = [];
  try {
    let cursor: string | undefined;
    do {
      const page = await client.get<MatterList>("/matters", { limit: PAGE, cursor });
      all.push(...page.matters);
      cursor = page.next ?? undefined;
    } while (cursor);
  } catch (error) {
    if (codeOf(error) !== "not_found") throw error;
  }
  return all.sort((one, other) => nameOf(one).localeCompare(nameOf(other)));
}

/** Those in which the user may make documents. */
export async function writableMatters(client: Client): Promise<MatterSummary[]> {
  return (await allMatters(client)).filter(({ role }) => role !== "view");
}

/** None while they are being listed, or if that fails. */
export function useMatters(client: Client): MatterSummary[] {
  const matters = useSignal<MatterSummary[]>([]);
  useEffect(() => {
    allMatters(client).then(
      (all) => (matters.value = all),
      () => (matters.value = []),
    );
  }, [client]);
  return matters.value;
}

/** Narrows a page to the matter in its route. */
export function MatterFilter({ matters, page }: { matters: MatterSummary[]; page: string }) {
  const { matter = "" } = route.value;
  if (!matters.length && !matter) return null;
  const choose = (chosen: string) => go({ ...route.value, page, matter: chosen || undefined });
  return (
    <select
      class="filter"
      aria-label="Show only"
      value={matter}
      onChange={(event) => choose(event.currentTarget.value)}
    >
      <option value="">All matters</option>
      {matter && !matters.some((it) => it.matter === matter) && <option value={matter}>One matter</option>}
      {matters.map((it) => (
        <option key={it.matter} value={it.matter}>
          {nameOf(it)}
        </option>
      ))}
    </select>
  );
}

export function matterIn(form?: FormData): string | undefined {
  return (form?.get("matter") as string | null) || undefined;
}

/** `none` names the choice of no matter. Without it, one must be chosen. */
export function MatterField({ client, none }: { client: Client; none?: string }) {
  const [matters, problem] = [useSignal<MatterSummary[] | undefined>(undefined), useSignal("")];
  useEffect(() => {
    const failed = (error: unknown) => (problem.value = `Your matters cannot be listed. ${messageOf(error)}`);
    writableMatters(client).then((all) => (matters.value = all), failed);
  }, [client]);
  if (!matters.value) return problem.value ? <p class="muted">{problem.value}</p> : <Awaited />;
  if (!matters.value.length) return none ? null : <p>You may edit in no matter. Make one on the home page.</p>;
  return (
    <label>
      Matter
      <select name="matter" required={!none}>
        <option value="">{none ?? "Choose one"}</option>
        {matters.value.map((matter) => (
          <option key={matter.matter} value={matter.matter}>
            {nameOf(matter)}
          </option>
        ))}
      </select>
    </label>
  );
}

/** For a new document. */
export function NewInMatter({ client }: { client: Client }) {
  const none = account.value?.me.signed_in ? "None: only you can open it" : "None: everyone in the firm can open it";
  return <MatterField client={client} none={none} />;
}

export function FileDialog({ client, id, title, onClose }: DocDialog) {
  const [authors, problem] = [useSignal<string[] | null | undefined>(undefined), useSignal("")];
  useEffect(() => {
    const reading = client.get<Doc>(path`/docs/${id}`, { brief: true });
    reading.then(
      (doc) => (authors.value = doc.authors),
      (error: unknown) => (problem.value = messageOf(error)),
    );
  }, []);
  const file = async (form: FormData) => {
    const matter = matterIn(form);
    if (!matter) throw new Error("Choose a matter.");
    warnIfUnsaved(await client.write(path`/docs/${id}/file`, { matter }));
  };
  return (
    <Dialog title={`Move “${title}” to a matter`} action="Move" submit={file} onClose={onClose}>
      <MatterField client={client} />
      <p class="muted">
        Only its members can then open the document. It can go on to another matter, but never back to none.
      </p>
      {authors.value === undefined && !problem.value && <Awaited />}
      {authors.value && (
        <p class="caution">
          It also stays restricted to named authors. Use Share afterwards to open it to all members.
        </p>
      )}
      <Problem text={problem.value} />
    </Dialog>
  );
}

export async function setTrashed({ client, id, title }: Omit<DocDialog, "onClose">, trashed: boolean): Promise<void> {
  const receipt = await client.write<{ saved: boolean }>(path`/docs/${id}/trash`, { trashed });
  notify(`“${title || "Untitled"}” is ${trashed ? "in" : "out of"} the trash.`);
  warnIfUnsaved(receipt);
}
