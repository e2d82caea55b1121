//! A document that kept its text from before a long backlog gives the same answers as one that did not.

use retract_text::{AuthorKind, Document, Edit, Error, RunId, Selection, Signature, Splice, Unit, Version, Written};

/// Too many operations to step over on an event loop.
const BACKLOG: usize = 31_000;

fn by(author: &str) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind: AuthorKind::Person, label, origin, time_ms: 1, nonce: 0, automatic: false, token: None }
}

fn insert(document: &mut Document, run: RunId, base: &Version, at: usize, insert: &str) -> Result<Written, Error> {
    let steps = &[retract_text::Step::Typed(Splice { at, delete: 0, insert })];
    document.edit(&Edit { run, base: Some(base), steps, unit: Unit::Scalar, key: None })
}

#[test]
fn edits_at_old_bases_are_the_same_changes_and_step_over_none_of_the_backlog() {
    let mut old = Document::new();
    old.create(&by("clerk"), "Pay now.", &[], None).unwrap();
    let [ada, ben, cyd] = ["ada", "ben", "cyd"].map(|author| old.open_run(&by(author), None).unwrap().id.run);
    let (mut plain, shown) = (old.clone(), old.version());
    for _ in 0..BACKLOG {
        let present = plain.version();
        insert(&mut plain, ben, &present, 0, "x").unwrap();
    }
    plain.revert(&Selection::Runs(vec![cyd]), &by("reviewer"), None).unwrap();
    let (mut heir, mut mirror) = (old.clone(), old.text());
    let spare = heir.spare();
    for change in plain.next_changes(&mut plain.backlog(shown.heads()), usize::MAX) {
        heir.receive(&change).unwrap();
    }
    for patch in heir.patches_from(&old).unwrap() {
        mirror.replace_range(patch.at.chars as usize..(patch.at + patch.delete).chars as usize, &patch.insert);
    }
    assert_eq!(mirror, plain.text());
    heir.keep(spare);
    assert_eq!((heir.is_far_to_edit(&shown), plain.is_far_to_edit(&shown)), (false, true));

    let mut base = shown.clone();
    for (at, words) in [(3, " me"), (6, " twice")] {
        let [made, wanted] = [&mut heir, &mut plain].map(|document| insert(document, ada, &base, at, words).unwrap());
        assert_eq!((&made.change, &made.patches), (&wanted.change, &wanted.patches));
        assert_eq!(insert(&mut heir, ada, &base, at, words).unwrap().change, None, "a retry adds nothing");
        base = made.id.into();
    }
    assert_eq!(insert(&mut heir, cyd, &shown, 0, "late").err(), Some(Error::RunReverted(cyd)));
    assert_eq!(heir.text(), "x".repeat(BACKLOG) + "Pay me twice now.");
}
