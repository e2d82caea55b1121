//! Two nodes on a perfect link, so that one of them can be fed frames in a realistic state.

use retract_store::{MemoryDisk, Options, Store};
use retract_sync::{
    Action, Config, Credential, DocId, EditRequest, Filter, Need, NewDocument, Node, PeerId, Profile, Query,
    RevertScope, Time, Tuning, Writer,
};
use retract_text::{AuthorKind, Selection, Splice, Unit};

const DOC: DocId = DocId([7; 16]);
const ADDRESSES: [&str; 2] = ["a:1", "b:1"];

pub struct Pair {
    nodes: [(Node, Store<MemoryDisk>); 2],
    now: Time,
    /// Every frame that either node has sent.
    pub frames: Vec<Vec<u8>>,
}

fn start(number: usize) -> (Node, Store<MemoryDisk>) {
    let disk = MemoryDisk::default();
    let open = || Store::open(disk.clone(), Options { segment_bytes: 4000, log_segments: 2 }).unwrap();
    if number == 0 {
        let (mut store, recovered) = open();
        retract_sync::found(&mut store, &recovered, retract_sync::ClusterId(1)).unwrap();
    }
    let (store, recovered) = open();
    let (address, machine) = (ADDRESSES[number].to_string(), number.to_string());
    let (id, name, office, url) = (PeerId(number as u64 + 1), machine.clone(), String::new(), String::new());
    let me = Profile { id, name, machine, office, address, url, owner: None };
    let (join, release) = (vec![ADDRESSES[0].into()], retract_sync::Release::this());
    let config = Config { me, join, key_mark: [0; 8], release, usable_cores: 1, seed: id.0, tuning: Tuning::default() };
    (Node::new(Time::default(), config, recovered), store)
}

impl Pair {
    /// The nodes have met, and share one document.
    pub fn new() -> Self {
        let mut pair = Pair { nodes: [0, 1].map(start), now: Time::default(), frames: Vec::new() };
        pair.pass(1_000);
        let content = NewDocument {
            title: "Terms".into(),
            text: "Pay in 30 days.".into(),
            replicas: 3,
            access: vec![],
            ..Default::default()
        };
        pair.ask(Need::Create { doc: DOC, content, writer: writer(), key: None });
        pair
    }

    /// Has the second node use the protocol widely.
    pub fn work(&mut self) {
        self.ask(Need::Open { doc: DOC, stale: false });
        let (now, node) = (self.now, &mut self.nodes[1].0);
        let steps = &[retract_text::Step::Typed(Splice { at: 7, delete: 2, insert: "60" })];
        let edit = EditRequest { run: None, base: None, steps, unit: Unit::Scalar, key: None };
        let run = node.edit(now, DOC, &writer(), &edit).unwrap().run;
        node.broadcast(DOC, b"cursor".into());
        node.revoke(now, "token").unwrap();
        self.ask(Need::CaughtUp { doc: DOC });
        self.ask(Need::Select { doc: DOC, target: RevertScope::Run(run), choices: Default::default() });
        let (now, node) = (self.now, &mut self.nodes[1].0);
        let (selection, signature) = (Selection::Runs(vec![run]), node.sign(now, &writer(), "no"));
        node.revert(now, DOC, &selection, &Default::default(), (&signature, None)).unwrap();
        self.ask(Need::Survey(Query::Status));
        self.ask(Need::Survey(Query::Documents(Filter { limit: 9, ..Filter::default() })));
        (0..4).for_each(|_| self.pass(1_000));
    }

    /// Gives the first node a frame, as if from the second.
    pub fn inject(&mut self, frame: &[u8]) {
        self.nodes[0].0.handle_message(self.now, PeerId(2), frame);
        self.pass(10);
    }

    fn ask(&mut self, need: Need) {
        self.nodes[1].0.request(self.now, need, 1_000);
        self.pass(100);
    }

    /// Moves the clock on, and lets both nodes finish what they can. Nodes that never fall silent time out.
    pub fn pass(&mut self, ms: u64) {
        self.now = Time { steady_ms: self.now.steady_ms + ms, unix_ms: self.now.unix_ms + ms };
        self.nodes.iter_mut().for_each(|(node, _)| node.handle_tick(self.now));
        while self.step(0) | self.step(1) {}
    }

    fn step(&mut self, number: usize) -> bool {
        let [(node, store), (other, _)] = self.nodes.get_disjoint_mut([number, 1 - number]).unwrap();
        let now = self.now;
        let Some(action) = node.poll_action() else { return false };
        match action {
            Action::Dial { address } if address == ADDRESSES[1 - number] => {
                other.handle_link_up(now, node.id(), Credential::Server, None);
                node.handle_link_up(now, other.id(), Credential::Server, Some(&address));
            }
            Action::Dial { address } => node.handle_dial_failed(now, &address),
            Action::Send { peer, bytes, .. } if peer == other.id() => {
                other.handle_message(now, node.id(), &bytes);
                self.frames.push(bytes);
            }
            Action::Close { peer } if peer == other.id() => other.handle_link_down(now, node.id()),
            Action::Disk(request) => {
                store.submit(request);
                store.settle().into_iter().for_each(|completion| node.handle_disk(now, completion));
            }
            Action::Work(job) => node.handle_job(now, job.run()),
            _ => {}
        }
        true
    }
}

impl Default for Pair {
    fn default() -> Self {
        Self::new()
    }
}

fn writer() -> Writer {
    Writer { author: "ann".into(), kind: AuthorKind::Person, token: None }
}
