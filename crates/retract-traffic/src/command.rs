//! The command line of the judge, for any engine.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Parser};
use rayon::prelude::*;

use crate::digest;
use crate::{FaultKind, Ingredient, NewEngine, Story, Tally, Vocabulary, failures, tell, try_seed};

/// With `--reverts`, stories are counted in batches, so that a total does not depend on the number of threads.
const BATCH: u64 = 240;
/// How many failures of a kind are shrunk for each that is shown.
const SHRUNK_PER_CASE: usize = 2;

/// Judges the reverts of an engine.
#[derive(Parser)]
pub enum Command {
    /// Judges the reverts in generated drafting. Fails unless every count of faults is zero.
    Count(Count),
    /// Plays and judges a story as `count --cases` prints it.
    Play { story: PathBuf },
}

#[derive(Args)]
pub struct Count {
    /// Contracts in Markdown or plain text, whose words replace the built-in ones.
    contracts: Vec<PathBuf>,
    /// Goes on until this many tangled reverts have been judged.
    #[arg(long, default_value_t = 10_000)]
    reverts: usize,
    /// Plays this many stories instead.
    #[arg(long, conflicts_with = "reverts")]
    stories: Option<u64>,
    /// The first story's seed. The others count up from it.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Plays the stories of just these seeds.
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["reverts", "stories", "seed"])]
    seeds: Vec<u64>,
    /// Only these ingredients, or with no value none of them. The default is all.
    #[arg(long, num_args = 0.., value_delimiter = ',')]
    with: Option<Vec<Ingredient>>,
    /// Gives each story a past: a dozen runs in its first line, of which most stand taken back.
    #[arg(long)]
    aged: bool,
    /// Prints this many failures of each kind, shrunk, the shortest first.
    #[arg(long, default_value_t = 0)]
    cases: usize,
    /// Prints cases of these kinds only.
    #[arg(long, value_delimiter = ',')]
    kind: Vec<FaultKind>,
    /// Prints every failing seed with its kind, to compare two engines seed by seed.
    #[arg(long)]
    list: bool,
    /// Prints a digest of all changes and reports, to show that a faster engine does just the same.
    #[arg(long)]
    digest: bool,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
}

/// The whole of a program that judges an engine.
pub fn run(engine: NewEngine) -> Result<ExitCode> {
    Command::parse().run(engine)
}

impl Command {
    pub fn run(self, engine: NewEngine) -> Result<ExitCode> {
        let passed = match self {
            Self::Count(options) => count(engine, &options)?,
            Self::Play { story } => {
                let story: Story = read(&story)?.parse()?;
                let all = failures(engine, &story);
                all.iter().for_each(|failure| print!("{failure}"));
                if all.is_empty() {
                    print!("{}", tell(engine, &story));
                }
                all.is_empty()
            }
        };
        Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn count(engine: NewEngine, options: &Count) -> Result<bool> {
    let contracts = options.contracts.iter().map(|path| read(path)).collect::<Result<Vec<_>>>()?;
    let vocabulary = &match &contracts[..] {
        [] => Vocabulary::built_in(),
        all => Vocabulary::of(&all.join("\n")).context("these files have too few different words")?,
    };
    let mut ingredients = options.with.clone().unwrap_or_else(|| Ingredient::all().to_vec());
    ingredients.extend(options.aged.then_some(Ingredient::Aged));
    let ingredients = &ingredients;
    // A panic is a fault like any other, and `play` shows where it was.
    std::panic::set_hook(Box::new(|_| {}));

    rayon::ThreadPoolBuilder::new().num_threads(options.threads.into()).build_global()?;

    options.digest.then(digest::start);
    let mut tally = Tally::of(engine, vocabulary, ingredients, options.seeds.iter().copied());
    let wants_more = |tally: &Tally| {
        options.stories.map_or(tally.counts.tangled < options.reverts, |stories| (tally.stories as u64) < stories)
    };
    while options.seeds.is_empty() && wants_more(&tally) {
        let done = tally.stories as u64;
        let seeds = (done..options.stories.unwrap_or(done + BATCH)).map(|story| options.seed.wrapping_add(story));
        tally = tally.merge(Tally::of(engine, vocabulary, ingredients, seeds));
    }
    let shown = tally.faults.iter().filter(|(kind, _)| options.kind.is_empty() || options.kind.contains(kind));
    let shortest = |(&kind, seeds): (_, &Vec<u64>)| {
        let shrink = |&seed: &u64| {
            let failure =
                try_seed(engine, vocabulary, ingredients, seed).1.into_iter().find(|it| it.fault.kind == kind);
            Some(format!("# seed {seed}\n{}", failure?.shrunk(engine)))
        };
        let mut cases: Vec<_> = seeds.par_iter().take(options.cases * SHRUNK_PER_CASE).filter_map(shrink).collect();
        cases.sort_by_key(String::len);
        cases.truncate(options.cases);
        cases
    };
    let cases: Vec<_> = shown.collect::<Vec<_>>().into_par_iter().flat_map(shortest).collect();
    cases.iter().for_each(|case| println!("{case}"));
    for (kind, seeds) in tally.faults.iter().filter(|_| options.list) {
        seeds.iter().for_each(|seed| println!("seed {seed} {kind:?}"));
    }
    print!("{tally}");
    digest::so_far().into_iter().for_each(|digest| println!("Digest: {digest:016x}"));
    Ok(tally.faults.is_empty())
}
