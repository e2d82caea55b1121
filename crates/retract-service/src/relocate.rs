//! Moves that name their text and its destination by clause or by quote.

use retract_api::{Named, Relocate};
use retract_prose::{Side, Span};
use retract_text::Unit;

use super::failure::{Failure, Result};
use super::reading::find_clause_to_write;
use super::resolve::{Naming, Placed, quote_failure};

pub fn place(text: &str, edit: &Relocate, unit: Unit) -> Result<Placed> {
    let (side, target) = match (&edit.before, &edit.after) {
        (Some(target), None) => (Side::Before, target),
        (None, Some(target)) => (Side::After, target),
        _ => return Err(Failure::bad("a move needs either `before` or `after`")),
    };
    let outline = retract_prose::outline(text);
    let span = |Named { clause, find }: &Named| -> Result<Span> {
        let clause = clause.as_deref().map(|name| find_clause_to_write(text, &outline, name, unit)).transpose()?;
        let within = clause.map(|clause| &clause.span);
        match find {
            Some(find) => {
                retract_prose::find_quote(text, find, within).map_err(|error| quote_failure(text, error, unit))
            }
            None => {
                within.cloned().ok_or_else(|| Failure::bad("name what moves, and its place, by `clause` or `find`"))
            }
        }
    };
    let (passage, place) = (span(&edit.moved)?, span(target)?);
    let moves = retract_prose::relocate(text, &outline, &passage, (side, &place))
        .map_err(|error| Failure::bad(error.to_string()))?;
    let naming = |named: &Named| if named.find.is_some() { Naming::Quote } else { Naming::Bounds };
    Ok((moves, vec![(naming(&edit.moved), passage), (naming(target), place)]))
}
