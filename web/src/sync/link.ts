// A WebSocket to one replica at a time, which notices silence and moves on to the next.

import type { Client } from "../api/client";
import type { ClientMessage, PeerMessage } from "../api/live";
import type { Replica } from "../api/types";
import { Patience } from "./patience";

const TICK_MS = 500;
/** Silence is counted in ticks, not by the clock, so that a busy or sleeping tab blames no peer. */
const PING_TICKS = 2;
const DEAD_TICKS = 5;
/** A peer may have to load or fetch a document before it can answer. */
const SLOW_TICKS = 20;
/** A browser shows no progress within a message, so a long welcome on a slow line is judged by the peer's health call. */
const MOST_HEALTH_CALLS = 60;
const PING_SOON_MS = 50;
const MOST_BACKOFF_MS = 2000;
/** A large request gets time for a slow line, and for the peer's work on it. */
const CHARS_PER_MS = 100;

export interface LinkEvents {
  opened(): void;
  received(messages: PeerMessage[]): void;
  lost(): void;
}

/** What a session needs of its connection. */
export interface Wire {
  send(message: ClientMessage): void;
  /** The peer has answered all that it was sent again, so silence now means that it is gone. */
  settle(): void;
  pingSoon(): void;
  /** Hangs up and tries the next replica. */
  drop(): void;
  close(): void;
  /** Every known peer has been tried in vain since the last good connection. */
  readonly exhausted: boolean;
}

export class Link implements Wire {
  private socket?: WebSocket;
  private peers: string[];
  private failures = 0;
  private quiet = 0;
  private ticks = 0;
  private healthCalls = 0;
  private soon?: ReturnType<typeof setTimeout>;
  /** The hello or ping that is unanswered. It is `timed` unless it may have queued behind a request. */
  private asked?: { since: number; timed: boolean };
  private retry?: ReturnType<typeof setTimeout>;
  private mostQuiet = DEAD_TICKS;
  private readonly patience = new Patience();
  /** The last request, until it is answered, and the time that its size may add. */
  private owed?: { n: number; extra: number };
  /** How many answers no `saved` has covered. */
  private unsaved = 0;
  private answered = 0;
  private awaiting?: { since: number; timer: ReturnType<typeof setTimeout> };
  private readonly watch = setInterval(() => this.tick(), TICK_MS);

  constructor(
    private readonly client: Client,
    private readonly route: string,
    private readonly events: LinkEvents,
  ) {
    this.peers = [...client.peers];
    this.dial();
  }

  get exhausted(): boolean {
    return this.failures >= this.peers.length;
  }

  private dial(): void {
    const socket = new WebSocket(`${this.peers[0]!.replace(/^http/, "ws")}/v1${this.route}`);
    this.socket = socket;
    this.quiet = this.healthCalls = 0;
    this.mostQuiet = DEAD_TICKS;
    socket.onopen = () => {
      this.asked = { since: performance.now(), timed: true };
      this.mostQuiet = SLOW_TICKS;
      this.events.opened();
    };
    socket.onclose = () => this.drop();
    socket.onmessage = ({ data }: MessageEvent<string>) => this.read(data);
  }

  private read(frame: string): void {
    this.quiet = 0;
    const messages = frame.split("\n").flatMap((line) => (line ? [JSON.parse(line) as PeerMessage] : []));
    if (this.asked && messages.some(({ welcome, pong }) => welcome ?? pong)) {
      if (this.asked.timed) this.patience.measured(performance.now() - this.asked.since);
      this.asked = undefined;
    }
    if (this.awaiting) this.patience.heard(performance.now(), performance.now() - this.awaiting.since);
    if (messages.some(({ change, opened, error }) => (change ?? opened ?? error)?.n === this.owed?.n))
      this.owed = undefined;
    for (const { change, saved } of messages) {
      if (change?.n !== undefined) [this.answered, this.unsaved] = [change.n, this.unsaved + 1];
      if (saved) this.unsaved = Math.max(0, Math.min(this.unsaved, this.answered - saved.n));
    }
    this.awaitFrame();
    const { welcome, elsewhere } = messages[0] ?? {};
    if (elsewhere) {
      this.learn(elsewhere.replicas);
      return this.drop();
    }
    if (welcome) {
      this.learn(welcome.replicas);
      // Offsets in HTTP replies can be mapped to the screen only if they come from the peer that the screen follows.
      const own = welcome.replicas.filter(({ peer, url }) => peer === welcome.peer && this.peers.includes(url));
      this.client.prefer([...own.map(({ url }) => url), ...this.peers.slice(0, welcome.replicas.length + 1)]);
    }
    this.events.received(messages);
  }

  private learn(replicas: Replica[]): void {
    // A browser refuses plain connections from a secure page, by throwing.
    const usable = location.protocol === "https:" ? /^https:/ : /^https?:/;
    const urls = replicas.map((replica) => replica.url).filter((url) => usable.test(url));
    this.peers = [...new Set([this.peers[0]!, ...urls, ...this.peers])];
  }

  private tick(): void {
    if (!this.socket) return;
    if (++this.quiet > this.mostQuiet) this.drop();
    else if (this.mostQuiet === SLOW_TICKS && this.quiet === DEAD_TICKS) this.callHealth(this.socket);
    if (++this.ticks % PING_TICKS === 0) this.ping();
  }

  /** Each answer starts the count of silence again. */
  private callHealth(socket: WebSocket): void {
    const alive = () => socket === this.socket && (this.quiet = 0);
    if (++this.healthCalls <= MOST_HEALTH_CALLS)
      fetch(`${this.peers[0]}/v1/health`, { signal: AbortSignal.timeout(SLOW_TICKS * TICK_MS) }).then(alive, String);
  }

  /** Its answer shows that the peer lives, what it has not saved, and how long a round trip takes. */
  private ping(): void {
    if (this.asked || this.mostQuiet !== DEAD_TICKS || this.socket?.readyState !== WebSocket.OPEN) return;
    this.asked = { since: performance.now(), timed: !this.owed };
    this.send({ ping: {} });
  }

  pingSoon(): void {
    this.soon ??= setTimeout(() => ((this.soon = undefined), this.ping()), PING_SOON_MS);
  }

  send(message: ClientMessage): void {
    if (this.socket?.readyState !== WebSocket.OPEN) return;
    const frame = JSON.stringify(message);
    this.socket.send(frame);
    const { n } = (Object.values(message)[0] ?? {}) as { n?: number };
    if (n === undefined || this.mostQuiet !== DEAD_TICKS) return;
    this.owed = { n, extra: frame.length / CHARS_PER_MS };
    if (!this.awaiting) this.awaitFrame();
  }

  /** A peer sends signs of life while it holds a request up, so its silence can be judged much sooner than by ticks. */
  private awaitFrame(): void {
    clearTimeout(this.awaiting?.timer);
    this.awaiting = undefined;
    if (!this.owed) return;
    const since = performance.now();
    const half = (this.patience.limitHolding(since, this.unsaved) + this.owed.extra) / 2;
    const giveUp = () => this.drop(this.patience.gaveUp(performance.now()));
    // In two halves, so that a tab that was itself held up reads what came meanwhile.
    this.awaiting = { since, timer: setTimeout(() => (this.awaiting!.timer = setTimeout(giveUp, half)), half) };
  }

  settle(): void {
    this.failures = 0;
    this.mostQuiet = DEAD_TICKS;
  }

  drop(pause = 0): void {
    if (!this.socket) return;
    this.hangUp();
    this.peers.push(this.peers.shift()!);
    const rounds = Math.floor(++this.failures / this.peers.length);
    // The jitter keeps a dead peer's clients from all arriving at the next one in the same instant.
    const wait = pause + Math.min(rounds * 200, MOST_BACKOFF_MS) + Math.random() * 30;
    this.retry = setTimeout(() => this.dial(), wait);
    this.events.lost();
  }

  private hangUp(): void {
    if (!this.socket) return;
    this.socket.onopen = this.socket.onclose = this.socket.onmessage = null;
    this.socket.close();
    this.socket = this.owed = this.asked = undefined;
    this.unsaved = 0;
    this.awaitFrame();
  }

  close(): void {
    this.hangUp();
    clearTimeout(this.retry);
    clearInterval(this.watch);
  }
}
