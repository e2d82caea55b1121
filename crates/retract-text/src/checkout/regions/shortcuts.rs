//! Two common cases in which a read would replay a whole row of typing for each key.

use super::fence::Fence;
use super::survey::{Strip, Surveyor, fragments_of};
use crate::checkout::{Form, Standing};
use crate::local::{Effect, Link, Op, Ops, Slots};

impl Surveyor<'_> {
    /// Whether Ctrl-Z has just taken back the newest keys from some on, none of which was read. That leads back to a text
    /// which has stood, by the rule for slots.
    pub(super) fn leads_back(&self, ops: Ops) -> bool {
        let (view, history, graph) = (self.view, self.view.history, &self.view.history.graph);
        let (first, all) =
            (Op { chain: ops.chain, seq: ops.start }, Ops { end: history.chain(ops.chain).next_seq, ..ops });
        let is_newest =
            graph.segments.last().is_some_and(|last| last.leads() && last.lv.max(view.read_at) <= history.lv(first));
        let is_among_all = |target: u32| history.targets[target as usize].edits.iter().all(|&ops| all.covers(ops));
        let comes_to_nothing = |(standing, ops): (Standing, Ops)| {
            (ops.start..ops.end).all(|seq| match (standing, history.effects(Op { seq, ..first })) {
                (Standing::InEffect, &[Effect::Target(Link::Withdraw, target)]) => is_among_all(target),
                (Standing::Withdrawn, effects) => {
                    effects.iter().all(|it| matches!(it, Effect::Delete(_) | Effect::Right(_)))
                }
                _ => false,
            })
        };
        // What showed only by a hold would not come back.
        let was_plain = |at| {
            let fragment = view.fragment(at);
            let (writer, same) = view.standings[fragment.slots.chain as usize].at_char(fragment.slots.start);
            fragment.form() == Form::Text
                && (writer == Standing::InEffect && fragment.slots.end <= same.end
                    || history.written(all).covers(fragment.slots))
                && view.marks().live(fragment.marks()).all(|mark| {
                    [fragment.slots.start, fragment.slots.end - 1]
                        .iter()
                        .all(|&n| view.standing(mark.op(n)) == Standing::Withdrawn)
                })
        };
        is_newest && view.standings_of(all).all(comes_to_nothing) && fragments_of(view, ops).into_iter().all(was_plain)
    }

    /// A region without the middle of each long text that one run typed from left to right, unseen by all others there.
    /// Where no level bears, only words are read, and nothing in that middle is in a word with anything else.
    pub(super) fn abridged(&mut self, strips: &[Strip]) -> Option<Vec<Strip>> {
        let (view, history) = (self.view, self.view.history);
        strips.iter().all(|it| it.form == Form::Text && it.spent == 0 && !history.is_soft(it.slots)).then_some(())?;
        let present = strips
            .iter()
            .flat_map(|it| self.ops_in(it))
            .map(|ops| Ops { end: ops.end.min(view.cut(ops.chain)), ..ops });
        let mut chains = Ops::normalize(present);
        chains.dedup_by(|next, last| next.chain == last.chain && last.join(Ops { start: last.end, ..*next }));
        chains.iter().all(|&ops| !self.is_named(ops)).then_some(())?;
        let is_unseen = |strip: &Strip| {
            let own = chains.iter().find(|ops| ops.chain == strip.slots.chain);
            let saw = |ops: &Ops, own: &Ops| {
                history.saw(Op { chain: ops.chain, seq: ops.end - 1 }, Op { chain: own.chain, seq: own.start })
            };
            own.is_some_and(|own| chains.iter().all(|ops| ops == own || !saw(ops, own)))
        };
        let is_own = |strip: &Strip| view.marks().iter(strip.marks).all(|mark| mark.chain == strip.slots.chain);
        let mut kept = Vec::with_capacity(strips.len());
        let goes_on = |a: &Strip, b: &Strip| a.slots.chain == b.slots.chain && !a.parted && is_own(a) && is_own(b);
        for text in strips.chunk_by(goes_on) {
            let is_in_order = text.iter().filter(|strip| strip.marks == 0).is_sorted_by_key(|strip| strip.slots.start);
            match [true, false].map(|forward| self.past_fence(text, forward)) {
                [Some(head), Some(tail)] if head < tail && is_in_order && is_unseen(&text[0]) => {
                    let [first, last] = [head, tail].map(|it| text[it.0]);
                    kept.extend(&text[..head.0]);
                    kept.push(Strip { slots: Slots { end: head.1 + 1, ..first.slots }, parted: false, ..first });
                    kept.push(Strip { slots: Slots { start: tail.1, ..last.slots }, ..last });
                    kept.extend(&text[tail.0 + 1..]);
                }
                _ => kept.extend(text),
            }
        }
        Some(kept)
    }

    /// The strip and the slot at which the first fence from one end is complete.
    fn past_fence(&self, strips: &[Strip], forward: bool) -> Option<(usize, u32)> {
        let (view, mut fence) = (self.view, Fence::default());
        let uncut = strips.iter().enumerate().filter(|(_, strip)| strip.marks == 0);
        let present = |slots: Slots| Slots { end: slots.end.min(view.cut_char(slots.chain)), ..slots };
        let mut slots = uncut.flat_map(|(index, strip)| present(strip.slots).each().map(move |slot| (index, slot)));
        let (index, slot) =
            std::iter::from_fn(|| if forward { slots.next() } else { slots.next_back() }).find(|it| {
                fence.pass(view.history.char(it.1), forward);
                fence.is_passed()
            })?;
        Some((index, slot.n))
    }
}
