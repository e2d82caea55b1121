//! The recovery table, row by row, and then over every byte of a small log.

use retract_store::{
    Appends, Completion, Disk, DiskFile, DocKey, Error, Folder, Jobs, LOST_LOG, MemoryDisk, Options, Recovered,
    Request, Store, Stored, for_each_document,
};

const A: DocKey = [0xa; 16];
const B: DocKey = [0xb; 16];
const FIRST: &str = "log-0000000001";
const WITNESS: &str = "witness-0000000001";

fn options() -> Options {
    Options { segment_bytes: 400, log_segments: 100 }
}

struct Peer {
    disk: MemoryDisk,
    store: Store<MemoryDisk>,
    found: Recovered,
    ticket: u64,
}

impl Peer {
    fn on(disk: MemoryDisk) -> Peer {
        let (store, found) = Store::open(disk.clone(), options()).unwrap();
        Peer { disk, store, found, ticket: 0 }
    }

    fn new() -> Peer {
        Peer::on(MemoryDisk::default())
    }

    fn restart(&self) -> Peer {
        Peer::on(self.disk.durable_copy())
    }

    fn ask(&mut self, request: Request) -> Vec<Completion> {
        self.store.submit(request);
        self.store.settle()
    }

    fn commit(&mut self, appends: &[(DocKey, &str)]) -> Vec<Completion> {
        for &(doc, text) in appends {
            self.ticket += 1;
            self.store.submit(Request::Append(Appends::of(doc, [text], self.ticket)));
        }
        self.store.settle()
    }

    fn snapshot(&mut self, doc: DocKey, text: &str) {
        let answers = self.ask(Request::Snapshot { doc, through: self.ticket, bytes: text.into(), summary: vec![1] });
        assert_eq!(answers, [Completion::SnapshotStored { doc, through: self.ticket }]);
    }

    fn load(&mut self, doc: DocKey) -> Stored {
        match self.ask(Request::Load { doc }).pop() {
            Some(Completion::Loaded { stored, .. }) => stored,
            other => panic!("{other:?}"),
        }
    }

    /// The snapshot and the changes, then `!` if the document is damaged.
    fn read(&mut self, doc: DocKey) -> String {
        let stored = self.load(doc);
        let parts = stored.snapshot.iter().chain(&stored.changes).map(|bytes| str::from_utf8(bytes).unwrap());
        parts.chain(stored.damaged.then_some("!")).collect::<Vec<_>>().join(" ")
    }

    /// Flips a bit `back` bytes before where `text` is stored.
    fn flip(&self, text: &str, back: usize) {
        for name in self.disk.list().unwrap() {
            self.disk.tamper(&name, |bytes| {
                if let Some(at) = bytes.windows(text.len()).position(|window| window == text.as_bytes()) {
                    bytes[at - back] ^= 1;
                }
            });
        }
    }
}

const BODY: usize = 0;
const HEADER: usize = 20;

#[test]
fn a_torn_commit_is_cut_from_its_first_bad_record() {
    for part in [BODY, HEADER] {
        let mut peer = Peer::new();
        peer.commit(&[(A, "one")]);
        let listed = contents(&peer.disk, WITNESS);
        peer.commit(&[(A, "two"), (A, "three"), (A, "four")]);
        peer.disk.tamper(WITNESS, |bytes| bytes.clone_from(&listed));
        peer.flip("three", part);
        let mut peer = peer.restart();
        assert!(peer.found.torn_bytes > 0 && peer.found.damage.is_empty());
        peer.commit(&[(A, "fifth")]);
        let mut peer = peer.restart();
        assert_eq!((peer.found.torn_bytes, peer.read(A).as_str()), (0, "one two fifth"));
    }
}

#[test]
fn damage_before_a_later_commit_marks_its_document_until_a_snapshot() {
    for part in [BODY, HEADER] {
        let mut peer = Peer::new();
        peer.commit(&[(A, "one"), (A, "two"), (B, "other"), (A, "three")]);
        peer.ask(Request::Summarize { doc: A, summary: vec![3] });
        peer.flip("two", part);
        let mut peer = peer.restart().restart();
        let flags: Vec<_> = peer.found.docs.iter().map(|doc| (doc.damaged, doc.summary_is_current)).collect();
        assert_eq!(flags, [(true, false), (false, false)]);
        assert_eq!([peer.read(A), peer.read(B)], ["one three !", "other"]);
        peer.snapshot(A, "mended");
        assert_eq!([peer.read(A), peer.restart().read(A)], ["mended", "mended"]);
    }
}

#[test]
fn damage_after_the_start_is_found_on_reading() {
    let mut peer = Peer::new();
    peer.snapshot(A, "whole");
    peer.commit(&[(A, "tail"), (B, "one"), (B, "two")]);
    assert_eq!(peer.ask(Request::Check { doc: A }), []);
    peer.flip("whole", BODY);
    peer.flip("one", BODY);
    assert_eq!(peer.ask(Request::Check { doc: A }), [Completion::SnapshotWanted { doc: A }]);
    assert_eq!([peer.read(A), peer.read(B)], ["tail !", "two !"]);
}

#[test]
fn a_missing_or_shortened_segment_is_damage() {
    let mut peer = Peer::new();
    (0..30).for_each(|n| _ = peer.commit(&[(A, &n.to_string())]));
    let losses: [fn(&MemoryDisk); 3] = [
        |disk| disk.remove(FIRST).unwrap(),
        |disk| disk.remove("log-0000000002").unwrap(),
        |disk| disk.tamper(FIRST, |bytes| bytes.truncate(16 + 37)),
    ];
    for lose in losses {
        let disk = peer.disk.durable_copy();
        lose(&disk);
        let mut peer = Peer::on(disk);
        assert!(!peer.found.damage.is_empty() && peer.read(A).ends_with("28 29 !"));
    }
}

#[test]
fn snapshots_outlive_the_loss_of_the_whole_log() {
    let mut peer = Peer::new();
    peer.snapshot(A, "only copy");
    peer.disk.remove(FIRST).unwrap();
    assert_eq!(Peer::on(peer.disk).restart().read(A).trim_end_matches(" !"), "only copy");
}

#[test]
fn blobs_without_a_log_show_that_it_was_lost_also_at_later_starts() {
    let losses: [fn(&MemoryDisk); 2] = [|disk| disk.remove(FIRST).unwrap(), |disk| disk.tamper(FIRST, Vec::clear)];
    for lose in losses {
        let mut peer = Peer::new();
        peer.ask(Request::PutBlob { name: "roster".into(), bytes: vec![1] });
        assert!(!peer.restart().found.blobs.contains_key(LOST_LOG));
        peer.commit(&[(A, "one")]);
        lose(&peer.disk);
        peer.disk.remove(WITNESS).unwrap();
        let peer = Peer::on(peer.disk);
        assert!(peer.found.damage.iter().any(|damage| damage.contains("the whole log is missing")));
        assert_eq!([&peer.found.blobs[LOST_LOG], &peer.restart().found.blobs[LOST_LOG]], [&[1]; 2]);
    }
}

fn segments(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect()
}

fn remove_all(disk: &MemoryDisk, prefix: &str) {
    disk.list().unwrap().iter().filter(|name| name.starts_with(prefix)).for_each(|name| disk.remove(name).unwrap());
}

#[test]
fn any_segments_that_are_deleted_with_their_witnesses_are_missed_once() {
    let disk = MemoryDisk::default();
    let (store, found) = Store::open(disk.clone(), Options { log_segments: 4, ..options() }).unwrap();
    let mut peer = Peer { disk, store, found, ticket: 0 };
    for number in 0..60 {
        for answer in peer.commit(&[([number / 12; 16], "Pay in 30 days.")]) {
            if let Completion::SnapshotWanted { doc } = answer {
                peer.store.submit(Request::Drop { doc });
            }
        }
    }
    let logs = segments(&peer.disk);
    assert!(logs.len() > 3 && logs[0] != FIRST, "{logs:?}");
    let stretches = (0..logs.len()).flat_map(|from| (from..logs.len()).map(move |to| from..=to));
    let ways = [(false, false), (true, false), (false, true)];
    for (stretch, (is_emptied, with_span)) in stretches.flat_map(|it| ways.map(|way| (it.clone(), way))) {
        if with_span && stretch.clone().count() == logs.len() {
            // That leaves an empty folder.
            continue;
        }
        let disk = peer.disk.durable_copy();
        if with_span {
            remove_all(&disk, "span-");
        }
        for log in &logs[stretch.clone()] {
            if is_emptied {
                disk.tamper(log, Vec::clear)
            } else {
                disk.remove(log).unwrap()
            }
            _ = disk.remove(&log.replace("log", "witness"));
        }
        disk.sync_names().unwrap();
        let is_reported = for_each_document(&disk, |_, _| Ok(())).map_or(true, |damage| !damage.is_empty());
        assert!(is_reported, "{stretch:?}");
        for operations in 0..40 {
            let crashing = disk.durable_copy();
            crashing.fail_after(Some(operations));
            _ = Store::open(crashing.clone(), options());
            let after = Peer::on(crashing.after_power_loss(&mut fastrand::Rng::with_seed(operations)));
            assert_eq!(after.found.blobs.get(LOST_LOG), Some(&vec![1]), "{stretch:?}, {operations} operations");
        }
        let mut after = Peer::on(disk);
        after.ask(Request::PutBlob { name: LOST_LOG.into(), bytes: Vec::new() });
        assert_eq!(after.restart().found.blobs[LOST_LOG], [], "{stretch:?}, emptied: {is_emptied}");
    }
}

#[test]
fn the_same_segment_is_missed_a_second_time() {
    let mut peer = Peer::new();
    for _ in 0..2 {
        while segments(&peer.disk).len() < 3 {
            peer.commit(&[(A, "one")]);
        }
        ["log-0000000002", "witness-0000000002"].iter().for_each(|name| peer.disk.remove(name).unwrap());
        peer = Peer::on(peer.disk);
        assert_eq!(peer.found.blobs[LOST_LOG], [1]);
        peer.ask(Request::PutBlob { name: LOST_LOG.into(), bytes: Vec::new() });
    }
}

#[test]
fn any_flipped_byte_is_noticed_and_never_served() {
    let mut peer = Peer::new();
    peer.snapshot(A, "start");
    peer.ask(Request::PutBlob { name: "roster".into(), bytes: vec![1, 2, 3] });
    (0..6).for_each(|n| _ = peer.commit(&[(A, &format!("a{n}")), (B, &format!("b{n}"))]));
    let whole = [peer.read(A), peer.read(B)];
    for name in peer.disk.durable_copy().list().unwrap().into_iter().filter(|name| !name.starts_with("witness-")) {
        for at in 0..peer.disk.open(&name).unwrap().size().unwrap() as usize {
            let disk = peer.disk.durable_copy();
            disk.tamper(&name, |bytes| bytes[at] ^= 0x10);
            let mut after = Peer::on(disk);
            let read = [after.read(A), after.read(B)];
            let noticed = !after.found.damage.is_empty() || after.found.torn_bytes > 0 || read[0].ends_with('!');
            assert!(noticed, "{name} at {at}");
            for (read, whole) in read.iter().zip(&whole) {
                assert!(read.split(' ').all(|part| part == "!" || whole.split(' ').any(|it| it == part)), "{read}");
                assert!(read.ends_with('!') || whole.starts_with(read), "{name} at {at} left a silent gap: {read}");
            }
            assert!(after.found.blobs.values().all(|bytes| *bytes == [1, 2, 3]));
        }
    }
}

#[test]
fn a_later_format_version_is_refused_untouched() {
    let mut peer = Peer::new();
    peer.commit(&[(A, "one")]);
    peer.disk.tamper(FIRST, |bytes| {
        bytes[8] = 4;
        let checksum = crc32fast::hash(&bytes[..12]);
        bytes[12..16].copy_from_slice(&checksum.to_le_bytes());
    });
    peer.disk.fail_after(Some(0));
    assert!(matches!(Store::open(peer.disk, options()), Err(Error::Version { found: 4, .. })));
}

fn contents(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    disk.open(name).unwrap().read_all().unwrap()
}

fn make_first_version(disk: &MemoryDisk) {
    ["witness-", "span-"].iter().for_each(|prefix| remove_all(disk, prefix));
    disk.sync_names().unwrap();
    for name in disk.list().unwrap() {
        disk.tamper(&name, |bytes| {
            bytes[8] = 1;
            let checksum = crc32fast::hash(&bytes[..12]);
            bytes[12..16].copy_from_slice(&checksum.to_le_bytes());
        });
    }
}

#[test]
fn no_crash_in_a_first_start_or_an_upgrade_looks_like_a_missing_span() {
    let mut old = Peer::new();
    (0..30).for_each(|n| _ = old.commit(&[(A, &n.to_string())]));
    make_first_version(&old.disk);
    for (disk, seed) in (0..600).flat_map(|seed| [(MemoryDisk::default(), seed), (old.disk.durable_copy(), seed)]) {
        disk.fail_after(Some(seed % 60));
        _ = Store::open(disk.clone(), options());
        let after = Peer::on(disk.after_power_loss(&mut fastrand::Rng::with_seed(seed)));
        assert_eq!((after.found.damage, after.found.blobs.len()), (Vec::new(), 0), "seed {seed}");
    }
}

#[test]
fn a_blob_shows_that_the_span_is_missing_if_only_segments_of_the_first_version_are_left() {
    let mut peer = Peer::new();
    (0..30).for_each(|n| _ = peer.commit(&[(A, &n.to_string())]));
    make_first_version(&peer.disk);
    let mut peer = peer.restart();
    peer.ask(Request::PutBlob { name: "roster".into(), bytes: vec![1] });
    let upgraded = segments(&peer.disk).into_iter().filter(|name| contents(&peer.disk, name)[8] == 3);
    upgraded.for_each(|name| peer.disk.remove(&name).unwrap());
    ["witness-", "span-"].iter().for_each(|prefix| remove_all(&peer.disk, prefix));
    assert!(Peer::on(peer.disk).found.damage[0].contains("span- file is missing"));
}

#[test]
fn a_folder_of_the_first_version_opens_and_is_then_closed_to_its_release() {
    let mut peer = Peer::new();
    peer.snapshot(A, "start");
    peer.commit(&[(A, "one")]);
    make_first_version(&peer.disk);
    let mut peer = peer.restart();
    assert_eq!(contents(&peer.disk.durable_copy(), FIRST)[8], 3);
    assert_eq!((peer.read(A).as_str(), peer.found.damage.len()), ("start one", 0));
}

#[test]
fn a_read_that_fails_a_few_times_is_no_damage() {
    let mut peer = Peer::new();
    peer.snapshot(A, "start");
    peer.commit(&[(A, "one")]);
    peer.ask(Request::PutBlob { name: "roster".into(), bytes: vec![1] });
    let disk = peer.disk.durable_copy();
    let falter = || disk.list().unwrap().iter().for_each(|name| disk.fail_reads(name, 0..usize::MAX, 3));
    falter();
    let mut peer = Peer::on(disk.clone());
    assert_eq!((peer.found.damage.len(), &peer.found.blobs["roster"][..]), (0, &[1][..]));
    falter();
    assert_eq!(peer.read(A), "start one");
}

#[test]
fn an_unreadable_sector_is_damage_wherever_it_lies_and_its_bytes_come_back_with_it() {
    let texts: Vec<String> = (0..40).map(|n| format!("{n:03}").repeat(100)).collect();
    let disk = MemoryDisk::default();
    let (store, found) = Store::open(disk.clone(), Options { segment_bytes: 32 << 10, log_segments: 9 }).unwrap();
    let mut peer = Peer { disk, store, found, ticket: 0 };
    texts.iter().for_each(|text| _ = peer.commit(&[(A, text)]));
    for sector in 0..8 {
        let disk = peer.disk.durable_copy();
        disk.fail_reads(FIRST, sector * 4096..sector * 4096 + 1, u64::MAX);
        let mut after = Peer::on(disk);
        assert!(after.found.damage[0].contains("cannot be read") && after.found.torn_bytes == 0);
        assert!(after.load(A).changes.len() >= 26, "sector {sector}");
        after.commit(&[(A, "new")]);
        assert!(after.disk.list().unwrap().contains(&format!("damaged-{FIRST}")));
        let read = after.restart().read(A);
        assert_eq!(read.trim_end_matches(" !"), texts.join(" ") + " new", "sector {sector}");
    }
}

#[test]
fn a_disk_that_reads_nothing_is_refused_untouched() {
    let mut peer = Peer::new();
    peer.commit(&[(A, "one")]);
    let before = peer.disk.list().unwrap();
    before.iter().for_each(|name| peer.disk.fail_reads(name, 0..usize::MAX, u64::MAX));
    assert!(Store::open(peer.disk.clone(), options()).is_err());
    assert_eq!((peer.disk.list().unwrap(), peer.restart().read(A).as_str()), (before, "one"));
}

#[test]
fn a_blob_that_cannot_be_read_outlives_its_replacement() {
    let mut peer = Peer::new();
    for number in 1..3 {
        peer.ask(Request::PutBlob { name: "roster".into(), bytes: vec![number] });
        let whole = contents(&peer.disk, "blob-roster");
        peer.disk.fail_reads("blob-roster", 0..1, u64::MAX);
        peer = Peer::on(peer.disk);
        assert_eq!(peer.found.damage, ["blob-roster is damaged"]);
        peer.ask(Request::PutBlob { name: "roster".into(), bytes: vec![9] });
        assert_eq!(contents(&peer.disk.durable_copy(), &format!("damaged-blob-roster-{number}")), whole);
    }
}

#[test]
fn files_that_are_set_aside_outlive_the_snapshot_that_replaces_them() {
    let mut peer = Peer::new();
    peer.snapshot(A, "old");
    let name = format!("doc-{}-1", "0a".repeat(16));
    let old = contents(&peer.disk, &name);
    peer.ask(Request::SetAside { doc: A });
    peer.snapshot(A, "new");
    assert_eq!(contents(&peer.restart().disk, &format!("damaged-{name}")), old);
}

#[test]
fn four_bad_bytes_anywhere_in_a_last_append_are_pinned_on_its_document() {
    let mut peer = Peer::new();
    peer.commit(&[(A, "one")]);
    peer.commit(&[(A, "last")]);
    peer.commit(&[(B, "other")]);
    let body = contents(&peer.disk, FIRST).windows(4).position(|window| window == b"last").unwrap();
    for at in body - 41..=body {
        let disk = peer.disk.durable_copy();
        disk.tamper(FIRST, |bytes| bytes[at..at + 4].copy_from_slice(b"XXXX"));
        let stored = Peer::on(disk).load(A);
        assert_eq!((stored.damaged, stored.missing), (true, 1), "at {at}");
    }
}

#[test]
fn whatever_wipes_out_a_stretch_of_the_log_every_document_that_lost_an_append_is_marked() {
    let (mut peer, docs) = (Peer::new(), [A, B, [0xc; 16]]);
    for (number, doc) in [0, 1, 0, 2, 1, 1, 0, 2, 2, 0, 1, 0, 2, 1].into_iter().enumerate() {
        peer.commit(&[(docs[doc], &format!("edit{number}"))]);
    }
    let whole = docs.map(|doc| peer.read(doc));
    let segments = peer.disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    for (name, at) in segments.flat_map(|name| (0..450).step_by(7).map(move |at| (name.clone(), at))) {
        for way in 0..5 {
            let disk = peer.disk.durable_copy();
            match way {
                0 => disk.tamper(&name, |bytes| bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1)),
                1 => disk.tamper(&name, |bytes| bytes.iter_mut().skip(at).take(150).for_each(|byte| *byte = 0)),
                2 => disk.tamper(&name, |bytes| bytes.iter_mut().skip(at).take(150).for_each(|byte| *byte = 0x55)),
                3 => disk.tamper(&name, |bytes| bytes.truncate(at)),
                _ => disk.remove(&name).unwrap(),
            }
            let mut after = Peer::on(disk);
            for _ in 0..2 {
                for (read, whole) in docs.map(|doc| after.read(doc)).iter().zip(&whole) {
                    assert!((read == whole) != read.ends_with('!'), "{name} at {at} in way {way}: {read}");
                    assert!(read.trim_end_matches(" !") != whole || read == whole, "a false alarm");
                }
                after = after.restart();
            }
        }
    }
}

#[test]
fn whatever_a_power_loss_leaves_is_no_alarm_and_is_one_if_it_is_then_damaged() {
    let mut rng = fastrand::Rng::with_seed(1);
    for (earlier, operations) in (0..12).flat_map(|earlier| (0..8).map(move |operations| (earlier, operations))) {
        let mut peer = Peer::new();
        (0..earlier).for_each(|_| _ = peer.commit(&[(B, "other")]));
        peer.disk.fail_after(Some(operations));
        let answers = peer.commit(&[(A, "last"), (B, "other")]);
        let is_confirmed = answers.iter().any(|answer| matches!(answer, Completion::Durable { .. }));
        for _ in 0..8 {
            let crashed = Peer { disk: peer.disk.after_power_loss(&mut rng), ..Peer::new() };
            let mut after = crashed.restart();
            assert!(after.found.damage.is_empty());
            let is_reported = after.read(A) == "last";
            assert!(is_reported || !is_confirmed);
            for (peer, is_relied_on) in [(crashed, is_confirmed), (after, is_reported)] {
                peer.flip("last", HEADER);
                assert!(!is_relied_on || peer.restart().read(A) == "!", "{earlier} commits, {operations} operations");
            }
        }
    }
}

#[test]
fn a_damaged_witness_takes_nothing_and_raises_no_alarm() {
    let mut peer = Peer::new();
    _ = (peer.commit(&[(A, "one")]), peer.commit(&[(A, "two")]));
    for at in 0..contents(&peer.disk, WITNESS).len() {
        let disk = peer.disk.durable_copy();
        disk.tamper(WITNESS, |bytes| if at % 2 == 0 { bytes[at] ^= 0x10 } else { bytes.truncate(at) });
        let mut after = Peer::on(disk);
        assert_eq!((after.read(A).as_str(), after.found.damage.len()), ("one two", 0));
        after.commit(&[(A, "three")]);
        after.flip("three", BODY);
        assert_eq!(Peer::on(after.disk).read(A), "one two !");
    }
}

#[test]
fn without_hard_links_damaged_files_are_copied_aside() {
    let mut peer = Peer::new();
    peer.snapshot(A, "old");
    _ = (peer.commit(&[(B, "one")]), peer.commit(&[(B, "two")]));
    peer.flip("one", BODY);
    let (disk, snapshot) = (peer.disk.durable_copy(), format!("doc-{}-1", "0a".repeat(16)));
    let before = [FIRST, &snapshot].map(|name| contents(&disk, name));
    disk.refuse_links();
    let mut peer = Peer::on(disk);
    peer.ask(Request::SetAside { doc: A });
    peer.snapshot(A, "new");
    let disk = peer.restart().disk;
    assert_eq!([FIRST, &snapshot].map(|name| contents(&disk, &format!("damaged-{name}"))), before);
}

#[test]
fn a_failed_fsync_stops_confirmations_but_not_loads() {
    let mut peer = Peer::new();
    assert_eq!(peer.commit(&[(A, "one")]), [Completion::Durable { through: 1 }]);
    peer.disk.fail_after(Some(1));
    assert!(matches!(peer.commit(&[(A, "two")])[..], [Completion::Failed { .. }]));
    peer.disk.fail_after(None);
    assert_eq!(peer.commit(&[(A, "three")]), []);
    assert_eq!(peer.read(A), "one");
}

#[test]
fn a_file_that_cannot_be_opened_is_waited_for_and_is_neither_damage_nor_a_failure() {
    let snapshot = Request::Snapshot { doc: A, through: 1, bytes: "one".into(), summary: vec![] };
    let blob = Request::PutBlob { name: "roster".into(), bytes: vec![1] };
    for request in [Request::Load { doc: A }, Request::Check { doc: A }, snapshot, blob] {
        let [mut peer, mut unhindered] = [Peer::new(), Peer::new()];
        _ = (peer.commit(&[(A, "one")]), unhindered.commit(&[(A, "one")]));
        peer.disk.set_blocked(true);
        peer.store.submit(request.clone());
        peer.store.commit();
        let blocked = peer.store.poll_job().unwrap().attempt(&peer.disk).unwrap_err();
        (0..2).for_each(|_| peer.store.finish(blocked.report()));
        assert!(matches!(peer.store.commit()[..], [Completion::Blocked { .. }]));

        peer.disk.set_blocked(false);
        peer.store.finish(blocked.job.attempt(&peer.disk).unwrap());
        assert_eq!(peer.store.settle(), [vec![Completion::Unblocked], unhindered.ask(request)].concat());
        assert_eq!(peer.commit(&[(A, "two")]), [Completion::Durable { through: 2 }]);
        assert_eq!(peer.restart().read(A), "one two");
    }
}

#[test]
fn loads_pass_a_write_that_a_read_only_disk_holds_up() {
    let (mut peer, mut jobs) = (Peer::new(), Jobs::default());
    peer.commit(&[(A, "one")]);
    peer.disk.set_read_only(true);
    let mut ask = |peer: &mut Peer, request: Option<Request>| {
        request.into_iter().for_each(|request| peer.store.submit(request));
        peer.store.commit();
        std::iter::from_fn(|| peer.store.poll_job()).for_each(|job| jobs.push(job));
        let obstacle = jobs.run(&peer.disk, |finished| peer.store.finish(finished));
        obstacle.into_iter().for_each(|report| peer.store.finish(report));
        peer.store.commit()
    };
    let snapshot = Request::Snapshot { doc: A, through: 1, bytes: "ONE".into(), summary: vec![1] };
    assert!(matches!(ask(&mut peer, Some(snapshot))[..], [Completion::Blocked { .. }]));
    let loaded = ask(&mut peer, Some(Request::Load { doc: A }));
    assert!(matches!(&loaded[..], [Completion::Loaded { stored, .. }] if stored.changes == [b"one"]), "{loaded:?}");

    peer.disk.set_read_only(false);
    assert!(matches!(ask(&mut peer, None)[..], [Completion::Unblocked, Completion::SnapshotStored { .. }]));
    assert_eq!(peer.restart().read(A), "ONE");
}

#[test]
fn a_real_folder_asks_for_no_right_to_write_what_it_reads() {
    let path = tempfile::tempdir().unwrap();
    let folder = Folder::lock(path.path()).unwrap();
    folder.create("file").unwrap();
    assert!(folder.open("file").unwrap().write(0, b"x").is_err());
    folder.open_to_write("file").unwrap().write(0, b"x").unwrap();
}

#[test]
fn a_segment_grows_while_the_next_cannot_be_opened() {
    let (mut peer, half) = (Peer::new(), "x".repeat(200));
    peer.commit(&[(A, &half)]);
    peer.disk.set_blocked(true);
    (2..5).for_each(|through| assert_eq!(peer.commit(&[(A, &half)]), [Completion::Durable { through }]));
    peer.disk.set_blocked(false);
    (0..2).for_each(|_| _ = peer.commit(&[(A, &half)]));
    assert_eq!(peer.restart().read(A), [&*half; 6].join(" "));
}

#[test]
fn a_full_disk_stops_confirmations() {
    let mut peer = Peer::new();
    peer.disk.set_full(true);
    assert!(matches!(peer.commit(&[(A, &"x".repeat(1000))])[..], [Completion::Failed { .. }]));
    assert_eq!(peer.commit(&[(A, "small")]), []);
}

#[test]
fn a_commit_does_not_wait_for_a_snapshot_and_a_late_snapshot_loses_nothing() {
    let mut peer = Peer::new();
    peer.commit(&[(A, "one"), (A, "two")]);
    peer.store.submit(Request::Snapshot { doc: A, through: 2, bytes: "one+two".into(), summary: vec![] });
    peer.store.submit(Request::Snapshot { doc: A, through: 1, bytes: "one".into(), summary: vec![] });
    peer.store.submit(Request::Append(Appends::of(A, ["three"], 3)));
    assert_eq!(peer.store.commit(), [Completion::Durable { through: 3 }]);
    peer.store.settle();
    assert_eq!(peer.restart().read(A), "one+two three");
}

#[test]
fn a_real_folder_is_locked_and_keeps_what_was_confirmed() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("peer/store");
    let (mut store, _) = Store::open(Folder::lock(&path).unwrap(), options()).unwrap();
    store.put_blob_now("identity", b"me").unwrap();
    store.submit(Request::Append(Appends::of(A, ["one"], 1)));
    assert_eq!(store.settle(), [Completion::Durable { through: 1 }]);
    assert!(matches!(Folder::lock(&path), Err(Error::Locked(_))));
    drop(store);
    let (_, found) = Store::open(Folder::lock(&path).unwrap(), options()).unwrap();
    assert_eq!((found.docs[0].doc, &found.blobs["identity"][..]), (A, &b"me"[..]));
}

#[test]
fn a_folder_that_is_emptied_while_in_use_confirms_nothing_more() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(Folder::lock(folder.path()).unwrap(), options()).unwrap();
    std::fs::read_dir(folder.path()).unwrap().for_each(|file| std::fs::remove_file(file.unwrap().path()).unwrap());
    store.submit(Request::Append(Appends::of(A, ["one"], 1)));
    assert_eq!(store.settle(), [Completion::Failed { reason: "its files have been deleted".into() }]);
}

#[test]
fn a_job_that_was_queued_behind_a_failed_one_changes_nothing() {
    let mut peer = Peer::new();
    peer.commit(&[(A, "one"), (B, "two")]);
    for doc in [A, B] {
        peer.store.submit(Request::Snapshot { doc, through: 2, bytes: "all".into(), summary: vec![] });
    }
    peer.store.commit();
    let mut jobs: Vec<_> = std::iter::from_fn(|| peer.store.poll_job()).collect();
    peer.disk.fail_after(Some(0));
    jobs.remove(0).run(&peer.disk);
    peer.disk.fail_after(None);
    let before = peer.disk.list().unwrap();
    assert!(!jobs.is_empty());
    jobs.into_iter().for_each(|job| drop(job.run(&peer.disk)));
    assert_eq!(peer.disk.list().unwrap(), before);
}

#[test]
fn a_memo_outlasts_its_segment_and_restarts_until_it_is_erased() {
    let open = |disk: &MemoryDisk| Store::open(disk.clone(), Options { log_segments: 2, ..options() }).unwrap();
    let (disk, mut ticket) = (MemoryDisk::default(), 0);
    let (mut store, _) = open(&disk);
    let mut put = |name, text: &str| {
        ticket += 1;
        store.submit(Request::PutMemo { name, bytes: text.into(), ticket });
        assert_eq!(store.settle(), [Completion::Durable { through: ticket }]);
        let found = open(&disk.durable_copy()).1;
        assert!(found.docs.is_empty() && found.damage.is_empty());
        String::from_utf8(found.memos.join(&b' ')).unwrap()
    };
    assert_eq!(put(A, "old"), "old");
    for number in 0..100 {
        assert_eq!(put(B, &number.to_string()), format!("old {number}"));
    }
    assert!(!disk.list().unwrap().contains(&FIRST.to_owned()));
    assert_eq!(put(A, ""), "99");
}

#[test]
fn a_commit_takes_two_fsyncs_however_many_edits_it_has_and_a_load_takes_none() {
    let (disk, mut ticket) = (MemoryDisk::default(), 0);
    let (mut store, _) = Store::open(disk.clone(), Options { segment_bytes: 64 << 10, log_segments: 9 }).unwrap();
    for (edits, syncs) in [(1, 2), (100, 2), (0, 0)] {
        let before = disk.syncs();
        for doc in (0..edits).map(|number| [number; 16]) {
            ticket += 1;
            store.submit(Request::Append(Appends::of(doc, ["key"], ticket)));
            store.submit(Request::Summarize { doc, summary: vec![1] });
        }
        store.submit(Request::Load { doc: A });
        store.settle();
        assert_eq!(disk.syncs() - before, syncs, "{edits} edits");
    }
}

#[test]
fn snapshots_are_asked_for_one_at_a_time_until_the_log_is_far_too_long() {
    let (mut store, _) = Store::open(MemoryDisk::default(), Options { log_segments: 2, ..options() }).unwrap();
    let mut wanted = Vec::new();
    for number in 1..40 {
        store.submit(Request::Append(Appends::of([number; 16], ["x".repeat(400)], number.into())));
        let answers = [store.settle(), store.settle()].concat();
        wanted.push(answers.iter().filter(|it| matches!(it, Completion::SnapshotWanted { .. })).count());
    }
    wanted.dedup();
    assert_eq!(wanted, [0, 1, 2, 3, 4]);
}
