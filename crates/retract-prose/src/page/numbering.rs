//! Tells the automatic numbers that a writer has repeated from a view from the words that lines begin with, such as the `2` of
//! `2 routers`.
//!
//! Each new line is first led back to the old one that it was made from. Those show whether the writer had numbers at all,
//! and what each line began with.

use rustc_hash::{FxHashMap, FxHashSet};

use super::first_line::are_alike;
use super::signs::without_signs;
use super::spelling::{disguised, undisguised};
use super::{Note, OBJECT, Page};
use crate::Span;
use crate::compare::origins;
use crate::outline::lines;

/// More lines with one first word are not told apart.
const MOST_NAMESAKES: usize = 200;

/// Some new lines without their automatic numbers, and those numbers.
type Unnumbered<'a> = (String, Vec<Option<&'a str>>);

/// What a writer has shown of the view that it read.
#[derive(Clone, Copy)]
pub(super) enum Sample<'a> {
    Quote(&'a str),
    Clause,
    /// In one that has no numbers, all that looks like one is meant as words.
    WholeText,
}

struct OldLine<'a> {
    /// With its objects as the writer has them.
    words: String,
    number: Option<&'a str>,
    is_in_cell: bool,
}

/// A line that begins with one of the automatic numbers, or with a word that is spelt like one.
#[derive(Clone, Copy)]
struct Lead<'a, 'b> {
    number: &'a str,
    /// That as it is written.
    first: &'b str,
    rest: &'b str,
}

/// What could be a number at the start of a line.
fn number_of(line: &str) -> Option<&str> {
    let marker = lines(line).next()?.marker?;
    let is_number = crate::around_number(line).1.is_some() || !marker.has_word() && marker.label.contains('.');
    is_number.then(|| line.split_whitespace().next()).flatten()
}

/// How many words stand between the start and the end that two lines share, and by how many their lengths differ.
fn distance(a: &str, b: &str) -> (usize, usize) {
    let (a, b) = (without_signs(a), without_signs(b));
    let [a, b] = [&a, &b].map(|it| Vec::from_iter(it.split_whitespace()));
    let lead = a.iter().zip(&b).take_while(|(a, b)| a == b).count();
    let trail = a[lead..].iter().rev().zip(b[lead..].iter().rev()).take_while(|(a, b)| a == b).count();
    (a.len().max(b.len()) - lead - trail, a.len().abs_diff(b.len()))
}

impl<'a, 'b> Lead<'a, 'b> {
    fn of(line: &'b str, numbers: &FxHashMap<&'a str, usize>) -> Option<Self> {
        let line = line.trim_start_matches(' ');
        let ends = line.match_indices(char::is_whitespace).map(|(at, _)| at).chain([line.len()]).take(4);
        Vec::from_iter(ends).into_iter().rev().find_map(|end| {
            let (first, mut rest) = (&line[..end], line[end..].chars());
            let bare = first.trim_end_matches('.');
            let (number, _) =
                [first, bare, &format!("{bare}.")].into_iter().find_map(|it| numbers.get_key_value(it))?;
            rest.next();
            Some(Self { number, first, rest: rest.as_str() })
        })
    }

    fn begins(&self, words: &str) -> bool {
        let rest = words.trim_start().strip_prefix(self.first);
        rest.is_some_and(|rest| rest.chars().next().is_none_or(char::is_whitespace))
    }

    /// As `2`, `1.2` and `a` are. No sentence begins with `2.` or `(a)`.
    fn is_spelt_as_word(&self) -> bool {
        self.first.split('.').all(|part| !part.is_empty() && part.chars().all(char::is_alphanumeric))
    }

    /// Whether it is as a view prints it, before a capital.
    fn heads_sentence(&self) -> bool {
        self.first.trim_end_matches('.').contains('.') && self.rest.starts_with(char::is_uppercase)
            || self.first == self.number && self.rest.starts_with(char::is_uppercase)
    }

    /// Whether the line is more like an old one without it than with it.
    fn is_added_to(&self, line: &str, old: &OldLine) -> bool {
        distance(self.rest, &old.words) < distance(line, &old.words)
    }

    /// Whether it can only be the number of the old line that it was made from, or a new number for that line.
    fn numbers(&self, line: &str, old: &OldLine) -> bool {
        let is_own = old.number == Some(self.number);
        if self.begins(&old.words) {
            return is_own && self.is_added_to(line, old);
        }
        let is_alike = || 2 * distance(self.rest, &old.words).0 <= 1 + old.words.split_whitespace().count();
        old.number.is_some()
            && (!self.is_spelt_as_word()
                || is_own && self.is_added_to(line, old) && self.heads_sentence()
                || is_own && self.is_added_to(line, old) && self.first == self.number && is_alike())
    }
}

impl Page {
    fn old_lines(&self, span: &Span, seen_objects: bool) -> Vec<OldLine<'_>> {
        let (mut bytes, mut chars) = (span.bytes.start, span.chars.start);
        let line = |own: &str| {
            let is_whole = bytes == 0 || self.text[..bytes].ends_with('\n');
            let own = Span { bytes: bytes..bytes + own.len(), chars: chars..chars + own.chars().count() };
            (bytes, chars) = (own.bytes.end + 1, own.chars.end + 1);
            let mark = self.mark_at(own.chars.end);
            // After the stretch's last line end, nothing more of it begins.
            let is_inside = own.bytes.start < span.bytes.end || span.bytes.is_empty();
            OldLine {
                words: self.as_written(&own, seen_objects),
                number: mark.filter(|_| is_whole && is_inside).and_then(|mark| mark.number.as_deref()),
                is_in_cell: mark.is_some_and(|mark| mark.flow != 0),
            }
        };
        self.text[span.bytes.clone()].split('\n').map(line).collect()
    }

    /// A clause's new text, spelt as Markdown, in which the lines below the first have their automatic numbers. It is left as it is
    /// unless it was written without those, and has every numbered line, changed or not.
    pub(super) fn with_known_numbers(&self, span: &Span, spelt: &str) -> String {
        let new = undisguised(spelt);
        let (old, written) = (self.old_lines(span, new.contains(OBJECT)), Vec::from_iter(new.split('\n')));
        let words = Vec::from_iter(old.iter().map(|it| &it.words[..]));
        let known = origins(&words, &written).into_iter().zip(&written).map(|(index, line)| {
            let (index, own) = index.filter(|&it| it > 0).map(|it| (it, &old[it]))?;
            let number = own.number?;
            let has_number = line.starts_with(&format!("{number} ")) && !own.words.starts_with(&format!("{number} "));
            let is_its = *line == own.words || !has_number && are_alike(line, &own.words);
            is_its.then_some((index, number))
        });
        let known = Vec::from_iter(known);
        let found = FxHashSet::from_iter(known.iter().flatten().map(|it| it.0));
        if found.len() < old.iter().skip(1).filter(|it| it.number.is_some()).count() {
            return spelt.to_owned();
        }
        let numbered = |(line, known): (&str, Option<(usize, &str)>)| match known {
            Some((_, number)) => format!("{} {line}", disguised(number)),
            None => line.to_owned(),
        };
        Vec::from_iter(spelt.split("\n\n").zip(known).map(numbered)).join("\n\n")
    }

    /// A stretch's new lines without the numbers that its lines have now, and those numbers. The error is any other number.
    pub(super) fn without_numbers(&self, span: &Span, new: &str, sample: Sample) -> Result<Unnumbered<'_>, String> {
        let old = self.old_lines(span, new.contains(OBJECT));
        let mut numbers = FxHashMap::<&str, usize>::default();
        old.iter().filter_map(|it| it.number).for_each(|number| *numbers.entry(number).or_default() += 1);
        let starts_line = span.bytes.start == 0 || self.text[..span.bytes.start].ends_with('\n');
        let written = Vec::from_iter(new.split('\n').map(|line| line.strip_suffix('\r').unwrap_or(line)));
        let leads = Vec::from_iter(
            written.iter().zip(0..).map(|(line, index)| Lead::of(line, &numbers).filter(|_| index > 0 || starts_line)),
        );
        let sources = sources(&old, &written, &leads);
        let typed = FxHashSet::from_iter(old.iter().filter_map(|it| number_of(&it.words)));
        let namesakes = namesakes(&old);
        let is_typed = |lead: &Lead| is_like_typed(lead, namesakes.get(lead.first.trim_end_matches('.')));

        let (mut with, mut without) = (0, 0);
        for ((line, lead), source) in written.iter().zip(&leads).zip(&sources) {
            match (lead, source) {
                (Some(lead), Some(old)) if lead.numbers(line, old) => with += 1,
                (Some(lead), None) if !lead.is_spelt_as_word() && !is_typed(lead) => with += 1,
                (Some(lead), Some(old)) if !lead.begins(&old.words) && lead.is_added_to(line, old) => {}
                (_, Some(old)) if old.number.is_some() && !line.trim().is_empty() => without += 1,
                _ => {}
            }
        }
        let is_numbered = match sample {
            _ if new.contains(OBJECT) => false,
            // Whoever quotes `6 routers` without its number means no number by the `2` of `2 routers`.
            Sample::Quote(quote) => {
                let seen = self.seen(span);
                quote.lines().any(|line| !seen.contains(line) && Lead::of(line, &numbers).is_some())
            }
            _ if with + without == 0 => leads.iter().flatten().any(|it| it.heads_sentence() && !is_typed(it)),
            _ => with >= without,
        };
        if matches!(sample, Sample::WholeText) && !is_numbered {
            return Ok((new.to_owned(), vec![None; written.len()]));
        }

        let is_automatic =
            !numbers.is_empty() || self.mark_at(span.chars.end).is_some_and(|mark| mark.number.is_some());
        let present = FxHashSet::from_iter(sources.iter().filter_map(|old| old.as_ref()?.number));
        let is_number = |line: &str, lead: &Lead, source: Option<&OldLine>| {
            let is_printed = !lead.is_spelt_as_word() || is_numbered && lead.first == lead.number;
            match source {
                Some(old) if old.number.is_some() && lead.begins(&old.words) => {
                    lead.numbers(line, old) || is_numbered && old.number == Some(lead.first) && line != old.words
                }
                Some(old) if old.number.is_some() => {
                    is_printed || lead.numbers(line, old) && (is_numbered || lead.heads_sentence())
                }
                Some(old) => is_printed && !lead.begins(&old.words) && !(old.is_in_cell && lead.is_spelt_as_word()),
                None => !is_typed(lead) && (is_printed || lead.heads_sentence() && !present.contains(lead.number)),
            }
        };
        // A number goes to its own line first.
        let mut order = Vec::from_iter(0..written.len());
        order.sort_by_key(|&index| sources[index].is_none_or(|old| old.number.is_none()));
        let mut bare = Vec::from_iter(written.iter().map(|&line| (line, None)));
        for index in order {
            let Some(lead) = leads[index].filter(|it| is_number(written[index], it, sources[index])) else { continue };
            if let Some(left) = numbers.get_mut(lead.number).filter(|left| **left > 0) {
                // A bullet stands before any number of lines.
                *left -= usize::from(lead.number.chars().count() > 1 || lead.number.contains(char::is_numeric));
                bare[index] = (lead.rest, Some(lead.number));
            }
        }
        for (&(line, taken), source) in bare.iter().zip(&sources).skip((!starts_line).into()) {
            // It takes the place of a typed number, or is a value where Word numbers nothing.
            let is_words = |old: &OldLine| {
                let is_value = old.is_in_cell || crate::around_number(line).1.is_none();
                number_of(&old.words).is_some() && (old.number.is_none() || !is_numbered)
                    || old.number.is_none() && is_value
            };
            let is_stray = |number: &&str| is_automatic && !typed.contains(number) && !source.is_some_and(is_words);
            if let Some(number) = number_of(line).filter(|_| taken.is_none()).filter(is_stray) {
                return Err(number.to_owned());
            }
        }

        // Among paragraphs with no blank line between them, one that parts new ones would be an empty clause.
        // In a table it is an emptied cell.
        let flow = self.mark_at(span.chars.end).map(|mark| mark.flow);
        let is_elsewhere = |(_, note): &(usize, Note)| matches!(note, Note::Mark(mark) if Some(mark.flow) != flow);
        let is_dense = is_automatic
            && !self.text[span.bytes.clone()].lines().chain(self.seen(span).lines()).any(str::is_empty)
            && !self.notes_in(span.chars.clone()).iter().any(is_elsewhere);
        let inner = if is_dense { 1..written.len() - 1 } else { 0..0 };
        let is_meant = |&(_, index): &(_, usize)| !inner.contains(&index) || !written[index].is_empty();
        let (lines, numbers): (Vec<_>, Vec<_>) = bare.into_iter().zip(0..).filter(is_meant).map(|it| it.0).unzip();
        Ok((lines.join("\n"), numbers))
    }
}

/// For each new line, the old one that it repeats, or else the one whose place it has.
fn sources<'a, 'b>(old: &'a [OldLine<'b>], new: &[&str], leads: &[Option<Lead>]) -> Vec<Option<&'a OldLine<'b>>> {
    let words = Vec::from_iter(old.iter().map(|it| &it.words[..]));
    let (all, numbered) = (
        FxHashSet::from_iter(words.iter().copied()),
        FxHashSet::from_iter(old.iter().filter(|it| it.number.is_some()).map(|it| &it.words[..])),
    );
    let bare = new.iter().zip(leads).map(|(&line, lead)| match lead {
        Some(lead) if !all.contains(line) && numbered.contains(lead.rest) => lead.rest,
        _ => line,
    });
    origins(&words, &Vec::from_iter(bare)).into_iter().map(|index| Some(&old[index?])).collect()
}

/// An old line's words after a first one or a number, that as it is spelt, and whether it is typed.
type Namesake<'a> = (&'a str, &'a str, bool);

/// By that first word or number, without a stop.
fn namesakes<'a>(old: &'a [OldLine]) -> FxHashMap<&'a str, Vec<Namesake<'a>>> {
    let mut all = FxHashMap::<_, Vec<_>>::default();
    for OldLine { words, number, .. } in old {
        let words = words.trim_start();
        let typed = words.split_whitespace().next().map(|first| (&words[first.len()..], first, true));
        for one in number.map(|number| (words, number, false)).into_iter().chain(typed) {
            all.entry(one.1.trim_end_matches('.')).or_default().push(one);
        }
    }
    all
}

/// A contract may have both a typed `(b)` and an automatic one. A line is the kind whose words it shares.
fn is_like_typed(lead: &Lead, namesakes: Option<&Vec<Namesake>>) -> bool {
    let words = FxHashSet::from_iter(lead.rest.split_whitespace());
    let likeness = |&(other, first, is_typed): &Namesake| {
        let other = FxHashSet::from_iter(other.split_whitespace());
        (1000 * words.intersection(&other).count() / (words.len() + other.len()).max(1), first == lead.first, !is_typed)
    };
    let best = namesakes.filter(|all| all.len() <= MOST_NAMESAKES).and_then(|all| all.iter().map(likeness).max());
    best.is_some_and(|(.., is_automatic)| !is_automatic)
}
