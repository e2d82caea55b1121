//! The loop that gives the node its time and its disk's answers, and has its actions carried out.

use std::sync::Arc;
use std::time::{Duration, Instant};

use retract_store::Completion;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::Shell;
use crate::memory::Trimmer;
use crate::rhythm::{COMMIT_WAIT, Rhythm};

/// How often idle connections are closed, laptops' expiry is checked and free memory is given back.
const CHORES_MS: u64 = 5_000;

pub async fn run(shell: Shell, rhythm: Arc<Rhythm>, mut completions: UnboundedReceiver<Vec<Completion>>) {
    let (shell, clock) = (&shell, shell.0.clock);
    let mut alarm = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
    let (mut alarm_ms, mut chores_ms) = (0, CHORES_MS);
    let (mut trimmer, mut is_twin) = (Trimmer::default(), false);
    loop {
        tokio::select! {
            biased;
            () = &mut alarm => {
                shell.drive(|node, now| node.note_timer(now, alarm.deadline().elapsed().as_millis() as u64));
                shell.drive(|node, now| node.handle_tick(now));
                let now = shell.now();
                if now.steady_ms >= chores_ms {
                    chores_ms = now.steady_ms + CHORES_MS;
                    shell.0.forwarder.close_idle();
                    trimmer.review(shell);
                    shell.0.links.expel_laptops(shell.gate());
                }
                if !is_twin && shell.peek(|node| node.is_twin()) {
                    is_twin = true;
                    tracing::error!("stopped serving: another peer with this identity was running first; was its folder copied?");
                }
                alarm_ms = u64::MAX;
            }
            completed = completions.recv() => take_completions(shell, completed.expect("the commit thread has died")),
            () = shell.0.touched.notified() => {}
        }
        let counters = shell.peek(|node| node.counters());
        let is_busy = rhythm.review(Instant::now(), counters.changes_written + counters.changes_received);
        let is_hurried = shell.schedule().is_hurried();
        rhythm.set_hurried(is_hurried);
        shell.schedule().follow_ticks(is_busy, rhythm.extra_tick());
        if rhythm.is_strained() {
            shell.drive(retract_sync::Node::note_strain);
        }
        shell.rooms().set_extra_hold(rhythm.extra_hold());
        let deadline_ms = if let Some(rest) = rhythm.put_off_flush(Instant::now(), shell.schedule().has_backlog()) {
            shell.now().steady_ms + rest.as_millis() as u64
        } else {
            if is_busy && !is_hurried {
                commit_first(shell, &mut completions);
            }
            shell.flush();
            shell.peek(|node| node.next_deadline()).min(chores_ms)
        };
        // An early tick is harmless, so the timer is touched only when the deadline comes closer.
        if deadline_ms < alarm_ms {
            alarm_ms = deadline_ms;
            alarm.as_mut().reset(clock.instant(deadline_ms.max(shell.now().steady_ms + 1)).into());
        }
    }
}

/// Gives a quick disk the time to commit this tick's changes, so that the answers to other peers leave in this tick
/// too, and share their frames with this peer's own changes.
fn commit_first(shell: &Shell, completions: &mut UnboundedReceiver<Vec<Completion>>) {
    let requests: Vec<_> = std::iter::from_fn(|| shell.drive(|node, _| node.poll_disk())).collect();
    if !requests.is_empty() {
        shell.0.disk.submit_and_wait(requests, COMMIT_WAIT);
    }
    while let Ok(completed) = completions.try_recv() {
        take_completions(shell, completed);
    }
}

fn take_completions(shell: &Shell, completions: Vec<Completion>) {
    for completion in completions {
        match &completion {
            Completion::Failed { reason } => {
                tracing::error!(reason, "the disk failed; this peer confirms nothing more until it is started again");
            }
            Completion::Blocked { reason } => {
                tracing::error!(reason, "this peer confirms nothing until it can use its files")
            }
            Completion::Unblocked => tracing::info!("this peer can use its files again"),
            _ => {}
        }
        shell.drive(|node, now| node.handle_disk(now, completion));
    }
}
