// Ports below those that the system hands out, so that each stays free while its peer is dead.

import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect } from "node:net";

const [HOST, FIRST, END, BLOCK] = ["127.0.0.1", 20_000, 32_000, 100];
let claimed: number[] = [];

/** A process owns a block while it holds the UDP port of its first number. The tests in Rust do the same. */
async function claimBlock(): Promise<number[]> {
  for (let first = FIRST; first < END; first += BLOCK) {
    const claim = createSocket("udp4").unref();
    try {
      await once(claim.bind(first, HOST), "listening");
      return Array.from({ length: BLOCK }, (_, index) => first + index);
    } catch {
      claim.close();
    }
  }
  throw new Error("No block of ports is free.");
}

async function isTaken(port: number): Promise<boolean> {
  const socket = connect(port, HOST);
  const connected = once(socket, "connect").then(Boolean, () => false);
  return connected.finally(() => socket.destroy());
}

/** The first of so many free ports in a row. */
export async function freePorts(count: number): Promise<number> {
  for (;;) {
    if (claimed.length < count) claimed = await claimBlock();
    const ports = claimed.splice(0, count);
    if (!(await Promise.all(ports.map(isTaken))).includes(true)) return ports[0]!;
  }
}

export async function freeAddress(): Promise<string> {
  return `${HOST}:${await freePorts(1)}`;
}
