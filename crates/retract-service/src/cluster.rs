//! The caller, the cluster's state, and a laptop's pins.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use retract_api::{ClusterStatus, Code, DocAtRisk, Me, Outsider, PeerDoubt, PeerStatus, Pins, Read, Sickness, Write};
use retract_sync::{
    Ailment, DocId, Doubt, MIN_REPLICAS, Member, MemberState, Need, Node, Outcome, PeerId, Query, Status, Survey,
};

use super::extract::{Body, Caller, Name, Reply, parse_doc, wait_ms};
use super::failure::{Failure, Result};
use super::handle::{Handle, written};
use super::{Api, views};

/// How long a question to the whole cluster waits for a silent peer.
const SURVEY_WAIT_MS: u64 = 2_000;
/// Each server answers such a question, and no laptop does.
const SURVEY_COST_PER_PEER: Duration = Duration::from_micros(200);
const MAX_AT_RISK: usize = 100;

pub(super) async fn me(api: Api, Caller(claims, ..): Caller) -> Result<Reply<Me>> {
    let (profile, cut_off) = api.core.peek(|node| (node.profile().clone(), node.is_cut_off()));
    Reply::ok(Me {
        author: claims.author.clone(),
        kind: views::author_kind(claims.kind.into()),
        token_id: claims.id.clone(),
        expires_ms: Some(claims.expires_ms),
        read_only: claims.read_only,
        docs: claims.docs.clone(),
        matter: claims.matter.map(|matter| matter.to_string()),
        groups: api.core.peek(|node| node.register().groups(&claims.principal()).map(String::from).collect()),
        works_for: claims.works_for.clone(),
        signed_in: claims.source == Some(crate::access::Source::SignIn),
        peer: profile.name,
        machine: profile.machine,
        cut_off,
    })
}

pub(super) fn charge_survey(api: &Api, caller: &Caller) {
    api.pace.account(caller).pay(SURVEY_COST_PER_PEER * api.core.peek(|node| node.servers().len() as u32));
}

pub(super) async fn survey(api: &Api, caller: &Caller, query: Query) -> Result<Survey> {
    charge_survey(api, caller);
    match api.core.request_for(&caller.0, Need::Survey(query), SURVEY_WAIT_MS).await? {
        Outcome::Surveyed(survey) => Ok(*survey),
        other => unreachable!("a survey ended in {other:?}"),
    }
}

/// The lanes of a process share its name, which comes once.
pub(super) fn peer_names(api: &Api, peers: &[PeerId]) -> Vec<String> {
    api.core.peek(|node| {
        let (profiles, mut seen) =
            (peers.iter().filter_map(|&peer| Some(&node.member(peer)?.profile)), BTreeSet::new());
        profiles.filter(|it| seen.insert((&it.machine, &it.name))).map(|it| it.name.clone()).collect()
    })
}

pub(super) async fn status(api: Api, caller: Caller) -> Result<Reply<ClusterStatus>> {
    caller.require_unlimited()?;
    let survey = survey(&api, &caller, Query::Status).await?;
    let Survey { statuses, doubts, .. } = &survey;
    let by_peer: HashMap<PeerId, &Status> = statuses.iter().map(|status| (status.peer, status)).collect();
    let awaited: BTreeSet<&PeerId> = statuses.iter().flat_map(|status| &status.awaited).collect();
    let refused: BTreeSet<&(PeerId, DocId)> = statuses.iter().flat_map(|status| &status.refused).collect();
    let meeting = survey.still_meeting();
    let doubt_of = |peer| doubts.get(&peer).copied().or(meeting.contains(&peer).then_some(Doubt::CountingCopies));
    let (mut peers, at_risk): (Vec<_>, _) = api.core.peek(|node| {
        let describe = |it: &Member| PeerStatus {
            awaited: awaited.contains(&it.id()),
            refused: refused.iter().filter(|(laptop, _)| *laptop == it.id()).count() as u64,
            ..peer_status(it, by_peer.get(&it.id()).copied(), doubt_of(it.id()))
        };
        (by_process(node, describe), at_risk(node, &caller, &by_peer))
    });
    peers.sort_by(|a: &PeerStatus, b| (&a.machine, &a.peer).cmp(&(&b.machine, &b.peer)));
    let servers = || peers.iter().filter(|peer| !peer.laptop);
    // What is saved is on two machines, and a peer whose disk has failed counts nothing.
    let absent = servers().filter(|peer| !peer.up || peer.disk_failure.is_some()).map(|peer| &peer.machine);
    let uncounted = absent.collect::<BTreeSet<_>>().len() > 1 || !doubts.is_empty();
    // A document that only guests hold, or whose first home has yet to say what it lacks, may be counted by none of them.
    let seen_short = statuses.iter().map(|status| status.seen_short).max().unwrap_or(0);
    let is_server = |it: &&Status| api.core.peek(|node| node.member(it.peer).is_some_and(|it| !it.is_laptop()));
    let fullest = statuses.iter().filter(is_server).map(|status| status.documents).max().unwrap_or(0);
    let documents = fullest.max(statuses.iter().map(|status| status.first_home_of).sum());
    // Two homes that each lack the other's changes both count the document.
    let short_of_copies = seen_short.max(documents.min(peers.iter().map(|peer| peer.short_of_copies).sum()));
    let twins = api.core.peek(|node| super::operating::twins(node, statuses));
    let outsiders = statuses.iter().flat_map(|status| &status.outsiders);
    let outsiders = outsiders.map(|it| Outsider { machine: it.machine.clone(), url: it.url.clone() });
    Reply::ok(ClusterStatus {
        safe: survey.is_safe() && servers().all(|peer| peer.up) && twins.iter().all(|twin| twin.laptop),
        uncounted,
        documents,
        unsaved: peers.iter().map(|peer| peer.unsaved).sum(),
        short_of_copies,
        peers,
        at_risk,
        twins,
        level: api.core.peek(Node::cluster_level).0,
        outsiders: BTreeSet::from_iter(outsiders).into_iter().collect(),
    })
}

/// One entry for each process: its first lane's, with the figures and troubles of all.
fn by_process(node: &Node, describe: impl Fn(&Member) -> PeerStatus) -> Vec<PeerStatus> {
    let (firsts, others): (Vec<_>, Vec<_>) = node.members().partition(|it| it.profile.lane() == 0);
    let mut places = HashMap::<_, _>::from_iter(firsts.iter().enumerate().map(|(at, it)| (it.profile.process(), at)));
    let mut all = Vec::from_iter(firsts.into_iter().map(&describe));
    for lane in others {
        let at = *places.entry(lane.profile.process()).or_insert(all.len());
        match all.get_mut(at) {
            Some(process) => add_lane(process, describe(lane)),
            None => all.push(describe(lane)),
        }
    }
    all
}

fn add_lane(process: &mut PeerStatus, lane: PeerStatus) {
    process.cores += 1;
    process.up &= lane.up;
    process.documents += lane.documents;
    process.unsaved += lane.unsaved;
    process.short_of_copies += lane.short_of_copies;
    process.lag_ms = process.lag_ms.max(lane.lag_ms);
    process.behind += lane.behind;
    process.damaged += lane.damaged;
    process.unreadable += lane.unreadable;
    process.undecided += lane.undecided;
    process.disk_failure = process.disk_failure.take().or(lane.disk_failure);
    process.doubt = process.doubt.or(lane.doubt);
    process.sick = process.sick.or(lane.sick);
}

fn peer_status(member: &Member, status: Option<&Status>, doubt: Option<Doubt>) -> PeerStatus {
    let profile = member.profile.clone();
    let figure = |of: fn(&Status) -> u64| status.map_or(0, of);
    PeerStatus {
        id: member.id().to_string(),
        peer: profile.name,
        machine: profile.machine,
        office: profile.office,
        url: profile.url,
        cores: 1,
        usable_cores: member.usable_cores() as u32,
        up: status.is_some(),
        draining: member.state == MemberState::Draining,
        laptop: member.is_laptop(),
        release: member.release.number.clone(),
        level: member.release.level.0,
        documents: figure(|status| status.documents),
        unsaved: figure(|status| status.unsaved_changes),
        short_of_copies: figure(|status| status.short_of_copies),
        lag_ms: figure(|status| status.lag_ms.max(status.oldest_unsaved_ms)),
        behind: figure(|status| status.behind),
        damaged: figure(|status| status.damaged),
        unreadable: figure(|status| status.unreadable),
        undecided: figure(|status| status.stuck_plans),
        disk_failure: status.and_then(|status| status.disk_failure.clone()),
        sick: status.and_then(|status| status.ailment).map(|ailment| match ailment {
            Ailment::CutOff => Sickness::CutOff,
            Ailment::BusyProcessor => Sickness::BusyProcessor,
            Ailment::SlowDisk => Sickness::SlowDisk,
            Ailment::BadLink => Sickness::BadLink,
        }),
        doubt: doubt.and_then(|doubt| match doubt {
            Doubt::Joining => Some(PeerDoubt::Joining),
            Doubt::Alone => Some(PeerDoubt::Alone),
            Doubt::ReadingDisk => Some(PeerDoubt::ReadingDisk),
            Doubt::CountingCopies => Some(PeerDoubt::CountingCopies),
            Doubt::OtherRoster => Some(PeerDoubt::OtherRoster),
            Doubt::DiskFailed | Doubt::LostChanges => None,
        }),
        ..PeerStatus::default()
    }
}

/// Those with lost or unsaved changes come first. Only a copy here tells a document's title and who may read it, so an admin is shown
/// the others by ID, and a laptop's owner those that it has lost.
fn at_risk(node: &Node, caller: &Caller, answered: &HashMap<PeerId, &Status>) -> Vec<DocAtRisk> {
    let unsaved = answered.values().flat_map(|status| &status.unsaved_examples);
    let stuck: BTreeSet<DocId> = unsaved.filter(|it| it.1 >= Status::UNSAVED_TOO_LONG_MS).map(|it| it.0).collect();
    let lost: BTreeSet<DocId> = answered.values().flat_map(|status| &status.lost).copied().collect();
    let counted = answered.values().flat_map(|status| &status.short_examples);
    let unreadable = answered.values().flat_map(|status| &status.unreadable_examples);
    let short: BTreeSet<DocId> = counted.clone().map(|(doc, _)| doc).chain(unreadable).copied().collect();
    let describe = |&doc: &DocId| {
        let summary = node.summary(doc);
        let can_read = |status: &&Status| !status.unreadable_examples.contains(&doc);
        let in_reach = node.placement(doc).iter().filter(|it| answered.get(&it.peer).is_some_and(can_read)).count();
        let proven = counted.clone().filter(|(other, _)| *other == doc).map(|(_, copies)| u32::from(*copies)).max();
        let is_own = node.profile().owner.as_deref() == Some(caller.author()) && node.has_lost_changes(doc);
        summary.map_or(caller.is_admin() || is_own, |_| caller.may_read(node, doc)).then(|| DocAtRisk {
            id: doc.to_string(),
            title: summary.map_or_else(String::new, |summary| summary.title.clone()),
            copies: proven.unwrap_or(in_reach as u32),
            wanted: summary.map_or(MIN_REPLICAS as u32, |summary| summary.replicas.into()),
            unsaved: stuck.contains(&doc),
            lost_changes: lost.contains(&doc),
        })
    };
    let worst = &lost | &stuck;
    lost.iter()
        .chain(stuck.difference(&lost))
        .chain(short.difference(&worst))
        .filter_map(describe)
        .take(MAX_AT_RISK)
        .collect()
}

pub(super) async fn pins(api: Api, caller: Caller) -> Result<Reply<Pins>> {
    Reply::ok(api.core.peek(|node| {
        let pinned = node
            .pinned_summaries()
            .filter(|(doc, summary)| summary.pins.contains(&node.id()) && caller.may_read(node, *doc));
        Pins { docs: BTreeSet::from_iter(pinned.map(|(doc, _)| doc.to_string())).into_iter().collect() }
    }))
}

pub(super) async fn pin(api: Api, caller: Caller, name: Name, _: Body<Write>) -> Result<Reply<Pins>> {
    set_pin(api, caller, &name, true).await
}

pub(super) async fn unpin(api: Api, caller: Caller, name: Name, _: Body<Write>) -> Result<Reply<Pins>> {
    set_pin(api, caller, &name, false).await
}

async fn set_pin(api: Api, caller: Caller, name: &Name, pinned: bool) -> Result<Reply<Pins>> {
    caller.require_writer()?;
    let doc = parse_doc(&name.0)?;
    if api.core.profile().owner.is_none() {
        return Err(Failure::new(Code::Conflict, "only a laptop pins documents, and this peer is a server"));
    }
    let handle = Handle::open(api.clone(), caller.clone(), doc, &Read { stale: !pinned, ..Read::default() }).await?;
    let change = written(handle.request(Need::Pin { doc, pinned }, wait_ms(None)).await?);
    let saved = handle.saved(change, wait_ms(None)).await?;
    let Reply(_, pins) = pins(api, caller).await?;
    Reply::written(saved, pins)
}
