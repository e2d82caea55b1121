//! Plays the cases of `tests/drafting` and `tests/semantics` on the model. Their files say what each key means.

mod drafting;
mod semantics;

use retract_prose::Splice;
use toml::{Table, Value};

/// Plays each case of a file, and fails with those that go wrong.
fn play_all(source: &str, play: impl Fn(&str, &[&Table]) -> Result<(), String>) {
    let file: Table = source.parse().expect("it is TOML");
    let play = |case: &Table| {
        let steps: Vec<&Table> = case["steps"].as_array()?.iter().filter_map(Value::as_table).collect();
        Some(format!("{}\n    {}", case["name"], play(case["text"].as_str()?, &steps).err()?))
    };
    let cases = file["case"].as_array().expect("it has cases");
    let wrong: Vec<String> = cases.iter().filter_map(Value::as_table).filter_map(play).collect();
    assert!(wrong.is_empty(), "{} of {} fail:\n{}", wrong.len(), cases.len(), wrong.join("\n"));
}

fn string<'a>(step: &'a Table, key: &str) -> Option<&'a str> {
    step.get(key).and_then(Value::as_str)
}

fn strings<'a>(step: &'a Table, key: &str) -> Vec<&'a str> {
    match step.get(key) {
        Some(Value::Array(all)) => all.iter().filter_map(Value::as_str).collect(),
        _ => string(step, key).into_iter().collect(),
    }
}

fn number(step: &Table, key: &str) -> usize {
    step.get(key).and_then(Value::as_integer).unwrap_or(0) as usize
}

/// The splices, last first, that `before[old|new]after` stands for.
fn locate(text: &str, pattern: &str) -> Vec<Splice> {
    let (before, rest) = pattern.split_once('[').expect("it is an edit");
    let (old, rest) = rest.split_once('|').expect("it is an edit");
    let (new, after) = rest.split_once(']').expect("it is an edit");
    let (head, tail) = old.split_once('…').unwrap_or((old, ""));
    let found = (0..=text.len()).rev().filter(|&at| text.is_char_boundary(at)).filter_map(|at| {
        let rest = text[at..].strip_prefix(head).filter(|_| text[..at].ends_with(before))?;
        let skipped = rest.find(&format!("{tail}{after}")).filter(|&found| found == 0 || old.contains('…'))?;
        let delete = text[at..at + head.len() + skipped + tail.len()].chars().count();
        Some(Splice { at: text[..at].chars().count(), delete, insert: new.into() })
    });
    found.collect()
}

fn require(holds: bool, what: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(what()) }
}
