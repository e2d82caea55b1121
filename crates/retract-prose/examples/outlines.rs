//! Holds the outline to labelled real texts: `cargo run -p retract-prose --example outlines -- FOLDER`.
//!
//! A text is right only if every numbered clause is found under the right parent, and nothing else is.

use std::path::PathBuf;
use std::process::ExitCode;

const LABELS: &str = include_str!("outlines.txt");
const ROMAN: [&str; 12] = ["i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix", "x", "xi", "xii"];

fn expand(word: &str) -> Vec<String> {
    if let Some(inner) = word.strip_prefix('(') {
        return expand(inner.trim_end_matches(')')).iter().map(|label| format!("({label})")).collect();
    }
    if let Some((first, last)) = word.split_once("..") {
        let place = |numeral| ROMAN.iter().position(|each| *each == numeral).expect("a small numeral");
        return ROMAN[place(first)..=place(last)].iter().map(|each| (*each).to_owned()).collect();
    }
    let Some((first, last)) = word.split_once('-') else { return vec![word.replace('_', " ")] };
    let (stem, first) = first.split_at(first.rfind('.').map_or(0, |dot| dot + 1));
    match (first.parse::<u32>(), last.parse::<u32>()) {
        (Ok(first), Ok(last)) => (first..=last).map(|number| format!("{stem}{number}")).collect(),
        _ => (first.as_bytes()[0]..=last.as_bytes()[0]).map(|letter| char::from(letter).to_string()).collect(),
    }
}

/// Each clause as the path of labels that leads to it.
fn wanted(labels: &str) -> Vec<String> {
    let (mut paths, mut parents) = (Vec::<String>::new(), vec![String::new()]);
    for word in labels.split_whitespace() {
        match word {
            "{" => parents.extend(paths.last().cloned()),
            "}" => drop(parents.pop()),
            _ => paths.extend(expand(word).iter().map(|label| format!("{}/{label}", parents[parents.len() - 1]))),
        }
    }
    paths
}

fn found(text: &str) -> Vec<String> {
    let (mut paths, mut parents) = (Vec::new(), vec![String::new()]);
    for clause in retract_prose::outline(text) {
        parents.truncate(clause.depth + 1);
        let mut path = parents[clause.depth].clone();
        if let Some(number) = clause.number {
            path = format!("{path}/{}", &number[number.rfind('(').unwrap_or(0)..]);
            paths.push(path.clone());
        }
        parents.push(path);
    }
    paths
}

/// What is left of `paths` when each of `others` has cancelled one.
fn without(paths: &[String], others: &[String]) -> Vec<String> {
    let mut others = others.to_vec();
    let cancelled =
        |path: &&String| others.iter().position(|other| other == *path).map(|at| others.remove(at)).is_none();
    paths.iter().filter(cancelled).cloned().collect()
}

fn main() -> ExitCode {
    let folder = PathBuf::from(std::env::args_os().nth(1).expect("give the folder that holds the texts"));
    let labels = LABELS.replace("\n  ", " ");
    let (mut texts, mut right, mut clauses, mut missed, mut invented) = (0, 0, 0, 0, 0);
    for (file, labels) in labels.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once(": "))
    {
        let Ok(text) = std::fs::read_to_string(folder.join(file)) else {
            println!("absent {file}");
            continue;
        };
        let (wanted, found) = (wanted(labels), found(&text));
        let (missing, extra) = (without(&wanted, &found), without(&found, &wanted));
        (texts, right, clauses) = (texts + 1, right + usize::from(wanted == found), clauses + wanted.len());
        (missed, invented) = (missed + missing.len(), invented + extra.len());
        if wanted == found {
            println!("right  {file}");
        } else {
            println!("WRONG  {file}\n  missing {}\n  extra   {}", missing.join(" "), extra.join(" "));
        }
    }
    println!("{right} of {texts} texts right; of {clauses} clauses, {missed} missing or misplaced; {invented} extra");
    ExitCode::from(u8::from(texts == 0 || 10 * right < 9 * texts))
}
