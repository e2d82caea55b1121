//! Watchers, who follow a document on the live socket and keep moving between peers with `since`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use retract_api::live::{ClientMessage, PeerMessage};
use tokio::time::{timeout, timeout_at};

use super::desk::Desk;
use super::socket::{Mirror, Socket};
use crate::clock::{instant, now_us, sleep_ms};

/// Long enough to stay on one peer through a whole fault and its heal.
const LONGEST_STAY_US: u64 = 30_000_000;
const QUIET: Duration = Duration::from_millis(300);

/// Returns the connection that was open when the document's writers had finished.
pub(super) async fn follow(desk: Arc<Desk>) -> Option<Socket> {
    let (mut mirror, restless) = (Mirror::new(), fastrand::bool());
    while !desk.is_over() {
        if let Some(mut socket) = Socket::open(&desk, &desk.recorder.reviewer, &mut mirror, false).await {
            let until_us = now_us() + fastrand::u64(..if restless { 1_000_000 } else { LONGEST_STAY_US });
            if stay(&desk, &mut socket, until_us).await.is_ok() && desk.is_over() {
                return Some(socket);
            }
            mirror = socket.mirror;
        }
        sleep_ms(if fastrand::bool() { 20 } else { fastrand::u64(..1_000) }).await;
    }
    None
}

async fn stay(desk: &Desk, socket: &mut Socket, until_us: u64) -> Result<()> {
    while now_us() < until_us && !desk.is_over() {
        if let Ok(frame) = timeout_at(instant(until_us.min(now_us() + 500_000)), socket.next()).await {
            frame?;
        }
    }
    Ok(())
}

/// Takes in all that has come since. If the connection proves to be alive, its mirror has to be current.
pub(super) async fn catch_up(mut socket: Socket) -> Result<Socket> {
    socket.sample_us = u64::MAX;
    while let Ok(frame) = timeout(QUIET, socket.next()).await {
        frame?;
    }
    socket.send([ClientMessage::Ping {}]).await?;
    while !timeout(4 * QUIET, socket.next()).await??.iter().any(|message| matches!(message, PeerMessage::Pong { .. })) {
    }
    Ok(socket)
}
