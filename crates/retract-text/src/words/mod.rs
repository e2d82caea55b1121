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
//! The rest is no part of the replicated rule: `write.rs` and `place.rs` run at an edit's origin, and `report.rs` on demand.

mod edits;
mod holds;
mod meetings;
mod place;
mod region;
mod report;
mod rows;
mod sites;
mod spelling;
mod view;
mod write;

pub(crate) use region::{Cell, How, Key, KeyIx, Region, Sight, Standing};
pub(crate) use report::Finding;
pub(crate) use rows::Reading;
pub(crate) use spelling::Reach;
#[cfg(test)]
pub(crate) use view::Glyph;
pub(crate) use write::{MORE, SOFT, plain_key, write_splice};
