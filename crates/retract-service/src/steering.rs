//! A server that is catching up, sick or leaving hands its clients on to fitter ones. If it knows none, it keeps them.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::select;
use http::HeaderValue;
use http::request::Parts;
use retract_api::live::{Elsewhere, Hello, PeerMessage};
use retract_api::{Code, headers};
use retract_sync::{DocId, Hindrance, Holder, Node, PeerId};
use serde::Deserialize;

use crate::live::Outbox;
use crate::{Core, Failure, Forwarded, IntoResponse, Response, relay, views};

/// How long a client that was asked to move is still served, besides the round trips of a new connection.
const GRACE: Duration = Duration::from_secs(1);
const ROUND_TRIPS: u64 = 4;
/// A stopping peer asks a few clients after each gap, so that their welcomes do not hold up the others' typing.
const GAP: Duration = Duration::from_millis(4);
const MOST_GAPS: usize = 500;
/// A client goes back when its peer has been fit for a random time within these, so that a crowd spreads out, and none goes
/// to a peer that keeps crashing.
const RETURN_AFTER_MS: Range<u64> = 3_000..10_000;
/// How long a peer may take to hear from another machine, before it refuses a client that wants one that is well.
const SHOWING_WELL: Duration = Duration::from_millis(300);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Counts the calls that are being answered.
#[derive(Default)]
pub(crate) struct Calls(Arc<()>);

impl Calls {
    /// It counts until the result is dropped.
    pub fn begin(&self) -> Arc<()> {
        self.0.clone()
    }

    fn are_over(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

// ---- New clients ----

/// The refusal of a call whose sender would rather move than wait. One that is leaving still serves calls.
pub(crate) fn turn_call_away(core: &Core, request: &Parts) -> Option<Response> {
    #[derive(Deserialize)]
    struct Query {
        stale: bool,
    }
    let is_movable = request.headers.contains_key(headers::MOVABLE) && request.extensions.get::<Forwarded>().is_none();
    let doc = doc_of(request).filter(|_| is_movable)?;
    let urls = core
        .peek(|node| node.is_catching_up_on(doc).then(|| urls(node, &at_other_urls(node, node.fit_homes(doc))))?)?;
    if matches!(serde_urlencoded::from_str(request.uri.query().unwrap_or_default()), Ok(Query { stale: true })) {
        return None;
    }
    let mut response =
        Failure::new(Code::CatchingUp, "this peer has just started; another has the document ready").into_response();
    response.headers_mut().insert(headers::ELSEWHERE, urls);
    Some(response)
}

/// The same for a hello.
pub(crate) fn turn_hello_away(node: &Node, doc: DocId, hello: &Hello) -> Option<PeerMessage> {
    let is_unfit = hello.movable && !hello.stale && (node.is_catching_up_on(doc) || node.is_leaving());
    is_unfit.then(|| named(node, &at_other_urls(node, node.fit_homes(doc))))?.map(PeerMessage::Elsewhere)
}

pub(crate) async fn check_well(core: &Core) -> Result<(), Failure> {
    let shown = core.until(SHOWING_WELL, Node::is_shown_well).await;
    shown.ok_or_else(|| Failure::new(Code::Unavailable, "this peer is not well either"))
}

/// For the reply of a peer that is sick or leaving. The client of a call that was passed on is not this peer's.
pub(crate) fn advice(core: &Core, request: &Parts) -> Option<HeaderValue> {
    core.peek(|node| {
        ((node.is_leaving() || node.is_sick()) && request.extensions.get::<Forwarded>().is_none()).then_some(())?;
        let homes = doc_of(request).map(|doc| node.fit_homes(doc)).filter(|homes| !homes.is_empty());
        urls(node, &at_other_urls(node, homes.or_else(|| node.is_leaving().then(|| node.fit_servers()))?))
    })
}

fn doc_of(request: &Parts) -> Option<DocId> {
    relay::doc_in(request.uri.path())
}

/// Behind a load balancer, a client has no way to choose.
fn at_other_urls(node: &Node, mut peers: Vec<PeerId>) -> Vec<PeerId> {
    peers.retain(|peer| node.url_for_clients(*peer) != Some(&node.profile().url));
    peers
}

fn urls(node: &Node, peers: &[PeerId]) -> Option<HeaderValue> {
    let urls = Vec::from_iter(peers.iter().filter_map(|peer| node.url_for_clients(*peer)));
    HeaderValue::try_from(urls.join(" ")).ok().filter(|urls| !urls.is_empty())
}

fn named(node: &Node, peers: &[PeerId]) -> Option<Elsewhere> {
    let holders = peers.iter().map(|&peer| Holder { peer, pinned: false, in_touch: true });
    (!peers.is_empty()).then(|| Elsewhere { replicas: views::holders(node, holders.collect()) })
}

// ---- Those that are connected ----

/// Says whether there is anywhere to go.
fn ask_to_move(node: &Node, doc: DocId, client: &Arc<Outbox>) -> bool {
    named(node, &node.fit_homes(doc)).map(|homes| client.send(&PeerMessage::Leaving(homes))).is_some()
}

pub(crate) fn follow_sickness(core: &Core, node: &Node) {
    core.rooms()
        .documents()
        .into_iter()
        .for_each(|doc| tell_of_sickness(node, doc, &core.rooms().clients_that_can_move(doc)));
}

pub(crate) fn tell_of_sickness(node: &Node, doc: DocId, clients: &[Arc<Outbox>]) {
    let Some(mut better) = named(node, &at_other_urls(node, node.homes_for_the_sick(doc))) else { return };
    better.replicas.retain(|_| node.is_sick());
    let notice = PeerMessage::Sick(better);
    clients.iter().for_each(|client| client.send(&notice));
}

fn send_away(node: &Node, doc: DocId, client: &Arc<Outbox>) {
    client.close(&PeerMessage::Elsewhere(Elsewhere { replicas: views::holders(node, node.placement(doc)) }));
}

fn grace(node: &Node) -> Duration {
    let farthest_ms = node.servers_in_reach().into_iter().map(|peer| node.round_trip_ms(peer)).max();
    GRACE + GRACE.min(Duration::from_millis(ROUND_TRIPS * farthest_ms.unwrap_or(0)))
}

/// Hands a document's clients on, if this peer has stopped being its replica. With a failed disk it cannot serve them meanwhile.
pub(crate) fn follow_move(core: &Core, node: &Node, doc: DocId) {
    if node.route(doc).local {
        return;
    }
    let (mut clients, can_serve) = (core.rooms().clients_of(doc), node.hindrance() != Some(Hindrance::DiskFailed));
    clients.extract_if(.., |it| !(can_serve && ask_to_move(node, doc, it))).for_each(|it| send_away(node, doc, &it));
    if !clients.is_empty() {
        let (clients, grace, later) = (Vec::from_iter(clients.iter().map(Arc::downgrade)), grace(node), core.clone());
        drop(core.spawn(async move {
            later.clock().sleep(grace).await;
            later.peek(|node| clients.iter().filter_map(|it| it.upgrade()).for_each(|it| send_away(node, doc, &it)));
        }));
    }
}

/// Runs [`send_home`] until the result is dropped.
pub(crate) fn watch_home(core: &Core, doc: DocId, url: String, client: Arc<Outbox>) -> oneshot::Sender<()> {
    let ((staying, left), own) = (oneshot::channel(), core.clone());
    drop(core.spawn(async move { _ = select(left, pin!(send_home(&own, doc, &url, &client))).await }));
    staying
}

/// Asks a client to go back to the peer at `url`, once that has returned. It is not asked if that peer never seemed away, since
/// the client then knows something that this peer does not.
async fn send_home(core: &Core, doc: DocId, url: &str, client: &Arc<Outbox>) {
    let fit_home = |node: &Node| {
        let is_it = |peer: &PeerId| node.url_for_clients(*peer) == Some(url) && node.is_fit_and_current(*peer);
        node.route(doc).peers.into_iter().find(is_it).and_then(|peer| Some((peer, node.member(peer)?.life)))
    };
    let at_first = core.peek(fit_home);
    loop {
        core.clock().sleep(LOOK_EVERY).await;
        let Some(back) = core.peek(fit_home).filter(|back| Some(*back) != at_first) else { continue };
        let Range { start, end } = RETURN_AFTER_MS;
        core.clock()
            .sleep(Duration::from_millis(start + u128::from_le_bytes(core.random()) as u64 % (end - start)))
            .await;
        if let Some(home) = core.peek(|node| named(node, &[back.0]).filter(|_| fit_home(node) == Some(back))) {
            return client.send(&PeerMessage::Leaving(home));
        }
    }
}

/// Ends when the peer can stop without keeping anyone waiting, or has given them time enough.
pub(crate) async fn stop(core: &Core, calls: &Calls) {
    core.with(Node::begin_stopping);
    let seats = |doc| core.rooms().clients_of(doc).into_iter().map(move |client| (doc, Arc::downgrade(&client)));
    let is_leaving = core.peek(Node::is_leaving);
    let clients = Vec::from_iter(core.rooms().documents().into_iter().filter(|_| is_leaving).flat_map(seats));
    for few in clients.chunks(clients.len().div_ceil(MOST_GAPS).max(1)) {
        let few = few.iter().filter_map(|(doc, client)| Some((*doc, client.upgrade()?)));
        if core.peek(|node| few.filter(|(doc, client)| ask_to_move(node, *doc, client)).count()) > 0 {
            core.clock().sleep(GAP).await;
        }
    }
    let is_done = |node: &mut Node, _| {
        let have_moved = core.rooms().documents().into_iter().all(|doc| !is_leaving || node.fit_homes(doc).is_empty());
        node.fit_servers().is_empty() || (have_moved && calls.are_over() && !node.is_saving())
    };
    core.until(core.peek(grace), is_done).await;
}
