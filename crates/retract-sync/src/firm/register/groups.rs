//! Which groups count for a caller. The provider's word at a person's latest sign-in outranks what any token says.

use std::collections::BTreeSet;

use retract_text::AuthorKind;
use serde::{Deserialize, Serialize};

use super::{Register, Values};
use crate::firm::principal::as_groups;
use crate::firm::{EVERYONE, EntryId, GROUP, Principal};
use crate::{FoldedName, PeerId};

/// What the provider has said of one person. Each name has [`GROUP`] before it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::firm) struct Vouched {
    /// At the latest sign-in.
    latest: BTreeSet<String>,
    /// Only at earlier ones.
    left: BTreeSet<String>,
}

/// One person's, each with [`GROUP`] before it.
#[derive(Default)]
pub(super) struct Groups {
    pub at_sign_in: Values<Vec<String>>,
    vouched: Vouched,
    /// In any token or laptop's credential.
    pub ever: BTreeSet<String>,
}

impl Groups {
    pub fn note_sign_in(&mut self, id: EntryId, groups: &[String], replaces: Vec<EntryId>) {
        self.at_sign_in.put(id, as_groups(groups).collect(), replaces);
        let Vouched { latest, left } = &mut self.vouched;
        left.extend(std::mem::replace(latest, self.at_sign_in.common().cloned().collect()));
        left.extend(as_groups(groups));
        left.retain(|group| !latest.contains(group));
    }
}

impl Register {
    /// Those in its credential, by every standing entry.
    pub(in crate::firm) fn groups_of(&self, laptop: PeerId) -> Vec<String> {
        self.laptops.get(&laptop).into_iter().flat_map(Values::common).cloned().collect()
    }

    /// About the caller, or whom it works for.
    pub(in crate::firm) fn vouched(&self, who: &Principal) -> Option<&Vouched> {
        match &self.excerpt {
            Some(excerpt) => excerpt.vouched(who),
            None => self.groups.get(who.folded.last()?).map(|it| &it.vouched),
        }
    }

    /// All under which a matter may list the caller now.
    pub(in crate::firm) fn as_members<'a>(&'a self, who: &'a Principal) -> impl Iterator<Item = &'a String> {
        let vouched = self.vouched(who);
        let gained = vouched.filter(|_| who.follows_sign_ins).map(|it| &it.latest);
        let is_kept = move |name: &&String| {
            vouched.is_none_or(|it| !it.left.contains(*name)) && gained.is_none_or(|all| !all.contains(*name))
        };
        who.as_members().filter(is_kept).chain(gained.into_iter().flatten())
    }

    /// The caller's groups as they count now.
    pub fn groups<'a>(&'a self, who: &'a Principal) -> impl Iterator<Item = &'a str> {
        self.as_members(who).filter(|name| *name != EVERYONE).filter_map(|name| name.strip_prefix(GROUP))
    }

    /// Whether these are the groups of the person's latest sign-in.
    pub fn has_signed_in_with(&self, person: &str, groups: &[String]) -> bool {
        let known = self.groups.get(&FoldedName::of(person)).into_iter().flat_map(|it| &it.vouched.latest);
        BTreeSet::from_iter(known.cloned()) == as_groups(groups).collect()
    }

    pub(in crate::firm) fn has_shown(&self, person: &str, groups: &[String]) -> bool {
        let known = self.groups.get(&FoldedName::of(person));
        as_groups(groups).all(|group| known.is_some_and(|it| it.ever.contains(&group)))
    }

    /// With whose rights a server answers a laptop.
    pub(crate) fn owner_of(&self, laptop: PeerId, owner: &str) -> Principal {
        let mut owner = Principal::new(owner, AuthorKind::Person, None, &self.groups_of(laptop));
        owner.follows_sign_ins = true;
        owner
    }
}
