//! Finds what another run did at one place: the words that it wrote in a row, and the text that they replaced.

use std::cell::OnceCell;

use retract_prose::{is_letter, is_line_end};
use smallvec::SmallVec;

use super::halves::deleted;
use super::sight::{Sight, State, Touch, in_order};
use crate::checkout::{Form, MarkKind, Point, Standing, Stretch};
use crate::local::{Aside, Op, RunIx, Slot, Slots, Target};
use crate::review::Past;

/// A replacement of up to this many words is held whole when one of its values changes.
pub(crate) const SHORT: usize = 3;
/// So many spaces and punctuation marks of the older text do not break a row, as in `two (2) months`.
const LONGEST_BRIDGE: u32 = 3;
/// More of the run's work is looked for past so many breaks of other text, and so many characters of it that show.
const MOST_PASSED: (u32, u32) = (40, 400);
const PROBE_BREAKS: u32 = 64;

#[derive(Clone, Copy)]
pub(super) struct Part {
    pub stretch: Stretch,
    pub state: State,
    /// What the site's run did to its first slot, if anything.
    pub touch: Option<Touch>,
    /// It is older text between two stretches of the row.
    pub bridges: bool,
    /// The run wrote it, and then wrote over it. It returns if only the later edit is taken back.
    pub is_rewritten: bool,
}

impl Part {
    /// It shows because of the run, unless someone has deleted it since.
    pub fn is_new(&self) -> bool {
        self.touch.is_some_and(|touch| touch.shows_it)
    }

    pub fn is_written(&self) -> bool {
        self.touch.is_some_and(|touch| touch.wrote)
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
    seed_edit: Op,
    /// That edit's.
    standing: Standing,
    past: OnceCell<Past<'a>>,
}

impl<'a> Site<'a> {
    /// The site of the edit that touched `seed`. Each side is followed past at most `most_breaks`.
    pub fn new(sight: Sight<'a>, seed: Slot, touch: Touch, most_breaks: u32) -> Self {
        let (point, since) = (sight.view.point_before(seed), sight.clock(touch.op));
        let mut site = Self {
            sight,
            run: touch.run,
            parts: Vec::with_capacity(24),
            reach: Reach::Whole,
            since,
            changed_by: None,
            seed_time: since,
            seed_edit: touch.op,
            standing: sight.view.standing(touch.op),
            past: OnceCell::new(),
        };
        // Backspacing through a long passage leaves its words standing just before the caret, and far away after it.
        site.since = if sight.run_of(seed.chain) == touch.run { sight.written_at(seed) } else { since };
        let since = site.since;
        site.extend(point, false, touch.wrote, PROBE_BREAKS);
        if site.reach == Reach::Enough && touch.wrote {
            site.parts.reverse();
            return site;
        }
        let has_row = touch.wrote || site.parts.iter().take_while(|part| !part.bridges).any(Part::is_written);
        site.parts.clear();
        site.reach = Reach::Whole;
        site.extend(point, true, has_row, most_breaks);
        // Even a long replacement's original can be typed back, so all of that is needed.
        if site.reach == Reach::Whole || (site.reach == Reach::Enough && !touch.wrote) {
            let has_row = site.parts.iter().any(Part::is_written);
            // The way back is taken as the probe took it, which had not yet found the older edits there.
            site.since = site.parts.iter().filter_map(|part| site.began(part)).fold(since, u32::min);
            site.parts.reverse();
            site.extend(point, false, has_row, most_breaks);
            site.parts.reverse();
        }
        if site.reach != Reach::TooFar {
            site.part_from_cuts(seed);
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
        let is_written = part.is_written();
        let holds =
            move |op| self.sight.is_claim(op, Aside::Value) || (is_written && self.sight.is_claim(op, Aside::Supplied));
        self.sight
            .markers(part.stretch.marks, 0, MarkKind::Keep)
            .filter(move |&op| self.sight.run_of(op.chain) != self.run && holds(op))
    }

    /// Whether the editing run has a claim on a part that is older than another part. It takes all of them to judge that.
    fn is_outgrown(&self) -> bool {
        let sight = self.sight;
        let claims = self.parts.iter().flat_map(|part| sight.own_claims(part.stretch.marks));
        let first = claims.filter(|&op| sight.is_claim(op, Aside::Replacement)).map(|op| sight.clock(op)).min();
        first.is_some() && first < self.last_touch()
    }

    /// The Lamport time of the run's latest edit here.
    pub fn last_touch(&self) -> Option<u32> {
        self.parts.iter().filter_map(|part| self.touched_at(part)).max()
    }

    /// An edit that had not heard of the run has changed nothing that the run's revert brought back.
    pub fn was_known_to(&self, op: Op) -> bool {
        self.standing != Standing::Reverted
            || self.past.get_or_init(|| Past::new(self.sight.view)).saw(op, self.seed_edit)
    }

    /// Since when the site has shown as it does. Only what stood beside it from then on is its surroundings.
    pub fn shown_since(&self) -> u32 {
        if self.standing == Standing::Reverted { self.sight.turned_at(self.seed_edit) } else { self.since }
    }

    /// When the run last wrote or deleted some of a part.
    pub fn touched_at(&self, part: &Part) -> Option<u32> {
        self.times(part).max()
    }

    /// When the run touched the two ends of a part. Replicas may cut a row of keys into other parts, so neither end
    /// speaks for all of it.
    fn times(&self, part: &Part) -> impl Iterator<Item = u32> {
        let (sight, last) = (self.sight, part.stretch.slots.last());
        let other = part.touch.filter(|_| part.stretch.slots.len() > 1);
        let other = other.and_then(|_| sight.touch(last, sight.marks_of(last), self.run));
        part.touch.into_iter().chain(other).map(move |touch| sight.clock(touch.op))
    }

    pub fn is_short(&self) -> bool {
        self.words(true, true) <= SHORT && !self.is_of_longer_cut()
    }

    /// Whether a revert has brought its words back with more of the same cut, on the other side of someone else's.
    fn is_of_longer_cut(&self) -> bool {
        let (sight, history) = (self.sight, self.sight.view.history);
        let cuts = self.parts.iter().filter_map(|part| part.touch).filter(|touch| touch.shows_it && !touch.wrote);
        cuts.filter(|cut| !sight.is_erasure(cut.op)).take(1).any(|cut| {
            let slots =
                history.effects(cut.op).iter().filter_map(deleted).flat_map(Slots::each).take(MOST_PASSED.1 as usize);
            let shown: Vec<char> = slots.filter(|&slot| sight.shows(slot)).map(|slot| history.char(slot)).collect();
            retract_prose::values(&shown).nth(SHORT).is_some()
        })
    }

    /// The same without the words that the run has written over.
    pub fn is_short_now(&self) -> bool {
        self.words(true, false) <= SHORT
    }

    /// How many words the run wrote in the parts so far, counted only a little past `SHORT`.
    fn words(&self, forward: bool, with_outlived: bool) -> usize {
        const MOST_CHARS: usize = 160;
        // A word that someone changed still counts after the run has written over their change.
        let is_outlived = |part: &Part| {
            let (slot, writer) = (part.stretch.slots.last(), part.stretch.writer);
            (self.sight.run_of(slot.chain), writer) == (self.run, Standing::InEffect)
                && (!part.is_new() && part.state != State::Dead && self.sight.written_at(slot) >= self.since)
        };
        let (mut chars, mut was_outlived) = (SmallVec::<[char; MOST_CHARS]>::new(), false);
        for part in &self.parts {
            let mut own = in_order(part.stretch.slots, forward).map(|slot| self.sight.view.history.char(slot));
            let is_outlived = with_outlived && is_outlived(part);
            if part.is_new() || part.bridges || is_outlived {
                let is_apart = std::mem::replace(&mut was_outlived, is_outlived) != is_outlived;
                chars.extend(is_apart.then_some(' ').into_iter().chain(own).take(MOST_CHARS - chars.len()));
            } else if part.state.shows() && chars.last().is_some_and(|&c| c != ' ') && chars.len() < MOST_CHARS {
                chars.extend(own.any(char::is_whitespace).then_some(' '));
            }
        }
        if !forward {
            chars.reverse();
        }
        if chars.len() == MOST_CHARS { SHORT + 1 } else { retract_prose::values(&chars).take(SHORT + 1).count() }
    }

    /// Whether an operation is one of the run's edits. Those that a revert of a passage has parted from the site count as someone else's.
    pub fn is_its(&self, op: Op) -> bool {
        let (view, history) = (self.sight.view, self.sight.view.history);
        let parts = |&target: &u32| {
            let Target { edits, own, .. } = &history.targets[target as usize];
            let holds = |op: Op| edits.iter().any(|ops| ops.overlap(op.into()) > 0);
            !own && holds(op) != holds(self.seed_edit) && view.level(target) > 0
        };
        self.sight.run_of(op.chain) == self.run
            && view.standing(op) == self.standing
            && !history.run(self.run).targets.iter().any(parts)
    }

    /// What a revert of the run brought back is still the site's once its own writer has deleted it.
    fn state(&self, stretch: &Stretch) -> State {
        let (sight, state) = (self.sight, self.sight.state(stretch));
        let is_restored = || {
            let touch = sight.touch(stretch.slots.first(), stretch.marks, self.run);
            (stretch.form, stretch.writer) == (Form::Text, Standing::InEffect)
                && sight.run_of(stretch.slots.chain) != self.run
                && touch.is_some_and(|it| it.shows_it && sight.deleted_at(stretch) >= Some(sight.turned_at(it.op)))
        };
        match state {
            State::Dead if self.standing == Standing::Reverted && is_restored() => {
                if sight.is_own(stretch.slots.chain) { State::Taken } else { State::Returnable }
            }
            _ => state,
        }
    }

    fn part(&self, stretch: Stretch) -> Part {
        let (sight, state) = (self.sight, self.state(&stretch));
        let is_text = state != State::Dead && stretch.form == Form::Text;
        let touch = is_text.then(|| sight.touch(stretch.slots.first(), stretch.marks, self.run)).flatten();
        // What was written over before is a layer of its own. The run inherits it, and it is not listed again.
        let covers = sight.markers(stretch.marks, 0, MarkKind::Cover).filter(|_| !state.shows());
        let is_buried = |touch: &Touch| {
            (touch.wrote && covers.clone().any(|op| sight.run_of(op.chain) == self.run))
                || (covers.clone().any(|op| sight.clock(op) < self.seed_time) && sight.is_built_on(stretch.marks))
        };
        let touch = touch.filter(|touch| self.is_its(touch.op) && !is_buried(touch));
        Part { stretch, state, touch, bridges: false, is_rewritten: false }
    }

    /// Whether the run wrote a part of the site, even if it has deleted that again.
    pub fn wrote(&self, part: &Part) -> bool {
        (part.touch.is_some() || (part.state, part.stretch.form) == (State::Dead, Form::Text))
            && self.is_its(self.sight.view.history.writer(part.stretch.slots.first()))
    }

    /// When the run first worked on a part, if it did.
    pub fn began(&self, part: &Part) -> Option<u32> {
        let first = part.stretch.slots.first();
        if self.wrote(part) { Some(self.sight.written_at(first)) } else { self.times(part).min() }
    }

    /// How many characters of a part that the run left alone showed at some time. Past `LONGEST_BRIDGE` they end a row.
    /// What raced both the site's first edit and the edit `next` came later, whatever its time.
    fn width_at(&self, part: &Part, time: u32, next: Op) -> u32 {
        let is_its_own =
            (self.sight.run_of(part.stretch.slots.chain), part.stretch.writer) == (self.run, self.standing);
        if part.touch.is_some() || (is_its_own && !part.state.shows()) || !self.may_be_flank(&part.stretch) {
            return 0;
        }
        // A stretch was written in order, and erased from one of its ends.
        let saw = |op: Op, other: Op| self.past.get_or_init(|| Past::new(self.sight.view)).saw(op, other);
        let raced =
            |op: Op| [self.seed_edit, next].iter().all(|&it| op.chain != it.chain && !saw(it, op) && !saw(op, it));
        let is_earlier = |op: Op| {
            let clock = self.sight.clock(op);
            clock < time && !(clock > 0 && raced(op))
        };
        let there = |forward| in_order(part.stretch.slots, forward).take_while(|&slot| self.showed(slot, &is_earlier));
        let breaks_row = |c| is_letter(c) || is_line_end(c) || matches!(c, '.' | '!' | '?' | '|' | '\t');
        let width = |slot| if breaks_row(self.sight.view.history.char(slot)) { LONGEST_BRIDGE + 1 } else { 1 };
        let from = |forward| there(forward).take(LONGEST_BRIDGE as usize + 1).map(width).sum::<u32>();
        Some(from(true)).filter(|&width| width > 0).unwrap_or_else(|| from(false))
    }

    /// The last slot on one side that went with a part, if the run deleted it.
    fn end_of_cut(&self, part: &Part, forward: bool) -> Option<Slot> {
        let cut = part.touch.filter(|touch| !touch.wrote)?.op;
        let mut slots = self.sight.view.history.effects(cut).iter().filter_map(deleted);
        if forward { slots.next_back().map(Slots::last) } else { slots.next().map(Slots::first) }
    }

    /// Adds the parts on one side. Two pieces of the run's work are one spot if nothing stood between them when the later
    /// was made, whatever others have put there since. A row goes on over a bridge while each spot has words of the run's.
    fn extend(&mut self, from: Point, forward: bool, mut has_row: bool, most_breaks: u32) {
        let sight = self.sight;
        // The parts up to `sure` belong to the site. Those up to `tied` do if more of the run's words follow.
        let (mut sure, mut tied, mut tied_at) = (self.parts.len(), self.parts.len(), 0);
        let (mut shown, mut firm, mut stands) = (0, 0, self.parts.iter().any(|part| self.stands(part)));
        let (mut is_enough, mut cut_end) = (false, None);
        let run = self.run;
        let walk = sight.walk_on(from, forward).flat_map(|(stretch, breaks, goes_on)| {
            let pieces = sight.parted(stretch, run, forward).into_iter().enumerate();
            pieces.map(move |(index, piece)| (piece, breaks, goes_on || index > 0))
        });
        for (stretch, breaks, goes_on) in walk {
            if is_enough && !goes_on {
                break;
            }
            let part = self.part(stretch);
            // However much hidden text has piled up inside one cut, all of the cut is of one site.
            if cut_end.is_some() && breaks <= most_breaks {
                tied_at = breaks;
            }
            cut_end = self.end_of_cut(&part, forward).or(cut_end).filter(|&end| stretch.slots.overlap(end.into()) == 0);
            let Some(began) = self.began(&part) else {
                if stretch.visible {
                    (shown, firm) =
                        (shown + stretch.slots.len(), firm + self.width_at(&part, self.since, self.seed_edit));
                }
                if firm > LONGEST_BRIDGE || breaks > tied_at + MOST_PASSED.0 || shown > MOST_PASSED.1 {
                    break;
                }
                self.parts.push(part);
                continue;
            };
            if breaks > most_breaks {
                self.reach = Reach::TooFar;
                return;
            }
            // What the run has erased of its own leads on only if it was still next to the rest then.
            let erased_at = part.touch.is_none().then(|| sight.deleted_at(&stretch)).flatten();
            let time = erased_at.unwrap_or(began).max(self.since);
            let (mut width, mut bridges) = (0, SmallVec::<[usize; 4]>::new());
            let edit = part.touch.map_or_else(|| sight.view.history.writer(stretch.slots.first()), |touch| touch.op);
            for index in tied..self.parts.len() {
                let more = if width > LONGEST_BRIDGE { 0 } else { self.width_at(&self.parts[index], time, edit) };
                width += more;
                bridges.extend((more > 0).then_some(index));
            }
            // Whole new lines are no part of a replacement at the start of the next.
            let near = self.parts[..tied].iter().rfind(|part| part.touch.is_some());
            let (left, right) = if forward { (near, Some(&part)) } else { (Some(&part), near) };
            let ends_lines =
                |left: &Part| left.is_written() && is_line_end(sight.view.history.char(left.stretch.slots.last()));
            let starts_spot = width > 0 || right.is_some_and(|right| right.touch.is_some_and(|touch| !touch.wrote));
            if starts_spot && left.is_some_and(ends_lines) {
                break;
            }
            self.parts.push(part);
            if width > LONGEST_BRIDGE || (width > 0 && !has_row) {
                if breaks > tied_at + MOST_PASSED.0 {
                    break;
                }
                continue;
            }
            bridges.into_iter().for_each(|index| self.parts[index].bridges = true);
            let is_unsure = width > 0 || sure < tied;
            has_row = part.is_written() || (has_row && width == 0);
            (tied, tied_at, shown, firm) = (self.parts.len(), breaks, 0, 0);
            if has_row || !is_unsure {
                let added = &self.parts[sure..];
                let began = added.iter().filter_map(|part| self.began(part)).min();
                stands = stands || added.iter().any(|part| self.stands(part));
                (sure, self.since) = (tied, self.since.min(began.unwrap_or(u32::MAX)));
                is_enough =
                    is_enough || (stands && part.is_new() && self.words(forward, true) > SHORT && !self.is_outgrown());
            }
        }
        if is_enough {
            self.reach = Reach::Enough;
            return;
        }
        let is_buried = |part: &&Part| {
            part.touch.is_none() && !part.bridges && self.width_at(part, self.since, self.seed_edit) == 0
        };
        let buried = self.parts[sure..].iter().take_while(is_buried).count();
        self.parts.truncate(sure + buried);
    }

    /// Whether it is text that the run may have seen, leaving out the run's own slips.
    pub fn may_be_flank(&self, stretch: &Stretch) -> bool {
        let is_slip = || self.sight.run_of(stretch.slots.chain) == self.run && self.sight.state(stretch) == State::Dead;
        stretch.form == Form::Text && stretch.writer != Standing::Withdrawn && !is_slip()
    }

    /// Whether a slot that the run left alone showed at Lamport time `time`.
    pub fn was_there(&self, slot: Slot, time: u32) -> bool {
        self.showed(slot, &|op| self.sight.clock(op) < time)
    }

    /// Whether a slot showed when only some earlier operations had been written.
    fn showed(&self, slot: Slot, is_earlier: &impl Fn(Op) -> bool) -> bool {
        let view = self.sight.view;
        is_earlier(view.history.writer(slot))
            && view.shows_if(slot, self.sight.marks_of(slot), |kind, op| self.acted(kind, op, is_earlier))
    }

    /// Whether a mark or a writer counted then, as far as reverts and undos go.
    fn acted(&self, kind: MarkKind, op: Op, is_earlier: &impl Fn(Op) -> bool) -> bool {
        let (view, history) = (self.sight.view, self.sight.view.history);
        let is_earlier = |op: Op| view.standing(op) != Standing::Absent && is_earlier(op);
        // Which of the claims that do not act are still listed differs between replicas.
        if kind != MarkKind::Delete || history.run_of(op.chain).targets.is_empty() {
            return view.acts(kind, op) && is_earlier(op);
        } else if !is_earlier(op) {
            return false;
        }
        let holds = |target: &&u32| {
            let edits = &history.targets[**target as usize].edits;
            edits.is_empty() || edits.iter().any(|ops| ops.overlap(op.into()) > 0)
        };
        let level = |&target: &u32| (history.level_among(target, is_earlier) % 2, view.level(target) % 2);
        let levels = history.run_of(op.chain).targets.iter().filter(holds).map(level);
        let (then, now) = levels.fold((0, 0), |all, one| (all.0 | one.0, all.1 | one.1));
        if then == now { view.acts(kind, op) } else { then == 0 && view.standing(op) != Standing::Withdrawn }
    }

    /// The parts that the run wrote or deleted.
    pub fn touched(&self) -> impl DoubleEndedIterator<Item = Slots> {
        self.parts.iter().filter(|part| part.touch.is_some()).map(|part| part.stretch.slots)
    }
}

impl Sight<'_> {
    /// A stretch in pieces, nearest first, that end where a revert of a passage has parted a run's edits. Replicas may
    /// have cut it there already, and its first slot speaks for all of a part.
    fn parted(self, stretch: Stretch, run: RunIx, forward: bool) -> SmallVec<[Stretch; 1]> {
        let (view, history, slots) = (self.view, self.view.history, stretch.slots);
        let targets = history.run(run).targets.iter().filter(|_| self.run_of(slots.chain) == run);
        let targets = targets.filter(|&&target| view.level(target) > 0).map(|&it| &history.targets[it as usize]);
        let edits = targets.filter(|it| !it.own).flat_map(|it| &it.edits).filter(|ops| ops.chain == slots.chain);
        let ends = edits.map(|&ops| history.written(ops)).flat_map(|written| [written.start, written.end]);
        let mut ends: SmallVec<[u32; 2]> = ends.filter(|&n| slots.start < n && n < slots.end).collect();
        if ends.is_empty() {
            return [stretch].into();
        }
        ends.extend([slots.start, slots.end]);
        ends.sort_unstable();
        ends.dedup();
        let piece = |slots: Slots| Stretch { slots, marks: self.marks_of(slots.first()), ..stretch };
        let pieces = ends.windows(2).map(|pair| piece(Slots { start: pair[0], end: pair[1], ..slots }));
        if forward { pieces.collect() } else { pieces.rev().collect() }
    }
}
