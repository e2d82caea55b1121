//! Says where a region ends, and whether it needs reading at all.
//!
//! A region ends at a *fence* on each side: text that no level bears on, and that
//! was there before everything that matters inside. So the result does not depend on which fence is taken.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::fence::{Fence, Walker};
use super::plain::{Gathered, step_of};
use super::spent::Spent;
use super::{ByChain, Cause};
use crate::checkout::{Cursor, Form, Mark, MarkKind, MarkList, Standing, View};
use crate::local::{ChainIx, Effect, Link, Op, Ops, RunIx, Slot, Slots};
use crate::words::MORE;
use crate::words::spelling::{is_picture, stands_alone};

/// Some slots of one fragment, present or absent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Strip {
    pub at: Cursor,
    pub slots: Slots,
    pub marks: MarkList,
    pub form: Form,
    pub visible: bool,
    pub parted: bool,
    /// A bit for its writer and one for each of its marks, which says that a read can leave that out.
    pub spent: u64,
}

impl Strip {
    /// A soft space of an earlier release.
    pub fn is_guard(&self) -> bool {
        matches!(self.form, Form::Soft | Form::Ready)
    }

    pub(super) fn of(view: View, at: Cursor, slots: Slots) -> Self {
        let fragment = view.fragment(at);
        let parted = fragment.is_parted() && slots.end == fragment.slots.end;
        Self {
            at,
            slots,
            marks: fragment.marks(),
            form: fragment.form(),
            visible: fragment.visible(),
            parted,
            spent: 0,
        }
    }
}

/// What can stand in a fence, or lie hidden in one, for a survey that only asks whether to read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Fence,
    /// It is harmless, but what lies beyond it may still matter.
    Passed,
    /// The same, and the seed's writer had not seen it.
    Later,
    Met,
}

/// No word reaches past this many spaces or letters that stand alone, or past a picture or the end of a line.
const CONTACT: u32 = 2;

fn blanks_left(view: View, slots: Slots, forward: bool, mut blanks: u32) -> u32 {
    let mut all = slots.each();
    while let Some(slot) = if forward { all.next() } else { all.next_back() }.filter(|_| blanks > 0) {
        blanks = match view.history.char(slot) {
            '\n' => 0,
            c if is_picture(c) => 0,
            c => blanks - u32::from(c.is_whitespace() || stands_alone(c) && retract_prose::is_letter(c)),
        };
    }
    blanks
}

/// Operations of one chain whose slots are being looked at.
struct Seed {
    ops: Ops,
    written: Slots,
    /// The first that is no opening.
    first: Op,
    cause: Cause,
    is_named: bool,
}

impl Seed {
    fn has_touched(&self, view: View, strip: &Strip) -> bool {
        let is_its = |mark: Mark| {
            let [a, b] = [strip.slots.start, strip.slots.end - 1].map(|n| mark.op(n).seq);
            self.ops.overlap(Ops { chain: mark.chain, start: a.min(b), end: a.max(b) + 1 }) > 0
        };
        self.written.overlap(strip.slots) > 0 || view.marks().iter(strip.marks).any(is_its)
    }
}

pub(super) struct Surveyor<'a> {
    pub view: View<'a>,
    pub spent: Spent,
    /// The operations that some level or Ctrl-Z has named, in any version, or that are supposed out of effect.
    named: ByChain<SmallVec<[Ops; 1]>>,
    /// For the seed in hand, by chain: whether it had seen all of that, of which no level has named any.
    plainly_older: ByChain<bool>,
    /// Likewise, whether it had seen all the switches of that.
    saw_switches: ByChain<bool>,
    /// The fragments that have been read, and those that the seed in hand has found unmet.
    read: FxHashSet<Cursor>,
    unmet: FxHashSet<Cursor>,
    /// Those that are known to be in words which no race parts.
    pub in_long_words: FxHashSet<Cursor>,
    /// Whether the window in hand has had something that a level bears on, and something that the seed raced.
    found: [bool; 2],
    /// What is in contact with a seed that no level has named, and whether some of that is named or mended, and raced.
    contact: SmallVec<[Strip; 8]>,
    touches: [bool; 2],
    /// The named operations that it has come upon.
    met: SmallVec<[Op; 2]>,
}

impl<'a> Surveyor<'a> {
    pub fn new(view: View<'a>) -> Self {
        let (spent, named, plainly_older, saw_switches, read, unmet, in_long_words, found, contact, touches) =
            Default::default();
        Self {
            view,
            spent,
            named,
            plainly_older,
            saw_switches,
            read,
            unmet,
            in_long_words,
            found,
            contact,
            touches,
            met: SmallVec::new(),
        }
    }

    /// Visits the regions of some operations in which the rule for slots may not do. They may have been turned `by_level`
    /// although none names them, as at the end of a preview.
    pub fn each_region(&mut self, ops: Ops, (cause, by_level): (Cause, bool), visit: &mut dyn FnMut(Gathered)) {
        if by_level && !self.view.puts_off_reads && self.leads_back(ops) {
            return;
        }
        self.plainly_older.clear();
        self.saw_switches.clear();
        self.unmet.clear();
        // An aside that only deletes has deleted spaces that the rule for slots knows nothing of.
        let (view, mut asides) = (self.view, SmallVec::<[Op; 2]>::new());
        view.history.chain(ops.chain).each_effect(ops.start..ops.end, |seq, effect| {
            asides.extend((effect == Effect::Number(Link::Soft, MORE)).then_some(Op { chain: ops.chain, seq }));
        });
        asides.retain(|op| view.history.written((*op).into()).is_empty());
        for at in asides.into_iter().flat_map(|op| fragments_of(view, op.into())) {
            self.region_at(view.fragment(at).slots.first(), visit);
        }
        // Nor does that rule know a reviewer's choice.
        for at in (!view.history.chain(ops.chain).edits_text).then(|| fragments_of(view, ops)).into_iter().flatten() {
            self.region_at(view.fragment(at).slots.first(), visit);
        }
        let first = Op { chain: ops.chain, seq: ops.start.max(1).min(ops.end - 1) };
        let seed =
            Seed { ops, written: view.history.written(ops), first, cause, is_named: by_level || self.is_named(ops) };
        for at in fragments_of(view, ops) {
            if !self.read.contains(&at) && !self.unmet.contains(&at) && self.is_met(at, &seed) {
                visit(self.gather(at, Some(ops.chain), !seed.is_named && view.history.targets.is_empty()));
            }
        }
    }

    pub fn region_at(&mut self, slot: Slot, visit: &mut dyn FnMut(Gathered)) {
        let at = self.view.point_before(slot).at;
        if !self.read.contains(&at) {
            self.met.clear();
            // A marker's move is replayed, but not the writer of any other slot, who may have written the whole text.
            visit(self.gather(at, (self.view.fragment(at).form() == Form::Marker).then_some(slot.chain), false));
        }
    }

    /// Spans that hold the operations which wrote or deleted a strip, absent ones too.
    pub fn ops_in(&self, strip: &Strip) -> SmallVec<[Ops; 2]> {
        let (history, slots) = (self.view.history, strip.slots);
        let between = |a: Op, b: Op| Ops { chain: a.chain, start: a.seq.min(b.seq), end: a.seq.max(b.seq) + 1 };
        let cuts = self.view.marks().iter(strip.marks).filter(|mark| mark.kind != MarkKind::Excuse);
        let cuts = cuts.map(|mark| between(mark.op(slots.start), mark.op(slots.end - 1)));
        [between(history.writer(slots.first()), history.writer(slots.last()))].into_iter().chain(cuts).collect()
    }

    pub fn named_in(&mut self, chain: ChainIx) -> &[Ops] {
        let (view, history) = (self.view, self.view.history);
        if history.targets.is_empty() && view.standings[chain as usize].is_plain() {
            return &[];
        }
        self.named.entry(chain).or_insert_with(|| {
            let held = history.chain(chain);
            let all = Ops { chain, start: held.first_seq, end: held.next_seq };
            let targets = history.targets_in(held.run).map(|target| &history.targets[target as usize]);
            let is_out = |(standing, _): &(Standing, Ops)| matches!(standing, Standing::Reverted | Standing::Withdrawn);
            let chosen = history.chosen.about(all).map(|it| it.edits).chain((!held.edits_text).then_some(all));
            let named =
                targets.flat_map(|target| history.target_ops(target)).chain(chosen).filter(|ops| ops.chain == chain);
            Ops::normalize(named.chain(view.standings_of(all).filter(is_out).map(|(_, ops)| ops)))
        })
    }

    pub fn is_named(&mut self, ops: Ops) -> bool {
        let named = self.named_in(ops.chain);
        named.get(named.partition_point(|span| span.end <= ops.start)).is_some_and(|span| span.start < ops.end)
    }

    /// Whether anything within the fences could make the rule for words differ, now that the seed has come, gone or turned.
    fn is_met(&mut self, at: Cursor, seed: &Seed) -> bool {
        let (view, mut passed) = (self.view, SmallVec::new());
        if !seed.is_named && self.only_lengthens_word(at) {
            return false;
        }
        (self.found, self.touches) = Default::default();
        self.contact.clear();
        self.met.clear();
        if self.kind(&Strip::of(view, at, view.fragment(at).slots), seed, CONTACT) == Kind::Met {
            return true;
        }
        let is_met = [false, true].into_iter().any(|forward| {
            self.contact.reverse();
            match seed.is_named {
                true => self.meets_before_fence(Walker::new(view, at, forward), seed, &mut passed),
                false => self.meets_along_row(Walker::new(view, at, forward), seed, &mut passed),
            }
        }) || self.touches[1] && (self.touches[0] || self.may_part(&self.contact));
        self.unmet.extend(passed.into_iter().filter(|_| !is_met));
        is_met
    }

    /// Adds the seed's own fragments to those that were `passed`.
    fn meets_before_fence(&mut self, mut walker: Walker, seed: &Seed, passed: &mut SmallVec<[Cursor; 8]>) -> bool {
        let (view, mut fence) = (self.view, Fence::default());
        while let Some(strip) = walker.peek(view).filter(|_| !fence.is_passed()) {
            passed.extend(seed.has_touched(view, &strip).then_some(strip.at));
            match self.kind(&strip, seed, CONTACT) {
                Kind::Met => return true,
                Kind::Fence if strip.visible => _ = walker.take_for(view, &mut fence),
                Kind::Fence => walker.take_all(),
                Kind::Passed | Kind::Later => {
                    fence = Fence::default();
                    walker.take_all();
                }
            }
        }
        false
    }

    /// The same for keys that no level has named. They hold only what lies along their row, or in the next word.
    fn meets_along_row(&mut self, mut walker: Walker, seed: &Seed, passed: &mut SmallVec<[Cursor; 8]>) -> bool {
        let (view, own, has_levels) = (self.view, seed.ops.chain, !self.view.history.targets.is_empty());
        let (start, written) = (view.fragment(walker.at), seed.written);
        let beyond = if walker.forward {
            Slots { start: written.end, ..start.slots }
        } else {
            Slots { end: written.start, ..start.slots }
        };
        let only_wrote = start.marks() == 0 && !beyond.is_empty();
        let touched = match start.marks() {
            0 => {
                Slots { start: written.start.max(start.slots.start), end: written.end.min(start.slots.end), ..written }
            }
            _ => start.slots,
        };
        if view.watched.among(touched).next().is_some()
            || only_wrote && view.watched.is_in_word(view.history, beyond, walker.forward)
        {
            return true;
        }
        let mut contact = if only_wrote { blanks_left(view, beyond, walker.forward, CONTACT) } else { CONTACT };
        let (mut reach, is_plain) = (if has_levels { CONTACT } else { contact }, self.is_plainly_older(own, seed));
        // A newer blank may only have split the seed's word, and an atom then spans it.
        let age = |slots: Slots| (view.history.clock(view.history.writer(slots.first())), slots.chain);
        let mut oldest = age(start.slots);
        for forward in [false, true].into_iter().filter(|_| has_levels) {
            let mut word = Walker::new(view, walker.at, forward);
            while let Some(strip) = word.peek(view) {
                word.take_all();
                oldest = oldest.min(age(strip.slots));
                if strip.visible && blanks_left(view, strip.slots, forward, 1) == 0 {
                    break;
                }
            }
        }
        while let Some(strip) = walker.peek(view).filter(|_| reach > 0) {
            walker.take_all();
            let mut chains = view.marks().iter(strip.marks).map(|mark| mark.chain).chain([strip.slots.chain]);
            let is_all_own = contact == 0 && is_plain && chains.clone().all(|chain| chain == own);
            let kind = if is_all_own { Kind::Passed } else { self.kind(&strip, seed, contact) };
            let is_watched = contact > 0 && view.watched.is_in_word(view.history, strip.slots, walker.forward);
            if kind == Kind::Met || is_watched && contact == CONTACT {
                return true;
            }
            self.touches[0] |= is_watched;
            if contact > 0 && seed.has_touched(view, &strip) {
                (contact, reach) = (CONTACT, CONTACT);
                passed.push(strip.at);
            } else if strip.visible && kind != Kind::Later {
                let own = age(strip.slots);
                contact = blanks_left(view, strip.slots, walker.forward, contact);
                if !has_levels || own <= oldest || own.1 == oldest.1 {
                    reach = blanks_left(view, strip.slots, walker.forward, reach);
                }
            }
            if has_levels && chains.any(|chain| chain == own) {
                reach = CONTACT;
            }
        }
        false
    }

    /// A race that no level bears on can only part two words, so it matters only while some blanks of `contact` are left.
    #[inline]
    fn kind(&mut self, strip: &Strip, seed: &Seed, contact: u32) -> Kind {
        let in_contact = contact > 0;
        let (view, history, own) = (self.view, self.view.history, seed.ops.chain);
        // What has just turned still has its old flags.
        let is_stale = || seed.cause == Cause::Turned && (seed.is_named || seed.has_touched(view, strip));
        let is_irregular = || view.is_irregular && !is_stale() && !view.is_regular(strip.at);
        // The seed's own soft space can show only by something else that is met.
        let is_idle = || strip.is_guard() && !strip.visible && strip.marks == 0 && seed.written.covers(strip.slots);
        let is_odd = in_contact
            && (strip.parted
                || strip.form != Form::Text && !is_idle()
                || history.is_soft(strip.slots)
                || is_irregular());
        // Beyond its own word, a key changes such a place only by a race.
        if is_odd && (contact == CONTACT || history.is_released(own) || seed.has_touched(view, strip)) {
            return Kind::Met;
        }
        self.touches[0] |= is_odd;
        if in_contact && !seed.is_named {
            self.contact.push(*strip);
            self.touches[0] |= view.marks().iter(strip.marks).any(|mark| mark.kind != MarkKind::Delete);
        }
        let (mut is_own, mut is_plain) = (false, true);
        for chain in view.marks().iter(strip.marks).map(|mark| mark.chain).chain([strip.slots.chain]) {
            is_own |= chain == own;
            is_plain &= self.is_plainly_older(chain, seed);
        }
        let mut kind = if is_own { Kind::Passed } else { Kind::Fence };
        for ops in if is_plain { SmallVec::new() } else { self.ops_in(strip) } {
            if self.is_plainly_older(ops.chain, seed) {
                continue;
            }
            if self.is_named(ops) {
                // A key that has just gone may have let go of its word, which then looks as if it had never been held.
                let is_stale = || is_stale() || contact == CONTACT && seed.ops.end > view.cut(own);
                if is_stale() && ops.chain != own && self.was_spent_for(strip.at, ops.chain, seed.first) {
                    continue;
                }
                note_first(&mut self.met, ops);
                // A key that knew how all of this stood changes nothing about it.
                if is_stale() || !self.saw_switches(seed.first, ops) {
                    return Kind::Met;
                }
                kind = kind.max(Kind::Passed);
                self.touches[0] |= in_contact;
                self.found[0] |= seed.is_named || is_irregular();
            }
            if history.chain(ops.chain).run == history.chain(own).run {
                kind = kind.max(Kind::Passed);
            }
            if ops.chain != own && !history.saw(seed.first, Op { chain: ops.chain, seq: ops.end - 1 }) {
                // Edits that came after the seed have come or gone with it, unless it was a level that turned it.
                let is_later =
                    || history.saw(Op { chain: ops.chain, seq: ops.start }, Op { chain: own, seq: seed.ops.end - 1 });
                let is_race = seed.cause == Cause::Arrived || in_contact && !is_later();
                if seed.is_named {
                    return Kind::Met;
                }
                self.touches[1] |= is_race && in_contact;
                self.found[1] |= is_race;
                kind = kind.max(Kind::Later);
            }
        }
        if self.found == [true; 2] { Kind::Met } else { kind }
    }

    fn saw_switches(&mut self, key: Op, ops: Ops) -> bool {
        let (history, held) = (self.view.history, self.view.history.chain(ops.chain));
        let saw_all = |ops| history.switches_of(ops).into_iter().all(|op| history.saw(key, op));
        let all = Ops { start: held.first_seq, end: held.next_seq, ..ops };
        history.withdrawals(held.run).is_empty() && *self.saw_switches.entry(ops.chain).or_insert_with(|| saw_all(all))
            || saw_all(ops)
    }

    /// For the seed's own chain: whether all of it stands or falls together.
    #[inline]
    fn is_plainly_older(&mut self, chain: ChainIx, seed: &Seed) -> bool {
        if let Some(&known) = self.plainly_older.get(&chain) {
            return known;
        }
        let is_plain = self.work_out_plainly_older(chain, seed.first, seed.cause);
        *self.plainly_older.entry(chain).or_insert(is_plain)
    }

    fn work_out_plainly_older(&mut self, chain: ChainIx, seed: Op, cause: Cause) -> bool {
        let (history, held) = (self.view.history, self.view.history.chain(chain));
        let is_unnamed = self.named_in(chain).is_empty();
        let all = Ops { chain, start: held.first_seq, end: held.next_seq };
        if held.forked || history.chosen.about(all).next().is_some() {
            return false;
        }
        if chain != seed.chain {
            return is_unnamed && history.saw(seed, Op { chain, seq: held.next_seq - 1 });
        }
        let is_whole = |target: u32| history.targets[target as usize].edits.is_empty();
        let is_alike = self.view.standings_of(all).filter(|it| it.0 != Standing::Absent).count() <= 1;
        is_unnamed || cause == Cause::Turned && history.targets_in(held.run).all(is_whole) && is_alike
    }

    /// The region around a fragment in which a chain may have something that must be replayed.
    fn gather(&mut self, at: Cursor, chain: Option<ChainIx>, is_only_race: bool) -> Gathered {
        let (view, own) = (self.view, self.view.fragment(at));
        let mut strips = VecDeque::from([Strip::of(view, at, own.slots)]);
        let mut walkers = [false, true].map(|forward| Walker::new(view, at, forward));
        let mut unrest = Unrest {
            since: u32::MAX,
            is_only_race,
            readers: std::mem::take(&mut self.met),
            runs: chain.iter().map(|&it| view.history.chain(it).run).collect(),
        };
        let (mut fences, mut inside) = ([Some(0); 2], vec![at]);
        self.is_calm(&strips[0], &mut unrest);
        loop {
            for (walker, fence) in walkers.iter_mut().zip(&mut fences) {
                let side = |strips: &VecDeque<Strip>, index: usize| {
                    strips[if walker.forward { strips.len() - 1 - index } else { index }]
                };
                let Some(len) = *fence else { continue };
                if len > 0 && (0..len).all(|index| self.is_calm(&side(&strips, index), &mut unrest)) {
                    continue;
                }
                // A fence that has failed is followed by as much again, so that all the tries cost as much as the last.
                let least = if len == 0 { 0 } else { strips.len() / 2 };
                *fence = self.extend(walker, least, &mut strips, &mut unrest, &mut inside);
            }
            let before = (unrest.since, unrest.runs.len());
            strips.iter().for_each(|strip| _ = self.is_calm(strip, &mut unrest));
            if before != (unrest.since, unrest.runs.len()) || !self.fences_hold(&strips, fences, &mut unrest) {
                continue;
            }
            strips.iter_mut().for_each(|strip| self.note_spent(strip, &|_| true));
            let abridged = self.abridged(strips.make_contiguous());
            let kept = abridged.as_deref().unwrap_or(strips.make_contiguous());
            match Gathered::new(view, kept, unrest.since, fences.map(|fence| fence.is_some())) {
                Ok(gathered) => {
                    let Some(side) = gathered.side_that_lacks_marks(view) else {
                        self.read.extend(inside);
                        return gathered;
                    };
                    fences[side] = self.extend(&mut walkers[side], strips.len(), &mut strips, &mut unrest, &mut inside);
                }
                Err(race) => unrest.since = race,
            }
        }
    }

    fn fences_hold(
        &mut self,
        strips: &VecDeque<Strip>,
        [left, right]: [Option<usize>; 2],
        unrest: &mut Unrest,
    ) -> bool {
        let ends = strips.iter().take(left.unwrap_or(0)).chain(strips.iter().rev().take(right.unwrap_or(0)));
        ends.into_iter().all(|strip| self.is_calm(strip, unrest))
    }

    /// Adds at `least` so many strips, and then up to the end of a fence. Says how many that has, unless the text ended.
    fn extend(
        &mut self,
        walker: &mut Walker,
        mut least: usize,
        strips: &mut VecDeque<Strip>,
        unrest: &mut Unrest,
        inside: &mut Vec<Cursor>,
    ) -> Option<usize> {
        let (view, mut fence, mut len) = (self.view, Fence::new(unrest.is_only_race), 0);
        while !fence.is_passed() {
            let mut strip = walker.peek(view)?;
            let is_calm = self.is_calm(&strip, unrest);
            let is_there = strip.slots.end <= view.cut_char(strip.slots.chain) && strip.form == Form::Text;
            let is_there = is_there && !self.is_spent(strip.at, strip.slots.chain);
            let stands = |mark: Mark| mark.kind != MarkKind::Delete || self.is_spent(strip.at, mark.chain);
            if is_calm && is_there && view.marks().iter(strip.marks).all(stands) {
                strip = walker.take_for(view, &mut fence);
            } else {
                walker.take_all();
            }
            inside.extend((!is_calm).then_some(walker.at));
            len += 1;
            // A knot spans what is watched, so that is no fence.
            if !is_calm || least > 0 || view.watched.among(strip.slots).next().is_some() {
                (fence, len, least) = (Fence::new(unrest.is_only_race), 0, least.saturating_sub(1));
            }
            if walker.forward { strips.push_back(strip) } else { strips.push_front(strip) }
        }
        Some(len)
    }

    /// Whether all that has touched a strip is older than the unrest. Whatever is not becomes part of that.
    fn is_calm(&mut self, strip: &Strip, unrest: &mut Unrest) -> bool {
        let (history, mut is_calm) = (self.view.history, true);
        // What shows beside these depends on the pages that their keys saw.
        let is_seam = strip.form == Form::Marker || history.is_soft(strip.slots);
        for ops in self.ops_in(strip) {
            if self.is_spent(strip.at, ops.chain) {
                continue;
            }
            let (run, clock) = (history.chain(ops.chain).run, |seq| history.clock(Op { chain: ops.chain, seq }));
            let is_restless = unrest.runs.contains(&run);
            if is_restless
                || is_seam
                || self.is_named(ops)
                || clock(ops.end - 1) >= unrest.since
                || unrest.readers.iter().any(|&op| !history.saw(op, Op { chain: ops.chain, seq: ops.end - 1 }))
            {
                if ops.end > self.view.cut(ops.chain) {
                    note_first(&mut unrest.readers, ops);
                }
                unrest.runs.extend((!is_restless).then_some(run));
                let step = step_of(history, Op { chain: ops.chain, seq: ops.start });
                (unrest.since, is_calm) = (unrest.since.min(clock(step.seq)), false);
            }
        }
        is_calm
    }
}

/// The part of a region's past that has to be replayed: all from one Lamport time on, and with it whole runs.
struct Unrest {
    since: u32,
    /// The document has no level, so nothing is held.
    is_only_race: bool,
    runs: SmallVec<[RunIx; 8]>,
    /// Operations that matter although they may be no keys of the region: this version lacks them, or they are why it is
    /// read. They have read across any text that they had not seen.
    readers: SmallVec<[Op; 2]>,
}

/// Keeps the first operation of each chain.
fn note_first(all: &mut SmallVec<[Op; 2]>, ops: Ops) {
    match all.iter_mut().find(|op| op.chain == ops.chain) {
        Some(op) => op.seq = op.seq.min(ops.start),
        None => all.push(Op { chain: ops.chain, seq: ops.start }),
    }
}

/// The fragments that some operations wrote or deleted.
pub(super) fn fragments_of(view: View, ops: Ops) -> SmallVec<[Cursor; 4]> {
    let mut all = SmallVec::new();
    let mut add = |mut slots: Slots| {
        while !slots.is_empty() {
            let at = view.point_before(slots.first()).at;
            slots.start = view.fragment(at).slots.end;
            all.push(at);
        }
    };
    add(view.history.written(ops));
    view.history.chain(ops.chain).each_effect(ops.start..ops.end, |_, effect| {
        if let Effect::Delete(slots) | Effect::Keep(slots) | Effect::Cover(slots) | Effect::Drop(slots) = effect {
            add(slots);
        }
    });
    all
}
