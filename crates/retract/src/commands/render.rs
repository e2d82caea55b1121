//! How passages, differences and reports look in a terminal.

use std::collections::{HashMap, HashSet};

use retract_client::api;

use crate::terminal::{self, FAINT, GOOD, NOTICE, STRONG, brief, line, paint, say, tell};

pub const UNDECIDED: &str = "A write was being agreed when two machines that hold its document went out of reach. Its other \
    holders cannot be drained until one of those is back, or is given up with: retract drain MACHINE";

pub fn warn(message: &str) {
    tell!("{} {}", paint(NOTICE, "warning:"), line(message));
}

pub fn warn_if_short(is_whole: bool, unreachable: &[String]) {
    if !is_whole && !unreachable.is_empty() {
        warn(&format!("no full answer from {}, so the list may be short", unreachable.join(", ")));
    }
}

pub fn error(error: &api::Error, takes_stale: bool) {
    tell!("{} {}", paint(terminal::BAD, "error:"), terminal::block(&error.message));
    error.passages.iter().for_each(|passage| tell!("{}", excerpt(passage)));
    for api::NamedVersion { name, version, created_ms, to, from, .. } in &error.candidates {
        let party = to.iter().chain(from).map(|party| format!(" ({})", brief(party, 40))).collect::<String>();
        tell!("  {}{party} at {}: --base {}", line(name), terminal::time(*created_ms), line(version));
    }
    if takes_stale && error.code == api::Code::CatchingUp {
        tell!("To work on this peer's own copy, which may be old, pass --stale.");
    }
}

/// `marked` is already safe to show. The words around it stop at the ends of its paragraph.
pub fn in_context(before: &str, marked: &str, after: &str) -> String {
    let before = before.rsplit(['\n', '\r']).next().unwrap_or_default().trim_start();
    let after = after.split(['\n', '\r']).next().unwrap_or_default().trim_end();
    format!("{}{marked}{}", paint(FAINT, line(before)), paint(FAINT, line(after)))
}

pub fn excerpt(excerpt: &api::Excerpt) -> String {
    let clause = clause(&excerpt.clause);
    format!("  {clause}{}", in_context(&excerpt.before, &paint(STRONG, line(&excerpt.text)), &excerpt.after))
}

/// Prints the differences, and says how many there are. A sentence that goes from one place to another is one.
pub fn hunks(hunks: &[api::Hunk]) -> usize {
    let mut removed: HashMap<&str, Vec<usize>> = HashMap::new();
    for (index, hunk) in hunks.iter().enumerate().filter(|(_, hunk)| hunk.inserted.is_empty()) {
        removed.entry(hunk.removed.trim()).or_default().push(index);
    }
    let mut source_of = |hunk: &api::Hunk| {
        let sources = removed.get_mut(hunk.inserted.trim()).filter(|_| hunk.removed.is_empty())?;
        retract_prose::holds_sentence(&hunk.inserted.chars().collect::<Vec<_>>()).then(|| sources.pop())?
    };
    let sources: Vec<_> = hunks.iter().map(&mut source_of).collect();
    let vacated: HashSet<_> = sources.iter().flatten().collect();
    for (index, hunk) in hunks.iter().enumerate().filter(|(index, _)| !vacated.contains(index)) {
        let marked = match sources[index] {
            Some(source) => moved("here", &hunk.inserted, source < index),
            None => terminal::redline(&hunk.removed, &hunk.inserted),
        };
        say!("  {}", in_context(&hunk.before, &marked, &hunk.after));
    }
    hunks.len() - vacated.len()
}

fn moved(to: &str, text: &str, from_above: bool) -> String {
    let from = if from_above { "above" } else { "below" };
    paint(GOOD, format_args!("[moved {to} from {from}: {}]", brief(text.trim(), 120)))
}

/// One change of a run, among the words around it.
pub fn passage(passage: &api::Passage) -> String {
    let marked = match passage.moved_from {
        Some(from) if passage.reverted => moved("back here", &passage.present, from <= passage.at),
        Some(from) => moved("here", &passage.present, from <= passage.at),
        None => terminal::redline(&passage.original, &passage.written),
    };
    in_context(&passage.before, &marked, &passage.after)
}

/// `[14.2] `, or nothing outside any clause.
pub fn clause(name: &Option<String>) -> String {
    name.as_ref().map(|name| format!("[{}] ", brief(name, 40))).unwrap_or_default()
}

/// `Ana at 2027-01-04 09:30: too harsh`.
pub fn signed(author: &str, time_ms: u64, reason: &str) -> String {
    let reason = if reason.is_empty() { String::new() } else { format!(": {}", line(reason)) };
    format!("{} at {}{reason}", line(author), terminal::time(time_ms))
}

pub fn author(name: &str, kind: api::AuthorKind) -> String {
    format!("{}{}", brief(name, 40), if kind == api::AuthorKind::Agent { " (agent)" } else { "" })
}

/// The same for one who may have brought in another's work.
pub fn author_or_outside(name: &str, kind: api::AuthorKind, outside: &Option<String>) -> String {
    outside.as_ref().map_or_else(|| author(name, kind), |outside| format!("{} (outside)", brief(outside, 40)))
}

pub fn more(next: &Option<String>) {
    if next.is_some() {
        say!("{}", paint(FAINT, "There are more; raise --limit to see them."));
    }
}
