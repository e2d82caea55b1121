//! A replica cuts a run into chains wherever another branch came first. An edit must be planned alike however it is cut,
//! or keys that are sent again show twice. `RETRACT_SEEDS=from..to` plays other seeds.

use fastrand::Rng;

use super::replica::{created, signed, typed};
use crate::{Document, Edit, OwnUndo, RunId, Selection, Splice, Unit};

const TEXT: &str = "Pay the fee in 30 days. Tax is extra!\nNotices go by post.\n";
const WORDS: [&str; 10] =
    ["fee ", " the", "30", "days. ", "is extra! ", "net", " by post", "Tax is due.\n", "a b c d ", "in "];

struct Pair {
    /// It has no forks.
    whole: Document,
    /// It has another branch before every edit, which no edit has seen.
    cut: Document,
    log: Vec<String>,
}

impl Pair {
    fn splice(&mut self, run: RunId, at: usize, delete: usize, insert: &str) -> Result<(), String> {
        let (base, steps) = (self.whole.version(), typed(&[Splice { at, delete, insert }]));
        let edit = Edit { run, base: Some(&base), steps: &steps, unit: Unit::Scalar, key: None };
        if !self.cut.holds(&base) {
            self.cut.pull(&self.whole);
        }
        self.cut.splices(run, Some(&base), &[Splice { at: 0, delete: 0, insert: "#" }]);
        let ids = [&mut self.whole, &mut self.cut].map(|document| document.edit(&edit).unwrap().id);
        self.log.push(format!("{run} {at}+{delete} {insert:?} = {:?}", self.whole.text()));
        if ids[0] == ids[1] { Ok(()) } else { Err(self.log.join("\n")) }
    }
}

fn play(seed: u64) -> Result<(), String> {
    let (mut rng, mut whole) = (Rng::with_seed(seed), created(TEXT));
    let begin = |whole: &mut Document, nonce| whole.open_run(&signed("ann", nonce), None).unwrap().id.run;
    let mut runs = [1, 2, 3].map(|nonce| begin(&mut whole, nonce));
    let (mut pair, mut caret) = (Pair { cut: whole.clone(), whole, log: Vec::new() }, 0);
    for step in 4..16 {
        let (who, len) = (rng.usize(..3), pair.whole.text().len());
        caret = if rng.u8(..3) == 0 { rng.usize(..=len) } else { (caret + rng.usize(..7)).saturating_sub(3).min(len) };
        let (run, word, count) = (runs[who], WORDS[rng.usize(..WORDS.len())], rng.usize(1..9));
        match rng.u8(..9) {
            0..3 => {
                for at in 0..word.len() {
                    pair.splice(run, caret, 0, &word[at..=at])?;
                    caret += 1;
                }
            }
            3 | 4 => {
                for _ in 0..count.min(caret) {
                    caret -= 1;
                    pair.splice(run, caret, 1, "")?;
                }
            }
            5 => (0..count.min(len - caret)).try_for_each(|_| pair.splice(run, caret, 1, ""))?,
            6 => pair.splice(run, caret, count.min(len - caret), word)?,
            7 if caret < len => pair.splice(run, caret, (2 * count).min(len - caret), "")?,
            _ => {
                pair.whole.revert(&Selection::Runs(vec![run]), &signed("reviewer", step), None).unwrap();
                pair.log.push(format!("revert {run} = {:?}", pair.whole.text()));
                runs[who] = begin(&mut pair.whole, step);
            }
        }
    }
    Ok(())
}

#[test]
fn an_edit_is_planned_alike_wherever_its_runs_have_forked() {
    let seeds = std::env::var("RETRACT_SEEDS").unwrap_or("0..600".into());
    let (from, to) = seeds.split_once("..").expect("RETRACT_SEEDS is from..to");
    let fails = |&seed: &u64| play(seed).inspect_err(|log| println!("seed {seed}\n{log}")).is_err();
    assert_eq!((from.parse().unwrap()..to.parse().unwrap()).filter(fails).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn so_is_a_claim_on_a_replacement() {
    for seed in [101_226, 300_834, 302_711, 400_577, 403_645] {
        assert_eq!(play(seed), Ok(()), "seed {seed}");
    }
}

/// Three replicas each write in one run, and hear of the others' edits in an order of their own.
#[test]
fn so_are_a_ctrl_z_and_a_redo_of_edits_that_fork() {
    for seed in 0..300 {
        let (mut rng, mut origin) = (Rng::with_seed(seed), created(TEXT));
        let run = origin.open_run(&signed("ann", 1), None).unwrap().id.run;
        let (mut replicas, mut edits) = ([(); 3].map(|()| origin.clone()), Vec::new());
        for word in WORDS {
            let (to, from) = (rng.usize(..3), replicas[rng.usize(..3)].clone());
            replicas[to].pull(&from);
            edits.push(replicas[to].splice(run, rng.usize(..TEXT.len()), rng.usize(..2), word).id);
        }
        for (to, from) in [(0, 1), (0, 2), (1, 2), (1, 0), (2, 0)] {
            let from = replicas[from].clone();
            replicas[to].pull(&from);
        }
        let [last, ..] = replicas.each_mut().map(|replica| replica.splice(run, 0, 0, "Now ").id);
        let first = edits[rng.usize(..edits.len())];
        for redo in [false, true] {
            let undo = OwnUndo { run, base: None, first, last, redo, key: None };
            let ids = replicas.each_mut().map(|replica| replica.undo_own(&undo).unwrap().id);
            assert_eq!(ids, [ids[0]; 3], "seed {seed}");
            assert_eq!(replicas[0].text().starts_with("Now "), redo);
        }
        for replica in &replicas {
            let mut copy = Document::new();
            copy.pull(replica);
            assert_eq!((copy.version(), copy.text()), (replicas[0].version(), replicas[0].text()), "seed {seed}");
        }
    }
}
