//! How passages, differences and reports look in a terminal.

use retract_client::api;

use crate::terminal::{self, FAINT, NOTICE, STRONG, brief, count, line, paint, say};

pub fn warn(message: &str) {
    anstream::eprintln!("{} {}", paint(NOTICE, "warning:"), line(message));
}

pub fn error(error: &api::Error) {
    anstream::eprintln!("{} {}", paint(terminal::BAD, "error:"), terminal::block(&error.message));
    error.passages.iter().for_each(|passage| anstream::eprintln!("{}", excerpt(passage)));
    if error.code == api::Code::CatchingUp {
        anstream::eprintln!("To work on this peer's own copy, which may be old, pass --stale.");
    }
}

/// `marked` is already safe to show. The words around it stop at the ends of its paragraph.
pub fn in_context(before: &str, marked: &str, after: &str) -> String {
    let before = before.rsplit(['\n', '\r']).next().unwrap_or_default().trim_start();
    let after = after.split(['\n', '\r']).next().unwrap_or_default().trim_end();
    format!("{}{marked}{}", paint(FAINT, line(before)), paint(FAINT, line(after)))
}

pub fn excerpt(excerpt: &api::Excerpt) -> String {
    let clause = excerpt.clause.as_ref().map(|clause| format!("[{}] ", brief(clause, 40))).unwrap_or_default();
    format!("  {clause}{}", in_context(&excerpt.before, &paint(STRONG, line(&excerpt.text)), &excerpt.after))
}

pub fn hunks(hunks: &[api::Hunk]) {
    for hunk in hunks {
        say!("  {}", in_context(&hunk.before, &terminal::redline(&hunk.removed, &hunk.inserted), &hunk.after));
    }
}

/// The places that a revert left alone. Prints nothing if there are none.
pub fn kept(kept: &[api::Kept]) {
    if !kept.is_empty() {
        say!("{}", paint(NOTICE, format_args!("Kept {} that others changed:", count(kept.len(), "place"))));
    }
    kept.iter().for_each(|each| say!("  {}", place(each)));
}

pub fn place(place: &api::Kept) -> String {
    let (label, why) = match place.kind {
        api::KeptKind::NotRestored => ("not restored", "deleted or overwritten by"),
        api::KeptKind::AlreadyRemoved => ("already removed", "by"),
        api::KeptKind::NotRemoved => ("not removed", "part of a word changed by"),
        api::KeptKind::Stranded => ("stranded", "written there by"),
    };
    let by = place.by.iter().map(|by| line(&by.author)).collect::<Vec<_>>().join(", ");
    let settled = place.settled_by.as_ref().map(|who| format!(" (settled by {})", line(who))).unwrap_or_default();
    format!("{} “{}”, {why} {by}{settled}", paint(NOTICE, format_args!("{label:<15}")), brief(&place.text, 120))
}

/// `Ana at 2027-01-04 09:30: too harsh`.
pub fn signed(author: &str, time_ms: u64, reason: &str) -> String {
    let reason = if reason.is_empty() { String::new() } else { format!(": {}", line(reason)) };
    format!("{} at {}{reason}", line(author), terminal::time(time_ms))
}

pub fn author(name: &str, kind: api::AuthorKind) -> String {
    format!("{}{}", brief(name, 40), if kind == api::AuthorKind::Agent { " (agent)" } else { "" })
}

pub fn more(next: &Option<String>) {
    if next.is_some() {
        say!("{}", paint(FAINT, "There are more; raise --limit to see them."));
    }
}
