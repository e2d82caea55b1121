// Asks at which item a pasted list begins, since the clipboard does not say.

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { insertPaste, type ListPaste, listPaste } from "../editor/paste";
import { Dialog } from "../ui/parts";

const GLIMPSE = 80;

export function ListStart({ view, starts: guessed, textFrom }: ListPaste) {
  const starts = useSignal(guessed);
  const close = () => (listPaste.value = undefined);
  useEffect(() => () => void close(), []);
  const submit = () => {
    if (view.state.readOnly)
      return Promise.reject(new Error("This page takes no typing just now, so nothing was pasted."));
    return Promise.resolve(insertPaste(view, textFrom(starts.value)));
  };
  const change = (level: number, { valueAsNumber }: HTMLInputElement) =>
    Number.isInteger(valueAsNumber) && (starts.value = starts.value.with(level, valueAsNumber));
  return (
    <Dialog title="Where does this list begin?" action="Paste" submit={submit} onClose={close}>
      <p>Browsers do not say which number the first copied item had.</p>
      {guessed.map((start, level) => (
        <label>
          {level ? "First number of the list inside it" : "First number"}
          <input
            type="number"
            required
            defaultValue={String(start)}
            onFocus={({ currentTarget }) => currentTarget.select()}
            onInput={({ currentTarget }) => change(level, currentTarget)}
          />
        </label>
      ))}
      <p class="muted">{textFrom(starts.value).trim().split("\n", 1)[0]!.slice(0, GLIMPSE)}</p>
    </Dialog>
  );
}
