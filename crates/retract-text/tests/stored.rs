//! A snapshot that an earlier release wrote must keep opening whole.
//!
//! `format-1.snapshot` has text of each width, a keyed change of three edits, covers, an inherited cover, a keep, a
//! retyped letter, a forked run, Ctrl-Z, an attribute, closed runs, a revert, and more than one block of hashes.

use retract_text::{Document, Key, Signature};

const TEXT: &str = "Pay 50 € in 90 days to Zoë 🙂.\nSealed Signed ";

fn stored() -> Document {
    Document::load(include_bytes!("format-1.snapshot")).unwrap()
}

#[test]
fn it_has_the_same_text_and_the_same_changes() {
    for document in [stored(), Document::load(&stored().save()).unwrap()] {
        assert_eq!(document.text(), TEXT);
        assert_eq!(document.version().to_string(), "vESRA0DeQwYMRJEDQN5DBgwA");
        assert_eq!((document.operations(), document.attribute("title")), (1_222, Some("Fees")));
        assert!(document.written_with(Key::new("agent", "first", b"terms")).unwrap().is_some());
        document.verify().unwrap();
    }
}

#[test]
fn its_revert_can_be_undone() {
    let mut document = stored();
    let revert = document.reverts().next().unwrap();
    let signature = Signature { nonce: 11, ..document.signature(revert).unwrap().clone() };
    document.undo(revert, &signature, None).unwrap();
    assert_eq!(document.text(), TEXT.replace("Pay", "Remit"));
}
