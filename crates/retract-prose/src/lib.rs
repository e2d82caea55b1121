//! Pure functions on text: words and sentences, comparison, quotes, outlines, search, and what a revert breaks at a
//! distance. The same input gives the same output everywhere.
//!
//! ```
//! use retract_prose::{apply, find_clause, outline, replace_quote};
//!
//! let text = "1. Fees. Buyer’s fees are due in 30 days.\n2. Notice. Give 30 days.\n";
//! let clauses = outline(text);
//! let fees = find_clause(&clauses, "Section 1")?;
//! let splices = replace_quote(text, "30 days", "60 days", Some(&fees.span))?;
//! assert_eq!(apply(text, &splices), text.replacen("30", "60", 1));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod clause;
mod compare;
mod diff;
pub mod distance;
mod extent;
mod fold;
mod heading;
mod indexing;
mod links;
mod lookup;
mod markup;
mod matching;
mod names;
mod numbers;
mod outline;
mod page;
mod pieces;
mod quote;
mod ranks;
mod relocate;
mod renumber;
mod replacing;
mod search;
mod sentences;
mod span;
mod tables;
mod undoing;
mod words;

pub use clause::{RewriteError, doubtful_parts, rewrite_clause};
pub use compare::{Styles, compare, compare_in, diff};
pub use diff::{Difference, Splice, Step, apply};
pub use distance::references::{cited_clauses, without_citations};
pub use fold::title_key;
pub use indexing::readings_of;
pub use lookup::{ClauseError, clause_at, find_clause, find_clause_to_write};
pub use matching::has_whole_ends;
pub use names::{caseless_key, is_same_name, name_key};
pub use numbers::{after_doubtful_number, around_number, clause_number, same_but_for_number};
pub use outline::{
    Clause, MOST_OUTLINED_LINES, can_outline, front_matter, is_division_word, outline, outline_counting_dates,
};
pub use page::{AddError, Format, LookError, Mark, Modelled, Note, Page, Restated, Table, can_put_back, outline_with};
pub use quote::{QuoteError, Wanted, find_quote, replace_quote};
pub use ranks::Rank;
pub use relocate::{RelocateError, Side, relocate};
pub use renumber::{Doubt, RenumberError};
pub use replacing::replace_match;
pub use search::{Matches, search};
pub use sentences::{Grain, grain_at, holds_sentence, sentences};
pub use span::{Excerpt, Span};
pub use tables::is_table_head;
pub use undoing::{is_undone, without_labels, without_numbers};
pub use words::{VALUE_CONTEXT, is_currency, is_letter, is_line_end, joins, may_join, values};
