//! A snapshot that an earlier release wrote must keep opening whole.
//!
//! `format-1.snapshot` has text of each width, a keyed change of three edits, covers, an inherited cover, a keep, a
//! retyped letter, a forked run, Ctrl-Z, an attribute, closed runs, a revert, and more than one block of hashes.
//! `format-2.snapshot` has as much, with claims, soft spaces, releases, a move and a settlement.
//! `rules-2.snapshot` ends in an open run that release 099a588 planned, and `rules-5.snapshot` in the same of 492499d6.

use retract_text::{Document, Edit, Error, Key, Signature, Splice, Step, Unit, Version};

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

#[test]
fn one_of_format_2_has_the_same_text_and_changes_and_its_settlement_and_revert_can_be_undone() {
    let text = |sum: &str, days: u32, rate: u32| {
        format!(
            "€ Pay ${sum} within {days} days to Zoë 🙂. Interest is {rate} percent a month.\n\
             Notices go by registered mail.\nThe Buyer must carefully check the goods.\nSigned"
        )
    };
    let stored = Document::load(include_bytes!("format-2.snapshot")).unwrap();
    for mut document in [Document::load(&stored.save()).unwrap(), stored] {
        assert_eq!(document.text(), text("2,500", 30, 5));
        assert_eq!(document.version().to_string(), "v4rYAqIdM5aLitgCoh0zlogE");
        assert_eq!((document.operations(), document.attribute("title")), (2_271, Some("Fees")));
        assert!(document.written_with(Key::new("agent", "first", b"terms")).unwrap().is_some());
        document.verify().unwrap();
        document.assert_invariants();
        let [revert, settlement] = document.reverts().collect::<Vec<_>>()[..] else { panic!("it has two") };
        for (undone, wanted) in [(settlement, text("2,500", 90, 5)), (revert, text("3,000", 90, 8))] {
            let signature = Signature { nonce: 11, ..document.signature(undone).unwrap().clone() };
            document.undo(undone, &signature, None).unwrap();
            assert_eq!(document.text(), wanted);
        }
    }
}

#[test]
fn edits_that_earlier_rules_planned_are_recognised_when_they_are_sent_again() {
    send_again(include_bytes!("rules-2.snapshot"));
    send_again(include_bytes!("rules-5.snapshot"));
}

fn send_again(snapshot: &[u8]) {
    let (data, law) = ("Data. Keep backups.\n", "Law. English law governs.\n");
    let keys = [(14, 1, ""), (14, 0, "5"), (13, 2, "9"), (14, 0, "0")];
    let moves = [(22, 20, ""), (0, 0, data), (0, 0, law), (68, 26, "")];
    let sent = [&keys[..], &moves, &[(0, 0, "A"), (1, 0, " ")]].concat();
    let mut document = Document::load(snapshot).unwrap();
    let changes = document.next_changes(&mut document.backlog(&[]), usize::MAX);
    let (before, held) = changes.split_at(changes.len() - sent.len());
    let mut earlier = Document::new();
    before.iter().for_each(|change| _ = earlier.receive(change).unwrap());
    let (run, mut base) = (held[0].id().run, earlier.version());
    let mut send = |base: &Version, (at, delete, insert): (usize, usize, &str)| {
        let steps = &[Step::Typed(Splice { at, delete, insert })];
        document.edit(&Edit { run, base: Some(base), steps, unit: Unit::Scalar, key: None })
    };
    for (splice, first) in sent.into_iter().zip(held) {
        let again = send(&base, splice).unwrap();
        assert_eq!((again.id, again.change.is_none()), (first.id(), true), "{splice:?}");
        base = again.id.into();
    }
    assert_eq!(send(&base, (2, 0, "new ")).err(), Some(Error::OtherRules(run)));
    assert_eq!(document.text(), ["A ", law, data, "Fees. Pay in 90 days.\n"].concat());
}
