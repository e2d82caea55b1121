//! What a document tells its readers about runs and reverts.

use crate::{ChangeId, RunId, Signature, Size};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunInfo {
    pub run: RunId,
    pub signature: Signature,
    /// The first and the last change that hold edits. Where edits did not see each other, `first` is the opening.
    pub first: Option<ChangeId>,
    pub last: Option<ChangeId>,
    pub edits: u32,
    /// Characters written and removed.
    pub inserted: u32,
    pub deleted: u32,
    /// When the run was closed. `None` while it is open.
    pub closed_ms: Option<u64>,
    pub reverted: bool,
    /// The reverts and undos that name this run or a part of it, oldest first.
    pub reverts: Vec<RunId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevertInfo {
    pub revert: RunId,
    pub change: ChangeId,
    pub signature: Signature,
    /// For an undo, the revert or undo that it undoes.
    pub undoes: Option<RunId>,
    /// The runs whose edits it names.
    pub runs: Vec<RunId>,
    /// It names whole runs, not chosen edits.
    pub whole: bool,
    /// It took edits back, as a revert and the undo of an undo do.
    pub takes_back: bool,
    /// Others that it had seen had already done all that it does.
    pub redundant: bool,
    /// The selected edits stand taken back now.
    pub reverted: bool,
    /// The undo that lifted this one, also when this one lost a race to it.
    pub undone_by: Option<RunId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeptKind {
    /// Would have come back, but someone else deleted or overwrote it, or another revert holds it.
    NotRestored,
    /// Would have been removed, but someone else had deleted it.
    AlreadyRemoved,
    /// Would have been removed, but it is the rest of a word that someone else overwrote in part.
    NotRemoved,
    /// Someone else's text, untouched, written inside the removed text or joined to one of its words.
    Stranded,
}

/// A place that a revert or an undo left alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    /// Names the place on every replica, for as long as the entry starts at the same character.
    pub id: String,
    pub kind: KeptKind,
    pub text: String,
    /// Where it is in the present text. `NotRemoved` and `Stranded` text shows there; the other kinds are hidden.
    pub at: Size,
    /// Who is responsible: each author, with the first of their changes that is.
    pub by: Vec<(String, ChangeId)>,
}

/// One difference between two texts. Hunks are in document order, and `at` is an offset into the older text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hunk {
    pub at: Size,
    pub removed: String,
    pub inserted: String,
}

/// What a revert would do now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Preview {
    pub hunks: Vec<Hunk>,
    /// Their offsets are into the text as it would be.
    pub kept: Vec<Kept>,
}

/// One readable change that a run made, in whole words. It can be taken back alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passage {
    /// Names the passage's edits on every replica.
    pub id: String,
    /// The stretch of the present text that the passage occupies.
    pub at: Size,
    pub len: Size,
    /// The stretch without the run's edits, as the run left it, and as it is now.
    pub original: String,
    pub written: String,
    pub present: String,
    /// All its edits stand taken back.
    pub reverted: bool,
}
