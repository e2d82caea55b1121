//! Passages and reports. They are read from the same edits and marks as the text.

use std::collections::BTreeSet;
use std::ops::Range;

use retract_prose::is_letter;

use crate::edits::{Atom, Edit};
use crate::levels::Review;
use crate::sites::Site;
use crate::spelling::{Word, overlap, words};
use crate::view::{Standing, View};
use crate::{ChangeId, Form, History, OpId, RunId, SlotId, Target};

/// One entry of a run's redline: a site, or a move.
pub struct Passage {
    pub ops: BTreeSet<OpId>,
    pub original: String,
    pub written: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeptKind {
    NotRestored,
    AlreadyRemoved,
    NotRemoved,
    Stranded,
}

/// Text that a revert or an undo has left otherwise than its level says, or without its surroundings.
#[derive(Clone, Debug)]
pub struct Kept {
    pub kind: KeptKind,
    /// It is empty if the text does not show.
    pub range: Range<usize>,
    pub text: String,
    /// A step of its passage, unless it can only be left: it is a move's, or an undo's.
    pub passage: Option<OpId>,
}

impl History {
    pub(crate) fn sites_of(&self, view: &View, target: &Target) -> Vec<Site> {
        // Its steps get a standing of their own, so they are read as one, whatever other reverts have taken back.
        let mut whole = View { ops: view.ops.clone(), order: view.order.clone(), ..View::default() };
        let is_its = |op: OpId| self.names(target, op) && view.standing(op) != Standing::Withdrawn;
        whole.standings =
            (0..self.ops.len()).map(|op| if is_its(op) { Standing::Absent } else { view.standing(op) }).collect();
        let mut pairs = view.ops.iter().flat_map(|&op| Some([self.previous(op)?, op]));
        let is_read_so =
            pairs.all(|[a, b]| is_its(a) == is_its(b) && (!is_its(a) || view.standing(a) == view.standing(b)));
        (!is_read_so).then(|| self.read_edits(&mut whole));
        let whole = if is_read_so { view } else { &whole };
        let mut sites = self.sites(whole, whole.edits.iter().filter(|edit| is_its(edit.last())), whole);
        sites.sort_by_key(|site| *site.span(&view.order).start());
        sites
    }

    pub fn passages(&self, view: &View, run: RunId) -> Vec<Passage> {
        let passage = |site: &Site| {
            let spelt = |new: bool| site.values(new, &view.order).iter().map(|word| word.text.clone() + " ").collect();
            Passage { ops: site.ops().collect(), original: spelt(false), written: spelt(true) }
        };
        let moves = view.ops.iter().filter(|&&op| self.ops[op].run == run && self.ops[op].moved.is_some());
        let moves = moves.map(|&op| Passage { ops: [op].into(), original: String::new(), written: String::new() });
        self.sites_of(view, &Target::Run(run))
            .iter()
            .filter(|it| it.atoms().next().is_some())
            .map(passage)
            .chain(moves)
            .collect()
    }

    /// The entries of all reverts and undos that stand, each with its review.
    pub fn places(&self, view: &View) -> Vec<(ChangeId, Kept)> {
        let is_listed = |&(id, review): &(ChangeId, &Review)| {
            self.stands(&view.version, id) && matches!(review.levels[0].0, Target::Run(_) | Target::Ops(_))
        };
        let mut standing: Vec<_> = self.reviews(&view.version).filter(is_listed).collect();
        standing.sort_by_key(|it| &it.1.levels[0].0);
        standing.dedup_by_key(|it| &it.1.levels[0].0);
        standing.iter().flat_map(|it| self.kept(view, it.0).into_iter().map(|kept| (it.0, kept))).collect()
    }

    /// The report of a revert or an undo, as it reads now. A passage that a reviewer has decided has no entries.
    pub fn kept(&self, view: &View, review: ChangeId) -> Vec<Kept> {
        let (version, target) = (&view.version, &self.review(review).levels[0].0);
        let (is_out, decided) = (self.is_out(version, target), self.standing_choices(version));

        let mut kept = Vec::new();
        for site in self.sites_of(view, target) {
            let (op, is_decided) =
                (site.edits[0].last(), decided.iter().any(|it| site.ops().any(|op| it.1.ops.contains(&op))));
            let [goes, returns] = [is_out, !is_out]
                .map(|new| site.side(new, &view.order).iter().flat_map(|word| word.slots.clone()).collect::<Vec<_>>());
            // What others did with the revert in view is news only to its undo, and the other way round.
            let deleters =
                |slot: SlotId| self.deleters(slot, |mark| view.acts(mark)).filter(|&by| !self.names(target, by));
            let saw_it_out = |by: OpId| self.ops[by].seen.is_out(op);
            let is_removed = |slot: SlotId| deleters(slot).any(|by| is_out || saw_it_out(by));
            let is_held = |slot: SlotId| match is_out {
                true => !deleters(slot).any(|by| saw_it_out(by) && !view.is_out(by) && self.ops[by].seen.shows(slot)),
                false => view.held.marks.iter().any(|mark| mark.1 == slot),
            };
            let mut slots: Vec<(KeptKind, SlotId)> = Vec::new();
            // A step that another revert has taken back is in the report of that one.
            for step in site.ops().filter(|&op| !is_decided && view.is_out(op) == is_out).map(|op| &self.ops[op]) {
                let [hides, shows] = if is_out { [&step.wrote, &step.deleted] } else { [&step.deleted, &step.wrote] };
                let is_text = |it: &&SlotId| {
                    self.slots[**it].form == Form::Text
                        && (is_out || !self.slots[**it].menders.iter().any(|it| site.ops().any(|op| op == it[0])))
                };
                for &slot in hides.iter().filter(is_text) {
                    let removed = (goes.contains(&slot) && is_removed(slot)).then_some(KeptKind::AlreadyRemoved);
                    slots.extend(view.shows(slot).then_some(KeptKind::NotRemoved).or(removed).map(|it| (it, slot)));
                }
                let is_away =
                    |&&it: &&SlotId| returns.contains(&it) && !goes.contains(&it) && !view.shows(it) && is_held(it);
                slots.extend(shows.iter().filter(is_away).map(|&slot| (KeptKind::NotRestored, slot)));
            }
            slots.extend(
                self.stranded(view, &site, is_out)
                    .into_iter()
                    .filter(|_| view.is_out(op) == is_out)
                    .map(|slot| (KeptKind::Stranded, slot)),
            );
            kept.extend(self.entries(view, slots, is_out.then_some(op)));
        }
        for &op in view.order.skipped.iter().filter(|_| is_out) {
            let [open, close] = self.moved(op).parts[0].map(|marker| view.offset(marker));
            let text = view.text().chars().take(close).skip(open).collect();
            kept.push(Kept { kind: KeptKind::Stranded, range: open..close.max(open), text, passage: None });
        }
        kept
    }

    /// One entry for each row of slots of one kind.
    fn entries(&self, view: &View, mut slots: Vec<(KeptKind, SlotId)>, passage: Option<OpId>) -> Vec<Kept> {
        let rank = |slot: SlotId| view.order.rank[slot];
        slots.sort_by_key(|it| rank(it.1));
        slots.dedup();
        let is_row = |a: &(KeptKind, SlotId), b: &(KeptKind, SlotId)| {
            a.0 == b.0 && !(rank(a.1) + 1..rank(b.1)).any(|at| view.shows(view.order.slots[at]))
        };
        let entry = |row: &[(KeptKind, SlotId)]| {
            let (kind, last) = (row[0].0, row[row.len() - 1].1);
            let at = view.offset(row[0].1);
            let range = at..if view.shows(last) { view.offset(last) + 1 } else { at };
            Kept { kind, range, text: row.iter().map(|it| self.slots[it.1].letter).collect(), passage }
        };
        slots.chunk_by(is_row).map(entry).collect()
    }

    /// The atoms of other runs that a site was begun without.
    fn later<'a>(&self, view: &'a View, site: &Site) -> impl Iterator<Item = (&'a Edit, &'a Atom)> {
        let atoms = view
            .edits
            .iter()
            .filter(|it| it.run != site.run())
            .flat_map(|it| it.changes().map(move |atom| (&**it, atom)));
        atoms.filter(move |it| !site.ops().all(|op| self.saw(op, it.1.date)))
    }

    /// Others' text that shows between values of a site that went, or in place of one while the other side is back.
    pub(crate) fn stranded(&self, view: &View, site: &Site, is_out: bool) -> BTreeSet<SlotId> {
        let plain = self.slot_order(|op| view.has(op));
        let is_gone = |word: &&Word| {
            let mut atoms = site.atoms().filter(|it| it.1.side(is_out).contains(word));
            atoms.any(|it| it.1.acts(view) != is_out)
        };
        let goes = site.side(is_out, &plain);
        let went: Vec<&Word> = goes.iter().copied().filter(is_gone).collect();
        let (Some(first), Some(last)) = (went.first(), went.last()) else { return BTreeSet::new() };
        let span = *first.span(&plain).start()..=*last.span(&plain).end();
        let mut slots = BTreeSet::new();
        for (edit, atom) in self.later(view, site) {
            // A row that was begun there may have been written again beside it.
            let mut written = edit.ops.iter().flat_map(|&op| &self.ops[op].wrote);
            let replaces = edit.values(false).any(|word| goes.contains(&word))
                || written.any(|&slot| span.contains(&plain.rank[slot]));
            let words = atom.new.iter().filter(|word| replaces || overlap(&word.span(&plain), &span));
            slots.extend(
                words.flat_map(|word| &word.slots).filter(|&&slot| self.ops[self.slots[slot].writer].run != site.run()),
            );
        }
        for moved in view.order.applied.iter().map(|&op| self.moved(op)).filter(|it| span.contains(&plain.rank[it.to]))
        {
            let block = moved.parts.first().map_or(0..0, |part| view.order.rank[part[0]]..view.order.rank[moved.to]);
            slots.extend(&view.order.slots[block]);
        }
        slots.retain(|&slot| view.shows(slot));
        if slots.iter().any(|&slot| is_letter(self.slots[slot].letter)) { slots } else { BTreeSet::new() }
    }

    /// The values that racing edits formed, and the spellings that they left side by side.
    pub fn merged(&self, view: &View) -> Vec<Range<usize>> {
        let (mut words, by_slot) = (words(&view.cells), self.words_by_slot(view));
        words.retain(|word| self.slots[word.slots[0]].form == Form::Text);
        let range =
            |first: &Word, last: &Word| view.offset(first.slots[0])..view.offset(last.slots[last.slots.len() - 1]) + 1;
        let is_formed =
            |word: &&Word| word.is_value() && by_slot[word.slots[0]].is_none_or(|it| it.0.slots != word.slots);
        let are_rivals = |pair: &&[Word]| {
            let seam = [pair[0].slots[pair[0].slots.len() - 1], pair[1].slots[0]];
            let [Some((_, one)), Some((_, other))] = seam.map(|slot| by_slot[slot]) else { return false };
            pair.iter().all(Word::is_value) && self.raced(one, other)
        };
        let formed = words.iter().filter(is_formed).map(|word| range(word, word));
        formed.chain(words.windows(2).filter(are_rivals).map(|pair| range(&pair[0], &pair[1]))).collect()
    }
}
