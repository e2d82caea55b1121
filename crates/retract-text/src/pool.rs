//! The one way to work at an old version: take the nearest checkout, and step it there.
//!
//! The present has to step back and forward again, which costs the changes since. On a busy document that feeds on
//! itself: each slow edit makes the next bases older. So once a checkout's steps have cost as much as a copy, the copy
//! is made. Such a *spare* stays where it was last needed, and takes in only the operations that it has to show.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::checkout::{Checkout, View, Watch};
use crate::history::graph::Lvs;
use crate::history::{Cuts, History, Outlook, Way};
use crate::local::{Lv, Op, Ops, RunIx};
use crate::{ChangeId, Document, Error, Patches, Version};

/// Steps that revise no more leaves than this cost less than keeping a copy up to date.
const CHEAP_LEAVES: usize = if cfg!(test) { 1 } else { 8 };
/// The same for a spare's steps, for each spare that there is. Where writers' bases move on, every spare has to take in
/// every change, so a second one seldom pays.
const CHEAP_LEAVES_A_SPARE: usize = if cfg!(test) { 4 } else { 64 };
/// Copying this much costs about as much as revising one leaf there and back.
const BYTES_PER_LEAF: usize = 4_096;
/// A spare is dropped once so many operations have passed without a use for it.
const PATIENCE: u32 = if cfg!(test) { 128 } else { 20_000 };
/// So few operations behind, the present serves whatever else is near.
const NEAR: u32 = if cfg!(test) { 2 } else { 8 };
/// Stepping over fewer operations than this takes a millisecond or two.
const FAR: u32 = if cfg!(test) { 50 } else { 30_000 };
/// A key that so many operations have crossed is late for another reason than the way to its editor and back.
const CROSSED: u32 = if cfg!(test) { 40 } else { 5_000 };
/// About how many operations are copied, or passed on the way back from the present, in the time of one step or of one
/// look at a parent.
const COPIED_PER_STEP: u32 = 20;
const PASSED_PER_LOOK: usize = if cfg!(test) { 1 } else { 16 };

const MOST_SPARES: usize = if cfg!(test) { 3 } else { 16 };
/// The spares together take no more than twice the present checkout's memory, or this much.
const ROOM_BYTES: usize = 16 << 20;

/// A checkout that is kept for old versions. It is of use only to the `Document` value that it came from.
#[derive(Clone, Debug)]
pub struct Spare {
    checkout: Checkout,
    /// The version that it shows, and how many operations that has.
    heads: Lvs,
    shown: u32,
    debt: usize,
    /// How many operations the document held when it was last used.
    used_at: u32,
    owner: Arc<()>,
}

/// Which checkout: a spare's index, or `None` for the present.
pub(crate) type Seat = Option<usize>;

#[derive(Debug, Default)]
pub(crate) struct Pool {
    spares: Vec<Spare>,
    /// The leaves that the present has revised in costly steps, less those that cheap ones might have revised.
    debt: usize,
    /// Tells its spares from those of other replicas and copies, which number operations in another order.
    identity: Arc<()>,
    /// What the writers that lag had seen at their last edits.
    pub outlooks: FxHashMap<RunIx, Box<Outlook>>,
    /// The runs whose editors ask what has crossed each key. The present has to go to their bases for that anyway.
    pub askers: FxHashSet<RunIx>,
    /// What such an edit found on its way back to the present, for as long as it is the newest change.
    pub crossed: Option<(ChangeId, Lv, Patches)>,
    /// For authors of much of a long history, the totals at which to count their share again.
    pub quotas: FxHashMap<String, crate::quota::Usage>,
}

/// Only a cache, so a clone starts without it.
impl Clone for Pool {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Spare {
    fn step(&mut self, history: &History, way: &Way, heads: &[Lv]) -> usize {
        self.checkout.catch_up(history);
        (self.heads, self.shown) = (Lvs::from_slice(heads), (self.shown + way.gained).saturating_sub(way.lost));
        self.used_at = history.graph.len;
        self.checkout.shift(history, &way.cuts, &mut Watch::Nothing)
    }
}

impl Pool {
    pub fn checkouts(&self) -> impl Iterator<Item = &Checkout> {
        self.spares.iter().map(|spare| &spare.checkout)
    }

    pub fn memory_bytes(&self) -> usize {
        self.checkouts().map(Checkout::memory_bytes).sum()
    }

    /// Whether so many more copies of `present` would fit.
    fn has_room(&self, present: &Checkout, more: usize) -> bool {
        let bytes = present.memory_bytes();
        self.spares.len() + more <= MOST_SPARES && self.memory_bytes() + more * bytes <= ROOM_BYTES.max(2 * bytes)
    }

    /// Drops spares until the rest fit, those first that have been idle longest.
    fn trim(&mut self, present: &Checkout) {
        while self.spares.len() > 1 && !self.has_room(present, 0) {
            let idlest = (0..self.spares.len()).min_by_key(|&index| self.spares[index].used_at);
            self.spares.remove(idlest.expect("there are spares"));
        }
    }

    /// Notes that the document has grown to so many operations. No seat may be held meanwhile.
    #[inline]
    pub fn age(&mut self, operations: u32) {
        if !self.spares.is_empty() {
            self.spares.retain(|spare| operations - spare.used_at <= PATIENCE);
        }
    }

    #[inline(always)]
    pub fn checkout<'a>(&'a mut self, seat: Seat, present: &'a mut Checkout) -> &'a mut Checkout {
        seat.map_or(present, |index| &mut self.spares[index].checkout)
    }

    /// Notes that a spare shows the history's newest change too, which was drafted on it.
    pub fn note_draft(&mut self, index: usize, history: &History) {
        let (spare, change) = (&mut self.spares[index], history.graph.change_of(history.graph.len - 1));
        (spare.heads, spare.shown) = (Lvs::from_slice(&[change.end - 1]), spare.shown + change.len() as u32);
        if spare.checkout.has_guessed() {
            self.spares.remove(index);
        }
    }

    /// The checkout that has the shortest way to a version.
    ///
    /// What the present has beyond a version takes as long to find as it is far. So where a spare is further behind
    /// than that search may yet cost, walks from it and from the present race each other.
    fn nearest(&mut self, history: &History, heads: &[Lv], run: Option<RunIx>) -> (Seat, Way) {
        if let Some(cuts) = run.and_then(|run| history.cuts_after(heads, self.outlooks.remove(&run)?)) {
            return self.nearest_by_cuts(history, cuts);
        }
        let mut looks = 8 + heads.len();
        let cuts = loop {
            let lag = |spare: &Spare| history.graph.len.saturating_sub(spare.shown);
            let is_far = |spare: &Spare| lag(spare) as usize > PASSED_PER_LOOK * looks;
            if !self.spares.iter().any(is_far) {
                break history.cuts(heads);
            }
            if let Some(cuts) = history.cuts_within(heads, PASSED_PER_LOOK * looks) {
                break cuts;
            }
            let ways =
                self.spares.iter().enumerate().filter(|(_, spare)| is_far(spare)).filter_map(|(index, spare)| {
                    let way = history.way(&spare.heads, heads, looks)?;
                    (way.len() <= lag(spare) / 2).then_some((Some(index), way))
                });
            if let Some(found) = ways.min_by_key(|(_, way)| way.len()) {
                return found;
            }
            looks *= 4;
        };
        self.nearest_by_cuts(history, cuts)
    }

    fn nearest_by_cuts(&mut self, history: &History, cuts: Cuts) -> (Seat, Way) {
        let (lost, weight) = (history.operations_beyond(&cuts), history.weight_beyond(&cuts));
        // The present has to come back, and a spare has to take in what it gains.
        let (mut nearest, mut cost) = (None, 2 * (lost + weight));
        for (index, spare) in self.spares.iter_mut().enumerate().filter(|_| lost + weight > NEAR) {
            if spare.shown.abs_diff(history.graph.len - lost) < cost {
                spare.checkout.catch_up(history);
                let way = history.way_between(spare.checkout.cuts(), &cuts);
                if way.len() + way.gained < cost {
                    (cost, nearest) = (way.len() + way.gained, Some((Some(index), way)));
                }
            }
        }
        nearest.unwrap_or((None, Way { cuts, gained: 0, lost, weight }))
    }
}

/// The way to a version that is too far to go on a peer's event loop, with copies of all that it needs.
pub struct Errand {
    history: History,
    spare: Spare,
    way: Way,
    heads: Lvs,
}

impl Errand {
    /// The slow part. Give the result to [`Document::keep`].
    pub fn run(mut self) -> Spare {
        self.spare.step(&self.history, &self.way, &self.heads);
        self.spare
    }
}

impl Document {
    /// Makes some checkout show a version. If that is the present one, [`Self::look_at_present`] must follow.
    /// `run` is that of the writer whose base this is.
    pub(crate) fn show(&mut self, heads: &[Lv], run: Option<RunIx>) -> Seat {
        if heads == &self.history.graph.heads[..] {
            return None;
        }
        if run.is_some_and(|run| self.pool.askers.contains(&run))
            && let Some(cuts) = self.history.cuts_within(heads, CROSSED as usize)
            && self.history.operations_beyond(&cuts) + self.history.weight_beyond(&cuts) <= CROSSED
        {
            cuts.iter().for_each(|cut| crate::warm::fetch_chain(&self.history, &self.present, cut.chain));
            self.present.shift(&self.history, &cuts, &mut Watch::Nothing);
            return None;
        }
        let (mut seat, way) = self.pool.nearest(&self.history, heads, run);
        let cost = 2 * self.present.memory_bytes() / BYTES_PER_LEAF;
        if way.len() > NEAR && *self.debt(seat) > cost && self.pool.has_room(&self.present, 1) {
            *self.debt(seat) = 0;
            self.pool.spares.push(self.copy_of(seat));
            seat = Some(self.pool.spares.len() - 1);
        }
        let leaves = match seat {
            Some(index) => self.pool.spares[index].step(&self.history, &way, heads),
            None => self.present.shift(&self.history, &way.cuts, &mut Watch::Nothing),
        };
        let cheap = if seat.is_some() { CHEAP_LEAVES_A_SPARE * self.pool.spares.len() } else { CHEAP_LEAVES };
        let debt = self.debt(seat);
        *debt = (*debt + leaves).saturating_sub(cheap);
        let lag = seat.map_or(way.lost, |index| self.history.graph.len.saturating_sub(self.pool.spares[index].shown));
        let outlook = run.and_then(|run| Some((run, self.history.outlook(heads, self.view_at(seat).cuts(), lag)?)));
        self.pool.outlooks.extend(outlook);
        seat
    }

    /// Adds an operation without parents to what a checkout shows.
    pub(crate) fn show_too(&mut self, seat: Seat, op: Op) {
        let (history, after) = (&self.history, Op { seq: op.seq + 1, ..op });
        self.pool.checkout(seat, &mut self.present).shift(history, &[after], &mut Watch::Nothing);
        if let Some(spare) = seat.map(|index| &mut self.pool.spares[index]) {
            spare.heads.push(history.lv(op));
            spare.shown += 1;
        }
    }

    #[inline(always)]
    pub(crate) fn view_at(&self, seat: Seat) -> View<'_> {
        seat.map_or(&self.present, |index| &self.pool.spares[index].checkout).view(&self.history)
    }

    fn debt(&mut self, seat: Seat) -> &mut usize {
        seat.map_or(&mut self.pool.debt, |index| &mut self.pool.spares[index].debt)
    }

    fn copy_of(&self, seat: Seat) -> Spare {
        seat.map_or_else(|| self.spare(), |index| Spare { debt: 0, ..self.pool.spares[index].clone() })
    }

    /// The present, to be kept before a long backlog makes every version that writers know an old one.
    pub fn spare(&self) -> Spare {
        let (graph, owner) = (&self.history.graph, self.pool.identity.clone());
        let (checkout, heads) = (self.present.clone(), graph.heads.clone());
        Spare { checkout, heads, shown: graph.len, debt: 0, used_at: graph.len, owner }
    }

    /// Adds a spare to the pool, unless it comes from another `Document` value.
    pub fn keep(&mut self, spare: Spare) {
        if Arc::ptr_eq(&spare.owner, &self.pool.identity) {
            self.pool.spares.push(Spare { used_at: self.history.graph.len, ..spare });
            self.pool.trim(&self.present);
        }
    }

    /// Whether stepping over so many operations takes longer than copying the document does.
    fn is_too_many(&self, operations: u32) -> bool {
        operations > FAR.max(self.history.graph.len / COPIED_PER_STEP)
    }

    /// Whether a comparison of the present with `version` is better made on a copy, off the event loop.
    pub fn is_far_back(&self, version: &Version) -> bool {
        let is_far =
            |cuts: Cuts| self.is_too_many(self.history.operations_beyond(&cuts) + self.history.weight_beyond(&cuts));
        self.history.graph.len > FAR && !self.knows_way_from(version) && self.cuts_at(version).is_ok_and(is_far)
    }

    /// The same for finding out what a change did, if it takes back or brings back others.
    pub fn turns_many(&self, change: &ChangeId) -> bool {
        self.history.find_change(change).is_ok_and(|(last, _)| {
            let (end, len) = (last.seq + 1, self.history.change_of(last).len() as u32);
            self.is_too_many(self.history.weight_of(Ops { chain: last.chain, start: end - len, end }))
        })
    }

    /// Whether an edit at `base` had better wait for an [`Errand`].
    pub fn is_far_to_edit(&mut self, base: &Version) -> bool {
        self.history.graph.len > FAR
            && !self.is_plainly_near(base)
            && self.way_to(base).is_ok_and(|(_, _, way)| self.is_too_many(way.len()))
    }

    /// Whether one of a version's heads tells that it lacks little. It does for nearly every key.
    fn is_plainly_near(&self, version: &Version) -> bool {
        let (history, graph) = (&self.history, &self.history.graph);
        let lacks_little = |(_, head): (Op, Lv)| {
            let floor = graph.segments[graph.segment_of(head)].floor();
            history.weightless_from <= floor && graph.len - floor <= FAR / 2
        };
        version.heads().iter().any(|head| history.find_head(head).is_ok_and(lacks_little))
    }

    /// Brings a copy of the nearest checkout to `base`, for edits there and near it. Costs a copy of the document.
    pub fn errand(&mut self, base: &Version) -> Result<Errand, Error> {
        let (heads, seat, way) = self.way_to(base)?;
        Ok(Errand { history: self.history.clone(), spare: self.copy_of(seat), way, heads })
    }

    fn way_to(&mut self, version: &Version) -> Result<(Lvs, Seat, Way), Error> {
        let heads = self.history.find_version(version)?;
        let (seat, way) = self.pool.nearest(&self.history, &heads, None);
        Ok((heads, seat, way))
    }

    /// Panics unless each spare shows the version that it is listed with.
    pub(crate) fn assert_pool(&self) {
        assert!(self.pool.spares.len() <= MOST_SPARES);
        for Spare { checkout, heads, shown, .. } in &self.pool.spares {
            let (history, mut checkout, mut heads) = (&self.history, checkout.clone(), heads.clone());
            checkout.assert_invariants(history);
            checkout.catch_up(history);
            heads.sort_unstable();
            assert_eq!(*checkout.cuts(), history.cuts(&heads));
            assert_eq!(*shown, history.graph.len - history.operations_beyond(checkout.cuts()));
        }
    }
}
