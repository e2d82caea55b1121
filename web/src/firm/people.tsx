// For an admin: who has signed in, disabling someone, and releasing a name.

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import type { Account } from "../account";
import { path } from "../api/client";
import type { Recorded, UserList } from "../api/types";
import { Frame } from "../pages/frame";
import { when } from "../ui/format";
import { useLoaded } from "../ui/loaded";
import { Dialog, Icon, Menu, Problem, Table } from "../ui/parts";
import { report } from "./names";

/** Each with its call, its body and its effect. */
const DEEDS = {
  Disable: ["disable", { disabled: true }, "Their tokens, laptops and agents stop at once, and they cannot sign in."],
  Enable: ["disable", { disabled: false }, "They can sign in, and their tokens that have not expired work again."],
  Release: ["release", {}, "Whoever next signs in under this name gets it, with all its roles and walls."],
} as const;

export function PeoplePage({ account }: { account: Account }) {
  const [query, dialog] = [useSignal(""), useSignal<VNode | undefined>(undefined)];
  const { reply, problem, reload } = useLoaded<UserList>(account.client, "/users", { q: query.value.trim() });
  const button = (deed: keyof typeof DEEDS, name: string) => {
    const [call, body, effect] = DEEDS[deed];
    const submit = async () => report(await account.client.write<Recorded>(path`/users/${name}/${call}`, body));
    const asking = (
      <Dialog
        title={`${deed} ${name}?`}
        action={deed}
        submit={submit}
        onClose={() => ((dialog.value = undefined), reload())}
      >
        <p>{effect}</p>
      </Dialog>
    );
    return <button onClick={() => (dialog.value = asking)}>{deed}…</button>;
  };
  return (
    <Frame account={account} title="People">
      <h1>People</h1>
      <label>
        Search by name
        <input type="search" maxLength={1000} onInput={(event) => (query.value = event.currentTarget.value)} />
      </label>
      <Problem text={problem} />
      {reply?.users.length === 0 && <p class="empty">Nobody {query.value && "of that name "}has signed in.</p>}
      {Boolean(reply?.users.length) && (
        <Table label="People who have signed in" columns={["Name", "First signed in", "Actions"]}>
          {reply!.users.map(({ name, disabled, first_signed_in_ms }) => (
            <tr key={name}>
              <th scope="row">
                {name} {disabled && <span class="badge bad">Disabled</span>}
              </th>
              <td>{first_signed_in_ms ? when(first_signed_in_ms) : "Never"}</td>
              <td>
                <Menu label={`Actions for ${name}`} face={<Icon name="more" />}>
                  {button(disabled ? "Enable" : "Disable", name)}
                  {button("Release", name)}
                </Menu>
              </td>
            </tr>
          ))}
        </Table>
      )}
      {reply?.next && <p class="muted">There are more. Search to find them.</p>}
      {dialog.value}
    </Frame>
  );
}
