//! The main job's runs on the engine alone, one after another in one clause, which fills with hidden text.
//!
//! The agent writes on one replica. Its lawyer and a typist in another clause write on a second, a few edits behind.
//! A change that is meant only to be faster must leave the digest as it is.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use retract_text::{AuthorKind, Change, Document, RunId, Selection, Signature, Splice, Step, Unit, Written};
use rustix::time::{ClockId, clock_gettime};

use super::corpus::{CLAUSES_PER_PART, clauses, contract, first_difference, offsets};
use super::plan::{Edit, Plan};
use super::prose::Prose;
use super::script::Pen;

/// The replicas exchange their changes after so many of the agent's edits.
const LAG: usize = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct EngineOptions {
    /// Contracts in Markdown or plain text.
    #[arg(required = true)]
    pub contracts: Vec<PathBuf>,
    /// How many documents, each from its own seed.
    #[arg(long, default_value_t = 4)]
    pub documents: u64,
    /// The first one's seed.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Runs in each document's clause.
    #[arg(long, default_value_t = 6)]
    pub runs: u64,
    /// Edits in each run.
    #[arg(long, default_value_t = 2_000)]
    pub run_edits: usize,
}

/// What each step took of its thread's time, and a digest of all results.
#[derive(Default)]
struct Record {
    times: BTreeMap<&'static str, Vec<Duration>>,
    digest: DefaultHasher,
    faults: Vec<String>,
}

impl Record {
    fn time<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
        let (before, result) = (spent(), work());
        self.times.entry(step).or_default().push(spent() - before);
        result
    }

    fn note<T: Debug>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let result = self.time(step, work);
        format!("{result:?}").hash(&mut self.digest);
        result
    }
}

/// One document on two replicas.
struct Pair<'a> {
    replicas: [Document; 2],
    /// What each has written that the other lacks.
    unsent: [Vec<Change>; 2],
    prose: &'a Arc<Prose>,
    typist: Pen,
    /// Where the typist's clause starts, how far behind its end the agent's does, and what follows that.
    gaps: [usize; 3],
    rng: Rng,
    record: &'a mut Record,
}

pub(super) fn by(author: &str, kind: AuthorKind, nonce: u64) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind, label, origin, time_ms: 1, nonce, automatic: false, token: None }
}

impl<'a> Pair<'a> {
    fn new(prose: &'a Arc<Prose>, seed: u64, record: &'a mut Record) -> Result<Self> {
        let (mut rng, mut document) = (Rng::with_seed(seed), Document::new());
        let text = contract(8, prose, &mut rng);
        document.create(&by("ann", AuthorKind::Person, seed), &text, &[], None)?;
        let all = clauses(&text);
        let typist = Pen::with_rng(&text[all[1].clone()], prose.clone(), rng.fork());
        let [typed, shared] = [1, CLAUSES_PER_PART].map(|clause| offsets(&text, all[clause].clone()));
        let gaps = [typed.start, shared.start - typed.end, text.chars().count() - shared.end];
        Ok(Self {
            replicas: [document.clone(), document],
            unsent: Default::default(),
            prose,
            typist,
            gaps,
            rng,
            record,
        })
    }

    fn clause_start(&self) -> usize {
        self.gaps[0] + self.typist.text.len() + self.gaps[1]
    }

    fn clause(&self) -> String {
        self.replicas[1].slice(self.clause_start()..self.replicas[1].size().chars as usize - self.gaps[2])
    }

    fn write(
        &mut self,
        (step, replica): (&'static str, usize),
        write: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
    ) -> Result<RunId> {
        let written = self.record.note(step, || write(&mut self.replicas[replica]))?;
        self.unsent[replica].extend(written.change);
        Ok(written.id.run)
    }

    fn splice(&mut self, place: (&'static str, usize), run: RunId, splice: Splice) -> Result<RunId> {
        let steps = &[Step::Typed(splice)];
        self.write(place, |it| it.edit(&retract_text::Edit { run, base: None, steps, unit: Unit::Scalar, key: None }))
    }

    fn exchange(&mut self, step: &'static str) -> Result<()> {
        for from in [0, 1] {
            for change in std::mem::take(&mut self.unsent[from]) {
                self.record.note(step, || self.replicas[1 - from].receive(&change))?;
            }
        }
        Ok(())
    }

    /// Returns the agent's run.
    fn draft(&mut self, plan: &Plan, round: u64) -> Result<RunId> {
        let mut open =
            |name, kind, replica| self.write(("open", replica), |it| it.open_run(&by(name, kind, round), None));
        let [agent, lawyer, typist] = [
            open("agent", AuthorKind::Agent, 0)?,
            open("lee", AuthorKind::Person, 1)?,
            open("tom", AuthorKind::Person, 1)?,
        ];
        let (mut length, mut keys) = (plan.text(0, 0).len(), plan.keys.iter());
        for (index, Edit { at, delete, insert, .. }) in plan.tokens.iter().enumerate() {
            let at = self.replicas[0].size().chars as usize - self.gaps[2] - (length - at);
            self.splice(("agent's edit", 0), agent, Splice { at, delete: *delete, insert })?;
            length = length - delete + insert.chars().count();
            if index % LAG > 0 {
                continue;
            }
            let key = &self.typist.edits(retract_api::AuthorKind::Person, 1, self.gaps[0])[0];
            self.splice(
                ("key", 1),
                typist,
                Splice { at: key.at as usize, delete: key.delete as usize, insert: &key.insert },
            )?;
            if index > plan.tokens.len() * 3 / 4 {
                keys.next().map(|key| self.correct(lawyer, key)).transpose()?;
            }
            self.exchange("edit at a replica")?;
        }
        self.exchange("edit at a replica")?;
        keys.try_for_each(|key| self.correct(lawyer, key).map(drop))?;
        for (run, replica) in [(agent, 0), (lawyer, 1), (typist, 1)] {
            self.write(("close", replica), |it| it.close_run(run, 2))?;
        }
        self.exchange("edit at a replica").map(|()| agent)
    }

    fn correct(&mut self, run: RunId, Edit { at, delete, insert, .. }: &Edit) -> Result<RunId> {
        self.splice(("correction", 1), run, Splice { at: self.clause_start() + at, delete: *delete, insert })
    }

    /// Does what a peer does for a preview, and then for a revert with its receipt.
    fn review(&mut self, run: RunId, round: u64) -> Result<RunId> {
        let (selection, previewed) = (Selection::Runs(vec![run]), self.replicas[1].version());
        self.record.time("copy", || self.replicas[1].clone());
        self.record.note("preview", || self.replicas[1].preview(&selection))?;
        let revert =
            self.write(("revert", 1), |it| it.revert(&selection, &by("ann", AuthorKind::Person, round), None))?;
        self.exchange("revert at a replica")?;
        let document = &mut self.replicas[1];
        self.record.note("receipt: report", || document.report(revert))?;
        self.record.note("receipt: moved", || {
            Ok::<_, retract_text::Error>((
                document.effect(revert)?,
                document.hunks_since(&previewed)?,
                document.differs_at(revert, &[], &previewed)?,
            ))
        })?;
        self.record.note("receipt: tally", || document.tally(revert))?;
        Ok(revert)
    }

    fn round(&mut self, round: u64, edits: usize) -> Result<()> {
        let plan = Plan::new(self.clause().chars().collect(), edits, 20, self.prose, &mut self.rng);
        let run = self.draft(&plan, round)?;
        let (written, mut revert) = (self.clause(), self.review(run, round)?);
        let reverted = self.clause();
        let mut wrong = Vec::from_iter(plan.check_reverted(&reverted).err());
        for (nonce, expected) in (0..).zip([written, reverted]).filter(|_| round % 3 == 2) {
            let signature = by("una", AuthorKind::Person, 2 * round + nonce);
            revert = self.write(("undo", 1), |it| it.undo(revert, &signature, None))?;
            self.exchange("revert at a replica")?;
            self.record.note("undo's report", || self.replicas[1].report(revert))?;
            wrong.extend(Some([expected, self.clause()]).filter(|[expected, found]| expected != found));
        }
        let faults =
            wrong.iter().map(|[expected, found]| format!("run {round}: {}", first_difference(expected, found)));
        self.record.faults.extend(faults);
        ensure!(self.replicas[0].text() == self.replicas[1].text(), "the replicas differ after run {round}");
        Ok(())
    }
}

fn play(prose: Prose, options: &EngineOptions) -> Result<Record> {
    let (prose, mut record) = (Arc::new(prose), Record::default());
    for seed in options.seed..options.seed + options.documents {
        let mut pair = Pair::new(&prose, seed, &mut record)?;
        (0..options.runs).try_for_each(|round| pair.round(round, options.run_edits))?;
    }
    Ok(record)
}

/// Says whether every text was right.
pub fn engine(options: &EngineOptions) -> Result<bool> {
    let Record { times, digest, faults } = play(Prose::read(&options.contracts)?, options)?;
    println!("{:<24}   count      mean       p50       max", "µs of a core");
    for (step, mut times) in times {
        times.sort_unstable();
        let mean = times.iter().sum::<Duration>() / times.len() as u32;
        let [mean, median, most] = [mean, times[times.len() / 2], times[times.len() - 1]].map(|it| it.as_micros());
        println!("{step:<24}{:>8}{mean:>10}{median:>10}{most:>10}", times.len());
    }
    faults.iter().for_each(|fault| println!("Wrong: {fault}"));
    println!("Digest: {:016x}", digest.finish());
    Ok(faults.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_seeds_give_the_same_digest_and_right_texts() {
        let prose = Prose::of(include_str!("../../../retract/src/demo/sample.md")).unwrap();
        let options = EngineOptions { contracts: Vec::new(), documents: 1, seed: 0, runs: 3, run_edits: 200 };
        let [first, second] = [(); 2].map(|()| play(prose.clone(), &options).unwrap());
        assert_eq!((first.digest.finish(), first.faults), (second.digest.finish(), Vec::new()));
    }
}
