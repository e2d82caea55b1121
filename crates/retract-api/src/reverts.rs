//! Taking edits back, undoing that, and the reports on both.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;
use crate::{AuthorKind, Hunk, Passage, Removal, Signed, Time, Unit};

/// Holds exactly one selection: `{run}`, `{run, through}`, `{run, include_unseen}`, `{run, passages}`,
/// `{run, clause}`, `{first, last}` or `{author, since?, until?}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RevertRequest {
    /// Alone, the whole run. A peer that does not hold the run's end first asks the peer that is writing it.
    #[serde(skip_serializing_if = "is_default")]
    pub run: Option<String>,
    /// The whole run, once this peer holds this change.
    #[serde(skip_serializing_if = "is_default")]
    pub through: Option<String>,
    // Gains a revert that does not wait for the run's writer. The gain was not measured. Off because it takes back
    // edits that the reviewer has not seen. Turn it on when that writer is cut off or gone. See journal/checker.md.
    /// The whole run, now, with edits that this peer has not seen. For a writer that is cut off or gone.
    #[serde(skip_serializing_if = "is_default")]
    pub include_unseen: bool,
    /// Only these passages of the run, by their `id`.
    #[serde(skip_serializing_if = "is_default")]
    pub passages: Option<Vec<String>>,
    /// Only the run's passages in this clause. If the run may have moved text into it or out of it, this needs `previewed`.
    #[serde(skip_serializing_if = "is_default")]
    pub clause: Option<String>,
    /// With `last`: two changes of one run, and its edits between them.
    #[serde(skip_serializing_if = "is_default")]
    pub first: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub last: Option<String>,
    /// Every run that this author began from `since` to `until`.
    #[serde(skip_serializing_if = "is_default")]
    pub author: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub since: Option<Time>,
    #[serde(skip_serializing_if = "is_default")]
    pub until: Option<Time>,
    /// With `author`: only their runs with this task.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
    // Off because taking back an author means all that they wrote. Turn it on to clear what nobody has reviewed. See
    // journal/comments-and-acceptances.md.
    /// With `author`: leaves the edits that a person has accepted.
    #[serde(default, skip_serializing_if = "is_default")]
    pub spare_accepted: bool,
    /// What becomes of the passages that someone else has since edited in or against.
    #[serde(skip_serializing_if = "is_default")]
    pub contested: Choice,
    /// The same for single passages, by their `id`.
    #[serde(skip_serializing_if = "is_default")]
    pub choices: BTreeMap<String, Choice>,
    /// Says what would happen, and changes nothing.
    #[serde(skip_serializing_if = "is_default")]
    pub dry_run: bool,
    /// The `version` of the dry run that the reviewer saw. The reply's `moved` compares with it,
    /// `original` deletes nothing that was written since, and `clause` takes the passages that it had then.
    /// Passages take along what their agent has streamed on there since.
    #[serde(skip_serializing_if = "is_default")]
    pub previewed: Option<String>,
    // Gains the report's time, which is most of a large revert's. Off because a reviewer must read what was kept. Turn it on
    // to show at once that the revert is saved. See journal/quick-reverts.md.
    /// Answers as soon as it is saved, with `kept`, `check`, `spots` and `outvoted` empty, and no `moved` or `tally`. Send the
    /// request again with its `key` and without this, to get those.
    #[serde(skip_serializing_if = "is_default")]
    pub skip_report: bool,
    /// Why. History shows it, and the run's writer is told.
    #[serde(skip_serializing_if = "is_default")]
    #[schema(max_length = 1000)]
    pub reason: String,
    /// What offsets in the reply count.
    #[serde(skip_serializing_if = "is_default")]
    pub unit: Unit,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// What a contested passage becomes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    /// The run's words go, and all that others wrote stays.
    #[default]
    Exact,
    /// It reads as it did just before the revert.
    Keep,
    /// It reads as it did before the run. This deletes others' corrections, and is refused to agents.
    Original,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UndoRevert {
    /// As for a revert.
    #[serde(skip_serializing_if = "is_default")]
    pub skip_report: bool,
    #[schema(max_length = 1000)]
    pub reason: String,
    pub unit: Unit,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// How the selected edits stand now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Reverted,
    Restored,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevertReply {
    /// Names this revert or undo. Null for a dry run, and where an author had no run to take back.
    #[schema(required = true)]
    pub revert: Option<String>,
    /// For a dry run, how the edits would stand.
    pub state: State,
    /// The document's version, which the offsets refer to.
    pub version: String,
    pub saved: bool,
    /// For a dry run, the offsets are into the text as it would be.
    pub kept: Vec<Kept>,
    /// What someone should read, in document order.
    #[serde(default)]
    #[schema(required = true)]
    pub check: Vec<Check>,
    /// The unsettled entries of `kept` and `check`, gathered and ranked.
    #[serde(default)]
    #[schema(required = true)]
    pub spots: Vec<Spot>,
    /// This reviewer's choices that lost to one made at the same time.
    #[serde(default)]
    #[schema(required = true)]
    pub outvoted: Vec<Outvoted>,
    /// For a dry run, the contested passages in the present text, each with its `readings`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub contested: Vec<Passage>,
    /// For a dry run: the passages that would go although a person has accepted them.
    #[serde(default)]
    #[schema(required = true)]
    pub accepted: Vec<Passage>,
    /// For a dry run of `{run, clause}`, the passages that it takes back.
    #[serde(default, skip_serializing_if = "is_default")]
    pub selected: Vec<Passage>,
    /// For the same, the run's passages in other clauses that may be the other half of a moved line. They stay.
    #[serde(default, skip_serializing_if = "is_default")]
    pub related: Vec<Passage>,
    /// The runs whose edits it names.
    pub runs: Vec<String>,
    /// For `{author}`: their own reverts, settlements and undos, which are cancelled.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lifts: Vec<String>,
    /// For `{author}`: the replicas that could not be asked. Runs that only they hold are not taken back. A retry also names
    /// the peers whose runs the revert has turned out to lack. For `{run, clause}` on an offline laptop: those where its own
    /// run may have gone on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unreachable: Vec<String>,
    /// False if it changes no text, as when the edits were already taken back.
    pub changed: bool,
    /// For a dry run, what would be removed and restored.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub hunks: Option<Vec<Hunk>>,
    /// The affected text changed between `previewed` and this revert.
    #[serde(default, skip_serializing_if = "is_default")]
    pub moved: bool,
    /// It changed nothing, since an earlier one had done the same.
    #[serde(default, skip_serializing_if = "is_default")]
    pub redundant: bool,
    /// Given for a revert of one run, or of a part, that named `previewed`.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub tally: Option<Tally>,
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub undone_by: Option<Signed>,
}

/// What has become of the passages that a revert selected. Those that others had taken back before are in neither count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    pub taken_back: u32,
    /// Those that read as they did: by a choice, or since others had written over them.
    pub kept: u32,
}

/// The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ReportQuery {
    // Off because it reads the run's redline. Turn it on for a receipt. See journal/receipts.md.
    /// Counts the passages too.
    #[serde(skip_serializing_if = "is_default")]
    pub tally: bool,
}

/// A revert, a settlement or an undo, as history lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Revert {
    pub revert: String,
    /// Reading the document `at` this change shows it just afterwards.
    pub change: String,
    pub author: String,
    pub kind: AuthorKind,
    pub reason: String,
    pub time_ms: u64,
    pub state: State,
    /// The runs whose edits it names.
    pub runs: Vec<String>,
    /// For the revert of an author, and its undos: that author's reverts, settlements and undos that it cancelled.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lifts: Vec<String>,
    /// It names whole runs, not chosen edits.
    pub whole: bool,
    /// The authors of those runs, each once.
    #[serde(default)]
    #[schema(required = true)]
    pub run_authors: Vec<String>,
    /// Who wrote those runs, each once, with one of their runs. This tells the other side from whoever brought their file in.
    #[serde(default)]
    #[schema(required = true)]
    pub run_writers: Vec<crate::Writer>,
    /// It restored a version.
    #[serde(default, skip_serializing_if = "crate::common::is_default")]
    pub restores: bool,
    /// It took edits back, as a revert and the undo of an undo do.
    #[serde(default)]
    #[schema(required = true)]
    pub takes_back: bool,
    /// It changed nothing, since an earlier one had done the same.
    #[serde(default)]
    #[schema(required = true)]
    pub redundant: bool,
    /// For an undo, the revert or undo that it undoes.
    #[schema(required = true)]
    pub undoes: Option<String>,
    /// The undo that lifted it, also where it lost a race to that undo, or the revert of its author that cancelled it.
    #[schema(required = true)]
    pub undone_by: Option<Signed>,
    /// In place of that: an undo that had lifted it, before the same edits were taken back again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub once_undone_by: Option<Signed>,
    /// Given for a settlement and its undos, whose `state` is `reverted` while it stands.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub settlement: Option<Settlement>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevertList {
    pub reverts: Vec<Revert>,
    /// The `cursor` of the next page. Null on the last.
    #[schema(required = true)]
    pub next: Option<String>,
}

/// A revert with what it leaves alone as things stand now. An undo's report is that of the revert it undoes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    #[serde(flatten)]
    pub revert: Revert,
    /// The document's version, which the offsets refer to.
    pub version: String,
    pub kept: Vec<Kept>,
    /// What someone should read, in document order.
    #[serde(default)]
    #[schema(required = true)]
    pub check: Vec<Check>,
    /// The unsettled entries of `kept` and `check`, gathered and ranked.
    #[serde(default)]
    #[schema(required = true)]
    pub spots: Vec<Spot>,
    /// This reviewer's choices that lost to one made at the same time.
    #[serde(default)]
    #[schema(required = true)]
    pub outvoted: Vec<Outvoted>,
    /// For a settlement: another of the same place, by which the text reads as it does.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub overruled_by: Option<Revert>,
    /// Given if it was asked for, for a revert of one run or of a part.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub tally: Option<Tally>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outvoted {
    /// The passage's `id`.
    pub passage: String,
    pub chosen: Choice,
    pub stands: Choice,
    /// The revert or settlement whose choice stands.
    pub by: Signed,
}

/// What a revert or an undo removed and restored when it was made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Effect {
    pub hunks: Vec<Hunk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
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

/// A place that a revert left alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Kept {
    /// Names the place, for settling it.
    pub id: String,
    pub kind: KeptKind,
    pub text: String,
    /// Where it is in the present text.
    pub at: u32,
    /// How much of the present text it is: 0 for the two kinds whose text is hidden.
    pub len: u32,
    pub by: Vec<Responsible>,
    /// Who settled it. Null while it is still marked.
    #[schema(required = true)]
    pub settled_by: Option<String>,
}

/// Why some text should be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// A sentence that stood in no earlier version.
    Unread,
    /// Someone else's sentence in or against a passage, which may lean on it.
    Beside,
    /// A copy of the run's words. An empty mark is where the last copy of a repeated sentence stood.
    Copied,
    /// A clause or list number that is left doubled or out of sequence.
    Numbering,
    /// It cites a clause whose number has changed or gone.
    Reference,
    /// It uses a name that is now undefined, or replaced everywhere else.
    Term,
    /// Markdown marks that are left unpaired or inside out.
    Markup,
    /// A word or number that two concurrent edits formed, and nobody wrote.
    Merged,
    /// It was changed by someone whose removal or revocation had not reached their peer. An empty mark is a deletion.
    Unauthorized,
    /// Such a person or token set the present title. The mark is empty, at the start.
    Renamed,
    /// Such a token changed who can open the document. The mark is empty, at the start.
    Shared,
    /// Such a token made the document. The mark is empty, at the start.
    Created,
}

/// Text that someone should read. It is settled with `leave`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Check {
    pub id: String,
    pub why: Why,
    /// With `merged`: one keyed edit was made twice, on peers that could not hear of each other, and both stand.
    #[serde(default)]
    pub repeated: bool,
    pub at: u32,
    pub len: u32,
    /// The marked text, cut short if it is long.
    pub text: String,
    pub by: Vec<Responsible>,
    /// Who settled it. Null while it is still marked.
    #[schema(required = true)]
    pub settled_by: Option<String>,
}

/// What is at stake at a spot, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stake {
    Number,
    Negation,
    Sentence,
    Words,
    /// Only spaces or punctuation.
    Form,
}

/// The marks that a reviewer decides together: those in one passage, or in one sentence of a long passage. Spots come
/// in order of `stake`, and then in document order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spot {
    /// The `id` of each of its entries of `kept`, `places` and `check`. Settle the first with `whole_spot`.
    pub ids: Vec<String>,
    pub stake: Stake,
    /// Where to draw it in the present text, also for a dry run.
    pub at: u32,
    pub len: u32,
    /// It before the run, as the run left it, and as it reads with the revert. Long texts are cut short.
    pub original: String,
    pub written: String,
    pub present: String,
    /// The authors who are responsible.
    pub by: Vec<String>,
    /// The `id` of the passage that it is in.
    #[schema(required = true)]
    pub passage: Option<String>,
    /// Null for a dry run, and where concurrent edits alone made it.
    #[schema(required = true)]
    pub revert: Option<String>,
    /// The ways to settle it that would change the text. `leave` is always possible.
    pub actions: Vec<Settlement>,
    /// What each of those would make of `present`. In a long passage `keep` has none, and `restore` also changes the
    /// rest of that passage. If it deletes many words there, only the passage's first spot offers it.
    pub outcomes: Vec<Outcome>,
    /// The name of the innermost clause that holds it. Given in the list of places, and for a dry run.
    #[schema(required = true)]
    pub clause: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    pub action: Settlement,
    pub text: String,
    /// The words that it deletes.
    pub removes: Vec<Removal>,
    /// How many spaces directly before `present` go too, since they would be left doubled or loose.
    #[serde(default)]
    #[schema(required = true)]
    pub spaces_before: u32,
    /// The same directly after it.
    #[serde(default)]
    #[schema(required = true)]
    pub spaces_after: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Responsible {
    pub author: String,
    pub change: String,
}

/// The places that standing reverts left alone and nobody has settled, in document order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Places {
    pub version: String,
    pub places: Vec<Place>,
    /// The unsettled entries of all standing reverts, and those that concurrent edits made.
    #[serde(default)]
    #[schema(required = true)]
    pub check: Vec<Check>,
    /// Both, gathered and ranked.
    #[serde(default)]
    #[schema(required = true)]
    pub spots: Vec<Spot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Place {
    #[serde(flatten)]
    pub kept: Kept,
    pub revert: String,
    /// The reverted passage that it is in, with the original, the run's words and the present text. Of a long
    /// passage, only the part around the place.
    #[schema(required = true)]
    pub passage: Option<Passage>,
}

/// Takes the mark off a place, for everyone.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Settle {
    pub action: Settlement,
    /// Settles every place of this one's spot.
    #[serde(skip_serializing_if = "is_default")]
    pub whole_spot: bool,
    /// The `version` at which the place was read. If its text has changed since, the request is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previewed: Option<String>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Settled {
    pub version: String,
    pub saved: bool,
    /// Names the settlement among the reverts, for its undo.
    #[serde(default)]
    #[schema(required = true)]
    pub revert: String,
    /// Not empty if a concurrent reviewer decided otherwise, and their decision stands.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outvoted: Vec<Outvoted>,
    /// Another settlement of the same place, by which the text reads as it does.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub overruled_by: Option<Revert>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Settlement {
    /// Leaves the text as it is.
    #[default]
    Leave,
    /// Deletes what was kept or stranded at the place, and no word of the original. It is refused to agents.
    Remove,
    /// As the choice `original`, and refused to agents.
    Restore,
    /// As the choice `keep`.
    Keep,
}
