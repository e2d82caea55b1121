//! Where another run's revert or undo would leave two spaces side by side because of an edit, the second turns soft.
//!
//! Otherwise `a c`, an agent's `b ` and a lawyer's ` x` after the `b` would become `a  x c`.

use std::cell::LazyCell;

use smallvec::SmallVec;

use super::claim::{Claim, OpList, in_agreed_order};
use super::gaps::{origins_after, slot_before};
use super::halves::{deleted, is_movable};
use super::sight::{NOBODY, Sight, in_order};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, MarkList, Point, Standing, Stretch, View};
use crate::draft::Draft;
use crate::history::History;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, RunIx, Slot, Slots};

/// So many slots are read on each side of an edit.
const MOST_SLOTS: u32 = 400;
/// And so many for the runs that could turn there.
const NEAR_SLOTS: u32 = 48;
/// The latest of those runs.
const MOST_RUNS: usize = 4;

impl History {
    /// Whether an operation puts a soft space in the place of a plain one.
    pub(crate) fn softens(&self, op: Op) -> bool {
        self.is_claim(op, Aside::Pin) && self.effects(op).contains(&Effect::Number(Link::Soft, 1))
    }
}

/// Such an operation.
pub(crate) fn softening(view: View, space: Slot) -> Operation<'static> {
    let effects = [Aside::Pin.effect(), Effect::Number(Link::Soft, 1), Effect::Cover(space.into())];
    Operation {
        text: " ".into(),
        origins: origins_after(view, slot_before(view, space), false),
        ..Operation::with(effects)
    }
}

/// The text as it would read if the edits of a run that stand as `edit` does were taken back, or brought back.
#[derive(Clone, Copy)]
struct Turn<'a> {
    sight: Sight<'a>,
    edit: Op,
    run: RunIx,
    standing: Standing,
    /// If set, only these turn.
    alone: Option<Ops>,
}

/// A slot of text, with whether it shows now and whether it would after a turn.
#[derive(Clone, Copy)]
struct Seen {
    slot: Slot,
    marks: MarkList,
    shows: bool,
    would_show: bool,
}

impl<'a> Turn<'a> {
    fn holds(&self, op: Op) -> bool {
        self.sight.run_of(op.chain) == self.run
            && self.sight.view.standing(op) == self.standing
            && self.alone.is_none_or(|ops| ops.overlap(op.into()) > 0)
    }

    fn is_in_effect(&self, op: Op) -> bool {
        let (view, history) = (self.sight.view, self.sight.view.history);
        let needed = |effect: &Effect| if let Effect::Op(Link::Needs, it) = *effect { Some(it) } else { None };
        let needs = || history.bonds(op).filter_map(needed);
        let stands = match view.standing(op) {
            _ if self.holds(op) => self.standing != Standing::InEffect,
            Standing::InEffect => {
                let wakes = |release: Op| view.standing(release) == Standing::Reverted && self.is_in_effect(release);
                !history.releasing(op).any(wakes)
            }
            Standing::Reverted => needs().any(|it| self.holds(it)),
            Standing::Withdrawn => self.sight.awaited_by(op).is_some_and(|it| !self.is_in_effect(it)),
            Standing::Absent => false,
        };
        stands && needs().all(|it| self.is_in_effect(it))
    }

    /// Spaces that turn soft are left aside.
    fn shows(&self, slot: Slot, marks: MarkList) -> bool {
        let view = self.sight.view;
        let acts = |kind, op: Op| match kind {
            MarkKind::Cover if view.history.softens(op) => {
                self.is_in_effect(op) && (!self.sight.is_own(op.chain) || view.acts(kind, op))
            }
            MarkKind::Cover => self.is_in_effect(op) || view.marks().heirs(op).iter().any(|&heir| !self.holds(heir)),
            _ => self.is_in_effect(op),
        };
        match self.wakes_marks(slot) {
            true => view.marks().shows(marks, slot.n, self.is_in_effect(view.history.writer(slot)), acts),
            false => view.shows_if(slot, marks, |kind, op| !view.is_dead(kind, op) && acts(kind, op)),
        }
    }

    /// What an undo brings into effect, and what waits for a turn, is among the dead marks.
    fn wakes_marks(&self, slot: Slot) -> bool {
        self.standing != Standing::InEffect || self.sight.view.history.char(slot) == ' '
    }

    /// Whether a stretch plainly stays hidden: no live mark keeps it, and its run stays taken back or a deletion stands.
    fn hides(&self, stretch: &Stretch) -> bool {
        let (sight, view, history) = (self.sight, self.sight.view, self.sight.view.history);
        let run = sight.run_of(stretch.slots.chain);
        let is_away = run != self.run && stretch.writer == Standing::Reverted && view.is_reverted(history, run);
        let is_deleted = || {
            let mut deleters = sight.markers(stretch.marks, stretch.slots.start, MarkKind::Delete);
            deleters.any(|op| sight.run_of(op.chain) != self.run && history.bonds(op).next().is_none())
        };
        !stretch.visible
            && (is_away || is_deleted())
            && view.marks().live(stretch.marks).all(|mark| mark.kind != MarkKind::Keep)
    }

    /// Adds the text on one side of an offset, up to the second character past its gap that would show.
    fn read(self, side: &mut Side, text: &mut Vec<Seen>) {
        let (view, forward, mut shown, mut is_past_gap) = (self.sight.view, side.forward, 0, false);
        for stretch in side.stretches() {
            let (hides, Stretch { marks, visible: shows, .. }) = (self.hides(&stretch), stretch);
            let was_kept = LazyCell::new(|| view.marks().iter(marks).any(|mark| mark.kind == MarkKind::Keep));
            is_past_gap |= shows;
            for slot in in_order(stretch.slots, forward) {
                let would_show = (!hides || (self.wakes_marks(slot) && *was_kept)) && self.shows(slot, marks);
                text.push(Seen { slot, marks, shows, would_show });
                shown += usize::from(would_show && is_past_gap);
                if shown == 2 {
                    return;
                }
            }
        }
    }

    /// Each space at an offset that would show, and the edit that would bring it next to the space before it.
    fn spaces(self, [before, after]: &mut [Side; 2]) -> SmallVec<[(Seen, Option<Op>); 2]> {
        let (sight, history, mut text) = (self.sight, self.sight.view.history, Vec::with_capacity(NEAR_SLOTS as usize));
        self.read(before, &mut text);
        text.reverse();
        self.read(after, &mut text);
        let shown = (0..text.len()).filter(|&index| text[index].would_show);
        let is_space = |index: usize| history.char(text[index].slot) == ' ';
        let pairs = shown.clone().zip(shown.skip(1)).filter(|&(_, right)| is_space(right));
        let cause = |pair: &[Seen]| {
            let (mut turned, mut own) = (OpList::new(), None);
            for &Seen { slot, marks, .. } in pair {
                let marking = sight.view.marks().live(marks).filter(|mark| mark.kind != MarkKind::Excuse);
                let marking = marking.map(|mark| (mark.kind, mark.op(slot.n)));
                let marking = marking.filter(|&(kind, op)| !sight.view.is_dead(kind, op)).map(|(_, op)| op);
                let ops: OpList = marking.chain([history.writer(slot)]).collect();
                turned.extend(ops.iter().copied().filter(|&op| self.holds(op) && !history.is_aside(op)));
                let is_ours = |op: &&Op| sight.is_own(op.chain) && sight.view.standing(**op) == Standing::InEffect;
                own = ops.iter().filter(is_ours).map(|&op| sight.clock(op)).chain(own).max();
            }
            let are_apart = pair[1..pair.len() - 1].iter().any(|it| it.shows) || !pair[0].shows;
            let first = turned.iter().copied().min_by(|a, b| history.by_age(a, b)).unwrap_or(self.edit);
            let is_new = own > Some(sight.clock(first)) && !self.stood(pair, first);
            ((are_apart || !pair[pair.len() - 1].shows) && is_new).then_some(first)
        };
        pairs.map(|(left, right)| (text[right], is_space(left).then(|| cause(&text[left..=right])).flatten())).collect()
    }

    /// Whether the two ends of some text stood side by side before its `first` edit turned, slips aside.
    fn stood(&self, pair: &[Seen], first: Op) -> bool {
        let (sight, time) = (self.sight, self.sight.turned_at(first));
        let is_old = |seen: &Seen| sight.written_at(seen.slot) < time;
        let went_since = |seen: &Seen| {
            let hiders = [MarkKind::Delete, MarkKind::Cover].map(|kind| sight.markers(seen.marks, seen.slot.n, kind));
            hiders.into_iter().flatten().any(|op| !self.holds(op) && sight.clock(op) >= time)
        };
        is_old(&pair[0]) && is_old(&pair[pair.len() - 1]) && !pair.iter().any(|it| is_old(it) && went_since(it))
    }
}

/// The text on one side of the start of a gap, nearest first. It is walked once for all turns, as far as any reads.
struct Side<'a> {
    sight: Sight<'a>,
    forward: bool,
    walked: Vec<Stretch>,
    point: Option<Point>,
    /// How many more slots of text may be read, and of any form.
    room: [u32; 2],
}

impl<'a> Side<'a> {
    fn new(sight: Sight<'a>, point: Option<Point>, forward: bool) -> Self {
        Self { sight, forward, walked: Vec::new(), point, room: [MOST_SLOTS, 2 * MOST_SLOTS] }
    }

    fn stretches(&mut self) -> impl Iterator<Item = Stretch> + use<'_, 'a> {
        (0..).map_while(|index| self.walked.get(index).copied().or_else(|| self.walk_on()))
    }

    fn walk_on(&mut self) -> Option<Stretch> {
        loop {
            let room = Some(self.room[0].min(self.room[1])).filter(|&room| room > 0)?;
            let mut stretch = self.sight.next_stretch(self.point?, self.forward)?;
            let (len, Slots { start, end, .. }) = (stretch.slots.len().min(room), stretch.slots);
            (stretch.slots.start, stretch.slots.end) =
                if self.forward { (start, start + len) } else { (end - len, end) };
            self.point = Some(if self.forward { stretch.end() } else { stretch.start() });
            self.room[1] -= len;
            if stretch.form == Form::Text {
                self.room[0] -= len;
                self.walked.push(stretch);
                return Some(stretch);
            }
        }
    }
}

/// The turns of the runs that have worked at an offset.
fn turns<'a>(sight: Sight<'a>, offset: u32, sides: &mut [Side; 2]) -> impl Iterator<Item = Turn<'a>> + use<'a> {
    let mut edits = OpList::new();
    for side in sides {
        let (forward, mut shown, mut passed) = (side.forward, 0, 0);
        for Stretch { slots, marks, visible, .. } in side.stretches() {
            for touch in sight.touches(if forward { slots.first() } else { slots.last() }, marks) {
                let is_known = edits.iter().any(|op| sight.run_of(op.chain) == touch.run);
                let is_edit = touch.run != sight.run && sight.view.history.run(touch.run).opening.role == Role::Edits;
                edits.extend((is_edit && !is_known).then_some(touch.op));
            }
            shown += if visible { slots.len() } else { 0 };
            passed += slots.len();
            if shown >= 2 || passed >= NEAR_SLOTS {
                break;
            }
        }
    }
    in_agreed_order(sight, &mut edits);
    let word = |forward| sight.shown_from(offset, forward).take(2).find(|it| it.0 != ' ').map(|(_, slot, _)| slot);
    let words = if edits.is_empty() { [None; 2] } else { [false, true].map(word) };
    edits.into_iter().rev().take(MOST_RUNS).flat_map(move |edit| {
        let (history, standing) = (sight.view.history, sight.view.standing(edit));
        let whole = Turn { sight, edit, run: sight.run_of(edit.chain), standing, alone: None };
        // A reviewer may take back just the edit that wrote the next word.
        let mut writers = words.into_iter().flatten().map(|slot| history.writer(slot));
        let word =
            writers.rfind(|&op| whole.holds(op) && !history.is_aside(op) && history.written(op.into()).len() > 1);
        [whole].into_iter().chain(word.map(|edit| Turn {
            edit,
            alone: Some(history.whole_edits(edit.into())),
            ..whole
        }))
    })
}

/// This run's operations that wait to turn a space soft, each with the edit that it waits for.
fn waiting(sight: Sight, space: Slot, marks: MarkList) -> SmallVec<[(Op, Op); 2]> {
    let covers = sight.view.marks().of_kind(marks, space.n, MarkKind::Cover);
    let mut own: OpList = covers.filter(|&op| sight.is_own(op.chain) && sight.view.history.softens(op)).collect();
    own.retain(|op| sight.view.standing(*op) != Standing::Absent);
    in_agreed_order(sight, &mut own);
    own.into_iter().filter_map(|op| Some((op, sight.awaited_by(op)?))).collect()
}

/// A space that an edit has deleted turns soft no more. If it had already, the plain one goes with it.
fn for_deleted(sight: Sight, edit: Op) -> Claim {
    let (view, history, mut claim) = (sight.view, sight.view.history, Claim::new(Aside::Pin));
    history.chain(edit.chain).each_effect(edit.seq..edit.seq + 1, |_, effect| {
        for stretch in deleted(&effect).into_iter().flat_map(|slots| view.stretches_in(slots, NOBODY)) {
            for space in stretch.slots.each().filter(|&slot| history.char(slot) == ' ') {
                claim.replaces.extend(waiting(sight, space, stretch.marks).into_iter().map(|(op, _)| op));
            }
            let soft = (stretch.form != Form::Text).then(|| history.writer(stretch.slots.last()));
            for effect in soft.filter(|&op| history.softens(op)).into_iter().flat_map(|op| history.effects(op)) {
                if let Effect::Cover(plain) = *effect {
                    claim.cover(plain);
                }
            }
        }
    });
    claim
}

/// Brings those up to date for the spaces at some offsets, and for those that an `edit` has deleted.
pub(super) fn soften(draft: &mut Draft, offsets: &[u32], edit: Op) {
    draft.claim([for_deleted(draft.sight(), edit)]);
    let (sight, mut ended) = (draft.sight(), Claim::new(Aside::Pin));
    let (mut wanted, mut upheld) = (SmallVec::<[(Slot, Op); 2]>::new(), OpList::new());
    for &offset in offsets {
        let start = sight.gap_start(offset);
        let mut sides = [false, true].map(|forward| Side::new(sight, start, forward));
        for turn in turns(sight, offset, &mut sides) {
            for (space, cause) in turn.spaces(&mut sides) {
                let written = waiting(sight, space.slot, space.marks).into_iter().filter(|&(_, edit)| turn.holds(edit));
                let written: OpList = written.map(|(op, _)| op).collect();
                let is_known =
                    !written.is_empty() || wanted.iter().any(|&(slot, edit)| slot == space.slot && turn.holds(edit));
                wanted.extend(cause.filter(|_| !is_known).map(|edit| (space.slot, edit)));
                if cause.is_some() { &mut upheld } else { &mut ended.replaces }.extend(written);
            }
        }
    }
    ended.replaces.retain(|op| !upheld.contains(op));
    for (space, edit) in wanted {
        let (is_revert, mut soft) = (draft.view().standing(edit) == Standing::InEffect, softening(draft.view(), space));
        soft.effects.extend((!is_revert).then_some(Effect::Op(Link::Needs, edit)));
        // A cut that is pasted has not been taken back.
        let is_cut = draft.sight().deletes(edit) && is_movable(draft.view(), edit);
        soft.effects.extend(is_cut.then_some(Effect::Op(Link::Unless, edit)));
        draft.write_sleeping(&soft, is_revert.then_some(edit));
    }
    draft.claim([ended]);
}
