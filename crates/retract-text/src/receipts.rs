//! What a write did not achieve, where that is in no report.

use crate::checkout::{Form, OpSet, Standing};
use crate::local::{Effect, Link, Op, Ops, RunIx};
use crate::{ChangeId, Choice, Choices, Document, Error, Outvoted, RunId};

impl Document {
    /// The choices of a revert that found its edits taken back already, where the earlier decision differs.
    pub fn overtaken(&self, revert: RunId, choices: &Choices) -> Result<Vec<Outvoted>, Error> {
        let (view, history, mut lost) = (self.view(), &self.history, Vec::new());
        let is_late = self.revert_info(revert).is_some_and(|info| info.redundant && info.takes_back && info.reverted);
        let has_chosen = choices.contested != Choice::Exact || !choices.named.is_empty();
        for (index, _) in view.selected_levels(view.find_revert(revert)?).into_iter().filter(|_| is_late) {
            let target = &history.targets[index as usize];
            let standing = self.standing_choices(target.run);
            let Some(first) = view.level_writer(index).filter(|_| has_chosen || !standing.is_empty()) else { continue };
            for passage in self.redline(history.run(target.run).id)? {
                let edits = history.passage_edits([&passage.id])?;
                let is_in = |others: &[Ops]| others.iter().any(|other| edits.iter().any(|ops| ops.overlap(*other) > 0));
                let named = choices.named.iter().find(|(id, _)| *id == passage.id).map(|(_, choice)| *choice);
                let decided = standing.iter().find(|(_, _, edits)| is_in(edits)).map(|&(op, choice, _)| (op, choice));
                let is_open = passage.contested || decided.is_some();
                let (chosen, (by, stands)) =
                    (named.unwrap_or(choices.contested), decided.unwrap_or((first, Choice::Exact)));
                if is_open && chosen != stands && (target.edits.is_empty() || is_in(&target.edits)) {
                    lost.push(Outvoted { passage: passage.id, chosen, stands, by: history.run_of(by.chain).id });
                }
            }
        }
        Ok(lost)
    }

    /// The choices in effect about a run's edits, oldest first.
    fn standing_choices(&self, run: RunIx) -> Vec<(Op, Choice, &[Ops])> {
        let history = &self.history;
        let chosen = |&op: &Op| {
            history.effects(op).iter().find_map(|effect| match *effect {
                Effect::Target(Link::Spares, edits) => {
                    Some((op, Choice::Keep, &history.targets[edits as usize].edits[..]))
                }
                Effect::Target(Link::Original, edits) if !history.is_removal(op) => {
                    Some((op, Choice::Original, &history.targets[edits as usize].edits[..]))
                }
                _ => None,
            })
        };
        let in_effect = history.choices(run).iter().filter(|&&op| self.present.standing(op) == Standing::InEffect);
        let mut standing: Vec<_> = in_effect.filter_map(chosen).collect();
        standing.sort_by(|a, b| history.by_age(&a.0, &b.0));
        standing
    }

    /// What still shows of the text that withdrawn changes wrote, since others have changed the value that it is part of.
    /// Costs in proportion to those changes.
    pub fn left_by_undo(&self, first: &ChangeId, last: &ChangeId) -> Result<Vec<String>, Error> {
        let (view, none, mut left) = (self.view(), OpSet::EMPTY, Vec::new());
        for ops in self.span_target(first, last)?.edits {
            let stretches = view.stretches_in(self.history.written(ops), &none);
            let shown = stretches.filter(|it| it.visible && it.form == Form::Text && it.writer == Standing::Withdrawn);
            left.extend(shown.map(|it| (view.offset_of(it.start()).chars, it.slots)));
        }
        left.sort_unstable();
        let spell = |row: &[(u32, crate::local::Slots)]| {
            let mut text = String::new();
            row.iter().for_each(|&(_, slots)| self.history.spell(slots, &mut text));
            Some(text.trim().to_owned()).filter(|text| !text.is_empty())
        };
        Ok(left.chunk_by(|(at, slots), (next, _)| at + slots.len() == *next).filter_map(spell).collect())
    }
}
