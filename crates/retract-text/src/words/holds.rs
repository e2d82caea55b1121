//! An edit that builds on another keeps that as it saw it. So a hold changes nothing when it is made, and reverts and
//! undos mirror each other.

use std::ops::Range;

use smallvec::SmallVec;

use super::edits::{Atom, AtomIx, Edit, EditIx};
use super::net::{Net, Word};
use super::page::{Mark, Page};
use super::region::CellIx;

/// The most values in a replacement that one changed value holds whole.
const SHORT: usize = 3;

pub(super) struct Hold {
    /// It counts while all these act. The first is its own edit's.
    pub when: SmallVec<[AtomIx; 2]>,
    pub marks: Vec<(Mark, bool)>,
}

/// An edit while it is read. Its atoms are numbered from `first`, and `seen` lacks its keys.
#[derive(Clone, Copy)]
struct Mine<'a> {
    seen: Page<'a>,
    net: &'a Net,
    atoms: &'a [Atom],
    first: AtomIx,
}

pub(super) fn holds_of(seen: Page, net: &Net, atoms: &[Atom], first: AtomIx) -> Vec<Hold> {
    let (mine, reading) = (Mine { seen, net, atoms, first }, seen.reading);
    let Some(&last) = seen.without.last() else { return Vec::new() };
    let extent = net.extent(reading.region);
    let around = extent.start.saturating_sub(1)..(extent.end + 1).min(reading.region.cells.len() as CellIx);
    let mut others = reading.edits_among(seen, around);
    others.retain(|&edit| reading.is_ever_out[reading.edit(edit).last() as usize] || reading.edit(edit).keys.iter().any(|&key| reading.is_ever_out[key as usize]));
    if others.is_empty() {
        return Vec::new();
    }
    let mut holds = Vec::from_iter(mine.changes().filter_map(|(index, atom)| mine.words_whole(index, atom, &others)));
    for &edit in &others {
        let is_own = reading.region.key(reading.edit(edit).last()).run == reading.region.key(last).run;
        let meetings = [true, false].into_iter().filter(|&is_in| !(is_in && is_own));
        holds.extend(meetings.filter_map(|is_in| Meeting::new(mine, edit, is_in)?.hold()));
    }
    holds.retain(|hold| !hold.marks.is_empty());
    holds
}

impl<'a> Mine<'a> {
    fn changes(self) -> impl Iterator<Item = (AtomIx, &'a Atom)> + Clone {
        (self.first..).zip(self.atoms).filter(|(_, atom)| !atom.is_mend)
    }

    fn written(self) -> impl Iterator<Item = (AtomIx, &'a Word)> + Clone {
        self.changes().flat_map(|(index, atom)| atom.new.iter().filter(|word| word.is_value).map(move |word| (index, word)))
    }

    /// The atom that ends a word.
    fn cutter_of(self, word: &Word) -> Option<AtomIx> {
        let from = self.atoms.partition_point(|atom| atom.span.end <= word.first());
        let near = (self.first..).zip(self.atoms).skip(from).take_while(|(_, atom)| atom.span.start <= word.last());
        near.filter(|(_, atom)| !atom.is_mend).find(|(_, atom)| atom.old.iter().any(|old| old.shares_with(word))).map(|it| it.0)
    }

    fn hold(self, when: impl IntoIterator<Item = AtomIx>, atoms: impl IntoIterator<Item = AtomIx>) -> Hold {
        let (seen, reading) = (self.seen, self.seen.reading);
        let marks = atoms.into_iter().flat_map(|atom| &reading.atom(atom).marks);
        let marks = marks.filter(|mark| reading.is_ever_out[mark.1 as usize]).map(|&mark| (mark, seen.acts(mark)));
        Hold { when: when.into_iter().collect(), marks: marks.collect() }
    }

    /// No word is formed: an atom keeps all that lies under it. Only to delete a word that came whole keeps nothing.
    fn words_whole(self, index: AtomIx, atom: &Atom, others: &[EditIx]) -> Option<Hold> {
        let reading = self.seen.reading;
        let is_held = |&other: &AtomIx| {
            let other = reading.atom(other);
            let is_one_sided = other.old.is_empty() || other.new.is_empty();
            others.binary_search(&other.edit).is_ok() && !(atom.new.is_empty() && is_one_sided)
        };
        Some(self.hold([index], reading.atoms_among(atom.span.clone()).filter(is_held)))
    }
}

/// What has become of a value that a site showed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Stands,
    /// By an atom of this edit.
    Cut(AtomIx),
    /// By that of an earlier one.
    Struck(AtomIx),
}

/// An edit, and the part of another run's site that it saw in effect, or the part that it saw taken back.
struct Meeting<'a> {
    mine: Mine<'a>,
    theirs: &'a Edit,
    is_in: bool,
    atoms: Vec<AtomIx>,
    /// Their values that showed, and all their words that did not.
    shown: Vec<(&'a Word, Fate)>,
    hidden: Vec<&'a Word>,
}

impl<'a> Meeting<'a> {
    fn new(mine: Mine<'a>, edit: EditIx, is_in: bool) -> Option<Self> {
        let (seen, reading) = (mine.seen, mine.seen.reading);
        let is_part = |&atom: &AtomIx| !reading.atom(atom).is_mend && seen.atom_acts(atom) == is_in;
        let atoms = Vec::from_iter(reading.edit(edit).atoms.clone().filter(is_part));
        let mut meeting = Self { mine, theirs: reading.edit(edit), is_in, atoms, shown: Vec::new(), hidden: Vec::new() };
        meeting.hidden = meeting.side(false).map(|it| it.1).collect();
        let values = meeting.side(true).filter(|it| it.1.is_value);
        meeting.shown = values.filter_map(|(_, word)| Some((word, meeting.fate(edit, word)?))).collect();
        (!meeting.atoms.is_empty()).then_some(meeting)
    }

    fn side(&self, shown: bool) -> impl DoubleEndedIterator<Item = (AtomIx, &'a Word)> {
        let reading = self.mine.seen.reading;
        self.atoms.iter().flat_map(move |&index| {
            let atom = reading.atom(index);
            if shown == self.is_in { &atom.new } else { &atom.old }.iter().map(move |word| (index, word))
        })
    }

    /// `None` for a word that had gone in some other way.
    fn fate(&self, edit: EditIx, word: &Word) -> Option<Fate> {
        let (seen, reading, region) = (self.mine.seen, self.mine.seen.reading, self.mine.seen.reading.region);
        let ends_it = |&index: &AtomIx| {
            let atom = reading.atom(index);
            atom.edit > edit && !atom.is_mend && seen.counts(index) && atom.old.iter().any(|old| old.shares_with(word))
        };
        match reading.atoms_among(word.first()..word.last() + 1).filter(ends_it).min() {
            Some(atom) => {
                let other = region.key(reading.edit(reading.atom(atom).edit).last());
                let knew = region.knows(&other.saw, self.theirs.keys[0]);
                (knew && other.run != region.key(self.theirs.last()).run).then_some(Fate::Struck(atom))
            }
            None if !word.cells.iter().any(|&cell| seen.is_lit(cell)) => None,
            None => Some(self.mine.cutter_of(word).map_or(Fate::Stands, Fate::Cut)),
        }
    }

    fn hidden_values(&self) -> impl Iterator<Item = &'a Word> + Clone {
        self.hidden.iter().copied().filter(|word| word.is_value)
    }

    fn hold(&self) -> Option<Hold> {
        let (mine, region) = (self.mine, self.mine.seen.reading.region);
        let all_gone = self.shown.iter().all(|it| it.1 != Fate::Stands);
        let struck = || self.shown.iter().filter_map(|it| if let Fate::Struck(atom) = it.1 { Some(atom) } else { None });
        let cut = self.shown.iter().find_map(|it| if let Fate::Cut(atom) = it.1 { Some(atom) } else { None });
        let whole = || self.atoms.iter().copied();
        let has_original = self.hidden_values().next().is_some();
        if let Some(cut) = cut.filter(|_| has_original)
            && let Some((written, _)) = mine.written().min_by_key(|it| it.0.abs_diff(cut))
        {
            if self.shown.len() <= SHORT && !self.hides_a_sentence() {
                return Some(mine.hold([cut, written], whole()));
            }
            if self.shown.len() > SHORT && all_gone {
                return Some(mine.hold([cut, written].into_iter().chain(struck()), whole()));
            }
        }
        let extent = mine.net.extent(region);
        if all_gone && self.hidden_values().any(|word| extent.start <= word.last() && word.first() < extent.end) {
            if let Some(cuts) = self.cuts_around() {
                return Some(mine.hold(cuts.into_iter().chain(cut).chain(struck()), whole()));
            }
            if let Some(typed) = self.typed_back() {
                return Some(mine.hold(typed.into_iter().chain(cut).chain(struck()), self.side(false).map(|it| it.0)));
            }
        }
        self.line_end()
    }

    /// Whether their hidden side holds a whole sentence.
    fn hides_a_sentence(&self) -> bool {
        let is_edge = |side: usize| self.theirs.flanks[side].as_ref().is_none_or(|word| word.is_stop);
        let rows = Vec::from_iter(self.hidden.split(|word| word.is_stop));
        let is_whole = |index: usize| (index > 0 || is_edge(0)) && (index + 1 < rows.len() || is_edge(1));
        (0..rows.len()).any(|index| is_whole(index) && rows[index].iter().any(|word| word.is_value))
    }

    /// The cells from their first value to their last.
    fn place(&self) -> Range<CellIx> {
        let values = || self.hidden_values().chain(self.shown.iter().map(|it| it.0));
        values().map(Word::first).min().unwrap_or(0)..values().map(Word::last).max().map_or(0, |cell| cell + 1)
    }

    /// The atoms by which this edit cut the nearest value on each side of their place, or the last of its sentence.
    fn cuts_around(&self) -> Option<SmallVec<[AtomIx; 2]>> {
        let (mine, net, place) = (self.mine, self.mine.net, self.place());
        let (left, right) = (|| net.before.iter().rev().filter(|word| word.last() < place.start), || net.before.iter().filter(|word| word.first() >= place.end));
        let nearest = [left().find(|word| word.is_value), right().find(|word| word.is_value)];
        if let [Some(a), Some(b)] = nearest.map(|word| word.filter(|word| !self.is_their_runs(word)).and_then(|word| mine.cutter_of(word))) {
            return Some([a, b].into());
        }
        let stops = [left().find(|word| word.is_stop), right().find(|word| word.is_stop)];
        let sentence = stops[0].map_or(0, |word| word.last())..stops[1].map_or(CellIx::MAX, |word| word.first());
        let is_in_sentence = |word: &&Word| word.is_value && sentence.contains(&word.first());
        let is_emptied = !net.after.iter().any(|word| is_in_sentence(&word)) && !self.hidden.iter().any(|word| word.is_stop);
        let had_more = self.theirs.flanks.iter().flatten().any(|word| word.is_value) || stops[1].is_some_and(|word| word.differs);
        let last = net.old().filter(is_in_sentence).chain(stops[1].filter(|word| word.differs)).find_map(|word| mine.cutter_of(word));
        last.filter(|_| is_emptied && had_more).map(|atom| SmallVec::from_slice(&[atom]))
    }

    /// What their run's own words replaced may return as well.
    fn is_their_runs(&self, word: &Word) -> bool {
        let region = self.mine.seen.reading.region;
        let run = region.key(self.theirs.last()).run;
        self.is_in && word.cells.iter().any(|&cell| region.cell(cell).writer.is_some_and(|key| region.key(key).run == run))
    }

    /// The atoms by which this edit wrote their hidden values again.
    fn typed_back(&self) -> Option<SmallVec<[AtomIx; 2]>> {
        let (written, region) = (Vec::from_iter(self.mine.written()), self.mine.seen.reading.region);
        let is_it = |row: &&[(AtomIx, &Word)]| row.iter().zip(self.hidden_values()).all(|(own, old)| own.1.is_spelt_as(old, region));
        written.windows(self.hidden_values().count()).find(is_it).map(|row| row.iter().map(|it| it.0).collect())
    }

    /// Values that are written into a line that they added keep that line's end.
    fn line_end(&self) -> Option<Hold> {
        let (mine, net, region) = (self.mine, self.mine.net, self.mine.seen.reading.region);
        let is_end = |word: &Word| region.cell(word.first()).ch == '\n';
        let (written, _) = mine.written().next().filter(|_| self.hidden.is_empty() && !net.new_words().any(is_end))?;
        let mut near = net.flanks().into_iter().flatten().chain(net.old());
        near.find(|word| self.shown.iter().any(|it| it.0.shares_with(word)))?;
        let stands = |&cell: &CellIx| region.cell(cell).ch == '\n' && mine.seen.is_lit(cell) && !net.old().any(|word| word.first() == cell);
        let (first, last) = (self.side(true).next()?.1, self.side(true).next_back()?.1);
        let end = match is_end(first) {
            true => (first.first()..net.changed.start).rfind(stands),
            false => (net.changed.end..last.last() + 1).find(stands),
        };
        let (atom, _) = self.side(true).find(|it| Some(it.1.first()) == end)?;
        Some(mine.hold([written], [atom]))
    }
}
