// A thin, long line between a browser and its cluster, as a SOCKS proxy. Unlike Chromium's own throttle it also slows
// handshakes, and carries part of a WebSocket frame at a time.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "./cluster";

const PACKET_BYTES = 4096;

export class Line {
  kbitPerS = Infinity;
  roundTripMs = 0;
  private readonly sockets = new Set<Socket>();
  private readonly server = createServer((socket) => void this.serve(socket).catch(() => socket.destroy()));
  /** When each direction has sent all that it was given. */
  private readonly free = { up: 0, down: 0 };

  private constructor(private readonly cluster: Cluster) {}

  static async to(cluster: Cluster): Promise<Line> {
    const line = new Line(cluster);
    await once(line.server.listen(0, "127.0.0.1"), "listening");
    return line;
  }

  get url(): string {
    return `socks5://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  close(): void {
    this.server.close();
    for (const socket of this.sockets) socket.destroy();
  }

  private track(socket: Socket): Socket {
    this.sockets.add(socket.setNoDelay().on("error", () => socket.destroy()));
    return socket;
  }

  /** It leads to the cluster's peers, and nowhere else. */
  private async serve(near: Socket): Promise<void> {
    await once(this.track(near), "data");
    near.write(Buffer.from([5, 0]));
    const [request] = (await once(near, "data")) as [Buffer];
    const port = request.readUInt16BE(request.length - 2);
    if (!this.cluster.peers.some(({ url }) => new URL(url).port === String(port))) throw new Error("not a peer");
    await sleep(this.roundTripMs);
    const far = this.track(connect(port, "127.0.0.1"));
    await once(far, "connect");
    near.write(Buffer.from([5, 0, 0, 1, 0, 0, 0, 0, 0, 0]));
    await Promise.all([this.carry(near, far, "up"), this.carry(far, near, "down")]);
  }

  private async carry(from: Socket, to: Socket, way: "up" | "down"): Promise<void> {
    let arrived: Promise<unknown> = Promise.resolve();
    try {
      for await (const chunk of from as AsyncIterable<Buffer>) {
        // Counted from here, so that timers which ring late on a busy machine do not make the line thinner.
        const read = performance.now();
        for (let at = 0; at < chunk.length && !to.destroyed; at += PACKET_BYTES) {
          const packet = chunk.subarray(at, at + PACKET_BYTES);
          this.free[way] = Math.max(this.free[way], read) + (8 * packet.length) / this.kbitPerS;
          if (this.free[way] > performance.now()) await sleep(this.free[way] - performance.now());
          arrived = Promise.all([arrived, sleep(this.roundTripMs / 2)]).then(() => to.write(packet));
        }
      }
    } finally {
      await arrived;
      to.end();
    }
  }
}
