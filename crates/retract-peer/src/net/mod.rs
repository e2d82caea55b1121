//! Everything that touches a socket.

pub mod api;
mod channels;
mod expiry;
pub mod forward;
mod frames;
mod gauge;
mod headers;
pub mod http;
mod idle;
pub mod links;
pub mod listen;
pub mod roaming;
pub mod secure;
pub mod socket;
mod watched;

use std::io;
use std::sync::Arc;
use std::time::Instant;

use crate::lanes::Lanes;
use crate::now_ms;
use secure::{Admitted, Purpose, Secure};

/// Connections to the peers' port that have yet to show a certificate.
const MAX_HANDSHAKES: usize = 1_024;

/// Answers other peers: their replication links, and the requests that they pass on. Each goes to the lane that it names.
pub async fn serve_peers(lanes: Arc<Lanes>, listener: listen::Listener, secure: Secure) {
    // Each handshake ends within its time, and cutting one short for another would let none of a crowd finish.
    let make_room = || {};
    listen::accept_each(listener, MAX_HANDSHAKES, make_room, |socket, permit| {
        let (lanes, secure) = (lanes.clone(), secure.clone());
        async move {
            let from = socket.peer_addr().map(|address| address.to_string()).unwrap_or_default();
            let (began, first) = (Instant::now(), &lanes.first().shell);
            let served = async {
                let dismissal = |laptop: &_| links::dismissal(first, laptop);
                let accepted = Box::pin(secure.accept(socket, first.gate(), dismissal)).await;
                drop(permit);
                serve_peer(&lanes, accepted?, began).await
            };
            if let Err(error) = served.await {
                first.0.metrics.note_failed_handshake(&from, &error);
            }
        }
    })
    .await;
}

async fn serve_peer(
    lanes: &Lanes,
    Admitted { stream, purpose, lane, laptop }: Admitted,
    began: Instant,
) -> io::Result<()> {
    let lane = lanes.get(lane).ok_or_else(|| io::Error::other("that lane is not open"))?;
    lane.enter().await;
    let shell = &lane.shell;
    match purpose {
        Purpose::Replication => Box::pin(links::answer(shell, stream, laptop, began)).await,
        Purpose::Bulk => Box::pin(links::answer_bulk(shell, stream, laptop)).await,
        Purpose::Forwarding => {
            let welcome = || laptop.as_ref().is_none_or(|claims| shell.gate().recheck(claims, now_ms()).is_ok());
            Box::pin(forward::serve(stream, lane.relayed.clone(), welcome)).await;
            Ok(())
        }
    }
}
