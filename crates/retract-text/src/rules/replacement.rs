//! When another run's replacement stays, and when its original stays away.
//!
//! Otherwise `30`, an agent's `60` and a lawyer's `45` would become `3045`. In doubt nothing is claimed, so the original
//! comes back.

use retract_prose::{holds_sentence, is_letter, is_line_end, sentences, values};

use super::bearing::{NEAR_BREAKS, SITE_BREAKS};
use super::claim::{Claim, OpList, in_agreed_order};
use super::halves::deleted;
use super::sight::{LONGEST_WORD, NOBODY, State, in_order};
use super::site::{Part, Reach, Site};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, OpSet, Standing, Stretch};
use crate::local::{Aside, Effect, Link, Op, Slot};

/// How far the rest of a sentence is read.
const LONGEST_SENTENCE: usize = 1_000;

/// A letter of the run's words that someone has deleted, in whose place the same author's words now stand.
#[derive(Clone, Copy)]
struct Overwritten {
    letter: Slot,
    offset: u32,
    deleted_at: u32,
    /// When the deletion and the new words had both been made.
    time: u32,
    /// The same for the word of the site that was overwritten first.
    first_time: u32,
}

impl<'a> Site<'a> {
    /// Only an edit that `has_cut` something can have left an original without its surroundings. Its row `began` at some time.
    pub fn claim(&self, has_cut: bool, began: u32) -> Option<Claim> {
        let (sight, mut claim) = (self.sight, Claim::new(Aside::Replacement));
        let opening = sight.view.history.opening(self.run);
        let judges = |op: &Op| sight.view.history.effects(*op).get(1) == Some(&Effect::Op(Link::Judges, opening));
        let touched = self.parts.iter().filter(|part| part.touch.is_some());
        claim.replaces.extend(touched.flat_map(|part| sight.own_claims(part.stretch.marks)).filter(judges));
        claim.judges = Some(opening);
        if self.reach == Reach::TooFar {
            return None;
        }
        let may_hold = self.reach == Reach::Whole && self.old_parts().next().is_some();
        let overwritten = (may_hold || !claim.replaces.is_empty()).then(|| self.overwritten()).flatten();
        let (changed_at, last) = (self.changed_at(overwritten), self.last_touch());
        // What was held stays held if the run has worked on since, and what it did then is not held with it.
        let is_outgrown = || {
            let values = self.parts.iter().filter(|part| part.touch.is_some() && part.state != State::Taken);
            let values = values.flat_map(|part| self.holders(part)).filter(|op| sight.is_own(op.chain));
            values.map(|op| sight.clock(op)).chain(overwritten.map(|it| it.first_time)).any(|time| Some(time) < last)
        };
        if claim.replaces.iter().any(|&op| Some(sight.clock(op)) < last) && is_outgrown() {
            claim.replaces.retain(|op| Some(sight.clock(*op)) > last);
        }
        if may_hold {
            self.judge(&mut claim, has_cut, overwritten, changed_at > last);
        } else if self.is_typed_back(&claim) {
            self.keep_typed_away(&mut claim);
        }
        // If its reason may have gone with someone else's edit, no later row of this run lets it go.
        if claim.replaces.iter().any(|&op| sight.clock(op) < began) {
            let since = self.last_loss().min(began);
            (claim.settled, claim.replaces) = claim.replaces.iter().copied().partition(|&op| sight.clock(op) < since);
        }
        (!claim.is_empty() || !claim.replaces.is_empty()).then_some(claim)
    }

    /// When any run but the editing one last deleted something here, or an edit here was taken back.
    fn last_loss(&self) -> u32 {
        let text = self.parts.iter().filter(|part| part.stretch.form == Form::Text);
        let ends = text.flat_map(|part| [part.stretch.slots.first(), part.stretch.slots.last()]);
        let touches = ends.flat_map(|slot| self.sight.touches(slot, self.sight.marks_of(slot)));
        touches
            .filter(|touch| !(touch.wrote && touch.shows_it))
            .map(|it| self.sight.turned_at(it.op))
            .max()
            .unwrap_or(0)
    }

    fn new_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| part.is_new())
    }

    fn old_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| part.is_old())
    }

    fn spell<'b>(&self, parts: impl Iterator<Item = &'b Part>, most: usize) -> Vec<char> {
        parts.flat_map(|part| self.sight.chars(part.stretch.slots)).take(most).collect()
    }

    /// When the editing run last overwrote or changed one of the run's values.
    fn changed_at(&self, overwritten: Option<Overwritten>) -> Option<u32> {
        let sight = self.sight;
        let shown = self.new_parts().filter(|part| part.state.shows() && self.has_letters(part));
        let held =
            shown.flat_map(|part| self.holders(part)).filter(|&op| sight.is_own(op.chain) && self.was_known_to(op));
        // A hold that is for good takes in no word that the run is still typing.
        let (passing, lasting): (OpList, OpList) = held.partition(|&op| self.is_passing_key(op));
        let is_for_good = passing.is_empty() || !lasting.is_empty() || self.has_lost_a_word();
        let held = if is_for_good { lasting } else { passing }.into_iter();
        let held_at = held.chain(self.changed_by).map(|op| sight.clock(op)).filter(|&time| time > self.since);
        held_at.chain(overwritten.map(|it| it.time)).max()
    }

    fn has_lost_a_word(&self) -> bool {
        self.new_parts().any(|part| part.state == State::Taken && self.has_letters(part))
    }

    /// Whether a claim yields to the end of a word that the run is typing key by key.
    fn is_passing_key(&self, claim: Op) -> bool {
        let history = self.sight.view.history;
        let is_key = |key: Op| self.sight.run_of(key.chain) == self.run && history.written(key.into()).len() == 1;
        matches!(history.effects(claim).last(), Some(&Effect::Op(Link::Unless, key)) if is_key(key))
    }

    fn judge(&self, claim: &mut Claim, has_cut: bool, overwritten: Option<Overwritten>, is_changed: bool) {
        let standing = self.parts.iter().any(|part| self.stands(part));
        if is_changed && (!standing || self.is_short()) {
            return self.hold(claim, overwritten);
        }
        let mut helpers = Vec::new();
        // A changed value of the run's gives the rest a place, also while the run is taken back.
        let is_held = |part: &Part| part.is_written() && part.state.shows() && self.has_letters(part);
        let may_have_lost = !standing && (has_cut || !claim.replaces.is_empty()) && !self.parts.iter().any(is_held);
        if self.is_typed_back(claim) {
            self.keep_typed_away(claim);
        } else if may_have_lost && self.has_lost_its_sides(&mut helpers) {
            self.cover(claim, self.old_parts());
            self.inherit(claim);
            if !helpers.is_empty() {
                helpers.extend(self.helpers());
                claim.needs = self.one_a_run(helpers);
            }
        }
    }

    /// What the run itself had overwritten stays away too, if the typing has taken the place of the run's words.
    fn keep_typed_away(&self, claim: &mut Claim) {
        self.cover(claim, self.old_parts());
        if self.new_parts().any(|part| self.has_letters(part)) && !self.parts.iter().any(|part| self.stands(part)) {
            self.inherit(claim);
        }
    }

    /// Covers some parts, and the hidden letters that other spellings of their values have. Those must not return alone.
    fn cover<'b>(&self, claim: &mut Claim, parts: impl Iterator<Item = &'b Part>) {
        let parts = parts.filter(|part| !self.is_held_elsewhere(part));
        let (view, parts) = (self.sight.view, Vec::from_iter(parts.map(|part| part.stretch.slots)));
        let (covered, mut passed) = (OpSet::of_slots(parts.iter().copied()), Vec::new());
        let letters = |edge: Slot, forward: bool| -> Vec<Slot> {
            let from = if forward { view.point_after(edge) } else { view.point_before(edge) };
            let beside = self.sight.stretches(from, forward).take_while(|it| !it.visible && it.form != Form::Marker);
            let beside = beside.flat_map(|it| in_order(it.slots, forward).map(move |slot| (slot, it.form)));
            let beside = beside.take(LONGEST_WORD).filter(|&(_, form)| form == Form::Text).map(|(slot, _)| slot);
            // Letters of a third spelling may lie between.
            let word = beside.take_while(|&slot| !covered.wrote(slot) && !view.history.char(slot).is_whitespace());
            word.filter(|&slot| self.sight.is_spelt_with(edge, slot)).collect()
        };
        for slots in parts {
            let before = letters(slots.first(), false).into_iter().rev();
            before.filter(|slot| !passed.contains(slot)).for_each(|slot| claim.cover(slot.into()));
            claim.cover(slots);
            passed = letters(slots.last(), true);
            passed.iter().for_each(|&slot| claim.cover(slot.into()));
        }
    }

    /// The replacement stays as it is now, and its original stays away.
    fn hold(&self, claim: &mut Claim, overwritten: Option<Overwritten>) {
        let (sight, short) = (self.sight, self.is_short());
        let mut chars = self.spell(self.old_parts(), LONGEST_SENTENCE);
        if !chars.iter().copied().any(is_letter) {
            return;
        }
        // A few words do not stand for a whole sentence, unless they are one.
        let is_long = values(&chars).nth(3).is_some();
        let wrote_sentence = || {
            overwritten.is_some_and(|Overwritten { offset, .. }| {
                let (text, at) = self.own_text_at(offset, LONGEST_SENTENCE);
                sentences(&text).any(|one| {
                    one.start <= at
                        && at <= one.end
                        && holds_sentence(&text[one.clone()])
                        && (!is_long || values(&text[one]).nth(2).is_some())
                })
            })
        };
        let mut is_sentence = || {
            // It may have gone with the blank after it.
            let has_stop = chars.iter().rfind(|&&c| c != ' ').is_some_and(|&c| is_stop(c));
            let went_at = self.old_parts().filter_map(|part| self.touched_at(part)).max().unwrap_or(self.since);
            let before = self.side(false, went_at, false).map(|(c, ..)| c).find(|&c| is_stop(c) || is_letter(c));
            chars.extend(
                self.side(true, went_at, false)
                    .map(|(c, ..)| c)
                    .next()
                    .filter(|&c| !has_stop && before.is_none_or(is_stop) && !is_line_end(c)),
            );
            // It may have lost its capital to an earlier cut.
            let fills_one = before.is_none_or(is_stop) && (has_stop || chars.last().is_some_and(|&c| is_stop(c)));
            chars.len() >= LONGEST_SENTENCE || holds_sentence(&chars) || (fills_one && values(&chars).nth(3).is_some())
        };
        let stays_away = !self.is_short_now() || !(is_sentence() || self.cut_a_sentence()) || wrote_sentence();
        // What the run cut after its word had gone was never replaced by that.
        let seen_at = self.changed_at(None).max(overwritten.map(|it| it.deleted_at));
        let is_replaced = |part: &&Part| part.is_rewritten || (part.is_old() && self.touched_at(part) < seen_at);
        self.cover(claim, self.parts.iter().filter(|_| stays_away).filter(is_replaced));
        if !stays_away {
            self.repeated().into_iter().for_each(|slot| claim.cover(slot.into()));
        }
        for part in self.new_parts().filter(|part| part.state != State::Taken && (short || part.state.shows())) {
            let is_loose = |slot: &Slot| {
                !short && sight.view.history.char(*slot).is_whitespace() && self.holders(part).next().is_none()
            };
            // A hidden word is held in case it returns, but not one that was written over or has several spellings.
            let is_gone = || {
                let values =
                    sight.markers(part.stretch.marks, 0, MarkKind::Keep).filter(|&op| sight.is_claim(op, Aside::Value));
                let shows =
                    |op| sight.kept(op).flat_map(|slots| sight.view.stretches_in(slots, NOBODY)).any(|one| one.visible);
                sight.markers(part.stretch.marks, 0, MarkKind::Cover).next().is_some() || !values.into_iter().all(shows)
            };
            if !part.state.shows() && (part.stretch.writer != Standing::InEffect || is_gone()) {
                continue;
            }
            // What the run wrote after its word had gone was no part of the replacement either.
            let was_there = |slot: &Slot| !part.is_written() || Some(sight.written_at(*slot)) < seen_at;
            for slot in part.stretch.slots.each().filter(|slot| !is_loose(slot) && was_there(slot)) {
                claim.keep(sight, slot);
            }
        }
        // Where the run wrote only part of a value, that part does not stay alone.
        let mut shown = self.new_parts().filter(|part| part.state.shows());
        let (first, last) = (shown.next(), shown.last());
        let start = first.map(|part| sight.offset_of(part.stretch.slots.first()));
        let end = last.or(first).map(|part| sight.offset_of(part.stretch.slots.first()) + part.stretch.slots.len());
        for (offset, forward) in [(start, false), (end, true)] {
            let rest = offset.into_iter().flat_map(|offset| sight.rest_of_value(offset, forward));
            for (_, slot, _) in rest.filter(|&(_, slot, _)| sight.written_at(slot) < self.since) {
                claim.keep_once(sight, slot);
            }
        }
        if self.new_parts().all(|part| !part.is_written()) {
            claim.restored = claim.kept().filter(|&slot| self.is_third_runs(slot)).collect();
        }
        self.inherit(claim);
        // The run's own claims held words in place for it, and now they are held for this one.
        for op in claim.inherits.clone().into_iter().filter(|&op| sight.is_claim(op, Aside::Replacement)) {
            let kept = sight.kept(op).flat_map(|slots| sight.view.stretches_in(slots, NOBODY));
            for stretch in kept.filter(|stretch| stretch.visible) {
                stretch.slots.each().for_each(|slot| claim.keep_once(sight, slot));
            }
        }
        claim.inherits.retain(|_| stays_away);
        claim.unless.extend(overwritten.is_none().then(|| self.passing_with()).flatten());
        if let Some(Overwritten { letter, .. }) = overwritten.filter(|_| claim.lacks_subject()) {
            claim.keep(sight, letter);
        }
        let earlier_deletion = overwritten.into_iter().flat_map(|it| self.deleters(it.letter));
        claim.needs = self.one_a_run(if short { earlier_deletion.collect() } else { self.helpers().collect() });
        // A reviewer can take back this run's earlier cut alone, and the claim rests on that.
        let history = sight.view.history;
        let is_key = |cut: Op| sight.is_erasure(cut) || history.written(cut.into()).len() == 1;
        let is_apart =
            |&cut: &Op| sight.is_own(cut.chain) && !is_key(cut) && !history.is_aside(cut) && !sight.is_last_edit(cut);
        let cuts = overwritten.into_iter().flat_map(|it| self.deleters(it.letter));
        claim.needs.extend(cuts.filter(is_apart).max_by(|a, b| history.by_age(a, b)));
    }

    /// Whether a slot is there only by its writing, and that is another run's edit which a reviewer could take back.
    fn is_third_runs(&self, slot: Slot) -> bool {
        let (sight, writer) = (self.sight, self.sight.view.history.writer(slot));
        let run = sight.run_of(writer.chain);
        let mut keeps = sight.markers(sight.marks_of(slot), slot.n, MarkKind::Keep);
        run != self.run
            && sight.view.history.run(run).opening.role == Role::Edits
            && sight.view.standing(writer) == Standing::InEffect
            && !keeps.any(|op| !sight.is_own(op.chain) && sight.is_claim(op, Aside::Value))
    }

    /// Whether a third run holds a hidden part, so that it would show whichever way the site's run stands.
    fn is_held_elsewhere(&self, part: &Part) -> bool {
        let (sight, Stretch { slots, marks, .. }) = (self.sight, part.stretch);
        let holders = sight.markers(marks, slots.start, MarkKind::Keep).map(|op| sight.run_of(op.chain));
        holders.filter(|&run| run != self.run && run != sight.run).any(|holder| {
            let counts = |op: Op| [holder, self.run].contains(&sight.run_of(op.chain));
            sight.view.shows_if(slots.first(), marks, |kind, op| counts(op) && sight.view.acts(kind, op))
        })
    }

    /// The key to whose veto all of this run's claims on the site's values yield, if there is one.
    fn passing_with(&self) -> Option<Op> {
        let shown = self.new_parts().filter(|part| part.state.shows());
        let claims = shown.flat_map(|part| self.holders(part)).filter(|op| self.sight.is_own(op.chain));
        let mut keys = claims.map(|claim| match self.sight.view.history.effects(claim).last() {
            Some(&Effect::Op(Link::Unless, key)) => Some(key),
            _ => None,
        });
        keys.next()?.filter(|&first| keys.all(|key| key == Some(first)))
    }

    /// Whether one of the edits that deleted the original took a whole sentence as it then read, with the run's own words.
    fn cut_a_sentence(&self) -> bool {
        let (sight, view, history) = (self.sight, self.sight.view, self.sight.view.history);
        let mut cuts: OpList =
            self.old_parts().filter_map(|it| it.touch).filter(|it| !it.wrote).map(|it| it.op).collect();
        in_agreed_order(sight, &mut cuts);
        cuts.into_iter().filter(|&cut| !sight.is_erasure(cut)).any(|cut| {
            let slots = || history.effects(cut).iter().filter_map(deleted);
            let text: Vec<char> = slots().flat_map(|it| sight.chars(it)).take(LONGEST_SENTENCE).collect();
            let beside = |from, forward| {
                let near = sight.walk(from, forward).take_while(|&(_, breaks)| breaks <= SITE_BREAKS[0]);
                let near = near.filter(|(it, _)| self.may_be_flank(it)).flat_map(|(it, _)| in_order(it.slots, forward));
                let stood = near.take(LONGEST_SENTENCE).filter(|&slot| self.was_there(slot, sight.clock(cut)));
                stood.map(|slot| history.char(slot)).find(|&c| is_stop(c) || is_letter(c))
            };
            let Some((first, last)) = slots().next().zip(slots().next_back()) else { return false };
            // A Ctrl-Z that raced the cut may have taken the stop with the last word.
            let is_withdrawn = |slot: Slot| view.standing(history.writer(slot)) == Standing::Withdrawn;
            let after = sight.walk(view.point_after(last.last()), true);
            let after = after.take_while(|&(_, breaks)| is_withdrawn(last.last()) && breaks <= NEAR_BREAKS);
            let withdrawn = after.map(|(it, _)| it.slots.first()).find(|&next| history.is_row(last.last(), next));
            let ends = |c: char| is_stop(c) && !is_line_end(c);
            values(&text).nth(3).is_some()
                && beside(view.point_before(first.first()), false).is_none_or(is_stop)
                && (beside(view.point_after(last.last()), true).is_some_and(ends)
                    || withdrawn.is_some_and(|next| ends(history.char(next))))
        })
    }

    /// The first words of the original, if the run wrote them again and the rest of it comes after those.
    fn repeated(&self) -> Vec<Slot> {
        let char = |slot: &Slot| self.sight.view.history.char(*slot);
        let old = self.old_parts().flat_map(|part| part.stretch.slots.each()).take(LONGEST_SENTENCE);
        let mut old: Vec<Slot> = old.collect();
        let (new, text) = (self.spell(self.new_parts(), old.len()), old.iter().map(char).collect::<Vec<_>>());
        let same = values(&text).zip(values(&new)).take_while(|(a, b)| a == b && text[..a.end] == new[..a.end]);
        let goes_on = self.parts.iter().skip_while(|part| !part.is_new()).any(Part::is_old);
        let len = same.last().filter(|_| goes_on).map_or(0, |(word, _)| word.end);
        // Words that are all overwritten have nothing in their place.
        let mut repeat = self.new_parts().flat_map(|part| part.stretch.slots.each().map(|_| part.state)).take(len);
        old.truncate(if repeat.any(State::shows) { len } else { 0 });
        old
    }

    /// Shares the covers that the site's run has here.
    fn inherit(&self, claim: &mut Claim) {
        let (sight, mut ops) = (self.sight, OpList::new());
        for Part { stretch, .. } in &self.parts {
            let marks =
                [MarkKind::Cover, MarkKind::Keep].into_iter().flat_map(|kind| sight.markers(stretch.marks, 0, kind));
            ops.extend(marks.filter(|&op| sight.run_of(op.chain) == self.run && !sight.is_claim(op, Aside::Pin)));
        }
        // Not those of later words that stand apart from it.
        let (history, last) = (sight.view.history, self.last_touch());
        ops.retain(|op| {
            let words = history.written(history.edit_of(*op).into());
            words.is_empty() || Some(sight.written_at(words.first())) <= last || !sight.shows(words.first())
        });
        in_agreed_order(sight, &mut ops);
        ops.into_iter().for_each(|op| claim.inherit(sight, op));
    }

    fn deleters(&self, slot: Slot) -> impl Iterator<Item = Op> + use<'a> {
        self.sight.markers(self.sight.marks_of(slot), slot.n, MarkKind::Delete)
    }

    /// The operations without which some of the run's words would still stand.
    fn helpers(&self) -> impl Iterator<Item = Op> {
        let words = self
            .new_parts()
            .filter(|part| part.state != State::Taken && !self.sight.covers_for_sure(part.stretch.marks));
        // Replicas may cut a row of keys into other parts. The latest is at one end.
        words.flat_map(|part| {
            let ends = [part.stretch.slots.first(), part.stretch.slots.last()].into_iter();
            ends.flat_map(|end| self.deleters(end)).chain(self.holders(part).filter(|_| part.state.shows()))
        })
    }

    /// The latest of each third run among some operations.
    fn one_a_run(&self, ops: Vec<Op>) -> OpList {
        let run = |op: &Op| self.sight.run_of(op.chain);
        let mut ops: OpList = ops.into_iter().filter(|op| ![self.run, self.sight.run].contains(&run(op))).collect();
        ops.sort_unstable_by(|a, b| run(a).cmp(&run(b)).then_with(|| self.sight.view.history.by_age(b, a)));
        ops.dedup_by_key(|op| run(op));
        ops
    }

    /// The word that was overwritten last.
    fn overwritten(&self) -> Option<Overwritten> {
        let (sight, mut tried) = (self.sight, None);
        let author = |run| &sight.view.history.run(run).opening.signature.author;
        let is_deleted = |part: &&Part| {
            part.state == State::Taken
                || (!part.state.shows()
                    && self
                        .deleters(part.stretch.slots.first())
                        .any(|op| author(sight.run_of(op.chain)) == author(sight.run)))
        };
        let outer_letters = |part: &Part| {
            let mut letters = part.stretch.slots.each().filter(|&slot| is_letter(sight.view.history.char(slot)));
            [letters.next(), letters.next_back()].into_iter().flatten()
        };
        // Who deleted an original before the run or at the same time has not written over what its revert brought back.
        let is_unaware = |letter: Slot| {
            let cut = sight.touch(letter, sight.marks_of(letter), self.run).filter(|touch| !touch.wrote);
            let saw =
                |op: Op, cut: Op| sight.clock(op) > sight.clock(cut) && !sight.view.history.are_concurrent(op, cut);
            cut.is_some_and(|cut| !self.deleters(letter).any(|op| saw(op, cut.op)))
        };
        let letters = self.new_parts().filter(is_deleted).flat_map(outer_letters).filter(|&letter| !is_unaware(letter));
        let overwritten = letters.filter_map(|letter| {
            let offset = sight.offset_of(letter);
            // Letters that only end or begin an older word are no word in its place.
            let word_time = |forward| {
                let mut side = sight.shown_from(offset, forward).take(LONGEST_SENTENCE).peekable();
                let mut next_if = |wanted: &dyn Fn(char) -> bool| {
                    side.next_if(|&(c, slot, _)| self.is_fresh(slot) && wanted(c)).map(|(_, slot, _)| slot)
                };
                while next_if(&|c| !is_letter(c) && !is_stop(c)).is_some() {}
                let first = std::iter::from_fn(|| next_if(&is_letter)).map(|slot| sight.written_at(slot)).min();
                first.filter(|_| side.next().is_none_or(|(c, slot, _)| !is_letter(c) || !sight.is_own(slot.chain)))
            };
            if tried.is_none_or(|(known, _)| known != offset) {
                tried = Some((offset, word_time(true).max(word_time(false)).or_else(|| self.struck_word(letter))));
            }
            let deleted_at = self.deleters(letter).map(|op| sight.clock(op)).max().unwrap_or(0);
            // Words that stood beside it before the run touched it are not in its place.
            let touched_at = sight.touch(letter, sight.marks_of(letter), self.run).map(|it| sight.clock(it.op));
            let time = tried?.1.filter(|&time| Some(time) > touched_at)?.max(deleted_at);
            Some(Overwritten { letter, offset, deleted_at, time, first_time: time })
        });
        overwritten.reduce(|one, other| Overwritten {
            deleted_at: one.deleted_at.max(other.deleted_at),
            first_time: one.first_time.min(other.first_time),
            ..if other.time > one.time { other } else { one }
        })
    }

    /// When this run wrote a word in the place of a letter, if someone else has since deleted that word.
    fn struck_word(&self, letter: Slot) -> Option<u32> {
        let sight = self.sight;
        let gap = sight.walk(sight.view.point_after(letter), true);
        let gap = gap.take_while(|&(it, breaks)| !it.visible && breaks <= NEAR_BREAKS).map(|(it, _)| it);
        let mut text = gap.filter(|it| !matches!(sight.state(it), State::Dead | State::Taken));
        let word = text.next().filter(|it| it.writer == Standing::InEffect && self.is_fresh(it.slots.first()))?;
        let first = word.slots.each().find(|&slot| sight.view.history.char(slot) != ' ')?;
        is_letter(sight.view.history.char(first)).then(|| sight.written_at(first))
    }

    /// Whether the editing run has written a slot since the site was made.
    fn is_fresh(&self, slot: Slot) -> bool {
        self.sight.is_own(slot.chain) && self.sight.written_at(slot) > self.since
    }

    /// This run's new text on both sides of an offset, with the spaces between its words, and the offset in it.
    fn own_text_at(&self, offset: u32, most: usize) -> (Vec<char>, usize) {
        let side = |forward| {
            self.sight
                .shown_from(offset, forward)
                .take(most)
                .take_while(|&(c, slot, _)| c == ' ' || self.is_fresh(slot))
                .map(|(c, ..)| c)
        };
        let mut text: Vec<char> = side(false).collect();
        text.reverse();
        let at = text.len();
        text.extend(side(true));
        (text, at)
    }

    /// What this run has typed on both sides of the original, also if others have since changed that. An item of a list
    /// can be typed back on either side of the comma that it left.
    fn typed_around(&self, first: Slot, most: usize) -> Vec<char> {
        let sight = self.sight;
        let is_in_original =
            |c: char| self.old_parts().flat_map(|part| sight.chars(part.stretch.slots)).any(|it| it == c);
        let went_at = self.old_parts().filter_map(|part| self.touched_at(part)).max();
        let side = |forward| {
            let (mut text, mut passed) = (Vec::new(), 0);
            let from = if forward { self.old_parts().last().map(|part| part.stretch.slots.first()) } else { None };
            for (stretch, breaks) in sight.blind().walk(sight.view.point_before(from.unwrap_or(first)), forward) {
                let counts = stretch.visible
                    || (sight.is_own(stretch.slots.chain)
                        && (sight.state(&stretch), stretch.writer) == (State::Returnable, Standing::InEffect));
                if breaks > SITE_BREAKS[0] {
                    break;
                }
                for slot in in_order(stretch.slots, forward).take_while(|_| counts) {
                    let c = sight.view.history.char(slot);
                    let is_bridge = || c == ' ' || (text.len() < 2 && parts_items(c) && is_in_original(c));
                    let is_typed = self.is_fresh(slot) && (stretch.visible || Some(sight.written_at(slot)) > went_at);
                    if is_typed || (stretch.visible && is_bridge()) {
                        text.push(if is_typed { c } else { ' ' });
                    } else if stretch.visible && sight.written_at(slot) < self.since {
                        return text;
                    }
                    passed += 1;
                    if passed == most {
                        return text;
                    }
                }
            }
            text
        };
        let mut text = side(false);
        text.reverse();
        let among = self.parts.iter().skip_while(|part| !part.is_old()).map(|part| &part.stretch);
        let last = self.old_parts().last().map(|part| part.stretch.slots);
        let among = among.take_while(|one| Some(one.slots) != last).filter(|one| one.visible);
        let among = among.flat_map(|one| one.slots.each()).map(|slot| (slot, sight.view.history.char(slot)));
        text.extend(among.take(most).map(|(slot, c)| if self.is_fresh(slot) { c } else { ' ' }));
        text.extend(side(true));
        text
    }

    fn is_typed_back(&self, claim: &Claim) -> bool {
        const SLACK: usize = 200;
        let len: usize = self.old_parts().map(|part| part.stretch.slots.len() as usize).sum();
        let Some(first) = self.old_parts().next() else { return false };
        let typed = self.typed_around(first.stretch.slots.first(), len + SLACK);
        let old = self.spell(self.old_parts(), 2 * typed.len() + SLACK);
        let [old_words, typed_words] =
            [&old, &typed].map(|text| values(text).map(|value| &text[value]).collect::<Vec<_>>());
        if old_words.is_empty() {
            let marks = |text: &[char]| text.iter().copied().filter(|&c| c != ' ').collect::<Vec<_>>();
            return old.len() == len && !marks(&old).is_empty() && marks(&old) == marks(&typed);
        }
        // Words that are put among those later do not bring the original back.
        let mut rest = typed_words.iter();
        old.len() == len
            && (typed_words.windows(old_words.len()).any(|words| words == old_words)
                || (!claim.replaces.is_empty() && old_words.iter().all(|word| rest.any(|typed| typed == word))))
    }

    /// Whether the words on both sides are deleted, or at a sentence's edge the rest of it. Lists those who did that.
    fn has_lost_its_sides(&self, deleters: &mut Vec<Op>) -> bool {
        // Words that had gone before the original did were never its sides.
        let went_at = self.old_parts().filter_map(|part| self.touched_at(part)).max();
        let since = self.shown_since().max(went_at.unwrap_or(0));
        if self.is_part_of_hidden_value() || self.has_rival() {
            return false;
        }
        let mut sides = [false, true].map(|forward| self.side(forward, since, true).peekable());
        // Each side from the original's last letter to the next one, and whether a sentence ends on the way.
        let (mut stop_stands, mut edges, mut holds_edge) = (false, [None; 2], [false; 2]);
        let mut is_joined = [false; 2];
        let at_edge = [false, true].map(|forward| {
            let parts: Vec<&Part> = self.old_parts().collect();
            let parts = (0..parts.len()).map(|index| parts[if forward { parts.len() - 1 - index } else { index }]);
            let inside = parts
                .flat_map(|part| in_order(part.stretch.slots, !forward))
                .map(|slot| self.sight.view.history.char(slot));
            let side = &mut sides[usize::from(forward)];
            let outside = std::iter::from_fn(|| side.next_if(|(c, ..)| !is_letter(*c))).map(|(c, slot, stretch)| {
                let edge = &mut edges[usize::from(forward)];
                *edge = edge.or(is_stop(c).then_some(slot));
                stop_stands |= stretch.visible && (is_line_end(c) || (!forward && is_stop(c)));
                c
            });
            let is_inside = inside.take(LONGEST_SENTENCE).take_while(|&c| !is_letter(c)).any(is_stop);
            holds_edge[usize::from(forward)] = is_inside;
            let is_outside = outside.filter(|&c| is_stop(c)).count() > 0 || side.peek().is_none();
            is_joined[usize::from(forward)] = !is_outside;
            is_outside || is_inside
        });
        let is_sentence = at_edge == [true; 2];
        // A cut that took one edge of a sentence has made one of two, and lies within that.
        let at_edge = [0, 1].map(|index| at_edge[index] && (is_sentence || !is_joined[index]));
        // A whole sentence has its place while the one before it has its end, whichever words of that have changed. Nor
        // has one edit taken the words on both sides of a line end that stands.
        if is_sentence && (stop_stands || sides.iter_mut().any(|side| side.peek().is_none())) {
            return false;
        }
        for (index, side) in sides.into_iter().enumerate().filter(|&(index, _)| is_sentence || !at_edge[index]) {
            let whole_sentence = at_edge[1 - index] && !is_sentence;
            let mut end = None;
            let is_lost = |&(c, slot, _): &(char, Slot, Stretch)| {
                let goes_on = if whole_sentence { !is_stop(c) } else { is_letter(c) };
                end = (!goes_on).then_some(slot);
                goes_on
            };
            let known = deleters.len();
            for (_, slot, stretch) in side.take_while(is_lost).filter(|(c, ..)| is_letter(*c)) {
                // Replicas may cut a row of backspaces into other stretches, so the letter itself is asked.
                deleters.extend(self.deleters(slot));
                // A word that went with a revert or an undo was not deleted from beside the site.
                if stretch.visible || self.deleters(slot).all(|op| self.sight.clock(op) < since) {
                    return false;
                }
            }
            let ends = [(index == 1, end), (index == 0, edges[1 - index])];
            // An original that holds the sentence's edge has no words of that sentence on its other side.
            let ends = &ends[..if holds_edge[1 - index] { 1 } else { 2 }];
            if whole_sentence
                && ends.iter().any(|&(forward, end)| self.has_later_words(forward, end, &deleters[known..]))
            {
                return false;
            }
        }
        // Two runs that each took one neighbour, of words or of a whole sentence, have left the place between those.
        let own = deleters.iter().filter(|op| self.sight.is_own(op.chain)).count();
        own > 0 && (at_edge[0] != at_edge[1] || own == deleters.len())
    }

    /// Whether a third run's word shows here that overwrote the same word as the site's run. The two stand side by side.
    fn has_rival(&self) -> bool {
        let (sight, run) = (self.sight, |op: Op| self.sight.run_of(op.chain));
        let cut = self.parts.iter().filter(|part| part.touch.is_some_and(|it| !it.wrote));
        let rivals = Vec::from_iter(cut.flat_map(|part| self.deleters(part.stretch.slots.first())).map(run));
        self.parts.iter().any(|part| {
            let writer = sight.run_of(part.stretch.slots.chain);
            part.state.shows()
                && ![self.run, sight.run].contains(&writer)
                && rivals.contains(&writer)
                && self.has_letters(part)
        })
    }

    /// Whether the original is letters of a value whose others nobody has deleted. Those would return without them.
    fn is_part_of_hidden_value(&self) -> bool {
        [false, true].into_iter().any(|forward| {
            let mut old = self.old_parts().map(|part| part.stretch.slots);
            let edge = if forward { old.last().map(|it| it.last()) } else { old.next().map(|it| it.first()) };
            let next = self.beyond(forward).next().and_then(|it| in_order(it.slots, forward).next());
            edge.zip(next).is_some_and(|(edge, next)| {
                [edge, next].iter().all(|&slot| !self.sight.view.history.char(slot).is_whitespace())
                    && self.sight.is_spelt_with(next, edge)
                    && self.deleters(next).next().is_none()
            })
        })
    }

    /// Whether the rest of the sentence, up to its `end`, has words that stood before the last of its older ones went.
    fn has_later_words(&self, forward: bool, end: Option<Slot>, deleters: &[Op]) -> bool {
        let (sight, emptied_at) = (self.sight, deleters.iter().map(|&op| self.sight.clock(op)).max());
        let slots = self.beyond(forward).flat_map(|it| in_order(it.slots, forward).map(move |slot| (slot, it.visible)));
        let mut rest = slots.take(LONGEST_SENTENCE).take_while(|&(slot, _)| Some(slot) != end);
        rest.any(|(slot, shows)| {
            shows && is_letter(sight.view.history.char(slot)) && Some(sight.written_at(slot)) < emptied_at
        })
    }

    /// The text on one side of the site, nearest first.
    fn beyond(&self, forward: bool) -> impl Iterator<Item = Stretch> {
        let (sight, mut touched) = (self.sight, self.touched());
        let edge = if forward { touched.next_back() } else { touched.next() };
        let from = edge.map(|slots| {
            if forward { sight.view.point_after(slots.last()) } else { sight.view.point_before(slots.first()) }
        });
        let stretches = from
            .into_iter()
            .flat_map(move |from| sight.walk(from, forward))
            .take_while(|&(_, breaks)| breaks <= SITE_BREAKS[0]);
        stretches.map(|(stretch, _)| stretch).filter(move |stretch| self.may_be_flank(stretch))
    }

    /// The characters that stood on one side of the site at some time, with the run's words, nearest first.
    /// `with_returned` adds older ones that have come back since.
    fn side(&self, forward: bool, time: u32, with_returned: bool) -> impl Iterator<Item = (char, Slot, Stretch)> {
        let sight = self.sight;
        let slots = self.beyond(forward).flat_map(move |stretch| {
            let touch = sight.touch(stretch.slots.first(), stretch.marks, self.run);
            let stood = move |slot: &Slot| {
                let is_back = with_returned && stretch.visible && sight.written_at(*slot) < time;
                touch.map_or_else(|| is_back || self.was_there(*slot, time), |touch| touch.shows_it && stretch.visible)
            };
            in_order(stretch.slots, forward)
                .filter(stood)
                .map(move |slot| (sight.view.history.char(slot), slot, stretch))
        });
        // A point within a value ends no sentence.
        let (mut slots, mut last) = (slots.take(LONGEST_SENTENCE).peekable(), ' ');
        std::iter::from_fn(move || {
            let (c, slot, stretch) = slots.next()?;
            let is_inside =
                is_letter(std::mem::replace(&mut last, c)) && slots.peek().is_some_and(|next| is_letter(next.0));
            Some((if c == '.' && is_inside { ',' } else { c }, slot, stretch))
        })
    }
}

pub(super) fn parts_items(c: char) -> bool {
    matches!(c, ',' | ';')
}

pub(super) fn is_stop(c: char) -> bool {
    matches!(c, '.' | '!' | '?' | '。') || is_line_end(c)
}
