//! A run as a few readable passages of whole words, each of which can be taken back alone.

use smallvec::SmallVec;

use super::memo::Memo;
use super::meter::is_spent;
use super::reader::Reader;
use super::scope::{Scope, without};
use super::trace::Traced;
use crate::checkout::{OpSet, Standing, View};
use crate::local::{Op, Ops, RunIx, Target};
use crate::{Document, Error, Passage, RunId};

/// A passage's edits, and the edits of others that contest it.
pub(crate) struct Group {
    pub edits: SmallVec<[Ops; 1]>,
    pub rivals: Vec<Op>,
}

impl Document {
    /// A run as readable passages, in document order.
    pub fn redline(&self, run: RunId) -> Result<Vec<Passage>, Error> {
        let matters = |it: &Passage| {
            // It reads as it did, but has deleted what others wrote in between.
            let hides_others = it.readings.as_ref().is_some_and(|readings| readings.exact != it.present);
            it.original != it.written || it.moved_from.is_some() || hides_others
        };
        Ok(self.passages(run)?.into_iter().filter(matters).collect())
    }

    /// The redline, and also the passages that the run rewrote as they were. Others may have overwritten those too.
    pub fn passages(&self, run: RunId) -> Result<Vec<Passage>, Error> {
        self.passages_of(Target::whole(self.find_edit_run(run)?))
    }

    pub(super) fn passages_of(&self, whole: Target) -> Result<Vec<Passage>, Error> {
        let (view, memo) = (self.view(), Memo::new(self.view()));
        let mut moves = Vec::from_iter(self.history.target_ops(&whole).into_iter().flat_map(|ops| view.moves_of(ops)));
        moves.sort_by(|a, b| self.history.by_age(&a.op, &b.op));
        let (passages, traced) = Reader::new(&memo, vec![whole], None).passages(false)?;
        Ok(view.with_moves(passages.into_iter().zip(traced.iter().map(|it| &it.edits[..])).collect(), moves))
    }
}

impl View<'_> {
    /// The edits of a run that a Ctrl-Z has taken back, or whose place a move has taken. They are in no passage.
    /// Earlier releases counted them, and their runs keep their counts.
    pub(crate) fn withdrawn_in(self, run: RunIx) -> OpSet {
        let is_released = self.history.run(run).chains.iter().all(|&chain| self.history.is_released(chain));
        if is_released || self.history.withdrawals(run).is_empty() {
            return OpSet::EMPTY;
        }
        let scope = Scope::new(self, &[Target::whole(run)], None);
        OpSet::new(self.history, without(&scope.named.ops, &scope.edits.ops))
    }

    /// The contested passages that a revert of some targets would take back.
    pub(crate) fn contested(self, targets: &[Target]) -> Vec<Passage> {
        let all = Reader::new(&Memo::new(self), targets.to_vec(), Some(Standing::InEffect)).passages(true);
        all.unwrap_or_default().0
    }

    /// All the passages that it would take back, without their texts.
    pub(crate) fn groups(self, targets: &[Target]) -> Result<Vec<Group>, Error> {
        let (memo, mut groups) = (Memo::new(self), Vec::new());
        Reader::new(&memo, targets.to_vec(), Some(Standing::InEffect)).each_zone(
            |_| true,
            |lines, passages| {
                (0..passages.len()).take_while(|_| !is_spent()).for_each(|index| lines.trace(passages, index));
                groups.extend(passages.iter().map(|it| Group { edits: it.edits.clone(), rivals: it.rivals.clone() }));
            },
        )?;
        Ok(groups)
    }
}

impl Reader<'_> {
    fn passages(&self, only_contested: bool) -> Result<(Vec<Passage>, Vec<Traced>), Error> {
        let mut all: (Vec<Passage>, Vec<Traced>) = Default::default();
        self.each_zone(
            |zone| !only_contested || self.has_met(zone),
            |lines, passages| {
                for index in (0..passages.len()).take_while(|_| !is_spent()) {
                    if !only_contested || lines.is_met(&passages[index]) {
                        lines.trace(passages, index);
                    }
                    let listed = Some(&passages[index]).filter(|it| !only_contested || !it.rivals.is_empty());
                    all.extend(listed.map(|traced| (lines.passage(traced), traced.clone())));
                }
            },
        )?;
        let open = all.0.iter_mut().zip(&all.1).filter(|(passage, _)| passage.contested && !passage.reverted);
        self.add_readings(
            open.map(|(it, traced)| (it, &traced.edits[..], self.view.authors(traced.rivals.iter().copied())))
                .collect(),
        );
        Ok(all)
    }
}
