//! Which side of a move's markers new text belongs on, whether its writer sees them or they are written meanwhile.
//!
//! Siblings sort by their *lean*. Lowest first: replacements and text that joins the left; soft spaces that trail it;
//! closing markers; whole lines; openings of lines; whole sentences; the closings of paragraphs that move without
//! their line ends; new lines that are typed at the end of one; openings of sentences; text that starts a sentence.

use retract_prose::{Grain, grain_at, is_line_end};

use super::gaps::{leaning_after, origins_of, slot_before};
use super::sight::{NOBODY, Sight, State};
use crate::checkout::{Form, Marker, Stretch, View};
use crate::local::{Link, Origins, Slot};

pub(super) const CLOSES: u16 = 2;
const LINE: u16 = 3;
const SENTENCE: u16 = 8_000;
pub(super) const CLOSES_PARAGRAPH: u16 = SENTENCE + 1;
pub(super) const NEXT_LINE: u16 = SENTENCE + 2;
pub(super) const STARTS: u16 = 16_000;

/// So many characters before a place are enough to tell what ends there.
pub(super) const CONTEXT: usize = 56;

/// How some text stands to the sentences and lines around it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// It is in the middle of a sentence, or against its end.
    Joins,
    /// It goes between two sentences or lines, and is part of neither.
    Whole(Grain),
    /// It begins a new line after a sentence.
    NextLine,
    Starts,
}

impl Kind {
    pub fn of(before: &[char], text: &str) -> Self {
        // The end of a sentence is judged as if a new one followed, since a first key says little.
        let ends_sentence = |text: &[char]| grain_at(text, &[' ', 'A']) > Grain::Word;
        let is_whole = || {
            let mut tail: Vec<char> = text.chars().rev().take(CONTEXT).collect();
            tail.reverse();
            tail.len() > 1 && ends_sentence(&tail)
        };
        match grain_at(before, &['A']) {
            Grain::Word if text.starts_with(is_line_end) && ends_sentence(before) => Self::NextLine,
            Grain::Word if text.starts_with(char::is_whitespace) && ends_sentence(before) => {
                Self::Whole(Grain::Sentence)
            }
            Grain::Word => Self::Joins,
            Grain::Line if text.ends_with(is_line_end) => Self::Whole(Grain::Line),
            _ if is_whole() => Self::Whole(Grain::Sentence),
            _ => Self::Starts,
        }
    }

    fn lean(self) -> u16 {
        match self {
            Self::Joins => 0,
            Self::Whole(Grain::Line) => LINE,
            Self::Whole(_) => SENTENCE,
            Self::NextLine => NEXT_LINE,
            Self::Starts => STARTS,
        }
    }
}

/// The lean of an opening marker. A longer range opens first.
pub(super) fn opens(grain: Grain, len: u32) -> u16 {
    let (after, before) = if grain == Grain::Line { (LINE, SENTENCE) } else { (NEXT_LINE, STARTS) };
    before - len.clamp(1, u32::from(before - after - 1)) as u16
}

/// Whether a marker with this lean opens less than whole lines.
pub(super) fn opens_sentence(lean: u16) -> bool {
    (NEXT_LINE + 1..STARTS).contains(&lean)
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

/// Whether the move with an opening marker takes whole lines.
pub(crate) fn moves_lines(view: View, opening: Slot) -> bool {
    (LINE..SENTENCE).contains(&origins_of(view, opening).lean)
}

/// The markers between two characters that stand at the edge of whole lines.
pub(crate) fn line_markers(view: View, [left, right]: [Slot; 2]) -> Vec<Slot> {
    let markers = view.markers_between(Some(left), Some(right));
    let is_of_lines =
        |it: &&Marker| grain_of(view, it) == Grain::Line || parts_line_from_end(Sight::of(view, 0), it, false);
    markers.iter().filter(is_of_lines).map(|it| it.slot).collect()
}

/// A place that was chosen among hidden text without regard to markers.
pub(super) struct Choice {
    pub origins: Origins,
    /// As if the hidden text before the place showed.
    pub kind: Kind,
    /// There is some, and it comes last.
    pub follows_hidden: bool,
    /// The characters on the two sides of the gap.
    pub sides: [Option<Slot>; 2],
}

/// Takes a choice to the nearest place on the right side of the markers in its gap, and gives it its lean.
pub(super) fn among_markers(sight: Sight, choice: Choice) -> Origins {
    const MOST_BREAKS: u32 = 64;
    let view = sight.view;
    let Choice { origins, kind, follows_hidden, sides } = choice;
    let (mut left, markers) = (origins.left, view.markers_between(sides[0], sides[1]));
    // What is written at the end of a line stays with that line.
    let [starts_line, ends_line] = sides.map(|side| side.is_none_or(|it| is_line_end(view.history.char(it))));
    // A line's last sentence goes on from its writer's space, whatever new line races it.
    let goes_on = ends_line && !starts_line && sides[0].is_some_and(|it| sight.is_own(it.chain));
    let kind = if kind == Kind::Starts && goes_on && !follows_hidden { Kind::Joins } else { kind };
    let is_line = starts_line || kind == Kind::NextLine;
    let is_fence =
        |it: &Marker| (!is_line && grain_of(view, it) == Grain::Line) || parts_line_from_end(sight, it, is_line);
    let fence = markers.iter().position(|it| ends_line && is_fence(it));
    if !markers.is_empty() && (kind != Kind::Joins || !follows_hidden) {
        let passed = match kind {
            Kind::Joins => 0,
            // A sentence that is added to a moved paragraph is part of that.
            Kind::Whole(Grain::Sentence) => {
                let closing = |it: &Marker| view.marker_parted_from(slot_before(view, it.slot)?);
                let ends_paragraph = |it| closing(it).is_some_and(|it| origins_of(view, it).lean == CLOSES_PARAGRAPH);
                let inside = markers.iter().take_while(|&it| !ends_paragraph(it));
                outside(view, &markers[..inside.count()], Grain::Sentence)
            }
            Kind::Whole(grain) => outside(view, &markers, grain),
            Kind::NextLine => outside(view, &markers, Grain::Sentence),
            Kind::Starts => markers.len(),
        };
        let passed = passed.min(fence.unwrap_or(passed));
        let order = |slot: Option<Slot>| slot.map(|slot| view.order(view.point_before(slot)));
        let first = passed.checked_sub(1).map(|last| markers[last].slot);
        if order(left) < order(first) {
            left = first;
        } else if let Some(next) = markers.get(passed).filter(|next| order(left) >= order(Some(next.slot))) {
            left = slot_before(view, next.slot);
        }
    }
    // An opening marker goes after what can never show again, so text that is to sort after it must too.
    if let Some(from) = left
        .map(|left| view.point_after(left))
        .or_else(|| view.start())
        .filter(|_| kind == Kind::Starts && fence.is_none())
    {
        let is_dead =
            |(stretch, breaks): &(Stretch, u32)| *breaks <= MOST_BREAKS && sight.state(stretch) == State::Dead;
        left = sight.walk(from, true).take_while(is_dead).last().map(|(stretch, _)| stretch.slots.last()).or(left);
    }
    let leans = |next: Slot| origins_of(view, next).lean > 1;
    if kind == Kind::Joins && left == origins.left && !origins.right.is_some_and(leans) {
        return origins;
    }
    // Typing on from one's own last key stays one row.
    if left == origins.left && origins.right.is_none() && left.is_some_and(|left| is_key(view, left)) {
        return Origins { lean: kind.lean(), ..origins };
    }
    Origins { replaces: origins.replaces && kind == Kind::Joins, ..leaning_after(view, left, kind.lean()) }
}

/// Whether a marker belongs to a move of lines with the ends before them, as to or from the end of a text. Then the words
/// before it and the line end after it can part. A new line may still follow lines that have come there.
pub(super) fn parts_line_from_end(sight: Sight, marker: &Marker, is_for_line: bool) -> bool {
    const MOST_BREAKS: u32 = 64;
    let Some((link, opening)) = marker.role else { return false };
    let mut moved = sight.walk(sight.view.point_after(opening), true).take_while(|&(_, breaks)| breaks <= MOST_BREAKS);
    let first = moved.find(|(it, _)| it.form == Form::Text && sight.state(it) != State::Dead);
    // All its text may have moved on.
    let is_its = |first: Slot| {
        let passed = sight.view.markers_between(Some(opening), Some(first));
        passed.iter().all(|it| it.role.is_none_or(|(link, its)| link == Link::Opens || its != opening))
    };
    !(is_for_line && link == Link::Destination && marker.bounds.is_some())
        && first
            .map(|(it, _)| it.slots.first())
            .is_some_and(|it| is_line_end(sight.view.history.char(it)) && is_its(it))
}

/// The origins of whole lines directly after a slot, but outside any moved text that ends between it and the `right` one.
pub(super) fn lines_after(view: View, left: Slot, right: Option<Slot>) -> Origins {
    let ends_earlier_text = |it: &&Marker| it.bounds.is_some_and(|bounds| !bounds.opens && bounds.other.is_none());
    let last = view.markers_between(Some(left), right).iter().rfind(ends_earlier_text).map_or(left, |it| it.slot);
    leaning_after(view, Some(last), LINE)
}

/// The origins of whole lines between two characters, if they belong before some moved text that opens there.
pub(super) fn before_moved_lines(view: View, [left, right]: [Slot; 2]) -> Option<Origins> {
    let markers = view.markers_between(Some(left), Some(right));
    let (passed, rest) = markers.split_at(outside(view, &markers, Grain::Line));
    let opens_later_text = rest.iter().any(|it| it.bounds.is_some_and(|bounds| bounds.opens && bounds.other.is_none()));
    opens_later_text.then(|| leaning_after(view, Some(passed.last().map_or(left, |it| it.slot)), LINE))
}

/// Whether a slot is text that shows and was typed on its own.
fn is_key(view: View, slot: Slot) -> bool {
    view.history.written(view.history.writer(slot).into()).len() == 1
        && view.stretch_after(view.point_before(slot), NOBODY).is_some_and(|stretch| stretch.visible)
}

/// How many of a gap's markers a whole sentence or line passes, to be outside as many ranges as it can. A sentence
/// stays in the line that follows, and neither goes into the middle of another.
fn outside(view: View, markers: &[Marker], grain: Grain) -> usize {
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
