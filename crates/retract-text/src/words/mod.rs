//! The rule for words, under which an edit stores only its splice and a revert only a level.
//!
//! A [`Reading`] replays one [`Region`], which is plain data, and knows nothing of trees or graphs. `retract-model` is its
//! specification, and the two use the same names:
//!
//! 1. Keys in a row, and the earlier edits that they absorb, add up to an *edit* (`rows.rs`).
//! 2. An edit's old and new words that share or enclose letters are an *atom*, which comes and goes whole (`edits.rs`).
//! 3. An edit *holds* what it builds on as it saw it (`holds.rs`), and so parts of others' *sites* (`meetings.rs`).
//! 4. A letter shows by the marks that act, and a space parts two words that nobody put together (`view.rs`).
//!
//! `report.rs` is no part of the replicated rule.

mod choices;
mod edits;
mod holds;
mod meetings;
mod region;
mod report;
mod rows;
mod sites;
pub(crate) mod spelling;
mod view;

pub(crate) use region::{Cell, CellIx, How, Key, KeyIx, Mark, Region, Sight, Standing};

pub(crate) use rows::Reading;
pub(crate) use spelling::Reach;
pub(crate) use view::Glyph;

pub(crate) use crate::editing::{MORE, SOFT};
