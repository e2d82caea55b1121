//! Placement, repair, joining and draining.

mod backups;

use std::collections::{BTreeMap, BTreeSet};

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name, creation};

const FIVE: [&str; 5] = ["ada", "ben", "cyd", "dot", "eve"];

fn filled(names: &[Name]) -> (Cluster, Vec<DocId>) {
    let mut cluster = Cluster::tuned(names, Tuning { grace_ms: 5_000, ..Tuning::default() });
    let docs = (0..20).map(|number| cluster.create("ada", &format!("Text {number}"))).collect();
    cluster.pass(5_000);
    (cluster, docs)
}

fn assert_three_copies(cluster: &mut Cluster, docs: &[DocId]) {
    for (number, doc) in docs.iter().enumerate() {
        let holders = cluster.holders(*doc);
        assert_eq!(holders.len(), 3, "{doc} is on {holders:?}");
        for name in holders {
            assert_eq!(cluster.own_text(name, *doc), format!("Text {number}"));
        }
    }
}

fn short_of_copies(cluster: &mut Cluster) -> u64 {
    cluster.survey("ada", Query::Status).statuses.iter().map(|status| status.short_of_copies).sum()
}

/// `per_machine` servers to a machine, and the machines in the offices by turns.
fn ring(servers: u64, per_machine: u64, offices: u64) -> Ring {
    let member = |number: u64| {
        let profile = Profile {
            id: PeerId(number),
            name: String::new(),
            machine: (number / per_machine).to_string(),
            office: (number / per_machine % offices).to_string(),
            address: String::new(),
            url: String::new(),
            owner: None,
        };
        Member::new(profile, 0)
    };
    Ring::new(&(0..servers).map(member).collect::<Vec<_>>(), Level::NEWEST)
}

fn documents() -> impl Iterator<Item = DocId> {
    (0..20_000).map(|number| DocId::for_key("", &number.to_string()))
}

#[test]
fn servers_hold_even_shares_and_have_few_neighbours() {
    for offices in [1, 3] {
        let ring = ring(51, 1, offices);
        let mut shares = BTreeMap::<PeerId, (usize, BTreeSet<PeerId>)>::new();
        for homes in documents().map(|doc| ring.homes(doc, 3)) {
            for home in &homes {
                let (held, neighbours) = shares.entry(*home).or_default();
                *held += 1;
                neighbours.extend(homes.iter().filter(|other| *other != home));
            }
        }
        let mean = 3 * documents().count() / 51;
        assert!(shares.values().all(|(held, neighbours)| *held < mean * 5 / 4 && neighbours.len() <= 5), "{shares:?}");
    }
}

#[test]
fn a_join_replaces_at_most_one_home() {
    for servers in [15, 50, 64, 65, 300] {
        let (before, after) = (ring(servers, 1, 1), ring(servers + 1, 1, 1));
        for doc in documents() {
            let old = before.homes(doc, 3);
            assert!(after.homes(doc, 3).iter().filter(|home| !old.contains(home)).count() <= 1, "{servers}, {doc}");
        }
    }
}

#[test]
fn homes_are_on_different_machines_and_spread_over_offices() {
    let ring = ring(60, 5, 3);
    for doc in documents() {
        let (three, seven) = (ring.homes(doc, 3), ring.homes(doc, 7));
        assert_eq!(three[..], seven[..3]);
        assert_eq!(three.iter().map(|peer| peer.0 / 5 % 3).collect::<BTreeSet<_>>().len(), 3);
        assert_eq!(seven.iter().map(|peer| peer.0 / 5).collect::<BTreeSet<_>>().len(), 7);
    }
}

#[test]
fn newcomers_share_their_seeds_and_pass_over_a_dead_one() {
    let mut cluster = Cluster::of(&FIVE[..3]);
    cluster.power_off("cyd");
    let newcomers: Vec<Name> = (0..12).map(|number| &*format!("new{number}").leak()).collect();
    for name in &newcomers {
        cluster.add(name, |_| {});
        cluster.peer(name).config.join = FIVE[..3].iter().map(|seed| seed.to_string()).collect();
        cluster.restart_with(name, MemoryDisk::default());
    }
    cluster.pass(1);
    let links = ["ada", "ben"].map(|seed| cluster.node(seed).status().links - 1);
    assert!(links.iter().all(|links| *links > 0) && links[0] + links[1] < 12, "{links:?}");
    cluster.pass(1_000);
    assert!(newcomers.iter().all(|name| cluster.node(name).members().count() == 15));
}

#[test]
fn a_dead_machines_documents_regain_their_copies_and_return_with_it() {
    let (mut cluster, docs) = filled(&FIVE);
    assert_three_copies(&mut cluster, &docs);
    let lost = cluster.node("eve").status().documents;
    cluster.power_off("eve");
    cluster.pass(1_000);
    assert_eq!(short_of_copies(&mut cluster), lost);
    assert_eq!(cluster.survey("ada", Query::Status).silent, [cluster.id("eve")]);
    cluster.pass(8_000);
    assert_three_copies(&mut cluster, &docs);
    assert_eq!(short_of_copies(&mut cluster), 0);

    cluster.start("eve");
    cluster.pass(8_000);
    assert_three_copies(&mut cluster, &docs);
    assert_eq!(cluster.node("eve").status().documents, lost);
}

#[test]
fn a_replaced_disk_counts_as_a_copy_only_once_it_is_refilled() {
    let (mut cluster, _) = filled(&FIVE);
    let lost = cluster.node("eve").status().documents;
    // With no room to fetch anything, Eve is back but stays empty.
    cluster.peer("eve").config.tuning.background_pulls = 0;
    cluster.restart_with("eve", MemoryDisk::default());
    cluster.pass(3_000);
    assert_eq!(short_of_copies(&mut cluster), lost);
    cluster.peer("eve").config.tuning.background_pulls = 1;
    cluster.restart_with("eve", MemoryDisk::default());
    cluster.pass(3_000);
    assert_eq!(short_of_copies(&mut cluster), 0);
}

#[test]
fn the_count_of_short_documents_reaches_zero_while_everyone_types() {
    let (mut cluster, docs) = filled(&FIVE);
    cluster.power_off("eve");
    for _ in 0..100 {
        for doc in &docs[..8] {
            cluster.append(cluster.holders(*doc)[0], *doc, "lawyer", None, "x");
        }
        cluster.pass(80);
    }
    let statuses = cluster.survey("ada", Query::Status).statuses;
    assert_eq!(statuses.iter().map(|status| status.short_of_copies).sum::<u64>(), 0);
    assert_eq!(statuses.iter().map(|status| status.first_home_of).sum::<u64>(), 20);
}

#[test]
fn a_peer_that_is_cut_off_declares_nobody_down() {
    let (mut cluster, _) = filled(&FIVE);
    cluster.isolate("eve");
    cluster.pass(15_000);
    assert!(cluster.node("eve").members().all(|member| !member.down));
    assert_eq!(cluster.node("ada").members().filter(|member| member.down).count(), 1);

    // Nor when its links come back one at a time.
    for name in &FIVE[..4] {
        cluster.mend("eve", name);
        cluster.pass(1_000);
    }
    let corrected = cluster.node("ada").members().filter(|member| member.incarnation > 0);
    assert_eq!(corrected.map(|member| &member.profile.name).collect::<Vec<_>>(), ["eve"]);
}

#[test]
fn a_drained_peer_hands_everything_on_and_leaves() {
    let (mut cluster, docs) = filled(&FIVE);
    let eve = cluster.id("eve");
    cluster.drain("ada", "eve").unwrap();
    cluster.pass(5_000);
    assert_eq!(cluster.node("eve").status().documents, 0);
    assert_eq!(cluster.node("ben").member(eve).unwrap().state, MemberState::Left);
    cluster.power_off("eve");
    assert_three_copies(&mut cluster, &docs);
}

#[test]
fn a_departing_peer_keeps_its_copy_until_every_successor_has_it_on_disk() {
    let (mut cluster, docs) = filled(&FIVE[..4]);
    let doc = *docs.iter().find(|doc| cluster.holders(**doc) == ["ada", "ben", "cyd"]).unwrap();
    cluster.peer("dot").disk_stalled = true;
    cluster.drain("ada", "cyd").unwrap();
    cluster.pass(10_000);
    assert!(cluster.holders(doc).contains(&"cyd"));
    cluster.peer("dot").disk_stalled = false;
    cluster.pass(3_000);
    assert_eq!(cluster.holders(doc), ["ada", "ben", "dot"]);
}

#[test]
fn the_last_two_machines_cannot_be_drained() {
    let mut cluster = Cluster::of(&FIVE[..2]);
    assert!(matches!(cluster.drain("ada", "ben"), Err(Error::Refused(_))));
}

#[test]
fn a_document_is_found_while_all_its_new_homes_are_empty() {
    let (mut cluster, docs) = filled(&FIVE[..3]);
    for number in 0..40 {
        cluster.add(format!("new{number}").leak(), |_| {});
    }
    cluster.pass(30);
    let opens: Vec<Ticket> =
        docs.iter().map(|&doc| cluster.begin("new39", Need::Open { doc, stale: false }, 5_000)).collect();
    cluster.pass(6_000);
    for ticket in opens {
        assert_eq!(cluster.result("new39", ticket), Some(Ok(Outcome::Ready)));
    }
    assert_three_copies(&mut cluster, &docs);
    assert!(docs.iter().any(|doc| cluster.holders(*doc).iter().all(|name| name.starts_with("new"))));
}

/// As after an upgrade that changed the placement, or a restore.
#[test]
fn a_large_cluster_finds_a_document_that_is_far_from_its_homes() {
    let names: Vec<Name> = (0..80).map(|number| &*format!("p{number:02}").leak()).collect();
    let mut cluster = Cluster::of(&names);
    cluster.pass(3_000);
    let (holder, reader) = ("p78", "p79");
    let ring = Ring::new(cluster.node(holder).members(), Level::NEWEST);
    let is_far =
        |doc: &DocId| !ring.homes(*doc, 7).iter().any(|it| [holder, reader].map(|n| cluster.id(n)).contains(it));
    let doc = documents().find(is_far).unwrap();
    let homes = ring.homes(doc, 7);
    let near: Vec<Name> = names.iter().copied().filter(|name| homes.contains(&cluster.id(name))).collect();
    near.iter().for_each(|name| cluster.cut(holder, name));
    cluster.written(holder, creation(doc, "Terms", None), 1_000).unwrap();
    assert_eq!(cluster.read(near[0], doc), Err(Error::CatchingUp));
    assert_eq!(cluster.holders(doc), [holder]);
    assert_eq!(cluster.read(reader, doc).unwrap(), "Terms");

    // The answer is "none" while one machine is out, and "cannot tell" while two are.
    cluster.heal();
    cluster.power_off("p40");
    cluster.pass(1_000);
    let answers: Vec<_> = (0..5).map(|number| cluster.read(reader, DocId([number; 16]))).collect();
    assert!(answers.contains(&Err(Error::NoSuchDocument)), "{answers:?}");
    cluster.power_off("p41");
    cluster.pass(1_000);
    (0..5).for_each(|number| assert_eq!(cluster.read(reader, DocId([number; 16])), Err(Error::CatchingUp)));
}

#[test]
fn any_peer_lists_every_document_once_by_pages() {
    let (mut cluster, mut docs) = filled(&FIVE);
    let (mut listed, mut before) = (Vec::new(), None);
    for _ in 0..3 {
        let page = cluster.survey("eve", Query::Documents(Filter { before, limit: 8, ..Filter::default() })).documents;
        before = page.last().map(|(doc, summary)| (summary.changed_ms, *doc));
        listed.extend(page.into_iter().map(|(doc, _)| doc));
    }
    docs.reverse();
    assert_eq!(listed, docs);
}

#[test]
fn a_revocation_spreads_and_is_stored() {
    let mut cluster = Cluster::of(&FIVE);
    cluster.isolate("eve");
    let now = cluster.now();
    cluster.node("ada").revoke(now, "token").unwrap();
    cluster.pass(100);
    cluster.heal();
    cluster.pass(3_000);
    cluster.isolate("eve");
    cluster.power_off("eve");
    cluster.start("eve");
    assert!(cluster.node("eve").is_revoked("token"));
}

#[test]
fn a_drain_that_would_leave_one_home_calls_itself_off() {
    for is_other_dead in [false, true] {
        let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
        let doc = cluster.create("ada", "Pay.");
        let (statuses, now) = (cluster.survey("ada", Query::Status).statuses, cluster.now());
        cluster.node("cyd").drain(now, "cyd", &statuses, false).unwrap();
        if is_other_dead {
            cluster.power_off("ben");
        } else {
            cluster.node("ben").drain(now, "ben", &statuses, false).unwrap();
        }
        cluster.pass(12_000);
        cluster.append_saved("ada", doc, " Now.");
    }
}

#[test]
fn an_empty_copy_does_not_keep_a_drain_from_ending() {
    let (mut cluster, _) = filled(&FIVE);
    cluster.drain("ada", "eve").unwrap();
    for _ in 0..20 {
        cluster.begin("eve", Need::Open { doc: DocId([1; 16]), stale: false }, 1_000);
        cluster.pass(500);
    }
    let eve = cluster.id("eve");
    assert_eq!(cluster.node("ada").member(eve).unwrap().state, MemberState::Left);
}
