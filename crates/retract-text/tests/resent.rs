//! Keystrokes that one server took, and that their client then sent to another as well.

use retract_text::{AuthorKind, Change, Document, Edit, Key, RunId, Signature, Splice, Step, Unit};

fn by(author: &str) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind: AuthorKind::Person, label, origin, time_ms: 1, nonce: 0, automatic: false, token: None }
}

fn type_at(document: &mut Document, run: RunId, at: usize, key: Option<Key>) {
    let steps = &[Step::Typed(Splice { at, delete: 0, insert: "x" })];
    document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key }).unwrap();
}

fn next_for(to: &Document, from: &Document) -> Option<Change> {
    let held = to.next_changes(&mut to.backlog(&[]), usize::MAX);
    let all = from.next_changes(&mut from.backlog(&[]), usize::MAX);
    all.into_iter().find(|change| held.iter().all(|it| it.id() != change.id()))
}

/// How many changes two servers write to merge their copies, if each hears of the other's changes one at a time.
fn writes_to_merge(keys: usize) -> usize {
    let mut document = Document::new();
    document.create(&by("ann"), "Pay now.", &[], None).unwrap();
    let run = document.open_run(&by("ada"), None).unwrap().id.run;
    let mut sides = ["kim", "lee"].map(|colleague| {
        let mut side = document.clone();
        let other = side.open_run(&by(colleague), None).unwrap().id.run;
        type_at(&mut side, other, 8, None);
        (0..keys).for_each(|n| type_at(&mut side, run, 4 + n, Some(Key::new("ada", &n.to_string(), b""))));
        side
    });
    let mut writes = 0;
    while sides[0].version() != sides[1].version() {
        for to in 0..2 {
            let Some(change) = next_for(&sides[to], &sides[1 - to]) else { continue };
            sides[to].receive(&change).unwrap();
            writes += std::iter::from_fn(|| sides[to].reconcile()).count();
        }
    }
    let wanted = format!("Pay {}now.xx", "x".repeat(keys));
    assert_eq!(sides.map(|side| side.text()), [wanted.as_str(); 2]);
    writes
}

#[test]
#[should_panic = "resent-keys-storm"]
fn merging_resent_keystrokes_takes_changes_in_proportion_to_them() {
    let [few, many] = [4, 8].map(writes_to_merge);
    assert!(many <= 3 * few, "resent-keys-storm: {few} changes for 4 keystrokes, and {many} for 8");
}
