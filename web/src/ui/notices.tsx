// Short messages at the foot of the window, which screen readers also announce.

import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { messageOf } from "../api/client";
import { route } from "../route";

const SHOWN_MS = 8000;
const notice = signal("");
const warnings = signal<{ text: string; doc?: string }[]>([]);
let timer: ReturnType<typeof setTimeout> | undefined;

export function notify(text: string): void {
  notice.value = text;
  clearTimeout(timer);
  timer = setTimeout(() => (notice.value = ""), SHOWN_MS);
}

/** For a click that is not acted on, since it repeats one whose request is under way. */
export function notifyBusy(): void {
  notify("Your last request has not been answered yet, so that click did nothing.");
}

/** For bad news that has no other place on the page. It stays until it is closed. */
export function warn(text: string): void {
  warnOf(undefined, text);
}

/** The same for news of one document, which is not shown over another. */
export function warnOf(doc: string | undefined, text: string): void {
  if (!warnings.value.some((it) => it.text === text && it.doc === doc))
    warnings.value = [...warnings.value, { text, doc }];
}

/** Says so when a write is on one machine only. */
export function warnIfUnsaved({ saved }: { saved: boolean }): void {
  if (!saved) notify("Done, but only on one machine so far. It is copied when another replica is reachable.");
}

/** They can name documents, so they go with the account. */
export function clearNotices(): void {
  [notice.value, warnings.value] = ["", []];
}

/** Runs something that a click started, and says so if it fails. */
export function attempt(work: Promise<unknown>): void {
  work.catch((error: unknown) => notify(messageOf(error)));
}

export function Notices({ children }: { children: ComponentChildren }) {
  const shown = warnings.value.filter(({ doc }) => !doc || doc === (route.value.doc ?? doc));
  return (
    <div class="notices" role="status">
      {children}
      {shown.map(({ text }) => (
        <div key={text} class="caution">
          <span class="grow">{text}</span>
          <button onClick={() => (warnings.value = warnings.value.filter((other) => other.text !== text))}>
            Dismiss
          </button>
        </div>
      ))}
      {notice.value && <p>{notice.value}</p>}
    </div>
  );
}
