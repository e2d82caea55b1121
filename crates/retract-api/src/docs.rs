//! Making, finding and reading documents.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;
use crate::{AuthorKind, Excerpt, Hunk, Replica};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateDoc {
    /// With `file`, the default is the heading that it starts with, or else its name.
    #[schema(max_length = 1000)]
    #[serde(default)]
    pub title: String,
    #[serde(default)]
    pub text: String,
    /// In place of `text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<File>,
    /// In place of `text`: a Word file, in base64.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub docx: Option<String>,
    /// In place of `text`: a document whose present text or clean Word file this one begins with, without its history or
    /// comments. It gets that one's title, matter and list, which only an owner can widen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<String>,
    /// Who sent that file. Its version is then named `received`, and its comments are shared.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 1000)]
    pub from: Option<String>,
    /// How many peers hold it. The default is 3.
    #[schema(minimum = 3, maximum = 7)]
    pub replicas: Option<u8>,
    /// Restricts it from the start to these authors and its creator.
    pub authors: Option<Vec<String>>,
    /// The matter to put it in. With neither this nor `authors`, it is private if the token came from signing in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub matter: Option<String>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// A Word, Markdown or plain text file. The peer reads it, or says why it cannot.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct File {
    #[serde(default)]
    pub name: String,
    /// Its bytes, in base64.
    pub data: String,
    /// Such as `windows-1252`. The default is UTF-8, and a byte-order mark outranks either.
    pub encoding: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DocCreated {
    pub id: String,
    #[serde(default)]
    pub title: String,
    /// The length of its text, in characters.
    #[serde(default)]
    pub chars: usize,
    pub version: String,
    pub saved: bool,
    /// An earlier request with its key made the document.
    #[serde(default)]
    pub repeated: bool,
    pub replicas: Vec<Replica>,
    /// One for each author of a Word file's tracked changes.
    #[serde(default)]
    #[schema(required = true)]
    pub runs: Vec<crate::Run>,
    #[serde(default)]
    #[schema(required = true)]
    pub warnings: Vec<crate::FileWarning>,
}

/// The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ReadDoc {
    /// Gives the text as it was at a version, a change, `name:NAME`, `time:TIME` or `original`.
    #[serde(skip_serializing_if = "is_default")]
    pub at: Option<String>,
    // Spares sending the text. The gain was not measured. Off because most callers want it. Turn it on to poll a
    // version or the replicas. No journal entry covers it.
    /// Leaves `text` empty, for a caller that wants only the version or the replicas.
    #[serde(skip_serializing_if = "is_default")]
    pub brief: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub view: Option<crate::View>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Doc {
    pub id: String,
    pub title: String,
    pub text: String,
    pub version: String,
    pub replicas: Vec<Replica>,
    /// The cluster has over 64 servers, and this peer does not watch them all. So it is unknown whether others than `replicas`
    /// have saved edits that it lacks, even if all of those are `in_touch`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub others_unknown: bool,
    /// The authors that it is restricted to. Null if it is open to everyone with a token.
    #[schema(required = true)]
    pub authors: Option<Vec<String>>,
    /// The matter that it is in. There are several only after filings have raced.
    #[serde(default)]
    #[schema(required = true)]
    pub matters: Vec<String>,
    /// What the caller may do with it.
    #[serde(default)]
    #[schema(nullable = false, required = true)]
    pub role: Option<crate::Role>,
    #[serde(default)]
    #[schema(required = true)]
    pub trashed: bool,
    /// Changes that this replica once stored are damaged, and no other has given them back. The text is without them.
    #[serde(default)]
    #[schema(required = true)]
    pub lost_changes: bool,
    #[serde(default)]
    #[schema(required = true)]
    pub format: crate::DocFormat,
    /// It was made from a .txt file, so nothing in it is Markdown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plain: bool,
    /// The view that `text` is, if one was asked for. Offsets and edits still refer to the plain text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub view: Option<crate::View>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ListDocs {
    /// Only documents with a change of any kind after this time, also a comment, a revert or an acceptance.
    #[serde(skip_serializing_if = "is_default")]
    pub active_since: Option<u64>,
    /// With `active_since`: how long to wait for one, if there is none.
    #[serde(skip_serializing_if = "is_default")]
    pub wait_ms: Option<u64>,
    /// Only documents whose title holds each of these words, in any case.
    #[serde(skip_serializing_if = "is_default")]
    #[param(max_length = 1000)]
    pub q: Option<String>,
    /// Only documents whose ID starts so.
    #[serde(skip_serializing_if = "is_default")]
    pub prefix: Option<String>,
    /// Only documents in this matter.
    #[serde(skip_serializing_if = "is_default")]
    pub matter: Option<String>,
    /// Lists the trash, which is otherwise left out.
    #[serde(skip_serializing_if = "is_default")]
    pub trashed: bool,
    /// From 1 to 1,000. The default is 200.
    #[serde(skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[serde(skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

/// The cluster's documents that the caller may read, the latest changed first.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct DocList {
    pub docs: Vec<DocSummary>,
    #[schema(required = true)]
    pub next: Option<String>,
    /// Peers that did not answer. A document that only they hold is not listed.
    pub unreachable: Vec<String>,
    /// The page lacks no saved document: all peers answered, or the others hold all that was saved with the `unreachable`.
    #[serde(default)]
    #[schema(required = true)]
    pub whole: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DocSummary {
    pub id: String,
    pub title: String,
    pub updated_ms: u64,
    /// With `active_since`: when its latest change of any kind reached a server.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub active_ms: Option<u64>,
    pub restricted: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rename {
    #[schema(max_length = 1000)]
    pub title: String,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadChanges {
    /// A version, a change, `name:NAME`, `time:TIME` or `original`.
    pub since: String,
    /// The same. The default is the present.
    pub until: Option<String>,
    /// Leaves out so many hunks at the start.
    pub skip: Option<u32>,
    /// Gives at most so many. The default is all.
    pub limit: Option<u32>,
}

/// How the text at `version` differs from that at `since`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Changes {
    pub since: String,
    pub version: String,
    pub hunks: Vec<Hunk>,
    /// How many there are without `skip` and `limit`.
    pub total: u32,
    /// Without `until`: others' runs since then that are still open, and those whose sentence they go on with.
    #[serde(default, skip_serializing_if = "is_default")]
    pub under_way: Vec<Writer>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Outline {
    pub version: String,
    pub title: String,
    /// The length of the whole text.
    pub len: u32,
    pub clauses: Vec<Clause>,
}

/// A heading or a numbered clause, with all that is under it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Clause {
    /// What to call it in a request: its number, such as `14.2`, or else its heading. Where that stands twice,
    /// it is longer, as in `Exhibit B > 1.1`.
    pub name: String,
    /// As a lawyer would cite it, such as `14.2(a)` or `Exhibit B`.
    #[serde(default)]
    #[schema(required = true)]
    pub number: Option<String>,
    pub title: String,
    /// It is a heading without a number, a part or an attachment, rather than a clause proper.
    #[serde(default)]
    #[schema(required = true)]
    pub gathers: bool,
    /// 1 for the outermost.
    pub level: u32,
    pub at: u32,
    pub len: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClauseText {
    pub version: String,
    pub clause: Clause,
    pub text: String,
    /// The view that `text` is, if one was asked for. Offsets and edits still refer to the plain text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub view: Option<crate::View>,
}

impl ClauseText {
    /// The edit that gives this clause a new text. Send it with this `version` as its `base`.
    pub fn rewrite(&self, text: impl Into<String>) -> crate::Edit {
        let Clause { ref name, at, len, .. } = self.clause;
        crate::Edit::Rewrite(crate::Rewrite {
            text: text.into(),
            clause: Some(name.clone()),
            read: Some(crate::Extent { at, len }),
        })
    }
}

/// The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// The text to find, in any case and with any style of quotation marks and spaces.
    #[param(min_length = 1, max_length = 1000)]
    pub q: String,
    /// From 1 to 1,000. The default is 200.
    #[serde(skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Matches {
    pub version: String,
    pub matches: Vec<Excerpt>,
    /// How many there are, also past `limit`.
    pub total: u32,
}

/// Who wrote each stretch of the present text.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Authorship {
    pub version: String,
    /// Consecutive, from the start of the text to its end.
    pub stretches: Vec<Stretch>,
    /// Each run that a stretch names, once.
    pub writers: Vec<Writer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stretch {
    pub len: u32,
    /// An index into `writers`.
    pub writer: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Writer {
    pub run: String,
    pub author: String,
    pub kind: AuthorKind,
    /// For the kind `outside`, the name that its file claims. `author` is who brought the file in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub outside: Option<String>,
}
