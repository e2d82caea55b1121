// Who is signed in. The token is kept in the browser's storage and never in a cookie, so no other site can use it.

import { signal } from "@preact/signals";
import { Client, messageOf } from "./api/client";
import type { Me } from "./api/types";
import { Shelf } from "./sync/shelf";

const KEY = "retract.account.v1";

interface Stored {
  token: string;
  me: Me;
  /** Where to go when the peer that served the page is gone. */
  peers: string[];
}

export interface Account {
  me: Me;
  client: Client;
}

export const account = signal<Account | undefined>(undefined);
export const signInProblem = signal("");

/** A tab keeps its own account, and a new tab starts with the last one used. */
const stores = [sessionStorage, localStorage];

function enter({ token, me, peers }: Stored): void {
  const store = (storage: Storage, known: string[]) =>
    storage.setItem(KEY, JSON.stringify({ token, me, peers: known }));
  const client = new Client(token, [...new Set([location.origin, ...peers])], {
    peersChanged(known) {
      for (const storage of stores) if (storage.getItem(KEY)?.includes(token)) store(storage, known);
    },
    refused: (error) => account.value?.client === client && signOut(messageOf(error)),
  });
  for (const storage of stores) store(storage, peers);
  signInProblem.value = "";
  account.value = { me, client };
}

function stored(): Stored | undefined {
  const text = stores.map((storage) => storage.getItem(KEY)).find(Boolean);
  return text ? (JSON.parse(text) as Stored) : undefined;
}

export function resume(): void {
  const last = stored();
  if (last) enter(last);
}

export async function signIn(token: string): Promise<void> {
  if (stored()?.token === token) return account.value ? undefined : resume();
  try {
    if (!/^[!-~]+$/.test(token)) throw new Error("That is not a token. Paste the whole token or sign-in link.");
    enter({ token, me: await new Client(token, [location.origin]).get<Me>("/me"), peers: [] });
  } catch (error) {
    account.value = undefined;
    signInProblem.value = messageOf(error);
  }
}

/** Unsaved typing stays in storage, and is sent when its author signs in again. */
export function signOut(reason = ""): void {
  for (const storage of stores) storage.removeItem(KEY);
  Shelf.dropCopies();
  signInProblem.value = reason;
  account.value = undefined;
}
