//! Refusing everything would satisfy the other rules. These fail doubt that has no ground.

use std::collections::{BTreeMap, BTreeSet};

use http::Method;
use retract_api::{ClusterStatus, Code, Doc, DocList, EditReply, Health, RevertReply, RunOpened, Sweep, SweptDoc};
use retract_service::access::Kind;
use retract_sync::{DocId, Tuning};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::inspector::SCRIBE;
use super::missing::give_up;
use crate::calls::{Client, Request, name};
use crate::peer::{Peer, machine_name};
use crate::tasks::Sim;
use crate::world::{MS, SECOND, World, trace};

/// From the end of the faults and the making of the copies, until every claim must be positive.
pub(crate) const SETTLING: u64 = 5 * SECOND;
/// How long a server is out of reach before its visitors are asked to show their copies.
const RELEASE: u64 = 7_500 * MS;
/// How long copies may take, beside any grace period.
const COPYING: u64 = 60 * SECOND;
/// How long a call may take while a machine is dead: the silence after which a peer goes on without it, for each of
/// the two peers that a call can pass, and some round trips.
const AT_ONCE: u64 = 4 * SECOND;
/// How many servers are asked.
const SAMPLE: usize = 3;

impl World {
    /// The servers that run, and have not left.
    pub fn servers(&self) -> Vec<usize> {
        let is_listed = |node: &retract_sync::Node| node.members().any(|member| member.id() == node.id());
        let is_server =
            |&peer: &usize| self.peers[peer].is_lasting_server() && self.peers[peer].peek(is_listed) == Some(true);
        (0..self.peers.len()).filter(is_server).collect()
    }

    fn server_machines(&self) -> BTreeSet<usize> {
        self.servers().into_iter().map(|peer| self.peers[peer].machine).collect()
    }

    /// Which peers have each document on disk, if it has just the copies that it should, each with all that was saved
    /// before `moment`.
    fn placed_copies(&self, moment: u64) -> Result<BTreeMap<DocId, Vec<usize>>, String> {
        let (machines, mut placed) = (self.server_machines().len(), BTreeMap::<_, Vec<_>>::new());
        for (number, peer) in self.peers.iter().enumerate().filter(|(_, it)| !it.is_laptop() && it.process.is_some()) {
            // Once a log is damaged, a snapshot that outlived its drop reads as a damaged copy.
            let stored =
                if self.audit.tampered.contains(&number) { peer.copies.bytes(&peer.disk) } else { Default::default() };
            let is_sound = |doc: &DocId| stored.get(doc).is_none_or(|stored| !stored.damaged);
            let is_held = |doc: &DocId| peer.peek(|node| node.summary(*doc).is_some()) == Some(true);
            if let Some(doc) = stored.keys().find(|doc| !is_sound(doc) && is_held(doc)) {
                return Err(format!("p{number} has yet to mend {doc}"));
            }
            for (doc, copy) in
                peer.copies.read_all(&peer.disk).into_iter().filter(|(doc, it)| it.is_created() && is_sound(doc))
            {
                if self.saved_before(doc, moment).any(|saved| !saved.written.is_in(&copy)) {
                    return Err(format!("p{number} has only a part of {doc}"));
                }
                placed.entry(doc).or_default().push(number);
            }
        }
        let is_placed = |doc: &DocId| placed.get(doc).map(Vec::len) == Some(self.evidence.wanted[doc].min(machines));
        let misplaced = self.documents_before(moment).find(|doc| !is_placed(doc));
        misplaced.map(|doc| format!("{doc} is on {:?}", placed.get(&doc))).map_or(Ok(placed), Err)
    }

    /// Notes each laptop that has had time to show its copies after every stop of a server so far: it has been in reach of
    /// all that run, and the one machine that may not has been off for so long that its visitors were released.
    pub fn note_calm(&mut self) {
        let servers = (0..self.peers.len()).filter(|&it| !self.peers[it].is_laptop());
        let (running, off): (Vec<_>, Vec<_>) = servers.partition(|&it| self.peers[it].process.is_some());
        let off_machines = BTreeSet::from_iter(off.iter().map(|&it| self.peers[it].machine));
        let last_stop_us = off.iter().filter_map(|&it| self.peers[it].stops_us.last()).max();
        let released_us = last_stop_us.map_or(0, |at| at + RELEASE);
        for laptop in Vec::from_iter((0..self.peers.len()).filter(|&it| self.peers[it].is_laptop())) {
            let pairs = running.iter().chain([&laptop]).flat_map(|&one| running.iter().map(move |&other| (one, other)));
            let since = pairs.map(|(one, other)| self.in_reach_since(one, other)).max().unwrap_or(u64::MAX);
            let wait = SETTLING + if off.is_empty() { 0 } else { RELEASE };
            let is_due = since.saturating_add(wait).max(released_us + SETTLING) <= self.now;
            if off_machines.len() < 2 && is_due {
                self.peers[laptop].calm_us = self.now - SETTLING;
            }
        }
        let since = self.now.saturating_sub(SETTLING);
        for server in running {
            self.peers[server].calm_us =
                if self.is_calm_since(server, since) { since } else { self.peers[server].calm_us };
            if self.audit.tampered.contains(&server) {
                self.evidence.loss_marks.insert((server, self.now), self.last_loss_of(server));
            }
        }
    }

    fn last_loss_of(&self, server: usize) -> u64 {
        let known = |peer: &Peer| peer.peek(|node| Some(node.member(self.peers[server].id())?.marks.lost))?;
        self.peers.iter().filter_map(known).max().unwrap_or(0)
    }

    /// The faults do not say when damage is found, so this goes by the loss that the server then announces.
    fn has_found_damage_since(&self, server: usize, moment: u64) -> bool {
        let then = self.evidence.loss_marks.range((server, 0)..=(server, moment)).next_back();
        self.last_loss_of(server) > then.map_or(0, |(_, lost)| *lost)
    }

    /// Whether another machine may have forgotten something since the dead one was last in reach of all.
    pub(super) fn may_be_second_loss(&self, dead: usize) -> bool {
        let since = self.peers_on(dead).into_iter().map(|peer| self.peers[peer].calm_us).min().unwrap_or(0);
        self.peers.iter().enumerate().filter(|(_, peer)| peer.machine != dead).any(|(number, peer)| {
            // A laptop's stop counts only once it has started again.
            let stops = &peer.stops_us[..peer.stops_us.len() - usize::from(peer.is_laptop() && peer.process.is_none())];
            (!stops.is_empty() && (peer.started_us >= since || stops.iter().any(|at| *at >= since)))
                || (self.audit.tampered.contains(&number) && self.has_found_damage_since(number, since))
                || self.audit.given_up.contains(&peer.machine)
        })
    }

    /// A dead machine becomes a loss when it is given up.
    fn may_be_awaited(&self, laptop: &Peer) -> bool {
        let visit = laptop.calm_us..laptop.stops_us.last().map_or(0, |off| off + SETTLING);
        let servers = self.peers.iter().filter(|it| !it.is_laptop());
        servers.flat_map(|it| &it.stops_us).any(|at| visit.contains(at))
            || self.was_data_lost_since(laptop.calm_us)
            || self.audit.is_dead_given_up
            || self
                .audit
                .tampered
                .iter()
                .any(|&it| !self.peers[it].is_laptop() && self.has_found_damage_since(it, laptop.calm_us))
    }

    pub(super) fn doubts(&mut self, by: usize, flaw: Option<String>) {
        self.rule("claims judged: doubt", by, flaw);
    }
}

/// Waits until the disks have shown every copy in its place for five seconds, and no client is left to move one.
pub(crate) async fn await_copies(sim: &Sim) {
    let (began, mut placed, mut since) = (sim.now(), Ok(BTreeMap::new()), sim.now());
    let is_settled = |world: &mut World| {
        let now_placed = world.placed_copies(began);
        if now_placed.is_err() || now_placed != placed {
            (placed, since) = (now_placed, world.now);
        }
        world.now >= since + SETTLING && !sim.has_other_tasks()
    };
    if !sim.wait_for(began + COPYING, 500 * MS, is_settled).await {
        sim.world().doubts(0, Some(format!("is in a cluster whose copies never come to rest: {placed:?}")));
    }
}

async fn expect<T: DeserializeOwned>(
    client: &Client,
    peer: usize,
    request: &Request,
    will_do: impl Fn(&T) -> bool,
) -> Option<T> {
    let (sim, began) = (&client.sim, client.sim.now());
    let mut answer = client.ask::<Value>(peer, request, None).await;
    // Some seeds let so few bytes wait for the disk that a write is turned away for a moment.
    let is_cramped = sim.world().peers[peer].config.tuning.unsynced_bytes < Tuning::default().unsynced_bytes;
    while is_cramped && request.method == Method::POST && answer.result.is_err() && sim.now() - began < SECOND {
        sim.sleep(50 * MS..100 * MS).await;
        answer = client.ask(peer, request, None).await;
    }
    let took = sim.now() - began;
    let reply = answer
        .result
        .as_ref()
        .ok()
        .and_then(|reply| T::deserialize(reply).ok())
        .filter(|it| will_do(it) && took <= AT_ONCE);
    let why = || {
        let got = answer.result.as_ref().map_or_else(|failed| format!("{failed:?}"), Value::to_string);
        format!("answers {} {} after {} ms with {got}", request.method, request.path, took / MS)
    };
    client.sim.world().doubts(peer, reply.is_none().then(why));
    reply
}

fn some_servers(sim: &Sim) -> Vec<usize> {
    let mut world = sim.world();
    let servers = world.servers();
    world.rng.choose_multiple(servers, SAMPLE)
}

/// A laptop that has been off since a server lost data is rightly waited for, and so is one that a server may still have had
/// as a visitor when it stopped. No other is.
async fn give_up_stopped_laptops(admin: &Client, peer: usize) {
    let sim = &admin.sim;
    let stopped = {
        let world = sim.world();
        let stopped = world.peers.iter().filter(|it| it.is_laptop() && it.process.is_none());
        Vec::from_iter(stopped.filter(|it| world.may_be_awaited(it)).map(|it| it.name().to_owned()))
    };
    if stopped.is_empty() {
        return;
    }
    let Some(status) = admin.require::<ClusterStatus>(peer, &Request::get("/v1/cluster")).await else { return };
    for laptop in status.peers.iter().filter(|it| it.awaited && stopped.contains(&it.peer)) {
        let order = Request::post("/v1/cluster/drain", json!({"machine": laptop.machine, "accept_loss": true}));
        admin.require::<Value>(peer, &order).await;
        sim.sleep_until(sim.now() + SETTLING).await;
    }
}

/// With every member up and the copies at rest, each claim must be positive.
pub(crate) async fn expect_certainty(sim: &Sim) {
    trace!(sim.world(), "every claim must now be positive");
    let (admin, servers) = (Client::new(sim, "operator", Kind::Admin), some_servers(sim));
    let (docs, machines) = {
        let world = sim.world();
        (world.evidence.wanted.clone(), world.server_machines().len())
    };
    give_up_stopped_laptops(&admin, servers[0]).await;
    let has_room = docs.values().all(|&wanted| wanted <= machines);
    // These come first, since a read can leave a copy to hand on.
    for &peer in &servers {
        expect(&admin, peer, &Request::get("/v1/health"), |it: &Health| it.ready).await;
        expect(&admin, peer, &Request::get("/v1/cluster"), |it: &ClusterStatus| it.safe || !has_room).await;
        expect(&admin, peer, &Request::get("/v1/docs"), |it: &DocList| it.unreachable.is_empty()).await;
    }
    let is_heard =
        |it: &retract_api::Replica| it.in_touch || sim.world().peers[name::<usize>(&it.peer[1..])].is_laptop();
    for (&peer, &doc) in servers.iter().flat_map(|peer| docs.keys().map(move |doc| (peer, doc))) {
        expect(&admin, peer, &Request::get_in(doc, "?brief=true"), |it: &Doc| it.replicas.iter().all(is_heard)).await;
    }
    let unknown = Request::get_in(DocId(sim.world().rng.u128(..).to_le_bytes()), "");
    let refusal = admin.ask::<Value>(servers[0], &unknown, None).await.refusal();
    let flaw = (refusal != Some(Code::NotFound)).then(|| format!("answers for an unknown ID with {refusal:?}"));
    sim.world().doubts(servers[0], flaw);
    let sweep = Request::post("/v1/sweeps", json!({"author": SCRIBE}));
    // Some seeds let so few bytes wait for the disk that a sweep's own reverts are too many.
    let is_overload = |doc: &SweptDoc| doc.error.as_ref().is_some_and(|error| error.message.contains("overloaded"));
    for tries_left in (0..4).rev() {
        let will_do = |it: &Sweep| it.complete || (tries_left > 0 && it.docs.iter().any(is_overload));
        if expect(&admin, servers[0], &sweep, will_do).await.is_none_or(|sweep| sweep.complete) {
            break;
        }
    }
}

/// With one machine dead every document must open, save and revert, also on a machine that restarts meanwhile. Once
/// the operator has given the dead one up, no doubt may remain.
pub(crate) async fn lose_a_machine(sim: &Sim, grace: u64) {
    let (admin, dead) = (Client::new(sim, "operator", Kind::Admin), sim.world().audit.dead);
    let has_died_earlier = dead.is_some();
    let pick_machine = || {
        let mut world = sim.world();
        let machines = world.server_machines();
        let machine = world.pick(machines).expect("some server runs");
        (machine, world.peers_on(machine))
    };
    let dead = dead.unwrap_or_else(|| {
        let (machine, _) = pick_machine();
        sim.world().destroy_for_good(machine);
        machine
    });
    sim.sleep(0..if sim.chance(0.7) { 100 * MS } else { grace.min(6 * SECOND) + 2 * SECOND }).await;
    let is_with_a_restart = sim.chance(0.3);
    if is_with_a_restart {
        for peer in pick_machine().1 {
            sim.world().stop(peer, true);
            sim.world().start(peer);
        }
        sim.sleep_until(sim.now() + SETTLING).await;
    }
    let docs = Vec::from_iter(sim.world().audit.saved.keys().copied());
    for doc in docs {
        work_at_once(&admin, some_servers(sim)[0], doc).await;
    }
    if sim.world().server_machines().len() >= 3 && sim.chance(0.5) {
        sim.sleep_until(sim.now() + SETTLING).await;
        // Nothing is lost here, which the operator has to vouch for only if other disks went after that one fell silent,
        // or another machine has restarted since. Whatever the order gives up, each saved change must still come to rest.
        let may_need_flag = is_with_a_restart || (has_died_earlier && sim.world().may_be_second_loss(dead));
        let by = some_servers(sim)[0];
        // It may have been drained before it died.
        if let Some((draining, has_flag)) = give_up(sim, by, &machine_name(dead)).await {
            let mut world = sim.world();
            world.audit.is_dead_given_up |= has_died_earlier && draining.given_up;
            let flaw = (has_flag && !may_need_flag).then(|| format!("wants `--accept-loss` for m{dead} alone"));
            world.doubts(by, flaw);
        }
        await_copies(sim).await;
        expect_certainty(sim).await;
    }
}

async fn work_at_once(client: &Client, peer: usize, doc: DocId) -> Option<RevertReply> {
    expect(client, peer, &Request::get_in(doc, "?brief=true"), |_: &Doc| true).await?;
    let open = Request::post_in(doc, "/runs", json!({}));
    let RunOpened { run, version, .. } = expect(client, peer, &open, |it: &RunOpened| it.saved).await?;
    let edit = json!({"run": run, "base": version, "edits": [{"at": 0, "insert": "Draft. "}]});
    let edit = expect(client, peer, &Request::post_in(doc, "/edits", edit), |it: &EditReply| it.saved).await?;
    let revert = Request::post_in(doc, "/reverts", json!({"run": run, "through": edit.change}));
    expect(client, peer, &revert, |it: &RevertReply| it.saved).await
}
