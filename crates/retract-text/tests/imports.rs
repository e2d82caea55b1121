//! A text that an earlier release left doubled, as two copies of one keyed create.

use retract_text::{AuthorKind, Document, Edit, Key, Signature, Splice, Step, Unit};

const TERMS: &str = "Pay within 30 days. Notices go by post.\n";

fn by(author: &str, kind: AuthorKind) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind, label, origin, time_ms: 1, nonce: 0, automatic: false, token: None }
}

#[test]
fn imports_stay_as_they_are_once_someone_has_deleted_one() {
    for at in [0, TERMS.len()] {
        let (mut document, key) = (Document::new(), Some(Key::new("ada", "k", b"")));
        document.create(&by("ada", AuthorKind::Person), TERMS, &[], key).unwrap();
        let copy = Document::new().create(&by("ada", AuthorKind::Admin), TERMS, &[], key).unwrap();
        document.receive(&copy.change.unwrap()).unwrap();
        assert_eq!(document.text(), TERMS.repeat(2));
        let run = document.open_run(&by("lee", AuthorKind::Person), None).unwrap().id.run;
        let steps = &[Step::Typed(Splice { at, delete: TERMS.len(), insert: "" })];
        document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
        while document.reconcile().is_some() {}
        assert_eq!(document.text(), TERMS);
    }
}
