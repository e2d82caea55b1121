// Asks at which item a pasted list begins, since the clipboard does not say.

import { useSignal } from "@preact/signals";
import { useLayoutEffect } from "preact/hooks";
import { insertPaste, type ListPaste, listPaste } from "../editor/paste";
import { Dialog } from "../ui/parts";

const GLIMPSE = 80;

export function ListStart({ view, starts: guessed, textFrom }: ListPaste) {
  const starts = useSignal(guessed);
  const close = () => (listPaste.value = undefined);
  useLayoutEffect(() => {
    // The browser gives the focus back with the caret at the top, which CodeMirror undoes only if it hears of it in 200 ms.
    const restoreCaret = () => view.focus();
    view.contentDOM.addEventListener("focus", restoreCaret);
    // Not later, as other effects end, when it could close the dialog of the next paste.
    return () => {
      view.contentDOM.removeEventListener("focus", restoreCaret);
      close();
    };
  }, []);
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
