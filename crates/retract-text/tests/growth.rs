//! What a later release may write in format 2, as this one has to take it.

use retract_text::{AuthorKind, Change, Document, Edit, Error, Received, Signature, Splice, Step, Unit};

/// Numbers that no effect and no field of a header has. The lowest bit after them says that they change what shows.
const LATER: u8 = 60 << 1;
const HAS_FIELDS: u8 = 2;
const HAS_EFFECTS: u8 = 32;

fn by(author: &str) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind: AuthorKind::Person, label, origin, time_ms: 1, nonce: 0, automatic: false, token: None }
}

fn type_at(document: &mut Document, run: retract_text::RunId, at: usize, insert: &str) -> Change {
    let steps = &[Step::Typed(Splice { at, delete: 0, insert })];
    document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap().change.unwrap()
}

/// A document, and its writer's next keystroke as a header and one operation without effects.
fn before_a_key() -> (Document, Vec<u8>, Vec<u8>) {
    let mut document = Document::new();
    let run = document.create(&by("ann"), "", &[], None).unwrap().id.run;
    type_at(&mut document, run, 0, "Pay no");
    let key = type_at(&mut document.clone(), run, 6, "w");
    // Flags, and then the run, the number and the hash of the change before it.
    let (header, operation) = key.bytes().split_at(1 + 8 + 1 + 32);
    assert_eq!((header[0] & HAS_FIELDS, operation[0] & HAS_EFFECTS), (0, 0));
    (document, header.to_vec(), operation.to_vec())
}

/// That keystroke with an unknown field, and with an unknown effect.
fn later_changes(shows: bool) -> (Document, [Vec<u8>; 2]) {
    let (document, header, operation) = before_a_key();
    let unknown = [1, LATER | u8::from(shows), 3, 7, 8, 9];
    let with_field = [&[header[0] | HAS_FIELDS], &header[1..], &unknown, &operation].concat();
    let with_effect = [&header, &[operation[0] | HAS_EFFECTS][..], &operation[1..], &unknown].concat();
    (document, [with_field, with_effect])
}

fn all_changes(document: &Document) -> Vec<Change> {
    document.next_changes(&mut document.backlog(&[]), usize::MAX)
}

#[test]
fn what_is_unknown_and_does_not_show_is_applied_and_passed_on_byte_for_byte() {
    let (before, changes) = later_changes(false);
    for bytes in changes {
        let (mut document, change) = (before.clone(), Change::decode(&bytes).unwrap());
        assert!(matches!(document.receive(&change), Ok(Received::Applied(_))));
        assert_eq!(document.receive(&change), Ok(Received::Duplicate));
        // Enough to leave its hash to be worked out again.
        (0..1_100).for_each(|index| _ = type_at(&mut document, change.id().run, 7 + index, "w"));
        for replica in [Document::load(&document.save()).unwrap(), document] {
            assert_eq!(replica.text(), format!("Pay no{}", "w".repeat(1_101)));
            assert_eq!(all_changes(&replica)[2].bytes(), bytes);
            replica.verify().unwrap();
        }
    }
}

#[test]
fn what_is_unknown_and_shows_asks_for_an_upgrade_and_changes_nothing() {
    let (mut document, changes) = later_changes(true);
    let saved = document.save();
    for bytes in changes {
        // Its name can be worked out, so that a peer can keep the bytes.
        assert_eq!(document.receive(&Change::decode(&bytes).unwrap()), Err(Error::NeedsUpgrade));
        assert_eq!(document.save(), saved);
        document.assert_invariants();
    }
}

#[test]
fn a_later_format_asks_for_an_upgrade_and_a_later_column_is_passed_over() {
    let (document, mut header, operation) = before_a_key();
    header[0] += 1 << 4;
    assert_eq!(Change::decode(&[header, operation].concat()), Err(Error::NeedsUpgrade));
    let mut saved = document.save();
    saved.extend(b"\x05later\x00\x00");
    assert_eq!(Document::load(&saved).unwrap().text(), "Pay no");
    saved[4] += 1;
    assert_eq!(Document::load(&saved).err(), Some(Error::NeedsUpgrade));
}
