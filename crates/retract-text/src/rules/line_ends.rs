//! A word that someone has put into another run's new line keeps that line's end. So does one in a line that a revert has
//! brought back.
//!
//! Otherwise the word would run into the next line when the rest of its own is taken back, and a clause there would lose
//! its number.

use retract_prose::{is_letter, is_line_end};

use super::claim::Claim;
use super::sight::{LONGEST_WORD, Sight, in_order};
use super::turns::{is_word, starts_line};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing, Stretch};
use crate::local::{Aside, RunIx, Slot};

/// How far a line is read on each side of an edit, and a run's lines are followed back.
const LONGEST_LINE: usize = 2_000;
const LONGEST_PASSAGE: u32 = 20_000;
const WORTH_A_JUMP: u32 = if cfg!(test) { 2 } else { 16 };
/// A line in which more runs have written is no longer one run's.
const MOST_RUNS: usize = 8;

/// The claim on the end of the line at an offset, if an edit there has another run's text beside it or has `deleted` some.
pub(super) fn claim(sight: Sight, edges: [u32; 2], deleted: Option<Slot>) -> Option<Claim> {
    let history = sight.view.history;
    let is_theirs = |slot: &Slot| !sight.is_own(slot.chain) && history.run_of(slot.chain).opening.role != Role::Import;
    let beside = edges.into_iter().zip([false, true]).filter_map(|(at, forward)| sight.shown_from(at, forward).next());
    beside.map(|(_, slot, _)| slot).chain(deleted).find(is_theirs)?;

    // A space counts, since the letters after it are plain keys. `oldest` has the first slot of each run in the line.
    let (mut has_word, mut oldest) = (false, Vec::<Slot>::new());
    let mut side = |forward| {
        for ((c, slot, stretch), passed) in sight.shown_from(edges[1], forward).take(LONGEST_LINE).zip(0..) {
            let run = sight.run_of(slot.chain);
            if is_line_end(c) {
                return Some(Some((slot, if forward { edges[1] + passed } else { edges[1] - passed })));
            } else if history.run(run).opening.role == Role::Import {
                return None;
            }
            let is_held = || stretch.marks != 0 && sight.own_claims(stretch.marks).next().is_some();
            has_word = has_word || (stretch.form == Form::Text && run == sight.run) || (is_letter(c) && is_held());
            match oldest.iter_mut().find(|known| sight.run_of(known.chain) == run) {
                _ if stretch.form != Form::Text => {}
                Some(known) if slot.n < known.n => *known = slot,
                Some(_) => {}
                None => oldest.push(slot),
            }
            if oldest.len() > MOST_RUNS {
                return None;
            }
        }
        Some(None)
    };
    let (end, start) = (side(true)?, side(false)?);
    let oldest = || oldest.iter().map(|&slot| (sight.run_of(slot.chain), sight.written_at(slot)));
    let mut claim = Claim::new(Aside::Pin);
    for (side, forward) in [(start, false), (end, true)] {
        let Some((first, offset)) = side.filter(|(slot, _)| is_theirs(slot)) else { continue };
        let (run, time) = (sight.run_of(first.chain), sight.written_at(first));
        let pins = sight.own_claims(sight.marks_of(first));
        let began = oldest().find(|known| known.0 == run).map_or(time, |known| known.1.min(time));
        // A line end that parts an older line goes with its run.
        let is_new_line = oldest().all(|(_, written_at)| written_at >= began);
        // The end before it may have come with moved lines, and go back with those.
        let is_others = || {
            !forward
                && offset < sight.view.size().chars
                && sight.view.has_moved_apart(first, sight.view.slot_at(offset).0)
        };
        let Some(start) = (is_new_line && !is_others()).then(|| start_of_lines(sight, offset, run, began)) else {
            continue;
        };
        // Lines that began at the start of one have their ends after them, and the others before.
        if start.is_none_or(|start| starts_line(sight, start)) != forward {
            continue;
        }
        claim.replaces.extend(pins.filter(|&op| sight.is_claim(op, Aside::Pin)));
        let ends_from = |offset| {
            let ends = sight.shown_from(offset, forward).take(LONGEST_WORD);
            ends.take_while(|&(c, slot, _)| has_word && is_line_end(c) && sight.run_of(slot.chain) == run)
        };
        // After the last line of a text, they have brought the blank line above them too.
        let above = start.filter(|_| forward && !is_word(sight)).into_iter().flat_map(ends_from);
        let mut ends: Vec<Slot> = above.chain(ends_from(offset)).map(|(_, slot, _)| slot).collect();
        ends.sort_by_key(|slot| slot.n);
        ends.into_iter().for_each(|slot| claim.keep(sight, slot));
    }
    Some(claim)
}

/// The claim on the end of the line at an offset, if an undo would delete all that was in that line, and leave this run's words.
pub(super) fn against_undo(sight: Sight, offset: u32) -> Option<Claim> {
    let view = sight.view;
    view.standing_targets().next()?;
    let deletions = |slot| sight.marking(slot, MarkKind::Delete).filter(|&op| view.standing(op) == Standing::Reverted);
    let side = |forward| sight.shown_from(offset, forward).take(LONGEST_LINE).take_while(|&(c, ..)| !is_line_end(c));
    // No undo deletes imported text that nobody has ever deleted.
    let stays = |it: &Stretch| {
        view.history.run_of(it.slots.chain).opening.role == Role::Import && sight.is_unmarked(it.marks, it.slots.start)
    };
    let rest = side(true).try_fold(0, |len, (.., stretch)| (!stays(&stretch)).then_some(len + 1))?;
    let ends = sight.shown_from(offset + rest, true).take(LONGEST_WORD);
    let mut ends = ends.take_while(|&(c, ..)| is_line_end(c)).map(|(_, slot, _)| slot).peekable();
    let first = *ends.peek()?;
    let cut = deletions(first).min_by(|a, b| view.history.by_age(a, b))?;
    let would_go = |slot: Slot| deletions(slot).any(|op| sight.run_of(op.chain) == sight.run_of(cut.chain));
    let (mut claim, mut has_word) = (Claim::new(Aside::Pin), false);
    for (c, slot, stretch) in side(false).chain(side(true)).filter(|(.., stretch)| stretch.form == Form::Text) {
        (would_go(slot) || sight.written_at(slot) >= sight.clock(cut)).then_some(())?;
        let is_held = || is_letter(c) && sight.own_claims(stretch.marks).next().is_some();
        has_word = has_word || (sight.is_own(slot.chain) && !would_go(slot)) || is_held();
    }
    claim.replaces.extend(sight.own_claims(sight.marks_of(first)).filter(|&op| sight.is_claim(op, Aside::Pin)));
    ends.take_while(|&slot| has_word && would_go(slot)).for_each(|slot| claim.keep(sight, slot));
    Some(claim)
}

/// Where the lines that a run has written before an offset follow older text, if they do so nearby.
fn start_of_lines(sight: Sight, offset: u32, run: RunIx, began: u32) -> Option<u32> {
    let (history, floor) = (sight.view.history, offset.saturating_sub(LONGEST_PASSAGE));
    let is_older = |slot: &Slot| sight.written_at(*slot) < began;
    let (mut at, mut stretches) = (offset, sight.shown_stretches(None, offset, false));
    while let Some(stretch) = stretches.next().filter(|_| at > floor) {
        let first = stretch.slots.first();
        if sight.run_of(first.chain) != run && stretch.form == Form::Text && is_older(&first) {
            let older = in_order(stretch.slots, false).take((at - floor) as usize).position(|it| is_older(&it));
            return older.map(|passed| at - passed as u32);
        }
        at -= stretch.slots.len();
        // Whoever wrote inside a stroke had seen all of the change that began it.
        let start = Slot { n: history.chain(first.chain).stroke_start(first.n), ..first };
        let is_late = || sight.clock(history.graph.op(history.change_of(history.writer(start)).end - 1)) >= began;
        if first.n - start.n > WORTH_A_JUMP && is_late() && sight.view.are_in_one_piece([start, first]) {
            at = sight.offset_of(start);
            stretches = sight.shown_stretches(None, at, false);
        }
    }
    None
}
