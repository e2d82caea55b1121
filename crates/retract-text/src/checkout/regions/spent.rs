//! Finds the edits that a read can leave out, so that reverted runs cost nothing where they pile up.
//!
//! A run's edits between two fences are *spent* if the whole run stands taken back, and every other key there had either
//! seen none of it or seen all its reverts and undos. Then nothing holds them, and no page but their own has shown them.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::ByChain;
use super::fence::{Fence, Walker};
use super::survey::{Strip, Surveyor};
use crate::checkout::{Cursor, Form, Standing};
use crate::local::{ChainIx, Op, Ops, RunIx, count_step};

/// Past these, edits are not taken for spent, which only costs time.
const MOST_STRIPS: usize = 4_096;
const MOST_NESTED: usize = 64;

/// A run that stands taken back whole.
struct Reverted {
    first: Op,
    /// `None` if a preview only supposes that it is taken back, so that no key saw it so.
    switches: Option<Vec<Op>>,
    /// The history has no others beyond this version.
    has_all_switches: bool,
}

#[derive(Default)]
pub(super) struct Spent {
    runs: ByChain<Option<Rc<Reverted>>>,
    known: FxHashMap<(Cursor, ChainIx), bool>,
    nested: usize,
}

impl Surveyor<'_> {
    fn reverted(&mut self, chain: ChainIx) -> Option<Rc<Reverted>> {
        let (view, history, held) = (self.view, self.view.history, self.view.history.chain(chain));
        let work_out = || {
            let (all, is_present) = (Ops { chain, start: 0, end: held.next_seq }, |op: Op| op.seq < view.cut(op.chain));
            let whole = history.targets_in(held.run).find(|&it| history.targets[it as usize].edits.is_empty());
            let is_stored = whole.is_some_and(|target| history.level_among(target, is_present) % 2 == 1);
            let switches = Vec::from_iter(history.switches_of(all).into_iter().filter(|&op| is_present(op)));
            // A choice or a claim can hold what no key does.
            let only_turns =
                |op: &Op| history.chain(op.chain).edits_text || !history.effects(*op).iter().any(|it| it.binds());
            let is_plain = !held.forked
                && !history.is_released(chain)
                && history.choices(held.run).is_empty()
                && switches.iter().all(only_turns)
                && view.standings_of(all).all(|it| it.0 != Standing::InEffect);
            let first = Op { chain, seq: all.end.min(2) - 1 };
            let has_all_switches = view.cuts().is_empty() || history.switches_of(all).len() == switches.len();
            is_plain.then(|| Rc::new(Reverted { first, has_all_switches, switches: is_stored.then_some(switches) }))
        };
        self.spent.runs.entry(chain).or_insert_with(work_out).clone()
    }

    /// Whether what a chain has done to a fragment is spent.
    #[inline]
    pub(super) fn is_spent(&mut self, at: Cursor, chain: ChainIx) -> bool {
        if self.view.standings[chain as usize].whole == 0 || !self.view.history.chain(chain).edits_text {
            return false;
        }
        if let Some(&known) = self.spent.known.get(&(at, chain)) {
            return known;
        }
        let Some(run) = self.reverted(chain).filter(|_| self.spent.nested < MOST_NESTED) else { return false };
        let mut own = smallvec![at];
        self.spent.nested += 1;
        let is_spent = self.survey_spent(at, &run, &mut own).is_some();
        self.spent.nested -= 1;
        self.spent.known.extend(own.into_iter().map(|at| ((at, chain), is_spent)));
        is_spent
    }

    /// Lists the run's `own` fragments up to its fences. Stops with `None` at whatever may have seen them in effect.
    fn survey_spent(&mut self, at: Cursor, run: &Reverted, own: &mut SmallVec<[Cursor; 8]>) -> Option<()> {
        let (view, mut others, mut passed) = (self.view, SmallVec::new(), 0);
        self.stood_beside(&Strip::of(view, at, view.fragment(at).slots), run, &mut others)?;
        for forward in [false, true] {
            let (mut walker, mut fence) = (Walker::new(view, at, forward), Fence::default());
            while let Some(strip) = walker.peek(view).filter(|_| !fence.is_passed()) {
                count_step();
                passed = Some(passed + 1).filter(|&passed| passed < MOST_STRIPS)?;
                if strip.slots.chain == run.first.chain
                    || view.marks().iter(strip.marks).any(|it| it.chain == run.first.chain)
                {
                    fence = Fence::default();
                    own.push(strip.at);
                }
                match self.stood_beside(&strip, run, &mut others)? {
                    true => _ = walker.take_for(view, &mut fence),
                    false => walker.take_all(),
                }
            }
        }
        Some(())
    }

    /// Whether a strip was on every page while a run was in effect. `others` has the runs that were met, each with whether
    /// it came later. The rule tells one that edited here both before and after from one that was not interrupted.
    fn stood_beside(
        &mut self,
        strip: &Strip,
        run: &Reverted,
        others: &mut SmallVec<[(RunIx, bool); 8]>,
    ) -> Option<bool> {
        let (view, history, mut stood) = (self.view, self.view.history, strip.form == Form::Text);
        (strip.form != Form::Marker).then_some(())?;
        for (index, ops) in self.ops_in(strip).into_iter().enumerate() {
            let (is_writer, end) = (index == 0, ops.end.min(view.cut(ops.chain)));
            stood &= ops.chain != run.first.chain && !(is_writer && end < ops.end);
            if ops.chain == run.first.chain {
                continue;
            }
            // A key that has just gone may have held it, and may have seen an undo that has gone too.
            (end == ops.end || run.has_all_switches).then_some(())?;
            let [first, last] = [ops.start, ops.end - 1].map(|seq| Op { chain: ops.chain, seq });
            let other = (history.chain(ops.chain).run, history.clock(last) > history.clock(run.first));
            if other.1 && !run.switches.as_ref()?.iter().all(|&switch| history.saw(first, switch))
                || others.contains(&(other.0, !other.1))
            {
                return None;
            }
            others.extend((!others.contains(&other)).then_some(other));
            stood = stood
                && match (is_writer, other.1) {
                    (_, true) => !is_writer,
                    (true, false) => !self.is_named(ops) && history.saw(run.first, last),
                    (false, false) => self.was_spent_for(strip.at, ops.chain, run.first),
                };
        }
        Some(stood)
    }

    /// Whether what a chain has done to a fragment is spent, and a key had seen that it is taken back.
    pub(super) fn was_spent_for(&mut self, at: Cursor, chain: ChainIx, key: Op) -> bool {
        let history = self.view.history;
        let saw_all =
            |run: Rc<Reverted>| run.switches.as_ref().is_some_and(|all| all.iter().all(|&it| history.saw(key, it)));
        self.is_spent(at, chain) && self.reverted(chain).is_some_and(saw_all)
    }

    /// Notes in a strip which of its marks are spent.
    pub(super) fn note_spent(&mut self, strip: &mut Strip, counts: &dyn Fn(ChainIx) -> bool) {
        let chains = [strip.slots.chain].into_iter().chain(self.view.marks().iter(strip.marks).map(|mark| mark.chain));
        strip.spent = chains
            .zip(0..u64::BITS)
            .map(|(chain, bit)| u64::from(counts(chain) && self.is_spent(strip.at, chain)) << bit)
            .sum();
    }
}
