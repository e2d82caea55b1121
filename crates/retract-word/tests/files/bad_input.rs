//! Files that are refused, and damage that must not cause a panic.

use retract_word::{Error, compare, open};

use crate::build::*;
use crate::drafting::Draft;
use crate::generate::contract;
use crate::seeded::each_seed;

fn good() -> File {
    File::new(&p("words"))
}

fn refusal(file: &[u8]) -> Error {
    open(file).map(|opened| opened.pieces).unwrap_err()
}

fn swapped(bytes: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let mut out = bytes.to_vec();
    memchr::memmem::find_iter(bytes, old).for_each(|at| out[at..at + new.len()].copy_from_slice(new));
    out
}

#[test]
fn other_kinds_of_file_are_refused_by_name() {
    let compound =
        |stream: &str| [b"\xd0\xcf\x11\xe0".to_vec(), stream.bytes().flat_map(|byte| [byte, 0]).collect()].concat();
    let main_type =
        |kind| good().replace("[Content_Types].xml", "openxmlformats-officedocument.wordprocessingml.document", kind);
    let cases = [
        (compound("WordDocument"), Error::Doc),
        (compound("EncryptedPackage"), Error::Encrypted),
        (main_type("ms-word.document.macroEnabled").pack(), Error::Macros),
        (good().with("word/vbaProject.bin", "x").pack(), Error::Macros),
        (good().replace(MAIN, W, "http://purl.oclc.org/ooxml/wordprocessingml/main").pack(), Error::Strict),
        (main_type("openxmlformats-officedocument.spreadsheetml.sheet").pack(), Error::NotWord),
        (File::default().with("a.txt", "x").pack(), Error::NotWord),
        (b"%PDF-1.7".to_vec(), Error::NotWord),
        (Vec::new(), Error::NotWord),
    ];
    cases.into_iter().for_each(|(file, expected)| assert_eq!(refusal(&file), expected));
}

#[test]
fn damaged_files_are_refused() {
    let whole = good().with("word/a.png", "picture").with("word/b.png", "another").pack();
    let checksum = zip::ZipArchive::new(std::io::Cursor::new(&whole)).unwrap().by_name("word/a.png").unwrap().crc32();
    let nested = |depth| File::new(&("<w:sdt>".repeat(depth) + &"</w:sdt>".repeat(depth))).pack();
    let files = [
        whole[..whole.len() / 2].to_vec(),
        swapped(&whole, &checksum.to_le_bytes(), b"abcd"),
        swapped(&whole, b"word/b.png", b"word/a.png"),
        good().with("WORD/document.xml", "<a/>").pack(),
        good().with("../a", "x").pack(),
        good().replace(MAIN, "</w:p>", "").pack(),
        good().with("word/theme.xml", "<a>").pack(),
        good().replace(MAIN, "<w:document", "<!DOCTYPE a [<!ENTITY b \"c\">]><w:document").pack(),
        good().replace(MAIN, "<w:document", "<!DOCTYPE a><w:document").pack(),
        good().with(MAIN, b"<a>\xff</a>").pack(),
        nested(300),
        nested(100_000),
    ];
    for (index, file) in files.iter().enumerate() {
        assert!(matches!(open(file), Err(Error::Damaged(_))), "{index}");
    }
}

#[test]
fn files_past_a_limit_are_refused() {
    let many = |count, size| (0..count).fold(good(), |file, index| file.with(&format!("{index}.bin"), vec![0; size]));
    let files = [
        (vec![0; (20 << 20) + 1], "20 MiB"),
        (many(2000, 0).pack(), "2,000 parts"),
        (many(1, (64 << 20) + 1).pack(), "64 MiB"),
        (many(5, 52 << 20).pack(), "256 MiB"),
        (File::new(&"<a/>".repeat(3_000_000)).pack(), "3 million"),
    ];
    for (file, limit) in files {
        assert!(matches!(refusal(&file), Error::TooLarge(what) if what.starts_with(limit)), "{limit}");
    }
}

/// Word opens many files that break the schema. Here elements are dropped, doubled, emptied and put anywhere.
#[test]
fn any_well_formed_file_can_be_edited_written_and_compared() {
    each_seed(|rng| {
        let (sound, mut file) = (Draft::of(&contract(rng)), contract(rng));
        for _ in 0..12 {
            let name =
                [MAIN, MAIN, MAIN, "word/footnotes.xml", "word/header1.xml", "word/numbering.xml"][rng.usize(..6)];
            let mut text = file.text(name);
            let parsed = roxmltree::Document::parse(&text).unwrap();
            let all = Vec::from_iter(parsed.root_element().descendants().skip(1).map(|node| node.range()));
            let Some((one, other)) = rng.choice(all.clone()).zip(rng.choice(all)) else { continue };
            let (own, tag) =
                (&text[one.clone()], text[one.clone()].split_once('>').map_or("<a", |it| it.0.trim_end_matches('/')));
            let new = [String::new(), own.repeat(2), format!("{tag}/>"), own.to_owned() + &text[other]];
            text.replace_range(one, &new[rng.usize(..4)]);
            file = file.with(name, text);
        }
        let Ok(opened) = open(&file.pack()) else { return };
        compare(&sound.opened.map, &sound.state(), &opened);
        let base = Draft::of(&file);
        let now = base.clone().edit(rng, 6, true);
        compare(&now.opened.map, &now.state(), &open(&now.redline(&base, "Ann")).unwrap());
        now.view(retract_word::View::Markdown);
    });
}
