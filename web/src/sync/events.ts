// What a session tells its document.

import type { ChangeSet, Text } from "@codemirror/state";
import type { PeerMessage } from "../api/live";
import type { Failure } from "../api/types";
import type { OwnVersion } from "./ahead";
import type { Follow } from "./moves";
import type { UndoStep } from "./outbox";

export interface SessionEvents {
  /** The document can be shown, for the first time. */
  ready(text: Text): void;
  /** To apply to the screen. `own` is for Ctrl-Z and redo, of `step`. `follow` is given if text has moved. */
  changed(changes: ChangeSet, own: boolean, follow?: Follow, step?: UndoStep): void;
  /** Any message, after the session has dealt with it. */
  heard(message: PeerMessage): void;
  /** The outbox or the connection changed. */
  moved(): void;
  /** Calls back once the disk holds nothing older than the outbox as it is now. */
  store(stored: () => void): void;
  /** The screen is about to lose this text, and the cluster may lack the version that it builds on. */
  losing(own: Omit<OwnVersion, "title">): void;
  /** The cluster has no such document. */
  unknown(): void;
  /** This author may no longer read the document. */
  shutOut(obstacle: Obstacle): void;
  withdrawn?(withdrawal: Withdrawal): void;
}

/** An edit that no peer will take, and that is off the screen again. */
export interface Withdrawal {
  why: string;
  /** What it wrote, with all that was typed into that. */
  words: string;
  /** It was a paste, and its cut is undone too. */
  withCut: boolean;
}

/** Why typing cannot go on by itself. `lacking`: the replicas in reach lack changes that it builds on. */
export interface Obstacle extends Failure {
  lacking: boolean;
}
