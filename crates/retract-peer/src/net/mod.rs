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
pub mod secure;
pub mod socket;
mod watched;

use axum::Router;

use crate::{Shell, now_ms};
use secure::{Admitted, Purpose, Secure};

/// Connections to the peers' port that have yet to show a certificate.
const MAX_HANDSHAKES: usize = 1_024;

/// Answers other peers: their replication links, and the requests that they pass on to `api`.
pub async fn serve_peers(shell: Shell, listener: listen::Listener, secure: Secure, api: Router) {
    // Each handshake ends within its time, and cutting one short for another would let none of a crowd finish.
    let make_room = || {};
    listen::accept_each(listener, MAX_HANDSHAKES, make_room, |socket, permit| {
        let (shell, secure, api) = (shell.clone(), secure.clone(), api.clone());
        async move {
            let from = socket.peer_addr().map(|address| address.to_string()).unwrap_or_default();
            let began = std::time::Instant::now();
            let accepted = Box::pin(secure.accept(socket, shell.gate())).await;
            drop(permit);
            let served = match accepted {
                Ok(Admitted { stream, purpose: Purpose::Replication, laptop }) => {
                    Box::pin(links::answer(&shell, stream, laptop, began)).await
                }
                Ok(Admitted { stream, purpose: Purpose::Bulk, laptop }) => {
                    Box::pin(links::answer_bulk(&shell, stream, laptop)).await
                }
                Ok(Admitted { stream, purpose: Purpose::Forwarding, laptop }) => {
                    let gate = shell.clone();
                    let welcome =
                        move || laptop.as_ref().is_none_or(|claims| gate.gate().recheck(claims, now_ms()).is_ok());
                    Box::pin(forward::serve(stream, api, welcome)).await;
                    Ok(())
                }
                Err(error) => Err(error),
            };
            if let Err(error) = served {
                shell.0.metrics.note_failed_handshake(&from, &error);
            }
        }
    })
    .await;
}
