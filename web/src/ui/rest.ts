// A browser hands over all the frames of a socket that have come before it looks at a click. If each were drawn by itself,
// a stream that outruns the drawing would hold the page until it ends, and nobody could stop its agent.

/** After a drawing the page rests this many times as long. The browser's own painting needs most of that. */
const REST = 8;
const MOST_REST_MS = 250;

/** Draws at once if the page has rested, and else once it has. Whatever a peer's message makes a page draw goes through one. */
export class Rest {
  private timer?: ReturnType<typeof setTimeout>;
  private isOwed = false;

  constructor(private readonly draw: () => unknown) {}

  poke(): void {
    this.isOwed = this.timer !== undefined;
    if (this.isOwed) return;
    const began = performance.now();
    this.draw();
    const restMs = Math.min(REST * (performance.now() - began), MOST_REST_MS);
    if (restMs >= 1) this.timer = setTimeout(() => this.wake(), restMs);
  }

  stop(): void {
    clearTimeout(this.timer);
  }

  private wake(): void {
    this.timer = undefined;
    if (this.isOwed) this.poke();
  }
}
