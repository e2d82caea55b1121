//! The text around an edit, hidden text included, as the burst finds it. It is read on demand, and only so far.

use std::ops::Range;

use smallvec::SmallVec;

use super::Burst;
use crate::Document;
use crate::local::{Op, RunIx, Slots};
use crate::state::{MarkKind, MarkList, Point, Standing, Stretch};

/// How far a window reaches past the last text that the burst took, and further in proportion to that text. The limits
/// count what is the same on every replica: characters, and breaks at which the next slot is not the next that its run
/// wrote.
const MOST_BREAKS: u32 = 48;
const MOST_CHARS: u32 = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// On the page before the burst, and still.
    Shown,
    /// On the page before the burst, which has deleted it.
    Taken,
    /// Hidden before the burst.
    Hidden,
    /// Written by the burst, and on the page.
    Typed,
    /// Written by the burst, and gone.
    Erased,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub stretch: Stretch,
    pub state: State,
    /// The burst keeps it, and whether only as of this edit.
    pub kept: bool,
    pub newly_kept: bool,
    /// This edit covers it from this slot on.
    pub cover_from: Option<u32>,
    /// How many breaks lie between it and the edit.
    pub reach: u32,
}

impl Piece {
    pub fn slots(&self) -> Slots {
        self.stretch.slots
    }

    /// It was on the page when the burst began.
    pub fn found(&self) -> bool {
        matches!(self.state, State::Shown | State::Taken)
    }

    pub fn on_page(&self) -> bool {
        matches!(self.state, State::Shown | State::Typed)
    }

    /// The burst has made it its own, by deleting or by keeping it.
    pub fn overwritten(&self) -> bool {
        self.state == State::Taken || (self.state == State::Shown && self.kept)
    }
}

struct Side {
    pieces: SmallVec<[Piece; 6]>,
    next: Option<Point>,
    breaks_left: u32,
    chars_left: u32,
    /// It ends at a limit, and not at the end of the document.
    cut_short: bool,
    /// Text that the run deleted earlier still counts as replaced: nothing shown has been passed, nor any replacement
    /// that the run wrote for it.
    adopts: bool,
}

/// Pieces are numbered from the edit outwards: -1 is the first on its left, and 0 the first on its right.
pub(super) struct Window<'a> {
    pub document: &'a Document,
    pub burst: &'a Burst,
    pub run: RunIx,
    /// The pieces between the nearest shown text on either side.
    pub core: Range<isize>,
    sides: [Side; 2],
    /// How many more visible characters on the left this edit deletes.
    pending: u32,
    writes: bool,
}

fn locate(index: isize) -> (usize, usize) {
    if index < 0 { (0, !index as usize) } else { (1, index as usize) }
}

impl<'a> Window<'a> {
    /// Around `point`, which is just after the `deletes` visible characters that the edit removes.
    #[inline]
    pub fn new(
        document: &'a Document,
        burst: &'a Burst,
        run: RunIx,
        point: Option<Point>,
        deletes: u32,
        writes: bool,
    ) -> Self {
        let adopts = if burst.set.ops.is_empty() { writes } else { burst.adopts };
        let side = || Side {
            pieces: SmallVec::new(),
            next: point,
            breaks_left: MOST_BREAKS,
            chars_left: MOST_CHARS,
            cut_short: false,
            adopts,
        };
        Self { document, burst, run, core: 0..0, sides: [side(), side()], pending: deletes, writes }
    }

    pub fn read_core(&mut self) {
        self.core = self.span_around(|piece| piece.state != State::Shown);
    }

    /// The pieces on both sides of the edit, up to the first that fails the test.
    #[inline]
    pub fn span_around(&mut self, belongs: impl Fn(&Piece) -> bool) -> Range<isize> {
        let mut span = 0..0;
        while self.get(span.start - 1).is_some_and(&belongs) {
            span.start -= 1;
        }
        while self.get(span.end).is_some_and(&belongs) {
            span.end += 1;
        }
        span
    }

    /// `None` beyond the document or the window's reach.
    #[inline]
    pub fn get(&mut self, index: isize) -> Option<&Piece> {
        let (side, offset) = locate(index);
        while offset >= self.sides[side].pieces.len() {
            self.read(side)?;
        }
        Some(&self.sides[side].pieces[offset])
    }

    /// Whether a piece is so near a limit of the window that the passage which it belongs to may go on beyond it.
    pub fn is_near_limit(&self, index: isize) -> bool {
        const NEAR: u32 = 8;
        let side = &self.sides[locate(index).0];
        side.cut_short && side.pieces.last().is_some_and(|last| self[index].reach + NEAR >= last.reach)
    }

    /// Splits a piece so that it keeps the `chars` nearest to the edit.
    pub fn split(&mut self, index: isize, chars: u32) {
        let (side, offset) = locate(index);
        let pieces = &mut self.sides[side].pieces;
        let mut outer = pieces[offset];
        if chars < outer.slots().len() {
            clip(&mut pieces[offset].stretch.slots, side, chars);
            let rest = outer.slots().len() - chars;
            clip(&mut outer.stretch.slots, 1 - side, rest);
            pieces.insert(offset + 1, outer);
        }
    }

    fn read(&mut self, side: usize) -> Option<()> {
        let (document, set) = (self.document, &self.burst.set);
        let point = self.sides[side].next.take()?;
        let mut stretch =
            if side == 0 { document.stretch_before(point, set) } else { document.stretch_after(point, set) }?;
        let deleted_now = side == 0 && self.pending > 0 && stretch.visible;
        if deleted_now {
            clip(&mut stretch.slots, side, self.pending);
            self.pending -= stretch.slots.len();
        }
        let state = self.state_of(&stretch, deleted_now, self.sides[side].adopts);
        let own_earlier = !stretch.written && self.run_of(stretch.slots.chain) == self.run;
        let this = &mut self.sides[side];
        let last = this.pieces.last();
        let is_break = last.is_some_and(|last| {
            let [left, right] = if side == 0 { [stretch.slots, last.slots()] } else { [last.slots(), stretch.slots] };
            !document.history.follows(left, right)
        });
        let reach = last.map_or(0, |last| last.reach) + u32::from(is_break);
        // Holding down backspace must not read all that it has deleted again for each key.
        if deleted_now || (state == State::Taken && self.writes) {
            this.breaks_left = this.breaks_left.max(MOST_BREAKS).saturating_add(2 * stretch.slots.len());
            this.chars_left = this.chars_left.saturating_add(4 * stretch.slots.len());
        } else if this.breaks_left < is_break.into() || this.chars_left == 0 {
            this.cut_short = true;
            return None;
        } else {
            this.breaks_left -= u32::from(is_break);
            clip(&mut stretch.slots, side, this.chars_left);
            this.chars_left -= stretch.slots.len();
        }
        let kept = state == State::Shown && document.marked_by(&stretch, MarkKind::Keep, set);
        if this.pieces.len() == this.pieces.inline_size() {
            this.pieces.reserve(MOST_BREAKS as usize);
        }
        this.pieces.push(Piece { stretch, state, kept, newly_kept: false, cover_from: None, reach });
        this.adopts &= state != State::Shown && !own_earlier;
        this.next = Some(if side == 0 { stretch.start() } else { stretch.end() });
        Some(())
    }

    #[inline]
    fn state_of(&self, stretch: &Stretch, deleted_now: bool, adopts: bool) -> State {
        let document = self.document;
        let adopted = |op: Op| {
            adopts
                && self.run_of(op.chain) == self.run
                && self.run_of(stretch.slots.chain) != self.run
                && document.standing(op) == Standing::InEffect
        };
        let mut deleters = document.marks.of_kind(stretch.marks, stretch.slots.start, MarkKind::Delete);
        match (stretch.written, stretch.visible && !deleted_now) {
            (true, true) => State::Typed,
            (true, false) => State::Erased,
            (false, true) => State::Shown,
            _ if deleted_now || deleters.any(|op| self.burst.set.holds(op) || adopted(op)) => State::Taken,
            _ => State::Hidden,
        }
    }

    #[inline]
    pub fn run_of(&self, chain: u32) -> RunIx {
        self.document.history.chain(chain).run
    }

    /// The operations that would hide slot `n` if their revert were undone.
    pub fn lifted_hiders(&self, marks: MarkList, n: u32) -> impl Iterator<Item = Op> + use<'a> {
        let document = self.document;
        let lifted =
            move |&(kind, op): &(MarkKind, Op)| document.standing(op) != Standing::Absent && !document.acts(kind, op);
        document.marks.hiders(marks, n).filter(lifted).map(|(_, op)| op)
    }

    /// The runs that a piece stands for: its writer's, and those whose revert brought it back.
    pub fn sponsors(&self, piece: &Piece) -> SmallVec<[RunIx; 2]> {
        let lifted = self.lifted_hiders(piece.stretch.marks, piece.slots().start).map(|op| op.chain);
        std::iter::once(piece.slots().chain).chain(lifted).map(|chain| self.run_of(chain)).collect()
    }

    #[inline]
    pub fn stands_for(&self, piece: &Piece, run: RunIx) -> bool {
        self.run_of(piece.slots().chain) == run
            || self.lifted_hiders(piece.stretch.marks, piece.slots().start).any(|op| self.run_of(op.chain) == run)
    }

    /// The marks that hide a piece.
    pub fn hiders(&self, piece: &Piece) -> impl Iterator<Item = (MarkKind, Op)> + use<'a> {
        let document = self.document;
        document
            .marks
            .hiders(piece.stretch.marks, piece.slots().start)
            .filter(move |&(kind, op)| document.acts(kind, op))
    }

    /// The runs because of which a piece is hidden: its deleters, and its writer if that is taken back.
    pub fn hiding_runs(&self, piece: &Piece) -> impl Iterator<Item = RunIx> + use<'a> {
        let history = &self.document.history;
        let writer = (piece.stretch.writer != Standing::InEffect).then_some(piece.slots().chain);
        writer.into_iter().chain(self.hiders(piece).map(|(_, op)| op.chain)).map(|chain| history.chain(chain).run)
    }

    /// Whether one of those passes a test. That is asked first, since it costs less than a mark's standing.
    #[inline]
    pub fn hidden_by(&self, piece: &Piece, test: impl Fn(RunIx) -> bool) -> bool {
        let mut hiders = self.document.marks.hiders(piece.stretch.marks, piece.slots().start);
        (piece.stretch.writer != Standing::InEffect && test(self.run_of(piece.slots().chain)))
            || hiders.any(|(kind, op)| test(self.run_of(op.chain)) && self.document.acts(kind, op))
    }

    pub fn chars(&self, piece: &Piece) -> impl DoubleEndedIterator<Item = char> + use<'a> {
        let (slots, chain) = (piece.slots(), self.document.history.chain(piece.slots().chain));
        (slots.start..slots.end).map(|n| chain.char(n))
    }

    /// The characters of those pieces in a range that are in one state.
    pub fn spelled(&self, range: Range<isize>, state: State) -> impl DoubleEndedIterator<Item = char> {
        self.pieces(range).filter(move |piece| piece.state == state).flat_map(|piece| self.chars(piece))
    }

    /// The numbers of all pieces read so far.
    pub fn read_so_far(&self) -> Range<isize> {
        -(self.sides[0].pieces.len() as isize)..self.sides[1].pieces.len() as isize
    }

    /// Pieces that have been read, in document order.
    pub fn pieces(&self, range: Range<isize>) -> impl DoubleEndedIterator<Item = &Piece> + Clone {
        range.map(|index| &self[index])
    }
}

/// Keeps at most `chars` slots, at the end that is nearest to the edit for a piece on `side`.
fn clip(slots: &mut Slots, side: usize, chars: u32) {
    let chars = chars.min(slots.len());
    if side == 0 {
        slots.start = slots.end - chars;
    } else {
        slots.end = slots.start + chars;
    }
}

impl std::ops::Index<isize> for Window<'_> {
    type Output = Piece;

    #[inline]
    fn index(&self, index: isize) -> &Piece {
        let (side, offset) = locate(index);
        &self.sides[side].pieces[offset]
    }
}

impl std::ops::IndexMut<isize> for Window<'_> {
    #[inline]
    fn index_mut(&mut self, index: isize) -> &mut Piece {
        let (side, offset) = locate(index);
        &mut self.sides[side].pieces[offset]
    }
}
