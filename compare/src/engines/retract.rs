//! Retract. Every edit is a hashed change, and every write and every received change yields the patches for editors.

use std::hint::black_box;

use retract_text::{AuthorKind, Change, Document, Edit, Error, RunId, Selection, Signature, Step, Unit, Written};
use retract_traffic::signature;

use super::{Engine, Splice, Update};

pub struct Retract {
    document: Document,
    author: u64,
    /// Counts this author's runs and reverts, and serves as their time.
    clock: u64,
    run: Option<RunId>,
    last_revert: Option<RunId>,
    outbox: Option<Vec<Update>>,
}

impl Retract {
    fn with(document: Document, author: u64) -> Self {
        Self { document, author, clock: 0, run: None, last_revert: None, outbox: None }
    }

    /// With a time and a nonce that take as much room as real ones.
    fn sign(&mut self) -> Signature {
        self.clock += 1;
        let nonce = fastrand::Rng::with_seed(self.author << 32 | self.clock).u64(..);
        let time_ms = 1_800_000_000_000 + self.clock * 600_000;
        Signature { time_ms, ..signature(&format!("author {}", self.author), AuthorKind::Person, nonce) }
    }

    fn wrote(&mut self, written: Result<Written, Error>) -> RunId {
        let written = black_box(written.unwrap());
        if let (Some(outbox), Some(change)) = (&mut self.outbox, &written.change) {
            outbox.push(change.bytes().to_vec());
        }
        written.id.run
    }

    fn run(&mut self) -> RunId {
        if let Some(run) = self.run {
            return run;
        }
        let signature = self.sign();
        let opened = self.document.open_run(&signature, None);
        let run = self.wrote(opened);
        *self.run.insert(run)
    }

    fn change(&mut self, steps: &[Step]) {
        let edit = Edit { run: self.run(), base: None, steps, unit: Unit::Scalar, key: None };
        let written = self.document.edit(&edit);
        self.wrote(written);
    }
}

impl Engine for Retract {
    type Run = Option<RunId>;

    fn create() -> Self {
        let mut replica = Self::with(Document::new(), 0);
        let signature = replica.sign();
        replica.document.create(&signature, "", &[], None).unwrap();
        replica
    }

    fn open(saved: &[u8], author: u64) -> Self {
        Self::with(Document::load(saved).unwrap(), author)
    }

    fn save(&mut self) -> Vec<u8> {
        self.document.save()
    }

    fn text(&self) -> String {
        self.document.text()
    }

    fn edit(&mut self, splice: Splice) {
        self.change(&[Step::Typed(splice)]);
    }

    fn rewrite(&mut self, new: &str) -> Option<()> {
        let diff = retract_prose::diff(&self.text(), new);
        let splices: Vec<_> =
            diff.iter().map(|s| Step::Compared(Splice { at: s.at, delete: s.delete, insert: &s.insert })).collect();
        self.change(&splices);
        Some(())
    }

    fn move_text(&mut self, at: usize, len: usize, to: usize) -> Option<()> {
        self.change(&[Step::Move { at, len, to }]);
        Some(())
    }

    fn share(&mut self) {
        self.outbox = Some(Vec::new());
    }

    fn take_updates(&mut self) -> Vec<Update> {
        self.outbox.as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn receive(&mut self, update: &[u8]) {
        black_box(self.document.receive(&Change::decode(update).unwrap()).unwrap());
    }

    fn next_run(&mut self) {
        if let Some(run) = self.run.take() {
            let time_ms = self.sign().time_ms;
            let closed = self.document.close_run(run, time_ms);
            self.wrote(closed);
        }
    }

    fn begin_tracked_run(&mut self) {
        self.next_run();
    }

    fn end_tracked_run(&mut self) -> Self::Run {
        let run = self.run;
        self.next_run();
        run
    }

    fn revert(&mut self, run: &Self::Run) -> Option<()> {
        let signature = self.sign();
        let written = self.document.revert(&Selection::Runs(vec![(*run)?]), &signature, None);
        self.last_revert = Some(self.wrote(written));
        Some(())
    }

    fn undo_revert(&mut self) {
        let signature = self.sign();
        let written = self.document.undo(self.last_revert.unwrap(), &signature, None);
        self.wrote(written);
    }
}
