//! The quick set of seeds. A bug that any seed has found gets a story of its own, since seeds play out differently
//! after each change to the protocol.

use std::collections::BTreeMap;

const THREADS: usize = 4;

fn play(seed: u64) -> retract_sim::Passed {
    retract_sim::run(seed, false).unwrap_or_else(|why| panic!("seed {seed}: {why}"))
}

#[test]
fn the_quick_set_passes_and_exercises_every_fault_and_promise() {
    let mut totals = BTreeMap::<_, u64>::new();
    let play_share = |first| Vec::from_iter((first..200).step_by(THREADS).map(play));
    let played = std::thread::scope(|scope| {
        let shares = Vec::from_iter((0..THREADS as u64).map(|first| scope.spawn(move || play_share(first))));
        Vec::from_iter(shares.into_iter().flat_map(|share| share.join().expect("a seed has failed")))
    });
    for (what, count) in played.into_iter().flat_map(|passed| passed.counts) {
        *totals.entry(what).or_default() += count;
    }
    assert!(totals.values().all(|&count| count > 0), "{totals:#?}");
    assert_eq!(totals.keys().filter(|what| what.starts_with("fault: ")).count(), 25, "{totals:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(play(seed), play(seed));
    }
    assert_ne!(play(0).fingerprint, play(1).fingerprint);
}

// Open bugs that have no story yet. A change to the protocol may hide one from its seed.

#[test]
#[should_panic(expected = "[in_touch] p2 is in touch with every replica")]
fn a_document_that_both_sides_created_is_not_in_touch_without_a_newcomer() {
    play(3_042_016_720);
}

#[test]
#[should_panic(expected = "[in_touch] p8 is in touch with every replica")]
fn no_server_is_in_touch_without_an_edit_that_is_left_on_a_laptop() {
    play(3_042_018_855);
}

#[test]
#[should_panic(expected = "[in_touch] p3 is in touch with every replica")]
fn no_peer_is_in_touch_without_an_edit_that_was_saved_two_seconds_ago() {
    play(3_042_027_897);
}

#[test]
#[should_panic(expected = "p0 answers /runs/d2702b71a0be53bd/passages")]
fn replicas_agree_on_a_passage_after_a_ctrl_z_of_a_resent_edit() {
    play(3_042_023_039);
}

#[test]
#[should_panic(expected = "[removed] p9 lets in partner")]
fn a_returning_server_lets_in_nobody_whose_removal_is_in_reach() {
    play(3_042_026_012);
}

#[test]
#[should_panic(expected = "lack the saved change Run(50620cb6d3b93022)")]
fn servers_have_a_laptops_saved_change_five_seconds_after_the_heal() {
    play(3_042_028_306);
}
