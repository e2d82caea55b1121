//! The number that a line starts with, judged by that line alone: `14.2`, `ARTICLE III`, `§ 2a`, `第2条`, `(iv)`.

use crate::words::is_letter;

use super::levels::{BARE, FIRST_CLAUSE_RANK, level};
use super::numerals::{Counting, inserted_len, is_digit, is_figure, places, spelled, spelled_len};

/// What stands before the numeral of `第2条`.
const COUNTED: [char; 2] = ['第', '제'];
/// What follows the numeral of `第2条`, and its rank.
const COUNTERS: [(&str, usize); 9] =
    [("編", 1), ("编", 1), ("章", 1), ("장", 1), ("節", 2), ("节", 2), ("条", 3), ("條", 3), ("조", 3)];
/// What joins the `2` of `第2条の2`, which was put in after `第2条`.
const BRANCHES: [char; 3] = ['の', '의', '之'];
/// What may stand between a level's word and its number.
const NUMBER_SIGNS: [&str; 9] = ["No.", "NO.", "Nr.", "nr", "n°", "N°", "nº", "№", "č."];
/// In bytes, with its stop.
const LONGEST_ORDINAL: usize = 36;
/// What may end a number.
const STOPS: [char; 6] = ['.', ')', '）', '．', '、', ':'];
/// What makes an ordinal of digits, as in `1º` and `1er`.
const ORDINALS: [&str; 8] = [".º", ".ª", "º", "ª", "°", "er", "ère", "re"];
pub(super) const EMPHASIS: [char; 2] = ['*', '_'];
const OPENING_QUOTES: [char; 2] = ['"', '“'];

/// What the members of one list have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Style<'a> {
    /// `exhibit` or `section`, else `.` for `1.` and `a.`, or `)` for `(a)` and `a)`. It is `n.n` for `14.2`.
    pub form: &'static str,
    /// The `14` of `14.2`.
    pub stem: &'a str,
    pub counting: Counting,
}

/// What lists of one style have in common wherever they stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Kind {
    pub form: &'static str,
    /// How many numbers its stem has.
    pub levels: usize,
    counting: Counting,
}

impl Style<'_> {
    pub fn kind(self) -> Kind {
        Kind { form: self.form, levels: self.stem.split_terminator(['.', '-']).count(), counting: self.counting }
    }
}

impl Kind {
    pub fn numeral(self, place: u32) -> Option<String> {
        self.counting.numeral(place)
    }

    pub fn is_roman(self) -> bool {
        self.counting == Counting::CapitalRoman
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Marker<'a> {
    pub(super) rank: usize,
    /// `14.2`, `III`, or the `a` of `(a)`.
    pub label: &'a str,
    /// The label with its word, as in `Exhibit B`.
    pub cited: &'a str,
    /// The lists that it may belong to and its place in each, lowest first: `(i)` is a first or a ninth.
    pub(super) readings: Vec<(Style<'a>, u32)>,
    /// The line after the label.
    pub rest: &'a str,
    /// `2a`, `2 bis` and `第2条の2` were put in after 2, and take no place of their own.
    pub(super) inserted: bool,
    /// The number that Markdown shows for it, in a list that writes one number on all its items.
    pub(super) shown: Option<u32>,
    /// It is counted so, but may be an ordinal.
    pub(super) is_doubtful: bool,
}

impl<'a> Marker<'a> {
    /// With `loose`, as in a heading or a name, digits need no stop after them.
    pub fn parse(line: &'a str, loose: bool) -> Option<Self> {
        let line = line.trim_start_matches(EMPHASIS);
        worded(line)
            .or_else(|| counted(line))
            .or_else(|| bracketed(line))
            .or_else(|| circled(line))
            .or_else(|| signed(line))
            .or_else(|| bare(line, loose))
            .or_else(|| fused(line))
            .or_else(|| ordinal(line))
    }

    /// The kinds of list that it may belong to and its place in each, lowest first.
    pub fn counts(&self) -> impl Iterator<Item = (Kind, u32)> {
        self.readings.iter().map(|(style, place)| (style.kind(), *place))
    }

    pub fn is_division(&self) -> bool {
        self.rank < FIRST_CLAUSE_RANK
    }

    pub fn has_word(&self) -> bool {
        self.rank < BARE
    }

    /// As it is written, without a word before it: `III`, `(a)`, `第2条`.
    pub fn number(&self) -> &'a str {
        let spaced = self.has_word() && !self.cited.starts_with(COUNTED) && self.cited.ends_with(self.label);
        if spaced { self.label } else { self.cited }
    }

    pub fn is_bracketed(&self) -> bool {
        self.cited.starts_with(['(', '（'])
    }

    /// It has no word, bracket or stop.
    pub(super) fn is_unmarked(&self) -> bool {
        let stopped = self.rest.trim_start_matches(['*', '_', '\\']).starts_with(STOPS);
        !(self.has_word() || stopped || self.is_bracketed() || self.cited.starts_with(is_circled))
    }

    pub fn is_attachment(&self) -> bool {
        self.rank == 0
    }

    /// Whether both may be members of one list.
    pub fn is_sibling_of(&self, other: &Marker) -> bool {
        let alike = |own: &Style, theirs: &Style| {
            (own.form, own.counting, own.stem.split('.').count())
                == (theirs.form, theirs.counting, theirs.stem.split('.').count())
        };
        self.readings.iter().any(|(own, _)| other.readings.iter().any(|(theirs, _)| alike(own, theirs)))
    }

    /// Whether both have the word of one level, however they count.
    pub fn is_level_with(&self, other: &Marker) -> bool {
        self.has_word() && self.rank == other.rank
    }

    /// As `2.1` does `2`.
    pub fn extends(&self, outer: &Marker) -> bool {
        self.label.strip_prefix(outer.label).is_some_and(|rest| rest.starts_with('.'))
    }

    /// Whether both cite one clause, as `Article 3` and `ARTICLE III` do.
    pub fn cites_same(&self, other: &Marker) -> bool {
        let numeral = |marker: &Marker<'_>| {
            let counts = |style: &Style| !matches!(style.counting, Counting::Letters | Counting::Capitals);
            let plain = |style: &Style| style.stem.is_empty() && !marker.inserted;
            marker.readings.iter().find(|(style, _)| counts(style) && plain(style)).map(|(_, place)| *place)
        };
        let form = |marker: &Marker<'_>| marker.is_division().then(|| marker.readings[0].0.form);
        let same_numeral = numeral(self).is_some() && numeral(self) == numeral(other);
        let letters = |marker: &Marker<'_>| marker.label.to_lowercase().replace([' ', '\u{a0}'], "");
        form(self) == form(other) && (same_numeral || letters(self) == letters(other))
    }

    pub fn is_inserted(&self) -> bool {
        self.inserted
    }

    /// Whether it may be the number after `before` in one list, or one that was put in after that.
    pub fn follows(&self, before: &Marker) -> bool {
        let step = u32::from(!self.inserted);
        self.label != before.label
            && before.readings.iter().any(|&(style, at)| self.readings.contains(&(style, at + step)))
    }

    /// Takes a `bis` after the number into it. Both are parts of `line`.
    fn with_suffix(mut self, line: &'a str) -> Self {
        let more = inserted_len(self.rest);
        if more > 0 && self.cited.ends_with(self.label) {
            let (start, end) = (self.cited.len() - self.label.len(), self.cited.len() + more);
            (self.label, self.cited, self.rest, self.inserted) = (&line[start..end], &line[..end], &line[end..], true);
        }
        self
    }
}

fn marker<'a>(line: &'a str, label: &'a str, rest: &'a str, form: &'static str, rank: usize) -> Option<Marker<'a>> {
    // Not `""`: its address is no memory, which makes each comparison of two styles many times slower with AVX-512.
    let parts = label.rsplit_once(['.', '-']).filter(|(_, last)| last.starts_with(is_figure));
    let (stem, last) = parts.unwrap_or((&label[..0], label));
    // `Annex D1` is the first annex of D.
    let lettered = rank < BARE && stem.is_empty() && last.len() > 1 && last.as_bytes()[0].is_ascii_uppercase();
    let (stem, last) = if lettered && last.as_bytes()[1].is_ascii_digit() { last.split_at(1) } else { (stem, last) };
    if !stem.is_empty() && stem.split(['.', '-']).any(|part| places(part).is_empty()) {
        return None;
    }
    let form = if stem.is_empty() || rank < FIRST_CLAUSE_RANK { form } else { "n.n" };
    let is_ideographic = rank == BARE && last.starts_with(|c| is_digit(c) && !is_figure(c));
    let counted = |counting| if is_ideographic { Counting::Ideographs } else { counting };
    let readings: Vec<_> =
        places(last).into_iter().map(|(it, place)| (Style { form, stem, counting: counted(it) }, place)).collect();
    let inserted = last.starts_with(is_figure) && last.ends_with(|c: char| c.is_ascii_alphabetic());
    let cited = &line[..line.len() - rest.len()];
    (!readings.is_empty()).then_some(Marker {
        rank,
        label,
        cited,
        readings,
        rest,
        inserted,
        shown: None,
        is_doubtful: false,
    })
}

/// The letters, digits and inner stops that a text starts with, and the rest. Of other alphabets, one letter is a label.
fn split_label(text: &str) -> (&str, &str) {
    let mut chars = text.char_indices().peekable();
    while let Some((at, c)) = chars.next() {
        let inner = at > 0 && matches!(c, '.' | '-') && chars.peek().is_some_and(|&(_, next)| is_figure(next));
        if !(c.is_ascii_alphanumeric() || is_figure(c) || inner) {
            let numeral = text.find(|c| !is_digit(c)).unwrap_or(text.len()).max(c.len_utf8());
            return text.split_at(if at == 0 && c.is_alphabetic() { numeral } else { at });
        }
    }
    text.split_at(text.len())
}

/// The same, without the sign that makes an ordinal of digits.
fn split_numeral(text: &str) -> (&str, &str) {
    let (digits, rest) = text.split_at(text.find(|c| !is_figure(c)).unwrap_or(text.len()));
    let ends = |rest: &&str| !digits.is_empty() && !rest.starts_with(char::is_alphanumeric);
    let after_sign = ORDINALS.iter().filter_map(|sign| rest.strip_prefix(sign)).find(ends);
    after_sign.map_or_else(|| split_label(text), |rest| (digits, rest))
}

fn worded(line: &str) -> Option<Marker<'_>> {
    let letters = line.find(|c| !is_letter(c) || c.is_numeric()).unwrap_or(line.len());
    let end = letters + line[letters..].chars().next().filter(|c| matches!(c, '.' | '§')).map_or(0, char::len_utf8);
    let (rank, form) = level(&line[..end])?;
    let after_word = line[end..].trim_start();
    let after_word =
        NUMBER_SIGNS.iter().find_map(|sign| after_word.strip_prefix(sign)).map_or(after_word, str::trim_start);
    let enclosed = after_word
        .strip_prefix(OPENING_QUOTES)
        .filter(|_| rank == 0)
        .or(after_word.strip_prefix('(').filter(|_| !line[..end].is_ascii()));
    let (label, rest) = match enclosed.map(split_label) {
        Some((label, rest)) => (label, rest.strip_prefix(['"', '”', ')'])?),
        None => spelled_len(after_word).map_or_else(|| split_numeral(after_word), |len| after_word.split_at(len)),
    };
    let mut found = marker(line, label, rest, form, rank).filter(|_| !rest.starts_with(char::is_alphabetic));
    // French `Article 4-1` and Portuguese `Artigo 4.º-A` were put in after 4.
    let branch = rest.strip_prefix('-').filter(|it| matches!(split_label(it).0.as_bytes(), [b'A'..=b'Z']));
    if let Some((first, _)) = label.split_once('-').filter(|_| form == "article" && label.starts_with(is_figure)) {
        found = marker(line, first, rest, form, rank).map(|it| Marker { label, inserted: true, ..it });
    } else if let Some(branch) = branch.filter(|_| label.starts_with(is_figure)) {
        let (label, rest) = after_word.split_at(after_word.len() - branch.len() + 1);
        found = found.map(|it| Marker { label, rest, cited: &line[..line.len() - rest.len()], inserted: true, ..it });
    }
    Some(found?.with_suffix(line))
}

/// `1 §` and `1. §`, as the Nordic countries and Hungary write it.
fn signed(line: &str) -> Option<Marker<'_>> {
    let (label, rest) = split_label(line);
    let rest = rest.strip_prefix('.').unwrap_or(rest).trim_start().strip_prefix('§')?;
    let (rank, form) =
        level("§").filter(|_| label.starts_with(is_figure) && !rest.trim_start().starts_with(is_figure))?;
    marker(line, label, rest, form, rank)
}

/// `PRIMERA.-` and `FIRST:`. Otherwise "Ten." is a word.
fn ordinal(line: &str) -> Option<Marker<'_>> {
    let stop = line[..line.floor_char_boundary(LONGEST_ORDINAL)].find(['.', ':', '–'])?;
    let (label, rest) = line.split_at(line[..stop].trim_end_matches([' ', '*', '_']).len());
    let is_set_off = !label.contains(char::is_lowercase) || line[stop..].starts_with(".-");
    let (rank, form) = level("§").filter(|_| is_set_off && spelled(label).is_some())?;
    marker(line, label, rest, form, rank)
}

fn is_circled(c: char) -> bool {
    ('①'..='⑳').contains(&c)
}

fn circled(line: &str) -> Option<Marker<'_>> {
    let rest = line.strip_prefix(is_circled)?;
    marker(line, &line[..line.len() - rest.len()], rest, ")", BARE)
}

/// `第2条`, `第十二章` or `제2조`.
fn counted(line: &str) -> Option<Marker<'_>> {
    let body = line.strip_prefix(COUNTED)?.trim_start();
    let numeral = |text: &str| text.find(|c| !is_digit(c)).unwrap_or(text.len());
    let (label, after) = body.split_at(numeral(body));
    let (form, rank) = COUNTERS.into_iter().find(|(counter, _)| after.trim_start().starts_with(counter))?;
    let rest = &after.trim_start()[form.len()..];
    let mut found = marker(line, label, rest, form, rank)?;
    if let Some(branch) = rest.strip_prefix(BRANCHES).filter(|branch| numeral(branch) > 0) {
        (found.rest, found.inserted) = (&branch[numeral(branch)..], true);
        (found.label, found.cited) = (&body[..body.len() - found.rest.len()], &line[..line.len() - found.rest.len()]);
    }
    // Running text such as `第2条に定める` goes on without a break.
    (!found.rest.starts_with(char::is_alphabetic)).then_some(found)
}

fn bracketed(line: &str) -> Option<Marker<'_>> {
    let inside = line.strip_prefix(['(', '（'])?;
    let (label, rest) = inside.split_at(inside.find(|c: char| !c.is_alphanumeric())?);
    let rest = rest.strip_prefix([')', '）']).filter(|rest| !rest.starts_with([',', ';', '(', ')', '-']))?;
    let is_label = (label.len() <= 3 || label.parse::<u32>().is_err()) && spelled(label).is_none();
    marker(line, label, rest, ")", BARE).filter(|_| is_label)
}

/// `8.1Force Majeure`, `1.1"Fees" means` and `a.Orders`, where the tab was lost. A unit, as in `2.4GHz`, is no word.
fn fused(line: &str) -> Option<Marker<'_>> {
    if let [b'a'..=b'z', b'.', b'A'..=b'Z' | b'a'..=b'z', b'a'..=b'z', b'a'..=b'z', ..] = line.as_bytes() {
        return marker(line, &line[..1], &line[1..], ".", BARE);
    }
    let (label, rest) = line.split_at(line.find(|c: char| !c.is_ascii_digit() && c != '.')?);
    let is_word = matches!(rest.as_bytes(), [b'A'..=b'Z', b'a'..=b'z', b'a'..=b'z', ..]);
    let is_term = rest.strip_prefix(OPENING_QUOTES).is_some_and(|term| term.starts_with(char::is_uppercase));
    let is_number = label.contains('.') && label.split('.').all(|part| !part.is_empty());
    if is_number && (is_word || is_term) { marker(line, label, rest, ".", BARE) } else { None }
}

fn bare(line: &str, loose: bool) -> Option<Marker<'_>> {
    let (label, rest) = split_numeral(line);
    let digits = label.starts_with(is_figure);
    // In `4bis` the label has taken the suffix.
    let (label, rest) = match label.find(|c: char| c.is_ascii_lowercase()).filter(|_| digits) {
        Some(at) if inserted_len(&line[at..]) > 0 => line.split_at(at),
        _ => (label, rest),
    };
    let after = rest[if digits { inserted_len(rest) } else { 0 }..].trim_start_matches(EMPHASIS);
    let after = after.strip_prefix('\\').unwrap_or(after);
    let form = if after.starts_with([')', '）']) { ")" } else { "." };
    let stopped = after.strip_prefix(".-").or_else(|| {
        after.strip_prefix(STOPS).filter(|_| !after.starts_with(':') || digits && super::line::is_caption(&after[1..]))
    });
    let next = stopped.unwrap_or(after).trim_start_matches(EMPHASIS);
    // Word processors lose the tab after a number, and some scripts have no spaces. `U.S.` and `e.g.` are no numbers.
    let is_foreign = !label.is_ascii() && after.starts_with(['、', '．', '）']);
    let tight = (digits || is_foreign)
        && stopped.is_some()
        && next.starts_with(|c: char| c.is_alphabetic() && !c.is_lowercase());
    let ends = tight || next.chars().next().is_none_or(char::is_whitespace);
    let dashed = || {
        next.trim_start()
            .strip_prefix(['-', '–', '—'])
            .is_some_and(|it| it.trim_start().starts_with(char::is_uppercase))
    };
    let captioned = || super::line::is_caption(next) || next.starts_with(['\t', '\u{3000}']) || dashed();
    let marked = stopped.is_some() || digits && (loose || label.contains('.') || captioned());
    let label = label.strip_suffix(".0").unwrap_or(label);
    let is_label = ends && marked && !label.contains('-') && (digits || spelled(label).is_none());
    let found = is_label.then(|| marker(line, label, rest, form, BARE))??;
    Some(if digits { found.with_suffix(line) } else { found })
}
