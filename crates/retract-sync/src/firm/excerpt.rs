//! What a laptop is told in place of the register: its owner's roles, and who must not be served there.

use std::collections::{BTreeMap, BTreeSet};

use retract_prose::name_key;
use retract_store::Request;
use serde::{Deserialize, Serialize};

use super::register::Vouched;
use super::{Denial, MatterId, Principal, Register, Role};
use crate::FoldedName;
use crate::ids::hash_bytes;

/// Starts its line among the names of the revocations.
const PREFIX: &str = "roles:";
const BLOB: &str = "roles";

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Content {
    rights: Rights,
    disabled: BTreeSet<FoldedName>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Rights {
    matters: BTreeMap<MatterId, Admission>,
    /// By which servers let the laptop in. A token there may have others.
    groups: BTreeSet<String>,
    vouched: Vouched,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Admission {
    /// Under the owner's name, and under each of those groups.
    roles: BTreeMap<String, Role>,
    /// All of them, since the owner's agents may bear any name.
    walled: Vec<FoldedName>,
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
    rights: Rights,
    pub digest: u64,
}

impl Excerpt {
    /// `names` are all under which a matter may list the caller.
    pub fn role<'a>(
        &self,
        who: &Principal,
        names: impl Iterator<Item = &'a String>,
        matter: MatterId,
    ) -> Result<Role, Denial> {
        let is_served = |it: &&Admission| {
            who.names.contains(&self.owner) && !who.folded.iter().any(|name| it.walled.contains(name))
        };
        let admission = self.rights.matters.get(&matter).filter(is_served).ok_or(Denial::ShutOut)?;
        names.filter_map(|name| admission.roles.get(name)).max().copied().ok_or(Denial::ShutOut)
    }

    /// A matter that it was not told of may have one.
    pub fn has_wall(&self, matter: MatterId) -> bool {
        self.rights.matters.get(&matter).is_none_or(|it| !it.walled.is_empty())
    }

    pub fn vouched(&self, who: &Principal) -> Option<&Vouched> {
        (who.names.last() == Some(&self.owner)).then_some(&self.rights.vouched)
    }
}

impl Register {
    /// On a laptop: whether its servers show it just what they would show its owner with this token's groups.
    pub fn has_laptops_groups(&self, who: &Principal) -> bool {
        let own = BTreeSet::from_iter(self.groups(who));
        self.excerpt.as_ref().is_some_and(|excerpt| excerpt.rights.groups.iter().eq(own))
    }

    pub(super) fn excerpt_for(&self, owner: &Principal) -> Told {
        let names = BTreeSet::from_iter(self.as_members(owner).cloned());
        let admission = |id| {
            let matter = self.matter(id)?;
            Some((id, Admission { roles: matter.roles_of(&names), walled: matter.walls().map(|it| it.0).collect() }))
        };
        let rights = Rights {
            matters: self.matters_of(owner).into_keys().filter_map(admission).collect(),
            groups: self.groups(owner).map(str::to_owned).collect(),
            vouched: self.vouched(owner).cloned().unwrap_or_default(),
        };
        Told::of(&Content { rights, disabled: self.disabled.clone() })
    }

    /// For a laptop that is let in no more, and so would not hear of the next wall.
    pub(super) fn excerpt_without_roles(&self) -> Told {
        Told::of(&Content { rights: Rights::default(), disabled: self.disabled.clone() })
    }

    pub(super) fn recover_excerpt(&mut self, blobs: &BTreeMap<String, Vec<u8>>, owner: &str) {
        self.excerpt = Some(Excerpt { owner: name_key(owner).into(), rights: Rights::default(), digest: 0 });
        blobs.get(BLOB).and_then(|bytes| self.take_excerpt(str::from_utf8(bytes).ok()?));
    }

    /// `None` unless the line is one. Otherwise what to ask of the disk, if it is news.
    pub(crate) fn take_excerpt(&mut self, line: &str) -> Option<Option<Request>> {
        let content = serde_json::from_str::<Content>(line.strip_prefix(PREFIX)?).ok();
        let news = content.zip(self.excerpt.as_mut()).and_then(|(content, excerpt)| {
            let digest = Told::of(&content).digest;
            (std::mem::replace(&mut excerpt.digest, digest) != digest).then_some(())?;
            (excerpt.rights, self.disabled) = (content.rights, content.disabled);
            self.revision += 1;
            Some(Request::PutBlob { name: BLOB.into(), bytes: line.into() })
        });
        Some(news)
    }
}
