//! Reviewing and searching across documents.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;
use crate::{AuthorKind, Excerpt, Run, Unit};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ReadQueue {
    /// Only this agent's runs, or those that a file gave this name.
    #[serde(skip_serializing_if = "is_default")]
    pub author: Option<String>,
    /// `agent` or `outside`.
    #[serde(skip_serializing_if = "is_default")]
    pub kind: Option<AuthorKind>,
    #[serde(skip_serializing_if = "is_default")]
    pub task: Option<String>,
    /// Only the documents in the matter with this ID.
    #[serde(skip_serializing_if = "is_default")]
    pub matter: Option<String>,
    /// Only runs that came in at or after this time, in milliseconds or as RFC 3339 text.
    #[serde(skip_serializing_if = "is_default")]
    pub since: Option<String>,
    /// How many runs, from 1 to 1,000. The default is 200.
    #[serde(skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[serde(skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

/// The runs of agents and outsiders whose `review` is `open`, the newest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Queue {
    pub runs: Vec<QueuedRun>,
    /// The `cursor` of the next page. Null on the last. A page may be short although more follow.
    #[schema(required = true)]
    pub next: Option<String>,
    /// How many there are on all pages. While replicas differ it is an estimate.
    pub total: u64,
    /// The peers that did not answer, or cannot vouch for their answer.
    pub unreachable: Vec<String>,
    /// Nothing that was saved is left out, since any `unreachable` peers' documents are on others too.
    pub whole: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QueuedRun {
    pub doc: String,
    pub title: String,
    #[serde(flatten)]
    pub run: Run,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SearchAll {
    /// One phrase, which matches as in a document's own search.
    #[param(min_length = 1, max_length = 1000)]
    pub q: String,
    /// Only the documents in the matter with this ID.
    #[serde(default, skip_serializing_if = "is_default")]
    pub matter: Option<String>,
    /// What offsets in the reply count.
    #[serde(default, skip_serializing_if = "is_default")]
    #[param(required = false)]
    pub unit: Unit,
    /// How many documents, from 1 to 1,000. The default is 200.
    #[serde(default, skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

/// The documents whose present text has a phrase, the latest changed first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Findings {
    pub docs: Vec<FoundDoc>,
    /// The `cursor` of the next page. Null on the last. A page may be short although more follow.
    #[schema(required = true)]
    pub next: Option<String>,
    /// The peers that did not answer, or whose index is not up to date.
    pub unreachable: Vec<String>,
    /// Nothing that was saved some seconds ago is left out, since any `unreachable` peers' documents are on others too.
    pub whole: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FoundDoc {
    pub id: String,
    pub title: String,
    /// The version that the offsets refer to.
    pub version: String,
    /// How many matches it has.
    pub total: u32,
    /// The first three.
    pub matches: Vec<Excerpt>,
}
