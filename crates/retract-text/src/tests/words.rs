//! The rule for words on the real structures: live typing with reverts, in any order of arrival.

use fastrand::Rng;

use super::replica::signed;
use crate::{ChangeId, Document, OwnUndo, Patches, Received, RunId, Selection, Splice, Version, Written};

const WORDS: [&str; 12] = ["fee", "fees", "30", "days", "$1,000", "not", "is", "due.", "a", "non-", "(b)", "2"];

struct Writer {
    document: Document,
    /// The text as its patches have left it.
    mirror: Vec<char>,
    run: Option<RunId>,
    caret: usize,
    edits: Vec<ChangeId>,
}

impl Writer {
    fn follow(&mut self, patches: &Patches) {
        for patch in patches {
            let at = patch.at.chars as usize;
            self.mirror.splice(at..at + patch.delete.chars as usize, patch.insert.chars());
        }
        assert_eq!(String::from_iter(&self.mirror), self.document.text());
    }
}

struct Story {
    rng: Rng,
    writers: Vec<Writer>,
    runs: Vec<RunId>,
    reviews: Vec<RunId>,
    versions: Vec<(Version, String)>,
    nonce: u64,
    log: String,
}

impl Story {
    fn new(seed: u64) -> Self {
        let (mut rng, mut first) = (Rng::with_seed(seed), Document::new());
        let text = Vec::from_iter((0..rng.usize(3..40)).map(|_| WORDS[rng.usize(..WORDS.len())])).join(" ");
        first.create(&signed("import", 0), &text, &[], None).unwrap();
        let writer = |_| Writer {
            document: first.clone(),
            mirror: text.chars().collect(),
            run: None,
            caret: 0,
            edits: Vec::new(),
        };
        let (runs, reviews, versions) = Default::default();
        Self { rng, writers: (0..3).map(writer).collect(), runs, reviews, versions, nonce: 0, log: text }
    }

    fn step(&mut self) {
        let who = self.rng.usize(..self.writers.len());
        self.nonce += 1;
        let reviewer = signed("reviewer", self.nonce);
        let document = &mut self.writers[who].document;
        let (what, written) = match self.rng.u8(..20) {
            0..5 => return self.pull(who, (who + 1 + self.nonce as usize % 2) % 3),
            5 | 6 => {
                let Some(&run) = self.rng.choice(&self.runs) else { return };
                (format!("reverts {run}"), document.revert(&Selection::Runs(vec![run]), &reviewer, None).ok())
            }
            7 => {
                let Some(&review) = self.rng.choice(&self.reviews) else { return };
                (format!("undoes {review}"), document.undo(review, &reviewer, None).ok())
            }
            8 => ("Ctrl-Z".into(), self.ctrl_z(who)),
            _ => return self.type_some(who),
        };
        let Some(written) = written else { return };
        self.reviews.extend((what != "Ctrl-Z").then_some(written.id.run));
        self.note(who, &format!("{what} as {}", written.id.run), &written.patches);
    }

    fn note(&mut self, who: usize, what: &str, patches: &Patches) {
        let writer = &mut self.writers[who];
        self.log += &format!("\n{who} {what}: {:?}", writer.document.text());
        writer.follow(patches);
        self.versions.push((writer.document.version(), writer.document.text()));
    }

    fn ctrl_z(&mut self, who: usize) -> Option<Written> {
        let writer = &mut self.writers[who];
        let last = writer.edits.len().checked_sub(1 + self.rng.usize(..2))?;
        let [first, last] = [last.saturating_sub(self.rng.usize(..4)), last].map(|index| writer.edits[index]);
        let undo = OwnUndo { run: writer.run?, base: None, first, last, redo: self.rng.u8(..3) == 0, key: None };
        writer.document.undo_own(&undo).ok()
    }

    fn type_some(&mut self, who: usize) {
        let (writer, rng) = (&mut self.writers[who], &mut self.rng);
        let is_out = |run| writer.document.run(run).is_some_and(|info| info.reverted);
        if writer.run.is_none_or(is_out) || rng.u8(..5) == 0 {
            let run = writer.document.open_run(&signed(&who.to_string(), self.nonce), None).unwrap().id.run;
            (writer.run, writer.edits) = (Some(run), Vec::new());
            self.runs.push(run);
        }
        let len = writer.mirror.len();
        writer.caret = if rng.bool() { rng.usize(..=len) } else { writer.caret.min(len) };
        let word = [" ", ""][rng.usize(..2)].to_owned() + WORDS[rng.usize(..WORDS.len())] + [" ", ""][rng.usize(..2)];
        let (erased, word) =
            (rng.usize(..6).min(writer.caret) * rng.usize(..2), &word[..word.len() * rng.usize(..4).min(1)]);
        let (at, mut keys) = (writer.caret - erased, Vec::new());
        if rng.bool() {
            keys.extend((at..writer.caret).rev().map(|at| Splice { at, delete: 1, insert: "" }));
            keys.extend((0..word.len()).map(|n| Splice { at: at + n, delete: 0, insert: &word[n..=n] }));
        } else {
            keys.push(Splice { at, delete: erased, insert: word });
        }
        writer.caret = at + word.len();
        for key in keys {
            let writer = &mut self.writers[who];
            let mut wanted = writer.mirror.clone();
            wanted.splice(key.at..key.at + key.delete, key.insert.chars());
            let run = writer.run.unwrap();
            let written = writer.document.splice(run, key.at, key.delete, key.insert);
            writer.edits.push(written.id);
            self.note(who, &format!("in {run} {key:?}"), &written.patches);
            assert_eq!(self.writers[who].document.text(), String::from_iter(wanted));
            self.writers[who].document.assert_as_read();
        }
    }

    fn pull(&mut self, who: usize, from: usize) {
        let changes = self.writers[from].document.changes_for(&self.writers[who].document);
        let count = if self.rng.bool() { changes.len() } else { self.rng.usize(..=changes.len()) };
        changes[..count].iter().for_each(|change| self.take(who, change));
    }

    fn take(&mut self, who: usize, change: &crate::Change) {
        if let Received::Applied(patches) = self.writers[who].document.receive(change).unwrap() {
            self.note(who, &format!("takes {}-{}", change.id().run, change.id().seq), &patches);
            self.writers[who].document.assert_as_read();
        }
    }

    fn play(&mut self) {
        (0..self.rng.usize(5..60)).for_each(|_| self.step());
        for (who, from) in [(0, 1), (0, 2), (1, 0), (2, 0)] {
            let changes = self.writers[from].document.changes_for(&self.writers[who].document);
            changes.iter().for_each(|change| self.take(who, change));
        }
        let mut loaded = Document::load(&self.writers[0].document.save()).unwrap();
        for writer in &self.writers {
            assert_eq!(writer.document.text(), loaded.text());
            writer.document.assert_invariants();
        }
        for _ in 0..8 {
            let Some((version, text)) = self.rng.choice(&self.versions) else { break };
            assert_eq!(&loaded.text_at(version).unwrap(), text);
        }
        assert_eq!(self.writers[0].document.text(), loaded.text());
    }
}

impl Document {
    /// Panics unless the text is what one reading of the whole document gives, with no region and no given text.
    fn assert_as_read(&self) {
        assert_eq!(self.text(), self.view().text_by_one_reading());
    }
}

/// `SEEDS=FIRST..END` plays others.
#[test]
fn keys_are_exact_and_regions_change_nothing_in_any_order_of_arrival() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut failed = Vec::new();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let mut story = Story::new(seed);
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| story.play())).is_err() {
            failed.push((story.log.lines().count(), seed, story.log));
        }
    }
    let count = failed.len();
    if let Some((_, seed, log)) = failed.into_iter().min() {
        panic!("{count} stories failed. The shortest has seed {seed}:\n{log}");
    }
}
