//! What the entries come to. That does not depend on the order in which they arrive.

mod groups;
mod oustings;
mod renamed;

use std::collections::{BTreeMap, BTreeSet};

use retract_prose::name_key;

use self::groups::Groups;
pub(super) use self::groups::Vouched;
use super::excerpt::Excerpt;
use super::lines::{Lines, stored_lines};
use super::principal::as_groups;
use super::{AgentToken, Entry, EntryId, Fact, MatterId, Principal, Role};
use crate::{FoldedName, PeerId};

/// The values of one subject.
struct Values<V> {
    standing: Vec<(EntryId, V)>,
    replaced: Vec<EntryId>,
}

impl<V> Default for Values<V> {
    fn default() -> Self {
        Self { standing: Vec::with_capacity(1), replaced: Vec::new() }
    }
}

impl<V> Values<V> {
    fn put(&mut self, id: EntryId, value: V, replaces: Vec<EntryId>) {
        self.standing.retain(|(id, _)| !replaces.contains(id));
        self.replaced.extend(replaces);
        if !self.replaced.contains(&id) {
            self.standing.push((id, value));
        }
    }

    fn values(&self) -> impl Iterator<Item = &V> {
        self.standing.iter().map(|(_, value)| value)
    }

    fn ids(&self) -> impl Iterator<Item = EntryId> {
        self.standing.iter().map(|(id, _)| *id)
    }

    /// What a new entry replaces. `None` if it has been replaced itself, and so is a late copy.
    fn before(values: Option<&Self>, new: EntryId) -> Option<Vec<EntryId>> {
        let Some(values) = values else { return Some(Vec::new()) };
        (!values.replaced.contains(&new)).then(|| values.ids().collect())
    }
}

impl Values<Vec<String>> {
    /// What every standing entry has.
    fn common(&self) -> impl Iterator<Item = &String> {
        self.values().take(1).flatten().filter(|name| self.values().skip(1).all(|names| names.contains(name)))
    }
}

impl Values<bool> {
    /// The standing entries that say yes.
    fn ayes(&self) -> impl Iterator<Item = EntryId> {
        self.standing.iter().filter(|(_, value)| *value).map(|(id, _)| *id)
    }
}

#[derive(Default)]
pub struct Matter {
    pub name: String,
    pub client: String,
    pub creator: String,
    /// `None` while only entries that came after its first are here.
    pub created_ms: Option<u64>,
    members: BTreeMap<String, Values<Option<Role>>>,
    walls: BTreeMap<FoldedName, Values<bool>>,
    /// Some member has had a second entry, or a removal.
    has_changed_members: bool,
    /// The times and places of its entries.
    history: Vec<(u64, u32)>,
}

impl Matter {
    pub(super) fn role_of(&self, member: &str) -> Option<Role> {
        *self.members.get(member)?.values().min()?
    }

    pub fn members(&self) -> impl Iterator<Item = (&str, Role)> {
        self.members.keys().filter_map(|name| Some((&name[..], self.role_of(name)?)))
    }

    /// The roles of those of these names that it lists.
    pub(super) fn roles_of(&self, names: &BTreeSet<String>) -> BTreeMap<String, Role> {
        names.iter().filter_map(|name| Some((name.clone(), self.role_of(name)?))).collect()
    }

    pub(super) fn walls_off(&self, name: &FoldedName) -> bool {
        self.walls.get(name).is_some_and(|wall| wall.ayes().next().is_some())
    }

    /// Whom it is walled off from, each with an entry that says so.
    pub fn walls(&self) -> impl Iterator<Item = (FoldedName, EntryId)> {
        self.walls.iter().filter_map(|(name, wall)| Some((*name, wall.ayes().min()?)))
    }
}

/// Someone who has signed in, or has been disabled.
#[derive(Default)]
pub struct User {
    /// As it was first written, by the entries' times.
    pub name: String,
    first: Option<(bool, u64)>,
    ties: Values<Option<String>>,
    disablings: Values<bool>,
}

impl User {
    /// Whom the name is tied to. There are several only after a race.
    pub fn subjects(&self) -> BTreeSet<&str> {
        self.ties.values().flatten().map(String::as_str).collect()
    }

    pub fn is_disabled(&self) -> bool {
        self.disablings.ayes().next().is_some()
    }

    pub fn first_signed_in_ms(&self) -> Option<u64> {
        self.first.filter(|(is_only_named, _)| !is_only_named).map(|(_, time_ms)| time_ms)
    }

    /// The provider's spelling outranks an admin's.
    fn note_named(&mut self, name: String, has_signed_in: bool, time_ms: u64) {
        let naming = (!has_signed_in, time_ms);
        if self.first.is_none_or(|first| (naming, &name) < (first, &self.name)) {
            (self.name, self.first) = (name, Some(naming));
        }
    }
}

/// Whose rights may have changed.
#[derive(Default)]
pub(super) struct Touched {
    pub members: BTreeSet<String>,
    pub is_anyone: bool,
}

#[derive(Default)]
pub struct Register {
    pub(super) lines: Lines,
    matters: BTreeMap<MatterId, Matter>,
    /// The matters that have ever listed each member.
    listings: BTreeMap<String, Vec<MatterId>>,
    /// Those that have ever removed or walled off each.
    denials: BTreeMap<FoldedName, BTreeSet<MatterId>>,
    users: BTreeMap<FoldedName, User>,
    /// The names that each of the provider's subjects has ever had.
    subjects: BTreeMap<String, BTreeSet<FoldedName>>,
    pub(super) disabled: BTreeSet<FoldedName>,
    laptops: BTreeMap<PeerId, Values<Vec<String>>>,
    groups: BTreeMap<FoldedName, Groups>,
    /// Those whose groups are all among them, so that a request does not look again. Only the cluster's key makes such.
    pub(super) noted_tokens: BTreeSet<u64>,
    /// How many facts may have ended someone's access.
    narrowings: u64,
    /// By their makers.
    tokens: BTreeMap<FoldedName, Vec<AgentToken>>,
    /// A laptop has this, and nothing else.
    pub(super) excerpt: Option<Excerpt>,
    pub(super) touched: Touched,
    /// The times and places of the entries that name a token, and from when on those may have become late.
    signed: BTreeSet<(u64, u32)>,
    pub(crate) unjudged_ms: Option<u64>,
    /// No server in reach is known to have more. Until then a wall can be here without its lifting, so nothing is judged by it.
    pub(crate) is_whole: bool,
    pub(super) revision: u64,
}

impl Register {
    pub(crate) fn recover(blobs: &BTreeMap<String, Vec<u8>>, owner: Option<&str>) -> Self {
        let mut register = Self::default();
        match owner {
            Some(owner) => register.recover_excerpt(blobs, owner),
            None => stored_lines(blobs).for_each(|line| _ = register.add(line)),
        }
        register.lines.note_recovered(blobs);
        register.unjudged_ms = None;
        register
    }

    pub fn matter(&self, matter: MatterId) -> Option<&Matter> {
        self.matters.get(&matter).filter(|matter| matter.created_ms.is_some())
    }

    /// All that the caller may see.
    pub fn matters_of(&self, who: &Principal) -> BTreeMap<MatterId, Role> {
        let listed = self.as_members(who).filter_map(|name| self.listings.get(name)).flatten();
        let all = self.matters.keys().take_while(|_| who.is_admin());
        let seen = |matter: &MatterId| Some((*matter, self.allows_in(who, *matter, super::Deed::Read).ok()?));
        listed.chain(all).filter_map(seen).collect()
    }

    /// The matters that the caller has been shut out of, of which another server may not have heard.
    pub(crate) fn closed_to(&self, who: &Principal) -> BTreeSet<MatterId> {
        let names = who.folded.iter().copied().chain(who.groups.iter().map(|group| FoldedName::of(group)));
        let denied = names.filter_map(|name| self.denials.get(&name)).flatten();
        denied.filter(|matter| self.role(who, **matter) == Err(super::Denial::ShutOut)).copied().collect()
    }

    /// So many of a matter's latest entries, newest first, with one copy of each.
    pub fn history(&self, matter: &Matter, most: usize) -> Vec<Entry> {
        let (mut places, mut seen) = (matter.history.clone(), BTreeSet::new());
        places.sort_unstable();
        let entries = places.into_iter().rev().map(|(_, place)| self.lines.at(place));
        entries.filter(|entry| seen.insert(entry.id)).take(most).collect()
    }

    pub fn entry(&self, id: EntryId) -> Option<Entry> {
        self.lines.place_of(id).map(|place| self.lines.at(place))
    }

    pub fn users(&self) -> impl Iterator<Item = &User> {
        self.users.values()
    }

    pub fn user(&self, name: &str) -> Option<&User> {
        self.users.get(&FoldedName::of(name))
    }

    /// Those whose names are tied to this subject of the provider's.
    pub fn users_of(&self, subject: &str) -> Vec<&User> {
        let ever = self.subjects.get(subject).into_iter().flatten().map(|name| &self.users[name]);
        ever.filter(|user| user.subjects().contains(subject)).collect()
    }

    /// Whether any matter has ever had this member.
    pub fn has_listed(&self, member: &str) -> bool {
        self.listings.contains_key(&*name_key(member))
    }

    pub fn disabled(&self) -> &BTreeSet<FoldedName> {
        &self.disabled
    }

    pub fn tokens_of(&self, maker: &str) -> &[AgentToken] {
        self.tokens.get(&FoldedName::of(maker)).map_or(&[], Vec::as_slice)
    }

    /// Whether the fact ends access at a date, after which edits are marked as those of a revoked token are.
    pub(super) fn is_ending(&self, fact: &Fact) -> bool {
        match fact {
            Fact::Member { matter, name, role } => {
                role.is_none() || *role < self.matters.get(matter).and_then(|it| it.role_of(&name_key(name)))
            }
            _ => matches!(fact, Fact::Wall { walled: true, .. } | Fact::Disabled { disabled: true, .. }),
        }
    }

    /// Rises with each entry that may be such a one, from when it can be judged by. Its date can have come before it.
    pub(crate) fn narrowings(&self) -> u64 {
        if self.is_whole { self.narrowings } else { 0 }
    }

    /// By the times that they bear.
    pub(super) fn signed_since(&self, from_ms: u64) -> impl Iterator<Item = Entry> {
        self.signed.range((from_ms, 0)..).map(|(_, place)| self.lines.at(*place))
    }

    pub(crate) fn judge_again_from(&mut self, ms: u64) {
        self.unjudged_ms = self.unjudged_ms.into_iter().chain([ms]).min();
    }

    /// Rises with each change.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn len(&self) -> usize {
        self.lines.len()
    }

    pub(crate) fn digest(&self) -> u64 {
        self.excerpt.as_ref().map_or(self.lines.digest, |excerpt| excerpt.digest)
    }

    /// The entries that a new one would replace by this fact. `None` if it comes too late to have any effect.
    pub(super) fn replaced_by(&self, new: EntryId, fact: &Fact) -> Option<Vec<EntryId>> {
        let of = |matter| self.matters.get(matter);
        match fact {
            Fact::Matter { .. } | Fact::Token(_) | Fact::Groups { at_sign_in: false, .. } => Some(Vec::new()),
            Fact::Groups { name, .. } => {
                Values::before(self.groups.get(&FoldedName::of(name)).map(|it| &it.at_sign_in), new)
            }
            Fact::Member { matter, name, .. } => {
                Values::before(of(matter).and_then(|it| it.members.get(&*name_key(name))), new)
            }
            Fact::Wall { matter, author, .. } => {
                Values::before(of(matter).and_then(|it| it.walls.get(&FoldedName::of(author))), new)
            }
            Fact::Tie { name, .. } => Values::before(self.user(name).map(|user| &user.ties), new),
            Fact::Disabled { name, .. } => Values::before(self.user(name).map(|user| &user.disablings), new),
            Fact::Laptop { peer, .. } => Values::before(self.laptops.get(peer), new),
        }
    }

    /// Says whether the line was news.
    pub(crate) fn add(&mut self, line: &str) -> bool {
        let new = if self.excerpt.is_none() { self.lines.add(line) } else { None };
        let Some((place, mut entry)) = new else { return false };
        for (fact, replaces) in std::mem::take(&mut entry.facts) {
            self.apply(&entry, place, fact, replaces);
        }
        self.signed.extend(entry.token.map(|_| (entry.time_ms, place)));
        self.judge_again_from(entry.time_ms);
        self.revision += 1;
        true
    }

    fn apply(&mut self, entry: &Entry, place: u32, fact: Fact, replaces: Vec<EntryId>) {
        let Entry { id, time_ms, .. } = *entry;
        self.touched.is_anyone |= matches!(fact, Fact::Wall { .. } | Fact::Disabled { .. } | Fact::Laptop { .. });
        let is_change = matches!(fact, Fact::Member { role, .. } if role.is_none() || !replaces.is_empty());
        self.narrowings += u64::from(is_change || matches!(fact, Fact::Wall { .. } | Fact::Disabled { .. }));
        match fact {
            Fact::Matter { name, client } => {
                let matter = self.matters.entry(id).or_default();
                // Its members' entries can have come first.
                self.touched.members.extend(matter.members.keys().cloned());
                if matter.created_ms.is_none_or(|first_ms| (time_ms, &name) < (first_ms, &matter.name)) {
                    (matter.name, matter.client) = (name, client);
                    (matter.creator, matter.created_ms) = (entry.author.clone(), Some(time_ms));
                }
            }
            Fact::Member { matter, name, role } => {
                let name = name_key(&name);
                if role.is_none() {
                    self.denials.entry(FoldedName::of(&name)).or_default().insert(matter);
                }
                let Matter { members, history, has_changed_members, .. } = self.matters.entry(matter).or_default();
                *has_changed_members |= is_change;
                history.extend(Some((time_ms, place)).filter(|it| history.last() != Some(it)));
                if !members.contains_key(&*name) {
                    self.listings.entry(name.to_string()).or_default().push(matter);
                }
                members.entry(name.to_string()).or_default().put(id, role, replaces);
                self.touched.members.insert(name.into_owned());
            }
            Fact::Wall { matter, author, walled, .. } => {
                let (name, Matter { walls, history, .. }) =
                    (FoldedName::of(&author), self.matters.entry(matter).or_default());
                history.push((time_ms, place));
                walls.entry(name).or_default().put(id, walled, replaces);
                self.denials.entry(name).or_default().insert(matter);
            }
            Fact::Tie { name, subject } => {
                let folded = FoldedName::of(&name);
                subject.iter().for_each(|it| _ = self.subjects.entry(it.clone()).or_default().insert(folded));
                let user = self.users.entry(folded).or_default();
                user.note_named(name, subject.is_some(), time_ms);
                user.ties.put(id, subject, replaces);
            }
            Fact::Disabled { name, disabled } => {
                let folded = FoldedName::of(&name);
                let user = self.users.entry(folded).or_default();
                user.note_named(name, false, time_ms);
                user.disablings.put(id, disabled, replaces);
                _ = if user.is_disabled() { self.disabled.insert(folded) } else { self.disabled.remove(&folded) };
            }
            Fact::Laptop { peer, groups } => {
                self.groups.entry(FoldedName::of(&entry.author)).or_default().ever.extend(as_groups(&groups));
                self.laptops.entry(peer).or_default().put(id, groups, replaces);
            }
            Fact::Groups { name, groups, at_sign_in } => {
                let known = self.groups.entry(FoldedName::of(&name)).or_default();
                known.ever.extend(as_groups(&groups));
                if at_sign_in {
                    known.note_sign_in(id, &groups, replaces);
                    self.touched.is_anyone = true;
                }
            }
            Fact::Token(token) => self.tokens.entry(FoldedName::of(&entry.author)).or_default().push(token),
        }
    }
}
