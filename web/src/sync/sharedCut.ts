// A browser's tabs have one clipboard, so they tell each other of the last cut in a document, and of its paste.

import { randomId } from "../api/client";
import type { Doc } from "../api/types";
import { local, perTab } from "../storage";
import type { Cut } from "./cuts";
import { prefixOf } from "./database";
import type { LiveDocument } from "./document";

export const SHARED_CUT = "retract.sharedCut.v1:";
const TAB = "retract.tab.v1";
const PATIENCE_MS = 15_000;
const LOOK_MS = 50;

interface Shared extends Cut {
  /** The tab that last cut it, or took back its paste. */
  tab: string;
  /** It has been pasted or undone. */
  isSpent?: boolean;
}

export class SharedCut {
  private readonly key: string;
  private readonly tab = perTab.text(TAB) ?? randomId();
  private told: Partial<Cut>;

  constructor(private readonly doc: LiveDocument) {
    this.key = SHARED_CUT + prefixOf(doc.author, doc.id);
    this.told = { mark: doc.session.history.unpasted, id: doc.session.outbox.lastCut?.id };
    perTab.write(TAB, this.tab);
  }

  private get stored(): Shared | undefined {
    return local.read<Shared>(this.key);
  }

  private store(shared: Shared): void {
    if (!local.write(this.key, JSON.stringify(shared))) local.remove(this.key);
  }

  /** Passes on what this tab has done since it was last called. */
  tell(): void {
    const [{ history, outbox }, { told, tab }] = [this.doc.session, this];
    const [mark, cut] = [history.unpasted, outbox.lastCut];
    if (mark === told.mark && cut?.id === told.id) return;
    this.told = { mark, id: cut?.id };
    const { stored } = this;
    if (mark && (mark !== told.mark || !cut)) this.store({ ...(cut?.mark === mark && cut), mark, tab });
    else if (!mark && stored && stored.mark === told.mark) this.store({ ...stored, isSpent: true });
    else if (stored && stored.mark === cut?.mark && !stored.id) this.store({ ...stored, id: cut.id, parts: cut.parts });
  }

  /** Marks the cut that a paste would move, and says whether this tab has yet to `take` it. */
  get unpasted(): { mark: string; isAnothers: boolean } | undefined {
    const [own, { stored }] = [this.doc.session.history.unpasted, this];
    const mark = stored ? !stored.isSpent && stored.mark : own;
    return mark ? { mark, isAnothers: mark !== own || (stored?.tab ?? this.tab) !== this.tab } : undefined;
  }

  /** Makes another tab's cut this one's, once the screen shows it. False if it does not come. */
  async take(mark: string, patienceMs = PATIENCE_MS): Promise<boolean> {
    const { client, route, session } = this.doc;
    const { outbox } = session;
    for (const deadline = performance.now() + patienceMs; performance.now() < deadline && !session.unreachable;) {
      if (this.unpasted?.mark !== mark || !this.unpasted.isAnothers) return true;
      const { id, parts } = this.stored ?? {};
      const reply = id && (await client.get<Doc>(route, { brief: true, after: id }).catch(() => undefined));
      const isShown = reply && (await this.doc.at([reply.version], () => {}));
      // A paste that waits in the outbox may still need this tab's own cut.
      const { cut, part, body = {} } = outbox.flight ?? {};
      const isBusy = cut !== undefined || part !== undefined || "cut" in body;
      const isFree = !isBusy && !outbox.typing.some(({ cut, pastes }) => cut ?? pastes);
      if (isShown && isFree && this.stored?.id === id && this.unpasted) {
        outbox.cut = { mark, id, parts };
        session.history.adopt(mark);
        this.told = { mark, id };
        this.store({ ...outbox.cut, tab: this.tab });
        return true;
      }
      await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
    }
    return false;
  }
}
