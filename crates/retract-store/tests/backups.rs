//! Backup, restore and verify, on real documents.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Cursor, Read, Seek, SeekFrom};
use std::sync::atomic::{AtomicU64, Ordering};

use retract_store::{
    Appends, Completion, Disk, DocKey, Folder, LOST_LOG, MemoryDisk, Options, PastErrors, Request, Store, Summaries,
    backup, backup_with_revocations, for_each_document, read_blobs, restore, restored_revocations, verify,
};
use retract_text::{AuthorKind, Document, Edit, RunId, Selection, Signature, Splice, Unit, Written};

const DOC: DocKey = [7; 16];

fn signature(author: &str, nonce: u64) -> Signature {
    let (label, origin) = ("work".into(), "peer".into());
    Signature {
        author: author.into(),
        kind: AuthorKind::Agent,
        label,
        origin,
        time_ms: nonce,
        nonce,
        automatic: false,
        token: None,
    }
}

/// One document and the store that it is written to.
struct Replica<D: Disk> {
    document: Document,
    store: Store<D>,
    ticket: u64,
}

impl<D: Disk> Replica<D> {
    fn create(disk: &D) -> Self {
        let (store, _) = Store::open(disk.clone(), Options { segment_bytes: 1000, log_segments: 2 }).unwrap();
        let mut replica = Replica { document: Document::new(), store, ticket: 0 };
        replica.write(|document| document.create(&signature("ann", 0), "Pay in 30 days.", &[], None).unwrap());
        replica
    }

    fn write(&mut self, make: impl FnOnce(&mut Document) -> Written) -> RunId {
        let written = make(&mut self.document);
        self.ticket += 1;
        let changes = vec![written.change.unwrap().bytes().to_vec()];
        self.store.submit(Request::Append(Appends::of(DOC, changes, self.ticket)));
        if self.store.settle().contains(&Completion::SnapshotWanted { doc: DOC }) {
            self.snapshot();
        }
        written.id.run
    }

    fn snapshot(&mut self) {
        let bytes = self.document.save();
        self.store.submit(Request::Snapshot { doc: DOC, through: self.ticket, bytes, summary: vec![1] });
        self.store.settle();
    }

    /// A run of one edit.
    fn run(&mut self, author: &str, at: usize, delete: usize, insert: &str) -> RunId {
        let signature = signature(author, self.ticket);
        let run = self.write(|document| document.open_run(&signature, None).unwrap());
        let edit = Edit {
            run,
            base: None,
            steps: &[retract_text::Step::Typed(Splice { at, delete, insert })],
            unit: Unit::Scalar,
            key: None,
        };
        self.write(|document| document.edit(&edit).unwrap())
    }
}

fn backed_up(disk: &impl Disk) -> Vec<u8> {
    let mut file = Vec::new();
    assert_eq!(backup(disk, &mut file).unwrap().problems, [""; 0]);
    file
}

fn restored(files: &[&[u8]]) -> Result<Document, retract_store::Error> {
    let disk = MemoryDisk::default();
    let (mut store, _) = Store::open(disk.clone(), Options { segment_bytes: 1000, log_segments: 2 })?;
    for file in files {
        restore(*file, &mut store)?;
    }
    let mut documents = BTreeMap::new();
    for_each_document(&disk.durable_copy(), |doc, stored| Ok(_ = documents.insert(doc, stored.rebuild().0)))?;
    Ok(documents.remove(&DOC).unwrap())
}

#[test]
fn a_restored_document_has_every_run_and_revert() {
    let disk = MemoryDisk::default();
    let mut replica = Replica::create(&disk);
    let agent = replica.run("agent", 7, 2, "60");
    replica.snapshot();
    let lawyer = replica.run("lawyer", 0, 3, "Settle");
    let revert = replica.write(|it| it.revert(&Selection::Runs(vec![agent]), &signature("rita", 9), None).unwrap());

    let mut document = restored(&[&backed_up(&disk)]).unwrap();
    assert_eq!((document.text().as_str(), document.version()), ("Settle in 30 days.", replica.document.version()));
    assert_eq!(
        (document.run(agent), document.run(lawyer)),
        (replica.document.run(agent), replica.document.run(lawyer))
    );
    document.undo(revert, &signature("rita", 10), None).unwrap();
    document.revert(&Selection::Runs(vec![lawyer]), &signature("rita", 11), None).unwrap();
    assert_eq!(document.text(), "Pay in 60 days.");
}

#[test]
fn the_backups_of_two_replicas_merge() {
    let disks = [MemoryDisk::default(), MemoryDisk::default()];
    Replica::create(&disks[0]).run("agent", 7, 2, "60");
    Replica::create(&disks[1]).run("lawyer", 0, 3, "Settle");
    let [one, other] = disks.each_ref().map(backed_up);
    assert_eq!(restored(&[&one, &other, &one]).unwrap().text(), "Settle in 60 days.");
    assert_eq!(restored(&[&[one, other].concat()]).unwrap().text(), "Settle in 60 days.");
}

#[test]
fn a_backup_that_is_cut_short_or_damaged_anywhere_is_refused() {
    let disk = MemoryDisk::default();
    Replica::create(&disk).run("agent", 7, 2, "60");
    let file = backed_up(&disk);
    for at in 0..file.len() {
        let mut flipped = file.clone();
        flipped[at] ^= 0x80;
        assert!(restored(&[&file[..at]]).is_err() && restored(&[&flipped]).is_err(), "at {at}");
    }
}

#[test]
fn verify_names_a_damaged_snapshot_and_a_change_without_its_parent() {
    let disk = MemoryDisk::default();
    let mut replica = Replica::create(&disk);
    replica.snapshot();
    let verified = verify(&disk).unwrap();
    assert_eq!((verified.documents, verified.operations), (1, replica.document.operations()));
    assert_eq!(verified.problems, [""; 0]);

    let rotten = disk.durable_copy();
    rotten.tamper(&format!("doc-{}-1", "07".repeat(16)), |bytes| bytes[30] ^= 1);
    assert!(verify(&rotten).unwrap().problems[0].starts_with("document 0707"));

    let run = replica.document.open_run(&signature("unlogged", 1), None).unwrap().id.run;
    replica.write(|document| document.close_run(run, 2).unwrap());
    assert!(verify(&disk).unwrap().problems[0].contains("lacks change"));
}

#[test]
fn a_backup_of_a_busy_folder_holds_all_that_was_durable_before_it() {
    let folder = tempfile::tempdir().unwrap();
    let mut replica = Replica::create(&Folder::lock(folder.path()).unwrap());
    let durable = AtomicU64::new(0);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for _ in 0..400 {
                replica.run("agent", 0, 0, "more ");
                durable.store(replica.document.operations(), Ordering::SeqCst);
            }
        });
        while !writer.is_finished() {
            let before = durable.load(Ordering::SeqCst);
            let file = backed_up(&Folder::read_only(folder.path()).unwrap());
            assert!(restored(&[&file]).unwrap().operations() >= before);
        }
    });
}

#[test]
fn a_restore_never_replaces_what_a_later_release_wrote() {
    let disk = MemoryDisk::default();
    let mut replica = Replica::create(&disk);
    let earlier = backed_up(&disk);
    // A change's first four bits are its format.
    let later = vec![0xf0, 1, 2, 3];
    replica.store.submit(Request::Append(Appends::of(DOC, [&later], replica.ticket + 1)));
    replica.store.settle();

    assert!(restore(&earlier[..], &mut replica.store).unwrap_err().to_string().contains("upgrade"));
    assert!(verify(&disk).unwrap().problems[0].contains("upgrade"));
    replica.store.submit(Request::Load { doc: DOC });
    let loaded = replica.store.settle();
    assert!(matches!(&loaded[..], [Completion::Loaded { stored, .. }] if stored.changes.last() == Some(&later)));
}

/// A folder whose snapshot has rotted under a later edit, and its backups from before and after that snapshot.
fn rotten() -> (MemoryDisk, [Vec<u8>; 2]) {
    let disk = MemoryDisk::default();
    let mut replica = Replica::create(&disk);
    let older = backed_up(&disk);
    replica.run("agent", 7, 2, "60");
    replica.snapshot();
    let newer = backed_up(&disk);
    replica.run("lawyer", 0, 3, "Settle");
    let rotten = disk.durable_copy();
    rotten.tamper(&format!("doc-{}-1", "07".repeat(16)), |bytes| bytes[30] ^= 1);
    (rotten, [older, newer])
}

#[test]
fn edits_that_outlived_their_parents_come_back_with_them_whichever_backup_goes_in_first() {
    for order in [&[1][..], &[0, 1], &[1, 0], &[0, 0, 1]] {
        let (disk, files) = rotten();
        for &file in order {
            let (mut store, _) = Store::open(disk.clone(), Options::default()).unwrap();
            restore(&files[file][..], &mut store).unwrap();
        }
        assert_eq!(restored(&[&backed_up(&disk)]).unwrap().text(), "Settle in 60 days.", "{order:?}");
    }
}

#[test]
fn a_backup_of_a_damaged_folder_keeps_the_edits_that_outlived_their_parents() {
    let ((disk, [older, newer]), mut damaged) = (rotten(), Vec::new());
    assert_eq!(backup(&disk, &mut damaged).unwrap().problems.len(), 1);
    for files in [[&damaged, &older, &newer], [&newer, &older, &damaged], [&older, &damaged, &newer]] {
        assert_eq!(restored(&files.map(Vec::as_slice)).unwrap().text(), "Settle in 60 days.");
    }
}

#[test]
fn a_change_that_follows_its_children_in_the_log_is_no_damage() {
    let disk = MemoryDisk::default();
    let mut replica = Replica::create(&disk);
    let opening = replica.document.open_run(&signature("fetched again", 1), None).unwrap();
    replica.write(|document| document.close_run(opening.id.run, 2).unwrap());
    replica.write(|_| opening);
    assert_eq!(restored(&[&backed_up(&disk)]).unwrap().version(), replica.document.version());
}

fn store_on<D: Disk>(disk: &D) -> Store<D> {
    Store::open(disk.clone(), Options { segment_bytes: 1000, log_segments: 2 }).unwrap().0
}

/// A folder with a snapshot of a document under each of these keys.
fn holding(keys: std::ops::Range<u8>) -> MemoryDisk {
    let (disk, document) = (MemoryDisk::default(), Replica::create(&MemoryDisk::default()).document);
    let mut store = store_on(&disk);
    for key in keys {
        store.submit(Request::Snapshot { doc: [key; 16], through: 0, bytes: document.save(), summary: vec![1] });
    }
    store.settle();
    disk
}

#[test]
fn one_flipped_bit_in_joined_backups_is_reported_and_costs_one_document_at_most() {
    let joined = [backed_up(&holding(0..2)), backed_up(&holding(2..4))].concat();
    for (at, bit) in (0..joined.len()).flat_map(|at| [(at, 1), (at, 0x20)]) {
        let (mut flipped, disk) = (joined.clone(), MemoryDisk::default());
        flipped[at] ^= bit;
        assert!(restore(&flipped[..], &mut store_on(&disk)).is_err(), "at {at}");
        assert!(verify(&disk).unwrap().documents >= 3, "at {at}");
    }
}

#[test]
fn a_restore_says_it_is_done_only_if_all_is_durable() {
    let files = [backed_up(&holding(0..2)), backed_up(&holding(2..4))];
    for operations in 0..40 {
        let disk = MemoryDisk::default();
        let mut store = store_on(&disk);
        disk.fail_after(Some(operations));
        let mut claimed = 0;
        for file in &files {
            claimed += restore(&file[..], &mut store).map_or(0, |copied| copied.documents);
            disk.fail_after(None);
        }
        assert!(claimed <= verify(&disk.durable_copy()).unwrap().documents, "after {operations}");
    }
}

#[test]
fn an_older_backup_never_replaces_a_snapshot_that_cannot_be_read() {
    for reads in [1, u64::MAX] {
        let disk = MemoryDisk::default();
        let mut replica = Replica::create(&disk);
        let older = backed_up(&disk);
        replica.run("agent", 7, 2, "60");
        replica.snapshot();
        disk.fail_reads(&format!("doc-{}-1", "07".repeat(16)), 0..1, reads);
        assert_eq!(restore(&older[..], &mut replica.store).unwrap().problems.len(), usize::from(reads > 1));
        assert_eq!(restored(&[&backed_up(&disk.durable_copy())]).unwrap().text(), "Pay in 60 days.");
    }
}

#[test]
fn a_restore_over_a_rotten_snapshot_says_so_and_keeps_its_bytes_and_its_summary() {
    let (disk, [older, _]) = rotten();
    assert_eq!(restore(&older[..], &mut store_on(&disk)).unwrap().mended.len(), 1);
    assert!(disk.list().unwrap().contains(&format!("damaged-doc-{}-1", "07".repeat(16))));
    let listed = &Store::open(disk, Options::default()).unwrap().1.docs[0];
    assert_eq!((listed.summary.as_deref(), listed.summary_is_current), (Some(&[1][..]), false));
}

#[test]
fn a_rotten_snapshot_is_replaced_only_by_a_backup_that_is_known_to_have_all_that_it_had() {
    for (has_summary, is_newest) in [(true, true), (true, false), (false, true), (false, false)] {
        let disk = MemoryDisk::default();
        let mut replica = Replica::create(&disk);
        let older = backed_up(&disk);
        replica.run("agent", 7, 2, "60");
        let summary = if has_summary { replica.document.version().to_string().into() } else { Vec::new() };
        replica.store.submit(Request::Snapshot { doc: DOC, through: 9, bytes: replica.document.save(), summary });
        replica.store.settle();
        let file = if is_newest { backed_up(&disk) } else { older };
        disk.tamper(&format!("doc-{}-1", "07".repeat(16)), |bytes| bytes[30] ^= 1);
        let version = |summary: &[u8]| str::from_utf8(summary).ok()?.parse().ok();
        let summaries = Summaries { version, with_growth: |summary, _| summary.to_vec(), has_alarm: |_| false };
        let copied = retract_store::restore_with_summaries(&file[..], &mut [store_on(&disk)], summaries).unwrap();
        let is_whole = has_summary && is_newest;
        assert_eq!([copied.problems.is_empty(), verify(&disk).unwrap().problems.is_empty()], [is_whole; 2]);
    }
}

#[test]
fn a_restored_snapshot_that_rots_is_made_good_by_its_own_backup_and_not_by_an_older_one() {
    let ((_, [older, newer]), disk) = (rotten(), MemoryDisk::default());
    restore(&newer[..], &mut store_on(&disk)).unwrap();
    disk.tamper(&format!("doc-{}-1", "07".repeat(16)), |bytes| bytes[30] ^= 1);
    assert_eq!(restore(&older[..], &mut store_on(&disk)).unwrap().problems.len(), 1);
    let (version, mut lost) = (restored(&[&newer]).unwrap().version(), None);
    for_each_document(&disk, |_, stored| Ok(_ = lost.replace(stored.lost))).unwrap();
    assert_eq!(lost.as_deref(), Some(version.heads()));
    assert_eq!(restore(&newer[..], &mut store_on(&disk)).unwrap().problems, [""; 0]);
    assert_eq!(verify(&disk).unwrap().problems, [""; 0]);
}

#[test]
fn a_backup_holds_the_documents_that_are_dropped_while_it_runs() {
    /// Drops them all once the first is being written.
    struct Dropping(Store<MemoryDisk>, Vec<u8>);
    impl std::io::Write for Dropping {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            if !self.1.is_empty() {
                (0..5).for_each(|key| self.0.submit(Request::Drop { doc: [key; 16] }));
                self.0.settle();
            }
            self.1.write(bytes)
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let disk = holding(0..5);
    let copied = backup(&disk, Dropping(store_on(&disk), Vec::new())).unwrap();
    assert_eq!((copied.documents, copied.problems.len(), verify(&disk).unwrap().documents), (5, 0, 0));
}

/// Lets the peer work whenever a reader has read the log, and lists the files again.
#[derive(Clone)]
struct Busy<'a> {
    disk: MemoryDisk,
    has_read_log: &'a Cell<bool>,
    work: &'a dyn Fn(),
}

impl Disk for Busy<'_> {
    type File = <MemoryDisk as Disk>::File;

    fn list(&self) -> std::io::Result<Vec<String>> {
        self.has_read_log.take().then(self.work);
        self.disk.list()
    }

    fn open(&self, name: &str) -> std::io::Result<Self::File> {
        self.has_read_log.update(|has| has || name.starts_with("witness-"));
        self.disk.open(name)
    }

    fn create(&self, name: &str) -> std::io::Result<Self::File> {
        self.disk.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> std::io::Result<()> {
        self.disk.rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> std::io::Result<()> {
        self.disk.link(from, to)
    }

    fn remove(&self, name: &str) -> std::io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_names(&self) -> std::io::Result<()> {
        self.disk.sync_names()
    }
}

#[test]
fn documents_that_come_and_go_just_after_the_log_was_read_are_no_damage() {
    for has_old_damage in [false, true] {
        let disk = holding(0..20);
        if has_old_damage {
            disk.tamper(disk.list().unwrap().iter().find(|it| it.starts_with("log-")).unwrap(), |it| it[0] ^= 1);
        }
        let (store, turn) = (RefCell::new(store_on(&disk)), Cell::new(0));
        let work = || {
            let (mut store, turn) = (store.borrow_mut(), turn.replace(turn.get() + 1));
            let bytes = Replica::create(&MemoryDisk::default()).document.save();
            store.submit(Request::Drop { doc: [turn; 16] });
            store.submit(Request::Snapshot { doc: [100 + turn; 16], through: 0, bytes, summary: vec![1] });
            store.settle();
        };
        let busy = Busy { disk: disk.clone(), has_read_log: &Cell::new(false), work: &work };
        let copied = backup(&busy, Vec::new()).unwrap();
        assert!(turn.get() > 0 && copied.documents >= 20 && copied.problems.is_empty(), "{copied:?}");
        assert_eq!(verify(&busy).unwrap().problems, [""; 0]);
    }
}

#[test]
fn a_backup_names_the_documents_that_have_left_and_not_come_back() {
    let disk = holding(0..4);
    let mut store = store_on(&disk);
    (1..4).for_each(|key| store.submit(Request::Drop { doc: [key; 16] }));
    restore(&backed_up(&holding(3..4))[..], &mut store).unwrap();
    let mut new = store_on(&MemoryDisk::default());
    assert_eq!(restore(&backed_up(&disk)[..], &mut new).unwrap().documents, 2);
    assert_eq!(Vec::from_iter(retract_store::whereabouts(&[new]).unwrap().elsewhere), [[1; 16], [2; 16]]);
}

#[test]
fn a_backup_holds_a_kept_copy_with_its_later_changes_and_names_one_that_is_damaged() {
    let disk = MemoryDisk::default();
    let mut replica = Replica::create(&disk);
    replica.snapshot();
    replica.run("agent", 7, 2, "60");
    replica.store.submit(Request::Keep { docs: vec![DOC], id: DOC, day: 5 });
    replica.store.submit(Request::Drop { doc: DOC });
    assert!(replica.store.settle().contains(&Completion::Kept { docs: vec![DOC] }));
    drop(store_on(&disk));
    assert_eq!(restored(&[&backed_up(&disk)]).unwrap().version(), replica.document.version());

    let name = format!("moved-{}-5", "07".repeat(16));
    assert!(verify(&disk).unwrap().problems.is_empty());
    disk.tamper(&name, |bytes| bytes[30] ^= 1);
    assert!(backup(&disk, Vec::new()).unwrap().problems[0].starts_with(&name));
    assert!(verify(&disk).unwrap().problems[0].starts_with(&name));
}

#[test]
fn a_restore_keeps_the_order_of_a_folders_operations_or_else_has_the_summary_forget_it() {
    for is_rotten in [false, true] {
        let (here, there) = (MemoryDisk::default(), MemoryDisk::default());
        let mut replicas = [&here, &there].map(Replica::create);
        let own = replicas[0].run("ann", 7, 2, "60");
        let foreign = replicas[1].run("eve", 0, 3, "Settle");
        replicas[0].snapshot();
        let mut both = store_on(&there);
        restore(&backed_up(&here)[..], &mut both).unwrap();
        if is_rotten {
            here.tamper(&format!("doc-{}-1", "07".repeat(16)), |bytes| bytes[30] ^= 1);
        }
        let summaries =
            Summaries { version: |_| Some(Default::default()), with_growth: |_, _| vec![2], has_alarm: |_| false };
        retract_store::restore_with_summaries(&backed_up(&there)[..], &mut [store_on(&here)], summaries).unwrap();
        let summary = Store::open(here.clone(), Options::default()).unwrap().1.docs.remove(0).summary;
        assert_eq!(summary, Some(vec![if is_rotten { 2 } else { 1 }]));
        let mut later = None;
        let held = replicas[0].document.operations();
        for_each_document(&here, |_, it| Ok(_ = later.replace(it.rebuild().0.stints_since(held, |_| true)))).unwrap();
        assert_eq!(Vec::from_iter(later.iter().flatten().map(|it| it.0)), [if is_rotten { own } else { foreign }]);
    }
}

#[test]
fn the_revocations_of_several_backups_add_up() {
    let disk = MemoryDisk::default();
    for name in ["eve", "mal"] {
        let mut file = Vec::new();
        backup_with_revocations(
            &holding(0..1),
            &BTreeSet::from([name.into()]),
            |_, _| false,
            |_| Vec::new(),
            &mut file,
        )
        .unwrap();
        restore(&file[..], &mut store_on(&disk)).unwrap();
    }
    assert_eq!(Vec::from_iter(restored_revocations(&read_blobs(&disk).unwrap())), ["eve", "mal"]);
}

/// A file of which one sector gives an error, as does every read that includes it.
struct BadSector(Cursor<Vec<u8>>, u64);

impl Read for BadSector {
    fn read(&mut self, into: &mut [u8]) -> std::io::Result<usize> {
        let (at, bad) = (self.0.position(), self.1 * 4096);
        let is_hit = at < bad + 4096 && at + into.len() as u64 > bad && at < self.0.get_ref().len() as u64;
        if is_hit { Err(std::io::Error::other("bad sector")) } else { self.0.read(into) }
    }
}

impl Seek for BadSector {
    fn seek(&mut self, to: SeekFrom) -> std::io::Result<u64> {
        self.0.seek(to)
    }
}

#[test]
fn an_unreadable_sector_in_a_backup_costs_only_the_documents_in_it() {
    let file = backed_up(&holding(0..200));
    let in_sector = 4096 * 200 / file.len() as u64 + 2;
    assert!(in_sector < 50);
    for sector in 0..file.len().div_ceil(4096) as u64 {
        let disk = MemoryDisk::default();
        let mut from = PastErrors::new(BadSector(Cursor::new(file.clone()), sector), file.len() as u64);
        assert!(restore(&mut from, &mut store_on(&disk)).is_err() && from.unread.is_some(), "sector {sector}");
        assert!(verify(&disk).unwrap().documents >= 200 - in_sector, "sector {sector}");
    }
}

const FIRST: &str = "log-0000000001";

/// One segment holds all of it.
fn edited(disk: &MemoryDisk) -> Replica<MemoryDisk> {
    let mut replica = Replica { document: Document::new(), store: roomy_store(disk), ticket: 0 };
    replica.write(|document| document.create(&signature("ann", 0), "Pay in 30 days.", &[], None).unwrap());
    replica.run("agent", 7, 2, "sixty");
    replica.run("lawyer", 0, 3, "Settle");
    replica
}

fn roomy_store(disk: &MemoryDisk) -> Store<MemoryDisk> {
    Store::open(disk.clone(), Options { segment_bytes: 16 << 10, log_segments: 9 }).unwrap().0
}

fn flip(disk: &MemoryDisk, text: &str) {
    disk.tamper(FIRST, |bytes| {
        let at = bytes.windows(text.len()).position(|window| window == text.as_bytes()).unwrap();
        bytes[at] ^= 1;
    });
}

/// Whether `verify` passes, and whether `backup` does.
fn passes(disk: &MemoryDisk) -> [bool; 2] {
    [verify(disk).unwrap().problems, backup(disk, Vec::new()).unwrap().problems].map(|problems| problems.is_empty())
}

#[test]
fn damage_fails_verify_and_backup_until_it_is_mended_and_new_damage_is_still_found() {
    let faults: [fn(&MemoryDisk); 2] = [|disk| flip(disk, "sixty"), |disk| disk.fail_reads(FIRST, 0..1, u64::MAX)];
    for (number, is_met_at_start) in [(0, false), (0, true), (1, true)] {
        let disk = MemoryDisk::default();
        let mut replica = edited(&disk);
        faults[number](&disk);
        assert_eq!(passes(&disk), [false; 2]);
        if is_met_at_start {
            replica.store = roomy_store(&disk);
        } else {
            replica.store.submit(Request::Check { doc: DOC });
        }
        replica.store.settle();
        assert_eq!(passes(&disk), [false; 2]);
        replica.snapshot();
        assert_eq!(passes(&disk), [true; 2], "fault {number}, met at a start: {is_met_at_start}");
        assert!(!verify(&disk).unwrap().mended.is_empty());
        assert_eq!(restored(&[&backed_up(&disk)]).unwrap().text(), "Settle in sixty days.");
        if number == 0 {
            flip(&disk, "Pay in");
            assert_eq!(passes(&disk), [false, true], "the peer has not met this, and no document needs it");
            roomy_store(&disk).settle();
            assert_eq!(passes(&disk), [true; 2]);
        }
    }
}

#[test]
fn damage_that_no_witness_traces_may_have_taken_anything_until_the_cluster_has_made_up_for_it() {
    let disk = MemoryDisk::default();
    let mut replica = edited(&disk);
    replica.snapshot();
    flip(&disk, "sixty");
    disk.remove("witness-0000000001").unwrap();
    for more in ["Pay in", "Settle"] {
        for _ in 0..2 {
            roomy_store(&disk).settle();
            assert_eq!((passes(&disk), &read_blobs(&disk).unwrap()[LOST_LOG][..]), ([false; 2], &[1][..]));
        }
        roomy_store(&disk).put_blob_now(LOST_LOG, &[]).unwrap();
        roomy_store(&disk).settle();
        assert_eq!(passes(&disk), [true; 2]);
        flip(&disk, more);
        disk.remove("witness-0000000001").unwrap();
        assert_eq!(passes(&disk), [false; 2]);
    }
}

#[test]
fn giving_up_untraced_damage_passes_only_those_bytes_and_the_cluster_is_still_told() {
    let disk = MemoryDisk::default();
    let mut replica = edited(&disk);
    replica.snapshot();
    replica.run("lawyer", 0, 0, "Always ");
    for (text, passes_then) in [("sixty", true), ("Pay in", true), ("Always", false)] {
        replica.run("agent", 0, 0, "So. ");
        flip(&disk, text);
        disk.remove("witness-0000000001").unwrap();
        assert_eq!(passes(&disk), [false; 2]);
        replica.store = roomy_store(&disk);
        replica.store.accept_untraced_damage().unwrap();
        replica.store = roomy_store(&disk);
        assert_eq!((passes(&disk), &read_blobs(&disk).unwrap()[LOST_LOG][..]), ([passes_then; 2], &[1][..]), "{text}");
    }
}

#[test]
fn a_missing_segment_whose_witness_is_left_fails_verify_until_its_documents_are_mended() {
    for number in 1..4 {
        let (disk, options) = (MemoryDisk::default(), Options { segment_bytes: 200, log_segments: 99 });
        let open = || Store::open(disk.clone(), options.clone()).unwrap().0;
        let mut replica = Replica { document: Document::new(), store: open(), ticket: 0 };
        replica.write(|document| document.create(&signature("ann", 0), "Pay in 30 days.", &[], None).unwrap());
        (0..9).for_each(|run| _ = replica.run(&format!("agent{run}"), 0, 0, "So. "));
        disk.remove(&format!("log-{number:010}")).unwrap();
        assert_eq!(passes(&disk), [false; 2]);
        replica.store = open();
        replica.snapshot();
        assert_eq!(passes(&disk), [true; 2], "segment {number}");
    }
}

#[test]
fn a_backup_of_only_the_revocations_is_whole_also_if_there_are_none() {
    for revoked in [BTreeSet::new(), BTreeSet::from(["ada".to_owned()])] {
        let (disk, mut file) = (MemoryDisk::default(), Vec::new());
        retract_store::backup_only_revocations(&revoked, &mut file).unwrap();
        restore(&file[..], &mut Store::open(disk.clone(), Options::default()).unwrap().0).unwrap();
        assert_eq!(restored_revocations(&read_blobs(&disk).unwrap()), revoked);
    }
}
