//! Whether the quotes and the names of clauses in a request mean the same text now as at its base.

use std::cell::OnceCell;
use std::ops::Range;

use retract_api::{Code, Edit, Excerpt};
use retract_prose::{Clause, ClauseError, Page, Splice, find_clause_to_write};
use retract_text::{Hunk, Unit};
use rustc_hash::FxHashSet;

use super::failure::Failure;
use super::resolve::{Naming, Reliance, named_by};
use super::views::Text;

/// Each number that a request's new clauses cite costs a search of the outline.
const MOST_CITED: usize = 200;

/// One of the two texts. Its outline is read only if a request names a clause.
struct Reading {
    page: Page,
    outline: OnceCell<Vec<Clause>>,
}

impl Reading {
    fn outline(&self) -> &[Clause] {
        self.outline.get_or_init(|| self.page.outline())
    }

    /// For each stretch in scalar values, whether a quote may begin and end there. Costs one pass in all.
    fn whole_ends(&self, stretches: &[Range<usize>]) -> Vec<[bool; 2]> {
        let mut ends: Vec<usize> = stretches.iter().flat_map(|it| [it.start, it.end]).collect();
        ends.sort_unstable();
        let (mut rest, mut done) = (self.page.text.chars(), 0);
        let in_bytes = |&end: &usize| {
            rest.by_ref().take(end - std::mem::replace(&mut done, end)).for_each(drop);
            self.page.text.len() - rest.as_str().len()
        };
        let bytes: Vec<usize> = ends.iter().map(in_bytes).collect();
        let byte = |at: usize| bytes[ends.partition_point(|&end| end < at)];
        stretches
            .iter()
            .map(|it| retract_prose::has_whole_ends(&self.page.text, &(byte(it.start)..byte(it.end))))
            .collect()
    }
}

/// The text at a request's base, the present one, and the way between them. Offsets count scalar values.
pub struct Since {
    base: Reading,
    now: Reading,
    /// In order: a stretch of the base, and what stands in its place now.
    changes: Vec<(Range<usize>, Range<usize>)>,
    /// The ends of those stretches of the base in whose place a line ends now.
    new_lines: FxHashSet<usize>,
}

impl Since {
    /// `now` is given for a Word document, whose numbers do not follow from the hunks.
    pub fn new(base: Page, hunks: &[Hunk], now: Option<Page>) -> Self {
        let (mut changes, mut splices) = (Vec::<(Range<usize>, Range<usize>)>::new(), Vec::new());
        let mut new_lines = FxHashSet::default();
        for Hunk { at, removed, inserted } in hunks {
            let (was, delete) = (at.chars as usize, removed.chars().count());
            if inserted.contains(retract_prose::is_line_end) {
                new_lines.extend([was, was + delete]);
            }
            let at = changes.last().map_or(was, |(old, new)| new.end + was - old.end);
            changes.push((was..was + delete, at..at + inserted.chars().count()));
            splices.push(Splice { at, delete, insert: inserted.clone() });
        }
        let reading = |page| Reading { page, outline: OnceCell::new() };
        let now = now.unwrap_or_else(|| {
            if hunks.is_empty() { base.clone() } else { retract_prose::apply(&base.text, &splices).into() }
        });
        Self { now: reading(now), base: reading(base), changes, new_lines }
    }

    pub fn into_present(self) -> Page {
        self.now.page
    }

    /// The first edit for which what it relies on no longer holds.
    pub fn first_stale(&self, relied_on: &[Reliance]) -> Option<usize> {
        if self.changes.is_empty() {
            return None;
        }
        let then: Vec<_> = relied_on.iter().map(|it| it.passage.clone()).collect();
        let now: Vec<_> = then.iter().map(|passage| self.follow(passage)).collect();
        let (were_whole, are_whole) = (self.base.whole_ends(&then), self.now.whole_ends(&now));
        let holds = |index: usize| {
            let Reliance { naming, passage, .. } = &relied_on[index];
            let stays_whole = |end: usize| are_whole[index][end] || !were_whole[index][end];
            match naming {
                Naming::Quote => !self.touches(passage) && stays_whole(0) && stays_whole(1),
                Naming::Rewritten => !self.touches(passage) && self.keeps_bounds(passage),
                Naming::Bounds => self.keeps_bounds(passage),
                Naming::Inside(name) => self.stays_inside(passage, name),
                Naming::Numbers => self.base.page.numbers_and_citations() == self.now.page.numbers_and_citations(),
                Naming::Gap => {
                    !self.touches(passage) && ![passage.start, passage.end].iter().any(|at| self.new_lines.contains(at))
                }
            }
        };
        (0..relied_on.len()).find(|&index| !holds(index)).map(|index| relied_on[index].edit)
    }

    fn touches(&self, passage: &Range<usize>) -> bool {
        let next = self.changes.partition_point(|(old, _)| old.end <= passage.start);
        self.changes.get(next).is_some_and(|(old, _)| old.start < passage.end)
    }

    /// Where a stretch of the base is now, without what was added at its ends or put in their place.
    fn follow(&self, passage: &Range<usize>) -> Range<usize> {
        let after = |passed: usize, at: usize| {
            self.changes[..passed].last().map_or(at, |(old, new)| new.end + at.saturating_sub(old.end))
        };
        let start = after(self.changes.partition_point(|(old, _)| old.start <= passage.start), passage.start);
        let passed = self.changes.partition_point(|(old, _)| old.end < passage.end);
        let end = after(passed, self.changes.get(passed).map_or(passage.end, |(old, _)| old.start.min(passage.end)));
        start..end.max(start)
    }

    /// Whether the clause at this place still begins and ends as it did. The request's earlier edits may have taken
    /// some of it, or written all of it.
    fn keeps_bounds(&self, passage: &Range<usize>) -> bool {
        let holds = |clause: &&Clause| clause.span.chars.start <= passage.start && passage.end <= clause.span.chars.end;
        let clause = self.base.outline().iter().rfind(holds).filter(|_| !passage.is_empty());
        let Some(now) = clause.map(|clause| self.follow(&clause.span.chars)) else { return true };
        let outline = self.now.outline();
        outline
            .get(outline.partition_point(|it| it.span.chars.start < now.start))
            .is_some_and(|it| it.span.chars == now)
    }

    /// Whether a passage has not left the clause of this name, as it does when someone splits that. If no clause has
    /// the name any more, the words alone say what is meant.
    fn stays_inside(&self, passage: &Range<usize>, name: &str) -> bool {
        let holds = |clause: &Clause, passage: &Range<usize>| shared(&clause.span.chars, passage) == *passage;
        let was_inside = find_clause_to_write(self.base.outline(), name).is_ok_and(|then| holds(then, passage));
        let (now, holders) = (self.follow(passage), self.holders(name));
        !was_inside || holders.is_empty() || holders.iter().any(|clause| holds(clause, &now))
    }

    /// The clauses of the present text that have this name.
    fn holders(&self, name: &str) -> Vec<Clause> {
        match find_clause_to_write(self.now.outline(), name) {
            Ok(clause) => vec![clause.clone()],
            Err(ClauseError::Ambiguous { candidates }) => candidates,
            Err(ClauseError::NotFound { .. }) => Vec::new(),
        }
    }

    /// How many characters of a stretch of the present text were there at the base.
    fn old_in(&self, stretch: &Range<usize>) -> usize {
        let from = self.changes.partition_point(|(_, new)| new.end <= stretch.start);
        let inside = self.changes[from..].iter().take_while(|(_, new)| new.start < stretch.end);
        stretch.len() - inside.map(|(_, new)| shared(new, stretch).len()).sum::<usize>()
    }

    /// Whether a clause of the present text is one of the base, however that was edited or moved. Its number says
    /// nothing, and an edit can leave a number standing before other words.
    fn is_same(&self, then: &Clause, now: &Clause) -> bool {
        let remains = self.follow(&then.span.chars);
        let (left, both) = (self.old_in(&remains), self.old_in(&shared(&remains, &now.span.chars)));
        let old = self.old_in(&now.span.chars);
        retract_prose::is_same_name(&then.title, &now.title) && (both > 0 || left == 0 && old == 0)
            || 2 * both > left.max(old)
    }

    /// The refusal of the first edit that uses or cites a name that has passed to another clause. It shows where the
    /// clause of the base is now, and then the one that has its name.
    pub fn renamed(&self, edits: &[Edit], unit: Unit) -> Option<Failure> {
        if self.changes.is_empty() {
            return None;
        }
        let cited = Vec::from_iter(edits.iter().map(|edit| match edit {
            Edit::AddClause(new) => retract_prose::cited_clauses(&new.add_clause.text),
            _ => Vec::new(),
        }));
        let mut distinct = FxHashSet::default();
        let cited = cited.iter().enumerate().flat_map(|(index, all)| all.iter().map(move |name| (index, &name[..])));
        let cited = cited.filter(|(_, name)| distinct.insert(*name)).take(MOST_CITED);
        let mut seen = FxHashSet::default();
        let names = edits
            .iter()
            .enumerate()
            .flat_map(|(index, edit)| named_by(edit).into_iter().filter_map(move |(name, _)| Some((index, name?))));
        names.chain(cited).filter(|(_, name)| seen.insert(*name)).find_map(|(index, name)| {
            let then = find_clause_to_write(self.base.outline(), name).ok()?;
            let holders = self.holders(name);
            if holders.is_empty() || holders.iter().any(|now| self.is_same(then, now)) {
                return None;
            }
            let code = if matches!(edits[index], Edit::Rewrite(_)) { Code::NoMatch } else { Code::Conflict };
            let message = format!(
                "{name:?} names another clause now than in the version that was sent; \
                 name the one that you mean as it is called now, and send the edit with this reply's `version`"
            );
            let meant = self.now.outline().iter().find(|now| self.is_same(then, now));
            Some(self.refusal(Failure::new(code, message), index, meant.into_iter().chain(&holders), unit))
        })
    }

    /// The refusal of an edit whose passage has changed, with the clause to rewrite as it is now.
    pub fn changed(&self, edits: &[Edit], index: usize, unit: Unit) -> Failure {
        let name = if let Edit::Rewrite(rewrite) = &edits[index] { rewrite.clause.as_deref() } else { None };
        let clause = name.and_then(|name| {
            let then = find_clause_to_write(self.base.outline(), name).ok();
            let renumbered = || self.now.outline().iter().find(|now| then.is_some_and(|then| self.is_same(then, now)));
            find_clause_to_write(self.now.outline(), name).ok().or_else(renumbered)
        });
        let message = "this passage has changed since the version that was sent, by your edit or another's; \
                       check it as it is now, and send the edit again with this reply's `version`";
        self.refusal(Failure::new(Code::NoMatch, message), index, clause.into_iter(), unit)
    }

    fn refusal<'a>(
        &self,
        failure: Failure,
        edit: usize,
        clauses: impl Iterator<Item = &'a Clause>,
        unit: Unit,
    ) -> Failure {
        let text = Text::new(self.now.page.text.clone());
        let passage = |clause: &Clause| Excerpt {
            at: text.offset(clause.span.chars.start, unit),
            text: text.string[clause.span.bytes.clone()].to_owned(),
            before: String::new(),
            after: String::new(),
            clause: Some(clause.name.clone()),
        };
        failure.with(|error| (error.edit, error.passages) = (Some(edit as u32), clauses.map(passage).collect()))
    }
}

fn shared(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    let start = one.start.max(other.start);
    start..one.end.min(other.end).max(start)
}

#[cfg(test)]
mod tests {
    use retract_api::{Move, MoveEdit, Quote};
    use retract_text::Size;

    use super::*;
    use crate::resolve::Resolver;

    fn quote(find: &str, replace: &str) -> Edit {
        Edit::Quote(Quote::new(find, replace))
    }

    fn hunk(at: u32, removed: &str, inserted: &str) -> Hunk {
        Hunk { at: Size { chars: at, utf16: at }, removed: removed.into(), inserted: inserted.into() }
    }

    fn first_stale(text: &str, edits: &[Edit], hunks: &[Hunk]) -> Option<usize> {
        let resolved = Resolver::new(text, Unit::Scalar).go_on(edits, usize::MAX).unwrap().resolved;
        Since::new(text.into(), hunks, None).first_stale(&resolved.relied_on)
    }

    #[test]
    fn only_a_change_inside_a_quoted_passage_or_its_words_makes_it_stale() {
        let edits = [quote("Pay", "The Customer shall pay"), quote("30 days", "60 days")];
        let stale = |hunks: &[Hunk]| first_stale("Pay within 30 days of notice.", &edits, hunks);
        assert_eq!(stale(&[hunk(4, "within", "in"), hunk(18, "", " net")]), None);
        assert_eq!(stale(&[hunk(11, "", "a full ")]), None);
        assert_eq!(stale(&[hunk(14, "", "business ")]), Some(1));
        assert_eq!(stale(&[hunk(2, "y w", "")]), Some(0));
        assert_eq!(stale(&[hunk(11, "", "1")]), Some(1));
        assert_eq!(stale(&[hunk(3, " ", "")]), Some(0));
    }

    #[test]
    fn a_quote_across_the_seam_of_a_move_relies_on_both_its_old_places() {
        let edits = [Edit::Move(MoveEdit { moved: Move { at: 0, len: 5, to: 17 } }), quote("Three. One", "Four. One")];
        let stale = |hunk| first_stale("One. Two. Three. ", &edits, &[hunk]);
        assert_eq!(stale(hunk(5, "Two", "Six")), None);
        assert_eq!(stale(hunk(1, "n", "")), Some(1));
        assert_eq!(stale(hunk(11, "h", "")), Some(1));
    }
}
