//! What keys add up to. The words that one key began and the next ended are struck out, so the way of typing cannot
//! matter, and every word that is left once stood on a page.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::region::{CellIx, How, KeyIx, Mark, Span, hull, overlap};

use super::spelling::{Word, Words, has_word, net};
use super::view::View;
use crate::local::count_step;

/// Old and new words of one run that share letters, with the spaces and marks between them; or else one word.
/// An atom comes and goes whole.
#[derive(Clone, Default)]
pub(super) struct Atom {
    pub old: Words,
    pub new: Words,
    /// The marks that make the old words into the new, and those that came to nothing on the way.
    pub marks: SmallVec<[Mark; 4]>,
    pub slips: Vec<Mark>,
    pub span: Span,
    /// The key that made it what it is.
    pub date: KeyIx,
    /// The key by which its own run has made it into another.
    pub revised: Option<KeyIx>,
    /// Its place among the atoms of its knot.
    pub index: usize,
}

/// Atoms sort by this, oldest first.
pub(super) type AtomId = (KeyIx, CellIx, usize);

impl Atom {
    pub fn id(&self) -> AtomId {
        (self.date, self.span.end, self.index)
    }

    pub fn acts(&self, view: View) -> bool {
        self.marks.iter().all(|&mark| view.acts(mark))
    }

    pub fn side(&self, new: bool) -> &[Word] {
        if new { &self.new } else { &self.old }
    }
}

/// The keys of a row, as far as they have one standing.
pub(super) struct Edit<'a> {
    pub keys: &'a [KeyIx],
    pub run: u32,
    /// The words that they ended and began, in all. A paste of the same text in another style has none.
    words: [Words; 2],
    pub span: Option<Span>,
    /// Keys of the earlier edits that are one site with it.
    pub ties: OnceCell<Vec<KeyIx>>,
}

impl Edit<'_> {
    pub fn last(&self) -> KeyIx {
        self.keys[self.keys.len() - 1]
    }

    pub fn has_key(&self, key: KeyIx) -> bool {
        self.keys.binary_search(&key).is_ok()
    }

    /// Its new words, or its old ones.
    pub fn side(&self, new: bool) -> &[Word] {
        &self.words[usize::from(new)]
    }

    pub fn has(&self, new: bool, word: &Word) -> bool {
        has_word(self.side(new), word)
    }

    pub fn values(&self, new: bool) -> impl Iterator<Item = &Word> + Clone {
        self.side(new).iter().filter(|word| word.is_value)
    }

    pub fn changes_value_of(&self, other: &Edit) -> bool {
        self.values(false).any(|word| other.has(true, word))
    }

    pub fn has_values(&self, new: bool) -> bool {
        self.values(new).next().is_some()
    }
}

/// Makes atoms of old and new words, and deals out the marks that changed them.
fn group(sides: [&[Word]; 2], marks: impl Iterator<Item = Mark>, date: KeyIx) -> Vec<Atom> {
    let mut words = SmallVec::<[_; 8]>::from_iter((0..2).flat_map(|side| sides[side].iter().map(move |it| (it, side))));
    words.sort_by_key(|(word, _)| word.cells[0]);
    let has = |words: &[Word], cell: &CellIx| words.iter().any(|word| word.cells.binary_search(cell).is_ok());
    let (mut atoms, mut open) = (Vec::<Atom>::new(), None);
    for (word, side) in words {
        let is_apart = word.is_value && !word.cells.iter().any(|cell| has(sides[1 - side], cell));
        let at = open.filter(|&at: &usize| !is_apart && overlap(&atoms[at].span, &word.span())).unwrap_or_else(|| {
            atoms.push(Atom { span: word.span(), date, ..Atom::default() });
            atoms.len() - 1
        });
        open = if is_apart { open } else { Some(at) };
        let atom = &mut atoms[at];
        atom.span.end = atom.span.end.max(word.span().end);
        [&mut atom.old, &mut atom.new][side].push(word.clone());
    }
    let first = atoms.iter().position(|atom| atom.new.iter().any(|word| word.is_value)).unwrap_or(0);
    for mark in marks {
        let upto = atoms.partition_point(|atom| atom.span.start <= mark.1);
        match atoms[..upto].iter_mut().rfind(|atom| has(&atom.old, &mark.1) != has(&atom.new, &mark.1)) {
            Some(atom) => atom.marks.push(mark),
            None => atoms.iter_mut().skip(first).take(1).for_each(|atom| atom.slips.push(mark)),
        }
    }
    atoms
}

/// What the keys of one version add up to. Each part is worked out when it is first asked for.
pub(super) struct Sum<'a> {
    /// What is held in it makes no difference here.
    pub view: View<'a>,
    /// By key, the words that it ended and those that it began.
    words: Vec<OnceCell<Box<[Words; 2]>>>,
    /// By the first cell of a knot.
    atoms: Vec<OnceCell<Box<[Atom]>>>,
    /// By first and last key.
    edits: RefCell<FxHashMap<[KeyIx; 2], Rc<Edit<'a>>>>,
}

impl<'a> Sum<'a> {
    pub fn new(view: View<'a>) -> Self {
        let words = (0..view.sight.before).map(|_| OnceCell::new()).collect();
        let atoms = view.reading.region.cells.iter().map(|_| OnceCell::new()).collect();
        Self { view, words, atoms, edits: RefCell::default() }
    }

    pub fn words(&self, key: KeyIx) -> &[Words; 2] {
        self.words[key as usize].get_or_init(|| self.view.words_of(key).into())
    }

    /// A row's keys that this version reads and a `sight` has, parted where their standing there changes.
    pub fn stretches(&self, row: usize, sight: View<'a>) -> impl Iterator<Item = &'a [KeyIx]> + use<'a> {
        let view = self.view;
        let standing = move |key: KeyIx| (view.has(key) && sight.has(key)).then(|| sight.standing(key));
        let keys = &view.reading.rows[row].keys;
        let keys = &keys[..keys.partition_point(|&key| sight.knows(key))];
        keys.chunk_by(move |&a, &b| standing(a) == standing(b)).filter(move |keys| standing(keys[0]).is_some())
    }

    /// The edit that some keys add up to, if `earlier` is that of the first few.
    pub fn add_up(&self, keys: &'a [KeyIx], earlier: Option<Edit<'a>>) -> Edit<'a> {
        const FEW: usize = if cfg!(test) { 3 } else { 64 };
        let first = self.view.reading.region.key(keys[0]);
        let (done, mut words) = earlier.map_or_else(Default::default, |edit| (edit.keys.len(), edit.words));
        for &key in keys[done..].iter().filter(|_| first.how != How::Restyled) {
            count_step();
            if self.words(key).iter().any(|side| side.len() > FEW) {
                words = net([0, 1].map(|side| [&words[side][..], &self.words(key)[side]].concat()));
                continue;
            }
            for (side, word) in (0..2).flat_map(|side| self.words(key)[side].iter().map(move |word| (side, word))) {
                match words[1 - side].binary_search(word) {
                    Ok(at) => _ = words[1 - side].remove(at),
                    Err(_) => words[side].insert(words[side].partition_point(|it| it < word), word.clone()),
                }
            }
        }
        let span = hull(words.iter().flatten().map(Word::span));
        Edit { keys, run: first.run, words, span, ties: OnceCell::new() }
    }

    pub fn edit(&self, keys: &'a [KeyIx]) -> Rc<Edit<'a>> {
        let (mut edits, ends) = (self.edits.borrow_mut(), [keys[0], keys[keys.len() - 1]]);
        edits.entry(ends).or_insert_with(|| self.add_up(keys, None).into()).clone()
    }

    /// The keys of the edit that one is in.
    pub fn keys_with(&self, key: KeyIx) -> &'a [KeyIx] {
        let mut all = self.stretches(self.view.reading.fact(key).row, self.view);
        all.find(|keys| keys[keys.len() - 1] >= key).expect("each key is in an edit")
    }

    /// That edit, as far as it had come with the key.
    pub fn so_far(&self, key: KeyIx) -> Rc<Edit<'a>> {
        let keys = self.keys_with(key);
        self.edit(&keys[..keys.partition_point(|&it| it <= key)])
    }

    /// The edits that a sight has of some rows: as far as they had come, and parted as they were then.
    pub fn edits_of(&self, sight: View<'a>, rows: impl Iterator<Item = usize>) -> impl Iterator<Item = Rc<Edit<'a>>> {
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable();
        rows.dedup();
        rows.into_iter().flat_map(move |row| self.stretches(row, sight)).map(|keys| self.edit(keys))
    }

    /// The rows of a run that may have ended or begun a word.
    pub fn rows_at(&self, run: u32, word: &Word) -> impl Iterator<Item = usize> + use<'a> {
        let reading = self.view.reading;
        let keys = reading.knots_over(word.span()).flat_map(|knot| reading.keys_in(knot));
        keys.filter(move |&key| reading.region.key(key).run == run).map(|key| reading.fact(key).row)
    }

    /// The atoms of the knots that overlap some cells, with those that their own run has since revised.
    pub fn atoms_near(&self, cells: Span) -> impl Iterator<Item = &Atom> {
        self.view.reading.knots_over(cells).flat_map(|knot| self.atoms_of(knot))
    }

    /// Those of the knot that a cell is in, oldest first.
    pub fn atoms_at(&self, cell: CellIx) -> &[Atom] {
        self.view.reading.knots_over(cell..cell + 1).next().map_or(&[], |knot| self.atoms_of(knot))
    }

    pub fn atoms_of(&self, knot: Span) -> &[Atom] {
        self.atoms[knot.start as usize].get_or_init(|| self.atoms(knot).into())
    }

    /// Each key's atoms are merged with those of its run that began their old words.
    fn atoms(&self, knot: Span) -> Vec<Atom> {
        let (view, reading, region) = (self.view, self.view.reading, self.view.reading.region);
        let within = |words: &'_ Words| [knot.start, knot.end].map(|at| words.partition_point(|it| it.cells[0] < at));
        let words = |key: KeyIx| self.words(key).each_ref().map(|all| &all[within(all)[0]..within(all)[1]]);
        let mut keys = reading.keys_in(knot.clone());
        keys.retain(|key| view.has(*key));
        let dropper = |atom: &Atom| atom.marks.iter().filter_map(|&mark| region.dropper(view.sight, mark)).max();
        let mut enders = Vec::from_iter(keys.iter().flat_map(|&key| words(key)[0].iter().map(move |word| (word, key))));
        enders.sort_unstable();
        let (mut atoms, mut revised) = (Vec::<Atom>::new(), Vec::<Atom>::new());
        for &key in &keys {
            let (own, seen) = (region.key(key), reading.seen_by(key));
            let cells = words(key).into_iter().flatten().flat_map(|word| &word.cells);
            let mut fresh = group(words(key), cells.flat_map(|&it| region.marks(it)).filter(|it| it.0 == key), key);
            while let Some(mut atom) = fresh.pop() {
                count_step();
                let may_merge = |&at: &usize| {
                    let earlier = &atoms[at];
                    // Another key has built on it, which raced this one or saw it taken back.
                    let is_forked = |word: &Word| {
                        let enders =
                            enders[enders.partition_point(|it| it.0 < word)..].iter().take_while(|it| it.0 == word);
                        let mut views = enders.filter(|it| !region.saw(key, it.1)).map(|it| reading.seen_by(it.1));
                        views.any(|then| earlier.acts(then) && !atom.acts(then))
                    };
                    (region.key(earlier.date).run, view.standing(earlier.date)) == (own.run, view.standing(key))
                        && [key, earlier.date].iter().all(|&it| region.key(it).how != How::Restyled)
                        && dropper(earlier).xor(dropper(&atom)).is_none_or(|choice| {
                            reading.fact(key).row == reading.fact(earlier.date).row && region.had_in_view(choice, key)
                        })
                        && !earlier.new.iter().any(is_forked)
                        && !earlier.marks.iter().any(|mark| seen.held.holders.contains(mark))
                        && !atoms[at..].iter().any(|it| {
                            ![key, earlier.date].contains(&it.date)
                                && seen.knows(it.date)
                                && overlap(&it.span, &earlier.span)
                        })
                };
                let beginner =
                    |word: &Word| atoms.iter().rposition(|it| it.new.contains(word) && region.saw(key, it.date));
                let Some(at) = atom.old.iter().filter_map(beginner).find(may_merge) else {
                    // An atom that is again what it was has its old date, so a slip counts for nothing.
                    let same = revised.iter().position(|it| {
                        it.new == atom.new
                            && it.old == atom.old
                            && it.revised.is_some_and(|by| reading.goes_on(key, by))
                            && view.standing(it.date) == view.standing(key)
                            && atom.marks.iter().all(|mark| it.marks.contains(mark))
                    });
                    atom.date = same.map_or(atom.date, |at| revised.remove(at).date);
                    // Erasing one's own space can join two words. But one that only a neighbour made read otherwise is no atom.
                    if atom.marks.is_empty() {
                        atom.marks = std::mem::take(&mut atom.slips).into();
                    }
                    // A letter that its own run erased and then mended comes and goes with its writing again.
                    let mended = atom.marks.iter().map(|it| it.1).filter(|&cell| !region.cell(cell).menders.is_empty());
                    for mark in Vec::from_iter(mended.filter_map(|cell| Some((region.cell(cell).writer?, cell)))) {
                        let hand = |key: KeyIx| (region.key(key).run, view.standing(key));
                        let lacks = |it: &Atom| !it.marks.contains(&mark) && !it.slips.contains(&mark);
                        if hand(mark.0) == hand(key) && atoms.iter().chain([&atom]).all(lacks) {
                            atom.marks.push(mark);
                        }
                    }
                    atoms.extend((!atom.marks.is_empty()).then_some(atom));
                    continue;
                };
                let earlier = Atom { revised: Some(key), ..atoms.remove(at) };
                let [old, new] = net([false, true].map(|new| [earlier.side(new), atom.side(new)].concat()));
                let marks = [&earlier.marks[..], &earlier.slips, &atom.marks, &atom.slips];
                fresh.extend(group([&old, &new], marks.into_iter().flatten().copied(), key));
                revised.push(earlier);
            }
        }
        atoms.extend(revised.into_iter().filter(|atom| atom.revised.is_some_and(|by| !view.went_on(atom.date, by))));
        atoms.sort_by_key(Atom::id);
        atoms.iter_mut().enumerate().for_each(|(index, atom)| atom.index = index);
        atoms
    }
}
