//! The count over many stories.

use std::collections::BTreeMap;
use std::fmt;

use clap::ValueEnum;

use crate::{Corpus, FaultKind, generate};

#[derive(Debug, Default)]
pub struct Tally {
    pub reverts: usize,
    pub lawyer_keys: usize,
    /// Reverts whose report, or whose undo's, had entries. They show that the stories are tangled.
    pub reported: usize,
    /// For each kind of fault, the seeds that had it and in how many words.
    pub faults: BTreeMap<FaultKind, BTreeMap<u64, usize>>,
}

impl Tally {
    pub fn of(corpus: &Corpus, seeds: impl Iterator<Item = u64>) -> Self {
        let mut tally = Self::default();
        for seed in seeds {
            let (_, player) = generate(corpus, seed);
            tally.reverts += 1;
            tally.lawyer_keys += player.lawyer_keys;
            tally.reported += usize::from(player.reported);
            for fault in player.faults {
                *tally.faults.entry(fault.kind).or_default().entry(seed).or_default() += 1;
            }
        }
        tally
    }

    /// Adds a tally of other seeds.
    pub fn merge(mut self, other: Self) -> Self {
        self.reverts += other.reverts;
        self.lawyer_keys += other.lawyer_keys;
        self.reported += other.reported;
        other.faults.into_iter().for_each(|(kind, seeds)| self.faults.entry(kind).or_default().extend(seeds));
        self
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} reverts, {} lawyers' keys, {} with a report", self.reverts, self.lawyer_keys, self.reported)?;
        writeln!(f, "{:<20}{:>10}{:>12}  first seeds", "per 10,000 reverts", "words", "in reverts")?;
        let rate = |count: usize| count as f64 * 10_000.0 / self.reverts.max(1) as f64;
        for kind in FaultKind::value_variants() {
            let seeds = self.faults.get(kind).cloned().unwrap_or_default();
            let (words, first) = (rate(seeds.values().sum()), seeds.keys().take(5).collect::<Vec<_>>());
            writeln!(f, "{:<20}{words:>10.1}{:>12.1}  {first:?}", format!("{kind:?}"), rate(seeds.len()))?;
        }
        Ok(())
    }
}
