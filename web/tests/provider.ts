// A real OpenID Connect provider on loopback, whose sign-in page asks only for the account.

import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, type IncomingMessage, type Server, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import Oidc from "oidc-provider";
import type { Tab } from "./browser";
import type { Cluster } from "./cluster";

const SECRET = "a-secret-of-the-test";
const SCOPES = "openid profile groups";
const FORM = `<!doctype html><title>Provider</title><form><label>Account <input name="account"></label></form>`;

export class Provider {
  /** By subject. */
  readonly accounts: Record<string, { name?: string; groups?: string[] }> = {
    "1": { name: "Ana Ruiz", groups: ["tax"] },
    "2": { name: "Ben Okri", groups: ["tax"] },
    "3": { name: "Ida Admin", groups: ["it"] },
  };
  isDown = false;
  readonly secretFile: string;
  private readonly oidc: Oidc;

  private constructor(
    private readonly server: Server,
    cluster: Cluster,
  ) {
    this.secretFile = join(cluster.dir, "oidc-secret");
    writeFileSync(this.secretFile, `${SECRET}\n`);
    const redirect_uris = cluster.peers.map(({ url, front }) => `${front ?? url}/oauth/callback`);
    this.oidc = new Oidc(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, {
      clients: [{ client_id: "retract", client_secret: SECRET, redirect_uris }],
      claims: { profile: ["name"], groups: ["groups"] },
      features: { devInteractions: { enabled: false } },
      findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...this.accounts[sub] }) }),
      renderError: (context, error) => void (context.body = error),
    });
    const [answer, used] = [this.oidc.callback(), new WeakSet<object>()];
    server.on("request", (request, response) => {
      // As if each idle connection of a peer's timed out just as it was used again.
      const isStale = used.has(request.socket) && !request.headers["sec-fetch-mode"];
      used.add(request.socket);
      if (this.isDown || isStale) request.socket.destroy();
      else void (request.url!.startsWith("/interaction/") ? this.ask(request, response) : answer(request, response));
    });
  }

  /** Restarts the cluster's servers with it, and with any other settings. */
  static async for(cluster: Cluster, settings: Record<string, string> = {}): Promise<Provider> {
    const server = createServer();
    await once(server.listen(0, "127.0.0.1"), "listening");
    const provider = new Provider(server, cluster);
    await cluster.reconfigure({
      "oidc-issuer": provider.oidc.issuer,
      "oidc-client-id": "retract",
      "oidc-secret-file": provider.secretFile,
      "oidc-author-claim": "name",
      "oidc-scopes": SCOPES,
      "oidc-admin-group": "it",
      ...settings,
    });
    return provider;
  }

  private async ask(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const accountId = new URL(request.url!, this.oidc.issuer).searchParams.get("account");
    if (!accountId) return void response.setHeader("content-type", "text/html").end(FORM);
    const grant = new this.oidc.Grant({ accountId, clientId: "retract" });
    grant.addOIDCScope(SCOPES);
    await this.oidc.interactionFinished(request, response, {
      login: { accountId },
      consent: { grantId: await grant.save() },
    });
  }

  /** From the editor's sign-in page. */
  async signIn(tab: Tab, subject: string): Promise<Tab> {
    await tab.button("Sign in").click();
    await tab.page.getByLabel("Account", { exact: true }).fill(subject);
    await tab.press("Enter");
    await tab.page.waitForURL((url) => url.origin !== this.oidc.issuer);
    await tab.page.locator("h1").waitFor();
    return tab;
  }

  resetSecret(): void {
    writeFileSync(this.secretFile, SECRET);
  }

  stop(): void {
    this.server.close().closeAllConnections();
  }
}
