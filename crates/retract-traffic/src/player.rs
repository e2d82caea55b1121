//! Plays a story on three peers, keeps the ledger, and has every text judged that no edit alone explains.

use std::panic::{AssertUnwindSafe, catch_unwind};

use retract_prose::Splice;

use crate::engine::{ChangeId, Error, PEERS, Peers, REVIEWER, Request, Review, RunId};
use crate::judge::{Memory, judge};
use crate::ledger::{Ledger, Set, Target, View, has, members};
use crate::pen::{Move, Way, apply, splice};
use crate::story::{How, Pattern, Step, Subject, quoted};
use crate::words::{Gap, chars, clear_sentences, find_once, spell, words};
use crate::{Counts, Fault, FaultKind, Story};

/// Whether a step was played. One that makes no sense where it stands is not.
type Played = Result<bool, Fault>;

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::new(FaultKind::Crashed, error.to_string())
    }
}

pub(crate) fn is_agent(run: &str) -> bool {
    run.starts_with("agent") || run.starts_with("bot")
}

pub(crate) fn peer_of(run: &str) -> usize {
    usize::from(run.starts_with("bot") || run.starts_with("kim"))
}

struct Run {
    name: String,
    id: RunId,
    /// How many changes there were after its last.
    ended: usize,
    /// What Ctrl-Z and redo would flip: the ledger's target, and the first and the last change.
    undoable: Vec<(usize, [ChangeId; 2])>,
    redoable: Vec<(usize, [ChangeId; 2])>,
}

/// Something that the reviewer has taken back at least once.
pub(crate) struct Reviewed {
    pub(crate) subject: Subject,
    pub(crate) target: usize,
    passage: Option<String>,
    /// Its reverts and undos in order.
    reviews: Vec<RunId>,
}

pub(crate) struct Player {
    peers: Peers,
    pub(crate) ledger: Ledger,
    pub(crate) views: [View; PEERS],
    runs: Vec<Run>,
    pub(crate) reviewed: Vec<Reviewed>,
    pub(crate) apart: bool,
    /// How many changes there were after the last review or heal.
    settled: usize,
    memory: Memory,
    /// The text that each step left where it was made. `None` if it was not played.
    pub(crate) trace: Vec<Option<String>>,
    /// How many steps came before the first merge of concurrent edits, whose ties may fall either way.
    pub(crate) calm_steps: Option<usize>,
    pub(crate) counts: Counts,
    /// The first one. It ends the story, since the ledger cannot follow a wrong text.
    pub(crate) fault: Option<Fault>,
}

impl Player {
    pub(crate) fn new(text: &str) -> Self {
        let mut peers = Peers::default();
        let fault = peers.create(text).err().map(Fault::from);
        let (ledger, mut memory) = (Ledger::new(text), Memory::default());
        memory.note(&ledger, View::default(), text);
        Self {
            peers,
            ledger,
            views: Default::default(),
            runs: Vec::new(),
            reviewed: Vec::new(),
            apart: false,
            settled: 0,
            memory,
            trace: Vec::new(),
            calm_steps: None,
            counts: Counts::default(),
            fault,
        }
    }

    pub(crate) fn play(story: &Story) -> Self {
        let mut player = Self::new(&story.text);
        story.steps.iter().for_each(|step| _ = player.step(step));
        player
    }

    pub(crate) fn text(&self, peer: usize) -> Vec<char> {
        chars(&self.peers.text(peer))
    }

    pub(crate) fn run_name(&self, run: usize) -> &str {
        &self.runs[run].name
    }

    fn find_run(&self, name: &str) -> Option<usize> {
        self.runs.iter().position(|run| run.name == name)
    }

    /// Whether its author has seen it taken back, and so would begin another. An agent stops at a part, too.
    pub(crate) fn is_over(&self, run: &str) -> bool {
        let mut ends =
            self.reviewed.iter().filter(|each| each.subject.run == run && (each.passage.is_none() || is_agent(run)));
        ends.any(|each| self.ledger.stands(each.target, self.views[peer_of(run)]))
    }

    pub(crate) fn step(&mut self, step: &Step) -> bool {
        if self.fault.is_some() {
            return false;
        }
        let peer = match step {
            Step::Edit { run, .. } | Step::Move { run, .. } | Step::CtrlZ { run, .. } => peer_of(run),
            _ => REVIEWER,
        };
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            let played = self.ledger.has_room() && self.perform(step)?;
            self.trace.push(played.then(|| self.peers.text(peer)));
            Ok(played)
        }));
        let played = outcome.unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Fault::new(FaultKind::Crashed, message.unwrap_or("a panic")))
        });
        played.unwrap_or_else(|fault| {
            self.trace.push((fault.kind != FaultKind::Crashed).then(|| self.peers.text(peer)));
            self.fault = Some(fault);
            true
        })
    }

    fn perform(&mut self, step: &Step) -> Played {
        match step {
            Step::Edit { run, .. } | Step::Move { run, .. } | Step::CtrlZ { run, .. } if self.is_over(run) => Ok(false),
            Step::Edit { run, how, slip, changes } => self.edit(run, *how, *slip, changes),
            Step::Move { run, how, piece, to } => self.move_text(run, *how, piece, to),
            Step::CtrlZ { run, redo } => self.ctrl_z(run, *redo),
            Step::Revert(subject) => self.revert(subject),
            Step::Undo(subject) => match self.reviewed.iter().position(|each| each.subject == *subject) {
                Some(index) => {
                    self.review(index, &Review::Undo(*self.reviewed[index].reviews.last().expect("it has one")))
                }
                None => Ok(false),
            },
            Step::Split => Ok(!std::mem::replace(&mut self.apart, true)),
            Step::Heal if self.apart => {
                self.apart = false;
                if self.views[0].acts & !self.views[1].acts != 0 && self.views[1].acts & !self.views[0].acts != 0 {
                    self.calm_steps.get_or_insert(self.trace.len());
                }
                self.settled = self.peers.made();
                self.spread()?;
                self.examine(REVIEWER)
            }
            Step::Heal => Ok(false),
        }
    }

    fn spread(&mut self) -> Result<(), Fault> {
        if self.apart {
            return Ok(());
        }
        self.peers.deliver()?;
        let all = |part: fn(&View) -> Set| self.views.iter().fold(0, |all, view| all | part(view));
        self.views = [View { acts: all(|view| view.acts), flips: all(|view| view.flips) }; PEERS];
        let texts: [String; PEERS] = std::array::from_fn(|peer| self.peers.text(peer));
        require(texts.iter().all(|text| *text == texts[0]), FaultKind::ReplicasDiffer, || format!("{texts:?}"))
    }

    fn open(&mut self, name: &str) -> Result<usize, Fault> {
        if let Some(run) = self.find_run(name) {
            return Ok(run);
        }
        let author = name.trim_end_matches(char::is_numeric);
        let id = self.peers.open(peer_of(name), author, is_agent(name), self.runs.len() as u64 + 1)?;
        self.runs.push(Run { name: name.to_owned(), id, ended: 0, undoable: Vec::new(), redoable: Vec::new() });
        Ok(self.runs.len() - 1)
    }

    fn edit(&mut self, name: &str, how: How, slip: bool, patterns: &[Pattern]) -> Played {
        let (peer, before) = (peer_of(name), self.text(peer_of(name)));
        let Some(changes) = self.locate(&before, patterns, how, self.views[peer]) else { return Ok(false) };
        let mut after = before.clone();
        changes.iter().for_each(|change| apply(&mut after, change));
        let requests = match how {
            How::Typed(way) => {
                let keys = changes.iter().flat_map(|change| self.way_for(way, &before, change).keys(change, slip));
                keys.map(|key| Request::Typed(vec![key])).collect()
            }
            How::Stream => vec![Request::Typed(changes.clone())],
            How::Quote => vec![Request::Compared(spell(&after))],
            How::Paste | How::PasteAll => match paste(&before, &after, changes.iter().filter(|_| how == How::Paste)) {
                Some(request) => vec![request],
                None => return Ok(false),
            },
        };
        let (run, earlier, mut page) = (self.open(name)?, self.views[peer].acts, before);
        changes.iter().for_each(|change| self.ledger.record(&mut page, change, run, how, &mut self.views[peer]));
        self.send(run, requests, &after, earlier)
    }

    /// The changes, last first, if the ledger can follow them all and a word stands between any two.
    fn locate(&self, text: &[char], patterns: &[Pattern], how: How, view: View) -> Option<Vec<Splice>> {
        let mut changes = patterns.iter().map(|pattern| pattern.locate(text)).collect::<Option<Vec<_>>>()?;
        changes.sort_by_key(|change| std::cmp::Reverse(change.at));
        let parted = |pair: &[Splice]| {
            words(text).iter().any(|word| pair[1].at + pair[1].delete < word.start && word.end < pair[0].at)
        };
        let sound =
            changes.windows(2).all(parted) && changes.iter().all(|change| self.ledger.can_follow(text, change, view));
        (sound && (!changes.is_empty() || how == How::PasteAll)).then_some(changes)
    }

    /// Section 3 lets one splice mean something else than its keys, in two cases. Those are always sent in the same way.
    fn way_for(&self, way: Way, text: &[char], change: &Splice) -> Way {
        let spans = |text: &[char]| Gap::widest(text) > Gap::Space;
        let new = chars(&change.insert);
        let is_compared =
            !new.is_empty() && change.delete > 0 && (spans(&text[change.at..change.at + change.delete]) || spans(&new));
        if is_compared && way == Way::Splice {
            Way::Select
        } else if !is_compared && spans(&new) && self.ledger.acts.iter().any(|act| act.is_move()) {
            [Way::Select, Way::Splice][new.len() % 2]
        } else {
            way
        }
    }

    fn move_text(&mut self, name: &str, how: How, piece: &str, to: &Pattern) -> Played {
        let (peer, before, piece) = (peer_of(name), self.text(peer_of(name)), chars(piece));
        let Some((at, to)) = find_once(&before, &piece).zip(to.locate(&before)) else { return Ok(false) };
        let asked = Move { range: at..at + piece.len(), to: to.at };
        let by_lines = piece.ends_with(&['\n']);
        if words(&piece).is_empty()
            || !asked.is_whole(&before)
            || !(by_lines || self.keeps_sentences_whole(&before, &asked, peer))
        {
            return Ok(false);
        }
        let mut after = before.clone();
        asked.splices(&before, Way::Select).iter().for_each(|half| apply(&mut after, half));
        let requests = match how {
            How::Typed(Way::Splice) => vec![Request::Typed(asked.splices(&before, Way::Splice).into())],
            How::Typed(way) => asked.splices(&before, way).map(|half| Request::Typed(vec![half])).into(),
            How::Stream => vec![Request::Move(asked)],
            _ if !by_lines || after == before => return Ok(false),
            How::Quote => vec![Request::Compared(spell(&after))],
            How::Paste | How::PasteAll => vec![Request::Typed(vec![splice(0..before.len(), spell(&after))])],
        };
        let (run, earlier) = (self.open(name)?, self.views[peer].acts);
        self.ledger.record_move(run, how, &mut self.views[peer]);
        self.send(run, requests, &after, earlier)
    }

    /// Whether each sentence that moves was written as one. If not, no rule says where its hidden text belongs.
    fn keeps_sentences_whole(&self, text: &[char], asked: &Move, peer: usize) -> bool {
        let mut page = self.ledger.read(text, self.views[peer]);
        page.retain(|shown| asked.range.contains(&shown.range.start));
        let homes: Vec<_> = page
            .iter()
            .map(|shown| (shown.sentence, shown.word.and_then(|word| self.ledger.words[word].home)))
            .collect();
        homes.iter().all(|(_, home)| home.is_some())
            && homes.windows(2).all(|pair| pair[0].0 != pair[1].0 || pair[0] == pair[1])
    }

    /// Sends the requests for the acts that the ledger has recorded since `earlier`.
    fn send(&mut self, run: usize, requests: Vec<Request>, wanted: &[char], earlier: Set) -> Played {
        let (peer, id) = (peer_of(&self.runs[run].name), self.runs[run].id);
        self.counts.edits += requests.len();
        let made =
            requests.into_iter().map(|request| self.peers.edit(peer, id, request)).collect::<Result<Vec<_>, _>>()?;
        let (acts, entry) = (self.views[peer].acts & !earlier, &mut self.runs[run]);
        entry.ended = self.peers.made();
        entry.redoable.clear();
        match made.first().zip(made.last()) {
            Some((&first, &last)) if acts != 0 => {
                entry.undoable.push((self.ledger.targets.len(), [first, last]));
                self.ledger.targets.push(Target { run, acts: Some(acts), flips: 0, by_reviewer: false });
            }
            _ => entry.undoable.clear(),
        }
        let text = self.peers.text(peer);
        require(text == spell(wanted), FaultKind::EditDiffers, || format!("wanted {}", quoted(&spell(wanted))))?;
        self.memory.note(&self.ledger, self.views[peer], &text);
        self.spread().map(|()| true)
    }

    fn ctrl_z(&mut self, name: &str, redo: bool) -> Played {
        let Some(run) = self.find_run(name).map(|run| &mut self.runs[run]) else { return Ok(false) };
        let (from, to) =
            if redo { (&mut run.redoable, &mut run.undoable) } else { (&mut run.undoable, &mut run.redoable) };
        let Some((target, changes)) = from.pop() else { return Ok(false) };
        to.push((target, changes));
        self.peers.ctrl_z(peer_of(name), changes, redo)?;
        run.ended = self.peers.made();
        self.ledger.flip(target, &mut self.views[peer_of(name)]);
        self.spread()?;
        self.examine(peer_of(name))
    }

    fn revert(&mut self, subject: &Subject) -> Played {
        let view = self.views[REVIEWER];
        let Some(run) = self.find_run(&subject.run).filter(|&run| self.ledger.acts_of(run) & view.acts != 0) else {
            return Ok(false);
        };
        let (id, mut acts, mut passage) = (self.runs[run].id, None, None);
        if let Some(word) = &subject.word {
            // The ledger cannot tell which passage holds an edit that its author has withdrawn.
            let withdrew =
                self.ledger.targets.iter().any(|target| target.run == run && !target.by_reviewer && target.flips != 0);
            let all = self.peers.passages(id)?;
            let redline: Vec<[&str; 2]> = all.iter().map(|each| [&*each.original, &each.written]).collect();
            let found = redline.iter().position(|sides| sides.iter().any(|side| side.contains(word)));
            acts = found.and_then(|found| self.ledger.passage(run, &redline, found, view));
            if withdrew || acts.is_none() {
                return Ok(false);
            }
            passage = found.map(|found| all[found].id.clone());
        }
        let review = passage.clone().map_or(Review::Run(id), |passage| Review::Passage(id, passage));
        let same = |each: &Reviewed| each.subject.run == subject.run && each.passage == passage;
        match self.reviewed.iter().position(same) {
            Some(index) if self.ledger.stands(self.reviewed[index].target, view) => Ok(false),
            Some(index) => self.review(index, &review),
            None if self.ledger.targets.iter().any(|each| each.by_reviewer && acts.is_some() && each.acts == acts) => {
                Ok(false)
            }
            None => {
                let target = self.ledger.targets.len();
                self.ledger.targets.push(Target { run, acts, flips: 0, by_reviewer: true });
                self.reviewed.push(Reviewed { subject: subject.clone(), target, passage, reviews: Vec::new() });
                self.review(self.reviewed.len() - 1, &review)
            }
        }
    }

    fn review(&mut self, index: usize, review: &Review) -> Played {
        let target = self.reviewed[index].target;
        let seen = self.settled.max(self.runs[self.ledger.targets[target].run].ended);
        let can_race = !self.apart && seen < self.peers.made() && !matches!(review, Review::Passage(..));
        let raced = can_race.then(|| self.peers.raced(review, seen)).transpose()?;
        let made = self.peers.review(review)?;
        self.reviewed[index].reviews.push(made);
        self.ledger.flip(target, &mut self.views[REVIEWER]);
        self.settled = self.peers.made();
        self.count_review(target);
        self.spread()?;
        self.examine(REVIEWER)?;
        if let Some(raced) = raced {
            require(raced == self.peers.text(REVIEWER), FaultKind::RaceMatters, || {
                format!("raced, it gives {}", quoted(&raced))
            })?;
        }
        if !self.apart {
            let reports = (0..PEERS).map(|peer| self.peers.kept(peer, made)).collect::<Result<Vec<_>, _>>()?;
            require(reports.iter().all(|each| *each == reports[0]), FaultKind::ReplicasDiffer, || {
                format!("{reports:?}")
            })?;
        }
        Ok(true)
    }

    fn count_review(&mut self, target: usize) {
        let (ledger, view) = (&self.ledger, self.views[REVIEWER]);
        let (held, run) = (ledger.held_by(&ledger.targets[target]) & view.acts, ledger.targets[target].run);
        let others = members(view.acts & !ledger.out(view) & !ledger.acts_of(run));
        let contests = |other: usize| {
            members(held).any(|act| !has(ledger.acts[act].saw, other) && ledger.acts[act].adjoins(&ledger.acts[other]))
        };
        let is_revert = ledger.stands(target, view);
        self.counts.tangled += usize::from(is_revert && others.into_iter().any(contests));
        self.counts.partial += usize::from(is_revert && ledger.targets[target].acts.is_some());
        *if is_revert { &mut self.counts.reverts } else { &mut self.counts.undos } += 1;
    }

    fn examine(&mut self, peer: usize) -> Played {
        let (text, view) = (self.peers.text(peer), self.views[peer]);
        let verdict = judge(&self.ledger, view, &chars(&text));
        verdict.faults.into_iter().next().map_or(Ok(()), Err)?;
        self.memory.check(&self.ledger, view, &text)?;

        if !verdict.merged.is_empty() {
            let marks = self.peers.merged(peer);
            for word in &verdict.merged {
                let is_marked = |marks: &Vec<_>| {
                    marks.iter().any(|mark: &std::ops::Range<usize>| mark.start < word.end && word.start < mark.end)
                };
                require(marks.as_ref().is_none_or(is_marked), FaultKind::MergedUnmarked, || {
                    spell(&chars(&text)[word.clone()])
                })?;
            }
            *if marks.is_some() { &mut self.counts.merged } else { &mut self.counts.need_a_mark } +=
                verdict.merged.len();
        }
        let mut kept = Vec::new();
        for each in self.reviewed.iter().filter(|_| !verdict.due.is_empty()) {
            let heard = (self.ledger.targets[each.target].flips & view.flips).count_ones() as usize;
            if let Some(&latest) = each.reviews[..heard].last() {
                kept.extend(self.peers.kept(peer, latest)?);
            }
        }
        self.counts.exceptions += verdict.due.len();
        for (word, due) in verdict.due {
            require(due.is_in(&kept), FaultKind::Unreported, || format!("{word} is not in {kept:?}"))?;
        }
        Ok(true)
    }
}

fn require(holds: bool, kind: FaultKind, detail: impl FnOnce() -> String) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(Fault::new(kind, detail())) }
}

/// One splice over the sentences around some changes, or with none over everything. `None` if that is not plainly more
/// than one sentence.
fn paste<'a>(
    before: &[char],
    after: &[char],
    mut changes: impl DoubleEndedIterator<Item = &'a Splice> + Clone,
) -> Option<Request> {
    let sentences = clear_sentences(before);
    let (first, last) =
        (changes.clone().next_back().map(|first| first.at), changes.next().map(|last| last.at + last.delete));
    let start = sentences.iter().rfind(|each| first.is_some_and(|at| each.end <= at)).map_or(0, |each| each.start);
    let end =
        sentences.iter().find(|each| last.is_some_and(|at| at <= each.start)).map_or(before.len(), |each| each.end);
    let pasted = &after[start..after.len() - (before.len() - end)];
    let long = |text: &[char]| clear_sentences(text).len() > 1;
    (long(&before[start..end]) && long(pasted)).then(|| Request::Typed(vec![splice(start..end, spell(pasted))]))
}
