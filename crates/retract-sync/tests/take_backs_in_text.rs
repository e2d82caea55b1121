//! Seeded take-backs among what the model of levels lacks: runs that meet, parts of runs, choices, settlements and repairs.
//!
//! `STORY_SEEDS=FIRST..END` chooses other seeds.

use fastrand::Rng;
use retract_sync::{AuthorWork, undo_request};
use retract_text::{
    Action, AuthorKind, Choice, Choices, Document, Edit, Hunk, RunId, Selection, Signature, Splice, Step, Unit,
};

const TEXT: &str = "Pay 2500 within 30 days of the invoice date. Liability is capped at the fees paid.\n";
const WORDS: [&str; 8] = ["45", "sixty days", "not ", "0", "", " net", "un", "each fee"];
const AUTHORS: [&str; 4] = ["ann", "bob", "cyd", "dee"];

struct Story {
    rng: Rng,
    peers: [Document; 2],
    time_ms: u64,
}

impl Story {
    fn sign(&mut self, author: &str) -> Signature {
        self.time_ms += 1;
        let (author, kind, (label, origin)) = (author.to_owned(), AuthorKind::Person, Default::default());
        Signature { author, kind, label, origin, time_ms: self.time_ms, nonce: 0, automatic: false, token: None }
    }

    fn pull(&mut self, at: usize) {
        let from = &self.peers[1 - at];
        for change in from.next_changes(&mut from.backlog(&self.peers[at].landmarks()), usize::MAX) {
            self.peers[at].receive(&change).unwrap();
        }
    }

    fn write(&mut self, at: usize, author: &str) {
        let (by, document) = (self.sign(author), &mut self.peers[at]);
        let run = document.open_run(&by, None).unwrap().id.run;
        for _ in 0..self.rng.usize(1..3) {
            let len = document.text().len();
            let (at, insert) = (self.rng.usize(..=len.min(40)), self.rng.choice(WORDS).unwrap());
            let steps = &[Step::Typed(Splice { at, delete: self.rng.usize(..6).min(len - at), insert })];
            document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
        }
        document.close_run(run, by.time_ms).unwrap();
    }

    /// A revert, an undo or a settlement. Some are refused.
    fn review(&mut self, at: usize, author: &str) {
        let (by, document, rng) = (self.sign(author), &mut self.peers[at], &mut self.rng);
        let runs = Vec::from_iter(document.runs().filter(|(_, begun)| begun.time_ms > 0).map(|(run, _)| run));
        let (Some(run), step) = (rng.choice(runs), rng.choice(Vec::from_iter(document.reverts()))) else { return };
        let contested = rng.choice([Choice::Exact, Choice::Exact, Choice::Keep, Choice::Original]).unwrap();
        let choices = Choices { contested, ..Choices::default() };
        match (rng.u8(..6), step, rng.choice(document.places().kept)) {
            (0 | 1, Some(step), _) => _ = undo_request(document, step, &by, None).unwrap(),
            (2, _, Some(place)) => {
                let action = rng.choice([Action::Leave, Action::Remove, Action::Restore, Action::Keep]).unwrap();
                _ = document.plan(&place.id, action, true).map(|plan| document.settle(plan, &by, None).unwrap());
            }
            (3, ..) => {
                let ids = Vec::from_iter(rng.choice(document.redline(run).unwrap()).map(|passage| passage.id));
                _ = document.revert_with(&Selection::Passages { run, ids }, &choices, &by, None);
            }
            _ => _ = document.revert_with(&Selection::Runs(vec![run]), &choices, &by, None).unwrap(),
        }
    }

    /// It must do what its preview showed, and its undo and redo must be exact.
    fn take_back(&mut self, at: usize, author: &str) -> Option<RunId> {
        let (by, document) = ([(); 3].map(|()| self.sign("boss")), &mut self.peers[at]);
        let selection =
            AuthorWork { author: author.into(), since_ms: 0, until_ms: u64::MAX, spares_accepted: false, task: None }
                .select(document)?;
        let (before, preview) = (document.text(), document.preview(&selection).unwrap());
        assert_eq!(document.text(), before);
        let take_back = document.revert(&selection, &by[0], None).unwrap().id.run;
        let (after, mut previewed) = (document.text(), before.clone());
        for Hunk { at, removed, inserted } in preview.hunks.iter().rev() {
            previewed.replace_range(at.chars as usize..at.chars as usize + removed.len(), inserted);
        }
        assert_eq!(after, previewed, "the preview");
        let mut copy = document.clone();
        let undo = undo_request(&mut copy, take_back, &by[1], None).unwrap().id.run;
        assert_eq!(copy.text(), before, "the undo");
        undo_request(&mut copy, undo, &by[2], None).unwrap();
        assert_eq!(copy.text(), after, "the redo");
        Some(take_back)
    }
}

#[test]
fn a_take_back_is_as_previewed_and_undone_exactly_and_all_replicas_agree() {
    let seeds = std::env::var("STORY_SEEDS").unwrap_or("0..400".to_owned());
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let fails = |seed: &u64| std::panic::catch_unwind(|| play(*seed)).is_err();
    assert_eq!(Vec::from_iter((first..end).filter(fails)), [0; 0], "these seeds fail");
}

fn play(seed: u64) {
    let mut story = Story { rng: Rng::with_seed(seed), peers: [Document::new(), Document::new()], time_ms: 0 };
    let import = Signature { time_ms: 0, ..story.sign("import") };
    story.peers[0].create(&import, TEXT, &[], None).unwrap();
    story.pull(1);
    for _ in 0..16 {
        let (at, author) = (story.rng.usize(..2), story.rng.choice(AUTHORS).unwrap());
        if story.rng.u8(..4) > 0 {
            story.pull(at);
        }
        match story.rng.u8(..6) {
            0 | 1 => story.write(at, author),
            2..5 => story.review(at, author),
            _ => _ = story.take_back(at, author),
        }
    }
    (0..2).for_each(|at| story.pull(at));
    let [one, other] = &story.peers;
    one.assert_invariants();
    let loaded = Document::load(&one.save()).unwrap();
    assert!([other, &loaded].iter().all(|it| it.text() == one.text() && it.places() == one.places()), "the replicas");

    let before = one.text();
    (0..3).for_each(|_| story.review(0, "vandal"));
    story.take_back(0, "vandal");
    assert_eq!(story.peers[0].text(), before, "the vandal's steps");
}
