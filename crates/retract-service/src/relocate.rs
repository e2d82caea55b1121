//! Moves that name their text and its destination by clause or by quote.

use std::ops::Range;

use retract_api::{Code, Edit, Named, Relocate};
use retract_prose::{Clause, Difference, Page, RelocateError, Side, Span};
use retract_text::{ChangeId, Document, Unit, Version};

use super::failure::{Failure, Result};
use super::reading::find_clause_to_write;
use super::resolve::{Naming, Placed, before, quote_failure, quoted, with_passages};
use super::word::Source;

pub fn place(page: &Page, edit: &Relocate, unit: Unit) -> Result<Placed> {
    let (side, target) = match (&edit.before, &edit.after) {
        (Some(target), None) => (Side::Before, target),
        (None, Some(target)) => (Side::After, target),
        _ => return Err(Failure::bad("a move needs either `before` or `after`")),
    };
    let (text, outline) = (&page.text, page.outline());
    let span = |named, needs_end| span_of(page, &outline, named, needs_end, unit);
    let (passage, place) = (span(&edit.moved, true)?, span(target, side == Side::After)?);
    let moves = page.relocate(&outline, &passage, (side, &place)).map_err(|error| {
        let is_unclear = !matches!(error, RelocateError::IntoItself | RelocateError::BeforeHeading);
        Failure::new(if is_unclear { Code::Ambiguous } else { Code::BadRequest }, error.to_string())
    })?;
    let relied_on = |named: &Named, span: &Span| match named.find {
        Some(_) => quoted(span, named.clause.as_ref()),
        None => vec![(Naming::Bounds, span.chars.clone())],
    };
    let gaps = gaps_at(text, seams(&moves).into_iter().chain([passage.chars.start, passage.chars.end]));
    Ok((moves, [relied_on(&edit.moved, &passage), relied_on(target, &place), gaps].concat()))
}

/// Whether its run has itself parted what a change's `moves` brought together. That counts only while their names mean
/// what they meant then, since making them again would otherwise move other text.
pub fn is_reversed(document: &mut Document, change: &ChangeId, moves: &[Edit]) -> Result<bool> {
    if !document.is_move_superseded(change)? {
        return Ok(false);
    }
    let base = document.base_of(change)?;
    let named = [named_at(document, Some(&base), moves)?, named_at(document, None, moves)?];
    let [Some(then), Some(now)] = named else { return Ok(false) };
    let mut places = Vec::new();
    for (then, now) in then.into_iter().zip(now) {
        // A passage is known by its middle, since a number at its edge may be replaced and left behind.
        let middle = then.start.midpoint(then.end);
        let place = document.anchor_range_at(&base, middle..middle + 1, Unit::Scalar)?.start;
        if !document.offset_of(&place).is_some_and(|at| now.contains(&(at.chars as usize))) {
            return Ok(false);
        }
        places.push(place);
    }
    for &pair in places.as_chunks().0 {
        if !document.have_later_moves_parted(change, pair)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The passage and then the target of each move, at a version or now, if all are found there.
fn named_at(document: &mut Document, version: Option<&Version>, moves: &[Edit]) -> Result<Option<Vec<Range<usize>>>> {
    let page = Source::of(document, version)?.page()?;
    let outline = page.outline();
    let moves = moves.iter().filter_map(|edit| if let Edit::Relocate(it) = edit { Some(it) } else { None });
    let names = moves.flat_map(|it| [&it.moved].into_iter().chain(&it.before).chain(&it.after));
    let chars = |named| Some(span_of(&page, &outline, named, false, Unit::Scalar).ok()?.chars);
    Ok(names.map(|named| chars(named).filter(|it| !it.is_empty())).collect())
}

/// A clause whose end is in doubt is refused if the caller `needs_end`.
pub fn span_of(
    page: &Page,
    outline: &[Clause],
    Named { clause, find }: &Named,
    needs_end: bool,
    unit: Unit,
) -> Result<Span> {
    let clause = clause.as_deref().map(|name| find_clause_to_write(&page.text, outline, name, unit)).transpose()?;
    let within = clause.map(|clause| &clause.span);
    match find {
        Some(find) => page.find_quote(find, within).map_err(|error| quote_failure(page, error, unit)),
        None => {
            let clause = clause.ok_or_else(|| Failure::bad("name what moves, and its place, by `clause` or `find`"))?;
            let doubtful = if needs_end { page.doubtful_parts(outline, clause) } else { Vec::new() };
            if doubtful.is_empty() {
                return Ok(clause.span.clone());
            }
            let message = "these passages may not be part of that clause; name what moves, or its place, by a quote";
            Err(with_passages(Failure::new(Code::Ambiguous, message), page, &doubtful, unit))
        }
    }
}

/// Where the moves among these steps part the text, as it was before the first step.
fn seams(steps: &[Difference]) -> Vec<usize> {
    let mut seams = Vec::new();
    for step in steps.iter().rev() {
        seams = seams.into_iter().flat_map(|at| before(at..at, step)).map(|it| it.start).collect();
        if let Difference::Move { at, len, to } = *step {
            seams.extend([at, at + len, to]);
        }
    }
    seams
}

/// All the blank space around each offset.
pub fn gaps_at(text: &str, offsets: impl Iterator<Item = usize>) -> Vec<(Naming, Range<usize>)> {
    let gap = |at: usize| {
        let (above, below) = text.split_at(text.char_indices().nth(at).map_or(text.len(), |(byte, _)| byte));
        let is_blank = |c: &char| c.is_whitespace();
        at - above.chars().rev().take_while(is_blank).count()..at + below.chars().take_while(is_blank).count()
    };
    offsets.map(|at| (Naming::Gap, gap(at))).collect()
}
