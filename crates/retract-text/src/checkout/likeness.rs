//! Which character of a file each new one looks like. It follows from where the new one was written, so no change has to
//! say it, and a keystroke costs no more in a Word document.
//!
//! Words look like what they replaced, or else like the character before them, or at a line's start the one after. A line
//! end is like one that it replaced, or else like the one that ended its line. Neighbours are those that the writer had
//! before her, as far as Lamport times tell. A change can name [models](crate::models) instead.

use rustc_hash::FxHashMap;

use super::{Form, Fragment, MarkKind, Standing, View};
use crate::change::Role;
use crate::local::{Effect, Op, Slot, Slots};
use crate::{Kinship, RunId};

/// How many fragments are passed in search of a neighbour.
const REACH: usize = 4_096;

/// A slot that came from a file.
type Source = Option<(Kinship, Slot)>;

/// The format of a slot's words, or if the flag is set, the paragraph of a line end.
type Question = (Slot, bool);

pub(crate) struct Likeness<'a> {
    view: View<'a>,
    /// By chain.
    is_from_file: Vec<bool>,
    models: Vec<(Slots, Slot)>,
    known: FxHashMap<Question, Source>,
}

impl<'a> Likeness<'a> {
    pub fn new(view: View<'a>, outside: &[RunId]) -> Self {
        let runs = view.history.chains.iter().map(|chain| view.history.run(chain.run));
        let is_from_file = runs.map(|run| run.opening.role == Role::Import || outside.contains(&run.id)).collect();
        Self { view, is_from_file, models: view.history.models(), known: FxHashMap::default() }
    }

    /// Cuts slots into stretches that have one source.
    pub fn each(&mut self, mut slots: Slots, mut visit: impl FnMut(Slots, Source)) {
        if self.is_from_file[slots.chain as usize] {
            return visit(slots, Some((Kinship::Own, slots.first())));
        }
        let chain = self.view.history.chain(slots.chain);
        while !slots.is_empty() {
            let (is_mark, stroke) = (chain.char(slots.start) == '\n', chain.stroke_start(slots.start));
            let is_one_stroke = chain.stroke_start(slots.end - 1) == stroke;
            let model = self.model_of(slots.first());
            let differs = |&n: &u32| {
                is_mark
                    || self.model_of(Slot { n, ..slots.first() }) != model
                    || chain.char(n) == '\n'
                    || !is_one_stroke && chain.stroke_start(n) != stroke
            };
            let own = Slots { end: (slots.start + 1..slots.end).find(differs).unwrap_or(slots.end), ..slots };
            visit(own, self.answer((own.first(), is_mark)));
            slots.start = own.end;
        }
    }

    /// The line end from a file that one looks like.
    pub fn paragraph_of(&mut self, end: Slot) -> Option<Slot> {
        self.answer((end, true)).map(|(_, slot)| slot)
    }

    /// Each step leads to an older slot, and there can be as many as a document has had edits.
    fn answer(&mut self, question: Question) -> Source {
        let (mut next, mut way) = (Some((question, true)), Vec::new());
        let mut source = loop {
            let Some(((mut slot, is_mark), _)) = next else { break None };
            if self.is_from_file[slot.chain as usize] {
                break Some((Kinship::Replacing, slot));
            }
            if let Some(model) = self.model_of(slot) {
                next = Some(((model, is_mark), false));
                way.push(((slot, is_mark), false));
                continue;
            }
            slot.n = if is_mark { slot.n } else { self.view.history.chain(slot.chain).stroke_start(slot.n) };
            if let Some(&known) = self.known.get(&(slot, is_mark)) {
                break known;
            }
            next = if is_mark { self.for_mark(slot).map(|mark| ((mark, true), false)) } else { self.for_words(slot) };
            way.push(((slot, is_mark), next.is_some_and(|(_, takes_its_place)| takes_its_place)));
        };
        for (question, takes_its_place) in way.into_iter().rev() {
            source = source.map(|(kinship, slot)| (if takes_its_place { kinship } else { Kinship::Like }, slot));
            self.known.insert(question, source);
        }
        source
    }

    fn model_of(&self, slot: Slot) -> Option<Slot> {
        let begun = self.models.partition_point(|(slots, _)| (slots.chain, slots.start) <= (slot.chain, slot.n));
        let (&(slots, model), history) = (self.models[..begun].last()?, self.view.history);
        let time = |slot| history.clock(history.writer(slot));
        (slots.chain == slot.chain && slot.n < slots.end && time(model) < time(slot)).then_some(model)
    }

    fn is_mark(&self, slot: &Slot) -> bool {
        self.view.history.char(*slot) == '\n'
    }

    fn deleted_by(&self, op: Op) -> Vec<Slots> {
        let mut deleted = Vec::new();
        self.view.history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| {
            deleted.extend(if let Effect::Delete(slots) = effect { Some(slots) } else { None })
        });
        deleted
    }

    /// The slot that the first of a stroke is like, and whether it stands in that one's place.
    fn for_words(&self, slot: Slot) -> Option<(Question, bool)> {
        let history = self.view.history;
        let (op, origins) = (history.writer(slot), history.chain(slot.chain).origins(slot.chain, slot.n));
        let just_erased = || {
            let erased = self.deleted_by(history.prev(op).filter(|&prev| history.written(prev.into()).is_empty())?);
            let touches = |slots: &Slots| {
                let is_near = |it: &Slot| it.chain == slots.chain && it.n + 1 >= slots.start && it.n <= slots.end;
                origins.left.iter().chain(&origins.right).any(is_near)
            };
            let is_in_line = || !erased.iter().flat_map(|slots| slots.each()).any(|it| self.is_mark(&it));
            (erased.iter().any(touches) && is_in_line()).then(|| erased[0].first())
        };
        let replaced = self.deleted_by(op).into_iter().flat_map(Slots::each).find(|it| !self.is_mark(it));
        if let Some(replaced) = replaced.or_else(just_erased) {
            return Some(((replaced, false), true));
        }
        let left = self.seen(slot, false).next();
        if let Some(left) = left.filter(|left| !self.is_mark(left)) {
            return Some(((left, false), left.chain == slot.chain && !self.is_mark(&slot)));
        }
        // On a new and empty line, typing goes on as it was before that.
        let right = self.seen(slot, true).next();
        let new_line = left.filter(|left| !self.is_from_file[left.chain as usize]);
        Some(((right.filter(|right| !self.is_mark(right)).or(new_line).or(right).or(left)?, false), false))
    }

    fn for_mark(&self, slot: Slot) -> Option<Slot> {
        let op = self.view.history.writer(slot);
        let mut replaced =
            self.deleted_by(op).into_iter().flat_map(Slots::each).take(REACH).filter(|it| self.is_mark(it)).peekable();
        if replaced.peek().is_some() {
            let earlier = Slots { end: slot.n, ..self.view.history.written(op.into()) }.each().take(REACH);
            return replaced.take(1 + earlier.filter(|it| self.is_mark(it)).count()).last();
        }
        self.seen(slot, true).chain(self.seen(slot, false)).find(|it| self.is_mark(it))
    }

    /// The characters that stood on one side of a slot when it was written, from the nearest on.
    fn seen(&self, slot: Slot, forward: bool) -> impl Iterator<Item = Slot> {
        let (view, history) = (self.view, self.view.history);
        let time = history.clock(history.writer(slot));
        let is_older = move |op: Op| history.clock(op) < time && view.standing(op) != Standing::Absent;
        // A later move has not changed who its neighbours were.
        let is_old_marker =
            move |one: Fragment| one.form() == Form::Marker && is_older(history.writer(one.slots.first()));
        let step = move |&at: &_| match forward {
            true => view
                .tree
                .next(at)
                .and_then(|next| if is_old_marker(view.tree.get(next)) { view.next(at) } else { Some(next) }),
            false if is_old_marker(view.tree.get(at)) => view.prev(at),
            false => view.tree.prev(at),
        };
        let fragments =
            std::iter::successors(Some(view.tree.find(slot)), step).take(REACH).map(move |at| view.tree.get(at));
        fragments.filter(|one| one.form() != Form::Marker).flat_map(move |one| {
            let mut slots = match one.holds(slot) {
                true if forward => Slots { start: slot.n + 1, ..one.slots },
                true => Slots { end: slot.n, ..one.slots },
                false => one.slots,
            }
            .each();
            let was_there = move |it: &Slot| {
                let was_deleted = || view.marks().of_kind(one.marks(), it.n, MarkKind::Delete).any(is_older);
                is_older(history.writer(*it)) && (one.visible() || !was_deleted())
            };
            std::iter::from_fn(move || if forward { slots.next() } else { slots.next_back() }).take_while(was_there)
        })
    }
}
