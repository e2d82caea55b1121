//! The rule for words, under which an edit stores only its splice and a revert only a level.
//!
//! A [`Reading`] replays one [`Region`], which is plain data, and knows nothing of trees or graphs:
//!
//! 1. Keys in a row add up to an *edit*, which ends some words and begins others (`edits.rs`).
//! 2. Old and new words that share or enclose letters are an *atom*, which comes and goes whole.
//! 3. An edit *holds* the atoms that it builds on as it saw them, whatever their level is now (`holds.rs`).
//! 4. A letter shows by the marks that act, and a space parts two words that nobody put together (`page.rs`).
//!
//! The rest is no part of the replicated rule: `write.rs` and `place.rs` run at an edit's origin, and `report.rs` on demand.

mod edits;
mod holds;
mod net;
mod page;
mod place;
mod region;
mod report;
mod spelling;
mod write;

pub(crate) use edits::Reading;
#[cfg(test)]
pub(crate) use page::Glyph;
pub(crate) use region::{Cell, Key, KeyIx, Region, Sight};
pub(crate) use spelling::Reach;
pub(crate) use write::{PASTED, SOFT, plain_key, write_step};
