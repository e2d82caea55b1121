//! What an author writes: whatever they like in a clause of their own, or their part in a shared [`Plan`].

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use retract_api::{AuthorKind, Splice};

use super::Bench;
use super::plan::{Edit, Plan};
use super::script::Pen;
use super::socket::Clause;

/// The clause in which an agent and its lawyer work, one run after another.
pub(super) struct Desk {
    pub clause: usize,
    work: Mutex<Work>,
}

#[derive(Default)]
pub(super) struct Work {
    /// The clause as the last review left it.
    reviewed: Vec<char>,
    /// The run under way, until its review is over, and how many of its tokens and keys have been sent.
    pub plan: Option<Plan>,
    tokens: usize,
    keys: usize,
    /// Set once all the lawyer's keys are saved, with the last of their changes.
    pub corrected: Option<Option<String>>,
}

impl Desk {
    pub fn new(clause: usize, text: &str) -> Arc<Self> {
        Arc::new(Self { clause, work: Mutex::new(Work { reviewed: text.chars().collect(), ..Work::default() }) })
    }

    pub fn work(&self) -> MutexGuard<'_, Work> {
        self.work.lock().expect("no task panics")
    }
}

impl Work {
    /// What the clause reads with all that has been sent.
    pub fn text(&self) -> String {
        self.plan.as_ref().map_or(self.reviewed.clone(), |plan| plan.text(self.tokens, self.keys)).iter().collect()
    }

    pub fn end_review(&mut self, text: &str) {
        *self = Self { reviewed: text.chars().collect(), ..Self::default() };
    }
}

pub(super) enum Role {
    /// With the clause as the present run found it.
    Alone(Pen, Vec<char>),
    /// Each with the clause as they know it. The agent never hears of the corrections.
    Agent(Arc<Desk>, Vec<char>),
    Lawyer(Arc<Desk>, Vec<char>),
}

/// Whether an author's next edit can be made.
#[derive(PartialEq)]
pub(super) enum Next {
    Ready,
    /// Their replica does not yet show what it builds on.
    Later,
    /// The clause had room for fewer corrections than were due.
    Never,
}

impl Role {
    pub fn desk(&self) -> Option<&Arc<Desk>> {
        match self {
            Self::Alone(..) => None,
            Self::Agent(desk, _) | Self::Lawyer(desk, _) => Some(desk),
        }
    }

    /// What the clause must read once all that was sent is saved.
    pub fn text(&self) -> String {
        match self {
            Self::Alone(pen, _) => pen.text.iter().collect(),
            Self::Agent(desk, _) | Self::Lawyer(desk, _) => desk.work().text(),
        }
    }

    /// Whether the last run is over, to one whose replica has the clause so.
    pub fn may_begin(&self, clause: &Clause) -> bool {
        match self {
            // A run's text is longer than what it replaced, so the length tells whether its revert has arrived.
            Self::Alone(pen, _) => clause.range.len() == pen.text.len(),
            Self::Agent(desk, _) => Some(desk.work())
                .is_some_and(|work| work.plan.is_none() && clause.text.as_ref() == Some(&work.reviewed)),
            Self::Lawyer(desk, _) => Some(desk.work()).is_some_and(|it| it.plan.is_some() && it.corrected.is_none()),
        }
    }

    pub fn begin(&mut self, bench: &Bench) {
        match self {
            Self::Alone(pen, original) => original.clone_from(&pen.text),
            Self::Agent(desk, text) => {
                let (mut work, options) = (desk.work(), &bench.options);
                let (edits, corrections) = (options.run_edits as usize, options.corrections as usize);
                text.clone_from(&work.reviewed);
                work.plan = Some(Plan::new(text.clone(), edits, corrections, &bench.prose, &mut fastrand::Rng::new()));
            }
            Self::Lawyer(desk, text) => {
                *text = desk.work().plan.as_ref().map(|plan| plan.text(plan.tokens.len(), 0)).expect("it may begin");
            }
        }
    }

    /// Ends a run whose edits are all saved.
    pub fn end(&mut self, is_reverted: bool, last_change: Option<String>) {
        match self {
            Self::Alone(pen, original) if is_reverted => pen.begin_again(original.clone()),
            Self::Lawyer(desk, _) => desk.work().corrected = Some(last_change),
            _ => {}
        }
    }

    /// For the edit after `planned` others that have yet to be taken, on a replica that `shows` the clause so.
    pub fn next(&self, planned: usize, shows: Option<&[char]>) -> Next {
        let (Some(desk), Some(shows)) = (self.desk(), shows) else { return Next::Ready };
        let work = desk.work();
        let plan = work.plan.as_ref().expect("a run has begun");
        let is_ready = match self {
            Self::Lawyer(_, text) => {
                let Some(keys) = plan.keys.get(work.keys..=work.keys + planned) else { return Next::Never };
                // Earlier keys of the same request have yet to move what this one needs.
                let grown: isize = keys[..planned].iter().map(|key| 1 - key.delete as isize).sum();
                let end = (keys[planned].at + keys[planned].delete + keys[planned].reach).saturating_add_signed(-grown);
                shows.starts_with(&text[..end])
            }
            Self::Agent(_, text) => planned > 0 || shows.ends_with(&text[plan.tokens[work.tokens].at..]),
            Self::Alone(..) => true,
        };
        if is_ready { Next::Ready } else { Next::Later }
    }

    /// What to add to the author's own offsets, in a text that has the clause there.
    pub fn origin(&self, clause: &Range<usize>) -> isize {
        match self {
            Self::Agent(_, text) => clause.end as isize - text.len() as isize,
            _ => clause.start as isize,
        }
    }

    pub fn edits(&mut self, kind: AuthorKind, count: usize, origin: isize) -> Vec<Splice> {
        let is_agent = kind == AuthorKind::Agent;
        let (desk, text) = match self {
            Self::Alone(pen, _) => return pen.edits(kind, count, origin as usize),
            Self::Agent(desk, text) | Self::Lawyer(desk, text) => (desk, text),
        };
        let Work { plan, tokens, keys, .. } = &mut *desk.work();
        let plan = plan.as_ref().expect("a run has begun");
        let (all, sent) = if is_agent { (&plan.tokens, tokens) } else { (&plan.keys, keys) };
        *sent += count;
        let splice = |edit: &Edit| {
            edit.apply(text);
            let at = edit.at.strict_add_signed(origin) as u32;
            Splice { at, delete: edit.delete as u32, insert: edit.insert.clone() }
        };
        all[*sent - count..*sent].iter().map(splice).collect()
    }
}
