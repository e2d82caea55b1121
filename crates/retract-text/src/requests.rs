//! What a writer asks of a document, and what it gets back.

use compact_str::CompactString;
use smallvec::SmallVec;

use crate::{Change, ChangeId, Head, RunId, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AuthorKind {
    Person,
    Agent,
    Admin,
}

/// Who begins a run, a revert or an undo, and when.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub author: String,
    pub kind: AuthorKind,
    /// A run's label, or the reason for a revert.
    pub label: String,
    /// The peer that took the request.
    pub origin: String,
    /// Milliseconds since 1970.
    pub time_ms: u64,
    /// Random, so that two runs begun alike get different names.
    pub nonce: u64,
    /// The peer grouped these edits itself, and ends the run after a pause.
    pub automatic: bool,
    /// The token that the request came with. An import names none.
    pub token: Option<TokenId>,
}

/// As much of a token as tells whether a revocation covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenId {
    pub id: u64,
    pub issued_ms: u64,
}

/// Makes a write take effect once. It is stored in the change, so it outlives restarts and reaches every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub(crate) name: KeyName,
    pub(crate) content: [u8; 4],
}

pub type KeyName = [u8; 12];

impl Key {
    /// `content` is any canonical form of the request, without parts such as `wait_ms` that a retry may change.
    pub fn new(author: &str, key: &str, content: &[u8]) -> Self {
        let mut name = blake3::Hasher::new();
        name.update(&(author.len() as u64).to_le_bytes()).update(author.as_bytes()).update(key.as_bytes());
        Self {
            name: *name.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"),
            content: *blake3::hash(content).as_bytes().first_chunk().expect("a hash has 32 bytes"),
        }
    }

    /// What all requests share that one author has sent with one key.
    pub fn name(&self) -> KeyName {
        self.name
    }

    /// For a write that names the key of another.
    pub fn to_parts(self) -> (KeyName, [u8; 4]) {
        (self.name, self.content)
    }

    pub fn from_parts((name, content): (KeyName, [u8; 4])) -> Self {
        Self { name, content }
    }
}

/// What offsets count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Unit {
    #[default]
    Scalar,
    Utf16,
}

/// An offset or a length, in both units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size {
    pub chars: u32,
    pub utf16: u32,
}

impl Size {
    pub fn of(text: &str) -> Self {
        text.chars().fold(Self::default(), |size, c| size + Self { chars: 1, utf16: c.len_utf16() as u32 })
    }

    pub fn get(self, unit: Unit) -> u32 {
        match unit {
            Unit::Scalar => self.chars,
            Unit::Utf16 => self.utf16,
        }
    }
}

impl std::ops::Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { chars: self.chars.wrapping_add(other.chars), utf16: self.utf16.wrapping_add(other.utf16) }
    }
}

/// Wraps, so that a difference can be negative on its way to being added to a sum.
impl std::ops::Sub for Size {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { chars: self.chars.wrapping_sub(other.chars), utf16: self.utf16.wrapping_sub(other.utf16) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Splice<'a> {
    pub at: usize,
    pub delete: usize,
    pub insert: &'a str,
}

/// One part of an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step<'a> {
    /// Typing or a paste. A paste over several sentences is compared with them, and a cut and a paste make a move.
    Typed(Splice<'a>),
    /// What [`retract_prose`] has found to differ in a quote or a whole text.
    Compared(Splice<'a>),
    /// A paste of what an earlier change cut. That moves, if it can, whatever the splice's text is.
    Pasted(Splice<'a>, Head),
    /// `to` is an offset into the text before the move, and is not inside what moves.
    Move { at: usize, len: usize, to: usize },
}

impl<'a> Step<'a> {
    pub fn splice(&self) -> Option<&Splice<'a>> {
        match self {
            Self::Typed(splice) | Self::Compared(splice) | Self::Pasted(splice, _) => Some(splice),
            Self::Move { .. } => None,
        }
    }

    /// The same step with another text to insert.
    pub fn inserting(self, insert: &str) -> Step<'_> {
        match self {
            Self::Typed(Splice { at, delete, .. }) => Step::Typed(Splice { at, delete, insert }),
            Self::Compared(Splice { at, delete, .. }) => Step::Compared(Splice { at, delete, insert }),
            Self::Pasted(Splice { at, delete, .. }, cut) => Step::Pasted(Splice { at, delete, insert }, cut),
            Self::Move { at, len, to } => Step::Move { at, len, to },
        }
    }
}

/// Steps that become one change. Each sees the text as those before it left it.
///
/// The change is a function of this request and of the history at `base`, so every replica builds the same one.
#[derive(Clone, Copy, Debug)]
pub struct Edit<'a> {
    pub run: RunId,
    /// `None` means everything that this replica holds.
    pub base: Option<&'a Version>,
    pub steps: &'a [Step<'a>],
    pub unit: Unit,
    pub key: Option<Key>,
}

/// Ctrl-Z or redo: a change in `run` that takes back, or brings back, the same author's changes `first` to `last`.
#[derive(Clone, Copy, Debug)]
pub struct OwnUndo<'a> {
    pub run: RunId,
    pub base: Option<&'a Version>,
    /// Both are in one run, which may be an earlier one than `run`.
    pub first: ChangeId,
    pub last: ChangeId,
    pub redo: bool,
    pub key: Option<Key>,
}

/// Which edits a revert takes back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selection {
    /// Whole runs, with their edits that arrive later. Of several, those already taken back are left out.
    Runs(Vec<RunId>),
    /// An author's runs and steps: a *take-back*. What other reverts hold of them stays held when this one is undone, and
    /// what an agent chose to keep of them goes.
    Author(Vec<RunId>),
    /// The same, but for the edits that are accepted. Of a run that has any, edits that arrive later stay too.
    Unaccepted(Vec<RunId>),
    /// Two changes of one run, and its edits between them.
    Span { first: ChangeId, last: ChangeId },
    /// The edits behind passages of a run, named by [`crate::Passage::id`].
    Passages { run: RunId, ids: Vec<String> },
}

/// One step from the text before a change to the text after it. Patches apply in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Patch {
    pub at: Size,
    pub delete: Size,
    /// A word or two fit without an allocation.
    pub insert: CompactString,
    /// The run that first wrote `insert`, if there is any.
    pub writer: Option<RunId>,
    /// It is part of a move: a deletion, and then one insertion for each writer, which put the same characters in at
    /// one place. A reader that ignores this still gets the right text.
    pub moved: bool,
}

/// What one change did to the text. Most make one patch.
pub type Patches = SmallVec<[Patch; 1]>;

/// The result of a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    /// As a [`Version`], this names the writer's base with the write applied.
    pub id: ChangeId,
    /// The change to store and send. `None` if the document already held it, which makes this write a retry.
    pub change: Option<Change>,
    /// What the write did to this replica's present text.
    pub patches: Patches,
}

/// What a document did with a change from elsewhere.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Received {
    Applied(Patches),
    Duplicate,
}
