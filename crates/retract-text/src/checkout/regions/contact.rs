//! Tells without a read that a race has parted no words.
//!
//! Where no level bears, the rule for words only adds spaces. It adds none between two characters that one key left side by
//! side, which is so if the newest key with a mark on them or between them had seen all the others.

use smallvec::SmallVec;

use super::survey::{Strip, Surveyor};
use crate::checkout::{Cursor, Form, MarkKind, OpSet, Standing};
use crate::local::{Op, Slot, Slots};
use crate::words::spelling::{LONG_WORD, is_joined};

/// Whether two characters are of one word in some text.
fn may_join(left: char, right: char) -> bool {
    let contexts = [['1', '1'], ['1', ' '], [' ', '1']];
    left != ' ' && right != ' ' && contexts.iter().any(|&[before, after]| is_joined(&[before, left], &[right, after]))
}

impl Surveyor<'_> {
    /// For strips in a row, none of which a level has named. Their flags may be stale.
    pub(super) fn may_part(&self, strips: &[Strip]) -> bool {
        let (view, history) = (self.view, self.view.history);
        // The last character that shows, and the hidden stretches since.
        let mut gap = SmallVec::<[Strip; 8]>::new();
        let mut left_index = 0;
        for (index, strip) in strips.iter().enumerate() {
            let mut rest = strip.slots;
            while !rest.is_empty() {
                let stretch = view.stretch(strip.at, rest, &OpSet::EMPTY);
                let only = |slots: Slots| Strip { slots, ..*strip };
                let mut cutters = view.marks().live_of_kind(strip.marks, rest.start, MarkKind::Delete);
                rest.start = stretch.slots.end;
                if stretch.writer == Standing::Absent {
                    continue;
                }
                if cutters.any(|op| view.standing(op) != Standing::Absent) {
                    gap.extend((!gap.is_empty()).then(|| only(stretch.slots)));
                    continue;
                }
                let first = stretch.slots.first();
                if gap.first().is_some_and(|left| may_join(history.char(left.slots.first()), history.char(first))) {
                    gap.push(only(first.into()));
                    if self.have_raced(&gap)
                        && !self.goes_on(gap[0].slots.first(), strips[left_index..].iter(), true)
                        && !self.goes_on(first, strips[..=index].iter().rev(), false)
                    {
                        return true;
                    }
                }
                left_index = index;
                gap.clear();
                gap.push(only(stretch.slots.last().into()));
            }
        }
        false
    }

    /// Whether a letter's word goes on to one side on every page that has it: only letters lie between it and one that its
    /// writer saw, and that nobody has cut. The strips lead that way from its own.
    fn goes_on<'s>(&self, letter: Slot, strips: impl Iterator<Item = &'s Strip>, forward: bool) -> bool {
        let (view, history, writer) = (self.view, self.view.history, self.view.history.writer(letter));
        let slots = strips.flat_map(|strip| {
            let mut slots = strip.slots.each();
            std::iter::from_fn(move || Some((if forward { slots.next() } else { slots.next_back() }?, strip.marks)))
        });
        let present = slots.skip_while(|it| it.0 != letter).filter(|(slot, _)| slot.n < view.cut_char(slot.chain));
        present.take_while(|it| history.char(it.0).is_ascii_alphanumeric()).skip(1).any(|(slot, marks)| {
            view.marks().iter(marks).all(|mark| mark.op(slot.n).seq >= view.cut(mark.chain))
                && history.saw(writer, history.writer(slot))
        })
    }

    /// Whether a fragment that nobody has cut is in a plain word so long that each place has [`LONG_WORD`] on one side.
    pub(super) fn only_lengthens_word(&mut self, at: Cursor) -> bool {
        if self.in_long_words.contains(&at) {
            return true;
        }
        let (view, mut passed, mut total) = (self.view, SmallVec::<[Cursor; 8]>::new(), 0);
        // A level can bear on all of a word.
        let most = if view.history.targets.is_empty() { 2 * LONG_WORD } else { usize::MAX };
        for forward in [false, true] {
            let (mut next, mut count) = (if forward { view.next(at) } else { Some(at) }, 0);
            while let Some(strip) = next.filter(|_| count < most).map(|at| Strip::of(view, at, view.fragment(at).slots))
            {
                let mut slots = strip.slots.each();
                let chars = std::iter::from_fn(|| if forward { slots.next() } else { slots.next_back() });
                let end = chars.map(|slot| view.history.char(slot)).enumerate().find(|it| !it.1.is_ascii_graphic());
                let shows = strip.visible && strip.slots.end <= view.cut_char(strip.slots.chain);
                if end.is_some_and(|(_, blank)| strip.at == at || !shows || !blank.is_whitespace())
                    || strip.parted
                    || strip.marks != 0
                    || strip.form != Form::Text
                    || !self.named_in(strip.slots.chain).is_empty()
                {
                    return false;
                }
                count += if shows { end.map_or(strip.slots.len() as usize, |it| it.0) } else { 0 };
                passed.extend((end.is_none() && count < LONG_WORD).then_some(strip.at));
                next = end.is_none().then(|| if forward { view.next(strip.at) } else { view.prev(strip.at) }).flatten();
            }
            total += count;
        }
        self.in_long_words.extend(passed.into_iter().filter(|_| total >= 2 * LONG_WORD));
        total >= 2 * LONG_WORD
    }

    fn have_raced(&self, strips: &[Strip]) -> bool {
        let (view, history) = (self.view, self.view.history);
        // Whoever writes beside the first text has seen it.
        let is_first = |chain: &u32| history.chain(*chain).next_seq == 1 && history.chain(*chain).edits_text;
        let chains =
            strips.iter().flat_map(|it| view.marks().iter(it.marks).map(|mark| mark.chain).chain([it.slots.chain]));
        let mut chains = chains.filter(|chain| !is_first(chain));
        if chains.next().is_none_or(|one| chains.all(|other| other == one)) {
            return false;
        }
        let present = strips.iter().flat_map(|strip| self.ops_in(strip)).filter(|ops| ops.start < view.cut(ops.chain));
        let last = present.map(|ops| Op { chain: ops.chain, seq: ops.end.min(view.cut(ops.chain)) - 1 });
        let all = SmallVec::<[Op; 8]>::from_iter(last);
        all.iter()
            .max_by_key(|&&op| history.clock(op))
            .is_some_and(|&newest| !all.iter().all(|&op| history.saw(newest, op)))
    }
}
