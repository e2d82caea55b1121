//! Finds a clause in an outline, by what a lawyer would call it or by a place in the text.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use unicode_segmentation::UnicodeSegmentation;

use crate::Clause;
use crate::fold::Folded;
use crate::outline::{leading_number, without_prefix};
use crate::search::stem;

const MOST_SUGGESTED: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClauseError {
    #[error("no clause has that number or title")]
    NotFound { nearest: Vec<Clause> },
    /// The first few.
    #[error("several clauses have that number or title; give both, or its parent too, as in \"Exhibit B > 1.1\"")]
    Ambiguous { candidates: Vec<Clause> },
}

/// The clause with this number (`14.2`, `Section 14`), title, or both. `Exhibit B > 1.1` looks inside another.
pub fn find_clause<'a>(outline: &'a [Clause], name: &str) -> Result<&'a Clause, ClauseError> {
    if let Some(clause) = outline.iter().find(|clause| clause.name == name) {
        return Ok(clause);
    }
    let (mut scope, mut last) = (outline, name);
    while let Some((outer, rest)) = last.split_once(" > ") {
        let index = position(scope, outer)?;
        let inside = scope[index + 1..].iter().take_while(|clause| clause.depth > scope[index].depth).count();
        (scope, last) = (&scope[index + 1..][..inside], rest);
    }
    Ok(&scope[position(scope, last)?])
}

/// Exhibits number their clauses afresh. A name that stands twice gets its heading, as in `Exhibit B > 1.1`, and
/// failing that its place among its namesakes, as in `1.1 #2`.
pub(crate) fn name_clauses(outline: &mut [Clause]) {
    let mut names: Vec<String> =
        outline.iter().map(|clause| clause.number.as_ref().unwrap_or(&clause.title).clone()).collect();
    let mut headings: Vec<&Clause> = Vec::new();
    for ((clause, repeat), name) in outline.iter().zip(repeats(&names)).zip(&mut names) {
        headings.retain(|heading| heading.depth < clause.depth);
        if let (Some(_), Some(heading)) = (repeat, headings.last()) {
            *name = format!("{} > {name}", heading.title);
        }
        if clause.number.is_none() {
            headings.push(clause);
        }
    }
    for ((clause, repeat), name) in outline.iter_mut().zip(repeats(&names)).zip(names) {
        clause.name = repeat.map_or(name.clone(), |place| format!("{name} #{place}"));
    }
}

/// For each name that stands more than once, which of them it is, from 1.
fn repeats(names: &[String]) -> Vec<Option<usize>> {
    let mut counts: FxHashMap<&str, usize> = FxHashMap::default();
    let count = |name| *counts.entry(name).and_modify(|count| *count += 1).or_insert(1);
    let places: Vec<usize> = names.iter().map(String::as_str).map(count).collect();
    names.iter().zip(places).map(|(name, place)| (counts[name.as_str()] > 1).then_some(place)).collect()
}

/// The innermost clause that holds the scalar offset `at`.
pub fn clause_at(outline: &[Clause], at: usize) -> Option<&Clause> {
    let begun = outline.partition_point(|clause| clause.span.chars.start <= at);
    outline[..begun].iter().rev().find(|clause| at <= clause.span.chars.end)
}

/// Lower-case words with a space around each, so that `contains` compares whole words.
fn words(text: &str) -> String {
    Folded::caseless(text).text.unicode_words().fold(" ".to_owned(), |all, word| all + word + " ")
}

/// The `14.2(a)` that a name starts with, and the rest.
fn split_number(name: &str) -> (String, &str) {
    let cited = without_prefix(name.trim().trim_start_matches(['#', '*', ' ']));
    let (number, mut rest) = leading_number(cited).unwrap_or(("", name));
    let mut number = number.to_owned();
    while let Some((label, after)) =
        rest.trim_start_matches(['.', ' ']).strip_prefix('(').and_then(|r| r.split_once(')'))
        && (label.len() <= 2 || label.bytes().all(|byte| b"ivx".contains(&byte)))
    {
        (number, rest) = (format!("{number}({label})"), after);
    }
    (number, rest)
}

fn position(outline: &[Clause], name: &str) -> Result<usize, ClauseError> {
    let (number, rest) = split_number(name);
    let (title, whole_name) = (words(rest), words(name));
    let titles: Vec<String> = outline.iter().map(|clause| words(&clause.title)).collect();
    let numbered = |index: usize| number.is_empty() || outline[index].number.as_ref() == Some(&number);
    let tests: [&dyn Fn(usize) -> bool; 3] = [
        &|index| numbered(index) && titles[index] == title,
        &|index| numbered(index) && titles[index].contains(&title),
        &|index| titles[index] == whole_name,
    ];
    // A bare number must not prefer the clauses that have no title.
    for test in &tests[usize::from(title == " ")..] {
        let found: Vec<usize> = (0..outline.len()).filter(|&index| test(index)).take(MOST_SUGGESTED).collect();
        match found[..] {
            [index] if whole_name != " " => return Ok(index),
            [] | [_] => {}
            _ => {
                return Err(ClauseError::Ambiguous { candidates: found.iter().map(|&i| outline[i].clone()).collect() });
            }
        }
    }
    Err(ClauseError::NotFound { nearest: nearest(outline, &titles, &number, &title) })
}

/// The clauses that share the most leading parts of the number and words of the title.
fn nearest(outline: &[Clause], titles: &[String], number: &str, title: &str) -> Vec<Clause> {
    let likeness = |(clause, own_title): (&Clause, &String)| {
        let parts = clause.number.iter().flat_map(|own| own.split(['.', '(']).zip(number.split(['.', '('])));
        let words = title.split_whitespace().take(16).filter(|word| word.len() > 3 && own_title.contains(stem(word)));
        parts.take_while(|(own, wanted)| own == wanted).count() + words.count()
    };
    let mut ranked: Vec<_> =
        outline.iter().zip(titles).map(likeness).zip(outline).filter(|(like, _)| *like > 0).collect();
    ranked.sort_by_key(|(like, clause)| (Reverse(*like), clause.depth));
    ranked.into_iter().take(MOST_SUGGESTED).map(|(_, clause)| clause.clone()).collect()
}
