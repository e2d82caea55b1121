export { Client } from "./client.js";
export { Document, type Selection } from "./document.js";
export { Refused, RetractError, Unreachable, Unsaved } from "./errors.js";
export type * from "./replies.js";
export { type Edit, Run } from "./run.js";
export type { Options } from "./transport.js";
