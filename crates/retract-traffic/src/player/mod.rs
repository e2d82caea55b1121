//! Plays a story on three peers, keeps the ledger, and has every text judged that no edit alone explains.

mod edits;
mod live;
mod reviews;
mod rules;
mod sidelines;

use std::panic::{AssertUnwindSafe, catch_unwind};

use self::rules::Watch;
use crate::engine::{ChangeNo, NewEngine, Refusal, Request, Settlement};
use crate::judge::Memory;
use crate::ledger::{Ledger, Set, View};
use crate::peers::{PEERS, Peers, REVIEWER};
use crate::story::{Step, Subject, Timing};
use crate::words::chars;
use crate::{Counts, Fault, FaultKind, Ingredient, Story};

/// Whether a step was played. One that makes no sense where it stands is not.
type Played = Result<bool, Fault>;

impl From<Refusal> for Fault {
    fn from(refusal: Refusal) -> Self {
        Self::new(FaultKind::Crashed, refusal)
    }
}

pub(crate) fn is_agent(run: &str) -> bool {
    run.starts_with("agent") || run.starts_with("bot")
}

pub(crate) fn peer_of(run: &str) -> usize {
    usize::from(run.starts_with("bot") || run.starts_with("kim"))
}

/// The changes of one step, and the ledger's target for them.
#[derive(Clone, Copy)]
struct Stretch {
    target: usize,
    first: ChangeNo,
    last: ChangeNo,
}

#[derive(Clone)]
struct Run {
    name: String,
    id: ChangeNo,
    /// How many changes there were after its last.
    ended: usize,
    stretches: Vec<Stretch>,
    /// What Ctrl-Z and redo would flip.
    undoable: Vec<Stretch>,
    redoable: Vec<Stretch>,
}

/// Something that the reviewer has taken back at least once.
#[derive(Clone)]
pub(crate) struct Reviewed {
    pub(crate) subject: Subject,
    pub(crate) target: usize,
    /// What takes it back.
    request: Request,
    /// Its reverts and undos in order.
    reviews: Vec<ChangeNo>,
}

/// What a story has shown so far.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trace {
    /// The text that each step left where it was made. `None` if it was not played.
    pub(crate) texts: Vec<Option<String>>,
    /// What happened within steps, each with the number of its step.
    pub(crate) notes: Vec<(usize, String)>,
}

#[derive(Clone)]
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
    /// What is tried beside each review.
    tries: Vec<Ingredient>,
    /// Those that have been tried.
    settlements: Vec<Settlement>,
    /// Whether a choice has been followed up. Once a story is enough, since that takes every run back.
    followed_up: bool,
    /// Someone is in the middle of an edit, so the ledger is ahead of the text.
    is_typing: bool,
    pub(crate) trace: Trace,
    /// How many steps came before the first edits at one place that had no order, and whose ties may fall either way.
    pub(crate) calm_steps: Option<usize>,
    counts: Counts,
    /// The first one, with the story so far. After it only the four rules are judged, which need no right text.
    pub(crate) fault: Option<(Fault, Trace)>,
    /// One that the present step has shown.
    found: Option<Fault>,
    /// What the story held at its first fault.
    counted: Option<Counts>,
    /// The ledger has lost track of the text, so nothing more is played.
    pub(crate) has_ended: bool,
    pub(crate) watch: Watch,
    /// The first fault that the ledger can follow. The story goes on, so that this hides no graver one.
    pub(crate) blemish: Option<Fault>,
}

impl Player {
    pub(crate) fn new(engine: NewEngine, text: &str) -> Self {
        let mut peers = Peers::new(engine());
        let fault =
            peers.make(0, &Request::Create(text.to_owned())).and_then(|_| peers.deliver()).err().map(Fault::from);
        let (ledger, mut memory) = (Ledger::new(text), Memory::default());
        memory.note(&ledger, View::default(), text);
        let watch = Watch::new(&ledger, text);
        Self {
            peers,
            ledger,
            views: Default::default(),
            runs: Vec::new(),
            reviewed: Vec::new(),
            apart: false,
            settled: 0,
            memory,
            tries: Vec::new(),
            settlements: Vec::new(),
            followed_up: false,
            is_typing: false,
            trace: Trace::default(),
            calm_steps: None,
            counts: Counts::default(),
            has_ended: fault.is_some(),
            fault: fault.map(|fault| (fault, Trace::default())),
            found: None,
            counted: None,
            watch,
            blemish: None,
        }
    }

    pub(crate) fn play(engine: NewEngine, story: &Story) -> Self {
        let mut player = Self::new(engine, &story.text);
        story.steps.iter().for_each(|step| _ = player.step(step));
        player
    }

    /// Plays a story without what is tried beside it.
    pub(crate) fn play_plainly(engine: NewEngine, story: &Story) -> Self {
        let mut player = Self::new(engine, &story.text);
        player.watch.probes = false;
        for step in &story.steps {
            player.step(step);
            player.tries.retain(|each| !Ingredient::BESIDE.contains(each));
        }
        player
    }

    /// Plays a story up to its first fault or blemish of a kind. Gives that, and the steps that it took.
    pub(crate) fn play_until(engine: NewEngine, story: &Story, kind: FaultKind) -> Option<(Fault, Trace)> {
        let mut player = Self::new(engine, &story.text);
        player.watch.only(kind);
        for step in &story.steps {
            player.step(step);
            let faults = [player.fault.clone().map(|(fault, _)| fault), player.blemish.take()].into_iter().flatten();
            let breaches = player.watch.breaches.values().map(|(fault, _)| fault.clone());
            let found = faults.chain(breaches).find(|it| it.kind == kind);
            if found.is_some() || player.fault.is_some() && !kind.is_breach() {
                return Some((found?, player.trace));
            }
        }
        None
    }

    pub(crate) fn counts(&self) -> Counts {
        self.counted.unwrap_or(self.counts)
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
        let mut ends = self
            .reviewed
            .iter()
            .filter(|each| each.subject.run == run && (each.subject.word.is_none() || is_agent(run)));
        ends.any(|each| self.ledger.stands(each.target, self.views[peer_of(run)]))
    }

    pub(crate) fn step(&mut self, step: &Step) -> bool {
        if self.has_ended {
            return false;
        }
        let peer = match step.parts()[0] {
            Step::Edit { run, .. } | Step::Move { run, .. } | Step::CtrlZ { run, .. } => peer_of(run),
            _ => REVIEWER,
        };
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            let played = self.ledger.has_room() && self.perform(step)?;
            if played {
                self.watch_step(step, peer)?;
            }
            self.trace.texts.push(played.then(|| self.peers.text(peer)));
            Ok(played)
        }));
        let played = outcome.unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Fault::new(FaultKind::Crashed, message.unwrap_or("a panic")))
        });
        let played = played.unwrap_or_else(|fault| {
            self.trace.texts.push((fault.kind != FaultKind::Crashed).then(|| self.peers.text(peer)));
            self.fail(Err(fault));
            self.has_ended = true;
            true
        });
        if let Some(fault) = self.found.take().filter(|_| self.fault.is_none()) {
            (self.fault, self.counted) = (Some((fault, self.trace.clone())), Some(self.counts));
        }
        played
    }

    /// Keeps a fault after which the ledger still knows what everyone did.
    fn fail(&mut self, outcome: Result<(), Fault>) {
        self.found = self.found.take().or(outcome.err());
    }

    fn perform(&mut self, step: &Step) -> Played {
        match step {
            Step::Edit { run, .. } | Step::Move { run, .. } | Step::CtrlZ { run, .. } if self.is_over(run) => Ok(false),
            Step::Edit { run, how, slip, changes } => self.edit(run, *how, *slip, changes),
            Step::Move { run, how, piece, to } => self.move_text(run, *how, piece, to),
            Step::CtrlZ { run, redo } => self.ctrl_z(run, *redo),
            Step::Revert(subject) => self.revert(subject),
            Step::Undo(subject) => self.undo(subject),
            Step::Live { edit, timing: Timing::Turns(turns), other } => self.type_together([edit, other], turns),
            Step::Live { edit, timing: Timing::KeysToGo(keys), other } => self.interrupt(edit, *keys, other),
            Step::Split => Ok(!std::mem::replace(&mut self.apart, true)),
            Step::Heal if self.apart => {
                self.apart = false;
                if self.views[0].acts & !self.views[1].acts != 0 && self.views[1].acts & !self.views[0].acts != 0 {
                    self.end_calm();
                }
                self.settled = self.peers.made();
                self.spread()?;
                self.memory.allow_spacing(&self.peers.text(REVIEWER));
                self.examine(REVIEWER, 0)
            }
            Step::Heal => Ok(false),
            Step::Try(ingredient) => {
                self.tries.push(*ingredient);
                Ok(true)
            }
        }
    }

    fn end_calm(&mut self) {
        self.calm_steps.get_or_insert(self.trace.texts.len());
    }

    fn remark(&mut self, note: String) {
        self.trace.notes.push((self.trace.texts.len(), note));
    }

    /// Keeps a fault that need not end the story.
    fn go_on(&mut self, outcome: Result<(), Fault>) {
        if let (None, None, Err(fault)) = (&self.blemish, &self.found, outcome) {
            self.remark(format!("({:?} here)", fault.kind));
            self.blemish = Some(fault);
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
}

fn require(holds: bool, kind: FaultKind, detail: impl FnOnce() -> String) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(Fault::new(kind, detail())) }
}
