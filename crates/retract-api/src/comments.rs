//! Comments: threads that are anchored to words.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;
use crate::{AuthorKind, Unit};

/// Begins a thread, on the words of `find` or on the `len` units at `at`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddComment {
    #[schema(min_length = 1, max_length = 10000)]
    pub text: String,
    /// It may go to the other side. Only people share.
    #[serde(default)]
    pub shared: bool,
    /// A quote, which must match once.
    pub find: Option<String>,
    /// Looks for `find` only in this clause.
    pub clause: Option<String>,
    pub at: Option<u32>,
    pub len: Option<u32>,
    /// The version that the writer read. Offsets need it.
    pub base: Option<String>,
    #[serde(default)]
    pub unit: Unit,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddReply {
    #[schema(min_length = 1, max_length = 10000)]
    pub text: String,
    #[serde(default)]
    pub shared: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Commented {
    /// Names the new thread or reply.
    pub comment: String,
    pub version: String,
    pub saved: bool,
    /// This is the receipt of an earlier request with its key.
    #[serde(default)]
    pub repeated: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResolveThread {
    pub resolved: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShareComment {
    pub shared: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// Chooses a page of a list that has no filters. The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct PlainPage {
    /// From 1 to 1,000. The default is 200.
    #[serde(skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[serde(skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

/// Threads in the text's order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CommentList {
    /// The version that the offsets refer to.
    pub version: String,
    pub comments: Vec<Thread>,
    #[schema(required = true)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Thread {
    pub comment: String,
    pub author: String,
    pub kind: AuthorKind,
    /// For the kind `outside`, the name that its file claims. `author` is who brought the file in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub outside: Option<String>,
    pub text: String,
    pub created_ms: u64,
    pub shared: bool,
    /// By someone whose peer had all its replies.
    pub resolved: bool,
    /// Nothing shows between its anchors. It returns with its words.
    pub detached: bool,
    pub at: u32,
    pub len: u32,
    /// What shows there now, up to 10,000 characters.
    pub quote: String,
    /// If it is `detached`: the words that it was made on, up to 200 characters, if those are known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub first_quote: Option<String>,
    /// Oldest first.
    pub replies: Vec<Comment>,
    /// How many replies are left out, since the thread is far past its limit. Each author's latest are listed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub unlisted: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Comment {
    pub comment: String,
    pub author: String,
    pub kind: AuthorKind,
    /// For the kind `outside`, the name that its file claims. `author` is who brought the file in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub outside: Option<String>,
    pub text: String,
    pub created_ms: u64,
    pub shared: bool,
}

impl Thread {
    /// The comment that began it.
    pub fn first(&self) -> Comment {
        let Self { kind, created_ms, shared, .. } = *self;
        Comment {
            comment: self.comment.clone(),
            author: self.author.clone(),
            kind,
            outside: self.outside.clone(),
            text: self.text.clone(),
            created_ms,
            shared,
        }
    }
}
