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

fn first_word(text: &str) -> (&str, &str) {
    let text = text.trim_start_matches(|c: char| c.is_whitespace() || "\\.*_".contains(c));
    text.split_at(text.find(|c| !is_letter(c)).unwrap_or(text.len()))
}

fn is_year(word: &str) -> bool {
    word.len() == 4 && matches!(word.parse(), Ok(1900..2200))
}

/// The day, if a month follows it.
fn day(marker: &Marker) -> Option<u32> {
    let day = marker.label.parse().ok().filter(|day| (1..=31).contains(day) && !marker.has_word())?;
    let (month, rest) = first_word(marker.rest);
    let (month, next) = (title_key(month), first_word(rest).0);
    let is_month = match month.parse::<u32>() {
        Ok(month) => month <= 12 && rest.starts_with('.') && is_year(next),
        Err(_) if month == "may" => !next.starts_with(char::is_alphabetic),
        Err(_) => {
            let is_name = FIRST_NAMES.contains(&&month[..]) && rest.trim_start().starts_with(char::is_uppercase);
            KNOWN.contains(&month[..]) && !is_name
        }
    };
    is_month.then_some(day)
}

/// As in `1. Quartal 2031`, where the number counts the word after it.
pub(super) fn names_period(marker: &Marker) -> bool {
    is_year(first_word(first_word(marker.rest).1).0)
}

/// Takes the numbers from the lines that begin with a date. One keeps it if the list that goes on below has no other
/// member with that number, as for `2. March Payment` between 1 and 3.
pub(super) fn without_dates(lines: &mut [Line]) {
    let (mut above, mut dates) = (FxHashMap::default(), FxHashMap::default());
    let place = |marker: &Marker| marker.counts().next().filter(|_| !marker.has_word());
    for (index, line) in lines.iter_mut().enumerate() {
        line.marker.take_if(|it| matches!(Vec::from_iter(it.label.split('.'))[..], [_, _, year] if is_year(year)));
        let Some((marker, (kind, place))) = line.marker.as_deref().and_then(|it| Some((it, place(it)?))) else {
            continue;
        };
        match day(marker) {
            Some(day) => _ = dates.insert(index, above.get(&kind) == Some(&day)),
            None => _ = above.insert(kind, place),
        }
    }
    let mut below = FxHashMap::default();
    for (index, line) in lines.iter_mut().enumerate().rev().take_while(|_| !dates.is_empty()) {
        let Some((kind, place)) = line.marker.as_deref().and_then(place) else { continue };
        if dates.get(&index).is_some_and(|&is_taken| is_taken || below.get(&kind) != Some(&(place + 1))) {
            line.marker = None;
        } else {
            below.insert(kind, place);
        }
    }
}
