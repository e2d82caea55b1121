//! Catching up over a link that is thin, long or both. Nothing is given up or sent twice while it is arriving.

use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::line::Speed;

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];

/// 1 Mbit/s, round trips of 2 s, and both.
const THIN: Speed = Speed { bytes_per_ms: 125, one_way_ms: 5 };
const LONG: Speed = Speed { bytes_per_ms: 12_500, one_way_ms: 1_000 };
const THIN_AND_LONG: Speed = Speed { bytes_per_ms: 125, one_way_ms: 1_000 };

/// Letters that a snapshot packs into three fifths.
fn noise(seed: usize, bytes: usize) -> String {
    let mut random = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut random);
    random.iter().map(|byte| char::from(b'a' + byte % 26)).collect()
}

struct Backlog {
    documents: usize,
    edits: usize,
    edit_bytes: usize,
    as_snapshots: bool,
}

impl Backlog {
    /// A cluster in which Cyd is cut off, and lacks this much of what Ada has.
    fn build(&self) -> (Cluster, Vec<DocId>) {
        let merge_operations = if self.as_snapshots { 1 } else { u64::MAX };
        let mut cluster = Cluster::tuned(&TRIO, Tuning { merge_operations, ..Tuning::default() });
        let docs: Vec<DocId> = (0..self.documents).map(|_| cluster.create("ada", "")).collect();
        cluster.pass(2_000);
        cluster.isolate("cyd");
        for (number, doc) in docs.iter().cycle().take(self.documents * self.edits).enumerate() {
            cluster.append("ada", *doc, "agent", None, &noise(number, self.edit_bytes));
        }
        cluster.pass(4_000);
        (cluster, docs)
    }

    fn bytes(&self) -> usize {
        self.documents * self.edits * self.edit_bytes * if self.as_snapshots { 3 } else { 5 } / 5
    }

    fn crosses_once(&self, speed: Speed) {
        let (mut cluster, docs) = self.build();
        cluster.slow_down("ada", "cyd", speed);
        cluster.mend("ada", "cyd");
        let (before, bytes) = (cluster.node("ada").counters().bytes_sent, self.bytes());
        // Finding the lag and opening the window take some round trips.
        let most_ms = (bytes * 5 / 4 / speed.bytes_per_ms) as u64 + 24 * speed.one_way_ms + 3_000;
        let took_ms = pass_until_caught_up(&mut cluster, "cyd", &docs, most_ms);
        cluster.pass(5_000);
        let sent = (cluster.node("ada").counters().bytes_sent - before) as usize;
        println!("{speed:?}: {sent} bytes for {bytes}, in {took_ms:?} ms");
        assert!(took_ms.is_some() && sent < bytes * 5 / 4, "{speed:?}: {sent} bytes for {bytes}, in {took_ms:?} ms");
        assert_eq!(cluster.node("cyd").counters().transfers, if self.as_snapshots { docs.len() as u64 } else { 0 });
    }

    fn crosses_each_link_once(&self) {
        [THIN, LONG, THIN_AND_LONG].into_iter().for_each(|speed| self.crosses_once(speed));
    }
}

fn pass_until_caught_up(cluster: &mut Cluster, name: Name, docs: &[DocId], most_ms: u64) -> Option<u64> {
    (100..=most_ms).step_by(100).find(|_| {
        cluster.pass(100);
        let mut chars = |name, doc| cluster.node(name).summary(doc).map(|summary| summary.chars);
        docs.iter().all(|doc| chars(name, *doc) == chars("ada", *doc))
    })
}

#[test]
fn one_change_that_takes_half_a_minute_is_fetched_once() {
    Backlog { documents: 1, edits: 1, edit_bytes: 4 << 20, as_snapshots: false }.crosses_each_link_once();
}

#[test]
fn a_backlog_of_many_slices_is_fetched_once() {
    Backlog { documents: 1, edits: 200, edit_bytes: 16_000, as_snapshots: false }.crosses_each_link_once();
}

#[test]
fn documents_that_wait_their_turn_on_the_link_are_fetched_once() {
    Backlog { documents: 40, edits: 5, edit_bytes: 20_000, as_snapshots: false }.crosses_each_link_once();
}

#[test]
fn short_answers_are_not_asked_for_again_within_a_round_trip() {
    Backlog { documents: 1, edits: 1, edit_bytes: 15_000, as_snapshots: false }.crosses_once(LONG);
}

#[test]
fn snapshots_are_sent_once() {
    Backlog { documents: 6, edits: 10, edit_bytes: 100_000, as_snapshots: true }.crosses_each_link_once();
}

#[test]
fn snapshots_for_a_slow_peer_leave_room_for_a_quick_one() {
    let (mut cluster, docs) = Backlog { documents: 4, edits: 10, edit_bytes: 200_000, as_snapshots: true }.build();
    cluster.isolate("ben");
    (0..10).for_each(|_| _ = cluster.append("ada", docs[0], "agent", None, "More."));
    cluster.slow_down("ada", "cyd", THIN);
    cluster.mend("ada", "cyd");
    cluster.pass(4_000);
    cluster.mend("ada", "ben");
    assert!(pass_until_caught_up(&mut cluster, "ben", &docs, 2_000).is_some());
    assert_eq!(cluster.node("cyd").counters().transfers, 0, "the slow ones are still on their way");
}

#[test]
fn a_quick_peer_takes_over_from_a_slow_one() {
    let (mut cluster, docs) = Backlog { documents: 1, edits: 200, edit_bytes: 16_000, as_snapshots: false }.build();
    cluster.slow_down("ada", "cyd", Speed { bytes_per_ms: 250, ..THIN });
    cluster.mend("ada", "cyd");
    cluster.pass(3_000);
    assert!(cluster.node("cyd").counters().changes_received > 20);
    cluster.mend("ben", "cyd");
    assert!(pass_until_caught_up(&mut cluster, "cyd", &docs, 2_000).is_some());
}

#[test]
fn of_two_slow_peers_only_one_sends_a_backlog() {
    for (edits, edit_bytes) in [(200, 16_000), (1, 3_200_000)] {
        let backlog = Backlog { documents: 1, edits, edit_bytes, as_snapshots: false };
        let (mut cluster, docs) = backlog.build();
        let sent = |cluster: &mut Cluster| ["ada", "ben"].map(|name| cluster.node(name).counters().bytes_sent);
        let before: u64 = sent(&mut cluster).iter().sum();
        ["ada", "ben"].into_iter().for_each(|name| cluster.slow_down(name, "cyd", THIN));
        cluster.heal();
        assert!(pass_until_caught_up(&mut cluster, "cyd", &docs, 35_000).is_some());
        let sent = sent(&mut cluster).iter().sum::<u64>() - before;
        assert!(sent < backlog.bytes() as u64 * 5 / 4, "{sent} bytes for {edits} edits");
    }
}

/// Cyd restarts behind thin links, and is asked for a document that lacks one change of so many bytes.
fn open_over_thin_links(edit_bytes: usize) -> (Cluster, DocId, Ticket) {
    let (mut cluster, docs) = Backlog { documents: 1, edits: 1, edit_bytes, as_snapshots: false }.build();
    cluster.power_off("cyd");
    ["ada", "ben"].into_iter().for_each(|name| cluster.slow_down(name, "cyd", THIN));
    cluster.heal();
    cluster.start("cyd");
    let ticket = cluster.begin("cyd", Need::Open { doc: docs[0], stale: false }, 1_000);
    (cluster, docs[0], ticket)
}

#[test]
fn a_request_waits_for_a_copy_that_takes_a_minute_to_arrive() {
    let (mut cluster, doc, ticket) = open_over_thin_links(7_500_000);
    cluster.pass(65_000);
    assert_eq!(cluster.result("cyd", ticket), Some(Ok(Outcome::Ready)));
    assert_eq!(cluster.own_text("cyd", doc).len(), 7_500_000);
}

#[test]
fn a_request_outlasts_a_pause_that_its_links_survive() {
    let (mut cluster, _, ticket) = open_over_thin_links(1_000_000);
    cluster.pass(3_000);
    cluster.stall_lines_to("cyd", &[Channel::Prompt, Channel::Bulk], 2_000);
    cluster.pass(20_000);
    assert_eq!(cluster.result("cyd", ticket), Some(Ok(Outcome::Ready)));
}

#[test]
fn a_large_change_that_is_slow_to_start_or_pauses_is_fetched_once() {
    for after_ms in [1, 3_000] {
        let (mut cluster, _, ticket) = open_over_thin_links(1_000_000);
        let sent = |cluster: &mut Cluster| ["ada", "ben"].map(|name| cluster.node(name).counters().bytes_sent);
        let before: u64 = sent(&mut cluster).iter().sum();
        cluster.pass(after_ms);
        cluster.stall_lines_to("cyd", &[Channel::Bulk], 1_200);
        cluster.pass(20_000);
        assert_eq!(cluster.result("cyd", ticket), Some(Ok(Outcome::Ready)));
        let sent = sent(&mut cluster).iter().sum::<u64>() - before;
        assert!(sent < 1_250_000, "{sent} bytes with a pause after {after_ms} ms");
    }
}

#[test]
fn a_stream_of_large_edits_does_not_keep_another_home_from_asking() {
    let mut cluster = Cluster::in_offices(&["a1", "b1", "c1"]);
    let doc = cluster.create("a1", "");
    cluster.pass(1_000);
    cluster.read("b1", doc).unwrap();
    let mut asked = None;
    for number in 0..40 {
        cluster.append("a1", doc, "agent", None, &noise(number, 20_000));
        cluster.pass(40);
        asked = asked.or_else(|| Some(cluster.begin("b1", Need::CaughtUp { doc }, 60_000)));
    }
    assert_eq!(cluster.result("b1", asked.unwrap()), Some(Ok(Outcome::Ready)));
}

#[test]
fn a_very_large_transfer_to_a_slow_peer_holds_up_no_other_peers_repairs() {
    let tuning = Tuning { memory_budget_bytes: 1 << 20, idle_ms: 1_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&TRIO, tuning);
    let large = [0, 1].map(|seed| cluster.create("ada", &noise(seed, 1_500_000)));
    let small = Vec::from_iter((0..20).map(|_| cluster.create("ada", "Pay.")));
    cluster.pass(2_000);
    cluster.isolate("cyd");
    cluster.append_saved("ada", large[0], &noise(2, 4 << 20));
    cluster.pass(70_000);
    cluster.isolate("ben");
    // The second large one has to wait for room, and those behind it do not.
    [large[1]].iter().chain(&small).for_each(|doc| _ = cluster.append("ada", *doc, "agent", None, " More."));
    cluster.pass(70_000);
    assert_eq!(cluster.node("ada").status().loaded, 0);
    cluster.slow_down("ada", "cyd", THIN);
    cluster.mend("ada", "cyd");
    cluster.pass(8_000);
    cluster.mend("ada", "ben");
    assert!(pass_until_caught_up(&mut cluster, "ben", &small, 3_000).is_some());
    assert!(pass_until_caught_up(&mut cluster, "cyd", &large[..1], 100).is_none());
    assert!(pass_until_caught_up(&mut cluster, "cyd", &large, 60_000).is_some());
    assert!(pass_until_caught_up(&mut cluster, "ben", &large, 5_000).is_some());
}

#[test]
fn a_very_large_transfer_to_a_slow_peer_holds_up_no_other_very_large_one() {
    let tuning = Tuning { memory_budget_bytes: 1 << 20, idle_ms: 1_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&TRIO, tuning);
    let large = [0, 1].map(|seed| cluster.create("ada", &noise(seed, 4_000_000)));
    cluster.pass(70_000);
    cluster.power_off("ben");
    cluster.slow_down("ada", "cyd", THIN);
    cluster.restart_with("cyd", retract_store::MemoryDisk::default());
    cluster.pass(5_000);
    cluster.cut("ben", "cyd");
    cluster.restart_with("ben", retract_store::MemoryDisk::default());
    let took_ms = pass_until_caught_up(&mut cluster, "ben", &large, 60_000).unwrap();
    assert!(took_ms <= 5_000, "it waits {took_ms} ms");
    // Its line takes about a minute for the two.
    assert!(pass_until_caught_up(&mut cluster, "cyd", &large, 80_000).is_some());
}

/// Ben and then Cyd get a thin line to Ada, who alone can send them so many very large documents each. Also gives how
/// many loads Ada had made before.
fn link_two_slow_peers(each: usize, are_wiped: bool) -> (Cluster, [Vec<DocId>; 2], u64) {
    let tuning =
        Tuning { memory_budget_bytes: 1 << 20, idle_ms: 1_000, transfer_operations: u64::MAX, ..Tuning::default() };
    let (mut cluster, slow) = (Cluster::tuned(&["ada", "ben", "cyd", "dot"], tuning), ["ben", "cyd"]);
    let docs = Vec::from_iter((0..30 * each).map(|_| cluster.create("ada", "Pay.")));
    cluster.pass(10_000);
    let large = slow.map(|name| {
        Vec::from_iter(docs.iter().copied().filter(|doc| cluster.holders(*doc) == ["ada", name, "dot"]).take(each))
    });
    assert!(large.iter().all(|docs| docs.len() == each));
    slow.iter().for_each(|name| cluster.isolate(name));
    for (doc, seed) in large.iter().flatten().flat_map(|doc| (0..60).map(|seed| (*doc, seed))) {
        cluster.append_saved("ada", doc, &noise(seed, 40_000));
    }
    cluster.pass(70_000);
    let loads = cluster.node("ada").counters().loads;
    for name in slow {
        cluster.slow_down("ada", name, THIN);
        cluster.mend("ada", name);
        if are_wiped {
            cluster.restart_with(name, retract_store::MemoryDisk::default());
        }
        cluster.pass(4_000);
    }
    (cluster, large, loads)
}

#[test]
fn a_slow_peer_that_is_overtaken_still_gets_its_very_large_document() {
    let (mut cluster, [bens, cyds], _) = link_two_slow_peers(1, true);
    // A line takes 19 s for one. Cyd has overtaken Ben.
    assert!(pass_until_caught_up(&mut cluster, "cyd", &cyds, 20_000).is_some());
    assert!(pass_until_caught_up(&mut cluster, "ben", &bens, 20_000).is_some());
}

#[test]
fn two_slow_peers_do_not_take_turns_at_having_very_large_documents_loaded() {
    // With one each, the overtaken document comes back for Ada's own pull, and nothing has to give way again.
    let (mut cluster, [bens, cyds], before) = link_two_slow_peers(2, false);
    assert!(pass_until_caught_up(&mut cluster, "cyd", &cyds, 40_000).is_some());
    assert!(pass_until_caught_up(&mut cluster, "ben", &bens, 20_000).is_some());
    let loads = cluster.node("ada").counters().loads - before;
    assert!(loads <= 3 * 4, "four documents took {loads} loads");
}
