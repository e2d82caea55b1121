//! What keys add up to. The words that one key began and the next ended are struck out, so the way of typing cannot
//! matter, and every word that is left once stood on a page.

use std::cell::OnceCell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use crate::order::Order;
use crate::spelling::{Word, net, overlap, span};
use crate::view::View;
use crate::{History, How, Mark, OpId, RunId, Slot, SlotId};

/// Old and new words of one run that share letters, with the spaces and marks between them; or else one word.
/// An atom comes and goes whole.
#[derive(Clone, Default)]
pub(crate) struct Atom {
    pub(crate) old: Vec<Word>,
    pub(crate) new: Vec<Word>,
    /// The marks that make the old words into the new, and those that came to nothing on the way.
    pub(crate) marks: Vec<Mark>,
    pub(crate) slips: Vec<Mark>,
    /// Its first and last slot.
    ends: [SlotId; 2],
    /// The step that made it what it is.
    pub(crate) date: OpId,
    /// The step by which its own run has made it into another.
    pub(crate) revised: Option<OpId>,
}

impl Atom {
    pub(crate) fn span(&self, order: &Order) -> RangeInclusive<usize> {
        order.rank[self.ends[0]]..=order.rank[self.ends[1]]
    }

    pub(crate) fn side(&self, new: bool) -> &[Word] {
        if new { &self.new } else { &self.old }
    }

    pub(crate) fn acts(&self, view: &View) -> bool {
        self.marks.iter().all(|&mark| view.acts(mark))
    }
}

/// The keys of a row, as far as they have one standing.
#[derive(Default)]
pub(crate) struct Edit {
    pub(crate) ops: Vec<OpId>,
    pub(crate) run: RunId,
    /// The words that they ended and began, in all. A paste of the same text in another style has none.
    words: [Vec<Word>; 2],
    /// Those that date from one of them.
    pub(crate) atoms: Vec<Rc<Atom>>,
    /// Steps of the earlier edits that are one site with it.
    pub(crate) ties: OnceCell<Vec<OpId>>,
}

impl Edit {
    pub(crate) fn last(&self) -> OpId {
        self.ops[self.ops.len() - 1]
    }

    pub(crate) fn changes(&self) -> impl DoubleEndedIterator<Item = &Atom> + Clone {
        self.atoms.iter().filter(|_| self.words.iter().any(|side| !side.is_empty())).map(|atom| &**atom)
    }

    /// Its new words, or its old ones.
    pub(crate) fn side(&self, new: bool) -> impl DoubleEndedIterator<Item = &Word> + Clone {
        self.words[usize::from(new)].iter()
    }

    pub(crate) fn values(&self, new: bool) -> impl Iterator<Item = &Word> + Clone {
        self.side(new).filter(|word| word.is_value())
    }

    pub(crate) fn has_values(&self, new: bool) -> bool {
        self.values(new).next().is_some()
    }

    pub(crate) fn changes_value_of(&self, other: &Self) -> bool {
        self.values(false).any(|word| other.values(true).any(|it| it == word))
    }

    pub(crate) fn span(&self, order: &Order) -> Option<RangeInclusive<usize>> {
        span(self.words.iter().flatten(), order)
    }
}

/// Makes atoms of old and new words, and deals out the marks that changed them.
pub(crate) fn group(order: &Order, sides: &[Vec<Word>; 2], marks: &[Mark], date: OpId) -> Vec<Atom> {
    let mut words = Vec::from_iter((0..2).flat_map(|side| sides[side].iter().map(move |word| (word, side))));
    words.sort_by_key(|(word, _)| *word.span(order).start());
    let has = |words: &[Word], slot: &SlotId| words.iter().any(|word| word.slots.contains(slot));
    let (mut atoms, mut open) = (Vec::<Atom>::new(), None);
    for (word, side) in words {
        let ends = word.ends;
        let is_apart = word.is_value() && !word.slots.iter().any(|slot| has(&sides[1 - side], slot));
        let at = open.filter(|&at: &usize| !is_apart && overlap(&atoms[at].span(order), &word.span(order)));
        let at = at.unwrap_or_else(|| {
            atoms.push(Atom { ends, date, ..Atom::default() });
            atoms.len() - 1
        });
        open = if is_apart { open } else { Some(at) };
        let atom = &mut atoms[at];
        atom.ends[1] = std::cmp::max_by_key(atom.ends[1], ends[1], |&slot| order.rank[slot]);
        [&mut atom.old, &mut atom.new][side].push(word.clone());
    }
    let first = atoms.iter().position(|atom| atom.new.iter().any(Word::is_value)).unwrap_or(0);
    for mark in marks {
        let upto = atoms.partition_point(|atom| *atom.span(order).start() <= order.rank[mark.1]);
        match atoms[..upto].iter_mut().rfind(|atom| has(&atom.old, &mark.1) != has(&atom.new, &mark.1)) {
            Some(atom) => atom.marks.push(*mark),
            None => atoms.iter_mut().skip(first).take(1).for_each(|atom| atom.slips.push(*mark)),
        }
    }
    atoms
}

impl History {
    pub(crate) fn marks(&self, slot: SlotId) -> impl Iterator<Item = Mark> {
        let Slot { writer, deleters, menders, .. } = &self.slots[slot];
        deleters.iter().chain([writer]).chain(menders.iter().map(|it| &it[0])).map(move |&op| (op, slot))
    }

    /// The rows of a view's steps, parted where their standing changes. A sight has only the steps that it holds.
    fn rows(&self, view: &View, sight: &View) -> Vec<Vec<OpId>> {
        let mut rows: Vec<Vec<OpId>> = Vec::new();
        let is_key = |op: &&OpId| self.ops[**op].how != How::Moved && sight.ops.binary_search(op).is_ok();
        for &op in view.ops.iter().filter(is_key) {
            let last = self.ops[op].row.iter().nth_back(1).filter(|&&it| sight.standing(it) == sight.standing(op));
            match rows.iter_mut().rfind(|row| row.last() == last) {
                Some(row) => row.push(op),
                None => rows.push(vec![op]),
            }
        }
        rows
    }

    /// The edit that some keys add up to, without its atoms.
    fn add_up(&self, view: &View, ops: Vec<OpId>) -> Edit {
        let last = &self.ops[ops[ops.len() - 1]];
        let keys = || ops.iter().filter(|_| last.how != How::Restyled);
        let mut words = net([0, 1].map(|side| keys().flat_map(|&op| &view.words[op][side]).cloned().collect()));
        words.iter_mut().for_each(|side| side.sort_by_key(|word| *word.span(&last.key.order).start()));
        Edit { ops, run: last.run, words, ..Edit::default() }
    }

    /// The edit that a key is in, as far as it had come with that key.
    pub(crate) fn so_far(&self, view: &View, key: OpId) -> Edit {
        self.add_up(view, view.edit_of(key).ops.iter().copied().filter(|&op| op <= key).collect())
    }

    /// The edits that a key saw: as far as they had come, and parted as they were then.
    pub(crate) fn edits_seen(&self, view: &View, key: OpId) -> Vec<Rc<Edit>> {
        let edit =
            |row| view.edits.iter().find(|it| it.ops == row).cloned().unwrap_or_else(|| self.add_up(view, row).into());
        self.rows(view, &self.ops[key].seen).into_iter().map(edit).collect()
    }

    pub(crate) fn read_edits(&self, view: &mut View) {
        let rows = self.rows(view, view);
        view.seams = self.seams(&rows);
        let mut words = Vec::from_iter(std::iter::repeat_n(Rc::default(), self.ops.len()));
        rows.iter().flatten().for_each(|&op| words[op] = self.words_of(view, op));
        view.words = words;
        view.atoms = self.atoms(view);
        for row in rows {
            let atoms = view
                .atoms
                .iter()
                .filter(|it| it.revised.is_none() && row.binary_search(&it.date).is_ok())
                .cloned()
                .collect();
            view.edits.push(Rc::new(Edit { atoms, ..self.add_up(view, row) }));
        }
    }

    /// Whether a word was only half done after a key, given the `next` that changed it: its row went on erasing, or went
    /// on typing with at most one slip.
    pub(crate) fn goes_on(&self, view: &View, key: OpId, next: OpId) -> bool {
        let mut later = view.ops.iter().filter(|&&op| self.ops[op].row.contains(&next)).map(|&op| &self.ops[op].key);
        let (own, mut is_erasing) = (&self.ops[next].key, || later.nth(1).is_some_and(|it| it.erased > 0));
        let turns = self.ops[key].key.writes && (own.erased > 1 || !own.writes && is_erasing());
        self.ops[next].row.contains(&key) && !turns
    }

    /// Each key's atoms are merged with those of its run that began their old words.
    fn atoms(&self, view: &View) -> Vec<Rc<Atom>> {
        let (mut atoms, mut revised, mut keys) = (Vec::<Atom>::new(), Vec::<Atom>::new(), view.ops.clone());
        keys.sort_by_key(|&key| self.age(key));
        let dropper = |atom: &Atom| {
            atom.marks.iter().filter_map(|mark| view.dropped.get(mark)).max_by_key(|&&it| (self.changes[it].time, it))
        };
        for key in keys {
            let (op, order) = (&self.ops[key], &self.ops[key].key.order);
            let slots = view.words[key].iter().flatten().flat_map(|word| &word.slots);
            let marks = Vec::from_iter(slots.flat_map(|&slot| self.marks(slot)).filter(|mark| mark.0 == key));
            let mut fresh = group(order, &view.words[key], &marks, key);
            while let Some(mut atom) = fresh.pop() {
                let may_merge = |&at: &usize| {
                    let (earlier, span) = (&atoms[at], atoms[at].span(order));
                    // Another key has built on it, which raced this one or saw it taken back.
                    let forks = |&other: &OpId| {
                        let saw_act = |atom: &Atom| atom.acts(&self.ops[other].seen);
                        let ends = view.words[other][0].iter().any(|word| earlier.new.contains(word));
                        ends && !self.saw(key, other) && saw_act(earlier) && !saw_act(&atom)
                    };
                    (self.ops[earlier.date].run, view.standing(earlier.date)) == (op.run, view.standing(key))
                        && [key, earlier.date].iter().all(|&it| self.ops[it].how != How::Restyled)
                        && dropper(earlier).xor(dropper(&atom)).is_none_or(|&choice| {
                            op.row.contains(&earlier.date) && self.changes[choice].base.has(op.change)
                        })
                        && !view.ops.iter().any(forks)
                        && !earlier.marks.iter().any(|mark| op.seen.held.holders.contains(mark))
                        && !atoms[at..].iter().any(|it| {
                            ![key, earlier.date].contains(&it.date)
                                && op.seen.has(it.date)
                                && overlap(&it.span(order), &span)
                        })
                };
                let beginner =
                    |word: &Word| atoms.iter().rposition(|it| it.new.contains(word) && self.saw(key, it.date));
                let Some(at) = atom.old.iter().filter_map(beginner).find(may_merge) else {
                    // An atom that is again what it was has its old date, so a slip counts for nothing.
                    let same = revised.iter().position(|it| {
                        it.new == atom.new
                            && it.old == atom.old
                            && it.revised.is_some_and(|by| op.row.contains(&by))
                            && view.standing(it.date) == view.standing(key)
                            && atom.marks.iter().all(|mark| it.marks.contains(mark))
                    });
                    atom.date = same.map_or(atom.date, |at| revised.remove(at).date);
                    // Erasing one's own space can join two words. But one that only a neighbour made read otherwise is no atom.
                    if atom.marks.is_empty() {
                        std::mem::swap(&mut atom.marks, &mut atom.slips);
                    }
                    // A letter that its own run erased and then mended comes and goes with its writing again.
                    for mark in atom.marks.clone().into_iter().map(|it| (self.slots[it.1].writer, it.1)) {
                        let is_own = (self.ops[mark.0].run, view.standing(mark.0)) == (op.run, view.standing(key));
                        let lacks = |it: &Atom| !it.marks.contains(&mark) && !it.slips.contains(&mark);
                        if is_own && !self.slots[mark.1].menders.is_empty() && atoms.iter().chain([&atom]).all(lacks) {
                            atom.marks.push(mark);
                        }
                    }
                    atoms.extend((!atom.marks.is_empty()).then_some(atom));
                    continue;
                };
                let earlier = Atom { revised: Some(key), ..atoms.remove(at) };
                let sides = net([false, true].map(|new| [earlier.side(new), atom.side(new)].concat()));
                let marks = [&earlier.marks[..], &earlier.slips, &atom.marks, &atom.slips].concat();
                fresh.extend(group(order, &sides, &marks, key));
                revised.push(earlier);
            }
        }
        atoms.extend(
            revised.into_iter().filter(|atom| atom.revised.is_some_and(|by| !self.goes_on(view, atom.date, by))),
        );
        atoms.sort_by_key(|atom| (self.age(atom.date), *atom.span(&self.ops[atom.date].key.order).end()));
        atoms.into_iter().map(Rc::new).collect()
    }
}
