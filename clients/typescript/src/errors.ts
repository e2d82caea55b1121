import type { Excerpt, Failure, Receipt, NamedVersion, Signed } from "./replies.js";

export class RetractError extends Error {
  constructor(
    message: string,
    /** A write may have taken effect all the same, because the answer to an attempt was lost. */
    public uncertain = false,
  ) {
    super(message);
    this.name = new.target.name;
  }
}

/** A peer said no. */
export class Refused extends RetractError {
  /** The API's code, such as `no_match`, `ambiguous` or `run_reverted`. */
  readonly code: string;
  /** Which of the request's edits failed. */
  readonly edit?: number;
  /** The candidates for an ambiguous quote, or the nearest passages to a missing one. */
  readonly passages: Excerpt[];
  /** For an ambiguous revert by clause, the IDs of the run's passages in that clause. */
  readonly selected: string[];
  /** The IDs of its passages elsewhere that may be the other half of a moved line. */
  readonly related: string[];
  /** The version that `passages` are from. */
  readonly version?: string;
  /** The holders that the peer has not heard. One may have taken an earlier call with this key. */
  readonly unreachable: string[];
  readonly reverted_by?: Signed;
  /** For `unknown_base`, the versions that a returned file may have been made from. */
  readonly candidates: NamedVersion[];

  constructor(failure: Failure, uncertain: boolean) {
    super(failure.message, uncertain);
    this.code = failure.code;
    this.edit = failure.edit;
    this.passages = failure.passages ?? [];
    this.unreachable = failure.unreachable ?? [];
    this.selected = failure.selected ?? [];
    this.related = failure.related ?? [];
    this.candidates = failure.candidates ?? [];
    this.version = failure.version;
    this.reverted_by = failure.reverted_by;
  }
}

/** No replica in reach has a write that this handle saw saved, as after a restore from an older backup. */
export class ClusterBehind extends Refused {
  constructor(
    cause: Refused,
    /** The version that the handle's latest saved write made. */
    readonly written: string,
    uncertain: boolean,
  ) {
    const message =
      `the cluster is behind this handle, whose write ${written} was saved: ${cause.message}. If it was restored from ` +
      "an older backup, open the document again with `client.document(id)` and write again what is missing";
    super({ code: cause.code as Failure["code"], message }, uncertain);
  }
}

/** No peer could serve the call in time. */
export class Unreachable extends RetractError {
  constructor(
    message: string,
    uncertain = false,
    /** The codes with which peers put the call off. It is empty if none answered. */
    readonly codes: readonly string[] = [],
  ) {
    super(message, uncertain);
  }
}

/** The peer has asked for a wait each time, until the client's patience ran out. */
export class Overloaded extends Unreachable {
  constructor(
    message: string,
    /** What it last asked for. */
    readonly retryAfterMs: number,
    uncertain: boolean,
  ) {
    super(message, uncertain);
  }
}

/** A list has ended, but may lack documents that only the `unreachable` peers hold. */
export class Incomplete extends Unreachable {
  constructor(readonly unreachable: string[]) {
    super(`the list may be short, since these peers did not answer: ${unreachable.join(", ")}`);
  }
}

/** The write is on one machine only. It stays there, and spreads when that machine reaches another. */
export class Unsaved extends RetractError {
  constructor(readonly reply: Partial<Receipt>) {
    super("the write is on one machine only, and will spread when that reaches another");
  }
}
