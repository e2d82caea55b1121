//! Finds which rows, cells, objects or headers of two files are the same, by their words. No ID survives every editor.

use std::hash::{BuildHasher, Hash};
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{Track, rising};

/// Where more than so many differ on each side, they are paired by their order alone.
const MOST_COMPARED: usize = 100;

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
        pairs.extend(best_pairs([old, new], done[0]..ends[0], done[1]..ends[1]));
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
