//! Stored bytes that rot, on one disk or on several.

use std::collections::BTreeSet;

use retract_store::{Disk, DiskFile, MemoryDisk, Store};
use retract_sync::*;

use crate::cluster::{Cluster, Name};

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];

pub fn spoil(cluster: &mut Cluster, name: Name, word: &str) {
    let disk = cluster.peer(name).disk.clone();
    for file in disk.list().unwrap() {
        disk.tamper(&file, |bytes| {
            bytes.windows(word.len()).position(|window| window == word.as_bytes()).inspect(|at| bytes[*at] ^= 1);
        });
    }
}

fn has_set_aside(cluster: &mut Cluster, name: Name, word: &str) -> bool {
    let disk = cluster.peer(name).disk.clone();
    let aside = disk.list().unwrap().into_iter().filter(|file| file.starts_with("damaged-"));
    aside
        .map(|file| disk.open(&file).unwrap().read_all().unwrap())
        .any(|it| String::from_utf8_lossy(&it).contains(word))
}

pub fn is_safe(cluster: &mut Cluster) -> bool {
    cluster.survey("ada", Query::Status).is_safe()
}

fn restart_all(cluster: &mut Cluster) {
    TRIO.into_iter().for_each(|name| cluster.power_off(name));
    TRIO.into_iter().for_each(|name| cluster.start(name));
    cluster.pass(5_000);
}

/// Saves each word, and then something else, so that none is in the log's last commit.
fn save(cluster: &mut Cluster, doc: DocId, words: &[&str]) {
    words.iter().for_each(|word| cluster.append_saved("ada", doc, word));
    let other = cluster.node("ada").new_doc_id();
    cluster.written("ada", crate::cluster::creation(other, "Other", None), 1_000).unwrap();
    cluster.pass(50);
}

#[test]
fn a_replica_that_is_behind_does_not_end_the_mending() {
    for pause_ms in [0, 3_000] {
        let mut cluster = Cluster::of(&TRIO);
        let doc = cluster.create("ada", "Pay");
        cluster.power_off("cyd");
        cluster.pass(3_000);
        save(&mut cluster, doc, &[" first", " second", " third"]);
        cluster.pass(pause_ms);
        for (name, word) in [("ada", "first"), ("ben", "second")] {
            cluster.power_off(name);
            spoil(&mut cluster, name, word);
        }
        ["ada", "cyd"].into_iter().for_each(|name| cluster.start(name));
        cluster.pass(15_000);
        assert_eq!(cluster.read("ada", doc), Err(Error::CatchingUp));
        cluster.start("ben");
        cluster.pass(5_000);
        assert_eq!(TRIO.map(|name| cluster.read(name, doc).unwrap()), ["Pay first second third"; 3]);
        assert!(is_safe(&mut cluster));
    }
}

#[test]
fn a_change_that_is_lost_everywhere_is_an_alarm_until_it_is_accepted() {
    for (words, pause_ms) in [(&[" first"][..], 0), (&[" first", " second"], 0), (&[" first"], 3_000)] {
        let mut cluster = Cluster::of(&TRIO);
        let doc = cluster.create("ada", "Pay");
        save(&mut cluster, doc, words);
        cluster.pass(pause_ms);
        TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "first"));
        restart_all(&mut cluster);
        cluster.append_saved("ben", doc, " anew");
        for _ in 0..2 {
            assert!(!is_safe(&mut cluster) && TRIO.iter().all(|name| cluster.node(name).has_lost_changes(doc)));
            assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay anew");
            restart_all(&mut cluster);
        }
        assert!(TRIO.iter().all(|name| cluster.node(name).has_lost_changes(doc)), "{words:?} after {pause_ms} ms");
        assert_eq!(cluster.survey("ben", Query::AcceptLoss(doc)).holders.len(), 3);
        cluster.pass(2_000);
        assert!(is_safe(&mut cluster));
        restart_all(&mut cluster);
        assert!(is_safe(&mut cluster) && has_set_aside(&mut cluster, "ada", &words[words.len() - 1][2..]));
        assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay anew");
    }
}

#[test]
fn an_alarm_outlasts_the_damaged_disks_until_it_is_accepted_or_the_change_is_restored() {
    for (is_accepted, pause_ms) in [(true, 0), (true, 3_000), (false, 0), (false, 3_000)] {
        let (mut cluster, mut backup) = (Cluster::of(&TRIO), Vec::new());
        let doc = cluster.create("ada", "Pay");
        cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
        cluster.pass(1_000);
        cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
        cluster.pass(1_000);
        cluster.power_off("laptop");
        cluster.pass(3_000);
        save(&mut cluster, doc, &[" first", " second"]);
        cluster.pass(pause_ms);
        retract_store::backup(&cluster.peer("ada").disk, &mut backup).unwrap();
        TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "first"));
        restart_all(&mut cluster);
        cluster.start("laptop");
        for name in TRIO {
            cluster.restart_with(name, MemoryDisk::default());
            cluster.pass(5_000);
        }
        restart_all(&mut cluster);
        let alarms = |cluster: &mut Cluster| {
            let read = |name| (cluster.read(name, doc).unwrap(), cluster.node(name).lacks_stored_changes(doc));
            (["ada", "ben", "cyd", "laptop"].map(read), is_safe(cluster))
        };
        assert_eq!(alarms(&mut cluster), ([0; 4].map(|_| ("Pay".to_owned(), true)), false));

        cluster.power_off("cyd");
        if is_accepted {
            cluster.survey("ada", Query::AcceptLoss(doc));
        } else {
            let (mut store, _) = Store::open(cluster.peer("cyd").disk.clone(), Default::default()).unwrap();
            retract_store::restore(&backup[..], &mut store).unwrap();
        }
        cluster.start("cyd");
        let text = if is_accepted { "Pay" } else { "Pay first second" };
        for _ in 0..2 {
            cluster.pass(5_000);
            assert_eq!(alarms(&mut cluster), ([0; 4].map(|_| (text.to_owned(), false)), true));
            restart_all(&mut cluster);
        }
    }
}

#[test]
fn a_loss_ends_by_itself_when_a_machine_that_was_down_brings_the_change() {
    let tuning = Tuning { grace_ms: 5_000, idle_ms: 1_000, snapshot_after_bytes: 600, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&TRIO, tuning);
    let doc = cluster.create("ada", "Pay");
    cluster.append_saved("ada", doc, " first");
    cluster.pass(10);
    cluster.power_off("cyd");
    save(&mut cluster, doc, &[" second"]);
    for name in ["ada", "ben"] {
        cluster.power_off(name);
        spoil(&mut cluster, name, "first");
    }
    ["ada", "ben"].into_iter().for_each(|name| cluster.start(name));
    cluster.pass(15_000);
    assert!(cluster.node("ada").has_lost_changes(doc));
    // The copies get snapshots meanwhile, which must not end the changes that wait for the lost one.
    let snapshots = cluster.node("ada").counters().snapshots;
    cluster.append_saved("ada", doc, &".".repeat(1_000));
    cluster.pass(10_000);
    assert!(cluster.node("ada").counters().snapshots > snapshots);
    restart_all(&mut cluster);
    cluster.pass(5_000);
    assert_eq!(TRIO.map(|name| cluster.read(name, doc).unwrap().replace('.', "")), ["Pay first second"; 3]);
    assert!(is_safe(&mut cluster));
}

#[test]
fn a_copy_with_a_loss_keeps_out_whom_it_had_shut_out() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay");
    cluster.append_saved("ada", doc, " first");
    crate::laptops::restrict(&mut cluster, doc, "lawyer");
    cluster.pass(3_000);
    TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "first"));
    for _ in 0..2 {
        restart_all(&mut cluster);
        assert_eq!(cluster.read("ben", doc).unwrap(), "Pay");
        assert_eq!(cluster.node("ben").summary(doc).unwrap().access, ["lawyer"]);
    }
}

#[test]
fn the_loss_of_a_whole_document_can_be_accepted() {
    let mut cluster = Cluster::of(&TRIO);
    cluster.isolate("ada");
    let doc = cluster.node("ada").new_doc_id();
    cluster.written("ada", crate::cluster::creation(doc, "Only here", None), 5_000).unwrap();
    cluster.pass(3_000);
    spoil(&mut cluster, "ada", "Only here");
    cluster.power_off("ada");
    cluster.heal();
    restart_all(&mut cluster);
    assert_eq!(cluster.node("ada").status().lost, [doc]);
    let accepted = BTreeSet::from_iter(cluster.survey("ben", Query::AcceptLoss(doc)).holders);
    assert_eq!(accepted, TRIO.map(|name| cluster.id(name)).into());
    cluster.pass(10_000);
    assert!(is_safe(&mut cluster) && has_set_aside(&mut cluster, "ada", "nly here"));
}

#[test]
fn an_accepted_loss_of_the_first_change_lasts_although_a_run_was_open_and_a_client_keeps_asking() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Original terms");
    save(&mut cluster, doc, &[" first"]);
    TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "Original"));
    restart_all(&mut cluster);
    assert_eq!(cluster.survey("ben", Query::AcceptLoss(doc)).holders.len(), 3);
    for _ in 0..6 {
        assert!(cluster.ask("ada", Need::Open { doc, stale: false }, 100).is_err());
        cluster.pass(400);
    }
    restart_all(&mut cluster);
    assert!(is_safe(&mut cluster));
}

#[test]
fn a_restore_ends_the_alarm_of_a_former_home() {
    for word in ["first", "Original"] {
        let mut cluster = Cluster::of(&TRIO);
        let docs = [(); 6].map(|()| cluster.create("ada", "Original terms"));
        docs.into_iter().for_each(|doc| save(&mut cluster, doc, &[" first"]));
        let mut backup = Vec::new();
        retract_store::backup(&cluster.peer("ada").disk, &mut backup).unwrap();
        (0..6).for_each(|_| TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, word)));
        restart_all(&mut cluster);
        cluster.add("dan", |_| {});
        cluster.pass(20_000);
        assert!(docs.iter().all(|doc| TRIO.iter().all(|name| cluster.node(name).has_lost_changes(*doc))));
        cluster.power_off("dan");
        let (mut store, _) = Store::open(cluster.peer("dan").disk.clone(), Default::default()).unwrap();
        retract_store::restore(&backup[..], &mut store).unwrap();
        cluster.start("dan");
        cluster.pass(20_000);
        assert!(is_safe(&mut cluster), "{word}");
        assert!(docs.iter().any(|doc| cluster.holders(*doc).contains(&"dan")));
        assert!(docs.iter().all(|doc| cluster.holders(*doc).len() == 3));
    }
}

#[test]
fn offline_edits_that_could_not_be_read_until_a_restart_come_back() {
    ["first", "second"].into_iter().for_each(offline_edits_come_back_after);
}

fn offline_edits_come_back_after(unreadable: &str) {
    let (mut cluster, doc) = crate::laptops::office();
    cluster.isolate("laptop");
    for word in [" first", " second"] {
        cluster.append("laptop", doc, "lou", None, word);
        cluster.pass(10);
    }
    cluster.power_off("laptop");
    cluster.start("laptop");
    let (disk, log) = (cluster.peer("laptop").disk.clone(), "log-0000000001");
    let bytes = disk.open(log).unwrap().read_all().unwrap();
    let at = bytes.windows(unreadable.len()).position(|window| window == unreadable.as_bytes()).unwrap();
    disk.fail_reads(log, at..at + 1, u64::MAX);
    cluster.heal();
    cluster.pass(20_000);
    assert!(cluster.node("laptop").has_lost_changes(doc));
    cluster.power_off("laptop");
    cluster.start("laptop");
    cluster.pass(5_000);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Pay. first second");
    assert_eq!(cluster.node("laptop").status().damaged, 0);
}

/// Zeroes the log from some way before the word to its end, after a power loss.
pub fn wipe_from(cluster: &mut Cluster, name: Name, word: &str) {
    cluster.power_off(name);
    cluster.peer(name).disk.tamper("log-0000000001", |bytes| {
        let at = bytes.windows(word.len()).position(|window| window == word.as_bytes()).unwrap();
        bytes[at - 100..].fill(0);
    });
}

#[test]
fn the_loss_of_the_last_commit_is_an_alarm_only_if_no_copy_has_it() {
    for wiped in 1..=3 {
        let mut cluster = Cluster::of(&TRIO);
        let doc = cluster.create("ada", &"Pay".repeat(50));
        cluster.pass(3_000);
        cluster.append_saved("ada", doc, " first");
        cluster.pass(50);
        TRIO[..wiped].iter().for_each(|name| wipe_from(&mut cluster, name, "first"));
        for _ in 0..2 {
            restart_all(&mut cluster);
            let is_whole = wiped < 3;
            assert_eq!([cluster.read("ada", doc).unwrap().ends_with("first"), is_safe(&mut cluster)], [is_whole; 2]);
        }
    }
}

#[test]
fn the_edits_of_others_do_not_make_up_for_a_lost_offline_edit() {
    let (mut cluster, doc) = crate::laptops::office();
    cluster.isolate("laptop");
    cluster.append_saved("ada", doc, " and a good deal more than was lost");
    cluster.append("laptop", doc, "lou", None, " first");
    cluster.pass(10);
    cluster.power_off("laptop");
    spoil(&mut cluster, "laptop", "first");
    cluster.heal();
    cluster.start("laptop");
    cluster.pass(20_000);
    assert!(cluster.node("laptop").has_lost_changes(doc));
}

#[test]
fn a_laptop_cannot_accept_a_servers_loss() {
    let (mut cluster, doc) = crate::laptops::office();
    cluster.power_off("laptop");
    save(&mut cluster, doc, &[" first"]);
    TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "first"));
    restart_all(&mut cluster);
    cluster.start("laptop");
    cluster.pass(3_000);
    cluster.survey("laptop", Query::AcceptLoss(doc));
    assert!(TRIO.iter().all(|name| cluster.node(name).has_lost_changes(doc)));
}

#[test]
fn nor_for_one_that_was_stored_together_with_an_edit_that_had_not_seen_it() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", &"Pay".repeat(50));
    cluster.pass(3_000);
    cluster.cut("ben", "cyd");
    // The two arrive in the same millisecond.
    cluster.peer("ada").receives_late_ms = 1;
    let first = cluster.append("ben", doc, "bea", None, " first");
    cluster.append("cyd", doc, "cat", None, " second");
    cluster.peer("ada").receives_late_ms = 0;
    assert!(cluster.is_saved("ben", doc, first));
    cluster.isolate("ada");
    cluster.append("cyd", doc, "cat", None, " and a good deal more than was lost");
    cluster.append("cyd", doc, "cal", None, " and more again");
    wipe_from(&mut cluster, "ada", "first");
    cluster.restart_with("ben", MemoryDisk::default());
    cluster.heal();
    cluster.start("ada");
    cluster.pass(10_000);
    assert!(!cluster.read("ada", doc).unwrap().contains("first"));
    assert!(cluster.node("ada").has_lost_changes(doc));
}

#[test]
fn whatever_damage_one_disk_takes_again_and_again_raises_no_alarm() {
    for seed in 0..40 {
        let (mut cluster, mut rng) = (Cluster::of(&TRIO), fastrand::Rng::with_seed(seed));
        let docs = [(); 6].map(|()| cluster.create("ada", "Pay"));
        (0..4).for_each(|_| docs.iter().for_each(|doc| cluster.append_saved("ben", *doc, " more")));
        cluster.pass(100);
        for round in 0..8 {
            cluster.power_off("cyd");
            let disk = cluster.peer("cyd").disk.clone();
            let is_history = |file: &String| file.starts_with("log-") || file.starts_with("doc-");
            for file in disk.list().unwrap().into_iter().filter(is_history) {
                let bytes = disk.open(&file).unwrap().read_all().unwrap();
                let at = rng.usize(..=bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0));
                match rng.u8(..6) {
                    0 => disk.tamper(&file, |bytes| bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1)),
                    1 => disk.tamper(&file, |bytes| bytes.iter_mut().skip(at).take(500).for_each(|byte| *byte = 0)),
                    2 => disk.tamper(&file, |bytes| bytes.truncate(at)),
                    3 => disk.remove(&file).unwrap(),
                    _ => {}
                }
            }
            cluster.start("cyd");
            cluster.pass(1_000);
            for doc in docs {
                let is_read = |cluster: &mut Cluster| cluster.read("cyd", doc).is_ok_and(|text| text.len() == 23);
                assert!((0..5).any(|_| is_read(&mut cluster)), "seed {seed}, round {round}");
                assert!(!cluster.node("cyd").has_lost_changes(doc), "seed {seed}, round {round}");
            }
            cluster.pass(500);
        }
    }
}

/// Ada's damaged log has lost " first". Cyd was cut off when that was written, and so was Ben unless it `is_saved`.
fn lose_last_edit(is_saved: bool, meanwhile: impl Fn(&mut Cluster, MemoryDisk)) -> (Cluster, DocId) {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", &"Pay".repeat(50));
    cluster.pass(10_000);
    let bens_old_disk = cluster.peer("ben").disk.durable_copy();
    cluster.isolate(if is_saved { "cyd" } else { "ada" });
    let first = cluster.append("ada", doc, "amy", None, " first");
    assert_eq!(cluster.is_saved("ada", doc, first), is_saved);
    cluster.pass(50);
    wipe_from(&mut cluster, "ada", "first");
    meanwhile(&mut cluster, bens_old_disk);
    cluster.heal();
    cluster.start("ada");
    cluster.pass(15_000);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Pay".repeat(50));
    (cluster, doc)
}

#[test]
fn damage_to_an_edit_that_was_never_saved_is_no_alarm() {
    let (mut cluster, doc) = lose_last_edit(false, |_, _| {});
    assert!(!cluster.node("ada").has_lost_changes(doc));
    cluster.append_saved("ada", doc, " anew");
    for _ in 0..2 {
        cluster.pass(3_000);
        assert!(!cluster.node("ada").has_lost_changes(doc) && is_safe(&mut cluster));
        assert!(TRIO.iter().all(|name| cluster.read(name, doc).unwrap().ends_with("Pay anew")));
        restart_all(&mut cluster);
    }
}

#[test]
fn but_it_is_one_if_the_second_machine_has_forgotten_a_saved_edit() {
    let put_back = |cluster: &mut Cluster, old| cluster.restart_with("ben", old);
    let emptied = |cluster: &mut Cluster, _| cluster.restart_with("ben", MemoryDisk::default());
    for (mut cluster, doc) in [lose_last_edit(true, put_back), lose_last_edit(true, emptied)] {
        assert!(cluster.node("ada").has_lost_changes(doc) && !is_safe(&mut cluster));
    }
}

#[test]
#[should_panic = "open: K58"]
fn damage_to_an_unsaved_edit_is_no_alarm_although_another_server_has_restarted() {
    let (mut cluster, doc) = lose_last_edit(false, |cluster, _| {
        cluster.power_off("ben");
        cluster.start("ben");
    });
    assert!(!cluster.node("ada").has_lost_changes(doc), "open: K58");
}

#[test]
fn a_loss_is_reported_while_others_go_on_editing() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", &"Pay".repeat(50));
    cluster.pass(10_000);
    cluster.isolate("cyd");
    cluster.append_saved("ada", doc, " first");
    cluster.pass(50);
    wipe_from(&mut cluster, "ada", "first");
    cluster.restart_with("ben", MemoryDisk::default());
    cluster.heal();
    cluster.pass(10_000);
    cluster.start("ada");
    for _ in 0..30 {
        cluster.append("cyd", doc, "cy", None, " more");
        cluster.pass(300);
    }
    assert!(cluster.node("ada").has_lost_changes(doc));
}

#[test]
fn damage_to_an_unsaved_edit_and_to_the_roster_is_no_alarm() {
    let (mut cluster, doc) =
        lose_last_edit(false, |cluster, _| cluster.peer("ada").disk.remove("blob-roster").unwrap());
    assert!(!cluster.node("ada").has_lost_changes(doc));
}

/// Says whether `verify` and `backup` pass on the peer's folder.
fn is_sound(cluster: &mut Cluster, name: Name) -> [bool; 2] {
    let disk = &cluster.peer(name).disk;
    let verified = retract_store::verify_with_summaries(disk, Node::is_lacking).unwrap();
    let copied = Node::back_up(disk, Vec::new()).unwrap();
    [verified.problems.is_empty(), copied.problems.is_empty()]
}

fn has_left(cluster: &mut Cluster, name: Name) -> bool {
    let id = cluster.id(name);
    cluster.node(name).member(id).unwrap().state == MemberState::Left
}

/// Ada has lost " first", and she alone has " second", which waits for it. Gives a backup that has only the former.
fn lose_an_edit_on_one_disk() -> (Cluster, DocId, Vec<u8>) {
    let (mut cluster, mut backup) = (Cluster::of(&TRIO), Vec::new());
    let doc = cluster.create("ada", "Pay");
    cluster.pass(3_000);
    cluster.isolate("ada");
    cluster.append("ada", doc, "amy", None, " first");
    cluster.pass(50);
    retract_store::backup(&cluster.peer("ada").disk, &mut backup).unwrap();
    cluster.append("ada", doc, "amy", None, " second");
    cluster.pass(50);
    cluster.power_off("ada");
    spoil(&mut cluster, "ada", "first");
    cluster.heal();
    restart_all(&mut cluster);
    (cluster, doc, backup)
}

pub fn restore(cluster: &mut Cluster, name: Name, backup: &[u8]) {
    cluster.power_off(name);
    let (mut store, _) = Store::open(cluster.peer(name).disk.clone(), Default::default()).unwrap();
    retract_store::restore(backup, &mut store).unwrap();
    cluster.start(name);
}

#[test]
fn a_sound_server_hands_an_alarm_on_and_leaves_but_the_damaged_one_stays() {
    const NEW: [Name; 3] = ["dan", "eve", "fay"];
    for is_accepted in [false, true] {
        let (mut cluster, doc, backup) = lose_an_edit_on_one_disk();
        restart_all(&mut cluster);
        assert!(TRIO.iter().all(|name| cluster.node(name).has_lost_changes(doc)));
        assert_eq!(TRIO.map(|name| is_sound(&mut cluster, name)), [[false; 2], [true; 2], [true; 2]]);
        NEW.into_iter().for_each(|name| cluster.add(name, |_| {}));
        cluster.pass(3_000);
        TRIO.into_iter().for_each(|name| _ = cluster.drain("dan", name).unwrap());
        cluster.pass(20_000);
        assert_eq!(TRIO.map(|name| has_left(&mut cluster, name)), [false, true, true]);
        NEW.into_iter().for_each(|name| cluster.power_off(name));
        NEW.into_iter().for_each(|name| cluster.start(name));
        cluster.pass(5_000);
        assert!(NEW.iter().all(|name| cluster.node(name).status().lost == [doc]));

        if is_accepted {
            cluster.survey("dan", Query::AcceptLoss(doc));
        } else {
            restore(&mut cluster, "eve", &backup);
        }
        cluster.pass(20_000);
        assert_eq!(cluster.read("fay", doc).unwrap(), if is_accepted { "Pay" } else { "Pay first second" });
        assert!(has_left(&mut cluster, "ada") && cluster.survey("dan", Query::Status).is_safe());
    }
}

#[test]
fn a_server_with_anothers_alarm_stays_once_it_has_a_loss_of_its_own() {
    let (mut cluster, doc, _) = lose_an_edit_on_one_disk();
    cluster.isolate("ben");
    [" third", " fourth"].into_iter().for_each(|word| _ = cluster.append("ben", doc, "bea", None, word));
    cluster.pass(50);
    cluster.power_off("ben");
    spoil(&mut cluster, "ben", "third");
    cluster.heal();
    restart_all(&mut cluster);
    cluster.add("dan", |_| {});
    cluster.pass(3_000);
    cluster.drain("dan", "ben").unwrap();
    cluster.pass(20_000);
    assert!(!has_left(&mut cluster, "ben") && is_sound(&mut cluster, "ben") == [false; 2]);
}

#[test]
fn a_server_that_was_away_for_an_acceptance_does_not_accept_a_later_loss() {
    let (mut cluster, doc, _) = lose_an_edit_on_one_disk();
    cluster.add("dan", |_| {});
    cluster.pass(10_000);
    cluster.power_off("ada");
    cluster.survey("ben", Query::AcceptLoss(doc));
    cluster.pass(3_000);
    let others = ["ben", "cyd", "dan"];
    let home = others.into_iter().find(|name| cluster.holders(doc).contains(name)).unwrap();
    cluster.isolate(home);
    cluster.append(home, doc, "bea", None, " third");
    cluster.pass(50);
    cluster.power_off(home);
    spoil(&mut cluster, home, "third");
    cluster.heal();
    cluster.start(home);
    cluster.pass(Tuning::default().grace_ms + 20_000);
    assert!(cluster.node(home).has_lost_changes(doc));
    cluster.start("ada");
    cluster.pass(20_000);
    assert!(cluster.node(home).has_lost_changes(doc) && !is_safe(&mut cluster));
}

fn is_whole(cluster: &mut Cluster, title: &str, reader: Option<&str>) -> bool {
    let filter = Filter { limit: 10, title: title.into(), reader: reader.map(Into::into), ..Filter::default() };
    cluster.survey("ada", Query::Documents(filter)).silent.is_empty()
}

#[test]
fn a_lost_import_puts_in_doubt_only_the_lists_that_had_its_document() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Original");
    crate::laptops::restrict(&mut cluster, doc, "lawyer");
    cluster.pass(3_000);
    TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "Original"));
    for _ in 0..2 {
        restart_all(&mut cluster);
        let lists = [("", None), ("terms", Some("lawyer")), ("lease", Some("lawyer")), ("terms", Some("other"))];
        assert_eq!(lists.map(|(title, reader)| is_whole(&mut cluster, title, reader)), [false, false, true, true]);
    }
}

#[test]
fn but_all_if_its_title_or_readers_changed_after_its_last_summary() {
    for attribute in [attribute::TITLE, attribute::ACCESS] {
        let mut cluster = Cluster::of(&TRIO);
        let doc = cluster.create("ada", "Original");
        cluster.pass(3_000);
        cluster.read("ada", doc).unwrap();
        let now = cluster.now();
        let signature = cluster.node("ada").sign(now, &crate::cluster::writer("clerk"), "");
        let set =
            |document: &mut retract_text::Document| document.set_attributes(&[(attribute, "lease")], &signature, None);
        cluster.node("ada").write(now, doc, set).unwrap();
        cluster.pass(50);
        TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "Original"));
        for _ in 0..2 {
            restart_all(&mut cluster);
            assert!(!is_whole(&mut cluster, "lease", None), "{attribute}");
        }
    }
}

fn replace_disks(cluster: &mut Cluster) {
    for name in TRIO {
        cluster.restart_with(name, MemoryDisk::default());
        cluster.pass(3_000);
    }
}

#[test]
fn the_alarm_of_an_import_outlasts_the_damaged_disks_until_it_is_accepted_or_restored() {
    for (is_accepted, pause_ms) in [(true, 0), (true, 3_000), (false, 0), (false, 3_000)] {
        let (mut cluster, mut backup) = (Cluster::of(&TRIO), Vec::new());
        let doc = cluster.create("ada", "Original");
        save(&mut cluster, doc, &[" first"]);
        cluster.pass(pause_ms);
        retract_store::backup(&cluster.peer("ada").disk, &mut backup).unwrap();
        TRIO.into_iter().for_each(|name| spoil(&mut cluster, name, "Original"));
        restart_all(&mut cluster);
        replace_disks(&mut cluster);
        restart_all(&mut cluster);
        assert!(TRIO.iter().all(|name| cluster.node(name).status().lost == [doc]) && !is_safe(&mut cluster));
        assert_eq!(["", "lease"].map(|title| is_whole(&mut cluster, title, None)), [false, true]);

        if is_accepted {
            cluster.power_off("cyd");
            assert!(!cluster.survey("ada", Query::AcceptLoss(doc)).holders.is_empty());
            cluster.start("cyd");
        } else {
            restore(&mut cluster, "cyd", &backup);
        }
        for _ in 0..2 {
            cluster.pass(10_000);
            assert!(is_safe(&mut cluster) && is_whole(&mut cluster, "", None));
            assert_eq!(cluster.read("ada", doc).ok().as_deref(), (!is_accepted).then_some("Original first"));
            restart_all(&mut cluster);
        }
    }
}

/// Zeroes the word, the head of its record and the witness, after a power loss.
fn erase_without_trace(cluster: &mut Cluster, name: Name, word: &str) {
    cluster.power_off(name);
    let disk = &cluster.peer(name).disk;
    disk.tamper("witness-0000000001", |bytes| bytes.fill(0));
    disk.tamper("log-0000000001", |bytes| {
        let at = bytes.windows(word.len()).position(|window| window == word.as_bytes()).unwrap();
        bytes[at - 100..at + word.len()].fill(0);
    });
}

#[test]
fn so_does_that_of_a_change_whose_witness_is_gone_too() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay");
    save(&mut cluster, doc, &[" early", " first", " second"]);
    TRIO.into_iter().for_each(|name| erase_without_trace(&mut cluster, name, "first"));
    restart_all(&mut cluster);
    assert!(cluster.read("ada", doc).is_ok_and(|text| text.starts_with("Pay") && !text.contains("first")));
    replace_disks(&mut cluster);
    (0..20).for_each(|_| cluster.append_saved("ben", doc, " anew"));
    restart_all(&mut cluster);
    assert!(TRIO.iter().all(|name| cluster.node(name).lacks_stored_changes(doc)) && !is_safe(&mut cluster));
    cluster.survey("ben", Query::AcceptLoss(doc));
    cluster.pass(3_000);
    assert!(is_safe(&mut cluster));
}

/// One change of the cluster that loses nothing more than damaged disks hold.
fn upset(cluster: &mut Cluster, rng: &mut fastrand::Rng, staying: &mut Vec<Name>, spare: &mut Vec<Name>) {
    let name = staying[rng.usize(..staying.len())];
    match rng.u8(..5) {
        0 => cluster.restart_with(name, MemoryDisk::default()),
        1 => {
            staying.iter().for_each(|name| cluster.power_off(name));
            staying.iter().for_each(|name| cluster.start(name));
        }
        2 => {
            cluster.isolate(name);
            cluster.pass(rng.u64(..4_000));
            cluster.heal();
        }
        3 if name != "ada" && staying.len() > 3 && cluster.drain("ada", name).is_ok() => {
            staying.retain(|it| *it != name)
        }
        _ => spare.pop().into_iter().for_each(|new| {
            cluster.add(new, |_| {});
            staying.push(new);
        }),
    }
}

#[test]
fn whatever_is_lost_and_whatever_follows_the_alarm_lasts_until_it_is_ended_and_no_longer() {
    for seed in 0..24 {
        let (mut cluster, mut rng, mut backup) = (Cluster::of(&TRIO), fastrand::Rng::with_seed(seed), Vec::new());
        let doc = cluster.create("ada", "Original");
        save(&mut cluster, doc, &[" early", " first", " second"]);
        cluster.pass(3_000 * rng.u64(..2));
        retract_store::backup(&cluster.peer("ada").disk, &mut backup).unwrap();
        let kind = rng.usize(..4);
        for name in TRIO {
            match ["Original", "first", "second"].get(kind) {
                Some(word) => spoil(&mut cluster, name, word),
                None => erase_without_trace(&mut cluster, name, "first"),
            }
        }
        restart_all(&mut cluster);
        let (mut staying, mut spare) = (TRIO.to_vec(), vec!["dan", "eve", "fay", "gus"]);
        for _ in 0..10 {
            upset(&mut cluster, &mut rng, &mut staying, &mut spare);
            for _ in 0..10 {
                cluster.pass(rng.u64(100..600));
                assert!(!is_safe(&mut cluster), "seed {seed}");
            }
        }
        cluster.pass(10_000);
        let statuses = cluster.survey("ada", Query::Status).statuses;
        assert!(statuses.iter().filter(|it| it.lost == [doc]).count() >= 3, "seed {seed}");

        let (name, is_accepted) = (staying[rng.usize(..staying.len())], rng.bool());
        if is_accepted {
            assert!(!cluster.survey(name, Query::AcceptLoss(doc)).holders.is_empty(), "seed {seed}");
        } else {
            restore(&mut cluster, name, &backup);
        }
        cluster.pass(20_000);
        assert!(is_accepted || cluster.read("ada", doc).unwrap() == "Original early first second", "seed {seed}");
        for _ in 0..2 {
            assert!(is_safe(&mut cluster), "seed {seed}, kind {kind}, accepted {is_accepted}");
            upset(&mut cluster, &mut rng, &mut staying, &mut spare);
            cluster.pass(15_000);
        }
    }
}

#[test]
fn no_list_is_whole_without_a_document_whose_copies_are_still_being_mended() {
    for damaged in [&TRIO[..], &TRIO[..1]] {
        let mut cluster = Cluster::of(&TRIO);
        cluster.create("ada", "Original");
        cluster.pass(3_000);
        damaged.iter().for_each(|name| spoil(&mut cluster, name, "Original"));
        TRIO.into_iter().for_each(|name| cluster.power_off(name));
        TRIO.into_iter().for_each(|name| cluster.start(name));
        let mut is_whole = false;
        for _ in 0..40 {
            cluster.pass(200);
            let list = cluster.survey("ada", Query::Documents(Filter { limit: 10, ..Filter::default() }));
            is_whole = list.silent.is_empty();
            assert!(!is_whole || list.documents.len() == 1, "{damaged:?}");
        }
        assert_eq!(is_whole, damaged.len() == 1);
    }
}
