//! When a whole copy had how many operations. That is a server's only evidence that an edit came before a revocation.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::clocks::Clocks;

/// Besides those that are pinned.
const MOST_ENTRIES: usize = 16;
/// Each of these pins three entries. The copy itself judges what comes after them.
const MOST_BROUGHT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// Zero if `ms` is the cluster's time. Otherwise it is by the steady clock of this process, which did not know that.
    process: u32,
    ms: u64,
    operations: u32,
    /// It is the answer for a revocation, and so is never dropped.
    is_pinned: bool,
}

/// Ever further apart, the longer ago. The first is the copy as it came. An entry that stands twice tells of operations that
/// servers brought to a restored copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Growth(Vec<Entry>);

#[derive(Serialize, Deserialize)]
enum Stored {
    Never,
    /// Had no count.
    Last(u64),
    /// By wall clocks. The release that wrote these has judged what they count, so only the last is read.
    Times(Vec<(u32, u64, u32)>),
    Entries(Vec<Entry>),
}

impl From<Stored> for Growth {
    fn from(stored: Stored) -> Self {
        let entry = |&(_, ms, operations): &(u32, u64, u32)| Entry { process: 0, ms, operations, is_pinned: false };
        Self(match stored {
            Stored::Never | Stored::Last(_) => Vec::new(),
            Stored::Times(times) => Vec::from_iter(times.last().map(entry)),
            Stored::Entries(entries) => entries,
        })
    }
}

impl From<Growth> for Stored {
    fn from(growth: Growth) -> Self {
        Self::Entries(growth.0)
    }
}

impl Growth {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes that the copy had so many operations by a reading of the steady clock. Makes room by dropping the entry whose
    /// neighbours are closest for its age.
    pub fn note(&mut self, clocks: &Clocks, steady_ms: u64, operations: u64) {
        let (entries, Ok(operations)) = (&mut self.0, u32::try_from(operations)) else { return };
        if entries.last().is_some_and(|last| last.operations == operations) {
            return;
        }
        let (process, ms) = clocks.time_at(steady_ms).map_or((clocks.process, steady_ms), |ms| (0, ms));
        if entries.iter().filter(|entry| !entry.is_pinned).count() >= MOST_ENTRIES {
            let worth = |&at: &usize| {
                let [before, own, after] = [entries[at - 1], entries[at], entries[at + 1]];
                let stood_ms = if before.process == after.process { after.ms.abs_diff(before.ms) } else { u64::MAX };
                (u128::from(stood_ms) << 20)
                    / (u128::from(if own.process == process { ms.abs_diff(own.ms) } else { 0 }) + 1)
            };
            let least = (1..entries.len() - 1).filter(|&at| !entries[at].is_pinned).min_by_key(worth);
            _ = least.map(|at| entries.remove(at));
        }
        entries.reserve_exact(1);
        entries.push(Entry { process, ms, operations, is_pinned: false });
    }

    /// As `note`, for what servers have brought since the last entry.
    pub fn note_brought(&mut self, clocks: &Clocks, steady_ms: u64, operations: u64) {
        let last = self.0.last().map(|entry| entry.operations.into());
        if last.is_some() && self.brought().last().map(|it| it.end) == last {
            self.0.truncate(self.0.len() - 2);
        }
        self.note(clocks, steady_ms, operations);
        if self.brought().count() < MOST_BROUGHT {
            self.0.iter_mut().rev().take(2).for_each(|entry| entry.is_pinned = true);
            self.0.extend(self.0.last().copied());
        }
    }

    pub fn brought(&self) -> impl Iterator<Item = Range<u64>> {
        let doubled = self.0.windows(3).filter(|it| it[1].operations == it[2].operations);
        doubled.map(|it| it[0].operations.into()..it[1].operations.into()).filter(|it| !it.is_empty())
    }

    pub fn forget_after(&mut self, operations: u64) {
        self.0.retain(|entry| u64::from(entry.operations) <= operations);
    }

    pub fn has_undated(&self) -> bool {
        self.0.iter().any(|entry| entry.process != 0)
    }

    /// What an earlier process noted without knowing the time was here when this one started.
    pub fn date(&mut self, clocks: &Clocks) {
        for entry in self.0.iter_mut().filter(|entry| entry.process != 0) {
            let steady_ms = if entry.process == clocks.process { entry.ms } else { clocks.started.steady_ms };
            (entry.process, entry.ms) = clocks.time_at(steady_ms).map_or((entry.process, entry.ms), |ms| (0, ms));
        }
    }

    /// No entry is later. One that has no date yet may be as late as any.
    pub fn latest_ms(&self) -> u64 {
        self.0.iter().map(|entry| if entry.process == 0 { entry.ms } else { u64::MAX }).max().unwrap_or(0)
    }

    /// The last time of the cluster's that it has.
    pub fn last_ms(&self) -> Option<u64> {
        self.0.iter().rfind(|entry| entry.process == 0).map(|entry| entry.ms)
    }

    /// For a revocation that is heard of only now. If the copy has come since that was made, those it came from may have dropped
    /// theirs without hearing, so it vouches for nothing. Says whether that is so.
    pub fn disown_from(&mut self, at_ms: u64) -> bool {
        let came_later = self.0.first().is_none_or(|first| first.process != 0 || first.ms > at_ms);
        if came_later {
            self.0.insert(0, Entry { process: 0, ms: at_ms, operations: 0, is_pinned: true });
        }
        came_later
    }

    /// Counts all that the copy had at `until_ms` as held at `at_ms`. Says whether that is more.
    pub fn backdate(&mut self, at_ms: u64, until_ms: u64) -> bool {
        let mut is_more = false;
        for entry in self.0.iter_mut().filter(|it| it.process == 0 && it.ms > at_ms && it.ms <= until_ms) {
            (entry.ms, is_more) = (at_ms, true);
        }
        is_more
    }

    /// How many operations the copy came with.
    pub fn at_first(&self) -> u64 {
        self.0.iter().map(|entry| entry.operations.into()).find(|operations| *operations > 0).unwrap_or(0)
    }

    /// How many it surely had at `until_ms`, if it was here by then. That is from now on the answer for `at_ms`.
    pub fn pin(&mut self, at_ms: u64, until_ms: u64) -> Option<u64> {
        let entry = self.0.iter_mut().rfind(|entry| entry.process == 0 && entry.ms <= until_ms)?;
        (entry.ms, entry.is_pinned) = (entry.ms.min(at_ms), true);
        Some(entry.operations.into())
    }
}
