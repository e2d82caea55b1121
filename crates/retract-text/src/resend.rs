//! Recognises an edit that is sent again, as a client does for all its unsaved ones when it moves, without planning it.
//!
//! So a retry shows once whatever rules planned its first copy. A change whose first operation is its one splice is
//! known by that. Any other carries a key: its writer's, or else a fingerprint of the request.

use std::ops::RangeInclusive;

use smallvec::SmallVec;

use crate::checkout::{OpSet, View};
use crate::edit::Footing;
use crate::history::History;
use crate::history::strokes::NO_SLOT;
use crate::local::{Effect, Op, Slot};
use crate::{ChangeId, Edit, Error, Hash, Key, Splice, Step, Unit};

impl Footing {
    /// Stands for a key where the writer gave none.
    pub fn fingerprint(&self, history: &History, edit: &Edit) -> Key {
        let mut parents: SmallVec<[Hash; 4]> = self.parents.iter().map(|&parent| history.hash(parent)).collect();
        parents.sort_unstable();
        let mut hasher = blake3::Hasher::new();
        hasher
            .update(&edit.run.0.to_le_bytes())
            .update(&[edit.unit as u8])
            .update(&(parents.len() as u64).to_le_bytes());
        hasher.update(parents.as_flattened());
        for step in edit.steps {
            let (numbers, text) = match *step {
                Step::Typed(Splice { at, delete, insert }) | Step::Compared(Splice { at, delete, insert }) => {
                    ([0, at, delete, insert.len()], insert)
                }
                Step::Pasted(Splice { at, delete, insert }, cut) => {
                    hasher.update(&cut.tag.to_le_bytes());
                    ([2, at, delete, insert.len()], insert)
                }
                Step::Move { at, len, to } => ([1, at, len, to], ""),
            };
            hasher.update(numbers.map(|number| (number as u64).to_le_bytes()).as_flattened()).update(text.as_bytes());
        }
        let hash = hasher.finalize();
        let (name, rest) = hash.as_bytes().split_first_chunk().expect("a hash has 32 bytes");
        Key { name: *name, content: *rest.first_chunk().expect("a hash has 32 bytes") }
    }

    /// The first operations of the held changes that follow the same one in its run, with sites in a range.
    fn rivals<'a>(&self, history: &'a History, sites: RangeInclusive<Slot>) -> impl Iterator<Item = Op> + use<'a> {
        history.followers(self.path.prev.expect("an edit follows its run's opening"), sites)
    }

    fn is_footing_of(&self, history: &History, op: Op) -> bool {
        let change = history.graph.change_of(history.lv(op)).end - 1;
        let parents = history.graph.parents(change);
        history.key_of(change).is_none()
            && parents.len() == self.parents.len()
            && self.parents.iter().all(|parent| parents.binary_search(parent).is_ok())
    }

    /// The held change that an edit without a key has made before. `view` shows its base.
    pub fn first_copy(&self, view: View, edit: &Edit) -> Result<Option<ChangeId>, Error> {
        let history = view.history;
        if let Some(id) = history.written_with(self.fingerprint(history, edit))? {
            return Ok(Some(id));
        }
        let Some(splice) = view.only_splice(edit) else { return Ok(None) };
        let mut rivals = view.sites_of(&splice).into_iter().flat_map(|sites| self.rivals(history, sites));
        let first = rivals.find(|&op| spells(history, op, &splice) && self.is_footing_of(history, op));
        Ok(first.map(|op| history.id(history.lv(op))))
    }

    /// Whether the change just drafted here was held already. It takes a rule that [`Self::first_copy`] does not foresee.
    pub fn has_second_copy(&self, history: &History, splice: &Splice, id: ChangeId) -> bool {
        let is_copy =
            |op: Op| op.chain != self.path.chain && spells(history, op, splice) && history.id(history.lv(op)) == id;
        self.path.forks() && {
            let site = history.site(Op { chain: self.path.chain, seq: self.path.seq });
            self.rivals(history, site..=site).any(is_copy)
        }
    }
}

/// Whether an operation inserts and deletes as much as a splice, and does nothing else.
pub(crate) fn spells(history: &History, op: Op, splice: &Splice) -> bool {
    let (chain, mut deleted, mut plain) = (history.chain(op.chain), 0, true);
    if !history.written(op.into()).each().map(|slot| chain.char(slot.n)).eq(splice.insert.chars()) {
        return false;
    }
    chain.each_effect(op.seq..op.seq + 1, |_, effect| match effect {
        Effect::Delete(slots) => deleted += slots.len() as usize,
        _ => plain = false,
    });
    plain && deleted == splice.delete
}

impl View<'_> {
    /// An edit's splice in scalar values, if that is all of it. A paste that names its cut is more.
    #[inline(always)]
    pub fn only_splice<'a>(&self, edit: &Edit<'a>) -> Option<Splice<'a>> {
        let [step @ (Step::Typed(_) | Step::Compared(_))] = edit.steps else { return None };
        self.in_scalars(*step, edit.unit).splice().copied()
    }

    /// A step that has been checked against this text.
    #[inline(always)]
    pub fn in_scalars<'a>(&self, step: Step<'a>, unit: Unit) -> Step<'a> {
        let scalar = |offset: usize| self.scalar_offset(offset as u32, unit).expect("the steps were checked") as usize;
        let splice = |Splice { at, delete, insert }| {
            let start = scalar(at);
            Splice { at: start, delete: if delete == 0 { 0 } else { scalar(at + delete) - start }, insert }
        };
        match step {
            Step::Typed(typed) => Step::Typed(splice(typed)),
            Step::Compared(compared) => Step::Compared(splice(compared)),
            Step::Pasted(pasted, cut) => Step::Pasted(splice(pasted), cut),
            Step::Move { at, len, to } => {
                Step::Move { at: scalar(at), len: scalar(at + len) - scalar(at), to: scalar(to) }
            }
        }
    }

    /// The characters before and after the start of a splice.
    pub fn around(&self, splice: &Splice) -> [Option<Slot>; 2] {
        let at = splice.at as u32;
        [at.checked_sub(1), Some(at).filter(|&at| at < self.size().chars)].map(|at| Some(self.slot_at(at?).0))
    }

    /// Whether [`Self::sites_of`] will lead to an operation that has just been written, from what was `around` it.
    pub fn is_sited(&self, op: Op, splice: &Splice, [left, right]: [Option<Slot>; 2]) -> bool {
        let site = Some(self.history.site(op)).filter(|&site| site != NO_SLOT);
        let order = |slot: Option<Slot>| slot.map(|slot| self.order(self.point_before(slot)));
        match (splice.delete, splice.insert) {
            (1.., _) => site == right,
            (0, "") => true,
            _ => site == left || (order(left) < order(site) && (right.is_none() || order(site) < order(right))),
        }
    }

    /// Every [`History::site`] that an operation could have which spells a splice of this text, by any rules.
    fn sites_of(&self, splice: &Splice) -> Vec<RangeInclusive<Slot>> {
        let (at, only) = (splice.at as u32, |slot: Slot| slot..=slot);
        if splice.delete > 0 || splice.insert.is_empty() {
            return vec![only(if splice.delete > 0 { self.slot_at(at).0 } else { NO_SLOT })];
        }
        let left = at.checked_sub(1).map(|before| self.slot_at(before).0);
        let (gap, none) = (left.map_or_else(|| self.start(), |left| Some(self.point_after(left))), OpSet::EMPTY);
        let hidden = gap.into_iter().flat_map(|gap| self.stretches(gap, true, &none)).take_while(|one| !one.visible);
        hidden.map(|one| one.slots.first()..=one.slots.last()).chain([only(left.unwrap_or(NO_SLOT))]).collect()
    }
}
