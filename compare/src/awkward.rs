//! Histories that tend to push an engine off a cliff, at their stated size and at ten times that.

use std::time::Duration;

use anyhow::{Context, Result};

use crate::cells::{Samples, name_of, print_header, print_row, report, round, timed};
use crate::engines::{Engine, Name, Splice};
use crate::heap::peak_megabytes;
use crate::workload::{apply, check, exchange, rewording};

const LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// One spot overwritten by 10,000 runs
    Overwrites,
    /// Two authors overwrite one spot in turn, 10,000 times
    Duel,
    /// 10,000 edits beside a million deleted characters
    Graveyard,
    /// A 40,000-edit run
    LongRun,
    /// 1,000 reverts and undos of one 200-edit run
    Seesaw,
    /// 100,000 runs
    ManyRuns,
    /// 100 concurrent authors, 200 keys each
    Crowd,
    /// 100 authors in 20 rounds of concurrent typing
    Rounds,
    /// A laptop and an office merge 50,000 keys each
    Laptop,
    /// Every tenth word of a million characters rewritten, as a whole text
    Rewrite,
}

/// Prints each engine's time and peak heap at both sizes. Returns whether Retract finished all with the right text.
pub fn run(engines: &[Name], cases: &[Case], repeats: usize) -> Result<bool> {
    let names = engines.iter().map(|name| format!("{}: ms, MB at 1× → 10×", name_of(name)));
    print_header(&["History".to_owned()].into_iter().chain(names).collect::<Vec<_>>());
    let mut sound = true;
    for case in cases {
        let help = clap::ValueEnum::to_possible_value(case).and_then(|value| value.get_help().cloned());
        let mut row = vec![help.unwrap_or_default().to_string()];
        for engine in engines {
            let mut sizes = Vec::new();
            for scale in ["1", "10"] {
                let mut samples = Samples::default();
                for _ in 0..if *engine == Name::Retract { repeats } else { 1 } {
                    if samples.failure.is_none() {
                        samples.gather(&["case", &name_of(engine), &name_of(case), scale], LIMIT)?;
                    }
                }
                let shown = samples.median("heap").map(|heap| format!("{}, {}", samples.cell("time"), round(heap)));
                sizes.extend(samples.failure.clone().or(shown));
                if samples.failure.is_some() {
                    sound &= *engine != Name::Retract;
                    break;
                }
            }
            row.push(sizes.join(" → "));
        }
        print_row(row);
    }
    Ok(sound)
}

/// Measures one case for one engine in this process.
pub fn measure_case<E: Engine>(case: Case, scale: usize) -> Result<()> {
    let time = match case {
        Case::Overwrites => overwrites::<E>(10_000 * scale),
        Case::Duel => duel::<E>(10_000 * scale),
        Case::Graveyard => graveyard::<E>(10_000 * scale),
        Case::LongRun => long_run::<E>(40_000 * scale),
        Case::Seesaw => seesaw::<E>(1_000 * scale),
        Case::ManyRuns => many_runs::<E>(100_000 * scale),
        Case::Crowd => crowd::<E>(100 * scale, 1, 200),
        Case::Rounds => crowd::<E>(100, 20 * scale, 1),
        Case::Laptop => laptop::<E>(50_000 * scale),
        Case::Rewrite => rewrite::<E>(1_000_000 * scale),
    }?;
    report("time", time);
    report("heap", peak_megabytes());
    Ok(())
}

fn insert(at: usize, insert: &str) -> Splice<'_> {
    Splice { at, delete: 0, insert }
}

/// Made-up words, in lines.
fn prose(len: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut word = || (0..rng.usize(2..9)).map(|_| rng.lowercase()).collect::<String>();
    let vocabulary: Vec<String> = (0..5_000).map(|_| word()).collect();
    let mut text = String::new();
    while text.len() < len {
        text += &vocabulary[rng.usize(..vocabulary.len())];
        text += if rng.u8(..80) == 0 { ".\n" } else { " " };
    }
    text.truncate(len);
    text
}

/// Replicas that start with this text and share their changes.
fn replicas<E: Engine>(count: usize, text: &str) -> Vec<E> {
    let mut first = E::create();
    first.edit(insert(0, text));
    let saved = first.save();
    let mut all: Vec<E> = (1..=count).map(|author| E::open(&saved, author as u64)).collect();
    all.iter_mut().filter(|_| count > 1).for_each(E::share);
    all
}

fn replica<E: Engine>(text: &str) -> E {
    replicas(1, text).remove(0)
}

/// Makes a run and takes it back, if the engine can, and checks the text at both points. The checks are not timed.
fn run_and_revert<E: Engine>(replica: &mut E, after: &str, edits: impl FnOnce(&mut E) -> Option<()>) -> Result<f64> {
    let before = replica.text();
    let (run, writing) = timed(|| {
        replica.begin_tracked_run();
        edits(replica).map(|()| replica.end_tracked_run())
    });
    let run = run.context("cannot")?;
    check(replica, after)?;
    let (reverted, reverting) = timed(|| replica.revert(&run));
    check(replica, if reverted.is_some() { &before } else { after })?;
    Ok(writing + reverting)
}

fn overwrite(replica: &mut impl Engine, turn: usize) {
    replica.edit(Splice { at: 4, delete: 2, insert: ["45", "60", "91"][turn % 3] });
}

fn overwrites<E: Engine>(count: usize) -> Result<f64> {
    let mut replica: E = replica("Pay 30 days.");
    let ((), time) = timed(|| {
        for turn in (1..count).rev() {
            overwrite(&mut replica, turn);
            replica.next_run();
        }
    });
    check(&replica, "Pay 60 days.")?;
    let last = |replica: &mut E| {
        overwrite(replica, 0);
        Some(())
    };
    Ok(time + run_and_revert(&mut replica, "Pay 45 days.", last)?)
}

fn duel<E: Engine>(count: usize) -> Result<f64> {
    let mut pair: Vec<E> = replicas(2, "Pay 30 days.");
    let ((), time) = timed(|| {
        for turn in (0..count).rev() {
            overwrite(&mut pair[turn % 2], turn);
            exchange(&mut pair);
        }
    });
    pair.iter().try_for_each(|replica| check(replica, "Pay 45 days.")).map(|()| time)
}

/// The deleted text is in pieces of 100 characters. Each edit is a new burst right beside it.
fn graveyard<E: Engine>(edits: usize) -> Result<f64> {
    let mut replica: E = replica("<>");
    let piece = prose(100);
    replica.edit_all(&vec![insert(1, &piece); edits]);
    replica.next_run();
    replica.edit(Splice { at: 1, delete: 100 * edits, insert: "" });
    replica.next_run();
    let keys = [
        insert(1, "ab "),
        Splice { at: 1, delete: 3, insert: "" },
        insert(0, "c"),
        Splice { at: 0, delete: 1, insert: "" },
    ];
    let ((), time) = timed(|| keys.iter().cycle().take(edits + 1).for_each(|key| replica.edit(*key)));
    check(&replica, "<ab >").map(|()| time)
}

/// The text after splices that go from its start to its end.
fn after_rising(text: &str, splices: &[Splice]) -> String {
    let (mut result, mut rest) = (String::new(), text);
    for splice in splices {
        let kept = splice.at - result.len();
        result = result + &rest[..kept] + splice.insert;
        rest = &rest[kept + splice.delete..];
    }
    result + rest
}

fn long_run<E: Engine>(edits: usize) -> Result<f64> {
    let text = prose(13 * edits);
    let splices = rewording(&text, edits);
    run_and_revert(&mut replica::<E>(&text), &after_rising(&text, &splices), |replica| {
        splices.iter().for_each(|splice| replica.edit(*splice));
        Some(())
    })
}

fn seesaw<E: Engine>(count: usize) -> Result<f64> {
    let text = prose(5_000);
    let splices = rewording(&text, 200);
    let (mut replica, after) = (replica::<E>(&text), after_rising(&text, &splices));
    replica.begin_tracked_run();
    splices.iter().for_each(|splice| replica.edit(*splice));
    let run = replica.end_tracked_run();
    let mut total = 0.0;
    for turn in 1..=count {
        let (reverted, reverting) = timed(|| replica.revert(&run));
        reverted.context("cannot")?;
        if turn == count {
            check(&replica, &text)?;
        }
        total += reverting + timed(|| replica.undo_revert()).1;
    }
    check(&replica, &after).map(|()| total)
}

fn many_runs<E: Engine>(count: usize) -> Result<f64> {
    let mut replica: E = replica(".");
    let ((), time) = timed(|| {
        for _ in 0..count {
            replica.edit(insert(0, "a "));
            replica.next_run();
        }
    });
    let last = |replica: &mut E| {
        replica.edit(insert(0, "b "));
        Some(())
    };
    Ok(time + run_and_revert(&mut replica, &format!("b {}.", "a ".repeat(count)), last)?)
}

/// Each author types on a line of their own. Only one more replica is timed, which gets their keys one by one, in turn.
fn crowd<E: Engine>(authors: usize, rounds: usize, keys: usize) -> Result<f64> {
    let mut all: Vec<E> = replicas(authors + 1, &"\n".repeat(authors));
    let mut total = 0.0;
    for round in 0..rounds {
        let mut updates = Vec::new();
        for key in 0..keys {
            for (author, replica) in all[..authors].iter_mut().enumerate() {
                replica.edit(insert(author * (round * keys + 1) + round * keys + key, "k"));
                updates.extend(replica.take_updates());
            }
        }
        total += timed(|| updates.iter().for_each(|update| all[authors].receive(update))).1;
        if round + 1 < rounds {
            all[..authors].iter_mut().for_each(|replica| replica.receive_all(&updates));
        }
    }
    check(&all[authors], &("k".repeat(rounds * keys) + "\n").repeat(authors)).map(|()| total)
}

/// Each side types words at random places in its half of the text. Only the merge is timed.
fn laptop<E: Engine>(keys: usize) -> Result<f64> {
    const HALF: usize = 25_000;
    let mut halves = [prose(HALF), prose(HALF)];
    let mut pair: Vec<E> = replicas(2, &halves.concat());
    let mut rng = fastrand::Rng::with_seed(2);
    let typed = prose(keys);
    for (side, (replica, half)) in pair.iter_mut().zip(&mut halves).enumerate() {
        for start in (0..keys).step_by(50) {
            let at = rng.usize(1..half.len());
            let burst: Vec<_> = (0..50).map(|key| insert(side * HALF + at + key, &typed[start + key..][..1])).collect();
            burst.into_iter().for_each(|key| replica.edit(key));
            apply(half, &[insert(at, &typed[start..start + 50])]);
        }
    }
    let ((), time) = timed(|| exchange(&mut pair));
    pair.iter().try_for_each(|replica| check(replica, &halves.concat())).map(|()| time)
}

fn rewrite<E: Engine>(len: usize) -> Result<f64> {
    let text = prose(len);
    let words = text.split(' ').enumerate().map(|(index, word)| if index % 10 == 0 { "Vendor" } else { word });
    let new = words.collect::<Vec<_>>().join(" ");
    run_and_revert(&mut replica::<E>(&text), &new, |replica| replica.rewrite(&new))
}
