//! The faults. Each takes hold, lasts a while, and is ended; several can be in force at once.

mod identity;
mod operator;
mod overload;
mod upgrade;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use retract_api::Draining;
use retract_check::{Event, FaultKind};
use retract_service::access::Kind;
use retract_store::{Disk, MemoryDisk};
use retract_sync::MemberState;
use serde_json::json;

#[cfg(test)]
pub(crate) use self::operator::Backup;
use crate::calls::{Client, Request};
use crate::network::{self, Weather};
use crate::peer::machine_name;
use crate::scenario::Scenario;
use crate::tasks::Sim;
use crate::world::{MS, SECOND, World, trace};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    BadWeather,
    Partition,
    OneWayPartition,
    Flapping,
    Kill,
    PowerLoss,
    /// Every machine at once.
    Blackout,
    Pause,
    SlowDisk,
    FailedFsync,
    FullDisk,
    Corruption,
    OldDisk,
    EmptyDisk,
    Death,
    ClockJump,
    Join,
    Drain,
    SlowLink,
    Restore,
    /// Each in turn, as fast as the cluster's own word allows.
    ReplaceDisks,
    ReplaceMachines,
    Renewal,
    NewAddress,
    Twin,
    Overload,
}

use Fault::*;

pub(crate) const FAULTS: [(Fault, &str); 26] = [
    (BadWeather, "fault: lost, repeated and reordered frames"),
    (Partition, "fault: partition"),
    (OneWayPartition, "fault: one-way partition"),
    (Flapping, "fault: flapping partition"),
    (Kill, "fault: kill"),
    (PowerLoss, "fault: power loss"),
    (Blackout, "fault: power loss everywhere"),
    (Pause, "fault: pause"),
    (SlowDisk, "fault: slow disk"),
    (FailedFsync, "fault: failed write or fsync"),
    (FullDisk, "fault: full disk"),
    (Corruption, "fault: corrupted or missing file"),
    (OldDisk, "fault: old disk"),
    (EmptyDisk, "fault: empty disk"),
    (Death, "fault: machine gone for good"),
    (ClockJump, "fault: clock jump"),
    (Join, "fault: machines join"),
    (Drain, "fault: machine drained"),
    (SlowLink, "fault: slow link"),
    (Restore, "fault: restore from a backup"),
    (ReplaceDisks, "fault: disks replaced in turn"),
    (ReplaceMachines, "fault: machines replaced in turn"),
    (Renewal, "fault: renewed laptop"),
    (NewAddress, "fault: new address"),
    (Twin, "fault: twin"),
    (Overload, "fault: overload"),
];

/// The rest strike only where an inspector is there to question the peers.
pub(crate) const PLAIN_FAULTS: usize = 18;

const MAX_MACHINES: usize = 10;
/// Fewer could not give a document its three homes.
const MIN_MACHINES: usize = 3;

/// Shared by the faults in force. Once only one holder is left, all have ended.
pub(crate) struct Nemesis {
    sim: Sim,
    scenario: Rc<Scenario>,
    /// Machines that a fault has taken for itself, for a while or for good.
    taken: RefCell<BTreeSet<usize>>,
    /// Damage can lie unnoticed in an idle file, so it counts as one machine's loss for the whole run.
    rotting: Cell<Option<usize>>,
    /// The machines that new ones join through. Only an operator who has added another takes one away.
    pillars: RefCell<Vec<usize>>,
    /// An operator is replacing one disk or machine after another.
    is_replacing: Cell<bool>,
}

impl World {
    pub fn machines(&self) -> usize {
        self.peers.iter().map(|peer| peer.machine + 1).max().unwrap_or(0)
    }

    pub fn peers_on(&self, machine: usize) -> Vec<usize> {
        (0..self.peers.len()).filter(|&peer| self.peers[peer].machine == machine && !self.peers[peer].is_twin).collect()
    }

    pub fn block(&mut self, directions: &[(usize, usize)], change: i32) {
        for direction in directions {
            let partitions = self.network.blocked.entry(*direction).or_default();
            *partitions = partitions.saturating_add_signed(change);
            self.network.opened_us.insert(*direction, self.now);
        }
    }

    /// Flips a bit of a file whose name starts so, zeroes a stretch of it, cuts it short or removes it.
    pub fn corrupt(&mut self, peer: usize, prefix: &str) {
        let disk = self.peers[peer].disk.clone();
        let names = disk.list().unwrap_or_default();
        let Some(name) = self.pick(names.into_iter().filter(|name| name.starts_with(prefix))) else { return };
        let (kind, place, len) = (self.rng.u8(..8), self.rng.f64(), self.rng.usize(1..200));
        trace!(self, "p{peer} has {name} damaged in way {kind}");
        self.note_tampering(peer);
        if name.starts_with("log-") {
            self.note_damaged_log(peer);
        }
        if kind == 0 {
            return drop(disk.remove(&name).and_then(|()| disk.sync_names()));
        }
        disk.tamper(&name, |bytes| {
            let at = (place * bytes.len() as f64) as usize;
            match kind {
                1 => bytes.truncate(at),
                2 | 3 => bytes.iter_mut().skip(at).take(len).for_each(|byte| *byte = 0),
                _ => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << (len % 8)),
            }
        });
    }
}

impl Nemesis {
    pub fn new(sim: &Sim, scenario: &Rc<Scenario>) -> Rc<Self> {
        let ((taken, rotting, is_replacing), pillars) = (Default::default(), Vec::from_iter(0..MIN_MACHINES).into());
        Rc::new(Nemesis { sim: sim.clone(), scenario: scenario.clone(), taken, rotting, pillars, is_replacing })
    }

    pub async fn run(self: Rc<Self>) {
        if self.scenario.is_upgraded {
            self.sim.spawn(self.clone().upgrade());
        }
        loop {
            if self.scenario.files == 0 || self.sim.chance(0.8) {
                self.sim.sleep(0..2 * self.scenario.fault_gap).await;
            }
            let fault = self.sim.world().pick(&self.scenario.faults);
            match fault {
                Some(&fault) if self.sim.now() < self.scenario.faults_until => {
                    self.sim.spawn(self.clone().strike(fault))
                }
                _ => return,
            }
        }
    }

    async fn strike(self: Rc<Self>, fault: Fault) {
        let from_us = self.sim.now();
        let free = (0..self.sim.world().machines()).filter(|machine| !self.taken.borrow().contains(machine));
        let free: Vec<usize> = free.collect();
        let Some(one) = self.sim.world().pick(free.iter().copied()) else { return };
        let machines = if fault == Blackout { free } else { vec![one] };
        trace!(self.sim.world(), "{fault:?} begins, m{one}");
        let struck = match fault {
            Partition | OneWayPartition | Flapping => Some(self.partition(fault, one).await),
            BadWeather => Some((self.bad_weather().await, machines)),
            // Sometimes so many at once that all of a document's new homes are empty.
            Join => self.join(if self.sim.chance(0.3) { 5 } else { 1 }).last().map(|_| (FaultKind::Other, machines)),
            Overload => Some((self.overload(one).await, machines)),
            Renewal => self.renew().await.map(|kind| (kind, Vec::new())),
            ReplaceDisks | ReplaceMachines if self.is_replacing.replace(true) => None,
            ReplaceDisks | ReplaceMachines => {
                let replaced =
                    if fault == ReplaceDisks { self.replace_disks().await } else { self.replace_machines().await };
                self.is_replacing.set(false);
                replaced.map(|machines| (FaultKind::Replaced, machines))
            }
            _ => {
                self.taken.borrow_mut().extend(&machines);
                let kind = self.strike_machines(fault, &machines).await;
                if fault != Death || kind.is_none() {
                    self.taken.borrow_mut().retain(|machine| !machines.contains(machine));
                }
                kind.map(|kind| (kind, machines))
            }
        };
        let mut world = self.sim.world();
        trace!(world, "{fault:?} {}, m{one}", if struck.is_some() { "ends" } else { "is called off" });
        if let Some((kind, machines)) = struck {
            let (machines, until_us) = (machines.into_iter().map(machine_name).collect(), world.now);
            world.record.push(Event::Fault(retract_check::Fault { kind, machines, from_us, until_us }));
            FAULTS.iter().filter(|(it, _)| *it == fault).for_each(|(_, name)| world.count(name, 1));
        }
    }

    /// From a blink to longer than the shorter grace periods.
    async fn last_a_while(&self) {
        let longest = [50 * MS, SECOND, 4 * SECOND, 12 * SECOND][self.sim.draw(0..4) as usize];
        let until = self.sim.now() + self.sim.draw(MS..longest);
        self.sim.sleep_until(until.min(self.scenario.faults_until)).await;
    }

    async fn bad_weather(&self) -> FaultKind {
        let [loss, duplication, straggling] = [(); 3].map(|()| [0.0, 0.02, 0.3][self.sim.draw(0..3) as usize]);
        self.sim.world().network.weather = Weather { loss, duplication, straggling };
        self.sim.world().network.cleared_us = u64::MAX;
        self.last_a_while().await;
        self.sim.world().network.weather = Weather::default();
        // Stragglers are still on their way.
        self.sim.sleep_until(self.sim.now() + 2 * SECOND).await;
        let mut world = self.sim.world();
        if world.network.weather == Weather::default() {
            world.network.cleared_us = world.now;
        }
        FaultKind::Other
    }

    async fn slow_link(&self, machine: usize, peers: &[usize]) -> FaultKind {
        let delay = [0, 100 * MS, 400 * MS, SECOND][self.sim.draw(0..4) as usize];
        // Frames here are small, so the thinnest link is far thinner than a real one.
        let us_per_byte = [0, 8, 250][self.sim.draw(0..3) as usize];
        self.each(peers, |world, peer| world.set_ill(peer, true));
        self.sim.world().network.slow.insert(machine, network::SlowLink { delay, us_per_byte });
        self.last_a_while().await;
        self.sim.world().network.slow.remove(&machine);
        // Frames and handshakes are still on their way.
        let drained_us = self.sim.world().network.drained_us;
        self.sim.sleep_until(drained_us.max(self.sim.now() + 4 * delay)).await;
        self.each(peers, |world, peer| world.set_ill(peer, false));
        FaultKind::Other
    }

    async fn partition(&self, fault: Fault, one: usize) -> (FaultKind, Vec<usize>) {
        let share = if self.sim.chance(0.5) { 0.0 } else { 0.4 };
        // Machines that join later are on a side too.
        let (side, rest): (Vec<_>, Vec<_>) = (0..MAX_MACHINES).partition(|&it| it == one || self.sim.chance(share));
        let pairs = side.iter().flat_map(|&a| rest.iter().map(move |&b| (a, b)));
        let outward = self.sim.chance(0.5);
        let mut directions: Vec<_> = match fault {
            OneWayPartition => pairs.map(|(a, b)| if outward { (a, b) } else { (b, a) }).collect(),
            _ => pairs.flat_map(|(a, b)| [(a, b), (b, a)]).collect(),
        };
        if fault == Flapping {
            // Some machines can still reach both sides.
            directions.retain(|_| self.sim.chance(0.8));
            for _ in 0..self.sim.draw(2..12) {
                self.sim.world().block(&directions, 1);
                self.sim.sleep(MS..600 * MS).await;
                self.sim.world().block(&directions, -1);
                self.sim.sleep(MS..300 * MS).await;
            }
            return (FaultKind::Other, side);
        }
        self.sim.world().block(&directions, 1);
        self.last_a_while().await;
        self.sim.world().block(&directions, -1);
        (if fault == Partition { FaultKind::Partition } else { FaultKind::OneWayPartition }, side)
    }

    /// Gives the new machines.
    fn join(&self, count: usize) -> Range<usize> {
        let mut world = self.sim.world();
        let machines = world.machines()..MAX_MACHINES.min(world.machines() + count);
        let join: Vec<usize> = self.pillars.borrow().iter().flat_map(|&machine| world.peers_on(machine)).collect();
        machines.clone().for_each(|machine| self.scenario.start_machine(&mut world, machine, &join));
        machines
    }

    fn each(&self, peers: &[usize], mut act: impl FnMut(&mut World, usize)) {
        let mut world = self.sim.world();
        peers.iter().for_each(|&peer| act(&mut world, peer));
    }

    async fn restart(&self, peers: &[usize], power_loss: bool) {
        self.each(peers, |world, peer| world.stop(peer, power_loss));
        self.last_a_while().await;
        self.each(peers, World::start);
    }

    /// `None` if the fault would go beyond what the cluster promises to survive.
    async fn strike_machines(&self, fault: Fault, machines: &[usize]) -> Option<FaultKind> {
        let machine = machines[0];
        let peers: Vec<usize> = machines.iter().flat_map(|&machine| self.sim.world().peers_on(machine)).collect();
        let peers = peers.as_slice();
        match fault {
            // A process ends as a whole, and may come back with another number of cores.
            Kill if peers.iter().any(|&peer| self.sim.world().peers[peer].config.me.lane() > 0) => {
                let cores = self.sim.draw(1..peers.len() as u64 + 1) as usize;
                self.each(peers, |world, peer| {
                    world.peers[peer].is_surplus = world.peers[peer].config.me.lane() >= cores
                });
                self.sim.world().count("restarts with a choice of cores", 1);
                self.restart(peers, false).await;
                Some(FaultKind::Kill)
            }
            Kill => {
                self.restart(&peers[..self.sim.draw(1..peers.len() as u64 + 1) as usize], false).await;
                Some(FaultKind::Kill)
            }
            PowerLoss | Blackout => {
                self.restart(peers, true).await;
                Some(FaultKind::PowerLoss)
            }
            Pause => {
                self.each(peers, |world, peer| world.set_paused(peer, true));
                self.last_a_while().await;
                self.each(peers, |world, peer| world.set_paused(peer, false));
                Some(FaultKind::Pause)
            }
            SlowDisk => {
                self.each(peers, |world, peer| {
                    world.peers[peer].disk_latency = 10 * MS..400 * MS;
                    world.set_ill(peer, true);
                });
                self.last_a_while().await;
                self.each(peers, |world, peer| {
                    world.peers[peer].disk_latency = self.scenario.setup.disk_latency.clone();
                    world.set_ill(peer, false);
                });
                Some(FaultKind::SlowDisk)
            }
            FailedFsync | FullDisk => Some(self.fail_disks(fault, peers).await),
            ClockJump => {
                let skew_ms = self.sim.draw(0..7_200_000) as i64 - 3_600_000;
                self.each(peers, |world, peer| world.peers[peer].set_skew(skew_ms));
                Some(FaultKind::Other)
            }
            SlowLink => Some(self.slow_link(machine, peers).await),
            Restore => self.restore(machine, peers).await,
            NewAddress => self.relocate(machine, peers).await,
            Twin => self.twin(machine, peers).await,
            Drain => self.drain(machine, peers).await,
            _ => self.destroy(fault, machine, peers).await,
        }
    }

    /// The operator frees the space or swaps the cable, and restarts the peers.
    async fn fail_disks(&self, fault: Fault, peers: &[usize]) -> FaultKind {
        self.each(peers, |world, peer| world.set_ill(peer, true));
        self.each(peers, |world, peer| match fault {
            FullDisk => world.peers[peer].disk.set_full(true),
            _ => world.peers[peer].disk.fail_after(Some(world.rng.u64(..12))),
        });
        self.last_a_while().await;
        // A passing failure: the disk works again, but the store must not trust it.
        self.each(peers, |world, peer| {
            world.peers[peer].disk.set_full(false);
            world.peers[peer].disk.fail_after(None);
        });
        self.sim.sleep(0..SECOND).await;
        self.restart(peers, self.sim.chance(0.5)).await;
        FaultKind::FullDisk
    }

    fn may_leave(&self, machine: usize, peers: &[usize]) -> bool {
        !self.pillars.borrow().contains(&machine) && !self.sim.world().peers[peers[0]].is_laptop()
    }

    async fn drain(&self, machine: usize, peers: &[usize]) -> Option<FaultKind> {
        let is_known = |world: &World, asked: usize| {
            let member =
                |peer: &usize| world.peers[asked].peek(|node| node.member(world.peers[*peer].id()).cloned())?;
            let is_active = |peer| member(peer).is_some_and(|it| it.state == MemberState::Active && !it.down);
            world.peers[asked].is_responsive() && !world.peers[asked].is_laptop() && peers.iter().all(is_active)
        };
        if !self.may_leave(machine, peers) {
            return None;
        }
        let count = self.sim.world().peers.len();
        let able: Vec<usize> = (0..count).filter(|&asked| is_known(&self.sim.world(), asked)).collect();
        let asked = self.sim.world().pick(able)?;
        let drain = Request::post("/v1/cluster/drain", json!({"machine": machine_name(machine)}));
        // Whatever the answer, the drain may have begun.
        Client::new(&self.sim, "operator", Kind::Admin).ask::<Draining>(asked, &drain, Some(SECOND)).await;
        Some(FaultKind::Other)
    }

    fn may_destroy(&self, machine: usize) -> bool {
        self.rotting.get().is_none_or(|rotting| rotting == machine) && self.sim.world().may_destroy(machine)
    }

    /// A spoilt medium goes on losing what it confirms, and so does a twin. One such machine at a time is survived.
    fn may_spoil(&self, machine: usize) -> bool {
        let has_twin = self.sim.world().has_twin();
        let allowed = !has_twin && self.may_destroy(machine);
        self.rotting.set(allowed.then_some(machine).or(self.rotting.get()));
        allowed
    }

    async fn destroy(&self, fault: Fault, machine: usize, peers: &[usize]) -> Option<FaultKind> {
        let mut replacements: Vec<MemoryDisk> = peers.iter().map(|_| MemoryDisk::default()).collect();
        if fault == OldDisk {
            replacements = peers.iter().map(|&peer| self.sim.world().peers[peer].disk.durable_copy()).collect();
            self.last_a_while().await;
        }
        let allowed = fault != Death || (self.sim.world().audit.dead.is_none() && self.may_leave(machine, peers));
        if !allowed || !(if fault == Corruption { self.may_spoil(machine) } else { self.may_destroy(machine) }) {
            return None;
        }
        if fault == Corruption {
            self.each(peers, |world, peer| world.corrupt(peer, ""));
            self.last_a_while().await;
            self.restart(peers, self.sim.chance(0.5)).await;
            return Some(FaultKind::Other);
        }
        self.each(peers, |world, peer| {
            world.stop(peer, true);
            world.peers[peer].disk = replacements.remove(0);
        });
        if fault == OldDisk {
            self.sim.world().allow_copies_of_keys_on(peers);
        }
        if fault == Death {
            self.sim.world().audit.dead = Some(machine);
            self.sim.world().audit.gone.insert(machine);
            self.sim.sleep_until(self.scenario.faults_until).await;
        } else {
            self.restart(peers, true).await;
        }
        Some(if fault == OldDisk { FaultKind::OldDisk } else { FaultKind::Replaced })
    }
}
