// An open document: a session joined to the browser's sockets and storage, with its state as signals.

import type { ChangeDesc } from "@codemirror/state";
import { batch, computed, signal } from "@preact/signals";
import { type Client, messageOf, path } from "../api/client";
import { digestOf, type PeerMessage } from "../api/live";
import type { Role } from "../api/types";
import { perTab } from "../storage";
import { warn } from "../ui/notices";
import { Ahead, type OwnVersion } from "./ahead";
import type { Courier } from "./courier";
import { Barrier } from "./barrier";
import { Currency } from "./currency";
import type { Cut } from "./cuts";
import { askToPersist } from "./database";
import type { Obstacle, SessionEvents } from "./events";
import { Link } from "./link";
import { isLate, Safety, type SaveState, SAVING_MS } from "./safety";
import { Screen } from "./screen";
import { Session } from "./session";
import { SharedCut } from "./sharedCut";
import { Shelf } from "./shelf";
import { Withdrawals } from "./withdrawals";

/** "Saving" stays up this long after the last save, so that the label does not flicker with each key. */
const STEADY_MS = 400;
const VERSION_PATIENCE_MS = 2000;
const SENDING_PATIENCE_MS = 10_000;
/** A cut outlives its saving, and so its shelf, until it is pasted. */
const CUT = "retract.cut.v1:";

export class LiveDocument {
  readonly title = signal("");
  readonly role = signal<Role>("own");
  readonly trashed = signal(false);
  readonly readOnly = computed(() => this.role.value === "view" || this.trashed.value);
  /** There is a text to show. */
  readonly ready = signal(false);
  readonly state = signal<SaveState>("connecting");
  /** This tab's unsaved keystrokes. */
  readonly waiting = signal(0);
  /** Those of other tabs, open or closed, that are overdue and have reached no peer. */
  readonly elsewhere = signal(0);
  readonly obstacle = signal<Obstacle | undefined>(undefined);
  readonly storageFailed = signal(false);
  /** It was made from a Word file. That is known once it is `ready`. */
  isWord: boolean;
  private isPlain: boolean;
  /** While it is `ready`. */
  screen?: Screen;
  readonly client: Client;
  readonly route: string;
  readonly session: Session;
  readonly safety: Safety;
  readonly ahead: Ahead;
  readonly currency: Currency;
  readonly withdrawals: Withdrawals;
  readonly sharedCut: SharedCut;
  readonly barrier = new Barrier();
  readonly onChange = new Set<SessionEvents["changed"]>();
  readonly onMessage = new Set<(message: PeerMessage) => void>();
  /** Set once nobody is looking: the document closes itself when all is saved, and no restyling can still be in a race. */
  private leaving = false;
  private closing?: Promise<void>;
  private closedOnline = false;
  private steadying?: ReturnType<typeof setTimeout>;
  private overdue?: ReturnType<typeof setTimeout>;
  private readonly unsubscribe: () => void;

  constructor(
    private readonly courier: Courier,
    readonly id: string,
    private readonly shelf: Shelf,
  ) {
    const client = (this.client = courier.client);
    this.route = path`/docs/${id}`;
    this.title.value = shelf.copy?.title ?? "";
    this.isWord = shelf.copy?.isWord ?? false;
    this.isPlain = shelf.copy?.isPlain ?? false;
    const cut = perTab.read<Cut>(CUT + id);
    shelf.outbox.cut ??= cut;
    this.withdrawals = new Withdrawals(courier.author, id);
    this.safety = new Safety(client, id, courier.author, () => this.refresh());
    this.ahead = new Ahead(client, id, courier.author, () => this.refresh());
    this.currency = new Currency(
      client,
      id,
      () => this.session.online,
      () => this.refresh(),
    );
    this.session = new Session(
      client.token,
      shelf.outbox,
      shelf.copy?.text,
      (events) => new Link(client, `${this.route}/live`, events, this.barrier),
      {
        // A session that has a stored text is ready before it is made.
        ready: () => this.session && this.show(),
        changed: (changes, own, ...more) => {
          const shown = this.screen!.take(changes, own);
          this.onChange.forEach((listener) => listener(shown, own, ...more));
        },
        heard: (message) => this.hear(message),
        moved: () => this.refresh(),
        store: (stored) => void shelf.flush().then(stored),
        losing: (own) => void this.ahead.keep({ title: this.title.peek(), ...own }).then(() => this.ahead.check()),
        unknown: () => void this.ahead.check(),
        withdrawn: (withdrawal) => {
          this.withdrawals.add(withdrawal);
          if (this.leaving)
            warn(`An edit of yours in “${this.title.peek()}” was refused. Open that document to see it.`);
        },
        shutOut: (obstacle) => this.shutOut(obstacle),
      },
      cut?.mark,
    );
    if (this.session.text) this.show();
    this.sharedCut = new SharedCut(this);
    shelf.source = () => this.copy(false);
    shelf.onFailure = () => this.refresh();
    this.unsubscribe = courier.heads.subscribe(() => this.refresh());
    addEventListener("pagehide", this.part);
    addEventListener("beforeunload", this.warn);
  }

  get author(): string {
    return this.courier.author;
  }

  get isMarkdown(): boolean {
    return !this.isWord && !this.isPlain;
  }

  get shelfName(): string {
    return this.shelf.name;
  }

  /** The texts that the cluster lacks, or may come back without. */
  get lastCopies(): OwnVersion[] {
    const { text, outbox } = this.session;
    const shown = this.isCutOff && text && outbox.confirmed;
    const lacking = this.ahead.versions.peek().map(([, own]) => own);
    return shown ? [{ title: this.title.peek(), text: text.toString(), version: shown }, ...lacking] : lacking;
  }

  private get isCutOff(): boolean {
    return !this.session.online && !this.session.obstacle && !this.closedOnline;
  }

  private show(): void {
    this.screen = new Screen(this.session, this.isMarkdown);
    this.ready.value = true;
  }

  private hear(message: PeerMessage): void {
    const { welcome } = message;
    const attributes = welcome ?? message.attributes;
    if (attributes) [this.title.value, this.trashed.value] = [attributes.title, attributes.trashed ?? false];
    if (welcome) {
      this.isWord = welcome.format === "docx";
      this.isPlain = welcome.plain ?? false;
      this.role.value = welcome.role ?? (welcome.read_only ? "view" : "own");
      this.client.acceptStale(this.id, this.session.acceptsStale);
      void this.ahead.check();
    }
    this.safety.hear(message, this.session.version);
    if (welcome) this.currency.welcomed(welcome.replicas);
    const isOutdated = () => this.currency.unheard.peek().length > 0;
    if (message.pong && isOutdated()) this.session.leaveIf(isOutdated);
    if (message.pong) this.refresh();
    if (message.pong) this.withdrawals.load();
    this.onMessage.forEach((listener) => listener(message));
  }

  /** The text can be large, so it is stored only when the connection or the page goes. */
  private copy(going: boolean) {
    const { online, outbox, sent: text } = this.session;
    const wanted = outbox.isEmpty ? this.isCutOff : !online || going;
    return wanted && text ? { title: this.title.peek(), isWord: this.isWord, isPlain: this.isPlain, text } : undefined;
  }

  private readonly part = (): void => {
    this.shelf.source = () => this.copy(true);
    this.shelf.part();
    void this.close();
  };

  private readonly warn = (event: Event): void => {
    if (this.storageFailed.peek()) event.preventDefault();
  };

  private shutOut(obstacle: Obstacle): void {
    this.conceal();
    if (obstacle.code === "unauthorized") this.client.hooks.refused?.(messageOf(obstacle));
    else void this.shelf.flush().then(() => Shelf.dropCopies(this.courier.author, this.id));
  }

  /** Takes the text off the screen and out of memory. Unsaved keys stay, and go out if access returns. */
  conceal(): void {
    this.session.conceal();
    this.ahead.stop();
    this.screen?.races?.stop();
    [this.screen, this.ready.value, this.title.value] = [undefined, false, ""];
  }

  private refresh(): void {
    if (this.closing) return;
    const { session, safety, ahead, shelf } = this;
    const { outbox, obstacle, online, unreachable } = session;
    const others = this.courier.heads
      .peek()
      .filter(({ doc, name, unsaved }) => doc === this.id && name !== shelf.name && unsaved);
    const late = others.map(({ unanswered }) => unanswered).filter(isLate);
    shelf.touch();
    this.sharedCut.tell();
    if (isLate(outbox.unanswered) || (unreachable && !outbox.isEmpty) || ahead.versions.peek().length) askToPersist();
    if (!online) safety.lost();
    else if (safety.isInDoubt) session.askSoon();
    const own = safety.state(session, others, ahead);
    const state = own === "saved" ? (this.currency.doubt ?? own) : own;
    if (state === "saving")
      this.overdue ??= setTimeout(() => ((this.overdue = undefined), this.refresh()), SAVING_MS / 3);
    batch(() => {
      this.showState(state);
      this.waiting.value = outbox.unsaved?.count ?? 0;
      this.elsewhere.value = late.reduce((sum, { count }) => sum + count, 0);
      this.obstacle.value = obstacle;
      this.storageFailed.value = (shelf.failed && !outbox.isEmpty) || ahead.isUnstored;
    });
    const races = this.screen?.races;
    races?.setApart(!["saved", "saving", "damaged", "ahead"].includes(state));
    const isDone = outbox.isEmpty && !ahead.isInDoubt && races?.areOver !== false;
    // Typing that cannot be sent now stays in storage, for the next tab that opens the document to show.
    if (this.leaving && (isDone || obstacle || unreachable)) void this.close();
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

  /** Gives `use` the version that the screen shows, at a moment when a peer has all the typing. */
  async onceSent<T>(use: (version: string) => T | Promise<T>): Promise<T> {
    for (const deadline = Date.now() + SENDING_PATIENCE_MS; Date.now() < deadline;) {
      const { version } = this.session;
      if (version && this.session.since(digestOf(version))?.empty) return use(version);
      await new Promise((resolve) => setTimeout(resolve, 10));
    }
    throw new Error("Nothing was sent, because your typing has not reached a peer yet.");
  }

  /** Gives up on the peer that has this tab's typing, and sends that again as new edits. */
  sendAfresh(): void {
    this.safety.forget();
    this.session.sendAfresh();
  }

  /** Forgets a version of this browser's, once the typing that puts it back is on the disk. */
  async dropVersion(key: string): Promise<void> {
    await this.shelf.flush();
    await this.ahead.discard(key);
  }

  leave(): void {
    this.leaving = true;
    this.session.point(null);
    this.refresh();
  }

  /** `forget` drops whatever is unsaved. */
  close(forget = false): Promise<void> {
    if (this.closing) return this.closing;
    this.closedOnline = this.session.online;
    const [{ outbox }, mark] = [this.session, this.session.history.unpasted];
    if (mark) perTab.write(CUT + this.id, JSON.stringify(outbox.cut?.mark === mark ? outbox.cut : { mark }));
    else perTab.remove(CUT + this.id);
    this.safety.lost();
    this.session.close();
    this.screen?.races?.stop();
    this.safety.stop();
    this.currency.stop();
    this.ahead.stop();
    this.unsubscribe?.();
    clearTimeout(this.overdue);
    return (this.closing = this.shelf.close(forget).then(() => {
      removeEventListener("pagehide", this.part);
      removeEventListener("beforeunload", this.warn);
      this.courier.closed(this);
    }));
  }
}
