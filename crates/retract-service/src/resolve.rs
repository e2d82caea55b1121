//! Turns quotes and whole texts into splices and moves.
//!
//! Those are a function of the request and of the text at its base, so a retry builds the same change on any
//! peer. What others have done since decides only whether the request is refused.

use std::ops::Range;

use retract_api::{AddClause, Code, Edit, Extent, FileWarning, Move, Quote, Rewrite, Signed, Skipped};
use retract_prose::{
    Difference, Excerpt, Modelled, Page, QuoteError, Restated, RewriteError, Span, Splice, Table, Wanted,
};
use retract_text::{Step, Unit};

use super::failure::{Failure, Result};
use super::reading::find_clause_to_write;
use super::refused::{self, Refusals};
use super::renumbering::{Renumbering, add_clause};
use super::replacing::replace_all;
use super::spelling;
use super::views::Text;

#[derive(Default)]
pub struct Resolved {
    /// In scalar values. Each sees the text as those before it left it. The flag says that the writer spelt it out.
    differences: Vec<(Difference, bool)>,
    /// The stretches of the base that the writer named.
    pub relied_on: Vec<Reliance>,
    /// Offsets into the text as its writer spelt it out do not fit the text that these steps leave.
    pub is_restyled: bool,
    pub modelled: Vec<Modelled>,
    pub warnings: Vec<FileWarning>,
    /// The places that quotes with `all` have matched, if there are any such.
    pub matches: Option<u32>,
    pub skipped: Vec<Skipped>,
    /// The index of each edit's first step.
    first_steps: Vec<usize>,
}

/// What a writer named, and so what must still hold of it.
#[derive(Clone)]
pub enum Naming {
    /// Nobody has edited these words, nor made them a part of a longer word or number.
    Quote,
    /// Nobody has edited the clause, nor added to it.
    Rewritten,
    /// The clause begins and ends where it did. What others type inside it travels with it.
    Bounds,
    /// These words are still in the clause of this name.
    Inside(String),
    /// Nobody has edited this blank space, at which a move parts the text, nor begun a line at its edge.
    Gap,
    /// The text has the same clause numbers and citations, wherever they are.
    Numbers,
}

pub struct Reliance {
    pub edit: usize,
    pub naming: Naming,
    /// In scalar values.
    pub passage: Range<usize>,
}

impl Resolved {
    pub fn steps(&self) -> Vec<Step<'_>> {
        let steps = self.differences.iter().map(|(difference, is_typed)| match *difference {
            Difference::Splice(Splice { at, delete, ref insert })
            | Difference::Restyle(Splice { at, delete, ref insert }) => {
                let splice = retract_text::Splice { at, delete, insert };
                if *is_typed { Step::Typed(splice) } else { Step::Compared(splice) }
            }
            Difference::Move { at, len, to } => Step::Move { at, len, to },
        });
        steps.collect()
    }

    /// After the last edit, the number of steps.
    pub fn first_step(&self, edit: usize) -> usize {
        self.first_steps.get(edit).copied().unwrap_or(self.differences.len())
    }

    /// Says that a change is made although `by` has taken it back.
    fn warn(&mut self, by: &Signed) {
        let warning = refused::warning(by);
        if !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }

    fn add(&mut self, edit: usize, (differences, named): Placed, is_typed: bool) {
        named.into_iter().for_each(|(naming, stretch)| self.rely_on(edit, &naming, stretch));
        for step in &differences {
            self.modelled = self.modelled.iter().filter_map(|it| it.after(step)).collect();
        }
        self.differences.extend(differences.into_iter().map(|difference| (difference, is_typed)));
    }

    /// Notes a stretch of the text as the steps so far have left it.
    fn rely_on(&mut self, edit: usize, naming: &Naming, stretch: Range<usize>) {
        let mut parts = vec![stretch];
        for (difference, _) in self.differences.iter().rev() {
            parts = parts.into_iter().flat_map(|part| before(part, difference)).collect();
        }
        self.relied_on.extend(parts.into_iter().map(|passage| Reliance { edit, naming: naming.clone(), passage }));
    }
}

/// Where a stretch was before a step. A move can have put it together from several.
pub fn before(Range { start, end }: Range<usize>, difference: &Difference) -> Vec<Range<usize>> {
    match *difference {
        Difference::Splice(ref splice) | Difference::Restyle(ref splice) => {
            let inserted_end = splice.at + splice.insert.chars().count();
            let before = |offset: usize, if_inside| match offset {
                _ if offset <= splice.at => offset,
                _ if offset >= inserted_end => offset - inserted_end + splice.at + splice.delete,
                _ => if_inside,
            };
            std::iter::once(before(start, splice.at)..before(end, splice.at + splice.delete)).collect()
        }
        Difference::Move { at, len, to } => {
            // A move swaps two neighbouring stretches. Each of the four is given by where it is now and where it began.
            let (first, middle, last) = if to <= at { (to, at, at + len) } else { (at, at + len, to) };
            let turn = first + (last - middle);
            let stretches = [(0..first, 0), (first..turn, middle), (turn..last, first), (last..usize::MAX, last)];
            let shared = |(now, was): (Range<usize>, usize)| {
                let (start, end) = (start.max(now.start), end.min(now.end));
                (start < end).then(|| start - now.start + was..end - now.start + was)
            };
            stretches.into_iter().filter_map(shared).collect()
        }
    }
}

/// The tables of each edit that was made from a Word document's Markdown view, by its index.
pub type Tables = std::collections::BTreeMap<usize, Vec<Table>>;

/// Resolves a request's edits a few at a time, so that others get their turn, and nothing is done for a caller who has gone.
pub struct Resolver {
    /// As the edits so far have left it.
    page: Page,
    unit: Unit,
    renumbering: Option<Renumbering>,
    tables: Tables,
    refusals: Refusals,
    pub done: usize,
    pub resolved: Resolved,
}

impl Resolver {
    pub fn new(page: impl Into<Page>, unit: Unit) -> Self {
        Self {
            page: page.into(),
            unit,
            renumbering: None,
            tables: Tables::new(),
            refusals: Refusals::default(),
            done: 0,
            resolved: Resolved::default(),
        }
    }

    pub fn with_tables(self, tables: Tables) -> Self {
        Self { tables, ..self }
    }

    pub fn heeding(self, refusals: Refusals) -> Self {
        Self { refusals, ..self }
    }

    /// If `is_asked`, or if an edit adds a clause, it renumbers after each new clause and after the last edit.
    pub fn renumbering(self, is_asked: bool, edits: &[Edit]) -> Self {
        let is_needed = is_asked || edits.iter().any(|edit| matches!(edit, Edit::AddClause(_)));
        Self { renumbering: is_needed.then(|| Renumbering::new(self.page.clone())), ..self }
    }

    fn renumber(&mut self, is_last: bool) -> Result<()> {
        let Some(renumbering) = &mut self.renumbering else { return Ok(()) };
        let placed = renumbering.apply(&mut self.page, self.unit)?;
        self.resolved.is_restyled |= !placed.0.is_empty();
        self.refusals.follow(&placed.0);
        self.resolved.add(self.done - 1, placed, false);
        if is_last {
            self.resolved.relied_on.push(Reliance { edit: self.done - 1, naming: Naming::Numbers, passage: 0..0 });
        }
        self.resolved
            .warnings
            .extend(self.renumbering.take_if(|_| is_last).into_iter().flat_map(|it| it.warnings(self.unit)));
        Ok(())
    }

    /// Resolves the next edit, and more until it has searched `bytes` of text.
    pub fn go_on(mut self, edits: &[Edit], mut bytes: usize) -> Result<Self> {
        while let Some(edit) = edits.get(self.done).filter(|_| bytes > 0) {
            // A new clause renumbers its list at once.
            let is_read_anew = self.done == 0 || matches!(edits[self.done - 1], Edit::AddClause(_));
            if is_read_anew
                && edits[self.done..].iter().flat_map(named_by).any(|(clause, _)| clause.is_some())
                && edits.len() > 1
            {
                self.page.keep_names();
            }
            let (page, text, unit, index) = (&self.page, &self.page.text, self.unit, self.done);
            bytes = bytes.saturating_sub(text.len() + own_bytes(edit));
            let mut modelled = Vec::new();
            let keep_models = |(placed, own)| {
                modelled = own;
                placed
            };
            let tables = self.tables.get(&index).map_or(&[][..], |it| it);
            let (mut refusals, is_binding) = (self.refusals.against(index, edit), self.refusals.is_binding);
            let placed = match edit {
                Edit::Splice(_) | Edit::Move(_) if self.resolved.is_restyled => Err(offsets_would_miss()),
                Edit::Splice(splice) => scalar_splice(text, splice, unit, index).map(|splice| (vec![splice], vec![])),
                Edit::Move(edit) => scalar_move(text, edit.moved, unit, index).map(|moved| (vec![moved], vec![])),
                Edit::Relocate(edit) => super::relocate::place(page, edit, unit),
                Edit::AddClause(edit) => add_clause(page, &edit.add_clause, unit).map(keep_models),
                Edit::Quote(quote) if quote.all => {
                    let mut left = refusals.take().cloned();
                    let is_skipped = |steps: &[Difference], place: &Span| {
                        let Some(left) = &mut left else { return false };
                        let by = left.repeated_by(steps, edit).cloned();
                        by.iter().filter(|_| !is_binding).for_each(|by| self.resolved.warn(by));
                        let Some(reverted_by) = by.filter(|_| is_binding) else {
                            left.follow(steps);
                            return false;
                        };
                        let at = retract_text::Size::of(&text[..place.bytes.start]).get(unit);
                        let text = text[place.bytes.clone()].to_owned();
                        self.resolved.skipped.push(Skipped { edit: index as u32, at, text, reverted_by });
                        true
                    };
                    let replaced = replace_all(page, quote, unit, is_skipped);
                    let count = |(placed, own, matches): (_, _, usize)| {
                        *self.resolved.matches.get_or_insert(0) += matches as u32;
                        (placed, own)
                    };
                    replaced.map(count).map(keep_models)
                }
                Edit::Quote(quote) => replace_quote(page, quote, tables, unit).map(keep_models),
                Edit::Rewrite(rewrite) => replace_whole(page, rewrite, tables, unit).map(keep_models),
                Edit::Restore(_) => Err(super::restoring::not_alone()),
                Edit::Noted(_) | Edit::Insisted(_) => unreachable!("the edits are made bare first"),
            };
            let unrefused = |placed: Placed| {
                match refusals.and_then(|it| it.repeated_by(&placed.0, edit)) {
                    Some(by) if is_binding => return Err(refused::refusal(by)),
                    Some(by) => self.resolved.warn(by),
                    None => {}
                }
                Ok(placed)
            };
            let (differences, named) =
                placed.and_then(unrefused).map_err(|failure| failure.with(|error| error.edit = Some(index as u32)))?;
            self.refusals.follow(&differences);
            let next = page.after(&differences);
            let after = &next.text;
            let named_part = named.first().map(|(_, stretch)| stretch);
            self.resolved.is_restyled = match (edit, named_part) {
                (Edit::Rewrite(rewrite), None) => !spelling::is_whole(after, &rewrite.text),
                (Edit::AddClause(_), _) => true,
                _ if self.resolved.is_restyled => true,
                (Edit::Rewrite(rewrite), Some(clause)) => !spelling::ends_clause(text, after, clause, &rewrite.text),
                // Its writer cannot know where the matches were.
                (Edit::Quote(Quote { all: true, .. }), _) => true,
                (Edit::Quote(quote), Some(found)) => !spelling::replaces(text, after, found, &quote.replace),
                _ => false,
            };
            self.renumbering.iter_mut().for_each(|renumbering| renumbering.note(&differences));
            self.resolved.first_steps.push(self.resolved.differences.len());
            self.resolved.add(index, (differences, named), matches!(edit, Edit::Splice(_)));
            (self.done, self.page) = (index + 1, next);
            self.page.follow_models(&modelled);
            self.resolved.modelled.extend(modelled);
            if self.done == edits.len() || matches!(edit, Edit::AddClause(_)) {
                self.renumber(self.done == edits.len())
                    .map_err(|failure| failure.with(|error| error.edit = Some(index as u32)))?;
            }
        }
        Ok(self)
    }
}

fn offsets_would_miss() -> Failure {
    let message = "an earlier edit of this request took the document's spaces, line ends or emphasis, so these offsets \
                   may miss; send that edit by itself, and read the text";
    Failure::new(Code::Conflict, message)
}

/// The clause's name and the quote of each thing that an edit names.
pub fn named_by(edit: &Edit) -> Vec<(Option<&str>, Option<&str>)> {
    match edit {
        Edit::Quote(quote) => vec![(quote.clause.as_deref(), Some(&quote.find))],
        Edit::Rewrite(rewrite) => vec![(rewrite.clause.as_deref(), None)],
        Edit::AddClause(AddClause { add_clause: new }) => vec![(new.before.as_deref().or(new.after.as_deref()), None)],
        Edit::Relocate(edit) => {
            let all = [&edit.moved].into_iter().chain(&edit.before).chain(&edit.after);
            all.map(|named| (named.clause.as_deref(), named.find.as_deref())).collect()
        }
        Edit::Splice(_) | Edit::Move(_) | Edit::Restore(_) => Vec::new(),
        Edit::Noted(_) | Edit::Insisted(_) => named_by(edit.bare()),
    }
}

/// The bytes of an edit's quotes and new text.
pub fn own_bytes(edit: &Edit) -> usize {
    new_bytes(edit) + named_by(edit).into_iter().filter_map(|(_, quote)| quote).map(str::len).sum::<usize>()
}

/// Those that it adds to the text, which every later edit searches too.
pub fn new_bytes(edit: &Edit) -> usize {
    match edit {
        Edit::Splice(splice) => splice.insert.len(),
        Edit::Quote(quote) => quote.replace.len(),
        Edit::Rewrite(rewrite) => rewrite.text.len(),
        Edit::AddClause(edit) => edit.add_clause.text.len(),
        Edit::Move(_) | Edit::Relocate(_) | Edit::Restore(_) => 0,
        Edit::Noted(_) | Edit::Insisted(_) => new_bytes(edit.bare()),
    }
}

/// What an edit comes to, and the stretches that it relies on, in scalar values.
pub type Placed = (Vec<Difference>, Vec<(Naming, Range<usize>)>);

/// What a quote relies on, which may have named its clause.
pub fn quoted(passage: &Span, clause: Option<&String>) -> Vec<(Naming, Range<usize>)> {
    let namings = [Naming::Quote].into_iter().chain(clause.cloned().map(Naming::Inside));
    namings.map(|naming| (naming, passage.chars.clone())).collect()
}

pub fn find_quote(page: &Page, quote: &str, clause: Option<&str>, unit: Unit) -> Result<Span> {
    Ok(find_places(page, quote, clause, Wanted::One, unit)?.remove(0))
}

pub fn find_places(page: &Page, quote: &str, clause: Option<&str>, wanted: Wanted, unit: Unit) -> Result<Vec<Span>> {
    let span = |name| Ok(find_clause_to_write(&page.text, &page.outline(), name, unit)?.span.clone());
    let within: Result<Option<Span>> = clause.map(span).transpose();
    page.find_places(quote, within?.as_ref(), wanted).map_err(|error| quote_failure(page, error, unit))
}

fn replace_quote(page: &Page, quote: &Quote, tables: &[Table], unit: Unit) -> Result<(Placed, Vec<Modelled>)> {
    let passage = find_quote(page, &quote.find, quote.clause.as_deref(), unit)?;
    let Restated { steps, modelled } = match tables {
        [] => page
            .replace_match(&passage, &quote.find, &quote.replace)
            .map_err(|error| quote_failure(page, error, unit))?,
        _ => page
            .replace_rows(&passage, [&quote.find, &quote.replace], tables)
            .map_err(|error| Failure::new(rewrite_code(&error), error.to_string()))?,
    };
    Ok(((steps, quoted(&passage, quote.clause.as_ref())), modelled))
}

fn rewrite_code(error: &RewriteError) -> Code {
    if matches!(error, RewriteError::Look(_) | RewriteError::OutsideCells) { Code::ReadOnly } else { Code::Ambiguous }
}

fn replace_whole(page: &Page, rewrite: &Rewrite, tables: &[Table], unit: Unit) -> Result<(Placed, Vec<Modelled>)> {
    let Some(name) = &rewrite.clause else {
        if rewrite.read.is_some() {
            return Err(Failure::bad("`read` goes with `clause`; a whole text replaces all that its `base` has"));
        }
        let Restated { steps, modelled } = page
            .rewrite(&rewrite.text, tables)
            .map_err(|error| Failure::new(rewrite_code(&error), error.to_string()))?;
        return Ok(((steps, Vec::new()), modelled));
    };
    let (text, outline) = (&page.text, page.outline());
    let clause = find_clause_to_write(text, &outline, name, unit)?;
    // Earlier edits of the request may have made the text shorter.
    let byte = |offset: u32| {
        let mut units = 0;
        let is_there = |&(_, c): &(usize, char)| {
            units += if unit == Unit::Utf16 { c.len_utf16() } else { 1 };
            units > offset as usize
        };
        text.char_indices().find(is_there).map_or(text.len(), |(at, _)| at)
    };
    let read = rewrite.read.map_or(0..0, |Extent { at, len }| byte(at)..byte(at.saturating_add(len)));
    let Restated { steps, modelled } =
        page.rewrite_clause(&outline, clause, &rewrite.text, read, tables).map_err(|error| {
            let is_unsaid = matches!(error, RewriteError::DropsUnread(_)) && rewrite.read.is_none();
            let advice = if is_unsaid { ", with the clause's `at` and `len` as `read`" } else { "" };
            with_passages(Failure::new(rewrite_code(&error), format!("{error}{advice}")), page, error.passages(), unit)
        })?;
    Ok(((steps, vec![(Naming::Rewritten, clause.span.chars.clone())]), modelled))
}

pub fn quote_failure(page: &Page, error: QuoteError, unit: Unit) -> Failure {
    let (code, advice, excerpts): (_, _, &[Excerpt]) = match &error {
        QuoteError::Empty => return Failure::bad("`find` is empty"),
        QuoteError::NoMatch { nearest } if nearest.is_empty() => (Code::NoMatch, "nothing there is like it", nearest),
        QuoteError::NoMatch { nearest } => (Code::NoMatch, "these passages are the nearest, as they are now", nearest),
        QuoteError::Computed | QuoteError::Numbered(_) => return Failure::new(Code::Ambiguous, error.to_string()),
        QuoteError::Look(_) => return Failure::new(Code::ReadOnly, error.to_string()),
        QuoteError::Marked { passage } => (Code::Ambiguous, "quote it with its marks", std::slice::from_ref(passage)),
        QuoteError::Ambiguous { candidates, .. } => {
            (Code::Ambiguous, "quote more of one of these passages, or name its clause", candidates)
        }
    };
    with_passages(Failure::new(code, format!("{error}; {advice}")), page, excerpts, unit)
}

pub fn with_passages(failure: Failure, page: &Page, excerpts: &[Excerpt], unit: Unit) -> Failure {
    let (outline, text) = (page.outline(), Text::new(page.text.clone()));
    let passages = excerpts.iter().map(|excerpt| text.excerpt(excerpt.clone(), &outline, unit)).collect();
    failure.with(|error| error.passages = passages)
}

/// Offsets in scalar values.
fn scalars<const N: usize>(text: &str, offsets: [usize; N], unit: Unit, edit: usize) -> Result<[usize; N]> {
    let (mut scalars, end) = ([0; N], offsets.into_iter().max().unwrap_or(0));
    for (chars, offset) in scalars.iter_mut().zip(offsets) {
        let (mut units, mut rest) = (0, text.chars());
        while units < offset {
            let c = rest.next().ok_or(retract_text::Error::OutOfRange { edit, end, len: units })?;
            *chars += 1;
            units += if unit == Unit::Utf16 { c.len_utf16() } else { 1 };
        }
        if units != offset {
            return Err(retract_text::Error::SplitsCharacter { edit }.into());
        }
    }
    Ok(scalars)
}

fn scalar_splice(text: &str, splice: &retract_api::Splice, unit: Unit, edit: usize) -> Result<Difference> {
    let [at, end] = scalars(text, [splice.at as usize, splice.at as usize + splice.delete as usize], unit, edit)?;
    Ok(Difference::Splice(Splice { at, delete: end - at, insert: splice.insert.clone() }))
}

fn scalar_move(text: &str, Move { at, len, to }: Move, unit: Unit, edit: usize) -> Result<Difference> {
    let [at, end, to] = scalars(text, [at as usize, at as usize + len as usize, to as usize], unit, edit)?;
    if at < to && to < end {
        return Err(retract_text::Error::MovedIntoItself { edit }.into());
    }
    Ok(Difference::Move { at, len: end - at, to })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn quote(find: &str, replace: &str) -> Edit {
        Edit::Quote(Quote::new(find, replace))
    }

    fn resolve(text: String, edits: &[Edit], unit: Unit) -> Result<Resolved> {
        Ok(Resolver::new(text, unit).go_on(edits, usize::MAX)?.resolved)
    }

    #[test]
    fn one_turn_searches_only_its_share() {
        let edits = [quote("one", "two"), quote("two", "six"), quote("six", "ten")];
        let first = Resolver::new("Pay one.", Unit::Scalar).go_on(&edits, 15).unwrap();
        assert_eq!(first.done, 2);
        let whole = resolve("Pay one.".into(), &edits, Unit::Scalar).unwrap();
        assert_eq!(first.go_on(&edits, 1).unwrap().resolved.steps(), whole.steps());
    }

    #[test]
    fn words_that_take_the_documents_style_say_so_if_offsets_would_miss() {
        let rewrite = |clause: Option<&str>, text: &str| {
            Edit::Rewrite(Rewrite { clause: clause.map(Into::into), text: text.into(), read: None })
        };
        let text = "1. Fees. Pay the “Fee” **now**.\r\n2. Cap. It is low.  Add tax.\r\n3. Law. Ours.\r\n";
        for (edit, is_restyled) in [
            (rewrite(None, &text.replace("“Fee”", "\"Sum\"")), false),
            (rewrite(None, &text.replace("now**.", "now**.\nOr later.")), true),
            (rewrite(None, &text.replace("low.  Add", "high. Add")), true),
            (rewrite(Some("1"), "Pay the \"Sum\" **soon**.\n"), false),
            (rewrite(Some("2"), ""), false),
            (rewrite(Some("1"), "1. Fees. Pay.\nOr do not."), true),
            (quote("\"Fee\"", "\"Total\""), false),
            (quote("now", ""), true),
            (quote("low.", "low.\nOr high."), true),
        ] {
            let splice = Edit::Splice(retract_api::Splice { at: 0, delete: 1, insert: "!".into() });
            let edits = [edit, splice];
            assert_eq!(resolve(text.into(), &edits[..1], Unit::Scalar).unwrap().is_restyled, is_restyled, "{edits:?}");
            let refusal = resolve(text.into(), &edits, Unit::Scalar).err().map(|failure| failure.code());
            assert_eq!(refusal, is_restyled.then_some(Code::Conflict), "{edits:?}");
        }
    }

    #[test]
    fn offsets_beside_quotes_count_the_unit_asked_for() {
        let splice = |at| Edit::Splice(retract_api::Splice { at, delete: 1, insert: "!".into() });
        let resolved = resolve("\u{1f600} one.".into(), &[quote("one", "three"), splice(8)], Unit::Utf16).unwrap();
        assert_eq!(resolved.steps()[1], Step::Typed(retract_text::Splice { at: 7, delete: 1, insert: "!" }));
        let failure = resolve("\u{1f600} one.".into(), &[quote("one", "two"), splice(1)], Unit::Utf16).err().unwrap();
        assert_eq!((failure.code(), failure.0.edit), (Code::BadRequest, Some(1)));
    }
}
