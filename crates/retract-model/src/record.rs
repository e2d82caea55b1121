//! A way in by slots, for testing an engine's rule apart from its origin's policy, its order and its levels.
//!
//! An engine has the slots only in their present order, and reads the past in that. So a marker shows, as a stop, to the
//! steps that saw its move otherwise than it stands now, unless they saw its text cut.

use std::collections::BTreeMap;
use std::rc::Rc;

use retract_prose::placing::Lean;

use crate::view::{Standing, View};
use crate::{Change, Form, History, How, Mark, Op, OpId, RunId, Slot, SlotId, Target, Version};

/// All that a replica has stored.
pub struct Record {
    /// In the order in which they show now, hidden ones too.
    pub slots: Vec<StoredSlot>,
    /// Oldest first.
    pub steps: Vec<StoredStep>,
    pub now: Sight,
}

pub struct StoredSlot {
    /// For a marker, the cut that its move pastes.
    pub pastes: Option<OpId>,
    pub letter: char,
    pub is_soft: bool,
    pub writer: OpId,
    pub deleters: Vec<OpId>,
    pub menders: Vec<[OpId; 2]>,
}

pub struct StoredStep {
    pub run: RunId,
    /// The first step of its change.
    pub change: OpId,
    /// Its run's step before it.
    pub follows: Option<OpId>,
    pub how: How,
    pub supplies: Vec<SlotId>,
    pub saw: Sight,
}

pub struct Sight {
    /// By step, with whether a reviewer has named it other than with its whole run.
    pub standings: Vec<(Standing, bool)>,
    /// The marks that choices have turned off, each with the step that did.
    pub dropped: BTreeMap<Mark, OpId>,
}

impl Record {
    /// The text that each step saw, and then the present one.
    pub fn texts(&self) -> Vec<String> {
        let mut history = History { roots: (0..self.slots.len()).collect(), ..History::default() };
        for &StoredSlot { letter, writer, pastes, ref deleters, ref menders, .. } in &self.slots {
            let is_marker = self.steps[writer].how == How::Moved;
            let form = if is_marker { Form::Marker { opens: false, by_lines: false } } else { Form::Text };
            let (deleters, menders, (styles, children)) = (deleters.clone(), menders.clone(), Default::default());
            history.slots.push(Slot { letter, form, writer, deleters, menders, styles, lean: Lean::Free, children });
            history
                .stops
                .extend(is_marker.then(|| (writer, (self.now.standings[writer].0 == Standing::InEffect, pastes))));
        }
        let change = |step: &StoredStep| Change { time: 0, base: self.version(&step.saw), review: None };
        history.changes = self.steps.iter().map(change).collect();
        self.steps.iter().for_each(|step| self.add(&mut history, step));
        let now = self.view(&mut history, &self.now);
        history.ops.iter().map(|op| &op.seen).chain([&now]).map(|view| view.text()).collect()
    }

    fn version(&self, sight: &Sight) -> Version {
        let mut version = Version::default();
        let known = self.steps.iter().zip(&sight.standings).filter(|it| it.1.0 != Standing::Absent);
        known.for_each(|(step, _)| version.add(step.change));
        version
    }

    fn view(&self, history: &mut History, sight: &Sight) -> Rc<View> {
        let (mut version, standings) = (self.version(sight), &sight.standings[..history.ops.len()]);
        history.flip(&mut version, Target::Ops((0..standings.len()).filter(|&op| standings[op].1).collect()), false);
        let dropped = sight.dropped.iter().map(|(&mark, &by)| (mark, self.steps[by].change)).collect();
        history.show(View { version, standings: standings.iter().map(|it| it.0).collect(), dropped, ..View::default() })
    }

    fn add(&self, history: &mut History, step: &StoredStep) {
        let (op, seen, &StoredStep { run, change, follows, how, .. }) =
            (history.ops.len(), self.view(history, &step.saw), step);
        let wrote = Vec::from_iter((0..self.slots.len()).filter(|&slot| self.slots[slot].writer == op));
        let deleted = Vec::from_iter((0..self.slots.len()).filter(|&slot| self.slots[slot].deleters.contains(&op)));
        let is_soft = |slot: SlotId| self.slots[slot].is_soft && wrote.contains(&slot);
        let typed = wrote.iter().find(|&&slot| !is_soft(slot));
        let old = deleted.first().copied().or_else(|| (0..*typed?).rfind(|&it| seen.shows(it) || is_soft(it)));
        for &slot in &wrote {
            let sides = (0..slot).rfind(|&it| seen.shows(it)).zip((slot..self.slots.len()).find(|&it| seen.shows(it)));
            if is_soft(slot) {
                history.slots[slot].form = Form::Soft(sides.map_or([slot; 2], Into::into));
            }
            history.slots[slot].styles = old.filter(|_| how == How::Restyled);
        }
        let (supplies, row) = (step.supplies.clone(), vec![op]);
        history.ops.push(Op {
            run,
            change,
            time: op,
            follows,
            how,
            wrote,
            deleted,
            supplies,
            seen,
            row,
            ..Op::default()
        });
        if how != How::Moved {
            history.read_key(op);
        }
        // Where a run has forked, only the oldest key goes on.
        let before = |op: &Op| op.row.iter().nth_back(1).copied();
        if history.ops[..op].iter().any(|other| before(other) == before(&history.ops[op])) {
            history.ops[op].row = vec![op];
        }
    }
}
