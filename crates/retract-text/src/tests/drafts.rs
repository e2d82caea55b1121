//! What edits, undos and reports may cost in text that has had many drafts, in steps.

use super::replica::{created, fresh};
use super::steps;
use crate::{Document, Edit, Restore, Step, Unit};

const HEAD: &str = "This agreement runs for one year.\n\n";
const CLAUSE: &str = "The Supplier is not liable for any indirect loss that arises from a delay in delivery, unless the \
                      Customer has given written notice of that loss within thirty days.";

/// Each draft rewords three words of the clause, and adds a sentence to it.
fn redrafted(drafts: usize) -> Document {
    let (mut document, mut rng) =
        (created(&format!("{HEAD}{CLAUSE}\n\nEnglish law applies.\n")), fastrand::Rng::with_seed(1));
    let starts = Vec::from_iter(CLAUSE.match_indices(' ').map(|(at, _)| at + 1));
    for _ in 0..drafts {
        let run = document.start("agent");
        document.splice(run, HEAD.len() + CLAUSE.len(), 0, " Each party bears its own costs.");
        for third in starts[..starts.len() - 1].chunks(starts.len() / 3).rev() {
            let at = third[rng.usize(..third.len())];
            let word = ["reasonable", "material breach", "Licensor", "sixty"][rng.usize(..4)];
            document.splice(run, HEAD.len() + at, CLAUSE[at..].find(' ').unwrap(), word);
        }
        document.take_back(run);
    }
    document
}

/// Those of a sentence that is typed key by key, of an agent's word, and of deleting the clause.
fn costs(mut document: Document) -> [u64; 3] {
    let sentence = " No set-off applies.";
    let (ann, agent, end) = (document.start("ann"), document.start("agent"), HEAD.len() + CLAUSE.len());
    [
        steps(|| (0..sentence.len()).for_each(|n| _ = document.splice(ann, end + n, 0, &sentence[n..=n]))),
        steps(|| _ = document.splice(agent, end - "thirty days.".len(), 6, "ninety")),
        steps(|| _ = document.splice(agent, HEAD.len(), CLAUSE.len() + sentence.len() + 2, "")),
    ]
}

/// Each of so many runs moves the clause to the end, and is taken back.
fn moved(moves: usize) -> Document {
    let (mut document, len) = (redrafted(0), CLAUSE.len() + 2);
    let steps = &[Step::Move { at: HEAD.len(), len, to: document.text().len() }];
    for _ in 0..moves {
        let run = document.start("agent");
        document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
        document.take_back(run);
    }
    document
}

#[track_caller]
fn assert_within(costs: [u64; 3], times: [f64; 3], others: [u64; 3]) {
    assert!(
        (0..3).all(|edit| costs[edit] as f64 <= times[edit] * others[edit] as f64),
        "{costs:?} steps, and {others:?}"
    );
}

#[test]
fn an_edit_jumps_over_drafts() {
    let [new, many, more] = [0, 200, 600].map(|drafts| costs(redrafted(drafts)));
    assert_within(many, [3.0, 4.5, 13.5], new);
    assert_within(more, [1.25; 3], many);
}

#[test]
fn an_edit_reads_few_markers_of_moves_that_were_taken_back() {
    assert_within(costs(moved(1_000)), [3.0, 2.0, 8.0], costs(redrafted(0)));
}

/// Expected to fail: the drafts have cut the clause into pieces, and each walk takes those one by one.
#[test]
#[should_panic = "steps, and"]
fn an_edit_among_drafts_costs_at_most_twice_as_much() {
    assert_within(costs(redrafted(200)), [2.0; 3], costs(redrafted(0)));
}

#[test]
fn the_undo_of_the_oldest_draft_judges_no_draft_that_stays_away() {
    let [few, many] = [20, 200].map(|drafts| {
        let mut document = redrafted(drafts);
        let reverts = document.history.revert_runs.iter().map(|&(_, revert)| revert);
        let oldest = reverts.min_by_key(|&it| document.history.find_run(it).unwrap()).unwrap();
        let ann = document.start("ann");
        document.splice(ann, HEAD.len() + CLAUSE.len(), 0, " No set-off applies.");
        document.splice(ann, HEAD.len() + 4, 8, "Vendor");
        steps(|| _ = document.bring_back(oldest))
    });
    assert!(many < 10 * few, "{few} steps after 20 drafts, and {many} after 200");
}

/// The steps of undoing a restore and of listing the places, after two digits of one figure were changed in turn.
fn haggled(changes: usize) -> u64 {
    let before = "Fees are due monthly.\nLiability is capped at $";
    let mut document = created(&format!("{before}125,000 a year.\nEnglish law applies.\n"));
    let first = document.version();
    for change in 0..changes {
        let (run, at) = (document.start(&format!("lawyer{}", change % 4)), before.len() + 1 + change % 2);
        let digit = document.text()[at..=at].parse::<u8>().unwrap() % 9 + 1;
        document.splice(run, at, 1, &digit.to_string());
    }
    let haggled = document.text();
    let restore = Restore { version: first, base: document.version(), run: None, leave: Vec::new() };
    let restore = document.restore(&restore, &fresh("reviewer"), None).unwrap().id.run;
    let count = steps(|| {
        let undo = document.bring_back(restore);
        document.report(undo).unwrap();
        document.places();
    });
    assert_eq!(document.text(), haggled);
    count
}

#[test]
fn an_undo_follows_each_heir_of_a_cover_once() {
    let [few, many] = [20, 40].map(haggled);
    assert!(many < 10 * few, "{few} steps after 20 changes, and {many} after 40");
    haggled(200);
}
