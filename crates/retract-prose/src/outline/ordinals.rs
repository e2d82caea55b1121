//! Many languages write "first" as `1.`, so `1. Etage links` above `1. Etage rechts` is no list, although Markdown takes it for one.

use super::dates::{first_word, names_period};
use super::marker::Marker;
use crate::title_key;

/// What contracts count so, without accents: floors, periods, instalments, instances, ranks and editions. None is an English word.
const COUNTED: &str = "etage etasje stockwerk obergeschoss untergeschoss og ug dg sal kerros krs patro podlazi np pietro emelet \
    nadstropje korrus stavs quartal kvartal kvartaal ctvrtleti vierteljahr halbjahr halvar pololeti jahr monat woche \
    lehrjahr ausbildungsjahr mietjahr vertragsjahr geschaftsjahr werktag feiertag weihnachtsfeiertag weihnachtstag \
    teilzahlung abschlag abschlagszahlung kaufpreisrate splatka mahnung instanz instans rang klasse platz stufe \
    bauabschnitt nachtrag auflage vorsitzender vorsitzende";
/// These begin sentences. An ordinal has a noun after it.
const OPENERS: &str = "the a an each any all no if der die das den dem des ein eine einer kein keine bei im in fur alle jede jeder es \
    le la les el los las il lo de het en et det";
/// English writes no ordinal with a stop.
const ENGLISH: &str = "the of and or to shall will must may is are with by";

/// What the number on every item of a list means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Meaning {
    Item,
    /// Only the writer knows.
    Either,
    Ordinal,
}

fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

pub(super) fn meaning(items: &[&Marker]) -> Meaning {
    let nouns = Vec::from_iter(items.iter().map(|it| title_key(first_word(it.rest).0)));
    let is_english = |item: &&Marker| item.rest.split_whitespace().any(|word| is_among(ENGLISH, word));
    let may_count = items.iter().all(|it| it.label == "1" && it.rest.starts_with('.')) && !items.iter().any(is_english);
    let is_counted = |noun: &String| may_count && is_among(COUNTED, noun);
    let is_one_noun = nouns.iter().all(|it| *it == nouns[0]) && !nouns[0].is_empty() && !is_among(OPENERS, &nouns[0]);
    if items.iter().zip(&nouns).all(|(item, noun)| names_period(item) || is_counted(noun)) {
        Meaning::Ordinal
    } else if nouns.iter().any(is_counted)
        || may_count && is_one_noun && !items.iter().all(|it| it.rest.trim_end().ends_with(['.', ';']))
    {
        Meaning::Either
    } else {
        Meaning::Item
    }
}
