// The words in an outbox, for when there is no text to show them in. It is replayed on a text of blanks.

import { type ChangeDesc, Text } from "@codemirror/state";
import type { Patch } from "../api/live";
import { BLANK, textOf, toSplices } from "./changes";
import { fromPatches } from "./moves";
import { type Outbox, patchesOf } from "./outbox";

function blanksFor(others: ChangeDesc): Patch[] {
  const patches: Patch[] = [];
  others.iterChangedRanges((from, to, at, end) =>
    patches.push({ at, delete: to - from, insert: BLANK.repeat(end - at) }),
  );
  return patches;
}

function apply(text: Text, patches: Patch[]): Text {
  let [needed, growth] = [text.length, 0];
  for (const { at, delete: deleted = 0, insert = "", len = 0, to = 0 } of patches) {
    needed = Math.max(needed, at + deleted + len - growth, to - growth);
    growth += insert.length - deleted;
  }
  const padded = text.append(textOf(BLANK.repeat(needed - text.length)));
  return fromPatches(patches, padded).apply(padded);
}

export function written({ requests, typing }: Outbox): Text {
  const sent = requests.flatMap((request) => [patchesOf(request), request.later ? blanksFor(request.later) : []]);
  return [...sent, ...typing.map(({ changes }) => toSplices(changes))].reduce(apply, Text.empty);
}

function apart(text: string): string {
  return text
    .split(/\p{Surrogate}+/u)
    .filter(Boolean)
    .join("\n\n");
}

/** As they would read, in the document's order, with an empty line where other text stands between them. */
export function wordsIn(outbox: Outbox): string {
  return apart(written(outbox).toString());
}

/** Likewise those that a change takes out of a text. */
export function wordsTaken(changes: ChangeDesc, text: Text): string {
  const taken: string[] = [];
  changes.iterChangedRanges((from, to) => taken.push(text.sliceString(from, to)));
  return apart(taken.join(BLANK));
}
