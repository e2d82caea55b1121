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

#[test]
fn a_copy_of_a_busy_document_takes_few_bytes_for_each_key() {
    const WRITERS: usize = 30;
    const PHRASE: &str = "without delay ";
    let (mut document, line) = (Document::new(), "The Supplier shall deliver the goods.\n");
    document.create(&by(0), &line.repeat(WRITERS), &[], None).unwrap();
    let runs = Vec::from_iter((1..=WRITERS).map(|nonce| document.open_run(&by(nonce as u64), None).unwrap().id.run));
    // Each writer types in a line of their own, on what the document was after their last key.
    let mut bases = vec![document.version(); WRITERS];
    let mut type_rounds = |document: &mut Document, rounds: std::ops::Range<usize>| {
        for (round, writer) in rounds.flat_map(|round| (0..WRITERS).map(move |writer| (round, writer))) {
            let (at, insert) = (writer * (line.len() + round) + 19 + round, &PHRASE[round % PHRASE.len()..][..1]);
            let steps = &[Step::Typed(Splice { at, delete: 0, insert })];
            let edit = Edit { run: runs[writer], base: Some(&bases[writer]), steps, unit: Unit::Scalar, key: None };
            document.edit(&edit).unwrap();
            bases[writer] = document.version();
        }
        allocation_counter::measure(|| drop(document.clone())).bytes_total
    };
    let [early, late] = [0..210, 210..420].map(|rounds| type_rounds(&mut document, rounds));
    assert_eq!(
        document.text(),
        format!("The Supplier shall {}deliver the goods.\n", PHRASE.repeat(30)).repeat(WRITERS)
    );
    let each = late.saturating_sub(early) / (210 * WRITERS as u64);
    assert!(each < 40, "{each} bytes for each key");
}
