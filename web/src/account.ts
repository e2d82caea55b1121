// Who is signed in. The token is kept in the browser's storage and never in a cookie, so no other site can use it.

import { signal } from "@preact/signals";
import { Client, codeOf, messageOf } from "./api/client";
import type { ClusterStatus, Me } from "./api/types";
import { homeUrl } from "./home";
import { endEra, type Era, isPresent, presentEra } from "./era";
import { forget, forgetExpired, forgetStrangers, isReader, isSuperseded, noteReader, seeOff, tidyUp } from "./readers";
import { ACCOUNT as KEY, local, perTab, SCOPE, shareStorageWith, type Store } from "./storage";
import { Courier, type Ending } from "./sync/courier";
import { clearNotices, warn } from "./ui/notices";

/** Someone has signed out, so the provider must not take the next visitor for them. */
export const HAS_LEFT = "retract.left.v1";
const SPARE_PEERS = 3;
const WATCH_MS = 1000;
const TIDY_MS = 15_000;

interface Stored extends Era {
  token: string;
  me: Me;
  /** Where to go when the peer that served the page is gone. */
  peers: string[];
}

export interface Account {
  me: Me;
  client: Client;
  courier: Courier;
}

export const account = signal<Account | undefined>(undefined);
export const signInProblem = signal("");

/** A tab keeps its own account, and a new tab starts with the last one used. */
const stores = [perTab, local];
let watch: ReturnType<typeof setInterval> | undefined;

function read(storage: Store): Stored | undefined {
  const stored = storage.read<Stored>(KEY);
  if (stored && isPresent(stored)) return stored;
  storage.remove(KEY);
  if (stored) void seeOff(stored);
}

function stored(): Stored | undefined {
  return stores.map(read).find(Boolean);
}

function enter({ token, me, peers }: Stored): void {
  leave(account.peek()?.me.author === me.author ? "renewing" : "displaced");
  const era = presentEra();
  const store = (storage: Store, known: string[]) =>
    storage.write(KEY, JSON.stringify({ token, me, peers: known, ...era } satisfies Stored));
  const client: Client = new Client(token, [...new Set([homeUrl(), ...peers])], {
    peersChanged(known) {
      for (const storage of stores) if (read(storage)?.token === token) store(storage, known);
    },
    refused(reason) {
      const [isCurrent, hasLater] = [account.value?.client === client, isSuperseded(me.author, token)];
      // First, since other tabs look at that when they see the account go.
      if (isCurrent && !hasLater) void forget(me.author);
      for (const storage of stores) if (read(storage)?.token === token) storage.remove(KEY);
      if (isCurrent) leave(hasLater ? "displaced" : "left", reason);
      // The later token may have ended with this one.
      const later = isCurrent && hasLater ? read(local) : undefined;
      if (later?.me.author === me.author) void seeOff(later);
    },
  });
  for (const storage of stores) store(storage, peers);
  account.value = { me, client, courier: new Courier(client, me.author) };
  shareStorageWith([homeUrl()]);
  if (client.peers.length < 2 || homeUrl() !== origin)
    void client.get<ClusterStatus>("/cluster").then((all) => learnPeers(client, all), String);
  noteReader(me, token);
  let [expired, tidyAt] = [false, 0];
  // No peer can say so to a tab that is offline or idle. One that can be reached decides, since this clock may be wrong.
  watch = setInterval(() => {
    if (!isPresent(era)) return signedOut();
    forgetExpired(me.author);
    if (performance.now() >= tidyAt) {
      tidyAt = Infinity;
      void tidyUp(me.author, client).finally(() => (tidyAt = performance.now() + TIDY_MS));
    }
    if (expired || Date.now() < (me.expires_ms ?? Infinity)) return;
    expired = true;
    client.get("/me").catch(() => client.hooks.refused!("Your token has expired."));
  }, WATCH_MS);
}

/** Notes a few servers to fall back on. */
export function learnPeers(client: Client, { peers }: ClusterStatus): void {
  shareStorageWith(peers.filter(({ laptop }) => !laptop).map(({ url }) => url));
  const [first] = client.peers;
  const others = peers.filter(({ up, laptop, url }) => up && !laptop && url !== first).map(({ url }) => url);
  client.prefer([first!, ...others.slice(0, SPARE_PEERS)]);
}

/** Unsaved typing stays in storage, and is sent when its author signs in again. */
function leave(ending: Ending, reason = ""): void {
  clearInterval(watch);
  if (account.value) {
    const { me, client, courier } = account.value;
    const stopping = courier.stop(ending);
    if (ending === "displaced") void stopping.then(() => seeOff({ token: client.token, me, peers: client.peers }));
  }
  if (ending !== "renewing") {
    account.value?.client.close();
    clearNotices();
  }
  signInProblem.value = reason;
  account.value = undefined;
}

export function resume(): void {
  const last = stored();
  if (last) enter(last);
  else void forgetStrangers();
}

async function identify(token: string): Promise<Me> {
  if (!/^[!-~]+$/.test(token)) throw new Error("That is not a token. Paste the whole token or sign-in link.");
  return new Client(token, [homeUrl()]).get<Me>("/me");
}

/** Takes over a later token with which another tab has renewed this author's sign-in. Says whether there was one. */
export function followRenewal(): boolean {
  const [own, latest] = [account.value?.me, read(local)];
  const isLater =
    own && latest?.me.signed_in && latest.me.author === own.author && latest.me.expires_ms! > own.expires_ms!;
  if (isLater) enter(latest);
  return Boolean(isLater);
}

/** A token that does not work changes nothing for whoever is signed in. Nor does another's than `only`, if that is given. */
export async function signIn(token: string, only?: string): Promise<void> {
  const accounts = stores.flatMap((storage) => read(storage) ?? []);
  if (accounts[0]?.token === token) return account.value ? undefined : resume();
  try {
    const me = await identify(token);
    if (only !== undefined && me.author !== only) return resume();
    for (const other of accounts)
      if (other.me.author !== me.author) void (noteReader(other.me, other.token), seeOff(other));
    enter({ token, me, peers: [] });
  } catch (error) {
    if (!account.value && stored()) resume();
    const still = account.value?.me.author;
    if (still) warn(`That sign-in link did not work. ${messageOf(error)} You are still signed in as ${still}.`);
    else signInProblem.value = messageOf(error);
  }
}

/** Someone has signed out in another tab, or been refused there. If that was this author, at this address, it is noted. */
function signedOut(): void {
  leave(isReader(account.value!.me.author) ? "displaced" : "left");
  stores.forEach(read);
}

/** A token that came from signing in is of no use to anyone else, so it ends on every peer. */
function revoke({ token, peers }: Stored): void {
  new Client(token, [...new Set([homeUrl(), ...peers])]).post("/tokens/revoke", { token }).catch((error: unknown) => {
    if (codeOf(error) !== "unauthorized")
      warn(`You are signed out here, but your token works until it expires. ${messageOf(error)}`);
  });
}

/** Signs out every tab of this browser. */
export function signOut(): void {
  const fromProvider = stores.flatMap((storage) => read(storage) ?? []).filter(({ me }) => me.signed_in);
  new Map(fromProvider.map((it) => [it.token, it])).forEach(revoke);
  if (account.value) void forget(account.value.me.author);
  for (const storage of stores) storage.remove(KEY);
  leave("left");
  // Last, since storage that was full has room by now.
  endEra();
  if (fromProvider.length) local.write(HAS_LEFT, "1");
}

addEventListener("storage", ({ key, oldValue, newValue }) => {
  const token = account.value?.client.token;
  if (!token) return;
  const wasRemoved = key === SCOPE + KEY && !newValue && oldValue?.includes(token);
  if (wasRemoved) perTab.remove(KEY);
  // A tab that could not store its account has not been signed out for that.
  if (wasRemoved || (perTab.text(KEY) && !read(perTab))) signedOut();
});
