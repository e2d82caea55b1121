import { cpSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import type { ClusterStatus } from "../src/api/types";
import { World } from "./browser";
import { CONTRACT } from "./contract";

const world = World.forEachTest({ grace: "3s" });

test("the operator sees a dead machine's documents lack copies until another is added", async () => {
  await world.agreeOn(CONTRACT, await world.cluster.author("Ines").create("Hire", CONTRACT), []);
  const olga = await world.open("Olga", 0, { page: "cluster" });
  await olga.shows("Everything is safe");
  world.cluster.signal(2, "SIGKILL");
  await olga.shows("1 peer is down and 1 document is short of copies");
  await olga.shows(/Hire\s+2 of 3/, "[aria-label='Documents at risk']");
  await world.cluster.addMachine();
  await olga.shows(/Short of copies\s+0/, ".figures");
});

test("a copied machine is named, with what to do about it", async () => {
  const { cluster } = world;
  await cluster.kill(2);
  cpSync(cluster.peers[2]!.dir, join(cluster.dir, "clone"), { recursive: true });
  await cluster.restart(2);
  const olga = await world.open("Olga", 0, { page: "cluster" });
  await olga.shows("Everything is safe");
  await cluster.addMachine("clone");
  await olga.shows(/1 machine runs under another's identity[^]*clone at \S+ is a copy of machine2[^]*an empty folder/);
});

test("a peer that is cut off says that the page is only its own view", async () => {
  const olga = await world.open("Olga", 0, { page: "cluster" });
  await olga.shows("Everything is safe");
  for (const peer of [1, 2]) world.cluster.signal(peer, "SIGKILL");
  await olga.shows("This is the view from machine0, which reaches no other machine");
  await world.cluster.restart(1);
  await olga.shows(/^(?![^]*view from)[^]*1 peer is down/);
});

test("a peer that cannot read what a later release wrote is told to upgrade", async () => {
  const olga = await world.open("Olga", 0, { page: "cluster" });
  // No later release exists, so the real reply is given that figure.
  await olga.page.evaluate(() => {
    const send = fetch.bind(window);
    window.fetch = async (url, request) => {
      if (!(url as string).endsWith("/cluster")) return send(url, request);
      const status = (await (await send(url, request)).json()) as ClusterStatus;
      status.peers[1]!.unreadable = 2;
      return Response.json({ ...status, safe: false });
    };
  });
  await olga.shows(/1 peer needs an upgrade[^]*machine1[^]*Cannot read 2 documents that a later release wrote/);
});

test("a laptop that has missed an upgrade is named, says so to its owner, and syncs her typing after its own", async () => {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Terms", "Pay in 30 days.");
  const token = await cluster.addLaptop("Ana", doc);
  const upgrade = async (peer: number) => {
    await cluster.kill(peer, "SIGTERM");
    cluster.peers[peer]!.level = "255";
    await cluster.restart(peer);
  };
  const ana = await world.open("Ana", 3, { doc, token });
  for (const server of [0, 1, 2]) await upgrade(server);
  const operator = await world.open("Olu", 0, { page: "cluster" });
  await operator.shows(/too old for the cluster[^]*The format level is 255/);
  const health = () => fetch(`${cluster.peers[3]!.url}/v1/health`).then((reply) => reply.json());
  await expect.poll(health).toMatchObject({ reason: "outdated" });
  // With a server in reach, her editor would go there.
  for (const server of [0, 1, 2]) await cluster.kill(server);
  await ana.page.reload();
  await ana.shows("Retract on laptop is too old for the cluster");
  await ana.place("30");
  await ana.type(" working");
  await ana.shows("Only on one machine");
  await ana.page.close();
  for (const server of [0, 1, 2]) await cluster.restart(server);
  await upgrade(3);
  await world.agreeOn("Pay in 30 working days.", doc, []);
});
