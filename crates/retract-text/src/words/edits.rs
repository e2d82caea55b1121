//! Replays a region's keys as edits. What an edit is depends only on what it saw, and on which of its keys are out now.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::holds::{Hold, holds_of};
use super::net::{Net, Word};
use super::page::{Bond, Held, Mark, Page};
use super::region::{CellIx, KeyIx, Region};

pub(super) type EditIx = u32;
pub(super) type AtomIx = u32;

/// The net change of a row of keys, together with that of the earlier edits of its run which it makes one replacement with.
pub(super) struct Edit {
    /// In order. Those of its own row are `row`.
    pub keys: Vec<KeyIx>,
    row: Vec<KeyIx>,
    /// What it became when its row went on, and the later edits that took it in.
    pub next: Option<EditIx>,
    pub merged_into: SmallVec<[EditIx; 1]>,
    merges: SmallVec<[EditIx; 1]>,
    pub atoms: Range<AtomIx>,
    pub flanks: [Option<Word>; 2],
    /// The cells between those, and the ones that it left lit there.
    pub extent: Range<CellIx>,
    left_lit: Vec<CellIx>,
    pub holds: Vec<Hold>,
}

impl Edit {
    pub fn last(&self) -> KeyIx {
        self.keys[self.keys.len() - 1]
    }
}

/// Old and new words of one edit that share or enclose letters.
pub(super) struct Atom {
    pub edit: EditIx,
    pub span: Range<CellIx>,
    pub old: SmallVec<[Word; 1]>,
    pub new: SmallVec<[Word; 1]>,
    /// The oldest comes first.
    pub marks: SmallVec<[Mark; 4]>,
    /// It only typed part of a word again.
    pub is_mend: bool,
}

/// A letter that was erased, and the same letter typed in its place.
#[derive(Clone, Copy)]
pub(super) struct Mend {
    pub edit: EditIx,
    pub old: CellIx,
    pub new: CellIx,
}

/// The text that every key saw.
pub(super) struct Given {
    pub cells: Vec<CellIx>,
    pub text: Vec<char>,
}

pub(crate) struct Reading<'a> {
    pub(super) region: &'a Region,
    pub(super) given: Given,
    /// By key, its cells in order, and whether it is out in any version.
    pub(super) marked: Vec<SmallVec<[CellIx; 2]>>,
    pub(super) is_ever_out: Vec<bool>,
    pub(super) edits: Vec<Edit>,
    atoms: Vec<Atom>,
    /// The edits that hold something.
    pub(super) holders: Vec<EditIx>,
    /// By cell, oldest first: the atoms that span it, and how they left its right or its left side.
    atoms_at: Vec<SmallVec<[AtomIx; 2]>>,
    pub(super) bonds: Vec<SmallVec<[(AtomIx, bool, Bond); 2]>>,
    pub(super) mends: FxHashMap<CellIx, Vec<Mend>>,
}

/// Keys in a row that have not been read yet, and the edit of the keys before them.
struct Row {
    keys: Vec<KeyIx>,
    earlier: Option<EditIx>,
}

impl<'a> Reading<'a> {
    pub fn of(region: &'a Region) -> Self {
        let mut reading = Self::empty(region);
        // A key that some other was the first to miss. That other saw its row as it was before it.
        let mut is_watched = vec![false; region.keys.len()];
        region.keys.iter().flat_map(|key| &key.saw.unseen).for_each(|it| is_watched[it.1 as usize] = true);
        let (mut row, mut held, mut edit_of) = (None::<Row>, Held::default(), vec![None; region.keys.len()]);
        for (index, key) in (0..).zip(&region.keys) {
            // Where a key saw just what the one before it left, the same is held.
            let is_next = index > 0 && {
                let last = &region.key(index - 1).saw;
                last.unseen == key.saw.unseen && Rc::ptr_eq(&last.out, &key.saw.out)
            };
            let goes_on = is_next && !is_watched[index as usize] && key.follows == Some(index - 1);
            let page = Page { reading: &reading, sight: &key.saw, without: &[], held: &held };
            if let Some(row) = row.as_mut().filter(|_| goes_on && reading.is_at_caret(page, index - 1, index)) {
                row.keys.push(index);
                continue;
            }
            if let Some(row) = row.take() {
                let last = row.keys[row.keys.len() - 1];
                edit_of[last as usize] = Some(reading.add_edit(row, &held));
            }
            if !is_next || !region.knows(&key.saw, index - 1) {
                held = reading.held_in(&key.saw, &[]);
            }
            if reading.marked[index as usize].is_empty() {
                continue;
            }
            let page = Page { reading: &reading, sight: &key.saw, without: &[], held: &held };
            let last = reading.key_before(index).filter(|&last| reading.is_at_caret(page, last, index));
            let earlier = last.and_then(|last| edit_of[last as usize]);
            let earlier = earlier.filter(|&edit| reading.edit(edit).next.is_none() && reading.can_go_on(page, edit));
            let keys = earlier.map_or(&[][..], |edit| &reading.edit(edit).row).iter().copied().chain([index]);
            row = Some(Row { keys: keys.collect(), earlier });
        }
        row.map(|row| reading.add_edit(row, &held));
        reading
    }

    fn empty(region: &'a Region) -> Self {
        let (mut marked, mut given) = (vec![SmallVec::new(); region.keys.len()], Given { cells: Vec::new(), text: Vec::new() });
        for (index, cell) in (0..).zip(&region.cells) {
            // A soft space showed before it was written, so it is no part of an edit.
            let keys = cell.writer.iter().filter(|_| !cell.is_soft).chain(&cell.cutters);
            keys.for_each(|&key| marked[key as usize].push(index));
            if cell.writer.is_none() {
                given.cells.push(index);
                given.text.push(cell.ch);
            }
        }
        let (mut is_ever_out, mut last) = (region.now.out.to_vec(), &region.now.out);
        for out in region.keys.iter().map(|key| &key.saw.out) {
            if !Rc::ptr_eq(std::mem::replace(&mut last, out), out) {
                is_ever_out.iter_mut().zip(out.iter()).for_each(|(ever, out)| *ever |= out);
            }
        }
        let (atoms_at, bonds) = (vec![SmallVec::new(); region.cells.len()], vec![SmallVec::new(); region.cells.len()]);
        let (edits, atoms, holders, mends) = Default::default();
        Self { region, given, marked, is_ever_out, edits, atoms, holders, atoms_at, bonds, mends }
    }

    pub(super) fn edit(&self, edit: EditIx) -> &Edit {
        &self.edits[edit as usize]
    }

    pub(super) fn atom(&self, atom: AtomIx) -> &Atom {
        &self.atoms[atom as usize]
    }

    /// The atoms that span any of some cells, each once.
    pub(super) fn atoms_among(&self, cells: Range<CellIx>) -> impl Iterator<Item = AtomIx> {
        let start = cells.start;
        let starting = move |cell: CellIx| {
            let all = self.atoms_at[cell as usize].iter().copied();
            all.filter(move |&atom| cell == start || self.atom(atom).span.start == cell)
        };
        cells.flat_map(starting)
    }

    /// The edits of a page that have atoms among some cells, oldest first.
    pub(super) fn edits_among(&self, page: Page, cells: Range<CellIx>) -> Vec<EditIx> {
        let mut edits = Vec::from_iter(self.atoms_among(cells).map(|atom| self.atom(atom).edit));
        edits.sort_unstable();
        edits.dedup();
        edits.retain(|&edit| page.has(edit));
        edits
    }

    /// What a key's run did directly before it, soft spaces aside.
    fn key_before(&self, key: KeyIx) -> Option<KeyIx> {
        let mut all = std::iter::successors(self.region.key(key).follows, |&key| self.region.key(key).follows);
        let is_soft = |key: KeyIx, next: KeyIx| self.marked[key as usize].is_empty() && self.region.key(key).change == self.region.key(next).change;
        all.find(|&last| !is_soft(last, key))
    }

    /// Whether a key types or erases where the one before it left the caret, and the two are in or out together.
    fn is_at_caret(&self, page: Page, last: KeyIx, key: KeyIx) -> bool {
        let (region, [earlier, own]) = (self.region, [last, key].map(|key| &self.marked[key as usize]));
        let typed = earlier.iter().rfind(|&&cell| region.cell(cell).writer == Some(last));
        let (Some(&caret), Some(&first), Some(&end)) = (typed.or(earlier.first()), own.first(), own.last()) else {
            return false;
        };
        let between = if caret < first { caret + 1..first } else { end + 1..caret + 1 };
        region.now.out[last as usize] == region.now.out[key as usize]
            && !page.sight.out[last as usize]
            && !region.key(key).is_pasted
            && !region.key(last).is_pasted
            && !between.into_iter().any(|cell| page.is_lit(cell))
    }

    /// Whether an edit can be read anew with more keys, and the page stay as it is: nothing has changed between its
    /// flanks, and nothing rests on its holds.
    fn can_go_on(&self, page: Page, edit: EditIx) -> bool {
        let own = self.edit(edit);
        let is_undisturbed = own.extent.clone().filter(|&cell| page.is_lit(cell)).eq(own.left_lit.iter().copied());
        page.has(edit) && own.keys.iter().all(|&key| !page.sight.out[key as usize]) && is_undisturbed && {
            let all = own.merges.iter().chain([&edit]).flat_map(|&edit| &self.edit(edit).holds);
            let is_idle = |&(mark, acts): &(Mark, bool)| acts != page.sight.out[mark.1 as usize] && !page.held.contains_key(&mark);
            let lacking = |keys: &[KeyIx]| {
                let mut without = [keys, page.without].concat();
                without.sort_unstable();
                self.held_in(page.sight, &without) == *page.held
            };
            all.flat_map(|hold| &hold.marks).all(is_idle) || lacking(&own.keys) && lacking(&own.row)
        }
    }

    /// Whether a row changes the words of an earlier edit of its run, or writes against them. Or the two are side by
    /// side, and either in one change, or a cut and an insertion of which one directly followed the other.
    fn is_one_site(&self, earlier: &Edit, row: &[KeyIx], net: &Net) -> bool {
        let (region, atoms) = (self.region, || earlier.atoms.clone().map(|atom| self.atom(atom)));
        let (old, new) = (|| atoms().flat_map(|atom| &atom.old), || atoms().flat_map(|atom| &atom.new));
        let is_its = |word: &Word| new().any(|own| own.shares_with(word));
        let (cuts, writes) = (
            [old().any(|word| word.is_value), net.old().any(|word| word.is_value)],
            [new().any(|word| word.is_value), net.new_words().any(|word| word.is_value)],
        );
        let is_against = net.flanks().into_iter().flatten().any(|word| word.is_value && is_its(word));
        let extent = net.extent(region);
        let is_within = atoms().any(|atom| atom.span.start < extent.end && extent.start < atom.span.end);
        let is_pair = self.key_before(row[0]) == Some(earlier.last()) && cuts[0] != cuts[1] && writes[0] != writes[1] && cuts[0] != writes[0];
        let is_one_change = region.key(row[0]).change == region.key(earlier.last()).change;
        let is_beside = is_against && writes[1] || (is_pair || is_one_change) && (is_against || is_within);
        let adds_a_sentence = !cuts[0] && new().any(|word| word.is_stop) || !cuts[1] && net.new_words().any(|word| word.is_stop);
        net.old().any(is_its) || is_beside && !adds_a_sentence
    }

    fn add_edit(&mut self, Row { keys: row, earlier }: Row, held: &Held) -> EditIx {
        let (region, index, last) = (self.region, self.edits.len() as EditIx, row[row.len() - 1]);
        let page = Page { reading: self, sight: &region.key(last).saw, without: &row, held };
        let mut net = Net::of(page, &row);
        let extent = net.extent(region);
        let mut merges = self.edits_among(page, extent.start.saturating_sub(1)..(extent.end + 1).min(region.cells.len() as CellIx));
        merges.retain(|&edit| {
            let other = self.edit(edit).last();
            region.key(other).run == region.key(last).run
                && region.now.out[other as usize] == region.now.out[last as usize]
                && self.is_one_site(self.edit(edit), &row, &net)
                && self.can_go_on(page, edit)
        });
        let mut keys = Vec::from_iter(merges.iter().flat_map(|&edit| &self.edit(edit).keys).chain(&row).copied());
        keys.sort_unstable();
        keys.dedup();
        let page = Page { without: &keys, ..page };
        if !merges.is_empty() {
            net = Net::of(page, &keys);
        }
        let (atoms, first) = (atoms_of(region, &net, index), self.atoms.len() as AtomIx);
        let holds = holds_of(page, &net, &atoms, first);

        let mut merges = SmallVec::<[EditIx; 1]>::from(merges);
        merges.extend(Vec::from_iter(merges.iter().flat_map(|&edit| self.edit(edit).merges.clone())));
        merges.iter().for_each(|&edit| self.edits[edit as usize].merged_into.push(index));
        earlier.into_iter().for_each(|edit| self.edits[edit as usize].next = Some(index));
        self.holders.extend((!holds.is_empty()).then_some(index));
        atoms.into_iter().for_each(|atom| self.add_atom(atom, &net));
        let extent = net.extent(region);
        self.edits.push(Edit {
            keys,
            row,
            next: None,
            merged_into: SmallVec::new(),
            merges,
            atoms: first..self.atoms.len() as AtomIx,
            flanks: net.flanks().map(Option::<&Word>::cloned),
            left_lit: net.glyphs.iter().map(|glyph| glyph.cell).filter(|cell| extent.contains(cell)).collect(),
            extent,
            holds,
        });
        index
    }

    fn add_atom(&mut self, atom: Atom, net: &Net) {
        let index = self.atoms.len() as AtomIx;
        atom.span.clone().for_each(|cell| self.atoms_at[cell as usize].push(index));
        let [start, end] = [atom.span.start, atom.span.end].map(|cell| net.glyphs.partition_point(|it| it.cell < cell));
        for pair in net.glyphs[start.saturating_sub(1)..(end + 1).min(net.glyphs.len())].windows(2) {
            let (left, right) = (pair[0].cell, pair[1].cell);
            let is_inside = atom.new.iter().any(|word| word.first() <= left && right <= word.last());
            let bond = |other| match (pair[0].parted, is_inside) {
                (true, _) => Bond::Apart,
                (false, true) => Bond::Inside,
                (false, false) => Bond::Beside(other),
            };
            self.bonds[left as usize].push((index, true, bond(right)));
            self.bonds[right as usize].push((index, false, bond(left)));
        }
        // Nothing was there at an end of the text.
        let ends = [(start == 0, net.glyphs.first(), false), (end == net.glyphs.len(), net.glyphs.last(), true)];
        for (_, glyph, side) in ends.into_iter().filter(|end| end.0) {
            glyph.into_iter().for_each(|glyph| self.bonds[glyph.cell as usize].push((index, side, Bond::Apart)));
        }
        if atom.is_mend {
            for (&old, &new) in atom.old[0].cells.iter().zip(&atom.new[0].cells).filter(|(old, new)| old != new) {
                [old, new].into_iter().for_each(|cell| self.mends.entry(cell).or_default().push(Mend { edit: atom.edit, old, new }));
            }
        }
        self.atoms.push(atom);
    }
}

fn atoms_of(region: &Region, net: &Net, edit: EditIx) -> Vec<Atom> {
    let mut words = Vec::from_iter(net.old().map(|word| (word, false)).chain(net.new_words().map(|word| (word, true))));
    words.sort_by_key(|(word, _)| word.first());
    let mut atoms = Vec::<Atom>::new();
    for (word, is_new) in words {
        if atoms.last().is_none_or(|atom| atom.span.end <= word.first()) {
            let (old, new, marks) = Default::default();
            atoms.push(Atom { edit, span: word.first()..word.first(), old, new, marks, is_mend: false });
        }
        let atom = atoms.last_mut().expect("there is one by now");
        atom.span.end = atom.span.end.max(word.last() + 1);
        if is_new { &mut atom.new } else { &mut atom.old }.push(word.clone());
    }
    for atom in &mut atoms {
        let [start, end] = [atom.span.start, atom.span.end].map(|cell| net.marks.partition_point(|mark| mark.0 < cell));
        atom.marks = SmallVec::from_slice(&net.marks[start..end]);
        atom.marks.sort_by_key(|mark| mark.1);
        atom.is_mend = matches!((&atom.old[..], &atom.new[..]), ([old], [new]) if {
            let is_in_place = |(a, b): (&CellIx, &CellIx)| a == b || !new.cells.contains(a) && !old.cells.contains(b);
            old.shares_with(new) && old.is_spelt_as(new, region) && old.cells.iter().zip(&new.cells).all(is_in_place)
        });
    }
    atoms
}
