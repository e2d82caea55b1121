//! Accepts connections, a bounded number at a time.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::StartError;

/// Enough for a whole office to reconnect at once without the kernel dropping a first packet, which costs a second.
const BACKLOG: u32 = 4_096;

const RETRY: Duration = Duration::from_millis(100);
/// Connections that make way when there are no descriptors left, so that a full backlog clears in a few retries.
const FREED_AT_ONCE: u32 = 512;

pub async fn bind(address: &str) -> Result<TcpListener, StartError> {
    let bind = async {
        let resolved = tokio::net::lookup_host(address).await?.min_by_key(|address| address.is_ipv6());
        let resolved = resolved.ok_or_else(|| std::io::Error::other("the name has no address"))?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        socket.listen(BACKLOG)
    };
    bind.await.map_err(|error| StartError::Bind(address.to_owned(), error))
}

/// Runs `handle` in a task for each connection. While `limit` permits are held, newcomers wait in the kernel, and
/// `make_room` is asked to end a connection.
pub async fn accept_each<F>(
    listener: TcpListener,
    limit: usize,
    make_room: impl Fn(),
    handle: impl Fn(TcpStream, OwnedSemaphorePermit) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let permits = Arc::new(Semaphore::new(limit));
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(handle(socket, admit(&permits, &make_room).await))),
            Err(error) => {
                // Usually a lack of file descriptors, which trying again at once would only turn into a busy loop.
                tracing::warn!(%error, "cannot accept a connection");
                (0..FREED_AT_ONCE).for_each(|_| make_room());
                tokio::time::sleep(RETRY).await;
            }
        }
    }
}

async fn admit(permits: &Arc<Semaphore>, make_room: impl Fn()) -> OwnedSemaphorePermit {
    loop {
        if permits.available_permits() == 0 {
            make_room();
        }
        if let Ok(permit) = tokio::time::timeout(RETRY, permits.clone().acquire_owned()).await {
            return permit.expect("the semaphore is never closed");
        }
    }
}
