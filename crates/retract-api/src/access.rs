//! Who can open a document, and who changed that.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;

/// Only a person or an admin may change who can open a document.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Share {
    /// Restricts the document to these authors and the caller. Null opens it to everyone with a token.
    // A body without it must not lift a restriction, so absent and null differ.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub authors: Option<Option<Vec<String>>>,
    /// In place of `authors`: lets these into a restricted document, and leaves the rest of its list as it is.
    #[serde(default, skip_serializing_if = "is_default")]
    pub add: Vec<String>,
    /// Likewise shuts these out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub remove: Vec<String>,
    /// The `revision` that the sender saw. If access has changed since, the request is refused as a `conflict`.
    /// Without it, so is a list of `authors` that names someone who was shut out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub seen: Option<String>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

fn present<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(input: D) -> Result<Option<T>, D::Error> {
    T::deserialize(input).map(Some)
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Shared {
    pub version: String,
    pub saved: bool,
    /// Who can open the document now. Null for everyone with a token.
    #[schema(required = true)]
    pub authors: Option<Vec<String>>,
    pub revision: String,
    /// Added names that no peer has seen write or sign in. They may be misspelt.
    pub unknown: Vec<String>,
}

/// The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ReadAccess {
    /// From 1 to 1,000. The default is 200. A page also ends once it holds 10,000 names.
    #[serde(skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[serde(skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Access {
    /// Who can open the document. Null for everyone with a token.
    #[schema(required = true)]
    pub authors: Option<Vec<String>>,
    /// The document is in these, so only their members can open it, whatever `authors` says.
    #[serde(default, skip_serializing_if = "is_default")]
    pub matters: Vec<String>,
    /// Pass this as `seen` when sharing.
    pub revision: String,
    /// Only an admin can shut this author out.
    pub creator: String,
    /// Who could open it before the first of `changes`.
    #[schema(required = true)]
    pub initial: Option<Vec<String>>,
    /// Newest first.
    pub changes: Vec<AccessChange>,
    #[schema(required = true)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccessChange {
    pub author: String,
    pub time_ms: u64,
    pub action: AccessAction,
    pub added: Vec<String>,
    pub removed: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccessAction {
    /// From open to only those `added`.
    Restrict,
    /// Added to or removed from the list.
    Amend,
    /// To everyone with a token.
    Open,
}
