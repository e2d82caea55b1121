// The texts that an author has left in the browser's storage. Until a peer says that it has what one builds on, it may be
// the last copy, since the cluster may come back from a backup.

import type { Client } from "../api/client";
import { askFor, dropVersion } from "./ahead";
import { textOf } from "./changes";
import { partsOf, prefixOf, startingWith, transact } from "./database";
import { Shelf } from "./shelf";

export interface Leftover {
  doc: string;
  title: string;
  text: string;
  /** The saved version that it builds on, if one is known. */
  version?: string;
  hasTyping?: true;
  drop(): Promise<void>;
}

/** Unsaved keys stay, and so does a text that an open tab is showing. */
async function dropCopy(name: string, version?: string): Promise<void> {
  const shelf = await Shelf.take(name);
  if (shelf?.copy && shelf.outbox.confirmed !== version) shelf.putBack();
  else await shelf?.close(false);
}

export async function leftoversOf(author: string): Promise<Leftover[]> {
  const found: Leftover[] = [];
  for (const { name, doc } of await Shelf.list(author)) {
    const { copy, outbox } = (await Shelf.peek(name)) ?? {};
    if (!copy || !outbox) continue;
    const [sent, version] = [textOf(copy.text), outbox.confirmed];
    const text = outbox.unsent(sent.length).apply(sent).toString();
    found.push({ doc, title: copy.title, text, version, drop: () => dropCopy(name, version) });
  }
  const range = startingWith(prefixOf(author));
  const reading = transact<[string[], Omit<Leftover, "doc" | "drop">[]]>("readonly", ({ versions }) => [
    versions.getAllKeys(range),
    versions.getAll(range),
  ]);
  const [keys, versions] = await reading.catch(() => [[], []]);
  return [
    ...found,
    ...keys.map((key, at) => ({ ...versions[at]!, doc: partsOf(key)[1]!, drop: () => dropVersion(key) })),
  ];
}

/** Drops those that the cluster has. With the author's own token, also those that they may no longer read. */
export async function dropSpare(author: string, client: Client, isOwn: boolean): Promise<void> {
  for (const left of await leftoversOf(author)) {
    const answer = left.version ? await askFor(client, left.doc, left.version) : "held";
    if ((answer === "held" && !left.hasTyping) || (isOwn && answer === "forbidden")) await left.drop();
  }
}
