//! All that there is to say about the edits of one revert or undo. Only the lines that others have met are read.

use rustc_hash::{FxHashMap, FxHashSet};

use super::check::Mark;
use super::entries::{Entry, passage_of};
use super::lines::Lines;
use super::lines::size_at;
use super::meter::{affords, is_spent};
use super::reader::{Reader, Zone};
use super::report::{NAME_STEPS, Named};
use super::spots::OpenSpot;
use super::trace::Traced;
use crate::local::{Op, Slots};
use crate::{KeptKind, Side, Why};

#[derive(Default)]
pub(super) struct Findings {
    pub kept: Vec<Named<Entry>>,
    pub check: Vec<Named<Mark>>,
    pub spots: Vec<OpenSpot>,
    /// The text of the places that have been settled and still show.
    pub left: Vec<Slots>,
}

/// Which marks are wanted.
pub(super) struct Filter {
    /// Otherwise only those that are not settled.
    pub with_settled: bool,
    /// Of marks with one name, the first counts.
    pub seen: FxHashSet<String>,
    /// But it has the longest text that any of them has.
    pub longest: FxHashMap<String, Vec<Slots>>,
}

impl Filter {
    pub fn new(with_settled: bool) -> Self {
        Self { with_settled, seen: FxHashSet::default(), longest: FxHashMap::default() }
    }

    pub fn passes<T>(&mut self, named: &Named<T>) -> bool {
        (self.with_settled || named.settled_by.is_none()) && self.seen.insert(named.id.clone())
    }
}

impl Reader<'_> {
    pub fn findings(&self, filter: &mut Filter) -> Findings {
        let (view, mut findings, mut open, mut pastes) = (self.view, Findings::default(), Vec::new(), Vec::new());
        for entry in self.departures().into_iter().take_while(|_| !is_spent()) {
            if let Some(mark) = self.pasted(&entry) {
                pastes.push(mark);
            } else if entry.is_held || self.decider(&entry, None).is_none() {
                open.push(entry);
            } else if filter.with_settled && affords(NAME_STEPS) {
                findings.kept.extend(Some(self.name(entry, None)).filter(|it| filter.passes(it)));
            }
        }
        let (mut cut, mut marks) = (Vec::new(), self.emptied_by_moves());
        let (wanted, mut open) = (self.zones_to_read(&open), open.into_iter().peekable());
        let is_wanted = |zone: &Zone| {
            let next = wanted.get(wanted.partition_point(|it| it.touched.end <= zone.touched.start));
            next.is_some_and(|it| it.touched.start < zone.touched.end)
        };
        let read = |lines: &Lines, passages: &mut [Traced]| {
            let own = std::iter::from_fn(|| open.next_if(|entry| entry.part < passages[passages.len() - 1].parts.end));
            let (at, len) = lines.extent(&lines.all());
            let emptied = marks.extract_if(.., |mark| (at..=at + len).contains(&mark.at));
            lines.add_findings((own.collect(), emptied.collect()), passages, filter, &mut findings);
            cut.extend(passages.iter().take_while(|_| !is_spent()).flat_map(|passage| lines.cut_sentences(passage)));
        };
        if !wanted.is_empty() && self.each_zone(is_wanted, read).is_err() {
            // With too many passages to list, the lines are marked as a whole.
            let extent = |it: &Zone| [it.text.start, it.text.end].map(|offset| size_at(view, offset));
            marks.extend(
                wanted.iter().map(extent).map(|[start, end]| Mark::new(Why::Unread, (start, end - start), Vec::new())),
            );
        }
        if is_spent() {
            return findings;
        }
        findings.kept.extend(open.map(|entry| self.name(entry, None)).filter(|it| filter.passes(it)));
        let breaks = self.breaks(&cut);
        let meets = |a: &Mark, b: &Mark| a.why == b.why && a.at < b.at + b.len && b.at < a.at + a.len;
        pastes.retain(|paste| !breaks.iter().any(|mark| meets(mark, paste)));
        marks.extend([breaks, pastes, self.move_marks()].into_iter().flatten());
        for named in view.name_marks(marks, filter) {
            let moves =
                if named.mark.moved && self.taken { self.moves_behind(&named.mark) } else { Default::default() };
            findings.spots.extend(named.settled_by.is_none().then(|| view.lone_spot(&named, moves)));
            findings.check.push(named);
        }
        findings
    }

    /// Those that have one of some entries, or that others have met.
    fn zones_to_read(&self, entries: &[Entry]) -> Vec<Zone> {
        let has_entry = |zone: &Zone| {
            let next = entries.get(entries.partition_point(|entry| entry.part < zone.touched.start));
            next.is_some_and(|entry| entry.part < zone.touched.end)
        };
        let mut zones =
            if entries.is_empty() && self.unaware().is_empty() { Vec::new() } else { self.zones(|_| false) };
        zones.retain(|zone| !is_spent() && (has_entry(zone) || self.has_met(zone)));
        zones
    }

    /// Whoever has decided a place without settling it: they made it with the outcome in view, or made a `choice` for
    /// its passage with it in view. Stranded words outlive `original`.
    fn decider(&self, Entry { kind, by, .. }: &Entry, choice: Option<Op>) -> Option<Op> {
        let is_aware = !by.is_empty() && by.iter().all(|&op| self.is_aware(op));
        let own = is_aware.then(|| by.iter().copied().min_by_key(|&op| self.view.author(op))).flatten();
        let choice = choice.filter(|&choice| by.iter().all(|&op| self.memo.saw(choice, op)));
        own.or(choice).filter(|_| *kind != KeptKind::Stranded)
    }

    fn name(&self, mut entry: Entry, choice: Option<Op>) -> Named<Entry> {
        let (view, id) = (self.view, self.view.history.anchor(entry.ends()[0], Side::Before).to_string());
        let settled_by =
            view.settler(&id).or_else(|| self.decider(&entry, choice).map(|op| view.author(op).to_owned()));
        entry.by = view.earliest(entry.by);
        Named { id, settled_by, mark: entry }
    }
}

impl Lines<'_> {
    fn add_findings(
        &self,
        (entries, mut marks): (Vec<Entry>, Vec<Mark>),
        passages: &mut [Traced],
        filter: &mut Filter,
        findings: &mut Findings,
    ) {
        let (reader, view, mut kept) = (self.reader, self.reader.view, Vec::new());
        for index in (0..passages.len()).take_while(|_| !is_spent()) {
            if self.is_met(&passages[index]) {
                self.trace(passages, index);
            }
        }
        let cells_of = |entry: &Entry| self.cells_between(entry.ends()[0], entry.ends()[1]);
        for mut entry in entries.into_iter().take_while(|_| !is_spent()) {
            let passage = passage_of(passages, cells_of(&entry).start);
            if entry.is_held {
                entry.by.extend(self.holders(&passages[passage], &cells_of(&entry)));
            }
            kept.push((passage, entry));
        }
        let choices =
            Vec::from_iter(passages.iter().map(|it| std::cell::LazyCell::new(|| view.choice_about(&it.edits))));
        let later = self.later_rows(passages);
        let rows = later.iter().take_while(|_| !is_spent());
        kept.extend(rows.filter_map(|row| self.stranded(passages, row, |passage| *choices[passage])));
        kept.sort_by_key(|(passage, entry)| (*passage, entry.at, entry.len.chars > 0));
        let named =
            kept.into_iter().take_while(|_| affords(NAME_STEPS)).map(|(at, it)| (at, reader.name(it, *choices[at])));
        let mut kept = Vec::from_iter(named);
        let left = kept.iter().map(|it| &it.1).filter(|it| it.mark.len.chars > 0 && view.settler(&it.id).is_some());
        findings.left.extend(left.flat_map(|it| &it.mark.slots).filter(|slots| !slots.first().is_space()));
        let count = |slots: &[Slots]| slots.iter().map(|it| it.len()).sum::<u32>();
        for (_, Named { id, mark, .. }) in kept.iter().filter(|it| it.1.settled_by.is_none()) {
            let longest = filter.longest.entry(id.clone()).or_default();
            if count(longest) < count(&mark.slots) {
                longest.clone_from(&mark.slots);
            }
        }
        kept.retain(|it| filter.passes(&it.1));
        drop(choices);
        marks.extend(self.marks(&later));
        let check = view.name_marks(marks, filter);
        let open = kept.iter().filter(|it| it.1.settled_by.is_none()).map(|(passage, named)| (*passage, named));
        findings.spots.extend(self.spots(passages, open, check.iter().filter(|it| it.settled_by.is_none())));
        findings.kept.extend(kept.into_iter().map(|(_, named)| named));
        findings.check.extend(check);
    }
}
