//! The clauses of a text with their numbers, and the same clauses after some steps.

use std::ops::Range;

use super::origins::Origins;
use crate::outline::{Kind, Marker, lines};
use crate::span::Ruler;
use crate::{Page, Span, around_number, is_line_end};

/// A number without its word, brackets or stop.
#[derive(Clone)]
pub struct Label<'a> {
    /// Empty if Word does the counting.
    pub span: Span,
    pub text: &'a str,
    /// What its line has before it.
    lead: &'a str,
    pub kind: Kind,
    pub place: u32,
    pub marker: Marker<'a>,
}

/// The characters of each line that Word numbers, and a line that begins as it is printed.
pub struct Automatic(Vec<(Range<usize>, String)>);

impl Automatic {
    pub fn of(page: &Page) -> Self {
        Self(page.automatic_numbers().into_iter().map(|(chars, number)| (chars, number + " Title")).collect())
    }

    /// That of the line which holds an offset, read as one of a kind if it can be.
    fn label(&self, at: usize, kind: Option<Kind>) -> Option<Label<'_>> {
        let (chars, line) = self.0.get(self.0.partition_point(|it| it.0.end <= at)).filter(|it| it.0.start <= at)?;
        let marker = Marker::parse(line, true)?;
        let (kind, place) = marker.counts().find(|it| Some(it.0) == kind).or(marker.counts().next())?;
        let span = Span { bytes: 0..0, chars: chars.start..chars.start };
        Some(Label { span, text: marker.label, lead: "", kind, place, marker })
    }
}

impl<'a> Label<'a> {
    pub fn is_automatic(&self) -> bool {
        self.span.chars.is_empty()
    }

    fn new(text: &'a str, ruler: &mut Ruler, marker: Marker<'a>, (kind, place): (Kind, u32)) -> Self {
        let start = marker.label.as_ptr().addr() - text.as_ptr().addr();
        let lead = text[..start].rsplit(is_line_end).next().unwrap_or_default();
        Self { span: ruler.span(start..start + marker.label.len()), text: marker.label, lead, kind, place, marker }
    }

    /// The `14.` and the `2` of `14.2`.
    pub fn parts(&self) -> (&'a str, &'a str) {
        let stem = self.text.rfind(['.', '-']).map_or(1, |at| at + 1);
        self.text.split_at(if self.kind.levels == 0 { 0 } else { stem })
    }

    /// Markdown shows another number for it, as in a list that has `1.` on every item.
    pub fn is_shown(&self) -> bool {
        self.text.parse().is_ok_and(|written: u32| written != self.place)
    }

    pub fn cited(&self) -> String {
        if self.is_shown() { self.place.to_string() } else { self.text.to_owned() }
    }
}

#[derive(Clone, Default)]
pub struct Entry<'a> {
    /// The characters by which it is known again: its label and the one after that, or else its first line.
    pub head: Range<usize>,
    pub label: Option<Label<'a>>,
    pub parent: Option<usize>,
    pub depth: usize,
    /// Its index before the steps.
    pub was: Option<usize>,
    is_moved: bool,
}

/// In the order of the text.
pub struct Entries<'a>(pub Vec<Entry<'a>>);

impl<'a> Entries<'a> {
    pub fn of(page: &'a Page, automatic: &'a Automatic) -> Self {
        let (text, mut ruler, mut open) = (&page.text, Ruler::new(&page.text), Vec::new());
        let entries = page.outline().into_iter().enumerate().map(|(index, clause)| {
            let typed =
                page.typed_number(&clause).zip(clause.count).map(|(it, count)| Label::new(text, &mut ruler, it, count));
            let first_line = || {
                let Span { bytes, chars } = &clause.span;
                chars.start..chars.start + text[bytes.clone()].chars().take_while(|&c| !is_line_end(c)).count()
            };
            let head = typed.as_ref().map_or_else(first_line, |label| label.span.chars.clone());
            let counted =
                || automatic.label(head.start, Some(clause.count?.0)).filter(|it| it.span.chars.start == head.start);
            let label = typed.or_else(counted);
            open.truncate(clause.depth);
            let parent = open.last().copied();
            open.push(index);
            Entry { head: head.start..head.end + 1, label, parent, depth: clause.depth, ..Entry::default() }
        });
        Self(entries.collect())
    }

    pub fn label(&self, index: usize) -> Option<&Label<'a>> {
        self.0[index].label.as_ref()
    }

    /// An entry, and those that enclose it from the inside out.
    pub fn ancestry(&self, index: Option<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(index, |&index| self.0[index].parent)
    }

    /// For each entry, the last one of its depth before it.
    pub fn predecessors(&self) -> impl Iterator<Item = Option<usize>> {
        let mut last = rustc_hash::FxHashMap::default();
        self.0.iter().enumerate().map(move |(index, entry)| last.insert(entry.depth, index))
    }

    /// Those that are left in `text`, and the numbered lines that are new there.
    pub fn followed(&self, text: &'a str, automatic: &'a Automatic, origins: &Origins) -> Self {
        let mut ruler = Ruler::new(text);
        let mut entries = Vec::from_iter(lines(text).filter(|line| !line.aside).filter_map(|line| {
            let count = line.marker.as_ref()?.counts().next()?;
            let label = Label::new(text, &mut ruler, *line.marker?, count);
            Some(Entry {
                head: label.span.chars.start..label.span.chars.end + 1,
                label: Some(label),
                ..Entry::default()
            })
        }));
        let mut others = Vec::new();
        for (index, old) in self.0.iter().enumerate() {
            let Some((at, is_moved)) = origins.survivor(old.head.clone()) else { continue };
            let mut entry = Entry { head: at..at + old.head.len(), was: Some(index), is_moved, ..old.clone() };
            let next = entries.partition_point(|entry| entry.head.end <= at);
            match (entries.get_mut(next).filter(|line| line.head.start <= at), &mut entry.label) {
                (_, Some(old)) if old.is_automatic() => {
                    let Some(label) = automatic.label(at, Some(old.kind)) else { continue };
                    let start = label.span.chars.start;
                    others.push(Entry { head: start..start + 1, label: Some(label), ..entry });
                }
                (Some(line), Some(Label { kind, place, .. })) => {
                    let label = line.label.take().map(|label| Label { kind: *kind, place: *place, ..label });
                    *line = Entry { head: line.head.clone(), label, ..entry };
                }
                (_, None) => others.push(entry),
                // A list can begin on its clause's own line.
                (None, Some(label)) => {
                    let end = origins.survivor(old.head.end - 1..old.head.end).map(|(at, _)| at);
                    label.span.chars = at..entry.head.end - 1;
                    others.extend((end == Some(label.span.chars.end)).then_some(entry));
                }
            }
        }
        let known = rustc_hash::FxHashSet::from_iter(others.iter().map(|it| it.head.start));
        entries.retain(|it| it.was.is_some() || automatic.label(it.head.start, None).is_none());
        for start in automatic.0.iter().map(|it| it.0.start).filter(|start| !known.contains(start)) {
            let new = |label| Entry { head: start..start + 1, label: Some(label), ..Entry::default() };
            entries.extend(automatic.label(start, None).map(new));
        }
        entries.extend(others);
        entries.retain(|entry| entry.was.is_some() || origins.is_new(entry.head.start));
        entries.sort_by_key(|entry| entry.head.start);
        self.nested(text, &entries)
    }

    /// Finds each entry's parent. It comes with that which it had before the steps.
    fn nested(&self, text: &str, entries: &[Entry<'a>]) -> Self {
        let (mut done, mut open, mut staying) = (Vec::<Entry>::new(), Vec::<usize>::new(), 0);
        for (index, mut entry) in entries.iter().cloned().enumerate() {
            staying = staying.max(index + 1);
            staying += entries[staying..].iter().take_while(|it| it.was.is_none() || it.is_moved).count();
            let under_parent = |entry: &Entry| match entry.parent {
                Some(_) => open.iter().position(|&it| done[it].was == entry.parent).map(|depth| depth + 1),
                None => entry.was.map(|_| 0),
            };
            // The labels that it could stand beside, the nearest last, each with its depth.
            let below = entries.get(staying).and_then(|next| Some((under_parent(next)?, next)));
            let around = below.into_iter().chain(open.iter().map(|&it| &done[it]).enumerate());
            let around = Vec::from_iter(around.filter_map(|(depth, it)| Some((depth, it.label.as_ref()?, it.was))));
            let is_twin = |own: &Label, other: &Label| (own.lead, own.text) == (other.lead, other.text);
            if let Some(own) = entry.label.as_mut().filter(|_| entry.was.is_none()) {
                let follows = |&(kind, place): &(Kind, u32)| {
                    around.iter().any(|(_, other, _)| (other.kind, other.place + 1) == (kind, place))
                };
                let line = text[own.span.bytes.start - own.lead.len()..].split(is_line_end).next().unwrap_or_default();
                (own.kind, own.place) = match around.iter().find(|(_, other, _)| is_twin(own, other)) {
                    Some((_, twin, _)) => (twin.kind, twin.place),
                    None if !own.is_automatic() && around_number(line).1.is_none() => continue,
                    None => own.marker.counts().find(follows).unwrap_or((own.kind, own.place)),
                };
            }
            let beside_sibling = || {
                let own = entry.label.as_ref()?;
                let likeness = |(_, other, was): &&(usize, &Label, Option<usize>)| match entry.was {
                    Some(_) => (own.lead == other.lead, was.is_some_and(|was| self.0[was].depth == entry.depth)),
                    None => (own.lead == other.lead, is_twin(own, other)),
                };
                around.iter().filter(|(_, other, _)| other.kind == own.kind).max_by_key(likeness).map(|it| it.0)
            };
            let is_with_parent = |&depth: &usize| !entry.is_moved || depth > 0 && done[open[depth - 1]].is_moved;
            let depth = under_parent(&entry).filter(is_with_parent).or_else(beside_sibling).or(under_parent(&entry));
            open.truncate(depth.or(entry.was.map(|_| entry.depth)).unwrap_or(open.len()));
            entry.parent = open.last().copied();
            entry.depth = entry.was.map_or(open.len(), |_| entry.depth);
            open.push(done.len());
            done.push(entry);
        }
        Self(done)
    }
}
