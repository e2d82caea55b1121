//! What no client can see: whether the disks really hold what the peers say.
//!
//! It reads only the bytes that are sure to survive a power loss, and rebuilds the documents from them. A document
//! holds a change only with all its ancestors.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use retract_store::{MemoryDisk, Request, Stored};
use retract_sync::{DocId, Member};
use retract_text::{Change, Document, RunId, Version};

use crate::copies::Copies;
use crate::peer::Peer;
use crate::world::{World, trace};

/// A write, as far as its receipt names it.
#[derive(Clone, Debug)]
pub(crate) enum Written {
    Version(Version),
    /// The start of a run, or a revert.
    Run(RunId),
    Close(RunId),
}

impl Written {
    pub fn is_in(&self, document: &Document) -> bool {
        match self {
            Written::Version(version) => document.holds(version),
            Written::Run(run) => document.signature(*run).is_some(),
            Written::Close(run) => document.run(*run).is_some_and(|run| run.closed_ms.is_some()),
        }
    }
}

/// A write that a client was told is saved, with when and by which peer.
pub(crate) struct Saved {
    pub written: Written,
    pub at_us: u64,
    pub origin: usize,
    /// A laptop has saved it, and the only server that had it has lost its disk or was given up.
    pub is_stranded: bool,
}

#[derive(Default)]
pub(crate) struct Audit {
    /// In the order of their confirmation.
    pub saved: BTreeMap<DocId, Vec<Saved>>,
    /// Disks as they were just before a fault destroyed data on them. What they held was truly confirmed.
    destroyed: Vec<Destroyed>,
    /// The copies that each peer has handed on, as its disk had them then, and when.
    dropped: Vec<(usize, DocId, u64, Rc<Document>)>,
    /// The peers whose files a fault has damaged.
    pub tampered: BTreeSet<usize>,
    /// The peers that a backup was restored into.
    pub restored: BTreeSet<usize>,
    /// The machines with a peer that has been given up, if only for a while.
    pub given_up: BTreeSet<usize>,
    /// The documents that their disks held just before, and what a process went on to write after damage to a log.
    before_damage: Vec<(DocId, Version)>,
    /// Those processes, each as its peer and its start.
    writing_to_damage: BTreeSet<(usize, u64)>,
    /// What each peer has given its store, and would have on a sound medium.
    pub written: BTreeMap<(usize, DocId), Stored>,
    /// Replicas at the heal that nobody has taken for one at some time since.
    former: BTreeSet<(DocId, usize)>,
    /// The machine that is gone for good.
    pub dead: Option<usize>,
    /// An order to give it up has been taken.
    pub is_dead_given_up: bool,
    /// That machine, and those that an operator has taken away.
    pub gone: BTreeSet<usize>,
}

struct Destroyed {
    peer: usize,
    at_us: u64,
    disk: MemoryDisk,
    documents: OnceCell<BTreeMap<DocId, Rc<Document>>>,
}

/// Many disks' copies, each with its machine.
pub(crate) struct Holders(Vec<(usize, DocId, Rc<Document>)>);

impl Holders {
    pub fn machines(&self, doc: DocId, holds: impl Fn(&Document) -> bool) -> BTreeSet<usize> {
        self.0.iter().filter(|(_, of, copy)| *of == doc && holds(copy)).map(|(machine, ..)| *machine).collect()
    }
}

impl World {
    /// Each disk with its peer: the present ones, and then those that were destroyed at `since` or later.
    pub fn disks(&self, since: u64) -> impl Iterator<Item = (usize, &MemoryDisk)> {
        let present = self.peers.iter().map(|peer| &peer.disk).enumerate();
        present.chain(self.destroyed(since).map(|it| (it.peer, &it.disk)))
    }

    fn destroyed(&self, since: u64) -> impl Iterator<Item = &Destroyed> {
        self.audit.destroyed.iter().filter(move |it| it.at_us >= since)
    }

    /// What the peers that `counts` accepts hold, or held on a disk that was destroyed at `since` or later.
    pub fn holders(&self, since: u64, counts: impl Fn(usize) -> bool) -> Holders {
        let counted = self.peers.iter().enumerate().filter(|&(number, _)| counts(number));
        let present = counted.map(|(number, peer)| (number, peer.copies.read_all(&peer.disk)));
        let destroyed = self.destroyed(since).filter(|it| counts(it.peer));
        let destroyed =
            destroyed.map(|it| (it.peer, it.documents.get_or_init(|| Copies::default().read_all(&it.disk)).clone()));
        let copies = present.chain(destroyed).flat_map(|(peer, all)| all.into_iter().map(move |it| (peer, it)));
        let spoilt = self.audit.written.keys().filter(|(peer, _)| counts(*peer));
        let spoilt = spoilt.filter_map(|&(peer, doc)| Some((peer, (doc, self.spoilt_copy(peer, doc)?.into()))));
        Holders(copies.chain(spoilt).map(|(peer, (doc, copy))| (self.peers[peer].machine, doc, copy)).collect())
    }

    /// No peer can know that its medium loses what it has synced. That is the one loss that the run allows.
    fn spoilt_copy(&self, peer: usize, doc: DocId) -> Option<Document> {
        Some(self.audit.written.get(&(peer, doc)).filter(|_| self.audit.tampered.contains(&peer))?.rebuild().0)
    }

    /// Whether `enough` machines hold or held the write, on the peers that `counts` accepts.
    fn is_held(&self, doc: DocId, written: &Written, enough: usize, counts: impl Fn(usize) -> bool) -> bool {
        let mut machines = BTreeSet::new();
        // Reading a disk is slow, so the likely ones come first.
        let is_likely = |peer: usize| self.peers[peer].peek(|node| node.summary(doc).is_some()) == Some(true);
        let likely = self.disks(0).filter(|&(peer, _)| is_likely(peer));
        likely.chain(self.disks(0)).filter(|&(peer, _)| counts(peer)).any(|(peer, disk)| {
            let machine = self.peers[peer].machine;
            let holds = || {
                written.is_in(&self.peers[peer].copies.read(disk, doc))
                    || self.spoilt_copy(peer, doc).is_some_and(|copy| written.is_in(&copy))
            };
            if !machines.contains(&machine) && holds() {
                machines.insert(machine);
            }
            machines.len() >= enough
        })
    }

    /// A peer is about to pass a request to its store.
    pub fn audit_request(&mut self, peer: usize, request: &Request) {
        match request {
            Request::Append(appends) => {
                for (doc, changes) in appends.changes() {
                    self.audit_carriers(peer, DocId(doc), &changes);
                    self.judge_append(peer, DocId(doc), &changes);
                    self.note_appends_to_damage(peer, DocId(doc), &changes);
                    self.audit.written.entry((peer, DocId(doc))).or_default().changes.extend(changes);
                }
            }
            Request::Snapshot { doc, bytes, .. } => {
                self.audit.written.entry((peer, DocId(*doc))).or_default().snapshot = Some(bytes.clone());
            }
            Request::PutMemo { bytes, .. } => self.note_vote(peer, bytes),
            Request::Drop { doc } => {
                self.audit_drop(peer, DocId(*doc));
                self.audit.written.remove(&(peer, DocId(*doc)));
            }
            _ => {}
        }
    }

    /// A peer has just told a client that it has the change on disk, and perhaps that it is saved.
    pub fn audit_answer(&mut self, origin: usize, doc: DocId, change: Written, saved: bool) {
        self.audit_answer_since(self.now, origin, doc, change, saved);
    }

    /// The same for a reply that was made at some time since `sent_us`. The peer can have handed its copy on meanwhile.
    pub fn audit_answer_since(&mut self, sent_us: u64, origin: usize, doc: DocId, change: Written, saved: bool) {
        self.judge_answer([sent_us; 2], origin, doc, change, saved);
    }

    /// A live socket has just said that an edit is saved, which was sent at `sent_us`.
    pub fn audit_live_save(&mut self, sent_us: u64, origin: usize, doc: DocId, change: Written) {
        self.judge_answer([sent_us, self.now], origin, doc, change, true);
    }

    fn judge_answer(&mut self, [sent_us, made_us]: [u64; 2], origin: usize, doc: DocId, change: Written, saved: bool) {
        if saved {
            // That server's confirmation can have been on its way when it lost its disk.
            let is_stranded = self.peers[origin].is_laptop() && self.was_destroyed_since(sent_us, doc, &change) && {
                let servers = self.holders_of_sound_copies(self.peers[origin].machine);
                servers.machines(doc, |copy| change.is_in(copy)).is_empty()
            };
            let saved = Saved { written: change.clone(), at_us: self.now, origin, is_stranded };
            self.audit.saved.entry(doc).or_default().push(saved);
        }
        // Reading disks is half the cost of a run, so only a quarter of the answers are held against them.
        if self.chance(0.75) {
            return;
        }
        let machine = self.peers[origin].machine;
        let mut dropped = self.audit.dropped.iter().filter(|it| (it.0, it.1) == (origin, doc));
        let was_held = dropped.any(|(.., at_us, copy)| *at_us >= made_us && change.is_in(copy));
        if !was_held && !self.is_held(doc, &change, 1, |peer| peer == origin) {
            self.fail(format!("p{origin} confirmed {change:?} of {doc}, which its own disk lacks"));
        } else if saved && !self.is_held(doc, &change, 1, |peer| self.peers[peer].machine != machine) {
            self.fail(format!("p{origin} said that {change:?} of {doc} is saved, but no other machine has it on disk"));
        }
        self.count("answers held against the disks", 1);
    }

    /// A client has worked out the text of a version, from `what`.
    pub fn audit_text(&mut self, peer: usize, doc: DocId, version: &Version, expected: &str, what: &str) {
        if let Some(Ok(text)) = self.look(peer, doc, |document| document.text_at(version))
            && text != expected
        {
            self.fail(format!("p{peer} has {text:?} at {version} of {doc}, but {what} led to {expected:?}"));
        }
    }

    /// A peer is about to drop its copy.
    fn audit_drop(&mut self, dropper: usize, doc: DocId) {
        trace!(self, "p{dropper} drops {doc}");
        let copy = self.peers[dropper].durable(doc);
        self.audit.dropped.push((dropper, doc, self.now, copy.clone()));
        // Stray changes without the document's first were never confirmed to anyone.
        let Some(version) = copy.is_created().then(|| Written::Version(copy.version())) else { return };
        // Passing a copy to another peer of the same machine changes nothing.
        let is_beside = |peer: usize| peer != dropper && self.peers[peer].machine == self.peers[dropper].machine;
        if !self.is_held(doc, &version, 2, |peer| peer != dropper) && !self.is_held(doc, &version, 1, is_beside) {
            self.fail(format!("p{dropper} dropped {doc} before two other machines had all of it"));
        }
        self.count("drops held against the disks", 1);
    }

    /// A fault is about to damage one of the peer's files.
    pub fn note_tampering(&mut self, peer: usize) {
        self.audit.tampered.insert(peer);
        // What is not synced yet counts too, since a start after a kill finds it.
        let _ = retract_store::for_each_document(&self.peers[peer].disk, |doc, stored| {
            self.audit.before_damage.push((DocId(doc), stored.rebuild().0.version()));
            Ok(())
        });
    }

    /// That file is a log, so what the running process goes on to append can be lost with it.
    pub fn note_damaged_log(&mut self, peer: usize) {
        self.audit.writing_to_damage.extend(self.peers[peer].process.as_ref().map(|it| (peer, it.started_us)));
    }

    fn note_appends_to_damage(&mut self, peer: usize, doc: DocId, changes: &[Vec<u8>]) {
        let process = self.peers[peer].process.as_ref();
        if process.is_some_and(|it| self.audit.writing_to_damage.contains(&(peer, it.started_us))) {
            let heads = changes.iter().filter_map(|bytes| Some(Change::decode(bytes).ok()?.id().head()));
            self.audit.before_damage.push((doc, heads.collect()));
        }
    }

    /// Whether a damaged disk held a change of the document that neither this peer nor any replica has now.
    pub fn is_real_loss(&self, peer: usize, doc: DocId) -> bool {
        let holders = self.replicas(doc).into_iter().chain([peer]);
        let copies: Vec<Rc<Document>> = holders.map(|holder| self.peers[holder].durable(doc)).collect();
        let mut heads = self.audit.before_damage.iter().filter(|(of, _)| *of == doc).flat_map(|(_, it)| it.heads());
        heads.any(|head| copies.iter().all(|copy| !copy.holds(&Version::from_iter([*head]))))
    }

    pub fn has_dropped_since(&self, peer: usize, doc: DocId, moment: u64) -> bool {
        self.audit.dropped.iter().any(|&(dropper, of, at_us, _)| (dropper, of) == (peer, doc) && at_us >= moment)
    }

    pub fn has_lost_data(&self, peer: usize) -> bool {
        self.audit.destroyed.iter().any(|it| it.peer == peer)
    }

    pub fn was_data_lost_since(&self, moment: u64) -> bool {
        self.destroyed(moment).any(|it| !self.peers[it.peer].is_laptop())
    }

    /// Whether a server's disk had the write when it was destroyed, at `moment` or later.
    fn was_destroyed_since(&self, moment: u64, doc: DocId, written: &Written) -> bool {
        let mut servers = self.destroyed(moment).filter(|it| !self.peers[it.peer].is_laptop());
        servers.any(|it| written.is_in(&self.peers[it.peer].copies.read(&it.disk, doc)))
    }

    /// A crash alone must never look like damage.
    pub fn audit_start(&mut self, peer: usize, damage: &[String]) {
        if !damage.is_empty() && !self.audit.tampered.contains(&peer) {
            self.fail(format!("p{peer} found damage that no fault made: {damage:?}"));
        }
    }

    /// Asks to destroy data on a machine. Only a single loss is promised to be survived, so the answer is no while
    /// some saved change is on that machine alone. Otherwise anything goes, also right after another loss.
    pub fn may_destroy(&mut self, machine: usize) -> bool {
        let others = self.holders_of_sound_copies(machine);
        let is_safe = |(&doc, saved): (&DocId, &Vec<Saved>)| {
            saved.iter().all(|saved| !others.machines(doc, |copy| saved.written.is_in(copy)).is_empty())
        };
        let allowed = self.audit.saved.iter().all(is_safe)
            && self.roster_is_safe(machine)
            && self.revocations_outlive(machine)
            && self.records_outlive(machine)
            && self.cluster_outlives(machine);
        if allowed {
            self.note_destruction(machine);
            self.note_loss_beside_twins(machine);
        }
        allowed
    }

    /// Until another machine has stored its ID, a cluster ends with its founder's disk, and has to be founded again.
    fn cluster_outlives(&self, machine: usize) -> bool {
        let mut others = self.peers.iter().filter(|peer| peer.machine != machine && peer.is_lasting_server());
        others.any(|peer| peer.node_from(&peer.disk).cluster().is_some())
    }

    /// What is really on the disks of the other machines' servers.
    fn holders_of_sound_copies(&self, machine: usize) -> Holders {
        let others = self.peers.iter().filter(|peer| peer.machine != machine && peer.is_lasting_server());
        let copies = |peer: &Peer| {
            let machine = peer.machine;
            peer.copies.read_all(&peer.disk).into_iter().map(move |(doc, copy)| (machine, doc, copy))
        };
        Holders(others.flat_map(copies).collect())
    }

    /// An order can be taken although its reply is lost, so this reads the rosters.
    pub fn note_orders(&mut self) {
        let is_given_up = |peer: &&Peer| {
            self.peers
                .iter()
                .any(|it| it.peek(|node| node.member(peer.id()).is_some_and(Member::is_given_up)) == Some(true))
        };
        for machine in Vec::from_iter(self.peers.iter().filter(is_given_up).map(|peer| peer.machine)) {
            if self.audit.given_up.insert(machine) {
                self.note_stranded_by(machine);
            }
        }
    }

    /// Whether a change of the document that only this peer held can have been saved, as far as it can tell. A restart looks
    /// like an old disk. A laptop reports any loss, since it tells only its owner.
    pub fn may_have_been_saved(&self, peer: usize, doc: DocId) -> bool {
        let own = &self.peers[peer];
        let has_pin = |laptop: &Peer| own.peek(|it| it.summary(doc).is_some_and(|it| it.pins.contains(&laptop.id())));
        let may_have_forgotten = |(number, other): (usize, &Peer)| {
            let has_stopped = !other.stops_us.is_empty();
            let counts = !other.is_laptop()
                || other.stops_us.len() > 1
                || other.process.is_some()
                || has_pin(other) == Some(true);
            (has_stopped && counts) || self.has_lost_data(number) || self.audit.given_up.contains(&other.machine)
        };
        own.is_laptop()
            || self.audit.restored.contains(&peer)
            || self.peers.iter().enumerate().filter(|(_, it)| it.machine != own.machine).any(may_have_forgotten)
    }

    fn note_stranded_by(&mut self, machine: usize) {
        let others = self.holders_of_sound_copies(machine);
        for (&doc, saved) in &mut self.audit.saved {
            for saved in saved.iter_mut().filter(|saved| self.peers[saved.origin].is_laptop()) {
                let holders = others.machines(doc, |copy| saved.written.is_in(copy));
                saved.is_stranded |= holders.iter().all(|&holder| holder == self.peers[saved.origin].machine);
            }
        }
    }

    pub fn note_destruction(&mut self, machine: usize) {
        self.note_stranded_by(machine);
        for peer in (0..self.peers.len()).filter(|&peer| self.peers[peer].machine == machine) {
            let disk = self.peers[peer].disk.durable_copy();
            self.audit.destroyed.push(Destroyed { peer, at_us: self.now, disk, documents: OnceCell::new() });
        }
    }

    /// Peers that have all forgotten their cluster cannot tell that from founding one. So a machine that lost data
    /// must have stored the next victim's roster before that one may lose it.
    fn roster_is_safe(&self, machine: usize) -> bool {
        let stored_roster = |peer: &Peer| {
            let node = peer.node_from(&peer.disk);
            self.peers.iter().map(Peer::id).filter(|&id| node.member(id).is_some()).collect::<BTreeSet<_>>()
        };
        let at_stake: BTreeSet<_> =
            self.peers.iter().filter(|it| it.machine == machine).flat_map(stored_roster).collect();
        let victims: BTreeSet<usize> = self.audit.destroyed.iter().map(|it| it.peer).collect();
        let mut earlier = victims.into_iter().map(|peer| &self.peers[peer]).filter(|peer| peer.machine != machine);
        earlier.all(|peer| {
            peer.is_twin || self.audit.gone.contains(&peer.machine) || stored_roster(peer).is_superset(&at_stake)
        })
    }

    /// The running peers that any holder of the document takes for its homes, and the laptops that take
    /// themselves for pinned. One that has lost its disk no longer knows what it pinned.
    pub fn replicas(&self, doc: DocId) -> BTreeSet<usize> {
        let named = |peer: usize, pinned: bool| {
            let replicas = self.peers[peer].peek(|node| {
                let mut replicas = node.summary(doc).map_or_else(Vec::new, |_| node.placement(doc));
                replicas.retain(|it| !node.member(it.peer).is_some_and(|member| self.is_left_by_a_twin(member)));
                replicas
            });
            let replicas = replicas.into_iter().flatten();
            replicas.filter(move |it| it.pinned == pinned).map(|it| self.owner_of(it.peer))
        };
        let homes = (0..self.peers.len()).flat_map(|peer| named(peer, false));
        let homes: BTreeSet<usize> = homes.filter(|&peer| self.peers[peer].process.is_some()).collect();
        let is_pinned = |&peer: &usize| named(peer, true).any(|pin| pin == peer);
        (0..self.peers.len()).filter(is_pinned).chain(homes.iter().copied()).collect()
    }

    /// How many of the peers that are gone for good some other peer has given up on.
    pub fn declared_dead(&self) -> usize {
        let is_down =
            |id| self.peers.iter().filter_map(|peer| peer.peek(|node| Some(node.member(id)?.down))?).any(|down| down);
        self.peers.iter().filter(|peer| peer.process.is_none() && is_down(peer.id())).count()
    }

    /// Each replica of each saved document, with what it has on disk.
    pub fn holdings(&self) -> Vec<(DocId, usize, Version)> {
        let replicas = self.audit.saved.keys().flat_map(|&doc| self.replicas(doc).into_iter().map(move |it| (doc, it)));
        replicas.map(|(doc, peer)| (doc, peer, self.peers[peer].durable(doc).version())).collect()
    }

    pub fn note_former_replicas(&mut self, earlier: &[(DocId, usize, Version)]) {
        for (doc, peer, _) in earlier {
            if !self.replicas(*doc).contains(peer) {
                self.audit.former.insert((*doc, *peer));
            }
        }
    }

    /// One of the `earlier` replicas that still is one, and lacks something that another had then. Two that ceased to
    /// be one count as new: a server that is `repairing` for a dead machine, and a laptop, which passes through its own
    /// old pin when it fetches a document anew.
    pub fn find_straggler(&self, earlier: &[(DocId, usize, Version)], repairing: bool) -> Option<String> {
        let is_new =
            |doc, peer| self.audit.former.contains(&(doc, peer)) && (repairing || self.peers[peer].is_laptop());
        let stayed = |doc, peer| self.replicas(doc).contains(&peer) && !is_new(doc, peer);
        earlier.iter().filter(|(doc, peer, _)| stayed(*doc, *peer)).find_map(|(doc, peer, _)| {
            let copy = self.peers[*peer].durable(*doc);
            let (_, other, _) = earlier.iter().find(|(of, _, version)| of == doc && !copy.holds(version))?;
            Some(format!("p{peer} lacks changes of {doc} that p{other} had"))
        })
    }

    pub fn final_copy(&self, doc: DocId) -> Rc<Document> {
        self.peers[*self.replicas(doc).first().expect("the document has been repaired")].durable(doc)
    }

    /// Has the record name `before` for the document's present version, if all that came since is about its holders.
    pub fn overlook_new_holders(&mut self, doc: DocId, before: &Version) {
        let document = self.final_copy(doc);
        let since = document.next_changes(&mut document.backlog(before.heads()), usize::MAX);
        let is_of_holders = |change: &retract_text::Change| {
            let attributes = change.label().expect("a stored change is valid").attributes;
            !attributes.is_empty()
                && attributes.iter().all(|(name, _)| name.starts_with(retract_sync::attribute::HOLDER))
        };
        if document.holds(before) && since.iter().all(is_of_holders) {
            let present = document.version().to_string();
            for event in &mut self.record {
                if let retract_check::Event::Read(read) = event
                    && read.version == present
                {
                    read.version = before.to_string();
                }
            }
        }
    }

    /// Looks at disks, because a read would make a lagging replica catch up.
    pub fn find_divergence(&self) -> Option<String> {
        self.audit.saved.iter().find_map(|(&doc, saved)| {
            let copy = |peer: usize| (peer, self.peers[peer].durable(doc));
            let copies: Vec<(usize, Rc<Document>)> = self.replicas(doc).into_iter().map(copy).collect();
            let Some((first, document)) = copies.first() else { return Some(format!("{doc} has no replica")) };
            let differs = |other: &Document| other.version() != document.version() || other.text() != document.text();
            if let Some((other, copy)) = copies.iter().find(|(_, other)| differs(other)) {
                let (a, b) = (document.operations(), copy.operations());
                return Some(format!("{doc} differs on p{first} ({a} operations) and p{other} ({b})"));
            }
            let lost = saved.iter().map(|saved| &saved.written).find(|change| !change.is_in(document))?;
            Some(format!("the replicas of {doc} lack the saved change {lost:?}"))
        })
    }
}
