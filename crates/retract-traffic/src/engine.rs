//! All that the judge asks of an engine. Offsets count scalar values.

use std::ops::Range;

use retract_prose::Splice;

use crate::pen::Move;

/// A replica, by a number below [`REPLICAS`]. Each begins with no changes at all.
pub type Peer = usize;
pub const REPLICAS: usize = 5;
/// A change, by how many calls of [`Engine::make`] came before its own. A run has the number of its [`Request::Open`].
pub type ChangeNo = usize;
/// Why a sound request was refused. Any refusal is a fault.
pub type Refusal = String;

/// Makes an engine without any changes.
pub type NewEngine<'a> = &'a (dyn Fn() -> Box<dyn Engine> + Sync);

/// The replicas of one document, and the changes that they have made.
pub trait Engine {
    /// The same changes and replicas, for trying something without touching these.
    fn copy(&self) -> Box<dyn Engine>;
    /// Gives the runs to come other names. Names break ties between racing edits.
    fn rename(&mut self, _names: u64) {}
    /// Makes the next change on a replica, which then holds it. It gets its number even if it changes nothing.
    fn make(&mut self, peer: Peer, request: &Request) -> Result<(), Refusal>;
    /// Gives a replica a change that it lacks. It holds all that the change's author saw.
    fn receive(&mut self, peer: Peer, change: ChangeNo) -> Result<(), Refusal>;
    /// Lets one replica hold just what another does.
    fn mirror(&mut self, from: Peer, to: Peer);
    /// Lets each of some `peers`, which hold the same changes, write what races need, and gives that to the others.
    fn reconcile(&mut self, _peers: Range<Peer>) -> Result<(), Refusal> {
        Ok(())
    }

    /// Whether an edit was answered as `adjusted`, so that its client reads the text anew. `None` for an engine that
    /// gives no answers.
    fn is_adjusted(&self, _peer: Peer, _change: ChangeNo) -> Option<bool> {
        None
    }

    /// Puts a caret into a replica's text, to be moved by the patches of the changes that it receives, as an editor's is.
    fn set_caret(&mut self, _peer: Peer, _at: usize) {}
    fn caret(&self, _peer: Peer) -> Option<usize> {
        None
    }

    fn text(&self, peer: Peer) -> String;
    /// A run's redline, in document order.
    fn passages(&self, peer: Peer, run: ChangeNo) -> Result<Vec<Passage>, Refusal>;
    /// The `kept` of a revert's or an undo's report, as it reads now.
    fn kept(&self, peer: Peer, review: ChangeNo) -> Result<Vec<Kept>, Refusal>;
    /// The unsettled entries of all reports, as `places` lists them. `None` for an engine that has only reports.
    fn places(&self, _peer: Peer) -> Option<Vec<Kept>> {
        None
    }
    /// The texts that a review's report marks `beside`.
    fn beside(&self, _peer: Peer, _review: ChangeNo) -> Vec<String> {
        Vec::new()
    }
    /// The stretches that are marked `merged`.
    fn merged(&self, peer: Peer) -> Vec<Range<usize>>;
    /// The whole text that a revert would leave, or `None` if none of its passages is contested.
    fn preview(&self, peer: Peer, revert: &Revert) -> Result<Option<String>, Refusal>;
    /// Each way to settle each open place, other than to leave it.
    fn settlements(&self, peer: Peer) -> Vec<Settlement>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// The first text. It is change 0.
    Create(String),
    Open {
        author: String,
        agent: bool,
    },
    Edit {
        run: ChangeNo,
        edit: Edit,
    },
    /// Ctrl-Z, or redo, of a run's changes from `first` to `last`.
    CtrlZ {
        run: ChangeNo,
        first: ChangeNo,
        last: ChangeNo,
        redo: bool,
    },
    Revert(Revert),
    /// A reviewer takes back a run's changes from `first` to `last`.
    RevertEdits {
        run: ChangeNo,
        first: ChangeNo,
        last: ChangeNo,
    },
    /// Undoes a revert, an undo or a settlement.
    Undo(ChangeNo),
    Settle(Settlement),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit {
    /// Keys, pastes and an agent's splices. Each sees the text as the last left it.
    Typed(Vec<Splice>),
    /// An agent's version of the whole text, of which it owns what differs.
    Compared(String),
    Move(Move),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revert {
    pub run: ChangeNo,
    /// The ID of one passage, or `None` for the whole run.
    pub passage: Option<String>,
    /// What becomes of all contested passages.
    pub choice: Choice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Exact,
    Keep,
    Original,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passage {
    pub id: String,
    pub original: String,
    pub written: String,
}

/// An entry of a report's `kept`. Text that does not show has an empty range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    pub range: Range<usize>,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settlement {
    /// The engine's own name for the place.
    pub place: String,
    pub action: Action,
    /// What the reviewer is told that the place will read.
    pub reads: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Keep,
    /// As the choice `original`.
    Restore,
    /// Deletes stranded words.
    Remove,
}
