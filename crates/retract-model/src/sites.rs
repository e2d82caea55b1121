//! Replacements. A site is the edits of one run that are tied, directly or through others.

use std::ops::RangeInclusive;
use std::rc::Rc;

use crate::edits::{Atom, Edit};
use crate::order::Order;
use crate::spelling::{Word, net, overlap, span};
use crate::view::View;
use crate::{History, OpId, RunId};

pub(crate) struct Site {
    pub(crate) edits: Vec<Rc<Edit>>,
}

impl Site {
    pub(crate) fn run(&self) -> RunId {
        self.edits[0].run
    }

    pub(crate) fn ops(&self) -> impl Iterator<Item = OpId> {
        self.edits.iter().flat_map(|edit| &edit.ops).copied()
    }

    pub(crate) fn atoms(&self) -> impl Iterator<Item = (&Rc<Edit>, &Atom)> {
        self.edits.iter().flat_map(|edit| edit.changes().map(move |atom| (edit, atom)))
    }

    /// The words that it leaves, or those that it replaced. What one of its edits wrote and another changed is neither.
    pub(crate) fn side(&self, new: bool, order: &Order) -> Vec<&Word> {
        let [mut words, _] = net([new, !new].map(|side| self.edits.iter().flat_map(|edit| edit.side(side)).collect()));
        words.sort_by_key(|word| *word.span(order).start());
        words
    }

    pub(crate) fn values(&self, new: bool, order: &Order) -> Vec<&Word> {
        self.side(new, order).into_iter().filter(|word| word.is_value()).collect()
    }

    pub(crate) fn is_held(&self, view: &View) -> bool {
        view.held.marks.iter().any(|mark| self.ops().any(|op| op == mark.0))
    }

    pub(crate) fn span(&self, order: &Order) -> RangeInclusive<usize> {
        span(self.edits.iter().flat_map(|edit| edit.side(false).chain(edit.side(true))), order).unwrap_or(0..=0)
    }
}

/// The nearest value, stop or picture of a page on each side of a span, and all that lies between them.
pub(crate) fn flanks<'a>(
    page: &'a [Word],
    span: &RangeInclusive<usize>,
    order: &Order,
) -> ([Option<&'a Word>; 2], RangeInclusive<usize>) {
    let is_solid = |word: &Word| word.is_value() || word.is_stop() || word.is_picture();
    let left = page.iter().rfind(|word| word.span(order).end() < span.start() && is_solid(word));
    let right = page.iter().find(|word| word.span(order).start() > span.end() && is_solid(word));
    let start = left.map_or(0, |word| word.span(order).end() + 1);
    ([left, right], start..=right.map_or(usize::MAX, |word| word.span(order).start() - 1))
}

impl History {
    /// The sites of some edits, which come oldest first. Edits whose standing differs in a `sight` are not tied.
    pub(crate) fn sites<'a>(&self, view: &View, edits: impl Iterator<Item = &'a Rc<Edit>>, sight: &View) -> Vec<Site> {
        let mut sites: Vec<Site> = Vec::new();
        for edit in edits {
            let (ties, row) = (edit.ties.get_or_init(|| self.ties(view, edit)), &self.ops[edit.ops[0]].row);
            let is_tied = |op: OpId| {
                (ties.contains(&op) || row.contains(&op)) && sight.standing(op) == sight.standing(edit.last())
            };
            let tied = sites.extract_if(.., |site| site.run() == edit.run && site.ops().any(is_tied));
            let edits = tied.flat_map(|site| site.edits).chain([edit.clone()]).collect();
            sites.push(Site { edits });
        }
        sites
    }

    /// The flanks of an edit on the page of its first key, and all that lies between them.
    pub(crate) fn flanks(&self, view: &View, edit: &Edit) -> ([Option<Word>; 2], RangeInclusive<usize>) {
        let (first, order) = (edit.ops[0], &self.ops[edit.last()].key.order);
        let page = self.part(view, first, false, &self.ops[first].key.pages[0]);
        let (flanks, reach) = flanks(&page, &edit.span(order).unwrap_or(0..=0), order);
        (flanks.map(Option::<&Word>::cloned), reach)
    }

    /// An edit is tied to those of its run whose values it changes, that it writes against, that are beside it in its
    /// change, or that are the other half of a cut and an insertion. That is read on the page of its first key.
    fn ties(&self, view: &View, edit: &Edit) -> Vec<OpId> {
        let (first, order) = (&self.ops[edit.ops[0]], &self.ops[edit.last()].key.order);
        let (flanks, reach) = self.flanks(view, edit);
        let is_only = |edit: &Edit, new: bool| edit.has_values(new) && !edit.has_values(!new);
        let adds_a_sentence = |edit: &Edit| !edit.has_values(false) && edit.side(true).any(Word::is_stop);
        let is_tied = |other: &&Rc<Edit>| {
            let is_against = other.values(true).any(|word| flanks.contains(&Some(word.clone())));
            let is_beside = is_against || other.span(order).is_some_and(|span| overlap(&reach, &span));
            let is_pair = is_only(other, false) && is_only(edit, true) && self.flanks(view, other).0 == flanks
                || is_only(other, true) && is_only(edit, false) && self.previous(edit.ops[0]) == Some(other.last());
            edit.changes_value_of(other)
                || is_beside
                    && (is_pair || self.ops[other.last()].change == first.change || is_against && edit.has_values(true))
                    && !(adds_a_sentence(other) || adds_a_sentence(edit))
                    && !self.is_singled_out(&first.seen.version, other.last())
        };
        let earlier = self.edits_seen(view, edit.ops[0]);
        let own = earlier.iter().filter(|other| other.run == edit.run && !first.seen.is_out(other.last()));
        own.filter(|other| edit.span(order).is_some() && is_tied(other)).map(|other| other.last()).collect()
    }
}
