//! Recognises an edit that is sent again, as a client does for all its unsaved ones when it moves, without planning it.
//!
//! So a retry shows once whatever rules planned its first copy. A change whose first operation is its one splice is
//! known by that. Any other carries a key: its writer's, or else a fingerprint of the request.

use smallvec::SmallVec;

use crate::checkout::{Standing, View};
use crate::edit::Footing;
use crate::history::History;
use crate::local::{Effect, Op};
use crate::{ChangeId, Document, Edit, Error, Hash, Key, Splice, Step, Unit};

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
                Step::Move { at, len, to } => ([1, at, len, to], ""),
            };
            hasher.update(numbers.map(|number| (number as u64).to_le_bytes()).as_flattened()).update(text.as_bytes());
        }
        let hash = hasher.finalize();
        let (name, rest) = hash.as_bytes().split_first_chunk().expect("a hash has 32 bytes");
        Key { name: *name, content: *rest.first_chunk().expect("a hash has 32 bytes") }
    }

    /// The first operations of the changes without a key that are held already, and have this very footing.
    fn rivals<'a>(&'a self, history: &'a History) -> impl Iterator<Item = Op> + 'a {
        let firsts = history.run(self.path.run).chains.iter().map(|&chain| Op { chain, seq: self.path.seq });
        firsts.filter(move |op| {
            history.chain(op.chain).numbers::<true>().contains(&op.seq) && history.prev(*op) == self.path.prev
        })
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
        let is_it =
            |&op: &Op| spells(history, op, &splice) && view.starts_at(op, &splice) && self.is_footing_of(history, op);
        Ok(self.rivals(history).find(is_it).map(|op| history.id(history.lv(op))))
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
    /// An edit's splice in scalar values, if that is all of it.
    #[inline(always)]
    pub fn only_splice<'a>(&self, edit: &Edit<'a>) -> Option<Splice<'a>> {
        let [step] = edit.steps else { return None };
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
            Step::Move { at, len, to } => {
                Step::Move { at: scalar(at), len: scalar(at + len) - scalar(at), to: scalar(to) }
            }
        }
    }

    /// Whether an operation that was written on this text begins where a splice does. Its own slots may not be here.
    fn starts_at(&self, op: Op, splice: &Splice) -> bool {
        let (history, mut deleted) = (self.history, None);
        history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| {
            if let Effect::Delete(slots) = effect {
                deleted.get_or_insert(slots.first());
            }
        });
        let (written, is_here) =
            (history.written(op.into()), |slot| self.standing(history.writer(slot)) != Standing::Absent);
        let is_at = |point| self.offset_of(point).chars as usize == splice.at;
        match deleted {
            Some(slot) => is_here(slot) && is_at(self.point_before(slot)),
            None if written.is_empty() => true,
            None => match history.chain(op.chain).origins(op.chain, written.start).left {
                Some(left) => is_here(left) && is_at(self.point_after(left)),
                None => splice.at == 0,
            },
        }
    }
}

impl Document {
    /// The same in a run of format 1, whose changes say nothing of their requests: one that led to the same text.
    #[cold]
    pub(crate) fn first_copy_by_text(&mut self, footing: &Footing, edit: &Edit) -> Result<Option<ChangeId>, Error> {
        let history = &self.history;
        let rivals = footing.rivals(history).filter(|&op| footing.is_footing_of(history, op));
        let rivals: Vec<ChangeId> = rivals.map(|op| history.id(history.lv(op))).collect();
        let units = |text: &str| -> Vec<u32> {
            match edit.unit {
                Unit::Scalar => text.chars().map(u32::from).collect(),
                Unit::Utf16 => text.encode_utf16().map(u32::from).collect(),
            }
        };
        let mut wanted = units(&self.base(footing).text());
        for Splice { at, delete, insert } in edit.steps.iter().filter_map(Step::splice) {
            wanted.splice(*at..at + delete, units(insert));
        }
        self.look_at_present();
        for id in rivals {
            if units(&self.text_at(&id.into())?) == wanted {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}
