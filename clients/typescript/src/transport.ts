// Sends one request until a peer answers it. Each is safe to repeat on any peer, until one is told to write alone.
// The editor uses it too, so it needs nothing that a browser lacks, also on a page served without TLS.

import { Incomplete, Overloaded, Refused, RetractError, Unreachable, Unsaved } from "./errors.js";
import { type Failure, type Health, type Replica, SHAPES } from "./replies.js";

/** A request may rightly take long, so a peer is judged by its health call, which is due within this time. */
const PULSE_MS = 750;
/** A peer that has just answered quickly is judged sooner: after so many times as long, and no sooner than this. */
const PULSE_MARGIN = 4;
const QUICKEST_PULSE_MS = 100;
/** On a long line every limit grows by this many round trips: a new connection takes up to three before its answer. */
const ROUND_TRIPS = 4;
const LONGEST_PAUSE_MS = 500;
const PROBES_AT_ONCE = 64;
/** A write goes at once only to a peer that has answered within this time. */
const FRESH_MS = 10_000;
/** An attempt that has got nowhere for this long is given up, whatever the health call says. */
const ATTEMPT_MS = 90_000;
/** A peer waits for 5 s unless told otherwise. This long after its wait, its connection may be dead, or its disk. */
const USUAL_WAIT_MS = 5000;
const OVERDUE_MS = 2000;
/** An upload shows no progress, so it gets the time that 600 kbit/s would need for the widest characters. */
const UPLOAD_UNITS_PER_MS = 25;
/** A health call queues behind a large upload, and gets up to this much more time for that. */
const MOST_QUEUED_MS = 7500;
/** So many of the caller's own keys are remembered, in case it sends one again. */
const MOST_KEYS = 10_000;
/** A gateway refuses with these statuses too, but a peer has only one code for each. It checks these before a key. */
const ONLY_CODES: Record<number, string | undefined> = {
  401: "unauthorized",
  403: "forbidden",
  404: "not_found",
};
const PROXY_REFUSALS: Record<number, [Failure["code"], string] | undefined> = {
  413: ["too_large", "the request is too large"],
  429: ["rate_limited", "there are too many requests"],
};

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

export interface Options {
  /** How long a call goes on trying peers. The default is 15,000. */
  patienceMs?: number;
  // Lets a write return while no second machine is in reach. The gain was not measured. Off because losing the one
  // machine would lose the write. Turn it on for a laptop that may be offline, and read each reply's `saved`. See
  // journal/saved-rule.md.
  /** Settles for a write that is on one machine, as on a laptop that is offline. */
  acceptUnsaved?: boolean;
  /** Waits for a peer that is catching up, in place of going to a replica that it names. */
  awaitCatchUp?: boolean;
  /** Makes each request. In Node, the default heeds `HTTPS_PROXY` and `NO_PROXY`. */
  fetch?: Fetch;
  /** Once this is aborted, calls under way end and no more begin. A write that had left may still take effect. */
  signal?: AbortSignal;
  /** Hears of each change to the peers or their order, for a caller that remembers them. */
  onPeers?: (urls: readonly string[]) => void;
}

/** For a page, which has little patience with peers that refuse, but may be at the end of a very long line. */
export interface Line {
  /** As last measured. Transports that share this object learn from each other. */
  roundTripMs: number;
  /** How long past its patience a call waits for a late health call, whose answer shows that the line is only slow. */
  readonly lateMs: number;
}

export type Query = Record<string, string | number | boolean | undefined>;

/** What the attempts at one keyed write have shown. A caller that sends the key again passes the same object. */
export class Tries {
  /** A peer may have taken it. */
  inDoubt = false;
  /** The first peer that answered `cut_off`, and those that were tried since. */
  readonly cutOff: string[] = [];
  /** That first peer's ID, since several may share its URL. */
  peer?: string;
  /** That first peer would make the write at the heal, so another's refusal does not end the call. */
  isPending = false;
  /** That first peer is to write it without the others, so no other may get it again. */
  alone = false;
  /** The last attempt was for that peer alone, and reached another. */
  hasStrayed = false;
  /** A peer has named others. That moves a call once, since the client may not reach them. */
  hasMoved = false;

  note(url: string, answer: { status: number; reply: Reply } | Lost): void {
    const error = answer instanceof Lost ? undefined : answer.reply.error;
    this.hasStrayed = error?.peer !== undefined && error.code !== "cut_off";
    if (!this.cutOff.length) [this.peer, this.isPending] = [error?.peer, error?.pending === true];
    if (answer instanceof Lost) this.inDoubt ||= answer.sent;
    else if (error?.code === "cut_off") this.cutOff.push(url);
    else if (this.hasStrayed) this.alone &&= this.inDoubt;
    else this.inDoubt ||= (answer.status < 400 || answer.status >= 500) && answer.reply.error?.code !== "catching_up";
  }

  addTo(route: string): string {
    if (!route.startsWith("/v1/docs/") || !(this.inDoubt || this.cutOff.length)) return route;
    return `${route}${route.includes("?") ? "&" : "?"}${this.alone ? "alone" : "resent"}=true`;
  }
}

/** For the reply to a saved write: a version that holds it, and its request's `after`. */
export const nextAfter = new WeakMap<object, string>();

/** The parts of any reply that decide what happens next. */
interface Reply {
  saved?: boolean;
  replicas?: Replica[];
  error?: Failure;
}

/** How often an attempt makes a health call, how soon that must be answered, and when its own answer is overdue. */
interface Limits {
  pulse: number;
  limit: number;
  dueMs?: number;
}

/** An attempt that got no answer. `sent` is false only if the request cannot have arrived. */
class Lost extends Error {
  constructor(
    message: string,
    readonly sent: boolean,
    readonly overdue = false,
  ) {
    super(message);
  }
}

/** An answer that is no peer's. A proxy may have put it in the place of one. */
class Stranger extends Lost {
  constructor(url: string, status: number) {
    // A browser hides the status of a redirect.
    super(`${url} is not a Retract peer: it answered with ${status ? `status ${status}` : "a redirect"}`, true);
  }
}

/** The health calls that one call has made. They outlive their attempts, since a late answer measures the line. */
class Probes {
  readonly #ended = new AbortController();
  readonly #pending = new Set<Promise<unknown>>();
  readonly #line: Line;

  constructor(
    line: Line,
    private readonly fetch: Fetch,
  ) {
    this.#line = line;
  }

  async ask(url: string): Promise<void> {
    const began = performance.now();
    const probe = this.fetch(`${url}/v1/health`, { signal: this.#ended.signal }).then((reply) => reply.text());
    this.#pending.add(probe);
    await probe.finally(() => this.#pending.delete(probe));
    this.#line.roundTripMs = performance.now() - began;
  }

  /** Whether one of those that are unanswered gets its answer after all. */
  answerLate(): Promise<boolean> {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, this.#line.lateMs, false);
      const end = (answered: boolean) => () => (clearTimeout(timer), resolve(answered));
      Promise.any(this.#pending).then(end(true), end(false));
    });
  }

  end(): void {
    this.#ended.abort();
  }
}

export class Transport {
  #urls: string[];
  readonly #headers: Record<string, string>;
  readonly #options: Options;
  readonly #fetch: Fetch = (url, init) => (this.#options.fetch ?? fetch)(url, init);
  readonly #line: Line;
  readonly #keys = new Map<string, Tries>();
  /** The peer that gave the last answer, and the pulse that this has earned it. */
  #last = { url: "", pulse: PULSE_MS, at: 0 };

  constructor(urls: readonly string[], token: string, options: Options, line: Line = { roundTripMs: 0, lateMs: 0 }) {
    this.#urls = urls.map((url) => url.trim().replace(/\/+$/, ""));
    if (!urls.length || !this.#urls.every((url) => /^https?:\/\/[^/]/.test(url))) {
      throw new TypeError(`a peer's URL looks like http://127.0.0.1:7400, not ${JSON.stringify(urls)}`);
    }
    if (!/^[!-~]+$/.test(token.trim())) throw new TypeError("that is not a token; `retract token` prints one");
    this.#headers = { authorization: `Bearer ${token.trim()}`, "content-type": "application/json" };
    this.#options = options;
    this.#line = line;
  }

  /** In the order in which they are tried. */
  get peers(): readonly string[] {
    return this.#urls;
  }

  /** Tries these first from now on. */
  prefer(urls: readonly string[]): void {
    this.#reorder([...this.#usable(urls), ...this.#urls]);
  }

  /** Moves to a peer that can save, if the one in use says that it cannot. */
  async leaveCutOffPeer(): Promise<void> {
    const [first, ...others] = this.#urls;
    if (!others.length || (await this.#health(first!))?.ready !== false) return;
    this.prefer(await this.#ready(others, first));
  }

  /** The first that is ready, if any. A machine's peers share its faults, so those beside `failed` come last. */
  async #ready(urls: string[], failed?: string): Promise<string[]> {
    const avoided = failed !== undefined && urls.length > 1 ? this.#health(failed) : undefined;
    const answers = urls.slice(0, PROBES_AT_ONCE).map((url) => this.#health(url));
    const machine = (await avoided)?.machine;
    const beside: string[] = [];
    for (const [index, url] of urls.entries()) {
      const health = await answers[index];
      if (health?.ready && !(machine && health.machine === machine)) return [url];
      if (health?.ready) beside.push(url);
      if (answers.length < urls.length) answers.push(this.#health(urls[answers.length]!));
    }
    return beside.slice(0, 1);
  }

  /** Resolves as soon as a peer other than this one says that it is ready. */
  #anyReady(but: string): Promise<unknown> {
    const ask = async (url: string) => (await this.#health(url))?.ready || Promise.reject(new Error("not ready"));
    const others = this.#urls.filter((url) => url !== but);
    return Promise.any(others.slice(0, PROBES_AT_ONCE).map(ask));
  }

  /** In turn, a call would try every peer of a machine that has failed. A silent first peer is left without delay. */
  async #moveOn(left: string[], hasAnswered: boolean): Promise<void> {
    const others = this.#urls.filter((url) => !left.includes(url));
    if (others.length > 1 && (hasAnswered || left.length > 1))
      this.prefer(await this.#ready(others, hasAnswered ? left.at(-1) : undefined));
  }

  async #health(url: string): Promise<{ ready: boolean; machine: string | null } | undefined> {
    const signal = AbortSignal.timeout(Math.ceil(2 * PULSE_MS + ROUND_TRIPS * this.#line.roundTripMs));
    try {
      const reply = await this.#fetch(`${url}/v1/health`, { signal });
      return { ready: ((await reply.json()) as Health).ready, machine: reply.headers.get("retract-machine") };
    } catch {
      return undefined;
    }
  }

  async get<T>(path: string[], query: Query = {}): Promise<T> {
    return (await this.#call(route(path, query), waitOf(query))) as T;
  }

  async *pages<T>(path: string[], field: string, query: Query): AsyncGenerator<T> {
    type Page = { next: string | null; unreachable?: string[] } & Record<string, unknown>;
    let cursor: string | undefined;
    const unreachable = new Set<string>();
    do {
      const page = await this.get<Page>(path, { ...query, cursor });
      if (!page["whole"]) page.unreachable?.forEach((peer) => unreachable.add(peer));
      yield* page[field] as T[];
      cursor = page.next ?? undefined;
    } while (cursor);
    if (unreachable.size) throw new Incomplete([...unreachable].sort());
  }

  async post<T>(path: string[], body: object, query: Query = {}, tries?: Tries): Promise<T> {
    return (await this.#call(
      route(path, query),
      waitOf(query, body),
      JSON.stringify(body, refuseBadDates),
      tries,
    )) as T;
  }

  /** A key that was sent before goes on where that call left off. */
  async write<T>(path: string[], body: { key?: string } & Record<string, unknown>, query: Query = {}): Promise<T> {
    const key = body.key ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
    if (!body.key || body["dry_run"]) return this.post(path, { ...body, key }, query);
    const name = JSON.stringify([path, body.key]);
    const tries = this.#keys.get(name) ?? new Tries();
    if (this.#keys.set(name, tries).size > MOST_KEYS) this.#keys.delete(this.#keys.keys().next().value!);
    const wasInDoubt = tries.inDoubt;
    try {
      const reply = await this.post<T & Reply>(path, body, query, tries);
      tries.alone &&= reply.saved === false;
      return reply;
    } catch (error) {
      if (wasInDoubt && error instanceof RetractError)
        error.uncertain ||=
          !(error instanceof Refused) || error.unreachable.length > 0 || Object.values(ONLY_CODES).includes(error.code);
      if (!(tries.inDoubt || tries.isPending)) this.#keys.delete(name);
      throw error;
    }
  }

  async #call(route: string, waitMs: number, body?: string, tries = new Tries()): Promise<Reply> {
    const probes = new Probes(this.#line, this.#fetch);
    return this.#retry(route, waitMs, body, probes, tries).finally(() => probes.end());
  }

  async #retry(route: string, waitMs: number, body: string | undefined, probes: Probes, tries: Tries): Promise<Reply> {
    let deadline = performance.now() + (this.#options.patienceMs ?? 15_000) + ROUND_TRIPS * this.#line.roundTripMs;
    let mayProlong = true;
    let hasLeft = false;
    let pause = 20;
    let strangers = 0;
    let uncertain = false;
    let unsaved: Unsaved | undefined;
    let lacking: Failure | undefined;
    const left: string[] = [];
    const codes = new Set<string>();
    // Other calls reorder the peers meanwhile, and the first round must still ask each only once.
    const passed = new Set<string>();
    // Only once, so that a call which is merely slow still gets its answer.
    let dueMs = this.#options.patienceMs === 0 ? undefined : waitMs + OVERDUE_MS;
    for (let tried = 1; ; tried++) {
      this.#options.signal?.throwIfAborted();
      const next = this.#urls.find((each) => !passed.has(each)) ?? this.#urls[0]!;
      const [url, peers] = tries.alone ? [tries.cutOff[0]!, 1] : [next, this.#urls.length];
      const nextInTurn = this.#urls[1];
      // Only the first round is hurried, so that a cluster that is merely slow still gets to answer.
      const began = performance.now();
      const pulse = tried < peers && url === this.#last.url ? this.#last.pulse : PULSE_MS;
      const limit = tried < peers ? pulse : Math.max(PULSE_MS, Math.ceil((deadline - began) / peers));
      // Silence would leave the write in doubt, and a peer that is cut off could then not take it. An upload
      // would be sent in vain.
      const isFresh = url === this.#last.url && began < this.#last.at + FRESH_MS;
      const isAtStake =
        (route.startsWith("/v1/docs/") || queuedMs(body) > 0) && peers > 1 && !(tries.inDoubt || tries.cutOff.length);
      // A browser cannot tell a refused connection from a lost reply, which would put a write in doubt that no peer took.
      const probed =
        (lacking || (isAtStake && !isFresh)) && body !== undefined
          ? await outcome(probes.ask(url), Math.max(PULSE_MS, ROUND_TRIPS * this.#line.roundTripMs))
          : undefined;
      const isDown = probed === "failed" || (probed === "late" && (lacking !== undefined || tried < peers));
      const answer = isDown
        ? new Lost("it does not answer", false)
        : await this.#attempt(url, route, body, tries, probes, { pulse, limit, dueMs });
      if (body !== undefined) tries.note(url, answer);
      // A late probe may show that silence was only a slow line. An answer has settled that.
      mayProlong &&= answer instanceof Lost;
      let cause = "not saved";
      let asked: number | undefined;
      if (answer instanceof Lost) {
        cause = answer.message;
        uncertain ||= body !== undefined && answer.sent;
        if (answer instanceof Stranger && ++strangers >= Math.max(tried, peers))
          throw new RetractError(cause, uncertain);
        if (answer.overdue)
          [dueMs, deadline] = [undefined, Math.max(deadline, performance.now() + 2 * LONGEST_PAUSE_MS)];
      } else if (answer.reply.error?.code === "missing_changes" && !lacking) {
        // That speaks of this peer only, which may be cut off.
        lacking = answer.reply.error;
      } else if (answer.reply.error) {
        const isFinal = tries.inDoubt || tries.alone || !tries.isPending;
        if (isFinal && answer.status < 500 && answer.status !== 429) {
          // A peer that misses several holders may lack saved work, so one that is ready gets to say.
          const refusal = new Refused(answer.reply.error, uncertain);
          const mayLeave = refusal.unreachable.length > 1 && !hasLeft && !tries.alone;
          const ready = await this.#ready(
            this.#urls.filter((other) => mayLeave && other !== url),
            url,
          );
          if (!ready.length) throw unsaved ?? refusal;
          this.prefer(ready);
          passed.clear();
          hasLeft = true;
          continue;
        }
        ({ message: cause, retry_after_ms: asked } = answer.reply.error);
        codes.add(answer.reply.error.code);
        uncertain ||= body !== undefined && answer.status !== 429 && answer.reply.error.code !== "catching_up";
        // A peer that asks for a wait has yet to say anything about the request.
        if (asked) [tried, this.#last] = [tried - 1, { url, pulse: PULSE_MS, at: performance.now() }];
      } else {
        const took = performance.now() - began;
        const earned = Math.ceil(took * PULSE_MARGIN);
        this.#line.roundTripMs = Math.min(this.#line.roundTripMs, took);
        this.#last = { url, pulse: Math.min(PULSE_MS, Math.max(QUICKEST_PULSE_MS, earned)), at: began + took };
        this.#reorder([...this.#urls, ...this.#usable(answer.reply.replicas?.map(({ url }) => url) ?? [])]);
        if (answer.status !== 202 || answer.reply.saved !== false || this.#options.acceptUnsaved) return answer.reply;
        unsaved = new Unsaved(answer.reply);
      }
      if (tries.cutOff.length && !(tries.inDoubt || tries.alone || tries.hasStrayed || asked)) {
        // A peer that is not ready could leave the write in doubt, and then none could take it alone.
        tries.cutOff.push(url);
        const ready = await this.#ready(
          this.#urls.filter((other) => !tries.cutOff.includes(other)),
          url,
        );
        this.prefer(ready.length ? ready : [tries.cutOff[0]!]);
        passed.clear();
        [tries.alone, lacking] = [!ready.length, undefined];
        continue;
      }
      if (!asked && !tries.alone) this.#reorder([...this.#urls.filter((each) => each !== url), url]);
      if (!asked) passed.add(url);
      // Otherwise the peer has named others.
      if (!asked && tried < peers && this.#urls[0] === nextInTurn) {
        left.push(url);
        await this.#moveOn(left, !(answer instanceof Lost));
      }
      if (lacking && tried >= peers) throw unsaved ?? new Refused(lacking, uncertain);
      if (asked || tried >= peers) {
        // At random, so that clients that failed together do not try again together.
        const wait = asked || pause * (0.5 + Math.random());
        if (performance.now() + wait >= deadline) {
          if (asked) throw unsaved ?? new Overloaded(`${url}: ${cause}`, asked, uncertain);
          if (!mayProlong || !(await probes.answerLate()))
            throw unsaved ?? new Unreachable(`${url}: ${cause}`, uncertain, [...codes]);
          [mayProlong, deadline] = [false, performance.now() + wait];
        }
        await new Promise((resolve) => setTimeout(resolve, wait));
        pause = Math.min(2 * pause, LONGEST_PAUSE_MS);
      }
    }
  }

  async #attempt(url: string, route: string, body: string | undefined, tries: Tries, probes: Probes, limits: Limits) {
    const { pulse, limit, dueMs } = limits;
    const abort = new AbortController();
    const giveUp = () => abort.abort(new Error("it has gone silent"));
    this.#options.signal?.addEventListener("abort", giveUp);
    // A reply may fill a slow line and leave no room for a probe, so one that is still arriving counts as an answer.
    let parts = 0;
    const waits = new Set<ReturnType<typeof setTimeout>>();
    // Leaving a write puts it in doubt, and a peer that is alone could then never take it. So a write is left in a
    // hurry only for a peer that is ready, and only until its own has shown that it is alive and holds the write up.
    let isAlive = false;
    let mayHurry: Promise<unknown> | undefined;
    const probing = setInterval(
      () => {
        const before = parts;
        const failed = () => parts === before && giveUp();
        const allowed = Math.max(limit, ROUND_TRIPS * this.#line.roundTripMs) + queuedMs(body);
        const isHurried = body !== undefined && allowed < PULSE_MS;
        const wait = setTimeout(failed, isHurried ? PULSE_MS : allowed);
        const hurry = () =>
          waits.has(wait) && (mayHurry ??= this.#anyReady(url)).then(() => waits.has(wait) && failed(), String);
        if (isHurried && !isAlive) waits.add(setTimeout(() => void hurry(), allowed));
        waits.add(wait);
        void probes
          .ask(url)
          .then(() => (isAlive = true), failed)
          .finally(() => (clearTimeout(wait), waits.delete(wait)));
      },
      Math.max(pulse, this.#line.roundTripMs),
    );
    const firstPartMs = dueMs === undefined ? ATTEMPT_MS : dueMs + ROUND_TRIPS * this.#line.roundTripMs;
    let overdue = false;
    const late = () => ((overdue = dueMs !== undefined), giveUp());
    let timer = setTimeout(late, firstPartMs + (body?.length ?? 0) / UPLOAD_UNITS_PER_MS);
    const arrived = () => {
      parts++;
      clearTimeout(timer);
      timer = setTimeout(giveUp, ATTEMPT_MS);
    };
    try {
      const request = { method: body === undefined ? "GET" : "POST", headers: this.#headersFor(tries, route), body };
      const response = await this.#fetch(url + tries.addTo(route), {
        ...request,
        redirect: "manual",
        signal: abort.signal,
      });
      const fitter = response.headers.get("retract-elsewhere");
      if (fitter) this.prefer(fitter.split(" "));
      tries.hasMoved ||= Boolean(fitter);
      const answer = read(url, response.status, await textOf(response, arrived));
      const after = response.headers.get("retract-after");
      if (after && !(answer instanceof Lost)) nextAfter.set(answer.reply, after);
      return answer;
    } catch (error) {
      const cause = ((error as Error).cause ?? error) as Error & { code?: string };
      return new Lost(cause.message || String(cause.code), cause.code !== "ECONNREFUSED", overdue);
    } finally {
      this.#options.signal?.removeEventListener("abort", giveUp);
      clearInterval(probing);
      waits.forEach(clearTimeout);
      waits.clear();
      clearTimeout(timer);
    }
  }

  #headersFor({ hasMoved, inDoubt, cutOff, alone, peer }: Tries, route: string): Record<string, string> {
    if (inDoubt && route === "/v1/sweeps") return { ...this.#headers, "retract-resent": "1" };
    if (alone && peer) return { ...this.#headers, "retract-alone-on": peer };
    const stays = this.#options.awaitCatchUp || this.#options.patienceMs === 0 || hasMoved || inDoubt || cutOff.length;
    return stays ? this.#headers : { ...this.#headers, "retract-movable": "1" };
  }

  /** Never sends the token in the clear where it began with TLS. */
  #usable(urls: readonly string[]): string[] {
    const scheme = new URL(this.#urls[0]!).protocol;
    return urls.filter((url) => url.startsWith(scheme));
  }

  #reorder(urls: string[]): void {
    const before = this.#urls;
    this.#urls = [...new Set(urls)];
    if (this.#urls.some((url, at) => url !== before[at])) this.#options.onPeers?.(this.#urls);
  }
}

/** How long a request may hold a health call up on a thin line. Zero for one that is gone before the first is made. */
function queuedMs(body = ""): number {
  const uploadMs = body.length / UPLOAD_UNITS_PER_MS;
  return uploadMs > PULSE_MS ? Math.min(uploadMs, MOST_QUEUED_MS) : 0;
}

function outcome(probe: Promise<unknown>, withinMs: number): Promise<"answered" | "failed" | "late"> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, withinMs, "late");
    void probe
      .then(
        () => resolve("answered"),
        () => resolve("failed"),
      )
      .finally(() => clearTimeout(timer));
  });
}

async function textOf(response: Response, onPart: () => void): Promise<string> {
  const reader = response.body?.getReader();
  const decoder = new TextDecoder();
  let text = "";
  for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
    onPart();
    text += decoder.decode(part.value, { stream: true });
  }
  return text + decoder.decode();
}

function read(url: string, status: number, text: string): { status: number; reply: Reply } | Lost {
  try {
    const reply = JSON.parse(text) as Reply;
    if (isAPeers(status, reply)) return { status, reply };
  } catch {
    // Not a peer's answer, as below.
  }
  const [code, cause] = PROXY_REFUSALS[status] ?? [];
  if (code) return { status, reply: { error: { code, message: `${cause} for a proxy in front of ${url}` } } };
  // A proxy in front of a dead peer answers so.
  if (status >= 500) return new Lost(`status ${status}`, true);
  return new Stranger(url, status);
}

function isAPeers(status: number, reply: Reply): boolean {
  const { error } = reply;
  if (status < 300) return !error && SHAPES.some((shape) => shape.every((field) => field in reply));
  const isFailure = status >= 400 && typeof error?.code === "string" && typeof error.message === "string";
  return isFailure && error.code === (ONLY_CODES[status] ?? error.code);
}

/** How long a peer may rightly wait before it answers a request with these fields. */
function waitOf(...fields: { wait_ms?: unknown }[]): number {
  return Math.max(USUAL_WAIT_MS, ...fields.map(({ wait_ms }) => Number(wait_ms ?? 0)));
}

function route(path: string[], query: Query): string {
  if (path.some((part) => /^\.{0,2}$/.test(part))) throw new TypeError("a name is empty, or only dots");
  const given = Object.entries(query).flatMap(([name, value]) => (value === undefined ? [] : [[name, String(value)]]));
  return `/v1/${path.map(encodeURIComponent).join("/")}${given.length ? "?" : ""}${new URLSearchParams(given).toString()}`;
}

/** JSON has null for an invalid date, and a revert with `since: null` would reach back to the beginning. */
function refuseBadDates(this: Record<string, unknown>, name: string, value: unknown): unknown {
  if (this[name] instanceof Date && value === null) throw new TypeError(`${name} is not a valid date`);
  return value;
}
