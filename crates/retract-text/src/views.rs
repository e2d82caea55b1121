//! What a document tells its readers about runs and reverts.

use crate::{ChangeId, RunId, Signature, Size, Version};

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
    /// The selected edits stand taken back now, or it [`Self::holds`] some.
    pub reverted: bool,
    /// For a take-back and its undos, the steps that it cancelled.
    pub lifts: Vec<RunId>,
    /// For a take-back or a redo, the runs and steps that it found taken back.
    pub found: Vec<RunId>,
    /// Those of `runs` in which what it took back stands so now, and those that it found taken back and now holds alone.
    /// None once it is cancelled.
    pub holds: Vec<RunId>,
    /// The undo that lifted all of this one, also when this one lost a race to it, or the take-back that cancels it.
    pub undone_by: Option<RunId>,
    /// For a settlement and its undos. Such a one is `reverted` while it stands, and `takes_back` if it made it stand.
    pub settlement: Option<Action>,
}

impl RevertInfo {
    /// Whether this revert, or undo of an undo, is one of those that hold its edits now. Others can hold them without it.
    pub fn is_standing(&self) -> bool {
        self.takes_back && self.reverted && self.undone_by.is_none()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeptKind {
    /// Would have come back, but someone else deleted or overwrote it, or another revert holds it.
    NotRestored,
    /// Would have been removed, but someone else had deleted it.
    AlreadyRemoved,
    /// Would have been removed, but it is the rest of a value or a short replacement that someone else changed.
    NotRemoved,
    /// Someone else's text, untouched, that has lost its surroundings.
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
    /// Who settled it, decided its passage, or made it with the revert in view.
    pub settled_by: Option<String>,
}

/// Why some text should be read. docs/reverts.md defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Why {
    Unread,
    Beside,
    Copied,
    Numbering,
    Reference,
    Term,
    Markup,
    Merged,
    Unauthorized,
    Renamed,
    Shared,
    Created,
    Repeated,
}

/// Text that someone should read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Check {
    pub id: String,
    pub why: Why,
    pub at: Size,
    pub len: Size,
    /// Cut short if it is long.
    pub text: String,
    pub by: Vec<(String, ChangeId)>,
    pub settled_by: Option<String>,
}

/// What is at stake at a spot, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stake {
    Number,
    Negation,
    Sentence,
    Words,
    Form,
}

/// The unsettled marks that a reviewer decides together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spot {
    /// Those of kept places come first.
    pub ids: Vec<String>,
    pub stake: Stake,
    pub at: Size,
    pub len: Size,
    pub by: Vec<String>,
    /// Of a long passage, only the part around the marks.
    pub passage: Option<Passage>,
    /// As it reads with the revert, cut short if it is long.
    pub text: String,
    pub revert: Option<RunId>,
    /// Those that would change the text.
    pub actions: Vec<Action>,
    /// What each would make of `text`. In a long passage `keep` has none, and `restore` also changes the rest of it.
    pub outcomes: Vec<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub action: Action,
    pub text: String,
    /// All the words that it deletes, each after its author.
    pub removes: Vec<(String, String)>,
    /// How many spaces directly before the spot, and after it, go too, since they would be left loose.
    pub spaces: [u32; 2],
}

/// A reviewer's choice that lost to a concurrent one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outvoted {
    pub passage: String,
    pub chosen: Choice,
    pub stands: Choice,
    pub by: RunId,
}

/// What a revert or an undo leaves for its reviewer. Spots are in order of stake, and the rest in document order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub kept: Vec<Kept>,
    pub check: Vec<Check>,
    pub spots: Vec<Spot>,
    pub outvoted: Vec<Outvoted>,
}

/// What a contested passage becomes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Choice {
    #[default]
    Exact,
    Keep,
    Original,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Choices {
    pub contested: Choice,
    /// By [`Passage::id`], for single passages.
    pub named: Vec<(String, Choice)>,
    /// The version that the reviewer chose on. `original` deletes nothing that was written since, and `keep` holds none of it.
    pub seen: Option<Version>,
    /// The clause that the reviewer chose. An agent that has not seen the revert cannot go on in it.
    pub clause: Option<crate::AnchorRange>,
}

/// A way to settle a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Leave,
    Remove,
    Restore,
    Keep,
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
    /// The offsets of `kept` and `check` are into the text as it would be, and all others into the present text.
    pub kept: Vec<Kept>,
    pub check: Vec<Check>,
    pub spots: Vec<Spot>,
    pub contested: Vec<Passage>,
}

/// One readable change that a run made, in whole words. It can be taken back alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passage {
    /// Names the passage's edits on every replica, also after the run has gone on.
    pub id: String,
    /// The stretch of the present text that the passage occupies, with others' corrections in it and against it.
    pub at: Size,
    pub len: Size,
    /// As it was before its edits, as they left it, and as it is now.
    pub original: String,
    pub written: String,
    pub present: String,
    /// All its edits stand taken back.
    pub reverted: bool,
    /// The parts of `present` that the run wrote, each as an offset of the text and a length.
    pub own: Vec<(Size, Size)>,
    /// Someone else has since edited inside it or against its edge.
    pub contested: bool,
    /// Given if it is contested and not yet taken back.
    pub readings: Option<Readings>,
    /// If it is a move, the offset of its other end. The stretch is then the moved text, and may hold other passages.
    pub moved_from: Option<Size>,
    /// Who last accepted it, if all its edits are accepted and it is not taken back.
    pub accepted_by: Option<String>,
    /// Given in a run's redline if only some of its edits are accepted.
    pub accepted_part: Option<AcceptedPart>,
}

/// What the accepted edits of an open passage did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptedPart {
    pub by: String,
    pub original: String,
    pub written: String,
}

/// What would stand in the place of a passage's `present` under each choice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readings {
    pub exact: String,
    pub keep: String,
    pub original: String,
    /// An earlier revert chose `keep`, and that stands.
    pub kept: bool,
    /// The authors who contest it.
    pub by: Vec<String>,
    /// Others' words that `original` deletes, each after its author.
    pub removes: Vec<(String, String)>,
}
