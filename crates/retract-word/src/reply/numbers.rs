//! Finds the automatic numbers that their file shows otherwise than our copy will, once it has their changes.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::{Change, Comparer};
use crate::{Layout, Opened, State};

/// The number of the line at an offset, as it is printed and as it is cited.
fn number(layout: &Layout, at: u32) -> Option<[String; 2]> {
    let number = layout.lines.get(layout.line_index(layout.token_at(at)))?.number?;
    let printed = number.printed(layout.map);
    (!number.is_bullet(layout.map) && !printed.is_empty()).then(|| [printed, number.cited(layout.map, 0)])
}

impl Comparer<'_> {
    /// Their numbers by the offsets of the file's marks. Of several in a row it has the first, which the others follow.
    pub(super) fn renumbered(&self, changes: &[Change], returned: &Opened) -> FxHashMap<usize, String> {
        let (file, (result, offsets), accepted) = (self.file, self.applied(changes), returned.accepted());
        let (ours, theirs) = (Layout::new(self.base.layout.map, &result), Layout::new(&returned.map, &accepted));
        let (mut found, mut follows) = (FxHashMap::default(), false);
        for (mark, at) in (0..file.chars.len()).filter(|&at| file.track(at).deleted.is_none()).zip(0..) {
            if let ('\n', Some(Ok(own))) = (file.chars[mark], self.places[mark])
                && let Some((old, new)) = offsets[own].and_then(|own| number(&ours, own)).zip(number(&theirs, at))
                && !std::mem::replace(&mut follows, old != new)
                && old[0] != new[0]
            {
                found.insert(mark, new[0].clone());
            }
        }
        found
    }

    /// The base with the changes, and where each of its characters is then.
    fn applied(&self, changes: &[Change]) -> (State, Vec<Option<u32>>) {
        let (base, mut result, mut done) = (self.base.layout.state, State::default(), 0);
        let mut offsets = vec![None; self.base.chars.len()];
        let mut keep = |result: &mut State, Range { mut start, end }: Range<u32>| {
            (start..end).zip(result.chars()..).for_each(|(old, new)| offsets[old as usize] = Some(new));
            while let Some((_, source, _)) = base.at(start).filter(|_| start < end) {
                let next = base.stretches[base.stretches.partition_point(|it| it.end <= start)].end.min(end);
                result.push(&String::from_iter(&self.base.chars[start as usize..next as usize]), None, source, None);
                start = next;
            }
        };
        for change in changes {
            keep(&mut result, std::mem::replace(&mut done, change.at + change.delete)..change.at);
            let mut chars = change.insert.chars();
            for &(len, source) in &change.sources {
                result.push(&String::from_iter(chars.by_ref().take(len as usize)), None, source, None);
            }
        }
        keep(&mut result, done..base.chars());
        (result, offsets)
    }
}
