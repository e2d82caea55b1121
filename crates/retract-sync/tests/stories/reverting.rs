//! When a revert waits or is refused, and where runs end.

use retract_sync::*;
use retract_text::{ChangeId, RunId};

use crate::cluster::{Cluster, Name, writer};

const TRIO: [&str; 3] = ["ada", "ben", "cyd"];

fn select(doc: DocId, target: RevertScope) -> Need {
    Need::Select { doc, target, choices: Default::default() }
}

impl Cluster {
    /// Waits for the selection and writes its revert, as the service does.
    pub fn revert(&mut self, name: Name, doc: DocId, target: RevertScope, wait_ms: u64) -> Result<ChangeId, Error> {
        let selected = self.ask(name, select(doc, target.clone()), wait_ms)?;
        self.write_revert(name, doc, selected)
    }

    fn write_revert(&mut self, name: Name, doc: DocId, selected: Outcome) -> Result<ChangeId, Error> {
        let Outcome::Selected(selection) = selected else { panic!("{name} answered {selected:?}") };
        let now = self.now();
        let signature = self.node(name).sign(now, &writer("reviewer"), "");
        self.node(name).revert(now, doc, &selection, &Default::default(), (&signature, None))
    }
}

/// The agent writes " One." on Ada for all to see, and " Two." after she is cut off.
fn half_seen_run() -> (Cluster, DocId, RunId, ChangeId) {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    let run = cluster.open_run("ada", doc, "agent");
    cluster.append("ada", doc, "agent", Some(run), " One.");
    cluster.read("ben", doc).unwrap();
    cluster.pass(10);
    cluster.isolate("ada");
    let last = cluster.append("ada", doc, "agent", Some(run), " Two.");
    (cluster, doc, run, last)
}

fn is_open(cluster: &mut Cluster, name: Name, doc: DocId, run: RunId) -> bool {
    cluster.read(name, doc).unwrap();
    let now = cluster.now();
    cluster.node(name).read(now, doc, |document| document.check_open(run).is_ok()).unwrap()
}

#[test]
fn a_refused_revert_has_no_effect_then_or_later() {
    let (mut cluster, doc, run, last) = half_seen_run();
    for target in [RevertScope::Run(run), RevertScope::Through(run, last), RevertScope::Span { first: last, last }] {
        assert!(matches!(cluster.revert("ben", doc, target, 50), Err(Error::MissingChanges(_))));
    }
    cluster.heal();
    cluster.pass(3_000);
    assert_eq!(cluster.own_text("ben", doc), "Pay. One. Two.");
}

#[test]
fn a_revert_waits_for_the_rest_of_the_run() {
    let (mut cluster, doc, run, _) = half_seen_run();
    let ticket = cluster.begin("ben", select(doc, RevertScope::Run(run)), 10_000);
    cluster.pass(4_000);
    assert_eq!(cluster.result("ben", ticket), None);
    cluster.heal();
    cluster.pass(2_000);
    let selected = cluster.result("ben", ticket).unwrap().unwrap();
    cluster.write_revert("ben", doc, selected).unwrap();
    cluster.pass(10);
    assert_eq!(cluster.own_text("ada", doc), "Pay.");
}

#[test]
fn the_writers_own_peer_knows_where_the_run_ends() {
    let (mut cluster, doc, run, _) = half_seen_run();
    cluster.revert("ada", doc, RevertScope::Run(run), 0).unwrap();
    assert_eq!(cluster.own_text("ada", doc), "Pay.");
}

#[test]
fn unseen_edits_arrive_taken_back() {
    let (mut cluster, doc, run, _) = half_seen_run();
    cluster.revert("ben", doc, RevertScope::IncludeUnseen(run), 0).unwrap();
    cluster.heal();
    cluster.pass(3_000);
    for name in TRIO {
        assert_eq!(cluster.own_text(name, doc), "Pay.");
    }
}

#[test]
fn a_revert_asks_the_peer_that_the_writer_moved_to() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    let run = cluster.open_run("ada", doc, "agent");
    cluster.pass(10);
    cluster.power_off("ada");
    cluster.append("cyd", doc, "agent", Some(run), " One.");
    cluster.pass(10);
    cluster.revert("ben", doc, RevertScope::Run(run), 1_000).unwrap();
    assert_eq!(cluster.own_text("ben", doc), "Pay.");
}

#[test]
fn an_authors_runs_are_gathered_from_the_replicas_first() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.cut("ada", "cyd");
    cluster.append_saved("ada", doc, " One.");
    let work = |author: &str| AuthorWork {
        author: author.into(),
        since_ms: 0,
        until_ms: u64::MAX,
        spares_accepted: false,
        task: None,
    };
    let of = |author| RevertScope::Author(work(author));
    cluster.revert("cyd", doc, of("lawyer"), 5_000).unwrap();
    assert_eq!(cluster.own_text("cyd", doc), "Pay.");
    assert_eq!(
        cluster.revert("cyd", doc, of("clerk"), 5_000),
        Err(Error::NothingSelected),
        "the import is not a run of theirs"
    );
}

#[test]
fn typing_is_grouped_until_a_pause_or_until_the_run_is_old() {
    let tuning = Tuning { run_pause_ms: 3_000, run_length_ms: 10_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&TRIO, tuning);
    let doc = cluster.create("ada", "");
    let mut runs = Vec::new();
    for _ in 0..7 {
        runs.push(cluster.append("ada", doc, "lawyer", None, "x").run);
        cluster.pass(2_000);
    }
    assert!(runs[..5].iter().all(|run| *run == runs[0]) && runs[5] != runs[0] && runs[6] == runs[5]);
    assert!(!is_open(&mut cluster, "ben", doc, runs[0]) && is_open(&mut cluster, "ben", doc, runs[5]));
    cluster.pass(3_000);
    assert!(!is_open(&mut cluster, "ben", doc, runs[5]));
}

#[test]
fn an_automatic_run_outlives_a_restart_and_still_ends() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { run_pause_ms: 3_000, ..Tuning::default() });
    let doc = cluster.create("ada", "");
    let run = cluster.append("ada", doc, "lawyer", None, "x").run;
    cluster.pass(10);
    cluster.power_off("ada");
    cluster.start("ada");
    cluster.read("ada", doc).unwrap();
    assert_eq!(cluster.append("ada", doc, "lawyer", None, "y").run, run);
    cluster.pass(5_000);
    assert!(!is_open(&mut cluster, "ben", doc, run));
}

#[test]
fn only_its_author_writes_to_a_run() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    let (run, now) = (cluster.open_run("ada", doc, "agent"), cluster.now());
    let edit = EditRequest { run: Some(run), base: None, steps: &[], unit: Default::default(), key: None };
    assert_eq!(cluster.node("ada").edit(now, doc, &writer("lawyer"), &edit), Err(Error::NotYourRun(run)));
    assert_eq!(cluster.node("ada").close_run(now, doc, &writer("lawyer"), run), Err(Error::NotYourRun(run)));
}

#[test]
fn a_run_left_open_by_a_crash_ends_though_nobody_returns_to_its_peer() {
    // Before and after the peer has stored the document's summary.
    for quiet_ms in [10, 4_000] {
        let mut cluster = Cluster::tuned(&TRIO, Tuning { run_pause_ms: 6_000, ..Tuning::default() });
        let doc = cluster.create("ada", "");
        let run = cluster.append("ada", doc, "lawyer", None, "x").run;
        cluster.pass(quiet_ms);
        cluster.power_off("ada");
        cluster.start("ada");
        cluster.pass(5_000);
        assert!(is_open(&mut cluster, "ben", doc, run));
        cluster.pass(5_000);
        assert!(!is_open(&mut cluster, "ben", doc, run));
    }
}

#[test]
fn a_runs_passages_wait_for_every_saved_edit_though_this_peer_holds_its_close() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    let run = cluster.open_run("ada", doc, "agent");
    cluster.read("cyd", doc).unwrap();
    cluster.pass(10);
    cluster.isolate("cyd");
    let last = cluster.append("ada", doc, "agent", Some(run), " One.");
    assert!(cluster.is_saved("ada", doc, last));
    let now = cluster.now();
    cluster.node("cyd").close_run(now, doc, &writer("agent"), run).unwrap();
    assert!(matches!(cluster.ask("cyd", Need::Passages { doc, run }, 500), Err(Error::MissingChanges(_))));
    cluster.heal();
    cluster.power_off("ada");
    assert_eq!(cluster.ask("cyd", Need::Passages { doc, run }, 10_000), Ok(Outcome::Ready));
    assert_eq!(cluster.own_text("cyd", doc), "Pay. One.");
}

#[test]
fn a_withdrawn_request_waits_no_longer() {
    let (mut cluster, doc, _, last) = half_seen_run();
    let ticket = cluster.begin("ben", Need::Version { doc, version: last.into() }, 60_000);
    assert!(cluster.node("ben").withdraw(ticket));
    cluster.heal();
    cluster.pass(3_000);
    assert_eq!(cluster.result("ben", ticket), None);
}

#[test]
fn an_automatic_run_outlives_an_eviction_and_still_ends() {
    let tuning = Tuning { memory_budget_bytes: 0, run_pause_ms: 10_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&TRIO, tuning);
    let doc = cluster.create("ada", "");
    let run = cluster.append("ada", doc, "lawyer", None, "x").run;
    for (name, named) in [("ada", None), ("ben", Some(run)), ("ben", Some(run)), ("ada", None)] {
        cluster.pass(7_000);
        assert_eq!(TRIO.map(|name| cluster.node(name).status().loaded), [0; 3]);
        cluster.read(name, doc).unwrap();
        assert_eq!(cluster.append(name, doc, "lawyer", named, "x").run, run);
    }
    cluster.pass(11_000);
    cluster.isolate("cyd");
    assert!(!is_open(&mut cluster, "cyd", doc, run));
}

#[test]
fn an_automatic_run_outlives_a_change_of_holder_and_still_ends() {
    for types_on in [true, false] {
        let tuning = Tuning { resting_bytes: 0, run_pause_ms: 20_000, ..Tuning::default() };
        let mut cluster = Cluster::tuned(&["ada", "ben", "cyd", "dot"], tuning);
        let doc = cluster.create("ada", "");
        cluster.pass(5_000);
        let [origin, other, _] = cluster.holders(doc)[..] else { panic!("a document has three homes") };
        cluster.read(origin, doc).unwrap();
        let run = cluster.append(origin, doc, "lawyer", None, "x").run;
        cluster.drain(other, origin).unwrap();
        cluster.pass(12_000);
        assert!(!cluster.holders(doc).contains(&origin));
        for _ in 0..3 * u8::from(types_on) {
            cluster.append(other, doc, "lawyer", Some(run), "x");
            cluster.pass(15_000);
        }
        assert!(!types_on || is_open(&mut cluster, other, doc, run));
        cluster.pass(if types_on { 7_000 } else { 22_000 });
        assert!(!is_open(&mut cluster, other, doc, run));
    }
}
