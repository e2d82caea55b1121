//! Finds the few of a turn's stretches that anyone has come near since its edits began, in one pass over their
//! surroundings. It goes by whole runs, so it reads no operation of the older text, however much of that lies hidden there.

use super::strip::LONGEST_TOKEN;
use crate::checkout::{Fragment, OpSet, Standing, Stretch, View};
use crate::local::{Op, Ops, Slots};
use crate::review::ground::Following;
use crate::review::meter::affords;
use crate::review::without;

/// Following so many later operations costs about as much as a close look around one span of touched slots.
const LATER_PER_SPAN: u32 = 20;
/// A word beside a stretch ends within so many characters, with any soft spaces in it and the blank after it.
const REACH: u32 = 2 * LONGEST_TOKEN as u32 + 2;
/// Finding a stretch costs as much as passing this many fragments.
const FINDING_STEPS: usize = 4;

impl View<'_> {
    /// The stretches of some `touched` slots, but for those around which all has stood as it does since before the `turned`
    /// edits, which stand as `expected`. `None` if there is too much later work to tell.
    pub(super) fn near_newcomers(self, turned: &OpSet, expected: Standing, touched: &[Slots]) -> Option<Vec<Stretch>> {
        let is_new = self.newcomers(turned, expected, (touched.len() as u32).saturating_mul(LATER_PER_SPAN))?;
        let stretches = touched.iter().flat_map(|&slots| self.stretches_in(slots, turned));
        let placed = |stretch: Stretch| {
            let at = self.offset_of(stretch.start()).chars;
            (at, at + if stretch.visible { stretch.slots.len() } else { 0 }, stretch.slots)
        };
        let mut stretches = Vec::from_iter(stretches.take_while(|_| affords(FINDING_STEPS)).map(placed));
        stretches.sort_unstable_by_key(|&(start, end, _)| u64::from(start) << 32 | u64::from(end));
        let has_newcomer = |fragment: &Fragment| {
            let marking = self.marks().iter(fragment.marks()).map(|mark| mark.chain);
            marking.chain([fragment.slots.chain]).any(|chain| is_new[chain as usize])
        };
        let mut near = Vec::new();
        for row in stretches.chunk_by(|one, next| next.0 <= one.1 + 2 * REACH) {
            let (mut at, mut found) = (row[0].0.saturating_sub(REACH), Vec::new());
            let fragments = self.fragments_in(at..self.size().chars.min(row[row.len() - 1].1 + REACH));
            for (_, fragment) in fragments.take_while(|_| affords(1)) {
                let start = at;
                at += fragment.size().chars;
                found.extend(has_newcomer(&fragment).then_some((start, at)));
            }
            let is_near = |&&(start, end, _): &&(u32, u32, Slots)| {
                found.get(found.partition_point(|it| it.1 + REACH < start)).is_some_and(|it| it.0 <= end + REACH)
            };
            near.extend(row.iter().filter(is_near).flat_map(|&(.., slots)| self.stretches_in(slots, turned)));
        }
        Some(near)
    }

    /// By chain, whether its run has an operation that the first turned edit had not seen, or that such a one bears on.
    /// The turned edits count only if some of them stand apart from the rest.
    fn newcomers(self, turned: &OpSet, expected: Standing, most_others: u32) -> Option<Vec<bool>> {
        let history = self.history;
        // A run's opening has seen nothing.
        let first = |ops: &Ops| Op { chain: ops.chain, seq: ops.start.max(1).min(ops.end - 1) };
        let began = turned.ops.iter().map(first).min_by(|a, b| history.by_age(a, b))?;
        let most = turned.ops.iter().map(|ops| ops.len()).sum::<u32>().saturating_add(most_others);
        (history.graph.len - history.lv(began) <= most).then_some(())?;
        let unseen = history
            .unseen_by(began)
            .into_iter()
            .map(|cut| Ops { end: history.chain(cut.chain).next_seq, ..cut.into() });
        let (mut reached, mut is_new) = (Vec::new(), vec![false; history.chains.len()]);
        let following = Following { step: None, most, has_heirs: false, stirred_since: u32::MAX };
        self.each_borne_on(unseen.collect(), following, |ops, effect| reached.extend(effect.is_none().then_some(ops)))?;
        let is_upkeep = |ops: Ops| (ops.start..ops.end).all(|seq| history.is_aside(Op { chain: ops.chain, seq }));
        let standings = turned.ops.iter().flat_map(|&ops| self.standings_of(ops));
        let apart = standings.filter(|&(it, ops)| it != expected && !(it == Standing::Withdrawn && is_upkeep(ops)));
        for ops in without(&Ops::normalize(reached), &turned.ops).into_iter().chain(apart.map(|it| it.1)) {
            history.run_of(ops.chain).chains.iter().for_each(|&chain| is_new[chain as usize] = true);
        }
        Some(is_new)
    }
}
