//! An agent that is still writing in a part of its run while a reviewer takes that part back.
//!
//! Its *stream* is a row of edits, each of which goes on where the one before ended. If all its work on that line is
//! taken back, anywhere on the line counts as going on. The revert takes the stream to its end, and the next edit of the
//! stream is refused. After a revert by clause, so is any edit in that clause which has not seen it.

pub(crate) mod late;

use retract_prose::is_line_end;

use crate::checkout::{Standing, View};
use crate::local::{Effect, Op, Operation, Ops, RunIx, Slot};
use crate::{AnchorRange, AuthorKind, Document, Edit, Error, Selection, Size, Step, Version};

/// Edits further apart than this are in different places, also on one line.
const FARTHEST: u32 = 10_000;
/// The attribute in which a revert notes the first and the last character of its clause.
const CLAUSE: &str = "revert/clause";

/// Where a stream stood when it was taken back.
#[derive(Clone, Copy)]
pub(crate) struct Stop {
    last: Op,
    is_whole_line: bool,
    clause: Option<[Slot; 2]>,
}

impl Document {
    pub(crate) fn noting_clause(&mut self, AnchorRange { start, end }: &AnchorRange) -> Operation<'static> {
        self.attribute_writes(&[(CLAUSE, &format!("{start} {end}"))])
    }

    /// Adds to some passages what their agent has streamed on there since the reviewer read them. `None` if it was not
    /// writing in them.
    pub fn with_rest_of_stream(&self, selection: &Selection, previewed: &Version) -> Result<Option<Selection>, Error> {
        let Selection::Passages { run: name, ids } = selection else { return Ok(None) };
        let (view, history, run) = (self.view(), &self.history, self.find_edit_run(*name)?);
        if !view.is_agents(run) {
            return Ok(None);
        }
        // A preview that was ahead of this replica saw all that is here.
        let cuts = if self.holds(previewed) { self.cuts_at(previewed)? } else { Default::default() };
        let named = history.passage_edits(ids)?;
        let is_named = |op: Op| named.iter().any(|ops| ops.covers(op.into()));
        let is_unseen = |op: Op| cuts.iter().any(|cut| cut.chain == op.chain && cut.seq <= op.seq);
        let unseen: Vec<Op> = view.edits_back(view.tip(run)).take_while(|&op| is_unseen(op) && !is_named(op)).collect();
        let seen = view.edits_back(view.tip(run)).nth(unseen.len()).filter(|&op| is_named(op));
        let Some(mut last) = seen else { return Ok(None) };
        let is_whole_line = !unseen.is_empty() && view.takes_line(last, is_named);
        let goes_on = |&op: &Op| view.goes_on(std::mem::replace(&mut last, op), op, is_whole_line);
        let rest = unseen.into_iter().rev().take_while(goes_on).map(|op| history.whole_edits(op.into()));
        let rest = Ops::normalize(rest);
        let more = (!rest.is_empty()).then(|| history.passage_id(&rest));
        Ok(Some(Selection::Passages { run: *name, ids: ids.iter().cloned().chain(more).collect() }))
    }

    /// Where an agent's run stands, if a revert of a part of the run has taken back its stream.
    #[inline(always)]
    pub(crate) fn stopped_at(&self, run: RunIx) -> Option<Stop> {
        if self.history.run(run).targets.is_empty() { None } else { self.view().stop(run) }
    }
}

impl Stop {
    /// Whether an edit goes on with the stream. One that has seen the revert must begin just where that ended.
    pub fn refuses(self, base: View, edit: &Edit) -> bool {
        // A spare checkout may not even have a place for a slot that the base lacks.
        if self.last.seq >= base.cut(self.last.chain) {
            return false;
        }
        if base.standing(self.last) == Standing::InEffect && self.clause.is_some_and(|it| base.edits_within(edit, it)) {
            return true;
        }
        let first = edit.steps.first().and_then(|&step| base.in_scalars(step, edit.unit).splice().copied());
        let (Some(splice), Some([_, end])) = (first, base.extent(self.last)) else { return false };
        let is_written = !base.history.written(self.last.into()).is_empty();
        match self.is_whole_line && base.standing(self.last) == Standing::InEffect {
            true => base.is_one_line(end, splice.at as u32),
            false => is_written && splice.delete == 0 && splice.at == end as usize,
        }
    }
}

impl<'a> View<'a> {
    fn is_agents(self, run: RunIx) -> bool {
        self.history.run(run).opening.signature.kind == AuthorKind::Agent
    }

    #[inline(never)]
    fn stop(self, run: RunIx) -> Option<Stop> {
        let (history, is_taken) = (self.history, |op: Op| self.standing(op) == Standing::Reverted);
        let last = self.is_agents(run).then(|| self.edits_back(self.tip(run)).next())??;
        // Edits that raced the revert on another peer are not taken back, and the stream must still end with them.
        let parts = history.run(run).targets.iter().filter(|&&it| !history.targets[it as usize].own);
        let revert = parts.filter_map(|&target| self.level_writer(target)).max_by_key(|&op| history.lv(op));
        let raced = |op: Op| revert.is_some_and(|it| history.lv(op) < history.lv(it) && history.are_concurrent(op, it));
        let mut taken = last;
        while !is_taken(taken) {
            let before = self.edits_back(taken).nth(1).filter(|_| raced(taken))?;
            taken = self.goes_on(before, taken, false).then_some(before)?;
        }
        let is_whole_line = self.takes_line(taken, is_taken);
        Some(Stop { last, is_whole_line, clause: self.clause_holding(taken) })
    }

    /// The clause that a revert of an edit has noted.
    fn clause_holding(self, edit: Op) -> Option<[Slot; 2]> {
        let history = self.history;
        let holds = |&&it: &&u32| history.targets[it as usize].edits.iter().any(|ops| ops.covers(edit.into()));
        let reverts = history.run_of(edit.chain).targets.iter().filter(holds).flat_map(|&it| self.holding(it));
        reverts.flat_map(|op| history.effects(op)).find_map(|effect| {
            let &Effect::Attribute(index) = effect else { return None };
            let (_, value) = Some(&history.attributes[index as usize]).filter(|(name, _)| name == CLAUSE)?;
            let mut ends = value.split(' ').map(|anchor| history.slot_of(&anchor.parse().ok()?));
            Some([ends.next()??, ends.next()??])
        })
    }

    /// Whether a step of an edit begins between two slots, if this version has both.
    fn edits_within(self, edit: &Edit, ends @ [first, last]: [Slot; 2]) -> bool {
        if ends.iter().map(|&slot| self.history.writer(slot)).any(|op| op.seq >= self.cut(op.chain)) {
            return false;
        }
        let [mut start, mut end] =
            [self.point_before(first), self.point_after(last)].map(|it| self.offset_of(it).get(edit.unit) as usize);
        end = end.saturating_sub(usize::from(is_line_end(self.history.char(last))));
        edit.steps.iter().map_while(Step::splice).any(|splice| {
            let is_within = (start..=end).contains(&splice.at);
            if splice.at < start {
                let len = Size::of(splice.insert).get(edit.unit) as usize;
                [start, end] = [start, end].map(|it| it.saturating_sub(splice.delete).max(splice.at) + len);
            }
            is_within
        })
    }

    /// A run's edits from this operation back.
    fn edits_back(self, from: Op) -> impl Iterator<Item = Op> + 'a {
        let all = std::iter::successors(Some(from), move |&op| self.history.prev(op));
        all.filter(move |&op| !self.history.is_aside(op) && self.ends(op).is_some())
    }

    /// The first and the last slot that an edit wrote, or else deleted.
    fn ends(self, op: Op) -> Option<[Slot; 2]> {
        let deleted = |effect: &Effect| if let Effect::Delete(slots) = *effect { Some(slots) } else { None };
        let (written, effects) = (self.history.written(op.into()), self.history.effects(op));
        if !written.is_empty() {
            return Some([written.first(), written.last()]);
        }
        Some([effects.iter().find_map(deleted)?.first(), effects.iter().rev().find_map(deleted)?.last()])
    }

    fn extent(self, op: Op) -> Option<[u32; 2]> {
        let [first, last] = self.ends(op)?;
        Some([self.point_before(first), self.point_after(last)].map(|point| self.offset_of(point).chars))
    }

    fn is_one_line(self, a: u32, b: u32) -> bool {
        a.abs_diff(b) <= FARTHEST && !self.slice(a.min(b) as usize..a.max(b) as usize).contains(is_line_end)
    }

    fn goes_on(self, before: Op, edit: Op, is_whole_line: bool) -> bool {
        let (Some([_, end]), Some([start, _])) = (self.extent(before), self.extent(edit)) else { return false };
        start == end || (is_whole_line && self.is_one_line(end, start))
    }

    /// Whether the row of taken edits that ends with this one is all the run's work on its line.
    fn takes_line(self, last: Op, is_taken: impl Fn(Op) -> bool) -> bool {
        let left = self.edits_back(last).find(|&op| !is_taken(op));
        left.is_none_or(|left| !self.goes_on(left, last, true))
    }
}
