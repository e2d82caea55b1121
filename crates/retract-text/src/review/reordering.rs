//! The passages of a clause, where a run has moved text or put clauses in another order.
//!
//! Such a clause has two places, and numbers that are out of order make a poor outline. So clauses are read from the text
//! without the run, and followed into the present one.

use std::collections::BTreeMap;
use std::ops::Range;

use retract_prose::{Clause, clause_number, find_clause_to_write, is_line_end, outline};
use rustc_hash::{FxHashMap, FxHashSet};

use super::likeness::{self, Likeness, is_spaced, is_unspaced};
use super::sections::{Head, Lines};
use crate::checkout::Watch;
use crate::local::{Effect, Target};
use crate::{Document, Error, Passage, RunId};

/// Heads that the run deleted are compared with those that it wrote, if that makes no more pairs than this.
const MOST_PAIRS: usize = 100_000;

/// Which passages take back a clause.
#[derive(Debug, PartialEq, Eq)]
pub enum Reordered {
    /// The clause's passages, as indexes into the redline.
    Passages(Vec<usize>),
    /// No choice of passages takes back the clause and leaves the others whole.
    Entangled,
    /// These passages deleted a line and wrote one like it elsewhere, and only one of the two is in the clause. They may be
    /// one line that was moved, or two.
    Unsure(Vec<usize>),
}

impl Reordered {
    /// Whether a redline holds a move, or deletes a numbered line in one passage and writes one or changes a number in another,
    /// or writes a word in one passage that it deletes in another.
    pub fn may_be(passages: &[Passage]) -> bool {
        let is_head = |line: &str| {
            let chars: Vec<char> = line.chars().collect();
            line.starts_with('#') || clause_number(&chars).is_some_and(|number| number.end + 1 < chars.len())
        };
        let standing = || passages.iter().filter(|it| !it.reverted);
        let with_head = |side: fn(&Passage) -> &str| -> Vec<&String> {
            standing().filter(|it| side(it).split(is_line_end).any(is_head)).map(|it| &it.id).take(2).collect()
        };
        let (deleted, written) = (with_head(|it| &it.original), with_head(|it| &it.written));
        let is_number =
            |text: &str| text.chars().any(char::is_numeric) && text.chars().all(|c| c.is_numeric() || c == '.');
        let renumbers = !deleted.is_empty() && standing().any(|it| is_number(&it.original) && is_number(&it.written));
        fn words(text: &str) -> impl Iterator<Item = &str> {
            text.split(|c: char| !is_spaced(c)).filter(|it| !it.is_empty()).chain(text.matches(is_unspaced))
        }
        let mut deleters = FxHashMap::<&str, Option<&String>>::default();
        for (id, word) in standing().flat_map(|it| words(&it.original).map(|word| (&it.id, word))) {
            deleters.entry(word).and_modify(|only| *only = only.filter(|&it| it == id)).or_insert(Some(id));
        }
        renumbers
            || standing()
                .any(|it| words(&it.written).any(|word| deleters.get(word).is_some_and(|&by| by != Some(&it.id))))
            || standing().any(|it| it.moved_from.is_some())
            || deleted.iter().any(|one| written.iter().any(|it| it != one))
    }
}

/// A run's redline, with the text as it is and as it would be without the run.
pub struct Reordering<'a> {
    run: u32,
    pub(super) passages: &'a [Passage],
    /// For each passage, where the text is that it deleted.
    pub(super) deleted: Vec<Vec<Range<usize>>>,
    pub(super) states: States,
}

impl Reordering<'_> {
    /// `None` if the run has left all in order, or neither text has such a clause.
    pub fn clause(&self, document: &mut Document, name: &str) -> Result<Option<Reordered>, Error> {
        let Self { passages, deleted, states, .. } = self;
        let is_move = |index: &usize| passages[*index].moved_from.is_some();
        let has_moves = (0..passages.len()).any(|index| is_move(&index) && !passages[index].reverted);
        let is_reordered =
            has_moves || states.has_shifted() || !states.heads.iter().filter_map(|head| head.old).is_sorted();
        let Some(mut clause) = states.find(name).filter(|_| is_reordered) else { return Ok(None) };
        let mut away = Vec::new();
        for moved in passages.iter().filter(|it| it.moved_from.is_some() && !it.reverted) {
            states.add_carried(&mut clause, extent(moved));
            away.extend(states.moved_out(&clause, extent(moved)));
        }
        let (mut own, mut shared) = (Vec::new(), Vec::new());
        for (index, passage) in passages.iter().enumerate() {
            let places = away.iter().filter(|_| !is_move(&index)).chain([&clause]);
            match places.map(|it| states.share(it, passage, &deleted[index])).fold(Share::None, Share::max) {
                Share::All => own.push(index),
                Share::Some if is_move(&index) => shared.push(index),
                Share::Some => return Ok(Some(Reordered::Entangled)),
                Share::None => {}
            }
        }
        if own.is_empty() && shared.is_empty() {
            return Ok(Some(Reordered::Passages(own)));
        }
        // A move of several clauses may have to stay.
        let mut tries = vec![[&own[..], &shared].concat(), own];
        tries.dedup();
        for chosen in tries.into_iter().filter(|it| !it.is_empty()) {
            match self.with_other_halves(&chosen) {
                Ok(all) if self.is_whole(document, &all, &clause)? => return Ok(Some(Reordered::Passages(all))),
                Err(unsure @ Reordered::Unsure(_)) => return Ok(Some(unsure)),
                _ => {}
            }
        }
        Ok(Some(Reordered::Entangled))
    }

    /// Adds to the passages at one place of a clause those at the other place of each line that was moved and changed.
    pub fn complete(&self, document: &mut Document, chosen: &[usize]) -> Result<Reordered, Error> {
        let nowhere = Places { old: 0..0, now: 0..0 };
        Ok(match self.with_other_halves(chosen) {
            Ok(all) if all.len() == chosen.len() || self.is_whole(document, &all, &nowhere)? => {
                Reordered::Passages(all)
            }
            Ok(_) => Reordered::Entangled,
            Err(refusal) => refusal,
        })
    }

    fn is_whole(&self, document: &mut Document, chosen: &[usize], clause: &Places) -> Result<bool, Error> {
        let edits = document.history.passage_edits(chosen.iter().map(|&index| &self.passages[index].id))?;
        let result = document.lines_without(Target { run: self.run, edits, own: false });
        Ok(self.states.leaves_clauses_whole(&result, clause, self.passages))
    }
}

impl Document {
    /// `passages` is the run's redline.
    pub fn reordering<'a>(&mut self, run: RunId, passages: &'a [Passage]) -> Result<Reordering<'a>, Error> {
        let run = self.find_edit_run(run)?;
        let old = self.lines_without(Target::whole(run));
        let deleted = passages.iter().map(|it| self.deleted_by(it, &old)).collect::<Result<Vec<_>, _>>()?;
        let mut states = States::new(old, Lines::new(self.view()));
        let has_shifted = states.has_shifted();
        states.pair_alike(has_shifted);
        states.pair_rewritten(has_shifted);
        let mut gone = states.gone().into_iter().collect();
        passages.iter().zip(&deleted).for_each(|(passage, deleted)| states.pair_replaced(passage, deleted, &mut gone));
        states.pair_headings();
        Ok(Reordering { run, passages, deleted, states })
    }

    fn lines_without(&mut self, target: Target) -> Lines {
        let targets = &self.view().with_stand_ins(&[target]);
        self.present.suppose(&self.history, targets, &[], &mut Watch::Nothing);
        let lines = Lines::new(self.view());
        self.present.suppose(&self.history, &[], targets, &mut Watch::Nothing);
        lines
    }

    /// Where the text is that a passage's edits deleted.
    fn deleted_by(&self, passage: &Passage, old: &Lines) -> Result<Vec<Range<usize>>, Error> {
        let mut deleted = Vec::new();
        for ops in self.history.passage_edits([&passage.id])? {
            self.history.chain(ops.chain).each_effect(ops.start..ops.end, |_, effect| {
                if let Effect::Delete(slots) = effect {
                    deleted.extend(old.find(slots));
                }
            });
        }
        Ok(deleted)
    }
}

/// The text without the run and the present one, each with its outline and heads.
pub(super) struct States {
    pub old: Lines,
    old_outline: Vec<Clause>,
    old_heads: Vec<Head>,
    pub now: Lines,
    outline: Vec<Clause>,
    heads: Vec<Head>,
    pub alike: Vec<Likeness>,
}

/// A clause's characters in the two states. It may be missing in one.
pub(super) struct Places {
    old: Range<usize>,
    now: Range<usize>,
}

/// A line, by its numbers in the two states.
struct Placed {
    old: Option<usize>,
    now: Option<usize>,
    parent: Option<usize>,
}

/// How much of a passage is in a clause.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Share {
    None,
    Some,
    All,
}

impl States {
    fn new(old: Lines, now: Lines) -> Self {
        let (old_outline, outline) = (outline(&old.text), outline(&now.text));
        let old_heads = old.heads(&old_outline);
        let mut heads: BTreeMap<usize, Head> = now.heads(&outline).into_iter().map(|it| (it.line, it)).collect();
        for (index, head) in old_heads.iter().enumerate() {
            // A number before a small letter is no label by itself, but the old outline has believed it.
            let has_number =
                |line| !now.label(line).is_empty() || first_word(&now, line) == first_word(&old, head.line);
            let is_head = |line: &usize| !head.opens || heads.contains_key(line) || has_number(*line);
            if let Some(line) = old.line_in(head.line, &now).filter(is_head) {
                let known = heads.entry(line).or_insert(Head { line, ..*head });
                known.opens |= head.opens;
                known.old = known.old.or((known.opens == head.opens).then_some(index));
            }
        }
        // A number that the run wrote begins a clause if it looks like those of the old text.
        let shapes: BTreeMap<_, _> =
            old_heads.iter().rev().filter(|it| it.opens).map(|it| (old.shape(it.line), it)).collect();
        for line in (0..now.count()).filter(|&line| !now.label(line).is_empty()) {
            let start = now.span(line..line + 1).start;
            let is_written = now.find_in(start..start + now.label(line).len(), &old).next().is_none();
            if let Some(&&alike) = shapes.get(&now.shape(line)).filter(|_| is_written) {
                heads.entry(line).or_insert(Head { line, ..alike }).opens = true;
            }
        }
        let heads = heads.into_values().collect();
        let mut states = Self { old, old_outline, old_heads, now, outline, heads, alike: Vec::new() };
        states.mend_depths();
        states
    }

    fn has_old_label(&self, head: &Head, old: usize) -> bool {
        self.now.label(head.line) == self.old.label(self.old_heads[old].line)
    }

    fn has_shifted(&self) -> bool {
        self.heads.iter().any(|head| head.old.is_some_and(|old| !self.has_old_label(head, old)))
    }

    /// The old heads that no present one is known to be.
    fn gone(&self) -> Vec<usize> {
        let kept: FxHashSet<usize> = self.heads.iter().filter_map(|head| head.old).collect();
        (0..self.old_heads.len()).filter(|old| self.old_heads[*old].opens && !kept.contains(old)).collect()
    }

    /// A head keeps its depth with its label. Any other has that of the list which it continues, or is under the number
    /// that it extends.
    fn mend_depths(&mut self) {
        let mut open = Vec::<Head>::new();
        for index in 0..self.heads.len() {
            let head = self.heads[index];
            let (kept, shape) = (head.old.filter(|&old| self.has_old_label(&head, old)), self.now.shape(head.line));
            let sibling = open.iter().rfind(|it| head.opens && !shape.is_empty() && self.now.shape(it.line) == shape);
            let label = self.now.label(head.line);
            let extends =
                |it: &&Head| self.now.label(it.line).ends_with(&['.']) && label.starts_with(self.now.label(it.line));
            let nested = || open.iter().rfind(extends).map(|it| it.depth + 1);
            let depth = kept
                .map(|old| &self.old_heads[old])
                .or(sibling)
                .map(|it| it.depth)
                .or_else(nested)
                .unwrap_or(head.depth);
            self.heads[index].depth = depth;
            open.retain(|it| it.depth < depth);
            open.extend(head.opens.then_some(self.heads[index]));
        }
    }

    /// Two heads that read alike are one, wherever they stand, and whichever line had their place.
    fn pair_alike(&mut self, has_shifted: bool) {
        let (old, now) = (&self.old, &self.now);
        let ends_inner_list = |heads: &[Head], line| {
            head_at(heads, line).is_some_and(|at| {
                let next = heads[at + 1..].iter().find(|it| it.depth <= heads[at].depth);
                next.map_or(0, |it| it.depth) < heads[at].depth
            })
        };
        // A new number is no sign of a new clause where numbers have shifted, or where a move would shift none.
        let least = |x, y| {
            let is_alone = old.line_in(x, now).is_none() && now.line_in(y, old).is_none();
            match is_alone && !old.number(x).is_empty() && !now.number(y).is_empty() {
                true if has_shifted || old.number(x) == now.number(y) => 33,
                true if ends_inner_list(&self.old_heads, x) && ends_inner_list(&self.heads, y) => 40,
                _ => 50,
            }
        };
        self.alike = likeness::find(old, now, least);
        let mut heads: BTreeMap<usize, Head> = self.heads.iter().map(|it| (it.line, *it)).collect();
        let opening = |line| head_at(&self.old_heads, line).filter(|&it| self.old_heads[it].opens);
        let pairs: BTreeMap<usize, usize> = (self.alike.iter().filter(|it| it.is_sure))
            .filter(|it| !now.number(it.now).is_empty() || heads.get(&it.now).is_some_and(|head| head.opens))
            .filter_map(|it| Some((opening(it.old)?, it.now)))
            .collect();
        heads.values_mut().for_each(|head| head.old = head.old.filter(|it| !pairs.contains_key(it)));
        for (&index, &line) in &pairs {
            let head = heads.entry(line).or_insert(Head { line, ..self.old_heads[index] });
            (head.opens, head.old) = (true, Some(index));
        }
        self.heads = heads.into_values().collect();
        self.mend_depths();
    }

    /// Finds the heads that are gone among those that the run wrote under the same parent. Two are one if they have one
    /// label, or share most words and the old label has passed to another. Where labels have shifted, it takes both.
    fn pair_rewritten(&mut self, has_shifted: bool) {
        let mut gone = self.gone();
        let written: Vec<usize> =
            (0..self.heads.len()).filter(|&it| self.heads[it].opens && self.heads[it].old.is_none()).collect();
        if gone.len() * written.len() > MOST_PAIRS {
            return;
        }
        let labels: FxHashSet<&[char]> = self.heads.iter().map(|head| self.now.label(head.line)).collect();
        let (old_parents, parents) = (self.old.parents(&self.old_heads), self.now.parents(&self.heads));
        let old_words: BTreeMap<_, _> =
            gone.iter().map(|&old| (old, words(&self.old, self.old_heads[old].line))).collect();
        let mut pairs: Vec<Option<usize>> = self.heads.iter().map(|head| head.old).collect();
        for index in written {
            let head = self.heads[index];
            let new_words = words(&self.now, head.line);
            let likeness = |&old: &usize| {
                let (line, old_words) = (self.old_heads[old].line, &old_words[&old]);
                let is_alike = 2 * new_words.intersection(old_words).count() > new_words.len().max(old_words.len());
                let is_same = self.has_old_label(&head, old) && !self.now.shape(head.line).iter().all(|&c| c == '#');
                let has_passed =
                    labels.contains(self.old.label(line)) && (has_shifted || self.has_old_label(&head, old));
                let has_parent = parents[head.line].map(|it| pairs[it]) == old_parents[line].map(Some);
                (has_parent && (is_alike && has_passed || is_same && !has_shifted)).then_some((is_same, is_alike, old))
            };
            pairs[index] = gone.iter().filter_map(likeness).max().map(|it| it.2);
            gone.retain(|&old| Some(old) != pairs[index]);
        }
        self.heads.iter_mut().zip(pairs).for_each(|(head, old)| head.old = old);
    }

    /// Failing that, the head that a passage begins with stands for the one that it replaced, if they have one shape.
    fn pair_replaced(&mut self, passage: &Passage, deleted: &[Range<usize>], gone: &mut FxHashSet<usize>) {
        let first =
            |lines: &Lines, heads: &[Head], words: Option<Range<usize>>| head_at(heads, lines.line_at(words?.start));
        let old = first(
            &self.old,
            &self.old_heads,
            deleted.iter().filter_map(|it| self.old.trim(it.clone())).min_by_key(|it| it.start),
        );
        let now =
            first(&self.now, &self.heads, self.now.trim(extent(passage)).filter(|_| passage.moved_from.is_none()));
        if let Some((old, now)) = old.zip(now)
            && self.heads[now].old.is_none()
            && self.now.shape(self.heads[now].line) == self.old.shape(self.old_heads[old].line)
            && gone.remove(&old)
        {
            self.heads[now].old = Some(old);
        }
    }

    /// Failing that too, a head stands for the one that stood over the first line under it.
    fn pair_headings(&mut self) {
        let mut gone: FxHashSet<usize> = self.gone().into_iter().collect();
        let alike: FxHashMap<usize, usize> =
            self.alike.iter().filter(|it| it.is_sure).map(|it| (it.now, it.old)).collect();
        let (old_parents, parents) = (self.old.parents(&self.old_heads), self.now.parents(&self.heads));
        let next =
            |lines: &Lines, line| (line + 1..lines.count()).find(|&it| lines.trim(lines.span(it..it + 1)).is_some());
        for (index, head) in self.heads.iter_mut().enumerate().rev().filter(|it| it.1.opens && it.1.old.is_none()) {
            let Some(line) = next(&self.now, head.line).filter(|&line| parents[line] == Some(index)) else { continue };
            let stays = || self.now.line_in(line, &self.old).filter(|_| self.now.stays_mostly(line, &self.old));
            let Some(source) = alike.get(&line).copied().or_else(stays) else { continue };
            let is_above = |old: &usize| next(&self.old, self.old_heads[*old].line) == Some(source) && gone.remove(old);
            head.old = old_parents[source].filter(is_above);
        }
    }

    /// Two lines that are one, with their clauses if they are heads.
    pub fn places_of(&self, Likeness { old, now, .. }: Likeness) -> Places {
        let heads = head_at(&self.old_heads, old).zip(head_at(&self.heads, now));
        match heads.filter(|&(old, now)| self.heads[now].opens && self.heads[now].old == Some(old)) {
            Some((old, now)) => {
                Places { old: self.old.section(&self.old_heads, old), now: self.now.section(&self.heads, now) }
            }
            None => Places { old: self.old.span(old..old + 1), now: self.now.span(now..now + 1) },
        }
    }

    /// A name that the present outline lacks is looked up in the old one.
    fn find(&self, name: &str) -> Option<Places> {
        let head = |lines: &Lines, outline, heads: &[Head]| {
            let start = find_clause_to_write(outline, name).ok()?.span.chars.start;
            let line = lines.line_at(start);
            head_at(heads, line).filter(|_| lines.begins_line(start))
        };
        let (old, now) = match find_clause_to_write(&self.outline, name) {
            Err(retract_prose::ClauseError::NotFound { .. }) => {
                let old = head(&self.old, &self.old_outline, &self.old_heads)?;
                let label = self.old.label(self.old_heads[old].line);
                let has_it = |head: &&Head| self.old.label(head.line) == label;
                let is_only = self.old_heads.iter().filter(has_it).count() == 1 && !name.contains(" > ");
                let namesake = self.heads.iter().position(|it| is_only && it.opens && self.has_old_label(it, old));
                match (self.heads.iter().position(|it| it.old == Some(old)), namesake) {
                    (Some(same), _) if self.has_old_label(&self.heads[same], old) => (Some(old), Some(same)),
                    (_, Some(other)) => (self.heads[other].old, Some(other)),
                    (same, None) => (Some(old), same),
                }
            }
            _ => head(&self.now, &self.outline, &self.heads).map(|now| (self.heads[now].old, Some(now)))?,
        };
        Some(Places {
            old: old.map_or(0..0, |old| self.old.section(&self.old_heads, old)),
            now: now.map_or(0..0, |now| self.now.section(&self.heads, now)),
        })
    }

    /// New paragraphs that were `moved` with a clause are part of it, also where they now read as the close of its list.
    fn add_carried(&self, clause: &mut Places, moved: Range<usize>) {
        let Some(rest) = self.now.trim(clause.now.end..moved.end).filter(|_| clause.now.contains(&moved.start)) else {
            return;
        };
        let lines = self.now.line_at(rest.start)..=self.now.line_at(rest.end - 1);
        let is_new = self.now.find_in(rest, &self.old).all(|it| self.old.trim(it).is_none());
        if is_new && !self.heads.iter().any(|it| it.opens && lines.contains(&it.line)) {
            clause.now.end = moved.end;
        }
    }

    /// The parts of a clause that were `moved` out of it, with what the run wrote in them, since that goes back with them.
    fn moved_out(&self, clause: &Places, moved: Range<usize>) -> Vec<Places> {
        let (old, now) = (&self.old, &self.now);
        let Some(moved) = now.trim(moved) else { return Vec::new() };
        let sources = |range| now.find_in(range, old).filter_map(|it| old.trim(it));
        let is_own = |range| sources(range).map(|it| clause.old.contains(&it.start)).reduce(|a, b| a && b);
        let is_new_clause =
            |line| head_at(&self.heads, line).is_some_and(|it| self.heads[it].opens && self.heads[it].old.is_none());
        let (mut parts, mut goes_on) = (Vec::<Places>::new(), false);
        for line in now.line_at(moved.start)..=now.line_at(moved.end - 1) {
            let span = now.span(line..line + 1);
            let inside = span.start.max(moved.start)..span.end.min(moved.end);
            // A new paragraph goes with the line before it.
            let is_away = is_own(inside.clone()).unwrap_or_else(|| goes_on && !is_new_clause(line))
                && !clause.now.contains(&inside.start);
            // The ends of a whole line may have been changed after the move. Those of a part are another line's words.
            let is_whole = |source| {
                let source = old.span(source..source + 1);
                sources(span.clone()).all(|it| source.contains(&it.start))
                    && old.find_in(source, now).filter_map(|it| now.trim(it)).all(|it| span.contains(&it.start))
            };
            let part = if now.line_in(line, old).is_none_or(is_whole) { span } else { inside };
            match parts.last_mut() {
                Some(last) if is_away && goes_on => last.now.end = part.end,
                _ => parts.extend(is_away.then(|| Places { old: clause.old.clone(), now: part })),
            }
            goes_on = is_away;
        }
        parts
    }

    /// What a passage wrote counts where it is, and so does what it `deleted` from a line that is still there. A line that
    /// is mostly gone, or whose label is, counts where it was, and moved text at both places.
    pub fn share(&self, clause: &Places, passage: &Passage, deleted: &[Range<usize>]) -> Share {
        let (mut inside, mut outside) = (false, false);
        let mut count = |range: &Range<usize>, clause: &Range<usize>| {
            inside |= range.start < clause.end && clause.start < range.end;
            outside |= range.start < clause.start || clause.end < range.end;
        };
        let extent = extent(passage);
        let written = self.now.trim(extent.clone());
        written.iter().for_each(|written| count(written, &clause.now));
        let moved = self.now.find_in(if passage.moved_from.is_some() { extent.clone() } else { 0..0 }, &self.old);
        moved.filter_map(|it| self.old.trim(it)).for_each(|it| count(&it, &clause.old));
        let words: Vec<_> = deleted.iter().filter_map(|it| self.old.trim(it.clone())).collect();
        for words in words.iter().filter(|_| passage.moved_from.is_none()) {
            for line in self.old.line_at(words.start)..=self.old.line_at(words.end - 1) {
                let Some(filled) = self.old.trim(self.old.span(line..line + 1)) else { continue };
                let has_lost_label = |now| !self.old.label(line).is_empty() && self.now.label(now).is_empty();
                match self
                    .old
                    .line_in(line, &self.now)
                    .filter(|&now| !has_lost_label(now) && self.old.stays_mostly(line, &self.now))
                {
                    Some(_) if written.is_some() => {}
                    Some(line) => count(&self.now.span(line..line + 1), &clause.now),
                    None => count(&filled, &clause.old),
                }
            }
        }
        match (inside, outside) {
            (true, false) => Share::All,
            (true, true) => Share::Some,
            (false, true) => Share::None,
            _ if deleted.first().map_or(clause.now.contains(&extent.start), |it| clause.old.contains(&it.start)) => {
                Share::All
            }
            _ => Share::None,
        }
    }

    /// Where each line of a state comes from, and which head it stands under.
    fn placed(&self, result: &Lines) -> Vec<Placed> {
        let sources: Vec<_> = (0..result.count())
            .map(|line| (result.line_in(line, &self.old), result.line_in(line, &self.now)))
            .collect();
        // A head that the run wrote is named by a number after those of the old ones.
        let name = |now: usize| self.heads[now].old.unwrap_or(self.old_heads.len() + now);
        let head = |(line, &(old, now)): (usize, &(Option<usize>, Option<usize>))| {
            let as_old = old.and_then(|it| head_at(&self.old_heads, it)).map(|it| Head {
                line,
                old: Some(it),
                ..self.old_heads[it]
            });
            let as_now = now.and_then(|it| head_at(&self.heads, it)).map(|it| Head {
                line,
                old: Some(name(it)),
                ..self.heads[it]
            });
            let has_label =
                |lines: &Lines, source: Option<usize>| source.is_some_and(|it| lines.label(it) == result.label(line));
            as_old.filter(|_| has_label(&self.old, old)).or(as_now.filter(|_| has_label(&self.now, now)))
        };
        let heads: Vec<Head> = sources.iter().enumerate().filter_map(head).collect();
        let place =
            |(parent, (old, now)): (Option<usize>, _)| Placed { old, now, parent: parent.and_then(|it| heads[it].old) };
        result.parents(&heads).into_iter().zip(sources).map(place).collect()
    }

    /// Whether each line of a `result` stands under the head that it has now or had before, and each of the clause's under
    /// its old one, and no two are run together. Others' words in the run's own have no old place.
    fn leaves_clauses_whole(&self, result: &Lines, clause: &Places, passages: &[Passage]) -> bool {
        if self.now.is_run_in(result, &self.old) || self.old.is_run_in(result, &self.now) {
            return false;
        }
        let (old_lines, lines) = (self.placed(&self.old), self.placed(&self.now));
        let contested = passages.iter().filter(|it| it.contested).filter_map(|it| self.now.trim(extent(it)));
        let contested: FxHashSet<usize> =
            contested.flat_map(|it| self.now.line_at(it.start)..=self.now.line_at(it.end - 1)).collect();
        let is_own = |line| (clause.old.start + 1..clause.old.end).contains(&self.old.span(line..line + 1).start);
        self.placed(result).into_iter().all(|Placed { old, now, parent }| {
            old.is_some_and(|line| old_lines[line].parent == parent)
                || now.is_some_and(|line| {
                    contested.contains(&line) || !old.is_some_and(is_own) && lines[line].parent == parent
                })
                || (old, now) == (None, None)
        })
    }
}

fn head_at(heads: &[Head], line: usize) -> Option<usize> {
    heads.binary_search_by_key(&line, |it| it.line).ok()
}

fn extent(passage: &Passage) -> Range<usize> {
    passage.at.chars as usize..(passage.at + passage.len).chars as usize
}

fn first_word(lines: &Lines, line: usize) -> Option<&[char]> {
    lines.chars(line).split(|c| c.is_whitespace()).find(|word| !word.is_empty())
}

/// The words of a line after its label.
fn words(lines: &Lines, line: usize) -> FxHashSet<&[char]> {
    let words = lines.chars(line)[lines.label(line).len()..].split(|c| !c.is_alphanumeric());
    words.filter(|word| !word.is_empty()).collect()
}
