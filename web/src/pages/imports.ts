// Making documents. An import goes on when its user leaves the home page, and ends when they sign out.

import { signal } from "@preact/signals";
import { type Client, messageOf } from "../api/client";
import type { DocCreated } from "../api/types";
import { warnIfUnsaved, warnOf } from "../ui/notices";

/** The file that is on its way. */
export const importing = signal<{ client: Client; name: string } | undefined>(undefined);

/** As in docs/limits.md. */
const FILE_MIB = 23;
/** Send lists them all. */
const MOST_WARNINGS = 3;

/** A file's bytes as the peer takes them. It alone decides what they say, for the commands too. */
export async function packed(file: File): Promise<{ name: string; data: string }> {
  if (file.size > FILE_MIB << 20) throw new Error(`It is over ${FILE_MIB} MiB.`);
  const url = await new Promise<string>((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result as string);
    reader.onerror = () => reject(reader.error!);
    reader.readAsDataURL(file);
  });
  return { name: file.name, data: url.slice(url.indexOf(",") + 1 || url.length) };
}

export async function create(
  client: Client,
  fields: { title: string; matter?: string; from?: string },
  file?: File,
): Promise<string> {
  const created = await client.write<DocCreated>("/docs", { ...fields, file: file && (await packed(file)) });
  warnIfUnsaved(created);
  if (created.warnings.length)
    warnOf(created.id, `“${created.title}”: ${created.warnings.slice(0, MOST_WARNINGS).map(messageOf).join(" ")}`);
  return created.id;
}

export async function importFiles(
  client: Client,
  files: File[],
  senders: Map<File, string>,
  matter?: string,
): Promise<{ docs: string[]; failures: string[] }> {
  const [docs, failures]: [string[], string[]] = [[], []];
  for (const file of files) {
    if (client.isClosed) break;
    importing.value = { client, name: file.name };
    try {
      const title = file.name.replace(/\.(md|markdown|docx)$/i, "");
      docs.push(await create(client, { title, matter, from: senders.get(file) || undefined }, file));
    } catch (error) {
      failures.push(`“${file.name}” was not imported. ${messageOf(error)}`);
    }
  }
  if (importing.value?.client === client) importing.value = undefined;
  return { docs, failures };
}
