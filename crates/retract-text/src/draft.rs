//! A change while it is being written. Each operation takes effect at once, so the rules plan the next on its result.

use std::borrow::Cow;

use crate::checkout::{Checkout, Rewrites, Trail, Unsettled, View, Watch};
use crate::codec::{Bytes, Sink};
use crate::edit::Footing;
use crate::history::{History, Namer, Path};
use crate::local::{Effect, Link, Op, Operation, Ops, RunIx, Slot, Slots, Target};
use crate::rules::{Watched, pin_gaps, plain_keystroke};
use crate::{Change, Hash, Key, Splice};

const SEARCH_BUDGET: u32 = 2_000_000;
const PARTS_BUDGET: usize = 500;

/// How far a draft had got.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Progress {
    seq: u32,
    events: usize,
}

/// Nothing can be taken out again, so a request is checked before its draft begins.
pub(crate) struct Draft<'a> {
    history: &'a mut History,
    checkout: &'a mut Checkout,
    /// It is told of the change when that is sealed.
    watch: Watch<'a>,
    trail: Trail,
    footing: &'a Footing,
    path: Path,
    operations: Bytes,
    irregular: bool,
    /// What the search for an agent's moved lines may still cost this change, in edits read.
    pub search_budget: u32,
    /// How many more parts the moves that nobody asked for may have, besides the first of each.
    pub parts_budget: usize,
    /// While it is set, all that is written needs this operation.
    pub rests_on: Option<Op>,
    /// The step in hand has left another text than it spelt out.
    pub is_adjusted: bool,
    /// The claims that the splice in hand would have released, if the page did not rely on them.
    pub relied_on: Vec<Op>,
    /// The line end that the lines in hand were put before, and go after.
    pub turned_past: Option<Slot>,
    /// New slots of a Word document, each with the one that they are to look like.
    pub models: Vec<(Slots, Slot)>,
    /// The offset of the request's only splice, and how much that deletes, if it is known to need the rules.
    pub not_plain: Option<(usize, usize)>,
    pub watched: Watched,
    /// If there are notes, the number of the first operation of each step so far.
    step_starts: Vec<u32>,
}

impl<'a> Draft<'a> {
    /// `checkout` shows the parents.
    pub fn new(history: &'a mut History, checkout: &'a mut Checkout, footing: &'a Footing, watch: Watch<'a>) -> Self {
        Self {
            history,
            checkout,
            watch,
            trail: Trail::default(),
            footing,
            path: footing.path,
            operations: Bytes::new(),
            irregular: false,
            search_budget: SEARCH_BUDGET,
            parts_budget: PARTS_BUDGET,
            rests_on: None,
            is_adjusted: false,
            relied_on: Vec::new(),
            turned_past: None,
            models: Vec::new(),
            not_plain: None,
            watched: Watched::default(),
            step_starts: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn view(&self) -> View<'_> {
        self.checkout.view(self.history)
    }

    #[inline(always)]
    pub fn run(&self) -> RunIx {
        self.path.run
    }

    /// The run's operation before the next one, on the path that this change takes.
    pub fn last(&self) -> Op {
        if self.is_empty() {
            self.path.prev.expect("an edit follows an opening")
        } else {
            Op { chain: self.path.chain, seq: self.path.seq - 1 }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.path.seq == self.footing.path.seq
    }

    pub fn progress(&self) -> Progress {
        Progress { seq: self.path.seq, events: self.trail.len() }
    }

    /// So many of the request's steps are written, all that are new since `start`.
    pub fn note_steps(&mut self, done: usize, start: Progress) {
        if !self.history.planned_notes.is_empty() {
            self.step_starts.resize(done, start.seq);
        }
    }

    pub fn ops_since(&self, start: Progress) -> Ops {
        Ops { chain: self.path.chain, start: start.seq, end: self.path.seq }
    }

    pub fn has_written(&self, op: Op) -> bool {
        op.chain == self.path.chain && op.seq >= self.footing.path.seq
    }

    /// Tells what has happened to the text since `start`.
    pub fn replay(&self, start: Progress, rewrites: &mut Rewrites) {
        self.trail.tell(start.events, self.history, &mut Watch::Rewrites(rewrites));
    }

    pub fn intern(&mut self, target: Target) -> u32 {
        self.history.intern(target)
    }

    /// Writes operations while every soft space stays as it is, and then pins any that would still come or go.
    pub fn holding_spaces(&mut self, write: impl FnOnce(&mut Self)) {
        self.checkout.hold_spaces(self.history, true, &mut Watch::Trail(&mut self.trail));
        write(self);
        let gaps = self.checkout.restless_gaps(self.history);
        pin_gaps(self, &gaps);
        self.checkout.hold_spaces(self.history, false, &mut Watch::Trail(&mut self.trail));
    }

    /// Whether withdrawing some operations would leave the text as it is, soft spaces aside.
    pub fn can_do_without(&mut self, target: &Target) -> bool {
        self.checkout.can_do_without(self.history, target)
    }

    /// The way to the text as it is from the text without some operations.
    pub fn rewrites_without(&mut self, targets: &[Target]) -> Vec<crate::Hunk> {
        let history = &*self.history;
        let hunks = self.checkout.rewrites_undone_by(|checkout, watch| checkout.suppose(history, targets, &[], watch));
        self.checkout.suppose(history, &[], targets, &mut Watch::Nothing);
        hunks
    }

    /// Writes a splice if it is a key that needs no rule.
    pub fn write_if_plain(&mut self, splice: &Splice) -> bool {
        if self.is_empty() && self.not_plain == Some((splice.at, splice.delete)) {
            return false;
        }
        let plain = plain_keystroke(self.view(), &self.path, !self.is_empty(), splice);
        plain.map(|operation| self.write(&operation)).is_some()
    }

    /// Returns the operation's name and its slots.
    pub fn write(&mut self, operation: &Operation) -> (Op, Slots) {
        let mut operation = Cow::Borrowed(operation);
        if let Some(needed) = self.rests_on {
            operation.to_mut().effects.push(Effect::Op(Link::Needs, needed));
        }
        let operation = &*operation;
        if self.is_empty() {
            self.history.begin(&self.path, 1, &self.footing.parents);
            self.history.hashes.unsealed = Hash::default();
        } else {
            self.history.lengthen(&self.footing.path);
        }
        let mut namer = Namer::writing(self.history, &self.path, self.checkout.cuts());
        namer.operation(operation).write(self.history.chain(self.path.chain).format, &mut self.operations);
        self.irregular |= namer.irregular;
        let (pushed, mut unsettled) = (self.history.push(self.path.chain, operation), Unsettled::new());
        self.checkout.apply(self.history, pushed, operation, &mut unsettled, &mut Watch::Trail(&mut self.trail));
        self.checkout.finish(self.history, unsettled, &mut Watch::Trail(&mut self.trail));
        self.path.advance(&operation.text);
        pushed
    }

    /// `key` is given the history with the change's operations in it.
    pub fn seal(mut self, key: impl FnOnce(View) -> Option<Key>) -> Change {
        if self.is_empty() {
            self.write(&Operation::default());
        }
        self.trail.tell(0, self.history, &mut self.watch);
        let (Footing { path: start, parents, .. }, key, mut bytes) = (self.footing, key(self.view()), Bytes::new());
        self.footing.write_header(self.history, key, &mut bytes);
        bytes.raw(&self.operations);
        let mut change =
            Change::seal(bytes, Some((self.history.run(start.run).id, start.seq)), self.path.seq - start.seq);
        if !self.models.is_empty() {
            let field = String::from_iter(self.models.iter().map(|&(new, model)| self.history.model_line(new, model)));
            (change, self.irregular) = (change.with_models(key, field.as_bytes()), true);
        }
        if !self.step_starts.is_empty() {
            self.step_starts.push(self.path.seq);
            let field = crate::notes::field_of(&self.history.planned_notes, &self.step_starts);
            (change, self.irregular) = (change.with_notes(key, &field), true);
        }
        self.history.seal(start, parents, &change.id(), key, self.irregular.then(|| change.bytes()));
        change
    }
}
