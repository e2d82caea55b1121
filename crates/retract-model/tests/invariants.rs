//! What the rule promises of any keys and reviews, also those that no drafter would make. `SEEDS=a..b` plays others.

use std::collections::BTreeSet;

use fastrand::Rng;
use retract_model::{History, SlotId, Step, Target, Version, View};
use retract_prose::{Splice, Styles, apply};

const RUNS: usize = 3;

/// The rows of letters on a page, by their slots, parted at some carets.
fn words(view: &View, carets: &[usize]) -> Vec<Vec<SlotId>> {
    let mut words = vec![Vec::new()];
    for (at, (letter, slot)) in view.text().chars().zip(view.slots()).enumerate() {
        if !letter.is_alphanumeric() || carets.contains(&at) {
            words.push(Vec::new());
        }
        words.last_mut().expect("there is one").extend(slot.filter(|_| letter.is_alphanumeric()));
    }
    words.into_iter().filter(|word| !word.is_empty()).collect()
}

fn key(rng: &mut Rng, caret: usize, len: usize) -> Splice {
    let end = if rng.u8(..4) == 0 { rng.usize(..=len) } else { caret };
    let delete = [0, 0, 0, 1, 1, rng.usize(..8)][rng.usize(..6)].min(end);
    let insert =
        if delete == 1 { "" } else { ["x", "y", "z", " ", " ", "-", ".", "uv ", " w", "net"][rng.usize(..10)] };
    Splice { at: end - delete, delete, insert: insert.into() }
}

fn play(seed: u64) -> Result<(), String> {
    let (mut rng, mut history, mut all) = (Rng::with_seed(seed), History::default(), Version::default());
    history.edit(&mut all, 0, &[Step::Whole("Pay net fees. Then go.".into(), Styles::Take)]);
    let mut stood = BTreeSet::from_iter(words(&history.view(&all), &[]));
    // Each run's caret is after a slot. Its parts start at `changes` that do not go on with a word: see the README's limits.
    let (mut carets, mut changes, mut told) = ([None; RUNS], [const { Vec::new() }; RUNS], format!("seed {seed}"));
    for _ in 0..rng.usize(8..40) {
        let (run, before) = (rng.usize(..RUNS), history.view(&all));
        let caret = |view: &View, slot| view.slots().position(|it| it.is_some() && it == slot).map_or(0, |at| at + 1);
        let mut is_exact = true;
        if let Some(&first) = rng.choice(&changes[run]).filter(|_| rng.u8(..4) == 0) {
            let id = run as u64 + 1;
            let next = rng.choice(&changes[run]).filter(|&&next| next > first);
            let ops = history.ops_between(id, first, next.map_or(usize::MAX, |next| next - 1));
            let target = [Target::Run(id), Target::Run(id), Target::Own(ops.clone()), Target::Ops(ops)];
            let target = target[rng.usize(..4)].clone();
            let takes_back = !history.is_out(&all, &target);
            told += &format!("\n{target:?} out: {takes_back}");
            history.flip(&mut all, target, takes_back);
        } else if !history.is_out(&all, &Target::Run(run as u64 + 1)) {
            let splice = key(&mut rng, caret(&before, carets[run]), before.slots().count());
            let change = history.edit(&mut all, run as u64 + 1, &[Step::Typed(splice.clone())]);
            let was = caret(&before, carets[run]);
            if was == 0 || before.text()[..was].ends_with(' ') || was.abs_diff(splice.at + splice.delete) > 1 {
                changes[run].push(change);
            }
            let (after, wanted) = (history.view(&all), apply(&before.text(), std::slice::from_ref(&splice)));
            let end = splice.at + splice.insert.len();
            carets[run] = after.slots().take(end).last().flatten();
            // Only a key that leaves a blank before its caret can let go of a word that its row held.
            let may_free = !before.held().is_empty() && (end == 0 || wanted[..end].ends_with(' '));
            is_exact = after.text() == wanted || may_free;
            told += &format!("\nrun {}: {splice:?}", run + 1);
            let carets = carets.map(|slot| caret(&after, slot));
            for subset in 0..1 << RUNS {
                stood.extend(words(&after, &Vec::from_iter((0..RUNS).map(|run| carets[run] * (subset >> run & 1)))));
            }
        }
        let now = history.view(&all);
        told += &format!(" = {:?}", now.text());
        if !is_exact {
            return Err(told + "\nthe key is not exact");
        } else if let Some(word) = words(&now, &[]).iter().find(|word| !stood.contains(*word)) {
            return Err(format!("{told}\nthe word {word:?} never stood"));
        }
    }
    Ok(())
}

#[test]
fn a_key_is_its_splice_and_no_review_forms_a_word() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..1000".into());
    let [start, end] = <[_; 2]>::from(seeds.split_once("..").expect("a range")).map(|it| it.parse().expect("a number"));
    let mut faults = Vec::from_iter((start..end).filter_map(|seed| play(seed).err()));
    faults.sort_by_key(String::len);
    assert!(faults.is_empty(), "{} fail:\n{}", faults.len(), faults[..faults.len().min(8)].join("\n\n"));
}
