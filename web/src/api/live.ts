// The messages of the live WebSocket. `docs/live.md` describes the protocol.

import type { AuthorKind, Failure, Replica, Role, Revert, Run, Splice } from "./types";

export interface Cursor {
  anchor: number;
  head: number;
}

/** Consecutive changes of one run. */
export interface Span {
  first: string;
  last: string;
}

/** Takes the `len` units at `at` to `to`, an offset into the text before the move. */
export interface Move {
  at: number;
  len: number;
  to: number;
}

export type Edit = Splice | { move: Move };

/** A splice, or with `to` a move. */
export type Patch = Splice & Partial<Move>;

/** How the editor wants to be spoken to. */
export const DIALECT = { unit: "utf16", sparse: true, moves: true, pieces: true, exact: true } as const;

interface Hello {
  token: string;
  since?: string;
  stale: boolean;
  movable?: boolean;
  only_if_well?: true;
  home?: string;
}

export type ClientMessage =
  | { hello: Hello & typeof DIALECT }
  | { open: { n: number; automatic: true } }
  | { edit: { n: number; run: string; base: string; splices: Edit[]; cut?: string; more?: true } }
  | { undo: Span & { n: number; run: string; base: string; redo: boolean; more?: true } }
  | { cursor: Cursor | null }
  | { ping: object };

export interface Attributes {
  title: string;
  authors: string[] | null;
  trashed?: boolean;
}

export interface Welcome extends Attributes {
  version: string;
  text: string | null;
  patches: Splice[];
  replicas: Replica[];
  peer: string;
  read_only: boolean;
  role?: Role;
  format?: "text" | "docx";
  plain?: boolean;
  /** How long the oldest unsaved change on that peer has waited, or 0. Older peers do not say. */
  unsaved_ms?: number;
  /** How late that peer has lately run, if it is busy. */
  late_ms?: number;
}

export interface Change {
  n?: number;
  id?: string;
  /** Of others' changes that come in a row, only the last has its version. */
  version?: string;
  digest?: number;
  run: string;
  author: string;
  patches: Patch[];
  /** From the request's base to `id`, unless that is just what an edit spelt out. */
  own?: Patch[];
  /** From `id` to the peer's version: what crossed the request. */
  rest?: Patch[];
  rest_omitted?: boolean;
  /** The words that a Ctrl-Z left, since someone else has changed the value that they are part of. */
  kept?: string[];
}

export interface Presence {
  client: string;
  author: string;
  kind: AuthorKind;
  cursor: Cursor | null;
}

/** Exactly one field is set. */
export interface PeerMessage {
  welcome?: Welcome;
  elsewhere?: { replicas: Replica[] };
  leaving?: { replicas: Replica[] };
  /** With none, it has recovered. */
  sick?: { replicas: Replica[] };
  opened?: { n: number; run: string };
  change?: Change;
  saved?: { n: number };
  error?: Failure & { n: number | null };
  run?: Run;
  revert?: Revert;
  attributes?: Attributes;
  presence?: Presence;
  pong?: { unsaved_ms?: number; late_ms?: number };
}

/** A version's `digest`: its 32-bit FNV-1a hash. */
export function digestOf(version: string): number {
  let hash = 0x811c9dc5;
  for (let at = 0; at < version.length; at++) hash = Math.imul(hash ^ version.charCodeAt(at), 0x01000193) >>> 0;
  return hash;
}
