//! Checks and times the comparison and the checks at a distance on real contracts, given as text files:
//! `cargo run --release -p retract-prose --example compare -- CONTRACT...`

use std::hint::black_box;
use std::time::{Duration, Instant};

use retract_prose::distance::{Edit, Held, Hunk, breaks};
use retract_prose::{Difference, Styles, apply, compare, values};

const SEEDS: u64 = 300;

fn main() -> std::io::Result<()> {
    let mut longest = String::new();
    for path in std::env::args().skip(1) {
        let text = std::fs::read_to_string(&path)?;
        let exact = (0..SEEDS).filter(|&seed| owns_only_its_edits(&text, seed)).count();
        println!("{path}: {exact} of {SEEDS} redrafts own no more than their edits");
        longest = std::cmp::max_by_key(longest, text, String::len);
    }
    if !longest.is_empty() {
        let text = longest.repeat(1_000_000 / longest.len() + 1);
        time_comparisons(&text);
        time_breaks(&text);
    }
    Ok(())
}

/// Changes words, adds sentences, and adds, deletes and moves lines. Restyles all of it for an agent.
fn owns_only_its_edits(old: &str, seed: u64) -> bool {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut lines: Vec<String> = old.trim_end().split("\n\n").map(str::to_owned).collect();
    let old = lines.join("\n\n") + "\n\n";
    let mut untouched: Vec<usize> = (0..lines.len()).collect();
    rng.shuffle(&mut untouched);
    let (mut written, mut moving) = (0, Vec::new());
    for at in untouched.into_iter().take(8) {
        let (line, chars) = (lines[at].clone(), Vec::from_iter(lines[at].chars()));
        let (new, added) = match (rng.u8(..5), rng.choice(Vec::from_iter(values(&chars)))) {
            (0, Some(word)) => {
                (String::from_iter([&chars[..word.start], &['n', 'e', 'w'], &chars[word.end..]].concat()), 1)
            }
            (1, _) => (line + " The Company shall pay for this.", 6),
            (2, _) => (format!("9. Audit. The Company may audit it.\n\n{line}"), 7),
            (3, _) => (String::new(), 0),
            _ => {
                moving.push(line);
                (String::new(), 0)
            }
        };
        (lines[at], written) = (new, written + added);
    }
    lines.retain(|line| !line.is_empty());
    moving.into_iter().for_each(|line| lines.insert(rng.usize(..=lines.len()), line));
    let new = lines.join("\n\n") + "\n\n";
    let taken = compare(&old, &new, Styles::Take);
    assert_eq!(apply(&old, &taken), new, "seed {seed}");
    let restyled = new.replace(['“', '”'], "\"").replace('’', "'").replace('\n', "\r\n");
    [taken, compare(&old, &restyled, Styles::Keep)].iter().all(|differences| words_written(differences) <= written)
}

fn words_written(differences: &[Difference]) -> usize {
    let words = |difference: &Difference| match difference {
        Difference::Splice(splice) => values(&Vec::from_iter(splice.insert.chars())).count(),
        Difference::Restyle(_) | Difference::Move { .. } => 0,
    };
    differences.iter().map(words).sum()
}

fn fastest<T>(work: impl Fn() -> T) -> Duration {
    let time = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    (0..5).map(time).min().unwrap_or_default()
}

fn time_comparisons(old: &str) {
    let words: Vec<&str> = old.split(' ').collect();
    let changing = |step: usize| {
        let mut words = words.clone();
        words.iter_mut().skip(5).step_by(step).for_each(|word| *word = "changed");
        words
    };
    let mut shuffled = words.clone();
    fastrand::Rng::with_seed(1).shuffle(&mut shuffled);
    for (name, new) in [
        ("one word", changing(words.len())),
        ("three words", changing(words.len() / 2 - 5)),
        ("every tenth word", changing(10)),
        ("words shuffled", shuffled),
    ] {
        let new = new.join(" ");
        println!("compare, {name}: {:.1?}", fastest(|| compare(old, &new, Styles::Keep)));
    }
}

/// A run of 2,000 edits among 80,000 others.
fn time_breaks(text: &str) {
    let chars = Vec::from_iter(text.chars());
    let words = Vec::from_iter(values(&chars));
    let hunk =
        |at: usize, before: &str| Hunk::new(words[at].start, String::from_iter(&chars[words[at].clone()]), before);
    let others = (0..words.len()).step_by(2).take(80_000).map(|at| Edit { hunk: hunk(at, "old"), saw_revert: false });
    let others = Vec::from_iter(others);
    let held = Held::new(text, &others);
    let is_plain = |&at: &usize| words[at].len() > 3 && chars[words[at].clone()].iter().all(char::is_ascii_lowercase);
    let places = Vec::from_iter((1..words.len()).step_by(2).filter(is_plain).step_by(15).take(2000));
    for removed in ["promptly", "60 days", "Vendor", "at its own cost and risk"] {
        let revert = Vec::from_iter(places.iter().map(|&at| hunk(at, removed)));
        let marks = breaks(&revert, &held).len();
        println!(
            "breaks, {} times `{removed}`: {marks} marks, {:.2?}",
            revert.len(),
            fastest(|| breaks(&revert, &held))
        );
    }
}
