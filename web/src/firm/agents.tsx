// The tokens of the user's own agents.

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import type { Account } from "../account";
import type { Client } from "../api/client";
import type { AgentToken, Revoked, TokenCreated, TokenList } from "../api/types";
import { homeUrl } from "../home";
import { Frame } from "../pages/frame";
import { href } from "../route";
import { when } from "../ui/format";
import { useLoaded } from "../ui/loaded";
import { Copyable, Dialog, Problem, Table } from "../ui/parts";
import { MatterField, matterIn } from "./filing";
import { report } from "./names";

const LIVES = { 24: "A day", 168: "A week", 720: "30 days" };

function Made({ made, onClose }: { made: TokenCreated; onClose: () => void }) {
  const server = { type: "http", url: `${homeUrl()}/mcp`, headers: { Authorization: `Bearer ${made.token}` } };
  return (
    <Dialog title={`The token of ${made.author}`} onClose={onClose}>
      <p>It is shown only now. Whoever has it can work as this agent until: {when(made.expires_ms)}.</p>
      <Copyable
        label="MCP entry, for your agent's settings"
        text={JSON.stringify({ mcpServers: { retract: server } })}
      />
      <Copyable label="The token alone" text={made.token} />
    </Dialog>
  );
}

function NewToken({ client, onClose }: { client: Client; onClose: (made?: TokenCreated) => void }) {
  const made = useSignal<TokenCreated | undefined>(undefined);
  const create = async (form: FormData) => {
    const request = { name: form.get("name"), hours: Number(form.get("hours")), matter: matterIn(form) };
    report((made.value = await client.write<TokenCreated>("/tokens", request)));
  };
  return (
    <Dialog title="Connect an agent" action="Make its token" submit={create} onClose={() => onClose(made.value)}>
      <label>
        The agent's name
        <input name="name" required pattern=".*\S.*" maxLength={100} autocomplete="off" />
      </label>
      <label>
        How long it may work
        <select name="hours">
          {Object.entries(LIVES).map(([hours, words]) => (
            <option key={hours} value={hours}>
              {words}
            </option>
          ))}
        </select>
      </label>
      <MatterField client={client} none="Any that you can open" />
    </Dialog>
  );
}

export function AgentsPage({ account }: { account: Account }) {
  const { client } = account;
  const [{ reply, problem, reload }, dialog] = [
    useLoaded<TokenList>(client, "/tokens"),
    useSignal<VNode | undefined>(undefined),
  ];
  const close = (made?: TokenCreated) => {
    dialog.value = made && <Made made={made} onClose={() => close()} />;
    reload();
  };
  const revoke = ({ token_id, author }: AgentToken) => {
    const submit = async () => report(await client.post<Revoked>("/tokens/revoke", { token: token_id }));
    dialog.value = (
      <Dialog title={`Revoke ${author}?`} action="Revoke" submit={submit} onClose={() => close()}>
        <p>It stops at once. What it has written stays, and can be taken back.</p>
      </Dialog>
    );
  };
  return (
    <Frame account={account} title="Your agents">
      <div class="row heading">
        <h1 class="grow">Your agents</h1>
        <button class="primary" onClick={() => (dialog.value = <NewToken client={client} onClose={close} />)}>
          Connect an agent
        </button>
      </div>
      <p class="muted">
        An agent of yours reads and edits wherever you can, under a name that says whose it is. It cannot share.
      </p>
      <Problem text={problem} />
      {reply?.tokens.length === 0 && <p class="empty">No agent works for you.</p>}
      {Boolean(reply?.tokens.length) && (
        <Table label="Tokens that still work" columns={["Agent", "Limited to", "Until", "Revoke"]}>
          {reply!.tokens.map((token) => (
            <tr key={token.token_id}>
              <th scope="row">{token.author}</th>
              <td>{token.matter ? <a href={href({ matter: token.matter })}>One matter</a> : "What you can open"}</td>
              <td>{when(token.expires_ms)}</td>
              <td>
                <button class="link" aria-label={`Revoke ${token.author}`} onClick={() => revoke(token)}>
                  Revoke
                </button>
              </td>
            </tr>
          ))}
        </Table>
      )}
      {dialog.value}
    </Frame>
  );
}
