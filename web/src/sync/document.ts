// An open document: a session joined to the browser's sockets and storage, with its state as signals.

import type { ChangeDesc, ChangeSet } from "@codemirror/state";
import { batch, signal } from "@preact/signals";
import { type Client, path } from "../api/client";
import { digestOf, type PeerMessage } from "../api/live";
import { Link } from "./link";
import { type Obstacle, Session } from "./session";
import { Shelf } from "./shelf";

/** Saving takes milliseconds. A wait longer than this gets a label that says where the typing is. */
const SAVING_MS = 1500;
/** "Saving" stays up this long after the last save, so that the label does not flicker with each key. */
const STEADY_MS = 400;
const VERSION_PATIENCE_MS = 2000;

export type SaveState = "connecting" | "saved" | "saving" | "one-machine" | "unanswered" | "offline" | "stuck";

export class LiveDocument {
  readonly title = signal("");
  readonly authors = signal<string[] | null>(null);
  readonly readOnly = signal(false);
  readonly machine = signal("");
  /** There is a text to show. */
  readonly ready = signal(false);
  readonly state = signal<SaveState>("connecting");
  readonly waiting = signal(0);
  readonly obstacle = signal<Obstacle | undefined>(undefined);
  readonly storageFull = signal(false);
  readonly session: Session;
  readonly route: string;
  readonly onChange = new Set<(changes: ChangeSet, own: boolean) => void>();
  readonly onMessage = new Set<(message: PeerMessage) => void>();
  /** Set once nobody is looking: the document closes itself when all is saved. */
  private leaving = false;
  private closed = false;
  private steadying?: ReturnType<typeof setTimeout>;
  private slow?: { oldest: unknown; timer: ReturnType<typeof setTimeout>; late: boolean };

  /** Carries on from what an earlier tab left. If several did, the rest is sent in the background. */
  static async open(client: Client, author: string, id: string): Promise<LiveDocument> {
    const [own, ...others] = await Shelf.abandoned(author, id);
    for (const shelf of others) new LiveDocument(client, id, shelf).leave();
    return new LiveDocument(client, id, own ?? (await Shelf.fresh(author, id)));
  }

  /** Sends what closed tabs left unsaved, in every document but one. */
  static async sendAbandoned(client: Client, author: string, except?: string): Promise<void> {
    for (const id of Shelf.unsavedDocs(author).filter((id) => id !== except)) {
      for (const shelf of await Shelf.abandoned(author, id)) new LiveDocument(client, id, shelf).leave();
    }
  }

  private constructor(
    readonly client: Client,
    readonly id: string,
    private readonly shelf: Shelf,
  ) {
    this.route = path`/docs/${id}`;
    const copy = shelf.readCopy();
    this.title.value = copy?.title ?? "";
    this.waiting.value = shelf.outbox.waiting;
    this.session = new Session(
      client.token,
      shelf.outbox,
      copy?.text,
      (events) => new Link(client, `${this.route}/live`, events),
      {
        ready: () => (this.ready.value = true),
        changed: (changes, own) => this.onChange.forEach((listener) => listener(changes, own)),
        heard: (message) => this.hear(message),
        moved: () => this.refresh(),
      },
    );
    addEventListener("pagehide", this.putAway);
    addEventListener("beforeunload", this.warn);
  }

  private hear(message: PeerMessage): void {
    const { welcome } = message;
    const attributes = welcome ?? message.attributes;
    if (attributes) [this.title.value, this.authors.value] = [attributes.title, attributes.authors];
    if (welcome) {
      this.readOnly.value = welcome.read_only;
      this.machine.value = welcome.replicas.find((replica) => replica.peer === welcome.peer)?.machine ?? welcome.peer;
    }
    this.onMessage.forEach((listener) => listener(message));
  }

  private store(held: boolean): void {
    const { online, outbox, sent, obstacle } = this.session;
    if (outbox.isEmpty && (online || !sent || obstacle)) return this.shelf.clear();
    this.shelf.write(held);
    if (sent && !(online && held)) this.shelf.writeCopy(this.title.value, sent);
  }

  private readonly putAway = (): void => this.store(false);

  private readonly warn = (event: Event): void => {
    if (this.shelf.full) event.preventDefault();
  };

  private refresh(): void {
    if (this.closed) return;
    const { outbox, obstacle, unreachable } = this.session;
    this.store(true);
    this.timeOldest();
    batch(() => {
      this.showState(this.saveState());
      this.waiting.value = outbox.waiting;
      this.obstacle.value = obstacle;
      this.storageFull.value = this.shelf.full;
    });
    // Typing that cannot be sent now stays in storage, for the next tab that opens the document to show.
    if (this.leaving && (outbox.isEmpty || obstacle || unreachable)) this.close(outbox.isEmpty);
  }

  private showState(state: SaveState): void {
    if (state === "saved" && this.state.peek() === "saving") {
      this.steadying ??= setTimeout(() => (this.state.value = state), STEADY_MS);
      return;
    }
    clearTimeout(this.steadying);
    this.steadying = undefined;
    this.state.value = state;
  }

  private timeOldest(): void {
    const { requests, drafts } = this.session.outbox;
    const oldest = requests[0] ?? drafts[0];
    if (oldest === this.slow?.oldest) return;
    clearTimeout(this.slow?.timer);
    const late = () => {
      this.slow!.late = true;
      this.refresh();
    };
    this.slow = oldest && { oldest, timer: setTimeout(late, SAVING_MS), late: false };
  }

  private saveState(): SaveState {
    const { outbox, obstacle, online, unreachable } = this.session;
    if (obstacle) return "stuck";
    if (!online) return unreachable ? "offline" : "connecting";
    if (outbox.isEmpty) return "saved";
    if (!this.slow?.late) return "saving";
    return outbox.requests[0]?.answered ? "one-machine" : "unanswered";
  }

  /** Gives `use` the way from the text at each version to the screen. False if the screen did not get there in time. */
  async at(versions: string[], use: (ways: ChangeDesc[]) => void): Promise<boolean> {
    const deadline = Date.now() + VERSION_PATIENCE_MS;
    while (Date.now() < deadline && !this.leaving) {
      const ways = versions.map((version) => this.session.since(digestOf(version)));
      if (ways.every((way) => way !== undefined)) {
        use(ways);
        return true;
      }
      await new Promise((resolve) => setTimeout(resolve, 10));
    }
    return false;
  }

  leave(): void {
    this.leaving = true;
    this.session.point(null);
    this.refresh();
  }

  /** `forget` drops whatever is unsaved. */
  close(forget: boolean): void {
    if (forget) this.shelf.clear();
    else this.putAway();
    this.closed = true;
    this.session.close();
    this.shelf.release();
    clearTimeout(this.slow?.timer);
    removeEventListener("pagehide", this.putAway);
    removeEventListener("beforeunload", this.warn);
  }
}
