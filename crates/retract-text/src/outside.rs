//! What comes into a document from a file: the file itself, and the edits that others made in it.

use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;

use crate::change::{Role, attachment_in};
use crate::checkout::View;
use crate::history::History;
use crate::local::{Effect, Link, Op, Operation, Ops, RunIx, Slot, Slots, Target};
use crate::rules::gaps::origins_after;
use crate::rules::write_with_claims_alone;
use crate::{Change, Document, Edit, Error, Key, RunId, Signature, Size, Splice, Step, Unit, Version, Written};

/// A stretch of a text in which some runs' edits are marked.
#[derive(Clone, Copy, Debug)]
pub struct Marked<'a> {
    pub text: &'a str,
    /// `None` if the base has it.
    pub inserted: Option<RunId>,
    pub deleted: Option<RunId>,
}

/// A document's attachment, to be read while the document goes on. Copying it takes constant time.
#[derive(Clone)]
pub struct Attached {
    change: Arc<[u8]>,
    /// For what its reader makes of it. That lasts while the document is loaded, and its copies share it.
    pub reading: Arc<OnceLock<Vec<u8>>>,
}

impl Attached {
    /// As [`Document::attachment`] gives them.
    pub fn parts(&self) -> [&[u8]; 2] {
        attachment_in(&self.change).expect("only such a change is taken")
    }
}

/// The attribute of a run that came from a file.
pub const OUTSIDE: &str = "outside";

impl History {
    pub(crate) fn attribute_of(&self, run: RunIx, name: &str) -> Option<&str> {
        self.latest_attributes.get(name)?;
        self.effects(self.opening(run)).iter().find_map(|effect| {
            let &Effect::Attribute(index) = effect else { return None };
            self.attributes.get(index as usize).filter(|(own, _)| own == name).map(|(_, value)| &value[..])
        })
    }

    pub(crate) fn attachment(&self) -> Option<[&[u8]; 2]> {
        attachment_in(self.verbatim_import()?)
    }

    /// The edit that an operation belongs to, if it is a claim of [`Document::adopt_claims`].
    pub(crate) fn edit_of_adopted(&self, op: Op) -> Option<Op> {
        let &Effect::Op(Link::Needs, edit) = self.effects(op).last()? else { return None };
        let first = self.edit_of(op);
        (self.is_aside(first) && self.chain(edit.chain).run == self.chain(op.chain).run).then_some(edit)
    }

    fn verbatim_import(&self) -> Option<&Arc<[u8]>> {
        if self.verbatim.is_empty() {
            return None;
        }
        let import = self.runs.iter().position(|run| run.opening.role == Role::Import)?;
        self.verbatim.get(&self.lv(self.opening(import as u32)))
    }
}

impl Document {
    /// [`Self::create`] with a file and its source map, which are kept and passed on with the first change.
    pub fn create_attached(
        &mut self,
        signature: &Signature,
        (text, attachment): (&str, [&[u8]; 2]),
        attributes: &[(&str, &str)],
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let plain = Self::new().create(signature, text, attributes, None)?.change.expect("nothing is held yet");
        self.take_over(plain.with_attachment(key, attachment), key)
    }

    /// The file that the document was made from, and its source map.
    pub fn attachment(&self) -> Option<[&[u8]; 2]> {
        self.history.attachment()
    }

    pub fn attached(&self) -> Option<Attached> {
        let change = self.history.verbatim_import().filter(|it| attachment_in(it).is_some())?.clone();
        Some(Attached { change, reading: self.file_reading.clone() })
    }

    /// When the import was closed.
    pub fn created_ms(&self) -> Option<u64> {
        self.history.runs.iter().find(|run| run.opening.role == Role::Import)?.closed_ms
    }

    /// Whether steps may move text or delete a line's end. It may say so of steps that do not, unless there is just one.
    pub fn may_join_lines(&mut self, base: Option<&Version>, steps: &[Step], unit: Unit) -> Result<bool, Error> {
        if steps.iter().all(|step| step.splice().is_some_and(|splice| splice.delete == 0)) {
            return Ok(false);
        }
        let joins = |view: View| {
            let (mut done, mut growth) = (0, 0usize);
            steps.iter().any(|step| {
                let Some(splice) = step.splice().filter(|splice| splice.at >= done) else { return true };
                let (start, len) = (splice.at.wrapping_sub(growth), Size::of(splice.insert).get(unit) as usize);
                (done, growth) = (splice.at + len, growth.wrapping_add(len).wrapping_sub(splice.delete));
                let scalar = |at: usize| view.scalar_offset(at.min(view.size().get(unit) as usize) as u32, unit);
                let ends = scalar(start).zip(scalar(start.saturating_add(splice.delete)));
                ends.is_some_and(|(start, end)| view.slice(start as usize..end as usize).contains('\n'))
            })
        };
        match base {
            Some(base) => self.at(base, joins),
            None => Ok(joins(self.view())),
        }
    }

    /// [`Self::open_run`] with attributes that say more about the run.
    pub fn open_run_with(&mut self, signature: &Signature, attributes: &[(&str, &str)]) -> Result<Written, Error> {
        let operation = self.attribute_writes(attributes);
        self.open(Role::Edits, signature, &[operation], None)
    }

    /// What the first change of a run wrote for an attribute.
    pub fn attribute_of(&self, run: RunId, name: &str) -> Option<&str> {
        self.history.attribute_of(self.history.find_run(run).ok()?, name)
    }

    /// Writes the edits that are marked in the text at `base`, and gives their changes and the version with them.
    ///
    /// Except in a document [for an import](Self::for_import), they hold what any edit does, but nothing is compared or moved. So each run's characters are just its insertions in
    /// order, and each stands where it is marked also among those that others deleted.
    pub fn write_marked(&mut self, base: &Version, marked: &[Marked]) -> Result<(Vec<Change>, Version), Error> {
        let mut shown = self.at(base, |view| Vec::from_iter(view.visible().map(|fragment| fragment.slots)))?;
        shown.reverse();
        let (mut pen, mut left) = (Pen { document: self, version: base.clone(), changes: Vec::new() }, None);
        let mut replaced = Operation::default();
        for (index, piece) in marked.iter().enumerate() {
            let mut slots = Vec::new();
            if let Some(run) = piece.inserted {
                // A reviewer can take back one clause of several.
                let lines = if replaced.effects.is_empty() { lines(piece.text) } else { vec![piece.text] };
                for (index, line) in lines.into_iter().enumerate() {
                    let mut operation = Operation { text: line.into(), ..std::mem::take(&mut replaced) };
                    operation.origins.replaces = !operation.effects.is_empty();
                    operation.effects.extend(covers(&pen.document.history, &operation.effects));
                    operation.effects.extend((index > 0).then_some(Effect::Number(Link::NextLine, 0)));
                    slots.push(pen.write(run, operation, slots.last().map(|it: &Slots| it.last()).or(left))?);
                }
            } else {
                slots = take(&mut shown, piece.text.chars().count() as u32);
            }
            left = slots.last().map(|slots| slots.last()).or(left);
            let Some(run) = piece.deleted.filter(|_| !slots.is_empty()) else { continue };
            slots.into_iter().for_each(|slots| replaced.delete(slots));
            if marked.get(index + 1).is_none_or(|next| next.inserted != Some(run) || next.text.is_empty()) {
                pen.write(run, std::mem::take(&mut replaced), None)?;
            }
        }
        pen.finish(marked)
    }

    /// Writes the claims of an import's edits. `twin` is an ordinary document with just the same import and marked edits.
    ///
    /// Claims differ from one release to the next, and those edits must not. So they follow in changes of their own, each
    /// resting on its edit.
    pub fn adopt_claims(&mut self, twin: &Self) -> Result<Vec<Change>, Error> {
        let (theirs, mut changes) = (&twin.history, Vec::new());
        let (mut ours, mut edits) = (FxHashMap::default(), vec![0; theirs.chains.len()]);
        let all = Vec::from_iter((0..theirs.graph.len).map(|lv| theirs.graph.op(lv)));
        for ops in all.chunk_by(|_, &next| theirs.is_aside(next)) {
            let edit = Op { seq: edits[ops[0].chain as usize], ..ops[0] };
            edits[edit.chain as usize] += 1;
            ours.insert(ops[0], edit);
            if ops.len() == 1 {
                continue;
            }
            let footing = self.footing(self.history.chain(edit.chain).run, None)?;
            let written = self.write_drafted(&footing, None, |mut draft| {
                draft.rests_on = Some(edit);
                for &claim in &ops[1..] {
                    let operation = Operation::with(theirs.effects(claim).iter().map(|&effect| match effect {
                        Effect::Inherit(op) => Effect::Inherit(ours[&op]),
                        Effect::Excuse(op) => Effect::Excuse(ours[&op]),
                        Effect::Op(link, op) => Effect::Op(link, ours[&op]),
                        Effect::Target(link, index) => {
                            let target = &theirs.targets[index as usize];
                            let each =
                                |it: &Ops| Vec::from_iter((it.start..it.end).map(|seq| Op { chain: it.chain, seq }));
                            let edits = target.edits.iter().flat_map(each).map(|op| Ops::from(ours[&op]));
                            Effect::Target(link, draft.intern(Target { edits: Ops::normalize(edits), ..*target }))
                        }
                        of_slots => of_slots,
                    }));
                    ours.insert(claim, draft.write(&operation).0);
                }
                draft.seal(|_| None)
            });
            changes.extend(written.change);
        }
        Ok(changes)
    }
}

/// Words that replace a whole replacement keep its original away when that one is taken back.
fn covers(history: &History, deletions: &[Effect]) -> Vec<Effect> {
    let hidden = |effect: &Effect| match effect {
        Effect::Delete(slots) | Effect::Cover(slots) => Some(*slots),
        _ => None,
    };
    let mut covered = Vec::new();
    for mut slots in deletions.iter().filter_map(hidden) {
        while !slots.is_empty() {
            let writer = history.writer(slots.first());
            let written = history.written(writer.into());
            if slots.covers(written) {
                covered.extend(history.effects(writer).iter().filter_map(hidden));
            }
            slots.start = written.end.max(slots.start + 1);
        }
    }
    Slots::normalize(covered).into_iter().map(Effect::Cover).collect()
}

/// Takes so many characters off a stack of slots.
fn take(shown: &mut Vec<Slots>, mut len: u32) -> Vec<Slots> {
    let mut taken = Vec::new();
    while let Some(slots) = shown.pop_if(|_| len > 0) {
        let end = slots.start + slots.len().min(len);
        shown.extend(Some(Slots { start: end, ..slots }).filter(|rest| !rest.is_empty()));
        taken.push(Slots { end, ..slots });
        len -= end - slots.start;
    }
    taken
}

/// A text line by line if it is whole lines, and otherwise in one piece.
fn lines(text: &str) -> Vec<&str> {
    if text.ends_with('\n') {
        text.split_inclusive('\n').collect()
    } else {
        Vec::from_iter(Some(text).filter(|it| !it.is_empty()))
    }
}

/// Writes changes of one edit, each on the one before.
struct Pen<'a> {
    document: &'a mut Document,
    version: Version,
    changes: Vec<Change>,
}

impl Pen<'_> {
    fn write(&mut self, run: RunId, mut operation: Operation, left: Option<Slot>) -> Result<Slots, Error> {
        let document = &mut *self.document;
        let footing = document.footing(document.find_edit_run(run)?, Some(&self.version))?;
        if !operation.text.is_empty() {
            operation.origins = origins_after(document.base(&footing), left, operation.origins.replaces);
        }
        let mut slots = Slots { chain: footing.path.chain, start: 0, end: 0 };
        let is_bare = document.is_importing;
        let written = document.write_drafted(&footing, None, |mut draft| {
            slots = if is_bare { draft.write(&operation).1 } else { write_with_claims_alone(&mut draft, &operation) };
            draft.seal(|_| None)
        });
        self.note(written);
        Ok(slots)
    }

    fn note(&mut self, written: Written) {
        self.version = written.id.into();
        self.changes.extend(written.change);
    }

    /// Where a revert has left words or spaces to be worked out, slots alone may not give the text. Ordinary edits then do.
    fn finish(mut self, marked: &[Marked]) -> Result<(Vec<Change>, Version), Error> {
        if let Some(run) = self.changes.last().map(|change| change.id().run) {
            let wanted = String::from_iter(marked.iter().filter(|it| it.deleted.is_none()).map(|it| it.text));
            let splices = retract_prose::diff(&self.document.text_at(&self.version)?, &wanted);
            let steps =
                splices.iter().map(|it| Step::Compared(Splice { at: it.at, delete: it.delete, insert: &it.insert }));
            let (base, steps) = (Some(&self.version), &Vec::from_iter(steps));
            if !steps.is_empty() {
                let written = self.document.edit(&Edit { run, base, steps, unit: Unit::Scalar, key: None })?;
                self.note(written);
            }
        }
        Ok((self.changes, self.version))
    }
}
