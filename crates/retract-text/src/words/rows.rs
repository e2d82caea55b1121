//! Replays a region's keys, and works out which earlier keys and edits of its run each belongs with.
//!
//! Keys are read in *pieces*: as many in a row as no version parts, and between which their writer saw nothing new.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::edits::{Atom, Edit, Span, overlap};
use super::region::{CellIx, How, KeyIx, Mark, Region, Standing};
use super::spelling::split;
use super::view::{Held, View};

pub(super) type PieceIx = u32;
/// In order.
pub(super) type Pieces = SmallVec<[PieceIx; 4]>;

const NO_PIECE: PieceIx = PieceIx::MAX;

pub(super) struct Piece {
    pub keys: Range<KeyIx>,
    /// From the first cell that they marked to the last, and the one that they left before the caret.
    pub marked: Span,
    caret: Option<CellIx>,
    /// What was held when it began.
    held: Rc<Held>,
    /// Its keys in a row, which end with it.
    pub row: Pieces,
    /// What those add up to, with the earlier edits that they absorbed.
    pub edit: OnceCell<Rc<Edit>>,
    /// The later pieces whose edits it is in.
    pub member_of: Pieces,
    /// The earlier pieces that its edit is one site with, and the later ones that name it so.
    pub ties: Pieces,
    pub tied_by: Pieces,
    /// It is out in some version.
    pub is_ever_out: bool,
}

pub(crate) struct Reading<'a> {
    pub(super) region: &'a Region,
    /// By key: its cells in order, and its piece.
    pub(super) marked: Vec<SmallVec<[CellIx; 4]>>,
    pub(super) piece_of: Vec<PieceIx>,
    pub(super) pieces: Vec<Piece>,
    /// The pieces that are near one which is out in some version. No others can hold anything.
    pub(super) holders: Vec<PieceIx>,
    /// By cell: the pieces whose edits have changed it or spanned it, each with whether it has the cell before too.
    pieces_at: Vec<SmallVec<[(PieceIx, bool); 2]>>,
    /// For a cell that was pasted as another style of one, or added to that: that one.
    pub(super) styles: FxHashMap<CellIx, CellIx>,
    /// The edits that are only a part of what a piece ends.
    pub(super) parts: RefCell<FxHashMap<Pieces, Rc<Edit>>>,
    /// The cells of the given text, and its words as ranges of those.
    given: OnceCell<(Vec<CellIx>, Vec<Range<usize>>)>,
}

/// What the keys of a row have done so far, as far as it says when the row must be read.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// The characters that it has typed and left, less the others that it has cut.
    growth: i64,
    has_blank: bool,
}

impl<'a> Reading<'a> {
    pub fn of(region: &'a Region) -> Self {
        let (mut reading, starts) = (Self::empty(region), piece_starts(region));
        let (mut held, mut tallies) = (Rc::new(Held::default()), Vec::<Tally>::new());
        let (mut next, mut is_calm) = (0, true);
        while let Some(key) = region.keys.get(next as usize) {
            // A key that saw just what the one before it left, where nothing was held, finds nothing held.
            is_calm &= next == 0 || region.knows(&key.saw, next - 1) && saw_the_same(region, next);
            if reading.marked[next as usize].is_empty() {
                next += 1;
                continue;
            }
            if !is_calm {
                held = Rc::new(reading.holds(&key.saw));
            }
            is_calm = held.marks.is_empty() && held.holders.is_empty();
            let earlier = reading.row_before(View { reading: &reading, sight: &key.saw, held: &held }, next);
            let mut tally = earlier.map_or_else(Tally::default, |piece| tallies[piece as usize]);
            next = reading.add_piece(next, earlier, &mut tally, &starts, &held);
            tallies.push(tally);
            reading.tie(reading.pieces.len() as PieceIx - 1);
        }
        reading
    }

    fn empty(region: &'a Region) -> Self {
        let mut marked = vec![SmallVec::<[CellIx; 4]>::new(); region.keys.len()];
        for index in 0..region.end() {
            region.marks(index).for_each(|(key, _)| marked[key as usize].push(index));
        }
        marked.iter_mut().for_each(SmallVec::dedup);
        let (piece_of, pieces_at) = (vec![NO_PIECE; region.keys.len()], vec![SmallVec::new(); region.cells.len()]);
        let (pieces, holders, styles, parts, given) = Default::default();
        Self { region, marked, piece_of, pieces, holders, pieces_at, styles, parts, given }
    }

    pub(super) fn piece(&self, piece: PieceIx) -> &Piece {
        &self.pieces[piece as usize]
    }

    /// The version in which a piece began.
    pub(super) fn seen_by(&self, piece: PieceIx) -> View<'_> {
        let piece = self.piece(piece);
        View { reading: self, sight: &self.region.key(piece.keys.start).saw, held: &piece.held }
    }

    pub(super) fn pieces_among(&self, cells: Span) -> impl Iterator<Item = PieceIx> {
        let start = cells.start;
        let at = move |cell: CellIx| self.pieces_at[cell as usize].iter().filter(move |it| cell == start || !it.1);
        cells.flat_map(at).map(|it| it.0)
    }

    pub(super) fn given_word(&self, cell: CellIx) -> Option<SmallVec<[CellIx; 10]>> {
        let (cells, words) = self.given.get_or_init(|| {
            let given = (0..).zip(&self.region.cells).filter(|it| it.1.writer.is_none() && !it.1.is_guard());
            let (cells, text): (Vec<CellIx>, Vec<char>) = given.map(|(index, cell)| (index, cell.ch)).unzip();
            (cells, split(&text).collect())
        });
        let place = cells.binary_search(&cell).ok()?;
        Some(cells[words[words.partition_point(|word| word.end <= place)].clone()].into())
    }

    /// What a key cut and what it typed, in order. The soft spaces that it only had to write are neither.
    fn cut_and_typed(&self, key: KeyIx) -> [impl DoubleEndedIterator<Item = CellIx>; 2] {
        [false, true].map(|typed| {
            self.marked[key as usize].iter().copied().filter(move |&cell| match self.region.cell(cell) {
                cell if typed => {
                    cell.writer == Some(key) && !cell.is_soft || cell.menders.iter().any(|it| it[0] == key)
                }
                cell => cell.cutters.contains(&key),
            })
        })
    }

    /// The cell before a place on the page that a key saw, on which its soft spaces showed too.
    fn shown_before(&self, seen: View, key: KeyIx, cell: CellIx) -> Option<CellIx> {
        let is_soft = |cell: CellIx| self.region.cell(cell).is_soft && self.region.cell(cell).writer == Some(key);
        (0..cell).rfind(|&cell| seen.shows(cell) || is_soft(cell))
    }

    fn caret_after(&self, seen: View, key: KeyIx) -> Option<CellIx> {
        let [mut cut, mut typed] = self.cut_and_typed(key);
        typed.next_back().or_else(|| self.shown_before(seen, key, cut.next()?))
    }

    /// Whether a key types or erases at a caret.
    fn is_at(&self, seen: View, key: KeyIx, caret: Option<CellIx>) -> bool {
        let [mut cut, mut typed] = self.cut_and_typed(key);
        match (cut.next_back(), typed.next()) {
            (Some(last), _) => caret == Some(last) || caret == self.shown_before(seen, key, last),
            (None, Some(first)) => caret == self.shown_before(seen, key, first),
            (None, None) => false,
        }
    }

    /// A key goes on from the run's last if it types or erases where that left the caret.
    fn row_before(&self, seen: View, key: KeyIx) -> Option<PieceIx> {
        let region = self.region;
        let last =
            region.key(key).follows.filter(|&last| [key, last].iter().all(|&it| region.key(it).how == How::Typed))?;
        let index = Some(self.piece_of[last as usize]).filter(|&piece| piece != NO_PIECE)?;
        let (piece, is_singled_out) = (self.piece(index), seen.sight.standings[last as usize].1);
        let edit = piece.edit.get().filter(|_| piece.keys.end == last + 1 && !is_singled_out)?;
        let is_whole = edit.pieces.iter().all(|&piece| seen.standing_of(piece) == Standing::InEffect);
        (is_whole && self.is_at(seen, key, piece.caret) && self.is_undisturbed(edit, seen, &[])).then_some(index)
    }

    /// Whether an edit may be read anew with later keys: it is a change, nobody has since worked inside it, it reads as
    /// it did, and no hold of its own bites. The pieces of `row` do not count.
    fn is_undisturbed(&self, edit: &Edit, seen: View, row: &[PieceIx]) -> bool {
        let cells = |edit: &Edit| Vec::from_iter(edit.atoms.iter().flat_map(Atom::cells));
        let is_inside = |span: &Span, other: &Edit| {
            !self.region.saw(edit.last_key, other.last_key)
                && !row.contains(&other.last())
                && other.atoms_over(span.clone()).next().is_some()
        };
        let reads_the_same = || {
            !edit.span.iter().any(|span| seen.edits_among(span.clone()).iter().any(|other| is_inside(span, other)))
                && cells(&seen.read(&edit.pieces, row)) == cells(edit)
        };
        let is_latest = seen.sight.before == edit.last_key + 1 && saw_the_same(self.region, edit.last_key + 1);
        edit.changes().next().is_some()
            && !edit.changes().any(|atom| self.parting(atom).is_some())
            && !seen.held.holders.contains(&edit.last())
            && edit.changes().all(|atom| atom.acts(&seen))
            && (is_latest || reads_the_same())
    }

    /// Adds the piece that begins with a key, and gives the key after it.
    fn add_piece(
        &mut self,
        first: KeyIx,
        earlier: Option<PieceIx>,
        tally: &mut Tally,
        starts: &[Start],
        held: &Rc<Held>,
    ) -> KeyIx {
        let (region, index) = (self.region, self.pieces.len() as PieceIx);
        let row = Pieces::from_iter(earlier.iter().flat_map(|&piece| &self.piece(piece).row).copied().chain([index]));
        let (mut end, mut marked) = (first, self.marked[first as usize][0]..0);
        let caret = loop {
            self.piece_of[end as usize] = index;
            let (cells, seen) =
                (&self.marked[end as usize], |key| View { reading: self, sight: &region.key(key).saw, held });
            marked = marked.start.min(cells[0])..marked.end.max(cells[cells.len() - 1] + 1);
            let (caret, [cut, typed]) = (self.caret_after(seen(end), end), self.cut_and_typed(end));
            // A row ends where it comes to nothing, or parts a word. It can do neither anywhere else.
            let mut may_part = false;
            for ch in typed.map(|cell| region.cell(cell).ch) {
                may_part |= !tally.has_blank && !ch.is_alphanumeric();
                *tally = Tally { growth: tally.growth + 1, has_blank: tally.has_blank || ch.is_whitespace() };
            }
            tally.growth -= cut.count() as i64;
            end += 1;
            let goes_on =
                starts.get(end as usize).is_some_and(|start| !start.must) && !self.marked[end as usize].is_empty();
            if !goes_on || may_part || tally.growth == 0 || !self.is_at(seen(end), end, caret) {
                break caret;
            }
        };
        let (held, is_ever_out, (edit, member_of, ties, tied_by)) =
            (held.clone(), starts[first as usize].is_ever_out, Default::default());
        self.pieces.push(Piece {
            keys: first..end,
            marked,
            caret,
            held,
            row,
            edit,
            member_of,
            ties,
            tied_by,
            is_ever_out,
        });
        end
    }

    /// A row absorbs the undisturbed edits of its run whose values it changes, or that are the other half of a cut and
    /// an insertion at one place. It is tied to the disturbed ones, to those that it writes against, and to those
    /// beside it in its change.
    fn tie(&mut self, piece: PieceIx) {
        let (region, seen, mut members) = (self.region, self.seen_by(piece), self.piece(piece).row.clone());
        let (row, mut ties) = (seen.read(&members, &[]), Pieces::new());
        let is_other = |it: PieceIx| region.key(self.piece(it).keys.start).run == row.run && !row.pieces.contains(&it);
        let standing = |it: PieceIx| (is_other(it) && seen.has(it)).then(|| seen.standing_of(it));
        let previous = region.key(self.piece(row.pieces[0]).keys.start).follows;
        let others = self.edits_among(row.surroundings(), &standing);
        for other in others.iter().filter(|it| !seen.is_out(it.last_key) && row.span.is_some()) {
            let Some(span) = &other.span else { continue };
            let is_its = |word| other.change_with(true, word).is_some();
            let is_changed = row.values(false).any(is_its);
            let is_against = row.flanks().into_iter().flatten().any(|word| word.is_value && is_its(word));
            let is_beside =
                (is_against || overlap(&row.reach(), span)) && !adds_a_sentence(other) && !adds_a_sentence(&row);
            let is_only = |edit: &Edit, new: bool| edit.has_values(new) && !edit.has_values(!new);
            let is_pair = is_beside
                && (is_only(other, false) && is_only(&row, true) && other.flanks() == row.flanks()
                    || is_only(other, true) && is_only(&row, false) && previous == Some(other.last_key));
            let is_one_change = region.key(other.last_key).change == region.key(row.last_key).change;
            let is_erased = |&(by, cell): &Mark| {
                let has = |new: bool| {
                    row.atoms_over(cell..cell + 1).flat_map(|it| it.side(new)).any(|it| it.cells.contains(&cell))
                };
                region.cell(cell).writer == Some(by) && has(false) && !has(true)
            };
            let is_erased = other.changes().flat_map(|atom| &atom.marks).all(is_erased)
                && !seen.held.holders.contains(&other.last());
            let is_typed = [row.last_key, other.last_key].iter().all(|&key| region.key(key).how != How::Pasted);
            if seen.sight.standings[other.last_key as usize].1 {
                ties.extend(is_changed.then_some(other.last()));
            } else if is_typed
                && (is_erased || (is_changed || is_pair) && self.is_undisturbed(other, seen, &row.pieces))
            {
                members.extend_from_slice(&other.pieces);
                ties.extend_from_slice(&self.piece(other.last()).ties);
            } else if is_changed || is_pair || is_beside && (is_one_change || is_against && row.has_values(true)) {
                ties.push(other.last());
            }
        }
        members.sort_unstable();
        members.dedup();
        let edit = if members == row.pieces { row } else { seen.read(&members, &[]) };
        self.index(piece, edit, ties);
    }

    fn index(&mut self, piece: PieceIx, edit: Edit, ties: Pieces) {
        let is_foreign = |other: PieceIx| self.piece(other).is_ever_out && other != piece;
        if self.pieces_among(edit.surroundings()).any(is_foreign) {
            self.holders.push(piece);
        }
        let marked = self.piece(piece).marked.clone();
        let spans = edit.atoms.iter().map(|atom| &atom.span);
        let span = spans.fold(marked, |all, span| all.start.min(span.start)..all.end.max(span.end));
        span.clone().for_each(|cell| self.pieces_at[cell as usize].push((piece, cell > span.start)));
        if self.region.key(edit.last_key).how == How::Restyled {
            let ([cut, typed], seen) = (self.cut_and_typed(edit.last_key).map(Vec::from_iter), self.seen_by(piece));
            let old = cut.first().copied().or_else(|| self.shown_before(seen, edit.last_key, *typed.first()?));
            self.styles.extend(typed.into_iter().filter_map(|cell| Some((cell, old?))));
        }
        edit.pieces.iter().filter(|&&it| it != piece).for_each(|&it| self.pieces[it as usize].member_of.push(piece));
        ties.iter().for_each(|&it| self.pieces[it as usize].tied_by.push(piece));
        let own = &mut self.pieces[piece as usize];
        (own.ties, own.edit) = (ties, Rc::new(edit).into());
    }
}

fn adds_a_sentence(edit: &Edit) -> bool {
    !edit.has_values(false) && edit.side(true).any(|word| word.is_stop)
}

/// Whether a key saw nothing but the key before it that this one had not.
fn saw_the_same(region: &Region, key: KeyIx) -> bool {
    let [last, own] = [key - 1, key].map(|key| &region.key(key).saw);
    last.unseen == own.unseen && Rc::ptr_eq(&last.standings, &own.standings)
}

#[derive(Clone, Copy)]
struct Start {
    /// The key cannot be in one piece with the key before it.
    must: bool,
    is_ever_out: bool,
}

fn piece_starts(region: &Region) -> Vec<Start> {
    let is_typed = |key: KeyIx| region.key(key).how == How::Typed;
    let goes_on = |key: KeyIx| {
        key > 0
            && region.key(key).follows == Some(key - 1)
            && is_typed(key)
            && is_typed(key - 1)
            && saw_the_same(region, key)
    };
    let keys = 0..region.keys.len() as KeyIx;
    let mut starts = Vec::from_iter(keys.map(|key| Start { must: !goes_on(key), is_ever_out: false }));
    region.choices.droppers.keys().for_each(|mark| starts[mark.0 as usize].is_ever_out = true);
    for key in 1..starts.len() {
        starts[key].must |= starts[key].is_ever_out != starts[key - 1].is_ever_out;
    }
    let mut last = None;
    for sight in region.keys.iter().map(|key| &key.saw).chain([&region.now]) {
        sight.unseen.iter().for_each(|it| starts[it.1 as usize].must = true);
        if !last.replace(&sight.standings).is_some_and(|last| Rc::ptr_eq(last, &sight.standings)) {
            for (index, (start, standing)) in starts.iter_mut().zip(sight.standings.iter()).enumerate() {
                start.must |= index > 0 && sight.standings[index - 1] != *standing;
                start.is_ever_out |= standing.0 != Standing::InEffect;
            }
        }
    }
    starts
}
