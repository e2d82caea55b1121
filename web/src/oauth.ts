// Signing in through the firm's provider, with the peer as the OAuth server, and renewing that before it ends.

import { account, followRenewal, HAS_LEFT, resume, signIn, signInProblem } from "./account";
import { encodeQuery, messageOf } from "./api/client";
import type { Failure } from "./api/types";
import { homeUrl } from "./home";
import { importing } from "./pages/imports";
import { issuedMs } from "./readers";
import { route, routeIn } from "./route";
import { local, perTab } from "./storage";
import { when } from "./ui/format";
import { warn } from "./ui/notices";

const PENDING = "retract.signing-in.v1";
const TRIED = "retract.renewal.v1";
const CLIENT = "editor";
const LAST_HOUR_MS = 3_600_000;
const RETRY_MS = 600_000;
const PAUSE_MS = 20_000;
const PATIENCE_MS = 15_000;

/** What this tab needs when the browser comes back. */
interface Pending {
  state: string;
  verifier: string;
  hash: string;
  /** Whose token is being renewed, without their asking. */
  renews?: string;
}

function base64url(bytes: Uint8Array): string {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

/** Gives what leaves for the provider. If the peer cannot reach that, it says why, and the page stays. */
async function prepare(renews?: string): Promise<() => void> {
  if (!isSecureContext) throw new Error("Signing in needs an https:// address");
  const [state, verifier] = [random(), random()];
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier));
  const url = `${homeUrl()}/oauth/authorize?${encodeQuery({
    response_type: "code",
    client_id: CLIENT,
    redirect_uri: `${homeUrl()}/`,
    state,
    code_challenge: base64url(new Uint8Array(digest)),
    code_challenge_method: "S256",
    prompt: renews ? "none" : local.text(HAS_LEFT) && "login",
  })}`;
  const reply = await fetch(url, { redirect: "manual", signal: AbortSignal.timeout(PATIENCE_MS) });
  if (reply.type !== "opaqueredirect") throw new Error(((await reply.json()) as { error: Failure }).error.message);
  return () => {
    if (!perTab.write(PENDING, JSON.stringify({ state, verifier, hash: location.hash, renews } satisfies Pending)))
      throw new Error("This browser lets the page store nothing, which signing in needs");
    // So that Back does not lead to the provider.
    location.replace(url);
  };
}

export async function goToProvider(): Promise<void> {
  (await prepare())();
}

async function exchange(answer: URLSearchParams, { verifier }: Pending): Promise<string> {
  const code = answer.get("code");
  if (!code) throw new Error(answer.get("error_description") ?? "The provider refused");
  const form = { grant_type: "authorization_code", client_id: CLIENT, redirect_uri: `${homeUrl()}/`, code };
  const body = new URLSearchParams({ ...form, code_verifier: verifier });
  const reply = await fetch(`${homeUrl()}/oauth/token`, {
    method: "POST",
    body,
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const { access_token, error_description } = (await reply.json()) as Record<string, string | undefined>;
  if (!access_token) throw new Error(error_description);
  return access_token;
}

/** If the browser has just come back from the provider, finishes that. An answer that this tab did not ask for is ignored. */
export function comeBack(): Promise<void> | undefined {
  const [answer, pending] = [new URLSearchParams(location.search), perTab.read<Pending>(PENDING)];
  if (!answer.has("state")) return;
  perTab.remove(PENDING);
  const isOwn = pending?.state === answer.get("state");
  history.replaceState(null, "", location.pathname + (isOwn ? pending.hash : location.hash));
  route.value = routeIn(location.hash);
  if (!isOwn) return;
  const failed = (error: unknown) => {
    resume();
    if (account.value) sayThatItEnds(error);
    else signInProblem.value = messageOf(error);
  };
  return exchange(answer, pending).then((token) => (local.remove(HAS_LEFT), signIn(token, pending.renews)), failed);
}

function sayThatItEnds(error: unknown): void {
  const until = when(account.value!.me.expires_ms!);
  warn(
    `Your sign-in could not be renewed, and ends: ${until}. ${messageOf(error)} Use “Sign in again” in your account's menu.`,
  );
}

/** In a token's last hour, gets a new one at a pause when all is saved. */
export function keepRenewing(): void {
  let usedAt = performance.now();
  for (const type of ["keydown", "pointerdown", "wheel", "input"])
    addEventListener(type, () => (usedAt = performance.now()), { capture: true, passive: true });
  setInterval(() => {
    const who = account.value;
    if (!who?.me.signed_in || who.me.expires_ms! - Date.now() > LAST_HOUR_MS) return;
    // A firm may have chosen tokens that last less than that hour.
    const lifeMs = who.me.expires_ms! - issuedMs(who.client.token);
    const isPause = () =>
      performance.now() - usedAt > Math.min(PAUSE_MS, lifeMs / 16) &&
      account.value === who &&
      who.courier.isIdle &&
      !importing.value &&
      !document.querySelector("dialog[open], [data-busy]");
    const isDue = Math.abs(Date.now() - (perTab.read<number>(TRIED) ?? 0)) > Math.min(RETRY_MS, lifeMs / 4);
    if (!isPause() || followRenewal() || !isDue) return;
    perTab.write(TRIED, String(Date.now()));
    prepare(who.me.author)
      .then((leave) => (isPause() ? leave() : perTab.remove(TRIED)))
      .catch((error: unknown) => account.value === who && sayThatItEnds(error));
  }, 1000);
}
