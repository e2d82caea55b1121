//! When a writer lost access, by the entries that are here.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use retract_prose::name_key;
use retract_text::{AuthorKind, Signature};

use super::{Matter, Register, Values};
use crate::FoldedName;
use crate::endings::{Ending, Endings};
use crate::firm::{EVERYONE, Entry, EntryId, Fact, GROUP, MatterId, Role};

type Roles = Values<Option<Role>>;

impl Register {
    /// The standing walls between a matter and a writer.
    pub(crate) fn walls_against(&self, matter: MatterId, by: &Signature) -> impl Iterator<Item = EntryId> {
        let walls = self.matters.get(&matter).map(|matter| &matter.walls).filter(|walls| !walls.is_empty());
        let named = walls.into_iter().flat_map(|walls| FoldedName::answering_for(by).flat_map(|it| walls.range(it)));
        named.flat_map(|(_, wall)| wall.ayes()).flat_map(|id| self.with_repeats(id))
    }

    /// The standing entries that disable a writer.
    pub(crate) fn disablings_of(&self, by: &Signature) -> impl Iterator<Item = EntryId> {
        let names = (!self.disabled.is_empty()).then(|| FoldedName::answering_for(by)).into_iter().flatten();
        let standing = names.flat_map(|names| self.users.range(names)).flat_map(|(_, user)| user.disablings.ayes());
        standing.flat_map(|id| self.with_repeats(id))
    }

    /// A wall or a disabling, with those that it only repeats. Access ended at the first.
    pub(crate) fn with_repeats(&self, id: EntryId) -> BTreeSet<EntryId> {
        let (mut due, mut found) = (vec![id], BTreeSet::new());
        while let Some(id) = due.pop() {
            let fact = self.entry(id).and_then(|mut entry| entry.facts.pop());
            let ending = fact.filter(|(fact, _)| self.is_ending(fact) && found.insert(id));
            due.extend(ending.into_iter().flat_map(|(_, replaces)| replaces));
        }
        found
    }

    /// When the writer lost the last entry that gave them this role. `None` while one may still, since a run names no groups.
    /// Void entries give and take nothing. Nor does a grant that came after the `deed`, or two would justify each other.
    pub(crate) fn demotion(
        &self,
        matter: MatterId,
        by: &Signature,
        (role, deed): (Role, Option<&Entry>),
        endings: &Endings,
    ) -> Option<Ending> {
        let is_subject = by.kind != AuthorKind::Admin && by.token.is_some();
        let matter = self.matters.get(&matter).filter(|matter| matter.has_changed_members && is_subject)?;
        let own = self.members_for(matter, &Vec::from_iter(FoldedName::answering_for(by)));
        let came_after =
            |grant: &Entry| deed.is_some_and(|deed| grant.time_ms >= deed.time_ms && !deed.grounds.contains(&grant.id));
        let counts = |id: EntryId| deed.is_none() || self.entry(id).is_none_or(|it| !came_after(&it.dated(endings)));
        let still_admits = |(member, roles): &(&String, &Roles)| {
            matter.role_of(member) >= Some(role) && roles.standing.iter().any(|(id, _)| counts(*id))
        };
        (!own.iter().any(still_admits)).then_some(())?;
        let (mut last, mut first_void) = (None, None);
        for (member, roles) in own {
            let past = self.roles_ever(member, roles, endings)?;
            let grants = past.iter().filter(|(entry, had)| *had >= Some(role) && !came_after(entry));
            let (void, sound): (Vec<_>, Vec<_>) = grants.map(|(entry, _)| entry).partition(|it| self.is_void(it.id));
            first_void = void.iter().map(|it| it.time_ms).chain(first_void).min();
            let Some(granted_ms) = sound.iter().map(|it| it.time_ms).max() else { continue };
            // What stands can be a later grant of a lesser role, which has no date. Without one, nothing is known to be late.
            let loss = |(Entry { id, .. }, had): &(Entry, Option<Role>)| {
                let ending =
                    endings.of_entries([*id].into_iter()).filter(|_| *had < Some(role) && !self.is_void(*id))?;
                (ending.at_ms >= granted_ms || !roles.replaced.contains(id)).then_some(ending)
            };
            last = last.max(Some(past.iter().filter_map(loss).min()?));
        }
        last.or(first_void.map(|at_ms| Ending { at_ms, heard_ms: None }))
    }

    /// The members under which those of these names may have got in.
    fn members_for<'a>(
        &self,
        matter: &'a Matter,
        names: &[RangeInclusive<FoldedName>],
    ) -> Vec<(&'a String, &'a Roles)> {
        let groups = Vec::from_iter(names.iter().flat_map(|names| self.groups.range(names.clone())));
        let is_theirs = |member: &String| match member.starts_with(GROUP) {
            true => member == EVERYONE || groups.iter().any(|(_, it)| it.ever.contains(member)),
            false => names.iter().any(|names| names.contains(&FoldedName::of(member))),
        };
        matter.members.iter().filter(|(member, _)| is_theirs(member)).collect()
    }

    /// Each entry on a member, with its role. `None` while one is missing.
    fn roles_ever(&self, member: &str, roles: &Roles, endings: &Endings) -> Option<Vec<(Entry, Option<Role>)>> {
        let read = |id: EntryId| {
            let mut entry = self.entry(id)?.dated(endings);
            let role = std::mem::take(&mut entry.facts).into_iter().find_map(|(fact, _)| match fact {
                Fact::Member { name, role, .. } if name_key(&name) == member => Some(role),
                _ => None,
            });
            Some((entry, role?))
        };
        roles.ids().chain(roles.replaced.iter().copied()).map(read).collect()
    }

    /// The standing entries by which an author may manage these matters.
    pub(crate) fn grounds_of(&self, author: &str, matters: &[MatterId]) -> Vec<EntryId> {
        let name = FoldedName::of(author);
        let mut grounds = BTreeSet::from_iter(self.users.get(&name).into_iter().flat_map(|it| it.disablings.ids()));
        for matter in matters.iter().filter_map(|matter| self.matters.get(matter)) {
            grounds.extend(matter.walls.get(&name).into_iter().flat_map(Values::ids));
            grounds.extend(self.members_for(matter, &[name..=name]).into_iter().flat_map(|(_, roles)| roles.ids()));
        }
        grounds.into_iter().collect()
    }

    /// Whether these entries are here, with all that they replace. Until then their author may only seem to be out.
    pub(crate) fn has_all(&self, grounds: &[EntryId]) -> bool {
        let (mut due, mut seen) = (grounds.to_vec(), BTreeSet::new());
        while let Some(id) = due.pop() {
            if seen.insert(id) {
                let Some(entry) = self.entry(id) else { return false };
                due.extend(entry.facts.into_iter().flat_map(|(_, replaces)| replaces));
            }
        }
        true
    }
}
