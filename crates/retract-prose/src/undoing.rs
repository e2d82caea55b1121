//! Whether a later text has gone back on an edit.

use std::ops::Range;

use crate::compare::{Hunk, hunks};
use crate::outline::is_numeral;

/// Whether `now` reads as `before` again in every place where `after` differs from that, whatever it says elsewhere.
pub fn is_undone(before: &str, after: &str, now: &str) -> bool {
    let (edit, standing, later) = (hunks(before, after), hunks(before, now), hunks(after, now));
    // Going back can leave other spaces behind.
    let seen = |text: &str| text.split_whitespace().collect::<String>();
    let shows = |hunk: &Hunk, new: &str| seen(&before[hunk.old.clone()]) != seen(&new[hunk.new.clone()]);
    let only_spaces = !edit.iter().any(|hunk| shows(hunk, after));
    let standing: Vec<_> = standing.into_iter().filter(|hunk| only_spaces || shows(hunk, now)).collect();
    let meets = |hunks: &[Hunk], place: &Range<usize>| {
        let next = hunks.partition_point(|hunk| hunk.old.end < place.start);
        hunks.get(next).is_some_and(|hunk| hunk.old.start <= place.end)
    };
    let is_gone = |hunk: &Hunk| meets(&later, &hunk.new) && !meets(&standing, &hunk.old);
    !edit.is_empty() && edit.iter().filter(|hunk| only_spaces || shows(hunk, after)).all(is_gone)
}

/// A text in which all that could be a clause's number is the same, so that a renumbering changes nothing.
pub fn without_numbers(text: &str) -> String {
    let mask = |piece: &str| {
        let word = piece.trim_end_matches(|c: char| !c.is_alphanumeric());
        if is_numeral(word) { format!("0{}", &piece[word.len()..]) } else { piece.to_owned() }
    };
    text.split_inclusive(|c: char| !c.is_alphanumeric()).map(mask).collect()
}

/// A text without the number or label that any of its lines begins with, such as `2.1`, `(b)` or `Section 2`.
pub fn without_labels(text: &str) -> String {
    crate::outline::lines(text).flat_map(|line| [line.marker.map_or(line.text, |it| it.rest), "\n"]).collect()
}

#[test]
fn only_going_back_in_the_edits_own_place_undoes_it() {
    let (before, after) = ("Pay in 30 days.\nNotice is 30 days.\n", "Pay in 60 days.\nNotice is 30 days.\n");
    assert!(is_undone(before, after, "Pay in 30 days.\nNotice is 60 days.\n"));
    assert!(!is_undone(before, after, "Pay in 45 days.\nNotice is 30 days.\n"));
    assert!(!is_undone(before, after, "Pay in 60 days.\nNotice is 30 days or 30 days.\n"));
    assert!(!is_undone(before, before, before));
    let (before, after) = ("1. Fees. Pay.\n2. Law. Ohio.\n", "2. Law. Ohio.\n1. Fees. Pay.\n");
    assert!(is_undone(before, after, before));
    assert!(!is_undone(before, after, "1. Law. Ohio.\n2. Fees. Pay.\n"));
}
