//! Reading a history again, from a disk or from another peer, changes no word of it. A new race is still repaired.

use retract_store::MemoryDisk;
use retract_sync::*;
use retract_text::{AuthorKind, ChangeId, RunId, Selection, Splice, Step, Unit, Version};

use crate::cluster::{Cluster, Name, writer};
use crate::rebuilds::{back_up, rebuild};

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];
const FIRST: &str = "Fees are due.\n\nLate fees bear interest.\n\nLaw applies.\n";

/// Changes travel one at a time, all at once, and as snapshots.
fn tunings() -> [Tuning; 3] {
    let usual = Tuning { idle_ms: 3_000, run_pause_ms: 500, ..Tuning::default() };
    let snapshots = Tuning { transfer_operations: 1, merge_operations: 1, ..usual.clone() };
    [Tuning { slice_bytes: 1, ..usual.clone() }, usual, snapshots]
}

fn version(cluster: &mut Cluster, name: Name, doc: DocId) -> Version {
    cluster.own_text(name, doc);
    let now = cluster.now();
    cluster.node(name).read(now, doc, |document| document.version()).unwrap()
}

/// Replaces the first `old` in the text at `base`.
fn replace(
    cluster: &mut Cluster,
    (name, doc): (Name, DocId),
    (by, run): (&Writer, Option<RunId>),
    base: &Version,
    [old, insert]: [&str; 2],
) -> ChangeId {
    cluster.own_text(name, doc);
    let now = cluster.now();
    let text = cluster.node(name).read(now, doc, |document| document.text_at(base)).unwrap().unwrap();
    let steps = [Step::Typed(match insert.strip_prefix(old) {
        Some(insert) => Splice { at: text.find(old).unwrap() + old.len(), delete: 0, insert },
        None => Splice { at: text.find(old).unwrap(), delete: old.len(), insert },
    })];
    let edit = EditRequest { run, base: Some(base), steps: &steps, unit: Unit::Scalar, key: None };
    cluster.node(name).edit(now, doc, by, &edit).unwrap()
}

/// Bob joins two paragraphs while Ann adds to the first. She then begins a paragraph there, so the race looks as if it had joined two.
fn join_and_split(cluster: &mut Cluster, doc: DocId) -> &'static str {
    let (first, [ann, bob]) = (version(cluster, "ada", doc), ["ann", "bob"].map(writer));
    replace(cluster, ("ada", doc), (&bob, None), &first, ["\n\n", " "]);
    replace(cluster, ("ada", doc), (&ann, None), &first, ["due.", "due.\tTax is extra."]);
    let both = version(cluster, "ada", doc);
    replace(cluster, ("ada", doc), (&ann, None), &both, ["\t", "\n\n"]);
    "Fees are due.\n\nTax is extra. Late fees bear interest.\n\nLaw applies.\n"
}

/// An agent's stream is taken back, and it goes on in the next paragraph. Ann then joins the two.
fn stream_and_join(cluster: &mut Cluster, doc: DocId) -> &'static str {
    let (bot, now) = (Writer { kind: AuthorKind::Agent, ..writer("bot") }, cluster.now());
    let run = cluster.node("ada").open_run(now, doc, &bot, "", None).unwrap().run;
    let opened = version(cluster, "ada", doc);
    let streamed = replace(cluster, ("ada", doc), (&bot, Some(run)), &opened, ["due.", "due. Now."]);
    let (now, node) = (cluster.now(), cluster.node("ada"));
    let ids = vec![node.read(now, doc, |it| it.redline(run)).unwrap().unwrap().remove(0).id];
    let [by, noter] = [(); 2].map(|()| node.sign(now, &writer("rae"), ""));
    let revert = node.write(now, doc, |it| it.revert(&Selection::Passages { run, ids }, &by, None)).unwrap();
    node.write(now, doc, |it| it.note_stream(revert.run, &noter)).unwrap();
    replace(cluster, ("ada", doc), (&bot, Some(run)), &streamed.into(), ["interest.", "interest. Of 2%."]);
    let all = version(cluster, "ada", doc);
    replace(cluster, ("ada", doc), (&writer("ann"), None), &all, ["\n\n", " "]);
    "Fees are due. Late fees bear interest. Of 2%.\n\nLaw applies.\n"
}

/// `before` comes before the story, and `after` once that has spread.
fn leaves_the_text(before: impl Fn(&mut Cluster, DocId), after: impl Fn(&mut Cluster, DocId)) {
    for (way, tuning) in tunings().into_iter().enumerate() {
        for story in [join_and_split, stream_and_join] {
            let mut cluster = Cluster::tuned(&TRIO, tuning.clone());
            let doc = cluster.create("ada", FIRST);
            before(&mut cluster, doc);
            let text = story(&mut cluster, doc);
            cluster.pass(50);
            assert_eq!(cluster.own_text("ada", doc), text);
            after(&mut cluster, doc);
            cluster.pass(4_000);
            cluster.append_saved("ada", doc, "Signed.");
            cluster.pass(2_000);
            for name in TRIO {
                assert_eq!(cluster.own_text(name, doc), format!("{text}Signed."), "{name}, tuning {way}");
            }
        }
    }
}

#[test]
fn leaving_memory_changes_no_text() {
    let idle = |cluster: &mut Cluster, _| {
        cluster.pass(10_000);
        assert_eq!(cluster.node("ben").status().loaded, 0);
    };
    leaves_the_text(|_, _| {}, idle);
}

#[test]
fn a_power_cut_changes_no_text() {
    let cut = |cluster: &mut Cluster, _| {
        cluster.power_off("ben");
        cluster.start("ben");
    };
    leaves_the_text(|_, _| {}, cut);
}

#[test]
fn filling_a_new_disk_changes_no_text() {
    leaves_the_text(|_, _| {}, |cluster, _| cluster.restart_with("ben", MemoryDisk::default()));
}

#[test]
fn catching_up_changes_no_text_also_on_a_server_with_work_of_its_own() {
    leaves_the_text(|cluster, _| cluster.power_off("ben"), |cluster, _| cluster.start("ben"));
    let apart = |cluster: &mut Cluster, doc| {
        cluster.isolate("ben");
        let first = version(cluster, "ben", doc);
        let typo = replace(cluster, ("ben", doc), (&writer("kim"), None), &first, ["applies.", "applies.#"]);
        replace(cluster, ("ben", doc), (&writer("kim"), None), &typo.into(), ["#", ""]);
    };
    leaves_the_text(apart, |cluster, _| cluster.heal());
}

#[test]
fn a_rebuild_from_a_backup_changes_no_text() {
    let anew = |cluster: &mut Cluster, _| {
        let backup = back_up(cluster);
        rebuild(cluster, &backup);
    };
    leaves_the_text(|_, _| {}, anew);
}

#[test]
fn what_a_laptop_brings_back_from_lost_disks_changes_no_text() {
    let backups = std::cell::RefCell::new(Vec::new());
    let pin = |cluster: &mut Cluster, doc| {
        cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
        cluster.pass(1_000);
        cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
        cluster.pass(1_000);
        *backups.borrow_mut() = TRIO.map(|name| cluster.peer(name).disk.durable_copy()).into();
    };
    let roll_back = |cluster: &mut Cluster, _| {
        TRIO.into_iter().for_each(|name| cluster.power_off(name));
        TRIO.into_iter().zip(backups.take()).for_each(|(name, disk)| cluster.restart_with(name, disk));
    };
    leaves_the_text(pin, roll_back);
}

const REPAIRED: &str = "Fees are due.\n\n Or not.\n\nLaw applies.\n";

/// Bob deletes a paragraph on one peer while Ann adds to it on another.
fn race(cluster: &mut Cluster, doc: DocId, [his, hers]: [Name; 2]) {
    let first = version(cluster, hers, doc);
    replace(cluster, (his, doc), (&writer("bob"), None), &first, ["Late fees bear interest.\n\n", ""]);
    replace(cluster, (hers, doc), (&writer("ann"), None), &first, ["interest.", "interest. Or not."]);
}

#[test]
fn a_race_is_repaired_whenever_the_server_that_sees_it_first_loses_its_power() {
    for (way, tuning) in tunings().into_iter().enumerate() {
        for steps in 0..12 {
            let mut cluster = Cluster::tuned(&TRIO, tuning.clone());
            let doc = cluster.create("ada", FIRST);
            cluster.power_off("cyd");
            cluster.isolate("ben");
            race(&mut cluster, doc, ["ada", "ben"]);
            cluster.pass(3_000);
            let asked = cluster.node("ada").counters().pulls;
            cluster.heal();
            while cluster.node("ada").counters().pulls == asked {
                cluster.pass(1);
            }
            cluster.pass(steps);
            ["ada", "ben"].into_iter().for_each(|name| cluster.power_off(name));
            TRIO.into_iter().for_each(|name| cluster.start(name));
            cluster.pass(4_000);
            for name in TRIO {
                assert_eq!(cluster.own_text(name, doc), REPAIRED, "{name}, tuning {way}, after {steps} ms");
            }
        }
    }
}

#[test]
fn a_repair_is_stored_with_the_edit_that_fills_the_disks_queue() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { unsynced_bytes: 10_000, ..Tuning::default() });
    let doc = cluster.create("ada", FIRST);
    cluster.isolate("ada");
    let first = version(&mut cluster, "ada", doc);
    let long = " Or not.".repeat(2_000);
    replace(&mut cluster, ("ada", doc), (&writer("bob"), None), &first, ["Late fees bear interest.\n\n", ""]);
    replace(&mut cluster, ("ada", doc), (&writer("ann"), None), &first, ["interest.", &format!("interest.{long}")]);
    cluster.pass(50);
    cluster.power_off("ada");
    cluster.start("ada");
    assert!(cluster.own_text("ada", doc).ends_with("Or not.\n\nLaw applies.\n"));
}

#[test]
fn a_race_on_a_laptop_is_repaired_by_the_server_that_gets_it() {
    let mut cluster = Cluster::of(&TRIO);
    cluster.add("laptop", |profile| profile.owner = Some("ann".into()));
    cluster.pass(1_000);
    cluster.node("laptop").keep_proof("bob".into(), "token of bob".into());
    let doc = cluster.create("ada", FIRST);
    cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
    cluster.pass(1_000);
    cluster.isolate("laptop");
    race(&mut cluster, doc, ["laptop"; 2]);
    cluster.append("laptop", doc, "ann", None, "Signed.");
    cluster.pass(3_000);
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!(cluster.own_text("laptop", doc), format!("{REPAIRED}Signed."));
}
