//! Requests on their way into a peer's service, from a client or from another peer.

use std::pin::pin;

use bytes::Bytes;
use futures_channel::oneshot;
use futures_util::future::{Either, select};
use retract_service::{Attempt, ForwardError, Forwarded, Forwarding, Repeat, Response, payload};
use retract_sync::{DocId, PeerId};
use retract_text::Document;

use crate::peer::Peer;
use crate::tasks::Sim;
use crate::world::{MS, World};

/// How long a real peer takes to give up on a silent one, and to dial the next beside it.
const SILENCE: u64 = 1_400 * MS;
const HEAD_START: u64 = 100 * MS;

/// An extension on a response: the process that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Served {
    pub peer: usize,
    pub start: u32,
    /// Another peer got the request first, and did not say what it did with it.
    pub repeated: bool,
}

impl World {
    /// The answer is cancelled if the process dies. Dropping it hangs up, which stops the handler where it is.
    pub fn serve(&mut self, peer: usize, request: http::Request<Bytes>) -> oneshot::Receiver<Response> {
        let (mut answer, answered) = oneshot::channel();
        let Some(process) = &self.peers[peer].process else { return answered };
        let (service, served) =
            (process.service.clone(), Served { peer, start: self.peers[peer].starts, repeated: false });
        process.spawn(Box::pin(async move {
            let mut response = match select(answer.cancellation(), pin!(service.answer(request.map(payload)))).await {
                Either::Left(_) => return,
                Either::Right((response, _)) => response,
            };
            response.extensions_mut().get_or_insert(served);
            drop(answer.send(response));
        }));
        answered
    }

    /// Looks at a peer's copy behind the API's back, if it is in memory.
    pub fn look<T>(&self, peer: usize, doc: DocId, look: impl FnOnce(&mut Document) -> T) -> Option<T> {
        self.peers[peer].process.as_ref()?.core.drive(|node, now| node.read(now, doc, look)).ok()
    }

    pub fn is_serving(&self) -> bool {
        self.peers.iter().filter_map(|peer| peer.process.as_ref()).any(|process| process.is_serving())
    }

    pub fn is_formed(&self) -> bool {
        let knows_all = |peer: &Peer| peer.peek(|node| node.members().count() == self.peers.len());
        self.peers.iter().filter_map(knows_all).all(|knows| knows)
    }
}

impl Sim {
    /// SIGTERM: the peer hands its clients on, and ends.
    pub async fn stop_cleanly(&self, peer: usize) {
        let (end, ended) = oneshot::channel::<()>();
        let task = |service: retract_service::Service| async move {
            service.hand_clients_on().await;
            drop(end);
        };
        let is_running =
            self.world().peers[peer].process.as_ref().map(|it| it.spawn(Box::pin(task(it.service.clone()))));
        if is_running.is_some() {
            self.world().set_ill(peer, true);
            ended.await.ok();
            self.world().stop(peer, false);
        }
    }
}

/// A request that a peer passes on.
pub(crate) struct Errand {
    pub peers: Vec<PeerId>,
    pub request: http::Request<Bytes>,
    pub repeat: Repeat,
    pub answer: oneshot::Sender<Result<Response, ForwardError>>,
}

impl Errand {
    pub async fn run(mut self: Box<Self>, sim: Sim, from: usize) {
        self.request.extensions_mut().insert(Forwarded);
        let (mut forwarding, mut repeated) = (Forwarding::new(self.request.method(), self.repeat), false);
        // Now and then no connection comes about, and the peer takes its last resort: it fetches a copy itself.
        let candidates = if sim.chance(0.05) { &[] } else { &self.peers[..] };
        for id in candidates {
            let address = sim.world().peers[from].peek(|node| Some(node.member(*id)?.profile.address.clone()));
            let to = address.flatten().and_then(|address| sim.world().network.by_address.get(&address).copied());
            let Some(to) = to else { continue };
            let attempt = self.attempt(&sim, from, to).await;
            let is_in_doubt = match &attempt {
                Attempt::Answered(response) => response.status().is_server_error(),
                other => matches!(other, Attempt::Unanswered),
            };
            repeated |= is_in_doubt;
            if !forwarding.goes_on_after(attempt).await || self.answer.is_canceled() {
                break;
            }
        }
        let mut result = forwarding.end();
        if let Some(served) = result.as_mut().ok().and_then(|response| response.extensions_mut().get_mut::<Served>()) {
            served.repeated = repeated;
        }
        sim.world().count("requests passed on", 1);
        drop(self.answer.send(result));
    }

    async fn attempt(&self, sim: &Sim, from: usize, to: usize) -> Attempt {
        let can_connect = || sim.world().can_connect(from, to);
        // A connection from before the fault still takes the request.
        if sim.world().peers[to].is_laptop() || (!can_connect() && sim.chance(0.8)) {
            sim.sleep(0..HEAD_START).await;
            return Attempt::Unsent;
        }
        let latency = || sim.world().latency(from, to);
        sim.sleep(latency()).await;
        if !sim.world().can_send(from, to) {
            sim.sleep(0..SILENCE).await;
            return Attempt::Unanswered;
        }
        let mut answered = sim.world().serve(to, self.request.clone());
        loop {
            match sim.until(sim.now() + SILENCE, &mut answered).await {
                Some(Ok(response)) if sim.world().can_send(to, from) => {
                    sim.sleep(latency()).await;
                    return Attempt::Answered(response);
                }
                Some(_) => return Attempt::Unanswered,
                None if can_connect() => {}
                None => {
                    // The silent peer may take the request up long after another has.
                    sim.spawn(async { drop(answered.await) });
                    sim.world().count("requests left with a silent peer", 1);
                    return Attempt::Unanswered;
                }
            }
        }
    }
}
