import type * as replies from "./replies.js";
import type { Transport } from "./transport.js";

/** Matters, walls, users, and tokens for one's own agents. A member is an author, `group:NAME`, or `group:*` for all people. */
export class Firm {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  /** On a peer that is cut off, a wall would stop nobody elsewhere. */
  async #write<T>(path: string[], body: Record<string, unknown>): Promise<T> {
    await this.#transport.leaveCutOffPeer();
    return this.#transport.write(path, body);
  }

  /** The caller owns it. The same `key` gives the same matter. */
  createMatter(
    name: string,
    options: { client?: string; members?: Record<string, replies.Role>; key?: string } = {},
  ): Promise<replies.MatterSaved> {
    return this.#write(["matters"], { name, ...options });
  }

  /** The caller's matters whose name and client hold these words, the newest first. */
  matters(words?: string): AsyncGenerator<replies.MatterSummary> {
    return this.#transport.pages(["matters"], "matters", { q: words });
  }

  matter(matter: string): Promise<replies.Matter> {
    return this.#transport.get(["matters", matter], {});
  }

  /** `null` removes a member. Those who are not named stay as they are. */
  setMembers(matter: string, members: Record<string, replies.Role | null>): Promise<replies.MatterSaved> {
    return this.#write(["matters", matter, "members"], { members });
  }

  /** Walls an author off from a matter, or with `walled: false` lifts that. It needs an admin's token. */
  wall(matter: string, author: string, { walled = true, reason = "" } = {}): Promise<replies.Recorded> {
    return this.#write(["matters", matter, "walls"], { author, walled, reason });
  }

  /** Those who have signed in, and whose name holds this. */
  users(part?: string): AsyncGenerator<replies.User> {
    return this.#transport.pages(["users"], "users", { q: part });
  }

  /** Stops every token of a name or for it, or with `false` lifts that. It needs an admin's token. */
  disable(name: string, disabled = true): Promise<replies.Recorded> {
    return this.#write(["users", name, "disable"], { disabled });
  }

  /** Lets another account at the provider sign in under a name. It needs an admin's token. */
  release(name: string): Promise<replies.Recorded> {
    return this.#write(["users", name, "release"], {});
  }

  /** A token for an agent that works for the caller. It lasts 24 hours by default. */
  createToken(name: string, options: { hours?: number; matter?: string } = {}): Promise<replies.TokenCreated> {
    return this.#write(["tokens"], { name, ...options });
  }

  /** Those of the caller's agents that still work. */
  async tokens(): Promise<replies.AgentToken[]> {
    return (await this.#transport.get<replies.TokenList>(["tokens"], {})).tokens;
  }

  /** Takes the token or its ID. */
  async revoke(token: string): Promise<replies.Revoked> {
    await this.#transport.leaveCutOffPeer();
    return this.#transport.post(["tokens", "revoke"], { token });
  }
}
