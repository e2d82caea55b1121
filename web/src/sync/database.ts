// The browser's durable storage. IndexedDB, because localStorage reaches the disk up to a minute late.

import { SCOPE } from "../storage";

/**
 * Small records that every tab reads often, the outboxes that they describe, texts to show offline, and texts that the
 * cluster may have lost.
 */
const TABLES = ["heads", "outboxes", "copies", "versions"] as const;
export type Tables = Record<(typeof TABLES)[number], IDBObjectStore>;

const NAME = `${SCOPE}retract`;
const VERSION = 2;
/** Storage that hangs must not hold up saving for good. */
const PATIENCE_MS = 5000;

let opened: Promise<IDBDatabase> | undefined;

function open(): Promise<IDBDatabase> {
  return (opened ??= new Promise((resolve, reject) => {
    const request = indexedDB.open(NAME, VERSION);
    request.onupgradeneeded = () => {
      const database = request.result;
      for (const table of TABLES) if (!database.objectStoreNames.contains(table)) database.createObjectStore(table);
    };
    request.onerror = () => ((opened = undefined), reject(request.error!));
    request.onsuccess = () => {
      const database = request.result;
      database.onclose = database.onversionchange = () => ((opened = undefined), database.close());
      resolve(database);
    };
  }));
}

/** One transaction. Resolves once it is on the disk, with the results of the requests that `work` returns. */
export function transact<Results extends unknown[] = []>(
  mode: IDBTransactionMode,
  work: (tables: Tables) => IDBRequest[] | void,
): Promise<Results> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(new Error("the browser's storage does not answer")), PATIENCE_MS);
    const run = (database: IDBDatabase) => {
      const transaction = database.transaction(TABLES, mode, { durability: "strict" });
      const tables = Object.fromEntries(TABLES.map((table) => [table, transaction.objectStore(table)])) as Tables;
      const requests = work(tables) ?? [];
      transaction.onabort = () => reject(transaction.error ?? new Error("the browser's storage refused"));
      transaction.oncomplete = () => {
        clearTimeout(timer);
        resolve(requests.map((request) => request.result as unknown) as Results);
      };
      transaction.commit();
    };
    open().then(run).catch(reject);
  });
}

let hasAsked = false;

/**
 * For when the browser has the only copy of something, which it may otherwise evict when the disk runs low. Some
 * browsers put the question to the user, so it is asked only then, and once. Plain HTTP has no way to ask.
 */
export function askToPersist(): void {
  if (hasAsked || !isSecureContext) return;
  hasAsked = true;
  navigator.storage.persist().catch(String);
}

export function prefixOf(...parts: string[]): string {
  return parts.map((part) => `${encodeURIComponent(part)}:`).join("");
}

export function partsOf(key: string): string[] {
  return key.split(":").map(decodeURIComponent);
}

/** The keys that start so. */
export function startingWith(prefix: string): IDBKeyRange {
  return IDBKeyRange.bound(prefix, `${prefix}\uffff`);
}
