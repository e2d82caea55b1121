//! What an operator does: restoring backups, and replacing disks and machines as fast as the cluster's word allows.

use retract_api::{ClusterStatus, Draining};
use retract_check::FaultKind;
use retract_service::access::Kind;
use retract_store::{MemoryDisk, Store};
use retract_sync::Node;
use serde_json::json;

use super::Nemesis;
use crate::calls::{Client, Request};
use crate::copies::{Copies, durable_bytes, take_changes};
use crate::peer::machine_name;
use crate::world::{MS, SECOND, World, trace};

pub(crate) struct Backup {
    file: Vec<u8>,
    /// What it was made from.
    disk: MemoryDisk,
}

impl World {
    pub fn back_up(&self, peer: usize) -> Option<Backup> {
        let (mut file, disk) = (Vec::new(), self.peers[peer].disk.durable_copy());
        Node::back_up(&disk, &mut file).ok()?;
        Some(Backup { file, disk })
    }

    #[cfg(test)]
    pub fn back_up_register(&self, peer: usize) -> Backup {
        let mut file = Vec::new();
        Node::back_up_register(&self.peers[peer].disk.durable_copy(), &mut file).expect("the folder can be read");
        Backup { file, disk: MemoryDisk::default() }
    }

    /// Into a stopped peer's folder. That must then hold each saved change which it and the backup can give together.
    pub fn restore(&mut self, number: usize, backup: &Backup) {
        trace!(self, "p{number} gets a backup restored");
        self.audit.restored.insert(number);
        let peer = &self.peers[number];
        let (mut store, _) = Store::open(peer.disk.clone(), peer.store.clone()).expect("a folder always opens");
        let (mut before, mut lost) = (durable_bytes(&peer.disk), None);
        Node::restore(&backup.file[..], &mut store).expect("the backup is sound");
        for (doc, mut together) in Copies::default().read_all(&backup.disk) {
            let (stored, after) = (before.remove(&doc).unwrap_or_default(), peer.durable(doc));
            take_changes(std::rc::Rc::make_mut(&mut together), &stored.changes);
            let own = stored.rebuild().0;
            let saved = self.audit.saved.get(&doc).into_iter().flatten().map(|saved| &saved.written);
            let mut owed = saved.filter(|written| written.is_in(&together) || written.is_in(&own));
            lost = lost.or(owed.find(|written| !written.is_in(&after)).map(|written| format!("{written:?} of {doc}")));
            self.audit.written.entry((number, doc)).or_default().snapshot = Some(after.save());
        }
        if let Some(lost) = lost {
            self.fail(format!("[restore] a restore on p{number} erased the saved {lost}"));
        }
    }

    /// Asks nobody's leave.
    pub fn destroy_for_good(&mut self, machine: usize) {
        trace!(self, "m{machine} is gone for good");
        self.note_destruction(machine);
        self.audit.gone.insert(machine);
        for peer in self.peers_on(machine) {
            self.stop(peer, true);
            self.peers[peer].disk = MemoryDisk::default();
        }
    }

    /// The operator rewrites every peer's `--join`, which counts from its next start.
    pub fn set_join(&mut self, machines: &[usize]) {
        let first_address = |&machine: &usize| self.peers[self.peers_on(machine)[0]].config.me.address.clone();
        let join: Vec<String> = machines.iter().map(first_address).collect();
        self.peers.iter_mut().for_each(|peer| peer.config.join.clone_from(&join));
    }
}

impl Nemesis {
    /// A backup of this machine or another goes into its folder, which may since have been damaged or replaced.
    pub(super) async fn restore(&self, machine: usize, peers: &[usize]) -> Option<FaultKind> {
        let source = |peer| if self.sim.chance(0.7) { peer } else { self.admin().any_server() };
        let sources = Vec::from_iter(peers.iter().copied().map(source));
        let backups: Option<Vec<_>> = sources.into_iter().map(|peer| self.sim.world().back_up(peer)).collect();
        let mut backups = backups.filter(|_| !self.sim.world().peers[peers[0]].is_laptop())?;
        self.last_a_while().await;
        let harm = self.sim.draw(0..3);
        if (harm == 1 && !self.may_destroy(machine)) || (harm == 2 && !self.may_spoil(machine)) {
            return None;
        }
        self.each(peers, |world, peer| {
            world.stop(peer, true);
            match harm {
                1 => world.peers[peer].disk = MemoryDisk::default(),
                2 => world.corrupt(peer, "doc-"),
                _ => {}
            }
            world.restore(peer, &backups.remove(0));
        });
        self.restart(peers, true).await;
        Some(if harm == 0 { FaultKind::PowerLoss } else { FaultKind::OldDisk })
    }

    pub(super) fn admin(&self) -> Client {
        Client::new(&self.sim, "operator", Kind::Admin)
    }

    /// Asks for the status until it will do, mostly on `peer`. Gives who said so, and when they were asked.
    async fn await_status(&self, peer: usize, will_do: impl Fn(&ClusterStatus) -> bool) -> Option<(usize, u64)> {
        let (admin, mut pause) = (self.admin(), MS);
        while self.sim.now() < self.scenario.faults_until {
            let (asked, sent_us) = (if self.sim.chance(0.7) { peer } else { admin.any_server() }, self.sim.now());
            let status = admin.ask(asked, &Request::get("/v1/cluster"), Some(3 * SECOND)).await.result;
            if status.is_ok_and(|status| will_do(&status)) {
                return Some((asked, sent_us));
            }
            self.sim.sleep(0..pause).await;
            pause = (2 * pause).min(200 * MS);
        }
        None
    }

    fn is_free_server(&self, machine: usize) -> bool {
        let world = self.sim.world();
        !self.taken.borrow().contains(&machine) && world.servers().iter().any(|&it| world.peers[it].machine == machine)
    }

    /// Replaces one disk after another, each the moment that the status says Safe.
    pub(super) async fn replace_disks(&self) -> Option<Vec<usize>> {
        let (mut last, mut replaced, machines) = (self.admin().any_server(), Vec::new(), self.sim.world().machines());
        for machine in 0..machines {
            if self.await_status(last, |status| status.safe).await.is_none() {
                break;
            }
            // A false Safe has failed the run by now. This is for what other faults have destroyed since.
            if self.is_free_server(machine) && self.may_destroy(machine) {
                trace!(self.sim.world(), "the operator replaces the disk of m{machine}");
                let peers = self.sim.world().peers_on(machine);
                self.each(&peers, |world, peer| {
                    world.stop(peer, true);
                    world.peers[peer].disk = MemoryDisk::default();
                });
                self.each(&peers, World::start);
                last = peers[0];
                replaced.push(machine);
            }
        }
        self.sim.world().count("disks replaced on the word of a status", replaced.len() as u64);
        Some(replaced).filter(|replaced| !replaced.is_empty())
    }

    /// Adds a machine and drains an old one, again and again, and destroys each the moment that it has left.
    pub(super) async fn replace_machines(&self) -> Option<Vec<usize>> {
        let mut replaced = Vec::new();
        while let Some(new) = self.join(1).last() {
            let Some(old) = self.replace_machine(new).await else { break };
            replaced.push(old);
        }
        self.sim.world().count("machines destroyed at the end of a drain", replaced.len() as u64);
        Some(replaced).filter(|replaced| !replaced.is_empty())
    }

    async fn replace_machine(&self, new: usize) -> Option<usize> {
        let lists_new = |status: &ClusterStatus| status.peers.iter().any(|it| it.machine == machine_name(new));
        let newcomer = self.sim.world().peers_on(new)[0];
        // So that no other fault takes it away, and leaves too few.
        self.pillars.borrow_mut().push(new);
        let (asked, _) = self.await_status(newcomer, |status| status.safe && lists_new(status)).await?;
        let old = self.pillars.borrow().iter().copied().find(|&it| it != new && self.is_free_server(it))?;
        self.pillars.borrow_mut().retain(|&pillar| pillar != old);
        self.sim.world().set_join(&self.pillars.borrow());
        let drain = Request::post("/v1/cluster/drain", json!({"machine": machine_name(old)}));
        let draining: Draining = self.admin().ask(asked, &drain, Some(3 * SECOND)).await.result.ok()?;
        // The command then says to keep the disk.
        (!draining.given_up).then_some(())?;
        let (by, sent_us) =
            self.await_status(asked, |status| status.has_left(&machine_name(old), &draining.ids)).await?;
        self.sim.world().judge_drain(by, old, sent_us);
        // Another fault may have given it an empty disk, which makes it a new member.
        let is_free = !self.taken.borrow().contains(&old) && !self.is_free_server(old);
        (is_free && self.may_destroy(old)).then(|| {
            self.taken.borrow_mut().insert(old);
            self.sim.world().destroy_for_good(old);
            old
        })
    }
}
