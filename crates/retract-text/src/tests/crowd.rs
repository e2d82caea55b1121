//! Three people type and erase over each other in a few lines, so that races and derived spaces pile up.

use fastrand::Rng;

use super::replica::{created, typed};
use crate::{Document, Edit, RunId, Splice, Unit, Version};

const AUTHORS: [&str; 3] = ["a", "b", "c"];
const KEYS: [char; 12] = ['a', 'b', 'T', '1', '0', ' ', ' ', '.', ',', '(', ')', '$'];

/// A few keys at one place in a text of `len` characters.
fn burst(rng: &mut Rng, len: usize) -> Vec<(usize, usize, String)> {
    let at = if rng.bool() { (len * rng.usize(..5) + 2) / 4 } else { rng.usize(..=len) }.min(len);
    if rng.u8(..10) >= if len > 120 { 7 } else { 4 } {
        let mut keys: Vec<char> = (0..rng.usize(1..5)).filter_map(|_| rng.choice(KEYS)).collect();
        keys.extend((rng.u8(..8) == 0).then_some('\n'));
        (at..).zip(keys).map(|(at, key)| (at, 0, key.into())).collect()
    } else if rng.u8(..3) == 0 {
        let selected = rng.usize(..14).min(at);
        vec![(at - selected, selected, String::new())]
    } else {
        (0..at).rev().take(rng.usize(1..6)).map(|at| (at, 1, String::new())).collect()
    }
}

/// Sends a splice twice, and gives the version that it leads to.
fn press(document: &mut Document, run: RunId, base: &Version, splice: Splice) -> Version {
    let mut text: Vec<char> = document.text_at(base).unwrap().chars().collect();
    text.splice(splice.at..splice.at + splice.delete, splice.insert.chars());
    let edit = Edit { run, base: Some(base), steps: &typed(&[splice]), unit: Unit::Scalar, key: None };
    let (first, again) = (document.edit(&edit).unwrap(), document.edit(&edit).unwrap());
    assert!(again.id == first.id && again.change.is_none(), "a resend writes nothing");
    assert_eq!(document.text_at(&first.id.into()).unwrap(), String::from_iter(text), "after {splice:?}");
    first.id.into()
}

fn play(seed: u64) {
    let (mut rng, has_reviewer) = (Rng::with_seed(seed), seed % 3 == 2);
    let mut document = created("Pay the fee now. The Buyer shall not.\nSecond line is here.\n");
    let mut runs = AUTHORS.map(|author| document.start(author));
    let (mut bases, mut versions, mut reverts) = (runs.map(|_| document.version()), vec![document.version()], vec![]);
    for _ in 0..300 {
        let who = rng.usize(..3);
        if rng.u8(..30) == 0 {
            reverts.extend((has_reviewer && rng.bool()).then(|| document.take_back(runs[who])));
            (runs[who], bases[who]) = (document.start(AUTHORS[who]), document.version());
        }
        if has_reviewer && rng.u8(..60) == 0 && !reverts.is_empty() {
            document.bring_back(reverts.swap_remove(rng.usize(..reverts.len())));
        }
        if rng.u8(..2) == 0 {
            let heard = &versions[versions.len() - 1 - rng.usize(..versions.len().min(8))];
            let merged = bases[who].heads().iter().chain(heard.heads()).copied().collect();
            bases[who] = if rng.bool() { document.version() } else { merged };
        }
        for (at, delete, insert) in burst(&mut rng, document.text_at(&bases[who]).unwrap().chars().count()) {
            bases[who] = press(&mut document, runs[who], &bases[who], Splice { at, delete, insert: &insert });
            versions.push(document.version());
        }
    }
    document.verify().unwrap();
}

#[test]
fn an_edit_changes_its_base_by_its_splice_alone_and_is_known_again() {
    for seed in (0..12).chain([107, 119, 122]) {
        assert!(std::panic::catch_unwind(|| play(seed)).is_ok(), "seed {seed} fails");
    }
}
