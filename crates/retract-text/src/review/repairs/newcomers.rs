//! Finds the few of a turn's slots that anyone has come near since its edits began, from the side of those who came. So
//! it reads nothing where they have not been, however much lies hidden there.

use super::strip::LONGEST_TOKEN;
use crate::checkout::{OpSet, Standing, View};
use crate::local::{Op, Ops, Slots};
use crate::review::ground::Following;
use crate::review::meter::affords;
use crate::review::without;

/// Following so many later operations costs about as much as a look around one span of touched slots.
const LATER_PER_SPAN: u32 = 2;
/// A word beside a stretch ends within so many characters, with any soft spaces in it and the blank after it.
const REACH: u32 = 2 * LONGEST_TOKEN as u32 + 2;

impl View<'_> {
    /// Some `touched` slots, but for those around which all has stood as it does since before the `turned` edits, which
    /// stand as `expected`. `None` if there is too much later work to tell.
    pub(super) fn near_newcomers(self, turned: &OpSet, expected: Standing, touched: &[Slots]) -> Option<Vec<Slots>> {
        let slots = self.newcomers(turned, expected, (touched.len() as u32).saturating_mul(LATER_PER_SPAN))?;
        let around = |(start, end): (u32, u32)| start.saturating_sub(REACH)..self.size().chars.min(end + REACH);
        let mut places = Vec::from_iter(self.extents(slots).map(around));
        places.sort_unstable_by_key(|it| it.start);
        places.dedup_by(|next, last| (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some());
        // Looking around all of them costs less than passing much text that is far from any.
        let chars = |slots: &Slots| slots.len() as usize + 2 * REACH as usize;
        (places.iter().map(|it| it.len()).sum::<usize>() <= touched.iter().map(chars).sum::<usize>() / 16)
            .then_some(())?;
        let fragments = places.into_iter().flat_map(|text| self.fragments_in(text)).take_while(|_| affords(1));
        Some(without(touched, &without(touched, &Slots::normalize(fragments.map(|(at, _)| self.fragment(at).slots)))))
    }

    /// The slots of the operations that the first turned edit had not seen, and of all that those bear on. The turned edits
    /// count only if they stand apart from the rest.
    fn newcomers(self, turned: &OpSet, expected: Standing, most_others: u32) -> Option<Vec<Slots>> {
        let history = self.history;
        // A run's opening has seen nothing.
        let first = |ops: &Ops| Op { chain: ops.chain, seq: ops.start.max(1).min(ops.end - 1) };
        let began = turned.ops.iter().map(first).min_by(|a, b| history.by_age(a, b))?;
        let most = turned.ops.iter().map(|ops| ops.len()).sum::<u32>().saturating_add(most_others);
        (history.graph.len - history.lv(began) <= most && self.cuts().is_empty()).then_some(())?;
        let rest = |cut: Op| Ops { end: history.chain(cut.chain).next_seq, ..cut.into() };
        let unseen = Ops::normalize(history.unseen_by(began).into_iter().map(rest));
        let is_upkeep = |ops: Ops| (ops.start..ops.end).all(|seq| history.is_aside(Op { chain: ops.chain, seq }));
        let standings = turned.ops.iter().flat_map(|&ops| self.standings_of(ops));
        let apart = standings.filter(|&(it, ops)| it != expected && !(it == Standing::Withdrawn && is_upkeep(ops)));
        let apart = Ops::normalize(apart.map(|it| it.1));
        let together = OpSet { ops: without(&turned.ops, &apart).into(), ..OpSet::EMPTY };
        let rows = [without(&unseen, &turned.ops), together.ops.to_vec(), apart.into_vec()].concat();
        self.reach_from(rows, Following { step: None, most, has_heirs: false, stirred_since: u32::MAX }, &together)
    }
}
