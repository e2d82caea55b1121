// Asks who sent a Word file before it is imported. Only the party that a file came from gets all of it back.

import type { ComponentChildren } from "preact";
import { shorten } from "../ui/format";
import { Dialog } from "../ui/parts";

/** As in docs/word.md. */
export const STRIPPED =
  "what its text does not show: the names of its styles and bookmarks, the other choices of its lists, descriptions, tips and pictures' metadata";

export const isWordFile = ({ name }: File) => /\.docx$/i.test(name);

export function SenderDialog(props: {
  files: File[];
  /** Each file's sender, which is empty for one of our own. */
  start: (form: FormData, senders: Map<File, string>) => void;
  onClose: () => void;
  children?: ComponentChildren;
}) {
  const { files, start, onClose } = props;
  const submit = (form: FormData) => {
    start(form, new Map(form.getAll("from").map((from, index) => [files[index]!, (from as string).trim()])));
    return Promise.resolve();
  };
  return (
    <Dialog title="Who sent this?" action="Import" submit={submit} onClose={onClose}>
      <div class="offers stack">
        {files.map((file, index) => (
          <label key={index}>
            Sender of “{shorten(file.name, 40)}”
            <input name="from" maxLength={1000} autocomplete="off" placeholder="Leave empty if it is your own" />
          </label>
        ))}
      </div>
      <p class="muted">
        A file goes back to its sender whole, with their comments. Anyone else gets it without {STRIPPED}. The comments
        in a file of your own stay internal.
      </p>
      {props.children}
    </Dialog>
  );
}
