//! Who is connected to each document, and what each is sent when the node applies a change.
//!
//! The node reports changes in order, but only when its driver next drains it. So the answer to a request waits here
//! for its change to come by, and whatever is still waiting after a drain had no change of its own.

use std::cell::LazyCell;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use retract_api::live::{Attributes, Elsewhere, PeerMessage};
use retract_sync::{Changed, DocId, Node, Time};
use retract_text::{ChangeId, Document, RunId, Unit};

use super::lines;
use super::outbox::Outbox;
use crate::access::Gate;
use crate::api::extract::Caller;
use crate::api::handle::check_access;
use crate::api::views;

/// Locked only while the node is, or alone.
#[derive(Default)]
pub struct Rooms(Mutex<State>);

#[derive(Default)]
struct State {
    rooms: HashMap<DocId, Room>,
    /// Documents on which an answer has been queued since the last flush.
    answering: Vec<DocId>,
}

struct Room {
    clients: Vec<Client>,
    /// The version that every client's mirror has reached, as a field of a change.
    version: Arc<str>,
}

impl Room {
    fn client(&mut self, outbox: &Arc<Outbox>) -> Option<&mut Client> {
        self.clients.iter_mut().find(|client| Arc::ptr_eq(&client.outbox, outbox))
    }
}

pub(super) struct Client {
    outbox: Arc<Outbox>,
    caller: Caller,
    unit: Unit,
    sparse: bool,
    answers: VecDeque<Answer>,
    /// Its latest presence message, for those who join later.
    presence: Option<String>,
}

pub(super) enum Answer {
    Change { n: u64, id: ChangeId },
    Line(String),
}

impl Client {
    pub fn new(outbox: Arc<Outbox>, caller: Caller, unit: Unit, sparse: bool) -> Self {
        Self { outbox, caller, unit, sparse, answers: VecDeque::new(), presence: None }
    }

    /// Sends the first `count` answers, none of which has a change still to come.
    fn send_answers(&mut self, count: usize, version: &str) {
        for answer in self.answers.drain(..count) {
            match answer {
                Answer::Line(line) => self.outbox.push(&[&line]),
                Answer::Change { n, id } => {
                    let rest = lines::change_fields(id.run, self.caller.author(), &[], self.unit);
                    self.outbox.push(&[lines::CHANGE, &lines::own_fields(n, id, true), version, &rest]);
                }
            }
        }
    }
}

impl Rooms {
    /// Tells everyone on the document of a change.
    pub fn changed(&self, node: &mut Node, now: Time, changed: Changed) {
        let mut state = self.state();
        let Some(room) = state.rooms.get_mut(&changed.doc) else { return };
        // Only a change without patches can restrict the document, and nothing after it may reach those shut out.
        if changed.patches.is_empty() {
            check_all(node, changed.doc, &room.clients);
        }
        if let Err(error) = node.read(now, changed.doc, |document| announce(document, &changed, room)) {
            room.clients.iter().for_each(|client| client.outbox.fail(error.clone().into()));
        }
    }

    /// Sends the answers that are still waiting. Call it after each drain of the node.
    pub fn flush(&self) {
        let State { rooms, answering } = &mut *self.state();
        for doc in answering.drain(..) {
            let Some(Room { clients, version }) = rooms.get_mut(&doc) else { continue };
            clients.iter_mut().for_each(|client| client.send_answers(client.answers.len(), version));
        }
    }

    /// The document's access list has changed, or this peer is no longer one of its replicas.
    pub fn moved(&self, node: &Node, doc: DocId) {
        let state = self.state();
        let Some(Room { clients, .. }) = state.rooms.get(&doc) else { return };
        check_all(node, doc, clients);
        if !node.route(doc).local {
            let elsewhere = PeerMessage::Elsewhere(Elsewhere { replicas: views::replicas(node, doc) });
            clients.iter().for_each(|client| client.outbox.close(&elsewhere));
        }
    }

    /// Passes on a line that another replica broadcast, if it is what it should be.
    pub fn presence(&self, doc: DocId, bytes: &[u8]) {
        if let Some(room) = self.state().rooms.get(&doc)
            && let Ok(message @ PeerMessage::Presence(_)) = serde_json::from_slice(bytes)
        {
            let line = lines::line(&message);
            room.clients.iter().for_each(|client| client.outbox.push(&[&line]));
        }
    }

    /// Ends the connections whose tokens the gate no longer accepts.
    pub fn revoked(&self, gate: &Gate) {
        let now_ms = crate::now_ms();
        for client in self.state().rooms.values().flat_map(|room| &room.clients) {
            if let Err(denied) = gate.recheck(&client.caller.0, now_ms) {
                client.outbox.fail(denied.into());
            }
        }
    }

    /// How many clients are connected.
    pub fn connections(&self) -> usize {
        self.state().rooms.values().map(|room| room.clients.len()).sum()
    }

    /// The node must have been drained, and `version` be its present one.
    pub(super) fn join(&self, doc: DocId, version: &str, client: Client) {
        let mut state = self.state();
        let Room { clients, .. } =
            state.rooms.entry(doc).or_insert(Room { clients: Vec::new(), version: lines::version_field(version) });
        clients.iter().filter_map(|other| other.presence.as_ref()).for_each(|line| client.outbox.push(&[line]));
        clients.push(client);
        clients.iter().for_each(|client| client.outbox.set_company(clients.len()));
    }

    pub(super) fn leave(&self, doc: DocId, outbox: &Arc<Outbox>) {
        let mut state = self.state();
        let Some(Room { clients, .. }) = state.rooms.get_mut(&doc) else { return };
        clients.retain(|client| !Arc::ptr_eq(&client.outbox, outbox));
        clients.iter().for_each(|client| client.outbox.set_company(clients.len()));
        if clients.is_empty() {
            state.rooms.remove(&doc);
        }
    }

    /// Queues an answer. One with a change must be queued while the node is still locked from making it.
    pub(super) fn answer(&self, doc: DocId, outbox: &Arc<Outbox>, answer: Answer) {
        let State { rooms, answering } = &mut *self.state();
        let Some(client) = rooms.get_mut(&doc).and_then(|room| room.client(outbox)) else { return };
        match answer {
            Answer::Line(line) if client.answers.is_empty() => outbox.push(&[&line]),
            answer => {
                if client.answers.is_empty() {
                    answering.push(doc);
                }
                client.answers.push_back(answer);
            }
        }
    }

    /// Shows one client's cursor to the others on this peer.
    pub(super) fn show(&self, doc: DocId, outbox: &Arc<Outbox>, line: &str) {
        for client in self.state().rooms.get_mut(&doc).into_iter().flat_map(|room| &mut room.clients) {
            if Arc::ptr_eq(&client.outbox, outbox) {
                client.presence = Some(line.to_owned());
            } else {
                client.outbox.push(&[line]);
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

fn check_all(node: &Node, doc: DocId, clients: &[Client]) {
    for client in clients {
        if let Err(failure) = check_access(node, doc, &client.caller) {
            client.outbox.fail(failure);
        }
    }
}

fn announce(document: &Document, changed: &Changed, room: &mut Room) {
    let Changed { id, patches, .. } = changed;
    let plain = changed.version.to_string();
    let (version, digest) = (lines::version_field(&plain), LazyCell::new(|| lines::digest_field(&plain)));
    let author = document.signature(id.run).map_or("", |signature| &signature.author);
    let notices = notices(document, id.run, patches.is_empty());
    let mut by_unit = [None, None];
    for client in &mut room.clients {
        let unit = client.unit;
        let fields = by_unit[unit as usize].get_or_insert_with(|| lines::change_fields(id.run, author, patches, unit));
        let own = client.answers.iter().enumerate().find_map(|(index, answer)| match answer {
            Answer::Change { n, id: asked } if asked == id => Some((index, *n)),
            _ => None,
        });
        match own {
            Some((index, n)) => {
                client.send_answers(index, &room.version);
                client.answers.pop_front();
                client.outbox.echo(&[lines::CHANGE, &lines::own_fields(n, *id, false), &version, fields]);
            }
            None if client.sparse => client.outbox.push_sparse(&[lines::CHANGE, &digest, fields], &version),
            None => client.outbox.push(&[lines::CHANGE, &version, fields]),
        }
        notices.iter().for_each(|notice| client.outbox.push(&[notice]));
    }
    room.version = version;
}

/// What a change means besides its patches.
fn notices(document: &Document, run: RunId, without_patches: bool) -> Vec<String> {
    let run_notice = |run| views::run(document, run).ok().map(|run| PeerMessage::Run(Box::new(run)));
    let messages = if let Some(info) = document.revert_info(run) {
        let revert = views::revert(document, run).ok().map(|revert| PeerMessage::Revert(Box::new(revert)));
        revert.into_iter().chain(info.runs.into_iter().filter_map(run_notice)).collect()
    } else if without_patches {
        let attributes = || Attributes { title: views::title(document), authors: views::authors(document) };
        vec![run_notice(run).unwrap_or_else(|| PeerMessage::Attributes(attributes()))]
    } else {
        Vec::new()
    };
    messages.iter().map(lines::line).collect()
}
