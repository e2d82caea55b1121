//! Bugs that the simulator found. Its seeds play out differently as the protocol changes, and these do not.

use retract_store::{Appends, Disk, MemoryDisk, Options, Request, Store};
use retract_sync::*;
use retract_text::{Selection, Splice, Step, Unit};

use crate::cluster::{Cluster, writer};

fn impatient() -> Tuning {
    Tuning { grace_ms: 5_000, ..Tuning::default() }
}

#[test]
fn a_guest_that_becomes_a_home_forgets_what_it_heard_as_a_guest() {
    let names = ["ada", "ben", "cyd", "dot"];
    let mut cluster = Cluster::tuned(&names, impatient());
    let doc = cluster.create("ada", "Old");
    cluster.pass(5_000);
    let homes = cluster.holders(doc);
    let guest = names.into_iter().find(|name| !homes.contains(name)).unwrap();
    assert_eq!(cluster.read(guest, doc).unwrap(), "Old");
    // Watching keeps the guest's copy from being handed back.
    cluster.node(guest).watch(doc).unwrap();
    cluster.append_saved(homes[0], doc, " and new");
    cluster.power_off(homes[2]);
    while !cluster.node(guest).route(doc).local {
        cluster.pass(1);
    }
    assert_eq!(cluster.read(guest, doc).unwrap(), "Old and new");
}

#[test]
fn a_dead_machine_with_half_the_peers_is_declared_down() {
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd"], impatient());
    let crowd = ["x1", "x2", "x3"];
    crowd.into_iter().for_each(|name| cluster.add(name, |profile| profile.machine = "x".into()));
    cluster.pass(2_000);
    crowd.into_iter().for_each(|name| cluster.power_off(name));
    cluster.pass(10_000);
    assert_eq!(cluster.node("ada").members().filter(|member| member.down).count(), 3);
}

#[test]
fn a_wiped_machine_whose_peers_find_only_each_other_denies_nothing() {
    let mut cluster = Cluster::default();
    let wiped = ["a1", "a2"];
    wiped.into_iter().for_each(|name| cluster.add(name, |profile| profile.machine = "a".into()));
    ["ben", "cyd"].into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(2_000);
    let doc = cluster.create("ben", "Terms");
    for name in wiped {
        ["ben", "cyd"].into_iter().for_each(|other| cluster.cut(name, other));
        cluster.power_off(name);
    }
    wiped.into_iter().for_each(|name| cluster.restart_with(name, MemoryDisk::default()));
    cluster.pass(5_000);
    assert_eq!(cluster.node("a1").members().count(), 2);
    assert_eq!(cluster.read("a1", doc), Err(Error::CatchingUp));
}

#[test]
fn a_wiped_founder_denies_nothing_while_its_newcomer_was_told_of_others() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ben", "Terms");
    cluster.add("new", |_| {});
    cluster.peer("new").config.join = vec!["ada".into(), "ben".into()];
    for name in ["ada", "new"] {
        ["ben", "cyd"].into_iter().for_each(|other| cluster.cut(name, other));
        cluster.restart_with(name, MemoryDisk::default());
    }
    cluster.pass(5_000);
    assert_eq!(cluster.node("ada").members().count(), 2);
    assert_eq!([cluster.read("ada", doc), cluster.read("new", doc)], [Err(Error::CatchingUp), Err(Error::CatchingUp)]);
    cluster.heal();
    cluster.pass(3_000);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Terms");
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::NoSuchDocument));
}

#[test]
fn a_restart_does_not_make_a_cut_off_pair_sure_that_it_is_the_cluster() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ben", "Terms");
    cluster.add("new", |_| {});
    for name in ["ada", "new"] {
        cluster.peer(name).config.join = vec!["ada".into(), "ben".into(), "new".into()];
        ["ben", "cyd"].into_iter().for_each(|other| cluster.cut(name, other));
        cluster.restart_with(name, MemoryDisk::default());
    }
    cluster.pass(3_000);
    assert!(crate::newcomers::refuses_all(&mut cluster, "new"));
    cluster.power_off("new");
    cluster.start("new");
    cluster.pass(3_000);
    assert_eq!(cluster.read("new", doc), Err(Error::CatchingUp));
}

#[test]
fn a_stale_address_to_join_raises_no_doubt_in_a_cluster_that_remembers_itself() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    cluster.create("ben", "Terms");
    cluster.pass(2_000);
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.add("new", |_| {});
    cluster.add("gone", |_| {});
    cluster.power_off("gone");
    cluster.peer("new").config.join.push("gone".into());
    cluster.restart_with("new", MemoryDisk::default());
    cluster.pass(4_000);
    assert_eq!(cluster.node("new").members().count(), 4);
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::NoSuchDocument));
}

#[test]
fn a_peer_whose_frames_make_no_sense_is_dialled_seldom_and_joined_once_they_do() {
    let mut cluster = Cluster::of(&["ada"]);
    cluster.peer("ada").is_garbled = true;
    cluster.add("ben", |_| {});
    cluster.pass(25_000);
    let refused = cluster.node("ada").counters().bad_frames;
    assert!((5..10).contains(&refused), "{refused} links");
    assert!(!cluster.node("ben").is_ready());
    cluster.peer("ada").is_garbled = false;
    cluster.pass(10_000);
    assert_eq!(cluster.node("ben").members().count(), 2);
}

#[test]
fn nothing_is_denied_while_a_server_that_could_hold_it_is_down() {
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd", "dot"], impatient());
    cluster.power_off("dot");
    cluster.pass(10_000);
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::CatchingUp));
    cluster.drain("ada", "dot").unwrap();
    cluster.pass(1_000);
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::NoSuchDocument));
}

#[test]
fn damage_to_a_document_that_nobody_opens_is_mended() {
    let tuning = Tuning { snapshot_after_bytes: 0, idle_ms: 1_000, scrub_ms: 60_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd"], tuning);
    cluster.create("ada", "Terms");
    cluster.pass(10_000);
    assert_eq!(cluster.node("cyd").status().loaded, 0);
    let disk = cluster.peer("cyd").disk.clone();
    let snapshot = disk.list().unwrap().into_iter().find(|name| name.starts_with("doc-")).unwrap();
    disk.tamper(&snapshot, |bytes| bytes[20] ^= 1);
    assert_eq!(retract_store::verify(&disk).unwrap().problems.len(), 1);
    cluster.pass(60_000);
    let verified = retract_store::verify(&disk).unwrap();
    assert_eq!((verified.documents, verified.problems), (1, vec![]));
}

#[test]
fn a_laptop_gives_up_roster_news_that_every_server_has_lost() {
    let (servers, (mut cluster, _)) = (["ada", "ben", "cyd"], crate::laptops::office());
    let state = |cluster: &mut Cluster| {
        let cyd = cluster.id("cyd");
        cluster.node("laptop").member(cyd).unwrap().state
    };
    servers.into_iter().for_each(|name| cluster.peer(name).disk_stalled = true);
    cluster.drain("ada", "cyd").unwrap();
    cluster.pass(1_000);
    assert_eq!(state(&mut cluster), MemberState::Draining);
    servers.into_iter().for_each(|name| cluster.power_off(name));
    for name in servers {
        cluster.peer(name).disk_stalled = false;
        cluster.start(name);
    }
    cluster.pass(10_000);
    assert_eq!(state(&mut cluster), MemberState::Active);
}

#[test]
fn a_catch_up_that_outruns_the_disk_goes_on_as_soon_as_it_can() {
    let tuning = Tuning { unsynced_bytes: 2_000, slice_bytes: 4_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd"], tuning);
    let doc = cluster.create("ada", "");
    cluster.isolate("cyd");
    (0..100).for_each(|_| cluster.append_saved("ada", doc, &"word ".repeat(100)));
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!(cluster.own_text("cyd", doc).len(), 50_000);
}

#[test]
fn a_list_of_splices_is_refused_at_a_base_where_its_run_stands_taken_back() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ada", "Pay");
    let run = cluster.open_run("ada", doc, "agent");
    cluster.append("ada", doc, "agent", Some(run), " now");
    let (now, node) = (cluster.now(), cluster.node("ada"));
    let [taking, undoing] = [(); 2].map(|()| node.sign(now, &writer("reviewer"), ""));
    let revert = node.write(now, doc, |document| document.revert(&Selection::Runs(vec![run]), &taking, None)).unwrap();
    node.write(now, doc, |document| document.undo(revert.run, &undoing, None)).unwrap();
    let steps = [3, 4].map(|at| Step::Typed(Splice { at, delete: 0, insert: "!" }));
    let edit = EditRequest { run: Some(run), base: Some(&revert.into()), steps: &steps, unit: Unit::Scalar, key: None };
    assert_eq!(node.edit(now, doc, &writer("agent"), &edit), Err(retract_text::Error::RunReverted(run).into()));
}

#[test]
fn a_mended_copy_of_a_restricted_document_is_restricted() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ada", "Pay.");
    crate::laptops::restrict(&mut cluster, doc, "lawyer");
    // The stored summary is from before that, and the damage costs no change, so nothing new arrives to mend it.
    cluster.power_off("cyd");
    let (mut store, _) = Store::open(cluster.peer("cyd").disk.clone(), Options::default()).unwrap();
    store.submit(Request::Append(Appends::of(doc.0, [[0u8; 3]], 1)));
    store.settle();
    cluster.start("cyd");
    assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay.");
    assert_eq!(cluster.node("cyd").summary(doc).unwrap().access, ["lawyer"]);
}

#[test]
fn an_announcement_that_was_overtaken_settles_no_later_one() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ada", "Old");
    cluster.pass(5_000);
    let run = cluster.open_run("ada", doc, "amy");
    cluster.pass(1);
    cluster.append("ada", doc, "amy", Some(run), " one");
    cluster.pass(5);
    // Cyd has the first edit. Word of that is slow, and so is the second edit.
    cluster.peer("cyd").receives_late_ms = 2_000;
    cluster.pass(900);
    let sent_ms = cluster.now().steady_ms;
    cluster.append("ada", doc, "amy", Some(run), " two");
    cluster.pass(5);
    cluster.peer("cyd").receives_late_ms = 0;
    while cluster.node("cyd").status().behind == 0 {
        cluster.pass(1);
    }
    cluster.peer("cyd").receives_late_ms = 2_000;
    while cluster.now().steady_ms < sent_ms + 1_990 {
        assert_eq!(cluster.node("cyd").status().behind, 1);
        cluster.pass(1);
    }
}

#[test]
fn a_home_asks_again_for_what_a_stranger_told_of_and_then_forgot() {
    let names = Vec::from_iter("a b c d e f g h i j k l m n o p q r s t".split(' '));
    let mut cluster = Cluster::tuned(&names, Tuning { small_cluster: 2, ..Tuning::default() });
    for stranger in ["r", "s", "t"] {
        let old = cluster.peer(stranger).disk.durable_copy();
        cluster.isolate(stranger);
        let doc = cluster.node(stranger).new_doc_id();
        cluster.written(stranger, crate::cluster::creation(doc, "Unsaved.", None), 0).unwrap();
        cluster.pass(4_000);
        // It tells of the document, and is gone before it hears the pull.
        cluster.peer(stranger).receives_late_ms = 600;
        cluster.heal();
        let behind = |cluster: &mut Cluster| names.iter().map(|name| cluster.node(name).status().behind).sum::<u64>();
        while behind(&mut cluster) == 0 {
            cluster.append(stranger, doc, "amy", None, ".");
            cluster.pass(10);
        }
        cluster.peer(stranger).receives_late_ms = 0;
        cluster.restart_with(stranger, old);
        cluster.pass(4_000);
        assert_eq!(behind(&mut cluster), 0, "{stranger}");
    }
}
