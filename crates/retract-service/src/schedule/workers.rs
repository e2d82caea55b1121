//! Turns at work off the event loop.
//!
//! A job cannot be put aside halfway, but the system can share a core between threads. So one that turns out *long* gives
//! up its worker and goes on beside the others, and short jobs need not wait for its end.

use super::queues::{Queues, Stage, Ticket};
use super::{Party, Rank};

/// Each job may hold a copy of a document, so a rank has only so many more jobs than there are workers.
const LONG_JOBS: usize = 2;

pub(super) struct Workers {
    pub queues: Queues,
    width: usize,
    running: Vec<Job>,
}

struct Job {
    ticket: Ticket,
    is_long: bool,
}

impl Workers {
    pub fn new(width: usize) -> Self {
        Self { queues: Queues::default(), width, running: Vec::new() }
    }

    /// Calls all who may start.
    pub fn fill(&mut self) {
        for (rank, stage) in Rank::ALL.into_iter().flat_map(|rank| Stage::ALL.map(|stage| (rank, stage))) {
            while !self.queues.of(rank, stage).is_empty() {
                let Self { queues, width, running } = self;
                let count = |test: &dyn Fn(&Job) -> bool| running.iter().filter(|job| test(job)).count();
                let in_rank = |job: &Job| job.ticket.party.rank == rank;
                // Every rank may have one worker, so that none starves and none waits for a lower one.
                let has_room = (count(&|job| !job.is_long) < *width || count(&|job| in_rank(job) && !job.is_long) == 0)
                    && count(&in_rank) < *width + LONG_JOBS;
                let may_go = |author| {
                    // Those who have the workers may be waiting for the peer to load their documents.
                    (has_room || author == Party::PEER)
                        && count(&|job| in_rank(job) && job.ticket.party.author == author) < rank.jobs_per_author()
                };
                let Some(ticket) = queues.of_mut(rank, stage).call(may_go) else { break };
                running.push(Job { ticket, is_long: false });
            }
        }
    }

    pub fn mark_long(&mut self, ticket: Ticket) {
        self.running.iter_mut().filter(|job| job.ticket.number == ticket.number).for_each(|job| job.is_long = true);
    }

    /// Its job has ended, or it no longer waits.
    pub fn leave(&mut self, ticket: Ticket) {
        self.queues.of_mut(ticket.party.rank, ticket.stage).leave(ticket);
        self.running.retain(|job| job.ticket.number != ticket.number);
    }
}
