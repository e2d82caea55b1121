//! The way from one version to another: the chains that end elsewhere there.

use super::{Cuts, History, add_cut};
use crate::local::{ChainIx, Lv, Op, Ops, count_step};

#[derive(Debug, Default)]
pub(crate) struct Way {
    /// By chain, its first operation outside the new version. That may be past its end.
    pub cuts: Cuts,
    /// How many operations only the new version has, and only the old one.
    pub gained: u32,
    pub lost: u32,
    /// The [weight](super::weights) of those.
    pub weight: u32,
}

impl Way {
    pub fn len(&self) -> u32 {
        self.gained + self.lost + self.weight
    }

    fn pass(&mut self, history: &History, Op { chain, seq }: Op, count: u32) {
        let weight = history.weight_of(Ops { chain, start: seq, end: seq + count });
        self.weight = history.graph.len.min(self.weight + weight);
    }
}

impl History {
    /// Costs in proportion to the way itself, however far both versions are from the present. `None` if that takes
    /// more than so many looks at parents.
    pub fn way(&self, from: &[Lv], to: &[Lv], mut looks: usize) -> Option<Way> {
        let mut way = Way::default();
        self.graph.difference(to, from, &mut looks, |first, range| {
            way.gained += range.len() as u32;
            way.pass(self, first, range.len() as u32);
            way.cuts.push(Op { seq: first.seq + range.len() as u32, ..first });
        })?;
        // Newest first, so the furthest of each chain comes first among the gains, and last among the losses.
        let gains = way.cuts.len();
        self.graph.difference(from, to, &mut looks, |first, range| {
            way.lost += range.len() as u32;
            way.pass(self, first, range.len() as u32);
            way.cuts.push(first);
        })?;
        way.cuts[gains..].reverse();
        one_for_each_chain(&mut way.cuts);
        Some(way)
    }

    /// The same between versions whose cuts are known.
    pub fn way_between<'a>(&self, mut from: &'a [Op], mut to: &'a [Op]) -> Way {
        let mut way = Way { cuts: Cuts::with_capacity(from.len().max(to.len())), ..Way::default() };
        while let Some(chain) = [from.first(), to.first()].into_iter().flatten().map(|cut| cut.chain).min() {
            let [was, seq] = [&mut from, &mut to].map(|cuts| match cuts.first().filter(|cut| cut.chain == chain) {
                Some(_) => cuts.split_off_first().expect("it has a first").seq,
                None => self.chain(chain).next_seq,
            });
            (way.gained, way.lost) = (way.gained + seq.saturating_sub(was), way.lost + was.saturating_sub(seq));
            way.pass(self, Op { chain, seq: was.min(seq) }, was.abs_diff(seq));
            way.cuts.extend((was != seq).then_some(Op { chain, seq }));
        }
        way
    }

    /// What this replica holds beyond `heads`. Costs in proportion to that.
    pub fn cuts(&self, heads: &[Lv]) -> Cuts {
        self.cuts_within(heads, usize::MAX).expect("there is no limit")
    }

    /// What an operation's writer had not seen, with its own change.
    pub fn unseen_by(&self, op: Op) -> Cuts {
        // Mostly it had seen all that this replica held, and then the later changes need no walk.
        let parents = self.graph.parents(self.change_of(op).end - 1);
        let seen = self.graph.prefix_in(&parents).filter(|&len| parents.iter().all(|&parent| parent < len));
        seen.map_or_else(|| self.cuts(&parents), |len| self.cuts_since(len))
    }

    /// `None` if that takes more than so many steps.
    pub fn cuts_within(&self, heads: &[Lv], steps: usize) -> Option<Cuts> {
        let mut cuts = Cuts::new();
        if heads != &self.graph.heads[..] {
            // A few chains come again and again. Where there are many, keeping them in order would be quadratic.
            let mut sorted = 0;
            cuts.reserve(heads.len());
            self.graph.beyond_within(heads, steps, |first, _| {
                match cuts[..sorted].binary_search_by_key(&first.chain, |cut| cut.chain) {
                    Ok(place) => cuts[place] = first,
                    Err(place) if sorted < 256 => {
                        cuts.insert(place, first);
                        sorted += 1;
                    }
                    Err(_) => cuts.push(first),
                }
            })?;
            if sorted < cuts.len() {
                cuts.reverse();
                one_for_each_chain(&mut cuts);
            }
        }
        Some(cuts)
    }

    /// What has arrived since the history had `len` operations. Costs no more than a look at each chain.
    pub fn cuts_since(&self, len: Lv) -> Cuts {
        let (graph, mut cuts) = (&self.graph, Cuts::new());
        if len == graph.len {
            return cuts;
        }
        let from = graph.segment_of(len);
        let first_of = |index: usize| graph.segments[index].op(graph.segments[index].lv.max(len));
        if graph.segments.len() - from <= self.chains.len() {
            for index in from..graph.segments.len() {
                count_step();
                add_cut(&mut cuts, first_of(index));
            }
        } else {
            let first_since = |chain: ChainIx| {
                count_step();
                let segments = &self.chain(chain).segments;
                segments.get(segments.partition_point(|&index| (index as usize) < from))
            };
            let firsts = (0..self.chains.len() as ChainIx).filter_map(first_since);
            cuts.extend(firsts.map(|&index| first_of(index as usize)));
        }
        cuts
    }
}

/// Sorts by chain, and keeps the first of each.
fn one_for_each_chain(cuts: &mut Cuts) {
    cuts.sort_by_key(|cut| cut.chain);
    cuts.dedup_by_key(|cut| cut.chain);
}
