//! Lines up two sequences of keys in near-linear time.
//!
//! Myers's search finds the shortest edit, but costs its length squared. So it runs only [`HORIZON`] edits deep at a
//! time. Texts that differ by more are first cut at phrases that they share, which also bridges long gaps.

use rustc_hash::FxHashMap;

const HORIZON: usize = 128;
const PHRASE: usize = 4;

/// `len` equal items, starting at `old` in one sequence and at `new` in the other.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shared {
    pub old: usize,
    pub new: usize,
    pub len: usize,
}

/// What the sequences share, in order. Stretches that touch are one.
pub(super) fn align(old: &[u64], new: &[u64]) -> Vec<Shared> {
    let mut aligner = Aligner { old, new, shared: Vec::new(), reach: Vec::new() };
    let end = (old.len(), new.len());
    if aligner.search((0, 0), end) == end {
        return aligner.shared;
    }
    aligner.shared.clear();
    let mut from = (0, 0);
    for anchor in anchors(old, new) {
        aligner.bridge(from, anchor);
        aligner.share(Shared { old: anchor.0, new: anchor.1, len: 1 });
        from = (anchor.0 + 1, anchor.1 + 1);
    }
    aligner.bridge(from, end);
    aligner.shared
}

/// For each new line, an old one with its words, or else the one whose place it has among as many changed lines.
pub(crate) fn origins(old: &[&str], new: &[&str]) -> Vec<Option<usize>> {
    let mut firsts = FxHashMap::default();
    let was = Vec::from_iter(old.iter().zip(0u64..).map(|(&line, index)| *firsts.entry(line).or_insert(index)));
    let twins = Vec::from_iter(new.iter().map(|line| firsts.get(line).copied()));
    let now = Vec::from_iter(twins.iter().map(|twin| twin.unwrap_or(u64::MAX)));
    let (mut all, mut done) = (Vec::from_iter(twins.iter().map(|twin| twin.map(|it| it as usize))), (0, 0));
    let repeated = rustc_hash::FxHashSet::from_iter(&now);
    for Shared { old, new, len } in
        align(&was, &now).into_iter().chain([Shared { old: was.len(), new: now.len(), len: 0 }])
    {
        let gone =
            Vec::from_iter((done.0..old).filter(|&x| old - done.0 == new - done.1 || !repeated.contains(&was[x])));
        let come = Vec::from_iter((done.1..new).filter(|&y| old - done.0 == new - done.1 || twins[y].is_none()));
        if gone.len() == come.len() {
            gone.into_iter().zip(come).for_each(|(x, y)| _ = all[y].get_or_insert(x));
        }
        (0..len).for_each(|by| all[new + by] = Some(old + by));
        done = (old + len, new + len);
    }
    all
}

/// An index into the old sequence, and one into the new.
pub(super) type Point = (usize, usize);

struct Aligner<'a> {
    old: &'a [u64],
    new: &'a [u64],
    shared: Vec<Shared>,
    /// A triangle: for each number of edits, and of deletions among them, how far into `old` such a path gets.
    reach: Vec<Option<usize>>,
}

fn cell(edits: usize, deletions: usize) -> usize {
    edits * (edits + 1) / 2 + deletions
}

impl Aligner<'_> {
    fn share(&mut self, next: Shared) {
        match self.shared.last_mut() {
            Some(last) if (last.old + last.len, last.new + last.len) == (next.old, next.new) => last.len += next.len,
            _ if next.len > 0 => self.shared.push(next),
            _ => {}
        }
    }

    fn bridge(&mut self, mut from: Point, to: Point) {
        while from.0 < to.0 && from.1 < to.1 {
            from = self.search(from, to);
        }
    }

    /// Follows the path that gets furthest towards `to` within the horizon, and returns where it ends.
    fn search(&mut self, from: Point, to: Point) -> Point {
        let (old, new) = (&self.old[from.0..to.0], &self.new[from.1..to.1]);
        self.reach.clear();
        let mut best = (0, 0, (0, 0));
        'search: for edits in 0..=HORIZON {
            for deletions in 0..=edits {
                let end = self.step(edits, deletions, (old.len(), new.len())).map(|((x, y), _)| {
                    let len = old[x..].iter().zip(&new[y..]).take_while(|(a, b)| a == b).count();
                    (x + len, y + len)
                });
                self.reach.push(end.map(|end| end.0));
                let Some(end) = end else { continue };
                // Of paths that get equally far, the most even one leaves the most still to be matched.
                let rank = |(x, y): Point| (x + y, x.min(y));
                if rank(end) > rank(best.2) {
                    best = (edits, deletions, end);
                }
                if end == (old.len(), new.len()) {
                    break 'search;
                }
            }
        }
        let (edits, mut deletions, end) = best;
        let mut path = Vec::with_capacity(edits + 1);
        for edits in (0..=edits).rev() {
            let ((x, y), deleted) =
                self.step(edits, deletions, (old.len(), new.len())).expect("the path came this way");
            let len = self.reach[cell(edits, deletions)].expect("the path came this way") - x;
            path.push(Shared { old: from.0 + x, new: from.1 + y, len });
            deletions -= usize::from(deleted);
        }
        path.into_iter().rev().for_each(|shared| self.share(shared));
        (from.0 + end.0, from.1 + end.1)
    }

    /// Where the best path with these counts stands just after its last edit, and whether that was a deletion.
    fn step(&self, edits: usize, deletions: usize, size: Point) -> Option<(Point, bool)> {
        if edits == 0 {
            return Some(((0, 0), false));
        }
        let point = |x: usize| Some((x, x + edits - 2 * deletions)).filter(|&(x, y)| x <= size.0 && y <= size.1);
        let deleting = deletions.checked_sub(1).and_then(|fewer| point(self.reach[cell(edits - 1, fewer)]? + 1));
        let inserting = (deletions < edits).then(|| point(self.reach[cell(edits - 1, deletions)]?)).flatten();
        if deleting > inserting { deleting.map(|at| (at, true)) } else { inserting.map(|at| (at, false)) }
    }
}

/// Starts of phrases that both sequences hold equally often, paired in order, without the pairs that cross.
fn anchors(old: &[u64], new: &[u64]) -> Vec<Point> {
    #[derive(Default)]
    struct Seen {
        surplus: i32,
        next_in_old: u32,
    }
    let mut phrases: FxHashMap<&[u64], Seen> = FxHashMap::default();
    let mut following = vec![0; old.len()];
    for (at, phrase) in old.windows(PHRASE).enumerate().rev() {
        let seen = phrases.entry(phrase).or_default();
        seen.surplus += 1;
        following[at] = std::mem::replace(&mut seen.next_in_old, at as u32);
    }
    for phrase in new.windows(PHRASE) {
        if let Some(seen) = phrases.get_mut(phrase) {
            seen.surplus -= 1;
        }
    }
    let pairs = new.windows(PHRASE).enumerate().filter_map(|(in_new, phrase)| {
        let seen = phrases.get_mut(phrase).filter(|seen| seen.surplus == 0)?;
        let in_old = seen.next_in_old as usize;
        seen.next_in_old = following[in_old];
        Some((in_old, in_new))
    });
    longest_rising(&pairs.collect::<Vec<_>>())
}

/// The longest subsequence whose first members rise, by patience sorting.
pub(crate) fn longest_rising(pairs: &[Point]) -> Vec<Point> {
    let mut tops: Vec<usize> = Vec::new();
    let mut previous = Vec::with_capacity(pairs.len());
    for (index, pair) in pairs.iter().enumerate() {
        let pile = tops.partition_point(|&top| pairs[top].0 < pair.0);
        previous.push(tops[..pile].last().copied());
        match tops.get_mut(pile) {
            Some(top) => *top = index,
            None => tops.push(index),
        }
    }
    let mut chain: Vec<_> = std::iter::successors(tops.last().copied(), |&i| previous[i]).map(|i| pairs[i]).collect();
    chain.reverse();
    chain
}

/// Pairs equal items wherever they are, in the order of `new`. This is for lines and sentences, which seldom repeat.
///
/// An item that does repeat, such as `Name:`, goes with its neighbours. Failing that it is paired only if both sides
/// have equally many left, since a wrong pair would keep everything between the two from lining up.
pub(super) fn pair(old: &[u64], new: &[u64]) -> Vec<Point> {
    let mut pairs = Pairs { old, new, partner: vec![None; new.len()], taken: vec![false; old.len()] };
    pairs.spread((0, 0), 1);
    pairs.spread((old.len().wrapping_sub(1), new.len().wrapping_sub(1)), -1);
    for most in [1, usize::MAX] {
        let found = pairs.equally_often(most);
        found.iter().for_each(|&point| pairs.join(point));
        for by in [1, -1] {
            found.iter().for_each(|&(x, y)| pairs.spread((x.wrapping_add_signed(by), y.wrapping_add_signed(by)), by));
        }
    }
    pairs.partner.iter().enumerate().filter_map(|(y, x)| Some(((*x)?, y))).collect()
}

struct Pairs<'a> {
    old: &'a [u64],
    new: &'a [u64],
    partner: Vec<Option<usize>>,
    taken: Vec<bool>,
}

impl Pairs<'_> {
    fn join(&mut self, (x, y): Point) {
        (self.taken[x], self.partner[y]) = (true, Some(x));
    }

    /// Pairs the items from this point on, in one direction, while they are equal and free.
    fn spread(&mut self, (mut x, mut y): Point, by: isize) {
        while self.taken.get(x) == Some(&false) && self.partner.get(y) == Some(&None) && self.old[x] == self.new[y] {
            self.join((x, y));
            (x, y) = (x.wrapping_add_signed(by), y.wrapping_add_signed(by));
        }
    }

    /// The free items of which each side has the same number, up to `most`, paired in order.
    fn equally_often(&self, most: usize) -> Vec<Point> {
        let free_old = (0..self.old.len()).filter(|&x| !self.taken[x]).map(|x| (self.old[x], false, x));
        let free_new = (0..self.new.len()).filter(|&y| self.partner[y].is_none()).map(|y| (self.new[y], true, y));
        let mut items: Vec<_> = free_old.chain(free_new).collect();
        items.sort_unstable();
        let mut found = Vec::new();
        for equal in items.chunk_by(|a, b| a.0 == b.0) {
            let (old, new) = equal.split_at(equal.partition_point(|&(_, is_new, _)| !is_new));
            if old.len() == new.len() && old.len() <= most {
                found.extend(old.iter().zip(new).map(|(old, new)| (old.2, new.2)));
            }
        }
        found.sort_unstable();
        found
    }
}
