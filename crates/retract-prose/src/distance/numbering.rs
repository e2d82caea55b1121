//! Clause and list numbers that a revert leaves doubled or out of sequence.

use std::ops::{Deref, Range};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Numerals, Scene, Window, shifted, without};
use crate::numbers::{clause_number, is_numeral};
use crate::outline::is_digit;
use crate::words::{is_letter, is_line_end};

/// A numbered line is told from others by this many characters after its number.
const TITLE: usize = 24;

/// The number of a line.
#[derive(Clone, Debug)]
pub(super) struct Number {
    pub range: Range<usize>,
    /// The word before it in lower case, if any.
    pub label: String,
    /// As it is cited: `2.1`, or `(a)`.
    pub name: String,
    title: String,
}

/// Whether a text could be or hold a clause number, or decide whether a line has one.
pub(super) fn may_number(text: &str) -> bool {
    let is_short_numeral = |word: &str| {
        let mut chars = [' '; 7];
        if word.len() > 2 && !matches!(word.as_bytes()[0].to_ascii_lowercase(), b'0'..=b'9' | b'i' | b'v' | b'x' | b'l')
        {
            return false;
        }
        chars.iter_mut().zip(word.chars()).for_each(|(slot, c)| *slot = c);
        word.len() <= chars.len() && is_numeral(&chars[..word.len()])
    };
    text.contains(|c: char| is_line_end(c) || !c.is_ascii() && is_digit(c))
        || text.split(|c| !is_letter(c)).any(is_short_numeral)
}

/// The numbers of the lines that start in a text, which stands at `start`.
pub(super) fn numbers(text: &[char], start: usize) -> Vec<Number> {
    let mut end = start;
    let lines = text.split_inclusive(|&c| is_line_end(c)).filter_map(|line| {
        let at = end;
        end += line.len();
        let number = clause_number(line).filter(|_| at > start || start == 0)?;
        let written = String::from_iter(&line[number.clone()]);
        let name = match written.strip_suffix(')') {
            Some(open) => format!("({})", open.trim_start_matches('(')),
            None => written.trim_end_matches('.').to_owned(),
        };
        let label = line[..number.start].iter().filter(|&&c| is_letter(c)).map(char::to_ascii_lowercase).collect();
        let title = line[number.end..].iter().take_while(|&&c| !is_line_end(c)).take(TITLE).collect();
        Some(Number { range: shifted(&number, at), label, name, title })
    });
    lines.collect()
}

/// What some hunks did to clause numbers.
#[derive(Default)]
pub(super) struct Changes {
    pub any: bool,
    /// The numbers that their lines no longer have, each with the range of its hunk.
    pub gone: Vec<Number>,
}

pub(super) fn changes(windows: &[Window]) -> Changes {
    let (mut gone, mut come) = (Vec::new(), FxHashSet::default());
    for window in windows.iter().filter(|window| may_start_line(window)) {
        let (mut before, mut now) = (numbers(&window.before, window.start), numbers(&window.now, window.start));
        // Lines that are the same drop out first, so that a number is not taken for that of its neighbour.
        cancel(&mut before, &mut now, |number| (number.name.clone(), number.title.clone()));
        // A line that has another number now has lost its own, also if a line that came has taken that.
        let titles: FxHashSet<String> = now.iter().map(|number| number.title.clone()).collect();
        let is_renumbered = |number: &mut Number| number.title.contains(is_letter) && titles.contains(&number.title);
        let renumbered: Vec<Number> = before.extract_if(.., is_renumbered).collect();
        cancel(&mut before, &mut now, |number| (number.name.clone(), String::new()));
        before.extend(renumbered);
        gone.extend(before.into_iter().map(|number| Number { range: window.hunk.range.clone(), ..number }));
        come.extend(now.into_iter().map(|number| (number.name, number.title)));
    }
    let any = !gone.is_empty() || !come.is_empty();
    // A line that was only moved has its number still.
    gone.retain(|number| !come.contains(&(number.name.clone(), number.title.clone())));
    Changes { any, gone }
}

/// Whether a hunk holds a line end, or has no more before it on its line than a label and a number.
fn may_start_line(Window { hunk, start, now, .. }: &Window) -> bool {
    let lead = now[..hunk.range.start - start].rsplit(|&c| is_line_end(c)).next().unwrap_or_default();
    let mut words = lead.split(|c| c.is_whitespace()).filter(|word| word.iter().any(|&c| is_letter(c)));
    words.nth(2).is_none() || hunk.now.contains(is_line_end) || hunk.before.contains(is_line_end)
}

/// Takes out of both lists as many numbers of each key as they have in common.
fn cancel(a: &mut Vec<Number>, b: &mut Vec<Number>, key: fn(&Number) -> (String, String)) {
    let mut surplus: FxHashMap<_, i32> = FxHashMap::default();
    for (list, sign) in [(&*a, 1), (&*b, -1)] {
        list.iter().for_each(|number| *surplus.entry(key(number)).or_default() += sign);
    }
    for (list, sign) in [(a, 1), (b, -1)] {
        list.retain(|number| {
            surplus.get_mut(&key(number)).filter(|left| **left * sign > 0).map(|left| *left -= sign).is_some()
        });
    }
}

/// A flaw is the revert's only if the line had none before it, and none without others' edits.
pub(super) fn find<'h>(scene: &Scene, own: &Numerals, theirs: &impl Deref<Target = Numerals<'h>>) -> Vec<Range<usize>> {
    if !own.changes.any || !theirs.changes.any {
        return Vec::new();
    }
    let text = &scene.whole().1;
    let mut found = flaws(text);
    if !found.is_empty() {
        let before: FxHashSet<_> = flaws(&without(text, 0, scene.revert)).into_iter().map(|flaw| flaw.title).collect();
        let original = flaws(&without(text, 0, scene.others())).into_iter().map(|flaw| (flaw.name, flaw.title));
        let original: FxHashSet<_> = original.collect();
        found.retain(|flaw| {
            !before.contains(&flaw.title) && !original.contains(&(flaw.name.clone(), flaw.title.clone()))
        });
    }
    found.into_iter().map(|flaw| flaw.range).collect()
}

/// The numbers that neither start a sequence nor follow the last of their own.
fn flaws(text: &[char]) -> Vec<Number> {
    // For each sequence, the part before the last dot of its latest number, and that number's place in it.
    let mut latest: FxHashMap<Sequence, (String, u32)> = FxHashMap::default();
    let (mut flaws, mut previous, mut by_depth) = (Vec::new(), None, Vec::<String>::new());
    for number in numbers(text, 0) {
        let bare = number.name.trim_matches(['(', ')']);
        let (stem, last) = bare.rsplit_once('.').unwrap_or(("", bare));
        let (depth, bracketed) = (bare.matches('.').count(), bare.len() < number.name.len());
        let sequence = |counting| (number.label.clone(), bracketed, depth, counting);
        let readings = readings(last);
        let follows = |&&(counting, place): &&(char, u32)| {
            latest.get(&sequence(counting)).is_some_and(|last| last.0 == stem && last.1 + 1 == place)
        };
        let starts =
            |&&(counting, place): &&(char, u32)| place <= 1 && previous != Some((sequence(counting), bare.to_owned()));
        let fitting = readings.iter().find(follows).or_else(|| readings.iter().find(starts));
        let Some(&(counting, place)) = fitting.or(readings.first()) else { continue };
        let mut fits = fitting.is_some();
        if counting == '1' && !bracketed {
            fits &= depth == 0 || by_depth.get(depth - 1).is_none_or(|parent| parent.is_empty() || parent == stem);
            by_depth.resize(depth, String::new());
            by_depth.push(bare.to_owned());
        }
        latest.insert(sequence(counting), (stem.to_owned(), place));
        previous = Some((sequence(counting), bare.to_owned()));
        flaws.extend((!fits).then_some(number));
    }
    flaws
}

/// A label, whether there are brackets, the number of dots, and the first numeral of the way of counting.
type Sequence = (String, bool, usize, char);

/// The ways of counting that a numeral could belong to, the likeliest first, each with its place. `12A` has none.
fn readings(numeral: &str) -> Vec<(char, u32)> {
    if let Ok(place) = numeral.parse::<u16>() {
        return vec![('1', place.into())];
    }
    let lower = numeral.to_ascii_lowercase();
    let case = |first: char| if lower == numeral { first } else { first.to_ascii_uppercase() };
    let worth =
        |c| [('i', 1), ('v', 5), ('x', 10), ('l', 50)].into_iter().find(|digit| digit.0 == c).map(|digit| digit.1);
    let roman = lower.chars().map(worth).collect::<Option<Vec<i32>>>().map(|digits| {
        let signed = |(at, &digit): (usize, &i32)| if digits.get(at + 1) > Some(&digit) { -digit } else { digit };
        (case('i'), digits.iter().enumerate().map(signed).sum::<i32>().unsigned_abs())
    });
    let first = lower.bytes().next().filter(|&first| first.is_ascii_lowercase() && lower.bytes().all(|c| c == first));
    let letter = first.map(|first| (case('a'), 26 * (lower.len() as u32 - 1) + u32::from(first - b'a') + 1));
    roman.into_iter().chain(letter).collect()
}
