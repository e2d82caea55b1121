//! Who may open a document, as a function of the changes to that which a replica holds.
//!
//! The `access` attribute is where a document starts. Every later change is an attribute of its own, named by its hash,
//! so none overwrites another. It lists the changes that its author had seen. The rules use only that order:
//!
//! - A removal stands until the name is added by someone who had seen it.
//! - Restricting an open document removes every name that it does not list.
//! - Opening a document works only if it has seen every removal and restriction.
//! - An addition or an opening counts for nothing if its author was being removed at the same time, or owed their own
//!   access to one that counts for nothing.
//! - Whoever had seen one copy of a request that several peers took has seen them all.

mod lists;
mod order;
mod rights;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, ChangeId, Document, Key, Signature, Version, Written};
use serde::{Deserialize, Serialize};

use self::lists::Lists;
use self::order::Order;
use crate::attribute;

/// The first 128 bits of the hash of a change's stored form.
type EntryId = u128;

/// Starts every stored change.
const FORMAT: &str = "1";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccessAction {
    /// From open to only those `added`.
    Restrict,
    /// Adds to and removes from the list of a restricted document.
    Amend,
    Open,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessChange {
    pub author: String,
    /// An admin's rights do not come from the list.
    pub by_admin: bool,
    /// By its peer's clock. It is shown, and decides nothing.
    pub time_ms: u64,
    pub action: AccessAction,
    pub added: Vec<String>,
    pub removed: Vec<String>,
    /// The latest changes that its author had seen, in hex.
    after: Vec<String>,
    nonce: u64,
}

/// One replica's view. Making it costs in proportion to the document's changes of access.
pub struct Access {
    /// The starting point, and then the changes, each after all that it had seen.
    changes: Vec<AccessChange>,
    ids: Vec<EntryId>,
    order: Order,
    /// Those that only repeat another copy of their request, or the list before them.
    spare: BTreeSet<EntryId>,
}

fn id_of(stored: &str) -> EntryId {
    u128::from_be_bytes(*blake3::hash(stored.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn attribute_name(id: EntryId) -> String {
    format!("{}{id:032x}", attribute::ACCESS_CHANGE)
}

impl AccessChange {
    /// `None` unless the attribute is a change of access under its right name.
    pub(crate) fn read(name: &str, stored: &str) -> Option<Self> {
        let json = stored.strip_prefix(FORMAT).filter(|_| name == attribute_name(id_of(stored)))?;
        serde_json::from_str(json).ok()
    }

    pub(crate) fn narrows(&self) -> bool {
        self.action == AccessAction::Restrict || !self.removed.is_empty()
    }

    /// `None` stands for a document that is open to all.
    fn between(now: Option<&[String]>, wanted: Option<&[String]>, signature: &Signature, after: Vec<String>) -> Self {
        let lacking = |from: &[String], other: &[String]| -> Vec<String> {
            let other: BTreeSet<&String> = other.iter().collect();
            from.iter().filter(|name| !other.contains(name)).cloned().collect()
        };
        let (action, added, removed) = match (now, wanted) {
            (_, None) => (AccessAction::Open, Vec::new(), Vec::new()),
            (None, Some(wanted)) => (AccessAction::Restrict, wanted.to_vec(), Vec::new()),
            (Some(now), Some(wanted)) => (AccessAction::Amend, lacking(wanted, now), lacking(now, wanted)),
        };
        let Signature { author, kind, time_ms, nonce, .. } = signature.clone();
        Self { author, by_admin: kind == AuthorKind::Admin, time_ms, action, added, removed, after, nonce }
    }
}

/// Puts each change that had seen one copy of a request after the others too. Gives the copies that need no listing.
fn join_copies(document: &Document, all: &[(EntryId, AccessChange)], parents: &mut [Vec<usize>]) -> BTreeSet<EntryId> {
    let copies_of = |(id, _): &(EntryId, _)| {
        let writer = document.attribute_writer(&attribute_name(*id))?;
        let copies = document.copies_of(writer);
        Some((*copies.iter().find(|copy| copy.run == writer)?, copies))
    };
    let written: Vec<(usize, (ChangeId, Vec<ChangeId>))> =
        all.iter().enumerate().filter_map(|(at, entry)| Some((at, copies_of(entry)?))).collect();
    let mut spare = BTreeSet::new();
    for (copy, (own, copies)) in written.iter().filter(|(_, (_, copies))| copies.len() > 1) {
        let others = || copies.iter().filter(|other| *other != own);
        let saw_one =
            |later: &ChangeId| others().any(|&it| document.includes(&(*later).into(), &it.into()) == Ok(true));
        for (later, _) in written.iter().filter(|(_, (later, _))| !copies.contains(later) && saw_one(later)) {
            if !order::leads_to(parents, *copy, *later) {
                parents[*later].push(*copy);
            }
        }
        let is_entry = |copy: &&ChangeId| written.iter().any(|(_, (written, _))| written == *copy);
        spare.extend((copies.iter().rfind(is_entry) != Some(own)).then_some(all[*copy].0));
    }
    spare
}

impl Access {
    pub fn of(document: &Document) -> Self {
        let lists = Lists::of(document);
        let (mut all, mut spare) = (Vec::new(), BTreeSet::new());
        for (id, change, has_effect) in lists.changes() {
            spare.extend((!has_effect).then_some(id));
            all.push((id, change));
        }
        let stored = document.attributes(attribute::ACCESS_CHANGE);
        all.extend(stored.filter_map(|(name, value)| Some((id_of(value), AccessChange::read(name, value)?))));
        let index: BTreeMap<EntryId, usize> = all.iter().enumerate().map(|(at, (id, _))| (*id, at)).collect();
        let find = |change: EntryId, hex: &String| {
            let parent = u128::from_str_radix(hex, 16).ok()?;
            let known = index.get(&parent).copied();
            known.filter(|at| *at > 0).or_else(|| lists.seen_by(change, parent)).or(known)
        };
        let mut parents: Vec<Vec<usize>> =
            all.iter().map(|(id, it)| it.after.iter().filter_map(|hex| find(*id, hex)).collect()).collect();
        if document.has_copies() {
            spare.extend(join_copies(document, &all, &mut parents));
        }
        let (sorted, order) = Order::of(&parents, |at| all[at].1.time_ms);
        let mut all: Vec<_> = all.into_iter().map(Some).collect();
        let (ids, changes) = sorted.into_iter().filter_map(|at| all[at].take()).unzip();
        Self { changes, ids, order, spare }
    }

    /// The authors that the document is restricted to, in order. `None` if it is open to all.
    pub fn authors(&self) -> Option<Vec<String>> {
        let (order, void) = (&self.order, rights::void_grants(&self.changes, &self.order));
        let mut removals: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
        let (mut narrowings, mut restrictions, mut openings) = (Vec::new(), Vec::new(), Vec::new());
        for (at, change) in self.changes.iter().enumerate() {
            change.removed.iter().for_each(|name| removals.entry(name).or_default().push(at));
            match (change.action, void[at]) {
                (AccessAction::Open, false) => order.keep_latest(&mut openings, at),
                (AccessAction::Restrict, false) => order.keep_latest(&mut restrictions, at),
                // Its list lets nobody in, so it does not take the place of earlier ones.
                (AccessAction::Restrict, true) => restrictions.push(at),
                (AccessAction::Open, true) | (AccessAction::Amend, _) => {}
            }
            if change.narrows() {
                order.keep_latest(&mut narrowings, at);
            }
        }
        let is_seen = |earlier: &usize, by: &[usize]| by.iter().any(|&later| order.saw(later, *earlier));
        if narrowings.iter().all(|narrowing| is_seen(narrowing, &openings)) {
            return None;
        }
        let mut additions: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
        for (at, change) in self.changes.iter().enumerate().filter(|(at, _)| !void[*at]) {
            change.added.iter().for_each(|name| order.keep_latest(additions.entry(name).or_default(), at));
        }
        let listed = |&at: &usize| (at, self.changes[at].added.iter().map(String::as_str).collect());
        let restrictions: Vec<(usize, BTreeSet<&str>)> = restrictions.iter().map(listed).collect();
        additions.retain(|name, adds| {
            let unlisted = restrictions.iter().filter(|(_, listed)| !listed.contains(name)).map(|(at, _)| at);
            removals.get(name).into_iter().flatten().chain(unlisted).all(|denial| is_seen(denial, adds))
        });
        Some(additions.into_keys().map(str::to_owned).collect())
    }

    /// For an author who is shut out: the document's changes because of which they are.
    pub fn removals_of(&self, document: &Document, author: &String) -> Vec<ChangeId> {
        let (all, void) = (|| 0..self.changes.len(), rights::void_grants(&self.changes, &self.order));
        let grants: Vec<usize> = all().filter(|&at| !void[at] && self.changes[at].admits(author)).collect();
        let stands = |&at: &usize| !grants.iter().any(|&grant| self.order.saw(grant, at));
        let mut removals: Vec<usize> = all().filter(|&at| self.changes[at].shuts_out(author)).filter(stands).collect();
        if removals.is_empty() {
            // They came in by an opening, which someone else's removal has undone.
            removals.extend(all().filter(|&at| self.changes[at].narrows()).filter(stands));
        }
        // One that came after another had seen at least as much.
        let is_first = |&at: &usize| !removals.iter().any(|&other| other != at && self.order.saw(at, other));
        removals.iter().copied().filter(is_first).filter_map(|at| self.write_of(document, at)).collect()
    }

    /// The document's latest changes that let an author in again. Nobody had access before the list that it began with.
    pub fn readmissions_of(&self, document: &Document, author: &String) -> Vec<ChangeId> {
        let (mut removals, mut grants) = (Vec::new(), Vec::new());
        for (at, change) in self.changes.iter().enumerate().filter(|(_, change)| !change.after.is_empty()) {
            if change.shuts_out(author) {
                removals.push(at);
            } else if change.admits(author) && removals.iter().any(|&removal| self.order.saw(at, removal)) {
                self.order.keep_latest(&mut grants, at);
            }
        }
        grants.into_iter().filter_map(|at| self.write_of(document, at)).collect()
    }

    /// The document's latest changes that shut anyone out.
    pub(crate) fn last_narrowings(&self, document: &Document) -> Version {
        let mut last = Vec::new();
        (0..self.changes.len())
            .filter(|&at| self.changes[at].narrows())
            .for_each(|at| self.order.keep_latest(&mut last, at));
        last.into_iter().filter_map(|at| Some(self.write_of(document, at)?.head())).collect()
    }

    /// Others' additions and removals since the author was let in, that none of the author's own changes had seen.
    pub fn amendments_new_to(&self, author: &str) -> Vec<&AccessChange> {
        let recorded = (0..self.changes.len()).filter(|&at| !self.changes[at].after.is_empty());
        let is_own = |change: &AccessChange| change.author == author || change.added.iter().any(|name| name == author);
        let (own, others): (Vec<_>, Vec<_>) = recorded.partition(|&at| is_own(&self.changes[at]));
        let mut last = Vec::new();
        own.into_iter().for_each(|at| self.order.keep_latest(&mut last, at));
        let unseen = others.into_iter().filter(|&at| !last.iter().any(|&own| self.order.saw(own, at)));
        unseen.map(|at| &self.changes[at]).filter(|change| change.action == AccessAction::Amend).collect()
    }

    fn write_of(&self, document: &Document, at: usize) -> Option<ChangeId> {
        match document.attribute_writer(&attribute_name(self.ids[at])) {
            Some(writer) => document.copies_of(writer).into_iter().find(|copy| copy.run == writer),
            None => Lists::of(document).write_of(self.ids[at]),
        }
    }

    /// Everyone who has ever been on the list.
    pub fn ever_listed(&self) -> BTreeSet<&String> {
        self.changes.iter().flat_map(|change| &change.added).collect()
    }

    /// The list before the first recorded change. `None` if the document was open.
    pub fn initial(&self) -> Option<&[String]> {
        let start = self.changes.iter().find(|change| change.after.is_empty())?;
        (start.action == AccessAction::Restrict).then_some(&start.added)
    }

    /// The recorded changes with their names, oldest first. Replicas that hold the same ones agree on the order.
    pub fn history(&self) -> impl DoubleEndedIterator<Item = (String, &AccessChange)> {
        let all = self.ids.iter().zip(&self.changes);
        let recorded = all.filter(|(id, change)| !change.after.is_empty() && !self.spare.contains(id));
        recorded.map(|(id, change)| (format!("{id:032x}"), change))
    }

    /// Differs after every change, also after one that leads back to an earlier list.
    pub fn revision(&self) -> String {
        format!("{:032x}", id_of(&self.heads().concat()))
    }

    fn heads(&self) -> Vec<String> {
        let mut heads = Vec::new();
        (0..self.ids.len()).for_each(|at| self.order.keep_latest(&mut heads, at));
        heads.into_iter().map(|at| format!("{:032x}", self.ids[at])).collect()
    }

    /// What leads from this view to `wanted`, if they differ.
    pub fn change_to(&self, wanted: Option<&[String]>, signature: &Signature) -> Option<AccessChange> {
        let now = self.authors();
        let change = AccessChange::between(now.as_deref(), wanted, signature, self.heads());
        let changes_nothing = match change.action {
            AccessAction::Open => now.is_none(),
            AccessAction::Amend => change.added.is_empty() && change.removed.is_empty(),
            AccessAction::Restrict => false,
        };
        (!changes_nothing).then_some(change)
    }

    /// Writes a change that [`Access::change_to`] gave for this document. With none, only the key is stored.
    pub fn write(
        document: &mut Document,
        change: Option<&AccessChange>,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, retract_text::Error> {
        let Some(change) = change else { return document.set_attributes(&[], signature, key) };
        let stored = format!("{FORMAT}{}", serde_json::to_string(change).expect("a change is plain data"));
        document.set_attributes(&[(&attribute_name(id_of(&stored)), &stored)], signature, key)
    }
}
