// Sends a document out as a Word file, clean or as a redline, after showing what would go with it.

import type { Text } from "@codemirror/state";
import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { type Client, messageOf } from "../api/client";
import type { Exported, FileWarning, NamedVersion, Paragraphs, Receipt, VersionList } from "../api/types";
import { saveFile } from "../pages/files";
import type { Workspace } from "../pages/workspace";
import { OBJECT } from "../sync/changes";
import { count, shorten, when } from "../ui/format";
import { notify, warnIfUnsaved } from "../ui/notices";
import { Awaited, Dialog, Problem } from "../ui/parts";
import { nameOf } from "./authors";
import { beginsDeletedNote } from "./paragraphs";
import { STRIPPED } from "./senders";

const WORD_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.document";
const TO_CONFIRM = ["hidden_text", "unread_content", "unsent_base", "typed_reference"];

export async function exportWord(client: Client, route: string, title: string, body: object = {}): Promise<void> {
  const exported = await client.write<Exported>(`${route}/exports`, body);
  const bytes = Uint8Array.from(atob(exported.docx!), (byte) => byte.charCodeAt(0));
  saveFile(
    `${title.replace(/\.(docx|md|markdown|txt)$/i, "") || "Untitled"}.docx`,
    new Blob([bytes], { type: WORD_TYPE }),
  );
  warnIfUnsaved(exported);
  if (exported.stripped) notify(`The first file did not come from them, so theirs lacks ${STRIPPED}.`);
}

export function versionName({ name, to, from, created_ms }: NamedVersion): string {
  if (to ?? from) return `the version ${to ? `sent to ${to}` : `received from ${from}`}, ${when(created_ms)}`;
  return name === "original" ? "the original" : `“${name}”`;
}

/**
 * The version that a redline is against at first: the latest from the party of the last exchange, which they surely have.
 * What was sent to them since was only downloaded, and may never have left. `versions` has the newest first.
 */
function lastKnown(versions: NamedVersion[]): NamedVersion | undefined {
  const last = versions.find(({ to, from }) => to ?? from);
  return (last?.to && versions.find(({ from }) => from === last.to)) || last;
}

export function Warnings({ warnings }: { warnings: Pick<FileWarning, "message">[] }) {
  return (
    <ul class="warnings" aria-label="Warnings">
      {warnings.map(({ message }, index) => (
        <li key={index}>{messageOf(message)}</li>
      ))}
    </ul>
  );
}

/** The words of each note that a version shows, but that no file of it would have. */
async function deletedNotes(client: Client, route: string, at: string, text: Text): Promise<string[]> {
  const { paragraphs } = await client.get<Paragraphs>(`${route}/paragraphs`, { at, unit: "utf16" });
  const words = paragraphs.filter(beginsDeletedNote).map(({ at, len }) => text.sliceString(at, at + len));
  return words.map((it) => it.replaceAll(OBJECT, "").trim()).filter(Boolean);
}

export function SendDialog({ space, onClose }: { space: Workspace; onClose: () => void }) {
  const { doc, comments } = space;
  const [{ client, route }, past] = [doc, space.past.value];
  /** Gives `use` the version that is on screen. */
  const atShown = <T,>(use: (at: string, text: Text) => Promise<T>) =>
    past ? use(past.version, past.text) : doc.onceSent((at) => use(at, doc.session.sent!));
  const [versions, since] = [useSignal<NamedVersion[]>([]), useSignal<string | undefined>(undefined)];
  const [trial, problem] = [useSignal<Exported | undefined>(undefined), useSignal("")];
  const notes = useSignal<string[] | undefined>(doc.isWord ? undefined : []);
  const fail = (error: unknown) => (problem.value = messageOf(error));
  const listVersions = async () => {
    versions.value = (await client.get<VersionList>(`${route}/versions`, { limit: 1000 })).versions;
    // The last exchange may be later than an earlier version.
    since.value ??= (!past && lastKnown(versions.value)?.version) || "";
  };
  const [party, named] = [useSignal(""), useSignal("")];
  const nameSender = async (from: string) => {
    warnIfUnsaved(await client.write<Receipt>(`${route}/sender`, { from }));
    named.value = from;
    await listVersions();
  };
  const base = versions.value.findLast(({ version }) => version === since.value);
  const sender = versions.value.at(-1)?.from;
  useEffect(() => {
    listVersions().catch(fail);
    const findNotes = async (at: string, text: Text) => (notes.value = await deletedNotes(client, route, at, text));
    if (doc.isWord) atShown(findNotes).catch((error: unknown) => ((notes.value ??= []), fail(error)));
  }, [past]);
  useEffect(() => {
    const asked = since.value;
    [trial.value, problem.value] = [undefined, ""];
    if (asked === undefined) return;
    let isWanted = true;
    atShown((at) => client.post<Exported>(`${route}/exports`, { at, since: asked || undefined, dry_run: true })).then(
      (reply) => isWanted && (trial.value = reply),
      (error: unknown) => isWanted && fail(error),
    );
    return () => void (isWanted = false);
  }, [since.value, past]);
  const staying = new Set(trial.value?.warnings.map(({ kind, run }) => kind === "comment_left_out" && run));
  const going = comments.threads.value.filter(
    ({ comment, shared, detached }) => shared && (past || !detached) && !staying.has(comment),
  );
  const shared = going.flatMap((thread) => [thread, ...thread.replies.filter(({ shared }) => shared)]);
  const leftOut = (notes.value ?? []).map(
    (words) => `The note “${shorten(words, 200)}” is left out, because its reference was deleted.`,
  );
  const send = async (form: FormData) => {
    if (!trial.value) throw new Error("The file has not been checked yet.");
    const [{ version: at, since }, to] = [trial.value, (form.get("to") as string | null)?.trim() || undefined];
    if (to) {
      const seen = new Set(trial.value.warnings.map(({ kind }) => kind));
      const theirs = await client.post<Exported>(`${route}/exports`, { at, since, to, dry_run: true });
      trial.value = theirs;
      if (theirs.warnings.some(({ kind }) => !seen.has(kind)))
        throw new Error(`There is a new warning for ${to}. Read it before you download the file.`);
    }
    await exportWord(client, route, doc.title.peek(), {
      at,
      since,
      to,
      confirm: trial.value.warnings.some(({ kind }) => TO_CONFIRM.includes(kind)) || undefined,
      comments: form.has("comments") ? "shared" : "none",
    });
  };
  return (
    <Dialog title="Send as a Word file" action="Download" submit={send} onClose={onClose}>
      {past && <p class="caution">This sends the document {past.moment}, and not its present text.</p>}
      <label>
        Form
        <select value={since.value} onChange={({ currentTarget }) => (since.value = currentTarget.value)}>
          <option value="">Clean</option>
          {versions.value.map((it) => (
            <option key={it.name + it.created_ms} value={it.version}>
              Redline against {versionName(it)}
            </option>
          ))}
          <option value="original">Redline against the original</option>
        </select>
      </label>
      {base?.to && (
        <p class="caution">
          Changes that were already in that file are not tracked. If {shorten(base.to, 60)} never got it, choose an
          earlier version.
        </p>
      )}
      {!doc.readOnly.value && (
        <label>
          To
          <input
            name="to"
            maxLength={1000}
            autocomplete="off"
            placeholder="Leave empty for a copy of your own"
            onInput={({ currentTarget }) => (party.value = currentTarget.value.trim())}
          />
          <span class="muted">
            With a recipient, this version is recorded as sent, and their reply can be matched to it.
            {doc.isWord && ` Unless the first file came from them, they get it without ${STRIPPED}.`}
          </span>
        </label>
      )}
      {named.value && <p class="muted">The first file came from {shorten(named.value, 60)}.</p>}
      {doc.isWord && party.value && party.value !== sender && (!sender || named.value) && (
        <button type="button" class="link" onClick={() => void nameSender(party.value).catch(fail)}>
          Record that the first file came from {shorten(party.value, 60)}
        </button>
      )}
      <div class="offers stack" tabIndex={0}>
        {trial.value && notes.value ? (
          <Warnings warnings={[...trial.value.warnings, ...leftOut.map((message) => ({ message }))]} />
        ) : (
          !problem.value && (
            <p class="muted">
              Checking…
              <Awaited />
            </p>
          )
        )}
        <Problem text={problem.value} />
        {shared.length > 0 && (
          <label class="choice">
            <input type="checkbox" name="comments" defaultChecked /> Include {count(shared.length, "shared comment")}
          </label>
        )}
        {shared.map((it) => (
          <p key={it.comment} class="muted">
            <strong>{nameOf(it)}:</strong> {it.text}
          </p>
        ))}
        <p class="muted">Internal comments, text that was taken back and agents' names are left out.</p>
      </div>
    </Dialog>
  );
}
