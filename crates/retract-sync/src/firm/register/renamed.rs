//! Walls and disablings name an author. If that name is released, they follow its account to the next one.

use super::{Register, User, Values};
use crate::FoldedName;
use crate::firm::{Entry, EntryId, Fact};

/// The time for which what stood against a name was meant for one account.
struct Tenancy {
    released_ms: u64,
    /// By another account.
    taken_ms: u64,
}

impl Register {
    /// What shut an account out under its former names and has yet to be said of this one, each with an ID and its author.
    pub(in crate::firm) fn bars_to_carry(&self, subject: &str, name: &str) -> Vec<(EntryId, String, Fact)> {
        let mut bars = Vec::new();
        for former in self.subjects.get(subject).into_iter().flatten().filter(|it| **it != FoldedName::of(name)) {
            let user = &self.users[former];
            let Some(tenancy) = self.tenancy(user, subject) else { continue };
            let matters = self.denials.get(former).into_iter().flatten();
            let walls = matters.filter_map(|matter| self.matters[matter].walls.get(former));
            bars.extend(walls.chain([&user.disablings]).flat_map(|values| self.bars_in(values, &tenancy)));
        }
        let carry = |Entry { id, author, mut facts, .. }| {
            let fact = match facts.pop()?.0 {
                Fact::Wall { matter, walled, reason, .. } => Fact::Wall { matter, author: name.into(), walled, reason },
                _ => Fact::Disabled { name: name.into(), disabled: true },
            };
            // So it is carried once, and can then be lifted.
            let id = EntryId::for_key(subject, &id.to_string());
            self.lines.place_of(id).is_none().then_some((id, author, fact))
        };
        bars.into_iter().filter_map(carry).collect()
    }

    fn entries_on<V>(&self, values: &Values<V>) -> Vec<Entry> {
        let ids = std::collections::BTreeSet::from_iter(values.ids().chain(values.replaced.iter().copied()));
        ids.into_iter().filter_map(|id| self.entry(id)).collect()
    }

    /// `None` unless the name has been released.
    fn tenancy(&self, user: &User, subject: &str) -> Option<Tenancy> {
        let mut ties = Vec::new();
        for Entry { id, time_ms, facts, .. } in self.entries_on(&user.ties) {
            ties.extend(facts.into_iter().find_map(|(fact, replaces)| match fact {
                Fact::Tie { subject: tied, .. } => Some((id, time_ms, tied.map(|it| it == subject), replaces)),
                _ => None,
            }));
        }
        let is_own = |id: &EntryId| ties.iter().any(|(tie, _, is_own, _)| tie == id && *is_own == Some(true));
        let releases = ties.iter().filter(|(_, _, tied, replaces)| tied.is_none() && replaces.iter().any(is_own));
        let released_ms = releases.map(|(_, time_ms, ..)| *time_ms).max()?;
        let takings = ties.iter().filter(|(_, time_ms, is_own, _)| *is_own == Some(false) && *time_ms >= released_ms);
        Some(Tenancy { released_ms, taken_ms: takings.map(|(_, time_ms, ..)| *time_ms).min().unwrap_or(u64::MAX) })
    }

    /// A lifting after the release is for the name's next bearer.
    fn bars_in(&self, values: &Values<bool>, tenancy: &Tenancy) -> Vec<Entry> {
        let mut entries = self.entries_on(values);
        let own = entries.iter().filter(|it| it.time_ms < tenancy.released_ms);
        let gone = Vec::from_iter(own.flat_map(|it| &it.facts).flat_map(|(_, replaces)| replaces).copied());
        entries.retain(|it| {
            it.time_ms <= tenancy.taken_ms
                && !gone.contains(&it.id)
                && it.facts.last().is_some_and(|(fact, _)| self.is_ending(fact))
        });
        entries
    }
}
