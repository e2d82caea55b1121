//! The lines that a run deleted in one place and wrote again, with changes, in another.
//!
//! Only unchanged lines are moves. A changed one is a deletion and an insertion, and nothing but its words says that the
//! two are one. The wording that a contract repeats in many lines says little.

use std::cmp::Reverse;
use std::hash::{BuildHasher, Hash, Hasher};

use rustc_hash::{FxBuildHasher, FxHashMap, FxHasher};

use super::sections::Lines;

/// A sign that more lines than this have tells none of them apart.
const MOST_HOLDERS: usize = 200;
/// How many old lines each new one is compared with.
const MOST_RIVALS: usize = 8;
/// The signs that change with one word.
const WORD: usize = 3;
/// The signs of about twelve words. More than that may be one line, however many others have them.
const LONG: usize = 24;

/// A line of the text without the run, and a present one at another place that reads like it.
#[derive(Clone, Copy)]
pub(super) struct Likeness {
    pub old: usize,
    pub now: usize,
    /// They are one line. Otherwise they may be.
    pub is_sure: bool,
}

/// Each line is in one pair at most. `least` is the percentage of two lines that raises doubt if they share it.
pub(super) fn find(old: &Lines, now: &Lines, least: impl Fn(usize, usize) -> usize) -> Vec<Likeness> {
    // The present lines are numbered after the old ones.
    let first = old.count();
    let signs: Vec<Vec<u64>> = [old, now].iter().flat_map(|it| (0..it.count()).map(|line| signs(it, line))).collect();
    let sources: Vec<Option<usize>> = (0..now.count()).map(|line| now.line_in(line, old)).collect();
    let mut is_free: Vec<bool> = signs.iter().map(|it| !it.is_empty()).collect();
    for (y, x) in (first..).zip(&sources).filter_map(|(y, x)| Some((y, (*x)?))).filter(|&(y, x)| signs[x] == signs[y]) {
        (is_free[x], is_free[y]) = (false, false);
    }
    let mut holders = FxHashMap::<u64, Vec<usize>>::default();
    for line in (0..signs.len()).filter(|&line| line < first || is_free[line]) {
        signs[line].iter().for_each(|&sign| holders.entry(sign).or_default().push(line));
    }
    // How many of some signs each line has, and how many of them are too common to count.
    let count = |signs: &[u64]| {
        let (mut counts, mut common) = (FxHashMap::<usize, usize>::default(), 0);
        for lines in signs.iter().map(|sign| &holders[sign]) {
            match lines.len() > MOST_HOLDERS {
                true => common += 1,
                false => lines.iter().for_each(|&line| *counts.entry(line).or_default() += 1),
            }
        }
        (counts, common)
    };
    let shared = |x: usize, y: usize| -> Vec<u64> {
        signs[x].iter().copied().filter(|sign| signs[y].binary_search(sign).is_ok()).collect()
    };
    let mut pairs = Vec::new();
    for y in (first..signs.len()).filter(|&y| is_free[y]) {
        let mut rivals: Vec<_> = count(&signs[y]).0.into_iter().filter(|&(x, _)| x < first && is_free[x]).collect();
        rivals.sort_unstable_by_key(|&(x, count)| (Reverse(1000 * count / signs[x].len().max(signs[y].len())), x));
        for x in rivals.iter().take(MOST_RIVALS).map(|it| it.0).chain(sources[y - first].filter(|&x| is_free[x])) {
            // Between lines that are as like, the one that was changed where it stands is the same.
            let is_in_place = sources[y - first] == Some(x);
            let weight = shared(x, y).len() + if is_in_place { WORD - 1 } else { 0 };
            pairs.push((Reverse(1000 * weight / signs[x].len().max(signs[y].len())), x, y, is_in_place));
        }
    }
    pairs.sort_unstable();
    let mut found = Vec::new();
    for (_, x, y, is_in_place) in pairs {
        if !is_free[x] || !is_free[y] {
            continue;
        }
        if !is_in_place {
            let shared = shared(x, y);
            let (counts, common) = count(&shared);
            let (like_old, too_common) = count(&signs[x]);
            let is_twin = |line: &usize| like_old[line] + too_common + WORD >= signs[x].len();
            let others = || counts.iter().filter(|&(&line, _)| line != x && line != y);
            let usual = [others().map(|it| *it.1).max(), others().filter(|it| !is_twin(it.0)).map(|it| *it.1).max()];
            let usual = usual.map(|most| common + most.unwrap_or(0));
            let lens = [signs[x].len(), signs[y].len()];
            let Some(is_sure) = judge(lens, shared.len(), usual, least(x, y - first)) else { continue };
            found.push(Likeness { old: x, now: y - first, is_sure });
        }
        (is_free[x], is_free[y]) = (false, false);
    }
    // A line was amended where it stands if most of it stays, and its other wording is like no third line.
    found.retain(|it| {
        let became = old.line_in(it.old, now).is_some_and(|y| is_free[first + y]) && old.stays_mostly(it.old, now);
        let came = sources[it.now].is_some_and(|x| is_free[x]) && now.stays_mostly(it.now, old);
        !became && !came
    });
    found
}

/// Whether two lines surely are one, if they may be. Of the signs that they share, a third line has the `usual` ones too.
/// Those that it has as a `pattern`, and not as a twin of the old line, raise no doubt.
fn judge(lens: [usize; 2], shared: usize, [usual, pattern]: [usize; 2], least: usize) -> Option<bool> {
    let (shorter, longer, own) = (lens[0].min(lens[1]), lens[0].max(lens[1]), shared - usual);
    let is_near = (longer - shared <= WORD && shared > WORD) || 5 * shared >= 4 * longer;
    if (is_near || 5 * shared >= 3 * longer) && 3 * own >= longer - usual && own > 0 {
        return Some(true);
    }
    let own = shared - pattern;
    let is_long = shared >= LONG && 3 * shared >= longer;
    let is_alike = own > 1 && 100 * shared >= least * longer;
    // One was extended, or cut down to the other.
    let is_held = own >= WORD && 4 * shared >= 3 * shorter || shared > 2 * WORD && shorter - shared <= 1;
    (is_near || is_long || is_alike || is_held).then_some(false)
}

/// Whether a character is a word by itself, because its script puts no spaces between words.
pub(super) fn is_unspaced(c: char) -> bool {
    c >= '\u{2E80}' && c.is_alphanumeric()
}

pub(super) fn is_spaced(c: char) -> bool {
    c.is_alphanumeric() && !is_unspaced(c)
}

/// A line's words, and each two that are neighbours, as sorted hashes. Its ends count as neighbours, and its number is left out.
fn signs(lines: &Lines, line: usize) -> Vec<u64> {
    let hash = |word: &[char]| {
        let mut hasher = FxHasher::default();
        word.iter().flat_map(|c| c.to_lowercase()).for_each(|c| c.hash(&mut hasher));
        hasher.finish()
    };
    let words = lines.chars(line)[lines.number(line).len()..].chunk_by(|&a, &b| is_spaced(a) && is_spaced(b));
    let words: Vec<u64> = words.filter(|word| word[0].is_alphanumeric()).map(hash).collect();
    // Tables share their heads.
    if words.is_empty() || lines.is_table_head(line) {
        return Vec::new();
    }
    let neighbours = [&0].into_iter().chain(&words).zip(words.iter().chain([&0]));
    let mut signs: Vec<u64> =
        neighbours.map(|pair| FxBuildHasher.hash_one(pair)).chain(words.iter().copied()).collect();
    signs.sort_unstable();
    // A sign that stands twice counts twice.
    let repeats = signs.chunk_by(u64::eq).flat_map(|same| same.iter().enumerate());
    let mut signs: Vec<u64> = repeats.map(|it| FxBuildHasher.hash_one(it)).collect();
    signs.sort_unstable();
    signs.dedup();
    signs
}
