// A list of documents with its search, and the buttons that start one: on the home page, in a matter and in the trash.

import { type Signal, useSignal } from "@preact/signals";
import type { ComponentChildren, VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import type { Account } from "../account";
import { type Client, path, randomId } from "../api/client";
import type { Doc, DocList, DocSummary, MatterSummary } from "../api/types";
import { FileDialog, matterIn, NewInMatter, setTrashed, writableMatters } from "../firm/filing";
import { WaitingLink } from "../queue/page";
import { go, href } from "../route";
import { unheard } from "../sync/currency";
import { useDroppedFiles } from "../ui/drop";
import { count, shorten, when } from "../ui/format";
import { useLoaded } from "../ui/loaded";
import { attempt, notify, warn } from "../ui/notices";
import { Dialog, Icon, Menu, Problem } from "../ui/parts";
import { isWordFile, SenderDialog } from "../word/senders";
import { exportWord } from "../word/sending";
import { exportText, RenameDialog, TitleDialog } from "./files";
import { create, importFiles, importing } from "./imports";
import { ShareDialog } from "./sharing";
import { TextSearch } from "./textSearch";

const PAGE = 50;
const MOST = 1000;

/** Shows a dialog. Without one, that has closed or something has been done, and the list is loaded again. */
type Show = (dialog?: VNode) => void;

interface Scope {
  matter?: Pick<MatterSummary, "matter" | "role">;
  trashed?: boolean;
}

/** By entry of the browser's history, for Back. The words are kept out of that, since it outlasts a sign-out. */
const searches = new Map<string, string>();

function keepSearch(client: Client, words: string): void {
  if (!history.state) history.replaceState(randomId(), "");
  searches.set(`${history.state} ${client.token}`, words);
}

function Row({ account, doc, scope, show }: { account: Account; doc: DocSummary; scope: Scope; show: Show }) {
  const { client, me } = account;
  const common = { client, id: doc.id, title: doc.title, onClose: () => show() };
  const role = me.read_only ? "view" : (scope.matter?.role ?? "own");
  const save = async () => {
    const { title, text, replicas, lost_changes, format } = await client.get<Doc>(path`/docs/${doc.id}`);
    if (format === "docx") await exportWord(client, path`/docs/${doc.id}`, title);
    else exportText(title, text, unheard(replicas), lost_changes);
  };
  const trash = () => attempt(setTrashed(common, !scope.trashed).then(() => show()));
  return (
    <li>
      <a href={href({ doc: doc.id })}>
        <Icon name="file" />
        <span class="title">{doc.title || "Untitled"}</span>
        {doc.restricted && !scope.matter && <span class="badge">Restricted</span>}
        <span class="muted">{when(doc.updated_ms)}</span>
      </a>
      <Menu label={`Actions for ${doc.title}`} face={<Icon name="more" />}>
        {role !== "view" && !scope.trashed && (
          <button onClick={() => show(<RenameDialog {...common} />)}>Rename</button>
        )}
        {role === "own" && <button onClick={() => show(<ShareDialog {...common} />)}>Share</button>}
        {role === "own" && <button onClick={() => show(<FileDialog {...common} />)}>Move to a matter</button>}
        <button onClick={() => attempt(save())}>Export</button>
        {role === "own" && (
          <button onClick={trash}>{scope.trashed ? "Take out of the trash" : "Move to the trash"}</button>
        )}
      </Menu>
    </li>
  );
}

/** Outside a matter, it asks for one if the user has any. */
function Start(props: { client: Client; matter?: string; show: Show; report: (failures: string[]) => void }) {
  const { client, matter, show, report } = props;
  const picker = useRef<HTMLInputElement>(null);
  const name = importing.value?.client === client ? importing.value.name : "";
  const field = !matter && <NewInMatter client={client} />;
  const importAll = async (files: File[], form?: FormData, senders = new Map<File, string>()) => {
    report([]);
    const { docs, failures } = await importFiles(client, files, senders, matter ?? matterIn(form));
    if (client.isClosed) return;
    // Whoever has gone on to something else may be typing, and the next keys must land there.
    const waiting = picker.current && !document.querySelector("dialog[open], input:focus");
    if (waiting && files.length === 1 && docs[0]) return go({ doc: docs[0] });
    if (picker.current) report(failures);
    else failures.forEach(warn);
    if (files.length > 1 || docs.length) notify(`Imported ${docs.length} of ${count(files.length, "file")}.`);
  };
  const importPicked = async (files: File[]) => {
    picker.current!.value = "";
    const start = (form?: FormData, senders?: Map<File, string>) => attempt(importAll(files, form, senders));
    const closing = { key: randomId(), onClose: () => show(), children: field };
    if (files.some(isWordFile))
      return show(<SenderDialog {...closing} files={files.filter(isWordFile)} start={start} />);
    // If they cannot be listed, the dialog says so.
    if (
      matter ||
      (await writableMatters(client).then(
        ({ length }) => !length,
        () => false,
      ))
    )
      return start();
    const submit = (form: FormData) => Promise.resolve(start(form));
    show(<Dialog {...closing} title={`Import ${count(files.length, "file")}`} action="Import" submit={submit} />);
  };
  useDroppedFiles((files) => attempt(importPicked(files)));
  const blank = async (title: string, fields: FormData) => {
    const form = document.querySelector<HTMLDialogElement>("dialog[open]")!;
    const doc = await create(client, { title, matter: matter ?? matterIn(fields) });
    if (form.open && form.isConnected) go({ doc });
    else if (!client.isClosed) notify(`Created “${title}”.`);
  };
  const askTitle = () =>
    show(
      <TitleDialog heading="New document" action="Create" title="" submit={blank} onClose={() => show()}>
        {field}
      </TitleDialog>,
    );
  return (
    <>
      <input
        ref={picker}
        type="file"
        accept=".docx,.md,.markdown,.txt,text/*"
        multiple
        hidden
        onChange={() => attempt(importPicked([...picker.current!.files!]))}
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

export function useSearch(client: Client): Signal<string> {
  return useSignal(searches.get(`${history.state} ${client.token}`) ?? "");
}

/** `heading` goes before the buttons, and the children between the search and the documents. */
export function Listing(
  props: Scope & {
    account: Account;
    query: Signal<string>;
    heading: VNode;
    empty: string;
    /** It stands beside the search. */
    filter?: VNode;
    children?: ComponentChildren;
  },
) {
  const { account, query, matter, trashed } = props;
  const [limit, dialog, failures] = [useSignal(PAGE), useSignal<VNode | undefined>(undefined), useSignal<string[]>([])];
  const wanted = { q: query.value.trim(), limit: limit.value, matter: matter?.matter, trashed };
  const { reply, asked, problem, reload } = useLoaded<DocList>(account.client, "/docs", wanted);
  useEffect(() => reload(false), [importing.value]);
  const show = (next?: VNode) => {
    dialog.value = next;
    if (!next) reload();
  };
  const [{ docs, next, unreachable = [] }, words] = [reply ?? ({} as Partial<DocList>), asked?.q];
  return (
    <>
      <div class="row heading">
        {props.heading}
        {!account.me.read_only && !trashed && matter?.role !== "view" && (
          <Start client={account.client} matter={matter?.matter} show={show} report={(all) => (failures.value = all)} />
        )}
      </div>
      {failures.value.map((failure) => (
        <Problem key={failure} text={failure} />
      ))}
      {!trashed && <WaitingLink key={matter?.matter} client={account.client} matter={matter?.matter} />}
      <div class="row">
        <div class="search grow" role="search">
          <Icon name="search" />
          <input
            type="search"
            aria-label={trashed ? "Search by title" : "Search by title or text"}
            placeholder={trashed ? "Search by title" : "Search titles and text"}
            maxLength={1000}
            value={query.value}
            onInput={(event) => keepSearch(account.client, (query.value = event.currentTarget.value))}
          />
        </div>
        {props.filter}
      </div>
      <Problem text={problem} />
      {unreachable.length > 0 && (
        <p class="caution">
          {count(unreachable.length, "peer")} did not answer. A document held only there is not listed.
        </p>
      )}
      {props.children}
      <h2 class="label" aria-live="polite">
        {words && docs ? `${count(docs.length, "match", "matches")}${next ? " so far" : ""}` : "Recent"}
      </h2>
      {docs?.length === 0 && !next && !unreachable.length && (
        <p class="empty">{words ? "No title holds those words." : props.empty}</p>
      )}
      <ul class="documents">
        {docs?.map((doc) => (
          <Row key={doc.id} account={account} doc={doc} scope={props} show={show} />
        ))}
      </ul>
      {next && limit.value < MOST && (
        <button onClick={() => (limit.value = Math.min(MOST, limit.value * 3))}>Show more</button>
      )}
      {!trashed && <TextSearch client={account.client} phrase={wanted.q} matter={matter?.matter} />}
      {dialog.value}
    </>
  );
}
