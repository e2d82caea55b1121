//! The rest of a stream that reaches its revert late, because the agent had gone to a peer that was out of reach.
//! A server takes it back with a *companion*, which an undo of the revert lifts too.
//!
//! An edit is judged when it meets the revert, and by the text that its writer had, so no later edit changes the verdict.

use rustc_hash::FxHashMap;

use crate::checkout::{Standing, View};
use crate::local::{Effect, Op, Ops, RunIx};
use crate::{Document, Error, RunId, Selection, Signature, Written};

/// An empty attribute. It is followed by the revert's name.
const STREAM: &str = "stream/";

/// For each such revert, how many steps there were when it was last looked at, and unless its stream had ended by then,
/// the furthest edit of its run.
pub(crate) type Looked = FxHashMap<RunId, (usize, Option<Op>)>;

impl Document {
    /// Notes that a revert is to take a stream to its end.
    pub fn note_stream(&mut self, revert: RunId, signature: &Signature) -> Result<Written, Error> {
        self.set_attributes(&[(&format!("{STREAM}{revert}"), "")], signature, None)
    }

    pub fn follow_late_stream(&mut self) -> Option<Written> {
        let (history, steps) = (&self.history, self.history.revert_runs.len());
        let has_grown = |tip: Op| Some(tip) != self.furthest_edit(history.chain(tip.chain).run);
        let is_due = |revert: &RunId| {
            history.streams_looked.get(revert).is_none_or(|&(then, tip)| then != steps || tip.is_some_and(has_grown))
        };
        let noted = self.attributes(STREAM).filter_map(|(name, _)| name[STREAM.len()..].parse().ok());
        let written = Vec::from_iter(noted.filter(is_due)).into_iter().find_map(|revert| self.follow_stream_of(revert));
        if written.is_none() {
            self.history.reconciling.streams_read = self.history.graph.len;
        }
        written
    }

    /// The run's tip may be a close that has raced this.
    fn furthest_edit(&self, run: RunIx) -> Option<Op> {
        let last = |&chain: &_| Some(Op { chain, seq: self.history.chain(chain).numbers::<true>().next_back()? });
        let ends = self.history.run(run).chains.iter().filter_map(last);
        ends.filter_map(|end| self.view().edits_back(end).next()).max_by_key(|edit| edit.seq)
    }

    fn follow_stream_of(&mut self, revert: RunId) -> Option<Written> {
        let steps = self.history.revert_runs.len();
        let had_ended = self.history.streams_looked.insert(revert, (steps, None)).is_some_and(|it| it.1.is_none());
        let (view, history, by) = (self.view(), &self.history, self.signature(revert)?.for_companions());
        let targets = |step: RunId| view.find_revert(step).into_iter().flat_map(|it| history.targets_of(it));
        let holds = |step: RunId| !self.is_taken_back(step) && targets(step).any(|it| view.level(it) % 2 == 1);
        let was_undone = |step: RunId| self.reverts().any(|it| self.undone_by_undo(it) == Some(step));
        let is_companion = |&it: &RunId| self.signature(it) == Some(&by) && self.undone_by_undo(it).is_none();
        let mut parts = Vec::from_iter(self.reverts_at(by.time_ms).filter(is_companion));
        if !holds(revert) {
            // Its undo had not seen this one.
            let left = parts.into_iter().find(|&it| holds(it) && !was_undone(it))?;
            return self.cancel(left, &by.for_companions(), None).ok();
        }
        parts.push(revert);
        let run = history.targets[targets(revert).next().filter(|_| !had_ended)? as usize].run;
        let named = parts.iter().flat_map(|&it| targets(it)).flat_map(|it| history.targets[it as usize].edits.clone());
        let (named, tip) = (Ops::normalize(named), self.furthest_edit(run)?);
        let is_named = |op: Op| named.iter().any(|ops| ops.covers(op.into()));
        let mut row = Vec::from_iter(view.edits_back(tip).take_while(|&op| !is_named(op)));
        row.push(view.edits_back(tip).nth(row.len()).filter(|&last| view.standing(last) == Standing::Reverted)?);
        row.reverse();
        let note = history.opening(history.find_run(self.attribute_writer(&format!("{STREAM}{revert}"))?).ok()?);
        let have_met = |next: Op| [note, next].iter().all(|&op| history.lv(op) < history.reconciling.streams_read);
        if row.get(1).copied().is_some_and(have_met) || parts.iter().any(|&it| was_undone(it)) {
            return None;
        }
        // The other server's companion may be yet to come.
        if row.get(1).is_none_or(|&next| history.have_met_elsewhere([note, next])) {
            self.history.streams_looked.insert(revert, (steps, Some(tip)));
            return None;
        }
        let rest = self.rest_among(&row, view.find_revert(revert).ok()?, is_named)?;
        let written = self.revert(&Selection::Passages { run: self.history.run(run).id, ids: vec![rest] }, &by, None);
        written.ok().inspect(|it| _ = it.change.as_ref().and_then(|_| self.history.streams_looked.remove(&revert)))
    }

    /// The passage of the edits behind the first of a row that a replica with the revert would have refused.
    fn rest_among(&mut self, row: &[Op], revert: RunIx, is_named: impl Fn(Op) -> bool) -> Option<String> {
        let is_whole_line = self.as_left_by(row[0], |view| view.takes_line(row[0], is_named));
        let goes_on = |pair: &&[Op]| {
            let (history, before, edit) = (&self.history, pair[0], pair[1]);
            let deletes = history.effects(edit).iter().any(|effect| matches!(effect, Effect::Delete(_)));
            (is_whole_line || !deletes)
                && !history.saw(edit, history.opening(revert))
                && self.as_left_by(edit, |view| view.goes_on(before, edit, is_whole_line))
        };
        let rest = &row[1..=row.windows(2).take_while(goes_on).count()];
        let rest = Ops::normalize(rest.iter().map(|&edit| self.history.whole_edits(edit.into())));
        (!rest.is_empty()).then(|| self.history.passage_id(&rest))
    }

    fn as_left_by<T>(&mut self, edit: Op, read: impl FnOnce(View) -> T) -> T {
        self.at_heads(&[self.history.change_at(edit)], read)
    }
}
