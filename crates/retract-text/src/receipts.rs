//! What a write did not achieve, where that is in no report.

use crate::checkout::{Form, OpSet, Standing};
use crate::local::{Effect, Link, Op, Ops, RunIx, Target};
use crate::{ChangeId, Choice, Choices, Document, Error, Outvoted, RunId, Version};

impl Document {
    /// The choices of a revert that found its edits taken back already, where the earlier decision differs. If it found
    /// only some of them so, those count that were taken back since the version at which it chose.
    pub fn overtaken(&self, revert: RunId, choices: &Choices) -> Result<Vec<Outvoted>, Error> {
        let (view, history, mut lost) = (self.view(), &self.history, Vec::new());
        let Some(info) = self.revert_info(revert).filter(|info| info.takes_back && info.reverted) else {
            return Ok(lost);
        };
        let (own, has_chosen) =
            (view.find_revert(revert)?, choices.contested != Choice::Exact || !choices.named.is_empty());
        for (index, _) in view.selected_levels(own) {
            let target = &history.targets[index as usize];
            let earlier: Vec<(Op, &Target)> = match &choices.seen {
                _ if info.redundant => Vec::from_iter(view.level_writer(index).map(|first| (first, target))),
                Some(seen) => self.taken_back_since(seen, history.opening(own), target.run),
                None => Vec::new(),
            };
            let standing = if earlier.is_empty() { continue } else { self.standing_choices(target.run) };
            if !has_chosen && standing.is_empty() {
                continue;
            }
            for passage in self.redline(history.run(target.run).id)? {
                let edits = history.passage_edits([&passage.id])?;
                let is_in = |others: &[Ops]| others.iter().any(|other| edits.iter().any(|ops| ops.overlap(*other) > 0));
                let holds = |target: &Target| target.edits.is_empty() || is_in(&target.edits);
                let Some(&(first, _)) = earlier.iter().find(|(_, held)| holds(held) && holds(target)) else { continue };
                let named = choices.named.iter().find(|(id, _)| *id == passage.id).map(|(_, choice)| *choice);
                let decided = standing.iter().find(|(_, _, edits)| is_in(edits)).map(|&(op, choice, _)| (op, choice));
                let is_open = passage.contested || decided.is_some();
                let (chosen, (by, stands)) =
                    (named.unwrap_or(choices.contested), decided.unwrap_or((first, Choice::Exact)));
                if is_open && chosen != stands {
                    lost.push(Outvoted { passage: passage.id, chosen, stands, by: history.run_of(by.chain).id });
                }
            }
        }
        Ok(lost)
    }

    /// The standing reverts of a run's edits that came between a version and a revert, with their targets.
    fn taken_back_since(&self, seen: &Version, revert: Op, run: RunIx) -> Vec<(Op, &Target)> {
        let (view, history) = (self.view(), &self.history);
        let is_between = |op: Op| {
            history.lv(op) < history.lv(revert)
                && !history.are_concurrent(op, revert)
                && self.includes(seen, &history.id(history.lv(op)).into()) == Ok(false)
        };
        let odd = history.run(run).targets.iter().filter(|&&target| view.level(target) % 2 == 1);
        let all = odd.filter_map(|&target| Some((view.level_writer(target)?, &history.targets[target as usize])));
        let mut found: Vec<_> = all.filter(|&(op, target)| !target.own && is_between(op)).collect();
        found.sort_by(|a, b| history.by_age(&a.0, &b.0));
        found
    }

    /// What a step has chosen for a run's passages, by their present names.
    pub(crate) fn choices_of(&self, step: Op, run: RunIx) -> Vec<(String, Choice)> {
        let mut own = self.standing_choices(run);
        own.retain(|(op, ..)| op.chain == step.chain);
        let passages = if own.is_empty() { None } else { self.redline(self.history.run(run).id).ok() };
        let chosen = |id: String| {
            let edits = self.history.passage_edits([&id]).ok()?;
            let is_in = |others: &[Ops]| others.iter().any(|other| edits.iter().any(|ops| ops.overlap(*other) > 0));
            own.iter().find(|(.., edits)| is_in(edits)).map(|&(_, choice, _)| (id, choice))
        };
        passages.into_iter().flatten().filter_map(|passage| chosen(passage.id)).collect()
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
