//! Keep: overwriting part of a word or number, so that it becomes another, keeps the rest of it.
//!
//! Otherwise `30`, an agent's `60` and a lawyer's `9` over the `6` would become `309`.

use smallvec::SmallVec;

use super::window::{State, Window};
use super::{LONGEST_WORD, sort_ops};
use crate::local::{Effect, Op, Slots};
use crate::words::{inside_word, joined_at};

type Chars = SmallVec<[char; 8]>;

/// The first two and the last two, which are all that word boundaries depend on.
fn ends(mut chars: impl DoubleEndedIterator<Item = char>) -> Chars {
    let (front, back) = ([chars.next(), chars.next()], [chars.next_back(), chars.next_back()]);
    front.into_iter().chain(back.into_iter().rev()).flatten().collect()
}

/// The pieces of shown text beside the core, going outwards.
fn outwards(window: &Window, step: isize) -> impl Iterator<Item = isize> + use<> {
    let first = if step < 0 { window.core.start - 1 } else { window.core.end };
    std::iter::successors(Some(first), move |index| Some(index + step))
}

fn shown_chars(window: &mut Window, step: isize, most: usize) -> Chars {
    let mut chars = Chars::new();
    for index in outwards(window, step) {
        let room = most - chars.len();
        let Some(piece) = (room > 0).then(|| window.get(index).copied()).flatten() else { break };
        match piece.state {
            State::Shown if step < 0 => chars.extend(window.chars(&piece).rev().take(room)),
            State::Shown => chars.extend(window.chars(&piece).take(room)),
            _ => {}
        }
    }
    chars
}

/// Keeps what is left of each word that the burst cut into, if its new text makes a word with that.
pub(super) fn keep_rest_of_words(window: &mut Window, text: &str) {
    let core = window.core.clone();
    let old = ends(window.spelled(core.clone(), State::Taken));
    let new = ends(
        window
            .spelled(core.start..0, State::Typed)
            .chain(text.chars())
            .chain(window.spelled(0..core.end, State::Typed)),
    );
    if old.is_empty() {
        return;
    }
    let sides = [shown_chars(window, -1, 2), shown_chars(window, 1, 2)];
    for (side, step) in [(0, -1), (1, 1)] {
        let inwards = |middle: &Chars| {
            let mut chars = middle.clone();
            if step > 0 {
                chars.reverse();
            }
            chars.extend_from_slice(&sides[1 - side]);
            chars
        };
        // A word's boundaries read the same from either direction.
        let joins = |middle: &Chars| inside_word(sides[side].iter().copied(), inwards(middle).into_iter());
        if joins(&old) && joins(&new) {
            let mut word: Chars = inwards(&old).into_iter().take(1).collect();
            word.extend(shown_chars(window, step, LONGEST_WORD + 2));
            let rest = (2..word.len()).find(|&index| !joined_at(&word, index)).unwrap_or(word.len()) - 1;
            if rest <= LONGEST_WORD {
                keep_outwards(window, step, rest as u32);
            }
        }
    }
}

fn keep_outwards(window: &mut Window, step: isize, mut chars: u32) {
    for index in outwards(window, step) {
        if chars == 0 {
            return;
        }
        if window[index].state == State::Shown {
            window.split(index, chars);
            chars -= window[index].slots().len();
            keep(window, index);
        }
    }
}

pub(super) fn keep(window: &mut Window, index: isize) {
    let piece = &mut window[index];
    piece.newly_kept |= !piece.kept;
    piece.kept = true;
}

/// Writes down what this edit keeps, and against whom.
pub(super) fn record(window: &Window, effects: &mut SmallVec<[Effect; 2]>) {
    for piece in window.pieces(window.read_so_far()).filter(|piece| piece.newly_kept) {
        for slot in piece.slots().each() {
            let mut excused: SmallVec<[Op; 2]> = window.lifted_hiders(piece.stretch.marks, slot.n).collect();
            sort_ops(window.document, &mut excused);
            if let (Some(Effect::Keep(last)), []) = (effects.last_mut(), &excused[..])
                && last.join(Slots::from(slot))
            {
                continue;
            }
            effects.push(Effect::Keep(slot.into()));
            effects.extend(excused.into_iter().map(Effect::Excuse));
        }
    }
}
