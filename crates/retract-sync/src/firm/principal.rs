//! Who asks.

use std::collections::BTreeSet;

use retract_prose::name_key;
use retract_text::AuthorKind;
use serde::{Deserialize, Serialize};

use crate::{DocId, FoldedName, MatterId};

/// Starts the name of a member that is a group.
pub const GROUP: &str = "group:";
/// The group of all people.
pub const EVERYONE: &str = "group:*";

/// As a matter lists them.
pub(super) fn as_groups(names: &[String]) -> impl Iterator<Item = String> {
    names.iter().map(|group| format!("{GROUP}{}", name_key(group)))
}

/// The bearer of a token, or a laptop's owner, in the form in which rights are looked up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    is_admin: bool,
    pub(super) is_agent: bool,
    /// The author, and then whom they work for.
    pub(super) names: Vec<String>,
    /// The same, as walls have them.
    pub(super) folded: Vec<FoldedName>,
    /// Each with [`GROUP`] before it.
    pub(super) groups: Vec<String>,
    /// It also has the groups of the latest sign-in of whom it works for.
    pub follows_sign_ins: bool,
    pub read_only: bool,
    /// The token's own limits.
    pub docs: Option<BTreeSet<DocId>>,
    pub matter: Option<MatterId>,
}

impl Principal {
    /// With no limits.
    pub fn new(author: &str, kind: AuthorKind, works_for: Option<&str>, groups: &[String]) -> Self {
        let names = Vec::from_iter([author].into_iter().chain(works_for).map(|name| name_key(name).into_owned()));
        let is_a_person = kind != AuthorKind::Agent || works_for.is_some();
        Self {
            is_admin: kind == AuthorKind::Admin,
            is_agent: kind == AuthorKind::Agent,
            folded: names.iter().map(|name| FoldedName::of(name)).collect(),
            names,
            groups: as_groups(groups).chain(is_a_person.then(|| EVERYONE.to_owned())).collect(),
            follows_sign_ins: false,
            read_only: false,
            docs: None,
            matter: None,
        }
    }

    pub fn is_admin(&self) -> bool {
        self.is_admin
    }

    /// Whether the token's own list of documents, if it has one, names this one.
    pub fn covers(&self, doc: DocId) -> bool {
        self.docs.as_ref().is_none_or(|docs| docs.contains(&doc))
    }

    /// Whether a list has the author, or whom they work for.
    pub fn is_among(&self, names: &[String]) -> bool {
        names.iter().map(|name| name_key(name)).any(|name| self.names.iter().any(|own| *own == name))
    }

    /// All under which a matter may list them. No author passes for a group.
    pub(super) fn as_members(&self) -> impl Iterator<Item = &String> {
        self.names.iter().filter(|name| !name.starts_with(GROUP)).chain(&self.groups)
    }
}
