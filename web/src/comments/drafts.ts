// Comments that are being typed. Like unsaved keys, they are kept in the browser until a peer has them.

import type { Text } from "@codemirror/state";
import { find, type Place, placeOf } from "../editor/bookmark";
import type { Stretch } from "../editor/markup/read";
import { local } from "../storage";
import { prefixOf } from "../sync/database";

const KEY = "retract.draft.v1:";

export interface Draft {
  text: string;
  shared: boolean;
  /** The request that it last went out as, which a peer may have taken. Sent again, that takes effect once. */
  sent?: { route: string; body: { text: string; shared: boolean }; key: string };
}

interface Stored extends Draft {
  from: Place;
  to: Place;
}

/** By thread. */
export class Drafts extends Map<string, Draft> {
  private readonly prefix: string;

  constructor(author: string, doc: string) {
    super();
    this.prefix = KEY + prefixOf(author, doc);
  }

  /** Returns where their words are in `text`. */
  load(text: Text): Map<string, Stretch> {
    const places = new Map<string, Stretch>();
    for (const key of local.keys(this.prefix)) {
      const [id, { from, to, ...draft }] = [key.slice(this.prefix.length), local.read<Stored>(key)!];
      const [start, end] = [find(text, from), find(text, to)];
      const isThere = end - start === to[0] - from[0] && placeOf(text, end)[1] === to[1];
      this.set(id, draft);
      places.set(id, { from: start, to: isThere ? end : start });
    }
    return places;
  }

  store(id: string, text: Text, { from, to }: Stretch): void {
    const stored: Stored = { ...this.get(id)!, from: placeOf(text, from), to: placeOf(text, to) };
    local.write(this.prefix + id, JSON.stringify(stored));
  }

  /** Not so once another tab has sent it. */
  isStored(id: string): boolean {
    return local.text(this.prefix + id) !== undefined;
  }

  /** The draft that another tab has sent or cancelled, unless it reads otherwise here. */
  endedBy({ key, oldValue, newValue }: StorageEvent): string | undefined {
    if (!key?.startsWith(this.prefix) || newValue || !oldValue) return undefined;
    const id = key.slice(this.prefix.length);
    return (JSON.parse(oldValue) as Stored).text === this.get(id)?.text ? id : undefined;
  }

  override delete(id: string): boolean {
    local.remove(this.prefix + id);
    return super.delete(id);
  }
}
