//! The run's words that someone cut and pasted as too little, or too changed, to be a move, or pasted over themselves. They
//! are the paster's now, and outlast the revert.

use std::ops::Range;

use retract_prose::values;
use rustc_hash::FxHashSet;

use super::check::Mark;
use super::kept::Entry;
use super::meter::affords;
use super::scene::Scene;
use crate::checkout::{OpSet, Standing};
use crate::local::{Effect, Op, Slot, Slots};
use crate::{KeptKind, Why};

/// A paste is looked for this many operations before and after a cut. A key takes up to four.
const REACH: u32 = 200;
/// A longer cut or paste has enough words to be found as a copy.
const LONGEST: u32 = 2_000;

/// The text of a cut or a paste.
struct Clip {
    slots: Vec<Slot>,
    chars: Vec<char>,
}

impl Clip {
    fn of(scene: &Scene, all: &[Slots]) -> Option<Self> {
        let len: u32 = all.iter().map(|slots| slots.len()).sum();
        if !(2..=LONGEST).contains(&len) || !affords(4 * len as usize) {
            return None;
        }
        let slots: Vec<Slot> = all.iter().flat_map(|slots| slots.each()).collect();
        Some(Self { chars: slots.iter().map(|&slot| scene.view.history.char(slot)).collect(), slots })
    }

    /// The spellings of the values that pass a test.
    fn words(&self, passes: impl Fn(&Range<usize>) -> bool) -> FxHashSet<&[char]> {
        values(&self.chars).filter(passes).map(|value| &self.chars[value]).collect()
    }
}

impl Scene<'_> {
    /// Where the words of an entry that says they are removed have been pasted.
    pub fn pasted(&self, entry: &Entry) -> Option<Mark> {
        if !self.taken || entry.kind != KeptKind::AlreadyRemoved {
            return None;
        }
        let (history, own) = (self.view.history, OpSet::of_slots(entry.slots.iter().copied()));
        let mut cuts = entry.by.clone();
        cuts.retain(|&op| history.chain(op.chain).edits_text);
        cuts.sort_by(|a, b| history.by_age(a, b));
        cuts.dedup();
        cuts.into_iter().find_map(|cut| self.paste_of(cut, &own))
    }

    /// The nearest edit of a cut's run that wrote mostly the same words, if it still shows some of the `own` ones.
    fn paste_of(&self, cut: Op, own: &OpSet) -> Option<Mark> {
        let (view, history, mut deleted) = (self.view, self.view.history, Vec::new());
        history.chain(cut.chain).each_effect(cut.seq..cut.seq + 1, |_, effect| {
            if let Effect::Delete(slots) = effect {
                deleted.push(slots);
            }
        });
        let clip = Clip::of(self, &deleted).filter(|_| affords(2 * REACH as usize))?;
        let (all, own) =
            (clip.words(|_| true), clip.words(|it| clip.slots[it.clone()].iter().any(|&slot| own.wrote(slot))));
        let near = history.run_of(cut.chain).chains.iter().flat_map(|&chain| {
            let held = history.chain(chain).numbers::<true>();
            (held.start.max(cut.seq.saturating_sub(REACH))..held.end.min(cut.seq + REACH))
                .map(move |seq| Op { chain, seq })
        });
        let mut near: Vec<Op> = near.filter(|&op| history.written(op.into()).len() > 1).collect();
        near.retain(|&op| view.standing(op) == Standing::InEffect && !self.scope.owns(op));
        near.sort_by(|a, b| a.seq.abs_diff(cut.seq).cmp(&b.seq.abs_diff(cut.seq)).then_with(|| history.by_age(a, b)));
        near.into_iter().find_map(|op| {
            let paste = Clip::of(self, &[history.written(op.into())])?;
            let words = paste.words(|_| true);
            let shows = |at: usize| view.fragment(view.point_before(paste.slots[at]).at).visible();
            let is_own = |value: &Range<usize>| own.contains(&paste.chars[value.clone()]) && value.clone().all(shows);
            let is_alike = 2 * all.intersection(&words).count() > all.len().max(words.len());
            let found = values(&paste.chars).filter(|it| is_alike && is_own(it)).reduce(|a, b| a.start..b.end)?;
            let start = view.offset_of(view.point_before(paste.slots[found.start]));
            let end = view.offset_of(view.point_after(paste.slots[found.end - 1]));
            Some(Mark::new(Why::Copied, (start, end.max(start) - start), vec![op]))
        })
    }
}
