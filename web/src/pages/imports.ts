// Making documents. An import goes on when its user leaves the home page, and ends when they sign out.

import { signal } from "@preact/signals";
import { type Client, messageOf } from "../api/client";
import type { DocCreated } from "../api/types";
import { readText, warnIfUnsaved } from "./files";

/** The file that is on its way. */
export const importing = signal<{ client: Client; name: string } | undefined>(undefined);

export async function create(client: Client, title: string, text: string): Promise<string> {
  const created = await client.write<DocCreated>("/docs", { title, text });
  warnIfUnsaved(created);
  return created.id;
}

export async function importFiles(client: Client, files: File[]): Promise<{ docs: string[]; failures: string[] }> {
  const [docs, failures]: [string[], string[]] = [[], []];
  for (const file of files) {
    if (client.isClosed) break;
    importing.value = { client, name: file.name };
    try {
      docs.push(await create(client, file.name.replace(/\.(md|markdown)$/i, ""), await readText(file)));
    } catch (error) {
      failures.push(`“${file.name}” was not imported. ${messageOf(error)}`);
    }
  }
  if (importing.value?.client === client) importing.value = undefined;
  return { docs, failures };
}
