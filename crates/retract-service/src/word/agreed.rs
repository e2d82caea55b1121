//! Words that a reply adds where we have added them too. Their run deletes our copy, so that the words show once, and stay
//! until both runs are taken back. Additions that overlap, as `prior written` and `written and signed`, are joined so.

use std::ops::Range;

use retract_text::{Edit, Marked, Passage, RunId, Step, Traced, Unit, Version};
use rustc_hash::FxHashSet;

use super::outside::Scribe;
use crate::failure::Result;

/// Words or paragraphs.
const MOST_OVERLAPPING: usize = 200;

/// Some bytes of the merged text that one side has added. `by` is their run, and `None` for any of ours.
struct Addition {
    bytes: Range<usize>,
    by: Option<RunId>,
}

fn additions([base, now]: &[Traced; 2], runs: &[RunId]) -> Vec<Addition> {
    let slots = |traced: &Traced, it: &retract_text::Trace| {
        it.slot.map(|first| first..first + traced.text[it.bytes.clone()].chars().count() as u32)
    };
    let mut old = Vec::from_iter(base.traces.iter().filter_map(|it| slots(base, it)));
    old.sort_by_key(|it| it.start);
    let is_new =
        |slot: u32| !old[..old.partition_point(|it| it.start <= slot)].last().is_some_and(|it| it.contains(&slot));
    let mut all = Vec::<Addition>::new();
    for trace in now.traces.iter().filter(|it| it.slot.is_some_and(is_new)) {
        let by = trace.by.filter(|run| runs.contains(run));
        match all.last_mut().filter(|last| (last.bytes.end, last.by) == (trace.bytes.start, by)) {
            Some(last) => last.bytes.end = trace.bytes.end,
            None => all.push(Addition { bytes: trace.bytes.clone(), by }),
        }
    }
    all
}

/// Where a text has some words whole.
fn place_of(text: &str, words: &str) -> Option<usize> {
    let parts = |at: usize| {
        let [before, after] = [&text[..at], &text[at..]].map(|it| Vec::from_iter(it.chars()));
        !retract_prose::joins(&before, &after)
    };
    text.match_indices(words).take(8).map(|(at, _)| at).find(|&at| parts(at) && parts(at + words.len()))
}

/// Some bytes of the merged text that their run deletes, and those of its own that it moves there.
struct Mending {
    run: RunId,
    gone: Range<usize>,
    moved: Option<Range<usize>>,
    is_joined: bool,
}

/// Words that both sides have added at one place.
pub struct Agreed {
    pub words: String,
    pub run: RunId,
    /// Each added more, and the two additions now read as one, which neither side has seen.
    pub is_joined: bool,
}

/// The most words that one text ends with and the other begins with. Paragraphs overlap only by whole ones.
fn overlap<'a>(first: &'a str, second: &str) -> Option<&'a str> {
    let has_lines = [first, second].iter().any(|it| it.contains('\n'));
    let is_gap = |c: char| if has_lines { c == '\n' } else { c.is_whitespace() };
    let (first, second) = (first.trim(), second.trim());
    let ends = first.rmatch_indices(is_gap).take(MOST_OVERLAPPING).map(|(at, gap)| &first[at + gap.len()..]);
    let begins = |end: &&str| second.strip_prefix(end).is_some_and(|rest| rest.starts_with(is_gap));
    ends.filter(|end| !end.starts_with(char::is_whitespace)).filter(begins).last()
}

/// How their addition takes the place of the words that it shares with an end of ours.
fn joined(text: &str, run: RunId, [ours, theirs]: [&Addition; 2]) -> Option<Mending> {
    let [own, other] = [ours, theirs].map(|it| &text[it.bytes.clone()]);
    let (words, are_last) = match [overlap(own, other), overlap(other, own)] {
        [Some(last), first] if first.is_none_or(|it| it.len() < last.len()) => (last, true),
        [last, Some(first)] if last.is_none_or(|it| it.len() < first.len()) => (first, false),
        _ => return None,
    };
    let start = if are_last { own.trim_end().len() - words.len() } else { own.len() - own.trim_start().len() };
    let (before, after) = (&own[..start], &own[start + words.len()..]);
    // Theirs brings its own spaces. If ours lacks those, it has one on the other side, and the two are in order already.
    let (lead, trail) = (&other[..other.len() - other.trim_start().len()], &other[other.trim_end().len()..]);
    let (spaces, moved) = match (before.ends_with(lead) && after.starts_with(trail), are_last) {
        (true, _) => ([lead.len(), trail.len()], Some(theirs.bytes.clone())),
        _ if are_last != (ours.bytes.start < theirs.bytes.start) => return None,
        (false, true) => ([before.len() - before.trim_end().len(), 0], None),
        (false, false) => ([0, after.len() - after.trim_start().len()], None),
    };
    let start = ours.bytes.start + start;
    Some(Mending { run, gone: start - spaces[0]..start + words.len() + spaces[1], moved, is_joined: true })
}

/// How their run leaves one copy of what two additions share, if those are at one place.
fn doubled(text: &str, [first, second]: [&Addition; 2]) -> Option<Mending> {
    let (run, [ours, theirs]) = match (first.by, second.by) {
        (None, Some(run)) => (run, [first, second]),
        (Some(run), None) => (run, [second, first]),
        _ => return None,
    };
    let (gap, [own, other]) =
        (&text[first.bytes.end..second.bytes.start], [ours, theirs].map(|it| &text[it.bytes.clone()]));
    // A space and a word after `Give` are the same as that word and a space before `notice`.
    let is_one_place = text[first.bytes.clone()].starts_with(gap) && text[second.bytes.clone()].ends_with(gap);
    let is_same = text[first.bytes.start..second.bytes.start] == text[first.bytes.end..second.bytes.end];
    if [own, other].iter().any(|it| it.contains(retract_word::OBJECT) || it.trim().is_empty()) {
        return None;
    } else if is_same || is_one_place && place_of(other, own.trim()).is_some() {
        return Some(Mending { run, gone: ours.bytes.clone(), moved: None, is_joined: false });
    }
    is_one_place.then_some(())?;
    // If we have added more, their words go among ours.
    let Some(start) = place_of(own, other).map(|at| ours.bytes.start + at) else {
        return joined(text, run, [ours, theirs]);
    };
    Some(Mending { run, gone: start..start + other.len(), moved: Some(theirs.bytes.clone()), is_joined: false })
}

/// Whether our addition beside their passage looks like another wording of theirs. Only a lawyer can choose between those.
pub fn are_rivals(ours: &str, theirs: &Passage) -> bool {
    let words = |text: &str| {
        FxHashSet::from_iter(
            text.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_lowercase),
        )
    };
    let (own, other) = (words(ours), &words(&theirs.written) - &words(&theirs.original));
    // Any two paragraphs have some words in common.
    let least = if ours.contains('\n') { own.len().min(other.len()).div_ceil(2) } else { 0 };
    own.intersection(&other).count() >= least.max(1)
}

impl Scribe<'_> {
    /// `runs` have just been written on `base`, and are still open.
    pub fn agree(&mut self, base: &Version, runs: &[RunId]) -> Result<Vec<Agreed>> {
        let now = self.document.version();
        let both = self.document.traced_pair([base, &now], &[], &[])?;
        let (text, all) = (&both[1].text, additions(&both, runs));
        let (mut marked, mut moves, mut agreed) = (Vec::new(), Vec::new(), Vec::new());
        let (mut done, mut kept, mut index) = (0, 0, 0);
        while let Some([first, second, ..]) = all.get(index..) {
            index += 1;
            let Some(Mending { run, gone, moved, is_joined }) = doubled(text, [first, second]) else { continue };
            // Where a byte near it is once all are deleted.
            let chars = |at: usize| {
                kept + text[done..at.min(gone.start)].chars().count() + text[gone.end..at.max(gone.end)].chars().count()
            };
            if let Some(own) = moved {
                let (at, end, to) = (chars(own.start), chars(own.end), chars(gone.start));
                moves.extend((to != at && to != end).then_some((run, Step::Move { at, len: end - at, to })));
            }
            marked.push(Marked { text: &text[done..gone.start], inserted: None, deleted: None });
            marked.push(Marked { text: &text[gone.clone()], inserted: None, deleted: Some(run) });
            agreed.push(Agreed { words: text[gone.clone()].trim().to_owned(), run, is_joined });
            (kept, done, index) = (chars(gone.start), gone.end, index + 1);
        }
        if !agreed.is_empty() {
            marked.push(Marked { text: &text[done..], inserted: None, deleted: None });
            self.changes.extend(self.document.write_marked(&now, &marked)?.0);
        }
        for (run, step) in moves {
            let moved = self.document.edit(&Edit { run, base: None, steps: &[step], unit: Unit::Scalar, key: None })?;
            self.keep(moved);
        }
        Ok(agreed)
    }
}
