// A session whose peer is played by the test. It needs fake timers.

import { type ChangeSpec, Text } from "@codemirror/state";
import { vi } from "vitest";
import type { ClientMessage, Patch, PeerMessage } from "../src/api/live";
import type { Code, Splice } from "../src/api/types";
import { changeSet } from "../src/sync/changes";
import type { Follow } from "../src/sync/moves";
import { Outbox } from "../src/sync/outbox";
import { Session } from "../src/sync/session";

export class Script {
  screen = Text.empty;
  readonly sent: ClientMessage[] = [];
  readonly session: Session;
  readonly wire;
  follow?: Follow;
  /** Just after what was typed last. */
  caret = 0;
  readonly kept: [text: string, version: string][] = [];
  /** What the peer gives for a past version. */
  texts: Record<string, string> = {};
  /** If set, the writes that the disk has yet to finish. */
  slowDisk?: (() => void)[];

  constructor(readonly outbox = Object.assign(new Outbox(), { run: "r" }) as Outbox) {
    const nothing = () => undefined;
    this.wire = {
      send: (message: ClientMessage) => this.sent.push(message),
      drop: () => this.session.lost(),
      leaveIf: () => Promise.resolve(),
      settle: nothing,
      pingSoon: nothing,
      close: nothing,
      exhausted: false,
    };
    this.session = new Session("token", outbox, undefined, () => this.wire, {
      ready: (text) => (this.screen = text),
      changed: (changes, _own, follow) => {
        this.screen = changes.apply(this.screen);
        this.follow = follow;
        this.caret = changes.mapPos(this.caret, -1);
      },
      textAt: (version) => Promise.resolve(this.texts[version]!),
      heard: nothing,
      moved: nothing,
      store: (stored) => (this.slowDisk ? this.slowDisk.push(stored) : stored()),
      losing: (...own) => this.kept.push(own),
      unknown: nothing,
      shutOut: nothing,
    });
  }

  /** The last edit that was sent. */
  get edit() {
    return this.sent.findLast((message) => "edit" in message)!.edit;
  }

  hear(...messages: PeerMessage[]): this {
    this.session.received(messages);
    return this;
  }

  welcome(text: string, version: string, peer = "first"): this {
    return this.hear({
      welcome: { text, version, patches: [], title: "", authors: null, replicas: [], peer, read_only: false },
    });
  }

  other(version: string, ...patches: Patch[]): this {
    return this.hear({ change: { version, patches, run: "other", author: "Ben" } });
  }

  answer(id: string, version: string, ...patches: Splice[]): this {
    return this.hear({ change: { n: this.edit.n, id, version, patches, run: "r", author: "Ana" } });
  }

  refuse(code: Code): this {
    return this.hear({ error: { n: this.edit.n, code, message: code } });
  }

  openRun(run: string): this {
    const { n } = this.sent.findLast((message) => "open" in message)!.open;
    return this.hear({ opened: { n, run } }, { saved: { n } });
  }

  /** The typist stops for long enough that others' edits show. */
  pause(): this {
    vi.advanceTimersByTime(1000);
    return this;
  }

  type(from: number, insert: string, alone = false): Promise<void> {
    return this.change({ from, insert }, alone);
  }

  async change(spec: ChangeSpec, alone: boolean, cut = false): Promise<void> {
    const changes = changeSet(spec, this.screen.length);
    this.screen = changes.apply(this.screen);
    changes.iterChangedRanges((_from, _to, _start, end) => (this.caret = end));
    this.session.type(changes, alone, cut);
    await Promise.resolve();
  }
}

/** Ana makes an edit and presses Ctrl-Z. Before its answer she types, and a colleague's change is held back. */
export async function typeBehindUndo(edit: Required<Splice>, keys: Splice, theirs: Splice, undo: Splice) {
  const script = new Script().welcome("cap $10 in all, net", "v0");
  await script.change({ from: edit.at, to: edit.at + edit.delete, insert: edit.insert }, false);
  script.answer("c1", "v1", edit).session.undo(false);
  await Promise.resolve();
  await script.type(keys.at, keys.insert!);
  const change = { n: script.edit.n + 1, id: "c2", version: "v3", patches: [undo], run: "r", author: "Ana" };
  return script.other("v2", theirs).hear({ change });
}
