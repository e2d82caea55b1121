//! The exceptions of rules 3 and 4 and of pastes: which words may stay although they were taken back, and which may stay
//! away although nothing in effect removes them. Where the rules can be read in two ways, both are allowed.
//!
//! A revert and an undo mirror each other. Each hides one *side* of a run's change, old or new, and shows the other.

use crate::ledger::{Act, Ledger, Set, View, WordId, has, meet, members, set_of};
use crate::story::How;
use crate::words::Gap;

/// The most words in a replacement that one changed value holds whole.
const SHORT: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Old,
    New,
}

impl Side {
    fn of(self, act: &Act) -> &[WordId] {
        if self == Self::Old { &act.gone } else { &act.new }
    }
}

/// The ledger as one peer has it now.
pub(super) struct Scene<'a> {
    pub(super) ledger: &'a Ledger,
    pub(super) known: Set,
    pub(super) live: Set,
    /// Those in effect, and those whose result somebody has since built on.
    pub(super) counting: Set,
}

impl<'a> Scene<'a> {
    pub(super) fn new(ledger: &'a Ledger, view: View) -> Self {
        let live = view.acts & !ledger.out(view);
        let mut scene = Self { ledger, known: view.acts, live, counting: live };
        // An act is built on only by later ones.
        for act in (0..ledger.acts.len()).rev().filter(|&act| has(view.acts & !live, act)) {
            let row = scene.row(act);
            let result: Vec<WordId> = members(row)
                .flat_map(|act| [&ledger.acts[act].new, &ledger.acts[act].flanks])
                .flatten()
                .copied()
                .collect();
            let builds =
                |later: &Act| meet(&later.gone, &result) || (later.is_paste() && meet(&later.surroundings(), &result));
            if members(scene.counting).any(|later| has(scene.act(later).saw, act) && builds(scene.act(later))) {
                scene.counting |= 1 << act;
            }
        }
        scene
    }

    pub(super) fn act(&self, act: usize) -> &'a Act {
        &self.ledger.acts[act]
    }

    /// The acts of its run. Those that a revert of a passage has parted from it may count as someone else's.
    fn own(&self, act: usize) -> Set {
        let passages = self.ledger.targets.iter().filter(|target| target.by_reviewer).filter_map(|target| target.acts);
        let run = self.ledger.acts_of(self.act(act).run) & self.known;
        passages.fold(run, |own, passage| own & if has(passage, act) { passage } else { !passage })
    }

    /// The acts of other runs that count, and whose authors had heard of this one.
    fn others(&self, act: usize) -> impl Iterator<Item = usize> + Clone {
        members(self.counting & !self.own(act)).filter(move |&other| has(self.act(other).saw, act))
    }

    /// All of a run's acts that could be read as one replacement with this one.
    pub(super) fn row(&self, act: usize) -> Set {
        let bridged = |a: &Act, b: &Act| {
            let between =
                |other: usize| meet(&self.act(other).gone, &a.flanks) || meet(&self.act(other).new, &a.flanks);
            members(self.known).any(|other| between(other) && self.act(other).adjoins(b))
        };
        self.ledger.linked(act, self.own(act), |a, b| a.adjoins(b) || meet(&a.flanks, &b.flanks) || bridged(a, b))
    }

    /// Those that must be read so, as the author of `by` saw them: one edit, with what was streamed on or changed in it.
    fn replacement(&self, act: usize, by: usize) -> Set {
        let by = self.act(by);
        let alike = if has(by.saw_out, act) { by.saw_out } else { by.saw & !by.saw_out };
        let streamed = |a: &Act, b: &Act| {
            b.how == How::Stream && b.gone.is_empty() && a.new.last().is_some_and(|last| b.flanks.first() == Some(last))
        };
        self.ledger.linked(act, self.own(act) & alike, |a, b| meet(&a.new, &b.gone) || streamed(a, b))
    }

    fn words(&self, acts: Set, side: Side) -> Vec<WordId> {
        members(acts).flat_map(|act| side.of(self.act(act))).copied().collect()
    }

    /// One side of some acts, without the words that the author of `by` never had before them.
    fn side_seen(&self, acts: Set, side: Side, by: usize) -> Vec<WordId> {
        let [old, new] = self.ledger.net(acts);
        let (by, own) = (self.act(by), self.own(acts.trailing_zeros() as usize));
        let struck_since = |word: WordId| {
            let removers = self.ledger.words[word].removers & by.saw & !by.saw_out & !own;
            members(removers).any(|remover| self.act(remover).saw & acts != 0)
        };
        let mut words = if side == Side::Old { old } else { new };
        words.retain(|&word| by.showed(word) || struck_since(word));
        words
    }

    /// Whether anything is left of what an act wrote. What its own author erased counts for nothing, unless a revert or
    /// an undo came between.
    fn left_words(&self, act: usize) -> bool {
        let erased = |word: &WordId| {
            let erasers = self.ledger.words[*word].removers & self.own(act) & self.live;
            members(erasers).any(|eraser| self.act(eraser).saw_out == self.act(act).saw_out && !self.left_words(eraser))
        };
        !self.act(act).new.iter().all(erased)
    }

    /// Whether somebody wrote in the place of what `by` removed from `act`.
    fn wrote_over(&self, act: usize, by: usize) -> bool {
        let there = |other: &Act| other.adjoins(self.act(by)) || meet(&other.flanks, &self.act(by).flanks);
        self.others(act).any(|other| self.left_words(other) && there(self.act(other)))
    }

    /// The acts by which others overwrote or changed a word on one side of this act's replacement. Each comes with the
    /// run's act that the word belongs to, and with that side as its author saw it.
    fn overwrites(&self, act: usize, side: Side) -> Vec<(usize, usize, Vec<WordId>)> {
        let mut found = Vec::new();
        for part in members(self.row(act)) {
            for by in self.others(act).filter(|&by| has(self.act(by).saw, part)) {
                if meet(&self.act(by).gone, side.of(self.act(part))) && self.wrote_over(act, by) {
                    let acts = self.replacement(act, by) | self.replacement(part, by);
                    found.push((by, part, self.side_seen(acts, side, by)));
                }
            }
        }
        found
    }

    /// The pastes that altered one side of a run's work in a sentence, and so supplied it there. `word` is in that sentence.
    fn suppliers(&self, act: usize, side: Side, word: WordId) -> Set {
        let theirs = self.words(self.ledger.acts_of(self.act(act).run), side);
        let supplies = |paste: &Act| {
            let sentence = paste.sentence_of(word);
            paste.gone.iter().chain(&paste.flanks).any(|each| theirs.contains(each) && sentence.contains(each))
        };
        set_of(self.others(act).filter(|&by| self.act(by).is_paste() && supplies(self.act(by))))
    }

    /// The acts that hold a word in the text, by rule 3 or as a paste.
    fn holders(&self, word: WordId) -> Set {
        let entry = &self.ledger.words[word];
        let written = entry.writer.into_iter().map(|act| (act, Side::New, Side::Old));
        let removed = members(entry.removers & self.known).map(|act| (act, Side::Old, Side::New));
        let mut holders = 0;
        for (act, side, opposite) in written.chain(removed) {
            holders |= self.suppliers(act, side, word);
            let row = self.row(act);
            let foreign = |each: &WordId| self.ledger.words[*each].writer.is_none_or(|writer| !has(row, writer));
            if self.words(row, opposite).iter().any(|each| opposite == Side::New || foreign(each)) {
                let short = self.overwrites(act, side).into_iter().filter(|(_, _, seen)| seen.len() <= SHORT);
                holders |= set_of(short.map(|(by, ..)| by).filter(|&by| self.act(by).showed(word)));
            }
        }
        holders
    }

    /// Whether its writer is in effect and none of its removers is.
    pub(super) fn plainly_shows(&self, word: WordId) -> bool {
        let word = &self.ledger.words[word];
        word.writer.is_none_or(|writer| has(self.live, writer)) && word.removers & self.live == 0
    }

    /// Nobody holds a word against a deletion that they had not heard of.
    pub(super) fn may_stay(&self, word: WordId) -> bool {
        let holders = self.holders(word);
        let excused = members(holders).fold(0, |seen, holder| seen | self.act(holder).saw);
        holders != 0 && self.ledger.words[word].removers & self.live & !excused == 0
    }

    /// The act, now flipped, that leaves a word with no place to return to.
    pub(super) fn keeps_away(&self, word: WordId) -> Option<usize> {
        let entry = &self.ledger.words[word];
        let reverted = members(entry.removers & self.known).find(|&act| self.has_no_place(word, act, Side::New));
        let was_out = |&act: &usize| members(self.counting).any(|by| has(self.act(by).saw_out, act));
        reverted.or(entry.writer.filter(was_out).filter(|&act| self.has_no_place(word, act, Side::Old)))
    }

    /// Rule 4. `shown` is the side of `act` that others had before them in place of `word`.
    fn has_no_place(&self, word: WordId, act: usize, shown: Side) -> bool {
        let spelling = &self.ledger.words[word].spelling;
        let typed_back = |by: usize| self.act(by).new.iter().any(|&new| self.ledger.words[new].spelling == *spelling);
        // Whoever deletes a value that the run changed in part deletes the rest of the old one too.
        let deleted_too = || {
            let family = self.words(self.replacement_ever(act), shown);
            self.act(act).partial && members(self.counting).any(|by| by != act && meet(&self.act(by).gone, &family))
        };
        let row = self.row(act);
        let supplied = || {
            let mut there = self.words(row, shown).into_iter().chain(self.act(act).flanks.iter().copied());
            there.any(|each| self.suppliers(act, shown, each) != 0)
        };
        self.others(act).any(typed_back)
            || deleted_too()
            || supplied()
            || self.is_overwritten(word, act, shown)
            || self.lost_its_surroundings(word, act, shown)
    }

    fn replacement_ever(&self, act: usize) -> Set {
        self.ledger.linked(act, self.own(act), |a, b| meet(&a.new, &b.gone))
    }

    fn struck(&self, word: WordId, act: usize) -> bool {
        self.ledger.words[word].removers & self.counting & !self.own(act) != 0
    }

    fn is_overwritten(&self, word: WordId, act: usize, shown: Side) -> bool {
        let this = self.act(act);
        let sentence = this.sentence_of(word);
        let whole_sentence = sentence.len() > SHORT && sentence.iter().all(|each| this.gone.contains(each));
        // What a separate edit cut beside the original is no part of it. Keystrokes in a row are not separate.
        let apart = |part: usize| {
            let between = self.own(act) & ((1 << act.max(part)) - 1) & !((2 << act.min(part)) - 1);
            shown == Side::New
                && this.new.is_empty()
                && !self.act(part).gone.is_empty()
                && between != 0
                && !has(self.replacement_ever(act), part)
        };
        self.overwrites(act, shown).into_iter().filter(|(_, part, _)| !apart(*part)).any(|(_, _, seen)| {
            if seen.len() <= SHORT { !whole_sentence } else { seen.iter().all(|&each| self.struck(each, act)) }
        })
    }

    /// Whether the replacement is deleted, with the words on both sides of it or with the rest of its sentence.
    fn lost_its_surroundings(&self, word: WordId, act: usize, shown: Side) -> bool {
        let own = [Side::Old, Side::New].map(|side| self.words(self.row(act), side)).concat();
        let mut struck = [Vec::new(), Vec::new()];
        for by in self.others(act).filter(|&by| !self.act(by).showed(word)) {
            let (seen, deleter) = (self.side_seen(self.replacement(act, by), shown, by), self.act(by));
            let emptied = seen.iter().all(|&each| self.struck(each, act));
            let is_gone = |each: WordId| self.ledger.words[each].removers & self.counting != 0 || own.contains(&each);
            for part in members(self.row(act)).map(|part| self.act(part)).filter(|_| emptied) {
                let was_sentence = part.edges.iter().all(|&edge| edge > Gap::Space) && meet(&deleter.gone, &seen);
                if was_sentence && (deleter.crosses || !self.wrote_over(act, by)) {
                    return true;
                }
                for (side, mut words) in neighbours(part, deleter, &own).into_iter().enumerate() {
                    words.retain(|each| deleter.gone.contains(each));
                    let inward = matches!(
                        (part.edges[side], part.edges[1 - side]),
                        (Gap::Space, _) | (Gap::Sentence, Gap::Line)
                    );
                    if inward && words.iter().any(|&each| deleter.sentence_of(each).into_iter().all(is_gone)) {
                        return true;
                    }
                    struck[side].extend(words);
                }
            }
        }
        struck[0].iter().any(|left| struck[1].iter().any(|right| left != right))
    }
}

/// The words that may have stood just before and just after the place of `act`, on the page of a later act.
fn neighbours(act: &Act, later: &Act, own: &[WordId]) -> [Vec<WordId>; 2] {
    let position = |word: Option<WordId>| {
        word.filter(|word| !own.contains(word))?;
        later.page.iter().position(|shown| shown.word == word)
    };
    let left = act.page[..act.at.start].iter().rev().find_map(|shown| position(shown.word));
    let right = act.page[act.at.end..].iter().find_map(|shown| position(shown.word));
    let since = left.map_or(0, |left| left + 1)..right.unwrap_or(later.page.len());
    [left, right].map(|nearest| {
        let words = nearest.into_iter().chain(since.clone()).filter_map(|index| later.page[index].word);
        words.filter(|word| !own.contains(word)).collect()
    })
}
