//! What a receipt says of a reviewer's step, as things stand now.

use crate::checkout::Standing;
use crate::local::{Effect, Op, Ops};
use crate::{Action, Document, Error, Hunk, RunId, Size};

/// What has become of the passages that a revert selected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub taken_back: u32,
    /// Those that read as they did: by a choice, or since others had written over them.
    pub kept: u32,
}

impl Document {
    /// `None` unless it takes back one run, or a part of one.
    pub fn tally(&mut self, revert: RunId) -> Result<Option<Tally>, Error> {
        let info = self.revert_info(revert).ok_or(Error::UnknownRun(revert))?;
        let (&[run], true, None) = (&info.runs[..], info.takes_back, info.settlement) else { return Ok(None) };
        let since = self.hunks_since(&info.change.into())?;
        let changed = carried(&stretches(&self.effect(revert)?), &since);
        let (view, history, mut tally) = (self.view(), &self.history, Tally::default());
        let targets = view.selected_levels(view.find_revert(revert)?).into_iter().map(|(it, _)| it as usize);
        let named = Ops::normalize(targets.flat_map(|it| history.target_ops(&history.targets[it])));
        let is_named = |ops: &Ops| {
            let next = named.get(named.partition_point(|it| (it.chain, it.end) <= (ops.chain, ops.start)));
            next.is_some_and(|it| it.overlap(*ops) > 0)
        };
        for passage in self.redline(run)? {
            if !history.passage_edits([&passage.id])?.iter().any(is_named) {
                continue;
            }
            let next = changed.get(changed.partition_point(|&[_, end]| end < passage.at.chars));
            let is_changed = next.is_some_and(|&[start, _]| start <= (passage.at + passage.len).chars);
            // Taking back a move can show as a change to the text that it passed.
            let is_taken = passage.reverted && (is_changed || (passage.moved_from.is_some() && !info.redundant));
            tally.taken_back += u32::from(is_taken);
            tally.kept += u32::from(!is_taken && (!passage.reverted || passage.present != passage.original));
        }
        Ok(Some(tally))
    }

    /// The standing settlement of one of this one's places that has more say in how it reads, whichever came first.
    pub fn overruled_by(&self, settlement: RunId) -> Option<RunId> {
        let history = &self.history;
        let settled = |op: Op| {
            let places = history.effects(op).iter().filter_map(|effect| match *effect {
                Effect::Settles(index) => Some(&history.attributes[index as usize]),
                _ => None,
            });
            places.map(|(place, action)| (place, Action::named(action))).collect::<Vec<_>>()
        };
        // Each overrides or takes in those before it: leave, remove, restore, keep.
        let say = |op: Op| settled(op).first().map(|&(_, action)| action as u8);
        let own = history.opening(history.find_run(settlement).ok()?);
        // Choosing anew names no place of its own, and is told of its losses as a revert is.
        let places = settled(own).into_iter().filter(|(place, _)| place.contains('-'));
        let rivals = places.flat_map(|(place, _)| history.settlements(place)).copied();
        let standing = rivals.filter(|&op| say(op) > say(own) && self.present.standing(op) == Standing::InEffect);
        let winner = standing.max_by(|a, b| say(*a).cmp(&say(*b)).then_with(|| history.by_age(b, a)))?;
        Some(history.run_of(winner.chain).id)
    }
}

/// Where each hunk's insertion is in the newer text.
fn stretches(hunks: &[Hunk]) -> Vec<[u32; 2]> {
    let mut growth = Size::default();
    let stretch = |hunk: &Hunk| {
        let (start, inserted) = (hunk.at + growth, Size::of(&hunk.inserted));
        growth = growth + inserted - Size::of(&hunk.removed);
        [start.chars, (start + inserted).chars]
    };
    hunks.iter().map(stretch).collect()
}

/// Where those are after later hunks.
fn carried(older: &[[u32; 2]], later: &[Hunk]) -> Vec<[u32; 2]> {
    let newer = stretches(later);
    let carry = |at: u32| {
        let Some(index) = later.partition_point(|hunk| hunk.at.chars < at).checked_sub(1) else { return at };
        newer[index][1] + at.saturating_sub((later[index].at + Size::of(&later[index].removed)).chars)
    };
    older.iter().map(|ends| ends.map(carry)).collect()
}
