//! What a writer had seen at its last edit, from which what it has seen at its next follows cheaply.
//!
//! A writer that is k changes behind would otherwise cost k steps for each edit. An overloaded peer puts all its
//! writers further behind, which would make it slower still.

use super::graph::Lvs;
use super::walk::Walk;
use super::{Cuts, History, add_cut, cut_of};
use crate::local::{Lv, Op, count_step};

const NEAR: u32 = if cfg!(test) { 2 } else { 32 };
const MOST_CUTS: usize = 512;
/// A writer who has seen this much more than has arrived since has jumped, as over a merged backlog.
const MOST_STEPS: u32 = 4_096;

/// A version, with what the replica held beyond it when its history had `len` operations.
#[derive(Clone, Debug)]
pub(crate) struct Outlook {
    heads: Lvs,
    len: Lv,
    cuts: Cuts,
}

impl History {
    /// For a version that lacks `lag` operations. `None` if it costs less to work out again than to remember.
    pub fn outlook(&self, heads: &[Lv], cuts: &Cuts, lag: u32) -> Option<Box<Outlook>> {
        let outlook = || Outlook { heads: Lvs::from_slice(heads), len: self.graph.len, cuts: cuts.clone() };
        (lag > NEAR && cuts.len() <= MOST_CUTS).then(|| Box::new(outlook()))
    }

    /// As [`History::cuts`], at the cost of what has happened since. `None` unless one of `heads` was written at
    /// `earlier`, or if there is a quicker way.
    pub fn cuts_after(&self, heads: &[Lv], earlier: Box<Outlook>) -> Option<Cuts> {
        let helps = |earlier: &Outlook| {
            let next = (earlier.len < self.graph.len).then(|| self.graph.change_of(earlier.len).end - 1);
            let written_there = |next: Lv| {
                let parents = self.graph.parents(next);
                heads.contains(&next) && earlier.heads.iter().all(|head| parents.binary_search(head).is_ok())
            };
            // Each change seen since costs its parents, and each beyond a prefix costs one step.
            let cost = (self.graph.len - earlier.len) as usize * heads.len();
            let cheaper = |floor: Lv| ((self.graph.len - floor) as usize) < cost;
            next.is_some_and(written_there) && !self.graph.prefix_in(heads).is_some_and(cheaper)
        };
        helps(&earlier).then(|| self.advance(*earlier, heads))?
    }

    /// `heads` include all of `earlier`.
    fn advance(&self, earlier: Outlook, heads: &[Lv]) -> Option<Cuts> {
        let (graph, mut unseen) = (&self.graph, earlier.cuts);
        self.cuts_since(earlier.len).into_iter().for_each(|op| _ = add_cut(&mut unseen, op));
        let floor = unseen.iter().map(|&cut| self.lv(cut)).min().unwrap_or(graph.len);
        let may_be_unseen = |lv: &&Lv| **lv >= floor;
        let (mut cuts, mut walk) = (unseen.clone(), Walk::new(graph.len));
        walk.add(heads.iter().filter(may_be_unseen), true);
        let mut steps = MOST_STEPS + (graph.len - earlier.len);
        while let Some((top, _)) = walk.next_from(0) {
            count_step();
            steps = steps.checked_sub(1)?;
            let (index, Op { chain, seq }) = (graph.segment_of(top), graph.op(top));
            walk.skip_from(graph.segments[index].lv);
            if seq >= cut_of(&unseen, chain) {
                let place = cuts.binary_search_by_key(&chain, |cut| cut.chain).expect("the chain has a cut");
                cuts[place].seq = cuts[place].seq.max(seq + 1);
                walk.add(graph.segment_parents(index).iter().filter(may_be_unseen), true);
            }
        }
        cuts.retain(|cut| cut.seq < self.chain(cut.chain).next_seq);
        Some(cuts)
    }
}
