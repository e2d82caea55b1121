//! Which side of a move's markers new text belongs on, whether its writer sees them or they are written meanwhile.
//!
//! Siblings sort by their *lean*. Lowest first: replacements and text that joins the left; soft spaces that trail it;
//! closing markers; whole lines; openings of lines; whole sentences; the closings of paragraphs that move without
//! their line ends; new lines that are typed at the end of one; openings of sentences; text that starts a sentence.

use retract_prose::Grain;
use retract_prose::placing::{Lean, Role};

use super::gaps::{leaning_after, origins_after, origins_of};
use crate::checkout::{Marker, View};
use crate::local::{Link, Origins, Slot};

pub(super) const CLOSES: u16 = 2;
const LINE: u16 = 3;
const SENTENCE: u16 = 8_000;
pub(super) const CLOSES_PARAGRAPH: u16 = SENTENCE + 1;
const NEXT_LINE: u16 = SENTENCE + 2;
pub(super) const STARTS: u16 = 16_000;
const PASSED: u16 = STARTS + 1;

/// So many characters before a place are enough to tell what ends there.
pub(super) const CONTEXT: usize = 56;

/// The origins of text that goes directly after a slot.
#[inline]
pub(super) fn origins(view: View, left: Option<Slot>, lean: Lean) -> Origins {
    leaning(view, left, lean, false)
}

/// The same for the marker at which moved text arrives.
pub(super) fn destination(view: View, left: Option<Slot>, lean: Lean) -> Origins {
    leaning(view, left, lean, true)
}

#[inline]
fn leaning(view: View, left: Option<Slot>, lean: Lean, is_for_marker: bool) -> Origins {
    let lean = match lean {
        Lean::Ends | Lean::Free => return origins_after(view, left, lean == Lean::Ends),
        Lean::Lines => LINE,
        Lean::Sentences => SENTENCE,
        Lean::NextLine => NEXT_LINE,
        Lean::Starts => STARTS,
        Lean::Passed => PASSED,
        Lean::Replaces => PASSED + 1,
    };
    leaning_after(view, left, lean, is_for_marker)
}

pub(super) fn has_passed(view: View, slot: Slot) -> bool {
    origins_of(view, slot).lean == PASSED
}

/// The lean of an opening marker. A longer range opens first.
pub(super) fn opens(grain: Grain, len: u32) -> u16 {
    let (after, before) = if grain == Grain::Line { (LINE, SENTENCE) } else { (NEXT_LINE, STARTS) };
    before - len.clamp(1, u32::from(before - after - 1)) as u16
}

/// What a marker stands at the edge of.
pub(super) fn grain_of(view: View, marker: &Marker) -> Grain {
    let Some((link, opening)) = marker.role else { return Grain::Word };
    match origins_of(view, if link == Link::Destination { marker.slot } else { opening }).lean {
        LINE..SENTENCE => Grain::Line,
        SENTENCE..STARTS => Grain::Sentence,
        _ => Grain::Word,
    }
}

pub(super) fn role_of(view: View, marker: &Marker) -> Role {
    let opens = marker.role.is_some_and(|(link, _)| link == Link::Opens);
    Role::Marker { opens, by_lines: grain_of(view, marker) == Grain::Line }
}

/// How many of a gap's markers a whole sentence or line passes, to be outside as many ranges as it can. A sentence
/// stays in the line that follows, and neither goes into the middle of another.
pub(super) fn outside(view: View, markers: &[Marker], grain: Grain) -> usize {
    let (mut best, mut depth) = ((0, 0), 0);
    for (passed, marker) in (1..).zip(markers) {
        depth += marker.bounds.map_or(0, |bounds| if bounds.opens { 1 } else { -1 });
        let (own, opens) = (grain_of(view, marker), marker.role.is_some_and(|(link, _)| link == Link::Opens));
        if own > grain || (own == grain && !opens && depth <= best.1) {
            best = (passed, depth);
        }
    }
    best.0
}
