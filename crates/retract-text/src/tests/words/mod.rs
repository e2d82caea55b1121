//! The engine against its model, on seeded stories in small texts: races, levels, Ctrl-Z, pastes, moves and choices.
//!
//! | Fault | What differs |
//! | --- | --- |
//! | `regions` | A replica's text after any change, in any of four orders of arrival, from one reading of the whole document |
//! | `rule` | That reading from the model's of the same slots, at the end or on the page of any key |
//! | `replicas`, `past`, `patches` | Two replicas, a past version of a loaded one from what it was, or an editor's copy |
//! | `exact` | The text after an edit that is not `adjusted`, from its splice |
//! | `origin` | A replica's text from that of a model which was given the same requests |
//!
//! `SEEDS=FIRST..END THREADS=8 cargo test -p retract-text --lib tests::words::the_engine` plays other stories, and
//! prints a shrunk one for each kind of fault, or `SHOW` of them. `STOP_AFTER` ends a long run after so many seconds.

mod play;
mod rule;
mod story;
mod twin;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Instant;

use play::{Fault, Play};
use story::{Act, Story, Way};

fn fault_of(story: &Story, compares_origins: bool) -> Option<(Fault, String)> {
    let mut play = Play::new(story, compares_origins);
    let result = catch_unwind(AssertUnwindSafe(|| play.run(story)))
        .unwrap_or_else(|panic| Err(("panic", format!("{:?}", panic.downcast_ref::<String>()))));
    Some((result.err()?, play.log))
}

fn play_seeds(usual: &str, compares_origins: bool, story: impl Fn(u64) -> Story + Sync) {
    let number = |name| std::env::var(name).map_or(1, |it| it.parse::<usize>().unwrap());
    let range = std::env::var("SEEDS").unwrap_or(usual.into());
    let (first, end) = range.split_once("..").expect("SEEDS is FIRST..END");
    let (seeds, failed) =
        (Mutex::new(first.parse::<u64>().unwrap()..end.parse().unwrap()), Mutex::new(BTreeMap::new()));
    let (start, limit) = (Instant::now(), std::env::var("STOP_AFTER").map_or(u64::MAX, |it| it.parse().unwrap()));
    let work = || {
        for seed in std::iter::from_fn(|| (start.elapsed().as_secs() < limit).then(|| seeds.lock().unwrap().next())?) {
            if let Some(((kind, _), log)) = fault_of(&story(seed), compares_origins) {
                failed.lock().unwrap().entry(kind).or_insert_with(Vec::new).push((log.len(), seed));
            }
        }
    };
    std::thread::scope(|scope| (0..number("THREADS")).for_each(|_| _ = scope.spawn(work)));
    let (mut failed, end) = (failed.into_inner().unwrap(), seeds.into_inner().unwrap().start);
    failed.values_mut().for_each(|seeds| seeds.sort_unstable());
    let seeds = BTreeMap::from_iter(
        failed.into_iter().map(|(kind, all)| (kind, Vec::from_iter(all.into_iter().map(|it| it.1)))),
    );
    println!("Played {first}..{end}. Failed, the shortest first: {seeds:?}");
    for (&kind, seeds) in &seeds {
        for &seed in seeds.iter().take(number("SHOW")) {
            let small = story(seed).shrink(|it| fault_of(it, compares_origins).is_some_and(|it| it.0.0 == kind));
            let ((_, how), log) = fault_of(&small, compares_origins).unwrap();
            println!("== {kind}, seed {seed}: {log}\n{how}\n");
        }
    }
    assert!(seeds.is_empty());
}

#[test]
fn the_engine_reads_what_the_model_does_in_any_order_of_arrival() {
    play_seeds("0..2000", false, Story::new);
}

/// The two find moves, and place their markers, each in a way of its own.
#[test]
fn both_make_the_same_text_of_the_same_requests() {
    play_seeds("0..500", true, |seed| {
        let mut story = Story::new(seed);
        story.acts.retain(|it| !matches!(it.1, Act::Move { .. } | Act::Type { way: Way::Compared, .. }));
        story
    });
}

#[test]
fn the_stories_that_once_failed_pass() {
    for seed in [
        40_201, 40_471, 41_703, 100_102, 101_205, 105_241, 304_237, 304_274, 400_472, 402_218, 403_419, 507_209,
        515_374, 515_894, 601_159, 1_016_942,
    ] {
        assert_eq!(fault_of(&Story::new(seed), false), None, "seed {seed}");
    }
}
