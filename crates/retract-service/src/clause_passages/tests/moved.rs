//! Clauses that a run moves and changes.

use super::*;

const PAY: &str = "The Buyer shall pay the price of the goods within thirty days of the invoice.";
const SHIP: &str = "The Seller shall ship all goods at its own risk.";
const POST: &str = "Notices must be sent by registered post.";

fn contract(sections: &[Vec<&str>]) -> String {
    let section = |(n, lines): (usize, &Vec<&str>)| {
        let clauses = (1..).zip(lines).map(|(m, line)| format!("{n}.{m} {line}\n"));
        format!("{n}. Part {}\n{}", ["A", "B", "C"][n - 1], String::from_iter(clauses))
    };
    (1..).zip(sections).map(section).collect()
}

/// The lines without their numbers, in no order.
fn lines(text: &str) -> Vec<&str> {
    let mut lines: Vec<&str> =
        text.lines().map(|line| line.trim_start_matches(|c: char| c.is_numeric() || ". ".contains(c))).collect();
    lines.sort_unstable();
    lines
}

#[test]
fn a_clause_that_is_moved_anywhere_and_changed_stands_once_after_its_revert() {
    let (mut all, mut refused) = (0, 0);
    for seed in 0..1_000 {
        let (mut rng, mut sentences) = (fastrand::Rng::with_seed(seed), SENTENCES.to_vec());
        rng.shuffle(&mut sentences);
        let mut sections: Vec<Vec<&str>> = (0..3).map(|_| sentences.drain(..rng.usize(2..5)).collect()).collect();
        let (old, from, to) = (contract(&sections), rng.usize(..3), rng.usize(..3));
        let at = rng.usize(..sections[from].len());
        let mut words: Vec<&str> = sections[from].remove(at).split(' ').collect();
        let word = rng.usize(1..words.len());
        words[word] = "soon";
        let (changed, place) = (words.join(" "), rng.usize(..=sections[to].len()));
        sections[to].insert(place, &changed);
        let (new, name) = (contract(&sections), format!("{}.{}", to + 1, place + 1));
        all += 1;
        match taken_back(&old, &new, &name) {
            Ok(got) => assert_eq!(lines(&got), lines(&old), "seed {seed}, clause {name}: {old:?} to {new:?}"),
            Err(failure) => {
                assert!(matches!(failure.code(), Code::Conflict | Code::Ambiguous), "seed {seed}: {failure:?}");
                refused += 1;
            }
        }
    }
    assert!(refused * 50 < all, "{refused} of {all} are refused");
}

#[test]
fn such_a_clause_goes_back_from_either_end() {
    let (later, [audit, law, fees]) =
        (PAY.replace("thirty", "sixty"), ["Audits are free.", "Ohio law applies.", "Fees are net."]);
    let old = contract(&[vec![SHIP, audit, PAY], vec![POST, law, fees]]);
    let new = contract(&[vec![SHIP, audit], vec![POST, law, fees, &later]]);
    for name in ["1", "1.3", "2", "2.4"] {
        assert_eq!(taken_back(&old, &new, name).unwrap(), old, "{name}");
    }
}

#[test]
fn so_does_a_paragraph_without_a_number() {
    let text =
        |first: &str, second: &str| format!("1. Sale\n{SHIP}\n{first}2. Law\n{POST}\nOhio law applies.\n{second}");
    let (old, new) = (text(&format!("{PAY}\n"), ""), text("", &format!("{}\n", PAY.replace("thirty", "sixty"))));
    for name in ["1", "2"] {
        assert_eq!(taken_back(&old, &new, name).unwrap(), old, "{name}");
    }
}

#[test]
fn a_new_clause_goes_alone_beside_a_deleted_one_of_the_same_pattern() {
    let keep = |what: &str| format!("The Supplier shall keep records of {what} for five years.");
    let [sales, tax, staff] = ["all sales", "tax paid", "staff hours"].map(keep);
    for [gone, come] in [[PAY, "We mend faults for a flat fee."], [&sales, &staff]] {
        let old = contract(&[vec![gone, &tax, SHIP], vec![POST, "Ohio law applies."]]);
        let new = contract(&[vec![&tax, SHIP], vec![POST, "Ohio law applies.", come]]);
        assert_eq!(taken_back(&old, &new, "2.3").unwrap(), new.replace(&format!("2.3 {come}\n"), ""));
    }
}

#[test]
fn a_clause_that_may_have_been_moved_is_refused_with_both_lines() {
    let other = "The Buyer must settle the price of the goods promptly upon each invoice.";
    let new = contract(&[vec![SHIP, "Audits are free."], vec![POST, "Ohio law applies.", other]]);
    // From the end of a list, it leaves all other numbers as they were.
    for first in [vec![PAY, SHIP, "Audits are free."], vec![SHIP, "Audits are free.", PAY]] {
        let old = contract(&[first, vec![POST, "Ohio law applies."]]);
        for name in ["1", "2.3"] {
            let failure = taken_back(&old, &new, name).unwrap_err();
            let candidates = Vec::from_iter(failure.0.passages.iter().map(|it| &it.text[4..]));
            assert_eq!((failure.code(), candidates), (Code::Ambiguous, vec![PAY, other]));
        }
    }
}

#[test]
fn a_clause_that_is_amended_in_place_goes_back_alone_beside_its_mirror() {
    let keep = "The Supplier shall keep accurate records of all deliveries for five years after this Agreement ends.";
    let amended = keep.replace("five years", "eighteen months").replace("accurate", "complete");
    let mirror = keep.replace("Supplier", "Customer");
    let text = |line: &str, more: &[&str]| contract(&[vec![SHIP, line], [&[POST], more].concat()]);
    let (plain, mirrored) = (text(keep, &[]), text(&amended, &[&mirror]));
    for name in ["1", "1.2"] {
        assert_eq!(taken_back(&plain, &mirrored, name).unwrap(), text(keep, &[&mirror]));
        assert_eq!(taken_back(&mirrored, &plain, name).unwrap(), text(&amended, &[]));
    }
    for name in ["2", "2.2"] {
        assert_eq!(taken_back(&plain, &mirrored, name).unwrap(), text(&amended, &[]));
        assert_eq!(taken_back(&mirrored, &plain, name).unwrap(), text(keep, &[&mirror]));
    }
}
