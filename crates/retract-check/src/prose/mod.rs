//! Documents of words. What holds for marks is checked for them too. This adds what only prose can show: the text's
//! wording (`wording`), who gets in (`access`), and whether replies and listings are true (`replies`).

mod access;
mod replies;
mod wording;

use std::collections::{BTreeMap, BTreeSet};

use crate::faults::Timeline;
use crate::history::{History, marks_of};
use crate::standing::Standing;
use crate::{Deed, Gesture, Verdict};

pub(crate) fn check(history: &History, standing: &Standing, timeline: &Timeline, verdict: &mut Verdict) {
    wording::check(history, standing, verdict);
    access::check(history, timeline, verdict);
    replies::check(history, verdict);
}

/// Who has worked where. The rules of a revert may make an exception only where two runs have met.
#[derive(Default)]
pub(crate) struct Layout<'a> {
    /// For each mark, the line of the first text that it belongs to, wherever that has moved.
    pub lines: BTreeMap<char, usize>,
    pub gestures: BTreeMap<usize, &'a Gesture>,
    /// For each edit that Ctrl-Z was asked to take back, the edit that asked.
    pub withdrawals: BTreeMap<usize, usize>,
    /// The runs that edited in each stretch.
    runs: BTreeMap<usize, BTreeSet<&'a str>>,
    /// Stretches where a reviewer chose a reading or settled a place, and so may have changed anyone's edits.
    decided: BTreeSet<usize>,
    /// Lines that were away for a time, between a cut and its paste.
    cut: BTreeSet<usize>,
}

impl<'a> Layout<'a> {
    pub fn new(history: &History<'a>) -> Self {
        let mut this = Self::default();
        for (number, line) in history.first_text.lines().enumerate() {
            this.lines.extend(marks_of(line).map(|mark| (mark, number)));
        }
        for (index, edit) in history.edits.iter().map(|edit| edit.request()).enumerate() {
            for splice in &edit.splices {
                let Some(host) = history.host(index, splice) else { continue };
                let line = this.lines.get(&host).copied().unwrap_or_default();
                this.lines.extend(marks_of(&splice.inserted).map(|mark| (mark, line)));
                this.touch(history, &edit.run, marks_of(&splice.deleted).chain([host]));
            }
        }
        for note in &history.notes {
            if let Deed::Gesture { key, gesture } = &note.deed {
                this.take_gesture(history, key, gesture);
            }
        }
        // For as long as a line is cut, all its passages are contested.
        let in_cut_lines = history.marks.iter().filter(|(character, _)| this.was_cut(**character));
        let cut: BTreeSet<_> = in_cut_lines.map(|(_, mark)| mark.stretch).collect();
        for note in &history.notes {
            match &note.deed {
                Deed::Choice { run } => this.decided.extend(this.contested_passages(run, &cut)),
                Deed::Settlement { around, changes_text: true, .. } => this.decided.extend(stretches(history, around)),
                _ => {}
            }
        }
        this
    }

    /// The stretches of the run's passages that another run touched. One passage bridges a word that nobody edited.
    fn contested_passages(&self, run: &str, cut: &BTreeSet<usize>) -> Vec<usize> {
        let touched: Vec<_> = self.runs.iter().filter(|(_, runs)| runs.contains(run)).map(|(&it, _)| it).collect();
        let is_contested = |stretch: &usize| self.is_contested(*stretch) || cut.contains(stretch);
        let passages = touched.chunk_by(|stretch, next| stretch + 1 == *next);
        passages.filter(|passage| passage.iter().any(is_contested)).flatten().copied().collect()
    }

    fn take_gesture(&mut self, history: &History<'a>, key: &str, gesture: &'a Gesture) {
        // A gesture is noted before it is sent, and the recording may have stopped in between.
        let Some(&edit) = history.edit_by_key.get(key) else { return };
        self.gestures.insert(edit, gesture);
        match gesture {
            Gesture::Cut { text } => self.cut.extend(marks_of(text).filter_map(|mark| self.lines.get(&mark))),
            Gesture::PasteOver { text } => self.touch(history, &history.edit(edit).run, marks_of(text)),
            Gesture::CtrlZ { keys } => {
                let withdrawn = keys.iter().filter_map(|key| history.edit_by_key.get(key.as_str()));
                self.withdrawals.extend(withdrawn.map(|&withdrawn| (withdrawn, edit)));
            }
            Gesture::Move | Gesture::Paste => {}
        }
    }

    fn touch(&mut self, history: &History, run: &'a str, marks: impl Iterator<Item = char>) {
        for mark in marks.filter_map(|mark| history.marks.get(&mark)) {
            self.runs.entry(mark.stretch).or_default().insert(run);
        }
    }

    fn was_cut(&self, mark: char) -> bool {
        self.lines.get(&mark).is_some_and(|line| self.cut.contains(line))
    }

    pub fn is_contested(&self, stretch: usize) -> bool {
        self.runs.get(&stretch).is_some_and(|runs| runs.len() > 1)
    }

    pub fn is_decided(&self, stretch: usize) -> bool {
        self.decided.contains(&stretch)
    }

    /// Marks that may be away while their edit is in effect, or show while it is not, though nobody deleted them.
    pub fn unsteady(&self, history: &History) -> BTreeSet<char> {
        let unsteady = history.marks.iter().filter(|(character, mark)| {
            let Some(writer) = mark.writer else { return false };
            let is_reviewed = history.reverts_of.contains_key(history.edit(writer).run.as_str());
            self.was_cut(**character)
                || self.withdrawals.contains_key(&writer)
                || self.is_decided(mark.stretch)
                || (is_reviewed && self.is_contested(mark.stretch))
        });
        unsteady.map(|(&character, _)| character).collect()
    }
}

fn stretches(history: &History, text: &str) -> BTreeSet<usize> {
    marks_of(text).filter_map(|mark| history.marks.get(&mark)).map(|mark| mark.stretch).collect()
}
