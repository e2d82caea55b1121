//! A document that has taken another's place gives the same answers as one that has no predecessor.

use retract_text::{AuthorKind, Document, Edit, Error, RunId, Selection, Signature, Splice, Unit, Version, Written};

fn by(author: &str) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind: AuthorKind::Person, label, origin, time_ms: 1, nonce: 0, automatic: false }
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
    for _ in 0..100 {
        let present = plain.version();
        insert(&mut plain, ben, &present, 0, "x").unwrap();
    }
    plain.revert(&Selection::Runs(vec![cyd]), &by("reviewer"), None).unwrap();
    let (mut heir, mut mirror) = (plain.clone(), old.text());
    for patch in heir.patches_from(&old).unwrap() {
        mirror.replace_range(patch.at.chars as usize..(patch.at + patch.delete).chars as usize, &patch.insert);
    }
    assert_eq!(mirror, plain.text());
    heir.succeed(old);
    assert_eq!((heir.operations_behind(ada, &shown), plain.operations_behind(ada, &shown)), (Ok(0), Ok(101)));

    let mut base = shown.clone();
    for (at, words) in [(3, " me"), (6, " twice")] {
        let [made, wanted] = [&mut heir, &mut plain].map(|document| insert(document, ada, &base, at, words).unwrap());
        assert_eq!((&made.change, &made.patches), (&wanted.change, &wanted.patches));
        assert_eq!(insert(&mut heir, ada, &base, at, words).unwrap().change, None, "a retry adds nothing");
        base = made.id.into();
    }
    assert_eq!(insert(&mut heir, cyd, &shown, 0, "late").err(), Some(Error::RunReverted(cyd)));
    assert_eq!(heir.text(), "x".repeat(100) + "Pay me twice now.");
}
