//! A queue in which owners take turns, so that one with a thousand entries gets no more turns than one with a single entry.

use std::collections::{BTreeMap, VecDeque};

use crate::Owner;

pub(crate) struct Rota<T> {
    /// The keys of `entries`, whose turn is next first.
    order: VecDeque<Owner>,
    entries: BTreeMap<Owner, VecDeque<T>>,
}

impl<T> Default for Rota<T> {
    fn default() -> Self {
        Self { order: VecDeque::new(), entries: BTreeMap::new() }
    }
}

impl<T> Rota<T> {
    pub fn count_of(&self, owner: Owner) -> usize {
        self.entries.get(&owner).map_or(0, VecDeque::len)
    }

    pub fn push(&mut self, owner: Owner, entry: T) {
        self.order.extend((!self.entries.contains_key(&owner)).then_some(owner));
        self.entries.entry(owner).or_default().push_back(entry);
    }

    /// The first entry of the next owner whose first `may_go`. Those who are passed over keep their places.
    pub fn pop_if(&mut self, may_go: impl Fn(Owner, &T) -> bool) -> Option<T> {
        loop {
            let at =
                self.order.iter().position(|it| self.entries[it].front().is_none_or(|first| may_go(*it, first)))?;
            let owner = self.order.remove(at)?;
            let mut entries = self.entries.remove(&owner)?;
            let entry = entries.pop_front();
            if !entries.is_empty() {
                self.order.push_back(owner);
                self.entries.insert(owner, entries);
            }
            if entry.is_some() {
                return entry;
            }
        }
    }

    /// An owner with none left stays until their turn, so that this needs no search of the order.
    pub fn retain_of(&mut self, owner: Owner, stays: impl Fn(&T) -> bool) {
        self.entries.entry(owner).and_modify(|entries| entries.retain(stays));
    }

    pub fn take_all(&mut self, is_due: impl Fn(&T) -> bool) -> Vec<T> {
        let mut taken = Vec::new();
        self.entries.retain(|_, entries| {
            for _ in 0..entries.len() {
                match entries.pop_front() {
                    Some(entry) if is_due(&entry) => taken.push(entry),
                    entry => entries.extend(entry),
                }
            }
            !entries.is_empty()
        });
        self.order.retain(|owner| self.entries.contains_key(owner));
        taken
    }
}
