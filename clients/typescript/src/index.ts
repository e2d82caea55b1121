export { Client } from "./client.js";
export { Document, type RevertOptions, type Selection } from "./document.js";
export { ClusterBehind, Incomplete, Overloaded, Refused, RetractError, Unreachable, Unsaved } from "./errors.js";
export type { Firm } from "./firm.js";
export type * from "./replies.js";
export { type Edit, type Named, type Placement, Run } from "./run.js";
export type { Options } from "./transport.js";
