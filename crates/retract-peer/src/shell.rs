//! What a running peer has around its service, and lends to it: links, disk, threads and tasks.

use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::Request;
use axum::http::request::Parts;
use bytes::Bytes;
use retract_service::live::Socket;
use retract_service::{Core, Failure, ForwardError, Host, Index, Repeat, Response, Share, Task};
use retract_sync::{Action, Hindrance, Node, PeerId};
use tokio::sync::Notify;

use crate::access_log::AccessLog;
use crate::clock::{Clock, random};
use crate::disk::Disk;
use crate::lanes::Lanes;
use crate::metrics::Metrics;
use crate::net::api::payload;
use crate::net::forward::Forwarder;
use crate::net::links::{self, Links};
use crate::net::socket;

/// A lane has one for each core of its share, within these. A single one would idle between jobs, and each job may hold a copy of a document.
const WORKERS: std::ops::RangeInclusive<usize> = 2..=4;

/// Cheap to clone. The [`Core`]'s methods can be called on it.
#[derive(Clone)]
pub struct Shell(pub Arc<Shared>, pub Core);

pub struct Shared {
    /// Tells the driver that the node may have actions, or an earlier deadline.
    pub touched: Notify,
    pub clock: Clock,
    pub disk: Disk,
    pub links: Links,
    pub forwarder: Forwarder,
    pub metrics: Arc<Metrics>,
    /// How many lanes share the processor and the memory.
    pub cores: usize,
    pub lanes: Weak<Lanes>,
    /// A laptop has none, so that it keeps no words of a document which it has had to give up.
    pub index: Option<Arc<dyn Index>>,
    pub access_log: Arc<AccessLog>,
    pub has_sign_in: bool,
}

impl Deref for Shell {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.1
    }
}

pub struct Tokio(pub Arc<Shared>);

impl Host for Tokio {
    fn touch(&self) {
        self.0.touched.notify_one();
    }

    fn perform(&self, core: &Core, node: &Node, action: Action) {
        let shell = || Shell(self.0.clone(), core.clone());
        match action {
            Action::Send { peer, channel, bytes } => self.0.links.send(peer, channel, &bytes),
            Action::Dial { address } => drop(tokio::spawn(links::dial(shell(), address))),
            Action::Close { peer } => {
                self.0.links.close(peer);
                if let Some(member) = node.member(peer) {
                    self.0.forwarder.suspect(&member.profile.address);
                }
            }
            Action::Revoked => self.0.links.expel_laptops(core.gate()),
            _ => unreachable!("the service carries out the other actions"),
        }
    }

    fn submit(&self, requests: Vec<retract_store::Request>) {
        self.0.disk.submit(requests);
    }

    fn spawn(&self, task: Task) {
        tokio::spawn(task);
    }

    fn yield_now(&self) -> Task {
        Box::pin(tokio::task::yield_now())
    }

    fn off_loop(&self, share: Share, work: Box<dyn FnOnce() + Send>) -> Task {
        Box::pin(crate::workers::run(share, work))
    }

    fn workers(&self) -> usize {
        (std::thread::available_parallelism().map_or(0, usize::from) / self.0.cores)
            .clamp(*WORKERS.start(), *WORKERS.end())
    }

    fn memory_bytes(&self) -> usize {
        crate::allowance::memory_bytes() / self.0.cores
    }

    fn has_lanes(&self) -> bool {
        self.0.cores > 1
    }

    fn hindrance_of_lane(&self, lane: usize) -> Option<Hindrance> {
        self.0.lanes.upgrade()?.hindrance(lane)
    }

    fn index(&self) -> Option<Arc<dyn Index>> {
        self.0.index.clone()
    }

    fn warn(&self, message: &str) {
        tracing::warn!("{message}");
    }

    fn random(&self) -> [u8; 16] {
        random()
    }

    fn log_access(&self, time_ms: u64, line: Vec<u8>) {
        self.0.access_log.append(time_ms, line);
    }

    fn has_sign_in(&self) -> bool {
        self.0.has_sign_in
    }

    fn forward(
        &self,
        core: &Core,
        peers: &[PeerId],
        request: Request<Bytes>,
        repeat: Repeat,
    ) -> Task<Result<Response, ForwardError>> {
        let (peers, addresses): (Vec<PeerId>, Vec<String>) = core.peek(|node| {
            let servers = peers.iter().filter_map(|&peer| node.member(peer)).filter(|member| !member.is_laptop());
            servers.map(|member| (member.id(), member.profile.address.clone())).unzip()
        });
        let (shared, core, addresses) = (self.0.clone(), core.clone(), Arc::<[String]>::from(addresses));
        let known = addresses.clone();
        let round_trip = move |address: &str| {
            let peer = known.iter().position(|other| other == address).map(|at| peers[at]);
            Duration::from_millis(peer.map_or(0, |peer| core.peek(|node| node.round_trip_ms(peer))))
        };
        Box::pin(async move {
            let result = shared.forwarder.forward(&addresses, round_trip, request, repeat).await;
            shared.metrics.count_forward(result.is_ok());
            result
        })
    }

    fn accept(&self, core: &Core, request: &Parts) -> Result<(Response, Task<Option<Socket>>), Failure> {
        let ((upgrade, accepted), core) = (socket::accept(request)?, core.clone());
        Ok((accepted.map(payload), Box::pin(async move { Some(socket::open(upgrade.await.ok()?, core.rooms())) })))
    }
}
