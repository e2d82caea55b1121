//! A panic in the work on one document costs that request, and nothing else.

use retract_sync::*;
use retract_text::{Edit, Splice, Step, Unit};

use crate::cluster::{Cluster, Name};

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];

/// Its edit is in the document, and in no log, when it panics.
fn write_and_panic(cluster: &mut Cluster, name: Name, doc: DocId) {
    let (run, now) = (cluster.open_run(name, doc, "agent"), cluster.now());
    let steps = [Step::Typed(Splice { at: 0, delete: 1, insert: "Never " })];
    let written = cluster.node(name).write(now, doc, |document| {
        document.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None })?;
        panic!("planted");
    });
    assert_eq!(written, Err(Error::Panicked));
    cluster.node(name).assert_invariants();
}

#[test]
fn a_request_that_panics_on_every_replica_leaves_no_trace_and_they_all_go_on() {
    let mut cluster = Cluster::of(&TRIO);
    let [doc, other] = ["Pay.", "Wait."].map(|text| cluster.create("ada", text));
    cluster.node("ada").watch(doc).unwrap();
    TRIO.into_iter().for_each(|name| write_and_panic(&mut cluster, name, doc));
    cluster.append_saved("ada", other, " Here.");
    cluster.append_saved("ben", doc, " Now.");
    cluster.pass(3_000);
    assert_eq!(cluster.peer("ada").dismissed, [doc], "its editors may have missed a change");
    for name in TRIO {
        assert_eq!(cluster.read(name, doc).unwrap(), "Pay. Now.");
        assert_eq!(cluster.node(name).status().damaged, 0);
    }
}

#[test]
fn edits_that_were_unsaved_at_a_panic_stay_and_are_not_called_saved() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.isolate("ada");
    cluster.append("ada", doc, "lawyer", None, " Soon.");
    let change = cluster.append("ada", doc, "lawyer", None, " Now.");
    let (wait, now) = (cluster.begin("ada", Need::Saved { doc, change }, 60_000), cluster.now());
    assert_eq!(cluster.node("ada").read(now, doc, |_| panic!("planted")), Err::<(), _>(Error::Panicked));
    cluster.pass(5_000);
    assert!(matches!(cluster.result("ada", wait), Some(Err(Error::Busy(_)))));
    assert!(cluster.node("ada").status().unsaved_changes >= 2 && !cluster.is_saved("ada", doc, change));
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!(cluster.node("ada").status().unsaved_changes, 0);
    assert_eq!(cluster.own_text("ben", doc), "Pay. Soon. Now.");
}

#[test]
fn panics_amid_snapshots_cuts_and_merges_lose_nothing() {
    for seed in 0..20 {
        let tuning = Tuning {
            snapshot_after_bytes: 200,
            copy_bytes: 200 << (seed % 2 * 10),
            merge_operations: 5,
            ..Tuning::default()
        };
        let (mut cluster, mut dice) = (Cluster::tuned(&TRIO, tuning), fastrand::Rng::with_seed(seed));
        let (doc, mut words) = (cluster.create("ada", "Pay."), Vec::new());
        TRIO.into_iter().for_each(|name| cluster.peer(name).job_ms = dice.u64(0..40));
        for step in 0..150 {
            let name = TRIO[dice.usize(..3)];
            match dice.u8(..12) {
                0 => cluster.isolate(name),
                1 => cluster.heal(),
                2 | 3 => {
                    let now = cluster.now();
                    cluster.node(name).read::<()>(now, doc, |_| panic!("planted")).unwrap_err();
                }
                4 => cluster.pass(dice.u64(0..3_000)),
                _ => {
                    words.push(format!(" w{step}."));
                    cluster.append(name, doc, "lawyer", None, words.last().unwrap());
                }
            }
            cluster.pass(dice.u64(0..3));
        }
        cluster.heal();
        cluster.pass(10_000);
        let text = cluster.read("ada", doc).unwrap();
        assert!(words.iter().all(|word| text.matches(word).count() == 1), "seed {seed}: {text}");
        for name in TRIO {
            let status = cluster.node(name).status();
            assert_eq!((status.damaged, status.unsaved_changes), (0, 0), "seed {seed}");
            assert_eq!(cluster.read(name, doc).unwrap(), text, "seed {seed}");
        }
    }
}
