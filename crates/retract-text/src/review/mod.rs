//! What reviewers read: a run as passages, and the report of a revert or an undo.
//!
//! All of it is a function of the changes held. Replicas cut chains and fragments differently, so no result may depend
//! on where those end. There is one reader, which takes each step only where the one before found something:
//!
//! 1. A [`reader::Reader`] finds what the edits wrote or deleted, what of that the rule holds, and who has come near.
//! 2. [`lines::Lines`] has the lines there with their hidden text, and traces the passages in them.
//! 3. The marks compare its [`lines::Page`]s. A past page on which a level bore comes from [`crate::words`].

mod check;
mod clauses;
mod cues;
mod distance;
mod entries;
mod findings;
mod lines;
mod memo;
pub(crate) mod meter;
mod moves;
mod names;
mod outcomes;
mod passages;
mod past;
mod pasted;
mod places;
mod reader;
mod redline;
mod repeats;
mod report;
mod scope;
mod spots;
mod trace;
mod unauthorized;
mod unwritten;

pub use clauses::Clauses;
pub use meter::Patience;
pub use unwritten::WordSearch;

pub(crate) use places::{KEPT_PASSAGES, OpenPlace};
pub(crate) use scope::without;
