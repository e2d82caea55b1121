//! A few peers on a network and disks that do exactly what the story says. Time moves a millisecond at a step.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::{MemoryDisk, Options, Store};
use retract_sync::*;
use retract_text::{AuthorKind, ChangeId, Key, RunId, Splice, Unit};

use crate::line::{Arrival, Line, Speed};

pub type Name = &'static str;

pub const OFFICE_ROUND_TRIP_MS: u64 = 80;

pub struct Peer {
    pub config: Config,
    pub disk: MemoryDisk,
    /// It gets no turns. Isolate it too.
    pub is_paused: bool,
    /// Writes pile up, and nothing is synced.
    pub disk_stalled: bool,
    /// The log is synced, but no other file is read or written.
    pub files_stalled: bool,
    /// Those files get their turn only this often.
    pub files_every_ms: u64,
    /// Jobs that are not urgent get no time, and never end.
    pub workers_starved: bool,
    /// How long each job takes, and those that are running, with when they end.
    pub job_ms: u64,
    pub jobs: Vec<(u64, Job)>,
    /// No frame to it or from it makes sense.
    pub is_garbled: bool,
    /// Every frame for it takes this much longer.
    pub receives_late_ms: u64,
    running: Option<(Node, Store<MemoryDisk>)>,
    done: BTreeMap<Ticket, Result<Outcome, Error>>,
    pub changed: Vec<Changed>,
    /// The documents whose watchers were sent away.
    pub dismissed: Vec<DocId>,
}

#[derive(Default)]
pub struct Cluster {
    pub tuning: Tuning,
    peers: BTreeMap<Name, Peer>,
    now_ms: u64,
    /// How far every wall clock has been set back.
    pub clocks_back_ms: u64,
    /// On all links together.
    pub sent_bytes: usize,
    pub frames_between_machines: u64,
    /// Both hold each pair in both orders. A link has the ID under which the first knows the second.
    links: BTreeMap<(Name, Name), PeerId>,
    cuts: BTreeSet<(Name, Name)>,
    /// From the one to the other, where the link is slow.
    lines: BTreeMap<(Name, Name), Line>,
    /// By when they arrive.
    frames: BTreeMap<u64, Vec<(Name, Name, Vec<u8>)>>,
}

pub fn writer(author: &str) -> Writer {
    Writer { author: author.to_owned(), kind: AuthorKind::Person, token: None }
}

fn credential(profile: &Profile) -> Credential {
    profile.owner.clone().map_or(Credential::Server, |owner| Credential::Laptop {
        owner,
        id: profile.name.clone(),
        groups: Vec::new(),
    })
}

/// A sound proof is `token of NAME`.
fn check_proof(proof: &str) -> Option<Grant> {
    Some(Grant { author: proof.strip_prefix("token of ")?.to_owned(), kind: AuthorKind::Person, docs: None })
}

pub fn creation(doc: DocId, text: &str, key: Option<Key>) -> Need {
    let content =
        NewDocument { title: "Terms".into(), text: text.into(), replicas: 3, access: Vec::new(), ..Default::default() };
    Need::Create { doc, content, writer: writer("clerk"), key }
}

impl Cluster {
    /// Each peer on a machine of its own.
    pub fn of(names: &[Name]) -> Self {
        Self::tuned(names, Tuning::default())
    }

    pub fn tuned(names: &[Name], tuning: Tuning) -> Self {
        let mut cluster = Self { tuning, ..Self::default() };
        names.iter().for_each(|name| cluster.add(name, |_| {}));
        cluster.pass(1_000);
        cluster
    }

    /// Each peer in the office named by its first letter.
    pub fn in_offices(names: &[Name]) -> Self {
        let mut cluster = Self { tuning: Tuning { grace_ms: 10_000, ..Tuning::default() }, ..Self::default() };
        names.iter().for_each(|name| cluster.add(name, |profile| profile.office = name[..1].into()));
        cluster.pass(2_000);
        cluster
    }

    /// Starts a new peer, which joins through the first by name.
    pub fn add(&mut self, name: Name, adjust: impl Fn(&mut Profile)) {
        let mut me = Profile {
            id: PeerId::derive(name, name),
            name: name.into(),
            machine: name.into(),
            office: String::new(),
            address: name.into(),
            url: String::new(),
            owner: None,
        };
        adjust(&mut me);
        let join = self.peers.keys().take(1).map(|first| first.to_string()).collect();
        let config = Config {
            me,
            join,
            key_mark: [0; 8],
            release: Release::this(),
            usable_cores: 1,
            seed: 0,
            tuning: self.tuning.clone(),
        };
        let (mut disk, done, changed) = Default::default();
        if self.peers.is_empty() {
            disk = founded(1);
        }
        self.peers.insert(
            name,
            Peer {
                config,
                disk,
                is_paused: false,
                disk_stalled: false,
                files_stalled: false,
                files_every_ms: 1,
                workers_starved: false,
                job_ms: 0,
                jobs: Vec::new(),
                is_garbled: false,
                receives_late_ms: 0,
                running: None,
                done,
                changed,
                dismissed: Vec::new(),
            },
        );
        self.start(name);
    }

    pub fn start(&mut self, name: Name) {
        let now = self.now();
        let peer = self.peer(name);
        peer.config.seed += 1;
        let options = Options { segment_bytes: 32 << 10, ..Options::default() };
        let (store, recovered) = Store::open(peer.disk.clone(), options).unwrap();
        let mut node = Node::new(now, peer.config.clone(), recovered);
        if peer.config.me.owner.is_none() {
            node.set_notary(Notary { seal_key: [7 + peer.config.key_mark[0]; 32], check_proof: Box::new(check_proof) });
        }
        peer.running = Some((node, store));
        peer.done.clear();
    }

    /// Whatever was not synced is lost.
    pub fn power_off(&mut self, name: Name) {
        let peer = self.peer(name);
        (peer.running, peer.disk, peer.disk_stalled) = (None, peer.disk.durable_copy(), false);
        for other in self.names() {
            self.unlink(name, other);
        }
    }

    pub fn restart_with(&mut self, name: Name, disk: MemoryDisk) {
        self.power_off(name);
        self.peer(name).disk = disk;
        self.start(name);
    }

    /// Silently, as a dead switch does.
    pub fn cut(&mut self, one: Name, other: Name) {
        self.cuts.extend([(one, other), (other, one)]);
    }

    pub fn isolate(&mut self, name: Name) {
        self.names().into_iter().for_each(|other| self.cut(name, other));
    }

    pub fn mend(&mut self, one: Name, other: Name) {
        self.cuts.retain(|pair| ![(one, other), (other, one)].contains(pair));
    }

    /// For a pair that is not linked now.
    pub fn slow_down(&mut self, one: Name, other: Name, speed: Speed) {
        self.lines.extend([(one, other), (other, one)].map(|pair| (pair, Line::new(speed))));
    }

    /// Holds up some channels of every slow link to a peer.
    pub fn stall_lines_to(&mut self, name: Name, channels: &[Channel], ms: u64) {
        for (_, line) in self.lines.iter_mut().filter(|((_, to), _)| *to == name) {
            channels.iter().for_each(|&channel| line.stalled_until_ms[channel as usize] = self.now_ms + ms);
        }
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    pub fn names(&self) -> Vec<Name> {
        self.peers.keys().copied().collect()
    }

    pub fn peer(&mut self, name: Name) -> &mut Peer {
        self.peers.get_mut(name).unwrap()
    }

    pub fn node(&mut self, name: Name) -> &mut Node {
        &mut self.peer(name).running.as_mut().expect("the peer is running").0
    }

    pub fn id(&self, name: Name) -> PeerId {
        self.peers[name].config.me.id
    }

    pub fn now(&self) -> Time {
        Time { steady_ms: self.now_ms, unix_ms: 1_800_000_000_000 + self.now_ms - self.clocks_back_ms }
    }

    /// The running peers that hold the document.
    pub fn holders(&self, doc: DocId) -> Vec<Name> {
        let holds = |peer: &Peer| peer.running.as_ref().is_some_and(|(node, _)| node.summary(doc).is_some());
        self.peers.iter().filter(|(_, peer)| holds(peer)).map(|(name, _)| *name).collect()
    }

    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now_ms += 1;
            for (from, to, bytes) in self.frames.remove(&self.now_ms).unwrap_or_default() {
                self.deliver(from, to, Arrival::Frame(bytes));
            }
            let arrivals: Vec<_> = self.lines.iter_mut().map(|(pair, line)| (*pair, line.step(self.now_ms))).collect();
            for ((from, to), arrivals) in arrivals {
                arrivals.into_iter().for_each(|arrival| self.deliver(from, to, arrival));
            }
            self.names().into_iter().for_each(|name| self.turn(name));
        }
    }

    fn deliver(&mut self, from: Name, to: Name, arrival: Arrival) {
        if let Some(&from) = self.links.get(&(to, from)).filter(|_| !self.cuts.contains(&(from, to))) {
            let (now, node) = (self.now(), self.node(to));
            match arrival {
                Arrival::Frame(bytes) => node.handle_message(now, from, &bytes),
                Arrival::PartOfFrame(channel) => return node.handle_bytes(now, from, channel),
            }
            node.assert_invariants();
        }
    }

    fn turn(&mut self, name: Name) {
        let now = self.now();
        let peer = self.peer(name);
        let Some((node, store)) = peer.running.as_mut().filter(|_| !peer.is_paused) else { return };
        let mut stepped = node.next_deadline() <= now.steady_ms;
        if stepped {
            node.handle_tick(now);
        }
        for (_, job) in peer.jobs.extract_if(.., |(ends_ms, _)| *ends_ms <= now.steady_ms) {
            node.handle_job(now, job.run());
        }
        if !peer.disk_stalled {
            store.commit().into_iter().for_each(|completion| node.handle_disk(now, completion));
            let is_files_turn = !peer.files_stalled && now.steady_ms.is_multiple_of(peer.files_every_ms);
            while let Some(job) = is_files_turn.then(|| store.poll_job()).flatten() {
                store.finish(job.run(&peer.disk));
            }
        }
        while let Some(action) = self.node(name).poll_action() {
            self.act(name, action);
            stepped = true;
        }
        if stepped {
            self.node(name).assert_invariants();
        }
    }

    fn act(&mut self, name: Name, action: Action) {
        let now = self.now();
        match action {
            Action::Dial { address } => self.dial(name, &address),
            Action::Send { peer, channel, mut bytes } => {
                let Some(to) = self.far_end(name, peer) else { return };
                self.sent_bytes += bytes.len();
                let machine = |name| &self.peers[name].config.me.machine;
                self.frames_between_machines += u64::from(machine(name) != machine(to));
                if self.peers[name].is_garbled != self.peers[to].is_garbled {
                    bytes.truncate(1);
                }
                if let Some(line) = self.lines.get_mut(&(name, to)) {
                    return line.send(channel, bytes);
                }
                let far = self.peers[name].config.me.office != self.peers[to].config.me.office;
                let arrival =
                    self.now_ms + self.peers[to].receives_late_ms + if far { OFFICE_ROUND_TRIP_MS / 2 } else { 1 };
                self.frames.entry(arrival).or_default().push((name, to, bytes));
            }
            Action::Close { peer } => self.far_end(name, peer).into_iter().for_each(|far| self.unlink(name, far)),
            Action::Disk(request) => self.peer(name).running.as_mut().unwrap().1.submit(request),
            Action::Work(job) if self.peers[name].workers_starved && !job.is_urgent() => {}
            Action::Work(job) if self.peers[name].job_ms > 0 => {
                let peer = self.peer(name);
                peer.jobs.push((now.steady_ms + peer.job_ms, job));
            }
            Action::Work(job) => self.node(name).handle_job(now, job.run()),
            Action::Resume => self.node(name).handle_resume(now),
            Action::Done { ticket, result } => assert!(self.peer(name).done.insert(ticket, result).is_none()),
            Action::Changed(changed) => self.peer(name).changed.push(changed),
            Action::Reloaded { doc } => self.peer(name).dismissed.push(doc),
            Action::Moved { .. } | Action::Presence { .. } | Action::Fetched { .. } => {}
            Action::Revoked | Action::Sickness => {}
        }
    }

    fn far_end(&self, name: Name, id: PeerId) -> Option<Name> {
        self.links.iter().find(|((near, _), far)| (*near, **far) == (name, id)).map(|((_, far), _)| *far)
    }

    fn dial(&mut self, from: Name, address: &str) {
        let now = self.now();
        let to = self.names().into_iter().find(|name| *name == address).unwrap();
        if self.peers[to].running.is_none() || self.cuts.contains(&(from, to)) {
            return self.node(from).handle_dial_failed(now, address);
        }
        let [dialler, dialled] = [from, to].map(|name| self.node(name).profile().clone());
        let greetings = [(to, &dialler, self.node(from).greeting()), (from, &dialled, self.node(to).greeting())];
        let met = greetings.map(|(end, far, greeting)| self.node(end).handle_greeting(now, &credential(far), greeting));
        if met.iter().any(Result::is_err) {
            return self.node(from).handle_dial_failed(now, address);
        }
        for (end, far, profile, dialed) in [(to, from, dialler, None), (from, to, dialled, Some(address))] {
            // Another process of that identity loses its link.
            self.far_end(end, profile.id).filter(|old| *old != far).into_iter().for_each(|old| self.unlink(end, old));
            self.links.insert((end, far), profile.id);
            self.node(end).handle_link_up(now, profile.id, credential(&profile), dialed);
            if let Some(speed) = self.lines.get(&(end, far)).map(|line| line.speed) {
                self.lines.insert((end, far), Line::new(speed));
                self.node(end).note_handshake(profile.id, 2 * speed.one_way_ms);
            }
        }
    }

    fn unlink(&mut self, closer: Name, other: Name) {
        let now = self.now();
        self.links.remove(&(closer, other));
        let Some(id) = self.links.remove(&(other, closer)) else { return };
        if !self.cuts.contains(&(closer, other)) && self.peers[other].running.is_some() {
            self.node(other).handle_link_down(now, id);
        }
    }

    // ---- What clients do ----

    pub fn begin(&mut self, name: Name, need: Need, wait_ms: u64) -> Ticket {
        let now = self.now();
        self.node(name).request(now, need, wait_ms)
    }

    pub fn result(&mut self, name: Name, ticket: Ticket) -> Option<Result<Outcome, Error>> {
        self.peer(name).done.get(&ticket).cloned()
    }

    pub fn ask(&mut self, name: Name, need: Need, wait_ms: u64) -> Result<Outcome, Error> {
        let ticket = self.begin(name, need, wait_ms);
        for _ in 0..wait_ms + 40_000 {
            self.pass(1);
            if let Some(result) = self.result(name, ticket) {
                return result;
            }
        }
        panic!("{name} never answered");
    }

    pub fn written(&mut self, name: Name, need: Need, wait_ms: u64) -> Result<ChangeId, Error> {
        self.ask(name, need, wait_ms).map(|outcome| match outcome {
            Outcome::Written(change) | Outcome::Repeated(change) => change,
            other => panic!("{name} answered {other:?}"),
        })
    }

    pub fn is_saved(&mut self, name: Name, doc: DocId, change: ChangeId) -> bool {
        self.ask(name, Need::Saved { doc, change }, 1_000).unwrap() == Outcome::Saved(true)
    }

    /// Saved, and given a moment to reach every home.
    pub fn create(&mut self, name: Name, text: &str) -> DocId {
        let doc = self.node(name).new_doc_id();
        let change = self.written(name, creation(doc, text, None), 1_000).unwrap();
        assert!(self.is_saved(name, doc, change));
        self.pass(10);
        doc
    }

    pub fn read(&mut self, name: Name, doc: DocId) -> Result<String, Error> {
        self.ask(name, Need::Open { doc, stale: false }, 1_000)?;
        Ok(self.own_text(name, doc))
    }

    /// What the peer has, without making it catch up.
    pub fn own_text(&mut self, name: Name, doc: DocId) -> String {
        assert!(self.node(name).summary(doc).is_some(), "{name} has no copy");
        self.ask(name, Need::Open { doc, stale: true }, 0).unwrap();
        let now = self.now();
        self.node(name).read(now, doc, |document| document.text()).unwrap()
    }

    pub fn open_run(&mut self, name: Name, doc: DocId, author: &str) -> RunId {
        self.read(name, doc).unwrap();
        let now = self.now();
        self.node(name).open_run(now, doc, &writer(author), "", None).unwrap().run
    }

    /// Adds to the end of the peer's own text. No time passes after the write.
    pub fn append(&mut self, name: Name, doc: DocId, author: &str, run: Option<RunId>, insert: &str) -> ChangeId {
        let splices = [Splice { at: self.own_text(name, doc).chars().count(), delete: 0, insert }];
        let edit = EditRequest {
            run,
            base: None,
            steps: &splices.map(retract_text::Step::Typed),
            unit: Unit::Scalar,
            key: None,
        };
        let now = self.now();
        self.node(name).edit(now, doc, &writer(author), &edit).unwrap()
    }

    pub fn append_saved(&mut self, name: Name, doc: DocId, insert: &str) {
        let change = self.append(name, doc, "lawyer", None, insert);
        assert!(self.is_saved(name, doc, change));
    }

    pub fn drain(&mut self, name: Name, machine: &str) -> Result<Vec<Member>, Error> {
        self.order_drain(name, machine, false)
    }

    pub fn order_drain(&mut self, name: Name, machine: &str, accept_loss: bool) -> Result<Vec<Member>, Error> {
        let (statuses, now) = (self.survey(name, Query::Status).statuses, self.now());
        self.node(name).drain(now, machine, &statuses, accept_loss)
    }

    pub fn survey(&mut self, name: Name, query: Query) -> Survey {
        match self.ask(name, Need::Survey(query), 3_000) {
            Ok(Outcome::Surveyed(survey)) => *survey,
            other => panic!("{name} answered {other:?}"),
        }
    }
}

/// An empty disk after `retract found`.
pub fn founded(cluster: u64) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let (mut store, recovered) = Store::open(disk.clone(), Options::default()).unwrap();
    found(&mut store, &recovered, ClusterId(cluster)).unwrap();
    disk
}
