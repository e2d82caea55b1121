//! A take-back of many steps, and its undo, is stored, sent and applied whole.

use retract_store::{Disk, DiskFile};
use retract_sync::*;
use retract_text::{ChangeId, Choices};

use crate::cluster::{Cluster, Name, writer};
use crate::laptops::office;
use crate::line::Speed;

const LIFTS: usize = 30;

/// The bot has reverted each of Kim's words.
fn vandalized() -> (Cluster, DocId) {
    let (mut cluster, doc) = office();
    let mut runs = Vec::new();
    for _ in 0..LIFTS {
        let run = cluster.open_run("ada", doc, "kim");
        runs.push(cluster.append("ada", doc, "kim", Some(run), " Word.").run);
    }
    for run in runs {
        let now = cluster.now();
        let signature = cluster.node("ada").sign(now, &writer("bot"), "");
        let selection = retract_text::Selection::Author(vec![run]);
        cluster.node("ada").write(now, doc, |document| document.revert(&selection, &signature, None)).unwrap();
    }
    cluster.pass(1_000);
    (cluster, doc)
}

impl Cluster {
    fn take_back_bot(&mut self, name: Name, doc: DocId, reason_bytes: usize) -> Result<ChangeId, Error> {
        let (now, work) = (
            self.now(),
            AuthorWork { author: "bot".into(), since_ms: 0, until_ms: u64::MAX, spares_accepted: false, task: None },
        );
        let signature = self.node(name).sign(now, &writer("lou"), &"?".repeat(LIFTS * reason_bytes));
        let selection = self.node(name).read(now, doc, |document| work.select(document))?.unwrap();
        self.node(name).revert(now, doc, &selection, &Choices::default(), (&signature, None))
    }

    fn words(&mut self, name: Name, doc: DocId) -> usize {
        self.own_text(name, doc).matches("Word").count()
    }

    /// Looks at every step until `name` shows `wanted` words. It may show no number but that and the first.
    #[track_caller]
    fn expect_leap(&mut self, name: Name, doc: DocId, wanted: usize) {
        let shown = (0..20_000).map(|_| self.words(name, doc)).find(|words| *words != LIFTS - wanted);
        assert_eq!(shown, Some(wanted));
    }

    /// Leaves `to` no way to hear of `from` but a slow link, which is still cut.
    fn leave_slow_link(&mut self, from: Name, to: Name) {
        self.isolate(from);
        // A server that is cut off takes nothing from a laptop.
        if from != "laptop" {
            self.isolate(to);
        }
        self.pass(8_000);
        self.slow_down(from, to, Speed { bytes_per_ms: 500, one_way_ms: 5 });
    }
}

#[test]
fn a_slow_link_brings_all_of_a_revert_of_an_author_or_of_its_undo_or_nothing() {
    for (from, to) in [("ada", "ben"), ("laptop", "ada"), ("ada", "laptop")] {
        for is_live in [false, true] {
            println!("from {from} to {to}, live: {is_live}");
            let (mut cluster, doc) = vandalized();
            let mut revert = None;
            for wanted in [LIFTS, 0] {
                cluster.leave_slow_link(from, to);
                if is_live {
                    cluster.mend(from, to);
                    cluster.pass(8_000);
                }
                cluster.words(from, doc);
                let now = cluster.now();
                let signature = cluster.node(from).sign(now, &writer("lou"), &"?".repeat(LIFTS * 5_000));
                match revert {
                    None => revert = Some(cluster.take_back_bot(from, doc, 5_000).unwrap().run),
                    Some(revert) => {
                        _ = cluster.node(from).write_revert(now, doc, |it| it.undo(revert, &signature, None)).unwrap()
                    }
                }
                cluster.mend(from, to);
                cluster.expect_leap(to, doc, wanted);
            }
        }
    }
}

#[test]
fn it_is_passed_on_whole_among_others_edits_and_from_a_snapshot() {
    let (mut cluster, doc) = vandalized();
    cluster.isolate("cyd");
    cluster.append("ben", doc, "kim", None, " Meanwhile.");
    cluster.take_back_bot("ada", doc, 50_000).unwrap();
    cluster.append("ben", doc, "kim", None, " And more.");
    cluster.pass(20_000);
    assert!(cluster.peer("ben").disk.list().unwrap().iter().any(|name| name.starts_with("doc-")));
    cluster.power_off("ben");
    cluster.start("ben");
    cluster.leave_slow_link("ben", "cyd");
    cluster.mend("ben", "cyd");
    cluster.expect_leap("cyd", doc, LIFTS);
}

#[test]
fn a_disk_that_falls_behind_takes_all_of_it_or_nothing() {
    let (mut cluster, doc) = vandalized();
    cluster.power_off("ben");
    cluster.peer("ben").config.tuning.unsynced_bytes = 1_000;
    cluster.start("ben");
    cluster.pass(3_000);
    cluster.words("ben", doc);
    cluster.take_back_bot("ada", doc, 100).unwrap();
    cluster.expect_leap("ben", doc, LIFTS);
}

#[test]
fn a_write_that_is_torn_anywhere_leaves_all_of_it_or_nothing() {
    for name in ["ada", "ben"] {
        let (mut cluster, doc) = vandalized();
        let before = cluster.peer(name).disk.durable_copy();
        cluster.take_back_bot("ada", doc, 10).unwrap();
        cluster.pass(100);
        cluster.isolate(name);
        let log = "log-0000000001";
        let after = cluster.peer(name).disk.open(log).unwrap().read_all().unwrap();
        let [start, end] = [&before.open(log).unwrap().read_all().unwrap(), &after]
            .map(|bytes| bytes.iter().rposition(|byte| *byte != 0).unwrap());
        let mut shown = Vec::from_iter((start..end).step_by(200).chain([after.len()]).map(|torn| {
            let disk = before.durable_copy();
            disk.tamper(log, |bytes| bytes[..torn].copy_from_slice(&after[..torn]));
            cluster.restart_with(name, disk);
            cluster.words(name, doc)
        }));
        shown.dedup();
        assert_eq!(shown, [0, LIFTS]);
    }
}
