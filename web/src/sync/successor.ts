// The connection to the next replica, which is made while the one to a peer that is leaving, sick or silent stays open.

import type { PeerMessage } from "../api/live";

export function socketTo(url: string, route: string): WebSocket {
  return new WebSocket(`${url.replace(/^http/, "ws")}/v1${route}`);
}

export function discard(socket: WebSocket): void {
  socket.onopen = socket.onclose = socket.onmessage = null;
  socket.close();
}

/** Joins the pieces of one socket's frames. */
export class Frames {
  private readonly pieces: string[] = [];

  /** Nothing until a frame's last piece. */
  messagesOf(piece: string): PeerMessage[] {
    if (piece.startsWith("+")) return (this.pieces.push(piece.slice(1)), []);
    const frame = this.pieces.splice(0).join("") + piece;
    return frame.split("\n").flatMap((text) => (text ? [JSON.parse(text) as PeerMessage] : []));
  }
}

/** What is the matter with the present peer. */
export type Reason = "leaving" | "sick" | "silent";

interface Steps {
  greet(): void;
  welcomed(messages: PeerMessage[]): void;
  failed(): void;
}

export class Successor {
  readonly socket: WebSocket;
  /** What the old peer has said since the hello. It waits, since the welcome goes on from the version in that. */
  held?: PeerMessage[][];

  /** How long it has had. */
  ticks = 0;

  constructor(
    url: string,
    route: string,
    readonly reason: Reason,
    readonly steps: Steps,
  ) {
    const frames = new Frames();
    this.socket = socketTo(url, route);
    this.socket.onclose = () => steps.failed();
    this.socket.onopen = () => {
      this.held = [];
      steps.greet();
    };
    this.socket.onmessage = ({ data }: MessageEvent<string>) => {
      const messages = frames.messagesOf(data).filter(({ pong }) => !pong);
      if (messages[0]?.welcome) steps.welcomed(messages);
      else if (messages.length) steps.failed();
    };
  }
}
