//! The edits that come in with a file.

use crate::{AuthorKind, Document, Marked, RunId, Selection, Signature, Why};

const PIECES: [&str; 7] = ["Pay in ", "one month", "6", "0 business", " days", "9", " net.\n"];

fn by(nonce: u8) -> Signature {
    Signature { nonce: nonce.into(), ..crate::revert::previewer("ada", AuthorKind::Person) }
}

/// `case` says for each inner piece who of two has inserted it, and who has deleted it.
fn imported(mut document: Document, mut case: usize) -> (Document, [RunId; 2]) {
    let hands = PIECES.map(|piece| {
        let digit = if piece.contains(['P', '.']) { 0 } else { (case % 6, case /= 6).0 };
        [(None, None), (None, Some(0)), (None, Some(1)), (Some(0), None), (Some(1), None), (Some(0), Some(1))][digit]
    });
    let first = String::from_iter(PIECES.iter().zip(hands).filter(|(_, it)| it.0.is_none()).map(|it| *it.0));
    let import = document.create(&by(0), &first, &[], None).unwrap().id;
    let runs = [1, 2].map(|nonce| document.open_run(&by(nonce), None).unwrap().id.run);
    let marked = PIECES.into_iter().zip(hands).map(|(text, (inserted, deleted))| Marked {
        text,
        inserted: inserted.map(|it: usize| runs[it]),
        deleted: deleted.map(|it: usize| runs[it]),
    });
    document.write_marked(&import.into(), &Vec::from_iter(marked)).unwrap();
    (document, runs)
}

fn after_revert(mut document: Document, run: RunId) -> (impl PartialEq + std::fmt::Debug, Vec<Why>) {
    let passages = Vec::from_iter(document.passages(run).unwrap().into_iter().map(|it| (it.original, it.written)));
    let edits = document.run(run).unwrap().edits;
    let revert = document.revert(&Selection::Runs(vec![run]), &by(3), None).ok();
    let report = revert.and_then(|it| document.report(it.id.run).ok()).unwrap_or_default();
    let kept = Vec::from_iter(report.kept.into_iter().map(|it| it.text));
    ((passages, edits, document.text(), kept), Vec::from_iter(report.check.iter().map(|it| it.why)))
}

#[test]
fn claims_that_follow_their_edits_hold_what_those_within_them_do() {
    let mut with_claims = 0;
    for case in (0..6usize.pow(5)).step_by(7) {
        let [(twin, its_runs), (mut own, runs)] =
            [Document::new(), Document::for_import()].map(|it| imported(it, case));
        with_claims += usize::from(!own.adopt_claims(&twin).unwrap().is_empty());
        let own = own.replayed().unwrap();
        for (run, its_run) in runs.into_iter().zip(its_runs) {
            let [mut found, wanted] = [after_revert(own.clone(), run), after_revert(twin.clone(), its_run)];
            // A word that stood only between two edits of the file may be marked too.
            found.1.retain(|why| *why != Why::Merged || wanted.1.contains(why));
            assert_eq!(found, wanted, "case {case}");
        }
    }
    assert!(with_claims > 300, "{with_claims}");
}
