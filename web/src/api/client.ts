// HTTP calls. The TypeScript client's transport does the retries and moves on from a peer that does not answer.

import { Overloaded, Refused, RetractError, Unreachable } from "../../../clients/typescript/src/errors";
import { type Line, type Query, Transport, Tries } from "../../../clients/typescript/src/transport";
import type { Health, RevertReply } from "./types";

export { Refused as ApiError };

/** Someone is waiting, so a call gives up soon. Every known peer is tried at least once. */
const PATIENCE_MS = 3000;
/** A body this large can fill a slow line for longer than a peer has to answer its health call. */
const LARGE_BODY = 20_000;
const LARGE_PATIENCE_MS = 90_000;
const MOST_PEERS = 12;
const HEALTH_MS = 1000;

/** What is known of the way to the peers. The live socket's pings measure it too. */
export const line: Line = { roundTripMs: 0, lateMs: 4000 };

export async function healthOf(url: string): Promise<Health> {
  const reply = await fetch(`${url}/v1/health`, { signal: AbortSignal.timeout(HEALTH_MS + 4 * line.roundTripMs) });
  return (await reply.json()) as Health;
}

/** Resolves if the peer says that it can save. */
export async function ready(url: string): Promise<string> {
  if (!(await healthOf(url)).ready) throw new Error("not ready");
  return url;
}

/** As a sentence. */
export function messageOf(error: unknown): string {
  if (error instanceof Overloaded) return "The server is too busy. Try again in a moment.";
  if (error instanceof Unreachable) return "No peer can be reached. Check your connection and try again.";
  const text = (error as { message?: string }).message ?? String(error);
  return text.charAt(0).toUpperCase() + text.slice(1) + (/[.!?]$/.test(text) ? "" : ".");
}

/** A write failed, but an earlier attempt at it got no answer and may have taken effect. */
export class InDoubt extends Error {
  constructor(cause: RetractError) {
    super(`${messageOf(cause)} It is not known whether this was done.`, { cause });
  }
}

/** The code with which a peer refused a call, or its last attempt. */
export function codeOf(error: unknown): string | undefined {
  const last = error instanceof InDoubt ? error.cause : error;
  return last instanceof Refused ? last.code : undefined;
}

/** `crypto.randomUUID` exists only on secure pages, and a cluster may be served over plain HTTP. */
export function randomId(): string {
  return [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("");
}

/** A path with its interpolated names escaped, since they may come from a link. */
export function path(parts: TemplateStringsArray, ...names: string[]): string {
  return String.raw(parts, ...names.map(encodeURIComponent));
}

export function encodeQuery(query: Query): string {
  const pairs = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return new URLSearchParams(pairs.map(([name, value]) => [name, String(value)])).toString();
}

type Kept = { key: string; wasSent: boolean };
type Send<Reply> = (keyed: object, tries: Tries) => Promise<Reply>;

interface Hooks {
  peersChanged?(peers: string[]): void;
  /** The token is no longer accepted. */
  refused?(reason: string): void;
}

export class Client {
  /** The peer that it began with. Sockets go back to that after its restart. */
  readonly home: string | undefined;
  private readonly transport: Transport;
  /** Documents whose peers could reach no other replica, with those peers. */
  private readonly stale = new Map<string, string[]>();
  /** The keys of writes that may or may not have taken effect, by what they asked for. */
  private readonly inDoubt = new Map<string, Kept & { tries: Tries }>();
  private readonly closing = new AbortController();
  /** The live socket chooses a document's peer, and calls follow it. */
  private readonly options = {
    acceptUnsaved: true,
    awaitCatchUp: true,
    signal: this.closing.signal,
    fetch: (url: string, init: RequestInit) => fetch(this.withStale(url), init),
  };

  constructor(
    readonly token: string,
    peers: string[],
    readonly hooks: Hooks = {},
  ) {
    this.home = peers[0];
    const onPeers = () => hooks.peersChanged?.(this.peers);
    this.transport = new Transport(peers, token, { ...this.options, patienceMs: PATIENCE_MS, onPeers }, line);
  }

  /** Its user has signed out. */
  get isClosed(): boolean {
    return this.closing.signal.aborted;
  }

  /** Ends the calls that are under way, and no more begin. */
  close(): void {
    this.closing.abort(new Error("you are signed out"));
  }

  /** The first is asked first. */
  get peers(): string[] {
    return this.transport.peers.slice(0, MOST_PEERS);
  }

  /** Puts these peers first. */
  prefer(urls: string[]): void {
    this.transport.prefer(urls);
  }

  /** Says whether the first peer's own copy of a document will do, although that peer cannot catch up. */
  acceptStale(doc: string, accept: boolean): void {
    if (accept) this.stale.set(doc, [this.peers[0]!]);
    else this.stale.delete(doc);
  }

  /** This is decided for each attempt, since other calls reorder the peers meanwhile. */
  private withStale(url: string): string {
    const [, peer = "", doc = ""] = /^([^?]*)\/v1\/docs\/([^/?]+)/.exec(url) ?? [];
    if (!this.stale.get(doc)?.includes(peer) || /[?&]stale=/.test(url)) return url;
    return `${url}${url.includes("?") ? "&" : "?"}stale=true`;
  }

  get<Reply>(route: string, query: Query = {}): Promise<Reply> {
    const given = Object.fromEntries(Object.entries(query).filter(([, value]) => value !== ""));
    return this.call(route, (parts, extra) => this.transport.get(parts, { ...given, ...extra }));
  }

  /** For calls that are safe to repeat as they are. */
  async post<Reply>(route: string, body: object, tries?: Tries): Promise<Reply> {
    const transport = JSON.stringify(body).length < LARGE_BODY ? this.transport : await this.patientTransport();
    return this.call(route, (parts, extra) => transport.post(parts, body, extra, tries));
  }

  /**
   * Adds a key, so that it takes effect once: on another peer, and when the user asks again after a lost reply.
   * `kept` is the key of a request that its caller stores, and says whether it has been sent before.
   */
  write<Reply>(route: string, body: object, kept?: Kept): Promise<Reply> {
    return this.writeBy(route, body, (keyed, tries) => this.post<Reply>(route, keyed, tries), kept);
  }

  /** The same for a revert or an undo, which is answered once it is saved. Unless that reply is whole, `report` asks for the rest. */
  async writeStep(route: string, body: object): Promise<{ reply: RevertReply; report?: () => Promise<RevertReply> }> {
    let report: (() => Promise<RevertReply>) | undefined;
    const reply = await this.writeBy(route, body, async (keyed, tries) => {
      const post = (more = {}) => this.post<RevertReply>(route, { ...keyed, ...more }, tries);
      const first = await post({ skip_report: true }).catch((error: unknown) => {
        // A peer that is not upgraded yet refuses the field. Any other fault of the request comes up again.
        if (codeOf(error) !== "bad_request") throw error;
      });
      // One that is unsaved has had its wait.
      report = first ? () => post(first.saved ? {} : { wait_ms: 0 }) : undefined;
      return first ?? post();
    });
    return { reply, report };
  }

  private async writeBy<Reply>(route: string, body: object, send: Send<Reply>, kept?: Kept): Promise<Reply> {
    const request = route + JSON.stringify(body);
    const { key, wasSent, tries } = this.inDoubt.get(request) ?? {
      ...(kept ?? { key: randomId(), wasSent: false }),
      tries: Object.assign(new Tries(), { inDoubt: kept?.wasSent ?? false }),
    };
    this.inDoubt.set(request, { key, wasSent, tries });
    try {
      const first = await send({ ...body, key }, tries);
      const mayMove = (first as { saved?: boolean }).saved === false && !tries.alone;
      const reply = (mayMove && (await this.saveElsewhere(() => send({ ...body, key }, tries)))) || first;
      // After another write, asking the same again is a new wish. A new document depends on nothing before it.
      for (const other of this.inDoubt.keys()) if (!other.startsWith("/docs{")) this.inDoubt.delete(other);
      this.inDoubt.delete(request);
      return reply;
    } catch (error) {
      if (error instanceof Refused && error.code === "key_reused") this.inDoubt.delete(request);
      else if (error instanceof RetractError && (error.uncertain || wasSent)) {
        this.inDoubt.set(request, { key, wasSent: true, tries });
        throw new InDoubt(error);
      }
      throw error;
    }
  }

  /** Sends a write that only its peer has to one that says it can save. The key makes the two one write. */
  private async saveElsewhere<Reply>(send: () => Promise<Reply>): Promise<Reply | undefined> {
    const [first] = this.peers;
    const better = await Promise.any(this.peers.map(ready)).catch(() => undefined);
    if (!better) return undefined;
    this.prefer([better]);
    const reply = await send().catch(() => undefined);
    if ((reply as { saved?: boolean } | undefined)?.saved) return reply;
    this.prefer([first!]);
    return undefined;
  }

  /** A short call comes first, so that nobody waits long to hear that there is no connection. */
  private async patientTransport(): Promise<Transport> {
    await this.get("/me");
    return new Transport(this.peers, this.token, { ...this.options, patienceMs: LARGE_PATIENCE_MS }, line);
  }

  /** As on the live socket, a peer's own copy of a document is the last resort. */
  private async call<Reply>(route: string, send: (parts: string[], extra: Query) => Promise<Reply>): Promise<Reply> {
    const parts = route.split("/").slice(1).map(decodeURIComponent);
    const doc = parts[0] === "docs" ? parts[1] : undefined;
    // A peer that is cut off would sweep only its own copies, and save none.
    if (parts[0] === "sweeps") await this.transport.leaveCutOffPeer();
    try {
      return await send(parts, {}).catch(async (error: unknown) => {
        if (!(error instanceof Unreachable) || error instanceof Overloaded || doc === undefined) throw error;
        // Peers that had the document open would each wait as long again, and then say the same.
        if (error.codes.length && !error.codes.includes("catching_up")) throw error;
        const reply = await send(parts, { stale: true });
        this.stale.set(doc, [...new Set(this.stale.get(doc)).add(this.peers[0]!)]);
        return reply;
      });
    } catch (error) {
      if (error instanceof Refused && error.code === "unauthorized") this.hooks.refused?.(messageOf(error));
      throw error;
    }
  }
}
