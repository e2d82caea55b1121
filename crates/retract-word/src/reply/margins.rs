//! Pairs headers and footers by the pages that have them, since editors rename, repeat and drop their parts as they save.

use std::collections::BTreeSet;

use super::pairing::Bag;
use super::side::Side;
use super::{Comparer, Unapplied};
use crate::layout::Flow;
use crate::map::Part;

/// A header or a footer.
struct Margin<'a> {
    flow: &'a Flow,
    name: &'a str,
    is_printed: bool,
    words: String,
    bag: Bag,
}

/// The offset after a section, and its margin on any page, on the first, and on even ones.
type Pages = (usize, [Option<usize>; 3]);

fn margins<'a>(side: &'a Side, part: Part) -> (Vec<Margin<'a>>, Vec<Pages>) {
    let margin = |flow: &'a Flow| {
        let (story, chars) =
            (&side.layout.map.stories[side.layout.map.frame(flow.frame).story as usize], side.chars_of(&flow.lines));
        let (name, is_printed) = (&story.name[..], story.is_printed);
        let words = || side.shown(chars.clone()).split_whitespace().collect();
        (story.part == part).then(|| Margin {
            flow,
            name,
            is_printed,
            words: words(),
            bag: side.bag(chars.clone(), &[]),
        })
    };
    let (all, mut inherited) = (Vec::from_iter(side.layout.flows.iter().filter_map(margin)), [None; 3]);
    let by_name = rustc_hash::FxHashMap::from_iter(all.iter().enumerate().map(|(index, it)| (it.name, index)));
    let pages = Vec::from_iter(side.sections().into_iter().map(|(end, section)| {
        for (slot, name) in inherited.iter_mut().zip(&section.margins[if part == Part::Header { 0 } else { 3 }..]) {
            *slot = name.as_ref().map_or(*slot, |name| by_name.get(&name[..]).copied());
        }
        (end, std::array::from_fn(|page| inherited[if section.pages[page] { page } else { 0 }]))
    }));
    (all, pages)
}

impl Comparer<'_> {
    /// The margins of ours and theirs that are on the same page. Two sections are the same if they share some words.
    fn on_same_pages(&self, ours: &[Pages], theirs: &[Pages]) -> BTreeSet<[Option<usize>; 2]> {
        let (mut start, mut pairs) = (0, BTreeSet::new());
        for (index, (end, new)) in theirs.iter().enumerate() {
            let mut chars =
                (std::mem::replace(&mut start, *end)..*end).filter(|&at| self.file.chars[at].is_alphanumeric());
            let own = match ours.len() == theirs.len() {
                true => Some(index),
                false => chars.find_map(|at| self.places[at]?.ok()).map(|at| ours.partition_point(|it| it.0 <= at)),
            };
            pairs.extend(
                own.and_then(|own| ours.get(own)).into_iter().flat_map(|(_, old)| (0..3).map(|it| [old[it], new[it]])),
            );
        }
        pairs
    }

    pub(super) fn margins(&mut self, part: Part, kind: Unapplied) {
        let (base, file) = (self.base, self.file);
        let ((ours, old_pages), (theirs, new_pages)) = (margins(base, part), margins(file, part));
        let same = self.on_same_pages(&old_pages, &new_pages);
        let mut pairs = Vec::from_iter(same.iter().filter_map(|&[old, new]| old.zip(new)));
        let distance = |&(old, new): &(usize, usize)| {
            (ours[old].words != theirs[new].words, ours[old].bag.distance(&theirs[new].bag))
        };
        pairs.sort_by_cached_key(distance);
        let (mut partners, mut is_done) = (vec![None::<usize>; ours.len()], vec![false; theirs.len()]);
        let (mut refused, mut missed) = (BTreeSet::new(), BTreeSet::new());
        for (old, new) in pairs {
            is_done[new] = true;
            match partners[old] {
                None => {
                    partners[old] = Some(new);
                    self.flows(ours[old].flow, theirs[new].flow);
                }
                Some(first) if theirs[first].words == theirs[new].words => {}
                Some(_) if theirs[new].words.is_empty() => _ = missed.insert(old),
                Some(_) => _ = refused.insert(new),
            }
        }
        missed.extend(same.iter().filter_map(|&[old, new]| old.filter(|_| new.is_none())));
        refused.extend(same.iter().filter_map(|&[old, new]| new.filter(|_| old.is_none())));
        // The others are on no page, or in a section that only one of the two has.
        for (new, margin) in theirs.iter().enumerate().filter(|(new, _)| !is_done[*new]) {
            let is_free = |&old: &usize| {
                partners[old].is_none() && !missed.contains(&old) && ours[old].is_printed == margin.is_printed
            };
            let is_alike = |&old: &usize| ours[old].name == margin.name && ours[old].bag.likeness(&margin.bag) >= 500;
            match (0..ours.len()).filter(is_free).find(is_alike).filter(|_| !margin.words.is_empty()) {
                Some(old) => self.flows(ours[old].flow, margin.flow),
                None => {
                    refused.extend((margin.is_printed && ours.iter().all(|it| it.words != margin.words)).then_some(new))
                }
            }
        }
        for margin in refused.into_iter().map(|new| &theirs[new]).filter(|it| !it.words.is_empty()) {
            self.refuse(kind, file.chars_of(&margin.flow.lines));
        }
        for old in missed.into_iter().filter(|&old| !ours[old].words.is_empty()) {
            match partners[old] {
                None if theirs.iter().all(|it| !it.is_printed || it.words != ours[old].words) => {
                    self.empty(ours[old].flow)
                }
                _ => self.list_deleted(kind, base.chars_of(&ours[old].flow.lines)),
            }
        }
    }
}
