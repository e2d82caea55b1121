//! One document's part of a record, with retries joined and each mark traced to its writer.

use std::collections::{BTreeMap, BTreeSet};

use crate::prose::Layout;
pub(crate) use crate::words::marks_of;
use crate::words::spelt;
use crate::{
    Action, Call, Edit, Event, Listing, Note, Outcome, Promise, Read, Report, Revert, Splice, Verdict, is_mark,
};

pub(crate) trait Attempt {
    fn parts(&self) -> (&Call, &str, &Outcome);
}

impl Attempt for Edit {
    fn parts(&self) -> (&Call, &str, &Outcome) {
        (&self.call, &self.key, &self.outcome)
    }
}

impl Attempt for Revert {
    fn parts(&self) -> (&Call, &str, &Outcome) {
        (&self.call, &self.key, &self.outcome)
    }
}

/// All attempts at one write, oldest first.
pub(crate) struct Write<'a, T>(pub Vec<&'a T>);

impl<'a, T: Attempt> Write<'a, T> {
    pub fn request(&self) -> &'a T {
        self.0[0]
    }

    pub fn sent_us(&self) -> u64 {
        self.request().parts().0.sent_us
    }

    pub fn calls(&self) -> impl Iterator<Item = (&'a Call, &'a Outcome)> {
        self.0.iter().map(|attempt| (attempt.parts().0, attempt.parts().2))
    }

    /// The attempts that a peer took, with the name that it gave.
    pub fn accepted(&self) -> impl Iterator<Item = (&'a Call, &'a str)> {
        self.calls().filter_map(|(call, outcome)| match outcome {
            Outcome::Saved(name) | Outcome::Durable(name) => Some((call, name.as_str())),
            _ => None,
        })
    }

    pub fn saved(&self) -> Option<&'a Call> {
        self.calls().find(|(_, outcome)| matches!(outcome, Outcome::Saved(_))).map(|(call, _)| call)
    }

    pub fn refused(&self) -> bool {
        self.calls().all(|(_, outcome)| matches!(outcome, Outcome::Refused(_)))
    }
}

pub(crate) struct Mark {
    /// The edit that wrote it; none for the first text.
    pub writer: Option<usize>,
    pub deleters: Vec<usize>,
    /// Marks of the first text that nobody ever deletes cut the document into stretches, which are numbered here.
    pub stretch: usize,
}

#[derive(Default)]
pub(crate) struct History<'a> {
    pub doc: &'a str,
    pub first_text: &'a str,
    pub earlier_operations: u64,
    /// In the order in which they were first sent, so an edit comes after all that its writer had seen.
    pub edits: Vec<Write<'a, Edit>>,
    pub reverts: Vec<Write<'a, Revert>>,
    pub edit_by_key: BTreeMap<&'a str, usize>,
    pub revert_by_key: BTreeMap<&'a str, usize>,
    /// Each run's edits, in order.
    pub runs: BTreeMap<&'a str, Vec<usize>>,
    pub reverts_of: BTreeMap<&'a str, Vec<usize>>,
    pub marks: BTreeMap<char, Mark>,
    pub reads: Vec<&'a Read>,
    pub recalled: Vec<&'a Read>,
    pub listings: Vec<&'a Listing>,
    pub reports: Vec<&'a Report>,
    /// Words stand for its marks. Only then has it notes, a layout and unsteady marks.
    pub is_prose: bool,
    pub notes: Vec<&'a Note>,
    pub layout: Layout<'a>,
    unsteady: BTreeSet<char>,
    pub settled_us: u64,
    /// The text that the first replica gave once all had settled, and its marks.
    pub final_text: &'a str,
    pub final_marks: BTreeSet<char>,
}

impl<'a> History<'a> {
    pub fn by_document(events: &'a [Event], verdict: &mut Verdict) -> Vec<Self> {
        let mut docs = BTreeMap::<&str, Vec<&Event>>::new();
        let mut settled_us = u64::MAX;
        for event in events {
            match event {
                Event::Created { doc, .. }
                | Event::Edit(Edit { call: Call { doc, .. }, .. })
                | Event::Revert(Revert { call: Call { doc, .. }, .. })
                | Event::Read(Read { call: Call { doc, .. }, .. })
                | Event::Recalled(Read { call: Call { doc, .. }, .. })
                | Event::Listing(Listing { call: Call { doc, .. }, .. })
                | Event::Note(Note { call: Call { doc, .. }, .. })
                | Event::Report(Report { call: Call { doc, .. }, .. }) => docs.entry(doc).or_default().push(event),
                Event::Denied(Call { doc, peer, sent_us, .. }) => {
                    verdict.fail(Promise::Saved, doc, format_args!("{peer} denied the document at {sent_us}"));
                }
                Event::Misled { call: Call { doc, peer, sent_us, .. }, why } => {
                    verdict.fail(Promise::Convergence, doc, format_args!("{peer} at {sent_us} {why}"));
                }
                Event::Settled { at_us } if settled_us == u64::MAX || *at_us > settled_us => settled_us = *at_us,
                Event::Settled { .. } | Event::Peer { .. } | Event::Fault(_) | Event::Claim(_) => {}
            }
        }
        docs.into_iter().filter_map(|(doc, events)| Self::new(doc, &events, settled_us, verdict)).collect()
    }

    fn new(doc: &'a str, events: &[&'a Event], settled_us: u64, verdict: &mut Verdict) -> Option<Self> {
        let mut this = Self { doc, settled_us, ..Self::default() };
        let (mut edits, mut reverts) = (Vec::new(), Vec::new());
        for event in events {
            match event {
                Event::Created { text, history, .. } => (this.first_text, this.earlier_operations) = (text, *history),
                Event::Edit(edit) => edits.push(edit),
                Event::Revert(revert) => reverts.push(revert),
                Event::Read(read) => this.reads.push(read),
                Event::Recalled(read) => this.recalled.push(read),
                Event::Listing(listing) => this.listings.push(listing),
                Event::Report(report) => this.reports.push(report),
                Event::Note(note) => this.notes.push(note),
                _ => {}
            }
        }
        this.is_prose = !this.first_text.chars().any(is_mark) && marks_of(this.first_text).next().is_some();
        (this.edits, this.edit_by_key) = join_retries(edits);
        (this.reverts, this.revert_by_key) = join_retries(reverts);
        for (index, edit) in this.edits.iter().enumerate() {
            this.runs.entry(&edit.request().run).or_default().push(index);
        }
        for (index, revert) in this.reverts.iter().enumerate() {
            this.reverts_of.entry(&revert.request().run).or_default().push(index);
        }
        this.reads.sort_by_key(|read| read.call.sent_us);
        if let Err(why) = this.trace_marks().and_then(|()| this.check_names()).and_then(|()| this.find_final_text()) {
            verdict.unfit(doc, format_args!("{why}"));
            return None;
        }
        if this.is_prose {
            this.layout = Layout::new(&this);
            this.unsteady = this.layout.unsteady(&this);
            verdict.count("documents of prose", 1);
        }
        verdict.count("documents", 1);
        verdict.count("edits", this.edits.len());
        verdict.count("reverts and undos", this.reverts.len());
        verdict.count("reads", this.reads.len());
        Some(this)
    }

    fn find_final_text(&mut self) -> Result<(), String> {
        let read = self.reads.iter().find(|read| self.is_final(&read.call));
        self.final_text = &read.ok_or("no replica was read after the cluster had settled")?.text;
        self.final_marks = marks_of(self.final_text).collect();
        Ok(())
    }

    /// The mark whose place a splice's text shares: the first that it replaces, or else the one before it. Those can be
    /// of different lines, since words that raced a cut show in its hole. The keys of a word go with its first.
    pub fn host(&self, edit: usize, splice: &Splice) -> Option<char> {
        let earlier_key = || {
            let &index = self.edit_by_key.get(self.edit(edit).follows.as_deref()?).filter(|&&index| index < edit)?;
            let [key] = &self.edit(index).splices[..] else { return None };
            let is_begun = !key.inserted.is_empty() && marks_of(&key.inserted).next().is_none();
            (is_begun && splice.inserted.starts_with(&key.inserted)).then(|| self.host(index, key))?
        };
        marks_of(&splice.deleted).next().or_else(earlier_key).or(splice.left)
    }

    fn trace_marks(&mut self) -> Result<(), String> {
        let splices = || self.edits.iter().flat_map(|edit| &edit.request().splices);
        let deleted: BTreeSet<char> = splices().flat_map(|splice| marks_of(&splice.deleted)).collect();
        let mut stretch = 0;
        for mark in marks_of(self.first_text) {
            stretch += usize::from(!deleted.contains(&mark));
            self.marks.insert(mark, Mark { writer: None, deleters: Vec::new(), stretch });
        }
        for (index, edit) in self.edits.iter().enumerate() {
            for splice in &edit.request().splices {
                let stretch = self.host(index, splice).and_then(|it| self.marks.get(&it)).map_or(0, |it| it.stretch);
                for mark in marks_of(&splice.inserted) {
                    if self.marks.insert(mark, Mark { writer: Some(index), deleters: Vec::new(), stretch }).is_some() {
                        return Err(format!("{} was written twice", self.name(mark)));
                    }
                }
            }
        }
        for (index, edit) in self.edits.iter().enumerate() {
            for splice in &edit.request().splices {
                let mut seen = marks_of(&splice.deleted).chain(splice.left).chain(splice.right);
                if let Some(mark) = seen.find(|mark| !self.marks.contains_key(mark)) {
                    return Err(format!("a writer saw {}, which no recorded edit wrote", self.name(mark)));
                }
                for mark in marks_of(&splice.deleted) {
                    self.marks.entry(mark).and_modify(|mark| mark.deleters.push(index));
                }
            }
        }
        Ok(())
    }

    /// Every key that one event names belongs to another, so that later look-ups cannot miss.
    fn check_names(&self) -> Result<(), String> {
        let mut edits: Vec<&String> = self.edits.iter().filter_map(|edit| edit.request().follows.as_ref()).collect();
        let mut reverts = Vec::new();
        for (index, revert) in self.reverts.iter().enumerate() {
            reverts.extend(revert.request().after.iter().map(|key| (key, index)));
            match &revert.request().action {
                Action::Through(last) => edits.push(last),
                Action::Span { first, last } => edits.extend([first, last]),
                Action::Undo(named) => reverts.push((named, index)),
                Action::Run | Action::Unseen => {}
            }
        }
        let earlier = |key: &str, index| self.revert_by_key.get(key).is_some_and(|&named| named < index);
        let edit = edits.into_iter().find(|key| !self.edit_by_key.contains_key(key.as_str()));
        let revert = reverts.into_iter().find(|(key, index)| !earlier(key, *index)).map(|(key, _)| key);
        edit.or(revert).map_or(Ok(()), |key| Err(format!("no earlier write has the key {key}")))
    }

    /// Names a mark in a message, where the character itself would not show.
    pub fn name(&self, mark: char) -> String {
        if self.is_prose { spelt(mark) } else { format!("U+{:X}", u32::from(mark)) }
    }

    pub fn is_final(&self, call: &Call) -> bool {
        call.sent_us >= self.settled_us
    }

    pub fn edit(&self, index: usize) -> &'a Edit {
        self.edits[index].request()
    }

    pub fn edits_of(&self, run: &str) -> &[usize] {
        self.runs.get(run).map_or(&[], Vec::as_slice)
    }

    /// The reverts and undos of a run that a peer may have taken.
    pub fn attempts_on(&self, run: &str) -> impl Iterator<Item = &Write<'a, Revert>> {
        let all = self.reverts_of.get(run).into_iter().flatten();
        all.map(|&index| &self.reverts[index]).filter(|revert| !revert.refused())
    }

    /// The edit's marks that nobody deletes: they show exactly where the edit is held and in effect.
    pub fn witnesses(&self, edit: usize) -> impl Iterator<Item = char> {
        let written = self.edit(edit).splices.iter().flat_map(|splice| marks_of(&splice.inserted));
        written.filter(|mark| self.marks[mark].deleters.is_empty() && !self.unsteady.contains(mark))
    }
}

fn join_retries<T: Attempt>(mut attempts: Vec<&T>) -> (Vec<Write<'_, T>>, BTreeMap<&str, usize>) {
    attempts.sort_by_key(|attempt| attempt.parts().0.sent_us);
    let (mut writes, mut by_key) = (Vec::new(), BTreeMap::new());
    for attempt in attempts {
        let index = *by_key.entry(attempt.parts().1).or_insert_with(|| {
            writes.push(Write(Vec::new()));
            writes.len() - 1
        });
        writes[index].0.push(attempt);
    }
    (writes, by_key)
}
