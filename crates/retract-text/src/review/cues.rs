//! Sifts many later edits for the few that a revert could break at a distance.
//!
//! Finding an edit on the page costs a hundred times as much as reading it where its run stored it. So their text is
//! read in the order in which it was typed, and only that with a cue is looked up: one of the revert's names, a row of
//! its words, or a numeral if it changed any.

use std::hash::{Hash, Hasher};

use retract_prose::distance::Hunk;
use retract_prose::{is_letter, is_line_end};
use rustc_hash::{FxHashSet, FxHasher};

use super::scope::without;
use crate::history::History;
use crate::local::{Ops, Slot, Slots, count_step};

/// A copy has five words in a row, of which the first may follow other typing with no space. A sentence has three.
const WRITTEN_ROW: usize = 4;
const DELETED_ROW: usize = 3;
/// A name is known by its start, so that its plural is too.
const NAME_LETTERS: usize = 5;
/// Where a run forks, this much of the text before the fork is read with each branch.
const LEAD_IN: u32 = 96;

#[derive(Default)]
pub(super) struct Cues {
    /// Digests of names and of rows.
    known: FxHashSet<u64>,
    numerals: bool,
}

/// Passes over a text, and gives the digests that end at each character.
#[derive(Default)]
struct Scanner {
    words: [u64; WRITTEN_ROW],
    word: u64,
    name: (u64, usize),
}

fn mix(digest: u64, value: impl Hash) -> u64 {
    let mut hasher = FxHasher::default();
    (digest, value).hash(&mut hasher);
    hasher.finish()
}

impl Scanner {
    #[inline]
    fn push(&mut self, c: char, row: usize, mut found: impl FnMut(u64)) {
        let is_letter = is_letter(c);
        if self.name.1 > 0 && (!is_letter || self.name.1 == NAME_LETTERS) {
            found(std::mem::take(&mut self.name).0);
        }
        if c.is_uppercase() || self.name.1 > 0 {
            // A short name's plural is another name here, so its `s` is left out.
            self.name = (if c == 's' { self.name.0 } else { mix(self.name.0, c) }, self.name.1 + 1);
        }
        if is_letter {
            self.word = mix(self.word, c.to_ascii_lowercase());
        } else if self.word != 0 {
            self.words.rotate_right(1);
            self.words[0] = std::mem::take(&mut self.word);
            if self.words[row - 1] != 0 {
                found(mix(0, &self.words[..row]));
            }
        }
    }
}

/// Where the present text has each cue. It serves all the reverts of a review.
#[derive(Default)]
pub(super) struct CueIndex {
    /// Digests with their offsets, in order.
    digests: Vec<(u64, u32)>,
    numerals: Vec<u32>,
}

impl CueIndex {
    pub fn of(text: &str) -> Self {
        let (mut index, mut scanner) = (Self::default(), Scanner::default());
        for (c, at) in text.chars().chain([' ']).zip(0u32..) {
            scanner.push(c, WRITTEN_ROW, |digest| index.digests.push((digest, at - 1)));
            index.numerals.extend((c.is_numeric() || c == '(').then_some(at));
        }
        index.digests.sort_unstable();
        index
    }
}

impl Cues {
    /// The offset of each cue in a text.
    pub fn find_in(&self, CueIndex { digests, numerals }: &CueIndex) -> Vec<u32> {
        let offsets = |&digest: &u64| {
            digests[digests.partition_point(|it| it.0 < digest)..].iter().take_while(move |it| it.0 == digest)
        };
        let found = self.known.iter().flat_map(offsets).map(|it| it.1);
        found.chain(numerals.iter().copied().filter(|_| self.numerals)).collect()
    }

    pub fn of(revert: &[Hunk]) -> Self {
        let mut cues = Self::default();
        for text in revert.iter().flat_map(|hunk| [&hunk.before, &hunk.now]) {
            let is_item = !text.is_empty()
                && text.len() <= 4
                && (text.len() == 1 || text.chars().all(|c| "ivxlIVXL".contains(c)));
            cues.numerals |= is_item || text.contains(|c: char| c.is_numeric() || is_line_end(c) || c == '(');
            for row in [WRITTEN_ROW, DELETED_ROW] {
                let mut scanner = Scanner::default();
                text.chars().chain([' ']).for_each(|c| scanner.push(c, row, |digest| _ = cues.known.insert(digest)));
            }
        }
        cues
    }

    /// Adds one row of each of some sentences, which is enough to find a copy of all of it.
    pub fn with_rows<'a>(mut self, sentences: impl Iterator<Item = &'a str>) -> Self {
        for sentence in sentences {
            let (mut scanner, mut last) = (Scanner::default(), None);
            // A row is found after a name that ends with it.
            sentence.chars().chain([' ']).for_each(|c| scanner.push(c, WRITTEN_ROW, |digest| last = Some(digest)));
            self.known.extend(last);
        }
        self
    }

    /// A slot of each cue in what some edits wrote and left standing, or deleted of older text.
    pub fn find(&self, history: &History, edits: &[Ops]) -> Vec<Slot> {
        let ([written, deleted], mut found) = (net_work(history, edits), Vec::new());
        for (all, row) in [(&written, WRITTEN_ROW), (&deleted, DELETED_ROW)] {
            for spans in all.chunk_by(|a, b| a.chain == b.chain) {
                self.scan(history, lead_in(history, all, spans[0]).iter().chain(spans), row, &mut found);
            }
        }
        // The letter of an item may be all that was replaced.
        let ends_item = |slots: &&Slots| {
            let chain = history.chain(slots.chain);
            self.numerals && (slots.end == chain.next_char() || matches!(chain.char(slots.end), ')' | '.'))
        };
        found.extend(deleted.iter().filter(ends_item).map(|slots| slots.last()));
        found
    }

    fn scan<'a>(&self, history: &History, spans: impl Iterator<Item = &'a Slots>, row: usize, found: &mut Vec<Slot>) {
        let (mut scanner, mut last) = (Scanner::default(), None);
        for slots in spans {
            count_step();
            let chain = history.chain(slots.chain);
            for slot in slots.each() {
                let c = chain.char(slot.n);
                scanner.push(c, row, |digest| found.extend(last.filter(|_| self.known.contains(&digest))));
                found.extend((self.numerals && (c.is_numeric() || c == '(')).then_some(slot));
                last = Some(slot);
            }
        }
        scanner.push(' ', row, |digest| found.extend(last.filter(|_| self.known.contains(&digest))));
    }
}

/// What some edits, which are in order, wrote and left standing, and what they deleted of older text.
pub(super) fn net_work(history: &History, edits: &[Ops]) -> [Vec<Slots>; 2] {
    let (mut written, mut deleted) = (Vec::new(), Vec::new());
    for spans in edits.chunk_by(|a, b| a.chain == b.chain) {
        history.chain(spans[0].chain).add_work(spans, &mut written, &mut deleted);
    }
    let deleted = Slots::normalize(deleted);
    [without(&written, &deleted), without(&deleted, &written)]
}

/// Those of `all` that were written just before the chain of `first` forked off, in order.
fn lead_in(history: &History, all: &[Slots], first: Slots) -> Vec<Slots> {
    let (mut spans, mut chain) = (Vec::new(), history.chain(first.chain));
    let start = chain.first_char.saturating_sub(LEAD_IN);
    while let Some(parent) = chain.parent.filter(|_| chain.first_char > start) {
        let from = all.partition_point(|it| (it.chain, it.end) <= (parent, start));
        let before = all[from..].iter().take_while(|it| it.chain == parent && it.start < chain.first_char);
        spans.splice(
            0..0,
            before.map(|it| Slots { chain: parent, start: it.start.max(start), end: it.end.min(chain.first_char) }),
        );
        chain = history.chain(parent);
    }
    spans
}
