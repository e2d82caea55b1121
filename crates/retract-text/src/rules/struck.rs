//! While a run's deletion of a whole paragraph stands, all the text of that paragraph stays away.
//!
//! What others had deleted from it has no line to return to, and would become the start of the next paragraph. What they
//! had moved out of it must not be lost, so it returns with the paragraph's end.

use retract_prose::is_line_end;

use super::claim::{Claim, OpList, in_agreed_order};
use super::drafts::Drafts;
use super::gaps::{origins_of, slot_before};
use super::halves::deleted;
use super::leans::opens_sentence;
use super::sight::{Sight, State};
use super::turns::{Hidden, MOST_ENDS, hidden, starts_line};
use crate::checkout::MarkKind;
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Slot};

/// How far a paragraph is followed beyond what an edit has deleted of it, and beyond a cut inside a line.
const LONGEST_PARAGRAPH: usize = 100_000;
const WITHIN_LINE: usize = 64;

/// The paragraphs that an edit has left deleted with their ends, and some of whose words its run has deleted.
pub(super) struct Struck(Vec<Vec<Hidden>>);

fn ends_line(it: &Hidden) -> bool {
    it.state != State::Dead && is_line_end(it.char)
}

fn is_taken_word(it: &Hidden) -> bool {
    it.state == State::Taken && !it.char.is_whitespace()
}

/// Whether this run has deleted a word of a paragraph. If its end had gone already, only a word that it then had counts.
fn is_struck(sight: Sight, line: &[Hidden]) -> bool {
    let cuts =
        |it: &Hidden| sight.markers(sight.marks_of(it.slot), it.slot.n, MarkKind::Delete).map(|op| sight.clock(op));
    let went = line.last().filter(|end| end.state != State::Taken).and_then(|end| cuts(end).min());
    let stood = |it: &Hidden, went: u32| sight.written_at(it.slot) < went && cuts(it).all(|cut| cut > went);
    line.iter().any(|it| is_taken_word(it) && went.is_none_or(|went| stood(it, went)))
}

/// The line of a cut's `last` slot, or the next, if it has gone with the ends before it, as the last of a text does.
fn without_own_end(sight: Sight, offset: u32, last: Slot) -> Option<Vec<Hidden>> {
    sight
        .shown_from(offset, true)
        .next()
        .is_none_or(|it| is_line_end(it.0) && !starts_line(sight, offset))
        .then_some(())?;
    let from = Some(sight.view.point_after(last));
    let mut before = hidden(sight, from, false, LONGEST_PARAGRAPH).peekable();
    let mut line = Vec::from_iter(std::iter::from_fn(|| before.next_if(|it| !ends_line(it))));
    before.find(|it| ends_line(it) && it.state == State::Taken)?;
    line.reverse();
    let is_at_start = line.is_empty();
    let after = hidden(sight, from, true, LONGEST_PARAGRAPH).skip_while(|it| is_at_start && is_line_end(it.char));
    let (mut after, mut struck) = (after.peekable(), None);
    // Lines that others have deleted or joined can stand between the ends and the line.
    loop {
        line.extend(std::iter::from_fn(|| after.next_if(|it| !ends_line(it))));
        let end = after.next();
        // At the start of a line, one whose end someone else has deleted is theirs.
        let has_own_end =
            end.is_some_and(|it| if it.state == State::Taken { !is_at_start } else { starts_line(sight, offset) });
        // Whoever deleted its last words has struck it.
        let cuts = line.iter().flat_map(|it| sight.markers(sight.marks_of(it.slot), it.slot.n, MarkKind::Delete));
        let is_own = cuts.max_by(|a, b| sight.view.history.by_age(a, b)).is_some_and(|cut| sight.is_own(cut.chain));
        let line = std::mem::take(&mut line);
        struck = (!has_own_end && is_own && line.iter().any(is_taken_word)).then_some(line).or(struck);
        if !is_at_start || end.is_none_or(|it| it.state == State::Taken) {
            return struck;
        }
    }
}

/// The text of a paragraph that could return, with that of drafts. A line that only drafts have words in is none of it.
fn returnable(sight: Sight, line: &[Hidden]) -> Vec<Slot> {
    let (view, wide, last) = (sight.view, sight.with(Drafts::All), line[line.len() - 1].slot);
    let before = hidden(wide, Some(view.point_before(line[0].slot)), false, usize::MAX);
    let is_idle = |it: &Hidden| (it.is_draft || it.state == State::Dead) && !ends_line(it);
    let mut all = Vec::from_iter(before.take_while(is_idle));
    all.reverse();
    let mut rest = hidden(wide, Some(view.point_before(line[0].slot)), true, usize::MAX).peekable();
    all.extend(std::iter::from_fn(|| rest.next_if(|it| it.slot != last)));
    all.extend(rest.next());
    // The last line of a text may have no end.
    all.extend(rest.take_while(|it| !ends_line(&line[line.len() - 1]) && is_idle(it)));
    let of_line = |line: &[Hidden]| {
        let has_words = line.iter().any(|it| !it.is_draft && it.state != State::Dead && !it.char.is_whitespace());
        let returns = line.iter().filter(|it| it.state == State::Returnable && (has_words || !it.is_draft));
        Vec::from_iter(returns.map(|it| it.slot))
    };
    all.split_inclusive(ends_line).flat_map(of_line).collect()
}

impl Struck {
    /// The edit took `len` slots at an offset, from `first` to `last`.
    pub fn by(sight: Sight, edit: Op, offset: u32, ((first, last), len): ((Slot, Slot), usize)) -> Option<Self> {
        let sight = sight.blind();
        let (from, mut is_whole) = (Some(sight.view.point_before(first)), starts_line(sight, offset));
        let mut cut = sight.view.history.effects(edit).iter().filter_map(deleted).flat_map(|slots| sight.chars(slots));
        let reach = if is_whole || (len > 1 && cut.any(is_line_end)) { LONGEST_PARAGRAPH } else { WITHIN_LINE };
        let (mut text, mut beyond) = (Vec::new(), None);
        for it in hidden(sight, from, true, len + LONGEST_PARAGRAPH) {
            text.push(it);
            beyond = beyond.map(|count| count + 1).or((it.slot == last).then_some(0));
            if beyond.is_some_and(|count| count == reach || ends_line(&it)) {
                break;
            }
        }
        let last_line = without_own_end(sight, offset, last);
        let Some(end) = text.iter().rposition(|it| ends_line(it) && it.state == State::Taken) else {
            return last_line.map(|line| Self(vec![line]));
        };
        let before = hidden(sight, from, false, reach).inspect(|it| is_whole |= ends_line(it));
        let mut all = Vec::from_iter(before.take_while(|it| !ends_line(it)));
        all.reverse();
        all.extend(&text[..=end]);
        let lines = all.split_inclusive(ends_line).skip(usize::from(!is_whole));
        Some(Self(lines.filter(|line| is_struck(sight, line)).map(<[_]>::to_vec).chain(last_line).collect()))
    }

    pub fn claim(&self, sight: Sight, edit: Op) -> Claim {
        let mut claim = Claim::new(Aside::Replacement);
        for line in &self.0 {
            let slots = returnable(sight, line);
            if slots.is_empty() {
                continue;
            }
            slots.into_iter().for_each(|slot| claim.cover(slot.into()));
            // The words may have been cut before their line end, and a paste then brings all of them.
            let own = line.iter().find(|it| is_taken_word(it)).expect("only such lines are listed").slot;
            let cuts = sight.markers(sight.marks_of(own), own.n, MarkKind::Delete);
            claim.needs.extend(cuts.filter(|&cut| sight.is_own(cut.chain) && cut != edit));
        }
        claim
    }

    /// Keeps the end of each paragraph that others have moved sentences out of, and releases that while those moves stand.
    pub fn await_moved_text(&self, draft: &mut Draft) {
        for line in self.0.iter().take(if draft.view().has_moves() { usize::MAX } else { 0 }) {
            let (sight, end) = (draft.sight(), line[line.len() - 1].slot);
            let moves = moves_out(sight, line[0].slot, end);
            if moves.is_empty() || !ends_line(&line[line.len() - 1]) {
                continue;
            }
            let mut keep = Operation::with([Aside::Pin.effect()]);
            let ends = hidden(sight, Some(sight.view.point_before(end)), true, MOST_ENDS);
            for Hidden { slot, .. } in ends.take_while(|it| ends_line(it) && it.state == State::Taken) {
                let mut cuts: OpList = sight.markers(sight.marks_of(slot), slot.n, MarkKind::Delete).collect();
                in_agreed_order(sight, &mut cuts);
                keep.effects.push(Effect::Keep(slot.into()));
                keep.effects.extend(cuts.into_iter().map(Effect::Excuse));
            }
            let release = [Aside::Upkeep.effect(), Effect::Op(Link::Release, draft.write(&keep).0)];
            draft.write(&Operation::with(
                release.into_iter().chain(moves.iter().map(|&op| Effect::Op(Link::Needs, op))),
            ));
        }
    }
}

/// An operation of each move by which another run has taken sentences from a hidden line.
fn moves_out(sight: Sight, first: Slot, end: Slot) -> OpList {
    let view = sight.view;
    let line = sight.walk(view.point_before(first), true).flat_map(|(stretch, _)| stretch.slots.each());
    let slots = slot_before(view, first).into_iter().chain(line.take_while(|&slot| slot != end));
    let markers = slots.filter_map(|slot| view.marker_parted_from(slot));
    let openings = markers.filter(|&it| !sight.is_own(it.chain) && opens_sentence(origins_of(view, it).lean));
    openings.map(|marker| view.history.writer(marker)).collect()
}
