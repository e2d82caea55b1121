//! The rule for words, under which an edit stores only its splice and a revert only a level.
//!
//! A [`Reading`] replays one [`Region`], which is plain data, and knows nothing of trees or graphs. `retract-model` is its
//! specification, and the two use the same names:
//!
//! 1. A key ends some words and begins others, and may go on from the one before it in a *row* (`keys.rs`).
//! 2. A row adds up to an *edit*. A run's old and new words that share letters are an *atom* (`edits.rs`).
//! 3. An atom *holds* what it builds on as it saw it (`holds.rs`), and so parts of others' *sites* (`meetings.rs`).
//! 4. A letter shows by the marks that act, and a space parts two words that nobody put together (`view.rs`).
//!
//! `report.rs` is no part of the replicated rule.

mod choices;
mod edits;
mod holds;
mod keys;
mod meetings;
mod recall;
mod region;
mod report;
mod sites;
mod skipping;
pub(crate) mod spelling;
mod view;

pub(crate) use recall::{Answers, Memory};
pub(crate) use region::{Cell, CellIx, How, Key, KeyIx, Mark, Region, Sight, Standing, Unseen};

pub(crate) use keys::Reading;
pub(crate) use view::Glyph;

pub(crate) use crate::editing::{MORE, SOFT};
