//! Many documents in one file: what that saves, and what damage to it costs.

use std::collections::BTreeMap;

use retract_store::{
    Appends, Completion, Disk, DiskFile, DocKey, MemoryDisk, Options, Recovered, Request, Store, for_each_document,
};

const DOCUMENTS: u8 = 200;

fn key(number: u8) -> DocKey {
    [number; 16]
}

fn text(number: u8) -> String {
    format!("text of {number}.")
}

fn open(disk: &MemoryDisk) -> (Store<MemoryDisk>, Recovered) {
    let (mut store, found) = Store::open(disk.clone(), Options { segment_bytes: 4_000, log_segments: 2 }).unwrap();
    store.submit(Request::AllowPacks { least: 4 });
    (store, found)
}

/// Agrees to every pack. Gives the other answers.
fn settle(store: &mut Store<MemoryDisk>) -> Vec<Completion> {
    let mut answers = store.settle();
    while let Some(at) = answers.iter().position(|it| matches!(it, Completion::PackWanted { .. })) {
        let Completion::PackWanted { docs } = answers.remove(at) else { unreachable!() };
        store.submit(Request::Pack { docs });
        answers.extend(store.settle());
    }
    answers
}

/// Each document is one change, and the log has moved on from them all.
fn with_packed_tails() -> (MemoryDisk, Store<MemoryDisk>) {
    let disk = MemoryDisk::default();
    let (mut store, _) = open(&disk);
    for number in 0..DOCUMENTS {
        store.submit(Request::Append(Appends::of(key(number), [text(number)], u64::from(number) + 1)));
        store.submit(Request::Summarize { doc: key(number), summary: vec![1] });
        settle(&mut store);
    }
    for ticket in 1_000..1_400 {
        store.submit(Request::PutMemo { name: [0; 16], bytes: vec![1; 100], ticket });
        assert_eq!(settle(&mut store), [Completion::Durable { through: ticket }], "no snapshot is wanted");
    }
    (disk, store)
}

/// With snapshots that were all asked for at once.
fn with_packed_snapshots() -> (MemoryDisk, Store<MemoryDisk>) {
    let disk = MemoryDisk::default();
    let (mut store, _) = open(&disk);
    for number in 0..DOCUMENTS {
        store.submit(Request::Snapshot { doc: key(number), through: 0, bytes: text(number).into(), summary: vec![1] });
    }
    let syncs = disk.syncs();
    assert_eq!(settle(&mut store).len(), usize::from(DOCUMENTS));
    assert!(disk.syncs() - syncs < 20, "{} syncs", disk.syncs() - syncs);
    (disk, store)
}

fn files(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

fn packed_bytes(disk: &MemoryDisk) -> u64 {
    files(disk, "pack-").iter().map(|name| disk.open(name).unwrap().size().unwrap()).sum()
}

/// As a backup reads them. A damaged one ends in `!`.
fn texts(disk: &MemoryDisk) -> BTreeMap<u8, String> {
    let mut texts = BTreeMap::new();
    for_each_document(disk, |doc, stored| {
        let bytes = stored.snapshot.into_iter().chain(stored.changes).flatten().chain(stored.damaged.then_some(b'!'));
        texts.insert(doc[0], String::from_utf8(bytes.collect()).unwrap());
        Ok(())
    })
    .unwrap();
    texts
}

fn all_texts() -> BTreeMap<u8, String> {
    (0..DOCUMENTS).map(|number| (number, text(number))).collect()
}

#[test]
fn tails_and_snapshots_share_files_and_outlast_a_power_loss() {
    for (disk, _) in [with_packed_tails(), with_packed_snapshots()] {
        assert!(files(&disk, "doc-").is_empty() && files(&disk, "pack-").len() < 10);
        let disk = disk.durable_copy();
        let (_, found) = open(&disk);
        assert!(found.damage.is_empty() && found.docs.iter().all(|doc| doc.summary_is_current));
        assert_eq!(texts(&disk), all_texts());
    }
}

#[test]
fn a_pack_gives_back_the_room_of_documents_that_leave() {
    for (disk, mut store) in [with_packed_tails(), with_packed_snapshots()] {
        let (full, mut left) = (packed_bytes(&disk), all_texts());
        for stays in [5, u8::MAX] {
            for (number, _) in left.extract_if(.., |number, _| number % stays != stays - 1) {
                store.submit(Request::Drop { doc: key(number) });
            }
            settle(&mut store);
            assert!(packed_bytes(&disk) <= 2 * full / u64::from(stays) && texts(&disk.durable_copy()) == left);
        }
        assert_eq!(files(&disk, "pack-"), [""; 0]);
    }
}

#[test]
fn a_flipped_bit_costs_one_document_and_no_other() {
    let (disk, _) = with_packed_snapshots();
    let [pack] = &files(&disk, "pack-")[..] else { panic!("there is one pack") };
    for at in 16..200 {
        let disk = disk.durable_copy();
        disk.tamper(pack, |bytes| bytes[at] ^= 1);
        let wrong = Vec::from_iter(texts(&disk).into_iter().filter(|(number, it)| *it != text(*number)).map(|it| it.1));
        assert_eq!(wrong, ["!"], "byte {at}");
    }
}

#[test]
fn a_missing_pack_is_damage_to_each_of_its_documents() {
    let (disk, _) = with_packed_tails();
    files(&disk, "pack-").iter().for_each(|name| disk.remove(name).unwrap());
    assert_eq!(open(&disk).1.docs.iter().filter(|doc| doc.damaged).count(), usize::from(DOCUMENTS));
}

#[test]
fn packs_are_found_without_the_log() {
    let (disk, _) = with_packed_tails();
    ["log-", "witness-"].iter().flat_map(|it| files(&disk, it)).for_each(|name| disk.remove(&name).unwrap());
    open(&disk);
    let found = texts(&disk).into_iter().map(|(number, text)| (number, text.trim_end_matches('!').to_owned()));
    assert_eq!(BTreeMap::from_iter(found), all_texts());
}

#[test]
fn a_damaged_note_loses_nothing_and_brings_back_no_document_that_has_left() {
    let (disk, mut store) = with_packed_snapshots();
    store.submit(Request::Drop { doc: key(7) });
    settle(&mut store);
    // The first note is that of the first document, and follows the header and the segment's opening.
    disk.tamper("log-0000000001", |bytes| bytes[16 + 37 + 40] ^= 1);
    assert_eq!(Vec::from_iter(open(&disk).1.docs.iter().filter(|it| it.damaged).map(|it| it.doc)), [key(0)]);
    let found = texts(&disk);
    assert!(found[&0].starts_with(&text(0)) && !found.contains_key(&7) && found.len() == usize::from(DOCUMENTS) - 1);
}
