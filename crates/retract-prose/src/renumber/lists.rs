//! The number that each clause is to have.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::RenumberError;
use super::entries::{Entries, Label};
use crate::Excerpt;

#[derive(Clone, Default)]
pub struct Number {
    /// Empty for an entry without a label.
    pub cited: String,
    pub place: u32,
    /// False where Markdown does the counting.
    pub is_written: bool,
}

/// Its members before the steps and after them. It can run on under several headings.
#[derive(Default)]
struct List {
    then: Vec<usize>,
    now: Vec<usize>,
}

/// Each entry's list now, as an index into the lists.
fn lists(then: &Entries, now: &Entries) -> (Vec<usize>, Vec<List>) {
    let (mut lists, mut by_parent, mut by_next) = (Vec::<List>::new(), FxHashMap::default(), FxHashMap::default());
    for (index, entry) in then.0.iter().enumerate() {
        let Some(label @ Label { kind, place, .. }) = entry.label.as_ref().filter(|it| !it.is_automatic()) else {
            continue;
        };
        let runs_on = by_next.get(&(*kind, label.parts().0)).filter(|(next, _)| next == place).map(|(_, list)| *list);
        let list = *by_parent.entry((entry.parent, *kind)).or_insert(runs_on.unwrap_or(lists.len()));
        by_next.insert((*kind, label.parts().0), (place + 1, list));
        lists.resize_with(lists.len().max(list + 1), List::default);
        lists[list].then.push(index);
    }
    let list_of = now.0.iter().enumerate().map(|(index, entry)| {
        let Some(label) = entry.label.as_ref().filter(|it| !it.is_automatic()) else { return 0 };
        let parent = entry.parent.map(|parent| now.0[parent].was.unwrap_or(then.0.len() + parent));
        let list = *by_parent.entry((parent, label.kind)).or_insert(lists.len());
        lists.resize_with(lists.len().max(list + 1), List::default);
        lists[list].now.push(index);
        list
    });
    (list_of.collect(), lists)
}

/// A place, written like the last part of a label.
fn numeral(like: &Label, place: u32) -> Option<String> {
    let (numeral, model) = (like.kind.numeral(place)?, like.parts().1);
    Some(format!("{numeral:0>width$}", width = if model.starts_with('0') { model.len() } else { 0 }))
}

/// `excerpt` shows some bytes of the text before the steps.
pub fn numbers(
    then: &Entries,
    now: &Entries,
    excerpt: impl Fn(&Range<usize>) -> Excerpt,
) -> Result<Vec<Number>, RenumberError> {
    let ((list_of, lists), mut numbers) = (lists(then, now), vec![Number::default(); now.0.len()]);
    for list in &lists {
        let old = Vec::from_iter(list.then.iter().filter_map(|&index| then.label(index)));
        let members = || list.now.iter().filter_map(|&index| Some((index, now.label(index)?)));
        let is_same = members().map(|(index, label)| (now.0[index].was, label.text)).eq(list
            .then
            .iter()
            .zip(&old)
            .map(|(was, label)| (Some(*was), label.text)));
        let is_all_new = old.is_empty() && members().all(|(index, _)| now.0[index].was.is_none());
        let (is_written, first) =
            (!old.iter().any(|label| label.is_shown()), old.first().map_or(1, |label| label.place));
        if is_same || is_all_new || list.now.is_empty() {
            for (index, label) in members() {
                let cited = if label.is_shown() { label.cited() } else { label.parts().1.to_owned() };
                numbers[index] = Number { cited, place: label.place, is_written };
            }
            continue;
        }
        for (place, label) in (first..).zip(&old) {
            if label.place != place || label.marker.is_inserted() || label.parts().0 != old[0].parts().0 {
                return Err(RenumberError::OutOfSequence(excerpt(&label.span.bytes)));
            } else if is_written && numeral(old[0], place).as_deref() != Some(label.parts().1) {
                return Err(RenumberError::Uncountable(label.text.to_owned()));
            }
        }
        for (place, (index, label)) in (first..).zip(members()) {
            let cited = numeral(old.first().unwrap_or(&label), place);
            let cited = cited.ok_or_else(|| RenumberError::Uncountable(label.text.to_owned()))?;
            numbers[index] = Number { cited, place, is_written };
        }
    }
    for (index, entry) in now.0.iter().enumerate() {
        if let Some(label) = entry.label.as_ref().filter(|it| it.is_automatic()) {
            numbers[index] = Number { cited: label.cited(), place: label.place, is_written: false };
            continue;
        }
        let Some(label) = entry.label.as_ref().filter(|label| label.kind.levels > 0) else { continue };
        // Its stem is made as that of its list was: the `2.` of `2.1` may stand for `2.` or for `ARTICLE II`.
        let model = lists[list_of[index]].then.first().copied().or(entry.was);
        let stem = model.and_then(|model| then.label(model)).unwrap_or(label).parts().0;
        let (bare, separator) = stem.split_at(stem.trim_end_matches(['.', '-']).len());
        let above = model.and_then(|model| then.label(then.0[model].parent?));
        let parent = entry.parent.filter(|&it| now.label(it).is_some_and(|it| it.kind.levels + 1 == label.kind.levels));
        let bare = match parent.map(|parent| &numbers[parent]) {
            Some(parent) if above.map_or(model.is_none() && label.kind.levels > 1, |it| it.text == bare) => {
                parent.cited.clone()
            }
            Some(parent) if above.map_or(model.is_none(), |it| bare.parse() == Ok(it.place)) => {
                parent.place.to_string()
            }
            // It may skip a level, as `2.1.1` straight under `2.`.
            _ => (entry.parent.zip(above))
                .filter(|(parent, above)| now.label(*parent).is_some_and(|it| it.kind == above.kind))
                .and_then(|(parent, above)| {
                    Some(format!("{}.{}", numbers[parent].cited, bare.strip_prefix(above.text)?.strip_prefix('.')?))
                })
                .unwrap_or_else(|| bare.to_owned()),
        };
        numbers[index].cited.insert_str(0, &(bare + separator));
    }
    Ok(numbers)
}
