//! What the readers of one review share, since each asks it again and again. Above all, what each writer had seen.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::cues::CueIndex;
use super::meter::{affords, spent};
use crate::RunId;
use crate::change::Role;
use crate::checkout::View;
use crate::history::Lanes;
use crate::local::{ChainIx, Op, RunIx, Target};

/// Asking the graph costs this much, besides its walk.
const SAW_STEPS: usize = 8;
/// Walks may take this many steps for each segment of the graph before [`Lanes`] are worth building.
const WALKING_STEPS: u64 = 16;

pub(super) struct Memo<'v> {
    pub view: View<'v>,
    known: RefCell<FxHashMap<(ChainIx, ChainIx), Known>>,
    /// The steps of all walks so far.
    walked: Cell<u64>,
    lanes: OnceCell<Option<Lanes>>,
    cues: OnceCell<CueIndex>,
    racing: OnceCell<FxHashSet<RunId>>,
    switches: RefCell<FxHashMap<RunIx, Rc<[Op]>>>,
}

/// For two chains, a pair of operations of which the first saw the second, and a pair of which it did not. Each
/// answers for many others.
#[derive(Clone, Copy, Default)]
struct Known {
    saw: Option<(u32, u32)>,
    missed: Option<(u32, u32)>,
}

impl<'v> Memo<'v> {
    pub fn new(view: View<'v>) -> Self {
        let (known, walked, lanes, cues, racing, switches) = Default::default();
        Self { view, known, walked, lanes, cues, racing, switches }
    }

    /// Of a run's switches, the first in each chain. A version that has any has one of these.
    pub fn first_switches(&self, run: RunIx) -> Rc<[Op]> {
        let history = self.view.history;
        let find = || {
            let mut all = history.switches_among(&history.target_ops(&Target::whole(run)));
            all.sort_unstable();
            all.dedup_by_key(|op| op.chain);
            all.into()
        };
        self.switches.borrow_mut().entry(run).or_insert_with(find).clone()
    }

    /// The [racing runs](View::racing_runs), unless the history is too long to pass over for one report.
    pub fn racing(&self) -> Option<&FxHashSet<RunId>> {
        const MOST_SEGMENTS: usize = 50_000;
        (self.view.history.graph.segments.len() <= MOST_SEGMENTS)
            .then(|| self.racing.get_or_init(|| self.view.racing_runs()))
    }

    pub fn cue_index(&self) -> &CueIndex {
        let text = || if affords(self.view.size().chars as usize) { self.view.text() } else { String::new() };
        self.cues.get_or_init(|| CueIndex::of(&text()))
    }

    /// Whether `other` is in an ancestor of the change that holds `op`.
    pub fn saw(&self, op: Op, other: Op) -> bool {
        let history = self.view.history;
        if op.chain == other.chain {
            return other.seq < op.seq && history.lv(other) < history.change_of(op).start;
        }
        if other.seq == 0 && history.run_of(other.chain).opening.role == Role::Import {
            return true;
        }
        let Self { known, walked, lanes, .. } = self;
        let mut all = known.borrow_mut();
        let known = all.entry((op.chain, other.chain)).or_default();
        if known.saw.is_some_and(|(seq, seen)| op.seq >= seq && other.seq <= seen) {
            return true;
        }
        if known.missed.is_some_and(|(seq, missed)| op.seq <= seq && other.seq >= missed) {
            return false;
        }
        if !affords(SAW_STEPS) {
            return false;
        }
        let is_due = walked.get() > WALKING_STEPS * history.graph.segments.len() as u64;
        let lanes = is_due.then(|| lanes.get_or_init(|| Lanes::of(&history.graph)).as_ref()).flatten();
        let walk = |op, other| {
            let ([own, theirs], before) = ([op, other].map(|op| history.change_of(op).end - 1), spent());
            let reaches = history.graph.reaches(&[own], theirs);
            walked.set(walked.get() + spent() - before);
            reaches
        };
        let reaches = |op, other| {
            history.clock(other) < history.clock(op)
                && lanes.and_then(|it| it.saw(history, op, other)).unwrap_or_else(|| walk(op, other))
        };
        let last = |op: Op| Op { seq: history.chain(op.chain).next_seq - 1, ..op };
        let saw = reaches(op, other);
        if saw {
            known.saw = Some((op.seq, if reaches(op, last(other)) { last(other).seq } else { other.seq }));
        } else {
            let is_ahead = history.clock(other) >= history.clock(op);
            known.missed = Some((if is_ahead || reaches(last(op), other) { op.seq } else { last(op).seq }, other.seq));
        }
        saw
    }

    /// The same, or they are in one change.
    pub fn includes(&self, op: Op, other: Op) -> bool {
        let history = self.view.history;
        if op.chain == other.chain {
            return other.seq <= op.seq || history.lv(other) < history.change_of(op).end;
        }
        self.saw(op, other)
    }
}
