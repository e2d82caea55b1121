//! What reviews keep must equal what they would find anew. `RETRACT_SEEDS=from..to` plays other seeds.

use std::fmt::Debug;

use fastrand::Rng;

use super::replica::{created, signed};
use super::steps;
use crate::{Action, ChangeId, Document, OwnUndo, RunId, Selection, Signature, Version};

const WORDS: [&str; 16] = [
    "pay",
    "the",
    "Buyer",
    "30",
    "days",
    "$1,000",
    "not",
    "fee",
    "clause 2",
    "Supplier",
    "shall",
    "within",
    "𝔸",
    "due",
    "Services",
    "half-year",
];
const CLAUSES: usize = 4;

impl Document {
    /// A copy that has to work everything out.
    fn forgetful(&self) -> Self {
        let mut copy = self.clone();
        copy.forget();
        copy
    }

    pub(super) fn forget(&mut self) {
        self.history.shelves = Default::default();
    }
}

struct Writer {
    run: RunId,
    replica: usize,
    /// Where it mostly works, in hundredths of the text.
    home: usize,
    last: Option<ChangeId>,
}

struct Office {
    rng: Rng,
    replicas: [Document; 2],
    writers: Vec<Writer>,
    previews: Vec<(RunId, Version)>,
    reverts: Vec<RunId>,
    /// How many looks took under half the steps that they would have.
    spared: usize,
}

impl Office {
    fn new(seed: u64) -> Self {
        let (mut rng, mut text) = (Rng::with_seed(seed), String::new());
        for line in 0..4 * CLAUSES {
            let words = Vec::from_iter((0..rng.usize(20..70)).map(|_| WORDS[rng.usize(..WORDS.len())]));
            let number = if line % 4 == 0 { format!("## {}. Terms\n\n", line / 4 + 1) } else { String::new() };
            text += &format!(
                "{number}The {}.\n\n",
                words.chunks(9).map(|it| it.join(" ")).collect::<Vec<_>>().join(". It ")
            );
        }
        let (document, (writers, previews, reverts, spared)) = (created(&text), Default::default());
        Self { rng, replicas: [document.clone(), document], writers, previews, reverts, spared }
    }

    fn sign(&mut self) -> Signature {
        signed(["ann", "ben", "cat"][self.rng.usize(..3)], self.rng.u64(..))
    }

    fn hire(&mut self) {
        let (signature, replica) = (self.sign(), usize::from(self.rng.u8(..4) == 0));
        let run = self.replicas[replica].open_run(&signature, None).unwrap().id.run;
        self.writers.push(Writer { run, replica, home: [3, 3, 20, 35, 60, 97][self.rng.usize(..6)], last: None });
    }

    fn write(&mut self, index: usize) {
        let (Writer { run, replica, home, last }, rng) = (&mut self.writers[index], &mut self.rng);
        let (document, run) = (&mut self.replicas[*replica], *run);
        let text = Vec::from_iter(document.text().chars());
        if document.check_open(run).is_err() {
            return;
        }
        *home = if rng.u8(..12) == 0 { rng.usize(..100) } else { *home };
        let near = (text.len() * *home / 100).saturating_sub(rng.usize(..60));
        let at = text[..near].iter().rposition(|c| c.is_whitespace()).map_or(0, |blank| blank + 1);
        let rest = |words| text[at..].split_inclusive(|&c| c == ' ').take(words).map(<[char]>::len).sum::<usize>();
        let (word, [one, many]) = (WORDS[rng.usize(..WORDS.len())], [rest(1), rest(rng.usize(2..9))]);
        let written = match (rng.u8(..12), *last) {
            (0, Some(edit)) => {
                let undo = OwnUndo { run, base: None, first: edit, last: edit, redo: false, key: None };
                _ = document.undo_own(&undo);
                return;
            }
            (1, _) => document.splice(run, at, many, ""),
            (2, _) => {
                document.splice(run, at, many, "");
                let cut = String::from_iter(&text[at..at + many]);
                document.splice(run, rng.usize(..text.len() - many), 0, &cut)
            }
            (3, _) => document.splice(run, at, 0, ["It is new. ", "\n\n## 2. More\n\n", "\n"][rng.usize(..3)]),
            (4, _) => document.splice(run, near, usize::from(near < text.len()), "x"),
            (5 | 6, _) => {
                document.splice(run, at, one.saturating_sub(1), "");
                let keys = word.chars().enumerate().map(|(n, key)| document.splice(run, at + n, 0, &key.to_string()));
                keys.last().unwrap()
            }
            (8, _) if near > 0 => {
                document.splice(run, near - 1, 1, "");
                document.splice(run, near - 1, 0, &text[near - 1].to_string())
            }
            (7, _) => document.splice(run, at, many, &format!("{word} and {word} ")),
            _ => document.splice(run, at, one.saturating_sub(1), word),
        };
        *last = Some(written.id);
    }

    /// Looks on a copy, as a peer does.
    fn compare<T: PartialEq + Debug>(&mut self, look: impl Fn(&mut Document) -> T) {
        let (mut results, copies) = (Vec::new(), [self.replicas[0].clone(), self.replicas[0].forgetful()]);
        let [kept, fresh] = copies.map(|mut copy| steps(|| results.push(look(&mut copy))));
        assert_eq!(results[0], results[1]);
        self.spared += usize::from(2 * kept < fresh);
    }

    fn revert(&mut self, run: RunId, previewed: &Version) {
        let (selection, signature) = (Selection::Runs(vec![run]), self.sign());
        self.compare(|it| it.revert(&selection, &signature, None).map(|written| (written.id, written.patches)));
        let document = &mut self.replicas[0];
        let revert = document.revert(&selection, &signature, None).unwrap().id.run;
        if document.is_undisturbed(revert, previewed).unwrap() {
            assert!(!document.differs_at(revert, &[], previewed).unwrap());
        }
        self.reverts.push(revert);
        self.compare(|it| it.report(revert));
    }

    fn step(&mut self) {
        let writer = self.writers.len() - 1 - self.rng.usize(..self.writers.len().min(5));
        let (run, revert, signature) = (self.writers[writer].run, self.rng.choice(&self.reverts).copied(), self.sign());
        match (self.rng.u8(..32), revert) {
            (0..3, _) => self.hire(),
            (3..6, _) => {
                let [first, second] = &mut self.replicas;
                first.pull(second);
                second.pull(first);
                while first.reconcile().is_some() {}
            }
            (6..10, _) if self.replicas[0].signature(run).is_some() => {
                self.compare(|it| it.preview(&Selection::Runs(vec![run])));
                self.previews.push((run, self.replicas[0].version()));
            }
            (10..12, _) => self.previews.pop().into_iter().for_each(|(run, version)| self.revert(run, &version)),
            (12..14, Some(revert)) => self.compare(|it| it.report(revert)),
            (14..16, _) => self.compare(|it| it.places()),
            (16, Some(revert)) if self.rng.bool() => {
                self.reverts.extend(self.replicas[0].undo(revert, &signature, None).map(|it| it.id.run));
            }
            (17, Some(_)) => {
                let Some(spot) = self.rng.choice(self.replicas[0].places().spots) else { return };
                let action = self.rng.choice(spot.actions).filter(|_| self.rng.bool()).unwrap_or(Action::Leave);
                let settle = |it: &mut Document| {
                    let plan = it.plan(&spot.ids[0], action, true)?;
                    Ok::<_, crate::Refusal>(it.settle(plan, &signature, None).unwrap().id)
                };
                self.compare(settle);
                _ = settle(&mut self.replicas[0]);
            }
            _ => self.write(writer),
        }
    }
}

#[test]
fn kept_findings_and_repairs_equal_fresh_ones() {
    let (mut spared, seeds) = (0, super::random::seeds(0..40));
    for seed in seeds.clone() {
        println!("seed {seed}");
        let mut office = Office::new(seed);
        office.hire();
        (0..160).for_each(|_| office.step());
        spared += office.spared;
    }
    assert!(spared > seeds.count(), "only {spared} looks were spared");
}

/// People in the clauses on both sides erase a letter now and then and type it again, which withdraws those keys.
#[test]
fn a_preview_serves_its_revert_while_people_type_in_the_next_clauses() {
    let clause = "The Buyer shall pay the fee within thirty days. ".repeat(40);
    let mut document = created(&format!("Other terms apply here too.\n## 2\n{clause}\n## 3\nSo do these, and more."));
    let [above, below, agent, lawyer] = ["above", "below", "agent", "lawyer"].map(|name| document.start(name));
    let type_on = |document: &mut Document| {
        for (typist, from_end) in [(above, None), (below, Some(1))] {
            let at = from_end.map_or(3, |back| document.size().chars as usize - back);
            let erased = document.slice(at - 1..at);
            document.splice(typist, at, 0, "ab ");
            document.splice(typist, at - 1, 1, "");
            document.splice(typist, at - 1, 0, &erased);
        }
    };
    (0..40).rev().for_each(|sentence| _ = document.splice(agent, 33 + 48 * sentence + 24, 3, "net sum"));
    (0..4).for_each(|place| _ = document.splice(lawyer, 33 + 52 * (10 * place + 1) + 24, 3, "tax"));
    (0..50).for_each(|_| type_on(&mut document));
    document.preview(&Selection::Runs(vec![agent])).unwrap();
    type_on(&mut document);
    let [fresh, kept] = [document.forgetful(), document].map(|mut it| steps(|| _ = it.take_back(agent)));
    assert!(3 * kept < fresh, "{kept} steps, against {fresh} with no preview");
}

/// A clause in which `earlier` runs were taken back, with an agent's run of 2,000 edits that a lawyer has corrected in 20
/// places. A typist's run is open in another clause.
fn corrected_run(earlier: usize) -> (Document, RunId, RunId) {
    const SENTENCE: &str = "The Buyer shall pay the fee within thirty days. ";
    let mut document = created(&format!("{}\n{}\n", "Other terms apply.\n".repeat(100), SENTENCE.repeat(200)));
    let (start, typist) = (1_901, document.start("typist"));
    let draft = |document: &mut Document| {
        let agent = document.start("agent");
        for at in (0..200).rev().map(|sentence| start + sentence * SENTENCE.len() + 24) {
            document.splice(agent, at, 3, "net");
            (0..9).for_each(|word| _ = document.splice(agent, at + 3 + 4 * word, 0, " sum"));
        }
        agent
    };
    for _ in 0..earlier {
        let agent = draft(&mut document);
        document.take_back(agent);
    }
    let (agent, lawyer) = (draft(&mut document), document.start("lawyer"));
    (0..20).for_each(|place| _ = document.splice(lawyer, start + 10 * place * (SENTENCE.len() + 36) + 32, 3, "tax"));
    (document, agent, typist)
}

/// Fails at a quarter more than it takes today.
#[test]
fn the_work_of_a_preview_a_revert_a_report_and_an_open_is_bounded() {
    let (mut document, agent, typist) = corrected_run(2);
    let (selection, mut revert) = (Selection::Runs(vec![agent]), None);
    let preview = steps(|| _ = document.clone().preview(&selection));
    (0..20).for_each(|key| _ = document.splice(typist, key, 0, "x"));
    let unforeseen = steps(|| _ = document.forgetful().take_back(agent));
    let foreseen = steps(|| revert = Some(document.take_back(agent)));
    let [fresh_report, report] = [document.forgetful(), document.clone()]
        .map(|copy| steps(|| assert_eq!(copy.report(revert.unwrap()).unwrap().spots.len(), 20)));
    let snapshot = document.save();
    let open = steps(|| _ = Document::load(&snapshot).unwrap());
    let work = [
        ("a preview", preview, 467_000),
        ("a revert", unforeseen, 213_000),
        ("a revert after its preview", foreseen, 29_000),
        ("a report", fresh_report, 138_000),
        ("a report after its preview", report, 28_000),
        ("an open", open, 54_000),
    ];
    assert!(work.iter().all(|&(_, steps, today)| steps <= today + today / 4), "{work:?}");
}
