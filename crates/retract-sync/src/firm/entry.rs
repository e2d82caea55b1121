//! What the register is made of.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Role;
use crate::{BadId, DocId, PeerId};

const RECEIPT: &str = "stored:";

/// Follows from its author's key, so the tries of one request share it. Prints as 32 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId(DocId);

/// A matter is named by the entry that made it.
pub type MatterId = EntryId;

impl EntryId {
    pub fn for_key(author: &str, key: &str) -> Self {
        Self(DocId::for_key(author, &format!("register {key}")))
    }

    /// What [`crate::Query::Revocation`] takes, to tell who has stored the entry.
    pub fn receipt(self) -> String {
        format!("{RECEIPT}{self}")
    }

    pub(crate) fn in_receipt(text: &str) -> Option<Self> {
        text.strip_prefix(RECEIPT)?.parse().ok()
    }

    /// As good as random.
    pub fn bits(self) -> u64 {
        self.0.scrambled()
    }
}

impl fmt::Display for EntryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for EntryId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        text.parse().map(Self)
    }
}

impl Serialize for EntryId {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() { out.collect_str(self) } else { self.0.serialize(out) }
    }
}

impl<'de> Deserialize<'de> for EntryId {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if !input.is_human_readable() {
            return DocId::deserialize(input).map(Self);
        }
        <&str>::deserialize(input)?.parse().map_err(serde::de::Error::custom)
    }
}

/// A subject and its value. Of the values that nothing replaces, the strictest counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// Makes the matter that the entry names.
    Matter {
        name: String,
        client: String,
    },
    /// `name` is an author's or a [group's](super::GROUP).
    Member {
        matter: MatterId,
        name: String,
        role: Option<Role>,
    },
    Wall {
        matter: MatterId,
        author: String,
        walled: bool,
        reason: String,
    },
    /// Who signs in under a name, as the provider knows them. `None` releases the name.
    Tie {
        name: String,
        subject: Option<String>,
    },
    Disabled {
        name: String,
        disabled: bool,
    },
    /// The groups in a laptop's credential, which every home of what it pins has to know.
    Laptop {
        peer: PeerId,
        groups: Vec<String>,
    },
    /// Made by the entry's author.
    Token(AgentToken),
    /// Those that a token of this name has shown. From a sign-in, they are also what the person's agents have from now on.
    Groups {
        name: String,
        groups: Vec<String>,
        at_sign_in: bool,
    },
}

impl Fact {
    /// The matters that its author has to manage. `None` if it is of a kind that is never taken back.
    pub(super) fn managed(&self) -> Option<&[MatterId]> {
        match self {
            Self::Member { matter, .. } | Self::Wall { matter, .. } => Some(std::slice::from_ref(matter)),
            Self::Disabled { .. } => Some(&[]),
            _ => None,
        }
    }
}

/// A token that a person has made for an agent of theirs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentToken {
    pub id: String,
    pub author: String,
    pub issued_ms: u64,
    pub expires_ms: u64,
    pub matter: Option<MatterId>,
}

/// All that one request has written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: EntryId,
    /// Digests the request, to tell a retry from another use of its key.
    pub request: u64,
    pub author: String,
    /// Whether the author's token is an admin's, its ID, and when it was issued.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<(bool, u64, u64)>,
    /// By the cluster's time. It decides only whether the author was out by then.
    pub time_ms: u64,
    /// The entries by which its author could write it. No server judges it without them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub grounds: Vec<EntryId>,
    /// Each with the entries on its subject that it replaces.
    pub facts: Vec<(Fact, Vec<EntryId>)>,
}
