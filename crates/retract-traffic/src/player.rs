//! Plays a story on three replicas: the agent's, the lawyers' and a reviewer's.

use std::collections::BTreeMap;
use std::ops::Range;

use retract_text::{AuthorKind, Change, Document, Edit, Kept, RunId, Selection, Splice, Unit, Written};

use crate::judge::{judge_revert, judge_undo, unwritten};
use crate::ledger::{Hand, Ledger, Page};
use crate::story::{Action, Manner, Step, Stroke, Writer};
use crate::words::{chars, spell};
use crate::{Fault, FaultKind, Story, signature};

const REVIEWER: usize = 2;

pub struct Player {
    replicas: [Document; 3],
    original: RunId,
    runs: BTreeMap<Writer, RunId>,
    /// Changes that the other replicas have yet to get, and who made them.
    unsent: Vec<(usize, Change)>,
    apart: bool,
    ledger: Ledger,
    /// What the agent and the lawyers see.
    pages: [Page; 2],
    revert: Option<RunId>,
    /// The text that an undo must give, if nothing else has happened since the revert.
    before_revert: Option<String>,
    /// The steps so far in the notation of the cases file, if they are wanted.
    pub(crate) transcript: Option<Vec<String>>,
    pub faults: Vec<Fault>,
    pub(crate) lawyer_keys: usize,
    pub(crate) reported: bool,
}

impl Player {
    pub(crate) fn new(text: &str) -> Self {
        let mut document = Document::new();
        let created = document.create(&signature("import", AuthorKind::Person, 0), text, &[], None);
        let original = created.expect("a short text makes a document").id.run;
        let (ledger, page) = Ledger::new(chars(text));
        Self {
            replicas: [document.clone(), document.clone(), document],
            original,
            runs: BTreeMap::new(),
            unsent: Vec::new(),
            apart: false,
            ledger,
            pages: [page.clone(), page],
            revert: None,
            before_revert: None,
            transcript: None,
            faults: Vec::new(),
            lawyer_keys: 0,
            reported: false,
        }
    }

    pub(crate) fn play(story: &Story, transcribe: bool) -> Self {
        let mut player = Self { transcript: transcribe.then(Vec::new), ..Self::new(&story.text) };
        story.steps.iter().for_each(|step| player.step(step));
        player
    }

    pub(crate) fn screen(&self, writer: Writer) -> Vec<char> {
        self.pages[writer.peer()].text()
    }

    /// Where the lawyers see that the agent has been.
    pub(crate) fn agent_places(&self) -> Vec<Range<usize>> {
        self.pages[Writer::Ann.peer()].shown_places()
    }

    /// A step that makes no sense where it stands does nothing, so that any part of a story is a story.
    pub(crate) fn step(&mut self, step: &Step) {
        match (step, self.revert) {
            (Step::Edit(action), _) => self.act(action),
            (Step::Split, None) if !self.apart => {
                self.apart = true;
                self.note(|| "{ split = true },".to_owned());
            }
            (Step::Heal, _) if self.apart => {
                self.apart = false;
                self.note(|| "{ heal = true },".to_owned());
                self.settle(judge_revert);
            }
            (Step::Revert, None) if self.runs.contains_key(&Writer::Agent) => self.take_back(),
            (Step::Undo, Some(revert)) if !self.apart => self.undo(revert),
            _ => {}
        }
    }

    fn note(&mut self, line: impl FnOnce() -> String) {
        if let Some(transcript) = &mut self.transcript {
            transcript.push(line());
        }
    }

    fn wrong_text(&mut self, what: &str) {
        self.faults.push(Fault { kind: FaultKind::WrongText, word: what.to_owned() });
    }

    fn send(&mut self, peer: usize, written: Result<Written, retract_text::Error>) -> RunId {
        let written = written.expect("the engine takes a sound request");
        self.unsent.extend(written.change.map(|change| (peer, change)));
        if !self.apart {
            self.deliver();
        }
        written.id.run
    }

    fn deliver(&mut self) {
        for (from, change) in self.unsent.drain(..) {
            for (_, replica) in self.replicas.iter_mut().enumerate().filter(|(peer, _)| *peer != from) {
                replica.receive(&change).expect("changes arrive parents first");
            }
        }
    }

    fn run_of(&mut self, writer: Writer) -> RunId {
        if let Some(&run) = self.runs.get(&writer) {
            return run;
        }
        let kind = if writer == Writer::Agent { AuthorKind::Agent } else { AuthorKind::Person };
        let opened = self.replicas[writer.peer()].open_run(&signature(writer.name(), kind, 1), None);
        let run = self.send(writer.peer(), opened);
        *self.runs.entry(writer).or_insert(run)
    }

    fn act(&mut self, action: &Action) {
        let (peer, text) = (action.by.peer(), self.screen(action.by));
        let Some(range) = action.locate(&text) else { return };
        let changes = action.changes(&text, range.clone());
        let strokes: Vec<&Stroke> = changes.iter().flatten().collect();
        if strokes.is_empty() || (action.by == Writer::Agent && self.revert.is_some()) {
            return;
        }
        if let Some(transcript) = &mut self.transcript {
            transcript.extend(crate::shrink::edit_lines(action, text.clone(), &strokes));
        }
        let run = self.run_of(action.by);
        for strokes in &changes {
            let splices: Vec<_> =
                strokes.iter().map(|s| Splice { at: s.at, delete: s.delete, insert: &s.insert }).collect();
            let edit = Edit {
                run,
                base: None,
                steps: &splices.into_iter().map(retract_text::Step::Typed).collect::<Vec<_>>(),
                unit: Unit::Scalar,
                key: None,
            };
            let written = self.replicas[peer].edit(&edit);
            self.send(peer, written);
        }

        let (page, new) = (&mut self.pages[peer], chars(&action.new));
        let extra = if let Manner::Backspace(extra) = action.manner { extra.min(range.start) } else { 0 };
        if action.by == Writer::Agent {
            strokes.iter().for_each(|s| self.ledger.agent_edits(page, s.at..s.at + s.delete, &chars(&s.insert)));
        } else {
            let typed = [&text[range.start - extra..range.start], &new].concat();
            self.ledger.lawyer_edits(page, range.start - extra..range.end, &typed, action.manner != Manner::TypeFirst);
            self.lawyer_keys += changes.len();
        }
        self.ledger.note_words(&page.text(), &(range.start.saturating_sub(extra + 1)..range.start + new.len() + 1));
        if !self.apart {
            self.pages[1 - peer] = self.pages[peer].clone();
        }
        self.before_revert = None;
        if self.replicas[peer].text() != spell(&self.screen(action.by)) {
            self.wrong_text("an edit gave another text than its splices do");
            self.read_pages();
        } else if action.manner == Manner::Stream && self.originals_shown(peer) > self.pages[peer].originals_shown() {
            // The agent only wrote some original words again, and the engine has left them their first author.
            self.read_pages();
        }
    }

    fn originals_shown(&self, peer: usize) -> usize {
        let stretches = self.replicas[peer].authorship().into_iter().filter(|(_, run)| *run == self.original);
        stretches.map(|(size, _)| size.chars as usize).sum()
    }

    /// Takes each writer's page from the engine's text, after checking what it calls original.
    fn read_pages(&mut self) {
        for peer in 0..if self.apart { 2 } else { 1 } {
            let hand = |run| if self.runs.get(&Writer::Agent) == Some(&run) { Hand::Agent } else { Hand::Lawyer };
            let hands = self.replicas[peer].authorship().into_iter().flat_map(|(size, run)| {
                std::iter::repeat_n((run != self.original).then(|| hand(run)), size.chars as usize)
            });
            let mut text: Vec<_> = self.replicas[peer].text().chars().zip(hands).collect();
            self.pages[peer] = self.ledger.page_of(&text).unwrap_or_else(|| {
                self.wrong_text("what is called original text is not");
                text.iter_mut().for_each(|(_, hand)| *hand = Some(Hand::Lawyer));
                self.ledger.page_of(&text).expect("a text with nothing original fits any original")
            });
        }
        if !self.apart {
            self.pages[1] = self.pages[0].clone();
        }
    }

    /// Brings the replicas together, and judges them if the run has been taken back.
    fn settle(&mut self, judge: fn(&Ledger, &Page, &[Kept]) -> Vec<Fault>) {
        self.deliver();
        self.read_pages();
        let view = |replica: &Document| {
            (replica.text(), self.revert.map(|revert| replica.report(revert).expect("every replica has the revert")))
        };
        let [(text, report), others @ ..] = self.replicas.each_ref().map(view);
        if others.iter().any(|other| (&other.0, &other.1) != (&text, &report)) {
            self.wrong_text("replicas differ");
        }
        let Some(report) = report else {
            // Two writers at once in one word can garble it without any revert, which is then not to blame.
            let garbled = unwritten(&self.ledger, &self.pages[0]);
            return self.ledger.written.extend(garbled.into_iter().map(|(_, word)| word));
        };
        let faults = judge(&self.ledger, &self.pages[0], &report);
        let entries = || report.iter().map(|kept| format!("{:?} {:?}", kept.kind, kept.text)).collect::<Vec<_>>();
        self.note(|| format!("# gave {text:?}, reporting [{}]", entries().join(", ")));
        self.faults.extend(faults);
        self.reported |= !report.is_empty();
        // What the revert left, marked or not, is what an undo starts from.
        self.ledger.written.extend(unwritten(&self.ledger, &self.pages[0]).into_iter().map(|(_, word)| word));
    }

    fn take_back(&mut self) {
        let unseen = if self.apart { ", unseen = true" } else { "" };
        let run = self.runs[&Writer::Agent];
        if self.replicas[REVIEWER].signature(run).is_none() {
            return;
        }
        self.note(|| format!("{{ revert = \"agent\", as = \"r\", peer = {REVIEWER}{unseen} }},"));
        self.before_revert = (!self.apart).then(|| self.replicas[REVIEWER].text());
        let reviewer = signature("reviewer", AuthorKind::Person, 2);
        let written = self.replicas[REVIEWER].revert(&Selection::Runs(vec![run]), &reviewer, None);
        self.revert = Some(self.send(REVIEWER, written));
        if !self.apart {
            self.settle(judge_revert);
        }
    }

    fn undo(&mut self, revert: RunId) {
        self.note(|| format!("{{ undo = \"r\", peer = {REVIEWER} }},"));
        let written = self.replicas[REVIEWER].undo(revert, &signature("reviewer", AuthorKind::Person, 3), None);
        self.send(REVIEWER, written);
        self.settle(judge_undo);
        if self.before_revert.take().is_some_and(|before| before != self.replicas[REVIEWER].text()) {
            self.wrong_text("an undo did not give the text before the revert");
        }
    }
}
