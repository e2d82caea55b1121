//! A copy that is pasted before its original is deleted. The deletion withdraws the copy, and moves the original there.
//!
//! Others may have seen the copy by then. An edit that relies on it vetoes the move, and what is left is a copy and a
//! plain deletion.

use std::collections::BTreeSet;
use std::ops::Range;

use retract_prose::{around_number, sentences};

use super::attempt::Wanted;
use super::cuts::can_move;
use super::halves::{self, Half, is_movable, may_go_on};
use super::moves::{Plan, destination};
use super::sight::Sight;
use super::splice;
use crate::Splice;
use crate::checkout::Standing;
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation};

/// So many characters of others' recent pastes are compared with what an edit deletes, and any paste that is as long.
const MOST_COMPARED: u32 = 50_000;

/// Where a copy is, if the text would differ without it in just that.
fn place_of(draft: &mut Draft, copy: Half) -> Option<u32> {
    let view = draft.view();
    let (text, target) = (copy.text(view), copy.target(view));
    (draft.may_move() && !copy.edits(view).any(|edit| view.is_vetoed(view.history, edit))).then_some(())?;
    let [hunk] = &draft.rewrites_without(&[target])[..] else { return None };
    (hunk.inserted == text && hunk.removed.is_empty()).then_some(hunk.at.chars)
}

/// Deletes a range by moving it to where a copy is, in place of that, and there has it `reworded` at its new offset.
/// If that fails, the text is as it was.
pub(super) fn move_to_copy(
    draft: &mut Draft,
    copy: Half,
    range: Range<u32>,
    reworded: impl FnOnce(&mut Draft, u32),
) -> bool {
    let Some(at) = place_of(draft, copy).filter(|&at| at + copy.len <= range.start || at >= range.end) else {
        return false;
    };
    let (start, copied) = (draft.progress(), copy.text(draft.view()));
    let text = draft.view().slice(range.start as usize..range.end as usize);
    let (len, shift) = (range.len() as u32, if at < range.start { copy.len } else { 0 });
    let arrives = if shift > 0 { at } else { at - len };
    let is_known = !draft.has_written(copy.first());
    if is_known {
        splice::write(draft, &Splice { at: range.start as usize, delete: len as usize, insert: "" });
    }
    // After the copy, so that what others type at its start meanwhile still comes before the text.
    let chosen = destination(draft, if is_known { arrives } else { at } + copy.len, &copied);
    if is_known {
        let deletion = Half { ops: draft.ops_since(start), len, goes_on: false };
        let targets = [copy, deletion].map(|half| draft.intern(half.target(draft.view())));
        let mut operation = Operation::with(targets.map(|target| Effect::Target(Link::Restates, target)));
        operation.effects.extend(copy.edits(draft.view()).map(|edit| Effect::Op(Link::Unless, edit)));
        operation.effects.push(Effect::Number(Link::NextLine, 0));
        draft.rests_on = Some(draft.write(&operation).0);
    } else {
        copy.withdraw(draft);
    }
    let moving = range.start - shift..range.end - shift;
    let is_back = draft.view().slice(moving.start as usize..moving.end as usize) == text;
    if is_back && at <= draft.view().size().chars {
        Plan { range: moving, ends: None, to: at, destination: Some(chosen), is_edit: false }.write_if_cheap(draft);
    }
    let wanted = [
        Wanted { at: range.start, removed: &text, inserted: "" },
        Wanted { at: arrives, removed: &copied, inserted: &text },
    ];
    let is_moved = draft.confirm(start, &wanted);
    if is_moved {
        reworded(draft, arrives);
    }
    draft.rests_on = None;
    is_moved
}

/// The veto of others' copies that a splice relies on: it changes them, or deletes what may be their original.
pub(super) fn veto(sight: Sight, splice: &Splice, deleted: &str) -> Option<Operation<'static>> {
    let (view, history, at) = (sight.view, sight.view.history, splice.at as u32);
    let mut copies = BTreeSet::<Op>::new();
    view.each_visible(at..at + splice.delete as u32, |slots| {
        let mut next = slots.first();
        while next.n < slots.end && !sight.is_own(slots.chain) {
            copies.insert(history.writer(next));
            next.n = history.written(history.writer(next).into()).end;
        }
    });
    if let [Some(left), Some(right)] = view.around(splice).map(|slot| slot.map(|slot| history.writer(slot))) {
        copies.extend((left == right && !sight.is_own(left.chain)).then_some(left));
    }
    copies.retain(|&op| is_movable(view, op) && may_go_on(view, sight.run_of(op.chain)));
    if can_move(deleted) {
        let (gone, len, mut left) = (sentences_of(deleted), splice.delete as u32, MOST_COMPARED);
        for copy in halves::others_pastes(sight) {
            if copy.len <= left || copy.len == len {
                left = left.saturating_sub(copy.len);
                copies.extend((!sentences_of(&copy.text(view)).is_disjoint(&gone)).then(|| copy.first()));
            }
        }
    }
    let is_open = |&op: &Op| view.standing(op) == Standing::InEffect && !view.is_vetoed(history, op);
    let mut copies: Vec<Op> = copies.into_iter().filter(is_open).collect();
    copies.sort_by(|a, b| history.by_age(a, b));
    let vetoes = copies.iter().map(|&op| Effect::Op(Link::Vetoes, op));
    (!copies.is_empty()).then(|| Operation::with([Aside::Upkeep.effect()].into_iter().chain(vetoes)))
}

/// Without their clause numbers.
fn sentences_of(text: &str) -> BTreeSet<String> {
    let mut all = BTreeSet::new();
    for (before, after) in text.lines().map(|line| around_number(line.trim())) {
        let chars: Vec<char> = after.unwrap_or(before).chars().collect();
        all.extend(sentences(&chars).map(|range| String::from_iter(&chars[range]).trim().to_owned()));
    }
    all.remove("");
    all
}
