//! `retract status`: is everything safe?

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use retract_client::{Client, Error, api};
use retract_peer::Level;

use super::{Action, Context, NOT_SAFE, render};
use crate::connect::short;
use crate::terminal::{self, BAD, GOOD, NOTICE, brief, count, grouped, line, paint, say, tell};

/// In a larger cluster, only the peers that need attention are listed.
const MOST_PEERS: usize = 30;

#[derive(clap::Args)]
pub struct Status {
    /// Keep watching, for at most this long, until every document is known to have all its copies
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u64>,
    /// List every peer, also in a large cluster
    #[arg(long)]
    all: bool,
}

impl Action for Status {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (began, mut shown) = (Instant::now(), String::new());
        let mut status = context.client.status().await?;
        while is_unfinished(&status, began.elapsed()) && self.wait.is_some_and(|wait| began.elapsed().as_secs() < wait)
        {
            if shown != verdict(&status) {
                shown = verdict(&status);
                tell!("{shown}");
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
            status = context.client.status().await?;
        }
        let expired = expired_certificates(&status.peers).await;
        let done = context.print(&status, |status| {
            if status.safe && !expired.is_empty() {
                let peers = count(expired.len(), "peer");
                say!(
                    "{} {peers} with an expired certificate. Every copy is in place.\n",
                    paint(BAD, "Needs attention:")
                );
            } else {
                say!("{}\n", verdict(status));
            }
            peers(status, self.all);
            levels(status);
            name_the_sick(&status.peers);
            advice_on_cores(status).iter().for_each(|advice| say!("\n{advice}"));
            at_risk(&status.at_risk);
            status.twins.iter().for_each(twin);
            status.outsiders.iter().for_each(outsider);
            advise_on_the_dead(&status.peers);
            advise_on_doubts(&status.peers);
        })?;
        for url in expired.iter().take(MOST_PEERS) {
            render::warn(&format!(
                "clients refuse {url}, whose certificate has expired; renew it and restart the peer"
            ));
        }
        Ok(if status.safe && expired.is_empty() { done } else { ExitCode::from(NOT_SAFE) })
    }
}

/// Tries each server's address as a client would, since a proxy may hold its certificate. No token is sent.
async fn expired_certificates(peers: &[api::PeerStatus]) -> BTreeSet<&str> {
    const AT_ONCE: usize = 32;
    const PATIENCE: Duration = Duration::from_secs(2);
    let servers = peers.iter().filter(|peer| peer.up && !peer.laptop && peer.url.starts_with("https://"));
    let try_url = |url| async move {
        match Client::new([url], "").ok()?.fixed().patience(Duration::ZERO).health().await {
            Err(Error::Unreachable { cause, .. }) if cause.to_lowercase().contains("expired") => Some(url),
            _ => None,
        }
    };
    let urls = stream::iter(BTreeSet::from_iter(servers.map(|peer| peer.url.as_str())));
    let tries = urls.map(try_url).buffer_unordered(AT_ONCE).take_until(tokio::time::sleep(PATIENCE));
    tries.filter_map(std::future::ready).collect().await
}

/// A dead machine is not waited for once others have made its copies, though it keeps the cluster from being safe.
/// One that is silent may only be restarting, though, also if it has no documents.
fn is_unfinished(status: &api::ClusterStatus, waited: Duration) -> bool {
    const RESTART: Duration = Duration::from_secs(10);
    status.short_of_copies > 0
        || (waited < RESTART && status.peers.iter().any(|peer| !peer.up && !peer.laptop))
        || status.at_risk.iter().any(|doc| doc.unsaved)
        || status.peers.iter().any(|peer| peer.doubt.is_some() || peer.awaited)
}

fn verdict(status: &api::ClusterStatus) -> String {
    let servers = || status.peers.iter().filter(|peer| !peer.laptop);
    if status.safe {
        let (documents, peers) =
            (count(status.documents, "document"), count(servers().filter(|peer| peer.up).count(), "peer"));
        return format!(
            "{} {documents} on {peers}. Every copy is in place, and no edit is held up.",
            paint(GOOD, "Safe.")
        );
    }
    let needs_upgrade = |peer: &&api::PeerStatus| peer.unreadable > 0 || (!peer.laptop && peer.level < status.level);
    let troubles = [
        (servers().filter(|peer| !peer.up).count() as u64, "peer", "down"),
        (status.peers.iter().filter(|peer| peer.disk_failure.is_some()).count() as u64, "peer", "unable to write"),
        (status.peers.iter().map(|peer| peer.damaged).sum(), "document", "with a damaged copy"),
        (status.peers.iter().filter(needs_upgrade).count() as u64, "peer", "in need of an upgrade"),
        (status.twins.len() as u64, "peer", "under another's identity"),
        (status.outsiders.len() as u64, "peer", "of another cluster"),
        (status.peers.iter().filter(|peer| peer.doubt.is_some()).count() as u64, "peer", "unable to tell"),
        (status.peers.iter().filter(|peer| peer.awaited).count() as u64, "laptop", "awaited after a loss or a restart"),
        (status.peers.iter().map(|peer| peer.refused).sum(), "document", "with a laptop's edits refused"),
        (status.peers.iter().filter(|peer| peer.undecided > 0).count() as u64, "peer", "with an undecided write"),
        (status.unsaved, "change", "on one machine only"),
        (status.short_of_copies, "document", "short of copies"),
    ];
    let troubles =
        troubles.iter().filter(|(n, ..)| *n > 0).map(|(n, noun, what)| format!("{} {what}", count(*n, noun)));
    // The survey may also have waited for a peer that this one's roster lacks.
    let troubles = troubles.reduce(|all, next| format!("{all}, {next}"));
    let troubles = troubles.as_deref().unwrap_or("not every peer has answered");
    let uncounted = if status.uncounted { " Other documents may have no copy in reach." } else { "" };
    format!("{} {troubles}.{uncounted}", paint(BAD, "Needs attention:"))
}

fn explain(doubt: api::PeerDoubt) -> &'static str {
    match doubt {
        api::PeerDoubt::Joining => "has not reached its cluster",
        api::PeerDoubt::Alone => "has yet to meet another machine",
        api::PeerDoubt::ReadingDisk => "reading its disk",
        api::PeerDoubt::CountingCopies => "counting its copies",
        api::PeerDoubt::OtherRoster => "knows other servers",
    }
}

fn diagnosis(sickness: api::Sickness) -> &'static str {
    match sickness {
        api::Sickness::CutOff => "cut off",
        api::Sickness::BusyProcessor => "busy processor",
        api::Sickness::SlowDisk => "slow disk",
        api::Sickness::BadLink => "bad link",
    }
}

fn name_the_sick(peers: &[api::PeerStatus]) {
    let sick = BTreeSet::from_iter(peers.iter().filter_map(|peer| Some((line(&peer.machine), diagnosis(peer.sick?)))));
    for (machine, cause) in sick.iter().take(MOST_PEERS) {
        say!("\n{machine} is sick ({cause}), and keeps its clients waiting.");
    }
}

/// Peers that share a machine have its cores between them.
fn advice_on_cores(status: &api::ClusterStatus) -> Option<String> {
    let is_alone = |peer: &api::PeerStatus| status.peers.iter().filter(|it| it.machine == peer.machine).count() == 1;
    let has_more =
        |peer: &&api::PeerStatus| peer.up && !peer.draining && peer.usable_cores > peer.cores && is_alone(peer);
    let describe =
        |peer: &api::PeerStatus| format!("{} uses {} of {}", line(&peer.machine), peer.cores, peer.usable_cores);
    let servers = Vec::from_iter(status.peers.iter().filter(has_more).map(describe));
    let advice = || {
        format!("Some cores are unused: {}. Raise `cores` there to carry more edits.", brief(&servers.join(", "), 200))
    };
    (status.level >= Level::THIRD.0 && !servers.is_empty()).then(advice)
}

fn peers(status: &api::ClusterStatus, all: bool) {
    let troubled = |peer: &api::PeerStatus| {
        !peer.up
            || peer.draining
            || peer.sick.is_some()
            || peer.disk_failure.is_some()
            || peer.doubt.is_some()
            || peer.unsaved + peer.behind + peer.short_of_copies + peer.damaged + peer.unreadable + peer.undecided > 0
    };
    let all = all || status.peers.len() <= MOST_PEERS;
    let mut listed: Vec<_> = status.peers.iter().filter(|peer| all || troubled(peer)).collect();
    listed.sort_by_key(|peer| (&peer.office, &peer.machine, &peer.url));
    let row = |peer: &&api::PeerStatus| {
        let state = match peer {
            api::PeerStatus { laptop: true, .. } if peer.level < status.level => paint(NOTICE, "laptop, upgrade it"),
            _ if peer.level < status.level => paint(BAD, "upgrade it"),
            api::PeerStatus { up: false, laptop: false, .. } => paint(BAD, "down"),
            api::PeerStatus { disk_failure: Some(cause), .. } => paint(BAD, brief(cause, 60)),
            api::PeerStatus { damaged: damaged @ 1.., .. } => paint(BAD, format_args!("{damaged} damaged")),
            api::PeerStatus { unreadable: later @ 1.., .. } => {
                paint(BAD, format_args!("upgrade it: {later} unreadable"))
            }
            api::PeerStatus { refused: 1.., .. } => paint(BAD, "laptop, edits refused"),
            api::PeerStatus { sick: Some(sickness), .. } => paint(BAD, diagnosis(*sickness)),
            api::PeerStatus { awaited: true, .. } => paint(NOTICE, "laptop, awaited"),
            api::PeerStatus { doubt: Some(doubt), .. } => paint(NOTICE, explain(*doubt)),
            api::PeerStatus { undecided: 1.., .. } => paint(NOTICE, "a write is undecided"),
            api::PeerStatus { draining: true, .. } => paint(NOTICE, "draining"),
            api::PeerStatus { laptop: true, .. } => "laptop".into(),
            _ => "up".into(),
        };
        let figure = |n| if peer.up { grouped(n) } else { "-".into() };
        let [documents, unsaved, short, lag] =
            [peer.documents, peer.unsaved, peer.short_of_copies, peer.lag_ms].map(figure);
        let place = if peer.office.is_empty() {
            line(&peer.machine)
        } else {
            line(&format!("{} ({})", peer.machine, peer.office))
        };
        [place, line(&peer.url), state, release(peer), documents, unsaved, short, lag, peer.cores.max(1).to_string()]
    };
    if !listed.is_empty() {
        terminal::table(
            ["MACHINE", "URL", "STATE", "RELEASE", "DOCUMENTS", "UNSAVED", "SHORT", "LAG MS", "CORES"],
            listed.iter().map(row),
        );
    }
    if listed.len() < status.peers.len() {
        say!("{} in order; --all lists them.", count(status.peers.len() - listed.len(), "other peer"));
    }
}

fn release(peer: &api::PeerStatus) -> String {
    if peer.release.is_empty() { "-".into() } else { brief(&peer.release, 20) }
}

/// The format level, what keeps it from rising, and who is or would be left behind.
fn levels(status: &api::ClusterStatus) {
    let (level, highest) = (status.level, status.peers.iter().filter(|it| !it.laptop).map(|it| it.level).max());
    let machines = |is_laptop: bool, lists: &dyn Fn(u8) -> bool| {
        let peers = status.peers.iter().filter(|peer| peer.laptop == is_laptop && lists(peer.level));
        let names = Vec::from_iter(BTreeSet::from_iter(peers.map(|peer| peer.machine.as_str())));
        (!names.is_empty()).then(|| {
            format!(
                "{} ({})",
                count(names.len(), if is_laptop { "laptop" } else { "machine" }),
                brief(&names.join(", "), 200)
            )
        })
    };
    say!("\nThe format level is {level}.");
    if let Some(servers) = machines(false, &|listed| listed <= level).filter(|_| highest > Some(level)) {
        say!("It rises after the upgrade of {servers}.");
        if let Some(laptops) = machines(true, &|listed| listed == level) {
            say!("Upgrade {laptops} before that, or sync stops there until you do.");
        }
    }
    if let Some(laptops) = machines(true, &|listed| listed < level) {
        say!("Upgrade {laptops}. Edits are kept there, and sync afterwards.");
    }
}

/// Draining a machine also drains its peers that work, such as one that has replaced the dead one at another address.
fn advise_on_the_dead(peers: &[api::PeerStatus]) {
    let has_sibling = |dead: &&api::PeerStatus| peers.iter().any(|peer| peer.up && peer.machine == dead.machine);
    let (partly, wholly): (Vec<_>, Vec<_>) =
        peers.iter().filter(|peer| !peer.up && !peer.laptop).partition(has_sibling);
    if !wholly.is_empty() {
        say!("\nIf a machine is gone for good, this gives up on it at once: retract drain MACHINE");
    }
    for dead in partly.iter().take(MOST_PEERS) {
        let (machine, peer) = (line(&dead.machine), line(&dead.peer));
        say!(
            "\nOne peer on {machine} is down. If it is gone for good, this gives up on it alone: retract drain {peer}"
        );
    }
}

fn advise_on_doubts(peers: &[api::PeerStatus]) {
    if peers.iter().any(|peer| peer.awaited) {
        say!("\nAn awaited laptop may hold the only copy of a saved edit. Bring it online for a moment.");
        say!(
            "If it stays awaited, its owner has lost access to a document that it pins. Share that again for a moment."
        );
        say!("If it is gone for good, this gives such edits up: retract drain MACHINE --accept-loss");
    }
    if peers.iter().any(|peer| peer.undecided > 0) {
        say!("\n{}", super::render::UNDECIDED);
    }
    if peers.iter().any(|peer| peer.refused > 0) {
        say!("\nA laptop's edits are refused until each of their authors has used a valid token on it.");
    }
    if peers.iter().any(|peer| peer.doubt == Some(api::PeerDoubt::Alone)) {
        say!(
            "\nA new cluster waits for every address in its founder's `--join`. Start those, or restart it without them."
        );
    }
    if peers.iter().any(|peer| peer.doubt == Some(api::PeerDoubt::CountingCopies)) {
        say!("\nIf a server goes on counting its copies, check that it can reach every other server.");
    }
    if peers.iter().any(|peer| peer.doubt == Some(api::PeerDoubt::Joining)) {
        say!(
            "\nIf this cluster is new, stop one server, run `retract found --dir DIR` on its folder, and start it again."
        );
    }
}

fn twin(twin: &api::Twin) {
    let [machine, url, peer] = [&twin.machine, &twin.url, &twin.peer].map(|text| line(text));
    let cure = if twin.laptop { "a credential and a folder of its own" } else { "an empty folder" };
    say!("\n{machine} at {url} is a twin of {peer}, and has stopped serving. Switch it off, or start it with {cure}.");
}

fn outsider(outsider: &api::Outsider) {
    let [machine, url] = [&outsider.machine, &outsider.url].map(|text| line(text));
    say!(
        "\n{machine} at {url} belongs to another cluster. To bring it in, back it up and restore that into an empty folder."
    );
}

fn at_risk(docs: &[api::DocAtRisk]) {
    if !docs.is_empty() {
        say!();
        let row = |doc: &api::DocAtRisk| {
            let edits = match doc {
                api::DocAtRisk { lost_changes: true, .. } => paint(BAD, "some lost"),
                api::DocAtRisk { unsaved: true, .. } => paint(BAD, "unsaved"),
                _ => "saved".into(),
            };
            [short(&doc.id), format!("{} of {}", doc.copies, doc.wanted), edits, brief(&doc.title, 60)]
        };
        terminal::table(["AT RISK", "COPIES", "EDITS", "TITLE"], docs.iter().map(row));
    }
    if docs.iter().any(|doc| doc.lost_changes) {
        say!(
            "\nLost edits are damaged, and no replica has them. Restore a backup that does, or: retract accept-loss ID"
        );
    }
}

#[test]
fn more_cores_are_suggested_to_a_server_that_has_its_machine_to_itself() {
    let peer = |(machine, cores, usable_cores): (&str, u32, u32)| api::PeerStatus {
        machine: machine.into(),
        up: true,
        cores,
        usable_cores,
        ..Default::default()
    };
    let peers = Vec::from([("a", 1, 6), ("b", 6, 6), ("c", 1, 2), ("c", 1, 2)].map(peer));
    let advice = |level| advice_on_cores(&api::ClusterStatus { level, peers: peers.clone(), ..Default::default() });
    assert_eq!(advice(2), None);
    assert_eq!(advice(3).unwrap(), "Some cores are unused: a uses 1 of 6. Raise `cores` there to carry more edits.");
}
