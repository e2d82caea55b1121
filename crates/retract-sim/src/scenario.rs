//! One seed's run: the cluster and the faults that it draws, the busy time, the heal, and the final checks.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use fastrand::Rng;
use retract_api::{Doc, DocList, LossAccepted, RunClosed, RunList};
use retract_check::Event;
use retract_service::access::Kind;
use retract_store::{Options, Store};
use retract_sync::{DocId, MemberState, Node, Stage, Tenure, Tuning};
use serde_json::json;

use crate::calls::{Client, Request};
use crate::clients::{Desk, LAPTOP_OWNER};
use crate::evidence::{
    Inspector, PARTNER, await_copies, expect_certainty, give_up_after_a_loss, give_up_dead_founder,
    give_up_for_open_plans, give_up_what_a_twin_left, lose_a_machine,
};
use crate::faults::{FAULTS, Fault, Nemesis, PLAIN_FAULTS};
use crate::matter::Firm;
use crate::peer::{Peer, Setup};
use crate::tasks::Sim;
use crate::world::{MS, SECOND, World, trace};

/// Promise 2.
const CONVERGENCE: u64 = 5 * SECOND;
/// After the grace period, how long repair and handoffs may take.
const REPAIR: u64 = 60 * SECOND;

/// How far a clock is off unless it has jumped.
const MOST_SKEW_MS: i64 = 2_000;

/// Each seed turns only some faults on, since a rare bug hides when everything breaks at once.
#[derive(Debug)]
pub(crate) struct Scenario {
    pub setup: Setup,
    machines: usize,
    peers_per_machine: usize,
    /// The peers of a machine are the lanes of one process.
    has_lanes: bool,
    offices: usize,
    /// The owners of laptops.
    laptops: Vec<&'static str>,
    /// Documents of marks, and of words.
    documents: usize,
    pub matters: usize,
    /// The inspector's small documents. With none, there is no inspector.
    pub files: usize,
    pub most_replicas: u64,
    pub writers: usize,
    /// A writer's mean time between edits.
    pub pace: u64,
    pub faults: Vec<Fault>,
    /// Every machine gets a release of a higher level, amid the other faults.
    pub is_upgraded: bool,
    pub fault_gap: u64,
    pub faults_until: u64,
    pub busy_until: u64,
}

fn one_of<T: Clone>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

impl Scenario {
    /// Tiny thresholds make compaction, eviction and sliced catch-up happen within seconds.
    pub fn draw(rng: &mut Rng) -> Self {
        let usual = Tuning::default();
        let mut tuning = Tuning {
            grace_ms: one_of(rng, &[3_000, 6_000, 20_000]),
            memory_budget_bytes: one_of(rng, &[0, usual.memory_budget_bytes]),
            idle_ms: one_of(rng, &[1_000, usual.idle_ms]),
            snapshot_after_bytes: one_of(rng, &[300, 2_000, usual.snapshot_after_bytes]),
            slice_bytes: one_of(rng, &[1_000, 4_000, usual.slice_bytes]),
            transfer_operations: one_of(rng, &[20, usual.transfer_operations]),
            background_pulls: one_of(rng, &[2, usual.background_pulls]),
            orphan_bytes: one_of(rng, &[300, usual.orphan_bytes]),
            resting_bytes: one_of(rng, &[0, usual.resting_bytes]),
            snapshot_gap_ms: 0,
            copy_bytes: one_of(rng, &[0, usual.copy_bytes]),
            unsynced_bytes: one_of(rng, &[2_000, usual.unsynced_bytes, usual.unsynced_bytes]),
            run_pause_ms: one_of(rng, &[1_000, usual.run_pause_ms]),
            scrub_ms: 2_000,
            ..usual
        };
        tuning.merge_operations = tuning.transfer_operations / 2;
        let copy_bytes = if tuning.snapshot_after_bytes == 300 { 0 } else { tuning.copy_bytes };
        let tuning = Tuning { copy_bytes, ..tuning };
        let store = Options { segment_bytes: one_of(rng, &[500, 3_000]), log_segments: rng.u64(1..5) };
        let share = one_of(rng, &[0.15, 0.4, 1.0]);
        let matters = one_of(rng, &[0, 0, 1, 2]);
        let faults_until = rng.u64(5 * SECOND..20 * SECOND);
        let walk_documents = [1, 3, tuning.walk_documents][faults_until as usize % 3];
        let small_cluster = if faults_until.is_multiple_of(4) { 2 } else { tuning.small_cluster };
        let pack_documents = [1, 2, tuning.pack_documents][faults_until as usize / 7 % 3];
        let tuning = Tuning { small_cluster, walk_documents, pack_documents, ..tuning };
        let mut scenario = Scenario {
            setup: Setup { tuning, store, disk_latency: 100..one_of(rng, &[300, 3 * MS, 20 * MS]) },
            machines: rng.usize(3..7),
            peers_per_machine: one_of(rng, &[1, 1, 2, 3]),
            has_lanes: !(faults_until / 60).is_multiple_of(3),
            offices: one_of(rng, &[0, 0, 0, 2, 3]),
            laptops: Vec::from_iter((rng.u8(..4) == 0).then_some(LAPTOP_OWNER)),
            documents: rng.usize(1..4 - matters),
            matters,
            files: 0,
            most_replicas: 7,
            writers: rng.usize(1..4),
            pace: one_of(rng, &[150 * MS, 300 * MS, 800 * MS]),
            faults: FAULTS[..PLAIN_FAULTS].iter().map(|&(fault, _)| fault).filter(|_| rng.f64() < share).collect(),
            is_upgraded: faults_until.is_multiple_of(5),
            fault_gap: one_of(rng, &[300 * MS, SECOND, 2 * SECOND]),
            faults_until,
            busy_until: faults_until + one_of(rng, &[0, 0, 0, 7 * SECOND]),
        };
        if rng.u8(..3) > 0 {
            scenario.files = rng.usize(2..7);
            scenario
                .faults
                .extend(FAULTS[PLAIN_FAULTS..].iter().map(|&(fault, _)| fault).filter(|_| rng.f64() < share.max(0.3)));
            scenario.laptops.extend((rng.u8(..3) == 0).then_some(PARTNER));
            // A document with more replicas than machines is never called safe.
            scenario.most_replicas = one_of(rng, &[3, scenario.machines as u64]);
        }
        scenario
    }

    /// Waits about as long as `edits` take a writer. A long pause now and then lets a document go idle, and leave memory.
    pub async fn think(&self, sim: &Sim, edits: u64) {
        sim.sleep(0..if sim.chance(0.03) { 4 * SECOND } else { 2 * edits * self.pace }).await;
    }

    pub fn start_machine(&self, world: &mut World, machine: usize, join: &[usize]) {
        let office = machine.checked_rem(self.offices).map_or(String::new(), |office| format!("office{office}"));
        let (skew_ms, clock_rate) = (world.rng.i64(-MOST_SKEW_MS..MOST_SKEW_MS), world.rng.u64(980..1020));
        for lane in 0..world.rng.usize(1..=self.peers_per_machine) {
            let peer = world.add_peer(&self.setup, machine, join, |profile| profile.office = office.clone());
            // The first three are named in lists to join before they exist.
            if self.has_lanes && lane > 0 && peer > 2 {
                world.set_address(peer, world.peers[peer - lane].config.me.of_lane(lane).address);
            }
            (world.peers[peer].skew_ms, world.peers[peer].clock_rate) = (skew_ms, clock_rate);
            world.start(peer);
        }
    }

    pub async fn play(self: Rc<Self>, sim: Sim) {
        trace!(sim.world(), "{self:?}");
        self.form_cluster(&sim).await;
        let desks: Vec<Rc<Desk>> = (0..self.documents).map(|_| Desk::new(&sim, &self)).collect();
        desks.iter().for_each(|desk| sim.spawn(desk.clone().open()));
        let firm = Firm::start(&sim, &self);
        let inspector = Inspector::start(&sim, &self);
        let nemesis = Nemesis::new(&sim, &self);
        sim.spawn(nemesis.clone().run());

        while sim.now() < self.faults_until {
            sim.world().note_calm();
            sim.world().note_meetings();
            sim.world().note_orders();
            sim.sleep_until(self.faults_until.min(sim.now() + 250 * MS)).await;
        }
        sim.wait_for(u64::MAX, 10 * MS, |_| Rc::strong_count(&nemesis) == 1).await;
        trace!(sim.world(), "all faults have ended");
        // Once she is out of a document, her copy of it stays behind for good.
        let laptop = sim.world().laptop_of(PARTNER);
        sim.world().note_calm();
        sim.world().note_orders();
        laptop.into_iter().for_each(|laptop| sim.world().stop(laptop, true));
        if sim.world().audit.dead.is_none() {
            let is_at_rest = Cell::new(false);
            let copies = async {
                await_copies(&sim).await;
                is_at_rest.set(true);
            };
            let operator = accept_losses_until(&sim, u64::MAX, |_| is_at_rest.get());
            futures_util::future::join3(check_convergence(&sim), copies, operator).await;
            if give_up_what_a_twin_left(&sim).await {
                await_copies(&sim).await;
            }
            expect_certainty(&sim).await;
        } else {
            let operator = async {
                give_up_dead_founder(&sim).await;
                give_up_after_a_loss(&sim).await;
            };
            futures_util::future::join(check_convergence(&sim), operator).await;
            give_up_for_open_plans(&sim).await;
            give_up_what_a_twin_left(&sim).await;
            give_up_after_a_loss(&sim).await;
        }
        sim.wait_for(u64::MAX, 50 * MS, |world| !world.is_serving()).await;

        let docs = desks.iter().map(|desk| desk.doc()).chain(firm.matters.iter().map(|it| it.doc()));
        let docs: Vec<DocId> = docs.chain(inspector.files.take()).collect();
        self.await_repair(&sim, &docs, "the heal").await;
        close_automatic_runs(&sim, &docs).await;
        self.await_repair(&sim, &docs, "the last close").await;
        let at_us = sim.now() + 1;
        sim.sleep_until(at_us).await;
        sim.world().record.push(Event::Settled { at_us });
        read_every_replica(&sim, &desks, &firm, &docs).await;
        firm.check_revocation().await;
        inspector.check_dismissals().await;
        inspector.check_wall().await;

        // These reads count as final too, so the checker wants the same versions, runs and reports from them. Only the
        // new cluster's list of holders may have been added.
        if sim.chance(0.1) {
            let before = Vec::from_iter(docs.iter().map(|doc| (*doc, sim.world().final_copy(*doc).version())));
            let texts = texts_of(&sim, &docs);
            self.restore_to_new_cluster(&mut sim.world());
            self.await_repair(&sim, &docs, "a restore").await;
            read_every_replica(&sim, &desks, &firm, &docs).await;
            require_texts(&sim, texts, "a restore");
            inspector.check_wall().await;
            before.into_iter().for_each(|(doc, version)| sim.world().overlook_new_holders(doc, &version));
        }
        if self.files > 0 {
            lose_a_machine(&sim, self.setup.tuning.grace_ms * MS).await;
        }
        check_loading(&sim, &Vec::from_iter(firm.matters.iter().map(|it| it.doc()))).await;
    }

    async fn await_repair(&self, sim: &Sim, docs: &[DocId], after: &str) {
        let deadline = sim.now() + self.setup.tuning.grace_ms * MS + REPAIR;
        accept_losses_until(sim, deadline, |world| find_unrepaired(world, docs).is_none()).await;
        let unrepaired = find_unrepaired(&sim.world(), docs);
        if let Some(why) = unrepaired {
            sim.world().fail(format!("long after {after}, {why}"));
        }
    }

    /// Backs up every peer, ends the cluster, and restores each backup on any peer of a new one.
    fn restore_to_new_cluster(&self, world: &mut World) {
        let (old, machines) = (world.peers.len(), world.machines());
        let new: Vec<usize> = (old..old + 4).collect();
        for machine in machines..machines + new.len() {
            world.add_peer(&self.setup, machine, &new, |_| {});
        }
        for peer in 0..old {
            let mut file = Vec::new();
            if world.peers[peer].process.is_some() {
                Node::back_up(&world.peers[peer].disk, &mut file).expect("a running peer can be backed up");
                let disk = world.peers[world.rng.usize(old..old + new.len())].disk.clone();
                let (mut store, _) = Store::open(disk, self.setup.store.clone()).expect("the disk is sound");
                Node::restore(&file[..], &mut store).expect("the backup is sound");
            }
        }
        (0..machines).for_each(|machine| world.destroy_for_good(machine));
        world.forget_revocations();
        world.audit.dead = None;
        world.found(old);
        new.into_iter().for_each(|peer| world.start(peer));
        world.count("restores to a new cluster", 1);
    }

    async fn form_cluster(&self, sim: &Sim) {
        // The first peer founds the cluster, and is given the same list as all the others.
        for machine in 0..self.machines {
            self.start_machine(&mut sim.world(), machine, &[0, 1, 2]);
        }
        let founders = (0..sim.world().peers.len()).collect();
        sim.world().evidence.founders = founders;
        for (machine, &owner) in (self.machines..).zip(&self.laptops) {
            let mut world = sim.world();
            let owner = |profile: &mut retract_sync::Profile| profile.owner = Some(owner.into());
            let laptop = world.add_peer(&self.setup, machine, &[0, 1, 2], owner);
            world.start(laptop);
        }
        if !sim.wait_for(10 * SECOND, 20 * MS, |world| world.is_formed()).await {
            sim.world().fail("the cluster did not form".into());
        }
        if self.files > 0 && sim.chance(0.8) {
            sim.world().set_join(&[0, 1, 2]);
        }
    }
}

/// Promise 2, from the moment of the heal.
async fn check_convergence(sim: &Sim) {
    let (mut healed, mut dead) = (sim.now(), sim.world().declared_dead());
    let (mut written, mut writes, dead_at_heal) = (healed, 0, dead);
    // Neither later writes nor new homes buy any time for what the replicas had at the heal.
    let (deadline, mut at_heal) = (healed + CONVERGENCE, Some(sim.world().holdings()));
    let is_due = |world: &mut World| {
        let repairing = world.declared_dead() > dead_at_heal;
        let due = at_heal.take_if(|_| world.now >= deadline);
        if let Some(why) = due.and_then(|it| world.find_straggler(&it, repairing)) {
            world.fail(format!("5 s after the heal, {why}"));
        }
        // Peers write too, when they close an automatic run.
        let total = world.peers.iter().filter_map(|peer| peer.peek(|node| node.counters().changes_written)).sum();
        if std::mem::replace(&mut writes, total) != total || sim.has_other_tasks() {
            written = world.now;
        }
        world.note_former_replicas(at_heal.as_deref().unwrap_or_default());
        // Giving up on a dead machine makes new, empty homes, so the clock starts again.
        if world.declared_dead() > dead {
            (healed, dead) = (world.now, world.declared_dead());
        }
        // The last write gets a moment to spread, if it came long after the heal.
        world.now >= (healed + CONVERGENCE).max(written + 2 * SECOND)
    };
    sim.wait_for(u64::MAX, 50 * MS, is_due).await;
    let divergence = sim.world().find_divergence();
    divergence.into_iter().for_each(|why| sim.world().fail(format!("5 s after the heal, {why}")));
}

fn texts_of(sim: &Sim, docs: &[DocId]) -> Vec<(DocId, String)> {
    let world = sim.world();
    let fullest =
        |doc| world.replicas(doc).into_iter().map(|it| world.peers[it].durable(doc)).max_by_key(|it| it.operations());
    docs.iter().filter_map(|&doc| Some((doc, fullest(doc)?.text()))).collect()
}

fn require_texts(sim: &Sim, texts: Vec<(DocId, String)>, after: &str) {
    let docs = Vec::from_iter(texts.iter().map(|(doc, _)| *doc));
    if let Some((before, now)) = texts.into_iter().zip(texts_of(sim, &docs)).find(|(before, now)| before != now) {
        sim.world().fail(format!("after {after}, {before:?} has become {now:?}"));
    }
}

/// Loading never changes the text, also once a write has made the server look at the document.
async fn check_loading(sim: &Sim, docs: &[DocId]) {
    let admin = Client::new(sim, "operator", Kind::Admin);
    for &doc in docs {
        sim.sleep(SECOND..SECOND + 1).await;
        let texts = texts_of(sim, &[doc]);
        let mut homes = Vec::from_iter(sim.world().replicas(doc));
        homes.retain(|&it| !sim.world().peers[it].is_laptop());
        let Some(home) = sim.world().pick(homes) else { continue };
        sim.world().stop(home, true);
        sim.world().start(home);
        sim.sleep(SECOND..SECOND + 1).await;
        let rename = Request::post_in(doc, "/rename", json!({"title": "Signed"}));
        let is_written = admin.ask::<serde_json::Value>(home, &rename, None).await.result.is_ok();
        sim.sleep(SECOND..SECOND + 1).await;
        require_texts(sim, texts, "a restart");
        sim.world().count("texts held against a restart and a write", is_written.into());
    }
}

/// Otherwise a peer could close one between two of the final reads.
async fn close_automatic_runs(sim: &Sim, docs: &[DocId]) {
    let admin = Client::new(sim, "operator", Kind::Admin);
    for &doc in docs {
        let peer = *sim.world().replicas(doc).iter().next().expect("the document has been repaired");
        let Some(RunList { runs, .. }) = admin.require(peer, &Request::get_in(doc, "/runs?limit=1000")).await else {
            return;
        };
        for run in runs.iter().filter(|run| run.automatic && run.open) {
            admin
                .require::<RunClosed>(peer, &Request::post_in(doc, &format!("/runs/{}/close", run.run), json!({})))
                .await;
        }
    }
}

async fn accept_losses_until(sim: &Sim, deadline: u64, is_done: impl Fn(&World) -> bool) {
    let is_due = |world: &mut World| is_done(world) || find_loss(world).is_some();
    while sim.wait_for(deadline, 500 * MS, is_due).await && sim.now() < deadline {
        let Some((peer, doc)) = find_loss(&sim.world()) else { break };
        sim.world().count("losses that the operator accepted", 1);
        let accept = Request::post("/v1/cluster/losses/accept", json!({"doc": doc.to_string()}));
        Client::new(sim, "operator", Kind::Admin).require::<LossAccepted>(peer, &accept).await;
        sim.sleep(SECOND..SECOND + 1).await;
    }
}

/// Damage can take a change that was on that disk alone. Such a change was never saved, which the final checks see to. Its
/// alarm is accepted only if the peer cannot know that, and any other fails the run.
fn find_loss(world: &World) -> Option<(usize, DocId)> {
    let lost_on = |&peer: &usize| {
        let alarms = world.peers[peer].peek(|node| node.status().lost)?;
        Some((
            peer,
            alarms.into_iter().find(|&doc| world.is_real_loss(peer, doc) && world.may_have_been_saved(peer, doc))?,
        ))
    };
    world.audit.tampered.iter().find_map(lost_on)
}

/// Anything that an operator would still have to worry about.
fn find_unrepaired(world: &World, docs: &[DocId]) -> Option<String> {
    if let Some(worry) = world.peers.iter().find_map(|peer| peer.peek(|node| find_worry(world, peer, node))?) {
        return Some(worry);
    }
    let is_short = |&&doc: &&DocId| {
        let homes = world.replicas(doc).into_iter().map(|peer| &world.peers[peer]).filter(|peer| !peer.is_laptop());
        homes.map(|peer| peer.machine).collect::<BTreeSet<_>>().len() < 3
    };
    let short = docs.iter().find(is_short).map(|doc| format!("{doc} is on fewer than three machines"));
    let is_moving = |&&doc: &&DocId| {
        let homes = Vec::from_iter(world.replicas(doc).into_iter().map(|peer| &world.peers[peer]));
        let homes = Vec::from_iter(homes.into_iter().filter(|peer| !peer.is_laptop()));
        // A dead machine stays listed until it is given up, and while it is seated no other is struck.
        let is_exact = |node: &Node| {
            let is_dead = |it: &Tenure| node.member(it.peer).is_some_and(|it| it.down && it.state != MemberState::Left);
            let (dead, others): (Vec<_>, Vec<_>) = node.tenures(doc).into_iter().partition(is_dead);
            others.len() == homes.len() || dead.iter().any(|it| it.stage == Stage::Seated)
        };
        homes.iter().any(|home| home.peek(|node| node.is_seated(doc) && is_exact(node)) != Some(true))
    };
    let moving = || docs.iter().find(is_moving).map(|doc| format!("{doc} does not list just its homes as seated"));
    short.or_else(moving).or_else(|| world.find_divergence())
}

fn find_worry(world: &World, peer: &Peer, node: &Node) -> Option<String> {
    let status = node.status();
    let left = node.member(node.id()).is_none_or(|me| me.state == MemberState::Left);
    let worries = status.unsaved_changes + status.behind + status.handing_off + status.damaged;
    if worries > 0 || !status.ready || (left && status.documents > 0) {
        return Some(format!("{} has {status:?}", peer.name()));
    }
    if !left && world.audit.dead.is_none() && node.level() < node.release().level {
        return Some(format!("{} is still at level {}", peer.name(), node.level()));
    }
    let is_running = |id| world.peers[world.owner_of(id)].process.is_some();
    let is_stale = |it: &&retract_sync::Member| {
        !it.is_laptop() && (it.state == MemberState::Draining && !it.down || it.down == is_running(it.id()))
    };
    let member = node.members().find(is_stale).filter(|_| !left && !peer.is_laptop())?;
    Some(format!("{} still has {member:?}", peer.name()))
}

async fn read_every_replica(sim: &Sim, desks: &[Rc<Desk>], firm: &Firm, docs: &[DocId]) {
    let is_server =
        |peer: &Peer| !peer.is_laptop() && peer.peek(|it| it.members().any(|m| m.id() == it.id())) == Some(true);
    let asked = sim.world().peers.iter().rposition(is_server).expect("some server runs");
    let admin = Client::new(sim, "operator", Kind::Admin);
    let Some(DocList { docs: listed, .. }) = admin.require(asked, &Request::get("/v1/docs")).await else { return };
    let listed: BTreeSet<String> = listed.into_iter().map(|doc| doc.id).collect();
    if listed != docs.iter().map(DocId::to_string).collect() {
        sim.world().fail(format!("p{asked} lists {listed:?}, and not {docs:?}"));
    }
    for desk in desks {
        let replicas = sim.world().replicas(desk.doc());
        for peer in replicas {
            desk.read_final_state(&admin, peer).await;
        }
    }
    firm.check_final_state(&admin).await;
    for &doc in docs {
        let replicas = sim.world().replicas(doc);
        for peer in replicas {
            admin.require::<Doc>(peer, &Request::get_in(doc, "?brief=true")).await;
            sim.world().audit_copies_of_steps(peer, doc);
            let verified = sim.world().look(peer, doc, |document| document.verify());
            if verified != Some(Ok(())) {
                sim.world().fail(format!("the history of {doc} on p{peer} does not rehash: {verified:?}"));
            }
        }
    }
}
