import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";

import { Client, type Options, type Refused, Unreachable, Unsaved } from "../src/index.js";
import { startCluster, startRelay } from "./cluster.js";

const FEES = "1. Fees. Pay 💶 within 30 days.\n";
const NOTICES = "2. Notices. Give 30 days by post.\n";
const TEXT = FEES + NOTICES;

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

test("one call makes a run with a task, notes and every match", async () => {
  const { doc } = await start();
  const edits = [{ find: "30 days", replace: "45 days", all: true, note: "House terms" }];
  expect((await doc.edit("Playbook", edits, { dry_run: true })).hunks?.[0]?.at).toBe(TEXT.indexOf("30"));
  const { run, matches } = await doc.edit("Playbook", edits, { task: "terms" });
  expect([matches, (await doc.read()).text]).toEqual([2, TEXT.replaceAll("30", "45")]);
  expect(await doc.redline(run)).toMatchObject({
    run: { task: "terms", open: false },
    passages: [{ notes: ["House terms"] }, { notes: ["House terms"] }],
  });
});

test("a run waits in the queue, is found by its words, and stays taken back", async () => {
  const { doc, lawyer } = await start();
  const [client, edits] = [lawyer(1), [{ find: "post", replace: "carrier pigeon" }]];
  const { run } = await doc.edit("Playbook", edits, { task: "birds" });
  await expect
    .poll(async () => (await client.review({ task: "birds" }).next()).value as unknown)
    .toMatchObject({ run });
  await expect
    .poll(async () => (await client.search("carrier pigeon").next()).value as unknown)
    .toMatchObject({ id: doc.id });
  expect((await client.active(0).next()).done).toBe(false);
  const { version } = await client.document(doc.id).revert({ run }, { reason: "No" });
  await doc.read(version);
  await expect(doc.edit("Playbook", edits, { task: "birds" })).rejects.toMatchObject({ code: "taken_back" });
  expect((await doc.edit("Playbook", edits, { task: "birds", again: true })).changed).toBe(true);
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

test("a sweep counts offsets as JavaScript does", async () => {
  const { doc, lawyer } = await start();
  const client = lawyer(1);
  const { version } = await doc.edit("Lengthen", [{ find: "within 30", replace: "within 60" }]);
  await client.document(doc.id).edit("Correct", [{ find: "60", replace: "45" }], { base: version });
  const [preview, sweep] = [await client.sweep("drafter", { dry_run: true }), await client.sweep("drafter")];
  const at = TEXT.indexOf("30");
  for (const { docs } of [preview, sweep, await client.resumeSweep(sweep.sweep!)])
    expect(docs).toMatchObject([{ kept: [{ at }, { at }], spots: [{ at }] }]);
});

test("offsets that wait behind a failed edit are refused, until one names its own text", async () => {
  const { doc } = await start();
  const { version } = await doc.read();
  const [lead, at] = ["Unless excused: ", TEXT.indexOf("30")];
  await doc.withRun("Queue", async (run) => {
    const outcomes = await Promise.allSettled([
      run.edit([
        { at: 0, insert: lead },
        { find: "no such words", replace: "" },
      ]),
      run.edit([{ at: lead.length + at, delete: 2, insert: "45" }]),
      run.replace("post", "email"),
      run.edit([{ move: { at: lead.length, len: 3, to: 0 } }]),
      run.edit([{ at: 0, insert: "A" }], { base: version }),
      run.edit([{ at: 1, insert: "B" }]),
    ]);
    const codes = outcomes.map((it) => (it.status === "rejected" ? (it.reason as Refused).code : "saved"));
    expect(codes).toEqual(["no_match", "conflict", "saved", "conflict", "saved", "saved"]);
    // A caller that has heard of a failure counts without that edit.
    await expect(run.replace("no such words", "")).rejects.toMatchObject({ code: "no_match" });
    await run.edit([{ at: 2, insert: "C" }]);
  });
  expect((await doc.read()).text).toBe(`ABC${TEXT.replace("post", "email")}`);
});

test("a reviewer chooses from the readings, and settles what is left", async () => {
  const { doc, lawyer } = await start();
  const { run } = await doc.withRun("Lengthen", async (run) => {
    await run.replace("30", "60", { clause: "1" });
    return run.replace("post", "fax");
  });
  const theirs = lawyer(0).document(doc.id);
  await theirs.withRun("Correct", (run) => Promise.all([run.replace("60", "45"), run.replace("fax", "telex")]));

  const { contested = [], version } = await theirs.revert({ run }, { dry_run: true });
  expect(contested).toMatchObject([{ at: TEXT.indexOf("30"), readings: { keep: "45", original: "30" } }, {}]);
  await expect(doc.revert({ run }, { contested: "original" })).rejects.toMatchObject({ code: "forbidden" });
  const choices = { [contested[1]!.id]: "exact" } as const;
  await theirs.revert({ run }, { contested: "original", choices, previewed: version });
  expect((await theirs.read()).text).toBe(TEXT.replace("post", "telex"));

  const { spots } = await theirs.places();
  expect(spots).toMatchObject([{ at: TEXT.indexOf("post"), present: "telex" }]);
  const { revert } = await theirs.settle(spots[0]!, "restore");
  expect([(await theirs.read()).text, (await theirs.places()).spots]).toEqual([TEXT, []]);
  expect((await theirs.reverts().next()).value).toMatchObject({ revert, settlement: "restore" });
  await theirs.undo(revert);
  expect((await theirs.places()).spots).toEqual(spots);
});

test("a spot that was edited since it was read is not settled", async () => {
  const { doc, lawyer } = await start();
  const { run } = await doc.withRun("Hasten", (run) => run.replace("post", "fax"));
  const theirs = lawyer(0).document(doc.id);
  await theirs.withRun("Correct", (run) => run.replace("fax", "telex"));
  const { spots } = await theirs.revert({ run });
  await theirs.withRun("Add", (run) => run.replace("telex", "telex or hand"));
  await theirs.places();
  await expect(theirs.settle(spots[0]!, "restore")).rejects.toMatchObject({ code: "conflict" });
  expect((await theirs.read()).text).toContain("telex or hand");
});

test("a sentence that nobody has read is marked until it is settled", async () => {
  const { doc, lawyer } = await start();
  const { run } = await doc.withRun("Soften", (run) => run.replace("post", "email"));
  const theirs = lawyer(0).document(doc.id);
  await theirs.withRun("Correct", (run) => run.replace("Give", "Allow"));
  const { check } = await theirs.revert({ run });
  expect(check).toMatchObject([{ why: "unread", text: "Allow 30 days by post.", at: TEXT.indexOf("Give") }]);
  await theirs.settle(check[0]!.id);
  expect((await theirs.places()).check).toEqual([]);
});

test("text moves by clause, by quote and by JavaScript's offsets", async () => {
  const { doc } = await start();
  const { run } = await doc.withRun("Reorder", async (run) => {
    await run.move("Notices", { before: "1" });
    expect((await doc.read()).text).toBe(NOTICES + FEES);
    await run.edit([{ move: { at: NOTICES.length, len: FEES.length, to: 0 } }]);
    expect((await doc.read()).text).toBe(TEXT);
    return run.move({ find: "Give 30 days by post." }, { after: "1" });
  });
  expect((await doc.read()).text).toBe("1. Fees. Pay 💶 within 30 days. Give 30 days by post.\n2. Notices.\n");
  await doc.revert({ run });
  expect((await doc.read()).text).toBe(TEXT);
});

test("after an adjusted paste, offsets need a text that was read", async () => {
  const { doc, lawyer } = await start();
  const { run } = await doc.withRun("Lengthen", (run) => run.replace("30", "120", { clause: "1" }));
  const [theirs, cut] = [lawyer(0).document(doc.id), FEES.replace("30", "120")];
  await theirs.withRun("Reorder", async (own) => {
    await own.edit([{ at: 0, delete: cut.length }]);
    const { version: base } = await theirs.revert({ run });
    const pasted = own.edit([{ at: NOTICES.length, insert: cut }], { base });
    const typed = own.edit([{ at: NOTICES.length + 3, insert: "The " }]);
    await expect(typed).rejects.toMatchObject({ code: "conflict" });
    expect((await pasted).adjusted).toBe(true);
    const { text, version } = await theirs.read();
    await own.edit([{ at: text.length, insert: "En" }], { base: version });
    await own.edit([{ at: text.length + 2, insert: "d" }]);
  });
  expect((await theirs.read()).text).toBe(`${NOTICES}${FEES}End`);
});

test("a share from an old list is refused", async () => {
  const { lawyer } = await start();
  const doc = await lawyer(0).create("Lease", TEXT, { authors: ["ben"] });
  const { revision: seen } = await doc.access();
  const { revision } = await doc.share(["cy"], { seen });
  await expect(doc.share(["ben", "di"], { seen })).rejects.toMatchObject({ code: "conflict" });
  const changes = [{ added: ["cy"], removed: ["ben"] }];
  expect(await doc.access()).toMatchObject({ revision, authors: ["ann", "cy"], changes });
});

test("a previewed sweep spares later runs", async () => {
  const { doc, lawyer } = await start();
  await doc.withRun("Early", (run) => run.replace("post", "email"));
  const { preview } = await lawyer(0).sweep("drafter", { dry_run: true });
  await doc.withRun("Late", (run) => run.replace("Pay", "Settle"));
  expect((await lawyer(0).sweep("drafter", { previewed: preview })).complete).toBe(true);
  expect((await doc.read()).text).toBe(TEXT.replace("Pay", "Settle"));
});

test("a resume leaves what a sweep is unsure of", async () => {
  const { doc, lawyer } = await start();
  // An earlier release's name for a sweep of the drafter, which has no record of what it saw.
  const name = "s1AAECAwQFBgcICQoLDA0ODwdkcmFmdGVyAP___________wEBAA";
  await doc.withRun("Early", (run) => run.replace("post", "email"));
  expect(await lawyer(0).resumeSweep(name)).toMatchObject({
    complete: false,
    docs: [{ unsure: [{ label: "Early" }] }],
  });
  expect(await lawyer(1).resumeSweep(name, { unsure: "leave" })).toMatchObject({ complete: true, docs: [] });
  expect((await doc.read()).text).toBe(TEXT.replace("post", "email"));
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
  // `npm ci` caches the packages but not their lists of versions, so this may ask the registry.
  run("npm", "install", "--prefer-offline", "--no-audit", `./${archive}`);
  const types = ["--typeRoots", join(home, "node_modules/@types"), "--types", "node", "--skipLibCheck"];
  run(join(home, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", ...types, "example.ts");
  expect(run(process.execPath, "example.js")).toBe(block("text"));
});

test("a queued call has the arguments that it was made with", async () => {
  const { doc } = await start();
  await doc.withRun("Number", async (run) => {
    const [edit, calls] = [{ at: 0, insert: "" }, [] as Promise<unknown>[]];
    const edits = [edit];
    for (edit.insert of ["a", "b", "c"]) calls.push(run.edit(edits));
    edits.length = 0;
    await Promise.all(calls);
  });
  expect((await doc.read()).text).toBe(`cba${TEXT}`);
});

test("offsets follow a clause of another version only if that has the same text", async () => {
  const { doc, lawyer } = await start();
  const sixty = [{ at: TEXT.indexOf("30"), delete: 2, insert: "60" }];
  const seen = await doc.clause("2");
  await doc.withRun("Alone", async (run) => {
    await run.rewrite(seen, "2. Notices. Give 9 days by post.");
    await run.edit(sixty);
  });
  expect((await doc.read()).text).toBe(FEES.replace("30", "60") + NOTICES.replace("30", "9"));
  await doc.withRun("In company", async (run) => {
    const theirs = lawyer(0).document(doc.id);
    await theirs.withRun("Correct", (correction) => correction.replace("Pay", "Settle"));
    await run.rewrite(await theirs.clause("2"), "2. Notices. Give 8 days by post.");
    await run.replace("post", "email");
    await expect(run.edit(sixty)).rejects.toThrow("your copy");
    await expect(run.edit(sixty)).rejects.toThrow("your copy");
  });
});

test("offsets are refused after words that took the document's line ends", async () => {
  const { doc } = await start();
  await doc.withRun("Windows", (run) => run.edit([{ at: 0, delete: TEXT.length, insert: "One.\r\nPay 30.\r\n" }]));
  await doc.withRun("Lengthen", async (run) => {
    const mine = "One.\nTwo.\r\nPay 30.\r\n";
    expect((await run.edit([{ text: mine }])).restyled).toBe(true);
    await run.replace("One", "Uno");
    await expect(run.edit([{ at: mine.indexOf("30"), delete: 2, insert: "60" }])).rejects.toThrow("your copy");
    const { text, version } = await doc.read();
    await run.edit([{ at: text.indexOf("30"), delete: 2, insert: "60" }], { base: version });
    await run.edit([{ at: 0, delete: 3, insert: "One" }]);
  });
  expect((await doc.read()).text).toBe("One.\r\nTwo.\r\nPay 60.\r\n");
});

test("a repeated key gets its receipt and leaves the run's base", async () => {
  const { doc } = await start();
  await doc.withRun("Lengthen", async (run) => {
    await run.edit([{ at: 0, insert: "Terms\n" }], { key: "a" });
    const last = await run.replace("post", "email");
    expect((await run.edit([{ at: 0, insert: "Terms\n" }], { key: "a" })).repeated).toBe(true);
    expect(run.version).toBe(last.version);
  });
});

test("a renumbered clause is refused once, and then goes by its new name", async () => {
  const { doc, lawyer } = await start();
  const renumbered = `1. Scope. All.\n${TEXT.replace("2. ", "3. ").replace("1. ", "2. ")}`;
  await doc.withRun("Lengthen", async (run) => {
    const theirs = lawyer(0).document(doc.id);
    await theirs.withRun("Renumber", async (own) => own.rewrite(await theirs.read(), renumbered));
    await expect(run.replace("30", "60", { clause: "2" })).rejects.toMatchObject({ code: "conflict" });
    await run.replace("30", "60", { clause: "2" });
  });
  expect((await doc.read()).text).toBe(renumbered.replace("within 30", "within 60"));
});

test("edits and reverts go on where no other peer is in reach", { timeout: 60_000 }, async () => {
  const { cluster, doc, lawyer } = await start({ acceptUnsaved: true });
  const { run } = await doc.withRun("Lengthen", (run) => {
    [1, 2].forEach((peer) => cluster.fail(peer, "SIGSTOP"));
    return run.replace("post", "email");
  });
  const revert = await doc.revert({ run });
  expect(revert).toMatchObject({ saved: false, changed: true });
  [1, 2].forEach((peer) => cluster.fail(peer, "SIGCONT"));
  expect((await lawyer(1).document(doc.id).read(revert.version)).text).toBe(TEXT);
});

test("a lawyer comments, accepts and restores", async () => {
  const { doc: own, lawyer } = await start();
  const { run, version } = await own.withRun("Modernise", (run) => run.replace("post", "email"));
  const doc = lawyer(1).document(own.id);
  expect((await doc.accept(run, version)).review).toBe("accepted");
  await doc.nameVersion("First", "original");
  const { comment } = await doc.comment("email", "Is that enough?");
  await doc.deleteComment((await doc.reply(comment, "No.")).comment);
  await doc.shareComment(comment);
  await doc.resolve(comment);
  expect((await doc.comments().next()).value).toMatchObject({
    at: TEXT.indexOf("post"),
    shared: true,
    resolved: true,
    replies: [],
  });
  expect((await doc.versions().next()).value).toMatchObject({ name: "First" });
  expect((await doc.changes("name:First", version)).hunks).toMatchObject([{ by: [{ run }] }]);
  await doc.withRun("Go back", async (run) => run.restore(await doc.read(), "name:First"));
  expect((await doc.read()).text).toBe(TEXT);
});

test("a Word file comes in, goes out and comes back", async () => {
  const { doc: draft, lawyer } = await start();
  const [doc] = await lawyer(0).importWord("Terms", (await draft.exportWord())[0]);
  expect((await doc.paragraphs()).paragraphs).toMatchObject([{ at: 0 }, { at: FEES.length }]);
  const [sent] = await doc.exportWord({ to: "Acme" });
  expect((await doc.importReply(sent, "Acme")).runs).toEqual([]);
  await doc.nameSender("Acme");
  expect((await doc.exportWord({ to: "Acme", dry_run: true }))[1].stripped).toBeUndefined();

  await draft.withRun("Reply", (run) => run.replace("post", "fax"));
  const { runs } = await doc.importReply((await draft.exportWord())[0], "Acme", { base: "sent" });
  expect(runs).toMatchObject([{ outside: "Acme", untracked: true }]);
  expect((await doc.read()).text).toBe(TEXT.replace("post", "fax"));
});

test("a new and a moved clause are numbered", async () => {
  const { doc } = await start();
  await doc.withRun("Add tax", async (run) => {
    await run.addClause("Tax.", { before: "2" });
    await run.move("2", { after: "3", renumber: true });
  });
  expect((await doc.read()).text).toBe(TEXT + "3. Tax.\n");
});

test("the passages of a refused comment count as JavaScript does", async () => {
  const { lawyer } = await start();
  const doc = await lawyer(1).create("Hire", "😀😀 Pay now. Pay later.");
  await expect(doc.comment("Pay", "Which?")).rejects.toMatchObject({ passages: [{ at: 5 }, { at: 14 }] });
});

test("a matter with its members, a wall, an agent and the trash", async () => {
  const cluster = await startCluster();
  const as = (author: string, kind = "person") => new Client(cluster.url(0), cluster.token(author, kind));
  const [ann, eve, admin] = [as("ann"), as("eve"), as("root", "admin")];
  const { matter } = await ann.firm.createMatter("Merger", { members: { eve: "view", bob: "edit" } });
  expect((await ann.firm.setMembers(matter, { bob: null })).members).toEqual({ ann: "own", eve: "view" });
  const doc = await ann.create("Terms", TEXT);
  await doc.file(matter);
  expect((await eve.firm.matters().next()).value).toMatchObject({ name: "Merger", role: "view" });
  await admin.firm.wall(matter, "Eve", { reason: "Conflict" });
  expect((await ann.firm.matter(matter)).walls).toMatchObject([{ reason: "Conflict" }]);
  await expect(eve.document(doc.id).read()).rejects.toMatchObject({ code: "forbidden" });
  const { token } = await ann.firm.createToken("Claude", { matter });
  expect((await new Client(cluster.url(1), token).document(doc.id).read()).role).toBe("edit");
  await ann.firm.revoke(token);
  await doc.trash();
  expect(await ann.firm.tokens()).toEqual([]);
  expect((await ann.documents(undefined, { matter, trashed: true }).next()).value).toMatchObject({ id: doc.id });
  await admin.firm.disable("eve");
  expect((await admin.firm.users().next()).value).toMatchObject({ name: "eve", disabled: true });
});
