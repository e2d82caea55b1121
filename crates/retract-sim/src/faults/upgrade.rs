//! An upgrade to a release of a higher format level: one machine at a time, in any order, and now and then back again.

use std::rc::Rc;

use futures_util::future::join_all;
use retract_check::{Event, Fault, FaultKind};
use retract_sync::{Level, Node};

use super::Nemesis;
use crate::peer::machine_name;
use crate::world::{MS, SECOND, World, trace};

const OLD: Level = Level::NEWEST;
const NEW: Level = Level(OLD.0 + 1);

impl World {
    fn machines_at(&self, level: Level) -> Vec<usize> {
        let is_at =
            |machine: &usize| self.peers_on(*machine).iter().any(|&it| self.peers[it].config.release.level == level);
        (0..self.machines()).filter(|machine| !self.audit.gone.contains(machine)).filter(is_at).collect()
    }

    /// `holdout` is a member that has never listed the new level.
    fn judge_level(&mut self, holdout: usize) {
        let risen = self.peers.iter().position(|peer| peer.peek(Node::cluster_level) > Some(OLD));
        let flaw = risen.map(|_| format!("is at a level that m{holdout} has never listed"));
        self.rule("claims judged: level", risen.unwrap_or(0), flaw);
    }
}

impl Nemesis {
    pub(super) async fn upgrade(self: Rc<Self>) {
        let (gap, mut touched) = (self.scenario.faults_until / self.sim.world().machines() as u64, Vec::new());
        loop {
            let is_early = self.sim.now() < self.scenario.faults_until;
            self.sim.sleep(MS..if is_early { gap } else { 50 * MS }).await;
            let [mut old, new] = [OLD, NEW].map(|level| self.sim.world().machines_at(level));
            if old.is_empty() {
                return self.sim.world().count("fault: upgrade to a higher level", 1);
            }
            // Any machine but a pillar may have been given up.
            let holdout = old.iter().copied().find(|it| self.pillars.borrow().contains(it) && !touched.contains(it));
            holdout.into_iter().for_each(|machine| self.sim.world().judge_level(machine));
            // In half of the runs, the laptops stay behind until the level has had time to rise.
            if self.scenario.faults_until.is_multiple_of(2) {
                let is_server =
                    |machine: &usize| self.sim.world().peers.iter().any(|it| it.machine == *machine && !it.is_laptop());
                if old.iter().any(is_server) { old.retain(is_server) } else { self.sim.sleep(SECOND..4 * SECOND).await }
            }
            let goes_back = holdout.is_some() && is_early && self.sim.chance(0.15);
            let (machines, level) = if goes_back { (new, OLD) } else { (old, NEW) };
            if let Some(machine) = self.sim.pick(machines.into_iter().filter(|it| !self.taken.borrow().contains(it))) {
                touched.push(machine);
                self.install(machine, level).await;
            }
        }
    }

    async fn install(&self, machine: usize, level: Level) {
        let from_us = self.sim.now();
        let peers = self.sim.world().peers_on(machine);
        trace!(self.sim.world(), "m{machine} gets a release of level {level}");
        self.taken.borrow_mut().insert(machine);
        self.each(&peers, |world, peer| {
            let is_outdated = world.peers[peer].peek(Node::outdated_by).flatten().is_some();
            world.count("peers that were told to upgrade", is_outdated.into());
            world.peers[peer].config.release.level = level;
        });
        join_all(peers.iter().map(|&peer| self.sim.stop_cleanly(peer))).await;
        self.sim.sleep(MS..SECOND / 2).await;
        self.each(&peers, World::start);
        self.taken.borrow_mut().remove(&machine);
        let (machines, until_us) = (vec![machine_name(machine)], self.sim.now());
        self.sim.world().record.push(Event::Fault(Fault { kind: FaultKind::Kill, machines, from_us, until_us }));
    }
}
