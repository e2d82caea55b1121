import { expect, test } from "vitest";
import { Tab, World } from "./browser";
import { CONTRACT } from "./contract";

const world = World.forEachTest();
const create = (text = CONTRACT) => world.cluster.author("Ines").create("Hire", text);

test.for(["SIGKILL", "SIGSTOP"] as const)("typing goes on at another replica after a %s mid-word", async (signal) => {
  const doc = await create();
  const tabs = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc })]);
  const [ana, ben] = tabs;
  await Promise.all([ana.place("by noon"), ben.place("written notice")]);
  await ana.type(" notwith");
  await ana.saved();
  const typing = Promise.all([ana.type("standing 天気 🌧 or strikes", 15), ben.type(" by recorded post", 15)]);
  await expect.poll(() => ana.text(), { interval: 1 }).toContain("notwithst");
  world.cluster.signal(0, signal);
  await typing;
  const text = CONTRACT.replace("noon", "noon notwithstanding 天気 🌧 or strikes").replace(
    "written notice",
    "$& by recorded post",
  );
  try {
    await world.agreeOn(text, doc, tabs, [1, 2]);
    await ana.saved();
  } finally {
    if (signal === "SIGSTOP") world.cluster.signal(0, "SIGCONT");
  }
  // The peer comes back with its own copy of the last keystrokes, which must not show twice.
  if (signal === "SIGKILL") await world.cluster.restart(0);
  await world.agreeOn(text, doc, tabs);
});

test("while every peer is restarted in turn, a typist is never without a socket", async () => {
  const doc = await create();
  const tabs = await Promise.all([world.open("Ana", 0, { doc }), world.open("Ben", 1, { doc })]);
  const [ana, ben] = tabs;
  const sockets: string[] = [];
  ana.page.on("websocket", (socket) => {
    socket.on("framereceived", ({ payload }) => String(payload).includes('{"welcome"') && sockets.push("welcomed"));
    socket.on("close", () => sockets.push("closed"));
  });
  await ana.page.reload();
  await Promise.all([ana.place("by noon"), ben.place("written notice")]);
  const [hers, his] = [" or when the rain stops", " by recorded post"];
  for (const peer of [0, 1, 2]) {
    // The others' heartbeats have to say that they have caught up.
    await ana.page.waitForTimeout(4000);
    await Promise.all([ana.type(hers, 15), ben.type(his, 15), world.cluster.kill(peer, "SIGTERM")]);
    await world.cluster.restart(peer);
  }
  await world.agreeOn(
    CONTRACT.replace("noon", `$&${hers.repeat(3)}`).replace("written notice", `$&${his.repeat(3)}`),
    doc,
    tabs,
  );
  expect(sockets.join(" ")).toMatch(/^welcomed( welcomed closed){2,}$/);
  await expect.poll(() => ana.page.locator(".save-state").getAttribute("title")).toBe("Connected to machine0.");
});

test("typing on a train survives a reload and merges with what the office did", async () => {
  const doc = await create();
  const [ana, ben] = await Promise.all([world.open("Ana", 0, { doc }, true), world.open("Ben", 1, { doc })]);
  await ana.cached();
  await ana.network.setDown(true);
  await ana.place("by noon");
  await ana.type(" sharp");
  await ana.place("Wales");
  await ana.page.keyboard.insertText(" or Mars");
  await ana.press("Control+z");
  await ana.shows("Offline, 6 edits waiting", ".save-state");
  await ben.place("The Owner will deliver");
  await ben.type(" and unload");
  await ben.saved();

  await ana.page.reload();
  await ana.shows("Offline, 6 edits waiting", ".save-state");
  await ana.place("noon sharp");
  await ana.type("ish");
  world.cluster.signal(0, "SIGKILL");
  await ana.network.setDown(false);
  await world.agreeOn(
    CONTRACT.replace("deliver the", "deliver and unload the").replace("noon", "noon sharpish"),
    doc,
    [ana, ben],
    [1, 2],
  );
  await ana.saved();
  await expect.poll(() => ana.records()).toEqual([]);
  expect(await ana.storage()).not.toMatch(/sharp|Hirer/);
});

test("what a closed tab left unsent goes out when the browser next opens the editor", async () => {
  const doc = await create("One.");
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.network.setDown(true);
  await ana.place("One.");
  await ana.type(" Two.");
  const home = new Tab(await ana.page.context().newPage());
  await ana.page.close();
  await ana.page.context().setOffline(false);
  await home.page.context().routeWebSocket(/\/live$/, (socket) => socket.connectToServer());
  await home.page.goto(world.cluster.peers[0]!.url);
  await world.agreeOn("One. Two.", doc, []);
});

/** Ana adds a sentence on the one peer that is left. */
async function typeOnLonePeer(): Promise<{ doc: string; ana: Tab }> {
  const doc = await create("One.");
  const ana = await world.open("Ana", 0, { doc });
  await world.agreeOn("One.", doc, [ana]);
  for (const peer of [1, 2]) world.cluster.signal(peer, "SIGKILL");
  await ana.place("One.");
  await ana.type(" Two.");
  await ana.shows("Only on one machine", ".save-state");
  return { doc, ana };
}

test("a peer that is alone says so, and the typing is saved once another is back", async () => {
  const { doc, ana } = await typeOnLonePeer();
  await world.cluster.restart(1);
  await ana.saved();
  await world.agreeOn("One. Two.", doc, [ana], [0, 1]);
});

test.for([0, 1])("typing that only a dead peer has waits until it is sent afresh (%i reloads)", async (reloads) => {
  const { doc, ana } = await typeOnLonePeer();
  await ana.cached();
  world.cluster.signal(0, "SIGKILL");
  await ana.type(" Three.");
  if (reloads) await ana.page.reload();
  await Promise.all([1, 2].map((peer) => world.cluster.restart(peer)));
  await ana.shows("only an unreachable machine has", ".banner");
  expect(await ana.text()).toBe("One. Two. Three.");
  await ana.button("Send as new edits").click();
  await world.agreeOn("One. Two. Three.", doc, [ana], [1, 2]);
  await ana.saved();
});

test("without locks, as over plain HTTP, a second tab leaves the first's typing alone and a reload keeps it", async () => {
  const doc = await create("One.");
  const ana = await world.open("Ana", 0, { doc }, true);
  await ana.page.context().addInitScript(() => Object.defineProperty(navigator, "locks", { value: undefined }));
  await ana.cached();
  await ana.page.reload();
  await ana.place("One.");
  await ana.network.setDown(true);
  await ana.type(" Two.");
  const second = new Tab(await ana.page.context().newPage());
  await second.page.goto(ana.page.url());
  await second.shows("No peer can be reached");
  await ana.page.reload();
  await ana.place("One. Two.");
  await ana.type(" Three.");
  await ana.network.setDown(false);
  await world.agreeOn("One. Two. Three.", doc, [ana, second]);
});

test("a revert that is clicked on a cut-off peer is saved on the others", async () => {
  const { cluster } = world;
  const sever = await cluster.addSeverable();
  const body = { title: "Terms", text: "1. Term. One year.\n", replicas: 4 };
  const doc = (await cluster.author("Ines").client.write<{ id: string }>("/docs", body)).id;
  const run = await cluster.author("bot", "agent").rewrite(doc, "Extend", [["One year", "Two years"]]);
  await world.agreeOn("1. Term. Two years.\n", doc, []);
  const ana = await world.open("Ana", 3, { doc, run });
  await ana.button(/^Take back 1/).waitFor();
  await sever();
  await ana.button(/^Take back 1/).click();
  await ana.shows("Took back");
  await world.agreeOn(body.text, doc, [ana], [0, 1, 2]);
});
