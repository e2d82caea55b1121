//! Whether a peer is ready, its twins, drains, and accepting a loss.

use std::collections::{BTreeMap, BTreeSet};

use http::{HeaderValue, StatusCode};
use retract_api::{AcceptLoss, Code, Drain, Draining, Health, LossAccepted, NotReady, Twin, headers};
use retract_sync::{Hindrance, Member, Node, PeerId, Query, Status};

use crate::Api;
use crate::cluster::{peer_names, survey};
use crate::extract::{Body, Caller, Reply, parse_doc};
use crate::failure::{Failure, Result};
use crate::message::{IntoResponse, Response};
use crate::tokens::STORE_WITHIN;

pub(super) async fn health(api: Api) -> Result<Response> {
    report_health(&api, StatusCode::OK)
}

/// For a load balancer, which goes by the status.
pub(super) async fn ready(api: Api) -> Result<Response> {
    report_health(&api, StatusCode::SERVICE_UNAVAILABLE)
}

fn report_health(api: &Api, unless_ready: StatusCode) -> Result<Response> {
    let (hindrance, peers) = api.core.peek(|node| (api.core.hindrance(node), node.processes() as u32));
    let reason = hindrance.map(|hindrance| match hindrance {
        Hindrance::Twin => NotReady::Twin,
        Hindrance::Outdated => NotReady::Outdated,
        Hindrance::Stopping => NotReady::Stopping,
        Hindrance::Joining => NotReady::Joining,
        Hindrance::DiskFailed => NotReady::DiskFailed,
        Hindrance::Left => NotReady::Left,
        Hindrance::Draining => NotReady::Draining,
        Hindrance::CutOff => NotReady::CutOff,
    });
    let health = Health { ready: reason.is_none(), reason, peers, sign_in: api.core.host().has_sign_in() };
    let mut response = Reply(if health.ready { StatusCode::OK } else { unless_ready }, health).into_response();
    // Anyone may ask, so the name is hashed with the cluster's ID.
    let named = format!("{:?} {}", api.core.peek(Node::cluster), api.core.profile().machine);
    let mark = HeaderValue::from_str(&blake3::hash(named.as_bytes()).to_hex()[..16]).expect("it is hexadecimal");
    response.headers_mut().insert(headers::MACHINE, mark);
    Ok(response)
}

/// The twins that any of these peers is linked to.
pub(super) fn twins(node: &Node, statuses: &[Status]) -> Vec<Twin> {
    let running: BTreeSet<PeerId> = statuses.iter().flat_map(|status| &status.twins).copied().collect();
    let describe = |peer| {
        let twin = node.member(peer)?;
        let original = twin.twin_of.and_then(|peer| node.member(peer)).unwrap_or(twin);
        let (machine, url) = (twin.profile.machine.clone(), twin.profile.url.clone());
        Some(Twin { peer: original.profile.name.clone(), machine, url, laptop: twin.is_laptop() })
    };
    let by_process = running.into_iter().filter_map(describe).map(|it| ((it.url.clone(), it.peer.clone()), it));
    BTreeMap::from_iter(by_process).into_values().collect()
}

pub(super) async fn drain(api: Api, caller: Caller, Body(request): Body<Drain>) -> Result<Reply<Draining>> {
    caller.require_admin()?;
    let mut all_answered = true;
    let members = if request.cancel {
        if api.core.peek(|node| node.is_staying(&request.machine)) {
            let silent = survey(&api, &caller, Query::Status).await?.silent;
            api.core.recheck(&caller.0)?;
            api.core.peek(|node| node.check_no_order_is_unheard(&request.machine, &silent))?;
        }
        api.core.with(|node, now| node.call_off_drain(now, &request.machine))?
    } else {
        let found = survey(&api, &caller, Query::Status).await?;
        all_answered = found.silent.is_empty();
        api.core.recheck(&caller.0)?;
        api.core.with(|node, now| node.drain(now, &request.machine, &found.statuses, request.accept_loss))?
    };
    api.core.until(STORE_WITHIN, |node, _| node.has_stored_orders() || !node.can_serve()).await;
    // A machine that has left may have joined again by way of a silent server.
    let has_left = || all_answered && api.core.peek(|node| !node.former_members(&request.machine).is_empty());
    if members.is_empty() && !has_left() {
        return Err(Failure::new(Code::NotFound, "no member is on a machine of that name"));
    }
    let given_up = members.iter().any(|member| member.is_given_up() && !member.is_laptop());
    let ids = Vec::from_iter(members.iter().map(Member::id));
    Reply::ok(Draining { peers: peer_names(&api, &ids), ids: ids.iter().map(PeerId::to_string).collect(), given_up })
}

/// A laptop's own alarm is for its owner to end, on that laptop.
pub(super) async fn accept_loss(
    api: Api,
    caller: Caller,
    Body(request): Body<AcceptLoss>,
) -> Result<Reply<LossAccepted>> {
    let (doc, profile) = (parse_doc(&request.doc)?, api.core.profile());
    caller.require_unlimited()?;
    caller.require_writer()?;
    if profile.owner.as_ref() != Some(&caller.0.author) {
        caller.require_admin()?;
    }
    let (mut had_it, silent) = if profile.owner.is_some() {
        (Vec::from_iter(api.core.with(|node, _| node.accept_loss(doc).then(|| node.id()))), Vec::new())
    } else {
        survey(&api, &caller, Query::AcceptLoss(doc)).await.map(|survey| (survey.holders, survey.silent))?
    };
    had_it.sort_unstable();
    had_it.dedup();
    Reply::ok(LossAccepted { peers: peer_names(&api, &had_it), unreachable: peer_names(&api, &silent) })
}
