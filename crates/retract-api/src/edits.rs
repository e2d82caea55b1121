//! Changing the text.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::common::is_default;
use crate::{Extent, FileWarning, Signed, Unit};

/// Replaces `delete` units at `at` with `insert`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Splice {
    pub at: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub delete: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub insert: String,
}

/// Takes the `len` units at `at` to `to`, which is not inside them. Both offsets are into the text before the move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Move {
    pub at: u32,
    pub len: u32,
    pub to: u32,
}

/// Moved text keeps its author and its history, and what others type in it meanwhile travels with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveEdit {
    #[serde(rename = "move")]
    pub moved: Move,
}

/// A clause with its sub-clauses, or a quote that matches once, or with both a quote in that clause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Named {
    #[serde(skip_serializing_if = "is_default")]
    pub clause: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub find: Option<String>,
}

/// A move without offsets, to either `before` or `after` some text. The blank space that sets the moved text apart
/// goes with it. No clause is renumbered without `renumber`. Like a quote, it needs no `base`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Relocate {
    #[serde(rename = "move")]
    pub moved: Named,
    #[serde(default, skip_serializing_if = "is_default")]
    pub before: Option<Named>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub after: Option<Named>,
}

/// Replaces a quoted passage. Styles of quotation marks and spaces may differ; words and digits may not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quote {
    /// Must match once, or with `all` at least once.
    #[schema(min_length = 1)]
    pub find: String,
    pub replace: String,
    /// Looks only in this clause.
    #[serde(default, skip_serializing_if = "is_default")]
    pub clause: Option<String>,
    /// Replaces every match.
    #[serde(default, skip_serializing_if = "is_default")]
    pub all: bool,
    /// As the request's `again`, for this edit only.
    #[serde(default, skip_serializing_if = "is_default")]
    pub again: bool,
}

impl Quote {
    /// One that must match once in the whole text.
    pub fn new(find: impl Into<String>, replace: impl Into<String>) -> Self {
        Self { find: find.into(), replace: replace.into(), ..Self::default() }
    }
}

/// The whole new text of the document or of one clause. The peer works out which words changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rewrite {
    pub text: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub clause: Option<String>,
    /// With `clause`: the stretch that the writer has read, such as the `at` and `len` that came with the clause's text. No
    /// paragraph outside it is dropped. Without it, only the clause's first paragraph is.
    #[serde(default, skip_serializing_if = "is_default")]
    pub read: Option<Extent>,
}

/// Takes back all that came between a past version and `base`. What others wrote after `base` stays. It goes alone in
/// its request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// A version, `name:NAME` or `original`.
    pub restore: String,
    /// Runs to leave whole, from a comparison's `under_way`. The others there are taken although their writers go on.
    /// The default leaves those in which another person is typing.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub leave: Option<Vec<String>>,
}

/// A sibling of the clause that it goes either `before` or `after`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewClause {
    /// Without a number. It cites other clauses by the numbers that they have before it is added.
    #[schema(min_length = 1)]
    pub text: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub before: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub after: Option<String>,
}

/// Adds a clause and renumbers at once, which implies the request's `renumber`. Like a quote, it needs no `base`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddClause {
    pub add_clause: NewClause,
}

/// A match that `all` has left as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Skipped {
    /// Which of the request's edits, from 0.
    pub edit: u32,
    /// Where it is in the text as the edits before that one left it.
    pub at: u32,
    pub text: String,
    pub reverted_by: Signed,
}

/// Any other edit, with one more field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Noted {
    /// For reviewers, who see it with the passages that this edit makes. It is never exported.
    // It may be null, but not absent, or an edit that fits no form would be tried as this one for ever.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required = true, max_length = 1000)]
    pub note: Option<String>,
    #[serde(flatten, serialize_with = "fields_of")]
    #[schema(value_type = Object)]
    pub edit: Box<Edit>,
}

/// Any other edit, with one more field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Insisted {
    /// As the request's `again`, for this edit only.
    pub again: bool,
    #[serde(flatten, serialize_with = "fields_of")]
    #[schema(value_type = Object)]
    pub edit: Box<Edit>,
}

/// Flattening wraps its serializer in another, so the derived code would make types without end.
fn fields_of<S: serde::Serializer>(edit: &Edit, out: S) -> Result<S::Ok, S::Error> {
    match edit {
        Edit::Splice(it) => it.serialize(out),
        Edit::Quote(it) => it.serialize(out),
        Edit::Rewrite(it) => it.serialize(out),
        Edit::Move(it) => it.serialize(out),
        Edit::Relocate(it) => it.serialize(out),
        Edit::Restore(it) => it.serialize(out),
        Edit::AddClause(it) => it.serialize(out),
        Edit::Noted(it) => fields_of(&it.edit, out),
        Edit::Insisted(it) => fields_of(&it.edit, out),
    }
}

/// One edit. It sees the text as the edits before it in the request left it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(
    untagged,
    expecting = "an edit is {at, delete, insert}, {find, replace, clause?, all?}, {text, clause?, read?}, {restore}, \
                 {add_clause: {text, before or after}}, \
                 {move: {at, len, to}} or {move: {clause?, find?}, before or after: {clause?, find?}}, \
                 each with an optional `note` and `again`"
)]
pub enum Edit {
    Splice(Splice),
    Quote(Quote),
    Rewrite(Rewrite),
    Move(MoveEdit),
    Relocate(Relocate),
    Restore(Restore),
    AddClause(AddClause),
    Noted(Noted),
    Insisted(Insisted),
}

impl Edit {
    /// It without the fields that any edit may have.
    pub fn bare(&self) -> &Self {
        match self {
            Self::Noted(Noted { edit, .. }) | Self::Insisted(Insisted { edit, .. }) => edit.bare(),
            _ => self,
        }
    }

    pub fn with_note(self, note: Option<String>) -> Self {
        if note.is_some() { Self::Noted(Noted { note, edit: Box::new(self) }) } else { self }
    }

    /// Whether it names its place by words alone, and so means the same at any base.
    pub fn is_quoted(&self) -> bool {
        matches!(self.bare(), Self::Quote(_) | Self::Relocate(_) | Self::AddClause(_))
    }
}

/// Edits that become one change, all or nothing. With `run` and `base`, it is safe to send again to any peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EditRequest {
    #[schema(min_items = 1)]
    pub edits: Vec<Edit>,
    /// The version that the writer read, however old. Only quotes can do without it.
    pub base: Option<String>,
    /// Without it, a `label` or a `task`, the peer groups the author's edits into runs itself.
    pub run: Option<String>,
    /// Without `run`: the edits get a run of their own with this label, which is opened and closed with them.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(max_length = 1000)]
    pub label: Option<String>,
    /// That run's task. It is also the label, if there is none.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(min_length = 1, max_length = 1000)]
    pub task: Option<String>,
    /// For reviewers, who see it with each passage that these edits make. It is never exported.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(max_length = 1000)]
    pub note: Option<String>,
    /// Makes a change also where a person has taken it back. Without it, an agent's run with a `task` cannot.
    #[serde(default, skip_serializing_if = "is_default")]
    pub again: bool,
    /// Writes nothing, and gives `hunks`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dry_run: bool,
    #[serde(default)]
    pub unit: Unit,
    /// Numbers in sequence each typed list that the edits change, and makes citations follow.
    #[serde(default, skip_serializing_if = "is_default")]
    pub renumber: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct EditReply {
    /// This and `run` are empty if nothing was written: for a dry run, and where a run of its own would change nothing.
    pub change: String,
    pub run: String,
    /// Names the text at `base` with these edits applied, so it can be the next `base`, unless it is `adjusted` or `restyled`.
    pub version: String,
    pub saved: bool,
    /// False if the edits left the text as it was.
    pub changed: bool,
    /// The peer already held this write, so this request added nothing.
    pub repeated: bool,
    /// For a repeat by `key` with quotes or whole texts: later edits of its own run have put back all that it changed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub undone: bool,
    /// For a repeat by `key` with quotes: the request's `base` holds this write, so its writer has seen the result.
    #[serde(default, skip_serializing_if = "is_default")]
    pub in_base: bool,
    /// The text at `version` has others' changes in it: a quote was placed in the present text, or the last edit pasted
    /// text that they had changed since it was cut. Read it before you send offsets or a whole text.
    #[serde(default, skip_serializing_if = "is_default")]
    pub adjusted: bool,
    /// New words took the document's spaces, line ends or emphasis, so offsets into the text as you sent it would miss.
    /// Read the text at `version` before you send any.
    #[serde(default, skip_serializing_if = "is_default")]
    pub restyled: bool,
    /// For Ctrl-Z: the caller's words that stay, since they are the rest of a value or short replacement that someone
    /// else has changed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub kept: Vec<String>,
    /// The reverts that hold some or all of this run now, so that its writer learns of them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reverted_by: Vec<Signed>,
    /// The citations that a renumbering has left, and changes that a person had taken back. Offsets are into the text at `version`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub warnings: Vec<FileWarning>,
    /// With `all`: how many places those quotes matched.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub matches: Option<u32>,
    /// Those among them that it left, since a person has taken back the same change there.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skipped: Vec<Skipped>,
    /// For a dry run: what it would change in the text at `version`, which is the present one.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub hunks: Option<Vec<crate::Hunk>>,
    /// For a restore: the revert that it is, which has a report and an undo like any other.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revert: Option<String>,
    /// For a restore: the runs under way that it left whole. It is then `adjusted`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub left: Vec<crate::Writer>,
}

/// Ctrl-Z or redo: takes back, or brings back, the caller's own changes `first` to `last`, which are in one run.
/// It is an edit like any other, and is not listed as a revert.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndoOwn {
    pub first: String,
    pub last: String,
    #[serde(default)]
    pub redo: bool,
    /// The open run that this edit belongs to, which may be a later one than that of `first`.
    pub run: Option<String>,
    pub base: Option<String>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}
