//! Finds what another run did at one place: the words that it wrote in a row, and the text that they replaced.

use retract_prose::{is_letter, is_line_end};
use smallvec::SmallVec;

use super::sight::{Sight, State, Touch, in_order};
use crate::checkout::{Form, MarkKind, Point, Standing, Stretch};
use crate::local::{Aside, Op, RunIx, Slot, Slots};

/// A replacement of up to this many words is held whole when one of its values changes.
const SHORT: usize = 3;
/// So many spaces and punctuation marks of the older text do not break a row, as in `two (2) months`.
const LONGEST_BRIDGE: u32 = 3;
/// Past this many pieces of earlier overwritten text, which are inherited and not listed, the site has ended.
const MOST_BURIED: u32 = 16;
const MOST_LAYERS: u32 = 4;
const PROBE_BREAKS: u32 = 64;

#[derive(Clone, Copy)]
pub(super) struct Part {
    pub stretch: Stretch,
    pub state: State,
    /// What the site's run did to its first slot, if anything.
    pub touch: Option<Touch>,
    /// It is older text between two stretches of the row.
    pub bridges: bool,
}

impl Part {
    /// It shows because of the run, unless someone has deleted it since.
    pub fn is_new(&self) -> bool {
        self.touch.is_some_and(|touch| touch.shows_it)
    }

    /// The run hides it.
    pub fn is_old(&self) -> bool {
        self.touch.is_some_and(|touch| !touch.shows_it) && self.state == State::Returnable
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Whole,
    /// It is a long replacement with a word still standing, so the rest makes no difference.
    Enough,
    TooFar,
}

pub(super) struct Site<'a> {
    pub sight: Sight<'a>,
    pub run: RunIx,
    /// In document order, with whatever others have put in between.
    pub parts: Vec<Part>,
    pub reach: Reach,
    /// The Lamport time of the run's first edit here.
    pub since: u32,
    /// An edit in format 1 that changed part of one of its values, and wrote no claim to say so.
    pub changed_by: Option<Op>,
    /// That of the edit from which the site was found.
    seed_time: u32,
}

impl<'a> Site<'a> {
    /// The site of the edit that touched `seed`. Each side is followed past at most `most_breaks`.
    pub fn new(sight: Sight<'a>, seed: Slot, touch: Touch, most_breaks: u32) -> Self {
        let (point, since) = (sight.view.point_before(seed), sight.clock(touch.op));
        let mut site = Self {
            sight,
            run: touch.run,
            parts: Vec::with_capacity(16),
            reach: Reach::Whole,
            since,
            changed_by: None,
            seed_time: since,
        };
        // Backspacing through a long passage leaves its words standing just before the caret, and far away after it.
        site.extend(point, false, (since, touch.wrote), PROBE_BREAKS);
        if site.reach == Reach::Enough && touch.wrote {
            return site;
        }
        site.parts.clear();
        (site.reach, site.since) = (Reach::Whole, since);
        site.extend(point, true, (since, touch.wrote), most_breaks);
        // Even a long replacement's original can be typed back, so all of that is needed.
        if site.reach == Reach::Whole || (site.reach == Reach::Enough && !touch.wrote) {
            site.parts.reverse();
            site.extend(point, false, (since, touch.wrote), most_breaks);
            site.parts.reverse();
        }
        site
    }

    pub fn has_letters(&self, part: &Part) -> bool {
        self.sight.chars(part.stretch.slots).any(is_letter)
    }

    /// Whether it is one of the run's words that nobody has deleted or holds.
    pub fn stands(&self, part: &Part) -> bool {
        part.is_new() && part.state.shows() && self.holders(part).next().is_none() && self.has_letters(part)
    }

    /// The claims of other runs that hold a part as a changed value, or as supplied by a paste.
    pub fn holders(&self, part: &Part) -> impl Iterator<Item = Op> {
        let holds = |op| self.sight.is_claim(op, Aside::Value) || self.sight.is_claim(op, Aside::Supplied);
        self.sight
            .markers(part.stretch.marks, 0, MarkKind::Keep)
            .filter(move |&op| self.sight.run_of(op.chain) != self.run && holds(op))
    }

    pub fn is_short(&self) -> bool {
        self.words(true) <= SHORT
    }

    /// How many words the run wrote in the parts so far, counted only a little past `SHORT`.
    fn words(&self, in_order: bool) -> usize {
        const MOST_CHARS: usize = 160;
        let row = self.parts.iter().filter(|part| part.is_new() || part.bridges).map(|part| part.stretch.slots);
        let slots = row.flat_map(|slots| super::sight::in_order(slots, in_order));
        let mut chars: SmallVec<[char; MOST_CHARS]> =
            slots.take(MOST_CHARS).map(|slot| self.sight.view.history.char(slot)).collect();
        if !in_order {
            chars.reverse();
        }
        if chars.len() == MOST_CHARS { SHORT + 1 } else { retract_prose::values(&chars).take(SHORT + 1).count() }
    }

    /// Adds the parts on one side. A row goes on while each spot in it has words that the run wrote.
    fn extend(&mut self, from: Point, forward: bool, (mut since, mut wrote): (u32, bool), most_breaks: u32) {
        let (sight, mut bridge, mut buried, mut layers) = (self.sight, 0, None, 0);
        // The parts up to `sure` belong to the site. Those after it do if more of the run's words follow.
        let (mut sure, mut is_unsure, mut stands) =
            (self.parts.len(), false, self.parts.iter().any(|part| self.stands(part)));
        let mut has_row = self.parts.iter().any(|part| part.touch.is_some_and(|touch| touch.wrote));
        'walk: for (stretch, breaks) in sight.walk(from, forward) {
            if breaks > most_breaks {
                self.reach = Reach::TooFar;
                return;
            }
            let (state, slots) = (sight.state(&stretch), stretch.slots);
            let is_text = state != State::Dead && stretch.form == Form::Text;
            let mut touch = is_text.then(|| sight.touch(slots.first(), stretch.marks, self.run)).flatten();
            // What was written over before is a layer of its own. The run inherits it, and it is not listed again.
            let mut covers = sight.markers(stretch.marks, 0, MarkKind::Cover).filter(|_| !state.shows());
            if !forward && sight.is_built_on(stretch.marks) && covers.clone().any(|op| sight.clock(op) < self.seed_time)
            {
                self.parts.extend((!is_unsure).then_some(Part { stretch, state, touch: None, bridges: false }));
                (sure, layers) = (sure + usize::from(!is_unsure), layers + 1);
                // The letters of a changed value lie on both sides of those that it has lost.
                if touch.is_some() || layers > MOST_LAYERS {
                    break;
                }
                continue;
            }
            touch = touch.filter(|touch| !touch.wrote || !covers.any(|op| sight.run_of(op.chain) == self.run));
            let mut part = Part { stretch, state, touch, bridges: false };
            if let Some(touch) = touch {
                // Deleted text lies before what replaced it, so the other order starts another spot.
                let starts_spot = bridge > 0 || (wrote != touch.wrote && wrote == forward);
                // Whole new lines are no part of a replacement at the start of the next.
                let left = if forward { self.parts.iter().rfind(|part| part.touch.is_some()) } else { Some(&part) };
                let after_lines = left.is_some_and(|left| {
                    left.is_new() && is_line_end(sight.view.history.char(left.stretch.slots.last()))
                });
                if starts_spot && (!has_row || after_lines || (!forward && !touch.wrote)) {
                    break;
                }
                is_unsure = (is_unsure || starts_spot) && !touch.wrote;
                since = since.min(sight.clock(touch.op));
                let stood = |part: &Part| self.was_there(part.stretch.slots.first(), &part.stretch, since);
                let mut passed = self.parts.iter().rev().take_while(|part| part.touch.is_none());
                if passed.any(|part| {
                    !part.bridges && self.may_be_flank(&part.stretch) && stood(part) && self.has_letters(part)
                }) {
                    break;
                }
                (wrote, has_row, bridge, buried) = (touch.wrote, has_row || touch.wrote, 0, None);
            } else if self.may_be_flank(&stretch) {
                let is_flank = |slot: Slot| self.was_there(slot, &stretch, since);
                if is_flank(slots.first()) || is_flank(slots.last()) {
                    let breaks_row = |c| is_letter(c) || is_line_end(c) || matches!(c, '.' | '!' | '?' | '|' | '\t');
                    for slot in in_order(slots, forward).filter(|&slot| is_flank(slot)) {
                        bridge += 1;
                        if bridge > LONGEST_BRIDGE || breaks_row(sight.view.history.char(slot)) {
                            break 'walk;
                        }
                    }
                    (part.bridges, is_unsure) = (true, true);
                } else if sight.markers(stretch.marks, 0, MarkKind::Cover).next().is_some() {
                    buried.get_or_insert(breaks);
                }
            } else if stretch.form != Form::Text {
                buried.get_or_insert(breaks);
            }
            if buried.is_some_and(|from| breaks > from + MOST_BURIED) {
                break;
            }
            self.parts.push(part);
            if !is_unsure {
                (sure, self.since, stands) = (self.parts.len(), self.since.min(since), stands || self.stands(&part));
                if stands && part.is_new() && self.words(forward) > SHORT {
                    self.reach = Reach::Enough;
                    return;
                }
            }
        }
        self.parts.truncate(sure);
    }

    /// Whether it is text that the run may have seen, leaving out the run's own slips.
    pub fn may_be_flank(&self, stretch: &Stretch) -> bool {
        let is_slip = || self.sight.run_of(stretch.slots.chain) == self.run && self.sight.state(stretch) == State::Dead;
        stretch.form == Form::Text && stretch.writer != Standing::Withdrawn && !is_slip()
    }

    /// Whether a slot that the run left alone showed at Lamport time `time`.
    pub fn was_there(&self, slot: Slot, stretch: &Stretch, time: u32) -> bool {
        let (sight, view) = (self.sight, self.sight.view);
        let hid = |&(kind, op): &(_, _)| view.acts(kind, op) && sight.clock(op) < time;
        sight.written_at(slot) < time
            && (stretch.visible
                || (stretch.writer == Standing::InEffect
                    && !view.marks().live_hiders(stretch.marks, stretch.slots.start).any(|one| hid(&one))))
    }

    /// The parts that the run wrote or deleted.
    pub fn touched(&self) -> impl DoubleEndedIterator<Item = Slots> {
        self.parts.iter().filter(|part| part.touch.is_some()).map(|part| part.stretch.slots)
    }
}
