//! The holds of an edit on whole replacements: rules 3 and 4 of docs/reverts.md.

use retract_prose::{is_letter, is_line_end};

use super::edits::{Atom, Edit, Word, overlap};
use super::holds::{Force, Hold, Pins};
use super::region::{CellIx, How, KeyIx, Mark, Standing};
use super::rows::{PieceIx, Reading};
use super::sites::Site;
use super::spelling::is_stop;
use super::view::View;

/// The most values in a replacement that one changed value holds whole.
const SHORT: usize = 3;
/// How many blanks and marks may stand between a sentence and the stop before it.
const MOST_MARKS: usize = 32;

impl Reading<'_> {
    pub(super) fn site_holds(&self, edit: &Edit) -> Vec<Hold> {
        let seen = self.seen_by(edit.last());
        let is_other = |piece: PieceIx| {
            let key = self.piece(piece).keys.start;
            seen.has(piece) && (self.region.key(key).run != edit.run || seen.is_out(key))
        };
        let standing = |piece: PieceIx| is_other(piece).then(|| seen.standing_of(piece));
        let mut sites = self.sites(self.edits_among(edit.surroundings(), &standing), &standing);
        sites.retain(|site| site.edits.iter().flat_map(|it| &it.pieces).any(|&piece| self.piece(piece).is_ever_out));
        let meetings = sites.iter().flat_map(|site| [true, false].map(|new| Meeting::new(seen, edit, site, new)));
        let meetings = Vec::from_iter(meetings.flatten());
        let holds =
            |it: &Meeting| [it.overwritten(), it.surrounded(), it.typed_back(), it.line_ends(), it.supplied(&meetings)];
        meetings.iter().flat_map(holds).flatten().collect()
    }
}

/// An edit, and another site as that edit saw it.
struct Meeting<'a> {
    seen: View<'a>,
    edit: &'a Edit,
    site: &'a Site,
    /// Whether it is the site's new side that showed.
    new: bool,
    /// The values of the side that showed, and those of the other.
    near: Vec<&'a Word>,
    far: Vec<&'a Word>,
}

impl<'a> Meeting<'a> {
    fn new(seen: View<'a>, edit: &'a Edit, site: &'a Site, new: bool) -> Option<Self> {
        site.atoms().find(|it| it.1.acts(&seen) == new)?;
        let [near, far] = [new, !new].map(|side| site.values(side));
        Some(Self { seen, edit, site, new, near, far })
    }

    fn pins(&self, wanted: impl Fn(&Atom) -> bool) -> Pins {
        // What was hidden by others who did not know of the site is not held.
        let was_seen = |word: &Word| {
            !word.is_value || !self.near.contains(&word) || self.was_on_page(word) || self.struck(word).is_some()
        };
        let is_as_seen = |atom: &Atom| atom.acts(&self.seen) == self.new && atom.side(self.new).iter().all(was_seen);
        let atoms = self.site.atoms().filter(|it| wanted(it.1) && is_as_seen(it.1));
        atoms.map(|(edit, atom)| (Some(edit.clone()), atom.as_in(&self.seen))).collect()
    }

    /// Whether a word was on the page without the edit. Beyond what that read, it is enough that its letters show.
    fn was_on_page(&self, word: &Word) -> bool {
        let (window, span) = (&self.edit.window, word.span());
        let is_read = window.start < span.start && span.end < window.end;
        self.edit.saw(word) || !is_read && span.filter(|&cell| self.seen.shows(cell)).eq(word.cells.iter().copied())
    }

    /// A mark by which the edit changed or deleted a word, of a key that saw the site as its last key did.
    fn cut(&self, word: &Word) -> Option<Mark> {
        let (reading, (first, atom)) = (self.seen.reading, self.site.atoms().next()?);
        let saw_it_so = |&(key, _): &Mark| {
            let then = reading.seen_by(reading.piece_of[key as usize]);
            let has = |piece: PieceIx| then.standing_of(piece) != Standing::Absent;
            has(first.pieces[0]) && (atom.acts(&then) == atom.acts(&self.seen) || !has(first.last()))
        };
        self.edit.change_with(false, word)?.marks.iter().copied().find(saw_it_so)
    }

    /// The same, or by which another run had done so that knew of the site.
    fn struck(&self, word: &Word) -> Option<Mark> {
        let reading = self.seen.reading;
        let by = |edit: &Edit| {
            let atom =
                edit.change_with(false, word).filter(|atom| edit.run != self.site.run() && atom.acts(&self.seen))?;
            self.site.keys(reading).any(|key| reading.region.saw(edit.last_key, key)).then_some(atom.marks[0])
        };
        let earlier = || self.seen.edits_among(word.span()).iter().find_map(|edit| by(edit));
        self.cut(word).or_else(|| (!self.was_on_page(word)).then(earlier)?)
    }

    fn all_struck(&self) -> Option<Vec<Mark>> {
        self.near.iter().map(|word| self.struck(word)).collect()
    }

    /// A mark for each value that the edit wrote.
    fn written(&self) -> Vec<Mark> {
        self.edit.changes().filter(|it| it.new.iter().any(|word| word.is_value)).map(|atom| atom.marks[0]).collect()
    }

    /// Writing over a value of a short replacement, or over the last value left of a long one, holds all of it.
    fn overwritten(&self) -> Option<Hold> {
        let cut = self.near.iter().find_map(|word| self.cut(word))?;
        let is_short = self.near.len() <= SHORT;
        let needs = if is_short { vec![cut] } else { self.all_struck()? };
        let spares = is_short && self.hides_a_sentence() && !self.edit.side(true).any(|word| word.is_stop);
        let any = self.written();
        (!any.is_empty() && !self.far.is_empty() && !spares).then(|| Hold::new(needs, any, self.pins(|_| true)))
    }

    fn hides_a_sentence(&self) -> bool {
        let (reading, region, span) = (self.seen.reading, self.seen.reading.region, self.site.span());
        // It is enough that a stop stood there when one of the site's rows was begun.
        let is_edge = |side: usize| {
            let mut rows =
                self.site.edits.iter().flat_map(|it| &it.pieces).map(|&it| reading.seen_by(reading.piece(it).row[0]));
            rows.any(|then| {
                let (mut left, mut right) = ((0..span.start).rev(), span.end..region.end());
                let cells = std::iter::from_fn(|| if side == 0 { left.next() } else { right.next() });
                let mut letters =
                    cells.filter(|&cell| then.shows(cell)).map(|cell| region.cell(cell).ch).take(MOST_MARKS);
                letters.find(|&it| is_letter(it) || is_stop(it)).is_none_or(is_stop)
            })
        };
        let far = self.site.side(!self.new);
        let rows = Vec::from_iter(far.split(|word| word.is_stop));
        let is_whole = |index: usize| (index > 0 || is_edge(0)) && (index + 1 < rows.len() || is_edge(1));
        (0..rows.len()).any(|index| is_whole(index) && rows[index].iter().filter(|word| word.is_value).count() > 1)
    }

    /// Whether the hidden side lies where the edit worked, and nothing is left of the other.
    fn bare(&self) -> Option<Vec<Mark>> {
        let reach = self.edit.reach();
        self.far.iter().any(|word| overlap(&word.span(), &reach)).then(|| self.all_struck())?
    }

    /// Removing the nearest word on each side of a bare site, or the last word left in its sentence, keeps it away.
    fn surrounded(&self) -> Option<Hold> {
        let mut needs = self.bare()?;
        let spans = || self.near.iter().chain(&self.far).map(|word| word.span());
        let place = spans().map(|it| it.start).min()?..spans().map(|it| it.end).max()?;
        let before = &self.edit.before;
        let left = Vec::from_iter(before.iter().rev().filter(|word| word.span().end <= place.start));
        let right = Vec::from_iter(before.iter().filter(|word| word.span().start >= place.end));
        let removed = |word: &Word| {
            let mut atoms = self.edit.atoms_over(word.span());
            let is_left = atoms.any(|atom| atom.new.iter().any(|new| overlap(&new.span(), &word.span())));
            self.cut(word).filter(|_| !is_left)
        };
        // The run's own words do not count, since what those replaced may return as well.
        let is_foreign = |word: &&&Word| {
            let edits = self.seen.edits_among(word.span());
            !edits.iter().any(|edit| edit.run == self.site.run() && edit.change_with(self.new, word).is_some())
        };
        let nearest = |side: &[&Word]| {
            let gone = side.iter().filter(|word| word.is_value).take_while(|word| removed(word).is_some());
            gone.filter(is_foreign).find_map(|word| removed(word))
        };
        let [(rest_left, _), (rest_right, stop)] =
            [&left, &right].map(|side| side.split_at(side.iter().position(|it| it.is_stop).unwrap_or(side.len())));
        let inner = before.iter().filter(|word| overlap(&word.span(), &place) && !self.near.contains(word));
        let rest = Vec::from_iter(rest_left.iter().chain(rest_right).copied().chain(inner).filter(|it| it.is_value));
        let has_stop = self.site.side(!self.new).iter().any(|word| word.is_stop);
        let emptied: Option<Vec<Mark>> = rest.iter().map(|word| removed(word)).collect();
        // What was removed must be of its own sentence, which may end at a hidden stop.
        let is_beside = |word: &&Word| {
            !(word.cells[0] + 1..place.start).chain(place.end..word.cells[0]).any(|cell| self.is_stop(cell))
        };
        let lost_its_stop = stop.first().is_some_and(|word| is_beside(word) && removed(word).is_some());
        let is_last = match self.hides_a_sentence() {
            true => lost_its_stop && self.written().is_empty(),
            false => lost_its_stop || rest.iter().any(is_beside),
        };
        match (nearest(&left), nearest(&right)) {
            (Some(left), Some(right)) => needs.extend([left, right]),
            _ => needs.extend(emptied.filter(|_| is_last && !has_stop)?),
        }
        Some(Hold::new(needs, Vec::new(), self.pins(|_| true)))
    }

    /// Whether a cell that the edit knew of, and did not write, ends a sentence.
    fn is_stop(&self, cell: CellIx) -> bool {
        let (reading, region) = (self.seen.reading, self.seen.reading.region);
        let is_digit = |cell: CellIx| region.cells.get(cell as usize).is_some_and(|it| it.ch.is_ascii_digit());
        let is_known = |key: KeyIx| self.seen.standing(key) != Standing::Absent && !self.edit.has_key(reading, key);
        let own = region.cell(cell);
        is_stop(own.ch)
            && own.writer.is_none_or(is_known)
            && !(own.ch == '.' && is_digit(cell.wrapping_sub(1)) && is_digit(cell + 1))
    }

    /// Typing the hidden side back keeps it away.
    fn typed_back(&self) -> Option<Hold> {
        let (mut needs, region) = (self.bare()?, self.seen.reading.region);
        let values = |atom: &'a Atom| atom.new.iter().filter(|word| word.is_value).map(|word| (word, atom.marks[0]));
        let written = Vec::from_iter(self.edit.changes().flat_map(values));
        let is_far =
            |row: &&[(&Word, Mark)]| row.iter().zip(&self.far).all(|(new, far)| new.0.is_spelt_as(far, region));
        needs.extend(written.windows(self.far.len()).find(is_far)?.iter().map(|it| it.1));
        let pins = self.pins(|atom| !atom.side(!self.new).is_empty());
        Some(Hold { force: Force::TypedBack, ..Hold::new(needs, Vec::new(), pins) })
    }

    /// Writing into a line that the site added keeps the line end that was added with it.
    fn line_ends(&self) -> Option<Hold> {
        let (region, span, all) = (self.seen.reading.region, self.edit.span.clone()?, self.site.span());
        let any = Some(self.written()).filter(|any| !any.is_empty() && self.far.is_empty())?;
        let is_end = |word: &Word| is_line_end(region.cell(word.cells[0]).ch);
        let near = self.site.side(self.new);
        // Outside its span, the page without the edit is the one that it saw.
        let ends = |&cell: &CellIx| is_line_end(region.cell(cell).ch) && self.seen.shows(cell);
        let (end, own) = match is_end(near.first()?) {
            true => ((all.start..span.start).rfind(ends)?, self.edit.side(true).next()?),
            false => ((span.end..all.end).find(ends)?, self.edit.side(true).next_back()?),
        };
        let end = *near.iter().find(|word| word.cells[..] == [end])?;
        let mut met = self.edit.flanks().into_iter().flatten().chain(self.edit.side(false));
        let is_inside = met.any(|word| near.contains(&word) && word != end);
        let pins = || self.pins(|it| it.side(self.new).contains(end));
        (is_inside && !is_end(own)).then(|| Hold::new(Vec::new(), any, pins()))
    }

    /// A long paste that alters a run's words supplies all that run's words in the sentence, as far as it reads.
    fn supplied(&self, all: &[Meeting]) -> Option<Hold> {
        let is_paste = self.seen.reading.region.key(self.edit.last_key).how == How::Pasted;
        let alike = all.iter().filter(|it| is_paste && it.site.run() == self.site.run() && it.new == self.new);
        let altered = Vec::from_iter(alike.flat_map(|it| &it.near).copied().filter(|it| self.cut(it).is_some()));
        let needs = vec![self.cut(altered.first()?)?];
        let sentences = self.edit.before.split_inclusive(|word| word.is_stop);
        let supplied = Vec::from_iter(sentences.filter(|it| altered.iter().any(|word| it.contains(word))).flatten());
        let is_whole = !self.near.is_empty() && self.near.iter().all(|word| supplied.contains(word));
        let pins = self.pins(|atom| is_whole || atom.side(self.new).iter().any(|word| supplied.contains(&word)));
        Some(Hold::new(needs, Vec::new(), pins))
    }
}
