//! A peer claims only what it has evidence for, and all that it has evidence for.

use retract_store::{Disk, MemoryDisk};
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::laptops::{office, restrict};
use crate::newcomers::refuses_all;
use crate::sharing::share;

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];
const FIVE: [Name; 5] = ["ada", "ben", "cyd", "dot", "eve"];
const NEWCOMERS: [Name; 6] = ["n1", "n2", "n3", "n4", "n5", "n6"];

fn filled(names: &[Name], count: usize) -> (Cluster, Vec<DocId>) {
    let mut cluster = Cluster::tuned(names, Tuning { grace_ms: 5_000, ..Tuning::default() });
    let docs = (0..count).map(|_| cluster.create("ada", "Old")).collect();
    cluster.pass(5_000);
    (cluster, docs)
}

fn says_safe(cluster: &mut Cluster, name: Name) -> bool {
    cluster.survey(name, Query::Status).is_safe()
}

fn out_of_touch(cluster: &mut Cluster, name: Name, doc: DocId) -> Vec<Name> {
    let now = cluster.now();
    let replicas = cluster.node(name).replicas(now, doc);
    let is_named = |other: &Name| replicas.iter().any(|it| it.peer == cluster.id(other) && !it.in_touch);
    cluster.names().into_iter().filter(is_named).collect()
}

/// The text, if the peer gives it as current.
fn current_text(cluster: &mut Cluster, name: Name, doc: DocId) -> Option<String> {
    cluster.read(name, doc).ok().filter(|_| out_of_touch(cluster, name, doc).is_empty())
}

fn list(cluster: &mut Cluster, name: Name, filter: Filter) -> Survey {
    cluster.survey(name, Query::Documents(Filter { limit: 1_000, ..filter }))
}

fn assert_every_claim_is_positive(cluster: &mut Cluster, names: &[Name], docs: &[DocId]) {
    for name in names {
        assert!(says_safe(cluster, name) && !cluster.node(name).is_cut_off(), "{name}");
        let listed = list(cluster, name, Filter::default());
        assert_eq!((listed.documents.len(), listed.silent), (docs.len(), vec![]), "{name}");
        assert_eq!(cluster.read(name, DocId([1; 16])), Err(Error::NoSuchDocument), "{name}");
        assert!(docs.iter().all(|doc| current_text(cluster, name, *doc).is_some()), "{name}");
    }
}

#[test]
fn disks_replaced_in_turn_as_soon_as_status_allows_lose_nothing() {
    let (mut cluster, docs) = filled(&FIVE, 60);
    for name in FIVE {
        cluster.restart_with(name, MemoryDisk::default());
        assert!((0..2_000).any(|_| says_safe(&mut cluster, name)), "{name} never says that it is safe");
        assert!(docs.iter().all(|doc| cluster.holders(*doc).len() == 3), "{name} said so too early");
    }
}

#[test]
fn a_replica_that_lags_is_not_a_copy() {
    let (mut cluster, docs) = filled(&TRIO, 10);
    // Cyd is told of the edits when the link is back, and has no room to fetch them.
    cluster.peer("cyd").config.tuning.background_pulls = 0;
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.pass(3_000);
    assert!(says_safe(&mut cluster, "ada"));
    cluster.isolate("cyd");
    docs[..7].iter().for_each(|doc| cluster.append_saved("ada", *doc, " and new"));
    cluster.heal();
    for name in TRIO.into_iter().cycle().take(12) {
        assert!(!says_safe(&mut cluster, name));
    }
    let statuses = cluster.survey("ada", Query::Status).statuses;
    let sum = |figure: fn(&Status) -> u64| statuses.iter().map(figure).sum::<u64>();
    assert_eq!([sum(|it| it.short_of_copies), sum(|it| it.behind), sum(|it| it.first_home_of)], [7, 7, 10]);
}

#[test]
fn a_copy_that_is_only_in_memory_is_not_a_copy() {
    let (mut cluster, docs) = filled(&TRIO, 2);
    cluster.peer("cyd").disk_stalled = true;
    cluster.append_saved("ada", docs[0], " and new");
    assert!(!says_safe(&mut cluster, "ada"));
    cluster.peer("cyd").disk_stalled = false;
    assert!(says_safe(&mut cluster, "ada"));
}

#[test]
fn a_busy_cluster_is_safe_and_in_touch_although_its_replicas_are_never_equal() {
    let mut cluster = Cluster::in_offices(&["a1", "a2", "b1", "b2", "c1"]);
    let docs: Vec<DocId> = (0..6).map(|_| cluster.create("a1", "")).collect();
    cluster.pass(5_000);
    let mut asked = Vec::new();
    for turn in 0..600 {
        let doc = docs[turn % docs.len()];
        let name = cluster.holders(doc)[turn / docs.len() % 3];
        cluster.append(name, doc, name, None, "x");
        assert_eq!(out_of_touch(&mut cluster, name, doc), [""; 0]);
        if turn % 20 == 0 {
            cluster.create("a1", "New");
            asked.push((name, cluster.begin(name, Need::Survey(Query::Status), 2_000)));
        }
        cluster.pass(5);
    }
    cluster.pass(2_000);
    for (name, ticket) in asked {
        assert!(matches!(cluster.result(name, ticket), Some(Ok(Outcome::Surveyed(survey))) if survey.is_safe()));
    }
}

#[test]
fn a_home_that_returns_while_machines_join_gives_no_old_text_as_current() {
    let (mut cluster, docs) = filled(&TRIO, 60);
    cluster.power_off("cyd");
    docs.iter().for_each(|doc| cluster.append_saved("ada", *doc, " and new"));
    // The newcomers stay empty, and Cyd reaches only them.
    cluster.tuning.background_pulls = 0;
    NEWCOMERS.into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(300);
    ["ada", "ben"].into_iter().for_each(|name| cluster.cut("cyd", name));
    cluster.peer("cyd").config.join.push("n1".into());
    cluster.start("cyd");
    cluster.pass(2_000);
    assert_eq!(cluster.node("cyd").members().count(), 9);
    let is_moved = |cluster: &mut Cluster, doc: DocId| {
        let (route, old) = (cluster.node("cyd").route(doc), ["ada", "ben"].map(|name| cluster.id(name)));
        route.local && !route.peers.iter().any(|peer| old.contains(peer))
    };
    let moved: Vec<DocId> = docs.iter().copied().filter(|doc| is_moved(&mut cluster, *doc)).collect();
    assert!(!moved.is_empty());
    assert_eq!(cluster.read("cyd", moved[0]), Err(Error::CatchingUp));
    cluster.heal();
    cluster.pass(500);
    for doc in moved {
        assert_eq!(cluster.read("cyd", doc).unwrap(), "Old and new");
    }
}

#[test]
fn a_search_by_author_after_a_power_cut_waits_for_the_disks_to_be_read() {
    let (mut cluster, docs) = filled(&TRIO, 40);
    for doc in &docs {
        let change = cluster.append("ada", *doc, "agent", None, " and wrong");
        assert!(cluster.is_saved("ada", *doc, change));
    }
    TRIO.into_iter().for_each(|name| cluster.power_off(name));
    TRIO.into_iter().for_each(|name| cluster.start(name));
    let found = list(&mut cluster, "ada", Filter { author: Some(("agent".into(), 0)), ..Filter::default() });
    assert_eq!((found.documents.len(), found.silent), (docs.len(), vec![]));
}

#[test]
fn an_empty_disk_with_nobody_in_reach_speaks_for_nobody() {
    // Ada founded the cluster, so she has nobody to join.
    for name in ["ada", "cyd"] {
        let (mut cluster, _) = filled(&TRIO, 1);
        cluster.isolate(name);
        cluster.restart_with(name, MemoryDisk::default());
        cluster.pass(5_000);
        assert!(!says_safe(&mut cluster, name));
        match cluster.ask(name, Need::Survey(Query::Documents(Filter::default())), 2_000) {
            Ok(Outcome::Surveyed(survey)) => assert_eq!(survey.silent, [cluster.id(name)]),
            other => assert_eq!(other, Err(Error::CatchingUp)),
        }
    }
}

#[test]
fn an_old_copy_and_those_made_from_it_do_not_vouch_for_each_other() {
    let (mut cluster, docs) = filled(&FIVE, 1);
    let (doc, homes) = (docs[0], cluster.holders(docs[0]));
    let (cut_off, old) = (&homes[..2], homes[2]);
    let rest: Vec<Name> = FIVE.into_iter().filter(|name| !cut_off.contains(name)).collect();
    cluster.power_off(old);
    cluster.append_saved(cut_off[0], doc, " and new");
    cut_off.iter().for_each(|one| rest.iter().for_each(|other| cluster.cut(one, other)));
    cluster.start(old);
    cluster.pass(20_000);
    assert_eq!(cluster.holders(doc).len(), 5, "the new homes have copied the old text");
    for _ in 0..2 {
        for name in &rest {
            assert_eq!(cluster.read(name, doc), Err(Error::CatchingUp));
            assert_eq!(out_of_touch(&mut cluster, name, doc), cut_off);
        }
        rest.iter().for_each(|name| cluster.power_off(name));
        rest.iter().for_each(|name| cluster.start(name));
        cluster.pass(3_000);
    }
    cluster.heal();
    cluster.pass(5_000);
    assert!(FIVE.iter().all(|name| current_text(&mut cluster, name, doc).unwrap() == "Old and new"));
}

#[test]
fn every_list_during_a_join_is_whole() {
    let (mut cluster, docs) = filled(&TRIO, 60);
    cluster.tuning.background_pulls = 1;
    NEWCOMERS.into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(10);
    for name in ["ada", "n1", "cyd", "n6"].into_iter().cycle().take(200) {
        let listed = list(&mut cluster, name, Filter::default());
        assert_eq!((listed.documents.len(), listed.silent), (docs.len(), vec![]), "{name}");
        cluster.pass(13);
    }
    cluster.pass(5_000);
    assert_every_claim_is_positive(&mut cluster, &["ada", "n3"], &docs);
}

#[test]
fn a_guests_old_copy_lists_nothing_that_was_restricted_since() {
    let (mut cluster, docs) = filled(&FIVE, 1);
    let (doc, homes) = (docs[0], cluster.holders(docs[0]));
    let guest = FIVE.into_iter().find(|name| !homes.contains(name)).unwrap();
    cluster.read(guest, doc).unwrap();
    share(&mut cluster, homes[0], doc, "clerk", &["clerk"]);
    // First while it has the copy, and then while it remembers having had it.
    for _ in 0..2 {
        let mut count = |reader: &str| {
            let listed = list(&mut cluster, guest, Filter { reader: Some(reader.into()), ..Filter::default() });
            (listed.documents.len(), listed.silent)
        };
        assert_eq!([count("lou"), count("clerk")], [(0, vec![]), (1, vec![])]);
        cluster.pass(5_000);
        assert_eq!(cluster.holders(doc), homes);
    }
}

#[test]
fn a_returning_home_takes_no_edit_from_the_laptop_of_a_user_who_was_removed_meanwhile() {
    let (mut cluster, doc) = office();
    cluster.power_off("cyd");
    restrict(&mut cluster, doc, "clerk");
    cluster.append("laptop", doc, "lou", None, " Late.");
    // The laptop is the first to reach Cyd.
    ["ada", "ben"].into_iter().for_each(|name| cluster.cut("cyd", name));
    cluster.start("cyd");
    cluster.pass(5_000);
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!(TRIO.map(|name| cluster.own_text(name, doc)), ["Pay."; 3]);
}

#[test]
fn a_copy_that_is_known_to_lag_is_out_of_touch_and_the_others_are_not() {
    let (mut cluster, docs) = filled(&TRIO, 2);
    cluster.peer("cyd").config.tuning.background_pulls = 0;
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.pass(3_000);
    cluster.isolate("cyd");
    cluster.append_saved("ada", docs[0], " and new");
    cluster.heal();
    cluster.pass(2_000);
    assert_eq!(cluster.own_text("cyd", docs[0]), "Old");
    assert_eq!(out_of_touch(&mut cluster, "cyd", docs[0]), ["ada", "ben"]);
    assert_eq!(out_of_touch(&mut cluster, "cyd", docs[1]), [""; 0]);
}

#[test]
fn a_link_that_carries_only_old_news_is_out_of_touch() {
    let (mut cluster, docs) = filled(&TRIO, 1);
    // As behind a thin link, whose queue grows: frames keep arriving, each later than the last.
    for delay_ms in (0..6_000).step_by(50) {
        cluster.peer("cyd").receives_late_ms = delay_ms;
        cluster.pass(100);
    }
    cluster.append_saved("ada", docs[0], " and new");
    cluster.pass(2_000);
    assert_eq!(cluster.node("cyd").status().links, 2);
    assert_eq!(cluster.node("cyd").hindrance(), Some(Hindrance::CutOff));
    assert_eq!(cluster.own_text("cyd", docs[0]), "Old");
    assert_eq!(out_of_touch(&mut cluster, "cyd", docs[0]), ["ada", "ben"]);
}

#[test]
fn with_a_machine_dead_every_document_works_and_names_it_only_if_it_was_a_home() {
    for has_power_cuts in [false, true] {
        let (mut cluster, docs) = filled(&FIVE, 20);
        let was_home: Vec<bool> = docs.iter().map(|doc| cluster.holders(*doc).contains(&"eve")).collect();
        cluster.power_off("eve");
        // Within the grace period and after it.
        for wait_ms in [0, 20_000] {
            cluster.pass(wait_ms);
            if has_power_cuts {
                FIVE[..4].iter().for_each(|name| cluster.power_off(name));
                FIVE[..4].iter().for_each(|name| cluster.start(name));
            }
            cluster.pass(if has_power_cuts { 1_000 } else { 2_100 });
            for (doc, was_home) in docs.iter().zip(&was_home) {
                for name in cluster.holders(*doc) {
                    let began_ms = cluster.now().steady_ms;
                    cluster.read(name, *doc).unwrap();
                    cluster.append_saved(name, *doc, ".");
                    assert!(cluster.now().steady_ms - began_ms < 25);
                    assert_eq!(out_of_touch(&mut cluster, name, *doc), &["eve"][..usize::from(*was_home)]);
                }
            }
        }
        assert!(!says_safe(&mut cluster, "ada"));
        // `look_alikes` has the history in which a plain order would lose an edit.
        if has_power_cuts {
            assert!(matches!(cluster.drain("ada", "eve"), Err(Error::Refused(_))));
        }
        cluster.order_drain("ada", "eve", has_power_cuts).unwrap();
        cluster.pass(5_000);
        assert_every_claim_is_positive(&mut cluster, &FIVE[..4], &docs);
    }
}

#[test]
fn a_document_of_five_homes_opens_once_two_are_back() {
    let mut cluster = Cluster::of(&FIVE);
    let (doc, writer) = (cluster.node("ada").new_doc_id(), crate::cluster::writer("clerk"));
    let content = NewDocument {
        title: "Terms".into(),
        text: "Old".into(),
        replicas: 5,
        access: Vec::new(),
        ..Default::default()
    };
    cluster.written("ada", Need::Create { doc, content, writer, key: None }, 1_000).unwrap();
    cluster.pass(3_000);
    FIVE.into_iter().for_each(|name| cluster.power_off(name));
    cluster.start("ada");
    assert_eq!(cluster.read("ada", doc), Err(Error::CatchingUp));
    cluster.start("ben");
    assert_eq!(cluster.read("ada", doc).unwrap(), "Old");
    assert_eq!(out_of_touch(&mut cluster, "ada", doc), FIVE[2..]);
}

#[test]
fn a_founder_that_has_lost_its_roster_does_not_take_itself_for_the_cluster() {
    let (mut cluster, docs) = filled(&TRIO, 1);
    cluster.power_off("ada");
    cluster.append_saved("ben", docs[0], " and new");
    cluster.peer("ada").disk.tamper("blob-roster", |bytes| bytes[20] ^= 1);
    cluster.isolate("ada");
    cluster.start("ada");
    cluster.pass(3_000);
    assert_eq!(cluster.read("ada", docs[0]), Err(Error::CatchingUp));
    assert_eq!(out_of_touch(&mut cluster, "ada", docs[0]), ["ada"]);
    assert!(refuses_all(&mut cluster, "ada"));
    cluster.heal();
    cluster.pass(5_000);
    assert_every_claim_is_positive(&mut cluster, &TRIO, &docs);
}

/// Watches the laptop until it has the text and is in touch with the home. It must not be in touch any sooner.
fn assert_laptop_catches_up_honestly(cluster: &mut Cluster, home: Name, doc: DocId, text: &str) {
    for _ in 0..10_000 {
        cluster.pass(1);
        let now = cluster.now();
        let Ok(own) = cluster.node("laptop").read(now, doc, |document| document.text()) else { continue };
        if !out_of_touch(cluster, "laptop", doc).contains(&home) {
            return assert_eq!(own, text);
        }
    }
    cluster.read("laptop", doc).unwrap();
    assert_eq!(current_text(cluster, "laptop", doc).as_deref(), Some(text));
}

#[test]
fn a_laptop_is_not_in_touch_with_a_home_that_does_not_know_of_its_pin() {
    let (mut cluster, busy) = office();
    let doc = cluster.create("ada", "Old");
    cluster.pass(2_000);
    ["ada", "ben"].into_iter().for_each(|name| cluster.cut("cyd", name));
    cluster.pass(3_000);
    // The pin builds on an edit whose proof and seals Cyd alone does not believe.
    cluster.node("cyd").set_notary(Notary { seal_key: [8; 32], check_proof: Box::new(|_| None) });
    cluster.node("laptop").keep_proof("kim".into(), "token of kim".into());
    cluster.read("laptop", doc).unwrap();
    cluster.append("laptop", doc, "kim", None, "");
    cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
    // While the link is busy, nothing but Cyd's announcements would tell the laptop of an edit.
    for turn in 0..50 {
        cluster.append("cyd", if turn == 20 { doc } else { busy }, "lawyer", None, ".");
        cluster.pass(100);
    }
    assert_eq!([cluster.own_text("cyd", doc), cluster.own_text("laptop", doc)], ["Old.", "Old"]);
    assert_eq!(out_of_touch(&mut cluster, "laptop", doc), ["cyd"]);

    // Cyd's first announcement shows that it knows of the pin, and not that its earlier words covered the document.
    cluster.heal();
    assert_laptop_catches_up_honestly(&mut cluster, "cyd", doc, "Old.");
}

#[test]
fn a_laptop_that_lost_its_unpinning_takes_no_word_from_before_it_read_its_copy() {
    let (mut cluster, doc) = office();
    // The stored summary has the pin, and is then outdated, so the copy is in no digest until it has been read.
    cluster.power_off("laptop");
    cluster.start("laptop");
    cluster.pass(5_000);
    cluster.append("laptop", doc, "lou", None, " Mine.");
    cluster.pass(10);
    let still_pinned = cluster.peer("laptop").disk.durable_copy();
    cluster.written("laptop", Need::Pin { doc, pinned: false }, 1_000).unwrap();
    cluster.pass(100);
    cluster.append_saved("ada", doc, " Later.");
    cluster.pass(3_000);
    cluster.restart_with("laptop", still_pinned);
    cluster.peer("laptop").disk_stalled = true;
    cluster.pass(2_000);
    cluster.peer("laptop").disk_stalled = false;
    assert_laptop_catches_up_honestly(&mut cluster, "ada", doc, "Pay. Mine. Later.");
}

#[test]
fn a_change_that_is_damaged_in_every_copy_is_an_alarm_although_nobody_opens_it() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { idle_ms: 1_000, ..Tuning::default() });
    let doc = cluster.create("ada", "Pay");
    cluster.append_saved("ada", doc, " within thirty days");
    cluster.pass(10_000);
    assert!(says_safe(&mut cluster, "ada"));
    for disk in TRIO.map(|name| cluster.peer(name).disk.clone()) {
        for file in disk.list().unwrap() {
            disk.tamper(&file, |bytes| {
                bytes.windows(6).position(|window| window == b"thirty").inspect(|at| bytes[*at] = b'T');
            });
        }
    }
    cluster.pass(20_000);
    assert!(!says_safe(&mut cluster, "ada"));
    assert_eq!(cluster.read("ben", doc).unwrap(), "Pay");
    cluster.pass(5_000);
    assert!(TRIO.iter().all(|name| !says_safe(&mut cluster, name)));
}

#[test]
fn a_stale_read_on_a_server_has_what_the_holders_in_reach_have() {
    let (mut cluster, docs) = filled(&TRIO, 1);
    cluster.power_off("cyd");
    cluster.append_saved("ada", docs[0], " and new");
    cluster.start("cyd");
    cluster.ask("cyd", Need::Open { doc: docs[0], stale: true }, 1_000).unwrap();
    assert_eq!(cluster.own_text("cyd", docs[0]), "Old and new");
}

#[test]
fn a_machine_that_has_just_died_is_drained_and_every_claim_is_positive_again() {
    let (mut cluster, docs) = filled(&FIVE, 20);
    cluster.power_off("eve");
    cluster.pass(500);
    cluster.drain("ada", "eve").unwrap();
    cluster.pass(3_000);
    assert_eq!(cluster.node("ben").members().count(), 4);
    assert_every_claim_is_positive(&mut cluster, &FIVE[..4], &docs);
}

#[test]
fn documents_made_on_two_peers_at_once_leave_none_short() {
    let mut cluster = Cluster::of(&FIVE);
    for _ in 0..300 {
        for name in ["ada", "dot"] {
            let doc = cluster.node(name).new_doc_id();
            cluster.begin(name, crate::cluster::creation(doc, "New", None), 1_000);
        }
        cluster.pass(10);
    }
    let survey = cluster.survey("ben", Query::Status);
    assert!(survey.is_safe(), "{survey:?}");
    assert_eq!(survey.statuses.iter().map(|status| status.first_home_of).sum::<u64>(), 600);
}

#[test]
fn closing_a_closed_run_names_the_change_that_closed_it_also_on_a_shorter_chain() {
    let (mut cluster, docs) = filled(&TRIO, 1);
    let (doc, agent) = (docs[0], crate::cluster::writer("agent"));
    let run = cluster.open_run("ada", doc, "agent");
    cluster.pass(10);
    cluster.isolate("cyd");
    (0..3).for_each(|_| _ = cluster.append("ada", doc, "agent", Some(run), "."));
    cluster.own_text("cyd", doc);
    let now = cluster.now();
    let end = cluster.node("cyd").close_run(now, doc, &agent, run).unwrap();
    cluster.heal();
    cluster.pass(3_000);
    assert_eq!(cluster.read("ben", doc).unwrap(), "Old...");
    let now = cluster.now();
    assert_eq!(cluster.node("ben").close_run(now, doc, &agent, run), Ok(end));
}

#[test]
fn empty_disks_that_were_told_to_join_only_each_other_deny_nothing() {
    let (mut cluster, docs) = filled(&FIVE, 20);
    let doc = *docs.iter().find(|doc| cluster.holders(**doc).contains(&"eve")).unwrap();
    for name in TRIO {
        cluster.peer(name).config.join = TRIO.map(String::from).into();
        FIVE[3..].iter().for_each(|other| cluster.cut(name, other));
        cluster.power_off(name);
    }
    TRIO.into_iter().for_each(|name| cluster.restart_with(name, MemoryDisk::default()));
    cluster.pass(5_000);
    assert_eq!(cluster.node("ada").members().count(), 3);
    assert_eq!(cluster.read("ada", doc), Err(Error::CatchingUp));
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Old");
}

#[test]
fn idle_documents_cost_no_traffic() {
    let bytes_sent = |count| {
        let (mut cluster, _) = filled(&FIVE, count);
        let before = cluster.node("ada").counters().bytes_sent;
        cluster.pass(40_000);
        cluster.node("ada").counters().bytes_sent - before
    };
    let (few, many) = (bytes_sent(10), bytes_sent(100));
    assert!(many < few + few / 10, "{few} bytes with 10 documents, and {many} with 100");
}

#[test]
fn documents_open_after_restarts_while_two_machines_are_down_and_name_those() {
    let (mut cluster, mut docs) = filled(&FIVE, 30);
    for name in ["eve", "dot"] {
        cluster.power_off(name);
        cluster.pass(12_000);
    }
    docs.extend((0..10).map(|_| cluster.create("ada", "Old")));
    for name in TRIO {
        cluster.power_off(name);
        cluster.start(name);
        cluster.pass(3_000);
    }
    for name in TRIO {
        assert!(docs.iter().all(|doc| cluster.read(name, *doc) == Ok("Old".into())), "{name}");
        assert!(docs.iter().any(|doc| out_of_touch(&mut cluster, name, *doc) == ["dot", "eve"]), "{name}");
    }
}

#[test]
fn a_founder_on_a_disk_from_before_the_others_joined_waits_to_be_dialled() {
    let mut cluster = Cluster::of(&["ada"]);
    let doc = cluster.node("ada").new_doc_id();
    cluster.written("ada", crate::cluster::creation(doc, "Old", None), 0).unwrap();
    cluster.pass(3_000);
    let alone = cluster.peer("ada").disk.durable_copy();
    ["ben", "cyd"].into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(3_000);
    cluster.append_saved("ada", doc, " and new");
    cluster.create("ben", "Another");
    cluster.power_off("ada");
    cluster.pass(2_000);
    cluster.restart_with("ada", alone);
    assert_eq!(cluster.node("ada").hindrance(), Some(Hindrance::Joining));
    let listing = cluster.begin("ada", Need::Survey(Query::Documents(Filter { limit: 9, ..Filter::default() })), 2_000);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Old and new");
    cluster.pass(2_000);
    let Some(Ok(Outcome::Surveyed(listed))) = cluster.result("ada", listing) else { panic!("no list") };
    assert_eq!(listed.documents.len(), 2);
}

#[test]
fn newcomers_that_join_through_a_first_server_with_a_new_disk_are_no_cluster() {
    let (mut cluster, docs) = filled(&TRIO, 1);
    cluster.isolate("ada");
    cluster.restart_with("ada", MemoryDisk::default());
    for name in &NEWCOMERS[..2] {
        cluster.add(name, |_| {});
        ["ben", "cyd"].into_iter().for_each(|old| cluster.cut(name, old));
    }
    cluster.pass(4_000);
    for name in ["ada", "n1"] {
        assert!(refuses_all(&mut cluster, name));
        assert_eq!(cluster.read(name, docs[0]), Err(Error::CatchingUp));
    }
    cluster.heal();
    cluster.pass(8_000);
    assert!(says_safe(&mut cluster, "n1") && cluster.read("n1", docs[0]).is_ok());
}

#[test]
fn in_a_large_cluster_new_homes_name_the_former_ones_that_are_silent() {
    let old = ["ada", "ben", "cyd", "dot", "eve", "fay", "gus"];
    let mut cluster = Cluster::of(&old);
    let create = |cluster: &mut Cluster| {
        let doc = cluster.node("ada").new_doc_id();
        let content = NewDocument {
            title: "Terms".into(),
            text: "Old".into(),
            replicas: 7,
            access: Vec::new(),
            ..Default::default()
        };
        cluster
            .written("ada", Need::Create { doc, content, writer: crate::cluster::writer("clerk"), key: None }, 0)
            .unwrap();
        doc
    };
    let docs: Vec<DocId> = (0..30).map(|_| create(&mut cluster)).collect();
    cluster.pass(3_000);
    docs.iter().for_each(|doc| _ = cluster.read("fay", *doc));
    old[..5].iter().for_each(|name| cluster.power_off(name));
    docs.iter().for_each(|doc| cluster.append_saved("fay", *doc, " and new"));
    old[5..].iter().for_each(|name| cluster.power_off(name));
    old[..5].iter().for_each(|name| cluster.start(name));
    (0..65).for_each(|number| cluster.add(format!("n{number}").leak(), |_| {}));
    cluster.pass(8_000);
    for doc in &docs {
        let home = *cluster.holders(*doc).last().unwrap();
        assert_eq!(current_text(&mut cluster, home, *doc), None);
    }
}

#[test]
fn a_home_that_has_yet_to_read_its_disk_does_not_cancel_what_it_had_announced() {
    let (mut cluster, docs) = filled(&TRIO, 1);
    // Cyd is told of the edits, and has no room to fetch them.
    cluster.peer("cyd").config.tuning.background_pulls = 0;
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.pass(3_000);
    cluster.isolate("cyd");
    cluster.append_saved("ada", docs[0], " and new");
    cluster.pass(4_000);
    cluster.heal();
    cluster.pass(3_000);
    cluster.append_saved("ada", docs[0], " again");
    cluster.power_off("ada");
    cluster.peer("ada").files_stalled = true;
    cluster.start("ada");
    for _ in 0..2_000 {
        assert!(out_of_touch(&mut cluster, "cyd", docs[0]).contains(&"ada"));
        cluster.pass(1);
    }
}

#[test]
fn a_create_is_only_as_current_as_the_answers_that_nobody_had_the_document() {
    let (mut cluster, _) = filled(&TRIO, 0);
    // Step by step, so that no link falls silent.
    for late_ms in [500, 1_000, 1_500, 2_000, 2_500] {
        cluster.peer("ada").receives_late_ms = late_ms;
        cluster.pass(3_000);
    }
    let (doc, key) = (DocId([7; 16]), Some(retract_text::Key::new("clerk", "k", b"Old")));
    let first_try = cluster.begin("ada", crate::cluster::creation(doc, "Old", key), 10_000);
    cluster.pass(10);
    cluster.written("ben", crate::cluster::creation(doc, "Old", key), 0).unwrap();
    while cluster.result("ada", first_try).is_none() {
        cluster.pass(1);
    }
    assert_eq!(out_of_touch(&mut cluster, "ada", doc), ["ben", "cyd"]);
}

#[test]
fn one_silent_machine_hides_nothing_unless_it_may_have_the_only_copy() {
    let hides = |cluster: &mut Cluster, silent: Name| {
        cluster.power_off(silent);
        cluster.pass(3_000);
        list(cluster, "ada", Filter::default()).may_hide
    };
    let (mut cluster, docs) = filled(&FIVE, 20);
    assert!(!hides(&mut cluster, "eve"));
    let listed = list(&mut cluster, "ada", Filter::default());
    assert_eq!((listed.documents.len(), listed.silent), (docs.len(), vec![cluster.id("eve")]));
    assert!(hides(&mut cluster, "dot"));
    cluster.restart_with("dot", MemoryDisk::default());
    cluster.pass(10_000);
    assert!(list(&mut cluster, "ada", Filter::default()).may_hide);
    assert!(hides(&mut office().0, "cyd"));
}
