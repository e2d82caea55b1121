// Whose texts this browser may hold, and until when. It outlasts their accounts, which the next sign-in replaces.
//
// All of an author's texts go when they sign out here, or their latest token ends. On anyone else's act, only those go that the
// cluster is known to have.

import { Client } from "./api/client";
import type { Me, TokenChecked } from "./api/types";
import { homeUrl } from "./home";
import { local } from "./storage";
import { dropSpare } from "./sync/leftovers";
import { Shelf } from "./sync/shelf";

const KEY = "retract.reader.v1:";
/** An author's latest token with only the start of its signature. That lets nobody in, and is enough to ask whether it is revoked. */
const STUB = "retract.stub.v1:";
const STUB_CHARS = 22;

function accessUntil(author: string): number {
  return local.read<number>(KEY + author) ?? 0;
}

/** Of a token, or of its stub. */
export function issuedMs(token = ""): number {
  try {
    const json = atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/"));
    return (JSON.parse(json) as { issued_ms: number }).issued_ms;
  } catch {
    return 0;
  }
}

/** Its author has signed in here with a later token, so the end of this one is not the end of their access. */
export function isSuperseded(author: string, token: string): boolean {
  return isReader(author) && issuedMs(local.text(STUB + author)) > issuedMs(token);
}

export function noteReader({ author, expires_ms }: Me, token: string): void {
  if (!isSuperseded(author, token)) local.write(STUB + author, token.slice(0, token.lastIndexOf(".") + 1 + STUB_CHARS));
  local.write(KEY + author, String(Math.max(accessUntil(author), expires_ms ?? Number.MAX_SAFE_INTEGER)));
}

export function isReader(author: string): boolean {
  return Date.now() < accessUntil(author);
}

/** The note goes last, so that the next page finishes what this one could not. */
export async function forget(author: string): Promise<void> {
  local.write(KEY + author, "0");
  await Shelf.dropCopies(author);
  if (!accessUntil(author)) for (const prefix of [KEY, STUB]) local.remove(prefix + author);
}

/** Drops the texts of all but `me` whose tokens have expired. */
export function forgetExpired(me?: string): void {
  for (const author of local.keys(KEY).map((key) => key.slice(KEY.length)))
    if (author !== me && !isReader(author)) void forget(author);
}

/** For when nobody is signed in. */
export async function forgetStrangers(): Promise<void> {
  forgetExpired();
  for (const author of await Shelf.readers()) if (!isReader(author)) await forget(author);
}

/** The last use of a token whose account has ended without its author's word. */
export async function seeOff({ token, me, peers }: { token: string; me: Me; peers: string[] }): Promise<void> {
  const client = new Client(token, [...new Set([homeUrl(), ...peers])], {
    refused: () => void (isSuperseded(me.author, token) || forget(me.author)),
  });
  await Promise.all([client.get("/me").catch(String), dropSpare(me.author, client, true)]);
}

/** Asks about the texts that others have left. */
export async function tidyUp(me: string, client: Client): Promise<void> {
  for (const author of await Shelf.readers()) {
    if (author === me) continue;
    const stub = local.text(STUB + author);
    const answer = stub && (await client.get<TokenChecked>("/tokens/check", { stub }).catch(() => undefined));
    // They may have signed in anew meanwhile.
    if (answer && answer.revoked && stub === local.text(STUB + author)) await forget(author);
    else await dropSpare(author, client, false);
  }
}
