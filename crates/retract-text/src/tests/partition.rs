//! A run's passages part its edits.

use super::replica::created;
use crate::local::{Ops, Target};
use crate::review::without;

/// Passages that shared an edit would take each other along, and an edit in none would outlast every clause's revert.
#[test]
fn each_edit_of_a_run_is_in_exactly_one_passage() {
    for seed in 0..2_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut document = created("1. Fees are due in thirty days.\n2. Ohio law applies to all of it.\n");
        let mut restated = None;
        let runs = [document.start("agent"), document.start("lawyer")];
        // The two replace each other's words in a short text, so that edits pile up.
        for step in 0..rng.usize(3..14) {
            let gaps = Vec::from_iter(document.text().match_indices(' ').map(|(at, _)| at));
            let first = rng.usize(..gaps.len());
            let len = gaps[(first + rng.usize(..3)).min(gaps.len() - 1)] - gaps[first];
            let words = String::from_iter((0..rng.usize(usize::from(len == 0)..3)).map(|n| format!(" w{step}x{n}")));
            document.splice(runs[rng.usize(..2)], gaps[first], len, &words);
        }
        if let Some((end, _)) = document.text().match_indices('\n').nth(1).filter(|_| seed % 2 == 0) {
            // The first line is cut, and pasted over the last character of the next.
            let line = document.text().split_inclusive('\n').next().unwrap().to_owned();
            let cut = document.splice(runs[0], 0, line.len(), "").id;
            document.splice(runs[0], end - 1 - line.len(), 1, &line);
            restated = document.history.find_change(&cut).ok().map(|it| it.0);
        }
        let (history, passages) = (&document.history, document.passages(runs[0]).unwrap());

        let whole = Target { run: document.find_edit_run(runs[0]).unwrap(), edits: Default::default(), own: false };
        // Its first operation only opens the run.
        let mut left = Vec::from_iter(history.target_ops(&whole).into_iter().map(|ops| Ops { start: 1, ..ops }));
        for passage in &passages {
            let edits = history.passage_edits([&passage.id]).unwrap();

            let is_shared = !without(&edits, &left).is_empty();
            assert!(!is_shared, "seed {seed}: {edits:?} of {passage:?} are not all among {left:?}");
            left = without(&left, &edits);
        }
        left.retain(|ops| restated.is_none_or(|cut| *ops != history.whole_edits(cut.into())));
        assert!(left.iter().all(|ops| ops.is_empty()), "seed {seed}: {left:?} are in none of {passages:?}");
    }
}
