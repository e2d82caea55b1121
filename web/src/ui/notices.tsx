// Short messages at the foot of the window, which screen readers also announce.

import { signal } from "@preact/signals";
import { messageOf } from "../api/client";

const SHOWN_MS = 8000;
const notice = signal("");
let timer: ReturnType<typeof setTimeout> | undefined;

export function notify(text: string): void {
  notice.value = text;
  clearTimeout(timer);
  timer = setTimeout(() => (notice.value = ""), SHOWN_MS);
}

/** Runs something that a click started, and says so if it fails. */
export function attempt(work: Promise<unknown>): void {
  work.catch((error: unknown) => notify(messageOf(error)));
}

export function Notices() {
  return (
    <div class="notices" role="status">
      {notice.value && <p>{notice.value}</p>}
    </div>
  );
}
