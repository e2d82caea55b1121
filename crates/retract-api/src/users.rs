//! Those who sign in, and the tokens that they make for their agents.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ListUsers {
    /// Only names that hold this, in any case.
    #[serde(skip_serializing_if = "is_default")]
    #[param(max_length = 1000)]
    pub q: Option<String>,
    /// From 1 to 1,000. The default is 200.
    #[serde(skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[serde(skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct UserList {
    /// By name.
    pub users: Vec<User>,
    #[schema(required = true)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct User {
    pub name: String,
    pub disabled: bool,
    /// Null for someone who was disabled without ever having signed in.
    #[schema(required = true)]
    pub first_signed_in_ms: Option<u64>,
}

/// Stops every token and laptop of a name, and those of the agents that work for it, whatever their dates.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DisableUser {
    pub disabled: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// Asks for a token for an agent that works for the caller, with the caller's groups and limits.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateToken {
    /// The agent writes as `NAME (for PERSON)`.
    #[schema(min_length = 1, max_length = 100)]
    pub name: String,
    /// How long it lasts. The default is 24.
    #[schema(exclusive_minimum = 0, maximum = 720)]
    pub hours: Option<f64>,
    /// Limits it to this matter.
    pub matter: Option<String>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenCreated {
    /// No list shows it again.
    pub token: String,
    pub token_id: String,
    pub author: String,
    pub expires_ms: u64,
    pub saved: bool,
    pub unconfirmed: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// Those that the caller has made and that still work, newest first.
    pub tokens: Vec<AgentToken>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AgentToken {
    pub token_id: String,
    pub author: String,
    pub issued_ms: u64,
    pub expires_ms: u64,
    #[schema(required = true)]
    pub matter: Option<String>,
}
