//! Whether a peer is ready, its twins, and drains.

use std::collections::BTreeSet;

use retract_api::{Code, Drain, Draining, Health, NotReady, Twin};
use retract_sync::{Hindrance, Node, PeerId, Query, Status};

use crate::Api;
use crate::cluster::survey;
use crate::extract::{Body, Caller, Reply};
use crate::failure::{Failure, Result};

pub(super) async fn health(api: Api) -> Result<Reply<Health>> {
    let (hindrance, peers) = api.core.peek(|node| (node.hindrance(), node.members().count() as u32));
    let reason = hindrance.map(|hindrance| match hindrance {
        Hindrance::Twin => NotReady::Twin,
        Hindrance::Joining => NotReady::Joining,
        Hindrance::DiskFailed => NotReady::DiskFailed,
        Hindrance::Left => NotReady::Left,
        Hindrance::Draining => NotReady::Draining,
        Hindrance::CutOff => NotReady::CutOff,
    });
    Reply::ok(Health { ready: reason.is_none(), reason, peers })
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
    running.into_iter().filter_map(describe).collect()
}

pub(super) async fn drain(api: Api, caller: Caller, Body(request): Body<Drain>) -> Result<Reply<Draining>> {
    caller.require_admin()?;
    let members = if request.cancel {
        api.core.with(|node, now| node.call_off_drain(now, &request.machine))?
    } else {
        let statuses = survey(&api, &caller, Query::Status).await?.statuses;
        api.core.recheck(&caller.0)?;
        api.core.with(|node, now| node.drain(now, &request.machine, &statuses, request.accept_loss))?
    };
    if members.is_empty() {
        return Err(Failure::new(Code::NotFound, "no member is on a machine of that name"));
    }
    let given_up = members.iter().any(|member| member.is_given_up() && !member.is_laptop());
    Reply::ok(Draining { peers: members.into_iter().map(|member| member.profile.name).collect(), given_up })
}
