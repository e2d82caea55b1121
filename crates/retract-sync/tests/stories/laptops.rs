//! Pins, offline work, and what a laptop may have.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, creation, founded, writer};

/// Three servers, and Lou's laptop with one pinned document.
pub fn office() -> (Cluster, DocId) {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
    cluster.pass(1_000);
    let doc = cluster.create("ada", "Pay.");
    cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
    cluster.pass(1_000);
    (cluster, doc)
}

pub fn restrict(cluster: &mut Cluster, doc: DocId, access: &str) {
    let now = cluster.now();
    let signature = cluster.node("ada").sign(now, &writer("clerk"), "");
    let attributes = [(attribute::ACCESS, access)];
    cluster.node("ada").write(now, doc, |document| document.set_attributes(&attributes, &signature, None)).unwrap();
    cluster.pass(10);
}

#[test]
fn a_laptop_works_offline_through_a_restart_and_merges_on_return() {
    let (mut cluster, doc) = office();
    cluster.append_saved("ada", doc, " One.");
    cluster.isolate("laptop");
    cluster.append("laptop", doc, "lou", None, " Train.");
    cluster.pass(10);
    cluster.power_off("laptop");
    cluster.start("laptop");
    assert_eq!(cluster.own_text("laptop", doc), "Pay. One. Train.");
    cluster.append_saved("ada", doc, " Two.");
    cluster.heal();
    cluster.pass(3_000);
    let text = cluster.own_text("laptop", doc);
    assert!(text.contains(" Train.") && text.contains(" Two."));
    assert_eq!(cluster.own_text("cyd", doc), text);
}

#[test]
fn a_laptop_is_never_a_home_and_confirms_nothing() {
    let (mut cluster, doc) = office();
    let other = cluster.create("ada", "Other.");
    assert_eq!(cluster.holders(other), ["ada", "ben", "cyd"]);
    cluster.power_off("ben");
    cluster.power_off("cyd");
    let change = cluster.append("ada", doc, "lawyer", None, " Now.");
    assert!(!cluster.is_saved("ada", doc, change));
    assert_eq!(cluster.own_text("laptop", doc), "Pay. Now.");
}

#[test]
fn unpinning_hands_the_copy_back() {
    let (mut cluster, doc) = office();
    cluster.append("laptop", doc, "lou", None, " Mine.");
    cluster.written("laptop", Need::Pin { doc, pinned: false }, 1_000).unwrap();
    cluster.pass(8_000);
    assert_eq!(cluster.holders(doc), ["ada", "ben", "cyd"]);
    assert_eq!(cluster.own_text("ben", doc), "Pay. Mine.");
}

#[test]
fn a_laptop_that_lost_its_own_unpinning_learns_of_it() {
    let (mut cluster, doc) = office();
    let still_pinned = cluster.peer("laptop").disk.durable_copy();
    cluster.written("laptop", Need::Pin { doc, pinned: false }, 1_000).unwrap();
    cluster.pass(100);
    cluster.restart_with("laptop", still_pinned);
    cluster.append_saved("ada", doc, " Later.");
    cluster.pass(5_000);
    let replicas = cluster.node("laptop").placement(doc);
    assert!(replicas.iter().all(|replica| !replica.pinned), "nobody sends it changes, yet it has {replicas:?}");
    assert_eq!(cluster.read("laptop", doc).unwrap(), "Pay. Later.");
}

#[test]
fn a_laptop_gets_nothing_that_its_owner_may_not_read() {
    let (mut cluster, pinned) = office();
    let secret = cluster.create("ada", "Secret.");
    restrict(&mut cluster, secret, "clerk");
    assert_eq!(cluster.ask("laptop", Need::Pin { doc: secret, pinned: true }, 1_000), Err(Error::NoSuchDocument));
    let listed = cluster.survey("laptop", Query::Documents(Filter { limit: 10, ..Filter::default() })).documents;
    assert_eq!(listed.iter().map(|(doc, _)| *doc).collect::<Vec<_>>(), [pinned]);

    restrict(&mut cluster, pinned, "clerk\nlawyer");
    cluster.append_saved("ada", pinned, " Hidden.");
    cluster.append("laptop", pinned, "lou", None, " Late.");
    cluster.pass(5_000);
    assert_eq!(cluster.own_text("laptop", pinned), "Pay. Late.");
    assert_eq!(cluster.own_text("ben", pinned), "Pay. Hidden.");
}

#[test]
fn a_revoked_laptop_is_shut_out() {
    let (mut cluster, doc) = office();
    let now = cluster.now();
    cluster.node("ben").revoke(now, "laptop").unwrap();
    cluster.pass(100);
    cluster.append_saved("ada", doc, " Hidden.");
    cluster.pass(5_000);
    assert_eq!(cluster.own_text("laptop", doc), "Pay.");
}

#[test]
fn a_laptop_gives_no_orders() {
    let (mut cluster, _) = office();
    assert!(cluster.drain("laptop", "ada").is_err());
    let now = cluster.now();
    assert!(cluster.node("laptop").revoke(now, "token").is_err());
}

#[test]
fn an_empty_server_does_not_let_in_what_the_others_would_refuse() {
    let (mut cluster, doc) = office();
    restrict(&mut cluster, doc, "clerk");
    cluster.append("laptop", doc, "lou", None, " Late.");
    cluster.restart_with("cyd", MemoryDisk::default());
    // Cyd gets the roster, and then hears from the laptop alone.
    while !cluster.node("cyd").is_ready() {
        cluster.pass(1);
    }
    cluster.cut("cyd", "ada");
    cluster.cut("cyd", "ben");
    cluster.pass(5_000);
    cluster.heal();
    cluster.pass(5_000);
    for name in ["ada", "ben", "cyd"] {
        assert_eq!(cluster.own_text(name, doc), "Pay.");
    }
}

#[test]
fn a_document_made_offline_reaches_its_homes() {
    let (mut cluster, _) = office();
    cluster.isolate("laptop");
    let doc = cluster.node("laptop").new_doc_id();
    cluster.node("laptop").keep_proof("clerk".into(), "token of clerk".into());
    let change = cluster.written("laptop", creation(doc, "Draft.", None), 0).unwrap();
    cluster.pass(5_000);
    cluster.heal();
    cluster.pass(1_000);
    assert!(cluster.is_saved("laptop", doc, change));
    assert_eq!(cluster.read("ben", doc).unwrap(), "Draft.");
}

#[test]
fn typing_just_before_a_crash_still_counts_as_unsaved() {
    let (mut cluster, doc) = office();
    cluster.pass(5_000);
    cluster.isolate("laptop");
    cluster.append("laptop", doc, "lou", None, " Train.");
    cluster.pass(10);
    for _ in 0..2 {
        cluster.power_off("laptop");
        cluster.start("laptop");
        assert_eq!(cluster.own_text("laptop", doc), "Pay. Train.");
        cluster.pass(3_000);
        let now = cluster.now();
        assert!(cluster.node("laptop").unsaved_ms(now, doc) > 0);
        assert!(cluster.node("laptop").status().unsaved_changes >= 2, "the run's start, and its edit");
    }
    cluster.heal();
    cluster.pass(2_000);
    assert_eq!(cluster.node("laptop").status().unsaved_changes, 0);
}

#[test]
fn a_laptop_whose_owner_is_removed_is_in_touch_with_no_home() {
    let (mut cluster, doc) = office();
    let homes_in_touch = |cluster: &mut Cluster| {
        cluster.read("laptop", doc).unwrap();
        let now = cluster.now();
        cluster.node("laptop").replicas(now, doc).iter().filter(|it| it.in_touch && !it.pinned).count()
    };
    assert_eq!(homes_in_touch(&mut cluster), 3);
    restrict(&mut cluster, doc, "clerk");
    cluster.append_saved("ada", doc, " Secret.");
    cluster.pass(2_000);
    for _ in 0..20 {
        assert_eq!(homes_in_touch(&mut cluster), 0);
        cluster.pass(300);
    }
    restrict(&mut cluster, doc, "clerk\nlou");
    cluster.pass(3_000);
    assert_eq!((homes_in_touch(&mut cluster), &*cluster.own_text("laptop", doc)), (3, "Pay. Secret."));
}

#[test]
fn a_laptop_saves_a_new_document_while_two_machines_are_down() {
    let names = ["ada", "ben", "cyd", "dot", "eve", "fay", "gus"];
    let mut cluster = Cluster::tuned(&names, Tuning { grace_ms: 2_000, ..Tuning::default() });
    cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
    cluster.pass(1_000);
    ["fay", "gus"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.pass(8_000);
    let doc = cluster.node("laptop").new_doc_id();
    let content =
        NewDocument { title: "New".into(), text: "New.".into(), replicas: 3, access: Vec::new(), ..Default::default() };
    let change = cluster.written("laptop", Need::Create { doc, content, writer: writer("lou"), key: None }, 0).unwrap();
    assert!(cluster.is_saved("laptop", doc, change));
}

#[test]
fn status_names_a_laptop_whose_edits_are_refused_until_it_proves_their_author() {
    let (mut cluster, doc) = office();
    cluster.append("laptop", doc, "kim", None, " Hers.");
    cluster.pass(2_000);
    let survey = cluster.survey("ben", Query::Status);
    assert!(!survey.is_safe() && survey.statuses.iter().any(|status| status.refused == [(cluster.id("laptop"), doc)]));
    cluster.node("laptop").keep_proof("kim".into(), "token of kim".into());
    cluster.pass(3_000);
    assert!(cluster.survey("ben", Query::Status).is_safe());
}

#[test]
fn also_if_that_is_the_whole_document() {
    let (mut cluster, _) = office();
    let doc = cluster.node("laptop").new_doc_id();
    cluster.written("laptop", creation(doc, "The clerk's.", None), 1_000).unwrap();
    let run = cluster.open_run("laptop", doc, "lou");
    cluster.append("laptop", doc, "lou", Some(run), " Mine.");
    cluster.pass(2_000);
    assert!((0..40).all(|_| (cluster.pass(500), !cluster.survey("ben", Query::Status).is_safe()).1));
    cluster.node("laptop").keep_proof("clerk".into(), "token of clerk".into());
    cluster.pass(3_000);
    assert!(cluster.survey("ben", Query::Status).is_safe());
    assert_eq!(cluster.read("ben", doc).unwrap(), "The clerk's. Mine.");
}

#[test]
fn a_laptop_forgets_the_servers_that_a_rebuilt_cluster_never_had() {
    // The larger roster is compared in parts.
    for rebuilt in [&["n1", "n2", "n3"][..], &["n1", "n2", "n3", "n4", "n5", "n6", "n7", "n8", "n9"]] {
        let (mut cluster, _) = office();
        cluster.names().into_iter().for_each(|name| cluster.power_off(name));
        for name in rebuilt {
            cluster.add(name, |_| {});
            cluster.peer(name).config.join = vec!["n1".into(), "n2".into()];
            cluster.restart_with(name, if *name == "n1" { founded(2) } else { MemoryDisk::default() });
        }
        cluster.pass(3_000);
        cluster.peer("laptop").config.join = vec!["n1".into()];
        cluster.start("laptop");
        cluster.pass(10_000);
        assert_eq!(cluster.node("laptop").members().count(), rebuilt.len() + 1);
        assert_eq!(cluster.node("laptop").cluster(), Some(ClusterId(2)));
        let doc = cluster.create("n1", "Pay.");
        cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
        let change = cluster.append("laptop", doc, "lou", None, " Now.");
        assert!(cluster.is_saved("laptop", doc, change));
        cluster.pass(1_000);
        assert_eq!(cluster.read("n2", doc).unwrap(), "Pay. Now.");
    }
}

#[test]
fn a_laptop_forgets_nobody_on_the_word_of_one_old_disk() {
    let (mut cluster, _) = office();
    let old = cluster.peer("ada").disk.durable_copy();
    cluster.add("dot", |_| {});
    cluster.pass(3_000);
    ["ben", "cyd", "dot"].into_iter().for_each(|name| cluster.isolate(name));
    cluster.restart_with("ada", old);
    cluster.pass(10_000);
    assert_eq!(cluster.node("laptop").members().count(), 5);
}

#[test]
fn an_offline_laptop_gives_the_passages_of_a_closed_run_only_if_it_has_every_edit() {
    let (mut cluster, doc) = office();
    let passages = |cluster: &mut Cluster, run| {
        let now = cluster.now();
        let ticket = cluster.node("laptop").request_on(now, Owner::PEER, Need::Passages { doc, run }, 3_000, true);
        cluster.pass(4_000);
        cluster.result("laptop", ticket).unwrap()
    };
    let [whole, partial] = ["agent", "other"].map(|author| cluster.open_run("ada", doc, author));
    cluster.append("ada", doc, "agent", Some(whole), " One.");
    cluster.append("ada", doc, "other", Some(partial), " Two.");
    cluster.read("cyd", doc).unwrap();
    let now = cluster.now();
    cluster.node("ada").close_run(now, doc, &writer("agent"), whole).unwrap();
    cluster.pass(5_000);
    for (one, other) in [("ada", "cyd"), ("ben", "cyd"), ("ada", "laptop"), ("ben", "laptop")] {
        cluster.cut(one, other);
    }
    let last = cluster.append("ada", doc, "other", Some(partial), " Three.");
    assert!(cluster.is_saved("ada", doc, last));
    let now = cluster.now();
    cluster.node("cyd").close_run(now, doc, &writer("other"), partial).unwrap();
    cluster.pass(10_000);
    cluster.isolate("laptop");
    for _ in 0..2 {
        assert_eq!(cluster.own_text("laptop", doc), "Pay. One. Two.");
        assert_eq!(passages(&mut cluster, whole), Ok(Outcome::Ready));
        let refused = passages(&mut cluster, partial);
        assert!(matches!(refused, Err(Error::MissingChanges(_))), "{refused:?}");
        cluster.power_off("laptop");
        cluster.start("laptop");
    }
    cluster.heal();
    cluster.pass(8_000);
    cluster.isolate("laptop");
    cluster.pass(3_000);
    assert_eq!(cluster.own_text("laptop", doc), "Pay. One. Two. Three.");
    assert_eq!(passages(&mut cluster, partial), Ok(Outcome::Ready));
}

#[test]
fn a_renewed_laptops_new_disk_finds_its_old_id_whenever_it_crashes() {
    for (ms, is_stalled) in (0..12).flat_map(|ms| [(ms, false), (ms, true)]) {
        let (mut cluster, doc) = office();
        let old = cluster.id("laptop");
        cluster.power_off("laptop");
        cluster.peer("laptop").config.me.id = PeerId(99);
        cluster.restart_with("laptop", Default::default());
        cluster.peer("laptop").disk_stalled = is_stalled;
        while cluster.node("ada").member(PeerId(99)).is_none() {
            cluster.pass(1);
        }
        cluster.pass(ms);
        cluster.power_off("laptop");
        cluster.pass(100);
        // A server that has just started misses the laptop's first word about itself.
        cluster.names().into_iter().for_each(|name| cluster.power_off(name));
        cluster.names().into_iter().for_each(|name| cluster.start(name));
        cluster.pass(4_000);
        let laptops = cluster.node("ada").members().filter(|it| it.is_laptop()).map(Member::id);
        assert_eq!(Vec::from_iter(laptops), [old], "{ms} {is_stalled}");
        assert_eq!(cluster.own_text("laptop", doc), "Pay.");
        assert!(cluster.survey("ada", Query::Status).is_safe(), "{ms} {is_stalled}");
    }
}
