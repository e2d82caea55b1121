//! A day of the month at a line's start looks like a clause's number: `1. Juli`, `3 March 2031`, `3.3.2031`.

use std::sync::LazyLock;

use rustc_hash::{FxHashMap, FxHashSet};

use super::line::Line;
use super::marker::Marker;
use crate::{is_letter, title_key};

/// As they stand in a date, without accents, in the languages that write a stop after the day or a capital on the month.
const MONTHS: &str = "january february march june july october december jan feb mar apr jun jul aug sep sept oct nov dec \
    januar janner februar feber marz maerz mrz april mai juni juli august september oktober okt november dezember dez \
    mars marts maj desember agust juuni juuli jaanuar veebruar aprill oktoober detsember marec junij julij avgust \
    januara februara marca marta aprila maja juna jula augusta avgusta septembra oktobra novembra decembra junija julija \
    tammikuuta helmikuuta maaliskuuta huhtikuuta toukokuuta kesakuuta heinakuuta elokuuta syyskuuta lokakuuta \
    marraskuuta joulukuuta ledna unora brezna dubna kvetna cervna cervence srpna zari rijna listopadu prosince \
    sijecnja veljace ozujka travnja svibnja lipnja srpnja kolovoza rujna listopada studenoga studenog prosinca \
    janvaris februaris aprilis maijs junijs julijs augusts septembris oktobris novembris decembris";
/// These also begin a party's name.
const FIRST_NAMES: [&str; 10] = ["jan", "mar", "april", "mai", "maj", "maja", "marta", "june", "august", "augusta"];

static KNOWN: LazyLock<FxHashSet<&str>> = LazyLock::new(|| MONTHS.split(' ').collect());

pub(super) fn first_word(text: &str) -> (&str, &str) {
    let text = text.trim_start_matches(|c: char| c.is_whitespace() || "\\.*_".contains(c));
    text.split_at(text.find(|c| !is_letter(c)).unwrap_or(text.len()))
}

fn is_year(word: &str) -> bool {
    word.len() == 4 && matches!(word.parse(), Ok(1900..2200))
}

/// How much the words after a number make it look like a day.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Look {
    Number,
    /// `1. August Miller`
    Name,
    /// `3. December invoices`
    Title,
    /// `1. Juli:`
    Month,
    /// `3 March 2031`
    Date,
}

fn look(marker: &Marker) -> Look {
    if !matches!(marker.label.parse(), Ok(1..=31)) {
        return Look::Number;
    }
    let (month, rest) = first_word(marker.rest);
    let (month, (next, after)) = (title_key(month), first_word(rest));
    let goes_on = |text: &str| text.trim_start().starts_with(char::is_alphabetic);
    let is_compound = rest.strip_prefix('-').is_some_and(|rest| rest.starts_with(char::is_lowercase));
    match month.parse::<u32>() {
        Ok(..=12) if rest.starts_with('.') && is_year(next) => Look::Date,
        Ok(_) => Look::Number,
        _ if month == "may" && next.starts_with(char::is_alphabetic) => Look::Number,
        _ if is_compound || (month != "may" && !KNOWN.contains(&month[..])) => Look::Number,
        _ if is_year(next) && !goes_on(after) => Look::Date,
        _ if FIRST_NAMES.contains(&&month[..]) && rest.trim_start().starts_with(char::is_uppercase) => Look::Name,
        _ if is_year(next) || goes_on(rest) => Look::Title,
        _ => Look::Month,
    }
}

/// As in `1. Quartal 2031`, where the number counts the word after it.
pub(super) fn names_period(marker: &Marker) -> bool {
    is_year(first_word(first_word(marker.rest).1).0)
}

/// A numbered line, among those whose numbers are of one kind.
struct Entry {
    line: usize,
    place: u32,
    look: Look,
}

/// Takes the numbers from the lines that begin with a date.
pub(super) fn without_dates(lines: &mut [Line]) {
    let mut kinds = FxHashMap::<_, Vec<Entry>>::default();
    for (index, line) in lines.iter_mut().enumerate() {
        line.marker.take_if(|it| matches!(Vec::from_iter(it.label.split('.'))[..], [_, _, year] if is_year(year)));
        let Some(marker) = line.marker.as_deref().filter(|it| !it.has_word()) else { continue };
        if let Some((kind, place)) = marker.counts().next() {
            kinds.entry(kind).or_default().push(Entry { line: index, place, look: look(marker) });
        }
    }
    for entries in kinds.values() {
        let rows = Vec::from_iter(entries.chunk_by(|a, b| (a.look == Look::Number) == (b.look == Look::Number)));
        for (index, row) in rows.iter().enumerate().filter(|(_, row)| row.iter().any(|it| it.look > Look::Name)) {
            let beside = |index: usize| rows.get(index).copied().unwrap_or_default();
            dates_in(row, beside(index.wrapping_sub(1)), beside(index + 1))
                .iter()
                .for_each(|it| lines[it.line].marker = None);
        }
    }
}

/// The dates in a row of lines that look like some. The others fill a gap in the list around them, as `2. March Payment`
/// does between 1 and 3, or carry it on.
fn dates_in<'a>(mut row: &'a [Entry], above: &[Entry], below: &[Entry]) -> &'a [Entry] {
    let near = above[above.len().saturating_sub(2)..].iter().chain(below.iter().take(2));
    let is_in_ones = Vec::from_iter(near).windows(2).any(|pair| pair.iter().all(|it| it.place == 1));
    if is_in_ones && matches!(row, [Entry { place: 1, look: Look::Title, .. }]) {
        return &[];
    }
    let (mut last, mut next) = (above.last().map(|it| it.place), below.first().map(|it| it.place));
    while let [rest @ .., one] = row
        && (next == Some(one.place + 1) && last != Some(one.place))
    {
        (row, next) = (rest, Some(one.place));
    }
    if matches!(row, [Entry { place: 1, .. }, Entry { place: 2, .. }, ..]) {
        last = last.or(Some(0));
    }
    while let [one, rest @ ..] = row
        && (one.look <= Look::Title && last == Some(one.place - 1) && next != Some(one.place))
    {
        (row, last) = (rest, Some(one.place));
    }
    row
}
