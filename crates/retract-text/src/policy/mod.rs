//! What an edit means for later reverts. It is decided once, on the text as its author saw it, and written into the
//! change, so the rules here can improve without replicas disagreeing about stored history.
//!
//! The result must depend only on that text and its history, never on how this replica happens to store them: a retry
//! on another replica has to build the same bytes.

mod burst;
mod cover;
mod keep;
mod place;
mod retype;
mod shortcut;
mod window;

use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;

pub(crate) use burst::Burst;
use window::{State, Window};

use crate::Document;
use crate::local::{Effect, Op, Operation, Ops, RunIx, Slots};
use crate::state::{MarkKind, Point};
use crate::words::shared_words;

/// Longer strings of letters are not treated as words.
const LONGEST_WORD: usize = 32;

pub(crate) enum Plan<'a> {
    Write(Operation<'a>),
    /// Take back the last edits of the burst, or all of them.
    Rewind(SmallVec<[Ops; 1]>),
    /// Take the burst back, and make this splice of the text without it instead.
    Restate {
        range: Range<u32>,
        text: String,
    },
}

/// Plans replacing `range` of the text with `text`. `burst` ends with the run's previous operation.
#[inline]
pub(crate) fn plan<'a>(document: &Document, burst: &Burst, run: RunIx, range: Range<u32>, text: &'a str) -> Plan<'a> {
    let (range, text) = narrow(document, burst, run, range, text);
    let mut operation = Operation { text, ..Operation::default() };
    if range.is_empty() && operation.text.is_empty() {
        return Plan::Write(operation);
    }
    let mut last_deleted = None;
    document.each_visible(range.clone(), |slots| {
        last_deleted = Some(slots.last());
        if let Some(Effect::Delete(last)) = operation.effects.last_mut()
            && last.join(slots)
        {
            return;
        }
        operation.effects.push(Effect::Delete(slots));
    });
    let left =
        range.start.checked_sub(1).filter(|_| !operation.text.is_empty()).map(|offset| document.tree.slot_at(offset));
    let at_caret = left.filter(|&(_, slot)| Some(slot) == burst.caret && burst.set.wrote(slot));
    operation.continues = at_caret.is_some() || goes_on(document, burst, &range, &operation.effects);

    // Most keystrokes go on typing or erase a slip, and settle nothing about anyone else's text.
    let own = |effect: &Effect| matches!(effect, Effect::Delete(slots) if burst.typed_among(*slots) == slots.len());
    let only_own = operation.continues && operation.effects.iter().all(own);
    let may_restate = only_own && retype::is_possible(burst, range.end - range.start, &operation.text);
    let decided = !burst.replaces || burst.settled || burst.typed as usize > 2 * LONGEST_WORD;
    if let Some((at, slot)) = at_caret.filter(|_| range.is_empty() && decided && !may_restate) {
        operation.origins = place::origins_after(document, Some((Point { at, n: slot.n + 1 }, slot)), false);
        return Plan::Write(operation);
    }
    let erases = only_own && operation.text.is_empty();
    if erases && !may_restate {
        return Plan::Write(operation);
    }

    let fresh = Burst::default();
    let burst = if operation.continues { burst } else { &fresh };
    let point = match last_deleted.or(burst.caret) {
        Some(slot) => Some(document.point_after(slot)),
        None => point_before_offset(document, range.start),
    };
    let mut window = Window::new(document, burst, run, point, range.end - range.start, !operation.text.is_empty());
    let only_deletes = operation.text.is_empty() && burst.typed == burst.erased && !burst.keeps;
    if only_deletes && range.len() == 1 && shortcut::is_amid_its_run(&mut window) {
        return Plan::Write(operation);
    }
    window.read_core();
    if let Some(plan) = may_restate.then(|| retype::restate(&window, range.start, &operation.text)).flatten() {
        return plan;
    }
    if erases {
        return Plan::Write(operation);
    }
    if !operation.text.is_empty() {
        operation.origins = place::place(&mut window, left.map(|(_, slot)| slot));
    }
    let wrote = !operation.text.is_empty() || wrote_earlier(&mut window);
    if wrote {
        keep::keep_rest_of_words(&mut window, &operation.text);
    }
    cover::cover(&mut window, wrote, &mut operation.effects);
    keep::record(&window, &mut operation.effects);
    Plan::Write(operation)
}

/// Narrow: a replacement leaves out the whole words that it shares with the old text at either end.
#[inline]
fn narrow<'a>(
    document: &Document,
    burst: &Burst,
    run: RunIx,
    mut range: Range<u32>,
    text: &'a str,
) -> (Range<u32>, Cow<'a, str>) {
    let mut text = Cow::Borrowed(text);
    let old = |range: &Range<u32>| document.slice(range.start as usize..range.end as usize);
    if burst.retyped
        && range.is_empty()
        && let Some(retyped) = retype::carried_on(document, run, range.start, &text)
    {
        (text, range) = (Cow::Owned(old(&retyped) + &text), retyped);
    }
    if range.is_empty() || text.is_empty() {
        return (range, text);
    }
    let (lead, trail) = shared_words(&old(&range), &text);
    let end = text.len() - trail;
    let narrowed = range.start + text[..lead].chars().count() as u32..range.end - text[end..].chars().count() as u32;
    match text {
        Cow::Borrowed(text) => (narrowed, text[lead..end].into()),
        Cow::Owned(text) => (narrowed, text[lead..end].to_owned().into()),
    }
}

/// Whether an edit touches the place where the burst ended, nobody has removed what it typed there, and the edit does not
/// delete what others wrote there since.
#[inline]
fn goes_on(document: &Document, burst: &Burst, range: &Range<u32>, deletes: &[Effect]) -> bool {
    let Some(caret) = burst.caret else { return false };
    let point = document.point_after(caret);
    let fragment = document.tree.get(point.at);
    let erased = || document.marks.of_kind(fragment.marks(), caret.n, MarkKind::Delete).any(|op| burst.set.holds(op));
    let history = &document.history;
    let deletes_news = |effect: &Effect| {
        matches!(*effect, Effect::Delete(slots) if !burst.set.wrote(slots.last())
            && Some(history.clock(history.writer(slots.last()))) > burst.last.map(|last| history.clock(last)))
    };
    (range.start..=range.end).contains(&document.tree.position_in(point.at, point.n).chars)
        && (fragment.visible() || erased())
        && !deletes.iter().any(deletes_news)
}

/// The point after all hidden text that precedes an offset. `None` if there are no slots at all.
fn point_before_offset(document: &Document, offset: u32) -> Option<Point> {
    if offset < document.size().chars {
        let (at, slot) = document.tree.slot_at(offset);
        return Some(Point { at, n: slot.n });
    }
    document.tree.last().map(|at| Point { at, n: document.tree.get(at).slots.end })
}

/// Whether a deletion goes with text that its author typed first: in this burst, or beside another run's older text.
fn wrote_earlier(window: &mut Window) -> bool {
    let (core, history) = (window.core.clone(), &window.document.history);
    if window.pieces(core.clone()).any(|piece| piece.state == State::Typed) {
        return true;
    }
    let taken = |window: &Window| -> SmallVec<[Slots; 4]> {
        window.pieces(core.clone()).filter(|piece| piece.state == State::Taken).map(|piece| piece.slots()).collect()
    };
    let sides = [
        window.get(core.start - 1).map(|piece| piece.slots().last()),
        window.get(core.end).map(|piece| piece.slots().first()),
    ];
    let mut own_sides = sides.into_iter().flatten().filter(|slot| window.run_of(slot.chain) == window.run).peekable();
    if own_sides.peek().is_none() || taken(window).iter().all(|slots| window.run_of(slots.chain) == window.run) {
        return false;
    }
    let clock = |slot| history.clock(history.writer(slot));
    let newest = taken(window).iter().map(|slots| clock(slots.last())).max();
    own_sides.any(|slot| Some(clock(slot)) > newest)
}

/// Puts operations into an order that every replica agrees on, without repeats.
pub(crate) fn sort_ops(document: &Document, ops: &mut SmallVec<[Op; 2]>) {
    let history = &document.history;
    let key = |op: &Op| (history.run_of(op.chain).id, op.seq);
    ops.sort_unstable_by(|a, b| key(a).cmp(&key(b)).then_with(|| history.fork_order(a.chain, b.chain)));
    ops.dedup();
}
