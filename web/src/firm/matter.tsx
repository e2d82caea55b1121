// One matter: its documents, its members, and for its owners its walls and history.

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import type { Account } from "../account";
import { type Client, path } from "../api/client";
import type { Matter, MatterChange, MatterSaved, Recorded, Role } from "../api/types";
import { Frame } from "../pages/frame";
import { Listing, useSearch } from "../pages/listing";
import { list, when } from "../ui/format";
import { useLoaded } from "../ui/loaded";
import { Dialog, Problem, Table } from "../ui/parts";
import { NameInput, report, useUsers } from "./names";

const EVERYONE = "group:*";
const ROLES: Record<Role, [name: string, does: string]> = {
  view: ["Viewer", "reads, searches and exports"],
  edit: ["Editor", "also edits, comments, takes back and sends"],
  own: ["Owner", "also changes members, shares, moves and trashes"],
};

interface Props {
  client: Client;
  matter: Matter;
  /** Shows a dialog, or without one loads the matter again. */
  show: (dialog?: VNode) => void;
}

function memberName(name: string): string {
  return name === EVERYONE ? "Everyone in the firm" : name.replace(/^group:(.*)/, "The group $1");
}

/** For a new member if there is no `name`. */
function MemberDialog({ client, matter, show, name }: Props & { name?: string }) {
  const typed = useSignal("");
  const names = useUsers(client, typed.value);
  const save = async (form: FormData) => {
    const members = { [name ?? (form.get("name") as string).trim()]: form.get("role") || null };
    const saved = await client.write<MatterSaved>(path`/matters/${matter.matter}/members`, { members });
    report(saved, saved.unknown);
  };
  const choice = (role: Role | "", words: string) => (
    <label class="choice" key={role}>
      <input type="radio" name="role" value={role} defaultChecked={role === (name ? matter.members[name] : "edit")} />
      {words}
    </label>
  );
  return (
    <Dialog title={name ? memberName(name) : "Add a member"} action="Save" submit={save} onClose={() => show()}>
      {!name && (
        <label>
          A name as it signs in, group:NAME, or {EVERYONE} for all people
          <NameInput
            name="name"
            required
            names={[...names, EVERYONE]}
            onInput={(it) => (typed.value = it.currentTarget.value)}
          />
        </label>
      )}
      <fieldset>
        <legend>Role</legend>
        {Object.entries(ROLES).map(([role, [name, does]]) => choice(role as Role, `${name}: ${does}`))}
        {name && choice("", "No longer a member")}
      </fieldset>
    </Dialog>
  );
}

function Members(props: Props) {
  const { matter, show } = props;
  const isOwner = matter.role === "own";
  return (
    <section class="stack" aria-label="Members">
      <div class="row">
        <h2 class="label grow">Members</h2>
        {isOwner && <button onClick={() => show(<MemberDialog {...props} />)}>Add a member</button>}
      </div>
      <Table label="Members and their roles" columns={["Member", "Role", ...(isOwner ? ["Change"] : [])]}>
        {Object.entries(matter.members).map(([name, role]) => (
          <tr key={name}>
            <th scope="row">{memberName(name)}</th>
            <td>{ROLES[role][0]}</td>
            {isOwner && (
              <td>
                <button
                  class="link"
                  aria-label={`Change ${memberName(name)}`}
                  onClick={() => show(<MemberDialog {...props} name={name} />)}
                >
                  Change
                </button>
              </td>
            )}
          </tr>
        ))}
      </Table>
    </section>
  );
}

/** Lifts the wall against `author`, or without one puts up a new wall. */
function WallDialog({ client, matter, show, author }: Props & { author?: string }) {
  const typed = useSignal("");
  const names = useUsers(client, typed.value);
  const save = async (form: FormData) => {
    const wall = { author: author ?? typed.value.trim(), walled: !author, reason: form.get("reason") };
    const saved = await client.write<Recorded>(path`/matters/${matter.matter}/walls`, wall);
    report(saved, saved.authors.length || author ? [] : [wall.author]);
  };
  const [title, action] = author ? [`Lift the wall against ${author}?`, "Lift"] : ["Wall someone off", "Wall off"];
  return (
    <Dialog title={title} action={action} submit={save} onClose={() => show()}>
      {!author && (
        <label>
          Name
          <NameInput required names={names} onInput={(it) => (typed.value = it.currentTarget.value)} />
        </label>
      )}
      <label>
        Reason (optional; the matter's owners see it)
        <input name="reason" maxLength={1000} autocomplete="off" />
      </label>
      {!author && (
        <p class="muted">No role, group or share then lets them or their agents in. Nobody lifts their own wall.</p>
      )}
    </Dialog>
  );
}

function Walls({ isAdmin, ...props }: Props & { isAdmin: boolean }) {
  const { matter, show } = props;
  return (
    <section class="stack" aria-label="Walls">
      <div class="row">
        <h2 class="label grow">Walls</h2>
        {isAdmin && <button onClick={() => show(<WallDialog {...props} />)}>Wall someone off</button>}
      </div>
      {!matter.walls.length ? (
        <p class="muted">Nobody is walled off. Only an admin can put up a wall.</p>
      ) : (
        <Table
          label="Who is walled off"
          columns={["Walled off", "Reason", "By", "Since", ...(isAdmin ? ["Lift"] : [])]}
        >
          {matter.walls.map(({ author, reason, by, time_ms }) => (
            <tr key={author}>
              <th scope="row">{author}</th>
              <td>{reason}</td>
              <td>{by}</td>
              <td>{when(time_ms)}</td>
              {isAdmin && (
                <td>
                  <button
                    class="link"
                    aria-label={`Lift the wall against ${author}`}
                    onClick={() => show(<WallDialog {...props} author={author} />)}
                  >
                    Lift
                  </button>
                </td>
              )}
            </tr>
          ))}
        </Table>
      )}
    </section>
  );
}

function deedOf({ by, members, removed, wall }: MatterChange): string {
  if (wall)
    return `${by} ${wall.walled ? "walled off" : "lifted the wall against"} ${wall.author}${wall.reason && ` (${wall.reason})`}`;
  const given = Object.entries(members).map(([name, role]) => `${memberName(name)} as ${ROLES[role][0].toLowerCase()}`);
  const deeds = [given.length && `named ${list(given)}`, removed.length && `removed ${list(removed.map(memberName))}`];
  return `${by} ${deeds.filter(Boolean).join(", and ") || "left it as it was"}`;
}

function Contents({ account, matter, reload }: { account: Account; matter: Matter; reload: () => void }) {
  const [query, dialog] = [useSearch(account.client), useSignal<VNode | undefined>(undefined)];
  const show = (next?: VNode) => {
    dialog.value = next;
    if (!next) reload();
  };
  const props = { client: account.client, matter, show };
  const heading = (
    <div class="grow">
      <h1>{matter.name}</h1>
      <p class="muted">
        {[matter.client, `Your role: ${ROLES[matter.role][0].toLowerCase()}`].filter(Boolean).join(" · ")}
      </p>
    </div>
  );
  return (
    <>
      <Listing {...{ account, query, heading, matter }} empty="No documents in this matter yet." />
      <Members {...props} />
      {matter.role === "own" && <Walls {...props} isAdmin={account.me.kind === "admin"} />}
      {matter.history.length > 0 && (
        <details>
          <summary>History of members and walls</summary>
          <ul class="muted">
            {matter.history.map((change) => (
              <li>
                {when(change.time_ms)}: {deedOf(change)}.
              </li>
            ))}
          </ul>
        </details>
      )}
      {dialog.value}
    </>
  );
}

export function MatterPage({ account, id }: { account: Account; id: string }) {
  const { reply: matter, problem, reload } = useLoaded<Matter>(account.client, path`/matters/${id}`);
  return (
    <Frame account={account} title={matter?.name ?? "Matter"}>
      {!matter && <h1 class={problem ? "" : "patient"}>{problem ? "This matter cannot be opened" : "Opening…"}</h1>}
      <Problem text={problem} />
      {matter && <Contents account={account} matter={matter} reload={reload} />}
    </Frame>
  );
}
