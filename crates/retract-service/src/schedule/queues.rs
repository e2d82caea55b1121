//! Who waits, in the order in which they are to be called: by rank, then by stage, and then each author in turn.

use std::collections::VecDeque;

use futures_channel::oneshot;
use rustc_hash::FxHashMap;

use super::{Demand, Party, Rank};

/// Work that has begun goes first, since it holds memory and has been paid for in part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Begun,
    New,
}

impl Stage {
    pub const ALL: [Self; 2] = [Self::Begun, Self::New];
}

/// Names one wait.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub number: u64,
    pub party: Party,
    pub stage: Stage,
    /// Of its job.
    pub demand: Demand,
}

#[derive(Default)]
pub(super) struct Queues([[Queue; Stage::ALL.len()]; Rank::ALL.len()]);

impl Queues {
    pub fn of(&self, rank: Rank, stage: Stage) -> &Queue {
        &self.0[rank as usize][stage as usize]
    }

    pub fn of_mut(&mut self, rank: Rank, stage: Stage) -> &mut Queue {
        &mut self.0[rank as usize][stage as usize]
    }

    /// One who waits at both stages counts twice.
    pub fn authors(&self, rank: Rank) -> usize {
        self.0[rank as usize].iter().map(Queue::authors).sum()
    }

    pub fn waiting(&self, rank: Rank) -> usize {
        self.0[rank as usize].iter().map(|queue| queue.len).sum()
    }
}

/// An author with a thousand requests gets no more turns than one with a single request.
#[derive(Default)]
pub(super) struct Queue {
    /// The keys of `lines`, whose turn is next first.
    order: VecDeque<u64>,
    /// One that everyone has left stays until its turn, so that leaving needs no search of `order`.
    lines: FxHashMap<u64, VecDeque<(Ticket, oneshot::Sender<()>)>>,
    len: usize,
    authors: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many have someone waiting.
    pub fn authors(&self) -> usize {
        self.authors
    }

    /// The result ends when the ticket is called.
    pub fn join(&mut self, ticket: Ticket, goes_first: bool) -> oneshot::Receiver<()> {
        let (author, (call, called)) = (ticket.party.author, oneshot::channel());
        let line = self.lines.entry(author).or_insert_with(|| {
            self.order.insert(if goes_first { 0 } else { self.order.len() }, author);
            VecDeque::new()
        });
        self.authors += usize::from(line.is_empty());
        self.len += 1;
        // A handshake cannot be refused. In a long line the oldest would be served just as their callers give up.
        let goes_first = goes_first || (ticket.party.rank, ticket.stage) == (Rank::Handshake, Stage::New);
        line.insert(if goes_first { 0 } else { line.len() }, (ticket, call));
        called
    }

    /// Does nothing if the ticket has been called.
    pub fn leave(&mut self, ticket: Ticket) {
        if let Some(line) = self.lines.get_mut(&ticket.party.author)
            && let Some(at) = line.iter().position(|(other, _)| other.number == ticket.number)
        {
            line.remove(at);
            self.authors -= usize::from(line.is_empty());
            self.len -= 1;
        }
    }

    /// Calls the first of the next author who `may_go`.
    pub fn call(&mut self, may_go: impl Fn(Ticket) -> bool) -> Option<Ticket> {
        for _ in 0..self.order.len() {
            let author = self.order.pop_front()?;
            let line = self.lines.get_mut(&author).expect("each author in the order has a line");
            let first = line.pop_front_if(|(ticket, _)| may_go(*ticket));
            if line.is_empty() {
                self.lines.remove(&author);
                self.authors -= usize::from(first.is_some());
            } else {
                self.order.push_back(author);
            }
            if let Some((ticket, call)) = first {
                self.len -= 1;
                call.send(()).ok();
                return Some(ticket);
            }
        }
        None
    }
}
