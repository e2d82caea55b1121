//! Builds the present of a loaded history from its stored fragments, which say in what order slots stand and which show.
//!
//! Marks and links follow from the operations. Each chain gives its own while it is unpacked to be checked, so that it
//! need not be unpacked again.

use super::arrangement::Arrangement;
use super::links::holds_others;
use super::live::MOST_MARKS;
use super::standings::{Hold, Standings};
use super::tree::BySlot;
use super::{Checkout, Fragment, Mark, MarkKind, MarkList, Standing, Tree, Unsettled, Watch};
use crate::history::History;
use crate::history::strokes::Body;
use crate::local::{ChainIx, Effect, Link, Op, Slots};
use crate::snug::Snug;

/// A shorter list costs less to read than its digest does to make, and gets one with its next mark.
const CROWDED: u8 = if cfg!(test) { 4 } else { 250 };

pub(crate) struct Restoring {
    checkout: Checkout,
    fragments: Vec<Fragment>,
    by_slot: BySlot,
    /// By fragment, how many marks it has.
    depths: Vec<u8>,
    /// Keeps and their excuses. They go on last, since a keep must come before those that it excuses in a list.
    keeps: Vec<(Slots, Mark)>,
    /// The operations whose links are worked out at the end, by the rule itself.
    linked: Vec<Op>,
    /// Each operation that is needed, and the one that needs it.
    needs: Vec<(Op, Op)>,
    /// The operations whose standing a level has changed.
    held: Unsettled,
    /// By chain, whether some of its links were counted as if no revert held them.
    has_counted: Vec<bool>,
}

impl Restoring {
    /// `None` unless the fragments hold each of the history's slots exactly once.
    pub fn new(history: &History, fragments: Vec<Fragment>) -> Option<Self> {
        let (mut checkout, chains) =
            (Checkout { known: history.graph.len, ..Checkout::default() }, history.chains.len());
        checkout.standings.reserve_loaded(chains);
        checkout.standings.resize_with(chains, Standings::default);
        let by_slot = BySlot::new(&fragments, history.chains.iter().map(|chain| chain.numbers::<false>()))?;
        let (depths, (keeps, linked, needs, held)) = (vec![0; fragments.len()], Default::default());
        Some(Self {
            checkout,
            fragments,
            by_slot,
            depths,
            keeps,
            linked,
            needs,
            held,
            has_counted: vec![false; chains],
        })
    }

    /// Takes in a chain whose strokes name only what exists. `None` if they do not fit the fragments.
    pub fn add_chain(&mut self, history: &History, chain: ChainIx) -> Option<()> {
        let (held, mut heirs, mut fits) = (history.chain(chain), Vec::new(), Some(()));
        let (effects, all) = (&held.strokes().effects, held.numbers::<true>());
        held.each_stroke(all.clone(), |stroke, ops| match stroke.body {
            Body::Insert { .. } | Body::Soft { .. } => {}
            Body::Erase { forward, first, .. } => {
                let (op, count) = (Op { chain, seq: ops.start }, ops.end - ops.start);
                let start = if forward { first.n } else { first.n + 1 - count };
                let mark = Mark::new(MarkKind::Delete, op, first.n, if forward { 1 } else { -1 });
                // A fragment can go on into the next row of erasures.
                let last = self.mark(Slots { chain: first.chain, start, end: start + count }, mark);
                fits = fits.and(last.filter(|&last| all.contains(&mark.op(last).seq)).map(drop));
            }
            Body::General { start, end, .. } => {
                let op = Op { chain, seq: ops.start };
                fits = fits.and(self.add_effects(history, op, &effects[start as usize..end as usize], &mut heirs));
            }
        });
        // A claim's release comes after it, so only now is it known which heirs are in effect.
        heirs.retain(|&(heir, _)| self.checkout.standing(heir) == Standing::InEffect);
        for (heir, from) in heirs {
            let lineage = &mut self.checkout.marks.lineage;
            lineage.entry(heir).or_default().upholds = true;
            let upholders = &mut lineage.entry(from).or_default().heirs;
            if upholders.last() != Some(&heir) {
                upholders.push(heir);
            }
            self.has_counted[chain as usize] = true;
        }
        fits
    }

    #[inline(always)]
    fn add_effects(&mut self, history: &History, op: Op, effects: &[Effect], heirs: &mut Vec<(Op, Op)>) -> Option<()> {
        let mut kept = None;
        for &effect in effects {
            match effect {
                Effect::Delete(slots) => _ = self.mark(slots, Mark::new(MarkKind::Delete, op, 0, 0))?,
                Effect::Cover(slots) => _ = self.mark(slots, Mark::new(MarkKind::Cover, op, 0, 0))?,
                Effect::Keep(slots) => self.keeps.push((*kept.insert(slots), Mark::new(MarkKind::Keep, op, 0, 0))),
                Effect::Excuse(excused) => self.keeps.push((kept?, Mark::new(MarkKind::Excuse, excused, 0, 0))),
                Effect::Level { target, .. } => {
                    // Format 1 has many withdrawals of a run's own edits.
                    let edits = &history.targets[target as usize].edits;
                    if !edits.is_empty() && edits.iter().all(|ops| ops.chain == op.chain) {
                        self.checkout.read_level(history, target, &mut self.held);
                    }
                }
                Effect::Inherit(from) => heirs.push((op, from)),
                Effect::Op(Link::Needs, needed) => self.needs.push((needed, op)),
                Effect::Op(Link::Release, claim) if self.count_release(history, op, effects, claim) => {}
                Effect::Op(Link::Release | Link::Unless, _) | Effect::Target(..) | Effect::Slot(..) => {
                    self.linked.extend((self.linked.last() != Some(&op)).then_some(op));
                }
                _ => {}
            }
        }
        Some(())
    }

    /// Counts the usual release: all that its operation does, of an earlier one in its chain that withdraws nothing.
    fn count_release(&mut self, history: &History, op: Op, effects: &[Effect], claim: Op) -> bool {
        let is_usual = matches!(effects, [Effect::Number(..), _])
            && claim.chain == op.chain
            && claim.seq < op.seq
            && !history.effects(claim).iter().any(holds_others);
        if is_usual {
            self.checkout.acting.insert(op);
            let standings = &mut self.checkout.standings[op.chain as usize];
            standings.hold(claim.into(), history.written(claim.into()), Hold::Withdrawn, true);
            self.has_counted[op.chain as usize] = true;
        }
        is_usual
    }

    /// Marks the fragments that start among some slots. Gives the number of the last slot that this reaches.
    #[inline(always)]
    fn mark(&mut self, slots: Slots, mark: Mark) -> Option<u32> {
        let (marks, mut made, mut last) = (&mut self.checkout.marks, None, slots.start);
        for index in self.by_slot.starting_in(slots) {
            let (fragment, depth) = (&mut self.fragments[index], &mut self.depths[index]);
            let next = fragment.marks();
            if made.replace(next) != Some(next) {
                (marks.all().len() < MOST_MARKS).then_some(())?;
                marks.push(Mark { next, ..mark });
            }
            fragment.set_marks(marks.all().len() as MarkList);
            (*depth, last) = (depth.saturating_add(1), fragment.slots.end - 1);
        }
        Some(last)
    }

    /// Call it once the history has indexed every chain.
    pub fn finish(mut self, history: &History) -> Option<Checkout> {
        std::mem::take(&mut self.keeps).into_iter().try_for_each(|(slots, mark)| self.mark(slots, mark).map(drop))?;
        let Self { mut checkout, fragments, by_slot, depths, linked, needs, held: mut unsettled, has_counted, .. } =
            self;
        checkout.tree = Tree::from_fragments(&fragments, &by_slot);
        checkout.marks.trim();
        (0..history.targets.len() as u32).for_each(|target| checkout.read_level(history, target, &mut unsettled));
        unsettled.retain(|ops| has_counted[ops.chain as usize]);
        let is_out = |op: Op| checkout.standing(op) != Standing::InEffect;
        unsettled.extend(needs.iter().filter(|&&(needed, _)| is_out(needed)).map(|&(_, op)| op.into()));
        // An heir that is out of effect passes on the covers that it has inherited, if it has heirs of its own.
        let lineage = checkout.marks.lineage.iter();
        let mut idle: Vec<Op> = lineage.filter(|(op, own)| !own.upholds && is_out(**op)).map(|(op, _)| *op).collect();
        idle.sort_unstable();
        unsettled.extend(idle.iter().chain(&linked).map(|&op| op.into()));
        if checkout.tree.markers().next().is_some() {
            let mut arrangement = Arrangement::of(&checkout.tree);
            linked.iter().for_each(|&op| arrangement.add_move(history, &checkout.tree, op));
            checkout.arrangement = Some(Box::new(arrangement));
        }
        checkout.affected(history, unsettled);
        checkout.rearrange(history, &mut Watch::Nothing);
        checkout.stirred.clear();
        checkout.standings.iter_mut().for_each(Standings::shrink_to_fit);
        let crowded = fragments.iter().zip(depths).filter(|&(_, depth)| depth > CROWDED);
        crowded.for_each(|(fragment, _)| checkout.digest_again(fragment.slots, 0));
        Some(checkout)
    }
}
