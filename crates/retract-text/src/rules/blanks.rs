//! Where another run's revert or undo would leave two spaces side by side because of an edit, the second turns soft.
//!
//! Otherwise `a c`, an agent's `b ` and a lawyer's ` x` after the `b` would become `a  x c`.

use smallvec::SmallVec;

use super::claim::{Claim, OpList, in_agreed_order};
use super::gaps::{origins_after, slot_before};
use super::halves::{deleted, is_movable};
use super::sight::{NOBODY, Sight, in_order};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, MarkList, Standing, View};
use crate::draft::Draft;
use crate::history::History;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, RunIx, Slot};

/// So many slots are read on each side of an edit.
const MOST_SLOTS: usize = 400;
/// And so many for the runs that could turn there.
const NEAR_SLOTS: usize = 48;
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
        // What an undo brings into effect, and what waits for a turn, is among the dead marks.
        match self.standing == Standing::InEffect && view.history.char(slot) != ' ' {
            true => view.shows_if(slot, marks, |kind, op| !view.is_dead(kind, op) && acts(kind, op)),
            false => view.marks().shows(marks, slot.n, self.is_in_effect(view.history.writer(slot)), acts),
        }
    }

    /// The text on one side of an offset, up to the second character past its gap that would show.
    fn side(self, offset: u32, forward: bool) -> impl Iterator<Item = Seen> + 'a {
        let (mut shown, mut is_past_gap) = (0, false);
        text_from(self.sight, offset, forward).take(MOST_SLOTS).map_while(move |seen| {
            let would_show = (shown < 2).then(|| self.shows(seen.slot, seen.marks))?;
            is_past_gap |= seen.shows;
            shown += usize::from(would_show && is_past_gap);
            Some(Seen { would_show, ..seen })
        })
    }

    /// Each space at an offset that would show, and the edit that would bring it next to the space before it.
    fn spaces(self, offset: u32) -> SmallVec<[(Seen, Option<Op>); 2]> {
        let (sight, history) = (self.sight, self.sight.view.history);
        let mut text: Vec<Seen> = self.side(offset, false).collect();
        text.reverse();
        text.extend(self.side(offset, true));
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

/// The slots of text from the start of the gap at an offset on, nearest first.
fn text_from(sight: Sight<'_>, offset: u32, forward: bool) -> impl Iterator<Item = Seen> {
    let stretches = sight.gap_start(offset).into_iter().flat_map(move |it| sight.view.stretches(it, forward, NOBODY));
    let slots = stretches.flat_map(move |it| in_order(it.slots, forward).map(move |slot| (slot, it)));
    let text = slots.take(2 * MOST_SLOTS).filter(|(_, it)| it.form == Form::Text);
    text.map(|(slot, it)| Seen { slot, marks: it.marks, shows: it.visible, would_show: it.visible })
}

/// The turns of the runs that have worked at an offset.
fn turns(sight: Sight<'_>, offset: u32) -> impl Iterator<Item = Turn<'_>> {
    let mut edits = OpList::new();
    for forward in [false, true] {
        let mut shown = 0;
        for seen in text_from(sight, offset, forward).take(NEAR_SLOTS) {
            for touch in sight.touches(seen.slot, seen.marks) {
                let is_known = edits.iter().any(|op| sight.run_of(op.chain) == touch.run);
                let is_edit = touch.run != sight.run && sight.view.history.run(touch.run).opening.role == Role::Edits;
                edits.extend((is_edit && !is_known).then_some(touch.op));
            }
            shown += usize::from(seen.shows);
            if shown == 2 {
                break;
            }
        }
    }
    in_agreed_order(sight, &mut edits);
    edits.into_iter().rev().take(MOST_RUNS).flat_map(move |edit| {
        let (history, standing) = (sight.view.history, sight.view.standing(edit));
        let whole = Turn { sight, edit, run: sight.run_of(edit.chain), standing, alone: None };
        // A reviewer may take back just the edit that wrote the next word.
        let words = [false, true].map(|forward| sight.shown_from(offset, forward).take(2).find(|it| it.0 != ' '));
        let mut writers = words.into_iter().flatten().map(|(_, slot, _)| history.writer(slot));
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
    for (offset, turn) in offsets.iter().flat_map(|&offset| turns(sight, offset).map(move |turn| (offset, turn))) {
        for (space, cause) in turn.spaces(offset) {
            let written = waiting(sight, space.slot, space.marks).into_iter().filter(|&(_, edit)| turn.holds(edit));
            let written: OpList = written.map(|(op, _)| op).collect();
            let is_known =
                !written.is_empty() || wanted.iter().any(|&(slot, edit)| slot == space.slot && turn.holds(edit));
            wanted.extend(cause.filter(|_| !is_known).map(|edit| (space.slot, edit)));
            if cause.is_some() { &mut upheld } else { &mut ended.replaces }.extend(written);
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
