//! A paste over several sentences is compared with them, and what is the same keeps its author.

use std::ops::Range;

use retract_prose::{Difference, Span, Styles, compare_in, is_letter, is_line_end, sentences, values};

use super::claim::Claim;
use super::sight::{Sight, State};
use super::{bearing, judging, line_ends, moves, splice, turns};
use crate::Splice;
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, RunIx, Slot};

/// How much text on each side shows the comparison which lines and values are whole, and how long a sentence can be.
const CONTEXT: usize = 1_000;

/// Writes a splice as its differences from what it replaces, unless it is within one sentence and so is typing.
pub(super) fn write(draft: &mut Draft, splice: &Splice) -> bool {
    let Splice { at, delete, insert } = *splice;
    if delete < 2 || values(&insert.chars().take(CONTEXT).collect::<Vec<_>>()).nth(1).is_none() {
        return false;
    }
    let (view, start) = (draft.view(), at.saturating_sub(CONTEXT));
    let old = view.slice(at..at + delete);
    if !old.trim().contains(is_line_end) && sentences(&old.chars().collect::<Vec<_>>()).nth(1).is_none() {
        return false;
    }
    let before = view.slice(start..at);
    let span = Span { bytes: before.len()..before.len() + old.len(), chars: at - start..at - start + delete };
    let text = before + &old + &view.slice(at + delete..at + delete + CONTEXT);
    for difference in compare_in(&text, &span, insert, Styles::Take) {
        match difference {
            Difference::Move { at, len, to } => {
                moves::write(draft, (start + at) as u32..(start + at + len) as u32, (start + to) as u32, false)
            }
            Difference::Restyle(one) => {
                restyle(draft, &Splice { at: start + one.at, delete: one.delete, insert: &one.insert })
            }
            Difference::Splice(one) => {
                let splice = Splice { at: start + one.at, delete: one.delete, insert: &one.insert };
                let altered = altered_runs(draft.sight(), &splice);
                match turns::may_share_ends(draft.sight(), &splice) {
                    true => splice::write(draft, &splice),
                    false => turns::write(draft, &splice, splice::write),
                }
                // These claims belong to this edit, and go when its passage is taken back.
                for run in altered {
                    sentence_at(draft.sight(), splice.at as u32).into_iter().for_each(|at| supply(draft, at, run));
                }
            }
        }
    }
    true
}

/// Another quotation mark, space or line end stands for the old one, and goes when that one's writer is taken back.
fn restyle(draft: &mut Draft, splice: &Splice) {
    let ((mut operation, deleted), view) = (splice::operation(draft, splice), draft.view());
    let beside = || Some(view.slot_at((splice.at as u32).checked_sub(1)?).0);
    let writer = deleted.map(|(first, _)| first).or_else(beside).map(|slot| view.history.writer(slot));
    let rests_on = writer.filter(|&op| view.standing(op) == Standing::InEffect && !draft.sight().is_own(op.chain));
    operation.effects.extend(rests_on.map(|op| Effect::Op(Link::Needs, op)));
    draft.holding_spaces(|draft| _ = draft.write(&operation));
}

/// The other runs whose own words a splice alters, unless it takes out whole sentences.
fn altered_runs(sight: Sight, splice: &Splice) -> Vec<RunIx> {
    let (history, at) = (sight.view.history, splice.at as u32);
    let is_word = |&(c, ..): &(char, Slot, _)| is_letter(c);
    let words = |offset, forward, most| {
        sight.shown_from(offset, forward).take(most).filter(is_word).map(|(_, slot, _)| sight.run_of(slot.chain))
    };
    let mut runs: Vec<RunIx> = words(at, true, splice.delete).collect();
    let [left, right] =
        [(at, false), (at + splice.delete as u32, true)].map(|(offset, forward)| words(offset, forward, 3).next());
    runs.extend(left.filter(|_| left == right && splice.delete == 0));
    let changed: Vec<char> = if splice.delete == 0 {
        splice.insert.chars().collect()
    } else {
        sight.view.slice(splice.at..splice.at + splice.delete).chars().collect()
    };
    let is_whole = (splice.delete == 0 || splice.insert.is_empty()) && retract_prose::holds_sentence(&changed);
    runs.dedup();
    runs.retain(|&run| !is_whole && run != sight.run && history.run(run).opening.role != Role::Import);
    runs.sort_unstable_by_key(|&run| history.run(run).id);
    runs.dedup();
    runs
}

fn sentence_at(sight: Sight, offset: u32) -> Option<Range<u32>> {
    let start = (offset as usize).saturating_sub(CONTEXT);
    let text: Vec<char> = sight.view.slice(start..offset as usize + CONTEXT).chars().collect();
    let sentence = sentences(&text).find(|sentence| start + sentence.end >= offset as usize)?;
    Some((start + sentence.start) as u32..(start + sentence.end) as u32)
}

/// The paster has supplied all of a run's words in a sentence, so they stay, and what they replaced stays away.
fn supply(draft: &mut Draft, sentence: Range<u32>, run: RunIx) {
    let (sight, mut claim, mut edges, mut kept_last) = (draft.sight(), Claim::new(Aside::Supplied), Vec::new(), false);
    for (offset, (_, slot, stretch)) in sentence.clone().zip(sight.shown_from(sentence.start, true)) {
        // A value that a third run has changed is no word of this one's, and stays only with that change.
        let is_changed =
            |op: Op| ![run, sight.run].contains(&sight.run_of(op.chain)) && sight.is_claim(op, Aside::Value);
        let keeps = sight.run_of(slot.chain) == run
            && (stretch.form, sight.state(&stretch)) == (Form::Text, State::Shown)
            && !sight.markers(stretch.marks, 0, MarkKind::Keep).any(is_changed);
        if keeps {
            claim.keep(sight, slot);
        }
        edges.extend((std::mem::replace(&mut kept_last, keeps) != keeps).then_some(offset));
    }
    edges.extend(kept_last.then_some(sentence.end));
    draft.holding_spaces(|draft| {
        draft.claim([claim]);
        for offset in edges {
            let claims = bearing::claims(draft.sight(), offset..offset, None, &[], 0);
            draft.claim(claims);
            judging::set_apart(draft, offset);
            draft.claim(line_ends::claim(draft.sight(), [offset; 2], None));
        }
    });
}
