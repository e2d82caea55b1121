//! Any folder opens or is refused. Once it has opened, it keeps what is confirmed.
//!
//! Checksums would stop random bytes at the door, so this writes well-formed records with arbitrary contents, from
//! the layout in retract-store/src/record.rs, and mixes them with raw bytes.
#![no_main]

use arbitrary::Arbitrary;
use retract_store::{Appends, Completion, Disk, DiskFile, MemoryDisk, Options, Request, Store};

#[derive(Arbitrary, Debug)]
enum Piece<'a> {
    Raw(&'a [u8]),
    Zeros(u8),
    Record { kind: u8, doc: u8, count: Number, fields: Option<[Number; 3]>, body: &'a [u8], wrong_len: Option<u32> },
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Number {
    Small(u8),
    Huge(u8),
}

#[derive(Arbitrary, Debug)]
enum File<'a> {
    Segment { number: u8, pieces: Vec<Piece<'a>> },
    Snapshot { doc: u8, generation: Number, sealed: bool, body: &'a [u8] },
    Other { name: &'a str, bytes: &'a [u8] },
}

impl Number {
    fn get(self) -> u64 {
        match self {
            Number::Small(value) => value.into(),
            Number::Huge(less) => u64::MAX - u64::from(less),
        }
    }
}

fn checksum(parts: &[&[u8]]) -> [u8; 4] {
    crc32fast::hash(&parts.concat()).to_le_bytes()
}

fn put_piece(bytes: &mut Vec<u8>, segment: u64, piece: &Piece) {
    match *piece {
        Piece::Raw(raw) => bytes.extend(raw),
        Piece::Zeros(count) => bytes.resize(bytes.len() + usize::from(count), 0),
        Piece::Record { kind, doc, count, fields, body, wrong_len } => {
            let fields = fields.into_iter().flatten().flat_map(|field| field.get().to_le_bytes());
            let body: Vec<u8> = fields.chain(body.iter().copied()).collect();
            let len = wrong_len.unwrap_or(body.len() as u32).to_le_bytes();
            let rest = [&checksum(&[&body])[..], &len, &[kind & 0x87], &[doc % 4; 16], &count.get().to_le_bytes()];
            let rest = rest.concat();
            bytes.extend(checksum(&[&segment.to_le_bytes(), &(bytes.len() as u64).to_le_bytes(), &rest]));
            bytes.extend(rest.into_iter().chain(body));
        }
    }
}

fn name_and_bytes(file: &File) -> (String, Vec<u8>) {
    let mut bytes = retract_fuzz::file_header();
    match *file {
        File::Segment { number, ref pieces } => {
            let number = u64::from(number % 6);
            pieces.iter().for_each(|piece| put_piece(&mut bytes, number, piece));
            (format!("log-{number:010}"), bytes)
        }
        File::Snapshot { doc, generation, sealed, body } => {
            let name = format!("doc-{}-{}", format!("{:02x}", doc % 4).repeat(16), generation.get());
            bytes.extend(body);
            bytes.extend(sealed.then(|| checksum(&[name.as_bytes(), body])).into_iter().flatten());
            (name, bytes)
        }
        File::Other { name, bytes } => (name.into(), bytes.into()),
    }
}

fn last_change(store: &mut Store<MemoryDisk>, doc: [u8; 16]) -> Option<Vec<u8>> {
    store.submit(Request::Load { doc });
    store.settle().into_iter().find_map(|answer| match answer {
        Completion::Loaded { mut stored, .. } => stored.changes.pop(),
        _ => None,
    })
}

libfuzzer_sys::fuzz_target!(|files: Vec<File>| {
    let disk = MemoryDisk::default();
    for (name, bytes) in files.iter().map(name_and_bytes) {
        let file = disk.create(&name).unwrap();
        file.write(0, &bytes).and_then(|()| file.sync()).and_then(|()| disk.sync_names()).unwrap();
    }
    let _ = retract_store::for_each_document(&disk, |_, _| Ok(()));
    let options = Options { segment_bytes: 300, log_segments: 2 };
    let Ok((mut store, _)) = Store::open(disk.clone(), options.clone()) else { return };
    let docs = [0, 1, 2, 3].map(|doc| [doc; 16]);
    for (doc, ticket) in docs.into_iter().zip(1..) {
        last_change(&mut store, doc);
        if ticket % 2 == 0 {
            store.submit(Request::Snapshot { doc, through: 0, bytes: vec![1], summary: vec![1] });
        }
        store.submit(Request::Append(Appends::of(doc, [b"new"], ticket)));
        assert!(store.settle().contains(&Completion::Durable { through: ticket }));
    }
    let (mut store, _) = Store::open(disk.durable_copy(), options).unwrap();
    docs.into_iter().for_each(|doc| assert_eq!(last_change(&mut store, doc), Some(b"new".into())));
});
