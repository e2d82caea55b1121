//! One simulated peer: the real service, node and store, with the threads of a real peer turned into events.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use retract_service::{Clock, Core, Service, Task};
use retract_store::{Completion, Finished, MemoryDisk, Options, Store};
use retract_sync::{
    Action, Channel, ClusterId, Config, Credential, DocId, Membership, Node, PeerId, Profile, Release, Time, Tuning,
};
use retract_text::Document;

use crate::copies::Copies;
use crate::host::{Effect, Mailbox, PeerClock};
use crate::network::Link;
use crate::tasks::Runnable;
use crate::world::{Event, MS, World, trace};

const MANY_DOCUMENTS: usize = 50;

/// How every peer of a run is set up.
#[derive(Clone, Debug)]
pub(crate) struct Setup {
    pub tuning: Tuning,
    pub store: Options,
    /// Of a commit, and of a job on either thread.
    pub disk_latency: Range<u64>,
}

pub(crate) struct Peer {
    pub config: Config,
    /// As its node last gave it. That of `config` is only for an empty folder.
    id: PeerId,
    pub machine: usize,
    /// It runs on a copy of another's folder, and will be thrown away.
    pub is_twin: bool,
    /// It is a lane that its process no longer wants.
    pub is_surplus: bool,
    pub disk: MemoryDisk,
    pub copies: Copies,
    pub store: Options,
    pub disk_latency: Range<u64>,
    /// How far the wall clock is off, and how many ticks the steady one makes for each thousand.
    pub skew_ms: i64,
    pub clock_rate: u64,
    pub starts: u32,
    /// When its last process began.
    pub started_us: u64,
    /// When each of its processes ended.
    pub stops_us: Vec<u64>,
    /// For a laptop: no server's stop or loss before this time is a ground to wait for it. For a server: no other
    /// machine's is a ground to keep it.
    pub calm_us: u64,
    /// Since when it has run with nothing wrong, or `u64::MAX`.
    pub well_since: u64,
    pub process: Option<Box<Process>>,
}

pub(crate) struct Process {
    pub core: Core,
    pub service: Service,
    pub clock: Arc<PeerClock>,
    pub links: BTreeMap<usize, Link>,
    pub started_us: u64,
    /// When a handshake or any bytes last came from a server on another machine.
    pub heard_us: Option<u64>,
    /// When its store told it of a failure.
    pub disk_failed_us: Option<u64>,
    /// The service's tasks, and what has them polled.
    tasks: FuturesUnordered<Task>,
    waker: Waker,
    mailbox: Mailbox,
    store: Store<MemoryDisk>,
    /// When the next tick is due. Others in the queue are stale.
    tick_at: u64,
    drain_due: bool,
    commit_due: bool,
    /// The bulk worker. Its first job is running.
    jobs: VecDeque<retract_store::Job>,
    /// Set while the process is paused, with all that has arrived since.
    held: Option<Vec<Input>>,
}

impl Drop for Process {
    /// A task in the mailbox holds the service, which holds the mailbox.
    fn drop(&mut self) {
        self.tasks.clear();
        self.mailbox.take();
    }
}

impl Process {
    pub fn spawn(&self, task: Task) {
        self.tasks.push(task);
        self.waker.wake_by_ref();
    }

    pub fn linked_to(&self, id: PeerId) -> Option<usize> {
        self.links.iter().find(|(_, link)| link.id == id).map(|(&far, _)| far)
    }

    /// Whether it has a request, a socket, a sweep or a job in hand. The tasks that write to the sockets and call the rounds
    /// never end, nor does the watch for a dead machine.
    pub fn is_serving(&self) -> bool {
        self.tasks.len() > 2 + self.core.watches()
    }
}

pub(crate) enum Input {
    Tick,
    PollTasks,
    /// Work that the service has given to another thread.
    OffLoop(Box<dyn FnOnce()>),
    /// Carry out the node's actions. It comes a moment after their cause, so that several inputs share it.
    Drain,
    Handshake {
        address: String,
    },
    DialFailed {
        address: String,
    },
    DialLate {
        address: String,
    },
    LinkUp {
        far: usize,
        id: PeerId,
        dialed: Option<String>,
    },
    Frame {
        from: usize,
        connection: u64,
        bytes: Vec<u8>,
    },
    /// Part of a frame.
    Bytes {
        from: usize,
        connection: u64,
        channel: Channel,
    },
    Reset {
        from: usize,
        connection: u64,
    },
    Commit,
    RunDiskJob,
    Committed(Vec<Completion>),
}

impl Peer {
    pub fn id(&self) -> PeerId {
        self.id
    }

    pub fn name(&self) -> &str {
        &self.config.me.name
    }

    pub fn is_laptop(&self) -> bool {
        self.config.me.owner.is_some()
    }

    /// `None` unless it is running.
    pub fn peek<T>(&self, look: impl FnOnce(&Node) -> T) -> Option<T> {
        self.process.as_ref().map(|process| process.core.peek(look))
    }

    pub fn is_responsive(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.held.is_none())
    }

    pub fn is_lasting_server(&self) -> bool {
        !self.is_laptop() && !self.is_twin
    }

    pub fn is_ill(&self) -> bool {
        self.well_since == u64::MAX
    }

    pub fn durable(&self, doc: DocId) -> Rc<Document> {
        self.copies.read(&self.disk, doc)
    }

    /// The node that it would start as, from what is sure to be on a disk.
    pub fn node_from(&self, disk: &MemoryDisk) -> Node {
        let recovered = Store::open(disk.durable_copy(), self.store.clone()).map(|(_, found)| found);
        Node::new(Time::default(), self.config.clone(), recovered.unwrap_or_default())
    }

    pub fn process_mut(&mut self) -> &mut Process {
        self.process.as_mut().expect("only a running peer acts")
    }

    pub fn set_skew(&mut self, skew_ms: i64) {
        self.skew_ms = skew_ms;
        self.process.iter().for_each(|process| process.clock.set_skew(skew_ms));
    }

    pub fn credential(&self) -> Credential {
        let laptop = |owner| Credential::Laptop { owner, id: self.config.me.id.to_string(), groups: Vec::new() };
        self.config.me.owner.clone().map_or(Credential::Server, laptop)
    }
}

pub(crate) fn machine_name(machine: usize) -> String {
    format!("m{machine}")
}

pub(crate) fn address(peer: usize) -> String {
    format!("10.0.{}.{}:7700", peer / 250, peer % 250 + 1)
}

impl World {
    /// Makes a peer with an empty disk. It does not run yet.
    pub fn add_peer(&mut self, setup: &Setup, machine: usize, join: &[usize], profile: impl Fn(&mut Profile)) -> usize {
        let number = self.peers.len();
        let mut me = Profile {
            id: PeerId::derive(&machine_name(machine), &address(number)),
            name: format!("p{number}"),
            machine: machine_name(machine),
            office: String::new(),
            address: address(number),
            url: format!("https://{}", address(number)),
            owner: None,
        };
        profile(&mut me);
        trace!(self, "{} is {} on {}", me.name, me.id, me.machine);
        self.record.push(retract_check::Event::Peer { peer: me.name.clone(), machine: me.machine.clone() });
        self.network.by_address.insert(address(number), number);
        let address_of =
            |&peer: &usize| self.peers.get(peer).map_or_else(|| address(peer), |it| it.config.me.address.clone());
        let join = join.iter().map(address_of).collect();
        let release = self.peers.iter().map(|peer| &peer.config.release).max().cloned().unwrap_or_else(Release::this);
        self.peers.push(Peer {
            id: me.id,
            is_twin: false,
            is_surplus: false,
            config: Config {
                me,
                join,
                key_mark: [0; 8],
                release,
                usable_cores: 1,
                seed: 0,
                tuning: setup.tuning.clone(),
            },
            machine,
            disk: MemoryDisk::default(),
            copies: Copies::default(),
            store: setup.store.clone(),
            disk_latency: setup.disk_latency.clone(),
            skew_ms: 0,
            clock_rate: 1000,
            starts: 0,
            started_us: 0,
            stops_us: Vec::new(),
            calm_us: 0,
            well_since: u64::MAX,
            process: None,
        });
        if number == 0 {
            self.found(number);
        }
        number
    }

    /// `retract found` on a peer that has yet to start.
    pub fn found(&mut self, number: usize) {
        let peer = &self.peers[number];
        let (mut store, recovered) = Store::open(peer.disk.clone(), peer.store.clone()).expect("the disk is sound");
        retract_sync::found(&mut store, &recovered, ClusterId(self.now + 1)).expect("the folder is new");
    }

    pub fn laptop_of(&self, owner: &str) -> Option<usize> {
        self.peers.iter().position(|peer| peer.config.me.owner.as_deref() == Some(owner))
    }

    pub fn set_ill(&mut self, number: usize, is_ill: bool) {
        self.peers[number].well_since = if is_ill { u64::MAX } else { self.now };
    }

    pub fn start(&mut self, number: usize) {
        let peer = &mut self.peers[number];
        let (store, recovered) = match Store::open(peer.disk.clone(), peer.store.clone()) {
            Ok(opened) => opened,
            Err(error) => return self.fail(format!("p{number} cannot start: {error}")),
        };
        if let Membership::Later(level) = Membership::of(&recovered.blobs, peer.config.release.level) {
            return self.fail(format!("p{number} cannot start, since its folder is at level {level}"));
        }
        let (torn, damage) = (recovered.torn_bytes, recovered.damage.clone());
        peer.config.seed = self.rng.u64(..);
        (peer.starts, peer.started_us) = (peer.starts + 1, self.now);
        let clock = Arc::new(PeerClock::new(&self.time, peer.clock_rate, peer.skew_ms, self.rng.u64(..)));
        let (mut node, mailbox) = (Node::new(clock.now(), peer.config.clone(), recovered), clock.mailbox());
        if !peer.is_laptop() {
            node.set_notary(crate::tokens::notary());
        }
        if peer.is_surplus {
            node.set_cores(node.profile().lane());
        }
        let core = Core::new(node, peer.config.me.clone(), crate::tokens::gate(), clock.clone(), mailbox.clone());
        let (deliver, call_rounds) = (Box::pin(core.rooms().deliver()), Box::pin(core.clone().call_rounds()));
        peer.process = Some(Box::new(Process {
            service: Service::new(core.clone()),
            core,
            clock,
            links: BTreeMap::new(),
            started_us: self.now,
            heard_us: None,
            disk_failed_us: None,
            tasks: FuturesUnordered::new(),
            waker: self.runnable.waker(Runnable::Peer(number)),
            mailbox,
            store,
            tick_at: u64::MAX,
            drain_due: false,
            commit_due: false,
            jobs: VecDeque::new(),
            held: None,
        }));
        peer.process_mut().spawn(deliver);
        peer.process_mut().spawn(call_rounds);
        trace!(self, "p{number} starts; {torn} bytes torn, damage {damage:?}");
        self.count("starts that cut a torn tail", u64::from(torn > 0));
        self.count("starts that found damage", u64::from(!damage.is_empty()));
        self.set_ill(number, false);
        self.audit_start(number, &damage);
        self.with_node(number, |_, _| {});
        self.note_start(number);
    }

    /// Ends the process in the middle of whatever it was writing. A killed one's sockets are closed for it.
    pub fn stop(&mut self, number: usize, power_loss: bool) {
        let Some(mut process) = self.peers[number].process.take() else { return };
        trace!(self, "p{number} {}", if power_loss { "loses power" } else { "is killed" });
        process.core.peek(|node| self.count_work(node));
        self.set_ill(number, true);
        let disk = self.peers[number].disk.clone();
        disk.fail_after(Some(self.rng.u64(..3)));
        process.store.commit();
        disk.fail_after(Some(self.rng.u64(..8)));
        process.jobs.pop_front().map(|job| job.run(&disk));
        disk.fail_after(None);
        if power_loss {
            self.peers[number].disk = disk.after_power_loss(&mut self.rng);
        } else {
            process.links.iter().for_each(|(&far, link)| self.reset(number, far, link.connection));
        }
        self.peers[number].starts += 1;
        self.peers[number].stops_us.push(self.now);
    }

    pub fn count_work(&mut self, node: &Node) {
        let counters = node.counters();
        self.count("snapshots", counters.snapshots);
        self.count("evictions", counters.evictions);
        self.count("documents moved as snapshots", counters.transfers);
        self.count("edits planned on a kept copy", counters.spares_reused);
        self.count("handoffs", counters.handoffs);
        self.count("frames", counters.frames_sent);
        if counters.bad_frames > 0 {
            self.fail(format!("{} took a frame from another peer for a bad one", node.id()));
        }
    }

    pub fn set_paused(&mut self, number: usize, paused: bool) {
        let Some(process) = &mut self.peers[number].process else { return };
        let held = std::mem::replace(&mut process.held, paused.then(Vec::new));
        self.set_ill(number, paused);
        if !paused {
            self.ring_doorbell(number);
        }
        held.into_iter().flatten().for_each(|input| self.deliver(number, input));
    }

    /// Calls into a running node, and sees to it that its actions are carried out.
    pub fn with_node<T>(&mut self, number: usize, call: impl FnOnce(&mut Node, Time) -> T) -> T {
        let result = self.peers[number].process_mut().core.with(call);
        let id = self.peers[number].process_mut().core.peek(Node::id);
        self.peers[number].id = id;
        self.network.by_id.entry(id).or_insert(number);
        self.empty_mailbox(number);
        result
    }

    pub fn deliver(&mut self, number: usize, input: Input) {
        let Some(process) = &mut self.peers[number].process else { return };
        if let Some(held) = &mut process.held {
            return held.push(input);
        }
        let is_linked = |from, connection| process.links.get(&from).is_some_and(|link| link.connection == connection);
        match input {
            Input::Tick if process.tick_at <= self.now => {
                let late_ms = (self.now - std::mem::replace(&mut process.tick_at, u64::MAX)) / MS;
                process.core.drive(|node, now| node.note_timer(now, late_ms));
                self.with_node(number, Node::handle_tick);
            }
            Input::PollTasks => {
                let mut context = Context::from_waker(&process.waker);
                while let Poll::Ready(Some(())) = process.tasks.poll_next_unpin(&mut context) {}
                self.empty_mailbox(number);
            }
            Input::OffLoop(work) => work(),
            Input::Drain => self.drain(number),
            Input::Handshake { address } => self.finish_handshake(number, address),
            Input::DialFailed { address } => self.with_node(number, |node, now| node.handle_dial_failed(now, &address)),
            Input::DialLate { address } => self.with_node(number, |node, now| node.handle_dial_late(now, &address)),
            Input::LinkUp { far, id, dialed } => {
                trace!(self, "p{number} has a link to p{far}");
                let credential = self.peers[far].credential();
                self.hear(number, far);
                let round_trip_ms = 2 * self.latency(number, far).end / MS;
                self.with_node(number, |node, now| {
                    node.handle_link_up(now, id, credential, dialed.as_deref());
                    node.note_handshake(id, round_trip_ms);
                });
            }
            Input::Frame { from, connection, bytes } if is_linked(from, connection) => {
                let id = process.links[&from].id;
                self.hear(number, from);
                self.with_node(number, |node, now| node.handle_message(now, id, &bytes));
            }
            Input::Bytes { from, connection, channel } if is_linked(from, connection) => {
                let id = process.links[&from].id;
                self.hear(number, from);
                self.with_node(number, |node, now| node.handle_bytes(now, id, channel));
            }
            Input::Frame { from, connection, .. } => self.reset(number, from, connection),
            Input::Reset { from, connection } if is_linked(from, connection) => {
                let id = process.links.remove(&from).expect("it is linked").id;
                trace!(self, "p{number} hears that its link to p{from} is gone");
                self.with_node(number, |node, now| node.handle_link_down(now, id));
            }
            Input::Tick | Input::Bytes { .. } | Input::Reset { .. } => {}
            Input::Commit => self.commit(number),
            Input::RunDiskJob => self.run_disk_job(number),
            Input::Committed(answers) => {
                self.with_node(number, |node, now| answers.into_iter().for_each(|it| node.handle_disk(now, it)));
            }
        }
    }

    fn hear(&mut self, number: usize, from: usize) {
        let is_company = !self.peers[from].is_laptop() && self.peers[from].machine != self.peers[number].machine;
        let process = self.peers[number].process_mut();
        process.heard_us = is_company.then_some(self.now).or(process.heard_us);
    }

    fn drain(&mut self, number: usize) {
        let process = self.peers[number].process_mut();
        process.drain_due = false;
        process.core.flush();
        // The check looks at every document.
        if process.core.peek(|node| node.summaries().nth(MANY_DOCUMENTS).is_none()) || self.chance(0.01) {
            self.peers[number].peek(Node::assert_invariants);
        }
        self.empty_mailbox(number);
        let process = self.peers[number].process_mut();
        let deadline = process.core.peek(Node::next_deadline).saturating_mul(MS);
        let at = process.clock.when(deadline).max(self.now + MS);
        if at < process.tick_at {
            process.tick_at = at;
            self.post(at, number, Input::Tick);
        }
    }

    fn empty_mailbox(&mut self, number: usize) {
        for effect in self.peers[number].process_mut().mailbox.take() {
            let process = self.peers[number].process_mut();
            match effect {
                Effect::Touch if process.drain_due => {}
                Effect::Touch => {
                    process.drain_due = true;
                    let at = self.after(0..100);
                    self.post(at, number, Input::Drain);
                }
                Effect::Act(action) => self.act(number, action),
                Effect::Spawn(task) => process.spawn(task),
                Effect::Wake { at, waker } => self.schedule(at, Event::Wake(waker)),
                Effect::OffLoop(work) => {
                    let at = self.after_disk(number);
                    self.post(at, number, Input::OffLoop(work));
                }
                Effect::Yield(end) => {
                    let slice_us = process.clock.slice_cost();
                    let at = self.after(slice_us..4 * slice_us + MS);
                    self.post(at, number, Input::OffLoop(Box::new(|| drop(end))));
                }
                Effect::Forward(errand) => self.launch(move |sim| errand.run(sim, number)),
            }
        }
    }

    fn act(&mut self, number: usize, action: Action) {
        match action {
            Action::Dial { address } => self.dial(number, address),
            Action::Send { peer, channel, bytes } => self.send(number, peer, channel, bytes),
            Action::Close { peer } => {
                let Some(far) = self.peers[number].process_mut().linked_to(peer) else { return };
                if let Some(link) = self.peers[number].process_mut().links.remove(&far) {
                    trace!(self, "p{number} closes its link to p{far}");
                    self.count("links closed", 1);
                    self.reset(number, far, link.connection);
                }
            }
            Action::Disk(request) => {
                self.audit_request(number, &request);
                self.peers[number].process_mut().store.submit(request);
                self.wake_commit_worker(number);
            }
            _ => {}
        }
    }

    fn after_disk(&mut self, number: usize) -> u64 {
        self.after(self.peers[number].disk_latency.clone())
    }

    fn wake_commit_worker(&mut self, number: usize) {
        if !std::mem::replace(&mut self.peers[number].process_mut().commit_due, true) {
            let at = self.after_disk(number);
            self.post(at, number, Input::Commit);
        }
    }

    fn commit(&mut self, number: usize) {
        let job_done_at = self.after_disk(number);
        let process = self.peers[number].process_mut();
        process.commit_due = false;
        let answers = process.store.commit();
        let was_idle = process.jobs.is_empty();
        process.jobs.extend(std::iter::from_fn(|| process.store.poll_job()));
        if was_idle && !process.jobs.is_empty() {
            self.post(job_done_at, number, Input::RunDiskJob);
        }
        let failed = answers.iter().any(|answer| matches!(answer, Completion::Failed { .. }));
        if failed {
            self.peers[number].process_mut().disk_failed_us.get_or_insert(self.now);
        }
        self.count("stores that stopped confirming", failed.into());
        self.post(self.now, number, Input::Committed(answers));
    }

    fn run_disk_job(&mut self, number: usize) {
        let (next_done_at, disk) = (self.after_disk(number), self.peers[number].disk.clone());
        let process = self.peers[number].process_mut();
        let finished: Finished = process.jobs.pop_front().expect("a job was running").run(&disk);
        process.store.finish(finished);
        if !process.jobs.is_empty() {
            self.post(next_done_at, number, Input::RunDiskJob);
        }
        self.wake_commit_worker(number);
    }
}
