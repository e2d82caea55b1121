//! Accepts connections, a bounded number at a time.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use rustix::io::Errno;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::roaming::roam;
use crate::StartError;

/// Enough for a whole office to reconnect at once without the kernel dropping a first packet, which costs a second.
const BACKLOG: u32 = 4_096;

const RETRY: Duration = Duration::from_millis(100);
/// Connections that make way when there are no descriptors left, so that a full backlog clears in a few retries.
const FREED_AT_ONCE: u32 = 512;

/// One port on every address of a name.
pub struct Listener(Vec<TcpListener>);

impl Listener {
    pub async fn bind(name: &str) -> Result<Self, StartError> {
        let bound = tokio::net::lookup_host(name).await.and_then(|addresses| Self::bind_all(&addresses.collect()));
        bound.map_err(|error| StartError::Bind(name.to_owned(), error))
    }

    fn bind_all(addresses: &BTreeSet<SocketAddr>) -> io::Result<Self> {
        let (mut open, mut lacking) = (Self(Vec::new()), io::Error::other("the name has no address"));
        for mut address in addresses.iter().copied() {
            let is_any_port = address.port() == 0;
            address.set_port(open.addresses().next().unwrap_or(address).port());
            match listen_at(address) {
                Ok(listener) => open.0.push(listener),
                // The port that was free in one family is taken in the other.
                Err(error) if error.kind() == io::ErrorKind::AddrInUse && is_any_port && !open.0.is_empty() => {
                    return Self::bind_all(addresses);
                }
                Err(error) if is_not_ours(&error) => lacking = error,
                Err(error) => return Err(error),
            }
        }
        if open.0.is_empty() { Err(lacking) } else { Ok(open) }
    }

    /// Those of IPv4 come first.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.0.iter().map(|listener| listener.local_addr().expect("the socket is bound"))
    }

    pub fn address(&self) -> SocketAddr {
        self.addresses().next().expect("one address is bound")
    }

    async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        // So that a crowd at one address does not shut out the others.
        self.0.rotate_left(1);
        poll_fn(|context| self.0.iter().map(|it| it.poll_accept(context)).find(Poll::is_ready).unwrap_or(Poll::Pending))
            .await
    }
}

fn listen_at(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// A name may also stand for other machines, or for a family that this one has turned off.
fn is_not_ours(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT))
}

/// Runs `handle` in a task for each connection, which can move between lanes. While `limit` permits are held, newcomers wait in the kernel, and
/// `make_room` is asked to end a connection.
pub async fn accept_each<F>(
    mut listener: Listener,
    limit: usize,
    make_room: impl Fn(),
    handle: impl Fn(TcpStream, OwnedSemaphorePermit) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let permits = Arc::new(Semaphore::new(limit));
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(roam(Box::pin(handle(socket, admit(&permits, &make_room).await))))),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_name_is_served_on_one_port_of_each_address_that_this_machine_has() {
        let named = ["127.0.0.1:0", "127.0.0.2:0", "[::1]:0"].map(|address| address.parse().unwrap());
        let mut listener = Listener::bind_all(&named.into()).unwrap();
        for mut address in named.into_iter().filter(|address| std::net::TcpListener::bind(address).is_ok()) {
            address.set_port(listener.address().port());
            let client = TcpStream::connect(address).await.unwrap();
            assert_eq!(listener.accept().await.unwrap().1, client.local_addr().unwrap());
        }
    }
}
