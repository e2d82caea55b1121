// The editor behind the example in deploy/, with one nginx for each peer. TLS is left to the tests of the clients.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { World } from "./browser";
import { Cluster } from "./cluster";
import { freeAddress } from "../../clients/typescript/test/ports";
import { Provider } from "./provider";

const EXAMPLE = readFileSync(join(import.meta.dirname, "../../deploy/nginx.conf"), "utf8");
const TERMS = "Pay in 30 days.";

const world = World.forEachTest();

/** Restarts each peer behind its nginx, and returns a document. */
async function behindNginx(adjust = (site: string) => site): Promise<string> {
  const { cluster } = world;
  const doc = await cluster.author("Ines").create("Terms", TERMS);
  for (const [index, peer] of cluster.peers.entries()) {
    const [address, file] = [await freeAddress(), `${peer.dir}.conf`];
    const site = EXAMPLE.replace("443 ssl", address)
      .replaceAll(/ssl_cert.*/g, "")
      .replaceAll("127.0.0.1:7400", new URL(peer.url).host);
    const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((use) => `${use}_temp_path ${file}.d;`);
    writeFileSync(
      file,
      `daemon off; master_process off; pid ${file}.pid; events {} http { access_log off; ${folders.join("")}\n${adjust(site)} }`,
    );
    const nginx = spawn("nginx", ["-c", file, "-e", "stderr"], { stdio: "ignore" });
    onTestFinished(() => void nginx.kill("SIGKILL"));
    await once(nginx, "spawn");
    peer.front = `http://${address}/retract`;
    await cluster.kill(index, "SIGTERM");
    await cluster.restart(index);
    await expect
      .poll(() => fetch(`${peer.front}/v1/health`).then((reply) => reply.json()))
      .toMatchObject({ ready: true });
  }
  return doc;
}

test("under a path the editor works, its links keep the path, and it reloads while its peer is down", async () => {
  const doc = await behindNginx();
  const ana = await world.open("Ana", 0, { doc });
  await ana.cached();
  await expect
    .poll(() => ana.page.getByAltText("All documents").evaluate((icon: HTMLImageElement) => icon.naturalWidth))
    .toBeTruthy();
  await ana.button("Share").click();
  expect(await ana.page.locator("dialog input[readonly]").inputValue()).toBe(
    `${world.cluster.peers[0]!.front}/#doc=${doc}`,
  );
  await world.cluster.kill(0);
  await ana.page.reload();
  await ana.place("30");
  await ana.type(" working");
  await world.agreeOn("Pay in 30 working days.", doc, [ana], [1, 2]);
});

test("a lawyer who is in 70 groups signs in through it", async () => {
  await behindNginx();
  const provider = await Provider.for(world.cluster);
  onTestFinished(() => provider.stop());
  provider.accounts["1"]!.groups = Array.from({ length: 70 }, (_, number) => `${number}`.padStart(36, "0"));
  const ana = await world.arrive(0);
  await ana.page.goto(`${world.cluster.peers[0]!.front}/`);
  await (await provider.signIn(ana, "1")).button("Account: Ana Ruiz").waitFor();
});

test.for(["302 /door", "401 'Who are you?'", "200 'Who are you?'"])(
  "a proxy's sign-in (%s) is shown when it has lapsed, and no typing is lost",
  async (answer) => {
    const lapsed = join(world.cluster.dir, "lapsed");
    const door = `location /door { return 200 'Who are you?'; } $& if (-f ${lapsed}) { return ${answer}; }`;
    const doc = await behindNginx((site) => site.replace("location /retract/ {", door));
    const ana = await world.open("Ana", 0, { doc });
    const page = ana.page.url();
    await ana.cached();
    writeFileSync(lapsed, "");
    for (const index of [0, 1, 2]) await world.cluster.kill(index).then(() => world.cluster.restart(index));
    await ana.place("30");
    await ana.type(" working");
    await ana.shows("wants you to sign in");
    await ana.button("Reload").click();
    await ana.shows("Who are you?");
    rmSync(lapsed);
    await ana.page.goto("about:blank");
    await ana.page.goto(page);
    await world.agreeOn("Pay in 30 working days.", doc, [ana]);
  },
);

test("a proxy that passes no WebSockets is named as the cause", async () => {
  await behindNginx((site) => site.replace(/proxy_set_header Upgrade.*/, ""));
  const ana = await world.open("Ana", 0);
  await ana.page.getByRole("link", { name: "Terms" }).click();
  await ana.shows("does not let WebSockets through");
  expect(await ana.page.locator("body").innerText()).not.toContain("No peer");
});

test("K36: two clusters under one host name get only their own tokens, and each keeps its user", async () => {
  const clusters = { one: world.cluster, two: await Cluster.start(3, "1h") };
  onTestFinished(() => clusters.two.stop());
  const seen = { one: new Set<string>(), two: new Set<string>() };
  const proxy = createServer((asked, reply) => {
    const [, name, path] = /^\/(one|two)(?:-b)?(.*)/.exec(asked.url!) ?? [];
    if (name !== "one" && name !== "two") return reply.writeHead(404).end();
    const { method, headers } = asked;
    if (headers.authorization) seen[name].add(headers.authorization.split(" ")[1]!);
    const passed = request(clusters[name].peers[0]!.url + path, { method, headers }, (answer) =>
      answer.pipe(reply.writeHead(answer.statusCode!, answer.headers)),
    );
    asked.pipe(passed.on("error", () => reply.destroy()));
  });
  onTestFinished(() => proxy.close().closeAllConnections());
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const site = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const tokens = { one: clusters.one.token("Ana"), two: clusters.two.token("Ana") };
  clusters.two.peers[1]!.front = `${site}/two-b`;
  await clusters.two.kill(1, "SIGTERM").then(() => clusters.two.restart(1));
  const { client } = clusters.two.author("Ines");
  await expect.poll(async () => JSON.stringify(await client.get("/cluster"))).toContain("/two-b");
  await clusters.one.author("Ines").create("Terms", TERMS);
  await clusters.two.author("Ines").create("Lease", TERMS);
  const tab = await world.open("Ana", 0);
  for (const [address, words] of [
    [`one/#token=${tokens.one}`, "Terms"],
    ["two/", "Sign in to Retract"],
    [`two/#token=${tokens.two}`, "Lease"],
    ["one/", "Terms"],
    ["two/", "Lease"],
  ]) {
    await tab.page.goto(`${site}/${address}`);
    await tab.shows(words!);
  }
  // Another peer of the same cluster needs no sign-in.
  await expect.poll(() => tab.storage()).toContain("/two-b");
  await tab.page.goto(`${site}/two-b/`);
  await tab.shows("Lease");
  expect(seen).toEqual({ one: new Set([tokens.one]), two: new Set([tokens.two]) });
});
