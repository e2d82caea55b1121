//! Which sites an edit bears on. A key bears on few, since the keys before it have judged the others.

use std::collections::BTreeMap;
use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, is_letter};

use super::claim::Claim;
use super::drafts::Drafts;
use super::replacement::{is_stop, parts_items};
use super::sight::{NOBODY, Sight, State, Touch, in_order};
use super::site::{Reach, Site};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Stretch};
use crate::local::{Aside, Op, RunIx, Slot};

/// How far the search for sites goes on each side of an edit, in breaks and in the editing run's own characters.
pub(super) const NEAR_BREAKS: u32 = 80;
const NEAR_OWN: u32 = 600;
/// And in characters that were written over more than once.
const NEAR_LAYERS: u32 = 24;
/// And for a backspace within a sentence, in blanks that the run has deleted. What lies beyond was judged in its turn.
const NEAR_TAKEN: usize = 2;
/// How far a site is followed. One whose words this run has changed is worth more.
pub(super) const SITE_BREAKS: [u32; 2] = [256, 8_192];
/// Typing on in a place can only change the claim on a short replacement that was deleted there.
const SHORT_SITE_BREAKS: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// A key has erased a letter of another's word, and left some. Hidden text has lost nothing by that.
    Word,
    /// A key has erased another's character, and left some of the sentence.
    Sentence,
    /// A key has erased one of the run's own characters, within its own words.
    Typing,
    Wide,
}

impl Scope {
    fn of(sight: Sight, range: &Range<u32>, deleted: Option<(Slot, Slot)>) -> Self {
        let erased = deleted.filter(|(first, last)| first == last && range.is_empty()).map(|(slot, _)| slot);
        let leaves_some = |slot: Slot| {
            let mut next =
                [false, true].into_iter().filter_map(|forward| sight.shown_from(range.start, forward).next());
            is_letter(sight.view.history.char(slot))
                && next.any(|(c, next, _)| {
                    is_letter(c) && (sight.view.history.is_row(next, slot) || sight.view.history.is_row(slot, next))
                })
        };
        match erased {
            Some(slot) if !sight.is_own(slot.chain) && leaves_some(slot) => Self::Word,
            Some(slot) if !sight.is_own(slot.chain) && is_within_sentence(sight, slot) => Self::Sentence,
            Some(slot) if !sight.is_own(slot.chain) => Self::Wide,
            None => Self::Wide,
            _ if goes_on_typing(sight, range.start) => Self::Typing,
            _ => Self::Wide,
        }
    }
}

/// The stretches that an edit at `offset` can have a bearing on, nearest first: up to the first word on that side which
/// this run has neither written nor claimed. Each says whether it [goes on](Sight::walk_on) from the last.
pub(super) fn beside<'a>(
    sight: Sight<'a>,
    offset: u32,
    forward: bool,
    (most_own, most_taken): (u32, usize),
) -> impl Iterator<Item = (Stretch, State, bool)> + 'a {
    let (mut own, mut blanks, mut layers, mut taken) = (0, 0, 0, 0);
    let walk = sight.gap_start(offset).into_iter().flat_map(move |point| sight.walk_on(point, forward));
    walk.map_while(move |(stretch, breaks, goes_on)| {
        if !goes_on && (breaks > NEAR_BREAKS || own > most_own || layers > NEAR_LAYERS || taken >= most_taken) {
            return None;
        }
        let state = sight.state(&stretch);
        if state == State::Taken && most_taken != usize::MAX {
            taken += sight.chars(stretch.slots).filter(|c| c.is_whitespace()).take(most_taken).count();
        }
        match state {
            State::Own => own += stretch.slots.len(),
            State::Shown if sight.own_claims(stretch.marks).next().is_none() => {
                blanks += stretch.slots.len();
                if blanks > 2 || !sight.chars(stretch.slots).all(|c| c == ' ' || parts_items(c)) {
                    return None;
                }
            }
            State::Returnable | State::Taken if sight.is_built_on(stretch.marks) => layers += stretch.slots.len(),
            _ => {}
        }
        Some((stretch, state, goes_on))
    })
}

/// The stretches near an edit that wrote `range` and deleted the slots `deleted`, and how many breaks lie among those.
fn near(sight: Sight, scope: Scope, range: Range<u32>, deleted: Option<(Slot, Slot)>) -> (Vec<(Stretch, State)>, u32) {
    let reach = (NEAR_OWN, if scope == Scope::Wide { usize::MAX } else { NEAR_TAKEN });
    let mut tails = Vec::new();
    let mut beside = |offset, forward| {
        let (mut last, mut all) = (None, Vec::with_capacity(28));
        for (stretch, state, goes_on) in beside(sight, offset, forward, reach) {
            let tail = last.replace(stretch).filter(|_| goes_on).map(|last| if forward { stretch } else { last });
            tails.extend(tail.map(|tail| tail.slots));
            all.push((stretch, state));
        }
        all
    };
    let mut near: Vec<(Stretch, State)> = beside(range.start, false);
    near.reverse();
    near.extend(beside(range.start, true));
    let is_missed = |(first, _): &(Slot, Slot)| near.iter().all(|(one, _)| one.slots.overlap((*first).into()) == 0);
    let mut spent = 0;
    if let Some((first, last)) = deleted.filter(|ends| scope == Scope::Wide || is_missed(ends)) {
        let mut ended = false;
        for (stretch, breaks, goes_on) in sight.walk_on(sight.view.point_before(first), true) {
            if ended && (stretch.visible || breaks > spent + NEAR_BREAKS) {
                break;
            }
            (spent, ended) = (if ended { spent } else { breaks }, ended || stretch.slots.overlap(last.into()) > 0);
            near.extend((!goes_on).then(|| (stretch, sight.state(&stretch))));
        }
    }
    // A mend has put the older letters in place of those that were typed.
    let is_mended = || !range.is_empty() && !sight.is_own(sight.view.slot_at(range.end - 1).0.chain);
    let is_mended = range.end <= sight.view.size().chars && is_mended();
    if range.len() as u32 > NEAR_OWN || is_mended {
        near.extend(beside(range.end, true));
    }
    // Its earlier keys have made claims all through the word.
    if is_mended {
        let start = range.end - 1 - sight.rest_of_value(range.end - 1, false).count() as u32;
        near.extend(beside(start, false));
        (start..range.start).for_each(|offset| near.extend(beside(offset, true)));
    }
    // A site is found from the start of a stretch.
    tails.sort_unstable();
    near.retain(|(stretch, _)| tails.binary_search(&stretch.slots).is_err());
    (near, spent)
}

/// The claims for every site that an edit bears on. It wrote `range`, and has deleted the slots `deleted`.
/// `claimed` are slots near it that this run keeps. Its row of keys `began` at some time.
pub(super) fn claims(
    sight: Sight,
    range: Range<u32>,
    deleted: Option<(Slot, Slot)>,
    claimed: &[Slot],
    began: u32,
) -> Vec<Claim> {
    let scope = Scope::of(sight, &range, deleted);
    let (mut near, spent) = near(sight, scope, range, deleted);
    let claimed = claimed.iter().flat_map(|&slot| sight.view.stretches_in(slot.into(), NOBODY));
    near.extend(claimed.map(|stretch| (stretch, sight.state(&stretch))));
    let site_breaks = |state| match state {
        State::Taken if scope == Scope::Typing => SHORT_SITE_BREAKS,
        State::Returnable => SITE_BREAKS[0],
        _ => SITE_BREAKS[1],
    };
    let is_slip = |slot: Slot| sight.is_own(slot.chain) && sight.written_at(slot) >= began;
    let has_cut = deleted.is_some_and(|(first, last)| first != last || !is_slip(first));
    let (mut claims, mut done) = (Vec::new(), BTreeMap::<(RunIx, Slot), u32>::new());
    // The run's own words first, since a site is followed further from those.
    for is_changed in [true, false].into_iter().filter(|&is_changed| is_changed || scope != Scope::Word) {
        // The run whose long passage goes on through the stretches so far.
        let mut long = None;
        for (stretch, state) in &near {
            let goes_on = |run: &RunIx| {
                *state == State::Dead || (*state == State::Taken && sight.run_of(stretch.slots.chain) == *run)
            };
            long = long.filter(goes_on);
            if long.is_some() && sight.own_claims(stretch.marks).all(|op| !sight.is_claim(op, Aside::Replacement)) {
                continue;
            }
            for touch in seeds(sight, stretch, *state, is_changed) {
                let seed = stretch.slots.first();
                let known = done.range(..=(touch.run, seed)).next_back();
                if known
                    .is_some_and(|(&(run, first), &end)| (run, first.chain) == (touch.run, seed.chain) && seed.n < end)
                {
                    continue;
                }
                let read = |sight| Site::new(sight, seed, touch, site_breaks(*state).saturating_add(spent));
                let mut site = read(sight);
                // Watched drafts must not be what puts it out of reach.
                if site.reach == Reach::TooFar && sight.may_have_drafts() {
                    site = read(sight.with(Drafts::Of(touch.run)));
                }
                done.extend(site.touched().map(|slots| ((touch.run, slots.first()), slots.end)));
                long = long.or((site.reach == Reach::Enough && touch.wrote).then_some(touch.run));
                claims.extend(site.claim(has_cut, began));
            }
        }
    }
    claims
}

/// Whether the word before an offset is this run's, and has no hidden text after it that went since it was written.
fn goes_on_typing(sight: Sight, offset: u32) -> bool {
    let own = sight.shown_from(offset, false).take(VALUE_CONTEXT).take_while(|(_, slot, _)| sight.is_own(slot.chain));
    let Some((_, slot, _)) = own.filter(|&(c, ..)| is_letter(c)).nth(1) else { return false };
    let between = sight.rows(sight.view.point_after(slot), true).take_while(|&(_, breaks)| breaks <= NEAR_BREAKS);
    let near = between.map(|(row, _)| sight.state(&row[0])).take_while(|&state| state != State::Shown);
    near.take(VALUE_CONTEXT).all(|state| state != State::Taken)
}

/// Whether a word of someone else's still stands next to an erased slot, in its sentence.
fn is_within_sentence(sight: Sight, slot: Slot) -> bool {
    [(sight.view.point_before(slot), false), (sight.view.point_after(slot), true)].into_iter().any(|(from, forward)| {
        let near = sight.walk(from, forward).take_while(|&(_, breaks)| breaks <= NEAR_BREAKS);
        let mut states = near.filter_map(|(stretch, _)| {
            let state = Some(sight.state(&stretch)).filter(|&state| state.shows() || state == State::Taken)?;
            let mut chars = in_order(stretch.slots, forward).map(|slot| sight.view.history.char(slot));
            chars.find(|&c| is_letter(c) || is_stop(c)).map(|c| state == State::Shown && is_letter(c))
        });
        states.next() == Some(true)
    })
}

/// The edits whose sites a stretch leads to: those whose words this run has changed, or else those that hide it.
fn seeds(sight: Sight, stretch: &Stretch, state: State, is_changed: bool) -> impl Iterator<Item = Touch> {
    let leads = stretch.form == Form::Text
        && match state {
            State::Taken => {
                is_changed && sight.markers(stretch.marks, 0, MarkKind::Cover).all(|op| sight.is_own(op.chain))
            }
            State::Shown => is_changed && sight.own_claims(stretch.marks).next().is_some(),
            State::Returnable => !is_changed && !sight.is_built_on(stretch.marks),
            State::Own | State::Dead => false,
        };
    let mut touches = if leads { sight.touches(stretch.slots.first(), stretch.marks) } else { Default::default() };
    touches.retain(|touch| {
        // Text that a third run has covered is that run's business, and is inherited from it.
        let is_third = |op: Op| ![touch.run, sight.run].contains(&sight.run_of(op.chain));
        touch.shows_it == is_changed
            && touch.run != sight.run
            && !(touch.shows_it && touch.wrote && sight.view.history.run(touch.run).opening.role == Role::Import)
            && (is_changed || !sight.markers(stretch.marks, 0, MarkKind::Cover).any(is_third))
    });
    touches.into_iter()
}
