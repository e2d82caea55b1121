//! Finds a stretch's objects again in its new text, where each is U+FFFC or the words that it shows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::OBJECT;
use crate::compare::hunks;
use crate::distance::references::LINKS;
use crate::outline::is_citing;
use crate::renumber::texts_named;
use crate::{has_whole_ends, sentences};

/// How many characters on each side tell one place from another, and how many must agree for an object to be in its place.
const CONTEXT: usize = 40;
const LEAST_AGREEMENT: usize = 4;
/// In bytes, how much of its sentence on each side.
const SENTENCE_REACH: usize = 600;
/// What a contract calls itself.
const OWN_NAMES: [&str; 3] = ["Agreement", "Contract", "Terms"];
/// How many places are weighed for all objects together.
const PATIENCE: usize = 400_000;

/// The last plane is for private use. Each object gets a character of it, so that a comparison can tell them apart.
const NAMES: std::ops::Range<u32> = 0x10_0000..0x10_fffe;

fn name(index: usize) -> char {
    char::from_u32(NAMES.start + (index % NAMES.len()) as u32).expect("it is no surrogate")
}

/// Which of so many objects a character names.
pub fn named(c: char, count: usize) -> Option<usize> {
    (c as u32).checked_sub(NAMES.start).map(|index| index as usize).filter(|&index| index < count)
}

/// Whether a number between two new texts is the one that stood between two old ones: it has one of the same words beside it,
/// or cites a clause.
fn means_the_same(old: [&str; 2], new: [&str; 2]) -> bool {
    /// The nearest first.
    fn beside([before, after]: [&str; 2]) -> [Vec<&str>; 2] {
        let (is_gap, is_word) = (|c: char| !c.is_alphanumeric() && c != '§', |word: &&str| !word.is_empty());
        let before = &before[before.floor_char_boundary(before.len().saturating_sub(2 * CONTEXT))..];
        let after = &after[..after.floor_char_boundary(CONTEXT)];
        [before.rsplit(is_gap).filter(is_word).collect(), after.split(is_gap).filter(is_word).take(3).collect()]
    }
    let [old, new] = [old, new].map(beside);
    let is_same = |side: usize| !old[side].is_empty() && old[side].first() == new[side].first();
    let is_listed = |word: &&&str| LINKS.contains(word) || word.starts_with(char::is_numeric);
    let cites = new[0].iter().find(|word| !is_listed(word)).is_some_and(|word| is_citing(word));
    is_same(0) || is_same(1) || old.iter().all(Vec::is_empty) || cites
}

/// Whether the words of an object, between two new texts, cite a text that the two old ones around it did not name.
fn cites_another_text(old: [&str; 2], shown: &str, new: [&str; 2]) -> bool {
    let [(old, old_at), (new, new_at)] = [old, new].map(|[before, after]| {
        let before = &before[before.floor_char_boundary(before.len().saturating_sub(2 * CONTEXT))..];
        let mut near = Vec::from_iter(before.chars().chain(shown.chars()));
        let at = near.iter().rposition(|c| c.is_alphanumeric()).unwrap_or(0);
        near.extend(after.chars().take(2 * CONTEXT).take_while(|&c| c != '\n'));
        (near, at)
    });
    let is_own = |name: &[&[char]]| {
        let name = Vec::from_iter(name.iter().map(|word| String::from_iter(*word))).join(" ");
        OWN_NAMES.contains(&&name[..]) || !name.is_empty() && String::from_iter(&old).contains(&format!("his {name}"))
    };
    old != new
        && (texts_named(&old, old_at).into_iter().zip(texts_named(&new, new_at)))
            .any(|(old, new)| new != old && new.is_some_and(|name| !is_own(&name)))
}

/// What stands beside some bytes in their line, near by and further.
fn settings(text: &str, at: usize, len: usize) -> [[&str; 2]; 2] {
    [CONTEXT / 2, 5 * CONTEXT].map(|reach| {
        let before = &text[text.ceil_char_boundary(at.saturating_sub(reach))..at];
        let after = &text[at + len..text.floor_char_boundary(at + len + reach)];
        [before.rsplit('\n').next().unwrap_or(before), after.split('\n').next().unwrap_or(after)]
    })
}

/// A text with the byte at which each of its sentences starts.
struct Sentences<'a>(&'a str, Vec<usize>);

impl<'a> Sentences<'a> {
    fn new(text: &'a str) -> Self {
        let (bytes, chars): (Vec<_>, Vec<_>) = text.char_indices().unzip();
        Self(text, sentences(&chars).map(|it| bytes[it.start]).collect())
    }

    /// What stands before and after some bytes in their sentence.
    fn around(&self, at: usize, len: usize) -> [&'a str; 2] {
        let Self(text, starts) = self;
        let start = starts[..starts.partition_point(|&it| it <= at)].last().map_or(0, |&it| it);
        let end = starts.get(starts.partition_point(|&it| it < at + len)).map_or(text.len(), |&it| it);
        let [start, end] = [start.max(at.saturating_sub(SENTENCE_REACH)), end.min(at + len + SENTENCE_REACH)];
        [&text[text.ceil_char_boundary(start)..at], text[at + len..text.floor_char_boundary(end)].trim_end()]
    }
}

/// How many characters are the same on each side of two places.
fn agreement(old: [&str; 2], new: [&str; 2], most: usize) -> [usize; 2] {
    let same = |(a, b): &(char, char)| a == b;
    [
        old[0].chars().rev().zip(new[0].chars().rev()).take(most).take_while(same).count(),
        old[1].chars().zip(new[1].chars()).take(most).take_while(same).count(),
    ]
}

/// Whether most of the words around two places are the same.
fn share_words(old: [&str; 2], new: [&str; 2]) -> bool {
    let [old, new] = [old, new].map(|it| FxHashSet::from_iter(it.into_iter().flat_map(str::split_whitespace)));
    3 * old.intersection(&new).count() >= 2 * old.len().max(new.len()).saturating_sub(1)
}

/// Both texts with a name in the place of each object. `shown` is what those of `old` show.
pub fn with_names(old: &str, shown: &[&str], new: &str) -> [String; 2] {
    let (as_signs, sign) = (new.contains(OBJECT), OBJECT.to_string());
    let forms = Vec::from_iter(shown.iter().map(|&shown| if as_signs { &sign } else { shown }));
    // The old text as the writer had it, and where each object is in that.
    let (mut seen, mut named_old, mut places) = (String::new(), String::new(), Vec::new());
    for (index, words) in old.split(OBJECT).enumerate() {
        seen.push_str(words);
        places.push(seen.len());
        seen.extend(forms.get(index).copied());
        named_old.extend(words.chars().chain((index < shown.len()).then(|| name(index))));
    }
    if forms.iter().all(|form| form.trim().is_empty()) {
        return [named_old, new.to_owned()];
    }
    let (sentences, hunks) = ([Sentences::new(&seen), Sentences::new(new)], hunks(&seen, new));
    // Where a comparison of words leaves a byte.
    let follow = |at: usize| match hunks[..hunks.partition_point(|it| it.old.start <= at)].last() {
        Some(last) => at.checked_sub(last.old.end).map(|by| last.new.end + by),
        None => Some(at),
    };
    let (mut found, mut candidates) = (BTreeMap::<&str, Vec<usize>>::new(), Vec::new());
    let mut typed = BTreeMap::<&str, FxHashSet<[&str; 2]>>::new();
    for (index, &form) in forms.iter().enumerate().filter(|(_, form)| !form.trim().is_empty()) {
        let is_whole = |at: &usize| as_signs || has_whole_ends(new, &(*at..at + form.len())) == [true; 2];
        let all = found.entry(form).or_insert_with(|| new.match_indices(form).map(|(at, _)| at).collect());
        let (reach, own) = ((PATIENCE / forms.len()).max(8), places[index]);
        let typed = typed.entry(form).or_insert_with(|| {
            let is_object = |at: usize| {
                let index = places.partition_point(|&place| place <= at).checked_sub(1);
                index.is_some_and(|last| {
                    (0..=last).rev().take_while(|&it| places[it] == at).any(|it| forms.get(it) == Some(&form))
                })
            };
            let own = seen.match_indices(form).filter(|(at, _)| !is_object(*at));
            // A setting that has become more common may now be the object's too.
            let mut growth = BTreeMap::<_, isize>::new();
            for (text, sign) in [(&seen[..], -1), (new, 1)] {
                let all = text.match_indices(form).flat_map(|(at, _)| settings(text, at, form.len()));
                all.for_each(|setting| *growth.entry(setting).or_default() += sign);
            }
            own.flat_map(|(at, _)| settings(&seen, at, form.len())).filter(|it| growth[it] <= 0).collect()
        });
        // The same words were typed elsewhere, and do not become this object because it has gone from its own place.
        let own_settings = settings(&seen, own, form.len());
        let was_typed = |at: usize| {
            settings(new, at, form.len()).iter().zip(&own_settings).any(|(now, own)| now != own && typed.contains(now))
        };
        let (followed, sentence) = (follow(own), sentences[0].around(own, form.len()));
        let likely = all.partition_point(|&at| followed.map_or(at * seen.len() < own * new.len(), |it| at < it));
        for at in all.iter().skip(likely.saturating_sub(reach / 2)).take(reach) {
            let (before, after) = (&new[..*at], &new[at + form.len()..]);
            let [left, right] = agreement([&seen[..own], &seen[own + form.len()..]], [before, after], CONTEXT);
            let is_in_place = left + right >= LEAST_AGREEMENT.min(seen.len() - form.len());
            let is_as_it_was = (left > 0 || own + at == 0) && (right > 0 || after.is_empty());
            let is_number = form.chars().all(|c| c.is_numeric() || c == '.');
            if (!is_number || means_the_same([&seen[..own], &seen[own + form.len()..]], [before, after]))
                && (is_as_it_was && is_in_place && !after.starts_with('.') || is_whole(at))
                && !was_typed(*at)
            {
                // An object goes with its sentence, whatever has become of the sentences beside that.
                let (now, has_stayed) = (sentences[1].around(*at, form.len()), followed == Some(*at));
                let is_same = now == sentence;
                let is_sure = has_stayed && (is_same || share_words(sentence, now));
                let within: usize = agreement(sentence, now, CONTEXT).iter().sum();
                candidates.push((Reverse((is_same, is_sure, within, left + right, has_stayed)), index, *at));
            }
        }
    }
    candidates.sort_unstable();
    let (mut taken, mut is_placed) = (BTreeMap::<usize, usize>::new(), vec![false; shown.len()]);
    for (_, index, at) in candidates {
        let last = taken.range(..at + forms[index].len()).next_back();
        let [old, new] =
            [(&seen[..], places[index]), (new, at)].map(|(it, at)| [&it[..at], &it[at + forms[index].len()..]]);
        if !is_placed[index]
            && last.is_none_or(|(start, &other)| start + forms[other].len() <= at)
            && (as_signs || !cites_another_text(old, forms[index], new))
        {
            taken.insert(at, index);
            is_placed[index] = true;
        }
    }
    let (mut named_new, mut done) = (String::new(), 0);
    for (at, index) in taken {
        named_new.push_str(&new[std::mem::replace(&mut done, at + forms[index].len())..at]);
        named_new.push(name(index));
    }
    [named_old, named_new + &new[done..]]
}
