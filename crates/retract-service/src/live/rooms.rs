//! Who is connected to each document, and what each is sent when the node applies a change.
//!
//! The node reports changes in order, but only when its driver next drains it. So the answer to a request waits here
//! for its change to come by, and whatever is still waiting after a drain had no change of its own.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use retract_api::live::{Attributes, PeerMessage};
use retract_api::{Code, limits};
use retract_sync::{Changed, Deed, DocId, Need, Node, Outcome, Ticket, Time};
use retract_text::{ChangeId, Document, RunId, Version};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::client::{Answer, Client, Saving, Unsaved};
use super::feed::Feed;
use super::lines;
use super::outbox::Outbox;
use super::post::{Post, Urgency};
use super::socket::Writing;
use crate::Clock;
use crate::access::Gate;
use crate::failure::Failure;
use crate::views;

/// A change of more bytes is not copied for each client until that client's turn.
const SHARED_BYTES: usize = 256 << 10;
/// Encoding a large change leaves no more than this behind.
const SCRATCH_BYTES: usize = 16 << 10;
/// More than write in one document at once.
const KNOWN_RUNS: usize = 256;

/// When a document's edits have been unsaved for so long, a client with so many gets no waiting request for each further one. So a
/// peer that is cut off takes typing for any time.
const STALLED_MS: u64 = 2_000;
const FEW_UNSAVED: usize = 8;

pub struct Rooms {
    /// Locked only while the node is, or alone.
    state: Mutex<State>,
    post: Arc<Post>,
}

#[derive(Default)]
struct State {
    rooms: FxHashMap<DocId, Room>,
    /// Documents on which an answer has been queued since the last flush.
    answering: Vec<DocId>,
    /// Whose request each question to the node is about. A question may outlast its client, but not keep its socket.
    saving: FxHashMap<Ticket, (DocId, Weak<Outbox>)>,
    scratch: Scratch,
    /// No client's token expires before this.
    first_expiry_ms: u64,
}

/// The pieces of the change that is being announced, kept to save allocating them.
#[derive(Default)]
struct Scratch {
    text: String,
    digest: String,
    fields: Vec<u8>,
}

struct Room {
    clients: Vec<Client>,
    feeds: Vec<Arc<Feed>>,
    /// The version that every client's mirror has reached, and the same as a field of a change.
    reached: Version,
    version: Arc<str>,
    /// The authors of runs that have edited lately, and whose edits have no notices to give.
    authors: FxHashMap<RunId, Arc<str>>,
}

impl Room {
    /// The change's author, and its notices.
    fn look_up(&mut self, document: &Document, Changed { id, patches, .. }: &Changed) -> (Arc<str>, Vec<String>) {
        let notices = notices(document, id.run, patches.is_empty());
        let author = Arc::<str>::from(document.signature(id.run).map_or("", |signature| &signature.author));
        if self.authors.len() >= KNOWN_RUNS {
            self.authors.clear();
        }
        self.authors.extend((notices.is_empty() && !patches.is_empty()).then(|| (id.run, author.clone())));
        (author, notices)
    }

    fn client(&mut self, outbox: &Arc<Outbox>) -> Option<&mut Client> {
        self.clients.iter_mut().find(|client| Arc::ptr_eq(&client.outbox, outbox))
    }
}

impl Rooms {
    pub(crate) fn new(clock: &Arc<dyn Clock>) -> Self {
        Self { state: Mutex::default(), post: Post::new(clock) }
    }

    /// Makes the outbox of a new connection.
    pub fn outbox(&self, socket: impl Writing + 'static) -> Arc<Outbox> {
        Outbox::new(self.post.clone(), socket)
    }

    /// Writes to the clients' sockets, for as long as the peer runs.
    pub fn deliver(&self) -> impl Future<Output = ()> + use<> {
        self.post.clone().deliver()
    }

    /// Has news wait so much longer for more to share its frame, since the event loop is short of time.
    pub fn set_extra_hold(&self, hold: Duration) {
        self.post.set_extra_hold(hold.as_millis() as u64);
    }

    /// Tells everyone on the document of a change.
    pub(crate) fn changed(&self, node: &mut Node, now: Time, changed: Changed) {
        let State { rooms, scratch, .. } = &mut *self.state();
        let Some(room) = rooms.get_mut(&changed.doc) else { return };
        // Only a change without patches can restrict the document, and nothing after it may reach those shut out.
        if changed.patches.is_empty() {
            check_all(node, changed.doc, &room.clients);
        }
        let found = match room.authors.get(&changed.id.run).filter(|_| !changed.patches.is_empty()) {
            Some(author) => Ok((author.clone(), Vec::new())),
            None => node.read(now, changed.doc, |document| room.look_up(document, &changed)),
        };
        match found {
            Ok((author, notices)) => announce(changed, &author, &notices, room, scratch, &self.post),
            Err(error) => room.clients.iter().for_each(|client| client.outbox.fail(error.clone().into())),
        }
        scratch.fields.clear();
        scratch.fields.shrink_to(SCRATCH_BYTES);
    }

    /// Takes the node's word on whether a client's request is saved. That may take as long as a laptop is offline.
    pub(crate) fn done(
        &self,
        node: &mut Node,
        now: Time,
        ticket: Ticket,
        result: Result<Outcome, retract_sync::Error>,
    ) {
        let State { rooms, saving, .. } = &mut *self.state();
        let Some((doc, Some(outbox))) = saving.remove(&ticket).map(|(doc, outbox)| (doc, outbox.upgrade())) else {
            return;
        };
        let Some(client) = rooms.get_mut(&doc).and_then(|room| room.client(&outbox)) else { return };
        let Some(request) = client.unsaved.iter_mut().find(|it| it.saving == Saving::Asked(ticket)) else { return };
        let mut ask =
            |request: &mut Unsaved| saving.extend([(ask(node, now, doc, request), (doc, Arc::downgrade(&outbox)))]);
        match result {
            Ok(Outcome::Saved(true)) => {
                request.saving = Saving::Saved;
                client.confirm();
                if client.unsaved.front().is_some_and(|first| first.saving == Saving::Unasked) {
                    client.unsaved.iter_mut().filter(|it| it.saving == Saving::Unasked).for_each(ask);
                }
            }
            Ok(_) => ask(request),
            Err(error) => outbox.fail(error.into()),
        }
    }

    /// Sends the answers that are still waiting. Call it after each drain of the node.
    pub(crate) fn flush(&self) {
        let State { rooms, answering, .. } = &mut *self.state();
        for doc in answering.drain(..) {
            let Some(Room { clients, version, .. }) = rooms.get_mut(&doc) else { continue };
            clients.iter_mut().for_each(|client| client.send_answers(client.answers.len(), version));
        }
    }

    /// The document's access list may have changed.
    pub(crate) fn moved(&self, node: &Node, doc: DocId) {
        let state = self.state();
        let Some(Room { clients, .. }) = state.rooms.get(&doc) else { return };
        check_all(node, doc, clients);
    }

    /// Those that have clients.
    pub(crate) fn documents(&self) -> Vec<DocId> {
        self.state().rooms.keys().copied().collect()
    }

    pub(crate) fn clients_of(&self, doc: DocId) -> Vec<Arc<Outbox>> {
        self.state().rooms.get(&doc).into_iter().flat_map(|room| &room.clients).map(|it| it.outbox.clone()).collect()
    }

    pub(crate) fn clients_that_can_move(&self, doc: DocId) -> Vec<Arc<Outbox>> {
        let state = self.state();
        let clients = state.rooms.get(&doc).into_iter().flat_map(|room| &room.clients);
        clients.filter(|it| it.can_move).map(|it| it.outbox.clone()).collect()
    }

    /// The clients' mirrors may no longer follow this peer's copy.
    pub(crate) fn dismiss(&self, doc: DocId) {
        for client in self.state().rooms.get(&doc).into_iter().flat_map(|room| &room.clients) {
            client
                .outbox
                .fail(Failure::new(Code::Unavailable, "this peer is reading the document again; connect again"));
        }
    }

    /// Passes on a line that another replica broadcast, if it is what it should be.
    pub(crate) fn presence(&self, doc: DocId, bytes: &[u8]) {
        if let Some(room) = self.state().rooms.get(&doc)
            && let Ok(message @ PeerMessage::Presence(_)) = serde_json::from_slice(bytes)
        {
            let line = lines::line(&message);
            room.clients.iter().for_each(|client| client.tell(Urgency::Cursor, &line));
        }
    }

    /// Ends the connections whose tokens the gate no longer accepts.
    pub(crate) fn revoked(&self, gate: &Gate, now: Time) {
        let State { rooms, first_expiry_ms, .. } = &mut *self.state();
        *first_expiry_ms = u64::MAX;
        for Client { caller, outbox, .. } in rooms.values().flat_map(|room| &room.clients) {
            match gate.recheck(&caller.0, now.unix_ms) {
                Ok(()) => *first_expiry_ms = caller.0.expires_ms.min(*first_expiry_ms),
                Err(denied) => outbox.fail(denied.into()),
            }
        }
    }

    /// The same once a token may have expired. A timer would not do, since it stands still while the machine sleeps.
    pub(crate) fn expire(&self, gate: &Gate, now: Time) {
        if now.unix_ms >= self.state().first_expiry_ms {
            self.revoked(gate, now);
        }
    }

    /// How many clients are connected.
    pub fn connections(&self) -> usize {
        self.state().rooms.values().map(|room| room.clients.len()).sum()
    }

    /// The node must have been drained, and `version` be its present one.
    pub(super) fn join(&self, doc: DocId, version: &Version, mut client: Client) {
        let State { rooms, scratch, first_expiry_ms, .. } = &mut *self.state();
        *first_expiry_ms = client.caller.0.expires_ms.min(*first_expiry_ms);
        let new = || Room {
            clients: Vec::new(),
            feeds: Vec::new(),
            authors: FxHashMap::default(),
            reached: version.clone(),
            version: lines::version_field(&mut scratch.text, version),
        };
        let Room { clients, feeds, .. } = rooms.entry(doc).or_insert_with(new);
        if !client.write_only {
            let fitting =
                feeds.iter().find(|feed| (feed.dialect, feed.sparse) == (client.dialect, client.sparse)).cloned();
            let feed = fitting.unwrap_or_else(|| feeds.push_mut(Feed::new(client.dialect, client.sparse)).clone());
            client.feed.insert(feed).join(&client.outbox);
        }
        clients.iter().filter_map(|other| other.presence.as_ref()).for_each(|line| client.tell(Urgency::Cursor, line));
        clients.push(client);
    }

    pub(super) fn leave(&self, doc: DocId, outbox: &Arc<Outbox>) {
        let mut state = self.state();
        let Some(Room { clients, feeds, .. }) = state.rooms.get_mut(&doc) else { return };
        let gone = clients.extract_if(.., |client| Arc::ptr_eq(&client.outbox, outbox));
        gone.filter_map(|client| client.feed).for_each(|feed| feed.leave(outbox));
        feeds.retain(|feed| feed.readers() > 0);
        if clients.is_empty() {
            state.rooms.remove(&doc);
        }
    }

    /// Queues an answer. One with a change must be queued while the node is still locked from making it.
    pub(super) fn answer(&self, doc: DocId, outbox: &Arc<Outbox>, answer: Answer) {
        let State { rooms, answering, .. } = &mut *self.state();
        let Some(client) = rooms.get_mut(&doc).and_then(|room| room.client(outbox)) else { return };
        match answer {
            Answer::Line(line) if client.answers.is_empty() => outbox.push(Urgency::Now, &line),
            answer => {
                if client.answers.is_empty() {
                    answering.push(doc);
                }
                client.answers.push_back(answer);
            }
        }
    }

    /// Has the client told, in order, as these requests become saved. Returns how many confirmations it is owed.
    pub(super) fn confirm(
        &self,
        (node, now): (&mut Node, Time),
        doc: DocId,
        outbox: &Arc<Outbox>,
        requests: impl Iterator<Item = Unsaved>,
    ) -> usize {
        let State { rooms, saving, .. } = &mut *self.state();
        let Some(client) = rooms.get_mut(&doc).and_then(|room| room.client(outbox)) else { return 0 };
        for mut request in requests {
            let is_stalled = client.unsaved.len() >= FEW_UNSAVED && node.unsaved_ms(now, doc) >= STALLED_MS;
            if is_stalled {
                // A change is saved only with all its ancestors.
                let (new, is_unasked) = (request.change.into(), |last: &Unsaved| last.saving == Saving::Unasked);
                let mut builds_on =
                    |last: ChangeId| node.read(now, doc, |it| it.includes(&new, &last.into())) == Ok(Ok(true));
                client.unsaved.pop_back_if(|last| is_unasked(last) && builds_on(last.change));
            } else if request.saving == Saving::Unasked {
                saving.insert(ask(node, now, doc, &mut request), (doc, Arc::downgrade(outbox)));
            }
            client.unsaved.push_back(request);
        }
        client.confirm();
        client.unsaved.len()
    }

    /// Shows one client's cursor to the others on this peer.
    pub(super) fn show(&self, doc: DocId, outbox: &Arc<Outbox>, line: &str) {
        for client in self.state().rooms.get_mut(&doc).into_iter().flat_map(|room| &mut room.clients) {
            if Arc::ptr_eq(&client.outbox, outbox) {
                client.presence = Some(line.to_owned());
            } else {
                client.tell(Urgency::Cursor, line);
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

fn ask(node: &mut Node, now: Time, doc: DocId, request: &mut Unsaved) -> Ticket {
    let ticket = node.request(now, Need::Saved { doc, change: request.change }, limits::WAIT_MS);
    request.saving = Saving::Asked(ticket);
    ticket
}

fn check_all(node: &Node, doc: DocId, clients: &[Client]) {
    for client in clients {
        if let Err(denial) = node.allows(client.caller.principal(), doc, Deed::Read) {
            client.outbox.fail(denial.into());
        }
    }
}

fn announce(changed: Changed, author: &str, notices: &[String], room: &mut Room, scratch: &mut Scratch, post: &Post) {
    let (Changed { id, patches, .. }, Scratch { text, digest, fields }) = (&changed, scratch);
    let version = lines::version_field(text, &changed.version);
    // Only a revert has both, and somebody is watching for it.
    let urgency = if patches.is_empty() || notices.is_empty() { Urgency::News } else { Urgency::Now };
    let mut writers = SmallVec::<[usize; 2]>::new();
    for (place, client) in room.clients.iter_mut().enumerate().filter(|(_, client)| !client.answers.is_empty()) {
        client.send_answers_at(&room.reached, &room.version);
        let Some(own) = client.take_own(&changed, &room.version) else { continue };
        lines::own_fields(text, own, false);
        let fields = lines::change_fields(fields, id.run, author, patches, client.dialect);
        client
            .outbox
            .change(Urgency::Echo, &[lines::CHANGE, text, if client.write_only { "" } else { &version }, fields]);
        writers.push(place);
    }
    for feed in &room.feeds {
        let follows = |client: &&Client| client.feed.as_ref().is_some_and(|its| Arc::ptr_eq(its, feed));
        let answered = writers.iter().map(|&place| &room.clients[place]).filter(follows);
        if !writers.is_empty() && answered.clone().count() == feed.readers() {
            continue;
        }
        let fields = lines::change_fields(fields, id.run, author, patches, feed.dialect);
        let digest = if feed.sparse { lines::digest_field(digest, &version) } else { "" };
        if fields.len() <= SHARED_BYTES {
            feed.add(post, &version, digest, fields);
            answered.for_each(|writer| writer.outbox.follow(Some(feed)));
            continue;
        }
        let (others, end) =
            (room.clients.iter().enumerate().filter(|(place, _)| !writers.contains(place)), fields.into());
        for client in others.map(|(_, client)| client).filter(follows) {
            client.outbox.large_change(urgency, [lines::CHANGE, &version, digest], &end);
        }
    }
    notices.iter().for_each(|notice| room.clients.iter().for_each(|client| client.tell(urgency, notice)));
    (room.reached, room.version) = (changed.version, version);
}

/// What a change means besides its patches.
fn notices(document: &Document, run: RunId, without_patches: bool) -> Vec<String> {
    let run_notice = |run| views::run(document, run).ok().map(|run| PeerMessage::Run(Box::new(run)));
    let messages = if let Some(Ok(revert)) = document.revert_info(run).map(|_| views::revert(document, run)) {
        let runs = document.beneath(run).into_iter().filter(|&it| !document.is_step(it));
        let runs = views::runs(document, runs.take(limits::PAGE as usize)).into_iter().flatten();
        [PeerMessage::Revert(Box::new(revert))]
            .into_iter()
            .chain(runs.map(|run| PeerMessage::Run(Box::new(run))))
            .collect()
    } else if without_patches {
        let attributes = || Attributes {
            title: views::title(document),
            authors: views::authors(document),
            trashed: views::is_trashed(document),
        };
        vec![run_notice(run).unwrap_or_else(|| PeerMessage::Attributes(attributes()))]
    } else {
        Vec::new()
    };
    messages.iter().map(lines::line).collect()
}
