// Signing in through a real provider, in a real browser.

import { writeFileSync } from "node:fs";
import { expect, onTestFinished, test } from "vitest";
import { Client } from "../src/api/client";
import type { Me, UserList } from "../src/api/types";
import { type Tab, World } from "./browser";
import { inspect } from "./inspect";
import { Provider } from "./provider";

const world = World.forEachTest();
const url = (peer: number) => world.cluster.peers[peer]!.url;

async function start(settings?: Record<string, string>) {
  const provider = await Provider.for(world.cluster, settings);
  onTestFinished(() => provider.stop());
  const signIn = async (subject: string, peer = 0, route = {}) =>
    provider.signIn(await world.arrive(peer, route), subject);
  return { provider, signIn };
}

function tokenOf({ page }: Tab): Promise<string> {
  return page.evaluate(() => /rt1\.[^"]+/.exec(Object.values(sessionStorage).join())![0]);
}

const meOf = (token: string) => new Client(token, [url(2)]).get<Me>("/me");

test("a lawyer signs in at a document's link, with her groups, and signing out ends her token", async () => {
  const { provider, signIn } = await start();
  const owner = world.cluster.author("Ines Duarte").client;
  const { matter } = await owner.write<{ matter: string }>("/matters", {
    name: "Audit",
    members: { "group:tax": "edit" },
  });
  const { id: doc } = await owner.write<{ id: string }>("/docs", { title: "Terms", text: "Pay.", matter });
  await inspect(
    await world.arrive(0).then(async (tab) => (await tab.shows("your firm's account"), tab)),
    "sign-in-provider",
  );
  const ana = await signIn("1", 1, { doc });
  await ana.place("Pay");
  await ana.type(" now");
  await ana.saved();
  expect(ana.page.url()).toBe(`${url(1)}/#doc=${doc}`);
  const token = await tokenOf(ana);
  expect(await meOf(token)).toMatchObject({ author: "Ana Ruiz", kind: "person", groups: ["tax"] });
  expect(await meOf(await tokenOf(await signIn("3")))).toMatchObject({ kind: "admin" });

  await ana.goHome();
  await ana.button("New document").click();
  await ana.page.getByLabel("Title", { exact: true }).fill("Notes");
  await ana.press("Enter");
  await ana.button("Share").click();
  await expect.poll(() => ana.page.getByLabel(/one on each line/).inputValue()).toBe("Ana Ruiz");
  await ana.page.getByLabel("Add someone who has signed in").fill("Ida Admin");
  await ana.press("Tab");
  await expect.poll(() => ana.page.getByLabel(/one on each line/).inputValue()).toBe("Ana Ruiz\nIda Admin");
  await ana.button("Cancel").click();

  const sibling = await ana.sibling(`${url(1)}/`);
  await sibling.shows("Notes");
  await ana.signOut();
  await sibling.shows("Sign in to Retract");
  await expect.poll(() => meOf(token).catch(String)).toMatch("revoked");
  await provider.signIn(ana, "2");
  await ana.shows("restricted to other authors");
  await ana.page.getByRole("link", { name: "All documents" }).click();
  await ana.button("Account: Ben Okri").waitFor();
});

test("a name stays with its first subject until an admin releases it, and a disabled one stays out", async () => {
  const { provider, signIn } = await start();
  const [, ida] = [await signIn("1"), await signIn("3")];
  Object.assign(provider.accounts, {
    "1": { name: "Ana Novak" },
    "4": { name: "ANA RUIZ" },
    "5": { name: "group:<tax>" },
    "6": {},
  });
  await (await signIn("1", 2)).button("Account: Ana Ruiz").waitFor();
  const stranger = await signIn("4", 1);
  await stranger.shows("another account has signed in as Ana Ruiz");
  await inspect(stranger, "sign-in-refused");
  await (await signIn("5")).shows('"group:<tax>", which cannot be');
  await (await signIn("6")).shows("no claim `name`; check oidc-author-claim");

  await ida.button(/^Account/).click();
  await ida.button("People").click();
  const act = async (deed: string) => {
    await ida.button("Actions for Ana Ruiz").click();
    await ida.button(`${deed}…`).first().click();
    await ida.button(deed).click();
    await ida.page.locator("dialog").waitFor({ state: "detached" });
  };
  await act("Release");
  const heir = await signIn("4", 1);
  await heir.button(/^Account: A/).waitFor();
  await act("Disable");
  await ida.shows("Disabled");
  await inspect(ida, "people");
  await heir.page.reload();
  await heir.shows("has been disabled");
  await (await signIn("4")).shows("has been disabled");
  const { users } = await world.cluster.author("Clerk").client.get<UserList>("/users");
  expect(users.map(({ name }) => name)).toEqual(["Ana Ruiz", "Ida Admin"]);
});

test("any server takes any step, only for the editor, and a code gives one token", async () => {
  const { provider } = await start({ "oidc-url": url(1) });
  const tab = await world.arrive(0);
  const exchange = tab.page.waitForRequest(/oauth\/token/);
  await provider.signIn(tab, "1");
  const form = Object.fromEntries(new URLSearchParams((await exchange).postData()!));
  const post = async (changes: object) => {
    const reply = await fetch(`${url(2)}/oauth/token`, {
      method: "POST",
      body: new URLSearchParams({ ...form, ...changes }),
    });
    return (await reply.json()) as unknown;
  };
  expect(await post({})).toMatchObject({ access_token: await tokenOf(tab), token_type: "Bearer" });
  for (const wrong of [{ code_verifier: "x".repeat(43) }, { code: `A${form.code}` }, { redirect_uri: `${url(2)}/` }])
    expect(await post(wrong)).toMatchObject({ error: "invalid_grant" });

  const usual = {
    client_id: "editor",
    redirect_uri: `${url(2)}/`,
    response_type: "code",
    code_challenge_method: "S256",
  };
  const authorize = (changes: object) => {
    const query = new URLSearchParams({ ...usual, code_challenge: "A".repeat(43), ...changes });
    return fetch(`${url(0)}/oauth/authorize?${query.toString()}`, { redirect: "manual" }).then(({ status }) => status);
  };
  expect(await authorize({})).toBe(303);
  const elsewhere = ["http://127.0.0.1:1/", `${url(0)}/x/`, `${url(0)}@example.invalid/`, url(0), "/"];
  for (const wrong of [
    ...elsewhere.map((it) => ({ redirect_uri: it })),
    { client_id: "x" },
    { code_challenge_method: "plain" },
  ])
    expect(await authorize(wrong), JSON.stringify(wrong)).toBe(400);
  expect((await fetch(`${url(0)}/oauth/callback?code=x&state=${form.code}`)).status).toBe(400);
});

test("a wrong secret or a provider that is down is named, tokens go on working, and SIGHUP reads the secret", async () => {
  const { provider, signIn } = await start();
  const ana = await signIn("1");
  writeFileSync(provider.secretFile, "wrong");
  world.cluster.signal(0, "SIGHUP");
  await (await signIn("2")).shows(/check oidc-client-id and oidc-secret-file.*invalid_client/);
  provider.resetSecret();
  world.cluster.signal(0, "SIGHUP");
  await (await signIn("2")).button("Account: Ben Okri").waitFor();

  provider.isDown = true;
  const late = await world.arrive(1);
  await late.button("Use this token").waitFor();
  await late.button("Sign in").click();
  await late.shows("Cannot use the provider at oidc-issuer");
  expect(await meOf(await tokenOf(ana))).toMatchObject({ author: "Ana Ruiz" });
});

test("the editor renews a token before it ends, at a pause, and stays in the document", async () => {
  const { signIn } = await start({ "oidc-hours": "0.02" });
  const doc = await world.cluster.author("Ines Duarte").create("Terms", "Pay.");
  const ana = await signIn("1", 0, { doc });
  const first = await tokenOf(ana);
  await ana.place("Pay");
  await ana.type(" now");
  await expect.poll(() => tokenOf(ana).catch(() => first), { timeout: 60_000 }).not.toBe(first);
  await ana.saved();
  await world.agreeOn("Pay now.", doc, [ana]);
});
