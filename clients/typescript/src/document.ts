import { fromBase64, toBase64 } from "./base64.js";
import { ClusterBehind, Refused } from "./errors.js";
import type * as replies from "./replies.js";
import { type Edit, Run } from "./run.js";
import { nextAfter, type Query, type Transport } from "./transport.js";

/** Which edits a revert takes back. */
export type Selection =
  | { run: string; through?: string; include_unseen?: boolean }
  | { run: string; passages: string[] }
  | { run: string; clause: string }
  | { first: string; last: string }
  | { author: string; since?: Date; until?: Date; task?: string; spare_accepted?: boolean };

export interface RevertOptions {
  reason?: string;
  /** Changes nothing. The reply's `contested` passages have their `readings` under each choice. */
  dry_run?: boolean;
  /** What becomes of the passages that others have since edited. */
  contested?: replies.Choice;
  /** The same for single passages, by their `id`. */
  choices?: Record<string, replies.Choice>;
  /** The `version` of the dry run. The reply's `moved` says if the text has changed there since. */
  previewed?: string;
  /** Answers as soon as the revert is saved, with no report. Get that from `report`. */
  skip_report?: boolean;
}

const unit = "utf16";
/** Each write that runs beside others adds a version to the next call's URL, so further ones wait their turn. */
const WRITES_AT_ONCE = 128;

/** The version of the reply that listed a spot, by its `ids`, which a shallow copy of the spot shares. */
const readAt = new WeakMap<string[], string>();

function dated<T extends { version: string; spots: replies.Spot[] }>(reply: T): T {
  // The revert itself changes the places that its dry run listed.
  const isDryRun = "revert" in reply && reply.revert === null;
  for (const spot of isDryRun ? [] : reply.spots) readAt.set(spot.ids, reply.version);
  return reply;
}

/** Whether a peer has answered that it lacks a version, a run or the whole document. */
function isLacking(error: unknown): error is Refused {
  return error instanceof Refused && ["missing_changes", "not_found"].includes(error.code);
}

/** A handle on one document. Its calls come after its own saved writes, on whichever peer. */
export class Document {
  readonly #transport: Transport;
  /** Together they hold every saved write. There are several only after writes that ran side by side. */
  #versions: string[];
  #writing = 0;
  readonly #waiting: (() => void)[] = [];

  constructor(
    transport: Transport,
    readonly id: string,
    written?: string,
  ) {
    this.#transport = transport;
    this.#versions = written ? [written] : [];
  }

  get #written(): string | undefined {
    return this.#versions.join(",") || undefined;
  }

  #get<T>(path: string[], query: Query = {}): Promise<T> {
    const reply = this.#transport.get<T>(["docs", this.id, ...path], { ...query, unit, after: this.#written });
    return reply.catch(this.#explain);
  }

  async *#pages<T>(field: string, query: Query): AsyncGenerator<T> {
    try {
      yield* this.#transport.pages<T>(["docs", this.id, field], field, { ...query, after: this.#written });
    } catch (error) {
      await this.#explain(error);
    }
  }

  /** Finds out whether what a peer lacks is this handle's own write, or only something that the call named. */
  readonly #explain = async (error: unknown): Promise<never> => {
    const after = this.#written;
    if (after && isLacking(error)) {
      const probe = this.#transport.get(["docs", this.id], { brief: true, after, wait_ms: 1000 });
      const cause = await probe.catch((cause: unknown) => cause);
      if (isLacking(cause)) throw new ClusterBehind(cause, after, error.uncertain);
    }
    throw error;
  };

  readonly #write = async <T>(path: string[], body: Record<string, unknown>, query: Query = {}): Promise<T> => {
    if (this.#writing++ >= WRITES_AT_ONCE) {
      // The caller may reuse its objects meanwhile.
      body = structuredClone(body);
      await new Promise<void>((resolve) => this.#waiting.push(resolve));
    }
    return this.#writeNow<T>(path, body, query).finally(() => (this.#writing--, this.#waiting.shift()?.()));
  };

  async #writeNow<T>(path: string[], body: Record<string, unknown>, query: Query): Promise<T> {
    const earlier = this.#versions;
    // An edit waits for its own base, unless it is a repeat.
    const after = this.#written === body.base && !body.key ? undefined : this.#written;
    const reply = await this.#transport
      .write<T & Partial<replies.Receipt & { after: string }>>(["docs", this.id, ...path], body, {
        ...query,
        after,
      })
      .catch(this.#explain);
    // A proxy may drop the header. An unsaved version may die with its peer, and a file's may be an older one.
    const named = path[0] === "exports" || path[0] === "imports" ? reply.after : reply.version;
    const version = nextAfter.get(reply) ?? (reply.saved && !body.dry_run ? named : undefined);
    if (version) this.#versions = [...this.#versions.filter((it) => it !== version && !earlier.includes(it)), version];
    return reply;
  }

  /** The present text, or that at a version, a change, `name:NAME`, `time:TIME` or `original`. */
  read(at?: string, view?: replies.View): Promise<replies.Doc> {
    return this.#get([], { at, view });
  }

  outline(): Promise<replies.Outline> {
    return this.#get(["outline"]);
  }

  /** One clause, by its number or title. */
  clause(name: string, view?: replies.View): Promise<replies.ClauseText> {
    return this.#get(["clauses", name], { view });
  }

  /** Each line with its number, style, cell, format and objects. */
  paragraphs(query: { at?: string; start?: number; end?: number } = {}): Promise<replies.Paragraphs> {
    return this.#get(["paragraphs"], query);
  }

  /** A Word file, and the reply with its warnings. `since` makes it a redline, and `to` names the version `sent`. */
  async exportWord(
    options: {
      at?: string;
      since?: string;
      to?: string;
      comments?: "shared" | "none";
      confirm?: boolean;
      dry_run?: boolean;
    } = {},
  ): Promise<[Uint8Array, replies.Exported]> {
    const { docx, ...reply } = await this.#write<replies.Exported>(["exports"], options, { unit });
    return [fromBase64(docx ?? ""), reply];
  }

  /** Takes in a Word file that has come back, as runs on the version that was sent in it, or on `base`. */
  importReply(
    docx: Uint8Array,
    from: string,
    options: { base?: string; dry_run?: boolean } = {},
  ): Promise<replies.Imported> {
    return this.#write(["imports"], { docx: toBase64(docx), from, ...options }, { unit });
  }

  /** Says who sent the first file, if its import did not. That party gets the file back whole. */
  nameSender(from: string): Promise<replies.Receipt> {
    return this.#write(["sender"], { from });
  }

  search(phrase: string, limit?: number): Promise<replies.Matches> {
    return this.#get(["search"], { q: phrase, limit });
  }

  /** What differs between two versions, named as for `read`, and who made each difference. */
  changes(since: string, until?: string): Promise<replies.Changes> {
    return this.#get(["changes"], { since, until });
  }

  /** The latest named first. */
  versions(): AsyncGenerator<replies.NamedVersion> {
    return this.#pages("versions", {});
  }

  /** Names the present version, or another, for good. */
  nameVersion(name: string, at?: string): Promise<replies.VersionNamed> {
    return this.#write(["versions"], { name, at });
  }

  /** In the text's order. */
  comments(): AsyncGenerator<replies.Thread> {
    return this.#pages("comments", { unit });
  }

  /** Begins a thread on some words, which must match once. */
  comment(find: string, text: string, options: { clause?: string; shared?: boolean } = {}): Promise<replies.Commented> {
    return this.#write(["comments"], { find, text, ...options, unit });
  }

  reply(comment: string, text: string, options: { shared?: boolean } = {}): Promise<replies.Commented> {
    return this.#write(["comments", comment, "replies"], { text, ...options });
  }

  resolve(comment: string, resolved = true): Promise<replies.Receipt> {
    return this.#write(["comments", comment, "resolve"], { resolved });
  }

  /** Marks a comment as one that the other side may see. */
  shareComment(comment: string, shared = true): Promise<replies.Receipt> {
    return this.#write(["comments", comment, "share"], { shared });
  }

  deleteComment(comment: string): Promise<replies.Receipt> {
    return this.#write(["comments", comment, "delete"], {});
  }

  rename(title: string): Promise<replies.Receipt> {
    return this.#write(["rename"], { title });
  }

  /** Who can open the document, and every change to that, the newest first. */
  async access(): Promise<replies.Access> {
    const access = await this.#get<replies.Access>(["access"]);
    while (access.next) {
      const page = await this.#get<replies.Access>(["access"], { cursor: access.next });
      access.changes.push(...page.changes);
      access.next = page.next;
    }
    return access;
  }

  /**
   * Restricts the document to these authors and the caller, or with `null` opens it to everyone. With the `revision`
   * of `access()` as `seen`, it is refused as a `conflict` if access has changed since. Without `seen`, so is a list
   * that names someone who was shut out.
   */
  share(authors: string[] | null, { seen }: { seen?: string } = {}): Promise<replies.Shared> {
    return this.#write(["share"], { authors, seen });
  }

  /** Lets authors into a restricted document or shuts them out, and leaves the rest of its list as it is. */
  amendAccess({ add, remove }: { add?: string[]; remove?: string[] }): Promise<replies.Shared> {
    return this.#write(["share"], { add, remove });
  }

  /** Puts the document in a matter, or moves it to another. */
  file(matter: string): Promise<replies.Receipt> {
    return this.#write(["file"], { matter });
  }

  /** Puts the document in the trash, or with `false` takes it out. */
  trash(trashed = true): Promise<replies.Receipt> {
    return this.#write(["trash"], { trashed });
  }

  /** Opens a run, makes the edits and closes it, all or nothing. A dry run writes nothing, and gives `hunks`. */
  edit(
    label: string,
    edits: Edit[],
    options: {
      task?: string;
      note?: string;
      base?: string;
      renumber?: boolean;
      again?: boolean;
      dry_run?: boolean;
      key?: string;
    } = {},
  ): Promise<replies.EditReply> {
    return this.#write(["edits"], { label, edits: structuredClone(edits), ...options, unit });
  }

  /** Opens a run, which the caller must close. `task` is a name that it shares with others. */
  async openRun(label: string, { task }: { task?: string } = {}): Promise<Run> {
    const { run, version } = await this.#write<replies.RunOpened>(["runs"], { label, task });
    return new Run(this.#write, (at) => this.read(at), run, version);
  }

  /** Does some work in a run, and closes it. The edits stay, also if the work throws. */
  async withRun<T>(label: string, work: (run: Run) => Promise<T>, options: { task?: string } = {}): Promise<T> {
    const run = await this.openRun(label, options);
    let result: T;
    try {
      result = await work(run);
    } catch (error) {
      // The work's own error says more than a failure to close after it.
      await run.close().catch(() => undefined);
      throw error;
    }
    await run.close();
    return result;
  }

  /** Newest first. */
  runs(author?: string): AsyncGenerator<replies.RunInfo> {
    return this.#pages("runs", { author });
  }

  /** A run as readable changes, in document order. */
  async passages(run: string): Promise<replies.Passage[]> {
    return (await this.redline(run)).passages;
  }

  /** The same with the run, and the `version` that `accept` takes. */
  redline(run: string): Promise<replies.Redline> {
    return this.#get(["runs", run, "passages"]);
  }

  /** Accepts the edits that a run, or some of its passages, had at the version that you read. */
  accept(
    run: string,
    previewed: string,
    options: { passages?: string[]; accepted?: boolean } = {},
  ): Promise<replies.RunAccepted> {
    return this.#write(["runs", run, "accept"], { previewed, ...options });
  }

  revert(selection: Selection, options: RevertOptions = {}): Promise<replies.RevertReply> {
    return this.#write<replies.RevertReply>(["reverts"], { ...selection, ...options, unit }).then(dated);
  }

  /** Undoes a revert, a settlement or an undo. */
  undo(revert: string, reason?: string): Promise<replies.RevertReply> {
    return this.#write<replies.RevertReply>(["reverts", revert, "undo"], { reason, unit }).then(dated);
  }

  report(revert: string): Promise<replies.Report> {
    return this.#get<replies.Report>(["reverts", revert]).then(dated);
  }

  /** The reverts, settlements and undos, newest first. */
  reverts(author?: string): AsyncGenerator<replies.Revert> {
    return this.#pages("reverts", { author });
  }

  /** What nobody has settled yet. `spots` gathers it into decisions, the weightiest first. */
  places(): Promise<replies.Places> {
    return this.#get<replies.Places>(["places"]).then(dated);
  }

  /**
   * Takes the mark off a whole spot, or off the one entry with this `id`. `undo` takes the reply's `revert`. It gets
   * `conflict` if the place was edited since `previewed`, by default the version at which the spot was read.
   */
  settle(
    place: replies.Spot | string,
    action: replies.Settlement = "leave",
    options: { previewed?: string } = {},
  ): Promise<replies.Settled> {
    const whole_spot = typeof place !== "string";
    const previewed = options.previewed ?? (whole_spot ? readAt.get(place.ids) : undefined);
    return this.#write(["places", whole_spot ? place.ids[0]! : place, "settle"], { action, whole_spot, previewed });
  }
}
