//! What a run has itself written beyond one of its changes, or beyond a version.

use std::collections::BTreeSet;

use crate::checkout::{Standing, View, Watch};
use crate::local::{Effect, Link, Op, Ops, RunIx, Slot, Slots, Target};
use crate::review::without;
use crate::rules::deleted;
use crate::{Anchor, ChangeId, Document, Error, RunId, Version};

impl Document {
    /// Whether the run has edits that `version` lacks. Costs in proportion to the changes since.
    pub fn lacks_edits_of(&self, version: &Version, run: RunId) -> Result<bool, Error> {
        Ok(self.has_edits(&self.beyond(self.find_edit_run(run)?, &self.cuts_at(version)?)))
    }

    /// Whether a change's run has operations that the change had not seen. Costs in proportion to the changes since.
    pub fn has_later_edits(&self, change: &ChangeId) -> Result<bool, Error> {
        // Writing a deleted sentence back in its place only withdraws the deletion, and writes nothing.
        Ok(!self.beyond(self.find_edit_run(change.run)?, &self.cuts_at(&(*change).into())?).edits.is_empty())
    }

    /// Whether a change was made on more than `base` and its run's opening. Costs in proportion to the changes between.
    pub fn builds_beyond(&self, change: &ChangeId, base: &Version) -> Result<bool, Error> {
        let (history, graph) = (&self.history, &self.history.graph);
        let mut known = history.find_version(base)?;
        known.push(history.lv(history.opening(self.find_edit_run(change.run)?)));
        Ok(graph.parents(history.find_change(change)?.1).iter().any(|&parent| !graph.reaches(&known, parent)))
    }

    /// Whether some of a change, and whether all of it, stands taken back by reverts that its own author alone has made.
    pub fn reverted_by_its_author(&self, change: &ChangeId) -> Result<[bool; 2], Error> {
        let own = self.target_of(change)?;
        let edits = self.view().edits_in(&own);
        let left = without(&edits, &self.held_by_author(own.run));
        Ok([left != edits[..], !edits.is_empty() && left.is_empty()])
    }

    /// The text just after a change, without what of it stands so taken back.
    pub fn text_left_by_its_author(&mut self, change: &ChangeId) -> Result<String, Error> {
        let (own, cuts) = (self.target_of(change)?, self.cuts_at(&(*change).into())?);
        let held = without(&own.edits, &without(&own.edits, &self.held_by_author(own.run)));
        self.present.look_at(&self.history, cuts, &mut Watch::Nothing);
        let text = self.text_without(Target { edits: held.into(), ..own });
        self.look_at_present();
        Ok(text)
    }

    fn held_by_author(&self, run: RunIx) -> Vec<Ops> {
        let (history, view, run) = (&self.history, self.view(), self.history.run(run));
        let by_author = |op: Op| history.run_of(op.chain).opening.signature.author == run.opening.signature.author;
        let is_own = |&&target: &&u32| {
            let mut writers = history.uses(target).levels.iter().filter(|(_, level)| *level == view.level(target));
            view.level(target) % 2 == 1 && writers.all(|&(op, _)| by_author(op))
        };
        let held = run.targets.iter().filter(is_own).flat_map(|&it| history.target_ops(&history.targets[it as usize]));
        Ops::normalize(held).into_vec()
    }

    /// The present text without a change and the later edits of its run, without those later edits, and with them all.
    /// The last lacks their moves, unless the change has one too, so that what was moved does not seem to be gone.
    pub fn texts_around(&mut self, change: &ChangeId) -> Result<[String; 3], Error> {
        let (own, history) = (self.target_of(change)?, &self.history);
        let last = history.find_change(change)?.1;
        let [all, later] =
            [&history.graph.parents(last)[..], &[last]].map(|heads| self.beyond(own.run, &history.cuts(heads)));
        let moves = if self.moves_in(&own).is_empty() { self.moves_in(&later) } else { Vec::new() };
        let is_withdrawn = |ops: &Ops| self.view().standings_of(*ops).all(|it| it.0 == Standing::Withdrawn);
        let edits = self.view().edits_in(&own);
        // If a reviewer took the paste back, it is not the run that has put the text back.
        let is_held = |ops: &Ops| self.view().standings_of(*ops).any(|it| it.0 == Standing::Reverted);
        let was_withdrawn = !edits.is_empty() && edits.iter().all(is_withdrawn);
        let is_paste_standing = was_withdrawn && !later.edits.iter().any(is_held);
        let is_own = |cut: Op| own.edits.iter().any(|ops| ops.overlap(cut.into()) > 0);
        let pastes = self.pastes_in(&later).into_iter().filter(|&(_, cut)| is_own(cut)).map(|(paste, _)| paste);
        let pastes = Target { run: own.run, edits: Ops::normalize(pastes), own: false };
        let is_in_place = !pastes.edits.is_empty() && self.moves_in(&pastes).is_empty();
        let is_back = was_withdrawn && is_in_place && !pastes.edits.iter().any(is_held);
        // A paste has ended its cut for good, so only the past shows what either did.
        Ok(if is_back || self.is_paste_deleted_by(&own, &later) {
            // The place reads as before, wherever it is by now.
            let before = self.text_before(change)?;
            [before.clone(), self.text_at(&(*change).into())?, before]
        } else if is_paste_standing {
            [self.text_before(change)?, self.text_at(&(*change).into())?, self.text()]
        } else {
            [all, later, Target { edits: Ops::normalize(moves), ..own }].map(|target| self.text_without(target))
        })
    }

    /// Whether its run's later moves, apart from anyone else's, have changed the order of two places or the words between.
    pub fn have_later_moves_parted(&mut self, change: &ChangeId, places: [Anchor; 2]) -> Result<bool, Error> {
        let (own, cuts) = (self.find_edit_run(change.run)?, self.cuts_at(&(*change).into())?);
        let runs = BTreeSet::from_iter(cuts.iter().map(|cut| self.history.chain(cut.chain).run));
        let moves_of = |run| Target { run, edits: Ops::normalize(self.moves_in(&self.beyond(run, &cuts))), own: false };
        let all = Vec::from_iter(runs.into_iter().map(moves_of));
        let others = Vec::from_iter(all.iter().filter(|it| it.run != own).cloned());
        let between = |document: &Self| {
            let [one, other] = places.map(|it| document.offset_of(&it).map_or(0, |at| at.chars as usize));
            let text = document.view().slice(one.min(other)..one.max(other));
            (one < other, String::from_iter(text.split_whitespace()))
        };
        Ok(self.without_all(others, between) != self.without_all(all, between))
    }

    /// Whether its run's later moves have parted any words that a change's moves put side by side. It goes by the
    /// characters themselves, so edits of the moved words make no difference. A change that moved nothing found its
    /// text in place, and any later move may have ended that.
    pub fn is_move_superseded(&mut self, change: &ChangeId) -> Result<bool, Error> {
        let (own, last) = (self.target_of(change)?, self.history.find_change(change)?.1);
        let later = self.moves_in(&self.beyond(own.run, &self.history.cuts(&[last])));
        let moves = self.moves_in(&own);
        if later.is_empty() || moves.is_empty() {
            return Ok(!later.is_empty());
        }
        if moves.iter().any(|&ops| self.view().standings_of(ops).any(|it| it.0 == Standing::Reverted)) {
            return Ok(false);
        }
        let [before, after, now] = [[&moves[..], &later].concat(), later, Vec::new()]
            .map(|ops| self.without(Target { edits: Ops::normalize(ops), ..own.clone() }, |it| seams(it.view())));
        // Someone else's move may have overridden it since.
        let parents = self.history.graph.parents(last).to_vec();
        let [was, became] = [&parents[..], &[last]].map(|heads| self.at_heads(heads, seams));
        let joined = BTreeSet::from_iter((&before ^ &after).into_iter().chain(&was ^ &became).map(|seam| seam[0]));
        Ok(after.symmetric_difference(&now).any(|seam| joined.contains(&seam[0])))
    }

    /// The present text, as if a change were taken back.
    pub fn text_lacking(&mut self, change: &ChangeId) -> Result<String, Error> {
        Ok(self.text_without(self.target_of(change)?))
    }

    /// The text that a change was made on.
    pub fn text_before(&mut self, change: &ChangeId) -> Result<String, Error> {
        let (history, last) = (&self.history, self.history.find_change(change)?.1);
        self.text_at(&history.graph.parents(last).iter().map(|&parent| history.id(parent).head()).collect())
    }

    fn text_without(&mut self, target: Target) -> String {
        self.without(target, Self::text)
    }

    fn without<T>(&mut self, target: Target, read: impl FnOnce(&Self) -> T) -> T {
        self.without_all(vec![target], read)
    }

    fn without_all<T>(&mut self, mut targets: Vec<Target>, read: impl FnOnce(&Self) -> T) -> T {
        targets.retain(|it| !it.edits.is_empty());
        self.present.suppose(&self.history, &targets, &[], &mut Watch::Nothing);
        let found = read(self);
        self.present.suppose(&self.history, &[], &targets, &mut Watch::Nothing);
        found
    }

    fn target_of(&self, change: &ChangeId) -> Result<Target, Error> {
        let (run, graph) = (self.find_edit_run(change.run)?, &self.history.graph);
        let lvs = graph.change_of(self.history.find_change(change)?.1);
        let first = graph.op(lvs.start);
        let ops = Ops { chain: first.chain, start: first.seq, end: first.seq + lvs.len() as u32 };
        Ok(Target { run, edits: Ops::normalize([ops]), own: false })
    }

    /// The edits that pasted a cut, each with that. Only a paste vetoes a cut.
    fn pastes_in(&self, target: &Target) -> Vec<(Ops, Op)> {
        let (history, mut pastes) = (&self.history, Vec::new());
        for &Ops { chain, start, end } in &target.edits {
            history.chain(chain).each_effect(start..end, |seq, effect| match effect {
                Effect::Op(Link::Vetoes, cut) if history.written(cut.into()).is_empty() => {
                    pastes.push((history.whole_edits(Op { chain, seq }.into()), cut));
                }
                _ => {}
            });
        }
        pastes
    }

    /// Whether a change only pasted, and `later` has deleted all those words.
    fn is_paste_deleted_by(&mut self, own: &Target, later: &Target) -> bool {
        let (pastes, cuts): (Vec<Ops>, Vec<Op>) = self.pastes_in(own).into_iter().unzip();
        if Ops::normalize(pastes) != own.edits {
            return false;
        }
        let slots: Vec<_> = cuts.iter().flat_map(|&cut| self.history.effects(cut)).filter_map(deleted).collect();
        let shows = |document: &Self| {
            let view = document.view();
            let mut words = slots.iter().flat_map(|it| it.each()).filter(|&it| !view.history.char(it).is_whitespace());
            words.any(|slot| view.fragment(view.point_before(slot).at).visible())
        };
        !shows(self) && self.without(later.clone(), shows)
    }

    fn moves_in(&self, target: &Target) -> Vec<Ops> {
        let mut moves = Vec::new();
        for &Ops { chain, start, end } in &target.edits {
            self.history.chain(chain).each_effect(start..end, |seq, effect| {
                let is_move = matches!(effect, Effect::Slot(Link::Destination, _));
                moves.extend(is_move.then_some(Ops { chain, start: seq, end: seq + 1 }));
            });
        }
        moves
    }

    /// A run's operations from these cuts on.
    fn beyond(&self, run: RunIx, cuts: &[Op]) -> Target {
        let own = cuts.iter().filter(|cut| self.history.chain(cut.chain).run == run);
        let rest = |cut: &Op| Ops { chain: cut.chain, start: cut.seq, end: self.history.chain(cut.chain).next_seq };
        Target { run, edits: Ops::normalize(own.map(rest)), own: false }
    }

    /// A target that lists nothing would mean the whole run.
    fn has_edits(&self, target: &Target) -> bool {
        !target.edits.is_empty() && !self.view().edits_in(target).is_empty()
    }
}

/// The characters on both sides of each place where the text does not go on as it was written, leaving out white space.
/// `None` is an end of the text.
fn seams(view: View) -> BTreeSet<[Option<Slot>; 2]> {
    let mut stretches: Vec<Slots> = Vec::new();
    for fragment in view.visible() {
        if !stretches.last_mut().is_some_and(|last| last.join(fragment.slots)) {
            stretches.push(fragment.slots);
        }
    }
    let ends = stretches.into_iter().filter_map(|Slots { chain, start, end }| {
        let mut solid = (start..end).map(|n| Slot { chain, n }).filter(|&it| !view.history.char(it).is_whitespace());
        let first = solid.next()?;
        Some([Some(first), solid.next_back().or(Some(first))])
    });
    let ends = Vec::from_iter([None].into_iter().chain(ends.flatten()).chain([None]));
    ends.chunks(2).map(|pair| [pair[0], pair[1]]).collect()
}
