//! Finds lines that may have been moved over each other, although the redline shows each as changed in its place.
//!
//! The sign is a line that reads more like what another line has lost than like its own earlier self, or two lines that
//! are like none. That only raises a question, and never decides what is taken back.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use retract_prose::{around_number, is_line_end};
use retract_text::Passage;

use super::LONGEST_PHRASE;
use crate::views::Text;

/// How far a line is read beyond its passages.
const CONTEXT: usize = 400;
/// If more words than this would have to be compared, the reviewer is asked instead.
const MOST_COMPARED: usize = 50_000_000;

/// The hashes of a line's words, in order of size.
type Words = Vec<u64>;

/// Passages that share lines, with those lines before and after the run.
struct Changed {
    passages: Range<usize>,
    old: Vec<Words>,
    new: Vec<Words>,
}

/// The indexes of the passages that may have given a line to the `selected` ones or taken one from them, in order.
pub fn of(text: &Text, passages: &[Passage], selected: &[usize]) -> Vec<usize> {
    if selected.len() == passages.len() {
        return Vec::new();
    }
    let is_selected = |it: &Changed| it.passages.clone().any(|index| selected.binary_search(&index).is_ok());
    let (inside, outside): (Vec<_>, Vec<_>) = changed_lines(text, passages).partition(is_selected);
    let mut budget = MOST_COMPARED;
    let is_rewritten = inside.iter().any(|own| own.is_rewritten(&mut budget));
    let mut is_related = |other: &Changed| {
        (is_rewritten && other.is_rewritten(&mut budget))
            || inside.iter().any(|own| own.has_line_of(other, &mut budget) || other.has_line_of(own, &mut budget))
    };
    outside.into_iter().filter(|it| is_related(it)).flat_map(|it| it.passages).collect()
}

fn changed_lines<'a>(text: &'a Text, passages: &'a [Passage]) -> impl Iterator<Item = Changed> + 'a {
    let extent =
        |index: usize| passages[index].at.chars as usize..(passages[index].at + passages[index].len).chars as usize;
    let between =
        move |left: usize, right: usize| text.slice(extent(left).end.min(extent(right).start)..extent(right).start);
    let mut rest =
        (0..passages.len()).filter(|&it| !passages[it].reverted && passages[it].moved_from.is_none()).peekable();
    std::iter::from_fn(move || {
        let mut group = vec![rest.next()?];
        while let Some(next) = rest.next_if(|&next| !between(group[group.len() - 1], next).contains(is_line_end)) {
            group.push(next);
        }
        let (first, last) = (group[0], group[group.len() - 1]);
        let (start, end) = (extent(first).start, extent(last).end);
        let (before, after) = (text.slice(start.saturating_sub(CONTEXT)..start), text.slice(end..end + CONTEXT));
        let lines = |side: fn(&Passage) -> &str| {
            let mut all = before.rsplit(is_line_end).next().unwrap_or_default().to_owned() + side(&passages[first]);
            group.windows(2).for_each(|pair| all.extend([&between(pair[0], pair[1])[..], side(&passages[pair[1]])]));
            all.extend(after.split(is_line_end).next());
            Vec::from_iter(all.split(is_line_end).map(words).filter(|words| !words.is_empty()))
        };
        Some(Changed { passages: first..last + 1, old: lines(|it| &it.original), new: lines(|it| &it.written) })
    })
}

fn words(line: &str) -> Words {
    let (before, after) = around_number(line.trim());
    let all = after.unwrap_or(before).split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    let mut hashes = Words::from_iter(all.map(|word| BuildHasherDefault::<DefaultHasher>::new().hash_one(word)));
    hashes.sort_unstable();
    hashes
}

/// How many words only one of two lines has.
fn distance(mut one: &[u64], mut other: &[u64]) -> usize {
    let mut apart = 0;
    while let ([a, ..], [b, ..]) = (one, other) {
        apart += usize::from(a != b);
        (one, other) = (&one[usize::from(a <= b)..], &other[usize::from(b <= a)..]);
    }
    apart + one.len() + other.len()
}

/// The same, while a budget of words lasts.
fn apart(one: &Words, other: &Words, budget: &mut usize) -> Option<usize> {
    *budget = budget.checked_sub(one.len() + other.len())?;
    Some(distance(one, other))
}

impl Changed {
    /// Whether one of its old lines has lost more than a phrase and a third of its words, and other words have come. Its
    /// wording then cannot tell whether it is still in its place.
    fn is_rewritten(&self, budget: &mut usize) -> bool {
        let mut has_gone = |line: &Words, others: &[Words]| {
            let lost = |other: &Words| Some((apart(line, other, budget)? + line.len() - other.len()) / 2);
            let least = others.iter().map(lost).min().flatten().unwrap_or(line.len());
            least > LONGEST_PHRASE && 3 * least > line.len()
        };
        self.old.iter().any(|old| has_gone(old, &self.new)) && self.new.iter().any(|new| has_gone(new, &self.old))
    }

    /// Whether one of its lines is much like an old line of another, and each is nearer to that than to its own.
    /// If the other has lost a line, it is enough to be as near, with a phrase changed.
    fn has_line_of(&self, other: &Self, budget: &mut usize) -> bool {
        let mut apart = |one: &Words, another: &Words| apart(one, another, budget);
        let has_left = other.old.len() > other.new.len();
        let mut is_same = |new: &Words, old: &Words| {
            let (between, total) = (apart(new, old)?, new.len() + old.len());
            let only_differs_in_length = between == new.len().abs_diff(old.len());
            let phrase = if has_left || only_differs_in_length { (2 * LONGEST_PHRASE).min(total / 3) } else { 0 };
            let mut is_nearest = between <= phrase || 3 * between < total;
            let own = self.old.iter().map(|own| (new, own)).chain(other.new.iter().map(|own| (old, own)));
            for (line, own) in own {
                if !is_nearest {
                    break;
                }
                is_nearest = between < apart(line, own)? + usize::from(has_left);
            }
            Some(is_nearest)
        };
        self.new.iter().any(|new| other.old.iter().any(|old| is_same(new, old).unwrap_or(true)))
    }
}
