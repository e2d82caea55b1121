//! Anti-entropy, and what a peer may say after a start.

use retract_store::{Disk, MemoryDisk};
use retract_sync::*;

use crate::cluster::{Cluster, writer};

const TRIO: [&str; 3] = ["ada", "ben", "cyd"];

#[test]
fn replicas_agree_soon_after_a_long_partition() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { slice_bytes: 500, ..Tuning::default() });
    let doc = cluster.create("ada", "");
    TRIO.into_iter().for_each(|name| cluster.isolate(name));
    for _ in 0..100 {
        for name in TRIO {
            cluster.append(name, doc, name, None, &name[..1]);
        }
        cluster.pass(200);
    }
    cluster.heal();
    cluster.pass(2_000);
    let text = cluster.own_text("ada", doc);
    assert!(["a", "b", "c"].iter().all(|letter| text.matches(letter).count() == 100), "{text}");
    assert_eq!(cluster.own_text("ben", doc), text);
    assert_eq!(cluster.own_text("cyd", doc), text);
}

#[test]
fn a_change_goes_round_a_broken_link_while_typing_goes_on() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "");
    cluster.cut("ada", "cyd");
    for typed in 0..100 {
        cluster.append("ada", doc, "lawyer", None, "x");
        cluster.pass(100);
        assert!(cluster.own_text("cyd", doc).len() + 10 > typed);
    }
}

#[test]
fn an_old_disk_catches_up_before_it_answers() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    let old = cluster.peer("cyd").disk.durable_copy();
    cluster.append_saved("cyd", doc, " Now.");
    cluster.isolate("cyd");
    cluster.restart_with("cyd", old);
    assert_eq!(cluster.read("cyd", doc), Err(Error::CatchingUp));
    assert_eq!(cluster.own_text("cyd", doc), "Pay.");
    cluster.heal();
    assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay. Now.");
}

#[test]
fn an_empty_disk_never_denies_a_document() {
    // Ada founded the cluster, so she has nobody to join and cannot know that she was ever in one.
    for name in ["ada", "cyd"] {
        let mut cluster = Cluster::of(&TRIO);
        let doc = cluster.create("ben", "Pay.");
        cluster.isolate(name);
        cluster.restart_with(name, MemoryDisk::default());
        cluster.pass(5_000);
        assert_eq!(cluster.read(name, doc), Err(Error::CatchingUp));
        cluster.heal();
        cluster.pass(2_000);
        assert_eq!(cluster.own_text(name, doc), "Pay.");
    }
}

#[test]
fn a_document_is_denied_only_when_all_who_could_hold_it_say_so() {
    let mut cluster = Cluster::of(&TRIO);
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::NoSuchDocument));
    cluster.isolate("cyd");
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::CatchingUp));
}

#[test]
fn a_peer_cut_off_after_its_start_still_serves_what_it_had_compared() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.pass(5_000);
    cluster.isolate("cyd");
    cluster.pass(2_000);
    assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay.");
    let now = cluster.now();
    assert_eq!(cluster.node("cyd").replicas(now, doc).iter().filter(|replica| !replica.in_touch).count(), 2);
}

#[test]
fn damage_is_never_served_and_is_mended_from_a_replica() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay within thirty days.");
    cluster.append_saved("ada", doc, " Now.");
    cluster.power_off("cyd");
    let disk = cluster.peer("cyd").disk.clone();
    for file in disk.list().unwrap() {
        disk.tamper(&file, |bytes| {
            if let Some(at) = bytes.windows(6).position(|window| window == b"thirty") {
                bytes[at] = b'T';
            }
        });
    }
    cluster.isolate("cyd");
    cluster.start("cyd");
    assert_eq!(cluster.read("cyd", doc), Err(Error::CatchingUp));
    assert_eq!(cluster.node("cyd").status().damaged, 1);
    cluster.heal();
    cluster.pass(3_000);
    cluster.isolate("cyd");
    cluster.power_off("cyd");
    cluster.start("cyd");
    assert_eq!(cluster.own_text("cyd", doc), "Pay within thirty days. Now.");
    assert_eq!(cluster.node("cyd").status().damaged, 0);
}

#[test]
fn a_watcher_sees_each_change_once_and_in_order() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "");
    cluster.node("cyd").watch(doc).unwrap();
    cluster.append_saved("ada", doc, "one ");
    cluster.cut("ada", "cyd");
    cluster.append_saved("ada", doc, "two ");
    cluster.append_saved("ben", doc, "three");
    cluster.pass(200);
    let patches = cluster.peer("cyd").changed.iter().flat_map(|changed| &changed.patches);
    assert_eq!(patches.map(|patch| patch.insert.as_str()).collect::<String>(), "one two three");
}

#[test]
fn a_garbled_frame_only_closes_its_link() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    let message = |bytes: &[u8]| [&[Level::NEWEST.0][..], &[0; 17], bytes].concat();
    // The header is sound, so the last two are refused for their messages: one cut short, and a list of 268 million.
    let (now, ben) = (cluster.now(), cluster.id("ben"));
    cluster.node("ada").handle_message(now, ben, &message(&[]));
    assert_eq!(cluster.node("ada").counters().bad_frames, 0);
    for frame in [vec![], vec![Level::NEWEST.0, 0], message(&[200, 1]), message(&[7, 3, 1, 1, 255, 255, 255, 127])] {
        let (now, ben) = (cluster.now(), cluster.id("ben"));
        cluster.node("ada").handle_message(now, ben, &frame);
        cluster.pass(1_000);
    }
    assert_eq!(cluster.node("ada").counters().bad_frames, 4);
    cluster.isolate("cyd");
    cluster.append_saved("ada", doc, " Now.");
}

#[test]
fn a_long_history_reaches_an_empty_disk_as_a_snapshot_while_typing_goes_on() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { transfer_operations: 100, slice_bytes: 20, ..Tuning::default() });
    let doc = cluster.create("ada", "");
    (0..200).for_each(|_| cluster.append_saved("ada", doc, "x"));
    cluster.restart_with("cyd", MemoryDisk::default());
    for _ in 0..20 {
        cluster.pass(100);
        cluster.append_saved("ada", doc, "y");
    }
    let counters = cluster.node("cyd").counters();
    assert!(counters.transfers == 1 && counters.changes_received <= 20, "{counters:?}");
    cluster.pass(10);
    cluster.isolate("cyd");
    cluster.power_off("cyd");
    cluster.start("cyd");
    assert_eq!(cluster.own_text("cyd", doc), "x".repeat(200) + &"y".repeat(20));
}

#[test]
fn a_long_backlog_is_merged_from_a_snapshot_while_both_sides_type_and_outlives_a_power_loss() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { merge_operations: 100, slice_bytes: 20, ..Tuning::default() });
    let doc = cluster.create("ada", "|");
    cluster.read("cyd", doc).unwrap();
    cluster.node("cyd").watch(doc).unwrap();
    cluster.isolate("cyd");
    for _ in 0..200 {
        cluster.append_saved("ada", doc, "x");
        cluster.append("cyd", doc, "clerk", None, "z");
    }
    cluster.heal();
    for _ in 0..200 {
        cluster.pass(10);
        cluster.append("ada", doc, "lawyer", None, "y");
        cluster.append("cyd", doc, "clerk", None, "w");
    }
    cluster.pass(1_000);
    let text = cluster.own_text("ada", doc);
    assert_eq!(["|", "x", "z", "y", "w"].map(|key| text.matches(key).count()), [1, 200, 200, 200, 200]);

    let mut shown = "|".to_owned();
    for patch in cluster.peer("cyd").changed.iter().flat_map(|changed| &changed.patches) {
        shown.replace_range(patch.at.chars as usize..(patch.at + patch.delete).chars as usize, &patch.insert);
    }
    assert_eq!(shown, text);
    for name in ["ada", "cyd"] {
        assert_eq!(cluster.node(name).counters().transfers, 1);
        cluster.isolate(name);
        cluster.power_off(name);
        cluster.start(name);
        assert_eq!(cluster.own_text(name, doc), text);
    }
}

#[test]
fn a_long_backlog_does_not_wait_for_a_compaction_that_gets_no_time() {
    let tuning = Tuning { merge_operations: 100, snapshot_after_bytes: 1_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&TRIO, tuning);
    let doc = cluster.create("ada", "|");
    cluster.read("cyd", doc).unwrap();
    cluster.peer("cyd").workers_starved = true;
    cluster.isolate("cyd");
    for _ in 0..200 {
        cluster.append_saved("ada", doc, "x");
        cluster.append("cyd", doc, "clerk", None, "z");
    }
    cluster.pass(3_000);
    cluster.heal();
    cluster.pass(2_000);
    assert_eq!(cluster.own_text("cyd", doc).matches('x').count(), 200);
    assert_eq!(cluster.node("cyd").counters().transfers, 1);
}

#[test]
fn a_snapshot_does_not_erase_an_opening_that_the_empty_copy_had_stored() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { transfer_operations: 10, slice_bytes: 1, ..Tuning::default() });
    let doc = cluster.create("ben", "");
    (0..400).for_each(|number| cluster.append_saved("ben", doc, &format!("{} ", number * 7_919)));
    cluster.restart_with("cyd", MemoryDisk::default());
    cluster.cut("ada", "ben");
    let pass_until = |cluster: &mut Cluster, done: &dyn Fn(&mut Node) -> bool| {
        assert!((0..10_000).any(|_| (cluster.pass(1), done(cluster.node("cyd"))).1));
    };
    pass_until(&mut cluster, &|cyd| cyd.counters().pulls > 0);
    cluster.pass(10);
    let now = cluster.now();
    let opening = cluster.node("ben").open_run(now, doc, &writer("agent"), "", None).unwrap();
    pass_until(&mut cluster, &|cyd| cyd.counters().changes_received == 1);
    assert_eq!(cluster.node("cyd").counters().transfers, 0, "the snapshot is still on its way");
    pass_until(&mut cluster, &|cyd| cyd.counters().transfers == 1);

    cluster.power_off("ben");
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.pass(3_000);
    cluster.read("cyd", doc).unwrap();
    let now = cluster.now();
    assert_eq!(cluster.node("cyd").read(now, doc, |document| document.holds(&opening.into())), Ok(true));
}

#[test]
fn snapshots_whose_last_word_was_lost_do_not_hold_up_others() {
    for lost_at_ms in 0..60 {
        let mut cluster = Cluster::tuned(&TRIO, Tuning { transfer_operations: 1, ..Tuning::default() });
        let docs: Vec<DocId> = (0..8).map(|_| cluster.create("ada", "Pay.")).collect();
        cluster.pass(100);
        cluster.power_off("ben");
        cluster.restart_with("cyd", MemoryDisk::default());
        while cluster.node("cyd").counters().pulls == 0 {
            cluster.pass(1);
        }
        cluster.pass(lost_at_ms);
        cluster.cut("ada", "cyd");
        cluster.pass(1);
        cluster.heal();
        cluster.pass(4_500);
        assert!(docs.iter().all(|&doc| cluster.holders(doc).contains(&"cyd")), "lost at {lost_at_ms} ms");
    }
}
