//! How a reviewer's decisions look in a terminal: the readings of a contested passage, and the spots that a revert leaves.

use std::collections::HashMap;

use retract_client::api;

use super::render;
use crate::connect::handle;
use crate::terminal::{FAINT, NOTICE, STRONG, brief, count, line, paint, say};

/// How many characters of a text are shown where it is not the thing to decide on.
const GLIMPSE: usize = 160;

/// A contested passage under each choice, with `chosen` pointed out. `hunks` are all that the revert would change.
pub fn readings(passage: &api::Passage, chosen: api::Choice, hunks: &[api::Hunk]) {
    let Some(readings) = &passage.readings else { return };
    let (before, after) = lasting_context(passage, hunks);
    let (id, clause) = (paint(FAINT, handle(&passage.id)), render::clause(&passage.clause));
    let written = quoted(&passage.written, GLIMPSE);
    say!("\n{id}  {clause}The run wrote {written}, and {} edited there.", line(&readings.by.join(", ")));
    for (choice, text, removes) in [
        (api::Choice::Exact, &readings.exact, &[][..]),
        (api::Choice::Keep, &readings.keep, &[]),
        (api::Choice::Original, &readings.original, &readings.removes),
    ] {
        let reading = render::in_context(&before, &paint(STRONG, line(text)), &after);
        say!("      {} {:<9} {reading}", if choice == chosen { '>' } else { ' ' }, name_of(choice));
        removals(removes);
    }
}

/// The words around a passage, as far as the revert leaves them alone. Beyond that they would read otherwise.
fn lasting_context(passage: &api::Passage, hunks: &[api::Hunk]) -> (String, String) {
    let (start, end) = (passage.at as usize, (passage.at + passage.len) as usize);
    let earlier = hunks[..hunks.partition_point(|hunk| hunk.at < passage.at)].last();
    let from = earlier.map_or(0, |hunk| hunk.at as usize + hunk.removed.chars().count());
    let later = hunks.get(hunks.partition_point(|hunk| hunk.at as usize <= end));
    let until = later.map_or(usize::MAX, |hunk| hunk.at as usize);
    let skipped = passage.before.chars().count().saturating_sub(start.saturating_sub(from));
    (passage.before.chars().skip(skipped).collect(), passage.after.chars().take(until - end).collect())
}

fn removals(removes: &[api::Removal]) {
    for api::Removal { author, text } in removes {
        let notice = format!("This deletes {}, by {}.", quoted(text.trim(), GLIMPSE), line(author));
        say!("{:18}{}", "", paint(NOTICE, notice));
    }
}

pub fn outvoted(lost: &[api::Outvoted]) {
    for api::Outvoted { passage, chosen, stands, by } in lost {
        let (chosen, stands, by) = (name_of(*chosen), name_of(*stands), line(&by.author));
        let notice =
            format!("For change {}, {by} chose {stands} at the same time. That outranks {chosen}.", handle(passage));
        say!("{}", paint(NOTICE, notice));
    }
}

/// The entries of a report, which its spots name by ID.
pub struct Marks<'a> {
    kept: Vec<&'a api::Kept>,
    check: &'a [api::Check],
    described: HashMap<&'a str, String>,
}

impl<'a> Marks<'a> {
    pub fn new(places: impl IntoIterator<Item = &'a api::Kept>, to_check: &'a [api::Check]) -> Self {
        let places: Vec<_> = places.into_iter().collect();
        let described =
            places.iter().map(|it| (&*it.id, kept(it))).chain(to_check.iter().map(|it| (&*it.id, check(it))));
        Self { described: described.collect(), kept: places, check: to_check }
    }

    /// Lists the spots, if there are any, and says how many.
    pub fn summary(&self, spots: &[api::Spot]) -> usize {
        if !spots.is_empty() {
            let order = if spots.len() > 1 { ", the weightiest first" } else { "" };
            say!("\n{}", paint(NOTICE, format_args!("{} to read{order}:", count(spots.len(), "place"))));
        }
        spots.iter().for_each(|spot| self.spot(spot, &paint(STRONG, quoted(&spot.present, 2 * GLIMPSE))));
        spots.len()
    }

    /// A spot with all that is needed to settle it. `passage` gives the words around it.
    pub fn card(&self, spot: &api::Spot, passage: Option<&api::Passage>) {
        let around = passage.filter(|passage| passage.present == spot.present);
        let reading = |text: &str, lost_before: u32, lost_after: u32| match around {
            Some(api::Passage { before, after, .. }) => {
                let before = (0..lost_before).fold(&before[..], |rest, _| rest.strip_suffix(' ').unwrap_or(rest));
                let after = (0..lost_after).fold(&after[..], |rest, _| rest.strip_prefix(' ').unwrap_or(rest));
                render::in_context(before, &paint(STRONG, line(text)), after)
            }
            None => paint(STRONG, quoted(text, usize::MAX)),
        };
        self.spot(spot, &reading(&spot.present, 0, 0));
        if spot.original != spot.written {
            let (original, written) = (quoted(&spot.original, usize::MAX), quoted(&spot.written, usize::MAX));
            say!("        It said {original}, and the run wrote {written}.");
        }
        for &action in &spot.actions {
            let outcome = spot.outcomes.iter().find(|outcome| outcome.action == action);
            let (name, effect) = wording(action);
            let result = outcome.map(|it| reading(&it.text, it.spaces_before, it.spaces_after));
            say!("        {name:<9} {}", result.unwrap_or(effect.into()));
            removals(outcome.map_or(&[], |outcome| &outcome.removes));
        }
    }

    fn spot(&self, spot: &api::Spot, reading: &str) {
        let stake = match spot.stake {
            api::Stake::Number => "A number",
            api::Stake::Negation => "A negation",
            api::Stake::Sentence => "A sentence",
            api::Stake::Words => "Wording",
            api::Stake::Form => "Spacing or punctuation",
        };
        say!("\n{}  {}{stake}: {reading}", paint(FAINT, short_name(spot)), render::clause(&spot.clause));
        spot.ids.iter().filter_map(|id| self.described.get(&**id)).for_each(|entry| say!("        {entry}"));
    }

    /// Lists the entries that are in no spot any more.
    pub fn settled(&self) {
        let kept = self.kept.iter().map(|it| (&it.id, &it.settled_by));
        for (id, by) in kept.chain(self.check.iter().map(|it| (&it.id, &it.settled_by))) {
            if let Some(by) = by {
                say!("  {} (settled by {})", self.described[&**id], line(by));
            }
        }
    }
}

/// It changes with what the spot says and with what a settlement would delete, so nobody settles what they have not read.
pub fn short_name(spot: &api::Spot) -> String {
    let removed = spot.outcomes.iter().flat_map(|outcome| &outcome.removes).map(|removal| &removal.text);
    handle(&format!("{:?}", spot.ids.iter().take(1).chain([&spot.present]).chain(removed).collect::<Vec<_>>()))
}

pub fn kept(place: &api::Kept) -> String {
    let (label, why) = match place.kind {
        api::KeptKind::NotRestored => ("not restored", "deleted or overwritten by"),
        api::KeptKind::AlreadyRemoved => ("already removed", "by"),
        api::KeptKind::NotRemoved => ("not removed", "part of wording changed by"),
        api::KeptKind::Stranded => ("stranded", "written there by"),
    };
    format!(
        "{} {}, {why} {}",
        paint(NOTICE, format_args!("{label:<15}")),
        quoted(&place.text, GLIMPSE),
        names(&place.by)
    )
}

fn check(entry: &api::Check) -> String {
    let (label, why) = match entry.why {
        api::Why::Unread => ("new sentence", "stood in no earlier version"),
        api::Why::Beside => ("may depend", "was written beside text that has now gone or come back"),
        api::Why::Copied if entry.len == 0 => ("last copy gone", "is left here of a sentence that stood twice"),
        api::Why::Copied => ("copied", "repeats the run's words"),
        api::Why::Numbering => ("numbering", "is doubled or out of sequence"),
        api::Why::Reference => ("reference", "cites a clause whose number has changed or gone"),
        api::Why::Term => ("term", "is now undefined, or replaced everywhere else"),
        api::Why::Markup => ("markup", "has marks that no longer pair"),
        api::Why::Merged if entry.repeated => ("made twice", "is from an edit that two peers have each made"),
        api::Why::Merged => ("merged", "was formed by two edits made at once"),
        api::Why::Unauthorized => ("access ended", "was changed by someone whose access had ended"),
        api::Why::Renamed => ("access ended", "the title was set by someone whose access had ended"),
        api::Why::Shared => ("access ended", "sharing was changed by someone whose access had ended"),
        api::Why::Created => ("access ended", "the document was made by someone whose access had ended"),
    };
    let by = if entry.by.is_empty() { String::new() } else { format!(" ({})", names(&entry.by)) };
    let is_setting = matches!(entry.why, api::Why::Renamed | api::Why::Shared | api::Why::Created);
    let text = if is_setting { String::new() } else { quoted(&entry.text, 2 * GLIMPSE) + " " };
    format!("{} {text}{why}{by}", paint(NOTICE, format_args!("{label:<15}")))
}

fn names(responsible: &[api::Responsible]) -> String {
    let mut names: Vec<&str> = responsible.iter().map(|by| &*by.author).collect();
    names.sort_unstable();
    names.dedup();
    line(&names.join(", "))
}

fn quoted(text: &str, most: usize) -> String {
    if text.is_empty() { "nothing".into() } else { format!("“{}”", brief(text, most)) }
}

fn name_of(choice: api::Choice) -> &'static str {
    match choice {
        api::Choice::Exact => "exact",
        api::Choice::Keep => "keep",
        api::Choice::Original => "original",
    }
}

/// An action's name on the command line, and what it leads to.
fn wording(action: api::Settlement) -> (&'static str, &'static str) {
    match action {
        api::Settlement::Leave => ("leave", "left as it is"),
        api::Settlement::Remove => ("remove", "without the words that were left over"),
        api::Settlement::Restore => ("restore", "as before the run"),
        api::Settlement::Keep => ("keep", "as before the revert"),
    }
}

pub fn settled_how(action: api::Settlement) -> &'static str {
    wording(action).1
}
