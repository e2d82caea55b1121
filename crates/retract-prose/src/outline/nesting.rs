//! Whether a number begins a clause, and inside which, judged by the lists that are open where it stands.

use rustc_hash::FxHashMap;

use super::levels::BARE;
use super::line::{Line, WRAP_WIDTH};
use super::marker::{Marker, Style};
use super::numerals::{Counting, places};
use super::sequence::Reading;
use crate::sentences;

/// Deeper clauses become siblings, which bounds the work for each line and the length of a name.
const DEEPEST: usize = 24;
/// How many numbers a list may skip without other evidence, as when clauses were struck out.
pub(super) const LONGEST_GAP: u32 = 3;

/// The numbers of the clauses so far, each with the index of its parent. Each leads to the clauses that have it.
pub(super) type Taken<'a> = FxHashMap<(Option<usize>, Style<'a>, u32), Vec<usize>>;

/// A clause that encloses the present line.
pub(super) struct Open<'a, 'b> {
    pub clause: usize,
    pub line: &'b Line<'a>,
    /// None for a heading without a number.
    pub reading: Option<Reading<'a>>,
    /// It is cited after its parent, as in `14.2(a)`.
    pub item: bool,
}

impl Open<'_, '_> {
    pub fn goes_on(&self) -> bool {
        self.reading.is_some_and(|reading| reading.goes_on)
    }

    pub fn marker(&self) -> Option<&Marker<'_>> {
        self.line.marker.as_deref().filter(|_| self.reading.is_some())
    }

    pub fn is_division(&self) -> bool {
        self.marker().is_some_and(Marker::is_division)
    }
}

/// A line that starts with a number.
pub(super) struct Candidate<'a, 'b> {
    pub line: &'b Line<'a>,
    pub marker: &'b Marker<'a>,
    pub readings: &'b [Reading<'a>],
    pub above: Option<&'b Line<'a>>,
    pub open: &'b [Open<'a, 'b>],
    pub taken: &'b Taken<'a>,
}

impl<'a> Candidate<'a, '_> {
    /// How its number counts and how many of the open clauses enclose it, if it begins a clause.
    pub fn place(&self) -> Option<(Reading<'a>, usize)> {
        let (reading, depth) = self.as_next().or_else(|| self.as_other())?;
        // Behind a bracket or a note, only its place in a sequence shows that a number is a clause's.
        let is_expected = || reading.goes_on || self.as_next().is_some();
        (!self.line.veiled || is_expected() && !reading.rivalled).then_some(())?;
        Some((reading, depth.min(DEEPEST)))
    }

    /// The line above, if this one may be the same paragraph.
    fn joined(&self) -> Option<&Line<'a>> {
        self.above.filter(|_| !self.line.apart)
    }

    /// It begins a paragraph, or may in a text without blank lines. `Mr.` and `;` end no sentence.
    fn follows_sentence(&self) -> bool {
        self.joined().is_none_or(|above| {
            let tail = &above.text[above.text.ceil_char_boundary(above.text.len().saturating_sub(WRAP_WIDTH))..];
            let trial = Vec::from_iter(tail.chars().chain(" It".chars()));
            !tail.ends_with(';') && sentences(&trial).last().is_some_and(|last| last.len() <= " It".len())
        })
    }

    fn mid_sentence(&self) -> bool {
        self.joined().is_some_and(Line::runs_on)
    }

    /// Nothing but its number marks it as a clause: "1.5 times the fee", "30 Business Days".
    fn may_be_quantity(&self) -> bool {
        let rest = self.marker.rest.trim_start_matches(['*', '_', '\\']);
        let lower = rest.trim_start().starts_with(|c: char| c.is_lowercase() || c == '%');
        self.line.heading.is_none() && self.marker.is_unmarked() && (lower || !self.marker.label.contains('.'))
    }

    /// Whether it is no member of the list at this depth. It is set like those of an outer one and not like these, or
    /// further in while the list goes on at its own indent.
    fn is_set_apart(&self, depth: usize, reading: &Reading) -> bool {
        let setting = |line: &Line| (line.heading, line.indent);
        let (own, inner) = (self.line, self.open[depth].line);
        let is_further_out = own.indent + 1 < inner.indent || own.heading.is_some() && own.heading != inner.heading;
        let is_its = |outer: &Open| {
            outer.reading.is_some_and(|it| it.style == reading.style) && setting(outer.line) == setting(own)
        };
        let is_further_in = own.indent > inner.indent + 1 && self.open[depth].reading.is_some_and(|it| it.neighboured);
        is_further_in || is_further_out && self.open[..depth].iter().any(is_its)
    }

    /// Whether the list at this depth has had a number.
    fn has_had(&self, depth: usize, reading: &Reading<'a>, place: u32) -> bool {
        self.taken.contains_key(&(self.open[..depth].last().map(|parent| parent.clause), reading.style, place))
    }

    /// Whether it is a member of the list at this depth that is only out of order, as after a move.
    fn is_displaced(&self, depth: usize, reading: &Reading<'a>) -> bool {
        let has_had = |place| self.has_had(depth, reading, place);
        let is_unique = !reading.recurs && !has_had(reading.place);
        let has_neighbour = reading.neighboured || has_had(reading.place.wrapping_sub(1)) || has_had(reading.place + 1);
        let sibling = &self.open[depth];
        let is_alike = sibling.line.indent == self.line.indent
            && sibling.line.heading == self.line.heading
            && sibling.marker().is_some_and(|it| it.is_unmarked() == self.marker.is_unmarked());
        is_unique && has_neighbour && self.line.begins_paragraph(self.above) && is_alike
    }

    /// The next number of an open list.
    fn as_next(&self) -> Option<(Reading<'a>, usize)> {
        // (i) after (h) is a letter, unless (ii) follows.
        let begins_list = self.readings.len() > 1 && self.readings[0].place == 1 && self.readings[0].goes_on;
        let mut found = Vec::new();
        for (depth, open) in self.open.iter().enumerate().filter(|_| !begins_list) {
            let follows = |own: &&Reading| {
                open.reading.is_some_and(|before| {
                    before.style == own.style && before.place + u32::from(!self.marker.inserted) == own.place
                })
            };
            let next = self.readings.iter().find(follows).filter(|reading| !self.is_set_apart(depth, reading));
            found.extend(next.map(|reading| (*reading, depth)));
        }
        // Of two lists that it continues it joins the one that looks like it, else the inner if the outer can wait.
        let likeness = |(reading, depth): &(Reading, usize)| {
            let open = &self.open[*depth];
            let inner = reading.rivalled || reading.style.counting != Counting::Digits;
            let alike =
                (open.line.heading.is_some() == self.line.heading.is_some(), open.line.indent == self.line.indent);
            (alike, if inner { *depth } else { DEEPEST - depth })
        };
        let (reading, depth) = found.into_iter().max_by_key(likeness)?;
        let quantity = self.may_be_quantity() && self.open[depth].line.is_caption() && !self.line.is_caption();
        let listed = self.above.is_some_and(|above| above.bytes == self.open[depth].line.bytes);
        let doubtful = self.mid_sentence() && !listed && (reading.rivalled || quantity) || reading.rivalled && quantity;
        // "5 Park Lane" does not follow "4. Notices".
        let marked = self.open[depth].marker().is_some_and(|sibling| !sibling.is_unmarked());
        let unlike = marked && self.may_be_quantity() && reading.style.stem.is_empty() && !reading.goes_on;
        (!doubtful && !unlike).then_some((reading, depth))
    }

    /// The first of a list, or a number out of sequence.
    fn as_other(&self) -> Option<(Reading<'a>, usize)> {
        let sibling = |own: &Reading| {
            let is_alike = |depth: usize| self.open[depth].reading.is_some_and(|it| it.style == own.style);
            (0..self.open.len()).rfind(|&depth| is_alike(depth) && !self.is_set_apart(depth, own))
        };
        let lowest = self.readings.first().filter(|reading| reading.place <= 1);
        let reading = *lowest
            .or_else(|| self.readings.iter().find(|own| own.place <= 26 && sibling(own).is_some()))
            .or(self.readings.first())?;
        let sibling = sibling(&reading);
        if let Some(depth) = self.list_begun_inline(&reading).filter(|_| sibling.is_none()) {
            return Some((reading, depth + 1));
        }
        if let Some(depth) = sibling.filter(|&depth| self.is_displaced(depth, &reading)) {
            return Some((reading, depth));
        }
        if let Some(depth) = self.list_resumed(&reading).filter(|_| sibling.is_none()) {
            return Some((reading, depth));
        }
        let before = sibling.and_then(|depth| self.open[depth].reading).filter(|_| reading.place > 1);
        let believed = self.line.heading.is_some()
            || if reading.place <= 1 { self.believes_first(&reading) } else { self.believes_stray(&reading, before) };
        let nested = |depth: &usize| {
            let outer = &self.open[*depth];
            let introduced = !outer.item && self.above.is_some_and(|above| above.text.ends_with(':'));
            let below = match (outer.line.heading, self.line.heading) {
                (Some(outer), inner) => inner.is_none_or(|inner| outer < inner),
                (None, _) => {
                    self.line.indent > outer.line.indent + 1
                        || reading.place <= 1
                            && (introduced || outer.goes_on() && reading.goes_on && !reading.has_parts)
                }
            };
            below && !self.marker.has_word() && reading.style.stem.is_empty()
        };
        believed
            .then(|| (reading, sibling.filter(|depth| !nested(depth)).unwrap_or_else(|| self.depth_of_list(&reading))))
    }

    /// The depth of a list that it goes on with, after a paragraph that has closed that: perhaps a damaged item.
    fn list_resumed(&self, reading: &Reading<'a>) -> Option<usize> {
        let depth = self.open.len();
        let has_had =
            |back: u32| reading.place.checked_sub(back).is_some_and(|place| self.has_had(depth, reading, place));
        // The first item may be the damaged one.
        let is_second = reading.place == 2 && reading.style.form == ")" && depth > 0 && self.follows_sentence();
        let is_clear = !self.mid_sentence() && !self.may_be_quantity() && !has_had(0);
        (is_clear && (has_had(1) || has_had(2) || is_second)).then_some(depth)
    }

    /// For a second item that begins a paragraph, the open clause that has the first on its own line: `1. Fees. (a)`.
    fn list_begun_inline(&self, reading: &Reading) -> Option<usize> {
        let first = match reading.style.counting {
            _ if reading.place != 2 || !self.marker.is_bracketed() || self.joined().is_some() => return None,
            Counting::Digits => " (1) ",
            Counting::Letters => " (a) ",
            Counting::Capitals => " (A) ",
            Counting::Roman => " (i) ",
            Counting::CapitalRoman => " (I) ",
            Counting::Ideographs | Counting::Alphabet(_) => return None,
        };
        let begins = |marker: &Marker| marker.rest[..marker.rest.floor_char_boundary(WRAP_WIDTH)].contains(first);
        self.open.iter().rposition(|open| open.marker().is_some_and(begins))
    }

    fn believes_first(&self, reading: &Reading) -> bool {
        let parent = self.parent_by_number(reading).is_some();
        if self.may_be_quantity() {
            let introduced = self.above.is_some_and(|above| above.text.ends_with(':'));
            return parent && introduced || !reading.rivalled && (reading.goes_on || parent && !self.mid_sentence());
        }
        let set_off = |above: &Line| {
            above.is_long()
                || above.is_caption()
                || above.marker.is_some() && above.is_stopped()
                || self.line.indent > above.indent
                || self.follows_sentence()
        };
        reading.goes_on || parent || self.line.is_caption() && !self.mid_sentence() || self.joined().is_none_or(set_off)
    }

    fn believes_stray(&self, reading: &Reading, before: Option<Reading>) -> bool {
        if self.mid_sentence() || self.marker.label.len() == 4 && reading.place > 1000 && !reading.goes_on {
            return false;
        }
        if before.is_none() && self.cites_earlier(reading) {
            return false;
        }
        let near =
            before.is_some_and(|before| (before.place..=before.place + 1 + LONGEST_GAP).contains(&reading.place));
        if self.may_be_quantity() {
            return reading.goes_on && (near || self.parent_by_number(reading).is_some());
        }
        let awaited = before.is_some_and(|before| before.awaits && before.place != reading.place);
        let numbers_clause =
            self.marker.has_word() || reading.style.counting == Counting::Digits && reading.style.form != ")";
        let stands_out = self.joined().is_none_or(|above| {
            above.is_long() || above.marker.is_some() || self.line.is_caption() || self.follows_sentence()
        });
        let in_order = !awaited && !reading.rivalled;
        // In an excerpt, a list may have only the item that matters.
        let introduces =
            self.marker.is_bracketed() && self.line.apart && self.line.text.ends_with(':') && before.is_none();
        in_order && (reading.goes_on || near || introduces)
            || stands_out && numbers_clause && (in_order || self.line.is_caption())
    }

    /// Whether it begins a sentence with `Section 2`, where an open list without that word has had its `2`.
    fn cites_earlier(&self, reading: &Reading) -> bool {
        let has_had_it = |(depth, open): (usize, &Open<'a, '_>)| {
            open.marker().is_some_and(|marker| !marker.has_word())
                && open.reading.is_some_and(|own| {
                    (own.style.counting, own.style.stem) == (reading.style.counting, reading.style.stem)
                        && self.has_had(depth, &own, reading.place)
                })
        };
        let is_sentence = !self.marker.is_division() && !self.line.is_caption() && !reading.goes_on;
        self.marker.has_word() && is_sentence && self.open.iter().enumerate().any(has_had_it)
    }

    /// The open clause whose number this one extends, as `3.1` does `ARTICLE III`.
    fn parent_by_number(&self, reading: &Reading) -> Option<usize> {
        let stem = reading.style.stem;
        let extended = |open: &Open| {
            let Some((marker, own)) = open.marker().zip(open.reading).filter(|_| !stem.is_empty()) else {
                return false;
            };
            let by_label = stem.strip_prefix(marker.label).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'));
            let first = stem.split('.').next().unwrap_or(stem);
            let by_place = own.style.stem.is_empty()
                && !open.item
                && places(first).first() == Some(&(Counting::Digits, own.place));
            by_label && (!open.item || own.style.form == ".") || by_place && marker.has_word()
        };
        self.open.iter().rposition(extended)
    }

    /// How many of the open clauses enclose a list that begins here.
    fn depth_of_list(&self, reading: &Reading) -> usize {
        // `13.` begins no list inside `12.3`. It is a sibling of the `12.` that is missing.
        let is_clause = (reading.place > 1 || reading.has_parts)
            && reading.style.counting == Counting::Digits
            && reading.style.form != ")";
        let is_part = |open: &Open| {
            open.reading
                .is_some_and(|it| !it.style.stem.is_empty() || it.style.counting == Counting::Letters && !it.goes_on)
                && self.line.indent <= open.line.indent + 1
        };
        let first_part = self.open.iter().position(is_part).filter(|_| is_clause && reading.style.stem.is_empty());
        let outer = &self.open[..first_part.unwrap_or(self.open.len())];
        let parent =
            self.parent_by_number(reading).or_else(|| outer.iter().rposition(|open| self.is_inside(reading, open)));
        parent.map_or(0, |depth| depth + 1)
    }

    fn is_inside(&self, reading: &Reading, open: &Open) -> bool {
        let by_level = open.line.heading.zip(self.line.heading).map(|(outer, inner)| outer < inner);
        let (Some(outer), Some(own)) = (open.marker(), open.reading) else {
            return by_level.unwrap_or(!self.marker.is_division() || open.line.heading == Some(1));
        };
        if self.marker.has_word() && reading.style.stem.is_empty() || self.marker.is_division() {
            let other_list = outer.rank == self.marker.rank && own.style.form == reading.style.form;
            return outer.has_word()
                && (outer.rank < self.marker.rank
                    || other_list
                    || own.goes_on && outer.rank > self.marker.rank && !reading.goes_on && outer.is_division());
        }
        if !reading.style.stem.is_empty() {
            // Its parent is missing or misnumbered. It stays where it stands if the list there goes on.
            let lettered = !open.item && own.style.counting != Counting::Digits;
            return outer.is_division() || lettered || own.goes_on && own.style.stem.is_empty() && !reading.goes_on;
        }
        let numbers_clause = reading.style.form == "." && reading.style.counting == Counting::Digits;
        // Recitals and lists of parties end where clause 1 begins.
        let preamble =
            numbers_clause && outer.rank == BARE && !self.open.iter().any(|open| open.marker().is_some() && !open.item);
        let ended = preamble && !own.goes_on && self.line.indent <= open.line.indent;
        outer.is_division() || by_level.unwrap_or(!ended && (self.line.heading.is_none() || outer.has_word()))
    }
}
