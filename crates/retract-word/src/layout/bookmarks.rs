//! Finds where a bookmark stands after edits. It follows its words, and those that replaced them.

use std::ops::Range;

use super::{Kind, Layout};
use crate::map::{Atom, Bookmark, Site};

/// Before a token, or outside that token's paragraph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub token: usize,
    pub site: Site,
}

impl Layout<'_> {
    /// The tokens that are among some atoms or took the place of one, in the order of the atoms.
    fn standing_for(&self, atoms: Range<Atom>) -> impl DoubleEndedIterator<Item = usize> {
        let all = self.by_atom.get_or_init(|| {
            let stands =
                |token: &super::Token| token.kind == Kind::Own || token.kind == Kind::Replacing && !token.is_mark();
            let tokens = self.tokens.iter().zip(0..).filter(|(token, _)| stands(token));
            let mut all = Vec::with_capacity(self.tokens.len());
            all.extend(tokens.map(|(token, index)| (token.atom, index)));
            all.sort();
            all
        });
        let before = |atom: Atom| all.partition_point(|&(other, _)| other < atom);
        all[before(atoms.start)..before(atoms.end.max(atoms.start))].iter().map(|&(_, token)| token as usize)
    }

    pub(crate) fn own_token(&self, atom: Atom) -> Option<usize> {
        self.standing_for(atom..atom + 1).find(|&token| self.tokens[token].kind == Kind::Own)
    }

    /// The token at which some atoms begin. If they are gone, that is beside what is left of their paragraph.
    pub(super) fn start_of(&self, atoms: Range<Atom>) -> Option<usize> {
        let paragraph = &self.map.paragraph(atoms.start).atoms;
        let before = self.standing_for(paragraph.start..atoms.start).next_back();
        // A mark that is left alone, and now ends another paragraph's words, does not make those the target.
        let is_taken_over = |&token: &usize| {
            let line = &self.tokens[self.line_of(token).tokens.start..token];
            self.tokens[token].is_mark() && before.is_none() && line.iter().any(|other| other.kind == Kind::Own)
        };
        let first = self.standing_for(atoms.start..atoms.end.max(paragraph.end)).find(|it| !is_taken_over(it));
        first.or(before.map(|token| token + 1))
    }

    /// Its start and its end, which is never before that. `None` if it went with its paragraph.
    pub(crate) fn locate(&self, Bookmark { start, end, stays, .. }: &Bookmark) -> Option<[Place; 2]> {
        let last_atom = end.map_or(start.atom, |end| end.atom);
        let elsewhere = || {
            let story = &self.map.frame(self.map.around(self.map.paragraph(start.atom).frame).last()?).atoms;
            self.standing_for(start.atom..story.end).next().or(self.standing_for(story.start..start.atom).next_back())
        };
        let token = self.start_of(start.atom..last_atom).or_else(|| elsewhere().filter(|_| *stays))?;
        let first = Place { token, site: start.site };
        let Some(end) = end else { return Some([first; 2]) };
        let at_home = self.standing_for(end.atom..self.map.paragraph(end.atom).atoms.end).next();
        let at_home = at_home.filter(|&token| end.site == Site::After || self.line_of(token).is_intact);
        let after_words = self
            .standing_for(start.atom..end.atom)
            .next_back()
            .map(|token| Place { token: token + usize::from(!self.tokens[token].is_mark()), site: Site::Inside });
        let last = at_home.map(|token| Place { token, site: end.site }).or(after_words);
        let order = |place: &Place| (self.line_index(place.token), place.site, place.token);
        let flow = |place: &Place| self.flow_index(self.line_index(place.token));
        Some([first, last.filter(|last| order(last) >= order(&first) && flow(last) == flow(&first)).unwrap_or(first)])
    }

    /// Which of the outermost flows holds a line. `None` for a note that does not go out.
    pub(crate) fn flow_index(&self, line: usize) -> Option<usize> {
        let index = self.flows.partition_point(|flow| flow.lines.end <= line);
        self.flows.get(index).filter(|flow| flow.lines.contains(&line)).map(|_| index)
    }
}
