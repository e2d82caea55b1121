//! Cuts a replacement that spans clauses into one for each, so that a reviewer can take back one clause of several.

use std::collections::VecDeque;

use retract_prose::{Difference, Splice, apply, clause_number, is_line_end};

/// A line's number is looked for in this many of its characters.
const NUMBER_REACH: usize = 48;

/// The same change. `differences` are those of a comparison: moves first, and then splices in document order.
pub fn cut_at_clauses(text: &str, mut differences: Vec<Difference>) -> Vec<Difference> {
    let is_replacement =
        |it: &Difference| matches!(it, Difference::Splice(it) if it.delete > 0 && !it.insert.is_empty());
    if !differences.iter().any(is_replacement) {
        return differences;
    }
    let moves = differences.iter().rposition(|it| matches!(it, Difference::Move { .. })).map_or(0, |last| last + 1);
    let splices = differences.split_off(moves);
    let moved = (moves > 0).then(|| apply(text, &differences));
    // The old text that is still ahead, and its offset in the text as the splices so far have left it.
    let (mut ahead, mut done) = (moved.as_deref().unwrap_or(text), 0);
    let mut pass = |chars: usize| {
        let passed;
        (passed, ahead) = ahead.split_at(ahead.char_indices().nth(chars).map_or(ahead.len(), |(at, _)| at));
        passed
    };
    let mut splices = splices.into_iter();
    for difference in splices.by_ref() {
        let (Difference::Splice(splice) | Difference::Restyle(splice)) = &difference else {
            unreachable!("moves come first")
        };
        let Some(same) = splice.at.checked_sub(done) else {
            differences.push(difference);
            break;
        };
        let (_, old) = (pass(same), pass(splice.delete));
        done = splice.at + splice.insert.chars().count();
        if is_replacement(&difference) {
            differences.extend(by_clause(splice.at, old, &splice.insert).into_iter().map(Difference::Splice));
        } else {
            differences.push(difference);
        }
    }
    differences.extend(splices);
    differences
}

/// Replaces each clause of `old` by the one of `new` with its number, and the other parts in their order.
fn by_clause(mut at: usize, old: &str, new: &str) -> Vec<Splice> {
    let mut parts = [old, new].map(|text| clauses(text, false));
    let [first, last] =
        [VecDeque::front, VecDeque::back].map(|end| end(&parts[0]).map(|it| &it.0) == end(&parts[1]).map(|it| &it.0));
    // The last line end is outside the splice, so a last clause that only comes or goes takes the one before it.
    if first && !last && !old.ends_with(is_line_end) && !new.ends_with(is_line_end) {
        parts = [old, new].map(|text| clauses(text, true));
    }
    let ([mut old, mut new], mut splices) = (parts, Vec::new());
    while !old.is_empty() || !new.is_empty() {
        let number = |parts: &VecDeque<(String, &str)>| parts.front().map(|(number, _)| number.clone());
        // A few are enough to look ahead, since a comparison has matched the clauses that are alike.
        let comes = |number: Option<String>, parts: &VecDeque<(String, &str)>| {
            parts.iter().take(16).any(|it| Some(&it.0) == number.as_ref())
        };
        let is_pair = number(&old) == number(&new);
        let (deletes, inserts) = (is_pair || !comes(number(&old), &new), is_pair || !comes(number(&new), &old));
        let take = |parts: &mut VecDeque<(String, &str)>, takes: bool| {
            takes.then(|| parts.pop_front()).flatten().map_or(String::new(), |it| it.1.to_owned())
        };
        let (deleted, insert) = (take(&mut old, deletes || !inserts), take(&mut new, inserts));
        let (delete, len) = (deleted.chars().count(), insert.chars().count());
        splices.push(Splice { at, delete, insert });
        at += len;
    }
    splices
}

/// A text cut before each later line that has a clause number, with those numbers. The first part may have none.
/// The line ends there go with the later part if they `lead`.
fn clauses(text: &str, lead: bool) -> VecDeque<(String, &str)> {
    let (mut parts, mut start, mut end, mut number) = (VecDeque::new(), 0, 0, String::new());
    for line in text.split_inclusive(is_line_end) {
        let chars: Vec<char> = line.chars().take(NUMBER_REACH).collect();
        if let Some(own) = clause_number(&chars) {
            let before = std::mem::replace(&mut number, chars[own].iter().collect());
            if !text[start..end].trim().is_empty() {
                let cut = if lead { text[..end].trim_end_matches(is_line_end).len() } else { end };
                parts.push_back((before, &text[std::mem::replace(&mut start, cut)..cut]));
            }
        }
        end += line.len();
    }
    parts.push_back((number, &text[start..]));
    parts
}

#[cfg(test)]
mod tests {
    use retract_prose::{Styles, compare};

    use super::*;

    #[test]
    fn clauses_that_are_replaced_together_are_a_splice_each() {
        let cut = |old, new| by_clause(0, old, new).into_iter().map(|it| (it.delete, it.insert)).collect::<Vec<_>>();
        let parts = [(7, "Tax.\n"), (0, "2.1 Term.\n"), (8, "3. Venue.\n"), (7, "")];
        assert_eq!(
            cut("Audit.\n3. Law.\n4. End.", "Tax.\n2.1 Term.\n3. Venue.\n"),
            parts.map(|(n, it)| (n, it.into()))
        );
        assert_eq!(cut("3. Law.", "2.1 Term.\n3. Venue."), [(0, "2.1 Term.\n".into()), (7, "3. Venue.".into())]);
        assert_eq!(cut("Audit.\n3. Law.", "Tax."), [(6, "Tax.".into()), (8, String::new())]);
        assert_eq!(cut("one\ntwo", "é"), [(7, "é".into())]);
    }

    #[test]
    fn the_cut_splices_give_the_same_text() {
        let lines = [
            "1. Fées are due in full.\n",
            "2. Audit the books.\n",
            "\n",
            "3. Law of Ohio.\n",
            "2. Tax is extra.\n",
            "3. Venue.\n",
        ];
        let text = |n: usize| (0..4).map(|place| lines[n / 6usize.pow(place) % 6]).collect::<String>();
        for (old, new) in (0..1_296).step_by(7).flat_map(|a| (0..1_296).step_by(31).map(move |b| (a, b))) {
            let (old, new) = (text(old), text(new));
            assert_eq!(apply(&old, &cut_at_clauses(&old, compare(&old, &new, Styles::Take))), new);
        }
    }
}
