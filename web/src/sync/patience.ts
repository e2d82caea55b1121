// How long a peer that owes an answer may be silent. Any frame shows that it lives, and leaving a peer that is only busy
// adds to its load and to the next one's. The Rust client's `Patience` follows the same rule.

const LEAST_MS = 200;
const MOST_MS = 5000;
/** The limit is this many times the longest silence that a living peer has lately kept. */
const MARGIN = 3;
const PER_RESEND_MS = 20;
const HALF_LIFE_MS = 10_000;

/** Short on a punctual cluster. It grows with the silences that turned out to end, and doubles with each move. */
export class Patience {
  private last = LEAST_MS;
  private setAt = 0;
  /** The limit when nothing has gone wrong. */
  least = LEAST_MS;

  /** No answer can come sooner than a round trip, so the limit starts from that. */
  measured(roundTripMs: number): void {
    this.least = Math.min(MOST_MS, Math.max(LEAST_MS, MARGIN * roundTripMs));
  }

  limit(now: number): number {
    return Math.max(this.least, this.last * 0.5 ** ((now - this.setAt) / HALF_LIFE_MS));
  }

  /** While so many requests are answered but unsaved. A move sends them all again, so a client that has many waits longer. */
  limitHolding(now: number, unsaved: number): number {
    return Math.min(MOST_MS, this.limit(now) + PER_RESEND_MS * Math.max(0, unsaved - 1));
  }

  heard(now: number, silence: number): void {
    this.raise(now, silence * MARGIN);
  }

  /** The peer has said how late it runs. An answer takes it two turns of its loop. */
  expect(now: number, lateMs: number): void {
    this.heard(now, 2 * lateMs);
  }

  /** Returns how long to wait before moving: nothing at first, and then a random time, so that a crowd spreads out. */
  gaveUp(now: number): number {
    const limit = this.limit(now);
    this.raise(now, 2 * limit);
    return ((limit - this.least) / 4) * (0.5 + Math.random());
  }

  private raise(now: number, limit: number): void {
    this.last = Math.min(MOST_MS, Math.max(limit, this.limit(now)));
    this.setAt = now;
  }
}
