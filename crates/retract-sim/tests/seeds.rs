//! The quick set of seeds, and every seed that has ever failed.

use std::collections::BTreeMap;

/// A seed plays out differently once the protocol or the simulator changes, so these are a net and not a proof.
/// journal/simulator.md says what each found.
const FAILED_BEFORE: &[u64] = &[
    15, 33, 65, 72, 81, 88, 93, 116, 155, 166, 214, 234, 235, 242, 296, 302, 406, 546, 701, 729, 838, 888, 912, 1279,
    1328, 1567, 1654, 1704, 1857, 1878, 1997, 2020, 2028, 2281, 2311, 2327, 2396, 2550, 2690, 2719, 3711, 3851, 4125,
    4193, 4296, 4375, 4448, 4762, 4983, 5148, 5350, 5424, 5540, 5841, 5914, 5927, 5998, 6182, 6366, 6621, 6830, 7561,
    7714, 8178, 8248, 8748, 9070, 9732, 10237, 11299, 11626, 12468, 13197, 13400, 13423, 14020, 14473, 16471, 19567,
    20775, 24395, 24539, 25371, 26849, 31381, 33032, 33988, 35302, 35308, 37265, 37885, 40953, 43012, 47590, 51176,
    51540, 66174, 68551, 69051, 73823, 83369, 94051, 134069, 146765,
];

fn play(seed: u64) -> retract_sim::Passed {
    retract_sim::run(seed, false).unwrap_or_else(|why| panic!("seed {seed}: {why}"))
}

#[test]
fn the_quick_set_passes_and_exercises_every_fault_and_promise() {
    let mut totals = BTreeMap::<_, u64>::new();
    for (what, count) in (0..200).flat_map(|seed| play(seed).counts) {
        *totals.entry(what).or_default() += count;
    }
    assert!(totals.values().all(|&count| count > 0), "{totals:#?}");
    assert_eq!(totals.keys().filter(|what| what.starts_with("fault: ")).count(), 18, "{totals:#?}");
}

#[test]
fn every_seed_that_ever_failed_passes() {
    FAILED_BEFORE.iter().for_each(|&seed| drop(play(seed)));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(play(seed), play(seed));
    }
    assert_ne!(play(0).fingerprint, play(1).fingerprint);
}
