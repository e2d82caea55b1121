// What can be done to a whole document, from the home page or from within it.

import type { ComponentChildren } from "preact";
import { type Client, path } from "../api/client";
import { list } from "../ui/format";
import { warn, warnIfUnsaved } from "../ui/notices";
import { Dialog } from "../ui/parts";

export function download(title: string, text: string): void {
  const name = /\.(md|markdown|txt)$/i.test(title) ? title : `${title || "Untitled"}.md`;
  saveFile(name, new Blob([text], { type: "text/markdown;charset=utf-8" }));
}

export function saveFile(name: string, content: Blob): void {
  const url = URL.createObjectURL(content);
  Object.assign(document.createElement("a"), { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

export const LOST_CHANGES =
  "It lacks edits that are damaged in every copy, and all that built on them. Tell an administrator, since a backup may have them.";

/** `unheard` are the machines whose saved edits the text may lack. */
export function exportText(title: string, text: string, unheard: string[], lostChanges: boolean): void {
  download(title, text);
  if (lostChanges) warn(`The export of “${title}” is not whole. ${LOST_CHANGES}`);
  if (unheard.length) warn(`The export of “${title}” may be out of date. ${mayLack(unheard)}`);
}

export function mayLack(unheard: string[]): string {
  return `It lacks any edits that were saved only on ${list(unheard)}, which are out of reach.`;
}

export function TitleDialog(props: {
  heading: string;
  action: string;
  title: string;
  submit: (title: string, form: FormData) => Promise<void>;
  onClose: () => void;
  children?: ComponentChildren;
}) {
  return (
    <Dialog
      title={props.heading}
      action={props.action}
      submit={(form) => props.submit((form.get("title") as string).trim(), form)}
      onClose={props.onClose}
    >
      <label>
        Title
        <input
          name="title"
          defaultValue={props.title}
          required
          pattern=".*\S.*"
          maxLength={1000}
          autocomplete="off"
          onFocus={(event) => event.currentTarget.select()}
        />
      </label>
      {props.children}
    </Dialog>
  );
}

export interface DocDialog {
  client: Client;
  id: string;
  title: string;
  onClose: () => void;
}

export function RenameDialog({ client, id, title, onClose }: DocDialog) {
  const rename = async (title: string) => warnIfUnsaved(await client.write(path`/docs/${id}/rename`, { title }));
  return <TitleDialog heading="Rename" action="Rename" title={title} submit={rename} onClose={onClose} />;
}
