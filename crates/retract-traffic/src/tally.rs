//! The count over many stories.

use std::collections::BTreeMap;
use std::fmt;

use clap::ValueEnum;

use crate::generate::generate;
use crate::trial::retrial;
use crate::{Failure, FaultKind, Ingredient, Vocabulary};

/// What stories held, in the first of their three ways of typing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub edits: usize,
    pub reverts: usize,
    /// The reverts of text that someone else had since edited in or against.
    pub tangled: usize,
    pub undos: usize,
    /// Words that stayed, stayed away or were stranded as the rules allow. Each text counts them anew, as it does these two.
    pub exceptions: usize,
    /// Words that a race formed, and that were marked `merged`.
    pub merged: usize,
    /// Words that a race formed, on an engine without such marks.
    pub need_a_mark: usize,
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.edits += other.edits;
        self.reverts += other.reverts;
        self.tangled += other.tangled;
        self.undos += other.undos;
        self.exceptions += other.exceptions;
        self.merged += other.merged;
        self.need_a_mark += other.need_a_mark;
    }
}

/// Generates the story of one seed, and judges it.
pub fn try_seed(vocabulary: &Vocabulary, ingredients: &[Ingredient], seed: u64) -> (Counts, Option<Failure>) {
    let (story, player) = generate(vocabulary, ingredients, seed);
    (player.counts, retrial(&story, &player))
}

#[derive(Debug, Default)]
pub struct Tally {
    pub stories: usize,
    pub counts: Counts,
    /// The seeds whose first fault was of each kind.
    pub faults: BTreeMap<FaultKind, Vec<u64>>,
}

impl Tally {
    pub fn of(vocabulary: &Vocabulary, ingredients: &[Ingredient], seeds: impl Iterator<Item = u64>) -> Self {
        let mut tally = Self::default();
        for seed in seeds {
            let (counts, failure) = try_seed(vocabulary, ingredients, seed);
            tally.stories += 1;
            tally.counts += counts;
            failure.into_iter().for_each(|failure| tally.faults.entry(failure.fault.kind).or_default().push(seed));
        }
        tally
    }

    /// Adds a tally of other seeds.
    pub fn merge(mut self, other: Self) -> Self {
        self.stories += other.stories;
        self.counts += other.counts;
        for (kind, seeds) in other.faults {
            let all = self.faults.entry(kind).or_default();
            all.extend(seeds);
            all.sort_unstable();
        }
        self
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { edits, reverts, tangled, undos, exceptions, merged, need_a_mark } = self.counts;
        writeln!(f, "{} stories, {edits} edits, {reverts} reverts ({tangled} tangled), {undos} undos", self.stories)?;
        writeln!(
            f,
            "Words: {exceptions} lawful exceptions, {merged} marked merged, {need_a_mark} that need that mark"
        )?;
        writeln!(f, "{:<18}{:>8}  first seeds", "first fault", "stories")?;
        for kind in FaultKind::value_variants() {
            let seeds = self.faults.get(kind).map_or(&[][..], Vec::as_slice);
            let name = kind.to_possible_value().expect("no kind is hidden");
            writeln!(f, "{:<18}{:>8}  {:?}", name.get_name(), seeds.len(), &seeds[..seeds.len().min(5)])?;
        }
        Ok(())
    }
}
