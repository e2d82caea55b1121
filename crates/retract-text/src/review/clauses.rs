//! Which clause each passage of a run is in. A clause that is gone is no part of its neighbours.

use std::ops::Range;

use retract_prose::{Clause, clause_at};
use rustc_hash::FxHashSet;

use crate::checkout::Watch;
use crate::local::{Ops, Target};
use crate::{Document, Error, Passage, RunId, Version};

impl Document {
    /// The text and a run's [passages](Self::passages) as they were at a version.
    pub fn passages_at(&mut self, run: RunId, version: &Version) -> Result<(String, Vec<Passage>), Error> {
        let cuts = self.cuts_at(version)?;
        let whole = Target { run: self.find_edit_run(run)?, edits: Default::default(), own: false };
        let until_cut = |ops: Ops| {
            let cut = cuts.iter().find(|cut| cut.chain == ops.chain);
            Some(Ops { end: cut.map_or(ops.end, |cut| cut.seq.max(ops.start)), ..ops }).filter(|it| !it.is_empty())
        };
        let edits = Ops::normalize(self.history.target_ops(&whole).into_iter().filter_map(until_cut));
        self.present.look_at(&self.history, cuts, &mut Watch::Nothing);
        let passages = if edits.is_empty() { Ok(Vec::new()) } else { self.passages_of(Target { edits, ..whole }) };
        let seen = passages.map(|passages| (self.view().text(), passages));
        self.look_at_present();
        seen
    }
}

/// The outline of a text in which the clauses that a run's passages hide are put back.
pub struct Clauses<'a> {
    present: &'a [Clause],
    /// Empty if they hide no clause.
    present_names: FxHashSet<&'a str>,
    /// `None` if they hide none.
    full: Option<Vec<Clause>>,
    /// For each text that was put back: its present offset, and how many characters have been added up to its end.
    added: Vec<(usize, usize)>,
    /// Where each passage is in the full text, without the white space at its ends. A move is in two places.
    spans: Vec<[Range<usize>; 2]>,
}

impl<'a> Clauses<'a> {
    /// Ends the name of a deleted clause, if a present one has that name.
    pub const DELETED: &'static str = " (deleted)";

    /// `present` is the outline of `text`, and the passages are in document order.
    pub fn new(text: &str, present: &'a [Clause], passages: &[Passage]) -> Self {
        let (mut full, mut rest, mut done) = (String::new(), text.chars(), 0);
        let (mut added, mut spans) = (Vec::<(usize, usize)>::new(), vec![[0..0, 0..0]; passages.len()]);
        // The other end of a move counts as a passage that has nothing left.
        let other_ends = passages.iter().enumerate().filter_map(|(index, it)| Some((it.moved_from?, index, true)));
        let mut ends: Vec<_> =
            other_ends.chain(passages.iter().enumerate().map(|(index, it)| (it.at, index, false))).collect();
        // What was deleted just where a move left counts as standing before that, in the clause that stayed.
        ends.sort_by_key(|&(at, index, is_other_end)| (at, is_other_end || !passages[index].present.is_empty()));
        for (at, index, is_other_end) in ends {
            let (passage, at, shift) = (&passages[index], at.chars as usize, added.last().map_or(0, |last| last.1));
            let hidden = if passage.reverted { &passage.written } else { &passage.original };
            let is_gone = is_other_end || (passage.present.trim().is_empty() && !hidden.trim().is_empty());
            let is_gone = is_gone && retract_prose::can_put_back(present, hidden);
            let words = if is_gone { hidden } else { &passage.present };
            let start = at + shift + words.chars().take_while(|c| c.is_whitespace()).count();
            let span = if words.trim().is_empty() {
                at + shift..at + shift
            } else {
                start..start + words.trim().chars().count()
            };
            if passage.moved_from.is_none() {
                spans[index][1] = span.clone();
            }
            spans[index][usize::from(is_other_end)] = span;
            if is_gone {
                full.extend(rest.by_ref().take(at - done).chain(hidden.chars()));
                added.push((at, shift + hidden.chars().count()));
                done = at;
            }
        }
        let full = (!added.is_empty()).then(|| retract_prose::outline_with(present, &(full + rest.as_str()), &added));
        let present_names = full.iter().flat_map(|_| present).map(|it| &it.name[..]).collect();
        Self { present, present_names, full, added, spans }
    }

    /// The outline in which to look for a clause that the present text lacks.
    pub fn outline(&self) -> &[Clause] {
        self.full.as_deref().unwrap_or(self.present)
    }

    fn in_full(&self, at: usize) -> usize {
        at + self.added[..self.added.partition_point(|added| added.0 <= at)].last().map_or(0, |last| last.1)
    }

    /// A clause of the present outline, as it is in the full one.
    pub fn widen<'b>(&'b self, clause: &'b Clause) -> Range<usize> {
        let start = self.in_full(clause.span.chars.start);
        let from = self.outline().partition_point(|it| it.span.chars.start < start);
        let same = self.outline().get(from).filter(|it| it.span.chars.start == start);
        same.map_or(start..self.in_full(clause.span.chars.end), |it| it.span.chars.clone())
    }

    /// Whether a passage is in some characters of the full text.
    pub fn is_in(&self, passage: usize, clause: &Range<usize>) -> bool {
        self.spans[passage].iter().any(|&Range { start, end }| {
            if start == end {
                (clause.start..=clause.end).contains(&start)
            } else {
                start < clause.end && clause.start < end
            }
        })
    }

    /// Whether a passage that is in some characters of the full text also holds words outside them. A move has no outside.
    pub fn sticks_out(&self, passage: usize, clause: &Range<usize>) -> bool {
        let [here, there] = &self.spans[passage];
        here == there && (here.start < clause.start || clause.end < here.end)
    }

    /// Whether all the text of a move is in some characters of the full text, at one of its two places.
    pub fn holds_an_end(&self, passage: usize, clause: &Range<usize>) -> bool {
        self.spans[passage].iter().any(|end| clause.start <= end.start && end.end <= clause.end)
    }

    /// The innermost and the outermost clause of an outline that hold an offset.
    pub fn holding(outline: &[Clause], at: usize) -> Option<[&Clause; 2]> {
        let (inner, begun) = (clause_at(outline, at)?, outline.partition_point(|it| it.span.chars.start <= at));
        let (mut depth, mut outer) = (inner.depth, inner);
        // A title or a part's heading only gathers clauses, so it is no clause's section.
        let is_title = |it: &Clause| {
            outline.first() == Some(it) && outline.last().is_some_and(|last| last.span.chars.end <= it.span.chars.end)
        };
        for clause in outline[..begun].iter().rev() {
            if clause.depth < depth {
                depth = clause.depth;
                let gathers = clause.number.is_none() && (outer.number.is_some() || is_title(clause));
                outer = if gathers { outer } else { clause };
            }
            if depth == 0 {
                break;
            }
        }
        Some([inner, outer])
    }

    /// The names of the innermost and the outermost clause that hold a passage's start.
    pub fn names(&self, passage: usize) -> Option<[String; 2]> {
        let [here, there] = &self.spans[passage];
        let next = self.present.get(self.present.partition_point(|it| self.in_full(it.span.chars.start) < here.start));
        // The full text has a moved clause twice, and its outline may not believe the one that is out of order.
        if let Some(moved) = next.filter(|it| here != there && self.in_full(it.span.chars.start) == here.start) {
            return Some(Self::holding(self.present, moved.span.chars.start)?.map(|clause| clause.name.clone()));
        }
        Some(Self::holding(self.outline(), here.start)?.map(|clause| {
            let start = clause.span.chars.start;
            let same = self.present.get(self.present.partition_point(|it| self.in_full(it.span.chars.start) < start));
            match same.filter(|it| self.in_full(it.span.chars.start) == start) {
                Some(same) => same.name.clone(),
                None if self.present_names.contains(&clause.name[..]) => clause.name.clone() + Self::DELETED,
                None => clause.name.clone(),
            }
        }))
    }
}
