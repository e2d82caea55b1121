//! Places in the text that their changes make of the base.

use std::ops::Range;

use super::Reply;
use crate::{Opened, Thread};

/// A longer stretch is not searched for a comment's words.
const LONGEST_SEARCH: usize = 20_000;
/// How far from a place a word is looked for.
const REACH: usize = 60;

impl Reply {
    /// Leads a stretch of the base to the new text, with all that was put in at its ends.
    fn follower(&self) -> impl Fn(&Range<u32>) -> Range<usize> {
        let mut growth = 0u32;
        let spans = Vec::from_iter(self.changes.iter().map(|change| {
            let (start, len) = (change.at.wrapping_add(growth), change.insert.chars().count() as u32);
            growth = growth.wrapping_add(len).wrapping_sub(change.delete);
            (change.at..change.at + change.delete, start..start + len)
        }));
        move |range| {
            let after = |passed: usize, at: u32| {
                spans[..passed].last().map_or(at, |(old, new)| new.end + at.saturating_sub(old.end))
            };
            let before = spans.partition_point(|(old, _)| old.end < range.start);
            let start = after(before, spans.get(before).map_or(range.start, |(old, _)| old.start.min(range.start)));
            start as usize..after(spans.partition_point(|(old, _)| old.start <= range.end), range.end) as usize
        }
    }

    /// The threads with offsets into `result`, the base after the changes. `returned` is the file that was compared.
    pub fn threads_in(&self, result: &[char], returned: &Opened) -> Vec<Thread> {
        let (follow, theirs) = (self.follower(), Vec::from_iter(returned.accepted().text().chars()));
        let place = |(thread, own): (&Thread, &Thread)| {
            let (near, words) = (follow(&thread.range), &theirs[own.range.start as usize..own.range.end as usize]);
            let searched = result.get(near.clone()).filter(|it| it.len() <= LONGEST_SEARCH && !words.is_empty());
            let found = searched.and_then(|searched| searched.windows(words.len()).position(|it| it == words));
            let range = found.map_or(near.clone(), |by| near.start + by..near.start + by + words.len());
            Thread { range: range.start as u32..range.end as u32, ..thread.clone() }
        };
        self.threads.iter().zip(&returned.threads).map(place).collect()
    }

    /// For each of `not_applied`, the nearest word of `result`.
    pub fn places_in(&self, result: &[char]) -> Vec<Range<u32>> {
        let follow = self.follower();
        let place = |at: u32| {
            let at = follow(&(at..at)).end.min(result.len().saturating_sub(1));
            let is_letter = |at: &usize| result.get(*at).is_some_and(|c| !c.is_whitespace());
            let near = (0..REACH).flat_map(|by| [at + by, at.wrapping_sub(by + 1)]).find(is_letter).unwrap_or(at);
            let start = (0..=near).rev().take(REACH).take_while(is_letter).last().unwrap_or(near);
            start as u32..(near..near + REACH).take_while(is_letter).last().unwrap_or(near) as u32 + 1
        };
        self.not_applied.iter().map(|entry| place(entry.at)).collect()
    }
}
