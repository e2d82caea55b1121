//! Finds which of a document's tables and rows those of a changed Markdown view are.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use crate::Track;
use crate::reply::pairing::{Bag, Candidate, pair};

/// The most pairs of changed rows that are weighed against each other.
const PATIENCE: usize = 250_000;
/// Of 1,000: how alike a changed row must be to be moved, and what keeping its place counts.
const ALIKE: usize = 500;
const IN_PLACE: usize = 200;

/// The cells of a table's row as they are written, or all those of a table.
pub(super) type Cells<'a> = Vec<&'a str>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "no table, row or column can be added to a Word document, and a row keeps all its cells; there is no sure place for the row {0:.80?}. \
     Only the `markdown` view says which line is which cell"
)]
pub struct NoSuchRow(pub String);

impl NoSuchRow {
    pub(super) fn new(cells: &Cells) -> Self {
        Self(format!("| {} |", cells.join(" | ")))
    }
}

/// For each new one, an old one of its own that `fits` it. The error is a new one for which none is left.
pub(super) fn partners(old: &[Cells], new: &[Cells], fits: impl Fn(usize, usize) -> bool) -> Result<Vec<usize>, usize> {
    // The first cell says what a row is about, so it counts twice.
    let bag = |cells: &Cells| Bag::from_iter(cells.iter().take(1).chain(cells).flat_map(|it| it.split_whitespace()));
    let bags = [old, new].map(|all| Vec::from_iter(all.iter().map(bag)));
    let [was, now] = [(old, &bags[0]), (new, &bags[1])].map(|(all, bags)| {
        Vec::from_iter(all.iter().zip(bags).map(|(it, bag)| Candidate::new(it, bag.clone(), Track::default())))
    });
    let in_order = Vec::from_iter(pair(&was, &now).into_iter().filter_map(|[a, b]| a.zip(b)));
    let mut taken = Taken { partners: vec![None; new.len()], is_free: vec![true; old.len()], fits };
    taken.add(in_order.iter().copied().filter(|&(a, b)| old[a] == new[b]));

    let mut twins = FxHashMap::<_, Vec<usize>>::default();
    taken.free().into_iter().rev().for_each(|a| twins.entry(&old[a]).or_default().push(a));
    taken.add(taken.open().into_iter().filter_map(|b| Some((twins.get_mut(&new[b])?.pop()?, b))));

    let (free, open) = (taken.free(), taken.open());
    if free.len() * open.len() <= PATIENCE {
        let all = free.iter().flat_map(|&a| open.iter().map(move |&b| (a, b)));
        let likeness = |(a, b): (usize, usize)| bags[0][a].likeness(&bags[1][b]);
        let mut alike = Vec::from_iter(all.filter(|&it| likeness(it) >= ALIKE));
        alike.sort_by_cached_key(|it| {
            Reverse(likeness(*it) + IN_PLACE * usize::from(in_order.binary_search(it).is_ok()))
        });
        taken.add(alike);
    }
    taken.add(in_order);
    for b in taken.open() {
        let partner = (0..old.len()).find(|&a| taken.is_free[a] && (taken.fits)(a, b)).ok_or(b)?;
        taken.add([(partner, b)]);
    }
    Ok(taken.partners.into_iter().flatten().collect())
}

struct Taken<F> {
    partners: Vec<Option<usize>>,
    is_free: Vec<bool>,
    fits: F,
}

impl<F: Fn(usize, usize) -> bool> Taken<F> {
    fn add(&mut self, pairs: impl IntoIterator<Item = (usize, usize)>) {
        for (old, new) in pairs {
            if self.is_free[old] && self.partners[new].is_none() && (self.fits)(old, new) {
                (self.is_free[old], self.partners[new]) = (false, Some(old));
            }
        }
    }

    fn free(&self) -> Vec<usize> {
        (0..self.is_free.len()).filter(|&old| self.is_free[old]).collect()
    }

    fn open(&self) -> Vec<usize> {
        (0..self.partners.len()).filter(|&new| self.partners[new].is_none()).collect()
    }
}
