// HTTP calls, which move on to the next known peer when one does not answer.

import type { Failure } from "./types";

const TIMEOUT_MS = 15_000;
/** A call may rightly take long, so a peer is judged by its health call, which is due within this time. */
const PULSE_MS = 750;
/** For a revert, a peer that has just answered quickly is judged sooner: after so many times as long, and no sooner than this. */
const PULSE_MARGIN = 4;
const QUICKEST_PULSE_MS = 100;
const MOST_PEERS = 12;
const MOST_TRIES = 5;

export class ApiError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** As a sentence. */
export function messageOf(error: unknown): string {
  const text = (error as { message?: string }).message ?? String(error);
  return text.charAt(0).toUpperCase() + text.slice(1) + (/[.!?]$/.test(text) ? "" : ".");
}

/** `crypto.randomUUID` exists only on secure pages, and a cluster may be served over plain HTTP. */
export function randomId(): string {
  return [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("");
}

/** A path with its interpolated names escaped, since they may come from a link. */
export function path(parts: TemplateStringsArray, ...names: string[]): string {
  return String.raw(parts, ...names.map(encodeURIComponent));
}

type Query = Record<string, string | number | boolean | undefined>;

export function encodeQuery(query: Query): string {
  const pairs = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return new URLSearchParams(pairs.map(([name, value]) => [name, String(value)])).toString();
}

export class Client {
  /** The peer that gave the last answer, and the pulse that this has earned it. */
  private last = { peer: "", pulse: PULSE_MS };

  constructor(
    readonly token: string,
    /** The first is asked first. */
    public peers: string[],
    private readonly hooks: { peersChanged?: (peers: string[]) => void; refused?: (error: ApiError) => void } = {},
  ) {}

  /** Puts these peers first. */
  prefer(urls: string[]): void {
    this.peers = [...new Set([...urls, ...this.peers])].slice(0, MOST_PEERS);
    this.hooks.peersChanged?.(this.peers);
  }

  get<Reply>(route: string, query: Query = {}): Promise<Reply> {
    const search = encodeQuery(query);
    return this.call(search ? `${route}?${search}` : route);
  }

  /** For calls that are safe to repeat as they are. */
  post<Reply>(route: string, body: object): Promise<Reply> {
    return this.call(route, JSON.stringify(body));
  }

  /** Adds a key, so that trying again on another peer takes effect once. */
  write<Reply>(route: string, body: object): Promise<Reply> {
    return this.call(route, JSON.stringify({ ...body, key: randomId() }), route.includes("/reverts"));
  }

  private async call<Reply>(route: string, body?: string, urgent = false): Promise<Reply> {
    let failure = new ApiError("unreachable", "No peer can be reached. Check your connection and try again.");
    const peers = this.peers.slice(0, MOST_TRIES);
    for (const peer of peers) {
      const began = performance.now();
      const pulse = urgent && peer === this.last.peer ? this.last.pulse : PULSE_MS;
      // The last is not hurried, so that a cluster that is merely slow still gets to answer.
      const answer = await this.ask(peer, route, body, peer === peers.at(-1) ? TIMEOUT_MS : pulse).catch(
        () => undefined,
      );
      if (!answer) continue;
      const earned = Math.ceil((performance.now() - began) * PULSE_MARGIN);
      this.last = { peer, pulse: Math.min(PULSE_MS, Math.max(QUICKEST_PULSE_MS, earned)) };
      if (answer.status < 300) {
        if (peer !== this.peers[0]) this.prefer([peer]);
        return answer.json as Reply;
      }
      const { code, message } = (answer.json as { error: Failure }).error;
      failure = new ApiError(code, message);
      if (answer.status === 401) this.hooks.refused?.(failure);
      if (answer.status < 500) break;
    }
    throw failure;
  }

  private async ask(peer: string, route: string, body: string | undefined, pulse: number) {
    const abort = new AbortController();
    const giveUp = () => abort.abort();
    const probe = () => fetch(`${peer}/v1/health`, { signal: AbortSignal.timeout(pulse) }).catch(giveUp);
    const [probes, timer] = [setInterval(() => void probe(), pulse), setTimeout(giveUp, TIMEOUT_MS)];
    try {
      const response = await fetch(`${peer}/v1${route}`, {
        method: body === undefined ? "GET" : "POST",
        headers: { Authorization: `Bearer ${this.token}`, ...(body && { "Content-Type": "application/json" }) },
        body,
        signal: abort.signal,
      });
      // A reply that has begun may fill a slow line, and leave no room for the probe.
      clearInterval(probes);
      return { status: response.status, json: (await response.json()) as unknown };
    } finally {
      clearInterval(probes);
      clearTimeout(timer);
    }
  }
}
