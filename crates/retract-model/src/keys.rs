//! What one key did to the words of its page, and which earlier keys it goes on from.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use retract_prose::Splice;

use crate::meetings::Scene;
use crate::order::Order;
use crate::spelling::{Word, net, words};
use crate::view::{Cell, Standing, View};
use crate::{Form, History, How, Mark, OpId, RunId, SlotId};

/// All that is derived from one step and the page that it saw. Nothing later changes it.
#[derive(Default)]
pub(crate) struct Key {
    pub(crate) order: Order,
    /// The words of the page that it saw and of the one that it left, and those of each that the other lacks.
    pub(crate) pages: [Vec<Word>; 2],
    pub(crate) words: Rc<[Vec<Word>; 2]>,
    /// The pairs of spaces that it put side by side.
    pub(crate) doubled: Vec<[SlotId; 2]>,
    /// The slot before the caret that it started from, and those on the two sides of the one that it left.
    from: Option<SlotId>,
    pub(crate) caret: [Option<SlotId>; 2],
    /// How many characters it took from the page, and whether it added some. Letters that it only wrote again are neither.
    pub(crate) erased: usize,
    pub(crate) writes: bool,
    /// The scene that it was last read in. This only saves time.
    pub(crate) scene: RefCell<Option<Rc<Scene>>>,
}

/// The caret that a `key` left after a slot, if its row goes on with `next` and its key `last` leaves a blank there.
pub(crate) struct Seam {
    key: OpId,
    next: OpId,
    last: OpId,
}

impl History {
    pub(crate) fn splice(&mut self, seen: Rc<View>, run: RunId, splice: &Splice, how: How) {
        let half = self.half(&seen, run, splice);
        let op = self.add_op(run, how, seen);
        let (cells, typed) = self.write_splice(op, splice);
        if how == How::Restyled {
            let old = self.ops[op].deleted.first().copied().or(cells[..typed.start].last().and_then(|cell| cell.slot));
            self.ops[op].wrote.iter().for_each(|&slot| self.slots[slot].styles = old);
        }
        self.read_key(op);
        (self.ops[op].supplies, self.ops[op].half) = (self.supplies(op), half);
    }

    /// A long paste names the text of each run in a sentence where it alters a value of that run's. This is policy.
    fn supplies(&self, op: OpId) -> Vec<SlotId> {
        let Key { pages, words, .. } = &*self.ops[op].key;
        let runs = |word: &Word| {
            let writers = word.slots.iter().map(|&slot| self.slots[slot].writer).filter(|&op| op > 0);
            Vec::from_iter(writers.map(|op| self.ops[op].run))
        };
        let mut named = Vec::new();
        for sentence in pages[0].split_inclusive(Word::is_stop).filter(|_| self.ops[op].how == How::Pasted) {
            let altered = words[0].iter().filter(|it| it.is_value() && sentence.contains(it));
            let altered = Vec::from_iter(altered.flat_map(runs));
            let run = |word: &Word| word.slots.iter().map(|&slot| self.age(self.slots[slot].writer)).max();
            let theirs = sentence.iter().filter(|word| run(word).is_some_and(|(_, run, _)| altered.contains(&run)));
            named.extend(theirs.flat_map(|word| &word.slots));
        }
        named
    }

    pub(crate) fn delete(&mut self, op: OpId, slot: SlotId) {
        self.slots[slot].deleters.push(op);
        self.ops[op].deleted.push(slot);
    }

    /// The page before a key and after it. The soft spaces that it wrote stand for derived ones, and are on both.
    fn pages(&self, op: OpId, order: &Order) -> [Vec<Cell>; 2] {
        let seen = &self.ops[op].seen;
        let mut parted = seen.parted.clone();
        parted.retain(|&sides| self.ops[op].wrote.iter().all(|&slot| self.slots[slot].form != Form::Soft(sides)));
        [false, true].map(|after| {
            let acts = |mark: Mark| match mark.0 == op {
                true if !after => matches!(self.slots[mark.1].form, Form::Soft(_)) && self.slots[mark.1].writer == op,
                is_own => (is_own || seen.acts(mark)) && !self.is_spent(mark),
            };
            self.cells(&parted, order, &self.shown(seen, order, acts))
        })
    }

    pub(crate) fn read_key(&mut self, op: OpId) {
        let seen = &self.ops[op].seen;
        let order = self.order(|it| it == op || seen.has(it), |it| !seen.is_out(it));
        let cells = self.pages(op, &order);
        let ([before, after], is_same) = (&cells, |pair: &(&Cell, &Cell)| pair.0.slot == pair.1.slot);
        let tail = before.iter().rev().zip(after.iter().rev()).take_while(is_same).count();
        let head = before[..before.len() - tail].iter().zip(after).take_while(is_same).count();
        self.join_row(op, before, head..before.len() - tail);
        let caret = if tail < before.len().max(after.len()) { sides(after, after.len() - tail) } else { [None; 2] };
        let kept = before[..before.len() - tail].iter().zip(after).take_while(|it| it.0.letter == it.1.letter);
        let kept = kept.count().min(after.len() - tail);
        let (erased, writes) = (before.len() - tail - kept, kept + tail < after.len());
        let [from, _] = sides(before, before.len() - tail);
        let pages = cells.each_ref().map(|cells| words(cells));
        let [_, doubled] = net(cells.each_ref().map(|cells| {
            let pairs = cells.windows(2).filter(|pair| pair.iter().all(|cell| cell.letter == ' '));
            pairs.filter_map(|pair| Some([pair[0].slot?, pair[1].slot?])).collect()
        }));
        self.ops[op].key = Rc::new(Key {
            order,
            words: net(pages.clone()).into(),
            pages,
            doubled,
            from,
            caret,
            erased,
            writes,
            scene: None.into(),
        });
    }

    /// Its run's step before it.
    pub(crate) fn previous(&self, op: OpId) -> Option<OpId> {
        self.ops[op].follows
    }

    /// A key that replaces a `range` goes on from its run's last, if it types or erases where that left the caret.
    fn join_row(&mut self, op: OpId, cells: &[Cell], range: Range<usize>) {
        let (seen, Some(last)) = (&self.ops[op].seen, self.previous(op)) else { return };
        let [left, right] = self.ops[last].key.caret;
        // What is to the left of a cut may have changed, but not by a whole row since.
        let is_since = |slot: SlotId| self.ops.get(self.slots[slot].writer).is_some_and(|by| self.saw(by.row[0], last));
        let is_at_caret = [range.end, range.clone().last().unwrap_or(range.end)].into_iter().any(|at| {
            let sides = sides(cells, at);
            left.is_some() && sides[0] == left
                || right.is_some() && sides[1] == right && !self.ops[last].key.writes && !sides[0].is_some_and(is_since)
        });
        if is_at_caret
            && [op, last].iter().all(|&it| self.ops[it].how == How::Typed)
            && seen.standing(last) == Standing::InEffect
            && !self.is_singled_out(&seen.version, last)
        {
            self.ops[op].row = [&self.ops[last].row[..], &[op]].concat();
        }
    }

    /// The seams of some rows, by the slot before each.
    pub(crate) fn seams(&self, rows: &[Vec<OpId>]) -> Vec<Vec<Seam>> {
        let mut seams = Vec::from_iter(self.slots.iter().map(|_| Vec::new()));
        for row in rows {
            let mut blank = None;
            for pair in row.windows(2).rev() {
                let [was, is] = [0, 1].map(|at| self.ops[pair[at]].key.caret[0]);
                blank = if is.is_none_or(|it| self.slots[it].letter.is_whitespace()) { Some(pair[1]) } else { blank };
                blank = blank.filter(|_| self.ops[pair[1]].key.from == was);
                if let Some((slot, last)) = was.zip(blank) {
                    seams[slot].push(Seam { key: pair[0], next: pair[1], last });
                }
            }
        }
        seams
    }

    /// Parts some words of the page before a key, or `after` it, at the seams on that page.
    pub(crate) fn part<'a>(&self, view: &View, op: OpId, after: bool, all: &'a [Word]) -> Cow<'a, [Word]> {
        let is_on_page = |key: OpId| self.ops[op].seen.has(key) || after && key == op;
        let is_seam = |left: SlotId, right: SlotId| {
            let there = view.seams[left].iter().filter(|seam| is_on_page(seam.key) && !is_on_page(seam.next));
            there.map(|seam| &self.ops[seam.last]).any(|last| {
                let rank =
                    if last.seen.has(self.slots[right].writer) { &last.key.order.rank } else { &view.order.rank };
                last.key.caret[0].is_none_or(|blank| rank[blank] < rank[right])
            })
        };
        if !all.iter().any(|word| word.slots.windows(2).any(|pair| is_seam(pair[0], pair[1]))) {
            return all.into();
        }
        let pieces = all.iter().flat_map(|word| word.slots.chunk_by(|&left, &right| !is_seam(left, right)));
        pieces.flat_map(|piece| words(&Vec::from_iter(piece.iter().map(|&slot| self.cell(slot))))).collect()
    }

    /// The words that a key ended, and those that it began.
    pub(crate) fn words_of(&self, view: &View, op: OpId) -> Rc<[Vec<Word>; 2]> {
        let whole = &self.ops[op].key.words;
        let parted = [0, 1].map(|side| self.part(view, op, side == 1, &whole[side]));
        if parted == **whole { whole.clone() } else { net(parted.map(Cow::into_owned)).into() }
    }
}

/// The slots on the two sides of a place.
fn sides(cells: &[Cell], at: usize) -> [Option<SlotId>; 2] {
    [cells[..at].last(), cells.get(at)].map(|cell| cell?.slot)
}
