//! The holds of an edit on whole replacements: rules 3 and 4 of docs/reverts.md.

use retract_prose::is_line_end;

use super::edits::{Atom, Edit, Word, overlap};
use super::holds::{Hold, Pins};
use super::region::{CellIx, How, Mark};
use super::rows::{PieceIx, Reading};
use super::sites::Site;
use super::view::View;

/// The most values in a replacement that one changed value holds whole.
const SHORT: usize = 3;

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
        let holds = |it: &Meeting| [it.overwritten(), it.surrounded(), it.typed_back(), it.line_ends(), it.supplied(&meetings)];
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
        let atoms = self.site.atoms().filter(|it| it.1.acts(&self.seen) == self.new && wanted(it.1));
        atoms.map(|(edit, atom)| (edit.clone(), atom.marks.to_vec())).collect()
    }

    fn far_pins(&self) -> Pins {
        self.pins(|atom| !atom.side(!self.new).is_empty())
    }

    /// A mark by which the edit changed or deleted a word.
    fn cut(&self, word: &Word) -> Option<Mark> {
        self.edit.change_with(false, word).map(|atom| atom.marks[0])
    }

    /// The same, or by which another run had done so that knew of the site.
    fn struck(&self, word: &Word) -> Option<Mark> {
        let reading = self.seen.reading;
        let by = |edit: &Edit| {
            let atom = edit.change_with(false, word).filter(|atom| edit.run != self.site.run() && atom.acts(&self.seen))?;
            self.site.keys(reading).any(|key| reading.region.saw(edit.last_key, key)).then_some(atom.marks[0])
        };
        self.cut(word).or_else(|| self.seen.edits_among(word.span()).iter().find_map(|edit| by(edit)))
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
        (!any.is_empty() && !self.far.is_empty() && !spares).then(|| Hold { needs, any, pins: self.pins(|_| true) })
    }

    fn hides_a_sentence(&self) -> bool {
        let is_edge = |side: usize| self.site.edits.iter().any(|it| it.flanks()[side].is_none_or(|word| word.is_stop));
        let far = self.site.side(!self.new);
        let rows = Vec::from_iter(far.split(|word| word.is_stop));
        let is_whole = |index: usize| (index > 0 || is_edge(0)) && (index + 1 < rows.len() || is_edge(1));
        (0..rows.len()).any(|index| is_whole(index) && rows[index].iter().any(|word| word.is_value))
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
            let mut atoms = self.edit.atoms_over(word.span()).filter(|atom| !atom.is_mend);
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
        let is_last = !rest.is_empty() || stop.first().is_some_and(|word| removed(word).is_some());
        match (nearest(&left), nearest(&right)) {
            (Some(left), Some(right)) => needs.extend([left, right]),
            _ => needs.extend(emptied.filter(|_| is_last && !has_stop)?),
        }
        Some(Hold { needs, any: Vec::new(), pins: self.pins(|_| true) })
    }

    /// Typing the hidden side back keeps it away.
    fn typed_back(&self) -> Option<Hold> {
        let (mut needs, region) = (self.bare()?, self.seen.reading.region);
        let values = |atom: &'a Atom| atom.new.iter().filter(|word| word.is_value).map(|word| (word, atom.marks[0]));
        let written = Vec::from_iter(self.edit.changes().flat_map(values));
        let is_far = |row: &&[(&Word, Mark)]| row.iter().zip(&self.far).all(|(new, far)| new.0.is_spelt_as(far, region));
        needs.extend(written.windows(self.far.len()).find(is_far)?.iter().map(|it| it.1));
        Some(Hold { needs, any: Vec::new(), pins: self.far_pins() })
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
        let end = *near.iter().find(|word| word.letters() == [self.seen.letter(end)])?;
        let mut met = self.edit.flanks().into_iter().flatten().chain(self.edit.side(false));
        let is_inside = met.any(|word| near.contains(&word) && word != end);
        let pins = || self.pins(|it| it.side(self.new).contains(end));
        (is_inside && !is_end(own)).then(|| Hold { needs: Vec::new(), any, pins: pins() })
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
        Some(Hold { needs, any: Vec::new(), pins })
    }
}
