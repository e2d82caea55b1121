//! A small document with every kind of change in it, and every way of looking at a document.

use retract_text::{
    AuthorKind, Document, Edit, Key, OwnUndo, RunId, Selection, Signature, Splice, Step, Unit, Version, Written,
};

fn signature(author: &str, nonce: u64) -> Signature {
    let (label, origin) = ("work".into(), "peer".into());
    Signature {
        author: author.into(),
        kind: AuthorKind::Agent,
        label,
        origin,
        time_ms: nonce,
        nonce,
        automatic: false,
        token: None,
    }
}

fn edit(document: &mut Document, run: RunId, base: Option<&Version>, splices: &[(usize, usize, &str)]) -> Written {
    let splices: Vec<_> =
        splices.iter().map(|&(at, delete, insert)| Step::Typed(Splice { at, delete, insert })).collect();
    document.edit(&Edit { run, base, steps: &splices, unit: Unit::Scalar, key: None }).unwrap()
}

pub fn sample() -> Document {
    let mut document = Document::new();
    let it = &mut document;
    it.create(&signature("ann", 0), "Pay in 30 days. Late fees: 5 € 😀.\n", &[("title", "Terms")], None).unwrap();
    let agent = it.open_run(&signature("agent", 1), Some(Key::new("agent", "k", b""))).unwrap().id.run;
    let lawyer = it.open_run(&signature("lawyer", 2), None).unwrap().id.run;
    let early = it.version();
    let first = edit(it, agent, None, &[(7, 2, "60"), (0, 3, "Settle")]).id;
    let last = edit(it, agent, None, &[(19, 10, "No charge")]).id;
    edit(it, lawyer, None, &[(10, 1, "9")]);
    let typed = edit(it, lawyer, None, &[(12, 0, " b")]).id;
    edit(it, lawyer, None, &[(14, 0, "u")]);
    edit(it, lawyer, None, &[(14, 1, "")]);
    edit(it, agent, Some(&early), &[(4, 2, "within")]);
    let steps = &[Step::Move { at: 0, len: 7, to: it.size().chars as usize }];
    it.edit(&Edit { run: lawyer, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
    it.undo_own(&OwnUndo { run: lawyer, base: None, first: typed, last: typed, redo: false, key: None }).unwrap();
    it.close_run(agent, 3).unwrap();
    it.revert(&Selection::Span { first, last }, &signature("rita", 4), None).unwrap();
    let revert = it.revert(&Selection::Runs(vec![agent, lawyer]), &signature("rita", 5), None).unwrap().id.run;
    it.undo(revert, &signature("rita", 6), None).unwrap();
    it.set_attributes(&[("title", "New terms")], &signature("ann", 7), None).unwrap();
    document
}

/// Parents first.
pub fn changes(document: &Document) -> Vec<Vec<u8>> {
    let mut backlog = document.backlog(&[]);
    let mut changes = Vec::new();
    while !backlog.is_empty() {
        changes.extend(document.next_changes(&mut backlog, 1 << 20).iter().map(|change| change.bytes().to_vec()));
    }
    changes
}

/// Does all that a peer might do with a document. Errors are fine, and panics are not.
pub fn exercise(document: &mut Document) {
    assert_eq!(document.text().chars().count(), document.size().chars as usize);
    document.authorship();
    changes(document);
    for head in document.landmarks() {
        let version = [head].into_iter().collect();
        let _ = document.hunks_since(&version);
        // A spare takes in only what a version holds, which a faulty change can contradict.
        let spare = document.errand(&version).unwrap().run();
        document.keep(spare);
        let _ = document.text_at(&version);
    }
    for revert in document.reverts().collect::<Vec<_>>() {
        let _ = (document.revert_info(revert), document.report(revert), document.effect(revert));
        let _ = document.undo(revert, &signature("rita", 8), None);
    }
    for run in document.runs().map(|(run, _)| run).collect::<Vec<_>>() {
        let steps = &[Step::Typed(Splice { at: 0, delete: document.size().chars as usize / 2, insert: "x" })];
        let _ = document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None });
        let _ = (document.run(run), document.redline(run), document.preview(&Selection::Runs(vec![run]), &Default::default(), None));
        let _ = document.revert(&Selection::Runs(vec![run]), &signature("rita", 9), None);
    }
}
