//! What keys add up to. Only the page before them and the page after them are read, so the way of typing cannot matter.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;

use retract_prose::is_letter;

use crate::holds::Hold;
use crate::order::Order;
use crate::spelling::{is_stop, split};
use crate::view::{Cell, View};
use crate::{Form, History, How, Mark, OpId, RunId, Slot, SlotId};

/// A value, or one other character.
#[derive(Clone, PartialEq)]
pub(crate) struct Word {
    pub(crate) slots: Vec<SlotId>,
    pub(crate) text: String,
}

impl Word {
    pub(crate) fn is_value(&self) -> bool {
        self.text.chars().any(is_letter)
    }

    pub(crate) fn is_stop(&self) -> bool {
        self.text.chars().all(is_stop)
    }

    pub(crate) fn span(&self, order: &Order) -> RangeInclusive<usize> {
        order.rank[self.slots[0]]..=order.rank[self.slots[self.slots.len() - 1]]
    }
}

pub(crate) fn overlap(one: &RangeInclusive<usize>, other: &RangeInclusive<usize>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

/// Old and new words of one edit that share letters, with the spaces and marks between them; or else one word.
/// An atom comes and goes whole.
pub(crate) struct Atom {
    pub(crate) old: Vec<Word>,
    pub(crate) new: Vec<Word>,
    pub(crate) marks: Vec<Mark>,
    /// Its first and last slot.
    ends: [SlotId; 2],
    /// The last step that wrote or deleted in it or against it.
    pub(crate) date: OpId,
}

impl Atom {
    pub(crate) fn span(&self, order: &Order) -> RangeInclusive<usize> {
        order.rank[self.ends[0]]..=order.rank[self.ends[1]]
    }

    pub(crate) fn side(&self, new: bool) -> &[Word] {
        if new { &self.new } else { &self.old }
    }

    pub(crate) fn slots(&self) -> impl Iterator<Item = SlotId> {
        self.old.iter().chain(&self.new).flat_map(|word| &word.slots).copied()
    }

    /// Its first step.
    pub(crate) fn birth(&self) -> OpId {
        self.marks.iter().map(|mark| mark.0).min().expect("an atom has marks")
    }

    pub(crate) fn as_in(&self, view: &View) -> Vec<(Mark, bool)> {
        self.marks.iter().map(|&mark| (mark, view.acts(mark))).collect()
    }

    pub(crate) fn acts(&self, view: &View) -> bool {
        self.marks.iter().all(|&mark| view.acts(mark))
    }
}

/// The net change of some steps of one run, as if they had been made at once, at the last of them.
pub(crate) struct Edit {
    pub(crate) ops: Vec<OpId>,
    pub(crate) run: RunId,
    /// The keys of others that it is read without.
    pub(crate) beside: Vec<OpId>,
    pub(crate) atoms: Vec<Atom>,
    /// It pasted the same text in another style. That holds nothing.
    is_restyling: bool,
    /// The order after its last step, and the words of that page without it.
    pub(crate) order: Order,
    pub(crate) before: Vec<Word>,
    /// The spaces that it put side by side.
    pub(crate) doubled: Vec<[SlotId; 2]>,
    pub(crate) holds: OnceCell<Vec<Hold>>,
}

impl Edit {
    pub(crate) fn last(&self) -> OpId {
        self.ops[self.ops.len() - 1]
    }

    pub(crate) fn changes(&self) -> impl DoubleEndedIterator<Item = &Atom> + Clone {
        self.atoms.iter().filter(|_| !self.is_restyling)
    }

    /// Its new words, or its old ones.
    pub(crate) fn side(&self, new: bool) -> impl DoubleEndedIterator<Item = &Word> + Clone {
        self.changes().flat_map(move |atom| atom.side(new))
    }

    pub(crate) fn values(&self, new: bool) -> impl Iterator<Item = &Word> + Clone {
        self.side(new).filter(|word| word.is_value())
    }

    pub(crate) fn has_values(&self, new: bool) -> bool {
        self.values(new).next().is_some()
    }

    pub(crate) fn span(&self, order: &Order) -> Option<RangeInclusive<usize>> {
        let spans = self.changes().map(|atom| atom.span(order));
        Some(spans.clone().map(|it| *it.start()).min()?..=spans.map(|it| *it.end()).max()?)
    }

    /// The nearest value or stop on each side that it left as it was.
    pub(crate) fn flanks(&self) -> [Option<&Word>; 2] {
        let Some(span) = self.span(&self.order) else { return [None; 2] };
        let mut solid = self.before.iter().filter(|word| word.is_value() || word.is_stop());
        let left = solid.clone().rfind(|word| word.span(&self.order).end() < span.start());
        [left, solid.find(|word| word.span(&self.order).start() > span.end())]
    }

    /// All that lies between its flanks.
    pub(crate) fn reach(&self) -> RangeInclusive<usize> {
        let [left, right] = self.flanks().map(|word| Some(word?.span(&self.order)));
        left.map_or(0, |it| it.end() + 1)..=right.map_or(usize::MAX, |it| it.start().saturating_sub(1))
    }
}

impl History {
    pub(crate) fn words(&self, cells: &[Cell]) -> Vec<Word> {
        let text: Vec<char> = cells.iter().map(|cell| cell.letter).collect();
        let word = |cells: &[Cell]| {
            let slots: Vec<SlotId> = cells.iter().filter_map(|cell| cell.slot).collect();

            (!slots.is_empty()).then(|| Word { slots, text: cells.iter().map(|cell| cell.letter).collect() })
        };
        // A derived space always parts two words.
        let pieces = split(&text).into_iter().flat_map(|piece| cells[piece].split(|cell| cell.slot.is_none()));
        pieces.filter_map(word).collect()
    }

    /// Reads some steps on a view that holds them, or all but their last. All else stays as it is there.
    pub(crate) fn read(&self, ops: &[OpId], view: &View, ignored: &[OpId]) -> Edit {
        let last = ops[ops.len() - 1];
        let order = self.order(|op| op == last || view.has(op), |op| !view.is_out(op));
        let is_own_soft =
            |(op, slot): Mark| matches!(self.slots[slot].form, Form::Soft(_)) && self.slots[slot].writer == op;
        let mut parted = view.parted.clone();
        for &soft in self.ops[last].wrote.iter().filter(|&&slot| is_own_soft((last, slot)) && !view.has(last)) {
            parted.retain(|seam| !(order.rank[seam[0]]..order.rank[seam[1]]).contains(&order.rank[soft]));
        }
        let page = |with: bool| {
            let acts = |mark: Mark| match ops.contains(&mark.0) {
                true if is_own_soft(mark) => !(with && self.is_spent(mark)),
                true => with && !self.is_spent(mark) && (mark.0 == last && !view.has(last) || view.acts(mark)),
                false if ignored.contains(&mark.0) => is_own_soft(mark) && view.has(mark.0),
                false => view.acts(mark) && !self.is_spent(mark),
            };
            let cells = self.cells(&parted, &order, &self.shown(view, &order, acts));
            if with { cells } else { self.keep_apart(cells, ops, view) }
        };
        let pages = [page(false), page(true)];
        let [before, after] = pages.each_ref().map(|cells| self.words(cells));
        let [was, is] = pages.each_ref().map(|cells| {
            let pairs = cells.windows(2).filter(|pair| pair.iter().all(|cell| cell.letter == ' '));
            pairs.filter_map(|pair| Some([pair[0].slot?, pair[1].slot?])).collect::<Vec<_>>()
        });
        let doubled = is.into_iter().filter(|pair| !was.contains(pair) && !view.hides(*pair)).collect();
        let atoms = self.atoms(ops, &order, [&before, &after]);
        let is_restyling = self.ops[last].how == How::Restyled;
        Edit {
            ops: ops.to_vec(),
            beside: ignored.to_vec(),
            run: self.ops[last].run,
            atoms,
            is_restyling,
            order,
            before,
            doubled,
            holds: OnceCell::new(),
        }
    }

    /// Without some keys, letters may meet that never did. They are one word only if they were neighbours in a word, or
    /// on the page on which one of the keys' rows was begun.
    fn keep_apart(&self, cells: Vec<Cell>, ops: &[OpId], view: &View) -> Vec<Cell> {
        let firsts = ops.iter().filter(|&&op| op == ops[0] || self.ops[op].row[0] == op).map(|&op| &self.ops[op].seen);
        let have_met = |pair: [SlotId; 2]| {
            let mut words = view.held.counted.iter().flat_map(|edit| edit.side(true));
            pair[0] + 1 == pair[1] && self.slots[pair[0]].writer == self.slots[pair[1]].writer
                || firsts.clone().any(|then| then.cells.windows(2).any(|it| [it[0].slot, it[1].slot] == pair.map(Some)))
                || words.any(|word| word.slots.windows(2).any(|it| it == pair))
        };
        let is_seam = |a: &Cell, b: &Cell| {
            a.letter != ' ' && b.letter != ' ' && a.slot.zip(b.slot).is_some_and(|(a, b)| !have_met([a, b]))
        };
        cells.chunk_by(|a, b| !is_seam(a, b)).collect::<Vec<_>>().join(&Cell { letter: ' ', slot: None })
    }

    fn atoms(&self, ops: &[OpId], order: &Order, pages: [&[Word]; 2]) -> Vec<Atom> {
        let differing = |side: usize| {
            let is_in_other = move |word: &Word| {
                let at = pages[1 - side].binary_search_by_key(word.span(order).start(), |it| *it.span(order).start());
                at.is_ok_and(|at| pages[1 - side][at] == *word)
            };
            pages[side].iter().filter(move |word| !is_in_other(word)).map(move |word| (word, side))
        };
        let mut words: Vec<(&Word, usize)> = differing(0).chain(differing(1)).collect();
        words.sort_by_key(|(word, _)| *word.span(order).start());
        let [old, new] = [0, 1]
            .map(|side| words.iter().filter(|it| it.1 == side).flat_map(|it| &it.0.slots).collect::<BTreeSet<_>>());
        let (mut atoms, mut open) = (Vec::<Atom>::new(), None);
        for (word, side) in words {
            let ends = [word.slots[0], word.slots[word.slots.len() - 1]];
            let is_apart = word.is_value() && !word.slots.iter().any(|slot| old.contains(slot) && new.contains(slot));
            let at = open.filter(|&at: &usize| !is_apart && overlap(&atoms[at].span(order), &word.span(order)));
            let at = at.unwrap_or_else(|| {
                atoms.push(Atom { old: Vec::new(), new: Vec::new(), marks: Vec::new(), ends, date: ops[0] });
                atoms.len() - 1
            });
            open = if is_apart { open } else { Some(at) };
            let atom = &mut atoms[at];
            atom.ends[1] = std::cmp::max_by_key(atom.ends[1], ends[1], |&slot| order.rank[slot]);
            [&mut atom.old, &mut atom.new][side].push(word.clone());
            atom.marks
                .extend(word.slots.iter().flat_map(|&slot| self.marks(slot)).filter(|mark| ops.contains(&mark.0)));
        }
        for atom in &mut atoms {
            let (span, after) = (atom.span(order), pages[1].iter().map(|word| word.span(order)));
            let start = after.clone().rfind(|it| it.end() < span.start()).map_or(0, |it| it.end() + 1);
            let around = start..after.map(|it| *it.start()).find(|it| it > span.end()).unwrap_or(usize::MAX);
            let touches = |op: &&OpId| {
                self.ops[**op].wrote.iter().chain(&self.ops[**op].deleted).any(|&it| around.contains(&order.rank[it]))
            };
            atom.date = *ops.iter().rfind(touches).unwrap_or(&ops[0]);
        }
        // A word that only its neighbour has changed the reading of is no part of the edit.
        atoms.retain(|atom| !atom.marks.is_empty());
        atoms
    }

    pub(crate) fn marks(&self, slot: SlotId) -> impl Iterator<Item = Mark> {
        let Slot { writer, deleters, menders, .. } = &self.slots[slot];
        deleters.iter().chain([writer]).chain(menders.iter().map(|it| &it[0])).map(move |&op| (op, slot))
    }

    /// An edit that ran into a row which someone was still typing is read without that row, once they share no word.
    /// So it does not matter whose keys came first.
    pub(crate) fn read_apart(&self, edit: &Rc<Edit>, known: impl Fn(OpId) -> bool) -> Rc<Edit> {
        let mut apart = edit.clone();
        for (seen, later) in
            self.rows_met(edit.last(), edit.last(), known).into_iter().filter(|it| !edit.beside.contains(&it.0[0]))
        {
            let read = self.read(&edit.ops, &self.ops[edit.last()].seen, &[&apart.beside[..], &seen].concat());
            if self.is_clear_of(&read, &later) {
                apart = Rc::new(Edit { doubled: edit.doubled.clone(), ..read });
            }
        }
        apart
    }

    /// Others' rows that a key came in the middle of: the keys that it saw, and the later ones that saw its own row,
    /// that the `last` key of its edit saw, or that freed a word.
    pub(crate) fn rows_met(&self, key: OpId, last: OpId, known: impl Fn(OpId) -> bool) -> Vec<(Vec<OpId>, Vec<OpId>)> {
        let mut rows = BTreeMap::<Vec<OpId>, Vec<OpId>>::new();
        for (id, op) in self.ops.iter().enumerate().filter(|it| it.1.run != self.ops[key].run && it.1.row.len() > 1) {
            if self.ops[key].seen.has(id) || !known(id) || !self.ops[key].seen.has(op.row[0]) {
                continue;
            }
            let seen: Vec<OpId> = op.row.iter().copied().filter(|&it| self.saw(key, it)).collect();
            let has_freed =
                || self.edit_at(id).values(false).count() < self.edit_at(seen[seen.len() - 1]).values(false).count();
            if self.saw(id, self.ops[key].row[0]) || self.saw(last, id) || has_freed() {
                rows.entry(seen).or_default().push(id);
            }
        }
        rows.into_iter().collect()
    }

    /// Whether one of some keys left its row with no atom that overlaps the edit's.
    pub(crate) fn is_clear_of(&self, edit: &Edit, keys: &[OpId]) -> bool {
        let order = self.slot_order(|_| true);
        let meets = |atom: &Atom| edit.atoms.iter().any(|own| overlap(&own.span(&order), &atom.span(&order)));
        let has_deleted = |key: OpId| {
            let mut deleted = edit.ops.iter().flat_map(|&op| &self.ops[op].deleted);
            deleted.any(|&slot| self.ops[key].row.contains(&self.slots[slot].writer))
        };
        keys.iter().any(|&key| !has_deleted(key) && !self.edit_at(key).atoms.iter().any(meets))
    }

    /// The edit that ends with a step.
    pub(crate) fn edit_at(&self, op: OpId) -> Rc<Edit> {
        self.ops[op].edit.get_or_init(|| Rc::new(self.read(&self.ops[op].members, &self.ops[op].seen, &[]))).clone()
    }

    /// The edits that some steps make up, oldest first. An edit is parted where its steps differ in `standing`.
    pub(crate) fn edits<S: PartialEq>(&self, ops: &[OpId], standing: impl Fn(OpId) -> S) -> Vec<Rc<Edit>> {
        let (mut edits, mut is_read) = (Vec::new(), vec![false; self.ops.len()]);
        for &op in ops.iter().rev() {
            if is_read[op] || self.ops[op].how == How::Moved {
                continue;
            }
            let mut members: Vec<OpId> =
                self.ops[op].members.iter().copied().filter(|it| ops.binary_search(it).is_ok()).collect();
            members.drain(..members.iter().rposition(|&it| standing(it) != standing(op)).map_or(0, |at| at + 1));
            members.iter().for_each(|&member| is_read[member] = true);
            let is_whole = members.len() == self.ops[op].members.len();
            edits.push(if is_whole { self.edit_at(op) } else { Rc::new(self.read(&members, &self.ops[op].seen, &[])) });
        }
        edits.sort_by_key(|edit| self.age(edit.last()));
        edits
    }
}
