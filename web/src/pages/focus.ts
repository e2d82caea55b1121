// Gives the keys back to the text after a dialog, and after a click on a control around the page.

import type { EditorView } from "@codemirror/view";

const AROUND = ".bar, .banner, .notices";

/** Returns what ends that. */
export function returnFocusTo(view: EditorView): () => void {
  const giveBack = () => {
    const { activeElement: active, body } = document;
    const isIdle = active === body || active?.closest(`${AROUND}, dialog`);
    if (isIdle && !document.querySelector("dialog[open], :popover-open")) view.focus();
  };
  const listening = new AbortController();
  const options = { signal: listening.signal, capture: true };
  let due: ReturnType<typeof setTimeout> | undefined;
  const settle = () => {
    if (due) giveBack();
    clearTimeout(due);
    due = undefined;
  };
  // Later, since the control may open something that takes the focus.
  const soon = () => (due ??= setTimeout(settle));
  addEventListener("click", ({ detail, target }) => detail && (target as Element).closest(AROUND) && soon(), options);
  for (const name of ["beforetoggle", "close"])
    addEventListener(name, ({ target }) => target instanceof HTMLDialogElement && soon(), options);
  // A key can overtake a timer.
  addEventListener("keydown", settle, options);
  return () => listening.abort();
}
