//! Named versions.
//!
//! A *past version* is a version, a change, `name:NAME`, `time:TIME`, `original`, `sent` or `received`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NameVersion {
    /// It is never changed or removed.
    #[schema(min_length = 1, max_length = 1000)]
    pub name: String,
    /// A past version. The default is the present.
    pub at: Option<String>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VersionNamed {
    pub name: String,
    /// The version that has the name.
    pub at: String,
    /// One that holds the naming, for a later call's `after`.
    pub version: String,
    pub saved: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamedVersion {
    pub name: String,
    pub version: String,
    /// Who named it, and when.
    pub author: String,
    pub created_ms: u64,
    /// Whom it was sent to.
    #[schema(required = true)]
    pub to: Option<String>,
    /// Who sent it.
    #[schema(required = true)]
    pub from: Option<String>,
}

/// The latest named first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VersionList {
    pub versions: Vec<NamedVersion>,
    #[schema(required = true)]
    pub next: Option<String>,
}
