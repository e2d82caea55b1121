//! Stories of whole paragraphs: sections of numbered clauses with repeated words, which agents and lawyers add, delete,
//! join and move in every way that gives the same text. They have a judge of their own, which reads lines and headings.

mod record;
mod story;
mod ways;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use clap::Args;
use rayon::prelude::*;

pub use self::record::Flaw;
use self::story::Story;
use crate::NewEngine;

/// Which stories are played.
#[derive(Args)]
pub struct Stories {
    #[arg(long, default_value_t = 3_000)]
    pub stories: u64,
    /// The first story's seed. The others count up from it.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The texts are those of Word documents: no typed numbers, and one line end after each paragraph.
    #[arg(long)]
    pub word: bool,
    /// The last line has fewer line ends than the others, and the work begins near it.
    #[arg(long, conflicts_with = "word")]
    pub short_end: bool,
}

impl Stories {
    /// The seed and the telling of each story that has a flaw, by its first.
    pub fn flaws(&self, engine: NewEngine) -> BTreeMap<Flaw, Vec<(u64, String)>> {
        let play = |story: u64| {
            let seed = self.seed.wrapping_add(story);
            let mut story = Story::new(engine, seed, self);
            let verdict = catch_unwind(AssertUnwindSafe(|| story.play()));
            let (flaw, detail) = verdict.unwrap_or_else(|_| Err((Flaw::Crashed, "a panic".into()))).err()?;
            Some((flaw, (seed, format!("# seed {seed}\n{}   ! {flaw:?} {detail}\n", story.told))))
        };
        let mut flaws = BTreeMap::<_, Vec<_>>::new();
        for (flaw, case) in (0..self.stories).into_par_iter().filter_map(play).collect::<Vec<_>>() {
            flaws.entry(flaw).or_default().push(case);
        }
        flaws
    }

    /// Prints the count of each kind of flaw, after its shortest `cases`. Says whether there is none but marked guesses.
    pub fn report(&self, engine: NewEngine, cases: usize) -> bool {
        let mut flaws = self.flaws(engine);
        for all in flaws.values_mut() {
            all.sort_by_key(|(_, told)| told.lines().count());
            all.iter().take(cases).for_each(|(_, told)| println!("{told}"));
        }
        println!("{} stories", self.stories);
        flaws.iter().for_each(|(flaw, all)| println!("{:<12}{:>8}", format!("{flaw:?}"), all.len()));
        flaws.keys().all(|&flaw| flaw == Flaw::Guessed)
    }
}
