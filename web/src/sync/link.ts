// A WebSocket to one replica at a time, which notices silence and moves on to the next.

import { type Client, healthOf, line, ready } from "../api/client";
import type { ClientMessage, PeerMessage } from "../api/live";
import type { Replica } from "../api/types";
import type { Barrier } from "./barrier";
import { Patience } from "./patience";
import { discard, Frames, type Reason, socketTo, Successor } from "./successor";

const TICK_MS = 250;
/** Silence is counted in ticks, not by the clock, so that a busy or sleeping tab blames no peer. */
const PING_TICKS = 4;
const QUIET_TICKS = 2;
const DEAD_TICKS = 10;
/** A peer may have to load or fetch a document before it can answer, and a handshake takes several round trips. */
const SLOW_TICKS = 40;
/** Nobody is waiting for a ping's answer, so it may take this much longer than a request's. */
const PING_EXTRA_MS = 100;
const PING_SOON_MS = 50;
const MOST_BACKOFF_MS = 2000;
/** A large request gets time for the peer's work on it. */
const CHARS_PER_MS = 100;
/** A replica that has only just become ready is about to help the present peer, which gets this long to profit. */
const GRACE_MS = 1000;
/** After each move for a better peer the next waits twice as long, in case no peer is better. */
const LEAST_STAY_MS = 2000;
const MOST_STAY_MS = 30_000;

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
  /** Hangs up, and comes back to the same peer when it has asked. Another would only be made as busy. */
  comeBack(afterMs: number): void;
  /** Moves to another replica that is ready, if there is one and the reason still holds by then. */
  leaveIf(reason: () => boolean): Promise<void>;
  close(): void;
  /** Every known peer has been tried in vain since the last good connection. */
  readonly exhausted: boolean;
}

export class Link implements Wire {
  private socket?: WebSocket;
  /** Handshakes under way, by peer. A slow one goes on while the next peer is tried, and the first to end is kept. */
  private readonly dials = new Map<string, { socket: WebSocket; tick: number }>();
  private successor?: Successor;
  /** A peer has sent the tab on since its last good connection. It may not reach those that were named, so it now waits. */
  private wasSentOn = false;
  private peers: string[];
  /** Those that have shut this author out. Only one of them can let her in again: another may just not have heard. */
  private readonly forbidding = new Set<string>();
  /** The replicas on other machines than the present peer's. */
  private others: string[] = [];
  /** The peer that calls went to when this one welcomed the tab. */
  private called?: string;
  private seeking?: Promise<string | undefined>;
  private stay = { ms: 0, until: 0 };
  private failures = 0;
  private quiet = 0;
  private ticks = 0;
  private soon?: ReturnType<typeof setTimeout>;
  /** The hello or ping that is unanswered. It is `timed` unless it may have queued behind a request. */
  private asked?: { since: number; timed: boolean; isPing?: true };
  private retry?: ReturnType<typeof setTimeout>;
  private settled = false;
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
    private readonly barrier?: Barrier,
  ) {
    this.peers = [...client.peers];
    this.dial();
  }

  get exhausted(): boolean {
    return this.failures >= this.peers.length;
  }

  private dial(): void {
    const [url, { failures }] = [this.peers[0]!, this];
    const pending = this.dials.get(url);
    [this.quiet, this.retry] = [0, undefined];
    if (pending && this.ticks - pending.tick < SLOW_TICKS) return;
    if (pending) discard(pending.socket);
    const socket = socketTo(url, this.route);
    this.dials.set(url, { socket, tick: this.ticks });
    socket.onclose = () => {
      this.dials.delete(url);
      if (this.exhausted) void this.barrier?.refused(url);
      if (url === this.peers[0] && !this.retry) this.moveOn();
    };
    socket.onopen = () => {
      this.dials.delete(url);
      this.hangUp();
      this.barrier?.opened();
      // The peers that were tried meanwhile have not failed: the line is slow.
      [this.failures, this.quiet] = [failures, 0];
      this.peers.push(...this.peers.splice(0, this.peers.indexOf(url)));
      this.asked = { since: performance.now(), timed: true };
      this.listenTo(socket);
      this.events.opened();
    };
  }

  private listenTo(socket: WebSocket): void {
    const frames = new Frames();
    this.socket = socket;
    socket.onclose = () => this.drop();
    socket.onmessage = ({ data }: MessageEvent<string>) => this.read(frames.messagesOf(data));
  }

  /** Goes to the first of these that welcomes the tab. Until then the present peer serves it. */
  private handOver([url, ...rest]: string[], reason: Reason): void {
    if (!url || !this.socket || this.successor) return;
    const successor: Successor = new Successor(url, this.route, reason, {
      greet: () => this.events.opened(),
      welcomed: (messages) => {
        this.successor = undefined;
        this.hangUp();
        this.peers = [...new Set([url, ...this.peers.slice(1), this.peers[0]!])];
        this.listenTo(successor.socket);
        this.events.lost();
        this.read(messages);
      },
      failed: () => {
        this.dropSuccessor();
        if (reason === "silent" && !rest.length) this.drop();
        else this.handOver(rest, reason);
      },
    });
    this.successor = successor;
  }

  private dropSuccessor(): void {
    const { socket, held = [] } = this.successor!;
    this.successor = undefined;
    discard(socket);
    for (const messages of held) this.events.received(messages);
  }

  /** The peer has been silent for too long. It keeps the tab if it speaks before one on another machine has welcomed that. */
  private doubt(): void {
    if (this.successor) this.dropSuccessor();
    const next = this.peers.filter((url) => this.others.includes(url));
    this.handOver(next.length ? next.slice(0, 2) : [this.peers[1] ?? this.peers[0]!], "silent");
  }

  private read(messages: PeerMessage[]): void {
    this.quiet = 0;
    if (this.successor?.reason === "silent") this.dropSuccessor();
    for (const { welcome, pong } of messages) {
      const lateMs = (welcome ?? pong)?.late_ms;
      if (lateMs) this.patience.expect(performance.now(), lateMs);
    }
    if (this.asked && messages.some(({ welcome, pong }) => welcome ?? pong)) {
      const took = performance.now() - this.asked.since;
      if (this.asked.timed) this.patience.measured(took);
      if (this.asked.timed && this.settled) line.roundTripMs = took;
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
      this.wasSentOn = true;
      return this.drop();
    }
    if (messages.some(({ error }) => error?.code === "forbidden" && error.n === null))
      this.forbidding.add(this.peers[0]!);
    if (welcome && this.forbidding.size && !this.forbidding.has(this.peers[0]!)) return this.drop();
    if (welcome) {
      this.forbidding.clear();
      this.learn(welcome.replicas);
      const here = welcome.replicas.find(({ peer }) => peer === welcome.peer)?.machine;
      const others = welcome.replicas.filter(({ machine }) => machine !== here).map(({ url }) => url);
      this.others = others.filter((url) => this.peers.indexOf(url) > 0);
      // Offsets in HTTP replies can be mapped to the screen only if they come from the peer that the screen follows.
      const own = welcome.replicas.filter(({ peer, url }) => peer === welcome.peer && this.peers.includes(url));
      this.client.prefer([...own.map(({ url }) => url), ...this.peers.slice(0, welcome.replicas.length + 1)]);
      this.called = this.client.peers[0];
    }
    // A write has left this peer, perhaps because it is cut off. Calls can then no longer tell that the screen is behind.
    if (this.called !== this.client.peers[0] && messages.some(({ pong }) => pong))
      void healthOf(this.peers[0]!).then(
        (health) => (health.ready ? undefined : this.leaveIf(() => true)),
        // The peer has just answered a ping, so its silence means only that the line is full.
        () => undefined,
      );
    if (messages.length && !this.successor?.held?.push(messages)) this.events.received(messages);
    const homeFirst = (one: string, other: string) => +(other === this.client.home) - +(one === this.client.home);
    for (const { leaving, sick } of messages) {
      if ((leaving || sick?.replicas.length === 0) && this.successor?.reason === "sick") this.dropSuccessor();
      const fitter = leaving ?? sick;
      if (fitter) this.handOver(this.learn(fitter.replicas).sort(homeFirst), leaving ? "leaving" : "sick");
    }
  }

  /** Returns those that the tab can use. */
  private learn(replicas: Replica[]): string[] {
    // A browser refuses plain connections from a secure page, by throwing.
    const usable = location.protocol === "https:" ? /^https:/ : /^https?:/;
    const urls = replicas.map((replica) => replica.url).filter((url) => usable.test(url));
    // Longest untried first. In the peer's own order, the editor would go back and forth between the first two.
    const inTurn = urls.toSorted((a, b) => this.peers.indexOf(a) - this.peers.indexOf(b));
    this.peers = [...new Set([this.peers[0]!, ...inTurn, ...this.peers])];
    return urls;
  }

  private tick(): void {
    this.ticks++;
    if (this.retry) return;
    if (++this.quiet >= QUIET_TICKS || this.ticks % PING_TICKS === 0) this.ping();
    // What a sick peer says is held back while another is greeted, so that must not take long.
    if (this.successor?.reason === "sick" && ++this.successor.ticks > PING_TICKS + (2 * this.patience.least) / TICK_MS)
      this.successor.steps.failed();
    if (this.quiet <= this.mostQuiet) return;
    if (this.socket) this.drop();
    else this.moveOn();
  }

  private get mostQuiet(): number {
    if (!this.socket) return DEAD_TICKS;
    if (!this.settled) return SLOW_TICKS;
    return Math.max(DEAD_TICKS, PING_TICKS + this.patience.least / TICK_MS);
  }

  /** Its answer shows that the peer lives, what it has not saved, and how long a round trip takes. */
  private ping(): void {
    if (this.asked || !this.settled || this.socket?.readyState !== WebSocket.OPEN) return;
    this.asked = { since: performance.now(), timed: !this.owed, isPing: true };
    this.send({ ping: {} });
    if (!this.awaiting) this.awaitFrame();
  }

  pingSoon(): void {
    this.soon ??= setTimeout(() => ((this.soon = undefined), this.ping()), PING_SOON_MS);
  }

  send(message: ClientMessage): void {
    if (this.socket?.readyState !== WebSocket.OPEN) return;
    if ("hello" in message) {
      const reason = this.successor?.reason;
      const movable = (!reason || reason === "silent") && !this.wasSentOn;
      const only_if_well = reason === "sick" || undefined;
      const hello = { ...message.hello, movable, only_if_well, home: this.client.home };
      return (this.successor?.socket ?? this.socket).send(JSON.stringify({ hello }));
    }
    const frame = JSON.stringify(message);
    this.socket.send(frame);
    const { n } = (Object.values(message)[0] ?? {}) as { n?: number };
    if (n === undefined || !this.settled) return;
    this.owed = { n, extra: frame.length / CHARS_PER_MS };
    if (!this.awaiting) this.awaitFrame();
  }

  /** A peer sends signs of life while it holds a request up, so its silence can be judged much sooner than by ticks. */
  private awaitFrame(): void {
    clearTimeout(this.awaiting?.timer);
    this.awaiting = undefined;
    if (!this.owed && !this.asked?.isPing) return;
    const since = performance.now();
    const half = (this.patience.limitHolding(since, this.unsaved) + (this.owed?.extra ?? PING_EXTRA_MS)) / 2;
    // A script that replaces the page's clock cannot clear the timers from before.
    const later = (ms: number, step: () => void): ReturnType<typeof setTimeout> =>
      setTimeout(() => this.awaiting === awaiting && step(), ms);
    const giveUp = () => (awaiting.timer = later(this.patience.gaveUp(performance.now()), () => this.doubt()));
    // In two halves, so that a tab that was itself held up reads what came meanwhile.
    const awaiting = { since, timer: later(half, () => (awaiting.timer = later(half, giveUp))) };
    this.awaiting = awaiting;
  }

  settle(): void {
    [this.failures, this.settled, this.wasSentOn] = [0, true, false];
  }

  drop(): void {
    if (!this.socket) return;
    this.hangUp();
    this.moveOn();
  }

  comeBack(afterMs: number): void {
    this.hangUp();
    this.retry = setTimeout(() => this.dial(), afterMs);
    this.events.lost();
  }

  async leaveIf(reason: () => boolean): Promise<void> {
    const { socket, stay } = this;
    if (!socket || performance.now() < stay.until) return;
    const better = await (this.seeking ??= this.seek().finally(() => (this.seeking = undefined)));
    if (!better || this.socket !== socket || !reason()) return;
    const now = performance.now();
    const ms = now > stay.until + MOST_STAY_MS ? LEAST_STAY_MS : Math.min(MOST_STAY_MS, 2 * stay.ms || LEAST_STAY_MS);
    this.stay = { ms, until: now + ms };
    this.peers = [...new Set([this.peers[0]!, better, ...this.peers])];
    this.drop();
  }

  private async seek(): Promise<string | undefined> {
    const better = await Promise.any(this.others.map(ready)).catch(() => undefined);
    if (better) await new Promise((resolve) => setTimeout(resolve, GRACE_MS));
    return better;
  }

  private moveOn(): void {
    this.peers.push(this.peers.shift()!);
    const rounds = Math.floor(++this.failures / this.peers.length);
    // The jitter keeps a dead peer's clients from all arriving at the next one in the same instant.
    const wait = Math.min(rounds * 200, MOST_BACKOFF_MS) + Math.random() * 30;
    this.retry = setTimeout(() => this.dial(), wait);
    this.events.lost();
  }

  /** Ends the connection, and every attempt at one. */
  private hangUp(): void {
    if (this.socket) discard(this.socket);
    for (const { socket } of this.dials.values()) discard(socket);
    this.dials.clear();
    if (this.successor) discard(this.successor.socket);
    clearTimeout(this.retry);
    this.socket = this.successor = this.owed = this.asked = this.retry = undefined;
    [this.unsaved, this.settled] = [0, false];
    this.awaitFrame();
  }

  close(): void {
    this.hangUp();
    clearInterval(this.watch);
  }
}
