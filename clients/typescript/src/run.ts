import { Refused, Unsaved } from "./errors.js";
import type { ClauseText, Doc, EditReply, RunClosed } from "./replies.js";

/** A splice, a quote that occurs once, or the whole new text of the document or of one clause. */
export type Edit =
  | { at: number; delete?: number; insert?: string }
  | { find: string; replace: string; clause?: string }
  | { text: string; clause?: string };

type Write = <T>(path: string[], body: Record<string, unknown>) => Promise<T>;

/** An open run. Its calls take effect in the order that they are made, also if they are not awaited one by one. */
export class Run {
  readonly #write: Write;
  #queue: Promise<unknown> = Promise.resolve();

  constructor(
    write: Write,
    readonly id: string,
    /** The text as this run's last edit left it, which is the next edit's base unless that names another. */
    public version: string,
  ) {
    this.#write = write;
  }

  replace(find: string, replace: string, options: { clause?: string; key?: string } = {}): Promise<EditReply> {
    return this.edit([{ find, replace, clause: options.clause }], { key: options.key });
  }

  /** Replaces a text that was read, without undoing what others have written since. */
  rewrite(seen: Doc | ClauseText, text: string, options: { key?: string } = {}): Promise<EditReply> {
    const clause = "clause" in seen ? seen.clause.name : undefined;
    return this.edit([{ text, clause }], { base: seen.version, key: options.key });
  }

  /** Applies the edits in order, all or nothing. Offsets and whole texts refer to `base`. */
  edit(edits: Edit[], { base, key }: { base?: string; key?: string } = {}): Promise<EditReply> {
    return this.#inTurn(async () => {
      try {
        return await this.#send(edits, base ?? this.version, key);
      } catch (error) {
        // A peer that is out of touch with a replica places quotes only at their base, and names a newer one.
        const moved = error instanceof Refused && error.code === "no_match" && error.edit === undefined;
        if (!(moved && error.version && !error.uncertain && edits.every((edit) => "find" in edit))) throw error;
        return this.#send(edits, error.version, key);
      }
    });
  }

  close(): Promise<RunClosed> {
    return this.#inTurn(() => this.#write(["runs", this.id, "close"], {}));
  }

  #inTurn<T>(call: () => Promise<T>): Promise<T> {
    const result = this.#queue.then(call);
    this.#queue = result.catch(() => undefined);
    return result;
  }

  async #send(edits: Edit[], base: string, key?: string): Promise<EditReply> {
    try {
      const reply = await this.#write<EditReply>(["edits"], { edits, run: this.id, base, key, unit: "utf16" });
      this.version = reply.version;
      return reply;
    } catch (error) {
      if (error instanceof Unsaved) this.version = error.reply.version ?? this.version;
      throw error;
    }
  }
}
