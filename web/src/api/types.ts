// The peer's JSON. Replies are generated from its spec, and here are the requests' parts. Offsets are in UTF-16.

export type * from "../../../clients/typescript/src/replies";
export type { RunInfo as Run } from "../../../clients/typescript/src/replies";

export interface Splice {
  at: number;
  delete?: number;
  insert?: string;
}
