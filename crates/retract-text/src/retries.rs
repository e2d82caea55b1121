//! What a retry needs beyond its first copy's name: the same receipt, and to show once if it became a second change.

use crate::checkout::{Standing, Watch};
use crate::local::{Effect, Link, Op, Operation, Target};
use crate::{ChangeId, Document, Edit, Error, Key, Version, Written};

impl Document {
    /// The change that an edit has made before, for a caller that would refuse a new one.
    pub fn first_copy_of(&mut self, edit: &Edit) -> Result<Option<ChangeId>, Error> {
        let not_new = Err(Error::RunClosed(edit.run));
        match self.once(edit.key, |document| document.edit_here(document.find_edit_run(edit.run)?, edit, not_new)) {
            Err(Error::KeyReused) => Err(Error::KeyReused),
            held => Ok(held.ok().map(|written| written.id)),
        }
    }

    /// Every change that carries a key, by name: peers that could not see each other may each have used it.
    /// Costs in proportion to the keys.
    pub fn all_written_with(&self, key: Key) -> Vec<ChangeId> {
        let carriers = self.history.keys.iter().filter(|(_, carried)| *carried == key);
        let mut all: Vec<ChangeId> = carriers.map(|&(change, _)| self.history.id(change)).collect();
        all.sort();
        all
    }

    /// Whether a change left the text other than its writer found it. Costs as much as another edit at its base.
    pub fn changes_text(&mut self, id: &ChangeId) -> Result<bool, Error> {
        let (last, change) = self.history.find_change(id)?;
        let (seat, history) = (self.show(&[change], None), &self.history);
        let (first, checkout) =
            (history.graph.op(history.graph.change_of(change).start), self.pool.checkout(seat, &mut self.present));
        let hunks = checkout.hunks_undone_by(|checkout, watch| _ = checkout.shift(history, &[first], watch));
        checkout.shift(history, &[Op { seq: last.seq + 1, ..last }], &mut Watch::Nothing);
        self.look_at_present();
        Ok(!hunks.is_empty())
    }

    /// Takes back one of two edits that carry the same key, as Ctrl-Z would. Call it until it gives `None`.
    ///
    /// Two peers that each took the request made two changes of it, unless it named its run and base. The newer format
    /// or the greater name goes, by a change that is a function of the two, so every replica may write it.
    pub fn withdraw_second_copy(&mut self) -> Option<Written> {
        loop {
            let (kept, second) = self.history.next_copies()?;
            let (op, _) = self.history.find_change(&second).ok()?;
            let chain = self.history.chain(op.chain);
            // The first release let both stand, and what it stored must go on reading the same.
            if chain.format == 1 || self.present.standing(op) == Standing::Withdrawn {
                continue;
            }
            let (run, both) = (chain.run, Version::from_iter([kept.head(), second.head()]));
            let target = Target { own: true, ..self.span_target(&second, &second).ok()? };
            let (footing, target) = (self.footing(run, Some(&both)).ok()?, self.history.intern(target));
            return self
                .write_one(&footing, &Operation::with([Effect::Target(Link::Withdraw, target)]), None, Ok(()))
                .ok();
        }
    }
}
