//! What edits, undos and reports may cost in text that has had many drafts, in steps.

use super::replica::{created, fresh};
use super::steps;
use crate::{Document, Restore};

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
fn costs(drafts: usize) -> [u64; 3] {
    let (mut document, sentence) = (redrafted(drafts), " No set-off applies.");
    let (ann, agent, end) = (document.start("ann"), document.start("agent"), HEAD.len() + CLAUSE.len());
    [
        steps(|| (0..sentence.len()).for_each(|n| _ = document.splice(ann, end + n, 0, &sentence[n..=n]))),
        steps(|| _ = document.splice(agent, end - "thirty days.".len(), 6, "ninety")),
        steps(|| _ = document.splice(agent, HEAD.len(), CLAUSE.len() + sentence.len() + 2, "")),
    ]
}

#[test]
fn an_edit_only_passes_over_old_drafts() {
    let [few, many] = [20, 200].map(costs);
    assert!((0..3).all(|edit| many[edit] < 10 * few[edit]), "{few:?} steps after 20 drafts, and {many:?} after 200");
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
