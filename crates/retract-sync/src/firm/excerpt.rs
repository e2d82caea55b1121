//! What a laptop is told in place of the register: its owner's roles, and who must not be served there.

use std::collections::{BTreeMap, BTreeSet};

use retract_prose::name_key;
use retract_store::Request;
use serde::{Deserialize, Serialize};

use super::{Denial, MatterId, Principal, Register, Role};
use crate::FoldedName;
use crate::ids::hash_bytes;

/// Starts its line among the names of the revocations.
const PREFIX: &str = "roles:";
const BLOB: &str = "roles";

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Content {
    /// Each with the names that are walled off, since the owner's agents may bear any.
    roles: BTreeMap<MatterId, (Role, Vec<FoldedName>)>,
    disabled: BTreeSet<FoldedName>,
}

/// As a server sends it.
#[derive(Clone)]
pub(crate) struct Told {
    pub line: String,
    /// Zero if there is nothing to tell.
    pub digest: u64,
}

impl Told {
    fn of(content: &Content) -> Self {
        let line = format!("{PREFIX}{}", serde_json::to_string(content).expect("it is plain data"));
        Self { digest: if *content == Content::default() { 0 } else { hash_bytes(line.as_bytes()) }, line }
    }
}

/// As the laptop has it.
pub(super) struct Excerpt {
    owner: String,
    roles: BTreeMap<MatterId, (Role, Vec<FoldedName>)>,
    pub digest: u64,
}

impl Excerpt {
    pub fn role(&self, who: &Principal, matter: MatterId) -> Result<Role, Denial> {
        let is_served = |(_, walled): &&(Role, Vec<FoldedName>)| {
            who.names.contains(&self.owner) && !who.folded.iter().any(|name| walled.contains(name))
        };
        self.roles.get(&matter).filter(is_served).map(|(role, _)| *role).ok_or(Denial::ShutOut)
    }
}

impl Register {
    pub(super) fn excerpt_for(&self, owner: &Principal) -> Told {
        let walled = |matter| self.matter(matter).into_iter().flat_map(|it| it.walls().map(|(name, _)| name)).collect();
        let roles = self.matters_of(owner).into_iter().map(|(matter, role)| (matter, (role, walled(matter))));
        Told::of(&Content { roles: roles.collect(), disabled: self.disabled.clone() })
    }

    /// For a laptop that is let in no more, and so would not hear of the next wall.
    pub(super) fn excerpt_without_roles(&self) -> Told {
        Told::of(&Content { roles: BTreeMap::new(), disabled: self.disabled.clone() })
    }

    pub(super) fn recover_excerpt(&mut self, blobs: &BTreeMap<String, Vec<u8>>, owner: &str) {
        self.excerpt = Some(Excerpt { owner: name_key(owner).into(), roles: BTreeMap::new(), digest: 0 });
        blobs.get(BLOB).and_then(|bytes| self.take_excerpt(str::from_utf8(bytes).ok()?));
    }

    /// `None` unless the line is one. Otherwise what to ask of the disk, if it is news.
    pub(crate) fn take_excerpt(&mut self, line: &str) -> Option<Option<Request>> {
        let content = serde_json::from_str::<Content>(line.strip_prefix(PREFIX)?).ok();
        let news = content.zip(self.excerpt.as_mut()).and_then(|(content, excerpt)| {
            let digest = Told::of(&content).digest;
            (std::mem::replace(&mut excerpt.digest, digest) != digest).then_some(())?;
            (excerpt.roles, self.disabled) = (content.roles, content.disabled);
            self.revision += 1;
            Some(Request::PutBlob { name: BLOB.into(), bytes: line.into() })
        });
        Some(news)
    }
}
