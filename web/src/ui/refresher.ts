import { signal } from "@preact/signals";

const BUSY_MS = 200;

/** Reloads something when it may have changed: one load at a time, with a gap between, and again if one fails. */
export class Refresher {
  /** An urgent load has yet to end. */
  readonly isAwaited = signal(false);
  /** The first has ended, well or badly. */
  readonly hasTried = signal(false);
  private wanted = false;
  private urgent = false;
  private loading = false;
  private stopped = false;
  private gap?: ReturnType<typeof setTimeout>;

  /** `load` gives false if what it fetched could not be used. A load that is not urgent waits while `busy`. */
  constructor(
    private readonly gapMs: number,
    private readonly load: () => Promise<boolean | void>,
    private readonly busy: () => boolean = () => false,
  ) {}

  /** `urgent` skips the gap, for when the user is waiting. */
  poke(urgent = false): void {
    this.wanted = true;
    this.urgent ||= urgent;
    if (urgent) this.isAwaited.value = true;
    if (!this.loading && (this.urgent || !this.gap)) void this.run();
  }

  stop(): void {
    this.stopped = true;
    clearTimeout(this.gap);
  }

  private async run(): Promise<void> {
    clearTimeout(this.gap);
    this.gap = undefined;
    if (!this.wanted || this.stopped) return;
    if (!this.urgent && this.busy()) return void (this.gap = setTimeout(() => void this.run(), BUSY_MS));
    this.wanted = this.urgent = false;
    this.loading = true;
    // A tab that nobody is looking at should cost the peers nothing, so it waits as after a failure.
    const failed = document.hidden || (await this.load().catch(() => false)) === false;
    this.loading = false;
    [this.isAwaited.value, this.hasTried.value] = [this.urgent, true];
    this.wanted ||= failed;
    this.gap = setTimeout(() => void this.run(), this.urgent ? 0 : Math.max(this.gapMs, failed ? 1500 : 0));
  }
}
