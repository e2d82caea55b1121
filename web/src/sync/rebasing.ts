// Typing whose base no peer in reach has. It can go on only as new edits, placed in the peer's text by comparing the two.

import type { ChangeSet } from "@codemirror/state";
import type { SessionEvents } from "./events";
import type { Mirror } from "./mirror";
import { isEdit, type Outbox } from "./outbox";

const firstRefused = ({ requests }: Outbox) => requests.findIndex(({ refused }) => refused);

/** Some of that typing lies in words that the peer lacks, so it would land among others. */
export function isPlaceless(outbox: Outbox, mirror: Mirror): boolean {
  const { length } = mirror.sent;
  return mirror.lacksPlaceOf(outbox.lift(firstRefused(outbox), length), outbox.unsent(length));
}

/**
 * Makes it into drafts on the peer's text, and returns what that does to the screen. Typing that cannot be lifted out of the
 * text, or has no place in the peer's, goes to `losing` with the screen's text instead.
 */
export function rebaseRefused(outbox: Outbox, mirror: Mirror, losing: SessionEvents["losing"]): ChangeSet[] {
  const [index, text] = [firstRefused(outbox), outbox.unsent(mirror.sent.length).apply(mirror.sent).toString()];
  const [isSetAside, shown] = [isPlaceless(outbox, mirror), [] as ChangeSet[]];
  const fixed = outbox.requests.slice(index).findLast((request) => isEdit(request) && !request.inverse);
  if (isSetAside) losing({ text, version: outbox.requests[index]!.base, hasTyping: true });
  else if (fixed) losing({ text, version: fixed.id! });
  mirror.predict(outbox.thaw(index, mirror.sent));
  if (isSetAside) {
    shown.push(outbox.unsent(mirror.sent.length).invert(mirror.sent));
    outbox.drafts = [];
  }
  // At once, since the next peer may have another text than the one in which the typing has a place.
  return [...shown, outbox.rebase(mirror.catchUp(), mirror.version!)];
}
