// The firm's documents: the latest changed first, or those that a search finds.

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useEffect, useMemo, useRef } from "preact/hooks";
import type { Account } from "../account";
import { type Client, messageOf, path, randomId } from "../api/client";
import type { Doc, DocList, DocSummary } from "../api/types";
import { go, href } from "../route";
import { unheard } from "../sync/currency";
import { useDroppedFiles } from "../ui/drop";
import { isWordFile, SenderDialog } from "../word/senders";
import { exportWord } from "../word/sending";
import { count, shorten, when } from "../ui/format";
import { attempt, notify, warn } from "../ui/notices";
import { Icon, Menu, Problem } from "../ui/parts";
import { Refresher } from "../ui/refresher";
import { exportText, RenameDialog, TitleDialog } from "./files";
import { Frame } from "./frame";
import { create, importFiles, importing } from "./imports";
import { ShareDialog } from "./sharing";

const PAGE = 50;
const MOST = 1000;
/** No peer tells this page when access ends, so it asks again this often while it is in view. */
const RELOAD_MS = 15_000;

/** By entry of the browser's history, for Back. The words are kept out of that, since it outlasts a sign-out. */
const searches = new Map<string, string>();

function keepSearch(client: Client, words: string): void {
  if (!history.state) history.replaceState(randomId(), "");
  searches.set(`${history.state} ${client.token}`, words);
}

function useDocuments(client: Client) {
  const [query, limit, problem] = [
    useSignal(searches.get(`${history.state} ${client.token}`) ?? ""),
    useSignal(PAGE),
    useSignal(""),
  ];
  /** With the words that it answers, which may not be the latest typed. */
  const found = useSignal<(DocList & { words: string }) | undefined>(undefined);
  const refresher = useMemo(() => {
    const load = async () => {
      const words = query.value.trim();
      try {
        found.value = { ...(await client.get<DocList>("/docs", { q: words, limit: limit.value })), words };
        problem.value = "";
      } catch (error) {
        if (found.value?.words !== words) found.value = undefined;
        problem.value = messageOf(error);
      }
      return !problem.value;
    };
    return new Refresher(250, load);
  }, [client]);
  useEffect(() => refresher.poke(), [query.value, limit.value, importing.value]);
  useEffect(() => {
    const reload = () => refresher.poke();
    addEventListener("focus", reload);
    const timer = setInterval(reload, RELOAD_MS);
    return () => (refresher.stop(), clearInterval(timer), removeEventListener("focus", reload));
  }, [refresher]);
  return { query, limit, found, problem, reload: () => refresher.poke(true) };
}

function Row({ account, doc, show }: { account: Account; doc: DocSummary; show: (dialog?: VNode) => void }) {
  const { client, me } = account;
  const common = { client, id: doc.id, title: doc.title, onClose: () => show() };
  const save = async () => {
    const { title, text, replicas, lost_changes, format } = await client.get<Doc>(path`/docs/${doc.id}`);
    if (format === "docx") await exportWord(client, path`/docs/${doc.id}`, title);
    else exportText(title, text, unheard(replicas), lost_changes);
  };
  return (
    <li>
      <a href={href({ doc: doc.id })}>
        <Icon name="file" />
        <span class="title">{doc.title || "Untitled"}</span>
        {doc.restricted && <span class="badge">Restricted</span>}
        <span class="muted">{when(doc.updated_ms)}</span>
      </a>
      <Menu label={`Actions for ${doc.title}`} face={<Icon name="more" />}>
        {!me.read_only && <button onClick={() => show(<RenameDialog {...common} />)}>Rename</button>}
        {!me.read_only && <button onClick={() => show(<ShareDialog {...common} />)}>Share</button>}
        <button onClick={() => attempt(save())}>Export</button>
      </Menu>
    </li>
  );
}

function Start(props: { client: Client; show: (dialog?: VNode) => void; report: (failures: string[]) => void }) {
  const { client, show, report } = props;
  const picker = useRef<HTMLInputElement>(null);
  const name = importing.value?.client === client ? importing.value.name : "";
  const importAll = async (files: File[], senders = new Map<File, string>()) => {
    report([]);
    const { docs, failures } = await importFiles(client, files, senders);
    if (client.isClosed) return;
    // Whoever has gone on to something else may be typing, and the next keys must land there.
    const waiting = picker.current && !document.querySelector("dialog[open], input:focus");
    if (waiting && files.length === 1 && docs[0]) return go({ doc: docs[0] });
    if (picker.current) report(failures);
    else failures.forEach(warn);
    if (files.length > 1 || docs.length) notify(`Imported ${docs.length} of ${count(files.length, "file")}.`);
  };
  const importPicked = (files: File[]) => {
    picker.current!.value = "";
    const start = (senders?: Map<File, string>) => attempt(importAll(files, senders));
    if (!files.some(isWordFile)) return start();
    show(<SenderDialog key={randomId()} files={files.filter(isWordFile)} start={start} onClose={() => show()} />);
  };
  useDroppedFiles(importPicked);
  const blank = async (title: string) => {
    const form = document.querySelector<HTMLDialogElement>("dialog[open]")!;
    const doc = await create(client, title);
    if (form.open && form.isConnected) go({ doc });
    else if (!client.isClosed) notify(`Created “${title}”.`);
  };
  const askTitle = () =>
    show(<TitleDialog heading="New document" action="Create" title="" submit={blank} onClose={() => show()} />);
  return (
    <>
      <input
        ref={picker}
        type="file"
        accept=".docx,.md,.markdown,.txt,text/*"
        multiple
        hidden
        onChange={() => importPicked([...picker.current!.files!])}
      />
      <span class="muted" role="status">
        {name && `Importing “${shorten(name, 40)}”…`}
      </span>
      <button disabled={name !== ""} onClick={() => picker.current!.click()}>
        Import
      </button>
      <button class="primary" onClick={askTitle}>
        New document
      </button>
    </>
  );
}

export function HomePage({ account }: { account: Account }) {
  const { query, limit, found, problem, reload } = useDocuments(account.client);
  const dialog = useSignal<VNode | undefined>(undefined);
  const failures = useSignal<string[]>([]);
  const show = (next?: VNode) => {
    dialog.value = next;
    if (!next) reload();
  };
  const { docs, next, words, unreachable = [] } = found.value ?? {};
  return (
    <Frame account={account} title="Documents">
      <div class="row heading">
        <h1 class="grow">Documents</h1>
        {!account.me.read_only && (
          <Start client={account.client} show={show} report={(all) => (failures.value = all)} />
        )}
      </div>
      {failures.value.map((failure) => (
        <Problem key={failure} text={failure} />
      ))}
      <div class="search" role="search">
        <Icon name="search" />
        <input
          type="search"
          aria-label="Search by title"
          placeholder="Search by title"
          maxLength={1000}
          value={query.value}
          onInput={(event) => keepSearch(account.client, (query.value = event.currentTarget.value))}
        />
      </div>
      <Problem text={problem.value} />
      {unreachable.length > 0 && (
        <p class="caution">
          {count(unreachable.length, "peer")} did not answer. A document held only there is not listed.
        </p>
      )}
      <h2 class="label" aria-live="polite">
        {words && docs ? `${count(docs.length, "match", "matches")}${next ? " so far" : ""}` : "Recent"}
      </h2>
      {docs?.length === 0 && !next && !unreachable.length && (
        <p class="empty">
          {words
            ? "No title holds those words."
            : "No documents yet. Start a new one, or drop in a Word, Markdown or text file."}
        </p>
      )}
      <ul class="documents">
        {docs?.map((doc) => (
          <Row key={doc.id} account={account} doc={doc} show={show} />
        ))}
      </ul>
      {next && limit.value < MOST && (
        <button onClick={() => (limit.value = Math.min(MOST, limit.value * 3))}>Show more</button>
      )}
      {dialog.value}
    </Frame>
  );
}
