//! What a copy of a document takes. A peer makes one for each large edit, report and merge.

use retract_text::{AuthorKind, Document, Edit, RunId, Signature, Splice, Step, Unit};

fn by(nonce: u64) -> Signature {
    let (author, label, origin) = (format!("lawyer{nonce}"), String::new(), String::new());
    Signature { author, kind: AuthorKind::Person, label, origin, time_ms: 1, nonce, automatic: false, token: None }
}

fn scatter(document: &mut Document, run: RunId, rng: &mut fastrand::Rng) {
    let len = document.size().chars as usize;
    let steps = &[(); 50].map(|()| Step::Typed(Splice { at: rng.usize(..len), delete: 1, insert: " a " }));
    document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
}

#[test]
fn an_edit_on_a_copy_shares_most_of_the_document_and_changes_none_of_it() {
    let (mut document, mut runs, mut rng) = (Document::new(), Vec::new(), fastrand::Rng::with_seed(1));
    let whole = allocation_counter::measure(|| {
        document.create(&by(0), &"The Supplier shall deliver the goods. ".repeat(1_000), &[], None).unwrap();
        runs.extend((1..=12).map(|nonce| document.open_run(&by(nonce), None).unwrap().id.run));
        runs.iter().cycle().take(360).for_each(|&run| scatter(&mut document, run, &mut rng));
    });
    let saved = document.save();
    let copy = allocation_counter::measure(|| scatter(&mut document.clone(), runs[0], &mut rng));
    assert!(copy.bytes_max < whole.bytes_max * 3 / 5, "{} bytes beside {}", copy.bytes_max, whole.bytes_max);
    assert!(document.save() == saved);

    let copy = document.clone();
    scatter(&mut document, runs[0], &mut rng);
    assert!(copy.save() == saved);
}
