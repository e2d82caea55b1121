// Whose texts this browser may hold, and until when. It outlasts their accounts, which the next sign-in replaces.

import { Client, ApiError } from "./api/client";
import type { Me } from "./api/types";
import { local } from "./storage";
import { Shelf } from "./sync/shelf";

const KEY = "retract.reader.v1:";

export function noteReader({ author, expires_ms }: Me): void {
  const known = local.read<number>(KEY + author) ?? 0;
  local.write(KEY + author, String(Math.max(known, expires_ms ?? Number.MAX_SAFE_INTEGER)));
}

async function forget(author: string): Promise<void> {
  await Shelf.dropCopies(author);
  local.remove(KEY + author);
}

/** Drops the texts of all but `me` whose tokens have expired. */
export function forgetExpired(me?: string): void {
  for (const key of local.keys(KEY)) {
    const author = key.slice(KEY.length);
    if (author !== me && Date.now() >= (local.read<number>(key) ?? 0)) void forget(author);
  }
}

/** For an account that someone else's is about to replace. It is the last chance to learn of a revocation. */
export async function forgetIfRefused(token: string, me: Me): Promise<void> {
  noteReader(me);
  const refusal = await new Client(token, [location.origin]).get("/me").catch((error: unknown) => error);
  if (refusal instanceof ApiError && refusal.code === "unauthorized") await forget(me.author);
}
