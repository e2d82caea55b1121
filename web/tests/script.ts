// A session whose peer is played by the test. It needs fake timers.

import { type ChangeSpec, Text } from "@codemirror/state";
import { vi } from "vitest";
import type { Change, ClientMessage, Edit, Patch, PeerMessage } from "../src/api/live";
import type { Code, Splice } from "../src/api/types";
import { changeSet } from "../src/sync/changes";
import { type Follow, toPatches } from "../src/sync/moves";
import { Outbox } from "../src/sync/outbox";
import { Session } from "../src/sync/session";
import { between, patched, type Slot, slotsOf, spelt } from "./slots";

type Sent = { n: number; base: string; splices?: Edit[] };

export class Script {
  /** Those that the peer has asked for. */
  readonly waitsMs: number[] = [];
  screen = Text.empty;
  readonly sent: ClientMessage[] = [];
  readonly session: Session;
  readonly wire;
  follow?: Follow;
  /** Just after what was typed last. */
  caret = 0;
  readonly kept: [text: string, version: string][] = [];
  /** The peer's text, and that of each version which it has named. */
  private present: Slot[] = [];
  private readonly versions = new Map<string, Slot[]>();
  /** If set, the writes that the disk has yet to finish. */
  slowDisk?: (() => void)[];

  constructor(readonly outbox = Object.assign(new Outbox(), { run: "r" }) as Outbox) {
    const nothing = () => undefined;
    this.wire = {
      send: (message: ClientMessage) => this.sent.push(message),
      drop: () => this.session.lost(),
      comeBack: (afterMs: number) => (this.waitsMs.push(afterMs), this.session.lost()),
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
      heard: nothing,
      moved: nothing,
      store: (stored) => (this.slowDisk ? this.slowDisk.push(stored) : stored()),
      losing: ({ text, version }) => this.kept.push([text, version]),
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

  /** `away` are the machines that the peer has not heard. */
  welcome(text: string, version: string, peer = "first", away: string[] = []): this {
    const replicas = away.map((machine) => ({ peer: machine, machine, url: "", in_touch: false }));
    this.versions.set(version, (this.present = this.versions.get(version) ?? slotsOf(text)));
    return this.hear({
      welcome: { text, version, patches: [], title: "", authors: null, replicas, peer, read_only: false },
    });
  }

  other(version: string, ...patches: Patch[]): this {
    this.versions.set(version, (this.present = patched(this.present, patches)));
    return this.hear({ change: { version, patches, run: "other", author: "Ben" } });
  }

  answer(id: string, version: string, ...patches: Patch[]): this {
    return this.answerWith({}, id, version, ...patches);
  }

  /** Answers the last request, or the one numbered `n`. Unless it is given, `rest` follows from where its keys went. */
  answerWith(given: Pick<Change, "n" | "own" | "rest">, id: string, version: string, ...patches: Patch[]): this {
    const all = this.sent.flatMap(
      (sent) => ("edit" in sent ? [sent.edit] : "undo" in sent ? [sent.undo] : []) as Sent[],
    );
    const { n, base, splices = [] } = all.findLast((sent) => sent.n === (given.n ?? sent.n))!;
    const seen = this.versions.get(base);
    const own = this.versions.get(id) ?? (seen && patched(seen, given.own ?? toPatches(splices)));
    const written = own?.filter((slot) => !seen?.includes(slot)) ?? [];
    const supply = (text: string) => (spelt(written).startsWith(text) ? written.splice(0, text.length) : slotsOf(text));
    this.versions.set(version, (this.present = patched(this.present, patches, supply)));
    if (own) this.versions.set(id, own);
    const rest = given.rest ?? (own && between(own, this.present));
    return this.hear({
      change: { ...given, n, id, version, patches, rest, rest_omitted: !rest, run: "r", author: "Ana" },
    });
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
    this.session.type(changes, { alone, isCut: cut });
    await Promise.resolve();
  }
}

const TERMS = "cap $10 in all,\nnet";

/** Ana makes an edit and presses Ctrl-Z. Before its answer she types, and a colleague's change is held back. */
export async function typeBehindUndo(edit: Required<Splice>, keys: Splice, theirs: Splice, undo: Splice) {
  const script = new Script().welcome(TERMS, "v0");
  await script.change({ from: edit.at, to: edit.at + edit.delete, insert: edit.insert }, false);
  script.answer("c1", "v1", edit).session.undo(false);
  await Promise.resolve();
  await script.type(keys.at, keys.insert!);
  const own = [{ at: edit.at, delete: edit.insert.length, insert: TERMS.slice(edit.at, edit.at + edit.delete) }];
  return script.other("v2", theirs).answerWith({ own }, "c2", "v3", undo);
}
