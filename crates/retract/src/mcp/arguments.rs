//! The tools' arguments. Agents read these comments, as the descriptions in each tool's schema.
//!
//! An unknown field is refused, so that a misspelt `clause` cannot widen an edit or a revert.

use std::collections::BTreeMap;

use rmcp::schemars::{self, JsonSchema};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use super::paging::Start;
use crate::choice::{Choice, Settlement};

/// Agents often send clause 14 as a number. A fraction is refused, since 14.10 would arrive as 14.1.
fn optional_clause<'de, D: Deserializer<'de>>(input: D) -> Result<Option<String>, D::Error> {
    match Value::deserialize(input)? {
        Value::Null => Ok(None),
        Value::String(name) => Ok(Some(name)),
        Value::Number(number) if number.is_u64() => Ok(Some(number.to_string())),
        _ => Err(Error::custom(r#"give a clause as a string, such as "14.2""#)),
    }
}

fn clause<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    optional_clause(input)?.ok_or(Error::missing_field("clause"))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListDocuments {
    /// Only documents with all these words in their title.
    pub title: Option<String>,
    /// Only in the matter with this ID or whole name.
    pub matter: Option<String>,
    /// The `cursor` of the reply before.
    pub cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchAll {
    /// Found in any case, and with any style of quotation marks and spaces.
    pub phrase: String,
    /// Only in the matter with this ID or whole name.
    pub matter: Option<String>,
    /// The `cursor` of the reply before.
    pub cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Outline {
    /// The document's ID or whole title.
    pub doc: String,
    /// Only this many levels; 1 is the outermost.
    pub depth: Option<u32>,
    /// The `next_from` of the reply before.
    pub from: Option<Start>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Read {
    /// The document's ID or whole title.
    pub doc: String,
    /// A clause's number, such as "14" or "14.2(a)", or its heading. Without it, the whole document.
    #[serde(default, deserialize_with = "optional_clause")]
    pub clause: Option<String>,
    /// The `next_from` of the reply before, or how many characters to skip.
    pub from: Option<Start>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Search {
    /// The document's ID or whole title.
    pub doc: String,
    /// Found in any case, and with any style of quotation marks and spaces.
    pub phrase: String,
    /// The `next_from` of the reply before.
    pub from: Option<Start>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangesSince {
    /// The document's ID or whole title.
    pub doc: String,
    /// The `version` of an earlier reply.
    pub version: String,
    /// The `next_from` of the reply before.
    pub from: Option<Start>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StartRun {
    /// The document's ID or whole title.
    pub doc: String,
    /// What you are about to do, in a few words. The reviewer sees it.
    pub label: String,
    /// A name that runs in many documents share, such as one rule of a playbook. Reviewers decide by it.
    pub task: Option<String>,
    /// Any text of your choice. A repeat with the same key gives the same run.
    pub key: Option<String>,
}

#[derive(Deserialize, Serialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateDocument {
    pub title: String,
    /// Markdown or plain text.
    pub text: Option<String>,
    /// In place of `text`: a document to begin from, such as a template. Its history and comments stay behind.
    pub copy: Option<String>,
    /// The ID or whole name of the matter to put it in. A copy is in that of its original.
    pub matter: Option<String>,
    /// Only to make a second document with the same arguments.
    pub key: Option<String>,
}

#[derive(Deserialize, Serialize, JsonSchema)]
pub struct Writing {
    /// From start_run. Leave it out and give a `label`, if this call is all that you do here.
    pub run: Option<String>,
    /// Without `run`: what you are doing, in a few words. The call gets a run of its own.
    pub label: Option<String>,
    /// With `label`: a name that runs in many documents share, such as one rule of a playbook.
    pub task: Option<String>,
    /// Why, for the reviewer. It is never exported.
    pub note: Option<String>,
    /// Only if your user asks: makes a change that a person has taken back.
    #[serde(default)]
    pub again: bool,
    /// Shows the changes, and writes nothing.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Deserialize, Serialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(inline)]
pub struct Replacement {
    /// Words as they stand in the text, enough of them to match once. To insert, quote the words beside the place.
    pub find: String,
    /// What those words become. Empty deletes them.
    pub replace: String,
    /// Look only in this clause.
    #[serde(default, deserialize_with = "optional_clause")]
    pub clause: Option<String>,
    /// Replaces every match.
    #[serde(default)]
    pub all: bool,
    /// Why, for the reviewer.
    pub note: Option<String>,
}

#[derive(Deserialize, Serialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// The document's ID or whole title.
    pub doc: String,
    #[serde(flatten)]
    pub writing: Writing,
    /// Applied in order, and all or none.
    pub edits: Vec<Replacement>,
    /// As `all` in each of them.
    #[serde(default)]
    pub all: bool,
    /// Numbers in sequence each list that this changes, and makes citations follow. Do not change any of those yourself.
    #[serde(default)]
    pub renumber: bool,
    /// The `version` of the reply in which you read the names of these clauses. A name that has since passed to another clause is then refused.
    pub version: Option<String>,
    /// Needed only to apply an edit a second time on top of its own result. Any new text will do.
    pub key: Option<String>,
    // Sets `Tries::alone`, which has its reasons.
    /// Only after the error `cut_off`, which says when.
    #[serde(default)]
    pub alone: bool,
}

#[derive(Deserialize, Serialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RewriteClause {
    /// The document's ID or whole title.
    pub doc: String,
    #[serde(flatten)]
    pub writing: Writing,
    /// The clause's number or heading.
    #[serde(deserialize_with = "clause")]
    pub clause: String,
    /// The whole new clause, with its sub-clauses. Its heading stays if you leave it out. Empty deletes the clause.
    pub text: String,
    /// Numbers in sequence each list that this changes, and makes citations follow. Do not change any of those yourself.
    #[serde(default)]
    pub renumber: bool,
    /// The `version` of the reply in which you read this clause, or its last page. Nothing that you have not read is deleted.
    pub version: String,
    /// Any text of your choice. A repeat with the same key gives the first receipt.
    pub key: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveClause {
    /// The document's ID or whole title.
    pub doc: String,
    #[serde(flatten)]
    pub writing: Writing,
    /// The clause to move, with its sub-clauses. With `find`, only where to look for that.
    #[serde(default, deserialize_with = "optional_clause")]
    pub clause: Option<String>,
    /// Moves only these words, such as a sentence. They must match once.
    pub find: Option<String>,
    /// Put it before this clause.
    #[serde(default, deserialize_with = "optional_clause")]
    pub before: Option<String>,
    /// Put it after this clause and its sub-clauses.
    #[serde(default, deserialize_with = "optional_clause")]
    pub after: Option<String>,
    /// Put it before these words, which must match once in the document, or in the clause `before`.
    pub before_text: Option<String>,
    /// Put it after these words, which must match once in the document, or in the clause `after`.
    pub after_text: Option<String>,
    /// Numbers in sequence each list that this changes, and makes citations follow. Do not change any of those yourself.
    #[serde(default)]
    pub renumber: bool,
    /// The `version` of the reply in which you read the names of these clauses. A name that has since passed to another clause is then refused.
    pub version: Option<String>,
    /// Any text of your choice. A repeat with the same key gives the first receipt.
    pub key: Option<String>,
    // Sets `Tries::alone`, which has its reasons.
    /// Only after the error `cut_off`, which says when.
    #[serde(default)]
    pub alone: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AddClause {
    /// The document's ID or whole title.
    pub doc: String,
    #[serde(flatten)]
    pub writing: Writing,
    /// The new clause, without a number. Cite other clauses by the numbers that they have now.
    pub text: String,
    /// Put it before this clause, at the same level.
    #[serde(default, deserialize_with = "optional_clause")]
    pub before: Option<String>,
    /// Put it after this clause and its sub-clauses, at the same level.
    #[serde(default, deserialize_with = "optional_clause")]
    pub after: Option<String>,
    /// The `version` of the reply in which you read that clause's name. If the name has since passed to another clause, it is refused.
    pub version: Option<String>,
    /// Any text of your choice. A repeat with the same key gives the first receipt.
    pub key: Option<String>,
    // Sets `Tries::alone`, which has its reasons.
    /// Only after the error `cut_off`, which says when.
    #[serde(default)]
    pub alone: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishRun {
    /// The document's ID or whole title.
    pub doc: String,
    /// From start_run.
    pub run: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListRuns {
    /// The document's ID or whole title.
    pub doc: String,
    /// Only this author's runs.
    pub author: Option<String>,
    /// The `cursor` of the reply before.
    pub cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowRun {
    /// The document's ID or whole title.
    pub doc: String,
    /// From list_runs or start_run.
    pub run: String,
    /// The `next_from` of the reply before.
    pub from: Option<Start>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Revert {
    /// The document's ID or whole title.
    pub doc: String,
    /// From list_runs or start_run.
    pub run: String,
    /// Only the run's changes in this clause.
    #[serde(default, deserialize_with = "optional_clause")]
    pub clause: Option<String>,
    /// Only these changes, by their `id` from show_run.
    pub changes: Option<Vec<String>>,
    // Sets `RevertRequest::include_unseen`, which has its reasons.
    /// Do not wait for a writer that is cut off or gone. Its later edits arrive taken back.
    #[serde(default)]
    pub include_unseen: bool,
    /// For all changes that someone else has since edited. The default is exact.
    pub contested: Option<Choice>,
    /// The same for single ones, by their `id` in the preview's `contested`.
    #[serde(default)]
    pub choices: BTreeMap<String, Choice>,
    /// The `version` of the preview. A `clause` then means what that showed. The reply says if the text has changed there since.
    pub previewed: Option<String>,
    /// The `next_from` of one of the lists in the reply before, with the same other arguments.
    pub from: Option<Start>,
    /// Why. History shows it, and the run's writer is told.
    #[serde(default)]
    pub reason: String,
    /// Any text of your choice. A repeat with the same key gives the first receipt.
    pub key: Option<String>,
    // Sets `Tries::alone`, which has its reasons.
    /// Only after the error `cut_off`, which says when.
    #[serde(default)]
    pub alone: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct UndoRevert {
    /// The document's ID or whole title.
    pub doc: String,
    /// From revert or settle, or from a run's `reverts` in list_runs.
    pub revert: String,
    /// The `next_from` of one of the lists in the reply before, with the same other arguments.
    pub from: Option<Start>,
    /// Why. History shows it.
    #[serde(default)]
    pub reason: String,
    /// Any text of your choice. A repeat with the same key gives the first receipt.
    pub key: Option<String>,
    // Sets `Tries::alone`, which has its reasons.
    /// Only after the error `cut_off`, which says when.
    #[serde(default)]
    pub alone: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListInDocument {
    /// The document's ID or whole title.
    pub doc: String,
    /// The `next_from` of the reply before.
    pub from: Option<Start>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Settle {
    /// The document's ID or whole title.
    pub doc: String,
    /// From list_places.
    pub place: String,
    pub action: Settlement,
    /// The `version` that list_places gave. Send it, so that nothing is settled if the place has been edited since.
    pub previewed: Option<String>,
    /// Any text of your choice. A repeat with the same key gives the first receipt.
    pub key: Option<String>,
    // Sets `Tries::alone`, which has its reasons.
    /// Only after the error `cut_off`, which says when.
    #[serde(default)]
    pub alone: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Comment {
    /// The document's ID or whole title.
    pub doc: String,
    pub text: String,
    /// The words that a new thread is about, quoted so that they match once.
    pub find: Option<String>,
    /// Look for `find` only in this clause.
    #[serde(default, deserialize_with = "optional_clause")]
    pub clause: Option<String>,
    /// In place of `find`: a thread's `comment`, from list_comments.
    pub reply_to: Option<String>,
    /// Any text of your choice. Needed only to say the very same again.
    pub key: Option<String>,
    // Sets `Tries::alone`, which has its reasons.
    /// Only after the error `cut_off`, which says when.
    #[serde(default)]
    pub alone: bool,
}
