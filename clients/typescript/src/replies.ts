// What peers answer. Offsets index JavaScript strings, and times are milliseconds since 1970.

export type AuthorKind = "person" | "agent" | "admin";
export type State = "reverted" | "restored";
export type KeptKind = "not_restored" | "already_removed" | "not_removed" | "stranded";
export type SweptState = "pending" | "reverted" | "restored" | "failed";

/** A peer that holds a document. */
export interface Replica {
  peer: string;
  machine: string;
  url: string;
  in_touch: boolean;
}

/** A document's whole text at one version. */
export interface Doc {
  id: string;
  title: string;
  text: string;
  version: string;
  replicas: Replica[];
  authors: string[] | null;
}

/** A document as a list shows it. */
export interface DocSummary {
  id: string;
  title: string;
  updated_ms: number;
  restricted: boolean;
}

/** The reply to a write that has nothing else to tell. */
export interface Receipt {
  version: string;
  saved: boolean;
}

/** A stretch of a document, with a few words on each side. */
export interface Excerpt {
  at: number;
  text: string;
  before: string;
  after: string;
  clause: string | null;
}

/** The first matches of a search, and how many there are. */
export interface Matches {
  version: string;
  matches: Excerpt[];
  total: number;
}

/** One difference between two texts. `at` is an offset into the older. */
export interface Hunk {
  at: number;
  removed: string;
  inserted: string;
  before: string;
  after: string;
}

/** How the present text differs from an earlier one. */
export interface Changes {
  version: string;
  hunks: Hunk[];
}

/** A heading or a numbered clause. `name` is what to call it in a request. */
export interface Clause {
  name: string;
  title: string;
  level: number;
  at: number;
  len: number;
}

/** A document's clauses, in order. */
export interface Outline {
  version: string;
  title: string;
  len: number;
  clauses: Clause[];
}

/** One clause's text at one version. */
export interface ClauseText {
  version: string;
  clause: Clause;
  text: string;
}

/** Who made a revert or an undo, when and why. */
export interface Signed {
  revert: string;
  author: string;
  kind: AuthorKind;
  reason: string;
  time_ms: number;
}

/** `changed` is false if the text stayed as it was. `reverted_by` tells of reverts of a part of the run. */
export interface EditReply {
  change: string;
  run: string;
  version: string;
  saved: boolean;
  changed: boolean;
  repeated: boolean;
  reverted_by?: Signed[];
}

/** `first` and `last` are the run's first and last changes, if it has any. */
export interface RunClosed {
  run: string;
  first: string | null;
  last: string | null;
  saved: boolean;
  reverted_by: Signed[];
}

/** One author's stretch of work in one document. */
export interface RunInfo {
  run: string;
  author: string;
  kind: AuthorKind;
  label: string;
  first: string | null;
  last: string | null;
  edits: number;
  inserted: number;
  deleted: number;
  open: boolean;
  reverted: boolean;
  reverted_by: Signed[];
  started_ms: number;
  closed_ms: number | null;
}

/** One change that a run made, in whole words. It can be taken back alone. */
export interface Passage {
  id: string;
  at: number;
  len: number;
  original: string;
  written: string;
  present: string;
  before: string;
  after: string;
  clause: string | null;
  reverted: boolean;
}

/** An author, and the change of theirs that made a revert leave a place alone. */
export interface Responsible {
  author: string;
  change: string;
}

/** A place that a revert left alone. */
export interface Kept {
  id: string;
  kind: KeptKind;
  text: string;
  at: number;
  len: number;
  by: Responsible[];
  settled_by: string | null;
}

/** A revert, an undo or a preview. Only a preview has `hunks`, and it has no `revert`. */
export interface RevertReply {
  revert: string | null;
  state: State;
  version: string;
  saved: boolean;
  kept: Kept[];
  runs: string[];
  changed: boolean;
  hunks?: Hunk[];
  undone_by?: Signed | null;
}

/** A revert, with what it leaves alone as things stand now. */
export interface Report {
  revert: string;
  author: string;
  reason: string;
  time_ms: number;
  state: State;
  runs: string[];
  undone_by: Signed | null;
  version: string;
  kept: Kept[];
}

/** What a sweep did in one document. */
export interface SweptDoc {
  doc: string;
  title: string;
  state: SweptState;
  revert: string | null;
  runs: string[];
  edits: number;
  kept: Kept[];
  saved: boolean;
}

/** One author's runs taken back across documents. Resume it until it is `complete`. */
export interface Sweep {
  sweep: string | null;
  complete: boolean;
  docs: SweptDoc[];
  unreachable: string[];
}
