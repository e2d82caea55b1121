//! Restarts, twins and replaced disks, and what a returning peer hears before it lets anyone in.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::laptops::office;
use crate::losses::says_safe;

const THREE: [Name; 3] = ["ada", "ben", "cyd"];

/// Starts a peer of this name, on a machine of this name, from a copy of another's disk.
fn copy(cluster: &mut Cluster, original: Name, name: Name) {
    cluster.add(name, |_| {});
    let disk = cluster.peer(original).disk.durable_copy();
    cluster.restart_with(name, disk);
}

fn is_briefed(cluster: &mut Cluster, name: Name) -> bool {
    let now = cluster.now();
    cluster.node(name).is_briefed(now)
}

fn revoke(cluster: &mut Cluster, name: Name, credential: &str) {
    let now = cluster.now();
    cluster.node(name).revoke(now, credential).unwrap();
    cluster.pass(100);
}

#[test]
fn no_restart_makes_a_twin_whatever_the_clock_and_the_age_of_the_disk() {
    let (mut cluster, mut random) = (Cluster::of(&THREE), blake3::Hasher::new().finalize_xof());
    let mut disks = vec![MemoryDisk::default()];
    for round in 0..60 {
        let mut dice = [0; 4];
        random.fill(&mut dice);
        disks.push(cluster.peer("cyd").disk.durable_copy());
        cluster.clocks_back_ms = u64::from(dice[0]) * 1_000;
        // The others may still hold its link, or get its last words late.
        if dice[1] % 2 == 0 {
            cluster.cut("cyd", "ben");
        }
        cluster.restart_with("cyd", disks[usize::from(dice[2]) % disks.len()].durable_copy());
        cluster.heal();
        cluster.pass(u64::from(dice[3]).pow(2) / 64);
        assert!(!cluster.node("cyd").is_twin(), "round {round}");
    }
    cluster.pass(3_000);
    assert!(THREE.iter().all(|name| cluster.node(name).hindrance().is_none()));
    assert_eq!(cluster.node("ada").members().count(), 3);
}

#[test]
fn of_several_copies_only_the_first_serves_and_the_others_keep_their_documents() {
    let mut cluster = Cluster::of(&THREE);
    let doc = cluster.create("ada", "Pay.");
    for name in ["dot", "eve"] {
        cluster.pass(10);
        copy(&mut cluster, "cyd", name);
    }
    cluster.pass(10_000);
    let hindrances = ["cyd", "dot", "eve"].map(|name| cluster.node(name).hindrance());
    assert_eq!(hindrances, [None, Some(Hindrance::Twin), Some(Hindrance::Twin)]);
    assert_eq!(cluster.node("ada").status().twins.len(), 2);
    assert_eq!(cluster.holders(doc).len(), 5);

    // The operator keeps a copy in place of the original.
    ["cyd", "dot", "eve"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.start("dot");
    cluster.pass(3_000);
    assert_eq!((cluster.node("dot").id(), cluster.node("dot").hindrance()), (cluster.id("cyd"), None));
    assert!(cluster.node("ada").status().twins.is_empty());
}

#[test]
#[should_panic = "open: twin-then-empty-disk"]
fn an_empty_disk_takes_its_old_place_although_a_twin_had_the_last_word() {
    let mut cluster = Cluster::of(&THREE);
    let doc = cluster.create("ada", "Pay.");
    cluster.pass(3_000);
    cluster.isolate("cyd");
    copy(&mut cluster, "cyd", "dot");
    cluster.cut("cyd", "dot");
    cluster.pass(400);
    cluster.power_off("dot");
    cluster.restart_with("cyd", MemoryDisk::default());
    cluster.heal();
    cluster.pass(10_000);
    let is_safe_unaided = says_safe(&mut cluster, "ada");
    cluster.order_drain("ada", "dot", true).unwrap();
    cluster.pass(10_000);
    cluster.append_saved("cyd", doc, " Now.");
    assert!(says_safe(&mut cluster, "ada") && cluster.read("ben", doc).unwrap() == "Pay. Now.");
    assert!(is_safe_unaided, "open: twin-then-empty-disk");
}

/// A server whose clock has been set back since its start, and a copy of its folder that starts on that clock.
fn with_a_copy_on_an_earlier_clock(is_draining: bool) -> (Cluster, Vec<DocId>) {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd", "eve"]);
    let docs = (0..4).map(|_| cluster.create("ada", "Pay.")).collect();
    cluster.pass(2_000);
    cluster.clocks_back_ms = 3_600_000;
    if is_draining {
        cluster.drain("ada", "cyd").unwrap();
    }
    copy(&mut cluster, "cyd", "dot");
    (cluster, docs)
}

#[test]
fn a_copy_is_the_later_one_whatever_its_clock_says() {
    for meet_directly in [false, true] {
        let (mut cluster, _) = with_a_copy_on_an_earlier_clock(false);
        if meet_directly {
            let (now, claims) = (cluster.now(), ["dot", "cyd"].map(|name| cluster.node(name).claim()));
            ["cyd", "dot"]
                .into_iter()
                .zip(claims)
                .for_each(|(name, claim)| cluster.node(name).handle_claim(now, claim));
        }
        cluster.pass(5_000);
        assert_eq!(["cyd", "dot"].map(|name| cluster.node(name).hindrance()), [None, Some(Hindrance::Twin)]);
    }
}

/// The copy's last words can arrive after it has been thrown away, when nobody looks for a twin any more.
#[test]
fn a_drained_server_that_had_a_twin_hands_on_its_last_copy() {
    for twin_ms in [1, 3, 5, 10, 30, 100, 300, 1_000, 3_000] {
        let (mut cluster, docs) = with_a_copy_on_an_earlier_clock(true);
        cluster.peer("cyd").receives_late_ms = 40;
        cluster.pass(twin_ms);
        cluster.power_off("dot");
        cluster.pass(10_000);
        assert!(!cluster.node("cyd").is_twin(), "after {twin_ms} ms");
        assert!(docs.iter().all(|doc| cluster.holders(*doc) == ["ada", "ben", "eve"]), "after {twin_ms} ms");
    }
}

#[test]
fn a_copy_elsewhere_does_not_make_its_original_a_second_machine() {
    let mut cluster = Cluster::of(&["ada", "ben"]);
    cluster.add("cyd", |profile| profile.machine = "ben".into());
    cluster.pass(1_000);
    let docs: Vec<DocId> = (0..8).map(|_| cluster.create("ada", "Pay.")).collect();
    cluster.pass(5_000);
    let doc = *docs.iter().find(|doc| cluster.holders(**doc).contains(&"cyd")).unwrap();
    cluster.read("ben", doc).unwrap();
    // Ben hears that Cyd has moved, and yet keeps its link to the Cyd beside it, who is told nothing of that.
    cluster.cut("cyd", "ada");
    cluster.cut("cyd", "ben");
    cluster.cut("dot", "ben");
    copy(&mut cluster, "cyd", "dot");
    cluster.pass(100);
    let cyd = cluster.id("cyd");
    assert_eq!(cluster.node("ben").member(cyd).unwrap().profile.machine, "dot");
    cluster.power_off("dot");
    cluster.power_off("ada");
    cluster.mend("cyd", "ben");
    let change = cluster.append("ben", doc, "lawyer", None, " Now.");
    assert!(!cluster.is_saved("ben", doc, change));
}

#[test]
fn a_new_disk_that_first_meets_only_a_newcomer_still_takes_its_old_entry() {
    let mut cluster = Cluster::of(&THREE);
    let old = cluster.id("cyd");
    cluster.power_off("cyd");
    cluster.peer("cyd").config.me.id = PeerId(7);
    cluster.peer("cyd").config.join.clear();
    cluster.isolate("cyd");
    cluster.restart_with("cyd", MemoryDisk::default());
    cluster.add("dot", |_| {});
    cluster.peer("dot").config.join = vec!["cyd".into()];
    ["ada", "ben"].into_iter().for_each(|name| cluster.cut("dot", name));
    cluster.restart_with("dot", MemoryDisk::default());
    cluster.pass(2_000);
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!(cluster.node("cyd").id(), old);
    assert_eq!(cluster.node("ada").members().count(), 4);
}

#[test]
fn a_laptop_cannot_pass_for_another_peer_or_fill_the_roster() {
    let (mut cluster, _) = office();
    let laptop = |owner: &str| Credential::Laptop { owner: owner.into(), id: "any".into(), groups: Vec::new() };
    let (ben, lous) = (cluster.id("ben"), cluster.id("laptop"));
    assert!(!cluster.node("ada").admits(ben, &laptop("lou")) && !cluster.node("ada").admits(lous, &laptop("max")));
    for number in 0..150 {
        let me = &mut cluster.peer("laptop").config.me;
        (me.id, me.machine) = (PeerId(number), number.to_string());
        cluster.restart_with("laptop", MemoryDisk::default());
        cluster.pass(10);
    }
    assert_eq!(cluster.node("ada").members().filter(|member| member.is_laptop()).count(), 100);
    assert!(
        cluster.node("ada").admits(lous, &laptop("lou")) && cluster.node("ada").admits(PeerId(999), &laptop("max"))
    );
}

#[test]
fn a_returning_server_takes_nothing_from_a_revoked_laptop() {
    let mut cluster = Cluster::in_offices(&["a1", "a2", "b1"]);
    cluster.add("b-laptop", |profile| (profile.owner, profile.office) = (Some("lou".into()), "b".into()));
    cluster.pass(2_000);
    let doc = cluster.create("a1", "Pay.");
    cluster.written("b-laptop", Need::Pin { doc, pinned: true }, 2_000).unwrap();
    cluster.pass(1_000);
    cluster.power_off("b1");
    revoke(&mut cluster, "a1", "b-laptop");
    cluster.append("b-laptop", doc, "lou", None, " Late.");
    cluster.start("b1");
    cluster.pass(5_000);
    assert!(["a1", "a2", "b1"].iter().all(|name| cluster.own_text(name, doc) == "Pay."));
}

#[test]
fn a_new_disk_is_not_briefed_by_a_seed_that_has_missed_a_revocation() {
    let mut cluster = Cluster::of(&THREE);
    cluster.cut("ada", "ben");
    cluster.power_off("cyd");
    revoke(&mut cluster, "ben", "token");
    cluster.restart_with("cyd", MemoryDisk::default());
    while !is_briefed(&mut cluster, "cyd") {
        cluster.pass(1);
    }
    assert!(cluster.node("cyd").is_revoked("token"));
}

#[test]
fn the_end_of_a_partition_holds_callers_up_until_its_revocations_are_known() {
    for revoked_while_cut_off in [&[][..], &["one", "two", "three"]] {
        let mut cluster = Cluster::in_offices(&["a1", "a2", "b1"]);
        cluster.isolate("b1");
        revoked_while_cut_off.iter().for_each(|token| revoke(&mut cluster, "b1", token));
        revoke(&mut cluster, "a1", "token");
        cluster.pass(5_000);
        assert!(is_briefed(&mut cluster, "b1") && cluster.node("b1").is_cut_off());
        cluster.heal();
        let mut was_held = false;
        while !cluster.node("b1").is_revoked("token") {
            cluster.pass(1);
            was_held |= !is_briefed(&mut cluster, "b1");
            assert!(is_briefed(&mut cluster, "a1") || !revoked_while_cut_off.is_empty());
        }
        assert!(was_held);
    }
}

#[test]
fn empty_peers_of_one_machine_do_not_take_each_other_for_the_cluster() {
    let mut cluster = Cluster::of(&THREE);
    cluster.add("dot", |profile| profile.machine = "cyd".into());
    cluster.pass(1_000);
    let old = cluster.id("cyd");
    ["cyd", "dot"].into_iter().for_each(|name| cluster.power_off(name));
    revoke(&mut cluster, "ada", "token");
    cluster.peer("cyd").config.me.id = PeerId(7);
    for (name, sibling) in [("cyd", "dot"), ("dot", "cyd")] {
        cluster.peer(name).config.join = vec!["ada".into(), sibling.into()];
        ["ada", "ben"].into_iter().for_each(|other| cluster.cut(name, other));
        cluster.restart_with(name, MemoryDisk::default());
    }
    cluster.pass(1_000);
    assert_eq!(cluster.node("cyd").hindrance(), Some(Hindrance::Joining));
    assert!(!is_briefed(&mut cluster, "cyd"));
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!((cluster.node("cyd").id(), cluster.node("cyd").hindrance()), (old, None));
    assert_eq!(cluster.node("ada").members().count(), 4);
}

#[test]
fn a_second_laptop_with_the_same_owner_and_machine_is_the_twin() {
    let mut cluster = Cluster::of(&THREE);
    for name in ["laptop", "other"] {
        cluster.add(name, |profile| (profile.owner, profile.machine) = (Some("lou".into()), "laptop".into()));
        cluster.peer(name).config.join = THREE.map(String::from).into();
        cluster.restart_with(name, MemoryDisk::default());
        cluster.pass(5_000);
    }
    assert_eq!(cluster.node("laptop").id(), cluster.id("laptop"));
    assert_eq!(["laptop", "other"].map(|name| cluster.node(name).hindrance()), [None, Some(Hindrance::Twin)]);
}

#[test]
fn a_guessed_identity_is_still_a_guess_after_a_restart() {
    let mut cluster = Cluster::of(&THREE);
    let (doc, cyd) = (cluster.create("ada", "Pay."), cluster.id("cyd"));
    cluster.peer("cyd").config.me.url = "moved".into();
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.pass(1_000);
    // As at an address that Cyd has left, it derives Cyd's ID.
    cluster.add("dot", |profile| profile.id = cyd);
    cluster.isolate("dot");
    cluster.peer("dot").config.join.clear();
    cluster.restart_with("dot", MemoryDisk::default());
    cluster.pass(400);
    cluster.peer("dot").config.join = vec!["ada".into()];
    ["dot", "cyd"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.heal();
    for name in ["dot", "cyd"] {
        cluster.start(name);
        cluster.pass(5_000);
    }
    assert_eq!(["cyd", "dot"].map(|name| cluster.node(name).hindrance()), [None, None]);
    assert_eq!((cluster.node("cyd").id(), cluster.node("ada").members().count()), (cyd, 4));
    assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay.");
}

#[test]
fn a_laptop_that_dials_a_new_disk_before_that_has_found_its_id_is_linked_under_that_id() {
    let (mut cluster, _) = crate::laptops::office();
    let cyd = cluster.id("cyd");
    // As after a move, its first guess is another ID.
    cluster.peer("cyd").config.me.id = PeerId(7);
    cluster.peer("cyd").receives_late_ms = 20;
    cluster.restart_with("cyd", MemoryDisk::default());
    for ms in [500, 15_000] {
        cluster.pass(ms);
        assert_eq!((cluster.node("cyd").id(), cluster.node("laptop").status().unreachable), (cyd, vec![]));
    }
}

#[test]
fn an_empty_peer_that_guesses_the_id_of_one_that_has_moved_is_no_loss() {
    let mut cluster = Cluster::of(&THREE);
    let cyd = cluster.id("cyd");
    // As at an address that Cyd has left, it derives Cyd's ID. Others join at the same time, so news comes first.
    for (heir, delay_ms) in [("dot", 0), ("eve", 1), ("fay", 2), ("gus", 3), ("hal", 4)] {
        cluster.add(format!("{heir}'s seed").leak(), |_| {});
        cluster.pass(delay_ms);
        cluster.add(heir, |profile| profile.id = cyd);
        // With the same seed it would also derive the name of Cyd's folder.
        cluster.peer(heir).config.seed = 10 + delay_ms;
        cluster.restart_with(heir, MemoryDisk::default());
        cluster.pass(3_000);
    }
    let lost = cluster.node("ada").members().filter(|member| member.marks.lost > 0);
    let lost = Vec::from_iter(lost.map(|member| member.profile.name.as_str()));
    assert!(lost.is_empty(), "{lost:?}");
}

#[test]
fn a_new_disk_leaves_no_second_laptop_if_no_server_heard_both_of_its_ids_from_itself() {
    let (mut cluster, _) = office();
    let old = cluster.id("laptop");
    cluster.power_off("laptop");
    ["ben", "cyd"].into_iter().for_each(|far| cluster.cut("ada", far));
    cluster.pass(3_000);
    cluster.peer("laptop").config.me.id = PeerId(99);
    cluster.restart_with("laptop", MemoryDisk::default());
    while cluster.node("laptop").id() != old {
        cluster.pass(1);
    }
    cluster.cut("laptop", "ada");
    cluster.pass(4_000);
    ["ben", "cyd"].into_iter().for_each(|far| cluster.mend("ada", far));
    cluster.pass(4_000);
    cluster.heal();
    cluster.pass(4_000);
    let laptops = cluster.node("ada").members().filter(|it| it.is_laptop()).map(Member::id);
    assert_eq!(Vec::from_iter(laptops), [old]);
}
