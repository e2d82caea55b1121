//! The one function that decides access.

use serde::{Deserialize, Serialize};

use super::{MatterId, Principal, Register};
use crate::{DocId, Node, PeerId, Summary};

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    View,
    Edit,
    Own,
}

/// What is to be done with a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    /// Also to search and to export.
    Read,
    /// A revert, its undo or a sweep. Unlike an edit, that also works in the trash.
    TakeBack,
    /// Also to comment, to accept and to send.
    Edit,
    /// To share, to file or to trash.
    Manage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("this token is limited to other documents")]
    Limited,
    /// By a wall, by a matter or by the document's list. The caller is not told which.
    #[error("this document is restricted to other authors")]
    ShutOut,
    #[error("this token may only read")]
    ReadOnly,
    #[error("an agent may not change who can open a document, nor trash one; ask a person")]
    Agent,
    #[error("your role in this matter does not allow that; ask one of its owners")]
    Role,
    #[error("this document is in the trash; take it out to change it")]
    Trashed,
    #[error("this peer has not heard of that matter")]
    UnknownMatter,
    /// Another server has a change that may shut the caller out.
    #[error("{}", crate::Error::CatchingUp)]
    Behind,
    #[error("{}", crate::Error::NotOpen)]
    NoCopy,
}

impl Principal {
    /// What the token leaves of a role.
    fn narrow(&self, role: Role, deed: Deed) -> Result<Role, Denial> {
        let needed = match deed {
            Deed::Read => Role::View,
            Deed::TakeBack | Deed::Edit => Role::Edit,
            Deed::Manage => Role::Own,
        };
        let (most, why) = match (self.read_only, self.is_agent) {
            (true, _) => (Role::View, Denial::ReadOnly),
            (_, true) => (Role::Edit, Denial::Agent),
            _ => (Role::Own, Denial::Role),
        };
        if most < needed {
            Err(why)
        } else if role < needed {
            Err(Denial::Role)
        } else {
            Ok(role.min(most))
        }
    }
}

impl Register {
    /// Gives the caller's role: by the token's limits, then walls, then members, and then the document's own list, which
    /// can only narrow. Outside a matter, whoever can open a document owns it.
    pub fn allows(&self, who: &Principal, doc: DocId, summary: &Summary, deed: Deed) -> Result<Role, Denial> {
        if !who.covers(doc) || !summary.filing.is_in(who.matter) {
            return Err(Denial::Limited);
        }
        let role = self.least_role(who, &summary.filing.matters)?;
        if summary.is_record() || !(summary.access.is_empty() || who.is_admin() || who.is_among(&summary.access)) {
            return Err(Denial::ShutOut);
        }
        let role = who.narrow(role, deed)?;
        if deed == Deed::Edit && summary.filing.is_trashed { Err(Denial::Trashed) } else { Ok(role) }
    }

    /// The same for a matter itself: to see it, to put a document there, or to change its members.
    pub fn allows_in(&self, who: &Principal, matter: MatterId, deed: Deed) -> Result<Role, Denial> {
        if who.docs.is_some() || who.matter.is_some_and(|only| only != matter) {
            return Err(Denial::Limited);
        }
        who.narrow(self.role(who, matter)?, deed)
    }

    /// The role with which a server lets a laptop keep a document. A laptop leaves the matters to its servers.
    pub(crate) fn role_of_laptop(&self, laptop: PeerId, owner: &str, summary: &Summary) -> Option<Role> {
        match &*summary.filing.matters {
            _ if !summary.lists(owner) => None,
            matters if matters.is_empty() || self.excerpt.is_some() => Some(Role::Own),
            matters => self.least_role(&self.owner_of(laptop, owner), matters).ok(),
        }
    }

    /// Whether the document would leave a matter that has a wall, by going to these. Only an admin may do that.
    pub fn passes_wall(&self, summary: &Summary, to: &[MatterId]) -> bool {
        let has_wall = |matter: MatterId| match &self.excerpt {
            Some(excerpt) => excerpt.has_wall(matter),
            None => self.matter(matter).is_some_and(|matter| matter.walls().next().is_some()),
        };
        summary.filing.matters.iter().any(|matter| !to.contains(matter) && has_wall(*matter))
    }

    fn least_role(&self, who: &Principal, matters: &[MatterId]) -> Result<Role, Denial> {
        matters.iter().try_fold(Role::Own, |least, matter| Ok(least.min(self.role(who, *matter)?)))
    }

    /// One's best entry counts, and a wall beats them all.
    pub(super) fn role(&self, who: &Principal, matter: MatterId) -> Result<Role, Denial> {
        if let Some(excerpt) = &self.excerpt {
            return excerpt.role(who, self.as_members(who), matter);
        }
        let matter = self.matter(matter).ok_or(Denial::UnknownMatter)?;
        let best = || self.as_members(who).filter_map(|name| matter.role_of(name)).max();
        match who.is_admin() {
            _ if who.folded.iter().any(|name| matter.walls_off(name)) => Err(Denial::ShutOut),
            true => Ok(Role::Own),
            false => best().ok_or(Denial::ShutOut),
        }
    }
}

impl Node {
    pub fn register(&self) -> &Register {
        &self.roster.register
    }

    /// [`Register::allows`], for the copy here.
    pub fn allows(&self, who: &Principal, doc: DocId, deed: Deed) -> Result<Role, Denial> {
        let role = self.register().allows(who, doc, self.summary(doc).ok_or(Denial::NoCopy)?, deed)?;
        if !who.is_admin() && self.is_being_removed(doc, who) { Err(Denial::Behind) } else { Ok(role) }
    }

    /// While this stays the same, so do the revocations, and all that is allowed in a document which is being watched.
    pub fn rights_revision(&self) -> u64 {
        self.agenda.access_changes + self.register().revision() + self.revocations_revision()
    }
}
