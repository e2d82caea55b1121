//! The engine table: reverts, edits, opening, memory and disk.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::cells::{Samples, name_of, print_header, print_row, report, round, timed};
use crate::engines::{Engine, Name, Splice, Update};
use crate::heap::held_megabytes;
use crate::workload::{AGENT, RECENT, Recordings, Tangle, check, shuffle, splices, tangle, text_of};

const BIG: usize = 3_000_000;
const MOVES: usize = 1_000;
/// An engine that is slower than this at the typing rows is judged by the keys that it got through.
const TYPING_TIME: Duration = Duration::from_secs(5);
const SAMPLE_LIMIT: Duration = Duration::from_secs(120);

/// The rows that one process measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Part {
    /// Local edits.
    Local,
    /// Remote changes.
    Remote,
    /// Reverting, opening, memory and disk, on the big document.
    Big,
    /// The revert after 300,000 and after 30 million keystrokes. Retract only.
    Growth,
    /// The big document with 1,000 moves in it. Retract only.
    Moves,
}

enum Target {
    /// Retract's figure is at most this share of the lowest rival's, in these rows.
    AtMost(f64, &'static [&'static str]),
    /// Retract's is twice the highest of the rivals', other than these.
    Twice(&'static [&'static str]),
    NoMoreThanLoro,
    /// At most twice Retract's own figure in this row.
    Flat(&'static str),
    /// At most 15% above it.
    Near(&'static str),
    None,
}

const ROWS: [(&str, &str, Target); 18] = [
    ("revert own", "Revert the run on its author's replica, ms", Target::AtMost(0.5, &["revert own", "revert other"])),
    ("revert other", "Revert it on another replica, ms", Target::AtMost(0.5, &["revert own", "revert other"])),
    ("apply", "Apply that revert on another replica, ms", Target::AtMost(0.5, &["apply"])),
    ("small", "The revert after 300,000 keystrokes, ms", Target::None),
    ("huge", "The revert after 30 million, ms", Target::Flat("small")),
    ("local", "Local edits, one change each, thousands/s", Target::Twice(&["diamond-types"])),
    ("remote", "Remote changes, one at a time, thousands/s", Target::Twice(&[])),
    ("open", "Open from disk and make one edit, ms", Target::None),
    ("open revert", "Open from disk, make one edit and revert, ms", Target::AtMost(0.5, &["open revert"])),
    ("memory", "Heap after that, MB", Target::AtMost(0.5, &["memory"])),
    ("disk", "The first 3 million keystrokes on disk, MB", Target::NoMoreThanLoro),
    ("disk recent", "300,000 keystrokes, none repeated, on disk, MB", Target::NoMoreThanLoro),
    ("disk all", "The whole big document on disk, MB", Target::NoMoreThanLoro),
    ("moved revert other", "With 1,000 moves in it: the revert, ms", Target::Near("revert other")),
    ("moved apply", "With them, apply that revert, ms", Target::Near("apply")),
    ("moved open", "With them, open from disk and make one edit, ms", Target::Near("open")),
    ("moved memory", "With them, heap after that and the revert, MB", Target::Near("memory")),
    ("moved each", "One of those moves, ms", Target::None),
];

/// Measures the parts for each engine in turn and prints the table. Returns whether all of Retract's results were right.
pub fn run(recordings: &Path, engines: &[Name], parts: &[Part], repeats: usize) -> Result<bool> {
    let mut columns: Vec<(String, Samples)> = engines.iter().map(|name| (name_of(name), Samples::default())).collect();
    for part in parts {
        for (name, samples) in
            columns.iter_mut().filter(|(name, _)| !matches!(part, Part::Growth | Part::Moves) || name == "retract")
        {
            eprintln!("measuring {name}: {}", name_of(part));
            let arguments = ["part", &recordings.to_string_lossy(), name, &name_of(part), &repeats.to_string()];
            samples.gather(&arguments, SAMPLE_LIMIT)?;
        }
    }
    let names = columns.iter().map(|(name, _)| name.clone());
    print_header(&["Work".to_owned()].into_iter().chain(names).chain(["Target".to_owned()]).collect::<Vec<_>>());
    for (figure, title, target) in &ROWS {
        if columns.iter().any(|(_, samples)| samples.median(figure).is_some()) {
            let shown =
                |name: &str| name == "retract" || !(["small", "huge"].contains(figure) || figure.starts_with("moved"));
            let cells =
                columns.iter().map(|(name, samples)| if shown(name) { samples.cell(figure) } else { String::new() });
            let verdict = verdict(&columns, figure, target).unwrap_or_default();
            print_row([title.to_string()].into_iter().chain(cells).chain([verdict]));
        }
    }
    for (name, failure) in columns.iter().filter_map(|(name, samples)| Some((name, samples.failure.as_ref()?))) {
        println!("\n{name} did not finish: {failure}");
    }
    Ok(columns.iter().all(|(name, samples)| name != "retract" || samples.failure.is_none()))
}

fn verdict(columns: &[(String, Samples)], figure: &str, target: &Target) -> Option<String> {
    let of = |engine: &str, figure: &str| columns.iter().find(|(name, _)| name == engine)?.1.median(figure);
    let rivals = columns.iter().map(|(name, _)| name.as_str()).filter(|name| *name != "retract");
    let own = of("retract", figure)?;
    let (bound, at_most) = match target {
        Target::AtMost(share, figures) => {
            let all = rivals.flat_map(|name| figures.iter().filter_map(move |figure| of(name, figure)));
            (share * all.min_by(f64::total_cmp)?, true)
        }
        Target::Twice(except) => {
            let all = rivals.filter(|name| !except.contains(name)).filter_map(|name| of(name, figure));
            (2.0 * all.max_by(f64::total_cmp)?, false)
        }
        Target::NoMoreThanLoro => (of("loro", figure)?, true),
        Target::Flat(other) => (2.0 * of("retract", other)?, true),
        Target::Near(other) => (1.15 * of("retract", other)?, true),
        Target::None => return None,
    };
    let (sign, met) = if at_most { ('≤', own <= bound) } else { ('≥', own >= bound) };
    Some(format!("{sign} {}: {}", round(bound), if met { "met" } else { "**missed**" }))
}

/// Measures one part for one engine in this process.
pub fn measure<E: Engine>(recordings: &Recordings, part: Part, repeats: usize) -> Result<()> {
    match part {
        Part::Local => local::<E>(&splices(recordings.recent()?, 0), repeats),
        Part::Remote => remote::<E>(&splices(recordings.recent()?, 0), repeats),
        Part::Big => big::<E>(recordings, repeats),
        Part::Growth => growth::<E>(recordings, repeats),
        Part::Moves => moves::<E>(recordings, repeats),
    }
}

/// Does the work for as many items as fit in the time. Returns how many, and how many thousands that is a second.
fn rate<T>(items: &[T], mut work: impl FnMut(&T)) -> (usize, f64) {
    let (start, mut done) = (Instant::now(), 0);
    for chunk in items.chunks(1_000).take_while(|_| start.elapsed() < TYPING_TIME) {
        chunk.iter().for_each(&mut work);
        done += chunk.len();
    }
    (done, done as f64 / start.elapsed().as_secs_f64() / 1e3)
}

fn local<E: Engine>(keys: &[Splice], repeats: usize) -> Result<()> {
    for _ in 0..repeats {
        let mut replica = E::create();
        let (done, rate) = rate(keys, |key| replica.edit(*key));
        check(&replica, &text_of(&keys[..done]))?;
        report("local", rate);
    }
    Ok(())
}

fn remote<E: Engine>(keys: &[Splice], repeats: usize) -> Result<()> {
    let empty = E::create().save();
    let mut writer = E::open(&empty, 1);
    writer.share();
    let (written, _) = rate(keys, |key| writer.edit(*key));
    let updates = writer.take_updates();
    let (opening, updates) = updates.split_at(updates.len() - written);
    for _ in 0..repeats {
        let mut replica = E::open(&empty, 2);
        opening.iter().for_each(|update| replica.receive(update));
        let (done, rate) = rate(updates, |update| replica.receive(update));
        check(&replica, &text_of(&keys[..done]))?;
        report("remote", rate);
    }
    Ok(())
}

/// Times the revert, with the encoding of its change, on some replicas. Returns one's change, unless they cannot.
///
/// The texts are checked only afterwards: reading a long one would push the next replica out of the caches.
fn revert<E: Engine>(figure: &str, tangle: &mut Tangle<E>, replicas: Range<usize>) -> Result<Option<Vec<Update>>> {
    let replicas = &mut tangle.replicas[replicas];
    let revert = |replica: &mut E| timed(|| replica.revert(&tangle.run).map(|()| replica.take_updates()));
    let results: Vec<_> = replicas.iter_mut().map(revert).collect();
    for (replica, (updates, time)) in replicas.iter().zip(&results) {
        check(replica, if updates.is_some() { &tangle.reverted } else { &tangle.text })?;
        report(figure, if updates.is_some() { *time } else { f64::NAN });
    }
    Ok(results.into_iter().find_map(|(updates, _)| updates))
}

fn big<E: Engine>(recordings: &Recordings, repeats: usize) -> Result<()> {
    report("disk recent", recordings.history::<E>(RECENT)?.0.size_on_disk() as f64 / 1e6);
    let (mut first, text) = recordings.history::<E>(BIG)?;
    report("disk", first.size_on_disk() as f64 / 1e6);
    open_and_revert("", recordings, (first, &text), repeats)
}

fn moves<E: Engine>(recordings: &Recordings, repeats: usize) -> Result<()> {
    let (mut first, mut text) = recordings.history::<E>(BIG)?;
    let (moved, time) = timed(|| shuffle(&mut first, &mut text, MOVES));
    moved.context("this engine knows no moves")?;
    check(&first, &text)?;
    report("moved each", time / MOVES as f64);
    open_and_revert("moved ", recordings, (first, &text), repeats)
}

/// Adds the agent's run to a history. The figures' names start with `prefix`.
fn open_and_revert<E: Engine>(
    prefix: &str,
    recordings: &Recordings,
    (mut first, text): (E, &str),
    repeats: usize,
) -> Result<()> {
    let (history, named) = (first.save(), |figure| format!("{prefix}{figure}"));
    drop(first);
    let mut unreverted = tangle::<E>(recordings, &history, text)?;
    report(&named("disk all"), unreverted.replicas[0].size_on_disk() as f64 / 1e6);
    open(prefix, &mut unreverted, repeats)?;
    drop(unreverted);
    for _ in 0..repeats {
        let mut tangle = tangle::<E>(recordings, &history, text)?;
        revert(&named("revert other"), &mut tangle, 0..3)?;
        let Some(updates) = revert(&named("revert own"), &mut tangle, AGENT..AGENT + 1)? else { break };
        for replica in &mut tangle.replicas[3..AGENT] {
            let ((), time) = timed(|| updates.iter().for_each(|update| replica.receive(update)));
            check(replica, &tangle.reverted)?;
            report(&named("apply"), time);
        }
    }
    Ok(())
}

/// The file is in the page cache, so this measures the engine and not the disk.
fn open<E: Engine>(prefix: &str, tangle: &mut Tangle<E>, repeats: usize) -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, tangle.replicas[0].save())?;
    for _ in 0..repeats {
        let before = held_megabytes();
        let (replica, opening) = timed(|| {
            let mut replica = E::open(&std::fs::read(&file)?, 100);
            replica.share();
            replica.edit(Splice { at: 0, delete: 0, insert: "x" });
            anyhow::Ok(replica)
        });
        let mut replica = replica?;
        let (reverted, reverting) = timed(|| replica.revert(&tangle.run));
        replica.take_updates();
        let memory = held_megabytes() - before;
        check(&replica, &format!("x{}", if reverted.is_some() { &tangle.reverted } else { &tangle.text }))?;
        report(&format!("{prefix}open"), opening);
        report(&format!("{prefix}memory"), memory);
        report(&format!("{prefix}open revert"), reverted.map_or(f64::NAN, |()| opening + reverting));
    }
    Ok(())
}

fn growth<E: Engine>(recordings: &Recordings, repeats: usize) -> Result<()> {
    for (figure, keystrokes) in [("small", RECENT), ("huge", 10 * BIG)] {
        let (mut first, text) = recordings.history::<E>(keystrokes)?;
        let history = first.save();
        drop(first);
        for _ in 0..repeats {
            revert(figure, &mut tangle::<E>(recordings, &history, &text)?, 0..3)?;
        }
    }
    Ok(())
}
