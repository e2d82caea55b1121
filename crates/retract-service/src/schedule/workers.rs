//! Turns at work off the event loop.
//!
//! A job cannot be put aside halfway, but the system can share a core between threads. So one that turns out *long* gives
//! up its worker and goes on beside the others, and short jobs need not wait for its end.
//!
//! Each job says how much memory it may take. *Large* ones have queues of their own, and run one at a time.
//!
//! Sharing a core slows every job, until none ends before its caller gives up. So those that are *known* to be long take
//! turns instead, and leave a worker to the rest.

use super::queues::{Queues, Stage, Ticket};
use super::{Demand, Party, Rank};

/// Each job may hold a copy of a document, so a rank has only so many more jobs than there are workers.
const LONG_JOBS: usize = 2;
/// A job that may take more is large.
pub(super) const LARGE_BYTES: usize = 128 << 20;
/// For all other jobs together.
const SHARED_BYTES: usize = 256 << 20;
/// A job that takes less never waits for memory.
const FEW_BYTES: usize = 8 << 20;

pub(super) struct Workers {
    pub queues: Queues,
    pub large_queues: Queues,
    width: usize,
    running: Vec<Job>,
}

struct Job {
    ticket: Ticket,
    is_long: bool,
}

/// Whether there is memory for a job beside the others.
fn fits(ticket: Ticket, running: &[Job]) -> bool {
    let rank = ticket.party.rank;
    // A person's revert waits for nothing but other reverts.
    let counts = |it: &Ticket| it.number != ticket.number && (rank != Rank::Revert || it.party.rank == rank);
    let mut others = running.iter().map(|job| job.ticket).filter(counts);
    if ticket.demand.bytes > LARGE_BYTES {
        return others.all(|other| other.demand.bytes <= LARGE_BYTES);
    }
    let mut sharing = others.filter(|other| (FEW_BYTES..=LARGE_BYTES).contains(&other.demand.bytes));
    ticket.demand.bytes < FEW_BYTES
        || ticket.demand.bytes + sharing.clone().map(|other| other.demand.bytes).sum::<usize>() <= SHARED_BYTES
        || sharing.all(|other| other.party.rank != rank)
}

impl Workers {
    pub fn new(width: usize) -> Self {
        Self { queues: Queues::default(), large_queues: Queues::default(), width, running: Vec::new() }
    }

    /// Those in which a job of this size waits.
    pub fn queues_for(&mut self, bytes: usize) -> &mut Queues {
        if bytes > LARGE_BYTES { &mut self.large_queues } else { &mut self.queues }
    }

    /// Calls all who may start.
    pub fn fill(&mut self) {
        let Self { queues, large_queues, width, running } = self;
        for (rank, stage) in Rank::ALL.into_iter().flat_map(|rank| Stage::ALL.map(|stage| (rank, stage))) {
            for queue in [large_queues.of_mut(rank, stage), queues.of_mut(rank, stage)] {
                while !queue.is_empty() {
                    let count = |test: &dyn Fn(&Job) -> bool| running.iter().filter(|job| test(job)).count();
                    let in_rank = |job: &Job| job.ticket.party.rank == rank;
                    // Every rank may have one worker, so that none starves and none waits for a lower one.
                    let has_room = (count(&|job| !job.is_long) < *width
                        || count(&|job| in_rank(job) && !job.is_long) == 0)
                        && count(&in_rank) < *width + LONG_JOBS;
                    let has_turn = count(&|job| in_rank(job) && job.ticket.demand.is_long) < (*width - 1).max(1);
                    let may_go = |ticket: Ticket| {
                        let author = ticket.party.author;
                        // Those who have the workers may be waiting for the peer to load their documents.
                        (has_room || author == Party::PEER)
                            && count(&|job| in_rank(job) && job.ticket.party.author == author) < rank.jobs_per_author()
                            && (has_turn || !ticket.demand.is_long)
                            && fits(ticket, running)
                    };
                    let Some(ticket) = queue.call(may_go) else { break };
                    running.push(Job { ticket, is_long: false });
                }
            }
        }
    }

    /// Lets a running job take so many bytes, if there is room for them.
    pub fn grow(&mut self, ticket: Ticket, bytes: usize) -> bool {
        let has_room = fits(Ticket { demand: Demand { bytes, ..ticket.demand }, ..ticket }, &self.running);
        let job = self.running.iter_mut().find(|job| job.ticket.number == ticket.number).expect("it is running");
        if has_room {
            job.ticket.demand.bytes = job.ticket.demand.bytes.max(bytes);
        }
        job.ticket.demand.bytes >= bytes
    }

    pub fn mark_long(&mut self, ticket: Ticket) {
        self.running.iter_mut().filter(|job| job.ticket.number == ticket.number).for_each(|job| job.is_long = true);
    }

    /// Its job has ended, or it no longer waits.
    pub fn leave(&mut self, ticket: Ticket) {
        self.queues_for(ticket.demand.bytes).of_mut(ticket.party.rank, ticket.stage).leave(ticket);
        self.running.retain(|job| job.ticket.number != ticket.number);
    }
}
