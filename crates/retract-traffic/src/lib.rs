//! Plays generated and recorded editing on the text engine, and counts what reverts get wrong.
//!
//! [`generate`] writes a [`Story`] in which an agent and two lawyers edit real clauses. A [`Player`] plays it on three
//! replicas and judges each revert against a ledger of its own. [`shrink`] cuts a failing story down to a case.

mod corpus;
mod generate;
mod judge;
mod ledger;
mod player;
mod shrink;
mod story;
mod tally;
pub mod trace;
mod words;

pub use corpus::Corpus;
pub use generate::generate;
pub use judge::{Fault, FaultKind};
pub use player::Player;
pub use shrink::shrink;
pub use story::Story;
pub use tally::Tally;

use retract_text::{AuthorKind, Signature};

/// A signature without a clock or chance, so that the same history gets the same names every time.
pub fn signature(author: &str, kind: AuthorKind, nonce: u64) -> Signature {
    let (label, origin) = (String::new(), String::new());
    Signature { author: author.to_owned(), kind, label, origin, time_ms: nonce, nonce, automatic: false }
}
