//! Finds which rows, cells, objects or headers of two files are the same, by their words. No ID survives every editor.

use std::cmp::Reverse;
use std::hash::{BuildHasher, Hash};
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{Track, rising};

/// Where more than so many differ on each side, only those that share a word are compared, from the rarest word on.
const MOST_COMPARED: usize = 100;
/// So many such pairs are weighed for each thing, and so often for what is left between them.
const PAIRS_EACH: usize = 100;
const ROUNDS: usize = 3;
/// Of 1,000, how alike two of those must be.
const ALIKE: usize = 300;

/// Some things with their order forgotten.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Bag(Vec<u64>);

impl<T: Hash> FromIterator<T> for Bag {
    fn from_iter<I: IntoIterator<Item = T>>(things: I) -> Self {
        let mut hashes = Vec::from_iter(things.into_iter().map(|thing| FxBuildHasher.hash_one(thing)));
        hashes.sort_unstable();
        Self(hashes)
    }
}

impl Bag {
    /// How many things only one of two has.
    pub fn distance(&self, other: &Self) -> usize {
        let mut others = other.0.iter().peekable();
        let is_shared = |own: &&u64| {
            while others.next_if(|other| other < own).is_some() {}
            others.next_if_eq(own).is_some()
        };
        self.0.len() + other.0.len() - 2 * self.0.iter().filter(is_shared).count()
    }

    /// From 0 to 1,000.
    pub fn likeness(&self, other: &Self) -> usize {
        1000 - (1000 * self.distance(other)).div_ceil((self.0.len() + other.0.len()).max(1))
    }
}

/// One of the things that are paired.
pub struct Candidate {
    /// A digest of it with all changes accepted. `None` if it is then gone.
    exact: Option<u64>,
    /// Its words, deleted or not.
    bag: Bag,
    is_inserted: bool,
}

impl Candidate {
    pub fn new(accepted: impl Hash, bag: Bag, track: Track) -> Self {
        let exact = track.deleted.is_none().then(|| FxBuildHasher.hash_one(accepted));
        Self { exact, bag, is_inserted: track.inserted.is_some() }
    }

    fn score(&self, new: &Self) -> usize {
        (usize::from(self.exact == new.exact) << 20) + 2 * self.bag.likeness(&new.bag) + 2
            - usize::from(new.is_inserted)
    }
}

/// Both sides in order, as the indices of a pair or of one that stands alone.
pub fn pair(old: &[Candidate], new: &[Candidate]) -> Vec<[Option<usize>; 2]> {
    let mut places = FxHashMap::<_, [Vec<usize>; 2]>::default();
    for (side, all) in [old, new].into_iter().enumerate() {
        all.iter().enumerate().for_each(|(index, one)| places.entry(one.exact).or_default()[side].push(index));
    }
    let only_once = |one: &Candidate| places.get(&one.exact).filter(|[old, new]| old.len() == 1 && new.len() == 1);
    let sure = Vec::from_iter(new.iter().filter_map(only_once).map(|[old, new]| [old[0], new[0]]));
    let kept = rising::heaviest(&Vec::from_iter(sure.iter().map(|&[a, b]| (a, 2 - u64::from(new[b].is_inserted)))));
    let (mut pairs, mut done) = (Vec::new(), [0, 0]);
    for ends in kept.into_iter().map(|index| sure[index]).chain([[old.len(), new.len()]]) {
        pairs.extend(changed_pairs([old, new], [done[0]..ends[0], done[1]..ends[1]], ROUNDS));
        pairs.push(ends.map(Some));
        done = ends.map(|end| end + 1);
    }
    pairs.pop();
    pairs
}

/// Parts the pairs that would rewrite an old thing whose twin stands alone, since that one cannot be added.
pub fn without_overwriting(
    old: &[Candidate],
    new: &[Candidate],
    pairs: Vec<[Option<usize>; 2]>,
) -> Vec<[Option<usize>; 2]> {
    let both = pairs.iter().filter_map(|&[a, b]| a.zip(b));
    let rewritten =
        both.filter(|&(a, b)| old[a].bag.0.len() > 1 && new[b].exact.is_some() && old[a].exact != new[b].exact);
    let (mut rewritten, mut is_parted) =
        (FxHashMap::from_iter(rewritten.map(|(a, b)| (old[a].exact, b))), vec![false; new.len()]);
    for mut alone in pairs.iter().filter_map(|&[a, b]| b.filter(|_| a.is_none())) {
        while let Some(partner) = rewritten.remove(&new[alone].exact) {
            (is_parted[partner], alone) = (true, partner);
        }
    }
    let part = |[a, b]: [Option<usize>; 2]| match b {
        Some(index) if is_parted[index] => vec![[a, None], [None, b]],
        _ => vec![[a, b]],
    };
    pairs.into_iter().flat_map(part).collect()
}

/// Those of a stretch that has no twins.
fn changed_pairs(all: [&[Candidate]; 2], [old, new]: [Range<usize>; 2], rounds: usize) -> Vec<[Option<usize>; 2]> {
    let is_long = old.len().min(new.len()) > MOST_COMPARED && rounds > 0;
    let kin = if is_long { kin(all, [old.clone(), new.clone()]) } else { Vec::new() };
    if kin.is_empty() {
        return best_pairs(all, old, new);
    }
    let (mut pairs, mut done) = (Vec::new(), [old.start, new.start]);
    for ends in kin.into_iter().chain([[old.end, new.end]]) {
        pairs.extend(changed_pairs(all, [done[0]..ends[0], done[1]..ends[1]], rounds - 1));
        pairs.push(ends.map(Some));
        done = ends.map(|end| end + 1);
    }
    pairs.pop();
    pairs
}

/// The best pairs in order, of those that share a word that is rare enough to try all who have it.
fn kin(all: [&[Candidate]; 2], within: [Range<usize>; 2]) -> Vec<[usize; 2]> {
    let mut holders = FxHashMap::<u64, [Vec<usize>; 2]>::default();
    for (side, own) in within.iter().enumerate() {
        for index in own.clone() {
            let words = all[side][index].bag.0.chunk_by(|a, b| a == b);
            words.for_each(|word| holders.entry(word[0]).or_default()[side].push(index));
        }
    }
    let mut holders = Vec::from_iter(holders);
    holders.sort_unstable_by_key(|(word, [old, new])| (old.len() * new.len(), *word));
    let (mut room, mut tried) = (PAIRS_EACH * (within[0].len() + within[1].len()), Vec::new());
    for (_, [old, new]) in holders {
        let Some(left) = room.checked_sub(old.len() * new.len()) else { break };
        room = left;
        tried.extend(new.iter().flat_map(|&b| old.iter().map(move |&a| (b as u32, Reverse(a as u32)))));
    }
    tried.sort_unstable();
    tried.dedup();
    let pairs = tried.into_iter().map(|(b, Reverse(a))| [a as usize, b as usize]);
    let pairs = Vec::from_iter(pairs.filter(|&[a, b]| all[0][a].bag.likeness(&all[1][b].bag) >= ALIKE));
    // Two pairs that share one of their things have falling keys.
    let item = |&[a, b]: &[usize; 2]| ((a + 1) * all[1].len() - b, all[0][a].score(&all[1][b]) as u64);
    rising::heaviest(&Vec::from_iter(pairs.iter().map(item))).into_iter().map(|index| pairs[index]).collect()
}

/// By their order alone if they are many, since no words tell those apart.
fn best_pairs(all: [&[Candidate]; 2], mut old: Range<usize>, mut new: Range<usize>) -> Vec<[Option<usize>; 2]> {
    let score = |old: usize, new: usize| all[0][old].score(&all[1][new]);
    // By how many are left on each side.
    let mut best = Vec::new();
    if old.len().min(new.len()) <= MOST_COMPARED {
        best = vec![vec![0; new.len() + 1]; old.len() + 1];
        for (a, b) in (1..=old.len()).flat_map(|a| (1..=new.len()).map(move |b| (a, b))) {
            best[a][b] = (best[a - 1][b - 1] + score(old.end - a, new.end - b)).max(best[a - 1][b]).max(best[a][b - 1]);
        }
    }
    let next = || match (old.len(), new.len()) {
        (0, 0) => None,
        (0, _) | (_, 0) => Some([old.next(), new.next()]),
        (a, b) if best.is_empty() && b > a && all[1][new.start].exact.is_none() => Some([None, new.next()]),
        (a, b) if best.is_empty() || best[a][b] == best[a - 1][b - 1] + score(old.start, new.start) => {
            Some([old.next(), new.next()])
        }
        (a, b) if best[a][b] == best[a - 1][b] => Some([old.next(), None]),
        _ => Some([None, new.next()]),
    };
    std::iter::from_fn(next).collect()
}
