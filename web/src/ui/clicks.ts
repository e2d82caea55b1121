// A click can put another button under the pointer, which the second half of a double click would press unread.

let last: { control: Element; words: string | null } | undefined;

function guard(event: MouseEvent): void {
  const control = (event.target as Element).closest("button, a");
  const words = control?.textContent ?? null;
  if (event.detail < 2) last = control ? { control, words } : undefined;
  else if (control && (control !== last?.control || words !== last.words)) {
    event.preventDefault();
    event.stopPropagation();
  }
}

/** From now on, a repeated click counts only on the very button that took the first. */
export function guardDoubleClicks(): void {
  addEventListener("click", guard, { capture: true });
}
