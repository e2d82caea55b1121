//! Finds a clause in an outline, by what a lawyer would call it or by a place in the text.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use unicode_segmentation::UnicodeSegmentation;

use crate::fold::Folded;
use crate::outline::Marker;
use crate::search::stem;
use crate::{Clause, is_same_name, name_key};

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
/// A part of a title will do if it is in only one.
pub fn find_clause<'a>(outline: &'a [Clause], name: &str) -> Result<&'a Clause, ClauseError> {
    find(outline, name, true)
}

/// As [`find_clause`], for a write. A part of a title is a guess, so the error offers that clause instead.
pub fn find_clause_to_write<'a>(outline: &'a [Clause], name: &str) -> Result<&'a Clause, ClauseError> {
    find(outline, name, false)
}

fn find<'a>(outline: &'a [Clause], name: &str, guess: bool) -> Result<&'a Clause, ClauseError> {
    if let Some(clause) = outline.iter().find(|clause| is_same_name(&clause.name, name)) {
        return Ok(clause);
    }
    let (mut scope, mut last) = (outline, name);
    while let Some((outer, rest)) = last.split_once(" > ") {
        let index = position(scope, outer, guess)?;
        let inside = scope[index + 1..].iter().take_while(|clause| clause.depth > scope[index].depth).count();
        (scope, last) = (&scope[index + 1..][..inside], rest);
    }
    Ok(&scope[position(scope, last, guess)?])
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
            *name = format!("{} > {name}", heading.number.as_ref().unwrap_or(&heading.title));
        }
        if clause
            .number
            .as_ref()
            .is_none_or(|number| !number.starts_with(|c: char| c.is_numeric() || c == '(') && !number.contains('('))
        {
            headings.push(clause);
        }
    }
    for ((clause, repeat), name) in outline.iter_mut().zip(repeats(&names)).zip(names) {
        clause.name = repeat.map_or(name.clone(), |place| format!("{name} #{place}"));
    }
}

/// For each name that stands more than once, which of them it is, from 1.
fn repeats(names: &[String]) -> Vec<Option<usize>> {
    let names = Vec::from_iter(names.iter().map(|name| name_key(name)));
    let mut counts: FxHashMap<&str, usize> = FxHashMap::default();
    let count = |name| *counts.entry(name).and_modify(|count| *count += 1).or_insert(1);
    let places: Vec<usize> = names.iter().map(|name| &**name).map(count).collect();
    names.iter().zip(places).map(|(name, place)| (counts[&**name] > 1).then_some(place)).collect()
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

/// A number as someone cites it: `Article 3`, `14.2 (a)`, `Exhibit B`.
struct Citation<'a> {
    marker: Option<Marker<'a>>,
    /// `(a)(ii)`
    items: String,
    rest: &'a str,
}

impl<'a> Citation<'a> {
    /// `head` is the name up to its first bracket.
    fn new(name: &'a str, head: &'a str) -> Self {
        let marker = Marker::parse(head, true);
        let mut rest =
            marker.as_ref().map_or(name, |marker| name.get(head.len() - marker.rest.len()..).unwrap_or_default());
        let mut items = String::new();
        while let Some((label, after)) =
            rest.trim_start_matches(['.', ' ']).strip_prefix('(').and_then(|r| r.split_once(')'))
            && (label.len() <= 2 || label.bytes().all(|byte| b"ivx".contains(&byte)))
        {
            (items, rest) = (format!("{items}({label})"), after);
        }
        Self { marker, items, rest }
    }

    fn is_empty(&self) -> bool {
        self.marker.is_none() && self.items.is_empty()
    }

    fn cites(&self, number: &str) -> bool {
        let (head, items) = number.split_at(number.find('(').unwrap_or(number.len()));
        let worded = format!("§ {head}");
        let same = |marker: &Marker| {
            marker.label == head && !marker.is_division()
                || Marker::parse(head, true)
                    .filter(Marker::is_division)
                    .or_else(|| Marker::parse(&worded, true))
                    .is_some_and(|own| {
                        own.cites_same(marker) && (marker.has_word() || own.label.eq_ignore_ascii_case(marker.label))
                    })
        };
        items == self.items && self.marker.as_ref().map_or(head.is_empty(), same)
    }
}

fn position(outline: &[Clause], name: &str, guess: bool) -> Result<usize, ClauseError> {
    let name = name.trim().trim_start_matches(['#', '*', ' ']);
    // The stop lets `III` and `B` pass for numbers.
    let head = name.split_once('(').map_or(name, |(head, _)| head).to_owned();
    let head = if head.contains(' ') { head } else { head + "." };
    let cited = Citation::new(name, &head);
    let (title, whole_name) = (words(cited.rest), words(name));
    let titles: Vec<String> = outline.iter().map(|clause| words(&clause.title)).collect();
    let numbered = |index: usize| outline[index].number.as_ref().is_some_and(|number| cited.cites(number));
    let literal = |index: usize| {
        cited
            .marker
            .as_ref()
            .zip(outline[index].number.as_ref())
            .is_none_or(|(marker, number)| number.starts_with(marker.label))
    };
    let tests: [&dyn Fn(usize) -> bool; 5] = [
        // A bare number must not prefer the clauses that have no title.
        &|index| title != " " && titles[index] == title && numbered(index),
        &|index| titles[index].contains(&title) && literal(index) && numbered(index),
        &|index| titles[index].contains(&title) && numbered(index),
        &|index| titles[index] == whole_name,
        &|index| cited.is_empty() && titles[index].contains(&title),
    ];
    for (rank, test) in tests.iter().enumerate().filter(|_| whole_name != " ") {
        let found: Vec<usize> = (0..outline.len()).filter(|&index| test(index)).take(MOST_SUGGESTED).collect();
        let clauses = || found.iter().map(|&index| outline[index].clone()).collect();
        match found[..] {
            [] => {}
            [index] if guess || rank + 1 < tests.len() => return Ok(index),
            [_] => return Err(ClauseError::NotFound { nearest: clauses() }),
            _ => return Err(ClauseError::Ambiguous { candidates: clauses() }),
        }
    }
    let number = cited.marker.as_ref().map_or("", |marker| marker.label).to_owned() + &cited.items;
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
