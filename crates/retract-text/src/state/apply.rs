//! Applies one operation to the history and the text.

use super::{Fragment, Mark, MarkKind, Unsettled, Watch};
use crate::Document;
use crate::history::strokes::{Body, Stroke};
use crate::local::{ChainIx, Effect, Op, Operation, Slots};

impl Document {
    /// Appends an operation to a chain. Its change must already be in the graph.
    #[inline]
    pub(crate) fn apply(&mut self, chain: ChainIx, operation: &Operation, watch: &mut Watch) {
        let held = &mut self.history.chains[chain as usize];
        let (op, start) = (Op { chain, seq: held.next_seq }, held.next_char());
        let in_effect = held.standings.whole == 0 && op.seq < held.standings.cut;
        held.push(chain, operation);
        let written = Slots { chain, start, end: held.next_char() };
        if operation.effects.is_empty() {
            return self.insert(written, &operation.text, operation.origins, in_effect, watch);
        }
        let step = match held.strokes().list.last() {
            Some(Stroke { body: Body::Erase { forward, .. }, .. }) => i8::from(*forward) * 2 - 1,
            _ => 0,
        };
        let (mut kept, mut unsettled) = (None, Unsettled::new());
        for &effect in &operation.effects {
            match effect {
                Effect::Delete(slots) => {
                    self.mark(slots, Mark::new(MarkKind::Delete, op, slots.start, step), in_effect, watch)
                }
                Effect::Cover(slots) => self.mark(slots, Mark::new(MarkKind::Cover, op, 0, 0), in_effect, watch),
                Effect::Keep(slots) => {
                    kept = Some(slots);
                    self.mark(slots, Mark::new(MarkKind::Keep, op, 0, 0), false, watch);
                }
                Effect::Excuse(excused) => {
                    let slots = kept.expect("an excuse follows a keep");
                    self.mark(slots, Mark::new(MarkKind::Excuse, excused, 0, 0), false, watch);
                }
                _ => self.note_effect(op, effect, &mut unsettled),
            }
        }
        self.insert(written, &operation.text, operation.origins, in_effect, watch);
        if kept.is_some() {
            unsettled.push(op.into());
        }
        if !unsettled.is_empty() {
            self.settle(&unsettled, watch);
        }
    }

    /// Records an effect that marks no slot. Adds the operations whose slots may have to flip to `unsettled`.
    pub(crate) fn note_effect(&mut self, op: Op, effect: Effect, unsettled: &mut Unsettled) {
        let run = self.history.chain(op.chain).run;
        match effect {
            Effect::Inherit(_) if unsettled.last() != Some(&op.into()) => unsettled.push(op.into()),
            Effect::Level { target, level } => self.write_level(target, op, level, unsettled),
            Effect::Attribute(index) => {
                let rank = (self.history.clock(op), self.history.run(run).id);
                let name = self.history.attributes[index as usize].0.clone();
                let winner = self.attributes.entry(name).or_insert((rank, index));
                *winner = (*winner).max((rank, index));
            }
            Effect::Close { .. } => {
                let closed = &mut self.runs[run as usize].closed_ms;
                *closed = closed.iter().copied().chain(effect.closing_time()).min();
                // A listing names each run's last edit, and should not have to hash it again.
                if let Some(last_edit) = self.history.prev(op).map(|prev| self.history.lv(prev)) {
                    self.history.pin(last_edit);
                }
                self.runs[run as usize].burst = None;
                self.history.chains[op.chain as usize].rest();
            }
            _ => {}
        }
    }

    /// Adds a mark to slots. Nothing can have excused it yet, so one that `hides` needs no other look at the rule.
    #[inline]
    fn mark(&mut self, mut slots: Slots, mark: Mark, hides: bool, watch: &mut Watch) {
        while !slots.is_empty() {
            let at = self.tree.find(slots.first());
            let fragment = self.tree.get(at);
            let part = Slots { end: slots.end.min(fragment.slots.end), ..slots };
            let marks = self.marks.list_of(Mark { next: fragment.marks(), ..mark });
            if hides && fragment.visible() && watch.is_on() {
                let offset = self.tree.remember_position(at, part.start);
                watch.note(&self.history, part, fragment.measure(part.len()), false, offset);
            }
            self.tree.update(at, part, |fragment| {
                fragment.set_marks(marks);
                fragment.set(Fragment::VISIBLE, fragment.visible() && !hides);
            });
            slots.start = part.end;
        }
    }
}
