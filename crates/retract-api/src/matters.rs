//! Matters, their members and walls, filing, and the trash.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads, searches and exports.
    View,
    /// Also comments, edits, reverts, sweeps, accepts, sends and creates documents.
    Edit,
    /// Also changes members, shares, files and trashes.
    Own,
}

/// Only a person makes a matter, and then owns it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateMatter {
    #[schema(min_length = 1, max_length = 1000)]
    pub name: String,
    #[schema(max_length = 1000)]
    pub client: Option<String>,
    /// By an author's name, `group:NAME`, or `group:*` for all people.
    pub members: Option<BTreeMap<String, Role>>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetMembers {
    /// Null removes a member. Those who are not named stay as they are.
    #[schema(value_type = BTreeMap<String, RoleOrNull>)]
    pub members: BTreeMap<String, Option<Role>>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(ToSchema)]
struct RoleOrNull(#[expect(dead_code, reason = "only its schema is used")] Option<Role>);

/// The reply to making a matter, or to changing its members.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MatterSaved {
    pub matter: String,
    /// Empty if the caller can no longer see the matter.
    pub members: BTreeMap<String, Role>,
    /// Added names that no peer has seen write or sign in. They may be misspelt.
    pub unknown: Vec<String>,
    pub saved: bool,
    /// The machines with a server that has not confirmed it. One that is cut off goes by what it knew until it hears.
    pub unconfirmed: Vec<String>,
}

/// Only an admin puts up a wall or lifts one, and never their own.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetWall {
    /// In any case or spacing.
    #[schema(min_length = 1, max_length = 1000)]
    pub author: String,
    pub walled: bool,
    #[schema(max_length = 1000)]
    pub reason: Option<String>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// The reply to a wall, a disabling or a release.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Recorded {
    /// The spellings of the name that peers have seen write or sign in. If there is none, it may be wrong.
    pub authors: Vec<String>,
    pub saved: bool,
    /// The machines with a server that has not confirmed it. One that is cut off goes by what it knew until it hears.
    pub unconfirmed: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ListMatters {
    /// Only matters whose name and client hold each of these words, in any case.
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
pub struct MatterList {
    /// Newest first.
    pub matters: Vec<MatterSummary>,
    #[schema(required = true)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MatterSummary {
    pub matter: String,
    pub name: String,
    pub client: String,
    /// The caller's.
    pub role: Role,
    pub created_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Matter {
    pub matter: String,
    pub name: String,
    pub client: String,
    /// The caller's.
    pub role: Role,
    pub creator: String,
    pub created_ms: u64,
    pub members: BTreeMap<String, Role>,
    /// Those that stand. Only an owner is shown any.
    pub walls: Vec<Wall>,
    /// The latest 1,000 changes of members and walls, newest first. Only an owner is shown any.
    pub history: Vec<MatterChange>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Wall {
    /// Who is walled off.
    pub author: String,
    /// False where it was lifted.
    pub walled: bool,
    pub reason: String,
    /// The admin who said so.
    pub by: String,
    pub time_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MatterChange {
    pub by: String,
    pub time_ms: u64,
    /// The roles that were given.
    pub members: BTreeMap<String, Role>,
    pub removed: Vec<String>,
    #[schema(required = true)]
    pub wall: Option<Wall>,
}

/// Puts a document in a matter, or moves it to another. Nothing takes it out of all.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FileDoc {
    pub matter: String,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TrashDoc {
    /// False takes it out of the trash, and wins a race.
    pub trashed: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}
