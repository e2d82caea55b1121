//! Times reports in the engine alone: `cargo run --release -p retract-text --example reports -- [REVERTS] [KEYS]`.

use std::time::Instant;

use fastrand::Rng;
use retract_text::{AuthorKind, Document, Edit, Error, RunId, Selection, Signature, Splice, Step, Unit};

struct Desk {
    document: Document,
    rng: Rng,
}

impl Desk {
    fn new(text: &str) -> Result<Self, Error> {
        let mut desk = Self { document: Document::new(), rng: Rng::with_seed(1) };
        let signature = desk.sign("import");
        desk.document.create(&signature, text, &[], None).map(|_| desk)
    }

    fn sign(&mut self, author: &str) -> Signature {
        let ((label, origin, token), nonce, kind) = (Default::default(), self.rng.u64(..), AuthorKind::Person);
        let time_ms = self.document.operations();
        Signature { author: author.into(), kind, label, origin, time_ms, nonce, automatic: false, token }
    }

    fn open(&mut self, author: &str) -> Result<RunId, Error> {
        let signature = self.sign(author);
        Ok(self.document.open_run(&signature, None)?.id.run)
    }

    fn splice(&mut self, run: RunId, at: usize, delete: usize, insert: &str) -> Result<(), Error> {
        let steps = &[Step::Typed(Splice { at, delete, insert })];
        self.document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).map(drop)
    }

    fn revert(&mut self, run: RunId) -> Result<RunId, Error> {
        let signature = self.sign("reviewer");
        Ok(self.document.revert(&Selection::Runs(vec![run]), &signature, None)?.id.run)
    }

    /// A run that replaces some phrases of up to so many words.
    fn rework(&mut self, author: &str, count: usize, most_words: usize) -> Result<RunId, Error> {
        let run = self.open(author)?;
        for _ in 0..count {
            let gaps = Vec::from_iter(self.document.text().match_indices(' ').map(|(at, _)| at));
            let (first, words) = (self.rng.usize(..gaps.len() - most_words), self.rng.usize(1..=most_words));
            let insert = phrase(&mut self.rng, words);
            self.splice(run, gaps[first] + 1, gaps[first + words] - gaps[first] - 1, &insert)?;
        }
        Ok(run)
    }
}

fn phrase(rng: &mut Rng, words: usize) -> String {
    Vec::from_iter((0..words).map(|_| String::from_iter((0..rng.u8(3..8)).map(|_| rng.lowercase())))).join(" ")
}

fn timed<T>(what: &str, job: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), job());
    println!("{:9.2} ms  {what}", began.elapsed().as_secs_f64() * 1e3);
    result
}

/// An agent's run is taken back, and a lawyer reworks the same 4,000 characters, again and again.
fn many_reverts(reverts: usize) -> Result<(), Error> {
    let mut desk =
        Desk::new(&Vec::from_iter((2..10).map(|seed| phrase(&mut Rng::with_seed(seed), 80) + ".")).join("\n\n"))?;
    let mut last = None;
    for _ in 0..reverts {
        let agent = desk.rework("agent", 20, 3)?;
        desk.revert(agent)?;
        last = Some(desk.rework("lawyer", 30, 8)?);
    }
    for _ in 0..3 {
        timed(&format!("places with {reverts} reverts"), || desk.document.places());
    }
    last.map_or(Ok(()), |run| timed("the last run's redline", || desk.document.redline(run)).map(drop))
}

/// After so many keys, an agent replaces 2,000 words while six lawyers type 80,000 keys. One then corrects 20 of those words.
fn long_history(keys: usize) -> Result<(), Error> {
    let line = "The fee is due now. ".repeat(20).trim_end().to_owned() + "\n";
    let mut desk = Desk::new(&line.repeat(100))?;
    let press = |desk: &mut Desk, run| match (desk.rng.u8(..10), desk.document.size().chars as usize) {
        (0..3, end @ 40_100..) => desk.splice(run, end - 1, 1, ""),
        (key, end) => desk.splice(run, end, 0, if end % 400 == 0 { "\n" } else { ["e", " "][usize::from(key > 7)] }),
    };
    for _ in 0..keys / 1_000 {
        let run = desk.open("lawyer")?;
        (0..1_000).try_for_each(|_| press(&mut desk, run))?;
    }
    let (agent, lawyers) = (desk.open("agent")?, Result::<Vec<_>, _>::from_iter((0..6).map(|_| desk.open("lawyer")))?);
    for edit in 0..2_000 {
        desk.splice(agent, edit * 20 + 4, 3, "tax")?;
        (0..40).try_for_each(|key| press(&mut desk, lawyers[key % 6]))?;
    }
    for (what, corrections) in [("", 0), (" with 20 corrections", 20)] {
        (0..corrections).try_for_each(|edit| desk.splice(lawyers[0], edit * 2_000 + 4, 3, "sum"))?;
        for _ in 0..3 {
            let mut desk = Desk { document: desk.document.clone(), rng: desk.rng.fork() };
            let revert = timed(&format!("a revert after {keys} keys{what}"), || desk.revert(agent))?;
            assert_eq!(timed("its report", || desk.document.report(revert))?.spots.len(), corrections);
        }
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let number = |place: usize, default: usize| std::env::args().nth(place).map_or(Ok(default), |it| it.parse());
    many_reverts(number(1, 400)?)?;
    Ok(long_history(number(2, 3_000_000)?)?)
}
