import { test } from "vitest";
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
