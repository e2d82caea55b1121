//! Names that one side still uses, when the other has taken them away everywhere else.
//!
//! The two cases mirror each other. The revert removes a name of the run's that others' text uses, or others have
//! replaced a name that the restored text uses.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use memchr::memmem;
use rustc_hash::FxHashSet;

use super::{Hunk, Scene, Window, overlap};
use crate::compare::plain;
use crate::sentences::trim_end;
use crate::span::Ruler;
use crate::words::{is_blank, is_letter};
use crate::{Grain, grain_at, name_key, values};

/// Each name costs a search of the text, so no more than this many are looked for.
const MOST_NAMES: usize = 256;
/// These have a capital, and mean the same in every contract.
const DATES: &str = "January February March April May June July August September October November December \
    Monday Tuesday Wednesday Thursday Friday Saturday Sunday";

pub(super) fn find(scene: &Scene) -> Vec<Range<usize>> {
    let has_capital = |text: &str| capitalised(text).next().is_some();
    if !scene.revert.iter().any(|hunk| has_capital(&hunk.now) || has_capital(&hunk.before)) {
        return Vec::new();
    }
    let (revert, others) = (Vec::from_iter(scene.revert), Vec::from_iter(scene.others()));
    let mut marks = orphans(scene, &revert, &others, |_, _| true);
    // Others may delete the last mention of a name for any reason. It matters if they put another, or cut a definition.
    let replaces = |edit: &Hunk, is_defined: bool| is_defined || has_capital(&edit.now);
    marks.extend(orphans(scene, &Vec::from_iter(scene.unaware()), &revert, replaces));
    marks
}

/// The uses of names that `removers` took away, and that now stand only in `users`, undefined.
fn orphans(
    scene: &Scene,
    removers: &[&Hunk],
    users: &[&Hunk],
    counts: impl Fn(&Hunk, bool) -> bool,
) -> Vec<Range<usize>> {
    let used: FxHashSet<_> = users.iter().flat_map(|hunk| capitalised(&hunk.now)).collect();
    let mut names = BTreeSet::new();
    for hunk in
        removers.iter().filter(|hunk| !used.is_empty() && capitalised(&hunk.before).any(|word| used.contains(&word)))
    {
        let removed =
            removed_names(&scene.window(hunk)).into_iter().filter(|&(_, is_defined)| counts(hunk, is_defined));
        names.extend(removed.map(|(name, _)| name).filter(|name| capitalised(name).any(|word| used.contains(&word))));
    }
    if names.is_empty() {
        return Vec::new();
    }
    // A name that the removers kept, or that the users had before, is known without reading the whole text.
    let known = removers.iter().map(|hunk| &hunk.now).chain(users.iter().map(|hunk| &hunk.before));
    let known = known.flat_map(|text| [text, "\n"]).collect::<String>();
    let mut marks = Vec::new();
    for name in names.iter().take(MOST_NAMES).filter(|name| uses(&known, name).next().is_none()) {
        let (text, chars) = scene.whole();
        let mut ruler = Ruler::new(text);
        let in_users = |found: &Range<usize>| {
            let next = users.get(users.partition_point(|hunk| hunk.range.end <= found.start));
            next.is_some_and(|hunk| overlap(&hunk.range, found))
        };
        let found = uses(text, name).map(|bytes| ruler.span(bytes).chars);
        let orphaned = found.map(|found| (in_users(&found) && !is_quoted(chars, &found)).then_some(found));
        marks.extend(orphaned.collect::<Option<Vec<_>>>().into_iter().flatten());
    }
    marks
}

/// The words that start with a capital, without a plural's `s`.
fn capitalised(text: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let words = text.split(|c| !is_letter(c)).filter(|word| word.len() > 1 && word.starts_with(char::is_uppercase));
    words.map(singular).map(name_key)
}

fn singular(name: &str) -> &str {
    name.strip_suffix('s').unwrap_or(name)
}

/// The rows of capitalised words that a hunk removed all or part of, each with whether it was being defined. The word
/// that starts a sentence has its capital anyway, so it is left out.
fn removed_names(window: &Window) -> Vec<(String, bool)> {
    let (text, start) = (&window.before, window.hunk.range.start - window.start);
    let removed = start..start + window.hunk.before.chars().count();
    let words: Vec<_> = values(text).filter(|word| text[word.start].is_uppercase()).collect();
    let rows = words.chunk_by(|a, b| a.end + 1 == b.start && is_blank(text[a.end]));
    let name = |row: &[Range<usize>]| {
        let last = &row[row.len() - 1];
        let end = last.end - if matches!(text[last.clone()], [.., '\'' | '’', 's']) { 2 } else { 0 };
        let is_defined = is_quoted(text, &(row[0].start..end));
        let lead = trim_end(&text[..row[0].start], |c| !is_letter(c) && !c.is_whitespace() && c.is_ascii()).len();
        let opens = grain_at(&text[..lead], &text[lead..]) > Grain::Word
            || trim_end(&text[..lead], is_blank).last().is_some_and(|c| matches!(c, ')' | ':' | '-' | '#' | '|'));
        let range = row.get(usize::from(opens && !is_defined))?.start..end;
        let name = String::from_iter(&text[range.clone()]);
        let is_name = range.len() > 1 && overlap(&range, &removed) && !DATES.split(' ').any(|date| date == name);
        is_name.then(|| (singular(&name).to_owned(), is_defined))
    };
    rows.filter_map(name).collect()
}

/// Whether a name stands alone in quotation marks, which is how a contract defines it.
fn is_quoted(text: &[char], name: &Range<usize>) -> bool {
    let is_emphasis = |c: &&char| matches!(c, '*' | '_' | '.' | ',');
    let is_quote = |c: Option<&char>| c.is_some_and(|&c| matches!(plain(c), '"' | '\'' | '«' | '»'));
    is_quote(text[..name.start].iter().rev().find(|c| !is_emphasis(c)))
        && is_quote(text[name.end..].iter().find(|c| !is_emphasis(c)))
}

/// The bytes of a name, or of its plural, wherever it is whole words.
fn uses<'a>(text: &'a str, name: &str) -> impl Iterator<Item = Range<usize>> + use<'a> {
    let ends = crate::names::forms(name).into_iter().flat_map(|form| {
        let len = form.len();
        memmem::find_iter(text.as_bytes(), &form).into_owned().map(move |start| (start, start + len))
    });
    ends.filter_map(|(start, end)| {
        let end = end + usize::from(text[end..].starts_with('s'));
        (!text[..start].ends_with(is_letter) && !text[end..].starts_with(is_letter)).then_some(start..end)
    })
}
