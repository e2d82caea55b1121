//! What "saved" means.

use retract_store::Completion;
use retract_sync::*;
use retract_text::{ChangeId, Key, RunId, Splice, Unit, Version};

use crate::cluster::{Cluster, creation, writer};

const TRIO: [&str; 3] = ["ada", "ben", "cyd"];

#[test]
fn a_saved_edit_outlives_its_origin() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.cut("ada", "cyd");
    cluster.append_saved("ada", doc, " Now.");
    TRIO.into_iter().for_each(|name| cluster.power_off(name));
    cluster.start("ben");
    cluster.start("cyd");
    assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay. Now.");
}

#[test]
fn saving_waits_for_the_origins_disk_and_for_one_other() {
    for stalled in [&["ada"][..], &["ben", "cyd"]] {
        let mut cluster = Cluster::of(&TRIO);
        let doc = cluster.create("ada", "Pay.");
        stalled.iter().for_each(|name| cluster.peer(name).disk_stalled = true);
        let change = cluster.append("ada", doc, "lawyer", None, " Now.");
        let ticket = cluster.begin("ada", Need::Saved { doc, change }, 5_000);
        cluster.pass(2_000);
        assert_eq!(cluster.result("ada", ticket), None);
        assert_eq!(cluster.own_text("cyd", doc), "Pay. Now.", "the push does not wait for any disk");
        cluster.peer(stalled[0]).disk_stalled = false;
        cluster.pass(3);
        assert_eq!(cluster.result("ada", ticket), Some(Ok(Outcome::Saved(true))));
    }
}

#[test]
fn a_silent_replica_costs_nothing() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.isolate("ben");
    let before = cluster.now().steady_ms;
    cluster.append_saved("ada", doc, " Now.");
    assert!(cluster.now().steady_ms - before < 10);
}

#[test]
fn a_peer_alone_takes_edits_and_says_that_they_are_not_saved() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.isolate("ada");
    let change = cluster.append("ada", doc, "lawyer", None, " Now.");
    assert_eq!(cluster.ask("ada", Need::Saved { doc, change }, 0), Ok(Outcome::Saved(false)));
    cluster.pass(10_000);
    assert_eq!(cluster.node("ada").status().unsaved_changes, 2, "the edit, and the start of its run");
    assert!(!cluster.is_saved("ada", doc, change), "asking again does not make it saved");
    cluster.heal();
    cluster.pass(2_000);
    assert_eq!(cluster.node("ada").status().unsaved_changes, 0);
    assert_eq!(cluster.own_text("ben", doc), "Pay. Now.");
    assert!(cluster.is_saved("ada", doc, change));
}

#[test]
fn a_change_found_on_disk_after_a_restart_is_not_taken_for_saved() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.isolate("ada");
    let change = cluster.append("ada", doc, "lawyer", None, " Now.");
    cluster.pass(10);
    cluster.power_off("ada");
    cluster.start("ada");
    assert!(!cluster.is_saved("ada", doc, change));
    cluster.heal();
    cluster.pass(1_000);
    assert!(cluster.is_saved("ada", doc, change));
}

#[test]
fn a_copy_on_the_same_machine_does_not_count() {
    let mut cluster = Cluster::of(&TRIO);
    cluster.add("ada2", |profile| profile.machine = "ada".into());
    cluster.pass(1_000);
    let ada = cluster.id("ada");
    let doc = (0..=255).map(|n| DocId([n; 16])).find(|doc| cluster.node("ada2").route(*doc).peers.contains(&ada));
    let doc = doc.unwrap();
    cluster.cut("ada2", "ben");
    cluster.cut("ada2", "cyd");
    let change = cluster.written("ada2", creation(doc, "Pay.", None), 0).unwrap();
    assert!(!cluster.is_saved("ada2", doc, change));
    assert_eq!(cluster.own_text("ada", doc), "Pay.");
}

#[test]
fn a_replica_confirms_only_once_it_has_the_ancestors() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.cut("ada", "cyd");
    cluster.append_saved("ada", doc, " Now.");
    cluster.power_off("ada");
    cluster.append_saved("ben", doc, " Please.");
    cluster.power_off("ben");
    cluster.power_off("cyd");
    cluster.start("cyd");
    assert_eq!(cluster.own_text("cyd", doc), "Pay. Now. Please.");
}

#[test]
fn a_failed_disk_confirms_nothing_and_takes_no_requests() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.isolate("cyd");
    cluster.peer("ben").disk.fail_after(Some(0));
    let change = cluster.append("ada", doc, "lawyer", None, " Now.");
    assert!(!cluster.is_saved("ada", doc, change));
    assert!(matches!(cluster.read("ben", doc), Err(Error::DiskFailed(_))));
    assert!(!cluster.node("ben").route(doc).local);
}

#[test]
fn a_creation_retried_on_another_peer_makes_one_document() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = DocId::for_key("clerk", "k");
    let create = |text: &str| creation(doc, text, Some(Key::new("clerk", "k", text.as_bytes())));
    cluster.isolate("ada");
    cluster.written("ada", create("Pay."), 50).unwrap();
    cluster.written("ben", create("Pay."), 50).unwrap();
    cluster.heal();
    cluster.pass(3_000);
    for name in TRIO {
        assert_eq!(cluster.own_text(name, doc), "Pay.");
    }
    assert_eq!(cluster.written("cyd", create("Other."), 50), Err(retract_text::Error::KeyReused.into()));
}

#[test]
fn saving_resumes_at_once_when_an_origin_dies_between_two_pushes() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.cut("ada", "cyd");
    cluster.append_saved("ada", doc, " Now.");
    cluster.isolate("ada");
    let before = cluster.now().steady_ms;
    cluster.append_saved("ben", doc, " Please.");
    assert!(cluster.now().steady_ms - before < 100);
}

#[test]
fn unsaved_changes_are_still_counted_after_a_restart_and_saved_ones_are_not() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.isolate("ada");
    cluster.append("ada", doc, "lawyer", None, " Now.");
    for expected in [2, 0] {
        cluster.pass(4_000);
        cluster.isolate("ada");
        cluster.power_off("ada");
        cluster.start("ada");
        cluster.pass(1_000);
        assert_eq!(cluster.node("ada").status().unsaved_changes, expected);
        cluster.heal();
    }
}

/// Types at the start of the text, in the same turn as whatever came before.
fn type_now(cluster: &mut Cluster, doc: DocId, run: RunId, base: Option<&Version>, insert: &str) -> ChangeId {
    let (now, splices) = (cluster.now(), [Splice { at: 0, delete: 0, insert }]);
    let edit = EditRequest {
        run: Some(run),
        base,
        steps: &splices.map(retract_text::Step::Typed),
        unit: Unit::Scalar,
        key: None,
    };
    cluster.node("ada").edit(now, doc, &writer("lawyer"), &edit).unwrap()
}

#[test]
fn the_changes_of_one_turn_share_an_answer_and_are_each_counted_and_saved() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "");
    let run = cluster.open_run("ada", doc, "lawyer");
    cluster.pass(10);
    let answered = cluster.node("ben").counters().bytes_sent;
    let changes: Vec<_> = (0..100).map(|_| type_now(&mut cluster, doc, run, None, "x")).collect();
    assert_eq!(cluster.node("ada").status().unsaved_changes, 100);
    let tickets = [0, 50, 99].map(|index| cluster.begin("ada", Need::Saved { doc, change: changes[index] }, 1_000));
    cluster.pass(10);
    assert!(tickets.iter().all(|ticket| cluster.result("ada", *ticket) == Some(Ok(Outcome::Saved(true)))));
    assert!(cluster.node("ben").counters().bytes_sent - answered < 200, "one answer takes about 30 bytes");
    assert_eq!(cluster.node("ada").status().unsaved_changes, 0);
    cluster.isolate("ben");
    cluster.power_off("ben");
    cluster.start("ben");
    assert_eq!(cluster.own_text("ben", doc), "x".repeat(100));
}

#[test]
fn a_push_is_not_answered_while_part_of_it_lacks_a_parent() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    let [early, late] = [(); 2].map(|()| cluster.open_run("ada", doc, "lawyer"));
    cluster.pass(10);
    let now = cluster.now();
    let known_to_all = cluster.node("ada").read(now, doc, |document| document.version()).unwrap();
    cluster.cut("ben", "cyd");
    cluster.append_saved("ben", doc, " Now.");
    cluster.power_off("ben");

    type_now(&mut cluster, doc, early, Some(&known_to_all), "1");
    let change = type_now(&mut cluster, doc, late, None, "2");
    let ticket = cluster.begin("ada", Need::Saved { doc, change }, 1_000);
    while cluster.result("ada", ticket).is_none() {
        cluster.pass(1);
    }
    assert_eq!(cluster.result("ada", ticket), Some(Ok(Outcome::Saved(true))));
    cluster.isolate("cyd");
    cluster.power_off("cyd");
    cluster.start("cyd");
    assert_eq!(cluster.own_text("cyd", doc), "21Pay. Now.");
}

#[test]
fn a_peer_whose_files_were_out_of_reach_catches_up_and_confirms_again() {
    for blocked_ms in [100, 5_000, Tuning::default().grace_ms + 20_000] {
        let mut cluster = Cluster::of(&TRIO);
        let doc = cluster.create("ada", "Pay.");
        let now = cluster.now();
        cluster.node("ben").handle_disk(now, Completion::Blocked { reason: "too many open files".into() });
        cluster.append_saved("ada", doc, " Now.");
        let made_meanwhile = cluster.create("ada", "Wait.");
        cluster.pass(blocked_ms);
        assert!(!cluster.node("ben").can_serve());
        assert!(matches!(cluster.read("ben", doc), Err(Error::DiskFailed(_))));

        let now = cluster.now();
        cluster.node("ben").handle_disk(now, Completion::Unblocked);
        cluster.pass(5_000);
        assert!(cluster.node("ben").can_serve());
        assert_eq!([cluster.own_text("ben", doc), cluster.own_text("ben", made_meanwhile)], ["Pay. Now.", "Wait."]);
        cluster.isolate("cyd");
        cluster.append_saved("ada", doc, " Please.");
    }
}

#[test]
fn creations_with_one_key_and_different_texts_are_refused_or_kept_apart() {
    let names = ["ada", "ben", "cyd", "dan", "eve"];
    let mut cluster = Cluster::of(&names);
    let create = |key: &str, text: &str| {
        let content = NewDocument {
            title: "Terms".into(),
            text: text.into(),
            replicas: 3,
            access: Vec::new(),
            ..Default::default()
        };
        let doc = DocId::for_key("clerk", key).with_content(&content, retract_text::AuthorKind::Person);
        let key = Some(Key::new("clerk", key, text.as_bytes()));
        (doc, Need::Create { doc, content, writer: writer("clerk"), key })
    };
    let [(pay, first), (wait, second)] = [create("raced", "Pay."), create("raced", "Wait.")];
    cluster.isolate("ada");
    cluster.written("ada", first, 50).unwrap();
    cluster.written("ben", second, 50).unwrap();
    cluster.heal();
    cluster.pass(5_000);
    let (used, need) = create("used", "Pay.");
    cluster.written("cyd", need, 1_000).unwrap();
    let named_by_key_alone = DocId::for_key("clerk", "old");
    cluster
        .written("cyd", creation(named_by_key_alone, "Pay.", Some(Key::new("clerk", "old", b"Pay."))), 1_000)
        .unwrap();
    cluster.pass(3_000);
    names.iter().for_each(|name| cluster.power_off(name));
    names.iter().for_each(|name| cluster.start(name));
    cluster.pass(3_000);
    for name in names {
        assert_eq!([pay, wait].map(|doc| cluster.read(name, doc).unwrap()), ["Pay.", "Wait."]);
        for (key, text) in [("raced", "Pay."), ("raced", "Wait."), ("used", "Pay.")] {
            cluster.written(name, create(key, text).1, 1_000).unwrap();
        }
        for (key, first) in [("used", used), ("old", named_by_key_alone)] {
            let outcome = cluster.ask(name, create(key, "Other.").1, 1_000);
            assert!(matches!(outcome, Ok(Outcome::KeyTaken(twin)) if twin == first), "{name}: {outcome:?}");
        }
    }
}
