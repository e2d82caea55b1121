//! Holds the result of a revert or an undo against the ledger.

use std::ops::Range;

use retract_text::{Kept, KeptKind};

use crate::ledger::{Cell, Hand, Ledger, Origin, Page, originals};
use crate::words::{spell, touch, words};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultKind {
    /// After a revert: a word or number that nobody wrote, where the report has no entry.
    Invented,
    /// After a revert: an original word that is not back, though nobody overwrote its place.
    Unrestored,
    /// After a revert: a word of the agent's that is still there, where the report has no entry.
    LeftBehind,
    /// After an undo: a word or number that nobody wrote, where the report has no entry.
    InventedByUndo,
    /// Replicas differ, an edit did something else than it said, or an undo did not give the text before the revert.
    WrongText,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    pub word: String,
}

fn is_marked(word: &Range<usize>, report: &[Kept]) -> bool {
    report.iter().any(|kept| {
        let shows = matches!(kept.kind, KeptKind::NotRemoved | KeptKind::Stranded);
        let at = kept.at.chars as usize;
        touch(word, &(at..at + if shows { kept.text.chars().count() } else { 0 }))
    })
}

/// The words of a page that are not the original word at their place, and that no writer finished an edit on.
pub(crate) fn unwritten(ledger: &Ledger, page: &Page) -> Vec<(Range<usize>, String)> {
    let (cells, text): (Vec<Cell>, _) = (page.shown().copied().collect(), page.text());
    let original_words = words(&ledger.original);
    let is_original = |word: &Range<usize>| {
        let at_place =
            |original: &&Range<usize>| originals(&cells[word.clone()]).any(|index| original.contains(&index));
        original_words.iter().filter(at_place).any(|original| ledger.original[original.clone()] == text[word.clone()])
    };
    let strange = words(&text).into_iter().filter(|word| !is_original(word));
    strange.map(|word| (word.clone(), spell(&text[word]))).filter(|(_, word)| !ledger.written.contains(word)).collect()
}

fn invented(kind: FaultKind, ledger: &Ledger, page: &Page, report: &[Kept]) -> impl Iterator<Item = Fault> {
    let unmarked = unwritten(ledger, page).into_iter().filter(|(place, _)| !is_marked(place, report));
    unmarked.map(move |(_, word)| Fault { kind, word })
}

pub(crate) fn judge_undo(ledger: &Ledger, page: &Page, report: &[Kept]) -> Vec<Fault> {
    invented(FaultKind::InventedByUndo, ledger, page, report).collect()
}

pub(crate) fn judge_revert(ledger: &Ledger, page: &Page, report: &[Kept]) -> Vec<Fault> {
    let mut faults: Vec<Fault> = invented(FaultKind::Invented, ledger, page, report).collect();
    let (cells, text): (Vec<Cell>, _) = (page.shown().copied().collect(), page.text());

    let mut present = vec![false; ledger.original.len()];
    originals(&cells).for_each(|index| present[index] = true);
    for word in words(&ledger.original) {
        let untouched = !ledger.overwritten[word.clone()].contains(&true);
        if untouched && word.clone().any(|index| ledger.is_owed(index) && !present[index]) {
            faults.push(Fault { kind: FaultKind::Unrestored, word: spell(&ledger.original[word]) });
        }
    }
    for word in words(&text) {
        if cells[word.clone()].iter().any(|cell| cell.origin == Origin::Written(Hand::Agent))
            && !is_marked(&word, report)
        {
            faults.push(Fault { kind: FaultKind::LeftBehind, word: spell(&text[word]) });
        }
    }
    faults
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::words::chars;

    /// The agent turns "not pay 30" into "pay 60", and a lawyer types `typed` over or after the number. `result` is
    /// what a revert is said to give, with the agent's text in angle brackets and the lawyer's in square ones.
    fn faults(overwrites: bool, typed: &str, result: &str) -> Vec<(FaultKind, String)> {
        let (mut ledger, mut page) = Ledger::new(chars("Do not pay 30 days"));
        ledger.agent_edits(&mut page, 3..7, &[]);
        ledger.agent_edits(&mut page, 7..9, &chars("60"));
        ledger.note_words(&page.text(), &(7..9));
        let range = if overwrites { 7..9 } else { 9..9 };
        ledger.lawyer_edits(&mut page, range, &chars(typed), true);
        ledger.note_words(&page.text(), &(7..7 + typed.len()));

        let (mut text, mut hand) = (Vec::new(), None);
        for c in result.chars() {
            match c {
                '<' => hand = Some(Hand::Agent),
                '[' => hand = Some(Hand::Lawyer),
                '>' | ']' => hand = None,
                _ => text.push((c, hand)),
            }
        }
        let faults = judge_revert(&ledger, &ledger.page_of(&text).unwrap(), &[]);
        faults.into_iter().map(|fault| (fault.kind, fault.word)).collect()
    }

    #[test]
    fn wrong_reverts_are_caught_and_right_ones_pass() {
        let one = |kind, word: &str| vec![(kind, word.to_owned())];
        assert_eq!(faults(true, "45", "Do not pay [45] days"), []);
        assert_eq!(faults(true, "45", "Do not pay 30[45] days"), one(FaultKind::Invented, "3045"));
        assert_eq!(faults(true, "45", "Do pay [45] days"), one(FaultKind::Unrestored, "not"));
        assert_eq!(faults(false, " more", "Do not pay 30[ more] days"), []);
        assert_eq!(faults(false, " more", "Do not pay [ more] days"), one(FaultKind::Unrestored, "30"));
        assert_eq!(faults(true, "", "Do not pay  days"), one(FaultKind::Unrestored, "30"));
        assert_eq!(faults(true, "45 ", "Do not pay [45 ]<60> days"), one(FaultKind::LeftBehind, "60"));
    }
}
