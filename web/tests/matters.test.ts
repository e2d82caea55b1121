// Matters, walls, the trash and one's own agents, as people use them.

import { expect, test } from "vitest";
import { Client } from "../src/api/client";
import type { DocList } from "../src/api/types";
import { type Tab, World } from "./browser";
import { inspect } from "./inspect";

const world = World.forEachTest();

async function submit(tab: Tab, action: string): Promise<void> {
  await tab.page.locator("dialog").getByRole("button", { name: action, exact: true }).click();
  await tab.page.locator("dialog").waitFor({ state: "detached" });
}

test("an owner on a slow line makes a matter and names its members, and an admin's wall shuts a colleague's tab", async () => {
  const [[ana], ben] = await Promise.all([world.openAfar("Ana Ruiz", { roundTripMs: 200 }), world.open("Ben Okri", 1)]);
  await ana.button("New matter").click();
  await ana.page.getByLabel("Name").fill("Project <Heron>");
  await ana.page.getByLabel(/^Client/).fill("Acme");
  await submit(ana, "Create");
  await ana.button("Add a member").click();
  await ana.page.getByLabel(/^A name/).fill("Ben Okri");
  await ana.page.getByRole("radio", { name: /^Viewer/ }).check();
  await inspect(ana, "member");
  await submit(ana, "Save");
  await ana.shows(/Ben Okri\s+Viewer/);
  const matter = /matter=(\w+)/.exec(ana.page.url())![1]!;
  await ana.button("New document").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Term sheet");
  await ana.press("Enter");
  await ana.saved();
  await ana.type("Pay.");

  await ben.page.reload();
  await ben.shows(/Project <Heron>\s+Acme[^]*Term sheet/);
  await inspect(ben, "home-matters");
  await ben.page.getByRole("link", { name: /Term sheet/ }).click();
  await ben.shows(/Read only[^]*Pay\./);
  await ana.page.goBack();
  await ana.button("Change Ben Okri").click();
  await ana.page.getByRole("radio", { name: /^Editor/ }).check();
  await submit(ana, "Save");
  await ben.page.reload();
  await ben.saved();
  expect(await ben.button("Share").count()).toBe(0);

  const ida = await world.arrive(2, { token: world.cluster.token("Ida", "admin"), matter });
  await ida.button("Wall someone off").click();
  await ida.page.getByLabel("Name").fill("ben okri");
  await ida.page.getByLabel(/^Reason/).fill("Acted for the seller");
  await submit(ida, "Wall off");
  await ida.shows(/ben okri\s+Acted for the seller/);
  await ida.page.getByText("History of members and walls").click();
  await inspect(ida, "matter");
  await ben.shows("restricted to other authors");
  await ben.page.goto(`${world.cluster.peers[1]!.url}/#matter=${matter}`);
  await ben.shows("This matter is closed to you");
  await ida.button("Lift the wall against ben okri").click();
  await submit(ida, "Lift");
  await ben.page.reload();
  await ben.shows("Term sheet");
});

test("an import asks for a matter, and a document moves to another, into the trash and out again", async () => {
  const { client } = world.cluster.author("Ana Ruiz");
  const make = async (name: string) => (await client.write<{ matter: string }>("/matters", { name })).matter;
  const [lease, loan] = [await make("Lease"), await make("Loan")];
  const titles = async (matter: string) =>
    (await client.get<DocList>("/docs", { matter })).docs.map(({ title }) => title);
  const ana = await world.open("Ana Ruiz", 0);
  await ana.page
    .locator("input[type=file]")
    .setInputFiles({ name: "Deed.md", mimeType: "text/markdown", buffer: Buffer.from("Pay.") });
  await ana.page.getByLabel("Matter", { exact: false }).and(ana.page.locator("select")).selectOption("Lease");
  await inspect(ana, "import-matter");
  await submit(ana, "Import");
  await ana.saved();
  expect(await titles(lease)).toEqual(["Deed"]);
  const sibling = await ana.sibling();
  await sibling.saved();

  await ana.button("More").click();
  await ana.button("Move to a matter").click();
  await ana.page.locator("dialog select").selectOption("Loan");
  await submit(ana, "Move");
  expect([await titles(lease), await titles(loan)]).toEqual([[], ["Deed"]]);
  await ana.button("More").click();
  await ana.button("Move to the trash").click();
  await sibling.shows(/Read only[^]*is in the trash/);
  await inspect(sibling, "trashed");
  await ana.goHome();
  await ana.shows("No documents yet");
  await ana.page.getByRole("link", { name: "Trash" }).click();
  await ana.button("Actions for Deed").click();
  await ana.button("Take out of the trash").click();
  await ana.shows("The trash is empty");
  await sibling.saved();
  await sibling.place("Pay");
  await sibling.type(" now");
  await sibling.saved();
  expect(await client.get(`/docs/${/doc=(\w+)/.exec(sibling.page.url())![1]}`)).toMatchObject({ text: "Pay now." });
});

test("a lawyer connects her own agent with the entry that she is shown, and revokes it", async () => {
  const ana = await world.open("Ana Ruiz", 0);
  await ana.button(/^Account/).click();
  await ana.button("Your agents").click();
  await ana.button("Connect an agent").click();
  await ana.page.getByLabel("The agent's name").fill("Claude");
  await ana.button("Make its token").click();
  const entry = await ana.page.getByLabel(/^MCP entry/).inputValue();
  await inspect(ana, "agent-token");
  const { url, headers } = (JSON.parse(entry) as { mcpServers: { retract: { url: string; headers: object } } })
    .mcpServers.retract;
  const body = JSON.stringify({
    jsonrpc: "2.0",
    id: 1,
    method: "tools/call",
    params: { name: "list_documents", arguments: {} },
  });
  const usual = { "content-type": "application/json", accept: "application/json, text/event-stream" };
  const call = () =>
    fetch(url, { method: "POST", headers: { ...headers, ...usual }, body }).then(({ status }) => status);
  expect(await call()).toBe(200);
  const token = await ana.page.getByLabel("The token alone").inputValue();
  expect(await new Client(token, [world.cluster.peers[1]!.url]).get("/me")).toMatchObject({
    author: "Claude (for Ana Ruiz)",
  });
  await ana.button("Close").click();
  await ana.button("Revoke Claude (for Ana Ruiz)").click();
  await submit(ana, "Revoke");
  await ana.shows("No agent works for you");
  expect(await call()).toBe(401);
});
