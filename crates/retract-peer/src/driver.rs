//! The loop that gives the node its time and its disk's answers, and carries out its actions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use retract_store::{Completion, Request};
use retract_sync::{Action, Time};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::Core;
use crate::handle::State;
use crate::memory::Trimmer;
use crate::net::links;
use crate::rhythm::{COMMIT_WAIT, Rhythm};

/// How often idle connections are closed, laptops' expiry is checked and free memory is given back.
const CHORES_MS: u64 = 5_000;

impl Core {
    /// Carries out the node's waiting actions now, so that the rooms have seen every change made so far.
    /// Call it before joining a room; anywhere else it only makes batches smaller.
    pub fn flush(&self) {
        let (mut state, now) = (self.state(), self.0.clock.now());
        let mut requests = Vec::new();
        self.drain(&mut state, now, &mut requests);
        self.rooms().flush();
        if !requests.is_empty() {
            self.0.disk.submit(requests);
        }
    }

    fn drain(&self, State { node, waiting }: &mut State, now: Time, requests: &mut Vec<Request>) {
        while let Some(action) = node.poll_action() {
            match action {
                Action::Send { peer, bytes } => self.0.links.send(peer, &bytes),
                Action::Dial { address } => drop(tokio::spawn(links::dial(self.clone(), address))),
                Action::Close { peer } => {
                    self.0.links.close(peer);
                    if let Some(member) = node.member(peer) {
                        self.0.forwarder.suspect(&member.profile.address);
                    }
                }
                Action::Disk(request) => requests.push(request),
                Action::Work(job) => {
                    let core = self.clone();
                    tokio::spawn(async move {
                        let result = if job.is_urgent() {
                            core.beside_loop(|| job.run()).await
                        } else {
                            core.off_loop(|| job.run()).await
                        };
                        core.with(|node, now| node.handle_job(now, result));
                    });
                }
                Action::Done { ticket, result } => match waiting.remove(&ticket) {
                    Some(waiter) => drop(waiter.send(result)),
                    None => self.rooms().done(node, now, ticket, result),
                },
                Action::Changed(changed) => self.rooms().changed(node, now, changed),
                Action::Moved { doc } => self.rooms().moved(node, doc),
                Action::Presence { doc, bytes, .. } => self.rooms().presence(doc, &bytes),
                Action::Revoked => {
                    self.gate().revoke_all(node.revocations());
                    self.0.links.expel_laptops(self.gate());
                    self.rooms().revoked(self.gate());
                }
            }
        }
    }
}

pub async fn run(core: Core, rhythm: Arc<Rhythm>, mut completions: UnboundedReceiver<Vec<Completion>>) {
    let (core, clock) = (&core, core.0.clock);
    let mut alarm = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
    let (mut alarm_ms, mut chores_ms) = (0, CHORES_MS);
    let mut trimmer = Trimmer::default();
    loop {
        tokio::select! {
            biased;
            () = &mut alarm => {
                let now = clock.now();
                core.state().node.handle_tick(now);
                if now.steady_ms >= chores_ms {
                    chores_ms = now.steady_ms + CHORES_MS;
                    core.0.forwarder.close_idle();
                    trimmer.review(core);
                    core.0.links.expel_laptops(&core.0.gate);
                }
                alarm_ms = u64::MAX;
            }
            completed = completions.recv() => take_completions(core, completed.expect("the commit thread has died")),
            () = core.0.touched.notified() => {}
        }
        let counters = core.peek(|node| node.counters());
        if rhythm.review(Instant::now(), counters.changes_written + counters.changes_received) {
            commit_first(core, &mut completions);
        }
        core.flush();
        // An early tick is harmless, so the timer is touched only when the deadline comes closer.
        let deadline_ms = core.peek(|node| node.next_deadline()).min(chores_ms);
        if deadline_ms < alarm_ms {
            alarm_ms = deadline_ms;
            alarm.as_mut().reset(clock.instant(deadline_ms.max(clock.now().steady_ms + 1)).into());
        }
    }
}

/// Gives a quick disk the time to commit this tick's changes, so that the answers to other peers leave in this tick
/// too, and share their frames with this peer's own changes.
fn commit_first(core: &Core, completions: &mut UnboundedReceiver<Vec<Completion>>) {
    let requests: Vec<_> = std::iter::from_fn(|| core.state().node.poll_disk()).collect();
    if !requests.is_empty() {
        core.0.disk.submit_and_wait(requests, COMMIT_WAIT);
    }
    while let Ok(completed) = completions.try_recv() {
        take_completions(core, completed);
    }
}

fn take_completions(core: &Core, completions: Vec<Completion>) {
    let (mut state, now) = (core.state(), core.0.clock.now());
    for completion in completions {
        if let Completion::Failed { reason } = &completion {
            tracing::error!(reason, "the disk failed; this peer confirms nothing more until it is started again");
        }
        state.node.handle_disk(now, completion);
    }
}
