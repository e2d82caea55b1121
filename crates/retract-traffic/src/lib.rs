//! An independent judge of reverts, on generated drafting. It also replays recorded editing.
//!
//! Agents and lawyers write a [`Story`] on three replicas. Each new word is drawn once, so its spelling tells who wrote it.
//! The judge plays any [`Engine`], and sees only texts, reports and its own ledger of who did what. A [`Failure`] shrinks to a few steps, which
//! [`trial`] plays again. A [`Pen`] drafts in the same way on any text.

mod command;
mod digest;
pub mod engine;
mod generate;
mod judge;
mod ledger;
pub mod paragraphs;
mod peers;
mod pen;
mod player;
mod product;
pub mod redrafted;
mod story;
mod tally;
pub mod trace;
mod trial;
mod words;

pub use command::{Command, run};
pub use engine::{Engine, NewEngine};
pub use generate::Ingredient;
pub use judge::{Duties, Fault, FaultKind};
pub use pen::{Move, Pen, Vocabulary, Way};
pub use product::{Product, signature};
pub use story::Story;
pub use tally::{Counts, Tally, try_seed};
pub use trial::{Failure, failures, renamings, tell, trial};
