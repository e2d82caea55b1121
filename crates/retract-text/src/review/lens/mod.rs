//! Whether a character shows in another version, worked out for that character alone. A checkout would cost all the
//! changes since.

mod chains;

use std::cell::{Cell as Memo, OnceCell, RefCell};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::chains::Verdicts;
use super::choices::Decision;
use super::meter::{affords, spend, spent};
use super::scene::Scope;
use super::ties::{List, Ties};
use super::window::Cell;
use crate::change::Role;
use crate::checkout::{MarkKind, MarkList, OpSet, Standing, View};
use crate::history::Tracks;
use crate::local::{Aside, ChainIx, Effect, Link, Op, Target, count_step};
use crate::rules::key_before;

/// Asking the graph costs this much, besides its walk.
const SAW_STEPS: usize = 8;
/// Walks may take this many steps for each segment of the graph before [`Tracks`] are worth building.
const WALKING_STEPS: u64 = 16;

/// Which operations each writer had seen, and what bears on each. Clones share what they find out.
#[derive(Clone)]
pub(crate) struct Past<'v> {
    pub view: View<'v>,
    found: Rc<Found>,
    /// The first and the last offset that [`Self::note_reading`] has had.
    read: Rc<Memo<Option<(u32, u32)>>>,
}

#[derive(Default)]
struct Found {
    known: RefCell<FxHashMap<(ChainIx, ChainIx), Known>>,
    /// The steps of all walks so far.
    walked: Memo<u64>,
    tracks: OnceCell<Option<Tracks>>,
    ties: RefCell<Ties>,
}

/// For two chains, a pair of operations of which the first saw the second, and a pair of which it did not. Each
/// answers for many others.
#[derive(Clone, Copy, Default)]
struct Known {
    saw: Option<(u32, u32)>,
    missed: Option<(u32, u32)>,
}

impl<'v> Past<'v> {
    pub fn new(view: View<'v>) -> Self {
        Self { view, found: Rc::default(), read: Rc::default() }
    }

    /// One that shares what is found out, but not what is read.
    pub fn for_other_edits(&self) -> Self {
        Self { read: Rc::default(), ..self.clone() }
    }

    /// Whatever reads beyond the lines under review must say so, since an edit there outdates what it finds.
    pub fn note_reading(&self, (start, end): (u32, u32), margin: u32) {
        let (first, last) = self.read.get().unwrap_or((u32::MAX, 0));
        self.read.set(Some((first.min(start.saturating_sub(margin)), last.max(end + margin))));
    }

    pub fn read(&self) -> Option<(u32, u32)> {
        self.read.get()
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
        let Found { known, walked, tracks, .. } = &*self.found;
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
        let tracks = is_due.then(|| tracks.get_or_init(|| Tracks::of(&history.graph)).as_ref()).flatten();
        let walk = |op, other| {
            let ([own, theirs], before) = ([op, other].map(|op| history.change_of(op).end - 1), spent());
            let reaches = history.graph.reaches(&[own], theirs);
            walked.set(walked.get() + spent() - before);
            reaches
        };
        let reaches = |op, other| {
            history.clock(other) < history.clock(op)
                && tracks.and_then(|it| it.saw(history, op, other)).unwrap_or_else(|| walk(op, other))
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

    /// Whether all of a passage's first edits saw an operation.
    pub fn all_saw(&self, edits: &[Op], op: Op) -> bool {
        edits.iter().all(|&edit| self.saw(edit, op))
    }

    /// The same, or they are in one change.
    pub fn includes(&self, op: Op, other: Op) -> bool {
        let history = self.view.history;
        if op.chain == other.chain {
            return other.seq <= op.seq || history.lv(other) < history.change_of(op).end;
        }
        self.saw(op, other)
    }

    fn naming(&self, list: List, op: Op) -> SmallVec<[u32; 4]> {
        self.found.ties.borrow_mut().naming(self.view.history, list, op)
    }
}

pub(super) type Edits = SmallVec<[Op; 2]>;

pub(super) enum When<'a> {
    Now,
    /// The present, with each soft space that would show if its neighbours touched.
    Standing,
    /// What all these edits had seen.
    Before(Edits),
    /// These edits and all that they had seen.
    After(Edits),
    /// As `Before`, but without the scope, and with the reverts that stand now.
    Base(Edits, &'a Scope),
    /// The present with the scope in effect, or taken back, and with no reviewer's choices about it.
    With(&'a Scope),
    Without(&'a Scope),
    /// The present after some decisions that are not written.
    Decided(&'a Supposal<'a>),
}

/// The edits of a scope that some decisions would spare, and the choices that they would end.
pub(super) struct Supposal<'a> {
    scope: &'a Scope,
    pub spared: OpSet,
    pub released: Vec<Op>,
}

impl<'a> Supposal<'a> {
    pub fn releasing(scope: &'a Scope, released: Vec<Op>) -> Self {
        Self { scope, spared: OpSet::default(), released }
    }

    pub fn of(view: View, scope: &'a Scope, decisions: &[Decision]) -> Self {
        let spares = decisions.iter().flat_map(|it| &it.links).filter(|(link, _)| *link == Link::Spares);
        let spared = OpSet::new(view.history, spares.flat_map(|(_, target)| target.edits.iter().copied()));
        let released = |effect: &Effect| if let Effect::Op(Link::Release, op) = *effect { Some(op) } else { None };
        let released = decisions.iter().flat_map(|it| &it.operation.effects).filter_map(released).collect();
        Self { scope, spared, released }
    }
}

/// One version, as far as single characters go.
pub(super) struct Lens<'a> {
    past: &'a Past<'a>,
    when: When<'a>,
    /// The operations that depend on others.
    standings: RefCell<FxHashMap<Op, Standing>>,
    begun: RefCell<FxHashMap<Op, bool>>,
    /// The covers out of effect that heirs uphold, or not.
    upheld: RefCell<FxHashMap<Op, bool>>,
    /// Whether each target stood taken back.
    odd: RefCell<FxHashMap<u32, bool>>,
    /// Neighbouring characters mostly share their writer and their marks.
    last: Memo<Option<(Op, MarkList, bool)>>,
    verdicts: Verdicts,
}

pub(super) fn holds(view: View, target: &Target, op: Op) -> bool {
    let next = target.edits.get(target.edits.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq)));
    let whole = || target.edits.is_empty() && target.run == view.history.chain(op.chain).run;
    whole() || next.is_some_and(|ops| ops.overlap(op.into()) > 0)
}

impl View<'_> {
    /// The standing of an edit in the version on which an operation was written.
    pub(crate) fn standing_before(self, op: Op, edit: Op) -> Standing {
        Lens::new(&Past::new(self), When::Before(Edits::from_elem(op, 1))).standing(edit)
    }
}

impl<'a> Lens<'a> {
    pub fn new(past: &'a Past<'a>, when: When<'a>) -> Self {
        let (standings, begun, upheld, odd, last, verdicts) = Default::default();
        Self { past, when, standings, begun, upheld, odd, last, verdicts }
    }

    pub fn view(&self) -> View<'a> {
        self.past.view
    }

    pub fn is_now(&self) -> bool {
        matches!(self.when, When::Now)
    }

    /// For a soft space, whether it would show if its neighbours touched.
    #[inline]
    pub fn shows(&self, cell: &Cell) -> bool {
        if self.is_now() {
            return cell.visible;
        }
        self.shows_slot(cell.slot.n, (cell.writer, cell.marks), cell.like_its_neighbours)
    }

    /// The same by a slot's number, its writer and its marks, which may name the same operations for its neighbours.
    #[inline]
    pub fn shows_slot(&self, n: u32, (writer, marks): (Op, MarkList), like_its_neighbours: bool) -> bool {
        if let Some((_, _, shows)) = self.last.get().filter(|it| like_its_neighbours && (it.0, it.1) == (writer, marks))
        {
            return shows;
        }
        let written = self.is_in_effect(writer);
        let shows = self.past.view.marks().shows(marks, n, written, |kind, op| self.acts(kind, op));
        self.last.set(Some((writer, marks, shows)));
        shows
    }

    /// Whether an operation is in effect in only one of this version and the present.
    pub fn differs_on(&self, op: Op) -> bool {
        (self.standing(op) == Standing::InEffect) != (self.past.view.standing(op) == Standing::InEffect)
    }

    pub fn keeps(&self, cell: &Cell) -> bool {
        self.past.view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Keep).any(|op| self.acts(MarkKind::Keep, op))
    }

    /// The heirs that are known are those that uphold a cover now, and those of a scope that is supposed in effect.
    #[inline]
    pub fn acts(&self, kind: MarkKind, op: Op) -> bool {
        self.is_in_effect(op) || (kind == MarkKind::Cover && self.has_heirs(op) && self.is_upheld(op))
    }

    fn has_heirs(&self, op: Op) -> bool {
        !self.past.view.marks().heirs(op).is_empty() || !self.supposed_heirs(op).is_empty()
    }

    fn supposed_heirs(&self, op: Op) -> &[Op] {
        match self.when {
            When::With(scope) | When::Decided(&Supposal { scope, .. }) => scope.heirs(op),
            _ => &[],
        }
    }

    /// Many lines of heirs can lead to one, so each is followed once.
    fn is_upheld(&self, op: Op) -> bool {
        let heir = |op: Op, index: usize| {
            let known = self.past.view.marks().heirs(op);
            known.get(index).or_else(|| self.supposed_heirs(op).get(index - known.len())).copied()
        };
        // Each with how many of its heirs have been tried.
        let (mut line, mut next) = (Vec::new(), Some(op));
        loop {
            if let Some(op) = next {
                let known = self.upheld.borrow().get(&op).copied();
                match known.ok_or_else(|| self.standing(op)) {
                    Ok(true) | Err(Standing::InEffect) => break,
                    Ok(false) | Err(Standing::Absent) => {}
                    Err(Standing::Withdrawn | Standing::Reverted) => line.push((op, 0)),
                }
            }
            let Some((last, tried)) = line.last_mut() else { return false };
            (next, *tried) = (heir(*last, *tried), *tried + 1);
            count_step();
            self.upheld.borrow_mut().extend(line.pop_if(|_| next.is_none()).map(|(op, _)| (op, false)));
        }
        self.upheld.borrow_mut().extend(line.into_iter().map(|(op, _)| (op, true)));
        true
    }

    /// Whether some edits saw the start of a colleague's row of keys that an operation goes on with. Nobody wrote half a word.
    fn was_begun(&self, edits: &[Op], op: Op) -> bool {
        let (view, run) = (self.past.view, |op: &Op| self.past.view.history.chain(op.chain).run);
        // The claims of those keys may be on the edits' own letters.
        let is_claim = [Aside::Value, Aside::Replacement, Aside::Pin].iter().any(|&it| view.history.is_claim(op, it));
        if is_claim || view.standing(op) == Standing::Absent || edits.iter().any(|edit| run(edit) == run(&op)) {
            return false;
        }
        // A mend takes its keys out of their row.
        let is_mend = |effect: &Effect| match *effect {
            Effect::Target(Link::Restates, target) => {
                let first = view.history.targets[target as usize].edits.first();
                first.is_some_and(|ops| self.past.all_saw(edits, Op { chain: ops.chain, seq: ops.start }))
            }
            _ => false,
        };
        if view.history.is_claim(op, Aside::Upkeep) && view.history.effects(op).iter().any(is_mend) {
            return true;
        }
        let (mut begun, mut keys) = (self.begun.borrow_mut(), Edits::from_elem(op, 1));
        let is_begun = loop {
            let key = keys[keys.len() - 1];
            if let Some(&known) = begun.get(&key) {
                break known;
            }
            match affords(2).then(|| key_before(view, key)).flatten() {
                Some(before) if self.past.all_saw(edits, before) => break true,
                Some(before) => keys.push(before),
                None => break false,
            }
        };
        begun.extend(keys.into_iter().map(|key| (key, is_begun)));
        is_begun
    }

    /// Whether an operation is a repair that comes with the reverts of other runs than a scope's.
    fn repairs_others(&self, scope: &Scope, op: Op) -> bool {
        let (view, history) = (self.past.view, self.past.view.history);
        let is_apart = |effect: &Effect| match *effect {
            Effect::Target(Link::While, target) => !scope.runs.contains_key(&history.targets[target as usize].run),
            Effect::Target(..) | Effect::Delete(_) => false,
            _ => true,
        };
        !history.chain(op.chain).edits_text
            && op.seq < view.cut(op.chain)
            && history.is_aside(op)
            && history.effects(op).iter().all(is_apart)
    }

    fn has(&self, op: Op) -> bool {
        match &self.when {
            When::Before(edits) => self.past.all_saw(edits, op),
            When::After(edits) => edits.iter().any(|&edit| self.past.includes(edit, op)),
            When::Base(edits, scope) => {
                !scope.named.holds(op)
                    && (self.past.all_saw(edits, op) || self.was_begun(edits, op) || self.repairs_others(scope, op))
            }
            When::Now | When::Standing | When::With(_) | When::Without(_) | When::Decided(_) => {
                op.seq < self.past.view.cut(op.chain)
            }
        }
    }

    fn is_odd(&self, target: u32) -> bool {
        let view = self.past.view;
        if !matches!(self.when, When::Before(_) | When::After(_)) {
            return view.level(target) % 2 == 1;
        }
        let has = |op| affords(1) && self.has(op);
        *self.odd.borrow_mut().entry(target).or_insert_with(|| view.history.level_among(target, has) % 2 == 1)
    }

    #[inline]
    fn is_in_effect(&self, op: Op) -> bool {
        let is_out = !matches!(self.when, When::Now | When::Standing) && self.is_out_by_chain(op);
        #[cfg(test)]
        assert!(!is_out || self.standing_by_itself(op) != Standing::InEffect || !affords(0));
        !is_out && self.standing(op) == Standing::InEffect
    }

    /// As [`crate::checkout::Checkout::standing`] would give it.
    #[inline]
    pub fn standing(&self, op: Op) -> Standing {
        if matches!(self.when, When::Now | When::Standing) {
            return self.past.view.standing(op);
        }
        spend(1);
        let by_chain = self.standing_by_chain(op);
        #[cfg(test)]
        assert!(by_chain.is_none_or(|it| it == self.standing_by_itself(op) || !affords(0)));
        by_chain.unwrap_or_else(|| self.standing_by_itself(op))
    }

    fn standing_by_itself(&self, op: Op) -> Standing {
        let (past, history) = (self.past, self.past.view.history);
        if !affords(2) || !self.has(op) {
            return Standing::Absent;
        }
        let bearing = past.found.ties.borrow_mut().bearing(history, op);
        if let Some(known) = bearing.is_linked.then(|| self.standings.borrow().get(&op).copied()).flatten() {
            return known;
        }
        let withdrawn = || {
            history.vetoes_against(op).any(|veto| self.has(veto))
                || history.releasing(op).any(|other| self.withdraws(other))
                || past.naming(List::Withdrawals, op).into_iter().any(|it| self.is_withdrawn(it))
        };
        let held = || match self.when {
            When::With(scope) if scope.named.holds(op) => false,
            When::Without(scope) if scope.named.holds(op) => true,
            When::Decided(supposal) if supposal.spared.holds(op) => false,
            // In a preview no level says so.
            When::Decided(supposal) if supposal.scope.named.holds(op) => true,
            _ => {
                let choice = |index: u32| history.choices(history.chain(op.chain).run)[index as usize];
                let stands = |index: u32| self.standing(choice(index)) == Standing::InEffect;
                bearing.is_reviewed
                    && past.naming(List::Reverts, op).into_iter().any(|target| self.is_odd(target))
                    && !past.naming(List::Keeps, op).into_iter().any(stands)
            }
        };
        let fails = || history.bonds(op).any(|&it| self.fails(op, it));
        let is_released = matches!(self.when, When::Decided(supposal) if supposal.released.contains(&op));
        let standing = match is_released || (bearing.is_linked && withdrawn()) {
            true => Standing::Withdrawn,
            false if held() || (bearing.is_linked && fails()) => Standing::Reverted,
            false => Standing::InEffect,
        };
        if bearing.is_linked {
            self.standings.borrow_mut().insert(op, standing);
        }
        standing
    }

    fn fails(&self, op: Op, condition: Effect) -> bool {
        let history = self.past.view.history;
        match (condition, &self.when) {
            (Effect::Op(Link::Needs, needed), _) => self.standing(needed) != Standing::InEffect,
            (Effect::Target(Link::While, target), When::With(scope) | When::Without(scope))
                if scope.runs.contains_key(&history.targets[target as usize].run) =>
            {
                true
            }
            (Effect::Target(Link::While, target), _) => !self.is_odd(target),
            (Effect::Target(link @ (Link::Original | Link::Spares), edits), _) => {
                let stands =
                    |&release: &Op| self.has(release) && history.stands_by_levels(release, |it| self.is_odd(it));
                let outvoter = || self.past.view.outvoter(history, op, edits);
                let is_doubled =
                    || history.elder_twins_of(op, edits).any(|twin| self.standing(twin) == Standing::InEffect);
                history.releases_of_copies(op, edits).iter().any(stands)
                    || (link == Link::Original && (outvoter().is_some_and(|rival| self.has(rival)) || is_doubled()))
            }
            _ => false,
        }
    }

    /// Whether an operation's releases and withdrawals count.
    pub fn withdraws(&self, op: Op) -> bool {
        let restates = |effect: &Effect| matches!(effect, Effect::Target(Link::Restates, _));
        match self.standing(op) {
            Standing::InEffect => true,
            Standing::Reverted => self.past.view.history.effects(op).iter().any(restates),
            Standing::Absent | Standing::Withdrawn => false,
        }
    }

    /// For one of [`crate::history::History::withdrawals`].
    pub fn is_withdrawn(&self, target: u32) -> bool {
        self.is_odd(target) || self.past.view.history.uses(target).links.iter().any(|&op| self.withdraws(op))
    }
}
