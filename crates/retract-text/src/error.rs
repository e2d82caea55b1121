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
    /// The edit may be a retry of one that was planned by other rules, and has not arrived. Planning it again could
    /// show it twice. Once every replica has been heard from, this means the same as `RunClosed`.
    #[error("run {0} was begun by another release")]
    OtherRules(RunId),
    /// The bytes are sound, and must be kept.
    #[error("a later release of Retract wrote this, so upgrade to read it")]
    NeedsUpgrade,
    #[error("edit {edit} reaches offset {end}, but the text ends at {len}")]
    OutOfRange { edit: usize, end: usize, len: usize },
    #[error("edit {edit} would split a surrogate pair")]
    SplitsCharacter { edit: usize },
    #[error("edit {edit} would move text into itself")]
    MovedIntoItself { edit: usize },
    #[error("this key was already used for a different request")]
    KeyReused,
    #[error("{0}")]
    BadSelection(&'static str),
    #[error("{0}")]
    TooLarge(&'static str),
    /// See [`crate::Patience`].
    #[error("this was given up, since it took long")]
    Lengthy,
}
