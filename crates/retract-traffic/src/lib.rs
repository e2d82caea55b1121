//! An independent judge of reverts, on generated drafting. It also replays recorded editing.
//!
//! Agents and lawyers write a [`Story`] on three replicas. Each new word is drawn once, so its spelling tells who wrote it.
//! The judge sees only texts, reports and its own ledger of who did what. A [`Failure`] shrinks to a few steps, which
//! [`trial`] plays again. A [`Pen`] drafts in the same way on any text.

mod engine;
mod generate;
mod judge;
mod ledger;
mod pen;
mod player;
mod sidelines;
mod story;
mod tally;
pub mod trace;
mod trial;
mod words;

pub use generate::Ingredient;
pub use judge::{Fault, FaultKind};
pub use pen::{Move, Pen, Vocabulary, Way};
pub use story::Story;
pub use tally::{Counts, Tally, try_seed};
pub use trial::{Failure, tell, trial};

use retract_text::{AuthorKind, Signature};

/// A signature without a clock or chance, so that the same history gets the same names every time.
pub fn signature(author: &str, kind: AuthorKind, nonce: u64) -> Signature {
    let (label, origin) = (String::new(), String::new());
    Signature { author: author.to_owned(), kind, label, origin, time_ms: nonce, nonce, automatic: false, token: None }
}
