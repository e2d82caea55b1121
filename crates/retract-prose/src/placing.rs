//! Where typed text goes among the hidden text at its caret, so that each is in its own sentence when the other returns.
//!
//! A *row* is the letters that a run has just typed before the caret. It is placed as if it came in one splice. The first
//! letter cannot tell `un` before `liable` from `at most` before `60`, so a later key may write some of them again.

use std::ops::Range;

use crate::{Grain, grain_at, is_letter, is_line_end};

/// So many characters on each side of a gap are enough to tell what ends and starts there.
pub const CONTEXT: [usize; 2] = [40, 12];

/// The time of the splice in hand.
pub const NOW: u32 = u32::MAX;
/// A cut is followed past so many older ones inside it.
const MOST_NESTED: usize = 32;

/// How many letters of a row are read with some new text: its last words, or at the end of a line all of that.
pub fn most_typed(text: &str) -> usize {
    if text.contains(is_line_end) { 1_000 } else { 32 }
}

/// Whether a replacement between these two characters is of whole words, and so begins a row of its own.
pub fn begins_row([left, right]: [Option<char>; 2]) -> bool {
    left.is_none_or(char::is_whitespace) && !right.is_some_and(is_letter)
}

/// What a slot between the two sides of a gap is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A letter of the row: the `n`th slot of its run, and whether it was written with [`Lean::Passed`].
    Typed { n: u32, has_passed: bool },
    /// The run has cut it at some Lamport `time`, when it had written `n` slots, and has typed nothing elsewhere since. It `is_slip`
    /// if the row had typed it.
    Cut { n: u32, time: u32, is_slip: bool },
    /// A revert or an undo could show it. Slots that were cut at one go have one number, and those that nobody cut have 0.
    Hidden { go: u32, time: u32 },
    /// Its own writer has erased it.
    Erased,
    /// It has no bearing on where text goes.
    Slip,
    /// Where moved lines, or sentences, open, close or arrive.
    Marker { opens: bool, by_lines: bool },
}

/// How slots sort that were written at one place by people who had not seen each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lean {
    /// It ends the word before it, or replaces the text there.
    Ends,
    Free,
    /// Whole lines, which are part of neither neighbour.
    Lines,
    Sentences,
    /// It begins a new line after a sentence.
    NextLine,
    /// It starts the word or the sentence after it.
    Starts,
    /// The same, and it has passed hidden text to do so. Only such a letter goes back if its word comes to stand alone.
    Passed,
    /// It replaces the text after it.
    Replaces,
}

/// The slots between the text that shows before a row and after its caret. A place is the index of the slot after it.
pub struct Gap<'a> {
    pub before: &'a [char],
    pub slots: &'a [(char, Role)],
    pub after: &'a [char],
    /// The row began before the gap, and has its place.
    pub goes_on: bool,
    /// Whether the texts on the two sides of a place are one word there.
    pub is_joined: fn(&[char], &[char]) -> bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Placed {
    /// The letters of the row that go, since they are mended or belong on the other side of hidden text.
    pub erased: Vec<usize>,
    /// The part of the cut that was only typed again as it was.
    pub mended: Vec<usize>,
    /// New text with its place, in order.
    pub parts: Vec<(usize, Lean, String)>,
}

/// Letters that join a word stay against it. Whole lines go between lines, and the rest in the sentence at the caret.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Head,
    Lines,
    Body,
    Tail,
}

impl Gap<'_> {
    /// Places the row after a splice that has `erased` its end, and adds some text.
    pub fn place(&self, erased: &str, text: &str) -> Placed {
        if self.all(|it| matches!(it, Role::Cut { .. })).next().is_none() {
            return self.mend_and_lay_out(erased, text);
        }
        let (mut slots, (cut, since)) = (self.slots.to_vec(), self.latest_cut().unwrap_or_default());
        for (at, (_, role)) in slots.iter_mut().enumerate() {
            *role = match *role {
                Role::Cut { n, is_slip: true, .. } if n != since || !cut.contains(&at) => Role::Slip,
                Role::Cut { n, time, .. } if !cut.contains(&at) => Role::Hidden { go: !n, time },
                role => role,
            };
        }
        // A cut of more than spaces begins a new row.
        let since =
            if self.slots[cut].iter().all(|it| it.0 == ' ' || !matches!(it.1, Role::Cut { .. })) { 0 } else { since };
        let older = self.all(|it| matches!(it, Role::Typed { n, .. } if n < since)).next_back();
        let start = older.map_or(0, |at| at + 1);
        let typed = slots[..start].iter().filter(|it| matches!(it.1, Role::Typed { .. })).map(|it| &it.0);
        let before = &Vec::from_iter(self.before.iter().chain(typed).copied());
        let gap = Gap { before, slots: &slots[start..], goes_on: self.goes_on && start == 0, ..*self };
        let mut placed = gap.mend_and_lay_out(erased, text);
        let places = placed.parts.iter_mut().map(|part| &mut part.0);
        places.chain(&mut placed.erased).chain(&mut placed.mended).for_each(|at| *at += start);
        placed
    }

    /// What the row replaces, and how many slots its run had written by then. That is its latest cut of other text than its
    /// own, with the keys that erased their way to that.
    fn latest_cut(&self) -> Option<(Range<usize>, u32)> {
        // One is over if someone has since cut the text on both its sides.
        let mut spans = Vec::<(u32, u32, Range<usize>)>::new();
        for (at, slot) in self.slots.iter().enumerate() {
            let Role::Hidden { go: go @ 1.., time } = slot.1 else { continue };
            match spans.iter_mut().rev().take(MOST_NESTED).find(|it| it.0 == go) {
                Some((.., span)) => span.end = at,
                None => spans.push((go, time, at..at)),
            }
        }
        let is_in_erased_word = |at: usize| {
            let is_erased = |side: &mut dyn Iterator<Item = &(char, Role)>| {
                let mut letters = side.take(MOST_NESTED).take_while(|it| is_letter(it.0));
                letters.find(|it| !matches!(it.1, Role::Cut { .. })).is_some_and(|it| it.1 == Role::Erased)
            };
            is_erased(&mut self.slots[..at].iter().rev()) && is_erased(&mut self.slots[at..].iter())
        };
        let is_over = |at: usize, time: u32| {
            time != NOW && is_in_erased_word(at) || spans.iter().any(|it| it.1 > time && it.2.contains(&at))
        };
        let cut = |at: usize| match self.slots[at].1 {
            Role::Cut { n, time, is_slip } if !is_over(at, time) => Some((n, time, at, is_slip)),
            _ => None,
        };
        let cuts = || (0..self.slots.len()).filter_map(cut);
        // A row that has erased all its words replaces those, as one splice over them would.
        let has_erased_all = self.all(|it| matches!(it, Role::Typed { .. })).next().is_none();
        let newest = cuts().max()?.0;
        let has_erased_all =
            has_erased_all && cuts().filter(|it| it.0 == newest && is_letter(self.slots[it.2].0)).nth(1).is_some();
        let (since, ..) = cuts().filter(|it| !it.3 || has_erased_all).max()?;
        let all = Vec::from_iter(cuts().filter(|it| it.0 == since));
        let steps = Vec::from_iter(all.chunk_by(|a, b| a.1 == b.1));
        let mut by_age = Vec::from_iter(0..steps.len());
        by_age.sort_by_key(|&at| steps[at][0].1);
        let [mut first, mut last] = [by_age.pop()?; 2];
        // One splice can lie around an older cut, and backspaces pass over one.
        let newest = steps[first][0].1;
        while let Some(next) = by_age.pop_if(|&mut at| {
            at == last + 1 || steps[at][0].1 == newest || (at > last || at + 1 == first) && steps[at].len() == 1
        }) {
            (first, last) = (first.min(next), last.max(next));
        }
        // The rest of its last word may have gone before a slip.
        let end = steps[last][steps[last].len() - 1].2 + 1;
        let rest = (end..self.slots.len()).take_while(|&at| cut(at).is_some() && is_letter(self.slots[at].0));
        Some((steps[first][0].2..end + rest.count(), since))
    }

    fn mend_and_lay_out(&self, erased: &str, text: &str) -> Placed {
        let typed = Vec::from_iter(self.all(|it| matches!(it, Role::Typed { .. })));
        let cut = Vec::from_iter(self.all(|it| matches!(it, Role::Cut { .. })));
        let row = Vec::from_iter(typed.iter().map(|&at| self.slots[at].0).chain(text.chars()));
        let [front, back] = self.mends(&cut, &row, typed.len());
        if front + back == 0 {
            let was = Vec::from_iter(row[..typed.len()].iter().copied().chain(erased.chars()));
            return self.lay_out(&typed, &cut, [&was, &row]);
        }
        // The mended letters show again, and the rest goes between them.
        let (rest, still_cut) = (front..row.len() - back, front..cut.len() - back);
        let start = cut[..front].last().map_or(0, |at| at + 1);
        let end = cut.get(still_cut.end).copied().unwrap_or(self.slots.len());
        let stay = typed.iter().take(rest.end).take_while(|&&at| front == 0 && at < end).count();
        let (before, after) = (&[self.before, &row[..front]].concat(), &[&row[rest.end..], self.after].concat());
        let between = Gap { before, slots: &self.slots[start..end], after, ..*self };
        let inner_cut = Vec::from_iter(cut[still_cut.clone()].iter().map(|at| at - start));
        let mut placed = between.lay_out(&typed[..stay], &inner_cut, [&row[rest]; 2]);
        placed.parts.iter_mut().for_each(|part| part.0 += start);
        placed.erased.extend(&typed[stay..]);
        Placed { mended: [&cut[..front], &cut[still_cut.end..]].concat(), ..placed }
    }

    /// The place of sentences or lines that are moved here.
    pub fn arrival(&self, text: &[char]) -> (usize, Lean) {
        let are_lines = [self.before.last(), text.last()].iter().all(|it| it.is_none_or(|&it| is_line_end(it)));
        self.due(if are_lines { Kind::Lines } else { Kind::Body }, &[], &[], text)
    }

    fn all(&self, is: impl Fn(Role) -> bool) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.slots.len()).filter(move |&at| is(self.slots[at].1))
    }

    /// How many letters at the start of a text end the word before the gap, and how many at its end start the next.
    fn joined(&self, text: &[char]) -> [usize; 2] {
        let (page, start) = ([self.before, text, self.after].concat(), self.before.len());
        let joins = |at: &usize| (self.is_joined)(&page[..start + at], &page[start + at..]);
        [(0..text.len()).take_while(joins).count(), (1..=text.len()).rev().take_while(joins).count()]
    }

    /// Part of a word that is typed again as it was is no change. Gives how many letters that is at each end of the row.
    fn mends(&self, cut: &[usize], row: &[char], typed: usize) -> [usize; 2] {
        if cut.is_empty() || row.len() == typed {
            return [0; 2];
        }
        let old = Vec::from_iter(cut.iter().map(|&at| self.slots[at].0));
        let ([old_head, old_tail], [head, tail]) = (self.joined(&old), self.joined(row));
        let front = if !self.goes_on && head > typed && old[..old_head] == row[..head] { head } else { 0 };
        let is_back =
            old[old.len() - old_tail..] == row[row.len() - tail..] && front + tail <= old.len().min(row.len());
        let has_left = self.slots[cut[cut.len() - 1]..].iter().any(|it| matches!(it, (' ', Role::Typed { .. })));
        [front, if is_back && !has_left { tail } else { 0 }]
    }

    fn kinds(&self, row: &[char]) -> impl Fn(usize) -> Kind {
        let ([head, tail], len, is_first) = (self.joined(row), row.len(), !self.goes_on);
        let starts_line = self.before.last().is_none_or(|&it| is_line_end(it));
        let lines = row.iter().rposition(|&it| starts_line && is_line_end(it)).map_or(0, |at| at + 1);
        move |at| match at {
            _ if at < head && is_first => Kind::Head,
            _ if at < lines && is_first => Kind::Lines,
            _ if at < len - tail => Kind::Body,
            _ => Kind::Tail,
        }
    }

    /// A letter that is there already moves only if this key has changed its kind.
    fn lay_out(&self, typed: &[usize], cut: &[usize], [was, row]: [&[char]; 2]) -> Placed {
        let (was, is, mut placed) = (self.kinds(was), self.kinds(row), Placed::default());
        // The kind of the letter before, and the place after it.
        let mut last = self.goes_on.then(|| (is(0), 0));
        for (index, &letter) in row.iter().enumerate() {
            let kind = is(index);
            let old = typed.get(index).copied().filter(|_| placed.parts.is_empty());
            let is_home = |at: usize| {
                was(index) == Kind::Tail
                    && kind != Kind::Lines
                    && matches!(self.slots[at].1, Role::Typed { has_passed: false, .. })
            };
            if let Some(at) = old.filter(|&at| was(index) == kind || is_home(at)) {
                last = Some((kind, at + 1));
                continue;
            }
            let due = last.is_none_or(|it| it.0 != kind).then(|| self.due(kind, cut, &row[..index], &row[index..]));
            // A word that a slip had drawn over hidden text goes back to where it was first typed.
            let is_copy = |pair: &[(char, Role)]| pair.iter().zip(&row[index..]).all(|(it, &c)| *it == (c, Role::Slip));
            let copy = old.filter(|_| kind == Kind::Body).and_then(|at| self.slots[..at].windows(2).position(is_copy));
            let due = due.map(|due| (copy.unwrap_or(due.0), due.1));
            let due = due.filter(|due| last.is_none_or(|it| it.1 < due.0 && self.are_apart(it.1, due.0)));
            let place = due.map_or_else(|| last.map_or(0, |it| it.1), |it| it.0);
            if let Some(at) = old.filter(|&at| !self.are_apart(at, place)) {
                last = Some((kind, at + 1));
                continue;
            }
            if due.is_some() || placed.parts.is_empty() {
                placed.parts.push((place, due.map_or(Lean::Free, |it| it.1), String::new()));
            }
            placed.erased.extend(typed.get(index));
            placed.parts.last_mut().expect("it has one by now").2.push(letter);
            last = Some((kind, place));
        }
        placed
    }

    fn are_apart(&self, one: usize, other: usize) -> bool {
        let bears = |it: &(char, Role)| matches!(it.1, Role::Cut { .. } | Role::Hidden { .. } | Role::Marker { .. });
        self.slots[one.min(other)..one.max(other)].iter().any(bears)
    }

    /// The place of the first letter of a kind, which starts the `rest` of the row.
    fn due(&self, kind: Kind, cut: &[usize], done: &[char], rest: &[char]) -> (usize, Lean) {
        let beside_cut = || self.beside_cut(cut);
        let in_sentence = || self.in_sentence(*done.first().unwrap_or(&rest[0]));
        match kind {
            Kind::Head if cut.is_empty() && !self.after.first().is_some_and(|&it| is_letter(it)) => (0, Lean::Ends),
            Kind::Head => {
                (cut.first().filter(|&&at| !self.slots[at].0.is_whitespace()).map_or(0, |&at| at), Lean::Replaces)
            }
            Kind::Lines => beside_cut()
                .filter(|it| it.1 == Lean::Replaces || cut.iter().any(|&at| self.ends(at, false)))
                .unwrap_or_else(|| (self.between(true).min(in_sentence()), Lean::Lines)),
            Kind::Body => beside_cut().unwrap_or_else(|| {
                let place = in_sentence();
                match self.lean(place, rest) {
                    // A marker opens after what can never show again, so text that is to sort after it must too.
                    Lean::Starts => {
                        let is_gone = |it: &&(char, Role)| it.1 == Role::Slip || it.1 == Role::Erased && !is_stop(it.0);
                        (place + self.slots[place..].iter().take_while(is_gone).count(), Lean::Starts)
                    }
                    lean => (place, lean),
                }
            }),
            Kind::Tail => {
                let (home, end) = (beside_cut().map_or_else(in_sentence, |it| it.0), self.slots.len());
                (
                    end,
                    if self.are_apart(if done.is_empty() { home } else { 0 }, end) {
                        Lean::Passed
                    } else {
                        Lean::Starts
                    },
                )
            }
        }
    }

    /// How a text stands to the sentences and lines around a place, as if the hidden text before that showed.
    fn lean(&self, place: usize, text: &[char]) -> Lean {
        let shows = |it: &&(char, Role)| matches!(it.1, Role::Typed { .. } | Role::Cut { .. } | Role::Hidden { .. });
        let earlier = self.slots[..place].iter().rev().filter(shows).map(|it| it.0);
        let mut before = Vec::from_iter(earlier.chain(self.before.iter().rev().copied()).take(CONTEXT[0]));
        before.reverse();
        // The end of a sentence is judged as if a new one followed, since a first key says little.
        let ends_sentence = |text: &[char]| grain_at(text, &[' ', 'A']) > Grain::Word;
        match grain_at(&before, &['A']) {
            Grain::Word if is_line_end(text[0]) && ends_sentence(&before) => Lean::NextLine,
            Grain::Word if text[0].is_whitespace() && ends_sentence(&before) => Lean::Sentences,
            Grain::Word if text[0].is_whitespace() || before.last().is_some_and(|it| it.is_whitespace()) => Lean::Free,
            Grain::Word => Lean::Ends,
            Grain::Line if is_line_end(text[text.len() - 1]) => Lean::Lines,
            _ if text.len() > 1 && ends_sentence(text) => Lean::Sentences,
            _ => Lean::Starts,
        }
    }

    /// Whether a slot ends a line, or a sentence. A marker does, as its move takes lines or sentences.
    fn ends(&self, at: usize, line: bool) -> bool {
        let left = || self.slots[..at].last().map(|it| &it.0).or(self.before.last());
        let right = || self.slots.get(at + 1).map(|it| &it.0).or(self.after.first());
        match self.slots[at] {
            (_, Role::Marker { by_lines, .. }) => by_lines || !line,
            (letter, _) if line => is_line_end(letter),
            ('.', _) => ![left(), right()].iter().all(|it| it.is_some_and(char::is_ascii_digit)),
            (letter, _) => is_stop(letter),
        }
    }

    fn opens(&self, at: usize) -> bool {
        matches!(self.slots[at].1, Role::Marker { opens: true, .. })
    }

    /// The slots that bear on where text goes.
    fn hidden(&self, places: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        places.filter(|&at| match self.slots[at] {
            (_, Role::Typed { .. } | Role::Slip) => false,
            (letter, role) => role != Role::Erased || is_stop(letter),
        })
    }

    /// A replacement goes before what it cut, so that words which are stranded in it later stand before a sentence that
    /// returns. It goes after a cut that has a stop, that ends the word before it, or that ends with a space.
    fn beside_cut(&self, cut: &[usize]) -> Option<(usize, Lean)> {
        let (&first, &last) = (cut.first()?, cut.last()?);
        let joins = |one: Option<&char>, at: usize| one.is_some_and(|&it| is_letter(it)) && is_letter(self.slots[at].0);
        let ends_word = joins(self.before.last(), first) && !joins(self.after.first(), last);
        let is_after = ends_word || cut.iter().any(|&at| self.ends(at, false)) || self.slots[last].0 == ' ';
        let place = if is_after { (last + 1, Lean::Ends) } else { (first, Lean::Replaces) };
        cut.iter().any(|&at| is_letter(self.slots[at].0)).then_some(place)
    }

    /// The place between hidden lines, or sentences, that is outside any moved text.
    fn between(&self, lines: bool) -> usize {
        let line = self.hidden(0..self.slots.len()).take_while(|&at| lines || !self.ends(at, true));
        line.filter(|&at| self.ends(at, lines) && !self.opens(at)).last().map_or(0, |at| at + 1)
    }

    /// The place inside all markers at which a moved line or sentence starts, or ends.
    pub fn inside(&self, lines: bool, starts: bool) -> usize {
        let mut line = self.hidden(0..self.slots.len()).take_while(|&at| lines || !self.ends(at, true));
        if starts {
            return line.filter(|&at| self.ends(at, lines)).last().map_or(0, |at| at + 1);
        }
        line.find(|&at| matches!(self.slots[at].1, Role::Marker { .. })).unwrap_or(usize::MAX).min(self.between(lines))
    }

    /// Whether a value shows before the gap in its line, or in its sentence.
    fn is_begun(&self, line: bool) -> bool {
        let stands_alone = |at: usize| !(self.is_joined)(&self.before[..=at], &self.before[at + 1..]);
        let ends = |at: usize| is_line_end(self.before[at]) || !line && is_stop(self.before[at]) && stands_alone(at);
        (0..self.before.len()).rev().take_while(|&at| !ends(at)).any(|at| is_letter(self.before[at]))
    }

    /// Text stays in the line and the sentence that show at the caret. Within those it goes after all hidden text if
    /// it is typed against what is before it, and else before.
    fn in_sentence(&self, first: char) -> usize {
        let (mut places, letter) = (0..self.slots.len(), |at: usize| self.slots[at].0);
        let is_against = self.before.last().is_some_and(|it| !it.is_whitespace());
        let is_before_word = self.after.first().is_some_and(|&it| is_letter(it) || matches!(it, '$' | '€' | '£'));
        // Hidden text that ends against the next word is what that word replaced, and stays with it.
        let is_word = |&at: &usize| !matches!(self.slots[at].1, Role::Marker { .. }) && !letter(at).is_whitespace();
        while is_before_word
            && !is_against
            && let Some(last) = self.hidden(places.clone()).next_back().filter(is_word)
        {
            let go = |at: usize| if let Role::Hidden { go, .. } = self.slots[at].1 { Some(go) } else { None };
            let is_alike = |&at: &usize| go(at) == go(last);
            places.end = match go(last) {
                Some(1..) => (0..last).find(is_alike),
                _ => self
                    .hidden(0..last)
                    .rev()
                    .take_while(|at| is_alike(at) && !self.ends(*at, self.ends(last, false)))
                    .last(),
            }
            .unwrap_or(last);
            places.end += usize::from(letter(places.end) == ' ');
        }
        let is_begun = self.is_begun(false);
        for (line, is_begun) in [(true, self.is_begun(true)), (false, is_begun)] {
            let mut ends = self.hidden(places.clone()).filter(|&at| self.ends(at, line));
            if is_begun {
                places.end = ends.next().unwrap_or(places.end);
            } else if let Some(end) = ends.rfind(|&at| line || !is_against || !self.opens(at)) {
                places.start = end + 1;
            }
        }
        let [head, tail] = [self.hidden(places.clone()).next(), self.hidden(places.clone()).next_back()];
        let ends_in_space = is_before_word && tail.is_some_and(|at| letter(at) == ' ');
        match head {
            _ if is_begun && (is_against || first == ' ' || ends_in_space) => places.end,
            Some(at) if places.start > 0 && !first.is_whitespace() && letter(at) == ' ' => at + 1,
            _ => places.start,
        }
    }
}

pub fn is_stop(letter: char) -> bool {
    matches!(letter, '.' | '!' | '?' | '。' | '！' | '？') || is_line_end(letter)
}
