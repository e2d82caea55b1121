//! Sends a crowded document's new clients to relays, so that more machines help a hot document.
//!
//! A replica pays a packet and an acknowledgement for each client on each beat. A relay is any peer without a copy. It
//! tunnels its clients over its one connection to the replica, where their frames share a packet.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use retract_api::live::{Elsewhere, Relay};
use retract_sync::{DocId, Member, Node};

use crate::api::views;
use crate::{Core, Repeat};

/// Clients of one document that a replica serves itself. A relay adds a hop, and pays only if several share it.
const DIRECT_CLIENTS: usize = 8;
const CLIENTS_PER_RELAY: usize = 10;
/// For each replica of a document.
const MOST_RELAYS: usize = 4;
/// A relay that takes longer to answer is of no help.
const PROBE_WAIT: Duration = Duration::from_millis(100);

/// Where a client that accepts a relay should go, unless it is to stay.
pub async fn steer(core: &Core, doc: DocId) -> Option<Elsewhere> {
    let place = core.rooms().turn_away(doc, DIRECT_CLIENTS)? / CLIENTS_PER_RELAY % MOST_RELAYS;
    let (peer, url) = core.peek(|node| choose(core, node, doc, place).map(|it| (it.id(), it.profile.url.clone())))?;
    let probe = Request::get("/v1/health").body(Bytes::new()).expect("the request is well formed");
    let health = tokio::time::timeout(PROBE_WAIT, core.forward(&[peer], probe, Repeat::Safe)).await.ok()?.ok()?;
    let relay = Some(Relay { url, replica: core.profile().id.to_string() }).filter(|_| health.status().is_success())?;
    Some(Elsewhere { replicas: core.peek(|node| views::replicas(node, doc)), relay: Some(relay) })
}

/// A server in this office, on a machine that holds no copy. It is the same one each time, and differs between replicas.
fn choose<'n>(core: &Core, node: &'n Node, doc: DocId, place: usize) -> Option<&'n Member> {
    let (me, replicas) = (core.profile(), views::replicas(node, doc));
    let is_secure = |url: &str| url.starts_with("https:");
    let suits = |member: &&Member| {
        let other = &member.profile;
        member.can_be_home()
            && other.office == me.office
            && is_secure(&other.url) == is_secure(&me.url)
            && replicas.iter().all(|replica| replica.machine != other.machine)
    };
    node.member(me.id).filter(|me| !me.is_laptop())?;
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    node.members().filter(suits).max_by_key(|member| hasher.hash_one((member.id(), me.id, doc, place)))
}
