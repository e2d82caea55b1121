//! Why a document refuses something. A refusal changes nothing.

use crate::{Head, RunId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Malformed(&'static str),
    /// A parent, a base or a named change has not arrived. It names one of them.
    #[error("this replica lacks change {} of run {}", .0.seq, .0.run)]
    Missing(Head),
    #[error("this replica holds no run or revert named {0}")]
    UnknownRun(RunId),
    #[error("run {0} is closed")]
    RunClosed(RunId),
    #[error("run {0} has been taken back")]
    RunReverted(RunId),
    #[error("edit {edit} reaches offset {end}, but the text ends at {len}")]
    OutOfRange { edit: usize, end: usize, len: usize },
    #[error("edit {edit} would split a surrogate pair")]
    SplitsCharacter { edit: usize },
    #[error("this key was already used for a different request")]
    KeyReused,
    #[error("{0}")]
    BadSelection(&'static str),
    #[error("{0}")]
    TooLarge(&'static str),
}
