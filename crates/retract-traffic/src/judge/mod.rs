//! Judges one peer's text against the ledger, word by word.

mod holds;
mod memory;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use clap::ValueEnum;

use self::holds::Scene;
pub(crate) use self::memory::Memory;
use crate::engine::Kept;
use crate::ledger::{Act, Ledger, Set, Shown, View, WordId, has, meet, members};
use crate::words::Gap;

/// Where a text has several faults, the first of these kinds is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    /// The engine panicked, or refused a sound request.
    Crashed,
    /// Replicas that hold the same changes show different texts or reports.
    ReplicasDiffer,
    /// An edit gave another text than its splices do.
    EditDiffers,
    /// A word or number shows that nobody wrote, and no race can have formed it.
    WordFormed,
    /// A race formed a word, and it is not marked `merged`.
    MergedUnmarked,
    /// A word whose writer is in effect is gone, and nobody deleted it.
    TypedWordLost,
    /// A word whose deletion was taken back stays away, outside rule 4.
    OriginalMissing,
    /// A word that was taken back or deleted shows, outside rule 3 and section 3.
    WordStays,
    /// A word shows more often than it was written.
    WordDoubled,
    /// Rules 3 and 4 plainly hold a replacement, and it went or its original came back.
    NotHeld,
    /// A word is out of order, or outside its sentence or line.
    Misplaced,
    /// The same edits are in effect as at an earlier time, and the text is another.
    NotExact,
    /// Another way of typing the same changes gives another text.
    TypingMatters,
    /// A revert or an undo gives another text if it races the edits before it.
    RaceMatters,
    /// A word stays, stays away or is stranded as the rules allow, and no report says so.
    Unreported,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    pub detail: String,
}

impl Fault {
    pub(crate) fn new(kind: FaultKind, detail: impl Into<String>) -> Self {
        Self { kind, detail: detail.into() }
    }
}

/// What a report must mention.
pub(crate) enum Due {
    Shown(Range<usize>),
    /// A word that stays away. If only some of its letters were the run's to bring back, any entry will do.
    Hidden {
        spelling: String,
        partly: bool,
    },
}

impl Due {
    pub(crate) fn is_in(&self, kept: &[Kept]) -> bool {
        kept.iter().any(|entry| match self {
            Self::Shown(range) => entry.range.start <= range.end && range.start <= entry.range.end,
            Self::Hidden { spelling, partly } => {
                *partly || entry.text.contains(spelling.trim_matches(|c: char| !c.is_alphanumeric()))
            }
        })
    }
}

#[derive(Default)]
pub(crate) struct Verdict {
    pub(crate) faults: Vec<Fault>,
    /// The words that races formed.
    pub(crate) merged: Vec<Range<usize>>,
    pub(crate) due: Vec<(String, Due)>,
}

struct Judge<'a> {
    scene: Scene<'a>,
    view: View,
    page: Vec<Shown>,
    /// Where each word that the ledger can tell is on the page.
    positions: Vec<Option<usize>>,
    /// The acts that a reviewer has flipped. What Ctrl-Z leaves behind is in no report.
    reviewed: Set,
    verdict: Verdict,
}

pub(crate) fn judge(ledger: &Ledger, view: View, text: &[char]) -> Verdict {
    let page = ledger.read(text, view);
    let mut positions = vec![None; ledger.words.len()];
    for (index, word) in page.iter().enumerate().filter_map(|(index, shown)| Some((index, shown.word?))) {
        positions[word] = Some(index);
    }
    let flipped = |by_reviewer: bool| {
        let targets =
            ledger.targets.iter().filter(|target| target.by_reviewer == by_reviewer && target.flips & view.flips != 0);
        targets.fold(0, |acts: Set, target| acts | ledger.held_by(target))
    };
    let reviewed = flipped(true) & !flipped(false);
    let mut judge =
        Judge { scene: Scene::new(ledger, view), view, page, positions, reviewed, verdict: Verdict::default() };
    let formed = judge.formed_words();
    let blurred = judge.blurred_words();
    judge.count_words(&formed, &blurred);
    judge.check_places(&blurred);
    members(view.acts).for_each(|act| judge.check_held(act));
    judge.note_stranded();
    judge.verdict.faults.sort_by_key(|fault| fault.kind);
    judge.verdict
}

impl Judge<'_> {
    fn fault(&mut self, kind: FaultKind, word: WordId) {
        self.verdict.faults.push(Fault::new(kind, &self.scene.ledger.words[word].spelling));
    }

    /// The pairs among some acts whose authors did not hear of each other's.
    fn races(&self, acts: Set) -> impl Iterator<Item = (usize, usize)> {
        let acts = members(acts);
        let pairs = acts.clone().flat_map(move |a| acts.clone().map(move |b| (a, b)));
        pairs.filter(|&(a, b)| self.scene.ledger.concurrent(a, b))
    }

    /// Rule 5. A race explains a formed word if it was in or against one sentence, and the word is made of text from there.
    fn formed_words(&mut self) -> Vec<String> {
        let ledger = self.scene.ledger;
        let unwritten = self.page.iter().filter(|shown| ledger.writings(&shown.spelling, self.view).next().is_none());
        let formed: Vec<_> = unwritten.map(|shown| (shown.spelling.clone(), shown.range.clone())).collect();
        for (spelling, range) in &formed {
            let is_part = |word: &WordId| {
                let other = &ledger.words[*word].spelling;
                let head = spelling.chars().zip(other.chars()).take_while(|(a, b)| a == b).count();
                let tail = spelling.chars().rev().zip(other.chars().rev()).take_while(|(a, b)| a == b).count();
                head.max(tail) >= 2
                    || spelling.chars().count() < 5
                    || other.contains(spelling)
                    || spelling.contains(other)
            };
            let explains = |(a, b): (usize, usize)| {
                let (here, there) = (ledger.acts[a].surroundings(), ledger.acts[b].surroundings());
                let later = members(self.scene.known).map(|act| &ledger.acts[act]).filter(|act| act.touches(&here));
                meet(&here, &there) && later.flat_map(|act| act.new.iter().chain(&act.gone)).chain(&here).any(is_part)
            };
            if self.races(self.scene.counting).any(explains) {
                self.verdict.merged.push(range.clone());
            } else {
                self.verdict.faults.push(Fault::new(FaultKind::WordFormed, spelling));
            }
        }
        formed.into_iter().map(|(spelling, _)| spelling).collect()
    }

    /// All spellings of the values that somebody changed in part while another worked in or against them. The rules do
    /// not say which of them shows.
    fn blurred_words(&self) -> Vec<WordId> {
        let (ledger, mut blurred) = (self.scene.ledger, Vec::new());
        for (act, other) in self.races(self.scene.counting).filter(|&(act, _)| ledger.acts[act].partial) {
            let kin = |a: &Act, b: &Act| a.partial && b.partial && (meet(&a.new, &b.gone) || meet(&a.gone, &b.gone));
            let family = members(ledger.linked(act, self.scene.known, kin)).map(|each| &ledger.acts[each]);
            let spellings: Vec<WordId> = family.flat_map(|each| each.gone.iter().chain(&each.new)).copied().collect();
            if ledger.acts[other].touches(&spellings) {
                blurred.extend(spellings);
            }
        }
        blurred
    }

    /// Rules 1 to 4: each spelling shows as often as the ledger allows.
    fn count_words(&mut self, formed: &[String], blurred: &[WordId]) {
        let ledger = self.scene.ledger;
        let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
        self.page.iter().for_each(|shown| *counts.entry(&shown.spelling).or_default() += 1);
        let counts: Vec<usize> =
            ledger.spellings.keys().map(|each| counts.get(&**each).copied().unwrap_or(0)).collect();
        for (spelling, count) in ledger.spellings.keys().zip(counts) {
            let writings = ledger.writings(spelling, self.view);
            let plain = writings.clone().filter(|&word| self.scene.plainly_shows(word)).count();
            if count == plain || writings.clone().any(|word| blurred.contains(&word)) {
                continue;
            }
            let (shown, hidden): (Vec<_>, Vec<_>) = writings.partition(|&word| self.scene.plainly_shows(word));
            if count > plain {
                self.excuse_extra(&shown, &hidden, count - plain);
            } else if !formed.iter().any(|stuck| stuck.contains(spelling)) {
                self.excuse_missing(&shown, plain - count);
            }
        }
    }

    fn excuse_extra(&mut self, shown: &[WordId], hidden: &[WordId], extra: usize) {
        let Some(&word) = hidden.first().or(shown.first()) else { return };
        if hidden.len() < extra {
            return self.fault(FaultKind::WordDoubled, word);
        }
        if hidden.iter().filter(|&&word| self.scene.may_stay(word)).count() < extra {
            return self.fault(FaultKind::WordStays, word);
        }
        let entry = &self.scene.ledger.words[word];
        let taken_back = entry.writer.is_some_and(|writer| has(self.reviewed & !self.scene.live, writer));
        let undone = entry.removers & self.scene.live & self.reviewed != 0;
        if let Some(index) = self.positions[word].filter(|_| taken_back || undone) {
            self.verdict.due.push((entry.spelling.clone(), Due::Shown(self.page[index].range.clone())));
        }
    }

    fn excuse_missing(&mut self, shown: &[WordId], missing: usize) {
        let ledger = self.scene.ledger;
        let causes: Vec<_> = shown.iter().map(|&word| (word, self.scene.keeps_away(word))).collect();
        if causes.iter().filter(|(_, cause)| cause.is_some()).count() < missing {
            let (word, _) = *causes.iter().rfind(|(_, cause)| cause.is_none()).expect("one has no cause");
            let deleted = ledger.words[word].removers & self.scene.known != 0;
            return self.fault(if deleted { FaultKind::OriginalMissing } else { FaultKind::TypedWordLost }, word);
        }
        if let [(word, Some(act))] = causes[..]
            && has(self.reviewed, act)
        {
            let entry = &ledger.words[word];
            let twin_went =
                ledger.spellings[&entry.spelling].iter().any(|&each| each != word && ledger.words[each].removers != 0);
            let partly = members(entry.removers).chain(entry.writer).any(|act| ledger.acts[act].partial);
            if twin_went {
                // The ledger cannot tell which of the two writings is away.
                return;
            }
            self.verdict.due.push((entry.spelling.clone(), Due::Hidden { spelling: entry.spelling.clone(), partly }));
        }
    }

    /// Rule 2: the words of a sentence stay together, on one line, and those written at once stay in order.
    fn check_places(&mut self, blurred: &[WordId]) {
        let ledger = self.scene.ledger;
        // A word put at a sentence's edge, and a sentence put there at the same time, may fall either way.
        let mut tied = Vec::new();
        for (act, other) in self.races(self.scene.known).map(|(a, b)| (&ledger.acts[a], &ledger.acts[b])) {
            if !other.new.is_empty()
                && !other.edges.contains(&Gap::Space)
                && meet(&act.surroundings(), &other.surroundings())
            {
                tied.extend(act.new.iter().filter_map(|&word| ledger.words[word].home));
            }
        }
        let (mut line, mut last_home) = (0, None);
        let (mut lines, mut latest, mut misplaced) = (BTreeMap::new(), BTreeMap::new(), None);
        for shown in &self.page {
            line += usize::from(shown.gap == Gap::Line);
            let Some(word) = shown.word.filter(|word| !blurred.contains(word)) else { continue };
            let (writer, Some(home)) = (ledger.words[word].writer, ledger.words[word].home) else { continue };
            let parted = lines.insert(home, line).is_some_and(|earlier| earlier != line || last_home != Some(home))
                && !tied.contains(&home);
            let swapped = latest.insert((home, writer), word).is_some_and(|earlier| earlier > word);
            misplaced = misplaced.or((parted || swapped).then_some(word));
            last_home = Some(home);
        }
        misplaced.into_iter().for_each(|word| self.fault(FaultKind::Misplaced, word));
    }

    /// Rules 3 and 4 as duties, in the plainest case: one replacement within a sentence, and one edit that overwrites it or
    /// types the original back.
    fn check_held(&mut self, index: usize) {
        let (ledger, act) = (self.scene.ledger, self.scene.act(index));
        if has(self.scene.live, index) || act.gone.is_empty() || act.crosses || !act.edges.contains(&Gap::Space) {
            return;
        }
        let near = |&other: &usize| {
            other != index && (ledger.acts[other].adjoins(act) || meet(&ledger.acts[other].flanks, &act.flanks))
        };
        let [other] = members(self.scene.known).filter(near).collect::<Vec<_>>()[..] else { return };
        let over = self.scene.act(other);
        let spelt = |words: &[WordId]| words.iter().map(|&word| &ledger.words[word].spelling).collect::<Vec<_>>();
        let holds = has(self.scene.live, other)
            && over.run != act.run
            && has(over.saw & !over.saw_out, index)
            && over.new.iter().all(|&word| ledger.words[word].removers == 0)
            && self.races(self.scene.counting).next().is_none();
        let shows =
            |word: WordId| self.page.iter().filter(|shown| shown.spelling == ledger.words[word].spelling).count();
        let is_unique = |word: &WordId| ledger.spellings[&ledger.words[*word].spelling].len() == 1;
        let row = &act.page[act.at.start.saturating_sub(1)..act.at.end];
        let unpunctuated = row.windows(2).all(|pair| pair[0].range.end + 1 == pair[1].range.start);
        let typed_back =
            unpunctuated && over.gone == act.new && over.flanks == act.flanks && spelt(&over.new) == spelt(&act.gone);
        let overwritten = !over.gone.is_empty()
            && !over.new.is_empty()
            && over.gone.iter().all(|word| act.new.contains(word))
            && (act.new.len() <= 3 || over.gone == act.new)
            && act.gone.iter().chain(&act.new).all(is_unique);
        let returned = act.gone.iter().find(|&&word| shows(word) > usize::from(typed_back));
        let went = act.new.iter().find(|&&word| !over.gone.contains(&word) && shows(word) == 0);
        if let Some(&word) = returned.or(went).filter(|_| holds && (typed_back || overwritten)) {
            self.fault(FaultKind::NotHeld, word);
        }
    }

    /// Rule 5: words typed between two of a run's, in one sentence, are stranded when those are taken back.
    fn note_stranded(&mut self) {
        let ledger = self.scene.ledger;
        for act in members(self.scene.live).map(|act| &ledger.acts[act]).filter(|act| act.edges == [Gap::Space; 2]) {
            let [left, right] = act.flanks[..] else { continue };
            let Some(writer) = ledger.words[left].writer.filter(|&writer| ledger.words[right].writer == Some(writer))
            else {
                continue;
            };
            let went = |word: WordId| {
                let entry = &ledger.words[word];
                entry.removers == 0 && !self.page.iter().any(|shown| shown.spelling.contains(&entry.spelling))
            };
            if has(self.reviewed & !self.scene.live & !act.saw_out, writer)
                && ledger.acts[writer].run != act.run
                && went(left)
                && went(right)
            {
                let shown = act.new.iter().filter_map(|&word| self.positions[word]).map(|index| &self.page[index]);
                self.verdict.due.extend(shown.map(|shown| (shown.spelling.clone(), Due::Shown(shown.range.clone()))));
            }
        }
    }
}
