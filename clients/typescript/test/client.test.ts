import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";

import { Client, type Options, Unreachable, Unsaved } from "../src/index.js";
import { startCluster, startRelay } from "./cluster.js";

const TEXT = "1. Fees. Pay 💶 within 30 days.\n2. Notices. Give 30 days by post.\n";

async function start(options?: Options) {
  const cluster = await startCluster();
  const doc = await new Client(cluster.url(0), cluster.token("drafter", "agent"), options).create("Terms", TEXT);
  const lawyer = (peer: number) => new Client(cluster.url(peer), cluster.token("ann", "person"));
  return { cluster, doc, lawyer };
}

test("a revert keeps and reports what a lawyer overwrote, at JavaScript's offsets", async () => {
  const { doc, lawyer } = await start();
  const at = TEXT.indexOf("30");
  const { run, version } = await doc.withRun("Lengthen", async (run) => {
    await run.edit([{ at, delete: 2, insert: "60" }]);
    return run.replace("post", "email");
  });
  const theirs = lawyer(1).document(doc.id);
  expect((await theirs.read(version)).text).toBe(TEXT.replace("30", "60").replace("post", "email"));
  await theirs.withRun("Correct", (correction) => correction.replace("60", "45"));

  expect((await theirs.revert({ run }, { dry_run: true })).hunks).toMatchObject([{ inserted: "post" }]);
  const { revert, kept } = await theirs.revert({ run });
  expect((await theirs.read()).text).toBe(TEXT.replace("30", "45"));
  expect(kept).toMatchObject([
    { kind: "not_restored", text: "30", at },
    { kind: "already_removed", text: "60", at },
  ]);
  expect((await theirs.runs("drafter").next()).value).toMatchObject({ run, open: false, reverted: true });
  await theirs.undo(revert!);
  expect((await theirs.report(revert!)).state).toBe("restored");
  expect((await theirs.search("EMAIL")).matches).toMatchObject([{ at: TEXT.indexOf("post"), clause: "2" }]);
});

test("refusals say what to do next", async () => {
  const { doc, lawyer } = await start();
  const work = doc.withRun("Lengthen", async (run) => {
    const candidates = { code: "ambiguous", uncertain: false, passages: [{ clause: "1" }, { clause: "2" }] };
    await expect(run.replace("30 days", "60 days")).rejects.toMatchObject(candidates);
    await run.replace("30 days", "60 days", { clause: "2" });
    await lawyer(0).document(doc.id).revert({ run: run.id }, { reason: "Stop" });
    await run.replace("post", "email");
  });
  await expect(work).rejects.toMatchObject({ code: "run_reverted", reverted_by: { reason: "Stop" } });
  expect((await doc.read()).text).toBe(TEXT);
});

test.for(["SIGKILL", "SIGSTOP"] as const)("a run goes on after its only given peer gets %s", async (signal) => {
  const { cluster, doc } = await start();
  const run = await doc.withRun("Count", async (run) => {
    const edits = Array.from({ length: 20 }, (_, at) => run.edit([{ at, insert: String(at % 10) }]));
    await edits[9];
    cluster.fail(0, signal);
    expect((await Promise.all(edits)).every(({ saved }) => saved)).toBe(true);
    return run.id;
  });
  expect((await doc.read()).text).toBe("0123456789".repeat(2) + TEXT);
  await doc.revert({ run });
  expect((await doc.read()).text).toBe(TEXT);
});

test("an edit whose answer is lost shows once", async () => {
  const { cluster, doc } = await start();
  const relay = await startRelay(cluster.url(0));
  const relayed = new Client([relay.url, cluster.url(1)], cluster.token("drafter", "agent")).document(doc.id);
  await relayed.withRun("Add", (run) => run.replace("by post", "by post or email"));
  expect([relay.lost, (await relayed.read()).text]).toEqual([1, TEXT.replace("post", "post or email")]);
});

test("a write on one machine is not a success", async () => {
  const { cluster, doc } = await start({ patienceMs: 0 });
  const run = await doc.openRun("Alone");
  [1, 2].forEach((peer) => cluster.fail(peer, "SIGKILL"));
  await expect(run.edit([{ at: 0, insert: "Draft " }])).rejects.toThrow(Unsaved);
  expect((await doc.read()).text).toBe(`Draft ${TEXT}`);
  cluster.fail(0, "SIGKILL");
  await expect(doc.read()).rejects.toThrow(Unreachable);
});

test("a sweep takes an author back, but not from an invalid date", async () => {
  const { cluster, lawyer } = await start();
  const owner = lawyer(1);
  const doc = await owner.create("Lease", TEXT);
  const agents = new Client(cluster.url(0), cluster.token("other", "agent")).document(doc.id);
  await agents.withRun("Lengthen", (run) => run.replace("post", "email"));
  expect((await owner.documents("lease").next()).value).toMatchObject({ id: doc.id });
  await expect(owner.sweep("other", { since: new Date("yesterday") })).rejects.toThrow("not a valid date");
  const sweep = await owner.sweep("other", { since: new Date(Date.now() - 3_600_000) });
  expect(sweep).toMatchObject({ complete: true, docs: [{ doc: doc.id, state: "reverted" }] });
  expect((await doc.read()).text).toBe(TEXT);
  expect((await owner.undoSweep(sweep.sweep!)).docs).toMatchObject([{ state: "restored" }]);
});

test("the packed package type-checks and runs the README", async () => {
  const cluster = await startCluster();
  const [home, cwd] = [join(import.meta.dirname, ".."), join(cluster.dir, "user")];
  const readme = readFileSync(join(home, "README.md"), "utf8");
  const block = (language: string) => readme.split(`\`\`\`${language}\n`)[1]!.split("```")[0]!;
  mkdirSync(cwd);
  writeFileSync(join(cwd, "package.json"), '{ "type": "module" }');
  writeFileSync(join(cwd, "example.ts"), block("ts"));
  const env = { ...process.env, RETRACT_URL: cluster.url(0), RETRACT_TOKEN: cluster.token("drafter", "agent") };
  const run = (command: string, ...rest: string[]) => execFileSync(command, rest, { cwd, env, encoding: "utf8" });

  const archive = run("npm", "pack", "--silent", home).trim();
  run("npm", "install", "--offline", "--no-audit", `./${archive}`);
  const types = ["--typeRoots", join(home, "node_modules/@types"), "--types", "node", "--skipLibCheck"];
  run(join(home, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", ...types, "example.ts");
  expect(run(process.execPath, "example.js")).toBe(block("text"));
});
