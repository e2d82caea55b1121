import { Refused, RetractError, Unsaved } from "./errors.js";
import type { ClauseText, Doc, EditReply, Extent, RunClosed } from "./replies.js";

/** A clause with its sub-clauses, or a quote that occurs once, or with both a quote in that clause. */
export type Named = { clause: string; find?: string } | { clause?: string; find: string };

export type Placement<T = Named> = { before: T; after?: never } | { after: T; before?: never };

/**
 * A splice, a quote that occurs once, the whole new text of the document or of one clause, or a move. The `to` of a
 * move is an offset into the text before it. A `note` is for reviewers, and is never exported.
 * With `again` an edit is made also where a person has taken it back.
 */
export type Edit = { note?: string; again?: boolean } & (
  | { at: number; delete?: number; insert?: string }
  | { find: string; replace: string; clause?: string; all?: boolean }
  | { text: string; clause?: string; read?: Extent }
  | { restore: string; leave?: string[] }
  | { add_clause: { text: string } & Placement<string> }
  | { move: { at: number; len: number; to: number } }
  | ({ move: Named } & Placement)
);

interface EditOptions {
  base?: string;
  renumber?: boolean;
  key?: string;
}

type Write = <T>(path: string[], body: Record<string, unknown>) => Promise<T>;

/** The run's version, and the base of a clause that took its place. */
type Jump = [string, string];

/** Why the text that an edit builds on may not be the caller's copy. */
interface Doubts {
  unread: boolean;
  jumps: Jump[];
  restyled: boolean;
}

const isQuote = (edit: Edit) => "find" in edit || "before" in edit || "after" in edit || "add_clause" in edit;
const isByOffset = (edit: Edit) => !isQuote(edit) && !("text" in edit);

/**
 * An open run. Its calls take effect in the order that they are made, also if they are not awaited one by one. If an
 * edit fails, those that wait behind it with offsets into its result are refused.
 */
export class Run {
  readonly #write: Write;
  readonly #read: (at: string) => Promise<Doc>;
  #queue: Promise<unknown> = Promise.resolve();
  /** How many edits the caller has asked for. */
  #asked = 0;
  /** Those up to this one were asked for before an earlier one failed, so their offsets count on its text. */
  #lastMisled = 0;
  /** `version`, while its text is not what this run's edits add up to. */
  #adjusted?: string;
  /** `version`, while its text differs from that in style alone. */
  #restyled?: string;
  /** Each pair must have one text, or the same holds. */
  #jumps: Jump[] = [];
  /** For each of the caller's keys, `version` when it was first sent. A repeat must be the same request. */
  readonly #keyed = new Map<string | undefined, string>();

  constructor(
    write: Write,
    read: (at: string) => Promise<Doc>,
    readonly id: string,
    /** The text as this run's last edit left it, which is the next edit's base unless that names another. */
    public version: string,
  ) {
    this.#write = write;
    this.#read = read;
  }

  replace(
    find: string,
    replace: string,
    { key, ...options }: { clause?: string; all?: boolean; again?: boolean; note?: string; key?: string } = {},
  ): Promise<EditReply> {
    return this.edit([{ find, replace, ...options }], { key });
  }

  /** Replaces a text that was read, without undoing what others have written since. */
  rewrite(seen: Doc | ClauseText, text: string, options: { key?: string } = {}): Promise<EditReply> {
    const clause = "clause" in seen ? seen.clause : undefined;
    const read = clause && { at: clause.at, len: clause.len };
    return this.edit([{ text, clause: clause?.name, read }], { base: seen.version, key: options.key });
  }

  /**
   * Replaces a text that was read by that of an earlier version, such as `name:Signed`. `leave` names the runs under way
   * that stay whole. By default those do in which another person is typing.
   */
  restore(seen: Doc, version: string, options: { leave?: string[]; key?: string } = {}): Promise<EditReply> {
    return this.edit([{ restore: version, leave: options.leave }], { base: seen.version, key: options.key });
  }

  /** Moves a clause or a quote, which keeps its authors. A string is a clause's number or title. */
  move(
    what: string | Named,
    { before, after, ...options }: Placement<string | Named> & { renumber?: boolean; key?: string },
  ): Promise<EditReply> {
    const named = (it?: string | Named) => (typeof it === "string" ? { clause: it } : it);
    return this.edit([{ move: named(what), before: named(before), after: named(after) } as Edit], options);
  }

  /** Adds a clause beside another. Later ones are renumbered, and citations follow or are listed in `warnings`. */
  addClause(text: string, { key, ...place }: Placement<string> & { key?: string }): Promise<EditReply> {
    return this.edit([{ add_clause: { text, ...place } }], { key });
  }

  /**
   * Applies the edits in order, all or nothing. Offsets and whole texts refer to `base`. After an `adjusted` reply or a
   * `conflict` over a clause's name they need a `base` that was read, since the run's own has taken in others' changes.
   */
  async edit(given: Edit[], { base, renumber, key }: EditOptions = {}): Promise<EditReply> {
    // The caller may reuse its objects while this call waits for its turn.
    const edits = JSON.parse(JSON.stringify(given)) as Edit[];
    const turn = ++this.#asked;
    return this.#inTurn(async () => {
      try {
        return await this.#edit(edits, { base, renumber, key }, turn);
      } catch (error) {
        if (!(error instanceof Unsaved)) this.#lastMisled = this.#asked;
        throw error;
      }
    });
  }

  async #edit(edits: Edit[], { base, renumber, key }: EditOptions, turn: number): Promise<EditReply> {
    const whole = edits.findIndex((edit) => "text" in edit && !edit.clause);
    const onOwnCopy = whole < 0 ? edits : edits.slice(0, whole);
    const hasOffsets = base === undefined && onOwnCopy.some(isByOffset);
    if (hasOffsets && turn <= this.#lastMisled && !this.#keyed.has(key)) {
      const message = "this edit was not sent, since its offsets count on an earlier one that has failed";
      throw new Refused({ code: "conflict", message, version: this.version }, false);
    }
    const onlyQuotes = edits.every(isQuote);
    const start = this.#keyed.get(key) ?? this.version;
    if (base === undefined && !onlyQuotes && start === this.version) await this.#checkJumps();
    let unread = base === undefined && this.#adjusted === start;
    if ((unread && !onlyQuotes) || (hasOffsets && this.#restyled === start)) {
      const message = "this run's text may not be your copy; read the text again, and pass its version as `base`";
      throw new Refused({ code: "conflict", message, version: this.version }, false);
    }
    // Whoever read one clause at another version has not seen what else that holds.
    const byClause = edits.every((edit) => "text" in edit && edit.clause);
    unread ||= byClause && this.#adjusted === start;
    const restyled = this.#restyled === start && (base === undefined || byClause) && whole < 0;
    const jumps = base === undefined || byClause ? [...this.#jumps] : [];
    if (byClause && base !== undefined && base !== start) jumps.push([start, base]);
    // This one says in full what text it leaves. If it fails too, those behind it are refused again.
    if (whole >= 0 || (base !== undefined && !byClause && !onlyQuotes)) this.#lastMisled = 0;
    try {
      return await this.#send({ edits, renumber }, base ?? start, key, start, { unread, jumps, restyled });
    } catch (error) {
      if (!(error instanceof Refused && error.version && !error.uncertain && onlyQuotes)) throw error;
      // The caller has now been told that clauses have other names, and uses those from here on.
      if (error.code === "conflict") this.version = this.#adjusted = error.version;
      // The quotes have been edited since their base, and match all the same.
      if (error.code !== "no_match" || error.edit !== undefined) throw error;
      // A silent holder may have made an earlier call with the caller's key at that base.
      if (key && error.unreachable.length) throw error;
      // A repeat with the caller's key would be given another version, and make another change of it.
      const present = key ? undefined : error.version;
      const reply = await this.#send({ edits, renumber }, present, key, start, {
        unread: true,
        jumps: [],
        restyled: false,
      });
      return { ...reply, adjusted: true };
    }
  }

  close(): Promise<RunClosed> {
    return this.#inTurn(() => this.#write(["runs", this.id, "close"], {}));
  }

  #inTurn<T>(call: () => Promise<T>): Promise<T> {
    const result = this.#queue.then(call);
    this.#queue = result.catch(() => undefined);
    return result;
  }

  async #checkJumps() {
    for (const [left, taken] of this.#jumps) {
      if (this.#adjusted === this.version) break;
      if ((await this.#read(left)).text !== (await this.#read(taken)).text) this.#adjusted = this.version;
    }
    this.#jumps = [];
  }

  async #send(
    request: { edits: Edit[]; renumber?: boolean },
    base: string | undefined,
    key: string | undefined,
    start: string,
    { unread, jumps, restyled }: Doubts,
  ) {
    const advance = ({ version = this.version, adjusted, ...reply }: Partial<EditReply>) => {
      // The receipt of an earlier edit must not take the run back behind its later ones.
      if (this.version !== start) return;
      this.version = version;
      this.#jumps = jumps;
      this.#adjusted = unread || adjusted ? version : undefined;
      this.#restyled = restyled || reply.restyled ? version : undefined;
    };
    const isNew = !this.#keyed.has(key);
    if (key) this.#keyed.set(key, start);
    try {
      const reply = await this.#write<EditReply>(["edits"], { ...request, run: this.id, base, key, unit: "utf16" });
      advance(reply);
      return reply;
    } catch (error) {
      if (error instanceof Unsaved) advance(error.reply);
      else if (isNew && error instanceof RetractError && !error.uncertain) this.#keyed.delete(key);
      throw error;
    }
  }
}
