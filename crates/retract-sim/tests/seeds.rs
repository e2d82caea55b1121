//! The quick set of seeds. A bug that any seed has found gets a story of its own, since seeds play out differently
//! after each change to the protocol.

use std::collections::BTreeMap;

const THREADS: usize = 4;

fn play(seed: u64) -> retract_sim::Passed {
    retract_sim::run(seed, false).unwrap_or_else(|why| panic!("seed {seed}: {why}"))
}

fn play_replacements(seed: u64) -> retract_sim::Passed {
    retract_sim::run_replacements(seed).unwrap_or_else(|why| panic!("replacements in seed {seed}: {why}"))
}

#[test]
fn the_quick_set_passes_and_exercises_every_fault_and_promise() {
    let mut totals = BTreeMap::<_, u64>::new();
    let play_share = |first| Vec::from_iter((first..200).step_by(THREADS).map(play).chain([play_replacements(first)]));
    let played = std::thread::scope(|scope| {
        let shares = Vec::from_iter((0..THREADS as u64).map(|first| scope.spawn(move || play_share(first))));
        Vec::from_iter(shares.into_iter().flat_map(|share| share.join().expect("a seed has failed")))
    });
    for (what, count) in played.into_iter().flat_map(|passed| passed.counts) {
        *totals.entry(what).or_default() += count;
    }
    assert!(totals.values().all(|&count| count > 0), "{totals:#?}");
    assert_eq!(totals.keys().filter(|what| what.starts_with("fault: ")).count(), 27, "{totals:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(play(seed), play(seed));
    }
    assert_ne!(play(0).fingerprint, play(1).fingerprint);
}

/// Each found a bug in release ff5ea87e. They play out differently now, so that they pass shows no bug to be fixed.
#[test]
fn seeds_that_once_failed_pass() {
    for seed in [3_042_016_720, 3_042_018_855, 3_042_023_039, 3_042_026_012, 3_042_027_897, 3_042_028_306] {
        play(seed);
    }
}

#[test]
fn machines_are_replaced_one_after_another() {
    let destroyed = |seed| play_replacements(seed).counts.get("machines destroyed at the end of a drain").copied();
    assert!((0..THREADS as u64).filter_map(destroyed).sum::<u64>() > 1);
}
