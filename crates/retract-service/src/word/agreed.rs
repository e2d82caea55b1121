//! Words that a reply adds where we have added them too. Their run deletes our copy, so that the words show once, and stay
//! until both runs are taken back.

use std::ops::Range;

use retract_text::{Edit, Marked, RunId, Step, Traced, Unit, Version};

use super::outside::Scribe;
use crate::failure::Result;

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
        return Some(Mending { run, gone: ours.bytes.clone(), moved: None });
    }
    // We have added more, so their words go among ours.
    let start = ours.bytes.start + place_of(own, other).filter(|_| is_one_place)?;
    Some(Mending { run, gone: start..start + other.len(), moved: Some(theirs.bytes.clone()) })
}

impl Scribe<'_> {
    /// `runs` have just been written on `base`, and are still open. Gives the words that both have added, each with their run.
    pub fn agree(&mut self, base: &Version, runs: &[RunId]) -> Result<Vec<(String, RunId)>> {
        let now = self.document.version();
        let both = self.document.traced_pair([base, &now], &[], &[])?;
        let (text, all) = (&both[1].text, additions(&both, runs));
        let (mut marked, mut moves, mut agreed) = (Vec::new(), Vec::new(), Vec::new());
        let (mut done, mut kept, mut index) = (0, 0, 0);
        while let Some([first, second, ..]) = all.get(index..) {
            index += 1;
            let Some(Mending { run, gone, moved }) = doubled(text, [first, second]) else { continue };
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
            agreed.push((text[gone.clone()].trim().to_owned(), run));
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
