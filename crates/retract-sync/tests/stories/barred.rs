//! Taking a laptop's owner off a document drops no edit that was saved before, and leaves no wait without ground.

use retract_store::{Disk, MemoryDisk};
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::laptops::{office, restrict};
use crate::losses::{says_safe, strand};

const SERVERS: [Name; 3] = ["ada", "ben", "cyd"];

fn lose_disk(cluster: &mut Cluster, name: Name) {
    cluster.peer(name).config.join = SERVERS.map(String::from).into();
    cluster.restart_with(name, MemoryDisk::default());
}

fn remove_lou_at_ben(cluster: &mut Cluster, doc: DocId) {
    cluster.read("ben", doc).unwrap();
    let (now, clerk) = (cluster.now(), crate::cluster::writer("clerk"));
    let (signature, access) = (cluster.node("ben").sign(now, &clerk, ""), [(attribute::ACCESS, "max")]);
    cluster.node("ben").write(now, doc, |document| document.set_attributes(&access, &signature, None)).unwrap();
    cluster.pass(10_000);
}

/// A saved edit is on the laptop alone, which is off, and its owner is out.
fn strand_and_remove(is_removed_first: bool) -> (Cluster, DocId) {
    let (mut cluster, doc) = office();
    strand(&mut cluster, doc);
    if is_removed_first {
        remove_lou_at_ben(&mut cluster, doc);
    }
    lose_disk(&mut cluster, "ada");
    cluster.heal();
    cluster.pass(6_000);
    if !is_removed_first {
        remove_lou_at_ben(&mut cluster, doc);
    }
    let (laptop, now) = (cluster.id("laptop"), cluster.now());
    assert!(cluster.node("ben").replicas(now, doc).iter().any(|it| it.peer == laptop && !it.in_touch));
    (cluster, doc)
}

fn assert_awaited_after_each_start(cluster: &mut Cluster, doc: DocId, starts: &[&[Name]]) {
    for starting in starts {
        starting.iter().for_each(|name| (cluster.power_off(name), cluster.start(name)).1);
        cluster.pass(10_000);
        assert!(!says_safe(cluster, "ben"), "{starting:?}");
        assert!(matches!(cluster.drain("ben", "laptop"), Err(Error::Refused(_))));
    }
    assert_eq!(cluster.read("ada", doc).unwrap(), "Pay.");
}

#[test]
fn a_removed_owners_laptop_gives_back_its_saved_edit_and_no_other_and_gets_nothing() {
    for is_removed_first in [false, true] {
        let (mut cluster, doc) = strand_and_remove(is_removed_first);
        assert_awaited_after_each_start(&mut cluster, doc, &[&[], &SERVERS]);
        cluster.append_saved("ben", doc, " Secret.");
        cluster.isolate("laptop");
        cluster.start("laptop");
        let late = cluster.append("laptop", doc, "lou", None, " Late.");
        cluster.heal();
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, "ben") && !cluster.is_saved("laptop", doc, late));
        for text in SERVERS.map(|name| cluster.own_text(name, doc)) {
            assert!(text.contains(" Mine.") && !text.contains(" Late."), "{text}");
        }
        assert_eq!(cluster.own_text("laptop", doc), "Pay. Mine. Late.");
    }
}

#[test]
fn also_if_the_confirmation_was_on_its_way_when_the_disk_was_lost() {
    let (mut cluster, doc) = office();
    ["ben", "cyd"].into_iter().for_each(|far| ["laptop", "ada"].into_iter().for_each(|near| cluster.cut(near, far)));
    cluster.peer("laptop").files_stalled = true;
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    let wait = cluster.begin("laptop", Need::Saved { doc, change }, 1_000);
    cluster.pass(20);
    assert_eq!(cluster.result("laptop", wait), None);
    cluster.isolate("ada");
    lose_disk(&mut cluster, "ada");
    cluster.peer("laptop").files_stalled = false;
    cluster.pass(20);
    assert_eq!(cluster.result("laptop", wait), Some(Ok(Outcome::Saved(true))));
    remove_lou_at_ben(&mut cluster, doc);
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!(SERVERS.map(|name| cluster.own_text(name, doc)), ["Pay. Mine."; 3]);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn without_its_seal_it_is_awaited_until_it_is_let_in_or_given_up() {
    for (is_removed_first, is_let_in) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut cluster, doc) = strand_and_remove(is_removed_first);
        cluster.peer("laptop").disk.remove("blob-evidence").unwrap();
        cluster.start("laptop");
        assert_awaited_after_each_start(&mut cluster, doc, &[&[], &["laptop"], &SERVERS]);
        if is_let_in {
            restrict(&mut cluster, doc, "lou");
        } else {
            cluster.order_drain("ben", "laptop", true).unwrap();
        }
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, "ben"));
        assert_eq!(cluster.read("ben", doc).unwrap(), if is_let_in { "Pay. Mine." } else { "Pay." });
    }
}

#[test]
fn a_laptop_with_nothing_that_the_servers_lack_is_excused_although_the_loss_came_first() {
    let (mut cluster, doc) = office();
    cluster.power_off("laptop");
    lose_disk(&mut cluster, "ada");
    cluster.pass(6_000);
    remove_lou_at_ben(&mut cluster, doc);
    assert!(!says_safe(&mut cluster, "ben"));
    cluster.start("laptop");
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn its_unsaved_edits_neither_hold_it_up_nor_hide_a_saved_one() {
    for (is_stranded, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, doc) = office();
        if is_stranded {
            ["ben", "cyd"]
                .into_iter()
                .for_each(|far| ["laptop", "ada"].into_iter().for_each(|near| cluster.cut(near, far)));
        }
        let saved = cluster.append("laptop", doc, "lou", None, " Mine.");
        cluster.pass(1);
        cluster.append("laptop", doc, "lou", None, " And.");
        assert!(cluster.is_saved("laptop", doc, saved));
        cluster.isolate("laptop");
        cluster.append("laptop", doc, "lou", None, " Offline.");
        cluster.power_off("ada");
        lose_disk(&mut cluster, "ada");
        ["ben", "cyd"].into_iter().for_each(|far| cluster.mend("ada", far));
        cluster.pass(6_000);
        remove_lou_at_ben(&mut cluster, doc);
        if is_restarted {
            let now = cluster.now();
            cluster.node("laptop").prepare_to_stop(now);
            cluster.pass(10);
            cluster.power_off("laptop");
            cluster.start("laptop");
        }
        cluster.heal();
        cluster.pass(6_000);
        assert!(says_safe(&mut cluster, "ben"), "{is_stranded} {is_restarted}");
        let text = cluster.read("ben", doc).unwrap();
        assert!(text.contains("Mine") && !text.contains("Offline"), "{text}");
    }
}

#[test]
fn edits_that_a_removed_owner_has_made_since_hold_up_no_later_loss() {
    let (mut cluster, doc) = office();
    remove_lou_at_ben(&mut cluster, doc);
    let change = cluster.append("laptop", doc, "lou", None, " Late.");
    assert!(!cluster.is_saved("laptop", doc, change));
    SERVERS.into_iter().for_each(|name| cluster.power_off(name));
    SERVERS.into_iter().for_each(|name| cluster.start(name));
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
    for name in SERVERS {
        lose_disk(&mut cluster, name);
        cluster.pass(12_000);
        assert!(says_safe(&mut cluster, "ben"), "{name}");
    }
    assert_eq!(cluster.read("ada", doc).unwrap(), "Pay.");
}

#[test]
fn a_removed_owners_laptop_that_stays_off_is_not_awaited_after_a_later_loss() {
    let (mut cluster, doc) = office();
    cluster.power_off("laptop");
    remove_lou_at_ben(&mut cluster, doc);
    for name in SERVERS {
        lose_disk(&mut cluster, name);
        cluster.pass(6_000);
        assert!(says_safe(&mut cluster, "ben"), "{name}");
    }
}

#[test]
fn nor_do_they_hold_up_a_restart_that_comes_before_the_release_if_the_laptop_crashes() {
    for has_seals in [true, false] {
        let (mut cluster, doc) = office();
        cluster.isolate("laptop");
        let change = cluster.append("laptop", doc, "lou", None, " Late.");
        assert!(!cluster.is_saved("laptop", doc, change));
        cluster.power_off("laptop");
        if !has_seals {
            cluster.peer("laptop").disk.remove("blob-evidence").unwrap();
        }
        SERVERS.into_iter().for_each(|name| cluster.power_off(name));
        cluster.heal();
        SERVERS.into_iter().for_each(|name| cluster.start(name));
        cluster.pass(4_000);
        remove_lou_at_ben(&mut cluster, doc);
        assert!(!says_safe(&mut cluster, "ben"), "the restart has not had the laptop awaited");
        cluster.start("laptop");
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, "ben"));
    }
}

#[test]
fn nor_a_lost_disk_if_it_crashes_while_they_wait() {
    let (mut cluster, doc) = office();
    cluster.isolate("laptop");
    let change = cluster.append("laptop", doc, "lou", None, " Late.");
    cluster.begin("laptop", Need::Saved { doc, change }, 1_000);
    cluster.pass(100);
    cluster.power_off("laptop");
    lose_disk(&mut cluster, "ada");
    cluster.heal();
    cluster.pass(6_000);
    remove_lou_at_ben(&mut cluster, doc);
    cluster.start("laptop");
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn a_saved_edit_on_a_removed_owners_crashed_laptop_comes_back_if_a_disk_is_put_back_unnoticed() {
    let (mut cluster, doc) = office();
    let old = cluster.peer("ada").disk.durable_copy();
    strand(&mut cluster, doc);
    cluster.restart_with("ada", old);
    cluster.heal();
    cluster.pass(6_000);
    remove_lou_at_ben(&mut cluster, doc);
    assert!(!says_safe(&mut cluster, "ben"));
    cluster.start("laptop");
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
    assert_eq!(cluster.read("ben", doc).unwrap(), "Pay. Mine.");
}

/// The words that the laptop has written, and how many of them it has called saved: in a reply, or by counting none as unsaved.
fn work_and_crash(cluster: &mut Cluster, doc: DocId, dice: &mut fastrand::Rng, words: &mut Vec<String>) -> usize {
    let (mut waits, mut saved) = (Vec::new(), 0);
    for _ in 0..dice.usize(1..5) {
        let word = format!(" w{}.", dice.u32(..));
        let change = cluster.append("laptop", doc, "lou", None, &word);
        words.push(word);
        if dice.bool() {
            waits.push((cluster.begin("laptop", Need::Saved { doc, change }, dice.u64(0..600)), words.len()));
        }
        if dice.u8(0..8) == 0 {
            cluster.begin("laptop", Need::Pin { doc, pinned: true }, 500);
        }
        cluster.pass(dice.choice([0, 1, 2, 3, 5, 8, 300, 700]).unwrap());
        let now = cluster.now();
        if cluster.node("laptop").unsaved_ms(now, doc) == 0 {
            saved = words.len();
        }
    }
    waits.retain(|(ticket, _)| cluster.result("laptop", *ticket) == Some(Ok(Outcome::Saved(true))));
    if dice.u8(0..4) == 0 {
        let now = cluster.now();
        cluster.node("laptop").prepare_to_stop(now);
        cluster.pass(2);
    }
    cluster.power_off("laptop");
    waits.into_iter().map(|(_, count)| count).fold(saved, usize::max)
}

#[test]
fn whenever_it_stops_it_gives_back_all_that_it_called_saved_and_nothing_that_no_server_had() {
    let mut verdicts = [0, 0];
    for seed in 0..40 {
        let (dice, (mut cluster, doc)) = (&mut fastrand::Rng::with_seed(seed), office());
        let old = if dice.bool() { cluster.peer("ada").disk.durable_copy() } else { MemoryDisk::default() };
        cluster.peer("laptop").files_every_ms = dice.choice([1, 7, 100]).unwrap();
        let (mut words, mut saved) = (Vec::new(), Vec::new());
        for life in 0..dice.usize(1..4) {
            if life > 0 {
                cluster.start("laptop");
                cluster.pass(dice.choice([0, 1_500]).unwrap());
            }
            match dice.u8(0..3) {
                0 => cluster.isolate("laptop"),
                1 => ["ben", "cyd"]
                    .into_iter()
                    .for_each(|far| ["laptop", "ada"].into_iter().for_each(|near| cluster.cut(near, far))),
                _ => {}
            }
            let before = words.len();
            let count = work_and_crash(&mut cluster, doc, dice, &mut words);
            saved.extend(words[before..count.max(before)].iter().cloned());
            cluster.pass(5);
        }
        let had = SERVERS.map(|name| cluster.own_text(name, doc)).concat();
        cluster.peer("ada").config.join = SERVERS.map(String::from).into();
        cluster.restart_with("ada", old);
        cluster.heal();
        cluster.pass(6_000);
        remove_lou_at_ben(&mut cluster, doc);
        let before = cluster.read("ben", doc).unwrap();
        cluster.start("laptop");
        cluster.pass(4_000);
        let text = cluster.read("ben", doc).unwrap();
        assert!(saved.iter().all(|word| text.contains(word)), "seed {seed}: {saved:?} {text}");
        assert!(words.iter().all(|word| had.contains(word) || !text.contains(word)), "seed {seed}: {had} {text}");
        assert!(says_safe(&mut cluster, "ben"), "seed {seed}: {words:?} {text}");
        verdicts[0] += usize::from(saved.iter().any(|word| !before.contains(word)));
        verdicts[1] += usize::from(words.iter().any(|word| !had.contains(word)));
    }
    assert!(verdicts.iter().all(|count| *count >= 4), "{verdicts:?}");
}

#[test]
fn edits_from_an_offline_spell_count_as_unsaved_until_the_seal_is_stored() {
    for is_restarted in [false, true] {
        let (mut cluster, doc) = office();
        cluster.isolate("laptop");
        cluster.append("laptop", doc, "lou", None, " Mine.");
        cluster.pass(300);
        if is_restarted {
            cluster.power_off("laptop");
            cluster.start("laptop");
            cluster.pass(100);
        }
        cluster.peer("laptop").files_stalled = true;
        cluster.mend("laptop", "ada");
        cluster.pass(3_000);
        let now = cluster.now();
        assert_eq!(cluster.own_text("ada", doc), "Pay. Mine.");
        assert!(cluster.node("laptop").unsaved_ms(now, doc) > 0, "the seal is not stored");
        cluster.peer("laptop").files_stalled = false;
        cluster.pass(10);
        let now = cluster.now();
        assert_eq!(cluster.node("laptop").unsaved_ms(now, doc), 0, "{is_restarted}");
    }
}

#[test]
fn a_folder_without_seals_answers_for_all_that_it_held_and_for_nothing_later() {
    for is_stranded in [false, true] {
        let (mut cluster, doc) = office();
        if is_stranded {
            strand(&mut cluster, doc);
        }
        cluster.power_off("laptop");
        cluster.peer("laptop").disk.remove("blob-evidence").unwrap();
        cluster.isolate("laptop");
        cluster.start("laptop");
        cluster.append("laptop", doc, "lou", None, " Late.");
        cluster.pass(10);
        cluster.power_off("laptop");
        lose_disk(&mut cluster, "ada");
        cluster.heal();
        cluster.pass(6_000);
        remove_lou_at_ben(&mut cluster, doc);
        cluster.start("laptop");
        cluster.pass(4_000);
        assert_eq!(says_safe(&mut cluster, "ben"), !is_stranded);
    }
}

/// The folder does not say whether the edit was called saved before a crash.
#[test]
#[should_panic(expected = "open: removal-drops-awaited-edit")]
fn an_unsaved_edit_from_before_an_upgrade_holds_up_no_loss() {
    let (mut cluster, doc) = office();
    cluster.isolate("laptop");
    let change = cluster.append("laptop", doc, "lou", None, " Late.");
    assert!(!cluster.is_saved("laptop", doc, change));
    cluster.power_off("laptop");
    cluster.peer("laptop").disk.remove("blob-evidence").unwrap();
    lose_disk(&mut cluster, "ada");
    cluster.heal();
    cluster.pass(6_000);
    remove_lou_at_ben(&mut cluster, doc);
    cluster.start("laptop");
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"), "open: removal-drops-awaited-edit");
}

#[test]
fn what_is_saved_with_a_cut_off_home_is_awaited_if_its_disk_is_put_back_whomever_the_laptop_has_reached() {
    let mut stranded = 0;
    for seed in 0..24 {
        let (dice, (mut cluster, doc)) = (&mut fastrand::Rng::with_seed(seed), office());
        ["ben", "cyd"].into_iter().for_each(|far| cluster.cut("ada", far));
        let (old, mut saved) = (cluster.peer("ada").disk.durable_copy(), Vec::new());
        for turn in 0..dice.usize(1..5) {
            for (name, odds) in [("ada", 0.8), ("ben", 0.25), ("cyd", 0.25)] {
                if dice.f64() < odds { cluster.mend("laptop", name) } else { cluster.cut("laptop", name) }
            }
            cluster.pass(dice.choice([0, 3_000, 12_000]).unwrap());
            let word = format!(" w{turn}.");
            let change = cluster.append("laptop", doc, "lou", None, &word);
            saved.extend(cluster.is_saved("laptop", doc, change).then_some(word));
        }
        cluster.power_off("laptop");
        cluster.restart_with("ada", old);
        cluster.heal();
        cluster.pass(6_000);
        let lacks_some = |cluster: &mut Cluster| saved.iter().any(|word| !cluster.own_text("ben", doc).contains(word));
        if lacks_some(&mut cluster) {
            assert!(!says_safe(&mut cluster, "ben"), "seed {seed}");
            stranded += 1;
        }
        cluster.start("laptop");
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, "ben") && !lacks_some(&mut cluster), "seed {seed}");
    }
    assert!(stranded >= 4, "{stranded}");
}
