//! Where typed text goes among hidden text. This is the origin's policy: replicas only read the slots that it chose.

use std::ops::Range;

use retract_prose::{is_letter, is_line_end};

use crate::checkout::{Form, Mark, MarkKind, OpSet, Point, Standing, Stretch, View};
use crate::local::{ChainIx, Effect, Link, Op, Slot};
use crate::words::spelling::{is_joined, is_stop, split};

/// How much of what was just typed is placed anew at the end of a line, and at any other key, and how much shown text is read on each side of it.
const MOST_TYPED: usize = 400;
const LAST_WORDS: usize = 48;
const CONTEXT: usize = 24;
/// How many hidden slots are read from each end of a gap. Beside a cut, only the words that touch the gap matter.
const MOST_HIDDEN: usize = 256;
const BESIDE_CUT: usize = 16;

/// How slots sort that were written at one place by people who had not seen each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lean {
    /// It ends the word before it, replaces the text before it, or is whole lines.
    Left,
    Free,
    /// It replaces the text after it, or starts the word there.
    Right,
}

/// Text that goes directly after a slot, or at the very start.
pub(super) struct Part {
    pub after: Option<Slot>,
    pub lean: Lean,
    pub text: String,
}

#[derive(Default)]
pub(super) struct Placed {
    /// Letters that were just typed, and now turn out to belong on the other side of hidden text.
    pub rewritten: Vec<Slot>,
    pub parts: Vec<Part>,
    /// The slots that it only typed again as they were, each with the run's earlier operation that erased it, if any did.
    pub mended: Vec<(Slot, Option<u32>)>,
}

/// One slot between the two characters that the typing stands between.
#[derive(Clone, Copy)]
struct Entry {
    slot: Slot,
    ch: char,
    /// For a marker: whether it opens moved text.
    marker: Option<bool>,
    /// The run's operations that wrote it and that cut it, as far as they are its own.
    wrote: Option<u32>,
    cut: Option<u32>,
    /// The splice in hand cuts it, or it shows and stays.
    is_cut_now: bool,
    shows: bool,
    /// Its writer erased it again, or a move has taken its place.
    is_erased: bool,
    /// The rule for slots would show it.
    is_uncut: bool,
    hider: ChainIx,
}

/// A place in it is an index into `entries`, before which text goes.
struct Gap {
    left: Option<Slot>,
    /// The first operation of the row.
    row: u32,
    /// The row has typed more than was read, and so has its place already.
    is_cut_short: bool,
    entries: Vec<Entry>,
    /// The places of the hidden slots that bear on where text goes.
    hidden: Vec<usize>,
    before: Vec<char>,
    after: Vec<char>,
}

/// Places all that a row has typed as if it came in one splice. `last` is the run's latest operation. The splice
/// replaces the range `cut`, and has the slots `spaces` on its two sides if it has written any.
pub(super) fn place(view: View, last: Op, cut: Range<u32>, text: &str, spaces: [Option<Slot>; 2]) -> Placed {
    let mut gap =
        Gap::around(view, last, cut, spaces, if text.contains(is_line_end) { MOST_TYPED } else { LAST_WORDS });
    let own = gap.entries.iter().filter(|it| it.shows);
    let mut typed = Vec::from_iter(own.clone().map(|it| it.ch).chain(text.chars()));
    let mut placed = Placed { rewritten: own.map(|it| it.slot).collect(), ..Placed::default() };
    let is_mend_first = gap.take_mends(&mut typed, &mut placed);
    let (places, side) = (gap.places_of(&typed), |place: usize| gap.hidden.partition_point(|&at| at < place));
    let own = Vec::from_iter((0..gap.entries.len()).filter(|&at| gap.entries[at].shows && !is_mend_first));
    let stay = own.iter().zip(&places).take_while(|(at, due)| side(**at) == side(due.0)).count();
    placed.rewritten.drain(..stay);
    let mut last_side = None;
    for (&ch, &(place, lean)) in typed.iter().zip(&places).skip(stay) {
        if last_side.replace(side(place)) != Some(side(place)) {
            let goes_on = own[..stay].last().filter(|&&last| placed.parts.is_empty() && side(last) == side(place));
            let after = goes_on.copied().or(place.checked_sub(1)).map_or(gap.left, |at| Some(gap.entries[at].slot));
            let lean = if goes_on.is_some() { Lean::Free } else { lean };
            placed.parts.push(Part { after, lean, text: String::new() });
        }
        placed.parts.last_mut().expect("it has one now").text.push(ch);
    }
    placed
}

/// The slot after which whole sentences or lines arrive at an offset.
pub(super) fn arrival(view: View, last: Op, at: u32, text: &str) -> Option<Slot> {
    let sides = [view.slot_left_of(at), view.slots_from(at).next()];
    place(view, last, at..at, text, sides).parts.first().map_or(sides[0], |part| part.after)
}

impl Gap {
    fn is_in_row(&self, seq: Option<u32>) -> bool {
        seq.is_some_and(|seq| seq >= self.row)
    }

    /// The places of what the row has cut, other than its own typing.
    fn cut(&self) -> Vec<usize> {
        let is_cut = |it: &Entry| !self.is_in_row(it.wrote) && (it.is_cut_now || self.is_in_row(it.cut));
        (0..self.entries.len()).filter(|&at| is_cut(&self.entries[at])).collect()
    }

    /// Takes the letters that are only mended out of the typing and the gap. Returns whether the typing began with some.
    fn take_mends(&mut self, typed: &mut Vec<char>, placed: &mut Placed) -> bool {
        let (cut, all) = (self.cut(), [&self.before[..], typed, &self.after].concat());
        let [front, back] = self.mended(&cut, &all, self.before.len()..self.before.len() + typed.len());
        let mended = cut[..front].iter().chain(&cut[cut.len() - back..]).map(|&at| self.entries[at]);
        placed.mended.extend(mended.map(|it| (it.slot, it.cut.filter(|_| !it.is_cut_now))));
        if back > 0 {
            self.entries.truncate(cut[cut.len() - back]);
            self.after.splice(..0, typed.drain(typed.len() - back..));
        }
        if front > 0 {
            self.left = self.entries.drain(..=cut[front - 1]).next_back().map(|it| it.slot);
            self.before.extend(typed.drain(..front));
        }
        let bears = |it: &Entry| !it.shows && !self.is_in_row(it.wrote) && (!it.is_erased || is_stop(it.ch));
        self.hidden = Vec::from_iter((0..self.entries.len()).filter(|&at| bears(&self.entries[at])).chain(self.cut()));
        self.hidden.sort_unstable();
        self.hidden.dedup();
        front > 0
    }

    /// Letters that join a word stay against it. Whole lines go between lines, and the rest in the sentence.
    fn places_of(&self, typed: &[char]) -> Vec<(usize, Lean)> {
        let Some(&first) = typed.first() else { return Vec::new() };
        let (all, cut) = ([&self.before[..], typed, &self.after].concat(), self.cut());
        let range = self.before.len()..self.before.len() + typed.len();
        let parts = |&at: &usize| !is_joined(&all[..at], &all[at..]);
        let [head, tail] = [(range.start..).find(parts), (0..=range.end).rfind(parts)].map(|it| it.unwrap_or(0));
        let starts_line = self.before.last().is_none_or(|&it| is_line_end(it));
        let lines = typed.iter().rposition(|&it| starts_line && is_line_end(it)).map_or(0, |at| range.start + at + 1);
        let ((body, lean), free) =
            (self.beside_cut(&cut).unwrap_or_else(|| (self.in_sentence(first), Lean::Free)), self.free());
        let body = if self.is_cut_short { 0 } else { body.clamp(free.start, free.end) };
        let between = if lines > 0 { self.between_lines().min(body) } else { 0 };
        let ends_word = cut.first().copied().filter(|&at| !self.entries[at].ch.is_whitespace()).unwrap_or(0);
        let place_of = |at: usize| match at {
            _ if at < head => (ends_word.min(body), Lean::Left),
            _ if at >= tail => (self.entries.len(), Lean::Right),
            _ if at < lines && lean == Lean::Free => (between, Lean::Left),
            _ => (body, lean),
        };
        range.map(place_of).collect()
    }

    /// The gap of the row that a splice belongs to.
    fn around(
        view: View,
        last: Op,
        cut: Range<u32>,
        [left_space, right_space]: [Option<Slot>; 2],
        most_typed: usize,
    ) -> Self {
        let none = &OpSet::EMPTY;
        let left = left_space.or(cut.start.checked_sub(1).map(|at| view.slot_at(at).0));
        let right = right_space.or((cut.end < view.size().chars).then(|| view.slot_at(cut.end).0));
        let from = left.map_or_else(|| view.start(), |left| Some(view.point_after(left)));
        let until = right.map_or_else(|| view.end(), |right| Some(view.point_before(right)));
        let read = |from: Option<_>, forward: bool| {
            let stretches = from.into_iter().flat_map(move |from| view.stretches(from, forward, none));
            stretches.flat_map(move |stretch| entries_of(view, last, stretch, forward))
        };
        let mut has_cut = false;
        view.history
            .chain(last.chain)
            .each_effect(last.seq..last.seq + 1, |_, it| has_cut |= matches!(it, Effect::Delete(_)));
        let most = if cut.is_empty() || has_cut { MOST_HIDDEN } else { BESIDE_CUT };
        let mut entries = Vec::from_iter(read(from, true).take_while(|it| Some(it.slot) != right).take(2 * most + 1));
        if entries.len() > 2 * most {
            let ends = [cut.start, cut.end.saturating_sub(1)].into_iter().filter(|_| !cut.is_empty());
            let ends = ends.map(|at| view.slot_at(at).1).flat_map(|it| [(Some(it), false), (Some(it), true)]);
            entries.truncate(most);
            entries.extend(ends.chain([(until, false)]).flat_map(|(from, forward)| read(from, forward).take(most)));
            let order = |slot: Slot| view.order(view.point_before(slot));
            let ends = [left, right].map(|it| it.map(order));
            let mut keyed = Vec::from_iter(entries.into_iter().map(|it| (order(it.slot), it)));
            keyed.retain(|it| ends[0] < Some(it.0) && ends[1].is_none_or(|end| it.0 < end));
            keyed.sort_by_key(|it| it.0);
            keyed.dedup_by_key(|it| it.0);
            entries = keyed.into_iter().map(|it| it.1).collect();
        }
        entries.iter_mut().for_each(|it| (it.is_cut_now, it.shows) = (it.shows, false));

        // The row is the run's latest operations, as far as each has typed or cut something here.
        let is_own = |it: &Entry| !it.shows || it.wrote.is_some() && !view.history.is_soft(it.slot.into());
        let is_recent = left.is_some_and(|it| it.chain == last.chain) && left_space.is_none();
        let typed = Vec::from_iter(read(from.filter(|_| is_recent), false).take_while(is_own).take(most_typed));
        let beyond = typed.last().map_or(from, |it| Some(view.point_before(it.slot)));
        let further =
            Vec::from_iter(read(beyond.filter(|_| !typed.is_empty()), false).take_while(|it| !it.shows).take(most));
        let is_last_of = |seq: u32, slot: Slot| slot.n + 1 == view.history.chain(last.chain).chars_before(seq + 1);
        let mut seqs = Vec::from_iter(
            typed
                .iter()
                .chain(&further)
                .chain(&entries)
                .flat_map(|it| [it.wrote.filter(|&seq| is_last_of(seq, it.slot)), it.cut])
                .flatten(),
        );
        seqs.sort_unstable();
        seqs.dedup();
        let only_mends =
            |seq: u32| view.history.effects(Op { seq, ..last }).iter().any(|it| matches!(it, Effect::Keep(_)));
        let earlier = (view.history.chain(last.chain).first_seq..=last.seq).rev().take(2 * MOST_TYPED);
        let row = earlier
            .take_while(|&seq| seqs.pop_if(|it| *it == seq).is_some() || only_mends(seq))
            .last()
            .unwrap_or(u32::MAX);
        let all = typed.into_iter().chain(further).take_while(|it| !it.shows || it.wrote.is_some_and(|seq| seq >= row));
        // A space that is hidden only because it follows another counts as shown.
        let mut all = Vec::from_iter(all.take_while(|it| it.shows || it.ch != ' ' || !it.is_uncut));
        let (own, row_is_long) = (
            all.iter().filter(|it| it.shows).count() as u32,
            all.get(most_typed - 1).is_some_and(|it| it.wrote.is_some_and(|seq| seq >= row)),
        );
        let left = all
            .last()
            .map_or(left, |first| view.stretch_before(view.point_before(first.slot), none).map(|it| it.slots.last()));
        all.reverse();
        all.extend(entries);
        if all.iter().any(|it| it.marker.is_some()) {
            for marker in
                view.markers_between(left, right).iter().filter(|it| matches!(it.role, Some((Link::Opens, _))))
            {
                all.iter_mut().filter(|it| it.slot == marker.slot).for_each(|it| it.marker = Some(true));
            }
        }
        let text = |range: Range<u32>| Vec::from_iter(view.slice(range.start as usize..range.end as usize).chars());
        let start = cut.start.saturating_sub(own);
        let (before, after) =
            (text(start.saturating_sub(CONTEXT as u32)..start), text(cut.end..cut.end + CONTEXT as u32));
        Self { left, row, is_cut_short: own > 1 && row_is_long, entries: all, hidden: Vec::new(), before, after }
    }

    /// Part of a word that is typed again as it was is no change. Says how many letters at each end of the `typed` part of
    /// the page `all` only finish the word there as the `cut` did.
    fn mended(&self, cut: &[usize], all: &[char], typed: Range<usize>) -> [usize; 2] {
        if cut.is_empty() {
            return [0; 2];
        }
        let old = cut.iter().map(|&at| self.entries[at].ch);
        let old = Vec::from_iter(self.before.iter().copied().chain(old).chain(self.after.iter().copied()));
        let parts = |text: &[char], at: usize| !is_joined(&text[..at], &text[at..]);
        let [was, is] =
            [&old, all].map(|text| &text[typed.start..(typed.start..).find(|&at| parts(text, at)).unwrap_or(0)]);
        let front = if was == is && (is.len() <= cut.len().min(typed.len()) || cut.len() == typed.len()) {
            is.len().min(typed.len())
        } else {
            0
        };
        let [was, is] = [&old, all].map(|text| {
            let end = text.len() - self.after.len();
            &text[(0..=end).rfind(|&at| parts(text, at)).unwrap_or(0)..end]
        });
        [front, if was == is && front + is.len() <= cut.len().min(typed.len()) { is.len() } else { 0 }]
    }

    /// Whether a value shows before it in its line, or in its sentence.
    fn is_begun(&self, line: bool) -> bool {
        let is_end = |c: char| if line { is_line_end(c) } else { is_stop(c) };
        let words = Vec::from_iter(split(&self.before));
        let words = words.into_iter().rev().take_while(|it| it.len() > 1 || !is_end(self.before[it.start]));
        words.flat_map(|it| &self.before[it]).any(|&c| is_letter(c))
    }

    /// The places that are not inside a hidden spelling of the word on either side.
    fn free(&self) -> Range<usize> {
        let hidden = Vec::from_iter(self.hidden.iter().map(|&at| self.entries[at].ch));
        let (left, right) = ([&self.before[..], &hidden].concat(), [&hidden, &self.after[..]].concat());
        let joins = |text: &[char], at: usize| is_joined(&text[..at], &text[at..]);
        let head = (0..hidden.len()).take_while(|at| joins(&left, self.before.len() + at)).count();
        let tail = (1..=hidden.len()).rev().take_while(|&at| joins(&right, at)).count();
        let start = head.checked_sub(1).map_or(0, |last| self.hidden[last] + 1);
        let end = self.hidden.get(hidden.len() - tail).copied().unwrap_or(self.entries.len());
        if start <= end { start..end } else { 0..self.entries.len() }
    }

    /// A marker ends a sentence, and a line if it is beside the end of one.
    fn ends(&self, at: usize, line: bool) -> bool {
        let is_digit = |at: usize| self.entries.get(at).is_some_and(|it| it.ch.is_ascii_digit());
        let before = || {
            self.entries[..at].iter().rfind(|it| it.marker.is_none()).map(|it| it.ch).or(self.before.last().copied())
        };
        match self.entries[at] {
            Entry { marker: Some(_), .. } => !line || before().is_none_or(is_line_end),
            Entry { ch, .. } if line => is_line_end(ch),
            Entry { ch, .. } => is_stop(ch) && !(ch == '.' && is_digit(at.wrapping_sub(1)) && is_digit(at + 1)),
        }
    }

    fn opens(&self, at: usize) -> bool {
        self.entries[at].marker == Some(true)
    }

    /// A replacement goes before what it cut, so that words which are stranded in it later stand before the original,
    /// and so between sentences. If the cut has a stop or ends in a space, it goes after.
    fn beside_cut(&self, cut: &[usize]) -> Option<(usize, Lean)> {
        let (&first, &last) = (cut.first()?, cut.last()?);
        let is_after = cut.iter().any(|&at| self.ends(at, false)) || self.entries[last].ch == ' ';
        let place = if is_after { (last + 1, Lean::Left) } else { (first, Lean::Right) };
        cut.iter().any(|&at| is_letter(self.entries[at].ch)).then_some(place)
    }

    /// The place between hidden lines that is outside any moved text.
    fn between_lines(&self) -> usize {
        self.hidden.iter().rfind(|&&at| self.ends(at, true) && !self.opens(at)).map_or(0, |at| at + 1)
    }

    /// Text stays in the line and the sentence that show at the caret. Within those it goes after all hidden text if
    /// it is typed against what is before it, and else before.
    fn in_sentence(&self, first: char) -> usize {
        let (mut hidden, mut places) = (&self.hidden[..], 0..self.entries.len());
        let is_against = self.before.last().is_some_and(|it| !it.is_whitespace());
        // Hidden text that ends against the next word is what that word replaced, and stays with it.
        while self.after.first().is_some_and(|&it| is_letter(it)) && !is_against {
            let is_word = |at: &&usize| self.entries[**at].marker.is_none() && !self.entries[**at].ch.is_whitespace();
            let Some(hider) = hidden.last().filter(is_word).map(|&at| self.entries[at].hider) else { break };
            hidden = &hidden[..hidden.iter().rposition(|&at| self.entries[at].hider != hider).map_or(0, |at| at + 1)];
            places.end = self.hidden[hidden.len()];
        }
        for line in [true, false] {
            let is_end = |&at: &usize| self.ends(at, line);
            if let Some(index) = hidden.iter().position(is_end).filter(|_| self.is_begun(line)) {
                (places.end, hidden) = (hidden[index], &hidden[..index]);
            } else if let Some(index) =
                hidden.iter().rposition(|at| is_end(at) && !(!line && is_against && self.opens(*at)))
            {
                (places.start, hidden) = (hidden[index] + 1, &hidden[index + 1..]);
            }
        }
        match hidden.first() {
            _ if is_against && self.is_begun(false) => places.end,
            Some(&at) if places.start > 0 && !first.is_whitespace() && self.entries[at].ch == ' ' => at + 1,
            _ => places.start,
        }
    }
}

fn entries_of(view: View, last: Op, stretch: Stretch, forward: bool) -> impl Iterator<Item = Entry> {
    let (history, slots, is_marker) = (view.history, stretch.slots, stretch.form == Form::Marker);
    let acts = |mark: &Mark| mark.kind == MarkKind::Delete && view.standing(mark.op(slots.start)) == Standing::InEffect;
    let cutters = || view.marks().live(stretch.marks).filter(acts);
    let own_cut = cutters().find(|mark| mark.chain == last.chain);
    let is_erased = stretch.writer == Standing::Withdrawn && !is_marker || cutters().any(|it| it.chain == slots.chain);
    let newest = cutters().max_by(|a, b| history.by_age(&a.op(slots.start), &b.op(slots.start)));
    let (chain, hider) = (history.chain(slots.chain), newest.map_or(slots.chain, |mark| mark.chain));
    (0..slots.len()).map(move |index| {
        let n = if forward { slots.start + index } else { slots.end - 1 - index };
        Entry {
            slot: Slot { chain: slots.chain, n },
            ch: if is_marker { '\0' } else { chain.char(n) },
            marker: is_marker.then_some(false),
            wrote: (slots.chain == last.chain).then(|| chain.writer(n)),
            cut: own_cut.map(|mark| mark.op(n).seq),
            is_cut_now: false,
            shows: stretch.visible,
            is_erased,
            is_uncut: stretch.writer == Standing::InEffect && newest.is_none(),
            hider,
        }
    })
}

/// A key goes directly after the character at its left, if all that is hidden beside its word was its own run's slip.
#[inline]
fn place_key(
    view: View,
    own: ChainIx,
    (left, from, at): (Slot, Point, u32),
    is_latest: bool,
    key: char,
) -> Option<(Option<Slot>, Lean)> {
    const MOST_SLIPS: usize = 16;
    let (history, none) = (view.history, &OpSet::EMPTY);
    let is_slip = |it: &Stretch| it.slots.chain == own && view.marks().live(it.marks).any(|mark| mark.chain == own);
    let right = view
        .stretches(from, true, none)
        .enumerate()
        .find(|(count, it)| it.visible || !is_slip(it) || *count == MOST_SLIPS);
    let right = match right {
        // The typing has its place before hidden text, unless it may mend that or join the word after it.
        Some((_, stretch)) if !stretch.visible => {
            let is_cut = view.marks().live(stretch.marks).any(|mark| mark.chain == own);
            let right = view.chars_from(at, true).next();
            (is_latest && !is_cut && right.is_none_or(char::is_whitespace)).then_some(right)?
        }
        right => right.map(|it| history.char(it.1.slots.first())),
    };
    let left_char = history.char(left);
    if !is_latest {
        let lean = match [Some(left_char), Some(key), right].map(|it| it.is_some_and(is_letter)) {
            [true, true, _] => Lean::Left,
            [false, true, true] => Lean::Right,
            _ => Lean::Free,
        };
        return Some((Some(left), lean));
    }
    // Only a key that joins two words or parts them can show that the letters before it belong elsewhere.
    if !(is_letter(key) && (is_letter(left_char) || left_char == ' '))
        && !(key == ' ' && right.is_none_or(char::is_whitespace))
    {
        for stretch in view.stretches(from, false, none).take(MOST_SLIPS) {
            let has_blank = || stretch.slots.each().rev().take(CONTEXT).any(|slot| history.char(slot).is_whitespace());
            match stretch.visible {
                true if stretch.slots.chain != own || has_blank() => break,
                false if !is_slip(&stretch) => return None,
                _ => {}
            }
        }
    }
    Some((Some(left), Lean::Free))
}

/// Where the commonest splices go, without reading their gap. `None` for any other.
#[inline]
pub(super) fn place_plainly(view: View, last: Op, cut: Range<u32>, text: &str) -> Option<(Option<Slot>, Lean)> {
    let (history, none, mut chars) = (view.history, &OpSet::EMPTY, text.chars());
    let (first, end) = (chars.next()?, chars.next_back());
    let left = cut.start.checked_sub(1).map(|at| view.slot_at(at));
    let (left_char, next) =
        (|| left.map(|it| history.char(it.0)), history.chain(last.chain).chars_before(last.seq + 1));
    let is_latest = left.is_some_and(|(slot, _)| slot.chain == last.chain && slot.n + 1 == next);
    if cut.is_empty() {
        let (left, point) = left.filter(|_| end.is_none() && !is_line_end(first))?;
        return place_key(view, last.chain, (left, Point { n: point.n + 1, ..point }, cut.start), is_latest, first);
    }
    // Whole words without a stop are replaced by others, and the run has cut nothing before them just now.
    let [(old, start), (old_end, _)] = [cut.start, cut.end - 1].map(|at| view.slot_at(at));
    let mut right = view.chars_from(cut.end, true);
    let ends_word = match right.next() {
        Some('.' | ',') => right.next().is_none_or(char::is_whitespace),
        Some(' ') => true,
        next => next.is_none_or(is_line_end),
    };
    let before = view.stretch_before(start, none);
    let goes_on = before
        .is_some_and(|it| view.marks().of_kind(it.marks, it.slots.end - 1, MarkKind::Delete).any(|op| op == last));
    let are_words =
        [history.char(old), history.char(old_end), first, end.unwrap_or(first)].iter().all(char::is_ascii_alphanumeric);
    (are_words && left_char().is_none_or(char::is_whitespace) && ends_word && !goes_on && !is_latest)
        .then(|| (before.map(|it| it.slots.last()), Lean::Right))
}
