// The parts of the peer's JSON that the editor uses. `crates/retract-api` defines the whole. Offsets are in UTF-16.

export type AuthorKind = "person" | "agent" | "admin";

export interface Failure {
  code: string;
  message: string;
}

export interface Me {
  author: string;
  kind: AuthorKind;
  read_only: boolean;
}

export interface Replica {
  peer: string;
  machine: string;
  url: string;
  in_touch: boolean;
}

export interface Doc {
  id: string;
  title: string;
  text: string;
  authors: string[] | null;
}

export interface DocSummary {
  id: string;
  title: string;
  updated_ms: number;
  restricted: boolean;
}

export interface DocList {
  docs: DocSummary[];
  next: string | null;
  unreachable: string[];
}

export interface Splice {
  at: number;
  delete?: number;
  insert?: string;
}

export interface Hunk {
  at: number;
  removed: string;
  inserted: string;
  before: string;
  after: string;
}

export interface Signed {
  revert: string;
  author: string;
  reason: string;
  time_ms: number;
}

export interface Run {
  run: string;
  author: string;
  kind: AuthorKind;
  label: string;
  last: string | null;
  edits: number;
  inserted: number;
  deleted: number;
  open: boolean;
  reverted: boolean;
  reverted_by: Signed[];
  automatic: boolean;
  started_ms: number;
}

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

export interface Redline {
  version: string;
  run: Run;
  passages: Passage[];
}

export interface Kept {
  id: string;
  kind: "not_restored" | "already_removed" | "not_removed" | "stranded";
  text: string;
  at: number;
  len: number;
  by: { author: string }[];
}

export interface Place extends Kept {
  revert: string;
  passage: Passage | null;
}

export type Settlement = "leave" | "remove" | "restore";

export interface Selection {
  run: string;
  passages?: string[];
  include_unseen?: boolean;
}

export interface RevertReply {
  revert: string | null;
  state: "reverted" | "restored";
  version: string;
  saved: boolean;
  kept: Kept[];
  changed: boolean;
  hunks?: Hunk[];
  moved?: boolean;
  undone_by?: Signed;
}

export interface Revert extends Signed {
  change: string;
  kind: AuthorKind;
  state: "reverted" | "restored";
  runs: string[];
  whole: boolean;
  undoes: string | null;
  undone_by: Signed | null;
}

export interface Writer {
  run: string;
  author: string;
  kind: AuthorKind;
}

export interface Authorship {
  version: string;
  stretches: { len: number; writer: number }[];
  writers: Writer[];
}

export interface SweptDoc {
  doc: string;
  title: string;
  state: "pending" | "reverted" | "restored" | "failed";
  runs: string[];
  edits: number;
  kept: Kept[];
  saved: boolean;
  error: Failure | null;
}

export interface Sweep {
  sweep: string | null;
  complete: boolean;
  docs: SweptDoc[];
  unreachable: string[];
}

export interface PeerStatus extends Omit<Replica, "in_touch"> {
  office: string;
  up: boolean;
  draining: boolean;
  laptop: boolean;
  documents: number;
  unsaved: number;
  short_of_copies: number;
  lag_ms: number;
  damaged: number;
  disk_failure: string | null;
}

export interface ClusterStatus {
  safe: boolean;
  documents: number;
  unsaved: number;
  short_of_copies: number;
  peers: PeerStatus[];
  at_risk: { id: string; title: string; copies: number; wanted: number; unsaved: boolean }[];
}
